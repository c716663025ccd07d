//! Timing of batches and proposals.
//!
//! A block has a fixed cost, so under load the leader leaves an interval between proposals, and announces it in each
//! block. Every replica sends its next batch one interval after it has seen a block. The batches of all replicas
//! therefore reach the leader together, just before its next proposal, and each replica verifies their signatures
//! together. After an idle interval, batches and proposals are sent at once.

use std::time::Duration;

use ssc_types::{Height, MonotonicTime};

/// The longest interval that a leader chooses and a follower accepts.
const MAX_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Pacer {
    /// The interval that the newest block announced.
    interval: Duration,
    newest_height: Height,
    newest_block_time: MonotonicTime,
    /// The number of batches in the newest block, which predicts the number of senders for the next one.
    newest_batch_count: usize,
    next_batch_time: MonotonicTime,
    /// The block whose time from proposal to certificate is being measured.
    measured_block: Option<(Height, MonotonicTime)>,
    smoothed_commit_latency: Duration,
}

impl Pacer {
    /// Records the arrival of a proposed block.
    pub fn observe_block(&mut self, now: MonotonicTime, height: Height, interval_us: u32, batch_count: usize) {
        if height < self.newest_height {
            return;
        }
        self.interval = Duration::from_micros(interval_us.into()).min(MAX_INTERVAL);
        (self.newest_height, self.newest_block_time, self.newest_batch_count) = (height, now, batch_count);
        self.next_batch_time = now + self.interval;
        self.measured_block.get_or_insert((height, now));
    }

    /// Records that the blocks up to `height` are certified.
    pub fn observe_commit(&mut self, now: MonotonicTime, height: Height) {
        self.newest_height = height;
        if let Some((_, start_time)) = self.measured_block.take_if(|(measured, _)| *measured <= height) {
            // One stall, such as a view change, must not slow down the blocks after it.
            let sample = (now - start_time).min(4 * self.smoothed_commit_latency + Duration::from_millis(2));
            self.smoothed_commit_latency = (7 * self.smoothed_commit_latency + sample) / 8;
        }
    }

    /// Records that an own batch was sent. The next one waits for the block that contains it, but not indefinitely.
    pub fn observe_own_batch(&mut self, now: MonotonicTime) {
        self.next_batch_time = now + 2 * self.interval;
    }

    pub fn get_next_batch_time(&self) -> MonotonicTime {
        self.next_batch_time
    }

    /// Returns when the leader proposes, if batches of `sender_count` senders are waiting.
    pub fn get_next_proposal_time(&self, sender_count: usize, connected_member_count: usize) -> MonotonicTime {
        let has_all_senders = sender_count >= self.newest_batch_count.min(connected_member_count);
        self.newest_block_time + self.interval + if has_all_senders { Duration::ZERO } else { self.interval / 4 }
    }

    /// Returns the interval that the leader announces in its next block.
    pub fn choose_interval_us(&self) -> u32 {
        self.smoothed_commit_latency.min(MAX_INTERVAL).as_micros() as u32
    }

    /// Returns the typical time from a proposal to its certificate.
    pub fn get_commit_latency(&self) -> Duration {
        self.smoothed_commit_latency
    }
}
