//! Detects a sync that cannot finish, because the group replaces its files faster than the replica stores them.
//!
//! A sync finishes if it gains on the group while it follows every checkpoint, or if it stores more than a member writes. It is too slow if it does neither.

use std::time::Duration;

use ssc_types::{CheckpointId, MonotonicTime, SyncRates, Timestamp};

use crate::checkpoint::Checkpoint;

/// The time over which the rates are compared.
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
    target: CheckpointId,
    /// Whether the target has skipped a checkpoint in the current window.
    has_jumped: bool,
    /// Whether following the checkpoints has ever stopped reducing the missing bytes.
    pub has_stalled: bool,
    window_start: Option<Sample>,
    /// The rates in the last window, if the sync was too slow in it.
    pub insufficient_rates: Option<SyncRates>,
}

impl RateMonitor {
    /// Records that the target has moved to `checkpoint`, after the sync has fetched or computed `stored_bytes`.
    pub fn observe_target(&mut self, now: MonotonicTime, checkpoint: &Checkpoint, stored_bytes: u64) {
        let Checkpoint { id, manifest } = checkpoint;
        let end =
            Sample { time: now, stored_bytes, block_time: manifest.chain.time, group_bytes: manifest.written_bytes };
        self.has_jumped |=
            std::mem::replace(&mut self.target, *id) != manifest.chain.named_checkpoint && self.window_start.is_some();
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
        let is_too_slow = (std::mem::take(&mut self.has_jumped) || self.has_stalled)
            && rates.own_bytes_per_s < rates.group_bytes_per_s;
        self.insufficient_rates = is_too_slow.then_some(rates);
        self.window_start = Some(end);
    }
}
