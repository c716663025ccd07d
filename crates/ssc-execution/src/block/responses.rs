//! The path of an outcome to its client, or to the slot of its call.

use ssc_messaging::Callee;
use ssc_runtime::Handle;
use ssc_types::{CallOutcome, FailureReason, GroupId, StateError};

use crate::block::call_windows::end_exemption;
use crate::block::context::BlockContext;
use crate::block::error_reports::{ErrorKind, describe_discarded_error, truncate_outcome};
use crate::calls::invocation::SlotState;
use crate::moves::{record_ended_call, relay_response, take_foreign_request};
use crate::requests::idempotency::complete_idempotency_key;
use crate::resources::cost::OUTCOME_BYTE_FUEL;
use crate::scheduler::task::{CallOrigin, InvocationKey, Origin, RequestOrigin, Task};
use crate::state::outcomes::measure_outcome;

impl BlockContext<'_> {
    /// Sends the one outcome of an invocation to where it came from.
    pub fn send_outcome(&mut self, origin: Origin, outcome: CallOutcome) -> Result<(), StateError> {
        self.charge_fuel(measure_outcome(&outcome) * OUTCOME_BYTE_FUEL);
        match origin {
            Origin::Request(origin) => {
                if origin.holds_idempotency_key {
                    complete_idempotency_key(self, &origin, &outcome)?;
                }
                match take_foreign_request(self, &origin.id) {
                    Some(relay) => self.send_response(relay, outcome)?,
                    None => self.complete_request(&origin, outcome),
                }
            }
            Origin::Call(origin) => self.send_response(origin, outcome)?,
            Origin::Timer => {}
        }
        Ok(())
    }

    /// Sends the outcome of an earlier update to the retry `origin`. Without space for that copy, the retry may be repeated.
    pub fn send_retry_outcome(&mut self, origin: RequestOrigin, outcome: CallOutcome) -> Result<(), StateError> {
        if let Some(relay) = take_foreign_request(self, &origin.id) {
            return self.send_outcome(Origin::Call(relay), outcome);
        }
        if self.reserve_outcome_copy(&outcome) {
            return self.send_outcome(Origin::Request(origin), outcome);
        }
        self.withdraw_request(&origin);
        Ok(())
    }

    pub(super) fn send_response(&mut self, origin: CallOrigin, mut outcome: CallOutcome) -> Result<(), StateError> {
        #[cfg(feature = "injection")]
        self.state.injections.iter().for_each(|injections| injections.replace_response(origin, &mut outcome));
        if origin.is_one_way {
            truncate_outcome(&mut outcome);
        }
        if origin.group != self.group {
            self.send_copy(origin, &outcome)?;
            // A repair has ended the calls of earlier generations, and a new call may have the ID of one.
            if origin.generation == self.state.streams.get_generation(origin.group) {
                let stored_bytes = self.state.streams.get_unacknowledged_response_bytes(origin.group);
                let outcome = self.limit_response(outcome, stored_bytes);
                self.state.outbox.push_response(&mut self.state.streams, origin, outcome);
            }
        } else if let Some(callee) = self.deliver_response(self.group, origin.invocation, origin.handle, outcome)?
            && self.state.waiters.has_waiter(callee)
        {
            self.grant_credits(callee)?;
        }
        Ok(())
    }

    /// Closes the call that a response from `source` answers and returns its callee. Ignores any other response.
    pub fn deliver_response(
        &mut self,
        source: GroupId,
        key: InvocationKey,
        handle: Handle,
        mut outcome: CallOutcome,
    ) -> Result<Option<Callee>, StateError> {
        let Some(invocation) = self.state.invocations.find_partial_invocation(self.tree, key)? else {
            return relay_response(self, source, key, handle, outcome).map(|()| None);
        };
        let Some(slot) = invocation.slots.find_slot(handle) else { return Ok(None) };
        let Some((callee, bytes)) = slot.state.get_open_call() else { return Ok(None) };
        if callee.group != source {
            return Ok(None);
        }
        let is_unknown =
            matches!(&outcome, CallOutcome::Failed(failure) if failure.reason == FailureReason::OutcomeUnknown);
        let ended_caller = is_unknown.then(|| invocation.service.clone());
        if let Some(reply) = slot.state.get_shortcut_reply() {
            // The first response wins.
            outcome = CallOutcome::Replied(reply.clone());
        } else if !slot.is_dropped {
            outcome = self.limit_response(outcome, self.state.invocations.get_suspended_bytes(key.service_id));
        } else if let Some(cause) = describe_discarded_error(&outcome) {
            let name = invocation.service.clone();
            self.report_errors(&name, key.service_id, ErrorKind::DiscardedError, cause, 1);
            if !matches!(outcome, CallOutcome::Replied(_)) {
                self.output.statistics.failed_one_way_call_count += 1;
                if let Some(mut service) = self.state.services.find_same_service(self.tree, &name, key.service_id)? {
                    service.one_way_failure_count += 1;
                    self.state.services.set_service(&name, Some(service));
                }
            }
        }
        if let Some(caller) = ended_caller {
            record_ended_call(self, &caller, callee.name_hash);
        }
        self.state.credits.release_credit(callee, key.service_id, bytes);
        end_exemption(self, source, key.invocation_id, bytes);
        self.complete_found_slot(key, handle, outcome.into())?;
        Ok(Some(callee))
    }

    /// Completes a slot of an invocation that was just found, and queues the resume that this may cause.
    pub fn complete_found_slot(
        &mut self,
        key: InvocationKey,
        handle: Handle,
        slot_state: SlotState,
    ) -> Result<(), StateError> {
        let (runnable_service, slot_count) =
            self.state.invocations.complete_slot(self.tree, key, handle, slot_state)?;
        self.charge_slot_load(slot_count);
        if let Some(service) = runnable_service {
            self.state.scheduler.push_task(&service, Task::Resume(key));
        }
        Ok(())
    }
}
