//! Spares the merge the unchanged entries of large collections, which would take most of its fuel.
//!
//! The merge runs on *reduced* values, which omit those entries, and they are then inserted into its result. If a condition
//! below does not hold, the entry stays or the merge runs on the complete values. So a reduction refuses no write.
//!
//! 1. An omitted entry has the same bytes in `known` and `new`, and no moved, added or removed element equals it.
//! 2. It differs from `stored` only in absent fields, lost fields and changed names.
//! 3. For each such difference, the collection keeps a *sample*, so the merge sees where unknown data is.
//! 4. The type ignores all lost fields: one decoding of the result with an invalid item in each gives `new`.
//! 5. A changed name is an alias: the merge has dropped it from the sample.
//! 6. No other changed item has a copy of a reduced collection, which may be a move that the reduced values hide.
//! 7. The reduced values decode to themselves, which a tuple or a struct that lacks an entry does not.

use std::cell::LazyCell;
use std::ops::Range;

use super::entries::{ARRAY, Entry, MAP, TEXT, append_head, get_major_type, hash_unordered, pair_keys, split_entries};
use super::tree::Index;
use super::{Reencode, ReencodeBytes, merge_complete};
use crate::cbor::{INVALID_ITEM, ItemKind, are_bytes_equal, compute_digest, hash_bytes, hash_integer, is_contained};

/// Serde has no longer tuple or array, and few structs have more fields.
const MAX_FIXED_COUNT: usize = 32;
/// More changed names are rather the texts of a hash table in another order.
const MAX_ALIAS_COUNT: usize = 32;
/// The difference that all lost fields share.
const LOST_FIELD: u64 = 1;
/// The difference that each entry has, so that no collection becomes empty.
const ANY_ENTRY: u64 = 0;

#[derive(Clone, Copy)]
pub struct Options {
    /// A smaller item is not reduced.
    pub min_item_bytes: usize,
    /// A container with fewer entries does not count as a collection.
    pub min_entry_count: usize,
    /// Whether a changed name is assumed to be an alias.
    pub accepts_aliases: bool,
}

pub const DEFAULT_OPTIONS: Options = Options { min_item_bytes: 256, min_entry_count: 8, accepts_aliases: true };

/// Returns the merged value, or `None` if that takes the merge of the complete values.
#[cold]
#[inline(never)]
pub fn merge_reduced(
    values: [&[u8]; 3],
    reencode: Reencode,
    reencode_bytes: ReencodeBytes,
    mut options: Options,
) -> Option<Vec<u8>> {
    loop {
        let mut reducer = Reducer::new(options);
        let (plan, [stored, known, new]) = reducer.reduce_items(values, 0)?;
        if reducer.aliases.len() > MAX_ALIAS_COUNT || reducer.has_copied_collection() {
            return None;
        }
        let decodes_to = |encoded: &[u8], expected: &[u8]| {
            reencode_bytes(encoded).is_ok_and(|decoded| {
                are_bytes_equal(&decoded, expected) || compute_digest(&decoded) == compute_digest(expected)
            })
        };
        if !decodes_to(&stored, &known) || !decodes_to(&new, &new) {
            if std::mem::replace(&mut options.min_entry_count, MAX_FIXED_COUNT + 1) > MAX_FIXED_COUNT {
                return None;
            }
            continue;
        }
        let merged = merge_complete(&stored, &new, reencode).ok()?.unwrap_or(new);
        let may_have_kind =
            |kind| !reencode(&stored, true).is_ok_and(|known| known.annotations.iter().all(|item| item.kind != kind));
        // The merge may reorder a set, so that one reduced element would get the omitted entries of another.
        if reducer.has_reduced_siblings && may_have_kind(ItemKind::Set) {
            return None;
        }
        // A name can be an alias in one variant of a tagged enum, and unknown in another.
        let is_kept = |name: &&[u8]| merged.windows(name.len()).any(|window| window == *name);
        if !reducer.aliases.is_empty() && (reducer.aliases.iter().any(is_kept) || may_have_kind(ItemKind::Tag)) {
            options.accepts_aliases = false;
            continue;
        }
        let [output, probe] = [0, 1].map(|side| {
            let mut output = Vec::new();
            expand_item(&plan, &merged, &reducer.omitted[side], side, &mut output).map(|()| output)
        });
        let (output, probe) = output.zip(probe)?;
        if are_bytes_equal(&output, values[2]) {
            return Some(output);
        }
        // With both a lost and an added field, an untagged enum may select another variant than for `stored`.
        let is_ambiguous = reducer.has_lost_field && reducer.has_added_field;
        return (decodes_to(&probe, values[2]) && (!is_ambiguous || decodes_to(&output, values[2]))).then_some(output);
    }
}

/// What the reduction has done with an entry of `new`.
enum Step<'a> {
    Kept,
    /// With its range in each of [`Reducer::omitted`].
    Omitted([Range<usize>; 2]),
    /// With its key and the steps of its entries.
    Reduced(&'a [u8], Vec<Step<'a>>),
}

/// A large container of `known` or `new`.
struct Container<'a> {
    bytes: &'a [u8],
    /// The address of the innermost changed item that contains it.
    owner: usize,
    is_reduced: bool,
}

struct Reducer<'a> {
    options: Options,
    /// The merged form of all omitted entries, and the same with an invalid item in each lost field.
    omitted: [Vec<u8>; 2],
    /// The differences that the current entry has from its stored form, each with the stored name if that has changed.
    differences: Vec<(u64, Option<&'a [u8]>)>,
    /// The stored names that the omitted entries drop.
    aliases: Vec<&'a [u8]>,
    containers: Vec<Container<'a>>,
    has_lost_field: bool,
    has_added_field: bool,
    /// Whether an array has several reduced elements.
    has_reduced_siblings: bool,
}

impl<'a> Reducer<'a> {
    fn new(options: Options) -> Self {
        Self {
            options,
            omitted: Default::default(),
            differences: Vec::new(),
            aliases: Vec::new(),
            containers: Vec::new(),
            has_lost_field: false,
            has_added_field: false,
            has_reduced_siblings: false,
        }
    }

    /// Returns the steps and the reduced forms of a stored, a known and a new item, or `None` if it omits nothing.
    fn reduce_items(&mut self, items: [&'a [u8]; 3], parent_owner: usize) -> Option<(Vec<Step<'a>>, [Vec<u8>; 3])> {
        let ([stored_item, known_item, new_item], min_bytes) = (items, self.options.min_item_bytes);
        let owner = if are_bytes_equal(known_item, new_item) { parent_owner } else { known_item.as_ptr().addr() };
        let major_type = get_major_type(known_item);
        let is_reducible = items.iter().all(|item| item.len() >= min_bytes && get_major_type(item) == major_type);
        let sides = is_reducible
            .then(|| Some([split_entries(stored_item)?, split_entries(known_item)?, split_entries(new_item)?]));
        let Some(sides) = sides.flatten().filter(|[stored, known, _]| major_type == MAP || stored.len() == known.len())
        else {
            [known_item, new_item].into_iter().for_each(|item| self.record_containers(item, owner));
            return None;
        };
        let [stored, known, new] = &sides;
        let (sources, origins) = match major_type {
            MAP => (pair_keys(known, stored), pair_keys(new, known)),
            _ => ((0..known.len()).map(Some).collect(), pair_elements(known, new)),
        };
        let has_names = known.first().is_some_and(|entry| major_type == MAP && get_major_type(entry.key) == TEXT);
        let is_collection = known.len() >= if has_names { MAX_FIXED_COUNT + 1 } else { self.options.min_entry_count };
        let has_shift =
            major_type == ARRAY && known.len() != new.len() && origins.last() == Some(&known.len().checked_sub(1));
        let displaced = LazyCell::new(|| {
            (major_type == ARRAY).then(|| index_displaced_elements(known, new, &origins, has_shift))?
        });
        let large_count = stored.iter().filter(|entry| entry.value.len() >= min_bytes).count();

        // Each entry has `None` if it is kept, and no bytes if it is omitted.
        let mut replacements = sides.each_ref().map(|entries| vec![None::<Vec<u8>>; entries.len()]);
        let (mut steps, mut samples, mut is_visited) =
            (Vec::with_capacity(new.len()), Vec::new(), vec![false; known.len()]);
        let (mut is_reduced, mut has_changed_element) = (false, false);
        for (index, entry) in new.iter().enumerate() {
            if self.aliases.len() > MAX_ALIAS_COUNT {
                return None;
            }
            let Some((origin, source)) = origins[index].and_then(|origin| Some((origin, sources[origin]?))) else {
                self.record_entry(entry);
                steps.push(Step::Kept);
                continue;
            };
            let values = [stored[source].value, known[origin].value, entry.value];
            let is_unchanged = are_bytes_equal(values[1], values[2]);
            let is_unique = || {
                let count_copies = |displaced: &Index| displaced.find_entries(hash_unordered(entry.value)).len();
                displaced.as_ref().map_or(0, count_copies) == usize::from(has_shift)
            };
            let (step, reduced) = if is_collection
                && is_unchanged
                && is_unique()
                && let Some(ranges) = self.omit_entry(stored[source].value, entry, &mut samples)
            {
                is_reduced = true;
                (Step::Omitted(ranges), Default::default())
            } else if values[1].len() >= min_bytes
                // The elements of a set may have other indices in `stored`, and two changed elements may have been exchanged.
                && (major_type == MAP
                    || ((large_count == 1 || self.is_source(values[0], values[1]))
                        && (is_unchanged || !std::mem::replace(&mut has_changed_element, true))))
            {
                is_visited[origin] = true;
                let Some((child_steps, reduced)) = self.reduce_items(values, owner) else {
                    steps.push(Step::Kept);
                    continue;
                };
                (Step::Reduced(entry.key, child_steps), reduced)
            } else {
                self.record_entry(entry);
                steps.push(Step::Kept);
                continue;
            };
            is_visited[origin] = true;
            steps.push(step);
            for ((side, index), value) in replacements.iter_mut().zip([source, origin, index]).zip(reduced) {
                side[index] = Some(value);
            }
        }
        for (entry, _) in known.iter().zip(is_visited).filter(|(_, is_visited)| !is_visited) {
            self.record_entry(entry);
        }
        self.containers.extend([known_item, new_item].map(|bytes| Container { bytes, owner, is_reduced }));
        self.has_reduced_siblings |=
            major_type == ARRAY && steps.iter().filter(|step| matches!(step, Step::Reduced(..))).count() > 1;
        let encode_side = |side: usize| encode_reduced(major_type, &sides[side], &replacements[side]);
        steps.iter().any(|step| !matches!(step, Step::Kept)).then(|| (steps, [0, 1, 2].map(encode_side)))
    }

    /// Appends `entry` to [`Self::omitted`] and returns its ranges, unless the reduced values need it. `samples` has the
    /// differences of the entries that its collection keeps.
    fn omit_entry(&mut self, stored: &'a [u8], entry: &Entry, samples: &mut Vec<u64>) -> Option<[Range<usize>; 2]> {
        let (starts, sample_count) = (self.get_omitted_sizes(), samples.len());
        self.differences.clear();
        self.differences.push((ANY_ENTRY, None));
        self.append_bytes(entry.key);
        if self.append_merged(stored, entry.value, 0).is_some() {
            for (difference, alias) in &self.differences {
                #[cfg(test)]
                super::reduction_tests::COMPARISON_COUNT.with(|count| count.set(count.get() + samples.len()));
                if !samples.contains(difference) {
                    samples.push(*difference);
                    self.aliases.extend(alias);
                    if self.aliases.len() > MAX_ALIAS_COUNT {
                        break;
                    }
                }
            }
            if samples.len() == sample_count {
                let ends = self.get_omitted_sizes();
                return Some([starts[0]..ends[0], starts[1]..ends[1]]);
            }
        }
        self.truncate_omitted(starts);
        None
    }

    /// Returns whether `known` has only the differences from `stored` that an omitted entry may have.
    fn is_source(&mut self, stored: &'a [u8], known: &[u8]) -> bool {
        let starts = self.get_omitted_sizes();
        let is_source = self.append_merged(stored, known, 0).is_some();
        self.truncate_omitted(starts);
        is_source
    }

    fn get_omitted_sizes(&self) -> [usize; 2] {
        self.omitted.each_ref().map(Vec::len)
    }

    fn truncate_omitted(&mut self, sizes: [usize; 2]) {
        self.omitted.iter_mut().zip(sizes).for_each(|(omitted, size)| omitted.truncate(size));
    }

    #[inline(never)]
    fn append_bytes(&mut self, bytes: &[u8]) {
        self.omitted.iter_mut().for_each(|omitted| omitted.extend_from_slice(bytes));
    }

    /// Appends `known` with the lost fields of `stored`. `path` is a hash of their position within the omitted entry.
    fn append_merged(&mut self, stored_item: &'a [u8], known_item: &[u8], path: u64) -> Option<()> {
        let major_type = get_major_type(known_item);
        if are_bytes_equal(stored_item, known_item) {
            self.append_bytes(known_item);
            return Some(());
        }
        if get_major_type(stored_item) != major_type {
            return None;
        }
        let Some((stored, known)) = split_entries(stored_item).zip(split_entries(known_item)) else {
            self.append_bytes(known_item);
            return match major_type {
                TEXT => self.record_alias(stored_item, known_item, path),
                _ => is_contained(stored_item, known_item).then_some(()),
            };
        };
        let mut sources = match major_type {
            MAP => pair_keys(&known, &stored),
            _ if stored.len() == known.len() => (0..known.len()).map(Some).collect(),
            _ => return None,
        };
        let mut lost_entries = Vec::from_iter(stored.iter().map(Some));
        sources.iter().flatten().for_each(|source| lost_entries[*source] = None);
        for (index, lost_entry) in lost_entries.iter_mut().enumerate() {
            let Some(entry) = *lost_entry else { continue };
            if get_major_type(entry.key) != TEXT {
                return None;
            }
            let is_renamed =
                |target: &usize| sources[*target].is_none() && are_bytes_equal(known[*target].value, entry.value);
            if self.options.accepts_aliases
                && known.len() <= MAX_FIXED_COUNT
                && let Some(target) = (0..known.len()).find(is_renamed)
            {
                self.record_alias(entry.key, known[target].key, hash_integer(path, stored.len() as u64))?;
                (sources[target], *lost_entry) = (Some(index), None);
            }
        }
        let lost_count = lost_entries.iter().flatten().count();
        self.omitted.iter_mut().for_each(|omitted| append_head(omitted, major_type, known.len() + lost_count));
        for (index, (entry, source)) in known.iter().zip(sources).enumerate() {
            self.append_bytes(entry.key);
            self.has_added_field |= source.is_none();
            match source.map(|source| stored[source].value).filter(|value| !are_bytes_equal(value, entry.value)) {
                Some(value) => {
                    let tuple_index = if major_type == ARRAY && known.len() <= MAX_FIXED_COUNT { index } else { 0 };
                    self.append_merged(value, entry.value, hash_bytes(path ^ tuple_index as u64, entry.key))?;
                }
                None => self.append_bytes(entry.value),
            }
        }
        for entry in lost_entries.into_iter().flatten() {
            self.append_bytes(entry.key);
            self.omitted[0].extend_from_slice(entry.value);
            self.omitted[1].extend_from_slice(INVALID_ITEM);
            self.differences.push((LOST_FIELD, None));
            self.has_lost_field = true;
        }
        Some(())
    }

    fn record_alias(&mut self, stored_name: &'a [u8], known_name: &[u8], path: u64) -> Option<()> {
        let difference = hash_bytes(hash_bytes(path, stored_name), known_name);
        self.options.accepts_aliases.then(|| self.differences.push((difference, Some(stored_name))))
    }

    /// Records the large containers of an entry that is not reduced, and has no counterpart or may have changed.
    fn record_entry(&mut self, entry: &Entry<'a>) {
        [entry.key, entry.value].into_iter().for_each(|item| self.record_containers(item, item.as_ptr().addr()));
    }

    /// Records `item`, which is not reduced, and each large container within it.
    fn record_containers(&mut self, item: &'a [u8], owner: usize) {
        if item.len() >= self.options.min_item_bytes.max(1)
            && let Some(entries) = split_entries(item)
        {
            self.containers.push(Container { bytes: item, owner, is_reduced: false });
            entries
                .iter()
                .flat_map(|entry| [entry.key, entry.value])
                .for_each(|child| self.record_containers(child, owner));
        }
    }

    fn has_copied_collection(&self) -> bool {
        let containers = &self.containers;
        let has_other_owner = |entries: &[(u64, usize)], container: &Container| {
            entries.iter().any(|(_, index)| containers[*index].owner != container.owner)
        };
        let sizes = Index::new(containers.iter().map(|container| container.bytes.len() as u64).collect());
        let digests = Vec::from_iter(containers.iter().map(|container| {
            let size = container.bytes.len() as u64;
            let entries = sizes.find_entries(size);
            // Most sizes occur only in the two sides of one item, which need no hash.
            let needs_hash = entries.len() > 2 || has_other_owner(entries, container);
            hash_integer(size, if needs_hash { hash_unordered(container.bytes) } else { 0 })
        }));
        let index = Index::new(digests.clone());
        let mut containers = containers.iter().zip(digests);
        containers
            .any(|(container, digest)| container.is_reduced && has_other_owner(index.find_entries(digest), container))
    }
}

/// Returns for each element of `new` its index in `known`: the same one if the lengths are equal, and otherwise that
/// within their common prefix or suffix.
fn pair_elements(known: &[Entry], new: &[Entry]) -> Vec<Option<usize>> {
    let mut origins = Vec::from_iter((0..new.len()).map(Some));
    if known.len() != new.len() {
        let is_equal = |(known, new): &(&Entry, &Entry)| are_bytes_equal(known.value, new.value);
        let prefix_count = known.iter().zip(new).take_while(is_equal).count();
        let suffix_count =
            known[prefix_count..].iter().rev().zip(new[prefix_count..].iter().rev()).take_while(is_equal).count();
        for (index, origin) in origins.iter_mut().enumerate().skip(prefix_count) {
            *origin = (index + suffix_count >= new.len()).then(|| index + known.len() - new.len());
        }
    }
    origins
}

/// Indexes each element that the write removes, adds or changes, if there is one. With `has_shift`, which means that a
/// common suffix has other indices, it also indexes each unchanged element once.
fn index_displaced_elements(
    known: &[Entry],
    new: &[Entry],
    origins: &[Option<usize>],
    has_shift: bool,
) -> Option<Index> {
    let is_changed =
        |index: usize| origins[index].is_none_or(|origin| !are_bytes_equal(known[origin].value, new[index].value));
    let is_displaced = |index: &usize| has_shift || origins.get(*index) != Some(&Some(*index)) || is_changed(*index);
    let known_elements = (0..known.len()).filter(is_displaced).map(|index| known[index].value);
    let new_elements = (0..new.len()).filter(|index| is_changed(*index)).map(|index| new[index].value);
    let digests = Vec::from_iter(known_elements.chain(new_elements).map(hash_unordered));
    (!digests.is_empty()).then(|| Index::new(digests))
}

#[inline(never)]
fn encode_reduced(major_type: u8, entries: &[Entry], replacements: &[Option<Vec<u8>>]) -> Vec<u8> {
    let (mut output, mut content, mut count) = (Vec::new(), Vec::new(), 0);
    for (entry, replacement) in entries.iter().zip(replacements) {
        let value = replacement.as_deref().unwrap_or(entry.value);
        if !value.is_empty() {
            content.extend_from_slice(entry.key);
            content.extend_from_slice(value);
            count += 1;
        }
    }
    append_head(&mut output, major_type, count);
    output.extend_from_slice(&content);
    output
}

/// Appends `merged` with the entries in `omitted`, which is the element `side` of [`Reducer::omitted`]. `merged` has the
/// entries of the reduced new item, which are in their order unless it is a hash table, and then its lost fields.
fn expand_item(steps: &[Step], merged: &[u8], omitted: &[u8], side: usize, output: &mut Vec<u8>) -> Option<()> {
    let mut entries = split_entries(merged)?.into_iter();
    let omitted_count = steps.iter().filter(|step| matches!(step, Step::Omitted(_))).count();
    append_head(output, get_major_type(merged), entries.len() + omitted_count);
    let reduced_steps = Vec::from_iter(steps.iter().filter(|step| matches!(step, Step::Reduced(..))));
    let lost_count = (entries.len() + omitted_count).checked_sub(steps.len())?;
    for step in steps.iter().chain(std::iter::repeat_n(&Step::Kept, lost_count)) {
        if let Step::Omitted(ranges) = step {
            output.extend_from_slice(&omitted[ranges[side].clone()]);
            continue;
        }
        let entry = entries.next()?;
        output.extend_from_slice(entry.key);
        let has_key = |step: &&Step| matches!(step, Step::Reduced(key, _) if are_bytes_equal(key, entry.key));
        let other_steps = if entry.key.is_empty() { &[] } else { &reduced_steps[..] };
        match std::iter::once(&step).chain(other_steps).copied().find(has_key) {
            Some(Step::Reduced(_, steps)) => expand_item(steps, entry.value, omitted, side, output)?,
            _ => output.extend_from_slice(entry.value),
        }
    }
    Some(())
}
