//! What a group refuses as its state approaches the capacity of its disks. `journal/full-disks.md` has the reasons.
//!
//! | Refused from the first to the last | While the disks lack room for |
//! |---|---|
//! | Growth by a new invocation, and calls from other groups to a paused service | The state with the garbage of sustained overwrites |
//! | Its large overwrites, large reply, calls, suspension and idempotency key | The files and a reserve |
//! | Large writes of a started invocation or a timer | The files |
//! | Further growth of the storage, of the outcomes, or of calls and suspensions | An allowance beyond the reserve |
//!
//! Each size includes the log and the space that merges need. Small overwrites and deletions are never refused.

use serde::{Deserialize, Serialize};
use ssc_store::{SizeScale, StateTree, estimate_headroom_bytes};
use ssc_types::{CallOutcome, FailureReason, Limits, ServiceName, StateError, StateWrite, codec};

use crate::Payload;
use crate::context::BlockContext;
use crate::disk_report::{MemberCapacities, UNLIMITED_CAPACITY_BYTES};
use crate::group_state::GroupState;
use crate::keys::{Table, read_record};
use crate::task::compute_task_bytes;
use crate::transaction::build_failure;

/// The size of the log, in units of the scaled `flush_log_bytes`. Its unused segments take an unscaled one.
const LOG_FLUSH_COUNT: u64 = 3;
/// A small state needs at most this multiple of its size, so that many small replicas can share a file system.
const MAX_SPACE_FACTOR: u64 = 5;
/// An overwrite of this size adds little more than the record of its request.
const SMALL_OVERWRITE_BYTES: u64 = 4 << 10;
/// A transaction of a started invocation with at most this size may use the allowance of an [`Exhaustion`].
const SMALL_STEP_BYTES: u64 = 64 << 10;
/// That allowance, as a fraction of the capacity.
const ALLOWANCE_DIVISOR: u64 = 64;

/// What a transaction adds to the disks if it commits.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskDemand {
    /// The change of what counts against `group_storage_bytes`.
    pub growth_bytes: i64,
    /// The size of the values that it writes.
    pub written_bytes: u64,
    /// The size of what is stored for a limited time: calls, a suspension, a large reply and an idempotency key.
    pub retained_bytes: u64,
}

/// The sizes at the time when the reserve ran out. Each may grow by an allowance, because another program can take any
/// amount of space at once, and refunds and deletions must still finish.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Exhaustion {
    storage_bytes: u64,
    outcome_bytes: u64,
    /// See [`GroupState::measure_pending_bytes`].
    pending_bytes: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DiskState {
    pub capacities: MemberCapacities,
    exhaustion: Option<Exhaustion>,
    /// The capacity of the group during the open block.
    #[serde(skip)]
    capacity_bytes: u64,
    #[serde(skip)]
    size_scale: SizeScale,
    /// Whether calls and suspensions had used their allowance at the start of the open block.
    #[serde(skip)]
    is_pending_allowance_used: bool,
}

impl DiskState {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        let state: Self = read_record(tree, &Table::Disk.build_key(&[]))?.unwrap_or_default();
        Ok(Self { capacity_bytes: UNLIMITED_CAPACITY_BYTES, ..state })
    }
}

/// Returns the size of a data directory at its peak, if its tables and unflushed writes have `file_bytes`.
fn compute_peak_bytes(limits: &Limits, scale: SizeScale, file_bytes: u64) -> u64 {
    let log_bytes = LOG_FLUSH_COUNT * scale.scale_bytes(limits.flush_log_bytes) + limits.flush_log_bytes;
    let peak_bytes =
        file_bytes + estimate_headroom_bytes(scale.scale_bytes(limits.flush_bytes), file_bytes) + log_bytes;
    peak_bytes.min(limits.flush_bytes + MAX_SPACE_FACTOR * file_bytes)
}

impl GroupState {
    /// Returns the capacity that the group needs to accept `growth_bytes` from a new invocation.
    pub fn compute_required_disk_bytes(&self, tree: &StateTree, scale: SizeScale, growth_bytes: u64) -> u64 {
        let file_bytes = (tree.get_file_bytes() + growth_bytes) * 9 / 8;
        let overwritten_bytes = (self.counters.storage_bytes + growth_bytes) * 11 / 8 + self.requests.usage.get_bytes();
        compute_peak_bytes(&self.history.get_registry().limits, scale, file_bytes.max(overwritten_bytes))
    }

    /// Returns the size of the queued calls, the open calls and the suspended invocations.
    fn measure_pending_bytes(&self) -> u64 {
        self.scheduler.measure_calls().1
            + self.credits.compute_open_bytes()
            + self.invocations.get_total_suspended_bytes()
    }
}

impl BlockContext<'_> {
    /// Applies the disk reports of a block, before any of its writes. An invalid or stale report changes nothing.
    pub fn apply_disk_reports(&mut self, payloads: &[&Payload]) {
        let (scope, group) = (self.registry.get_scope(self.group), &self.registry.groups[self.group.to_index()]);
        let (disk, mut has_changed) = (&mut self.state.disk, false);
        for report in payloads.iter().filter_map(|payload| payload.disk_report.as_deref()) {
            has_changed |= disk.capacities.add_report(report, scope, group, self.tree.get_height());
        }
        disk.capacity_bytes = disk.capacities.compute_group_bytes(group);
        disk.size_scale = self.tree.adapt_checkpoints(self.group, disk.capacity_bytes);
        let is_exhausted = self.check_reserve(0).is_err();
        let pending_bytes = if is_exhausted { self.state.measure_pending_bytes() } else { 0 };
        let max_pending_bytes = self
            .state
            .disk
            .exhaustion
            .map_or(u64::MAX, |exhaustion| exhaustion.pending_bytes + self.compute_allowance_bytes());
        self.state.disk.is_pending_allowance_used = pending_bytes > max_pending_bytes;
        let GroupState { disk, counters, requests, .. } = &mut *self.state;
        if is_exhausted != disk.exhaustion.is_some() {
            let exhaustion = Exhaustion {
                pending_bytes,
                storage_bytes: counters.storage_bytes,
                outcome_bytes: requests.usage.get_bytes(),
            };
            (disk.exhaustion, has_changed) = (is_exhausted.then_some(exhaustion), true);
        }
        if has_changed {
            self.tree.put(&Table::Disk.build_key(&[]), codec::encode(disk));
        }
    }

    /// Checks that the disks have room for `growth_bytes` of new work.
    pub fn check_disk_growth(&self, growth_bytes: i64) -> Result<(), String> {
        let Ok(growth_bytes @ 1..) = u64::try_from(growth_bytes) else { return Ok(()) };
        self.check_required_bytes(
            growth_bytes,
            self.state.compute_required_disk_bytes(self.tree, self.state.disk.size_scale, growth_bytes),
        )
    }

    /// Checks that the disks have room for `demand`. `is_started` marks work that the group has promised to run.
    pub fn check_disk_demand(&self, demand: DiskDemand, is_started: bool) -> Result<(), String> {
        let DiskDemand { growth_bytes, written_bytes, retained_bytes } = demand;
        let freed_bytes = growth_bytes.min(0).unsigned_abs();
        let added_bytes = written_bytes.max(growth_bytes.max(0) as u64) + retained_bytes;
        if growth_bytes <= 0 && retained_bytes <= freed_bytes && added_bytes <= freed_bytes + SMALL_OVERWRITE_BYTES {
            return Ok(());
        }
        if !is_started {
            return self.check_disk_growth(growth_bytes).and_then(|()| self.check_reserve(added_bytes));
        }
        let storage_bytes = self.state.counters.storage_bytes.saturating_add_signed(growth_bytes);
        let has_allowance = |exhaustion: Exhaustion| {
            (growth_bytes <= 0 || storage_bytes <= exhaustion.storage_bytes + self.compute_allowance_bytes())
                && (retained_bytes == 0 || !self.state.disk.is_pending_allowance_used)
        };
        if added_bytes <= SMALL_STEP_BYTES && self.state.disk.exhaustion.is_none_or(has_allowance) {
            return Ok(());
        }
        let file_bytes = self.tree.get_file_bytes() + added_bytes;
        self.check_required_bytes(added_bytes, compute_peak_bytes(self.limits, self.state.disk.size_scale, file_bytes))
    }

    /// Checks that the disks have space to queue a call from another group. Otherwise, returns its outcome.
    #[inline]
    pub fn check_queued_call(&self, callee: &ServiceName, argument_bytes: usize) -> Result<(), CallOutcome> {
        let bytes = compute_task_bytes(argument_bytes);
        let result = if self.state.disk.is_pending_allowance_used {
            self.check_reserve(bytes.into())
        } else if self.state.scheduler.is_paused(callee) {
            self.check_disk_growth(bytes.into())
        } else {
            return Ok(());
        };
        result.map_err(|message| build_failure(FailureReason::StorageFull, false, message))
    }

    pub fn get_disk_capacity_bytes(&self) -> u64 {
        self.state.disk.capacity_bytes
    }

    /// Returns the size of the retained outcomes for which the disks have room, if the reserve has run out.
    pub fn find_outcome_allowance_bytes(&self) -> Option<u64> {
        Some(self.state.disk.exhaustion?.outcome_bytes + self.compute_allowance_bytes())
    }

    fn compute_allowance_bytes(&self) -> u64 {
        (self.state.disk.capacity_bytes / ALLOWANCE_DIVISOR).max(SMALL_STEP_BYTES)
    }

    fn check_reserve(&self, added_bytes: u64) -> Result<(), String> {
        let file_bytes = self.tree.get_file_bytes() * 33 / 32 + added_bytes;
        self.check_required_bytes(added_bytes, compute_peak_bytes(self.limits, self.state.disk.size_scale, file_bytes))
    }

    fn check_required_bytes(&self, added_bytes: u64, required_bytes: u64) -> Result<(), String> {
        let capacity_bytes = self.state.disk.capacity_bytes;
        if required_bytes <= capacity_bytes {
            return Ok(());
        }
        Err(format!(
            "the disks of the group are full: with {added_bytes} more bytes, its state, log and merges need \
             {required_bytes} of {capacity_bytes} bytes; delete data or add disk space"
        ))
    }
}
