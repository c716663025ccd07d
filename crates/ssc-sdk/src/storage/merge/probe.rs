//! Finds out how the current type treats a stored item, by decoding the stored value with that item replaced.

use super::Reencode;
use super::tree::Node;
use crate::cbor::{INVALID_ITEM, hash_bytes, hash_integer};

/// A text string that names no variant.
const INVALID_NAME: &[u8] = b"\x62\x00\x7f";

#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    SameValue,
    OtherValue,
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
            Ok(_) => Outcome::OtherValue,
            Err(_) => Outcome::Undecodable,
        };
        self.outcomes.push((key, outcome));
        outcome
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
