//! Detection of a leader that certifies blocks, but censors or is much slower than the network requires.
//!
//! A follower *offers* the leader each batch that has waited for long. The leader fetches an offered batch under the
//! follower's quota, so a faulty origin cannot make an honest leader appear to censor. A leader that keeps leaving an
//! offered batch out is suspected.
//!
//! A follower whose batches are certified slowly measures the round trip to its peers, which includes their CPU
//! queues. It suspects the leader only if that does not explain the latency, so overload and distance change no view.

use std::time::Duration;

use ssc_types::{Digest, MemberIndex, MonotonicTime, View};

use crate::batch_pool::BatchPool;

/// The least time that a batch waits before it is offered.
const MIN_OFFER_DELAY: Duration = Duration::from_millis(200);
/// The least time that a batch is left out before the leader is suspected.
const MIN_CENSORSHIP_DURATION: Duration = Duration::from_millis(1500);
/// The omission score at which the leader is suspected. A full block scores 1.
const MAX_OMISSION_SCORE: u32 = 128;
/// The omission score of a block that had room for the batch.
const ROOMY_BLOCK_SCORE: u32 = 16;
/// A latency from batch to certificate that is never held against the leader.
const ACCEPTED_LATENCY: Duration = Duration::from_millis(400);
/// How many round trips and log writes a batch may take in addition.
const ACCEPTED_ROUND_TRIP_COUNT: u32 = 16;
/// How long every batch must be slow before the leader is suspected.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(3);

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
    /// The longest round trip to a quorum, or log write, since the slow period began.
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
    pub fn collect_offers(
        &mut self,
        now: MonotonicTime,
        pool: &BatchPool,
        proposed: &[Digest],
        prepare_latency: Duration,
    ) -> Vec<Digest> {
        let delay = MIN_OFFER_DELAY + 8 * prepare_latency;
        let digests: Vec<Digest> = pool
            .iter_waiting_senders(proposed)
            .filter_map(|sender| pool.iter_sender(sender).find(|pooled| !proposed.contains(&pooled.batch.digest)))
            .filter(|pooled| now >= pooled.arrival_time + delay)
            .map(|pooled| pooled.batch.digest)
            .collect();
        self.offers.retain(|offer| digests.contains(&offer.digest));
        for &digest in &digests {
            if self.offers.iter().all(|offer| offer.digest != digest) {
                self.offers.push(Offer { digest, time: now, omission_score: 0 });
            }
        }
        digests
    }

    /// Records a certified block. `batch_latency` is the longest time that one of its batches was in the pool.
    pub fn observe_commit(&mut self, now: MonotonicTime, has_room: bool, batch_latency: Option<Duration>) {
        for offer in &mut self.offers {
            offer.omission_score += if has_room { ROOMY_BLOCK_SCORE } else { 1 };
        }
        match batch_latency {
            Some(latency)
                if has_room && latency > ACCEPTED_LATENCY + ACCEPTED_ROUND_TRIP_COUNT * self.longest_delay =>
            {
                self.slow_period = Some((self.slow_period.map_or(now, |(start_time, _)| start_time), now));
            }
            Some(_) => (self.slow_period, self.probe, self.longest_delay) = (None, None, Duration::ZERO),
            None => {}
        }
    }

    /// Records the duration of a local log write.
    pub fn observe_log_write(&mut self, duration: Duration) {
        if self.slow_period.is_some() {
            self.longest_delay = self.longest_delay.max(duration);
        }
    }

    /// Returns whether to send a ping with `serial_number` to all peers.
    pub fn start_probe(&mut self, now: MonotonicTime, serial_number: u64) -> bool {
        let is_slow = self.slow_period.is_some_and(|(_, last_time)| now < last_time + MIN_SLOW_DURATION);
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
            || self.slow_period.is_some_and(|(start_time, last_time)| last_time >= start_time + MIN_SLOW_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ssc_execution::Payload;

    use super::*;
    use crate::batch::Batch;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn omitted_offer_raises_suspicion_until_the_batch_is_proposed() {
        let (mut monitor, mut pool) = (LeaderMonitor::default(), BatchPool::new(0, 4));
        let batch = Arc::new(Batch::encode(1, Payload { requests: Vec::new(), slices: Vec::new() }));
        pool.insert(Duration::ZERO, 2, batch.clone());
        assert_eq!(monitor.collect_offers(SECOND / 10, &pool, &[], Duration::ZERO), []);
        assert_eq!(monitor.collect_offers(SECOND, &pool, &[], Duration::ZERO), [batch.digest]);
        (0..8).for_each(|_| monitor.observe_commit(2 * SECOND, true, None));
        assert!(!monitor.is_leader_suspected(2 * SECOND));
        assert!(monitor.is_leader_suspected(3 * SECOND));
        monitor.collect_offers(3 * SECOND, &pool, &[batch.digest], Duration::ZERO);
        assert!(!monitor.is_leader_suspected(3 * SECOND));
    }

    #[test]
    fn slow_batches_raise_suspicion_only_on_a_fast_network() {
        for (round_trip, is_suspected) in [(SECOND / 1000, true), (SECOND / 10, false)] {
            let mut monitor = LeaderMonitor::default();
            for second in 0..5 {
                let now = second * SECOND;
                monitor.observe_commit(now, true, Some(SECOND));
                if monitor.start_probe(now, second.into()) {
                    (1..3).for_each(|peer| monitor.handle_pong(now + round_trip, peer, second.into(), 3));
                }
            }
            assert_eq!(monitor.is_leader_suspected(5 * SECOND), is_suspected);
        }
    }
}
