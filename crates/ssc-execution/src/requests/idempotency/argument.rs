//! The form in which a retry's argument is compared.
//!
//! A method cannot tell a null parameter from an absent one. Within a parameter, only the type says whether they differ.

use ssc_types::Bytes;
use ssc_value::cbor::{Head, NULL, Reader};

const ARRAY: u8 = 0x80;
const MAP: u8 = 0xa0;
/// Earlier protocol versions compare whole arguments.
const FIRST_REWRITING_VERSION: u32 = 5;
/// A retry of a whole argument that ends with a null may append this many more.
const MAX_APPENDED_NULL_COUNT: u8 = 4;

/// Returns what a new key stores of `argument`. While a group has an earlier `cluster_version`, an export can bring the key there.
pub fn select_stored_form(argument: &Bytes, cluster_version: u32) -> Bytes {
    if cluster_version >= FIRST_REWRITING_VERSION { remove_absent_parameters(argument) } else { argument.clone() }
}

/// Iterates over the results of [`select_stored_form`] for the updates that a retry with `argument` repeats.
pub fn iter_stored_forms(argument: &Bytes) -> impl Iterator<Item = Bytes> {
    let shortest = remove_absent_parameters(argument);
    let null_count = match (argument.first(), shortest.first()) {
        (Some(head @ ARRAY..0x98), Some(shortest_head)) => head - shortest_head,
        _ => 0,
    };
    let shorter_arrays = (1..null_count.min(MAX_APPENDED_NULL_COUNT + 1))
        .map(|count| [&[argument[0] - count], &argument[1..argument.len() - usize::from(count)]].concat().into());
    [shortest, argument.clone()].into_iter().chain(shorter_arrays)
}

/// Returns `argument` without the nulls at the end of its array, or without the null entries of its map.
fn remove_absent_parameters(argument: &Bytes) -> Bytes {
    rewrite_argument(argument).map_or_else(|| argument.clone(), Bytes::from)
}

/// Returns `None` if `argument` is no array or map, or has no parameter to remove.
fn rewrite_argument(argument: &[u8]) -> Option<Vec<u8>> {
    let mut reader = Reader::new(argument);
    let (is_map, mut remaining_count) = match reader.read_head().ok()? {
        Head::Array(count) if argument.ends_with(NULL) => (false, count),
        Head::Map(count) if argument.contains(&NULL[0]) => (true, count),
        _ => return None,
    };
    let (mut items, mut item_count, mut null_count) = (Vec::new(), 0, 0);
    while reader.has_next(&mut remaining_count) {
        let name = if is_map { reader.read_item().ok()? } else { &[] };
        let value = reader.read_item().ok()?;
        if value == NULL {
            null_count += 1;
            continue;
        }
        if !is_map {
            items.resize(items.len() + null_count, NULL[0]);
            item_count += std::mem::take(&mut null_count);
        }
        items.extend_from_slice(name);
        items.extend_from_slice(value);
        item_count += 1;
    }
    if null_count == 0 || !reader.is_at_end() {
        return None;
    }
    // A head differs from the integer with its argument only in the major type.
    let mut head = ssc_value::cbor::encode(&item_count);
    head[0] |= if is_map { MAP } else { ARRAY };
    Some([head, items].concat())
}
