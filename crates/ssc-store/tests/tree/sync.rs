//! State sync and the repair of single files.

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{
    BlobPart, FileSystem, MemoryFileSystem, StateSync, StateTree, StoreError, SyncRequest, SyncSettings, TreeSettings,
};
use ssc_types::{CheckpointId, Digest};

use crate::growth::{VALUE_BYTES, open_replica, overwrite_keys, put_keys};
use crate::harness::{History, Replica, read_state_files, scan_all};
use crate::network::{Behavior, Network};

const HONEST_PEERS: [Behavior; 3] = [Behavior::Honest; 3];
/// The default budget is 6 times `flush_bytes`. Here a manifest is half as large as a flush, and takes its share.
const LEASE_BYTES: u64 = 8 * (16 << 10);

fn start_sync(file_system: &MemoryFileSystem, source: &Replica) -> StateSync {
    StateSync::new(
        Arc::new(file_system.clone()),
        source.tree.get_durable_checkpoint(),
        SyncSettings::default(),
        &source.limits,
    )
}

fn create_source(history: &History, height: u64) -> Replica {
    let mut source = Replica::open(&MemoryFileSystem::new(), &history.limits, 0).unwrap();
    source.replay(history, height).unwrap();
    source.run_all_jobs().unwrap();
    source
}

fn create_large_source(key_count: u64) -> Replica {
    let mut source = open_replica(&MemoryFileSystem::new());
    put_keys(&mut source, 0..key_count);
    source
}

/// Returns a source whose lease budget is in proportion to its flushes.
fn create_bounded_source(key_count: u64) -> Replica {
    let mut source = open_replica(&MemoryFileSystem::new());
    let settings = TreeSettings { lease_bytes: LEASE_BYTES, ..TreeSettings::default() };
    source.tree = StateTree::open(Arc::new(source.file_system.clone()), settings, &source.limits).unwrap();
    put_keys(&mut source, 0..key_count);
    source
}

fn start_limited_sync(file_system: &MemoryFileSystem, source: &Replica, bytes_per_s: u64) -> StateSync {
    let settings = SyncSettings {
        max_bytes_per_s: bytes_per_s.try_into().ok(),
        max_duplicate_bytes: LEASE_BYTES,
        ..SyncSettings::default()
    };
    StateSync::new(Arc::new(file_system.clone()), source.tree.get_durable_checkpoint(), settings, &source.limits)
}

/// Returns a sync whose buffer is in proportion to the flushes of `source`.
fn start_scaled_sync(file_system: &MemoryFileSystem, source: &Replica) -> StateSync {
    let settings = SyncSettings { max_buffered_bytes: 32 << 10, max_requests_per_peer: 2, ..SyncSettings::default() };
    StateSync::new(Arc::new(file_system.clone()), source.tree.get_durable_checkpoint(), settings, &source.limits)
}

/// Runs for 100 ms, in which `source` overwrites 4 of its first `key_count` keys. With 5000 keys, its flushed tables and
/// manifests have about 19 kB/s, and its merges write about 60 kB/s.
fn run_with_overwrites(network: &mut Network, sync: &mut StateSync, source: &mut Replica, key_count: u64) {
    overwrite_keys(source, key_count, 4);
    sync.set_target(source.tree.get_durable_checkpoint());
    (0..10).for_each(|_| network.run_tick(sync, source).unwrap());
}

#[test]
fn one_honest_peer_among_faulty_ones_suffices() {
    use Behavior::*;
    for (seed, faulty) in (0..).zip([Honest, Corrupting, Misaddressing, Denying, Silent, Slow, Disconnecting]) {
        let history = History::generate(seed, 500);
        let (mut source, file_system) = (create_source(&history, 400), MemoryFileSystem::new());
        let (mut sync, mut network) =
            (start_sync(&file_system, &source), Network::new(&[faulty, faulty, Honest], seed));
        network.complete_sync(&mut sync, &mut source);
        assert!(network.now < Duration::from_secs(3), "{faulty:?} peers delayed the sync to {:?}", network.now);
        assert_eq!(sync.get_progress().missing_bytes, 0);

        file_system.lose_power(seed);
        let mut replica = Replica::open(&file_system, &history.limits, seed).unwrap();
        assert_eq!(replica.tree.get_durable_checkpoint(), source.tree.get_durable_checkpoint());
        replica.finish_history(&history);
    }
}

#[test]
fn sync_survives_random_faults_while_the_group_writes() {
    use Behavior::*;
    for seed in 0..24 {
        let history = History::generate(seed, 600);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut source, file_system) =
            (create_source(&history, 250), create_source(&history, random.random_range(0..100)).file_system);
        let faulty = [Honest, Corrupting, Misaddressing, Denying, Silent, Slow, Disconnecting][seed as usize % 7];
        let (mut sync, mut network) =
            (start_sync(&file_system, &source), Network::new(&[faulty, Honest, Honest], seed));
        network.responses_per_tick = random.random_range(1..6);
        while !sync.is_complete() {
            assert!(network.now < Duration::from_secs(120), "seed {seed}: stuck at {:?}", sync.get_progress());
            source
                .replay(&history, history.get_height().min(source.tree.get_height() + random.random_range(0..5)))
                .unwrap();
            sync.set_target(source.tree.get_durable_checkpoint());
            match random.random_range(0..100) {
                0 => file_system.fail_after(Some(random.random_range(0..20))),
                // Every lease expires.
                1..5 => _ = source.tree.get_log_retention_height(Duration::MAX),
                _ => {}
            }
            if network.run_tick(&mut sync, &mut source).is_err() {
                file_system.lose_power(random.random());
                assert!(Replica::open(&file_system, &history.limits, seed).unwrap().tree.get_open_error().is_none());
                sync = start_sync(&file_system, &source);
            }
        }
        file_system.lose_power(seed);
        let mut replica = Replica::open(&file_system, &history.limits, seed).unwrap();
        assert_eq!(replica.tree.get_durable_checkpoint(), sync.get_target(), "seed {seed}");
        replica.finish_history(&history);
    }
}

#[test]
fn sync_reuses_the_tables_of_a_directory_without_a_pointer() {
    let (mut source, file_system) = (create_large_source(3000), create_large_source(3000).file_system);
    file_system.remove_file("checkpoint").unwrap();
    assert_eq!(open_replica(&file_system).tree.get_durable_checkpoint(), CheckpointId::default());
    let mut sync = start_sync(&file_system, &source);
    Network::new(&HONEST_PEERS, 0).complete_sync(&mut sync, &mut source);
    assert_eq!(sync.get_fetched_bytes(), 0);
}

#[test]
fn restarted_sync_keeps_what_it_has_fetched() {
    let (mut source, file_system) = (create_large_source(5000), MemoryFileSystem::new());
    let mut network = Network::new(&HONEST_PEERS, 0);
    network.responses_per_tick = 4;
    let (mut sync, mut fetched_bytes, mut restart_count) = (start_sync(&file_system, &source), 0, 0);
    while !sync.is_complete() {
        network.run_tick(&mut sync, &mut source).unwrap();
        if sync.get_fetched_bytes() > 200_000 {
            fetched_bytes += sync.get_fetched_bytes();
            restart_count += 1;
            open_replica(&file_system);
            sync = start_sync(&file_system, &source);
        }
    }
    assert!(restart_count >= 4);
    assert!(fetched_bytes + sync.get_fetched_bytes() < sync.get_progress().total_bytes * 11 / 10);
}

#[test]
fn sync_finishes_on_a_disk_without_space_for_both_checkpoints() {
    for available_percent in [5, 20, 50, 90] {
        let (mut source, file_system) = (create_large_source(3000), create_large_source(3000).file_system);
        (0..100).for_each(|_| drop(overwrite_keys(&mut source, 3000, 40)));
        let table_bytes = source.tree.get_statistics().table_bytes;
        let size_bytes = file_system.get_used_bytes().max(table_bytes) + table_bytes * available_percent / 100;
        file_system.set_capacity(Some(size_bytes));
        file_system.set_reported_size(Some(size_bytes));
        let mut sync = start_scaled_sync(&file_system, &source);
        Network::new(&HONEST_PEERS, 0).complete_sync(&mut sync, &mut source);
        assert_eq!(open_replica(&file_system).tree.get_durable_checkpoint(), source.tree.get_durable_checkpoint());
    }
}

#[test]
fn sync_finishes_if_another_process_takes_its_space_after_the_start() {
    for available_percent in [5, 20, 50] {
        let (mut source, file_system) = (create_large_source(3000), create_large_source(3000).file_system);
        (0..100).for_each(|_| drop(overwrite_keys(&mut source, 3000, 40)));
        let (table_bytes, mut sync) =
            (source.tree.get_statistics().table_bytes, start_scaled_sync(&file_system, &source));
        let size_bytes = file_system.get_used_bytes().max(table_bytes) + table_bytes * available_percent / 100;
        file_system.set_capacity(Some(size_bytes));
        file_system.set_reported_size(Some(size_bytes));
        Network::new(&HONEST_PEERS, 0).complete_sync(&mut sync, &mut source);
        assert_eq!(open_replica(&file_system).tree.get_durable_checkpoint(), source.tree.get_durable_checkpoint());
    }
}

#[test]
fn resumed_sync_frees_a_full_disk_before_its_first_write() {
    let (mut source, file_system) = (create_large_source(3000), create_large_source(3000).file_system);
    (0..100).for_each(|_| drop(overwrite_keys(&mut source, 3000, 40)));
    let (mut network, mut sync) = (Network::new(&HONEST_PEERS, 0), start_scaled_sync(&file_system, &source));
    while sync.get_fetched_bytes() < source.tree.get_statistics().table_bytes * 2 / 3 {
        network.run_tick(&mut sync, &mut source).unwrap();
    }
    let size_bytes = file_system.get_used_bytes();
    file_system.set_capacity(Some(size_bytes));
    file_system.set_reported_size(Some(size_bytes));
    let mut sync = start_scaled_sync(&file_system, &source);
    let old_checkpoint = source.tree.get_durable_checkpoint();
    while source.tree.get_durable_checkpoint() == old_checkpoint {
        overwrite_keys(&mut source, 3000, 4);
    }
    sync.set_target(source.tree.get_durable_checkpoint());
    Network::new(&HONEST_PEERS, 1).complete_sync(&mut sync, &mut source);
    assert_eq!(open_replica(&file_system).tree.get_durable_checkpoint(), sync.get_target());
}

#[test]
fn files_that_are_resumed_after_a_failed_fsync_survive_a_power_loss() {
    let mut source = create_large_source(300);
    for failure_tick in 0.. {
        let (file_system, mut network) = (MemoryFileSystem::new(), Network::new(&HONEST_PEERS, 0));
        let mut sync = start_sync(&file_system, &source);
        for _ in 0..failure_tick {
            network.run_tick(&mut sync, &mut source).unwrap();
        }
        if sync.is_complete() {
            break;
        }
        file_system.set_sync_failing(true);
        while network.run_tick(&mut sync, &mut source).is_ok() {}

        // The process restarts with the page cache intact, so the partial file passes verification.
        file_system.set_sync_failing(false);
        Network::new(&HONEST_PEERS, 0).complete_sync(&mut start_sync(&file_system, &source), &mut source);
        let expected_files = read_state_files(&file_system);
        file_system.lose_power(0);
        assert!(read_state_files(&file_system) == expected_files, "failure_tick {failure_tick}: a state file changed");
    }
}

#[test]
fn slow_sync_converges_under_a_lease_and_fast_sync_follows() {
    for (responses_per_tick, is_following_expected) in [(1, false), (40, true)] {
        let (mut source, file_system) = (create_large_source(5000), MemoryFileSystem::new());
        let (mut sync, mut network) = (start_sync(&file_system, &source), Network::new(&[Behavior::Honest; 6], 0));
        let first_target = sync.get_target();
        network.responses_per_tick = responses_per_tick;
        while !sync.is_complete() {
            assert!(network.now < Duration::from_secs(60), "stuck at {:?}", sync.get_progress());
            overwrite_keys(&mut source, 5000, if is_following_expected { 8 } else { 4 });
            sync.set_target(source.tree.get_durable_checkpoint());
            network.run_tick(&mut sync, &mut source).unwrap();
        }
        assert!(!is_following_expected || sync.get_target() > first_target);
        assert!(is_following_expected || source.tree.get_durable_checkpoint().height > sync.get_target().height + 100);
        assert!(sync.get_fetched_bytes() < 2 * sync.get_progress().total_bytes);
        assert!(source.tree.get_log_retention_height(network.now) <= sync.get_target().height);
        assert!(file_system.get_used_bytes() < sync.get_progress().total_bytes * 11 / 10);
        assert_eq!(open_replica(&file_system).tree.get_durable_checkpoint(), sync.get_target());
    }
}

#[test]
fn sync_finishes_on_a_link_that_is_barely_faster_than_the_flushes_and_disks_stay_bounded() {
    for (bytes_per_s, max_fetched_percent) in [(25_000, 230), (40_000, 135), (400_000, 110)] {
        let (mut source, file_system) = (create_bounded_source(5000), MemoryFileSystem::new());
        let max_used_bytes = source.tree.get_statistics().table_bytes * 16 / 10 + 3 * LEASE_BYTES;
        let (mut sync, mut network) =
            (start_limited_sync(&file_system, &source, bytes_per_s), Network::new(&HONEST_PEERS, 0));
        let first_target = sync.get_target();
        while !sync.is_complete() {
            // The bandwidth beyond the flushes carries the state less than twice.
            assert!(
                network.now.as_secs() < 2_500_000 / (bytes_per_s - 19_000),
                "{bytes_per_s} B/s: {:?}",
                sync.get_progress()
            );
            run_with_overwrites(&mut network, &mut sync, &mut source, 5000);
            assert_eq!(sync.get_progress().insufficient_rates, None);
            assert!(source.file_system.get_used_bytes().max(file_system.get_used_bytes()) < max_used_bytes);
        }
        let fetched_percent = 100 * sync.get_fetched_bytes() / sync.get_progress().total_bytes;
        assert!(fetched_percent < max_fetched_percent, "{bytes_per_s} B/s: fetched {fetched_percent}% of the state");
        assert!(sync.get_target() > first_target);
        assert!(source.tree.get_log_retention_height(network.now) <= sync.get_target().height);
        let replica = open_replica(&file_system);
        assert_eq!(replica.tree.get_durable_checkpoint(), sync.get_target());
        assert_eq!(scan_all(&replica.tree).unwrap().len(), 5000);
        assert!(file_system.get_used_bytes() < sync.get_progress().total_bytes * 11 / 10);
    }
}

/// The source writes 8.4 kB/s. Its flushes and manifests have 10 kB/s with 400 keys, and 11 kB/s with 800.
#[test]
fn sync_of_a_small_state_finishes_below_twice_the_write_rate() {
    for (key_count, bytes_per_s) in [(400, 17_000), (400, 11_000), (200, 10_000), (600, 13_000), (800, 13_000)] {
        for write_count in [400, 520, 777, 1500] {
            let (mut source, file_system) = (create_bounded_source(key_count), MemoryFileSystem::new());
            overwrite_keys(&mut source, key_count, write_count);
            let (mut sync, mut network) =
                (start_limited_sync(&file_system, &source, bytes_per_s), Network::new(&HONEST_PEERS, 0));
            while !sync.is_complete() && network.now.as_secs() < 200 {
                run_with_overwrites(&mut network, &mut sync, &mut source, key_count);
            }
            let progress = sync.get_progress();
            assert!(
                sync.is_complete(),
                "the sync of {key_count} keys at {bytes_per_s} B/s is incomplete: {progress:?}"
            );
            assert_eq!(scan_all(&open_replica(&file_system).tree).unwrap().len(), key_count as usize);
        }
    }
}

#[test]
fn sync_of_a_small_state_finishes_although_merges_rewrite_all_its_tables() {
    // The source writes 8.4 kB/s. A case that may not finish must report the rates.
    let cases =
        [(130, 11_000, true), (200, 13_000, true), (400, 17_000, true), (400, 11_000, false), (800, 11_000, false)];
    for (key_count, bytes_per_s, must_finish) in cases {
        for write_count in [400, 520] {
            let (mut source, file_system) = (create_bounded_source(key_count), MemoryFileSystem::new());
            overwrite_keys(&mut source, key_count, write_count);
            let (mut sync, mut network) =
                (start_limited_sync(&file_system, &source, bytes_per_s), Network::new(&HONEST_PEERS, 0));
            while !sync.is_complete() && network.now.as_secs() < 400 {
                run_with_overwrites(&mut network, &mut sync, &mut source, key_count);
                let is_reported = !must_finish && sync.get_progress().insufficient_rates.is_some();
                assert!(
                    is_reported || network.now.as_secs() < if must_finish { 60 } else { 350 },
                    "{key_count} keys at {bytes_per_s} B/s: {:?}",
                    sync.get_progress()
                );
            }
        }
    }
}

/// Returns a source under [`run_with_overwrites`], and the rate at which it writes tables and manifests.
fn create_overwritten_source(key_count: u64) -> (Replica, u64) {
    let mut source = create_bounded_source(key_count);
    overwrite_keys(&mut source, key_count, key_count);
    let written_bytes = source.file_system.get_written_bytes();
    overwrite_keys(&mut source, key_count, 4000);
    let bytes_per_s = (source.file_system.get_written_bytes() - written_bytes) / 100;
    (source, bytes_per_s)
}

#[test]
fn sync_finishes_on_a_disk_that_is_faster_than_the_writes_of_a_member() {
    for percent in [110, 200] {
        let ((mut source, member_bytes_per_s), file_system) =
            (create_overwritten_source(3000), MemoryFileSystem::new());
        let (mut sync, mut network) = (start_scaled_sync(&file_system, &source), Network::new(&HONEST_PEERS, 0));
        network.disk = Some((file_system.clone(), member_bytes_per_s * percent / 100));
        // The rate beyond that of a member writes the state once.
        let max_duration_s = 100 * source.tree.get_statistics().table_bytes / (member_bytes_per_s * (percent - 100));
        while !sync.is_complete() {
            assert!(network.now.as_secs() <= max_duration_s, "{percent}%: {:?}", sync.get_progress());
            assert!(percent < 200 || sync.get_progress().insufficient_rates.is_none());
            run_with_overwrites(&mut network, &mut sync, &mut source, 3000);
        }
        assert!(source.tree.get_log_retention_height(network.now) <= sync.get_target().height);
    }
}

#[test]
fn sync_on_a_slower_disk_reports_both_rates_and_finishes_when_the_writes_end() {
    let ((mut source, member_bytes_per_s), file_system) = (create_overwritten_source(3000), MemoryFileSystem::new());
    let (mut sync, mut network) = (start_scaled_sync(&file_system, &source), Network::new(&HONEST_PEERS, 0));
    let disk_bytes_per_s = member_bytes_per_s / 3;
    network.disk = Some((file_system.clone(), disk_bytes_per_s));
    while sync.get_progress().insufficient_rates.is_none() {
        assert!(!sync.is_complete() && network.now < Duration::from_secs(200), "{:?}", sync.get_progress());
        run_with_overwrites(&mut network, &mut sync, &mut source, 3000);
    }
    let rates = sync.get_progress().insufficient_rates.unwrap();
    assert!(rates.own_bytes_per_s.abs_diff(disk_bytes_per_s) < disk_bytes_per_s / 4, "{rates:?}");
    network.complete_sync(&mut sync, &mut source);
}

#[test]
fn lease_of_the_log_outlasts_that_of_the_files() {
    let mut source = create_bounded_source(500);
    let leased = source.tree.get_durable_checkpoint();
    let request = SyncRequest { part: BlobPart::ChunkList(leased.root), leases: [Some(leased), None] };
    source.tree.serve_sync_request(Duration::ZERO, 1, request);
    for (time_s, is_kept) in [(29, true), (58, true), (88, false)] {
        let now = Duration::from_secs(time_s);
        source.tree.get_log_retention_height(now);
        source.tree.renew_lease(now, 1, leased.height);
        overwrite_keys(&mut source, 500, 150);
        assert_eq!(source.tree.get_log_retention_height(now) == leased.height, is_kept, "after {time_s} s");
    }
}

#[test]
fn sync_that_is_slower_than_the_flushes_keeps_the_tables_that_do_not_change() {
    let (mut source, file_system) = (create_bounded_source(5000), MemoryFileSystem::new());
    overwrite_keys(&mut source, 500, 2000);
    let (mut sync, mut network) = (start_limited_sync(&file_system, &source, 8000), Network::new(&HONEST_PEERS, 0));
    let first_target = sync.get_target();
    while network.now < Duration::from_secs(200) {
        run_with_overwrites(&mut network, &mut sync, &mut source, 500);
    }
    assert!(!sync.is_complete() && sync.get_target().height > first_target.height + 1000);
    let fetched_bytes = sync.get_fetched_bytes();
    network.complete_sync(&mut sync, &mut source);
    let reused_bytes = sync.get_progress().total_bytes - (sync.get_fetched_bytes() - fetched_bytes);
    assert!(reused_bytes > 2500 * VALUE_BYTES as u64, "only {reused_bytes} bytes were kept");
}

#[test]
fn stuck_peer_pins_no_more_than_the_budget() {
    let [mut source, mut reference] = [(); 2].map(|()| create_bounded_source(5000));
    let leased = source.tree.get_durable_checkpoint();
    let request = SyncRequest { part: BlobPart::ChunkList(leased.root), leases: [Some(leased), None] };
    let mut max_pinned_bytes = 0;
    for _ in 0..200 {
        (0..3).for_each(|peer| drop(source.tree.serve_sync_request(Duration::ZERO, peer, request)));
        let [leased_bytes, used_bytes] = [&mut source, &mut reference].map(|replica| {
            overwrite_keys(replica, 5000, 40);
            let log_bytes = 1000 * (replica.tree.get_height() - replica.tree.get_log_retention_height(Duration::ZERO));
            replica.file_system.get_used_bytes() + log_bytes
        });
        max_pinned_bytes = max_pinned_bytes.max(leased_bytes - used_bytes);
        assert!(
            leased_bytes - used_bytes <= LEASE_BYTES + used_bytes / 16,
            "{leased_bytes} bytes against {used_bytes}"
        );
    }
    assert!(max_pinned_bytes > LEASE_BYTES / 2);

    // The leases expire while the group is idle.
    source.tree.get_log_retention_height(Duration::from_secs(30));
    source.run_all_jobs().unwrap();
    assert_eq!(source.file_system.get_used_bytes(), reference.file_system.get_used_bytes());
}

#[test]
fn outdated_replica_needs_no_room_for_two_states() {
    let (mut source, file_system) = (create_large_source(5000), MemoryFileSystem::new());
    file_system.restore_snapshot(&source.file_system.take_snapshot());
    overwrite_keys(&mut source, 5000, 10_000);
    let max_used_bytes = source.file_system.get_used_bytes().max(file_system.get_used_bytes()) + 3 * LEASE_BYTES;
    let (mut sync, mut network) = (start_limited_sync(&file_system, &source, 400_000), Network::new(&HONEST_PEERS, 0));
    while !sync.is_complete() {
        network.run_tick(&mut sync, &mut source).unwrap();
        assert!(file_system.get_used_bytes() < max_used_bytes);
    }
    assert_eq!(scan_all(&open_replica(&file_system).tree).unwrap().len(), 5000);
}

#[test]
fn replica_that_missed_one_percent_fetches_under_a_tenth() {
    let key_count = 20_000;
    let mut source = create_large_source(key_count);
    for round in 0..50 {
        let file_system = MemoryFileSystem::new();
        file_system.restore_snapshot(&source.file_system.take_snapshot());
        overwrite_keys(&mut source, key_count, key_count / 100);
        let (mut sync, mut network) = (start_sync(&file_system, &source), Network::new(&HONEST_PEERS, round));
        network.complete_sync(&mut sync, &mut source);
        assert!(
            network.received_bytes < sync.get_progress().total_bytes / 10,
            "round {round}: {} bytes",
            network.received_bytes
        );
        overwrite_keys(&mut source, key_count, key_count / 50);
    }
}

#[test]
fn lease_ends_by_timeout_or_when_its_budget_is_used() {
    for is_renewed in [false, true] {
        let mut source = create_bounded_source(500);
        let leased = source.tree.get_durable_checkpoint();
        let request = SyncRequest { part: BlobPart::ChunkList(leased.root), leases: [Some(leased), None] };
        source.tree.serve_sync_request(Duration::ZERO, 1, request);
        overwrite_keys(&mut source, 500, 200);
        assert_eq!(source.tree.get_log_retention_height(Duration::from_secs(29)), leased.height);
        assert!(source.tree.serve_sync_request(Duration::ZERO, 1, request).run().data.is_some());

        let now = Duration::from_secs(if is_renewed { 29 } else { 30 });
        source.tree.get_log_retention_height(now);
        for _ in 0..if is_renewed { 50 } else { 2 } {
            overwrite_keys(&mut source, 500, 100);
            source.tree.serve_sync_request(now, 1, request);
        }
        assert!(source.tree.get_log_retention_height(now) > leased.height);
        assert_eq!(source.tree.serve_sync_request(now, 1, request).run().data, None);
    }
}

#[test]
fn malformed_requests_get_an_empty_response() {
    let mut source = create_large_source(500);
    let blob = source.tree.get_durable_checkpoint().root;
    for part in [
        BlobPart::ChunkList(Digest([7; 32])),
        BlobPart::Chunk { blob, offset: u64::MAX, length: 1 },
        BlobPart::Chunk { blob, offset: 0, length: u32::MAX },
    ] {
        let request = SyncRequest { part, leases: [Some(CheckpointId { height: 1, root: blob }); 2] };
        assert_eq!(source.tree.serve_sync_request(Duration::ZERO, 1, request).run().data, None);
    }
}

#[test]
fn corrupt_files_that_a_merge_finds_are_repaired() {
    let mut source = create_large_source(300);
    let mut replica = create_large_source(300);
    for name in read_state_files(&replica.file_system).keys() {
        replica.file_system.flip_bit(name, 8);
    }
    // The lease keeps the files on the peer while it moves on.
    let leases = [Some(source.tree.get_durable_checkpoint()), None];
    source.tree.serve_sync_request(
        Duration::ZERO,
        0,
        SyncRequest { part: BlobPart::ChunkList(Digest::default()), leases },
    );
    let mut repair_count = 0;
    for _ in 0..200 {
        let block = overwrite_keys(&mut source, 300, 4).remove(0);
        let mut result = replica.apply_block(&block).map(drop);
        while let Err(StoreError::CorruptFile(digest)) = result {
            let mut repair =
                StateSync::repair_file(Arc::new(replica.file_system.clone()), digest, SyncSettings::default());
            Network::new(&[Behavior::Corrupting, Behavior::Honest], 0).complete_sync(&mut repair, &mut source);
            assert_eq!(
                repair.get_fetched_bytes(),
                2048.min(replica.file_system.open_file(&format!("state-{digest}")).unwrap().get_length().unwrap())
            );
            repair_count += 1;
            replica.tree.handle_file_repaired();
            result = replica.run_all_jobs();
        }
        result.unwrap();
    }
    assert!(repair_count > 0);
    assert_eq!(replica.tree.get_durable_checkpoint(), source.tree.get_durable_checkpoint());
    assert_eq!(scan_all(&replica.tree).unwrap(), scan_all(&source.tree).unwrap());
}

#[test]
fn sync_replaces_damaged_local_files() {
    let history = History::generate(5, 400);
    let (mut source, mut replica) = (create_source(&history, 300), create_source(&history, 300));
    for name in replica.file_system.list_files().unwrap() {
        match replica.random.random_range(0..4) {
            0 => drop(replica.file_system.create_file(&name)),
            1 => replica.file_system.open_file(&name).unwrap().write_at(100_000, b"junk").unwrap(),
            _ => assert!(replica.file_system.flip_bit(&name, replica.random.random())),
        }
    }
    Network::new(&HONEST_PEERS, 0).complete_sync(&mut start_sync(&replica.file_system, &source), &mut source);
    let mut reopened = Replica::open(&replica.file_system, &history.limits, 0).unwrap();
    assert_eq!(reopened.tree.get_durable_checkpoint(), source.tree.get_durable_checkpoint());
    reopened.finish_history(&history);
}

#[test]
#[ignore = "a measurement"]
fn measure_sync_durations_of_small_states() {
    for bytes_per_s in [10_000, 11_000, 13_000, 17_000] {
        for key_count in [130, 200, 400, 600, 800, 1200] {
            let durations_s = [400, 520, 777, 1500].map(|write_count| {
                let (mut source, file_system) = (create_bounded_source(key_count), MemoryFileSystem::new());
                overwrite_keys(&mut source, key_count, write_count);
                let (mut sync, mut network) =
                    (start_limited_sync(&file_system, &source, bytes_per_s), Network::new(&HONEST_PEERS, 0));
                while !sync.is_complete() && network.now.as_secs() < 400 {
                    run_with_overwrites(&mut network, &mut sync, &mut source, key_count);
                }
                network.now.as_secs()
            });
            println!("{bytes_per_s} B/s, {key_count} keys: {durations_s:?} s");
        }
    }
}

/// A sync over a modeled link. The flushes and manifests have at least 2.5 kB/s times `write_count`.
#[derive(Clone, Copy, Debug)]
struct LinkCase {
    seed: u64,
    key_count: u64,
    /// The overwrites per 100 ms, at least 4.
    write_count: u64,
    round_trip_ms: u64,
    bytes_per_s: u64,
    max_requests_per_peer: usize,
}

impl LinkCase {
    /// Returns the duration of the sync, or `None` if it exceeds 130 s.
    fn measure_duration_s(self) -> Option<u64> {
        let Self { seed, key_count, write_count, round_trip_ms, bytes_per_s, max_requests_per_peer } = self;
        let (mut source, file_system) = (create_bounded_source(key_count), MemoryFileSystem::new());
        overwrite_keys(&mut source, key_count, 400 + 137 * (seed % 8));
        let settings = SyncSettings { max_requests_per_peer, max_duplicate_bytes: LEASE_BYTES, ..Default::default() };
        let target = source.tree.get_durable_checkpoint();
        let mut sync = StateSync::new(Arc::new(file_system.clone()), target, settings, &source.limits);
        let mut network = Network::new(&HONEST_PEERS, seed);
        network.link = Some((Duration::from_millis(round_trip_ms), bytes_per_s));
        while !sync.is_complete() {
            if network.now.as_secs() >= 130 {
                return None;
            }
            overwrite_keys(&mut source, key_count, write_count - 4);
            run_with_overwrites(&mut network, &mut sync, &mut source, key_count);
        }
        assert_eq!(scan_all(&open_replica(&file_system).tree).unwrap().len(), key_count as usize);
        Some(network.now.as_secs())
    }
}

#[test]
fn sync_finishes_over_random_round_trips_rates_and_sizes() {
    for seed in 0..48 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let write_count = [4, 8][random.random_range(0..2)];
        // The bottleneck is the rate of the link, the round trip, or a window of one request.
        let (round_trip_ms, bytes_per_s, max_requests_per_peer) = match seed % 3 {
            0 => (random.random_range(0..=1200 / write_count), write_count * random.random_range(7000..10_000), 8),
            1 => (random.random_range(100..=300), 10_000_000, 8),
            _ => (random.random_range(600..=800) / write_count, 10_000_000, 1),
        };
        let key_count = random.random_range(200..1500);
        let case = LinkCase { seed, key_count, write_count, round_trip_ms, bytes_per_s, max_requests_per_peer };
        assert!(case.measure_duration_s().is_some(), "the sync is incomplete: {case:?}");
    }
}

#[test]
fn sync_follows_checkpoints_whose_interval_is_shorter_than_the_transfer_of_a_manifest() {
    for (round_trip_ms, bytes_per_s) in [(100, 40_000), (200, 60_000)] {
        let case =
            LinkCase { seed: 1, key_count: 800, write_count: 8, round_trip_ms, bytes_per_s, max_requests_per_peer: 8 };
        assert!(case.measure_duration_s().is_some(), "the sync is incomplete: {case:?}");
    }
}

/// The expected failure of the remainder of auger-2. The shorter round trip is the control.
#[test]
#[should_panic(expected = "the sync over 300 ms is incomplete")]
fn sync_finishes_over_a_distant_link_that_is_barely_faster_than_the_flushes() {
    for round_trip_ms in [60, 300] {
        let case = LinkCase {
            seed: 1,
            key_count: 800,
            write_count: 8,
            round_trip_ms,
            bytes_per_s: 40_000,
            max_requests_per_peer: 8,
        };
        assert!(case.measure_duration_s().is_some(), "the sync over {round_trip_ms} ms is incomplete");
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_sync_durations_over_links() {
    for (write_count, bytes_per_s) in [(8, 10_000_000), (4, 14_000), (4, 20_000), (4, 30_000), (8, 40_000), (8, 60_000)]
    {
        for round_trip_ms in [0, 60, 100, 200, 300] {
            let durations_s = [400, 800, 2000].map(|key_count| {
                LinkCase { seed: 1, key_count, write_count, round_trip_ms, bytes_per_s, max_requests_per_peer: 8 }
                    .measure_duration_s()
            });
            println!("{write_count} writes, {bytes_per_s} B/s, {round_trip_ms} ms: {durations_s:?} s");
        }
    }
}
