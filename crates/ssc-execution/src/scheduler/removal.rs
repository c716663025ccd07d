//! Removes queued calls that will never start, without waiting for their turn.
//!
//! Each stored segment with a start deadline has a record in [`Table::SegmentDeadline`]. So a call expires on time at any
//! position of a paused or blocked lane, and only its own segment is read.

use ssc_types::{ServiceName, StateError, StateRead, StateWrite, Timestamp};

use super::{QueueIndex, QueueRecord, Scheduler, Status};
use crate::scheduler::lane::{Lane, SegmentId};
use crate::scheduler::task::{LaneId, QueuedCall, Task, compute_task_bytes};
use crate::state::keys::{Table, decode_record, read_key_number, scan_records};

impl QueueRecord {
    pub(super) fn remove_call(&mut self, call: &QueuedCall) {
        self.call_count -= 1;
        self.call_bytes -= u64::from(compute_task_bytes(call.payload.argument.len()));
    }
}

impl Scheduler {
    /// Must follow the loading of the queues.
    pub(super) fn load_deadlines(&mut self, state: &impl StateRead) -> Result<(), StateError> {
        scan_records(
            state,
            &Table::SegmentDeadline.build_key(&[]),
            &Table::SegmentDeadline.get_end_key(),
            |key, value| {
                let (deadline, service): (Timestamp, ServiceName) = decode_record(key, value)?;
                let (index, id) = (self.open_queue(&service), [0, 1].map(|position| read_key_number(key, position)));
                self.queues[index].deadlines.insert(id, deadline);
                self.deadlines.insert((deadline, id, index));
                Ok(true)
            },
        )
    }

    /// Replaces the earliest start deadline of the segment `id` in queue `index`.
    pub(super) fn set_deadline(
        &mut self,
        state: &mut impl StateWrite,
        index: QueueIndex,
        id: SegmentId,
        deadline: Option<Timestamp>,
    ) {
        let (queue, key) = (&mut self.queues[index], Table::SegmentDeadline.build_key(&id));
        let previous =
            queue.deadlines.remove(&id).inspect(|previous| _ = self.deadlines.remove(&(*previous, id, index)));
        if let Some(deadline) = deadline {
            state.put_record(&key, &(deadline, &queue.service), previous.is_none());
            queue.deadlines.insert(id, deadline);
            self.deadlines.insert((deadline, id, index));
        } else {
            state.delete(&key);
        }
    }

    /// Deletes the deadlines of the segments that have left queue `index`.
    pub(super) fn trim_deadlines(&mut self, state: &mut impl StateWrite, index: QueueIndex) {
        let mut start = [0, 0];
        while let Some((&id, _)) = self.queues[index].deadlines.range(start..).next() {
            if self.queues[index].record.lanes.iter().any(|lane| lane.holds_segment(id)) {
                start = [id[0] + 1, 0];
            } else {
                self.set_deadline(state, index, id, None);
            }
        }
    }

    /// Returns a block time that is not after the start deadline of any stored call.
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.deadlines.first().map(|(deadline, ..)| *deadline)
    }

    /// Removes the calls of the segment with [`Self::get_next_deadline`] whose deadline is before `time`. Returns them, and
    /// the size of the rewritten segment.
    pub fn take_expired_calls(
        &mut self,
        state: &mut impl StateWrite,
        time: Timestamp,
    ) -> Result<(Vec<QueuedCall>, u64), StateError> {
        let &(_, id, index) = self.deadlines.first().expect("a segment has a deadline");
        let queue = &mut self.queues[index];
        let Some(lane) = queue.record.lanes.iter_mut().find(|lane| lane.holds_segment(id)) else {
            self.set_deadline(state, index, id, None);
            return Ok((Vec::new(), 0));
        };
        let expiry = lane.take_expired_calls(state, id[1], time)?;
        if lane.is_empty() {
            queue.record.lanes.retain(|lane| !lane.is_empty());
            self.has_stale_statuses = true;
        }
        expiry.calls.iter().for_each(|call| queue.record.remove_call(call));
        expiry.calls.iter().for_each(|call| self.source_usage.remove_call(call));
        queue.is_changed = true;
        self.list_queue(index);
        self.set_deadline(state, index, id, expiry.next_deadline);
        Ok((expiry.calls, expiry.written_bytes))
    }

    /// Takes the calls to `service` for which `is_selected` holds, in its turn or outside a wave. That function gets the calls
    /// of each caller in their order. The other calls are stored again, and wait for the next wave.
    pub fn take_calls(
        &mut self,
        state: &mut impl StateWrite,
        service: &ServiceName,
        mut is_selected: impl FnMut(&QueuedCall) -> bool,
    ) -> Result<Vec<QueuedCall>, StateError> {
        let index = self.open_queue(service);
        let is_in_wave = self.queues[index].status == Status::InWave;
        let (record, mut calls) = (&mut self.queues[index].record, Vec::new());
        let lanes = record.lanes.iter_mut().filter(|lane| matches!(lane.id, LaneId::Calls(_)) || lane.id.is_sealed());
        let mut lanes = Vec::from_iter(lanes);
        lanes.sort_by_key(|lane| !lane.id.is_sealed());
        for lane in lanes {
            let mut previous = std::mem::replace(lane, Lane::new(lane.id));
            while !previous.is_empty() {
                match previous.pop_task(state)? {
                    Task::Call(call) if is_selected(&call) => calls.push(*call),
                    task => lane.push_task(task, is_in_wave),
                }
            }
        }
        record.lanes.retain(|lane| !lane.is_empty());
        for call in &calls {
            record.remove_call(call);
            self.source_usage.remove_call(call);
        }
        if !is_in_wave {
            if !record.has_work() {
                self.deactivate_queue(index);
            }
            (self.queues[index].is_changed, self.has_stale_statuses) = (true, true);
            self.list_queue(index);
        }
        Ok(calls)
    }
}
