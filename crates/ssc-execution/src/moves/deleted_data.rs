//! What a move can hold of deleted data; see `block/scrub.rs`.
//!
//! **Invariant:** a batch sends nothing that was deleted before its destination accepted it, not even a key. The copy of a member
//! that is older than that starts only while it has no dead entry, and that of a deleted one only after its removal.

use ssc_messaging::visit_unacknowledged_messages;
use ssc_types::{GroupId, ServiceName, StateError, StateWrite, Timestamp};

use super::messages::may_hold_state;
use super::source::{Batch, Member, Stage};
use crate::block::context::BlockContext;
use crate::lifecycle::reclaim::has_deleted_service;
use crate::state::keys::{Key, Table, read_key_number, read_record, scan_records};

/// The key of the last service ID when the current batch of the move `move_id` was accepted.
pub(super) fn build_acceptance_key(move_id: u64) -> Key {
    Table::MoveMembers.build_key(&[move_id, 2])
}

pub(super) fn record_acceptance(context: &mut BlockContext, move_id: u64) {
    context.tree.put_record(&build_acceptance_key(move_id), &context.state.counters.last_service_id, false);
}

/// Returns the member of `batch` whose copy starts next, unless one is partly copied.
fn find_next_member(batch: &Batch) -> Option<&Member> {
    batch.members.get(batch.copied_count).filter(|_| batch.stage == Stage::Copying && batch.cursor.is_empty())
}

/// Returns whether the next member of `batch` still has deleted data that must not be copied.
pub(super) fn awaits_erasure(context: &mut BlockContext, move_id: u64, batch: &Batch) -> Result<bool, StateError> {
    let Some(Member { id, name }) = find_next_member(batch) else { return Ok(false) };
    let has_deleted_data = match context.state.services.find_same_service(context.tree, name, *id)? {
        Some(service) => service.is_erasing,
        None => has_deleted_service(context, *id..=*id)?,
    };
    Ok(has_deleted_data
        && read_record(context.tree, &build_acceptance_key(move_id))?.is_none_or(|last_id: u64| *id <= last_id))
}

/// Returns whether [`drain_next_members`] erases the dead entries of `name`.
pub fn is_next_member(context: &BlockContext, name: &ServiceName) -> bool {
    let mut members = context.state.moves.outgoing.values().filter_map(|outgoing| find_next_member(&outgoing.batch));
    members.any(|member| member.name == *name)
}

/// Erases the dead entries of the next member of each batch. It must follow the tasks of the block.
pub fn drain_next_members(context: &mut BlockContext) -> Result<(), StateError> {
    let members = context.state.moves.outgoing.values().filter_map(|outgoing| find_next_member(&outgoing.batch));
    let names = Vec::from_iter(members.map(|member| member.name.clone()));
    names.iter().try_for_each(|name| context.drain_dead_entries(name))
}

/// Returns whether this group is copying or retains a batch with an ID below `end_batch_id`.
pub fn has_outgoing_copy(context: &BlockContext, end_batch_id: u64) -> Result<bool, StateError> {
    let mut batches = context.state.moves.outgoing.values().map(|outgoing| &outgoing.batch);
    let mut is_found = batches.any(|batch| batch.id < end_batch_id && batch.stage == Stage::Copying);
    let table = Table::RetainedBatch;
    scan_records(context.tree, &table.build_key(&[]), &table.get_end_key(), |key, _| {
        is_found |= key.len() == table.build_key(&[0, 0]).len() && read_key_number(key, 1) < end_batch_id;
        Ok(!is_found)
    })?;
    Ok(is_found)
}

/// Returns the groups that have not acknowledged state of services that earlier blocks have sent, with the time of the last one.
pub fn list_streams_with_copies(context: &BlockContext) -> Result<Vec<(GroupId, Timestamp)>, StateError> {
    let mut last_times = Vec::new();
    for (peer, _) in context.registry.iter_groups().filter(|(peer, _)| *peer != context.group) {
        let mut last_time = None;
        visit_unacknowledged_messages(context.tree, peer, |time, message| {
            last_time = may_hold_state(message).then_some(time).or(last_time);
            true
        })?;
        last_times.extend(last_time.map(|time| (peer, time)));
    }
    Ok(last_times)
}
