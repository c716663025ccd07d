//! Runs queries on the workers. No query writes, so their order does not matter.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use ssc_runtime::{End, Entry};
use ssc_types::{CallOutcome, Caller, FailureReason, MethodCall};

use super::runahead::{Runahead, load_values, run_queries_ahead};
use super::{Speculator, Worker, share_tree};
use crate::block::context::BlockContext;
use crate::calls::invocation::Slots;
use crate::guest::host::TransactionState;
use crate::guest::query_cache::{QueryCache, QueryLimits, QueryResult};
use crate::requests::delegation::build_caller;
use crate::requests::reads::{QueriedService, Read, ReadPlan, find_query_method};
use crate::resources::disk_meter::CONCURRENT_READ_COUNT;
use crate::state::outcomes::build_failure;
use crate::state::row_cache::RowCache;
use crate::state::services::Service;
use crate::state::write_log::WriteLog;

/// The reply of a query that has depended only on the block and the storage and has not logged, or its failure at the
/// limits of the current pass.
pub struct SpeculativeQuery {
    pub result: QueryResult,
    /// The limits of its run, if the query cache may keep it.
    pub cached_limits: Option<QueryLimits>,
}

/// Without its values, a query may ask for far more keys than it reads and pays for. So the queries of a block run ahead for at
/// most the fuel of this many blocks, plus the last one for as much.
const RUNAHEAD_BLOCK_COUNT: u64 = 2;

impl Speculator {
    /// Runs the distinct queries of `plan` with `limits`, until they have used `max_fuel`. Returns `false` if that
    /// would save no time.
    pub fn speculate_queries(
        &mut self,
        context: &mut BlockContext,
        plan: &mut ReadPlan,
        limits: QueryLimits,
        max_fuel: u64,
    ) -> bool {
        let Some(min_count) = self.compute_min_transaction_count().filter(|_| !self.is_disk_bound(context.tree)) else {
            return false;
        };
        let distinct_reads = plan.reads.iter_mut().filter(|read| !read.is_repetition);
        let mut reads = Vec::from_iter(distinct_reads.filter_map(|read| Some((read.service_index?, read))));
        if reads.len() < min_count || plan.services.len() < self.get_min_service_count() {
            return false;
        }
        reads.sort_unstable_by_key(|(service_index, _)| *service_index);
        let caches = &mut context.state.service_states.rows;
        let mut jobs = Vec::from_iter(reads.chunk_by_mut(|left, right| left.0 == right.0).filter_map(|reads| {
            let service = plan.services[reads[0].0].record.as_ref()?;
            Some((service, caches.take_rows(service.id), reads))
        }));
        let disk_meter = self.disk_meter;
        self.use_workers(context, self.pool.get_thread_count(), max_fuel, |context, pool, workers| {
            let (cache, tree) = (&context.state.service_states.queries, &*context.tree);
            pool.run_jobs(
                share_tree(workers, context.tree),
                jobs.iter_mut().map(|job| (job.0.id, job)),
                |worker, (service, rows, reads)| {
                    let log = &mut WriteLog::default();
                    reads.iter().take(4).for_each(|(_, read)| ssc_types::prefetch_value(read.request));
                    rows.prefetch_pages();
                    // The remaining queries are left to more workers.
                    for (_, read) in reads.iter_mut().take_while(|_| !disk_meter.is_disk_bound(tree.get_disk_wait_ns()))
                    {
                        read.speculation = worker.run_query(cache, service, (rows, log), read, limits);
                    }
                },
                |_| (),
            );
        });
        jobs.into_iter().for_each(|(service, rows, _)| context.state.service_states.rows.return_rows(service.id, rows));
        true
    }

    /// Starts the queries `reads` in order with `limits`, so that their waits for the disk overlap, until they are expected
    /// to use `max_fuel`. The service of each must exist. Each has already run with `loaded_read_count` reads, if present.
    pub fn overlap_queries(
        &mut self,
        context: &mut BlockContext,
        (mut reads, services): (Vec<&mut Read>, &[QueriedService]),
        (limits, loaded_read_count): (QueryLimits, Option<u64>),
        max_fuel: u64,
    ) {
        let caches = &mut context.state.service_states.rows;
        let mut take_rows = |service: Service| (service, Mutex::new(caches.take_rows(service.id)));
        let services = Vec::from_iter(services.iter().map(|service| service.record.map(&mut take_rows)));
        let get_target =
            |read: &Read| read.service_index.and_then(|index| services[index].as_ref()).expect("the service exists");
        let mut runaheads = Vec::new();
        let remaining_fuel = (RUNAHEAD_BLOCK_COUNT * context.limits.max_block_fuel).saturating_sub(self.runahead_fuel);
        if let Some(read_count) = loaded_read_count.filter(|_| remaining_fuel > 0) {
            let max_key_count = remaining_fuel / context.compute_read_fuel(1).max(1);
            let mut uncounted_wait_ns = 0;
            self.use_workers(context, CONCURRENT_READ_COUNT, max_fuel, |context, pool, workers| {
                let targets = Vec::from_iter(reads.iter().map(|read| get_target(read)));
                let reads = reads.iter_mut().map(|read| &mut **read).zip(targets).collect();
                let (workers, limits) = (share_tree(workers, context.tree), QueryLimits { read_count, ..limits });
                runaheads = run_queries_ahead(pool, workers, reads, limits, max_fuel.min(remaining_fuel));
                runaheads.iter_mut().for_each(|runahead| runahead.rows.truncate(max_key_count as usize));
                uncounted_wait_ns = load_values(pool, context.tree, &mut runaheads);
            });
            self.disk_meter.add_wait(uncounted_wait_ns);
            self.runahead_fuel += runaheads.iter().map(|runahead| runahead.fuel).sum::<u64>();
            self.counts.runahead_count += runaheads.len() as u64;
            // In a shuffled order, the first query may not have run.
            reads.truncate(runaheads.len().max(1));
        }
        runaheads.resize_with(reads.len(), Runahead::default);
        let [started_count, finished_count, finished_fuel] = [const { AtomicU64::new(0) }; 3];
        self.use_workers(context, CONCURRENT_READ_COUNT, max_fuel, |context, pool, workers| {
            let (cache, jobs) = (&context.state.service_states.queries, reads.into_iter().zip(runaheads));
            pool.run_blocking_jobs(share_tree(workers, context.tree), jobs, |worker, (read, runahead)| {
                // Each running query is expected to use the mean fuel of the finished ones.
                let mean_fuel = finished_fuel.load(Ordering::Relaxed) / finished_count.load(Ordering::Relaxed).max(1);
                if mean_fuel.saturating_mul(started_count.load(Ordering::Relaxed)) > max_fuel {
                    return;
                }
                started_count.fetch_add(1, Ordering::Relaxed);
                let ((service, rows), start_fuel) = (get_target(read), worker.fuel.own_fuel);
                read.has_overlapped = true;
                read.speculation = worker.borrow_rows(rows, |worker, rows| {
                    worker.run_query(cache, service, (rows, &mut runahead.into_write_log()), read, limits)
                });
                finished_count.fetch_add(1, Ordering::Relaxed);
                finished_fuel.fetch_add(worker.fuel.own_fuel - start_fuel, Ordering::Relaxed);
            });
        });
        for (service, rows) in services.into_iter().flatten() {
            context.state.service_states.rows.return_rows(service.id, rows.into_inner());
        }
    }
}

impl SpeculativeQuery {
    /// Returns the result, and offers it to the query cache like that of a run of `call`.
    pub fn adopt_result(self, context: &mut BlockContext, call: &MethodCall, service: &Service) -> QueryResult {
        context.output.speculation_counts.adopted_count += 1;
        if let Some(limits) = self.cached_limits {
            context.state.service_states.queries.insert_result(call, service, limits, &self.result);
        }
        self.result
    }
}

impl Worker<'_> {
    fn run_query(
        &mut self,
        cache: &QueryCache,
        service: &Service,
        storage: (&mut RowCache, &mut WriteLog),
        read: &Read,
        limits: QueryLimits,
    ) -> Option<Box<SpeculativeQuery>> {
        let call = read.request.action.get_query().filter(|_| !self.fuel.is_exhausted())?;
        let (caller, mut slots) = (build_caller(read.request), Slots::default());
        let is_public = caller == Caller::Anonymous;
        if is_public && let Some(result) = cache.find_result(call, service, limits) {
            return Some(Box::new(SpeculativeQuery { result, cached_limits: None }));
        }
        let method = find_query_method(self.modules.find_module(service.module_id)?.1, call)?;
        let mut transaction = TransactionState::new(&call.service, *service, &caller, &call.argument, &mut slots);
        transaction.set_query_limits(limits);
        let hook_cost = self.admit_request((&call.method, limits.fuel), (storage.0, storage.1), &transaction)?;
        let result =
            self.run_guest((service.module_id, Entry::Method(method), limits.fuel), storage, &mut transaction)?;
        let effects = &transaction.effects;
        let outcome = match result.end {
            // A subscription of this block can change the record.
            _ if !effects.log.is_empty() || effects.has_read_record.get() => return None,
            End::Replied { value, .. } => CallOutcome::Replied(value),
            // Any other failure is appended to the log of the service.
            End::Failed { reason: reason @ FailureReason::OutOfFuel, message } if limits.is_reduced => {
                build_failure(reason, false, message)
            }
            _ => return None,
        };
        Some(Box::new(SpeculativeQuery {
            result: QueryResult::new(outcome, hook_cost + result.cost),
            cached_limits: (is_public && !effects.depends_on_block.get()).then_some(limits),
        }))
    }
}
