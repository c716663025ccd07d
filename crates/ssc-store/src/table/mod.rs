//! Tables: immutable, sorted sets of entries, each stored as one blob.
//!
//! ```text
//! table = (data_block+ index_block)+ filter_page+ root_block
//! ```
//!
//! The root block maps the last key of each index block to its location, and an index block does the same for its
//! data blocks. Every block and filter page has its own checksum and is cached by itself, so no part of a table
//! has to stay in memory beyond its [`Table`] descriptor.

mod block;
mod cursor;
mod disk_wait;
mod filter;
mod gaps;
mod index;
mod key;
mod reader;
mod writer;

use std::sync::Arc;

use bytes::Bytes;
pub(crate) use cursor::RunCursor;
pub(crate) use disk_wait::expects_disk_waits;
#[cfg(test)]
pub(crate) use disk_wait::record_disk_wait;
pub use disk_wait::{DiskWaitObserver, count_disk_waits, get_thread_disk_wait, set_disk_wait_observer};
pub(crate) use filter::hash_key;
pub(crate) use gaps::GapCache;
pub(crate) use key::{InlineKey, KeyWindow, WINDOW_BYTES, compare_keys};
pub(crate) use reader::{TableMetadata, TableReader};
use serde::{Deserialize, Serialize};
use ssc_types::{Digest, Limits, Timestamp};
pub(crate) use writer::TableWriter;

const MIN_TABLE_BYTES: u64 = 1 << 10;
const MAX_BLOCK_BYTES: u64 = 4 << 10;
/// A longer data block has one entry. An entry adds at most 10 bytes to what it counts against [`Geometry::block_bytes`], and
/// all but 257 entries of a block count at least 3 bytes.
const MAX_SHARED_BLOCK_BYTES: u64 = 5 * MAX_BLOCK_BYTES;

/// The expiry of entries that do not expire.
pub(crate) const NO_EXPIRY: Timestamp = Timestamp(u64::MAX);

/// What is stored under a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry<'a> {
    /// `None` is a tombstone.
    pub value: Option<&'a [u8]>,
    pub expiry: Timestamp,
}

impl<'a> Entry<'a> {
    pub const TOMBSTONE: Self = Self { value: None, expiry: NO_EXPIRY };

    /// Returns the value, unless it has expired at block time `time`.
    pub fn get_live_value(self, time: Timestamp) -> Option<&'a [u8]> {
        self.value.filter(|_| time <= self.expiry)
    }
}

/// The range of a block in its table, checksum included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockLocation {
    offset: u64,
    length: u32,
}

/// The description of a table in a manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Table {
    pub digest: Digest,
    /// No entry below this key counts. A table has such entries only if it is the first of an input of a merge.
    pub first_key: Bytes,
    pub last_key: Bytes,
    /// The earliest expiry of an entry, or 0 if the table has a tombstone.
    pub earliest_garbage_time: Timestamp,
    /// The size of the root block, the index blocks and the filter pages.
    metadata_bytes: u64,
    index_block_count: u32,
    filter_offset: u64,
    filter_bucket_count: u32,
    root: BlockLocation,
}

impl Table {
    /// Returns the length of the blob's content.
    pub fn get_length(&self) -> u64 {
        self.root.offset + u64::from(self.root.length)
    }
}

/// Tables with disjoint key ranges, in increasing order.
pub(crate) type Run = Vec<Arc<Table>>;

pub(crate) fn compute_run_bytes(run: &[Arc<Table>]) -> u64 {
    run.iter().map(|table| table.get_length()).sum()
}

/// Returns the lowest key from `key` on for which an entry of `run` can count.
pub(crate) fn compute_lower_bound<'a>(run: &'a [Arc<Table>], key: &'a [u8]) -> &'a [u8] {
    run.first().map_or(key, |table| key.max(&table.first_key))
}

/// Returns the table of `run` whose key range contains `key`.
pub(crate) fn find_table<'a>(run: &'a [Arc<Table>], key: &[u8]) -> Option<&'a Table> {
    let table = run.get(run.partition_point(|table| compare_keys(&table.last_key, key).is_lt()))?;
    compare_keys(&table.first_key, key).is_le().then_some(table)
}

/// The sizes that determine the bytes of files. They follow from the limits, so all replicas agree on them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Geometry {
    pub block_bytes: usize,
    pub chunk_bytes: usize,
    pub table_bytes: u64,
}

impl Geometry {
    pub fn new(limits: &Limits) -> Self {
        Self {
            block_bytes: (limits.flush_bytes / 32).clamp(128, MAX_BLOCK_BYTES) as usize,
            chunk_bytes: (limits.flush_bytes / 8).clamp(1 << 10, 256 << 10) as usize,
            table_bytes: limits.flush_bytes.clamp(MIN_TABLE_BYTES, 256 << 20),
        }
    }

    pub fn scale_tables(self, scale: crate::SizeScale) -> Self {
        Self { table_bytes: scale.scale_bytes(self.table_bytes).max(MIN_TABLE_BYTES), ..self }
    }
}
