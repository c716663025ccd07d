//! The format of data and index blocks. Fixed-size integers are little-endian.
//!
//! ```text
//! block = entry+ common_prefix entry_offset:u32+ prefix_length:u32 entry_count:u32
//! entry = suffix_length:varint suffix (value_length << 2 | kind):varint [expiry:varint] value
//! ```
//!
//! Keys share one prefix per block instead of one per neighbour, so a search or a reverse scan decodes only the
//! entries that it visits. Blocks are decoded only after their checksum has been verified.

use bytes::{BufMut, Bytes};
use ssc_types::Timestamp;

use super::{BlockLocation, Entry, NO_EXPIRY};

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
        let prefix_length = first_key.iter().zip(self.get_last_key()).take_while(|(left, right)| left == right).count();
        let mut offsets = Vec::with_capacity(4 * self.entries.len());
        output.clear();
        for &(start, key_end, end) in &self.entries {
            offsets.put_u32_le(output.len() as u32);
            write_varint(output, (key_end - start - prefix_length) as u64);
            output.extend_from_slice(&self.data[start + prefix_length..end]);
        }
        output.extend_from_slice(&first_key[..prefix_length]);
        output.extend_from_slice(&offsets);
        output.put_u32_le(prefix_length as u32);
        output.put_u32_le(self.entries.len() as u32);
    }

    pub fn clear(&mut self) {
        self.data.clear();
        self.entries.clear();
    }
}

#[derive(Clone, Default)]
pub(super) struct Block {
    data: Bytes,
    prefix_start: usize,
    offsets_start: usize,
    entry_count: usize,
}

impl Block {
    pub fn new(data: Bytes) -> Self {
        let entry_count = read_u32(&data, data.len() - 4);
        let offsets_start = data.len() - 8 - 4 * entry_count;
        Self { prefix_start: offsets_start - read_u32(&data, data.len() - 8), offsets_start, entry_count, data }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn get_prefix(&self) -> &[u8] {
        &self.data[self.prefix_start..self.offsets_start]
    }

    /// Returns the key suffix of entry `index`, and the bytes after it.
    #[inline]
    fn split_entry(&self, index: usize) -> (&[u8], &[u8]) {
        let mut input = &self.data[read_u32(&self.data, self.offsets_start + 4 * index)..];
        let suffix_length = read_varint(&mut input) as usize;
        input.split_at(suffix_length)
    }

    #[inline]
    pub fn get_suffix(&self, index: usize) -> &[u8] {
        self.split_entry(index).0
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

    /// Returns the index of the first entry whose key is at least `key`, or the entry count.
    pub fn find_lower_bound(&self, key: &[u8]) -> usize {
        let Some(suffix) = key.strip_prefix(self.get_prefix()) else {
            return if key < self.get_prefix() { 0 } else { self.entry_count };
        };
        let (mut low, mut high) = (0, self.entry_count);
        while low < high {
            let middle = (low + high) / 2;
            if self.get_suffix(middle) < suffix { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// Returns the value of `key` at block time `time`, or `None` if the block has no entry for it.
    pub fn find_value(&self, key: &[u8], time: Timestamp) -> Option<Option<Bytes>> {
        let index = self.find_lower_bound(key);
        let is_match = index < self.entry_count && key.strip_prefix(self.get_prefix()) == Some(self.get_suffix(index));
        is_match.then(|| self.get_entry(index).get_live_value(time).map(|value| self.data.slice_ref(value)))
    }
}
