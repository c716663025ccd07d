//! Splits an input into records of a kind and a content. A separator, unlike a length, survives insertions.

const SEPARATOR: &[u8] = b"\xa5#\x5a";

/// Yields the kind and the content of each record.
pub fn split_records(mut input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&kind, remainder) = input.split_first()?;
        let length = remainder.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        input = length.map_or(&[], |length| &remainder[length + SEPARATOR.len()..]);
        Some((kind, &remainder[..length.unwrap_or(remainder.len())]))
    })
}

/// Returns one record, with its separator.
pub fn encode_record(kind: u8, content: &[u8]) -> Vec<u8> {
    [&[kind], content, SEPARATOR].concat()
}
