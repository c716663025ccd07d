//! The order of calls while their path changes.
//!
//! A *hold* keeps calls in the state tree while a *fence* travels along their previous path. The fence is forwarded and
//! held like a call, so its answer proves that all earlier calls are in the queues of their callees. The host seals
//! those queues first, so no later call overtakes them in another lane.
//!
//! A caller may move again while a hold has its calls. A handoff raises the sequence numbers of its destination, so the IDs of the
//! holds of a caller increase. Each keeps only the calls that were made after its start, and the fences of later ones.
//!
//! After a rollback across a move, routes can form a cycle, in which each refresh holds a fence that it or another one awaits. So a
//! repeated fence of a refresh has a *probe*, which no hold stops. It is answered only after [`MAX_HOP_COUNT`] hops.

use serde::{Deserialize, Serialize};
use ssc_types::{
    CallOutcome, GroupId, HashRange, HashRanges, MethodName, ServiceName, StateError, StateWrite, Timestamp,
};

use super::messages::{MoveMessage, send_move_message};
use super::routes::{MAX_HOP_COUNT, RoutedCall, dispatch_routed_call, route_call, set_routes};
use super::trust::{exchange_successors, may_speak_for};
use super::{Moves, build_prefix_end, read_records};
use crate::block::context::BlockContext;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::scheduler::task::Origin;
use crate::state::keys::{Key, Table, decode_record, read_key_number, read_required, scan_records};

/// Only a stream repair loses a fence. It is repeated after this time, and then at doubling intervals.
const FENCE_INTERVAL_MS: u64 = 5_000;
const MAX_FENCE_INTERVAL_MS: u64 = 60_000;
/// A hold that is older probably waits for an outage or a pause.
const OVERDUE_HOLD_AGE_MS: u64 = 1_000;
/// The first `hop_count` of a probe, which tells it from a fence.
const PROBE_HOP_OFFSET: u32 = 2 * MAX_HOP_COUNT;
/// The answers of one block release this fraction of `group_credit_bytes`, or the calls of one callee. The block keeps about three
/// copies of them in memory.
const RELEASE_BUDGET_DIVISOR: u64 = 8;

/// Why calls are held.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldKind {
    /// The route of the callees changes to the group that answers.
    Refresh,
    /// The callees have moved to this group. Calls from their previous host pass, because they precede the held ones.
    Arrival,
    /// These callers have moved to this group. Only their new calls are held.
    Callers(HashRanges),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Hold {
    kind: HoldKind,
    /// The first group on the previous path.
    peer: GroupId,
    /// Those for which the fence is not answered.
    callees: HashRanges,
    /// The fences of other holds that follow the held calls.
    fences: Vec<Fence>,
    fence_time: Timestamp,
    fence_interval_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The group that has the hold.
    owner: GroupId,
    hold_id: u64,
    /// Those of [`HoldKind::Callers`], or none.
    callers: HashRanges,
    callees: HashRanges,
    hop_count: u32,
}

impl Fence {
    fn with_callees(&self, callees: HashRanges) -> Self {
        Self { callees, callers: self.callers.clone(), ..*self }
    }
}

impl Hold {
    pub fn get_next_fence_time(&self) -> Timestamp {
        self.fence_time.add_ms(self.fence_interval_ms)
    }

    /// Returns the callees for which the fence is not answered.
    pub fn get_callees(&self) -> &HashRanges {
        &self.callees
    }

    /// Returns whether it has lasted much longer than a round trip at the timer time `time`.
    pub fn is_overdue(&self, time: Timestamp) -> bool {
        self.fence_interval_ms > FENCE_INTERVAL_MS || time.get_ms_since(self.fence_time) >= OVERDUE_HOLD_AGE_MS
    }

    fn get_callers(&self) -> HashRanges {
        if let HoldKind::Callers(callers) = &self.kind { callers.clone() } else { HashRanges::default() }
    }

    /// Returns whether it holds what `source` sends to its callees, whoever the caller is.
    fn holds_source(&self, source: GroupId) -> bool {
        self.kind == HoldKind::Refresh || (self.kind == HoldKind::Arrival && source != self.peer)
    }

    /// `is_later` tells whether `fence` belongs to a hold with a higher ID.
    fn holds_fence(&self, source: GroupId, fence: &Fence, is_later: bool) -> bool {
        match &self.kind {
            HoldKind::Callers(callers) => is_later && fence.hop_count == 0 && callers.has_overlap(&fence.callers),
            _ => self.holds_source(source),
        }
    }

    /// `is_later` tells whether `routed` was first dispatched after the start of this hold.
    fn holds_call(&self, callee_hash: u64, routed: &RoutedCall, is_later: bool) -> bool {
        self.callees.contains_hash(callee_hash)
            && match &self.kind {
                HoldKind::Callers(callers) => {
                    is_later
                        && routed.expected_group.is_some()
                        && callers.contains_hash(routed.call.caller.compute_hash())
                }
                _ => self.holds_source(routed.call.origin.group),
            }
    }
}

impl Moves {
    fn iter_arrivals(&self) -> impl Iterator<Item = &Hold> {
        self.holds.values().filter(|hold| hold.kind == HoldKind::Arrival)
    }

    /// Returns whether calls that were queued in the previous host of `name` may still arrive.
    pub fn is_arriving(&self, name: &ServiceName) -> bool {
        self.iter_arrivals().any(|hold| hold.callees.contains_hash(name.compute_hash()))
    }

    pub(super) fn has_arrival(&self, names: &HashRanges) -> bool {
        self.iter_arrivals().any(|hold| hold.callees.has_overlap(names))
    }

    /// Returns whether a hold may apply to a call to the name with `callee_hash`.
    pub fn may_hold_call(&self, callee_hash: u64) -> bool {
        self.holds.values().any(|hold| hold.callees.contains_hash(callee_hash))
    }

    pub(super) fn holds_calls_to(&self, names: &HashRanges) -> bool {
        self.holds.values().any(|hold| hold.callees.has_overlap(names))
    }

    /// Returns whether a fence of this group has to pass `peer`.
    pub(super) fn has_hold_at(&self, peer: GroupId) -> bool {
        self.holds.values().any(|hold| hold.peer == peer)
    }

    /// Returns whether a route that leads to `peer` is being replaced.
    pub fn has_refresh_from(&self, peer: GroupId) -> bool {
        self.holds.values().any(|hold| hold.kind == HoldKind::Refresh && hold.peer == peer)
    }
}

/// Holds the calls to `callees`, and sends a fence to `peer`.
pub(super) fn start_hold(context: &mut BlockContext, kind: HoldKind, peer: GroupId, callees: HashRanges) {
    if !callees.is_empty() {
        let hold = Hold { kind, peer, callees, fences: Vec::new(), fence_time: Timestamp(0), fence_interval_ms: 0 };
        let id = context.state.counters.allocate_sequence();
        send_fence(context, id, hold);
    }
}

fn send_fence(context: &mut BlockContext, hold_id: u64, mut hold: Hold) {
    hold.fence_time = context.state.clock.timer_time;
    hold.fence_interval_ms = (2 * hold.fence_interval_ms).clamp(FENCE_INTERVAL_MS, MAX_FENCE_INTERVAL_MS);
    // The stream to an unavailable group still has the previous fence.
    if hold.fence_interval_ms == FENCE_INTERVAL_MS || !context.state.counters.unavailable_groups.contains(&hold.peer) {
        let (callers, callees) = (hold.get_callers(), hold.callees.clone());
        let fence = Fence { owner: context.group, hold_id, callers, callees, hop_count: 0 };
        if hold.kind == HoldKind::Refresh && hold.fence_interval_ms > FENCE_INTERVAL_MS {
            let probe = Fence { hop_count: PROBE_HOP_OFFSET, ..fence.clone() };
            send_move_message(context, hold.peer, &MoveMessage::Fence(probe));
        }
        send_move_message(context, hold.peer, &MoveMessage::Fence(fence));
    }
    store_hold(context, hold_id, hold);
}

pub(super) fn repeat_fences(context: &mut BlockContext) {
    let time = context.state.clock.timer_time;
    let holds = Vec::from_iter(context.state.moves.holds.extract_if(.., |_, hold| hold.get_next_fence_time() <= time));
    holds.into_iter().for_each(|(id, hold)| send_fence(context, id, hold));
}

fn store_hold(context: &mut BlockContext, id: u64, hold: Hold) {
    let key = Table::Hold.build_key(&[id]);
    if hold.callees.is_empty() {
        return context.tree.delete(&key);
    }
    context.tree.put_record(&key, &hold, false);
    context.state.moves.holds.insert(id, hold);
}

/// Starts to replace the routes of those `names` that lead to `peer`, which does not host them.
pub(super) fn refresh_routes(context: &mut BlockContext, peer: GroupId, names: &HashRanges) {
    // An added group has missed the earlier announcements, so it would not trust the answer. It sends no call yet.
    if !context.state.moves.hosts_names(context.group) && exchange_successors(context).is_some() {
        return;
    }
    let mut callees = context.state.moves.routes.select_hashes(names, peer);
    for hold in context.state.moves.holds.values().filter(|hold| hold.kind == HoldKind::Refresh) {
        callees.take_intersection(&hold.callees);
    }
    // The fence could return behind the handoff, and would then wait in its own hold.
    for batch in context.state.moves.incoming.values().filter(|batch| batch.source == peer) {
        callees.take_intersection(&batch.offer.names);
    }
    start_hold(context, HoldKind::Refresh, peer, callees);
}

/// Replaces the refreshes of `names` by new ones, because an answer that is in transit may name an earlier host.
pub(super) fn restart_refreshes(context: &mut BlockContext, names: &HashRanges) -> Result<(), StateError> {
    let refreshes = context.state.moves.holds.iter().filter(|(_, hold)| hold.kind == HoldKind::Refresh);
    let parts = refreshes.map(|(id, hold)| (*id, hold.peer, hold.callees.compute_intersection(names)));
    for (hold_id, peer, callees) in Vec::from_iter(parts.filter(|(.., callees)| !callees.is_empty())) {
        // The new hold takes over the calls and the fences.
        start_hold(context, HoldKind::Refresh, peer, callees.clone());
        release_hold(context, hold_id, Some(peer), &callees)?;
    }
    Ok(())
}

/// Returns the group for which a change of the path to one of `names` waits.
pub(super) fn find_unfinished_hold(context: &BlockContext, names: &HashRanges) -> Option<GroupId> {
    let is_affected = |hold: &&Hold| !matches!(hold.kind, HoldKind::Callers(_)) && hold.callees.has_overlap(names);
    context.state.moves.holds.values().find(is_affected).map(|hold| hold.peer)
}

/// Returns the callees for which a hold of one of `callers` still awaits its fence.
pub(super) fn list_held_callees(context: &BlockContext, callers: &HashRanges) -> HashRanges {
    let holds = context.state.moves.holds.values().filter(|hold| hold.get_callers().has_overlap(callers));
    holds.flat_map(|hold| hold.callees.get_ranges()).copied().collect()
}

/// Stores the call if a hold applies to it, and otherwise returns it. A call that was held before keeps its `sequence`.
#[inline]
pub(super) fn hold_call(
    context: &mut BlockContext,
    callee_hash: u64,
    routed: RoutedCall,
    sequence: Option<u64>,
) -> Option<RoutedCall> {
    let is_later = |hold_id: u64| sequence.is_none_or(|sequence| sequence > hold_id);
    if !context.state.moves.holds.iter().any(|(id, hold)| hold.holds_call(callee_hash, &routed, is_later(*id))) {
        return Some(routed);
    }
    context.charge_fuel(STATE_ENTRY_FUEL);
    let number = sequence.unwrap_or_else(|| context.state.counters.allocate_sequence());
    let key = Table::HeldCall.build_key(&[callee_hash, number]);
    context.tree.put_record(&key, &routed, sequence.is_none());
    context.state.call_deadlines.insert_entry(context.tree, &key, &routed.call);
    context.state.moves.held_bytes += routed.measure_size();
    None
}

/// Ends the held call at `key` with `rejection`, and returns its size.
pub fn reject_held_call(context: &mut BlockContext, key: &[u8], rejection: CallOutcome) -> Result<u64, StateError> {
    let routed: RoutedCall = decode_record(key, &read_required(context.tree, key)?)?;
    context.state.call_deadlines.delete_call(context.tree, key, &routed.call);
    context.state.moves.held_bytes -= routed.measure_size();
    match routed.expected_group {
        Some(group) => context.reject_unsent_call(group, routed.call.origin, rejection)?,
        None => context.send_outcome(Origin::Call(routed.call.origin), rejection)?,
    }
    Ok(routed.measure_size())
}

/// Ends each held call to `name` for whose method `build_rejection` returns an outcome.
pub(super) fn reject_held_calls(
    context: &mut BlockContext,
    name: &ServiceName,
    build_rejection: impl Fn(&MethodName) -> Option<CallOutcome>,
) -> Result<(), StateError> {
    for (key, routed) in read_records::<RoutedCall>(context.tree, Table::HeldCall, &[name.compute_hash()])? {
        context.charge_fuel(STATE_ENTRY_FUEL);
        if let Some(rejection) = build_rejection(&routed.call.payload.method).filter(|_| routed.callee == *name) {
            reject_held_call(context, &key, rejection)?;
        }
    }
    Ok(())
}

pub(super) fn handle_fence(context: &mut BlockContext, source: GroupId, fence: Fence) -> Result<(), StateError> {
    let is_trusted = source == fence.owner
        || [&fence.callers, &fence.callees].iter().any(|names| may_speak_for(context, source, names.get_ranges()));
    // In the previous host of its callers, a fence follows the calls of that group, and not those of its sender.
    let is_in_previous_host = !fence.callers.is_empty() && fence.hop_count == 0;
    let call_source = if is_in_previous_host { context.group } else { source };
    if !is_trusted {
        return Ok(());
    }
    if fence.hop_count >= PROBE_HOP_OFFSET {
        return forward_probe(context, fence);
    }
    dispatch_fence(context, call_source, fence)
}

/// Forwards `probe` along the routes of those of its callees that this group does not host.
fn forward_probe(context: &mut BlockContext, mut probe: Fence) -> Result<(), StateError> {
    probe.hop_count = probe.hop_count.saturating_add(1);
    let mut routes = context.state.moves.routes.split_by_group(&probe.callees);
    routes.remove(&context.group);
    for (group, callees) in routes {
        if probe.hop_count < PROBE_HOP_OFFSET + MAX_HOP_COUNT {
            send_move_message(context, group, &MoveMessage::Fence(probe.with_callees(callees)));
        } else {
            answer_fence(context, probe.with_callees(callees))?;
        }
    }
    Ok(())
}

/// Holds, forwards or answers a fence that follows the calls from `source`.
fn dispatch_fence(context: &mut BlockContext, source: GroupId, mut fence: Fence) -> Result<(), StateError> {
    for (id, hold) in context.state.moves.holds.iter_mut() {
        if !hold.holds_fence(source, &fence, fence.hold_id > *id) {
            continue;
        }
        let callees = fence.callees.take_intersection(&hold.callees);
        let part = fence.with_callees(callees);
        if !part.callees.is_empty() && !hold.fences.contains(&part) {
            hold.fences.push(part);
            context.tree.put_record(&Table::Hold.build_key(&[*id]), hold, false);
        }
    }
    fence.hop_count = fence.hop_count.saturating_add(1);
    for (group, callees) in context.state.moves.routes.split_by_group(&fence.callees) {
        let part = fence.with_callees(callees);
        if group != context.group && fence.hop_count < MAX_HOP_COUNT {
            send_move_message(context, group, &MoveMessage::Fence(part));
            continue;
        }
        context.state.scheduler.seal_call_lanes(|name| part.callees.contains_hash(name.compute_hash()));
        answer_fence(context, part)?;
    }
    Ok(())
}

fn answer_fence(context: &mut BlockContext, fence: Fence) -> Result<(), StateError> {
    if fence.owner == context.group {
        handle_fence_answer(context, context.group, fence)?;
    } else if context.registry.get_group(fence.owner).is_some() {
        send_move_message(context, fence.owner, &MoveMessage::FenceAnswer(fence));
    }
    Ok(())
}

/// Releases the callees of `fence` whose held calls fit the open block, and repeats the fence for the others.
pub(super) fn handle_fence_answer(
    context: &mut BlockContext,
    host: GroupId,
    mut fence: Fence,
) -> Result<(), StateError> {
    let is_expected = fence.owner == context.group
        && context.state.moves.holds.get(&fence.hold_id).is_some_and(|hold| hold.get_callers() == fence.callers)
        && (host == context.group || may_speak_for(context, host, fence.callees.get_ranges()));
    if !is_expected {
        return Ok(());
    }
    let hold = &context.state.moves.holds[&fence.hold_id];
    let peer = hold.peer;
    fence.callees = fence.callees.compute_intersection(&hold.callees);
    if let Some(first) = find_excess_callee(context, &fence.callees)? {
        let callees = fence.callees.take_intersection(&HashRange { first, last: u64::MAX }.into());
        send_move_message(context, peer, &MoveMessage::Fence(Fence { hop_count: 0, ..fence.with_callees(callees) }));
    }
    // The group that answers a probe is no host.
    let host = (fence.hop_count < PROBE_HOP_OFFSET).then_some(host);
    release_hold(context, fence.hold_id, host, &fence.callees)
}

/// Returns the lowest hash among `callees` whose held calls exceed the release budget of the open block. The first callee of a
/// block always fits, so each round trip of a fence makes progress.
fn find_excess_callee(context: &BlockContext, callees: &HashRanges) -> Result<Option<u64>, StateError> {
    let budget_bytes = context.limits.group_credit_bytes / RELEASE_BUDGET_DIVISOR;
    let mut bytes = context.output.released_call_bytes;
    if bytes + context.state.moves.held_bytes <= budget_bytes {
        return Ok(None);
    }
    let (mut first_hash, mut excess_hash) = (None, None);
    scan_held_calls(context, callees, |key, routed| {
        let hash = read_key_number(key, 0);
        let is_first = context.output.released_call_bytes == 0 && *first_hash.get_or_insert(hash) == hash;
        bytes += routed.measure_size();
        excess_hash = (bytes > budget_bytes && !is_first).then_some(hash);
        excess_hash.is_none()
    })?;
    Ok(excess_hash)
}

/// Calls `visit_call` with each held call to `callees` and its key, in the order of the keys, until it returns `false`.
fn scan_held_calls(
    context: &BlockContext,
    callees: &HashRanges,
    mut visit_call: impl FnMut(&[u8], RoutedCall) -> bool,
) -> Result<(), StateError> {
    let mut should_continue = true;
    for range in callees.get_ranges() {
        let end = build_prefix_end(&Table::HeldCall.build_key(&[range.last]));
        scan_records(context.tree, &Table::HeldCall.build_key(&[range.first]), &end, |key, value| {
            should_continue = visit_call(key, decode_record(key, value)?);
            Ok(should_continue)
        })?;
        if !should_continue {
            break;
        }
    }
    Ok(())
}

/// Ends the refreshes of `names`, whose routes a rollback has made cyclic and now lead to `host`. Such a refresh holds its own fence.
pub(super) fn end_refreshes(context: &mut BlockContext, names: &HashRanges, host: GroupId) -> Result<(), StateError> {
    let is_selected = |(_, hold): &(&u64, &Hold)| hold.kind == HoldKind::Refresh && hold.callees.has_overlap(names);
    while let Some((&hold_id, _)) = context.state.moves.holds.iter().find(is_selected) {
        release_hold(context, hold_id, Some(host), names)?;
    }
    Ok(())
}

/// Ends the hold `hold_id` for `names`, which `host` hosts. It is `None` if their routes form a cycle.
fn release_hold(
    context: &mut BlockContext,
    hold_id: u64,
    host: Option<GroupId>,
    names: &HashRanges,
) -> Result<(), StateError> {
    let mut hold = context.state.moves.holds.remove(&hold_id).expect("the hold exists");
    let callees = hold.callees.take_intersection(names);
    if let Some(host) = host.filter(|host| hold.kind == HoldKind::Refresh && *host != context.group) {
        set_routes(context, &callees, host);
    } else if hold.kind == HoldKind::Arrival {
        context.state.scheduler.continue_calls(context.tree, |name| callees.contains_hash(name.compute_hash()));
    }
    let fences = std::mem::take(&mut hold.fences);
    let is_arrival = hold.kind == HoldKind::Arrival;
    store_hold(context, hold_id, hold);
    if is_arrival {
        super::settlement::release_deleted_names(context, &callees)?;
    }
    release_calls(context, &callees, host.is_none())?;
    fences.into_iter().try_for_each(|fence| dispatch_fence(context, context.group, fence))
}

/// Dispatches the held calls to `callees` in their order. Those to which another hold applies are stored again.
/// If `is_cyclic`, the calls of other groups have reached the hop limit, because the next group would hold them again.
fn release_calls(context: &mut BlockContext, callees: &HashRanges, is_cyclic: bool) -> Result<(), StateError> {
    let mut calls = Vec::<(Key, RoutedCall)>::new();
    scan_held_calls(context, callees, |key, routed| {
        calls.push((Key::from_slice(key), routed));
        true
    })?;
    // Each block has reserved the space of this copy.
    let released_bytes = calls.iter().map(|(_, routed)| routed.measure_size()).sum();
    context.state.moves.held_bytes -= released_bytes;
    context.output.released_call_bytes += released_bytes;
    context.add_write_debt(released_bytes, context.compute_write_budget_bytes());
    for (key, routed) in calls {
        context.state.call_deadlines.delete_call(context.tree, &key, &routed.call);
        if is_cyclic && routed.expected_group.is_none() {
            route_call(context, read_key_number(&key, 0), routed, MAX_HOP_COUNT)?;
        } else {
            dispatch_routed_call(context, routed, Some(read_key_number(&key, 1)))?;
        }
    }
    Ok(())
}
