//! The disk space of the state, as all replicas compute it.

use ssc_types::GroupId;

use super::retention::LEASED_TABLE_DIVISOR;
use super::schedule::MIN_NAMING_DELAY_BLOCKS;
use super::{SizeScale, StateTree};

/// The output of merge steps whose inputs are not deleted yet, in units of `flush_bytes`, and as a fraction of the state.
/// The fraction covers the further merges that run at the same time in a larger state.
const STEP_FLUSH_COUNT: u64 = 10;
const STEP_STATE_DIVISOR: u64 = 16;
/// Two flushes, and the default of [`super::TreeSettings::lease_bytes`], in units of `flush_bytes`.
const FIXED_FLUSH_COUNT: u64 = 8;

/// Returns an estimate of the space that flushes, merges and leases take at their peak, beside tables and memtables of
/// `file_bytes`. `flush_bytes` is the limit after its [`super::SizeScale`].
pub fn estimate_headroom_bytes(flush_bytes: u64, file_bytes: u64) -> u64 {
    let step_bytes = file_bytes.min(STEP_FLUSH_COUNT * flush_bytes) + file_bytes / STEP_STATE_DIVISOR;
    step_bytes + file_bytes / LEASED_TABLE_DIVISOR + FIXED_FLUSH_COUNT * flush_bytes
}

impl StateTree {
    /// The least number of executing blocks from one checkpoint to the next.
    pub const MIN_CHECKPOINT_INTERVAL_BLOCKS: u64 = MIN_NAMING_DELAY_BLOCKS + 1;

    /// Returns the size of the tables, garbage included, and of the writes that are not in tables yet, after the newest
    /// finished block. It depends on the executed blocks alone.
    pub fn get_file_bytes(&self) -> u64 {
        self.schedule.get_state_bytes()
    }

    /// Returns the part of [`Self::get_file_bytes`] that was written after the last checkpoint.
    pub fn get_unflushed_bytes(&self) -> u64 {
        self.schedule.memtable_bytes
    }

    /// Returns the size of all writes of the newest block, repeated ones included. It applies the submitted write sets.
    pub fn measure_written_bytes(&mut self) -> u64 {
        self.get_direct_bytes() + self.write_applier.lock_buffer().written_bytes
    }

    /// Returns the part of [`Self::measure_written_bytes`] whose keys cannot be in a write set.
    #[inline]
    pub fn get_direct_bytes(&mut self) -> u64 {
        self.write_buffer.get_mut().written_bytes
    }

    /// Returns whether the last checkpoint is named, and has no merge in progress.
    pub fn has_finished_merges(&self) -> bool {
        self.schedule.has_finished_merges
    }

    /// Makes the merges advance without further writes. All replicas must call it in the same blocks.
    pub fn request_checkpoint(&mut self) {
        assert!(self.open_block.is_some(), "a checkpoint is requested outside a block");
        self.schedule.request_checkpoint(&self.limits);
    }

    /// Makes the next checkpoint merge as little garbage as in an idle group. All replicas must call it in the same blocks.
    pub fn report_exhausted_space(&mut self) {
        assert!(self.open_block.is_some(), "exhausted space is reported outside a block");
        self.schedule.is_space_exhausted = true;
    }

    /// Adapts the checkpoints to disks of `capacity_bytes`, and shifts them against those of other groups. All replicas must
    /// call it with the same arguments in every block that executes. Returns the factor that applies to their sizes.
    pub fn adapt_checkpoints(&mut self, group: GroupId, capacity_bytes: u64) -> SizeScale {
        assert!(self.open_block.is_some(), "a capacity of {capacity_bytes} bytes is set outside a block");
        self.schedule.set_group(group);
        self.schedule.size_scale = SizeScale::from_capacity(&self.limits, capacity_bytes);
        self.schedule.size_scale
    }
}
