//! The header of an executed block, and the certificate over it.
//!
//! The header digest is nested, so that each verifier receives only the fields that it reads:
//!
//! ```text
//! header = H(body, stream_root)                   a slice carries `body`
//! body   = H(height, time, reply_root, details)   a reply carries `details` and `stream_root`
//! ```

use serde::{Deserialize, Serialize};

use crate::{Digest, Domain, Epoch, Height, Member, PublicKey, Signature, Timestamp, View};

/// The reply root of the blocks between the last state of a protocol version and its handover. No Merkle tree has it.
pub const FROZEN_REPLY_ROOT: Digest = Digest(*b"ssc: state frozen for an upgrade");

/// Names the complete state of a group at one height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CheckpointId {
    /// The last block whose writes the checkpoint contains. Height 0 is the empty state.
    pub height: Height,
    /// The hash of the manifest.
    pub root: Digest,
}

/// The end of an epoch. The handover block and all its descendants in that epoch carry the same value, so any
/// [`Certificate`] with it proves the key and the members of the next epoch.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handover {
    /// The height of the handover block, from which the next epoch continues.
    pub height: Height,
    /// The view of that block, which is the first view of the next epoch.
    pub view: View,
    /// The digest of that block.
    pub block_digest: Digest,
    /// The group key of the next epoch.
    pub key: PublicKey,
    /// The members of the next epoch.
    pub members: Vec<Member>,
}

/// The result of executing a block, which every honest replica computes identically.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Header {
    /// The epoch of the block.
    pub epoch: Epoch,
    /// The view in which the block was proposed.
    pub view: View,
    /// The height of the block.
    pub height: Height,
    /// The block time.
    pub time: Timestamp,
    /// The digest of the block.
    pub block_digest: Digest,
    /// The digest of the parent block's header.
    pub parent_header_digest: Digest,
    /// The running digest of all write sets up to this block.
    pub state_digest: Digest,
    /// The newest checkpoint that is installed at this block.
    pub checkpoint: CheckpointId,
    /// The Merkle root of the request outcomes of this block.
    pub reply_root: Digest,
    /// The Merkle root of the heads of all outgoing streams.
    pub stream_root: Digest,
    /// Set from the handover block on. It is the last field, so that a client need not parse its members.
    pub handover: Option<Handover>,
}

impl Header {
    /// Returns whether an offline migration has made this block. Only such a block names its own checkpoint, with a zero
    /// root, and no certificate exists for it.
    pub fn is_migration(&self) -> bool {
        self.height > 0 && self.checkpoint.height == self.height
    }

    /// Returns whether the block executes nothing, because an ancestor has frozen the state for an upgrade.
    pub fn is_frozen(&self) -> bool {
        self.reply_root == FROZEN_REPLY_ROOT
    }

    /// Returns whether the block hands over to the next protocol version, which starts from [`Self::checkpoint`].
    pub fn is_upgrade(&self) -> bool {
        self.handover.is_some() && self.is_frozen()
    }

    /// Returns the fields that a client needs beside the reply root.
    pub fn summarize(&self) -> HeaderSummary {
        let details = (self.view, self.block_digest, self.parent_header_digest, self.state_digest, self.checkpoint);
        HeaderSummary {
            epoch: self.epoch,
            height: self.height,
            time: self.time,
            details_digest: Digest::hash_value(Domain::HeaderDetails, &(self.epoch, details, &self.handover)),
            stream_root: self.stream_root,
        }
    }

    /// Returns the digest of all fields but the stream root.
    pub fn compute_body_digest(&self) -> Digest {
        self.summarize().compute_body_digest(&self.reply_root)
    }

    /// Returns the digest that the group signs.
    pub fn compute_digest(&self) -> Digest {
        compute_header_digest(&self.compute_body_digest(), &self.stream_root)
    }
}

/// Returns the digest that a group signs, from the two halves of a header.
pub fn compute_header_digest(body_digest: &Digest, stream_root: &Digest) -> Digest {
    Digest::hash_parts(Domain::Header, &[&body_digest.0, &stream_root.0])
}

/// A header without its reply root, reduced to the fields that clients read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderSummary {
    /// The epoch of the block.
    pub epoch: Epoch,
    /// The height of the block.
    pub height: Height,
    /// The block time.
    pub time: Timestamp,
    /// The digest of the remaining fields.
    pub details_digest: Digest,
    /// The stream root.
    pub stream_root: Digest,
}

impl HeaderSummary {
    fn compute_body_digest(&self, reply_root: &Digest) -> Digest {
        Digest::hash_value(Domain::HeaderBody, &(self.height, self.time, reply_root, self.details_digest))
    }

    /// Returns the digest of the header that has these fields and `reply_root`.
    pub fn compute_header_digest(&self, reply_root: &Digest) -> Digest {
        compute_header_digest(&self.compute_body_digest(reply_root), &self.stream_root)
    }
}

/// A header with the group's threshold signature. It proves that the block and all its ancestors are final.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Certificate {
    /// The certified header.
    pub header: Header,
    /// The signature over the [`crate::Purpose::Header`] statement of the header digest.
    pub signature: Signature,
}
