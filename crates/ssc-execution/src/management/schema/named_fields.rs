//! Finds a struct field of an opaque type whose name a new module reads as a key of a flattened map.
//!
//! Such a value round-trips, although the field has lost its data. A module shows which map keys are field names by
//! refusing a value in which they occur twice.

use std::collections::BTreeSet;
use std::ops::Range;

use ssc_types::Bytes;
use ssc_value::cbor::{Error, Head, Reader};

use crate::management::CommandResult;

const SINGLE_ENTRY_MAP: u8 = 0xa1;
pub const INDEFINITE_MAP: u8 = 0xbf;
const INDEFINITE_ARRAY: u8 = 0x9f;
pub const BREAK: u8 = 0xff;

/// The depth and the encoding of a map key.
type MapKey = (usize, Vec<u8>);

/// Copies the next item to `output`, and repeats each map entry that `is_repeated` selects by its key and the
/// length of the input after that.
fn repeat_entries(
    reader: &mut Reader,
    depth: usize,
    output: &mut Vec<u8>,
    is_repeated: &mut dyn FnMut(MapKey, usize) -> bool,
) -> Result<(), Error> {
    let (is_map, mut remaining_count) = match reader.clone().read_head()? {
        Head::Map(count) => (true, count),
        Head::Array(count) => (false, count),
        _ => return reader.read_item().map(|item| output.extend_from_slice(item)),
    };
    reader.read_head()?;
    let (head_offset, mut entry_count) = (output.len(), 0);
    output.push(if is_map { INDEFINITE_MAP } else { INDEFINITE_ARRAY });
    while reader.has_next(&mut remaining_count) {
        if is_map {
            let key = reader.read_item()?;
            if is_repeated((depth, key.into()), reader.get_remaining_bytes()) {
                output.extend_from_slice(&[key, reader.clone().read_item()?].concat());
                entry_count += 1;
            }
            output.extend_from_slice(key);
            entry_count += 1;
        }
        reader.read_nested(|reader| repeat_entries(reader, depth + 1, output, is_repeated))?;
    }
    // An enum variant needs a definite length.
    if entry_count == 1 {
        output[head_offset] = SINGLE_ENTRY_MAP
    } else {
        output.push(BREAK)
    }
    Ok(())
}

fn build_probe(value: &[u8], mut is_repeated: impl FnMut(MapKey, usize) -> bool) -> Option<Bytes> {
    let mut output = Vec::new();
    repeat_entries(&mut Reader::new(value), 0, &mut output, &mut is_repeated).ok().map(|()| output.into())
}

/// The search through the values of one storage field. It classifies each map key once.
#[derive(Default)]
pub struct NamedFieldSearch {
    seen_keys: BTreeSet<MapKey>,
}

impl NamedFieldSearch {
    /// Returns whether a key of `value` is a field name for module 0 and not for module 1. `is_decodable` takes that index,
    /// and ends the search with `None`. `list_ignored_ranges` returns the ascending ranges of the fields that the format
    /// of module 1 is known to skip, which are no map entries for it.
    pub fn has_removed_field(
        &mut self,
        value: &[u8],
        list_ignored_ranges: impl FnOnce() -> Vec<Range<usize>>,
        mut is_decodable: impl FnMut(usize, &Bytes) -> CommandResult<Option<bool>>,
    ) -> CommandResult<bool> {
        let (mut new_keys, ignored_ranges) = (Vec::new(), std::cell::LazyCell::new(list_ignored_ranges));
        let is_ignored = |remaining_bytes: usize| {
            let offset = value.len() - remaining_bytes;
            let index = ignored_ranges.partition_point(|range| range.end <= offset);
            ignored_ranges.get(index).is_some_and(|range| range.contains(&offset))
        };
        build_probe(value, |key, remaining_bytes| {
            if !self.seen_keys.contains(&key) && !is_ignored(remaining_bytes) {
                self.seen_keys.insert(key.clone());
                new_keys.push(key);
            }
            false
        });
        new_keys.sort_unstable();
        let mut ranges = Vec::from_iter((!new_keys.is_empty()).then_some(&new_keys[..]));
        while let Some(keys) = ranges.pop()
            && let Some(probe) = build_probe(value, |key, remaining_bytes| {
                keys.binary_search(&key).is_ok() && !is_ignored(remaining_bytes)
            })
        {
            match is_decodable(0, &probe)? {
                None => break,
                Some(false) if keys.len() > 1 => ranges.extend(<[_; 2]>::from(keys.split_at(keys.len() / 2))),
                Some(false) if is_decodable(1, &probe)? == Some(true) => return Ok(true),
                Some(_) => {}
            }
        }
        Ok(false)
    }
}
