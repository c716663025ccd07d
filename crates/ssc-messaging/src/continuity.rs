//! The detection of a group that has lost certified blocks, which takes more than f faults.
//!
//! Such a group reuses the indices of its messages and the IDs of its calls. Each head therefore names the head of the
//! reverse stream under which its source last inducted messages. A slice is inducted only if the destination has that
//! head in its own history, so every response in it answers a call of that history.
//!
//! A fault is derived from certified heads alone, and never from the age of one. No replica can cause a fault by
//! forging messages or by replaying a slice.

use serde::{Deserialize, Serialize};
use ssc_types::{Digest, StreamFault, StreamGeneration};

use crate::snapshot::IncomingState;
use crate::{StreamHead, StreamIndex};

/// The prefix of an accumulator. It only tells two histories of one group apart.
pub type HeadDigest = [u8; 12];

/// The maximum length of [`IncomingHistory::acknowledged_heads`].
const MAX_ACKNOWLEDGED_HEAD_COUNT: usize = 256;

pub(crate) fn truncate_accumulator(accumulator: &Digest) -> HeadDigest {
    *accumulator.0.first_chunk().expect("a digest is longer than a HeadDigest")
}

/// Identifies all messages of a stream below `end_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadId {
    /// The number of messages.
    pub end_index: StreamIndex,
    /// The prefix of their accumulator.
    pub digest: HeadDigest,
}

/// The part of a head that ties it to the history of its destination.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuity {
    /// The generation of both streams between the two groups.
    pub generation: StreamGeneration,
    /// Why the source has stopped both streams.
    pub fault: Option<StreamFault>,
    /// The head of the reverse stream that proved the messages below `ack_index`.
    pub inducted_head: Option<HeadId>,
    /// The destination has acknowledged the messages below this index, so the source no longer serves them.
    pub acknowledged_index: StreamIndex,
}

/// What a group remembers of the heads of one peer group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IncomingHistory {
    /// The head that proved the last inducted message.
    pub inducted_head: Option<HeadId>,
    /// The `end_index` of the head that carried the highest acknowledgement.
    pub ack_end_index: Option<StreamIndex>,
    /// The end indices and digests of the last deleted segments, oldest first. It has several entries only while a
    /// slice with an older acknowledgement can still carry new messages.
    pub acknowledged_heads: Vec<(StreamIndex, Option<HeadDigest>)>,
}

impl IncomingState {
    /// Returns the fault that the indices of `head` prove, if the own stream has `own_end_index` messages.
    pub fn find_fault(&self, own_end_index: StreamIndex, head: &StreamHead) -> Option<StreamFault> {
        let IncomingHistory { inducted_head, ack_end_index, .. } = self.history;
        let has_forked = inducted_head.is_some_and(|known| known.end_index == head.end_index && known != head.get_id());
        let has_regressed = head.ack_index < self.ack_index && ack_end_index.is_some_and(|end| head.end_index > end);
        if head.get_inducted_end_index() > own_end_index
            || head.continuity.acknowledged_index > self.frontier.get_end_index()
        {
            Some(StreamFault::OwnRollback)
        } else if has_forked || has_regressed {
            Some(StreamFault::PeerRollback)
        } else {
            head.continuity.fault.map(StreamFault::swap_groups)
        }
    }

    /// Forgets the acknowledged heads that no slice with new messages can name.
    pub fn trim_acknowledged_heads(&mut self) {
        let is_behind = self.history.ack_end_index > Some(self.frontier.get_end_index());
        let (heads, max_count) =
            (&mut self.history.acknowledged_heads, if is_behind { MAX_ACKNOWLEDGED_HEAD_COUNT } else { 1 });
        heads.drain(..heads.len().saturating_sub(max_count));
    }
}
