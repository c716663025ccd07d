//! Decides from a schema whether bytes decode. It accepts exactly what the generated decoder accepts.

use std::collections::{BTreeMap, BTreeSet};

use super::mismatch::{Mismatch, StepBudget, describe_node, format_name};
use super::{Enum, Field, HiddenMember, Node, NodeIndex, Schema, StructLayout, Type};
use crate::cbor::{Head, MAX_DEPTH, Reader, convert_integer_exactly};

const NULL_BYTE: u8 = 0xf6;
const SOME_HEAD: [u8; 2] = [0xd8, 0x7a];
const UUID_BYTES: usize = 16;
/// Validating or copying this many bytes is one step.
const BYTES_PER_STEP: usize = 4;

/// Where a value comes from, which decides what happens to its unknown members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueSource {
    /// An open type keeps them, and a closed one fails. No float is rounded.
    Storage,
    /// A module without a declared schema has stored it. Like [`Self::Storage`], with all types closed.
    UndeclaredStorage,
    /// A message of a service. Unknown fields are skipped.
    Service,
    /// A message of a client. An unknown field is an error.
    Client,
    /// A message that must arrive without loss. A member is skipped, or a float rounded, only where the replaced type does that too.
    Closed,
}

/// The non-null members of a stored value that its slots keep, by name. Each has whether a replaced type did not keep it
/// in a slot too.
pub type UnknownMembers<'a> = BTreeMap<&'a [u8], bool>;

/// Checks that `bytes` from `source` are one value of the type `node`.
pub fn check_value<'a>(
    schema: &Schema,
    node: NodeIndex,
    bytes: &'a [u8],
    source: ValueSource,
) -> Result<UnknownMembers<'a>, Mismatch> {
    check_retyped_value(schema.get_type(node), None, bytes, source, &mut StepBudget::default())
}

/// Like [`check_value`], for a value that has had the type `replaced`. An absent field must also keep its default, and an
/// element of an `array` struct its name.
pub fn check_retyped_value<'a>(
    value_type: Type,
    replaced: Option<Type>,
    bytes: &'a [u8],
    source: ValueSource,
    budget: &mut StepBudget,
) -> Result<UnknownMembers<'a>, Mismatch> {
    let mut checker = Checker::new(bytes, source, budget);
    checker.check_item(value_type, replaced)?;
    checker.finish_check()
}

/// Checks that `bytes` from `source` are an argument for `parameters`: an array, a map by name, or null.
pub fn check_argument(
    schema: &Schema,
    parameters: &[Field],
    replaced: Option<(&Schema, &[Field])>,
    bytes: &[u8],
    source: ValueSource,
    budget: &mut StepBudget,
) -> Result<(), Mismatch> {
    let replaced = replaced.map(|(schema, fields)| Record::from_parameters(schema, fields));
    let mut checker = Checker::new(normalize_argument(bytes), source, budget);
    checker.check_parameters(Record::from_parameters(schema, parameters), replaced)?;
    checker.finish_check().map(drop)
}

/// Like [`check_argument`] from [`ValueSource::Closed`], for `replaced` parameters in a [`TypeHistory`](super::TypeHistory).
pub fn check_recorded_argument(
    (schema, parameters): (&Schema, &[Field]),
    replaced: Type,
    bytes: &[u8],
    budget: &mut StepBudget,
) -> Result<(), Mismatch> {
    let mut checker = Checker::new(normalize_argument(bytes), ValueSource::Closed, budget);
    checker.check_parameters(Record::from_parameters(schema, parameters), Record::from_type(replaced))
}

/// Returns where the argument `bytes` has a hidden member of `parameters`, which is a type of a [`TypeHistory`](super::TypeHistory).
/// A field does not count if it has its default. The error is an exceeded `budget`.
pub fn find_withdrawn_member(
    parameters: Type,
    bytes: &[u8],
    budget: &mut StepBudget,
) -> Result<Option<Mismatch>, Mismatch> {
    let Some(record) = Record::from_type(parameters) else { return Ok(None) };
    let mut checker = Checker::new(normalize_argument(bytes), ValueSource::Service, budget);
    // After any other mismatch, the module does not decode the argument.
    let mismatch = checker.check_parameters(record, None).err().filter(|_| checker.has_withdrawn_member);
    budget.take_steps(0).map(|()| mismatch)
}

/// Returns where `parameters` would round a float in the argument `bytes` of a service. The error is an exceeded `budget`.
pub fn find_rounded_float(
    (schema, parameters): (&Schema, &[Field]),
    bytes: &[u8],
    budget: &mut StepBudget,
) -> Result<Option<Mismatch>, Mismatch> {
    let [rounding_result, exact_result] = [true, false].map(|may_round| {
        let mut checker =
            Checker { may_round, ..Checker::new(normalize_argument(bytes), ValueSource::Service, budget) };
        checker.check_parameters(Record::from_parameters(schema, parameters), None)
    });
    budget.take_steps(0).map(|()| exact_result.err().filter(|_| rounding_result.is_ok()))
}

/// The parts of a value whose meaning the schema of their writer decides, and not their bytes. Defaults and arrays are listed only
/// where the written type is unknown.
#[derive(Debug, Default)]
pub struct OpaqueParts<'a> {
    /// The item of each `Encoded<T>`, after the index of its type in [`Schema::encoded_nodes`].
    pub encoded_items: Vec<(usize, &'a [u8])>,
    /// The first of those items to which its written type, a declared one, applies a default.
    pub defaulted_item: Option<&'a [u8]>,
    /// The node of a struct, or `None` for the parameters, and the index of a field that takes its default.
    pub defaulted_fields: BTreeSet<(Option<NodeIndex>, usize)>,
    /// The first item of each `array` struct, by node.
    pub array_structs: BTreeMap<NodeIndex, &'a [u8]>,
}

/// Returns the parts of the stored value `bytes`, up to the first mismatch. The type `written` does not describe the content of an
/// `Encoded<T>`, or a member in a slot that is none of its hidden members.
pub fn list_opaque_parts<'a>(
    value_type: Type,
    written: Option<Type>,
    bytes: &'a [u8],
    budget: &mut StepBudget,
) -> OpaqueParts<'a> {
    let checker = Checker { is_untyped: written.is_none(), ..Checker::new(bytes, ValueSource::Storage, budget) };
    checker.collect_opaque_parts(|checker| checker.check_item(value_type, written))
}

/// Like [`list_opaque_parts`], for an argument.
pub fn list_opaque_argument_parts<'a>(
    (schema, parameters): (&Schema, &[Field]),
    written: Option<(&Schema, &[Field])>,
    bytes: &'a [u8],
    budget: &mut StepBudget,
) -> OpaqueParts<'a> {
    let written = written.map(|(schema, fields)| Record::from_parameters(schema, fields));
    let checker = Checker {
        is_untyped: written.is_none(),
        ..Checker::new(normalize_argument(bytes), ValueSource::Service, budget)
    };
    checker
        .collect_opaque_parts(|checker| checker.check_parameters(Record::from_parameters(schema, parameters), written))
}

fn normalize_argument(bytes: &[u8]) -> &[u8] {
    if matches!(bytes, [] | [NULL_BYTE]) { &[0x80] } else { bytes }
}

/// Returns a canonical form of the stored value `bytes`. Those of two values are equal if and only if the values are.
pub(super) fn canonicalize_value(value_type: Type, bytes: &[u8], budget: &mut StepBudget) -> Result<Vec<u8>, Mismatch> {
    Checker::new(bytes, ValueSource::UndeclaredStorage, budget).canonicalize_input(value_type)
}

/// A struct or a list of parameters.
#[derive(Clone, Copy)]
struct Record<'s> {
    schema: &'s Schema,
    /// It is `None` for parameters.
    node: Option<NodeIndex>,
    layout: StructLayout,
    fields: &'s [Field],
    hidden_members: &'s [HiddenMember],
}

impl<'s> Record<'s> {
    fn from_parameters(schema: &'s Schema, fields: &'s [Field]) -> Self {
        Self { schema, node: None, layout: StructLayout::Array, fields, hidden_members: &[] }
    }

    /// Returns the hidden fields with `name`.
    fn list_hidden_fields(self, name: &[u8], budget: &mut StepBudget) -> Result<Vec<Field>, Mismatch> {
        budget.take_steps(self.hidden_members.len())?;
        let members = self.hidden_members.iter().filter(|member| member.name.as_bytes() == name);
        Ok(members.filter_map(HiddenMember::build_field).collect())
    }

    fn from_type(value_type: Type<'s>) -> Option<Self> {
        let Node::Struct(definition) = value_type.get_node() else { return None };
        let (schema, layout) = (value_type.schema, definition.layout);
        Some(Self {
            schema,
            node: Some(value_type.index),
            layout,
            fields: &definition.fields,
            hidden_members: schema.get_hidden_members(value_type.index),
        })
    }
}

/// Returns the type with which `container` reads the element `index` of an array.
fn find_element_type(container: Option<Type>, index: usize) -> Option<Type> {
    let node = match container?.get_node() {
        Node::List(element) | Node::Set(element) => *element,
        Node::Tuple(elements) => *elements.get(index)?,
        Node::Struct(definition) => definition.fields.get(index)?.node,
        _ => return None,
    };
    Some(container?.schema.get_type(node))
}

/// Returns whether `new` is another kind of container with the encoding of `old`, so that the check cannot pair their
/// contents to compare field indices and defaults. A collection of scalars has neither. A sequence applies no default.
fn has_unpaired_contents(old: Type, new: &Node) -> bool {
    let is_composite = |child: &NodeIndex| {
        use Node::{Enum, List, Map, Option, Set, Struct, Tuple};
        old.schema.get_type(*child).may_be_encoded()
            || matches!(
                old.schema.resolve_node(*child),
                Option(_) | List(_) | Set(_) | Map(..) | Tuple(_) | Struct(_) | Enum(_)
            )
    };
    let is_array_struct = matches!(new, Node::Struct(definition) if definition.layout == StructLayout::Array);
    match (old.get_node(), new) {
        (Node::Enum(_), Node::Struct(_) | Node::Map(..)) | (Node::Struct(_), Node::Enum(_) | Node::Map(..)) => true,
        (Node::Struct(definition), Node::List(_) | Node::Set(_) | Node::Tuple(_)) => {
            definition.fields.iter().any(|field| field.default.is_some())
        }
        (Node::Map(key, value), Node::Struct(_) | Node::Enum(_)) => is_composite(key) || is_composite(value),
        (Node::List(element) | Node::Set(element), _) if is_array_struct => is_composite(element),
        (Node::Tuple(elements), _) if is_array_struct => elements.iter().any(is_composite),
        _ => false,
    }
}

fn is_uuid_text(text: &[u8]) -> bool {
    let is_valid = |(index, byte): (usize, &u8)| match index {
        8 | 13 | 18 | 23 => *byte == b'-',
        _ => byte.is_ascii_hexdigit(),
    };
    text.len() == 36 && text.iter().enumerate().all(is_valid)
}

fn describe_head(head: Head) -> String {
    match head {
        Head::Unsigned(value) => format!("the integer {value}"),
        Head::Negative(value) => format!("the integer {}", -1 - i128::from(value)),
        Head::Bytes(bytes) => format!("a byte string of {} bytes", bytes.len()),
        Head::Text(_) => "a text string".into(),
        Head::Array(_) => "an array".into(),
        Head::Map(_) => "a map".into(),
        Head::Tag(tag) => format!("an item with the tag {tag}"),
        Head::Bool(_) => "a boolean".into(),
        Head::Null => "null".into(),
        Head::Float(value) => format!("the float {value:?}"),
    }
}

struct Checker<'a, 'b> {
    input: &'a [u8],
    reader: Reader<'a>,
    source: ValueSource,
    budget: &'b mut StepBudget,
    depth: u32,
    /// Whether the first level is a list of parameters, of which none is skipped.
    is_argument: bool,
    /// The canonical form of the current set element or map key.
    canonical: Option<Vec<u8>>,
    unknown_members: UnknownMembers<'a>,
    /// Whether the check has failed on a hidden member of the type that reads the value.
    has_withdrawn_member: bool,
    /// It is set while they are collected.
    opaque_parts: Option<OpaqueParts<'a>>,
    /// Whether the type that has written the current item is unknown.
    is_untyped: bool,
    /// Whether a float in a message may be rounded.
    may_round: bool,
}

impl<'a, 'b> Checker<'a, 'b> {
    fn new(input: &'a [u8], source: ValueSource, budget: &'b mut StepBudget) -> Self {
        let reader = Reader::new(input);
        Self {
            input,
            reader,
            source,
            budget,
            depth: 0,
            is_argument: false,
            canonical: None,
            unknown_members: BTreeMap::new(),
            has_withdrawn_member: false,
            opaque_parts: None,
            is_untyped: false,
            may_round: true,
        }
    }

    fn collect_opaque_parts(mut self, check: impl FnOnce(&mut Self) -> Result<(), Mismatch>) -> OpaqueParts<'a> {
        self.opaque_parts = Some(OpaqueParts::default());
        let _ = check(&mut self);
        self.opaque_parts.unwrap_or_default()
    }

    /// Runs `check`, for an item that also has an unknown written type if `is_untyped`.
    fn check_with_typing<T>(&mut self, is_untyped: bool, check: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.is_untyped;
        self.is_untyped |= is_untyped;
        let result = check(self);
        self.is_untyped = outer;
        result
    }

    /// Checks an array, or a map by name.
    fn check_parameters(&mut self, record: Record, replaced: Option<Record>) -> Result<(), Mismatch> {
        self.is_argument = true;
        let head = self.read_head()?;
        let layout = if let Head::Map(_) = head { StructLayout::Closed } else { StructLayout::Array };
        self.check_record(head, Record { layout, ..record }, replaced.map(|replaced| Record { layout, ..replaced }))
    }

    fn refuse_withdrawn_member(&mut self, name: impl AsRef<[u8]>) -> Mismatch {
        self.has_withdrawn_member = true;
        Mismatch::new(format!("has `{}`", format_name(name)))
    }

    /// Checks the next item, without consuming it, for each of `hidden_types` that may have written it.
    fn check_hidden_types(&mut self, value_type: Type, hidden_types: &[Type]) -> Result<(), Mismatch> {
        // Each part is collected once.
        for hidden_type in if self.opaque_parts.is_none() { hidden_types } else { &[] } {
            let (reader, canonical) = (self.reader.clone(), self.canonical.take());
            self.check_item(value_type, Some(*hidden_type)).map_err(Mismatch::blame_earlier_module)?;
            (self.reader, self.canonical) = (reader, canonical);
        }
        Ok(())
    }

    fn finish_check(self) -> Result<UnknownMembers<'a>, Mismatch> {
        match self.reader.get_remaining_bytes() {
            0 => Ok(self.unknown_members),
            length => Err(Mismatch::new(format!("is followed by {length} bytes"))),
        }
    }

    fn canonicalize_input(mut self, value_type: Type) -> Result<Vec<u8>, Mismatch> {
        let canonical = self.capture_canonical(|checker| checker.check_item(value_type, None))?;
        self.finish_check().map(|_| canonical)
    }

    fn is_stored(&self) -> bool {
        matches!(self.source, ValueSource::Storage | ValueSource::UndeclaredStorage)
    }

    fn get_remainder(&self) -> &'a [u8] {
        &self.input[self.input.len() - self.reader.get_remaining_bytes()..]
    }

    fn read_head(&mut self) -> Result<Head<'a>, Mismatch> {
        self.budget.take_steps(1)?;
        self.reader.read_head().map_err(|error| Mismatch::new(format!("is malformed: {error}")))
    }

    fn check_nested(&mut self, check: impl FnOnce(&mut Self) -> Result<(), Mismatch>) -> Result<(), Mismatch> {
        if self.depth >= MAX_DEPTH {
            return Err(Mismatch::new(format!("is nested more than {MAX_DEPTH} levels deep")));
        }
        self.depth += 1;
        check(self)?;
        self.depth -= 1;
        Ok(())
    }

    /// Appends `part` with its length to the canonical form, if one is being built.
    fn append_canonical(&mut self, part: &[u8]) -> Result<(), Mismatch> {
        let Some(canonical) = &mut self.canonical else { return Ok(()) };
        canonical.extend((part.len() as u32).to_be_bytes().iter().chain(part));
        self.budget.take_steps(1 + part.len() / BYTES_PER_STEP)
    }

    fn capture_canonical(
        &mut self,
        check: impl FnOnce(&mut Self) -> Result<(), Mismatch>,
    ) -> Result<Vec<u8>, Mismatch> {
        // An allocation and an insertion into a set take about this many steps.
        self.budget.take_steps(16)?;
        let outer = self.canonical.replace(Vec::new());
        check(self)?;
        Ok(std::mem::replace(&mut self.canonical, outer).unwrap_or_default())
    }

    fn skip_item(&mut self) -> Result<(), Mismatch> {
        let (mut remaining_count, item_count) = loop {
            match self.read_head()? {
                Head::Tag(_) => {}
                Head::Array(count) => break (count, 1),
                Head::Map(count) => break (count, 2),
                _ => return Ok(()),
            }
        };
        self.check_nested(|checker| {
            while checker.reader.has_next(&mut remaining_count) {
                (0..item_count).try_for_each(|_| checker.skip_item())?;
            }
            Ok(())
        })
    }

    fn check_item(&mut self, mut value_type: Type, replaced: Option<Type>) -> Result<(), Mismatch> {
        let replaced = replaced.map(Type::unwrap_options);
        while let Node::Option(content) = *value_type.get_node() {
            self.budget.take_steps(1)?;
            // Null has the empty canonical form, like an absent nullable field.
            if self.reader.skip_byte(NULL_BYTE) {
                return Ok(());
            }
            self.append_canonical(&[])?;
            value_type = value_type.schema.get_type(content);
            if self.get_remainder().starts_with(&SOME_HEAD) {
                self.read_head()?;
                return self.check_nested(|checker| checker.check_item(value_type, replaced));
            }
        }
        let (node, start) = (value_type.get_node(), self.get_remainder());
        if *node == Node::Dynamic {
            self.skip_item()?;
            let item = &start[..start.len() - self.reader.get_remaining_bytes()];
            if let Some(parts) = &mut self.opaque_parts
                && let Ok(index) = value_type.schema.encoded_nodes.binary_search(&value_type.index)
            {
                parts.encoded_items.push((index, item));
                if let Some(old) =
                    replaced.filter(|old| parts.defaulted_item.is_none() && *old.get_node() != Node::Dynamic)
                {
                    let has_default = |(node, index): &(Option<NodeIndex>, usize)| {
                        let record = node.and_then(|node| Record::from_type(old.schema.get_type(node)));
                        record.is_some_and(|record| record.fields[*index].default.is_some())
                    };
                    let fields = list_opaque_parts(old, None, item, self.budget).defaulted_fields;
                    parts.defaulted_item = fields.iter().any(has_default).then_some(item);
                }
            }
            return self.append_canonical(item);
        }
        if replaced.is_some_and(Type::may_be_encoded) {
            return self.check_with_typing(true, |checker| checker.check_item(value_type, None));
        }
        if let Some(old) = replaced.filter(|old| has_unpaired_contents(*old, node)) {
            return Err(Mismatch::new(format!(
                "is written as {} and read as {}",
                describe_node(old.get_node()),
                describe_node(node)
            )));
        }
        match (node, self.read_head()?) {
            (Node::List(_) | Node::Set(_) | Node::Tuple(_), Head::Array(count)) => {
                self.check_nested(|checker| checker.check_elements(count, value_type, replaced))
            }
            (&Node::Map(key, value), Head::Map(count)) => {
                let types = [key, value].map(|node| value_type.schema.get_type(node));
                self.check_nested(|checker| checker.check_entries(count, types, replaced))
            }
            (Node::Struct(_), head) => {
                let record = Record::from_type(value_type).expect("the type is a struct");
                self.check_record(head, record, replaced.and_then(Record::from_type))?;
                if let Some(parts) =
                    self.opaque_parts.as_mut().filter(|_| self.is_untyped && record.layout == StructLayout::Array)
                {
                    let item = &start[..start.len() - self.reader.get_remaining_bytes()];
                    parts.array_structs.entry(value_type.index).or_insert(item);
                }
                Ok(())
            }
            (Node::Enum(definition), Head::Text(name)) => {
                self.check_variant(value_type, definition, replaced, name, false)
            }
            (Node::Enum(definition), Head::Map(Some(1))) => self.check_nested(|checker| {
                let name = checker.read_member_name()?;
                checker.check_variant(value_type, definition, replaced, name, true)
            }),
            (_, head) if self.check_scalar(node, replaced, head)? => Ok(()),
            (_, head) => Err(Mismatch::new(format!("is {}; expected {}", describe_head(head), describe_node(node)))),
        }
    }

    /// Returns whether the item that starts with `head` is a value of `node`.
    fn check_scalar(&mut self, node: &Node, replaced: Option<Type>, head: Head) -> Result<bool, Mismatch> {
        let is_stored = self.is_stored();
        let may_round = match self.source {
            ValueSource::Closed => replaced.is_some_and(|replaced| *replaced.get_node() == Node::Float(32)),
            _ => self.may_round && !is_stored,
        };
        // The SDK of version 4 reads no float from such an integer, so no upgrade may rely on that.
        if let (Node::Float(bits), Head::Tag(_), ValueSource::Service | ValueSource::Client) = (node, head, self.source)
        {
            let value = self.read_integer(head, true)?.and_then(convert_integer_exactly);
            return Ok(value.is_some_and(|value| *bits == 64 || f64::from(value as f32) == value));
        }
        let mut accept_if = |is_valid: bool, canonical: &[u8]| self.append_canonical(canonical).map(|()| is_valid);
        match (node, head) {
            (Node::Unit, Head::Null) => Ok(true),
            (Node::Bool, Head::Bool(value)) => accept_if(true, &[value.into()]),
            (Node::Float(bits), Head::Float(value)) => {
                let narrow = value as f32;
                let is_rounded = may_round && narrow.is_finite() && narrow != 0.0;
                let is_valid = *bits == 64 || value.is_nan() || f64::from(narrow) == value || is_rounded;
                accept_if(is_valid, &value.to_be_bytes())
            }
            (Node::Float(bits), Head::Unsigned(argument) | Head::Negative(argument)) => {
                let integer = if let Head::Unsigned(_) = head { argument.into() } else { -1 - i128::from(argument) };
                let value = if *bits == 64 { integer as f64 } else { f64::from(integer as f32) };
                accept_if(value as i128 == integer, &value.to_be_bytes())
            }
            (Node::Char, Head::Unsigned(code)) => {
                accept_if(u32::try_from(code).ok().and_then(char::from_u32).is_some(), &code.to_be_bytes())
            }
            (Node::Char, Head::Text(text)) => {
                let letter = str::from_utf8(text).ok().and_then(|text| text.parse::<char>().ok());
                accept_if(letter.is_some(), &u64::from(letter.unwrap_or_default()).to_be_bytes())
            }
            (Node::Bytes(length), Head::Bytes(bytes)) => {
                accept_if(length.is_none_or(|length| length == bytes.len()), bytes)
            }
            (Node::Uuid, Head::Bytes(bytes)) => accept_if(bytes.len() == UUID_BYTES, bytes),
            (Node::Uuid, Head::Text(text)) if !is_stored && is_uuid_text(text) => {
                let digits = text.iter().filter_map(|byte| char::from(*byte).to_digit(16));
                accept_if(true, &digits.fold(0, |value, digit| value << 4 | u128::from(digit)).to_be_bytes())
            }
            (Node::Text, Head::Text(text)) => {
                let is_valid = accept_if(str::from_utf8(text).is_ok(), text)?;
                self.budget.take_steps(text.len() / (4 * BYTES_PER_STEP)).map(|()| is_valid)
            }
            (&Node::Unsigned(bits), _) => self.check_integer(head, bits, false),
            (&Node::Signed(bits), _) => self.check_integer(head, bits, true),
            _ => Ok(false),
        }
    }

    /// Returns whether the integer that starts with `head` is `-1 - n`, and `n`.
    fn read_integer(&mut self, head: Head, may_be_bignum: bool) -> Result<Option<(bool, u128)>, Mismatch> {
        Ok(Some(match head {
            Head::Unsigned(value) => (false, value.into()),
            Head::Negative(value) => (true, value.into()),
            Head::Tag(tag @ (2 | 3)) if may_be_bignum => match self.read_head()? {
                Head::Bytes(bytes) if bytes.len() <= 16 => {
                    (tag == 3, bytes.iter().fold(0, |value, byte| value << 8 | u128::from(*byte)))
                }
                _ => return Ok(None),
            },
            _ => return Ok(None),
        }))
    }

    fn check_integer(&mut self, head: Head, bits: u8, is_signed: bool) -> Result<bool, Mismatch> {
        let Some((is_negative, magnitude)) = self.read_integer(head, bits == 128)? else { return Ok(false) };
        let value = if is_negative { !magnitude } else { magnitude };
        self.append_canonical(&value.to_le_bytes()[..usize::from(bits / 8)])?;
        let max_magnitude = u128::MAX >> (128 - bits + u8::from(is_signed));
        Ok((is_signed || !is_negative) && magnitude <= max_magnitude)
    }

    /// Checks one item, and returns its canonical form if `needs_canonical` is set or an enclosing item needs one.
    fn check_part(&mut self, part: Type, replaced: Option<Type>, needs_canonical: bool) -> Result<Vec<u8>, Mismatch> {
        if needs_canonical || self.canonical.is_some() {
            return self.capture_canonical(|checker| checker.check_item(part, replaced));
        }
        self.check_item(part, replaced).map(|()| Vec::new())
    }

    fn check_elements(
        &mut self,
        mut count: Option<usize>,
        array: Type,
        replaced: Option<Type>,
    ) -> Result<(), Mismatch> {
        let (is_set, mut elements, mut index) = (matches!(array.get_node(), Node::Set(_)), BTreeSet::new(), 0);
        while self.reader.has_next(&mut count) {
            let element = find_element_type(Some(array), index)
                .ok_or_else(|| Mismatch::new(format!("has more than {index} elements")))?;
            let canonical = self
                .check_part(element, find_element_type(replaced, index), is_set)
                .map_err(|mismatch| mismatch.prepend_segment(format_args!("[{index}]")))?;
            if !is_set {
                self.append_canonical(&canonical)?;
            } else if !elements.insert(canonical) {
                return Err(Mismatch::new(format!("has a duplicate at index {index}; expected a set")));
            }
            index += 1;
        }
        match array.get_node() {
            Node::Tuple(types) if types.len() != index => {
                Err(Mismatch::new(format!("has {index} elements; expected {}", types.len())))
            }
            _ => elements.iter().try_for_each(|element| self.append_canonical(element)),
        }
    }

    fn check_entries(
        &mut self,
        mut count: Option<usize>,
        [key_type, value_type]: [Type; 2],
        replaced: Option<Type>,
    ) -> Result<(), Mismatch> {
        let [replaced_key, replaced_value] = match replaced.map(|map| (map.schema, map.get_node())) {
            Some((schema, &Node::Map(key, value))) => [key, value].map(|node| Some(schema.get_type(node))),
            _ => [None; 2],
        };
        let mut entries = BTreeMap::new();
        while self.reader.has_next(&mut count) {
            let index = entries.len();
            let locate = |part| move |mismatch: Mismatch| mismatch.prepend_segment(format_args!(".{part}[{index}]"));
            let key = self.check_part(key_type, replaced_key, true).map_err(locate("keys"))?;
            let value = self.check_part(value_type, replaced_value, false).map_err(locate("values"))?;
            if entries.insert(key, value).is_some() {
                return Err(Mismatch::new(format!("has a duplicate key at index {index}")));
            }
        }
        entries.iter().flat_map(|(key, value)| [key, value]).try_for_each(|part| self.append_canonical(part))
    }

    fn read_member_name(&mut self) -> Result<&'a [u8], Mismatch> {
        match self.read_head()? {
            Head::Text(name) => Ok(name),
            head => Err(Mismatch::new(format!("has {} as a key; expected a name", describe_head(head)))),
        }
    }

    /// Returns the index of the field `name`, which is usually `expected_index`.
    fn find_field(&mut self, fields: &[Field], name: &[u8], expected_index: usize) -> Result<Option<usize>, Mismatch> {
        if fields.get(expected_index).is_some_and(|field| field.name.as_bytes() == name) {
            return Ok(Some(expected_index));
        }
        self.budget.take_steps(fields.len())?;
        Ok(fields.iter().position(|field| field.name.as_bytes() == name))
    }

    /// Returns the field of `replaced` that reads the same member as the field `index` of `record`, and its type.
    fn find_replaced_field<'s>(
        &mut self,
        record: Record,
        replaced: Option<Record<'s>>,
        index: usize,
    ) -> Result<Option<(&'s Field, Type<'s>)>, Mismatch> {
        let Some(Record { schema, fields, hidden_members, .. }) = replaced else { return Ok(None) };
        let name = &record.fields[index].name;
        let field = match record.layout {
            StructLayout::Array => fields.get(index),
            _ => self.find_field(fields, name.as_bytes(), index)?.map(|index| &fields[index]),
        };
        // A stored array has null for each hidden member.
        let hidden_members =
            if self.is_argument && record.layout == StructLayout::Array { hidden_members } else { &[] };
        self.budget.take_steps(hidden_members.len())?;
        let hidden_names =
            hidden_members.iter().filter(|member| member.index == Some(index)).map(|member| &member.name);
        match field.iter().map(|field| &field.name).chain(hidden_names).find(|other| *other != name) {
            Some(other) => Err(Mismatch::new(format!("has the index of the field `{}`", format_name(other)))),
            None => Ok(field.map(|field| (field, schema.get_type(field.node)))),
        }
    }

    fn check_record(&mut self, head: Head, record: Record, replaced: Option<Record>) -> Result<(), Mismatch> {
        let is_array = record.layout == StructLayout::Array;
        let mut count = match head {
            Head::Array(count) if is_array => count,
            Head::Map(count) if !is_array => count,
            _ => return Err(Mismatch::new(format!("is {}; expected a struct", describe_head(head)))),
        };
        self.budget.take_steps(4 + record.fields.len())?;
        let locate = |index: usize| move |mismatch: Mismatch| mismatch.prepend_member(&record.fields[index].name);
        // Whether each field has occurred, and its canonical form unless it is absent or null.
        let mut values = vec![(false, None); record.fields.len()];
        self.check_nested(|checker| {
            let mut next_index = 0;
            while checker.reader.has_next(&mut count) {
                let name = if is_array { &[] } else { checker.read_member_name()? };
                let index = match is_array {
                    true => Some(next_index).filter(|index| *index < values.len()),
                    false => checker.find_field(record.fields, name, next_index)?,
                };
                let is_null = checker.reader.skip_byte(NULL_BYTE);
                let Some(index) = index else {
                    checker.budget.take_steps(1)?;
                    if !is_null {
                        checker.check_unknown_field(record, replaced, name, next_index)?;
                    }
                    next_index += usize::from(is_array);
                    continue;
                };
                next_index = index + 1;
                if std::mem::replace(&mut values[index].0, true) {
                    return Err(locate(index)(Mismatch::new("occurs twice")));
                }
                if !is_null {
                    values[index].1 = Some(checker.check_field(record, replaced, index).map_err(locate(index))?);
                }
            }
            values.into_iter().enumerate().try_for_each(|(index, (has_occurred, value))| match value {
                Some(canonical) => checker.append_canonical(&canonical),
                None => {
                    // Serde can give an absent field of any type a default, but no parameter.
                    if let Some(parts) = &mut checker.opaque_parts
                        && checker.is_untyped
                        && (record.fields[index].default.is_some() || (!has_occurred && record.node.is_some()))
                    {
                        parts.defaulted_fields.insert((record.node, index));
                    }
                    checker.check_absent_field(record, replaced, index).map_err(locate(index))
                }
            })
        })
    }

    fn check_field(&mut self, record: Record, replaced: Option<Record>, index: usize) -> Result<Vec<u8>, Mismatch> {
        let replaced_type = self.find_replaced_field(record, replaced, index)?.map(|(_, field_type)| field_type);
        let field_type = record.schema.get_type(record.fields[index].node);
        let Some(replaced) = replaced.filter(|_| replaced_type.is_none()) else {
            return self.check_part(field_type, replaced_type, false);
        };
        let fields = replaced.list_hidden_fields(record.fields[index].name.as_bytes(), self.budget)?;
        let hidden_types = Vec::from_iter(fields.iter().map(|field| replaced.schema.get_type(field.node)));
        self.check_hidden_types(field_type, &hidden_types)?;
        self.check_with_typing(hidden_types.is_empty(), |checker| {
            checker.check_part(field_type, hidden_types.first().copied(), false)
        })
    }

    fn check_absent_field(&mut self, record: Record, replaced: Option<Record>, index: usize) -> Result<(), Mismatch> {
        let field = &record.fields[index];
        let field_type = record.schema.get_type(field.node);
        if !record.schema.is_optional(field) {
            return Err(Mismatch::new("is absent and has no default"));
        }
        if let Some(replaced_field) = self.find_replaced_field(record, replaced, index)?
            && !has_same_default(replaced_field, (field, field_type), self.budget)?
        {
            return Err(Mismatch::new("is absent, and its default changes"));
        }
        if let Some(replaced) = replaced {
            for hidden in replaced.list_hidden_fields(field.name.as_bytes(), self.budget)? {
                let hidden_type = replaced.schema.get_type(hidden.node);
                if replaced.schema.is_optional(&hidden)
                    && !has_same_default((&hidden, hidden_type), (field, field_type), self.budget)?
                {
                    return Err(Mismatch::new("is absent, and its default changes").blame_earlier_module());
                }
            }
        }
        let canonical = match field.default.as_ref().filter(|_| self.canonical.is_some()) {
            Some(default) => {
                let checker = Checker::new(default, ValueSource::UndeclaredStorage, self.budget);
                Checker { depth: self.depth, ..checker }.canonicalize_input(field_type)?
            }
            None => Vec::new(),
        };
        self.append_canonical(&canonical)
    }

    /// Checks the value of the field `name`, or of the element `index` of an array, which `record` lacks. It is not null.
    fn check_unknown_field(
        &mut self,
        record: Record,
        replaced: Option<Record>,
        name: &'a [u8],
        index: usize,
    ) -> Result<(), Mismatch> {
        if record.layout == StructLayout::Array {
            return Err(match record.hidden_members.iter().find(|member| member.index == Some(index)) {
                Some(member) => self.refuse_withdrawn_member(&member.name),
                None => Mismatch::new(format!("has more than {} elements", record.fields.len())),
            });
        }
        let replaced_field = match replaced {
            Some(replaced) => self.find_field(replaced.fields, name, 0)?.map(|index| &replaced.fields[index]),
            None => None,
        };
        let (was_unknown, is_parameter) =
            (replaced.is_some() && replaced_field.is_none(), self.is_argument && self.depth == 1);
        // No item starts with another one. Skipping a default loses nothing.
        let value = self.get_remainder();
        let is_default = |field: &Field| field.default.as_ref().is_some_and(|default| value.starts_with(default));
        if self.source == ValueSource::Service && !record.list_hidden_fields(name, self.budget)?.iter().all(is_default)
        {
            return Err(self.refuse_withdrawn_member(name));
        }
        match (record.layout, self.source) {
            (StructLayout::Open, ValueSource::Storage) => self.record_unknown_member(name, was_unknown)?,
            (_, ValueSource::Service) if !is_parameter => {}
            (_, ValueSource::Closed) if !is_parameter && (was_unknown || replaced_field.is_some_and(is_default)) => {}
            _ => return Err(Mismatch::new(format!("has the unknown field `{}`", format_name(name)))),
        }
        self.skip_item()
    }

    fn record_unknown_member(&mut self, name: &'a [u8], was_unknown: bool) -> Result<(), Mismatch> {
        *self.unknown_members.entry(name).or_default() |= !was_unknown;
        self.budget.take_steps(16)
    }

    fn check_variant(
        &mut self,
        value_type: Type,
        definition: &Enum,
        replaced: Option<Type>,
        name: &'a [u8],
        has_content: bool,
    ) -> Result<(), Mismatch> {
        let (schema, mut hidden_types) = (value_type.schema, Vec::new());
        if let Some(replaced) = replaced {
            let contents =
                replaced.find_hidden_members(name, self.budget)?.into_iter().filter_map(|member| member.content);
            hidden_types.extend(contents.map(|content| replaced.schema.get_type(content)));
        }
        let replaced = replaced.and_then(|replaced| match replaced.get_node() {
            Node::Enum(definition) => Some((replaced.schema, definition)),
            _ => None,
        });
        self.budget
            .take_search_steps(definition.variants.len() + replaced.map_or(0, |(_, other)| other.variants.len()))?;
        let replaced_variant = replaced.map(|(schema, definition)| (schema, definition.find_variant(name)));
        self.append_canonical(name)?;
        let Some(variant) = definition.find_variant(name) else {
            if self.source == ValueSource::Service && !value_type.find_hidden_members(name, self.budget)?.is_empty() {
                return Err(self.refuse_withdrawn_member(name));
            }
            let was_unknown = matches!(replaced_variant, Some((_, None)));
            let is_accepted = definition.slot_name.as_ref().is_some_and(|slot_name| match self.source {
                ValueSource::UndeclaredStorage => slot_name.as_bytes() == name && !has_content,
                ValueSource::Closed => was_unknown,
                _ => true,
            });
            if !is_accepted {
                return Err(Mismatch::new(format!("has the unknown variant `{}`", format_name(name))));
            }
            if self.is_stored() {
                self.record_unknown_member(name, was_unknown)?;
            }
            return if has_content { self.skip_item() } else { Ok(()) };
        };
        let replaced = replaced_variant.and_then(|(schema, variant)| Some(schema.get_type(variant?.content?)));
        let result = match variant.content {
            Some(content) if has_content => {
                let (content, replaced) = (schema.get_type(content), replaced.or(hidden_types.first().copied()));
                let is_untyped = replaced_variant.is_some() && replaced.is_none();
                self.check_hidden_types(content, &hidden_types)
                    .and_then(|()| self.check_with_typing(is_untyped, |checker| checker.check_item(content, replaced)))
            }
            Some(_) => Err(Mismatch::new("has no content")),
            None if !has_content || self.reader.skip_byte(NULL_BYTE) => Ok(()),
            None => Err(Mismatch::new("has content; expected a unit variant")),
        };
        result.map_err(|mismatch| mismatch.prepend_member(&variant.name))
    }
}

/// Returns whether the optional fields `old` and `new` have equal defaults: as values of the new type, and of the old one if it decodes
/// both. A type does not compare the members in its slots, so extending an open type changes no default that contains it.
pub(super) fn has_same_default(
    (old, old_type): (&Field, Type),
    (new, new_type): (&Field, Type),
    budget: &mut StepBudget,
) -> Result<bool, Mismatch> {
    let (Some(old), Some(new)) = (&old.default, &new.default) else { return Ok(old.default == new.default) };
    let mut compare_defaults = |value_type| {
        let [old, new] = [old, new]
            .map(|bytes| Checker::new(bytes, ValueSource::Storage, budget).canonicalize_input(value_type).ok());
        Some(old? == new?)
    };
    let is_same = old == new || (compare_defaults(new_type) == Some(true) && compare_defaults(old_type) != Some(false));
    budget.take_steps(new.len() / BYTES_PER_STEP).map(|()| is_same)
}
