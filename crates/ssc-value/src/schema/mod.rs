//! The types that a module declares for its storage fields and methods.
//!
//! A guest builds the reply of [`SCHEMA_METHOD`] with a [`SchemaWriter`]. [`Schema::decode`] validates it.
//! [`check_value`] and [`is_subtype`] decide from schemas alone what a module decodes. Their results and step counts are part
//! of the protocol.

mod comparison;
mod decoder;
mod history;
mod mismatch;
mod tail_calls;
mod validation;
mod value_check;
mod writer;

use std::collections::{BTreeMap, BTreeSet};

pub use comparison::{
    Comparison, Member, Usage, compare_parameters, compare_recorded_parameters, compare_types, is_subtype,
};
pub use decoder::{MAX_SCHEMA_BYTES, SchemaError};
pub use history::{TypeGraph, TypeHistory};
pub use mismatch::{Mismatch, StepBudget};
use serde::{Deserialize, Serialize};
pub use value_check::{
    OpaqueParts, UnknownMembers, ValueSource, check_argument, check_recorded_argument, check_retyped_value,
    check_value, find_rounded_float, find_withdrawn_member, list_opaque_argument_parts, list_opaque_parts,
};
pub use writer::{DescribeType, SchemaWriter, TypeTag};

/// The query that returns the encoded [`Schema`] of a module.
pub const SCHEMA_METHOD: &str = "__schema";
/// The [`KeyLayout::parts`] of a `Log`, which also stores its length under the empty key.
pub const LOG_KEY_LAYOUT: &str = "log index";

/// An index into [`Schema::nodes`].
pub type NodeIndex = usize;

/// What a module declares. The functions of this module expect a schema that [`Schema::decode`] accepts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schema {
    /// The name of the service struct.
    pub service_type: String,
    /// The storage fields.
    pub storage_fields: Vec<StorageField>,
    /// The methods, with `init` and `post_upgrade`.
    pub methods: Vec<Method>,
    /// Further types for bindings, such as those of events.
    pub exported_types: Vec<NodeIndex>,
    /// All types. Each struct, enum and newtype of the source has exactly one node.
    pub nodes: Vec<Node>,
    /// The nodes that are an `Encoded<T>`, in ascending order. The schema query re-encodes their items.
    pub encoded_nodes: Vec<NodeIndex>,
    /// The tuples that are a `TailCall`, in ascending order.
    pub tail_call_nodes: Vec<NodeIndex>,
    /// Whether those two lists are complete. The SDK of version 4 marks neither type.
    pub has_marks: bool,
    /// The members that earlier versions of each struct or enum have had. Only a [`TypeHistory`] has any.
    pub hidden_members: BTreeMap<NodeIndex, Vec<HiddenMember>>,
}

/// A field, a parameter or a variant that values of a type can have, although that type lacks it. Its name need not be unique.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenMember {
    /// The encoded name.
    pub name: String,
    /// Its type, unless it is a unit variant.
    pub content: Option<NodeIndex>,
    /// See [`Field::default`].
    pub default: Option<Vec<u8>>,
    /// Its index in an `array` struct or among parameters.
    pub index: Option<usize>,
}

impl HiddenMember {
    fn build_field(&self) -> Option<Field> {
        Some(Field { name: self.name.clone(), node: self.content?, default: self.default.clone() })
    }
}

/// A `Cell`, `Map` or `Log`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StorageField {
    /// The prefix of its keys. It is not a prefix of another field's.
    pub prefix: String,
    /// The encoding of its keys.
    pub key_layout: KeyLayout,
    /// The type of its values.
    pub node: NodeIndex,
}

/// The encoding of the keys of a storage field.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyLayout {
    /// The type names of the parts, separated by commas. It is empty for a `Cell`.
    pub parts: String,
    /// Each field name and newtype name within the key type, with the index of its first part.
    pub names: Vec<(String, usize)>,
}

/// How a method is invoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MethodKind {
    /// `#[update]`.
    Update = 0,
    /// `#[query]`.
    Query = 1,
    /// `#[init]`.
    Init = 2,
    /// `#[post_upgrade]`.
    PostUpgrade = 3,
}

impl MethodKind {
    /// Returns whether clients and services can call such a method by its name.
    pub fn is_callable(self) -> bool {
        matches!(self, Self::Update | Self::Query)
    }
}

/// The signature of a method.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Method {
    /// Its name.
    pub name: String,
    /// How it is invoked.
    pub kind: MethodKind,
    /// Whether an invocation can suspend.
    pub is_async: bool,
    /// The parameters, in order.
    pub parameters: Vec<Field>,
    /// The type of the reply.
    pub reply: NodeIndex,
}

/// A type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Node {
    /// Null.
    Unit,
    /// A boolean.
    Bool,
    /// An unsigned integer of 8, 16, 32, 64 or 128 bits.
    Unsigned(u8),
    /// A signed integer of 8, 16, 32, 64 or 128 bits.
    Signed(u8),
    /// A float of 32 or 64 bits.
    Float(u8),
    /// A code point.
    Char,
    /// A text string.
    Text,
    /// A byte string of this length, or of any length.
    Bytes(Option<usize>),
    /// A byte string of 16 bytes, which JSON writes as the standard text.
    Uuid,
    /// Any item.
    Dynamic,
    /// Null or the content.
    Option(NodeIndex),
    /// An array of any length.
    List(NodeIndex),
    /// An array without duplicates.
    Set(NodeIndex),
    /// A map with these keys and values, without duplicate keys.
    Map(NodeIndex, NodeIndex),
    /// An array with one element per entry: a tuple or `[T; N]`.
    Tuple(Vec<NodeIndex>),
    /// A name for bindings, and the type whose encoding it has.
    Newtype(String, NodeIndex),
    /// A struct with named fields.
    Struct(Struct),
    /// The name of a variant without content, or a map from one name to its content.
    Enum(Enum),
}

/// The encoding of a [`Struct`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StructLayout {
    /// A map by field name.
    Closed = 0,
    /// A map by field name, whose unknown fields a slot keeps.
    Open = 1,
    /// An array of the fields, in order.
    Array = 2,
}

/// A struct, or the content of a variant with named fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Struct {
    /// The identifier in the source, which need not be unique. It is empty for the content of a variant.
    pub name: String,
    /// Its encoding.
    pub layout: StructLayout,
    /// Its fields, without the slot.
    pub fields: Vec<Field>,
}

/// A field of a struct, or a parameter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// The encoded name.
    pub name: String,
    /// Its type.
    pub node: NodeIndex,
    /// The encoding of the value that it has if it is absent or null. A nullable field has none, and defaults to null.
    pub default: Option<Vec<u8>>,
}

/// An externally tagged enum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enum {
    /// The identifier in the source, which need not be unique.
    pub name: String,
    /// For an open enum, the name of the unit variant as which its empty slot is encoded.
    pub slot_name: Option<String>,
    /// Its variants, without the slot.
    pub variants: Vec<Variant>,
}

/// A variant of an [`Enum`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variant {
    /// The encoded name.
    pub name: String,
    /// The type of its content, unless it is a unit variant.
    pub content: Option<NodeIndex>,
}

impl Enum {
    fn find_variant(&self, name: &[u8]) -> Option<&Variant> {
        self.variants.iter().find(|variant| variant.name.as_bytes() == name)
    }
}

impl Node {
    /// Returns whether it is a struct or an enum with a slot.
    pub fn is_open(&self) -> bool {
        matches!(
            self,
            Self::Struct(Struct { layout: StructLayout::Open, .. }) | Self::Enum(Enum { slot_name: Some(_), .. })
        )
    }

    /// Returns the types that it directly contains.
    pub fn list_children(&self) -> Vec<NodeIndex> {
        match self {
            Self::Option(child) | Self::List(child) | Self::Set(child) | Self::Newtype(_, child) => vec![*child],
            Self::Map(key, value) => vec![*key, *value],
            Self::Tuple(elements) => elements.clone(),
            Self::Struct(definition) => definition.fields.iter().map(|field| field.node).collect(),
            Self::Enum(definition) => definition.variants.iter().filter_map(|variant| variant.content).collect(),
            _ => Vec::new(),
        }
    }
}

/// A type of a schema, without the newtypes around it.
#[derive(Clone, Copy, Debug)]
pub struct Type<'a> {
    schema: &'a Schema,
    index: NodeIndex,
}

impl<'a> Type<'a> {
    fn get_node(self) -> &'a Node {
        &self.schema.nodes[self.index]
    }

    /// Returns its hidden members with `name`.
    fn find_hidden_members(self, name: &[u8], budget: &mut StepBudget) -> Result<Vec<&'a HiddenMember>, Mismatch> {
        let members = self.schema.get_hidden_members(self.index);
        budget.take_steps(members.len())?;
        Ok(members.iter().filter(|member| member.name.as_bytes() == name).collect())
    }

    fn unwrap_options(mut self) -> Self {
        while let Node::Option(content) = self.get_node() {
            self = self.schema.get_type(*content);
        }
        self
    }

    /// Returns whether it is an `Encoded<T>`, or a `Dynamic` that may stand for one.
    fn may_be_encoded(self) -> bool {
        *self.get_node() == Node::Dynamic
            && (!self.schema.has_marks || self.schema.encoded_nodes.binary_search(&self.index).is_ok())
    }

    /// Returns whether any type of its schema may be an `Encoded<T>`.
    pub fn may_have_encoded_schema(self, budget: &mut StepBudget) -> bool {
        self.schema.may_have_encoded_type(budget)
    }

    /// Returns whether it contains an `Encoded<T>`.
    pub fn has_encoded_type(self, budget: &mut StepBudget) -> Result<bool, Mismatch> {
        let (Schema { nodes, encoded_nodes, .. }, mut visited) = (self.schema, BTreeSet::new());
        let mut pending = Vec::from_iter((!encoded_nodes.is_empty()).then_some(self.index));
        while let Some(index) = pending.pop() {
            let children = nodes[index].list_children();
            budget.take_steps(8 * (1 + children.len()))?;
            if encoded_nodes.binary_search(&index).is_ok() {
                return Ok(true);
            }
            pending.extend(children.into_iter().filter(|child| visited.insert(*child)));
        }
        Ok(false)
    }

    /// Returns a description that is equal for two types only if they have the same values. It omits the names of types.
    pub fn encode_structure(self, budget: &mut StepBudget) -> Result<Vec<u8>, Mismatch> {
        let mut writer = SchemaWriter::<()>::with_marks("", false);
        let (mut pending, mut numbers) = (vec![self.index], BTreeMap::from([(self.index, 0)]));
        while let Some(index) = pending.pop() {
            let node = &self.schema.nodes[index];
            let members = match node {
                Node::Struct(definition) => Vec::from_iter(
                    definition.fields.iter().map(|field| (&field.name, field.default.as_deref().unwrap_or_default())),
                ),
                Node::Enum(definition) => Vec::from_iter(
                    definition.variants.iter().map(|variant| (&variant.name, &[0][..variant.content.iter().len()])),
                ),
                _ => Vec::new(),
            };
            let children = node.list_children();
            writer.begin_variant(&mismatch::describe_node(node), node.is_open());
            members.into_iter().for_each(|(name, detail)| writer.begin_field(name, detail));
            for child in children.iter().map(|child| self.schema.resolve_index(*child)) {
                let next_number = numbers.len();
                writer.write_number(*numbers.entry(child).or_insert_with(|| {
                    pending.push(child);
                    next_number
                }));
            }
        }
        let structure = writer.into_bytes();
        budget.take_steps(4 * structure.len()).map(|()| structure)
    }
}

impl Schema {
    /// Returns the type at `index`.
    pub fn get_type(&self, index: NodeIndex) -> Type<'_> {
        Type { schema: self, index: self.resolve_index(index) }
    }

    /// Returns whether any of its types may be an `Encoded<T>`.
    pub fn may_have_encoded_type(&self, budget: &mut StepBudget) -> bool {
        let Self { nodes, encoded_nodes, has_marks, .. } = self;
        !encoded_nodes.is_empty()
            || (!has_marks && (budget.take_steps(nodes.len() / 16).is_err() || nodes.contains(&Node::Dynamic)))
    }

    fn get_hidden_members(&self, index: NodeIndex) -> &[HiddenMember] {
        self.hidden_members.get(&index).map_or(&[], Vec::as_slice)
    }

    /// Returns whether `field` may be absent.
    pub fn is_optional(&self, field: &Field) -> bool {
        field.default.is_some() || self.is_nullable(field.node)
    }

    /// Returns the index of the type that the newtypes at `index` wrap.
    pub fn resolve_index(&self, mut index: NodeIndex) -> NodeIndex {
        while let Node::Newtype(_, content) = self.nodes[index] {
            index = content;
        }
        index
    }

    /// Returns the type that the newtypes at `index` wrap.
    pub fn resolve_node(&self, index: NodeIndex) -> &Node {
        &self.nodes[self.resolve_index(index)]
    }

    /// Returns whether null is a value of the type at `index`.
    pub fn is_nullable(&self, index: NodeIndex) -> bool {
        matches!(self.resolve_node(index), Node::Unit | Node::Option(_) | Node::Dynamic)
    }

    /// Returns the update or query `name`.
    pub fn find_method(&self, name: &str) -> Option<&Method> {
        self.methods.iter().find(|method| method.kind.is_callable() && method.name == name)
    }
}
