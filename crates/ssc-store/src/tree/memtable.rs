//! The writes since the last checkpoint.

use std::collections::{BTreeMap, btree_map};
use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry as TableEntry;
use ssc_types::{Direction, Timestamp};

use crate::table::{Entry, InlineKey, compare_keys};

/// What an entry counts towards a flush beyond its key and value. It is part of the flush plan.
const ENTRY_OVERHEAD_BYTES: usize = 96;

/// One write operation.
#[derive(Default)]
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

/// Restores what a key had before one write.
pub(super) struct Undo {
    key: InlineKey,
    previous: Option<Write>,
}

#[derive(Default)]
struct Slot {
    key: InlineKey,
    write: Write,
}

/// Gets and overwrites touch only a hash table. An ordered map of the keys serves scans and flushes.
#[derive(Default)]
pub(super) struct Memtable {
    slots: Vec<Slot>,
    free_slots: Vec<u32>,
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
    /// Returns a size that depends only on the contents.
    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<&Write> {
        let hash = widen_hash(self.hasher.hash_one(key) as u32);
        let (_, index) =
            self.hashed_slots.find(hash, |(_, index)| compare_keys(&self.slots[*index as usize].key, key).is_eq())?;
        Some(&self.slots[*index as usize].write)
    }

    pub fn apply_write(&mut self, key: &[u8], mut write: Write) -> Undo {
        let previous = self.replace_entry(key, |previous| {
            write.is_new = previous.map_or(write.is_new, |previous| previous.is_new);
            (write.value.is_some() || !write.is_new).then_some(write)
        });
        Undo { key: InlineKey::new(key), previous }
    }

    pub fn apply_undo(&mut self, undo: Undo) {
        self.replace_entry(&undo.key, |_| undo.previous);
    }

    /// Replaces the entry of `key` by the result of `replace`, or removes it if that is `None`. Returns the old entry.
    fn replace_entry(&mut self, key: &[u8], replace: impl FnOnce(Option<&Write>) -> Option<Write>) -> Option<Write> {
        let hash = self.hasher.hash_one(key) as u32;
        let is_match = |(_, index): &(u32, u32)| compare_keys(&self.slots[*index as usize].key, key).is_eq();
        match self.hashed_slots.entry(widen_hash(hash), is_match, |(hash, _)| widen_hash(*hash)) {
            TableEntry::Vacant(vacant) => {
                let write = replace(None)?;
                self.size_bytes += write.compute_size(key);
                let index = self.free_slots.pop().unwrap_or_else(|| {
                    self.slots.push(Slot::default());
                    self.slots.len() as u32 - 1
                });
                self.slots[index as usize] = Slot { key: InlineKey::new(key), write };
                self.ordered_slots.insert(InlineKey::new(key), index);
                vacant.insert((hash, index));
                None
            }
            TableEntry::Occupied(occupied) => {
                let (_, index) = *occupied.get();
                let slot = &mut self.slots[index as usize];
                self.size_bytes -= slot.write.compute_size(key);
                if let Some(write) = replace(Some(&slot.write)) {
                    self.size_bytes += write.compute_size(key);
                    return Some(std::mem::replace(&mut slot.write, write));
                }
                occupied.remove();
                self.ordered_slots.remove(&slot.key);
                self.free_slots.push(index);
                Some(std::mem::take(slot).write)
            }
        }
    }

    /// Yields all entries in increasing key order.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&[u8], Entry<'_>)> {
        self.ordered_slots.iter().map(|(key, index)| (&key[..], self.slots[*index as usize].write.to_entry()))
    }

    /// Returns a cursor over the keys with `start <= key < end`, if there are any.
    pub fn seek(&self, start: &[u8], end: &[u8], direction: Direction) -> Option<MemtableCursor<'_>> {
        let range = self.ordered_slots.range(InlineKey::new(start)..InlineKey::new(end));
        let mut cursor = MemtableCursor { slots: &self.slots, direction, range, key: &[], slot_index: 0 };
        cursor.advance().then_some(cursor)
    }
}

pub(super) struct MemtableCursor<'a> {
    slots: &'a [Slot],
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
        self.slots[self.slot_index as usize].write.to_entry()
    }

    /// Moves to the next entry. Returns false at the end of the range.
    pub fn advance(&mut self) -> bool {
        let next = if self.direction == Direction::Forward { self.range.next() } else { self.range.next_back() };
        next.inspect(|(key, index)| (self.key, self.slot_index) = (key, **index)).is_some()
    }
}
