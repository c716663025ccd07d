//! A map from the expiry and the ID of a request to a short record, which costs the state tree one key per *chunk*.
//!
//! The expiries of [`BUCKET_MS`] form a *bucket*. The requests of a block expire at about the same time, so a block appends
//! a few chunks to a few buckets. A cache of 4 bytes per entry proves that a new request has no record.
//!
//! A record has a key of its own, and a *reference* in a chunk, until it is final. It has only
//! its own key if its bucket is full, or is *closed*: every later block time exceeds its expiries.
//!
//! ```text
//! chunk = (request_id:[u8; 32] length:u16 record)+        a reference has the length 0xffff and no record
//! ```
//!
//! # Invariants
//!
//! - No chunk of an open bucket has expired, so its size is a function of the state.
//! - A record in a chunk is final.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{ControlFlow, Range};

use serde::Serialize;
use ssc_types::{Bytes, Direction, RequestId, StateError, StateRead, StateWrite, Timestamp, codec};

use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Table, read_key_number, read_record, read_required, scan_records};

const BUCKET_MS: u64 = 8;
/// The size from which a chunk gets no further entry.
const FULL_CHUNK_BYTES: usize = 1900;
/// The size from which a bucket gets no further chunk. It bounds the cost of a lookup, whatever expiries clients choose.
const FULL_BUCKET_BYTES: usize = 64 << 10;
/// What a chunk counts beside its entries.
const CHUNK_OVERHEAD_BYTES: usize = 64;
const CHUNK_INDEX_MASK: u32 = (1 << 10) - 1;
const REFERENCE_LENGTH: u16 = u16::MAX;
/// The cache is emptied at this number of entries, of which each bucket counts [`BUCKET_OVERHEAD_COUNT`] more.
const MAX_CACHED_ENTRY_COUNT: usize = 4 << 20;
const BUCKET_OVERHEAD_COUNT: usize = 16;
/// The capacities up to which the next block reuses the buffers of the staged changes.
const MAX_RETAINED_CHANGE_COUNT: usize = 8 << 10;
const MAX_RETAINED_BYTES: usize = 256 << 10;

const _: () = assert!(FULL_BUCKET_BYTES / CHUNK_OVERHEAD_BYTES <= CHUNK_INDEX_MASK as usize + 1);

/// Returns the last expiry in the bucket of `expiry`, which names that bucket.
pub fn round_expiry(expiry: Timestamp) -> Timestamp {
    Timestamp(expiry.0 | (BUCKET_MS - 1))
}

fn compute_fingerprint(id: &[u8; 32]) -> u32 {
    u32::from_le_bytes(id.as_chunks().0[0]) & !CHUNK_INDEX_MASK
}

/// Iterates over the request IDs of `chunk`, each with its record, or with `None` for a reference.
pub fn iter_entries(mut chunk: &[u8]) -> impl Iterator<Item = (&[u8; 32], Option<&[u8]>)> {
    std::iter::from_fn(move || {
        let (id, remainder) = chunk.split_first_chunk()?;
        let (length, remainder) = remainder.split_first_chunk()?;
        chunk = remainder;
        match u16::from_le_bytes(*length) {
            REFERENCE_LENGTH => Some((id, None)),
            length => Some((id, Some(chunk.split_off(..length.into())?))),
        }
    })
}

#[derive(Debug, Default)]
struct Bucket {
    /// The fingerprint and the chunk index of each entry, oldest first.
    entries: Vec<u32>,
    chunk_count: u32,
    bytes: usize,
}

impl Bucket {
    fn add_chunk(&mut self, index: u32, chunk: &[u8]) {
        self.entries.extend(iter_entries(chunk).map(|(id, _)| compute_fingerprint(id) | index));
        self.chunk_count = index + 1;
        self.bytes += CHUNK_OVERHEAD_BYTES + chunk.len();
    }
}

#[derive(Debug)]
enum Change {
    /// A record for a request that has none. It does not expire.
    Insert(Range<usize>),
    /// The final record.
    Finish(Range<usize>),
    Remove,
}

/// The expiry and the ID of a request, with a change of its record.
type StagedChange = (Timestamp, RequestId, Change);

/// Orders `changes` by expiry, fingerprint, ID and index. Only two requests with one fingerprint need a comparison of IDs.
fn sort_changes(changes: &[StagedChange]) -> Vec<&StagedChange> {
    let mut keys = Vec::from_iter(changes.iter().zip(0u32..).map(|((expiry, id, _), index)| {
        u128::from(expiry.0) << 64 | u128::from(compute_fingerprint(&id.0)) << 32 | u128::from(index)
    }));
    let get_change = |key: &u128| &changes[*key as u32 as usize];
    keys.sort_unstable();
    for ties in keys.chunk_by_mut(|left, right| left >> 32 == right >> 32) {
        if ties[1..].iter().any(|key| get_change(key).1 != get_change(&ties[0]).1) {
            ties.sort_by_key(|key| &get_change(key).1);
        }
    }
    keys.iter().map(get_change).collect()
}

pub struct RecordTable {
    record_table: Table,
    chunk_table: Table,
    /// Up to this expiry, migrated records have no reference.
    max_migrated_expiry: Option<Timestamp>,
    /// No later bucket has a chunk.
    last_bucket: Option<Timestamp>,
    /// The buckets before this time are closed.
    confirmed_time: Timestamp,
    buckets: BTreeMap<Timestamp, Bucket>,
    cached_entry_count: usize,
    /// The changes that lookups do not see yet. Their records are ranges of `staged_bytes`.
    staged_changes: Vec<StagedChange>,
    staged_bytes: Vec<u8>,
}

impl RecordTable {
    pub fn load(state: &impl StateRead, record_table: Table, chunk_table: Table) -> Result<Self, StateError> {
        let mut last_bucket = None;
        state.scan(&chunk_table.build_key(&[0]), &chunk_table.get_end_key(), Direction::Reverse, &mut |key, _| {
            last_bucket = Some(Timestamp(read_key_number(key, 0)));
            ControlFlow::Break(())
        })?;
        Ok(Self {
            record_table,
            chunk_table,
            max_migrated_expiry: read_record(state, &chunk_table.build_key(&[]))?,
            last_bucket,
            confirmed_time: Timestamp(0),
            buckets: BTreeMap::new(),
            cached_entry_count: 0,
            staged_changes: Vec::new(),
            staged_bytes: Vec::new(),
        })
    }

    /// Closes the buckets before `confirmed_time`, the lower bound of all later block times.
    pub fn begin_block(&mut self, confirmed_time: Timestamp) {
        self.confirmed_time = confirmed_time;
        while let Some(entry) = self.buckets.first_entry().filter(|entry| *entry.key() < confirmed_time) {
            self.cached_entry_count -= BUCKET_OVERHEAD_COUNT + entry.remove().entries.len();
        }
    }

    fn load_bucket(&mut self, state: &impl StateRead, name: Timestamp) -> Result<&mut Bucket, StateError> {
        if self.cached_entry_count > MAX_CACHED_ENTRY_COUNT {
            (self.buckets, self.cached_entry_count) = Default::default();
        }
        let entry = match self.buckets.entry(name) {
            Entry::Occupied(entry) => return Ok(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let mut bucket = Bucket::default();
        if Some(name) <= self.last_bucket {
            let [start, end] = [0, u64::MAX].map(|index| self.chunk_table.build_key(&[name.0, index]));
            scan_records(state, &start, &end, |key, chunk| {
                bucket.add_chunk(read_key_number(key, 1) as u32, chunk);
                Ok(true)
            })?;
        }
        self.cached_entry_count += BUCKET_OVERHEAD_COUNT + bucket.entries.len();
        Ok(entry.insert(bucket))
    }

    pub fn find_record(
        &mut self,
        state: &impl StateRead,
        expiry: Timestamp,
        id: &RequestId,
    ) -> Result<Option<Bytes>, StateError> {
        let (name, fingerprint, chunk_table) = (round_expiry(expiry), compute_fingerprint(&id.0), self.chunk_table);
        let mut may_have_key = name < self.confirmed_time || Some(expiry) <= self.max_migrated_expiry;
        let bucket = self.load_bucket(state, name)?;
        may_have_key |= bucket.bytes >= FULL_BUCKET_BYTES;
        let is_match = |entry: &&u32| **entry & !CHUNK_INDEX_MASK == fingerprint;
        // A loop without an early exit is vectorized.
        if bucket.entries.iter().fold(false, |has_match, entry| has_match | is_match(&entry)) {
            let mut indices =
                Vec::from_iter(bucket.entries.iter().filter(is_match).map(|entry| entry & CHUNK_INDEX_MASK));
            indices.dedup();
            for index in indices {
                let chunk = read_required(state, &chunk_table.build_key(&[name.0, index.into()]))?;
                match iter_entries(&chunk).find(|(other_id, _)| **other_id == id.0) {
                    Some((_, Some(record))) => return Ok(Some(chunk.slice_ref(record))),
                    reference => may_have_key |= reference.is_some(),
                }
            }
        }
        if may_have_key { state.get(&self.record_table.build_request_key(expiry, id)) } else { Ok(None) }
    }

    fn stage_record(&mut self, record: &impl Serialize) -> Range<usize> {
        let start = self.staged_bytes.len();
        codec::encode_into(record, &mut self.staged_bytes);
        let range = start..self.staged_bytes.len();
        assert!(range.len() < REFERENCE_LENGTH.into(), "a record of {} bytes exceeds an entry", range.len());
        range
    }

    /// Stages a `record` that does not expire, for a request that has none.
    pub fn insert_record(&mut self, expiry: Timestamp, id: &RequestId, record: &impl Serialize) {
        let range = self.stage_record(record);
        self.staged_changes.push((expiry, *id, Change::Insert(range)));
    }

    /// Stages the final `record` of a request. Without a staged insertion, it also deletes the key of an earlier one.
    pub fn finish_record(&mut self, expiry: Timestamp, id: &RequestId, record: &impl Serialize) {
        let range = self.stage_record(record);
        self.staged_changes.push((expiry, *id, Change::Finish(range)));
    }

    /// Stages the removal of an inserted record.
    pub fn remove_record(&mut self, expiry: Timestamp, id: &RequestId) {
        self.staged_changes.push((expiry, *id, Change::Remove));
    }

    /// Writes the staged changes. `compute_retention_end` maps a bucket to a time of the state at which it is closed.
    pub fn write_changes(
        &mut self,
        state: &mut impl StateWrite,
        compute_retention_end: impl Fn(Timestamp) -> Timestamp,
    ) -> Result<(), StateError> {
        let (changes, bytes) = (std::mem::take(&mut self.staged_changes), std::mem::take(&mut self.staged_bytes));
        let order = sort_changes(&changes);
        let mut chunk = Vec::with_capacity(if order.is_empty() { 0 } else { 2 * FULL_CHUNK_BYTES });
        for entries in order.chunk_by(|left, right| round_expiry(left.0) == round_expiry(right.0)) {
            let name = round_expiry(entries[0].0);
            let retention_end = compute_retention_end(name);
            let mut has_capacity =
                name >= self.confirmed_time && self.load_bucket(state, name)?.bytes < FULL_BUCKET_BYTES;
            for history in entries.chunk_by(|left, right| (left.0, &left.1) == (right.0, &right.1)) {
                let (expiry, id, change) = history[history.len() - 1];
                let has_key = !matches!(history[0].2, Change::Insert(_));
                let build_key = || self.record_table.build_request_key(*expiry, id);
                let mut record = None;
                match change {
                    Change::Insert(range) => state.put_slice(&build_key(), &bytes[range.clone()], !has_key),
                    Change::Finish(range) if has_capacity => record = Some(&bytes[range.clone()]),
                    Change::Finish(range) => {
                        state.put_expiring_slice(&build_key(), &bytes[range.clone()], retention_end)
                    }
                    Change::Remove => {}
                }
                let is_removed = matches!(change, Change::Remove);
                if has_key && (is_removed || record.is_some()) {
                    state.delete(&build_key());
                }
                if has_capacity && !is_removed {
                    chunk.extend_from_slice(&id.0);
                    chunk.extend_from_slice(
                        &record.map_or(REFERENCE_LENGTH, |record| record.len() as u16).to_le_bytes(),
                    );
                    chunk.extend_from_slice(record.unwrap_or_default());
                }
                if chunk.len() >= FULL_CHUNK_BYTES {
                    has_capacity = self.write_chunk(state, name, &mut chunk, retention_end)?;
                }
            }
            if !chunk.is_empty() {
                self.write_chunk(state, name, &mut chunk, retention_end)?;
            }
        }
        if changes.capacity() <= MAX_RETAINED_CHANGE_COUNT && bytes.capacity() <= MAX_RETAINED_BYTES {
            (self.staged_changes, self.staged_bytes) = (changes, bytes);
            self.staged_changes.clear();
            self.staged_bytes.clear();
        }
        Ok(())
    }

    /// Moves `chunk` to the bucket `name`, and returns whether that has room for another one.
    fn write_chunk(
        &mut self,
        state: &mut impl StateWrite,
        name: Timestamp,
        chunk: &mut Vec<u8>,
        retention_end: Timestamp,
    ) -> Result<bool, StateError> {
        let bucket = self.load_bucket(state, name)?;
        let (index, previous_count) = (bucket.chunk_count, bucket.entries.len());
        bucket.add_chunk(index, chunk);
        let (has_capacity, entry_count) = (bucket.bytes < FULL_BUCKET_BYTES, bucket.entries.len() - previous_count);
        self.cached_entry_count += entry_count;
        self.last_bucket = self.last_bucket.max(Some(name));
        state.put_expiring_slice(&self.chunk_table.build_key(&[name.0, index.into()]), chunk, retention_end);
        chunk.clear();
        Ok(has_capacity)
    }
}

impl DescribeState for RecordTable {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            RecordTable = self,
            loaded: [max_migrated_expiry, staged_changes, staged_bytes],
            custom: [record_table, chunk_table, last_bucket, confirmed_time, buckets],
            local: [cached_entry_count],
        );
        let mut loaded = Self::load(description.tree, *record_table, *chunk_table)?;
        description.check_cached("RecordTable.last_bucket", last_bucket, loaded.last_bucket.max(*last_bucket));
        for (name, bucket) in buckets.range(confirmed_time..) {
            description.check_cached("RecordTable.buckets", bucket, loaded.load_bucket(description.tree, *name)?);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use ssc_types::MemoryState;

    use super::*;

    fn load_table(state: &MemoryState) -> RecordTable {
        RecordTable::load(state, Table::Request, Table::RequestChunk).unwrap()
    }

    fn list_entries(state: &MemoryState) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut entries = Vec::new();
        let visit = |key: &[u8], value: &[u8]| {
            entries.push((key.to_vec(), value.to_vec()));
            Ok(true)
        };
        scan_records(state, &[], &[0xff], visit).unwrap();
        entries
    }

    #[test]
    fn lookups_match_a_map_and_writes_ignore_the_cache_in_open_full_and_closed_buckets() {
        let [cached, reloaded] = [false, true].map(|is_reloaded| {
            let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
            let mut state = MemoryState::default();
            let (mut table, mut model) = (load_table(&state), BTreeMap::<u16, Vec<u8>>::new());
            for block_index in 0..40 {
                if is_reloaded {
                    table = load_table(&state);
                }
                table.begin_block(Timestamp(block_index));
                for number in 0..1500u16 {
                    // Many IDs share a fingerprint, and the last bucket becomes full.
                    let (expiry, mut id) = (Timestamp((number / 20).min(40).into()), RequestId([number as u8; 32]));
                    id.0[31] = (number >> 8) as u8;
                    let record = table.find_record(&state, expiry, &id).unwrap();
                    assert_eq!(
                        record,
                        model.get(&number).map(codec::encode),
                        "request {number} in block {block_index}"
                    );
                    while random.random_ratio(1, 8) {
                        match model.get(&number).map(Vec::is_empty) {
                            None => table.insert_record(expiry, &id, model.entry(number).or_default()),
                            Some(true) if random.random_ratio(1, 4) => {
                                table.remove_record(expiry, &id);
                                model.remove(&number);
                            }
                            Some(true) => {
                                model.insert(number, vec![number as u8; random.random_range(1..200)]);
                                table.finish_record(expiry, &id, &model[&number]);
                            }
                            Some(false) => {}
                        }
                    }
                }
                table.write_changes(&mut state, |name| name.add_ms(1000)).unwrap();
            }
            assert!(table.load_bucket(&state, round_expiry(Timestamp(40))).unwrap().bytes >= FULL_BUCKET_BYTES);
            list_entries(&state)
        });
        assert!(cached == reloaded);
    }
}
