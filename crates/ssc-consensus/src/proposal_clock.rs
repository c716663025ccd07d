//! The time that a leader puts into its blocks.
//!
//! Execution ignores a small decrease of that time, so a leader whose clock is behind the previous blocks would stop all
//! timers and acknowledgements until it has reached them. Instead it continues from those blocks at half of the rate.

use ssc_types::{Now, Timestamp};

use crate::ConsensusSettings;

pub(crate) struct ProposalClock {
    /// The highest time of a prepared block, with the monotonic time at which it became the lock.
    reference: Option<Now>,
    /// How far a proposal may lead the own clock. Voters with the same clock accept it.
    max_lead_ms: u64,
    /// A clock that is further behind is proposed as it is. The voters refuse it, unless theirs have stepped too.
    max_lag_ms: u64,
}

impl ProposalClock {
    pub fn new(settings: &ConsensusSettings) -> Self {
        let [skew_ms, timeout_ms] =
            [settings.max_clock_skew, settings.min_view_timeout].map(|duration| duration.as_millis() as u64);
        Self { reference: None, max_lead_ms: skew_ms * 4 / 5, max_lag_ms: skew_ms + timeout_ms * 5 / 4 }
    }

    /// Returns the continuation of the reference, unless `time` lags it by more than `max_lag_ms`.
    fn extrapolate_time(&self, now: Now, time: Timestamp) -> Option<Timestamp> {
        let reference = self.reference?;
        let continued_time =
            reference.wall.add_ms(now.monotonic.saturating_sub(reference.monotonic).as_millis() as u64 / 2);
        (continued_time.get_ms_since(time) <= self.max_lag_ms).then_some(continued_time)
    }

    pub fn record_prepared_block(&mut self, now: Now, block_time: Timestamp) {
        if self.extrapolate_time(now, block_time) < Some(block_time) {
            self.reference = Some(Now { wall: block_time, ..now });
        }
    }

    pub fn compute_time(&self, now: Now) -> Timestamp {
        self.extrapolate_time(now, now.wall)
            .map_or(now.wall, |time| time.clamp(now.wall, now.wall.add_ms(self.max_lead_ms)))
    }
}
