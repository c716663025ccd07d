//! Latencies in whole milliseconds.

use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Histogram(Vec<u64>);

impl Histogram {
    pub fn add_samples(&mut self, latency_ms: usize, count: u64) {
        self.0.resize(self.0.len().max(latency_ms + 1), 0);
        self.0[latency_ms] += count;
    }

    pub fn add_histogram(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(latency_ms, count)| self.add_samples(latency_ms, *count));
    }

    pub fn count_samples(&self) -> u64 {
        self.0.iter().sum()
    }

    pub fn describe_percentiles(&self) -> String {
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            let (rank, mut total) = ((self.count_samples() * percent).div_ceil(100), 0);
            self.0.iter().position(|count| (total += count, total >= rank).1).unwrap_or(0)
        });
        format!("p50 {p50} ms, p99 {p99} ms, max {max} ms")
    }
}
