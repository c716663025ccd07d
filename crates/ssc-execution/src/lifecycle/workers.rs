//! The keys that may lease the external calls of a service and report their results.

use serde::{Deserialize, Serialize};
use ssc_types::{
    Caller, EndpointName, MAX_WORKER_COUNT, PublicKey, Registry, RejectionReason, ServiceName, StateError, StateRead,
    StateWrite,
};

use super::access::{find_grantor, is_manager, is_valid_controller, read_metadata};
use super::{
    CommandResult, Controller, SUCCESS, build_command_error, check_controllers, fail_storage_full, require_service,
};
use crate::block::context::BlockContext;
use crate::resources::cost::CONTROLLER_BYTES;
use crate::state::keys::{Table, read_record};

/// A key that serves one endpoint. Like a controller, it is valid while its grantor owns the namespace.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Worker {
    endpoint: EndpointName,
    pub(super) grant: Controller,
}

pub(super) fn read_workers(state: &impl StateRead, service_id: u64) -> Result<Vec<Worker>, StateError> {
    Ok(read_record(state, &Table::Worker.build_key(&[service_id]))?.unwrap_or_default())
}

/// Returns the endpoint and the key of each valid worker of a service.
pub(super) fn list_workers(
    registry: &Registry,
    state: &impl StateRead,
    (name, service_id): (&ServiceName, u64),
) -> Result<Vec<(EndpointName, PublicKey)>, StateError> {
    let describe_worker = |Worker { endpoint, grant }| match grant.caller {
        Caller::User(key) if is_valid_controller(registry, &grant, name) => Some((endpoint, key)),
        _ => None,
    };
    Ok(read_workers(state, service_id)?.into_iter().filter_map(describe_worker).collect())
}

/// Returns whether `key` may serve `endpoint` for a service. A key that manages the service could add itself, so it may.
pub fn is_worker(
    registry: &Registry,
    state: &impl StateRead,
    key: &PublicKey,
    service: (&ServiceName, u64),
    endpoint: &EndpointName,
) -> Result<bool, StateError> {
    Ok(list_workers(registry, state, service)?.iter().any(|worker| (&worker.0, &worker.1) == (endpoint, key))
        || is_manager(registry, state, &Caller::User(*key), service.0, service.1)?)
}

/// Replaces the workers of a service, and counts the difference against the capacity of the group.
pub(super) fn write_workers(context: &mut BlockContext, service_id: u64, workers: &[Worker]) -> Result<(), StateError> {
    let (key, old_count) = (Table::Worker.build_key(&[service_id]), read_workers(context.tree, service_id)?.len());
    context.add_group_bytes((workers.len() as i64 - old_count as i64) * CONTROLLER_BYTES as i64);
    if !workers.is_empty() {
        context.tree.put_record(&key, &workers, old_count == 0);
    } else if old_count > 0 {
        context.tree.delete(&key);
    }
    Ok(())
}

pub(super) fn set_worker(
    context: &mut BlockContext,
    name: &ServiceName,
    sender: &Caller,
    (endpoint, key): (EndpointName, PublicKey),
    is_worker: bool,
) -> CommandResult {
    let service = require_service(context, name)?;
    let grantor = find_grantor(context.registry, &read_metadata(context.tree, service.id)?, sender, name);
    let (grant, mut workers) =
        (Controller { caller: Caller::User(key), grantor }, read_workers(context.tree, service.id)?);
    workers.retain(|other| {
        (&other.endpoint, &other.grant.caller) != (&endpoint, &grant.caller)
            && is_valid_controller(context.registry, &other.grant, name)
    });
    if is_worker {
        if workers.len() >= MAX_WORKER_COUNT {
            let message = format!("a service has at most {MAX_WORKER_COUNT} pairs of an endpoint and a worker");
            return Err(build_command_error(RejectionReason::InvalidRequest, message));
        }
        check_controllers(std::slice::from_ref(&grant))?;
        context.check_capacity(CONTROLLER_BYTES as i64, true).map_err(fail_storage_full)?;
        workers.push(Worker { endpoint, grant });
    }
    write_workers(context, service.id, &workers)?;
    Ok(SUCCESS)
}
