//! The properties of a decoded schema on which the checks rely to terminate and to be right.

use std::collections::BTreeSet;

use super::history::list_successors;
use super::mismatch::{StepBudget, format_name};
use super::value_check::canonicalize_value;
use super::{Node, Schema, SchemaError};

/// The maximum number of options and newtypes that directly contain each other. It excludes a cycle of them.
const MAX_WRAPPER_COUNT: usize = 16;
/// Bounds the validation of all defaults to a few milliseconds.
const MAX_DEFAULT_STEP_COUNT: u64 = 1 << 18;

impl Schema {
    pub(super) fn validate_types(&self) -> Result<(), SchemaError> {
        self.validate_wrappers()?;
        self.validate_key_types()?;
        self.validate_defaults()?;
        let prefixes = self.storage_fields.iter().map(|field| field.prefix.as_str());
        let mut prefixes = Vec::from_iter(prefixes);
        prefixes.sort_unstable();
        match prefixes.windows(2).find(|pair| pair[0].is_empty() || pair[1].starts_with(pair[0])) {
            Some(pair) => Err(SchemaError(format!("two storage fields have the prefix `{}`", format_name(pair[0])))),
            None if prefixes == [""] => Err(SchemaError("a storage field has an empty prefix".into())),
            None => Ok(()),
        }
    }

    /// Checks what a comparison needs of nodes that [`Self::decode`] has not built.
    pub fn validate_nodes(&self) -> Result<(), SchemaError> {
        let has_valid_size = |node: &Node| match node {
            Node::Unsigned(bits) | Node::Signed(bits) | Node::Float(bits) => *bits >= 8 && bits.is_power_of_two(),
            _ => true,
        };
        let mut successors = (0..self.nodes.len()).flat_map(|index| list_successors(self, index));
        if successors.any(|index| index >= self.nodes.len()) || !self.nodes.iter().all(has_valid_size) {
            return Err(SchemaError("a type is malformed".into()));
        }
        self.validate_wrappers()
    }

    fn validate_wrappers(&self) -> Result<(), SchemaError> {
        let find_content = |index: &usize| match self.nodes[*index] {
            Node::Option(content) | Node::Newtype(_, content) => Some(content),
            _ => None,
        };
        let is_too_deep = |index| std::iter::successors(Some(index), find_content).nth(MAX_WRAPPER_COUNT + 1).is_some();
        if (0..self.nodes.len()).any(is_too_deep) {
            return Err(SchemaError(format!("more than {MAX_WRAPPER_COUNT} options and newtypes contain each other")));
        }
        Ok(())
    }

    fn validate_key_types(&self) -> Result<(), SchemaError> {
        let find_key = |node: &Node| if let Node::Set(key) | Node::Map(key, _) = node { Some(*key) } else { None };
        let (mut pending, mut visited) = (Vec::from_iter(self.nodes.iter().filter_map(find_key)), BTreeSet::new());
        while let Some(index) = pending.pop() {
            let node = &self.nodes[index];
            if node.is_open() || matches!(node, Node::Float(_) | Node::Dynamic) {
                return Err(SchemaError("a set element or a map key contains a float, Dynamic or an open type".into()));
            }
            if visited.insert(index) {
                pending.extend(node.list_children());
            }
        }
        Ok(())
    }

    fn validate_defaults(&self) -> Result<(), SchemaError> {
        let structs = self.nodes.iter().filter_map(|node| match node {
            Node::Struct(definition) => Some(&definition.fields),
            _ => None,
        });
        let budget = &mut StepBudget::with_limit(MAX_DEFAULT_STEP_COUNT);
        for field in structs.chain(self.methods.iter().map(|method| &method.parameters)).flatten() {
            let Some(default) = &field.default else { continue };
            let name = format_name(&field.name);
            if self.is_nullable(field.node) {
                return Err(SchemaError(format!("the nullable field `{name}` has a default other than null")));
            }
            canonicalize_value(self.get_type(field.node), default, budget)
                .map_err(|mismatch| SchemaError(format!("the default of the field `{name}` is invalid: {mismatch}")))?;
        }
        Ok(())
    }
}
