//! A merge of all levels, after which no table holds what was overwritten, deleted or expired at its start.

use ssc_types::Height;

use super::StateTree;

/// What a checkpoint that is taken after the open block does for a full merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FullMergeStep {
    /// Starts it.
    Start,
    /// Starts no other merge of the oldest level, so that its end shows.
    Continue,
}

impl StateTree {
    /// Applies `step` to the open block. All replicas must call it in the same blocks.
    pub fn set_full_merge_step(&mut self, step: FullMergeStep) {
        assert!(self.open_block.is_some(), "{step:?} is set outside a block");
        self.schedule.full_merge_step = Some(step);
    }

    /// Returns the height of the last checkpoint, and the size of the inputs that remain in the merge of its oldest level,
    /// or `None` while no header names it.
    pub fn measure_oldest_merge(&self) -> Option<(Height, u64)> {
        Some((self.chain.named_checkpoint.height, self.schedule.oldest_merge_bytes?))
    }

    /// Returns whether this replica has deleted all files that only checkpoints below `height` have.
    pub fn has_deleted_files_before(&self, height: Height) -> bool {
        self.checkpointer.has_deleted_files_before(height)
    }
}
