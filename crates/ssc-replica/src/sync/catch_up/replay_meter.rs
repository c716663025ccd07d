//! Measures the execution of the blocks of a catch-up, to choose between their replay and a state sync.
//!
//! The time of a sync depends on the link and on the writes of the group, which a replay does not show. So such a sync is a *trial*:
//! it keeps the local checkpoint and has a timeout, after which the replay continues for at least twice as long.
//!
//! A sync empties the cache, so the replay after it is slow, and a further sync would empty it again. So no trial interrupts that
//! warm-up, unless the group has stopped.

use std::time::Duration;

use ssc_types::Height;

use crate::sync::idle_time::{IDLE_DIVISOR, MAX_WARM_UP_DURATION};

/// What a sync of an empty state is taken to cost. No choice is made before the replay has taken as long.
const MIN_SYNC_DURATION: Duration = Duration::from_secs(2);
/// The rate at which a sync is taken to fetch all tables; see `docs/fleet.md`.
const SYNC_BYTES_PER_S: f64 = 100e6;
/// The group has stopped, and may wait for this replica, if it certifies nothing during this much of the replay.
const GROUP_STOP_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ReplayMeter {
    duration: Duration,
    block_count: u64,
    /// The `duration` before which no trial starts.
    min_duration: Duration,
    /// The `duration` before which a trial starts only if the group has stopped.
    warm_up_duration: Duration,
    /// The highest known certified height, and the `duration` at which it was first observed.
    last_certificate: (Height, Duration),
}

impl ReplayMeter {
    /// Records the execution of one block. The wait for its batches does not count, because the group leaves no idle time for it.
    pub fn observe_execution(&mut self, duration: Duration) {
        self.duration += duration;
        self.block_count += 1;
    }

    /// Records that a block has waited for the files of a checkpoint.
    pub fn observe_disk_wait(&mut self, duration: Duration) {
        self.duration += duration;
    }

    pub fn observe_certified_height(&mut self, height: Height) {
        if height != self.last_certificate.0 {
            self.last_certificate = (height, self.duration);
        }
    }

    /// Returns the timeout of a trial, if a sync of `table_bytes` should end the catch-up sooner than a replay of `block_count` more blocks.
    ///
    /// The past time counts, so a replay that gains too little is given up however large the state is.
    pub fn plan_trial(&self, block_count: Height, table_bytes: u64) -> Option<Duration> {
        let warm_up_duration = self.warm_up_duration.min(self.last_certificate.1 + GROUP_STOP_TIMEOUT);
        if self.duration < MIN_SYNC_DURATION.max(self.min_duration).max(warm_up_duration) {
            return None;
        }
        let replay_duration = self.duration.mul_f64(block_count as f64 / self.block_count as f64);
        // A saturated group adds blocks in all but its idle time.
        let catch_up_duration = self.duration + replay_duration * (IDLE_DIVISOR + 1);
        let sync_duration = MIN_SYNC_DURATION + Duration::from_secs_f64(table_bytes as f64 / SYNC_BYTES_PER_S);
        (replay_duration > MIN_SYNC_DURATION && catch_up_duration > sync_duration)
            .then(|| replay_duration.max(2 * sync_duration).max(self.duration))
    }

    /// Returns the meter for the replay that follows a completed sync.
    pub fn after_sync() -> Self {
        Self { warm_up_duration: MAX_WARM_UP_DURATION, ..Self::default() }
    }

    /// Returns the meter for the replay that follows a trial with `timeout`, if that fails.
    pub fn after_trial(timeout: Duration) -> Self {
        Self { min_duration: 2 * timeout, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trial_after_a_sync_waits_for_the_warm_up_or_for_a_stop_of_the_group() {
        for (last_height, expected_s) in [(0, 2), (95, 10), (Height::MAX, 25)] {
            let (mut meter, mut height) = (ReplayMeter::after_sync(), 0);
            while meter.plan_trial(600, 0).is_none() {
                height += 1;
                meter.observe_execution(Duration::from_millis(100));
                meter.observe_certified_height(last_height.min(height));
            }
            assert_eq!(meter.duration, Duration::from_secs(expected_s), "last height {last_height}");
        }
    }

    #[test]
    fn sync_replaces_only_a_replay_that_takes_longer() {
        for (executed_count, block_count, table_bytes, expected) in [
            (10, 100_000, 0, false),
            (40, 600, 0, true),
            (40, 30, 0, false),
            (40, 600, 5 << 30, true),
            (40, 600, 70 << 30, false),
            (20_000, 600, 70 << 30, true),
        ] {
            let mut meter = ReplayMeter::default();
            (0..executed_count).for_each(|_| meter.observe_execution(Duration::from_millis(50)));
            assert_eq!(meter.plan_trial(block_count, table_bytes).is_some(), expected, "{block_count}, {table_bytes}");
        }
    }
}
