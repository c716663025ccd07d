//! The serial execution of turns.

use smallvec::SmallVec;
use ssc_types::prefetch_value;

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::block::group_state::{GroupState, is_lane_blocked};
use crate::guest::service_state::PREFETCHED_SERVICE_COUNT;
use crate::lifecycle::run_task_during_upgrade;
use crate::resources::cost::{COOLDOWN_EXEMPT_READ_COUNT, TASK_FUEL};
use crate::resources::service_meter::{TurnTimer, TurnWork};
use crate::scheduler::QueueIndex;
use crate::scheduler::task::Task;
use crate::state::lineage::Lineage;

const MAX_PREFETCHED_ARGUMENT_BYTES: usize = 256;

/// The usage from which a block starts no further task.
#[derive(Clone, Copy)]
pub struct TaskBudget {
    pub max_fuel: u64,
    pub max_reply_bytes: u64,
    pub max_file_bytes: u64,
    /// A task that writes more adds to the write debt.
    pub exempt_bytes: u64,
}

pub fn has_budget(context: &BlockContext, budget: TaskBudget) -> bool {
    context.output.statistics.fuel_used < budget.max_fuel
        && context.output.replies.get_bytes() < budget.max_reply_bytes
        && context.state.disk.get_file_bytes() < budget.max_file_bytes
}

/// Runs the turns of `queues` on this thread alone.
pub fn run_turns(context: &mut BlockContext, queues: &[QueueIndex], budget: TaskBudget) -> Result<(), ExecutionError> {
    for indices in queues.chunks(PREFETCHED_SERVICE_COUNT) {
        if has_budget(context, budget) {
            prefetch_services(context, indices);
        }
        indices.iter().try_for_each(|&index| run_turn(context, index, budget))?;
    }
    Ok(())
}

/// Loads the tasks, records and rows of the services that run next into the CPU cache, so that their misses overlap.
fn prefetch_services(context: &BlockContext, indices: &[QueueIndex]) {
    let GroupState { scheduler, services, service_states, invocations, .. } = &*context.state;
    scheduler.prefetch_tasks(indices);
    let records: SmallVec<[_; PREFETCHED_SERVICE_COUNT]> =
        indices.iter().map(|&index| services.prefetch_service(scheduler.get_service(index))).collect();
    scheduler.iter_first_tasks(indices).for_each(prefetch_argument);
    invocations.prefetch_invocations(scheduler.iter_first_tasks(indices).filter_map(|task| match task {
        Task::Resume(key) => Some((*key, None)),
        _ => None,
    }));
    let ids: SmallVec<[u64; PREFETCHED_SERVICE_COUNT]> =
        records.into_iter().flatten().map(|service| service.id).collect();
    service_states.prefetch_services(&ids);
}

fn prefetch_argument(task: &Task) {
    let argument = task.get_argument();
    prefetch_value(&argument[..argument.len().min(MAX_PREFETCHED_ARGUMENT_BYTES)]);
}

/// Starts to load the invocations that follow the guest of `task`: its local caller, and the next one that resumes in the
/// turn of queue `index`.
#[inline]
fn prefetch_invocations(context: &BlockContext, index: QueueIndex, task: &Task) {
    let GroupState { scheduler, invocations, .. } = &*context.state;
    match task {
        Task::Call(call) if call.origin.group == context.group => invocations.prefetch_entry(call.origin.invocation),
        Task::Resume(_) if let Some(Task::Resume(key)) = scheduler.iter_first_tasks(&[index]).next() => {
            invocations.prefetch_entry(*key)
        }
        _ => {}
    }
}

/// Runs and ends the turn of queue `index`. In a full block, it only ends the turn.
pub fn run_turn(context: &mut BlockContext, index: QueueIndex, budget: TaskBudget) -> Result<(), ExecutionError> {
    let service = context.state.scheduler.get_service(index).clone();
    let (max_turn_fuel, mut turn_fuel) = (context.state.scheduler.get_turn_fuel(index), 0);
    let (slowdown, timer_time) =
        (context.state.costs.get_group_costs().get_slowdown(&service), context.state.clock.timer_time);
    let timer = context.output.turn_times.find_clock(slowdown).map(TurnTimer::start);
    let mut work = TurnWork::default();
    while turn_fuel < max_turn_fuel
        && has_budget(context, budget)
        && !context.is_waiting_for_repayment(&service)?
        && (!slowdown.is_slow() || context.state.costs.find_cooldown_end(&service, timer_time).is_none())
        && !context.state.moves.is_throttled(&service)
    {
        let GroupState { scheduler, streams, disk, .. } = &mut *context.state;
        let is_blocked = |lane_id| is_lane_blocked(streams, disk, context.limits, context.group, lane_id);
        let Some(task) = scheduler.pop_task(index, context.tree, context.limits.max_block_fuel, is_blocked)? else {
            break;
        };
        if !context.state.service_states.begin_task(task.get_lane_id()) {
            context.state.scheduler.iter_first_tasks(&[index]).take(2).for_each(prefetch_argument);
        }
        prefetch_invocations(context, index, &task);
        let (start_fuel, write_mark) = (context.output.statistics.fuel_used, context.mark_writes());
        (context.output.warm_read_fuel, context.output.task_read_count) = (0, 0);
        context.charge_fuel(TASK_FUEL);
        if let Task::Request(request) = &task {
            context.output.task_lineage = Lineage::for_request(&context.state.history, request.accepted_time);
        }
        match task {
            Task::Resume(key) if context.defer_resumption(&service, key)? => {}
            task if context.state.upgrades.contains_service(&service) => {
                run_task_during_upgrade(context, &service, task)?
            }
            task => context.run_task(&service, task)?,
        }
        let written_bytes = context.count_writes(write_mark);
        context.state.disk.record_task_writes(context.tree, &service, written_bytes, budget.exempt_bytes);
        let fuel = context.output.statistics.fuel_used - start_fuel;
        context.output.load_sample.observe_entry(context.time, &service, fuel);
        let task = TurnWork {
            fuel: fuel - context.compute_read_fuel(context.output.task_read_count),
            read_count: context.output.task_read_count + 1,
            charged_fuel: fuel - context.output.warm_read_fuel,
        };
        work += task;
        let mut fuel = task.charged_fuel;
        if slowdown.is_slow() {
            let waiting_count = task.read_count.saturating_sub(COOLDOWN_EXEMPT_READ_COUNT);
            let duration_ns = slowdown.estimate_duration_ns(task.fuel, waiting_count);
            context.state.costs.record_task(
                context.tree,
                &service,
                timer_time,
                duration_ns,
                context.limits.max_block_fuel,
            );
            // The share of a service is one of time.
            fuel = fuel.max(slowdown.estimate_duration_ns(task.fuel, task.read_count));
        }
        context.state.scheduler.charge_fuel(index, fuel, context.limits.max_block_fuel);
        turn_fuel += fuel;
    }
    if let Some(timer) = timer {
        context.output.turn_times.add_time(&service, timer.measure_time(), work);
    }
    context.state.scheduler.end_turn(index, turn_fuel);
    Ok(context.state.service_states.flush_writes(context.tree)?)
}
