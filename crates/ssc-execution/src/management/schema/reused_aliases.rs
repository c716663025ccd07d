//! Finds a name in a value that is an alias for the old module, and another field or variant for the new one.
//!
//! **Invariant:** the new module reads an alias as it reads the name with which the old module would replace it.
//!
//! A comparison of round trips yields candidates. Both modules then decode the value with that one name replaced.

#[cfg(test)]
pub(super) mod tests;

use std::collections::{BTreeMap, BTreeSet};

use ssc_types::Bytes;
use ssc_value::cbor::{self, Head, Reader};

use super::Budget;
use super::round_trips::{COMPARISON_FUEL, Item, NEW_MODULE, OLD_MODULE, RoundTripQuery, replace_part, split_item};
use crate::context::BlockContext;
use crate::management::CommandResult;

/// No field or variant is assumed to have a name that ends with this character.
const UNKNOWN_NAME_SUFFIX: u8 = 0x7f;
const MAP_MAJOR_TYPE: u8 = 0xa0;
/// The maximum number of candidates of one value.
const MAX_CANDIDATE_COUNT: usize = 32;
/// How many of them may pair the names of different list elements.
const MAX_UNORDERED_CANDIDATE_COUNT: usize = 16;

/// [`RoundTripQuery::reencode_values`] for a module index and values.
pub(super) type Reencode<'a> = dyn FnMut(usize, &[Bytes]) -> CommandResult<Option<Vec<Bytes>>> + 'a;

/// The encodings of one item.
#[derive(Clone, Copy)]
struct Encodings<'a> {
    stored: &'a [u8],
    /// The round trips of `stored` in the two modules.
    old: &'a [u8],
    new: &'a [u8],
    /// See [`RewriteSource`].
    rewritten: &'a [u8],
}

/// A text of a value, and the text with which the old module may replace it.
#[derive(Clone, Copy)]
struct Candidate<'a> {
    name: &'a [u8],
    replacement: &'a [u8],
    /// Whether the new module writes both as fields of one struct.
    has_both_fields: bool,
}

/// What [`Encodings::rewritten`] is.
#[derive(Clone, Copy, PartialEq)]
enum RewriteSource {
    /// The round trip of the old round trip in the new module.
    BothModules,
    /// The old round trip, which the new module does not decode.
    OldModule,
    /// The new round trip of the value with its [`Insertions`].
    ExtendedValue,
}

/// By the address of a map within a value: the entries with which the old module may replace its aliases.
type Insertions<'a> = BTreeMap<*const u8, BTreeMap<&'a [u8], &'a [u8]>>;

/// The search through one value.
struct NameSearch<'a, 'b> {
    source: RewriteSource,
    /// The entries that the new module does not write, for [`RewriteSource::OldModule`].
    insertions: Insertions<'a>,
    /// The candidates within the items that the new module reads differently from their old round trip.
    candidates: &'b mut Vec<Candidate<'a>>,
    budget: &'b mut Budget,
}

fn is_name(item: &[u8]) -> bool {
    matches!(Reader::new(item).read_head(), Ok(Head::Text([_, ..])))
}

/// It ignores the order of elements and entries.
fn are_equivalent(left: &[u8], right: &[u8]) -> bool {
    left == right || cbor::compute_digest(left).is_ok_and(|digest| cbor::compute_digest(right) == Ok(digest))
}

impl<'a> NameSearch<'a, '_> {
    fn add_candidate(&mut self, name: &'a [u8], replacement: &'a [u8]) {
        self.insert_candidate(Candidate { name, replacement, has_both_fields: false });
    }

    /// Equal texts at two positions are two candidates, because they may belong to different types.
    fn insert_candidate(&mut self, candidate @ Candidate { name, replacement, .. }: Candidate<'a>) {
        if self.candidates.len() < MAX_CANDIDATE_COUNT
            && is_name(name)
            && is_name(replacement)
            && !self.candidates.iter().any(|other| std::ptr::eq(other.name, name) && other.replacement == replacement)
        {
            self.candidates.push(candidate);
        }
    }

    /// Returns the texts of `items` that have the position of a variant name.
    fn list_variant_names(&mut self, mut items: Vec<&'a [u8]>) -> Option<BTreeSet<&'a [u8]>> {
        let mut names = BTreeSet::new();
        while let Some(item) = items.pop() {
            match split_item(item, self.budget)? {
                Item::Array(elements) => items.extend(elements),
                Item::Map(entries) if entries.len() == 1 => items.extend([entries[0].0, entries[0].1]),
                Item::Map(entries) => items.extend(entries.into_iter().map(|(_, value)| value)),
                Item::Scalar => names.extend(is_name(item).then_some(item)),
            }
        }
        Some(names)
    }

    fn are_equal(&mut self, left: &[u8], right: &[u8]) -> Option<bool> {
        self.budget.take_steps(1 + (left.len() + right.len()) / 4).then_some(())?;
        Some(are_equivalent(left, right))
    }

    fn compare_items(&mut self, Encodings { stored, old, new, rewritten }: Encodings<'a>) -> Option<()> {
        if stored == old || self.are_equal(new, rewritten)? {
            return Some(());
        }
        let address = stored.as_ptr();
        match [stored, old, new, rewritten].map(|item| split_item(item, self.budget)) {
            [Some(Item::Map(stored)), Some(Item::Map(old)), Some(Item::Map(new)), Some(Item::Map(rewritten))] => {
                self.compare_maps(address, [stored, old, new, rewritten].map(BTreeMap::from_iter))?;
            }
            [
                Some(Item::Array(stored)),
                Some(Item::Array(old)),
                Some(Item::Array(new)),
                Some(Item::Array(rewritten)),
            ] => {
                if self.source == RewriteSource::BothModules {
                    // A rename can change the order of a set.
                    let (stored_names, old_names) =
                        (self.list_variant_names(stored.clone())?, self.list_variant_names(old.clone())?);
                    let replacements = Vec::from_iter(old_names.difference(&stored_names).take(MAX_CANDIDATE_COUNT));
                    let names = stored_names.difference(&old_names);
                    let pairs = names.flat_map(|name| replacements.iter().map(move |replacement| (name, replacement)));
                    for (name, replacement) in
                        pairs.take(MAX_UNORDERED_CANDIDATE_COUNT.saturating_sub(self.candidates.len()))
                    {
                        self.add_candidate(name, replacement);
                    }
                }
                for (((stored, old), new), rewritten) in stored.into_iter().zip(old).zip(new).zip(rewritten) {
                    self.compare_items(Encodings { stored, old, new, rewritten })?;
                }
            }
            _ if self.source == RewriteSource::BothModules => self.add_candidate(stored, old),
            _ => {}
        }
        Some(())
    }

    /// `address` is that of the stored map.
    fn compare_maps(&mut self, address: *const u8, maps: [BTreeMap<&'a [u8], &'a [u8]>; 4]) -> Option<()> {
        let [stored_map, old_map, new_map, rewritten_map] = &maps;
        let added = Vec::from_iter(old_map.iter().filter(|(key, _)| !stored_map.contains_key(*key)));
        let new_keys = Vec::from_iter(new_map.keys().copied().filter(|key| !old_map.contains_key(key)));
        for (&key, &stored) in stored_map {
            if let Some(&old) = old_map.get(key) {
                // The new module may rename the field.
                let keys = if stored == old || new_map.contains_key(key) { &[key][..] } else { &new_keys };
                self.budget.take_steps(keys.len()).then_some(())?;
                for (new, rewritten) in keys.iter().filter_map(|key| new_map.get(key).zip(rewritten_map.get(key))) {
                    self.compare_items(Encodings { stored, old, new, rewritten })?;
                }
                continue;
            }
            // `added` also has the fields that the old module fills with a default.
            self.budget.take_steps(added.len()).then_some(())?;
            let has_equal_item = added.iter().any(|(_, old)| **old == stored);
            for &(old_key, &old) in
                added.iter().filter(|(_, old)| **old == stored || !(has_equal_item || **old == cbor::NULL))
            {
                self.budget.take_steps(1 + rewritten_map.len()).then_some(())?;
                // The new module may rename the field again. If it lacks the field, it undoes the rename.
                let is_extended = self.source == RewriteSource::ExtendedValue;
                let is_new_key = |key| !(old_map.contains_key(key) || is_extended && new_map.contains_key(key));
                let entry = rewritten_map
                    .get_key_value(old_key)
                    .or_else(|| rewritten_map.iter().find(|(key, item)| **item == old && is_new_key(**key)));
                let field_candidate = Candidate { name: key, replacement: old_key, has_both_fields: true };
                let Some((new_key, rewritten)) = entry else { continue };
                match new_map.get(new_key) {
                    Some(new) if self.are_equal(new, rewritten)? => {}
                    Some(_) if *new_key != key && new_map.contains_key(key) => self.insert_candidate(field_candidate),
                    Some(new) if stored != old => self.compare_items(Encodings { stored, old, new, rewritten })?,
                    _ if self.source == RewriteSource::BothModules => self.add_candidate(key, old_key),
                    None if is_extended => self.insert_candidate(field_candidate),
                    None if is_name(old_key) => _ = self.insertions.entry(address).or_default().insert(old_key, old),
                    _ => {}
                }
            }
        }
        Some(())
    }
}

/// Replaces each byte of the last character of the encoded text `name`.
pub(super) fn build_unknown_name(name: &[u8]) -> Vec<u8> {
    let last_offset = name.iter().rposition(|byte| !matches!(byte, 0x80..0xc0)).unwrap_or_default();
    let mut unknown_name = name.to_vec();
    unknown_name[last_offset..].fill(UNKNOWN_NAME_SUFFIX);
    unknown_name
}

/// Returns whether a text is a field or variant, given the round trips of a value with that text and with an unknown name
/// instead. Two unknown names have the same round trip, and data keeps its characters.
fn is_known_name(round_trip: &[u8], unknown_round_trip: &[u8]) -> bool {
    let count_suffixes = |value: &[u8]| value.iter().filter(|byte| **byte == UNKNOWN_NAME_SUFFIX).count();
    !are_equivalent(round_trip, unknown_round_trip) && count_suffixes(unknown_round_trip) <= count_suffixes(round_trip)
}

/// Returns `value_count` round trips, which are empty except at the index of each of `probes`.
pub(super) fn reencode_probes(
    reencode: &mut Reencode,
    module_index: usize,
    value_count: usize,
    probes: impl Iterator<Item = (usize, Bytes)>,
) -> CommandResult<Option<Vec<Bytes>>> {
    let mut values = vec![Bytes::new(); value_count];
    probes.for_each(|(index, probe)| values[index] = probe);
    if values.iter().all(Bytes::is_empty) { Ok(Some(values)) } else { reencode(module_index, &values) }
}

/// Returns whether the texts of one of `candidates`, each after its index in `values`, are one field or variant for the old
/// module only. A failed query counts as such.
fn confirm_candidates(
    reencode: &mut Reencode,
    [values, old_values, new_values]: [&[Bytes]; 3],
    mut candidates: Vec<(usize, Candidate)>,
) -> CommandResult<bool> {
    let mut run_probes = |module_index, candidates: &[(usize, Candidate)], build_text: fn(Candidate) -> Vec<u8>| {
        let probes = candidates
            .iter()
            .map(|&(index, texts)| (index, replace_part(&values[index], texts.name, &build_text(texts))));
        reencode_probes(reencode, module_index, values.len(), probes)
    };
    let Some(old) = run_probes(OLD_MODULE, &candidates, |texts| texts.replacement.into())? else { return Ok(true) };
    candidates.retain(|&(index, _)| are_equivalent(&old[index], &old_values[index]));
    let Some(new) = run_probes(NEW_MODULE, &candidates, |texts| texts.replacement.into())? else { return Ok(true) };
    candidates.retain(|&(index, texts)| {
        (texts.has_both_fields || !new[index].is_empty()) && !are_equivalent(&new[index], &new_values[index])
    });
    // A module that lacks the replacement undoes the rename.
    let unknown = run_probes(NEW_MODULE, &candidates, |texts| build_unknown_name(texts.replacement))?;
    candidates.retain(|&(index, _)| {
        new[index].is_empty() || unknown.as_ref().is_none_or(|unknown| is_known_name(&new[index], &unknown[index]))
    });
    let unknown = run_probes(OLD_MODULE, &candidates, |texts| build_unknown_name(texts.name))?;
    Ok(candidates
        .iter()
        .any(|&(index, _)| unknown.as_ref().is_none_or(|unknown| is_known_name(&old_values[index], &unknown[index]))))
}

/// Returns whether the new module reads an alias in one of `values` as another field or variant than the old module does.
pub fn has_reused_alias(context: &mut BlockContext, query: &RoundTripQuery, values: &[Bytes]) -> CommandResult<bool> {
    let mut comparison_fuel = 0;
    let reencode = &mut |module_index, values: &[Bytes]| query.reencode_values(context, module_index, values);
    let is_reused = search_values(reencode, values, &mut comparison_fuel)?;
    context.charge_fuel(comparison_fuel);
    Ok(is_reused)
}

/// Returns `value` with `insertions`, whose keys `build_key` converts.
fn insert_entries(value: &[u8], insertions: &Insertions, build_key: fn(&[u8]) -> Vec<u8>) -> Bytes {
    let (mut output, mut copied_bytes) = (Vec::new(), 0);
    for (address, entries) in insertions {
        let offset = address.addr() - value.as_ptr().addr();
        let mut reader = Reader::new(&value[offset..]);
        let mut head = match reader.read_head() {
            Ok(Head::Map(Some(count))) => cbor::encode(&(count + entries.len())),
            _ => vec![value[offset]],
        };
        head[0] |= MAP_MAJOR_TYPE;
        output.extend([&value[copied_bytes..offset], &head].concat());
        output.extend(entries.iter().flat_map(|(key, item)| [&build_key(key), *item].concat()));
        copied_bytes = value.len() - reader.get_remaining_bytes();
    }
    [&output, &value[copied_bytes..]].concat().into()
}

/// Returns the new round trip of each of `values` with its `insertions`, by index, if the new module reads one of those as a
/// field. That tells a field which `skip_serializing_if` omits from one that a rollback removes.
fn reencode_extended_values(
    reencode: &mut Reencode,
    [values, new_values]: [&[Bytes]; 2],
    mut insertions: Vec<(usize, Insertions)>,
) -> CommandResult<Vec<(usize, Bytes)>> {
    let mut run_probes = |insertions: &[(usize, Insertions)], build_key| {
        let probes = insertions.iter().map(|(index, maps)| (*index, insert_entries(&values[*index], maps, build_key)));
        reencode_probes(reencode, NEW_MODULE, values.len(), probes)
    };
    let Some(extended) = run_probes(&insertions, <[u8]>::to_vec)? else { return Ok(Vec::new()) };
    insertions
        .retain(|&(index, _)| !extended[index].is_empty() && !are_equivalent(&extended[index], &new_values[index]));
    let Some(unknown) = run_probes(&insertions, build_unknown_name)? else { return Ok(Vec::new()) };
    insertions.retain(|&(index, _)| is_known_name(&extended[index], &unknown[index]));
    Ok(insertions.iter().map(|&(index, _)| (index, extended[index].clone())).collect())
}

fn search_values(reencode: &mut Reencode, values: &[Bytes], comparison_fuel: &mut u64) -> CommandResult<bool> {
    let old_values = reencode(OLD_MODULE, values)?;
    let Some(old_values) = old_values.filter(|old_values| old_values != values) else { return Ok(false) };
    let Some(new_values) = reencode(NEW_MODULE, values)? else { return Ok(false) };
    if new_values == old_values {
        return Ok(false);
    }
    let Some(rewritten_values) = reencode(NEW_MODULE, &old_values)? else { return Ok(false) };
    let (mut candidates, mut insertions) = (vec![Vec::new(); values.len()], Vec::new());
    let mut search_value = |index: usize, source, rewritten| {
        let (candidates, budget) = (&mut candidates[index], &mut Budget(COMPARISON_FUEL));
        let mut search = NameSearch { source, insertions: Insertions::new(), candidates, budget };
        search.compare_items(Encodings {
            stored: &values[index],
            old: &old_values[index],
            new: &new_values[index],
            rewritten,
        });
        *comparison_fuel += COMPARISON_FUEL - search.budget.0;
        (!search.insertions.is_empty()).then_some((index, search.insertions))
    };
    for (index, rewritten) in rewritten_values.iter().enumerate() {
        insertions.extend(match rewritten.is_empty() {
            true => search_value(index, RewriteSource::OldModule, &old_values[index][..]),
            false => search_value(index, RewriteSource::BothModules, rewritten),
        });
    }
    let extended_values = reencode_extended_values(reencode, [values, &new_values], insertions)?;
    for (index, rewritten) in &extended_values {
        search_value(*index, RewriteSource::ExtendedValue, rewritten);
    }
    // One query decodes one candidate of each value.
    for batch_index in 0..MAX_CANDIDATE_COUNT {
        let batch = candidates.iter().enumerate().filter_map(|(index, list)| Some((index, *list.get(batch_index)?)));
        if confirm_candidates(reencode, [values, &old_values, &new_values], batch.collect())? {
            return Ok(true);
        }
    }
    Ok(false)
}
