//! The lanes of a pending upgrade: that of its commands, and those of the tasks that wait for it.
//!
//! A *held* lane does not run. Once it is *released*, it precedes the later tasks of its kind.

use ssc_types::{ServiceName, StateError, StateRead, StateWrite};

use super::{QueueRecord, Scheduler};
use crate::scheduler::lane::Lane;
use crate::scheduler::task::{LaneId, Origin, Task, compute_task_bytes};

impl QueueRecord {
    #[inline]
    pub(super) fn has_lane(&self, id: LaneId) -> bool {
        self.lanes.iter().find(|lane| lane.id >= id).is_some_and(|lane| lane.id == id)
    }
}

/// Seals `lane` with `rank`. Released calls come from any groups, so the lane is blocked like the group of its first call.
pub(super) fn seal_lane(lane: &mut Lane, state: &impl StateRead, rank: u32) -> Result<(), StateError> {
    let Task::Call(call) = lane.peek_task(state)? else { unreachable!("a sealed lane has only calls") };
    lane.id = LaneId::SealedGroupCalls(rank, call.origin.group);
    Ok(())
}

impl Scheduler {
    pub fn has_lane(&self, service: &ServiceName, id: LaneId) -> bool {
        self.find_record(service).is_some_and(|record| record.has_lane(id))
    }

    /// Returns whether the running task of `service`, which is no resumption, comes from [`LaneId::Upgrade`].
    pub fn is_running_upgrade(&self, service: &ServiceName) -> bool {
        self.find_record(service).is_some_and(|record| record.last_lane_id == LaneId::Upgrade)
    }

    /// Queues `command`, which is the running task of `service`, for the next block.
    pub fn push_upgrade_command(&mut self, service: &ServiceName, command: Task) {
        self.push_lane_task(service, LaneId::Upgrade, command);
        let index = self.open_queue(service);
        self.queues[index].record.has_run_upgrade = true;
    }

    /// Removes the tasks in [`LaneId::Upgrade`] of `service`, whose task is running, and returns their origins.
    pub fn take_upgrade_commands(
        &mut self,
        state: &mut impl StateWrite,
        service: &ServiceName,
    ) -> Result<Vec<Origin>, StateError> {
        let index = self.open_queue(service);
        let (record, mut origins) = (&mut self.queues[index].record, Vec::new());
        let Some(lane_index) = record.lanes.iter().position(|lane| lane.id == LaneId::Upgrade) else {
            return Ok(origins);
        };
        let mut lane = record.lanes.remove(lane_index);
        while !lane.is_empty() {
            origins.push(match lane.pop_task(state)? {
                Task::Request(request) => {
                    let bytes = u64::from(compute_task_bytes(request.argument.len()));
                    record.request_bytes -= bytes;
                    self.request_bytes -= bytes;
                    Origin::Request(request.origin)
                }
                Task::Call(call) => {
                    record.remove_call(&call);
                    self.source_usage.remove_call(&call);
                    Origin::Call(call.origin)
                }
                task => unreachable!("{task:?} is no command"),
            });
        }
        Ok(origins)
    }

    /// Holds the requests and timers again that an earlier upgrade of `service`, whose task is running, has released.
    pub fn hold_released_tasks(&mut self, service: &ServiceName) {
        let index = self.open_queue(service);
        let lanes = &mut self.queues[index].record.lanes;
        for lane in lanes.iter_mut() {
            lane.id = match lane.id {
                LaneId::ReleasedRequests => LaneId::HeldRequests,
                LaneId::ReleasedTimers => LaneId::HeldTimers,
                id => id,
            };
        }
        lanes.sort_unstable_by_key(|lane| lane.id);
    }

    /// Releases the held lanes of `service`. Its task must be running, or [`Self::take_tasks`] must follow.
    pub fn release_held_tasks(&mut self, state: &impl StateRead, service: &ServiceName) -> Result<(), StateError> {
        let index = self.open_queue(service);
        let (lanes, mut ranks) = (&mut self.queues[index].record.lanes, 0..);
        for lane in lanes.iter_mut() {
            match lane.id {
                LaneId::HeldRequests => lane.id = LaneId::ReleasedRequests,
                LaneId::HeldTimers => lane.id = LaneId::ReleasedTimers,
                id if id == LaneId::HeldCalls || id.is_sealed() => {
                    seal_lane(lane, state, ranks.next().expect("the range is unbounded"))?;
                }
                _ => {}
            }
        }
        lanes.sort_unstable_by_key(|lane| lane.id);
        Ok(())
    }
}
