//! The format of data and index blocks. Fixed-size integers are little-endian.
//!
//! ```text
//! block = entry_count:u32 prefix_length:u32 common_prefix slot+ entry+
//! slot  = entry_offset:u32 head:u32
//! entry = suffix_length:varint suffix (value_length << 2 | kind):varint [expiry:varint] value
//! ```
//!
//! Keys share one prefix per block instead of one per neighbour, so a search or a reverse scan decodes only the
//! entries that it visits. A head is the first 4 bytes of a suffix as a big-endian number, so most steps of a search
//! stay within the few cache lines of the slots. Blocks are decoded only after their checksum has been verified.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use ssc_types::{Timestamp, prefetch_value};

use super::key::count_common_bytes;
use super::{BlockLocation, Entry, NO_EXPIRY, compare_keys};

const HEADER_BYTES: usize = 8;
const SLOT_BYTES: usize = 8;

/// Shorter values are copied out of their block, so that they do not keep it in memory.
const MIN_SHARED_VALUE_BYTES: usize = 2 << 10;

/// A search loads all entries with the head of its key at once, if there are at most this many.
const MAX_PREFETCHED_ENTRY_COUNT: usize = 24;

const KIND_VALUE: u64 = 0;
const KIND_EXPIRING: u64 = 1;
const KIND_TOMBSTONE: u64 = 2;

fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline]
fn read_varint(input: &mut &[u8]) -> u64 {
    let (mut value, mut shift) = (0, 0);
    while let Some(&byte) = input.split_off_first() {
        value |= u64::from(byte & 0x7f).wrapping_shl(shift);
        if byte < 0x80 {
            break;
        }
        shift += 7;
    }
    value
}

#[inline]
fn read_u32(data: &[u8], offset: usize) -> usize {
    u32::from_le_bytes(data[offset..offset + 4].try_into().expect("the slice has 4 bytes")) as usize
}

fn compute_head(suffix: &[u8]) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| suffix.get(index).copied().unwrap_or(0)))
}

#[derive(Default)]
pub(super) struct BlockBuilder {
    /// The full key and the encoded remainder of each entry.
    data: Vec<u8>,
    /// The start, the end of the key, and the end of each entry in `data`.
    entries: Vec<(usize, usize, usize)>,
}

impl BlockBuilder {
    /// Keys must be added in increasing order.
    pub fn add_entry(&mut self, key: &[u8], entry: Entry) {
        let start = self.data.len();
        self.data.extend_from_slice(key);
        let (kind, value) = match entry.value {
            None => (KIND_TOMBSTONE, &[][..]),
            Some(value) => (if entry.expiry == NO_EXPIRY { KIND_VALUE } else { KIND_EXPIRING }, value),
        };
        write_varint(&mut self.data, (value.len() as u64) << 2 | kind);
        if kind == KIND_EXPIRING {
            write_varint(&mut self.data, entry.expiry.0);
        }
        self.data.extend_from_slice(value);
        self.entries.push((start, start + key.len(), self.data.len()));
    }

    pub fn add_child(&mut self, last_key: &[u8], location: BlockLocation) {
        let mut value = Vec::with_capacity(16);
        write_varint(&mut value, location.offset);
        write_varint(&mut value, location.length.into());
        self.add_entry(last_key, Entry { value: Some(&value), expiry: NO_EXPIRY });
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the size of the entries before prefix compression.
    pub fn get_size(&self) -> usize {
        self.data.len()
    }

    pub fn get_last_key(&self) -> &[u8] {
        self.entries.last().map_or(&[], |&(start, key_end, _)| &self.data[start..key_end])
    }

    /// Replaces the contents of `output` by the block, which must not be empty.
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        let first_key = &self.data[..self.entries[0].1];
        let prefix_length = count_common_bytes(first_key, self.get_last_key());
        output.clear();
        output.put_u32_le(self.entries.len() as u32);
        output.put_u32_le(prefix_length as u32);
        output.extend_from_slice(&first_key[..prefix_length]);
        let slots_start = output.len();
        output.resize(slots_start + SLOT_BYTES * self.entries.len(), 0);
        for (index, &(start, key_end, end)) in self.entries.iter().enumerate() {
            let (entry_offset, suffix) = (output.len(), &self.data[start + prefix_length..key_end]);
            let mut slot = &mut output[slots_start + SLOT_BYTES * index..];
            slot.put_u32_le(entry_offset as u32);
            slot.put_u32_le(compute_head(suffix));
            write_varint(output, suffix.len() as u64);
            output.extend_from_slice(&self.data[start + prefix_length..end]);
        }
    }

    pub fn clear(&mut self) {
        self.data.clear();
        self.entries.clear();
    }
}

pub(super) struct Block {
    data: Arc<[u8]>,
    slots_start: usize,
    entry_count: usize,
}

impl Block {
    pub fn new(data: Arc<[u8]>) -> Self {
        Self { entry_count: read_u32(&data, 0), slots_start: HEADER_BYTES + read_u32(&data, 4), data }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn get_prefix(&self) -> &[u8] {
        &self.data[HEADER_BYTES..self.slots_start]
    }

    /// Returns the key suffix of entry `index`, and the bytes after it.
    #[inline]
    fn split_entry(&self, index: usize) -> (&[u8], &[u8]) {
        let mut input = &self.data[read_u32(&self.data, self.slots_start + SLOT_BYTES * index)..];
        let suffix_length = read_varint(&mut input) as usize;
        input.split_at(suffix_length)
    }

    #[inline]
    pub fn get_suffix(&self, index: usize) -> &[u8] {
        self.split_entry(index).0
    }

    pub fn build_key(&self, index: usize) -> Vec<u8> {
        [self.get_prefix(), self.get_suffix(index)].concat()
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Entry<'_> {
        let mut input = self.split_entry(index).1;
        let tag = read_varint(&mut input);
        let expiry = if tag & 3 == KIND_EXPIRING { Timestamp(read_varint(&mut input)) } else { NO_EXPIRY };
        Entry { value: (tag & 3 != KIND_TOMBSTONE).then(|| &input[..(tag >> 2) as usize]), expiry }
    }

    /// Returns the location that entry `index` of an index or root block points to.
    pub fn get_child(&self, index: usize) -> BlockLocation {
        let mut input = self.get_entry(index).value.unwrap_or_default();
        BlockLocation { offset: read_varint(&mut input), length: read_varint(&mut input) as u32 }
    }

    /// Returns the index of the entry that covers `offset`, if each entry followed its slot.
    pub fn find_entry_at(&self, offset: usize) -> usize {
        let compute_start = |index| read_u32(&self.data, self.slots_start + SLOT_BYTES * index) + SLOT_BYTES * index;
        (1..self.entry_count).take_while(|index| compute_start(*index) - compute_start(0) <= offset).count()
    }

    /// Returns the index of the first child that ends after `offset`, or else of the last one.
    pub fn find_child_at(&self, offset: u64) -> usize {
        let children = (0..self.entry_count - 1).map(|index| self.get_child(index));
        children.take_while(|child| child.offset + u64::from(child.length) <= offset).count()
    }

    /// Returns the index of the first entry whose key is at least `key`, or the entry count.
    pub fn find_lower_bound(&self, key: &[u8]) -> usize {
        let prefix = self.get_prefix();
        let (key_prefix, suffix) = key.split_at(prefix.len().min(key.len()));
        let ordering = compare_keys(key_prefix, prefix);
        if ordering.is_ne() {
            return if ordering.is_lt() { 0 } else { self.entry_count };
        }
        let (slots, _) = self.data[self.slots_start..][..SLOT_BYTES * self.entry_count].as_chunks::<SLOT_BYTES>();
        prefetch_value(slots);
        let head = compute_head(suffix) as usize;
        let mut low = slots.partition_point(|slot| read_u32(slot, 4) < head);
        let mut high = slots.partition_point(|slot| read_u32(slot, 4) <= head);
        if high - low <= MAX_PREFETCHED_ENTRY_COUNT {
            slots[low..high].iter().for_each(|slot| prefetch_value(&self.data[read_u32(slot, 0)]));
        }
        while low < high {
            let middle = (low + high) / 2;
            if compare_keys(self.get_suffix(middle), suffix).is_lt() { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// Returns the value of `key` at block time `time`, or `None` if the block has no entry for it.
    pub fn find_value(&self, key: &[u8], time: Timestamp) -> Option<Option<Bytes>> {
        let index = self.find_lower_bound(key);
        let is_match = index < self.entry_count && key.strip_prefix(self.get_prefix()) == Some(self.get_suffix(index));
        is_match.then(|| self.get_entry(index).get_live_value(time).map(|value| self.share_value(value)))
    }

    fn share_value(&self, value: &[u8]) -> Bytes {
        if value.len() < MIN_SHARED_VALUE_BYTES {
            Bytes::copy_from_slice(value)
        } else {
            Bytes::from_owner(self.data.clone()).slice_ref(value)
        }
    }
}
