//! The time that a leader puts into its blocks, and the highest time that a voter accepts.
//!
//! Execution ignores a small decrease of that time, so a leader whose clock is behind the previous blocks would stop all
//! timers and acknowledgements until it has reached them. Instead it continues from those blocks at half of the rate.
//!
//! **Invariant:** a voter that knows those blocks accepts that time, unless its clock is more than `max_clock_skew` behind the
//! leader's. It continues from them at three quarters of the rate. That is slower than the clocks which have accepted them, so
//! no leader can increase the lead of its blocks with it.

use ssc_types::{Now, Timestamp};

use crate::ConsensusSettings;

/// The highest time of the prepared blocks, which advances at a fraction of the rate of the monotonic clock.
struct Continuation {
    /// The time of a prepared block, with the monotonic time at which it became the lock.
    reference: Option<Now>,
    rate_percent: u64,
}

impl Continuation {
    fn extrapolate_time(&self, now: Now) -> Option<Timestamp> {
        let reference = self.reference?;
        let elapsed_ms = now.monotonic.saturating_sub(reference.monotonic).as_millis() as u64;
        Some(reference.wall.add_ms(elapsed_ms * self.rate_percent / 100))
    }
}

pub(crate) struct ProposalClock {
    proposed: Continuation,
    accepted: Continuation,
    max_skew_ms: u64,
    /// A clock that is further behind is proposed as it is. The voters refuse it, unless theirs have stepped too.
    max_lag_ms: u64,
}

impl ProposalClock {
    pub fn new(settings: &ConsensusSettings) -> Self {
        let [max_skew_ms, timeout_ms] =
            [settings.max_clock_skew, settings.min_view_timeout].map(|duration| duration.as_millis() as u64);
        let [proposed, accepted] = [50, 75].map(|rate_percent| Continuation { reference: None, rate_percent });
        // Voters accept both the clock of the previous leader and the own one, so the two can differ by the whole window.
        Self { proposed, accepted, max_skew_ms, max_lag_ms: 2 * max_skew_ms + timeout_ms * 5 / 4 }
    }

    /// Returns the continuation that a leader proposes, unless `time` lags it by more than `max_lag_ms`.
    fn find_continued_time(&self, now: Now, time: Timestamp) -> Option<Timestamp> {
        self.proposed
            .extrapolate_time(now)
            .filter(|continued_time| continued_time.get_ms_since(time) <= self.max_lag_ms)
    }

    pub fn record_prepared_block(&mut self, now: Now, block_time: Timestamp) {
        let is_backward_step = self.find_continued_time(now, block_time).is_none();
        for continuation in [&mut self.proposed, &mut self.accepted] {
            if is_backward_step || continuation.extrapolate_time(now) < Some(block_time) {
                continuation.reference = Some(Now { wall: block_time, ..now });
            }
        }
    }

    pub fn compute_time(&self, now: Now) -> Timestamp {
        self.find_continued_time(now, now.wall).map_or(now.wall, |time| time.max(now.wall))
    }

    /// Returns the highest time of a block for which this replica votes at `now`.
    pub fn compute_max_time(&self, now: Now) -> Timestamp {
        let fastest_clock = now.wall.add_ms(self.max_skew_ms);
        (self.find_continued_time(now, fastest_clock).and(self.accepted.extrapolate_time(now)))
            .map_or(fastest_clock, |time| time.clamp(fastest_clock, fastest_clock.add_ms(self.max_lag_ms)))
    }

    /// Returns whether `block_time` is before a prepared block from which this replica would continue as leader.
    pub fn is_regression(&self, now: Now, block_time: Timestamp) -> bool {
        self.find_continued_time(now, now.wall).is_some()
            && self.proposed.reference.is_some_and(|reference| block_time < reference.wall)
    }
}
