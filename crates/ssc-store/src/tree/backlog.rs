//! The work that jobs must finish before a block can name the next checkpoint. It is local, and affects no summary.

use super::StateTree;

/// The jobs of the next unsealed checkpoint, and the distance to the block that waits for them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CheckpointBacklog {
    /// An estimate of the bytes that flushes and merges have yet to process. It is 0 while none runs.
    pub pending_bytes: u64,
    /// The bytes that they have processed since the start.
    pub finished_bytes: u64,
    /// The writes until that block, as a fraction of those between two checkpoints.
    pub remaining_fraction: f64,
    /// The writes of the newest executing block, in the same unit.
    pub block_fraction: f64,
    /// The number of blocks that precede that block, whatever they write.
    pub min_block_count: u64,
}

impl StateTree {
    /// Measures the backlog after the newest finished block.
    pub fn measure_backlog(&self) -> CheckpointBacklog {
        let (finished_bytes, running_bytes) = self.job_scope.get_progress();
        let is_frozen = self.checkpointer.get_frozen_memtable().is_some();
        let pending_bytes = match self.checkpointer.estimate_job_bytes() {
            0 => 0,
            bytes if is_frozen => bytes.saturating_sub(running_bytes).max(1),
            bytes => bytes.saturating_sub(running_bytes) + self.limits.flush_bytes,
        };
        let (remaining_fraction, min_block_count) = self.schedule.measure_naming_distance(&self.limits, is_frozen);
        CheckpointBacklog {
            pending_bytes,
            finished_bytes,
            remaining_fraction,
            block_fraction: self.block_fraction,
            min_block_count,
        }
    }
}
