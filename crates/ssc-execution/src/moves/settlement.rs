//! The end of the calls that reach a new host within the windows of the previous one.
//!
//! A batch is *settled* once every group has confirmed that it has no call to its names on an earlier path or in a hold. Until
//! then, its destination reserves disk space for all grants of its source. It offers those names to a third host only if it waits
//! for nothing but unavailable groups. That host then reserves the grants too, until the same groups have confirmed its own batch.
//! The queues that follow a handoff also have calls without a grant, so they keep the reservation of the offer until they arrive.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{GroupId, HashRanges, ServiceName, StateError, StateWrite};

use super::call_fences::confirm_call_fence;
use super::destination::IncomingBatch;
use super::holds::{refresh_routes, restart_refreshes};
use super::messages::{DestinationMessage, MoveMessage, send_move_message};
use super::space::GRANT_SHARE_DIVISOR;
use super::trust::{may_host_names, may_speak_for};
use super::{Moves, read_records};
use crate::block::call_windows::compute_min_capacity;
use crate::block::context::BlockContext;
use crate::state::keys::{Key, Table, join_key, read_key_number, read_record};

/// The first number of a key in [`Table::Settlement`]: that of an [`UnsettledBatch`], that of a request, and that of a name
/// whose service was deleted during its arrival.
const BATCH_SECTION: u64 = 0;
const REQUEST_SECTION: u64 = 1;
const DELETED_NAME_SECTION: u64 = 2;

#[derive(Debug, Serialize, Deserialize)]
pub struct UnsettledBatch {
    source: GroupId,
    batch_id: u64,
    names: HashRanges,
    grant_bytes: u64,
    /// The space for the calls that were queued at the handoff and have yet to arrive.
    arriving_bytes: u64,
    /// Those that have not confirmed. This group is among them while the arrival holds calls.
    awaited_groups: BTreeSet<GroupId>,
}

#[derive(Debug)]
pub(super) struct Settlements {
    /// By settlement ID.
    batches: BTreeMap<u64, UnsettledBatch>,
    /// The names of each request that this group has yet to confirm, by host and settlement ID.
    requests: BTreeMap<(GroupId, u64), HashRanges>,
}

impl Settlements {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        let batches = read_records(tree, Table::Settlement, &[BATCH_SECTION])?.into_iter();
        let requests = read_records(tree, Table::Settlement, &[REQUEST_SECTION])?.into_iter();
        let parse_request_key = |key: Key| (GroupId(read_key_number(&key, 1) as u16), read_key_number(&key, 2));
        Ok(Self {
            batches: batches.map(|(key, batch)| (read_key_number(&key, 1), batch)).collect(),
            requests: requests.map(|(key, names)| (parse_request_key(key), names)).collect(),
        })
    }

    /// Iterates over the source of each unsettled batch, with the size of its grants.
    pub fn iter_grants(&self) -> impl Iterator<Item = (GroupId, u64)> {
        self.batches.values().map(|batch| (batch.source, batch.grant_bytes))
    }

    /// Iterates over the sizes of the queues that still follow their handoffs.
    pub fn iter_arriving_sizes(&self) -> impl Iterator<Item = u64> {
        self.batches.values().map(|batch| batch.arriving_bytes)
    }

    /// Returns a group for which the settlement of one of `names` in `own_group` waits.
    fn find_awaited_group(&self, names: &HashRanges, own_group: GroupId) -> Option<GroupId> {
        let batch = self.batches.values().find(|batch| batch.names.has_overlap(names))?;
        // The fences of all groups pass the source.
        let awaits_source = [own_group, batch.source].iter().any(|group| batch.awaited_groups.contains(group));
        if awaits_source { Some(batch.source) } else { batch.awaited_groups.first().copied() }
    }
}

impl Moves {
    /// Iterates over the groups that must act before the space for the grants of other sources than `source` is released.
    pub(super) fn iter_reserving_groups(&self, source: GroupId) -> impl Iterator<Item = GroupId> {
        let batches = self.settlements.batches.values().filter(move |batch| batch.source != source);
        let copies = self.incoming.values().filter(move |batch| batch.is_accepted() && batch.source != source);
        batches.flat_map(|batch| &batch.awaited_groups).copied().chain(copies.map(|batch| batch.source))
    }

    /// Returns the number of batches whose settlement waits for `peer`.
    pub fn count_unsettled_batches(&self, peer: GroupId) -> u64 {
        self.settlements.batches.values().filter(|batch| batch.awaited_groups.contains(&peer)).count() as u64
    }
}

/// Returns the `grant_bytes` of an offer of `names` to `destination`, or the group whose confirmation it must await.
pub(super) fn compute_offered_grants(
    context: &BlockContext,
    names: &HashRanges,
    destination: GroupId,
) -> Result<u64, GroupId> {
    let (state, settlements) = (&context.state, &context.state.moves.settlements);
    let own_bytes: u64 =
        state.call_windows.iter_reservations(&state.credits, context.group).map(|(_, bytes)| bytes).sum();
    let Some(awaited_group) = settlements.find_awaited_group(names, context.group) else { return Ok(own_bytes) };
    let is_unavailable = |group: &GroupId| state.counters.unavailable_groups.contains(group);
    let batches = settlements.batches.values().filter(|batch| batch.names.has_overlap(names));
    if !batches.flat_map(|batch| &batch.awaited_groups).all(is_unavailable) {
        return Err(awaited_group);
    }
    // A host reserves only the largest offer of each source, so this one covers the other unsettled batches too.
    let mut grants = BTreeMap::<GroupId, u64>::new();
    settlements
        .iter_grants()
        .for_each(|(source, bytes)| _ = grants.entry(source).and_modify(|max| *max = bytes.max(*max)).or_insert(bytes));
    // However often the names move, an awaited group has at most one full window to each group.
    let awaited_count = BTreeSet::from_iter(settlements.batches.values().flat_map(|batch| &batch.awaited_groups)).len();
    let max_bytes =
        (awaited_count * context.registry.groups.len()) as u64 * state.credits.compute_max_open_bytes(u64::MAX);
    let bytes = own_bytes + grants.into_values().fold(0, u64::saturating_add).min(max_bytes);
    if bytes <= compute_min_capacity(context, destination) / GRANT_SHARE_DIVISOR {
        Ok(bytes)
    } else {
        Err(awaited_group)
    }
}

fn build_deleted_name_key(name: &ServiceName) -> Key {
    join_key(&Table::Settlement.build_key(&[DELETED_NAME_SECTION, name.compute_hash()]), name.as_str().as_bytes())
}

/// Keeps the arriving `name` free until the calls to its deleted service have arrived, so that none runs on a successor.
pub fn reserve_deleted_name(context: &mut BlockContext, name: &ServiceName) {
    context.tree.put_record(&build_deleted_name_key(name), name, false);
}

/// Returns whether [`reserve_deleted_name`] still holds for `name`.
pub fn is_deleted_name_reserved(context: &BlockContext, name: &ServiceName) -> Result<bool, StateError> {
    Ok(read_record::<ServiceName>(context.tree, &build_deleted_name_key(name))?.is_some())
}

/// Completes the deletions among `names`, whose calls have all arrived.
pub(super) fn release_deleted_names(context: &mut BlockContext, names: &HashRanges) -> Result<(), StateError> {
    for (key, name) in read_records::<ServiceName>(context.tree, Table::Settlement, &[DELETED_NAME_SECTION])? {
        if names.contains_hash(name.compute_hash()) {
            context.tree.delete(&key);
            context.reject_queued_calls(&name)?;
        }
    }
    Ok(())
}

fn build_request_key((host, id): (GroupId, u64)) -> Key {
    Table::Settlement.build_key(&[REQUEST_SECTION, host.0.into(), id])
}

fn store_batch(context: &mut BlockContext, id: u64, batch: UnsettledBatch) {
    let key = Table::Settlement.build_key(&[BATCH_SECTION, id]);
    if batch.awaited_groups.is_empty() {
        return context.tree.delete(&key);
    }
    context.tree.put_record(&key, &batch, false);
    context.state.moves.settlements.batches.insert(id, batch);
}

/// Asks all other groups that can have sent a call to `names` for a confirmation. Returns the settlement ID and those groups.
pub(super) fn request_settlement(context: &mut BlockContext, names: &HashRanges) -> (u64, BTreeSet<GroupId>) {
    let id = context.state.counters.allocate_sequence();
    let peers = context.registry.iter_groups().map(|(peer, _)| peer);
    let peers = BTreeSet::from_iter(peers.filter(|peer| *peer != context.group && may_host_names(context, *peer)));
    let request = MoveMessage::SettlementRequest(id, names.clone());
    peers.iter().for_each(|peer| _ = send_move_message(context, *peer, &request));
    (id, peers)
}

/// Starts the settlement of `batch`, which a message of `handoff_bytes` has installed.
pub(super) fn start_settlement(context: &mut BlockContext, batch: &IncomingBatch, handoff_bytes: u64) {
    let names = batch.offer.names.clone();
    let (id, mut awaited_groups) = request_settlement(context, &names);
    awaited_groups.insert(context.group);
    let (source, batch_id, grant_bytes) = (batch.source, batch.id, batch.offer.grant_bytes);
    let arriving_bytes = batch.offer.pending_bytes.saturating_sub(handoff_bytes);
    store_batch(context, id, UnsettledBatch { source, batch_id, names, grant_bytes, arriving_bytes, awaited_groups });
}

/// Subtracts `bytes` of inducted calls from the reservations for the queues from `source`. A queue directly follows its handoff.
pub fn count_arrived_bytes(context: &mut BlockContext, source: GroupId, bytes: u64) {
    let batches = context.state.moves.settlements.batches.iter_mut();
    for (id, batch) in batches.filter(|(_, batch)| batch.source == source && batch.arriving_bytes > 0 && bytes > 0) {
        batch.arriving_bytes = batch.arriving_bytes.saturating_sub(bytes);
        context.tree.put_record(&Table::Settlement.build_key(&[BATCH_SECTION, *id]), batch, false);
    }
}

fn refresh_other_routes(context: &mut BlockContext, host: GroupId, names: &HashRanges) {
    for (peer, stale_names) in context.state.moves.routes.split_by_group(names) {
        if peer != host && peer != context.group {
            refresh_routes(context, peer, &stale_names);
        }
    }
}

/// Starts the refreshes of the pending requests that an incoming batch of `names` has prevented until its end.
pub(super) fn refresh_requested_routes(context: &mut BlockContext, names: &HashRanges) {
    for ((host, _), requested_names) in context.state.moves.settlements.requests.clone() {
        refresh_other_routes(context, host, &requested_names.compute_intersection(names));
    }
}

pub(super) fn handle_settlement_request(
    context: &mut BlockContext,
    host: GroupId,
    id: u64,
    names: HashRanges,
) -> Result<(), StateError> {
    if !may_speak_for(context, host, names.get_ranges()) {
        send_move_message(context, host, &MoveMessage::SettlementConfirmation(id));
        return Ok(());
    }
    restart_refreshes(context, &names)?;
    // The redirect of the source may arrive later, and changes no route that leads to an earlier host.
    refresh_other_routes(context, host, &names);
    context.tree.put_record(&build_request_key((host, id)), &names, false);
    context.state.moves.settlements.requests.insert((host, id), names);
    Ok(())
}

pub(super) fn handle_settlement_confirmation(context: &mut BlockContext, peer: GroupId, id: u64) {
    confirm_call_fence(context, peer, id);
    if let Some(mut batch) = context.state.moves.settlements.batches.remove(&id) {
        batch.awaited_groups.remove(&peer);
        if peer == context.group {
            batch.arriving_bytes = 0;
        }
        store_batch(context, id, batch);
    }
}

/// Confirms the requests and reports the arrivals whose holds have ended. Each confirmation follows the released calls.
pub(super) fn confirm_settlements(context: &mut BlockContext) {
    let (moves, own_group) = (&context.state.moves, context.group);
    // No route to the source of an incoming batch is refreshed, although that move may have been cancelled.
    let has_other_source = |host: GroupId, names: &HashRanges| {
        moves.incoming.values().any(|batch| batch.source != host && batch.offer.names.has_overlap(names))
    };
    let requests = moves.settlements.requests.iter();
    let requests =
        requests.filter(|((host, _), names)| !moves.holds_calls_to(names) && !has_other_source(*host, names));
    let request_keys = Vec::from_iter(requests.map(|(key, _)| *key));
    let has_arrived =
        |batch: &UnsettledBatch| batch.awaited_groups.contains(&own_group) && !moves.has_arrival(&batch.names);
    let batches = moves.settlements.batches.iter().filter(|(_, batch)| has_arrived(batch));
    for (id, source, batch_id) in Vec::from_iter(batches.map(|(id, batch)| (*id, batch.source, batch.batch_id))) {
        send_move_message(context, source, &MoveMessage::Destination(batch_id, DestinationMessage::Arrived));
        handle_settlement_confirmation(context, own_group, id);
    }
    for key @ (host, id) in request_keys {
        context.tree.delete(&build_request_key(key));
        context.state.moves.settlements.requests.remove(&key);
        send_move_message(context, host, &MoveMessage::SettlementConfirmation(id));
    }
}

/// Ends the waits for the confirmations of `peer`.
pub(super) fn handle_retired_group(context: &mut BlockContext, peer: GroupId) {
    let Moves { settlements, call_fences, .. } = &context.state.moves;
    for id in Vec::from_iter(settlements.batches.keys().copied().chain(call_fences.list_ids())) {
        handle_settlement_confirmation(context, peer, id);
    }
}

/// Forgets the requests from `peer`, and repeats those to it in the repaired stream.
pub(super) fn repair_settlements(context: &mut BlockContext, peer: GroupId) {
    let Settlements { batches, requests } = &mut context.state.moves.settlements;
    requests
        .extract_if(.., |(host, _), _| *host == peer)
        .for_each(|(key, _)| context.tree.delete(&build_request_key(key)));
    let batches = batches.iter().filter(|(_, batch)| batch.awaited_groups.contains(&peer));
    for request in Vec::from_iter(batches.map(|(id, batch)| MoveMessage::SettlementRequest(*id, batch.names.clone()))) {
        send_move_message(context, peer, &request);
    }
}
