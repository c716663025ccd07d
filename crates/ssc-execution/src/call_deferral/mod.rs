//! Keeps the calls for which their destination has no disk space in their source, outside the stream.
//!
//! **Invariant:** a call that waits for space delays only the later calls from its source to its callee, and the fences behind
//! them. The stream always continues. Each call is in exactly one position: a message, its source's FIFO, or its destination.
//!
//! | Step | Destination | Source |
//! |---|---|---|
//! | 1 | *Declines* a call that does not fit, and all later ones of that callee: [`DeferralMessage::Declined`] | |
//! | 2 | | *Defers* new calls in a FIFO of the callee, and sends a [`DeferralMessage::Status`]. Then it copies the declined calls from its stored messages to the front of that FIFO |
//! | 3 | Reserves space for the first calls: [`DeferralMessage::Request`] | |
//! | 4 | | Sends those as ordinary calls, and then the next status |
//!
//! Steps 3 and 4 repeat until a status reports an empty FIFO. No call to the callee is in the stream after a status, so the
//! source answers a request only when it has copied all declined messages before its first status.
//!
//! A forced deletion discards the deferred calls like queued ones. The destination sends a [`DeferralMessage::Deletion`], and
//! rejects the calls that arrive before the matching [`DeferralMessage::DeletionBoundary`].

mod destination;
mod notices;
mod source;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_messaging::{Callee, StreamIndex, Streams};
use ssc_store::StateTree;
use ssc_types::{GroupId, ServiceName, StateError, StateWrite, codec};

use self::destination::{DeclinedCallee, handle_deletion_boundary, handle_empty_backlog, handle_status};
pub use self::destination::{
    accept_call, decline_calls, delay_fence, discard_declined_calls, is_call_discarded, request_declined_calls,
};
use self::notices::{Notices, handle_notice, handle_notice_deletion, handle_notice_end};
pub use self::notices::{end_notices, send_notices};
use self::source::{DeferredCallee, handle_decline, handle_deletion, handle_request};
pub use self::source::{advance_deferred_calls, reject_deferred_call, send_call};
use crate::context::BlockContext;
use crate::keys::{Key, Table, decode_record, read_key_number, scan_records};

/// The first byte of a stream message with a [`DeferralMessage`]. No other message starts with it.
pub const DEFERRAL_MESSAGE_TAG: u8 = 0x7e;

/// The first number of a key in [`Table::CallDeferral`]. The second is the peer group.
#[derive(Clone, Copy)]
enum Section {
    /// Hash of the callee → [`DeclinedCallee`].
    DeclinedCallee = 0,
    /// Message index → the indices of its declined calls, until they are copied.
    DeclinedMessage = 1,
    /// Hash of the callee → [`DeferredCallee`].
    DeferredCallee = 2,
    /// Hash of the callee, two numbers that order its FIFO → a call.
    DeferredCall = 3,
    /// Sequence → an argument of several deferred calls. Sequence, 0 → their number.
    SharedArgument = 4,
    /// Notice ID → a callee with declined calls that has moved to the peer.
    SentNotice = 5,
    /// Notice ID → the name of a callee with declined calls that has moved from the peer.
    ReceivedNotice = 6,
}

impl Section {
    const ALL: [Self; 7] = [
        Self::DeclinedCallee,
        Self::DeclinedMessage,
        Self::DeferredCallee,
        Self::DeferredCall,
        Self::SharedArgument,
        Self::SentNotice,
        Self::ReceivedNotice,
    ];

    fn build_key(self, peer: GroupId, numbers: &[u64]) -> Key {
        Table::CallDeferral.build_key(&[&[self as u64, peer.0.into()], numbers].concat())
    }

    /// Reads the records of all peers, whose keys have one further number.
    fn read_records<T: serde::de::DeserializeOwned>(
        self,
        tree: &StateTree,
    ) -> Result<BTreeMap<(GroupId, u64), T>, StateError> {
        let [start, end] = [0, 1].map(|offset| Table::CallDeferral.build_key(&[self as u64 + offset]));
        let mut records = BTreeMap::new();
        scan_records(tree, &start, &end, |key, value| {
            records
                .insert((GroupId(read_key_number(key, 1) as u16), read_key_number(key, 2)), decode_record(key, value)?);
            Ok(true)
        })?;
        Ok(records)
    }
}

#[derive(Debug, Serialize, Deserialize)]
enum DeferralMessage {
    Declined {
        message_index: StreamIndex,
        calls: DeclinedCalls,
    },
    /// The sender defers all further calls to the callee, or with `None` has sent the last deferred one.
    Status {
        callee_hash: u64,
        backlog: Option<DeferredBacklog>,
    },
    /// The sender inducts the first deferred calls to the callee, up to a size that is 0 or covers at least one.
    Request {
        callee_hash: u64,
        max_bytes: u64,
    },
    /// Only needs an acknowledgement, whose timeout shows that the destination of deferred calls is unavailable.
    Heartbeat,
    /// The sender has deleted the callee.
    Deletion {
        callee_hash: u64,
        deletion_id: u64,
    },
    /// All later calls to the callee were sent after the sender had inducted that deletion.
    DeletionBoundary {
        callee_hash: u64,
        deletion_id: u64,
    },
    /// The sender is about to hand off `callee`, and has yet to forward declined calls to it.
    Notice {
        notice_id: u64,
        callee: ServiceName,
    },
    /// The sender has forwarded those calls.
    NoticeEnd {
        notice_id: u64,
    },
    /// The callee of a notice of the recipient was deleted.
    NoticeDeletion {
        notice_id: u64,
    },
    /// The last deferred call to the callee has expired. Only the answer to a request can end the deferral.
    EmptyBacklog {
        callee_hash: u64,
    },
}

/// The calls of one message that its destination has not inducted.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DeclinedCalls {
    /// In ascending order.
    item_indices: Vec<u32>,
    /// The hash of each callee whose deferral starts with one of them, and the size of that call.
    first_calls: Vec<(u64, u32)>,
}

/// The sizes of the deferred calls to one callee, as credits count them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct DeferredBacklog {
    first_call_bytes: u32,
    total_bytes: u64,
}

/// The deferrals of a group, in both roles. Every change is written to the state tree at once.
pub struct CallDeferrals {
    /// By source and hash of the callee.
    declined_callees: BTreeMap<(GroupId, u64), DeclinedCallee>,
    /// By destination and message index.
    declined_messages: BTreeSet<(GroupId, StreamIndex)>,
    /// By destination and hash of the callee.
    deferred_callees: BTreeMap<(GroupId, u64), DeferredCallee>,
    /// The unanswered requests in `deferred_callees`, by their sequence.
    requests: BTreeMap<u64, Callee>,
    deferred_bytes: u64,
    notices: Notices,
}

impl CallDeferrals {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        let deferred_callees = Section::DeferredCallee.read_records::<DeferredCallee>(tree)?;
        let requests = deferred_callees
            .iter()
            .filter_map(|(&(group, name_hash), record)| Some((record.request?.sequence, Callee { group, name_hash })));
        Ok(Self {
            declined_callees: Section::DeclinedCallee.read_records(tree)?,
            declined_messages: Section::DeclinedMessage.read_records::<Vec<u32>>(tree)?.into_keys().collect(),
            requests: requests.collect(),
            deferred_bytes: deferred_callees.values().map(|record| record.bytes).sum(),
            deferred_callees,
            notices: Notices::load(tree)?,
        })
    }

    /// Repeats the pins of the messages whose declined calls are not copied yet, after `streams` were loaded.
    pub fn restore_pins(&self, streams: &mut Streams) {
        self.declined_messages.iter().for_each(|(peer, index)| streams.pin_message(*peer, *index));
    }

    /// Returns whether another group keeps calls for this one.
    #[inline]
    pub fn has_declined_calls(&self) -> bool {
        !self.declined_callees.is_empty()
    }

    /// Returns the number of callees for which other groups keep calls, counted once per source.
    pub fn count_declined_callees(&self) -> u64 {
        self.declined_callees.len() as u64
    }

    /// Iterates over the requests of this group, each with its source and the size that has yet to arrive.
    pub fn iter_requests(&self) -> impl Iterator<Item = (GroupId, u64)> {
        self.declined_callees.iter().filter_map(|((source, _), record)| Some((*source, record.get_requested_bytes()?)))
    }

    /// Returns the size of the calls that this group keeps for others.
    pub fn get_deferred_bytes(&self) -> u64 {
        self.deferred_bytes
    }

    #[inline]
    pub fn has_deferred_calls(&self, callee: Callee) -> bool {
        self.deferred_callees.contains_key(&(callee.group, callee.name_hash))
    }

    pub fn iter_deferred_callees(&self) -> impl Iterator<Item = Callee> {
        self.deferred_callees.keys().map(|&(group, name_hash)| Callee { group, name_hash })
    }

    /// Returns whether [`advance_deferred_calls`] has work.
    pub fn has_work(&self) -> bool {
        !self.declined_messages.is_empty() || !self.requests.is_empty()
    }
}

/// Sends `message` to `peer`, after all calls that this group has sent before.
fn send_deferral_message(context: &mut BlockContext, peer: GroupId, message: &DeferralMessage) {
    let mut encoding = vec![DEFERRAL_MESSAGE_TAG];
    codec::encode_into(message, &mut encoding);
    context.state.disk.add_written_bytes(encoding.len() as u64);
    context.state.outbox.close_messages(&mut context.state.streams, peer);
    context.state.streams.push_message(peer, encoding, false);
}

/// Handles the `encoding` that follows [`DEFERRAL_MESSAGE_TAG`]. A malformed or unexpected message changes nothing.
#[cold]
pub fn induct_deferral_message(context: &mut BlockContext, peer: GroupId, encoding: &[u8]) -> Result<(), StateError> {
    match codec::decode(encoding) {
        Ok(DeferralMessage::Declined { message_index, calls }) => {
            handle_decline(context, peer, message_index, &calls);
        }
        Ok(DeferralMessage::Status { callee_hash, backlog }) => handle_status(context, peer, callee_hash, backlog)?,
        Ok(DeferralMessage::Request { callee_hash, max_bytes }) => {
            handle_request(context, Callee { group: peer, name_hash: callee_hash }, max_bytes);
        }
        Ok(DeferralMessage::Deletion { callee_hash, deletion_id }) => {
            handle_deletion(context, Callee { group: peer, name_hash: callee_hash }, deletion_id);
        }
        Ok(DeferralMessage::DeletionBoundary { callee_hash, deletion_id }) => {
            handle_deletion_boundary(context, (peer, callee_hash), deletion_id)?;
        }
        Ok(DeferralMessage::Notice { notice_id, callee }) => handle_notice(context, peer, notice_id, callee),
        Ok(DeferralMessage::NoticeEnd { notice_id }) => handle_notice_end(context, peer, notice_id),
        Ok(DeferralMessage::NoticeDeletion { notice_id }) => handle_notice_deletion(context, (peer, notice_id))?,
        Ok(DeferralMessage::EmptyBacklog { callee_hash }) => handle_empty_backlog(context, (peer, callee_hash)),
        Ok(DeferralMessage::Heartbeat) | Err(_) => {}
    }
    Ok(())
}

/// Forgets all that relied on the streams with `peer`. Their repair ends the deferred calls like those in a message.
pub fn discard_deferrals(context: &mut BlockContext, peer: GroupId) -> Result<(), StateError> {
    let mut keys = Vec::new();
    for section in Section::ALL {
        let end = Table::CallDeferral.build_key(&[section as u64, u64::from(peer.0) + 1]);
        scan_records(context.tree, &section.build_key(peer, &[]), &end, |key, _| {
            keys.push(Key::from_slice(key));
            Ok(true)
        })?;
    }
    keys.iter().for_each(|key| context.tree.delete(key));
    context.state.call_deadlines.remove_entries(context.tree, &keys);
    context.state.call_deferrals = CallDeferrals::load(context.tree)?;
    Ok(())
}
