//! Who manages an existing service: the owners of its namespace, and its controllers.

use ssc_types::{Caller, PublicKey, Registry, RejectionReason, ServiceName, StateError, StateRead};

use super::{CommandResult, Controller, Metadata, build_command_error};
use crate::state::keys::{Table, decode_record, read_record, read_required};

pub fn is_manager(
    registry: &Registry,
    state: &impl StateRead,
    caller: &Caller,
    name: &ServiceName,
    service_id: u64,
) -> Result<bool, StateError> {
    // A deleted service has no metadata.
    let metadata: Metadata = read_record(state, &Table::Metadata.build_key(&[service_id]))?.unwrap_or_default();
    Ok(find_owner_key(registry, caller, name).is_some() || find_controller(registry, &metadata, caller, name).is_some())
}

pub(super) fn require_operator(registry: &Registry, sender: &PublicKey) -> CommandResult<()> {
    match registry.operators.keys.contains(sender) {
        true => Ok(()),
        false => Err(build_command_error(RejectionReason::NotAuthorized, format!("key {sender} is no operator"))),
    }
}

pub(super) fn read_metadata(state: &impl StateRead, service_id: u64) -> Result<Metadata, StateError> {
    let key = Table::Metadata.build_key(&[service_id]);
    decode_record(&key, &read_required(state, &key)?)
}

/// Returns the key of `caller` if it owns the namespace of `name`.
pub(super) fn find_owner_key(registry: &Registry, caller: &Caller, name: &ServiceName) -> Option<PublicKey> {
    let Caller::User(key) = caller else { return None };
    registry.is_namespace_owner(name.get_namespace(), key).then_some(*key)
}

/// Returns the [`Controller::grantor`] of a controller or worker that `sender` adds.
pub(super) fn find_grantor(
    registry: &Registry,
    metadata: &Metadata,
    sender: &Caller,
    name: &ServiceName,
) -> Option<PublicKey> {
    find_owner_key(registry, sender, name).or_else(|| find_controller(registry, metadata, sender, name)?.grantor)
}

pub(super) fn is_valid_controller(registry: &Registry, controller: &Controller, name: &ServiceName) -> bool {
    controller.grantor.is_none_or(|key| registry.is_namespace_owner(name.get_namespace(), &key))
}

fn find_controller<'a>(
    registry: &Registry,
    metadata: &'a Metadata,
    caller: &Caller,
    name: &ServiceName,
) -> Option<&'a Controller> {
    metadata.controllers.iter().find(|entry| entry.caller == *caller && is_valid_controller(registry, entry, name))
}
