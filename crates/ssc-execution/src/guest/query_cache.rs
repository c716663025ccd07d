//! The replies of public queries, kept across blocks until their service writes its storage or changes its module.
//!
//! A query that reads only its argument, its name and its storage is a function of those. A hit returns the cost of the
//! run too, so the cache changes neither results nor the budget of a block.
//!
//! An entry answers only under limits that are at least those of its run. So the cache needs no model of when a run exceeds a limit.
//!
//! An insertion costs about as much as a short query. A result is therefore cached only once its query has run twice
//! without a write in between.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use ssc_types::{Bytes, CallOutcome, Digest, MethodCall, RequestOutcome};

use crate::guest::run_cost::RunCost;
use crate::state::outcomes::measure_outcome;
use crate::state::services::Service;

/// The memory that an entry takes beyond its argument and its reply.
const ENTRY_OVERHEAD_BYTES: u64 = 512;
/// Above this number of services, all entries become stale.
const MAX_SERVICE_COUNT: usize = 100_000;

/// The number of queries whose first run is remembered.
const RECENT_QUERY_COUNT: usize = 1 << 15;

/// The result of running a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryResult {
    pub outcome: CallOutcome,
    /// The digest of the request outcome.
    pub digest: Digest,
    pub cost: RunCost,
}

/// What a query and its hook may each use.
#[derive(Clone, Copy, Default)]
pub struct QueryLimits {
    /// Whether they are below those of `Limits`, so that a query that exceeds them is deferred or refused.
    pub is_reduced: bool,
    pub fuel: u64,
    pub read_count: u64,
}

impl QueryLimits {
    /// Returns whether a query that replies within `other` has the same result within these limits.
    fn contains_limits(self, other: Self) -> bool {
        let Self { is_reduced, fuel, read_count } = other;
        (is_reduced || !self.is_reduced) && fuel <= self.fuel && read_count <= self.read_count
    }
}

impl QueryResult {
    pub fn new(outcome: CallOutcome, cost: RunCost) -> Self {
        // The first clone of a reply would allocate its reference count.
        let outcome = RequestOutcome::Completed(outcome);
        let digest = outcome.compute_digest();
        let RequestOutcome::Completed(outcome) = outcome else { unreachable!("it is completed") };
        Self { outcome, digest, cost }
    }
}

struct CachedQuery {
    storage_version: u64,
    module_id: u64,
    /// The last step of an erasure may write nothing, and changes the cost of each read.
    is_erasing: bool,
    limits: QueryLimits,
    result: QueryResult,
}

/// The storage of one service between two of its writes.
struct StorageVersion {
    /// It is never reused, also not by another service.
    number: u64,
    /// The hash of its first query. Most versions have no other, and so never access [`QueryCache::recent_queries`].
    first_call_hash: u64,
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
    /// By service ID.
    storage_versions: HashMap<u64, StorageVersion>,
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
        let storage_version = self.storage_versions.get(&service.id)?.number;
        let cached = self.queries.get(call)?;
        let is_current = cached.storage_version == storage_version
            && cached.module_id == service.module_id
            && cached.is_erasing == service.is_erasing;
        (is_current && limits.contains_limits(cached.limits)).then(|| cached.result.clone())
    }

    /// Caches the `result` of a run with `limits`, unless this is its first run or it is a failure, which may depend on them.
    pub fn insert_result(&mut self, call: &MethodCall, service: &Service, limits: QueryLimits, result: &QueryResult) {
        if !matches!(result.outcome, CallOutcome::Replied(_)) {
            return;
        }
        if self.storage_versions.len() >= MAX_SERVICE_COUNT {
            self.storage_versions.clear();
        }
        let call_hash = self.hasher.hash_one(call);
        let Some(&StorageVersion { number: storage_version, first_call_hash }) = self.storage_versions.get(&service.id)
        else {
            self.last_version += 1;
            self.storage_versions
                .insert(service.id, StorageVersion { number: self.last_version, first_call_hash: call_hash });
            return;
        };
        let hash = self.hasher.hash_one((call_hash, storage_version));
        let tag = (hash >> 48) as u16;
        if call_hash != first_call_hash
            && std::mem::replace(&mut self.recent_queries[hash as usize % RECENT_QUERY_COUNT], tag) != tag
        {
            return;
        }
        // The argument may be a slice of a batch, which must not stay in memory.
        let call = MethodCall { argument: Bytes::copy_from_slice(&call.argument), ..call.clone() };
        let Service { module_id, is_erasing, .. } = *service;
        self.queries
            .insert(call, CachedQuery { storage_version, module_id, is_erasing, limits, result: result.clone() });
    }

    /// Makes the entries of a service stale, because it has written its storage.
    pub fn invalidate_service(&mut self, service_id: u64) {
        self.storage_versions.remove(&service_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_query_is_cached_at_its_second_run_without_a_write_in_between() {
        let (mut cache, service, limits) = (QueryCache::new(1 << 20), Service::default(), QueryLimits::default());
        let result = QueryResult::new(CallOutcome::Replied(Bytes::new()), RunCost::default());
        let run_query = |cache: &mut QueryCache, method: &str| {
            let call =
                MethodCall { service: "a/b".parse().unwrap(), method: method.parse().unwrap(), argument: Bytes::new() };
            cache.insert_result(&call, &service, limits, &result);
            cache.find_result(&call, &service, limits).is_some()
        };
        for _ in 0..2 {
            assert_eq!([(); 2].map(|()| run_query(&mut cache, "first")), [false, true]);
            assert!(cache.recent_queries.iter().all(|tag| *tag == 0), "the first query of a version needs no tag");
            cache.invalidate_service(service.id);
        }
        run_query(&mut cache, "first");
        // A tag can match by chance, so the first run of a later query may be cached too.
        run_query(&mut cache, "second");
        assert!(run_query(&mut cache, "second"));
    }
}
