//! Reads blocks through bounded caches of blocks and of open files.
//!
//! Every lookup probes the newer levels, so their filter pages and index blocks are pinned once read, and are found
//! by index instead of through the cache. Pinned blocks take at most half of the cache's capacity.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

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
const CACHE_ENTRY_OVERHEAD_BYTES: u64 = 128;

/// Further reads of a prefetch are not started, which bounds the memory that one loads.
const MAX_PREFETCHED_BYTES: u64 = 32 << 20;

/// The first half of a table's digest.
type TableKey = (u64, u64);

fn get_table_key(digest: &Digest) -> TableKey {
    let (words, _) = digest.0.as_chunks();
    (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
}

/// The contents of a block or filter page, followed by the verified checksum.
type BlockData = Arc<[u8]>;

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<(TableKey, u64), BlockData> for BlockWeighter {
    fn weight(&self, _: &(TableKey, u64), block: &BlockData) -> u64 {
        block.len() as u64 + CACHE_ENTRY_OVERHEAD_BYTES
    }
}

/// The root block, the index blocks and the filter pages of one table, in that order.
type PinnedBlocks = Box<[OnceCell<BlockData>]>;

/// The reads that are started and not waited for.
#[derive(Default)]
struct Prefetch {
    blocks: BTreeMap<(Digest, u64), BlockLocation>,
    size_bytes: u64,
}

pub(crate) struct TableReader {
    directory: Directory,
    cache_bytes: u64,
    pinned_tables: HashMap<TableKey, PinnedBlocks, FixedState>,
    pinned_bytes: u64,
    /// By table and offset.
    blocks: RefCell<Cache<(TableKey, u64), BlockData, BlockWeighter, FixedState>>,
    files: RefCell<Cache<Digest, NamedFile, UnitWeighter, FixedState>>,
    read_count: Cell<u64>,
    /// The reads that the operating system could not serve from memory. Each block halves it.
    recent_disk_read_count: Cell<u64>,
    prefetch: RefCell<Option<Prefetch>>,
    prefetched_count: u64,
}

impl TableReader {
    pub fn new(directory: Directory, cache_bytes: u64, max_open_files: usize) -> Self {
        let (hasher, block_count) = (FixedState::default(), (cache_bytes / 4096) as usize);
        let blocks = Cache::with(block_count, cache_bytes, BlockWeighter, hasher.clone(), DefaultLifecycle::default());
        let files =
            Cache::with(max_open_files, max_open_files as u64, UnitWeighter, hasher, DefaultLifecycle::default());
        Self {
            directory,
            cache_bytes,
            pinned_tables: HashMap::default(),
            pinned_bytes: 0,
            blocks: RefCell::new(blocks),
            files: RefCell::new(files),
            read_count: Cell::new(0),
            recent_disk_read_count: Cell::new(0),
            prefetch: RefCell::new(None),
            prefetched_count: 0,
        }
    }

    /// Pins the filters and indexes of as many of `tables` as fit, in order, and unpins all others. Evicts the
    /// blocks of all tables that are not in `tables`, which would otherwise fill the cache whatever the state's size.
    pub fn pin_tables<'a>(&mut self, tables: impl Iterator<Item = &'a Arc<Table>>) {
        let tables = Vec::from_iter(tables);
        let live_keys: HashSet<TableKey, FixedState> =
            tables.iter().map(|table| get_table_key(&table.digest)).collect();
        self.blocks.get_mut().retain(|(key, _), _| live_keys.contains(key));
        let mut previous = std::mem::take(&mut self.pinned_tables);
        self.pinned_bytes = 0;
        for table in tables {
            if self.pinned_bytes + table.metadata_bytes > self.cache_bytes / 2 {
                break;
            }
            let page_count = (table.filter_bucket_count as usize * BUCKET_BYTES).div_ceil(PAGE_BYTES);
            let create_slots = || vec![OnceCell::new(); 1 + table.index_block_count as usize + page_count].into();
            let key = get_table_key(&table.digest);
            self.pinned_tables.insert(key, previous.remove(&key).unwrap_or_else(create_slots));
            self.pinned_bytes += table.metadata_bytes;
        }
        self.blocks.get_mut().set_capacity(self.cache_bytes - self.pinned_bytes);
    }

    /// Closes all files, so that replaced ones are opened again.
    pub fn close_files(&mut self) {
        self.files.get_mut().clear();
    }

    /// Closes the files for which `is_live` returns false.
    pub fn retain_files(&mut self, is_live: impl Fn(&Digest) -> bool) {
        self.files.get_mut().retain(|digest, _| is_live(digest));
    }

    /// Returns the size of the cached blocks and of those that may be pinned.
    pub fn get_cached_bytes(&self) -> u64 {
        self.blocks.borrow().weight() + self.pinned_bytes
    }

    /// Returns the number of blocks that were read from files.
    pub fn get_read_count(&self) -> u64 {
        self.read_count.get()
    }

    pub fn get_prefetched_count(&self) -> u64 {
        self.prefetched_count
    }

    pub fn get_recent_disk_read_count(&self) -> u64 {
        self.recent_disk_read_count.get()
    }

    pub fn halve_recent_disk_read_count(&mut self) {
        *self.recent_disk_read_count.get_mut() /= 2;
    }

    pub fn begin_prefetch(&mut self) {
        *self.prefetch.get_mut() = Some(Prefetch::default());
    }

    /// Waits for the started reads, and caches their blocks. The next read of a block reports its error.
    pub fn finish_prefetch(&mut self) {
        let blocks = self.prefetch.take().unwrap_or_default().blocks;
        let disk_read_count = self.recent_disk_read_count.get() + blocks.len() as u64;
        self.prefetched_count += blocks.len() as u64;
        for ((digest, _), location) in blocks {
            let _ = self.read_cached(&digest, location);
        }
        self.recent_disk_read_count.set(disk_read_count);
    }

    pub fn open_table<'a>(&'a self, table: &'a Table) -> OpenTable<'a> {
        OpenTable {
            reader: self,
            table,
            pinned_blocks: self.pinned_tables.get(&get_table_key(&table.digest)).map_or(&[], |blocks| blocks),
        }
    }

    fn read_cached(&self, digest: &Digest, location: BlockLocation) -> Result<BlockData, StoreError> {
        let key = (get_table_key(digest), location.offset);
        let mut blocks = self.blocks.borrow_mut();
        if let Some(data) = blocks.get(&key) {
            return Ok(data.clone());
        }
        self.read_uncached(*digest, location).inspect(|data| blocks.insert(key, data.clone()))
    }

    fn read_uncached(&self, digest: Digest, location: BlockLocation) -> Result<BlockData, StoreError> {
        let mut data: BlockData = std::iter::repeat_n(0, location.length as usize).collect();
        let buffer = Arc::get_mut(&mut data).expect("a new block is not shared");
        let mut files = self.files.borrow_mut();
        let is_complete = match files.get(&digest) {
            Some(file) => self.read_block(file, digest, location, buffer)?,
            None => {
                let (file, _) = open_blob(&self.directory, digest)?;
                files.insert(digest, file.clone());
                self.read_block(&file, digest, location, buffer)?
            }
        };
        self.read_count.update(|count| count + 1);
        match data.split_last_chunk() {
            Some((contents, checksum)) if is_complete && compute_checksum(contents, location.offset) == *checksum => {
                Ok(data)
            }
            _ => Err(StoreError::CorruptFile(digest)),
        }
    }

    /// Like [`NamedFile::read_into`], but during a prefetch it only starts a read from the disk.
    fn read_block(
        &self,
        file: &NamedFile,
        digest: Digest,
        location: BlockLocation,
        buffer: &mut [u8],
    ) -> Result<bool, StoreError> {
        match (file.try_read_into(location.offset, buffer), &mut *self.prefetch.borrow_mut()) {
            (Some(true), _) => return Ok(true),
            (Some(false), Some(prefetch)) => {
                if prefetch.size_bytes < MAX_PREFETCHED_BYTES
                    && prefetch.blocks.insert((digest, location.offset), location).is_none()
                {
                    prefetch.size_bytes += u64::from(location.length);
                    file.prefetch_range(location.offset, location.length.into());
                }
                return Err(StoreError::ReadInProgress);
            }
            (Some(false), None) => self.recent_disk_read_count.update(|count| count + 1),
            (None, _) => {}
        }
        file.read_into(location.offset, buffer)
    }
}

/// Reads the blocks of one table.
#[derive(Clone, Copy)]
pub(crate) struct OpenTable<'a> {
    reader: &'a TableReader,
    table: &'a Table,
    /// Empty if the table is not pinned.
    pinned_blocks: &'a [OnceCell<BlockData>],
}

impl OpenTable<'_> {
    /// Returns the value of `key` at block time `time`, or `None` if the table has no entry for it.
    /// `key` must lie in the range of the table.
    pub fn find_value(self, key: &[u8], time: Timestamp) -> Result<Option<Option<Bytes>>, StoreError> {
        let root = self.read_root_block()?;
        let index = self.read_index_block(&root, root.find_lower_bound(key))?;
        Ok(self.read_data_block(&index, index.find_lower_bound(key))?.find_value(key, time))
    }

    /// Returns false if the table has no entry for the key with `hash`.
    #[inline]
    pub fn probe_filter(self, hash: u64) -> Result<bool, StoreError> {
        let bucket_count = self.table.filter_bucket_count as usize;
        let bucket_offset = compute_bucket_offset(hash, bucket_count);
        let page_index = bucket_offset / PAGE_BYTES;
        let locate_page = || BlockLocation {
            offset: self.table.filter_offset + (page_index * (PAGE_BYTES + CHECKSUM_BYTES)) as u64,
            length: (PAGE_BYTES.min(bucket_count * BUCKET_BYTES - page_index * PAGE_BYTES) + CHECKSUM_BYTES) as u32,
        };
        let slot_index = 1 + self.table.index_block_count as usize + page_index;
        self.read_metadata(slot_index, locate_page, |page| probe_bucket(&page[bucket_offset % PAGE_BYTES..], hash))
    }

    pub(super) fn read_root_block(self) -> Result<Block, StoreError> {
        self.read_metadata(0, || self.table.root, |data| Block::new(data.clone()))
    }

    pub(super) fn read_index_block(self, root: &Block, index: usize) -> Result<Block, StoreError> {
        self.read_metadata(1 + index, || root.get_child(index), |data| Block::new(data.clone()))
    }

    pub(super) fn read_data_block(self, parent: &Block, index: usize) -> Result<Block, StoreError> {
        self.reader.read_cached(&self.table.digest, parent.get_child(index)).map(Block::new)
    }

    #[inline]
    fn read_metadata<T>(
        self,
        slot_index: usize,
        locate: impl FnOnce() -> BlockLocation,
        decode: impl FnOnce(&BlockData) -> T,
    ) -> Result<T, StoreError> {
        let Some(slot) = self.pinned_blocks.get(slot_index) else {
            return Ok(decode(&self.reader.read_cached(&self.table.digest, locate())?));
        };
        if let Some(data) = slot.get() {
            return Ok(decode(data));
        }
        let data = self.reader.read_uncached(self.table.digest, locate())?;
        Ok(decode(slot.get_or_init(|| data)))
    }
}
