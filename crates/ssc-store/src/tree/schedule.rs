//! Decides, from the log alone, at which heights checkpoints are taken and named.

use ssc_types::Limits;

/// A header names a checkpoint no sooner than this many executing blocks after it. Its jobs start only when its
/// block is committed, so this must exceed the number of uncommitted blocks.
const MIN_NAMING_DELAY_BLOCKS: u64 = 8;

/// Overwrites do not grow the memtable, but take time to replay. They count at this fraction of their size.
const WRITTEN_BYTES_DIVISOR: u64 = 8;

/// A block can be small and still slow to replay. This much fuel counts like one byte of the log.
const FUEL_PER_LOG_BYTE: u64 = 128;

/// The progress since the last checkpoint was taken.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Schedule {
    /// No header has named that checkpoint yet.
    pub has_unnamed_checkpoint: bool,
    pub executing_block_count: u64,
    pub log_bytes: u64,
    pub replay_fuel: u64,
    pub written_bytes: u64,
    pub memtable_bytes: u64,
}

impl Schedule {
    /// Returns the schedule right after a checkpoint was taken.
    pub fn after_checkpoint() -> Self {
        Self { has_unnamed_checkpoint: true, ..Self::default() }
    }

    fn has_reached_fraction(&self, limits: &Limits, divisor: u64) -> bool {
        self.memtable_bytes.max(self.written_bytes / WRITTEN_BYTES_DIVISOR) >= limits.flush_bytes / divisor
            || self.log_bytes.max(self.replay_fuel / FUEL_PER_LOG_BYTE) >= limits.flush_log_bytes / divisor
    }

    /// Returns whether the next executing block names the last checkpoint: halfway to the next one.
    pub fn is_naming_due(&self, limits: &Limits) -> bool {
        self.has_unnamed_checkpoint
            && self.executing_block_count >= MIN_NAMING_DELAY_BLOCKS
            && self.has_reached_fraction(limits, 2)
    }

    /// Returns whether a checkpoint is taken after the executing block that has just finished.
    pub fn is_checkpoint_due(&self, limits: &Limits) -> bool {
        !self.has_unnamed_checkpoint && self.has_reached_fraction(limits, 1)
    }

    pub fn add_block(&mut self, log_bytes: u64, memtable_bytes: u64) {
        self.log_bytes = self.log_bytes.saturating_add(log_bytes);
        self.memtable_bytes = memtable_bytes;
    }
}
