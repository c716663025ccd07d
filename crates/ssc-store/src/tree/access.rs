//! Reads and writes of the state. Between writes, several threads may read at once.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use parking_lot::{RwLock, RwLockReadGuard};
use smallvec::SmallVec;
use ssc_types::{Direction, KeySelector, ScanVisitor, StateError, StateRead, StateWrite, Timestamp, select_all};

use super::StateTree;
use super::empty_ranges::{EmptyRange, EmptyRanges, compute_successor};
use super::memtable::{Memtable, get_kind, take_next};
use super::merging_cursor::{MergingCursor, Source};
use super::record_arena::{Write, WrittenValue};
use super::write_buffer::{WriteBuffer, borrow_applied_buffer};
use super::write_set::WRITE_SET_KIND;
use crate::StoreError;
use crate::blob::format_blob_name;
use crate::table::{Entry, NO_EXPIRY, RunCursor, compare_keys, compute_lower_bound, expects_disk_waits};

/// A scan consults the cache of empty ranges once per this many consecutive entries without a value.
const GAP_LOOKUP_INTERVAL: u64 = 16;
/// Stepping over fewer entries is about as fast as a seek.
const MIN_CACHED_GAP_ENTRY_COUNT: u64 = 64;
/// In a gap, this many bytes of the entries that were read count as one more entry.
const GAP_BYTES_PER_ENTRY: usize = 256;

/// The newest tables of this size hold most of the rows that a replay reads. Linux may truncate a longer prefetch than the second value.
const MAX_PREFETCHED_TABLE_BYTES: u64 = 64 << 20;
const PREFETCH_CHUNK_BYTES: u64 = 128 << 10;

/// The entries without a value that a scan has passed since the last one with a value.
#[derive(Default)]
struct Gap {
    entry_count: u64,
    /// The entry count at the last lookup, or 0 before the first.
    lookup_entry_count: u64,
    /// The key of the entry at the first lookup.
    first_key: Bytes,
    has_skipped_range: bool,
}

impl Gap {
    /// Adds the entry of `key`, and returns a range to skip.
    fn add_entry(&mut self, ranges: &RwLock<EmptyRanges>, key: &[u8]) -> Option<EmptyRange> {
        self.entry_count += 1;
        if self.entry_count < self.lookup_entry_count + GAP_LOOKUP_INTERVAL {
            return None;
        }
        if std::mem::replace(&mut self.lookup_entry_count, self.entry_count) == 0 {
            self.first_key = Bytes::copy_from_slice(key);
        }
        ranges.read().find_range(key).cloned().inspect(|_| self.has_skipped_range = true)
    }

    /// Adds the size of the last entry and of the older ones that it shadows.
    fn add_bytes(&mut self, size_bytes: usize) {
        self.entry_count += (size_bytes / GAP_BYTES_PER_ENTRY) as u64;
    }

    /// Resets the gap, and caches it if it is long. `compute_bound` returns its end, or in reverse its start.
    #[inline]
    fn cache_range(
        &mut self,
        ranges: &RwLock<EmptyRanges>,
        direction: Direction,
        compute_bound: impl FnOnce() -> Bytes,
    ) {
        let entry_count = std::mem::take(&mut self.entry_count);
        let is_long = std::mem::take(&mut self.has_skipped_range) || entry_count >= MIN_CACHED_GAP_ENTRY_COUNT;
        if std::mem::take(&mut self.lookup_entry_count) > 0 && is_long {
            let (start, end) = match direction {
                Direction::Forward => (self.first_key.clone(), compute_bound()),
                Direction::Reverse => (compute_bound(), compute_successor(&self.first_key)),
            };
            ranges.write().add_range(EmptyRange { start, end, entry_count });
        }
    }
}

/// Yields the parts of the range from `start` to `end`, in increasing order, whose keys each belong to one buffer.
pub(super) fn split_range<'a>(start: &'a [u8], end: &'a [u8]) -> impl DoubleEndedIterator<Item = (&'a [u8], &'a [u8])> {
    let (lower, upper): (&[u8], &[u8]) = (&[WRITE_SET_KIND], &[WRITE_SET_KIND + 1]);
    let clamp = |bound: &'a [u8]| match (get_kind(start) >= bound[0], get_kind(end) < bound[0]) {
        (true, _) => start,
        (false, is_above_end) => {
            if is_above_end {
                end
            } else {
                bound
            }
        }
    };
    let parts = [(start, clamp(lower)), (clamp(lower), clamp(upper)), (clamp(upper), end)];
    parts.into_iter().filter(|(start, end)| compare_keys(start, end).is_lt())
}

impl StateTree {
    /// Returns the total duration of the reads that have needed the disk since the start. It must affect no result.
    #[inline]
    pub fn get_disk_wait_ns(&self) -> u64 {
        self.reader.get_disk_wait_ns()
    }

    /// Returns the buffer of `key` with all writes applied. No write can occur while the result exists.
    pub(super) fn borrow_buffer(&self, key: &[u8]) -> RwLockReadGuard<'_, WriteBuffer> {
        if get_kind(key) == WRITE_SET_KIND {
            self.write_applier.borrow_buffer()
        } else {
            borrow_applied_buffer(&self.write_buffer, WriteBuffer::has_queued_writes, WriteBuffer::apply_queued_writes)
        }
    }

    /// Yields the memtables, newest first.
    fn iter_memtables<'a>(&'a self, current: &'a Memtable) -> impl Iterator<Item = &'a Memtable> {
        [current].into_iter().chain(self.checkpointer.get_frozen_memtable())
    }

    /// Starts the read of a file that a get of `key` probably needs, without waiting for it.
    pub fn prefetch_value(&self, key: &[u8]) {
        let tables = self.checkpointer.newest.manifest.levels.iter().flat_map(|level| level.iter_candidates(key));
        self.reader.prefetch_value(tables, key);
    }

    /// Starts to read the newest tables into the page cache, in which a replay after a power loss would otherwise miss each block.
    pub fn prefetch_newest_tables(&self) {
        let mut remaining_bytes = MAX_PREFETCHED_TABLE_BYTES;
        for table in self.checkpointer.newest.manifest.iter_tables().rev() {
            let Some(bytes) = remaining_bytes.checked_sub(table.get_length()) else { return };
            remaining_bytes = bytes;
            // The read that follows reports any error.
            if let Ok(Some(file)) = self.directory.open_file(&format_blob_name(table.digest)) {
                let offsets = (0..table.get_length()).step_by(PREFETCH_CHUNK_BYTES as usize);
                offsets.for_each(|offset| file.prefetch_range(offset..offset + PREFETCH_CHUNK_BYTES));
            }
        }
    }

    fn find_in_tables(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let tables = self.checkpointer.newest.manifest.levels.iter().flat_map(|level| level.iter_candidates(key));
        Ok(self.reader.find_value(tables, key, self.chain.time)?.flatten())
    }

    /// Returns an eager cursor.
    pub(super) fn seek_range<'a>(
        &'a self,
        memtable: &'a Memtable,
        start: &'a [u8],
        end: &[u8],
        direction: Direction,
    ) -> Result<MergingCursor<'a>, StoreError> {
        self.seek_keys(memtable, start, end, direction)?.into_eager()
    }

    fn seek_keys<'a>(
        &'a self,
        memtable: &'a Memtable,
        start: &'a [u8],
        end: &[u8],
        direction: Direction,
    ) -> Result<MergingCursor<'a>, StoreError> {
        let mut sources = Vec::with_capacity(2 + self.checkpointer.newest.manifest.count_runs());
        sources.extend(
            self.iter_memtables(memtable)
                .flat_map(|memtable| memtable.seek(start, end, direction))
                .map(Source::Memtable),
        );
        let runs = self.checkpointer.newest.manifest.levels.iter().flat_map(|level| {
            let inputs = level.merge.iter().flat_map(|merge| {
                merge.inputs.iter().map(|run| (run, compute_lower_bound(run, start.max(&merge.next_key))))
            });
            inputs.chain([(&level.run, start)])
        });
        let runs = runs.filter(|(_, lower_bound)| *lower_bound < end).map(|(run, lower_bound)| {
            let run = &run[run.partition_point(|table| compare_keys(&table.last_key, lower_bound).is_lt())..];
            let run = &run[..run.partition_point(|table| compare_keys(&table.first_key, end).is_lt())];
            (run, lower_bound, if direction == Direction::Forward { lower_bound } else { end })
        });
        let mut runs = SmallVec::<[_; 16]>::from_iter(runs.filter(|(run, ..)| !run.is_empty()));
        let mut gaps = self.gap_cache.look_up_range(start, end);
        // If several tables of a run overlap the range, the last key of the first is in it.
        runs.retain(|(run, ..)| !matches!(run, [table] if gaps.exclude_table(table)));
        if expects_disk_waits() {
            runs.iter().for_each(|(run, _, key)| RunCursor::prefetch_seek(&self.reader, run, key, direction));
        }
        for (run, lower_bound, key) in runs {
            let Some(cursor) = RunCursor::seek(&self.reader, run, key, direction)? else { continue };
            if compare_keys(cursor.get_key(), end).is_lt() {
                sources.push(Source::Run { cursor, lower_bound });
            } else if direction == Direction::Forward && key == start {
                gaps.add_gap(&run[0], cursor.get_key());
            }
        }
        gaps.update_cache();
        Ok(MergingCursor::new(sources, direction))
    }

    /// Scans a part from [`split_range`], and seeks past the cached empty ranges in it.
    fn scan_part(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mut gap: Gap,
        select: &mut KeySelector,
        visit: &mut ScanVisitor,
    ) -> Result<ControlFlow<()>, StoreError> {
        let WriteBuffer { memtable, empty_ranges, .. } = &*self.borrow_buffer(start);
        let (is_forward, mut skipped_bound) = (direction == Direction::Forward, None::<Bytes>);
        'seek: loop {
            let bound = skipped_bound.take();
            let (start, end) = match bound.as_deref() {
                Some(bound) => {
                    if is_forward {
                        (bound, end)
                    } else {
                        (start, bound)
                    }
                }
                None => (start, end),
            };
            if start < end {
                let mut cursor = self.seek_keys(memtable, start, end, direction)?;
                let is_absent = |entry: Entry| entry.get_live_value(self.chain.time).is_none();
                while let Some((key, entry)) = cursor.peek_current().filter(|(key, _)| !is_forward || *key < end) {
                    let selection = (!entry.is_some_and(is_absent)).then(|| select(key));
                    let is_selected = selection == Some(ControlFlow::Continue(true));
                    let (key, entry) =
                        if is_selected && entry.is_none() { cursor.read_current()? } else { (key, entry) };
                    if let Some(entry) = entry.filter(|entry| is_absent(*entry)) {
                        self.skipped_entry_count.fetch_add(1, Ordering::Relaxed);
                        if let Some(range) = gap.add_entry(empty_ranges, key) {
                            skipped_bound = Some(if is_forward { range.end } else { range.start });
                            continue 'seek;
                        }
                        let entry_bytes = key.len() + entry.value.map_or(0, <[u8]>::len);
                        gap.add_bytes(entry_bytes + cursor.advance()?);
                        continue;
                    }
                    gap.cache_range(empty_ranges, direction, || {
                        if is_forward { Bytes::copy_from_slice(key) } else { compute_successor(key) }
                    });
                    let value = entry.and_then(|entry| entry.value).filter(|_| is_selected);
                    if selection == Some(ControlFlow::Break(()))
                        || value.is_some_and(|value| visit(key, value).is_break())
                    {
                        return Ok(ControlFlow::Break(()));
                    }
                    cursor.advance()?;
                }
            }
            gap.cache_range(empty_ranges, direction, || Bytes::copy_from_slice(if is_forward { end } else { start }));
            return Ok(ControlFlow::Continue(()));
        }
    }

    #[inline]
    fn apply_write(&mut self, key: &[u8], write: Write<impl WrittenValue>) {
        assert!(self.open_block.is_some(), "write of key {key:?} outside a block");
        let mut shared_buffer = (get_kind(key) == WRITE_SET_KIND).then(|| self.write_applier.lock_buffer());
        shared_buffer.as_deref_mut().unwrap_or(self.write_buffer.get_mut()).queue_write(key, write);
    }
}

impl StateRead for StateTree {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StateError> {
        self.checkpointer.get_frozen_memtable().inspect(|memtable| memtable.prefetch_key(key));
        let buffer = self.borrow_buffer(key);
        match self.iter_memtables(&buffer.memtable).find_map(|memtable| memtable.find_value(key, self.chain.time)) {
            Some(value) => Ok(value),
            None => Ok(self.find_in_tables(key)?),
        }
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction, visit: &mut ScanVisitor) -> Result<(), StateError> {
        self.scan_selected(start, end, direction, &mut select_all, visit)
    }

    fn scan_selected(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        select: &mut KeySelector,
        visit: &mut ScanVisitor,
    ) -> Result<(), StateError> {
        let (mut parts, mut gap) = (split_range(start, end), Gap::default());
        while let Some((start, end)) = take_next(&mut parts, direction)
            && self.scan_part(start, end, direction, gap, select, visit)?.is_continue()
        {
            // A gap may continue in the next part, so its first entry is looked up.
            gap = Gap { entry_count: GAP_LOOKUP_INTERVAL - 1, ..Gap::default() };
        }
        Ok(())
    }
}

impl StateWrite for StateTree {
    fn put(&mut self, key: &[u8], value: Bytes) {
        self.apply_write(key, Write { value: Some(value), expiry: NO_EXPIRY, is_new: false });
    }

    fn put_new(&mut self, key: &[u8], value: Bytes) {
        self.apply_write(key, Write { value: Some(value), expiry: NO_EXPIRY, is_new: true });
    }

    fn put_slice(&mut self, key: &[u8], value: &[u8], is_new: bool) {
        self.apply_write(key, Write { value: Some(value), expiry: NO_EXPIRY, is_new });
    }

    fn put_expiring_slice(&mut self, key: &[u8], value: &[u8], expiry: Timestamp) {
        self.apply_write(key, Write { value: Some(value), expiry, is_new: false });
    }

    fn put_expiring(&mut self, key: &[u8], value: Bytes, expiry: Timestamp) {
        self.apply_write(key, Write { value: Some(value), expiry, is_new: false });
    }

    fn delete(&mut self, key: &[u8]) {
        self.apply_write(key, Write::<Bytes> { value: None, expiry: NO_EXPIRY, is_new: false });
    }
}
