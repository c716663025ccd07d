//! The phase that runs the tasks of a block, in the waves that the scheduler forms.

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::block::group_state::GroupState;
use crate::block::speculation::Speculator;
use crate::block::turns::{TaskBudget, has_budget};
use crate::guest::modules::sort_by_module;
use crate::scheduler::QueueIndex;

/// A longer wave is a fan-out or a backlog, which keeps its order.
const MAX_GROUPED_TURN_COUNT: usize = 1024;

/// Runs tasks until none is runnable or the block is full. Every block can run at least one, unless small disks
/// wait for their merges.
pub fn run_tasks(context: &mut BlockContext, speculator: &mut Speculator, may_run: bool) -> Result<(), ExecutionError> {
    let max_block_fuel = context.limits.max_block_fuel;
    let (start_file_bytes, budget_bytes) = (context.state.disk.get_file_bytes(), context.compute_write_budget_bytes());
    let budget = TaskBudget {
        // Tasks keep half of the fuel, whatever uploads and aborts have used.
        max_fuel: max_block_fuel.max(context.output.statistics.fuel_used + max_block_fuel.div_ceil(2)),
        max_reply_bytes: context.output.replies.get_bytes() + context.limits.max_block_reply_bytes.div_ceil(2),
        max_file_bytes: start_file_bytes + context.compute_task_budget_bytes(),
        exempt_bytes: budget_bytes,
    };
    let mut wave = Vec::new();
    loop {
        let has_budget = may_run && has_budget(context, budget);
        if has_budget {
            context.state.scheduler.begin_wave(max_block_fuel, &mut wave);
            if !wave.is_empty() {
                speculator.load_wave_records(context, &wave);
                group_by_module(context, &mut wave)?;
                speculator.run_wave(context, &wave, budget)?;
                continue;
            }
        }
        // No waiter may be left with available credit, because no event would wake it.
        if !context.grant_all_credits()? || !has_budget {
            context.add_write_debt(context.state.disk.get_file_bytes() - start_file_bytes, budget_bytes);
            return Ok(());
        }
    }
}

/// Makes the turns of a module consecutive among those with equal fuel, so that its code stays in the CPU cache.
fn group_by_module(context: &mut BlockContext, wave: &mut [QueueIndex]) -> Result<(), ExecutionError> {
    if wave.len() > MAX_GROUPED_TURN_COUNT {
        return Ok(());
    }
    let GroupState { scheduler, services, .. } = &mut *context.state;
    wave.iter().for_each(|queue| _ = services.prefetch_service(scheduler.get_service(*queue)));
    for queues in wave
        .chunk_by_mut(|left, right| scheduler.get_turn_fuel(*left) == scheduler.get_turn_fuel(*right))
        .filter(|queues| queues.len() > 2)
    {
        let keys = queues.iter().map(|queue| {
            Ok((
                services.find_service(context.tree, scheduler.get_service(*queue))?.map(|service| service.module_id),
                0,
            ))
        });
        let keys = keys.collect::<Result<Vec<_>, ExecutionError>>()?;
        sort_by_module(queues, keys);
    }
    Ok(())
}
