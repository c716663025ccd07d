//! The bounds on the records that requests leave: outcomes, and the marks of signed reads.
//!
//! At `max_outcome_bytes` a request is answered as overloaded, which needs no record. Large replies have a smaller bound,
//! of which one service can use half, so they cannot cause that.

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{Limits, MAX_PAYLOAD_BYTES, ServiceName, StateError, StateWrite, Timestamp, codec};

use super::MAX_INLINE_OUTCOME_BYTES;
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::expiring_usage::ExpiringUsage;
use crate::state::keys::{Table, read_record};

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
    #[serde(skip)]
    bounds: Bounds,
}

/// What the limits and the disks allow in the current block.
#[derive(Debug, Default)]
struct Bounds {
    max_bytes: u64,
    max_anonymous_bytes: u64,
    max_large_bytes: u64,
    max_service_bytes: u64,
    max_lifetime_ms: u64,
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

    /// If the reserve of the disks has run out, `allowance` has a size of the outcomes and by how much they may exceed it.
    pub fn set_bounds(&mut self, limits: &Limits, disk_capacity_bytes: u64, allowance: Option<(u64, u64)>) {
        let storage_bytes = (limits.group_storage_bytes / 2).min(disk_capacity_bytes / 4);
        let compute_max_bytes = |divisor: u64| {
            let disk_bytes = allowance.map_or(u64::MAX, |(lowest_bytes, bytes)| lowest_bytes + bytes.div_ceil(divisor));
            limits.max_outcome_bytes.div_ceil(divisor).min(disk_bytes)
        };
        self.bounds = Bounds {
            max_bytes: compute_max_bytes(1),
            max_anonymous_bytes: compute_max_bytes(2),
            max_large_bytes: storage_bytes.max(2 * MIN_SERVICE_SHARE_BYTES).min(limits.max_outcome_bytes / 2),
            max_service_bytes: limits.service_storage_bytes.max(MIN_SERVICE_SHARE_BYTES),
            max_lifetime_ms: limits.max_request_lifetime_ms + limits.outcome_retention_ms,
        };
    }

    /// Returns whether another request may leave a record. `has_headroom` raises the bound by an eighth.
    pub fn has_capacity(&self, has_headroom: bool) -> bool {
        self.get_bytes() < self.bounds.max_bytes + if has_headroom { self.bounds.max_bytes / 8 } else { 0 }
    }

    /// Returns whether an anonymous update may leave a record.
    pub fn is_below_half(&self) -> bool {
        self.get_bytes() < self.bounds.max_anonymous_bytes
    }

    /// Counts a record with an outcome of `outcome_bytes` until `retention_end`.
    pub fn count_outcome(&mut self, outcome_bytes: u64, retention_end: Timestamp) {
        self.all.add_amount(RECORD_OVERHEAD_BYTES + outcome_bytes, retention_end, self.bounds.max_lifetime_ms);
        if outcome_bytes > MAX_INLINE_OUTCOME_BYTES {
            self.large.add_amount(outcome_bytes, retention_end, self.bounds.max_lifetime_ms);
        }
        self.has_changed = true;
    }

    /// Returns whether a retry may keep its copy of an outcome of `outcome_bytes` without using the share of its service.
    pub fn has_retry_capacity(&self, outcome_bytes: u64) -> bool {
        outcome_bytes <= MAX_INLINE_OUTCOME_BYTES
            || self.large.get_total() + outcome_bytes <= self.bounds.max_large_bytes / 2
    }

    /// Counts a large reply of `service` until `retention_end`, or returns the bound that it exceeds. With `has_committed`,
    /// the bounds are twice as high.
    pub fn reserve_large_reply(
        &mut self,
        tree: &mut StateTree,
        service: &ServiceName,
        reply_bytes: u64,
        retention_end: Timestamp,
        has_committed: bool,
    ) -> Result<Result<(), String>, StateError> {
        let key = Table::OutcomeUsage.build_name_key(service);
        let mut usage: ExpiringUsage = read_record(tree, &key)?.unwrap_or_default();
        usage.remove_expired(tree.get_time());
        let (service_bytes, group_bytes) = (usage.get_total(), self.large.get_total());
        let factor = 1 + u64::from(has_committed);
        let unused_bytes = (factor * self.bounds.max_large_bytes).saturating_sub(group_bytes + reply_bytes);
        let share_bytes = unused_bytes.min(factor * self.bounds.max_service_bytes);
        if service_bytes + reply_bytes > share_bytes {
            return Ok(Err(format!(
                "a reply of {reply_bytes} bytes exceeds the service's share of the retained outcomes: it uses \
                 {service_bytes} of {share_bytes} bytes, which max_outcome_bytes, the storage limits and the disks allow"
            )));
        }
        usage.add_amount(reply_bytes, retention_end, self.bounds.max_lifetime_ms);
        tree.put_expiring(&key, codec::encode(&usage), usage.get_end_time().unwrap_or(retention_end));
        Ok(Ok(()))
    }
}

impl DescribeState for OutcomeUsage {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            OutcomeUsage = self,
            loaded: [has_changed],
            custom: [all, large],
            local: [bounds],
        );
        // Each block first removes the expired amounts, and does not store that.
        for mut usage in [all.clone(), large.clone()] {
            usage.remove_expired(description.tree.get_time());
            description.add_value("OutcomeUsage.buckets", usage);
        }
        Ok(())
    }
}
