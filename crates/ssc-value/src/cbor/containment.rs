//! A scan without allocation that proves that decoding has lost nothing.

use super::{Error, Head, Reader, are_bytes_equal};

/// Returns whether the item `known` equals the item `input`, apart from additional map entries and the width of heads.
pub fn is_contained(input: &[u8], known: &[u8]) -> bool {
    compare_items(&mut Reader::new(input), &mut Reader::new(known)) == Ok(true)
}

/// Returns how often `item` contains the encoded text `name`.
#[inline(never)]
pub fn count_occurrences(item: &[u8], name: &[u8]) -> usize {
    item.windows(name.len()).filter(|window| window[0] == name[0] && *window == name).count()
}

fn compare_items(input: &mut Reader, known: &mut Reader) -> Result<bool, Error> {
    let (is_map, mut input_count, mut known_count) = match (input.read_head()?, known.read_head()?) {
        (Head::Map(input_count), Head::Map(known_count)) => (true, input_count, known_count),
        (Head::Array(input_count), Head::Array(known_count)) => (false, input_count, known_count),
        (Head::Tag(input_tag), Head::Tag(known_tag)) if input_tag == known_tag => (false, Some(1), Some(1)),
        (Head::Float(input), Head::Float(known)) => return Ok(input.to_bits() == known.to_bits()),
        (Head::Text(input), Head::Text(known)) | (Head::Bytes(input), Head::Bytes(known)) => {
            return Ok(are_bytes_equal(input, known));
        }
        (input, known) => return Ok(input == known),
    };
    let mut has_input_child = input.has_next(&mut input_count);
    let mut input_key = None;
    while known.has_next(&mut known_count) {
        if is_map && has_input_child && input_key.is_none() {
            input_key = Some(input.read_item()?);
        }
        if is_map && !are_bytes_equal(known.read_item()?, input_key.unwrap_or_default()) {
            known.read_item()?;
        } else if has_input_child && input.read_nested(|input| compare_items(input, known))? {
            (has_input_child, input_key) = (input.has_next(&mut input_count), None);
        } else {
            return Ok(false);
        }
    }
    Ok(!has_input_child)
}
