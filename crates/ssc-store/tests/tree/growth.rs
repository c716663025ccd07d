//! Space, runs and rewriting stay bounded as the state grows or the tree ages.

use std::sync::Arc;

use rand::Rng;
use ssc_store::{BlockInfo, MemoryFileSystem, StateTree, TreeSettings};
use ssc_types::{Limits, StateRead, Timestamp};

use crate::harness::{Block, Operation, Replica, generate_value};

pub const VALUE_BYTES: usize = 200;
pub const WRITES_PER_BLOCK: u64 = 4;

pub fn open_replica(file_system: &MemoryFileSystem) -> Replica {
    Replica::open(file_system, &Limits { flush_bytes: 16 << 10, flush_log_bytes: 32 << 10, ..Limits::default() }, 0)
        .unwrap()
}

fn apply_writes(replica: &mut Replica, writes: Vec<(Vec<u8>, Operation)>) -> Block {
    let height = replica.tree.get_height() + 1;
    let block =
        Block { info: BlockInfo { height, time: Timestamp(height), log_bytes: 1000, executes_nothing: false }, writes };
    replica.apply_block(&block).unwrap();
    block
}

/// Puts random values under keys in scattered order.
pub fn put_keys(replica: &mut Replica, indices: impl Iterator<Item = u64>) -> Vec<Block> {
    let keys: Vec<_> = indices.map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()).collect();
    let put_chunk = |keys: &[[u8; 8]]| {
        let writes = keys
            .iter()
            .map(|key| ([&[1], &key[..]].concat(), Operation::Put(generate_value(&mut replica.random, VALUE_BYTES))));
        let writes = writes.collect();
        apply_writes(replica, writes)
    };
    keys.chunks(WRITES_PER_BLOCK as usize).map(put_chunk).collect()
}

pub fn overwrite_keys(replica: &mut Replica, key_count: u64, write_count: u64) -> Vec<Block> {
    let indices: Vec<u64> = (0..write_count).map(|_| replica.random.random_range(0..key_count)).collect();
    put_keys(replica, indices.into_iter())
}

#[test]
fn runs_and_rewrites_grow_logarithmically() {
    let mut replica = open_replica(&MemoryFileSystem::new());
    for round in 0..200 {
        put_keys(&mut replica, round * 200..(round + 1) * 200);
        let statistics = replica.tree.get_statistics();
        assert!(statistics.run_count <= 20, "{statistics:?}");
        assert!(statistics.written_bytes <= 8 * statistics.table_bytes, "{statistics:?}");
    }
}

#[test]
fn disk_use_is_flat_at_constant_state_size() {
    let (mut replica, key_count) = (open_replica(&MemoryFileSystem::new()), 4000);
    for _ in 0..200 {
        overwrite_keys(&mut replica, key_count, 300);
        assert!(replica.file_system.get_used_bytes() <= 3 * key_count * VALUE_BYTES as u64);
    }
}

#[test]
fn tables_stay_below_one_and_a_half_times_the_live_data_under_overwrites() {
    let key_count = 20_000;
    for pattern in ["uniform", "cyclic", "hot tenth"] {
        let mut replica = open_replica(&MemoryFileSystem::new());
        put_keys(&mut replica, 0..key_count);
        let loaded = replica.tree.get_statistics();
        let mut peak_bytes = 0;
        for round in 0..1000 {
            match pattern {
                "uniform" => overwrite_keys(&mut replica, key_count, 40),
                "cyclic" => put_keys(&mut replica, (0..40).map(|index| (40 * round + index) % key_count)),
                _ => overwrite_keys(&mut replica, key_count / 10, 40),
            };
            peak_bytes = peak_bytes.max(replica.tree.get_statistics().table_bytes);
        }
        assert!(2 * peak_bytes < 3 * loaded.table_bytes, "{pattern}: {peak_bytes} bytes after {loaded:?}");
    }
}

#[test]
fn uncached_row_costs_one_read_with_a_small_block_cache() {
    let (mut replica, key_count) = (open_replica(&MemoryFileSystem::new()), 10_000);
    let keys = put_keys(&mut replica, 0..key_count).into_iter().flat_map(|block| block.writes).map(|(key, _)| key);
    let settings = TreeSettings { cache_bytes: 4096, ..TreeSettings::default() };
    replica.tree = StateTree::open(Arc::new(replica.file_system.clone()), settings, &replica.limits).unwrap();
    replica.run_all_jobs().unwrap();
    keys.take(1000).for_each(|key| assert!(replica.tree.get(&key).unwrap().is_some()));
    let read_count = replica.tree.get_statistics().block_read_count;
    assert!(read_count < 1100, "1000 rows took {read_count} reads");
}

#[test]
fn expired_entries_leave_the_disk() {
    let mut replica = open_replica(&MemoryFileSystem::new());
    for height in 1..5000u64 {
        let value = generate_value(&mut replica.random, 1000);
        apply_writes(
            &mut replica,
            vec![(height.to_be_bytes().to_vec(), Operation::PutExpiring(value, Timestamp(height + 100)))],
        );
        assert!(replica.tree.get_statistics().table_bytes <= 3 * 100 * 1000);
    }
}

#[test]
fn increasing_keys_are_written_once() {
    let mut replica = open_replica(&MemoryFileSystem::new());
    for height in 1..2000u64 {
        let value = generate_value(&mut replica.random, 1000);
        apply_writes(&mut replica, vec![(height.to_be_bytes().to_vec(), Operation::Put(value))]);
    }
    let statistics = replica.tree.get_statistics();
    assert_eq!(statistics.written_bytes, statistics.table_bytes);
}

#[test]
fn short_lived_keys_leave_no_tombstones() {
    let mut replica = open_replica(&MemoryFileSystem::new());
    put_keys(&mut replica, 0..100);
    let mut written_bytes = Vec::new();
    for index in 0..1000u64 {
        let key = [&[1], &index.reverse_bits().to_be_bytes()[..], b"call"].concat();
        apply_writes(&mut replica, vec![(key.clone(), Operation::PutNew("x".into())), (key, Operation::Delete)]);
        written_bytes.push(replica.tree.get_statistics().written_bytes);
    }
    assert_eq!(written_bytes[300], written_bytes[999]);
}
