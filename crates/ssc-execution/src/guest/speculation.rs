//! A speculative transaction: its inputs, its assumptions and its result.

use ssc_runtime::{End, Entry, Method};
use ssc_types::{Bytes, EventIndex, prefetch_value};

use crate::calls::invocation::{Frame, Slots};
use crate::guest::host::{CallLedgers, Effects, TransactionState};
use crate::guest::run_cost::{GuestRun, RunCost};
use crate::guest::storage::StorageEffects;
use crate::scheduler::task::{InvocationKey, LaneId};
use crate::state::services::Service;

/// The state in which a suspended invocation resumes.
pub struct Resumption {
    pub key: InvocationKey,
    pub frame: Frame,
    pub continuation: Bytes,
    pub slots: Slots,
}

pub enum EntryPoint {
    Method(Method),
    Resume(Box<Resumption>),
}

impl EntryPoint {
    fn matches_transaction(&self, entry: Entry, transaction: &TransactionState) -> bool {
        match (self, entry) {
            (Self::Method(method), _) => entry == Entry::Method(*method),
            (Self::Resume(resumption), Entry::Resume(continuation)) => {
                resumption.key == transaction.key
                    && (std::ptr::eq(&resumption.continuation[..], continuation)
                        || resumption.continuation == continuation)
                    && resumption.slots == *transaction.slots
            }
            (Self::Resume(_), _) => false,
        }
    }
}

/// The fields of a service record on which the answers of a host can depend.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct VisibleCounters {
    timer_count: u64,
    one_way_failure_count: u64,
    next_event_index: EventIndex,
    has_been_subscribed: bool,
}

impl VisibleCounters {
    pub fn new(service: &Service) -> Self {
        Self {
            timer_count: service.timer_count,
            one_way_failure_count: service.one_way_failure_count,
            next_event_index: service.events.next_index,
            has_been_subscribed: service.events.has_been_subscribed,
        }
    }
}

/// The transaction of one task, which a worker has run.
pub struct Speculation {
    pub lane_id: LaneId,
    pub module_id: u64,
    pub entry_point: EntryPoint,
    /// For a request, the cost with which the hook has admitted it.
    pub admission_cost: Option<RunCost>,
    /// `None` if the guest has read none of them.
    pub counters: Option<VisibleCounters>,
    pub result: GuestRun,
    pub storage: StorageEffects,
    /// Most transactions have no other effect, and each cache line of this record moves between cores.
    pub other_effects: Option<Box<(Effects, Slots)>>,
}

impl Speculation {
    pub fn get_first_write_index(&self) -> usize {
        self.storage.write_range.start
    }

    /// Returns the cost of the hook of the module `module_id`, if that has admitted the request of the task.
    pub fn get_admission_cost(&self, module_id: u64) -> Option<RunCost> {
        self.admission_cost.filter(|_| self.module_id == module_id)
    }

    /// Loads what this record points to into the CPU cache.
    pub fn prefetch_parts(&self) {
        self.other_effects.as_deref().inspect(|effects| prefetch_value(*effects));
        if let EntryPoint::Resume(resumption) = &self.entry_point {
            prefetch_value(&**resumption);
        }
        if let End::Replied { value, .. } = &self.result.end {
            value.first().inspect(|byte| prefetch_value(*byte));
        }
    }

    /// Leaves `transaction` and `ledgers` as an exact run would, or changes nothing and returns `None`.
    #[inline]
    pub fn adopt_result(
        self,
        module_id: u64,
        entry: Entry,
        transaction: &mut TransactionState,
        ledgers: &mut CallLedgers,
    ) -> Option<GuestRun> {
        if self.module_id != module_id
            || !self.entry_point.matches_transaction(entry, transaction)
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
