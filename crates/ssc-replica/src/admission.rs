//! The limits on the requests that one replica has admitted and no certified block contains yet.
//!
//! The limits are in estimated CPU time, which is wrong by the speed of the host, the share of it that the replica
//! gets, and the work that requests cause in services. So one *scale* multiplies all of them, and follows the measured
//! delay from the admission of a request to the certificate of its batch:
//!
//! - The scale grows while the delay is below the target.
//! - It shrinks once full batches have been late for [`LATE_DURATION`], so a single stall declines nothing.
//! - It also shrinks while blocks leave the accepted work of many services queued, so that work goes first.
//!
//! The target includes the *base delay*, which admitting less would not remove: distance, disks and long blocks.

use std::time::Duration;

use ssc_types::{Digest, MonotonicTime};

use crate::batch::MAX_BLOCK_COST_US;
use crate::config::ReplicaSettings;

/// The scale at which the limits are those of the settings.
const FULL_SCALE: u64 = 1024;
const MIN_SCALE: u64 = FULL_SCALE / 32;
/// How long requests must be late without interruption before the scale shrinks.
const LATE_DURATION: Duration = Duration::from_millis(400);
/// The number of services with queued work at which execution counts as overloaded. Fewer ones are declined singly.
const MAX_BACKLOGGED_SERVICE_COUNT: u64 = 64;
/// How many own batches with requests may be uncertified, and how many of them may be full.
const MAX_UNCERTIFIED_BATCH_COUNT: usize = 6;
const MAX_UNCERTIFIED_FULL_BATCH_COUNT: u64 = 3;
/// No own batch with requests is added once the uncertified ones have this size.
pub(crate) const MAX_UNCERTIFIED_REQUEST_BYTES: usize = 2 << 20;

/// When a request was admitted, and under which limits.
#[derive(Clone, Copy)]
pub(crate) struct AdmissionRecord {
    pub time: MonotonicTime,
    scale: u64,
}

/// The requests of an own batch.
pub(crate) struct BatchedRequests {
    pub digest: Digest,
    pub cost_us: u64,
    pub size: usize,
    /// That of the oldest one.
    pub record: AdmissionRecord,
    /// Whether further requests had to wait for the next batch.
    pub is_full: bool,
}

pub(crate) struct Admission {
    batch_cost_us: u64,
    queue_cost_us: u64,
    queueing_delay: Duration,
    scale: u64,
    base_delay: Option<Duration>,
    /// When the current run of late batches began.
    late_start_time: Option<MonotonicTime>,
    has_execution_backlog: bool,
    uncertified: Vec<BatchedRequests>,
}

impl Admission {
    pub fn new(settings: &ReplicaSettings) -> Self {
        Self {
            batch_cost_us: settings.batch_cost_us.min(MAX_BLOCK_COST_US / 2),
            queue_cost_us: settings.queue_cost_us,
            queueing_delay: settings.queueing_delay,
            scale: FULL_SCALE,
            base_delay: None,
            late_start_time: None,
            has_execution_backlog: false,
            uncertified: Vec::new(),
        }
    }

    pub fn get_scale_percent(&self) -> u8 {
        (100 * self.scale / FULL_SCALE) as u8
    }

    /// Returns the cost at which an own batch is full.
    pub fn get_batch_cost_us(&self) -> u64 {
        self.batch_cost_us.saturating_mul(self.scale).div_ceil(FULL_SCALE)
    }

    /// Returns the cost of the requests that may wait for a batch.
    pub fn get_queue_cost_us(&self) -> u64 {
        self.queue_cost_us.saturating_mul(self.scale).div_ceil(FULL_SCALE)
    }

    /// Returns whether another own batch may contain requests.
    pub fn has_batch_capacity(&self) -> bool {
        let max_cost_us = MAX_UNCERTIFIED_FULL_BATCH_COUNT * self.get_batch_cost_us();
        self.uncertified.len() < MAX_UNCERTIFIED_BATCH_COUNT
            && self.uncertified.iter().map(|batch| batch.size).sum::<usize>() < MAX_UNCERTIFIED_REQUEST_BYTES
            && self.uncertified.iter().map(|batch| batch.cost_us).sum::<u64>() < max_cost_us
    }

    pub fn create_record(&self, now: MonotonicTime) -> AdmissionRecord {
        AdmissionRecord { time: now, scale: self.scale }
    }

    pub fn insert_batch(&mut self, batch: BatchedRequests) {
        self.uncertified.push(batch);
    }

    /// Records how many services an applied block has left with queued work.
    pub fn observe_backlog(&mut self, service_count: u64) {
        self.has_execution_backlog = service_count >= MAX_BACKLOGGED_SERVICE_COUNT;
    }

    /// Removes the own batches that are certified, and adjusts the scale to their delays.
    pub fn remove_certified(&mut self, now: MonotonicTime, is_certified: impl Fn(&Digest) -> bool) {
        while let Some(index) = self.uncertified.iter().position(|batch| is_certified(&batch.digest)) {
            let batch = self.uncertified.remove(index);
            self.adjust_scale(now, batch.record, batch.is_full);
        }
    }

    fn adjust_scale(&mut self, now: MonotonicTime, record: AdmissionRecord, is_full: bool) {
        let delay = now.saturating_sub(record.time);
        // The delay of a full batch includes queueing, unless the scale cannot shrink any further.
        let base_delay = self.base_delay.unwrap_or(delay).min(delay);
        let may_raise_base = !is_full || self.scale == MIN_SCALE;
        self.base_delay = Some(base_delay + if may_raise_base { (delay - base_delay) / 32 } else { Duration::ZERO });

        let target_delay = self.queueing_delay + 2 * base_delay;
        if delay <= target_delay && !self.has_execution_backlog {
            self.late_start_time = None;
            self.scale = (self.scale + self.scale / 32).min(FULL_SCALE);
        } else if now >= *self.late_start_time.get_or_insert(now) + LATE_DURATION
            && (is_full || self.has_execution_backlog)
        {
            // The correction applies to the scale that caused the delay, so the batches in progress do not repeat it.
            let proportional_scale = record.scale * target_delay.as_micros() as u64 / delay.as_micros().max(1) as u64;
            self.scale = self.scale.min(proportional_scale).min(record.scale * 7 / 8).max(MIN_SCALE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn certify_batch(admission: &mut Admission, time: Duration, delay: Duration, is_full: bool) {
        let now = time + Duration::from_secs(60);
        admission.adjust_scale(now, admission.create_record(now - delay), is_full);
    }

    /// Certifies a batch every 50 ms from `start_s` to `end_s`, and returns the last delay.
    fn run_batches(
        admission: &mut Admission,
        (start_s, end_s): (u32, u32),
        is_full: bool,
        compute_delay: impl Fn(&Admission) -> Duration,
    ) -> Duration {
        for step in 20 * start_s..20 * end_s {
            certify_batch(admission, 50 * step * MILLISECOND, compute_delay(admission), is_full);
        }
        compute_delay(admission)
    }

    fn create_admission(base_delay: Duration) -> Admission {
        let mut admission = Admission::new(&ReplicaSettings::default());
        run_batches(&mut admission, (0, 1), false, |_| base_delay);
        admission
    }

    #[test]
    fn delay_on_a_slow_host_converges_to_the_target_and_the_limits_recover() {
        let mut admission = create_admission(10 * MILLISECOND);
        let compute_delay = |admission: &Admission| 2000 * MILLISECOND * admission.scale as u32 / FULL_SCALE as u32;
        for period_s in [(1, 3), (3, 300)] {
            let delay = run_batches(&mut admission, period_s, true, compute_delay);
            assert!((100..250).contains(&delay.as_millis()), "{delay:?}");
        }
        run_batches(&mut admission, (300, 305), false, |_| 10 * MILLISECOND);
        assert_eq!(admission.scale, FULL_SCALE);
    }

    #[test]
    fn distance_and_single_stalls_do_not_shrink_the_limits() {
        let mut admission = create_admission(400 * MILLISECOND);
        run_batches(&mut admission, (1, 10), true, |_| 700 * MILLISECOND);
        (0..6).for_each(|_| certify_batch(&mut admission, 15_000 * MILLISECOND, 5000 * MILLISECOND, true));
        assert_eq!(admission.scale, FULL_SCALE);
    }

    #[test]
    fn lasting_rise_of_the_base_delay_restores_the_limits() {
        let mut admission = create_admission(10 * MILLISECOND);
        run_batches(&mut admission, (1, 30), true, |_| 600 * MILLISECOND);
        assert_eq!(admission.scale, FULL_SCALE);
    }

    #[test]
    fn execution_backlog_shrinks_the_limits() {
        let mut admission = create_admission(10 * MILLISECOND);
        admission.observe_backlog(MAX_BACKLOGGED_SERVICE_COUNT);
        run_batches(&mut admission, (1, 10), false, |_| 10 * MILLISECOND);
        assert_eq!(admission.scale, MIN_SCALE);
    }
}
