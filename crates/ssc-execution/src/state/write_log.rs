//! The storage writes of one service that are not in the state tree yet, in the order of their execution.
//!
//! A transaction is a range of the log. So it commits without a copy, and a truncation discards it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::{Bound, Range};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use ssc_runtime::StorageValue;
use ssc_types::{Bytes, prefetch_value};

use crate::state::keys::Key;
use crate::state::row_cache::{KeyRange, RowHint};

/// The state tree keeps the allocation of a longer value, so the log creates that allocation.
const MAX_INLINE_VALUE_BYTES: usize = 2 << 10;
/// The capacities that a cleared log keeps.
const RETAINED_WRITE_COUNT: usize = 112;
const RETAINED_DATA_BYTES: usize = 16 << 10;

#[derive(Debug)]
enum LoggedValue {
    Deleted,
    /// The length of a value that follows its key in [`WriteLog::data`].
    Inline(u32),
    Shared(Box<Bytes>),
}

/// What the state tree and the row cache have for a key.
#[derive(Clone, Copy, Debug)]
pub struct StoredEntry {
    pub exists: bool,
    pub hint: RowHint,
}

#[derive(Debug)]
struct Write {
    hash: u64,
    offset: usize,
    key_length: u16,
    value: LoggedValue,
    stored: StoredEntry,
    /// The index of the previous write of the key.
    previous_index: Option<u32>,
    is_newest: bool,
}

impl Write {
    fn get_key<'a>(&self, data: &'a [u8]) -> &'a [u8] {
        &data[self.offset..][..self.key_length.into()]
    }
}

/// The result of a search, which a write of the same key reuses.
#[derive(Clone, Copy, Debug)]
pub struct KeyLookup {
    hash: u64,
    /// The index of the newest write of the key.
    pub index: Option<usize>,
}

#[derive(Debug, Default)]
pub struct WriteLog {
    writes: Vec<Write>,
    data: Vec<u8>,
    /// The index of the newest write of each key.
    indices: HashTable<u32>,
    /// Randomly seeded because services choose the keys.
    hasher: RandomState,
    /// The same in key order, for the first `ordered_count` writes. Only a scan extends it.
    ordered_indices: BTreeMap<Key, u32>,
    ordered_count: usize,
}

impl WriteLog {
    pub fn get_write_count(&self) -> usize {
        self.writes.len()
    }

    #[inline]
    pub fn find_key(&self, key: &[u8]) -> KeyLookup {
        let hash = self.hasher.hash_one(key);
        let index = self.indices.find(hash, |index| self.get_key(*index as usize) == key);
        KeyLookup { hash, index: index.map(|index| *index as usize) }
    }

    pub fn get_key(&self, index: usize) -> &[u8] {
        self.writes[index].get_key(&self.data)
    }

    /// Returns the value of the write at `index`, or `None` for a deletion.
    #[inline]
    pub fn get_value(&self, index: usize) -> Option<StorageValue<'_>> {
        let Write { offset, key_length, value, .. } = &self.writes[index];
        match value {
            LoggedValue::Deleted => None,
            LoggedValue::Inline(length) => {
                Some(StorageValue::Borrowed(&self.data[offset + usize::from(*key_length)..][..*length as usize]))
            }
            LoggedValue::Shared(value) => Some(StorageValue::Shared(Bytes::clone(value))),
        }
    }

    /// Loads what [`Self::clear_writes`] reads into the CPU cache.
    pub fn prefetch_writes(&self) {
        prefetch_value(&self.writes[..self.writes.len().min(RETAINED_WRITE_COUNT)]);
    }

    pub fn get_stored_entry(&self, index: usize) -> StoredEntry {
        self.writes[index].stored
    }

    /// Appends a write of `key`, whose `lookup` is current. A `value` of `None` is a deletion.
    pub fn push_write(&mut self, lookup: KeyLookup, key: &[u8], value: Option<&[u8]>, stored: StoredEntry) {
        let index = u32::try_from(self.writes.len()).expect("fuel limits the number of writes");
        let (hash, previous_index, offset) = (lookup.hash, lookup.index.map(|index| index as u32), self.data.len());
        self.data.extend_from_slice(key);
        let value = match value {
            None => LoggedValue::Deleted,
            Some(value) if value.len() > MAX_INLINE_VALUE_BYTES => {
                LoggedValue::Shared(Box::new(Bytes::copy_from_slice(value)))
            }
            Some(value) => {
                self.data.extend_from_slice(value);
                LoggedValue::Inline(value.len() as u32)
            }
        };
        let key_length = key.len().try_into().expect("the runtime limits the key size");
        self.writes.push(Write { hash, offset, key_length, value, stored, previous_index, is_newest: true });
        match previous_index {
            Some(previous) => {
                self.writes[previous as usize].is_newest = false;
                *self.indices.find_mut(hash, |other| *other == previous).expect("the lookup is current") = index;
            }
            None => drop(self.indices.insert_unique(hash, index, |other| self.writes[*other as usize].hash)),
        }
    }

    /// Removes all writes but the first `write_count`.
    pub fn truncate_writes(&mut self, write_count: usize) {
        while self.writes.len() > write_count
            && let Some(write) = self.writes.pop()
        {
            let index = self.writes.len();
            let entry = self.indices.find_entry(write.hash, |other| *other as usize == index);
            let entry = entry.expect("the last write is the newest of its key");
            match write.previous_index {
                Some(previous) => (*entry.into_mut(), self.writes[previous as usize].is_newest) = (previous, true),
                None => drop(entry.remove()),
            }
            if index < self.ordered_count {
                self.ordered_count = index;
                match write.previous_index {
                    Some(previous) => self.ordered_indices.insert(write.get_key(&self.data).into(), previous),
                    None => self.ordered_indices.remove(write.get_key(&self.data)),
                };
            }
            self.data.truncate(write.offset);
        }
    }

    pub fn clear_writes(&mut self) {
        self.writes.clear();
        self.data.clear();
        self.indices.clear();
        if std::mem::take(&mut self.ordered_count) > 0 {
            self.ordered_indices.clear();
        }
        self.data.shrink_to(RETAINED_DATA_BYTES);
        if self.writes.capacity() > 2 * RETAINED_WRITE_COUNT {
            self.writes.shrink_to(RETAINED_WRITE_COUNT);
            self.indices = HashTable::with_capacity(RETAINED_WRITE_COUNT);
        }
    }

    /// Iterates over the distinct keys of the writes in `range`.
    pub fn iter_keys(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let is_first = move |write: &&Write| write.previous_index.is_none_or(|index| (index as usize) < range.start);
        self.writes[range.start..range.end].iter().filter(is_first).map(|write| write.get_key(&self.data))
    }

    /// Iterates over the index of the newest write of each key, in increasing order.
    pub fn iter_newest_indices(&self) -> impl Iterator<Item = usize> {
        self.writes.iter().enumerate().filter(|(_, write)| write.is_newest).map(|(index, _)| index)
    }

    /// Iterates over the keys in `range` with the index and the value of their newest writes, in increasing key order.
    pub fn iter_range(
        &mut self,
        range: KeyRange,
    ) -> impl DoubleEndedIterator<Item = (&[u8], usize, Option<StorageValue<'_>>)> + use<'_> {
        for (index, write) in self.writes.iter().enumerate().skip(self.ordered_count) {
            self.ordered_indices.insert(write.get_key(&self.data).into(), index as u32);
        }
        self.ordered_count = self.writes.len();
        let end = range.end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(range.start)));
        let indices = self.ordered_indices.range::<[u8], _>((Bound::Included(range.start), end));
        indices.map(|(key, index)| (&key[..], *index as usize, self.get_value(*index as usize)))
    }
}
