//! The storage quota of a service and the storage capacity of a group.

use crate::block::context::BlockContext;
use crate::block::disk_space::DiskDemand;
use crate::resources::work_limits::WorkLimits;
use crate::state::services::Service;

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
