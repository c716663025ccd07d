//! What a group does when it or a peer is closed or retired. `journal/shrink.md` has the reasons.
//!
//! # Invariants
//!
//! - A closed group accepts no offer, so once it hosts no name and has no incoming batch, it never hosts one again.
//! - After that group has reported [`RetirementStatus::Drained`], a group that has no route to it gets none.
//!
//! So the statuses of the closed group, of each other one, and of the closed one again prove together that no call, response or
//! request needs it. A group derives each step from its registry, because an added or restored one orders no such update.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{GroupId, HashRange, Retirement, RetirementStatus, StateError, StateWrite, Timestamp};

use super::build_prefix_end;
use super::holds::{end_refreshes, refresh_routes};
use super::route_pages::restart_publication;
use super::routes::set_routes;
use super::settlement::handle_retired_group;
use super::trust::{inherit_successors, may_host_names};
use crate::block::call_windows::close_windows;
use crate::block::context::BlockContext;
use crate::state::keys::{Table, read_record, scan_records};

/// The closures that a group has handled.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Closures {
    groups: BTreeSet<GroupId>,
    /// Set once this group is closed, and has completed all requests for services.
    drain: Option<Drain>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Drain {
    max_request_expiry: Timestamp,
    /// The served time from which no outcome of those requests is retained.
    retention_end: Timestamp,
}

impl Closures {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        Ok(read_record(tree, &Table::Closures.build_key(&[]))?.unwrap_or_default())
    }
}

fn write_closures(context: &mut BlockContext) {
    context.tree.put_record(&Table::Closures.build_key(&[]), &context.state.moves.closures, false);
}

pub(super) fn is_closed(context: &BlockContext, group: GroupId) -> bool {
    context.registry.groups[group.to_index()].is_closed()
}

/// Returns why no name may move to `destination`.
pub(super) fn find_closure_conflict(context: &BlockContext, destination: GroupId) -> Option<String> {
    is_closed(context, destination).then(|| format!("group {destination} is closed, and accepts no names"))
}

/// Handles the new closures, and records when this group has drained.
pub(super) fn advance_closures(context: &mut BlockContext) -> Result<(), StateError> {
    for (id, _) in context.registry.iter_active_groups().filter(|(_, group)| group.is_closed()) {
        if !context.state.moves.closures.groups.insert(id) {
            continue;
        }
        // Later handoffs redirect this group, and the pages repeat that after a stream repair.
        if id == context.group {
            restart_publication(context);
        } else {
            refresh_routes(context, id, &HashRange::ALL.into());
        }
        write_closures(context);
    }
    if is_closed(context, context.group)
        && context.state.moves.closures.drain.is_none()
        && find_unfinished_work(context)?.is_none()
    {
        let last_expiry = crate::requests::ledger::find_last_expiry(context.tree)?;
        let max_request_expiry = last_expiry.max(context.state.clock.block_time);
        let retention_end = context.state.requests.compute_retention_end(max_request_expiry);
        context.state.moves.closures.drain = Some(Drain { max_request_expiry, retention_end });
        write_closures(context);
    }
    Ok(())
}

/// Replaces all that this group expects from the retired `peer`. It follows the repair that has discarded their streams.
pub fn retire_peer(context: &mut BlockContext, peer: GroupId) -> Result<(), StateError> {
    let entry = &context.registry.groups[peer.to_index()];
    let Some((successor, retirement)) = entry.successor.zip(entry.retirement.as_ref()) else { return Ok(()) };
    close_windows(context, peer);
    handle_retired_group(context, peer);
    // No route leads to a group that has never moved a name.
    if retirement.destinations.is_empty() {
        return Ok(());
    }
    inherit_successors(context, peer, successor, &retirement.destinations);
    // Only a group that was rolled back or has never started still has such routes. The call also makes the successor forward.
    let host = context.registry.resolve_group(peer);
    let mut names = context.state.moves.routes.select_hashes(&HashRange::ALL.into(), peer);
    if host == context.group {
        names = Default::default();
        restart_publication(context);
    }
    set_routes(context, &names, host);
    end_refreshes(context, &names, host)
}

fn has_records(context: &BlockContext, table: Table, numbers: &[u64]) -> Result<bool, StateError> {
    let (prefix, mut has_record) = (table.build_key(numbers), false);
    scan_records(context.tree, &prefix, &build_prefix_end(&prefix), |_, _| {
        has_record = true;
        Ok(false)
    })?;
    Ok(has_record)
}

/// Returns why this group, which is closed, may still run or complete a call or a request.
fn find_unfinished_work(context: &BlockContext) -> Result<Option<&'static str>, StateError> {
    let moves = &context.state.moves;
    Ok(if moves.hosts_names(context.group) {
        Some("it hosts names")
    } else if moves.has_unfinished_batch() || has_records(context, Table::RetainedBatch, &[])? {
        Some("it has an unfinished move")
    } else if moves.has_holds() || has_records(context, Table::Relay, &[])? {
        Some("calls or requests that have passed it are still open")
    } else {
        None
    })
}

fn describe_own_retirement(context: &BlockContext) -> Result<Result<Retirement, String>, StateError> {
    if let Some(cause) = find_unfinished_work(context)? {
        return Ok(Err(cause.into()));
    }
    let (state, registry) = (&context.state, context.registry);
    let Some(Drain { max_request_expiry, retention_end }) = state.moves.closures.drain else {
        return Ok(Err("it has just completed its last call".into()));
    };
    let has_backlog = |peer: &GroupId| state.streams.get_unacknowledged_bytes(*peer) > 0;
    let peers = registry.iter_active_groups().map(|(peer, _)| peer).filter(has_backlog);
    let mut peers = peers.chain(state.moves.iter_uninformed_peers(registry, context.group));
    Ok(if registry.groups[context.group.to_index()].next_members.is_some() {
        Err("it has a pending handover".into())
    } else if state.clock.served_time <= retention_end {
        let remaining_s = retention_end.get_ms_since(state.clock.served_time).div_ceil(1000);
        Err(format!("it retains the outcomes of its requests; {remaining_s} s remain"))
    } else if let Some(peer) = peers.find(|peer| may_host_names(context, *peer)) {
        Err(format!("group {peer} has not acknowledged its messages"))
    } else {
        Ok(Retirement { max_request_expiry, destinations: state.moves.trust.get_successors(context.group) })
    })
}

/// Returns how this group still depends on the closed `peer`.
fn find_dependency(context: &BlockContext, peer: GroupId) -> Result<Option<&'static str>, StateError> {
    let (moves, numbers) = (&context.state.moves, &[peer.0.into()]);
    let has_move = moves.outgoing.values().any(|outgoing| outgoing.status.destination == peer)
        || moves.incoming.keys().any(|(source, _)| *source == peer)
        || moves.settlements.iter_grants().any(|(source, _)| source == peer)
        || has_records(context, Table::RetainedBatch, numbers)?;
    Ok(if has_move {
        Some("an unfinished move")
    } else if moves.hosts_names(peer) || moves.has_hold_at(peer) {
        Some("routes")
    } else if context.state.credits.get_open_bytes(peer) > 0 || has_records(context, Table::Relay, numbers)? {
        Some("open calls")
    } else {
        None
    })
}

/// Returns whether `group` can be retired, as far as this group is concerned.
pub fn describe_retirement(context: &BlockContext, group: GroupId) -> Result<RetirementStatus, StateError> {
    let own_group = context.group;
    Ok(if let Some(retirement) = context.registry.get_group(group).and_then(|entry| entry.retirement.clone()) {
        RetirementStatus::Drained(retirement)
    } else if !context.state.moves.closures.groups.contains(&group) {
        RetirementStatus::Blocked(format!("group {own_group} has not applied its closure"))
    } else if group == own_group {
        describe_own_retirement(context)?.map_or_else(RetirementStatus::Blocked, RetirementStatus::Drained)
    } else if let Some(dependency) = find_dependency(context, group)? {
        RetirementStatus::Blocked(format!("group {own_group} has {dependency} through it"))
    } else {
        RetirementStatus::Independent
    })
}
