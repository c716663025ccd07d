//! An append-only log.

use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

use super::{Field, Range, Value, build_key, read_value, write_value};

/// A stored sequence that grows at its end, and can be truncated at its start. The first entry has index 0.
#[derive(Debug)]
pub struct Log<T> {
    /// The prefix alone is the key of the length.
    pub(crate) prefix: &'static str,
    entry_type: PhantomData<fn() -> T>,
}

impl<T> Field for Log<T> {
    fn open(prefix: &'static str) -> Self {
        Self { prefix, entry_type: PhantomData }
    }
}

impl<T: Value> Log<T> {
    /// Returns the number of entries that were ever appended, which is the index of the next one.
    pub fn get_length(&self) -> u64 {
        read_value(self.prefix.as_bytes()).unwrap_or(0)
    }

    /// Appends `entry` and returns its index.
    pub fn append(&mut self, entry: &T) -> u64 {
        let index = self.get_length();
        write_value(&build_key(self.prefix, &index), entry);
        write_value(self.prefix.as_bytes(), &(index + 1));
        index
    }

    /// Removes the entries before `index`, at a cost that does not grow with their number. The others keep their indices.
    pub fn truncate_before(&mut self, index: u64) {
        self.iter_range(..index).remove_entries();
    }

    /// Returns the entry at `index`.
    pub fn get(&self, index: u64) -> Option<T> {
        read_value(&build_key(self.prefix, &index))
    }

    /// Iterates over all entries with their indices, oldest first.
    pub fn iter(&self) -> Range<'_, u64, T> {
        self.iter_range(..)
    }

    /// Iterates over the entries whose indices are in `bounds`.
    pub fn iter_range(&self, bounds: impl RangeBounds<u64>) -> Range<'_, u64, T> {
        let start = match bounds.start_bound() {
            Bound::Unbounded => Bound::Included(&0),
            start => start,
        };
        Range::from_bounds(self.prefix, start, bounds.end_bound())
    }

    /// Iterates over the latest `count` entries, newest first.
    pub fn iter_latest(&self, count: u32) -> impl Iterator<Item = (u64, T)> {
        self.iter().with_limit(count).rev()
    }
}
