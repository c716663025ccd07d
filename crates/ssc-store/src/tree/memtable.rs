//! The writes since the last checkpoint.

use std::collections::{BTreeMap, btree_map};
use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry as TableEntry;
use ssc_types::{Direction, Timestamp, prefetch_value};

use super::value_arena::{StoredValue, ValueArena};
use crate::table::{Entry, InlineKey, compare_keys};

/// What an entry counts towards a flush beyond its key and value. It is part of the flush plan.
const ENTRY_OVERHEAD_BYTES: usize = 96;

/// One write operation.
pub(super) struct Write {
    /// `None` deletes the key.
    pub value: Option<Bytes>,
    pub expiry: Timestamp,
    /// No table and no older memtable holds a live value for the key, so deleting it needs no tombstone.
    pub is_new: bool,
}

impl Write {
    pub fn to_entry(&self) -> Entry<'_> {
        Entry { value: self.value.as_deref(), expiry: self.expiry }
    }

    pub fn compute_size(&self, key: &[u8]) -> u64 {
        (key.len() + self.value.as_ref().map_or(0, Bytes::len) + ENTRY_OVERHEAD_BYTES) as u64
    }
}

/// The result of the writes to one key.
#[derive(Default)]
struct Version {
    value: Option<StoredValue>,
    expiry: Timestamp,
    is_new: bool,
}

impl Version {
    fn compute_size(&self, key: &[u8]) -> u64 {
        (key.len() + self.value.as_ref().map_or(0, StoredValue::get_length) + ENTRY_OVERHEAD_BYTES) as u64
    }
}

/// Restores what a key had before one write. It must return to the memtable that created it, if to any.
pub(super) struct Undo {
    key: InlineKey,
    previous: Option<Version>,
}

#[derive(Default)]
struct Slot {
    key: InlineKey,
    version: Version,
}

/// Gets and overwrites touch only a hash table. An ordered map of the keys serves scans and flushes.
#[derive(Default)]
pub(super) struct Memtable {
    slots: Vec<Slot>,
    free_slots: Vec<u32>,
    values: ValueArena,
    /// Randomly seeded because services choose the keys. `hashed_slots` is never iterated.
    hasher: RandomState,
    /// The hash of each key, and the index of its slot.
    hashed_slots: HashTable<(u32, u32)>,
    ordered_slots: BTreeMap<InlineKey, u32>,
    size_bytes: u64,
}

/// The hash table uses both the lowest and the highest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Memtable {
    /// Returns an empty memtable with room for as many keys as this one has.
    pub fn create_successor(&self) -> Self {
        let key_count = self.hashed_slots.len();
        let slots = Vec::with_capacity(key_count + key_count / 4);
        Self { slots, hashed_slots: HashTable::with_capacity(key_count), ..Self::default() }
    }

    /// Returns a size that depends only on the contents.
    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    /// Returns the value of `key` at block time `time`, or `None` if the memtable has no entry for it.
    pub fn find_value(&self, key: &[u8], time: Timestamp) -> Option<Option<Bytes>> {
        let hash = self.hash_key(key);
        let (_, index) = self.hashed_slots.find(widen_hash(hash), |entry| is_match(&self.slots, *entry, hash, key))?;
        let version = &self.slots[*index as usize].version;
        Some(version.value.as_ref().filter(|_| time <= version.expiry).map(|value| self.values.get_bytes(value)))
    }

    pub fn hash_key(&self, key: &[u8]) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    /// Loads the buckets and then the slots of the keys with `hashes` into the CPU cache.
    pub fn prefetch_entries(&self, hashes: impl Iterator<Item = u32> + Clone) {
        hashes.clone().filter_map(|hash| self.hashed_slots.iter_hash(widen_hash(hash)).next()).for_each(prefetch_value);
        for hash in hashes {
            if let Some((_, index)) = self.hashed_slots.find(widen_hash(hash), |entry| entry.0 == hash) {
                prefetch_value(&self.slots[*index as usize]);
            }
        }
    }

    /// `hash` is the result of [`Self::hash_key`].
    pub fn apply_write(&mut self, key: InlineKey, hash: u32, write: Write) -> Undo {
        let value = write.value.map(|value| self.values.insert_value(value));
        let previous = self.replace_entry(&key, hash, |previous| {
            let is_new = previous.map_or(write.is_new, |previous| previous.is_new);
            (value.is_some() || !is_new).then_some(Version { value, expiry: write.expiry, is_new })
        });
        Undo { key, previous }
    }

    pub fn apply_undo(&mut self, undo: Undo) {
        let undone = self.replace_entry(&undo.key, self.hash_key(&undo.key), |_| undo.previous);
        self.release_version(undone);
    }

    /// Makes the write of `undo` final.
    pub fn discard_undo(&mut self, undo: Undo) {
        self.release_version(undo.previous);
    }

    fn release_version(&mut self, version: Option<Version>) {
        if let Some(value) = version.and_then(|version| version.value) {
            self.values.release_value(value);
        }
    }

    /// Replaces the entry of `key` by the result of `replace`, or removes it if that is `None`. Returns the old entry.
    fn replace_entry(
        &mut self,
        key: &[u8],
        hash: u32,
        replace: impl FnOnce(Option<&Version>) -> Option<Version>,
    ) -> Option<Version> {
        let is_entry_of_key = |entry: &(u32, u32)| is_match(&self.slots, *entry, hash, key);
        match self.hashed_slots.entry(widen_hash(hash), is_entry_of_key, |(hash, _)| widen_hash(*hash)) {
            TableEntry::Vacant(vacant) => {
                let version = replace(None)?;
                self.size_bytes += version.compute_size(key);
                let index = self.free_slots.pop().unwrap_or_else(|| {
                    self.slots.push(Slot::default());
                    self.slots.len() as u32 - 1
                });
                self.slots[index as usize] = Slot { key: InlineKey::new(key), version };
                self.ordered_slots.insert(InlineKey::new(key), index);
                vacant.insert((hash, index));
                None
            }
            TableEntry::Occupied(occupied) => {
                let (_, index) = *occupied.get();
                let slot = &mut self.slots[index as usize];
                self.size_bytes -= slot.version.compute_size(key);
                if let Some(version) = replace(Some(&slot.version)) {
                    self.size_bytes += version.compute_size(key);
                    return Some(std::mem::replace(&mut slot.version, version));
                }
                occupied.remove();
                self.ordered_slots.remove(&slot.key);
                self.free_slots.push(index);
                Some(std::mem::take(slot).version)
            }
        }
    }

    fn get_entry(&self, slot_index: u32) -> Entry<'_> {
        let version = &self.slots[slot_index as usize].version;
        Entry { value: version.value.as_ref().map(|value| self.values.get_slice(value)), expiry: version.expiry }
    }

    /// Yields all entries in increasing key order.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&[u8], Entry<'_>)> {
        self.ordered_slots.iter().map(|(key, index)| (&key[..], self.get_entry(*index)))
    }

    /// Returns a cursor over the keys with `start <= key < end`, if there are any.
    pub fn seek(&self, start: &[u8], end: &[u8], direction: Direction) -> Option<MemtableCursor<'_>> {
        let range = self.ordered_slots.range(InlineKey::new(start)..InlineKey::new(end));
        let mut cursor = MemtableCursor { memtable: self, direction, range, key: &[], slot_index: 0 };
        cursor.advance().then_some(cursor)
    }
}

#[inline]
fn is_match(slots: &[Slot], (entry_hash, index): (u32, u32), hash: u32, key: &[u8]) -> bool {
    entry_hash == hash && compare_keys(&slots[index as usize].key, key).is_eq()
}

pub(super) struct MemtableCursor<'a> {
    memtable: &'a Memtable,
    direction: Direction,
    range: btree_map::Range<'a, InlineKey, u32>,
    key: &'a [u8],
    slot_index: u32,
}

impl MemtableCursor<'_> {
    pub fn get_key(&self) -> &[u8] {
        self.key
    }

    pub fn get_entry(&self) -> Entry<'_> {
        self.memtable.get_entry(self.slot_index)
    }

    /// Moves to the next entry. Returns false at the end of the range.
    pub fn advance(&mut self) -> bool {
        let next = if self.direction == Direction::Forward { self.range.next() } else { self.range.next_back() };
        next.inspect(|(key, index)| (self.key, self.slot_index) = (key, **index)).is_some()
    }
}
