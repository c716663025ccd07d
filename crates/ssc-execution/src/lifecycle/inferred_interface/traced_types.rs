//! The types that the SDK of version 3 has traced from the `Deserialize` implementations of parameters.

use std::collections::BTreeSet;

use serde::Deserialize;
use ssc_value::schema::{Enum, Field, Node, NodeIndex, Struct, StructLayout, Variant};

use super::{DYNAMIC_NODE, MAX_NODE_COUNT};

#[derive(Default, Deserialize)]
pub struct TracedParameters {
    pub fields: Vec<(String, TracedType)>,
}

#[derive(Deserialize)]
pub struct TracedType {
    /// The type, followed by those to which it refers.
    nodes: Vec<TracedNode>,
    /// The lists that are sets.
    #[serde(default)]
    set_nodes: BTreeSet<NodeIndex>,
}

#[derive(Deserialize)]
enum TracedNode {
    Any,
    Unit,
    Bool,
    Unsigned(u8),
    Signed(u8),
    Float(u8),
    Char,
    Text,
    /// 0 stands for any length.
    Bytes(usize),
    Option(NodeIndex),
    List(NodeIndex),
    Tuple(Vec<NodeIndex>),
    Map(NodeIndex, NodeIndex),
    Struct(Vec<TracedField>, serde::de::IgnoredAny),
    Enum(Vec<(String, Option<NodeIndex>)>),
}

#[derive(Deserialize)]
struct TracedField {
    /// Its name and its aliases, each of which a caller may send.
    names: Vec<String>,
    node: NodeIndex,
}

impl TracedType {
    /// Appends this type to `nodes`, and returns its index. `described` is the same type according to its source text.
    pub fn insert_type(self, nodes: &mut Vec<Node>, described: NodeIndex) -> NodeIndex {
        let (offset, count) = (nodes.len(), self.nodes.len());
        if count == 0 || offset + count > MAX_NODE_COUNT {
            return DYNAMIC_NODE;
        }
        let shift = |index: NodeIndex| if index < count { offset + index } else { DYNAMIC_NODE };
        nodes.extend(self.nodes.into_iter().enumerate().map(|(index, node)| match node {
            TracedNode::Any => Node::Dynamic,
            TracedNode::Unit => Node::Unit,
            TracedNode::Bool => Node::Bool,
            TracedNode::Unsigned(bits) => Node::Unsigned(bits),
            TracedNode::Signed(bits) => Node::Signed(bits),
            TracedNode::Float(bits) => Node::Float(bits),
            TracedNode::Char => Node::Char,
            TracedNode::Text => Node::Text,
            TracedNode::Bytes(length) => Node::Bytes(Some(length).filter(|length| *length > 0)),
            TracedNode::Option(content) => Node::Option(shift(content)),
            TracedNode::List(element) if self.set_nodes.contains(&index) => Node::Set(shift(element)),
            TracedNode::List(element) => Node::List(shift(element)),
            TracedNode::Tuple(elements) => Node::Tuple(elements.into_iter().map(shift).collect()),
            TracedNode::Map(key, value) => Node::Map(shift(key), shift(value)),
            TracedNode::Struct(fields, _) => {
                let list_names = |TracedField { names, node }| {
                    names.into_iter().map(move |name| Field { name, node: shift(node), default: None })
                };
                let fields = fields.into_iter().flat_map(list_names).collect();
                Node::Struct(Struct { name: String::new(), layout: StructLayout::Closed, fields })
            }
            TracedNode::Enum(variants) => {
                let variants =
                    variants.into_iter().map(|(name, content)| Variant { name, content: content.map(shift) });
                Node::Enum(Enum { name: String::new(), slot_name: None, variants: variants.collect() })
            }
        }));
        name_tuple_elements(nodes, offset, described);
        offset
    }
}

/// Replaces each tuple within `traced` by an `array` struct, if `described` has one at its position.
fn name_tuple_elements(nodes: &mut [Node], traced: NodeIndex, described: NodeIndex) {
    let (mut pending, mut visited) = (vec![(traced, described)], BTreeSet::new());
    while let Some((traced, described)) = pending.pop() {
        if described == DYNAMIC_NODE || !visited.insert(traced) {
            continue;
        }
        let children = [traced, described].map(|index| nodes[index].list_children());
        if children[0].len() != children[1].len() {
            continue;
        }
        if let (Node::Tuple(elements), Node::Struct(definition @ Struct { layout: StructLayout::Array, .. })) =
            (&nodes[traced], &nodes[described])
        {
            let fields =
                definition.fields.iter().zip(elements).map(|(field, node)| Field { node: *node, ..field.clone() });
            nodes[traced] = Node::Struct(Struct { fields: fields.collect(), ..definition.clone() });
        }
        pending.extend(children[0].iter().copied().zip(children[1].iter().copied()));
    }
}
