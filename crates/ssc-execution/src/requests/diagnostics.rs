//! Diagnostic queries: signed reads of logs and of unfinished invocations.
//!
//! They run after the block has stored its queues and invocations, so the state tree is current. No index serves
//! them, because every call would pay for it. A search instead visits one bounded page of records per request.

use std::collections::BTreeMap;

use ssc_messaging::visit_unacknowledged_messages;
use ssc_types::{
    Action, Bytes, CallOutcome, Caller, DiagnosticQuery, Digest, Domain, GroupId, InvocationOrigin, InvocationPage,
    InvocationProgress, InvocationReport, InvocationWait, MAX_REPORTED_INVOCATION_COUNT, MAX_REPORTED_WAIT_COUNT,
    MethodName, PublicKey, Request, RequestOutcome, ServiceName, StateError, Timestamp, UnacknowledgedCall, codec,
};

use crate::block::context::BlockContext;
use crate::block::group_state::GroupState;
use crate::calls::invocation::{HandleSlot, Invocation, SlotState};
use crate::calls::invocation_table::read_invocation;
use crate::calls::wire::{Incoming, MessageReader};
use crate::lifecycle::{may_manage, reject_unauthorized};
use crate::requests::reads::check_freshness;
use crate::scheduler::task::{CallOrigin, InvocationKey, Origin, RequestOrigin, Task};
use crate::state::keys::{Key, Table, build_record_error, read_key_number, read_required, scan_records};
use crate::state::outcomes::reject_missing_service;

/// The size of the records after which a search returns a cursor.
const PAGE_BYTES: usize = 2 << 20;
/// The size of the records after which a block starts no further query.
const BLOCK_BYTES: usize = 4 << 20;
/// The size of the stream messages in which one query looks for the names of callees.
const MESSAGE_BYTES: usize = 8 << 20;
/// What visiting a record counts beside its size.
const RECORD_COST_BYTES: usize = 256;
/// What hashing and sorting the name of a queue counts.
const ORDERING_COST_BYTES: usize = 64;

// A trace visits these tables as one range, in the order in which an invocation moves through them.
const _: () =
    assert!(Table::Queue as u8 + 1 == Table::Segment as u8 && Table::Segment as u8 + 1 == Table::Invocation as u8);

impl From<Origin> for InvocationOrigin {
    fn from(origin: Origin) -> Self {
        match origin {
            Origin::Request(origin) => Self::Request(origin.id),
            Origin::Call(CallOrigin { group, invocation, handle, .. }) => {
                Self::Call { group, invocation: invocation.invocation_id, handle }
            }
            Origin::Timer => Self::Timer,
        }
    }
}

/// One page of a search in progress.
#[derive(Default)]
struct Search<'a> {
    /// `None` selects every suspended invocation.
    origins: Option<&'a [InvocationOrigin]>,
    reports: Vec<InvocationReport>,
    visited_bytes: usize,
    modules: BTreeMap<u64, Bytes>,
}

impl Search<'_> {
    fn is_full(&self) -> bool {
        self.visited_bytes >= PAGE_BYTES || self.reports.len() >= MAX_REPORTED_INVOCATION_COUNT
    }

    fn is_selected(&self, origin: Origin) -> bool {
        self.origins.is_none_or(|origins| origins.contains(&origin.into()))
    }
}

/// Answers the owners of namespaces first, so that no other key can use up the budget for them.
pub fn answer_diagnostic_queries(
    context: &mut BlockContext,
    mut requests: Vec<(RequestOrigin, &Request)>,
) -> Result<(), StateError> {
    requests.sort_by_cached_key(|(_, request)| {
        !request.get_sender().is_some_and(|sender| context.owns_any_namespace(sender))
    });
    let mut visited_bytes = 0;
    for (origin, request) in requests {
        let (Action::Diagnose(query), Some(sender)) = (&request.action, request.get_sender()) else { continue };
        if let Some(outcome) = check_freshness(context, &origin, request)? {
            context.output.replies.push_reply(&origin, outcome);
        } else if visited_bytes >= BLOCK_BYTES
            || context.output.replies.get_bytes() >= context.limits.max_block_reply_bytes
        {
            context.answer_overloaded(&origin);
        } else {
            let outcome = run_diagnostic_query(context, sender, query, &mut visited_bytes)?;
            context.output.replies.push_reply(&origin, RequestOutcome::Completed(outcome));
            context.state.requests.record_answered_read(&origin);
        }
    }
    Ok(())
}

fn run_diagnostic_query(
    context: &mut BlockContext,
    sender: &PublicKey,
    query: &DiagnosticQuery,
    visited_bytes: &mut usize,
) -> Result<CallOutcome, StateError> {
    let (mut service_id, mut public_id) = (0, 0);
    if let Some(name) = query.get_service() {
        if !may_manage(context, &Caller::User(*sender), name)? {
            return Ok(reject_unauthorized(&Caller::User(*sender), name));
        }
        let Some(service) = context.state.services.find_service(context.tree, name)? else {
            return Ok(reject_missing_service(name));
        };
        (service_id, public_id) = (service.id, service.get_public_id());
    }
    let (origins, start, end, cursor) = match query {
        DiagnosticQuery::Log { start_index, .. } => {
            let page = ssc_types::LogPage { service_id: public_id, ..context.read_log(service_id, *start_index)? };
            let reply = codec::encode(&page);
            *visited_bytes += reply.len() + page.entries.len() * RECORD_COST_BYTES;
            return Ok(CallOutcome::Replied(reply));
        }
        DiagnosticQuery::AuditLog { .. } => {
            let log = ssc_types::AuditLog { service_id: public_id, ..context.read_audit_log(service_id)? };
            let reply = codec::encode(&log);
            *visited_bytes += reply.len() + log.entries.len() * RECORD_COST_BYTES;
            return Ok(CallOutcome::Replied(reply));
        }
        DiagnosticQuery::Invocations { cursor, .. } => {
            (None, Table::Invocation.build_key(&[service_id]), Table::Invocation.build_key(&[service_id + 1]), cursor)
        }
        DiagnosticQuery::Trace { origins, cursor } => {
            (Some(&origins[..]), Table::Queue.build_key(&[]), Table::Invocation.build_key(&[u64::MAX]), cursor)
        }
    };
    let mut search = Search { origins, ..Search::default() };
    let next_cursor = search_page(context, &Key::from_slice(cursor).clamp(start, end.clone()), &end, &mut search)?;
    let mut page = InvocationPage { next_cursor, ..InvocationPage::default() };
    for report in search.reports {
        if may_manage(context, &Caller::User(*sender), &report.service)? {
            page.reports.push(report);
        } else {
            page.unauthorized_origins.push(report.origin);
        }
    }
    *visited_bytes += search.visited_bytes + name_unacknowledged_calls(context, &mut page.reports)?;
    Ok(CallOutcome::Replied(codec::encode(&page)))
}

/// Visits the queues, their segments and the invocations from `start` to `end`, and returns the first key that it left out.
fn search_page(
    context: &BlockContext,
    start: &[u8],
    end: &[u8],
    search: &mut Search,
) -> Result<Option<Bytes>, StateError> {
    let segment_start = Table::Segment.build_key(&[]);
    let mut next_cursor = if start < &segment_start[..] { search_queues(context, start, search) } else { None };
    if next_cursor.is_some() {
        return Ok(next_cursor);
    }
    scan_records(context.tree, start.max(&segment_start[..]), end, |key, value| {
        if search.is_full() {
            next_cursor = Some(Bytes::copy_from_slice(key));
            return Ok(false);
        }
        search.visited_bytes += value.len() + RECORD_COST_BYTES;
        if key[0] == Table::Segment as u8 {
            search_segment(context, key, value, search)?;
        } else {
            let key = InvocationKey { service_id: read_key_number(key, 0), invocation_id: read_key_number(key, 1) };
            report_invocation(context, key, read_invocation(context.tree, key, value)?, search)?;
        }
        Ok(true)
    })?;
    Ok(next_cursor)
}

/// Visits the queues in the order of the digests of their names, so that the returned cursor names no service.
fn search_queues(context: &BlockContext, start: &[u8], search: &mut Search) -> Option<Bytes> {
    let build_cursor =
        |name: &ServiceName| Table::Queue.build_digest_key(&Digest::hash_value(Domain::ServiceName, name));
    let mut queues =
        Vec::from_iter(context.state.scheduler.iter_backlogged_services().map(|name| (build_cursor(name), name)));
    let ordering_bytes = queues.len() * ORDERING_COST_BYTES;
    queues.retain(|(cursor, _)| &cursor[..] >= start);
    queues.sort_unstable();
    let mut next_cursor = None;
    for (cursor, service) in queues {
        if search.is_full() {
            next_cursor = Some(Bytes::copy_from_slice(&cursor));
            break;
        }
        search.visited_bytes += RECORD_COST_BYTES;
        for task in context.state.scheduler.iter_tail_tasks(service) {
            search.visited_bytes += RECORD_COST_BYTES;
            report_task(context, task, || Some(service), search);
        }
    }
    search.visited_bytes += ordering_bytes;
    next_cursor
}

fn search_segment(context: &BlockContext, key: &[u8], segment: &[u8], search: &mut Search) -> Result<(), StateError> {
    let (serial, segment_index, mut remainder) = (read_key_number(key, 0), read_key_number(key, 1), segment);
    while !remainder.is_empty() {
        let task;
        let offset_bytes = segment.len() - remainder.len();
        (task, remainder) = postcard::take_from_bytes(remainder).map_err(|error| build_record_error(key, error))?;
        report_task(
            context,
            &task,
            || context.state.scheduler.find_task_owner(serial, segment_index, offset_bytes),
            search,
        );
    }
    Ok(())
}

/// Reports a selected call or request, unless `find_service` says that it has left its queue.
fn report_task<'a>(
    context: &BlockContext,
    task: &Task,
    find_service: impl FnOnce() -> Option<&'a ServiceName>,
    search: &mut Search,
) {
    let (origin, caller, method, accepted_time) = match task {
        Task::Call(call) if search.is_selected(Origin::Call(call.origin)) => {
            (Origin::Call(call.origin), Caller::Service(call.caller.clone()), Some(&call.payload.method), None)
        }
        Task::Request(request) if search.is_selected(Origin::Request(request.origin)) => {
            let method = request.operation.get_method();
            (Origin::Request(request.origin), request.caller.clone(), method, Some(request.accepted_time))
        }
        _ => return,
    };
    let Some(service) = find_service().cloned() else { return };
    let progress = InvocationProgress::Queued { accepted_time, is_paused: context.state.scheduler.is_paused(&service) };
    search.reports.push(InvocationReport { origin: origin.into(), caller, service, method: method.cloned(), progress });
}

fn report_invocation(
    context: &BlockContext,
    key: InvocationKey,
    invocation: Invocation,
    search: &mut Search,
) -> Result<(), StateError> {
    let Invocation { service, suspension, slots } = invocation;
    let Some(suspension) = suspension.filter(|suspension| search.is_selected(suspension.frame.origin)) else {
        return Ok(());
    };
    let (frame, start) = (suspension.frame, suspension.start);
    // After one response to a wait for any handle, the other slots stay marked until the invocation resumes.
    let awaited_slots = slots.entries.iter().filter(|slot| slot.is_awaited && suspension.missing_count > 0);
    let progress = InvocationProgress::Suspended {
        id: key.invocation_id,
        start_time: start.time,
        await_count: frame.await_count,
        wait_count: awaited_slots.clone().count() as u32,
        waits: awaited_slots
            .filter_map(|slot| describe_wait(slot, context.state))
            .take(MAX_REPORTED_WAIT_COUNT)
            .collect(),
    };
    let method = find_method_name(context, frame.module_id, start.method_index, search)?;
    let (origin, caller) = (frame.origin.into(), frame.caller);
    search.reports.push(InvocationReport { origin, caller, service, method, progress });
    Ok(())
}

fn find_method_name(
    context: &BlockContext,
    module_id: u64,
    index: u32,
    search: &mut Search,
) -> Result<Option<MethodName>, StateError> {
    if !search.modules.contains_key(&module_id) {
        let wasm = read_required(context.tree, &Table::ModuleCode.build_key(&[module_id]))?;
        search.visited_bytes += wasm.len();
        search.modules.insert(module_id, wasm);
    }
    Ok(ssc_runtime::find_method_name(&search.modules[&module_id], index))
}

/// Adds what the outgoing streams still hold about the awaited calls, and returns the size of the visited messages.
fn name_unacknowledged_calls(context: &BlockContext, reports: &mut [InvocationReport]) -> Result<usize, StateError> {
    let mut calls_by_group = BTreeMap::<GroupId, BTreeMap<_, _>>::new();
    let mut min_time = Timestamp(u64::MAX);
    for report in reports {
        let InvocationProgress::Suspended { id, start_time, waits, .. } = &mut report.progress else { continue };
        min_time = min_time.min(*start_time);
        for wait in waits {
            if let InvocationWait::Call { handle, group, unacknowledged } = wait {
                calls_by_group.entry(*group).or_default().insert((*id, *handle), unacknowledged);
            }
        }
    }
    let mut visited_bytes = 0;
    for (group, mut calls) in calls_by_group {
        visit_unacknowledged_messages(context.tree, group, |send_time, message| {
            visited_bytes += message.len();
            let message = if send_time < min_time { Bytes::new() } else { Bytes::copy_from_slice(message) };
            for incoming in MessageReader::new(context.group, &message) {
                if let Incoming::Call { callee: service, call, .. } = incoming
                    && let Some(target) = calls.remove(&(call.origin.invocation.invocation_id, call.origin.handle))
                {
                    let send_time = context.state.clock.convert_to_block_time(send_time);
                    *target = Some(UnacknowledgedCall { service, method: call.payload.method, send_time });
                }
            }
            !calls.is_empty() && visited_bytes < MESSAGE_BYTES
        })?;
    }
    Ok(visited_bytes)
}

fn describe_wait(slot: &HandleSlot, state: &GroupState) -> Option<InvocationWait> {
    match slot.state {
        SlotState::Call { callee, .. } | SlotState::ShortcutCall { callee, .. } => {
            Some(InvocationWait::Call { handle: slot.handle, group: callee.group, unacknowledged: None })
        }
        SlotState::Sleep(timer) => Some(InvocationWait::Sleep { due_time: state.compute_due_block_time(timer) }),
        SlotState::TimedWait { timer, ref subject } => Some(subject.describe_wait(state.compute_due_block_time(timer))),
        SlotState::Draw(_) => Some(InvocationWait::Draw),
        SlotState::CreditWait(wait) => Some(InvocationWait::Credit {
            group: wait.callee.group,
            deadline: state.clock.convert_to_block_time(wait.deadline),
        }),
        _ => None,
    }
}
