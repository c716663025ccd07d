//! Scans over long runs of tombstones and expired entries.

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{BlockInfo, MemoryFileSystem, StateTree, TreeSettings};
use ssc_types::{Direction, Limits, MemoryState, StateRead, StateWrite, Timestamp};

use crate::harness::{
    Block, MAX_KEY, Operation, Replica, apply_write, compare_reads, generate_key, generate_value, scan_all,
    scan_entries,
};

const VALUE: Bytes = Bytes::from_static(b"value");

fn build_block(height: u64, indices: impl Iterator<Item = u16>, operation: Operation) -> Block {
    let info = BlockInfo { height, time: Timestamp(height), log_bytes: 0, executes_nothing: false };
    Block { info, writes: indices.map(|index| (index.to_be_bytes().to_vec(), operation.clone())).collect() }
}

#[test]
fn repeated_scans_step_over_each_tombstone_once() {
    for direction in [Direction::Forward, Direction::Reverse] {
        let mut replica = Replica::open(&MemoryFileSystem::new(), &Limits::default(), 0).unwrap();
        replica.apply_block(&build_block(1, 0..10_000, Operation::PutExpiring(VALUE, Timestamp(1)))).unwrap();
        replica.apply_block(&build_block(2, 10_000..20_000, Operation::Delete)).unwrap();
        for round in 0..100u16 {
            // A write in the middle must not make the next scan start over.
            let (height, index) = (3 + 2 * u64::from(round), 199 * round);
            replica.apply_block(&build_block(height, index..index + 1, Operation::Put(VALUE))).unwrap();
            assert_eq!(scan_entries(&replica.tree, &[], MAX_KEY, direction, 10).unwrap().len(), 1);
            replica.apply_block(&build_block(height + 1, index..index + 1, Operation::Delete)).unwrap();
            assert_eq!(scan_entries(&replica.tree, &round.to_be_bytes(), MAX_KEY, direction, 10).unwrap(), []);
        }
        let skipped_count = replica.tree.get_statistics().skipped_entry_count;
        assert!(skipped_count < 30_000, "{direction:?} scans stepped over {skipped_count} entries");
    }
}

#[test]
fn scans_across_deleted_ranges_match_the_oracle_after_writes_and_rollbacks() {
    let limits = Limits { flush_bytes: 64 << 10, ..Limits::default() };
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut replica = Replica::open(&MemoryFileSystem::new(), &limits, seed).unwrap();
        let mut committed_state = MemoryState::default();
        for _ in 0..150 {
            let (height, start) = (replica.tree.get_height() + 1, random.random_range(0..1000));
            let (key_count, operation) = match random.random_range(0..6) {
                0 => (200, Operation::Put(VALUE)),
                1 => (300, Operation::PutExpiring(VALUE, Timestamp(height + random.random_range(0..3)))),
                2 | 3 => (1, Operation::Put(VALUE)),
                _ => (500, Operation::Delete),
            };
            let block = build_block(height, start..start + key_count, operation);
            let mut state = committed_state.clone();
            state.set_time(block.info.time);
            for (key, operation) in block.writes.clone() {
                match operation {
                    Operation::Put(value) | Operation::PutNew(value) => state.put(&key, value),
                    Operation::PutExpiring(value, expiry) => state.put_expiring(&key, value, expiry),
                    Operation::Delete => state.delete(&key),
                }
            }
            replica.begin_block(&block).unwrap();
            replica.tree.finish_block();
            for _ in 0..6 {
                let [start, end] = [0..800, 400..1600u16].map(|range| random.random_range(range).to_be_bytes());
                let direction = if random.random() { Direction::Forward } else { Direction::Reverse };
                let limit = [1, 3, usize::MAX][random.random_range(0..3)];
                assert_eq!(
                    scan_entries(&replica.tree, &start, &end, direction, limit),
                    scan_entries(&state, &start, &end, direction, limit),
                    "seed {seed}, height {height}, {direction:?} scan of {start:?}..{end:?}"
                );
            }
            if random.random_bool(0.1) {
                replica.tree.roll_back(height - 1);
            } else {
                replica.commit_up_to(height);
                committed_state = state;
            }
        }
    }
}

#[test]
fn block_reads_are_bounded_by_the_returned_entries_whatever_those_shadow() {
    const KEY_COUNT: u16 = 60;
    let limits = Limits { flush_bytes: 256 << 10, ..Limits::default() };
    for seed in 0..40 {
        let (mut random, file_system) = (ChaCha8Rng::seed_from_u64(seed), MemoryFileSystem::new());
        let settings = TreeSettings { cache_bytes: 0, ..TreeSettings::default() };
        let tree = StateTree::open(Arc::new(file_system.clone()), settings, &limits).unwrap();
        let mut replica =
            Replica { file_system, tree, limits: limits.clone(), random: random.clone(), jobs: Vec::new() };
        let value_bytes = [4_000, 16_000, 21_000, 100_000][seed as usize % 4];
        let value = generate_value(&mut random, value_bytes);
        // The blocks after the first move its values into tables.
        for height in 1..=4 {
            let keys = (0..KEY_COUNT).map(|index| 1000 * (height - 1) + index);
            replica.apply_block(&build_block(height.into(), keys, Operation::Put(value.clone()))).unwrap();
        }
        let count_reads = |tree: &StateTree, read: &mut dyn FnMut()| {
            let start_count = tree.get_statistics().block_read_count;
            read();
            tree.get_statistics().block_read_count - start_count
        };
        assert!(count_reads(&replica.tree, &mut || _ = replica.tree.get(&[0, 0])) > 0);
        let is_overwritten = value_bytes > 20_480 && random.random();
        if is_overwritten {
            // The filters admit some of these absent keys.
            let tree = &replica.tree;
            let mut keys = (0..KEY_COUNT as u8).flat_map(|index| (0..=255).map(move |suffix| [0, index, suffix]));
            assert_eq!(count_reads(tree, &mut || assert!(keys.all(|key| tree.get(&key) == Ok(None)))), 0);
        }
        let operation = if is_overwritten { Operation::Put(VALUE) } else { Operation::Delete };
        replica.apply_block(&build_block(5, 0..KEY_COUNT, operation)).unwrap();
        let read_count = count_reads(&replica.tree, &mut || {
            for _ in 0..100 {
                let [start, end] = [0..10, 50..KEY_COUNT].map(|range| random.random_range(range));
                let direction = if random.random() { Direction::Forward } else { Direction::Reverse };
                let entries = scan_entries(&replica.tree, &start.to_be_bytes(), &end.to_be_bytes(), direction, 100);
                let values = Vec::from_iter(entries.unwrap().into_iter().map(|(_, value)| value));
                assert_eq!(values, vec![VALUE; if is_overwritten { usize::from(end - start) } else { 0 }]);
            }
        });
        let max_count = if value_bytes > 20_480 { 0 } else { 500 };
        assert!(read_count <= max_count, "seed {seed}: 100 scans read {read_count} blocks of {value_bytes} bytes");
    }
}

#[test]
fn reads_of_large_and_tiny_entries_match_the_oracle() {
    let limits = Limits { flush_bytes: 256 << 10, ..Limits::default() };
    for seed in 0..10 {
        let (mut random, mut state) = (ChaCha8Rng::seed_from_u64(seed), MemoryState::default());
        let mut replica = Replica::open(&MemoryFileSystem::new(), &limits, seed).unwrap();
        for height in 1..100 {
            // These entries fill the longest blocks that have several.
            let tiny_keys = if height % 50 == 1 { 0x8000..0x9000 } else { 0..0 };
            let mut block = build_block(height, tiny_keys, Operation::Put(Bytes::new()));
            block.writes.extend((0..8).map(|_| {
                let length = [10, 20_450, 20_470, 50_000][random.random_range(0..4)];
                let (key, value) = (generate_key(&mut random, height), generate_value(&mut random, length));
                match random.random_range(0..4) {
                    0 => (key, Operation::Delete),
                    1 => (key, Operation::PutExpiring(value, Timestamp(height + random.random_range(0..20)))),
                    _ => (key, Operation::Put(value)),
                }
            }));
            state.set_time(block.info.time);
            block.writes.iter().for_each(|(key, operation)| apply_write(&mut state, key, operation));
            replica.apply_block(&block).unwrap();
            compare_reads(&replica.tree, &state, &mut random);
        }
        assert!(scan_all(&replica.tree) == scan_all(&state), "seed {seed}");
    }
}
