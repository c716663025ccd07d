//! Endpoints on loopback sockets, driven by one thread.

mod bulk_pacing;
mod registry;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ssc_crypto::{ReplicaKeys, SigningKey, deal_cluster};
use ssc_transport::{
    ConnectionId, Endpoint, EndpointSettings, Event, EventKind, Priority, Remote, Signal, TransportError,
};
use ssc_types::{Bytes, ClusterId, GroupId, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, Registry, ReplicaId};

const SERVER: ReplicaId = ReplicaId { group: GroupId(0), member: 0 };
const PEER: ReplicaId = ReplicaId { group: GroupId(0), member: 1 };

struct Side {
    endpoint: Endpoint,
    events: Vec<Event>,
}

impl Side {
    fn new(registry: &Registry, identity: Option<(ReplicaId, &SigningKey)>, settings: EndpointSettings) -> Self {
        Self { endpoint: Endpoint::new(Arc::new(registry.clone()), identity, settings).unwrap(), events: Vec::new() }
    }

    fn run_round(&mut self) {
        self.endpoint.wait(Some(Duration::from_micros(100))).unwrap();
        self.events.extend(std::iter::from_fn(|| self.endpoint.poll_event()));
        self.endpoint.flush();
    }

    fn find_error(&self) -> Option<&TransportError> {
        self.events.iter().find_map(|event| if let EventKind::Closed(error) = &event.kind { Some(error) } else { None })
    }

    fn list_messages(&self) -> Vec<&Bytes> {
        let kinds = self.events.iter().map(|event| &event.kind);
        kinds.filter_map(|kind| if let EventKind::Message(message) = kind { Some(message) } else { None }).collect()
    }
}

struct Fixture {
    registry: Registry,
    keys: Vec<ReplicaKeys>,
    address: SocketAddr,
    server: Side,
}

impl Fixture {
    /// Starts replica 0.0. The registry lists its address for all members.
    fn new(settings: EndpointSettings) -> Self {
        let (mut registry, mut keys) = deal_cluster(&[4], |_| String::new(), [1; 32]);
        let keys = keys.remove(0);
        let mut server = Side::new(&registry, Some((SERVER, &keys[0].identity)), settings);
        let address = server.endpoint.listen(([127, 0, 0, 1], 0).into()).unwrap();
        registry.groups[0]
            .members
            .iter_mut()
            .for_each(|member| member.address = format!("localhost:{}", address.port()));
        Self { registry, keys, address, server }
    }

    fn create_client(&self) -> Side {
        Side::new(&self.registry, None, EndpointSettings::default())
    }

    fn create_peer(&self, settings: EndpointSettings) -> Side {
        Side::new(&self.registry, Some((PEER, &self.keys[1].identity)), settings)
    }

    /// Returns the IDs of a new connection at `dialer` and at the server.
    fn connect(&mut self, dialer: &mut Side) -> (ConnectionId, ConnectionId) {
        let event_counts = (dialer.events.len(), self.server.events.len());
        let connection = dialer.endpoint.dial(SERVER);
        self.run_until(dialer, |dialer, server| {
            dialer.events.len() > event_counts.0 && server.events.len() > event_counts.1
        });
        (connection, self.server.events[event_counts.1].connection)
    }

    fn run_until(&mut self, dialer: &mut Side, mut condition: impl FnMut(&mut Side, &mut Side) -> bool) {
        wait_until(|| {
            dialer.run_round();
            self.server.run_round();
            condition(dialer, &mut self.server)
        });
    }

    fn dial_until_failure(&mut self, mut dialer: Side, replica: ReplicaId) -> String {
        let connection = dialer.endpoint.dial(replica);
        dialer.endpoint.send(connection, "early".into(), Priority::High);
        self.run_until(&mut dialer, |dialer, _| dialer.find_error().is_some());
        assert_eq!(self.server.list_messages(), [] as [&Bytes; 0]);
        dialer.find_error().unwrap().to_string()
    }

    fn wait_until_closed(&mut self, socket: &mut TcpStream) {
        socket.set_nonblocking(true).unwrap();
        wait_until(|| {
            self.server.run_round();
            socket
                .read(&mut [0; 64])
                .map_or_else(|error| error.kind() != std::io::ErrorKind::WouldBlock, |length| length == 0)
        });
    }
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
    }
}

fn build_fast_settings() -> EndpointSettings {
    EndpointSettings { tick_interval: Duration::from_millis(10), ..EndpointSettings::default() }
}

#[test]
fn replicas_and_clients_share_one_port() {
    let mut fixture = Fixture::new(EndpointSettings::default());
    let (mut client, mut peer) = (fixture.create_client(), fixture.create_peer(EndpointSettings::default()));
    fixture.connect(&mut client);
    fixture.connect(&mut peer);
    let remotes = Vec::from_iter(fixture.server.events.iter().map(|event| event.remote));
    assert_eq!(remotes, [Remote::Client, Remote::Replica(PEER)]);
    assert_eq!([client.events[0].remote, peer.events[0].remote], [Remote::Replica(SERVER); 2]);
}

#[test]
fn messages_of_all_sizes_arrive_in_order_and_high_priority_overtakes() {
    let mut fixture = Fixture::new(EndpointSettings::default());
    let mut peer = fixture.create_peer(EndpointSettings::default());
    let (connection, _) = fixture.connect(&mut peer);
    let sizes = [MAX_FRAME_BYTES, MAX_FRAME_BYTES, 0, 1, 16_380, 16_384, 300_000];
    let messages = sizes.map(|size| Bytes::from_iter((0..size).map(|index| (index % 251) as u8)));
    messages.iter().for_each(|message| peer.endpoint.send(connection, message.clone(), Priority::Bulk));
    peer.endpoint.flush();
    peer.endpoint.send(connection, "urgent".into(), Priority::High);
    fixture.run_until(&mut peer, |_, server| server.list_messages().len() == sizes.len() + 1);
    let mut received = fixture.server.list_messages();
    assert_eq!(received.remove(1), "urgent");
    assert!(received.into_iter().eq(&messages));
}

#[test]
fn dialer_refuses_another_cluster_replica_or_key() {
    let mut fixture = Fixture::new(EndpointSettings::default());
    let create_client = |registry: &Registry| Side::new(registry, None, EndpointSettings::default());

    let other_cluster = Registry { cluster: ClusterId([9; 16]), ..fixture.registry.clone() };
    let expected =
        format!("belongs to cluster {}; expected cluster {}", fixture.registry.cluster, other_cluster.cluster);
    let error = fixture.dial_until_failure(create_client(&other_cluster), SERVER);
    assert!(error.contains(&expected), "{error}");

    let error = fixture.dial_until_failure(fixture.create_client(), PEER);
    assert!(error.contains("is replica 0.0; expected replica 0.1"), "{error}");

    let mut other_key = fixture.registry.clone();
    other_key.groups[0].members[0].key = SigningKey::generate().get_public_key();
    let error = fixture.dial_until_failure(create_client(&other_key), SERVER);
    assert!(error.contains("claims to be replica 0.0, but did not prove the key"), "{error}");
}

#[test]
fn replicas_with_different_execution_rules_refuse_each_other_and_serve_any_client() {
    let build_settings = |execution_fingerprint| EndpointSettings { execution_fingerprint, ..Default::default() };
    let mut fixture = Fixture::new(build_settings(0xab));
    let error = fixture.dial_until_failure(fixture.create_peer(build_settings(0xcd)), SERVER);
    let errors = format!("{error}; {:?}", fixture.server.find_error().map(ToString::to_string));
    assert!(
        ["execution rules", "00000000000000ab", "00000000000000cd"].iter().all(|text| errors.contains(text)),
        "{errors}"
    );
    fixture.connect(&mut fixture.create_peer(build_settings(0xab)));
    fixture.connect(&mut fixture.create_client());
}

#[test]
fn acceptor_refuses_a_replica_without_its_pinned_key() {
    let mut fixture = Fixture::new(EndpointSettings::default());
    let unknown_replica = ReplicaId { group: GroupId(7), member: 0 };
    let other_key = fixture.keys[2].identity.clone();
    for (id, key) in [(PEER, &SigningKey::generate()), (PEER, &other_key), (unknown_replica, &other_key)] {
        let dialer = Side::new(&fixture.registry, Some((id, key)), EndpointSettings::default());
        fixture.dial_until_failure(dialer, SERVER);
        assert!(fixture.server.events.is_empty(), "{:?}", fixture.server.events);
    }
}

#[test]
fn client_may_send_neither_oversized_frames_nor_signals() {
    let mut fixture = Fixture::new(EndpointSettings::default());
    let mut client = fixture.create_client();
    let (connection, _) = fixture.connect(&mut client);
    client.endpoint.send(connection, vec![0; 2 * MAX_REQUEST_BYTES].into(), Priority::Bulk);
    fixture.run_until(&mut client, |client, server| client.find_error().is_some() && server.find_error().is_some());
    assert!(matches!(fixture.server.find_error(), Some(TransportError::FrameTooLarge { .. })));

    fixture.server.events.clear();
    let (connection, _) = fixture.connect(&mut client);
    client.endpoint.send_signal(connection, Signal::Select);
    fixture.run_until(&mut client, |_, server| server.find_error().is_some());
    assert!(matches!(fixture.server.find_error(), Some(TransportError::UnexpectedControlFrame(0xffff_ff01))));
}

#[test]
fn bytes_that_are_not_tls_close_the_connection() {
    let mut fixture = Fixture::new(EndpointSettings { tick_interval: Duration::from_secs(600), ..Default::default() });
    for input in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\x16\x03\x01\x00\x04\x01\x00\x00\x00", &[0xff; 5000]] {
        let mut socket = TcpStream::connect(fixture.address).unwrap();
        socket.write_all(input).unwrap();
        fixture.wait_until_closed(&mut socket);
    }
    assert!(fixture.server.events.is_empty());
}

#[test]
fn keep_alives_preserve_an_idle_connection_and_reveal_a_silent_one() {
    let mut fixture = Fixture::new(build_fast_settings());
    let mut peer = fixture.create_peer(build_fast_settings());
    fixture.connect(&mut peer);
    let start_time = Instant::now();
    fixture.run_until(&mut peer, |_, _| start_time.elapsed() > Duration::from_millis(400));
    assert_eq!((peer.events.len(), fixture.server.events.len()), (1, 1));

    wait_until(|| {
        fixture.server.run_round();
        fixture.server.find_error().is_some()
    });
    assert!(matches!(fixture.server.find_error(), Some(TransportError::KeepAliveTimeout(_))));
}

#[test]
fn stalled_handshakes_are_limited_and_evicted() {
    let mut fixture = Fixture::new(EndpointSettings { max_handshake_count: 2, ..build_fast_settings() });
    let mut sockets = Vec::from_iter((0..6).map(|_| TcpStream::connect(fixture.address).unwrap()));
    fixture.connect(&mut fixture.create_client());
    assert!(matches!(fixture.server.events[0].kind, EventKind::Connected));
    sockets.iter_mut().for_each(|socket| fixture.wait_until_closed(socket));
}

#[test]
fn backlog_of_silent_sockets_delays_a_client_by_less_than_its_timeout() {
    let mut fixture = Fixture::new(EndpointSettings { max_handshake_count: 4, ..Default::default() });
    // With a timeout for each four of them, these would take 45 s. Half of them start a TLS record.
    let mut sockets = Vec::from_iter((0..120).map(|_| TcpStream::connect(fixture.address).unwrap()));
    sockets.iter_mut().step_by(2).for_each(|socket| socket.write_all(&[22]).unwrap());
    let mut client = fixture.create_client();
    client.endpoint.dial(SERVER);
    fixture.run_until(&mut client, |client, _| !client.events.is_empty());
    assert!(matches!(client.events[0].kind, EventKind::Connected), "{:?}", client.find_error());
}

#[test]
fn backlog_of_sockets_that_stall_after_a_client_hello_delays_a_client_by_less_than_its_timeout() {
    let mut fixture = Fixture::new(EndpointSettings { max_handshake_count: 4, ..Default::default() });
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut registry = fixture.registry.clone();
    registry.groups[0].members[0].address = listener.local_addr().unwrap().to_string();
    let mut recorded_client = Side::new(&registry, None, EndpointSettings::default());
    recorded_client.endpoint.dial(SERVER);
    listener.set_nonblocking(true).unwrap();
    let (mut recording_socket, mut client_hello) = (None, vec![0; 1 << 16]);
    let length = loop {
        recorded_client.endpoint.wait(Some(Duration::from_millis(1))).unwrap();
        recorded_client.endpoint.poll_event();
        recorded_client.endpoint.flush();
        recording_socket = recording_socket.or_else(|| Some(listener.accept().ok()?.0));
        if let Some(socket) = &mut recording_socket
            && let Ok(length) = socket.set_nonblocking(true).and_then(|()| socket.read(&mut client_hello))
        {
            break length;
        }
    };
    // With a timeout for each four of them, these would take 45 s.
    let mut sockets = Vec::from_iter((0..120).map(|_| TcpStream::connect(fixture.address).unwrap()));
    sockets.iter_mut().for_each(|socket| socket.write_all(&client_hello[..length]).unwrap());
    let mut client = fixture.create_client();
    client.endpoint.dial(SERVER);
    fixture.run_until(&mut client, |client, _| !client.events.is_empty());
    assert!(matches!(client.events[0].kind, EventKind::Connected), "{:?}", client.find_error());
}

#[test]
fn client_limit_does_not_block_replicas() {
    let mut fixture = Fixture::new(EndpointSettings { max_client_count: 1, ..Default::default() });
    let mut client = fixture.create_client();
    fixture.connect(&mut client);
    fixture.dial_until_failure(fixture.create_client(), SERVER);
    fixture.connect(&mut fixture.create_peer(EndpointSettings::default()));
    assert_eq!(fixture.server.events[1].remote, Remote::Replica(PEER));
}

#[test]
fn operator_connects_whoever_holds_the_client_connections() {
    let mut fixture = Fixture::new(EndpointSettings::default());
    let [operator, monitor, stranger] = [1, 2, 3].map(|seed| SigningKey::from_seed([seed; 32]));
    fixture.registry.operators.keys.extend([operator.get_public_key()]);
    fixture.registry.monitors.extend([monitor.get_public_key()]);
    let base = EndpointSettings { max_client_count: 1, tick_interval: Duration::from_secs(600), ..Default::default() };
    fixture.server = Side::new(&fixture.registry, Some((SERVER, &fixture.keys[0].identity)), base.clone());
    let address = fixture.server.endpoint.listen(([127, 0, 0, 1], 0).into()).unwrap();
    fixture.registry.groups[0].members[0].address = address.to_string();
    let registry = fixture.registry.clone();
    let create_client = |key: Option<&SigningKey>| {
        Side::new(&registry, None, EndpointSettings { client_key: key.cloned(), ..base.clone() })
    };
    let (mut clients, mut connections) = (Vec::new(), Vec::new());
    let reserved_count = ssc_transport::RESERVED_CLIENT_COUNT;
    for (key, count) in
        [(None, 1), (Some(&operator), 1), (Some(&monitor), 2 * reserved_count), (Some(&operator), reserved_count)]
    {
        for _ in 0..count {
            assert!(connections.iter().take(2).all(|id| fixture.server.endpoint.is_open(*id)));
            clients.push(create_client(key));
            connections.push(fixture.connect(clients.last_mut().unwrap()).1);
        }
        for key in [None, Some(&stranger)] {
            let mut client = create_client(key);
            client.endpoint.dial(SERVER);
            fixture.run_until(&mut client, |client, _| client.find_error().is_some());
            assert!(matches!(client.find_error(), Some(TransportError::ClientLimit)), "{:?}", client.events);
        }
    }
    let expected = [&connections[..1], &connections[connections.len() - reserved_count..]].concat();
    connections.retain(|id| fixture.server.endpoint.is_open(*id));
    assert_eq!(connections, expected);
}

#[test]
fn client_that_does_not_read_is_disconnected_at_each_limit() {
    let base = EndpointSettings { tick_interval: Duration::from_secs(600), ..Default::default() };
    for settings in [
        EndpointSettings { max_queued_bytes: 1 << 20, ..base.clone() },
        EndpointSettings { max_queued_message_count: 16, ..base.clone() },
        EndpointSettings { max_total_client_bytes: 1 << 20, ..base.clone() },
    ] {
        let mut fixture = Fixture::new(settings);
        let mut client = fixture.create_client();
        let (_, connection) = fixture.connect(&mut client);
        let message = Bytes::from(vec![0; 64 << 10]);
        wait_until(|| {
            fixture.server.endpoint.send(connection, message.clone(), Priority::Bulk);
            fixture.server.run_round();
            fixture.server.find_error().is_some()
        });
        let error = fixture.server.find_error().unwrap();
        assert!(matches!(error, TransportError::BufferLimit { buffered_bytes: ..2_000_000, .. }), "{error}");
    }
}

#[test]
fn replicas_are_read_before_clients() {
    let mut fixture = Fixture::new(EndpointSettings::default());
    let (mut client, mut peer) = (fixture.create_client(), fixture.create_peer(EndpointSettings::default()));
    let connections = [fixture.connect(&mut client).0, fixture.connect(&mut peer).0];
    for (side, connection, text) in [(&mut client, connections[0], "client"), (&mut peer, connections[1], "peer")] {
        side.endpoint.send(connection, text.into(), Priority::Bulk);
        side.endpoint.flush();
    }
    // Loopback delivery may be deferred, so readiness is collected for a while before anything is read.
    let start_time = Instant::now();
    while start_time.elapsed() < Duration::from_millis(100) {
        fixture.server.endpoint.wait(Some(Duration::ZERO)).unwrap();
    }
    fixture.run_until(&mut peer, |_, server| server.list_messages().len() == 2);
    assert_eq!(fixture.server.list_messages(), ["peer", "client"]);
}

#[test]
fn unresolvable_address_fails_the_dial() {
    let mut fixture = Fixture::new(EndpointSettings::default());
    fixture.registry.groups[0].members[0].address = "localhost".into();
    let error = fixture.dial_until_failure(fixture.create_client(), SERVER);
    assert!(error.starts_with("cannot resolve \"localhost\""), "{error}");
}

#[cfg(target_os = "linux")]
#[test]
fn sender_measures_the_packets_that_the_receiver_drops() {
    let mut fixture = Fixture::new(EndpointSettings::default());
    let mut peer = Side::new(&fixture.registry, Some((PEER, &fixture.keys[1].identity)), EndpointSettings::default());
    let (connection, _) = fixture.connect(&mut peer);
    let switch = fixture.server.endpoint.get_partition_switch();
    switch.set_packet_loss(Some(PEER), 1.0).unwrap();
    fixture.server.run_round();
    peer.endpoint.send(connection, "lost".into(), Priority::High);
    fixture.run_until(&mut peer, |peer, _| peer.endpoint.poll_packet_counts(connection).1 > 0);
    assert_eq!(fixture.server.list_messages(), [] as [&Bytes; 0]);
    switch.set_packet_loss(Some(PEER), 0.0).unwrap();
    fixture.run_until(&mut peer, |_, server| !server.list_messages().is_empty());
    fixture.run_until(&mut peer, |peer, _| peer.endpoint.poll_packet_counts(connection).1 == 0);
}
