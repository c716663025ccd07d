//! Queries, subscriptions, lookups and duplicates. They run after the block's tasks, and are answered in this block or not at all.
//!
//! Reads have their own fuel budget and share the block's reply bytes. So that no service can use up either, the first
//! pass gives each query a small fuel limit and each service a part of the budget. The second pass runs the deferred
//! queries with the full limit, and gives each service a part of the budget for those that need it. A read that finds
//! no budget is answered as overloaded. A query whose module is not resident is deferred, and pays for the load.

mod plan;

use plan::QueriedService;
pub use plan::{Read, ReadPlan, plan_reads};
use smallvec::SmallVec;
use ssc_runtime::{DevicePolicy, End, Entry, Method, MethodKind, Module};
use ssc_types::{
    Action, CallOutcome, Caller, Digest, FailureReason, Inspection, MethodCall, RejectionReason, Request,
    RequestOutcome, StateError, SubscriptionRequest, UnknownReason, prefetch_value,
};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::block::speculation::Speculator;
use crate::calls::invocation::Slots;
use crate::guest::host::TransactionState;
use crate::lifecycle::run_inspection;
use crate::requests::authorization::find_refusal;
use crate::requests::delegation::build_caller;
use crate::requests::delegation::restrict_lookup;
use crate::requests::idempotency::qualify_expiry;
use crate::requests::query_cache::QueryResult;
use crate::resources::cost::{DATA_BYTE_FUEL, OUTCOME_BYTE_FUEL, TASK_FUEL};
use crate::scheduler::task::RequestOrigin;
use crate::state::outcomes::{build_failure, build_rejection, measure_outcome, reject_missing_service};
use crate::state::service_state::PREFETCHED_SERVICE_COUNT;
use crate::state::services::Service;

/// The fuel limit of the first pass is `max_query_fuel` divided by this.
const SHORT_QUERY_DIVISOR: u64 = 32;
/// The part of one service is the block's fuel or reply bytes divided by this.
const SERVICE_SHARE_DIVISOR: u64 = 8;
/// A grant with up to this many events counts as a query of its service, so the backlogs of others do not displace it.
const MAX_SHORT_BACKLOG_LENGTH: u64 = 16;

/// What the queries of one service have used in this block.
#[derive(Default)]
struct QueryUsage {
    fuel: u64,
    /// The fuel of those that exceed the limit of the first pass.
    long_query_fuel: u64,
    reply_bytes: u64,
}

#[derive(Default)]
struct QueryPass {
    is_first: bool,
    has_run_deferred_query: bool,
    /// What the backlogs of all subscriptions have used.
    grant_usage: QueryUsage,
    services: Vec<QueriedService>,
    shared_outcomes: Vec<Option<(CallOutcome, Digest)>>,
}

pub fn find_query_method(module: &Module, call: &MethodCall) -> Option<Method> {
    module.find_method(call.method.as_str()).filter(|method| method.kind == MethodKind::Query)
}

pub fn answer_reads(
    context: &mut BlockContext,
    speculator: &mut Speculator,
    mut plan: ReadPlan,
) -> Result<(), ExecutionError> {
    plan.group_by_service();
    plan.link_identical_queries();
    let short_query_fuel = context.limits.max_query_fuel / SHORT_QUERY_DIVISOR;
    let is_speculated =
        speculator.speculate_queries(context, &mut plan, short_query_fuel, context.limits.max_block_fuel);
    // Reads keep half of the reply bytes, even if the last task has exceeded the other half.
    let half_bytes = context.limits.max_block_reply_bytes.div_ceil(2);
    let max_bytes =
        context.limits.max_block_reply_bytes.max(context.output.replies.get_bytes() + half_bytes.min(1 << 20));
    let ReadPlan { mut reads, services, shared_outcomes, .. } = plan;
    let mut pass = QueryPass { is_first: true, services, shared_outcomes, ..QueryPass::default() };
    let mut remaining = Vec::new();
    for reads in reads.chunks_mut(PREFETCHED_SERVICE_COUNT) {
        reads.iter().for_each(|read| prefetch_value(read.request));
        if !is_speculated {
            prefetch_queries(context, reads, &pass.services);
        }
        for read in reads {
            if let Some(outcome) = check_freshness(context, &read.origin, read.request)? {
                context.output.replies.push_reply(&read.origin, outcome);
            } else if !answer_read(context, read, &mut pass, max_bytes)? {
                remaining.push(read);
            }
        }
    }
    pass.is_first = false;
    for read in remaining {
        if !answer_read(context, read, &mut pass, max_bytes)? {
            context.answer_overloaded(&read.origin);
        }
    }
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
fn answer_read(
    context: &mut BlockContext,
    read: &mut Read,
    pass: &mut QueryPass,
    max_bytes: u64,
) -> Result<bool, ExecutionError> {
    let (origin, request) = (&read.origin.clone(), read.request);
    if context.output.replies.get_bytes() >= max_bytes {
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
        _ if pass.is_first => return Ok(false),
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
    let uses_shared_budget = has_long_backlog || !pass.is_first;
    let (limits, usage) = (context.limits, &pass.grant_usage);
    let is_exhausted = usage.fuel > limits.max_block_fuel / if pass.is_first { SERVICE_SHARE_DIVISOR } else { 2 }
        || (pass.is_first && usage.reply_bytes > limits.max_block_reply_bytes / SERVICE_SHARE_DIVISOR);
    if uses_shared_budget && is_exhausted {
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
    let limits = context.limits;
    let (short_query_fuel, share_fuel) =
        (limits.max_query_fuel / SHORT_QUERY_DIVISOR, limits.max_block_fuel / SERVICE_SHARE_DIVISOR);
    let QueriedService { record, usage } = &mut pass.services[read.service_index.expect("a query has a service")];
    if pass.is_first && usage.reply_bytes > limits.max_block_reply_bytes / SERVICE_SHARE_DIVISOR {
        return Ok(None);
    }
    if let Some(shared) = read.shared_index.and_then(|index| pass.shared_outcomes[index].as_ref()) {
        usage.reply_bytes += measure_outcome(&shared.0);
        return Ok(Some(shared.clone()));
    }
    let used_fuel = context.output.statistics.query_fuel_used;
    let has_budget = if pass.is_first {
        used_fuel < limits.max_block_fuel.div_ceil(2) && usage.fuel <= share_fuel
    } else {
        // The first pass can exceed its half by one query, which must not leave the second pass without a budget.
        (used_fuel < limits.max_block_fuel || !pass.has_run_deferred_query) && usage.long_query_fuel <= share_fuel
    };
    if !has_budget {
        return Ok(None);
    }
    pass.has_run_deferred_query = !pass.is_first;
    let fuel_limit = if pass.is_first { short_query_fuel } else { limits.max_query_fuel };
    let Some(QueryResult { outcome, digest, fuel: guest_fuel }) =
        run_query(context, (read, call), record.as_ref(), fuel_limit, !pass.is_first)?
    else {
        return Ok(None);
    };
    let outcome_bytes = measure_outcome(&outcome);
    let fuel = guest_fuel + TASK_FUEL + call.argument.len() as u64 * DATA_BYTE_FUEL + outcome_bytes * OUTCOME_BYTE_FUEL;
    context.output.statistics.query_fuel_used += fuel;
    context.output.load_sample.observe_entry(context.time, &call.service, fuel);
    usage.fuel += fuel;
    usage.reply_bytes += outcome_bytes;
    usage.long_query_fuel += if !pass.is_first && guest_fuel > short_query_fuel { fuel } else { 0 };
    if pass.is_first && matches!(&outcome, CallOutcome::Failed(failure) if failure.reason == FailureReason::OutOfFuel) {
        return Ok(None);
    }
    if let Some(index) = read.shared_index {
        pass.shared_outcomes[index] = Some((outcome.clone(), digest));
    }
    Ok(Some((outcome, digest)))
}

/// Returns the outcome of a query and the fuel of its guest and module, or `None` if it needs a load.
fn run_query(
    context: &mut BlockContext,
    (read, call): (&mut Read, &MethodCall),
    service: Option<&Service>,
    fuel_limit: u64,
    may_load: bool,
) -> Result<Option<QueryResult>, ExecutionError> {
    let Some(service) = service else {
        return Ok(Some(QueryResult::new(reject_missing_service(&call.service), 0)));
    };
    let load_fuel = match context.state.counters.resident_modules.is_resident(service.module_id) {
        true => 0,
        false if may_load => context.make_module_resident(service.module_id)?,
        false => return Ok(None),
    };
    let result = match read.speculation.take() {
        // A reply within the limit of the first pass is also that of a higher limit.
        Some(speculation) => speculation.adopt_result(context, call, service),
        None => run_resident_query(context, call, &build_caller(read.request), *service, fuel_limit)?,
    };
    Ok(Some(QueryResult { fuel: result.fuel + load_fuel, ..result }))
}

/// Runs the hook and a query of `service`, unless the query cache has its result.
fn run_resident_query(
    context: &mut BlockContext,
    call: &MethodCall,
    caller: &Caller,
    service: Service,
    fuel_limit: u64,
) -> Result<QueryResult, ExecutionError> {
    let (MethodCall { service: name, method, argument }, is_public) = (call, *caller == Caller::Anonymous);
    if is_public && let Some(result) = context.state.service_states.queries.find_result(call, &service, fuel_limit) {
        context.output.statistics.transaction_count += 1;
        return Ok(result);
    }
    let (_, module) = context.modules.load_module(context.tree, service.module_id)?;
    let (query, has_hook) = (find_query_method(module, call), module.get_device_policy() == DevicePolicy::Hook);
    // The hook and the query share their effects, so the reply is cached only if neither depends on the block.
    let mut slots = Slots::default();
    let mut transaction = TransactionState::new(name, service, caller, argument, &mut slots);
    let hook = has_hook.then(|| context.run_hook(method, fuel_limit, &mut transaction)).transpose()?;
    let refusal = hook.as_ref().and_then(|hook| find_refusal(name, &hook.end));
    let mut fuel = hook.as_ref().map_or(0, |hook| hook.fuel_used);
    let end = match (hook, query) {
        (Some(hook), _) if refusal.is_some() => hook.end,
        (_, Some(query)) => {
            let result = context.run_guest(service.module_id, Entry::Method(query), fuel_limit, &mut transaction)?;
            fuel += result.fuel_used;
            result.end
        }
        (_, None) => {
            let message = format!("service {name} has no query method {method}");
            return Ok(QueryResult::new(build_rejection(RejectionReason::NoSuchMethod, message), fuel));
        }
    };
    // A replay skips public queries, and a query or hook that runs out of the fuel of the first pass runs again.
    let is_deferred = fuel_limit < context.limits.max_query_fuel
        && matches!(end, End::Failed { reason: FailureReason::OutOfFuel, .. });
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
    let result = QueryResult::new(outcome, fuel);
    if is_public && !transaction.effects.depends_on_block.get() {
        context.state.service_states.queries.insert_result(call, &service, &result);
    }
    Ok(result)
}
