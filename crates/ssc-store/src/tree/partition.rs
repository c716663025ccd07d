//! The entries of a memtable whose keys have one first byte, which names their kind.
//!
//! Kinds differ in how often they are overwritten and in whether they are scanned, so each has its own arena and
//! indexes. Gets and writes use a hash table. Only a scan builds the ordered index.

use std::collections::{BTreeMap, btree_map};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use hashbrown::HashTable;
use hashbrown::hash_table::Entry as TableEntry;
use ssc_types::prefetch_value;

use super::record_arena::{Record, RecordAddress, RecordArena};
use crate::table::{Entry, InlineKey, compare_keys};

/// What an entry counts towards a flush beyond its key and value. It is part of the flush plan.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// A flush prefetches this many records ahead.
const FLUSH_LOOKAHEAD_COUNT: usize = 8;
/// A sort compares this many bytes of the keys at a time.
const WINDOW_BYTES: usize = 15;
const MAX_SORT_STEP_COUNT: usize = 2048;

/// A record, with a result of [`read_key_window`].
type SortedRecord = ([u64; 2], RecordAddress);

/// Returns [`WINDOW_BYTES`] of `key` from `offset` on, padded with zeros and followed by their length.
fn read_key_window(key: &[u8], offset: usize) -> [u64; 2] {
    let (length, mut window) = (WINDOW_BYTES.min(key.len() - offset), [[0; 8]; 2]);
    window.as_flattened_mut()[..length].copy_from_slice(&key[offset..][..length]);
    window.as_flattened_mut()[WINDOW_BYTES] = length as u8;
    window.map(u64::from_be_bytes)
}

fn sort_in_steps(records: &mut [SortedRecord], report_work: &mut dyn FnMut(usize)) {
    let get_window = |([high, low], _): &SortedRecord| u128::from(*high) << 64 | u128::from(*low);
    if records.len() <= MAX_SORT_STEP_COUNT {
        records.sort_unstable_by_key(get_window);
        return report_work(records.len());
    }
    let (lower, _, upper) = records.select_nth_unstable_by_key(records.len() / 2, get_window);
    sort_in_steps(lower, report_work);
    sort_in_steps(upper, report_work);
}

/// Returns what an entry counts towards a flush.
pub(super) fn compute_entry_size(key: &[u8], value_length: usize) -> u64 {
    (key.len() + value_length + ENTRY_OVERHEAD_BYTES) as u64
}

fn compute_record_size(record: Record) -> u64 {
    compute_entry_size(record.get_key(), record.get_value_length())
}

/// The hash table uses both the lowest and the highest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// Restores what a key had before one write.
pub(super) struct PartitionUndo {
    written: RecordAddress,
    previous: Option<RecordAddress>,
    /// That of `previous`, so that making the write final reads no record.
    large_value_index: Option<u32>,
}

#[derive(Default)]
pub(super) struct Partition {
    pub arena: RecordArena,
    /// The hash of each key, and its current record. It is never iterated.
    hashed_keys: HashTable<(u32, RecordAddress)>,
    /// The hash of each key.
    ordered_keys: OnceLock<BTreeMap<InlineKey, u32>>,
    is_scanned: AtomicBool,
    size_bytes: u64,
    /// The writes that are applied and not undone, and those among them that are final.
    write_count: u64,
    final_write_count: u64,
}

impl Partition {
    /// Returns an empty partition with room for as many keys. It maintains an ordered index if this one was scanned.
    pub fn create_successor(&self) -> Self {
        let is_scanned = self.is_scanned.load(Ordering::Relaxed);
        let ordered_keys = if is_scanned { BTreeMap::new().into() } else { OnceLock::new() };
        Self { hashed_keys: HashTable::with_capacity(self.hashed_keys.len()), ordered_keys, ..Self::default() }
    }

    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    pub fn count_entries(&self) -> usize {
        self.hashed_keys.len()
    }

    /// Returns the current record of `key`.
    pub fn find_record(&self, key: &[u8], hash: u32) -> Option<RecordAddress> {
        self.hashed_keys.find(widen_hash(hash), |entry| is_match(&self.arena, entry, hash, key)).map(|entry| entry.1)
    }

    pub fn prefetch_bucket(&self, hash: u32) {
        self.hashed_keys.iter_hash(widen_hash(hash)).next().into_iter().for_each(prefetch_value);
    }

    pub fn prefetch_record(&self, hash: u32) {
        if let Some((_, address)) = self.hashed_keys.find(widen_hash(hash), |entry| entry.0 == hash) {
            self.arena.prefetch_record(*address);
        }
    }

    /// Applies the write in the record `written`.
    pub fn apply_write(&mut self, written: RecordAddress) -> PartitionUndo {
        let previous = self.replace_record(written, |arena, previous| {
            let is_new = arena.get_record(previous.unwrap_or(written)).is_new();
            arena.set_new(written, is_new);
            (arena.get_record(written).has_value() || !is_new).then_some(written)
        });
        self.write_count += 1;
        let large_value_index = previous.and_then(|address| self.arena.get_record(address).get_large_value_index());
        PartitionUndo { written, previous, large_value_index }
    }

    /// Reverts the newest write. The previous record is copied, because its chunk may be retired.
    pub fn apply_undo(&mut self, undo: PartitionUndo) {
        self.replace_record(undo.written, |arena, _| undo.previous.map(|address| arena.copy_record(address)));
        self.write_count -= 1;
        if let Some(index) = self.arena.get_record(undo.written).get_large_value_index() {
            self.arena.release_large_value(index);
        }
    }

    pub fn get_written_key(&self, undo: &PartitionUndo) -> &[u8] {
        self.arena.get_record(undo.written).get_key()
    }

    /// Makes the oldest write final that is not yet.
    pub fn discard_undo(&mut self, undo: PartitionUndo) {
        if let Some(index) = undo.large_value_index {
            self.arena.release_large_value(index);
        }
        self.final_write_count += 1;
        self.arena.free_chunks(self.final_write_count);
    }

    /// Moves the current records out of the oldest chunks until few records are obsolete. Every appended write must
    /// have been applied.
    pub fn reclaim_memory(&mut self) {
        while self.arena.should_retire_chunk() {
            let records = self.arena.iter_current_records(1).map(|(address, record)| (record.get_hash(), address));
            for (hash, address) in Vec::from_iter(records) {
                self.arena.set_current(address, false);
                let copy = self.arena.copy_record(address);
                self.arena.set_current(copy, true);
                let entry = self.hashed_keys.find_mut(widen_hash(hash), |entry| entry.1 == address);
                entry.expect("a current record is in the hash table").1 = copy;
            }
            self.arena.retire_chunk(self.write_count);
        }
    }

    /// Replaces the current record of the key of `written` by the result of `replace`, and returns the old one.
    #[inline]
    fn replace_record(
        &mut self,
        written: RecordAddress,
        replace: impl FnOnce(&mut RecordArena, Option<RecordAddress>) -> Option<RecordAddress>,
    ) -> Option<RecordAddress> {
        let Self { arena, hashed_keys, ordered_keys, size_bytes, .. } = self;
        let record = arena.get_record(written);
        let (key, hash) = (record.get_key(), record.get_hash());
        let entry =
            hashed_keys.entry(widen_hash(hash), |entry| is_match(arena, entry, hash, key), |entry| widen_hash(entry.0));
        let previous = if let TableEntry::Occupied(occupied) = &entry { Some(occupied.get().1) } else { None };
        let next = replace(arena, previous);
        if let Some(address) = previous {
            *size_bytes -= compute_record_size(arena.get_record(address));
            arena.set_current(address, false);
        }
        if let Some(address) = next {
            *size_bytes += compute_record_size(arena.get_record(address));
            arena.set_current(address, true);
        }
        let copy_key = || InlineKey::new(arena.get_record(written).get_key());
        match (entry, next) {
            (TableEntry::Occupied(mut occupied), Some(address)) => occupied.get_mut().1 = address,
            (TableEntry::Occupied(occupied), None) => {
                occupied.remove();
                ordered_keys.get_mut().map(|keys| keys.remove(&copy_key()));
            }
            (TableEntry::Vacant(vacant), Some(address)) => {
                vacant.insert((hash, address));
                ordered_keys.get_mut().map(|keys| keys.insert(copy_key(), hash));
            }
            (TableEntry::Vacant(_), None) => {}
        }
        previous
    }

    /// Returns the current records in key order. `report_work` gets the number of records of each short step.
    pub fn sort_records(&self, report_work: &mut dyn FnMut(usize)) -> Vec<SortedRecord> {
        let mut records = Vec::with_capacity(self.hashed_keys.len());
        for (address, record) in self.arena.iter_current_records(usize::MAX) {
            records.push((read_key_window(record.get_key(), 0), address));
            report_work(1);
        }
        // Each range has keys that are equal before its offset. No comparison reads a record, which would miss the cache.
        let mut ranges = vec![(0..records.len(), 0)];
        while let Some((Range { mut start, end }, offset)) = ranges.pop() {
            sort_in_steps(&mut records[start..end], report_work);
            for ties in records[start..end].chunk_by_mut(|left, right| left.0 == right.0) {
                if ties.len() > 1 {
                    for (window, address) in ties.iter_mut() {
                        *window = read_key_window(self.arena.get_record(*address).get_key(), offset + WINDOW_BYTES);
                        report_work(1);
                    }
                    ranges.push((start..start + ties.len(), offset + WINDOW_BYTES));
                }
                start += ties.len();
            }
        }
        records
    }

    /// Yields the entries of `records`.
    pub fn iter_entries(&self, records: Vec<SortedRecord>) -> impl Iterator<Item = (&[u8], Entry<'_>)> {
        (0..records.len()).map(move |index| {
            if let Some((_, address)) = records.get(index + FLUSH_LOOKAHEAD_COUNT) {
                self.arena.prefetch_record(*address);
            }
            (self.arena.get_record(records[index].1).get_key(), self.arena.get_entry(records[index].1))
        })
    }

    /// Returns the keys with `start <= key < end`, and their hashes.
    pub fn find_range(&self, start: &[u8], end: &[u8]) -> btree_map::Range<'_, InlineKey, u32> {
        self.is_scanned.store(true, Ordering::Relaxed);
        let keys = self.ordered_keys.get_or_init(|| {
            let records = self.sort_records(&mut |_| ()).into_iter().map(|(_, address)| self.arena.get_record(address));
            records.map(|record| (InlineKey::new(record.get_key()), record.get_hash())).collect()
        });
        keys.range(InlineKey::new(start)..InlineKey::new(end))
    }
}

#[inline]
fn is_match(arena: &RecordArena, (entry_hash, address): &(u32, RecordAddress), hash: u32, key: &[u8]) -> bool {
    *entry_hash == hash && compare_keys(arena.get_record(*address).get_key(), key).is_eq()
}
