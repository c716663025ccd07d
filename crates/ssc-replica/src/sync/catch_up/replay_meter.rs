//! Measures the execution of the blocks of a catch-up, to choose between their replay and a state sync.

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
}

impl ReplayMeter {
    /// Records the execution of one block. The wait for its batches does not count, because a sync needs the same link.
    pub fn observe_execution(&mut self, duration: Duration) {
        self.duration += duration;
        self.block_count += 1;
    }

    /// Returns whether a sync of `table_bytes` ends the catch-up sooner than a replay of `block_count` more blocks.
    ///
    /// The past time counts, so a replay that gains too little is given up however large the state is.
    pub fn is_sync_faster(&self, block_count: Height, table_bytes: u64) -> bool {
        if self.duration < MIN_SYNC_DURATION {
            return false;
        }
        let replay_s = self.duration.as_secs_f64() * block_count as f64 / self.block_count as f64;
        // A saturated group adds blocks in all but its idle time.
        let catch_up_s = self.duration.as_secs_f64() + replay_s * f64::from(IDLE_DIVISOR + 1);
        let min_sync_s = MIN_SYNC_DURATION.as_secs_f64();
        replay_s > min_sync_s && catch_up_s > min_sync_s + table_bytes as f64 / SYNC_BYTES_PER_S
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
            assert_eq!(meter.is_sync_faster(block_count, table_bytes), expected, "{block_count}, {table_bytes}");
        }
    }
}
