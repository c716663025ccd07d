//! Lets a member that was absent catch up with a saturated group: by a state sync if that is faster, and in idle time.

use std::time::Duration;

use ssc_types::{CheckpointId, Height, MemberIndex, Now};

use super::Replica;
use crate::dissemination::message::PeerMessage;
use crate::sync::catch_up::ReplayMeter;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

impl Replica {
    /// Records that the execution of a block has ended after `duration`.
    ///
    /// A catch-up lasts until the replica carries clients again. It serves earlier, but its votes would then still be late.
    pub(super) fn observe_execution_time(&mut self, now: Now, duration: Duration, is_disk_idle: bool) {
        if self.is_catching_up() {
            self.catch_up.replay_meter.get_or_insert_default();
        } else if !self.is_execution_delayed() {
            self.catch_up.replay_meter = None;
        }
        let Some(meter) = &mut self.catch_up.replay_meter else {
            let members = 0..self.config.get_group().members.len() as MemberIndex;
            let peers = members.filter(|member| *member != self.config.id.member);
            let duration = duration + if is_disk_idle { self.idle_time.take_disk_wait() } else { Duration::ZERO };
            // A returning member gains on a slow one anyway, and the group may wait for the slow one.
            let duration = if self.load_balancer.is_slow() { Duration::ZERO } else { duration };
            return self.idle_time.observe_execution(now.monotonic, duration, peers);
        };
        meter.observe_execution(duration);
        meter.observe_certified_height(
            self.consensus.get_highest_certificate().map_or(0, |newest| newest.header.height),
        );
        if let Some(height) = self.get_applied_height().filter(|_| now.monotonic >= self.catch_up.next_report_time) {
            self.catch_up.next_report_time = now.monotonic + REPORT_INTERVAL;
            self.outbox.broadcast(&PeerMessage::CatchingUp(height));
        }
    }

    pub(super) fn handle_catch_up_report(&mut self, now: Now, member: MemberIndex, applied_height: Height) {
        let lag = self.log.get_certified_height().saturating_sub(applied_height);
        self.idle_time.observe_catch_up(now.monotonic, member, lag);
    }

    /// Starts the trial of a sync to `target`, if that should be faster than the replay of the blocks that lead to it.
    ///
    /// A replica whose log had all those blocks at its start replays them: after a restart of all members, only that writes the files of `target` again.
    pub(super) fn start_sync_if_faster(&mut self, now: Now, target: CheckpointId) {
        let pipeline = self.state.get_pipeline().filter(|pipeline| !pipeline.executor.is_executing());
        let Some((pipeline, meter)) = pipeline.zip(self.catch_up.replay_meter.as_ref()) else { return };
        let (applied_height, status) =
            (pipeline.get_applied_header().height, pipeline.executor.get_background_status());
        if let Some(timeout) = meter.plan_trial(target.height.saturating_sub(applied_height), status.table_bytes)
            && (target.height > self.catch_up.start_height
                || !self.log.can_replay_blocks(applied_height + 1..=target.height))
        {
            self.start_sync(now, target, Some(now.monotonic + timeout));
            self.catch_up.replay_meter = Some(ReplayMeter::after_trial(timeout));
        }
    }
}
