//! The modules of a group, and their deletion.
//!
//! Services and imports hold counted references, and namespaces hold pins. A module without either starts no
//! invocation, so once one pass over all invocations finds none that is suspended on it, none ever will be. This costs
//! an invocation nothing.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_runtime::validate_module;
use ssc_types::{
    Bytes, CallOutcome, Caller, Digest, Domain, FailureReason, PublicKey, RejectionReason, StateError, StateRead,
    StateWrite, Timestamp, codec,
};

use super::module_access::{grant_module, has_module_access, list_access_keys, list_owned_namespaces};
use super::retention::{Retained, Retention, is_reclaim_due, schedule_reclaim};
use super::{CommandResult, SUCCESS, build_command_error};
use crate::block::context::BlockContext;
use crate::block::disk_space::DiskLevel;
use crate::lifecycle::reclaim::read_page;
use crate::resources::cost::{DATA_BYTE_FUEL, MODULE_BYTE_FUEL};
use crate::scheduler::task::InvocationKey;
use crate::state::keys::{Key, Table, decode_record, join_key, read_key_number, read_record, read_required};
use crate::state::outcomes::{build_failure, build_rejection};

/// How long the removal of a pin overrides the pins of moved modules, which their source may have read before its own removal.
const REMOVED_PIN_RETENTION_MS: u64 = 86_400_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ModuleRecord {
    pub bytes: u64,
    pub reference_count: u64,
    /// The namespaces that have pinned it.
    pub pins: BTreeSet<String>,
    /// When it was last uploaded, acquired, released or pinned.
    changed_time: Timestamp,
    /// Whether [`Table::Retention`] has an entry for it.
    is_scheduled: bool,
    /// The next invocation of the pass in progress.
    cursor: Option<Key>,
}

impl ModuleRecord {
    pub(super) fn is_unused(&self) -> bool {
        self.reference_count == 0 && self.pins.is_empty()
    }
}

/// Stores `wasm` unless the group has it, and keeps it for at least `reclaim_delay_ms`. Gives `namespaces` access to it.
pub fn upload_module(
    context: &mut BlockContext,
    wasm: &[u8],
    namespaces: &[String],
) -> Result<CallOutcome, StateError> {
    let digest = Digest::hash_parts(Domain::Module, &[wasm]);
    let (id_key, bytes) = (Table::ModuleId.build_digest_key(&digest), wasm.len() as u64);
    context.charge_fuel(bytes * DATA_BYTE_FUEL);
    if let Some(id) = read_record(context.tree, &id_key)? {
        namespaces.iter().for_each(|namespace| grant_module(context, id, namespace));
        return change_module(context, id, |_| {}).map(|()| SUCCESS);
    }
    context.charge_fuel(bytes * MODULE_BYTE_FUEL);
    if let Err(error) = validate_module(wasm) {
        return Ok(build_rejection(RejectionReason::InvalidModule, error.to_string()));
    }
    if let Err(message) = context.check_capacity(bytes as i64, false) {
        return Ok(build_failure(FailureReason::StorageFull, false, message));
    }
    context.state.disk.add_written_bytes(bytes);
    let counters = &mut context.state.counters;
    counters.storage_bytes += bytes;
    counters.last_module_id += 1;
    let id = counters.last_module_id;
    context.tree.put_new(&id_key, codec::encode(&id));
    context.tree.put_new(&Table::ModuleDigest.build_key(&[id]), codec::encode(&digest));
    let wasm = Bytes::copy_from_slice(wasm);
    context.modules.preload_module(digest, wasm.clone());
    context.tree.put_new(&Table::ModuleCode.build_key(&[id]), wasm);
    namespaces.iter().for_each(|namespace| grant_module(context, id, namespace));
    write_changed_module(context, id, ModuleRecord { bytes, ..ModuleRecord::default() });
    Ok(SUCCESS)
}

/// Adds or removes the pin of `namespace`.
pub fn pin_module(
    context: &mut BlockContext,
    sender: &PublicKey,
    module: &Digest,
    namespace: &str,
    is_pinned: bool,
) -> Result<CallOutcome, StateError> {
    if !context.registry.is_namespace_owner(namespace, sender) {
        let message = format!("key {sender} does not own the namespace {namespace}");
        return Ok(build_rejection(RejectionReason::NotAuthorized, message));
    }
    // The module may be absent only because a move has yet to deliver it.
    let removal_key = build_removed_pin_key(module, namespace);
    if !is_pinned {
        // Only the modules of this group bound the number of these records.
        if context.tree.get(&Table::ModuleId.build_digest_key(module))?.is_none()
            && let Err(message) = context.check_disk_space(DiskLevel::Growth, removal_key.len() as u64)
        {
            return Ok(build_failure(FailureReason::StorageFull, false, message));
        }
        context.state.disk.add_written_bytes(removal_key.len() as u64);
        let expiry = context.state.clock.served_time.add_ms(REMOVED_PIN_RETENTION_MS);
        context.tree.put_expiring(&removal_key, Bytes::new(), expiry);
    } else if context.tree.get(&removal_key)?.is_some() {
        context.tree.delete(&removal_key);
    }
    let namespaces = list_owned_namespaces(context, &Caller::User(*sender));
    let id = match read_record(context.tree, &Table::ModuleId.build_digest_key(module))? {
        Some(id) if has_module_access(context, id, &namespaces)? => id,
        _ => return Ok(build_rejection(RejectionReason::NoSuchModule, describe_missing_module(context, module))),
    };
    // A migrated pin has no grant, and an unused module without grants is open to all.
    if is_pinned || read_module_record(context, id)?.pins.contains(namespace) {
        grant_module(context, id, namespace);
    }
    change_module(context, id, |record| {
        _ = if is_pinned { record.pins.insert(namespace.into()) } else { record.pins.remove(namespace) }
    })?;
    Ok(SUCCESS)
}

pub(super) fn build_removed_pin_key(module: &Digest, namespace: &str) -> Key {
    join_key(&Table::RemovedPin.build_digest_key(module), namespace.as_bytes())
}

pub(super) fn describe_missing_module(context: &BlockContext, module: &Digest) -> String {
    format!("group {} has no module {module}; upload it first", context.group)
}

pub(super) fn require_module(context: &BlockContext, module: &Digest) -> CommandResult<u64> {
    let id = read_record(context.tree, &Table::ModuleId.build_digest_key(module))?;
    id.ok_or_else(|| build_command_error(RejectionReason::NoSuchModule, describe_missing_module(context, module)))
}

pub fn read_module_digest(context: &BlockContext, id: u64) -> Result<Digest, StateError> {
    let key = Table::ModuleDigest.build_key(&[id]);
    decode_record(&key, &read_required(context.tree, &key)?)
}

pub(super) fn read_module_record(context: &BlockContext, id: u64) -> Result<ModuleRecord, StateError> {
    let key = Table::Module.build_key(&[id]);
    decode_record(&key, &read_required(context.tree, &key)?)
}

pub fn acquire_module(context: &mut BlockContext, id: u64) -> Result<(), StateError> {
    change_module(context, id, |record| record.reference_count += 1)
}

pub fn release_module(context: &mut BlockContext, id: u64) -> Result<(), StateError> {
    change_module(context, id, |record| record.reference_count -= 1)
}

pub(super) fn change_module(
    context: &mut BlockContext,
    id: u64,
    change: impl FnOnce(&mut ModuleRecord),
) -> Result<(), StateError> {
    let mut record = read_module_record(context, id)?;
    change(&mut record);
    write_changed_module(context, id, record);
    Ok(())
}

fn write_changed_module(context: &mut BlockContext, id: u64, mut record: ModuleRecord) {
    (record.changed_time, record.cursor) = (context.state.clock.served_time, None);
    if record.is_unused() && !std::mem::replace(&mut record.is_scheduled, true) {
        schedule_reclaim(context, context.state.clock.served_time, &Retained::Module(id));
    }
    context.tree.put(&Table::Module.build_key(&[id]), codec::encode(&record));
}

/// Deletes module `id` if it has been unused for long enough and no invocation is suspended on it.
pub(super) fn reclaim_module(
    context: &mut BlockContext,
    id: u64,
    budget_bytes: &mut u64,
) -> Result<Retention, StateError> {
    let mut record = read_module_record(context, id)?;
    let retention = if !record.is_unused() {
        record.is_scheduled = false;
        Retention::Ended
    } else if !is_reclaim_due(context, record.changed_time) {
        Retention::Since(record.changed_time)
    } else {
        let start = record.cursor.take().unwrap_or_else(|| Table::Invocation.build_key(&[]));
        let page = read_page(context, &start, &Table::Invocation.get_end_key(), budget_bytes)?;
        if is_any_suspended_on(context, &page.entries, id)? {
            Retention::Since(context.state.clock.served_time)
        } else if page.next_key.is_some() {
            record.cursor = page.next_key;
            Retention::Unfinished
        } else {
            return delete_module(context, id, &record).map(|()| Retention::Ended);
        }
    };
    context.tree.put(&Table::Module.build_key(&[id]), codec::encode(&record));
    Ok(retention)
}

fn is_any_suspended_on(
    context: &mut BlockContext,
    invocations: &[(Key, u64)],
    module_id: u64,
) -> Result<bool, StateError> {
    for (key, _) in invocations {
        let key = InvocationKey { service_id: read_key_number(key, 0), invocation_id: read_key_number(key, 1) };
        let invocation = context.state.invocations.find_invocation(context.tree, key)?;
        let suspension = invocation.and_then(|invocation| invocation.suspension.as_ref());
        if suspension.is_some_and(|suspension| suspension.frame.module_id == module_id) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn delete_module(context: &mut BlockContext, id: u64, record: &ModuleRecord) -> Result<(), StateError> {
    let digest = read_module_digest(context, id)?;
    context.tree.delete(&Table::ModuleId.build_digest_key(&digest));
    for table in [
        Table::Module,
        Table::ModuleDigest,
        Table::ModuleCode,
        Table::ModuleSchema,
        Table::InferredInterface,
        Table::SchemaFailure,
    ] {
        context.tree.delete(&table.build_key(&[id]));
    }
    for key in list_access_keys(context, id)? {
        context.tree.delete(&key);
    }
    context.state.counters.resident_modules.remove_module(id);
    context.state.counters.storage_bytes -= record.bytes;
    Ok(())
}
