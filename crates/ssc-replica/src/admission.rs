//! The limits on the requests that one replica has admitted and no certified block contains yet.
//!
//! The limits are in estimated CPU time, which is wrong by the speed of the host, the share of it that the replica
//! gets, and the work that requests cause in services. Two controllers therefore follow measured delays.
//!
//! - The *window* bounds the uncertified own batches. It starts small, and each full batch corrects it by the ratio of
//!   the target to the time until its certificate. Blocks thus stay short, and the excess waits in the queue, where it
//!   has cost nothing and can still be declined.
//! - The queue is deep, so that a stall or a burst declines nothing. The replica is *overloaded* once the wait in the
//!   queue is long and does not fall. The queue then holds 1.5 windows, and requests expire in it.
//!
//! Both targets include the *base delay*, which admitting less would not remove: distance, disks and long blocks.
//! `journal/admission.md` has the measurements behind the constants.

use std::time::Duration;

use ssc_types::{Digest, MonotonicTime};

use crate::batch::MAX_BLOCK_COST_US;
use crate::config::ReplicaSettings;

/// The scale at which the size of a batch is that of the settings.
const FULL_SCALE: u64 = 1024;
/// The scale at the start, and the one to which an unused window returns.
const INITIAL_SCALE: u64 = FULL_SCALE / 4;
/// The smallest scale. Each correction also adds it, which makes the windows of the members converge.
const MIN_SCALE: u64 = FULL_SCALE / 64;
/// How long the wait in the queue must exceed its target without falling before the replica is overloaded.
const LATE_DURATION: Duration = Duration::from_millis(200);
/// How long the overload lasts after the queue has shed a request.
const OVERLOAD_DURATION: Duration = Duration::from_millis(500);
/// How much longer requests may wait while the disks limit the group. It then completes so few large requests that a
/// declined one could lose against the others until its expiry.
const SLOW_DISK_QUEUE_DELAY: Duration = Duration::from_secs(5);
/// The cost of requests per member that is too small to explain a delay.
const NEGLIGIBLE_MEMBER_COST_US: u64 = 1000;
/// The number of services with queued work at which execution counts as overloaded. Fewer ones are declined singly.
const MAX_BACKLOGGED_SERVICE_COUNT: u64 = 64;
/// How many own batches with requests may be uncertified, and how many full ones make a window.
const MAX_UNCERTIFIED_BATCH_COUNT: usize = 6;
const WINDOW_BATCH_COUNT: u64 = 3;
/// No own batch with requests is added once the uncertified ones have this size.
pub(crate) const MAX_UNCERTIFIED_REQUEST_BYTES: usize = 2 << 20;

/// The requests of an own batch.
pub(crate) struct BatchedRequests {
    pub digest: Digest,
    pub cost_us: u64,
    pub size: usize,
    /// The longest time that one of them has waited in the queue.
    pub queue_delay: Duration,
}

/// What has happened since the start of the replica.
#[derive(Clone, Copy, Default)]
struct Totals {
    /// The cost of the certified requests of all members.
    certified_cost_us: u64,
    busy_time: Duration,
}

/// A run of batches whose queue delay exceeds its target.
struct LatePeriod {
    /// When the delay last fell by more than an eighth of the elapsed time, and to what.
    time: MonotonicTime,
    delay: Duration,
    /// How long it may take to fall again. After a stall, that is the length of the stall.
    timeout: Duration,
}

struct UncertifiedBatch {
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
    base_delay: Option<Duration>,
    late_period: Option<LatePeriod>,
    overload_end_time: MonotonicTime,
    totals: Totals,
    /// The cost of requests that explains no delay. It is above that of the smallest windows of all members.
    negligible_cost_us: u64,
    has_execution_backlog: bool,
    uncertified: Vec<UncertifiedBatch>,
}

impl Admission {
    pub fn new(settings: &ReplicaSettings, member_count: usize) -> Self {
        Self {
            batch_cost_us: settings.batch_cost_us.min(MAX_BLOCK_COST_US / 2),
            max_batch_cost_us: u64::MAX,
            disk_delay: Duration::ZERO,
            queue_cost_us: settings.queue_cost_us,
            queueing_delay: settings.queueing_delay,
            scale: INITIAL_SCALE,
            base_delay: None,
            late_period: None,
            overload_end_time: MonotonicTime::ZERO,
            totals: Totals::default(),
            negligible_cost_us: member_count as u64 * NEGLIGIBLE_MEMBER_COST_US,
            has_execution_backlog: false,
            uncertified: Vec::new(),
        }
    }

    pub fn is_overloaded(&self, now: MonotonicTime) -> bool {
        now < self.overload_end_time
    }

    /// Returns 100, or during an overload the size of the queue in percent of its setting, which is less.
    pub fn get_queue_percent(&self, now: MonotonicTime) -> u8 {
        let percent = 100 * self.get_queue_cost_us(now) / self.queue_cost_us.max(1);
        if self.is_overloaded(now) { percent.min(99) as u8 } else { 100 }
    }

    /// Returns the cost at which an own batch is full.
    pub fn get_batch_cost_us(&self) -> u64 {
        self.batch_cost_us.saturating_mul(self.scale).div_ceil(FULL_SCALE).min(self.max_batch_cost_us)
    }

    pub fn follow_disks(&mut self, max_batch_cost_us: u64, are_disks_slow: bool) {
        self.max_batch_cost_us = max_batch_cost_us;
        self.disk_delay = if are_disks_slow { SLOW_DISK_QUEUE_DELAY } else { Duration::ZERO };
    }

    fn get_window_cost_us(&self) -> u64 {
        WINDOW_BATCH_COUNT * self.get_batch_cost_us()
    }

    /// Returns the cost of the requests of one flow that may wait for a batch.
    pub fn get_queue_cost_us(&self, now: MonotonicTime) -> u64 {
        if self.is_overloaded(now) {
            self.queue_cost_us.min(self.get_window_cost_us() * 3 / 2)
        } else {
            self.queue_cost_us
        }
    }

    /// Returns the time before which the requests that a batch could take now are too old, if the replica is overloaded.
    pub fn get_expiry_time(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        (self.is_overloaded(now) && self.has_batch_capacity()).then(|| now.saturating_sub(self.get_max_queue_delay()))
    }

    fn get_max_queue_delay(&self) -> Duration {
        self.queueing_delay + self.disk_delay + self.base_delay.unwrap_or_default()
    }

    /// Returns whether another own batch may contain requests.
    pub fn has_batch_capacity(&self) -> bool {
        let batches = self.uncertified.iter().map(|batch| &batch.requests);
        batches.len() < MAX_UNCERTIFIED_BATCH_COUNT
            && batches.clone().map(|batch| batch.size).sum::<usize>() < MAX_UNCERTIFIED_REQUEST_BYTES
            && batches.map(|batch| batch.cost_us).sum::<u64>() < self.get_window_cost_us()
    }

    /// Records a new own batch, and detects an overload by its queue delay.
    pub fn insert_batch(&mut self, now: MonotonicTime, requests: BatchedRequests) {
        let delay = requests.queue_delay;
        if delay <= self.get_max_queue_delay() {
            self.late_period = None;
        } else {
            let period =
                self.late_period.get_or_insert(LatePeriod { time: now, delay, timeout: LATE_DURATION.max(delay) });
            if delay + (now - period.time) / 8 < period.delay {
                (period.time, period.delay) = (now, delay);
            } else if now >= period.time + period.timeout {
                self.overload_end_time = now + OVERLOAD_DURATION;
            }
        }
        let is_full = requests.cost_us >= self.get_batch_cost_us();
        let (scale, totals) = (self.scale, self.totals);
        self.uncertified.push(UncertifiedBatch { requests, send_time: now, scale, totals, is_full });
    }

    /// Records that the queue has declined a request, which prolongs an overload.
    pub fn observe_shedding(&mut self, now: MonotonicTime) {
        if self.is_overloaded(now) {
            self.overload_end_time = now + OVERLOAD_DURATION;
        }
    }

    /// Records a certified block whose requests cost `cost_us`.
    pub fn observe_commit(&mut self, cost_us: u64) {
        self.totals.certified_cost_us += cost_us;
    }

    pub fn observe_busy_time(&mut self, duration: Duration) {
        self.totals.busy_time += duration;
    }

    /// Records how many services an applied block has left with queued work.
    pub fn observe_backlog(&mut self, service_count: u64) {
        self.has_execution_backlog = service_count >= MAX_BACKLOGGED_SERVICE_COUNT;
    }

    /// Removes the own batches that are certified, and adjusts the window to their delays.
    pub fn remove_certified(&mut self, now: MonotonicTime, is_certified: impl Fn(&Digest) -> bool) {
        while let Some(index) = self.uncertified.iter().position(|batch| is_certified(&batch.requests.digest)) {
            let batch = self.uncertified.remove(index);
            self.adjust_scale(now, &batch);
        }
    }

    fn adjust_scale(&mut self, now: MonotonicTime, batch: &UncertifiedBatch) {
        let delay = now.saturating_sub(batch.send_time);
        // The windows of all members cause the delay. If one could raise its base by it, that one would displace the others.
        let may_raise_base = self.totals.certified_cost_us - batch.totals.certified_cost_us <= self.negligible_cost_us;
        let base_delay = self.base_delay.unwrap_or(delay).min(delay);
        self.base_delay = Some(base_delay + if may_raise_base { (delay - base_delay) / 8 } else { Duration::ZERO });

        // A smaller window shortens the delay only while the replica is busy.
        let idle_time = delay.saturating_sub(self.totals.busy_time - batch.totals.busy_time);
        // A correction applies to the scale that caused the delay, so the batches in progress do not repeat it.
        let target_delay = self.queueing_delay / 2 + base_delay * 3 / 2 + 2 * idle_time;
        let proportional_scale = batch.scale * target_delay.as_micros() as u64 / delay.as_micros().max(1) as u64;
        let scale = if self.has_execution_backlog {
            self.scale.min(proportional_scale.clamp(batch.scale / 4, batch.scale * 7 / 8))
        } else if batch.is_full {
            proportional_scale.min(batch.scale.midpoint(proportional_scale)).clamp(batch.scale / 4, 2 * batch.scale)
                + MIN_SCALE
        } else if self.scale < INITIAL_SCALE && delay <= target_delay {
            self.scale + MIN_SCALE / 4
        } else if self.scale > INITIAL_SCALE && 2 * batch.requests.cost_us < self.get_batch_cost_us() {
            self.scale - self.scale / 32
        } else {
            self.scale
        };
        self.scale = scale.clamp(MIN_SCALE, FULL_SCALE);
    }
}

#[cfg(test)]
mod tests;
