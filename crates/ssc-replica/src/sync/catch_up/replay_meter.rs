//! Measures the execution of the blocks of a catch-up, to choose between their replay and a state sync.
//!
//! The time of a sync depends on the link and on the writes of the group, which a replay does not show. So such a sync is a *trial*:
//! it keeps the local checkpoint and has a timeout, after which the replay continues for at least twice as long.

use std::time::Duration;

use ssc_types::Height;

use crate::sync::idle_time::IDLE_DIVISOR;

/// What a sync of an empty state is taken to cost. No choice is made before the replay has taken as long.
const MIN_SYNC_DURATION: Duration = Duration::from_secs(2);
/// The rate at which a sync is taken to fetch all tables; see `docs/fleet.md`.
const SYNC_BYTES_PER_S: f64 = 100e6;

#[derive(Default)]
pub(crate) struct ReplayMeter {
    duration: Duration,
    block_count: u64,
    /// The `duration` before which no trial starts.
    min_duration: Duration,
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

    /// Returns the timeout of a trial, if a sync of `table_bytes` should end the catch-up sooner than a replay of `block_count` more blocks.
    ///
    /// The past time counts, so a replay that gains too little is given up however large the state is.
    pub fn plan_trial(&self, block_count: Height, table_bytes: u64) -> Option<Duration> {
        if self.duration < MIN_SYNC_DURATION.max(self.min_duration) {
            return None;
        }
        let replay_duration = self.duration.mul_f64(block_count as f64 / self.block_count as f64);
        // A saturated group adds blocks in all but its idle time.
        let catch_up_duration = self.duration + replay_duration * (IDLE_DIVISOR + 1);
        let sync_duration = MIN_SYNC_DURATION + Duration::from_secs_f64(table_bytes as f64 / SYNC_BYTES_PER_S);
        (replay_duration > MIN_SYNC_DURATION && catch_up_duration > sync_duration)
            .then(|| replay_duration.max(2 * sync_duration).max(self.duration))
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
