//! Reads blocks through bounded caches of blocks and of open files.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{UnitWeighter, Weighter};
use ssc_types::{Digest, Timestamp};

use super::block::Block;
use super::filter::{BUCKET_BYTES, PAGE_BYTES, compute_bucket_offset, probe_bucket};
use super::writer::{CHECKSUM_BYTES, compute_checksum};
use super::{BlockLocation, Table};
use crate::StoreError;
use crate::blob::open_blob;
use crate::file_system::{Directory, NamedFile};

/// The memory that a cached block takes beyond its contents.
const CACHE_ENTRY_OVERHEAD_BYTES: u64 = 192;

/// The first half of the table's digest, and the offset of the block.
type BlockKey = (u64, u64, u64);

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockKey, Bytes> for BlockWeighter {
    fn weight(&self, _: &BlockKey, block: &Bytes) -> u64 {
        block.len() as u64 + CACHE_ENTRY_OVERHEAD_BYTES
    }
}

pub(crate) struct TableReader {
    directory: Directory,
    blocks: RefCell<Cache<BlockKey, Bytes, BlockWeighter, FixedState>>,
    files: RefCell<Cache<Digest, NamedFile, UnitWeighter, FixedState>>,
    read_count: Cell<u64>,
}

impl TableReader {
    pub fn new(directory: Directory, cache_bytes: u64, max_open_files: usize) -> Self {
        let (hasher, block_count) = (FixedState::default(), (cache_bytes / 4096) as usize);
        let blocks = Cache::with(block_count, cache_bytes, BlockWeighter, hasher.clone(), DefaultLifecycle::default());
        let files =
            Cache::with(max_open_files, max_open_files as u64, UnitWeighter, hasher, DefaultLifecycle::default());
        Self { directory, blocks: RefCell::new(blocks), files: RefCell::new(files), read_count: Cell::new(0) }
    }

    /// Closes all files, so that replaced ones are opened again and the space of deleted ones is freed.
    pub fn close_files(&self) {
        self.files.borrow_mut().clear();
    }

    /// Closes the files for which `is_live` returns false.
    pub fn retain_files(&self, is_live: impl Fn(&Digest) -> bool) {
        self.files.borrow_mut().retain(|digest, _| is_live(digest));
    }

    pub fn get_cached_bytes(&self) -> u64 {
        self.blocks.borrow().weight()
    }

    /// Returns the number of blocks that were read from files.
    pub fn get_read_count(&self) -> u64 {
        self.read_count.get()
    }

    /// Returns the value of `key` at block time `time`, or `None` if `table` has no entry for it.
    /// `key` must lie in the range of `table`.
    pub fn find_value(
        &self,
        table: &Table,
        key: &[u8],
        key_hash: u64,
        time: Timestamp,
    ) -> Result<Option<Option<Bytes>>, StoreError> {
        if !self.probe_filter(table, key_hash)? {
            return Ok(None);
        }
        let root = self.read_block(table, table.root)?;
        let index = self.read_block(table, root.get_child(root.find_lower_bound(key)))?;
        Ok(self.read_block(table, index.get_child(index.find_lower_bound(key)))?.find_value(key, time))
    }

    fn probe_filter(&self, table: &Table, hash: u64) -> Result<bool, StoreError> {
        let bucket_count = table.filter_bucket_count as usize;
        let bucket_offset = compute_bucket_offset(hash, bucket_count);
        let page_index = bucket_offset / PAGE_BYTES;
        let location = BlockLocation {
            offset: table.filter_offset + (page_index * (PAGE_BYTES + CHECKSUM_BYTES)) as u64,
            length: (PAGE_BYTES.min(bucket_count * BUCKET_BYTES - page_index * PAGE_BYTES) + CHECKSUM_BYTES) as u32,
        };
        self.read_cached(table, location, |page| probe_bucket(&page[bucket_offset % PAGE_BYTES..], hash))
    }

    pub(super) fn read_block(&self, table: &Table, location: BlockLocation) -> Result<Block, StoreError> {
        self.read_cached(table, location, |data| Block::new(data.clone()))
    }

    fn read_cached<T>(
        &self,
        table: &Table,
        location: BlockLocation,
        decode: impl FnOnce(&Bytes) -> T,
    ) -> Result<T, StoreError> {
        let (words, _) = table.digest.0.as_chunks();
        let key = (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]), location.offset);
        let mut blocks = self.blocks.borrow_mut();
        if let Some(data) = blocks.get(&key) {
            return Ok(decode(data));
        }
        let data = self.read_uncached(table.digest, location)?;
        let decoded = decode(&data);
        blocks.insert(key, data);
        Ok(decoded)
    }

    fn read_uncached(&self, digest: Digest, location: BlockLocation) -> Result<Bytes, StoreError> {
        self.read_count.set(self.read_count.get() + 1);
        let mut files = self.files.borrow_mut();
        let data = match files.get(&digest) {
            Some(file) => file.read_range(location.offset, location.length as usize)?,
            None => {
                let (file, _) = open_blob(&self.directory, digest)?;
                files.insert(digest, file.clone());
                file.read_range(location.offset, location.length as usize)?
            }
        };
        let mut data = data.ok_or(StoreError::CorruptFile(digest))?;
        match data.split_last_chunk() {
            Some((contents, checksum)) if compute_checksum(contents, location.offset) == *checksum => {
                data.truncate(contents.len());
                Ok(data.into())
            }
            _ => Err(StoreError::CorruptFile(digest)),
        }
    }
}
