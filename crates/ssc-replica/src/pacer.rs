//! Timing of batches and proposals.
//!
//! A block has a fixed cost, so the group clocks itself: a replica sends its next batch once it has executed the newest
//! block. The batch then shares a packet with the signature share, the batches of all replicas arrive together and are
//! verified together, and blocks grow with the load. After an idle period, batches and proposals are sent at once.
//!
//! Self-clocking alone would occupy every core of a host that replicas share. The leader therefore also announces a
//! minimum interval in each block. It is a multiple of the time that votes take, which rises when replicas wait for
//! a core.

use std::time::Duration;

use ssc_types::{Height, MonotonicTime};

/// The longest interval that a leader chooses and a follower accepts.
const MAX_INTERVAL: Duration = Duration::from_millis(100);
/// How long after its interval a batch still waits for the newest block to execute. Across distant sites this keeps
/// several blocks in progress.
const MAX_EXECUTION_WAIT: Duration = Duration::from_millis(40);
/// The interval as a multiple of the time from a proposal to its prepare certificate.
const INTERVAL_FACTOR: u32 = 2;

#[derive(Default)]
struct NewestBlock {
    height: Height,
    arrival_time: MonotonicTime,
    interval: Duration,
    is_prepared: bool,
    is_certified: bool,
}

#[derive(Default)]
pub(crate) struct Pacer {
    newest: NewestBlock,
    next_batch_time: MonotonicTime,
    prepare_latency: Duration,
}

impl Pacer {
    /// Records the arrival of a proposed block.
    pub fn observe_block(&mut self, now: MonotonicTime, height: Height, interval_us: u32) {
        if height >= self.newest.height {
            let interval = Duration::from_micros(interval_us.into()).min(MAX_INTERVAL);
            self.newest = NewestBlock { height, arrival_time: now, interval, ..NewestBlock::default() };
            if now > self.next_batch_time {
                self.next_batch_time = now + interval + MAX_EXECUTION_WAIT;
            }
        }
    }

    /// Records that the block at `height` is locked.
    pub fn observe_lock(&mut self, now: MonotonicTime, height: Height) {
        if height == self.newest.height && !std::mem::replace(&mut self.newest.is_prepared, true) {
            // One stall must not slow down the blocks after it.
            let sample = (now - self.newest.arrival_time).min(2 * self.prepare_latency + Duration::from_millis(1));
            self.prepare_latency = (7 * self.prepare_latency + sample) / 8;
        }
    }

    pub fn observe_execution(&mut self, height: Height) {
        let is_newest = height == self.newest.height;
        self.next_batch_time = if is_newest { self.newest.arrival_time + self.newest.interval } else { Duration::ZERO };
    }

    /// Records that the blocks up to `height` are certified.
    pub fn observe_commit(&mut self, height: Height) {
        self.newest.is_certified |= height >= self.newest.height;
    }

    pub fn observe_own_batch(&mut self, now: MonotonicTime) {
        self.next_batch_time = now + self.newest.interval + MAX_EXECUTION_WAIT;
    }

    /// Returns when a batch that is not full may be sent.
    pub fn get_next_batch_time(&self) -> MonotonicTime {
        self.next_batch_time
    }

    /// Returns when the leader proposes, if batches of `sender_count` senders are waiting.
    pub fn get_next_proposal_time(&self, sender_count: usize, connected_member_count: usize) -> MonotonicTime {
        let NewestBlock { arrival_time, interval, is_certified, .. } = self.newest;
        if sender_count >= connected_member_count {
            arrival_time + interval
        } else if is_certified {
            arrival_time + interval + self.prepare_latency / 2
        } else {
            arrival_time + interval + MAX_EXECUTION_WAIT
        }
    }

    /// Returns the interval that the leader announces in its next block.
    pub fn choose_interval_us(&self) -> u32 {
        (INTERVAL_FACTOR * self.prepare_latency).min(MAX_INTERVAL).as_micros() as u32
    }

    /// Returns the typical time from a proposal to its prepare certificate.
    pub fn get_prepare_latency(&self) -> Duration {
        self.prepare_latency
    }
}
