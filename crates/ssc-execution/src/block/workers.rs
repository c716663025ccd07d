//! The requests of workers, which lease external calls and report their results.
//!
//! A worker sends a call only after the certified reply to its lease, and the group counts the lease in the same block.
//! So a call without a lease has reached no server. The first response ends a call, and later reports are ignored.

use ssc_types::{
    Attempt, AttemptResult, CallOutcome, EndpointName, LeasedCall, MAX_ATTEMPT_CAUSE_BYTES, MAX_PAYLOAD_BYTES,
    MAX_WORKER_BATCH_LENGTH, MAX_WORKER_WAIT_MS, PublicKey, RejectionReason, StateError, WorkerCommand, WorkerRequest,
};

use crate::block::context::BlockContext;
use crate::block::timed_waits::OpenWait;
use crate::calls::invocation::SlotState;
use crate::calls::invocation_table::build_request_key;
use crate::calls::timed_waits::{ExternalCall, WaitSubject};
use crate::calls::worker_polls::WorkerPoll;
use crate::lifecycle::{SUCCESS, build_reply, is_worker};
use crate::resources::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL, TASK_FUEL};
use crate::scheduler::task::RequestOrigin;
use crate::state::keys::read_required;
use crate::state::outcomes::{build_rejection, reject_missing_service};

/// An upper bound of the encoding of a [`LeasedCall`] beside its request.
const LEASED_CALL_BYTES: usize = 128;

impl OpenWait {
    fn get_call(&self) -> &ExternalCall {
        let WaitSubject::External(call) = &*self.subject else { panic!("{:?} is indexed as a call", self.subject) };
        call
    }
}

fn truncate_cause(cause: &str) -> &str {
    &cause[..cause.floor_char_boundary(MAX_ATTEMPT_CAUSE_BYTES)]
}

impl BlockContext<'_> {
    /// Runs `request` in this block and not through the queue of its service, which results drain.
    pub(super) fn accept_worker_request(
        &mut self,
        origin: &RequestOrigin,
        sender: &PublicKey,
        request: &WorkerRequest,
    ) -> Result<(), StateError> {
        let WorkerRequest { service: name, endpoint, command } = request;
        let Some(service) = self.state.services.find_service(self.tree, name)? else {
            self.complete_request(origin, reject_missing_service(name));
            return Ok(());
        };
        if !is_worker(self.registry, self.tree, sender, (name, service.id), endpoint)? {
            let message = format!(
                "key {sender} is no worker of the endpoint {endpoint} of {name}; add it with `ssc service add-worker`"
            );
            self.complete_request(origin, build_rejection(RejectionReason::NotAuthorized, message));
            return Ok(());
        }
        // The tasks of the block keep half of its fuel.
        if self.output.statistics.fuel_used >= self.limits.max_block_fuel.div_ceil(2) {
            self.withdraw_request(origin);
            return Ok(());
        }
        self.charge_fuel(TASK_FUEL);
        match command {
            WorkerCommand::WaitForCalls(timeout_ms) => {
                let deadline = self.state.clock.timer_time.add_ms((*timeout_ms).min(MAX_WORKER_WAIT_MS));
                let (service_id, service, endpoint) = (service.id, name.clone(), endpoint.clone());
                let poll = WorkerPoll { origin: *origin, service, service_id, endpoint, deadline };
                let sequence = self.state.counters.allocate_sequence();
                self.charge_fuel(STATE_ENTRY_FUEL + self.state.worker_polls.get_count() as u64 * 10);
                if let Err(message) = self.state.worker_polls.insert_poll(self.tree, sequence, poll) {
                    self.complete_request(origin, build_rejection(RejectionReason::Conflict, message));
                }
            }
            &WorkerCommand::Lease { max_count, duration_ms } => {
                match self.grant_leases(service.id, endpoint, max_count as usize, duration_ms)? {
                    Some(calls) => self.complete_lease(origin, service.id, &calls, duration_ms),
                    None => self.withdraw_request(origin),
                }
            }
            WorkerCommand::Report(attempts) => {
                // Each invocation is then loaded once.
                let (mut attempts, waits) = (Vec::from_iter(attempts), &self.state.timed_waits);
                attempts.sort_by_cached_key(|attempt| Some(waits.find_call(service.id, &attempt.id)?.invocation_id));
                attempts.into_iter().try_for_each(|attempt| self.apply_attempt(service.id, endpoint, attempt))?;
                self.complete_request(origin, SUCCESS);
            }
        }
        Ok(())
    }

    /// Returns the leased calls, or `None` if this block has no capacity for their reply.
    fn grant_leases(
        &mut self,
        service_id: u64,
        endpoint: &EndpointName,
        max_count: usize,
        duration_ms: u64,
    ) -> Result<Option<Vec<LeasedCall>>, StateError> {
        // The tasks of the block keep half of their reply bytes.
        if self.output.replies.get_bytes() >= self.limits.max_block_reply_bytes.div_ceil(4) {
            return Ok(None);
        }
        let time = self.state.clock.timer_time;
        let calls = self.state.timed_waits.iter_calls(service_id, endpoint);
        let calls = calls.take_while(|(available_time, _)| *available_time <= time);
        let addresses = Vec::from_iter(calls.take(max_count.min(MAX_WORKER_BATCH_LENGTH)).map(|(_, address)| address));
        let (mut waits, mut leased_calls, mut reply_bytes) = (Vec::new(), Vec::new(), LEASED_CALL_BYTES);
        let mut budget = self.create_load_budget();
        for address in addresses {
            if !budget.admit_invocation(&self.state.invocations, address.build_key(service_id)) {
                if waits.is_empty() {
                    return Ok(None);
                }
                break;
            }
            let wait = self.read_timed_wait(service_id, address)?;
            let call = wait.get_call();
            reply_bytes += call.request_bytes as usize + LEASED_CALL_BYTES;
            if reply_bytes > MAX_PAYLOAD_BYTES {
                break;
            }
            leased_calls.push(LeasedCall {
                id: call.id,
                lease_number: call.lease_count.saturating_add(1),
                remaining_ms: self.state.timer_jumps.compute_due_time(&self.state.clock, wait.timer).get_ms_since(time),
                request: read_required(self.tree, &build_request_key(wait.key, wait.handle))?,
            });
            waits.push(wait);
        }
        let end_time = time.add_ms(duration_ms.min(self.limits.max_wait_ms));
        self.output.statistics.external_lease_count += waits.len() as u64;
        for wait in waits {
            self.change_call(wait, |call| {
                (call.lease_count, call.available_time) = (call.lease_count.saturating_add(1), end_time);
            })?;
        }
        Ok(Some(leased_calls))
    }

    fn change_call(&mut self, wait: OpenWait, change: impl FnOnce(&mut ExternalCall)) -> Result<(), StateError> {
        let OpenWait { key, handle, timer, mut subject } = wait;
        self.state.timed_waits.remove_wait(key, handle, timer.sequence, &subject);
        if let WaitSubject::External(call) = &mut *subject {
            change(call);
        }
        self.state.timed_waits.insert_wait(key, handle, timer.sequence, &subject);
        self.complete_wait(key, handle, SlotState::TimedWait { timer, subject }).map(drop)
    }

    fn apply_attempt(&mut self, service_id: u64, endpoint: &EndpointName, attempt: &Attempt) -> Result<(), StateError> {
        let Some(address) = self.state.timed_waits.find_call(service_id, &attempt.id) else { return Ok(()) };
        let (wait, registry) = (self.read_timed_wait(service_id, address)?, self.registry);
        let (call, reason) = (wait.get_call(), RejectionReason::InvalidRequest);
        let outcome = match &attempt.result {
            _ if call.endpoint != *endpoint => return Ok(()),
            AttemptResult::Response(response) => {
                self.charge_fuel(response.len() as u64 * DATA_BYTE_FUEL);
                let stored_bytes = self.state.invocations.get_suspended_bytes(service_id);
                self.limit_response(CallOutcome::Replied(response.clone()), stored_bytes)
            }
            // The holder of a later lease can still get a response.
            _ if attempt.lease_number != call.lease_count || call.lease_count == 0 => return Ok(()),
            AttemptResult::Retry { delay_ms, cause } => {
                let available_time = self.state.clock.timer_time.add_ms((*delay_ms).into());
                return self.change_call(wait, |call| {
                    (call.available_time, call.last_cause) = (available_time, Some(truncate_cause(cause).into()));
                });
            }
            AttemptResult::InvalidRequest(cause) => call.build_error(registry, 1, reason, truncate_cause(cause)),
            AttemptResult::InvalidResponse(cause) => call.build_error(registry, 0, reason, truncate_cause(cause)),
        };
        self.output.statistics.failed_external_call_count += u64::from(!matches!(outcome, CallOutcome::Replied(_)));
        self.complete_timed_wait(wait, outcome.into())
    }

    /// Completes the polls that have an available call, have timed out or have lost their service.
    #[inline]
    pub(super) fn answer_worker_polls(&mut self) -> Result<(), StateError> {
        let (time, state) = (self.state.clock.timer_time, &mut *self.state);
        if state.worker_polls.get_count() == 0 {
            return Ok(());
        }
        let replies = state.worker_polls.take_answered(self.tree, |tree, poll| {
            if state.services.find_same_service(tree, &poll.service, poll.service_id)?.is_none() {
                return Ok(Some(false));
            }
            let has_call = poll.find_available_time(&state.timed_waits).is_some_and(|start_time| start_time <= time);
            Ok((has_call || poll.deadline <= time).then_some(has_call))
        })?;
        replies.into_iter().for_each(|(origin, has_call)| self.complete_request(&origin, build_reply(&has_call)));
        Ok(())
    }
}
