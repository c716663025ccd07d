//! Stores the [`AmbiguousIndices`] of any number of names in bounded space.
//!
//! A *bucket* has the name hashes with equal high 16 bits. The record of its first hash applies to all of them, and is never deleted.
//!
//! **Invariants:** the indices that are read for a name contain those that were last written for it. A group has at most
//! `max_count` records of single names beyond those that version 4 has written. A further name is merged into the record of
//! its bucket, together with the other names of that bucket, which can only add gaps.

use ssc_types::{HashRange, HashRanges, StateError, StateRead, StateWrite};

use super::AmbiguousIndices;
use crate::moves::build_prefix_end;
use crate::state::keys::{Key, Table, decode_record, read_key_number, read_record, scan_records};

/// The bits in which the hashes of one bucket differ.
const BUCKET_MASK: u64 = u64::MAX >> 16;

type Record = (u64, AmbiguousIndices);

fn build_record_key(name_hash: u64) -> Key {
    Table::AmbiguousIndices.build_key(&[name_hash])
}

fn compute_bucket(name_hash: u64) -> HashRange {
    HashRange { first: name_hash & !BUCKET_MASK, last: name_hash | BUCKET_MASK }
}

fn is_bucket_record(name_hash: u64) -> bool {
    name_hash & BUCKET_MASK == 0
}

pub(super) fn read_indices(state: &impl StateRead, name_hash: u64) -> Result<Option<AmbiguousIndices>, StateError> {
    let bucket_indices = read_record(state, &build_record_key(compute_bucket(name_hash).first))?;
    let name_indices = read_record::<AmbiguousIndices>(state, &build_record_key(name_hash))?;
    Ok(name_indices.map(|indices| indices.compute_union(bucket_indices)).or(bucket_indices))
}

pub(super) struct IndexRecords<'a, State> {
    pub state: &'a mut State,
    pub max_count: u64,
}

impl<State: StateRead + StateWrite> IndexRecords<'_, State> {
    fn read_count(&self) -> Result<u64, StateError> {
        Ok(read_record(self.state, &Table::AmbiguousIndexCount.build_key(&[]))?.unwrap_or(0))
    }

    fn write_count(&mut self, count: u64) {
        let key = Table::AmbiguousIndexCount.build_key(&[]);
        if count == 0 { self.state.delete(&key) } else { self.state.put_record(&key, &count, false) }
    }

    /// Returns the records that apply to a name in `range`, and deletes those of single names.
    fn take_range(&mut self, range: HashRange) -> Result<Vec<Record>, StateError> {
        let (bucket_hash, mut records) = (compute_bucket(range.first).first, Vec::new());
        if bucket_hash < range.first {
            let indices = read_record(self.state, &build_record_key(bucket_hash))?;
            records.extend(indices.map(|indices| (bucket_hash, indices)));
        }
        let end = build_prefix_end(&build_record_key(range.last));
        scan_records(self.state, &build_record_key(range.first), &end, |key, value| {
            records.push((read_key_number(key, 0), decode_record(key, value)?));
            Ok(true)
        })?;
        let name_hashes = Vec::from_iter(records.iter().map(|record| record.0).filter(|hash| !is_bucket_record(*hash)));
        if !name_hashes.is_empty() {
            name_hashes.iter().for_each(|name_hash| self.state.delete(&build_record_key(*name_hash)));
            // Version 4 has not counted its records.
            self.write_count(self.read_count()?.saturating_sub(name_hashes.len() as u64));
        }
        Ok(records)
    }

    /// Replaces the record of `name_hash`, or merges its bucket. Returns the number of merged records.
    pub fn write_record(&mut self, name_hash: u64, indices: AmbiguousIndices) -> Result<u64, StateError> {
        let key = build_record_key(name_hash);
        let count = self.read_count()?;
        let is_new = self.state.get(&key)?.is_none();
        if !is_bucket_record(name_hash) && (!is_new || count < self.max_count) {
            self.write_count(count + u64::from(is_new));
            self.state.put_record(&key, &indices, false);
            return Ok(0);
        }
        let bucket = compute_bucket(name_hash);
        let records = self.take_range(bucket)?;
        let union = records.iter().fold(indices, |union, record| union.compute_union(Some(record.1)));
        self.state.put_record(&build_record_key(bucket.first), &union, false);
        Ok(records.len() as u64)
    }

    /// As [`Self::take_range`], for all `names`.
    pub fn take_records(&mut self, names: &HashRanges) -> Result<Vec<Record>, StateError> {
        let mut records = Vec::new();
        for range in names.get_ranges() {
            records.extend(self.take_range(*range)?);
        }
        Ok(records)
    }

    /// Stores those `records` that apply to one of `names`. Returns the number of merged records.
    pub fn install_records(&mut self, names: &HashRanges, records: &[Record]) -> Result<u64, StateError> {
        let is_applicable = |hash: u64| match is_bucket_record(hash) {
            true => HashRanges::from(compute_bucket(hash)).has_overlap(names),
            false => names.contains_hash(hash),
        };
        let records = records.iter().filter(|record| is_applicable(record.0));
        records.map(|(name_hash, indices)| self.write_record(*name_hash, *indices)).sum()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ssc_types::MemoryState;

    use super::*;

    const NAME_COUNT: usize = 24;
    const BUCKET_COUNT: usize = 4;

    /// Each bucket has a name with its first hash, and one with its last.
    fn compute_hash(index: usize) -> u64 {
        let bucket_size = NAME_COUNT / BUCKET_COUNT;
        let (bucket, offset) = ((index / bucket_size) as u64, (index % bucket_size) as u64);
        ((0xfffc + bucket) << 48) + BUCKET_MASK / 5 * offset
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(1000))]

        #[test]
        fn bounded_records_keep_all_indices_through_moves(
            max_count in 0..NAME_COUNT as u64,
            steps in prop::collection::vec((0..NAME_COUNT, 0..NAME_COUNT, 0..9u64, 0..9u64, 0..3u8), 0..60),
        ) {
            let mut states = [MemoryState::default(), MemoryState::default()];
            let (mut groups, mut model) = ([0; NAME_COUNT], [None; NAME_COUNT]);
            for (index, other_index, first_reused_index, earlier_end_index, kind) in steps {
                let source = groups[index];
                let mut records = IndexRecords { state: &mut states[source], max_count };
                if kind > 0 {
                    let indices = *model[index].insert(AmbiguousIndices { first_reused_index, earlier_end_index });
                    records.write_record(compute_hash(index), indices)?;
                } else {
                    let count = groups[index..=other_index.max(index)].iter().take_while(|group| **group == source).count();
                    let names = HashRange { first: compute_hash(index), last: compute_hash(index + count - 1) }.into();
                    let moved = records.take_records(&names)?;
                    IndexRecords { state: &mut states[1 - source], max_count }.install_records(&names, &moved)?;
                    groups[index..index + count].fill(1 - source);
                }
                for (index, expected) in model.iter().enumerate().filter(|(_, expected)| expected.is_some()) {
                    let indices = read_indices(&states[groups[index]], compute_hash(index))?;
                    prop_assert!(indices.is_some_and(|indices| indices.compute_union(*expected) == indices));
                }
                for state in &mut states {
                    let hashes = (0..NAME_COUNT).map(compute_hash).filter(|hash| !is_bucket_record(*hash));
                    let count = hashes.filter(|hash| state.get(&build_record_key(*hash)).unwrap().is_some()).count() as u64;
                    prop_assert!(count <= max_count);
                    prop_assert_eq!(IndexRecords { state, max_count }.read_count()?, count);
                }
            }
        }
    }
}
