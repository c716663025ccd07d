//! A cache of the key ranges in which tables have no entry, so that a short scan seeks only in the runs that it needs.
//!
//! A filter answers only for single keys, so a scan otherwise reads one block of every run. Tables are immutable, so a gap
//! never becomes wrong, and the cache changes no result. Scans whose bounds have the same common prefix share an entry.

use std::sync::Arc;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use smallvec::SmallVec;

use super::reader::{TableKey, get_table_key};
use super::{InlineKey, Table, compare_keys, hash_key};

/// The typical size of an entry of the cache.
const EXPECTED_ENTRY_BYTES: u64 = 512;

/// A table, and the key of its first entry from the start of the gap on.
type TableGap = (TableKey, InlineKey);

/// The gaps that all begin at `start`.
struct Gaps {
    start: InlineKey,
    tables: Box<[TableGap]>,
}

#[derive(Clone)]
struct GapWeighter;

impl Weighter<u64, Arc<Gaps>> for GapWeighter {
    fn weight(&self, _: &u64, gaps: &Arc<Gaps>) -> u64 {
        let table_bytes: usize = gaps.tables.iter().map(|(_, end)| size_of::<TableGap>() + end.len()).sum();
        (2 * size_of::<Gaps>() + gaps.start.len() + table_bytes) as u64
    }
}

/// By the hash of the common prefix.
pub(crate) struct GapCache(Mutex<Cache<u64, Arc<Gaps>, GapWeighter, FixedState>>);

impl GapCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let (entry_count, hasher) = ((capacity_bytes / EXPECTED_ENTRY_BYTES) as usize, FixedState::default());
        Self(Mutex::new(Cache::with(entry_count, capacity_bytes, GapWeighter, hasher, DefaultLifecycle::default())))
    }

    /// Returns what is known about the keys with `start <= key < end`.
    pub fn look_up_range<'a>(&'a self, start: &'a [u8], end: &'a [u8]) -> RangeGaps<'a> {
        let prefix_hash = hash_key(&start[..start.iter().zip(end).take_while(|(left, right)| left == right).count()]);
        let cached = self.0.lock().get(&prefix_hash).filter(|gaps| compare_keys(&gaps.start, start).is_le()).cloned();
        RangeGaps { cache: self, prefix_hash, start, end, cached, used_indices: SmallVec::new(), found: Vec::new() }
    }
}

/// The tables without an entry in the range of one scan.
pub(crate) struct RangeGaps<'a> {
    cache: &'a GapCache,
    prefix_hash: u64,
    start: &'a [u8],
    end: &'a [u8],
    cached: Option<Arc<Gaps>>,
    /// The gaps of `cached` that have excluded a table. The others are dropped, because their tables may have been merged.
    used_indices: SmallVec<[usize; 16]>,
    found: Vec<TableGap>,
}

impl RangeGaps<'_> {
    /// Returns whether `table` is known to have no entry in the range.
    pub fn exclude_table(&mut self, table: &Table) -> bool {
        let table_key = get_table_key(&table.digest);
        let covers_range = |(key, end): &TableGap| *key == table_key && compare_keys(self.end, end).is_le();
        let index = self.cached.as_ref().and_then(|gaps| gaps.tables.iter().position(covers_range));
        self.used_indices.extend(index);
        index.is_some()
    }

    /// Records that the first entry of `table` from the start of the range on has `next_key`, which is not in the range.
    pub fn add_gap(&mut self, table: &Table, next_key: &[u8]) {
        self.found.push((get_table_key(&table.digest), InlineKey::new(next_key)));
    }

    /// Stores the new gaps.
    pub fn update_cache(mut self) {
        if !self.found.is_empty() {
            let cached = self.cached.iter();
            self.found
                .extend(cached.flat_map(|gaps| self.used_indices.iter().map(|index| gaps.tables[*index].clone())));
            let gaps = Arc::new(Gaps { start: InlineKey::new(self.start), tables: self.found.into() });
            self.cache.0.lock().insert(self.prefix_hash, gaps);
        }
    }
}
