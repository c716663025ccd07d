//! Running the tasks of a block, in the waves and turns that the scheduler forms.

use smallvec::SmallVec;
use ssc_types::prefetch_value;

use crate::ExecutionError;
use crate::context::BlockContext;
use crate::cost::TASK_FUEL;
use crate::group_state::{GroupState, is_group_blocked};
use crate::modules::sort_by_module;
use crate::scheduler::QueueIndex;
use crate::service_state::PREFETCHED_SERVICE_COUNT;
use crate::task::Task;

const MAX_PREFETCHED_ARGUMENT_BYTES: usize = 256;

/// A longer wave is a fan-out or a backlog, which keeps its order.
const MAX_GROUPED_TURN_COUNT: usize = 1024;

/// The usage from which a block starts no further task.
#[derive(Clone, Copy)]
pub struct TaskBudget {
    pub max_fuel: u64,
    pub max_reply_bytes: u64,
}

impl BlockContext<'_> {
    /// Runs tasks until none is runnable or the block is full. Every block can run at least one.
    pub fn run_tasks(&mut self) -> Result<(), ExecutionError> {
        let max_block_fuel = self.limits.max_block_fuel;
        let budget = TaskBudget {
            // Tasks keep half of the fuel, whatever uploads and aborts have used.
            max_fuel: max_block_fuel.max(self.output.statistics.fuel_used + max_block_fuel.div_ceil(2)),
            max_reply_bytes: self.output.replies.get_bytes() + self.limits.max_block_reply_bytes.div_ceil(2),
        };
        let mut wave = Vec::new();
        loop {
            let has_budget = self.has_budget(budget);
            if has_budget {
                self.state.scheduler.begin_wave(max_block_fuel, &mut wave);
                if !wave.is_empty() {
                    self.group_by_module(&mut wave)?;
                    self.run_wave(&wave, budget)?;
                    continue;
                }
            }
            // No waiter may be left with available credit, because no event would wake it.
            if !self.grant_all_credits()? || !has_budget {
                return Ok(());
            }
        }
    }

    /// Makes the turns of a module consecutive among those with equal fuel, so that its code stays in the CPU cache.
    fn group_by_module(&mut self, wave: &mut [QueueIndex]) -> Result<(), ExecutionError> {
        if wave.len() > MAX_GROUPED_TURN_COUNT {
            return Ok(());
        }
        let GroupState { scheduler, services, .. } = &mut *self.state;
        for queues in wave
            .chunk_by_mut(|left, right| scheduler.get_turn_fuel(*left) == scheduler.get_turn_fuel(*right))
            .filter(|queues| queues.len() > 2)
        {
            let keys = queues.iter().map(|queue| {
                Ok((
                    services.find_service(self.tree, scheduler.get_service(*queue))?.map(|service| service.module_id),
                    0,
                ))
            });
            let keys = keys.collect::<Result<Vec<_>, ExecutionError>>()?;
            sort_by_module(queues, keys);
        }
        Ok(())
    }

    pub fn has_budget(&self, budget: TaskBudget) -> bool {
        self.output.statistics.fuel_used < budget.max_fuel && self.output.replies.get_bytes() < budget.max_reply_bytes
    }

    /// Runs the turns of `queues` on this thread alone.
    pub fn run_turns(&mut self, queues: &[QueueIndex], budget: TaskBudget) -> Result<(), ExecutionError> {
        for indices in queues.chunks(PREFETCHED_SERVICE_COUNT) {
            if self.has_budget(budget) {
                self.prefetch_services(indices);
            }
            indices.iter().try_for_each(|&index| self.run_turn(index, budget))?;
        }
        Ok(())
    }

    /// Loads the tasks, records and rows of the services that run next into the CPU cache, so that their misses overlap.
    fn prefetch_services(&self, indices: &[QueueIndex]) {
        let GroupState { scheduler, services, service_states, .. } = &*self.state;
        scheduler.prefetch_tasks(indices);
        let records: SmallVec<[_; PREFETCHED_SERVICE_COUNT]> =
            indices.iter().map(|&index| services.prefetch_service(scheduler.get_service(index))).collect();
        for argument in scheduler.iter_first_tasks(indices).map(Task::get_argument) {
            prefetch_value(&argument[..argument.len().min(MAX_PREFETCHED_ARGUMENT_BYTES)]);
        }
        let ids: SmallVec<[u64; PREFETCHED_SERVICE_COUNT]> =
            records.into_iter().flatten().map(|service| service.id).collect();
        service_states.prefetch_services(&ids);
    }

    /// Runs and ends the turn of queue `index`. In a full block, it only ends the turn.
    pub fn run_turn(&mut self, index: QueueIndex, budget: TaskBudget) -> Result<(), ExecutionError> {
        let service = self.state.scheduler.get_service(index).clone();
        let (max_turn_fuel, mut turn_fuel) = (self.state.scheduler.get_turn_fuel(index), 0);
        while turn_fuel < max_turn_fuel && self.has_budget(budget) {
            let GroupState { scheduler, streams, .. } = &mut *self.state;
            let is_blocked = |group| is_group_blocked(streams, self.limits, self.group, group);
            let Some(task) = scheduler.pop_task(index, self.tree, self.limits.max_block_fuel, is_blocked)? else {
                break;
            };
            let start_fuel = self.output.statistics.fuel_used;
            self.charge_fuel(TASK_FUEL);
            self.run_task(&service, task)?;
            let fuel = self.output.statistics.fuel_used - start_fuel;
            self.output.load_sample.observe_entry(self.time, &service, fuel);
            self.state.scheduler.charge_fuel(index, fuel, self.limits.max_block_fuel);
            turn_fuel += fuel;
        }
        self.state.scheduler.end_turn(index, turn_fuel);
        Ok(self.state.service_states.flush_writes(self.tree)?)
    }
}
