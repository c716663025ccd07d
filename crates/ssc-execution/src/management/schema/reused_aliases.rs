//! Finds a name in a value that is an alias for the old module, and another field or variant for the new one.
//!
//! **Invariant:** the new module reads an alias as it reads the name with which the old module would replace it.
//!
//! A comparison of round trips yields candidates. Both modules then decode the value with that one name replaced.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use ssc_types::Bytes;
use ssc_value::cbor::{self, Head, Reader};

use super::Budget;
use super::round_trips::{COMPARISON_FUEL, Item, NEW_MODULE, OLD_MODULE, RoundTripQuery, replace_part, split_item};
use crate::context::BlockContext;
use crate::management::CommandResult;

/// No field or variant is assumed to have a name that ends with this character.
const UNKNOWN_NAME_SUFFIX: u8 = 0x7f;
/// The maximum number of candidates of one value.
const MAX_CANDIDATE_COUNT: usize = 32;
/// How many of them may pair the names of different list elements.
const MAX_UNORDERED_CANDIDATE_COUNT: usize = 16;

/// [`RoundTripQuery::reencode_values`] for a module index and values.
type Reencode<'a> = dyn FnMut(usize, &[Bytes]) -> CommandResult<Option<Vec<Bytes>>> + 'a;

/// The encodings of one item.
#[derive(Clone, Copy)]
struct Encodings<'a> {
    stored: &'a [u8],
    /// The round trips of `stored` in the two modules.
    old: &'a [u8],
    new: &'a [u8],
    /// The round trip of `old` in the new module, or `old` if that module does not decode it.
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

/// The search through one value.
struct NameSearch<'a, 'b> {
    /// Whether the new module decodes the old round trip.
    is_rewritten: bool,
    /// The candidates within the items that the new module reads differently from their old round trip.
    candidates: Vec<Candidate<'a>>,
    budget: &'b mut Budget,
}

fn is_name(item: &[u8]) -> bool {
    matches!(Reader::new(item).read_head(), Ok(Head::Text([.., last])) if last.is_ascii())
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
        match [stored, old, new, rewritten].map(|item| split_item(item, self.budget)) {
            [Some(Item::Map(stored)), Some(Item::Map(old)), Some(Item::Map(new)), Some(Item::Map(rewritten))] => {
                self.compare_maps([stored, old, new, rewritten].map(BTreeMap::from_iter))?;
            }
            [
                Some(Item::Array(stored)),
                Some(Item::Array(old)),
                Some(Item::Array(new)),
                Some(Item::Array(rewritten)),
            ] => {
                if self.is_rewritten {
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
            _ if self.is_rewritten => self.add_candidate(stored, old),
            _ => {}
        }
        Some(())
    }

    fn compare_maps(&mut self, maps: [BTreeMap<&'a [u8], &'a [u8]>; 4]) -> Option<()> {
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
                let entry = rewritten_map
                    .get_key_value(old_key)
                    .or_else(|| rewritten_map.iter().find(|(key, item)| **item == old && !old_map.contains_key(*key)));
                let Some((new_key, rewritten)) = entry else { continue };
                match new_map.get(new_key) {
                    Some(new) if self.are_equal(new, rewritten)? => {}
                    Some(_) if *new_key != key && new_map.contains_key(key) => {
                        self.insert_candidate(Candidate { name: key, replacement: old_key, has_both_fields: true })
                    }
                    Some(new) if stored != old => self.compare_items(Encodings { stored, old, new, rewritten })?,
                    _ if self.is_rewritten => self.add_candidate(key, old_key),
                    _ => {}
                }
            }
        }
        Some(())
    }
}

fn build_unknown_name(name: &[u8]) -> Vec<u8> {
    [&name[..name.len() - 1], &[UNKNOWN_NAME_SUFFIX]].concat()
}

/// Returns whether a text is a field or variant, given the round trips of a value with that text and with an unknown name
/// instead. Two unknown names have the same round trip, and data keeps its characters.
fn is_known_name(round_trip: &[u8], unknown_round_trip: &[u8]) -> bool {
    let count_suffixes = |value: &[u8]| value.iter().filter(|byte| **byte == UNKNOWN_NAME_SUFFIX).count();
    !are_equivalent(round_trip, unknown_round_trip) && count_suffixes(unknown_round_trip) <= count_suffixes(round_trip)
}

/// Returns whether the texts of one of `candidates`, each after its index in `values`, are one field or variant for the old
/// module only. A failed query counts as such.
fn confirm_candidates(
    reencode: &mut Reencode,
    [values, old_values, new_values]: [&[Bytes]; 3],
    mut candidates: Vec<(usize, Candidate)>,
) -> CommandResult<bool> {
    let mut run_probes = |module_index, candidates: &[(usize, Candidate)], build_text: fn(Candidate) -> Vec<u8>| {
        let mut probes = vec![Bytes::new(); values.len()];
        for &(index, candidate) in candidates {
            probes[index] = replace_part(&values[index], candidate.name, &build_text(candidate));
        }
        if candidates.is_empty() { Ok(Some(probes)) } else { reencode(module_index, &probes) }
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

fn search_values(reencode: &mut Reencode, values: &[Bytes], comparison_fuel: &mut u64) -> CommandResult<bool> {
    let old_values = reencode(OLD_MODULE, values)?;
    let Some(old_values) = old_values.filter(|old_values| old_values != values) else { return Ok(false) };
    let Some(new_values) = reencode(NEW_MODULE, values)? else { return Ok(false) };
    if new_values == old_values {
        return Ok(false);
    }
    let Some(rewritten_values) = reencode(NEW_MODULE, &old_values)? else { return Ok(false) };
    // One query decodes one candidate of each value.
    let mut batches = vec![Vec::new(); MAX_CANDIDATE_COUNT];
    for (index, stored) in values.iter().enumerate() {
        let (old, new, is_rewritten) = (&old_values[index], &new_values[index], !rewritten_values[index].is_empty());
        let rewritten = if is_rewritten { &rewritten_values[index] } else { old };
        let mut search = NameSearch { is_rewritten, candidates: Vec::new(), budget: &mut Budget(COMPARISON_FUEL) };
        search.compare_items(Encodings { stored, old, new, rewritten });
        *comparison_fuel += COMPARISON_FUEL - search.budget.0;
        batches.iter_mut().zip(search.candidates).for_each(|(batch, candidate)| batch.push((index, candidate)));
    }
    for candidates in batches {
        if confirm_candidates(reencode, [values, &old_values, &new_values], candidates)? {
            return Ok(true);
        }
    }
    Ok(false)
}
