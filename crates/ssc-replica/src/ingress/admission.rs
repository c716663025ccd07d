//! The limits on the requests that one replica has admitted and not yet applied.
//!
//! The limits are in estimated CPU time, which is wrong by the speed of the host, the share of it that the replica
//! gets, and the work that requests cause in services. Two controllers therefore follow measured delays.
//!
//! - The *window* bounds the own batches in progress. It starts small, and each full batch corrects it by the ratio of
//!   the target to the time until its block is applied. Calls and responses take the same path and have no window, so requests
//!   get only the time that those leave. The excess waits in the queue, where it has cost nothing and can still be declined.
//! - A request may wait in the queue for twice its target, or twice the time that a stall or a slow period has cost.
//!   The replica is *overloaded* once one has waited longer. The queue then holds less than a window, and requests expire at the target.
//!
//! Both targets include the *base delay*, which admitting less would not remove: distance, disks and long blocks.
//! The settings limit both sizes, in proportion to the measured throughput where that exceeds the nominal one.
//! `journal/admission.md` and `journal/overload.md` have the measurements behind the constants.

use std::time::Duration;

use ssc_types::{DecayingPeak, Digest, MonotonicTime, MovingAverage};

use crate::config::ReplicaSettings;
use crate::dissemination::batch::MAX_BLOCK_COST_US;
use crate::dissemination::batch_pool::MAX_UNCERTIFIED_REQUEST_BYTES;
use crate::ingress::slowdown::SlowdownMeter;

/// The scale at which the size of a batch is that of the settings.
const FULL_SCALE: u64 = 1024;
/// The scale at the start, and the one to which an unused window returns.
const INITIAL_SCALE: u64 = FULL_SCALE / 4;
/// The smallest scale. Each correction also adds it, which makes the windows of the members converge.
const MIN_SCALE: u64 = FULL_SCALE / 64;
/// The limit of one correction, relative to the scale of its batch, and that limit during a backlog of execution.
const MAX_GROWTH_FACTOR: f64 = 2.0;
const MAX_BACKLOG_FACTOR: f64 = 0.875;
/// A batch that is less than half full shrinks the scale by itself divided by this.
const UNUSED_DECAY_DIVISOR: u64 = 32;
/// The target for the delay of a batch is the sum of these multiples of `queueing_delay`, of the base delay, and of the time
/// by which the busiest member that the batch needs was below [`SATURATED_UTILIZATION`].
const QUEUEING_DELAY_MULTIPLE: f64 = 0.5;
const BASE_DELAY_MULTIPLE: f64 = 1.5;
const IDLE_TIME_MULTIPLE: f64 = 2.5;
const SATURATED_UTILIZATION: f64 = 0.9;
/// Without an overload, requests may wait for this multiple of their target or of the lost time.
const MAX_WAIT_MULTIPLE: u32 = 2;
/// The estimated cost of own requests per second for which the settings suffice.
const NOMINAL_THROUGHPUT: Duration = Duration::from_millis(125);
/// The highest multiple of the settings that a higher throughput allows.
const MAX_THROUGHPUT_FACTOR: f64 = 16.0;
/// The size of the queue of one flow during an overload, in windows. A full queue declines at once, so it should fill before
/// its requests expire.
const OVERLOADED_QUEUE_WINDOW_COUNT: f64 = 0.75;
/// How long the overload lasts after the queue has shed a request.
const OVERLOAD_DURATION: Duration = Duration::from_millis(500);
/// How much longer requests may wait while the disks limit the group. It then completes so few large requests that a
/// declined one could lose against the others until its expiry.
const SLOW_DISK_QUEUE_DELAY: Duration = Duration::from_secs(5);
/// Members that wait for their disks are mostly idle. Above this mean utilization, a lack of CPU time makes the disks appear slow.
const MAX_SLOW_DISK_UTILIZATION: f64 = 0.5;
/// The number of blocks over which that mean is taken.
const UTILIZATION_BLOCK_COUNT: f64 = 16.0;
/// The cost of the blocks, per member, that is too small to explain a delay.
const NEGLIGIBLE_MEMBER_COST_US: u64 = 1000;
/// The number of services with queued requests or calls at which execution counts as overloaded. Fewer ones are declined singly.
const MAX_BACKLOGGED_SERVICE_COUNT: u64 = 64;
/// How many own batches with requests may be in progress, and how many full ones make a window.
const MAX_UNAPPLIED_BATCH_COUNT: usize = 6;
const WINDOW_BATCH_COUNT: u64 = 3;
const MAX_BATCH_COST_US: u64 = MAX_BLOCK_COST_US / 2;

/// The requests of an own batch.
pub(crate) struct BatchedRequests {
    pub digest: Digest,
    pub cost_us: u64,
    pub size: usize,
}

/// What has happened since the start of the replica.
#[derive(Clone, Copy, Default)]
struct Totals {
    /// The cost of the applied requests of all members, and of the inducted messages.
    applied_cost_us: u64,
    own_applied_cost_us: u64,
    busy_time: Duration,
}

struct UnappliedBatch {
    requests: BatchedRequests,
    send_time: MonotonicTime,
    /// The values of [`Admission`] at that time.
    scale: u64,
    totals: Totals,
    is_full: bool,
}

pub(crate) struct Admission {
    batch_cost_us: u64,
    /// The limit that the speed of the disk sets.
    max_batch_cost_us: u64,
    disk_delay: Duration,
    queue_cost_us: u64,
    queueing_delay: Duration,
    scale: u64,
    /// The estimated cost of the own requests that are applied per second.
    throughput: DecayingPeak,
    /// Its ratio to the nominal throughput at the last own batch, and at least 1.
    throughput_factor: f64,
    base_delay: Option<MovingAverage>,
    slowdown: SlowdownMeter,
    /// A longer stall leaves no backlog, because the replica stops serving.
    stall_timeout: Duration,
    /// The fraction of the time for which the busiest member that a block needs has recently been busy.
    quorum_utilization: f64,
    mean_utilization: f64,
    shedding_end_time: MonotonicTime,
    overload_end_time: MonotonicTime,
    totals: Totals,
    /// The cost of requests that explains no delay. It is above that of the smallest windows of all members.
    negligible_cost_us: u64,
    has_execution_backlog: bool,
    is_leader: bool,
    unapplied: Vec<UnappliedBatch>,
}

fn apply_factor(value: u64, factor: f64) -> u64 {
    (value as f64 * factor) as u64
}

impl UnappliedBatch {
    fn get_delay(&self, now: MonotonicTime) -> Duration {
        now.saturating_sub(self.send_time).max(Duration::from_micros(1))
    }
}

impl Admission {
    pub fn new(settings: &ReplicaSettings, member_count: usize) -> Self {
        Self {
            batch_cost_us: settings.batch_cost_us.clamp(1, MAX_BATCH_COST_US),
            max_batch_cost_us: u64::MAX,
            disk_delay: Duration::ZERO,
            queue_cost_us: settings.queue_cost_us,
            queueing_delay: settings.queueing_delay,
            scale: INITIAL_SCALE,
            throughput: DecayingPeak::default(),
            throughput_factor: 1.0,
            base_delay: None,
            slowdown: SlowdownMeter::default(),
            stall_timeout: settings.stall_timeout,
            quorum_utilization: 0.0,
            mean_utilization: 0.0,
            shedding_end_time: MonotonicTime::ZERO,
            overload_end_time: MonotonicTime::ZERO,
            totals: Totals::default(),
            negligible_cost_us: member_count as u64 * NEGLIGIBLE_MEMBER_COST_US,
            has_execution_backlog: false,
            is_leader: false,
            unapplied: Vec::new(),
        }
    }

    pub fn set_member_count(&mut self, member_count: usize) {
        self.negligible_cost_us = member_count as u64 * NEGLIGIBLE_MEMBER_COST_US;
    }

    /// Returns whether the queue has recently declined a request. A stall can cause that without an overload.
    pub fn is_shedding(&self, now: MonotonicTime) -> bool {
        now < self.shedding_end_time
    }

    pub fn is_overloaded(&self, now: MonotonicTime) -> bool {
        now < self.overload_end_time
    }

    /// Returns 100, or during an overload the size of the queue in percent of its full size, which is less.
    pub fn get_queue_percent(&self, now: MonotonicTime) -> u8 {
        let percent = 100 * self.get_queue_cost_us(now) / self.get_full_queue_cost_us().max(1);
        if self.is_overloaded(now) { percent.min(99) as u8 } else { 100 }
    }

    pub fn is_window_reduced(&self) -> bool {
        self.scale < INITIAL_SCALE
    }

    /// Returns the cost at which an own batch is full.
    pub fn get_batch_cost_us(&self) -> u64 {
        self.batch_cost_us.saturating_mul(self.scale).div_ceil(FULL_SCALE).min(self.max_batch_cost_us)
    }

    pub fn follow_disks(&mut self, max_batch_cost_us: u64, are_disks_slow: bool) {
        let extends_wait = are_disks_slow && self.mean_utilization < MAX_SLOW_DISK_UTILIZATION;
        self.max_batch_cost_us = max_batch_cost_us;
        self.disk_delay = if extends_wait { SLOW_DISK_QUEUE_DELAY } else { Duration::ZERO };
    }

    fn get_window_cost_us(&self) -> u64 {
        WINDOW_BATCH_COUNT * self.get_batch_cost_us()
    }

    /// Returns [`Self::get_queue_cost_us`] without an overload.
    pub fn get_full_queue_cost_us(&self) -> u64 {
        apply_factor(self.queue_cost_us, self.throughput_factor)
    }

    /// Returns the cost of the requests of one flow that may wait for a batch.
    pub fn get_queue_cost_us(&self, now: MonotonicTime) -> u64 {
        // On slow disks, a window lasts for a second and holds less than a light flow sends in that time.
        if self.is_overloaded(now) && self.disk_delay.is_zero() {
            self.get_full_queue_cost_us().min(apply_factor(self.get_window_cost_us(), OVERLOADED_QUEUE_WINDOW_COUNT))
        } else {
            self.get_full_queue_cost_us()
        }
    }

    /// Returns the time before which the requests that a batch could take now are too old.
    pub fn get_expiry_time(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let target = self.queueing_delay + self.disk_delay + self.base_delay.unwrap_or_default().get_mean();
        let lost_time = if self.is_overloaded(now) { Duration::ZERO } else { self.slowdown.get_peak_lost_time(now) };
        let target_multiple = if self.is_shedding(now) { 1 } else { MAX_WAIT_MULTIPLE };
        let max_wait = (target_multiple * target).max(MAX_WAIT_MULTIPLE * lost_time);
        self.has_batch_capacity().then(|| now.saturating_sub(max_wait))
    }

    /// Returns whether another own batch may contain requests.
    pub fn has_batch_capacity(&self) -> bool {
        let batches = self.unapplied.iter().map(|batch| &batch.requests);
        batches.len() < MAX_UNAPPLIED_BATCH_COUNT
            && batches.clone().map(|batch| batch.size).sum::<usize>() < MAX_UNCERTIFIED_REQUEST_BYTES
            && batches.map(|batch| batch.cost_us).sum::<u64>() < self.get_window_cost_us()
    }

    /// Records an own batch that has been sent.
    pub fn insert_batch(&mut self, now: MonotonicTime, requests: BatchedRequests) {
        let is_full = requests.cost_us >= self.get_batch_cost_us();
        let (scale, totals) = (self.scale, self.totals);
        self.unapplied.push(UnappliedBatch { requests, send_time: now, scale, totals, is_full });
    }

    /// Records that a request has expired in the queue, which starts or prolongs an overload.
    pub fn observe_expiry(&mut self, now: MonotonicTime) {
        self.shedding_end_time = now + OVERLOAD_DURATION;
        self.overload_end_time = self.shedding_end_time;
    }

    /// Records that a full queue has declined a request, which prolongs an overload.
    pub fn observe_full_queue(&mut self, now: MonotonicTime) {
        self.shedding_end_time = now + OVERLOAD_DURATION;
        if self.is_overloaded(now) {
            self.overload_end_time = self.shedding_end_time;
        }
    }

    /// Records an applied block whose requests and messages cost `cost_us`. No queued request is older than `queue_start_time`.
    pub fn observe_block(&mut self, now: MonotonicTime, cost_us: u64, queue_start_time: Option<MonotonicTime>) {
        self.totals.applied_cost_us += cost_us;
        self.mean_utilization += (self.quorum_utilization - self.mean_utilization) / UTILIZATION_BLOCK_COUNT;
        let start_times = self.unapplied.first().map(|batch| batch.send_time).into_iter().chain(queue_start_time);
        let max_wait = now.saturating_sub(start_times.min().unwrap_or(now));
        self.slowdown.observe_block(now, cost_us, max_wait.min(self.stall_timeout));
    }

    /// Sets whether the replica leads other members. Its window then does not grow: its batches have the shortest delay and would
    /// displace all others, and every member verifies them.
    pub fn set_leader(&mut self, is_leader: bool) {
        self.is_leader = is_leader;
    }

    pub fn set_quorum_utilization(&mut self, utilization: f64) {
        self.quorum_utilization = utilization;
    }

    pub fn observe_busy_time(&mut self, duration: Duration) {
        self.totals.busy_time += duration;
    }

    /// Records how many services an applied block has left with queued requests or calls. Admitting less would not
    /// shorten a backlog of resumptions and timers alone.
    pub fn observe_backlog(&mut self, service_count: u64) {
        self.has_execution_backlog = service_count >= MAX_BACKLOGGED_SERVICE_COUNT;
    }

    /// Removes the own batches that are applied, and adjusts the window to their delays.
    pub fn remove_applied(&mut self, now: MonotonicTime, is_applied: impl Fn(&Digest) -> bool) {
        while let Some(index) = self.unapplied.iter().position(|batch| is_applied(&batch.requests.digest)) {
            let batch = self.unapplied.remove(index);
            self.measure_throughput(now, &batch);
            self.adjust_scale(now, &batch);
        }
    }

    fn measure_throughput(&mut self, now: MonotonicTime, batch: &UnappliedBatch) {
        self.totals.own_applied_cost_us += batch.requests.cost_us;
        let cost = Duration::from_micros(self.totals.own_applied_cost_us - batch.totals.own_applied_cost_us);
        self.throughput.add_sample(now, cost.div_f64(batch.get_delay(now).as_secs_f64()));
        let factor = self.throughput.get_peak(now).div_duration_f64(NOMINAL_THROUGHPUT);
        self.throughput_factor = factor.clamp(1.0, MAX_THROUGHPUT_FACTOR);
    }

    /// Returns the base delay, which falls to the delay of `batch` at once, and rises toward it slowly.
    fn update_base_delay(&mut self, delay: Duration, batch: &UnappliedBatch) -> Duration {
        self.base_delay.take_if(|base_delay| delay < base_delay.get_mean());
        let base_delay = self.base_delay.get_or_insert(MovingAverage::new(delay));
        // The windows of all members cause the delay. If one could raise its base by it, that one would displace the others.
        if self.totals.applied_cost_us - batch.totals.applied_cost_us <= self.negligible_cost_us {
            base_delay.add_sample(delay);
        }
        base_delay.get_mean()
    }

    fn adjust_scale(&mut self, now: MonotonicTime, batch: &UnappliedBatch) {
        let delay = batch.get_delay(now);
        // A smaller window shortens the delay only while some member on its path is busy. A fast member idles while it
        // waits for a saturated quorum.
        let busy_time = (self.totals.busy_time - batch.totals.busy_time).max(delay.mul_f64(self.quorum_utilization));
        let idle_time = delay.mul_f64(SATURATED_UTILIZATION).saturating_sub(busy_time);
        // The group needs large blocks to make up for a slow period.
        let lost_time = if self.is_overloaded(now) { Duration::ZERO } else { self.slowdown.get_lost_time() };
        let target_delay = lost_time.min(self.queueing_delay)
            + self.queueing_delay.mul_f64(QUEUEING_DELAY_MULTIPLE)
            + self.update_base_delay(delay, batch).mul_f64(BASE_DELAY_MULTIPLE)
            + idle_time.mul_f64(IDLE_TIME_MULTIPLE);
        let ratio = target_delay.div_duration_f64(delay);
        // A correction applies to the scale that caused the delay, so the batches in progress do not repeat it.
        let scale = if self.has_execution_backlog {
            self.scale.min(apply_factor(batch.scale, ratio.min(MAX_BACKLOG_FACTOR)))
        } else if batch.is_full {
            // The window shrinks by the whole ratio, and grows by half of it.
            apply_factor(batch.scale, ratio.min(ratio.midpoint(1.0)).min(MAX_GROWTH_FACTOR)) + MIN_SCALE
        } else if self.scale < INITIAL_SCALE && delay <= target_delay {
            self.scale + MIN_SCALE
        } else if self.scale > INITIAL_SCALE && 2 * batch.requests.cost_us < self.get_batch_cost_us() {
            self.scale - self.scale / UNUSED_DECAY_DIVISOR
        } else {
            self.scale
        };
        let max_scale = if self.is_leader { INITIAL_SCALE } else { apply_factor(FULL_SCALE, self.throughput_factor) };
        self.scale = scale.clamp(MIN_SCALE, max_scale.min(FULL_SCALE * MAX_BATCH_COST_US / self.batch_cost_us));
    }
}

#[cfg(test)]
mod tests;
