//! The stream messages of moves. Each follows all calls and responses that its group has sent before.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, GroupId, HashRanges, MAX_PAYLOAD_BYTES, StateError, StateWrite, Timestamp, codec};

use super::call_fences::CallFence;
use super::conditions::Conditions;
use super::copy::CopiedEntry;
use super::destination::{Offer, Receipt, handle_retransmission, handle_source_message};
use super::ended_calls::EndedCall;
use super::former_states::MovedFormerState;
use super::handoff::MovedService;
use super::holds::{Fence, handle_fence, handle_fence_answer, refresh_routes};
use super::retransmission::{answer_repairs, finish_repair};
use super::route_pages::store_retired_page;
use super::settlement::{handle_settlement_confirmation, handle_settlement_request};
use super::source::handle_destination_message;
use super::space::MAX_UNRESERVED_HANDOFF_BYTES;
use super::trust::{Announcement, handle_announcement};
use super::{build_prefix_end, read_records};
use crate::block::context::BlockContext;
use crate::calls::message_kind::MessageKind;
use crate::lifecycle::MovedModule;
use crate::lifecycle::reused_indices::AmbiguousIndices;
use crate::requests::idempotency::MovedKeyUsage;
use crate::resources::cost::DATA_BYTE_FUEL;
use crate::state::keys::{Table, decode_record, scan_records};

/// The flags in the second byte. A large message is split into fragments.
const HAS_EARLIER_FRAGMENT: u8 = 1;
const HAS_LATER_FRAGMENT: u8 = 2;

/// The first bytes of [`MoveMessage::Source`], [`MoveMessage::Retransmission`], [`SourceMessage::Entries`] and [`SourceMessage::Handoff`].
const SOURCE_TAG: u8 = 4;
const RETRANSMISSION_TAG: u8 = 6;
const ENTRIES_TAG: u8 = 2;
const HANDOFF_TAG: u8 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub enum MoveMessage {
    Announcement(Announcement),
    /// The sender does not host these names.
    Redirect(HashRanges),
    Fence(Fence),
    /// The sender hosts the callees of the fence, and has queued all calls before it.
    FenceAnswer(Fence),
    /// From the source of the batch with this ID.
    Source(u64, SourceMessage),
    /// From the destination of the batch with this ID.
    Destination(u64, DestinationMessage),
    /// Repeats the [`MoveMessage::Source`] of size `bytes` that followed `offset` bytes of its batch in an earlier stream.
    Retransmission {
        batch_id: u64,
        offset: u64,
        bytes: u64,
        message: SourceMessage,
    },
    /// Follows the retransmissions of a repaired stream, with the IDs and the retained names of the batches whose handoffs are
    /// unconfirmed. All others have ended.
    Repair(BTreeMap<u64, HashRanges>),
    /// Protocol version 3 has used this tag.
    Retired,
    /// The sender hosts these names, and awaits the confirmation of this settlement ID.
    SettlementRequest(u64, HashRanges),
    /// The sender has no further call to those names on an earlier path or in a hold.
    SettlementConfirmation(u64),
    /// A route page of this retired group, with the proof under which the sender stores it.
    RetiredPage(GroupId, Box<ssc_messaging::MessageCertificate>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum SourceMessage {
    Offer(Offer),
    /// A module and its ID in the source.
    Module(u64, MovedModule),
    Entries(Vec<CopiedEntry>),
    /// The source no longer hosts the names of the offer.
    Handoff {
        services: Vec<MovedService>,
        last_service_id: u64,
        last_sequence: u64,
        block_time: Timestamp,
        timer_time: Timestamp,
    },
    Abort,
    /// Protocol version 3 has used this tag.
    RetiredQueueLengths,
    /// Precedes the handoff, with the deleted and replaced services whose idempotency keys were copied.
    FormerStates(Vec<MovedFormerState>),
    /// Raises [`Offer::pending_bytes`]. A large handoff waits for the receipt of this message.
    Reservation(u64),
    /// Replaces the conditions of the offer. The handoff waits for the receipt of this message.
    Conditions(Conditions),
    /// Precedes the handoff, with what the idempotency keys of each service ID in the source count.
    KeyUsages(Vec<(u64, MovedKeyUsage)>),
    /// Precedes the handoff, with the schema of each module ID in the source. A module has none before its first deployment.
    Schemas(Vec<(u64, Bytes)>),
    /// Protocol version 3 has used this tag.
    RetiredSuffix,
    /// Precedes the handoff, with the calls of its names that may run although they have ended.
    EndedCalls(Vec<EndedCall>),
    /// Precedes the handoff, with the hashes of those names that have used event indices more than once.
    AmbiguousIndices(Vec<(u64, AmbiguousIndices)>),
    /// Precedes the handoff, with the fences of its names that unavailable groups have yet to confirm.
    CallFences(Vec<CallFence>),
    /// Follows the last page. The handoff waits for the receipt of this message, before which the destination may discard the batch.
    CopyEnd,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum DestinationMessage {
    /// The first one accepts the offer.
    Receipt(Receipt),
    /// Asks for an abort, with the cause.
    Refusal(String),
    Installed,
    /// Answers a [`MoveMessage::Repair`]: the destination has no record of an installation, and cannot install the batch.
    UnknownBatch,
    /// All calls that were queued at the handoff have arrived, so the services accept all commands.
    Arrived,
    /// The acceptance of the offer waits for this unavailable group. If it is the destination, it no longer waits for one.
    Waiting(GroupId),
}

/// Sends `message` to `peer`, another group, and returns its size.
pub(super) fn send_move_message(context: &mut BlockContext, peer: GroupId, message: &MoveMessage) -> u64 {
    send_encoding(context, peer, &codec::encode(message))
}

/// As [`send_move_message`], for an encoded message.
pub(super) fn send_encoding(context: &mut BlockContext, peer: GroupId, encoding: &[u8]) -> u64 {
    context.state.disk.add_written_bytes(encoding.len() as u64);
    context.state.outbox.close_messages(&mut context.state.streams, peer);
    let last_index = (encoding.len() - 1) / MAX_PAYLOAD_BYTES;
    for (index, fragment) in encoding.chunks(MAX_PAYLOAD_BYTES).enumerate() {
        let flags = u8::from(index > 0) * HAS_EARLIER_FRAGMENT + u8::from(index < last_index) * HAS_LATER_FRAGMENT;
        context.state.streams.push_message(peer, [&[MessageKind::Move as u8, flags], fragment].concat(), false);
    }
    encoding.len() as u64
}

/// Returns whether the stream `message` from `peer` can be inducted. Only a handoff cannot be refused, so only it is deferred:
/// on full disks, and at its last fragment while other handoffs fill the memtable, because several sources may each send a maximal one.
#[cold]
pub fn has_move_message_space(context: &mut BlockContext, peer: GroupId, message: &[u8]) -> Result<bool, StateError> {
    let [_, flags, fragment @ ..] = message else { return Ok(true) };
    let bytes = fragment.len() as u64;
    let lacks_memory = *flags == HAS_EARLIER_FRAGMENT && !context.has_handoff_memory();
    if !lacks_memory && (bytes <= MAX_UNRESERVED_HANDOFF_BYTES || context.has_reserved_space(bytes)) {
        return Ok(true);
    }
    let mut is_deferred = is_handoff(fragment);
    if flags & HAS_EARLIER_FRAGMENT != 0 {
        let prefix = Table::Fragment.build_key(&[peer.0.into()]);
        scan_records(context.tree, &prefix, &build_prefix_end(&prefix), |key, value| {
            is_deferred = is_handoff(&decode_record::<Bytes>(key, value)?);
            Ok(false)
        })?;
    }
    Ok(!is_deferred)
}

/// Returns whether `first_fragment` starts the encoding of a [`SourceMessage::Handoff`].
fn is_handoff(first_fragment: &[u8]) -> bool {
    read_source_tag(first_fragment) == Some(HANDOFF_TAG)
}

/// Returns the tag of the [`SourceMessage`] whose encoding `first_fragment` starts.
fn read_source_tag(first_fragment: &[u8]) -> Option<u8> {
    match first_fragment.split_first()? {
        (&SOURCE_TAG, rest) => Some(postcard::take_from_bytes::<(u64, u8)>(rest).ok()?.0.1),
        (&RETRANSMISSION_TAG, rest) => Some(postcard::take_from_bytes::<([u64; 3], u8)>(rest).ok()?.0.1),
        _ => None,
    }
}

/// Returns whether the stream `message` can be a part of a page or of a handoff.
pub(super) fn may_hold_state(message: &[u8]) -> bool {
    let [kind, flags, fragment @ ..] = message else { return false };
    *kind == MessageKind::Move as u8
        && (flags & HAS_EARLIER_FRAGMENT != 0 || matches!(read_source_tag(fragment), Some(ENTRIES_TAG | HANDOFF_TAG)))
}

/// Handles a stream message that starts with [`MessageKind::Move`]. A malformed one changes nothing.
#[cold]
pub fn induct_move_message(context: &mut BlockContext, peer: GroupId, message: &[u8]) -> Result<(), StateError> {
    let [_, flags, fragment @ ..] = message else { return Ok(()) };
    context.charge_fuel(fragment.len() as u64 * DATA_BYTE_FUEL);
    if flags & HAS_LATER_FRAGMENT != 0 {
        let key = Table::Fragment.build_key(&[peer.0.into(), context.state.counters.allocate_sequence()]);
        context.tree.put_new(&key, codec::encode(&Bytes::copy_from_slice(fragment)));
        context.state.disk.add_written_bytes(fragment.len() as u64);
        return Ok(());
    }
    let mut encoding = if flags & HAS_EARLIER_FRAGMENT != 0 { take_fragments(context, peer)? } else { Vec::new() };
    encoding.extend_from_slice(fragment);
    context.state.disk.add_written_bytes(encoding.len() as u64);
    match codec::decode(&encoding) {
        Ok(MoveMessage::Announcement(announcement)) => {
            handle_announcement(context, peer, announcement)?;
            answer_repairs(context)?
        }
        Ok(MoveMessage::Redirect(names)) => refresh_routes(context, peer, &names),
        Ok(MoveMessage::Fence(fence)) => handle_fence(context, peer, fence)?,
        Ok(MoveMessage::FenceAnswer(fence)) => handle_fence_answer(context, peer, fence)?,
        Ok(MoveMessage::Source(id, message)) => {
            handle_source_message(context, peer, id, message, encoding.len() as u64)?
        }
        Ok(MoveMessage::Destination(id, message)) => handle_destination_message(context, peer, id, message)?,
        Ok(MoveMessage::Retransmission { batch_id, offset, bytes, message }) => {
            handle_retransmission(context, (peer, batch_id), offset, message, bytes.min(encoding.len() as u64))?
        }
        Ok(MoveMessage::Repair(batches)) => finish_repair(context, peer, batches)?,
        Ok(MoveMessage::SettlementRequest(id, names)) => handle_settlement_request(context, peer, id, names)?,
        Ok(MoveMessage::SettlementConfirmation(id)) => handle_settlement_confirmation(context, peer, id),
        Ok(MoveMessage::RetiredPage(source, certificate)) => store_retired_page(context, source, &certificate)?,
        Ok(MoveMessage::Retired) | Err(_) => {}
    }
    Ok(())
}

/// Deletes the fragments of the incomplete message from `peer`, and returns their concatenation.
pub(super) fn take_fragments(context: &mut BlockContext, peer: GroupId) -> Result<Vec<u8>, StateError> {
    let mut encoding = Vec::new();
    for (key, fragment) in read_records::<Bytes>(context.tree, Table::Fragment, &[peer.0.into()])? {
        context.tree.delete(&key);
        encoding.extend_from_slice(&fragment);
    }
    Ok(encoding)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handoff_is_recognized_by_its_first_bytes() {
        let build_handoff = || {
            let (services, block_time, timer_time) = Default::default();
            SourceMessage::Handoff { services, last_service_id: 1, last_sequence: 2, block_time, timer_time }
        };
        assert!(is_handoff(&codec::encode(&MoveMessage::Source(300, build_handoff()))));
        let message = MoveMessage::Retransmission { batch_id: 300, offset: 400, bytes: 5, message: build_handoff() };
        assert!(is_handoff(&codec::encode(&message)));
        assert!(!is_handoff(&codec::encode(&MoveMessage::Source(3, SourceMessage::Entries(Vec::new())))));
    }
}
