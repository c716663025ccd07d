//! The wait that a stall or a slow period of the group causes, as opposed to a rise of the load.
//!
//! A virtual queue gets work at the mean rate at which the group has recently applied it, and each block serves that queue.
//! Its wait, the *lost time*, grows only while the group is slower than before. A group that lacks work is slower too, so
//! the lost time never exceeds the wait of a real request.

use std::time::Duration;

use ssc_types::{DecayingPeak, MonotonicTime};

/// The time constant of the mean rate and of the lost time. A lasting slowdown thus counts as an overload after about 3 s.
const SMOOTHING_DURATION: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct SlowdownMeter {
    /// When a block was last applied.
    block_time: MonotonicTime,
    cost_us_per_s: f64,
    lost_time: Duration,
    peak: DecayingPeak,
}

impl SlowdownMeter {
    /// Records an applied block of `cost_us`, before which a request has waited for at most `max_wait`.
    pub fn observe_block(&mut self, now: MonotonicTime, cost_us: u64, max_wait: Duration) {
        let interval = now.saturating_sub(std::mem::replace(&mut self.block_time, now));
        let lost_time = (self.lost_time + interval).min(max_wait);
        self.peak.add_sample(now, lost_time);
        let served_time = Duration::from_secs_f64(cost_us as f64 / self.cost_us_per_s.max(1.0));
        let decay_factor = SMOOTHING_DURATION.div_duration_f64(SMOOTHING_DURATION + interval);
        self.lost_time = lost_time.saturating_sub(served_time).mul_f64(decay_factor);
        self.cost_us_per_s = (self.cost_us_per_s + cost_us as f64 / SMOOTHING_DURATION.as_secs_f64()) * decay_factor;
    }

    /// Returns the lost time after the last block.
    pub fn get_lost_time(&self) -> Duration {
        self.lost_time
    }

    /// Returns the recent peak of the lost time. It outlasts that time, because the backlog of messages is served first.
    pub fn get_peak_lost_time(&self, now: MonotonicTime) -> Duration {
        self.peak.get_peak(now)
    }
}
