//! Writes one table.

use bytes::Bytes;
use ssc_types::Timestamp;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::BlockBuilder;
use super::filter::{BUCKET_BYTES, PAGE_BYTES, build_filter, hash_key};
use super::{BlockLocation, Entry, Geometry, NO_EXPIRY, Table};
use crate::StoreError;
use crate::blob::{BlobWriter, StagedBlob};
use crate::file_system::Directory;

pub(super) const CHECKSUM_BYTES: usize = 8;

pub(super) fn compute_checksum(contents: &[u8], offset: u64) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(contents, offset).to_le_bytes()
}

pub(crate) struct TableWriter {
    blob: BlobWriter,
    block_bytes: usize,
    data: BlockBuilder,
    index: BlockBuilder,
    root: BlockBuilder,
    buffer: Vec<u8>,
    key_hashes: Vec<u64>,
    index_bytes: u64,
    first_key: Bytes,
    earliest_garbage_time: Timestamp,
}

impl TableWriter {
    pub fn create(directory: &Directory, label: &str, geometry: Geometry) -> Result<Self, StoreError> {
        Ok(Self {
            blob: BlobWriter::create(directory, label, geometry.chunk_bytes)?,
            block_bytes: geometry.block_bytes,
            data: BlockBuilder::default(),
            index: BlockBuilder::default(),
            root: BlockBuilder::default(),
            buffer: Vec::new(),
            key_hashes: Vec::new(),
            index_bytes: 0,
            first_key: Bytes::new(),
            earliest_garbage_time: NO_EXPIRY,
        })
    }

    pub fn get_length(&self) -> u64 {
        self.blob.get_length() + self.data.get_size() as u64
    }

    pub fn get_last_key(&self) -> &[u8] {
        self.data.get_last_key()
    }

    /// Keys must be added in increasing order.
    pub fn add_entry(&mut self, key: &[u8], entry: Entry) -> Result<(), StoreError> {
        if self.key_hashes.is_empty() {
            self.first_key = Bytes::copy_from_slice(key);
        } else {
            debug_assert!(self.get_last_key() < key, "key {key:?} follows {:?}", self.get_last_key());
            // A large value gets its own block, so that reading its neighbours stays cheap.
            if self.data.get_size() + key.len() + entry.value.map_or(0, <[u8]>::len) > self.block_bytes {
                self.write_data_block()?;
            }
        }
        self.data.add_entry(key, entry);
        self.key_hashes.push(hash_key(key));
        self.earliest_garbage_time = self.earliest_garbage_time.min(entry.value.map_or(Timestamp(0), |_| entry.expiry));
        Ok(())
    }

    fn write_data_block(&mut self) -> Result<(), StoreError> {
        self.data.encode_into(&mut self.buffer);
        self.index.add_child(self.data.get_last_key(), write_block(&mut self.blob, &self.buffer)?);
        self.data.clear();
        if self.index.get_size() >= self.block_bytes && self.index.get_entry_count() > 1 {
            self.write_index_block()?;
        }
        Ok(())
    }

    fn write_index_block(&mut self) -> Result<(), StoreError> {
        self.index.encode_into(&mut self.buffer);
        self.root.add_child(self.index.get_last_key(), write_block(&mut self.blob, &self.buffer)?);
        self.index_bytes += (self.buffer.len() + CHECKSUM_BYTES) as u64;
        self.index.clear();
        Ok(())
    }

    /// Completes and syncs the table, which must not be empty.
    pub fn finish(mut self) -> Result<(Table, StagedBlob), StoreError> {
        self.write_data_block()?;
        if self.index.get_entry_count() > 0 {
            self.write_index_block()?;
        }
        let (filter_offset, filter) = (self.blob.get_length(), build_filter(&self.key_hashes));
        for page in filter.chunks(PAGE_BYTES) {
            write_block(&mut self.blob, page)?;
        }
        self.root.encode_into(&mut self.buffer);
        let root = write_block(&mut self.blob, &self.buffer)?;
        let blob = self.blob.finish()?;
        let table = Table {
            digest: blob.digest,
            first_key: self.first_key,
            last_key: Bytes::copy_from_slice(self.root.get_last_key()),
            earliest_garbage_time: self.earliest_garbage_time,
            metadata_bytes: self.index_bytes + blob.length - filter_offset,
            index_block_count: self.root.get_entry_count() as u32,
            filter_offset,
            filter_bucket_count: (filter.len() / BUCKET_BYTES) as u32,
            root,
        };
        Ok((table, blob))
    }
}

fn write_block(blob: &mut BlobWriter, contents: &[u8]) -> Result<BlockLocation, StoreError> {
    let offset = blob.get_length();
    blob.append(contents)?;
    blob.append(&compute_checksum(contents, offset))?;
    Ok(BlockLocation { offset, length: (contents.len() + CHECKSUM_BYTES) as u32 })
}
