//! The state that a guest reads and writes, of which each service owns its part: cached rows and pending writes.
//!
//! One service is *active* at a time. The writes of its consecutive transactions stay in a log, and the last value of
//! each key reaches the row cache and the state tree in one *flush*. Flushes depend on the block alone.

use foldhash::HashMap;
use ssc_runtime::StorageValue;
use ssc_types::{StateError, StateRead, StateWrite, prefetch_value};

use crate::keys::{Key, build_storage_key, build_storage_prefix};
use crate::query_cache::QueryCache;
use crate::row_cache::{CacheBudget, RowCache, RowReader};
use crate::services::Service;
use crate::storage::{StorageEffects, StorageView};
use crate::write_log::WriteLog;

/// The query cache gets this fraction of the capacity, and the row caches the rest.
const QUERY_CACHE_DIVISOR: u64 = 4;
/// No transaction begins after more committed writes than this, because its scans pass deletions without a charge.
const MAX_COMMITTED_WRITE_COUNT: usize = 256;
/// The misses of this many services overlap.
pub const PREFETCHED_SERVICE_COUNT: usize = 16;

/// The part of one service.
#[derive(Debug, Default)]
struct ServiceState {
    rows: RowCache,
}

/// The parts of all services.
pub struct ServiceStates {
    /// By service ID, which is never reused. Only the active service may have an empty entry.
    states: HashMap<u64, ServiceState>,
    budget: CacheBudget,
    active_id: Option<u64>,
    log: WriteLog,
    committed_count: usize,
    /// It is current only after a flush.
    pub queries: QueryCache,
}

impl ServiceStates {
    pub fn new(cache_bytes: u64) -> Self {
        Self {
            states: HashMap::default(),
            budget: CacheBudget::new(cache_bytes - cache_bytes / QUERY_CACHE_DIVISOR),
            active_id: None,
            log: WriteLog::default(),
            committed_count: 0,
            queries: QueryCache::new(cache_bytes / QUERY_CACHE_DIVISOR),
        }
    }

    /// Takes over the cached rows of `previous`, except those of the services `stale_ids`. Both are between blocks.
    pub fn inherit_rows(&mut self, mut previous: Self, stale_ids: impl IntoIterator<Item = u64>) {
        let stale_rows = stale_ids.into_iter().filter_map(|id| Some((id, previous.states.remove(&id)?.rows)));
        previous.budget.release_caches(&stale_rows.collect());
        (self.states, self.budget) = (previous.states, previous.budget);
    }

    /// Makes the service `id` the active one.
    pub fn activate_service(&mut self, state: &mut impl StateWrite, id: u64) -> Result<(), StateError> {
        if self.active_id != Some(id) || self.committed_count > MAX_COMMITTED_WRITE_COUNT {
            self.flush_writes(state)?;
            self.active_id = Some(id);
        }
        Ok(())
    }

    /// Returns the storage of the active `service`, and discards the writes that have not committed.
    pub fn begin_transaction<'a, State: StateRead>(
        &'a mut self,
        state: &'a State,
        service: &Service,
    ) -> Result<StorageView<'a, State>, StateError> {
        assert_eq!(self.active_id, Some(service.id), "only the active service runs");
        self.log.truncate_writes(self.committed_count);
        self.evict_pages();
        let rows = &mut self.states.entry(service.id).or_default().rows;
        Ok(StorageView::new(RowReader::new(state, service, rows, &mut self.budget), &mut self.log))
    }

    /// Calls `run_probe` with a storage of `service` that loads no page and discards all writes. No service is active.
    pub fn probe_storage<State: StateRead, T>(
        &mut self,
        state: &State,
        service: &Service,
        run_probe: impl FnOnce(StorageView<State>) -> T,
    ) -> T {
        assert_eq!(self.active_id, None, "probes precede the tasks");
        let (mut empty_rows, mut empty_budget) = Default::default();
        let rows = self.states.get_mut(&service.id).map_or(&mut empty_rows, |state| &mut state.rows);
        let result =
            run_probe(StorageView::new(RowReader::new(state, service, rows, &mut empty_budget), &mut self.log));
        self.log.clear_writes();
        result
    }

    /// Returns the keys that the last transaction wrote, as they are in the state tree and in increasing order.
    pub fn list_written_keys(&self, effects: &StorageEffects) -> Vec<Key> {
        let id = self.active_id.expect("a transaction has run");
        let mut keys =
            Vec::from_iter(self.log.iter_keys(effects.write_range.clone()).map(|key| build_storage_key(id, key)));
        keys.sort_unstable();
        keys
    }

    /// Commits the writes of the last transaction.
    pub fn commit_writes(&mut self, effects: &StorageEffects) {
        assert_eq!(effects.write_range.start, self.committed_count, "transactions commit in the order of the log");
        self.committed_count = effects.write_range.end;
    }

    /// Moves the committed writes to the state tree, and leaves no service active.
    pub fn flush_writes(&mut self, state: &mut impl StateWrite) -> Result<(), StateError> {
        let Some(id) = self.active_id.take() else { return Ok(()) };
        self.log.truncate_writes(std::mem::take(&mut self.committed_count));
        let (rows, log) = (&mut self.states.entry(id).or_default().rows, &mut self.log);
        if log.get_write_count() > 0 {
            self.queries.invalidate_service(id);
            apply_to_rows(log, id, rows, &mut self.budget);
            apply_to_tree(log, id, state);
        }
        log.clear_writes();
        if rows.is_empty() {
            self.states.remove(&id);
        }
        self.evict_pages();
        Ok(())
    }

    /// Loads the rows of services into the CPU cache, so that their misses overlap.
    pub fn prefetch_services(&self, service_ids: &[u64]) {
        for ids in service_ids.chunks(PREFETCHED_SERVICE_COUNT) {
            let mut states = [None; PREFETCHED_SERVICE_COUNT];
            for (state, id) in states.iter_mut().zip(ids) {
                *state = self.states.get(id).inspect(|state| prefetch_value(*state));
            }
            states.into_iter().flatten().for_each(|state| state.rows.prefetch_pages());
        }
    }

    #[inline]
    fn evict_pages(&mut self) {
        while let Some(id) = self.budget.find_eviction_candidate() {
            let state = self.states.get_mut(&id).expect("a queued page is cached");
            state.rows.evict_page(&mut self.budget);
            if state.rows.is_empty() {
                self.states.remove(&id);
            }
        }
    }
}

fn apply_to_rows(log: &WriteLog, service_id: u64, rows: &mut RowCache, budget: &mut CacheBudget) {
    for index in log.iter_newest_indices() {
        let key = (log.get_key(index), log.get_stored_entry(index).hint);
        rows.set_value(budget, service_id, key, log.get_value(index).as_deref());
    }
}

fn apply_to_tree(log: &WriteLog, service_id: u64, state: &mut impl StateWrite) {
    let mut tree_key = build_storage_prefix(service_id);
    let prefix_length = tree_key.len();
    for index in log.iter_newest_indices() {
        tree_key.truncate(prefix_length);
        tree_key.extend_from_slice(log.get_key(index));
        match (log.get_value(index), log.get_stored_entry(index).exists) {
            (Some(StorageValue::Borrowed(value)), exists) => state.put_slice(&tree_key, value, !exists),
            (Some(StorageValue::Shared(value)), true) => state.put(&tree_key, value),
            (Some(StorageValue::Shared(value)), false) => state.put_new(&tree_key, value),
            (None, true) => state.delete(&tree_key),
            (None, false) => {}
        }
    }
}
