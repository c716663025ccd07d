//! Deleted, shrunk and expired data returns its space, also without further writes.

use std::ops::Range;

use bytes::Bytes;
use ssc_store::{BlockInfo, FileSystem, MemoryFileSystem};
use ssc_types::{Limits, MemoryState, Timestamp};

use crate::harness::{Block, Operation, Replica, apply_write, read_state_files, scan_all};

/// The ratio of 1 GiB to the default `flush_bytes`.
const STATE_BYTES: u64 = 64 * FLUSH_BYTES;
const FLUSH_BYTES: u64 = 64 << 10;
const EXPIRY: Timestamp = Timestamp(3_600_000);

struct Group {
    replica: Replica,
    expected: MemoryState,
    time: Timestamp,
}

fn open_replica(file_system: &MemoryFileSystem) -> Replica {
    Replica::open(file_system, &Limits { flush_bytes: FLUSH_BYTES, ..Limits::default() }, 0).unwrap()
}

impl Group {
    fn new() -> Self {
        Self { replica: open_replica(&MemoryFileSystem::new()), expected: MemoryState::default(), time: Timestamp(0) }
    }

    /// Every block also writes a counter, as execution does.
    fn apply_block(&mut self, mut writes: Vec<(Vec<u8>, Operation)>) {
        self.time = self.time.add_ms(10);
        let height = self.replica.tree.get_height() + 1;
        writes.push((vec![0], Operation::Put(height.to_string().into())));
        writes.iter().for_each(|(key, operation)| apply_write(&mut self.expected, key, operation));
        let info = BlockInfo { height, time: self.time, log_bytes: 100, executes_nothing: false };
        self.replica.apply_block(&Block { info, writes }).unwrap();
    }

    /// Writes the keys with `indices`, which are scattered over the key space.
    fn write_keys(&mut self, indices: Range<u64>, operation: &Operation) {
        let build_key = |index: u64| [&[1], &index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()[..]].concat();
        for chunk in Vec::from_iter(indices).chunks(4) {
            self.apply_block(chunk.iter().map(|index| (build_key(*index), operation.clone())).collect());
        }
    }

    /// Executes the empty blocks that the tree asks for up to `end_time`.
    fn run_idle_until(&mut self, end_time: Timestamp) {
        while let Some(time) = self.replica.tree.get_next_work_time().filter(|time| self.time.max(*time) < end_time) {
            self.time = self.time.max(time);
            self.apply_block(Vec::new());
        }
        self.expected.set_time(self.time);
        assert!(scan_all(&self.replica.tree) == scan_all(&self.expected), "the merges have changed the state");
    }

    fn assert_space_is_returned(&self, case: &str) {
        let entries = scan_all(&self.expected).unwrap();
        let live_bytes: u64 = entries.iter().map(|(key, value)| (key.len() + value.len() + 12) as u64).sum();
        let used_bytes = self.replica.file_system.get_used_bytes();
        assert!(
            used_bytes <= live_bytes * 11 / 10 + FLUSH_BYTES / 2,
            "{case}: {used_bytes} bytes for {live_bytes} live bytes"
        );
    }
}

fn create_value(length: u64) -> Bytes {
    vec![7; length as usize].into()
}

#[test]
fn idle_group_returns_the_space_of_deleted_and_shrunk_values_within_two_minutes() {
    for (value_bytes, percent) in [(200, 50), (200, 100), (4000, 50), (4000, 100), (4000, 15)] {
        for (name, operation) in [("deleted", Operation::Delete), ("shrunk", Operation::Put(create_value(1)))] {
            let (mut group, key_count) = (Group::new(), STATE_BYTES / value_bytes);
            group.write_keys(0..key_count, &Operation::Put(create_value(value_bytes)));
            group.write_keys(0..key_count * percent / 100, &operation);
            group.run_idle_until(group.time.add_ms(120_000));
            group.assert_space_is_returned(&format!("{percent}% of the values of {value_bytes} bytes {name}"));
            group.run_idle_until(group.time.add_ms(120_000));
            assert_eq!(group.replica.tree.get_next_work_time(), None);
        }
    }
}

#[test]
fn idle_group_returns_the_space_of_expired_values_after_a_restart() {
    let (mut group, key_count) = (Group::new(), STATE_BYTES / 1000);
    group.write_keys(0..key_count / 2, &Operation::PutExpiring(create_value(1000), EXPIRY));
    group.write_keys(key_count / 2..key_count, &Operation::Put(create_value(1000)));
    group.run_idle_until(EXPIRY);
    assert!(group.time < Timestamp(200_000), "the group was not idle before the expiry");
    group.replica = open_replica(&group.replica.file_system.clone());
    group.run_idle_until(EXPIRY.add_ms(120_000));
    assert!(group.time > EXPIRY);
    group.assert_space_is_returned("expired");
}

#[test]
fn deleted_values_return_their_space_under_light_traffic() {
    let (mut group, key_count) = (Group::new(), STATE_BYTES / 4000);
    group.write_keys(0..key_count, &Operation::Put(create_value(4000)));
    group.write_keys(0..key_count / 2, &Operation::Delete);
    // One flush per 30 s: too much for a quiet group, and too little to drive the merge.
    for index in key_count..key_count + 1200 {
        group.time = group.time.add_ms(90);
        group.write_keys(index..index + 1, &Operation::Put(create_value(200)));
    }
    let used_bytes = group.replica.file_system.get_used_bytes();
    assert!(used_bytes < STATE_BYTES * 2 / 3, "{used_bytes} bytes remain");
}

#[test]
fn start_deletes_unlisted_files_without_free_space() {
    let mut group = Group::new();
    group.write_keys(0..1000, &Operation::Put(create_value(1000)));
    let file_system = group.replica.file_system.clone();
    let file_count = read_state_files(&file_system).len();
    file_system.set_capacity(Some(0));
    let table_count = open_replica(&file_system).tree.get_statistics().table_count;
    assert!(file_count > table_count + 1);
    assert_eq!(file_system.list_files().unwrap().len(), table_count + 2, "the tables, the manifest and the pointer");
}

#[test]
fn backup_lists_a_table_once_although_two_runs_have_it() {
    let mut group = Group::new();
    for _ in 0..100 {
        let value = Operation::Put(vec![7; FLUSH_BYTES as usize / 2].into());
        group.apply_block((1..7).map(|key| (vec![key], value.clone())).collect());
        let checkpoint = group.replica.tree.get_durable_checkpoint();
        if checkpoint.height > 0 {
            let manifest =
                ssc_store::StateFile::read(std::sync::Arc::new(group.replica.file_system.clone()), checkpoint.root);
            let tables = manifest.unwrap().list_tables(checkpoint).unwrap();
            assert_eq!(std::collections::BTreeSet::from_iter(&tables).len(), tables.len());
        }
    }
}
