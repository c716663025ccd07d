//! The writes since the last checkpoint.

use std::collections::{BTreeSet, btree_set};
use std::hash::BuildHasher;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry as TableEntry;
use ssc_types::{Direction, Timestamp};

use crate::table::Entry;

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

/// Restores what a key had before one write.
pub(super) struct Undo {
    key: Arc<[u8]>,
    previous: Option<Write>,
}

struct Slot {
    hash: u64,
    key: Arc<[u8]>,
    write: Write,
}

/// Gets and overwrites touch only a hash table. An ordered set of the keys serves scans and flushes.
#[derive(Default)]
pub(super) struct Memtable {
    /// Randomly seeded because services choose the keys. The table is never iterated.
    hasher: RandomState,
    slots: HashTable<Slot>,
    keys: BTreeSet<Arc<[u8]>>,
    size_bytes: u64,
}

impl Memtable {
    /// Returns a size that depends only on the contents.
    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<&Write> {
        self.slots.find(self.hasher.hash_one(key), |slot| *slot.key == *key).map(|slot| &slot.write)
    }

    pub fn apply_write(&mut self, key: &[u8], mut write: Write) -> Undo {
        self.update(key, |previous| {
            write.is_new = previous.map_or(write.is_new, |previous| previous.is_new);
            (write.value.is_some() || !write.is_new).then_some(write)
        })
    }

    pub fn apply_undo(&mut self, undo: Undo) {
        self.update(&undo.key, |_| undo.previous);
    }

    /// Replaces the entry of `key` by the result of `replace`, or removes it if that is `None`.
    fn update(&mut self, key: &[u8], replace: impl FnOnce(Option<&Write>) -> Option<Write>) -> Undo {
        let hash = self.hasher.hash_one(key);
        match self.slots.entry(hash, |slot| *slot.key == *key, |slot| slot.hash) {
            TableEntry::Vacant(vacant) => {
                let key: Arc<[u8]> = key.into();
                if let Some(write) = replace(None) {
                    self.size_bytes += write.compute_size(&key);
                    self.keys.insert(key.clone());
                    vacant.insert(Slot { hash, key: key.clone(), write });
                }
                Undo { key, previous: None }
            }
            TableEntry::Occupied(mut occupied) => {
                let slot = occupied.get_mut();
                self.size_bytes -= slot.write.compute_size(key);
                if let Some(write) = replace(Some(&slot.write)) {
                    self.size_bytes += write.compute_size(key);
                    return Undo { key: slot.key.clone(), previous: Some(std::mem::replace(&mut slot.write, write)) };
                }
                self.keys.remove(key);
                let (slot, _) = occupied.remove();
                Undo { key: slot.key, previous: Some(slot.write) }
            }
        }
    }

    /// Yields all entries in increasing key order.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&[u8], Entry<'_>)> {
        self.keys.iter().map(|key| (&key[..], self.get_existing_entry(key)))
    }

    fn get_existing_entry(&self, key: &[u8]) -> Entry<'_> {
        self.get(key).expect("every ordered key has a slot").to_entry()
    }

    /// Returns a cursor over the keys with `start <= key < end`, if there are any.
    pub fn seek(&self, start: &[u8], end: &[u8], direction: Direction) -> Option<MemtableCursor<'_>> {
        let keys = self.keys.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
        let mut cursor = MemtableCursor { memtable: self, direction, keys, key: &[] };
        cursor.advance().then_some(cursor)
    }
}

pub(super) struct MemtableCursor<'a> {
    memtable: &'a Memtable,
    direction: Direction,
    keys: btree_set::Range<'a, Arc<[u8]>>,
    key: &'a [u8],
}

impl MemtableCursor<'_> {
    pub fn get_key(&self) -> &[u8] {
        self.key
    }

    pub fn get_entry(&self) -> Entry<'_> {
        self.memtable.get_existing_entry(self.key)
    }

    /// Moves to the next entry. Returns false at the end of the range.
    pub fn advance(&mut self) -> bool {
        let next = if self.direction == Direction::Forward { self.keys.next() } else { self.keys.next_back() };
        next.inspect(|key| self.key = key).is_some()
    }
}
