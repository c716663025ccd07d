//! The blocks above the newest committed block, which is the root of the tree.

use std::collections::BTreeMap;
use std::sync::Arc;

use ssc_types::{Digest, Epoch, Header, Height, View};

use crate::{Block, BlockId, MAX_UNCERTIFIED_BLOCKS};

/// How many blocks that a known certificate covers are buffered while an ancestor is missing.
const MAX_BUFFERED_BLOCKS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PayloadState {
    Absent,
    Requested,
    Stored,
}

pub(crate) struct Entry {
    pub block: Arc<Block>,
    pub payload_state: PayloadState,
    /// The header that this replica computed. Only prepared blocks are executed.
    pub header: Option<Header>,
}

/// The reason why no chain leads from the root to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChainError {
    /// This is the highest block of the chain that the tree does not hold.
    Missing(BlockId),
    /// The block does not descend from the root.
    Conflict,
}

pub(crate) struct BlockTree {
    root: BlockId,
    entries: BTreeMap<Digest, Entry>,
}

impl BlockTree {
    pub fn new(root: &Header) -> Self {
        Self { root: root.into(), entries: BTreeMap::new() }
    }

    pub fn get_root(&self) -> BlockId {
        self.root
    }

    pub fn get_entry(&self, digest: &Digest) -> Option<&Entry> {
        self.entries.get(digest)
    }

    pub fn get_entry_mut(&mut self, digest: &Digest) -> Option<&mut Entry> {
        self.entries.get_mut(digest)
    }

    pub fn get_header(&self, digest: &Digest) -> Option<&Header> {
        self.entries.get(digest)?.header.as_ref()
    }

    pub fn get_block_count(&self) -> usize {
        self.entries.len()
    }

    pub fn count_blocks_above(&self, view: View, height: Height) -> usize {
        self.entries.values().filter(|entry| entry.block.view == view && entry.block.height > height).count()
    }

    /// Adds `block` unless it is known or cannot descend from the root.
    pub fn insert(&mut self, block: Arc<Block>, payload_state: PayloadState) {
        if can_descend(&block.get_id(), &self.root) {
            self.entries.entry(block.get_digest()).or_insert(Entry { block, payload_state, header: None });
        }
    }

    /// Returns the blocks after the root up to `tip`, by increasing height.
    pub fn find_chain(&self, tip: BlockId) -> Result<Vec<Arc<Block>>, ChainError> {
        let mut chain = Vec::new();
        let mut current = tip;
        while current != self.root {
            if !can_descend(&current, &self.root) {
                return Err(ChainError::Conflict);
            }
            let block = &self.entries.get(&current.digest).ok_or(ChainError::Missing(current))?.block;
            if block.get_id() != current {
                return Err(ChainError::Conflict);
            }
            chain.push(block.clone());
            current = block.get_parent_id();
        }
        chain.reverse();
        Ok(chain)
    }

    /// Returns the last of `blocks` if they form a chain from the root.
    pub fn find_tip(&self, blocks: &[Arc<Block>]) -> Option<BlockId> {
        blocks.iter().try_fold(self.root, |parent, block| (block.get_parent_id() == parent).then(|| block.get_id()))
    }

    /// Drops the blocks that the epochs before `epoch` have built above the handover block at `height`.
    pub fn remove_abandoned_blocks(&mut self, epoch: Epoch, height: Height) {
        self.entries.retain(|_, entry| entry.block.epoch == epoch || entry.block.height <= height);
    }

    /// Moves the root to a certified block, and drops the blocks that cannot descend from it.
    pub fn set_root(&mut self, root: BlockId) {
        self.root = root;
        self.entries.retain(|_, entry| can_descend(&entry.block.get_id(), &self.root));
    }

    /// Forgets unanswered payload requests, so that they are issued again.
    pub fn cancel_requests(&mut self) {
        for entry in self.entries.values_mut().filter(|entry| entry.payload_state == PayloadState::Requested) {
            entry.payload_state = PayloadState::Absent;
        }
    }

    /// Bounds the memory of a lagging replica. Catch-up supplies the blocks up to `certified_height` again.
    ///
    /// A stored block stays, because it may have the vote of this replica while no peer has committed it yet.
    pub fn evict_certified_blocks(&mut self, certified_height: Height) {
        let highest_evicted = certified_height.saturating_sub(MAX_BUFFERED_BLOCKS as Height);
        if self.entries.len() > MAX_BUFFERED_BLOCKS {
            self.entries
                .retain(|_, entry| entry.block.height > highest_evicted || entry.payload_state == PayloadState::Stored);
        }
    }
}

/// Both the rank and the height increase along a chain.
fn can_descend(block: &BlockId, ancestor: &BlockId) -> bool {
    block.rank > ancestor.rank && block.rank.height > ancestor.rank.height
}

pub(crate) fn count_executing_blocks(chain: &[Arc<Block>]) -> usize {
    chain.iter().filter(|block| !block.executes_nothing).count()
}

/// Returns the longest prefix of `chain` that holds at most [`MAX_UNCERTIFIED_BLOCKS`] executing blocks.
pub(crate) fn limit_to_window(chain: &[Arc<Block>]) -> &[Arc<Block>] {
    let mut executing_blocks = chain.iter().enumerate().filter(|(_, block)| !block.executes_nothing);
    executing_blocks.nth(MAX_UNCERTIFIED_BLOCKS).map_or(chain, |(index, _)| &chain[..index])
}
