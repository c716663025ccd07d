//! Range scans in both directions.

use std::marker::PhantomData;
use std::ops::Bound;
use std::sync::Arc;

use super::{Key, Value, abort_access, build_key, decode_value, start_key};
use crate::{executor, host};

/// Without a limit, a scan fetches few entries first, and more with each fetch.
const FIRST_FETCH_COUNT: u32 = 4;
const MAX_FETCH_COUNT: u32 = 256;

/// An iterator over stored entries in key order. Call `rev` for the reverse order.
///
/// It may be held across an await. It then continues after the last entry that it returned, on the new state.
#[derive(Debug)]
#[must_use = "an iterator reads nothing until it is consumed"]
pub struct Range<'a, K, V> {
    cursor: Cursor,
    prefix_length: usize,
    entry_type: PhantomData<&'a fn() -> (K, V)>,
}

#[derive(Debug)]
struct Cursor {
    /// The keys with `start <= key < end` remain, apart from those that `buffer` has already returned.
    start: Vec<u8>,
    end: Vec<u8>,
    remaining_count: Option<u32>,
    fetch_count: u32,
    /// The result of the last scan, made in direction `is_reverse` and in transaction `transaction_index`.
    buffer: Option<Arc<Vec<u8>>>,
    is_reverse: bool,
    transaction_index: u32,
    /// The offset of the next entry in `buffer`.
    offset: usize,
    /// The position in `buffer` of the last returned key.
    last_key: std::ops::Range<usize>,
}

/// Turns `prefix` into the smallest key that is greater than all keys with that prefix.
fn increment_prefix(mut prefix: Vec<u8>) -> Vec<u8> {
    // The zero byte after the field name ends the loop.
    while prefix.pop_if(|byte| *byte == u8::MAX).is_some() {}
    *prefix.last_mut().expect("a key starts with a field name") += 1;
    prefix
}

impl<K: Key, V> Range<'_, K, V> {
    fn new(field_prefix: &str, start: Vec<u8>, end: Vec<u8>) -> Self {
        let cursor = Cursor {
            start,
            end,
            remaining_count: None,
            fetch_count: FIRST_FETCH_COUNT,
            buffer: None,
            is_reverse: false,
            transaction_index: 0,
            offset: 0,
            last_key: 0..0,
        };
        Self { cursor, prefix_length: field_prefix.len(), entry_type: PhantomData }
    }

    pub(super) fn from_bounds(field_prefix: &str, start: Bound<&K>, end: Bound<&K>) -> Self {
        // No encoded key is a prefix of another, so incrementing one skips only that key.
        let start = match start {
            Bound::Included(key) => build_key(field_prefix, key),
            Bound::Excluded(key) => increment_prefix(build_key(field_prefix, key)),
            Bound::Unbounded => start_key(field_prefix),
        };
        let end = match end {
            Bound::Included(key) => increment_prefix(build_key(field_prefix, key)),
            Bound::Excluded(key) => build_key(field_prefix, key),
            Bound::Unbounded => increment_prefix(start_key(field_prefix)),
        };
        Self::new(field_prefix, start, end)
    }

    pub(super) fn from_prefix(field_prefix: &str, key_prefix: &impl Key) -> Self {
        let start = build_key(field_prefix, key_prefix);
        let end = increment_prefix(start.clone());
        Self::new(field_prefix, start, end)
    }

    /// Removes the entries of a range that has not been read.
    pub(super) fn remove_entries(self) {
        host::delete_range(&self.cursor.start, &self.cursor.end);
    }

    /// Ends the iteration after `count` entries from either end. Unlike `take`, it reads no further entries.
    pub fn with_limit(mut self, count: u32) -> Self {
        self.cursor.remaining_count = Some(count);
        self.cursor.fetch_count = MAX_FETCH_COUNT;
        self
    }
}

/// Returns the position of the key of the entry at `offset` of `buffer`, and the end of that entry.
#[inline(always)]
fn locate_entry(buffer: &[u8], offset: usize) -> Option<(std::ops::Range<usize>, usize)> {
    let (key_length, remainder) = buffer[offset..].split_first_chunk()?;
    let value_length = u32::from_le_bytes(*remainder.first_chunk()?) as usize;
    let value_start = offset + 8 + u32::from_le_bytes(*key_length) as usize;
    Some((offset + 8..value_start, value_start + value_length))
}

impl Cursor {
    #[inline(never)]
    fn fetch_entries(&mut self, is_reverse: bool) {
        let buffer = self.buffer.take();
        match buffer.as_ref().map_or(&[][..], |buffer| &buffer[std::mem::take(&mut self.last_key)]) {
            [] => {}
            last_key if self.is_reverse => self.end = last_key.to_vec(),
            last_key => self.start = increment_prefix(last_key.to_vec()),
        }
        drop(buffer);
        if self.start < self.end {
            let max_count = self.fetch_count.min(self.remaining_count.unwrap_or(u32::MAX));
            self.buffer = Some(Arc::new(host::scan_values(&self.start, &self.end, max_count, is_reverse)));
        }
        self.offset = 0;
        self.is_reverse = is_reverse;
        self.transaction_index = executor::get_transaction_index();
    }

    /// Makes `last_key` and `offset` delimit the next entry, if there is one.
    #[inline(always)]
    fn advance_position(&mut self, is_reverse: bool) -> Option<()> {
        if self.remaining_count == Some(0) {
            return None;
        }
        if self.buffer.as_ref().is_none_or(|buffer| self.offset == buffer.len()) {
            self.fetch_entries(is_reverse);
            self.fetch_count = (4 * self.fetch_count).min(MAX_FETCH_COUNT);
        } else if self.is_reverse != is_reverse || self.transaction_index != executor::get_transaction_index() {
            self.fetch_count = FIRST_FETCH_COUNT;
            self.fetch_entries(is_reverse);
        }
        (self.last_key, self.offset) = locate_entry(self.buffer.as_ref()?, self.offset)?;
        self.remaining_count = self.remaining_count.map(|count| count - 1);
        Some(())
    }
}

impl<K: Key, V: Value> Range<'_, K, V> {
    fn read_entry(&mut self, is_reverse: bool) -> Option<(K, V)> {
        self.cursor.advance_position(is_reverse)?;
        let Cursor { buffer, last_key, offset, .. } = &self.cursor;
        let (full_key, value) = buffer.as_ref()?[last_key.start..*offset].split_at(last_key.len());
        let mut encoded_key = &full_key[self.prefix_length..];
        match K::decode_key(&mut encoded_key) {
            Some(key) if encoded_key.is_empty() => Some((key, decode_value(full_key, value, buffer.as_ref()))),
            _ => abort_access(full_key, "cannot decode a stored key as", &std::any::type_name::<K>()),
        }
    }
}

impl<K: Key, V: Value> Iterator for Range<'_, K, V> {
    type Item = (K, V);

    fn next(&mut self) -> Option<(K, V)> {
        self.read_entry(false)
    }
}

impl<K: Key, V: Value> DoubleEndedIterator for Range<'_, K, V> {
    fn next_back(&mut self) -> Option<(K, V)> {
        self.read_entry(true)
    }
}
