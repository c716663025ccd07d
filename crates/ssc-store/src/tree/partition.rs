//! The entries of a memtable whose keys have one first byte, which names their kind.
//!
//! Kinds differ in how often they are overwritten and in whether they are scanned, so each has its own arena and
//! indexes. Gets and writes use a hash table. Only a scan builds the ordered index.

use std::collections::{BTreeMap, VecDeque, btree_map};
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::quality::RandomState;
use ssc_types::Height;

use super::record_arena::{Record, RecordAddress, RecordArena, Write, WrittenValue};
use super::record_index::{RecordIndex, narrow_hash};
use crate::table::{Entry, InlineKey, KeyWindow, WINDOW_BYTES, compare_keys};

/// What an entry counts towards a flush beyond its key and value. It is part of the flush plan.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// The header and a short key of a record.
const KEY_PREFETCH_BYTES: usize = 48;
/// A flush prefetches the value of a record this many records ahead, and its header twice as many.
const FLUSH_LOOKAHEAD_COUNT: usize = 6;
const MAX_SORT_STEP_COUNT: usize = 2048;

type SortedRecord = (KeyWindow, RecordAddress);

fn sort_in_steps(records: &mut [SortedRecord], report_work: &mut dyn FnMut(usize)) {
    let get_window = |(window, _): &SortedRecord| *window;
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

/// Restores what a key had before one write.
#[derive(Clone, Copy)]
struct Undo {
    height: Height,
    written: RecordAddress,
    /// It equals `written` if the key had no record.
    previous: RecordAddress,
}

#[derive(Default)]
pub(super) struct Partition {
    pub arena: RecordArena,
    /// Randomly seeded because services choose the keys.
    hasher: RandomState,
    /// The current record of each key. It is never iterated.
    hashed_keys: RecordIndex,
    /// The hash of each key.
    ordered_keys: OnceLock<BTreeMap<InlineKey, u32>>,
    is_scanned: AtomicBool,
    size_bytes: u64,
    /// One element per applied write of the uncommitted blocks.
    undo_log: VecDeque<Undo>,
    /// The height and the index of the large values that those writes have replaced.
    replaced_large_values: VecDeque<(Height, u32)>,
}

impl Partition {
    /// Returns an empty partition with space for as many keys. It maintains an ordered index if this one was scanned.
    pub fn create_successor(&self) -> Self {
        let is_scanned = self.is_scanned.load(Ordering::Relaxed);
        let ordered_keys = if is_scanned { BTreeMap::new().into() } else { OnceLock::new() };
        Self { hashed_keys: RecordIndex::with_capacity(self.count_entries()), ordered_keys, ..Self::default() }
    }

    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    pub fn count_entries(&self) -> usize {
        self.hashed_keys.count_entries()
    }

    #[inline]
    pub fn hash_key(&self, key: &[u8]) -> u32 {
        narrow_hash(self.hasher.hash_one(key))
    }

    #[inline]
    fn find_slot(&self, key: &[u8], hash: u32) -> (usize, Option<RecordAddress>) {
        self.hashed_keys.find_slot(hash, |address| compare_keys(self.arena.get_record(address).get_key(), key).is_eq())
    }

    /// Returns the current record of `key`.
    #[inline]
    pub fn find_record(&self, key: &[u8], hash: u32) -> Option<RecordAddress> {
        self.find_slot(key, hash).1
    }

    /// Stores a write that reads do not see yet. Returns the hash of `key`, and the record.
    #[inline]
    pub fn stage_write(&mut self, key: &[u8], write: Write<impl WrittenValue>) -> (u32, RecordAddress) {
        let hash = self.hash_key(key);
        self.hashed_keys.prefetch_slot(hash);
        (hash, self.arena.append_record(key, hash, write))
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: u32) {
        self.hashed_keys.prefetch_slot(hash);
    }

    #[inline]
    pub fn prefetch_record(&self, hash: u32) {
        if let (_, Some(address)) = self.hashed_keys.find_slot(hash, |_| true) {
            self.arena.prefetch_record(address, KEY_PREFETCH_BYTES);
        }
    }

    /// Applies the write in the record `written`, which belongs to the block at `height`.
    #[inline]
    pub fn apply_write(&mut self, written: RecordAddress, height: Height) {
        let record = self.arena.get_record(written);
        let (slot_index, previous) = self.find_slot(record.get_key(), record.get_hash());
        let previous_record = previous.map(|address| self.arena.get_record(address));
        if let Some(index) = previous_record.and_then(Record::get_large_value_index) {
            self.replaced_large_values.push_back((height, index));
        }
        let is_new = previous_record.unwrap_or(record).is_new();
        let next = (record.has_value() || !is_new).then_some((written, is_new));
        self.replace_record(written, slot_index, previous, next);
        self.undo_log.push_back(Undo { height, written, previous: previous.unwrap_or(written) });
    }

    /// Yields the key of each applied write of the newest block, which is at `height`.
    pub fn iter_written_keys(&self, height: Height) -> impl Iterator<Item = &[u8]> {
        let writes = self.undo_log.iter().rev().take_while(move |undo| undo.height == height);
        writes.map(|undo| self.arena.get_record(undo.written).get_key())
    }

    /// Reverts the writes of the blocks above `height`, and passes their keys to `visit_key`.
    pub fn roll_back(&mut self, height: Height, visit_key: &mut impl FnMut(&[u8])) {
        while let Some(Undo { written, previous, .. }) = self.undo_log.pop_back_if(|undo| undo.height > height) {
            let record = self.arena.get_record(written);
            visit_key(record.get_key());
            let (slot_index, current) = self.find_slot(record.get_key(), record.get_hash());
            if let Some(index) = record.get_large_value_index() {
                self.arena.release_large_value(index);
            }
            // The previous record is copied, because its chunk may be retired.
            let restored = (previous != written)
                .then(|| (self.arena.copy_record(previous), self.arena.get_record(previous).is_new()));
            self.replace_record(written, slot_index, current, restored);
        }
        self.replaced_large_values.retain(|(write_height, _)| *write_height <= height);
    }

    /// Makes the writes of the blocks up to `height` final.
    pub fn commit_writes(&mut self, height: Height) {
        self.undo_log.drain(..self.undo_log.partition_point(|undo| undo.height <= height));
        while let Some((_, index)) = self.replaced_large_values.pop_front_if(|replaced| replaced.0 <= height) {
            self.arena.release_large_value(index);
        }
        self.arena.free_chunks(height);
    }

    /// Moves the current records out of the oldest chunks until all records take at most twice [`Self::get_size`].
    /// Every staged write must have been applied, and no block may be above `height`.
    pub fn reclaim_memory(&mut self, height: Height) {
        while self.arena.should_retire_chunk(2 * self.size_bytes as usize) {
            let records = self.arena.iter_current_records(1);
            for (address, hash, is_new) in
                Vec::from_iter(records.map(|(address, record)| (address, record.get_hash(), record.is_new())))
            {
                self.arena.mark_obsolete(address);
                let copy = self.arena.copy_record(address);
                self.arena.mark_current(copy, is_new);
                let (slot_index, current) = self.hashed_keys.find_slot(hash, |other| other == address);
                assert!(current.is_some(), "the current record with hash {hash} is not in the hash table");
                self.hashed_keys.set_slot(slot_index, hash, copy);
            }
            self.arena.retire_chunk(height);
        }
    }

    /// Replaces `previous`, the current record of the key of `written`, by `next`, which includes [`Record::is_new`].
    #[inline(always)]
    fn replace_record(
        &mut self,
        written: RecordAddress,
        slot_index: usize,
        previous: Option<RecordAddress>,
        next: Option<(RecordAddress, bool)>,
    ) {
        let Self { arena, hashed_keys, ordered_keys, size_bytes, .. } = self;
        if previous.is_some() != next.is_some()
            && let Some(keys) = ordered_keys.get_mut()
        {
            let record = arena.get_record(written);
            let key = InlineKey::new(record.get_key());
            _ = if next.is_some() { keys.insert(key, record.get_hash()) } else { keys.remove(&key) };
        }
        if let Some(address) = previous {
            *size_bytes -= compute_record_size(arena.get_record(address));
            arena.mark_obsolete(address);
        }
        if let Some((address, is_new)) = next {
            let record = arena.get_record(address);
            *size_bytes += compute_record_size(record);
            hashed_keys.set_slot(slot_index, record.get_hash(), address);
            arena.mark_current(address, is_new);
        } else if previous.is_some() {
            hashed_keys.clear_slot(slot_index);
        }
    }

    /// Returns the current records in key order. `report_work` gets the number of records of each short step.
    pub fn sort_records(&self, report_work: &mut dyn FnMut(usize)) -> Vec<SortedRecord> {
        let mut records = Vec::with_capacity(self.count_entries());
        for (address, record) in self.arena.iter_current_records(usize::MAX) {
            records.push((KeyWindow::read(record.get_key(), 0), address));
            report_work(1);
        }
        // Each range has keys that are equal before its offset. No comparison reads a record, which would miss the cache.
        let mut ranges = vec![(0..records.len(), 0)];
        while let Some((Range { mut start, end }, offset)) = ranges.pop() {
            sort_in_steps(&mut records[start..end], report_work);
            for ties in records[start..end].chunk_by_mut(|left, right| left.0 == right.0) {
                if ties.len() > 1 {
                    for (window, address) in ties.iter_mut() {
                        *window = KeyWindow::read(self.arena.get_record(*address).get_key(), offset + WINDOW_BYTES);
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
            if let Some((_, address)) = records.get(index + 2 * FLUSH_LOOKAHEAD_COUNT) {
                self.arena.prefetch_record(*address, KEY_PREFETCH_BYTES);
                let (_, address) = records[index + FLUSH_LOOKAHEAD_COUNT];
                self.arena.prefetch_record(address, self.arena.get_record(address).compute_length());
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
