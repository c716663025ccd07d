//! Predicts the transactions of a turn from its queued tasks. A wrong prediction costs only time.

use smallvec::SmallVec;
use ssc_store::StateTree;
use ssc_types::ServiceName;

use super::record::Input;
use crate::block::context::BlockContext;
use crate::block::group_state::{GroupState, is_lane_blocked};
use crate::calls::invocation::{CONTINUATION_HANDLE, SlotState};
use crate::calls::invocation_table::{InvocationTable, build_blob_key};
use crate::guest::speculation::Resumption;
use crate::resources::cost::DATA_BYTE_FUEL;
use crate::scheduler::QueueIndex;
use crate::scheduler::task::{InvocationKey, LaneId, Task};
use crate::scheduler::timers::MethodTimer;
use crate::state::keys::read_required;
use crate::state::services::Service;

/// Returns whether the turns of `queues` have at least `min_count` tasks.
pub(super) fn has_turn_tasks(context: &mut BlockContext, queues: &[QueueIndex], min_count: usize) -> bool {
    let (scheduler, mut count) = (&mut context.state.scheduler, 0);
    queues.len() >= min_count
        || queues.iter().any(|&queue| {
            // The serial execution reports a read error.
            let _ = scheduler.decode_tasks(queue, context.tree, min_count);
            count += scheduler.iter_turn_tasks(queue, |_| false).take(min_count).count();
            count >= min_count
        })
}

/// Appends at most `max_count` transactions of the turn of `queue` to `inputs`, and returns their service. It subtracts
/// what it reads into memory from `budget_bytes`, and reads nothing once that is 0.
pub(super) fn predict_turn(
    context: &mut BlockContext,
    queue: QueueIndex,
    max_count: usize,
    budget_bytes: &mut u64,
    inputs: &mut Vec<(LaneId, Input)>,
) -> Option<(ServiceName, Service)> {
    let GroupState { scheduler, costs, clock, .. } = &*context.state;
    let name = scheduler.get_service(queue);
    if *budget_bytes == 0 || costs.find_cooldown_end(name, clock.timer_time).is_some() {
        return None;
    }
    let name = name.clone();
    if context.is_waiting_for_repayment(&name).ok()? || context.state.moves.is_throttled(&name) {
        return None;
    }
    let (GroupState { scheduler, services, invocations, streams, disk, .. }, tree) =
        (&mut *context.state, &*context.tree);
    *budget_bytes = budget_bytes.saturating_sub(scheduler.decode_tasks(queue, tree, max_count).ok()? as u64);
    // Each byte of an argument or a continuation costs fuel, so the turn ends before it has used more.
    let max_turn_bytes = scheduler.get_turn_fuel(queue).div_ceil(DATA_BYTE_FUEL).min(*budget_bytes);
    let mut turn_bytes = 0;
    let name = scheduler.get_service(queue);
    let service = services.find_service(tree, name).ok()??;
    let tasks = scheduler
        .iter_turn_tasks(queue, |lane_id| is_lane_blocked(streams, disk, context.limits, context.group, lane_id));
    let mut lent_counts = SmallVec::<[usize; 8]>::new();
    inputs.extend(tasks.take(max_count).map_while(|(lane_index, lane_id, task)| {
        let input = match (lane_id, task) {
            (LaneId::Requests | LaneId::Calls(_), _) => {
                lent_counts.resize(lent_counts.len().max(lane_index + 1), 0);
                lent_counts[lane_index] += 1;
                Input::Lent { lane_index, task_index: lent_counts[lane_index] - 1 }
            }
            _ if !matches!(lane_id, LaneId::Resumes | LaneId::Timers) || turn_bytes >= max_turn_bytes => return None,
            (_, task) => match *task {
                Task::Resume(key) => {
                    let resumption = predict_resumption(invocations, tree, key)?;
                    turn_bytes +=
                        resumption.continuation.len() as u64 + size_of_val(&resumption.slots.entries[..]) as u64;
                    Input::Resume(Box::new(resumption))
                }
                Task::Timer(service_id, key) => {
                    let key = key.build_method_key(service_id);
                    let timer = MethodTimer::decode(&key, &read_required(tree, &key).ok()?).ok()?;
                    // The slot of a run would shift the handles.
                    timer.schedule.is_none().then_some(())?;
                    turn_bytes += timer.argument.len() as u64;
                    Input::Timer(Box::new(timer))
                }
                Task::Request(_) | Task::Call(_) => unreachable!("it is not in lane {lane_id:?}"),
            },
        };
        Some((lane_id, input))
    }));
    *budget_bytes = budget_bytes.saturating_sub(turn_bytes);
    (!inputs.is_empty()).then(|| (name.clone(), service))
}

/// Returns `None` for an invocation with reserved credit, which only the ledgers can release.
fn predict_resumption(invocations: &mut InvocationTable, tree: &StateTree, key: InvocationKey) -> Option<Resumption> {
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
    Some(Resumption { key, frame: suspension.frame.clone(), continuation, slots })
}
