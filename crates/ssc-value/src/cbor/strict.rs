//! Finds the parts of an input that decoding has discarded: unknown fields, duplicate keys and overflowing floats.
//!
//! A plain struct asks the reader to skip an unknown field. A tagged, untagged or flattened type instead copies the
//! input into a buffer of serde, and drops the field unobserved. Each field that the encoding of the decoded value lacks is
//! therefore [probed](super::unread_fields).

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::digest::{hash_bytes, hash_integer, sort_hashes};
use super::round_trip::{Fingerprint, check_ambiguity};
use super::unread_fields::{Decode, find_unread_field};
use super::{
    BREAK, Error, Head, Observations, Reader, always_round_trips, are_bytes_equal, compute_digest,
    describe_f32_overflow, is_contained, overflows_f32, try_encode,
};

/// Returns its argument, or `None` if `T` does not implement `Serialize`.
pub type Reencode<T> = fn(&T) -> Option<&dyn Encodable>;

/// `Serialize` as a trait object.
pub trait Encodable {
    /// Returns the encoding of the value.
    fn encode_value(&self) -> Option<Vec<u8>>;

    /// Returns the fingerprint of the value, with a sample of each of its types.
    fn sample_value(&self) -> Option<Fingerprint>;
}

impl<T: Serialize> Encodable for T {
    fn encode_value(&self) -> Option<Vec<u8>> {
        try_encode(self).ok()
    }

    fn sample_value(&self) -> Option<Fingerprint> {
        Fingerprint::with_samples(self).ok()
    }
}

impl<'a> Reader<'a> {
    /// Decodes the next item. If `T` may have discarded a part of it, and `is_strict` returns true, that is an error.
    /// An enum with two variants of the same encoding always is.
    #[inline]
    pub fn read_value_strictly<T: DeserializeOwned>(
        &mut self,
        reencode: Reencode<T>,
        is_strict: fn() -> bool,
    ) -> Result<T, Error> {
        let input = self.input;
        let value = self.read_value()?;
        let observations = std::mem::take(&mut self.observations);
        if !always_round_trips::<T>() && observations.may_discard_input() && is_strict() {
            let decode = |input: &[u8], is_encoded: bool| {
                let value = Reader::new(input).read_value::<T>().ok()?;
                reencode(&value).filter(|_| is_encoded).map_or(Some(Vec::new()), Encodable::encode_value)
            };
            check_input(
                &input[..input.len() - self.input.len()],
                self.input.len(),
                observations,
                &|| reencode(&value)?.encode_value(),
                &decode,
            )?;
        }
        if !always_round_trips::<T>() && observations.has_untyped_item {
            let sampled = reencode(&value).and_then(Encodable::sample_value);
            check_ambiguity::<T>(&input[..input.len() - self.input.len()], sampled)?;
        }
        Ok(value)
    }
}

/// A map entry.
struct Field<'a> {
    key: &'a [u8],
    /// The input from the start of the value on.
    remainder: &'a [u8],
    /// The hash of the keys and array indices that lead to the value.
    path: u64,
}

impl Field<'_> {
    fn hash_value(&self) -> u64 {
        hash_outside_maps(&mut Reader::new(self.remainder), false)
    }
}

/// Returns a hash of the scalars of the next item that are not within a map. It consumes a map only if `is_element`. A number may
/// have been converted to either type of float.
#[inline(never)]
fn hash_outside_maps(reader: &mut Reader, is_element: bool) -> u64 {
    let start = reader.input;
    let number = match reader.read_untagged_head() {
        Ok(Head::Unsigned(value)) => value as f32,
        Ok(Head::Negative(value)) => -1.0 - value as f32,
        Ok(Head::Float(value)) => value as f32,
        Ok(Head::Text(content) | Head::Bytes(content)) => return hash_bytes(0, content),
        Ok(Head::Bool(_) | Head::Null) => return start[0].into(),
        Ok(Head::Array(mut remaining_count)) => {
            let mut sum = 1u64;
            while reader.has_next(&mut remaining_count) {
                sum = sum.wrapping_add(hash_integer(1, hash_outside_maps(reader, true)));
            }
            return sum;
        }
        _ => {
            reader.input = start;
            // The outline has parsed the item.
            return u64::from(is_element && reader.read_item().is_ok());
        }
    };
    hash_integer(0, number.to_bits().into())
}

/// Returns a hash of `key` that ignores the width of its head.
fn hash_key(path: u64, key: &[u8]) -> u64 {
    let seed = path ^ u64::from(key[0] >> 5);
    match Reader::new(key).read_head() {
        Ok(Head::Unsigned(value) | Head::Negative(value)) => hash_integer(hash_integer(seed, 0), value),
        Ok(Head::Text(content) | Head::Bytes(content)) => hash_bytes(seed, content),
        _ => hash_bytes(seed, key),
    }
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
                let mut path = path;
                while reader.has_next(&mut remaining_count) {
                    path = hash_integer(path, 1);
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
            let start = reader.input;
            self.add_item(reader, hash_integer(path, !(keys.len() as u64)))?;
            let key = &start[..start.len() - reader.input.len()];
            let path = hash_key(path, key);
            self.fields.push(Field { key, remainder: reader.input, path });
            self.add_item(reader, path)?;
            keys.push(key);
            paths.push(path);
        }
        match sort_hashes(paths).windows(2).find(|pair| pair[0].0 == pair[1].0) {
            Some(pair) => Err(describe_key("duplicate key", keys[pair[1].1])),
            None => Ok(()),
        }
    }

    #[inline(never)]
    fn sort_paths(&self) -> Vec<(u64, usize)> {
        sort_hashes(self.fields.iter().map(|field| field.path).collect())
    }

    /// Returns for each field whether `other` has it too. A different value may mean that a set has reordered its
    /// elements, so that equal paths prove nothing.
    fn match_fields(&self, other: &Outline) -> Vec<bool> {
        let (mut counterparts, mut matches) =
            (other.sort_paths().into_iter().peekable(), vec![false; self.fields.len()]);
        for (path, index) in self.sort_paths() {
            while counterparts.next_if(|counterpart| counterpart.0 < path).is_some() {}
            let Some((_, other_index)) = counterparts.next_if(|counterpart| counterpart.0 == path) else { continue };
            if self.fields[index].hash_value() != other.fields[other_index].hash_value() {
                matches.fill(false);
                break;
            }
            matches[index] = true;
        }
        matches
    }
}

#[inline(never)]
fn describe_key(problem: &str, key: &[u8]) -> Error {
    match Reader::new(key).read_head() {
        Ok(Head::Text(name)) => Error::new(format_args!("{problem} `{}`", String::from_utf8_lossy(name))),
        Ok(Head::Unsigned(number)) => Error::new(format_args!("{problem} {number}")),
        _ => Error::new(format_args!("{problem} that is neither text nor an unsigned integer")),
    }
}

/// Appends the next item, with the entries of each map that starts before `end` in reverse order. `end` is a remaining length.
fn reverse_maps(reader: &mut Reader, end: usize, output: &mut Vec<u8>) -> Result<(), Error> {
    let start = reader.input;
    let (is_map, count) = match reader.read_untagged_head()? {
        Head::Array(count) => (false, count),
        Head::Map(count) => (true, count),
        _ => (false, Some(0)),
    };
    output.extend_from_slice(&start[..start.len() - reader.input.len()]);
    let (content_offset, mut entry_offsets, mut remaining_count) = (output.len(), Vec::new(), count);
    while reader.has_next(&mut remaining_count) {
        if is_map {
            entry_offsets.push(output.len() - content_offset);
            reverse_maps(reader, end, output)?;
        }
        reverse_maps(reader, end, output)?;
    }
    if is_map && start.len() > end {
        let mut content = output.split_off(content_offset);
        for offset in entry_offsets.into_iter().rev() {
            output.extend_from_slice(&content[offset..]);
            content.truncate(offset);
        }
    }
    output.extend(count.is_none().then_some(BREAK));
    Ok(())
}

/// Returns one of `candidates` if two keys of `input` decode to the same one. Only then does the order of entries matter.
fn find_duplicate_key<'a>(input: &[u8], known: &[u8], candidates: &[&Field<'a>], decode: Decode) -> Option<&'a [u8]> {
    let is_unchanged = |end: usize| {
        let mut reversed = Vec::new();
        let other =
            reverse_maps(&mut Reader::new(input), end, &mut reversed).ok().and_then(|()| decode(&reversed, true));
        other.is_none_or(|other| are_bytes_equal(&other, known) || compute_digest(&other) == compute_digest(known))
    };
    if known.is_empty() || is_unchanged(candidates.last()?.remainder.len()) {
        return None;
    }
    candidates.get(candidates.partition_point(|field| is_unchanged(field.remainder.len()))).map(|field| field.key)
}

/// Checks the item `input`, which has decoded with `observations` while `following_bytes` came after it.
#[cold]
#[inline(never)]
fn check_input(
    input: &[u8],
    following_bytes: usize,
    observations: Observations,
    reencode: &dyn Fn() -> Option<Vec<u8>>,
    decode: Decode,
) -> Result<(), Error> {
    let needs_comparison =
        observations.has_untyped_item || observations.has_converted_key || observations.skipped_position != 0;
    let reencoded = needs_comparison.then(reencode).flatten().unwrap_or_default();
    if !reencoded.is_empty()
        && (are_bytes_equal(input, &reencoded)
            || is_contained(input, &reencoded)
            || compute_digest(input) == compute_digest(&reencoded))
    {
        return Ok(());
    }
    let (mut outline, mut known) = (Outline::default(), Outline::default());
    outline.add_item(&mut Reader::new(input), 0)?;
    if !needs_comparison {
        return Ok(());
    }
    let is_complete = known.add_item(&mut Reader::new(&reencoded), 0).is_ok();
    let fields = outline.fields.iter().zip(outline.match_fields(&known)).filter(|(_, is_known)| !is_known);
    let fields = Vec::from_iter(fields.map(|(field, _)| field));
    // A struct with `#[serde(tag)]` skips its tag, but also writes it.
    if let Some(field) =
        fields.iter().find(|field| field.remainder.len() + following_bytes == observations.skipped_position)
    {
        return Err(describe_key("unknown field", field.key));
    }
    if let Some(key) = find_duplicate_key(input, &reencoded, &fields, decode) {
        return Err(describe_key("duplicate key", key));
    }
    if !observations.has_untyped_item && observations.skipped_position == 0 {
        return Ok(());
    }
    let get_offset = |field: &Field| input.len() - field.remainder.len();
    let offsets = Vec::from_iter(fields.into_iter().map(get_offset));
    if let Some(unread) = find_unread_field(input, &offsets, decode)
        && let Some(field) = outline.fields.iter().find(|field| get_offset(field) == unread.offset)
    {
        let problem =
            if unread.is_rejected { "no valid variant or flattened option has the field" } else { "unknown field" };
        return Err(describe_key(problem, field.key));
    }
    if is_complete && known.large_float_count < outline.large_float_count {
        return Err(describe_f32_overflow());
    }
    Ok(())
}
