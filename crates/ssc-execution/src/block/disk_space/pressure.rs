//! Paces the writes that are never refused: small overwrites, and the tombstones of deletions.
//!
//! Each checkpoint advances the merges by one bounded step. So the tasks of a block have a budget that keeps flushes at their
//! planned size. What the last task writes beyond it becomes a *debt*, and after the reserve all writes do. The blocks that repay
//! it take checkpoints, so the merges process a multiple of what was written.
//!
//! **Invariant:** while the files have space, only the *debtors* wait for a whole debt. They are the services whose tasks write much.
//! The tasks of the others write less than a block repays, and each service exceeds that at most once before it is a debtor.
//!
//! **Invariant:** a debt does not stop the *stages*, which are all paced work outside tasks, such as erasures and the copies of moves.
//! They get half of what the tasks leave of each repayment: all take a step in the same block, and wait until that half has
//! covered it. The other half reduces the debt.
//!
//! **Invariant:** from one step to the next, the services with dead entries together grow by no more than in the block of the
//! step, or by [`MAX_ERASING_GROWTH_BYTES`] and one task. Then they wait for the next step, so the erasure keeps up as without a
//! debt. Live rows count too, since one task can remove any number of them. A removal or an overwrite adds nothing that has to be
//! erased, and the ring of events bounds the purged ones. A service does not wait while a scrub or its move drains its dead entries.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{Limits, ServiceName, StateError, StateWrite};

use super::{DiskLevel, DiskState};
use crate::block::context::BlockContext;
use crate::lifecycle::reclaim::STAGE_BUDGET_BYTES;
use crate::moves::is_next_member;
use crate::resources::cost::{ENTRY_COST_BYTES, ENTRY_OVERHEAD_BYTES};
use crate::resources::scrub::ScrubStep;
use crate::state::keys::{Table, decode_record, scan_records};

/// A flush may exceed `flush_bytes` up to this fraction of the free space. Each of several merges writes a multiple of it.
const FLUSH_SPACE_DIVISOR: u64 = 64;
/// On any disk, no task starts while the memtable has this size, or twice `flush_bytes` if that is more. It bounds the memory.
const MAX_UNFLUSHED_BYTES: u64 = 64 << 20;
/// Handoffs wait at this multiple of the size of the memtable at which tasks wait.
const HANDOFF_MEMORY_FACTOR: u64 = 4;
/// A block repays this fraction of its budget, before and after the reserve has run out.
const REPAYMENT_DIVISORS: [u64; 2] = [3, 8];
/// A block that repays has a budget of this fraction of its repayment, and a task that writes the second one makes a debtor.
const REPAYING_BUDGET_DIVISOR: u64 = 4;
const DEBTOR_TASK_DIVISOR: u64 = 2;
/// The stages get this fraction of what the tasks leave of a repayment.
const STAGE_SHARE_DIVISOR: u64 = 2;
/// A quarter of the storage that one step erases if all rows have the minimum size.
const MAX_ERASING_GROWTH_BYTES: u64 = STAGE_BUDGET_BYTES / ENTRY_COST_BYTES * ENTRY_OVERHEAD_BYTES as u64 / 4;

/// The record in [`Table::StageDebt`], which exists only between two steps of the stages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageDebt {
    bytes: u64,
    /// The net growth of the services with dead entries since the last step.
    erasing_growth_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskPressure {
    /// The lowest size of the files since they have exceeded [`DiskLevel::Files`].
    pub lowest_file_bytes: Option<u64>,
    debt_bytes: u64,
    /// Whether the open block repays the debt.
    is_repaying: bool,
}

pub(super) fn load_debtors(tree: &StateTree) -> Result<BTreeSet<ServiceName>, StateError> {
    let mut debtors = BTreeSet::new();
    scan_records(tree, &Table::WriteDebtor.build_key(&[]), &Table::WriteDebtor.get_end_key(), |key, value| {
        debtors.insert(decode_record(key, value)?);
        Ok(true)
    })?;
    Ok(debtors)
}

impl DiskState {
    /// Returns whether the open block is between two steps of the stages.
    fn has_waiting_stages(&self) -> bool {
        self.pressure.is_repaying && self.stage_debt.bytes > 0
    }

    /// Records that a transaction has changed the rows of a service with dead entries by `growth_bytes`.
    pub fn record_erasing_growth(&mut self, growth_bytes: i64) {
        let total_bytes = &mut self.stage_debt.erasing_growth_bytes;
        *total_bytes = total_bytes.saturating_add_signed(growth_bytes);
    }

    /// Records that a task of `service` has written `written_bytes`, in a block with `budget_bytes` for all tasks.
    #[inline]
    pub fn record_task_writes(
        &mut self,
        tree: &mut StateTree,
        service: &ServiceName,
        written_bytes: u64,
        budget_bytes: u64,
    ) {
        self.task_bytes += written_bytes;
        if written_bytes <= self.repayment_bytes / DEBTOR_TASK_DIVISOR {
            if !self.debtors.is_empty() && self.debtors.remove(service) {
                tree.delete(&Table::WriteDebtor.build_name_key(service));
            }
        } else if written_bytes > budget_bytes && self.debtors.insert(service.clone()) {
            tree.put_record(&Table::WriteDebtor.build_name_key(service), service, false);
        }
    }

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

    /// Charges the stages for their step in the open block, and credits their share. It must follow all other writes.
    pub(super) fn update_stage_debt(&mut self, tree: &mut StateTree) {
        let previous_bytes = self.stage_debt.bytes;
        let mut debt_bytes = previous_bytes;
        if debt_bytes == 0 {
            let block_bytes = self.counted_bytes.max(self.pressure.debt_bytes - self.start_debt_bytes);
            debt_bytes = block_bytes.saturating_sub(self.task_bytes);
        }
        // Only a task that makes a debtor exceeds this.
        let max_task_bytes =
            self.repayment_bytes / REPAYING_BUDGET_DIVISOR + self.repayment_bytes / DEBTOR_TASK_DIVISOR;
        let share_bytes = (self.repayment_bytes - self.task_bytes.min(max_task_bytes)).div_ceil(STAGE_SHARE_DIVISOR);
        if self.pressure.is_repaying && debt_bytes > share_bytes {
            self.stage_debt.bytes = debt_bytes - share_bytes;
            tree.put_record(&Table::StageDebt.build_key(&[]), &self.stage_debt, false);
        } else {
            self.stage_debt = StageDebt::default();
            if previous_bytes > 0 {
                tree.delete(&Table::StageDebt.build_key(&[]));
            }
        }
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
        let disk = &mut self.state.disk;
        let flush_bytes = disk.compute_flush_bytes(self.limits);
        let divisor =
            StateTree::MIN_CHECKPOINT_INTERVAL_BLOCKS * REPAYMENT_DIVISORS[usize::from(disk.exhaustion.is_some())];
        disk.repayment_bytes = flush_bytes.div_ceil(divisor);
        // Without a merge, waiting frees no space.
        if !self.tree.has_finished_merges() {
            pressure.debt_bytes = previous.debt_bytes.saturating_sub(disk.repayment_bytes);
            pressure.is_repaying = pressure.debt_bytes > flush_bytes;
        }
        (disk.start_debt_bytes, disk.task_bytes) = (pressure.debt_bytes, 0);
        if previous.debt_bytes == 0 {
            for service in std::mem::take(&mut disk.debtors) {
                self.tree.delete(&Table::WriteDebtor.build_name_key(&service));
            }
        }
        if pressure.is_repaying {
            self.tree.request_checkpoint();
        }
        self.state.disk.set_pressure(self.tree, pressure);
    }

    /// Returns whether the tasks of `name` wait for the repayment of the debt, or for the next step of its erasure.
    #[inline]
    pub fn is_waiting_for_repayment(&mut self, name: &ServiceName) -> Result<bool, StateError> {
        let disk = &self.state.disk;
        if disk.pressure.is_repaying && disk.debtors.contains(name) {
            return Ok(true);
        }
        Ok(disk.has_waiting_stages()
            && disk.stage_debt.erasing_growth_bytes >= MAX_ERASING_GROWTH_BYTES
            && !matches!(self.state.scrub.get_step(), Some(ScrubStep::DeadEntries { .. }))
            && !is_next_member(self, name)
            && self.state.services.find_service(self.tree, name)?.is_some_and(|service| service.is_erasing))
    }

    /// Returns what a phase of the open block may write without a debt. It is 0 only while a checkpoint is due.
    pub fn compute_write_budget_bytes(&self) -> u64 {
        let disk = &self.state.disk;
        if disk.pressure.is_repaying || self.is_memtable_full() { 0 } else { disk.compute_block_bytes(self.limits) }
    }

    /// Returns the size of the writes after which a stage of the open block ends. It is 0 for all stages or for none.
    pub fn compute_stage_budget_bytes(&self) -> u64 {
        let disk = &self.state.disk;
        let is_waiting = disk.has_waiting_stages();
        if is_waiting || self.compute_task_budget_bytes() == 0 { 0 } else { disk.compute_block_bytes(self.limits) }
    }

    /// Returns the size of the writes after which the open block starts no further task.
    pub fn compute_task_budget_bytes(&self) -> u64 {
        let disk = &self.state.disk;
        if disk.pressure.is_repaying && !self.is_memtable_full() && self.has_disk_space(DiskLevel::Files, 0) {
            return disk.repayment_bytes / REPAYING_BUDGET_DIVISOR;
        }
        self.compute_write_budget_bytes()
    }

    fn is_memtable_full(&self) -> bool {
        self.tree.get_unflushed_bytes() >= self.state.disk.compute_max_unflushed_bytes(self.limits)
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
