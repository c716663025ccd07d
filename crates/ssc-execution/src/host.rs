//! The environment of one transaction. It only reads the state tree, and collects the transaction's effects.
//!
//! Calls acquire their credits at once, and a discarded transaction returns them. Results are taken from the slots
//! directly, because a discarded transaction also ends its invocation.

use std::cell::Cell;
use std::collections::BTreeMap;

use ssc_messaging::{Callee, CreditWait};
use ssc_runtime::{Handle, HandleResult, Host, HostError, OutgoingCall};
use ssc_store::StateTree;
use ssc_types::{
    Bytes, Caller, Direction, FailureReason, MAX_PAYLOAD_BYTES, MethodName, Refusal, Registry, ScanVisitor,
    ServiceName, Timestamp,
};

use crate::context::BlockOutput;
use crate::error_reports::Refusals;
use crate::events::EventEffects;
use crate::group_state::GroupState;
use crate::invocation::{Slot, SlotState, Slots};
use crate::invocation_table::build_blob_key;
use crate::keys::{decode_record, read_required};
use crate::row_cache::{KeyRange, KeySpace};
use crate::service_log::LogBuffer;
use crate::services::Service;
use crate::storage::{SpareWrites, StorageBuffer};
use crate::task::{CallPayload, InvocationKey, compute_task_bytes};
use crate::timers::{MethodTimer, TimerEffects};
use crate::waits::TimerKey;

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
#[derive(Debug)]
pub struct Effects {
    pub storage: StorageBuffer,
    /// Whether the guest has logged, or has read what can change without a storage write. Its query is then not cached.
    pub depends_on_block: Cell<bool>,
    pub has_read_device: Cell<bool>,
    /// The log is kept even if the transaction is discarded.
    pub log: LogBuffer,
    pub calls: Vec<NewCall>,
    /// One-way calls get a record of their own, so that they neither enlarge nor outlast that of the invocation.
    pub one_way_slots: Slots,
    pub timers: TimerEffects,
    pub refusals: Refusals,
    pub events: EventEffects,
    /// The callees of its waits for credit, with the number of waits for each.
    pub wait_counts: BTreeMap<Callee, usize>,
    wait_count: usize,
    sleep_count: u64,
}

impl Effects {
    pub fn new(service: &Service, spare: SpareWrites) -> Self {
        Self {
            storage: StorageBuffer::new(KeySpace::new(service.id, service.storage_bytes), spare),
            depends_on_block: Cell::new(false),
            has_read_device: Cell::new(false),
            log: LogBuffer::default(),
            calls: Vec::new(),
            one_way_slots: Slots::default(),
            timers: TimerEffects::default(),
            refusals: Refusals::default(),
            events: EventEffects::default(),
            wait_counts: BTreeMap::new(),
            wait_count: 0,
            sleep_count: 0,
        }
    }

    /// Returns whether a commit changes nothing but the log.
    pub fn is_empty(&self) -> bool {
        let has_events = !self.events.values.is_empty() || self.events.revokes_subscriptions;
        !self.storage.has_writes() && !has_events && self.calls.is_empty() && self.timers.is_empty()
    }

    pub fn get_growth_bytes(&self) -> i64 {
        self.storage.get_growth_bytes() + self.timers.growth_bytes
    }
}

/// What the waits for credit of an invocation reserved for one callee. Calls within it are accepted in any case.
#[derive(Debug, Default)]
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
    pub slots: &'a mut Slots,
    pub reservations: BTreeMap<Callee, Reservation>,
    pub effects: Effects,
}

pub struct TransactionHost<'a, 'b> {
    pub registry: &'a Registry,
    pub time: Timestamp,
    pub tree: &'a StateTree,
    pub state: &'a mut GroupState,
    pub output: &'a mut BlockOutput,
    pub transaction: &'a mut TransactionState<'b>,
}

impl TransactionHost<'_, '_> {
    fn check_handle_limit(&self, slots: &Slots) -> Result<(), Refusal> {
        let has_room =
            u64::from(slots.live_count) < self.registry.limits.max_handle_count && slots.last_handle < MAX_HANDLE;
        if has_room { Ok(()) } else { Err(Refusal::LimitExceeded) }
    }

    fn allocate_timer_key(
        &mut self,
        delay_ms: u64,
        max_delay_ms: u64,
        is_replacement: bool,
    ) -> Result<TimerKey, Refusal> {
        let TransactionState { service, effects, .. } = &self.transaction;
        let timer_count =
            (service.timer_count + effects.sleep_count).strict_add_signed(effects.timers.get_count_change());
        if delay_ms > max_delay_ms || (timer_count >= self.registry.limits.max_service_timer_count && !is_replacement) {
            return Err(Refusal::LimitExceeded);
        }
        Ok(TimerKey {
            due_time: self.state.clock.timer_time.add_ms(delay_ms),
            sequence: self.state.counters.allocate_sequence(),
        })
    }

    fn count_credits(&self, callee: Callee) -> Result<u64, Refusal> {
        if self.state.counters.unavailable_groups.contains(&callee.group) {
            return Err(Refusal::GroupUnavailable);
        }
        Ok(self.state.credits.count_available(callee, self.transaction.service.id))
    }

    fn accept_call(&mut self, call: OutgoingCall<'_>) -> Result<Handle, Refusal> {
        let OutgoingCall { service, method, argument, is_one_way, start_deadline } = call;
        #[cfg(feature = "injection")]
        self.state.injections.as_ref().map_or(Ok(()), |injections| injections.check_call(&service, &method))?;
        let transaction = &*self.transaction;
        if u64::from(transaction.depth) >= self.registry.limits.max_call_depth {
            return Err(Refusal::LimitExceeded);
        }
        self.check_handle_limit(if is_one_way { &transaction.effects.one_way_slots } else { transaction.slots })?;
        let callee = Callee::resolve(self.registry, &service);
        let bytes = compute_task_bytes(argument.len());
        if let Some(reservation) = self.transaction.reservations.get_mut(&callee)
            && reservation.call_count > 0
            && reservation.bytes >= u64::from(bytes)
        {
            reservation.call_count -= 1;
            reservation.bytes -= u64::from(bytes);
        } else if self.count_credits(callee)? == 0 {
            return Err(Refusal::NoCredit);
        }
        let TransactionState { slots, effects, key, .. } = &mut *self.transaction;
        self.state.credits.acquire_credit(callee, key.service_id, bytes);
        let slots = if is_one_way { &mut effects.one_way_slots } else { &mut **slots };
        let handle = slots.push_slot(SlotState::Call { callee, bytes }, is_one_way);
        let argument = match effects.calls.last() {
            Some(previous) if previous.payload.argument == argument => previous.payload.argument.clone(),
            _ => Bytes::copy_from_slice(argument),
        };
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
        let limits = &self.registry.limits;
        if argument_bytes > MAX_PAYLOAD_BYTES {
            return Err(Refusal::ArgumentTooLarge);
        }
        self.check_handle_limit(self.transaction.slots)?;
        let callee = Callee::resolve(self.registry, service);
        let effects = &mut self.transaction.effects;
        let (total_count, callee_count) = self.state.waiters.count_waiters(callee);
        let callee_count = callee_count + effects.wait_counts.get(&callee).unwrap_or(&0);
        if (total_count + effects.wait_count + callee_count) as u64 >= limits.max_credit_waiter_count {
            return Err(Refusal::NoCredit);
        }
        effects.wait_count += 1;
        *effects.wait_counts.entry(callee).or_default() += 1;
        let wait = CreditWait {
            callee,
            bytes: compute_task_bytes(argument_bytes),
            sequence: self.state.counters.allocate_sequence(),
            deadline: self.state.clock.timer_time.add_ms(timeout_ms.min(limits.max_wait_ms)),
        };
        Ok(self.transaction.slots.push_slot(SlotState::CreditWait(wait), false))
    }

    fn accept_sleep(&mut self, duration_ms: u64) -> Result<Handle, Refusal> {
        self.check_handle_limit(self.transaction.slots)?;
        let timer_key = self.allocate_timer_key(duration_ms, self.registry.limits.max_wait_ms, false)?;
        self.transaction.effects.sleep_count += 1;
        Ok(self.transaction.slots.push_slot(SlotState::Sleep(timer_key), false))
    }

    fn count_refusal(&mut self, result: Result<Handle, Refusal>) -> Result<Result<Handle, Refusal>, HostError> {
        self.output.statistics.refused_call_count += u64::from(result.is_err());
        Ok(result)
    }
}

fn find_open_slot(slots: &mut Slots, handle: Handle) -> Result<&mut Slot, HostError> {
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

    fn observe_device_read(&self) {
        self.transaction.effects.has_read_device.set(true);
    }

    fn get_service_name(&self) -> &ServiceName {
        self.transaction.name
    }

    fn get_time(&self) -> Timestamp {
        self.transaction.effects.depends_on_block.set(true);
        self.time
    }

    fn get_value(&mut self, key: &[u8]) -> Result<Option<Bytes>, HostError> {
        Ok(self.transaction.effects.storage.get_value(self.tree, &mut self.state.rows, key)?)
    }

    fn put_value(&mut self, key: &[u8], value: &[u8]) -> Result<usize, HostError> {
        Ok(self.transaction.effects.storage.set_value(
            self.tree,
            &mut self.state.rows,
            key,
            Some(Bytes::copy_from_slice(value)),
        )?)
    }

    fn delete_value(&mut self, key: &[u8]) -> Result<usize, HostError> {
        Ok(self.transaction.effects.storage.set_value(self.tree, &mut self.state.rows, key, None)?)
    }

    fn scan_values(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: &mut ScanVisitor,
    ) -> Result<(), HostError> {
        let range = KeyRange { start, end, direction };
        self.transaction.effects.storage.scan_values(self.tree, &mut self.state.rows, range, visit)
    }

    fn start_call(&mut self, call: OutgoingCall<'_>) -> Result<Result<Handle, Refusal>, HostError> {
        let result = self.accept_call(call);
        self.count_refusal(result)
    }

    fn get_one_way_failure_count(&self) -> u64 {
        self.transaction.effects.depends_on_block.set(true);
        self.transaction.service.one_way_failure_count
    }

    fn get_credit(&mut self, service: &ServiceName) -> Result<u32, HostError> {
        self.transaction.effects.depends_on_block.set(true);
        let callee = Callee::resolve(self.registry, service);
        let reserved_count = self.transaction.reservations.get(&callee).map_or(0, |reservation| reservation.call_count);
        Ok(self.count_credits(callee).unwrap_or(0).max(reserved_count).min(MAX_HANDLE.into()) as u32)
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
        let max_delay_ms = self.registry.limits.max_timer_delay_ms;
        // A refused timer must not cancel its predecessor.
        let is_replacement = !name.is_empty() && delay_ms <= max_delay_ms && self.cancel_timer(name)?;
        Ok(self.allocate_timer_key(delay_ms, max_delay_ms, is_replacement).map(|timer_key| {
            let [argument, name] = [argument, name].map(Bytes::copy_from_slice);
            self.transaction.effects.timers.add_timer(timer_key, MethodTimer { method, argument, name });
        }))
    }

    fn cancel_timer(&mut self, name: &[u8]) -> Result<bool, HostError> {
        Ok(self.transaction.effects.timers.cancel_timer(self.tree, self.transaction.service.id, name)?)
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
        let result = match std::mem::replace(&mut slot.state, SlotState::Released) {
            SlotState::Outcome(outcome) => HandleResult::Outcome(outcome),
            SlotState::StoredOutcome { .. } => {
                // The end of the transaction deletes the blob. The size 0 marks it as read.
                slot.state = SlotState::StoredOutcome { bytes: 0 };
                let key = build_blob_key(self.transaction.key, handle);
                HandleResult::Outcome(decode_record(&key, &read_required(self.tree, &key)?)?)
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
        if !matches!(slot.state, SlotState::Call { .. }) {
            self.transaction.slots.live_count -= 1;
        }
        Ok(())
    }

    fn emit_event(&mut self, value: &[u8]) -> u64 {
        let TransactionState { service, effects, .. } = &mut *self.transaction;
        effects.events.values.push(Bytes::copy_from_slice(value));
        service.events.next_index + effects.events.values.len() as u64 - 1
    }

    fn has_been_subscribed(&self) -> bool {
        self.transaction.effects.depends_on_block.set(true);
        self.transaction.service.events.has_been_subscribed
    }

    fn revoke_subscriptions(&mut self) {
        self.transaction.effects.events.revokes_subscriptions = true;
    }

    fn write_log(&mut self, message: &str) {
        self.transaction.effects.depends_on_block.set(true);
        self.transaction.effects.log.push_line(message.to_owned(), false);
        self.output.push_log_line(self.transaction.name, message);
    }
}
