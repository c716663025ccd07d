//! Predicts the transactions of a turn from its queued tasks. A wrong prediction costs only time.

use ssc_store::StateTree;
use ssc_types::{Bytes, Caller, ServiceName};

use super::record::{EntryPoint, Input, Resumption};
use crate::context::BlockContext;
use crate::group_state::{GroupState, is_group_blocked};
use crate::invocation::{CONTINUATION_HANDLE, SlotState};
use crate::invocation_table::{InvocationTable, build_blob_key};
use crate::keys::read_required;
use crate::scheduler::QueueIndex;
use crate::services::Service;
use crate::task::{InvocationKey, Task};
use crate::timers::MethodTimer;

/// Returns whether the turns of `queues` have at least `min_count` tasks.
pub(super) fn has_turn_tasks(context: &BlockContext, queues: &[QueueIndex], min_count: usize) -> bool {
    let tasks =
        queues.iter().flat_map(|queue| context.state.scheduler.iter_turn_tasks(*queue, context.tree, |_| false));
    queues.len() >= min_count || tasks.take(min_count).count() == min_count
}

/// Appends at most `max_count` transactions of the turn of `queue` to `inputs`, and returns their service.
pub(super) fn predict_turn(
    context: &mut BlockContext,
    queue: QueueIndex,
    max_count: usize,
    inputs: &mut Vec<Input>,
) -> Option<(ServiceName, Service)> {
    let (GroupState { scheduler, services, invocations, streams, .. }, tree) = (&mut *context.state, &*context.tree);
    let name = scheduler.get_service(queue);
    let service = services.find_service(tree, name).ok()??;
    let tasks =
        scheduler.iter_turn_tasks(queue, tree, |group| is_group_blocked(streams, context.limits, context.group, group));
    inputs.extend(tasks.take(max_count).map_while(|task| {
        let (method, caller, depth, argument) = match &*task {
            Task::Resume(key) => return predict_resumption(invocations, tree, *key),
            Task::Request(request) => {
                (request.operation.get_method()?.clone(), request.caller.clone(), 0, request.argument.clone())
            }
            Task::Call(call) => (
                call.payload.method.clone(),
                Caller::Service(call.caller.clone()),
                call.depth,
                call.payload.argument.clone(),
            ),
            Task::Timer(service_id, key) => {
                let key = key.build_method_key(*service_id);
                let timer = MethodTimer::decode(&key, &read_required(tree, &key).ok()?).ok()?;
                (timer.method, Caller::Service(name.clone()), 0, timer.argument)
            }
        };
        let entry_point = EntryPoint::Method(method, None);
        Some(Input { module_id: service.module_id, entry_point, caller, depth, argument })
    }));
    (!inputs.is_empty()).then(|| (name.clone(), service))
}

/// Returns `None` for an invocation with reserved credit, which only the ledgers can release.
fn predict_resumption(invocations: &mut InvocationTable, tree: &StateTree, key: InvocationKey) -> Option<Input> {
    let invocation = invocations.find_invocation(tree, key).ok()??;
    let suspension = invocation.suspension.as_ref()?;
    let mut slots = invocation.slots.clone();
    for slot in &mut slots.entries {
        slot.is_awaited = false;
        if let SlotState::Reservation { .. } = slot.state {
            return None;
        }
    }
    let read_blob = || read_required(tree, &build_blob_key(key, CONTINUATION_HANDLE)).ok();
    let continuation = suspension.continuation.clone().or_else(read_blob)?;
    Some(Input {
        module_id: suspension.frame.module_id,
        entry_point: EntryPoint::Resume(Box::new(Resumption { key, continuation, slots })),
        caller: suspension.frame.caller.clone(),
        depth: suspension.frame.depth,
        argument: Bytes::new(),
    })
}
