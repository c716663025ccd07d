//! Derives the types of the hidden data of a service after an upgrade: of its hidden storage fields, and of the members in slots.
//!
//! A module can move a slot between all positions of one type, also across an await. So each type of a module that stays live gets
//! the hidden members of all its positions, and passes them on to each of those.

use std::collections::{BTreeMap, BTreeSet};

use ssc_value::schema::{Mismatch, NodeIndex, StepBudget, TypeGraph, TypeHistory, Usage, compare_types};

use super::plan::Check;
use crate::lifecycle::schema::{ModuleSchema, format_field_name};

type Result<T> = std::result::Result<T, Mismatch>;

/// The type of each storage field in a [`TypeGraph`], by prefix.
type FieldTypes = BTreeMap<String, NodeIndex>;

/// The storage types of the new module and of those that stay live beside it, each with the members that its slots may hold.
pub struct HiddenTypes {
    graph: TypeGraph,
    new_fields: FieldTypes,
    /// The fields that the new module lacks.
    hidden_fields: FieldTypes,
    live_fields: Vec<FieldTypes>,
}

fn insert_fields(graph: &mut TypeGraph, module: &ModuleSchema, budget: &mut StepBudget) -> Result<FieldTypes> {
    let Some(schema) = &module.declared else { return Ok(FieldTypes::new()) };
    graph.insert_types(schema, schema.storage_fields.iter().map(|field| (field.prefix.clone(), field.node)), budget)
}

fn list_flows(writer: &FieldTypes, reader: &FieldTypes) -> Vec<(NodeIndex, NodeIndex)> {
    writer.iter().filter_map(|(prefix, written)| Some((*written, *reader.get(prefix)?))).collect()
}

impl HiddenTypes {
    /// `history` is that of the `deployed` module. A field for which `may_have_keys` is false passes nothing on.
    pub fn compute_types(
        (deployed, history): (&ModuleSchema, &TypeHistory),
        new: &ModuleSchema,
        live_modules: &[&ModuleSchema],
        may_have_keys: impl Fn(&str) -> bool,
        budget: &mut StepBudget,
    ) -> Result<Self> {
        let mut graph = TypeGraph::default();
        let mut stored_fields = insert_fields(&mut graph, deployed, budget)?;
        stored_fields.extend(graph.insert_history(history, budget)?);
        stored_fields.retain(|prefix, _| may_have_keys(prefix));
        let new_fields = insert_fields(&mut graph, new, budget)?;
        let live_fields = live_modules.iter().map(|module| insert_fields(&mut graph, module, budget));
        let live_fields = live_fields.collect::<Result<Vec<_>>>()?;
        let mut hidden_fields = FieldTypes::from_iter(
            live_fields.iter().flatten().chain(&stored_fields).map(|(prefix, node)| (prefix.clone(), *node)),
        );
        hidden_fields.retain(|prefix, _| !new_fields.contains_key(prefix) && may_have_keys(prefix));
        let next_fields = FieldTypes::from_iter(new_fields.clone().into_iter().chain(hidden_fields.clone()));
        let mut flows = BTreeSet::from_iter(list_flows(&stored_fields, &next_fields));
        for fields in &live_fields {
            flows.extend([list_flows(&stored_fields, fields), list_flows(&next_fields, fields)].concat());
            flows.extend(list_flows(fields, &next_fields));
        }
        graph.propagate_members(flows, budget)?;
        Ok(Self { graph, new_fields, hidden_fields, live_fields })
    }

    /// Describes a member in a slot of the new module or of the live module `index` that the other one may misread.
    pub fn find_conflict(&self, index: usize, budget: &mut StepBudget) -> Result<Option<String>> {
        for (prefix, live) in &self.live_fields[index] {
            // Two live modules can also meet in a hidden field.
            let Some(new) = self.new_fields.get(prefix).or(self.hidden_fields.get(prefix)) else { continue };
            let [live, new] = [*live, *new].map(|node| self.graph.get_type(node));
            for (writer, reader, check) in [(live, new, Check::SuspendedWriter), (new, live, Check::SuspendedReader)] {
                let mismatch = compare_types(Some(writer), reader, Usage::Storage, budget)?.mismatch;
                if let Some(mismatch) = mismatch.filter(|_| check.is_enabled()) {
                    return Ok(Some(format!("in the storage field `{}`, {mismatch}", format_field_name(prefix))));
                }
            }
        }
        Ok(None)
    }

    /// Returns the history of the new module.
    pub fn extract_history(&self, budget: &mut StepBudget) -> Result<TypeHistory> {
        let fields = self.new_fields.clone().into_iter().chain(self.hidden_fields.clone()).collect();
        self.graph.extract_history(fields, |prefix| self.new_fields.contains_key(prefix), budget)
    }
}
