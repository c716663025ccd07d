//! The routes of a group, and the calls and requests for names that it does not host.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssc_types::{Action, GroupId, HashRanges, RejectionReason, Route, ServiceName, StateError, StateWrite};

use super::holds::hold_call;
use super::messages::{MoveMessage, send_move_message};
use super::relays::{RelayTarget, count_hops, create_relay};
use crate::block::context::BlockContext;
use crate::scheduler::task::{Origin, QueuedCall, Task, compute_task_bytes};
use crate::state::keys::Table;
use crate::state::outcomes::build_rejection;

/// Routes form a cycle only after a rollback, which takes more than f faults. This bound ends what travels in it.
pub const MAX_HOP_COUNT: u32 = 64;

/// A call that has not reached the queue of its callee.
#[derive(Debug, Serialize, Deserialize)]
pub struct RoutedCall {
    pub callee: ServiceName,
    pub call: QueuedCall,
    /// For a call of this group, the group from which its slot expects the response.
    pub expected_group: Option<GroupId>,
}

impl RoutedCall {
    /// Returns what the call counts against the disks.
    pub fn measure_size(&self) -> u64 {
        compute_task_bytes(self.call.payload.argument.len()).into()
    }
}

/// Returns the route of the service of `action`, unless this group hosts that name.
#[inline]
pub fn find_foreign_route(context: &BlockContext, action: &Action) -> Option<Route> {
    let (routes, hash) = (&context.state.moves.routes, context.state.services.compute_name_hash(action.get_service()?));
    (routes.route_hash(hash) != context.group).then(|| routes.find_route(hash))
}

/// Holds, queues or sends a call. A call of this group has the `expected_group` of its slot.
#[inline(never)]
pub fn dispatch_call(
    context: &mut BlockContext,
    callee: ServiceName,
    call: QueuedCall,
    expected_group: Option<GroupId>,
) -> Result<(), StateError> {
    dispatch_routed_call(context, RoutedCall { callee, call, expected_group }, None)
}

/// As [`dispatch_call`]. A released call has the `sequence` with which it was held.
#[inline]
pub(super) fn dispatch_routed_call(
    context: &mut BlockContext,
    routed: RoutedCall,
    sequence: Option<u64>,
) -> Result<(), StateError> {
    let hash = routed.callee.compute_hash();
    let Some(routed) = hold_call(context, hash, routed, sequence) else { return Ok(()) };
    let hop_count = count_hops(routed.call.origin);
    route_call(context, hash, routed, hop_count)
}

/// Queues or sends a call that has been forwarded `hop_count` times since it left its caller or a queue of its callee.
pub(super) fn route_call(
    context: &mut BlockContext,
    hash: u64,
    RoutedCall { callee, mut call, expected_group }: RoutedCall,
    hop_count: u32,
) -> Result<(), StateError> {
    let (group, origin) = (context.state.moves.routes.route_hash(hash), call.origin);
    if group != expected_group.unwrap_or(context.group) {
        if hop_count >= MAX_HOP_COUNT {
            let message = format!("no group hosts {callee}; a group was rolled back across its move");
            return context
                .send_outcome(Origin::Call(origin), build_rejection(RejectionReason::NoSuchService, message));
        }
        let target = if let Some(source) = expected_group {
            RelayTarget::Slot { source, invocation: origin.invocation, handle: origin.handle }
        } else {
            let range = context.state.moves.routes.find_route(hash).range;
            context.state.moves.redirects.entry(origin.group).or_default().insert(range);
            RelayTarget::Origin(Origin::Call(origin))
        };
        call.origin = create_relay(context, group, &target, hop_count + u32::from(expected_group.is_none()));
        call.origin.is_one_way = origin.is_one_way;
    }
    if group == context.group {
        context.state.scheduler.push_task(&callee, Task::Call(Box::new(call)));
    } else {
        context.state.outbox.push_call(&mut context.state.streams, group, &callee, call, None, false);
    }
    Ok(())
}

pub(super) fn send_redirects(context: &mut BlockContext) {
    for (peer, ranges) in std::mem::take(&mut context.state.moves.redirects) {
        if peer != context.group {
            send_move_message(context, peer, &MoveMessage::Redirect(ranges.into_iter().collect()));
        }
    }
}

pub(super) fn set_routes(context: &mut BlockContext, names: &HashRanges, group: GroupId) {
    let moves = &mut context.state.moves;
    let previous = moves.routes.clone();
    let routes = Arc::make_mut(&mut moves.routes);
    names.get_ranges().iter().for_each(|&range| routes.set_route(Route { group, range }));
    let was_stored = std::mem::replace(&mut moves.has_changed_routes, true);
    let (old_starts, new_starts) = (if was_stored { previous.get_starts() } else { &[] }, routes.get_starts());
    for (hash, _) in old_starts.iter().filter(|start| new_starts.binary_search(start).is_err()) {
        context.tree.delete(&Table::Route.build_key(&[*hash]));
    }
    for (hash, group) in new_starts.iter().filter(|start| old_starts.binary_search(start).is_err()) {
        context.tree.put_record(&Table::Route.build_key(&[*hash]), group, false);
    }
}
