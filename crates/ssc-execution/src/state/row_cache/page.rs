//! A page: all entries of one key range of a service, in two allocations.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::FixedState;
use ssc_types::prefetch_value;

/// Of a longer value, a page holds only the length.
const MAX_INLINE_VALUE_BYTES: usize = 4 << 10;
/// What a page counts beside its allocations. It also bounds the number of pages.
const PAGE_OVERHEAD_BYTES: usize = 512;
const PREFETCHED_ROW_BYTES: usize = 64;

/// Returns whether a page holds only the length of `value`.
pub fn is_large_value(value: &[u8]) -> bool {
    value.len() > MAX_INLINE_VALUE_BYTES
}

/// The value of an entry.
#[derive(Clone, Copy, Debug)]
pub enum RowValue<'a> {
    Inline(&'a [u8]),
    /// A value that only the state tree holds.
    Large,
}

/// The index at which a search found a row. It saves the next search, unless the row has moved.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowHint(pub(super) u8);

/// The position of a key and its value in [`Page::data`].
#[derive(Clone, Copy, Debug)]
struct Row {
    /// A hash of the key, so that a search for an exact key reads only the rows and the matching key.
    tag: u16,
    key_length: u16,
    offset: u32,
    value_length: u32,
}

impl Row {
    fn get_key(self, data: &[u8]) -> &[u8] {
        &data[self.offset as usize..][..self.key_length.into()]
    }

    fn get_range(self) -> Range<usize> {
        let value_bytes = Some(self.value_length as usize).filter(|length| *length <= MAX_INLINE_VALUE_BYTES);
        self.offset as usize..self.offset as usize + usize::from(self.key_length) + value_bytes.unwrap_or(0)
    }
}

fn compute_tag(key: &[u8]) -> u16 {
    (FixedState::default().hash_one(key) >> 48) as u16
}

/// The entries with `start <= key < end`.
#[derive(Debug, Default)]
pub struct Page {
    pub start: Box<[u8]>,
    /// `None` is the end of the service's keys.
    pub end: Option<Box<[u8]>>,
    /// Whether the page was used since the eviction last visited it.
    pub is_referenced: bool,
    /// In key order, once the page is loaded.
    rows: Vec<Row>,
    /// Keys and values. Replaced ones remain until the allocation is full.
    data: Vec<u8>,
    live_bytes: usize,
    /// The offsets in `data` that the next transaction is likely to use: the row that was last read, the one that was
    /// last read and then written, and the successor of the last other written row, as in a log or a ring buffer.
    read_offset: u32,
    updated_offset: u32,
    successor_offset: u32,
}

impl Page {
    /// Begins a load of about `expected_bytes`.
    pub fn new(start: &[u8], end: Option<&[u8]>, expected_bytes: usize) -> Self {
        let data = Vec::with_capacity(expected_bytes);
        Self { start: start.into(), end: end.map(Box::from), data, ..Self::default() }
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    /// Returns the size of the keys and the inline values.
    pub fn get_live_bytes(&self) -> usize {
        self.live_bytes
    }

    pub fn compute_memory_bytes(&self) -> i64 {
        let bound_bytes = 2 * self.start.len() + self.end.as_ref().map_or(0, |end| end.len());
        (PAGE_OVERHEAD_BYTES + bound_bytes + self.data.capacity() + self.rows.capacity() * size_of::<Row>()) as i64
    }

    pub fn get_row(&self, index: usize) -> (&[u8], RowValue<'_>) {
        let row = self.rows[index];
        let (key, value) = self.data[row.get_range()].split_at(row.key_length.into());
        let length = row.value_length as usize;
        (key, if length > MAX_INLINE_VALUE_BYTES { RowValue::Large } else { RowValue::Inline(value) })
    }

    /// Returns the value of `key`, and remembers its position for [`Self::prefetch_contents`].
    pub fn read_value(&mut self, key: &[u8]) -> Option<(RowValue<'_>, RowHint)> {
        let index = self.find_row(key)?;
        self.read_offset = self.rows[index].offset;
        Some((self.get_row(index).1, RowHint(index as u8)))
    }

    pub fn find_value_length(&self, key: &[u8]) -> (Option<usize>, RowHint) {
        let index = self.find_row(key);
        (index.map(|index| self.rows[index].value_length as usize), RowHint(index.unwrap_or(0) as u8))
    }

    /// Loads what most transactions read into the CPU cache.
    pub fn prefetch_contents(&self) {
        prefetch_value(&self.rows[..]);
        prefetch_value(&self.start[..]);
        self.end.as_deref().inspect(|end| prefetch_value(*end));
        for (offset, length) in [(self.read_offset, 1), (self.updated_offset, 1), (self.successor_offset, 2)] {
            let data = self.data.get(offset as usize..).unwrap_or_default();
            prefetch_value(&data[..data.len().min(length * PREFETCHED_ROW_BYTES)]);
        }
    }

    /// Loads the start of the row at `index` into the CPU cache, if there is one.
    pub fn prefetch_row(&self, index: usize) {
        if let Some(row) = self.rows.get(index) {
            let data = &self.data[row.get_range()];
            prefetch_value(&data[..data.len().min(8 * PREFETCHED_ROW_BYTES)]);
        }
    }

    /// Returns the index of the row of `key`.
    pub fn find_row(&self, key: &[u8]) -> Option<usize> {
        let tag = compute_tag(key);
        self.rows.iter().position(|row| row.tag == tag && row.get_key(&self.data) == key)
    }

    /// Returns the index of the first row whose key is at least `key`, or the row count.
    pub fn find_lower_bound(&self, key: &[u8]) -> usize {
        self.find_row(key).unwrap_or_else(|| self.rows.partition_point(|row| row.get_key(&self.data) < key))
    }

    /// Adds a row after the others while the page is loaded.
    pub fn push_row(&mut self, key: &[u8], value: &[u8]) {
        let row = self.write_row(key, value, None);
        self.rows.push(row);
    }

    /// Completes a load, whose rows were pushed in decreasing key order if `is_reversed`.
    pub fn finish_load(&mut self, is_reversed: bool) {
        if is_reversed {
            self.rows.reverse();
        }
        self.compact_data(0);
    }

    /// Sets the value of `key`, or removes its row if `value` is `None`.
    pub fn set_value(&mut self, key: &[u8], RowHint(hint): RowHint, value: Option<&[u8]>) {
        let is_hint_current = self.rows.get(usize::from(hint)).is_some_and(|row| row.get_key(&self.data) == key);
        match (if is_hint_current { Some(hint.into()) } else { self.find_row(key) }, value) {
            (Some(index), Some(value)) => {
                let was_read = self.rows[index].offset == self.read_offset;
                self.rows[index] = self.write_row(key, value, Some(index));
                if was_read {
                    self.updated_offset = self.rows[index].offset;
                } else if let Some(successor) = self.rows.get(index + 1) {
                    self.successor_offset = successor.offset;
                }
            }
            (Some(index), None) => self.live_bytes -= self.rows.remove(index).get_range().len(),
            (None, Some(value)) => {
                let row = self.write_row(key, value, None);
                let index = self.rows.partition_point(|row| row.get_key(&self.data) < key);
                self.rows.insert(index, row);
            }
            (None, None) => {}
        }
    }

    /// Moves the upper half of the rows, of which there are at least two, to a new page.
    pub fn split_off_half(&mut self) -> Self {
        let rows = self.rows.split_off(self.rows.len() / 2);
        let start: Box<[u8]> = rows[0].get_key(&self.data).into();
        let live_bytes = rows.iter().map(|row| row.get_range().len()).sum();
        let end = self.end.replace(start.clone());
        let mut upper = Self { start, end, is_referenced: self.is_referenced, rows, live_bytes, ..Self::default() };
        upper.data = copy_rows(&mut upper.rows, &self.data, live_bytes);
        self.live_bytes -= live_bytes;
        self.rows.shrink_to_fit();
        self.compact_data(0);
        upper
    }

    /// Stores `key` and `value`, over those of the row at `replaced_index` if they fit.
    fn write_row(&mut self, key: &[u8], value: &[u8], replaced_index: Option<usize>) -> Row {
        let key_length = key.len().try_into().expect("the runtime limits the key size");
        let mut row = Row { tag: compute_tag(key), key_length, offset: 0, value_length: value.len() as u32 };
        let length = row.get_range().len();
        let inline_value = &value[..length - key.len()];
        let replaced = replaced_index.map(|index| self.rows[index].get_range());
        if let Some(replaced) = replaced.clone().filter(|replaced| replaced.len() >= length) {
            row.offset = replaced.start as u32;
            self.data[replaced.start + key.len()..][..inline_value.len()].copy_from_slice(inline_value);
        } else {
            if self.data.len() + length > self.data.capacity() {
                self.compact_data(length);
            }
            row.offset = self.data.len() as u32;
            self.data.extend_from_slice(key);
            self.data.extend_from_slice(inline_value);
        }
        self.live_bytes = self.live_bytes + length - replaced.map_or(0, |replaced| replaced.len());
        row
    }

    fn compact_data(&mut self, added_bytes: usize) {
        self.data = copy_rows(&mut self.rows, &self.data, self.live_bytes + added_bytes);
    }
}

/// Copies the keys and values of `rows`, in order, to an allocation for half as much again as `size_bytes`.
fn copy_rows(rows: &mut [Row], source: &[u8], size_bytes: usize) -> Vec<u8> {
    let mut data = Vec::with_capacity(size_bytes + size_bytes / 2);
    for row in rows {
        let range = row.get_range();
        row.offset = data.len() as u32;
        data.extend_from_slice(&source[range]);
    }
    data
}
