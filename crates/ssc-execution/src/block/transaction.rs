//! One transaction of an invocation: it runs the guest, decides the [`Verdict`], and applies that.

mod postponement;
mod space;

use std::collections::BTreeMap;

use ssc_runtime::{End, Entry};
use ssc_store::count_disk_waits;
use ssc_types::{CallOutcome, FailureReason, ServiceName, StateWrite};

use self::postponement::{lacks_space, needs_suspension_space};
use crate::ExecutionError;
use crate::block::abort::abort_invocation;
use crate::block::context::BlockContext;
use crate::block::disk_space::SMALL_STEP_BYTES;
use crate::block::error_reports::describe_error;
use crate::calls::invocation::{CONTINUATION_HANDLE, Frame, Invocation, SlotState, Slots, Start, Suspension};
use crate::calls::invocation_table::{InvocationEntry, build_blob_key};
use crate::calls::verdict::{Verdict, VerdictInput};
use crate::guest::host::{Effects, Reservation, TransactionState};
use crate::guest::run_cost::GuestRun;
use crate::lifecycle::{check_transaction_during_upgrade, save_preimages};
use crate::requests::idempotency::open_key_store;
use crate::resources::cost::{DATA_BYTE_FUEL, SLOT_FUEL, SUSPENSION_FUEL};
use crate::resources::suspension_limit::SuspendedUsage;
use crate::resources::work_limits::WorkLimits;
use crate::scheduler::task::{InvocationKey, Origin, RequestOrigin, Task};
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

/// The state of an invocation after a transaction.
enum StepEnd {
    Ended(CallOutcome),
    Suspended,
    /// The transaction has this frame, and was discarded to be [repeated](postponement).
    Postponed(Frame),
}

impl StepEnd {
    fn into_outcome(self) -> Option<CallOutcome> {
        if let Self::Ended(outcome) = self { Some(outcome) } else { None }
    }
}

impl BlockContext<'_> {
    /// Returns whether the first transaction has replied.
    pub fn start_invocation(&mut self, mut step: Step) -> Result<bool, ExecutionError> {
        if !matches!(step.frame.origin, Origin::Call(_)) {
            step.frame.depth = self.output.task_lineage.build_root_depth();
        }
        let mut key = InvocationKey { service_id: step.service.id, invocation_id: 0 };
        let origin = step.frame.origin;
        let mut invocation = Invocation { service: step.name.clone(), suspension: None, slots: Slots::default() };
        if let Some(run) = self.output.started_timer_run.take() {
            invocation.slots.push_slot(SlotState::TimerRun(run), false);
        }
        let method_index = if let Entry::Method(method) = step.entry { method.index } else { 0 };
        let outcome =
            self.run_step(step, Start { time: self.time, method_index }, &mut key, &mut invocation)?.into_outcome();
        if !invocation.is_finished() {
            self.state.invocations.put_entry(self.tree, key, InvocationEntry::new(invocation));
        }
        self.wake_signal_waiters(key.service_id)?;
        let has_replied = matches!(outcome, Some(CallOutcome::Replied(_)));
        outcome.map_or(Ok(()), |outcome| self.send_outcome(origin, outcome))?;
        Ok(has_replied)
    }

    pub(super) fn resume_invocation(
        &mut self,
        name: &ServiceName,
        mut key: InvocationKey,
    ) -> Result<(), ExecutionError> {
        let Some(service) = self.state.services.find_same_service(self.tree, name, key.service_id)? else {
            return Ok(abort_invocation(self, key)?);
        };
        let Some(mut entry) = self.state.invocations.take_suspended(self.tree, key)? else { return Ok(()) };
        self.charge_slot_load(if entry.is_changed() { 0 } else { entry.invocation.slots.entries.len() as u64 });
        let Suspension { frame, start, continuation, bytes, .. } =
            entry.invocation.suspension.take().expect("it is suspended");
        let blob_key = continuation.is_none().then(|| build_blob_key(key, CONTINUATION_HANDLE));
        let continuation = match &blob_key {
            Some(blob_key) => read_required(self.tree, blob_key)?,
            None => continuation.expect("it is in no blob"),
        };
        let origin = frame.origin;
        let step = Step { name, service, frame, entry: Entry::Resume(&continuation), argument: &[] };
        let outcome = match self.run_step(step, start, &mut key, &mut entry.invocation)? {
            StepEnd::Postponed(frame) => {
                let continuation = blob_key.is_none().then_some(continuation);
                entry.invocation.suspension = Some(Suspension { frame, start, continuation, missing_count: 1, bytes });
                None
            }
            end => {
                blob_key.iter().for_each(|blob_key| self.tree.delete(blob_key));
                end.into_outcome()
            }
        };
        self.state.invocations.put_entry(self.tree, key, entry);
        self.wake_signal_waiters(key.service_id)?;
        Ok(outcome.map_or(Ok(()), |outcome| self.send_outcome(origin, outcome))?)
    }

    /// Runs one transaction, and updates `invocation`.
    fn run_step(
        &mut self,
        step: Step,
        start: Start,
        key: &mut InvocationKey,
        invocation: &mut Invocation,
    ) -> Result<StepEnd, ExecutionError> {
        let Step { name, service, frame, entry, argument } = step;
        self.charge_module_load(frame.module_id)?;
        let last_old_handle = invocation.slots.last_handle;
        let previous_bytes = match entry {
            Entry::Resume(continuation) => Some(invocation.slots.compute_bytes_without_outcomes(continuation)),
            _ => None,
        };
        let has_drawn_value = invocation.slots.has_drawn_value();
        let may_await_disks = previous_bytes.is_some_and(|bytes| self.may_await_disks(bytes, &invocation.slots));
        let may_postpone = (has_drawn_value || may_await_disks) && invocation.slots.get_tail_call().is_none();
        let previous_slots = may_postpone.then(|| invocation.slots.clone());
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
            max_read_count: u64::MAX,
            max_search_count: u64::MAX,
            skipped_keys: None,
        };
        let (result, wait_count) = count_disk_waits(|| self.run_task_guest(frame.module_id, entry, &mut transaction));
        let GuestRun { end, cost } = result?;
        self.charge_run((name, service.id), cost, wait_count);
        let slot_count = transaction.slots.entries.len() as u64;
        self.charge_fuel(slot_count * SLOT_FUEL + argument.len() as u64 * DATA_BYTE_FUEL);

        // The new module may admit other subscribers.
        transaction.effects.events.revokes_subscriptions |= entry == Entry::PostUpgrade;
        let earlier_sequence = self.find_earlier_sequence(frame.origin, *key)?;
        let limits = self.compute_work_limits(earlier_sequence);
        let is_suspension = needs_suspension_space(&end, &frame, &limits);
        let verdict = self.compute_verdict(&limits, &mut transaction, entry, &frame, previous_bytes, end);
        let verdict = self.limit_idempotency_keys(&transaction, &frame, verdict)?;
        let awaits_disks = may_await_disks && self.lacks_small_step_space(&transaction, &verdict);
        let would_commit = verdict.is_committed();
        let verdict = self.limit_space(&transaction, &frame, verdict)?;
        self.write_log(&mut transaction, entry, &verdict)?;
        let (is_committed, is_ended) = (verdict.is_committed(), verdict.get_continuation().is_none());
        let mut new_service = service;
        if is_committed {
            new_service = self.commit_transaction(&mut transaction, frame.origin, &verdict)?;
            *key = transaction.key;
        } else {
            self.discard_effects(&mut transaction, last_old_handle);
            if would_commit && (1..=SMALL_STEP_BYTES).contains(&self.output.started_timer_bytes) {
                self.output.is_started_timer_postponed = true;
                return Ok(StepEnd::Postponed(frame));
            }
            let is_postponed = awaits_disks || (has_drawn_value && lacks_space(&verdict, is_suspension));
            if let Some(slots) = previous_slots.filter(|_| is_postponed) {
                invocation.slots = self.postpone_resumption((name, service), *key, start.time, slots);
                return Ok(StepEnd::Postponed(frame));
            }
        }
        if frame.await_count > 0 {
            new_service.one_way_failure_count +=
                self.report_unread_responses(name, *key, &invocation.slots, is_ended)?;
        }
        let timer_run =
            invocation.slots.get_timer_run().map(|run| (run.clone(), invocation.slots.get_tail_call().is_some()));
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
                    let method = (frame.module_id, start.method_index);
                    let cause = match timer_run {
                        Some((_, has_tail_call)) => self.describe_run_error(method, &outcome, has_tail_call)?,
                        None => describe_error(&outcome),
                    };
                    if let Some(cause) = &cause {
                        self.report_timer_error(name, service.id, method, cause)?;
                    }
                    if let Some((run, _)) = timer_run {
                        self.finish_timer_run(name, service.id, &run, cause.is_some())?;
                    }
                }
                Ok(StepEnd::Ended(outcome))
            }
            Verdict::Suspend { continuation, missing_count, bytes } => {
                let frame = Frame { await_count: frame.await_count + 1, ..frame };
                let suspension = Suspension { frame, start, continuation: Some(continuation), missing_count, bytes };
                self.record_suspension(name, *key, invocation.suspension.insert(suspension), earlier_sequence);
                Ok(StepEnd::Suspended)
            }
        }
    }

    /// Charges a new `suspension`, keeps the earlier limits of its timer, and queues its resumption if it awaits nothing.
    fn record_suspension(
        &mut self,
        name: &ServiceName,
        key: InvocationKey,
        suspension: &Suspension,
        earlier_sequence: Option<u64>,
    ) {
        self.charge_fuel(SUSPENSION_FUEL);
        if let Some(sequence) = earlier_sequence.filter(|_| suspension.frame.await_count == 1) {
            self.insert_timer_sequence(key, sequence);
        }
        if suspension.missing_count == 0 {
            self.state.scheduler.push_task(name, Task::Resume(key));
        }
    }

    /// Returns `verdict`, or a refusal if the update has an idempotency key that cannot be stored.
    #[inline]
    fn limit_idempotency_keys(
        &mut self,
        transaction: &TransactionState,
        frame: &Frame,
        verdict: Verdict,
    ) -> Result<Verdict, ExecutionError> {
        let Origin::Request(origin @ RequestOrigin { holds_idempotency_key: true, .. }) = &frame.origin else {
            return Ok(verdict);
        };
        let has_effects = match verdict {
            Verdict::Commit(_) => !transaction.effects.is_empty(),
            Verdict::Discard(_) => false,
            Verdict::Suspend { .. } => true,
        } || frame.await_count > 0;
        Ok(open_key_store(self).observe_keyed_transaction(origin, has_effects)?.map_or(verdict, Verdict::Discard))
    }

    /// Appends the lines and the failure of `transaction` to the log of its service.
    #[inline]
    fn write_log(
        &mut self,
        transaction: &mut TransactionState,
        entry: Entry,
        verdict: &Verdict,
    ) -> Result<(), ExecutionError> {
        if let Verdict::Discard(CallOutcome::Failed(failure)) = verdict {
            self.output.push_log_line(transaction.name, &failure.message);
            transaction.effects.log.push_line(failure.message.clone(), true);
        }
        // A failed `init` leaves no service that could have a log.
        if !transaction.effects.log.is_empty() && (verdict.is_committed() || entry != Entry::Init) {
            let fuel = self.append_log(transaction.service.id, std::mem::take(&mut transaction.effects.log))?;
            self.charge_fuel(fuel);
        }
        Ok(())
    }

    /// Shows `transaction` to a pending upgrade and an open snapshot, and commits it. Returns the updated service record.
    fn commit_transaction(
        &mut self,
        transaction: &mut TransactionState,
        origin: Origin,
        verdict: &Verdict,
    ) -> Result<Service, ExecutionError> {
        if let Verdict::Commit(CallOutcome::Replied(reply)) = verdict
            && !origin.receives_reply()
        {
            transaction.effects.refusals.observe_discarded_reply(reply);
        }
        if transaction.key.invocation_id == 0 && !transaction.slots.entries.is_empty() {
            transaction.key.invocation_id = self.state.counters.allocate_sequence();
        }
        if self.state.upgrades.contains_service(transaction.name) {
            check_transaction_during_upgrade(self, transaction)?;
        }
        if transaction.service.snapshot_id != 0 {
            let TransactionState { service, effects, key, .. } = transaction;
            let timer_keys = effects.timers.iter().flat_map(|timers| timers.iter_deleted_keys(key.service_id));
            let event_keys = self.list_replaced_event_keys(service, &effects.events);
            let storage_keys = self.state.service_states.list_written_keys(&effects.storage);
            save_preimages(self, service, storage_keys.into_iter().chain(event_keys).chain(timer_keys))?;
        }
        let shortcut = verdict.get_continuation().and_then(|prefix| self.send_notice(transaction, origin, prefix));
        Ok(self.commit_effects(transaction, shortcut)?)
    }

    /// Charges the block and the service's share, but not the transaction, whose result must not depend on other services.
    pub fn charge_module_load(&mut self, module_id: u64) -> Result<(), ExecutionError> {
        self.make_module_resident(module_id).map(|fuel| self.charge_fuel(fuel))
    }

    /// Prepares `slots` for a transaction, and returns the credits that were reserved for each callee.
    fn release_reservations(&mut self, service_id: u64, slots: &mut Slots) -> Option<BTreeMap<u64, Reservation>> {
        let mut reservations = None::<BTreeMap<_, Reservation>>;
        for slot in &mut slots.entries {
            slot.is_awaited = false;
            if let SlotState::Reservation { callee, bytes } = slot.state {
                self.state.credits.release_credit(callee, service_id, bytes);
                let reservation = reservations.get_or_insert_default().entry(callee.name_hash).or_default();
                reservation.call_count += 1;
                reservation.bytes += u64::from(bytes);
                slot.state = SlotState::Ready;
            }
        }
        reservations
    }

    /// Decides the verdict within the limits on suspensions and on the storage of the service.
    #[inline]
    fn compute_verdict(
        &self,
        limits: &WorkLimits,
        transaction: &mut TransactionState,
        entry: Entry,
        frame: &Frame,
        previous_bytes: Option<u64>,
        end: End,
    ) -> Verdict {
        let TransactionState { service, effects, slots, .. } = transaction;
        let measure_usage = || {
            // For a new invocation, the reservations of incoming moves count as used.
            let reserved_bytes =
                previous_bytes.map_or_else(|| self.state.moves.compute_reserved_suspended_bytes(), |_| 0);
            SuspendedUsage {
                total_bytes: self.state.invocations.get_total_suspended_bytes() + reserved_bytes,
                service_bytes: self.state.invocations.get_suspended_bytes(service.id),
            }
        };
        let verdict = VerdictInput { limits, frame, entry, previous_bytes, measure_usage }.compute_verdict(end, slots);
        if !verdict.is_committed() {
            return verdict;
        }
        let event_bytes =
            self.compute_event_usage(service, &effects.events).compute_growth_bytes(&service.events.usage);
        match self.check_growth(
            limits,
            service,
            effects.get_limited_growth_bytes() + event_bytes,
            frame.await_count > 0,
        ) {
            Ok(()) => verdict,
            Err(message) => frame.build_discard(FailureReason::StorageFull, message),
        }
    }
}
