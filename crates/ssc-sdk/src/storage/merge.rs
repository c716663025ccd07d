//! Keeps the fields that newer code stored when older code rewrites a value.
//!
//! This is a three-way merge of CBOR. `stored` is the value in storage, `known` is `stored` after decoding and encoding
//! with the current type, and `new` is the value to write. A map entry that is in `stored` and not in `known` is an
//! unknown field, and is copied to the same position in `new`. An entry that is in `known` and not in `new` was
//! removed on purpose. The merge runs only if a scan without allocation finds a stored map key that `new` lacks.

mod pairing;

use self::pairing::{Index, pair_items};
use super::Value;
use crate::cbor::{self, Error, Head, Reader};

const ARRAY_START: u8 = 0x9f;
const MAP_START: u8 = 0xbf;
const BREAK: u8 = 0xff;

/// Decodes and encodes a value with the current type.
pub type Reencode = fn(&[u8]) -> Option<Vec<u8>>;

pub fn reencode<T: Value>(encoded: &[u8]) -> Option<Vec<u8>> {
    cbor::decode::<T>(encoded).ok().map(|value| cbor::encode(&value))
}

/// Returns whether `encoded` has a map at any depth. If not, it has no position for an unknown field.
fn contains_map(encoded: &[u8]) -> bool {
    let mut reader = Reader::new(encoded);
    while !reader.is_at_end() {
        if !reader.skip_byte(BREAK) && matches!(reader.read_head(), Ok(Head::Map(_)) | Err(_)) {
            return true;
        }
    }
    false
}

/// Reads one item from each reader, and returns whether `new` has every map key of `stored` at the same position.
fn has_all_keys(stored: &mut Reader, new: &mut Reader) -> Result<bool, Error> {
    let (is_map, mut stored_count, mut new_count) = match (stored.read_head()?, new.read_head()?) {
        (Head::Map(stored_count), Head::Map(new_count)) => (true, stored_count, new_count),
        (Head::Array(stored_count), Head::Array(new_count)) => (false, stored_count, new_count),
        (Head::Map(_) | Head::Array(_) | Head::Tag(_), _) | (_, Head::Map(_) | Head::Array(_) | Head::Tag(_)) => {
            return Ok(false);
        }
        _ => return Ok(true),
    };
    while stored.has_next(&mut stored_count) {
        if !new.has_next(&mut new_count) {
            if is_map || contains_map(stored.read_item()?) {
                return Ok(false);
            }
        } else if (is_map && stored.read_item()? != new.read_item()?)
            || !stored.read_nested(|stored| has_all_keys(stored, new))?
        {
            return Ok(false);
        }
    }
    while new.has_next(&mut new_count) {
        new.read_item()?;
        if is_map {
            new.read_item()?;
        }
    }
    Ok(true)
}

/// Returns `new` with the unknown fields of `stored`, or `None` if `new` can be written as it is.
pub fn keep_unknown_fields(stored: &[u8], new: &[u8], reencode: Reencode) -> Result<Option<Vec<u8>>, Error> {
    if has_all_keys(&mut Reader::new(stored), &mut Reader::new(new))? {
        return Ok(None);
    }
    match reencode(stored) {
        Some(known) if known != stored => merge_checked(stored, &known, new, reencode),
        Some(_) => Ok(None),
        // Newer code may have stored it since the caller read it, so its unknown fields cannot be told from the others.
        None => Err(Error::new(format_args!("the stored value does not decode; use overwrite to replace it"))),
    }
}

/// A field that `#[serde(alias)]` renames looks unknown, but copying it would change or break the decoded value.
#[cold]
fn merge_checked(stored: &[u8], known: &[u8], new: &[u8], reencode: Reencode) -> Result<Option<Vec<u8>>, Error> {
    let merge = |is_selected: &dyn Fn(&[u8]) -> bool| {
        let mut merger = Merger { output: Vec::new(), unknown_keys: Vec::new(), is_selected };
        merger.merge_items(stored, known, new).map(|()| (merger.output, merger.unknown_keys))
    };
    let compute_digest = |encoded: &[u8]| reencode(encoded).and_then(|known| cbor::compute_digest(&known).ok());
    let expected_digest = compute_digest(new);
    let is_equivalent = |merged: &[u8]| compute_digest(merged) == expected_digest;
    let (merged, unknown_keys) = merge(&|_| true)?;
    if unknown_keys.is_empty() || is_equivalent(&merged) {
        return Ok((!unknown_keys.is_empty()).then_some(merged));
    }
    let mut kept_keys = Vec::new();
    for unknown_key in unknown_keys {
        if is_equivalent(&merge(&|key| key == unknown_key)?.0) {
            kept_keys.push(unknown_key);
        }
    }
    Ok(Some(merge(&|key| kept_keys.contains(&key))?.0))
}

pub enum Item<'a> {
    Array(Vec<&'a [u8]>),
    /// Keys and values alternate.
    Map(Vec<&'a [u8]>),
    Other,
}

pub fn split_item(encoded: &[u8]) -> Result<Item<'_>, Error> {
    let mut reader = Reader::new(encoded);
    let (is_map, mut remaining_count) = match reader.read_head()? {
        Head::Array(count) => (false, count),
        Head::Map(count) => (true, count.map(|count| 2 * count)),
        _ => return Ok(Item::Other),
    };
    let mut children = Vec::new();
    while reader.has_next(&mut remaining_count) {
        children.push(reader.read_item()?);
    }
    Ok(if is_map { Item::Map(children) } else { Item::Array(children) })
}

fn list_keys<'a>(entries: &[[&'a [u8]; 2]]) -> Vec<&'a [u8]> {
    entries.iter().map(|[key, _]| *key).collect()
}

struct Merger<'a, 'f> {
    output: Vec<u8>,
    /// The distinct keys of the unknown fields.
    unknown_keys: Vec<&'a [u8]>,
    /// Tells whether to copy the unknown fields with a given key.
    is_selected: &'f dyn Fn(&[u8]) -> bool,
}

impl<'a> Merger<'a, '_> {
    fn merge_items(&mut self, stored: &'a [u8], known: &'a [u8], new: &'a [u8]) -> Result<(), Error> {
        if stored != known {
            match (split_item(stored)?, split_item(known)?, split_item(new)?) {
                (Item::Map(stored), Item::Map(known), Item::Map(new)) => {
                    return self.merge_maps(stored.as_chunks().0, known.as_chunks().0, new.as_chunks().0);
                }
                (Item::Array(stored), Item::Array(known), Item::Array(new)) => {
                    return self.merge_arrays(&stored, &known, &new);
                }
                _ => {}
            }
        }
        self.output.extend_from_slice(new);
        Ok(())
    }

    /// Writes the head of a container. Only a short one gets a definite length, which an enum variant needs.
    fn write_container(
        &mut self,
        start_byte: u8,
        write_children: impl FnOnce(&mut Self) -> Result<usize, Error>,
    ) -> Result<(), Error> {
        let head_offset = self.output.len();
        self.output.push(start_byte);
        match write_children(self)? {
            count @ 0..24 => self.output[head_offset] = start_byte & 0xe0 | count as u8,
            _ => self.output.push(BREAK),
        }
        Ok(())
    }

    fn merge_maps(
        &mut self,
        stored: &[[&'a [u8]; 2]],
        known: &[[&'a [u8]; 2]],
        new: &[[&'a [u8]; 2]],
    ) -> Result<(), Error> {
        let (known_keys, new_keys) = (list_keys(known), Index::new(list_keys(new)));
        let sources = pair_items(&list_keys(stored), &known_keys)?;
        let known_keys = Index::new(known_keys);
        let mut is_known = vec![false; stored.len()];
        sources.iter().flatten().for_each(|index| is_known[*index] = true);
        self.write_container(MAP_START, |this| {
            for [key, new_value] in new {
                match known_keys.find_item(key).and_then(|index| Some((stored[sources[index]?], known[index][1]))) {
                    Some(([stored_key, stored_value], known_value)) => {
                        this.merge_items(stored_key, key, key)?;
                        this.merge_items(stored_value, known_value, new_value)?;
                    }
                    None => this.output.extend_from_slice(&[*key, *new_value].concat()),
                }
            }
            let mut entry_count = new.len();
            for ([key, value], is_known) in stored.iter().zip(is_known) {
                // Only a scalar key names a field.
                let is_field = matches!(split_item(key)?, Item::Other);
                if !is_known && is_field && new_keys.find_item(key).is_none() && (this.is_selected)(key) {
                    this.output.extend_from_slice(key);
                    this.output.extend_from_slice(value);
                    entry_count += 1;
                    if !this.unknown_keys.contains(key) {
                        this.unknown_keys.push(key);
                    }
                }
            }
            Ok(entry_count)
        })
    }

    fn merge_arrays(&mut self, stored: &[&'a [u8]], known: &[&'a [u8]], new: &[&'a [u8]]) -> Result<(), Error> {
        let sources = pair_items(stored, known)?.into_iter().zip(known);
        let stored: Vec<_> = sources.map(|(source, known)| source.map_or(*known, |index| stored[index])).collect();
        let origins = find_origins(&stored, known, new)?;
        self.write_container(ARRAY_START, |this| {
            for (element, origin) in new.iter().zip(origins) {
                match origin {
                    Some(index) => this.merge_items(stored[index], known[index], element)?,
                    None => this.output.extend_from_slice(element),
                }
            }
            Ok(new.len())
        })
    }
}

/// Returns for each element of `new` the index of the stored element that it continues.
///
/// An unchanged element is found wherever it moved. If none moved and the length is the same, the others were changed
/// in place. Otherwise a changed element cannot be told from a removal and an insertion, which is an error if it has
/// unknown fields.
fn find_origins(stored: &[&[u8]], known: &[&[u8]], new: &[&[u8]]) -> Result<Vec<Option<usize>>, Error> {
    let (origins, unmatched) = pairing::match_equal_items(known, new);
    if new.len() == known.len() && !pairing::has_moved_item(&origins) {
        return Ok((0..new.len()).map(Some).collect());
    }
    let has_added_element = origins.contains(&None);
    for index in unmatched.into_iter().filter(|_| has_added_element) {
        let mut merger = Merger { output: Vec::new(), unknown_keys: Vec::new(), is_selected: &|_| true };
        merger.merge_items(stored[index], known[index], known[index])?;
        if !merger.unknown_keys.is_empty() {
            return Err(Error::new(format_args!(
                "array element {index} has unknown fields and was changed or removed in a write that also adds or \
                 moves elements; use two writes"
            )));
        }
    }
    Ok(origins)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use serde::{Deserialize, Serialize};

    use super::*;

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

    fn rewrite<S: Value, T: Value>(stored: &S, change: impl FnOnce(&mut T)) -> Result<S, Error> {
        let stored = cbor::encode(stored);
        let mut value = cbor::decode(&stored).unwrap();
        change(&mut value);
        let new = cbor::encode(&value);
        cbor::decode(&keep_unknown_fields(&stored, &new, reencode::<T>)?.unwrap_or(new))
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
        let error = keep_unknown_fields(&stored, &cbor::encode(&Old { id: 1 }), reencode::<Old>).unwrap_err();
        assert!(error.to_string().contains("does not decode"), "{error}");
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
        assert_eq!(rewrite_array(|old| old[1].id = 5), Ok(vec![a.clone(), build_new(5, 12), c.clone()]));
        assert_eq!(rewrite_array(|old| old.insert(0, Old { id: 0 })), Ok(vec![build_new(0, 0), a, b, c]));
        let error = rewrite_array(|old| *old = vec![Old { id: 2 }, Old { id: 3 }, Old { id: 4 }]).unwrap_err();
        assert!(error.to_string().contains("array element 0 has unknown fields"), "{error}");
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
    fn values_of_the_same_shape_are_not_decoded() {
        let (stored, new) = (cbor::encode(&[build_new(1, 1)]), cbor::encode(&[build_new(200, 2), build_new(3, 3)]));
        assert_eq!(keep_unknown_fields(&stored, &new, |_| panic!("decoded")), Ok(None));
        assert!(contains_map(&stored) && !contains_map(&cbor::encode(&(1, "a", [2, 3]))));
    }
}
