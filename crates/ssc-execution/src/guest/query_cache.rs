//! The replies of public queries, kept across blocks until their service writes its storage or changes its module.
//!
//! A query that reads only its argument, its name and its storage is a function of those. A hit returns the fuel of the
//! run too, so the cache changes neither results nor the budget of a block.
//!
//! An insertion costs about as much as a short query. A result is therefore cached only once its query has run twice
//! without a write in between.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use ssc_types::{Bytes, CallOutcome, Digest, MethodCall, RequestOutcome};

use crate::state::outcomes::measure_outcome;
use crate::state::services::Service;

/// The memory that an entry takes beyond its argument and its reply.
const ENTRY_OVERHEAD_BYTES: u64 = 512;
/// Above this number of services, all entries become stale.
const MAX_SERVICE_COUNT: usize = 100_000;

/// The number of queries whose first run is remembered.
const RECENT_QUERY_COUNT: usize = 1 << 15;

/// The result of running a query.
#[derive(Clone, Debug)]
pub struct QueryResult {
    pub outcome: CallOutcome,
    /// The digest of the request outcome.
    pub digest: Digest,
    pub fuel: u64,
    pub read_count: u64,
}

/// What a query and its hook may each use.
#[derive(Clone, Copy, Default)]
pub struct QueryLimits {
    /// Whether a query that exceeds them is deferred.
    pub is_first_pass: bool,
    pub fuel: u64,
    pub read_count: u64,
}

impl QueryResult {
    pub fn new(outcome: CallOutcome, fuel: u64, read_count: u64) -> Self {
        // The first clone of a reply would allocate its reference count.
        let outcome = RequestOutcome::Completed(outcome);
        let digest = outcome.compute_digest();
        let RequestOutcome::Completed(outcome) = outcome else { unreachable!("it is completed") };
        Self { outcome, digest, fuel, read_count }
    }
}

struct CachedQuery {
    storage_version: u64,
    module_id: u64,
    result: QueryResult,
}

#[derive(Clone)]
struct QueryWeighter;

impl Weighter<MethodCall, CachedQuery> for QueryWeighter {
    fn weight(&self, call: &MethodCall, cached: &CachedQuery) -> u64 {
        call.argument.len() as u64 + measure_outcome(&cached.result.outcome) + ENTRY_OVERHEAD_BYTES
    }
}

pub struct QueryCache {
    queries: Cache<MethodCall, CachedQuery, QueryWeighter, RandomState>,
    /// By service ID. A version is never reused, also not by another service.
    storage_versions: HashMap<u64, u64>,
    last_version: u64,
    /// A direct-mapped set of the queries that have run, as hashes of the call and the storage version.
    recent_queries: Box<[u16]>,
    hasher: RandomState,
}

impl QueryCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let (count, lifecycle) = ((capacity_bytes / (4 * ENTRY_OVERHEAD_BYTES)) as usize, DefaultLifecycle::default());
        let queries = Cache::with(count, capacity_bytes, QueryWeighter, RandomState::default(), lifecycle);
        Self {
            queries,
            storage_versions: HashMap::default(),
            last_version: 0,
            recent_queries: vec![0; RECENT_QUERY_COUNT].into(),
            hasher: RandomState::default(),
        }
    }

    /// Returns the result that running `call` on `service` with `limits` would have.
    pub fn find_result(&self, call: &MethodCall, service: &Service, limits: QueryLimits) -> Option<QueryResult> {
        let storage_version = *self.storage_versions.get(&service.id)?;
        let cached = self.queries.get(call)?;
        let is_current = cached.storage_version == storage_version && cached.module_id == service.module_id;
        let is_within_limits = cached.result.fuel <= limits.fuel && cached.result.read_count <= limits.read_count;
        (is_current && is_within_limits).then(|| cached.result.clone())
    }

    /// Caches `result`, unless this is its first run or it is a failure, which may depend on the fuel limit.
    pub fn insert_result(&mut self, call: &MethodCall, service: &Service, result: &QueryResult) {
        if !matches!(result.outcome, CallOutcome::Replied(_)) {
            return;
        }
        if self.storage_versions.len() >= MAX_SERVICE_COUNT {
            self.storage_versions.clear();
        }
        self.last_version += 1;
        let storage_version = *self.storage_versions.entry(service.id).or_insert(self.last_version);
        let hash = self.hasher.hash_one((call, storage_version));
        let tag = (hash >> 48) as u16;
        if std::mem::replace(&mut self.recent_queries[hash as usize % RECENT_QUERY_COUNT], tag) != tag {
            return;
        }
        // The argument may be a slice of a batch, which must not stay in memory.
        let call = MethodCall { argument: Bytes::copy_from_slice(&call.argument), ..call.clone() };
        self.queries
            .insert(call, CachedQuery { storage_version, module_id: service.module_id, result: result.clone() });
    }

    /// Makes the entries of a service stale, because it has written its storage.
    pub fn invalidate_service(&mut self, service_id: u64) {
        self.storage_versions.remove(&service_id);
    }
}
