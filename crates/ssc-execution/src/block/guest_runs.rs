//! Runs the guest of one transaction, or adopts the result of a worker.

use ssc_runtime::{End, Entry, Handle};
use ssc_types::{MethodName, StateError};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::block::reuse_check::RunDescription;
use crate::calls::invocation::SlotState;
use crate::guest::host::{BlockView, TransactionHost, TransactionState, TreeAccess};
use crate::guest::log_buffer::LogBuffer;
use crate::guest::run_cost::GuestRun;

impl BlockContext<'_> {
    /// Runs the transaction of the running task like [`Self::run_guest`], or adopts the result of a worker.
    pub fn run_task_guest(
        &mut self,
        module_id: u64,
        entry: Entry,
        transaction: &mut TransactionState,
    ) -> Result<GuestRun, ExecutionError> {
        let last_old_handle = transaction.slots.last_handle;
        self.state.service_states.activate_service(self.tree, transaction.service.id)?;
        if let Some(speculation) = self.state.service_states.take_speculation() {
            let code = (module_id, entry, self.limits.max_transaction_fuel);
            let expected = self.output.is_reuse_checked.then(|| self.describe_exact_run(code, transaction)).flatten();
            let (service_states, mut ledgers, _) = self.state.split_for_guest();
            if let Some(result) = speculation.adopt_result(module_id, entry, transaction, &mut ledgers) {
                if let Some(expected) = expected {
                    let adopted = RunDescription::new(&result, transaction, service_states.get_write_log());
                    assert_eq!(adopted, expected, "a worker and an exact run differ in a task of {}", transaction.name);
                }
                self.output.speculation_counts.adopted_count += 1;
                self.observe_transaction(transaction, last_old_handle);
                return Ok(result);
            }
            self.output.speculation_counts.conflict_count += 1;
        }
        self.run_guest(module_id, entry, self.limits.max_transaction_fuel, transaction)
    }

    /// Runs `transaction`. Its calls then hold their credits, and nothing else of it has taken effect.
    pub fn run_guest(
        &mut self,
        module_id: u64,
        entry: Entry,
        fuel_limit: u64,
        transaction: &mut TransactionState,
    ) -> Result<GuestRun, ExecutionError> {
        let last_old_handle = transaction.slots.last_handle;
        let result = self.run_entry(module_id, entry, fuel_limit, transaction)?;
        self.observe_transaction(transaction, last_old_handle);
        Ok(result)
    }

    /// Runs the authorization hook for a request to `method`. It does not count as a transaction.
    pub fn run_hook<'a>(
        &mut self,
        method: &'a MethodName,
        fuel_limit: u64,
        transaction: &mut TransactionState<'a>,
    ) -> Result<GuestRun, ExecutionError> {
        transaction.requested_method = Some(method);
        self.run_entry(transaction.service.module_id, Entry::Authorize, fuel_limit, transaction)
    }

    /// Appends the `log` and the failure of a query or hook to the log of its service, and returns the fuel of that.
    pub fn append_read_log(&mut self, service_id: u64, mut log: LogBuffer, end: &End) -> Result<u64, StateError> {
        if let End::Failed { message, .. } = end {
            log.push_line(message.clone(), true);
        }
        if log.is_empty() { Ok(0) } else { self.append_log(service_id, log) }
    }

    #[inline]
    fn run_entry(
        &mut self,
        module_id: u64,
        entry: Entry,
        fuel_limit: u64,
        transaction: &mut TransactionState,
    ) -> Result<GuestRun, ExecutionError> {
        let Self { registry, time, tree, state, modules, .. } = self;
        let timer_time = state.clock.timer_time;
        let (service_states, ledgers, routes) = state.split_for_guest();
        service_states.activate_service(tree, transaction.service.id)?;
        let (runtime, module) = modules.load_module(*tree, module_id)?;
        let block = BlockView { registry, routes, time: *time, timer_time, tree: TreeAccess(Some(tree)) };
        let storage = service_states.begin_transaction(&block.tree, &transaction.service)?;
        let mut host = TransactionHost { block, storage, ledgers: Some(ledgers), transaction };
        Ok(host.run_entry((runtime, module), entry, fuel_limit)?)
    }

    #[inline]
    fn observe_transaction(&mut self, transaction: &mut TransactionState, last_old_handle: Handle) {
        let output = &mut *self.output;
        output.statistics.transaction_count += 1;
        output.statistics.refused_call_count += transaction.effects.refused_call_count;
        transaction.effects.log.iter_lines().for_each(|line| output.push_log_line(transaction.name, line));
        if transaction.effects.sequence_count > 0 {
            self.assign_sequences(transaction, last_old_handle);
        }
    }

    /// Gives the new timers and waits of `transaction` their numbers in the sequence of the group.
    fn assign_sequences(&mut self, transaction: &mut TransactionState, last_old_handle: Handle) {
        let offset = self.state.counters.allocate_sequences(transaction.effects.sequence_count);
        transaction
            .effects
            .timers
            .iter_mut()
            .flat_map(|timers| timers.iter_new_keys())
            .for_each(|key| key.sequence += offset);
        for slot in transaction.slots.entries.iter_mut().rev().take_while(|slot| slot.handle > last_old_handle) {
            match &mut slot.state {
                SlotState::Sleep(key) | SlotState::TimedWait { timer: key, .. } => key.sequence += offset,
                SlotState::CreditWait(wait) => wait.sequence += offset,
                _ => {}
            }
        }
    }
}
