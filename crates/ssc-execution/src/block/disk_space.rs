//! What a group refuses or defers as its state approaches the capacity of its disks. `journal/full-disks.md` has the reasons.
//!
//! **Invariant:** accepted work reserves only a small fixed outcome. Every other byte is compared with a [`DiskLevel`] before it
//! is written, together with the earlier writes of the open block. Small overwrites and deletions are never refused.
//!
//! | Bytes | Level | If they do not fit |
//! |---|---|---|
//! | Growth by a new invocation | `Growth` | It fails |
//! | Calls from other groups | Reserved beside all levels: see [`crate::block::call_windows`] | Their source refuses them with `NoCredit` |
//! | Calls to other groups | `Growth` | They are refused with `NoCredit` |
//! | Log lines | Between `Growth` and `Reserve` | They are dropped |
//! | Preimages; the pages of a move | `Growth` | The snapshot is dropped; the move fails |
//! | Large overwrites, calls, suspension and idempotency key of a new invocation | `Reserve` | It fails |
//! | A large reply to a client | `Reserve` | The update fails; after an await, only its reply does |
//! | Unacknowledged messages to one group | A share of `Reserve` | Its invocations wait: see [`responses`]. Moves to it fail |
//! | Small writes of a small started invocation | `Files`, and an allowance | It waits |
//! | Other writes of a started invocation or a timer | `Files` | It fails. A small timer without a schedule waits |
//! | The rewrites of a large scheduled timer | `Files` | Its run waits |
//! | A large response | `Files` | It is replaced by a failure |
//! | A handoff | `Files`, and a reservation at `Growth` | The move fails. If the disks shrink after that, the destination defers the message |
//!
//! What is never refused is paced instead, so that the merges keep up with its garbage: see [`pressure`].
//!
//! Another program can take any amount of space at once, so accepted work also has an *allowance* beyond these levels.

mod calls;
pub mod pressure;
mod responses;
mod written_bytes;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_store::{SizeScale, StateTree, estimate_headroom_bytes};
use ssc_types::{GroupId, Limits, ServiceName, StateError, StateWrite, codec};

use self::calls::CallReservation;
use self::pressure::{DiskPressure, StageDebt};
use crate::Payload;
use crate::block::context::BlockContext;
use crate::block::group_state::GroupState;
use crate::resources::disk_report::{MemberCapacities, UNLIMITED_CAPACITY_BYTES};
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Table, read_record};

/// The size of the log, in units of the scaled `flush_log_bytes`. Its unused segments take an unscaled one.
const LOG_FLUSH_COUNT: u64 = 3;
/// A small state needs at most this multiple of its size, so that many small replicas can share a file system.
const MAX_SPACE_FACTOR: u64 = 5;
/// An overwrite of this size adds little more than the record of its request.
pub const SMALL_OVERWRITE_BYTES: u64 = 4 << 10;
/// A transaction of a started invocation with at most this size may use the allowance of an [`Exhaustion`].
pub const SMALL_STEP_BYTES: u64 = 64 << 10;
/// That allowance, as a fraction of the capacity.
const ALLOWANCE_DIVISOR: u64 = 64;
/// Log lines leave this fraction of the files free before the reserve.
const LOG_MARGIN_DIVISOR: u64 = 16;
/// The stream to one group leaves this multiple of its size free, so that an outage of that group does not stop growth.
const STREAM_SHARE_FACTOR: u64 = 3;

/// How much space must remain after a write. Work at a later level continues when that at an earlier one is refused.
#[derive(Clone, Copy, Debug)]
pub enum DiskLevel {
    /// An eighth of the files, for the garbage of overwrites.
    Growth,
    /// 1/32 of the files, for started work.
    Reserve,
    /// Only the space for the log and the merges.
    Files,
}

impl DiskLevel {
    fn add_margin(self, file_bytes: u64, added_bytes: u64) -> u64 {
        match self {
            Self::Growth => (file_bytes + added_bytes) * 9 / 8,
            Self::Reserve => file_bytes * 33 / 32 + added_bytes,
            Self::Files => file_bytes + added_bytes,
        }
    }
}

/// What a transaction adds to the disks if it commits.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskDemand {
    /// The change of what counts against `group_storage_bytes`.
    pub growth_bytes: i64,
    /// The size of the values that it writes.
    pub written_bytes: u64,
    /// The size of the keys that it writes or deletes. It delays later tasks, and refuses none.
    pub key_bytes: u64,
    /// The size of what is stored for a limited time: calls, a suspension, a large reply and an idempotency key.
    pub retained_bytes: u64,
}

impl DiskDemand {
    /// Returns the demand beyond `bytes` that the start of the transaction has freed.
    pub fn subtract_freed_bytes(self, bytes: u64) -> Self {
        let growth_bytes = self.growth_bytes.saturating_sub_unsigned(bytes);
        Self {
            growth_bytes: growth_bytes.max(self.growth_bytes.min(0)),
            written_bytes: self.written_bytes.saturating_sub(bytes),
            ..self
        }
    }

    pub fn compute_added_bytes(self) -> u64 {
        self.written_bytes.max(self.growth_bytes.max(0) as u64) + self.retained_bytes
    }
}

/// The lowest sizes since the reserve ran out. Each may grow by an allowance, because another program can take any
/// amount of space at once, and refunds and deletions must still finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The size of the files, plus what the open block has added so far.
    #[serde(skip)]
    file_bytes: u64,
    /// The part of `file_bytes` that the open block writes.
    #[serde(skip)]
    counted_bytes: u64,
    /// The part of `file_bytes` that is reserved for handoffs.
    #[serde(skip)]
    handoff_bytes: u64,
    #[serde(skip)]
    pressure: DiskPressure,
    /// The services with an entry in [`Table::WriteDebtor`].
    #[serde(skip)]
    debtors: BTreeSet<ServiceName>,
    /// What the open block repays of a debt.
    #[serde(skip)]
    repayment_bytes: u64,
    #[serde(skip)]
    stage_debt: StageDebt,
    /// The debt before the writes of the open block, and what its tasks have written.
    #[serde(skip)]
    start_debt_bytes: u64,
    #[serde(skip)]
    task_bytes: u64,
    /// The storage with its allowance.
    #[serde(skip)]
    max_storage_bytes: u64,
    /// The unused allowance of calls, responses and suspensions.
    #[serde(skip)]
    pending_allowance_bytes: u64,
    /// The unused part of the allowance of the outcomes that large replies may take.
    #[serde(skip)]
    reply_allowance_bytes: u64,
    #[serde(skip)]
    call_reservation: CallReservation,
    /// The groups with an entry in [`Table::DeferredResume`].
    #[serde(skip)]
    deferred_groups: BTreeSet<GroupId>,
}

impl DiskState {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        let state: Self = read_record(tree, &Table::Disk.build_key(&[]))?.unwrap_or_default();
        let deferred_groups = responses::list_deferred_groups(tree)?;
        let debtors = pressure::load_debtors(tree)?;
        let pressure = read_record(tree, &Table::DiskPressure.build_key(&[]))?.unwrap_or_default();
        let stage_debt = read_record(tree, &Table::StageDebt.build_key(&[]))?.unwrap_or_default();
        let capacity_bytes = UNLIMITED_CAPACITY_BYTES;
        Ok(Self { capacity_bytes, pressure, debtors, stage_debt, deferred_groups, ..state })
    }

    /// Returns the size of the files, plus what the open block has added so far.
    pub fn get_file_bytes(&self) -> u64 {
        self.file_bytes
    }

    /// Makes `bytes` unavailable to all writes of the open block but those of a handoff.
    pub fn reserve_handoff_bytes(&mut self, bytes: u64) {
        self.file_bytes += bytes;
        self.handoff_bytes += bytes;
    }

    /// Returns whether the stream to one group may hold `stored_bytes` and `added_bytes` more.
    pub fn has_stream_space(&self, limits: &Limits, stored_bytes: u64, added_bytes: u64) -> bool {
        self.has_space(limits, DiskLevel::Reserve, STREAM_SHARE_FACTOR * stored_bytes + added_bytes)
    }

    pub fn compute_allowance_bytes(&self) -> u64 {
        (self.capacity_bytes / ALLOWANCE_DIVISOR).max(SMALL_STEP_BYTES)
    }

    fn use_pending_allowance(&mut self, bytes: u64) {
        self.pending_allowance_bytes = self.pending_allowance_bytes.saturating_sub(bytes);
    }

    fn has_space(&self, limits: &Limits, level: DiskLevel, added_bytes: u64) -> bool {
        self.compute_required_bytes(limits, level, added_bytes) <= self.capacity_bytes
    }

    fn compute_required_bytes(&self, limits: &Limits, level: DiskLevel, added_bytes: u64) -> u64 {
        compute_peak_bytes(
            limits,
            self.size_scale,
            level.add_margin(self.file_bytes, added_bytes),
            self.call_reservation.get_bytes(level),
        )
    }
}

/// Returns the size of a data directory at its peak, if its tables and unflushed writes have `file_bytes`, and calls add `call_bytes`.
/// A state that is small enough for [`MAX_SPACE_FACTOR`] leaves most of the disks to those calls anyway.
fn compute_peak_bytes(limits: &Limits, scale: SizeScale, file_bytes: u64, call_bytes: u64) -> u64 {
    let total_bytes = file_bytes + call_bytes;
    let log_bytes = LOG_FLUSH_COUNT * scale.scale_bytes(limits.flush_log_bytes) + limits.flush_log_bytes;
    let peak_bytes =
        total_bytes + estimate_headroom_bytes(scale.scale_bytes(limits.flush_bytes), total_bytes) + log_bytes;
    peak_bytes.min(limits.flush_bytes + MAX_SPACE_FACTOR * file_bytes)
}

impl GroupState {
    /// Returns the capacity that `own_group`, which has `capacity_bytes`, needs to accept growth.
    pub fn compute_required_disk_bytes(&self, tree: &StateTree, own_group: GroupId, capacity_bytes: u64) -> u64 {
        let scale = SizeScale::from_capacity(&self.history.get_registry().limits, capacity_bytes);
        let call_bytes = self.compute_call_reservation(own_group, capacity_bytes).get_bytes(DiskLevel::Growth);
        self.compute_growth_peak_bytes(tree.get_file_bytes(), call_bytes, scale, 0)
    }

    fn compute_growth_peak_bytes(&self, file_bytes: u64, call_bytes: u64, scale: SizeScale, growth_bytes: u64) -> u64 {
        let file_bytes = DiskLevel::Growth.add_margin(file_bytes, growth_bytes);
        let overwritten_bytes = (self.counters.storage_bytes + growth_bytes) * 11 / 8 + self.requests.usage.get_bytes();
        compute_peak_bytes(&self.history.get_registry().limits, scale, file_bytes.max(overwritten_bytes), call_bytes)
    }

    /// Returns the size of the open calls, the unacknowledged responses and the suspended invocations. The calls from other
    /// groups have their own reservation.
    fn measure_pending_bytes(&self) -> u64 {
        let groups = self.history.get_registry().iter_groups();
        self.credits.compute_open_bytes()
            + groups.map(|(group, _)| self.streams.get_unacknowledged_response_bytes(group)).sum::<u64>()
            + self.invocations.get_total_suspended_bytes()
    }
}

impl BlockContext<'_> {
    /// Applies the disk reports of a block, before any of its writes. An invalid or stale report changes nothing.
    pub fn apply_disk_reports(&mut self, payloads: &[&Payload]) {
        let (scope, group) = (self.registry.get_scope(self.group), &self.registry.groups[self.group.to_index()]);
        let (disk, mut has_changed) = (&mut self.state.disk, false);
        for report in payloads.iter().filter_map(|payload| payload.disk_report.as_deref()) {
            if disk.capacities.add_report(report, scope, group, self.tree.get_height()) {
                self.state.costs.set_report(self.tree, group, report.capacity.key, &report.costs);
                has_changed = true;
            }
        }
        self.state.costs.update_group_costs(group);
        disk.capacity_bytes = disk.capacities.compute_group_bytes(group);
        disk.size_scale = self.tree.adapt_checkpoints(self.group, disk.capacity_bytes);
        // The end of a hold copies its calls, and cannot be refused.
        disk.file_bytes = self.tree.get_file_bytes() + self.state.moves.get_held_bytes();
        (disk.counted_bytes, disk.handoff_bytes) = (0, 0);
        disk.reserve_handoff_bytes(self.state.moves.compute_reserved_bytes());
        self.state.disk.call_reservation =
            self.state.compute_call_reservation(self.group, self.state.disk.capacity_bytes);
        if self.update_exhaustion() || has_changed {
            self.tree.put(&Table::Disk.build_key(&[]), codec::encode(&self.state.disk));
        }
        self.update_disk_pressure();
    }

    /// Computes the allowances of the open block, and returns whether the [`Exhaustion`] has changed.
    fn update_exhaustion(&mut self) -> bool {
        let allowance_bytes = self.state.disk.compute_allowance_bytes();
        let (mut exhaustion, mut pending_growth_bytes, mut outcome_growth_bytes) = (None, 0, 0);
        if !self.has_disk_space(DiskLevel::Reserve, 0) {
            let current = Exhaustion {
                storage_bytes: self.state.counters.storage_bytes,
                outcome_bytes: self.state.requests.usage.get_bytes(),
                pending_bytes: self.state.measure_pending_bytes(),
            };
            // What has been deleted takes space until its merge, so it does not enlarge an allowance.
            let mut lowest = self.state.disk.exhaustion.unwrap_or(current);
            lowest.outcome_bytes = lowest.outcome_bytes.min(current.outcome_bytes);
            // Large responses and writes can take the whole reserve, after which refunds still need their allowance.
            let has_file_space = self.has_disk_space(DiskLevel::Files, 0);
            if current.storage_bytes < lowest.storage_bytes || has_file_space {
                lowest.storage_bytes = current.storage_bytes;
            }
            if current.pending_bytes < lowest.pending_bytes || has_file_space {
                lowest.pending_bytes = current.pending_bytes;
            }
            pending_growth_bytes = current.pending_bytes - lowest.pending_bytes;
            outcome_growth_bytes = current.outcome_bytes - lowest.outcome_bytes;
            exhaustion = Some(lowest);
        }
        let GroupState { disk, counters, .. } = &mut *self.state;
        disk.max_storage_bytes =
            exhaustion.map_or(counters.storage_bytes, |lowest| lowest.storage_bytes) + allowance_bytes;
        disk.pending_allowance_bytes = allowance_bytes.saturating_sub(pending_growth_bytes);
        disk.reply_allowance_bytes = (allowance_bytes / 2).saturating_sub(outcome_growth_bytes);
        std::mem::replace(&mut disk.exhaustion, exhaustion) != exhaustion
    }

    /// Checks that the disks have room for `growth_bytes` of new work.
    pub fn check_disk_growth(&self, growth_bytes: i64) -> Result<(), String> {
        let Ok(growth_bytes @ 1..) = u64::try_from(growth_bytes) else { return Ok(()) };
        let DiskState { file_bytes, call_reservation, size_scale, .. } = self.state.disk;
        let call_bytes = call_reservation.get_bytes(DiskLevel::Growth);
        self.check_required_bytes(
            growth_bytes,
            self.state.compute_growth_peak_bytes(file_bytes, call_bytes, size_scale, growth_bytes),
        )
    }

    /// Checks that the disks have room for `demand`. `is_started` marks work that the group has promised to run.
    pub fn check_disk_demand(&self, demand: DiskDemand, is_started: bool) -> Result<(), String> {
        let DiskDemand { growth_bytes, retained_bytes, .. } = demand;
        let (freed_bytes, added_bytes) = (growth_bytes.min(0).unsigned_abs(), demand.compute_added_bytes());
        if growth_bytes <= 0 && retained_bytes <= freed_bytes && added_bytes <= freed_bytes + SMALL_OVERWRITE_BYTES {
            return Ok(());
        }
        if !is_started {
            self.check_disk_growth(growth_bytes)?;
            return self.check_disk_space(DiskLevel::Reserve, added_bytes);
        }
        let storage_bytes = self.state.counters.storage_bytes.saturating_add_signed(growth_bytes);
        let has_storage_allowance = growth_bytes <= 0 || storage_bytes <= self.state.disk.max_storage_bytes;
        if added_bytes <= SMALL_STEP_BYTES
            && has_storage_allowance
            && retained_bytes <= self.state.disk.pending_allowance_bytes
        {
            return Ok(());
        }
        self.check_disk_space(DiskLevel::Files, added_bytes)
    }

    /// Counts `demand`, which has passed [`Self::check_disk_demand`].
    pub fn add_disk_demand(&mut self, demand: DiskDemand) {
        self.state.disk.add_written_bytes(
            DiskDemand { written_bytes: demand.written_bytes + demand.key_bytes, ..demand }.compute_added_bytes(),
        );
        if demand.retained_bytes > 0 && !self.has_disk_space(DiskLevel::Files, 0) {
            self.state.disk.use_pending_allowance(demand.retained_bytes);
        }
    }

    /// Counts log lines of `bytes` and returns `true`, if the disks have space for them. Any transaction can log, and no merge
    /// frees the lines, so they leave the reserve and most of the space before it.
    pub fn reserve_log_space(&mut self, bytes: u64) -> bool {
        let has_space =
            self.has_disk_space(DiskLevel::Reserve, bytes + self.state.disk.file_bytes / LOG_MARGIN_DIVISOR);
        self.state.disk.add_written_bytes(if has_space { bytes } else { 0 });
        has_space
    }

    /// Counts a large outcome of a request that has committed, or returns why the disks have no space for its `bytes`.
    pub fn reserve_outcome_space(&mut self, bytes: u64) -> Result<(), String> {
        if let Err(message) = self.check_disk_space(DiskLevel::Reserve, bytes) {
            let allowance_bytes = &mut self.state.disk.reply_allowance_bytes;
            *allowance_bytes = allowance_bytes.checked_sub(bytes).ok_or(message)?;
        }
        self.state.disk.add_written_bytes(bytes);
        Ok(())
    }

    /// Returns whether temporary records of `stored_bytes` may grow by `added_bytes`. They leave as much space for growth
    /// as they take, unless they are within one allowance.
    pub fn has_temporary_space(&self, stored_bytes: u64, added_bytes: u64) -> bool {
        self.has_disk_space(DiskLevel::Growth, stored_bytes + 2 * added_bytes)
            || stored_bytes < self.state.disk.compute_allowance_bytes()
    }

    /// Returns whether the files have space for `added_bytes` of a handoff or of inducted calls, which may use all reservations.
    pub fn has_reserved_space(&self, added_bytes: u64) -> bool {
        let DiskState { file_bytes, handoff_bytes, size_scale, capacity_bytes, .. } = self.state.disk;
        compute_peak_bytes(self.limits, size_scale, file_bytes - handoff_bytes + added_bytes, 0) <= capacity_bytes
    }

    /// Returns whether [`Self::check_disk_space`] passes.
    pub fn has_disk_space(&self, level: DiskLevel, added_bytes: u64) -> bool {
        self.state.disk.has_space(self.limits, level, added_bytes)
    }

    /// Checks that the files, the writes of the open block and `added_bytes` leave the space that `level` requires.
    pub fn check_disk_space(&self, level: DiskLevel, added_bytes: u64) -> Result<(), String> {
        self.check_required_bytes(added_bytes, self.state.disk.compute_required_bytes(self.limits, level, added_bytes))
    }

    pub fn get_disk_capacity_bytes(&self) -> u64 {
        self.state.disk.capacity_bytes
    }

    /// If the reserve has run out, returns the lowest size of the retained outcomes since then, and by how much they may exceed it.
    pub fn find_outcome_allowance(&self) -> Option<(u64, u64)> {
        Some((self.state.disk.exhaustion?.outcome_bytes, self.state.disk.compute_allowance_bytes()))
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

impl DescribeState for DiskState {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            DiskState = self,
            loaded: [capacities, exhaustion, pressure, debtors, stage_debt, deferred_groups],
            local: [
                capacity_bytes, size_scale, file_bytes, counted_bytes, handoff_bytes, max_storage_bytes,
                pending_allowance_bytes, reply_allowance_bytes, call_reservation, repayment_bytes, start_debt_bytes,
                task_bytes
            ],
        );
        Ok(())
    }
}
