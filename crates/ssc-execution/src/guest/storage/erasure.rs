//! The storage accesses of a service that has [range tombstones](crate::state::erasure), or creates one.
//!
//! A transaction only adds and resizes tombstones, so that no search has to skip deleted ones.

use std::ops::ControlFlow;

use ssc_runtime::HostError;
use ssc_types::{Bytes, Direction, EventIndex, FailureReason, ScanVisitor, StateError, StateRead, codec};

use super::StorageView;
use crate::resources::cost::{ENTRY_COST_BYTES, ENTRY_OVERHEAD_BYTES};
use crate::state::erasure::{LEVEL_COUNT, PurgedEvents, RESERVED_PREFIX, RangeTombstone, build_purge_key};
use crate::state::keys::{Key, decode_record, join_key};
use crate::state::row_cache::KeyRange;

/// What the turn of a service and each of its tombstones count against the budget of an erasure.
pub const STEP_COST_BYTES: u64 = 8 * ENTRY_COST_BYTES;
/// A range deletion removes this many rows at once, or rows of this size. That frees more than its tombstone takes, so it
/// succeeds at a full quota.
const EAGER_ROW_COUNT: usize = 128;
const EAGER_BYTES: usize = 64 << 10;
const _: () = assert!(EAGER_ROW_COUNT * ENTRY_OVERHEAD_BYTES > 3 * RESERVED_PREFIX.len() + 2 * ENTRY_OVERHEAD_BYTES);
/// Passing a tombstone without a row counts like skipping this many deleted entries.
const TOMBSTONE_SKIP_COUNT: u64 = 32;
/// The same for a tombstone after a row, whose fuel covers only a small part of the search.
const ROW_TOMBSTONE_SKIP_COUNT: u64 = 8;
/// A range deletion uses the lowest level in which its range has at most this many tombstones.
const MAX_REWRITTEN_TOMBSTONE_COUNT: u64 = 12_288;
const _: () = assert!(
    MAX_REWRITTEN_TOMBSTONE_COUNT * (TOMBSTONE_SKIP_COUNT + LEVEL_COUNT as u64) < super::MAX_SKIPPED_ENTRY_COUNT
);
/// The fuel of a write covers the split of one level. This bounds the memory of the others.
pub(super) const MAX_FURTHER_SPLIT_BYTES: usize = 48 << 20;

/// The first rows of a range.
#[derive(Default)]
pub struct RowPage {
    pub keys: Vec<Key>,
    /// The size of their keys and values.
    pub bytes: usize,
    /// The first key after them.
    pub next_key: Option<Key>,
}

impl RowPage {
    fn visit_row(&mut self, key: &[u8], value: &[u8], (max_count, max_bytes): (usize, usize)) -> ControlFlow<()> {
        if self.keys.len() >= max_count || self.bytes >= max_bytes {
            self.next_key = Some(Key::from_slice(key));
            return ControlFlow::Break(());
        }
        self.keys.push(Key::from_slice(key));
        self.bytes += key.len() + value.len();
        ControlFlow::Continue(())
    }
}

impl<State: StateRead> StorageView<'_, State> {
    /// Returns the highest level that has a tombstone, or 0. It takes no fuel, so that a service without one keeps its costs.
    fn find_top_level(&mut self) -> Result<u8, StateError> {
        let (keys, mut level) = (RangeTombstone::build_upper_key_range(), 0);
        self.scan_entries(
            KeyRange { start: &keys.start, end: Some(&keys.end), direction: Direction::Reverse },
            &mut |key, _| {
                level = RangeTombstone::decode_level(key);
                ControlFlow::Break(())
            },
        )?;
        Ok(level)
    }

    /// Returns the first tombstone of `level` from the storage key `bound` on, or in reverse the last one before it.
    fn find_tombstone(
        &mut self,
        level: u8,
        bound: &[u8],
        direction: Direction,
    ) -> Result<Option<RangeTombstone>, StateError> {
        let (first_key, end_key, mut tombstone) =
            (RangeTombstone::build_key(level, &[]), RangeTombstone::build_end_key(level), None);
        let (start, end) =
            if direction == Direction::Forward { (bound, &end_key[..]) } else { (&first_key[..], bound) };
        self.effects.tombstone_search_count += 1;
        self.scan_entries(KeyRange { start, end: Some(end), direction }, &mut |key, value| {
            tombstone = Some(RangeTombstone::decode(key, value));
            ControlFlow::Break(())
        })?;
        Ok(tombstone)
    }

    fn write_tombstone(&mut self, level: u8, start: &[u8], end: &[u8]) -> Result<(), StateError> {
        (self.rows.is_erasing, self.effects.starts_erasure) = (true, true);
        self.set_entry(&RangeTombstone::build_key(level, end), Some(start)).map(drop)
    }

    /// Returns the tombstone of `level` that contains `key`.
    fn find_covering_tombstone(&mut self, level: u8, key: &[u8]) -> Result<Option<RangeTombstone>, StateError> {
        let tombstone =
            self.find_tombstone(level, &RangeTombstone::build_search_key(level, key), Direction::Forward)?;
        Ok(tombstone.filter(|tombstone| tombstone.start <= key))
    }

    /// Returns whether a tombstone contains `key`.
    #[cold]
    pub(super) fn is_dead_key(&mut self, key: &[u8]) -> Result<bool, StateError> {
        for level in (0..=self.find_top_level()?).rev() {
            if self.find_covering_tombstone(level, key)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes `key` out of the tombstones that contain it. The caller must then replace its row.
    #[cold]
    pub(super) fn split_tombstone(&mut self, key: &[u8]) -> Result<(), HostError> {
        let mut has_split = false;
        for level in 0..=self.find_top_level()? {
            let Some(tombstone) = self.find_covering_tombstone(level, key)? else { continue };
            if std::mem::replace(&mut has_split, true) {
                self.further_split_bytes += 2 * (RESERVED_PREFIX.len() + key.len() + ENTRY_OVERHEAD_BYTES)
                    + tombstone.start.len()
                    + tombstone.end.len();
            }
            self.split_level(level, key, tombstone)?;
        }
        if self.further_split_bytes > MAX_FURTHER_SPLIT_BYTES {
            let message = format!(
                "writes among the rows of several unfinished range removals need over {MAX_FURTHER_SPLIT_BYTES} bytes of records; \
                 write fewer rows per transaction, or retry when the group has deleted those rows"
            );
            return Err(HostError::Trap(FailureReason::LimitExceeded, message));
        }
        Ok(())
    }

    fn split_level(
        &mut self,
        level: u8,
        key: &[u8],
        RangeTombstone { start, end }: RangeTombstone,
    ) -> Result<(), StateError> {
        self.write_tombstone(level, &join_key(key, &[0]), &end)?;
        // Writes in key order usually leave no dead row behind them.
        let range = KeyRange { start: &start, end: Some(key), direction: Direction::Forward };
        let mut has_row = start < key && self.log.iter_range(range).next().is_some();
        let mut find_row = |_: &[u8]| {
            has_row = true;
            ControlFlow::Break(())
        };
        self.rows.scan_values(range, &mut find_row, &mut |_, _| ControlFlow::Break(()))?;
        if has_row { self.write_tombstone(level, &start, key) } else { Ok(()) }
    }

    /// Visits the rows of `range` that are not dead, and no record of an erasure.
    #[cold]
    pub(super) fn scan_live_rows(&mut self, range: KeyRange, visit: &mut ScanVisitor) -> Result<(), HostError> {
        let level = self.find_top_level()?;
        self.scan_gaps(level, range, visit)
    }

    /// Visits the rows of `range` that are in no tombstone of `level` or below.
    fn scan_gaps(&mut self, level: u8, range: KeyRange, visit: &mut ScanVisitor) -> Result<(), HostError> {
        let (direction, mut flow) = (range.direction, ControlFlow::Continue(()));
        let [mut start, mut end] = [range.start, range.end.unwrap_or(&RESERVED_PREFIX)].map(Bytes::copy_from_slice);
        let build_bound = |key: &[u8]| match direction {
            Direction::Forward => RangeTombstone::build_search_key(level, key),
            Direction::Reverse => RangeTombstone::build_key(level, key),
        };
        let mut bound = build_bound(if direction == Direction::Forward { &start } else { &end });
        if direction == Direction::Reverse
            && let Some(tombstone) = self.find_tombstone(level, &bound, Direction::Forward)?
        {
            end = end.min(tombstone.start);
        }
        while start < end && flow.is_continue() {
            let tombstone = self.find_tombstone(level, &bound, direction)?;
            tombstone.iter().for_each(|tombstone| bound = build_bound(&tombstone.end));
            let (gap_start, gap_end) = (start.clone(), end.clone());
            let (gap_start, gap_end) = match (tombstone, direction) {
                (None, _) => (std::mem::replace(&mut start, gap_end.clone()), gap_end),
                (Some(tombstone), Direction::Forward) => {
                    start = tombstone.end;
                    (gap_start, gap_end.min(tombstone.start))
                }
                (Some(tombstone), Direction::Reverse) => {
                    end = tombstone.start;
                    (gap_start.max(tombstone.end), gap_end)
                }
            };
            let mut has_row = false;
            if gap_start < gap_end {
                let gap = KeyRange { start: &gap_start, end: Some(&gap_end), direction };
                let visit_row = &mut |key: &[u8], value: &[u8]| {
                    (has_row, flow) = (true, visit(key, value));
                    flow
                };
                match level {
                    0 => self.scan_entries(gap, visit_row)?,
                    _ => self.scan_gaps(level - 1, gap, visit_row)?,
                }
            }
            if start < end && flow.is_continue() {
                self.skipped_count += if has_row { ROW_TOMBSTONE_SKIP_COUNT } else { TOMBSTONE_SKIP_COUNT };
            }
            self.check_skipped_count()?;
            if u64::from(self.effects.tombstone_search_count) > self.max_search_count {
                return Err(HostError::Trap(FailureReason::OutOfFuel, String::new()));
            }
        }
        Ok(())
    }

    /// Deletes the rows from `start` to `end`, which is greater. Returns those that it has deleted at once.
    pub fn delete_range(&mut self, start: &[u8], end: Option<&[u8]>) -> Result<RowPage, HostError> {
        self.delete_range_with_limit(start, end, MAX_REWRITTEN_TOMBSTONE_COUNT)
    }

    /// Returns the lowest level in which at most `max_count` tombstones end between `start` and `end`, or else the last one.
    fn select_level(&mut self, (start, end): (&[u8], &[u8]), max_count: u64) -> Result<u8, StateError> {
        for level in 0..LEVEL_COUNT - 1 {
            let ([start, end], mut count) = ([start, end].map(|key| RangeTombstone::build_search_key(level, key)), 0);
            self.scan_entries(
                KeyRange { start: &start, end: Some(&end), direction: Direction::Forward },
                &mut |_, _| {
                    count += 1;
                    if count > max_count { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                },
            )?;
            if count <= max_count {
                return Ok(level);
            }
            self.skipped_count += count;
        }
        Ok(LEVEL_COUNT - 1)
    }

    pub(super) fn delete_range_with_limit(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        max_rewritten_count: u64,
    ) -> Result<RowPage, HostError> {
        let (mut page, range) = (RowPage::default(), KeyRange { start, end, direction: Direction::Forward });
        self.scan_values(range, u64::MAX, &mut |key, value| {
            page.visit_row(key, value, (EAGER_ROW_COUNT, EAGER_BYTES))
        })?;
        page.keys.iter().try_for_each(|key| self.set_entry(key, None).map(drop))?;
        let Some(start) = &page.next_key else { return Ok(page) };
        let [mut start, end] = [start, end.unwrap_or(&RESERVED_PREFIX)].map(Bytes::copy_from_slice);
        let level = self.select_level((&start, &end), max_rewritten_count)?;
        // Each tombstone in the range grows over the gap before it.
        while start < end {
            let other =
                self.find_tombstone(level, &RangeTombstone::build_search_key(level, &start), Direction::Forward)?;
            let next_start = other.filter(|other| other.start <= end).map_or_else(|| end.clone(), |other| other.end);
            self.write_tombstone(level, &start, &next_start)?;
            self.skipped_count += TOMBSTONE_SKIP_COUNT;
            self.check_skipped_count()?;
            start = next_start;
        }
        Ok(page)
    }

    /// Deletes the first dead rows and their tombstones until `budget_bytes` is 0. Returns whether a tombstone may remain.
    ///
    /// **Invariant:** it passes each of its own deletions at most once per level. No budget counts those, so a transaction calls it once.
    pub fn erase_dead_rows(&mut self, budget_bytes: &mut u64) -> Result<bool, StateError> {
        // A higher level lets scans pass the many tombstones below it at once, so it ends last.
        for level in 0..=self.find_top_level()? {
            let mut key = RangeTombstone::build_key(level, &[]);
            while *budget_bytes > 0
                && let Some(RangeTombstone { start, end }) = self.find_tombstone(level, &key, Direction::Forward)?
            {
                let limits = (budget_bytes.div_ceil(ENTRY_COST_BYTES) as usize, *budget_bytes as usize);
                let (mut page, range) =
                    (RowPage::default(), KeyRange { start: &start, end: Some(&end), direction: Direction::Forward });
                if start < end {
                    self.scan_entries(range, &mut |key, value| page.visit_row(key, value, limits))?;
                }
                page.keys.iter().try_for_each(|key| self.set_entry(key, None).map(drop))?;
                key = RangeTombstone::build_key(level, &end);
                self.set_entry(&key, page.next_key.as_deref())?;
                let cost_bytes = STEP_COST_BYTES + page.bytes as u64 + page.keys.len() as u64 * ENTRY_COST_BYTES;
                *budget_bytes = budget_bytes.saturating_sub(cost_bytes);
            }
        }
        Ok(*budget_bytes == 0)
    }

    pub fn read_purged_events(&mut self) -> Result<Option<PurgedEvents>, StateError> {
        let key = build_purge_key();
        self.get_entry(&key)?.map(|value| decode_record(&key, &value)).transpose()
    }

    /// Stores `events`, or deletes the record if the range is empty.
    pub fn write_purged_events(&mut self, events: PurgedEvents) -> Result<(), StateError> {
        let value = (!events.is_empty()).then(|| codec::encode(&events));
        self.set_entry(&build_purge_key(), value.as_deref()).map(drop)
    }

    /// Purges the events before `end_index`.
    pub fn purge_events(&mut self, end_index: EventIndex) -> Result<(), StateError> {
        let (earlier, previous_growth_bytes) = (self.read_purged_events()?.unwrap_or(0..0), self.effects.growth_bytes);
        self.write_purged_events(earlier.start..earlier.end.max(end_index))?;
        self.effects.purge_bytes += self.effects.growth_bytes - previous_growth_bytes;
        (self.rows.is_erasing, self.effects.starts_erasure) = (true, true);
        Ok(())
    }
}
