//! Spreads flushes and merge steps over the blocks before their checkpoint is named.
//!
//! All replicas start these jobs at the same block. Run at full speed on the cores of the event loops, they delay every
//! quorum at once. So each block assigns the jobs a share of their work, and a job that has done it pauses between slices.
//! Jobs never pause while they lag, nor for long after the last block.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The work between two pauses, which takes about 0.15 ms.
pub(crate) const SLICE_BYTES: u64 = 32 << 10;
const PAUSE: Duration = Duration::from_millis(2);
const MAX_PAUSES_PER_BLOCK: u64 = 50;

#[derive(Default)]
pub(crate) struct JobPacing {
    sleep: Option<fn(Duration)>,
    /// The work that blocks have assigned and jobs have not done.
    due_bytes: AtomicU64,
    remaining_pause_count: AtomicU64,
}

impl JobPacing {
    pub fn new(sleep: Option<fn(Duration)>) -> Self {
        Self { sleep, ..Self::default() }
    }

    /// Assigns `share` of `pending_bytes` to the jobs. Returns whether they have paused since the previous call.
    pub fn assign_work(&self, pending_bytes: u64, share: f64) -> bool {
        let share_bytes = (pending_bytes as f64 * share) as u64;
        self.due_bytes.update(Relaxed, Relaxed, |bytes| pending_bytes.min(bytes.saturating_add(share_bytes)));
        let pause_count = if share_bytes < pending_bytes { MAX_PAUSES_PER_BLOCK } else { 0 };
        (1..MAX_PAUSES_PER_BLOCK).contains(&self.remaining_pause_count.swap(pause_count, Relaxed))
    }

    /// Lets the jobs run at full speed until the next call of [`Self::assign_work`].
    pub fn skip_pauses(&self) {
        self.remaining_pause_count.store(0, Relaxed);
    }

    /// Records that a job has done `bytes` of work, and pauses it if no work is due.
    pub fn finish_slice(&self, bytes: u64) {
        if self.due_bytes.update(Relaxed, Relaxed, |due| due.saturating_sub(bytes)) <= bytes
            && let Some(sleep) = self.sleep
            && self.remaining_pause_count.update(Relaxed, Relaxed, |count| count.saturating_sub(1)) > 0
        {
            sleep(PAUSE);
        }
    }
}
