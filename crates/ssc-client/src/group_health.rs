//! What the callers and the I/O threads of a client know about each group.
//!
//! A failed group cannot report that a service has left it, so requests to it also check their route. A check costs
//! several requests. An overload must therefore not count as a failure, and the checks of a failure are bounded.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ssc_types::MAX_GROUP_COUNT;
use tokio::sync::Semaphore;

const MAX_ROUTE_CHECK_COUNT: usize = 16;

/// By group index.
pub(crate) type HealthTable = Arc<[GroupHealth]>;

pub(crate) struct GroupHealth {
    /// Whether the last request has ended without an answer, and not because of an overload.
    pub(crate) has_failed: AtomicBool,
    /// Whether the group has certified an outcome since a caller last dropped one of its requests.
    pub(crate) has_answered: AtomicBool,
    /// Bounds the checks that run beside prepared requests.
    pub(crate) route_checks: Semaphore,
}

impl GroupHealth {
    pub(crate) fn create_table() -> HealthTable {
        let create_entry = |_| Self {
            has_failed: false.into(),
            has_answered: false.into(),
            route_checks: Semaphore::new(MAX_ROUTE_CHECK_COUNT),
        };
        (0..MAX_GROUP_COUNT).map(create_entry).collect()
    }

    /// Records the end of a request. It writes only changes, because all callers read these flags.
    pub(crate) fn record_result(&self, is_certified: bool, has_failed: bool) {
        if self.has_failed.load(Relaxed) != has_failed {
            self.has_failed.store(has_failed, Relaxed);
        }
        if is_certified && !self.has_answered.load(Relaxed) {
            self.has_answered.store(true, Relaxed);
        }
    }
}
