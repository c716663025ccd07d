//! Runs guests on several threads. It changes no result.
//!
//! The meaning of a block is that of its serial execution. *Workers* run ahead of it: they run the guests of different
//! services *speculatively*, each against the state of its own service and a read-only view of the block. The serial
//! execution *adopts* the result of a speculative transaction if that had the same inputs and its assumptions hold.
//! Otherwise it runs the guest itself. So all shared limits stay exact, and one thread, which does not speculate, pays
//! nothing.
//!
//! While the replica is *disk-bound*, workers outnumber its cores, even if it has only one, so that their reads overlap.

mod blocking_pool;
mod lookahead;
mod pool;
mod prediction;
mod queries;
mod record;
mod runahead;
mod tasks;

use std::sync::atomic::{AtomicU64, Ordering};

use lookahead::Lookahead;
use parking_lot::Mutex;
use pool::WorkerPool;
pub use queries::SpeculativeQuery;
pub use record::is_commit_expected;
use ssc_store::StateTree;
use ssc_types::Timestamp;
use tasks::TurnJob;

use crate::block::context::{BlockContext, BlockOutput};
use crate::guest::forks::WorkerModules;
use crate::guest::host::{BlockView, TreeAccess};
use crate::guest::modules::ModuleCache;
use crate::resources::disk_meter::DiskMeter;
use crate::state::row_cache::{CacheBudget, RowCache};

/// Less expected work than this takes about as long as waking the workers and waiting for them.
const MIN_SPECULATED_FUEL: u64 = 1_500_000;
/// The threads and their instances end after this time without a speculation.
const IDLE_TIMEOUT_MS: u64 = 5_000;
/// A worker adds its fuel to the shared total in amounts of at least this.
const FUEL_REPORT_INTERVAL: u64 = 200_000;

/// How many transactions and queries the workers have run. It depends on the threads, so it must affect no result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpeculationCounts {
    /// Those whose result the block has used.
    pub adopted_count: u64,
    /// Those whose inputs or assumptions were wrong. The later ones of their service in the wave are not counted.
    pub conflict_count: u64,
    /// Those that have run only to load their rows.
    pub probe_count: u64,
    /// The queries that have run only to find their keys.
    pub runahead_count: u64,
}

/// The workers of an executor, and the decision when to use them.
#[derive(Default)]
pub struct Speculator {
    pub pool: WorkerPool,
    pub counts: SpeculationCounts,
    pub disk_meter: DiskMeter,
    /// Whether the next block runs without workers.
    pub is_suspended: bool,
    lookahead: Lookahead,
    /// Between waves, they are spare buffers.
    jobs: Vec<TurnJob>,
    /// Whether so many recent turns have missed the row cache that workers need the state tree.
    needs_tree: bool,
    /// The part of each worker in the memory of the row caches.
    budgets: Vec<CacheBudget>,
    /// The mean of recent blocks.
    transaction_fuel: u64,
    /// What the workers have used for the tasks of this block.
    task_fuel: u64,
    /// The estimates of the queries of this block that have run ahead.
    runahead_fuel: u64,
    /// In timer time. `None` while no thread or instance exists.
    last_use_time: Option<Timestamp>,
}

/// What one thread needs to run guests.
struct Worker<'a> {
    block: BlockView<'a>,
    modules: WorkerModules<'a>,
    budget: &'a mut CacheBudget,
    fuel: FuelBudget<'a>,
    /// What the block is charged per storage read.
    read_fuel: u64,
    /// The worker leaves longer transactions to the serial execution. Workers that outnumber the cores thus exceed their
    /// budget by at most one block together, in time and in memory.
    max_transaction_fuel: u64,
}

impl Worker<'_> {
    /// Calls `run_job` with `rows`, or with no cached rows if another worker has them. The job must not write them.
    fn borrow_rows<T>(&mut self, rows: &Mutex<RowCache>, run_job: impl FnOnce(&mut Self, &mut RowCache) -> T) -> T {
        let result = if let Some(mut rows) = rows.try_lock() {
            run_job(self, &mut rows)
        } else {
            // An empty budget loads no page.
            let budget = std::mem::take(self.budget);
            let result = run_job(self, &mut RowCache::default());
            self.budget.read_count += std::mem::replace(self.budget, budget).read_count;
            result
        };
        self.modules.release_forks();
        result
    }
}

/// One worker's access to the fuel that all workers share. It bounds the time of speculations that are not adopted.
struct FuelBudget<'a> {
    total_fuel: &'a AtomicU64,
    max_fuel: u64,
    /// What this worker has used, and the part of it that is not in `total_fuel`.
    own_fuel: u64,
    unreported_fuel: u64,
}

impl FuelBudget<'_> {
    fn is_exhausted(&self) -> bool {
        self.total_fuel.load(Ordering::Relaxed) + self.unreported_fuel >= self.max_fuel
    }

    fn charge_fuel(&mut self, fuel: u64) {
        self.own_fuel += fuel;
        self.unreported_fuel += fuel;
        if self.unreported_fuel >= FUEL_REPORT_INTERVAL {
            self.total_fuel.fetch_add(std::mem::take(&mut self.unreported_fuel), Ordering::Relaxed);
        }
    }
}

impl Drop for FuelBudget<'_> {
    fn drop(&mut self) {
        self.total_fuel.fetch_add(self.unreported_fuel, Ordering::Relaxed);
    }
}

impl Speculator {
    pub fn new(tree: &StateTree) -> Self {
        Self { disk_meter: DiskMeter::new(tree.get_disk_wait_ns()), ..Self::default() }
    }

    #[inline]
    pub fn is_disk_bound(&self, tree: &StateTree) -> bool {
        !self.is_suspended && self.disk_meter.is_disk_bound(tree.get_disk_wait_ns())
    }

    /// Returns whether workers have run in this block or in the [`IDLE_TIMEOUT_MS`] before it.
    pub fn has_workers(&self) -> bool {
        self.last_use_time.is_some()
    }

    /// Observes a block, and frees the memory of idle workers.
    pub fn finish_block(&mut self, timer_time: Timestamp, output: &BlockOutput, modules: &mut ModuleCache) {
        let BlockOutput { statistics, speculation_counts, .. } = output;
        self.counts.adopted_count += speculation_counts.adopted_count;
        self.counts.conflict_count += speculation_counts.conflict_count;
        if let Some(fuel) =
            (statistics.fuel_used + statistics.query_fuel_used).checked_div(statistics.transaction_count)
        {
            self.transaction_fuel = self.transaction_fuel.midpoint(fuel);
        }
        (self.task_fuel, self.runahead_fuel, self.is_suspended) = (0, 0, false);
        if self.last_use_time.take_if(|time| timer_time.get_ms_since(*time) > IDLE_TIMEOUT_MS).is_some() {
            self.pool.stop_threads();
            self.jobs = Vec::new();
            modules.drop_forks();
        }
    }

    /// Returns the number of transactions from which the workers save time, or `None` with one thread.
    fn compute_min_transaction_count(&self) -> Option<usize> {
        let min_fuel = if self.pool.shuffle_seed.is_some() { 1 } else { MIN_SPECULATED_FUEL };
        (self.pool.get_thread_count() > 1 && !self.is_suspended)
            .then(|| min_fuel.div_ceil(self.transaction_fuel.max(1)) as usize)
    }

    /// Returns the number of services from which the workers save time.
    fn get_min_service_count(&self) -> usize {
        if self.pool.shuffle_seed.is_some() { 1 } else { 2 }
    }

    /// Calls `run_workers` with `count` workers. They share `max_fuel`, and none can read the state tree.
    fn use_workers<'a>(
        &mut self,
        context: &mut BlockContext<'a>,
        count: usize,
        max_fuel: u64,
        run_workers: impl FnOnce(&mut BlockContext<'a>, &mut WorkerPool, Vec<Worker>),
    ) -> u64 {
        let (core_count, total_fuel) = (self.pool.get_thread_count(), &AtomicU64::new(0));
        let (registry, time, timer_time) = (context.registry, context.time, context.state.clock.timer_time);
        self.last_use_time = Some(timer_time);
        self.budgets.resize_with(count.max(self.budgets.len()), CacheBudget::default);
        let (routes, read_fuel) = (&context.state.moves.routes.clone(), context.compute_read_fuel(1));
        let forks = context.modules.take_forks();
        let workers = Vec::from_iter(self.budgets[..count].iter_mut().enumerate().map(|(index, budget)| {
            context.state.service_states.rows.budget.lend_share(budget, count);
            Worker {
                block: BlockView { registry, routes, time, timer_time, tree: TreeAccess(None) },
                modules: WorkerModules::new(&forks, index),
                budget,
                fuel: FuelBudget { total_fuel, max_fuel, own_fuel: 0, unreported_fuel: 0 },
                read_fuel,
                max_transaction_fuel: if index < core_count {
                    u64::MAX
                } else {
                    registry.limits.max_block_fuel / count as u64
                },
            }
        }));
        run_workers(context, &mut self.pool, workers);
        context.modules.return_forks(forks);
        self.budgets[..count]
            .iter_mut()
            .for_each(|budget| context.state.service_states.rows.budget.merge_share(budget));
        total_fuel.load(Ordering::Relaxed)
    }
}

/// Lets `workers` read `tree`, which therefore cannot change while they exist.
fn share_tree<'a>(mut workers: Vec<Worker<'a>>, tree: &'a StateTree) -> Vec<Worker<'a>> {
    workers.iter_mut().for_each(|worker| worker.block.tree = TreeAccess(Some(tree)));
    workers
}
