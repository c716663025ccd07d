//! Write sets that another thread applies are equivalent to direct writes.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{MemoryFileSystem, WRITE_SET_KIND, WriteSet};
use ssc_types::{Direction, Limits, MemoryState, StateRead};

use crate::harness::{Block, Operation, Replica, apply_write, generate_block, generate_key, scan_entries};

/// Moves the generated kinds, so that they surround [`WRITE_SET_KIND`].
fn shift_kind(mut key: Vec<u8>) -> Vec<u8> {
    key.iter_mut().take(1).for_each(|kind| *kind += WRITE_SET_KIND - 2);
    key
}

fn begin_block_with_sets(replica: &mut Replica, block: &Block) {
    replica.begin_block(&Block { info: block.info, writes: Vec::new() }).unwrap();
    let mut set = WriteSet::default();
    for (key, operation) in &block.writes {
        match operation.clone() {
            _ if key.first() != Some(&WRITE_SET_KIND) => apply_write(&mut replica.tree, key, operation),
            Operation::Put(value) => set.put(key, value),
            Operation::PutNew(value) => set.put_new(key, value),
            Operation::Delete => set.delete(key),
            Operation::PutExpiring(..) => {
                replica.tree.submit_writes(&mut set);
                apply_write(&mut replica.tree, key, operation);
            }
        }
    }
    replica.tree.submit_writes(&mut set);
}

fn compare_with_direct_writes(replica: &mut Replica) {
    let mut reference = Replica::open(&MemoryFileSystem::new(), &replica.limits, 0).unwrap();
    let (random, mut unshifted, mut expected) =
        (&mut ChaCha8Rng::seed_from_u64(0), MemoryState::default(), MemoryState::default());
    for height in 1..1000 {
        let mut block = generate_block(random, height, &mut unshifted);
        expected.set_time(block.info.time);
        for (key, operation) in &mut block.writes {
            *key = shift_kind(key.clone());
            apply_write(&mut expected, key, operation);
        }
        // Each block is rolled back once, so also those that take a checkpoint.
        begin_block_with_sets(replica, &block);
        random.random_bool(0.7).then(|| replica.tree.finish_block());
        replica.tree.roll_back(height - 1);

        begin_block_with_sets(replica, &block);
        let [start, end] = [(); 2].map(|()| shift_kind(generate_key(random, height)));
        assert_eq!(replica.tree.get(&start), expected.get(&start));
        for direction in [Direction::Forward, Direction::Reverse] {
            let entries = scan_entries(&replica.tree, &start, &end, direction, 500);
            assert!(entries == scan_entries(&expected, &start, &end, direction, 500), "{start:?}..{end:?}");
        }
        assert_eq!(replica.tree.finish_block(), reference.apply_block(&block).unwrap());
        replica.commit_up_to(height.saturating_sub(2));
    }
}

#[test]
fn sets_that_another_thread_applies_equal_direct_writes() {
    let limits = Limits { flush_bytes: 32 << 10, ..Limits::default() };
    let mut replica = Replica::open(&MemoryFileSystem::new(), &limits, 0).unwrap();
    let applier = replica.tree.get_write_applier();
    std::thread::scope(|scope| {
        let comparison = scope.spawn(|| compare_with_direct_writes(&mut replica));
        while !comparison.is_finished() {
            applier.apply_submitted();
            std::thread::yield_now();
        }
    });
}
