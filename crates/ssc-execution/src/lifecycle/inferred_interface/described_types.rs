//! The types that an undeclared module names by their source text, and that `#[describe]` defines in the section `ssc_types`.

use std::collections::BTreeMap;
use std::rc::Rc;

use serde::Deserialize;
use ssc_value::schema::{Enum, Field, Node, NodeIndex, Struct, StructLayout, Variant};

use super::{DYNAMIC_NODE, FieldDescription, MAX_NODE_COUNT};

/// Deeper types are `Dynamic`.
const MAX_DEPTH: usize = 32;
const MAX_TEXT_BYTES: usize = 1024;

/// The identity of each path in the types of a method or a definition. The SDK of version 2 has none.
pub type TypeIds = BTreeMap<String, u64>;

#[derive(Deserialize)]
struct Definition {
    name: String,
    id: Option<u64>,
    shape: Shape,
    type_ids: Option<TypeIds>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Shape {
    Alias(String),
    Struct(Vec<FieldDescription>),
    TupleStruct(Vec<FieldDescription>),
    Enum(Vec<VariantDescription>),
}

#[derive(Deserialize)]
struct VariantDescription {
    name: String,
    shape: Option<Shape>,
}

pub struct DescribedTypes {
    /// The first is [`DYNAMIC_NODE`].
    pub nodes: Vec<Node>,
    /// By name and ID. It is `None` if they are not unique.
    definitions: BTreeMap<(String, Option<u64>), Option<Rc<Definition>>>,
    /// The node of each definition, in a reply and elsewhere.
    defined_nodes: BTreeMap<(String, Option<u64>, bool), NodeIndex>,
}

/// Where a type is written.
#[derive(Clone, Copy)]
struct Scope<'a> {
    type_ids: Option<&'a TypeIds>,
    is_reply: bool,
    depth: usize,
}

/// Splits `text` at the commas outside all brackets.
fn split_types(text: &str) -> Vec<&str> {
    let mut depth = 0;
    let parts = text.split(|letter| {
        depth += i32::from(matches!(letter, '<' | '(' | '[')) - i32::from(matches!(letter, '>' | ')' | ']'));
        letter == ',' && depth == 0
    });
    parts.map(str::trim).filter(|part| !part.is_empty()).collect()
}

impl DescribedTypes {
    /// `section` has one definition per line.
    pub fn new(section: &[u8]) -> Self {
        let mut definitions = BTreeMap::new();
        for definition in section.split(|byte| *byte == b'\n').flat_map(serde_json::from_slice::<Definition>) {
            let entry = definitions.entry((definition.name.clone(), definition.id));
            entry.and_modify(|other| *other = None).or_insert(Some(Rc::new(definition)));
        }
        Self { nodes: vec![Node::Dynamic], definitions, defined_nodes: BTreeMap::new() }
    }

    /// Adds the type that the source writes as `text`, and returns its index.
    pub fn insert_type(&mut self, text: &str, type_ids: Option<&TypeIds>, is_reply: bool) -> NodeIndex {
        self.insert_text(text, Scope { type_ids, is_reply, depth: 0 })
    }

    fn push_node(&mut self, node: Node) -> NodeIndex {
        self.nodes.push(node);
        self.nodes.len() - 1
    }

    fn insert_text(&mut self, text: &str, scope: Scope) -> NodeIndex {
        if scope.depth >= MAX_DEPTH || self.nodes.len() >= MAX_NODE_COUNT || text.len() > MAX_TEXT_BYTES {
            return DYNAMIC_NODE;
        }
        let scope = Scope { depth: scope.depth + 1, ..scope };
        let (path, arguments) = match text.strip_prefix('(').and_then(|text| text.strip_suffix(')')) {
            Some(elements) => ("(", elements),
            None => text.strip_suffix('>').and_then(|text| text.split_once('<')).unwrap_or((text, "")),
        };
        let name = path.rsplit(':').next().unwrap_or_default();
        let id = scope.type_ids.and_then(|ids| ids.get(text)).copied();
        // An alias has no ID of its own.
        let keys = [id, None].map(|id| (name.to_owned(), id));
        if let Some(definition) = keys.iter().find_map(|key| self.definitions.get(key)).cloned() {
            return definition.map_or(DYNAMIC_NODE, |definition| self.insert_definition(&definition, scope));
        }
        let children = Vec::from_iter(split_types(arguments).into_iter().map(|text| self.insert_text(text, scope)));
        let node = match (name, &children[..]) {
            ("(", []) => Node::Unit,
            ("(", &[content]) if !arguments.ends_with(',') => return content,
            ("(", _) => Node::Tuple(children),
            ("bool", []) => Node::Bool,
            ("char", []) => Node::Char,
            ("String" | "ServiceName", []) => Node::Text,
            ("Bytes", []) => Node::Bytes(None),
            ("PublicKey", []) => Node::Bytes(Some(32)),
            ("Box", &[content]) => return content,
            ("Option", &[content]) => Node::Option(content),
            ("BTreeSet" | "HashSet", &[element]) if !scope.is_reply => Node::Set(element),
            ("Vec" | "VecDeque" | "BTreeSet" | "HashSet", &[element]) => Node::List(element),
            ("BTreeMap" | "HashMap", &[key, value]) => Node::Map(key, value),
            ("Result", &[value, error]) => {
                let variants = [("Ok", value), ("Err", error)]
                    .map(|(name, node)| Variant { name: name.into(), content: Some(node) });
                Node::Enum(Enum { name: name.into(), slot_name: None, variants: variants.into() })
            }
            _ => match name.split_at_checked(1).map(|(kind, bits)| (kind, bits.parse())) {
                Some(("u", Ok(bits @ (8 | 16 | 32 | 64 | 128)))) => Node::Unsigned(bits),
                Some(("i", Ok(bits @ (8 | 16 | 32 | 64 | 128)))) => Node::Signed(bits),
                Some(("f", Ok(bits @ (32 | 64)))) => Node::Float(bits),
                _ => return DYNAMIC_NODE,
            },
        };
        self.push_node(node)
    }

    fn insert_definition(&mut self, definition: &Definition, scope: Scope) -> NodeIndex {
        let key = (definition.name.clone(), definition.id, scope.is_reply);
        if let Some(index) = self.defined_nodes.get(&key) {
            return *index;
        }
        let index = self.push_node(Node::Dynamic);
        self.defined_nodes.insert(key, index);
        self.nodes[index] =
            self.convert_shape(&definition.shape, Scope { type_ids: definition.type_ids.as_ref(), ..scope });
        index
    }

    fn convert_shape(&mut self, shape: &Shape, scope: Scope) -> Node {
        let (layout, fields) = match shape {
            Shape::Alias(text) => {
                let content = self.insert_text(text, scope);
                return self.nodes[content].clone();
            }
            Shape::Struct(fields) => (StructLayout::Closed, fields),
            Shape::TupleStruct(fields) => (StructLayout::Array, fields),
            Shape::Enum(variants) => {
                let variants = Vec::from_iter(variants.iter().map(|VariantDescription { name, shape }| {
                    let content = shape.as_ref().map(|shape| self.convert_shape(shape, scope));
                    Variant { name: name.clone(), content: content.map(|node| self.push_node(node)) }
                }));
                // The SDK of version 3 has no slots, so a port may add one to a reply.
                return Node::Enum(Enum { name: String::new(), slot_name: scope.is_reply.then(String::new), variants });
            }
        };
        let convert_field = |field: &FieldDescription| Field {
            name: field.name.clone(),
            node: self.insert_text(&field.type_text, scope),
            default: None,
        };
        Node::Struct(Struct { name: String::new(), layout, fields: fields.iter().map(convert_field).collect() })
    }
}
