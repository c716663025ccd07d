//! Decides, from the log alone, at which heights checkpoints are taken and named.
//!
//! In a busy group the size of the writes decides. In an idle one block time does, for as long as there is space to
//! reclaim. The schedule uses the tables of a manifest only once a header names it, when every replica has them.
//!
//! Groups that share hosts and get the same load would all flush at once. So each group has a *phase*, which shortens
//! its first interval after a pause of the writes, and shifts the times of its timed checkpoints.

use ssc_types::{GroupId, Limits, Timestamp};

use super::plan::{NEVER, REVIEW_DELAY_MS, STEP_INTERVAL_MS, compute_min_garbage_bytes};
use super::write_buffer::WriteBuffer;
use crate::SizeScale;
use crate::checkpoint::{Forecast, Manifest};
use crate::table::{Geometry, compute_run_bytes};

/// A header names a checkpoint no sooner than this many executing blocks after it. Its jobs start only when its
/// block is committed, so this must exceed the number of uncommitted blocks.
pub(super) const MIN_NAMING_DELAY_BLOCKS: u64 = 8;

/// Overwrites do not grow the memtable, but take time to replay. They count at this fraction of their size.
const WRITTEN_BYTES_DIVISOR: u64 = 8;

/// A block can be small and still slow to replay. This much fuel counts like one byte of the log.
const FUEL_PER_LOG_BYTE: u64 = 128;

/// Block time flushes no memtable with fewer entries. The blocks that name a checkpoint write a few counters, which
/// must not cause the next checkpoint.
const MIN_REVIEWED_ENTRY_COUNT: usize = 8;

/// A phase is a fraction with this denominator.
const PHASE_COUNT: u64 = 1 << 16;
/// The golden ratio in that unit. Its multiples spread any number of consecutive groups evenly.
const PHASE_PER_GROUP: u64 = 40_503;
/// The writes have paused if a checkpoint is taken with less than this fraction of those that cause one.
const PAUSE_DIVISOR: u64 = 16;

/// Where the tree is in the end of its protocol version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Open,
    /// The open block takes the last checkpoint.
    Freezing,
    Frozen,
}

/// The progress since the last checkpoint was taken.
#[derive(Clone, Copy, Debug)]
pub(super) struct Schedule {
    /// No header has named that checkpoint yet.
    pub has_unnamed_checkpoint: bool,
    pub stage: Stage,
    /// If set, the next checkpoint is named after this time at the latest.
    pub max_naming_delay_ms: Option<u64>,
    /// That checkpoint is named, and has no merge in progress.
    pub has_finished_merges: bool,
    /// The block time from which that checkpoint is named regardless of the writes.
    naming_time: Timestamp,
    /// The block time from which the next checkpoint is taken regardless of the writes.
    checkpoint_time: Timestamp,
    /// The size of the tables of that checkpoint. It is an estimate until the checkpoint is named.
    table_bytes: u64,
    /// See [`Forecast::follows_pause`].
    follows_pause: bool,
    phase: u64,
    pub size_scale: SizeScale,
    /// Whether a block since that checkpoint has reported exhausted space.
    pub is_space_exhausted: bool,
    pub full_merge_step: Option<super::FullMergeStep>,
    /// Once that checkpoint is named, the size of the inputs of the merge of its oldest level.
    pub oldest_merge_bytes: Option<u64>,
    executing_block_count: u64,
    pub memtable_bytes: u64,
    pub log_bytes: u64,
    pub replay_fuel: u64,
    written_bytes: u64,
}

impl Schedule {
    /// Returns the schedule of the empty state.
    pub fn at_genesis() -> Self {
        Self {
            has_unnamed_checkpoint: false,
            oldest_merge_bytes: Some(0),
            follows_pause: true,
            ..Self::after_checkpoint(Forecast::default())
        }
    }

    /// Returns the schedule right after a checkpoint was taken.
    pub fn after_checkpoint(forecast: Forecast) -> Self {
        Self {
            has_unnamed_checkpoint: true,
            stage: Stage::Open,
            max_naming_delay_ms: None,
            has_finished_merges: false,
            naming_time: forecast.naming_time,
            checkpoint_time: NEVER,
            table_bytes: forecast.table_bytes,
            follows_pause: forecast.follows_pause,
            phase: 0,
            size_scale: forecast.size_scale,
            is_space_exhausted: false,
            full_merge_step: None,
            oldest_merge_bytes: None,
            executing_block_count: 0,
            log_bytes: 0,
            memtable_bytes: 0,
            replay_fuel: 0,
            written_bytes: 0,
        }
    }

    /// Records that the checkpoint with `forecast` was taken.
    pub fn start_interval(&mut self, forecast: Forecast) {
        let stage = if self.stage == Stage::Open { Stage::Open } else { Stage::Frozen };
        *self = Self { stage, ..Self::after_checkpoint(forecast) };
    }

    /// Returns whether the block that has named the last checkpoint is committed before the next one can be prepared.
    pub fn is_handover_due(&self) -> bool {
        self.stage == Stage::Frozen && self.executing_block_count > 2 * MIN_NAMING_DELAY_BLOCKS
    }

    /// Returns the forecast for a checkpoint that is taken at block time `time`.
    pub fn compute_forecast(&self, limits: &Limits, time: Timestamp) -> Forecast {
        let table_bytes = self.get_state_bytes();
        let flush_ms = REVIEW_DELAY_MS.saturating_mul(self.memtable_bytes) / self.get_flush_bytes(limits);
        let naming_time = time.add_ms(flush_ms.clamp(STEP_INTERVAL_MS, REVIEW_DELAY_MS));
        let naming_time = if can_hold_garbage(limits, table_bytes) { naming_time } else { NEVER };
        Forecast {
            naming_time: self
                .max_naming_delay_ms
                .map_or(naming_time, |delay_ms| naming_time.min(time.add_ms(delay_ms))),
            table_bytes,
            size_scale: self.size_scale,
            follows_pause: !self.has_reached_fraction(limits, PAUSE_DIVISOR),
        }
    }

    pub fn set_group(&mut self, group: GroupId) {
        self.phase = u64::from(group.0) * PHASE_PER_GROUP % PHASE_COUNT;
    }

    /// Returns the size of the memtable that causes the next checkpoint.
    pub fn get_flush_bytes(&self, limits: &Limits) -> u64 {
        self.adapt_limit(limits.flush_bytes)
    }

    fn adapt_limit(&self, limit_bytes: u64) -> u64 {
        let bytes = self.size_scale.scale_bytes(limit_bytes);
        bytes - u64::from(self.follows_pause) * (bytes / 4 * 3) * self.phase / PHASE_COUNT
    }

    /// Returns the time of the group's phase that is closest to [`REVIEW_DELAY_MS`] after `time`.
    fn compute_review_time(&self, time: Timestamp) -> Timestamp {
        let (earliest_time, phase_ms) = (time.add_ms(REVIEW_DELAY_MS / 2), REVIEW_DELAY_MS * self.phase / PHASE_COUNT);
        earliest_time.add_ms((REVIEW_DELAY_MS + phase_ms - earliest_time.0 % REVIEW_DELAY_MS) % REVIEW_DELAY_MS)
    }

    /// Returns the size of the tables and the memtables.
    pub fn get_state_bytes(&self) -> u64 {
        self.table_bytes + self.memtable_bytes
    }

    /// Returns the block time from which executing blocks are needed to take or name a checkpoint.
    pub fn get_next_work_time(&self) -> Option<Timestamp> {
        Some(if self.has_unnamed_checkpoint { self.naming_time } else { self.checkpoint_time })
            .filter(|time| *time != NEVER)
    }

    /// Returns the writes since the last checkpoint, as a fraction of those that cause the next one. It only paces blocks.
    pub fn compute_fraction(&self, limits: &Limits) -> f64 {
        self.list_progress(limits)
            .map(|(bytes, limit_bytes)| bytes as f64 / limit_bytes as f64)
            .into_iter()
            .fold(0.0, f64::max)
    }

    /// Returns the fraction and the least number of blocks until the last checkpoint is named if `is_frozen`, and
    /// otherwise until the next one is.
    pub fn measure_naming_distance(&self, limits: &Limits, is_frozen: bool) -> (f64, u64) {
        let fraction = self.compute_fraction(limits);
        if is_frozen {
            ((0.5 - fraction).max(0.0), MIN_NAMING_DELAY_BLOCKS.saturating_sub(self.executing_block_count))
        } else {
            ((1.0 - fraction).max(0.0) + 0.5, MIN_NAMING_DELAY_BLOCKS)
        }
    }

    /// Returns each size that causes a checkpoint, with its limit.
    fn list_progress(&self, limits: &Limits) -> [(u64, u64); 2] {
        [
            (self.memtable_bytes.max(self.written_bytes / WRITTEN_BYTES_DIVISOR), self.get_flush_bytes(limits)),
            (self.log_bytes.max(self.replay_fuel / FUEL_PER_LOG_BYTE), self.adapt_limit(limits.flush_log_bytes)),
        ]
    }

    fn has_reached_fraction(&self, limits: &Limits, divisor: u64) -> bool {
        self.list_progress(limits).iter().any(|(bytes, limit_bytes)| *bytes >= limit_bytes / divisor)
    }

    /// Returns whether the executing block after one with `time` names the last checkpoint: halfway to the next one.
    pub fn is_naming_due(&self, limits: &Limits, time: Timestamp) -> bool {
        self.has_unnamed_checkpoint
            && self.executing_block_count >= MIN_NAMING_DELAY_BLOCKS
            && (self.has_reached_fraction(limits, 2) || time >= self.naming_time)
    }

    /// Makes the next checkpoint due as soon as the last one can be named, as enough writes would.
    pub fn request_checkpoint(&mut self, limits: &Limits) {
        self.written_bytes = self.written_bytes.max(WRITTEN_BYTES_DIVISOR * self.get_flush_bytes(limits));
    }

    /// Records that the open block names the last checkpoint, which has `manifest`.
    pub fn name_checkpoint(&mut self, manifest: &Manifest) {
        self.has_unnamed_checkpoint = false;
        self.has_finished_merges = manifest.levels.iter().all(|level| level.merge.is_none());
        let oldest_merge = manifest.levels.last().and_then(|level| level.merge.as_ref());
        let input_bytes = oldest_merge.map(|merge| merge.inputs.iter().map(|run| compute_run_bytes(run)).sum());
        self.oldest_merge_bytes = Some(input_bytes.map_or(0, |bytes: u64| bytes.max(1)));
        self.table_bytes = manifest.compute_table_bytes();
        self.checkpoint_time = self.checkpoint_time.min(manifest.review_time);
    }

    /// Returns whether a checkpoint is taken after the executing block that has just finished at `time`.
    pub fn is_checkpoint_due(&self, limits: &Limits, time: Timestamp) -> bool {
        self.stage != Stage::Frozen
            && !self.has_unnamed_checkpoint
            && (self.has_reached_fraction(limits, 1) || time >= self.checkpoint_time)
    }

    /// Records that `block` has finished, and has left `buffers`.
    pub fn add_block(&mut self, limits: &Limits, block: super::BlockInfo, buffers: [&WriteBuffer; 2]) {
        self.executing_block_count += u64::from(!block.executes_nothing);
        self.log_bytes = self.log_bytes.saturating_add(block.log_bytes);
        self.written_bytes += buffers.iter().map(|buffer| buffer.written_bytes).sum::<u64>();
        self.memtable_bytes = buffers.iter().map(|buffer| buffer.memtable.get_size()).sum();
        let entry_count: usize = buffers.iter().map(|buffer| buffer.memtable.count_entries()).sum();
        if entry_count >= MIN_REVIEWED_ENTRY_COUNT && can_hold_garbage(limits, self.table_bytes) {
            self.checkpoint_time = self.checkpoint_time.min(self.compute_review_time(block.time));
        }
    }
}

/// Returns whether tables of `table_bytes` can hold enough garbage to start a merge.
fn can_hold_garbage(limits: &Limits, table_bytes: u64) -> bool {
    table_bytes >= compute_min_garbage_bytes(Geometry::new(limits))
}
