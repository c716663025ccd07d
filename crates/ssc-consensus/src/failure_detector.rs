//! Detects a leader that is paused or cut off, sooner than the view timer does.
//!
//! While a follower expects a certificate, it pings its leader after each *interval* without a message from it. A leader
//! that is only waiting for votes, shares or its disk answers at once. The interval is at least the longest recent gap
//! between two messages of a leader, so it follows distance, long blocks and crowded hosts.

use std::time::Duration;

use ssc_types::{DecayingPeak, MonotonicTime};

use crate::view_timer::EXECUTION_MULTIPLE;

/// The leader is unresponsive after this many intervals without a message.
const MAX_INTERVAL_COUNT: u32 = 3;
/// Together they last at least the minimum view timeout divided by this.
const VIEW_TIMEOUT_DIVISOR: u32 = 5;

pub(crate) struct FailureDetector {
    min_interval: Duration,
    longest_gap: DecayingPeak,
    gap: Option<Gap>,
}

/// A period in which a certificate is expected and the leader sends nothing.
struct Gap {
    start_time: MonotonicTime,
    interval_end_time: MonotonicTime,
    interval_count: u32,
}

impl FailureDetector {
    pub fn new(min_view_timeout: Duration) -> Self {
        let min_interval = min_view_timeout / VIEW_TIMEOUT_DIVISOR / MAX_INTERVAL_COUNT;
        Self { min_interval, longest_gap: DecayingPeak::default(), gap: None }
    }

    pub fn is_leader_unresponsive(&self) -> bool {
        self.gap.as_ref().is_some_and(|gap| gap.interval_count == MAX_INTERVAL_COUNT)
    }

    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.gap.as_ref().filter(|_| !self.is_leader_unresponsive()).map(|gap| gap.interval_end_time)
    }

    pub fn compute_interval(&self, now: MonotonicTime, backoff_factor: u32) -> Duration {
        self.longest_gap.get_peak(now).max(self.min_interval * backoff_factor)
    }

    /// Takes the leader for unresponsive without a wait, and returns whether that is new.
    pub fn skip_wait(&mut self, now: MonotonicTime) -> bool {
        let is_new = !self.is_leader_unresponsive();
        if is_new {
            self.gap = Some(Gap { start_time: now, interval_end_time: now, interval_count: MAX_INTERVAL_COUNT });
        }
        is_new
    }

    /// Starts or continues the wait for a message, and returns whether an interval has just ended.
    pub fn poll_interval(&mut self, now: MonotonicTime, backoff_factor: u32) -> bool {
        if self.is_leader_unresponsive() || self.get_deadline() > Some(now) {
            return false;
        }
        let interval_end_time = now + self.compute_interval(now, backoff_factor);
        let Some(gap) = &mut self.gap else {
            self.gap = Some(Gap { start_time: now, interval_end_time, interval_count: 0 });
            return false;
        };
        // If this process itself was stalled, the answer may be waiting in its socket.
        gap.interval_count += u32::from(now < gap.interval_end_time + self.min_interval / 2);
        gap.interval_end_time = interval_end_time;
        true
    }

    /// Postpones the end of the interval after this replica has executed a block for `duration`.
    pub fn exclude_execution(&mut self, duration: Duration) {
        if let Some(gap) = &mut self.gap {
            gap.interval_end_time += duration * EXECUTION_MULTIPLE;
        }
    }

    pub fn handle_leader_message(&mut self, now: MonotonicTime) {
        if let Some(gap) = self.gap.take() {
            self.longest_gap.add_sample(now, now.saturating_sub(gap.start_time));
        }
    }

    pub fn cancel_wait(&mut self) {
        self.gap = None;
    }
}
