//! The modules and the management records of a service that moves to another group.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, CallOutcome, Digest, Domain, ServiceName, StateError, StateRead, StateWrite};

use super::access::read_metadata;
use super::module_access::grant_module;
use super::module_store::{
    ModuleRecord, acquire_module, build_removed_pin_key, change_module, read_module_record, upload_module,
};
use super::withdrawn_modules::renumber_withdrawn_modules;
use super::workers::{Worker, read_workers, write_workers};
use super::{Metadata, index_controllers, write_metadata};
use crate::block::context::BlockContext;
use crate::state::keys::{Table, build_record_error, decode_record, read_key_number, read_record, scan_records};
use crate::state::services::Service;

#[derive(Debug, Serialize, Deserialize)]
pub struct MovedModule {
    wasm: Bytes,
    /// Its record in [`Table::ModuleSchema`].
    schema: Option<Bytes>,
    pins: BTreeSet<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MovedRecords {
    metadata: Metadata,
    workers: Vec<Worker>,
    /// The record in [`Table::ErrorCounts`].
    error_counts: Option<Bytes>,
    is_paused: bool,
}

impl MovedRecords {
    /// Iterates over the modules to which `service` holds a reference.
    pub fn iter_module_ids(&self, service: &Service) -> impl Iterator<Item = u64> + use<> {
        self.metadata.list_module_ids(service).into_iter()
    }
}

pub fn list_pinned_modules(context: &BlockContext) -> Result<Vec<u64>, StateError> {
    let mut ids = Vec::new();
    scan_records(context.tree, &Table::Module.build_key(&[]), &Table::Module.get_end_key(), |key, value| {
        let record: ModuleRecord = decode_record(key, value)?;
        ids.extend((!record.pins.is_empty()).then(|| read_key_number(key, 0)));
        Ok(true)
    })?;
    Ok(ids)
}

/// Returns the module `id`, unless it has been deleted.
pub fn read_moved_module(context: &BlockContext, id: u64) -> Result<Option<MovedModule>, StateError> {
    let Some(wasm) = context.tree.get(&Table::ModuleCode.build_key(&[id]))? else { return Ok(None) };
    let schema = context.tree.get(&Table::ModuleSchema.build_key(&[id]))?;
    Ok(Some(MovedModule { wasm, schema, pins: read_module_record(context, id)?.pins }))
}

/// Stores `module` and acquires a reference to it. Returns its ID, or why it does not fit.
pub fn store_moved_module(context: &mut BlockContext, module: MovedModule) -> Result<Result<u64, String>, StateError> {
    let MovedModule { wasm, schema, pins } = module;
    match upload_module(context, &wasm, &[])? {
        CallOutcome::Replied(_) => {}
        CallOutcome::Rejected(rejection) => return Ok(Err(rejection.message)),
        CallOutcome::Failed(failure) => return Ok(Err(failure.message)),
    }
    let digest = Digest::hash_parts(Domain::Module, &[&wasm]);
    let id_key = Table::ModuleId.build_digest_key(&digest);
    let id = read_record(context.tree, &id_key)?.expect("the upload has succeeded");
    // No namespace has this name. A module without any grant would count as one of an earlier version.
    grant_module(context, id, "");
    let mut current_pins = Vec::new();
    for namespace in pins {
        if context.tree.get(&build_removed_pin_key(&digest, &namespace))?.is_none() {
            current_pins.push(namespace);
        }
    }
    change_module(context, id, |record| record.pins.extend(current_pins))?;
    acquire_module(context, id)?;
    schema.map_or(Ok(()), |schema| store_moved_schema(context, id, schema))?;
    Ok(Ok(id))
}

/// Returns the records in [`Table::ModuleSchema`] of those `module_ids` that have one.
pub fn read_moved_schemas(context: &BlockContext, module_ids: BTreeSet<u64>) -> Result<Vec<(u64, Bytes)>, StateError> {
    let mut schemas = Vec::new();
    for id in module_ids {
        schemas.extend(context.tree.get(&Table::ModuleSchema.build_key(&[id]))?.map(|schema| (id, schema)));
    }
    Ok(schemas)
}

/// Stores `schema` for the module `id`, unless it has one.
pub fn store_moved_schema(context: &mut BlockContext, id: u64, schema: Bytes) -> Result<(), StateError> {
    let key = Table::ModuleSchema.build_key(&[id]);
    if context.tree.get(&key)?.is_none() {
        context.tree.put_new(&key, schema);
    }
    Ok(())
}

pub fn read_moved_records(
    context: &BlockContext,
    name: &ServiceName,
    service: &Service,
) -> Result<MovedRecords, StateError> {
    Ok(MovedRecords {
        metadata: read_metadata(context.tree, service.id)?,
        workers: read_workers(context.tree, service.id)?,
        error_counts: context.tree.get(&Table::ErrorCounts.build_key(&[service.id]))?,
        is_paused: context.state.scheduler.is_paused(name),
    })
}

/// `module_ids` has the ID in this group for each module ID in `records`.
pub fn install_moved_records(
    context: &mut BlockContext,
    name: &ServiceName,
    service: &Service,
    mut records: MovedRecords,
    module_ids: &BTreeMap<u64, u64>,
) -> Result<(), StateError> {
    records.metadata.previous_module_id = records.metadata.previous_module_id.map(|id| module_ids[&id]);
    if service.checks_arguments {
        records.metadata.formats = renumber_withdrawn_modules(&records.metadata.formats, module_ids)
            .map_err(|cause| build_record_error(&Table::Metadata.build_key(&[service.id]), cause))?;
    }
    records.iter_module_ids(service).try_for_each(|id| acquire_module(context, id))?;
    records.iter_module_ids(service).for_each(|id| grant_module(context, id, name.get_namespace()));
    index_controllers(context, name, &records.metadata.controllers, true);
    write_metadata(context, service, &records.metadata, 0);
    write_workers(context, service.id, &records.workers)?;
    if let Some(counts) = records.error_counts {
        context.tree.put(&Table::ErrorCounts.build_key(&[service.id]), counts);
    }
    if records.is_paused { context.state.scheduler.pause_service(name, context.tree) } else { Ok(()) }
}
