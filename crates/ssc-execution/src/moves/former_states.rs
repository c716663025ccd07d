//! The idempotency keys of deleted and replaced services move with their names. Each former state is a member of the batch.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_types::{Provenance, ServiceName, StateError, StateRead, StateWrite};

use super::destination::{IncomingBatch, read_staged_service};
use super::key_expiry::schedule_key_expiries;
use super::messages::SourceMessage;
use super::source::{Batch, MAX_MEMBER_COUNT, Member, OutgoingMove, send_to_destination, write_members};
use crate::block::context::BlockContext;
use crate::requests::idempotency::open_key_store;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::state::keys::Table;

#[derive(Debug, Serialize, Deserialize)]
pub struct MovedFormerState {
    name: ServiceName,
    /// The ID in the source.
    service_id: u64,
    provenance: Option<Provenance>,
}

/// Makes the first `max_count` former states of the names of `batch` its members, and returns their IDs.
pub(super) fn add_former_members(
    context: &mut BlockContext,
    batch: &mut Batch,
    max_count: usize,
) -> Result<Vec<u64>, StateError> {
    let known_ids = BTreeSet::from_iter(batch.members.iter().map(|member| member.id));
    let states = open_key_store(context).list_former_states(batch.names.get_ranges(), max_count)?;
    let former_ids = states.iter().map(|(_, id)| *id).collect();
    batch
        .members
        .extend(states.into_iter().filter(|(_, id)| !known_ids.contains(id)).map(|(name, id)| Member { id, name }));
    Ok(former_ids)
}

/// Returns whether the keys of all former states are completed and copied. Otherwise the copy continues.
pub(super) fn prepare_former_states(
    context: &mut BlockContext,
    outgoing: &mut OutgoingMove,
) -> Result<bool, StateError> {
    let former_ids = add_former_members(context, &mut outgoing.batch, MAX_MEMBER_COUNT + 1)?;
    if outgoing.batch.copied_count < outgoing.batch.members.len() {
        write_members(context, outgoing);
        return Ok(false);
    }
    for service_id in former_ids {
        if context.tree.get(&Table::AbortingService.build_key(&[service_id]))?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Gives the prepared former states to the destination.
pub(super) fn hand_off_former_states(
    context: &mut BlockContext,
    outgoing: &mut OutgoingMove,
) -> Result<(), StateError> {
    let mut states = Vec::new();
    for (name, service_id) in
        open_key_store(context).list_former_states(outgoing.batch.names.get_ranges(), usize::MAX)?
    {
        context.charge_fuel(8 * STATE_ENTRY_FUEL);
        let provenance = open_key_store(context).find_provenance(service_id)?;
        states.push(MovedFormerState { name, service_id, provenance });
    }
    if !states.is_empty() {
        send_to_destination(context, outgoing, SourceMessage::FormerStates(states));
    }
    Ok(())
}

/// The end of `batch` erases all else that is staged for `states`.
pub(super) fn install_former_states(
    context: &mut BlockContext,
    batch: &IncomingBatch,
    mut states: Vec<MovedFormerState>,
) -> Result<(), StateError> {
    states.retain(|state| batch.offer.names.contains_hash(state.name.compute_hash()));
    for state in states {
        let staged_key = batch.build_staged_key(state.service_id);
        let staged = read_staged_service(context, &staged_key)?;
        context.tree.put_record(&staged_key, &staged, false);
        install_former_state(context, staged.id, state)?;
    }
    Ok(())
}

/// Renews the records of `states` in the source that has retained their keys. Those records may have expired.
pub(super) fn reinstall_former_states(
    context: &mut BlockContext,
    states: Vec<MovedFormerState>,
) -> Result<(), StateError> {
    states.into_iter().try_for_each(|state| install_former_state(context, state.service_id, state))
}

/// `service_id` is the ID of the keys of `state` in this group.
fn install_former_state(
    context: &mut BlockContext,
    service_id: u64,
    state: MovedFormerState,
) -> Result<(), StateError> {
    context.charge_fuel(8 * STATE_ENTRY_FUEL);
    if let Some(provenance) = &state.provenance {
        open_key_store(context).write_provenance(service_id, provenance);
    }
    open_key_store(context).insert_former_state(&state.name, service_id)?;
    schedule_key_expiries(context, service_id);
    Ok(())
}
