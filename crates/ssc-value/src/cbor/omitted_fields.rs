//! Encodes a serde value with the fields that `skip_serializing_if` omits, so that an upgrade can compare them.
//!
//! Serde passes only the name of such a field. Its value is the *candidate* that is omitted again after it has been inserted and
//! decoded. A type that omits two values of one field already loses one of them in a write.
//!
//! **Invariant:** the result has the value of each omitted field that serde reports, or it is an error.

use super::serializer::Serializer;
use super::{ARRAY, BREAK, BYTES, Error, FALSE, Head, MAP, NEGATIVE, NULL, Reader, TEXT, encode};

/// Starts the error for an omitted field whose value is none of the candidates.
pub const UNKNOWN_OMISSION_PREFIX: &str = "omits an unknown value of the field";
/// A lenient type matches several, so the more common one comes first. These are followed by the integers from 1 to 23, and by the unit variants of an enum.
const COMMON_CANDIDATES: [u8; 9] = [NULL[0], 0, FALSE, FALSE + 1, TEXT, MAP, ARRAY, BYTES, NEGATIVE];

/// The names of a struct and of its field.
pub(super) type FieldId = (&'static str, &'static str);

/// An encoding in which exactly the structs and the sequences have an indefinite length.
pub(super) struct TracedItem {
    pub(super) bytes: Vec<u8>,
    /// The offset at which each omitted field would start, in ascending order.
    pub(super) omissions: Vec<(usize, FieldId)>,
}

/// Decodes an item as a serde type, and traces the result.
type TraceItem = fn(&[u8]) -> Result<TracedItem, Error>;

/// The values of the omitted fields of one type. Each is searched for once per query.
#[derive(Default)]
pub struct OmittedValues(Vec<(FieldId, Vec<u8>)>);

impl OmittedValues {
    /// Decodes `item` as `T`, and encodes the result with its omitted fields, except the null ones.
    pub fn reencode_item<T: serde::Serialize + serde::de::DeserializeOwned>(
        &mut self,
        item: &[u8],
    ) -> Result<Vec<u8>, Error> {
        self.insert_values(item, |item| Serializer::trace_value(&super::decode::<T>(item)?))
    }

    fn insert_values(&mut self, item: &[u8], trace_item: TraceItem) -> Result<Vec<u8>, Error> {
        let traced = trace_item(item)?;
        let (mut output, mut copied_bytes, mut last_field) = (Vec::new(), 0, None);
        for &(offset, field) in &traced.omissions {
            if self.0.iter().all(|(other, _)| *other != field) {
                let value = find_omitted_value(&traced.bytes, (offset, field.1), trace_item);
                self.0.push((field, value.ok_or_else(|| describe_unknown_omission(field))?));
            }
            if let Some((_, value)) = self.0.iter().find(|(other, value)| *other == field && value != NULL) {
                output.extend_from_slice(&traced.bytes[copied_bytes..offset]);
                output.extend(encode(field.1).iter().chain(value));
                (copied_bytes, last_field) = (offset, Some(field));
            }
        }
        let Some(field) = last_field else { return Ok(traced.bytes) };
        output.extend_from_slice(&traced.bytes[copied_bytes..]);
        // Instances of a generic struct share their name, and so do the variants of a tagged enum.
        match trace_item(&output) {
            Ok(other) if other.has_same_size(&traced) => Ok(output),
            _ => Err(describe_unknown_omission(field)),
        }
    }
}

impl TracedItem {
    /// The order of the entries of a hash table does not affect the result.
    fn has_same_size(&self, other: &Self) -> bool {
        (self.bytes.len(), self.omissions.len()) == (other.bytes.len(), other.omissions.len())
    }
}

fn describe_unknown_omission((struct_name, field_name): FieldId) -> Error {
    Error::new(format_args!("{UNKNOWN_OMISSION_PREFIX} `{struct_name}.{field_name}`; remove its `skip_serializing_if`"))
}

/// Returns the encoding of the field `name` that `traced` omits at `offset`.
fn find_omitted_value(traced: &[u8], (offset, name): (usize, &str), trace_item: TraceItem) -> Option<Vec<u8>> {
    let mut pruner = Pruner { input: traced, offset, output: Vec::new(), output_offset: 0 };
    pruner.copy_item(&mut Reader::new(traced)).ok()?;
    // A type that validates the length of a collection may refuse the pruned item.
    let (item, offset, expected) = match trace_item(&pruner.output) {
        Ok(expected) => (&pruner.output[..], pruner.output_offset, expected),
        Err(_) => (traced, offset, trace_item(traced).ok()?),
    };
    let mut candidates = Vec::from_iter(COMMON_CANDIDATES.into_iter().chain(1..24).map(|byte| vec![byte]));
    let (key, mut index) = (encode(name), 0);
    let insert_candidate = |value: &[u8]| trace_item(&[&item[..offset], &key, value, &item[offset..]].concat());
    // An empty map does not show the defaults of a struct, which ignores or refuses a further name.
    let is_struct = || match insert_candidate(&[MAP | 1, TEXT, NULL[0]]) {
        Ok(other) => other.has_same_size(&expected),
        Err(error) => error.0.starts_with("unknown field"),
    };
    while let Some(candidate) = candidates.get(index) {
        match insert_candidate(candidate) {
            Ok(other) if other.has_same_size(&expected) => {
                return Some(candidate.clone()).filter(|_| *candidate != [MAP] || !is_struct());
            }
            // The error for an unknown variant quotes the known ones.
            Err(error) if *candidate == [TEXT] => candidates.extend(error.0.split('`').skip(1).step_by(2).map(encode)),
            _ => {}
        }
        index += 1;
    }
    None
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
