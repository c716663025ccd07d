//! The last checkpoint of a protocol version, and the first block of the next version on top of it.
//!
//! A *frozen* tree has taken its last checkpoint, and its blocks write nothing. One of them names that checkpoint as
//! usual. The *handover* follows once the checkpoint can be durable, and waits until it is.

use bytes::Bytes;
use ssc_types::Height;

use super::schedule::Stage;
use super::{BlockInfo, BlockSummary, StateTree};

/// A backup needs a checkpoint of the running version, so the first one is named after this time even in an idle group.
const FIRST_NAMING_DELAY_MS: u64 = 3000;

impl StateTree {
    /// Returns whether the open block takes the last checkpoint, after which no block may write. Otherwise the previous
    /// checkpoint is unnamed, and is named as soon as possible. All replicas must call it in the same blocks.
    pub fn try_freeze(&mut self) -> bool {
        self.request_checkpoint();
        if !self.schedule.has_unnamed_checkpoint {
            (self.schedule.stage, self.schedule.max_naming_delay_ms) = (Stage::Freezing, Some(0));
        }
        self.schedule.stage == Stage::Freezing
    }

    /// Sets whether the tree is frozen. Call it if the tree has opened at its last checkpoint, which does not record that.
    pub fn set_frozen(&mut self, is_frozen: bool) {
        self.schedule.stage = if is_frozen { Stage::Frozen } else { Stage::Open };
    }

    /// Returns whether the next executing block hands over. It waits until the last checkpoint is durable.
    pub fn is_handover_due(&self) -> bool {
        self.schedule.is_handover_due()
    }

    /// Makes the last checkpoint durable without further blocks, because a certificate of the handover names it. The
    /// block that takes it must be committed.
    pub fn publish_last_checkpoint(&mut self) {
        self.checkpointer.is_newest_certified = true;
        self.skip_job_pauses();
    }

    /// Begins the first block of a protocol version at `height`, on a tree that has just opened at the last checkpoint
    /// of the previous one. It takes a checkpoint.
    pub fn begin_upgrade(&mut self, height: Height) {
        assert!(height > self.chain.height, "the upgrade at {height} does not follow checkpoint {}", self.chain.height);
        (self.chain.height, self.chain.named_checkpoint) = (height - 1, self.checkpointer.newest.id);
        self.schedule.name_checkpoint(&self.checkpointer.newest.manifest);
        self.begin_block(BlockInfo { height, time: self.chain.time, log_bytes: 0, executes_nothing: false });
        self.request_checkpoint();
        self.schedule.max_naming_delay_ms = Some(FIRST_NAMING_DELAY_MS);
    }

    /// Finishes and commits the block of [`Self::begin_upgrade`].
    pub fn finish_upgrade(&mut self, build_annotation: impl FnOnce(BlockSummary) -> Bytes) {
        let annotation = build_annotation(self.finish_block());
        self.commit_block(self.chain.height, annotation.clone());
        self.open_annotation = Some(annotation);
    }
}
