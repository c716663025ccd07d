//! The compaction plan: derives the levels of each manifest from those of its predecessor.
//!
//! Two rules start merges. Runs of similar size are merged (tiering), which bounds the number of runs and rewrites an
//! entry about once per factor of 4 in state size. Garbage above a share of the live data starts a merge of the runs
//! that hold it, which bounds the space.
//!
//! A merge of any size advances by one bounded step per checkpoint, so the files that change between two
//! checkpoints are proportional to the writes between them, and a restart loses at most one step.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ssc_types::Timestamp;

use super::FullMergeStep;
use super::compaction::RunExtension;
use super::garbage::GarbageEstimate;
use crate::checkpoint::{Level, Merge};
use crate::table::{Geometry, Run, compute_run_bytes};

/// A block time that no block reaches.
pub(super) const NEVER: Timestamp = Timestamp(u64::MAX);
/// How long writes that may have left garbage wait for a checkpoint, and a busy group for the test whether it is idle.
pub(super) const REVIEW_DELAY_MS: u64 = 10_000;
/// The block time per table of the merges that do not wait for writes. With the default limits they write 13 MB/s.
pub(super) const STEP_INTERVAL_MS: u64 = 1250;

/// A merge writes this many bytes per flushed byte. Faster merges leave fewer runs, but change more files at once.
const MERGE_SPEED: u64 = 3;
/// An entry is large if it exceeds this many data blocks. Merges then run at half speed, unless garbage needs them.
const LARGE_ENTRY_BLOCK_COUNT: u64 = 4;
/// With a reduced [`super::SizeScale`], the disks have no space for a step of more tables than this.
const MAX_REDUCED_STEP_TABLE_COUNT: u64 = 4;
/// A run is merged with newer ones once they have this percentage of its size: three more of the same size.
const MERGE_THRESHOLD_PERCENT: u64 = 250;
/// A merge starts with a run that has at least this fraction of the size of its oldest run.
const MAX_SIZE_RATIO: u64 = 8;
/// The garbage, as a percentage of the live data, that starts a merge in a busy group and in an idle one.
const BUSY_GARBAGE_PERCENT: u64 = 25;
const IDLE_GARBAGE_PERCENT: u64 = 6;
/// In a busy group such a merge leaves out the newest runs, which would stay on the read path for long,
/// up to this fraction of the garbage.
const EXCLUDED_GARBAGE_DIVISOR: usize = 8;
/// A group is idle if it takes longer than this to write one table.
const IDLE_TABLE_INTERVAL_MS: u64 = 128_000;
/// A smaller flush holds only the counters that empty blocks write.
const MAX_EMPTY_FLUSH_BYTES: u64 = 512;
/// No merge starts over with more inputs than this, because each one is on the read path.
const MAX_RESTART_RUN_COUNT: usize = 32;

/// Returns the size below which garbage starts no merge, even in an idle group.
pub(super) fn compute_min_garbage_bytes(geometry: Geometry) -> u64 {
    geometry.table_bytes / 4
}

/// Returns an estimate of the bytes that a step of `step_bytes` processes in `level`, or 0 if that has no merge.
pub(super) fn estimate_step_input(level: &Level, step_bytes: u64) -> u64 {
    let mut lengths = level.merge.iter().flat_map(|merge| &merge.inputs).flatten().map(|table| table.get_length());
    lengths.try_fold(0, |sum, length| Some(sum + length).filter(|sum| *sum < step_bytes)).unwrap_or(step_bytes)
}

/// Returns `previous` after `flush` and `steps`, which has one element per merge of `previous`, in order.
pub(super) fn advance_levels(previous: &[Level], flush: &RunExtension, steps: &[RunExtension]) -> Vec<Level> {
    let mut levels = vec![Level { run: flush.tables.clone(), merge: None }];
    levels.extend_from_slice(previous);
    for (level, step) in levels.iter_mut().filter(|level| level.merge.is_some()).zip(steps) {
        level.run.extend_from_slice(&step.tables);
        level.merge = level.merge.take().zip(step.next_key.clone()).map(|(Merge { mut inputs, .. }, next_key)| {
            inputs.iter_mut().for_each(|run| run.retain(|table| table.last_key >= next_key));
            inputs.retain(|run| !run.is_empty());
            Merge { next_key, inputs }
        });
    }
    levels.retain(|level| level.merge.is_some() || !level.run.is_empty());
    levels
}

/// What the plan knows about a checkpoint beside its levels.
pub(super) struct Planner {
    pub geometry: Geometry,
    pub garbage: GarbageEstimate,
    /// See [`super::SizeScale::is_reduced`].
    pub is_size_reduced: bool,
    /// See [`super::StateTree::report_exhausted_space`].
    pub is_space_exhausted: bool,
    pub flushed_bytes: u64,
    pub flushed_entry_count: u64,
    pub previous_step_bytes: u64,
    /// The block time since the previous checkpoint.
    pub interval_ms: u64,
}

impl Planner {
    /// Returns the size of the next step of each merge. One large flush at most doubles it.
    pub fn compute_step_bytes(&self) -> u64 {
        let mut step_bytes = MERGE_SPEED * self.flushed_bytes;
        // With large entries a checkpoint has few blocks, so its writes must be even for their delays to be short.
        if self.flushed_bytes > self.flushed_entry_count * LARGE_ENTRY_BLOCK_COUNT * self.geometry.block_bytes as u64
            && self.garbage.get_total_bytes() < self.compute_garbage_threshold(false) / 2
        {
            step_bytes /= 2;
        }
        if self.is_size_reduced {
            step_bytes = step_bytes.min(MAX_REDUCED_STEP_TABLE_COUNT * self.geometry.table_bytes);
        }
        step_bytes.min(2 * self.previous_step_bytes).max(self.geometry.table_bytes)
    }

    /// Adds the merges that are due to `levels`.
    pub fn start_merges(&self, levels: &mut Vec<Level>, full_merge_step: Option<FullMergeStep>) {
        let mut garbage_merge = match full_merge_step {
            None => self.select_garbage_merge(levels),
            Some(FullMergeStep::Start) => Some(0..levels.len()).filter(|range| !range.is_empty()),
            Some(FullMergeStep::Continue) => self.select_garbage_merge(levels).filter(|range| range.end < levels.len()),
        };
        let excluded_count = usize::from(full_merge_step.is_some());
        while let Some(range) = garbage_merge
            .take()
            .or_else(|| select_tiering_merge(&levels[..levels.len().saturating_sub(excluded_count)]))
        {
            let inputs = levels.drain(range.clone()).flat_map(split_into_runs).collect();
            levels
                .insert(range.start, Level { run: Run::new(), merge: Some(Merge { next_key: Bytes::new(), inputs }) });
        }
    }

    /// Returns the block time at which the successor of a checkpoint at `time` with `levels` is due without any write.
    pub fn compute_review_time(&self, levels: &[Level], time: Timestamp) -> Timestamp {
        let step_bytes = self.compute_step_bytes();
        let work_bytes: u64 = levels.iter().map(|level| estimate_step_input(level, step_bytes)).sum();
        let missing_bytes = self.compute_garbage_threshold(true).saturating_sub(self.garbage.get_total_bytes());
        if work_bytes > 0 && (self.is_idle() || (missing_bytes == 0 && is_oldest_merging(levels))) {
            return time.add_ms(STEP_INTERVAL_MS * work_bytes / self.geometry.table_bytes);
        }
        let earliest_time = time.add_ms(REVIEW_DELAY_MS);
        if work_bytes > 0 || missing_bytes == 0 {
            return earliest_time;
        }
        let expiry = self.garbage.expiries.get(((missing_bytes - 1) / self.garbage.sample_bytes) as usize);
        expiry.map_or(NEVER, |expiry| earliest_time.max(expiry.add_ms(1)))
    }

    fn is_idle(&self) -> bool {
        self.flushed_bytes * IDLE_TABLE_INTERVAL_MS / self.geometry.table_bytes < self.interval_ms
    }

    fn compute_garbage_threshold(&self, is_idle: bool) -> u64 {
        if is_idle {
            compute_min_garbage_bytes(self.geometry).max(self.garbage.live_bytes * IDLE_GARBAGE_PERCENT / 100)
        } else {
            (2 * self.geometry.table_bytes).max(self.garbage.live_bytes * BUSY_GARBAGE_PERCENT / 100)
        }
    }

    /// Returns the levels whose merge removes most of the garbage, if that is due. Some of them may be merging.
    fn select_garbage_merge(&self, levels: &[Level]) -> Option<Range<usize>> {
        let mut ranges = self.garbage.level_ranges.clone();
        ranges.sort_unstable_by_key(|range| range.end);
        let end = ranges.get(ranges.len() / 2)?.end;
        ranges.retain(|range| range.end <= end);
        ranges.sort_unstable_by_key(|range| range.start);
        let range =
            if self.is_idle() { 0..levels.len() } else { ranges[ranges.len() / EXCLUDED_GARBAGE_DIVISOR].start..end };

        let merging = Vec::from_iter(levels[range.clone()].iter().filter(|level| level.merge.is_some()));
        if !merging.is_empty()
            && levels[range.clone()].iter().flat_map(Level::iter_runs).count() > MAX_RESTART_RUN_COUNT
        {
            return None;
        }
        // Merges in progress start over. Overwrites add garbage at `1 / MERGE_SPEED` of their output, so in a busy group
        // only deletions justify that.
        let repeated_bytes: u64 = merging.iter().map(|level| compute_run_bytes(&level.run)).sum();
        let restart_bytes = if self.is_idle() { repeated_bytes } else { 2 * repeated_bytes } / MERGE_SPEED;
        // While the oldest run is rewritten anyway, less garbage is worth including, and any once the writes have ended.
        let threshold_bytes = match range.end == levels.len() && is_oldest_merging(levels) {
            true if self.flushed_bytes < MAX_EMPTY_FLUSH_BYTES => compute_min_garbage_bytes(self.geometry),
            restarts_oldest => {
                self.compute_garbage_threshold(self.is_idle() || self.is_space_exhausted || restarts_oldest)
            }
        };
        (self.garbage.get_unplanned_bytes() >= threshold_bytes + restart_bytes).then_some(range)
    }
}

fn is_oldest_merging(levels: &[Level]) -> bool {
    levels.last().is_some_and(|level| level.merge.is_some())
}

/// Returns runs, newest first, that hold the entries of `level` and no obsolete input of its merge.
fn split_into_runs(level: Level) -> impl Iterator<Item = Run> {
    let inputs = level.merge.into_iter().flat_map(|Merge { next_key, mut inputs }| {
        for table in inputs.iter_mut().filter_map(|run| run.first_mut()).filter(|table| table.first_key < next_key) {
            Arc::make_mut(table).first_key = next_key.clone();
        }
        inputs
    });
    inputs.chain([level.run]).filter(|run| !run.is_empty())
}

/// Returns the oldest range of adjacent idle levels of similar size.
fn select_tiering_merge(levels: &[Level]) -> Option<Range<usize>> {
    let sizes: Vec<u64> = levels.iter().map(|level| compute_run_bytes(&level.run)).collect();
    (0..levels.len()).rev().filter(|oldest| levels[*oldest].merge.is_none()).find_map(|oldest| {
        let first_idle = levels[..oldest].iter().rposition(|level| level.merge.is_some()).map_or(0, |index| index + 1);
        let newest = (first_idle..oldest).find(|index| sizes[*index] * MAX_SIZE_RATIO >= sizes[oldest])?;
        let newer_bytes: u64 = sizes[newest..oldest].iter().sum();
        (100 * newer_bytes >= MERGE_THRESHOLD_PERCENT * sizes[oldest]).then_some(newest..oldest + 1)
    })
}
