//! Fair queueing by fuel across services.
//!
//! Each service with work has a queue with a virtual time, which advances by the fuel that its tasks use. The queue
//! with the lowest virtual time runs next; ties go in arrival order. A queue that becomes active starts at the
//! scheduler's own virtual time, so idleness earns nothing. A queue that empties after using much fuel keeps its
//! lead, its *debt*, as long as other services have work. After a *long* task, a queue waits until the next block, so
//! that one service cannot make blocks slow. For the same reason, the queues that are *heavy* in a block share a part
//! of its fuel.
//!
//! Within a queue, suspended invocations resume first. The other lanes take turns: one per source group, one for
//! timers and one for requests. Each lane is a FIFO.
//!
//! The queue of a paused service runs only its resumptions and requests. While it has neither, it counts as empty and
//! costs a block nothing, however many calls and timers wait in it.
//!
//! A queue that is created and emptied within one block is never stored.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use ssc_types::{GroupId, ServiceName, StateError, StateRead, StateWrite, Timestamp, codec};

use crate::cost::{HEAVY_BUDGET_DIVISOR, HEAVY_QUEUE_DIVISOR, LONG_TASK_DIVISOR};
use crate::keys::{Table, build_record_error, decode_record, read_record, scan_records};
use crate::lane::Lane;
use crate::task::{LaneId, Task, compute_task_bytes};

/// The number and the capacity of the lane buffers that are kept for reuse.
const MAX_SPARE_BUFFER_COUNT: usize = 1024;
const MAX_SPARE_BUFFER_CAPACITY: usize = 8;

/// The index of a queue in [`Scheduler::queues`]. It is local and never affects an order.
pub type QueueIndex = usize;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Clock {
    virtual_time: u64,
    /// Numbers heap entries and lanes.
    next_sequence: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Status {
    #[default]
    Empty,
    InHeap,
    Running,
    /// It may use no more fuel in this block, or all its lanes are blocked.
    Blocked,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct QueueRecord {
    virtual_time: u64,
    sequence: u64,
    last_lane_id: LaneId,
    is_paused: bool,
    request_bytes: u64,
    call_count: u64,
    call_bytes: u64,
    /// Not after the acceptance of the oldest queued request, and not before that of its predecessor.
    oldest_request_time: Timestamp,
    /// Sorted by ID.
    lanes: SmallVec<[Lane; 1]>,
}

#[derive(Debug)]
struct Queue {
    service: ServiceName,
    record: QueueRecord,
    status: Status,
    is_stored: bool,
    is_changed: bool,
    has_run_long_task: bool,
    /// The fuel of its tasks in this block.
    block_fuel: u64,
    /// Whether the queue is in [`Scheduler::listed`].
    is_listed: bool,
}

impl Queue {
    fn is_heavy(&self, max_block_fuel: u64) -> bool {
        self.block_fuel > max_block_fuel / HEAVY_QUEUE_DIVISOR
    }
}

impl QueueRecord {
    fn has_work(&self) -> bool {
        self.lanes.iter().any(|lane| !self.is_paused || matches!(lane.id, LaneId::Resumes | LaneId::Requests))
    }

    fn select_lane(&self, is_blocked: impl Fn(GroupId) -> bool) -> Option<usize> {
        if self.lanes.first()?.id == LaneId::Resumes {
            return Some(0);
        }
        let start = self.lanes.partition_point(|lane| lane.id <= self.last_lane_id);
        (start..self.lanes.len()).chain(0..start).find(|&index| match self.lanes[index].id {
            LaneId::Calls(group) => !self.is_paused && !is_blocked(group),
            LaneId::Timers => !self.is_paused,
            LaneId::Resumes | LaneId::Requests => true,
        })
    }
}

/// The queues of all services.
#[derive(Debug, Default)]
pub struct Scheduler {
    clock: Clock,
    is_clock_stored: bool,
    queues: Vec<Queue>,
    free_indices: Vec<QueueIndex>,
    indices: HashMap<ServiceName, QueueIndex>,
    heap: BinaryHeap<Reverse<(u64, u64, QueueIndex)>>,
    /// The queues to examine at the end of the block: the changed, the blocked and the empty ones.
    listed: Vec<QueueIndex>,
    /// The queues that this block has activated and [`Self::take_activated`] has not returned, oldest first.
    activated: VecDeque<QueueIndex>,
    spare_buffers: Vec<VecDeque<Task>>,
    active_count: u64,
    paused_count: u64,
    request_bytes: u64,
    /// The fuel of the tasks of this block that started before their queue was heavy, and that of the others.
    light_fuel: u64,
    heavy_fuel: u64,
}

impl Scheduler {
    pub fn load(state: &impl StateRead) -> Result<Self, StateError> {
        let Some(clock) = read_record(state, &Table::SchedulerClock.build_key(&[]))? else {
            return Ok(Self::default());
        };
        let mut scheduler = Self { clock, is_clock_stored: true, ..Self::default() };
        scan_records(state, &Table::Queue.build_key(&[]), &Table::Queue.get_end_key(), |key, value| {
            let service = String::from_utf8_lossy(&key[1..]).parse().map_err(|error| build_record_error(key, error))?;
            let index = scheduler.create_queue(&service);
            let queue = &mut scheduler.queues[index];
            queue.record = decode_record(key, value)?;
            queue.is_stored = true;
            scheduler.request_bytes += queue.record.request_bytes;
            scheduler.paused_count += u64::from(queue.record.is_paused);
            if !queue.record.has_work() {
                scheduler.list_queue(index);
            } else {
                scheduler.active_count += 1;
                scheduler.insert_into_heap(index);
            }
            Ok(true)
        })?;
        Ok(scheduler)
    }

    /// Returns the number of services with tasks.
    pub fn get_active_count(&self) -> u64 {
        self.active_count
    }

    /// Returns the size of all queued requests.
    pub fn get_request_bytes(&self) -> u64 {
        self.request_bytes
    }

    /// Returns the number and the size of the queued calls.
    pub fn measure_calls(&self) -> (u64, u64) {
        let records = self.queues.iter().map(|queue| &queue.record);
        records.fold((0, 0), |(count, bytes), record| (count + record.call_count, bytes + record.call_bytes))
    }

    /// Returns the number of queued calls to `service`.
    pub fn get_call_count(&self, service: &ServiceName) -> u64 {
        self.find_record(service).map_or(0, |record| record.call_count)
    }

    /// Returns whether the queued requests of `service` are smaller than the unused part of `max_bytes`.
    pub fn has_request_capacity(&self, service: &ServiceName, max_bytes: u64) -> bool {
        let free_bytes = max_bytes.saturating_sub(self.request_bytes);
        free_bytes > self.request_bytes
            || self.find_record(service).map_or(0, |record| record.request_bytes) < free_bytes
    }

    /// Iterates over the services that have a queue, in no particular order.
    pub fn iter_services(&self) -> impl Iterator<Item = &ServiceName> {
        self.indices.keys()
    }

    /// Returns about when the oldest queued request of `service` was accepted.
    pub fn get_oldest_request_time(&self, service: &ServiceName) -> Option<Timestamp> {
        self.find_record(service).filter(|record| record.request_bytes > 0).map(|record| record.oldest_request_time)
    }

    /// Returns the number of queued calls to `service`.
    pub fn count_calls(&self, service: &ServiceName) -> u64 {
        self.find_record(service).map_or(0, |record| record.call_count)
    }

    pub fn is_paused(&self, service: &ServiceName) -> bool {
        self.paused_count > 0 && self.find_record(service).is_some_and(|record| record.is_paused)
    }

    /// Pauses or resumes `service`, whose task is running.
    pub fn set_paused(&mut self, service: &ServiceName, is_paused: bool) {
        let queue = &mut self.queues[self.indices[service]];
        assert_eq!(queue.status, Status::Running, "only a task of {service} pauses or resumes it");
        let was_paused = std::mem::replace(&mut queue.record.is_paused, is_paused);
        self.paused_count = self.paused_count + u64::from(is_paused) - u64::from(was_paused);
    }

    /// Returns whether the next block can run a task.
    pub fn has_runnable_task(&self, is_blocked: impl Fn(GroupId) -> bool) -> bool {
        self.heap.iter().any(|Reverse((.., index))| self.queues[*index].record.select_lane(&is_blocked).is_some())
    }

    /// Returns the service for which a task in a stored segment is still queued.
    pub fn find_task_owner(&self, serial: u64, segment_index: u64, offset_bytes: usize) -> Option<&ServiceName> {
        let holds_task = |lane: &Lane| lane.holds_task(serial, segment_index, offset_bytes);
        self.queues.iter().find(|queue| queue.record.lanes.iter().any(holds_task)).map(|queue| &queue.service)
    }

    /// Iterates over the services that have queued tasks, in a local order.
    pub fn iter_backlogged_services(&self) -> impl Iterator<Item = &ServiceName> {
        self.queues.iter().filter(|queue| !queue.record.lanes.is_empty()).map(|queue| &queue.service)
    }

    /// Iterates over the queued tasks of `service` that are in no segment.
    pub fn iter_tail_tasks(&self, service: &ServiceName) -> impl Iterator<Item = &Task> {
        self.find_record(service).into_iter().flat_map(|record| &record.lanes).flat_map(Lane::iter_tail)
    }

    pub fn push_task(&mut self, service: &ServiceName, task: Task) {
        let index = self.indices.get(service).copied().unwrap_or_else(|| self.create_queue(service));
        let queue = &mut self.queues[index];
        let record = &mut queue.record;
        if let Task::Request(request) = &task {
            if record.request_bytes == 0 {
                record.oldest_request_time = request.accepted_time;
            }
            let bytes = u64::from(compute_task_bytes(request.argument.len()));
            record.request_bytes += bytes;
            self.request_bytes += bytes;
        } else if let Task::Call(call) = &task {
            record.call_count += 1;
            record.call_bytes += u64::from(compute_task_bytes(call.payload.argument.len()));
        }
        let lane_id = task.get_lane_id();
        let lane_index = record.lanes.binary_search_by_key(&lane_id, |lane| lane.id).unwrap_or_else(|lane_index| {
            record.lanes.insert(lane_index, Lane::new(lane_id, self.spare_buffers.pop().unwrap_or_default()));
            lane_index
        });
        record.lanes[lane_index].push_task(task);
        queue.is_changed = true;
        match queue.status {
            Status::Empty if !record.has_work() => {}
            Status::Empty => {
                record.virtual_time = record.virtual_time.max(self.clock.virtual_time);
                self.active_count += 1;
                self.activated.push_back(index);
                self.assign_sequence(index);
                self.insert_into_heap(index);
            }
            Status::Blocked => self.insert_into_heap(index),
            Status::InHeap | Status::Running => {}
        }
        self.list_queue(index);
    }

    /// Returns up to `max_count` services that have become active. They tend to run in this order.
    pub fn take_activated(&mut self, max_count: usize) -> impl Iterator<Item = &ServiceName> {
        self.activated.drain(..max_count.min(self.activated.len())).map(|index| &self.queues[index].service)
    }

    /// Yields the tasks that this block has given to idle services, before any of them runs.
    pub fn iter_new_tasks(&self) -> impl Iterator<Item = (&ServiceName, &Task)> {
        self.activated
            .iter()
            .map(|index| &self.queues[*index])
            .flat_map(|queue| queue.record.lanes.iter().flat_map(Lane::iter_tail).map(|task| (&queue.service, task)))
    }

    /// Takes the next task, skipping calls from groups that are blocked. [`Self::charge_fuel`] must follow.
    pub fn pop_task(
        &mut self,
        state: &mut impl StateWrite,
        max_block_fuel: u64,
        is_blocked: impl Fn(GroupId) -> bool,
    ) -> Result<Option<(QueueIndex, ServiceName, Task)>, StateError> {
        // The budget grows with the other work, so that a block that is long anyway does not starve the heavy queues.
        let has_heavy_budget = self.heavy_fuel < max_block_fuel / HEAVY_BUDGET_DIVISOR + self.light_fuel;
        while let Some(Reverse((.., index))) = self.heap.pop() {
            self.list_queue(index);
            let queue = &mut self.queues[index];
            let may_run = !queue.has_run_long_task && (has_heavy_budget || !queue.is_heavy(max_block_fuel));
            let record = &mut queue.record;
            let Some(lane_index) = record.select_lane(&is_blocked).filter(|_| may_run) else {
                queue.status = Status::Blocked;
                continue;
            };
            let lane = &mut record.lanes[lane_index];
            let task = lane.pop_task(state)?;
            if lane.id != LaneId::Resumes {
                record.last_lane_id = lane.id;
            }
            if lane.is_empty() {
                let buffer = record.lanes.remove(lane_index).into_buffer();
                if buffer.capacity() <= MAX_SPARE_BUFFER_CAPACITY && self.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT {
                    self.spare_buffers.push(buffer);
                }
            }
            if let Task::Request(request) = &task {
                let bytes = u64::from(compute_task_bytes(request.argument.len()));
                record.oldest_request_time = request.accepted_time;
                record.request_bytes -= bytes;
                self.request_bytes -= bytes;
            } else if let Task::Call(call) = &task {
                record.call_count -= 1;
                record.call_bytes -= u64::from(compute_task_bytes(call.payload.argument.len()));
            }
            queue.status = Status::Running;
            queue.is_changed = true;
            return Ok(Some((index, queue.service.clone(), task)));
        }
        Ok(None)
    }

    /// Accounts for the task that [`Self::pop_task`] took from queue `index`.
    pub fn charge_fuel(&mut self, index: QueueIndex, fuel: u64, max_block_fuel: u64) {
        let queue = &mut self.queues[index];
        *if queue.is_heavy(max_block_fuel) { &mut self.heavy_fuel } else { &mut self.light_fuel } += fuel;
        queue.block_fuel += fuel;
        queue.has_run_long_task = fuel > max_block_fuel / LONG_TASK_DIVISOR;
        let start_time = queue.record.virtual_time.max(self.clock.virtual_time);
        queue.record.virtual_time = start_time + fuel;
        // The clock also advances while only new queues run, so that they cannot starve the older ones.
        self.clock.virtual_time = start_time + fuel / self.active_count;
        if !queue.record.has_work() {
            queue.status = Status::Empty;
            self.active_count -= 1;
        } else {
            self.assign_sequence(index);
            self.insert_into_heap(index);
        }
    }

    /// Stores the queues that have tasks or a debt above `min_debt_fuel`, and removes the others.
    pub fn finish_block(&mut self, state: &mut impl StateWrite, min_debt_fuel: u64) {
        let debt_threshold = if self.active_count == 0 { u64::MAX } else { self.clock.virtual_time + min_debt_fuel };
        let mut writes = Vec::new();
        self.activated.clear();
        (self.light_fuel, self.heavy_fuel) = (0, 0);
        for index in std::mem::take(&mut self.listed) {
            let queue = &mut self.queues[index];
            queue.is_listed = false;
            (queue.has_run_long_task, queue.block_fuel) = (false, 0);
            let is_kept =
                queue.status != Status::Empty || queue.record.is_paused || queue.record.virtual_time > debt_threshold;
            if if is_kept { queue.is_changed } else { queue.is_stored } {
                writes.push((index, is_kept));
            }
            queue.is_changed = false;
            match queue.status {
                Status::Blocked => self.insert_into_heap(index),
                Status::Empty if queue.record.is_paused => {}
                Status::Empty if is_kept => self.list_queue(index),
                Status::Empty => {
                    self.indices.remove(&queue.service);
                    self.free_indices.push(index);
                }
                Status::InHeap | Status::Running => {}
            }
        }
        // The order of `listed` differs after a restart.
        writes.sort_unstable_by_key(|(index, _)| &self.queues[*index].service);
        for (index, is_kept) in writes {
            self.write_queue(state, index, is_kept);
        }
        self.write_clock(state);
    }

    fn write_queue(&mut self, state: &mut impl StateWrite, index: QueueIndex, is_kept: bool) {
        let queue = &mut self.queues[index];
        let key = Table::Queue.build_name_key(&queue.service);
        queue.is_stored = is_kept;
        if !is_kept {
            return state.delete(&key);
        }
        for lane in &mut queue.record.lanes {
            lane.write_segments(state, &mut self.clock.next_sequence);
        }
        state.put(&key, codec::encode(&queue.record));
    }

    fn write_clock(&mut self, state: &mut impl StateWrite) {
        let key = Table::SchedulerClock.build_key(&[]);
        let has_queues = self.active_count + self.paused_count > 0;
        if has_queues {
            state.put(&key, codec::encode(&self.clock));
        } else {
            if self.is_clock_stored {
                state.delete(&key);
            }
            self.clock = Clock::default();
        }
        self.is_clock_stored = has_queues;
    }

    fn find_record(&self, service: &ServiceName) -> Option<&QueueRecord> {
        self.indices.get(service).map(|&index| &self.queues[index].record)
    }

    fn create_queue(&mut self, service: &ServiceName) -> QueueIndex {
        let queue = Queue {
            service: service.clone(),
            record: QueueRecord::default(),
            status: Status::Empty,
            is_stored: false,
            is_changed: false,
            has_run_long_task: false,
            block_fuel: 0,
            is_listed: false,
        };
        let index = self.free_indices.pop().unwrap_or(self.queues.len());
        if let Some(previous) = self.queues.get_mut(index) {
            *previous = queue;
        } else {
            self.queues.push(queue);
        }
        self.indices.insert(service.clone(), index);
        index
    }

    fn list_queue(&mut self, index: QueueIndex) {
        if !std::mem::replace(&mut self.queues[index].is_listed, true) {
            self.listed.push(index);
        }
    }

    fn assign_sequence(&mut self, index: QueueIndex) {
        self.queues[index].record.sequence = self.clock.next_sequence;
        self.clock.next_sequence += 1;
    }

    fn insert_into_heap(&mut self, index: QueueIndex) {
        let queue = &mut self.queues[index];
        queue.status = Status::InHeap;
        self.heap.push(Reverse((queue.record.virtual_time, queue.record.sequence, index)));
    }
}
