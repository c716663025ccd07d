//! Decodes and validates a schema, which is untrusted output of a guest.

use std::collections::BTreeSet;

use super::writer::{ARRAY_END, ARRAY_START, EXPORTED_TYPE_TAG, FORMAT_VERSION, MARK_BYTES, STORAGE_FIELD_TAG};
use super::{
    Enum, Field, KeyLayout, Method, MethodKind, Node, NodeIndex, Schema, StorageField, Struct, StructLayout, TypeTag,
    Variant,
};
use crate::cbor::{Head, Reader};

/// The maximum size of an encoded schema.
pub const MAX_SCHEMA_BYTES: usize = 256 << 10;
const MAX_NAME_BYTES: usize = 256;
const MAX_KEY_NAME_COUNT: usize = 256;
/// The maximum sum of the lengths of all `[T; N]`.
const MAX_ARRAY_ELEMENT_COUNT: usize = 1 << 18;
/// The maximum nesting of types in the encoding.
const MAX_TYPE_DEPTH: usize = 256;

const TYPE_TAGS: [TypeTag; 21] = {
    use TypeTag::*;
    [
        Unit, Bool, Char, Text, Bytes, Uuid, Dynamic, Unsigned, Signed, Float, FixedBytes, Option, List, Set, Map,
        Tuple, FixedArray, Newtype, Struct, Enum, Reference,
    ]
};
const METHOD_KINDS: [MethodKind; 4] =
    [MethodKind::Update, MethodKind::Query, MethodKind::Init, MethodKind::PostUpgrade];

/// Why bytes are not a valid schema.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SchemaError(pub(super) String);

type Result<T> = std::result::Result<T, SchemaError>;

fn build_malformed_error() -> SchemaError {
    SchemaError("the schema is malformed".into())
}

fn check_unique<'a>(kind: &str, names: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let mut seen = BTreeSet::new();
    match names.into_iter().find(|name| !seen.insert(*name)) {
        Some(name) => Err(SchemaError(format!("two {kind} have the name `{}`", name.escape_debug()))),
        None => Ok(()),
    }
}

struct Decoder<'a> {
    reader: Reader<'a>,
    schema: Schema,
    definitions: Vec<NodeIndex>,
    array_element_count: usize,
}

impl Decoder<'_> {
    fn read_number(&mut self) -> Result<usize> {
        match self.reader.read_head() {
            Ok(Head::Unsigned(number)) if number <= u32::MAX.into() => Ok(number as usize),
            _ => Err(build_malformed_error()),
        }
    }

    fn read_choice<T: Copy>(&mut self, choices: &[T]) -> Result<T> {
        choices.get(self.read_number()?).copied().ok_or_else(build_malformed_error)
    }

    fn read_name(&mut self) -> Result<String> {
        match self.reader.read_head() {
            Ok(Head::Text(name)) if name.len() > MAX_NAME_BYTES => {
                Err(SchemaError(format!("a name has {} bytes; the maximum is {MAX_NAME_BYTES}", name.len())))
            }
            Ok(Head::Text(name)) => String::from_utf8(name.into()).map_err(|_| build_malformed_error()),
            _ => Err(build_malformed_error()),
        }
    }

    /// Reads a count and that many elements, each of which consumes input.
    fn read_list<T>(&mut self, mut read_element: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.read_number()?).map(|_| read_element(self)).collect()
    }

    fn read_fields(&mut self, depth: usize) -> Result<Vec<Field>> {
        let fields = self.read_list(|decoder| {
            let name = decoder.read_name()?;
            let Ok(Head::Bytes(default)) = decoder.reader.read_head() else { return Err(build_malformed_error()) };
            let default = (!matches!(default, [] | crate::cbor::NULL)).then(|| default.to_vec());
            Ok(Field { name, default, node: decoder.read_type(depth)? })
        })?;
        check_unique("fields", fields.iter().map(|field| &field.name))?;
        Ok(fields)
    }

    fn read_enum(&mut self, name: String, depth: usize) -> Result<Enum> {
        let slot_name = Some(self.read_name()?).filter(|name| !name.is_empty());
        let variants = self.read_list(|decoder| {
            let (name, has_content) = (decoder.read_name()?, decoder.read_choice(&[false, true])?);
            Ok(Variant { name, content: has_content.then(|| decoder.read_type(depth)).transpose()? })
        })?;
        check_unique("variants", variants.iter().map(|variant| &variant.name).chain(&slot_name))?;
        Ok(Enum { name, slot_name, variants })
    }

    fn read_definition_name(&mut self, index: NodeIndex) -> Result<String> {
        let name = self.read_name()?;
        self.definitions.extend((!name.is_empty()).then_some(index));
        Ok(name)
    }

    fn read_bit_count(&mut self, valid_counts: &[u8]) -> Result<u8> {
        let count = u8::try_from(self.read_number()?).ok();
        count.filter(|count| valid_counts.contains(count)).ok_or_else(build_malformed_error)
    }

    fn read_type(&mut self, depth: usize) -> Result<NodeIndex> {
        if depth >= MAX_TYPE_DEPTH {
            return Err(SchemaError(format!("a type is nested more than {MAX_TYPE_DEPTH} levels deep")));
        }
        let (index, depth) = (self.schema.nodes.len(), depth + 1);
        self.schema.nodes.push(Node::Unit);
        let start_bytes = self.reader.get_remaining_bytes();
        let tag = self.read_choice(&TYPE_TAGS)?;
        match tag {
            _ if start_bytes - self.reader.get_remaining_bytes() != MARK_BYTES => {}
            TypeTag::Dynamic => self.schema.encoded_nodes.push(index),
            TypeTag::Tuple => self.schema.tail_call_nodes.push(index),
            _ => {}
        }
        self.schema.nodes[index] = match tag {
            TypeTag::Unit => Node::Unit,
            TypeTag::Bool => Node::Bool,
            TypeTag::Char => Node::Char,
            TypeTag::Text => Node::Text,
            TypeTag::Bytes => Node::Bytes(None),
            TypeTag::Uuid => Node::Uuid,
            TypeTag::Dynamic => Node::Dynamic,
            TypeTag::Unsigned => Node::Unsigned(self.read_bit_count(&[8, 16, 32, 64, 128])?),
            TypeTag::Signed => Node::Signed(self.read_bit_count(&[8, 16, 32, 64, 128])?),
            TypeTag::Float => Node::Float(self.read_bit_count(&[32, 64])?),
            TypeTag::FixedBytes => Node::Bytes(Some(self.read_number()?)),
            TypeTag::Option => Node::Option(self.read_type(depth)?),
            TypeTag::List => Node::List(self.read_type(depth)?),
            TypeTag::Set => Node::Set(self.read_type(depth)?),
            TypeTag::Map => Node::Map(self.read_type(depth)?, self.read_type(depth)?),
            TypeTag::Tuple => Node::Tuple(self.read_list(|decoder| decoder.read_type(depth))?),
            TypeTag::FixedArray => {
                let length = self.read_number()?;
                self.array_element_count = self.array_element_count.saturating_add(length);
                if self.array_element_count > MAX_ARRAY_ELEMENT_COUNT {
                    return Err(SchemaError(format!("the array types have over {MAX_ARRAY_ELEMENT_COUNT} elements")));
                }
                Node::Tuple(vec![self.read_type(depth)?; length])
            }
            TypeTag::Newtype => Node::Newtype(self.read_definition_name(index)?, self.read_type(depth)?),
            TypeTag::Struct => Node::Struct(Struct {
                name: self.read_definition_name(index)?,
                layout: self.read_choice(&[StructLayout::Closed, StructLayout::Open, StructLayout::Array])?,
                fields: self.read_fields(depth)?,
            }),
            TypeTag::Enum => {
                let name = self.read_definition_name(index)?;
                Node::Enum(self.read_enum(name, depth)?)
            }
            TypeTag::Reference => {
                self.schema.nodes.pop();
                let number = self.read_number()?;
                return self.definitions.get(number).copied().ok_or_else(build_malformed_error);
            }
        };
        Ok(index)
    }

    fn read_declaration(&mut self) -> Result<()> {
        match self.read_number()? {
            STORAGE_FIELD_TAG => {
                let (prefix, parts) = (self.read_name()?, self.read_name()?);
                let names = self.read_list(|decoder| Ok((decoder.read_name()?, decoder.read_number()?)))?;
                if names.len() > MAX_KEY_NAME_COUNT {
                    return Err(SchemaError(format!("a key type has more than {MAX_KEY_NAME_COUNT} named parts")));
                }
                let node = self.read_type(0)?;
                self.schema.storage_fields.push(StorageField { prefix, key_layout: KeyLayout { parts, names }, node });
            }
            EXPORTED_TYPE_TAG => {
                let node = self.read_type(0)?;
                self.schema.exported_types.push(node);
            }
            tag => {
                let method = Method {
                    kind: *METHOD_KINDS.get(tag).ok_or_else(build_malformed_error)?,
                    name: self.read_name()?,
                    is_async: self.read_choice(&[false, true])?,
                    parameters: self.read_fields(0)?,
                    reply: self.read_type(0)?,
                };
                self.schema.methods.push(method);
            }
        }
        Ok(())
    }
}

impl Schema {
    /// Returns whether a reply of [`SCHEMA_METHOD`](super::SCHEMA_METHOD) is a declared schema, valid or not, rather than
    /// the schema of an earlier SDK.
    pub fn is_declared(bytes: &[u8]) -> bool {
        bytes.first() == Some(&ARRAY_START)
    }

    /// Decodes and validates the output of a [`SchemaWriter`](super::SchemaWriter).
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        if bytes.len() > MAX_SCHEMA_BYTES {
            return Err(SchemaError(format!(
                "the schema has {} bytes; the maximum is {MAX_SCHEMA_BYTES}",
                bytes.len()
            )));
        }
        let [ARRAY_START, FORMAT_VERSION, content @ .., ARRAY_END] = bytes else {
            return Err(SchemaError(format!("the schema does not have format version {FORMAT_VERSION}")));
        };
        let (reader, schema) = (Reader::new(content), Self::default());
        let mut decoder = Decoder { reader, schema, definitions: Vec::new(), array_element_count: 0 };
        decoder.schema.service_type = decoder.read_name()?;
        let head_bytes = content.len() - decoder.reader.get_remaining_bytes() - decoder.schema.service_type.len();
        decoder.schema.has_marks = head_bytes == MARK_BYTES;
        while !decoder.reader.is_at_end() {
            decoder.read_declaration()?;
        }
        let methods = decoder.schema.methods.iter().filter(|method| method.kind.is_callable());
        check_unique("methods", methods.map(|method| &method.name))?;
        decoder.schema.validate_types()?;
        Ok(decoder.schema)
    }
}
