//! The decoded records about types that the tasks of one block share. The first task that needs one pays its fuel.

use std::collections::BTreeMap;
use std::sync::Arc;

use ssc_types::{FieldFormat, StateError, codec};

use super::access::read_metadata;
use super::schema::{InterfaceHistory, ModuleSchema, StorageFormats, read_schema};
use crate::block::context::BlockContext;
use crate::resources::cost::{DATA_BYTE_FUEL, SCHEMA_STEP_FUEL, STATE_ENTRY_FUEL};
use crate::state::services::Service;

/// It is empty between blocks.
#[derive(Default)]
pub struct TypeCache {
    /// By module ID.
    schemas: BTreeMap<u64, Arc<ModuleSchema>>,
    /// These two are by service ID.
    formats: BTreeMap<u64, Arc<StorageFormats>>,
    interface_histories: BTreeMap<u64, Arc<InterfaceHistory>>,
}

impl TypeCache {
    pub(super) fn remove_module(&mut self, module_id: u64) {
        self.schemas.remove(&module_id);
    }

    pub(super) fn remove_service(&mut self, service_id: u64) {
        self.formats.remove(&service_id);
        self.interface_histories.remove(&service_id);
    }
}

/// Returns what `decode` reads from the formats of a service.
fn decode_formats<T>(
    context: &mut BlockContext,
    service_id: u64,
    byte_fuel: u64,
    decode: impl FnOnce(&[FieldFormat]) -> T,
) -> Result<T, StateError> {
    let formats = read_metadata(context.tree, service_id)?.formats;
    context.charge_fuel(STATE_ENTRY_FUEL + codec::compute_encoded_size(&formats) as u64 * byte_fuel);
    Ok(decode(&formats))
}

/// Returns the schema of a module that has been deployed.
pub fn load_cached_schema(context: &mut BlockContext, module_id: u64) -> Result<Arc<ModuleSchema>, StateError> {
    if !context.state.types.schemas.contains_key(&module_id) {
        let (schema, fuel) = read_schema(context.tree, module_id)?;
        context.charge_fuel(fuel);
        context.state.types.schemas.insert(module_id, schema.into());
    }
    Ok(context.state.types.schemas[&module_id].clone())
}

pub(super) fn load_cached_formats(
    context: &mut BlockContext,
    service_id: u64,
) -> Result<Arc<StorageFormats>, StateError> {
    if !context.state.types.formats.contains_key(&service_id) {
        // Protocol version 4 can have imported malformed ones. They refuse each upgrade in its next step.
        let decode = |formats: &[FieldFormat]| StorageFormats::decode(formats).unwrap_or_default();
        let formats = decode_formats(context, service_id, SCHEMA_STEP_FUEL, decode)?;
        context.state.types.formats.insert(service_id, formats.into());
    }
    Ok(context.state.types.formats[&service_id].clone())
}

pub(super) fn load_interface_history(
    context: &mut BlockContext,
    service @ &Service { id: service_id, .. }: &Service,
) -> Result<Arc<InterfaceHistory>, StateError> {
    if !context.state.types.interface_histories.contains_key(&service_id) {
        let history = decode_formats(context, service_id, DATA_BYTE_FUEL, |formats| {
            InterfaceHistory::decode_stored(formats, service)
        })?;
        context.charge_fuel(codec::compute_encoded_size(&history) as u64 * SCHEMA_STEP_FUEL);
        context.state.types.interface_histories.insert(service_id, history.into());
    }
    Ok(context.state.types.interface_histories[&service_id].clone())
}
