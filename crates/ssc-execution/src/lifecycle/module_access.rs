//! Which namespaces may use a stored module.
//!
//! The manager of a service can read its module, so a digest alone must not suffice for a deployment. A namespace has *access*
//! to a module that was uploaded or pinned for it, or that one of its services has run in this group.

use ssc_types::{Bytes, Caller, Digest, RejectionReason, StateError, StateRead, StateWrite};

use super::module_store::{describe_missing_module, read_module_record, require_module};
use super::{CommandResult, build_command_error};
use crate::block::context::BlockContext;
use crate::state::keys::{Key, Table, join_key, scan_records};

fn build_access_key(module_id: u64, namespace: &str) -> Key {
    join_key(&Table::ModuleAccess.build_key(&[module_id]), namespace.as_bytes())
}

pub(super) fn grant_module(context: &mut BlockContext, module_id: u64, namespace: &str) {
    context.tree.put(&build_access_key(module_id, namespace), Bytes::new());
}

/// Returns the keys of all grants of the module.
pub(super) fn list_access_keys(context: &BlockContext, module_id: u64) -> Result<Vec<Key>, StateError> {
    let mut keys = Vec::new();
    scan_records(context.tree, &build_access_key(module_id, ""), &build_access_key(module_id + 1, ""), |key, _| {
        keys.push(Key::from_slice(key));
        Ok(true)
    })?;
    Ok(keys)
}

pub fn list_owned_namespaces(context: &BlockContext, caller: &Caller) -> Vec<String> {
    let Caller::User(key) = caller else { return Vec::new() };
    let namespaces = context.registry.namespaces.iter().filter(|(_, owners)| owners.contains(key));
    namespaces.map(|(namespace, _)| namespace.clone()).collect()
}

/// Returns whether one of `namespaces` has access to the module.
pub(super) fn has_module_access(
    context: &BlockContext,
    module_id: u64,
    namespaces: &[String],
) -> Result<bool, StateError> {
    for namespace in namespaces {
        if context.tree.get(&build_access_key(module_id, namespace))?.is_some() {
            return Ok(true);
        }
    }
    let record = read_module_record(context, module_id)?;
    // Versions 1 and 2 did not record who uploaded a module.
    Ok(namespaces.iter().any(|namespace| record.pins.contains(namespace))
        || (record.is_unused() && list_access_keys(context, module_id)?.is_empty()))
}

/// Returns the ID of `module` if `namespace`, or one that `caller` owns, has access to it. Any other module counts as missing, so
/// that a client uploads it.
pub(super) fn require_usable_module(
    context: &BlockContext,
    module: &Digest,
    caller: &Caller,
    namespace: &str,
) -> CommandResult<u64> {
    let module_id = require_module(context, module)?;
    if has_module_access(context, module_id, &[namespace.to_owned()])?
        || has_module_access(context, module_id, &list_owned_namespaces(context, caller))?
    {
        return Ok(module_id);
    }
    Err(build_command_error(RejectionReason::NoSuchModule, describe_missing_module(context, module)))
}
