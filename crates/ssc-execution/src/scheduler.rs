//! Fair queueing by fuel across services.
//!
//! Each service with work has a queue with a virtual time, which advances by the fuel that its tasks use. Tasks run in
//! *waves*. A wave consists of the queues whose virtual time is below its *horizon*, which is one quantum after the
//! lowest. In the order of their virtual times, and then of their arrival, each gets one *turn*: it runs tasks until it
//! reaches the horizon. A task that is queued during a wave waits for the next, so the tasks of a wave are known before
//! it starts.
//!
//! A queue that becomes active starts at the scheduler's own virtual time, so idleness earns nothing. A queue that
//! empties after using more than its share of a block keeps its lead, its *debt*, as long as other services have work. After a *long* task, a
//! queue waits until the next block, so that one service cannot make blocks slow. For the same reason, the queues that
//! are *heavy* in a block share a part of its fuel.
//!
//! A long turn moves the clock past the other backlogged queues. They keep that *lag*, and run in every wave until they have
//! reached the clock, so all get the same fuel.
//!
//! Within a queue, suspended invocations resume first, except while the other lanes use their [`StartShare`]. Those take
//! turns: one per source group, one for timers and one for requests. Each lane is a FIFO.
//!
//! The queue of a paused service runs only its resumptions and requests. While it has neither, it counts as empty and
//! costs a block nothing, however many calls and timers wait in it.
//!
//! A queue that is created and emptied within one block is never stored.

mod description;
mod holding;
pub(crate) mod lane;
mod lending;
mod moving;
pub(crate) mod postponement;
mod removal;
pub(crate) mod schedule;
mod source_usage;
mod stalls;
mod start_share;
pub(crate) mod task;
pub(crate) mod timer_backlog;
pub(crate) mod timers;
pub(crate) mod waits;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use ssc_types::{ServiceName, StateError, StateRead, StateWrite, Timestamp, prefetch_value};

pub use self::lending::LentTasks;
use self::source_usage::SourceUsage;
use self::start_share::StartShare;
use crate::resources::cost::{HEAVY_BUDGET_DIVISOR, HEAVY_QUEUE_DIVISOR, LONG_TASK_DIVISOR, MIN_DEBT_DIVISORS};
use crate::scheduler::lane::{Lane, SegmentId};
use crate::scheduler::task::{LaneId, Task, compute_task_bytes};
use crate::state::keys::{Table, build_record_error, decode_record, read_record, scan_records};

/// A queue lags behind the clock by at most its share of this many blocks, which one wave cannot exceed.
const MAX_LAG_BLOCK_COUNT: u64 = 2;
/// How many uses ahead a queue is loaded into the CPU cache.
const PREFETCH_DISTANCE: usize = 4;

/// The index of a queue in [`Scheduler::queues`]. It is local and never affects an order.
pub type QueueIndex = usize;

/// The virtual time, the sequence number and the index of a queue, which order the turns.
type QueuePosition = (u64, u64, QueueIndex);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    virtual_time: u64,
    /// Numbers heap entries and lanes.
    next_sequence: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Status {
    #[default]
    Empty,
    /// It waits for a wave.
    Waiting,
    /// It is in the current wave, and its turn has not ended.
    InWave,
    /// It may use no more fuel in this block, or all its lanes are blocked.
    Blocked,
    /// All its tasks wait for an unavailable group. It does not count as active.
    Stalled,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct QueueRecord {
    virtual_time: u64,
    sequence: u64,
    last_lane_id: LaneId,
    is_paused: bool,
    request_bytes: u64,
    call_count: u64,
    call_bytes: u64,
    /// Not after the acceptance of the first task in [`LaneId::Requests`], and not before that of its predecessor.
    oldest_request_time: Timestamp,
    /// Sorted by ID.
    lanes: SmallVec<[Lane; 1]>,
    /// Whether the pending upgrade has had its step in this block.
    #[serde(skip)]
    has_run_upgrade: bool,
    /// Whether the service is in [`Scheduler::stopped_services`].
    #[serde(skip)]
    has_stopped_calls: bool,
}

#[derive(Debug)]
struct Queue {
    service: ServiceName,
    name_hash: u64,
    record: QueueRecord,
    start_share: StartShare,
    /// The earliest start deadline of each stored segment that has one.
    deadlines: BTreeMap<SegmentId, Timestamp>,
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
        let ignores_pause =
            |id| matches!(id, LaneId::Resumes | LaneId::Requests | LaneId::ReleasedRequests | LaneId::Upgrade);
        self.lanes.iter().any(|lane| !self.is_paused || ignores_pause(lane.id))
    }

    /// Selects the resumptions or the lane that follows `last_lane_id`, among those for whose index `has_task` holds.
    /// Returns its index, and whether both were runnable, in which case `prefers_starts` has decided.
    #[inline]
    fn select_lane(
        &self,
        last_lane_id: LaneId,
        prefers_starts: bool,
        is_blocked: impl Fn(LaneId) -> bool,
        mut has_task: impl FnMut(usize) -> bool,
    ) -> Option<(usize, bool)> {
        let has_resumption = self.lanes.first()?.id == LaneId::Resumes && has_task(0);
        let ends_sealed = |lanes: &[Lane]| lanes.last().is_some_and(|lane| lane.id.is_sealed());
        let starts_calls = !self.is_paused && !self.has_stopped_calls;
        let is_runnable = |&index: &usize| match self.lanes[index].id {
            id @ LaneId::Calls(_) => starts_calls && !is_blocked(id) && !ends_sealed(&self.lanes),
            id @ (LaneId::SealedCalls(_) | LaneId::SealedGroupCalls(..)) => {
                starts_calls && !is_blocked(id) && !ends_sealed(&self.lanes[..index])
            }
            LaneId::Timers => !self.is_paused && !self.has_lane(LaneId::ReleasedTimers),
            LaneId::ReleasedTimers => !self.is_paused,
            LaneId::Requests => !self.has_lane(LaneId::ReleasedRequests),
            LaneId::ReleasedRequests => true,
            id @ LaneId::Upgrade => !self.has_run_upgrade && !is_blocked(id),
            LaneId::Resumes | LaneId::HeldCalls | LaneId::HeldTimers | LaneId::HeldRequests => false,
        };
        let start = self.lanes.partition_point(|lane| lane.id <= last_lane_id);
        match (start..self.lanes.len()).chain(0..start).filter(is_runnable).find(|&index| has_task(index)) {
            Some(index) if prefers_starts || !has_resumption => Some((index, has_resumption)),
            other_index => has_resumption.then_some((0, other_index.is_some())),
        }
    }
}

/// The queues of all services.
#[derive(Debug, Default)]
pub struct Scheduler {
    clock: Clock,
    is_clock_stored: bool,
    queues: Vec<Queue>,
    free_indices: Vec<QueueIndex>,
    /// The queues by the hash of their service.
    indices: HashTable<u32>,
    hasher: RandomState,
    /// The waiting queues that have missed a wave or a block.
    heap: BinaryHeap<Reverse<QueuePosition>>,
    /// The other waiting queues. Without a backlog, they are in order and all run in the next wave.
    arrivals: Vec<QueuePosition>,
    /// The virtual times at which the turns of the current wave start at the earliest, and end.
    wave_times: std::ops::Range<u64>,
    /// The virtual time below which a queue of the current wave gains no further share.
    wave_min_time: u64,
    /// The number of active queues at the start of the current wave.
    wave_active_count: u64,
    /// The queues to examine at the end of the block: the changed, the blocked and the empty ones.
    listed: Vec<QueueIndex>,
    /// The deadlines of all queues.
    deadlines: BTreeSet<(Timestamp, SegmentId, QueueIndex)>,
    stalled_lanes: BTreeSet<LaneId>,
    /// The services whose calls wait for the end of an arrival.
    stopped_services: BTreeSet<ServiceName>,
    pub source_usage: SourceUsage,
    /// Whether lanes have changed outside a turn, so that a waiting or stalled queue may have another status.
    has_stale_statuses: bool,
    stalled_count: u64,
    active_count: u64,
    paused_count: u64,
    request_bytes: u64,
    /// The fuel of the tasks of this block that started before their queue was heavy, and that of the others.
    light_fuel: u64,
    heavy_fuel: u64,
}

impl Scheduler {
    pub fn load(state: &impl StateRead) -> Result<Self, StateError> {
        let mut scheduler = Self { source_usage: SourceUsage::load(state)?, ..Self::default() };
        scan_records(state, &Table::WaitingQueue.build_key(&[]), &Table::WaitingQueue.get_end_key(), |key, value| {
            scheduler.stopped_services.insert(decode_record(key, value)?);
            Ok(true)
        })?;
        let Some(clock) = read_record(state, &Table::SchedulerClock.build_key(&[]))? else { return Ok(scheduler) };
        (scheduler.clock, scheduler.is_clock_stored) = (clock, true);
        scan_records(state, &Table::Queue.build_key(&[]), &Table::Queue.get_end_key(), |key, value| {
            let service = String::from_utf8_lossy(&key[1..]).parse().map_err(|error| build_record_error(key, error))?;
            let index = scheduler.open_queue(&service);
            let queue = &mut scheduler.queues[index];
            queue.record =
                QueueRecord { has_stopped_calls: queue.record.has_stopped_calls, ..decode_record(key, value)? };
            let balance_fuel = read_record(state, &Table::StartShare.build_name_key(&service))?;
            queue.start_share = StartShare::new(balance_fuel.unwrap_or(0));
            queue.is_stored = true;
            scheduler.request_bytes += queue.record.request_bytes;
            scheduler.paused_count += u64::from(queue.record.is_paused);
            if !queue.record.has_work() {
                scheduler.list_queue(index);
            } else {
                scheduler.active_count += 1;
                scheduler.mark_waiting(index);
            }
            Ok(true)
        })?;
        scheduler.heap.extend(scheduler.arrivals.drain(..).map(Reverse));
        scheduler.load_deadlines(state)?;
        Ok(scheduler)
    }

    /// Returns the number of services with tasks that wait neither for a resume nor for an unavailable group.
    pub fn get_active_count(&self) -> u64 {
        self.active_count
    }

    /// Returns how many of those have a request or a call, after a block.
    pub fn count_called_services(&self) -> u64 {
        let records = self.heap.iter().map(|Reverse((.., index))| &self.queues[*index].record);
        records.filter(|record| record.request_bytes > 0 || record.call_count > 0).count() as u64
    }

    pub fn has_runnable_work(&self, service: &ServiceName) -> bool {
        self.find_record(service).is_some_and(QueueRecord::has_work)
    }

    /// Returns the size of all queued requests.
    pub fn get_request_bytes(&self) -> u64 {
        self.request_bytes
    }

    /// Returns the size of the queued requests of `service`.
    pub fn get_service_request_bytes(&self, service: &ServiceName) -> u64 {
        self.find_record(service).map_or(0, |record| record.request_bytes)
    }

    /// Returns the number and the size of the queued calls.
    pub fn measure_calls(&self) -> (u64, u64) {
        let records = self.queues.iter().map(|queue| &queue.record);
        records.fold((0, 0), |(count, bytes), record| (count + record.call_count, bytes + record.call_bytes))
    }

    /// Returns the size of the queued calls to paused services.
    pub fn measure_paused_calls(&self) -> u64 {
        self.queues.iter().filter(|queue| queue.record.is_paused).map(|queue| queue.record.call_bytes).sum()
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
        self.indices.iter().map(|&index| &self.queues[index as usize].service)
    }

    /// Returns about when the oldest queued request of `service` was accepted, among those that no upgrade has delayed.
    pub fn get_oldest_request_time(&self, service: &ServiceName) -> Option<Timestamp> {
        self.find_record(service)
            .filter(|record| record.has_lane(LaneId::Requests))
            .map(|record| record.oldest_request_time)
    }

    pub fn is_paused(&self, service: &ServiceName) -> bool {
        self.paused_count > 0 && self.find_record(service).is_some_and(|record| record.is_paused)
    }

    /// Pauses or resumes `service`, whose task is running.
    pub fn set_paused(&mut self, service: &ServiceName, is_paused: bool) {
        let index = self.open_queue(service);
        let queue = &mut self.queues[index];
        assert_eq!(queue.status, Status::InWave, "only a task of {service} pauses or resumes it");
        let was_paused = std::mem::replace(&mut queue.record.is_paused, is_paused);
        self.paused_count = self.paused_count + u64::from(is_paused) - u64::from(was_paused);
    }

    /// Iterates over the services of which the next block can run a task, in no particular order.
    pub fn iter_runnable_services(&self, is_blocked: impl Fn(LaneId) -> bool) -> impl Iterator<Item = &ServiceName> {
        self.heap.iter().filter_map(move |Reverse((.., index))| {
            let Queue { record, service, .. } = &self.queues[*index];
            record.select_lane(record.last_lane_id, false, &is_blocked, |_| true).map(|_| service)
        })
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

    #[inline]
    pub fn push_task(&mut self, service: &ServiceName, task: Task) {
        self.push_lane_task(service, task.get_lane_id(), task);
    }

    pub fn push_lane_task(&mut self, service: &ServiceName, lane_id: LaneId, task: Task) {
        let index = self.open_queue(service);
        let queue = &mut self.queues[index];
        let record = &mut queue.record;
        if let Task::Request(request) = &task {
            if lane_id == LaneId::Requests && !record.has_lane(lane_id) {
                record.oldest_request_time = request.accepted_time;
            }
            let bytes = u64::from(compute_task_bytes(request.argument.len()));
            record.request_bytes += bytes;
            self.request_bytes += bytes;
        } else if let Task::Call(call) = &task {
            self.source_usage.add_call(call);
            record.call_count += 1;
            record.call_bytes += u64::from(compute_task_bytes(call.payload.argument.len()));
        }
        let lane_index = record.lanes.binary_search_by_key(&lane_id, |lane| lane.id).unwrap_or_else(|lane_index| {
            if record.lanes.len() == record.lanes.capacity() {
                record.lanes.reserve(3);
            }
            record.lanes.insert(lane_index, Lane::new(lane_id));
            lane_index
        });
        record.lanes[lane_index].push_task(task, queue.status == Status::InWave);
        queue.is_changed = true;
        match queue.status {
            Status::Empty if !record.has_work() => {}
            Status::Empty => {
                record.virtual_time = record.virtual_time.max(self.clock.virtual_time);
                self.assign_sequence(index);
                self.activate_queue(index);
            }
            Status::Stalled => {
                self.stalled_count -= 1;
                self.activate_queue(index);
            }
            Status::Blocked => self.mark_waiting(index),
            Status::Waiting | Status::InWave => {}
        }
        self.list_queue(index);
    }

    /// Replaces the content of `wave` by the queues of the next wave. [`Self::end_turn`] must follow for each.
    pub fn begin_wave(&mut self, max_block_fuel: u64, wave: &mut Vec<QueueIndex>) {
        wave.clear();
        let positions = self.arrivals.iter().chain(self.heap.peek().map(|Reverse(position)| position));
        let Some(min_time) = positions.map(|(time, ..)| *time).min() else { return };
        self.clock.virtual_time = self.clock.virtual_time.max(min_time);
        let horizon = self.clock.virtual_time + max_block_fuel.div_ceil(self.active_count.max(HEAVY_QUEUE_DIVISOR));
        self.wave_times = self.clock.virtual_time..horizon;
        self.wave_active_count = self.active_count;
        self.wave_min_time =
            self.clock.virtual_time.saturating_sub(MAX_LAG_BLOCK_COUNT * max_block_fuel / self.active_count);
        while let Some(&Reverse(position)) = self.heap.peek().filter(|Reverse((time, ..))| *time < horizon) {
            self.arrivals.push(position);
            self.heap.pop();
        }
        // This sort merges sorted runs in linear time.
        self.arrivals.sort();
        for position @ (time, _, index) in self.arrivals.drain(..) {
            if time < horizon {
                self.queues[index].status = Status::InWave;
                wave.push(index);
            } else {
                self.heap.push(Reverse(position));
            }
        }
    }

    pub fn prefetch_queue(&self, index: QueueIndex) {
        prefetch_value(&self.queues[index]);
    }

    /// Loads the queues `indices` and their first tasks into the CPU cache, so that their misses overlap.
    pub fn prefetch_tasks(&self, indices: &[QueueIndex]) {
        indices.iter().for_each(|&index| self.prefetch_queue(index));
        let lanes = indices.iter().flat_map(|&index| &self.queues[index].record.lanes);
        let tasks = lanes.flat_map(|lane| lane.iter_tail().take(2));
        tasks.clone().for_each(prefetch_value);
        tasks.for_each(Task::prefetch_content);
    }

    /// Iterates over the first task in memory of each lane of the queues `indices`.
    pub fn iter_first_tasks(&self, indices: &[QueueIndex]) -> impl Iterator<Item = &Task> {
        indices.iter().flat_map(|&index| &self.queues[index].record.lanes).filter_map(|lane| lane.iter_tail().next())
    }

    pub fn get_service(&self, index: QueueIndex) -> &ServiceName {
        &self.queues[index].service
    }

    /// Returns the fuel from which the turn of queue `index` starts no further task.
    pub fn get_turn_fuel(&self, index: QueueIndex) -> u64 {
        self.wave_times.end - self.queues[index].record.virtual_time.max(self.wave_times.start)
    }

    /// Decodes the stored ones among about the first `task_count` tasks of queue `index`. Returns the size of the new arguments.
    pub fn decode_tasks(
        &mut self,
        index: QueueIndex,
        state: &impl StateRead,
        task_count: usize,
    ) -> Result<usize, StateError> {
        let lanes = &mut self.queues[index].record.lanes;
        let lane_task_count = task_count.div_ceil(lanes.len().max(1));
        lanes.iter_mut().map(|lane| lane.decode_tasks(state, lane_task_count)).sum()
    }

    /// Iterates over the tasks in memory that the turn of queue `index` would take if they used no fuel. Each has
    /// the index and the ID of its lane.
    pub fn iter_turn_tasks(
        &self,
        index: QueueIndex,
        is_blocked: impl Fn(LaneId) -> bool,
    ) -> impl Iterator<Item = (usize, LaneId, &Task)> {
        let Queue { record, start_share, .. } = &self.queues[index];
        let mut lanes: SmallVec<[_; 2]> = record.lanes.iter().map(|lane| lane.iter_wave_tasks().peekable()).collect();
        let mut last_lane_id = record.last_lane_id;
        std::iter::from_fn(move || {
            let has_task = |index: usize| lanes[index].peek().is_some();
            let (lane_index, _) =
                record.select_lane(last_lane_id, start_share.has_priority(), &is_blocked, has_task)?;
            if record.lanes[lane_index].id != LaneId::Resumes {
                last_lane_id = record.lanes[lane_index].id;
            }
            Some((lane_index, record.lanes[lane_index].id, lanes[lane_index].next()?))
        })
    }

    /// Takes the next task in the turn of queue `index`, skipping calls from groups that are blocked.
    /// [`Self::charge_fuel`] must follow.
    #[inline]
    pub fn pop_task(
        &mut self,
        index: QueueIndex,
        state: &mut impl StateWrite,
        max_block_fuel: u64,
        is_blocked: impl Fn(LaneId) -> bool,
    ) -> Result<Option<Task>, StateError> {
        // The budget grows with the other work, so that a block that is long anyway does not starve the heavy queues.
        let has_heavy_budget = self.heavy_fuel < max_block_fuel / HEAVY_BUDGET_DIVISOR + self.light_fuel;
        let queue = &mut self.queues[index];
        if queue.has_run_long_task || (queue.is_heavy(max_block_fuel) && !has_heavy_budget) {
            return Ok(None);
        }
        let record = &mut queue.record;
        let has_task = |index: usize| record.lanes[index].has_wave_task();
        let selection = record.select_lane(record.last_lane_id, queue.start_share.has_priority(), is_blocked, has_task);
        let Some((lane_index, is_contended)) = selection else { return Ok(None) };
        let lane = &mut record.lanes[lane_index];
        queue.start_share.begin_task(lane.id == LaneId::Resumes, is_contended);
        let task = lane.pop_task(state)?;
        lane.iter_tail().skip(1).take(1).for_each(Task::prefetch_content);
        if let LaneId::SealedGroupCalls(rank, _) = lane.id
            && !lane.is_empty()
        {
            holding::seal_lane(lane, state, rank)?;
        }
        if lane.id != LaneId::Resumes {
            record.last_lane_id = lane.id;
        }
        if lane.is_empty() {
            record.lanes.remove(lane_index);
        }
        if let Task::Request(request) = &task {
            let bytes = u64::from(compute_task_bytes(request.argument.len()));
            if record.last_lane_id == LaneId::Requests {
                record.oldest_request_time = request.accepted_time;
            }
            record.request_bytes -= bytes;
            self.request_bytes -= bytes;
        } else if let Task::Call(call) = &task {
            self.source_usage.remove_call(call);
            record.call_count -= 1;
            record.call_bytes -= u64::from(compute_task_bytes(call.payload.argument.len()));
        }
        Ok(Some(task))
    }

    /// Accounts for the task that [`Self::pop_task`] took from queue `index`.
    pub fn charge_fuel(&mut self, index: QueueIndex, fuel: u64, max_block_fuel: u64) {
        let queue = &mut self.queues[index];
        *if queue.is_heavy(max_block_fuel) { &mut self.heavy_fuel } else { &mut self.light_fuel } += fuel;
        queue.block_fuel += fuel;
        queue.start_share.charge_fuel(fuel, max_block_fuel);
        queue.has_run_long_task = fuel > max_block_fuel / LONG_TASK_DIVISOR;
    }

    /// Ends the turn of queue `index`, whose tasks have used `turn_fuel`. Without a task, the queue keeps its position.
    /// It is then blocked until it gets another task or the block ends.
    pub fn end_turn(&mut self, index: QueueIndex, turn_fuel: u64) {
        self.list_queue(index);
        let queue = &mut self.queues[index];
        let deferred_count: usize = queue.record.lanes.iter_mut().map(Lane::take_deferred_count).sum();
        if turn_fuel == 0 && deferred_count == 0 {
            queue.status = Status::Blocked;
            return;
        }
        if turn_fuel > 0 {
            queue.is_changed = true;
            queue.record.virtual_time = queue.record.virtual_time.max(self.wave_min_time) + turn_fuel;
            // The clock also advances while only new queues run, so that they cannot starve the older ones.
            self.clock.virtual_time += turn_fuel / self.wave_active_count;
            if !queue.record.has_work() {
                queue.status = Status::Empty;
                self.active_count -= 1;
                return;
            }
            self.assign_sequence(index);
        }
        self.active_count -= 1;
        self.activate_queue(index);
    }

    /// Stores the queues that have tasks or a debt above their share of a block, and removes the others.
    pub fn finish_block(&mut self, state: &mut impl StateWrite, max_block_fuel: u64) {
        let min_debt_fuel = max_block_fuel / self.active_count.clamp(MIN_DEBT_DIVISORS.0, MIN_DEBT_DIVISORS.1);
        let debt_threshold = if self.active_count == 0 { u64::MAX } else { self.clock.virtual_time + min_debt_fuel };
        let mut writes = Vec::new();
        (self.light_fuel, self.heavy_fuel) = (0, 0);
        let listed = std::mem::take(&mut self.listed);
        for (position, &index) in listed.iter().enumerate() {
            listed.get(position + PREFETCH_DISTANCE).inspect(|index| self.prefetch_queue(**index));
            let queue = &mut self.queues[index];
            queue.is_listed = false;
            queue.record.lanes.iter_mut().for_each(Lane::drop_reader);
            (queue.has_run_long_task, queue.record.has_run_upgrade, queue.block_fuel) = (false, false, 0);
            let is_kept =
                queue.status != Status::Empty || queue.record.is_paused || queue.record.virtual_time > debt_threshold;
            if if is_kept { queue.is_changed } else { queue.is_stored } {
                writes.push((index, is_kept));
            }
            queue.is_changed = false;
            match queue.status {
                Status::Blocked => self.mark_waiting(index),
                Status::Empty if queue.record.is_paused => {}
                Status::Empty if is_kept => self.list_queue(index),
                Status::Empty => {
                    let entry = self.indices.find_entry(queue.name_hash, |&other| other as usize == index);
                    entry.expect("a listed queue has an index").remove();
                    self.free_indices.push(index);
                }
                Status::Waiting | Status::InWave | Status::Stalled => {}
            }
        }
        self.heap.extend(self.arrivals.drain(..).map(Reverse));
        // The order of `listed` differs after a restart.
        writes.sort_unstable_by_key(|(index, _)| &self.queues[*index].service);
        for (index, is_kept) in writes {
            self.write_queue(state, index, is_kept);
        }
        self.write_clock(state);
        self.source_usage.write_record(state);
    }

    fn write_queue(&mut self, state: &mut impl StateWrite, index: QueueIndex, is_kept: bool) {
        self.trim_deadlines(state, index);
        let queue = &mut self.queues[index];
        let key = Table::Queue.build_name_key(&queue.service);
        queue.is_stored = is_kept;
        match queue.start_share.finish_block(!queue.record.lanes.is_empty()) {
            Some(0) => state.delete(&Table::StartShare.build_name_key(&queue.service)),
            Some(fuel) => state.put_record(&Table::StartShare.build_name_key(&queue.service), &fuel, false),
            None => {}
        }
        if !is_kept {
            return state.delete(&key);
        }
        let mut deadlines = Vec::new();
        for lane in &mut queue.record.lanes {
            lane.write_segments(state, &mut self.clock.next_sequence, &mut deadlines);
        }
        state.put_record(&key, &queue.record, false);
        deadlines.into_iter().for_each(|(id, deadline)| self.set_deadline(state, index, id, Some(deadline)));
    }

    fn write_clock(&mut self, state: &mut impl StateWrite) {
        let key = Table::SchedulerClock.build_key(&[]);
        let has_queues = self.active_count + self.stalled_count + self.paused_count > 0;
        if has_queues {
            state.put_record(&key, &self.clock, false);
        } else {
            if self.is_clock_stored {
                state.delete(&key);
            }
            self.clock = Clock::default();
        }
        self.is_clock_stored = has_queues;
    }

    fn find_record(&self, service: &ServiceName) -> Option<&QueueRecord> {
        self.find_queue(service, self.hasher.hash_one(service)).map(|index| &self.queues[index].record)
    }

    #[inline]
    fn find_queue(&self, service: &ServiceName, name_hash: u64) -> Option<QueueIndex> {
        self.indices
            .find(name_hash, |&index| self.queues[index as usize].service == *service)
            .map(|&index| index as usize)
    }

    /// Returns the queue of `service`, and creates it if there is none.
    fn open_queue(&mut self, service: &ServiceName) -> QueueIndex {
        let name_hash = self.hasher.hash_one(service);
        if let Some(index) = self.find_queue(service, name_hash) {
            return index;
        }
        self.free_indices.iter().nth_back(PREFETCH_DISTANCE).inspect(|index| self.prefetch_queue(**index));
        let queue = Queue {
            name_hash,
            service: service.clone(),
            record: QueueRecord {
                has_stopped_calls: self.stopped_services.contains(service),
                ..QueueRecord::default()
            },
            start_share: StartShare::default(),
            deadlines: BTreeMap::new(),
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
        self.indices.insert_unique(name_hash, index as u32, |&other| self.queues[other as usize].name_hash);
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

    fn mark_waiting(&mut self, index: QueueIndex) {
        let queue = &mut self.queues[index];
        queue.status = Status::Waiting;
        self.arrivals.push((queue.record.virtual_time, queue.record.sequence, index));
    }
}

#[cfg(test)]
mod tests;
