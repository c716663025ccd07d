//! Timing of batches and proposals.
//!
//! A block has a fixed cost, so the group clocks itself: a replica sends its next batch once it has executed a block,
//! and the leader proposes once it has the batches of all members, or shortly after the certificate. A batch thus shares
//! a packet with a signature share, all batches are verified together, and blocks grow as load or contention for cores
//! slows the cycle. After an idle period, batches and proposals are sent at once.

use std::time::Duration;

use ssc_types::{Height, MonotonicTime};

/// How long a batch or a proposal waits for the previous block. Across distant sites, several blocks are therefore in
/// progress at once.
const MAX_WAIT: Duration = Duration::from_millis(40);

#[derive(Default)]
struct NewestBlock {
    height: Height,
    arrival_time: MonotonicTime,
    is_prepared: bool,
    certified_time: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct Pacer {
    min_block_interval: Duration,
    newest: NewestBlock,
    next_batch_time: MonotonicTime,
    /// The smoothed time from a proposal to its prepare certificate.
    prepare_latency: Duration,
}

impl Pacer {
    pub fn new(min_block_interval: Duration) -> Self {
        Self { min_block_interval, ..Self::default() }
    }

    /// Records the arrival of a proposed block.
    pub fn observe_block(&mut self, now: MonotonicTime, height: Height) {
        if height >= self.newest.height {
            self.newest = NewestBlock { height, arrival_time: now, ..NewestBlock::default() };
            if now > self.next_batch_time {
                self.defer_batch(now);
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

    /// Records that a block is executed. A replica that is one block behind still sends one batch per block.
    pub fn observe_execution(&mut self) {
        self.next_batch_time = self.newest.arrival_time + self.min_block_interval / 2;
    }

    /// Records that the blocks up to `height` are certified.
    pub fn observe_commit(&mut self, now: MonotonicTime, height: Height) {
        if height >= self.newest.height {
            self.newest.certified_time.get_or_insert(now);
        }
    }

    /// Makes the next batch wait for the execution of a block.
    pub fn defer_batch(&mut self, now: MonotonicTime) {
        self.next_batch_time = now + self.min_block_interval + MAX_WAIT;
    }

    /// Returns when a batch that is not full may be sent.
    pub fn get_next_batch_time(&self) -> MonotonicTime {
        self.next_batch_time
    }

    /// Returns when the leader proposes. The grace period after the certificate is for the batches of the members
    /// that were not among the fastest signers.
    pub fn get_next_proposal_time(&self, has_all_senders: bool) -> MonotonicTime {
        let earliest_time = self.newest.arrival_time + self.min_block_interval;
        match self.newest.certified_time {
            _ if has_all_senders => earliest_time,
            Some(time) => earliest_time.max(time + (self.prepare_latency * 2 / 5).min(MAX_WAIT)),
            None => earliest_time + MAX_WAIT,
        }
    }

    pub fn get_prepare_latency(&self) -> Duration {
        self.prepare_latency
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn batch_waits_for_execution_and_proposal_for_all_senders_or_the_certificate() {
        let (mut pacer, start) = (Pacer::new(Duration::ZERO), 1000 * MILLISECOND);
        assert!(pacer.get_next_batch_time() < start && pacer.get_next_proposal_time(false) < start);
        pacer.observe_block(start, 1);
        pacer.observe_lock(start + MILLISECOND, 1);
        assert_eq!(pacer.get_next_batch_time(), start + MAX_WAIT);
        assert_eq!(pacer.get_next_proposal_time(false), start + MAX_WAIT);
        assert_eq!(pacer.get_next_proposal_time(true), start);
        pacer.observe_execution();
        pacer.observe_commit(start + 2 * MILLISECOND, 1);
        assert_eq!(pacer.get_next_batch_time(), start);
        assert_eq!(pacer.get_next_proposal_time(false), start + 2 * MILLISECOND + MILLISECOND / 20);
    }

    #[test]
    fn minimum_interval_delays_a_complete_block() {
        let (mut pacer, start) = (Pacer::new(10 * MILLISECOND), 1000 * MILLISECOND);
        pacer.observe_block(start, 1);
        pacer.observe_execution();
        assert_eq!(pacer.get_next_batch_time(), start + 5 * MILLISECOND);
        assert_eq!(pacer.get_next_proposal_time(true), start + 10 * MILLISECOND);
    }
}
