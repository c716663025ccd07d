//! Passes the queued tasks of a turn to a worker and back, without reading or copying any. An upgrade reads the
//! queued calls through cursors.

use std::collections::VecDeque;

use smallvec::SmallVec;
use ssc_types::{ServiceName, StateError, StateWrite, prefetch_value};

use super::{QueueIndex, Scheduler};
use crate::scheduler::lane::{Lane, LaneCursor};
use crate::scheduler::task::{LaneId, QueuedCall, Task, compute_task_bytes};

/// The tasks that the lanes of one queue had in memory.
#[derive(Default)]
pub struct LentTasks(SmallVec<[(LaneId, [VecDeque<Task>; 2]); 1]>);

impl LentTasks {
    pub fn get_task(&self, lane_index: usize, task_index: usize) -> Option<&Task> {
        let [first, second] = &self.0[lane_index].1;
        first.get(task_index).or_else(|| second.get(task_index - first.len()))
    }

    /// Loads the first tasks into the CPU cache.
    pub fn prefetch_tasks(&self) {
        self.0.iter().flat_map(|(_, tasks)| tasks.iter().flatten().take(2)).for_each(prefetch_value);
    }
}

impl Scheduler {
    /// Returns a cursor for each lane of calls to `service`, whose tasks are not lent.
    pub fn open_call_cursors(&self, service: &ServiceName) -> Vec<LaneCursor> {
        let lanes = self.find_record(service).into_iter().flat_map(|record| &record.lanes);
        lanes
            .filter(|lane| matches!(lane.id, LaneId::Calls(_) | LaneId::HeldCalls) || lane.id.is_sealed())
            .map(LaneCursor::new)
            .collect()
    }

    /// Makes `call`, which is the running task of `service`, the first of its lane again.
    pub fn return_call(
        &mut self,
        state: &mut impl StateWrite,
        service: &ServiceName,
        call: QueuedCall,
    ) -> Result<(), StateError> {
        let index = self.open_queue(service);
        let record = &mut self.queues[index].record;
        self.source_usage.add_call(&call);
        record.call_count += 1;
        record.call_bytes += u64::from(compute_task_bytes(call.payload.argument.len()));
        let lane_id = record.last_lane_id;
        let lane_index = record.lanes.binary_search_by_key(&lane_id, |lane| lane.id).unwrap_or_else(|lane_index| {
            record.lanes.insert(lane_index, Lane::new(lane_id));
            lane_index
        });
        record.lanes[lane_index].return_task(state, Task::Call(Box::new(call)))
    }

    /// Until [`Self::return_tasks`], queue `index` may only get further tasks.
    pub fn lend_tasks(&mut self, index: QueueIndex, tasks: &mut LentTasks) {
        let lanes = self.queues[index].record.lanes.iter_mut();
        tasks.0.extend(lanes.map(|lane| (lane.id, lane.take_buffers())));
    }

    pub fn return_tasks(&mut self, index: QueueIndex, tasks: &mut LentTasks) {
        let mut lanes = self.queues[index].record.lanes.iter_mut();
        for (id, buffers) in tasks.0.drain(..) {
            lanes.find(|lane| lane.id == id).expect("only a turn removes a lane").restore_buffers(buffers);
        }
    }
}
