//! Detects a catch-up that cannot finish, because the replica executes blocks more slowly than its group certifies them.

use std::time::Duration;

use ssc_types::{MonotonicTime, SyncRates, Timestamp};

/// The least time over which the rates are compared.
const WINDOW: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
pub(crate) struct LagSample {
    pub time: MonotonicTime,
    pub applied_time: Timestamp,
    pub certified_time: Timestamp,
    /// The size of all blocks and tables that a member has written up to the newest local checkpoint.
    pub written_bytes: u64,
}

#[derive(Default)]
pub(crate) struct LagMonitor {
    window_start: Option<LagSample>,
    previous_written_bytes: Option<u64>,
    /// The rates in the last window, if the lag grew in it.
    pub insufficient_rates: Option<SyncRates>,
}

impl LagMonitor {
    /// Records `sample`. A window starts and ends at a checkpoint, because only that changes `written_bytes`.
    pub fn observe_lag(&mut self, sample: LagSample) {
        if self.previous_written_bytes.replace(sample.written_bytes).is_none_or(|bytes| bytes == sample.written_bytes) {
            return;
        }
        let start = *self.window_start.get_or_insert(sample);
        if sample.time < start.time + WINDOW {
            return;
        }
        let (elapsed_ms, applied_ms) =
            ((sample.time - start.time).as_millis() as u64, sample.applied_time.get_ms_since(start.applied_time));
        let written_bytes = sample.written_bytes.saturating_sub(start.written_bytes);
        let compute_rate = |duration_ms: u64| written_bytes.saturating_mul(1000) / duration_ms.max(1);
        let is_too_slow = applied_ms < elapsed_ms.min(sample.certified_time.get_ms_since(start.certified_time));
        self.insufficient_rates = is_too_slow.then(|| SyncRates {
            own_bytes_per_s: compute_rate(elapsed_ms),
            group_bytes_per_s: compute_rate(applied_ms),
        });
        self.window_start = Some(sample);
    }
}
