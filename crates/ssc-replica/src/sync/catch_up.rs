//! Decides when to ask which peer for certified blocks, and when the log of the peers no longer suffices.
//!
//! Connections lose no message, so a late answer is usually still in the queue of a link, and a second request would only
//! lengthen that queue. The timeouts and the size of the block window therefore follow the measured latency.

mod lag_monitor;
mod latency;
mod replay_meter;

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) use lag_monitor::{LagMonitor, LagSample};
use latency::ResponseLatency;
pub(crate) use replay_meter::ReplayMeter;
use ssc_store::SizeScale;
use ssc_types::{Height, MemberIndex, MonotonicTime};

/// The shortest timeout of a request for blocks.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);
/// It doubles with each further request that stays unanswered, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// After a slower answer the next peer is asked, so a faulty peer cannot hold the rate below that of new blocks.
const MAX_ANSWER_DURATION: Duration = Duration::from_millis(50);
/// How long a peer that left a request unanswered gets no first requests, plus this many latencies.
const SILENCE_PENALTY: Duration = Duration::from_secs(5);
const PENALTY_LATENCY_COUNT: u32 = 16;
/// The least and the most certified blocks above the applied height whose batches are loaded or fetched at once.
pub(crate) const WINDOW_BLOCK_COUNTS: (Height, Height) = (64, 1024);
/// Between those limits, the window has one block per this much latency.
const LATENCY_PER_WINDOW_BLOCK: Duration = Duration::from_micros(400);
/// The least size of their batches at which no further block is added.
const MIN_WINDOW_BYTES: u64 = 4 << 20;
/// The limits of the size of the requested blocks at which no further one is requested.
const REQUESTED_BYTES: (u64, u64) = (256 << 10, 16 << 20);
/// That size grows while batches arrive within this latency plus the base latency, and shrinks otherwise.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
/// With it, the target stays well below the longest latency that is measured.
const MAX_BASE_LATENCY: Duration = Duration::from_secs(4);
/// How long a replica without progress believes fewer than f + 1 peers that their log is trimmed.
const TRIMMED_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct CatchUp {
    /// Selects the peer. It advances when a request times out, so a peer that answers fast is asked again.
    rotation: usize,
    /// The recipient and the start of the open request for blocks.
    request: Option<(MemberIndex, MonotonicTime)>,
    /// The peer that has sent the newest certificate after it committed that block. The others may still lack it.
    pub holder: Option<MemberIndex>,
    /// By peer, the end of its penalty for an unanswered request.
    penalty_ends: BTreeMap<MemberIndex, MonotonicTime>,
    /// The peers that have trimmed a needed block since the last progress, and when the first one said so.
    trimmed_reports: Option<(Vec<MemberIndex>, MonotonicTime)>,
    /// When a replica without a state next reads its local checkpoint.
    pub checkpoint_retry_time: MonotonicTime,
    /// Until when no block executes, if the state was reopened empty because its checkpoint was unreadable.
    pub checkpoint_retry_deadline: Option<MonotonicTime>,
    /// Whether the target of the sync is known only from the previous process.
    pub is_sync_unconfirmed: bool,
    /// By peer, the start of the newest unanswered request for blocks.
    request_times: BTreeMap<MemberIndex, MonotonicTime>,
    /// The number of requests for blocks that have timed out since the last answer or applied block.
    timeout_count: u32,
    block_latency: ResponseLatency,
    batch_latency: ResponseLatency,
    /// The limit of the requested size beyond its minimum.
    extra_requested_bytes: u64,
    /// When a batch last arrived while that limit was above its minimum.
    last_extra_time: MonotonicTime,
    /// The part of the latency of batches that remains at the minimum limit, such as the round trip of a long link.
    base_latency: Duration,
    pub lag_monitor: LagMonitor,
    /// Present while the replica replays the blocks that it has missed.
    pub replay_meter: Option<ReplayMeter>,
    /// When it may next tell its peers so.
    pub next_report_time: MonotonicTime,
    /// When the sync gives way to a replay, if it is a [trial](replay_meter).
    pub trial_deadline: Option<MonotonicTime>,
    /// The certified height with which the replica has started.
    pub start_height: Height,
}

impl CatchUp {
    pub fn new(start_height: Height) -> Self {
        Self { start_height, ..Self::default() }
    }

    /// Records the latency of an answer of `peer` with blocks, even if its request has timed out.
    pub fn observe_blocks(&mut self, now: MonotonicTime, peer: MemberIndex, fault_tolerance: usize) {
        self.timeout_count = 0;
        if let Some(request_time) = self.request_times.remove(&peer) {
            self.block_latency.add_sample(now, peer, request_time, fault_tolerance);
        }
    }

    /// Records a batch of `size` bytes that `peer` was asked for at `request_time`.
    pub fn observe_batch(
        &mut self,
        now: MonotonicTime,
        peer: MemberIndex,
        request_time: MonotonicTime,
        size: u64,
        fault_tolerance: usize,
    ) {
        self.batch_latency.add_sample(now, peer, request_time, fault_tolerance);
        let latency = self.get_batch_latency(now);
        if self.extra_requested_bytes > 0 {
            self.last_extra_time = now;
        }
        let is_queue_drained = now > self.last_extra_time + 2 * latency;
        self.base_latency = latency.min(if is_queue_drained { MAX_BASE_LATENCY } else { self.base_latency });
        // Each batch changes the limit by half of its size, so a round trip lengthens the queue by less than the timeout.
        self.extra_requested_bytes = if latency < self.base_latency + TARGET_LATENCY {
            (self.extra_requested_bytes + size / 2).min(REQUESTED_BYTES.1 - REQUESTED_BYTES.0)
        } else {
            self.extra_requested_bytes.saturating_sub(size / 2)
        };
    }

    pub fn get_max_requested_bytes(&self) -> u64 {
        REQUESTED_BYTES.0 + self.extra_requested_bytes
    }

    pub fn get_batch_latency(&self, now: MonotonicTime) -> Duration {
        self.batch_latency.get_estimate(now)
    }

    /// Returns the number of blocks and the size of their batches at which the window is full, on disks of `scale`.
    pub fn compute_window_limits(&self, now: MonotonicTime, scale: SizeScale) -> (Height, u64) {
        let block_count = (self.get_batch_latency(now).as_micros() / LATENCY_PER_WINDOW_BLOCK.as_micros()) as Height;
        let size = MIN_WINDOW_BYTES.max(scale.scale_bytes(self.get_max_requested_bytes()));
        (block_count.clamp(WINDOW_BLOCK_COUNTS.0, WINDOW_BLOCK_COUNTS.1), size)
    }

    /// Returns the peer to ask for blocks now, unless a request is open.
    pub fn start_request(&mut self, now: MonotonicTime, peers: &[MemberIndex]) -> Option<MemberIndex> {
        if self.get_next_deadline().is_some_and(|deadline| now < deadline) {
            return None;
        }
        if let Some((silent_peer, _)) = self.request {
            (self.rotation, self.timeout_count) = (self.rotation + 1, MAX_BACKOFF_EXPONENT.min(self.timeout_count + 1));
            self.penalize_peer(now, silent_peer);
        }
        let holder = self.holder.take().filter(|holder| peers.contains(holder));
        let holder = self.choose_responsive_peer(now, holder.as_slice(), 0);
        let peer = holder.or_else(|| self.choose_responsive_peer(now, peers, self.rotation));
        let peer = peer.or_else(|| self.rotation.checked_rem(peers.len()).map(|index| peers[index]));
        self.request = peer.map(|peer| (peer, now));
        self.request_times.extend(self.request);
        self.request.map(|(peer, _)| peer)
    }

    /// Ends the open request if it went to `peer`. After a short or slow answer, the next one goes to another peer.
    pub fn finish_request(&mut self, now: MonotonicTime, peer: MemberIndex, is_answer_short: bool) {
        if let Some((_, start_time)) = self.request.take_if(|(recipient, _)| *recipient == peer) {
            self.rotation += usize::from(is_answer_short || now > start_time + MAX_ANSWER_DURATION);
        }
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let (_, start_time) = self.request?;
        let latency = self.block_latency.get_estimate(start_time).max(self.get_batch_latency(start_time));
        Some(start_time + (REQUEST_TIMEOUT * (1 << self.timeout_count)).max(2 * latency))
    }

    /// Records that `peer` did not answer a request in time.
    pub fn penalize_peer(&mut self, now: MonotonicTime, peer: MemberIndex) {
        self.penalty_ends.insert(peer, now + SILENCE_PENALTY + PENALTY_LATENCY_COUNT * self.get_batch_latency(now));
    }

    /// Returns the peer at `rotation` modulo the number of those `peers` that have no penalty.
    pub fn choose_responsive_peer(
        &self,
        now: MonotonicTime,
        peers: &[MemberIndex],
        rotation: usize,
    ) -> Option<MemberIndex> {
        let mut responsive = peers.iter().copied().filter(|peer| self.penalty_ends.get(peer) <= Some(&now));
        responsive.nth(rotation.checked_rem(responsive.clone().count())?)
    }

    /// Records that `peer` has trimmed a block above `applied_height`. Returns whether that is news.
    pub fn report_trimmed(
        &mut self,
        now: MonotonicTime,
        peer: MemberIndex,
        height: Height,
        applied_height: Height,
    ) -> bool {
        if height <= applied_height {
            return false;
        }
        let (peers, _) = self.trimmed_reports.get_or_insert_with(|| (Vec::new(), now));
        let is_new = !peers.contains(&peer);
        if is_new {
            peers.push(peer);
        }
        is_new
    }

    /// Records that a block was applied.
    pub fn observe_progress(&mut self) {
        (self.trimmed_reports, self.timeout_count) = (None, 0);
    }

    /// Returns whether the replica needs a state sync in a group that tolerates `fault_tolerance` faults.
    pub fn is_sync_needed(&self, now: MonotonicTime, fault_tolerance: usize) -> bool {
        self.trimmed_reports
            .as_ref()
            .is_some_and(|(peers, time)| peers.len() > fault_tolerance || now >= *time + TRIMMED_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fast_full_answer_of_the_recipient_keeps_the_peer() {
        let (mut catch_up, peers, mut now) = (CatchUp::default(), [1, 2, 3], Duration::ZERO);
        for (expected_peer, duration_ms) in [(1, 10), (1, 290), (2, 10), (2, 10)] {
            assert_eq!(catch_up.start_request(now, &peers), Some(expected_peer));
            catch_up.finish_request(now, 3, true);
            assert_eq!(catch_up.start_request(now, &peers), None);
            now += Duration::from_millis(duration_ms);
            catch_up.finish_request(now, expected_peer, false);
        }
    }

    #[test]
    fn the_holder_is_asked_first_until_it_stays_silent() {
        let (mut catch_up, peers) = (CatchUp::default(), [1, 2, 3]);
        for (now, expected_peer) in [(Duration::ZERO, 3), (REQUEST_TIMEOUT, 2)] {
            catch_up.holder = Some(3);
            assert_eq!(catch_up.start_request(now, &peers), Some(expected_peer));
        }
    }
}
