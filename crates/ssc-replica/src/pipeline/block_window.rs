//! The blocks above the applied height whose batches are in memory or are being fetched.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ssc_consensus::Block;
use ssc_types::{Digest, Height, MemberIndex, MonotonicTime, View};

use crate::dissemination::batch::{Batch, BatchList, MAX_BLOCK_COST_US};
use crate::log::block_log::{BlockKey, BlockLog, get_block_key};

/// The timeout of the first request for the batches of a block, beyond twice the latency. It grows with each attempt.
const FETCH_TIMEOUT: Duration = Duration::from_millis(150);
const MAX_FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// A block and those of its batches that have arrived.
pub(crate) struct WindowBlock {
    pub block: Arc<Block>,
    pub list: BatchList,
    /// In the order of `list`.
    batches: Vec<Option<Arc<Batch>>>,
    /// Whether a certificate covers the block, so that its signatures need no verification.
    pub is_certified: bool,
    /// Whether the block and all its batches are in the log.
    pub is_stored: bool,
    /// Whether consensus waits to hear that the block is stored or invalid.
    pub is_awaited: bool,
    /// The last view in which consensus asked to store the block.
    pub request_view: View,
    /// The recipient of the first request for its batches.
    pub first_peer: Option<MemberIndex>,
    /// Whether a batch of the block is invalid.
    has_invalid_batch: bool,
    /// The time of the newest request, or before the first one, the time at which that is due.
    fetch_time: MonotonicTime,
    fetch_count: u32,
    /// The recipient of the newest request.
    pub last_peer: Option<MemberIndex>,
    /// By peer, when it was first asked for the batches.
    pub request_times: BTreeMap<MemberIndex, MonotonicTime>,
}

impl WindowBlock {
    pub fn new(block: Arc<Block>, list: BatchList, first_fetch_time: MonotonicTime) -> Self {
        Self {
            block,
            batches: vec![None; list.batches.len()],
            list,
            is_certified: false,
            is_stored: false,
            is_awaited: false,
            request_view: 0,
            first_peer: None,
            has_invalid_batch: false,
            fetch_time: first_fetch_time,
            fetch_count: 0,
            last_peer: None,
            request_times: BTreeMap::new(),
        }
    }

    /// Returns when the next request is due, if the block lacks a batch that `policy` allows to fetch. Call it by
    /// increasing height, because it deducts the size of the block from `policy`.
    fn compute_fetch_deadline(&self, policy: &mut FetchPolicy) -> Option<MonotonicTime> {
        if self.is_complete() || if self.is_certified { policy.remaining_bytes == 0 } else { policy.is_catching_up } {
            return None;
        }
        policy.remaining_bytes = policy.remaining_bytes.saturating_sub(self.list.compute_size());
        let timeout = match self.fetch_count {
            0 => Duration::ZERO,
            fetch_count => 2 * policy.latency + FETCH_TIMEOUT.saturating_mul(fetch_count).min(MAX_FETCH_TIMEOUT),
        };
        Some(self.fetch_time + timeout)
    }

    pub fn iter_missing(&self) -> impl Iterator<Item = &Digest> {
        self.list.batches.iter().zip(&self.batches).filter(|(_, batch)| batch.is_none()).map(|(entry, _)| &entry.digest)
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = &Arc<Batch>> + Clone {
        self.batches.iter().flatten()
    }

    pub fn is_complete(&self) -> bool {
        self.batches.iter().all(Option::is_some)
    }

    pub fn compute_cost_us(&self) -> u64 {
        self.iter_batches().map(|batch| batch.cost_us).sum()
    }

    /// Returns whether no honest replica votes for the block.
    pub fn is_invalid(&self) -> bool {
        !self.is_certified && (self.has_invalid_batch || self.compute_cost_us() > MAX_BLOCK_COST_US)
    }

    /// Fills in the missing batches that `find_batch` returns.
    pub fn fill<'a>(&mut self, find_batch: impl Fn(&Digest) -> Option<&'a Arc<Batch>>) {
        for (reference, slot) in self.list.batches.iter().zip(&mut self.batches).filter(|(_, slot)| slot.is_none()) {
            if let Some(batch) = find_batch(&reference.digest) {
                self.has_invalid_batch |= batch.get_reference() != *reference;
                *slot = Some(batch.clone());
            }
        }
    }
}

/// Decides which requests are due.
#[derive(Clone, Copy)]
pub(crate) struct FetchPolicy {
    /// How long the peers take to answer.
    pub latency: Duration,
    /// The size of the incomplete blocks after which no further certified one is requested.
    pub remaining_bytes: u64,
    /// If set, the batches of uncertified blocks are not requested. Their broadcast is behind the answers in the queue of the link.
    pub is_catching_up: bool,
}

/// A request for the missing batches of a block.
pub(crate) struct Fetch {
    pub key: BlockKey,
    pub digests: Vec<Digest>,
    /// The number of earlier requests for this block.
    pub attempt: u32,
    pub is_certified: bool,
}

#[derive(Default)]
pub(crate) struct BlockWindow {
    pub blocks: BTreeMap<BlockKey, WindowBlock>,
    /// The blocks from the certified chain up to the lock.
    pub locked_chain: Vec<BlockKey>,
}

impl BlockWindow {
    /// Returns the certified block at `height`, or else the one in the chain to the lock.
    pub fn find_target_digest(&self, log: &BlockLog, height: Height) -> Option<Digest> {
        let locked_key = || self.locked_chain.iter().copied().find(|key| key.0 == height);
        log.find_certified_key(height).or_else(locked_key).map(|(_, digest)| digest)
    }

    /// Adds a block, with the batches that other blocks of the window already have.
    pub fn insert(&mut self, mut entry: WindowBlock) -> &mut WindowBlock {
        entry.fill(|digest| self.find_batch(digest));
        self.blocks.entry(get_block_key(&entry.block)).or_insert(entry)
    }

    pub fn find_batch(&self, digest: &Digest) -> Option<&Arc<Batch>> {
        self.blocks.values().flat_map(WindowBlock::iter_batches).find(|batch| batch.digest == *digest)
    }

    fn iter_lacking(&mut self, digest: &Digest) -> impl Iterator<Item = &mut WindowBlock> {
        self.blocks
            .values_mut()
            .filter(move |entry| !entry.is_stored && entry.iter_missing().any(|missing| missing == digest))
    }

    /// Returns `None` if no block lacks the batch, and otherwise whether a certified one does.
    pub fn find_demand(&mut self, digest: &Digest) -> Option<bool> {
        self.iter_lacking(digest).map(|entry| entry.is_certified).max()
    }

    /// Returns whether the batch has been requested for a block.
    pub fn is_fetching(&self, digest: &Digest) -> bool {
        self.blocks.values().any(|entry| entry.fetch_count > 0 && entry.iter_missing().any(|missing| missing == digest))
    }

    /// Returns when `peer` was first asked for the batch, if a block still lacks it.
    pub fn find_request_time(&mut self, peer: MemberIndex, digest: &Digest) -> Option<MonotonicTime> {
        self.iter_lacking(digest).filter_map(|entry| entry.request_times.get(&peer).copied()).min()
    }

    /// Gives a valid batch to the blocks that lack it.
    pub fn add_batch(&mut self, batch: &Arc<Batch>) {
        for entry in self.iter_lacking(&batch.digest) {
            entry.fill(|digest| (*digest == batch.digest).then_some(batch));
        }
    }

    /// Marks the blocks that name an invalid batch.
    pub fn add_invalid_batch(&mut self, digest: &Digest) {
        self.iter_lacking(digest).for_each(|entry| entry.has_invalid_batch = true);
    }

    /// Removes the blocks up to `height`.
    pub fn remove_through(&mut self, height: Height) {
        self.blocks = self.blocks.split_off(&(height + 1, Digest::default()));
    }

    /// Returns the requests that are due, or whose previous recipient is not among `connected_peers`.
    pub fn collect_fetches(
        &mut self,
        now: MonotonicTime,
        mut policy: FetchPolicy,
        connected_peers: &[MemberIndex],
    ) -> Vec<Fetch> {
        let due = self.blocks.iter_mut().filter(|(_, entry)| {
            let is_lost = entry.last_peer.is_some_and(|peer| !connected_peers.contains(&peer));
            entry.compute_fetch_deadline(&mut policy).is_some_and(|deadline| deadline <= now || is_lost)
        });
        due.map(|(&key, entry)| {
            let attempt = entry.fetch_count;
            entry.fetch_count = attempt.saturating_add(1);
            (entry.fetch_time, entry.last_peer) = (now, None);
            Fetch { key, digests: entry.iter_missing().copied().collect(), attempt, is_certified: entry.is_certified }
        })
        .collect()
    }

    /// Makes the open requests to `peer` due, because its connection has ended. A new one may follow before the next fetch.
    pub fn expire_requests(&mut self, peer: MemberIndex) {
        let entries = self.blocks.values_mut().filter(|entry| entry.last_peer == Some(peer));
        entries.for_each(|entry| entry.fetch_time = MonotonicTime::default());
    }

    pub fn get_next_deadline(&self, mut policy: FetchPolicy) -> Option<MonotonicTime> {
        self.blocks.values().filter_map(|entry| entry.compute_fetch_deadline(&mut policy)).min()
    }
}
