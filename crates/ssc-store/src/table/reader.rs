//! Reads blocks through bounded caches of blocks and of open files.
//!
//! Filters and indexes are pinned under a budget of their own, as a [`TableIndex`] per table.
//! So a lookup reads one block from the disk, however small the cache is. No lock is held during a read.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter, Weighter};
use smallvec::SmallVec;
use ssc_types::{Digest, Direction, Timestamp, prefetch_value};

use super::block::Block;
use super::cursor::BlockPosition;
use super::disk_wait::{observe_disk_wait, record_disk_wait};
use super::filter::{BUCKET_BYTES, PAGE_BYTES, compute_bucket_offset, hash_key, probe_bucket};
use super::index::{Bucket, TableIndex};
use super::writer::{CHECKSUM_BYTES, compute_checksum};
use super::{BlockLocation, MAX_SHARED_BLOCK_BYTES, Table};
use crate::StoreError;
use crate::blob::open_blob;
use crate::file_system::{Directory, NamedFile};

/// The memory that a cached block takes beyond its contents.
const CACHE_ENTRY_OVERHEAD_BYTES: u64 = 128;

/// The part of the cache for blocks that have been read once. It keeps what workers load until their transactions run again.
const MIN_NEW_BLOCK_BYTES: f64 = (4 << 20) as f64;

/// On a file system that does not tell whether a read needs the disk, one that takes this long has needed it.
const MIN_DISK_READ_DURATION: Duration = Duration::from_micros(50);

const PREFETCHED_HEADER_BYTES: usize = 192;

/// The first half of a table's digest.
pub(super) type TableKey = (u64, u64);

pub(super) fn get_table_key(digest: &Digest) -> TableKey {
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

/// What can be pinned of a table.
pub(crate) struct TableMetadata(TableKey, TableIndex);

impl TableMetadata {
    pub fn read(directory: &Directory, table: &Table) -> Result<Self, StoreError> {
        let reader = TableReader::new(directory.clone(), 0, 1);
        let (open_table, mut filter, mut blocks) = (reader.open_table(table), Vec::new(), Vec::new());
        filter.reserve_exact(table.filter_bucket_count as usize);
        for page_index in 0..(table.filter_bucket_count as usize * BUCKET_BYTES).div_ceil(PAGE_BYTES) {
            // The checksum is shorter than a bucket.
            filter.extend(open_table.read_filter_page(page_index)?.as_chunks().0.iter().copied().map(Bucket));
        }
        let root = open_table.read_root_block()?;
        for child_index in 0..root.get_entry_count() {
            let block = open_table.read_block(root.get_child(child_index))?;
            blocks.extend((0..block.get_entry_count()).map(|index| (block.build_key(index), block.get_child(index))));
        }
        Ok(Self(get_table_key(&table.digest), TableIndex::new(filter, &blocks)))
    }
}

pub(crate) struct TableReader {
    directory: Directory,
    /// An index is `None` until a job has loaded it.
    pinned_tables: HashMap<TableKey, Option<TableIndex>, FixedState>,
    /// The pinned tables that [`Self::take_unloaded_tables`] has not returned yet.
    unloaded_tables: Vec<Arc<Table>>,
    pinned_bytes: u64,
    /// By table and offset.
    blocks: Mutex<Cache<(TableKey, u64), BlockData, BlockWeighter, FixedState>>,
    files: Mutex<Cache<Digest, NamedFile, UnitWeighter, FixedState>>,
    read_count: AtomicU64,
    /// The total duration of the reads that the operating system could not serve from memory.
    disk_wait_ns: AtomicU64,
}

impl TableReader {
    pub fn new(directory: Directory, cache_bytes: u64, max_open_files: usize) -> Self {
        let (hasher, block_count) = (FixedState::default(), (cache_bytes / 4096) as usize);
        let new_block_share = (MIN_NEW_BLOCK_BYTES / cache_bytes as f64).clamp(0.03, 0.33);
        let mut options = OptionsBuilder::new();
        options
            .estimated_items_capacity(block_count)
            .weight_capacity(cache_bytes)
            .hot_allocation(1.0 - new_block_share);
        let options = options.build().expect("the options are valid");
        let blocks = Cache::with_options(options, BlockWeighter, hasher.clone(), DefaultLifecycle::default());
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
            disk_wait_ns: AtomicU64::new(0),
        }
    }

    /// Pins the filters and indexes of as many of `tables` as fit into `max_pinned_bytes`, in order, and unpins all
    /// others. Evicts the blocks and closes the files of all tables that are not in `tables`, which would otherwise fill
    /// the caches. The job that later deletes such a file, not this thread, then pays for freeing the space.
    pub fn pin_tables<'a>(&mut self, tables: impl Iterator<Item = &'a Arc<Table>>, max_pinned_bytes: u64) {
        let tables = Vec::from_iter(tables);
        let live_keys: HashSet<TableKey, FixedState> =
            tables.iter().map(|table| get_table_key(&table.digest)).collect();
        self.blocks.get_mut().retain(|(key, _), _| live_keys.contains(key));
        self.files.get_mut().retain(|digest, _| live_keys.contains(&get_table_key(digest)));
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
                    None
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

    /// Stores the index of a table, if it is still pinned.
    pub fn install_metadata(&mut self, TableMetadata(key, index): TableMetadata) {
        self.pinned_tables.entry(key).and_modify(|pinned| *pinned = Some(index));
        self.unloaded_tables.retain(|table| get_table_key(&table.digest) != key);
    }

    /// Closes all files, so that replaced ones are opened again.
    pub fn close_files(&mut self) {
        self.files.get_mut().clear();
    }

    /// Returns the size of the cached blocks and of those that may be pinned.
    pub fn get_cached_bytes(&self) -> u64 {
        self.blocks.lock().weight() + self.pinned_bytes
    }

    /// Returns the number of blocks that were read from files.
    pub fn get_read_count(&self) -> u64 {
        self.read_count.load(Ordering::Relaxed)
    }

    #[inline]
    pub fn get_disk_wait_ns(&self) -> u64 {
        self.disk_wait_ns.load(Ordering::Relaxed)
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

    /// Starts the read that [`Self::find_value`] probably needs.
    pub fn prefetch_value<'a>(&self, tables: impl Iterator<Item = &'a Table>, key: &[u8]) {
        let key_hash = hash_key(key);
        let mut tables = tables.map(|table| self.open_table(table)).map_while(|table| Some((table, table.index?)));
        if let Some((table, index)) = tables.find(|(_, index)| probe_bucket(&index.get_bucket(key_hash).0, key_hash)) {
            table.prefetch_blocks(index.find_block(key), 1, Direction::Forward);
        }
    }

    pub fn open_table<'a>(&'a self, table: &'a Table) -> OpenTable<'a> {
        OpenTable {
            reader: self,
            table,
            index: self.pinned_tables.get(&get_table_key(&table.digest)).and_then(Option::as_ref),
        }
    }

    fn read_cached(&self, digest: &Digest, location: BlockLocation) -> Result<BlockData, StoreError> {
        let key = (get_table_key(digest), location.offset);
        if let Some(data) = self.blocks.lock().get(&key) {
            // The reference count, the header and the first slots load together.
            prefetch_value(&data[..data.len().min(PREFETCHED_HEADER_BYTES)]);
            return Ok(data.clone());
        }
        self.read_uncached(*digest, location).inspect(|data| self.blocks.lock().insert(key, data.clone()))
    }

    fn open_file(&self, digest: Digest) -> Result<NamedFile, StoreError> {
        if let Some(file) = self.files.lock().get(&digest) {
            return Ok(file.clone());
        }
        let (file, _) = open_blob(&self.directory, digest)?;
        self.files.lock().insert(digest, file.clone());
        Ok(file)
    }

    fn read_uncached(&self, digest: Digest, location: BlockLocation) -> Result<BlockData, StoreError> {
        let mut data: BlockData = std::iter::repeat_n(0, location.length as usize).collect();
        let buffer = Arc::get_mut(&mut data).expect("a new block is not shared");
        let is_complete = self.read_block(&self.open_file(digest)?, location.offset, buffer)?;
        self.read_count.fetch_add(1, Ordering::Relaxed);
        match data.split_last_chunk() {
            Some((contents, checksum)) if is_complete && compute_checksum(contents, location.offset) == *checksum => {
                Ok(data)
            }
            _ => Err(StoreError::CorruptFile(digest)),
        }
    }

    /// Like [`NamedFile::read_into`], and reports a wait for the disk.
    fn read_block(&self, file: &NamedFile, offset: u64, buffer: &mut [u8]) -> Result<bool, StoreError> {
        let is_in_memory = file.try_read_into(offset, buffer);
        if is_in_memory == Some(true) {
            return Ok(true);
        }
        let (result, duration) = observe_disk_wait(|| file.measure_read_into(offset, buffer));
        if is_in_memory == Some(false) || duration >= MIN_DISK_READ_DURATION {
            record_disk_wait(duration);
            self.disk_wait_ns.fetch_add(duration.as_nanos() as u64, Ordering::Relaxed);
        }
        result
    }
}

/// Reads the blocks of one table.
#[derive(Clone, Copy)]
pub(crate) struct OpenTable<'a> {
    reader: &'a TableReader,
    table: &'a Table,
    /// `None` if the table is not pinned.
    pub(super) index: Option<&'a TableIndex>,
}

impl OpenTable<'_> {
    /// Returns the value of `key` at block time `time`, or `None` if the table has no entry for it.
    /// `key` must lie in the range of the table.
    fn find_value(self, key: &[u8], time: Timestamp) -> Result<Option<Option<Bytes>>, StoreError> {
        let position = BlockPosition::at_key(self, key)?;
        if position.find_large_entry_key().is_some_and(|other| other != key) {
            return Ok(None);
        }
        Ok(self.read_block(position.get_location())?.find_value(key, time))
    }

    /// Returns the key of the entry at `offset` of the file, and its expiry unless it is a tombstone. The filter counts
    /// towards all entries.
    pub fn read_entry_at(self, offset: u64) -> Result<(Vec<u8>, Option<Timestamp>), StoreError> {
        let offset = offset * self.table.filter_offset / self.table.get_length();
        let root = self.read_root_block()?;
        let index = self.read_block(root.get_child(root.find_child_at(offset)))?;
        let child_index = index.find_child_at(offset);
        let data = self.read_block(index.get_child(child_index))?;
        let entry_index = data.find_entry_at(offset.saturating_sub(index.get_child(child_index).offset) as usize);
        let entry = data.get_entry(entry_index);
        Ok((data.build_key(entry_index), entry.value.map(|_| entry.expiry)))
    }

    #[inline]
    fn prefetch_filter(self, hash: u64) {
        self.index.inspect(|index| prefetch_value(index.get_bucket(hash)));
    }

    /// Returns false if the table has no entry for the key with `hash`.
    #[inline]
    fn probe_filter(self, hash: u64) -> Result<bool, StoreError> {
        if let Some(index) = self.index {
            return Ok(probe_bucket(&index.get_bucket(hash).0, hash));
        }
        let offset = compute_bucket_offset(hash, self.table.filter_bucket_count as usize);
        Ok(probe_bucket(&self.read_filter_page(offset / PAGE_BYTES)?[offset % PAGE_BYTES..], hash))
    }

    fn read_filter_page(self, page_index: usize) -> Result<BlockData, StoreError> {
        let filter_bytes = self.table.filter_bucket_count as usize * BUCKET_BYTES;
        let location = BlockLocation {
            offset: self.table.filter_offset + (page_index * (PAGE_BYTES + CHECKSUM_BYTES)) as u64,
            length: (PAGE_BYTES.min(filter_bytes - page_index * PAGE_BYTES) + CHECKSUM_BYTES) as u32,
        };
        self.reader.read_cached(&self.table.digest, location)
    }

    /// Starts one read of up to `count` data blocks from `first_index` on, unless the first is cached. It stops at a large entry.
    pub(super) fn prefetch_blocks(self, first_index: usize, count: usize, direction: Direction) {
        let Some(index) = self.index else { return };
        let first_key = (get_table_key(&self.table.digest), index.get_location(first_index).offset);
        if self.reader.blocks.lock().contains_key(&first_key) {
            return;
        }
        let step = if direction == Direction::Forward { 1 } else { -1 };
        let ranges = (0..count as isize)
            .map_while(|distance| {
                first_index.checked_add_signed(distance * step).filter(|other| *other < index.get_block_count())
            })
            .map(|block_index| index.get_location(block_index))
            .take_while(|location| u64::from(location.length) <= MAX_SHARED_BLOCK_BYTES)
            .map(|location| location.offset..location.offset + u64::from(location.length));
        // The read that follows reports any error.
        if let Some(range) = ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
            && let Ok(file) = self.reader.open_file(self.table.digest)
        {
            file.prefetch_range(range);
        }
    }

    pub(super) fn read_root_block(self) -> Result<Block, StoreError> {
        self.read_block(self.table.root)
    }

    pub(super) fn read_block(self, location: BlockLocation) -> Result<Block, StoreError> {
        self.reader.read_cached(&self.table.digest, location).map(Block::new)
    }
}
