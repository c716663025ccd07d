//! Encodes a schema in a guest, without building its nodes.
//!
//! The encoding is one flat CBOR array of indefinite length, whereas the schema of an earlier SDK is a map. It holds
//! [`FORMAT_VERSION`], the service type and the declarations. Types are written in preorder. A definition is written at
//! its first use, and later uses refer to it by its number.

use std::any::TypeId;

use super::{Field, MethodKind, Node, NodeIndex, Schema, StructLayout};
use crate::{Bytes, cbor};

pub(super) const FORMAT_VERSION: u8 = 1;
pub(super) const ARRAY_START: u8 = 0x9f;
pub(super) const ARRAY_END: u8 = 0xff;
/// The tags of declarations follow those of [`MethodKind`].
pub(super) const STORAGE_FIELD_TAG: usize = 4;
pub(super) const EXPORTED_TYPE_TAG: usize = 5;
/// A head in its longest encoding is a *mark*, which protocol version 4 reads like any other encoding. That of [`TypeTag::Dynamic`]
/// stands for an `Encoded<T>`, and that of [`TypeTag::Tuple`] for a `TailCall`. That of the service type says that all of them have one.
pub(super) const MARK_BYTES: usize = 9;

/// Decodes an item as a serde type, and encodes the result. With `true`, it has the checks of a write, and otherwise the omitted fields.
pub type Reencode = fn(&[u8], bool, &mut cbor::OmittedValues) -> Result<Vec<u8>, cbor::Error>;
/// Returns the reply to an argument of the schema query, if that has items to re-encode.
type AnswerQuery = fn(&[Reencode], &[u8]) -> Option<Vec<u8>>;

/// The first parameter lists items, each after the index of its type among the `reencoders`, and the second one is passed on. The reply
/// has a `Result` for each item.
fn reencode_items(reencoders: &[Reencode], argument: &[u8]) -> Option<Vec<u8>> {
    let (items, is_write): (Vec<(usize, &[u8])>, bool) = cbor::decode(argument).ok()?;
    let mut omitted_values = Vec::from_iter(reencoders.iter().map(|_| cbor::OmittedValues::default()));
    let results = items.into_iter().map(|(index, item)| {
        Some(
            reencoders.get(index)?(item, is_write, &mut omitted_values[index])
                .map(Bytes)
                .map_err(cbor::Error::into_message),
        )
    });
    Some(cbor::encode(&results.collect::<Option<Vec<_>>>()?))
}

/// Writes exactly one type.
pub type DescribeType = fn(&mut SchemaWriter);

/// Starts a type. A variant without documentation is the whole type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants are named after their types")]
pub enum TypeTag {
    Unit,
    Bool,
    Char,
    Text,
    Bytes,
    Uuid,
    Dynamic,
    /// Followed by the number of bits.
    Unsigned,
    /// Followed by the number of bits.
    Signed,
    /// Followed by the number of bits.
    Float,
    /// Followed by the length.
    FixedBytes,
    /// Followed by one type.
    Option,
    /// Followed by one type.
    List,
    /// Followed by one type.
    Set,
    /// Followed by two types.
    Map,
    /// Followed by a count and that many types.
    Tuple,
    /// Followed by the length and one type.
    FixedArray,
    /// See [`SchemaWriter::begin_newtype`].
    Newtype,
    /// See [`SchemaWriter::begin_struct`].
    Struct,
    /// See [`SchemaWriter::begin_enum`].
    Enum,
    /// Followed by the number of an earlier definition.
    Reference,
}

/// Builds the reply of [`SCHEMA_METHOD`](super::SCHEMA_METHOD). `Id` identifies a type of the source.
pub struct SchemaWriter<Id = TypeId> {
    output: Vec<u8>,
    definitions: Vec<Id>,
    /// One for each `Encoded<T>`, in order.
    reencoders: Vec<Reencode>,
    /// It is set with the first of `reencoders`, so that only such a module links it.
    answer_query: Option<AnswerQuery>,
}

impl<Id: PartialEq> SchemaWriter<Id> {
    /// Starts the schema of the service struct `service_type`.
    pub fn new(service_type: &str) -> Self {
        Self::with_marks(service_type, true)
    }

    #[inline(always)]
    pub(super) fn with_marks(service_type: &str, has_marks: bool) -> Self {
        let mut writer = Self {
            output: vec![ARRAY_START, FORMAT_VERSION],
            definitions: Vec::new(),
            reencoders: Vec::new(),
            answer_query: None,
        };
        if has_marks {
            writer.write_mark(0x60, service_type.len());
        } else {
            writer.write_head(0x60, service_type.len());
        }
        writer.output.extend_from_slice(service_type.as_bytes());
        writer
    }

    /// Returns the encoding.
    pub fn into_bytes(mut self) -> Vec<u8> {
        self.output.push(ARRAY_END);
        self.output
    }

    /// Returns the reply of the schema query, which is the encoding unless its argument has items to re-encode.
    pub fn into_reply(self, get_argument: fn() -> Vec<u8>) -> Vec<u8> {
        let reply = self.answer_query.and_then(|answer_query| answer_query(&self.reencoders, &get_argument()));
        reply.unwrap_or_else(|| self.into_bytes())
    }

    /// Writes the type of an `Encoded<T>`.
    pub fn write_encoded_type(&mut self, reencode: Reencode) {
        self.write_mark(0x00, TypeTag::Dynamic as usize);
        self.reencoders.push(reencode);
        self.answer_query = Some(reencode_items);
    }

    /// Starts the type of a `TailCall<V, T>`. `V` and `Result<T, CallError>` follow.
    pub fn begin_tail_call(&mut self) {
        self.write_mark(0x00, TypeTag::Tuple as usize);
        self.write_number(2);
    }

    /// Declares a storage field. The type of its values follows.
    pub fn begin_storage_field(&mut self, prefix: &str, key_parts: &str, key_names: &[(impl AsRef<str>, usize)]) {
        self.write_number(STORAGE_FIELD_TAG);
        self.write_name(prefix);
        self.write_name(key_parts);
        self.write_number(key_names.len());
        for (name, part_index) in key_names {
            self.write_name(name.as_ref());
            self.write_number(*part_index);
        }
    }

    /// Declares a method. `parameter_count` fields follow, and then the type of the reply.
    pub fn begin_method(&mut self, kind: MethodKind, name: &str, is_async: bool, parameter_count: usize) {
        self.write_number(kind as usize);
        self.write_name(name);
        self.write_number(is_async.into());
        self.write_number(parameter_count);
    }

    /// Declares the type that follows for bindings.
    pub fn begin_exported_type(&mut self) {
        self.write_number(EXPORTED_TYPE_TAG);
    }

    /// Starts a type that is not a definition.
    pub fn write_tag(&mut self, tag: TypeTag) {
        self.write_number(tag as usize);
    }

    /// Writes the number that follows a [`TypeTag`].
    pub fn write_number(&mut self, number: usize) {
        self.write_head(0x00, number);
    }

    /// Starts a newtype. One type must follow if this returns `true`, and nothing otherwise.
    pub fn begin_newtype(&mut self, id: Id, name: &str) -> bool {
        self.begin_definition(id, TypeTag::Newtype, name)
    }

    /// Starts a struct. `field_count` fields must follow if this returns `true`, and nothing otherwise.
    pub fn begin_struct(&mut self, id: Id, name: &str, layout: StructLayout, field_count: usize) -> bool {
        let is_new = self.begin_definition(id, TypeTag::Struct, name);
        if is_new {
            self.write_number(layout as usize);
            self.write_number(field_count);
        }
        is_new
    }

    /// Starts the unnamed struct that is the content of a variant. `field_count` fields follow.
    pub fn begin_variant_struct(&mut self, layout: StructLayout, field_count: usize) {
        self.write_tag(TypeTag::Struct);
        self.write_name("");
        self.write_number(layout as usize);
        self.write_number(field_count);
    }

    /// Starts an enum, which is closed if `slot_name` is empty. `variant_count` variants must follow if this returns
    /// `true`, and nothing otherwise.
    pub fn begin_enum(&mut self, id: Id, name: &str, slot_name: &str, variant_count: usize) -> bool {
        let is_new = self.begin_definition(id, TypeTag::Enum, name);
        if is_new {
            self.write_name(slot_name);
            self.write_number(variant_count);
        }
        is_new
    }

    /// Starts a field or a parameter with the encoding of its `default`, which is empty if it has none. Its type follows.
    pub fn begin_field(&mut self, name: &str, default: &[u8]) {
        self.write_name(name);
        self.write_string(0x40, default);
    }

    /// Starts a variant. A type follows if `has_content` is set.
    pub fn begin_variant(&mut self, name: &str, has_content: bool) {
        self.write_name(name);
        self.write_number(has_content.into());
    }

    /// `name` is not empty.
    fn begin_definition(&mut self, id: Id, tag: TypeTag, name: &str) -> bool {
        if let Some(number) = self.definitions.iter().position(|defined| *defined == id) {
            self.write_tag(TypeTag::Reference);
            self.write_number(number);
            return false;
        }
        self.definitions.push(id);
        self.write_tag(tag);
        self.write_name(name);
        true
    }

    fn write_name(&mut self, name: &str) {
        self.write_string(0x60, name.as_bytes());
    }

    #[inline(never)]
    fn write_string(&mut self, major_type: u8, content: &[u8]) {
        self.write_head(major_type, content.len());
        self.output.extend_from_slice(content);
    }

    fn write_mark(&mut self, major_type: u8, argument: usize) {
        self.output.push(major_type | 27);
        self.output.extend_from_slice(&(argument as u64).to_be_bytes());
    }

    #[inline(never)]
    fn write_head(&mut self, major_type: u8, argument: usize) {
        if argument < 24 {
            self.output.push(major_type | argument as u8);
        } else {
            self.output.push(major_type | 26);
            self.output.extend_from_slice(&(argument as u32).to_be_bytes());
        }
    }
}

impl SchemaWriter<NodeIndex> {
    fn write_fields(&mut self, schema: &Schema, fields: &[Field]) {
        for field in fields {
            self.begin_field(&field.name, field.default.as_deref().unwrap_or_default());
            self.write_node(schema, field.node);
        }
    }

    fn write_node(&mut self, schema: &Schema, index: NodeIndex) {
        let node = &schema.nodes[index];
        let (tag, number) = match *node {
            Node::Unit => (TypeTag::Unit, None),
            Node::Bool => (TypeTag::Bool, None),
            Node::Unsigned(bits) => (TypeTag::Unsigned, Some(bits.into())),
            Node::Signed(bits) => (TypeTag::Signed, Some(bits.into())),
            Node::Float(bits) => (TypeTag::Float, Some(bits.into())),
            Node::Char => (TypeTag::Char, None),
            Node::Text => (TypeTag::Text, None),
            Node::Bytes(None) => (TypeTag::Bytes, None),
            Node::Bytes(length) => (TypeTag::FixedBytes, length),
            Node::Uuid => (TypeTag::Uuid, None),
            Node::Dynamic => (TypeTag::Dynamic, None),
            Node::Option(_) => (TypeTag::Option, None),
            Node::List(_) => (TypeTag::List, None),
            Node::Set(_) => (TypeTag::Set, None),
            Node::Map(..) => (TypeTag::Map, None),
            Node::Tuple(ref elements) => (TypeTag::Tuple, Some(elements.len())),
            Node::Newtype(ref name, content) => {
                if self.begin_newtype(index, name) {
                    self.write_node(schema, content);
                }
                return;
            }
            Node::Struct(ref definition) => {
                if definition.name.is_empty() {
                    self.begin_variant_struct(definition.layout, definition.fields.len());
                } else if !self.begin_struct(index, &definition.name, definition.layout, definition.fields.len()) {
                    return;
                }
                return self.write_fields(schema, &definition.fields);
            }
            Node::Enum(ref definition) => {
                let slot_name = definition.slot_name.as_deref().unwrap_or_default();
                if self.begin_enum(index, &definition.name, slot_name, definition.variants.len()) {
                    for variant in &definition.variants {
                        self.begin_variant(&variant.name, variant.content.is_some());
                        variant.content.into_iter().for_each(|content| self.write_node(schema, content));
                    }
                }
                return;
            }
        };
        if schema.encoded_nodes.contains(&index) || schema.tail_call_nodes.contains(&index) {
            self.write_mark(0x00, tag as usize);
        } else {
            self.write_tag(tag);
        }
        number.into_iter().for_each(|number| self.write_number(number));
        node.list_children().into_iter().for_each(|child| self.write_node(schema, child));
    }
}

impl Schema {
    /// Encodes a schema that a tool has constructed. Each cycle of its types must contain a named definition.
    pub fn encode(&self) -> Vec<u8> {
        let mut writer = SchemaWriter::with_marks(&self.service_type, self.has_marks);
        for field in &self.storage_fields {
            writer.begin_storage_field(&field.prefix, &field.key_layout.parts, &field.key_layout.names);
            writer.write_node(self, field.node);
        }
        for method in &self.methods {
            writer.begin_method(method.kind, &method.name, method.is_async, method.parameters.len());
            writer.write_fields(self, &method.parameters);
            writer.write_node(self, method.reply);
        }
        for node in &self.exported_types {
            writer.begin_exported_type();
            writer.write_node(self, *node);
        }
        writer.into_bytes()
    }
}
