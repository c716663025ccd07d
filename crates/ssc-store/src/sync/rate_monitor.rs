//! Detects a sync that cannot finish, because the group replaces its files faster than the replica stores them.

use std::time::Duration;

use ssc_types::{MonotonicTime, SyncProgress, SyncRates, Timestamp};

use crate::checkpoint::Manifest;

/// The time without progress after which the rates are compared.
pub(super) const WINDOW: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
struct Sample {
    time: MonotonicTime,
    stored_bytes: u64,
    block_time: Timestamp,
    group_bytes: u64,
}

#[derive(Default)]
pub(super) struct RateMonitor {
    /// The largest fraction of a target that was local. Exceeding it counts as progress.
    max_local_fraction: f64,
    window_start: Option<Sample>,
    /// The rates in the last window, if the sync was slower than the group and has made no progress since.
    pub insufficient_rates: Option<SyncRates>,
}

impl RateMonitor {
    /// Records that the target has moved to `manifest`, after the sync has fetched or computed `stored_bytes`.
    pub fn observe_target(
        &mut self,
        now: MonotonicTime,
        manifest: &Manifest,
        stored_bytes: u64,
        progress: SyncProgress,
    ) {
        let end =
            Sample { time: now, stored_bytes, block_time: manifest.chain.time, group_bytes: manifest.written_bytes };
        let local_fraction = 1.0 - progress.missing_bytes as f64 / progress.total_bytes.max(1) as f64;
        if local_fraction > self.max_local_fraction {
            *self = Self { max_local_fraction: local_fraction, ..Self::default() };
        }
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
        self.insufficient_rates = (rates.own_bytes_per_s < rates.group_bytes_per_s).then_some(rates);
        self.window_start = Some(end);
    }
}
