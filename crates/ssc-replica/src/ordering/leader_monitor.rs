//! Detection of a leader that certifies blocks, but censors or is much slower than the network requires.
//!
//! A follower *offers* the leader each batch that has waited for long. The leader fetches an offered batch under the
//! follower's quota, so a faulty origin cannot make an honest leader appear to censor. A leader that keeps leaving an
//! offered batch out is suspected.
//!
//! A follower whose batches are certified slowly measures the round trip to its peers, which includes their CPU
//! queues. It suspects the leader only if that does not explain the latency, so overload and distance change no view.
//! Batches that needed an offer do not count as slow, because their origin may have withheld them from the leader.
//!
//! A leader can fill its blocks, or follow each slow block with a fast one. The follower therefore also sums the long
//! waits for certificates, whatever the blocks contain.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_types::{Digest, MemberIndex, MonotonicTime, View};

use crate::dissemination::batch_pool::BatchPool;

/// How long a batch waits for a proposal before it is offered.
const OFFER_DELAY: Duration = Duration::from_millis(200);
/// The least time that a batch is left out before the leader is suspected.
const MIN_CENSORSHIP_DURATION: Duration = Duration::from_millis(1500);
/// The omission score at which the leader is suspected. A full block scores 1.
const MAX_OMISSION_SCORE: u32 = 128;
/// The omission score of a block that had capacity for the batch.
const PARTIAL_BLOCK_SCORE: u32 = 16;
/// A latency from batch to certificate that is never held against the leader.
const ACCEPTED_LATENCY: Duration = Duration::from_millis(400);
/// How many round trips and log writes a batch may take in addition.
const ACCEPTED_ROUND_TRIP_COUNT: u32 = 16;
/// How long every batch must be slow before the leader is suspected.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(3);
/// The most that one long wait adds to the sum, so that a single interruption changes no view.
const MAX_WAIT_SAMPLE: Duration = Duration::from_secs(1);
/// The sum of long waits decreases by all other time divided by this.
const WAIT_DECAY_DIVISOR: u32 = 4;

struct Offer {
    digest: Digest,
    time: MonotonicTime,
    omission_score: u32,
}

struct Probe {
    serial_number: u64,
    start_time: MonotonicTime,
    responders: Vec<MemberIndex>,
}

#[derive(Default)]
pub(crate) struct LeaderMonitor {
    view: View,
    offers: Vec<Offer>,
    /// The start of the current run of slow batches, and the time of the last one.
    slow_period: Option<(MonotonicTime, MonotonicTime)>,
    probe: Option<Probe>,
    /// By sender, when one of its batches was last offered.
    last_offer_times: BTreeMap<MemberIndex, MonotonicTime>,
    /// Since when the leader owes a certificate for work that it knows.
    wait_start_time: Option<MonotonicTime>,
    /// The decaying sum of the waits for a certificate that the network does not explain.
    long_wait_sum: Duration,
    last_commit_time: MonotonicTime,
    /// The longest round trip to a quorum, log write or execution since the leader last appeared fast.
    longest_delay: Duration,
}

impl LeaderMonitor {
    /// Forgets the evidence against the leader of an earlier view.
    pub fn set_view(&mut self, view: View) {
        if view != self.view {
            *self = Self { view, ..Self::default() };
        }
    }

    /// Returns the batches to offer now: of each sender the oldest that is not in `proposed`, if it has waited for long.
    pub fn collect_offers(&mut self, now: MonotonicTime, pool: &BatchPool, proposed: &[Digest]) -> Vec<Digest> {
        let mut digests = Vec::new();
        for sender in pool.iter_waiting_senders(proposed) {
            let oldest = pool.iter_sender(sender).find(|pooled| !proposed.contains(&pooled.batch.digest));
            if let Some(pooled) = oldest.filter(|pooled| now >= pooled.arrival_time + OFFER_DELAY) {
                digests.push(pooled.batch.digest);
                if sender != pool.get_own_member() {
                    self.last_offer_times.insert(sender, now);
                }
            }
        }
        let is_waiting =
            !digests.is_empty() || !proposed.is_empty() || pool.iter_sender(pool.get_own_member()).count() > 0;
        self.wait_start_time = is_waiting.then(|| self.wait_start_time.unwrap_or(now));
        self.offers.retain(|offer| digests.contains(&offer.digest));
        for &digest in &digests {
            if self.offers.iter().all(|offer| offer.digest != digest) {
                self.offers.push(Offer { digest, time: now, omission_score: 0 });
            }
        }
        digests
    }

    /// Records a certified block. `arrivals` holds the sender and the arrival time of its batches that were in the pool.
    pub fn observe_commit(
        &mut self,
        now: MonotonicTime,
        has_capacity: bool,
        arrivals: &[(MemberIndex, MonotonicTime)],
    ) {
        for offer in &mut self.offers {
            offer.omission_score += if has_capacity { PARTIAL_BLOCK_SCORE } else { 1 };
        }
        let accepted_latency = ACCEPTED_LATENCY + ACCEPTED_ROUND_TRIP_COUNT * self.longest_delay;
        let wait = self.wait_start_time.take().map(|start_time| now - start_time);
        let long_wait = wait.filter(|wait| *wait > accepted_latency).unwrap_or_default();
        let other_time = (now - std::mem::replace(&mut self.last_commit_time, now)).saturating_sub(long_wait);
        self.long_wait_sum = self.long_wait_sum.min(MIN_SLOW_DURATION).saturating_sub(other_time / WAIT_DECAY_DIVISOR)
            + long_wait.min(MAX_WAIT_SAMPLE);

        let unoffered = arrivals.iter().filter(|(sender, time)| self.last_offer_times.get(sender) < Some(time));
        match unoffered.map(|&(_, time)| now - time).max() {
            Some(latency) if has_capacity && latency > accepted_latency => {
                self.slow_period = Some((self.slow_period.map_or(now, |(start_time, _)| start_time), now));
            }
            Some(_) => self.slow_period = None,
            None => {}
        }
        if !self.is_measuring() {
            (self.probe, self.longest_delay) = (None, Duration::ZERO);
        }
    }

    fn is_measuring(&self) -> bool {
        self.slow_period.is_some() || !self.long_wait_sum.is_zero()
    }

    /// Records the duration of the execution of a block. A batch may wait for a few blocks, and is in one.
    pub fn observe_execution(&mut self, duration: Duration) {
        self.longest_delay = self.longest_delay.max(duration / 2);
    }

    /// Records the duration of a local log write.
    pub fn observe_log_write(&mut self, duration: Duration) {
        if self.is_measuring() {
            self.longest_delay = self.longest_delay.max(duration);
        }
    }

    /// Returns whether to send a ping with `serial_number` to all peers.
    pub fn start_probe(&mut self, now: MonotonicTime, serial_number: u64) -> bool {
        let is_slow = self.slow_period.is_some_and(|(_, last_time)| now < last_time + MIN_SLOW_DURATION)
            || !self.long_wait_sum.is_zero();
        let is_needed = is_slow && self.probe.as_ref().is_none_or(|probe| now > probe.start_time + MIN_SLOW_DURATION);
        if is_needed {
            self.probe = Some(Probe { serial_number, start_time: now, responders: Vec::new() });
        }
        is_needed
    }

    /// Records the answer of `peer` to a ping. The probe ends with the answer that completes a quorum.
    pub fn handle_pong(&mut self, now: MonotonicTime, peer: MemberIndex, serial_number: u64, quorum_size: usize) {
        let Some(probe) = self.probe.as_mut().filter(|probe| probe.serial_number == serial_number) else { return };
        if !probe.responders.contains(&peer) {
            probe.responders.push(peer);
        }
        if probe.responders.len() + 1 >= quorum_size {
            self.longest_delay = self.longest_delay.max(now - probe.start_time);
            self.probe = None;
        }
    }

    /// Returns whether the leader censors or is slow.
    pub fn is_leader_suspected(&self, now: MonotonicTime) -> bool {
        let is_censored =
            |offer: &Offer| offer.omission_score >= MAX_OMISSION_SCORE && now >= offer.time + MIN_CENSORSHIP_DURATION;
        self.offers.iter().any(is_censored)
            || self.long_wait_sum > MIN_SLOW_DURATION
            || self.slow_period.is_some_and(|(start_time, last_time)| last_time >= start_time + MIN_SLOW_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ssc_execution::Payload;

    use super::*;
    use crate::dissemination::batch::Batch;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn omitted_offer_raises_suspicion_until_the_batch_is_proposed() {
        let (mut monitor, mut pool) = (LeaderMonitor::default(), BatchPool::new(0, 4));
        let batch = Arc::new(Batch::encode(1, Payload::default()));
        pool.insert(Duration::ZERO, 2, batch.clone());
        assert_eq!(monitor.collect_offers(SECOND / 10, &pool, &[]), []);
        assert_eq!(monitor.collect_offers(SECOND, &pool, &[]), [batch.digest]);
        (0..8).for_each(|_| monitor.observe_commit(2 * SECOND, true, &[]));
        assert!(!monitor.is_leader_suspected(2 * SECOND));
        assert!(monitor.is_leader_suspected(3 * SECOND));
        monitor.collect_offers(3 * SECOND, &pool, &[batch.digest]);
        assert!(!monitor.is_leader_suspected(3 * SECOND));
    }

    #[test]
    fn slow_batches_raise_suspicion_only_on_a_fast_network() {
        for (round_trip, is_suspected) in [(SECOND / 1000, true), (SECOND / 10, false)] {
            let mut monitor = LeaderMonitor::default();
            for second in 1..6 {
                let now = second * SECOND;
                monitor.observe_commit(now, true, &[(0, now - SECOND)]);
                if monitor.start_probe(now, second.into()) {
                    (1..3).for_each(|peer| monitor.handle_pong(now + round_trip, peer, second.into(), 3));
                }
            }
            assert_eq!(monitor.is_leader_suspected(5 * SECOND), is_suspected);
        }
    }

    #[test]
    fn long_waits_raise_suspicion_despite_full_and_fast_blocks_unless_execution_explains_them() {
        for (execution_time, is_suspected) in [(SECOND / 100, true), (SECOND * 4 / 10, false)] {
            let (mut monitor, pool) = (LeaderMonitor::default(), BatchPool::new(0, 4));
            let mut has_suspected = false;
            for now in (0..6).map(|second| second * SECOND) {
                monitor.collect_offers(now, &pool, &[Digest::default()]);
                monitor.observe_execution(execution_time);
                let commit_time = now + SECOND * 9 / 10;
                monitor.observe_commit(commit_time, false, &[(1, now)]);
                has_suspected |= monitor.is_leader_suspected(commit_time);
                monitor.observe_commit(commit_time, true, &[(1, commit_time)]);
            }
            assert_eq!(has_suspected, is_suspected);
        }
    }

    #[test]
    fn batches_that_their_origin_withholds_from_the_leader_raise_no_suspicion() {
        let (mut monitor, mut pool) = (LeaderMonitor::default(), BatchPool::new(0, 4));
        let batches: Vec<_> = (0..20).map(|index| Arc::new(Batch::encode(index, Payload::default()))).collect();
        batches.iter().for_each(|batch| pool.insert(Duration::ZERO, 2, batch.clone()));
        for (index, batch) in (1..).zip(&batches) {
            let now = index * SECOND / 4;
            assert_eq!(monitor.collect_offers(now, &pool, &[]), [batch.digest]);
            monitor.observe_commit(now, true, &pool.remove_certified(now, index.into(), &[batch.get_reference()]));
            assert!(!monitor.is_leader_suspected(now), "batch {index}");
        }
    }
}
