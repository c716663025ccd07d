//! Slows the group down to the speed of its disks, in many short delays instead of one long stall.
//!
//! A block that names a checkpoint must wait for its files. So each replica spreads the time that those files still take
//! over the blocks before that one, as an *interval* between executions. A certificate needs 2f + 1 executions, so f slow
//! disks delay nothing. A long interval or a long log write also shrinks the own batches, which keeps both short.
//!
//! `journal/slow-disks.md` has the measurements behind the constants.

use std::time::Duration;

use ssc_store::{CheckpointBacklog, SizeScale};
use ssc_types::{Limits, MonotonicTime, MovingAverage};

use crate::dissemination::batch::{BYTES_PER_COST_US, MAX_BLOCK_COST_US, estimate_cost_us};

/// A wait for a checkpoint of up to this length causes no interval.
const ACCEPTED_STALL: Duration = Duration::from_millis(50);
/// Batches shrink above this interval.
const TARGET_INTERVAL: Duration = Duration::from_millis(80);
/// The files are planned to take this much longer than estimated, so that an error shortens the last intervals.
const SAFETY_FACTOR: f64 = 1.6;
/// That factor lengthens an interval by at most this.
const MAX_SAFETY_MARGIN: Duration = Duration::from_millis(80);
/// The size of a batch, as a fraction of that of a block which meets the target.
const MIN_BATCH_DIVISOR: u64 = 4;
const MAX_BATCH_DIVISOR: u64 = 16;
/// For how many blocks the disk counts as slow after the batches have shrunk.
const SLOW_BLOCK_COUNT: u32 = 48;
/// Few blocks would take minutes for that and for the growth of the batches, so both end this long after the last shrink.
const SHRINK_TIMEOUT: Duration = Duration::from_secs(8);
/// Each other block grows the batches by this fraction, or by the second one while the group is slow.
const GROWTH_DIVISORS: [u64; 2] = [8, 32];
/// Bounds the effect of a wrong estimate.
const MAX_INTERVAL: Duration = Duration::from_millis(650);
/// The write rate is the mean over about this much time in which jobs ran.
const RATE_WINDOW: Duration = Duration::from_secs(8);
/// Batches shrink if a large log write takes longer than this, and longer than 1.5 small ones.
const TARGET_LOG_WRITE_DURATION: Duration = Duration::from_millis(80);
const LARGE_LOG_WRITE_BYTES: usize = 512 << 10;

pub(crate) struct WriteThrottle {
    backlog: CheckpointBacklog,
    observation_time: MonotonicTime,
    /// The decaying sums from which the write rate follows.
    written_bytes: u64,
    writing_duration: Duration,
    execution_time: MonotonicTime,
    small_log_write_duration: MovingAverage,
    max_batch_cost_us: u64,
    remaining_slow_count: u32,
    shrink_time: MonotonicTime,
    are_peers_slow: bool,
    max_block_bytes: u64,
    size_scale: SizeScale,
}

impl WriteThrottle {
    pub fn new(now: MonotonicTime, limits: &Limits) -> Self {
        Self {
            backlog: CheckpointBacklog::default(),
            observation_time: now,
            written_bytes: 0,
            writing_duration: Duration::ZERO,
            execution_time: now,
            small_log_write_duration: MovingAverage::default(),
            max_batch_cost_us: MAX_BLOCK_COST_US,
            remaining_slow_count: 0,
            shrink_time: now,
            are_peers_slow: false,
            max_block_bytes: limits.max_block_bytes,
            size_scale: SizeScale::default(),
        }
    }

    pub fn is_disk_slow(&self) -> bool {
        self.remaining_slow_count > 0
    }

    /// Returns whether the disks of a quorum, this replica included, limit the group.
    pub fn is_group_slow(&self) -> bool {
        self.is_disk_slow() && self.are_peers_slow
    }

    /// States whether 2f peers report a slow disk.
    pub fn set_peers_slow(&mut self, are_peers_slow: bool) {
        self.are_peers_slow = are_peers_slow;
    }

    pub fn set_size_scale(&mut self, scale: SizeScale) {
        self.size_scale = scale;
    }

    /// Returns the size of a full block on fast disks. Checkpoints are at least 9 blocks apart, so small ones need small blocks.
    pub fn compute_full_block_bytes(&self) -> u64 {
        self.size_scale.scale_bytes(self.max_block_bytes).div_ceil(1 + u64::from(self.size_scale.is_reduced()))
    }

    /// Returns the cost at which an own batch is full.
    pub fn get_max_batch_cost_us(&self) -> u64 {
        self.max_batch_cost_us
    }

    /// Returns the size at which a leader adds no further batch, if the group is slow.
    pub fn find_max_block_bytes(&self) -> Option<u64> {
        self.is_group_slow().then_some(MAX_BATCH_DIVISOR / 2 * self.max_batch_cost_us * BYTES_PER_COST_US)
    }

    /// Returns when the next uncertified block may execute.
    pub fn compute_execution_time(&self) -> MonotonicTime {
        self.execution_time + self.compute_interval()
    }

    fn compute_interval(&self) -> Duration {
        let CheckpointBacklog { pending_bytes, remaining_fraction, block_fraction, min_block_count, .. } = self.backlog;
        if pending_bytes == 0 || block_fraction <= 0.0 {
            return Duration::ZERO;
        }
        // Before the first job has made any progress, the time that it has waited is the only evidence.
        let written_bytes = if self.written_bytes > 0 { self.written_bytes } else { pending_bytes.div_ceil(4) };
        let pending_s = self.writing_duration.as_secs_f64() * pending_bytes as f64 / written_bytes as f64;
        let block_count = (remaining_fraction / block_fraction).max(min_block_count as f64) + 1.0;
        let planned_s = (SAFETY_FACTOR * pending_s).min(pending_s + MAX_SAFETY_MARGIN.as_secs_f64() * block_count);
        let interval_s = (planned_s - ACCEPTED_STALL.as_secs_f64()) / block_count;
        Duration::from_secs_f64(interval_s.clamp(0.0, MAX_INTERVAL.as_secs_f64()))
    }

    pub fn observe_backlog(&mut self, now: MonotonicTime, backlog: CheckpointBacklog) {
        if self.backlog.pending_bytes > 0 {
            // The counter restarts when the state is opened again.
            self.written_bytes += backlog.finished_bytes.saturating_sub(self.backlog.finished_bytes);
            self.writing_duration += now - self.observation_time;
            if self.writing_duration > RATE_WINDOW {
                (self.written_bytes, self.writing_duration) =
                    (self.written_bytes.div_ceil(2), self.writing_duration / 2);
            }
        }
        (self.backlog, self.observation_time) = (backlog, now);
        if now >= self.shrink_time + SHRINK_TIMEOUT {
            (self.remaining_slow_count, self.max_batch_cost_us) = (0, MAX_BLOCK_COST_US);
        }
    }

    /// Records the execution of a block of `cost_us`, which began at `start_time` and has left `backlog`.
    pub fn observe_execution(
        &mut self,
        now: MonotonicTime,
        start_time: MonotonicTime,
        cost_us: u64,
        backlog: CheckpointBacklog,
    ) {
        self.remaining_slow_count = self.remaining_slow_count.saturating_sub(1);
        self.observe_backlog(now, backlog);
        self.execution_time = start_time;
        tracing::trace!(cost_us, interval = ?self.compute_interval(), self.max_batch_cost_us, ?backlog);
        match self.compute_interval() {
            interval if interval > TARGET_INTERVAL => self.shrink_batches(now, cost_us, TARGET_INTERVAL, interval),
            _ => {
                let growth_us = self.max_batch_cost_us.div_ceil(GROWTH_DIVISORS[usize::from(self.is_group_slow())]);
                self.max_batch_cost_us = MAX_BLOCK_COST_US.min(self.max_batch_cost_us + growth_us);
            }
        }
    }

    pub fn observe_log_write(&mut self, now: MonotonicTime, size: usize, duration: Duration) {
        let target_duration = TARGET_LOG_WRITE_DURATION.max(self.small_log_write_duration.get_mean() * 3 / 2);
        if size < LARGE_LOG_WRITE_BYTES {
            self.small_log_write_duration.add_sample(duration);
        } else if duration > target_duration {
            self.shrink_batches(now, estimate_cost_us(0, size), target_duration, duration);
        }
    }

    /// Work of `cost_us` has taken `duration`. The number of batches that it consists of is known only roughly.
    fn shrink_batches(&mut self, now: MonotonicTime, cost_us: u64, target_duration: Duration, duration: Duration) {
        let target_cost_us = (cost_us as f64 * target_duration.div_duration_f64(duration)) as u64;
        let cost_us = (self.max_batch_cost_us * 3 / 4)
            .clamp(target_cost_us / MAX_BATCH_DIVISOR, target_cost_us / MIN_BATCH_DIVISOR);
        self.max_batch_cost_us = cost_us.clamp(1, self.max_batch_cost_us);
        (self.remaining_slow_count, self.shrink_time) = (SLOW_BLOCK_COUNT, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a throttle whose jobs have written 10 MB in 1 s, after a block that used a twentieth of an interval.
    fn create_throttle(pending_bytes: u64) -> WriteThrottle {
        let backlog =
            CheckpointBacklog { pending_bytes, remaining_fraction: 0.45, block_fraction: 0.05, ..Default::default() };
        let mut throttle = WriteThrottle::new(Duration::ZERO, &Limits::default());
        throttle.observe_backlog(Duration::ZERO, backlog);
        throttle.observe_execution(
            Duration::from_secs(1),
            Duration::from_secs(1),
            4000,
            CheckpointBacklog { finished_bytes: 10_000_000, ..backlog },
        );
        throttle
    }

    #[test]
    fn backlog_is_spread_over_the_remaining_blocks_and_shrinks_batches() {
        let throttle = create_throttle(20_000_000);
        assert_eq!(throttle.compute_interval().as_micros().div_ceil(10_000), 28);
        assert!(throttle.get_max_batch_cost_us() < 400);
        let throttle = create_throttle(300_000);
        assert_eq!(
            (throttle.compute_interval(), throttle.get_max_batch_cost_us()),
            (Duration::ZERO, MAX_BLOCK_COST_US)
        );
    }

    #[test]
    fn batches_regain_their_size_within_10_s_at_any_block_rate() {
        for block_count in [1, 10, 1000] {
            let mut throttle = create_throttle(20_000_000);
            throttle.set_peers_slow(true);
            assert!(throttle.is_group_slow());
            for index in 1..=block_count {
                let now = Duration::from_secs(1) + Duration::from_secs(10) * index / block_count;
                throttle.observe_execution(now, now, 1, CheckpointBacklog::default());
            }
            assert_eq!(
                (throttle.is_disk_slow(), throttle.get_max_batch_cost_us()),
                (false, MAX_BLOCK_COST_US),
                "{block_count} blocks"
            );
        }
    }

    #[test]
    fn blocks_shrink_only_if_the_quorum_is_as_slow() {
        for (pending_bytes, are_peers_slow, expected) in
            [(20_000_000, true, true), (20_000_000, false, false), (300_000, true, false)]
        {
            let mut throttle = create_throttle(pending_bytes);
            throttle.set_peers_slow(are_peers_slow);
            assert_eq!(throttle.find_max_block_bytes().is_some(), expected);
        }
    }
}
