//! Finds a name in a value that is an alias for the old module, and another field or variant for the new one.
//!
//! **Invariant:** the new module reads an alias as it reads the name with which the old module would replace it.

use std::collections::BTreeMap;

use ssc_types::Bytes;
use ssc_value::cbor::{self, Head, Reader};

use super::Budget;
use super::round_trips::{COMPARISON_FUEL, Item, NEW_MODULE, OLD_MODULE, RoundTripQuery, split_item};
use crate::context::BlockContext;
use crate::management::CommandResult;

/// No field or variant is assumed to have a name that ends with this character.
const UNKNOWN_NAME_SUFFIX: u8 = 0x7f;
/// The maximum number of names of one value that the old module classifies.
const MAX_PROBE_COUNT: usize = 8;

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

/// The search through one value.
struct NameSearch<'a, 'b> {
    /// Whether the new module decodes the old round trip.
    is_rewritten: bool,
    /// The texts of the value that the old module replaces, and that the new module reads differently from their replacement.
    names: Vec<&'a [u8]>,
    budget: &'b mut Budget,
}

impl<'a> NameSearch<'a, '_> {
    fn add_name(&mut self, item: &'a [u8]) {
        let is_name = matches!(Reader::new(item).read_head(), Ok(Head::Text([.., last])) if last.is_ascii());
        if is_name && self.names.len() < MAX_PROBE_COUNT && !self.names.contains(&item) {
            self.names.push(item);
        }
    }

    /// It ignores the order of elements and entries.
    fn are_equal(&mut self, left: &[u8], right: &[u8]) -> Option<bool> {
        self.budget.take_steps(1 + (left.len() + right.len()) / 4).then_some(())?;
        Some(left == right || cbor::compute_digest(left).ok()? == cbor::compute_digest(right).ok()?)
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
                for (((stored, old), new), rewritten) in stored.into_iter().zip(old).zip(new).zip(rewritten) {
                    self.compare_items(Encodings { stored, old, new, rewritten })?;
                }
            }
            _ if self.is_rewritten && rewritten == old => self.add_name(stored),
            _ => {}
        }
        Some(())
    }

    fn compare_maps(&mut self, maps: [BTreeMap<&'a [u8], &'a [u8]>; 4]) -> Option<()> {
        let [stored_map, old_map, new_map, rewritten_map] = &maps;
        let added = Vec::from_iter(old_map.iter().filter(|(key, _)| !stored_map.contains_key(*key)));
        for (&key, &stored) in stored_map {
            if let Some(old) = old_map.get(key) {
                if let Some((new, rewritten)) = new_map.get(key).zip(rewritten_map.get(key)) {
                    self.compare_items(Encodings { stored, old, new, rewritten })?;
                }
                continue;
            }
            for &(old_key, &old) in &added {
                self.budget.take_steps(1 + rewritten_map.len()).then_some(())?;
                // The new module may rename the field again. If it lacks the field, it undoes the rename.
                let entry = rewritten_map
                    .get_key_value(old_key)
                    .or_else(|| rewritten_map.iter().find(|(key, item)| **item == old && !old_map.contains_key(*key)));
                let Some((new_key, rewritten)) = entry else { continue };
                match new_map.get(new_key) {
                    Some(new) if self.are_equal(new, rewritten)? => {}
                    Some(_) if *new_key != key && new_map.contains_key(key) => self.add_name(key),
                    Some(new) if stored != old => self.compare_items(Encodings { stored, old, new, rewritten })?,
                    _ if self.is_rewritten => self.add_name(key),
                    _ => {}
                }
            }
        }
        Some(())
    }
}

/// Returns whether the old module reads `name`, a part of `values[index]`, as a field or variant. An unknown name has the
/// same round trip `old` as any other, and data keeps its characters.
fn is_known_name(
    context: &mut BlockContext,
    query: &RoundTripQuery,
    (values, index): (&[Bytes], usize),
    name: &[u8],
    old: &[u8],
) -> CommandResult<bool> {
    let (mut probe, mut probes) = (values[index].to_vec(), vec![Bytes::new(); values.len()]);
    probe[name.as_ptr().addr() - values[index].as_ptr().addr() + name.len() - 1] = UNKNOWN_NAME_SUFFIX;
    probes[index] = probe.into();
    let count_suffixes = |value: &[u8]| value.iter().filter(|byte| **byte == UNKNOWN_NAME_SUFFIX).count();
    let results = query.reencode_values(context, OLD_MODULE, &probes)?;
    Ok(results.is_none_or(|results| results[index] != old && count_suffixes(&results[index]) <= count_suffixes(old)))
}

/// Returns whether the new module reads an alias in one of `values` as another field or variant than the old module does.
pub fn has_reused_alias(context: &mut BlockContext, query: &RoundTripQuery, values: &[Bytes]) -> CommandResult<bool> {
    let old_values = query.reencode_values(context, OLD_MODULE, values)?;
    let Some(old_values) = old_values.filter(|old_values| old_values != values) else { return Ok(false) };
    let Some(new_values) = query.reencode_values(context, NEW_MODULE, values)? else { return Ok(false) };
    if new_values == old_values {
        return Ok(false);
    }
    let Some(rewritten_values) = query.reencode_values(context, NEW_MODULE, &old_values)? else { return Ok(false) };
    for (index, stored) in values.iter().enumerate() {
        let (old, new, is_rewritten) = (&old_values[index], &new_values[index], !rewritten_values[index].is_empty());
        let rewritten = if is_rewritten { &rewritten_values[index] } else { old };
        let mut search = NameSearch { is_rewritten, names: Vec::new(), budget: &mut Budget(COMPARISON_FUEL) };
        search.compare_items(Encodings { stored, old, new, rewritten });
        context.charge_fuel(COMPARISON_FUEL - search.budget.0);
        for name in search.names {
            if is_known_name(context, query, (values, index), name, old)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
