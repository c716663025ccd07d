//! A speculative transaction: its inputs, its assumptions and its result.

use ssc_runtime::{End, Entry, Method, Transaction};
use ssc_types::{Bytes, Caller, EventIndex, MethodName, ServiceName};

use super::Worker;
use crate::cost::{DATA_BYTE_FUEL, OUTCOME_BYTE_FUEL, SUSPENSION_FUEL, TASK_FUEL};
use crate::host::{CallLedgers, Effects, TransactionHost, TransactionState};
use crate::invocation::Slots;
use crate::row_cache::{RowCache, RowReader};
use crate::services::Service;
use crate::storage::{StorageEffects, StorageView};
use crate::task::InvocationKey;
use crate::write_log::WriteLog;

/// The state in which a suspended invocation resumes.
pub(super) struct Resumption {
    pub key: InvocationKey,
    pub continuation: Bytes,
    pub slots: Slots,
}

pub(super) enum EntryPoint {
    /// The worker resolves the name.
    Method(MethodName, Option<Method>),
    Resume(Box<Resumption>),
}

/// All that determines a transaction, beside the block and the state of its service.
pub(super) struct Input {
    pub module_id: u64,
    pub entry_point: EntryPoint,
    pub caller: Caller,
    pub depth: u32,
    pub argument: Bytes,
}

fn is_same_content(left: &[u8], right: &[u8]) -> bool {
    std::ptr::eq(left, right) || left == right
}

impl Input {
    fn matches_transaction(&self, module_id: u64, entry: Entry, transaction: &TransactionState) -> bool {
        let is_same_entry = match (&self.entry_point, entry) {
            (EntryPoint::Method(_, method), _) => Some(entry) == method.map(Entry::Method),
            (EntryPoint::Resume(resumption), Entry::Resume(continuation)) => {
                resumption.key == transaction.key
                    && is_same_content(&resumption.continuation, continuation)
                    && resumption.slots == *transaction.slots
            }
            (EntryPoint::Resume(_), _) => false,
        };
        is_same_entry
            && (self.module_id, self.depth, &self.caller) == (module_id, transaction.depth, transaction.caller)
            && is_same_content(&self.argument, transaction.argument)
    }
}

/// The fields of a service record on which the answers of a host can depend.
#[derive(Clone, Copy, PartialEq, Eq)]
struct VisibleCounters {
    timer_count: u64,
    one_way_failure_count: u64,
    next_event_index: EventIndex,
    has_been_subscribed: bool,
}

impl VisibleCounters {
    fn new(service: &Service) -> Self {
        Self {
            timer_count: service.timer_count,
            one_way_failure_count: service.one_way_failure_count,
            next_event_index: service.events.next_index,
            has_been_subscribed: service.events.has_been_subscribed,
        }
    }
}

/// A transaction that a worker has run with `max_transaction_fuel`.
pub struct Speculation {
    input: Input,
    /// `None` if the guest has read none of them.
    counters: Option<VisibleCounters>,
    result: Transaction,
    storage: StorageEffects,
    /// Most transactions have no other effect, and each cache line of this record moves between cores.
    other_effects: Option<Box<(Effects, Slots)>>,
}

impl Speculation {
    pub fn get_first_write_index(&self) -> usize {
        self.storage.write_range.start
    }

    /// Leaves `transaction` and `ledgers` as an exact run would, or changes nothing and returns `None`.
    #[inline]
    pub fn adopt_result(
        self,
        module_id: u64,
        entry: Entry,
        transaction: &mut TransactionState,
        ledgers: &mut CallLedgers,
    ) -> Option<Transaction> {
        if !self.input.matches_transaction(module_id, entry, transaction)
            || self.counters.is_some_and(|counters| counters != VisibleCounters::new(&transaction.service))
        {
            return None;
        }
        if let Some(other_effects) = self.other_effects {
            if !ledgers.acquire_all_credits(transaction.service.id, &other_effects.0) {
                return None;
            }
            (transaction.effects, *transaction.slots) = *other_effects;
        }
        transaction.effects.storage = self.storage;
        Some(self.result)
    }
}

impl Worker<'_> {
    /// Runs a guest on a speculative host. Returns `None` if only an exact run can give its result.
    pub(super) fn run_guest(
        &mut self,
        (module_id, entry, fuel_limit): (u64, Entry, u64),
        (rows, log): (&mut RowCache, &mut WriteLog),
        transaction: &mut TransactionState,
    ) -> Option<Transaction> {
        let storage = StorageView::new(RowReader::new(&self.block.tree, &transaction.service, rows, self.budget), log);
        let mut host = TransactionHost { block: self.block, storage, ledgers: None, transaction };
        let result = host.run_entry(self.modules.find_module(module_id)?, entry, fuel_limit).ok()?;
        self.fuel.charge_fuel(result.fuel_used);
        (!transaction.effects.is_abandoned).then_some(result)
    }

    /// Runs one transaction, and changes `service` and `log` as its commit is expected to. Returns it with an estimate
    /// of the fuel that the block will charge for its task.
    pub(super) fn run_transaction(
        &mut self,
        (name, service): (&ServiceName, &mut Service),
        (rows, log): (&mut RowCache, &mut WriteLog),
        mut input: Input,
    ) -> Option<(Speculation, u64)> {
        let (entry, resumption) = match &mut input.entry_point {
            EntryPoint::Method(name, method) => {
                // Only a timer has a service as its caller and no depth. It stops counting when it starts.
                service.timer_count = service
                    .timer_count
                    .saturating_sub((input.depth == 0 && matches!(input.caller, Caller::Service(_))).into());
                *method = self.modules.find_module(input.module_id)?.1.find_method(name.as_str());
                (Entry::Method((*method)?), None)
            }
            EntryPoint::Resume(resumption) => (Entry::Resume(&resumption.continuation), Some(&**resumption)),
        };
        let mut slots = resumption.map(|resumption| resumption.slots.clone()).unwrap_or_default();
        let mut transaction = TransactionState::new(name, *service, &input.caller, &input.argument, &mut slots);
        transaction.depth = input.depth;
        transaction.key = resumption.map_or(transaction.key, |resumption| resumption.key);
        let code = (input.module_id, entry, self.block.registry.limits.max_transaction_fuel);
        let result = self.run_guest(code, (rows, log), &mut transaction)?;

        let mut fuel = TASK_FUEL + result.fuel_used + input.argument.len() as u64 * DATA_BYTE_FUEL;
        fuel += match &result.end {
            End::Replied { value, .. } => value.len() as u64 * OUTCOME_BYTE_FUEL,
            End::Suspended { .. } => SUSPENSION_FUEL,
            End::Failed { .. } => 0,
        };
        self.fuel.charge_fuel(fuel - result.fuel_used);
        let mut effects = transaction.effects;
        let counters = effects.has_read_record.get().then(|| VisibleCounters::new(service));
        let is_committed = match result.end {
            End::Replied { is_error, .. } => !is_error || resumption.is_some(),
            End::Suspended { .. } => true,
            End::Failed { .. } => false,
        };
        if is_committed {
            service.events.next_index += effects.events.values.len() as u64;
            service.timer_count = effects.count_timers(service);
        } else {
            effects.storage.write_range.end = effects.storage.write_range.start;
            log.truncate_writes(effects.storage.write_range.start);
        }
        let storage = effects.storage.clone();
        let has_other_effects = !effects.has_only_storage_effects() || slots != Slots::default();
        let other_effects = has_other_effects.then(|| Box::new((effects, slots)));
        Some((Speculation { input, counters, result, storage, other_effects }, fuel))
    }
}
