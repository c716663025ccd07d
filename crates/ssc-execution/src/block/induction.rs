//! The phase that delivers the messages of other groups.
//!
//! A puller sends the rest of a partly inducted slice only after a timeout, and all calls of the stream wait for that. So only
//! a lack of disk space or of memory may end a slice early, and never a budget of work.

use ssc_messaging::{Slice, SliceError};
use ssc_types::{Bytes, GroupId, RejectionReason, ServiceName, StateError, prefetch_value};

use crate::Payload;
use crate::block::call_windows::induct_window_message;
use crate::block::context::BlockContext;
use crate::calls::message_kind::MessageKind;
use crate::calls::wire::{Incoming, MessageReader, iter_receivers};
use crate::moves::{
    InductedPages, count_arrived_bytes, dispatch_call, has_move_message_space, induct_move_message, is_call_fenced,
    may_send_call, reject_earlier_argument,
};
use crate::scheduler::task::{QueuedCall, Task, compute_task_bytes};
use crate::state::outcomes::build_rejection;

/// The invocations of more responses would not fit the CPU cache.
const MAX_PREFETCHED_RESPONSE_COUNT: usize = 1024;
/// The processor itself prefetches the remainder of a longer slice.
const MAX_PREFETCHED_SLICE_BYTES: usize = 2 << 10;

/// Inducted responses to large invocations, each with its invocation ID and its source. Their delivery by ID loads each invocation once.
type GroupedResponses = Vec<(u64, GroupId, Incoming)>;

impl BlockContext<'_> {
    pub fn induct_payloads(&mut self, payloads: &[&Payload]) -> Result<(), StateError> {
        let mut responses = GroupedResponses::new();
        payloads.iter().try_for_each(|payload| self.induct_slices(&payload.slices, &mut responses))?;
        self.deliver_grouped_responses(&mut responses)
    }

    fn deliver_grouped_responses(&mut self, responses: &mut GroupedResponses) -> Result<(), StateError> {
        responses.sort_by_key(|(invocation_id, ..)| *invocation_id);
        responses.drain(..).try_for_each(|(_, source, incoming)| self.induct_response(source, incoming))
    }

    fn induct_slices(&mut self, slices: &[Slice], responses: &mut GroupedResponses) -> Result<(), StateError> {
        self.state.streams.prefetch_pairs(slices.iter().map(Slice::get_source));
        self.state.outbox.prefetch_responses(slices.iter().map(Slice::get_source));
        for encoding in slices.iter().map(|slice| slice.messages.get_encoding()) {
            prefetch_value(&encoding[..encoding.len().min(MAX_PREFETCHED_SLICE_BYTES)]);
        }
        let receivers = slices.iter().flat_map(|slice| slice.messages.iter()).flat_map(iter_receivers);
        // The lookups overlap only without the decoding between them.
        let receivers = Vec::from_iter(receivers.take(MAX_PREFETCHED_RESPONSE_COUNT));
        self.state.invocations.prefetch_invocations(receivers.into_iter().map(|(key, handle)| (key, Some(handle))));
        slices.iter().try_for_each(|slice| self.induct_slice(slice, responses))
    }

    /// Inducts the new messages of `slice`, up to one for which the group has no space. A stale, forged or misaddressed slice changes nothing.
    fn induct_slice(&mut self, slice: &Slice, responses: &mut GroupedResponses) -> Result<(), StateError> {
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
            let kind = MessageKind::classify_message(&message);
            if !matches!(kind, MessageKind::Calls | MessageKind::Responses) {
                // Such a message may rely on the delivery of all earlier responses.
                self.deliver_grouped_responses(responses)?;
            }
            match kind {
                #[cfg(feature = "test-release")]
                MessageKind::Responses if super::test_release::induct_greeting(self, &message) => {}
                MessageKind::Calls if !self.may_induct_calls(source, &message) => break,
                MessageKind::Move if !has_move_message_space(self, source, &message)? => break,
                MessageKind::Calls | MessageKind::Responses => {
                    self.induct_items(slice, &message, &mut verified_caller, responses)?
                }
                MessageKind::Move => induct_move_message(self, source, &message)?,
                MessageKind::RoutePage => route_pages.induct_page(self, slice, message_index, &message),
                MessageKind::Window => induct_window_message(self, source, &message[1..]),
            }
            message_count += 1;
        }
        route_pages.store_certificates(self, slice);
        self.state.streams.finish_induction(self.registry, induction, message_count, self.state.clock.timer_time);
        Ok(())
    }

    /// Delivers the calls and responses of one `message` of `slice`, or adds them to `responses`. The source is known to host `verified_caller`.
    fn induct_items(
        &mut self,
        slice: &Slice,
        message: &Bytes,
        verified_caller: &mut Option<ServiceName>,
        responses: &mut GroupedResponses,
    ) -> Result<(), StateError> {
        let (source, mut call_bytes) = (slice.get_source(), 0);
        for incoming in MessageReader::new(source, message) {
            self.output.statistics.inducted_message_count +=
                u64::from(!matches!(incoming, Incoming::ReplyPart { .. } | Incoming::FanOut(_)));
            match incoming {
                Incoming::FanOut(invocation) => self.state.outbox.mark_fan_out(source, invocation),
                Incoming::Response { invocation, .. } | Incoming::ReplyPart { invocation, .. } => {
                    if self.needs_single_load(invocation) {
                        responses.push((invocation.invocation_id, source, incoming));
                    } else {
                        self.induct_response(source, incoming)?;
                    }
                }
                Incoming::Call { callee, mut call, target } => {
                    call.origin.generation = slice.head.continuity.generation;
                    if let Some(target) = target {
                        self.state.shortcut_targets.insert_target(call.origin, target);
                    }
                    call_bytes += self.induct_call(callee, call, verified_caller)?;
                }
            }
        }
        self.count_inducted_calls(call_bytes);
        count_arrived_bytes(self, source, call_bytes);
        Ok(())
    }

    #[inline]
    fn induct_response(&mut self, source: GroupId, incoming: Incoming) -> Result<(), StateError> {
        match incoming {
            Incoming::Response { invocation, handle, outcome } => {
                self.deliver_response(source, invocation, handle, outcome).map(drop)
            }
            Incoming::ReplyPart { invocation, handle, part } => {
                self.induct_reply_part(source, invocation, handle, part)
            }
            Incoming::Call { .. } | Incoming::FanOut(_) => unreachable!("{incoming:?} answers no call"),
        }
    }

    /// Queues or forwards `call` and returns its size, or rejects it and returns 0 if its source cannot have sent it or it precedes a fence.
    #[inline]
    fn induct_call(
        &mut self,
        callee: ServiceName,
        call: QueuedCall,
        verified_caller: &mut Option<ServiceName>,
    ) -> Result<u64, StateError> {
        let source = call.origin.group;
        if verified_caller.as_ref() != Some(&call.caller) {
            if self.state.moves.routes.route_service(&call.caller) == source {
                *verified_caller = Some(call.caller.clone());
            } else if !may_send_call(self, source, &call.caller, &callee) {
                let message = format!("caller {} does not belong to group {source}", call.caller);
                self.send_response(call.origin, build_rejection(RejectionReason::InvalidRequest, message))?;
                return Ok(0);
            }
        }
        if is_call_fenced(self, &call.origin, &callee, &call.payload.method) {
            self.send_response(call.origin, reject_earlier_argument(&callee, &call.payload.method))?;
            return Ok(0);
        }
        let bytes = compute_task_bytes(call.payload.argument.len());
        if self.state.moves.may_divert_calls() {
            dispatch_call(self, callee, call, None)?;
        } else {
            self.state.scheduler.push_task(&callee, Task::Call(Box::new(call)));
        }
        Ok(bytes.into())
    }
}
