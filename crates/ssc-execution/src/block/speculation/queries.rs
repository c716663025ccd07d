//! Runs the first pass of the queries on the workers. No query writes, so their order does not matter.

use ssc_runtime::{End, Entry};
use ssc_types::{CallOutcome, Caller, MethodCall};

use super::{Speculator, Worker, share_tree};
use crate::block::context::BlockContext;
use crate::calls::invocation::Slots;
use crate::guest::host::TransactionState;
use crate::requests::delegation::build_caller;
use crate::requests::query_cache::{QueryCache, QueryResult};
use crate::requests::reads::{Read, ReadPlan, find_query_method};
use crate::state::row_cache::RowCache;
use crate::state::services::Service;
use crate::state::write_log::WriteLog;

/// The reply of a query that has depended only on the block and the storage, and has not logged.
pub struct SpeculativeQuery {
    pub result: QueryResult,
    pub is_cacheable: bool,
}

impl Speculator {
    /// Runs the distinct queries of `plan` with `fuel_limit`, until they have used `max_fuel`. Returns `false` if that
    /// would save no time.
    pub fn speculate_queries(
        &mut self,
        context: &mut BlockContext,
        plan: &mut ReadPlan,
        fuel_limit: u64,
        max_fuel: u64,
    ) -> bool {
        let Some(min_count) = self.compute_min_transaction_count() else { return false };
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
        self.use_workers(context, max_fuel, |context, pool, workers| {
            let cache = &context.state.service_states.queries;
            pool.run_jobs(
                share_tree(workers, context.tree),
                jobs.iter_mut().map(|job| (job.0.id, job)),
                |worker, (service, rows, reads)| {
                    let log = &mut WriteLog::default();
                    reads.iter().take(4).for_each(|(_, read)| ssc_types::prefetch_value(read.request));
                    rows.prefetch_pages();
                    for (_, read) in reads.iter_mut() {
                        read.speculation = worker.run_query(cache, service, (rows, log), read, fuel_limit);
                    }
                },
                |_| (),
            );
        });
        jobs.into_iter().for_each(|(service, rows, _)| context.state.service_states.rows.return_rows(service.id, rows));
        true
    }
}

impl SpeculativeQuery {
    /// Returns the result, and accounts for it like for a run of `call`.
    pub fn adopt_result(self, context: &mut BlockContext, call: &MethodCall, service: &Service) -> QueryResult {
        context.output.statistics.transaction_count += 1;
        context.output.speculation_counts.adopted_count += 1;
        if self.is_cacheable {
            context.state.service_states.queries.insert_result(call, service, &self.result);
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
        fuel_limit: u64,
    ) -> Option<SpeculativeQuery> {
        let call = read.request.action.get_query().filter(|_| !self.fuel.is_exhausted())?;
        let (caller, mut slots) = (build_caller(read.request), Slots::default());
        let is_public = caller == Caller::Anonymous;
        if is_public && let Some(result) = cache.find_result(call, service, fuel_limit) {
            return Some(SpeculativeQuery { result, is_cacheable: false });
        }
        let method = find_query_method(self.modules.find_module(service.module_id)?.1, call)?;
        let mut transaction = TransactionState::new(&call.service, *service, &caller, &call.argument, &mut slots);
        let hook_fuel = self.admit_request((&call.method, fuel_limit), (storage.0, storage.1), &mut transaction)?;
        let result =
            self.run_guest((service.module_id, Entry::Method(method), fuel_limit), storage, &mut transaction)?;
        let effects = &transaction.effects;
        // A subscription of this block can change the record.
        let is_independent = effects.log.is_empty() && !effects.has_read_record.get();
        let (End::Replied { value, .. }, true) = (result.end, is_independent) else { return None };
        Some(SpeculativeQuery {
            result: QueryResult::new(CallOutcome::Replied(value), hook_fuel + result.fuel_used),
            is_cacheable: is_public && !effects.depends_on_block.get(),
        })
    }
}
