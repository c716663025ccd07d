//! Measures how long the current thread waits for a core.

use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The time on a run queue, relative to the time on a core, that the other threads of one replica can cause.
const UNCONTENDED_WAIT_RATIO: f64 = 0.6;

pub(crate) struct ContentionMeter {
    sample_time: Instant,
    /// The totals at that time.
    run_and_wait_ns: (u64, u64),
}

impl ContentionMeter {
    pub(crate) fn new(now: Instant) -> Self {
        Self { sample_time: now, run_and_wait_ns: (0, 0) }
    }

    /// Returns the contention since the last sample, from 0 to 1, if a sample is due and the system reports the times.
    pub(crate) fn poll_contention(&mut self, now: Instant) -> Option<f64> {
        if now < self.sample_time + SAMPLE_INTERVAL {
            return None;
        }
        self.sample_time = now;
        let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut fields = statistics.split(' ').map_while(|field| field.parse::<u64>().ok());
        let (run_ns, wait_ns) = (fields.next()?, fields.next()?);
        let (previous_run_ns, previous_wait_ns) = std::mem::replace(&mut self.run_and_wait_ns, (run_ns, wait_ns));
        let ratio =
            wait_ns.saturating_sub(previous_wait_ns) as f64 / run_ns.saturating_sub(previous_run_ns).max(1) as f64;
        Some((ratio - UNCONTENDED_WAIT_RATIO).clamp(0.0, 1.0))
    }
}
