//! The messages of a batch that outlive a stream repair.
//!
//! A source *retains* each message that can be unconfirmed at the handoff, until the destination confirms the installation. The
//! first messages of a repaired stream are the retained ones, followed by [`MoveMessage::Repair`]. Until that arrives, the
//! destination keeps its accepted batches. It applies a message only at its offset in the batch, and so at most once.

use std::collections::{BTreeMap, BTreeSet};

use ssc_types::{Bytes, GroupId, HashRanges, MAX_PAYLOAD_BYTES, StateError, StateWrite, codec};

use super::destination::discard_batches;
use super::holds::end_refreshes;
use super::messages::{DestinationMessage, MoveMessage, SourceMessage, send_move_message};
use super::read_records;
use super::retained_batch::find_retained_names;
use super::routes::set_routes;
use super::trust::may_speak_for;
use crate::block::context::BlockContext;
use crate::state::keys::{Key, Table, decode_record, read_key_number, read_record, scan_records};

/// Stores `encoding`, the message that starts at `offset` in the batch `batch_id`.
pub(super) fn retain_message(
    context: &mut BlockContext,
    destination: GroupId,
    batch_id: u64,
    offset: u64,
    encoding: &[u8],
) {
    context.state.disk.add_written_bytes(encoding.len() as u64);
    for (index, fragment) in (0..).zip(encoding.chunks(MAX_PAYLOAD_BYTES)) {
        let key = Table::RetainedMessage.build_key(&[destination.0.into(), batch_id, offset, index]);
        context.tree.put_new(&key, codec::encode(&Bytes::copy_from_slice(fragment)));
    }
}

/// Deletes the retained messages of the batch `batch_id` that start before `end_offset`.
pub(super) fn release_messages(
    context: &mut BlockContext,
    destination: GroupId,
    batch_id: u64,
    end_offset: u64,
) -> Result<(), StateError> {
    let [start, end] =
        [0, end_offset].map(|offset| Table::RetainedMessage.build_key(&[destination.0.into(), batch_id, offset]));
    let mut keys = Vec::new();
    scan_records(context.tree, &start, &end, |key, _| {
        keys.push(Key::from_slice(key));
        Ok(true)
    })?;
    keys.iter().for_each(|key| context.tree.delete(key));
    Ok(())
}

/// Returns the size and the content of the retained messages whose keys start with `numbers`, by batch ID and offset.
pub(super) fn read_retained_messages(
    context: &BlockContext,
    numbers: &[u64],
) -> Result<BTreeMap<[u64; 2], (u64, SourceMessage)>, StateError> {
    let (fragments, mut messages) =
        (read_records::<Bytes>(context.tree, Table::RetainedMessage, numbers)?, BTreeMap::new());
    let read_position = |key: &Key| [1, 2].map(|index| read_key_number(key, index));
    for fragments in fragments.chunk_by(|left, right| read_position(&left.0) == read_position(&right.0)) {
        let (key, encoding) = (&fragments[0].0, Vec::from_iter(fragments.iter().map(|(_, bytes)| &bytes[..])).concat());
        if let MoveMessage::Source(_, message) = decode_record(key, &encoding)? {
            messages.insert(read_position(key), (encoding.len() as u64, message));
        }
    }
    Ok(messages)
}

/// Starts the repaired stream to `peer`. All moves to `peer` before their handoffs must have ended.
pub(super) fn retransmit_messages(context: &mut BlockContext, peer: GroupId) -> Result<(), StateError> {
    // The repaired stream from `peer` starts with another repair.
    context.tree.delete(&build_repair_key(peer));
    let mut batch_ids = BTreeSet::new();
    for ([batch_id, offset], (bytes, message)) in read_retained_messages(context, &[peer.0.into()])? {
        batch_ids.insert(batch_id);
        send_move_message(context, peer, &MoveMessage::Retransmission { batch_id, offset, bytes, message });
    }
    let batches = batch_ids.into_iter().map(|id| Ok((id, find_retained_names(context, peer, id)?.unwrap_or_default())));
    let repair = MoveMessage::Repair(batches.collect::<Result<_, StateError>>()?);
    send_move_message(context, peer, &repair);
    Ok(())
}

fn build_installation_key(source: GroupId, batch_id: u64) -> Key {
    Table::InstalledBatch.build_key(&[source.0.into(), batch_id])
}

/// Records an installation, whose confirmation a repair may discard. The record never expires, because without it the source
/// would host the names too.
pub(super) fn record_installation(context: &mut BlockContext, source: GroupId, batch_id: u64, names: &HashRanges) {
    context.tree.put_record(&build_installation_key(source, batch_id), names, false);
}

/// The key of the batches in the last [`MoveMessage::Repair`] from `source`, while that is unanswered.
fn build_repair_key(source: GroupId) -> Key {
    Table::InstalledBatch.build_key(&[source.0.into()])
}

/// Discards the batches from `source` that its retransmissions have not completed, and reports the result for `batches`.
pub(super) fn finish_repair(
    context: &mut BlockContext,
    source: GroupId,
    batches: BTreeMap<u64, HashRanges>,
) -> Result<(), StateError> {
    discard_batches(context, |batch| batch.source == source)?;
    report_batches(context, source, batches)
}

/// Reports the batches that have waited for an announcement.
pub(super) fn answer_repairs(context: &mut BlockContext) -> Result<(), StateError> {
    for (source, _) in context.registry.iter_groups() {
        if let Some(batches) = read_record(context.tree, &build_repair_key(source))? {
            report_batches(context, source, batches)?;
        }
    }
    Ok(())
}

/// Tells `source` whether this group has installed each of `batches`.
///
/// `source` hosts the names of the others again, and routes of other groups may lead here, so the routes of this group must lead
/// to `source`. If the rollback has also lost an announcement that permits this, the report waits for its repetition.
fn report_batches(
    context: &mut BlockContext,
    source: GroupId,
    batches: BTreeMap<u64, HashRanges>,
) -> Result<(), StateError> {
    let mut waiting_batches = BTreeMap::new();
    for (batch_id, mut names) in batches {
        // A source reuses IDs after its rollback.
        let installed_names = read_record::<HashRanges>(context.tree, &build_installation_key(source, batch_id))?;
        if installed_names.is_some_and(|installed_names| installed_names.has_overlap(&names)) {
            // The repair has ended the calls that followed the handoff.
            for report in [DestinationMessage::Installed, DestinationMessage::Arrived] {
                send_move_message(context, source, &MoveMessage::Destination(batch_id, report));
            }
            continue;
        }
        names.take_intersection(&context.state.moves.routes.select_hashes(&names, context.group));
        if !names.is_empty() && !may_speak_for(context, source, names.get_ranges()) {
            // A group without a changed route would reject the calls to these names instead of forwarding them.
            set_routes(context, &HashRanges::default(), source);
            waiting_batches.insert(batch_id, names);
            continue;
        }
        // The report precedes the released calls.
        send_move_message(context, source, &MoveMessage::Destination(batch_id, DestinationMessage::UnknownBatch));
        set_routes(context, &names, source);
        end_refreshes(context, &names, source)?;
    }
    match waiting_batches.is_empty() {
        true => context.tree.delete(&build_repair_key(source)),
        false => context.tree.put_record(&build_repair_key(source), &waiting_batches, false),
    }
    Ok(())
}
