//! Small hashes that detect accidental differences. They do not resist chosen collisions.

use std::collections::BinaryHeap;

use super::{Error, Head, Reader};

/// The finalizer of SplitMix64.
pub fn hash_integer(seed: u64, value: u64) -> u64 {
    let mut hash = (seed.rotate_left(23) ^ value).wrapping_add(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ hash >> 31
}

/// Returns a hash of `seed` and `bytes`.
#[inline(never)]
pub fn hash_bytes(seed: u64, bytes: &[u8]) -> u64 {
    let (words, remainder) = bytes.as_chunks();
    let last_word = remainder.iter().fold(1, |word, byte| word << 8 | u64::from(*byte));
    let hash = words.iter().fold(hash_integer(seed, 0), |hash, word| hash_integer(hash, u64::from_le_bytes(*word)));
    hash_integer(hash, last_word)
}

/// Returns `hashes` in ascending order, each with its index. A heap sort adds the least code to a module.
#[inline(never)]
pub fn sort_hashes(hashes: Vec<u64>) -> Vec<(u64, usize)> {
    hashes.into_iter().zip(0..).collect::<BinaryHeap<_>>().into_sorted_vec()
}

/// Returns a hash of the item `encoded`. It ignores the payload of a NaN, and the order of elements and entries, which
/// differs between two equal hash tables.
pub fn compute_digest(encoded: &[u8]) -> Result<u64, Error> {
    hash_item(&mut Reader::new(encoded))
}

fn hash_item(reader: &mut Reader) -> Result<u64, Error> {
    let start = reader.input;
    let (is_map, mut remaining_count) = match reader.read_head()? {
        Head::Array(count) => (false, count),
        Head::Map(count) => (true, count),
        Head::Tag(tag) => return Ok(hash_integer(tag, reader.read_nested(hash_item)?)),
        Head::Float(value) if value.is_nan() => return Ok(hash_bytes(0, b"")),
        _ => return Ok(hash_bytes(0, &start[..start.len() - reader.input.len()])),
    };
    let mut sum = 0u64;
    while reader.has_next(&mut remaining_count) {
        let key_hash = if is_map { reader.read_nested(hash_item)? } else { 0 };
        sum = sum.wrapping_add(hash_integer(key_hash, reader.read_nested(hash_item)?));
    }
    Ok(hash_integer(is_map.into(), sum))
}
