//! The heads of all streams after one block, from which a replica serves slices once that block is certified.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssc_crypto::MerkleTree;
use ssc_types::{
    BrokenStream, Bytes, Certificate, Digest, Epoch, GroupId, PublicKey, Registry, Signature, StateError, StateRead,
    Timestamp,
};

use crate::accumulator::{Frontier, iter_subtrees};
use crate::continuity::IncomingHistory;
use crate::lingering::Urgency;
use crate::message_list::take_message;
use crate::segment::{Segment, read_segment};
use crate::streams::read_generation;
use crate::{Continuity, MAX_SLICE_MESSAGE_BYTES, MessageList, Slice, StreamHead, StreamIndex};

/// The replicated state of the stream to one peer group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OutgoingState {
    pub frontier: Frontier,
    /// The published acknowledgement of the reverse stream.
    pub ack_index: StreamIndex,
    /// The extension of the entry. Its `acknowledged_index` stays 0, so that an acknowledgement rewrites one entry only.
    #[serde(skip)]
    pub continuity: Continuity,
}

impl OutgoingState {
    /// `accumulator` is that of `self.frontier`.
    pub fn build_head(&self, destination: GroupId, accumulator: Digest, incoming: &IncomingState) -> StreamHead {
        let acknowledged_index = incoming.history.ack_end_index.map_or(0, |_| incoming.ack_index);
        let (end_index, continuity) =
            (self.frontier.get_end_index(), Continuity { acknowledged_index, ..self.continuity });
        StreamHead { destination, end_index, ack_index: self.ack_index, accumulator, continuity }
    }
}

/// The replicated state of the stream from one peer group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IncomingState {
    /// Covers the inducted messages.
    pub frontier: Frontier,
    /// The highest acknowledgement that the peer has sent of the reverse stream.
    pub ack_index: StreamIndex,
    /// The total size of the inducted messages.
    pub inducted_bytes: u64,
    /// The extension of the entry.
    #[serde(skip)]
    pub history: IncomingHistory,
}

/// When the acknowledgement of inducted messages is published at the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingAck {
    pub deadline: Timestamp,
    /// The size of the messages that it would acknowledge.
    pub message_bytes: u64,
}

/// Both streams between this group and one peer group.
#[derive(Clone, Debug, Default, Eq)]
pub(crate) struct PairSnapshot {
    pub outgoing: Arc<OutgoingState>,
    pub head: StreamHead,
    pub incoming: Arc<IncomingState>,
    /// The size of the stored outgoing messages, for local timeouts.
    pub unacknowledged_bytes: u64,
    /// Which outgoing messages may linger.
    pub urgency: Urgency,
    /// A cache of the newest unacknowledged segments, oldest first: the start index and the messages of each.
    pub recent_segments: Vec<(StreamIndex, Bytes)>,
}

impl PartialEq for PairSnapshot {
    fn eq(&self, other: &Self) -> bool {
        (&self.outgoing, &self.head, &self.incoming) == (&other.outgoing, &other.head, &other.incoming)
    }
}

impl PairSnapshot {
    /// Returns all messages from `start_index` on, if they are cached and have at most `max_bytes`.
    fn find_recent_messages(&self, start_index: StreamIndex, max_bytes: usize) -> Option<MessageList> {
        let position = self.recent_segments.iter().rposition(|(index, _)| *index == start_index)?;
        let parts = self.recent_segments[position..].iter().map(|(_, messages)| &messages[..]);
        (parts.clone().map(<[u8]>::len).sum::<usize>() <= max_bytes).then(|| match &self.recent_segments[position..] {
            [(_, messages)] => MessageList::new(messages.clone()),
            _ => MessageList::new(Vec::from_iter(parts).concat()),
        })
    }
}

/// The state of all streams of a group after one block. It shares unchanged streams with its predecessor.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StreamSnapshot {
    /// By peer group.
    pub(crate) pairs: Vec<Arc<PairSnapshot>>,
    /// One leaf per destination.
    pub(crate) tree: MerkleTree,
}

impl StreamSnapshot {
    /// Returns the stream root of the header.
    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    /// Returns whether the block has streams with `peer`. The methods that take a group need that.
    pub fn has_group(&self, peer: GroupId) -> bool {
        peer.to_index() < self.pairs.len()
    }

    /// Returns the head of the stream to `destination`.
    pub fn get_head(&self, destination: GroupId) -> &StreamHead {
        &self.pairs[destination.to_index()].head
    }

    /// Returns the number of messages that `destination` has acknowledged.
    pub fn get_acknowledged_index(&self, destination: GroupId) -> StreamIndex {
        self.pairs[destination.to_index()].incoming.ack_index
    }

    /// Returns the index from which all messages to `destination` may linger. Replicas may disagree about it.
    pub fn get_urgent_end_index(&self, destination: GroupId) -> StreamIndex {
        self.pairs[destination.to_index()].urgency.urgent_end_index
    }

    /// Returns the number of messages that this group has inducted from `source`.
    pub fn get_inducted_index(&self, source: GroupId) -> StreamIndex {
        self.pairs[source.to_index()].incoming.frontier.get_end_index()
    }

    /// Returns the streams that this group has stopped.
    pub fn list_broken_streams(&self) -> Vec<BrokenStream> {
        let find_broken_stream = |(index, pair): (u16, &Arc<PairSnapshot>)| {
            let Continuity { fault, generation, .. } = pair.head.continuity;
            Some(BrokenStream { peer: GroupId(index), fault: fault?, generation })
        };
        (0..).zip(&self.pairs).filter_map(find_broken_stream).collect()
    }

    /// Returns the number of sent messages that their destinations have not acknowledged.
    pub fn count_unacknowledged_messages(&self) -> u64 {
        self.pairs.iter().map(|pair| pair.head.end_index - pair.incoming.ack_index).sum()
    }
}

/// A snapshot together with the certificate of its block. It builds slices.
#[derive(Clone, Debug)]
pub struct CertifiedStreams {
    source: GroupId,
    pub(crate) epoch: Epoch,
    key: PublicKey,
    signature: Signature,
    body_digest: Digest,
    pub(crate) snapshot: Arc<StreamSnapshot>,
}

impl CertifiedStreams {
    /// Joins `snapshot` of the group `source` with the `certificate` of the same block.
    pub fn new(registry: &Registry, source: GroupId, certificate: &Certificate, snapshot: Arc<StreamSnapshot>) -> Self {
        let Certificate { header, signature } = certificate;
        assert_eq!(header.stream_root, snapshot.get_root(), "stream root at height {}", header.height);
        let (key, body_digest) = (registry.groups[source.to_index()].key, header.compute_body_digest());
        Self { source, epoch: header.epoch, key, signature: *signature, body_digest, snapshot }
    }

    /// Returns a slice without messages, which proves the head of the stream to `destination`.
    pub fn build_head_slice(&self, destination: GroupId) -> Slice {
        let head = *self.snapshot.get_head(destination);
        Slice {
            source: self.source,
            epoch: self.epoch,
            key: self.key,
            signature: self.signature,
            body_digest: self.body_digest,
            group_count: self.snapshot.pairs.len() as u16,
            head_proof: self.snapshot.tree.build_proof(&[destination.0.into()]),
            head,
            start_index: head.end_index,
            messages: MessageList::default(),
            range_proof: Vec::new(),
        }
    }

    /// Returns the slice from `start_index` with at most `max_bytes` of messages, or with one larger message, and the
    /// index after its last message. `state` must be that of the certified block or of a descendant.
    ///
    /// Returns `None` if `start_index` is beyond the head, or if an acknowledgement or a repair has deleted that message.
    pub fn build_slice(
        &self,
        state: &impl StateRead,
        destination: GroupId,
        start_index: StreamIndex,
        max_bytes: usize,
    ) -> Result<Option<(Slice, StreamIndex)>, StateError> {
        let mut slice = self.build_head_slice(destination);
        let end_index = slice.head.end_index;
        let max_bytes = max_bytes.min(MAX_SLICE_MESSAGE_BYTES);
        let pair = &self.snapshot.pairs[destination.to_index()];
        if let Some(messages) = pair.find_recent_messages(start_index, max_bytes) {
            return Ok(Some((Slice { start_index, messages, ..slice }, end_index)));
        }
        // After a repair, a descendant has other messages at the same indices.
        if start_index < end_index && read_generation(state, destination)? != slice.head.continuity.generation {
            return Ok(None);
        }
        let mut messages = Vec::new();
        let mut index = start_index;
        while index < end_index {
            let copy = |segment: &Segment| copy_messages(segment, index, max_bytes, &mut messages);
            let Some((next_index, is_full)) = read_segment(state, destination, index, copy)? else { return Ok(None) };
            index = next_index;
            if is_full {
                break;
            }
        }
        let frontier = &pair.outgoing.frontier;
        for subtree in iter_subtrees(index, end_index) {
            let root = if subtree.is_right_child() {
                let last_index = subtree.get_end_index() - 1;
                read_segment(state, destination, last_index, |segment| segment.get_right_child(subtree))?
            } else {
                Some(frontier.get_root(subtree.level))
            };
            let Some(root) = root else { return Ok(None) };
            slice.range_proof.push(root);
        }
        slice.start_index = start_index;
        slice.messages = MessageList::new(messages);
        Ok((index <= end_index).then_some((slice, index)))
    }
}

/// Appends the messages of `segment` from `index` to `output`. Returns the next index and whether `output` is full.
fn copy_messages(
    segment: &Segment,
    mut index: StreamIndex,
    max_bytes: usize,
    output: &mut Vec<u8>,
) -> (StreamIndex, bool) {
    let mut remainder = segment.messages;
    for _ in segment.summary.start_index..index {
        take_message(&mut remainder);
    }
    let source = remainder;
    let mut copied_bytes = 0;
    while take_message(&mut remainder).is_some() {
        let prefix_bytes = source.len() - remainder.len();
        if output.len() + prefix_bytes > max_bytes && output.len() + copied_bytes > 0 {
            break;
        }
        copied_bytes = prefix_bytes;
        index += 1;
    }
    output.extend_from_slice(&source[..copied_bytes]);
    (index, index < segment.summary.end_index)
}
