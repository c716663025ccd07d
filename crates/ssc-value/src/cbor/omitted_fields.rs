//! Encodes a serde value with the fields that `skip_serializing_if` omits, so that an upgrade can compare them.
//!
//! Serde passes only the name of such a field. Its value is the *candidate* that is omitted again after it has been inserted and
//! decoded. A type that omits two values of one field already loses one of them in a write. A candidate that the field may
//! read as "the default" is no value, because it would match in both modules whatever their defaults are.
//!
//! **Invariant:** the result has the value of each omitted field that serde reports, or it is an error. An omitted element of a tuple
//! is an error.

use std::any::{TypeId, type_name};
use std::collections::VecDeque;
use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::entry_search::find_entry;
use super::round_trip::may_hide_variant;
use super::serializer::Serializer;
use super::{ARRAY, BREAK, BYTES, Error, FALSE, Head, MAP, NEGATIVE, NULL, Reader, TEXT, encode};

/// Starts the error for an omitted field whose value is none of the candidates.
pub const UNKNOWN_OMISSION_PREFIX: &str = "omits an unknown value of the field";
/// A lenient type matches several, so the more common one comes first. Unit variants and further integers follow.
const COMMON_CANDIDATES: [u8; 7] = [0, FALSE, FALSE + 1, TEXT, MAP, ARRAY, BYTES];
/// The search for a value omits the content of longer strings.
const MAX_COPIED_STRING_BYTES: usize = 256;

pub(super) struct Omission {
    /// Where the field would start.
    pub offset: usize,
    pub name: &'static str,
    /// Identifies the field among all of the type. It is 0 until its struct has ended.
    pub field_id: u64,
}

/// What a serializer records beside an encoding in which exactly the structs and the sequences have an indefinite length.
#[derive(Default)]
pub(super) struct Trace {
    /// In ascending order of their offsets.
    pub omissions: Vec<Omission>,
    /// That of the innermost field, element or content of a variant.
    type_name: &'static str,
    /// The offset of the item whose type is recorded as `probed_type`.
    probed_offset: usize,
    probed_type: &'static str,
    /// The name of the field with that item, and the number of open structs around it, until its struct has ended.
    open_probed_field: Option<(&'static str, usize)>,
    /// The `Omission::field_id` that this field would have, or 0 if the item is no field of a struct.
    probed_field_id: u64,
    probed_encoder: Option<FieldEncoder>,
    /// For each open struct: the hash of its type, tag and field names, and the number of earlier omissions.
    open_structs: Vec<(u64, usize)>,
}

/// Mixes the address of the constant `name` into `hash`, which takes less fuel than its content.
fn add_name(hash: u64, name: &str) -> u64 {
    (hash.rotate_left(29) ^ name.as_ptr().addr() as u64 ^ (name.len() as u64) << 48).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[inline(always)]
pub(super) fn is_option(type_name: &str) -> bool {
    type_name.as_bytes().starts_with(b"core::option::Option<")
}

/// Returns the name of the content of a `Box`, an `Rc` or an `Arc`, which serde treats as that content.
#[inline(always)]
fn strip_pointer(name: &[u8]) -> Option<&[u8]> {
    name.strip_prefix(b"alloc::boxed::Box<")
        .or(name.strip_prefix(b"alloc::rc::Rc<"))
        .or(name.strip_prefix(b"alloc::sync::Arc<"))
}

/// Returns whether `T` may have its own `Deserialize`, or point to such a type. It compiles to a constant.
#[inline(always)]
pub(super) fn is_custom_type<T: ?Sized>() -> bool {
    may_hide_variant::<T>() || strip_pointer(type_name::<T>().as_bytes()).is_some()
}

#[inline(always)]
pub(super) fn is_map(type_name: &str) -> bool {
    let name = strip_pointer(type_name.as_bytes()).unwrap_or(type_name.as_bytes());
    name.starts_with(b"alloc::collections::btree::map::")
        || name.starts_with(b"std::collections::hash::map::")
        || name.starts_with(b"serde_json::map::")
}

/// Encodes a field of one type without its struct, which would omit it. Only a serializer knows that this type is `Serialize`.
#[derive(Clone, Copy)]
pub(super) struct FieldEncoder(unsafe fn(TypeId, *const ()) -> Option<u8>);

impl FieldEncoder {
    #[inline(always)]
    pub fn new<T: Serialize + ?Sized>() -> Option<Self> {
        /// # Safety
        ///
        /// `reference` must point to a valid value of the type `type_id`.
        unsafe fn encode_reference<T: Serialize + ?Sized>(type_id: TypeId, reference: *const ()) -> Option<u8> {
            // SAFETY: `reference` points to a `&T` if the IDs are equal.
            let value = (type_id == typeid::of::<&T>()).then(|| unsafe { *reference.cast::<&T>() })?;
            Serializer::trace_value(value, 0).ok()?.0.first().copied()
        }
        if is_custom_type::<T>() { Some(Self(encode_reference::<T>)) } else { None }
    }

    /// Returns the first byte of the traced encoding of `value`, if that has the type of this encoder.
    #[inline]
    pub fn encode_head<T>(self, value: &T) -> Option<u8> {
        // SAFETY: The ID is that of the type of `value`.
        unsafe { self.0(typeid::of::<&T>(), std::ptr::from_ref(&value).cast()) }
    }
}

impl Trace {
    pub fn new(probed_offset: usize) -> Self {
        Self { probed_offset, ..Self::default() }
    }

    #[inline(never)]
    pub fn start_item(&mut self, type_name: &'static str, offset: usize) {
        self.type_name = type_name;
        if offset == self.probed_offset {
            self.probed_type = type_name;
        }
    }

    /// Instances of a generic struct share its `name`, but not the name of their type.
    pub fn start_struct(&mut self, name: &'static str) {
        self.open_structs.push((add_name(add_name(0, self.type_name), name), self.omissions.len()));
    }

    /// The variants of a tagged enum differ in their tags, and those of an untagged one in the names of their fields.
    pub fn add_field_name(&mut self, name: &'static str) {
        self.open_structs.last_mut().into_iter().for_each(|(hash, _)| *hash = add_name(*hash, name));
    }

    /// Adds a field that is not omitted, whose value starts at `offset`.
    #[inline(never)]
    pub fn start_field(&mut self, name: &'static str, offset: usize, encoder: Option<FieldEncoder>) {
        self.add_field_name(name);
        if offset == self.probed_offset {
            self.probed_encoder = encoder;
            self.open_probed_field = Some((name, self.open_structs.len()));
        }
    }

    pub fn add_tag(&mut self, encoding: &[u8]) {
        if let Some((hash, _)) = self.open_structs.last_mut() {
            *hash = encoding.iter().fold(*hash, |hash, byte| add_name(hash ^ u64::from(*byte), ""));
        }
    }

    pub fn end_struct(&mut self) {
        let Some((hash, earlier_count)) = self.open_structs.pop() else { return };
        let compute_field_id = |name| add_name(hash, name) | 1;
        if let Some((name, _)) = self.open_probed_field.take_if(|(_, depth)| *depth > self.open_structs.len()) {
            self.probed_field_id = compute_field_id(name);
        }
        for omission in self.omissions[earlier_count..].iter_mut().filter(|omission| omission.field_id == 0) {
            omission.field_id = compute_field_id(omission.name);
        }
    }
}

pub(super) struct TracedItem {
    pub bytes: Vec<u8>,
    pub omissions: Vec<Omission>,
    /// Whether the decoded item had an array with fewer elements than its tuple.
    pub has_short_tuple: bool,
    /// The variants of an enum that has accepted an empty name.
    pub probed_variants: &'static [&'static str],
    /// The type as which the probed field was decoded. Within a tagged or untagged enum, that is serde's buffer.
    pub decoded_type: &'static str,
    /// The type as which it was encoded, or nothing if it was omitted.
    pub encoded_type: &'static str,
    /// Identifies the field that has `encoded_type`.
    pub encoded_field_id: u64,
    /// The encoder of `encoded_type`, if that is a custom type.
    pub encoder: Option<FieldEncoder>,
    /// The first byte that the given encoder writes for the decoded field. Serde's buffer and `deserialize_with` hide that field.
    pub decoded_head: Option<u8>,
}

/// Decodes an item as a serde type, and traces the result. The value of the probed field starts at the offset, which is 0 without one.
type TraceItem = fn(&[u8], usize, Option<FieldEncoder>) -> Result<TracedItem, Error>;

fn trace_decoded_item<T: Serialize + DeserializeOwned>(
    item: &[u8],
    probed_offset: usize,
    encoder: Option<FieldEncoder>,
) -> Result<TracedItem, Error> {
    let mut reader = Reader::new(item);
    reader.probed_encoder = encoder;
    reader.probed_remaining_bytes = item.len() - probed_offset;
    let value: T = reader.read_value()?;
    reader.check_end()?;
    let (bytes, trace) = Serializer::trace_value(&value, probed_offset)?;
    Ok(TracedItem {
        bytes,
        omissions: trace.omissions,
        decoded_type: reader.probed_type,
        encoded_type: trace.probed_type,
        encoded_field_id: trace.probed_field_id,
        encoder: trace.probed_encoder,
        decoded_head: reader.probed_head,
        has_short_tuple: reader.has_short_tuple,
        probed_variants: reader.probed_variants,
    })
}

/// The encoded name and value of each omitted field of one type, or nothing for a null one. It is sorted by `Omission::field_id`.
#[derive(Default)]
pub struct OmittedValues(Vec<(u64, Vec<u8>)>);

impl OmittedValues {
    /// Decodes `item` as `T`, and encodes the result with its omitted fields, except the null ones.
    pub fn reencode_item<T: Serialize + DeserializeOwned>(&mut self, item: &[u8]) -> Result<Vec<u8>, Error> {
        self.insert_values(item, trace_decoded_item::<T>)
    }

    fn insert_values(&mut self, item: &[u8], trace_item: TraceItem) -> Result<Vec<u8>, Error> {
        let traced = trace_item(item, 0, None)?;
        // Serde reports no omitted element, but the encoding is then too short again.
        if traced.has_short_tuple && trace_item(&traced.bytes, 0, None)?.has_short_tuple {
            return Err(describe_unknown_omission("at the end of a tuple"));
        }
        let (mut output, mut copied_bytes) = (Vec::new(), 0);
        for omission @ &Omission { offset, name, field_id } in &traced.omissions {
            let index = self.0.partition_point(|(id, _)| *id < field_id);
            if self.0.get(index).is_none_or(|(id, _)| *id != field_id) {
                let value = find_omitted_value(&traced.bytes, omission, trace_item);
                let value = value.ok_or_else(|| describe_unknown_omission(&["`", name, "`"].concat()))?;
                self.0
                    .insert(index, (field_id, if value == NULL { Vec::new() } else { [encode(name), value].concat() }));
            }
            if let entry @ [_, ..] = &self.0[index].1[..] {
                output.extend_from_slice(&traced.bytes[std::mem::replace(&mut copied_bytes, offset)..offset]);
                output.extend_from_slice(entry);
            }
        }
        output.extend_from_slice(&traced.bytes[copied_bytes..]);
        Ok(output)
    }
}

impl TracedItem {
    /// Returns whether both also omit the same fields. The order of the entries of a hash table does not affect the result.
    fn has_same_size(&self, other: &Self) -> bool {
        let sum_ids = |item: &Self| item.omissions.iter().fold(0, |sum, omission| omission.field_id.wrapping_add(sum));
        self.bytes.len() == other.bytes.len() && sum_ids(self) == sum_ids(other)
    }

    /// Returns whether the probed field has `deserialize_with`, for which serde derives a type of this name.
    fn has_decoding_function(&self) -> bool {
        self.decoded_type.contains("__DeserializeWith")
    }

    /// Returns whether the probed field was decoded as a custom type, other than serde's buffer.
    fn has_custom_type(&self) -> bool {
        !self.decoded_type.is_empty() && !self.decoded_type.contains("::content::Content")
    }
}

fn describe_unknown_omission(field: &str) -> Error {
    Error::new(format_args!("{UNKNOWN_OMISSION_PREFIX} {field}; remove its `skip_serializing_if`"))
}

/// Returns the encoding of the value of `omission`, which is one of `traced`.
fn find_omitted_value(traced: &[u8], omission: &Omission, trace_item: TraceItem) -> Option<Vec<u8>> {
    let Omission { offset, name, field_id } = *omission;
    let mut pruner = Pruner { input: traced, offset, output: Vec::new(), output_offset: 0 };
    pruner.copy_item(&mut Reader::new(traced)).ok()?;
    // A type that validates a string or a collection may refuse the pruned item.
    let (item, offset, expected) = match trace_item(&pruner.output, 0, None) {
        Ok(expected) => (&pruner.output[..], pruner.output_offset, expected),
        Err(_) => (traced, offset, trace_item(traced, 0, None).ok()?),
    };
    let key = encode(name);
    let trace_candidate = |value: &[u8], encoder| {
        let mut other =
            trace_item(&[&item[..offset], &key, value, &item[offset..]].concat(), offset + key.len(), encoder)?;
        // The candidate may select another variant of an enclosing untagged enum, whose types say nothing about this field.
        if other.encoded_field_id != field_id {
            other.encoded_type = "";
        }
        Ok::<_, Error>(other)
    };
    let insert_candidate = |value: &[u8]| trace_candidate(value, None);
    // Returns the first byte of the value as which the field reads `candidate`. The field was not omitted in `encoded`.
    let encode_decoded_head =
        |candidate: &[u8], encoded: &TracedItem| trace_candidate(candidate, Some(encoded.encoder?)).ok()?.decoded_head;
    let is_omitted = |other: &TracedItem| other.has_same_size(&expected);
    let null_match = insert_candidate(NULL).ok().filter(is_omitted);
    if null_match.as_ref().is_some_and(|other| is_option(other.decoded_type)) {
        return Some(NULL.to_vec());
    }
    let mut may_be_null = null_match.is_some();
    // Returns `false` if the field may have read `candidate`, which is omitted again, as its default.
    let is_value = |candidate: &[u8], other: &TracedItem| {
        let is_lenient = null_match.is_some() || other.has_decoding_function();
        let is_match = |neighbor: &[u8]| insert_candidate(neighbor).is_ok_and(|other| is_omitted(&other));
        // A custom type may read the candidate as its default. `other_heads` start the other integers or the other strings.
        // The first of `neighbors` that is not omitted gives the encoder.
        let is_converted = |neighbors: &[&[u8]], other_heads: Range<u8>| {
            let mut traced_neighbors = neighbors.iter().filter_map(|neighbor| insert_candidate(neighbor).ok());
            let encoded = traced_neighbors.find(|other| !other.encoded_type.is_empty());
            let head = encoded.and_then(|encoded| encode_decoded_head(candidate, &encoded));
            head.is_some_and(|head| other_heads.contains(&head))
        };
        match *candidate {
            [0 | NEGATIVE | TEXT | ARRAY | MAP] if other.has_decoding_function() => false,
            [0] if other.has_custom_type() && is_converted(&[&[1], &[2]], 1..BYTES) => false,
            [TEXT] if other.has_custom_type() && is_converted(&[&[TEXT | 1, b'?']], TEXT + 1..ARRAY) => false,
            [ARRAY] => !other.has_short_tuple,
            // If a neighbor matches too, the field reads a range of items alike, as an enum with `other` does.
            [TEXT] => !is_match(&[TEXT | 1, b'?']),
            _ if !is_lenient => true,
            [BYTES] => !is_match(&[BYTES | 1, 0]),
            [boolean] if boolean & !1 == FALSE => !is_match(&[boolean ^ 1]),
            [integer @ 0..24] => !is_match(&encode(&(integer + 1))) && !is_match(&encode(&integer.abs_diff(1))),
            [NEGATIVE] => !is_match(&[NEGATIVE | 1]),
            _ => true,
        }
    };
    // An empty map does not show the defaults of a struct, so it is a value only if the field is a standard map, or is encoded as
    // an empty map again. With an entry, the field is not omitted, which shows its type even within serde's buffer.
    let is_empty_map = |other: &TracedItem| {
        let encode_field = |map: &[u8]| match insert_candidate(map)? {
            other if other.encoded_type.is_empty() => Err(Error::new(format_args!("the field is not encoded"))),
            other => Ok(other),
        };
        is_map(other.decoded_type)
            || find_entry(&encode_field).is_some_and(|encoded| {
                let has_one_entry = encoded.bytes.get(offset + key.len()) == Some(&(MAP | 1));
                has_one_entry && (is_map(encoded.encoded_type) || encoded.encoded_type.starts_with("serde_json::"))
                    || encode_decoded_head(&[MAP], &encoded) == Some(MAP)
            })
    };
    let mut candidates = VecDeque::from(COMMON_CANDIDATES.map(|byte| vec![byte]));
    let mut integers = (1..24).chain([NEGATIVE]);
    while let Some(candidate) = candidates.pop_front().or_else(|| integers.next().map(|byte| vec![byte])) {
        let result = insert_candidate(&candidate);
        match &result {
            Ok(other) if is_omitted(other) => {
                if candidate == [MAP] && !is_empty_map(other) {
                    return None;
                } else if is_value(&candidate, other) {
                    return Some(candidate);
                }
            }
            // The field was encoded, so its type shows whether null was `None`.
            Ok(other) if may_be_null && !other.encoded_type.is_empty() => {
                let is_nullable = is_option(other.encoded_type) || other.encoded_type.starts_with("serde_json::");
                if is_nullable && !other.has_decoding_function() || encode_decoded_head(NULL, other) == Some(NULL[0]) {
                    return Some(NULL.to_vec());
                }
                // `serialize_with` hides the type.
                may_be_null = is_nullable || other.encoded_type.contains("__SerializeWith");
            }
            _ => {}
        }
        match result {
            _ if candidate != [TEXT] => {}
            Ok(other) => candidates.extend(other.probed_variants.iter().copied().map(encode)),
            // The error for an unknown variant quotes the known ones.
            Err(error) => candidates.extend(error.0.split('`').skip(1).step_by(2).map(encode)),
        }
    }
    may_be_null.then(|| NULL.to_vec())
}

/// Copies a traced item with one element of each collection, so that the cost of a candidate does not grow with their lengths.
struct Pruner<'a> {
    input: &'a [u8],
    /// The element that contains this offset of `input` is kept, or else the first one.
    offset: usize,
    output: Vec<u8>,
    /// Where `offset` is in `output`.
    output_offset: usize,
}

impl Pruner<'_> {
    fn get_position(&self, reader: &Reader) -> usize {
        self.input.len() - reader.get_remaining_bytes()
    }

    fn copy_item(&mut self, reader: &mut Reader) -> Result<(), Error> {
        let start = self.get_position(reader);
        let head = reader.read_untagged_head()?;
        let (mut remaining_count, item_count, is_collection) = match head {
            Head::Array(count) => (count, 1, count.is_none()),
            Head::Map(count) => (count, 2, count.is_some_and(|count| count > 1)),
            Head::Text(content) | Head::Bytes(content) if content.len() > MAX_COPIED_STRING_BYTES => {
                self.output.extend([if let Head::Text(_) = head { TEXT | 1 } else { BYTES | 1 }, b'0']);
                return Ok(());
            }
            _ => (Some(0), 0, false),
        };
        let is_indefinite = remaining_count.is_none();
        if is_collection && !is_indefinite {
            self.output.push(MAP | 1);
        } else {
            self.output.extend_from_slice(&self.input[start..self.get_position(reader)]);
        }
        let (content_start, mut is_first) = (self.output.len(), true);
        loop {
            let element_start = self.get_position(reader);
            if is_indefinite && element_start == self.offset {
                self.output_offset = self.output.len();
            }
            if !reader.has_next(&mut remaining_count) {
                break;
            }
            if is_collection && !std::mem::take(&mut is_first) {
                let mut element_reader = reader.clone();
                (0..item_count).try_for_each(|_| element_reader.read_item().map(drop))?;
                if !(element_start..self.get_position(&element_reader)).contains(&self.offset) {
                    *reader = element_reader;
                    continue;
                }
                self.output.truncate(content_start);
            }
            (0..item_count).try_for_each(|_| self.copy_item(reader))?;
        }
        self.output.extend(is_indefinite.then_some(BREAK));
        Ok(())
    }
}
