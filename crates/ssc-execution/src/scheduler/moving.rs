//! What a move does to queues. All but [`Scheduler::stop_calls`] happens before the first wave of a block.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use ssc_types::{ServiceName, StateError, StateWrite};

use super::{QueueIndex, Scheduler, Status};
use crate::scheduler::task::{LaneId, Task};
use crate::state::keys::Table;

impl Scheduler {
    /// Returns the size of the queued calls to `service`.
    pub fn get_call_bytes(&self, service: &ServiceName) -> u64 {
        self.find_record(service).map_or(0, |record| record.call_bytes)
    }

    /// Makes the queued calls of the selected services start before all their later calls, from whichever group.
    pub fn seal_call_lanes(&mut self, is_selected: impl Fn(&ServiceName) -> bool) {
        for index in 0..self.queues.len() {
            let queue = &mut self.queues[index];
            if queue.record.call_count == 0 || !is_selected(&queue.service) {
                continue;
            }
            let lanes = &mut queue.record.lanes;
            let mut next_rank = if let Some(LaneId::SealedGroupCalls(rank, _)) = lanes.last().map(|lane| lane.id) {
                rank + 1
            } else {
                0
            };
            for lane in lanes.iter_mut() {
                if let LaneId::Calls(group) = lane.id {
                    lane.id = LaneId::SealedGroupCalls(next_rank, group);
                    next_rank += 1;
                }
            }
            lanes.sort_unstable_by_key(|lane| lane.id);
            queue.is_changed = true;
            self.has_stale_statuses |= !self.stalled_lanes.is_empty();
            self.list_queue(index);
        }
    }

    /// Gives queue `index`, whose tasks are removed outside its turn, the status [`Status::Empty`].
    pub(super) fn deactivate_queue(&mut self, index: QueueIndex) {
        let status = std::mem::take(&mut self.queues[index].status);
        if status == Status::Stalled {
            self.stalled_count -= 1;
        } else if status != Status::Empty {
            self.active_count -= 1;
            self.heap.retain(|Reverse((.., other))| *other != index);
            self.arrivals.retain(|(.., other)| *other != index);
        }
    }

    /// Ends the pause of `service`, which has a queue, and removes its tasks. The calls of each caller keep their order.
    pub fn take_tasks(&mut self, service: &ServiceName, state: &mut impl StateWrite) -> Result<Vec<Task>, StateError> {
        let index = self.open_queue(service);
        self.list_queue(index);
        self.deactivate_queue(index);
        let mut record = std::mem::take(&mut self.queues[index].record);
        self.request_bytes -= record.request_bytes;
        self.paused_count -= u64::from(record.is_paused);
        record.lanes.sort_by_key(|lane| lane.id > LaneId::HeldCalls && !lane.id.is_sealed());
        let mut tasks = Vec::new();
        for lane in &mut record.lanes {
            while !lane.is_empty() {
                tasks.push(lane.pop_task(state)?);
            }
        }
        let calls = tasks.iter().filter_map(|task| if let Task::Call(call) = task { Some(call) } else { None });
        calls.for_each(|call| self.source_usage.remove_call(call));
        Ok(tasks)
    }

    /// Starts no call to `service`, whose task is running, until [`Self::continue_calls`].
    pub fn stop_calls(&mut self, state: &mut impl StateWrite, service: &ServiceName) {
        let index = self.open_queue(service);
        self.queues[index].record.has_stopped_calls = true;
        self.stopped_services.insert(service.clone());
        state.put_record(&Table::WaitingQueue.build_name_key(service), service, false);
    }

    /// Reverses [`Self::stop_calls`] for the selected services.
    pub fn continue_calls(&mut self, state: &mut impl StateWrite, is_selected: impl Fn(&ServiceName) -> bool) {
        for service in Vec::from_iter(self.stopped_services.extract_if(.., is_selected)) {
            state.delete(&Table::WaitingQueue.build_name_key(&service));
            if let Some(index) = self.find_queue(&service, self.hasher.hash_one(&service)) {
                self.queues[index].record.has_stopped_calls = false;
                self.has_stale_statuses = true;
            }
        }
    }

    /// Pauses `service` outside its turn.
    pub fn pause_service(&mut self, service: &ServiceName, state: &mut impl StateWrite) -> Result<(), StateError> {
        let index = self.open_queue(service);
        let tasks = self.take_tasks(service, state)?;
        let queue = &mut self.queues[index];
        (queue.record.is_paused, queue.is_changed) = (true, true);
        self.paused_count += 1;
        tasks.into_iter().for_each(|task| self.push_task(service, task));
        Ok(())
    }
}
