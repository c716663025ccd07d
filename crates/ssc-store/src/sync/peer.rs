//! Flow control towards one peer: fast peers get many requests, and slow, silent or faulty ones get few.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_types::MonotonicTime;

use super::{BlobPart, SyncSettings};

const MAX_BACKOFF_EXPONENT: u32 = 6;

#[derive(Default)]
pub(super) struct Peer {
    /// The open requests, and when they were sent.
    requests: BTreeMap<BlobPart, MonotonicTime>,
    /// The number of open requests that are allowed beyond the first.
    extra_window: usize,
    /// The least latency of a valid response on this connection. Only the latency beyond it indicates a queue.
    min_latency: Option<Duration>,
    /// The latency of the last valid response, up to `request_timeout`.
    pub last_latency: Duration,
    failure_count: u32,
    backoff_end: MonotonicTime,
}

impl Peer {
    /// Forgets the requests that have timed out, and returns whether another one may be sent.
    pub fn poll_capacity(&mut self, now: MonotonicTime, settings: &SyncSettings) -> bool {
        let request_count = self.requests.len();
        self.requests.retain(|_, send_time| now < *send_time + settings.request_timeout);
        if self.requests.len() < request_count {
            self.record_failure(now, settings);
        }
        self.requests.len() <= self.extra_window && now >= self.backoff_end
    }

    /// Returns whether the recent responses met no long queue.
    pub fn is_fast(&self) -> bool {
        self.extra_window > 0
    }

    pub fn has_request(&self, part: &BlobPart) -> bool {
        self.requests.contains_key(part)
    }

    pub fn add_request(&mut self, now: MonotonicTime, part: BlobPart) {
        self.requests.insert(part, now);
    }

    /// Returns when the request for `part` was sent, if it is open.
    pub fn remove_request(&mut self, part: &BlobPart) -> Option<MonotonicTime> {
        self.requests.remove(part)
    }

    pub fn into_requests(self) -> impl Iterator<Item = BlobPart> {
        self.requests.into_keys()
    }

    /// Keeps the queueing delay below half the hedging delay or the time of one response, so that sync builds no long
    /// queue in front of consensus.
    pub fn record_response(&mut self, latency: MonotonicTime, settings: &SyncSettings) {
        self.failure_count = self.failure_count.saturating_sub(1);
        self.last_latency = latency.min(settings.request_timeout);
        let min_latency = self.min_latency.unwrap_or(Duration::MAX).min(self.last_latency);
        self.min_latency = Some(min_latency);
        let max_queueing_delay = (settings.hedging_delay / 2).max(min_latency / (self.extra_window as u32 + 1));
        self.extra_window = if latency <= min_latency + max_queueing_delay {
            (self.extra_window + 1).min(settings.max_requests_per_peer.saturating_sub(1))
        } else {
            self.extra_window.saturating_sub(1)
        };
    }

    pub fn record_failure(&mut self, now: MonotonicTime, settings: &SyncSettings) {
        self.extra_window = 0;
        self.backoff_end = now + settings.hedging_delay / 4 * (1 << self.failure_count);
        self.failure_count = (self.failure_count + 1).min(MAX_BACKOFF_EXPONENT);
    }
}
