//! Refuses a module that could not read the stored data of a service.
//!
//! A service records every format in which each storage field may have been written, across upgrades and rollbacks. A
//! new format that reads all of them is accepted at once. Otherwise the stored values themselves decide, if they are
//! few enough and no suspended invocation can write another one.

mod compatibility;
pub(super) mod field_check;
mod values;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_types::{
    Bytes, CallOutcome, Caller, FieldFormat, MethodCall, RejectionReason, ServiceName, StateError, StateWrite, codec,
};
use ssc_value::cbor;
use ssc_value::schema::{FieldSchema, LOG_KEY_LAYOUT, Node, SCHEMA_METHOD, Schema};

use super::{CommandResult, build_command_error};
use crate::context::BlockContext;
use crate::cost::{DATA_BYTE_FUEL, SCHEMA_STEP_FUEL, STATE_ENTRY_FUEL};
use crate::keys::{Key, Table, build_storage_prefix, join_key, read_record, scan_records};
use crate::reads::run_resident_query;
use crate::services::Service;

/// The fuel limit of the query that returns a schema.
const SCHEMA_QUERY_FUEL: u64 = 25_000_000;
/// The fuel with which one deployment compares formats and examines stored values.
const CHECK_FUEL: u64 = 40_000_000;
/// The maximum size of the formats of a module, and of those of a service.
const MAX_FORMAT_BYTES: usize = 128 << 10;
/// The maximum length of a prefix, a key layout and the name of a type, field or variant.
const MAX_NAME_BYTES: usize = 256;
const MAX_UNCHECKED_FIELD_COUNT: usize = 64;

/// What the schema query of a module returned. It is empty for a module without that query.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ModuleSchema {
    pub service_type: String,
    pub formats: Vec<FieldFormat>,
}

/// The remaining fuel of a check.
struct Budget(u64);

impl Budget {
    /// Returns `false` if less than `fuel` remains.
    fn take_fuel(&mut self, fuel: u64) -> bool {
        self.0 = self.0.saturating_sub(fuel);
        self.0 > 0
    }

    fn take_steps(&mut self, step_count: usize) -> bool {
        self.take_fuel(step_count as u64 * SCHEMA_STEP_FUEL)
    }
}

/// Returns `None` unless every index is in range and every name is short.
fn decode_format(format: &FieldFormat) -> Option<FieldSchema> {
    let schema: FieldSchema = cbor::decode(&format.schema).ok()?;
    let is_index = |index: &usize| *index < schema.nodes.len();
    let is_name = |name: &String| name.len() <= MAX_NAME_BYTES;
    let is_valid = |node: &Node| match node {
        Node::Option(content) | Node::List(content) => is_index(content),
        Node::Tuple(elements) => elements.iter().all(is_index),
        Node::Map(key, value) => is_index(key) && is_index(value),
        Node::Struct(fields, _) => fields
            .iter()
            .all(|field| is_index(&field.node) && !field.names.is_empty() && field.names.iter().all(is_name)),
        Node::Enum(variants) => variants.iter().all(|(name, content)| is_name(name) && content.iter().all(is_index)),
        Node::Unsigned(bits) | Node::Signed(bits) => (1..=128).contains(bits),
        _ => true,
    };
    let has_valid_names = is_name(&format.prefix) && is_name(&schema.key_layout);
    (is_index(&0) && has_valid_names && schema.nodes.iter().all(is_valid)).then_some(schema)
}

fn get_field_name(prefix: &str) -> &str {
    prefix.trim_end_matches('\0')
}

/// Returns the first key of a storage field in the state tree, and the exclusive end of its keys.
fn build_field_range(service: &Service, prefix: &str) -> (Key, Key) {
    let start = join_key(&build_storage_prefix(service.id), prefix.as_bytes());
    let end = join_key(&start, &[0xff; ssc_runtime::MAX_KEY_BYTES + 1]);
    (start, end)
}

fn check_size(formats: &[FieldFormat]) -> Result<(), String> {
    match codec::compute_encoded_size(formats) {
        0..=MAX_FORMAT_BYTES => Ok(()),
        bytes => Err(format!("the storage formats have {bytes} bytes; the maximum is {MAX_FORMAT_BYTES}")),
    }
}

pub fn check_formats(formats: &[FieldFormat]) -> Result<(), String> {
    check_size(formats)?;
    let is_valid = formats.iter().all(|format| decode_format(format).is_some());
    if is_valid { Ok(()) } else { Err("a storage format is malformed".into()) }
}

fn parse_schema(outcome: CallOutcome) -> Result<ModuleSchema, String> {
    let reply = match outcome {
        CallOutcome::Replied(reply) => reply,
        CallOutcome::Rejected(_) => return Ok(ModuleSchema::default()),
        CallOutcome::Failed(failure) => return Err(failure.message),
    };
    let schema = cbor::decode::<Schema>(&reply).ok().filter(|schema| schema.service_type.len() <= MAX_NAME_BYTES);
    let Schema { service_type, fields } = schema.ok_or("its reply is not a schema")?;
    // This also bounds the check, which decodes the recorded formats of a prefix once per new format.
    if BTreeSet::from_iter(fields.iter().map(|(prefix, _)| prefix)).len() < fields.len() {
        return Err("two storage fields have the same prefix".into());
    }
    let encode_field = |(prefix, schema)| FieldFormat { prefix, schema: cbor::encode(&schema).into() };
    let formats = Vec::from_iter(fields.into_iter().map(encode_field));
    check_formats(&formats).map(|()| ModuleSchema { service_type, formats })
}

pub(super) fn find_schema(context: &BlockContext, module_id: u64) -> Result<Option<ModuleSchema>, StateError> {
    read_record(context.tree, &Table::ModuleSchema.build_key(&[module_id]))
}

/// Returns the schema of a module. Its first deployment in the group runs the query.
pub(super) fn load_schema(
    context: &mut BlockContext,
    name: &ServiceName,
    module_id: u64,
) -> CommandResult<ModuleSchema> {
    if let Some(schema) = find_schema(context, module_id)? {
        return Ok(schema);
    }
    let load_fuel = context.make_module_resident(module_id)?;
    let method = SCHEMA_METHOD.parse().expect("it is a method name");
    let call = MethodCall { service: name.clone(), method, argument: Bytes::from_static(&[0x80]) };
    // No service has the ID 0, so the query sees no storage.
    let (caller, service) = (Caller::Service(name.clone()), Service { module_id, ..Service::default() });
    let result = run_resident_query(context, &call, &caller, service, SCHEMA_QUERY_FUEL)?;
    context.charge_fuel(load_fuel + result.fuel);
    let schema = parse_schema(result.outcome).map_err(|cause| {
        build_command_error(
            RejectionReason::InvalidModule,
            format!("the query {SCHEMA_METHOD} of the module failed: {cause}"),
        )
    })?;
    context.tree.put_new(&Table::ModuleSchema.build_key(&[module_id]), codec::encode(&schema));
    Ok(schema)
}

/// Adds the `new_formats` of a module to the `history` of `service`, unless it could not read the data.
pub(super) fn add_formats(
    context: &mut BlockContext,
    name: &ServiceName,
    service: &Service,
    history: &mut Vec<FieldFormat>,
    new_formats: Vec<FieldFormat>,
    unchecked_fields: &[String],
) -> CommandResult<()> {
    let is_named = |format: &FieldFormat, field: &str| get_field_name(&format.prefix) == field;
    if unchecked_fields.len() > MAX_UNCHECKED_FIELD_COUNT {
        let message = format!("an upgrade may have at most {MAX_UNCHECKED_FIELD_COUNT} unchecked fields");
        return Err(build_command_error(RejectionReason::InvalidRequest, message));
    }
    for field in unchecked_fields {
        if !history.iter().chain(&new_formats).any(|format| is_named(format, field)) {
            let field = field.as_bytes()[..field.len().min(MAX_NAME_BYTES)].escape_ascii();
            let message = format!("service {name} has no storage field `{field}`");
            return Err(build_command_error(RejectionReason::InvalidRequest, message));
        }
    }
    history.retain(|format| !unchecked_fields.iter().any(|field| is_named(format, field)));
    let mut budget = Budget(CHECK_FUEL);
    let result = new_formats.into_iter().try_for_each(|new| add_format(context, service, history, new, &mut budget));
    context.charge_fuel(CHECK_FUEL - budget.0);
    result?;
    check_size(history).map_err(|cause| build_command_error(RejectionReason::IncompatibleSchema, cause))
}

fn add_format(
    context: &BlockContext,
    service: &Service,
    history: &mut Vec<FieldFormat>,
    new: FieldFormat,
    budget: &mut Budget,
) -> CommandResult<()> {
    budget.take_steps(history.len());
    let older = history.iter().filter(|format| format.prefix == new.prefix && format.schema != new.schema);
    let writers = Vec::from_iter(older.filter_map(decode_format));
    if !writers.is_empty()
        && let Some(reader) = decode_format(&new)
        && let Some(mismatch) = writers.iter().find_map(|writer| compatibility::find_mismatch(&reader, writer, budget))
    {
        let has_same_keys = writers.iter().all(|writer| writer.key_layout == reader.key_layout);
        match examine_values(context, service, &new.prefix, &reader, has_same_keys, budget)? {
            // Only the older formats describe the fields that the new one skips.
            Ok(has_unknown_field) => history.retain(|format| has_unknown_field || format.prefix != new.prefix),
            Err(evidence) => {
                let field = get_field_name(&new.prefix);
                let message = format!("the module cannot read the storage field `{field}`: {mismatch}, and {evidence}");
                return Err(build_command_error(RejectionReason::IncompatibleSchema, message));
            }
        }
    }
    if !history.contains(&new) {
        history.push(new);
    }
    Ok(())
}

/// Returns whether a value under `prefix` has a field that `reader` skips, or why `reader` may fail on a value.
fn examine_values(
    context: &BlockContext,
    service: &Service,
    prefix: &str,
    reader: &FieldSchema,
    has_same_keys: bool,
    budget: &mut Budget,
) -> Result<Result<bool, &'static str>, StateError> {
    let (start, end) = build_field_range(service, prefix);
    let mut result = Ok(false);
    scan_records(context.tree, &start, &end, |key, value| {
        budget.take_fuel(STATE_ENTRY_FUEL + value.len() as u64 * DATA_BYTE_FUEL);
        if !has_same_keys {
            result = Err("the field is not empty");
        } else if reader.key_layout != LOG_KEY_LAYOUT || key.len() > start.len() {
            result = match values::check_value(&reader.nodes, value, budget) {
                Some(has_unknown_field) => result.map(|had_unknown_field| had_unknown_field | has_unknown_field),
                None if budget.0 == 0 => Err("the field is too large to examine each value"),
                None => Err("a stored value does not decode"),
            };
        }
        Ok(result.is_ok())
    })?;
    let may_write_later = result.is_ok() && context.state.invocations.get_suspended_bytes(service.id) > 0;
    Ok(if may_write_later { Err("a suspended invocation may still write such a value") } else { result })
}
