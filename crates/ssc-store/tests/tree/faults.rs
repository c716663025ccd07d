//! Disk faults cost progress, but never give a wrong result.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{FileSystem, MemoryFileSystem, StateSync, StoreError, SyncSettings};
use ssc_types::{StateError, StateRead};

use crate::harness::{History, Replica, read_state_files, scan_all};
use crate::network::{Behavior, Network};

#[test]
fn restart_after_any_fault_resumes_at_a_durable_checkpoint() {
    for seed in 0..16 {
        let history = History::generate(seed, 500);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let file_system = MemoryFileSystem::new();
        let mut durable_height = 0;
        for _ in 0..40 {
            let mut replica = Replica::open(&file_system, &history.limits, random.random()).unwrap();
            let height = replica.tree.get_height();
            assert!(replica.tree.get_open_error().is_none(), "seed {seed}: {:?}", replica.tree.get_open_error());
            assert!(height >= durable_height, "seed {seed}: opened at {height}, below {durable_height}");
            assert_eq!(scan_all(&replica.tree), scan_all(&history.compute_state(height)));

            match random.random_range(0..5) {
                0 => file_system.set_sync_failing(true),
                1 => file_system.set_capacity(Some(file_system.get_used_bytes() + random.random_range(0..30_000))),
                _ => file_system.fail_after(Some(random.random_range(0..200))),
            }
            let result = replica.replay(&history, history.get_height().min(height + 100));
            assert!(matches!(result, Ok(()) | Err(StoreError::Io { .. })), "seed {seed}: {result:?}");
            durable_height = replica.tree.get_durable_checkpoint().height;
            file_system.set_sync_failing(false);
            file_system.set_capacity(None);
            file_system.fail_after(None);
            if random.random_bool(0.7) {
                file_system.lose_power(random.random());
            }
        }
        assert!(durable_height > 0, "seed {seed} made no progress");
        Replica::open(&file_system, &history.limits, seed).unwrap().finish_history(&history);
    }
}

#[test]
fn flipped_bit_is_reported_or_harmless() {
    let history = History::generate(1, 200);
    let mut replica = Replica::open(&MemoryFileSystem::new(), &history.limits, 0).unwrap();
    replica.finish_history(&history);
    let (file_system, snapshot) = (replica.file_system.clone(), replica.file_system.take_snapshot());
    let expected = scan_all(&history.compute_state(replica.tree.get_durable_checkpoint().height)).unwrap();
    let mut names = file_system.list_files().unwrap();
    names.retain(|name| !name.starts_with("temporary-"));
    let (mut open_error_count, mut read_error_count) = (0, 0);
    for seed in 0..600 {
        let name = &names[seed as usize % names.len()];
        file_system.restore_snapshot(&snapshot);
        file_system.flip_bit(name, replica.random.random());
        let tree = Replica::open(&file_system, &history.limits, seed).unwrap().tree;
        if tree.get_open_error().is_some() {
            assert_eq!((tree.get_height(), file_system.list_files().unwrap()), (0, names.clone()));
            open_error_count += 1;
            continue;
        }
        let gets = expected.iter().map(|(key, value)| tree.get(key).map(|actual| assert_eq!(actual.unwrap(), value)));
        for error in gets.chain([scan_all(&tree).map(|entries| assert_eq!(entries, expected))]).filter_map(Result::err)
        {
            assert!(matches!(error, StateError::CorruptFile(digest) if name.ends_with(&digest.to_string())), "{error}");
            read_error_count += 1;
        }
    }
    assert!(open_error_count > 0 && read_error_count > 0);
}

#[test]
fn missing_table_opens_an_empty_tree_and_keeps_the_other_files() {
    let history = History::generate(2, 200);
    let file_system = MemoryFileSystem::new();
    let mut replica = Replica::open(&file_system, &history.limits, 0).unwrap();
    replica.finish_history(&history);
    let table_count = Replica::open(&file_system, &history.limits, 0).unwrap().tree.get_statistics().table_count;
    let (files, snapshot) = (read_state_files(&file_system), file_system.take_snapshot());
    let mut error_count = 0;
    for name in files.keys() {
        file_system.restore_snapshot(&snapshot);
        file_system.remove_file(name).unwrap();
        let mut replica = Replica::open(&file_system, &history.limits, 0).unwrap();
        error_count += usize::from(replica.tree.get_open_error().is_some());
        replica.run_all_jobs().unwrap();
        assert_eq!(read_state_files(&file_system).len(), files.len() - 1);
    }
    assert_eq!(error_count, table_count + 1);
}

#[test]
fn jobs_of_a_dropped_tree_change_nothing() {
    let history = History::generate(3, 200);
    let file_system = MemoryFileSystem::new();
    let mut old = Replica::open(&file_system, &history.limits, 0).unwrap();
    let job = (1..).find_map(|height| old.replay(&history, height).map(|()| old.tree.poll_job()).unwrap()).unwrap();
    drop(old);
    let mut new = Replica::open(&file_system, &history.limits, 1).unwrap();
    let snapshot = file_system.take_snapshot();
    new.tree.handle_job_result(job.run()).unwrap();
    assert_eq!(file_system.take_snapshot(), snapshot);
    new.finish_history(&history);
}

#[test]
fn unreadable_sector_of_a_table_is_repaired_from_a_peer() {
    let history = History::generate(1, 200);
    let mut source = Replica::open(&MemoryFileSystem::new(), &history.limits, 0).unwrap();
    source.finish_history(&history);
    // The restart deletes the files that the durable checkpoint does not list.
    let mut source = Replica::open(&source.file_system, &history.limits, 0).unwrap();
    let file_system = MemoryFileSystem::new();
    let open_tree = || Replica::open(&file_system, &history.limits, 0).unwrap().tree;
    let mut repair_count = 0;
    for name in read_state_files(&source.file_system).keys() {
        file_system.restore_snapshot(&source.file_system.take_snapshot());
        let expected = scan_all(&open_tree());
        file_system.make_sector_unreadable(name, 0).unwrap();
        let digest = match scan_all(&open_tree()) {
            Ok(_) => continue,
            Err(StateError::CorruptFile(digest)) => digest,
            Err(error) => panic!("{error}"),
        };
        let mut repair = StateSync::repair_file(Arc::new(file_system.clone()), digest, SyncSettings::default());
        Network::new(&[Behavior::Honest], 0).complete_sync(&mut repair, &mut source);
        assert_eq!(scan_all(&open_tree()), expected);
        repair_count += 1;
    }
    assert!(repair_count > 0);
}

/// Returns a replica whose directory holds only its durable checkpoint.
fn open_checkpoint(history: &History, height: u64) -> Replica {
    let mut replica = Replica::open(&MemoryFileSystem::new(), &history.limits, 0).unwrap();
    replica.replay(history, height).unwrap();
    Replica::open(&replica.file_system, &history.limits, 0).unwrap()
}

#[test]
fn repair_under_read_errors_and_power_losses_never_loses_an_intact_byte() {
    let history = History::generate(1, 200);
    let mut source = open_checkpoint(&history, 200);
    let (expected_files, file_system) = (read_state_files(&source.file_system), MemoryFileSystem::new());
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let name = expected_files.keys().nth(random.random_range(0..expected_files.len())).unwrap();
        let digest = name.strip_prefix("state-").unwrap().parse().unwrap();
        let start_repair = || StateSync::repair_file(Arc::new(file_system.clone()), digest, SyncSettings::default());
        let behaviors = [&[][..], &[Behavior::Denying], &[Behavior::Corrupting], &[Behavior::Honest]];
        let (mut network, mut repair) = (Network::new(behaviors[seed as usize % 4], seed), start_repair());
        file_system.restore_snapshot(&source.file_system.take_snapshot());
        for _ in 0..random.random_range(1..20) {
            file_system.set_state_reads_failing(random.random_bool(0.8));
            network.run_tick(&mut repair, &mut source).unwrap();
            file_system.set_state_reads_failing(false);
            if random.random_bool(0.1) {
                file_system.lose_power(random.random());
                repair = start_repair();
            }
            assert!(read_state_files(&file_system) == expected_files, "seed {seed} changes the state files");
        }
        network.complete_sync(&mut repair, &mut source);
    }
}

#[test]
fn sync_keeps_a_local_checkpoint_that_it_cannot_read() {
    let history = History::generate(1, 400);
    let (local, mut source) = (open_checkpoint(&history, 200), open_checkpoint(&history, 400));
    let expected_files = read_state_files(&local.file_system);
    local.file_system.make_sector_unreadable("checkpoint", 0).unwrap();
    let (file_system, target) = (Arc::new(local.file_system.clone()), source.tree.get_durable_checkpoint());
    let mut sync = StateSync::new(file_system, target, SyncSettings::default(), &history.limits);
    let mut network = Network::new(&[Behavior::Honest], 0);
    while sync.get_progress().missing_bytes == sync.get_progress().total_bytes {
        network.run_tick(&mut sync, &mut source).unwrap();
    }
    let names = local.file_system.list_files().unwrap();
    assert!(expected_files.keys().all(|name| names.contains(name)));
}
