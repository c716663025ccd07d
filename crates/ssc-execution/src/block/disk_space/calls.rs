//! The disk space of calls: in their destination within the [windows](crate::block::call_windows), and in their source.

use ssc_messaging::{DiskLimits, MAX_MESSAGE_BYTES};
use ssc_types::{Bytes, GroupId};

use super::{DiskLevel, SMALL_STEP_BYTES};
use crate::block::call_windows::compute_max_window;
use crate::block::context::BlockContext;
use crate::block::group_state::{GroupState, is_lane_blocked};
use crate::calls::wire::{Incoming, MessageReader};
use crate::guest::host::TransactionState;
use crate::scheduler::task::{LaneId, compute_task_bytes};

/// The calls of one block leave this fraction of the space for growth that their stream has left.
const BURST_MARGIN_DIVISOR: u64 = 8;
/// The reservation for calls is at most this fraction of the capacity. A source without quorum cannot confirm a smaller grant, and
/// must not stop a group whose disks have shrunk.
const MAX_RESERVATION_DIVISOR: u64 = 4;
/// Bounds the allowance of held calls on large disks, because one block releases them, with about three copies in memory.
const MAX_HELD_ALLOWANCE_BYTES: u64 = 64 << 20;

/// The space beside the files for the further calls that other groups may send.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CallReservation {
    /// For all windows that they may use.
    total_bytes: u64,
    /// For windows that suit the capacity.
    current_bytes: u64,
}

impl CallReservation {
    /// Only growth yields to the windows of an earlier capacity, so they make no accepted work fail.
    pub fn get_bytes(self, level: DiskLevel) -> u64 {
        if let DiskLevel::Growth = level { self.total_bytes } else { self.current_bytes }
    }
}

impl GroupState {
    pub(super) fn compute_call_reservation(&self, own_group: GroupId, capacity_bytes: u64) -> CallReservation {
        let max_bytes = self.credits.compute_max_open_bytes(compute_max_window(&self.credits, capacity_bytes));
        let [total_bytes, current_bytes] = [u64::MAX, max_bytes].map(|max_bytes| {
            let subtract_usage = |(source, bytes): (_, u64)| {
                bytes.min(max_bytes).saturating_sub(self.scheduler.source_usage.get_bytes(source))
            };
            let reservations = self.call_windows.iter_reservations(&self.credits, own_group).map(subtract_usage);
            reservations.fold(0, u64::saturating_add).min(capacity_bytes / MAX_RESERVATION_DIVISOR)
        });
        CallReservation { total_bytes, current_bytes }
    }
}

impl BlockContext<'_> {
    /// Returns whether the calls in `message` from `source` are inducted. Otherwise the stream waits.
    ///
    /// The garbage of earlier calls can take the reserved space, and the message then waits while stages wait for the merges. Calls
    /// beyond the current window wait for space, which they lack only if another program has taken it.
    pub fn may_induct_calls(&self, source: GroupId, message: &Bytes) -> bool {
        let bytes = message.len() as u64;
        if self.has_reserved_space(bytes) {
            return true;
        }
        let GroupState { credits, scheduler, .. } = &*self.state;
        let is_forwarded = |item| matches!(item, Incoming::Call { call, .. } if call.origin.is_relay());
        let queued_bytes = match MessageReader::new(source, message).any(is_forwarded) {
            // They belong to no window of this group.
            true => scheduler.measure_calls().1.saturating_sub(scheduler.source_usage.compute_total_bytes()),
            false => scheduler.source_usage.get_bytes(source),
        };
        let max_bytes = credits.compute_max_open_bytes(compute_max_window(credits, self.state.disk.capacity_bytes));
        self.compute_stage_budget_bytes() > 0 && queued_bytes + bytes <= max_bytes
    }

    /// Moves `bytes` of inducted calls from the reservation to the files. After the reserve, they are paced like other writes.
    pub fn count_inducted_calls(&mut self, bytes: u64) {
        let CallReservation { total_bytes, current_bytes } = &mut self.state.disk.call_reservation;
        (*total_bytes, *current_bytes) = (total_bytes.saturating_sub(bytes), current_bytes.saturating_sub(bytes));
        self.state.disk.add_written_bytes(bytes);
        self.add_write_debt(bytes, bytes);
    }

    /// Limits the calls of the open block to other groups. The calls in each stream leave as much space for growth as they take,
    /// unless they are within one allowance. Held calls have only allowances.
    pub fn limit_outgoing_calls(&mut self) {
        let allowance_bytes = self.state.disk.compute_allowance_bytes();
        let held_allowance_bytes = allowance_bytes.min(MAX_HELD_ALLOWANCE_BYTES);
        if self.has_credit_space(MAX_MESSAGE_BYTES as u64) && self.state.moves.get_held_bytes() < held_allowance_bytes {
            return;
        }
        let free_bytes = self.compute_growth_space_bytes();
        let compute_max_open_bytes = |(group, _)| {
            if group == self.group {
                return u64::MAX;
            }
            let stored_bytes = self.measure_streamed_calls(group);
            let share_bytes = free_bytes.saturating_sub(stored_bytes);
            let added_bytes = share_bytes - share_bytes / BURST_MARGIN_DIVISOR;
            self.state.credits.get_open_bytes(group) + added_bytes.max(allowance_bytes.saturating_sub(stored_bytes))
        };
        let limits = DiskLimits {
            max_open_bytes: self.registry.iter_groups().map(compute_max_open_bytes).collect(),
            refused_callees: self
                .state
                .moves
                .iter_refused_callees(self.state.clock.timer_time, held_allowance_bytes)
                .collect(),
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

    /// Returns the size of the stored messages to `group` that are not responses.
    fn measure_streamed_calls(&self, group: GroupId) -> u64 {
        self.state.streams.get_unacknowledged_bytes(group) - self.state.streams.get_unacknowledged_response_bytes(group)
    }

    /// Checks that the calls of `transaction` to paused services of this group fit the share of such calls. No grant
    /// limits them. If `is_started`, calls of up to [`SMALL_STEP_BYTES`] always pass, because the transaction may be a refund.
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
}
