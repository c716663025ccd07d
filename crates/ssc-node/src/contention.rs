//! Measures how long the current thread runs, and waits for a core.

use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The time on a run queue, relative to the time on a core, that the other threads of one replica can cause.
const UNCONTENDED_WAIT_RATIO: f64 = 0.6;

/// What the thread has done since the previous sample.
#[derive(Clone, Copy)]
pub(crate) struct CpuSample {
    /// From 0 to 1.
    pub contention: f64,
    pub run_time: Duration,
    pub duration: Duration,
}

pub(crate) struct ContentionMeter {
    sample_time: Instant,
    /// The totals at that time.
    run_and_wait_ns: (u64, u64),
}

impl ContentionMeter {
    pub(crate) fn new(now: Instant) -> Self {
        Self { sample_time: now, run_and_wait_ns: (0, 0) }
    }

    /// Returns a sample, if one is due and the system reports the times.
    pub(crate) fn poll_sample(&mut self, now: Instant) -> Option<CpuSample> {
        if now < self.sample_time + SAMPLE_INTERVAL {
            return None;
        }
        let duration = now - std::mem::replace(&mut self.sample_time, now);
        let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut fields = statistics.split(' ').map_while(|field| field.parse::<u64>().ok());
        let (run_ns, wait_ns) = (fields.next()?, fields.next()?);
        let (previous_run_ns, previous_wait_ns) = std::mem::replace(&mut self.run_and_wait_ns, (run_ns, wait_ns));
        let run_ns = run_ns.saturating_sub(previous_run_ns).max(1);
        let ratio = wait_ns.saturating_sub(previous_wait_ns) as f64 / run_ns as f64;
        let contention = (ratio - UNCONTENDED_WAIT_RATIO).clamp(0.0, 1.0);
        Some(CpuSample { contention, run_time: Duration::from_nanos(run_ns), duration })
    }
}
