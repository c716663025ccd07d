//! Lets a member that was absent catch up with a saturated group: by a state sync if that is faster, and in idle time.

use std::time::Duration;

use ssc_types::{CheckpointId, Height, MemberIndex, Now};

use super::Replica;
use crate::dissemination::message::PeerMessage;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

impl Replica {
    /// Records that the execution of a block has ended after `duration`.
    ///
    /// A catch-up lasts until the replica carries clients again. It serves earlier, but its votes would then still be late.
    pub(super) fn observe_execution_time(&mut self, now: Now, duration: Duration) {
        if self.is_catching_up() {
            self.catch_up.replay_meter.get_or_insert_default();
        } else if !self.is_execution_delayed() {
            self.catch_up.replay_meter = None;
        }
        let Some(meter) = &mut self.catch_up.replay_meter else {
            let members = 0..self.config.get_group().members.len() as MemberIndex;
            let peers = members.filter(|member| *member != self.config.id.member);
            return self.idle_time.observe_execution(now.monotonic, duration, peers);
        };
        meter.observe_execution(duration);
        if let Some(height) = self.get_applied_height().filter(|_| now.monotonic >= self.catch_up.next_report_time) {
            self.catch_up.next_report_time = now.monotonic + REPORT_INTERVAL;
            self.outbox.broadcast(&PeerMessage::CatchingUp(height));
        }
    }

    pub(super) fn handle_catch_up_report(&mut self, now: Now, member: MemberIndex, applied_height: Height) {
        let lag = self.log.get_certified_height().saturating_sub(applied_height);
        self.idle_time.observe_catch_up(now.monotonic, member, lag);
    }

    /// Returns whether a sync to `target` is faster than the replay of the blocks that lead to it.
    ///
    /// A replica whose log has all those blocks replays them: after a restart of all members, only that writes the files of `target` again.
    pub(super) fn is_sync_faster(&self, target: CheckpointId) -> bool {
        let Some((pipeline, meter)) = self.state.get_pipeline().zip(self.catch_up.replay_meter.as_ref()) else {
            return false;
        };
        let (applied_height, status) =
            (pipeline.get_applied_header().height, pipeline.executor.get_background_status());
        target.height > self.catch_up.last_sync_height
            && meter.is_sync_faster(target.height.saturating_sub(applied_height), status.table_bytes)
            && !self.log.can_replay_blocks(applied_height + 1..=target.height)
    }
}
