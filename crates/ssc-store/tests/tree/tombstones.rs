//! Scans over long runs of tombstones and expired entries.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{BlockInfo, MemoryFileSystem};
use ssc_types::{Direction, Limits, MemoryState, StateWrite, Timestamp};

use crate::harness::{Block, MAX_KEY, Operation, Replica, scan_entries};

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
