//! Builds a map with one entry that a serde type accepts, by adding each field or element that a decoding error names as missing.
//!
//! The errors only guide the search. If their text changes, it finds no entry.

use std::collections::VecDeque;

use super::{ARRAY, BREAK, BYTES, Error, FALSE, MAP, NULL, TEXT, encode};

const INDEFINITE_MAP: u8 = MAP | 31;
const INDEFINITE_ARRAY: u8 = ARRAY | 31;
/// The heads that are tried for each item of the value.
const ITEM_HEADS: [u8; 9] = [NULL[0], 0, FALSE, FALSE + 1, TEXT, INDEFINITE_MAP, INDEFINITE_ARRAY, BYTES, 1];
const MAX_ITEM_COUNT: usize = 64;

/// Returns the first result that `decode_map` gives for a map with one entry.
pub(super) fn find_entry<T>(decode_map: &dyn Fn(&[u8]) -> Result<T, Error>) -> Option<T> {
    let variant = match decode_map(&[MAP | 1, TEXT, NULL[0]]) {
        Ok(result) => return Some(result),
        Err(error) => encode_variants(&error).next(),
    };
    [vec![TEXT], vec![0]].into_iter().chain(variant).find_map(|key| complete_entry(&key, decode_map))
}

/// Returns the encoded names of the variants that `error` quotes, if it refuses an empty name.
fn encode_variants(error: &Error) -> impl Iterator<Item = Vec<u8>> {
    error.0.strip_prefix("unknown variant ``").unwrap_or_default().split('`').skip(1).step_by(2).map(encode)
}

/// Returns the head of the container that `error` describes as incomplete, and the encoded key of its missing item.
fn parse_missing_item(error: &Error) -> Option<(u8, Vec<u8>)> {
    match error.0.strip_prefix("missing field `") {
        Some(name) => Some((INDEFINITE_MAP, encode(name.strip_suffix('`')?))),
        None => error.0.starts_with("invalid length").then_some((INDEFINITE_ARRAY, Vec::new())),
    }
}

/// The start of an encoding.
#[derive(Clone)]
struct Prefix {
    bytes: Vec<u8>,
    /// The heads of the containers that have not ended, starting with the outermost.
    open_heads: Vec<u8>,
}

impl Prefix {
    /// Returns a copy in which only `depth` containers are open.
    fn close_containers(&self, depth: usize) -> Self {
        let mut bytes = self.bytes.clone();
        bytes.extend(self.open_heads[depth..].iter().map(|_| BREAK));
        Self { bytes, open_heads: self.open_heads[..depth].to_vec() }
    }

    /// Returns a copy that continues with `bytes` and the `head` of an item.
    fn append_item(&self, bytes: &[u8], head: Option<u8>) -> Self {
        let mut result = self.clone();
        result.bytes.extend(bytes.iter().chain(&head));
        result.open_heads.extend(head.filter(|head| matches!(*head, INDEFINITE_MAP | INDEFINITE_ARRAY)));
        result
    }
}

fn complete_entry<T>(key: &[u8], decode_map: &dyn Fn(&[u8]) -> Result<T, Error>) -> Option<T> {
    let decode_prefix = |prefix: &Prefix| decode_map(&prefix.close_containers(0).bytes);
    let mut prefix = Prefix { bytes: [&[MAP | 1], key].concat(), open_heads: Vec::new() };
    for _ in 0..MAX_ITEM_COUNT {
        let mut candidates = VecDeque::from(ITEM_HEADS.map(|head| (Vec::new(), Some(head))));
        let (incomplete, error, (container_head, missing_key)) = loop {
            let (bytes, head) = candidates.pop_front()?;
            let candidate = prefix.append_item(&bytes, head);
            let error = match decode_prefix(&candidate) {
                Ok(result) => return Some(result),
                Err(error) => error,
            };
            if let Some(missing_item) = parse_missing_item(&error) {
                break (candidate, error, missing_item);
            }
            if bytes.is_empty() && head == Some(TEXT) {
                candidates.extend(encode_variants(&error).map(|name| (name, None)));
                if let Some(name) = encode_variants(&error).next() {
                    candidates.extend(ITEM_HEADS.map(|head| ([&[MAP | 1], &name[..]].concat(), Some(head))));
                }
            }
        };
        // Decoding stops at the incomplete container, so an item in an enclosing one does not change the error.
        prefix = (1..=incomplete.open_heads.len())
            .filter(|depth| incomplete.open_heads[depth - 1] == container_head)
            .map(|depth| incomplete.close_containers(depth).append_item(&missing_key, None))
            .find(|prefix| decode_prefix(&prefix.append_item(NULL, None)).err().as_ref() != Some(&error))?;
    }
    None
}
