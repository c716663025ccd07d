//! The environment of one transaction: the storage of its service, and a read-only view of the block. It collects the
//! transaction's effects.
//!
//! A host that has the [`CallLedgers`] gives exact answers: calls acquire their credits at once, and a discarded
//! transaction returns them. A host without them is *speculative*, and shares nothing mutable with other services. It
//! assumes that every call gets credit, and *abandons* the transaction at any other question about the group.
//!
//! Results are taken from the slots directly, because a discarded transaction also ends its invocation.

mod timed_waits;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use ssc_messaging::{Callee, CreditWait, CreditWaiters, Credits};
use ssc_runtime::{
    End, Entry, Handle, HandleResult, Host, HostError, Module, OutgoingCall, Runtime, RuntimeError, StorageValue,
    Transaction,
};
use ssc_store::StateTree;
use ssc_types::{
    Bytes, Caller, Direction, EndpointName, FailureReason, GroupId, KeySelector, MAX_PAYLOAD_BYTES, MethodName,
    Refusal, Registry, RouteTable, ScanVisitor, ServiceName, StateError, StateRead, Timestamp,
};

use self::timed_waits::TimedWaitEffects;
use crate::calls::invocation::{HandleSlot, SlotState, Slots};
use crate::calls::invocation_table::build_blob_key;
use crate::calls::timed_waits::TimedWaits;
use crate::guest::event_effects::EventEffects;
use crate::guest::log_buffer::LogBuffer;
use crate::guest::query_cache::QueryLimits;
use crate::guest::refusals::Refusals;
use crate::guest::run_cost::{GuestRun, RunCost};
use crate::guest::storage::{StorageEffects, StorageView};
use crate::guest::tail_reply::{build_run_end, build_tail_reply};
use crate::resources::cost::{DATA_BYTE_FUEL, INVALID_SCHEDULE_FUEL, TOMBSTONE_SEARCH_FUEL};
use crate::scheduler::schedule::Schedule;
use crate::scheduler::task::{CallPayload, InvocationKey, compute_task_bytes};
use crate::scheduler::timers::{MethodTimer, TimerEffects};
use crate::scheduler::waits::TimerKey;
use crate::state::keys::Key;
use crate::state::keys::{decode_record, read_required};
use crate::state::lineage::Lineage;
use crate::state::row_cache::KeyRange;
use crate::state::services::Service;

const MAX_HANDLE: Handle = (1 << 31) - 1;

/// A call of the running transaction.
#[derive(Debug)]
pub struct NewCall {
    pub service: ServiceName,
    pub callee: Callee,
    pub handle: Handle,
    pub is_one_way: bool,
    pub payload: CallPayload,
}

/// What a transaction does if it commits.
#[derive(Debug, Default)]
pub struct Effects {
    pub storage: StorageEffects,
    /// Whether the guest has logged, or has read what can change without a storage write. Its query is then not cached.
    pub depends_on_block: Cell<bool>,
    /// Whether an answer has depended on the counters in the record of the service.
    pub has_read_record: Cell<bool>,
    /// The log is kept even if the transaction is discarded.
    pub log: LogBuffer,
    pub calls: Vec<NewCall>,
    /// One-way calls get a record of their own, so that they neither enlarge nor outlast that of the invocation.
    pub one_way_slots: Slots,
    /// Most transactions have none, and even empty maps are slow to drop.
    pub timers: Option<Box<TimerEffects>>,
    pub refusals: Refusals,
    pub events: EventEffects,
    pub timed_waits: Option<Box<TimedWaitEffects>>,
    /// The callees of its waits for credit, with the number of waits for each.
    wait_counts: Option<BTreeMap<Callee, usize>>,
    wait_count: usize,
    sleep_count: u64,
    /// Its timers and waits have the sequence numbers from 1 to this one, until the group assigns theirs.
    pub sequence_count: u64,
    pub refused_call_count: u64,
    /// What its searches for the first occurrences of schedules cost.
    schedule_fuel: u64,
    /// Whether a speculative host has given an answer that cannot be validated.
    pub is_abandoned: bool,
}

impl Effects {
    /// Returns whether a commit changes nothing but the log.
    pub fn is_empty(&self) -> bool {
        let has_events = !self.events.values.is_empty() || self.events.revokes_subscriptions;
        !self.storage.has_writes() && !has_events && self.calls.is_empty() && !self.has_timers()
    }

    fn has_timers(&self) -> bool {
        self.timers.as_ref().is_some_and(|timers| !timers.is_empty())
    }

    /// Returns by how much a commit changes the number of timers.
    pub fn get_timer_count_change(&self) -> i64 {
        self.timers.as_ref().map_or(0, |timers| timers.get_count_change())
    }

    pub fn get_growth_bytes(&self) -> i64 {
        self.storage.growth_bytes + self.timers.as_ref().map_or(0, |timers| timers.growth_bytes)
    }

    /// Returns the growth that a quota or a full disk can refuse. The record of a purge of events is never refused.
    pub fn get_limited_growth_bytes(&self) -> i64 {
        self.get_growth_bytes() - self.storage.purge_bytes
    }

    /// Returns the number of timers and sleeps of `service` with those of the transaction.
    pub fn count_timers(&self, service: &Service) -> u64 {
        (service.timer_count + self.sleep_count).strict_add_signed(self.get_timer_count_change())
    }

    /// Returns whether a task needs no field but `storage`.
    pub fn has_only_storage_effects(&self) -> bool {
        let has_events = !self.events.values.is_empty() || self.events.revokes_subscriptions;
        let has_refusals = self.refused_call_count + self.refusals.count + self.refusals.discarded_count > 0;
        let has_waits = self.sequence_count > 0 || self.has_timers() || self.timed_waits.is_some();
        !(has_events || has_refusals || has_waits) && self.calls.is_empty() && self.log.is_empty()
    }

    fn allocate_sequence(&mut self) -> u64 {
        self.sequence_count += 1;
        self.sequence_count
    }
}

/// What the waits for credit of an invocation reserved for one callee. Calls within it are accepted in any case.
#[derive(Clone, Debug, Default)]
pub struct Reservation {
    pub call_count: u64,
    pub bytes: u64,
}

/// The inputs and the effects of one transaction.
pub struct TransactionState<'a> {
    pub name: &'a ServiceName,
    pub service: Service,
    /// Its `invocation_id` is 0 until the first transaction has committed.
    pub key: InvocationKey,
    pub caller: &'a Caller,
    pub depth: u32,
    pub argument: &'a [u8],
    /// Present while the authorization hook runs.
    pub requested_method: Option<&'a MethodName>,
    pub slots: &'a mut Slots,
    /// By the hash of the callee, whose group may change during the wait.
    pub reservations: Option<BTreeMap<u64, Reservation>>,
    pub effects: Effects,
    /// A get or scan beyond this many reads ends the guest as out of fuel.
    pub max_read_count: u64,
    /// So does a scan beyond this many searches for a range tombstone.
    pub max_search_count: u64,
    /// If present, a get beyond `max_read_count` instead appends its key, and finds no value. The result of the guest is then worthless.
    pub skipped_keys: Option<&'a mut Vec<Key>>,
}

impl<'a> TransactionState<'a> {
    /// Returns the state of the first transaction of a request.
    #[inline]
    pub fn new(
        name: &'a ServiceName,
        service: Service,
        caller: &'a Caller,
        argument: &'a [u8],
        slots: &'a mut Slots,
    ) -> Self {
        let key = InvocationKey { service_id: service.id, invocation_id: 0 };
        let (reservations, effects) = Default::default();
        Self {
            name,
            service,
            key,
            caller,
            depth: 0,
            argument,
            requested_method: None,
            slots,
            reservations,
            effects,
            max_read_count: u64::MAX,
            max_search_count: u64::MAX,
            skipped_keys: None,
        }
    }

    fn find_reservation(&mut self, callee: Callee) -> Option<&mut Reservation> {
        self.reservations.as_mut()?.get_mut(&callee.name_hash)
    }

    /// Applies the `limits` of a query, except for the fuel of its guest.
    pub fn set_query_limits(&mut self, limits: QueryLimits) {
        self.max_read_count = limits.read_count;
        self.max_search_count = if limits.is_reduced { limits.fuel / TOMBSTONE_SEARCH_FUEL } else { u64::MAX };
    }
}

/// What all transactions of a block may read, on any thread.
#[derive(Clone, Copy)]
pub struct BlockView<'a> {
    pub registry: &'a Registry,
    pub routes: &'a RouteTable,
    pub time: Timestamp,
    pub timer_time: Timestamp,
    pub tree: TreeAccess<'a>,
}

/// The state tree, or `None` while another thread writes it. Every read then fails.
#[derive(Clone, Copy)]
pub struct TreeAccess<'a>(pub Option<&'a StateTree>);

impl TreeAccess<'_> {
    fn get_tree(&self) -> Result<&StateTree, StateError> {
        self.0.ok_or_else(|| StateError::Io("another thread writes it".into()))
    }
}

impl StateRead for TreeAccess<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StateError> {
        self.get_tree()?.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction, visit: &mut ScanVisitor) -> Result<(), StateError> {
        self.get_tree()?.scan(start, end, direction, visit)
    }

    fn scan_selected(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        select: &mut KeySelector,
        visit: &mut ScanVisitor,
    ) -> Result<(), StateError> {
        self.get_tree()?.scan_selected(start, end, direction, select, visit)
    }
}

/// The ledgers of the group that decide whether a call or a wait for credit is accepted.
pub struct CallLedgers<'a> {
    pub credits: &'a mut Credits,
    pub waiters: &'a CreditWaiters,
    pub timed_waits: &'a TimedWaits,
    pub unavailable_groups: &'a BTreeSet<GroupId>,
    #[cfg(feature = "injection")]
    pub injections: Option<&'a crate::Injections>,
}

impl CallLedgers<'_> {
    fn count_credits(&mut self, callee: Callee, service_id: u64) -> u64 {
        if self.unavailable_groups.contains(&callee.group) {
            0
        } else {
            self.credits.count_available(callee, service_id)
        }
    }

    /// Acquires the credit for a call of the service `service_id`, or returns the refusal of that call.
    pub fn acquire_credit(&mut self, callee: Callee, service_id: u64, bytes: u32) -> Result<(), Refusal> {
        if self.unavailable_groups.contains(&callee.group) {
            return Err(Refusal::GroupUnavailable);
        } else if !self.credits.accepts_call(callee, service_id, bytes) {
            return Err(Refusal::NoCredit);
        }
        self.credits.acquire_credit(callee, service_id, bytes);
        Ok(())
    }

    /// Acquires the credits for all calls of a speculative transaction, or for none if one would have been refused.
    pub fn acquire_all_credits(&mut self, service_id: u64, effects: &Effects) -> bool {
        let mut credits =
            effects.calls.iter().map(|call| (call.callee, compute_task_bytes(call.payload.argument.len())));
        let acquired = credits.clone();
        let Some(count) = credits.position(|(callee, bytes)| self.acquire_credit(callee, service_id, bytes).is_err())
        else {
            return true;
        };
        acquired.take(count).for_each(|(callee, bytes)| self.credits.release_credit(callee, service_id, bytes));
        false
    }
}

pub struct TransactionHost<'a, 'b> {
    pub block: BlockView<'a>,
    pub storage: StorageView<'a, TreeAccess<'a>>,
    pub ledgers: Option<CallLedgers<'a>>,
    pub transaction: &'a mut TransactionState<'b>,
}

impl TransactionHost<'_, '_> {
    /// Runs the guest, and leaves its effects in the transaction.
    #[inline]
    pub fn run_entry(
        &mut self,
        (runtime, module): (&Runtime, &mut Module),
        entry: Entry,
        fuel_limit: u64,
    ) -> Result<GuestRun, RuntimeError> {
        self.storage.max_search_count = self.transaction.max_search_count;
        let result = match (entry, self.transaction.slots.get_tail_call()) {
            (Entry::Resume(prefix), Some(handle)) => self.finish_tail_call(prefix, handle),
            _ => runtime.run(module, entry, fuel_limit, self),
        };
        self.transaction.effects.storage = self.storage.finish_transaction();
        self.transaction.requested_method = None;
        let (Transaction { fuel_used, end }, effects) = (result?, &self.transaction.effects);
        let timer_bytes = effects.timers.as_ref().map_or(0, |timers| timers.read_bytes);
        let timer_fuel = effects.schedule_fuel + timer_bytes * DATA_BYTE_FUEL;
        Ok(GuestRun { end, cost: RunCost::new(fuel_used, &effects.storage, timer_fuel) })
    }

    /// Replies with `prefix` and the outcome of the call `handle`, instead of the guest.
    fn finish_tail_call(&mut self, prefix: &[u8], handle: Handle) -> Result<Transaction, RuntimeError> {
        let end = match self.take_result(handle) {
            Ok(Some(HandleResult::Outcome(outcome))) if self.transaction.slots.get_timer_run().is_some() => {
                build_run_end(outcome)
            }
            Ok(Some(HandleResult::Outcome(outcome))) => {
                End::Replied { value: build_tail_reply(prefix, &outcome), is_error: false }
            }
            Ok(_) => {
                End::Failed { reason: FailureReason::Trapped, message: format!("tail call {handle} has no outcome") }
            }
            Err(HostError::Trap(reason, message)) => End::Failed { reason, message },
            Err(HostError::State(error)) => return Err(error.into()),
        };
        Ok(Transaction { fuel_used: 0, end })
    }

    /// Lets a speculative transaction continue with `answer`, which may be wrong.
    fn abandon_speculation<T>(&mut self, answer: T) -> T {
        self.transaction.effects.is_abandoned = true;
        answer
    }

    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<usize, HostError> {
        let result = self.storage.set_value(key, value);
        convert_read_error(result, self.ledgers.is_none(), &mut self.transaction.effects)
    }

    #[inline]
    fn check_read_limit(&self, next_read_count: u64) -> Result<(), HostError> {
        if self.storage.effects.read_count + next_read_count > self.transaction.max_read_count {
            return Err(HostError::Trap(FailureReason::OutOfFuel, String::new()));
        }
        Ok(())
    }

    fn check_handle_limit(&self, slots: &Slots) -> Result<(), Refusal> {
        let has_capacity =
            u64::from(slots.live_count) < self.block.registry.limits.max_handle_count && slots.last_handle < MAX_HANDLE;
        if has_capacity { Ok(()) } else { Err(Refusal::LimitExceeded) }
    }

    fn allocate_timer_key(
        &mut self,
        delay_ms: u64,
        is_too_late: bool,
        is_replacement: bool,
    ) -> Result<TimerKey, Refusal> {
        let TransactionState { service, effects, .. } = &self.transaction;
        let timer_count = effects.count_timers(service);
        effects.has_read_record.set(true);
        if is_too_late || (timer_count >= self.block.registry.limits.max_service_timer_count && !is_replacement) {
            return Err(Refusal::LimitExceeded);
        }
        Ok(TimerKey {
            due_time: self.block.timer_time.add_ms(delay_ms),
            sequence: self.transaction.effects.allocate_sequence(),
        })
    }

    /// Sets `timer` after `delay_ms`, unless `declared_delay_ms` or the number of timers exceeds its limit.
    fn accept_timer(
        &mut self,
        timer: MethodTimer,
        delay_ms: u64,
        declared_delay_ms: u64,
    ) -> Result<Result<(), Refusal>, HostError> {
        let is_too_late = declared_delay_ms > self.block.registry.limits.max_timer_delay_ms;
        // A refused timer must not cancel its predecessor.
        let is_replacement = !timer.name.is_empty() && !is_too_late && self.cancel_timer(&timer.name)?;
        let timer_key = self.allocate_timer_key(delay_ms, is_too_late, is_replacement);
        Ok(timer_key
            .map(|timer_key| self.transaction.effects.timers.get_or_insert_default().add_timer(timer_key, timer)))
    }

    fn accept_call(&mut self, call: OutgoingCall<'_>) -> Result<Handle, Refusal> {
        let OutgoingCall { service, method, argument, is_one_way, start_deadline } = call;
        #[cfg(feature = "injection")]
        if let Some(CallLedgers { injections: Some(injections), .. }) = &self.ledgers {
            let calls = self.transaction.effects.calls.iter();
            let earlier_count = calls.filter(|call| call.service == service && call.payload.method == method).count();
            injections.check_call(&service, &method, earlier_count)?;
        }
        let transaction = &*self.transaction;
        if u64::from(Lineage::split_depth(transaction.depth).1) >= self.block.registry.limits.max_call_depth {
            return Err(Refusal::LimitExceeded);
        }
        self.check_handle_limit(if is_one_way { &transaction.effects.one_way_slots } else { transaction.slots })?;
        let callee = Callee::resolve(self.block.routes, &service);
        let bytes = compute_task_bytes(argument.len());
        if let Some(reservation) = self.transaction.find_reservation(callee)
            && reservation.call_count > 0
            && reservation.bytes >= u64::from(bytes)
        {
            reservation.call_count -= 1;
            reservation.bytes -= u64::from(bytes);
            let ledgers = self.ledgers.as_mut().expect("a speculative transaction has no reservation");
            ledgers.credits.acquire_credit(callee, self.transaction.service.id, bytes);
        } else if let Some(ledgers) = &mut self.ledgers {
            ledgers.acquire_credit(callee, self.transaction.service.id, bytes)?;
        }
        let TransactionState { slots, effects, .. } = &mut *self.transaction;
        let slots = if is_one_way { &mut effects.one_way_slots } else { &mut **slots };
        let handle = slots.push_slot(SlotState::Call { callee, bytes }, is_one_way);
        let argument = match effects.calls.last() {
            Some(previous) if previous.payload.argument == argument => previous.payload.argument.clone(),
            _ => Bytes::copy_from_slice(argument),
        };
        // Groups agree on block time only.
        let lead_ms = self.block.timer_time.get_ms_since(self.block.time);
        let start_deadline = start_deadline.map(|deadline| Timestamp(deadline.0.saturating_sub(lead_ms)));
        let payload = CallPayload { method, argument, start_deadline };
        effects.calls.push(NewCall { service, callee, handle, is_one_way, payload });
        Ok(handle)
    }

    fn accept_credit_wait(
        &mut self,
        service: &ServiceName,
        argument_bytes: usize,
        timeout_ms: u64,
    ) -> Result<Handle, Refusal> {
        let limits = &self.block.registry.limits;
        if argument_bytes > MAX_PAYLOAD_BYTES {
            return Err(Refusal::ArgumentTooLarge);
        }
        self.check_handle_limit(self.transaction.slots)?;
        let callee = Callee::resolve(self.block.routes, service);
        let Some(ledgers) = &self.ledgers else { return self.abandon_speculation(Err(Refusal::NoCredit)) };
        let effects = &mut self.transaction.effects;
        let (total_count, callee_count) = ledgers.waiters.count_waiters(callee);
        // The waits for an unavailable group can last for its whole outage, so they count only against each other.
        let stalled_groups = ledgers.unavailable_groups.iter().filter(|group| **group != callee.group);
        let total_count =
            total_count - stalled_groups.map(|group| ledgers.waiters.count_group_waiters(*group)).sum::<usize>();
        let wait_counts = effects.wait_counts.get_or_insert_default();
        let callee_count = callee_count + wait_counts.get(&callee).unwrap_or(&0);
        if (total_count + effects.wait_count + callee_count) as u64 >= limits.max_credit_waiter_count {
            return Err(Refusal::NoCredit);
        }
        effects.wait_count += 1;
        *wait_counts.entry(callee).or_default() += 1;
        let wait = CreditWait {
            callee,
            bytes: compute_task_bytes(argument_bytes),
            sequence: effects.allocate_sequence(),
            deadline: self.block.timer_time.add_ms(timeout_ms.min(limits.max_wait_ms)),
        };
        Ok(self.transaction.slots.push_slot(SlotState::CreditWait(wait), false))
    }

    fn accept_sleep(&mut self, duration_ms: u64) -> Result<Handle, Refusal> {
        self.check_handle_limit(self.transaction.slots)?;
        let timer_key =
            self.allocate_timer_key(duration_ms, duration_ms > self.block.registry.limits.max_wait_ms, false)?;
        self.transaction.effects.sleep_count += 1;
        Ok(self.transaction.slots.push_slot(SlotState::Sleep(timer_key), false))
    }

    fn count_refusal(&mut self, result: Result<Handle, Refusal>) -> Result<Result<Handle, Refusal>, HostError> {
        self.transaction.effects.refused_call_count += u64::from(result.is_err());
        Ok(result)
    }
}

/// Turns the read error of a speculative transaction into a trap, because the runtime discards its instance after an
/// error. The exact run of the transaction reports the error if it persists.
#[inline]
fn convert_read_error<T>(
    result: Result<T, HostError>,
    is_speculative: bool,
    effects: &mut Effects,
) -> Result<T, HostError> {
    if is_speculative && let Err(HostError::State(_)) = result {
        effects.is_abandoned = true;
        return Err(HostError::Trap(FailureReason::Aborted, String::new()));
    }
    result
}

fn find_open_slot(slots: &mut Slots, handle: Handle) -> Result<&mut HandleSlot, HostError> {
    slots
        .find_slot(handle)
        .filter(|slot| !slot.is_dropped)
        .ok_or_else(|| HostError::Trap(FailureReason::Trapped, format!("handle {handle} is not open")))
}

impl Host for TransactionHost<'_, '_> {
    fn get_argument(&self) -> &[u8] {
        self.transaction.argument
    }

    fn get_caller(&self) -> &Caller {
        self.transaction.caller
    }

    fn get_requested_method(&self) -> Option<&MethodName> {
        self.transaction.requested_method
    }

    fn get_service_name(&self) -> &ServiceName {
        self.transaction.name
    }

    fn get_time(&self) -> Timestamp {
        self.transaction.effects.depends_on_block.set(true);
        self.block.timer_time
    }

    fn get_block_time(&self) -> Timestamp {
        self.transaction.effects.depends_on_block.set(true);
        self.block.time
    }

    fn get_value(&mut self, key: &[u8]) -> Result<Option<StorageValue<'_>>, HostError> {
        if let Err(error) = self.check_read_limit(1) {
            self.transaction.skipped_keys.as_mut().ok_or(error)?.push(Key::from_slice(key));
            return Ok(None);
        }
        let result = self.storage.get_value(key).map_err(HostError::State);
        convert_read_error(result, self.ledgers.is_none(), &mut self.transaction.effects)
    }

    fn put_value(&mut self, key: &[u8], value: &[u8]) -> Result<usize, HostError> {
        self.set_value(key, Some(value))
    }

    fn delete_value(&mut self, key: &[u8]) -> Result<usize, HostError> {
        self.set_value(key, None)
    }

    fn scan_values(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: &mut ScanVisitor,
    ) -> Result<(), HostError> {
        let range = KeyRange { start, end, direction };
        self.check_read_limit(1)?;
        let result = self.storage.scan_values(range, self.transaction.max_read_count, visit);
        convert_read_error(result, self.ledgers.is_none(), &mut self.transaction.effects)?;
        self.check_read_limit(0)
    }

    fn delete_range(&mut self, start: &[u8], end: Option<&[u8]>) -> Result<(usize, usize), HostError> {
        // Later speculative transactions would not know that the service is erasing.
        if self.ledgers.is_none() {
            return self.abandon_speculation(Ok((0, 0)));
        }
        self.storage.delete_range(start, end).map(|page| (page.keys.len(), page.bytes))
    }

    fn purge_events(&mut self, end_index: u64) -> Result<(), HostError> {
        if self.ledgers.is_none() {
            return self.abandon_speculation(Ok(()));
        }
        let TransactionState { service, effects, .. } = &*self.transaction;
        Ok(self.storage.purge_events(end_index.min(service.events.next_index + effects.events.values.len() as u64))?)
    }

    fn start_call(&mut self, call: OutgoingCall<'_>) -> Result<Result<Handle, Refusal>, HostError> {
        let result = self.accept_call(call);
        self.count_refusal(result)
    }

    fn get_one_way_failure_count(&self) -> u64 {
        self.transaction.effects.depends_on_block.set(true);
        self.transaction.effects.has_read_record.set(true);
        self.transaction.service.one_way_failure_count
    }

    fn get_credit(&mut self, service: &ServiceName) -> Result<u32, HostError> {
        self.transaction.effects.depends_on_block.set(true);
        let callee = Callee::resolve(self.block.routes, service);
        let reserved_count = self.transaction.find_reservation(callee).map_or(0, |reservation| reservation.call_count);
        let Some(ledgers) = &mut self.ledgers else { return self.abandon_speculation(Ok(1)) };
        let available_count = ledgers.count_credits(callee, self.transaction.service.id);
        Ok(available_count.max(reserved_count).min(MAX_HANDLE.into()) as u32)
    }

    fn wait_for_credit(
        &mut self,
        service: ServiceName,
        argument_bytes: u32,
        timeout_ms: u64,
    ) -> Result<Result<Handle, Refusal>, HostError> {
        let result = self.accept_credit_wait(&service, argument_bytes as usize, timeout_ms);
        self.count_refusal(result)
    }

    fn start_sleep(&mut self, duration_ms: u64) -> Result<Result<Handle, Refusal>, HostError> {
        Ok(self.accept_sleep(duration_ms))
    }

    fn set_timer(
        &mut self,
        name: &[u8],
        method: MethodName,
        argument: &[u8],
        delay_ms: u64,
    ) -> Result<Result<(), Refusal>, HostError> {
        self.accept_timer(MethodTimer::new(name, method, argument), delay_ms, delay_ms)
    }

    fn set_scheduled_timer(
        &mut self,
        name: &[u8],
        method: MethodName,
        argument: &[u8],
        schedule: &[u8],
        delay_ms: u64,
    ) -> Result<Result<(), Refusal>, HostError> {
        if self.ledgers.is_none() {
            return self.abandon_speculation(Ok(Ok(())));
        }
        let start_time = self.block.time.add_ms(delay_ms);
        let schedule = Schedule::parse(schedule, start_time).map_err(|cause| {
            self.transaction.effects.schedule_fuel += INVALID_SCHEDULE_FUEL;
            HostError::Trap(FailureReason::Trapped, format!("timer {}: {cause}", name.escape_ascii()))
        })?;
        self.transaction.effects.schedule_fuel +=
            schedule.compute_search_fuel(start_time, Some(schedule.get_occurrence_time()));
        let first_delay_ms = schedule.get_occurrence_time().get_ms_since(self.block.time);
        let declared_delay_ms = delay_ms.max(schedule.get_max_delay_ms());
        let timer = MethodTimer { schedule: Some(Box::new(schedule)), ..MethodTimer::new(name, method, argument) };
        let (limits, timers) = (&self.block.registry.limits, self.transaction.effects.timers.get_or_insert_default());
        if timers.read_bytes * DATA_BYTE_FUEL > limits.max_transaction_fuel {
            return Err(HostError::Trap(FailureReason::OutOfFuel, "the replaced timers are too large to read".into()));
        } else if declared_delay_ms > limits.max_timer_delay_ms {
            return Ok(Err(Refusal::LimitExceeded));
        }
        match timers.continue_timer(&self.block.tree, self.transaction.service.id, timer)? {
            Some(timer) => self.accept_timer(timer, first_delay_ms, declared_delay_ms),
            None => Ok(Ok(())),
        }
    }

    fn cancel_timer(&mut self, name: &[u8]) -> Result<bool, HostError> {
        // The state tree lacks the timers of earlier speculative transactions.
        if self.ledgers.is_none() {
            return self.abandon_speculation(Ok(false));
        }
        let timers = self.transaction.effects.timers.get_or_insert_default();
        Ok(timers.cancel_timer(&self.block.tree, self.transaction.service.id, name)?)
    }

    fn wait_for_signal(&mut self, name: &[u8], is_pending: bool, timeout_ms: u64) -> Result<Handle, Refusal> {
        self.accept_signal_wait(name, is_pending, timeout_ms)
    }

    fn wake_signal_waiters(&mut self, name: &[u8]) {
        self.transaction.effects.timed_waits.get_or_insert_default().sent_signals.insert(Bytes::copy_from_slice(name));
    }

    fn call_external(&mut self, endpoint: EndpointName, request: &[u8], timeout_ms: u64) -> Result<Handle, Refusal> {
        let result = self.accept_external_call(endpoint, request, timeout_ms);
        self.transaction.effects.refused_call_count += u64::from(result.is_err());
        result
    }

    fn draw_random_bytes(&mut self) -> Result<Handle, Refusal> {
        self.check_handle_limit(self.transaction.slots)?;
        Ok(self.transaction.slots.push_slot(SlotState::Draw(None), false))
    }

    fn observe_refusal(&mut self, subject: std::fmt::Arguments, refusal: Refusal) {
        let refusals = &mut self.transaction.effects.refusals;
        refusals.count += 1;
        refusals.first_cause.get_or_insert_with(|| format!("{subject}: {refusal}"));
    }

    fn observe_discarded_refusal(&mut self) {
        self.transaction.effects.refusals.discarded_count += 1;
    }

    fn take_result(&mut self, handle: Handle) -> Result<Option<HandleResult>, HostError> {
        let slot = find_open_slot(self.transaction.slots, handle)?;
        if !slot.state.is_ready() {
            return Ok(None);
        }
        slot.is_dropped = true;
        if let Some(reply) = slot.state.get_shortcut_reply() {
            // The slot stays until its response.
            return Ok(Some(HandleResult::Outcome(ssc_types::CallOutcome::Replied(reply.clone()))));
        }
        let result = match std::mem::replace(&mut slot.state, SlotState::Released) {
            SlotState::Outcome(outcome) => HandleResult::Outcome(outcome),
            SlotState::ShortReply(value) => {
                HandleResult::Outcome(ssc_types::CallOutcome::Replied(Bytes::copy_from_slice(&value)))
            }
            SlotState::StoredOutcome { .. } => {
                // The end of the transaction deletes the blob. The size 0 marks it as read.
                slot.state = SlotState::StoredOutcome { bytes: 0 };
                let key = build_blob_key(self.transaction.key, handle);
                let blob = read_required(&self.block.tree, &key).map_err(HostError::State);
                let blob = convert_read_error(blob, self.ledgers.is_none(), &mut self.transaction.effects)?;
                HandleResult::Outcome(decode_record(&key, &blob)?)
            }
            SlotState::DrawnValue(value) => {
                slot.state = SlotState::DrawnValue(value.clone());
                HandleResult::Outcome(ssc_types::CallOutcome::Replied(value))
            }
            SlotState::Refused(refusal) => HandleResult::Refused(refusal),
            _ => HandleResult::Ready,
        };
        self.transaction.slots.live_count -= 1;
        Ok(Some(result))
    }

    fn drop_handle(&mut self, handle: Handle) -> Result<(), HostError> {
        let slot = find_open_slot(self.transaction.slots, handle)?;
        slot.is_dropped = true;
        if slot.state.get_open_call().is_none() {
            self.transaction.slots.live_count -= 1;
        }
        Ok(())
    }

    fn emit_event(&mut self, value: &[u8]) -> u64 {
        let TransactionState { service, effects, .. } = &mut *self.transaction;
        effects.events.values.push(Bytes::copy_from_slice(value));
        effects.has_read_record.set(true);
        service.events.next_index + effects.events.values.len() as u64 - 1
    }

    fn has_been_subscribed(&self) -> bool {
        self.transaction.effects.depends_on_block.set(true);
        self.transaction.effects.has_read_record.set(true);
        self.transaction.service.events.has_been_subscribed
    }

    fn revoke_subscriptions(&mut self) {
        self.transaction.effects.events.revokes_subscriptions = true;
    }

    fn write_log(&mut self, message: &str) {
        self.transaction.effects.depends_on_block.set(true);
        self.transaction.effects.log.push_line(message.to_owned(), false);
    }
}
