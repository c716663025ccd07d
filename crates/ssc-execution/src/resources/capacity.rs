//! The storage quota of a service and the storage capacity of a group.

use serde::{Deserialize, Serialize};

use crate::block::context::BlockContext;
use crate::resources::disk_space::DiskDemand;
use crate::resources::work_limits::WorkLimits;
use crate::state::services::Service;

/// An upper bound of the size of a ring of records, which needs no read of the record that a write replaces.
///
/// A *pass* writes each index of the ring once. Every record of the ring is from the current or the previous pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RingUsage {
    current_pass_bytes: u64,
    previous_pass_bytes: u64,
}

impl RingUsage {
    pub fn get_bytes(&self) -> u64 {
        self.current_pass_bytes + self.previous_pass_bytes
    }

    /// Counts the record `index`, which has `value_bytes`, of a ring of `ring_length` records.
    pub fn add_record(&mut self, index: u64, ring_length: u64, value_bytes: usize) {
        if index.is_multiple_of(ring_length) {
            self.previous_pass_bytes = std::mem::take(&mut self.current_pass_bytes);
        }
        self.add_to_current_pass(value_bytes);
    }

    /// Counts a record with `value_bytes` until the next pass has ended.
    pub fn add_to_current_pass(&mut self, value_bytes: usize) {
        self.current_pass_bytes += value_bytes as u64 + crate::resources::cost::RING_RECORD_OVERHEAD_BYTES;
    }

    pub fn compute_growth_bytes(&self, earlier: &Self) -> i64 {
        self.get_bytes() as i64 - earlier.get_bytes() as i64
    }
}

impl BlockContext<'_> {
    /// Checks the quota and the capacity. An invocation that has committed may exceed both by an eighth, so that new
    /// work is refused before started work fails.
    pub fn check_growth(
        &self,
        limits: &WorkLimits,
        service: &Service,
        growth_bytes: i64,
        has_committed: bool,
    ) -> Result<(), String> {
        // A timer that sets its successor does not grow the storage.
        if growth_bytes <= self.output.started_timer_bytes as i64 {
            return Ok(());
        }
        let used_bytes = service.storage_bytes + service.events.usage.get_bytes();
        let limit_bytes = limits.service_storage_bytes;
        check_limit("the storage quota of the service", used_bytes, limit_bytes, growth_bytes, has_committed)?;
        self.check_group_limit(limits.group_storage_bytes, growth_bytes, has_committed)
    }

    /// Checks the capacity, which is an eighth higher with `has_headroom`, and the disks.
    pub fn check_capacity(&self, growth_bytes: i64, has_headroom: bool) -> Result<(), String> {
        self.check_group_limit(self.limits.group_storage_bytes, growth_bytes, has_headroom)?;
        self.check_disk_demand(DiskDemand { growth_bytes, ..DiskDemand::default() }, has_headroom)
    }

    fn check_group_limit(&self, limit_bytes: u64, growth_bytes: i64, has_headroom: bool) -> Result<(), String> {
        let used_bytes = self.state.counters.storage_bytes;
        check_limit("the storage capacity of the group", used_bytes, limit_bytes, growth_bytes, has_headroom)
    }

    /// Counts `growth_bytes` against the capacity.
    pub fn add_group_bytes(&mut self, growth_bytes: i64) {
        self.state.counters.storage_bytes = self.state.counters.storage_bytes.strict_add_signed(growth_bytes);
    }
}

fn check_limit(
    subject: &str,
    used_bytes: u64,
    limit_bytes: u64,
    growth_bytes: i64,
    has_headroom: bool,
) -> Result<(), String> {
    let Ok(growth_bytes @ 1..) = u64::try_from(growth_bytes) else { return Ok(()) };
    if used_bytes + growth_bytes > limit_bytes + if has_headroom { limit_bytes / 8 } else { 0 } {
        return Err(format!("{growth_bytes} more bytes exceed {subject}: {used_bytes} of {limit_bytes} are used"));
    }
    Ok(())
}
