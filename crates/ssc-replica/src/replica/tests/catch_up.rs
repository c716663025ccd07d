//! A member that lags: its traffic on slow and long links, the size of its log, and the resumption of its state sync.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use ssc_types::{Bytes, ReplicaPhase};

use super::*;

pub(super) const LAGGING_MEMBER: usize = 3;
pub(super) const ISOLATE_MEMBER: MessageFilter = |from, to, _| from == LAGGING_MEMBER || to == LAGGING_MEMBER;

/// The inbound link of the lagging member, which all its peers share.
struct Link {
    bytes_per_s: u64,
    round_trip: Duration,
    /// The senders and messages of the current step.
    sent_messages: Rc<RefCell<Vec<(usize, Bytes)>>>,
    queue: VecDeque<(MonotonicTime, usize, Bytes)>,
    idle_time: MonotonicTime,
}

impl Link {
    fn attach_to_group(group: &mut Group, bytes_per_s: u64, round_trip: Duration) -> Self {
        let sent_messages = Rc::new(RefCell::new(Vec::new()));
        let messages = sent_messages.clone();
        group.rewrite_message = Box::new(move |from, to, message| {
            messages.borrow_mut().extend((to == LAGGING_MEMBER).then(|| (from, codec::encode(message))));
        });
        group.is_dropped = |_, to, _| to == LAGGING_MEMBER;
        Self { bytes_per_s, round_trip, sent_messages, queue: VecDeque::new(), idle_time: group.time }
    }

    fn deliver_messages(&mut self, group: &mut Group) {
        for (sender, message) in self.sent_messages.take() {
            let duration = Duration::from_nanos(message.len() as u64 * 1_000_000_000 / self.bytes_per_s);
            self.idle_time = self.idle_time.max(group.time) + duration;
            self.queue.push_back((self.idle_time + self.round_trip, sender, message));
        }
        let now = group.get_now();
        while let Some((_, sender, message)) = self.queue.pop_front_if(|(time, ..)| *time <= now.monotonic) {
            group.replicas[LAGGING_MEMBER].handle_peer_message(now, build_id(sender), message).unwrap();
        }
    }
}

/// One query of `argument_bytes` per `interval`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    pub interval: Duration,
    pub argument_bytes: usize,
}

impl Group {
    pub(super) fn run_load_step(&mut self, load: Load) {
        if self.time.as_micros().is_multiple_of(load.interval.as_micros()) {
            let (now, request) = (self.get_now(), self.build_query(load.argument_bytes));
            self.replicas[1].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
        }
        self.run_step();
        self.client_messages.clear();
    }

    fn measure_files(&self, prefix: &str) -> u64 {
        let disk = &self.replicas[LAGGING_MEMBER].file_system;
        let names = disk.list_files().unwrap().into_iter().filter(|name| name.starts_with(prefix));
        names.map(|name| disk.open_file(&name).unwrap().get_length().unwrap()).sum()
    }

    /// Opens a replica again on its data directory, without connections.
    pub(super) fn reopen_replica(&mut self, index: usize) {
        let (now, replica) = (self.get_now(), &mut self.replicas[index]);
        let (config, disk) = (replica.config.clone(), replica.file_system.clone());
        *replica = Replica::open(config, disk, RandomSource::from_seed(replica.random.random()), now).unwrap();
    }

    /// Reopens and reconnects the lagging member.
    pub(super) fn restart_lagging_member(&mut self) {
        let now = self.get_now();
        self.reopen_replica(LAGGING_MEMBER);
        for peer in 0..LAGGING_MEMBER {
            self.replicas[peer].handle_peer_disconnected(now, build_id(LAGGING_MEMBER));
            self.replicas[peer].handle_peer_connected(now, build_id(LAGGING_MEMBER));
            self.replicas[LAGGING_MEMBER].handle_peer_connected(now, build_id(peer));
        }
    }
}

/// Restarts the member after `absence` under `load`, and checks that it serves again within `timeout`.
fn assert_catch_up(load: Load, absence: Duration, bytes_per_s: u64, round_trip: Duration, timeout: Duration) {
    let mut group = Group::start();
    group.is_dropped = ISOLATE_MEMBER;
    let restart_time = group.time + absence;
    while group.time < restart_time {
        group.run_load_step(load);
    }
    let mut link = Link::attach_to_group(&mut group, bytes_per_s, round_trip);
    group.restart_lagging_member();
    // Certificates that wait in the queue of the link would hide a lag from the member.
    while !group.replicas[LAGGING_MEMBER].availability.is_serving || link.idle_time > group.time + SECOND / 2 {
        let heights = [LAGGING_MEMBER, 0].map(|index| group.get_height(index));
        assert!(group.time < restart_time + timeout, "{load:?} on {bytes_per_s} B/s: heights {heights:?}");
        group.run_load_step(load);
        link.deliver_messages(&mut group);
    }
}

#[test]
fn a_member_on_a_slow_link_catches_up_with_the_spare_bandwidth() {
    for (interval_ms, argument_bytes, bytes_per_s) in
        [(50, 100_000, 7_000_000), (50, 100_000, 5_000_000), (500, 1_000_000, 6_000_000), (50, 10_000, 600_000)]
    {
        let load = Load { interval: Duration::from_millis(interval_ms), argument_bytes };
        let write_bytes_per_s = argument_bytes as u64 * 1000 / interval_ms;
        // New batches arrive once by broadcast, and once more when the member reaches their blocks.
        let expected_duration_ms = 8000 * write_bytes_per_s / (bytes_per_s - 2 * write_bytes_per_s);
        let timeout = Duration::from_millis(2 * expected_duration_ms + 2000);
        assert_catch_up(load, 8 * SECOND, bytes_per_s, Duration::ZERO, timeout);
    }
}

#[test]
fn a_distant_member_catches_up_with_a_high_rate_of_blocks_or_bytes() {
    for (interval_ms, argument_bytes, round_trip_ms) in [(3, 0, 300), (3, 0, 600), (50, 800_000, 300)] {
        let load = Load { interval: Duration::from_millis(interval_ms), argument_bytes };
        assert_catch_up(load, 2 * SECOND, u64::MAX, Duration::from_millis(round_trip_ms), 8 * SECOND);
    }
}

#[test]
fn a_member_that_cannot_execute_logs_a_bounded_size_of_batches() {
    for is_syncing in [false, true] {
        let mut group = Group::start_with_limits(Limits { flush_log_bytes: 1 << 20, ..Limits::default() });
        group.replicas[LAGGING_MEMBER].config.settings.log.max_segment_bytes = 256 << 10;
        group.restart_lagging_member();
        assert!(group.run_until(SECOND, |group| group.replicas[LAGGING_MEMBER].availability.is_serving));
        if is_syncing {
            let replica = &mut group.replicas[LAGGING_MEMBER];
            let (disk, limits) = (replica.file_system.clone(), &replica.config.registry.limits);
            let target = ssc_types::CheckpointId { height: 1, root: ssc_types::Digest([1; 32]) };
            replica.state =
                State::Syncing(Box::new(ssc_store::StateSync::new(disk, target, Default::default(), limits)));
        }
        group.is_dropped = |_, to, message| {
            to == LAGGING_MEMBER && matches!(message, PeerMessage::Batch(_) | PeerMessage::BatchPart(_))
        };
        group.commit_blocks(1, 0);
        group.is_dropped = |from, _, message| {
            from == LAGGING_MEMBER && matches!(message, PeerMessage::GetBatches { .. } | PeerMessage::SyncRequest(_))
        };
        group.commit_blocks(160, 100_000);
        group.run_until(SECOND / 5, |_| false);
        let log_bytes = group.measure_files("log-");
        // The window of certified blocks has 4 MiB.
        assert!(log_bytes < 7 << 20, "is_syncing: {is_syncing}, log_bytes: {log_bytes}");
        group.is_dropped = |_, _, _| false;
        assert!(
            group.run_until(20 * SECOND, |group| group.get_height(LAGGING_MEMBER) > 160),
            "is_syncing: {is_syncing}"
        );
    }
}

#[test]
fn a_stalled_disk_bounds_the_certified_blocks_in_the_log_buffer() {
    let mut group = Group::start();
    group.replicas[LAGGING_MEMBER].config.settings.consensus.max_unapplied_block_count = 32;
    group.restart_lagging_member();
    assert!(group.run_until(SECOND, |group| group.replicas[LAGGING_MEMBER].availability.is_serving));
    group.stalled_disk = Some((LAGGING_MEMBER, Vec::new()));
    group.commit_blocks(20, 1 << 20);
    let buffered_bytes = [100, 300].map(|block_count| {
        group.commit_blocks(block_count, 0);
        group.replicas[LAGGING_MEMBER].log.log.get_buffered_bytes()
    });
    assert_eq!(buffered_bytes[0], buffered_bytes[1]);
    let block_count = group.replicas[LAGGING_MEMBER].consensus.get_status().uncommitted_block_count;
    assert!(block_count < 270, "consensus holds {block_count} blocks");
    let now = group.get_now();
    for job in group.stalled_disk.take().unwrap().1 {
        group.replicas[LAGGING_MEMBER].handle_job_result(now, job.run());
    }
    assert!(group.run_until(5 * SECOND, |group| group.get_height(LAGGING_MEMBER) >= 420));
}

#[test]
fn a_restart_resumes_a_state_sync_instead_of_replaying_an_older_log() {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 8192, ..Limits::default() });
    group.replicas.iter_mut().for_each(|replica| replica.config.settings.log_retention_bytes = 0);
    let settings = &mut group.replicas[LAGGING_MEMBER].config.settings;
    (settings.log_retention_bytes, settings.sync.max_duplicate_bytes) = (1 << 20, 0);
    group.commit_blocks(30, 0);
    group.run_until(SECOND / 5, |_| false);
    group.is_dropped = ISOLATE_MEMBER;
    group.commit_blocks(60, 0);
    // The sync gets its manifest, gives up the local checkpoint, and does not publish the new one.
    group.is_dropped = |_, _, _| false;
    group.restart_lagging_member();
    let has_no_pointer = |group: &Group| group.replicas[LAGGING_MEMBER].file_system.open_file("checkpoint").is_err();
    assert!(group.run_until(5 * SECOND, has_no_pointer));
    let list_state_files = |group: &Group| {
        let names = group.replicas[LAGGING_MEMBER].file_system.list_files().unwrap();
        Vec::from_iter(names.into_iter().filter(|name| name.starts_with("state-")))
    };
    let expected_files = list_state_files(&group);
    assert!(!expected_files.is_empty());

    group.is_dropped = ISOLATE_MEMBER;
    group.restart_lagging_member();
    group.run_until(SECOND, |_| false);
    assert_eq!(list_state_files(&group), expected_files);
    assert_eq!(group.replicas[LAGGING_MEMBER].get_phase(group.get_now()), ReplicaPhase::Syncing);
    group.is_dropped = |_, _, _| false;
    group.restart_lagging_member();
    assert!(group.run_until(10 * SECOND, |group| group.replicas[LAGGING_MEMBER].availability.is_serving));
}

#[test]
fn a_restart_abandons_a_state_sync_whose_target_the_group_does_not_know() {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 8192, ..Limits::default() });
    group.commit_blocks(30, 0);
    let (disk, mut other_group) = (group.replicas[LAGGING_MEMBER].file_system.clone(), Group::start());
    // The marker has the format of the pointer.
    disk.rename_file("checkpoint", ssc_store::SYNC_MARKER_NAME).unwrap();
    for name in disk.list_files().unwrap().into_iter().filter(|name| !name.starts_with("log-")) {
        let (source, target) = (disk.open_file(&name).unwrap(), &other_group.replicas[LAGGING_MEMBER].file_system);
        let mut content = vec![0; source.get_length().unwrap() as usize];
        source.read_at(0, &mut content).unwrap();
        target.create_file(&name).unwrap().write_at(0, &content).unwrap();
    }
    other_group.restart_lagging_member();
    other_group.commit_blocks(1, 0);
    assert!(other_group.run_until(SECOND, |group| group.replicas[LAGGING_MEMBER].availability.is_serving));
    let height = other_group.get_height(LAGGING_MEMBER);
    assert!(height <= other_group.get_height(0), "the member has installed height {height}");
}

#[test]
fn a_member_catches_up_on_a_link_that_takes_longer_for_one_window_than_any_timeout() {
    let load = Load { interval: 2 * SECOND, argument_bytes: 100_000 };
    assert_catch_up(load, 120 * SECOND, 200_000, Duration::ZERO, 140 * SECOND);
}

#[test]
fn a_member_that_falls_further_behind_reports_both_rates() {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 100_000, ..Limits::default() });
    let load = Load { interval: SECOND / 10, argument_bytes: 10_000 };
    group.is_dropped = ISOLATE_MEMBER;
    let restart_time = group.time + 10 * SECOND;
    while group.time < restart_time {
        group.run_load_step(load);
    }
    group.is_dropped =
        |_, to, message| to == LAGGING_MEMBER && matches!(message, PeerMessage::Batch(_) | PeerMessage::BatchPart(_));
    let get_rates = |group: &Group| group.replicas[LAGGING_MEMBER].get_status(group.get_now()).sync?.insufficient_rates;
    while get_rates(&group).is_none() {
        assert!(group.time < restart_time + 50 * SECOND, "height {}", group.get_height(LAGGING_MEMBER));
        // The member gets the batches of one block per two blocks of the group.
        let deadline = group.time + 2 * load.interval;
        while group.time < deadline {
            group.run_load_step(load);
        }
        let key = group.replicas[0].log.find_certified_key(group.get_height(LAGGING_MEMBER) + 1).unwrap();
        for batch in group.replicas[0].log.read_batches(key).unwrap().unwrap() {
            let (now, message) = (group.get_now(), codec::encode(&PeerMessage::Batch(batch)));
            group.replicas[LAGGING_MEMBER].handle_peer_message(now, build_id(0), message).unwrap();
        }
    }
    let rates = get_rates(&group).unwrap();
    assert_eq!(group.replicas[LAGGING_MEMBER].get_phase(group.get_now()), ReplicaPhase::CatchingUp);
    assert!((40..60).contains(&(100 * rates.own_bytes_per_s / rates.group_bytes_per_s)), "{rates:?}");
    group.is_dropped = |_, _, _| false;
    assert!(group.run_until(30 * SECOND, |group| group.replicas[LAGGING_MEMBER].availability.is_serving));
    assert_eq!(get_rates(&group), None);
}

#[test]
fn a_leader_with_a_slow_disk_resigns_unless_a_peer_is_as_slow() {
    for is_peer_slow in [false, true] {
        let mut group = Group::start();
        group.rewrite_message = Box::new(move |from, _, message| {
            if let PeerMessage::Load(report) = message {
                report.is_disk_slow |= is_peer_slow && from == 2;
            }
        });
        group.stalled_disk = Some((0, Vec::new()));
        for _ in 0..40 {
            let deadline = group.time + Duration::from_millis(150);
            while group.time < deadline {
                group.run_load_step(Load { interval: SECOND / 5, argument_bytes: 600_000 });
            }
            let now = group.get_now();
            for job in group.stalled_disk.replace((0, Vec::new())).unwrap().1 {
                group.replicas[0].handle_job_result(now, job.run());
            }
        }
        assert_eq!(
            group.replicas[1].get_leader().member,
            if is_peer_slow { 0 } else { 1 },
            "is_peer_slow: {is_peer_slow}"
        );
    }
}

#[test]
fn a_member_catches_up_over_a_round_trip_above_the_target_latency() {
    let load = Load { interval: Duration::from_millis(125), argument_bytes: 100_000 };
    for round_trip_ms in [1100, 2000] {
        let round_trip = Duration::from_millis(round_trip_ms);
        assert_catch_up(load, 5 * SECOND, u64::MAX, round_trip, 30 * round_trip);
    }
}
