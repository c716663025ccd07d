//! Takes the queues whose tasks all wait for an unavailable group out of the waves.
//!
//! Such a *stalled* queue is no backlog, and costs a block nothing. It keeps its position, and its record does not change. So a
//! restart, after which no queue is stalled until the next [`Scheduler::set_stalled_lanes`], changes no order.

use std::collections::BTreeSet;

use super::{QueueIndex, QueueRecord, Scheduler, Status};
use crate::scheduler::task::LaneId;

impl Scheduler {
    /// Replaces the lanes that cannot run in this block, which name sealed lanes with rank 0. It must precede the first wave,
    /// and follow all removals of tasks outside a turn.
    pub fn set_stalled_lanes(&mut self, ids: BTreeSet<LaneId>) {
        if !std::mem::take(&mut self.has_stale_statuses) && ids == self.stalled_lanes {
            return;
        }
        self.stalled_lanes = ids;
        self.heap.clear();
        self.arrivals.clear();
        (self.active_count, self.stalled_count) = (0, 0);
        for index in 0..self.queues.len() {
            let queue = &mut self.queues[index];
            if queue.status == Status::Empty {
                continue;
            }
            queue.status = Status::Empty;
            if queue.record.has_work() {
                self.activate_queue(index);
            }
        }
    }

    /// Returns whether `record`, which has work, has no task outside the stalled lanes.
    #[inline]
    pub(super) fn is_stalled(&self, record: &QueueRecord) -> bool {
        let is_blocked = |id| {
            let id = if let LaneId::SealedGroupCalls(_, group) = id { LaneId::SealedGroupCalls(0, group) } else { id };
            self.stalled_lanes.contains(&id)
        };
        !self.stalled_lanes.is_empty()
            && !record.has_lane(LaneId::Upgrade)
            && record.select_lane(record.last_lane_id, false, is_blocked, |_| true).is_none()
    }

    /// Counts queue `index`, which has work and is counted nowhere, as waiting or stalled.
    #[inline]
    pub(super) fn activate_queue(&mut self, index: QueueIndex) {
        if self.is_stalled(&self.queues[index].record) {
            self.queues[index].status = Status::Stalled;
            self.stalled_count += 1;
        } else {
            self.active_count += 1;
            self.mark_waiting(index);
        }
    }
}
