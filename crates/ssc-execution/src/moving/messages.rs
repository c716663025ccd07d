//! The stream messages of moves. Each follows all calls and responses that its group has sent before.

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, GroupId, HashRanges, MAX_PAYLOAD_BYTES, StateError, StateWrite, codec};

use super::copy::CopiedEntry;
use super::destination::{Offer, Receipt};
use super::handoff::MovedService;
use super::holds::Fence;
use super::read_records;
use super::trust::Announcement;
use crate::context::BlockContext;
use crate::cost::DATA_BYTE_FUEL;
use crate::keys::Table;
use crate::management::MovedModule;

/// The first byte of a stream message with a [`MoveMessage`]. No message of calls or responses starts with it.
pub const MOVE_MESSAGE_TAG: u8 = 0x7f;

/// The flags in the second byte. A large message is split into fragments.
const HAS_EARLIER_FRAGMENT: u8 = 1;
const HAS_LATER_FRAGMENT: u8 = 2;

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
    },
    Abort,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum DestinationMessage {
    /// The first one accepts the offer.
    Receipt(Receipt),
    /// Asks for an abort, with the cause.
    Refusal(String),
    Installed,
}

impl BlockContext<'_> {
    /// Sends `message` to `peer`, another group, and returns its size.
    pub(super) fn send_move_message(&mut self, peer: GroupId, message: &MoveMessage) -> u64 {
        let encoding = codec::encode(message);
        self.state.outbox.close_messages(&mut self.state.streams, peer);
        let last_index = (encoding.len() - 1) / MAX_PAYLOAD_BYTES;
        for (index, fragment) in encoding.chunks(MAX_PAYLOAD_BYTES).enumerate() {
            let flags = u8::from(index > 0) * HAS_EARLIER_FRAGMENT + u8::from(index < last_index) * HAS_LATER_FRAGMENT;
            self.state.streams.push_message(peer, [&[MOVE_MESSAGE_TAG, flags], fragment].concat(), false);
        }
        encoding.len() as u64
    }

    /// Handles a stream message that starts with [`MOVE_MESSAGE_TAG`]. A malformed one changes nothing.
    #[cold]
    pub fn induct_move_message(&mut self, peer: GroupId, message: &[u8]) -> Result<(), StateError> {
        let [_, flags, fragment @ ..] = message else { return Ok(()) };
        self.charge_fuel(fragment.len() as u64 * DATA_BYTE_FUEL);
        if flags & HAS_LATER_FRAGMENT != 0 {
            let key = Table::Fragment.build_key(&[peer.0.into(), self.state.counters.allocate_sequence()]);
            self.tree.put_new(&key, codec::encode(&Bytes::copy_from_slice(fragment)));
            return Ok(());
        }
        let mut encoding = if flags & HAS_EARLIER_FRAGMENT != 0 { self.take_fragments(peer)? } else { Vec::new() };
        encoding.extend_from_slice(fragment);
        match codec::decode(&encoding) {
            Ok(MoveMessage::Announcement(announcement)) => self.handle_announcement(peer, announcement),
            Ok(MoveMessage::Redirect(names)) => self.refresh_routes(peer, &names),
            Ok(MoveMessage::Fence(fence)) => self.handle_fence(peer, fence)?,
            Ok(MoveMessage::FenceAnswer(fence)) => self.handle_fence_answer(peer, fence)?,
            Ok(MoveMessage::Source(id, message)) => {
                self.handle_source_message(peer, id, message, encoding.len() as u64)?
            }
            Ok(MoveMessage::Destination(id, message)) => self.handle_destination_message(peer, id, message),
            Err(_) => {}
        }
        Ok(())
    }

    /// Deletes the fragments of the incomplete message from `peer`, and returns their concatenation.
    pub(super) fn take_fragments(&mut self, peer: GroupId) -> Result<Vec<u8>, StateError> {
        let mut encoding = Vec::new();
        for (key, fragment) in read_records::<Bytes>(self.tree, Table::Fragment, &[peer.0.into()])? {
            self.tree.delete(&key);
            encoding.extend_from_slice(&fragment);
        }
        Ok(encoding)
    }
}
