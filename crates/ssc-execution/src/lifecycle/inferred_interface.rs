//! Infers the signatures of an undeclared module, so that its port gets the checks of the interface.
//!
//! Its section `ssc_interface` has the names of the parameters, and the source text of all types. The query [`PARAMETERS_METHOD`]
//! of the SDK of version 3 has what each parameter decodes, which takes precedence. What neither shows is `Dynamic`.

mod described_types;
mod traced_types;

use std::collections::BTreeMap;

use serde::Deserialize;
use ssc_runtime::End;
use ssc_types::{ServiceName, StateRead, StateWrite, codec};
use ssc_value::cbor;
use ssc_value::schema::{Field, MAX_SCHEMA_BYTES, Method, MethodKind, Node, NodeIndex, Schema};

use self::described_types::{DescribedTypes, TypeIds};
use self::traced_types::TracedParameters;
use super::CommandResult;
use super::deployment_checks::read_module_code;
use super::schema::run_schema_query;
use crate::block::context::BlockContext;
use crate::guest::schema_query::SCHEMA_QUERY_FUEL;
use crate::resources::cost::SCHEMA_STEP_FUEL;
use crate::state::keys::Table;

/// The query that takes the name of a method, and returns its [`TracedParameters`].
const PARAMETERS_METHOD: &str = "__parameters";
/// Further types are `Dynamic`.
const MAX_NODE_COUNT: usize = 1 << 16;
/// The node of each unknown type.
const DYNAMIC_NODE: NodeIndex = 0;

/// The section `ssc_interface`.
#[derive(Deserialize)]
struct InterfaceSection {
    methods: Vec<MethodDescription>,
    type_ids: Option<TypeIds>,
}

#[derive(Deserialize)]
struct MethodDescription {
    name: String,
    kind: String,
    is_async: bool,
    parameters: Vec<FieldDescription>,
    reply: String,
}

#[derive(Deserialize)]
struct FieldDescription {
    name: String,
    #[serde(rename = "type")]
    type_text: String,
}

/// Stores the interface of the undeclared module `module_id`, unless it is stored. A module without `ssc_interface` has none.
pub(super) fn store_inferred_interface(
    context: &mut BlockContext,
    name: &ServiceName,
    module_id: u64,
) -> CommandResult<()> {
    let key = Table::InferredInterface.build_key(&[module_id]);
    if context.tree.get(&key)?.is_some() {
        return Ok(());
    }
    let wasm = read_module_code(context, module_id)?;
    let [section, definitions] =
        ["ssc_interface", "ssc_types"].map(|name| ssc_runtime::find_custom_section(&wasm, name).unwrap_or_default());
    context.charge_fuel((section.len() + definitions.len()) as u64 * SCHEMA_STEP_FUEL);
    let Ok(section) = serde_json::from_slice::<InterfaceSection>(section) else { return Ok(()) };
    let exported_names = Vec::from_iter(ssc_runtime::iter_method_names(&wasm));
    let descriptions = BTreeMap::from_iter(section.methods.iter().map(|method| (method.name.as_str(), method)));
    let (mut types, mut methods) = (DescribedTypes::new(definitions), Vec::new());
    let mut remaining_fuel = SCHEMA_QUERY_FUEL;
    for description in exported_names.iter().filter_map(|name| descriptions.get(name.as_str())) {
        let query = (PARAMETERS_METHOD, &*cbor::encode(&(&description.name,)));
        let start_fuel = context.output.statistics.fuel_used;
        let end = (remaining_fuel > 0).then(|| run_schema_query(context, (name, module_id), query, remaining_fuel));
        let traced = match end.transpose()?.flatten() {
            Some((End::Replied { value, .. }, ..)) if value.len() <= MAX_SCHEMA_BYTES => {
                context.charge_fuel(value.len() as u64 * SCHEMA_STEP_FUEL);
                cbor::decode::<TracedParameters>(&value).unwrap_or_default()
            }
            _ => TracedParameters::default(),
        };
        remaining_fuel = remaining_fuel.saturating_sub(context.output.statistics.fuel_used - start_fuel);
        let mut traced_types = traced.fields.into_iter().map(|(_, traced)| traced);
        let parameters = Vec::from_iter(description.parameters.iter().map(|FieldDescription { name, type_text }| {
            let described = types.insert_type(type_text, section.type_ids.as_ref(), false);
            let node = traced_types.next().map_or(described, |traced| traced.insert_type(&mut types.nodes, described));
            Field { name: name.clone(), node, default: None }
        }));
        methods.push(Method {
            name: description.name.clone(),
            kind: if description.kind == "query" { MethodKind::Query } else { MethodKind::Update },
            is_async: description.is_async,
            parameters,
            reply: types.insert_type(&description.reply, section.type_ids.as_ref(), true),
        });
    }
    let mut schema = Schema { methods, nodes: types.nodes, ..Schema::default() };
    if schema.validate_nodes().is_err() {
        schema.nodes.fill(Node::Dynamic);
    }
    let record = codec::encode(&(schema.methods, schema.nodes));
    context.charge_fuel(record.len() as u64 * SCHEMA_STEP_FUEL);
    context.tree.put_new(&key, record);
    Ok(())
}
