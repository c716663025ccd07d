//! The quota of anonymous updates, which any HTTP client can cause without a key.
//!
//! Each service has a token bucket that holds one second of `max_http_update_rate`. It is stored as the time at which it is full
//! again, and expires then, so a service without such updates has no record. A move or an import starts with a full bucket.
//! Anonymous updates also leave half of the retained outcomes, and half of their service's share of the request queues, to signed
//! requests. That share is relative to the unused part, so the backlog of another service does not keep them out.

use ssc_store::StateTree;
use ssc_types::{Limits, MethodCall, StateError, StateWrite, Timestamp, codec};

use super::usage::OutcomeUsage;
use crate::scheduler::Scheduler;
use crate::state::keys::{Table, read_record};

/// An update counts once more for each multiple of this in its argument.
const UNIT_BYTES: u64 = 16 << 10;
const SECOND_US: u64 = 1_000_000;

/// What an anonymous update competes for.
pub struct HttpQuota<'a> {
    pub limits: &'a Limits,
    pub scheduler: &'a Scheduler,
    pub outcomes: &'a OutcomeUsage,
}

impl HttpQuota<'_> {
    /// Counts `call` against the bucket of its service, or returns `false`. All names without a service share one bucket.
    pub fn admit_update(
        &self,
        tree: &mut StateTree,
        service_id: Option<u64>,
        call: &MethodCall,
    ) -> Result<bool, StateError> {
        let free_bytes = self.limits.max_queued_request_bytes.saturating_sub(self.scheduler.get_request_bytes());
        if !self.outcomes.is_below_half() || 3 * self.scheduler.get_service_request_bytes(&call.service) >= free_bytes {
            return Ok(false);
        }
        let (key, time_us) =
            (Table::HttpQuota.build_key(service_id.as_slice()), tree.get_time().0.saturating_mul(1000));
        let full_time_us = read_record::<u64>(tree, &key)?.unwrap_or(0).max(time_us);
        if full_time_us - time_us >= SECOND_US {
            return Ok(false);
        }
        let unit_count = 1 + call.argument.len() as u64 / UNIT_BYTES;
        let full_time_us =
            full_time_us.saturating_add((unit_count * SECOND_US).div_ceil(self.limits.max_http_update_rate));
        tree.put_expiring(&key, codec::encode(&full_time_us), Timestamp(full_time_us.div_ceil(1000)));
        Ok(true)
    }
}
