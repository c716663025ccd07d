//! The state of a batch in its source, from the handoff until the destination reports the result.
//!
//! No name refers to it, so it runs nothing. The source erases it once the destination has installed the batch. A destination that
//! was rolled back to before its copy reports that it never will, and the source then installs the retained handoff itself.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_types::{GroupId, HashRange, HashRanges, ServiceName, StateError, StateWrite, Timestamp};

use super::destination::{IncomingBatch, Offer};
use super::ended_calls::install_ended_calls;
use super::former_states::reinstall_former_states;
use super::handoff::MovedService;
use super::holds::end_refreshes;
use super::installation::install_batch;
use super::key_expiry::{cancel_key_staging, resume_key_retention, retain_staged_keys};
use super::messages::SourceMessage;
use super::relays::end_moved_calls;
use super::retransmission::{read_retained_messages, release_messages};
use super::source::OutgoingMove;
use crate::block::context::BlockContext;
use crate::lifecycle::reclaim::{restart_reclaiming, start_reclaiming};
use crate::lifecycle::{acquire_module, release_module};
use crate::requests::idempotency::open_key_store;
use crate::scheduler::timers::MethodTimer;
use crate::state::keys::{Key, Table, read_record};
use crate::state::services::Service;

/// No batch of another group has this ID, so the keys that a reinstallation stages are its own.
const REINSTALLED_BATCH_ID: u64 = u64::MAX;

#[derive(Debug, Serialize, Deserialize)]
pub struct RetainedBatch {
    names: HashRanges,
    /// Their `storage_bytes` exclude the timers, which are in the handoff.
    services: Vec<Service>,
    former_states: Vec<(ServiceName, u64)>,
    /// The batch holds a reference to each.
    module_ids: BTreeSet<u64>,
}

impl RetainedBatch {
    fn iter_service_ids(&self) -> impl Iterator<Item = u64> {
        self.services.iter().map(|service| service.id).chain(self.former_states.iter().map(|(_, id)| *id))
    }
}

fn build_batch_key(destination: GroupId, batch_id: u64) -> Key {
    Table::RetainedBatch.build_key(&[destination.0.into(), batch_id])
}

/// Retains the state of `services` and of the former states of the batch. It must precede their removal.
pub(super) fn retain_batch(
    context: &mut BlockContext,
    outgoing: &OutgoingMove,
    moved_services: &[MovedService],
) -> Result<(), StateError> {
    let (key, names) = (build_batch_key(outgoing.status.destination, outgoing.batch.id), outgoing.batch.names.clone());
    let mut services = Vec::new();
    for MovedService { service, timers, .. } in moved_services {
        let sizes = timers.iter().map(|(_, value)| MethodTimer::decode(&key, value).map(|timer| timer.measure_size()));
        services.push(Service { storage_bytes: service.storage_bytes - sizes.sum::<Result<u64, _>>()?, ..*service });
    }
    let module_ids = BTreeSet::from_iter(moved_services.iter().flat_map(MovedService::iter_module_ids));
    module_ids.iter().try_for_each(|id| acquire_module(context, *id))?;
    let former_states = open_key_store(context).list_former_states(names.get_ranges(), usize::MAX)?;
    let retained = RetainedBatch { names, services, former_states, module_ids };
    retained.iter_service_ids().for_each(|id| retain_staged_keys(context, id));
    context.tree.put_record(&key, &retained, false);
    resume_key_retention(context, outgoing.batch.id)
}

/// Returns the names of a batch, unless it is not retained.
pub(super) fn find_retained_names(
    context: &BlockContext,
    destination: GroupId,
    batch_id: u64,
) -> Result<Option<HashRanges>, StateError> {
    Ok(read_record::<RetainedBatch>(context.tree, &build_batch_key(destination, batch_id))?.map(|batch| batch.names))
}

/// Erases the batch if `destination` has installed it, and otherwise makes this group its host again.
pub(super) fn release_batch(
    context: &mut BlockContext,
    destination: GroupId,
    batch_id: u64,
    is_installed: bool,
) -> Result<(), StateError> {
    let key = build_batch_key(destination, batch_id);
    let Some(retained) = read_record::<RetainedBatch>(context.tree, &key)? else {
        return release_messages(context, destination, batch_id, u64::MAX);
    };
    context.tree.delete(&key);
    cancel_key_staging(context, retained.iter_service_ids())?;
    if is_installed {
        retained.services.iter().for_each(|service| start_reclaiming(context, service));
        for (name, service_id) in &retained.former_states {
            open_key_store(context).remove_former_state(name, *service_id);
            restart_reclaiming(context, *service_id)?;
        }
    } else {
        for (_, message) in read_retained_messages(context, &[destination.0.into(), batch_id])?.into_values() {
            match message {
                SourceMessage::EndedCalls(calls) => install_ended_calls(context, &retained.names, calls),
                SourceMessage::AmbiguousIndices(records) => {
                    context.install_ambiguous_indices(&retained.names, &records)?
                }
                SourceMessage::FormerStates(states) => reinstall_former_states(context, states)?,
                SourceMessage::Handoff { services, .. } => {
                    reinstall_services(context, destination, &retained, services)?
                }
                _ => {}
            }
        }
    }
    release_messages(context, destination, batch_id, u64::MAX)?;
    retained.module_ids.into_iter().try_for_each(|id| release_module(context, id))
}

/// Installs `services` as if `peer` had handed them off, with the retained state as their copy.
fn reinstall_services(
    context: &mut BlockContext,
    peer: GroupId,
    retained: &RetainedBatch,
    services: Vec<MovedService>,
) -> Result<(), StateError> {
    let (range, names) = (HashRange { first: 0, last: u64::MAX }, retained.names.clone());
    let offer = Offer {
        range,
        names,
        storage_bytes: 0,
        idempotency_bytes: 0,
        pending_bytes: 0,
        grant_bytes: 0,
        timer_time: Timestamp(0),
    };
    let mut batch = IncomingBatch::new(peer, REINSTALLED_BATCH_ID, offer, 0);
    batch.module_ids.extend(retained.module_ids.iter().map(|id| (*id, *id)));
    for service in &retained.services {
        context.tree.put_record(&batch.build_staged_key(service.id), service, false);
        // The handoff has dropped the tasks of its cancelled timers.
        context.add_cancelled_tasks(service.id, i64::MIN)?;
    }
    install_batch(context, &batch, services, (context.time, context.state.clock.timer_time))?;
    end_refreshes(context, &retained.names, context.group)?;
    end_moved_calls(context, peer)
}
