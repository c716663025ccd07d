//! The requests that permit, start, cancel and describe moves.
//!
//! A destination installs the records of its source without checking them. So it accepts an offer only for names that an
//! owner or an operator has permitted there.

use ssc_types::{
    Action, Bytes, CallOutcome, HashRange, HashRanges, MoveOrder, MovePhase, MoveScope, MoveStatus, PublicKey,
    Rejection, RejectionReason, Route, StateError, StateRead, StateWrite,
};

use super::single_names::list_single_names;
use super::source::{OutgoingMove, abort_move, start_batch, store_move, take_moves};
use crate::block::context::BlockContext;
use crate::lifecycle::{SUCCESS, build_reply};
use crate::resources::cost::DEPLOYMENT_FUEL;
use crate::state::keys::{Key, Table, read_record};

/// How long a permit lasts after its last use, and the status of a move after its end.
pub const RETENTION_MS: u64 = 86_400_000;
/// The unfinished moves of one source.
const MAX_MOVE_COUNT: usize = 64;
/// With more routes, a group starts only moves that add none. A single service takes two.
const MAX_ROUTE_COUNT: usize = 1 << 16;
const ROUTE_PAGE_LENGTH: usize = 4096;
const MIN_BYTES_PER_SECOND: u64 = 1 << 10;
const MAX_BYTES_PER_SECOND: u64 = 1 << 40;

fn build_permit_key(range: HashRange) -> Key {
    Table::MovePermit.build_key(&[range.first, range.last])
}

fn require(condition: bool, reason: RejectionReason, build_message: impl FnOnce() -> String) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(Rejection { reason, message: build_message() }) }
}

/// Returns the outcome of [`Action::PermitMove`] or [`Action::StartMove`].
pub fn run_move_action(
    context: &mut BlockContext,
    sender: &PublicKey,
    action: &Action,
) -> Result<CallOutcome, StateError> {
    context.charge_fuel(DEPLOYMENT_FUEL);
    let result = match action {
        Action::PermitMove(scope) => authorize_move(context, sender, scope).map(|range| {
            write_permit(context, range);
            SUCCESS
        }),
        Action::StartMove(order) => match check_order(context, sender, order) {
            Ok(range) => start_move(context, sender, order, range)?.map(|status| build_reply(&status)),
            Err(rejection) => Err(rejection),
        },
        _ => unreachable!("{action:?} is no action of a move"),
    };
    Ok(result.unwrap_or_else(CallOutcome::Rejected))
}

fn authorize_move(context: &BlockContext, sender: &PublicKey, scope: &MoveScope) -> Result<HashRange, Rejection> {
    let is_operator = context.registry.operators.keys.contains(sender);
    match scope {
        MoveScope::Service(name) => {
            let namespace = name.get_namespace();
            let is_authorized = is_operator || context.registry.is_namespace_owner(namespace, sender);
            require(is_authorized, RejectionReason::NotAuthorized, || {
                format!("key {sender} does not own the namespace {namespace} and is no operator")
            })?;
        }
        MoveScope::Slots { first, last } => {
            require(is_operator, RejectionReason::NotAuthorized, || format!("key {sender} is no operator"))?;
            require(first <= last, RejectionReason::InvalidRequest, || {
                format!("the first slot {first} is above the last slot {last}")
            })?;
        }
    }
    Ok(scope.compute_range())
}

pub(super) fn write_permit(context: &mut BlockContext, range: HashRange) {
    let expiry = context.state.clock.served_time.add_ms(RETENTION_MS);
    context.tree.put_expiring(&build_permit_key(range), Bytes::new(), expiry);
}

pub(super) fn has_permit(context: &BlockContext, range: HashRange) -> Result<bool, StateError> {
    Ok(context.tree.get(&build_permit_key(range))?.is_some())
}

/// Returns the range of a valid `order`.
fn check_order(context: &BlockContext, sender: &PublicKey, order: &MoveOrder) -> Result<HashRange, Rejection> {
    let range = authorize_move(context, sender, &order.scope)?;
    let MoveOrder { destination, max_bytes_per_second, .. } = *order;
    require(context.registry.get_group(destination).is_some(), RejectionReason::InvalidRequest, || {
        format!("the cluster has no group {destination}; expected 0 to {}", context.registry.groups.len() - 1)
    })?;
    let rates = MIN_BYTES_PER_SECOND..=MAX_BYTES_PER_SECOND;
    require(rates.contains(&max_bytes_per_second), RejectionReason::InvalidRequest, || {
        format!("max_bytes_per_second is {max_bytes_per_second}; expected {} to {}", rates.start(), rates.end())
    })?;
    Ok(range)
}

fn start_move(
    context: &mut BlockContext,
    sender: &PublicKey,
    order: &MoveOrder,
    range: HashRange,
) -> Result<Result<MoveStatus, Rejection>, StateError> {
    let MoveOrder { destination, max_bytes_per_second, .. } = *order;
    let is_same = |other: &OutgoingMove| (other.range, other.status.destination) == (range, destination);
    let mut outgoing = match take_moves(context, is_same).pop() {
        Some(outgoing) => outgoing,
        None if destination == context.group => {
            // A move is cancelled only as a whole.
            let mut other_moves = context.state.moves.outgoing.values().filter(|other| !is_within(other, range));
            if let Some(other) = other_moves.find(|other| other.names.has_overlap(&range.into())) {
                return Ok(Err(reject_conflict(other, range)));
            }
            for outgoing in take_moves(context, |other| is_within(other, range)) {
                abort_move(context, outgoing, format!("key {sender} cancelled it"))?;
            }
            create_move(context, range, HashRanges::default(), destination)
        }
        None => {
            let mut names = context.state.moves.routes.select_hashes(&range.into(), context.group);
            // The operator cannot list the single names of a closed group, and must move them too.
            if matches!(order.scope, MoveScope::Slots { .. }) && !super::retirement::is_closed(context, context.group) {
                names.take_intersection(&list_single_names(context, range)?);
            }
            if let Err(rejection) = check_new_move(context, &names, range) {
                return Ok(Err(rejection));
            }
            create_move(context, range, names, destination)
        }
    };
    outgoing.max_bytes_per_second = max_bytes_per_second;
    let status = outgoing.status.clone();
    store_move(context, outgoing);
    Ok(Ok(status))
}

fn is_within(outgoing: &OutgoingMove, range: HashRange) -> bool {
    range.first <= outgoing.range.first && outgoing.range.last <= range.last
}

/// Returns the rejection of an order for `range` that overlaps the move `other`.
fn reject_conflict(other: &OutgoingMove, range: HashRange) -> Rejection {
    let (MoveStatus { id, source, destination, .. }, slots) = (&other.status, other.range.get_slots());
    let remedy = match is_within(other, range) {
        true => format!("wait for it, or cancel it by a move to group {source}"),
        false => format!("it moves the slots {} to {} as a whole, so wait for it", slots.start(), slots.end()),
    };
    let message = format!("move {id} to group {destination} is unfinished; {remedy}");
    Rejection { reason: RejectionReason::Conflict, message }
}

fn check_new_move(context: &BlockContext, names: &HashRanges, range: HashRange) -> Result<(), Rejection> {
    let moves = &context.state.moves;
    if let Some(other) = moves.outgoing.values().find(|other| other.names.has_overlap(names)) {
        return Err(reject_conflict(other, range));
    }
    require(moves.outgoing.len() < MAX_MOVE_COUNT, RejectionReason::Conflict, || {
        format!("group {} has {MAX_MOVE_COUNT} unfinished moves; wait for one", context.group)
    })?;
    let adds_routes = names.get_ranges().iter().any(|range| moves.routes.find_route(range.first).range != *range);
    require(moves.routes.get_starts().len() < MAX_ROUTE_COUNT || !adds_routes, RejectionReason::Conflict, || {
        format!("the cluster has {MAX_ROUTE_COUNT} routes; move single services back to the groups of their slots")
    })
}

fn create_move(
    context: &mut BlockContext,
    range: HashRange,
    names: HashRanges,
    destination: ssc_types::GroupId,
) -> OutgoingMove {
    let status = MoveStatus {
        id: context.state.counters.allocate_sequence(),
        source: context.group,
        destination,
        phase: MovePhase::Scanning,
        service_count: 0,
        total_bytes: 0,
        copied_bytes: 0,
    };
    let (batch, next_work_time) = Default::default();
    let mut outgoing = OutgoingMove { status, range, names, max_bytes_per_second: 0, batch, next_work_time };
    start_batch(context, &mut outgoing);
    outgoing
}

pub fn find_move_status(context: &BlockContext, id: u64) -> Result<Option<MoveStatus>, StateError> {
    match context.state.moves.outgoing.get(&id) {
        Some(outgoing) => Ok(Some(outgoing.status.clone())),
        None => read_record(context.tree, &Table::EndedMove.build_key(&[id])),
    }
}

pub fn list_moves<'a>(context: &'a BlockContext) -> Vec<&'a MoveStatus> {
    context.state.moves.outgoing.values().map(|outgoing| &outgoing.status).collect()
}

pub fn list_routes(context: &BlockContext, first_hash: u64) -> Vec<Route> {
    context.state.moves.routes.iter_routes(first_hash).take(ROUTE_PAGE_LENGTH).collect()
}
