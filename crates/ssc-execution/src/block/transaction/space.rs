//! Applies the disk capacity and the bound on large replies to the verdict of a transaction.

use ssc_types::{CallOutcome, FailureReason, StateError};

use crate::block::context::BlockContext;
use crate::block::disk_space::DiskDemand;
use crate::calls::invocation::Frame;
use crate::calls::verdict::Verdict;
use crate::guest::host::TransactionState;
use crate::requests::MAX_INLINE_OUTCOME_BYTES;
use crate::requests::idempotency::RECORD_OVERHEAD_BYTES;
use crate::scheduler::task::{Origin, compute_task_bytes};
use crate::scheduler::timers::MethodTimer;
use crate::state::outcomes::build_failure;

impl BlockContext<'_> {
    /// Returns `verdict`, or a failure with `StorageFull` if the group has no space for what it would store.
    pub(super) fn limit_space(
        &mut self,
        transaction: &TransactionState,
        frame: &Frame,
        verdict: Verdict,
    ) -> Result<Verdict, StateError> {
        let has_committed = frame.await_count > 0;
        let fail = |message| build_failure(FailureReason::StorageFull, has_committed, message);
        let request = if let Origin::Request(request) = frame.origin { Some(request) } else { None };
        let large_reply = match &verdict {
            Verdict::Commit(CallOutcome::Replied(value)) | Verdict::Discard(CallOutcome::Replied(value)) => {
                request.zip(Some(value.len() as u64).filter(|bytes| *bytes > MAX_INLINE_OUTCOME_BYTES))
            }
            _ => None,
        };
        let mut demand = self.measure_demand(transaction, &verdict);
        // An idempotency key stores a second copy of the reply.
        let key_count = u64::from(request.is_some_and(|request| request.holds_idempotency_key));
        let outcome_bytes = large_reply.map_or(0, |(_, bytes)| (1 + key_count) * bytes);
        if !has_committed {
            demand.retained_bytes += outcome_bytes + key_count * RECORD_OVERHEAD_BYTES;
        }
        let is_started = has_committed || matches!(frame.origin, Origin::Timer);
        // A timer that sets its successor only replaces itself.
        if let Err(message) =
            self.check_disk_demand(demand.subtract_freed_bytes(self.output.started_timer_bytes), is_started)
        {
            return Ok(Verdict::Discard(fail(message)));
        }
        if verdict.is_committed()
            && let Err(message) = self.check_paused_calls(transaction, is_started)
        {
            return Ok(Verdict::Discard(fail(message)));
        }
        if verdict.is_committed()
            && let Some(timers) = &transaction.effects.timers
            && let Err(message) = self.check_cancelled_tasks(transaction.service.id, timers)?
        {
            return Ok(Verdict::Discard(fail(message)));
        }
        self.add_disk_demand(demand);
        let Some((request, reply_bytes)) = large_reply else { return Ok(verdict) };
        let mut result = if has_committed { self.reserve_outcome_space(outcome_bytes) } else { Ok(()) };
        if result.is_ok() {
            let retention_end = self.state.requests.compute_retention_end(request.expiry);
            let usage = &mut self.state.requests.usage;
            result =
                usage.reserve_large_reply(self.tree, transaction.name, reply_bytes, retention_end, has_committed)?;
        }
        Ok(match result {
            Ok(()) => verdict,
            // The last transaction may be a refund.
            Err(cause) if has_committed => {
                Verdict::Commit(fail(format!("the update ran, but its reply was not kept: {cause}")))
            }
            Err(message) => Verdict::Discard(fail(message)),
        })
    }

    pub(super) fn measure_demand(&self, transaction: &TransactionState, verdict: &Verdict) -> DiskDemand {
        let TransactionState { service, effects, slots, .. } = transaction;
        let suspended_bytes = match verdict {
            Verdict::Discard(_) => return DiskDemand::default(),
            Verdict::Commit(_) => 0,
            // Each untaken response has been counted at its arrival, and each request by the transaction that made it.
            Verdict::Suspend { bytes, .. } => {
                bytes - slots.measure_untaken_outcomes() - slots.measure_stored_requests()
            }
        };
        let event_bytes =
            self.compute_event_usage(service, &effects.events).compute_growth_bytes(&service.events.usage);
        let call_sizes = effects.calls.iter().map(|call| u64::from(compute_task_bytes(call.payload.argument.len())));
        let timer_bytes =
            effects.timers.as_ref().map_or(0, |timers| timers.iter_new_timers().map(MethodTimer::measure_size).sum());
        DiskDemand {
            growth_bytes: effects.get_limited_growth_bytes() + event_bytes,
            written_bytes: effects.storage.written_bytes + timer_bytes,
            key_bytes: effects.storage.key_bytes,
            retained_bytes: suspended_bytes + call_sizes.sum::<u64>(),
        }
    }
}
