//! The bounds on the records that requests leave: outcomes, and the marks of signed reads.
//!
//! At `max_outcome_bytes` a request is answered as overloaded, which needs no record. Large replies have a smaller bound,
//! of which one service can use half, so they cannot cause that.

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{MAX_PAYLOAD_BYTES, ServiceName, StateError, StateWrite, Timestamp, codec};

use crate::context::BlockContext;
use crate::expiring_usage::ExpiringUsage;
use crate::keys::{Table, read_record};
use crate::requests::MAX_INLINE_OUTCOME_BYTES;

/// What a record counts beside its outcome.
const RECORD_OVERHEAD_BYTES: u64 = 64;
/// The storage limits and the disks leave each service room for this many bytes of large replies.
const MIN_SERVICE_SHARE_BYTES: u64 = 4 * MAX_PAYLOAD_BYTES as u64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct OutcomeUsage {
    all: ExpiringUsage,
    large: ExpiringUsage,
    #[serde(skip)]
    has_changed: bool,
}

impl OutcomeUsage {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        Ok(read_record(tree, &Table::OutcomeUsage.build_key(&[]))?.unwrap_or_default())
    }

    pub fn get_bytes(&self) -> u64 {
        self.all.get_total()
    }

    pub fn remove_expired(&mut self, time: Timestamp) {
        self.all.remove_expired(time);
        self.large.remove_expired(time);
    }

    pub fn finish_block(&mut self, tree: &mut StateTree) {
        if std::mem::take(&mut self.has_changed) {
            tree.put_record(&Table::OutcomeUsage.build_key(&[]), self, false);
        }
    }
}

impl BlockContext<'_> {
    /// Returns whether another request may leave a record. `has_headroom` raises the bound by an eighth.
    pub fn has_outcome_capacity(&self, has_headroom: bool) -> bool {
        let max_bytes = self.limits.max_outcome_bytes.min(self.find_outcome_allowance_bytes().unwrap_or(u64::MAX));
        self.state.outcomes.get_bytes() < max_bytes + if has_headroom { max_bytes / 8 } else { 0 }
    }

    fn get_max_outcome_lifetime_ms(&self) -> u64 {
        self.limits.max_request_lifetime_ms + self.limits.outcome_retention_ms
    }

    /// Counts a record with an outcome of `outcome_bytes` until `retention_end`.
    pub fn count_outcome(&mut self, outcome_bytes: u64, retention_end: Timestamp) {
        let (lifetime_ms, usage) = (self.get_max_outcome_lifetime_ms(), &mut self.state.outcomes);
        usage.all.add_amount(RECORD_OVERHEAD_BYTES + outcome_bytes, retention_end, lifetime_ms);
        if outcome_bytes > MAX_INLINE_OUTCOME_BYTES {
            usage.large.add_amount(outcome_bytes, retention_end, lifetime_ms);
        }
        usage.has_changed = true;
    }

    fn compute_max_large_bytes(&self) -> u64 {
        let storage_bytes = (self.limits.group_storage_bytes / 2).min(self.get_disk_capacity_bytes() / 4);
        storage_bytes.max(2 * MIN_SERVICE_SHARE_BYTES).min(self.limits.max_outcome_bytes / 2)
    }

    /// Returns whether a retry may keep its own copy of an outcome of `outcome_bytes`. Copies use at most half the bound.
    pub fn has_retry_capacity(&self, outcome_bytes: u64) -> bool {
        outcome_bytes <= MAX_INLINE_OUTCOME_BYTES
            || self.state.outcomes.large.get_total() + outcome_bytes <= self.compute_max_large_bytes() / 2
    }

    /// Counts a large reply of `service` until `retention_end`, or returns the bound that it exceeds. With `has_committed`,
    /// the bounds are twice as high.
    pub fn reserve_large_reply(
        &mut self,
        service: &ServiceName,
        reply_bytes: u64,
        retention_end: Timestamp,
        has_committed: bool,
    ) -> Result<Result<(), String>, StateError> {
        let key = Table::OutcomeUsage.build_name_key(service);
        let mut usage: ExpiringUsage = read_record(self.tree, &key)?.unwrap_or_default();
        usage.remove_expired(self.state.clock.served_time);
        let (service_bytes, group_bytes) = (usage.get_total(), self.state.outcomes.large.get_total());
        let factor = 1 + u64::from(has_committed);
        let unused_bytes = (factor * self.compute_max_large_bytes()).saturating_sub(group_bytes + reply_bytes);
        let share_bytes = unused_bytes.min(factor * self.limits.service_storage_bytes.max(MIN_SERVICE_SHARE_BYTES));
        if service_bytes + reply_bytes > share_bytes {
            return Ok(Err(format!(
                "a reply of {reply_bytes} bytes exceeds the service's share of the retained outcomes: it uses \
                 {service_bytes} of {share_bytes} bytes, which max_outcome_bytes, the storage limits and the disks allow"
            )));
        }
        usage.add_amount(reply_bytes, retention_end, self.get_max_outcome_lifetime_ms());
        self.tree.put_expiring(&key, codec::encode(&usage), usage.get_end_time().unwrap_or(retention_end));
        Ok(Ok(()))
    }
}
