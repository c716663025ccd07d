//! Queries, subscriptions, lookups and duplicates. They run after the block's tasks, and are answered in this block or not at all.
//!
//! Reads have their own fuel budget and share the block's reply bytes. So that no service can use up either, the first
//! pass gives each query a small fuel limit and each service a part of the budget. The second pass runs the deferred
//! queries with the full limit, and gives each service a part of the budget for those that need it. A query whose module is
//! not resident is deferred, and pays for the load.
//!
//! A few services can use up both passes. So a third one divides a reserve equally among the services with refused queries,
//! and limits each query to that share. A read that finds no budget there is answered as overloaded.
//!
//! While storage reads have a [charge](crate::resources::disk_meter), the first pass also divides the reads that half of its budget
//! covers equally among the queries, so those that read much displace none that read little.

mod plan;

use std::borrow::BorrowMut;
use std::collections::BTreeSet;

pub use plan::{QueriedService, Read, ReadPlan, plan_reads};
use smallvec::SmallVec;
use ssc_runtime::{DevicePolicy, End, Entry, Method, MethodKind, Module};
use ssc_types::{
    Action, CallOutcome, Caller, Digest, FailureReason, Inspection, Limits, MethodCall, RejectionReason, Request,
    RequestOutcome, StateError, SubscriptionRequest, UnknownReason, prefetch_value,
};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::block::speculation::Speculator;
use crate::calls::invocation::Slots;
use crate::guest::host::TransactionState;
use crate::guest::query_cache::{QueryLimits, QueryResult};
use crate::guest::run_cost::RunCost;
use crate::guest::service_state::PREFETCHED_SERVICE_COUNT;
use crate::lifecycle::run_inspection;
use crate::requests::authorization::find_refusal;
use crate::requests::delegation::build_caller;
use crate::requests::delegation::restrict_lookup;
use crate::requests::idempotency::qualify_expiry;
use crate::resources::cost::{DATA_BYTE_FUEL, OUTCOME_BYTE_FUEL, TASK_FUEL};
use crate::scheduler::task::RequestOrigin;
use crate::state::outcomes::{build_failure, build_rejection, measure_outcome, reject_missing_service};
use crate::state::services::Service;

/// The fuel limit of the first pass is `max_query_fuel` divided by this.
const SHORT_QUERY_DIVISOR: u64 = 32;
/// The bounds of the storage reads of a query in the first pass, in which they do not overlap.
const SHORT_QUERY_READ_COUNTS: (u64, u64) = (2, 8);
/// The part of one service is the block's fuel or reply bytes divided by this.
const SERVICE_SHARE_DIVISOR: u64 = 8;
/// The reserve of the third pass is `max_block_fuel` divided by this.
const RESERVE_DIVISOR: u64 = 4;
/// A grant with up to this many events counts as a query of its service, so the backlogs of others do not displace it.
const MAX_SHORT_BACKLOG_LENGTH: u64 = 16;

/// What the queries of one service have used in this block.
#[derive(Default)]
struct QueryUsage {
    fuel: u64,
    /// The fuel of those that exceed the limit of the first pass.
    long_query_fuel: u64,
    /// The unused part of its share in the third pass.
    reserved_fuel: u64,
    reply_bytes: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum PassKind {
    #[default]
    Short,
    Long,
    Reserve,
}

#[derive(Default)]
struct QueryPass {
    kind: PassKind,
    limits: QueryLimits,
    /// The fuel of the block at which the budget of the pass ends.
    max_fuel: u64,
    /// After the first pass, its read limit, if it had one.
    loaded_read_count: Option<u64>,
    /// The size of the replies of the block from which no read is answered.
    max_reply_bytes: u64,
    has_run_deferred_query: bool,
    /// What the backlogs of all subscriptions have used.
    grant_usage: QueryUsage,
    services: Vec<QueriedService>,
    shared_outcomes: Vec<Option<(CallOutcome, Digest)>>,
}

impl QueryPass {
    fn has_reply_budget(&self, context: &BlockContext, service_index: usize) -> bool {
        self.kind == PassKind::Long
            || self.services[service_index].usage.reply_bytes
                <= context.limits.max_block_reply_bytes / SERVICE_SHARE_DIVISOR
    }

    fn has_fuel_budget(&self, context: &BlockContext, service_index: usize) -> bool {
        let (usage, share_fuel) =
            (&self.services[service_index].usage, context.limits.max_block_fuel / SERVICE_SHARE_DIVISOR);
        let has_block_fuel = context.output.statistics.query_fuel_used < self.max_fuel;
        match self.kind {
            PassKind::Short => has_block_fuel && usage.fuel <= share_fuel,
            // The first pass can exceed its half by one query, which must not leave the second pass without a budget.
            PassKind::Long => (has_block_fuel || !self.has_run_deferred_query) && usage.long_query_fuel <= share_fuel,
            PassKind::Reserve => usage.reserved_fuel > 0,
        }
    }

    /// Begins the third pass, and divides its reserve among the services of the `refused_reads` that have not had their part of the second.
    fn start_reserve_pass(&mut self, context: &BlockContext, refused_reads: &[&mut Read]) {
        let Limits { max_block_fuel, max_query_fuel, .. } = *context.limits;
        let (reserve_fuel, part_fuel) = (max_block_fuel / RESERVE_DIVISOR, max_block_fuel / SERVICE_SHARE_DIVISOR);
        let queries = refused_reads.iter().filter(|read| !read.request.action.is_subscription());
        let indices = queries.filter_map(|read| read.service_index);
        let indices =
            BTreeSet::from_iter(indices.filter(|index| self.services[*index].usage.long_query_fuel <= part_fuel));
        let share_fuel = (reserve_fuel / indices.len().max(1) as u64).min(part_fuel);
        // A smaller share would mostly repeat the failures of the first pass.
        if share_fuel > max_query_fuel / SHORT_QUERY_DIVISOR {
            indices.into_iter().for_each(|index| self.services[index].usage.reserved_fuel = share_fuel);
        }
        let read_count = share_fuel.checked_div(context.compute_read_fuel(1)).unwrap_or(u64::MAX);
        self.limits = QueryLimits { is_reduced: true, fuel: share_fuel.min(max_query_fuel), read_count };
        (self.kind, self.max_fuel) = (PassKind::Reserve, context.output.statistics.query_fuel_used + reserve_fuel);
    }

    /// Answers those of `reads` for which the pass has a budget, and returns the others.
    fn answer_deferred_reads<'a, 'b>(
        &mut self,
        context: &mut BlockContext,
        speculator: &mut Speculator,
        mut reads: Vec<&'a mut Read<'b>>,
    ) -> Result<Vec<&'a mut Read<'b>>, ExecutionError> {
        let mut refused_count = 0;
        for index in 0..reads.len() {
            self.overlap_queries(context, speculator, &mut reads[index..])?;
            if !answer_read(context, reads[index], self)? {
                // The result of a worker may exceed the limits of the next pass.
                (reads[index].speculation, reads[index].has_overlapped) = (None, false);
                reads.swap(refused_count, index);
                refused_count += 1;
            }
        }
        reads.truncate(refused_count);
        Ok(reads)
    }

    /// Returns whether answering `read` now would run its guest on this thread, although a worker could.
    fn needs_worker(&self, context: &BlockContext, read: &Read) -> bool {
        let resident_modules = &context.state.counters.resident_modules;
        !(read.has_overlapped || read.is_repetition || read.speculation.is_some())
            && read.service_index.is_some_and(|index| {
                self.services[index].record.is_some_and(|service| resident_modules.is_resident(service.module_id))
                    && self.has_reply_budget(context, index)
                    && self.has_fuel_budget(context, index)
            })
    }

    /// If the first of `reads` needs a worker of a disk-bound replica, runs it together with those that follow it.
    #[inline]
    fn overlap_queries<'a>(
        &self,
        context: &mut BlockContext,
        speculator: &mut Speculator,
        reads: &mut [impl BorrowMut<Read<'a>>],
    ) -> Result<(), StateError> {
        if !speculator.is_disk_bound(context.tree) || context.output.replies.get_bytes() >= self.max_reply_bytes {
            return Ok(());
        }
        // The serial execution reports a read error.
        let mut is_selected = |read: &Read| {
            self.needs_worker(context, read) && matches!(check_freshness(context, &read.origin, read.request), Ok(None))
        };
        if is_selected(reads[0].borrow()) {
            let reads = Vec::from_iter(reads.iter_mut().map(BorrowMut::borrow_mut).filter(|read| is_selected(read)));
            let max_fuel = self.max_fuel.saturating_sub(context.output.statistics.query_fuel_used);
            // The service of the previous query returns its rows.
            context.state.service_states.flush_writes(context.tree)?;
            speculator.overlap_queries(
                context,
                (reads, &self.services),
                (self.limits, self.loaded_read_count),
                max_fuel,
            );
        }
        Ok(())
    }
}

pub fn find_query_method(module: &Module, call: &MethodCall) -> Option<Method> {
    module.find_method(call.method.as_str()).filter(|method| method.kind == MethodKind::Query)
}

pub fn answer_reads(
    context: &mut BlockContext,
    speculator: &mut Speculator,
    mut plan: ReadPlan,
) -> Result<(), ExecutionError> {
    context.output.min_read_fuel = context.state.costs.get_group_costs().min_query_read_fuel;
    plan.group_by_service();
    plan.link_identical_queries();
    let query_count = plan.reads.iter().filter(|read| read.service_index.is_some() && !read.is_repetition).count();
    let sharing_count = query_count.max(1) as u64;
    let read_count = (context.limits.max_block_fuel / 4).checked_div(context.compute_read_fuel(sharing_count));
    let read_count = read_count.map(|count| count.clamp(SHORT_QUERY_READ_COUNTS.0, SHORT_QUERY_READ_COUNTS.1));
    let limits = QueryLimits {
        is_reduced: true,
        fuel: context.limits.max_query_fuel / SHORT_QUERY_DIVISOR,
        read_count: read_count.unwrap_or(u64::MAX),
    };
    let is_speculated = speculator.speculate_queries(context, &mut plan, limits, context.limits.max_block_fuel);
    // Reads keep half of the reply bytes, even if the last task has exceeded the other half.
    let half_bytes = context.limits.max_block_reply_bytes.div_ceil(2);
    let max_reply_bytes =
        context.limits.max_block_reply_bytes.max(context.output.replies.get_bytes() + half_bytes.min(1 << 20));
    let ReadPlan { mut reads, services, shared_outcomes, .. } = plan;
    let max_fuel = context.limits.max_block_fuel.div_ceil(2);
    let mut pass = QueryPass { limits, max_fuel, max_reply_bytes, services, shared_outcomes, ..QueryPass::default() };
    let (mut unanswered, mut remaining) = (&mut reads[..], Vec::new());
    for index in 0..unanswered.len() {
        if index.is_multiple_of(PREFETCHED_SERVICE_COUNT) {
            let reads = &unanswered[..unanswered.len().min(PREFETCHED_SERVICE_COUNT)];
            reads.iter().for_each(|read| prefetch_value(read.request));
            if !is_speculated {
                prefetch_queries(context, reads, &pass.services);
            }
        }
        pass.overlap_queries(context, speculator, unanswered)?;
        let read = unanswered.split_off_first_mut().expect("the index is in range");
        if let Some(outcome) = check_freshness(context, &read.origin, read.request)? {
            context.output.replies.push_reply(&read.origin, outcome);
        } else if !answer_read(context, read, &mut pass)? {
            // A reply within the limits of the first pass is also that of higher limits.
            read.speculation.take_if(|speculation| !matches!(speculation.result.outcome, CallOutcome::Replied(_)));
            read.has_overlapped = false;
            remaining.push(read);
        }
    }
    pass.limits = QueryLimits { is_reduced: false, fuel: context.limits.max_query_fuel, read_count: u64::MAX };
    (pass.kind, pass.max_fuel, pass.loaded_read_count) = (PassKind::Long, context.limits.max_block_fuel, read_count);
    let refused_reads = pass.answer_deferred_reads(context, speculator, remaining)?;
    pass.start_reserve_pass(context, &refused_reads);
    for read in pass.answer_deferred_reads(context, speculator, refused_reads)? {
        context.answer_overloaded(&read.origin);
    }
    context.output.min_read_fuel = 0;
    Ok(context.state.service_states.flush_writes(context.tree)?)
}

/// Loads the rows and the arguments of `reads` into the CPU cache, so that their misses overlap.
fn prefetch_queries(context: &BlockContext, reads: &[Read], services: &[QueriedService]) {
    let mut ids: SmallVec<[u64; PREFETCHED_SERVICE_COUNT]> =
        reads.iter().filter_map(|read| Some(services[read.service_index?].record.as_ref()?.id)).collect();
    ids.dedup();
    context.state.service_states.prefetch_services(&ids);
    reads.iter().filter_map(|read| read.request.action.get_query()?.argument.first()).for_each(prefetch_value);
}

/// Returns whether the read `request` is answered only once. The inspections of a backup and of route certificates reply
/// the same to any key, so a replay reveals nothing, and they must work at `max_outcome_bytes`.
fn needs_record(request: &Request) -> bool {
    request.authentication.is_some()
        && !matches!(
            request.action,
            Action::Inspect(
                Inspection::HasReceivedFrom(_)
                    | Inspection::ListStreamHeads
                    | Inspection::FindBrokenStream(_)
                    | Inspection::GetRouteCertificate(..)
            )
        )
}

/// Returns the answer to a query or lookup that has expired, has been answered before, or cannot be recorded.
pub fn check_freshness(
    context: &mut BlockContext,
    origin: &RequestOrigin,
    request: &Request,
) -> Result<Option<RequestOutcome>, StateError> {
    let expired_outcome = match request.action {
        Action::Query(_)
        | Action::Subscribe(_)
        | Action::SubscribeWithoutServiceId(_)
        | Action::Inspect(_)
        | Action::Diagnose(_) => RequestOutcome::Expired,
        Action::Lookup(_) => RequestOutcome::Unknown(UnknownReason::LookupExpired),
        _ => return Ok(None),
    };
    if context.time > origin.expiry {
        return Ok(Some(expired_outcome));
    }
    if needs_record(request) && !context.state.requests.usage.has_capacity(true) {
        return Ok(Some(RequestOutcome::Unknown(UnknownReason::Overloaded)));
    }
    let is_replayed = needs_record(request) && context.state.requests.has_answered_read(context.tree, origin)?;
    Ok(is_replayed.then_some(RequestOutcome::Unknown(UnknownReason::Replayed)))
}

/// Answers one read and returns `true`, unless the pass has no budget for it.
fn answer_read(context: &mut BlockContext, read: &mut Read, pass: &mut QueryPass) -> Result<bool, ExecutionError> {
    let (origin, request) = (&read.origin.clone(), read.request);
    if context.output.replies.get_bytes() >= pass.max_reply_bytes {
        return Ok(false);
    }
    match &request.action {
        Action::Query(call) => {
            let Some((outcome, digest)) = evaluate_query(context, read, call, pass)? else { return Ok(false) };
            context.output.replies.push_hashed_reply(origin, &digest, RequestOutcome::Completed(outcome));
        }
        Action::Subscribe(subscription) | Action::SubscribeWithoutServiceId(subscription) => {
            let Some(outcome) = evaluate_subscription(context, read, subscription, pass)? else {
                return Ok(false);
            };
            context.output.replies.push_reply(origin, RequestOutcome::Completed(outcome));
        }
        _ if pass.kind != PassKind::Long => return Ok(false),
        Action::Inspect(_) if context.output.statistics.query_fuel_used >= context.limits.max_block_fuel => {
            return Ok(false);
        }
        Action::Inspect(inspection) => {
            let outcome = run_inspection(context, request.get_sender().expect("it is signed"), inspection)?;
            context.output.replies.push_reply(origin, RequestOutcome::Completed(outcome));
        }
        Action::Lookup(reference) => {
            let id = reference.compute_id(context.registry.cluster, context.group, request.get_sender());
            // A request without a sender is never accepted, and a replay skips its lookup.
            let outcome = match request.get_sender() {
                Some(_) => context.state.requests.look_up_request(context.tree, reference.expiry, &id)?,
                None => context.state.requests.explain_absence(reference.expiry),
            };
            // The record of a request that ran before a restore has the ID of the old cluster.
            let outcome = match (outcome, context.registry.restored_from) {
                (RequestOutcome::Expired, Some(backup)) if reference.expiry <= backup.max_request_expiry => {
                    RequestOutcome::Unknown(UnknownReason::RetentionPassed)
                }
                (outcome, _) => restrict_lookup(context, request, reference.expiry, &id, outcome)?,
            };
            context.output.replies.push_reply(origin, outcome);
        }
        _ => {
            let outcome = context.state.requests.look_up_request(context.tree, origin.expiry, &origin.id)?;
            let outcome = qualify_expiry(context, request, outcome)?;
            let outcome = context.restore_lease_reply(origin, &request.action, outcome)?;
            context.output.replies.push_reply(origin, outcome);
            return Ok(true);
        }
    }
    if needs_record(request) {
        context.state.requests.record_answered_read(origin);
    }
    Ok(true)
}

/// A backlog can be large, so all grants with a long one together get the part of one service in the first pass, and
/// half of the fuel in the second.
fn evaluate_subscription(
    context: &mut BlockContext,
    read: &mut Read,
    subscription: &SubscriptionRequest,
    pass: &mut QueryPass,
) -> Result<Option<CallOutcome>, ExecutionError> {
    let service_index = read.service_index.expect("a subscription has a service");
    let end_index = pass.services[service_index].record.as_ref().map_or(0, |service| service.events.next_index);
    let has_long_backlog =
        subscription.start_index.is_some_and(|index| end_index.saturating_sub(index) > MAX_SHORT_BACKLOG_LENGTH);
    let is_first_pass = pass.kind == PassKind::Short;
    let uses_shared_budget = has_long_backlog || !is_first_pass;
    let (limits, usage) = (context.limits, &pass.grant_usage);
    let is_exhausted = usage.fuel > limits.max_block_fuel / if is_first_pass { SERVICE_SHARE_DIVISOR } else { 2 }
        || (is_first_pass && usage.reply_bytes > limits.max_block_reply_bytes / SERVICE_SHARE_DIVISOR);
    if pass.kind == PassKind::Reserve || (uses_shared_budget && is_exhausted) {
        return Ok(None);
    }
    let Some((authorization, _)) = evaluate_query(context, read, &subscription.authorization, pass)? else {
        return Ok(None);
    };
    let start_fuel = context.output.statistics.query_fuel_used;
    let outcome = context.decide_subscription(read.origin.id, read.request, subscription, authorization)?;
    pass.services[service_index].record =
        context.state.services.find_service(context.tree, &subscription.authorization.service)?;
    context.output.statistics.query_fuel_used += measure_outcome(&outcome) * OUTCOME_BYTE_FUEL;
    let usage = match uses_shared_budget {
        true => &mut pass.grant_usage,
        false => &mut pass.services[service_index].usage,
    };
    usage.fuel += context.output.statistics.query_fuel_used - start_fuel;
    usage.reply_bytes += measure_outcome(&outcome);
    Ok(Some(outcome))
}

fn evaluate_query(
    context: &mut BlockContext,
    read: &mut Read,
    call: &MethodCall,
    pass: &mut QueryPass,
) -> Result<Option<(CallOutcome, Digest)>, ExecutionError> {
    let service_index = read.service_index.expect("a query has a service");
    if !pass.has_reply_budget(context, service_index) {
        return Ok(None);
    }
    if let Some(shared) = read.shared_index.and_then(|index| pass.shared_outcomes[index].as_ref()) {
        pass.services[service_index].usage.reply_bytes += measure_outcome(&shared.0);
        return Ok(Some(shared.clone()));
    }
    if !pass.has_fuel_budget(context, service_index) {
        return Ok(None);
    }
    pass.has_run_deferred_query = pass.kind == PassKind::Long;
    let QueriedService { record, usage } = &mut pass.services[service_index];
    let Some(QueryResult { outcome, digest, cost }) = run_query(context, (read, call), record.as_ref(), pass.limits)?
    else {
        return Ok(None);
    };
    let (outcome_bytes, short_query_fuel) =
        (measure_outcome(&outcome), context.limits.max_query_fuel / SHORT_QUERY_DIVISOR);
    let data_fuel = call.argument.len() as u64 * DATA_BYTE_FUEL + outcome_bytes * OUTCOME_BYTE_FUEL;
    let fuel = cost.compute_total_fuel(context.compute_read_fuel(1)) + TASK_FUEL + data_fuel;
    context.output.statistics.query_fuel_used += fuel;
    context.output.query_read_count += cost.read_count;
    context.output.load_sample.observe_entry(context.time, &call.service, fuel);
    usage.fuel += fuel;
    usage.reply_bytes += outcome_bytes;
    usage.long_query_fuel += if pass.kind == PassKind::Long && cost.fuel > short_query_fuel { fuel } else { 0 };
    usage.reserved_fuel = usage.reserved_fuel.saturating_sub(fuel);
    if pass.limits.is_reduced
        && matches!(&outcome, CallOutcome::Failed(failure) if failure.reason == FailureReason::OutOfFuel)
    {
        usage.reserved_fuel = 0;
        return Ok(None);
    }
    if let Some(index) = read.shared_index {
        pass.shared_outcomes[index] = Some((outcome.clone(), digest));
    }
    Ok(Some((outcome, digest)))
}

/// Returns the outcome of a query and the cost of its guest and module, or `None` if it needs a load.
fn run_query(
    context: &mut BlockContext,
    (read, call): (&mut Read, &MethodCall),
    service: Option<&Service>,
    limits: QueryLimits,
) -> Result<Option<QueryResult>, ExecutionError> {
    let Some(service) = service else {
        return Ok(Some(QueryResult::new(reject_missing_service(&call.service), RunCost::default())));
    };
    let load_fuel = match context.state.counters.resident_modules.is_resident(service.module_id) {
        true => 0,
        false if !limits.is_reduced => context.make_module_resident(service.module_id)?,
        false => return Ok(None),
    };
    let reused = match read.speculation.take() {
        Some(speculation) => Some(speculation.adopt_result(context, call, service)),
        None if read.request.authentication.is_some() => None,
        None => context.state.service_states.queries.find_result(call, service, limits),
    };
    let mut result = match reused {
        Some(result) if !context.output.is_reuse_checked => {
            context.output.statistics.transaction_count += 1;
            result
        }
        _ => {
            let result = run_resident_query(context, call, &build_caller(read.request), *service, limits)?;
            assert!(
                reused.as_ref().is_none_or(|reused| *reused == result),
                "a worker or the query cache has {reused:?} for {call:?}, and an exact run {result:?}"
            );
            result
        }
    };
    result.cost.fuel += load_fuel;
    Ok(Some(result))
}

/// Runs the hook and a query of `service`.
fn run_resident_query(
    context: &mut BlockContext,
    call: &MethodCall,
    caller: &Caller,
    service: Service,
    limits: QueryLimits,
) -> Result<QueryResult, ExecutionError> {
    let (MethodCall { service: name, method, argument }, is_public) = (call, *caller == Caller::Anonymous);
    let (_, module) = context.modules.load_module(context.tree, service.module_id)?;
    let (query, has_hook) = (find_query_method(module, call), module.get_device_policy() == DevicePolicy::Hook);
    // The hook and the query share their effects, so the reply is cached only if neither depends on the block.
    let mut slots = Slots::default();
    let mut transaction = TransactionState::new(name, service, caller, argument, &mut slots);
    transaction.set_query_limits(limits);
    let hook = has_hook.then(|| context.run_hook(method, limits.fuel, &mut transaction)).transpose()?;
    let refusal = hook.as_ref().and_then(|hook| find_refusal(name, &hook.end));
    let mut cost = hook.as_ref().map(|hook| hook.cost).unwrap_or_default();
    let end = match (hook, query) {
        (Some(hook), _) if refusal.is_some() => hook.end,
        (_, Some(query)) => {
            let result = context.run_guest(service.module_id, Entry::Method(query), limits.fuel, &mut transaction)?;
            cost = cost + result.cost;
            result.end
        }
        (_, None) => {
            let message = format!("service {name} has no query method {method}");
            return Ok(QueryResult::new(build_rejection(RejectionReason::NoSuchMethod, message), cost));
        }
    };
    // A replay skips public queries, and a query or hook that exceeds reduced limits has no outcome yet.
    let is_deferred = limits.is_reduced && matches!(end, End::Failed { reason: FailureReason::OutOfFuel, .. });
    if !is_public && !is_deferred {
        let log = std::mem::take(&mut transaction.effects.log);
        context.output.statistics.query_fuel_used += context.append_read_log(service.id, log, &end)?;
    }
    let outcome = refusal.filter(|_| !is_deferred).unwrap_or_else(|| match end {
        End::Replied { value, .. } => CallOutcome::Replied(value),
        End::Failed { reason, message } => build_failure(reason, false, message),
        End::Suspended { .. } | End::TailCall { .. } => {
            build_failure(FailureReason::Trapped, false, "a query must not await".into())
        }
    });
    let result = QueryResult::new(outcome, cost);
    if is_public && !transaction.effects.depends_on_block.get() {
        context.state.service_states.queries.insert_result(call, &service, limits, &result);
    }
    Ok(result)
}
