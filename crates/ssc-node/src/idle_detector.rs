//! Detects the end of a burst of work, after which the node returns its free memory to the operating system.

use std::time::Duration;

use ssc_types::MonotonicTime;

/// The event loop is idle in an interval of this length if its rounds take less than [`MAX_IDLE_BUSY_TIME`].
const INTERVAL: Duration = Duration::from_secs(1);
const MAX_IDLE_BUSY_TIME: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct IdleDetector {
    interval_start: MonotonicTime,
    interval_busy_time: Duration,
    unreleased_busy_time: Duration,
}

impl IdleDetector {
    /// Records a round of the event loop, and returns whether the loop has become idle since it was last busy.
    pub(crate) fn observe_round(&mut self, now: MonotonicTime, duration: Duration) -> bool {
        self.interval_busy_time += duration;
        self.unreleased_busy_time += duration;
        if now < self.interval_start + INTERVAL {
            return false;
        }
        self.interval_start = now;
        let is_idle = std::mem::take(&mut self.interval_busy_time) < MAX_IDLE_BUSY_TIME;
        (is_idle && self.unreleased_busy_time >= MAX_IDLE_BUSY_TIME)
            .then(|| self.unreleased_busy_time = Duration::ZERO)
            .is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_idle_interval_after_a_busy_one_is_reported() {
        let mut detector = IdleDetector::default();
        let rounds = (1..).zip([0, 50, 50, 1, 1, 50, 0]);
        let reports =
            rounds.map(|(index, busy_ms)| detector.observe_round(index * INTERVAL, Duration::from_millis(busy_ms)));
        assert_eq!(Vec::from_iter(reports), [false, false, false, true, false, false, true]);
    }
}
