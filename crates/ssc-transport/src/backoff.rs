//! Jittered exponential backoff.

use std::time::Duration;

/// Returns a random delay between half and all of `min(initial * 2^failure_count, maximum)`.
pub fn compute_backoff(initial: Duration, maximum: Duration, failure_count: u32) -> Duration {
    initial.saturating_mul(1 << failure_count.min(20)).min(maximum).mul_f64(rand::random_range(0.5..=1.0))
}
