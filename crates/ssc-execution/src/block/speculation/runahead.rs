//! Overlaps the reads within each long query of a disk-bound replica. It changes no result.
//!
//! A query that has exceeded the reads of the first pass *runs ahead*: each further get finds no value, and only records its key.
//! All threads then load those keys, and the exact run finds their values in its write log. Keys that depend on such a value
//! remain unknown, so the exact run reads them one at a time.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use ssc_runtime::Entry;
use ssc_store::StateTree;
use ssc_types::{Bytes, StateRead};

use super::Worker;
use super::pool::WorkerPool;
use crate::calls::invocation::Slots;
use crate::guest::host::TransactionState;
use crate::guest::query_cache::QueryLimits;
use crate::requests::delegation::build_caller;
use crate::requests::reads::{Read, find_query_method};
use crate::resources::disk_meter::CONCURRENT_READ_COUNT;
use crate::state::keys::{Key, build_storage_key};
use crate::state::row_cache::{RowCache, RowHint};
use crate::state::services::Service;
use crate::state::write_log::{StoredEntry, WriteLog};

/// A thread starts the reads of up to this many keys together, which saves a thread switch for all but one.
const MAX_CHUNK_KEY_COUNT: usize = 8;
/// No further key is loaded once the values have this size.
const MAX_LOADED_BYTES: usize = 32 << 20;

/// The service of a query and its cached rows.
pub(super) type QueryTarget = (Service, Mutex<RowCache>);

/// What one query is expected to read.
#[derive(Default)]
pub(super) struct Runahead {
    service_id: u64,
    /// Each key, and its value if that exists and has been loaded.
    pub rows: Vec<(Key, Option<Bytes>)>,
    /// An estimate of what the block will be charged for the query.
    pub fuel: u64,
}

impl Runahead {
    /// Returns a log whose writes equal the stored values, so that a transaction after them has the same result.
    pub fn into_write_log(self) -> WriteLog {
        let mut log = WriteLog::default();
        for (key, value) in self.rows.iter().filter(|(_, value)| value.is_some()) {
            let stored = StoredEntry { exists: true, hint: RowHint::default() };
            log.push_write(log.find_key(key), key, value.as_deref(), stored);
        }
        log
    }
}

impl Worker<'_> {
    fn run_ahead(
        &mut self,
        service: &Service,
        rows: &mut RowCache,
        read: &Read,
        limits: QueryLimits,
    ) -> Option<Runahead> {
        let call = read.request.action.get_query().filter(|_| !service.is_erasing)?;
        let method = find_query_method(self.modules.find_module(service.module_id)?.1, call)?;
        let (caller, mut slots, mut keys) = (build_caller(read.request), Slots::default(), Vec::new());
        let mut transaction = TransactionState::new(&call.service, *service, &caller, &call.argument, &mut slots);
        transaction.set_query_limits(limits);
        transaction.skipped_keys = Some(&mut keys);
        let (entry, start_fuel) = ((service.module_id, Entry::Method(method), limits.fuel), self.fuel.own_fuel);
        self.run_guest(entry, (rows, &mut WriteLog::default()), &mut transaction);
        let fuel = self.fuel.own_fuel - start_fuel + keys.len() as u64 * self.read_fuel;
        Some(Runahead { service_id: service.id, rows: keys.into_iter().map(|key| (key, None)).collect(), fuel })
    }
}

/// Runs the first of `reads` ahead, until they are expected to use `max_fuel`, and returns their keys. `limits` has the
/// number of reads that the first pass has already loaded.
pub(super) fn run_queries_ahead(
    pool: &mut WorkerPool,
    workers: Vec<Worker>,
    reads: Vec<(&mut Read, &QueryTarget)>,
    limits: QueryLimits,
    max_fuel: u64,
) -> Vec<Runahead> {
    let (mut results, total_fuel) = (Vec::from_iter(reads.iter().map(|_| None)), AtomicU64::new(0));
    pool.run_blocking_jobs(
        workers,
        reads.into_iter().zip(&mut results),
        |worker, ((read, (service, rows)), result)| {
            if total_fuel.load(Ordering::Relaxed) <= max_fuel {
                let runahead = worker.borrow_rows(rows, |worker, rows| worker.run_ahead(service, rows, read, limits));
                total_fuel.fetch_add(result.insert(runahead.unwrap_or_default()).fuel, Ordering::Relaxed);
            }
        },
    );
    let mut total_fuel = 0;
    let take_result = |result: Option<Runahead>| {
        result.filter(|_| total_fuel <= max_fuel).inspect(|result| total_fuel += result.fuel)
    };
    results.into_iter().map_while(take_result).collect()
}

/// Reads the values of `runaheads`. The exact run reports a read error.
///
/// The read fuel assumes that all threads wait, but a few of them can saturate a core. So it returns by how many nanoseconds
/// their waits fall short of that.
pub(super) fn load_values(pool: &mut WorkerPool, tree: &StateTree, runaheads: &mut [Runahead]) -> u64 {
    let (start_time, start_wait_ns) = (Instant::now(), tree.get_disk_wait_ns());
    let key_count: usize = runaheads.iter().map(|runahead| runahead.rows.len()).sum();
    let chunk_key_count = (key_count / CONCURRENT_READ_COUNT).clamp(1, MAX_CHUNK_KEY_COUNT);
    let chunks = runaheads
        .iter_mut()
        .flat_map(|Runahead { service_id, rows, .. }| rows.chunks_mut(chunk_key_count).map(|rows| (*service_id, rows)));
    let loaded_bytes = AtomicUsize::new(0);
    let has_memory = || loaded_bytes.load(Ordering::Relaxed) < MAX_LOADED_BYTES;
    pool.run_blocking_jobs(vec![(); CONCURRENT_READ_COUNT], chunks, |(), (service_id, rows)| {
        if rows.len() > 1 && has_memory() {
            rows.iter().for_each(|(key, _)| tree.prefetch_value(&build_storage_key(service_id, key)));
        }
        // The last read has started last, so the others usually need no wait after it.
        for (key, value) in rows.iter_mut().rev().take_while(|_| has_memory()) {
            // A copy does not keep the block of the value in memory.
            *value = tree
                .get(&build_storage_key(service_id, key))
                .ok()
                .flatten()
                .map(|value| Bytes::copy_from_slice(&value));
            loaded_bytes.fetch_add(value.as_ref().map_or(0, Bytes::len), Ordering::Relaxed);
        }
    });
    let (duration_ns, wait_ns) = (start_time.elapsed().as_nanos() as u64, tree.get_disk_wait_ns() - start_wait_ns);
    // A simulation must not depend on the real time.
    let has_waited = wait_ns > 0 && pool.shuffle_seed.is_none();
    if has_waited { (duration_ns * key_count.min(CONCURRENT_READ_COUNT) as u64).saturating_sub(wait_ns) } else { 0 }
}
