//! Reads and writes of the state. Between writes, several threads may read at once.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use parking_lot::{MappedRwLockReadGuard, RwLockReadGuard};
use ssc_types::{Direction, ScanVisitor, StateError, StateRead, StateWrite, Timestamp};

use super::StateTree;
use super::empty_ranges::{EmptyRange, compute_successor};
use super::memtable::Memtable;
use super::merging_cursor::{MergingCursor, Source};
use super::partition::compute_entry_size;
use super::record_arena::{Write, WrittenValue};
use crate::StoreError;
use crate::table::{NO_EXPIRY, RunCursor, compare_keys, compute_lower_bound};

/// A scan consults the cache of empty ranges once per this many consecutive entries without a value.
const GAP_LOOKUP_INTERVAL: u64 = 16;
/// Stepping over fewer entries is about as fast as a seek.
const MIN_CACHED_GAP_ENTRY_COUNT: u64 = 64;

/// The entries without a value that a scan has passed since the last one with a value.
#[derive(Default)]
struct Gap {
    entry_count: u64,
    /// The key of the entry at the first lookup.
    first_key: Bytes,
    has_skipped_range: bool,
}

impl StateTree {
    /// Returns the number of reads that needed the disk. Those of each earlier block count half as much as those of
    /// its child. It depends on the cache of the operating system, so it must affect no result.
    pub fn get_recent_disk_read_count(&self) -> u64 {
        self.reader.get_recent_disk_read_count()
    }

    /// Until [`Self::finish_prefetch`], a get or scan that needs the disk starts its read and fails.
    pub fn begin_prefetch(&mut self) {
        self.reader.begin_prefetch();
    }

    /// Waits for the reads that were started since [`Self::begin_prefetch`].
    pub fn finish_prefetch(&mut self) {
        self.reader.finish_prefetch();
    }

    /// Returns the current memtable with all writes applied. No write can occur while the result exists.
    pub(super) fn borrow_memtable(&self) -> MappedRwLockReadGuard<'_, Memtable> {
        loop {
            let buffer = self.write_buffer.read();
            if !buffer.has_queued_writes() {
                return RwLockReadGuard::map(buffer, |buffer| &buffer.memtable);
            }
            drop(buffer);
            // A waiting writer would block a read within the scan of another thread, which has applied the queue.
            if let Some(mut buffer) = self.write_buffer.try_write() {
                buffer.apply_queued_writes();
            }
        }
    }

    /// Yields the memtables, newest first.
    fn iter_memtables<'a>(&'a self, current: &'a Memtable) -> impl Iterator<Item = &'a Memtable> {
        [current].into_iter().chain(self.checkpointer.get_frozen_memtable())
    }

    fn find_in_tables(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let tables = self.checkpointer.newest.manifest.levels.iter().flat_map(|level| level.iter_candidates(key));
        Ok(self.reader.find_value(tables, key, self.chain.time)?.flatten())
    }

    pub(super) fn seek_range<'a>(
        &'a self,
        memtable: &'a Memtable,
        start: &'a [u8],
        end: &[u8],
        direction: Direction,
    ) -> Result<MergingCursor<'a>, StoreError> {
        let mut is_read_in_progress = false;
        let mut sources = Vec::with_capacity(2 + self.checkpointer.newest.manifest.count_runs());
        sources.extend(
            self.iter_memtables(memtable)
                .flat_map(|memtable| memtable.seek(start, end, direction))
                .map(Source::Memtable),
        );
        for level in &self.checkpointer.newest.manifest.levels {
            let inputs = level.merge.iter().flat_map(|merge| {
                merge.inputs.iter().map(|run| (run, compute_lower_bound(run, start.max(&merge.next_key))))
            });
            for (run, lower_bound) in inputs.chain([(&level.run, start)]).filter(|(_, lower_bound)| *lower_bound < end)
            {
                let run = &run[run.partition_point(|table| compare_keys(&table.last_key, lower_bound).is_lt())..];
                let run = &run[..run.partition_point(|table| compare_keys(&table.first_key, end).is_lt())];
                let key = if direction == Direction::Forward { lower_bound } else { end };
                let cursor = match RunCursor::seek(&self.reader, run, key, direction) {
                    // The reads of all runs overlap.
                    Err(StoreError::ReadInProgress) => {
                        is_read_in_progress = true;
                        continue;
                    }
                    result => result?,
                };
                sources.extend(
                    cursor
                        .filter(|cursor| compare_keys(cursor.get_key(), end).is_lt())
                        .map(|cursor| Source::Run { cursor, lower_bound }),
                );
            }
        }
        if is_read_in_progress { Err(StoreError::ReadInProgress) } else { Ok(MergingCursor::new(sources, direction)) }
    }

    /// Scans until `visit` breaks, the range ends, or a cached empty range begins. In the last case, returns the start
    /// and the end of the keys that remain after it.
    fn scan_until_empty_range(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        gap: &mut Gap,
        visit: &mut ScanVisitor,
    ) -> Result<Option<(Bytes, Bytes)>, StoreError> {
        let is_forward = direction == Direction::Forward;
        if start < end {
            let memtable = self.borrow_memtable();
            let mut cursor = self.seek_range(&memtable, start, end, direction)?;
            while let Some((key, entry)) = cursor.get_current().filter(|(key, _)| !is_forward || *key < end) {
                if let Some(value) = entry.get_live_value(self.chain.time) {
                    self.finish_gap(gap, direction, || {
                        if is_forward { Bytes::copy_from_slice(key) } else { compute_successor(key) }
                    });
                    if visit(key, value).is_break() {
                        return Ok(None);
                    }
                } else if let Some(range) = self.extend_gap(gap, key) {
                    let (start, end) = (Bytes::copy_from_slice(start), Bytes::copy_from_slice(end));
                    return Ok(Some(if is_forward { (range.end, end) } else { (start, range.start) }));
                }
                cursor.advance()?;
            }
        }
        self.finish_gap(gap, direction, || Bytes::copy_from_slice(if is_forward { end } else { start }));
        Ok(None)
    }

    /// Adds the entry of `key` to `gap`, and returns a range to skip.
    fn extend_gap(&self, gap: &mut Gap, key: &[u8]) -> Option<EmptyRange> {
        self.skipped_entry_count.fetch_add(1, Ordering::Relaxed);
        gap.entry_count += 1;
        if !gap.entry_count.is_multiple_of(GAP_LOOKUP_INTERVAL) {
            return None;
        }
        if gap.entry_count == GAP_LOOKUP_INTERVAL {
            gap.first_key = Bytes::copy_from_slice(key);
        }
        self.empty_ranges.read().find_range(key).cloned().inspect(|_| gap.has_skipped_range = true)
    }

    /// Resets `gap`, and caches it if it is long. `compute_bound` returns its end, or in reverse its start.
    #[inline]
    fn finish_gap(&self, gap: &mut Gap, direction: Direction, compute_bound: impl FnOnce() -> Bytes) {
        let entry_count = std::mem::take(&mut gap.entry_count);
        if std::mem::take(&mut gap.has_skipped_range) || entry_count >= MIN_CACHED_GAP_ENTRY_COUNT {
            let (start, end) = match direction {
                Direction::Forward => (gap.first_key.clone(), compute_bound()),
                Direction::Reverse => (compute_bound(), compute_successor(&gap.first_key)),
            };
            self.empty_ranges.write().add_range(EmptyRange { start, end, entry_count });
        }
    }

    fn apply_write(&mut self, key: &[u8], write: Write<impl WrittenValue>) {
        assert!(self.open_block.is_some(), "write of key {key:?} outside a block");
        self.write_hasher.add_write(key, write.to_entry(), write.is_new);
        self.schedule.written_bytes += compute_entry_size(key, write.get_value_length());
        if write.value.is_some() {
            self.empty_ranges.get_mut().exclude_key(key);
        }
        self.write_buffer.get_mut().queue_write(key, write);
    }
}

impl StateRead for StateTree {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StateError> {
        match self
            .iter_memtables(&self.borrow_memtable())
            .find_map(|memtable| memtable.find_value(key, self.chain.time))
        {
            Some(value) => Ok(value),
            None => Ok(self.find_in_tables(key)?),
        }
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction, visit: &mut ScanVisitor) -> Result<(), StateError> {
        let mut gap = Gap::default();
        let mut remainder = self.scan_until_empty_range(start, end, direction, &mut gap, visit)?;
        while let Some((start, end)) = remainder {
            remainder = self.scan_until_empty_range(&start, &end, direction, &mut gap, visit)?;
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
