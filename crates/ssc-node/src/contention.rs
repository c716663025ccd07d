//! Measures how long the current thread runs, and waits for a core, and the steal time of the host.

use std::time::{Duration, Instant};

const STEAL_COLUMN: usize = 7;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The time on a run queue, relative to the time on a core, that the other threads of one replica can cause.
const UNCONTENDED_WAIT_RATIO: f64 = 0.6;

/// What the thread has done since the previous sample.
#[derive(Clone, Copy)]
pub(crate) struct CpuSample {
    /// From 0 to 1.
    pub contention: f64,
    /// The fraction of the CPU time of the host that its hypervisor has withheld.
    pub steal_fraction: f64,
    pub run_time: Duration,
    pub duration: Duration,
}

pub(crate) struct ContentionMeter {
    sample_time: Instant,
    /// The totals at that time.
    run_and_wait_ns: (u64, u64),
    steal_and_total_ticks: Option<(u64, u64)>,
}

impl ContentionMeter {
    pub(crate) fn new(now: Instant) -> Self {
        Self { sample_time: now, run_and_wait_ns: (0, 0), steal_and_total_ticks: None }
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
        Some(CpuSample {
            contention,
            steal_fraction: self.measure_steal(),
            run_time: Duration::from_nanos(run_ns),
            duration,
        })
    }

    fn measure_steal(&mut self) -> f64 {
        let ticks = std::fs::read_to_string("/proc/stat").ok().and_then(|text| parse_steal_ticks(&text));
        match (std::mem::replace(&mut self.steal_and_total_ticks, ticks), ticks) {
            (Some((previous_steal, previous_total)), Some((steal, total))) if total > previous_total => {
                steal.saturating_sub(previous_steal) as f64 / (total - previous_total) as f64
            }
            _ => 0.0,
        }
    }
}

/// Returns the steal time and the total time of all cores in the text of `/proc/stat`. Later columns are part of earlier ones.
fn parse_steal_ticks(text: &str) -> Option<(u64, u64)> {
    let columns = text.lines().next()?.strip_prefix("cpu ")?.split_whitespace().take(STEAL_COLUMN + 1);
    let ticks: Vec<u64> = columns.map(|column| column.parse().ok()).collect::<Option<_>>()?;
    Some((*ticks.get(STEAL_COLUMN)?, ticks.iter().sum()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_time_is_read_from_the_first_line_and_guests_count_once() {
        assert_eq!(parse_steal_ticks("cpu  10 1 5 60 2 0 2 20 7 0\ncpu0 1 0 0 0 0 0 0 9 0 0\n"), Some((20, 100)));
        assert_eq!(parse_steal_ticks("cpu  10 1 5 60\n"), None);
    }
}
