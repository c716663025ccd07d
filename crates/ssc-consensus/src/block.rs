//! Blocks and their order.

use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use ssc_types::{Bytes, Digest, Domain, Epoch, Handover, Header, Height, MemberIndex, Signature, Timestamp, View};

/// The maximum number of uncertified blocks in a chain, not counting blocks that execute nothing.
pub const MAX_UNCERTIFIED_BLOCKS: usize = 3;
/// The maximum size of the payload of a block.
pub const MAX_BLOCK_PAYLOAD_BYTES: usize = 256 << 10;

/// The order of blocks: by view, then by height. The genesis has the lowest rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rank {
    /// The view in which the block was proposed.
    pub view: View,
    /// The height of the block.
    pub height: Height,
}

/// Identifies a block and states its rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockId {
    /// The rank of the block.
    pub rank: Rank,
    /// The digest of the block.
    pub digest: Digest,
}

impl From<&Header> for BlockId {
    fn from(header: &Header) -> Self {
        Self { rank: Rank { view: header.view, height: header.height }, digest: header.block_digest }
    }
}

impl From<&Handover> for BlockId {
    fn from(handover: &Handover) -> Self {
        Self { rank: Rank { view: handover.view, height: handover.height }, digest: handover.block_digest }
    }
}

/// The request of a recovering replica to vote again (R3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejoin {
    /// The recovering replica.
    pub member: MemberIndex,
    /// Drawn after the replica lost its safety record, so a block that carries it is newer than the loss.
    pub nonce: [u8; 16],
    /// The certified height of the replica. A rejoin below the member's last ordered one is a replay.
    pub height: Height,
    /// The signature of the replica.
    pub signature: Signature,
}

/// The fields of a [`Block`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockContent {
    /// The membership epoch.
    pub epoch: Epoch,
    /// The view in which the block was proposed.
    pub view: View,
    /// The height of the parent plus one.
    pub height: Height,
    /// The view of the parent.
    pub parent_view: View,
    /// The digest of the parent.
    pub parent_digest: Digest,
    /// The wall clock reading of the leader. Execution derives the time of the header from it.
    pub time: Timestamp,
    /// Set exactly if the parent is from an earlier view. The replica must not execute its payload.
    pub executes_nothing: bool,
    /// The rejoins that this block orders, by increasing member index.
    pub rejoins: Vec<Rejoin>,
    /// Opaque to consensus.
    pub payload: Bytes,
}

/// An immutable [`BlockContent`] with its digest. Only the content is serialized.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    content: BlockContent,
    digest: Digest,
}

impl Block {
    /// Computes the digest of `content`.
    pub fn new(content: BlockContent) -> Self {
        Self { digest: Digest::hash_value(Domain::Block, &content), content }
    }

    /// Returns the digest, which covers every field.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns the view and height.
    pub fn get_rank(&self) -> Rank {
        Rank { view: self.view, height: self.height }
    }

    /// Returns the rank and digest.
    pub fn get_id(&self) -> BlockId {
        BlockId { rank: self.get_rank(), digest: self.digest }
    }

    /// Returns the rank and digest of the parent.
    pub fn get_parent_id(&self) -> BlockId {
        let rank = Rank { view: self.parent_view, height: self.height.saturating_sub(1) };
        BlockId { rank, digest: self.parent_digest }
    }
}

impl Deref for Block {
    type Target = BlockContent;

    fn deref(&self) -> &BlockContent {
        &self.content
    }
}

impl Serialize for Block {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.content.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BlockContent::deserialize(deserializer).map(Self::new)
    }
}
