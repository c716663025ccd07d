//! Checks in tests and simulations that a result of a worker equals that of an exact run without cached rows.

use std::collections::BTreeMap;

use ssc_runtime::{Entry, StorageValue};
use ssc_types::Bytes;

use crate::block::context::BlockContext;
use crate::calls::invocation::Slots;
use crate::guest::host::{BlockView, Effects, TransactionHost, TransactionState, TreeAccess};
use crate::guest::run_cost::GuestRun;
use crate::guest::storage::{StorageEffects, StorageView};
use crate::state::row_cache::{CacheBudget, RowCache, RowReader};
use crate::state::write_log::WriteLog;

/// All that a run of a guest has produced, as text.
#[derive(Debug, PartialEq, Eq)]
pub struct RunDescription {
    pub run: GuestRun,
    pub has_log: bool,
    effects: String,
    writes: BTreeMap<Bytes, Option<Bytes>>,
}

impl RunDescription {
    /// `log` has the writes of `transaction`, which has ended as `run`.
    pub fn new(run: &GuestRun, transaction: &TransactionState, log: &WriteLog) -> Self {
        let Effects { storage, log: lines, calls, one_way_slots, timers, refusals, events, timed_waits, .. } =
            &transaction.effects;
        let counts = (transaction.effects.sequence_count, transaction.effects.refused_call_count);
        let other_effects = (lines, calls, one_way_slots, timers, refusals, events, timed_waits, counts);
        // A worker removes the writes of a transaction that it expects to be discarded.
        let is_kept = crate::block::speculation::is_commit_expected(&run.end, transaction.key.invocation_id != 0);
        let write_range = if is_kept { storage.write_range.clone() } else { 0..0 };
        let copy_write = |index: usize| {
            (Bytes::copy_from_slice(log.get_key(index)), log.get_value(index).map(StorageValue::into_bytes))
        };
        let storage = StorageEffects { write_range: write_range.clone(), ..storage.clone() };
        Self {
            run: run.clone(),
            has_log: !lines.is_empty(),
            effects: format!("{storage:?} {other_effects:?} {:?}", transaction.slots),
            writes: write_range.map(copy_write).collect(),
        }
    }
}

impl BlockContext<'_> {
    /// Runs a copy of `transaction`, which has not started, and leaves no effect. Returns `None` after a read error.
    #[cold]
    pub fn describe_exact_run(
        &mut self,
        (module_id, entry, fuel_limit): (u64, Entry, u64),
        transaction: &TransactionState,
    ) -> Option<RunDescription> {
        let TransactionState { name, service, key, caller, depth, argument, requested_method, .. } = *transaction;
        let mut slots = Slots::clone(transaction.slots);
        let copy = TransactionState::new(name, service, caller, argument, &mut slots);
        let reservations = transaction.reservations.clone();
        let mut copy = TransactionState { key, depth, requested_method, reservations, ..copy };
        let Self { registry, time, tree, state, modules, .. } = self;
        let timer_time = state.clock.timer_time;
        let (service_states, ledgers, routes) = state.split_for_guest();
        let (mut log, mut rows, mut budget) =
            (service_states.copy_committed_writes(), RowCache::default(), CacheBudget::default());
        let block = BlockView { registry, routes, time: *time, timer_time, tree: TreeAccess(Some(tree)) };
        let storage = StorageView::new(RowReader::new(&block.tree, &service, &mut rows, &mut budget), &mut log);
        let mut host = TransactionHost { block, storage, ledgers: Some(ledgers), transaction: &mut copy };
        let run = host.run_entry(modules.load_module(*tree, module_id).ok()?, entry, fuel_limit).ok();
        let description = run.map(|run| RunDescription::new(&run, &copy, &log));
        self.discard_effects(&mut copy, 0);
        description
    }
}
