//! The valid batches that no certified block contains yet.
//!
//! Each batch is charged to the member that sent it, under a quota. Nothing depends on the pool for safety: a dropped
//! batch is fetched when a block names it, and a batch that is ordered twice executes as duplicates.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use ssc_types::{Digest, Height, MemberIndex, MonotonicTime};

use crate::dissemination::batch::{Batch, BatchReference, MAX_BATCH_BYTES, MAX_BLOCK_BATCH_COUNT};

/// No own batch with requests is added once the uncertified ones have this size.
pub(crate) const MAX_UNCERTIFIED_REQUEST_BYTES: usize = 2 << 20;

/// How many own batches with slices may be uncertified.
const MAX_OWN_SLICE_BATCH_COUNT: usize = 6;
/// No own batch with slices is added once the uncertified slices have this size.
const MAX_OWN_SLICE_BYTES: usize = 1 << 20;
/// The quota of a sender leaves room for a receiver that lags, and for batches that the sender relays.
const QUOTA_BATCH_COUNT: usize = 32;
const QUOTA_BYTES: usize = 2 * (MAX_UNCERTIFIED_REQUEST_BYTES + MAX_OWN_SLICE_BYTES + MAX_BATCH_BYTES);
/// How long the batch of a peer is held. Its origin holds it until it is certified.
const PEER_BATCH_LIFETIME: Duration = Duration::from_secs(10);
/// How long a sender has no quota after an invalid batch. Such batches cost CPU time, but never fill the quota.
const SUSPENSION_DURATION: Duration = Duration::from_secs(10);
/// The least and the most certified batches that are remembered, so that a late copy is not ordered again.
const CERTIFIED_HISTORY_LENGTHS: (usize, usize) = (256, 1 << 15);
/// Between those limits, a batch is remembered this long. A replica that resumes after a pause reads the certificates of
/// the whole pause before most of its batches.
const CERTIFIED_HISTORY_DURATION: Duration = Duration::from_secs(5);

/// A batch in the pool.
pub(crate) struct PooledBatch {
    pub batch: Arc<Batch>,
    pub arrival_time: MonotonicTime,
}

pub(crate) struct BatchPool {
    own_member: MemberIndex,
    member_count: usize,
    /// By sender, oldest first.
    queues: Vec<VecDeque<PooledBatch>>,
    /// By sender, the end of its suspension.
    suspension_ends: Vec<MonotonicTime>,
    /// The remembered batches with the times of their commits, oldest first.
    certified_history: VecDeque<(Digest, MonotonicTime)>,
    certified_heights: HashMap<Digest, Height>,
    /// The sender whose batch comes first in the next block.
    first_sender: usize,
}

impl BatchPool {
    pub fn new(own_member: MemberIndex, member_count: usize) -> Self {
        let queues = (0..member_count).map(|_| VecDeque::new()).collect();
        let suspension_ends = vec![Duration::ZERO; member_count];
        Self {
            own_member,
            member_count,
            queues,
            suspension_ends,
            certified_history: VecDeque::new(),
            certified_heights: HashMap::default(),
            first_sender: 0,
        }
    }

    /// Follows a resize. Dropped members keep their queues, whose batches are ordered or expire.
    pub fn set_member_count(&mut self, member_count: usize) {
        let queue_count = member_count.max(self.queues.len());
        self.queues.resize_with(queue_count, VecDeque::new);
        self.suspension_ends.resize(queue_count, Duration::ZERO);
        self.member_count = member_count;
    }

    pub fn get_own_member(&self) -> MemberIndex {
        self.own_member
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn get(&self, digest: &Digest) -> Option<&Arc<Batch>> {
        self.queues.iter().flatten().map(|pooled| &pooled.batch).find(|batch| batch.digest == *digest)
    }

    /// Iterates over the batches that `sender` sent, oldest first.
    pub fn iter_sender(&self, sender: MemberIndex) -> impl Iterator<Item = &PooledBatch> {
        self.queues[usize::from(sender)].iter()
    }

    /// Returns the number of the own batches with slices, and the size of those slices.
    pub fn measure_own_slices(&self) -> (usize, usize) {
        let batches = self.iter_sender(self.own_member).filter(|pooled| !pooled.batch.payload.slices.is_empty());
        batches.fold((0, 0), |(count, size), pooled| (count + 1, size + pooled.batch.slice_bytes))
    }

    /// Returns whether another own batch may contain slices.
    pub fn has_own_slice_capacity(&self) -> bool {
        let (count, size) = self.measure_own_slices();
        count < MAX_OWN_SLICE_BATCH_COUNT && size < MAX_OWN_SLICE_BYTES
    }

    /// Returns whether `sender` has the quota for further batches of `sizes` bytes.
    pub fn has_quota(&self, sender: MemberIndex, sizes: impl IntoIterator<Item = usize>) -> bool {
        let all_sizes = self.iter_sender(sender).map(|pooled| pooled.batch.encoded.len()).chain(sizes);
        let (count, size) = all_sizes.fold((0, 0), |(count, total), size| (count + 1, total + size));
        count <= QUOTA_BATCH_COUNT && size <= QUOTA_BYTES
    }

    /// Records that `sender` sent an invalid batch, which no honest member does.
    pub fn suspend_sender(&mut self, now: MonotonicTime, sender: MemberIndex) {
        self.suspension_ends[usize::from(sender)] = now + SUSPENSION_DURATION;
    }

    /// Returns whether the batches of `sender` are ignored, except those that a block names.
    pub fn is_suspended(&self, now: MonotonicTime, sender: MemberIndex) -> bool {
        now < self.suspension_ends[usize::from(sender)]
    }

    /// Returns the height of the recent certified block that contains the batch.
    pub fn find_certified_height(&self, digest: &Digest) -> Option<Height> {
        self.certified_heights.get(digest).copied()
    }

    /// Allows a certified batch to be added again, for a peer that missed its block.
    pub fn forget_certified(&mut self, digest: &Digest) {
        if self.certified_heights.remove(digest).is_some() {
            self.certified_history.retain(|(certified, _)| certified != digest);
        }
    }

    /// Adds a verified batch, unless it is known or exceeds the quota of `sender`.
    pub fn insert(&mut self, now: MonotonicTime, sender: MemberIndex, batch: Arc<Batch>) {
        if self.has_quota(sender, [batch.encoded.len()])
            && self.get(&batch.digest).is_none()
            && self.find_certified_height(&batch.digest).is_none()
        {
            self.queues[usize::from(sender)].push_back(PooledBatch { batch, arrival_time: now });
        }
    }

    /// Removes the batches of the certified block at `height`, and returns their senders and arrival times.
    pub fn remove_certified(
        &mut self,
        now: MonotonicTime,
        height: Height,
        references: &[BatchReference],
    ) -> Vec<(MemberIndex, MonotonicTime)> {
        let is_certified =
            |pooled: &PooledBatch| references.iter().any(|reference| reference.digest == pooled.batch.digest);
        let mut arrivals = Vec::new();
        for (sender, queue) in (0..).zip(&mut self.queues) {
            arrivals
                .extend(queue.iter().filter(|pooled| is_certified(pooled)).map(|pooled| (sender, pooled.arrival_time)));
            queue.retain(|pooled| !is_certified(pooled));
        }
        self.certified_history.extend(references.iter().map(|reference| (reference.digest, now)));
        self.certified_heights.extend(references.iter().map(|reference| (reference.digest, height)));
        self.trim_certified_history(now);
        arrivals
    }

    fn trim_certified_history(&mut self, now: MonotonicTime) {
        let (history, (min_length, max_length)) = (&mut self.certified_history, CERTIFIED_HISTORY_LENGTHS);
        let old_count = history.partition_point(|&(_, time)| time + CERTIFIED_HISTORY_DURATION <= now);
        let length = (history.len() - old_count).clamp(min_length, max_length);
        for (digest, _) in history.drain(..history.len().saturating_sub(length)) {
            self.certified_heights.remove(&digest);
        }
    }

    /// Drops the batches of peers that no block has contained for a long time.
    pub fn remove_expired(&mut self, now: MonotonicTime) {
        for (sender, queue) in self.queues.iter_mut().enumerate() {
            if sender != usize::from(self.own_member) {
                queue.retain(|pooled| now < pooled.arrival_time + PEER_BATCH_LIFETIME);
            }
        }
    }

    /// Iterates over the senders of the batches that are not in `proposed`.
    pub fn iter_waiting_senders<'a>(&'a self, proposed: &'a [Digest]) -> impl Iterator<Item = MemberIndex> + 'a {
        (0..self.queues.len() as MemberIndex)
            .filter(|&sender| self.iter_sender(sender).any(|pooled| !proposed.contains(&pooled.batch.digest)))
    }

    /// Selects the batches of the next block among those not in `proposed`, one per lane in turn, so that no lane
    /// delays another. Each sender has two lanes, which stay in order: its batches with slices, and those without.
    pub fn select_batches(
        &mut self,
        proposed: &[Digest],
        max_block_bytes: u64,
        max_cost_us: u64,
    ) -> Vec<BatchReference> {
        self.first_sender = (self.first_sender + 1) % self.member_count;
        let (tail, head) = self.queues.split_at(self.first_sender);
        let mut candidates: Vec<(usize, (usize, bool), &Batch)> = Vec::new();
        for (sender, queue) in head.iter().chain(tail).enumerate() {
            let mut rounds = [0, 0];
            for batch in queue.iter().map(|pooled| &*pooled.batch).filter(|batch| !proposed.contains(&batch.digest)) {
                let has_slices = !batch.payload.slices.is_empty();
                candidates.push((rounds[usize::from(has_slices)], (sender, has_slices), batch));
                rounds[usize::from(has_slices)] += 1;
            }
        }
        candidates.sort_by_key(|&(round, ..)| round);

        let (mut references, mut size, mut cost_us, mut closed_lanes) = (Vec::new(), 0, 0, Vec::new());
        for (_, lane, batch) in candidates.into_iter().take(MAX_BLOCK_BATCH_COUNT) {
            let (new_size, new_cost_us) = (size + batch.encoded.len() as u64, cost_us + batch.cost_us);
            let fits = references.is_empty() || (new_size <= max_block_bytes && new_cost_us <= max_cost_us);
            if fits && !closed_lanes.contains(&lane) {
                (size, cost_us) = (new_size, new_cost_us);
                references.push(batch.get_reference());
            } else {
                closed_lanes.push(lane);
            }
        }
        references
    }
}

#[cfg(test)]
mod tests {
    use ssc_execution::Payload;

    use super::*;

    fn build_batch(serial_number: u64) -> Arc<Batch> {
        Arc::new(Batch::encode(serial_number, Payload::default()))
    }

    #[test]
    fn flooding_sender_is_capped_and_does_not_delay_others() {
        let mut pool = BatchPool::new(0, 4);
        for serial_number in 0..100 {
            pool.insert(Duration::ZERO, 1, build_batch(serial_number));
        }
        let late = build_batch(100);
        pool.insert(Duration::ZERO, 3, late.clone());
        assert_eq!(pool.iter_sender(1).count(), QUOTA_BATCH_COUNT);
        let selected = pool.select_batches(&[], 2 * late.encoded.len() as u64, u64::MAX);
        assert_eq!(selected, [build_batch(0).get_reference(), late.get_reference()]);
    }

    #[test]
    fn certified_batch_is_not_added_again_until_forgotten() {
        let (mut pool, batch) = (BatchPool::new(0, 4), build_batch(1));
        pool.remove_certified(Duration::ZERO, 9, &[batch.get_reference()]);
        pool.insert(Duration::ZERO, 1, batch.clone());
        assert!(pool.is_empty());
        pool.forget_certified(&batch.digest);
        pool.insert(Duration::ZERO, 1, batch.clone());
        assert_eq!(pool.iter_waiting_senders(&[]).collect::<Vec<_>>(), [1]);
        assert_eq!(pool.iter_waiting_senders(&[batch.digest]).count(), 0);
    }

    #[test]
    fn burst_of_certificates_is_remembered_for_a_limited_time() {
        let mut pool = BatchPool::new(0, 4);
        for height in 0..2000 {
            pool.remove_certified(Duration::ZERO, height, &[build_batch(height).get_reference()]);
        }
        pool.insert(Duration::ZERO, 1, build_batch(0));
        assert!(pool.is_empty());
        pool.remove_certified(CERTIFIED_HISTORY_DURATION, 2000, &[]);
        assert_eq!(pool.certified_heights.len(), CERTIFIED_HISTORY_LENGTHS.0);
    }

    #[test]
    fn only_batches_of_peers_expire() {
        let mut pool = BatchPool::new(0, 4);
        pool.insert(Duration::ZERO, 0, build_batch(1));
        pool.insert(Duration::ZERO, 1, build_batch(2));
        pool.remove_expired(PEER_BATCH_LIFETIME);
        assert_eq!(pool.iter_waiting_senders(&[]).collect::<Vec<_>>(), [0]);
    }
}
