//! A range of a stream with the proof that its source certified it.
//!
//! ```text
//! messages + receiver's frontier + range_proof ─▶ head.accumulator    needs state: checked at induction
//! head + head_proof ─▶ stream root; + body_digest ─▶ header digest    stateless: checked with the batch
//! ```

use serde::{Deserialize, Serialize};
use ssc_crypto::{ProofError, check_proof_length, compute_root_from_proof};
use ssc_types::{
    ClusterId, Digest, Domain, Epoch, GroupId, PublicKey, Purpose, Registry, Scope, Signature, SignedStatement,
    StreamFault, StreamGeneration, compute_header_digest,
};

use crate::accumulator::Frontier;
use crate::continuity::truncate_accumulator;
use crate::{Continuity, HeadId, MAX_MESSAGE_BYTES, MessageList, StreamIndex};

/// The maximum size of the messages of a slice, with their length prefixes.
pub const MAX_SLICE_MESSAGE_BYTES: usize = MAX_MESSAGE_BYTES + 8;
/// The maximum number of digests in a range proof: two per level of the mountain range.
const MAX_RANGE_PROOF_LENGTH: usize = 128;

/// What the stream root of a header states about one outgoing stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamHead {
    /// The group that receives the stream.
    pub destination: GroupId,
    /// The number of messages of the stream.
    pub end_index: StreamIndex,
    /// The source has inducted the messages of the reverse stream below this index.
    pub ack_index: StreamIndex,
    /// Commits to all messages below `end_index`.
    pub accumulator: Digest,
    /// What the source has seen of the destination.
    pub continuity: Continuity,
}

impl StreamHead {
    pub(crate) fn compute_leaf(&self) -> Digest {
        // As in a state entry, a default extension is omitted.
        if self.continuity == Continuity::default() {
            let base = (self.destination, self.end_index, self.ack_index, self.accumulator);
            return Digest::hash_value(Domain::StreamHead, &base);
        }
        Digest::hash_value(Domain::StreamHead, self)
    }

    pub(crate) fn get_id(&self) -> HeadId {
        HeadId { end_index: self.end_index, digest: truncate_accumulator(&self.accumulator) }
    }

    /// Returns how many messages of the reverse stream the source knows to be certified.
    pub(crate) fn get_inducted_end_index(&self) -> StreamIndex {
        self.continuity.inducted_head.map_or(0, |head| head.end_index).max(self.ack_index)
    }
}

/// Consecutive messages of a stream, possibly none, and the certified head of that stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The group that sends the stream.
    pub source: GroupId,
    /// The epoch of the certificate.
    pub epoch: Epoch,
    /// The group key that verifies `signature`. Induction compares it with the registry.
    pub key: PublicKey,
    /// The signature of the source over the header.
    pub signature: Signature,
    /// The digest of the header without its stream root.
    pub body_digest: Digest,
    /// The number of leaves under the stream root.
    pub group_count: u16,
    /// The Merkle proof of `head` under the stream root.
    pub head_proof: Vec<Digest>,
    /// The head of the stream.
    pub head: StreamHead,
    /// The index of the first message.
    pub start_index: StreamIndex,
    /// The messages.
    pub messages: MessageList,
    /// The roots of the subtrees between the last message and `head.end_index`.
    pub range_proof: Vec<Digest>,
}

/// Why a slice is not accepted. Its messages and its acknowledgement have no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SliceError {
    /// The slice is for another group.
    #[error("the slice is addressed to group {actual}; expected group {expected}")]
    WrongDestination {
        /// The destination of the slice.
        actual: GroupId,
        /// The group that received it.
        expected: GroupId,
    },
    /// The source is not in the registry, or is the destination itself.
    #[error("the slice names the source group {0}, which has no stream to this group")]
    InvalidSource(GroupId),
    /// The key or the epoch is not the one in the registry.
    #[error("the slice names a key or an epoch ({1}) that the registry does not list for group {0}")]
    WrongKey(GroupId, Epoch),
    /// The slice exceeds a size limit.
    #[error("the slice has more than {MAX_SLICE_MESSAGE_BYTES} bytes of messages or an oversized range proof")]
    TooLarge,
    /// The messages are truncated or extend beyond the head.
    #[error("the messages of the slice are truncated or extend beyond end_index {0}")]
    MalformedMessages(StreamIndex),
    /// The proof of the head yields no root.
    #[error(transparent)]
    MalformedProof(#[from] ProofError),
    /// Earlier messages are missing.
    #[error("the slice has start_index {actual}; expected at most {expected}")]
    Gap {
        /// The index of its first message.
        actual: StreamIndex,
        /// The index of the first message that the receiver lacks.
        expected: StreamIndex,
    },
    /// The messages or the range proof are not the certified ones.
    #[error("the messages from index {0} do not match the certified accumulator")]
    WrongAccumulator(StreamIndex),
    /// One of the two groups has applied a repair that the other had not.
    #[error("the slice has generation {actual}; expected {expected}")]
    WrongGeneration {
        /// The generation of the slice.
        actual: StreamGeneration,
        /// The generation at the receiver.
        expected: StreamGeneration,
    },
    /// The receiver no longer has the digest of the head that the slice acknowledges.
    #[error("the slice has ack_index {0}, which is too old to verify")]
    OutdatedAck(StreamIndex),
    /// This slice or an earlier one has proven a rollback, which stops both streams.
    #[error("the stream is broken: {0}")]
    Broken(StreamFault),
}

impl Slice {
    /// Returns the group that sends the stream.
    pub fn get_source(&self) -> GroupId {
        self.source
    }

    /// Returns an upper bound of the size of the encoding.
    pub fn get_size_bytes(&self) -> usize {
        self.messages.get_encoding().len() + 32 * (self.head_proof.len() + self.range_proof.len()) + 256
    }

    /// Checks all that needs no state, and returns the signature that remains to be verified.
    pub fn get_signed_statement(
        &self,
        cluster: ClusterId,
        destination: GroupId,
    ) -> Result<SignedStatement, SliceError> {
        self.check_framing(destination)?;
        let leaf = (destination.0.into(), self.head.compute_leaf());
        let stream_root = compute_root_from_proof(self.group_count.into(), &[leaf], &self.head_proof)?;
        let header_digest = compute_header_digest(&self.body_digest, &stream_root);
        let scope = Scope { cluster, group: self.source, epoch: self.epoch };
        let statement = scope.build_statement(Purpose::Header, &header_digest);
        Ok(SignedStatement { key: self.key, statement, signature: self.signature })
    }

    /// Returns the error of [`Self::get_signed_statement`], without hashing anything.
    pub(crate) fn check_structure(&self, destination: GroupId) -> Result<(), SliceError> {
        self.check_framing(destination)?;
        Ok(check_proof_length(self.group_count.into(), destination.0.into(), &self.head_proof)?)
    }

    fn check_framing(&self, destination: GroupId) -> Result<(), SliceError> {
        self.check_destination(destination)?;
        self.compute_stop_index().map(drop)
    }

    /// Hashes the messages now, so that an induction from `start_index` does not. It changes no result.
    pub fn precompute_digests(&self) {
        if self.compute_stop_index().is_ok_and(|stop_index| stop_index > self.start_index) {
            self.messages.hash_range(self.start_index);
        }
    }

    fn check_destination(&self, expected: GroupId) -> Result<(), SliceError> {
        match self.head.destination {
            actual if actual != expected => Err(SliceError::WrongDestination { actual, expected }),
            _ if self.source == expected => Err(SliceError::InvalidSource(self.source)),
            _ => Ok(()),
        }
    }

    /// Checks that the slice is for `destination`, and names the key and epoch that `registry` lists for its source.
    pub(crate) fn check_addressing(&self, registry: &Registry, destination: GroupId) -> Result<(), SliceError> {
        self.check_destination(destination)?;
        let group = registry.get_group(self.source).ok_or(SliceError::InvalidSource(self.source))?;
        if (group.key, group.epoch) != (self.key, self.epoch) {
            return Err(SliceError::WrongKey(self.source, self.epoch));
        }
        Ok(())
    }

    /// Checks the sizes and the framing, and returns the index after the last message.
    pub(crate) fn compute_stop_index(&self) -> Result<StreamIndex, SliceError> {
        if self.messages.get_encoding().len() > MAX_SLICE_MESSAGE_BYTES
            || self.range_proof.len() > MAX_RANGE_PROOF_LENGTH
        {
            return Err(SliceError::TooLarge);
        }
        let stop_index = self.messages.count_messages().and_then(|count| self.start_index.checked_add(count));
        stop_index
            .filter(|&index| index <= self.head.end_index)
            .ok_or(SliceError::MalformedMessages(self.head.end_index))
    }

    /// Returns the messages beyond `frontier` and the frontier after them, or `None` if the slice has none.
    pub(crate) fn verify_new_messages(
        &self,
        frontier: &Frontier,
    ) -> Result<Option<(MessageList, Frontier)>, SliceError> {
        let stop_index = self.compute_stop_index()?;
        let next_index = frontier.get_end_index();
        if stop_index <= next_index || stop_index == self.start_index {
            return Ok(None);
        }
        if self.start_index > next_index {
            return Err(SliceError::Gap { actual: self.start_index, expected: next_index });
        }
        let messages = self.messages.skip_messages(next_index - self.start_index);
        let mut frontier = frontier.clone();
        frontier.push_range(&messages.hash_range(next_index));
        if frontier.compute_later_accumulator(self.head.end_index, &self.range_proof) != Some(self.head.accumulator) {
            return Err(SliceError::WrongAccumulator(next_index));
        }
        Ok(Some((messages, frontier)))
    }
}
