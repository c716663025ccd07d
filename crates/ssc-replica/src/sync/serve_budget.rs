//! Bounds the CPU time, disk reads and traffic that the requests of one member cause on the consensus thread.
//!
//! A request above the budget is dropped, and an honest member repeats it at another peer. The budget outlives
//! connections.

use std::time::Duration;

use ssc_types::MonotonicTime;

const BYTES_PER_SECOND: u64 = 64 << 20;
/// How far a member may be ahead of that rate.
const MAX_BURST_DURATION: Duration = Duration::from_millis(250);
/// The fixed cost of a message or a log read, as a size.
const ITEM_OVERHEAD_BYTES: u64 = 2048;

#[derive(Clone, Default)]
pub(crate) struct ServeBudget {
    /// The number of running jobs that serve its state sync.
    pub sync_job_count: usize,
    /// When the charges so far are paid off.
    paid_time: MonotonicTime,
}

impl ServeBudget {
    /// Returns whether a request is served, and if so charges its fixed cost.
    pub fn admit_request(&mut self, now: MonotonicTime) -> bool {
        let is_admitted = self.paid_time <= now + MAX_BURST_DURATION;
        if is_admitted {
            self.charge_item(now, 0);
        }
        is_admitted
    }

    /// Charges a block or batch of `size` bytes that was read or sent.
    pub fn charge_item(&mut self, now: MonotonicTime, size: usize) {
        let cost = Duration::from_nanos((size as u64 + ITEM_OVERHEAD_BYTES) * 1_000_000_000 / BYTES_PER_SECOND);
        self.paid_time = self.paid_time.max(now) + cost;
    }
}
