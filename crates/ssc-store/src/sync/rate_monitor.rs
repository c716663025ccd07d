//! Detects a sync that cannot finish, because the group replaces its files faster than the replica stores them.

use std::time::Duration;

use ssc_types::{MonotonicTime, SyncRates, Timestamp};

use crate::checkpoint::Manifest;

/// The time over which the rates and the progress are measured.
pub(super) const WINDOW: Duration = Duration::from_secs(20);
/// A sync makes progress if its missing bytes fall below their earlier minimum by this fraction.
const PROGRESS_DIVISOR: u64 = 1024;

#[derive(Clone, Copy)]
struct Sample {
    time: MonotonicTime,
    stored_bytes: u64,
    block_time: Timestamp,
    group_bytes: u64,
    /// The lowest missing size before this sample.
    min_missing_bytes: u64,
}

#[derive(Default)]
pub(super) struct RateMonitor {
    window_start: Option<Sample>,
    /// The rates in the last window, if the sync was slower than the group and made no progress.
    pub insufficient_rates: Option<SyncRates>,
}

impl RateMonitor {
    /// Records that the target has moved to `manifest`, of which `missing_bytes` are not local.
    pub fn observe_target(&mut self, now: MonotonicTime, manifest: &Manifest, stored_bytes: u64, missing_bytes: u64) {
        let mut end = Sample {
            time: now,
            stored_bytes,
            block_time: manifest.chain.time,
            group_bytes: manifest.written_bytes,
            min_missing_bytes: missing_bytes,
        };
        let start = *self.window_start.get_or_insert(end);
        if now < start.time + WINDOW {
            return;
        }
        let compute_rate = |bytes: u64, duration_ms: u64| bytes.saturating_mul(1000) / duration_ms.max(1);
        let rates = SyncRates {
            own_bytes_per_s: compute_rate(stored_bytes - start.stored_bytes, (now - start.time).as_millis() as u64),
            group_bytes_per_s: compute_rate(
                end.group_bytes.saturating_sub(start.group_bytes),
                end.block_time.get_ms_since(start.block_time),
            ),
        };
        let has_progress = missing_bytes < start.min_missing_bytes - start.min_missing_bytes / PROGRESS_DIVISOR;
        self.insufficient_rates = (!has_progress && rates.own_bytes_per_s < rates.group_bytes_per_s).then_some(rates);
        end.min_missing_bytes = missing_bytes.min(start.min_missing_bytes);
        self.window_start = Some(end);
    }
}
