//! The latency estimate behind the attempt timeout, and the retry budget.

use std::time::{Duration, Instant};

const INITIAL_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);
/// Caps samples, so that a few invocations that await for a long time do not disable the timeout.
const MAX_LATENCY_SAMPLE: Duration = Duration::from_secs(2);
const MIN_MEDIAN_STEP: Duration = Duration::from_millis(1);

const MAX_RETRY_TOKENS: f64 = 256.0;
const RETRY_TOKENS_PER_SECOND: f64 = 50.0;
/// Above 1, so that a backlog of retries drains at a growing rate once the group answers again.
const RETRY_TOKENS_PER_COMPLETION: f64 = 1.25;

/// The smoothed latency of a group and its deviation, as in RFC 6298 but with smaller gains for many samples.
#[derive(Default)]
pub(super) struct LatencyEstimate {
    mean: Option<Duration>,
    deviation: Duration,
}

impl LatencyEstimate {
    pub(super) fn record_sample(&mut self, latency: Duration) {
        let latency = latency.min(MAX_LATENCY_SAMPLE);
        let mean = self.mean.unwrap_or(latency);
        self.deviation = (self.deviation * 31 + mean.abs_diff(latency)) / 32;
        self.mean = Some((mean * 31 + latency) / 32);
    }

    pub(super) fn get_mean(&self) -> Option<Duration> {
        self.mean
    }

    pub(super) fn compute_timeout(&self) -> Duration {
        self.mean.map_or(INITIAL_ATTEMPT_TIMEOUT, |mean| 2 * mean + 4 * self.deviation)
    }
}

/// A running estimate of the median latency. Unlike the mean, it ignores a minority of invocations that await.
#[derive(Default)]
pub(super) struct MedianEstimate(Option<Duration>);

impl MedianEstimate {
    pub(super) fn record_sample(&mut self, latency: Duration) {
        let latency = latency.min(MAX_LATENCY_SAMPLE);
        let median = self.0.unwrap_or(latency);
        let step = MIN_MEDIAN_STEP.max(median / 16);
        self.0 = Some(latency.clamp(median.saturating_sub(step), median + step));
    }

    /// Returns for how long a working member may deliver no reply while it holds a request.
    pub(super) fn compute_silence_timeout(&self) -> Option<Duration> {
        self.0.map(|median| 4 * median)
    }
}

/// A token bucket that ties the rate of retries to the rate at which the group completes operations.
pub(super) struct RetryBudget {
    tokens: f64,
    refill_time: Instant,
}

impl RetryBudget {
    pub(super) fn new(now: Instant) -> Self {
        Self { tokens: MAX_RETRY_TOKENS, refill_time: now }
    }

    pub(super) fn record_completion(&mut self) {
        self.tokens += RETRY_TOKENS_PER_COMPLETION;
    }

    /// Adds the tokens for the elapsed time and applies the cap. The session calls it after it has drained its retries.
    pub(super) fn refill_tokens(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        self.tokens = (self.tokens + elapsed.as_secs_f64() * RETRY_TOKENS_PER_SECOND).min(MAX_RETRY_TOKENS);
    }

    pub(super) fn has_token(&self) -> bool {
        self.tokens >= 1.0
    }

    pub(super) fn consume_token(&mut self) {
        self.tokens -= 1.0;
    }
}
