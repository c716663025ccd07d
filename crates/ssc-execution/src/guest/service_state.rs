//! The state that a guest reads and writes, of which each service owns its part: cached rows and pending writes.
//!
//! One service is *active* at a time. The writes of its consecutive transactions stay in a log, and the last value of
//! each key reaches the row cache and the state tree in one *flush*. Flushes depend on the block alone.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use ssc_runtime::StorageValue;
use ssc_store::{StateTree, WriteSet};
use ssc_types::{Bytes, StateError, StateRead, prefetch_value};

use crate::guest::query_cache::QueryCache;
use crate::guest::speculation::Speculation;
use crate::guest::storage::{StorageEffects, StorageView};
use crate::scheduler::task::LaneId;
use crate::state::keys::{Key, build_storage_key, build_storage_prefix};
use crate::state::row_cache::{CacheBudget, RowCache, RowReader, is_large_value};
use crate::state::services::Service;
use crate::state::write_log::WriteLog;

/// The query cache gets this fraction of the capacity, and the row caches the rest.
const QUERY_CACHE_DIVISOR: u64 = 4;
/// No transaction begins after more committed writes than this, because its scans pass deletions without a charge.
pub const MAX_COMMITTED_WRITE_COUNT: usize = 256;
/// The misses of this many services overlap.
pub const PREFETCHED_SERVICE_COUNT: usize = 16;

/// All that the consecutive transactions of one service read and write. One thread owns it at a time.
#[derive(Default)]
pub struct ServiceState {
    /// `None` while the value is only a set of spare buffers.
    pub service_id: Option<u64>,
    pub rows: RowCache,
    pub log: WriteLog,
    committed_count: usize,
    /// The transactions that a worker has run and the block has not adopted yet. Their writes end the log.
    pub speculations: VecDeque<Speculation>,
    /// Whether the first of them is that of the running task.
    has_task_speculation: bool,
    /// The log as writes to the state tree, while `is_log_in_rows`.
    write_set: WriteSet,
    /// Whether the row cache has all writes of the log. Otherwise it has none that may still be discarded.
    is_log_in_rows: bool,
}

impl ServiceState {
    /// Does the part of a flush that needs no other service, assuming that the whole log commits.
    pub fn prepare_flush(&mut self, service_id: u64, budget: &mut CacheBudget) {
        let (mut tree_key, writes) = (build_storage_prefix(service_id), &mut self.write_set);
        let prefix_length = tree_key.len();
        writes.clear();
        for index in self.log.iter_newest_indices() {
            let (key, value, stored) =
                (self.log.get_key(index), self.log.get_value(index), self.log.get_stored_entry(index));
            self.rows.set_value(budget, service_id, (key, stored.hint), value.as_deref());
            tree_key.truncate(prefix_length);
            tree_key.extend_from_slice(key);
            match (value, stored.exists) {
                (Some(StorageValue::Borrowed(value)), exists) => writes.put_slice(&tree_key, value, !exists),
                (Some(StorageValue::Shared(value)), true) => writes.put(&tree_key, value),
                (Some(StorageValue::Shared(value)), false) => writes.put_new(&tree_key, value),
                (None, true) => writes.delete(&tree_key),
                (None, false) => {}
            }
        }
        self.is_log_in_rows = true;
    }

    /// Loads what a worker has produced into the CPU cache.
    pub fn prefetch_results(&self) {
        prefetch_value(self.speculations.as_slices().0);
        self.log.prefetch_writes();
    }

    #[inline]
    fn discard_uncommitted(
        &mut self,
        state: &impl StateRead,
        id: u64,
        budget: &mut CacheBudget,
    ) -> Result<(), StateError> {
        self.speculations.clear();
        self.has_task_speculation = false;
        if self.committed_count == self.log.get_write_count() {
            return Ok(());
        }
        if std::mem::take(&mut self.is_log_in_rows) {
            self.rows.restore_values(
                state,
                budget,
                id,
                self.log.iter_keys(self.committed_count..self.log.get_write_count()),
            )?;
        }
        self.log.truncate_writes(self.committed_count);
        Ok(())
    }
}

/// The row caches of the services that no thread runs.
pub struct RowCaches {
    /// By service ID, which is never reused. The entry of a taken cache is empty.
    caches: HashMap<u64, RowCache>,
    taken_count: usize,
    pub budget: CacheBudget,
}

impl RowCaches {
    /// Takes the cache of a service, which must not be taken again before [`Self::return_rows`].
    pub fn take_rows(&mut self, service_id: u64) -> RowCache {
        self.taken_count += 1;
        self.caches.get_mut(&service_id).map(std::mem::take).unwrap_or_default()
    }

    /// Returns a taken cache. The last one causes the evictions that are due.
    pub fn return_rows(&mut self, service_id: u64, rows: RowCache) {
        if !rows.is_empty() {
            let previous = self.caches.insert(service_id, rows);
            assert!(previous.is_none_or(|rows| rows.is_empty()), "the rows of service {service_id} were taken twice");
        }
        self.taken_count -= 1;
        while self.taken_count == 0
            && let Some(id) = self.budget.find_eviction_candidate()
        {
            let rows = self.caches.get_mut(&id).expect("a queued page is cached");
            rows.evict_page(&mut self.budget);
            if rows.is_empty() {
                self.caches.remove(&id);
            }
        }
    }
}

/// The parts of all services.
pub struct ServiceStates {
    pub rows: RowCaches,
    active: ServiceState,
    /// It is current only after a flush.
    pub queries: QueryCache,
    /// Whether another thread applies the writes of a flush, so that this one must not wait for the memtable.
    pub has_write_applier: bool,
}

impl ServiceStates {
    pub fn new(cache_bytes: u64) -> Self {
        let budget = CacheBudget::new(cache_bytes - cache_bytes / QUERY_CACHE_DIVISOR);
        Self {
            rows: RowCaches { caches: HashMap::default(), taken_count: 0, budget },
            active: ServiceState::default(),
            has_write_applier: false,
            queries: QueryCache::new(cache_bytes / QUERY_CACHE_DIVISOR),
        }
    }

    /// Takes over the cached rows of `previous`, except those of the services `stale_ids`. Both are between blocks.
    pub fn inherit_rows(&mut self, mut previous: Self, stale_ids: impl IntoIterator<Item = u64>) {
        let stale_rows = stale_ids.into_iter().filter_map(|id| Some((id, previous.rows.caches.remove(&id)?)));
        previous.rows.budget.release_caches(&stale_rows.collect());
        assert_eq!(previous.rows.taken_count, 0, "a block has ended with taken rows");
        self.rows = previous.rows;
    }

    /// Makes the service `id` the active one.
    pub fn activate_service(&mut self, state: &mut StateTree, id: u64) -> Result<(), StateError> {
        if self.active.service_id != Some(id) || self.active.committed_count > MAX_COMMITTED_WRITE_COUNT {
            self.flush_writes(state)?;
            (self.active.service_id, self.active.rows) = (Some(id), self.rows.take_rows(id));
        }
        Ok(())
    }

    /// Makes `state` the active one, and leaves spare buffers in its place.
    pub fn activate_state(&mut self, state: &mut ServiceState) {
        assert_eq!(self.active.service_id, None, "a flush ends each turn");
        std::mem::swap(&mut self.active, state);
    }

    /// Advances to the next task of the turn, and returns whether a worker has run it. Each lane is a FIFO, so the
    /// sequence of lanes identifies the tasks.
    #[inline]
    pub fn begin_task(&mut self, lane_id: LaneId) -> bool {
        let ServiceState { speculations, has_task_speculation, .. } = &mut self.active;
        if *has_task_speculation {
            speculations.pop_front();
        }
        *has_task_speculation = speculations.front().is_some_and(|next| next.lane_id == lane_id);
        if *has_task_speculation {
            speculations.iter().take(2).for_each(Speculation::prefetch_parts);
        } else {
            speculations.clear();
        }
        *has_task_speculation
    }

    /// Returns the speculation of the running task, if it has read the storage as it is now.
    pub fn get_speculation(&self) -> Option<&Speculation> {
        let ServiceState { speculations, has_task_speculation, committed_count, .. } = &self.active;
        speculations.front().filter(|next| *has_task_speculation && next.get_first_write_index() == *committed_count)
    }

    /// Removes the speculation of the running task, and returns it if it has read the storage as it is now.
    #[inline]
    pub fn take_speculation(&mut self) -> Option<Speculation> {
        std::mem::take(&mut self.active.has_task_speculation).then_some(())?;
        self.active.speculations.pop_front().filter(|next| next.get_first_write_index() == self.active.committed_count)
    }

    /// Returns the storage of the active `service`, and discards the transactions that have not committed.
    #[inline]
    pub fn begin_transaction<'a, State: StateRead>(
        &'a mut self,
        state: &'a State,
        service: &Service,
    ) -> Result<StorageView<'a, State>, StateError> {
        assert_eq!(self.active.service_id, Some(service.id), "only the active service runs");
        let (active, budget) = (&mut self.active, &mut self.rows.budget);
        let was_log_in_rows = active.is_log_in_rows;
        active.discard_uncommitted(state, service.id, budget)?;
        if was_log_in_rows {
            // A page refers to the state tree for a large value, which reaches the tree only with the flush.
            let log = &active.log;
            let is_large = |index: &usize| log.get_value(*index).is_some_and(|value| is_large_value(&value));
            let keys = (0..log.get_write_count()).filter(is_large).map(|index| log.get_key(index));
            active.rows.restore_values(state, budget, service.id, keys)?;
            active.is_log_in_rows = false;
        }
        Ok(StorageView::new(RowReader::new(state, service, &mut active.rows, budget), &mut active.log))
    }

    /// Returns the keys that the last transaction wrote, as they are in the state tree and in increasing order.
    pub fn list_written_keys(&self, effects: &StorageEffects) -> Vec<Key> {
        let id = self.active.service_id.expect("a transaction has run");
        let mut keys = Vec::from_iter(self.iter_written_keys(effects).map(|key| build_storage_key(id, key)));
        keys.sort_unstable();
        keys
    }

    /// Iterates over the keys that the last transaction wrote, as the service uses them.
    pub fn iter_written_keys(&self, effects: &StorageEffects) -> impl Iterator<Item = &[u8]> {
        self.active.log.iter_keys(effects.write_range.clone())
    }

    /// Returns the values that the last transaction leaves under the keys that it wrote.
    pub fn copy_written_values(&self, effects: &StorageEffects) -> BTreeMap<Vec<u8>, Bytes> {
        let (log, mut values) = (&self.active.log, BTreeMap::new());
        for index in effects.write_range.clone() {
            match log.get_value(index) {
                Some(value) => values.insert(log.get_key(index).into(), value.into_bytes()),
                None => values.remove(log.get_key(index)),
            };
        }
        values
    }

    /// Returns the log of the active service, with the writes of the transactions that workers have run ahead.
    pub fn get_write_log(&self) -> &WriteLog {
        &self.active.log
    }

    /// Returns a log with the committed writes of the active service that the state tree lacks.
    pub fn copy_committed_writes(&self) -> WriteLog {
        let (log, mut copy) = (&self.active.log, WriteLog::default());
        for index in 0..self.active.committed_count {
            let (key, value) = (log.get_key(index), log.get_value(index));
            copy.push_write(copy.find_key(key), key, value.as_deref(), log.get_stored_entry(index));
        }
        copy
    }

    /// Commits the writes of the last transaction.
    pub fn commit_writes(&mut self, effects: &StorageEffects) {
        assert_eq!(
            effects.write_range.start, self.active.committed_count,
            "transactions commit in the order of the log"
        );
        self.active.committed_count = effects.write_range.end;
    }

    /// Moves the committed writes to the state tree, and leaves no service active.
    pub fn flush_writes(&mut self, state: &mut StateTree) -> Result<(), StateError> {
        let Some(id) = self.active.service_id.take() else { return Ok(()) };
        let (active, budget) = (&mut self.active, &mut self.rows.budget);
        active.discard_uncommitted(state, id, budget)?;
        if std::mem::take(&mut active.committed_count) > 0 {
            if !active.is_log_in_rows {
                active.prepare_flush(id, budget);
            }
            if self.has_write_applier {
                state.submit_writes(&mut active.write_set);
            } else {
                state.apply_writes(&mut active.write_set);
            }
            self.queries.invalidate_service(id);
        }
        active.write_set.clear();
        active.log.clear_writes();
        active.is_log_in_rows = false;
        self.rows.return_rows(id, std::mem::take(&mut active.rows));
        Ok(())
    }

    /// Loads the rows of services into the CPU cache, so that their misses overlap.
    pub fn prefetch_services(&self, service_ids: &[u64]) {
        for ids in service_ids.chunks(PREFETCHED_SERVICE_COUNT) {
            let mut caches = [None; PREFETCHED_SERVICE_COUNT];
            for (rows, id) in caches.iter_mut().zip(ids) {
                *rows = self.rows.caches.get(id).inspect(|rows| rows.prefetch_page_headers());
            }
            caches.into_iter().flatten().for_each(RowCache::prefetch_pages);
        }
    }
}
