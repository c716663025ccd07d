//! Measures how long the peers take to answer requests of one kind, including the queue of the own inbound link.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_types::{MemberIndex, MonotonicTime};

/// A longer sample counts as this, because it may include a pause of the own process.
const MAX_SAMPLE: Duration = Duration::from_secs(10);
const SAMPLE_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct ResponseLatency {
    /// By peer, a latency that rises at once and falls slowly, and the time of the newest sample.
    peers: BTreeMap<MemberIndex, (Duration, MonotonicTime)>,
    estimate: Duration,
    expiry: MonotonicTime,
}

impl ResponseLatency {
    /// Records an answer of `peer` to a request from `request_time`.
    pub fn add_sample(
        &mut self,
        now: MonotonicTime,
        peer: MemberIndex,
        request_time: MonotonicTime,
        fault_tolerance: usize,
    ) {
        self.peers.retain(|_, (_, time)| now < *time + SAMPLE_LIFETIME);
        let sample = (now - request_time).min(MAX_SAMPLE);
        let previous = self.peers.get(&peer).map_or(Duration::ZERO, |(latency, _)| *latency);
        self.peers.insert(peer, (sample.max((7 * previous + sample) / 8), now));
        let mut latencies = Vec::from_iter(self.peers.values().map(|(latency, _)| *latency));
        latencies.sort_unstable();
        self.estimate = latencies.into_iter().nth_back(fault_tolerance).unwrap_or_default();
        self.expiry = now + SAMPLE_LIFETIME;
    }

    /// Returns the longest latency that f + 1 peers have recently had, which f faulty peers cannot raise, or zero.
    pub fn get_estimate(&self, now: MonotonicTime) -> Duration {
        if now < self.expiry { self.estimate } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_needs_more_than_f_slow_peers_and_expires() {
        let (mut latency, now) = (ResponseLatency::default(), Duration::from_secs(5));
        for (peer, sample_ms, expected_ms) in [(1, 5000, 0), (2, 10, 10), (3, 800, 800), (3, 0, 700)] {
            latency.add_sample(now, peer, now - Duration::from_millis(sample_ms), 1);
            assert_eq!(latency.get_estimate(now), Duration::from_millis(expected_ms));
        }
        assert_eq!(latency.get_estimate(now + SAMPLE_LIFETIME), Duration::ZERO);
    }
}
