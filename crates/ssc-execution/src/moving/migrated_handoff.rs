//! A handoff that protocol version 2 has sent, across a stream repair.
//!
//! Its source has retained nothing. The unacknowledged messages are still in the stream, so it retains those at the repair. The first
//! of them may be only a *suffix* of fragments, whose *prefix* the destination has inducted and keeps until the retransmissions end.

use ssc_messaging::visit_unacknowledged_messages;
use ssc_types::{Bytes, GroupId, MAX_PAYLOAD_BYTES, StateError, StateRead, StateWrite, codec};

use super::messages::{
    HAS_EARLIER_FRAGMENT, HAS_LATER_FRAGMENT, MOVE_MESSAGE_TAG, MoveMessage, SOURCE_TAG, SourceMessage,
};
use super::read_records;
use super::retained_batch::find_retained_names;
use super::retransmission::{read_retained_messages, retain_message};
use super::source::Stage;
use crate::context::BlockContext;
use crate::keys::Table;

/// The first number of the key of a prefix in [`Table::Fragment`]. No group has this ID.
const PREFIX_SECTION: u64 = u64::MAX;

/// The messages of one batch in the unacknowledged part of a stream.
#[derive(Default)]
struct BatchMessages {
    batch_id: u64,
    /// The end of the first message of the stream, which may belong to any batch.
    suffix: Vec<u8>,
    encodings: Vec<Vec<u8>>,
    /// The fragments of the current message.
    open_encoding: Option<Vec<u8>>,
}

impl BatchMessages {
    fn add_stream_message(&mut self, message: &[u8]) {
        let [MOVE_MESSAGE_TAG, flags, fragment @ ..] = message else { return };
        if flags & HAS_EARLIER_FRAGMENT == 0 {
            self.open_encoding = Some(Vec::new());
        }
        self.open_encoding.as_mut().unwrap_or(&mut self.suffix).extend_from_slice(fragment);
        if let Some(encoding) = self.open_encoding.take_if(|_| flags & HAS_LATER_FRAGMENT == 0)
            && postcard::take_from_bytes::<(u8, u64)>(&encoding)
                .is_ok_and(|(start, _)| start == (SOURCE_TAG, self.batch_id))
        {
            self.encodings.push(encoding);
        }
    }

    /// Returns the encodings to retain with their offsets, for a batch that ends at `end_offset`.
    fn assign_offsets(self, end_offset: u64) -> Vec<(u64, Vec<u8>)> {
        let mut messages = Vec::from_iter(self.encodings.into_iter().map(|encoding| (encoding.len(), encoding)));
        if !self.suffix.is_empty() {
            let suffix_bytes = self.suffix.len();
            let message = MoveMessage::Source(self.batch_id, SourceMessage::Suffix(self.suffix.into()));
            messages.insert(0, (suffix_bytes, codec::encode(&message).to_vec()));
        }
        let assign_offset = |offset: &mut u64, (bytes, encoding): (usize, Vec<u8>)| {
            *offset = offset.checked_sub(bytes as u64)?;
            Some((*offset, encoding))
        };
        messages.into_iter().rev().scan(end_offset, assign_offset).collect()
    }
}

/// Retains the handoffs of protocol version 2 in the stream to `peer`. It must precede the repair of that stream.
pub fn retain_migrated_handoffs(context: &mut BlockContext, peer: GroupId) -> Result<(), StateError> {
    let moves = context.state.moves.outgoing.values();
    let handed_off = moves.filter(|other| (other.status.destination, other.batch.stage) == (peer, Stage::HandedOff));
    for (batch_id, sent_bytes) in Vec::from_iter(handed_off.map(|other| (other.batch.id, other.batch.sent_bytes))) {
        if find_retained_names(context, peer, batch_id)?.is_some()
            || !read_retained_messages(context, &[peer.0.into(), batch_id])?.is_empty()
        {
            continue;
        }
        let mut messages = BatchMessages { batch_id, ..BatchMessages::default() };
        visit_unacknowledged_messages(context.tree, peer, |_, message| {
            messages.add_stream_message(message);
            true
        })?;
        for (offset, encoding) in messages.assign_offsets(sent_bytes) {
            retain_message(context, peer, batch_id, offset, &encoding);
        }
    }
    Ok(())
}

/// Keeps `prefix`, the incomplete message of the repaired stream from `source`, if protocol version 2 has offered its batch.
pub(super) fn retain_prefix(context: &mut BlockContext, source: GroupId, prefix: &[u8]) -> Result<(), StateError> {
    if let Ok(((SOURCE_TAG, batch_id), _)) = postcard::take_from_bytes::<(u8, u64)>(prefix)
        && let Some(batch) = context.state.moves.incoming.get(&(source, batch_id))
        && context.tree.get(&batch.build_conditions_key())?.is_none()
    {
        take_prefix(context, source)?;
        context.state.disk.add_written_bytes(prefix.len() as u64);
        for (index, fragment) in (0..).zip(prefix.chunks(MAX_PAYLOAD_BYTES)) {
            let key = Table::Fragment.build_key(&[PREFIX_SECTION, source.0.into(), index]);
            context.tree.put(&key, codec::encode(&Bytes::copy_from_slice(fragment)));
        }
    }
    Ok(())
}

/// Deletes and returns the fragments that [`retain_prefix`] has kept for `source`.
pub(super) fn take_prefix(context: &mut BlockContext, source: GroupId) -> Result<Vec<Bytes>, StateError> {
    let records = read_records::<Bytes>(context.tree, Table::Fragment, &[PREFIX_SECTION, source.0.into()])?;
    records.iter().for_each(|(key, _)| context.tree.delete(key));
    Ok(records.into_iter().map(|(_, fragment)| fragment).collect())
}

/// Returns the message of the batch that has `prefix_bytes` before `suffix`, and its size, unless this group lacks that prefix.
pub(super) fn complete_message(
    context: &BlockContext,
    (source, batch_id): (GroupId, u64),
    prefix_bytes: u64,
    suffix: &[u8],
) -> Result<Option<(SourceMessage, u64)>, StateError> {
    let records = read_records::<Bytes>(context.tree, Table::Fragment, &[PREFIX_SECTION, source.0.into()])?;
    let fragments = Vec::from_iter(records.iter().map(|(_, fragment)| &fragment[..]));
    Ok(join_message(batch_id, &fragments, prefix_bytes, suffix))
}

/// As [`complete_message`]. The inducted `fragments` may overlap `suffix`, because acknowledgements arrive later.
fn join_message(batch_id: u64, fragments: &[&[u8]], prefix_bytes: u64, suffix: &[u8]) -> Option<(SourceMessage, u64)> {
    let mut encoding = fragments.get(..prefix_bytes as usize / MAX_PAYLOAD_BYTES)?.concat();
    let is_adjacent = encoding.len() as u64 == prefix_bytes;
    encoding.extend_from_slice(suffix);
    match codec::decode(&encoding) {
        Ok(MoveMessage::Source(id, message)) if id == batch_id && is_adjacent => Some((message, encoding.len() as u64)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_ID: u64 = 300;

    fn encode_message(batch_id: u64, fragment_count: usize) -> Vec<u8> {
        let schema =
            Bytes::from_iter((0..(fragment_count - 1) * MAX_PAYLOAD_BYTES + 7).map(|index| (index % 251) as u8));
        codec::encode(&MoveMessage::Source(batch_id, SourceMessage::Schemas(vec![(1, schema)]))).to_vec()
    }

    #[test]
    fn destination_gets_the_rest_of_its_batch_from_any_acknowledged_and_inducted_position() {
        let messages = [(BATCH_ID, 1), (7, 2), (BATCH_ID, 3), (7, 1), (BATCH_ID, 2)]
            .map(|(batch_id, fragment_count)| (batch_id, encode_message(batch_id, fragment_count)));
        let select_batch = |messages: &[(u64, Vec<u8>)]| {
            Vec::from_iter(messages.iter().filter(|(id, _)| *id == BATCH_ID).map(|(_, encoding)| encoding.clone()))
        };
        let mut stream = Vec::new();
        for (message_index, (_, encoding)) in messages.iter().enumerate() {
            let fragments = Vec::from_iter(encoding.chunks(MAX_PAYLOAD_BYTES));
            for (index, fragment) in fragments.iter().enumerate() {
                let flags = u8::from(index > 0) * HAS_EARLIER_FRAGMENT
                    + u8::from(index + 1 < fragments.len()) * HAS_LATER_FRAGMENT;
                stream.push((
                    [&[MOVE_MESSAGE_TAG, flags], *fragment].concat(),
                    message_index,
                    fragments[..index].to_vec(),
                ));
            }
        }
        for acknowledged_count in 0..stream.len() {
            let mut batch = BatchMessages { batch_id: BATCH_ID, ..BatchMessages::default() };
            stream[acknowledged_count..].iter().for_each(|(message, ..)| batch.add_stream_message(message));
            let retained = batch.assign_offsets(select_batch(&messages).concat().len() as u64);
            for (_, message_index, prefix) in &stream[acknowledged_count..] {
                let mut received = select_batch(&messages[..*message_index]);
                for (offset, encoding) in retained.iter().rev() {
                    let Ok(MoveMessage::Source(BATCH_ID, message)) = codec::decode(encoding) else { unreachable!() };
                    let message =
                        match (message, offset.checked_sub(received.iter().map(Vec::len).sum::<usize>() as u64)) {
                            (SourceMessage::Suffix(suffix), Some(prefix_bytes)) => {
                                join_message(BATCH_ID, prefix, prefix_bytes, &suffix).map(|(message, _)| message)
                            }
                            (message, prefix_bytes) => (prefix_bytes == Some(0)).then_some(message),
                        };
                    received
                        .extend(message.map(|message| codec::encode(&MoveMessage::Source(BATCH_ID, message)).to_vec()));
                }
                assert!(
                    received == select_batch(&messages),
                    "{acknowledged_count} acknowledged, message {message_index}"
                );
            }
        }
    }
}
