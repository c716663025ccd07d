//! The children of well-formed CBOR containers as byte slices. It takes a fraction of the fuel of a [tree](super::tree).

use super::BREAK;
use super::tree::Index;
use crate::cbor::{self, are_bytes_equal, hash_bytes};

pub const TEXT: u8 = 0x60;
pub const ARRAY: u8 = 0x80;
pub const MAP: u8 = 0xa0;
const INDEFINITE_LENGTH: u8 = 31;
/// Up to this many entries, a linear search takes less fuel than an [`Index`].
const MAX_LINEAR_SEARCH_COUNT: usize = 32;

/// An entry of a map, or an element of an array with an empty `key`.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
}

pub fn get_major_type(item: &[u8]) -> u8 {
    item[0] & 0xe0
}

/// Returns the argument of the head at the start of `input`, which is a length or a count, and the size of that head.
#[inline(always)]
fn read_length(input: &[u8]) -> (usize, usize) {
    match input[0] & 31 {
        information @ 24..28 => {
            let bytes = &input[1..=1 << (information & 3)];
            (bytes.iter().fold(0, |length, byte| length << 8 | usize::from(*byte)), 1 + bytes.len())
        }
        information => (information.into(), 1),
    }
}

/// Returns the size of the item at the start of `input`.
#[inline(never)]
fn measure_item(input: &[u8]) -> usize {
    // No sum overflows, because the input is well-formed.
    let (mut offset, mut remaining_count) = (0usize, 1usize);
    while remaining_count > 0 {
        let (initial_byte, mut item_bytes) = (input[offset], 1usize);
        let information = initial_byte & 31;
        if !(0x40..0xc0).contains(&initial_byte) {
            item_bytes += usize::from(information >= 24) << (information & 3);
            // A tag precedes another item.
            remaining_count = remaining_count.wrapping_add(usize::from(initial_byte >> 5 == 6));
        } else if (0x60..0x78).contains(&initial_byte) {
            item_bytes += usize::from(information);
        } else if information == INDEFINITE_LENGTH {
            while input[offset + item_bytes] != BREAK {
                item_bytes += measure_item(&input[offset + item_bytes..]);
            }
            item_bytes += 1;
        } else {
            let length;
            (length, item_bytes) = read_length(&input[offset..]);
            match initial_byte {
                ..ARRAY => item_bytes = item_bytes.wrapping_add(length),
                _ => remaining_count = remaining_count.wrapping_add(length << usize::from(initial_byte >= MAP)),
            }
        }
        (offset, remaining_count) = (offset.wrapping_add(item_bytes), remaining_count - 1);
    }
    offset
}

/// Returns the entries of `item`, or `None` unless it is an array or a map.
#[inline(never)]
pub fn split_entries(item: &[u8]) -> Option<Vec<Entry<'_>>> {
    let major_type = Some(get_major_type(item)).filter(|major_type| matches!(*major_type, ARRAY | MAP))?;
    let (count, head_bytes) = read_length(item);
    let (mut entries, mut input) = (Vec::with_capacity(count), &item[head_bytes..]);
    while input.first().is_some_and(|byte| *byte != BREAK) {
        let (key, remainder) = input.split_at(if major_type == MAP { measure_item(input) } else { 0 });
        let value;
        (value, input) = remainder.split_at(measure_item(remainder));
        entries.push(Entry { key, value });
    }
    Some(entries)
}

/// Appends the head of a container with `count` entries.
#[inline(never)]
pub fn append_head(output: &mut Vec<u8>, major_type: u8, count: usize) {
    if count < 24 {
        return output.push(major_type | count as u8);
    }
    let mut head = cbor::encode(&count);
    head[0] |= major_type;
    output.extend_from_slice(&head);
}

/// Returns for each of `entries` the index of the one of `sources` that has its key.
#[inline(never)]
pub fn pair_keys(entries: &[Entry], sources: &[Entry]) -> Vec<Option<usize>> {
    let (mut index, mut next_source) = (None, 0);
    let find_source = |entry: &Entry| {
        let has_key = |source: &usize| sources.get(*source).is_some_and(|other| are_bytes_equal(other.key, entry.key));
        let source = if has_key(&next_source) {
            next_source
        } else if sources.len() <= MAX_LINEAR_SEARCH_COUNT {
            (0..sources.len()).find(has_key)?
        } else {
            let build_index = || Index::new(sources.iter().map(|source| hash_bytes(0, source.key)).collect());
            let candidates = index.get_or_insert_with(build_index).find_entries(hash_bytes(0, entry.key));
            candidates.iter().map(|candidate| candidate.1).find(has_key)?
        };
        next_source = source + 1;
        Some(source)
    };
    entries.iter().map(find_source).collect()
}

/// Returns a hash of `item` that ignores the order of its bytes, and so that of the entries of each hash table in it.
#[inline(never)]
pub fn hash_unordered(item: &[u8]) -> u64 {
    #[cfg(test)]
    super::reduction_tests::HASHED_BYTES.with(|bytes| bytes.set(bytes.get() + item.len()));
    item.iter().fold(0, |sum: u64, byte| {
        let product = u64::from(!*byte).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        sum.wrapping_add(product ^ product >> 29)
    })
}
