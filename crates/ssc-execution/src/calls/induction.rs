//! The delivery of calls and responses, from other groups and within the group.

use ssc_messaging::{Callee, Slice, SliceError};
use ssc_runtime::Handle;
use ssc_types::{CallOutcome, FailureReason, GroupId, ROUTE_PAGE_TAG, RejectionReason, StateError};

use crate::block::context::BlockContext;
use crate::calls::call_windows::{WINDOW_MESSAGE_TAG, end_exemption, induct_window_message};
use crate::calls::invocation::SlotState;
use crate::calls::wire::{Incoming, MessageReader, is_call_message, iter_receivers};
use crate::guest::error_reports::{ErrorKind, describe_error, truncate_outcome};
use crate::moves::{
    InductedPages, MOVE_MESSAGE_TAG, count_arrived_bytes, dispatch_call, has_move_message_space, induct_move_message,
    may_send_call, record_ended_call, relay_response, take_foreign_request,
};
use crate::requests::idempotency::complete_idempotency_key;
use crate::requests::{build_rejection, measure_outcome};
use crate::resources::cost::OUTCOME_BYTE_FUEL;
use crate::scheduler::task::{CallOrigin, InvocationKey, Origin, RequestOrigin, Task, compute_task_bytes};

/// The invocations of more responses would not fit the CPU cache.
const MAX_PREFETCHED_RESPONSE_COUNT: usize = 1024;

impl BlockContext<'_> {
    pub fn induct_slices(&mut self, slices: &[Slice]) -> Result<(), StateError> {
        let receivers = slices.iter().flat_map(|slice| slice.messages.iter()).flat_map(iter_receivers);
        // The lookups overlap only without the decoding between them.
        let receivers = Vec::from_iter(receivers.take(MAX_PREFETCHED_RESPONSE_COUNT));
        self.state.invocations.prefetch_invocations(receivers.into_iter().map(|(key, handle)| (key, Some(handle))));
        slices.iter().try_for_each(|slice| self.induct_slice(slice))
    }

    /// Inducts the new messages of `slice`, up to one for which the disks have no space. A stale, forged or misaddressed slice changes nothing.
    fn induct_slice(&mut self, slice: &Slice) -> Result<(), StateError> {
        let source = slice.get_source();
        let induction = match self.state.streams.begin_induction(self.registry, slice) {
            Ok(Some(induction)) => induction,
            Err(SliceError::Broken(_)) => {
                self.state.counters.unavailable_groups.insert(source);
                return Ok(());
            }
            Ok(None) | Err(_) => return Ok(()),
        };
        let (mut verified_caller, mut message_count, mut route_pages) = (None, 0, InductedPages::default());
        for (message_index, message) in (induction.start_index..).zip(induction.messages.clone()) {
            let is_move_message = message.first() == Some(&MOVE_MESSAGE_TAG);
            if (is_move_message && !has_move_message_space(self, source, &message)?)
                || (is_call_message(&message) && !self.may_induct_calls(source, &message))
            {
                break;
            }
            message_count += 1;
            if is_move_message {
                induct_move_message(self, source, &message)?;
                continue;
            }
            if message.first() == Some(&ROUTE_PAGE_TAG) {
                route_pages.induct_page(self, slice, message_index, &message);
                continue;
            }
            if let [WINDOW_MESSAGE_TAG, encoding @ ..] = &message[..] {
                induct_window_message(self, source, encoding);
                continue;
            }
            let mut call_bytes = 0;
            for incoming in MessageReader::new(source, &message) {
                self.output.statistics.inducted_message_count +=
                    u64::from(!matches!(incoming, Incoming::ReplyPart { .. } | Incoming::FanOut(_)));
                match incoming {
                    Incoming::FanOut(invocation) => self.state.outbox.mark_fan_out(source, invocation),
                    Incoming::Response { invocation, handle, outcome } => {
                        self.deliver_response(source, invocation, handle, outcome)?;
                    }
                    Incoming::ReplyPart { invocation, handle, part } => {
                        self.induct_reply_part(source, invocation, handle, part)?
                    }
                    Incoming::Call { callee, mut call, target } => {
                        call.origin.generation = slice.head.continuity.generation;
                        if let Some(target) = target {
                            self.state.shortcut_targets.insert_target(call.origin, target);
                        }
                        if verified_caller.as_ref() != Some(&call.caller) {
                            if self.state.moves.routes.route_service(&call.caller) == source {
                                verified_caller = Some(call.caller.clone());
                            } else if !may_send_call(self, source, &call.caller, &callee) {
                                let message = format!("caller {} does not belong to group {source}", call.caller);
                                self.send_response(
                                    call.origin,
                                    build_rejection(RejectionReason::InvalidRequest, message),
                                )?;
                                continue;
                            }
                        }
                        call_bytes += u64::from(compute_task_bytes(call.payload.argument.len()));
                        if self.state.moves.may_divert_calls() {
                            dispatch_call(self, callee, call, None)?;
                        } else {
                            self.state.scheduler.push_task(&callee, Task::Call(call));
                        }
                    }
                }
            }
            self.count_inducted_calls(call_bytes);
            count_arrived_bytes(self, source, call_bytes);
        }
        route_pages.store_certificates(self, slice);
        self.state.streams.finish_induction(self.registry, induction, message_count, self.state.clock.timer_time);
        Ok(())
    }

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

    fn send_response(&mut self, origin: CallOrigin, mut outcome: CallOutcome) -> Result<(), StateError> {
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
        let Some(invocation) = self.state.invocations.find_invocation(self.tree, key)? else {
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
        } else if let Some(cause) = describe_error(&outcome) {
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
        self.complete_found_slot(key, handle, outcome.into());
        Ok(Some(callee))
    }

    /// Completes a slot of an invocation that was found in this block, and queues the resume that this may cause.
    pub fn complete_found_slot(&mut self, key: InvocationKey, handle: Handle, slot_state: SlotState) {
        if let Some(service) = self.state.invocations.complete_slot(self.tree, key, handle, slot_state) {
            self.state.scheduler.push_task(&service, Task::Resume(key));
        }
    }
}
