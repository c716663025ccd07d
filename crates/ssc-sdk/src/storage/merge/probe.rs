//! Finds out how the current type treats a stored item, by decoding the stored value with that item replaced.

use super::tree::Node;
use super::{BREAK, MAP_START, Reencode};
use crate::cbor::{INVALID_ITEM, hash_bytes, hash_integer};

/// A text string that names no variant.
const INVALID_NAME: &[u8] = b"\x62\x00\x7f";

#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    SameValue,
    /// With the digest of that value.
    OtherValue(u64),
    Undecodable,
}

/// Each method takes a `context`: a hash of the type and the position of the item. Items with one context share a probe, so
/// the number of probes does not grow with the size of a collection.
pub struct Prober<'a> {
    stored: &'a [u8],
    /// The digest of the fingerprint of `stored`.
    known_digest: u64,
    reencode: Reencode,
    outcomes: Vec<(u64, Outcome)>,
}

impl<'a> Prober<'a> {
    pub fn new(stored: &'a [u8], known_digest: u64, reencode: Reencode) -> Self {
        Self { stored, known_digest, reencode, outcomes: Vec::new() }
    }

    /// Decodes the stored value with the concatenation of `parts` instead of its node `item`.
    #[inline(never)]
    pub fn replace_item(&mut self, context: u64, item: &Node, parts: &[&[u8]]) -> Outcome {
        let key = hash_bytes(hash_integer(context, parts.len() as u64), parts[0]);
        if let Some((_, outcome)) = self.outcomes.iter().find(|entry| entry.0 == key) {
            return *outcome;
        }
        let (prefix, remainder) = self.stored.split_at(item.bytes.as_ptr().addr() - self.stored.as_ptr().addr());
        let outcome = match (self.reencode)(&[prefix, &parts.concat(), &remainder[item.bytes.len()..]].concat(), false)
        {
            Ok(fingerprint) if fingerprint.digest == self.known_digest => Outcome::SameValue,
            Ok(fingerprint) => Outcome::OtherValue(fingerprint.digest),
            Err(_) => Outcome::Undecodable,
        };
        self.outcomes.push((key, outcome));
        outcome
    }

    /// Decodes the stored value without the entries of `map` that have `removed_keys`, and with `added_entry`.
    #[inline(never)]
    pub fn edit_map(&mut self, context: u64, map: &Node, removed_keys: &[&Node], added_entry: &[Node]) -> Outcome {
        let keys = removed_keys.iter().copied().chain(added_entry.first());
        let context = keys.fold(context, |context, key| hash_integer(context, key.digest));
        let mut content = Vec::new();
        let mut append_entry = |entry: &[Node]| entry.iter().for_each(|item| content.extend_from_slice(item.bytes));
        append_entry(added_entry);
        for entry in map.get_entries() {
            if removed_keys.iter().all(|key| key.digest != entry[0].digest) {
                append_entry(entry);
            }
        }
        self.replace_item(context, map, &[&[MAP_START], &content, &[BREAK]])
    }

    /// Returns whether the type ignores the map entry with `key` and `value`.
    pub fn is_unknown_field(&mut self, context: u64, [key, value]: &[Node; 2]) -> bool {
        key.is_text()
            && self.replace_item(hash_integer(context, key.digest), value, &[INVALID_ITEM]) == Outcome::SameValue
    }

    /// Returns whether `stored` and `known` are names that decode to the same value.
    pub fn is_equivalent_name(&mut self, context: u64, stored: &Node, known: &Node) -> bool {
        stored.is_text()
            && self.replace_item(hash_integer(context, stored.digest), stored, &[known.bytes]) == Outcome::SameValue
    }

    /// Decodes the stored value with an undeclared name instead of `stored`. `#[serde(other)]` gives the same value.
    pub fn replace_name(&mut self, context: u64, stored: &Node) -> Outcome {
        self.replace_item(hash_integer(context, stored.digest), stored, &[INVALID_NAME])
    }
}
