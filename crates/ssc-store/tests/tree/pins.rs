//! Pins keep the replaced files of a backup within a budget, and change nothing else.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{MemoryFileSystem, PinCommand, StateFile};
use ssc_types::{CheckpointId, Digest, MonotonicTime, PIN_TIMEOUT};

use crate::harness::{History, Replica, read_state_files, scan_all};

const START_TIME: MonotonicTime = MonotonicTime::ZERO;
const MEMBER_COUNT: usize = 4;

fn list_digests(replica: &Replica) -> BTreeSet<Digest> {
    read_state_files(&replica.file_system).keys().map(|name| name["state-".len()..].parse().unwrap()).collect()
}

fn list_tables(history: &History, id: CheckpointId) -> BTreeMap<Digest, u64> {
    let manifest = history.files[&format!("state-{}", id.root)].clone();
    StateFile::verify(id.root, manifest.into()).unwrap().list_tables(id).unwrap().into_iter().collect()
}

fn replay_first_half(history: &History) -> Replica {
    let mut replica = Replica::open(&MemoryFileSystem::new(), &history.limits, 0).unwrap();
    for block in &history.blocks[..history.blocks.len() / 2] {
        replica.apply_block(block).unwrap();
    }
    replica
}

fn list_unpinned_digests(history: &History) -> BTreeSet<Digest> {
    let mut replica = replay_first_half(history);
    replica.finish_history(history);
    list_digests(&replica)
}

fn pin_durable_checkpoint(replica: &mut Replica, member_index: usize, free_bytes: u64) -> CheckpointId {
    let id = replica.tree.get_durable_checkpoint();
    let pin = PinCommand::Pin { now: START_TIME, height: id.height, member_index, member_count: MEMBER_COUNT };
    replica.tree.run_pin_command(pin);
    replica.tree.run_pin_command(PinCommand::SetFreeBytes(free_bytes));
    id
}

/// Pins the checkpoint in the middle of `history`, and replays the rest.
fn replay_with_pin(history: &History, member_index: usize, free_bytes: u64) -> (Replica, CheckpointId) {
    let mut replica = replay_first_half(history);
    let id = pin_durable_checkpoint(&mut replica, member_index, free_bytes);
    replica.finish_history(history);
    (replica, id)
}

#[test]
fn pinned_files_stay_until_release_expiry_or_space_deficit() {
    for seed in 0..12 {
        let history = History::generate(seed, 400);
        let unpinned_digests = list_unpinned_digests(&history);
        let (mut replica, id) = replay_with_pin(&history, 0, u64::MAX);
        let pinned_digests = BTreeSet::from_iter(list_tables(&history, id).into_keys().chain([id.root]));
        assert_eq!(list_digests(&replica), &unpinned_digests | &pinned_digests, "seed {seed}");

        let digests = Vec::from_iter(pinned_digests.iter().step_by(2).copied());
        let remaining_digests = &pinned_digests - &digests.iter().copied().collect();
        replica.tree.run_pin_command(PinCommand::ReleaseFiles { now: START_TIME, height: id.height, digests });
        replica.run_all_jobs().unwrap();
        assert_eq!(list_digests(&replica), &unpinned_digests | &remaining_digests, "seed {seed}");

        match seed % 3 {
            0 => replica.tree.run_pin_command(PinCommand::ReleaseCheckpoint(id.height)),
            1 => replica.tree.run_pin_command(PinCommand::SetFreeBytes(0)),
            _ => _ = replica.tree.get_log_retention_height(START_TIME + PIN_TIMEOUT),
        }
        replica.run_all_jobs().unwrap();
        assert_eq!(list_digests(&replica), unpinned_digests, "seed {seed}");
    }
}

#[test]
fn replaced_files_are_closed_while_they_are_pinned() {
    for seed in 0..12 {
        let history = History::generate(seed, 400);
        let mut replica = replay_first_half(&history);
        pin_durable_checkpoint(&mut replica, 0, u64::MAX);
        scan_all(&replica.tree).unwrap();
        assert!(!replica.file_system.list_open_files().is_empty(), "seed {seed}");

        replica.finish_history(&history);
        let open_files = replica.file_system.list_open_files();
        for digest in &list_digests(&replica) - &list_unpinned_digests(&history) {
            assert!(!open_files.contains(&format!("state-{digest}")), "seed {seed}: replaced file {digest} is open");
        }
    }
}

#[test]
fn members_keep_different_files_within_their_budgets() {
    let (mut max_member_bytes, mut group_bytes) = (0, 0);
    for seed in 0..8 {
        let history = History::generate(seed, 400);
        let unpinned_digests = list_unpinned_digests(&history);
        let mut tables = list_tables(&history, replay_first_half(&history).tree.get_durable_checkpoint());
        tables.retain(|digest, _| !unpinned_digests.contains(digest));
        let sum_lengths = |digests: &BTreeSet<_>| digests.iter().filter_map(|digest| tables.get(digest)).sum::<u64>();
        let free_bytes = tables.values().sum::<u64>() / 3;
        let member_digests = Vec::from_iter((0..MEMBER_COUNT).map(|member_index| {
            let (replica, _) = replay_with_pin(&history, member_index, free_bytes);
            let digests = list_digests(&replica);
            assert!(sum_lengths(&digests) <= free_bytes / 2, "seed {seed}");
            digests
        }));
        max_member_bytes += member_digests.iter().map(sum_lengths).max().unwrap();
        group_bytes += sum_lengths(&member_digests.into_iter().flatten().collect());
    }
    assert!(group_bytes > 2 * max_member_bytes, "the groups keep {group_bytes} bytes, a member {max_member_bytes}");
}

#[test]
fn random_pin_commands_and_power_losses_neither_delete_live_files_nor_leak_files() {
    for seed in 0..16 {
        let (history, mut random) = (History::generate(seed, 400), ChaCha8Rng::seed_from_u64(seed));
        let all_digests =
            Vec::from_iter(history.files.keys().map(|name| name["state-".len()..].parse::<Digest>().unwrap()));
        let (mut replica, now) = (replay_first_half(&history), START_TIME);
        for block_height in replica.tree.get_height() + 1..=history.get_height() {
            replica.replay(&history, block_height).unwrap();
            let index = (block_height + random.random_range(0..40) - 30).min(history.get_height() - 1);
            let height = history.summaries[index as usize].checkpoint.height;
            let digests = all_digests.iter().filter(|_| random.random_bool(0.2)).copied().collect();
            replica.tree.run_pin_command(match random.random_range(0..4) {
                0 => PinCommand::Pin { now, height, member_index: 1, member_count: MEMBER_COUNT },
                1 => PinCommand::ReleaseFiles { now, height, digests },
                2 => PinCommand::ReleaseCheckpoint(height),
                _ => PinCommand::SetFreeBytes(random.random_range(0..50_000)),
            });
            if random.random_bool(0.02) {
                replica.jobs.clear();
                replica.file_system.lose_power(random.random());
                replica = Replica::open(&replica.file_system, &history.limits, seed).unwrap();
            }
            let (digests, id) = (list_digests(&replica), replica.tree.get_durable_checkpoint());
            assert!(list_tables(&history, id).keys().all(|digest| digests.contains(digest)), "seed {seed}");
        }
        replica.tree.get_log_retention_height(now + PIN_TIMEOUT);
        replica.finish_history(&history);
        assert!(list_digests(&replica).is_subset(&list_unpinned_digests(&history)), "seed {seed}");
    }
}
