use std::sync::Arc;

use ssc_crypto::{ReplicaKeys, deal_cluster};
use ssc_transport::{EndpointSettings, EventKind, Remote};
use ssc_types::{GroupId, Registry};

use super::PeerChange::{Connected, Disconnected};
use super::dial_queue::{MAX_CONCURRENT_DIAL_COUNT, MAX_COUNTED_DIAL_AGE};
use super::*;
use crate::ports::PortReservation;

const LOWER: ReplicaId = ReplicaId { group: GroupId(0), member: 0 };
const HIGHER: ReplicaId = ReplicaId { group: GroupId(1), member: 0 };

struct Fixture {
    registry: Arc<Registry>,
    keys: Vec<Vec<ReplicaKeys>>,
    ports: Vec<u16>,
    _reservation: PortReservation,
}

impl Fixture {
    fn new() -> Self {
        Self::create_groups(2)
    }

    /// All groups but the first share one address.
    fn create_groups(group_count: usize) -> Self {
        let (reservation, ports) = PortReservation::allocate_ports(0, 2).unwrap();
        let (registry, keys) = deal_cluster(
            &vec![1; group_count],
            |id| format!("localhost:{}", ports[id.group.to_index().min(1)]),
            [1; 32],
        );
        Self { registry: registry.into(), keys, ports, _reservation: reservation }
    }

    fn start_node(&self, id: ReplicaId) -> Node {
        let identity = Some((id, &self.keys[id.group.to_index()][0].identity));
        let mut endpoint = Endpoint::new(self.registry.clone(), identity, EndpointSettings::default()).unwrap();
        endpoint.listen(([127, 0, 0, 1], self.ports[id.group.to_index()]).into()).unwrap();
        Node { endpoint, peers: Peers::new(id), changes: Vec::new() }
    }
}

struct Node {
    endpoint: Endpoint,
    peers: Peers,
    changes: Vec<PeerChange>,
}

impl Node {
    fn retain_peer(&mut self, id: ReplicaId) {
        self.peers.retain_peer(Instant::now(), &mut self.endpoint, id);
    }

    fn run_round(&mut self, now: Instant) {
        let Self { endpoint, peers, changes } = self;
        peers.start_due_dials(now, endpoint);
        endpoint.wait(Some(Duration::from_micros(100))).unwrap();
        while let Some(event) = endpoint.poll_event() {
            let Remote::Replica(id) = event.remote else { panic!("unexpected event {event:?}") };
            match event.kind {
                EventKind::Connected => peers.handle_connected(now, endpoint, id, event.connection),
                EventKind::Signal(signal) => peers.handle_signal(now, endpoint, id, event.connection, signal),
                EventKind::Closed(error) => peers.handle_closed(now, id, event.connection, &error),
                EventKind::Message(message) => panic!("unexpected message {message:?}"),
            }
        }
        endpoint.flush();
        changes.extend(std::iter::from_fn(|| peers.poll_change()));
    }
}

/// Runs `nodes` in random order until `condition` holds, and then for long enough to show any further change.
fn run_until(nodes: &mut [Node], get_time: impl Fn() -> Instant, condition: impl Fn(&[Node]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition(nodes) {
        assert!(Instant::now() < deadline, "changes: {:?}", Vec::from_iter(nodes.iter().map(|node| &node.changes)));
        nodes[rand::random_range(0..nodes.len())].run_round(get_time());
    }
    for index in 0..20 {
        nodes[index % nodes.len()].run_round(get_time());
    }
}

fn has_change_count(count: usize) -> impl Fn(&[Node]) -> bool {
    move |nodes| nodes.iter().all(|node| node.changes.len() >= count)
}

#[test]
fn simultaneous_dials_yield_one_connection_and_no_disconnect() {
    for _ in 0..30 {
        let fixture = Fixture::new();
        let mut nodes = [LOWER, HIGHER].map(|id| fixture.start_node(id));
        nodes[0].retain_peer(HIGHER);
        nodes[1].retain_peer(LOWER);
        let now = Instant::now();
        run_until(&mut nodes, || now, has_change_count(1));
        assert_eq!([&nodes[0].changes, &nodes[1].changes], [&[Connected(HIGHER)], &[Connected(LOWER)]]);
    }
}

#[test]
fn connection_closes_when_neither_side_needs_it() {
    for (dialer_index, first_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let (fixture, remote_ids) = (Fixture::new(), [HIGHER, LOWER]);
        let mut nodes = [LOWER, HIGHER].map(|id| fixture.start_node(id));
        for index in [dialer_index, 1 - dialer_index] {
            nodes[index].retain_peer(remote_ids[index]);
            run_until(&mut nodes, Instant::now, has_change_count(1));
        }
        for (index, change_count) in [(first_index, 1), (1 - first_index, 2)] {
            let Node { peers, endpoint, .. } = &mut nodes[index];
            peers.release_peer(endpoint, remote_ids[index]);
            run_until(&mut nodes, Instant::now, has_change_count(change_count));
            assert_eq!([nodes[0].changes.len(), nodes[1].changes.len()], [change_count; 2]);
        }
    }
}

#[test]
fn dial_is_repeated_until_the_peer_starts_and_after_its_restart() {
    let fixture = Fixture::new();
    let mut nodes = vec![fixture.start_node(HIGHER)];
    nodes[0].retain_peer(LOWER);
    run_until(&mut nodes, Instant::now, |nodes| nodes[0].peers.peers[&LOWER].failure_count >= 3);
    for change_count in [1, 3] {
        nodes.truncate(1);
        nodes.push(fixture.start_node(LOWER));
        run_until(&mut nodes, Instant::now, |nodes| nodes[0].changes.len() >= change_count);
    }
    assert_eq!(nodes[0].changes, [Connected(LOWER), Disconnected(LOWER), Connected(LOWER)]);
}

#[test]
fn new_connection_replaces_one_that_the_peer_lost_silently() {
    for (survivor, restarted) in [(LOWER, HIGHER), (HIGHER, LOWER)] {
        let fixture = Fixture::new();
        let mut nodes = [survivor, restarted].map(|id| fixture.start_node(id));
        nodes[1].retain_peer(survivor);
        run_until(&mut nodes, Instant::now, has_change_count(1));
        // Like a host that lost power, the peer forgets its connection without closing it.
        nodes[1].peers = Peers::new(restarted);
        nodes[1].retain_peer(survivor);
        run_until(&mut nodes, || Instant::now() + SETTLING_TIME, has_change_count(2));
        assert_eq!(nodes[0].changes, [Connected(restarted), Disconnected(restarted), Connected(restarted)]);
    }
}

#[test]
fn silent_peers_get_a_bounded_number_of_dials_and_block_no_later_ones() {
    let fixture = Fixture::create_groups(200);
    let (mut node, _silent_node) = (fixture.start_node(LOWER), fixture.start_node(HIGHER));
    fixture.registry.iter_replicas().for_each(|(id, _)| node.retain_peer(id));
    let start_time = Instant::now();
    for interval_count in 0..3 {
        let now = start_time + interval_count * MAX_COUNTED_DIAL_AGE;
        node.peers.start_due_dials(now, &mut node.endpoint);
        let dial_count = node.peers.peers.values().filter(|peer| peer.dialed.is_some()).count();
        assert_eq!(dial_count, (interval_count as usize + 1) * MAX_CONCURRENT_DIAL_COUNT);
        assert_eq!(node.peers.get_next_deadline(), Some(now + MAX_COUNTED_DIAL_AGE));
    }
}

#[test]
fn rate_of_redials_does_not_grow_with_the_number_of_stopped_peers() {
    let fixture = Fixture::create_groups(200);
    let mut node = fixture.start_node(LOWER);
    fixture.registry.iter_replicas().for_each(|(id, _)| node.retain_peer(id));
    let (start_time, step_count) = (Instant::now(), 500);
    for now in (0..step_count).map(|step| start_time + step * REDIAL_SPACING) {
        node.run_round(now);
        while node.peers.peers.values().any(|peer| peer.dialed.is_some()) {
            node.run_round(now);
        }
    }
    let dial_counts = node.peers.peers.iter().filter(|(id, _)| **id != LOWER).map(|(_, peer)| peer.failure_count);
    let (min_count, total_count) = (dial_counts.clone().min().unwrap(), dial_counts.sum::<u32>());
    assert!(
        min_count >= 2 && total_count <= 2 * (200 + step_count),
        "{total_count} dials, at least {min_count} per peer"
    );
}
