//! Finds the parts of an input that decoding has discarded: unknown fields, duplicate keys and overflowing floats.
//!
//! A plain struct asks the reader to skip an unknown field. A tagged, untagged or flattened type instead copies the
//! input into a buffer of serde, and drops the field unobserved. Such a field is found by *probing*: its value is
//! replaced with an item that no type accepts, and the input is decoded again. If that creates the same errors,
//! nothing has read the field. Fields that appear in the encoding of the decoded value need no probe.

use std::collections::BinaryHeap;

use serde::de::DeserializeOwned;

use super::digest::{hash_bytes, hash_integer};
use super::{Error, Head, Observations, Reader, describe_f32_overflow, overflows_f32};

/// `{[true, h'', -1]: true}`
const INVALID_ITEM: &[u8] = b"\xa1\x83\xf5\x40\x20\xf5";
/// The probes of the first field with each path decode at most this many bytes, plus [`FIRST_PROBE_PASSES`] inputs.
const FIRST_PROBE_BYTES: usize = 64 << 10;
const FIRST_PROBE_PASSES: usize = 2;
/// The bytes for the fields whose path an earlier array element has too.
const REPEATED_PROBE_BYTES: usize = 16 << 10;
/// Copying this many bytes costs about as much fuel as decoding one.
const COPIED_BYTES_PER_DECODED_BYTE: usize = 256;

/// Decodes an input, and returns the number of bytes that it has not read.
type Decode = fn(&[u8]) -> usize;

/// Returns the encoding of a decoded value, or `None` if its type has none.
pub type Reencode<T> = fn(&T) -> Option<Vec<u8>>;

impl<'a> Reader<'a> {
    /// Decodes the next item. If `T` may have discarded a part of it, and `is_strict` returns true, that is an error.
    #[inline]
    pub fn read_value_strictly<T: DeserializeOwned>(
        &mut self,
        reencode: Reencode<T>,
        is_strict: fn() -> bool,
    ) -> Result<T, Error> {
        let input = self.input;
        match T::deserialize(&mut *self) {
            Ok(value) if !self.observations.may_discard_input() => Ok(value),
            result => self.check_value(result.ok(), input, reencode, is_strict),
        }
    }

    #[cold]
    #[inline(never)]
    fn check_value<T: DeserializeOwned>(
        &mut self,
        value: Option<T>,
        input: &'a [u8],
        reencode: Reencode<T>,
        is_strict: fn() -> bool,
    ) -> Result<T, Error> {
        let value = value.map_or_else(|| self.read_value_again(input), Ok)?;
        let observations = std::mem::take(&mut self.observations);
        if is_strict() {
            let decode = |input: &[u8]| {
                let mut reader = Reader::new(input);
                drop(reader.read_value_again::<T>(input));
                reader.input.len()
            };
            check_input(input, observations, &|| reencode(&value), decode)?;
        }
        Ok(value)
    }
}

/// A map entry with a text key.
struct Field<'a> {
    name: &'a [u8],
    /// The input from the start of the value on.
    remainder: &'a [u8],
    /// The hash of the keys that lead to the value, without array indices.
    path: u64,
}

#[derive(Default)]
struct Outline<'a> {
    fields: Vec<Field<'a>>,
    /// The number of finite floats that are infinite as an `f32`.
    large_float_count: usize,
}

impl<'a> Outline<'a> {
    fn add_item(&mut self, reader: &mut Reader<'a>, path: u64) -> Result<(), Error> {
        match reader.read_untagged_head()? {
            Head::Array(mut remaining_count) => {
                while reader.has_next(&mut remaining_count) {
                    reader.read_nested(|reader| self.add_item(reader, path))?;
                }
            }
            Head::Map(count) => reader.read_nested(|reader| self.add_entries(reader, count, path))?,
            Head::Float(value) if overflows_f32(value) => self.large_float_count += 1,
            _ => {}
        }
        Ok(())
    }

    fn add_entries(
        &mut self,
        reader: &mut Reader<'a>,
        mut remaining_count: Option<usize>,
        path: u64,
    ) -> Result<(), Error> {
        let (mut keys, mut paths) = (Vec::new(), Vec::new());
        while reader.has_next(&mut remaining_count) {
            let mut key_reader = reader.clone();
            let key = reader.read_item()?;
            let path = hash_bytes(path, key);
            match Reader::new(key).read_head()? {
                Head::Text(name) => self.fields.push(Field { name, remainder: reader.input, path }),
                _ => self.add_item(&mut key_reader, 0)?,
            }
            self.add_item(reader, path)?;
            keys.push(key);
            paths.push(path);
        }
        match sort_hashes(paths).windows(2).find(|pair| keys[pair[0].1] == keys[pair[1].1]) {
            Some(pair) => Err(match Reader::new(keys[pair[1].1]).read_head()? {
                Head::Text(name) => describe_name("duplicate key", name),
                _ => Error::new(format_args!("duplicate key in entry {} of a map", pair[1].1)),
            }),
            None => Ok(()),
        }
    }

    /// Returns a hash of the path of each field and, if it is a scalar, its value, with the index of the field.
    fn hash_fields(&self) -> Vec<(u64, usize)> {
        // A number may have been converted to either type of float.
        let hash_field = |field: &Field| match Reader::new(field.remainder).read_head() {
            Ok(Head::Unsigned(value)) => hash_integer(field.path, (value as f32).to_bits().into()),
            Ok(Head::Negative(value)) => hash_integer(field.path, (-1.0 - value as f32).to_bits().into()),
            Ok(Head::Float(value)) => hash_integer(field.path, (value as f32).to_bits().into()),
            Ok(Head::Text(content) | Head::Bytes(content)) => hash_bytes(field.path, content),
            Ok(Head::Bool(_) | Head::Null) => hash_bytes(field.path, &field.remainder[..1]),
            _ => field.path,
        };
        sort_hashes(self.fields.iter().map(hash_field).collect())
    }

    /// Returns the fields that have no counterpart in `other`.
    fn subtract_fields(&self, other: &Outline) -> Vec<&Field<'a>> {
        let (mut counterparts, mut fields) = (other.hash_fields().into_iter().peekable(), Vec::new());
        for (hash, index) in self.hash_fields() {
            while counterparts.next_if(|counterpart| counterpart.0 < hash).is_some() {}
            if counterparts.next_if(|counterpart| counterpart.0 == hash).is_none() {
                fields.push(&self.fields[index]);
            }
        }
        fields
    }
}

/// Returns `hashes` in ascending order, each with its index. A heap sort adds the least code to a module.
#[inline(never)]
fn sort_hashes(hashes: Vec<u64>) -> Vec<(u64, usize)> {
    hashes.into_iter().zip(0..).collect::<BinaryHeap<_>>().into_sorted_vec()
}

fn describe_name(problem: &str, name: &[u8]) -> Error {
    Error::new(format_args!("{problem} `{}`", String::from_utf8_lossy(name)))
}

/// Checks the first item of `input`, which has decoded with `observations`.
#[cold]
#[inline(never)]
fn check_input(
    input: &[u8],
    observations: Observations,
    reencode: &dyn Fn() -> Option<Vec<u8>>,
    decode: Decode,
) -> Result<(), Error> {
    let (mut outline, mut reader) = (Outline::default(), Reader::new(input));
    outline.add_item(&mut reader, 0)?;
    if let Some(field) = outline.fields.iter().find(|field| field.remainder.len() == observations.skipped_position) {
        return Err(describe_name("unknown field", field.name));
    }
    if !observations.has_untyped_item {
        return Ok(());
    }
    let (reencoded, mut known) = (reencode().unwrap_or_default(), Outline::default());
    let is_complete = known.add_item(&mut Reader::new(&reencoded), 0).is_ok();
    probe_fields(input, reader.input.len(), &outline.subtract_fields(&known), decode)?;
    if is_complete && known.large_float_count < outline.large_float_count {
        return Err(describe_f32_overflow());
    }
    Ok(())
}

/// Fails if `decode` ignores one of `fields`. The item is `input` without its last `trailing_bytes`.
fn probe_fields(input: &[u8], trailing_bytes: usize, fields: &[&Field], decode: Decode) -> Result<(), Error> {
    if fields.is_empty() {
        return Ok(());
    }
    let item = &input[..input.len() - trailing_bytes];
    // Untagged enums and flattened options suppress errors, so the result of `decode` would not show them.
    let (expected_error_digest, _) = Error::hash_instances(|| decode(item));
    let mut budgets = [FIRST_PROBE_BYTES + FIRST_PROBE_PASSES * item.len(), REPEATED_PROBE_BYTES];
    let mut previous_path = None;
    let mut unknown_field = None::<&Field>;
    for (path, index) in sort_hashes(fields.iter().map(|field| field.path).collect()) {
        // The fields within an unknown field are ignored too, so the error names the one that starts first.
        if unknown_field.is_some_and(|field| field.remainder.len() > fields[index].remainder.len()) {
            continue;
        }
        let budget = &mut budgets[usize::from(previous_path.replace(path) == Some(path))];
        if *budget == 0 {
            continue;
        }
        let remainder = fields[index].remainder;
        let start = input.len() - remainder.len();
        let end = start + Reader::new(remainder).read_item()?.len();
        let probe = [&item[..start], INVALID_ITEM, &item[end..]].concat();
        let (error_digest, unread_bytes) = Error::hash_instances(|| decode(&probe));
        *budget = budget.saturating_sub(probe.len() - unread_bytes + probe.len() / COPIED_BYTES_PER_DECODED_BYTE);
        if error_digest == expected_error_digest {
            unknown_field = Some(fields[index]);
        }
    }
    unknown_field.map_or(Ok(()), |field| Err(describe_name("unknown field", field.name)))
}
