//! Makes a write change only what the code changed: all other stored data stays with its owner, or the write fails.
//!
//! This is a three-way merge of CBOR. `stored` is the value in storage, `known` is `stored` after decoding and encoding
//! with the current type, and `new` is the value to write. *Unknown data* is what `stored` has and `known` [lacks](loss), such as
//! an unknown field, the digits that an `f32` rounds off, or the name of a variant that reads as `#[serde(other)]`.
//!
//! 1. An item without unknown data is replaced, and so is a changed scalar.
//! 2. A struct, map or tuple merges by key or index, and an enum only within one variant.
//! 3. An element of a list or set has no identity, so it keeps its unknown data only if it is unchanged and unambiguous.
//! 4. An item with unknown data may be removed, unless the write adds one that may be its continuation.
//! 5. Anything else fails, and so does a result that does not decode to `new`.

mod entries;
mod loss;
mod moves;
#[cfg(test)]
mod ownership_tests;
mod probe;
#[cfg(test)]
mod properties;
mod reduction;
#[cfg(test)]
mod reduction_tests;
mod tree;

use self::loss::{Loss, Parts, find_loss};
use self::moves::Changes;
use self::probe::{Outcome, Prober};
use self::reduction::{DEFAULT_OPTIONS, merge_reduced};
use self::tree::{Index, Node};
use super::{Value, try_decode_value};
use crate::cbor::{self, Error, Fingerprint, ItemKind, NULL, hash_integer};

const ARRAY_START: u8 = 0x9f;
const MAP_START: u8 = 0xbf;
const BREAK: u8 = 0xff;

/// Decodes a value with the current type, and returns its fingerprint, on request with annotations.
pub type Reencode = fn(&[u8], bool) -> Result<Fingerprint, Error>;

/// Like [`Reencode`], but returns only the encoding, which takes less fuel.
pub type ReencodeBytes = fn(&[u8]) -> Result<Vec<u8>, Error>;

pub fn reencode<T: Value>(encoded: &[u8], is_annotated: bool) -> Result<Fingerprint, Error> {
    Fingerprint::with_annotations(&try_decode_value::<T>(encoded)?, is_annotated)
}

/// Returns `new` with the unknown data of `stored`, or `None` if `new` can be written as it is.
pub fn keep_unknown_fields(
    stored: &[u8],
    known: &[u8],
    new: &[u8],
    reencode: Reencode,
    reencode_bytes: ReencodeBytes,
) -> Result<Option<Vec<u8>>, Error> {
    if cbor::are_bytes_equal(stored, known) {
        Ok(None)
    } else {
        merge_checked(stored, known, new, reencode, reencode_bytes)
    }
}

#[cold]
#[inline(never)]
fn merge_checked(
    stored: &[u8],
    known: &[u8],
    new: &[u8],
    reencode: Reencode,
    reencode_bytes: ReencodeBytes,
) -> Result<Option<Vec<u8>>, Error> {
    // A hash table decodes in another order, which loses nothing.
    if cbor::is_contained(stored, known)
        || (stored.len() == known.len() && cbor::compute_digest(stored)? == cbor::compute_digest(known)?)
    {
        return Ok(None);
    }
    match merge_reduced([stored, known, new], reencode, reencode_bytes, DEFAULT_OPTIONS) {
        Some(merged) => Ok(Some(merged)),
        None => merge_complete(stored, new, reencode),
    }
}

#[inline(never)]
fn merge_complete(stored: &[u8], new: &[u8], reencode: Reencode) -> Result<Option<Vec<u8>>, Error> {
    let known = reencode(stored, true)?;
    let (stored_tree, known_tree) =
        (Node::parse_item(stored, &[])?, Node::parse_item(&known.encoded, &known.annotations)?);
    let mut prober = Prober::new(stored, known.digest, reencode);
    let Some(loss) = find_loss(&mut prober, 0, &stored_tree, &known_tree) else {
        return Ok(None);
    };
    let new = reencode(new, true)?;
    let new_tree = Node::parse_item(&new.encoded, &new.annotations)?;
    // A field that the type reads and does not write may be an earlier form of one that it writes, and then overrides that.
    for keeps_read_fields in [true, false] {
        let mut merger = Merger { keeps_read_fields, ..Merger::default() };
        merger.merge_items(Some(&loss), &known_tree, &new_tree)?;
        merger.check_omitted_fields(&mut prober)?;
        if merger.changes.may_have_move(&known_tree, &new_tree) {
            return Err(describe_lost_owner());
        }
        if reencode(&merger.output, false).is_ok_and(|merged| merged.digest == new.digest) {
            return Ok(Some(merger.output));
        }
    }
    Err(describe_conflict("would not decode to the written value with that data"))
}

#[cold]
fn describe_conflict(problem: &str) -> Error {
    Error::new(format_args!(
        "an item has unknown fields, variants or digits, and {problem}; deploy a type that reads them, or use overwrite to \
         discard them"
    ))
}

#[cold]
fn describe_lost_owner() -> Error {
    describe_conflict("the write does not show whether it was changed, moved or replaced")
}

#[derive(Default)]
struct Merger<'a> {
    output: Vec<u8>,
    /// Whether to copy the lost fields that have no unknown data.
    keeps_read_fields: bool,
    omitted_fields: Vec<OmittedField<'a>>,
    changes: Changes<'a>,
}

/// A container with unknown data in a field that `skip_serializing_if` omits from the new value.
struct OmittedField<'a> {
    /// The type of the struct.
    context: u64,
    stored_struct: &'a Node<'a>,
    stored: &'a Node<'a>,
    known: &'a Node<'a>,
}

impl<'a> Merger<'a> {
    fn merge_items(&mut self, loss: Option<&Loss<'a>>, known: &'a Node, new: &'a Node) -> Result<(), Error> {
        let is_changed = known.digest != new.digest;
        match loss {
            Some(Loss { parts: Some(parts), has_unknown_data, stored })
                if (known.kind, known.type_digest) == (new.kind, new.type_digest) =>
            {
                if is_changed && *has_unknown_data {
                    self.changes.changed_items.push([known, new]);
                }
                return self.merge_containers(parts, stored, known, new);
            }
            Some(loss) if !is_changed => self.append_bytes(loss.stored.bytes),
            Some(loss) if loss.has_unknown_data && (loss.stored.is_container() || new.bytes == NULL) => {
                if !is_removal(known, new) {
                    return Err(describe_lost_owner());
                }
                self.remove_item(loss, known);
                self.append_bytes(new.bytes);
            }
            _ if is_changed => self.add_item(new),
            _ => self.append_bytes(new.bytes),
        }
        Ok(())
    }

    #[inline(never)]
    fn append_bytes(&mut self, bytes: &[u8]) {
        self.output.extend_from_slice(bytes);
    }

    #[inline(never)]
    fn add_item(&mut self, new: &'a Node) {
        self.changes.added_items.push(new);
        self.append_bytes(new.bytes);
    }

    fn remove_item(&mut self, loss: &Loss, known: &'a Node) {
        let Some(parts) = &loss.parts else {
            return known.visit_nodes(&mut |node| self.changes.removed_items.push(node));
        };
        self.changes.removed_items.push(known);
        for (loss, child) in parts.children.iter().zip(&known.children) {
            if let Some(loss) = loss.as_ref().filter(|loss| loss.has_unknown_data) {
                self.remove_item(loss, child);
            }
        }
    }

    fn merge_containers(
        &mut self,
        parts: &Parts<'a>,
        stored: &'a Node,
        known: &'a Node,
        new: &'a Node,
    ) -> Result<(), Error> {
        let (stride, head_offset) = (new.get_stride(), self.output.len());
        let origins = self.find_origins(parts, stored, known, new)?;
        self.append_bytes(&[if new.is_map() { MAP_START } else { ARRAY_START }]);
        for (index, child) in new.children.iter().enumerate() {
            match origins[index / stride].map(|origin| origin * stride + index % stride) {
                Some(origin) => self.merge_items(parts.children[origin].as_deref(), &known.children[origin], child)?,
                None => self.add_item(child),
            }
        }
        let mut count = origins.len();
        for field in &parts.fields {
            let [key, value] = field.entry;
            if new.get_entries().iter().any(|[new_key, _]| new_key.digest == key.digest) {
                if field.has_unknown_data && (value.is_container() || !field.is_read) {
                    return Err(describe_conflict("the write sets a field that the type omitted or ignored"));
                }
            } else if field.is_hidden {
                return Err(describe_conflict(
                    "the write does not show whether a `skip_serializing` field was changed",
                ));
            } else if field.has_unknown_data || self.keeps_read_fields {
                self.append_bytes(key.bytes);
                self.append_bytes(value.bytes);
                count += 1;
            }
        }
        // Only a short container gets a definite length, which an enum variant needs.
        match count {
            0..24 => self.output[head_offset] = self.output[head_offset] & 0xe0 | count as u8,
            _ => self.append_bytes(&[BREAK]),
        }
        Ok(())
    }

    /// Returns for each element or entry of `new` the index of the known one that it continues, and records the removed ones.
    #[inline(never)]
    fn find_origins(
        &mut self,
        parts: &Parts<'a>,
        stored_struct: &'a Node,
        known: &'a Node,
        new: &Node,
    ) -> Result<Vec<Option<usize>>, Error> {
        let stride = new.get_stride();
        let mut pairs = known.children.iter().zip(&new.children).step_by(stride);
        if known.children.len() == new.children.len()
            && (new.kind == ItemKind::Tuple || pairs.all(|(known, new)| known.digest == new.digest))
        {
            return Ok((0..new.children.len() / stride).map(Some).collect());
        }
        let (mut known_index, new_index) = (Index::from_container(known), Index::from_container(new));
        let origins =
            Vec::from_iter(new.children.iter().step_by(stride).map(|child| known_index.take_index(child.digest)));
        let has_added_child = origins.contains(&None);
        let has_added_container =
            new.get_entries().iter().zip(&origins).any(|([_, value], origin)| origin.is_none() && value.is_container());
        let get_stored_digest = |index: usize| parts.children[index].as_ref().map(|loss| loss.stored.digest);
        let mut is_checked = vec![false; known.children.len()];
        for (index, loss) in parts.children.iter().enumerate() {
            let Some(loss) = loss.as_ref().filter(|loss| loss.has_unknown_data && !is_checked[index]) else { continue };
            let digest = known.children[index - index % stride].digest;
            let (sources, targets) = (known_index.find_entries(digest), new_index.find_entries(digest));
            if targets.is_empty() {
                let (key, child) = (&known.children[index - index % stride], &known.children[index]);
                let is_container_field = known.kind == ItemKind::Struct && child.is_container();
                if has_added_container || (has_added_child && !is_container_field) {
                    return Err(describe_lost_owner());
                }
                if is_container_field && (key.kind == ItemKind::Tag || new.is_skipped_field(key)) {
                    let (context, stored) = (known.type_digest, loss.stored);
                    self.omitted_fields.push(OmittedField { context, stored_struct, stored, known: child });
                }
                self.remove_item(loss, child);
            } else if !new.is_map() {
                sources.iter().for_each(|source| is_checked[source.1] = true);
                let is_uniform = sources.iter().all(|source| get_stored_digest(source.1) == get_stored_digest(index));
                if sources != targets && !(is_uniform && targets.len() <= sources.len()) {
                    return Err(describe_conflict("its known fields equal those of another element"));
                }
            }
        }
        Ok(origins)
    }

    /// An omitted field decodes as its default. Fails unless that is `None` or an empty collection, because any other
    /// default may be the changed item.
    fn check_omitted_fields(&self, prober: &mut Prober) -> Result<(), Error> {
        let is_removed = |&OmittedField { context, stored_struct, stored, known }: &OmittedField| {
            let mut entries = stored_struct.get_entries().iter();
            let Some([key, _]) = entries.find(|[_, value]| std::ptr::eq(value, stored)) else { return false };
            let context = hash_integer(!context, key.digest);
            let default = prober.edit_map(context, stored_struct, &[key], &[]);
            let mut is_default =
                |item| default != Outcome::Undecodable && prober.replace_item(context, stored, &[item]) == default;
            let is_collection = matches!(known.kind, ItemKind::List | ItemKind::Set | ItemKind::Map);
            (known.is_optional && is_default(NULL)) || (is_collection && is_default(known.get_empty_item()))
        };
        if self.omitted_fields.iter().all(is_removed) {
            Ok(())
        } else {
            Err(describe_conflict("`skip_serializing_if` omits its new value"))
        }
    }
}

/// Returns whether `new` has no part that could continue the content of `known`.
fn is_removal(known: &Node, new: &Node) -> bool {
    match new.get_entries() {
        [[_, tag]] if tag.kind == ItemKind::Tag => true,
        [[_, content]] if new.kind == ItemKind::Variant => {
            content.children.is_empty() && known.children.iter().all(|child| child.digest != content.digest)
        }
        _ => new.children.is_empty(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::storage::reencode_stored;

    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Old {
        id: u8,
    }

    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct New {
        #[serde(default)]
        extra: u8,
        id: u8,
    }

    fn build_new(id: u8, extra: u8) -> New {
        New { extra, id }
    }

    pub(super) fn rewrite<S: Value, T: Value>(stored: &S, change: impl FnOnce(&mut T)) -> Result<S, Error> {
        let stored = cbor::encode(stored);
        let mut value = cbor::decode(&stored).unwrap();
        let known = cbor::encode(&value);
        change(&mut value);
        let new = cbor::encode(&value);
        super::reduction_tests::check_reductions::<S, T>([&stored, &known, &new]);
        cbor::decode(&keep_unknown_fields(&stored, &known, &new, reencode::<T>, reencode_stored::<T>)?.unwrap_or(new))
    }

    #[test]
    fn unknown_fields_are_kept_at_any_depth() {
        assert_eq!(rewrite(&build_new(1, 9), |old: &mut Old| old.id = 2), Ok(build_new(2, 9)));
        let stored: (u8, Result<New, u8>) = (0, Ok(build_new(1, 9)));
        let rewritten = rewrite(&stored, |old: &mut (u8, Result<Old, u8>)| *old = (5, Ok(Old { id: 2 })));
        assert_eq!(rewritten, Ok((5, Ok(build_new(2, 9)))));
        assert_eq!(rewrite(&stored, |old: &mut (u8, Result<Old, u8>)| old.1 = Err(3)), Ok((0, Err(3))));
    }

    #[test]
    fn value_that_only_newer_code_decodes_is_not_replaced() {
        let stored = cbor::encode(&BTreeMap::from([("extra", 9), ("id", 256)]));
        let results = [
            crate::storage::merge_stored::<Old>(&stored, &cbor::encode(&Old { id: 1 })),
            crate::storage::merge_stored::<u8>(&cbor::encode(&256), &cbor::encode(&1)),
        ];
        for error in results.map(Result::unwrap_err) {
            assert!(error.to_string().contains("does not decode"), "{error}");
        }
    }

    #[test]
    fn removed_map_entries_stay_removed() {
        let stored: BTreeMap<_, _> = (0..30).map(|id| (id.to_string(), build_new(id, id + 1))).collect();
        let mut expected = stored.clone();
        expected.remove("7");
        assert_eq!(rewrite(&stored, |old: &mut BTreeMap<String, Old>| _ = old.remove("7")), Ok(expected));
    }

    #[test]
    fn unknown_fields_follow_their_array_element() {
        let [a, b, c] = [build_new(1, 11), build_new(2, 12), build_new(3, 13)];
        let stored = vec![a.clone(), b.clone(), c.clone()];
        let rewrite_array = |change: fn(&mut Vec<Old>)| rewrite(&stored, change);
        assert_eq!(rewrite_array(|old| old.reverse()), Ok(vec![c.clone(), b.clone(), a.clone()]));
        assert_eq!(rewrite_array(|old| old.retain(|item| item.id > 1)), Ok(vec![b.clone(), c.clone()]));
        assert_eq!(rewrite_array(|old| old[1] = Old { id: 5 }), Err(describe_lost_owner()));
        assert_eq!(rewrite_array(|old| old.insert(0, Old { id: 0 })), Ok(vec![build_new(0, 0), a, b, c]));
        let error = rewrite_array(|old| *old = vec![Old { id: 2 }, Old { id: 3 }, Old { id: 4 }]).unwrap_err();
        assert_eq!(error, describe_lost_owner());
    }

    #[test]
    fn unknown_fields_stay_with_their_element_of_a_set() {
        let stored = BTreeSet::from([build_new(1, 30), build_new(2, 20), build_new(3, 10)]);
        let rewritten = rewrite(&stored, |old: &mut BTreeSet<Old>| _ = old.remove(&Old { id: 1 }));
        assert_eq!(rewritten, Ok(BTreeSet::from([build_new(2, 20), build_new(3, 10)])));
        let indistinguishable = BTreeSet::from([build_new(1, 1), build_new(1, 2)]);
        let error = rewrite(&indistinguishable, |old: &mut BTreeSet<Old>| _ = old.insert(Old { id: 2 })).unwrap_err();
        assert!(error.to_string().contains("has unknown fields"), "{error}");
    }

    #[test]
    fn unknown_fields_of_a_map_key_are_kept() {
        let stored = BTreeMap::from([(build_new(1, 9), 5), (build_new(2, 8), 6)]);
        let rewritten = rewrite(&stored, |old: &mut BTreeMap<Old, u8>| *old = BTreeMap::from([(Old { id: 1 }, 7)]));
        assert_eq!(rewritten, Ok(BTreeMap::from([(build_new(1, 9), 7)])));
    }

    #[test]
    fn large_collections_merge_in_less_than_quadratic_time() {
        let stored: Vec<_> = (0..100_000u32).map(|index| (index, build_new(1, index as u8))).collect();
        let rewritten = rewrite(&stored, |old: &mut Vec<(u32, Old)>| old.reverse()).unwrap();
        assert!(rewritten.iter().rev().eq(&stored));
        let stored = BTreeMap::from_iter(stored);
        assert!(rewrite(&stored, |_: &mut BTreeMap<u32, Old>| {}) == Ok(stored));
    }

    #[test]
    fn omitted_and_renamed_fields_are_not_restored() {
        #[derive(Serialize, Deserialize)]
        struct Renamed {
            #[serde(alias = "id", default, skip_serializing_if = "Option::is_none")]
            number: Option<u8>,
        }
        let stored = BTreeMap::from([("id".to_owned(), 1), ("extra".to_owned(), 9)]);
        let renamed = rewrite(&stored, |value: &mut Renamed| value.number = Some(2)).unwrap();
        assert_eq!(renamed, BTreeMap::from([("number".to_owned(), 2), ("extra".to_owned(), 9)]));
        for stored in [stored, renamed] {
            let cleared = rewrite(&stored, |value: &mut Renamed| value.number = None);
            assert_eq!(cleared, Ok(BTreeMap::from([("extra".to_owned(), 9)])));
        }
    }

    #[test]
    fn entry_under_a_renamed_key_does_not_replace_the_written_one() {
        #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        enum Currency {
            #[serde(alias = "Euro")]
            Eur,
        }
        let stored = BTreeMap::from([("Euro".to_owned(), 1)]);
        let rewritten = rewrite(&stored, |balances: &mut BTreeMap<Currency, u8>| _ = balances.insert(Currency::Eur, 2));
        assert_eq!(rewritten, Ok(BTreeMap::from([("Eur".to_owned(), 2)])));
    }

    #[test]
    fn value_that_lacks_only_default_fields_is_not_decoded_again() {
        let (stored, known) = (cbor::encode(&[Old { id: 1 }]), cbor::encode(&[build_new(1, 0)]));
        let new = cbor::encode(&[build_new(200, 2), build_new(3, 3)]);
        assert_eq!(
            keep_unknown_fields(&stored, &known, &new, |_, _| panic!("decoded"), |_| panic!("decoded")),
            Ok(None)
        );
    }
}
