//! Paces the writes that are never refused: small overwrites, and the tombstones of deletions.
//!
//! Each checkpoint advances the merges by one bounded step. So the tasks of a block have a budget that keeps flushes at their
//! planned size. What the last task writes beyond it becomes a *debt*, and after the reserve all writes do. No task runs until
//! enough blocks have repaid it, and those blocks take checkpoints, so the merges process a multiple of what was written.

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{Limits, StateWrite};

use super::{DiskLevel, DiskState};
use crate::block::context::BlockContext;
use crate::state::keys::Table;

/// A flush may exceed `flush_bytes` up to this fraction of the free space. Each of several merges writes a multiple of it.
const FLUSH_SPACE_DIVISOR: u64 = 64;
/// On any disk, no task starts while the memtable has this size, or twice `flush_bytes` if that is more. It bounds the memory.
const MAX_UNFLUSHED_BYTES: u64 = 64 << 20;
/// Handoffs wait at this multiple of the size of the memtable at which tasks wait.
const HANDOFF_MEMORY_FACTOR: u64 = 4;
/// A block repays this fraction of its budget, before and after the reserve has run out.
const REPAYMENT_DIVISORS: [u64; 2] = [3, 8];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskPressure {
    /// The lowest size of the files since they have exceeded [`DiskLevel::Files`].
    pub lowest_file_bytes: Option<u64>,
    debt_bytes: u64,
    /// Whether the open block runs no task, because it repays the debt.
    is_repaying: bool,
}

impl DiskState {
    fn set_pressure(&mut self, tree: &mut StateTree, pressure: DiskPressure) {
        let key = Table::DiskPressure.build_key(&[]);
        match std::mem::replace(&mut self.pressure, pressure) {
            previous if previous == pressure => {}
            _ if pressure == DiskPressure::default() => tree.delete(&key),
            _ => tree.put_record(&key, &pressure, false),
        }
    }

    pub(super) fn add_debt(&mut self, tree: &mut StateTree, bytes: u64) {
        self.set_pressure(tree, DiskPressure { debt_bytes: self.pressure.debt_bytes + bytes, ..self.pressure });
    }

    /// Returns the planned size of a flush.
    fn compute_flush_bytes(&self, limits: &Limits) -> u64 {
        let free_bytes = self.capacity_bytes.saturating_sub(self.compute_required_bytes(limits, DiskLevel::Files, 0));
        self.size_scale.scale_bytes(limits.flush_bytes).max(free_bytes / FLUSH_SPACE_DIVISOR)
    }

    /// Returns the size of the memtable at which no task starts.
    fn compute_max_unflushed_bytes(&self, limits: &Limits) -> u64 {
        (2 * self.compute_flush_bytes(limits)).min(MAX_UNFLUSHED_BYTES.max(2 * limits.flush_bytes))
    }

    /// Returns the part of one block in a flush.
    pub(super) fn compute_block_bytes(&self, limits: &Limits) -> u64 {
        self.compute_flush_bytes(limits).div_ceil(StateTree::MIN_CHECKPOINT_INTERVAL_BLOCKS)
    }
}

impl BlockContext<'_> {
    /// Must precede the writes of a block.
    pub(super) fn update_disk_pressure(&mut self) {
        let (previous, file_bytes) = (self.state.disk.pressure, self.state.disk.file_bytes);
        let mut pressure = DiskPressure::default();
        if !self.has_disk_space(DiskLevel::Files, 0) {
            pressure.lowest_file_bytes = Some(file_bytes.min(previous.lowest_file_bytes.unwrap_or(u64::MAX)));
            self.tree.report_exhausted_space();
        }
        // Without a merge, waiting frees no space.
        if !self.tree.has_finished_merges() {
            let flush_bytes = self.state.disk.compute_flush_bytes(self.limits);
            let divisor = StateTree::MIN_CHECKPOINT_INTERVAL_BLOCKS
                * REPAYMENT_DIVISORS[usize::from(self.state.disk.exhaustion.is_some())];
            pressure.debt_bytes = previous.debt_bytes.saturating_sub(flush_bytes.div_ceil(divisor));
            pressure.is_repaying = pressure.debt_bytes > flush_bytes;
        }
        if pressure.is_repaying {
            self.tree.request_checkpoint();
        }
        self.state.disk.set_pressure(self.tree, pressure);
    }

    /// Returns the size of the writes after which the open block starts no further task. It is 0 only while a checkpoint is due.
    pub fn compute_write_budget_bytes(&self) -> u64 {
        let disk = &self.state.disk;
        if disk.pressure.is_repaying || self.tree.get_unflushed_bytes() >= disk.compute_max_unflushed_bytes(self.limits)
        {
            return 0;
        }
        disk.compute_block_bytes(self.limits)
    }

    /// Returns whether the memtable has space for a large handoff. Tasks stop far below this bound, so only other handoffs reach it.
    pub fn has_handoff_memory(&mut self) -> bool {
        let task_bytes = self.state.disk.compute_max_unflushed_bytes(self.limits).max(2 * self.limits.flush_bytes);
        self.tree.get_unflushed_bytes() + self.tree.measure_written_bytes() < HANDOFF_MEMORY_FACTOR * task_bytes
    }

    /// Accounts for `written_bytes` of work that had `budget_bytes`.
    pub fn add_write_debt(&mut self, written_bytes: u64, budget_bytes: u64) {
        let exempt_bytes = if self.has_disk_space(DiskLevel::Reserve, 0) { budget_bytes } else { 0 };
        self.state.disk.add_debt(self.tree, written_bytes.saturating_sub(exempt_bytes));
    }
}
