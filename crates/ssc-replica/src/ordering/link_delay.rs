//! The delay of the messages from one peer, beyond the shortest one.
//!
//! A peer appends its monotonic time to packets that it sends anyway. The lowest recent difference from the own clock
//! stands for the offset of the clocks and the distance. The rest is a retransmission, a queue or a stall of the receiver.

use std::time::Duration;

use ssc_types::MonotonicTime;

/// The lowest difference is that of the last two windows of this length, so it follows the drift of the clocks.
const OFFSET_WINDOW: Duration = Duration::from_secs(5);
/// The time constant with which a [`MeanWait`] forgets.
const SMOOTHING_DURATION: Duration = Duration::from_secs(3);
/// That would take over 20 s after long stalls. So a mean that has only fallen for [`RECOVERY_DELAY`] also halves per [`RECOVERY_HALF_LIFE`].
const RECOVERY_DELAY: Duration = Duration::from_secs(7);
const RECOVERY_HALF_LIFE: Duration = Duration::from_millis(200);
/// The longest stall that a [`MeanWait`] counts, so that one outage is forgotten within seconds.
const MAX_STALL: Duration = Duration::from_millis(250);

/// The smoothed wait of a message that arrives at a random time. A stall thus counts with the square of its duration.
#[derive(Clone, Copy, Default)]
pub(crate) struct MeanWait {
    /// Of the stalls since the last update, in square microseconds.
    squared_stall_sum: u128,
    mean_us: u32,
    /// For how long each update has lowered the mean.
    fall_duration: Duration,
}

impl MeanWait {
    /// Records a stall of `duration`, whose first `recorded_duration` belongs to one that is recorded already.
    pub fn observe_stall(&mut self, duration: Duration, recorded_duration: Duration) {
        let [total, recorded] = [duration, recorded_duration].map(|stall| stall.min(MAX_STALL).as_micros().pow(2));
        self.squared_stall_sum += total.saturating_sub(recorded);
    }

    /// Adds the stalls of the last `elapsed` to the mean, and returns it.
    pub fn update_mean_us(&mut self, elapsed: Duration) -> u32 {
        let (previous_us, fall_duration) = (self.mean_us, self.fall_duration + elapsed);
        let halving_count =
            fall_duration.saturating_sub(RECOVERY_DELAY).min(elapsed).div_duration_f64(RECOVERY_HALF_LIFE);
        let earlier_sum = (f64::from(previous_us) / halving_count.exp2()) as u128 * SMOOTHING_DURATION.as_micros();
        let sum = earlier_sum + std::mem::take(&mut self.squared_stall_sum) / 2;
        self.mean_us = (sum / (SMOOTHING_DURATION + elapsed).as_micros()).min(MAX_STALL.as_micros()) as u32;
        self.fall_duration = if self.mean_us < previous_us { fall_duration } else { Duration::ZERO };
        self.mean_us
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct LinkDelay {
    /// The lowest differences of the previous and of the current window.
    min_offsets_us: Option<[i128; 2]>,
    window_end_time: MonotonicTime,
    last_arrival_time: MonotonicTime,
    pub wait: MeanWait,
}

impl LinkDelay {
    pub fn observe_arrival(&mut self, now: MonotonicTime, send_time_us: u64) {
        let offset_us = now.as_micros() as i128 - i128::from(send_time_us);
        let [previous_us, current_us] = self.min_offsets_us.get_or_insert([offset_us; 2]);
        if now >= self.window_end_time {
            self.window_end_time = now + OFFSET_WINDOW;
            *previous_us = std::mem::replace(current_us, offset_us);
        }
        *current_us = offset_us.min(*current_us);
        let delay = Duration::from_micros((offset_us - *previous_us.min(current_us)).try_into().unwrap_or(u64::MAX));
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_arrival_time, now));
        self.wait.observe_stall(delay, delay.saturating_sub(gap));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_counts_once_and_distance_and_clock_offset_do_not_count() {
        for (distance_ms, offset_ms, stall_ms) in [(0, 0, 0), (80, 1 << 40, 0), (1, 7, 100), (80, 1 << 40, 100)] {
            let mut link = LinkDelay::default();
            for send_ms in (0..1000).step_by(10) {
                let arrival_ms = distance_ms + if send_ms < 500 { send_ms } else { send_ms.max(500 + stall_ms) };
                link.observe_arrival(Duration::from_millis(arrival_ms), 1000 * (send_ms + offset_ms));
            }
            assert_eq!(u64::from(link.wait.update_mean_us(Duration::from_secs(1))), stall_ms * stall_ms / 8);
        }
    }
}
