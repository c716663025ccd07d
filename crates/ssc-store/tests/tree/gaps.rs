//! Short scans of a tree with many runs.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{BlockInfo, MemoryFileSystem, StateTree, TreeSettings};
use ssc_types::{Direction, Limits, MemoryState, Timestamp};

use crate::harness::{Block, Operation, Replica, apply_write, generate_value, scan_entries};

fn build_key(log_index: u8, entry_index: u16) -> Vec<u8> {
    [&[1, log_index][..], &entry_index.to_be_bytes()].concat()
}

fn build_block(height: u64, writes: Vec<(Vec<u8>, Operation)>) -> Block {
    Block { info: BlockInfo { height, time: Timestamp(height), log_bytes: 0, executes_nothing: false }, writes }
}

fn open_replica(flush_bytes: u64, cache_bytes: u64) -> Replica {
    let mut replica = Replica::open(&MemoryFileSystem::new(), &Limits::default(), 0).unwrap();
    let (settings, limits) =
        (TreeSettings { cache_bytes, ..TreeSettings::default() }, Limits { flush_bytes, ..Limits::default() });
    replica.tree = StateTree::open(Arc::new(replica.file_system.clone()), settings, &limits).unwrap();
    replica
}

#[test]
fn repeated_scan_reads_no_block_of_the_runs_without_its_keys() {
    let (mut replica, random) = (open_replica(1 << 20, 1 << 20), &mut ChaCha8Rng::seed_from_u64(0));
    for height in 1..=200 {
        let writes = (0..200).map(|log| (build_key(log, height), Operation::Put(generate_value(random, 400))));
        replica.apply_block(&build_block(height.into(), writes.collect())).unwrap();
    }
    let [first_count, second_count] = [195, 196].map(|first_index| {
        let start_count = replica.tree.get_statistics().block_read_count;
        for log in 0..100 {
            let (start, end) = (build_key(2 * log, first_index), build_key(2 * log, first_index + 5));
            assert_eq!(scan_entries(&replica.tree, &start, &end, Direction::Forward, 10).unwrap().len(), 5);
        }
        replica.tree.get_statistics().block_read_count - start_count
    });
    assert!(first_count >= 400 && second_count <= first_count / 4, "{first_count} and {second_count} reads");
}

#[test]
fn moving_ranges_match_the_oracle_during_flushes_and_merges() {
    for seed in 0..20 {
        let (random, mut state) = (&mut ChaCha8Rng::seed_from_u64(seed), MemoryState::default());
        let (mut replica, mut positions) = (open_replica(2 << 10, 1 << random.random_range(12..20)), [0u16; 4]);
        for height in 1..400 {
            let log = random.random_range(0..4);
            let (position, mut writes) = (&mut positions[usize::from(log)], Vec::new());
            for _ in 0..random.random_range(0..8) {
                *position = (*position + random.random_range(1..4)) % 300;
                let value = random.random_bool(0.9).then(|| generate_value(random, 30));
                writes.push((build_key(log, *position), value.map_or(Operation::Delete, Operation::Put)));
            }
            writes.iter().for_each(|(key, operation)| apply_write(&mut state, key, operation));
            replica.apply_block(&build_block(height, writes)).unwrap();
            for _ in 0..10 {
                let first_index = position.saturating_add_signed(random.random_range(-20..20));
                let (start, end) =
                    (build_key(log, first_index), build_key(log, first_index + random.random_range(0..12)));
                let direction = if random.random_bool(0.8) { Direction::Forward } else { Direction::Reverse };
                assert_eq!(
                    scan_entries(&replica.tree, &start, &end, direction, 20),
                    scan_entries(&state, &start, &end, direction, 20),
                    "seed {seed}: {direction:?} scan of {start:?}..{end:?}"
                );
            }
        }
    }
}
