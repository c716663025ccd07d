//! Finds the map keys and set elements that a new module reads as equal, through an alias or a conversion.
//!
//! **Invariant:** at each path of a value, the round trip of the new module has as many entries as that of the old one.

use std::collections::{BTreeMap, BTreeSet};

use ssc_types::Bytes;
use ssc_value::cbor::{self, hash_bytes, hash_integer};
use ssc_value::schema::{FieldSchema, Node, NodeIndex};

use super::Budget;
use super::compatibility::{count_parts, list_key_nodes};
use super::round_trips::{COMPARISON_FUEL, Item, NEW_MODULE, OLD_MODULE, RoundTripQuery, replace_part, split_item};
use super::values::MAX_DEPTH;
use crate::context::BlockContext;
use crate::management::CommandResult;

/// The collections of a value outside its opaque types. A *path* is a hash of the field names, tuple indices and collection
/// structures above an item. It omits variants, because a conversion may move a collection to another variant.
#[derive(Default)]
struct Collections<'a> {
    /// The total number of entries at each path.
    entry_counts: BTreeMap<u64, usize>,
    /// The texts and integers within map keys and set elements, by path.
    key_scalars: BTreeMap<u64, BTreeSet<&'a [u8]>>,
    /// The first of those for each node.
    first_key_scalars: BTreeMap<NodeIndex, &'a [u8]>,
}

/// The position of an item in its value.
#[derive(Clone, Copy, Default)]
struct Cursor {
    node_index: NodeIndex,
    path: u64,
    depth: u32,
    is_in_key: bool,
}

fn is_convertible(node: &Node) -> bool {
    matches!(node, Node::Text | Node::Char | Node::Bytes(_) | Node::Unsigned(_) | Node::Signed(_))
}

impl<'a> Collections<'a> {
    fn new(format: &FieldSchema, value: &'a [u8], budget: &mut Budget) -> Self {
        let mut collections = Self::default();
        collections.add_item(format, value, Cursor::default(), budget).map(|()| collections).unwrap_or_default()
    }

    /// It skips each part that lacks the structure of its node.
    fn add_item(&mut self, format: &FieldSchema, item: &'a [u8], cursor: Cursor, budget: &mut Budget) -> Option<()> {
        let Cursor { node_index, path, depth, is_in_key } = cursor;
        let node = &format.nodes[node_index];
        (depth < MAX_DEPTH && budget.take_steps(count_parts(node))).then_some(())?;
        if let Node::Option(content) = node {
            return self.add_item(format, item, Cursor { node_index: *content, depth: depth + 1, ..cursor }, budget);
        }
        let path = extend_path(format, node, path, budget)?;
        let enter_child = |node_index, step, is_key: bool| Cursor {
            node_index,
            path: hash_integer(path, step),
            depth: depth + 1,
            is_in_key: is_in_key || is_key,
        };
        match (node, split_item(item, budget)?) {
            (Node::List(element_node), Item::Array(elements)) => {
                *self.entry_counts.entry(path).or_default() += elements.len();
                budget.take_fuel(format.set_nodes.len() as u64);
                let cursor = enter_child(*element_node, 0, format.set_nodes.contains(&node_index));
                elements.into_iter().try_for_each(|element| self.add_item(format, element, cursor, budget))?;
            }
            (Node::Tuple(nodes), Item::Array(elements)) => {
                for ((node, element), index) in nodes.iter().zip(elements).zip(0..) {
                    self.add_item(format, element, enter_child(*node, index, false), budget)?;
                }
            }
            (Node::Map(key_node, value_node), Item::Map(entries)) => {
                // A struct with a flattened field has this format, and a module may skip a field of it.
                if !matches!([&format.nodes[*key_node], &format.nodes[*value_node]], [Node::Text, Node::Any]) {
                    *self.entry_counts.entry(path).or_default() += entries.len();
                }
                for (key, value) in entries {
                    self.add_item(format, key, enter_child(*key_node, 0, true), budget)?;
                    self.add_item(format, value, enter_child(*value_node, 1, false), budget)?;
                }
            }
            (Node::Struct(..) | Node::Enum(_), Item::Map(entries)) => {
                budget.take_steps(entries.len() * count_parts(node)).then_some(())?;
                for (key, value) in entries {
                    if let Some((child, step)) = find_named_child(node, key) {
                        self.add_item(format, value, enter_child(child, step, false), budget)?;
                    }
                }
            }
            _ if is_in_key && is_convertible(node) && item != cbor::NULL => {
                self.key_scalars.entry(path).or_default().insert(item);
                self.first_key_scalars.entry(node_index).or_insert(item);
            }
            _ => {}
        }
        Some(())
    }
}

/// Adds the structure of the entries of `node` to `path`, if it is a collection. Entry counts of different structures are not
/// comparable, as those of a flat and a nested map. Returns `None` if `budget` is used up.
fn extend_path<'a>(format: &'a FieldSchema, mut node: &'a Node, mut path: u64, budget: &mut Budget) -> Option<u64> {
    if !matches!(node, Node::List(_) | Node::Map(..)) {
        return Some(path);
    }
    let hash_name = |path, name: &str| hash_bytes(path, name.as_bytes());
    for _ in 0..MAX_DEPTH {
        (node, path) = match node {
            Node::Option(content) => (&format.nodes[*content], path),
            Node::List(element) => (&format.nodes[*element], hash_name(path, "list")),
            Node::Map(_, value) => (&format.nodes[*value], hash_name(path, "map")),
            _ => break,
        };
        budget.take_steps(count_parts(node)).then_some(())?;
    }
    Some(match node {
        Node::Struct(fields, _) => fields.iter().fold(path, |path, field| hash_name(path, &field.names[0])),
        Node::Enum(variants) => hash_integer(hash_name(path, "enum"), variants.len() as u64),
        Node::Tuple(elements) => hash_integer(hash_name(path, "tuple"), elements.len() as u64),
        _ => path,
    })
}

/// Returns the node of the field or variant with the encoded name `key`, and a path step that is equal for all its aliases.
fn find_named_child(node: &Node, key: &[u8]) -> Option<(NodeIndex, u64)> {
    let name: String = cbor::decode(key).ok()?;
    match node {
        Node::Struct(fields, _) => {
            let field = fields.iter().find(|field| field.names.contains(&name))?;
            Some((field.node, hash_bytes(0, field.names[0].as_bytes())))
        }
        Node::Enum(variants) => Some((variants.iter().find(|variant| variant.0 == name)?.1?, 0)),
        _ => None,
    }
}

/// Compares the collections of a value, of its old round trip and of its new one. A path that the last lacks is a field
/// that the new module does not write.
type Comparison = fn([&Collections; 3]) -> bool;

fn has_fewer_entries([stored, old, new]: [&Collections; 3]) -> bool {
    new.entry_counts.iter().any(|(path, count)| {
        stored.entry_counts.get(path) > Some(count) && old.entry_counts.get(path).is_none_or(|old| old > count)
    })
}

fn has_converted_key([stored, old, new]: [&Collections; 3]) -> bool {
    new.key_scalars.iter().any(|(path, scalars)| {
        let earlier_scalars = stored.key_scalars.get(path).zip(old.key_scalars.get(path));
        earlier_scalars.is_some_and(|(stored, old)| stored.intersection(old).any(|scalar| !scalars.contains(scalar)))
    })
}

/// Returns whether `compare` holds for one of `values`, each of which has its new format in `formats`.
fn compare_round_trips<'a>(
    context: &mut BlockContext,
    query: &RoundTripQuery,
    formats: impl Iterator<Item = &'a FieldSchema> + Clone,
    values: &[Bytes],
    compare: Comparison,
    result_without_old_round_trip: bool,
) -> CommandResult<bool> {
    let Some(new_values) = query.reencode_values(context, NEW_MODULE, values)? else { return Ok(false) };
    let compare_values = |context: &mut BlockContext, old_values: Option<&[Bytes]>| {
        let budget = &mut Budget(COMPARISON_FUEL);
        let mut changed =
            (0..values.len()).zip(formats.clone()).filter(|(index, _)| values[*index] != new_values[*index]);
        let has_difference = changed.any(|(index, format)| {
            let [stored, new] = [values, &new_values].map(|values| Collections::new(format, &values[index], budget));
            let old = old_values.map(|values| Collections::new(format, &values[index], budget));
            compare([&stored, old.as_ref().unwrap_or(&stored), &new])
        });
        context.charge_fuel(COMPARISON_FUEL - budget.0);
        has_difference
    };
    if !compare_values(context, None) {
        return Ok(false);
    }
    let old_values = query.reencode_values(context, OLD_MODULE, values)?;
    Ok(old_values.map_or(result_without_old_round_trip, |old_values| compare_values(context, Some(&old_values))))
}

pub fn has_map(format: &FieldSchema) -> bool {
    format.nodes.iter().any(|node| matches!(node, Node::Map(..)))
}

/// Returns whether the new module, which has `formats`, drops an entry of one of `values` that the old module keeps.
pub fn has_dropped_entries<'a>(
    context: &mut BlockContext,
    query: &RoundTripQuery,
    formats: impl Iterator<Item = &'a FieldSchema> + Clone,
    values: &[Bytes],
) -> CommandResult<bool> {
    compare_round_trips(context, query, formats, values, has_fewer_entries, true)
}

/// Returns `item` with the entries of each map in reverse order. Keys keep their encoding.
pub(super) fn reverse_entries(item: &[u8], depth: u32, budget: &mut Budget) -> Option<Vec<u8>> {
    (depth < MAX_DEPTH).then_some(())?;
    let (first_child, entries) = match split_item(item, budget)? {
        Item::Array(elements) => {
            (elements.first().copied(), Vec::from_iter(elements.into_iter().map(|element| (&[][..], element))))
        }
        Item::Map(entries) => (entries.first().map(|entry| entry.0), entries.into_iter().rev().collect()),
        Item::Scalar => (None, Vec::new()),
    };
    let mut output = item[..first_child.map_or(0, |child| child.as_ptr().addr() - item.as_ptr().addr())].to_vec();
    for (key, value) in entries {
        output.extend_from_slice(key);
        output.append(&mut reverse_entries(value, depth + 1, budget)?);
    }
    output.extend_from_slice(&item[output.len()..]);
    Some(output)
}

/// The search for a new conversion of keys, in a storage field with too many values to decode each. It examines one
/// instance of each text and integer of the key types.
pub(super) struct ConversionSearch<'a> {
    format: &'a FieldSchema,
    pending_nodes: BTreeSet<NodeIndex>,
}

impl<'a> ConversionSearch<'a> {
    pub fn new(format: &'a FieldSchema) -> Self {
        let mut pending_nodes = list_key_nodes(format);
        pending_nodes.retain(|index| is_convertible(&format.nodes[*index]));
        Self { format, pending_nodes }
    }

    pub fn is_complete(&self) -> bool {
        self.pending_nodes.is_empty()
    }

    /// Returns the first instance in `value` of each node that no earlier value has contained.
    pub fn take_instances<'v>(&mut self, value: &'v [u8], budget: &mut Budget) -> Vec<&'v [u8]> {
        let scalars = Collections::new(self.format, value, budget).first_key_scalars;
        scalars.into_iter().filter(|(index, _)| self.pending_nodes.remove(index)).map(|(_, scalar)| scalar).collect()
    }

    /// Returns whether the new module changes a key of one of `values` that the old module keeps.
    pub fn has_conversion(
        &self,
        context: &mut BlockContext,
        query: &RoundTripQuery,
        values: &[Bytes],
    ) -> CommandResult<bool> {
        compare_round_trips(context, query, std::iter::repeat(self.format), values, has_converted_key, false)
    }
}

/// Iterates over copies of `value` in which its part `scalar` has another case, surrounding spaces or another lowest bit.
pub(super) fn iter_key_probes(value: &[u8], scalar: &[u8]) -> impl Iterator<Item = Bytes> {
    let replacements = match cbor::decode::<String>(scalar) {
        Ok(text) => [text.to_ascii_lowercase(), text.to_ascii_uppercase(), format!(" {text} "), format!("aA-.{text}")]
            .map(|text| cbor::encode(&text))
            .into(),
        Err(_) => Vec::from_iter(cbor::decode::<i128>(scalar).map(|number| cbor::encode(&(number ^ 1)))),
    };
    replacements.into_iter().map(move |item| replace_part(value, scalar, &item))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn fields_of_a_flattened_struct_are_not_counted_as_entries() {
        let values = [json!({"amount": 1, "tip": 0}), json!({"amount": 1})].map(|value| cbor::encode(&value));
        for (value_node, expected) in [(Node::Any, false), (Node::Unsigned(64), true)] {
            let format = FieldSchema { nodes: vec![Node::Map(1, 2), Node::Text, value_node], ..FieldSchema::default() };
            let [stored, new] =
                values.each_ref().map(|value| Collections::new(&format, value, &mut Budget(COMPARISON_FUEL)));
            assert_eq!(has_fewer_entries([&stored, &stored, &new]), expected);
        }
    }

    #[test]
    fn collections_of_two_variants_are_compared_only_if_their_entries_have_one_structure() {
        let variants = [("Flat", 1), ("Lowercase", 2), ("Nested", 3)].map(|(name, index)| (name.into(), Some(index)));
        let maps = [Node::Map(4, 5), Node::Map(4, 5), Node::Map(4, 1)];
        let nodes = [&[Node::Enum(variants.into())], &maps[..], &[Node::Text, Node::Unsigned(64)]].concat();
        let format = FieldSchema { nodes, ..FieldSchema::default() };
        let drops_entries = |stored: Value, new: Value| {
            let values = [stored, new].map(|value| cbor::encode(&value));
            let [stored, new] =
                values.each_ref().map(|value| Collections::new(&format, value, &mut Budget(COMPARISON_FUEL)));
            has_fewer_entries([&stored, &stored, &new])
        };
        let balances = json!({"ann": 1, "Ann": 2});
        assert!(!drops_entries(json!({"Flat": balances}), json!({"Nested": {"USD": balances}})));
        assert!(drops_entries(json!({"Flat": balances}), json!({"Lowercase": {"ann": 2}})));
        assert!(drops_entries(json!({"Nested": {"USD": balances}}), json!({"Nested": {"USD": {"ann": 2}}})));
    }
}
