//! Timing of batches and proposals.
//!
//! A block has a fixed cost, so the group clocks itself. On a certificate, each member sends its next batch and tells the
//! leader that it is *ready*, and the leader proposes once the members are. Batches thus leave as late as possible and
//! never delay a certificate, and blocks grow as load slows the cycle. After an idle period, both are sent at once.
//!
//! A lightly loaded group on a fast network is *eager*: a member is ready once its share has left, so the next proposal
//! follows the certificate at once, and it verifies each batch on arrival. That costs about a fifth more CPU time.
//!
//! Replicas that share cores would fill them with blocks, and then wait for a core at every message. Their leader
//! therefore adds a *pause* between the certificate and the batches, of up to the time that a certificate takes.
//!
//! A replica with several cores verifies one block while it executes another. A block that exceeds `max_block_fuel` would
//! shrink the admission windows until one block holds them all, so such a leader limits its blocks to what the fuel covers.

use std::time::Duration;

use ssc_types::{GROUP_SIZES, Height, MemberIndex, MonotonicTime, MovingAverage};

use crate::dissemination::batch::MAX_BLOCK_COST_US;

/// How long a batch or a proposal waits for the previous block without a pause. Across distant sites, several blocks are
/// therefore in progress at once.
const MAX_WAIT: Duration = Duration::from_millis(40);
/// That wait grows by this many pauses, because overlapping blocks gain nothing on contended cores.
const WAIT_PAUSE_COUNT: u32 = 4;
/// Above this commit latency, load or a slow network makes further blocks cost more than they gain.
const MAX_EAGER_COMMIT_LATENCY: Duration = Duration::from_millis(6);
/// The leader waits for the last f members for the prepare latency and the pause, each divided by its constant.
const GRACE_LATENCY_DIVISOR: u32 = 2;
const GRACE_PAUSE_DIVISOR: u32 = 8;
/// Up to this contention, a thread waits for a core at most as long as it runs. Hosts with idle time reach that, and lose by a pause.
const MAX_UNPAUSED_CONTENTION: f64 = 0.4;
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// Blocks of this estimated cost amortize their fixed cost, and get no pause. It starts to shrink at half of this.
const UNPAUSED_BLOCK_COST: Duration = Duration::from_millis(10);
/// The fuel that guests use in about a microsecond.
const FUEL_PER_US: u64 = 2000;
/// The part of `max_block_fuel` that a limited block is expected to use. The rest covers the variation among blocks.
const TARGET_FUEL_FRACTION: f64 = 2.0 / 3.0;
/// The lowest limit. Expensive guests and queued work use up the fuel whatever a block contains.
const MIN_BLOCK_COST_LIMIT_US: u64 = MAX_BLOCK_COST_US / 4;

#[derive(Default)]
struct NewestBlock {
    height: Height,
    arrival_time: MonotonicTime,
    is_prepared: bool,
    is_certified: bool,
    /// By member, when it was ready for the next block.
    ready_times: [Option<MonotonicTime>; GROUP_SIZES[GROUP_SIZES.len() - 1]],
}

#[derive(Default)]
pub(crate) struct Pacer {
    newest: NewestBlock,
    next_batch_time: MonotonicTime,
    /// The newest block after which the own batch was due before the certificate.
    early_height: Height,
    /// The height that this replica has yet to report as ready, and when that is due.
    pending_ready: Option<(Height, MonotonicTime)>,
    /// The smoothed times from a proposal to its prepare certificate, and to its certificate.
    prepare_latency: MovingAverage,
    commit_latency: MovingAverage,
    /// The smoothed estimated cost of the batches of a block.
    block_cost: MovingAverage,
    /// The same for its guests.
    guest_cost: MovingAverage,
    /// The same for its transactions alone, which `max_block_fuel` limits.
    transaction_cost: MovingAverage,
    /// The cost that blocks count for the pause because their size is near its limit.
    full_block_cost: MovingAverage,
    cpu_contention: f64,
    pause: Duration,
    /// The newest proposal that an own batch has directly preceded.
    last_batch_height: Height,
}

/// One stall must not slow down the blocks after it, so a sample counts at most about twice the mean.
fn add_sample(average: &mut MovingAverage, sample: Duration) {
    average.add_sample(sample.min(2 * average.get_mean() + Duration::from_millis(1)));
}

impl Pacer {
    /// Records the arrival of a proposed block.
    pub fn observe_block(&mut self, now: MonotonicTime, height: Height) {
        if height >= self.newest.height {
            if !self.newest.is_certified {
                add_sample(&mut self.commit_latency, now - self.newest.arrival_time);
            }
            self.newest = NewestBlock { height, arrival_time: now, ..NewestBlock::default() };
            self.early_height = self.early_height.min(height.saturating_sub(1));
            if now > self.next_batch_time {
                self.defer_batch(now);
            }
        }
    }

    /// Records that the block at `height` is locked.
    pub fn observe_lock(&mut self, now: MonotonicTime, height: Height) {
        if height == self.newest.height && !std::mem::replace(&mut self.newest.is_prepared, true) {
            add_sample(&mut self.prepare_latency, now - self.newest.arrival_time);
        }
    }

    /// Records that the blocks up to `height` are certified.
    pub fn observe_commit(&mut self, now: MonotonicTime, height: Height) {
        if height >= self.newest.height && !std::mem::replace(&mut self.newest.is_certified, true) {
            add_sample(&mut self.commit_latency, now - self.newest.arrival_time);
        }
        if height > self.early_height {
            self.release_batch(now, height);
        }
    }

    /// Makes the next batch due if the newest block is locked. The caller has sent its share, if it is a signer.
    pub fn release_batch_early(&mut self, now: MonotonicTime) {
        let NewestBlock { height, is_prepared, is_certified, .. } = self.newest;
        if is_prepared && !is_certified && std::mem::replace(&mut self.early_height, height) < height {
            // A member that does not sign would otherwise close its batch a whole phase before the proposal.
            let delay = (self.prepare_latency.get_mean() + self.commit_latency.get_mean()) / 2;
            self.release_batch(now.max(self.newest.arrival_time + delay.min(MAX_EAGER_COMMIT_LATENCY)), height);
        }
    }

    /// Makes a batch due that directly precedes the own proposal at `height`, unless one has. Returns whether it did.
    pub fn release_last_batch(&mut self, now: MonotonicTime, height: Height) -> bool {
        let is_first = std::mem::replace(&mut self.last_batch_height, height) != height;
        if is_first {
            self.next_batch_time = now;
        }
        is_first
    }

    /// Returns whether the replica spends CPU time on latency, which is while blocks are short and no core is shared.
    pub fn is_eager(&self) -> bool {
        self.cpu_contention == 0.0 && self.commit_latency.get_mean() < MAX_EAGER_COMMIT_LATENCY
    }

    fn release_batch(&mut self, now: MonotonicTime, height: Height) {
        self.next_batch_time = self.get_ready_time().unwrap_or(now + self.pause);
        self.pending_ready = Some((height, self.next_batch_time));
    }

    pub fn observe_block_cost(&mut self, cost_us: u64) {
        self.block_cost.add_sample(Duration::from_micros(cost_us));
    }

    /// Records whether a certified block has at least half the size limit. A pause cannot enlarge such blocks, and only reduces the throughput.
    pub fn observe_block_size(&mut self, is_full: bool) {
        self.full_block_cost.add_sample(2 * UNPAUSED_BLOCK_COST * u32::from(is_full));
    }

    pub fn get_block_cost(&self) -> Duration {
        self.block_cost.get_mean().max(self.guest_cost.get_mean())
    }

    /// Records an applied block. One that leaves a backlog is full, however little fuel the limits allow it.
    pub fn observe_execution(&mut self, fuel: u64, has_backlog: bool) {
        let cost = if has_backlog { 2 * UNPAUSED_BLOCK_COST } else { Duration::ZERO };
        self.guest_cost.add_sample(cost.max(Duration::from_micros(fuel / FUEL_PER_US)));
    }

    /// Records the fuel of the transactions of an applied block.
    pub fn observe_transaction_fuel(&mut self, fuel: u64) {
        self.transaction_cost.add_sample(Duration::from_micros(fuel / FUEL_PER_US));
    }

    /// Returns the cost of the batches whose transactions are expected to fit `max_block_fuel`. If the network or the
    /// disks limit the block rate, smaller blocks would lose throughput, and this is the cost of the largest valid block.
    pub fn compute_block_cost_limit_us(&self, max_block_fuel: u64) -> u64 {
        let transaction_cost = self.transaction_cost.get_mean();
        if transaction_cost.is_zero() || self.get_prepare_latency() >= MAX_WAIT {
            return MAX_BLOCK_COST_US;
        }
        let target_us = TARGET_FUEL_FRACTION * (max_block_fuel / FUEL_PER_US) as f64;
        let cost_us = target_us * self.block_cost.get_mean().div_duration_f64(transaction_cost);
        (cost_us as u64).clamp(MIN_BLOCK_COST_LIMIT_US, MAX_BLOCK_COST_US)
    }

    /// Records that `member` has sent its batch, if it has one, for the block after `height`.
    pub fn observe_ready(&mut self, now: MonotonicTime, member: MemberIndex, height: Height) {
        if height == self.newest.height {
            self.newest.ready_times[usize::from(member)].get_or_insert(now);
        }
    }

    pub fn get_ready_time(&self) -> Option<MonotonicTime> {
        self.pending_ready.map(|(_, time)| time)
    }

    pub fn take_ready_height(&mut self) -> Option<Height> {
        self.pending_ready.take().map(|(height, _)| height)
    }

    fn get_max_wait(&self) -> Duration {
        MAX_WAIT + WAIT_PAUSE_COUNT * self.pause
    }

    /// Makes the next batch wait for a certificate.
    pub fn defer_batch(&mut self, now: MonotonicTime) {
        self.next_batch_time = now + self.get_max_wait();
    }

    /// Returns when a batch that is not full may be sent.
    pub fn get_next_batch_time(&self) -> MonotonicTime {
        self.next_batch_time
    }

    /// Returns when the leader proposes: once all `senders` are ready, or shortly after all but `fault_tolerance` are.
    pub fn get_next_proposal_time(
        &self,
        senders: impl Iterator<Item = MemberIndex>,
        fault_tolerance: usize,
    ) -> MonotonicTime {
        let latest_time = self.newest.arrival_time + self.get_max_wait();
        let get_ready_time = |sender| self.newest.ready_times[usize::from(sender)].unwrap_or(latest_time);
        let mut times: Vec<_> = senders.map(get_ready_time).collect();
        times.sort_unstable();
        let Some(&last_time) = times.last() else { return MonotonicTime::ZERO };
        let grace_period = self.get_prepare_latency() / GRACE_LATENCY_DIVISOR + self.pause / GRACE_PAUSE_DIVISOR;
        last_time.min(times[times.len().saturating_sub(fault_tolerance + 1)] + grace_period)
    }

    pub fn get_prepare_latency(&self) -> Duration {
        self.prepare_latency.get_mean()
    }

    pub fn set_cpu_contention(&mut self, contention: f64) {
        self.cpu_contention = contention.clamp(0.0, 1.0);
    }

    pub fn is_contended(&self) -> bool {
        self.cpu_contention > 0.5
    }

    pub fn get_pause(&self) -> Duration {
        self.pause
    }

    /// Adopts the pause of the leader.
    pub fn set_pause(&mut self, pause: Duration) {
        self.pause = pause.min(MAX_PAUSE);
    }

    /// Moves the pause of the leader halfway to its target.
    pub fn update_pause(&mut self) {
        let cost = self.get_block_cost().max(self.full_block_cost.get_mean());
        let size_factor = (2.0 - 2.0 * cost.div_duration_f64(UNPAUSED_BLOCK_COST)).clamp(0.0, 1.0);
        let contention = (self.cpu_contention - MAX_UNPAUSED_CONTENTION).max(0.0) / (1.0 - MAX_UNPAUSED_CONTENTION);
        self.set_pause((self.pause + self.commit_latency.get_mean().mul_f64(contention * size_factor)) / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);
    const START: Duration = Duration::from_secs(1);

    #[test]
    fn batch_waits_for_the_certificate_and_the_pause() {
        let mut pacer = Pacer::default();
        assert!(pacer.get_next_batch_time() < START);
        pacer.observe_block(START, 1);
        assert_eq!((pacer.get_next_batch_time(), pacer.get_ready_time()), (START + MAX_WAIT, None));
        pacer.set_pause(5 * MILLISECOND);
        pacer.observe_commit(START + 2 * MILLISECOND, 1);
        assert_eq!(pacer.get_next_batch_time(), START + 7 * MILLISECOND);
        assert_eq!((pacer.get_ready_time(), pacer.take_ready_height()), (Some(START + 7 * MILLISECOND), Some(1)));
    }

    #[test]
    fn early_batch_replaces_the_one_on_the_certificate_even_after_the_next_proposal() {
        let mut pacer = Pacer::default();
        pacer.observe_block(START, 1);
        pacer.release_batch_early(START);
        assert_eq!(pacer.get_ready_time(), None);
        pacer.observe_lock(START + MILLISECOND, 1);
        pacer.release_batch_early(START + 2 * MILLISECOND);
        assert_eq!((pacer.get_next_batch_time(), pacer.take_ready_height()), (START + 2 * MILLISECOND, Some(1)));
        pacer.release_batch_early(START + 2 * MILLISECOND);
        pacer.observe_block(START + 3 * MILLISECOND, 2);
        pacer.observe_commit(START + 3 * MILLISECOND, 1);
        assert_eq!((pacer.get_next_batch_time(), pacer.get_ready_time()), (START + 3 * MILLISECOND + MAX_WAIT, None));
    }

    #[test]
    fn only_short_blocks_on_uncontended_cores_are_eager() {
        for (contention, latency_ms, is_eager) in [(0.0, 3, true), (0.2, 3, false), (0.0, 10, false)] {
            let mut pacer = Pacer::default();
            pacer.set_cpu_contention(contention);
            for height in 1..50 {
                pacer.observe_block(height * START, height.into());
                pacer.observe_commit(height * START + latency_ms * MILLISECOND, height.into());
            }
            assert_eq!(pacer.is_eager(), is_eager);
        }
    }

    #[test]
    fn proposal_waits_for_all_senders_but_only_briefly_for_f_of_them() {
        let mut pacer = Pacer::default();
        assert!(pacer.get_next_proposal_time(1..4, 1) < START);
        pacer.observe_block(START, 1);
        pacer.observe_lock(START + MILLISECOND, 1);
        pacer.observe_ready(START + 2 * MILLISECOND, 1, 1);
        pacer.observe_ready(START + 2 * MILLISECOND, 2, 0);
        assert_eq!(pacer.get_next_proposal_time(1..4, 1), START + MAX_WAIT);
        pacer.observe_ready(START + 3 * MILLISECOND, 2, 1);
        assert_eq!(pacer.get_next_proposal_time(1..4, 1), START + 3 * MILLISECOND + MILLISECOND / 16);
        assert_eq!(pacer.get_next_proposal_time(1..3, 1), START + 2 * MILLISECOND + MILLISECOND / 16);
        assert_eq!(pacer.get_next_proposal_time(1..3, 0), START + 3 * MILLISECOND);
    }

    #[test]
    fn pause_follows_the_commit_latency_only_under_contention_and_for_small_blocks() {
        for (contention, cost_us, fuel, has_backlog, expected_ms) in [
            (0.0, 0, 0, false, 0),
            (0.4, 0, 0, false, 0),
            (0.7, 0, 0, false, 10),
            (1.0, 4000, 30_000, false, 20),
            (1.0, 11_000, 0, false, 0),
            (1.0, 0, 30_000_000, false, 0),
            (1.0, 0, 30_000, true, 0),
        ] {
            let mut pacer = Pacer::default();
            pacer.set_cpu_contention(contention);
            for height in 1..200 {
                pacer.observe_block(height * START, height.into());
                pacer.observe_commit(height * START + 20 * MILLISECOND + MILLISECOND / 2, height.into());
                pacer.observe_block_cost(cost_us);
                pacer.observe_execution(fuel, has_backlog);
                pacer.update_pause();
            }
            assert_eq!(pacer.get_pause().as_millis(), expected_ms);
        }
    }

    #[test]
    fn blocks_at_a_small_size_limit_get_no_pause() {
        let commit_latency = MovingAverage::new(20 * MILLISECOND);
        let mut pacer = Pacer { commit_latency, cpu_contention: 1.0, ..Pacer::default() };
        for (is_full, expected_ms) in [(false, 19), (true, 0), (false, 19)] {
            for _ in 0..30 {
                pacer.observe_block_size(is_full);
                pacer.update_pause();
            }
            assert_eq!(pacer.get_pause().as_millis(), expected_ms);
        }
    }

    #[test]
    fn block_cost_limit_follows_the_fuel_unless_the_network_limits_the_block_rate() {
        for (fuel, prepare_latency_ms, expected_ms) in
            [(0, 1, 100), (1_000_000, 1, 100), (50_000_000, 1, 40), (100_000_000, 1, 25), (50_000_000, 60, 100)]
        {
            let prepare_latency = MovingAverage::new(Duration::from_millis(prepare_latency_ms));
            let mut pacer = Pacer { prepare_latency, ..Pacer::default() };
            for _ in 0..200 {
                pacer.observe_block_cost(30_000);
                pacer.observe_transaction_fuel(fuel);
            }
            assert_eq!((pacer.compute_block_cost_limit_us(100_000_000) + 500) / 1000, expected_ms, "{fuel} fuel");
        }
    }
}
