//! Running one task: at most one transaction, and the decision whether it commits.
//!
//! | End of the transaction | Effects | Outcome |
//! |---|---|---|
//! | Reply | committed | `Replied` |
//! | Error reply before the first suspension | discarded | `Replied` |
//! | Error reply after a suspension | committed | `Replied` |
//! | Suspension or tail call | committed | later |
//! | Trap, or an exceeded limit or quota | discarded | `Failed` |

mod space;

use std::collections::BTreeMap;

use ssc_runtime::{End, Entry, Handle, Transaction, WaitMode};
use ssc_types::{
    Bytes, CallOutcome, Caller, Failure, FailureReason, MethodCall, MethodName, RejectionReason, ServiceName,
    StateWrite, codec,
};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::calls::abort::abort_invocation;
use crate::calls::invocation::{CONTINUATION_HANDLE, Frame, Invocation, SlotState, Slots, Start, Suspension};
use crate::calls::invocation_table::{InvocationEntry, build_blob_key};
use crate::calls::queued_calls::reject_late_call;
use crate::guest::error_reports::ErrorKind;
use crate::guest::host::{Effects, Reservation, TransactionState};
use crate::lifecycle::{
    Instruction, check_transaction_during_upgrade, delay_during_arrival, run_instruction, save_preimages,
    withdraw_during_arrival,
};
use crate::requests::authorization::{Decision, authorize_update};
use crate::requests::build_rejection;
use crate::requests::idempotency::{open_key_store, run_keyed_update};
use crate::resources::cost::{DATA_BYTE_FUEL, SLOT_FUEL, SUSPENSION_FUEL};
use crate::resources::suspension_limit::SuspendedUsage;
use crate::resources::work_limits::WorkLimits;
use crate::scheduler::task::{InvocationKey, Operation, Origin, QueuedCall, QueuedRequest, RequestOrigin, Task};
use crate::state::keys::read_required;
use crate::state::services::Service;

/// What a transaction runs.
pub struct Step<'a> {
    pub name: &'a ServiceName,
    /// The record to store if the transaction commits. It differs from the stored one during a deployment.
    pub service: Service,
    pub frame: Frame,
    pub entry: Entry<'a>,
    pub argument: &'a [u8],
}

/// How an invocation continues after a transaction.
enum Verdict {
    Commit(CallOutcome),
    Discard(CallOutcome),
    Suspend { continuation: Bytes, missing_count: u32, bytes: u64 },
}

pub fn build_failure(reason: FailureReason, has_committed: bool, message: String) -> CallOutcome {
    CallOutcome::Failed(Failure { reason, has_committed, message })
}

pub fn reject_missing_service(name: &ServiceName) -> CallOutcome {
    build_rejection(RejectionReason::NoSuchService, format!("there is no service {name}"))
}

impl BlockContext<'_> {
    pub fn run_task(&mut self, name: &ServiceName, task: Task) -> Result<(), ExecutionError> {
        match task {
            Task::Resume(key) => self.resume_invocation(name, key),
            Task::Call(call) => self.start_call(name, call),
            Task::Timer(service_id, key) => self.start_timer(name, service_id, key),
            Task::Request(QueuedRequest { origin, caller, accepted_time, operation, argument }) => {
                let instruction = match operation {
                    Operation::Update(method) => {
                        return self.start_update(
                            origin,
                            caller,
                            &MethodCall { service: name.clone(), method, argument },
                        );
                    }
                    Operation::KeyedUpdate(method, key) => {
                        let call = MethodCall { service: name.clone(), method, argument };
                        return run_keyed_update(self, origin, caller, &key, &call);
                    }
                    Operation::Delete => Instruction::Delete,
                    Operation::Deploy(module) => Instruction::Deploy(module, argument.clone()),
                    Operation::Manage => match codec::decode(&argument) {
                        Ok(command) => Instruction::Command(command),
                        Err(_) => {
                            let message = "an earlier protocol version has queued the command; repeat it".into();
                            let rejection = build_rejection(RejectionReason::InvalidRequest, message);
                            return Ok(self.send_outcome(Origin::Request(origin), rejection)?);
                        }
                    },
                };
                let request = QueuedRequest { origin, caller, accepted_time, operation, argument };
                if withdraw_during_arrival(self, name, origin, &request.caller, &instruction)? {
                    return Ok(());
                }
                run_instruction(self, name, &Task::Request(request), instruction)
            }
        }
    }

    fn start_update(&mut self, origin: RequestOrigin, caller: Caller, call: &MethodCall) -> Result<(), ExecutionError> {
        match self.reject_new_update(&origin, &caller, call)? {
            Some(rejection) => Ok(self.send_outcome(Origin::Request(origin), rejection)?),
            None => self.start_method(&call.service, Origin::Request(origin), caller, 0, &call.method, &call.argument),
        }
    }

    /// Returns the rejection of an update that is no retry, if its service is paused, is missing or refuses it.
    pub fn reject_new_update(
        &mut self,
        origin: &RequestOrigin,
        caller: &Caller,
        call: &MethodCall,
    ) -> Result<Option<CallOutcome>, ExecutionError> {
        let name = &call.service;
        if self.state.scheduler.is_paused(name) {
            return Ok(Some(build_rejection(RejectionReason::ServicePaused, format!("service {name} is paused"))));
        }
        let Some(service) = self.state.services.find_service(self.tree, name)? else {
            return Ok(Some(reject_missing_service(name)));
        };
        Ok(match authorize_update(self, service, origin, caller, call)? {
            Decision::Refused(rejection) => Some(rejection),
            Decision::Admitted | Decision::Undeclared => None,
        })
    }

    fn start_call(&mut self, name: &ServiceName, call: QueuedCall) -> Result<(), ExecutionError> {
        let QueuedCall { origin, caller, depth, payload } = call;
        #[cfg(feature = "injection")]
        if let Some(injections) = &self.state.injections
            && let Some(outcome) = injections.intercept_call(name, &payload.method, origin)
        {
            return Ok(self.send_outcome(Origin::Call(origin), outcome)?);
        }
        if let Some(deadline) = payload.start_deadline.filter(|deadline| self.time > *deadline) {
            return Ok(self.send_outcome(Origin::Call(origin), reject_late_call(deadline, self.time))?);
        }
        if let Some(instruction) = Instruction::parse_call(&caller, &payload.method, &payload.argument) {
            let call = QueuedCall { origin, caller, depth, payload };
            if delay_during_arrival(self, name, &call, &instruction)? {
                return Ok(());
            }
            return run_instruction(self, name, &Task::Call(call), instruction);
        }
        let origin = Origin::Call(origin);
        self.start_method(name, origin, Caller::Service(caller), depth, &payload.method, &payload.argument)
    }

    pub fn start_method(
        &mut self,
        name: &ServiceName,
        origin: Origin,
        caller: Caller,
        depth: u32,
        method: &MethodName,
        argument: &[u8],
    ) -> Result<(), ExecutionError> {
        let Some(service) = self.state.services.find_service(self.tree, name)? else {
            return Ok(self.send_outcome(origin, reject_missing_service(name))?);
        };
        self.charge_module_load(service.module_id)?;
        let (_, module) = self.modules.load_module(self.tree, service.module_id)?;
        let Some(method) = module.find_method(method.as_str()) else {
            let message = format!("service {name} has no method {method}");
            if origin == Origin::Timer {
                self.report_errors(name, service.id, ErrorKind::FailedTimer, message.clone(), 1);
            }
            return Ok(self.send_outcome(origin, build_rejection(RejectionReason::NoSuchMethod, message))?);
        };
        let frame = Frame { origin, caller, module_id: service.module_id, depth, await_count: 0 };
        self.start_invocation(Step { name, service, frame, entry: Entry::Method(method), argument }).map(drop)
    }

    /// Returns whether the first transaction has replied.
    pub fn start_invocation(&mut self, step: Step) -> Result<bool, ExecutionError> {
        let mut key = InvocationKey { service_id: step.service.id, invocation_id: 0 };
        let origin = step.frame.origin;
        let mut invocation = Invocation { service: step.name.clone(), suspension: None, slots: Slots::default() };
        let method_index = if let Entry::Method(method) = step.entry { method.index } else { 0 };
        let outcome = self.run_step(step, Start { time: self.time, method_index }, &mut key, &mut invocation)?;
        if !invocation.is_finished() {
            self.state.invocations.put_entry(self.tree, key, InvocationEntry::new(invocation));
        }
        let has_replied = matches!(outcome, Some(CallOutcome::Replied(_)));
        outcome.map_or(Ok(()), |outcome| self.send_outcome(origin, outcome))?;
        Ok(has_replied)
    }

    fn resume_invocation(&mut self, name: &ServiceName, mut key: InvocationKey) -> Result<(), ExecutionError> {
        let Some(service) = self.state.services.find_same_service(self.tree, name, key.service_id)? else {
            return Ok(abort_invocation(self, key)?);
        };
        let Some(mut entry) = self.state.invocations.take_suspended(self.tree, key)? else { return Ok(()) };
        let Suspension { frame, start, continuation, .. } =
            entry.invocation.suspension.take().expect("it is suspended");
        let continuation = match continuation {
            Some(continuation) => continuation,
            None => {
                let blob_key = build_blob_key(key, CONTINUATION_HANDLE);
                let continuation = read_required(self.tree, &blob_key)?;
                self.tree.delete(&blob_key);
                continuation
            }
        };
        let origin = frame.origin;
        let step = Step { name, service, frame, entry: Entry::Resume(&continuation), argument: &[] };
        let outcome = self.run_step(step, start, &mut key, &mut entry.invocation)?;
        self.state.invocations.put_entry(self.tree, key, entry);
        Ok(outcome.map_or(Ok(()), |outcome| self.send_outcome(origin, outcome))?)
    }

    /// Runs one transaction, updates `invocation`, and returns its outcome if it has ended.
    fn run_step(
        &mut self,
        step: Step,
        start: Start,
        key: &mut InvocationKey,
        invocation: &mut Invocation,
    ) -> Result<Option<CallOutcome>, ExecutionError> {
        let Step { name, service, mut frame, entry, argument } = step;
        self.charge_module_load(frame.module_id)?;
        let last_old_handle = invocation.slots.last_handle;
        let previous_bytes = match entry {
            Entry::Resume(continuation) => Some(invocation.slots.compute_bytes_without_outcomes(continuation)),
            _ => None,
        };
        let mut transaction = TransactionState {
            name,
            service,
            key: *key,
            caller: &frame.caller,
            depth: frame.depth,
            argument,
            requested_method: None,
            reservations: self.release_reservations(service.id, &mut invocation.slots),
            slots: &mut invocation.slots,
            effects: Effects::default(),
        };
        let Transaction { fuel_used, end } = self.run_task_guest(frame.module_id, entry, &mut transaction)?;
        let slot_count = transaction.slots.entries.len() as u64;
        self.charge_fuel(fuel_used + slot_count * SLOT_FUEL + argument.len() as u64 * DATA_BYTE_FUEL);

        // The new module may admit other subscribers.
        transaction.effects.events.revokes_subscriptions |= entry == Entry::PostUpgrade;
        let earlier_sequence = self.find_earlier_sequence(frame.origin, *key)?;
        let limits = self.compute_work_limits(earlier_sequence);
        let mut verdict = self.compute_verdict(&limits, &mut transaction, entry, &frame, previous_bytes, end);
        if let Origin::Request(origin @ RequestOrigin { holds_idempotency_key: true, .. }) = &frame.origin {
            let has_effects = match verdict {
                Verdict::Commit(_) => !transaction.effects.is_empty(),
                Verdict::Discard(_) => false,
                Verdict::Suspend { .. } => true,
            } || frame.await_count > 0;
            if let Some(refusal) = open_key_store(self).observe_keyed_transaction(origin, has_effects)? {
                verdict = Verdict::Discard(refusal);
            }
        }
        let verdict = self.limit_space(&transaction, &frame, verdict)?;
        let is_committed = !matches!(verdict, Verdict::Discard(_));
        let is_ended = !matches!(verdict, Verdict::Suspend { .. });
        if let Verdict::Discard(CallOutcome::Failed(failure)) = &verdict {
            self.output.push_log_line(name, &failure.message);
            transaction.effects.log.push_line(failure.message.clone(), true);
        }
        // A failed `init` leaves no service that could have a log.
        if !transaction.effects.log.is_empty() && (is_committed || entry != Entry::Init) {
            let fuel = self.append_log(service.id, std::mem::take(&mut transaction.effects.log))?;
            self.charge_fuel(fuel);
        }
        let mut new_service = service;
        if is_committed {
            if key.invocation_id == 0 && slot_count > 0 {
                key.invocation_id = self.state.counters.allocate_sequence();
                transaction.key = *key;
            }
            if self.state.upgrades.contains_service(name) {
                check_transaction_during_upgrade(self, &transaction)?;
            }
            if service.snapshot_id != 0 {
                let timer_keys = transaction.effects.timers.iter_deleted_keys(service.id);
                let event_keys = self.list_replaced_event_keys(&service, &transaction.effects.events);
                let storage_keys = self.state.service_states.list_written_keys(&transaction.effects.storage);
                save_preimages(
                    self,
                    &mut transaction.service,
                    storage_keys.into_iter().chain(event_keys).chain(timer_keys),
                )?;
            }
            let shortcut = match &verdict {
                Verdict::Suspend { continuation, .. } => self.send_notice(&transaction, frame.origin, continuation),
                _ => None,
            };
            new_service = self.commit_effects(&mut transaction, shortcut)?;
        } else {
            self.discard_effects(transaction, last_old_handle);
        }
        if frame.await_count > 0 {
            new_service.one_way_failure_count +=
                self.report_unread_responses(name, *key, &invocation.slots, is_ended)?;
        }
        let sleep_change = self.settle_slots(*key, &mut invocation.slots, last_old_handle, is_ended);
        new_service.timer_count = new_service.timer_count.strict_add_signed(sleep_change);
        if new_service != service || (is_committed && matches!(entry, Entry::Init | Entry::PostUpgrade)) {
            self.state.services.set_service(name, Some(new_service));
        }
        match verdict {
            Verdict::Commit(outcome) | Verdict::Discard(outcome) => {
                if frame.await_count > 0 {
                    self.remove_timer_sequence(frame.origin, *key)?;
                }
                if frame.origin == Origin::Timer {
                    self.report_timer_outcome(name, service.id, (frame.module_id, start.method_index), &outcome)?;
                }
                Ok(Some(outcome))
            }
            Verdict::Suspend { continuation, missing_count, bytes } => {
                self.charge_fuel(SUSPENSION_FUEL);
                if let Some(sequence) = earlier_sequence.filter(|_| frame.await_count == 0) {
                    self.insert_timer_sequence(*key, sequence);
                }
                frame.await_count += 1;
                invocation.suspension =
                    Some(Suspension { frame, start, continuation: Some(continuation), missing_count, bytes });
                if missing_count == 0 {
                    self.state.scheduler.push_task(name, Task::Resume(*key));
                }
                Ok(None)
            }
        }
    }

    /// Charges the block and the service's share, but not the transaction, whose result must not depend on other services.
    pub fn charge_module_load(&mut self, module_id: u64) -> Result<(), ExecutionError> {
        self.make_module_resident(module_id).map(|fuel| self.charge_fuel(fuel))
    }

    /// Prepares `slots` for a transaction, and returns the credits that were reserved for each callee.
    fn release_reservations(&mut self, service_id: u64, slots: &mut Slots) -> BTreeMap<u64, Reservation> {
        let mut reservations = BTreeMap::<_, Reservation>::new();
        for slot in &mut slots.entries {
            slot.is_awaited = false;
            if let SlotState::Reservation { callee, bytes } = slot.state {
                self.state.credits.release_credit(callee, service_id, bytes);
                let reservation = reservations.entry(callee.name_hash).or_default();
                reservation.call_count += 1;
                reservation.bytes += u64::from(bytes);
                slot.state = SlotState::Ready;
            }
        }
        reservations
    }

    fn compute_verdict(
        &self,
        limits: &WorkLimits,
        transaction: &mut TransactionState,
        entry: Entry,
        &Frame { origin, await_count, .. }: &Frame,
        previous_bytes: Option<u64>,
        end: End,
    ) -> Verdict {
        let has_committed = await_count > 0;
        let discard = |reason, message| Verdict::Discard(build_failure(reason, has_committed, message));
        let is_deployment = matches!(entry, Entry::Init | Entry::PostUpgrade);
        let suspend = |transaction: &mut TransactionState, continuation: Bytes, handles: &[Handle], mode| {
            let missing_count = match transaction.slots.await_handles(handles, mode) {
                Ok(missing_count) => missing_count,
                Err(handle) => return discard(FailureReason::Trapped, format!("handle {handle} is not open")),
            };
            let bytes = transaction.slots.compute_suspended_bytes(&continuation);
            // An outcome is counted when it arrives, so keeping it is no growth.
            let outcome_bytes = bytes - transaction.slots.compute_bytes_without_outcomes(&continuation);
            let previous_bytes = previous_bytes.map(|previous_bytes| previous_bytes + outcome_bytes);
            match self.check_suspension(limits, transaction.service.id, bytes, previous_bytes) {
                Ok(()) => Verdict::Suspend { continuation, missing_count, bytes },
                Err(message) => discard(FailureReason::LimitExceeded, message),
            }
        };
        let verdict = match end {
            End::Failed { reason, message } => return discard(reason, message),
            End::Replied { value, is_error: true } if is_deployment => {
                let error = value[..value.len().min(256)].escape_ascii();
                return discard(FailureReason::Aborted, format!("the deployment returned the CBOR error {error}"));
            }
            End::Replied { value, is_error: true } if !has_committed => {
                return Verdict::Discard(CallOutcome::Replied(value));
            }
            End::Replied { value, .. } => Verdict::Commit(CallOutcome::Replied(value)),
            End::Suspended { .. } | End::TailCall { .. } if is_deployment => {
                return discard(FailureReason::LimitExceeded, "init and post_upgrade must not await".into());
            }
            End::Suspended { .. } if u64::from(await_count) >= limits.max_await_count => {
                return discard(FailureReason::LimitExceeded, format!("the invocation exceeds {await_count} awaits"));
            }
            End::Suspended { continuation, handles, mode } => suspend(transaction, continuation, &handles, mode),
            End::TailCall { handle, .. } if !transaction.slots.has_untaken_call(handle) => {
                return discard(FailureReason::Trapped, format!("handle {handle} is not an open call"));
            }
            // The call is dropped, so the group reports its error.
            End::TailCall { .. } if !origin.receives_reply() => Verdict::Commit(CallOutcome::Replied(Bytes::new())),
            End::TailCall { prefix, handle } => {
                transaction.slots.set_tail_call(handle);
                suspend(transaction, prefix, &[handle], WaitMode::All)
            }
        };
        if let Verdict::Discard(_) = verdict {
            return verdict;
        }
        let TransactionState { service, effects, .. } = transaction;
        let event_bytes =
            self.compute_event_usage(service, &effects.events).compute_growth_bytes(&service.events.usage);
        match self.check_growth(limits, service, effects.get_growth_bytes() + event_bytes, has_committed) {
            Ok(()) => verdict,
            Err(message) => discard(FailureReason::StorageFull, message),
        }
    }

    /// Applies [`SuspendedUsage::admits_suspension`]. For a new invocation, the reservations of incoming moves count as used.
    fn check_suspension(
        &self,
        limits: &WorkLimits,
        service_id: u64,
        bytes: u64,
        previous_bytes: Option<u64>,
    ) -> Result<(), String> {
        let is_started = previous_bytes.is_some();
        let reserved_bytes = if is_started { 0 } else { self.state.moves.compute_reserved_suspended_bytes() };
        let total_bytes = self.state.invocations.get_total_suspended_bytes() + reserved_bytes;
        let service_bytes = self.state.invocations.get_suspended_bytes(service_id);
        let max_bytes = limits.max_suspended_bytes;
        if (SuspendedUsage { total_bytes, service_bytes }).admits_suspension(max_bytes, bytes, previous_bytes) {
            return Ok(());
        }
        Err(format!(
            "a suspension of {bytes} bytes exceeds the service's share of max_suspended_bytes = {max_bytes}: the \
             service uses {service_bytes} bytes and the group {total_bytes}"
        ))
    }
}
