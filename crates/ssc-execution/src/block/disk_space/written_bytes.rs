//! Counts what a block writes.
//!
//! **Invariant:** a block counts at least the bytes that it puts into the state tree. Work announces the writes that it must check
//! in advance, or that reach the tree only at the end of the block. The tree measures all writes, and what exceeds the announced
//! ones is added after each task and after the block. So a write that nothing announces is [paced](super::pressure) too.

use ssc_store::StateTree;
use ssc_types::Limits;

use super::DiskState;
use crate::block::context::BlockContext;

/// An upper bound of the records of the write debt, which are the last writes of a block.
const PRESSURE_RECORD_BYTES: u64 = 256;

/// The counted and the measured bytes of the open block at the start of a task.
#[derive(Clone, Copy)]
pub struct WriteMark {
    counted_bytes: u64,
    measured_bytes: u64,
}

impl DiskState {
    /// Counts `bytes` that the open block writes.
    pub fn add_written_bytes(&mut self, bytes: u64) {
        self.file_bytes += bytes;
        self.counted_bytes += bytes;
    }

    /// Returns what the open block has counted.
    pub fn get_counted_bytes(&self) -> u64 {
        self.counted_bytes
    }

    /// Counts the remaining writes of the open block in `tree`, which has no further one.
    pub fn finish_block(&mut self, tree: &mut StateTree, limits: &Limits) {
        let uncounted_bytes = tree.measure_written_bytes().saturating_sub(self.counted_bytes);
        self.add_written_bytes(uncounted_bytes + PRESSURE_RECORD_BYTES);
        // A block that runs no task has such writes too. So one budget of them is exempt also after the reserve.
        self.add_debt(tree, uncounted_bytes.saturating_sub(self.compute_block_bytes(limits)));
        self.update_stage_debt(tree);
    }
}

impl BlockContext<'_> {
    #[inline]
    pub fn mark_writes(&mut self) -> WriteMark {
        WriteMark { counted_bytes: self.state.disk.counted_bytes, measured_bytes: self.tree.get_direct_bytes() }
    }

    /// Counts the writes since `start` that nothing has announced, and returns the size of all. Each write to the storage of a
    /// service is announced.
    #[inline]
    pub fn count_writes(&mut self, start: WriteMark) -> u64 {
        let end = self.mark_writes();
        let announced_bytes = end.counted_bytes - start.counted_bytes;
        self.state.disk.add_written_bytes((end.measured_bytes - start.measured_bytes).saturating_sub(announced_bytes));
        self.state.disk.counted_bytes - start.counted_bytes
    }
}
