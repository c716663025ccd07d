//! Detects the end of a burst of work, after which the node returns its free memory to the operating system, and
//! sustained work, for which it asks for huge pages.

use std::time::Duration;

use ssc_types::MonotonicTime;

/// The event loop is idle in an interval of this length if its rounds take less than [`MAX_IDLE_BUSY_TIME`].
const INTERVAL: Duration = Duration::from_secs(1);
const MAX_IDLE_BUSY_TIME: Duration = Duration::from_millis(10);
const MIN_LOADED_BUSY_TIME: Duration = Duration::from_millis(150);

/// What an interval shows.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Activity {
    /// The loop has become idle since it was last busy.
    BecameIdle,
    /// Its rounds took at least [`MIN_LOADED_BUSY_TIME`].
    Loaded,
}

#[derive(Default)]
pub(crate) struct IdleDetector {
    interval_start: MonotonicTime,
    interval_busy_time: Duration,
    unreleased_busy_time: Duration,
}

impl IdleDetector {
    /// Records a round of the event loop, and reports on the interval that it ends.
    pub(crate) fn observe_round(&mut self, now: MonotonicTime, duration: Duration) -> Option<Activity> {
        self.interval_busy_time += duration;
        self.unreleased_busy_time += duration;
        if now < self.interval_start + INTERVAL {
            return None;
        }
        self.interval_start = now;
        let busy_time = std::mem::take(&mut self.interval_busy_time);
        if busy_time < MAX_IDLE_BUSY_TIME && self.unreleased_busy_time >= MAX_IDLE_BUSY_TIME {
            self.unreleased_busy_time = Duration::ZERO;
            return Some(Activity::BecameIdle);
        }
        (busy_time >= MIN_LOADED_BUSY_TIME).then_some(Activity::Loaded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_idle_interval_after_a_busy_one_is_reported() {
        let mut detector = IdleDetector::default();
        let rounds = (1..).zip([0, 50, 500, 1, 1, 50, 0]);
        let reports =
            rounds.map(|(index, busy_ms)| detector.observe_round(index * INTERVAL, Duration::from_millis(busy_ms)));
        use Activity::{BecameIdle, Loaded};
        assert_eq!(Vec::from_iter(reports), [None, None, Some(Loaded), Some(BecameIdle), None, None, Some(BecameIdle)]);
    }
}
