//! The state of a member that loses its disk between a restore or a migration and the first certificate of its group.
//!
//! No certificate names that checkpoint, and the group may need this member to make one. So the member fetches the
//! checkpoint that f + 1 members name, of which one is honest. With fewer survivors, it needs the operators, who trust those.

use ssc_types::{CheckpointId, MemberIndex};

use super::Replica;
use crate::dissemination::message::PeerMessage;

impl Replica {
    /// Tells the newly connected `member` the checkpoint from which this replica starts, if no certificate follows it.
    pub(super) fn send_start_checkpoint(&mut self, member: MemberIndex) {
        let Some(pipeline) = self.state.get_pipeline() else { return };
        let header = pipeline.get_applied_header();
        if header.is_migration() && header.height == self.consensus.get_certified_height() {
            let checkpoint = pipeline.executor.get_background_status().checkpoint;
            self.outbox.send_member(member, &PeerMessage::StartCheckpoint(checkpoint));
        }
    }

    /// Returns whether `member` starts from a block that this replica lacks, so that its lock cannot be verified yet.
    pub(super) fn lacks_start_block(&self, member: MemberIndex) -> bool {
        let checkpoint = self.membership.start_checkpoints.get(&member);
        checkpoint.is_some_and(|checkpoint| checkpoint.height > self.consensus.get_certified_height())
    }

    /// Returns the number of members that start from a block which this replica lacks, unless it can fetch their checkpoint.
    pub(super) fn count_unconfirmed_start_checkpoints(&self) -> usize {
        let members = self.membership.start_checkpoints.keys().filter(|member| self.lacks_start_block(**member));
        if self.find_lost_start_checkpoint().is_some() { 0 } else { members.count() }
    }

    /// Returns the checkpoint that f + 1 members or all trusted survivors start from, if this replica has lost it.
    pub(super) fn find_lost_start_checkpoint(&self) -> Option<CheckpointId> {
        let (checkpoints, survivors) = (&self.membership.start_checkpoints, &self.membership.trusted_survivors);
        let is_confirmed = |checkpoint: &CheckpointId| {
            checkpoints.values().filter(|other| *other == checkpoint).count()
                > self.config.get_group().get_fault_tolerance()
                || (!survivors.is_empty() && survivors.iter().all(|member| checkpoints.get(member) == Some(checkpoint)))
        };
        let is_recovering = self.consensus.get_safety_record().is_recovering;
        let missing = checkpoints.iter().filter(|(member, _)| is_recovering && self.lacks_start_block(**member));
        missing.map(|(_, checkpoint)| *checkpoint).find(is_confirmed)
    }
}
