//! Runs the turns of a wave on the workers, ahead of their serial execution.
//!
//! Usually the two overlap. The serial execution then writes the state tree, so a worker has only the row cache and
//! stops at a miss, and a turn that no worker has started runs without a speculation. While misses are frequent, all
//! threads instead speculate with the state tree, and the serial execution follows. A disk-bound replica always does so.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};

use ssc_store::count_disk_waits;
use ssc_types::ServiceName;

use super::pool::PoolAccess;
use super::record::Input;
use super::{Speculator, Worker, share_tree};
use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::block::group_state::GroupState;
use crate::block::speculation::prediction::{has_turn_tasks, predict_turn};
use crate::block::turns::{TaskBudget, has_budget, run_turn, run_turns};
use crate::guest::service_state::{MAX_COMMITTED_WRITE_COUNT, PREFETCHED_SERVICE_COUNT, ServiceState};
use crate::resources::disk_meter::CONCURRENT_READ_COUNT;
use crate::resources::reported_costs::Slowdown;
use crate::resources::service_meter::{CpuClock, TurnTime, TurnTimer, TurnWork};
use crate::scheduler::task::LaneId;
use crate::scheduler::{LentTasks, QueueIndex};
use crate::state::services::Service;

/// A longer wave is speculated in parts, which bounds the memory of the results.
const MAX_JOB_COUNT: usize = 1024;
/// The arguments and continuations that the predictions of one part read. The later turns run without a speculation.
pub(super) const MAX_PREDICTED_BYTES: u64 = 16 << 20;
/// A prediction has as many tasks as a turn runs if each uses this much fuel.
const SHORT_TASK_FUEL: u64 = 6_000;
/// Workers get the state tree if more than one in this many turns has missed the row cache.
const MISS_DIVISOR: usize = 3;
/// The serial execution polls a running job this many times before it sleeps. Most jobs end sooner than it could wake.
const POLL_COUNT: usize = 4096;

/// The workers of a disk-bound replica may use the fuel of this many blocks for the tasks of one.
const DISK_BOUND_BLOCK_COUNT: u64 = 3;

/// A worker applies the submitted writes after each this much fuel of the serial execution.
const APPLY_INTERVAL_FUEL: u64 = 2_000_000;

/// Workers learn of this many prepared turns at once.
const PREPARED_BATCH_COUNT: usize = 8;

/// The turn of one service.
#[derive(Default)]
struct Turn {
    /// `None` once a worker or the serial execution has started the turn.
    service: Option<(ServiceName, Service)>,
    /// The transactions that the turn is expected to run, until they have used `max_fuel`.
    inputs: Vec<(LaneId, Input)>,
    tasks: LentTasks,
    max_fuel: u64,
    is_warm: bool,
    slowdown: Slowdown,
    state: ServiceState,
    /// Whether a read has missed the row cache, if a worker has run the turn.
    has_missed: Option<bool>,
    disk_wait_count: usize,
    /// Present if the turn is timed.
    clock: Option<CpuClock>,
    time: TurnTime,
}

#[derive(Default)]
#[repr(align(64))]
pub struct TurnJob(Mutex<Turn>);

impl TurnJob {
    fn lock_turn(&self) -> MutexGuard<'_, Turn> {
        let mut attempts = (0..POLL_COUNT).map(|_| self.0.try_lock().inspect_err(|_| std::hint::spin_loop()));
        attempts.find_map(Result::ok).unwrap_or_else(|| self.0.lock().expect("no worker has panicked"))
    }
}

impl Worker<'_> {
    fn run_turn(&mut self, job: &TurnJob) {
        let turn = &mut *job.lock_turn();
        let Some((name, mut service)) = turn.service.take() else { return };
        let (state, mut turn_fuel) = (&mut turn.state, 0);
        let timer = turn.clock.map(TurnTimer::start);
        self.budget.miss_count = 0;
        turn.tasks.prefetch_tasks();
        state.rows.prefetch_pages();
        for input in turn.inputs.drain(..) {
            if turn_fuel >= turn.max_fuel
                || state.log.get_write_count() > MAX_COMMITTED_WRITE_COUNT
                || self.fuel.is_exhausted()
            {
                break;
            }
            let write_count = state.log.get_write_count();
            let Some((speculation, cost)) =
                self.run_transaction((&name, &mut service), (&mut state.rows, &mut state.log), input, &turn.tasks)
            else {
                state.log.truncate_writes(write_count);
                break;
            };
            let fuel = cost.compute_total_fuel(if turn.is_warm { 0 } else { self.read_fuel });
            turn_fuel += fuel.max(turn.slowdown.estimate_duration_ns(cost.fuel, cost.read_count + 1));
            state.speculations.push_back(speculation);
        }
        state.prepare_flush(service.id, self.budget);
        turn.time = timer.map(TurnTimer::measure_time).unwrap_or_default();
        turn.has_missed = Some(self.budget.miss_count > 0);
    }
}

/// Lets all workers continue when it is dropped, also after a panic.
struct Preparation<'a>(&'a AtomicUsize);

impl Drop for Preparation<'_> {
    fn drop(&mut self) {
        self.0.store(usize::MAX, Ordering::Release);
    }
}

/// Moves the tasks and the rows of `queues` to their `jobs`, and reports the progress in `prepared_count`.
fn prepare_turns(context: &mut BlockContext, queues: &[QueueIndex], jobs: &[TurnJob], prepared_count: &AtomicUsize) {
    let (preparation, mut budget_bytes) = (Preparation(prepared_count), MAX_PREDICTED_BYTES);
    for (index, (job, queue)) in jobs.iter().zip(queues).enumerate() {
        if index.is_multiple_of(PREPARED_BATCH_COUNT) {
            preparation.0.store(index, Ordering::Release);
        }
        jobs.get(index + 2).inspect(|job| ssc_types::prefetch_value(*job));
        let turn = &mut *job.lock_turn();
        turn.slowdown = context.state.costs.get_group_costs().get_slowdown(context.state.scheduler.get_service(*queue));
        turn.max_fuel = context.state.scheduler.get_turn_fuel(*queue);
        turn.clock = context.output.turn_times.find_clock(turn.slowdown);
        let max_count = turn.max_fuel.div_ceil(turn.slowdown.estimate_duration_ns(SHORT_TASK_FUEL, 1));
        turn.service = predict_turn(context, *queue, max_count as usize, &mut budget_bytes, &mut turn.inputs);
        turn.state.service_id = turn.service.as_ref().map(|(_, service)| service.id);
        if let Some(id) = turn.state.service_id {
            turn.is_warm = context.state.costs.get_group_costs().is_warm(id);
            turn.state.rows = context.state.service_states.rows.take_rows(id);
            context.state.scheduler.lend_tasks(*queue, &mut turn.tasks);
        }
    }
}

/// Runs the turns of `queues` in order, with what the workers have finished of their `jobs`. Returns whether the
/// workers need the state tree.
fn merge_turns(
    context: &mut BlockContext,
    queues: &[QueueIndex],
    jobs: &[TurnJob],
    budget: TaskBudget,
    pool: &mut dyn PoolAccess,
) -> Result<bool, ExecutionError> {
    let (mut speculated_count, mut missed_count) = (0, 0);
    let mut applied_fuel = context.output.statistics.fuel_used;
    for (index, job) in jobs.iter().enumerate() {
        if let Some(later_job) = jobs.get(index + 2) {
            ssc_types::prefetch_value(later_job);
            context.state.scheduler.prefetch_queue(queues[index + 2]);
        }
        if let Some(Ok(next_turn)) = jobs.get(index + 1).map(|job| job.0.try_lock()) {
            next_turn.state.prefetch_results();
            next_turn.tasks.prefetch_tasks();
            context.state.services.prefetch_service(context.state.scheduler.get_service(queues[index + 1]));
        }
        // If the workers are the slower side, waiting for each turn would leave all guests to them.
        while job.0.try_lock().is_err() && pool.run_waiting_job() {}
        let mut turn = job.lock_turn();
        turn.service = None;
        turn.inputs.clear();
        speculated_count += usize::from(turn.has_missed.is_some());
        missed_count += usize::from(turn.has_missed.take() == Some(true));
        context.state.service_states.activate_state(&mut turn.state);
        context.state.scheduler.return_tasks(queues[index], &mut turn.tasks);
        let (time, start_fuel) = (std::mem::take(&mut turn.time), context.output.statistics.fuel_used);
        drop(turn);
        run_turn(context, queues[index], budget)?;
        // A full block leaves the results of a worker unused.
        if time.compute_total_ns() > 0 && context.output.statistics.fuel_used > start_fuel {
            context.output.turn_times.add_time(
                context.state.scheduler.get_service(queues[index]),
                time,
                TurnWork::default(),
            );
        }
        if context.output.statistics.fuel_used - applied_fuel >= APPLY_INTERVAL_FUEL || index + 1 == jobs.len() {
            applied_fuel = context.output.statistics.fuel_used;
            let applier = context.tree.get_write_applier();
            pool.offer_work(Box::new(move || _ = applier.apply_submitted()));
        }
    }
    Ok(missed_count * MISS_DIVISOR > speculated_count)
}

impl Speculator {
    /// Runs the turns of `wave`, with the workers if they save time.
    pub fn run_wave(
        &mut self,
        context: &mut BlockContext,
        wave: &[QueueIndex],
        budget: TaskBudget,
    ) -> Result<(), ExecutionError> {
        for mut queues in wave.chunks(MAX_JOB_COUNT) {
            // The reads of the serial turns can make the replica disk-bound.
            let mut last_decision = None;
            while !queues.is_empty() {
                let is_disk_bound = self.is_disk_bound(context.tree);
                if last_decision.replace(is_disk_bound) != Some(is_disk_bound)
                    && has_budget(context, budget)
                    && self.should_speculate(context, queues)
                {
                    self.speculate_turns(context, queues, budget, is_disk_bound)?;
                    break;
                }
                let (first_queues, other_queues) = queues.split_at(queues.len().min(PREFETCHED_SERVICE_COUNT));
                run_turns(context, first_queues, budget)?;
                queues = other_queues;
            }
        }
        Ok(())
    }

    /// Returns what the workers may still use for the tasks of this block. An unused result of a disk-bound replica has
    /// loaded rows that a later block needs, and a turn without a speculation reads one row at a time.
    pub(super) fn compute_remaining_fuel(&self, context: &BlockContext) -> u64 {
        let block_count = if self.is_disk_bound(context.tree) { DISK_BOUND_BLOCK_COUNT } else { 1 };
        (block_count * context.limits.max_block_fuel).saturating_sub(self.task_fuel)
    }

    fn should_speculate(&self, context: &mut BlockContext, queues: &[QueueIndex]) -> bool {
        #[cfg(feature = "injection")]
        if context.state.injections.is_some() {
            return false;
        }
        if self.compute_remaining_fuel(context) == 0 {
            return false;
        }
        self.is_disk_bound(context.tree)
            || self.compute_min_transaction_count().is_some_and(|min_count| {
                queues.len() >= self.get_min_service_count() && has_turn_tasks(context, queues, min_count)
            })
    }

    fn speculate_turns(
        &mut self,
        context: &mut BlockContext,
        queues: &[QueueIndex],
        budget: TaskBudget,
        is_disk_bound: bool,
    ) -> Result<(), ExecutionError> {
        let remaining_fuel = budget.max_fuel - context.output.statistics.fuel_used;
        if is_disk_bound {
            self.probe_tasks(context, queues, remaining_fuel);
        }
        let mut spare_jobs = std::mem::take(&mut self.jobs);
        spare_jobs.resize_with(spare_jobs.len().max(queues.len()), TurnJob::default);
        let jobs = &spare_jobs[..queues.len()];
        let GroupState { scheduler, services, .. } = &mut *context.state;
        let keyed_jobs = Vec::from_iter(queues.iter().enumerate().filter_map(|(index, queue)| {
            Some((services.find_service(context.tree, scheduler.get_service(*queue)).ok()??.id, index))
        }));
        let needs_tree = is_disk_bound || self.pool.draw_number().map_or(self.needs_tree, |number| number % 2 == 0);
        // Threads wake and run the first turns while this one prepares the others.
        let (prepares_first, prepared_count) = (needs_tree || self.pool.shuffle_seed.is_some(), &AtomicUsize::new(0));
        if prepares_first {
            prepare_turns(context, queues, jobs, prepared_count);
        }
        let run_job = |worker: &mut Worker, index: usize| {
            while prepared_count.load(Ordering::Acquire) <= index {
                std::thread::yield_now();
            }
            worker.run_turn(&jobs[index]);
        };
        let (max_fuel, mut result) = (remaining_fuel.min(self.compute_remaining_fuel(context)), Ok(true));
        let worker_count = if is_disk_bound { CONCURRENT_READ_COUNT } else { self.pool.get_thread_count() };
        let mut lookahead = std::mem::take(&mut self.lookahead);
        context.state.service_states.has_write_applier = !is_disk_bound;
        self.task_fuel += self.use_workers(context, worker_count, max_fuel, |context, pool, workers| {
            if is_disk_bound {
                pool.run_blocking_jobs(share_tree(workers, context.tree), jobs.iter(), |worker, job| {
                    let ((), disk_wait_count) = count_disk_waits(|| worker.run_turn(job));
                    job.lock_turn().disk_wait_count = disk_wait_count;
                    worker.modules.release_forks();
                });
                for (service_id, index) in keyed_jobs {
                    let turn = jobs[index].lock_turn();
                    lookahead.observe_turn(service_id, turn.state.speculations.len(), turn.disk_wait_count);
                    let service = context.state.scheduler.get_service(queues[index]);
                    context.output.warm_meter.observe_reads((service, service_id), 0, turn.disk_wait_count);
                }
                result = merge_turns(context, queues, jobs, budget, pool);
            } else if needs_tree {
                pool.run_jobs(share_tree(workers, context.tree), keyed_jobs.into_iter(), run_job, |_| ());
                result = merge_turns(context, queues, jobs, budget, pool);
            } else {
                pool.run_jobs(workers, keyed_jobs.into_iter(), run_job, |access| {
                    if !prepares_first {
                        prepare_turns(context, queues, jobs, prepared_count);
                    }
                    result = merge_turns(context, queues, jobs, budget, access);
                });
            }
        });
        context.state.service_states.has_write_applier = false;
        // After an error, the jobs still hold the states of services, so they are not reused.
        (self.needs_tree, self.jobs, self.lookahead) = (result?, spare_jobs, lookahead);
        Ok(())
    }
}
