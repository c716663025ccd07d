//! Rollbacks of more than f members, over connections that keep their order and have different delays.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ssc_store::MemorySnapshot;
use ssc_types::{Bytes, Header};

use super::*;

#[derive(Default)]
struct Connection {
    delay: Duration,
    /// Each message with its delivery time.
    messages: VecDeque<(MonotonicTime, Bytes)>,
}

/// An index beyond the group is that of a joining member, which replaces a member that does not run.
struct Network {
    configs: Vec<ReplicaConfig>,
    disks: Vec<MemoryFileSystem>,
    replicas: BTreeMap<usize, Replica>,
    /// By sender and recipient.
    connections: BTreeMap<(usize, usize), Connection>,
    /// The members that have stopped with an error.
    errors: BTreeMap<usize, ReplicaError>,
    time: MonotonicTime,
    /// The wall clock of all members at the start.
    start_time: Timestamp,
    random: ChaCha20Rng,
}

impl Network {
    fn create(member_count: usize, seed: u64) -> Self {
        let (registry, mut keys) = deal_cluster(&[member_count], |_| String::new(), [1; 32]);
        let registry = Arc::new(Registry { limits: Limits { flush_log_bytes: 2048, ..Limits::default() }, ..registry });
        let configs = Vec::from_iter(keys.remove(0).into_iter().enumerate().map(|(index, keys)| ReplicaConfig {
            protocol_version: ssc_types::PROTOCOL_VERSION,
            registry: registry.clone().into(),
            id: build_id(index),
            keys: keys.into(),
            settings: Default::default(),
        }));
        let disks = Vec::from_iter(configs.iter().map(|config| {
            let disk = MemoryFileSystem::new();
            Replica::initialize(Arc::new(disk.clone()), config).unwrap();
            disk
        }));
        let (replicas, connections, errors) = Default::default();
        let random = ChaCha20Rng::seed_from_u64(seed);
        Self {
            configs,
            disks,
            replicas,
            connections,
            errors,
            time: Duration::ZERO,
            start_time: Timestamp(1_000_000),
            random,
        }
    }

    /// Returns the ID under which the members know the replica at `index`.
    fn get_peer_id(&self, index: usize) -> ReplicaId {
        let id = self.configs[index].id;
        if usize::from(id.member) == index { id } else { ReplicaId { member: id.member + JOINING_MEMBER_OFFSET, ..id } }
    }

    fn get_now(&self) -> Now {
        Now { monotonic: self.time, wall: self.start_time.add_ms(self.time.as_millis() as u64) }
    }

    /// Starts `members`. Each direction of their connections has a random delay of at most `max_delay_ms`.
    fn start_members(&mut self, members: impl IntoIterator<Item = usize>, max_delay_ms: u64) {
        let now = self.get_now();
        for index in members {
            let (disk, source) = (Arc::new(self.disks[index].clone()), RandomSource::from_seed(self.random.random()));
            let mut replica = Replica::open(self.configs[index].clone(), disk, source, now).unwrap();
            for peer_index in Vec::from_iter(self.replicas.keys().copied()) {
                for direction in [(index, peer_index), (peer_index, index)] {
                    let delay = Duration::from_millis(self.random.random_range(0..=max_delay_ms));
                    self.connections.insert(direction, Connection { delay, ..Default::default() });
                }
                let id = self.get_peer_id(index);
                self.replicas.get_mut(&peer_index).unwrap().handle_peer_connected(now, id);
                replica.handle_peer_connected(now, self.get_peer_id(peer_index));
            }
            self.replicas.insert(index, replica);
        }
    }

    fn stop_members(&mut self, members: impl IntoIterator<Item = usize>) {
        let now = self.get_now();
        for index in members {
            self.replicas.remove(&index);
            self.connections.retain(|&(sender, recipient), _| sender != index && recipient != index);
            let id = self.get_peer_id(index);
            self.replicas.values_mut().for_each(|peer| peer.handle_peer_disconnected(now, id));
        }
        self.perform_actions();
    }

    fn perform_actions(&mut self) {
        let now = self.get_now();
        let indices = BTreeMap::from_iter((0..self.configs.len()).map(|index| (self.get_peer_id(index), index)));
        for (&index, replica) in &mut self.replicas {
            while let Some(action) = replica.poll_action() {
                match action {
                    Action::SendPeer { peer, message, .. } => {
                        if let Some(connection) = self.connections.get_mut(&(index, indices[&peer])) {
                            connection.messages.push_back((now.monotonic + connection.delay, message));
                        }
                    }
                    Action::RunJob(job) => replica.handle_job_result(now, job.run()),
                    _ => {}
                }
            }
        }
    }

    fn run_step(&mut self) {
        self.time += Duration::from_millis(2);
        let (now, ids) = (self.get_now(), Vec::from_iter((0..self.configs.len()).map(|index| self.get_peer_id(index))));
        for (&(sender, recipient), connection) in &mut self.connections {
            while let Some((_, message)) = connection.messages.pop_front_if(|(time, _)| *time <= now.monotonic) {
                let replica = self.replicas.get_mut(&recipient).unwrap();
                replica.handle_peer_message(now, ids[sender], message).unwrap();
            }
        }
        let results =
            self.replicas.iter_mut().filter_map(|(&index, replica)| Some((index, replica.advance(now).err()?)));
        let errors = BTreeMap::from_iter(results);
        self.stop_members(errors.keys().copied());
        self.errors.extend(errors);
    }

    fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.time + timeout;
        while !is_done(self) && self.time < deadline {
            self.run_step();
        }
        is_done(self)
    }

    fn get_header(&self, index: usize) -> Header {
        self.replicas[&index].get_applied_header().cloned().unwrap_or_default()
    }

    /// Waits until `members` have applied `block_count` further blocks. The first of them gets the requests.
    #[track_caller]
    fn commit_blocks(&mut self, members: std::ops::Range<usize>, block_count: Height) {
        let height = self.get_header(members.start).height + block_count;
        let deadline = self.time + 20 * SECOND;
        while members.clone().any(|index| self.get_header(index).height < height) {
            assert!(self.time < deadline, "members {members:?} do not reach height {height}");
            let now = self.get_now();
            let (service, method) = ("test/absent".parse().unwrap(), "read".parse().unwrap());
            let action = ssc_types::Action::Query(MethodCall { service, method, argument: Bytes::new() });
            let (nonce, expiry) = (Nonce(self.random.random()), now.wall.add_ms(10_000));
            let request = Request { nonce, expiry, action, authentication: None };
            let replica = self.replicas.get_mut(&members.start).unwrap();
            replica.handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
            self.run_until(SECOND / 20, |_| false);
        }
    }

    fn change_view(&mut self, members: std::ops::Range<usize>) {
        self.stop_members(members.clone());
        self.start_members(members.clone(), 0);
        self.commit_blocks(members, 2);
    }

    /// Trims each log as far as its checkpoint allows.
    fn trim_logs(&mut self) {
        for replica in self.replicas.values_mut() {
            let height = replica.get_applied_header().unwrap().checkpoint.height;
            assert!(replica.log.trim(height, 0, replica.consensus.get_safety_record().clone()), "height {height}");
        }
    }

    fn take_snapshots(&self, member_count: usize) -> Vec<MemorySnapshot> {
        self.disks[..member_count].iter().map(MemoryFileSystem::take_snapshot).collect()
    }

    /// Stops all members, and starts the first ones from `snapshots`.
    fn roll_back(&mut self, snapshots: &[MemorySnapshot]) {
        self.stop_members(0..self.disks.len());
        self.disks.iter().zip(snapshots).for_each(|(disk, snapshot)| disk.restore_snapshot(snapshot));
        self.start_members(0..snapshots.len(), 0);
    }

    fn list_abandoning_members(&self) -> BTreeSet<usize> {
        let is_expected = |error| matches!(error, &ReplicaError::AbandonedHistory(_));
        assert!(self.errors.values().all(is_expected), "{:?}", self.errors);
        self.errors.keys().copied().collect()
    }
}

/// Member 5 returns with the lost history, and member 6 with neither. Member 4 is down meanwhile.
fn check_relayed_history(seed: u64) {
    let mut network = Network::create(7, seed);
    let (lost_count, new_count) = [(30, 3), (3, 30)][seed as usize % 2];
    network.start_members(0..7, 0);
    network.commit_blocks(0..7, 2);
    let snapshots = network.take_snapshots(5);
    network.stop_members([6]);
    (0..seed / 2 % 3).for_each(|_| network.change_view(0..6));
    network.commit_blocks(0..6, lost_count);
    if lost_count > new_count {
        network.trim_logs();
    }
    network.roll_back(&snapshots);
    network.commit_blocks(0..5, new_count);
    let header = network.get_header(0);

    network.stop_members([4]);
    network.start_members([5, 6], 40);
    network.run_until(2 * SECOND, |_| false);
    network.start_members([4], 0);
    network.run_until(2 * SECOND, |network| network.errors.len() == 2);
    let abandoning_members = network.list_abandoning_members();
    assert!(abandoning_members.first() == Some(&5), "seed {seed}: {abandoning_members:?}");
    network.commit_blocks(0..if abandoning_members.contains(&6) { 5 } else { 4 }, 2);
    for (index, replica) in &network.replicas {
        let digest = replica.log.find_certified_digest(header.height);
        assert_eq!(digest, Some(header.block_digest), "seed {seed}, member {index}");
    }
}

#[test]
fn a_lagging_member_does_not_relay_a_lost_history() {
    let seed_count = std::env::var("SSC_FORK_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    (0..seed_count).for_each(check_relayed_history);
}

#[test]
fn lost_blocks_below_the_trimmed_log_are_abandoned() {
    for (common_count, lost_view_count) in [(0, 0), (2, 0), (2, 1)] {
        let mut network = Network::create(4, 0);
        network.start_members(0..4, 0);
        network.commit_blocks(0..4, common_count);
        let snapshots = network.take_snapshots(3);
        (0..lost_view_count).for_each(|_| network.change_view(0..4));
        network.commit_blocks(0..4, 4);
        let lost_height = network.get_header(3).height;
        network.roll_back(&snapshots);
        network.commit_blocks(0..3, 30);
        network.trim_logs();
        network.change_view(0..3);
        network.trim_logs();
        assert!(network.replicas[&0].log.is_trimmed(lost_height + 1));
        network.start_members([3], 0);
        network.run_until(SECOND, |network| !network.errors.is_empty());
        assert_eq!(network.list_abandoning_members(), [3].into(), "{common_count} {lost_view_count}");
    }
}

#[test]
fn a_joining_member_abandons_its_lost_blocks() {
    for (lost_count, is_trimmed) in [(30, true), (30, false), (1, false)] {
        for is_connected_first in [false, true] {
            let mut network = Network::create(4, 0);
            let keys = crate::MemberKeys::from_identity(ssc_crypto::SigningKey::from_seed([9; 32]));
            network.configs.push(ReplicaConfig { keys, ..network.configs[3].clone() });
            network.disks.push(MemoryFileSystem::new());
            network.start_members([0, 1, 2, 4], 0);
            network.commit_blocks(0..3, 2);
            let snapshots = network.take_snapshots(3);
            network.commit_blocks(0..3, lost_count);
            assert_eq!(network.get_header(4), network.get_header(0));
            if is_trimmed {
                network.trim_logs();
            }
            network.roll_back(&snapshots);
            network.start_members(is_connected_first.then_some(4), 0);
            network.commit_blocks(0..3, 3);
            network.start_members((!is_connected_first).then_some(4), 0);
            network.run_until(SECOND, |network| !network.errors.is_empty());
            let members = network.list_abandoning_members();
            assert_eq!(members, [4].into(), "{lost_count} {is_trimmed} {is_connected_first}");
        }
    }
}

#[test]
fn a_member_with_other_limits_stops_with_an_error_about_its_cluster_file() {
    for (block_count, has_log) in [(0, false), (2, false), (2, true)] {
        let mut network = Network::create(4, 0);
        if has_log {
            network.start_members(0..4, 0);
            network.commit_blocks(0..4, 1);
            network.stop_members(0..4);
        }
        let mut registry = Registry::clone(&network.configs[3].registry);
        registry.limits.max_call_depth -= 1;
        network.configs[3].registry = Arc::new(registry).into();
        network.start_members(0..3, 0);
        network.commit_blocks(0..3, block_count);
        network.start_members([3], 0);
        network.commit_blocks(0..3, 2);
        network.run_until(2 * SECOND, |network| !network.errors.is_empty());
        let error = network.errors.get(&3).map(ReplicaError::to_string);
        assert!(error.as_ref().is_some_and(|error| error.contains("[limits]")), "{block_count} {has_log}: {error:?}");
    }
}

#[test]
fn restarted_peers_prove_the_votes_of_a_member_that_is_initialized_again() {
    for is_trimmed in [false, true] {
        let mut network = Network::create(4, 0);
        let snapshots = network.take_snapshots(1);
        network.start_members(0..3, 0);
        network.commit_blocks(0..3, 2);
        network.stop_members([0]);
        network.start_members([3], 0);
        network.commit_blocks(1..4, 30);
        if is_trimmed {
            // The next segment starts after the last lock with a vote of member 0.
            let (log, safety) = network.replicas.get_mut(&1).map(|peer| (&mut peer.log, &peer.consensus)).unwrap();
            (0..2000).for_each(|_| log.append_safety(safety.get_safety_record().clone()));
            network.commit_blocks(1..4, 30);
            network.trim_logs();
            network.commit_blocks(1..4, 2);
        }
        network.roll_back(&snapshots);
        network.start_members([1, 3], 0);
        network.run_until(5 * SECOND, |_| false);
        let phase = network.replicas[&0].get_phase(network.get_now());
        assert_eq!(phase, ssc_types::ReplicaPhase::Recovering, "is_trimmed: {is_trimmed}");
        network.start_members([2], 0);
        assert!(network.run_until(10 * SECOND, |network| network.replicas[&0].availability.is_serving));
    }
}

#[test]
fn members_that_miss_a_clock_correction_on_open_connections_catch_up() {
    let mut deferral_count = 0;
    for seed in 0..8 {
        let mut network = Network::create(7, seed);
        network.start_members(0..7, 0);
        network.commit_blocks(0..7, 2);
        // Block time follows only clocks that are ahead at the start.
        network.start_time = Timestamp(1_100_000);
        network.change_view(0..7);
        let mut connections =
            BTreeMap::from_iter(network.connections.extract_if(.., |&(_, recipient), _| recipient >= 5));
        network.start_time = Timestamp(1_000_000);
        network.commit_blocks(0..5, 10);
        let times = [0, 6].map(|index| network.get_header(index).time);
        assert!(times[0] < times[1], "seed {seed}: {times:?}");

        // Member 6 first hears of the correction from member 5, which has adopted it.
        for (&(sender, recipient), connection) in &mut connections {
            let is_slow = recipient == 6 && sender < 5;
            connection.delay =
                Duration::from_millis(network.random.random_range(0..20) + if is_slow { 300 } else { 0 });
        }
        network.connections.extend(connections);
        network.commit_blocks(0..5, 1);
        let is_deferred = |network: &Network| network.replicas[&6].membership.fork_guard.is_ignored(5);
        deferral_count += usize::from(network.run_until(SECOND, is_deferred));
        network.commit_blocks(0..7, 2);
        assert!(network.errors.is_empty(), "seed {seed}: {:?}", network.errors);
        assert!(network.run_until(SECOND, |network| !is_deferred(network)), "seed {seed}");
    }
    assert!(deferral_count > 0);
}

#[test]
fn a_flood_of_tip_requests_closes_only_the_connection_of_its_sender() {
    let mut network = Network::create(4, 0);
    network.start_members(0..4, 0);
    network.commit_blocks(0..4, 2);
    let messages =
        [PeerMessage::TipRequest, PeerMessage::HistoryTip(Default::default())].map(|message| codec::encode(&message));
    let count_exchanges = |network: &mut Network| {
        let (now, replica) = (network.get_now(), network.replicas.get_mut(&0).unwrap());
        let mut is_accepted = |message: &Bytes| replica.handle_peer_message(now, build_id(3), message.clone()).is_ok();
        (0..1000).take_while(|_| messages.iter().all(&mut is_accepted)).count()
    };
    // A new connection starts with one exchange, and does not renew the budget.
    for expected_count in [16, 1] {
        assert_eq!(count_exchanges(&mut network), expected_count);
        network.stop_members([3]);
        network.start_members([3], 0);
    }
    network.commit_blocks(0..3, 2);
    network.stop_members([2]);
    network.commit_blocks(0..2, 2);
}

#[test]
fn an_unexpected_tip_starts_no_endless_exchange() {
    for request in [None, Some(PeerMessage::TipRequest)] {
        let mut network = Network::create(4, 0);
        network.start_members(0..3, 0);
        network.commit_blocks(0..3, 2);
        let (now, replica) = (network.get_now(), network.replicas.get_mut(&0).unwrap());
        for message in request.iter().chain([&PeerMessage::HistoryTip(Default::default())]) {
            replica.handle_peer_message(now, build_id(1), codec::encode(message)).unwrap();
        }
        network.commit_blocks(0..3, 2);
        let is_tip = |(_, message): &(_, Bytes)| matches!(codec::decode(message), Ok(PeerMessage::HistoryTip(_)));
        let has_tip = |network: &Network| network.connections.values().flat_map(|link| &link.messages).any(is_tip);
        assert!(!network.run_until(SECOND, has_tip), "{request:?}");
    }
}

#[test]
fn a_member_that_has_adopted_and_applied_another_tip_compares_the_histories_again() {
    let mut network = Network::create(4, 0);
    network.start_members(0..3, 0);
    network.commit_blocks(0..3, 10);
    network.start_members([3], 0);
    assert!(network.run_until(SECOND, |network| network.replicas[&3].availability.is_serving));
    let now = network.get_now();
    for (index, peer_index) in [(1, 3), (3, 1)] {
        network.replicas.get_mut(&index).unwrap().handle_fork(now, build_id(peer_index));
    }
    network.stop_members([2]);
    network.run_until(SECOND, |_| false);
    for (index, peer) in [(1, 3), (3, 1)] {
        assert!(!network.replicas[&index].membership.fork_guard.is_ignored(peer), "member {index}");
    }
}

#[test]
fn a_member_that_f_plus_one_members_count_as_forked_abandons_its_history_instead_of_syncing() {
    for (forked_count, is_syncing, expected) in [(2, true, false), (3, false, false), (3, true, true)] {
        let mut network = Network::create(7, 0);
        network.start_members([6], 0);
        let (now, replica) = (network.get_now(), network.replicas.get_mut(&6).unwrap());
        (0..forked_count).for_each(|index| replica.handle_fork(now, build_id(index)));
        if is_syncing {
            let (disk, limits) = (replica.file_system.clone(), &replica.config.registry.limits);
            let target = ssc_types::CheckpointId { height: 1, root: ssc_types::Digest([1; 32]) };
            replica.state =
                State::Syncing(Box::new(ssc_store::StateSync::new(disk, target, Default::default(), limits)));
        }
        network.run_step();
        assert_eq!(network.list_abandoning_members().contains(&6), expected, "{forked_count} {is_syncing}");
    }
}

#[test]
fn members_whose_checkpoints_are_all_incomplete_restore_them_from_each_other() {
    for seed in 0..12 {
        let mut network = Network::create(4, seed);
        for (config, disk) in network.configs.iter_mut().zip(&mut network.disks) {
            (config.settings.log.min_segment_bytes, config.settings.log.max_segment_bytes) = (8192, 8192);
            *disk = MemoryFileSystem::new();
            Replica::initialize(Arc::new(disk.clone()), config).unwrap();
        }
        network.start_members(0..4, 0);
        network.commit_blocks(0..4, 30 + seed);
        network.run_until(SECOND / 5, |_| false);
        network.trim_logs();
        network.commit_blocks(0..4, 1);
        let height = network.get_header(0).height;
        network.stop_members(0..4);
        // Each member loses another one of the files without which its checkpoint does not open.
        let disk = &network.disks[3];
        let snapshot = disk.take_snapshot();
        let mut names = disk.list_files().unwrap();
        names.retain(|name| {
            disk.remove_file(name).unwrap();
            let is_required = !ssc_store::has_readable_checkpoint(Arc::new(disk.clone()));
            disk.restore_snapshot(&snapshot);
            is_required
        });
        assert!(names.len() >= 3, "seed {seed}: {names:?}");
        for (disk, name) in network.disks[..3].iter().zip(names.iter().cycle().skip(seed as usize)) {
            disk.remove_file(name).unwrap();
        }
        network.start_members(0..3, 20);
        assert!(network.replicas.values().all(|replica| replica.log.get_certified_height() == 0), "seed {seed}");
        let is_restored = |network: &Network| (0..3).all(|index| network.get_header(index).height >= height);
        assert!(network.run_until(10 * SECOND, is_restored), "seed {seed}: {names:?}");
        network.commit_blocks(0..3, 2);
    }
}
