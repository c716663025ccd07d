//! The work that jobs must finish before a block can name the next checkpoint. It is local, and affects no summary.

use super::StateTree;
use super::plan::STEP_INTERVAL_MS;

/// Paced jobs work at the rate at which they would finish within this fraction of the remaining blocks.
const PACING_WINDOW_FRACTION: f64 = 0.5;
/// On a busy disk, the last syncs of a checkpoint take as long as writing this fraction of `flush_bytes`.
const SEAL_COST_DIVISOR: u64 = 4;

/// The jobs of the next unsealed checkpoint, and the distance to the block that waits for them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CheckpointBacklog {
    /// An estimate of the bytes that flushes and merges have yet to process. It is 0 while none runs, and while they
    /// are so far ahead that they pause.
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
        let backlog = self.measure_remaining_work();
        CheckpointBacklog { pending_bytes: if self.are_jobs_ahead { 0 } else { backlog.pending_bytes }, ..backlog }
    }

    /// Lets the jobs run at full speed until the next block, because other work queues behind them.
    pub fn skip_job_pauses(&self) {
        self.job_scope.get_pacing().skip_pauses();
    }

    /// Assigns the jobs their share of work for the block that has finished `interval_ms` after its parent.
    pub(super) fn pace_jobs(&mut self, interval_ms: u64) {
        let backlog = self.measure_remaining_work();
        let (deadline, job_bytes) = match self.checkpointer.get_frozen_memtable() {
            Some(_) => (self.schedule.get_next_work_time(), backlog.pending_bytes),
            // The backlog includes the next flush, which has not started.
            None => (
                Some(self.checkpointer.newest.manifest.review_time.add_ms(STEP_INTERVAL_MS)),
                backlog.pending_bytes.saturating_sub(self.schedule.get_flush_bytes(&self.limits) - 1),
            ),
        };
        let remaining_ms = deadline.map_or(u64::MAX, |time| time.get_ms_since(self.chain.time));
        let time_share = interval_ms as f64 / remaining_ms.max(1) as f64;
        let write_share = backlog.block_fraction / backlog.remaining_fraction.max(f64::MIN_POSITIVE);
        let share = time_share.max(write_share) / PACING_WINDOW_FRACTION;
        self.are_jobs_ahead = self.job_scope.get_pacing().assign_work(job_bytes, share.min(1.0));
    }

    fn measure_remaining_work(&self) -> CheckpointBacklog {
        let (finished_bytes, running_bytes) = self.job_scope.get_progress();
        let is_frozen = self.checkpointer.get_frozen_memtable().is_some();
        let flush_bytes = self.schedule.get_flush_bytes(&self.limits);
        let pending_bytes = match self.checkpointer.estimate_job_bytes() {
            0 => 0,
            bytes if is_frozen => bytes.saturating_sub(running_bytes) + flush_bytes.div_ceil(SEAL_COST_DIVISOR),
            bytes => bytes.saturating_sub(running_bytes) + flush_bytes,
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
