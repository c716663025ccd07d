//! What the group records about the types of a module and about the stored data of a service.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use ssc_runtime::{End, Entry, MethodKind};
use ssc_types::{
    Bytes, Caller, Digest, FieldFormat, RejectionReason, ServiceName, StateError, StateRead, StateWrite, Timestamp,
    codec,
};
use ssc_value::cbor;
use ssc_value::schema::{KeyLayout, SCHEMA_METHOD, Schema, Type, TypeHistory};

use super::inferred_interface::store_inferred_interface;
use super::{CommandError, CommandResult, build_command_error};
use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::calls::invocation::Slots;
use crate::guest::host::TransactionState;
use crate::resources::cost::SCHEMA_STEP_FUEL;
use crate::state::keys::{Table, build_record_error, decode_record, read_record};
use crate::state::services::Service;

/// The maximum size of the formats of a module, and of those of a service.
const MAX_FORMAT_BYTES: usize = 128 << 10;
const MAX_NAME_BYTES: usize = 256;
const MAX_PRINTED_KEY_BYTES: usize = 64;
const MAX_HIDDEN_NAME_COUNT: usize = 128;

/// The key layouts of storage fields, by their prefix.
pub type KeyLayouts = BTreeMap<String, KeyLayout>;

/// What the schema query of a module returned. It is empty for a module without that query.
#[derive(Clone, Debug, Default)]
pub struct ModuleSchema {
    pub service_type: String,
    pub key_layouts: KeyLayouts,
    /// `None` for an *undeclared* module.
    pub declared: Option<Schema>,
    /// The [signatures](super::inferred_interface) of an undeclared module, once an upgrade has needed them.
    pub inferred: Option<Schema>,
}

/// The members without a recorded type that the slots of a service may hold, in its storage or in a suspended invocation. They
/// come from a value that was no struct or enum, or protocol version 4 has recorded them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenMembers {
    /// The digest of the type of each name, or `None` if that type is unknown or not unique.
    pub types: BTreeMap<String, Option<Digest>>,
    /// Whether `types` lacks names.
    pub is_incomplete: bool,
}

/// What is known about the stored data of a service beyond the schema of its module. Exports and moves carry it.
#[derive(Clone, Debug, Default)]
pub struct StorageFormats {
    /// It includes each removed field that may have keys.
    pub key_layouts: KeyLayouts,
    pub hidden_members: HiddenMembers,
    /// The type of each hidden field, and of each field whose slots may hold a member, by prefix.
    pub stored_types: TypeHistory,
    pub interface: InterfaceHistory,
}

/// What the earlier modules of a service have accepted and emitted beyond the deployed one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InterfaceHistory {
    /// The parameters of each removed method, and of each method with a withdrawn member.
    pub parameters: TypeHistory,
    /// The types of retained events, by name.
    pub events: TypeHistory,
    /// The timer time of an upgrade at which requests were queued, and the methods that it has reinterpreted.
    pub last_reinterpretation: Option<(Timestamp, BTreeSet<String>)>,
    /// An export has none.
    pub withdrawn_modules: Vec<WithdrawnModule>,
    /// In an export, the methods of the timers that its import marks as unchecked, each with the hash of the timer, or `None` for any.
    /// In a service, it is only nonempty if a timer may have that mark.
    pub unchecked_methods: BTreeSet<(String, Option<u64>)>,
}

/// A [withdrawn module](super::withdrawn_modules), to which its service holds a reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawnModule {
    /// It has a fixed size, so that the formats also fit after a move.
    #[serde(with = "postcard::fixint::le")]
    pub module_id: u64,
    /// The methods whose arguments the deployed module may not read whole, or whose replies from it this module may misread.
    pub methods: BTreeSet<String>,
}

/// The [`FieldFormat`] with the empty prefix. Protocol version 4 reads only `types` and `is_incomplete`.
#[derive(Default, Serialize, Deserialize)]
struct EncodedHistory {
    types: BTreeMap<String, Option<Digest>>,
    /// It is also set if `stored_types` has a hidden member, so that protocol version 4 scans for that.
    is_incomplete: bool,
    /// [`HiddenMembers::is_incomplete`] and [`StorageFormats::stored_types`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stored_types: Option<Bytes>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    interface: Option<Bytes>,
}

/// A [`KeyLayout`] within a [`FieldFormat`], and within the schema of an undeclared module.
#[derive(Serialize, Deserialize)]
struct EncodedKeyLayout {
    key_layout: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    key_names: Vec<(String, usize)>,
}

#[derive(Deserialize)]
struct UndeclaredSchema {
    service_type: String,
    fields: Vec<(String, EncodedKeyLayout)>,
}

impl From<EncodedKeyLayout> for KeyLayout {
    fn from(encoded: EncodedKeyLayout) -> Self {
        Self { parts: encoded.key_layout, names: encoded.key_names }
    }
}

impl From<Schema> for ModuleSchema {
    fn from(mut schema: Schema) -> Self {
        schema.storage_fields.sort_by(|left, right| left.prefix.cmp(&right.prefix));
        let key_layouts = schema.storage_fields.iter().map(|field| (field.prefix.clone(), field.key_layout.clone()));
        Self {
            service_type: schema.service_type.clone(),
            key_layouts: key_layouts.collect(),
            declared: Some(schema),
            inferred: None,
        }
    }
}

impl ModuleSchema {
    /// Returns the schema that has the signatures of its methods.
    pub fn get_interface(&self) -> Option<&Schema> {
        self.declared.as_ref().or(self.inferred.as_ref())
    }

    /// Returns the declared type of the values of the field `prefix`.
    pub fn find_value_type(&self, prefix: &str) -> Option<Type<'_>> {
        let schema = self.declared.as_ref()?;
        let index = schema.storage_fields.binary_search_by_key(&prefix, |field| &field.prefix).ok()?;
        Some(schema.get_type(schema.storage_fields[index].node))
    }

    /// Decodes a record of [`Table::ModuleSchema`]: the service type and the formats, followed by a declared schema.
    fn decode(record: &[u8]) -> Result<Self, String> {
        let ((service_type, formats), declared): ((String, Vec<FieldFormat>), _) =
            postcard::take_from_bytes(record).map_err(|error| error.to_string())?;
        if !declared.is_empty() {
            return Schema::decode(declared).map(Self::from).map_err(|error| error.to_string());
        }
        Ok(Self { service_type, key_layouts: StorageFormats::decode(&formats)?.key_layouts, ..Self::default() })
    }
}

impl HiddenMembers {
    pub fn is_empty(&self) -> bool {
        self.types.is_empty() && !self.is_incomplete
    }

    pub fn insert_member(&mut self, name: &str) {
        if self.types.contains_key(name) || (self.types.len() < MAX_HIDDEN_NAME_COUNT && name.len() <= MAX_NAME_BYTES) {
            self.types.insert(name.into(), None);
        } else {
            self.is_incomplete = true;
        }
    }
}

impl EncodedHistory {
    fn decode(FieldFormat { prefix, schema }: &FieldFormat) -> Option<Self> {
        prefix.is_empty().then(|| cbor::decode(schema).ok())?
    }
}

fn decode_history<T: serde::de::DeserializeOwned>(bytes: Option<Bytes>) -> Result<Option<T>, String> {
    bytes.map(|bytes| codec::decode(&bytes)).transpose().map_err(|_| "a recorded type is malformed".into())
}

impl InterfaceHistory {
    /// Like [`StorageFormats::decode`], for only this part.
    pub fn decode(formats: &[FieldFormat]) -> Result<Self, String> {
        let encoded = formats.iter().rev().find_map(EncodedHistory::decode).unwrap_or_default();
        decode_history(encoded.interface).map(Option::unwrap_or_default)
    }

    /// Decodes the `formats` of `service`. Protocol version 4 imports this part unchecked, and acquires no module for it.
    pub fn decode_stored(formats: &[FieldFormat], service: &Service) -> Self {
        let mut history = Self::decode(formats).unwrap_or_default();
        history.withdrawn_modules.retain(|_| service.checks_arguments);
        history
    }

    /// Returns whether a task can be rejected, or run on another module, because of it.
    pub fn restricts_arguments(&self) -> bool {
        self.parameters.has_hidden_members()
            || self.last_reinterpretation.is_some()
            || !self.withdrawn_modules.is_empty()
            || !self.unchecked_methods.is_empty()
    }
}

impl StorageFormats {
    pub fn decode(formats: &[FieldFormat]) -> Result<Self, String> {
        let formats = formats.strip_suffix(&[FieldFormat::ARGUMENT_CHECK_MARKER]).unwrap_or(formats);
        check_size(formats)?;
        let (mut decoded, describe_error) = (Self::default(), |_| "a storage format is malformed");
        decoded.interface = InterfaceHistory::decode(formats)?;
        for format @ FieldFormat { prefix, schema } in formats {
            if prefix.len() > MAX_NAME_BYTES {
                return Err(format!("the prefix of a storage field exceeds {MAX_NAME_BYTES} bytes"));
            } else if let Some(EncodedHistory { types, is_incomplete, stored_types, .. }) =
                EncodedHistory::decode(format)
            {
                let (is_incomplete, stored_types) =
                    decode_history(stored_types)?.unwrap_or((is_incomplete, TypeHistory::default()));
                (decoded.hidden_members, decoded.stored_types) = (HiddenMembers { types, is_incomplete }, stored_types);
            } else {
                let layout = cbor::decode::<EncodedKeyLayout>(schema).map_err(describe_error)?;
                decoded.key_layouts.insert(prefix.clone(), layout.into());
            }
        }
        Ok(decoded)
    }

    pub fn encode(self) -> Result<Vec<FieldFormat>, String> {
        let encode_layout = |(prefix, KeyLayout { parts, names })| FieldFormat {
            prefix,
            schema: cbor::encode(&EncodedKeyLayout { key_layout: parts, key_names: names }).into(),
        };
        let mut formats = Vec::from_iter(self.key_layouts.into_iter().map(encode_layout));
        let (HiddenMembers { types, is_incomplete }, stored_types) = (self.hidden_members, self.stored_types);
        let history = EncodedHistory {
            types,
            is_incomplete: is_incomplete || stored_types.has_hidden_members(),
            stored_types: (!stored_types.is_empty()).then(|| codec::encode(&(is_incomplete, &stored_types))),
            interface: (self.interface != InterfaceHistory::default()).then(|| codec::encode(&self.interface)),
        };
        if !history.types.is_empty() || is_incomplete || history.stored_types.is_some() || history.interface.is_some() {
            formats.push(FieldFormat { prefix: String::new(), schema: cbor::encode(&history).into() });
        }
        check_size(&formats).map(|()| formats)
    }
}

impl From<KeyLayouts> for StorageFormats {
    fn from(key_layouts: KeyLayouts) -> Self {
        Self { key_layouts, ..Self::default() }
    }
}

/// Returns whether a field of `layouts` has some keys of the field `prefix`, but encodes them differently than `layout`.
pub fn has_other_keys(layouts: &KeyLayouts, prefix: &str, layout: &KeyLayout) -> bool {
    let contains_names = |left: &KeyLayout, right: &KeyLayout| {
        BTreeSet::from_iter(&left.names).is_superset(&right.names.iter().collect())
    };
    let previous = layouts.range::<str, _>((Bound::Unbounded, Bound::Excluded(prefix))).next_back();
    let next = layouts.range::<str, _>((Bound::Excluded(prefix), Bound::Unbounded)).next();
    previous.is_some_and(|(other, _)| prefix.starts_with(other))
        || next.is_some_and(|(other, _)| other.starts_with(prefix))
        || layouts.get(prefix).is_some_and(|other| {
            other.parts != layout.parts || !(contains_names(other, layout) || contains_names(layout, other))
        })
}

/// Returns the name of the storage field `prefix`, as the source and `--unchecked-field` write it.
pub fn format_field_name(prefix: &str) -> String {
    prefix.trim_end_matches('\0').escape_debug().to_string()
}

/// Returns the start of `key` in hexadecimal, followed by its printable ASCII characters if a part of it is text.
pub fn format_key(key: &[u8], layout: &KeyLayout) -> String {
    let key = &key[..key.len().min(MAX_PRINTED_KEY_BYTES)];
    let text = String::from_iter(key.iter().map(|&byte| if matches!(byte, b' '..=b'~') { byte.into() } else { '.' }));
    match layout.parts.split(',').any(|part| part == "String") {
        true => format!("0x{} ({text})", hex::encode(key)),
        false => format!("0x{}", hex::encode(key)),
    }
}

fn check_size(formats: &[FieldFormat]) -> Result<(), String> {
    match codec::compute_encoded_size(formats) {
        0..=MAX_FORMAT_BYTES => Ok(()),
        bytes => Err(format!("the storage formats have {bytes} bytes; the maximum is {MAX_FORMAT_BYTES}")),
    }
}

/// Runs a `query` about the types of a module, unless the module lacks it. Returns its end and its fuel.
/// No authorization hook runs.
pub(super) fn run_schema_query(
    context: &mut BlockContext,
    (name, module_id): (&ServiceName, u64),
    (query, argument): (&str, &[u8]),
    fuel_limit: u64,
) -> Result<Option<(End, u64)>, ExecutionError> {
    context.charge_module_load(module_id)?;
    let method = context.modules.load_module(context.tree, module_id)?.1.find_method(query);
    let Some(method) = method.filter(|method| method.kind == MethodKind::Query) else { return Ok(None) };
    // No service has the ID 0, so the query sees no storage.
    let (caller, service) = (Caller::Service(name.clone()), Service { module_id, ..Service::default() });
    let mut slots = Slots::default();
    let mut transaction = TransactionState::new(name, service, &caller, argument, &mut slots);
    let result = context.run_guest(module_id, Entry::Method(method), fuel_limit, &mut transaction)?;
    context.charge_run((name, service.id), result.cost, 0);
    Ok(Some((result.end, result.cost.fuel)))
}

fn reject_schema(cause: String) -> CommandError {
    build_command_error(
        RejectionReason::InvalidModule,
        format!("the query {SCHEMA_METHOD} of the module failed: {cause}"),
    )
}

/// Returns the record for the `reply` of the schema query.
fn build_schema_record(reply: Option<Bytes>) -> Result<Bytes, String> {
    let (service_type, key_layouts, declared) = match reply {
        None => Default::default(),
        Some(reply) if Schema::is_declared(&reply) => {
            let schema = ModuleSchema::from(Schema::decode(&reply).map_err(|error| error.to_string())?);
            (schema.service_type, schema.key_layouts, reply)
        }
        Some(reply) => {
            let schema = cbor::decode::<UndeclaredSchema>(&reply).ok();
            let schema = schema.filter(|schema| schema.service_type.len() <= MAX_NAME_BYTES);
            let UndeclaredSchema { service_type, fields } = schema.ok_or("its reply is not a schema")?;
            (service_type, fields.into_iter().map(|(prefix, layout)| (prefix, layout.into())).collect(), Bytes::new())
        }
    };
    let formats = StorageFormats::from(key_layouts).encode()?;
    StorageFormats::decode(&formats)?;
    Ok([codec::encode(&(service_type, formats)), declared].concat().into())
}

/// Returns the schema of a module that has been deployed, and the fuel of decoding it.
pub(super) fn read_schema(state: &impl StateRead, module_id: u64) -> Result<(ModuleSchema, u64), StateError> {
    let key = Table::ModuleSchema.build_key(&[module_id]);
    let Some(record) = state.get(&key)? else { return Ok(Default::default()) };
    let mut schema = ModuleSchema::decode(&record).map_err(|cause| build_record_error(&key, cause))?;
    let (key, mut bytes) = (Table::InferredInterface.build_key(&[module_id]), record.len());
    if schema.declared.is_none()
        && let Some(record) = state.get(&key)?
    {
        let (methods, nodes) = decode_record(&key, &record)?;
        (schema.inferred, bytes) = (Some(Schema { methods, nodes, ..Schema::default() }), bytes + record.len());
    }
    Ok((schema, bytes as u64 * SCHEMA_STEP_FUEL))
}

/// Like [`load_schema`], for a module that `new` replaces. If that is a port, the result has its inferred signatures.
pub(super) fn load_replaced_schema(
    context: &mut BlockContext,
    name: &ServiceName,
    module_id: u64,
    new: &ModuleSchema,
) -> CommandResult<ModuleSchema> {
    let schema = load_schema(context, module_id)?;
    if schema.get_interface().is_some() || new.declared.is_none() {
        return Ok(schema);
    }
    store_inferred_interface(context, name, module_id)?;
    context.state.types.remove_module(module_id);
    load_schema(context, module_id)
}

/// Returns the [`ModuleSchema::service_type`] of a module that has been deployed.
pub(super) fn read_service_type(state: &impl StateRead, module_id: u64) -> Result<String, StateError> {
    let key = Table::ModuleSchema.build_key(&[module_id]);
    let Some(record) = state.get(&key)? else { return Ok(String::new()) };
    Ok(postcard::take_from_bytes(&record).map_err(|error| build_record_error(&key, error))?.0)
}

/// Returns the schema of a module. Its first deployment in the group runs the query, and stores its result or its failure.
pub(super) fn load_schema(context: &mut BlockContext, module_id: u64) -> CommandResult<ModuleSchema> {
    let key = Table::ModuleSchema.build_key(&[module_id]);
    if context.tree.get(&key)?.is_none() {
        let failure_key = Table::SchemaFailure.build_key(&[module_id]);
        if let Some(cause) = read_record(context.tree, &failure_key)? {
            return Err(reject_schema(cause));
        }
        context.charge_module_load(module_id)?;
        let result = context.modules.take_schema(context.tree, module_id, context.output.is_reuse_checked)?;
        context.charge_fuel(result.fuel);
        let record = result.reply.and_then(build_schema_record);
        let record = record.inspect_err(|cause| context.tree.put_record(&failure_key, cause, true));
        context.tree.put_new(&key, record.map_err(reject_schema)?);
    }
    let (schema, fuel) = read_schema(context.tree, module_id)?;
    context.charge_fuel(fuel);
    Ok(schema)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_that_version_4_has_imported_has_no_module_and_no_error() {
        let mut formats = StorageFormats::default();
        formats.interface.withdrawn_modules.push(WithdrawnModule { module_id: 7, methods: BTreeSet::new() });
        for checks_arguments in [false, true] {
            let service = Service { checks_arguments, ..Service::default() };
            let history = InterfaceHistory::decode_stored(&formats.clone().encode().unwrap(), &service);
            assert_eq!(history.withdrawn_modules.len(), usize::from(checks_arguments));
        }
        let history = EncodedHistory { interface: Some(Bytes::from_static(b"\xff")), ..EncodedHistory::default() };
        let malformed = [FieldFormat { prefix: String::new(), schema: cbor::encode(&history).into() }];
        assert!(InterfaceHistory::decode(&malformed).is_err());
        assert_eq!(InterfaceHistory::decode_stored(&malformed, &Service::default()), InterfaceHistory::default());
    }
}
