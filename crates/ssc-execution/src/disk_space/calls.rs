//! Which calls between groups the disks have space for, in their destination and in their source.
//!
//! The destination declines a call that does not fit, and [`crate::call_deferral`] keeps it in its source. Calls that wait for
//! a pause or for an acknowledgement have shares of their own, and so have the first calls of each queue. A callee that can
//! run therefore gets its calls, whatever waits for other callees.

use std::collections::{BTreeMap, BTreeSet};

use ssc_messaging::{Callee, DiskLimits, MAX_MESSAGE_BYTES};
use ssc_types::{GroupId, HashRange, ServiceName};

use super::responses::MIN_STREAM_BYTES;
use super::{DiskLevel, SMALL_STEP_BYTES};
use crate::context::BlockContext;
use crate::group_state::is_lane_blocked;
use crate::host::TransactionState;
use crate::moving::may_hold_calls;
use crate::task::{LaneId, compute_task_bytes};

/// The *minimum* of a lane, up to which it does not compete with longer queues, is this fraction of an allowance.
const LANE_MINIMUM_DIVISOR: u64 = 8;
const MAX_LANE_MINIMUM_BYTES: u64 = 1 << 20;
/// The calls of one block leave this fraction of the space for growth that their stream has left.
const BURST_MARGIN_DIVISOR: u64 = 8;
/// Once the deferred calls have used their share, a stream to a group that declines calls takes this fraction of the remaining space.
const DECLINING_WINDOW_DIVISOR: u64 = 16;

/// The sizes that the admission of calls has measured in the current phase of a block, plus what it has admitted since.
#[derive(Debug, Default)]
pub(super) struct CallAdmission {
    /// It is measured only if the disks cannot hold all calls that the credits allow.
    backlog: Option<CallBacklog>,
}

/// Each size but `blocked_bytes` includes the declined calls that have been requested and have yet to arrive.
#[derive(Debug)]
struct CallBacklog {
    requested_bytes: u64,
    /// The size of the calls to paused services.
    waiting_bytes: u64,
    /// The size of the calls to other services that have a blocked lane. A queue has one size for all its lanes.
    blocked_bytes: u64,
    /// The size of the remaining queued calls.
    runnable_bytes: u64,
    /// The size of the queues that can start a call, if each counts up to the minimum of a lane.
    minimum_bytes: u64,
    /// An upper bound of the size of each lane that has been offered a call, by source and hash of the callee.
    lane_bytes: BTreeMap<(GroupId, u64), u64>,
}

impl BlockContext<'_> {
    /// Returns whether [`Self::admit_calls`] would admit all calls of any message.
    #[inline]
    pub fn has_space_for_all_calls(&self) -> bool {
        self.has_credit_space(MAX_MESSAGE_BYTES as u64)
            && self.state.moves.get_held_bytes() < self.state.disk.compute_allowance_bytes()
    }

    /// Must follow the tasks of a block before it admits further calls.
    pub fn reset_call_admission(&mut self) {
        self.state.disk.call_admission = CallAdmission::default();
    }

    /// Returns the size up to which a lane of calls does not compete with longer queues for disk space.
    pub fn compute_lane_minimum_bytes(&self) -> u64 {
        (self.state.disk.compute_allowance_bytes() / LANE_MINIMUM_DIVISOR).min(MAX_LANE_MINIMUM_BYTES)
    }

    /// Counts `bytes` of calls from `source` to `callee` and returns `true`, if the disks have space for them. `is_request`
    /// marks calls that arrive in a later block.
    #[cold]
    pub fn admit_calls(&mut self, source: GroupId, callee: &ServiceName, bytes: u64, is_request: bool) -> bool {
        if self.has_space_for_all_calls() {
            return true;
        }
        let mut backlog = self.state.disk.call_admission.backlog.take().unwrap_or_else(|| self.measure_backlog());
        let target = Callee::resolve(&self.state.moves.routes, callee);
        let is_admitted = if may_hold_calls(self, source, callee) {
            // A hold can last as long as a pause, so it keeps few calls.
            self.state.moves.get_held_bytes() + backlog.requested_bytes < MIN_STREAM_BYTES
        } else if target.group != self.group {
            self.has_forwarding_space(target, backlog.requested_bytes, bytes)
        } else if self.state.scheduler.is_paused(callee) {
            let has_space = self.has_temporary_space(backlog.waiting_bytes, bytes);
            backlog.waiting_bytes += if has_space { bytes } else { 0 };
            has_space
        } else {
            self.admit_runnable_calls(&mut backlog, (source, target.name_hash), callee, bytes)
        };
        backlog.requested_bytes += if is_admitted && is_request { bytes } else { 0 };
        self.state.disk.call_admission.backlog = Some(backlog);
        is_admitted
    }

    /// Returns whether `bytes` of calls fit into the stream to the host of `callee`, or among its deferred calls.
    fn has_forwarding_space(&self, callee: Callee, requested_bytes: u64, bytes: u64) -> bool {
        let deferred_bytes = self.measure_deferred_calls();
        if self.state.call_deferrals.has_deferred_calls(callee) {
            return self.has_temporary_space(deferred_bytes + requested_bytes, bytes);
        }
        // The host may decline them, after which they count as deferred.
        self.has_temporary_space(self.measure_streamed_calls(callee.group) + requested_bytes, bytes)
            && (self.has_disk_space(DiskLevel::Files, requested_bytes + bytes)
                || deferred_bytes < self.state.disk.compute_allowance_bytes())
    }

    fn admit_runnable_calls(
        &self,
        backlog: &mut CallBacklog,
        (source, callee_hash): (GroupId, u64),
        callee: &ServiceName,
        bytes: u64,
    ) -> bool {
        let (scheduler, lane_id) = (&self.state.scheduler, LaneId::Calls(source));
        let lane_bytes = backlog.lane_bytes.entry((source, callee_hash)).or_insert_with(|| {
            if scheduler.iter_call_lanes(callee).any(|id| id == lane_id) { scheduler.get_call_bytes(callee) } else { 0 }
        });
        let is_lane_blocked = self.is_call_lane_blocked(lane_id);
        let is_queue_blocked =
            is_lane_blocked || scheduler.iter_call_lanes(callee).any(|id| self.is_call_lane_blocked(id));
        let is_within_minimum = !is_lane_blocked && *lane_bytes < self.compute_lane_minimum_bytes();
        let competing_bytes = backlog.runnable_bytes + if is_queue_blocked { backlog.blocked_bytes } else { 0 };
        // No share covers the other lanes of a blocked queue, so they need space for growth instead.
        let has_space = self.has_temporary_space(competing_bytes, bytes)
            || (!is_lane_blocked
                && self.has_temporary_space(backlog.runnable_bytes, bytes)
                && self.has_disk_space(DiskLevel::Growth, bytes + self.state.disk.compute_allowance_bytes()))
            || (is_within_minimum && self.has_temporary_space(backlog.minimum_bytes, bytes));
        if has_space {
            *lane_bytes += bytes;
            *if is_queue_blocked { &mut backlog.blocked_bytes } else { &mut backlog.runnable_bytes } += bytes;
            backlog.minimum_bytes += if is_within_minimum { bytes } else { 0 };
        }
        has_space
    }

    /// Limits the calls of the open block to other groups. The calls in each stream, and all deferred calls, leave as much
    /// space for growth as they take, unless they are within one allowance. Held calls have only allowances.
    pub fn limit_outgoing_calls(&mut self) {
        if self.has_space_for_all_calls() {
            return;
        }
        let (free_bytes, allowance_bytes) =
            (self.compute_growth_space_bytes(), self.state.disk.compute_allowance_bytes());
        let (deferrals, deferred_bytes) = (&self.state.call_deferrals, self.measure_deferred_calls());
        let has_deferral_space = self.has_temporary_space(deferred_bytes, 0);
        let refused_callees = Vec::from_iter(deferrals.iter_deferred_callees().filter(|_| !has_deferral_space));
        let declining_groups = BTreeSet::from_iter(refused_callees.iter().map(|callee| callee.group));
        let compute_max_open_bytes = |(group, _)| {
            if group == self.group {
                return u64::MAX;
            }
            let stored_bytes = self.measure_streamed_calls(group);
            if declining_groups.contains(&group) {
                // The calls to any further callee may become deferred too, so each window is a fraction of what remains.
                let remaining_bytes = free_bytes + (2 * allowance_bytes).saturating_sub(deferred_bytes);
                let window_bytes = (remaining_bytes / DECLINING_WINDOW_DIVISOR).max(MIN_STREAM_BYTES);
                return self.state.credits.get_open_bytes(group) + window_bytes.saturating_sub(stored_bytes);
            }
            let share_bytes = free_bytes.saturating_sub(stored_bytes);
            let added_bytes = share_bytes - share_bytes / BURST_MARGIN_DIVISOR;
            self.state.credits.get_open_bytes(group) + added_bytes.max(allowance_bytes.saturating_sub(stored_bytes))
        };
        let mut refused_ranges =
            Vec::from_iter(self.state.moves.iter_refused_callees(self.state.clock.timer_time, allowance_bytes));
        refused_ranges.extend(refused_callees.iter().map(|callee| HashRange::from_hash(callee.name_hash)));
        let limits = DiskLimits {
            max_open_bytes: self.registry.iter_groups().map(compute_max_open_bytes).collect(),
            refused_callees: refused_ranges.into(),
        };
        self.state.credits.set_disk_limits(Some(limits));
    }

    /// Returns the most bytes that fit at [`DiskLevel::Growth`], or 0.
    fn compute_growth_space_bytes(&self) -> u64 {
        // No credits reach this bound.
        (0..50).rev().fold(0, |bytes, bit| {
            if self.has_disk_space(DiskLevel::Growth, bytes | 1 << bit) { bytes | 1 << bit } else { bytes }
        })
    }

    /// Returns the size of the deferred calls, including the declined ones that are still in their messages.
    fn measure_deferred_calls(&self) -> u64 {
        self.state.call_deferrals.get_deferred_bytes() + self.state.streams.measure_pinned_segments()
    }

    /// Returns the size of the stored messages to `group` that are not responses.
    fn measure_streamed_calls(&self, group: GroupId) -> u64 {
        self.state.streams.get_unacknowledged_bytes(group) - self.state.streams.get_unacknowledged_response_bytes(group)
    }

    /// Checks that the calls of `transaction` to paused services of this group fit the share of such calls. They have no source
    /// to wait in. If `is_started`, calls of up to [`SMALL_STEP_BYTES`] always pass, because the transaction may be a refund.
    pub fn check_paused_calls(&self, transaction: &TransactionState, is_started: bool) -> Result<(), String> {
        let scheduler = &self.state.scheduler;
        let calls = transaction.effects.calls.iter().filter(|call| scheduler.is_paused(&call.service));
        let added_bytes: u64 = calls.map(|call| u64::from(compute_task_bytes(call.payload.argument.len()))).sum();
        if added_bytes == 0 || (is_started && added_bytes <= SMALL_STEP_BYTES) || self.has_credit_space(added_bytes) {
            return Ok(());
        }
        let waiting_bytes = scheduler.measure_paused_calls();
        if self.has_temporary_space(waiting_bytes, added_bytes) {
            return Ok(());
        }
        Err(format!(
            "the disks of the group have no space for {added_bytes} more bytes of calls to paused services, which have \
             {waiting_bytes} bytes queued; resume them or add disk space"
        ))
    }

    /// Returns whether the share of the queued calls has space for `added_bytes`, even if all credits are in use.
    #[inline]
    fn has_credit_space(&self, added_bytes: u64) -> bool {
        let max_queued_bytes = self.state.disk.file_bytes.min(self.limits.group_credit_bytes.saturating_mul(2));
        self.has_disk_space(DiskLevel::Growth, max_queued_bytes + 2 * added_bytes)
    }

    /// Returns whether the calls in the lane `id` wait for an acknowledgement.
    pub fn is_call_lane_blocked(&self, id: LaneId) -> bool {
        is_lane_blocked(&self.state.streams, &self.state.disk, self.limits, self.group, id)
    }

    fn measure_backlog(&self) -> CallBacklog {
        let scheduler = &self.state.scheduler;
        // A source without quorum would keep its reservation for the whole outage.
        let requests = self.state.call_deferrals.iter_requests();
        let requests = requests.filter(|(source, _)| !self.state.counters.unavailable_groups.contains(source));
        let requested_bytes = requests.map(|(_, bytes)| bytes).sum();
        let mut backlog = CallBacklog {
            requested_bytes,
            waiting_bytes: requested_bytes + scheduler.measure_paused_calls(),
            blocked_bytes: 0,
            runnable_bytes: requested_bytes,
            minimum_bytes: requested_bytes,
            lane_bytes: BTreeMap::new(),
        };
        for (service, bytes) in scheduler.iter_unpaused_calls() {
            let has_lane =
                |is_blocked| scheduler.iter_call_lanes(service).any(|id| self.is_call_lane_blocked(id) == is_blocked);
            *if has_lane(true) { &mut backlog.blocked_bytes } else { &mut backlog.runnable_bytes } += bytes;
            backlog.minimum_bytes += if has_lane(false) { bytes.min(self.compute_lane_minimum_bytes()) } else { 0 };
        }
        backlog
    }
}
