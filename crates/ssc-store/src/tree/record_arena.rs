//! The writes to one partition of a memtable, as records in the order of their arrival.
//!
//! Appending writes memory sequentially, so it can be prefetched. Reusing the memory of single records would miss the
//! CPU cache and the TLB on every write, so memory is reclaimed only in whole chunks, oldest first.

use std::collections::VecDeque;

use bytes::Bytes;
use ssc_types::{Height, Timestamp, prefetch_value};

use crate::table::Entry;

/// A longer value keeps the allocation in which it arrived, and its record holds an index.
pub(super) const MAX_INLINE_VALUE_BYTES: usize = 2 << 10;
const CHUNK_BYTES: usize = 64 << 10;
/// An append prefetches the memory this far ahead of it.
const APPEND_LOOKAHEAD_BYTES: usize = 1 << 10;
/// `flags:u8 hash:u32 key_length:u32 value_length:u32 expiry:u64`, which the key and the value follow.
const HEADER_BYTES: usize = 21;

const HAS_VALUE_FLAG: u8 = 1;
const NEW_FLAG: u8 = 2;
const CURRENT_FLAG: u8 = 4;

/// The value of a write, with or without an allocation of its own.
pub(super) trait WrittenValue: Default + std::ops::Deref<Target = [u8]> {
    fn into_bytes(self) -> Bytes;
}

impl WrittenValue for Bytes {
    fn into_bytes(self) -> Bytes {
        self
    }
}

impl WrittenValue for &[u8] {
    fn into_bytes(self) -> Bytes {
        Bytes::copy_from_slice(self)
    }
}

/// One write operation.
pub(super) struct Write<Value> {
    /// `None` deletes the key.
    pub value: Option<Value>,
    pub expiry: Timestamp,
    /// No table and no older memtable holds a live value for the key, so deleting it needs no tombstone.
    pub is_new: bool,
}

impl<Value: WrittenValue> Write<Value> {
    pub fn get_value_length(&self) -> usize {
        self.value.as_deref().map_or(0, <[u8]>::len)
    }

    pub fn to_entry(&self) -> Entry<'_> {
        Entry { value: self.value.as_deref(), expiry: self.expiry }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct RecordAddress {
    chunk_sequence: u32,
    offset: u32,
}

/// The bytes from the start of a record to the end of its chunk.
#[derive(Clone, Copy)]
pub(super) struct Record<'a>(&'a [u8]);

impl<'a> Record<'a> {
    #[inline]
    fn read_field<const LENGTH: usize>(self, offset: usize) -> [u8; LENGTH] {
        *self.0[offset..].first_chunk().expect("the field is within the record")
    }

    pub fn has_value(self) -> bool {
        self.0[0] & HAS_VALUE_FLAG != 0
    }

    /// Returns [`Write::is_new`] of the first write to the key.
    pub fn is_new(self) -> bool {
        self.0[0] & NEW_FLAG != 0
    }

    /// Returns whether this record is the entry of its key.
    pub fn is_current(self) -> bool {
        self.0[0] & CURRENT_FLAG != 0
    }

    #[inline]
    pub fn get_hash(self) -> u32 {
        u32::from_le_bytes(self.read_field(1))
    }

    #[inline]
    pub fn get_key(self) -> &'a [u8] {
        &self.0[HEADER_BYTES..][..u32::from_le_bytes(self.read_field(5)) as usize]
    }

    #[inline]
    pub fn get_value_length(self) -> usize {
        u32::from_le_bytes(self.read_field(9)) as usize
    }

    #[inline]
    pub fn get_large_value_index(self) -> Option<u32> {
        (self.get_value_length() > MAX_INLINE_VALUE_BYTES)
            .then(|| u32::from_le_bytes(self.read_field(HEADER_BYTES + self.get_key().len())))
    }

    #[inline]
    pub fn compute_length(self) -> usize {
        let length = self.get_value_length();
        HEADER_BYTES + self.get_key().len() + if length > MAX_INLINE_VALUE_BYTES { size_of::<u32>() } else { length }
    }
}

struct Chunk {
    bytes: Vec<u8>,
    current_count: usize,
}

#[derive(Default)]
pub(super) struct RecordArena {
    chunks: Vec<Chunk>,
    first_sequence: u32,
    /// For each of the first chunks that has no current record, the argument of [`Self::retire_chunk`].
    retirements: VecDeque<Height>,
    /// The size of the records in the other chunks.
    unretired_bytes: usize,
    large_values: Vec<Bytes>,
    free_large_value_indices: Vec<u32>,
}

impl RecordArena {
    /// Appends a record that is not current.
    #[inline]
    pub fn append_record(&mut self, key: &[u8], hash: u32, write: Write<impl WrittenValue>) -> RecordAddress {
        let value_length = write.get_value_length();
        let mut header = [0; HEADER_BYTES];
        header[0] = u8::from(write.value.is_some()) * HAS_VALUE_FLAG + u8::from(write.is_new) * NEW_FLAG;
        header[1..5].copy_from_slice(&hash.to_le_bytes());
        header[5..9].copy_from_slice(&(key.len() as u32).to_le_bytes());
        header[9..13].copy_from_slice(&(value_length as u32).to_le_bytes());
        header[13..].copy_from_slice(&write.expiry.0.to_le_bytes());
        let value = write.value.unwrap_or_default();
        if value_length <= MAX_INLINE_VALUE_BYTES {
            return self.append_parts([&header, key, &value]);
        }
        let index = self.free_large_value_indices.pop().unwrap_or_else(|| {
            self.large_values.push(Bytes::new());
            self.large_values.len() as u32 - 1
        });
        self.large_values[index as usize] = value.into_bytes();
        self.append_parts([&header, key, &index.to_le_bytes()])
    }

    /// Appends a copy of a record that is not current. Both share a large value.
    pub fn copy_record(&mut self, address: RecordAddress) -> RecordAddress {
        let record = self.get_record(address);
        self.append_parts([&Vec::from(&record.0[..record.compute_length()])])
    }

    #[inline]
    fn append_parts<const COUNT: usize>(&mut self, parts: [&[u8]; COUNT]) -> RecordAddress {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        if self.chunks.last().is_none_or(|chunk| chunk.bytes.len() + length > chunk.bytes.capacity()) {
            self.chunks.push(Chunk { bytes: Vec::with_capacity(CHUNK_BYTES.max(length)), current_count: 0 });
        }
        let chunk_sequence = self.first_sequence.wrapping_add(self.chunks.len() as u32 - 1);
        let chunk = &mut self.chunks.last_mut().expect("a chunk has space").bytes;
        let offset = chunk.len() as u32;
        parts.iter().for_each(|part| chunk.extend_from_slice(part));
        let spare_bytes = chunk.spare_capacity_mut();
        let prefetch_end = spare_bytes.len().min(APPEND_LOOKAHEAD_BYTES);
        prefetch_value(&spare_bytes[prefetch_end.saturating_sub(length)..prefetch_end]);
        self.unretired_bytes += length;
        RecordAddress { chunk_sequence, offset }
    }

    fn get_chunk_index(&self, address: RecordAddress) -> usize {
        address.chunk_sequence.wrapping_sub(self.first_sequence) as usize
    }

    #[inline]
    pub fn get_record(&self, address: RecordAddress) -> Record<'_> {
        Record(&self.chunks[self.get_chunk_index(address)].bytes[address.offset as usize..])
    }

    /// Starts to load the first `length` bytes of a record.
    #[inline]
    pub fn prefetch_record(&self, address: RecordAddress, length: usize) {
        let bytes = self.get_record(address).0;
        prefetch_value(&bytes[..bytes.len().min(length)]);
    }

    /// Changes [`Record::is_current`] to true, and [`Record::is_new`] to `is_new`.
    #[inline]
    pub fn mark_current(&mut self, address: RecordAddress, is_new: bool) {
        let chunk_index = self.get_chunk_index(address);
        let Chunk { bytes, current_count } = &mut self.chunks[chunk_index];
        let flags = &mut bytes[address.offset as usize];
        *flags = *flags & !NEW_FLAG | CURRENT_FLAG | if is_new { NEW_FLAG } else { 0 };
        *current_count += 1;
    }

    /// Changes [`Record::is_current`] to false.
    #[inline]
    pub fn mark_obsolete(&mut self, address: RecordAddress) {
        let chunk_index = self.get_chunk_index(address);
        let Chunk { bytes, current_count } = &mut self.chunks[chunk_index];
        bytes[address.offset as usize] &= !CURRENT_FLAG;
        *current_count -= 1;
    }

    #[inline]
    pub fn get_entry(&self, address: RecordAddress) -> Entry<'_> {
        let record = self.get_record(address);
        let value = record.has_value().then(|| match record.get_large_value_index() {
            Some(index) => &self.large_values[index as usize][..],
            None => &record.0[HEADER_BYTES + record.get_key().len()..][..record.get_value_length()],
        });
        Entry { value, expiry: Timestamp(u64::from_le_bytes(record.read_field(13))) }
    }

    /// Returns the value of a record, unless it has expired at block time `time`.
    pub fn read_live_value(&self, address: RecordAddress, time: Timestamp) -> Option<Bytes> {
        let value = self.get_entry(address).get_live_value(time)?;
        Some(match self.get_record(address).get_large_value_index() {
            Some(index) => self.large_values[index as usize].clone(),
            None => Bytes::copy_from_slice(value),
        })
    }

    /// Frees a large value that no current record and no undo refers to.
    pub fn release_large_value(&mut self, index: u32) {
        self.large_values[index as usize] = Bytes::new();
        self.free_large_value_indices.push(index);
    }

    /// Yields the current records of the oldest `chunk_count` chunks that are not retired.
    pub fn iter_current_records(&self, chunk_count: usize) -> impl Iterator<Item = (RecordAddress, Record<'_>)> {
        self.chunks
            .iter()
            .enumerate()
            .skip(self.retirements.len())
            .take(chunk_count)
            .filter(|(_, chunk)| chunk.current_count > 0)
            .flat_map(|(index, chunk)| {
                // The address of each record depends on the previous one.
                prefetch_value(&chunk.bytes[..]);
                let (chunk_sequence, mut offset) = (self.first_sequence.wrapping_add(index as u32), 0);
                let records = std::iter::from_fn(move || {
                    let address = RecordAddress { chunk_sequence, offset: offset as u32 };
                    let record = Record(Some(&chunk.bytes[offset..]).filter(|bytes| !bytes.is_empty())?);
                    offset += record.compute_length();
                    Some((address, record))
                });
                records.filter(|(_, record)| record.is_current()).take(chunk.current_count)
            })
    }

    /// Returns whether the oldest chunk that is not retired has no current record, or those chunks exceed `max_bytes` by
    /// more than two.
    pub fn should_retire_chunk(&self, max_bytes: usize) -> bool {
        let [oldest, _, ..] = &self.chunks[self.retirements.len()..] else { return false };
        oldest.current_count == 0 || self.unretired_bytes > max_bytes + 2 * CHUNK_BYTES
    }

    /// Retires the oldest chunk that is not retired, which must have no current record. The undos of the blocks up to
    /// `height` may still refer to it.
    pub fn retire_chunk(&mut self, height: Height) {
        self.unretired_bytes -= self.chunks[self.retirements.len()].bytes.len();
        self.retirements.push_back(height);
    }

    /// Frees the retired chunks to which only the undos of the blocks up to `committed_height` refer.
    pub fn free_chunks(&mut self, committed_height: Height) {
        let count = self.retirements.iter().take_while(|height| **height <= committed_height).count();
        self.retirements.drain(..count);
        self.chunks.drain(..count);
        self.first_sequence = self.first_sequence.wrapping_add(count as u32);
    }

    #[cfg(test)]
    pub fn compute_memory_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.bytes.capacity()).chain(self.large_values.iter().map(Bytes::len)).sum()
    }
}
