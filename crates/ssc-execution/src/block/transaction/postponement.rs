//! Repeats a transaction that lacks space. It is discarded, and its invocation resumes again from the same state after a sleep.
//!
//! # Invariants
//!
//! - An invocation that has got a draw's value never fails for lack of space. Whoever can fill the group could otherwise choose
//!   which values count.
//! - No resumption fails for lack of disk space if the invocation and the transaction each store at most [`SMALL_STEP_BYTES`]. It may
//!   be a refund. A larger invocation can be what fills the disks, and a larger transaction may never fit.
//! - No timer without a schedule fails in its first transaction for lack of disk space, if the timer has at most that size. It has
//!   no caller that would wait, so its transaction may have any size. It [stays pending](crate::block::waiting_timers) instead.

use ssc_runtime::End;
use ssc_types::{CallOutcome, FailureReason, ServiceName, Timestamp};

use crate::block::context::BlockContext;
use crate::block::disk_space::{DiskLevel, SMALL_STEP_BYTES};
use crate::calls::invocation::{Frame, SlotState, Slots};
use crate::calls::verdict::Verdict;
use crate::guest::host::TransactionState;
use crate::resources::cost::SUSPENSION_FUEL;
use crate::resources::work_limits::WorkLimits;
use crate::scheduler::task::InvocationKey;
use crate::scheduler::waits::{Timer, TimerKey};
use crate::state::services::Service;

/// Within these bounds, the delay is the age of the invocation divided by [`AGE_DIVISOR`].
const MIN_DELAY_MS: u64 = 1000;
const MAX_DELAY_MS: u64 = 60_000;
const AGE_DIVISOR: u64 = 4;

/// Returns whether only the space of suspended invocations can refuse the suspension `end` with `LimitExceeded`.
pub(super) fn needs_suspension_space(end: &End, frame: &Frame, limits: &WorkLimits) -> bool {
    matches!(end, End::Suspended { .. } | End::TailCall { .. }) && u64::from(frame.await_count) < limits.max_await_count
}

/// Returns whether `verdict` discards a transaction that could commit with more space.
pub(super) fn lacks_space(verdict: &Verdict, needs_suspension_space: bool) -> bool {
    let Verdict::Discard(CallOutcome::Failed(failure)) = verdict else { return false };
    failure.reason == FailureReason::StorageFull
        || (failure.reason == FailureReason::LimitExceeded && needs_suspension_space)
}

impl BlockContext<'_> {
    /// Returns whether the disks can refuse a small transaction, and the invocation is small. It has `bytes` beside its outcomes.
    #[inline]
    pub(super) fn may_await_disks(&self, bytes: u64, slots: &Slots) -> bool {
        !self.has_disk_space(DiskLevel::Files, SMALL_STEP_BYTES)
            && bytes + slots.measure_untaken_outcomes() <= SMALL_STEP_BYTES
    }

    /// Returns whether the resumption `transaction` is small, and the disks refuse it.
    #[cold]
    pub(super) fn lacks_small_step_space(&self, transaction: &TransactionState, verdict: &Verdict) -> bool {
        let demand = self.measure_demand(transaction, verdict);
        demand.compute_added_bytes() <= SMALL_STEP_BYTES && self.check_disk_demand(demand, true).is_err()
    }

    /// Returns the `slots` that the invocation `key` had before its discarded transaction, with one awaited sleep.
    #[cold]
    pub(super) fn postpone_resumption(
        &mut self,
        (name, mut service): (&ServiceName, Service),
        key: InvocationKey,
        start_time: Timestamp,
        mut slots: Slots,
    ) -> Slots {
        self.charge_fuel(SUSPENSION_FUEL);
        slots.entries.retain(|slot| slot.state != SlotState::Released);
        for slot in &mut slots.entries {
            slot.is_awaited = false;
            if let SlotState::Reservation { callee, bytes } = slot.state {
                self.state.credits.acquire_credit(callee, service.id, bytes);
            }
        }
        let delay_ms = (self.time.get_ms_since(start_time) / AGE_DIVISOR).clamp(MIN_DELAY_MS, MAX_DELAY_MS);
        let due_time = self.state.clock.timer_time.add_ms(delay_ms);
        let timer_key = TimerKey { due_time, sequence: self.state.counters.allocate_sequence() };
        // The guest does not know this handle, so its slot is dropped from the start.
        let handle = slots.push_slot(SlotState::Sleep(timer_key), true);
        slots.find_slot(handle).expect("the slot was pushed").is_awaited = true;
        self.insert_timer(timer_key, &Timer::Sleep(key, handle));
        service.timer_count += 1;
        self.state.services.set_service(name, Some(service));
        slots
    }
}
