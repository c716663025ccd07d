//! How many bytes of large messages a replica may send and receive per round trip to its group.
//!
//! TCP fills the queue of a slow link, and the votes of all members wait in it. So a replica spends a *budget* per direction, and then
//! sends a probe to its peers, which passes the same queues. The budgets are refilled when two thirds of them have answered. A budget
//! grows while that *round* is short, and shrinks otherwise. The distance and the speed of clients and of other groups do not matter.

use std::time::{Duration, Instant};

/// It takes 26 ms at 5 Mbit/s.
const MIN_BUDGET_BYTES: usize = 16 << 10;
const MAX_BUDGET_BYTES: usize = 32 << 20;
/// The accepted duration of a round beyond the base delay. It exceeds the 40 ms for which TCP delays an acknowledgement.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(45);
/// From this round trip on, a budget quadruples while it causes almost no queue. An answer of a nearer peer can overtake the uploads of its round.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(10);
/// A round ends after this time without its answers.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// A budget also grows if it needs more than one round in this interval, which keeps probes rare.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// The median duration of this many rounds at the smallest budgets counts as jitter, and not as a queue.
const JITTER_ROUND_COUNT: usize = 11;
/// After this many consecutive rounds whose delay TCP does not report, the peers wait for cores, and the budgets grow.
const UNCONFIRMED_ROUND_COUNT: u32 = 4;
/// The half-life of the jitter and of an unused budget, because the link may change.
const HALF_LIFE: Duration = Duration::from_secs(5);

/// The round-trip times that TCP reports for the connections to two thirds of the peers. They exclude waits for a core.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoundTripTimes {
    pub(crate) shortest: Duration,
    pub(crate) smoothed: Duration,
}

/// The budget of one direction.
pub(crate) struct Budget {
    size_bytes: usize,
    pub(crate) remaining_bytes: usize,
    /// When it was last refilled or halved.
    update_time: Instant,
}

impl Budget {
    pub(crate) fn get_size(&self) -> usize {
        self.size_bytes
    }

    fn is_refill_due(&self) -> bool {
        self.remaining_bytes <= self.size_bytes / 2
    }

    /// Drops the bytes beyond the budget that were allowed while no peer was connected.
    pub(crate) fn limit_remaining_bytes(&mut self) {
        self.remaining_bytes = self.remaining_bytes.min(self.size_bytes);
    }
}

pub(crate) struct BulkBudgets {
    pub(crate) outbound: Budget,
    pub(crate) inbound: Budget,
    round_start_time: Option<Instant>,
    jitter: Duration,
    jitter_time: Instant,
    /// Of the rounds at the smallest budgets that the next `jitter` is taken from.
    minimal_durations: Vec<Duration>,
    /// See [`UNCONFIRMED_ROUND_COUNT`].
    unconfirmed_count: u32,
}

impl BulkBudgets {
    pub(crate) fn new(now: Instant) -> Self {
        let [outbound, inbound] = [(); 2].map(|()| Budget {
            size_bytes: MIN_BUDGET_BYTES,
            remaining_bytes: MIN_BUDGET_BYTES,
            update_time: now,
        });
        Self {
            outbound,
            inbound,
            round_start_time: None,
            jitter: Duration::ZERO,
            jitter_time: now,
            minimal_durations: Vec::new(),
            unconfirmed_count: 0,
        }
    }

    pub(crate) fn is_round_open(&self) -> bool {
        self.round_start_time.is_some()
    }

    pub(crate) fn is_round_due(&self) -> bool {
        !self.is_round_open() && (self.outbound.is_refill_due() || self.inbound.is_refill_due())
    }

    pub(crate) fn start_round(&mut self, now: Instant) {
        self.round_start_time = Some(now);
    }

    pub(crate) fn has_round_timed_out(&self, now: Instant) -> bool {
        self.round_start_time.is_some_and(|time| now >= time + ROUND_TIMEOUT)
    }

    /// Halves what has reached [`HALF_LIFE`].
    pub(crate) fn apply_decay(&mut self, now: Instant) {
        for budget in [&mut self.outbound, &mut self.inbound] {
            if now >= budget.update_time + HALF_LIFE {
                (budget.size_bytes, budget.update_time) = (MIN_BUDGET_BYTES.max(budget.size_bytes / 2), now);
                budget.limit_remaining_bytes();
            }
        }
        if now >= self.jitter_time + HALF_LIFE {
            (self.jitter, self.jitter_time) = (self.jitter / 2, now);
            self.minimal_durations.drain(..self.minimal_durations.len() / 2);
        }
    }

    /// Resizes and refills the budgets that are in use. Returns whether the round has met a queue.
    pub(crate) fn finish_round(&mut self, now: Instant, round_trips: RoundTripTimes) -> bool {
        let Some(start_time) = self.round_start_time.take() else { return false };
        let (duration, base_delay) = (now - start_time, self.jitter.max(round_trips.shortest) * 5 / 4);
        let is_late = duration > base_delay + TARGET_QUEUE_DELAY;
        let has_queue = is_late && round_trips.smoothed > base_delay + TARGET_QUEUE_DELAY;
        let has_slack = duration <= base_delay + TARGET_QUEUE_DELAY / 2;
        let is_unconfirmed = !has_slack && round_trips.smoothed < duration / 2 && !has_queue;
        self.unconfirmed_count = if is_unconfirmed { self.unconfirmed_count.saturating_add(1) } else { 0 };
        let may_grow = has_slack || self.unconfirmed_count >= UNCONFIRMED_ROUND_COUNT;
        let is_distant = round_trips.shortest >= MIN_DISTANT_ROUND_TRIP;
        let growth_factor = if is_distant && duration <= round_trips.shortest + TARGET_QUEUE_DELAY / 4 { 4 } else { 2 };
        let mut is_minimal = true;
        for budget in [&mut self.outbound, &mut self.inbound].into_iter().filter(|budget| budget.is_refill_due()) {
            is_minimal &= budget.size_bytes == MIN_BUDGET_BYTES;
            let is_short =
                budget.remaining_bytes < MIN_BUDGET_BYTES / 4 || start_time < budget.update_time + MIN_ROUND_INTERVAL;
            if has_queue {
                budget.size_bytes = MIN_BUDGET_BYTES.max(budget.size_bytes / 2);
            } else if may_grow && is_short {
                budget.size_bytes = MAX_BUDGET_BYTES.min(growth_factor * budget.size_bytes);
            }
            (budget.remaining_bytes, budget.update_time) = (budget.size_bytes, now);
        }
        let (outbound_bytes, inbound_bytes) = (self.outbound.size_bytes, self.inbound.size_bytes);
        tracing::debug!(?duration, ?base_delay, ?round_trips.smoothed, outbound_bytes, inbound_bytes, "a round has ended");
        self.minimal_durations.extend(is_minimal.then_some(duration));
        if self.minimal_durations.len() == JITTER_ROUND_COUNT {
            self.minimal_durations.sort_unstable();
            (self.jitter, self.jitter_time) = (self.minimal_durations[JITTER_ROUND_COUNT / 2], now);
            self.minimal_durations.clear();
        }
        has_queue
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A link that the whole outbound budget of each round passes before the probe.
    #[derive(Debug)]
    struct LinkModel {
        bytes_per_s: f64,
        round_trip_ms: std::ops::RangeInclusive<u64>,
        /// The longest wait of the peers for a core, which TCP does not see.
        max_stall_ms: u64,
    }

    impl LinkModel {
        /// Returns the duration of a transfer of `total_bytes`, and the longest queue that it has caused.
        fn measure_transfer(&self, total_bytes: usize, seed: u64) -> (Duration, Duration) {
            let (mut random, start_time) = (rand::rngs::StdRng::seed_from_u64(seed), Instant::now());
            let (mut budgets, mut now, mut sent_bytes) = (BulkBudgets::new(start_time), start_time, 0);
            let shortest = Duration::from_millis(*self.round_trip_ms.start());
            let (mut round_trips, mut max_queue) = (RoundTripTimes { shortest, smoothed: shortest }, Duration::ZERO);
            while sent_bytes < total_bytes {
                let bytes = std::mem::take(&mut budgets.outbound.remaining_bytes);
                assert!(budgets.is_round_due());
                budgets.start_round(now);
                let queue = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
                let round_trip = queue + Duration::from_millis(random.random_range(self.round_trip_ms.clone()));
                round_trips.smoothed = (3 * round_trips.smoothed + round_trip) / 4;
                now += round_trip + Duration::from_millis(random.random_range(0..=self.max_stall_ms));
                budgets.finish_round(now, round_trips);
                budgets.apply_decay(now);
                (sent_bytes, max_queue) = (sent_bytes + bytes, max_queue.max(queue));
            }
            (now - start_time, max_queue)
        }
    }

    #[test]
    fn slow_link_stays_busy_with_a_short_queue() {
        for (bytes_per_s, round_trip_ms) in [(625e3, 0..=1), (625e3, 20..=25), (2.5e6, 0..=1), (12.5e6, 2..=4)] {
            let link = LinkModel { bytes_per_s, round_trip_ms, max_stall_ms: 0 };
            for seed in 0..20 {
                let (duration, max_queue) = link.measure_transfer(20 * bytes_per_s as usize, seed);
                assert!(
                    duration.as_secs() < 40 && max_queue.as_millis() < 150,
                    "{link:?}: {duration:?}, {max_queue:?}"
                );
            }
        }
    }

    #[test]
    fn neither_distance_nor_jitter_nor_busy_peers_limit_a_fast_link() {
        for (round_trip_ms, max_stall_ms, max_round_count) in
            [(1..=1, 0, 15), (300..=300, 0, 6), (2..=120, 0, 30), (40..=400, 0, 45), (1..=2, 200, 15)]
        {
            let max_round = Duration::from_millis(round_trip_ms.end() + max_stall_ms);
            let link = LinkModel { bytes_per_s: 1e10, round_trip_ms, max_stall_ms };
            for seed in 0..100 {
                let (duration, _) = link.measure_transfer(4 << 20, seed);
                assert!(duration < max_round_count * max_round, "{link:?}, seed {seed}: {duration:?}");
            }
        }
    }
}
