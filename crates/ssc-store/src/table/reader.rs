//! Reads blocks through bounded caches of blocks and of open files.
//!
//! Filter pages and index blocks are pinned under a budget of their own, and are found by index instead of through the
//! cache. So a lookup reads one block from the disk, however small the cache is. No lock is held during a read.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{UnitWeighter, Weighter};
use smallvec::SmallVec;
use ssc_types::{Digest, Timestamp, prefetch_value};

use super::block::Block;
use super::filter::{BUCKET_BYTES, PAGE_BYTES, compute_bucket_offset, hash_key, probe_bucket};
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
type PinnedBlocks = Box<[OnceLock<BlockData>]>;

/// All blocks of a table that can be pinned.
pub(crate) struct TableMetadata(TableKey, PinnedBlocks);

impl TableMetadata {
    pub fn read(directory: &Directory, table: &Arc<Table>) -> Result<Self, StoreError> {
        let (reader, blocks) = (TableReader::new(directory.clone(), 0, 1), create_slots(table));
        let open_table = OpenTable { reader: &reader, table, pinned_blocks: &blocks };
        (0..count_filter_pages(table)).try_for_each(|index| open_table.read_filter_page(index, |_| ()))?;
        let root = open_table.read_root_block()?;
        (0..root.get_entry_count()).try_for_each(|index| open_table.read_index_block(&root, index).map(drop))?;
        Ok(Self(get_table_key(&table.digest), blocks))
    }
}

fn count_filter_pages(table: &Table) -> usize {
    (table.filter_bucket_count as usize * BUCKET_BYTES).div_ceil(PAGE_BYTES)
}

fn create_slots(table: &Table) -> PinnedBlocks {
    vec![OnceLock::new(); 1 + table.index_block_count as usize + count_filter_pages(table)].into()
}

/// The reads that are started and not waited for.
#[derive(Default)]
struct Prefetch {
    blocks: BTreeMap<(Digest, u64), BlockLocation>,
    size_bytes: u64,
}

pub(crate) struct TableReader {
    directory: Directory,
    pinned_tables: HashMap<TableKey, PinnedBlocks, FixedState>,
    /// The pinned tables that [`Self::take_unloaded_tables`] has not returned yet.
    unloaded_tables: Vec<Arc<Table>>,
    pinned_bytes: u64,
    /// By table and offset.
    blocks: Mutex<Cache<(TableKey, u64), BlockData, BlockWeighter, FixedState>>,
    files: Mutex<Cache<Digest, NamedFile, UnitWeighter, FixedState>>,
    read_count: AtomicU64,
    /// The reads that the operating system could not serve from memory. Each block halves it.
    recent_disk_read_count: AtomicU64,
    prefetch: Option<Mutex<Prefetch>>,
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
            unloaded_tables: Vec::new(),
            pinned_tables: HashMap::default(),
            pinned_bytes: 0,
            blocks: Mutex::new(blocks),
            files: Mutex::new(files),
            read_count: AtomicU64::new(0),
            recent_disk_read_count: AtomicU64::new(0),
            prefetch: None,
            prefetched_count: 0,
        }
    }

    /// Pins the filters and indexes of as many of `tables` as fit into `max_pinned_bytes`, in order, and unpins all
    /// others. Evicts the blocks of all tables that are not in `tables`, which would otherwise fill the cache.
    pub fn pin_tables<'a>(&mut self, tables: impl Iterator<Item = &'a Arc<Table>>, max_pinned_bytes: u64) {
        let tables = Vec::from_iter(tables);
        let live_keys: HashSet<TableKey, FixedState> =
            tables.iter().map(|table| get_table_key(&table.digest)).collect();
        self.blocks.get_mut().retain(|(key, _), _| live_keys.contains(key));
        let mut previous = std::mem::take(&mut self.pinned_tables);
        self.pinned_bytes = 0;
        for table in tables {
            if self.pinned_bytes + table.metadata_bytes > max_pinned_bytes {
                break;
            }
            let key = get_table_key(&table.digest);
            self.pinned_tables.entry(key).or_insert_with(|| {
                previous.remove(&key).unwrap_or_else(|| {
                    self.unloaded_tables.push(table.clone());
                    create_slots(table)
                })
            });
            self.pinned_bytes += table.metadata_bytes;
        }
        self.unloaded_tables.retain(|table| self.pinned_tables.contains_key(&get_table_key(&table.digest)));
    }

    /// Returns up to `count` pinned tables, each once, for [`TableMetadata::read`].
    pub fn take_unloaded_tables(&mut self, count: usize) -> Vec<Arc<Table>> {
        self.unloaded_tables.drain(..count.min(self.unloaded_tables.len())).collect()
    }

    /// Stores the blocks of a table, if it is still pinned.
    pub fn install_metadata(&mut self, TableMetadata(key, blocks): TableMetadata) {
        self.pinned_tables.entry(key).and_modify(|pinned| *pinned = blocks);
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
        self.blocks.lock().weight() + self.pinned_bytes
    }

    /// Returns the number of blocks that were read from files.
    pub fn get_read_count(&self) -> u64 {
        self.read_count.load(Ordering::Relaxed)
    }

    pub fn get_prefetched_count(&self) -> u64 {
        self.prefetched_count
    }

    pub fn get_recent_disk_read_count(&self) -> u64 {
        self.recent_disk_read_count.load(Ordering::Relaxed)
    }

    pub fn halve_recent_disk_read_count(&mut self) {
        *self.recent_disk_read_count.get_mut() /= 2;
    }

    pub fn begin_prefetch(&mut self) {
        self.prefetch = Some(Mutex::default());
    }

    /// Waits for the started reads, and caches their blocks. The next read of a block reports its error.
    pub fn finish_prefetch(&mut self) {
        let blocks = self.prefetch.take().unwrap_or_default().into_inner().blocks;
        let disk_read_count = self.recent_disk_read_count.load(Ordering::Relaxed) + blocks.len() as u64;
        self.prefetched_count += blocks.len() as u64;
        for ((digest, _), location) in blocks {
            let _ = self.read_cached(&digest, location);
        }
        *self.recent_disk_read_count.get_mut() = disk_read_count;
    }

    /// Returns the value of `key` at block time `time` in the first of `tables` that has an entry for it, or `None` if
    /// none has. `key` must lie in the range of each table.
    #[inline]
    pub fn find_value<'a>(
        &self,
        tables: impl Iterator<Item = &'a Table>,
        key: &[u8],
        time: Timestamp,
    ) -> Result<Option<Option<Bytes>>, StoreError> {
        let key_hash = hash_key(key);
        // The misses of the CPU cache in all filters overlap.
        let tables = tables.map(|table| self.open_table(table)).inspect(|table| table.prefetch_filter(key_hash));
        for table in SmallVec::<[OpenTable; 16]>::from_iter(tables) {
            if table.probe_filter(key_hash)?
                && let Some(value) = table.find_value(key, time)?
            {
                return Ok(Some(value));
            }
        }
        Ok(None)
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
        if let Some(data) = self.blocks.lock().get(&key) {
            return Ok(data.clone());
        }
        self.read_uncached(*digest, location).inspect(|data| self.blocks.lock().insert(key, data.clone()))
    }

    fn read_uncached(&self, digest: Digest, location: BlockLocation) -> Result<BlockData, StoreError> {
        let mut data: BlockData = std::iter::repeat_n(0, location.length as usize).collect();
        let buffer = Arc::get_mut(&mut data).expect("a new block is not shared");
        let open_file = self.files.lock().get(&digest).cloned();
        let file = match open_file {
            Some(file) => file,
            None => {
                let (file, _) = open_blob(&self.directory, digest)?;
                self.files.lock().insert(digest, file.clone());
                file
            }
        };
        let is_complete = self.read_block(&file, digest, location, buffer)?;
        self.read_count.fetch_add(1, Ordering::Relaxed);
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
        match (file.try_read_into(location.offset, buffer), &self.prefetch) {
            (Some(true), _) => return Ok(true),
            (Some(false), Some(prefetch)) => {
                let mut prefetch = prefetch.lock();
                if prefetch.size_bytes < MAX_PREFETCHED_BYTES
                    && prefetch.blocks.insert((digest, location.offset), location).is_none()
                {
                    prefetch.size_bytes += u64::from(location.length);
                    file.prefetch_range(location.offset, location.length.into());
                }
                return Err(StoreError::ReadInProgress);
            }
            (Some(false), None) => _ = self.recent_disk_read_count.fetch_add(1, Ordering::Relaxed),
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
    pinned_blocks: &'a [OnceLock<BlockData>],
}

impl OpenTable<'_> {
    /// Returns the value of `key` at block time `time`, or `None` if the table has no entry for it.
    /// `key` must lie in the range of the table.
    fn find_value(self, key: &[u8], time: Timestamp) -> Result<Option<Option<Bytes>>, StoreError> {
        let root = self.read_root_block()?;
        let index = self.read_index_block(&root, root.find_lower_bound(key))?;
        Ok(self.read_data_block(&index, index.find_lower_bound(key))?.find_value(key, time))
    }

    /// Returns the key of the entry at `offset` of the file, and its expiry unless it is a tombstone. The filter counts
    /// towards all entries.
    pub fn read_entry_at(self, offset: u64) -> Result<(Vec<u8>, Option<Timestamp>), StoreError> {
        let offset = offset * self.table.filter_offset / self.table.get_length();
        let root = self.read_root_block()?;
        let index = self.read_index_block(&root, root.find_child_at(offset))?;
        let child_index = index.find_child_at(offset);
        let data = self.read_data_block(&index, child_index)?;
        let entry_index = data.find_entry_at(offset.saturating_sub(index.get_child(child_index).offset) as usize);
        let entry = data.get_entry(entry_index);
        Ok(([data.get_prefix(), data.get_suffix(entry_index)].concat(), entry.value.map(|_| entry.expiry)))
    }

    #[inline]
    fn prefetch_filter(self, hash: u64) {
        let offset = compute_bucket_offset(hash, self.table.filter_bucket_count as usize);
        let slot = self.pinned_blocks.get(1 + self.table.index_block_count as usize + offset / PAGE_BYTES);
        if let Some(page) = slot.and_then(OnceLock::get) {
            prefetch_value(&page[offset % PAGE_BYTES..][..BUCKET_BYTES]);
        }
    }

    /// Returns false if the table has no entry for the key with `hash`.
    #[inline]
    fn probe_filter(self, hash: u64) -> Result<bool, StoreError> {
        let offset = compute_bucket_offset(hash, self.table.filter_bucket_count as usize);
        self.read_filter_page(offset / PAGE_BYTES, |page| probe_bucket(&page[offset % PAGE_BYTES..], hash))
    }

    #[inline]
    fn read_filter_page<T>(self, page_index: usize, decode: impl FnOnce(&BlockData) -> T) -> Result<T, StoreError> {
        let filter_bytes = self.table.filter_bucket_count as usize * BUCKET_BYTES;
        let locate_page = || BlockLocation {
            offset: self.table.filter_offset + (page_index * (PAGE_BYTES + CHECKSUM_BYTES)) as u64,
            length: (PAGE_BYTES.min(filter_bytes - page_index * PAGE_BYTES) + CHECKSUM_BYTES) as u32,
        };
        self.read_metadata(1 + self.table.index_block_count as usize + page_index, locate_page, decode)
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
