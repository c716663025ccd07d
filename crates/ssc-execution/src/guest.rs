//! The boundary between the group and its guests: one transaction goes in, and its result and effects come out.

use ssc_runtime::{Entry, Handle, Transaction};

use crate::ExecutionError;
use crate::context::BlockContext;
use crate::host::{BlockView, TransactionHost, TransactionState, TreeAccess};
use crate::invocation::SlotState;

impl BlockContext<'_> {
    /// Runs `transaction`, or adopts the result of a worker. Its calls then hold their credits, and nothing else of it
    /// has taken effect.
    pub fn run_guest(
        &mut self,
        module_id: u64,
        entry: Entry,
        fuel_limit: u64,
        transaction: &mut TransactionState,
    ) -> Result<Transaction, ExecutionError> {
        let Self { registry, time, tree, state, modules, output, .. } = self;
        let (last_old_handle, timer_time) = (transaction.slots.last_handle, state.clock.timer_time);
        let (service_states, mut ledgers) = state.split_for_guest();
        service_states.activate_service(*tree, transaction.service.id)?;
        let (runtime, module) = modules.load_module(*tree, module_id)?;
        let speculation = service_states.take_speculation();
        let result = match speculation
            .filter(|_| fuel_limit == registry.limits.max_transaction_fuel)
            .map(|speculation| speculation.adopt_result(module_id, entry, transaction, &mut ledgers))
        {
            Some(Some(result)) => {
                output.speculation_counts.adopted_count += 1;
                result
            }
            adoption => {
                output.speculation_counts.conflict_count += u64::from(adoption.is_some());
                let block = BlockView { registry, time: *time, timer_time, tree: TreeAccess(Some(tree)) };
                let storage = service_states.begin_transaction(&block.tree, &transaction.service)?;
                let mut host = TransactionHost { block, storage, ledgers: Some(ledgers), transaction };
                host.run_entry((runtime, module), entry, fuel_limit)?
            }
        };

        output.statistics.transaction_count += 1;
        output.statistics.refused_call_count += transaction.effects.refused_call_count;
        transaction.effects.log.iter_lines().for_each(|line| output.push_log_line(transaction.name, line));
        if transaction.effects.sequence_count > 0 {
            self.assign_sequences(transaction, last_old_handle);
        }
        Ok(result)
    }

    /// Gives the new timers and waits of `transaction` their numbers in the sequence of the group.
    fn assign_sequences(&mut self, transaction: &mut TransactionState, last_old_handle: Handle) {
        let offset = self.state.counters.allocate_sequences(transaction.effects.sequence_count);
        transaction.effects.timers.iter_new_keys().for_each(|key| key.sequence += offset);
        for slot in transaction.slots.entries.iter_mut().rev().take_while(|slot| slot.handle > last_old_handle) {
            match &mut slot.state {
                SlotState::Sleep(key) => key.sequence += offset,
                SlotState::CreditWait(wait) => wait.sequence += offset,
                _ => {}
            }
        }
    }
}
