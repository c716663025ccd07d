//! Rejects the calls that were in transit while an upgrade gave their arguments another meaning, such as another parameter order.
//!
//! An argument does not say for which module it was encoded. So such an upgrade starts a *call fence*: a
//! [settlement](super::settlement) of that one name. The confirmation of a peer follows all calls to it that the peer had accepted
//! until then, whether they were in its stream, on an earlier path or in a hold.
//!
//! **Invariant:** a call to a reinterpreted method is inducted only behind those confirmations. A fence that waits only for
//! unavailable groups moves with its name, and also stays in the source. Any other one delays the move.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{
    CallOutcome, GroupId, HashRange, HashRanges, MethodName, RejectionReason, ServiceName, StateError, StateWrite,
};

use super::holds::reject_held_calls;
use super::messages::{MoveMessage, send_move_message};
use super::read_records;
use super::relays::count_hops;
use super::settlement::request_settlement;
use crate::block::context::BlockContext;
use crate::scheduler::task::CallOrigin;
use crate::state::keys::{Table, read_key_number};
use crate::state::outcomes::build_rejection;

/// The first protocol version whose one confirmation suffices.
const FIRST_EXACT_VERSION: u32 = 5;

/// It stays if the service is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallFence {
    name: ServiceName,
    methods: BTreeSet<String>,
    /// Those that have not confirmed.
    awaited_groups: BTreeSet<GroupId>,
    /// Those that must confirm twice. Protocol version 4 can end a refresh with the answer of an earlier host, and then confirm.
    repeated_groups: BTreeSet<GroupId>,
    /// Those that had protocol version 4, which can confirm with a call on the path through an earlier host. Each must confirm again
    /// after its upgrade, and has whether that is requested.
    outdated_groups: BTreeMap<GroupId, bool>,
    /// The source of the move that has brought the fence. It applies its own to the calls that it forwards.
    previous_host: Option<GroupId>,
}

impl CallFence {
    fn build_request(&self, id: u64) -> MoveMessage {
        MoveMessage::SettlementRequest(id, build_name_range(&self.name).into())
    }

    fn has_ended(&self) -> bool {
        self.methods.is_empty() || (self.awaited_groups.is_empty() && self.outdated_groups.is_empty())
    }

    /// Returns whether it awaits the answer to a request to `peer`.
    fn has_open_request(&self, peer: GroupId) -> bool {
        self.awaited_groups.contains(&peer) || self.outdated_groups.get(&peer) == Some(&true)
    }

    /// Returns whether `peer` must be asked again at once.
    fn apply_confirmation(&mut self, peer: GroupId, is_retired: bool) -> bool {
        if self.repeated_groups.remove(&peer) && !is_retired {
            return true;
        }
        self.awaited_groups.remove(&peer);
        self.outdated_groups.retain(|group, is_requested| *group != peer || !(*is_requested || is_retired));
        false
    }

    /// A forwarded call does not name its first group. A group that has confirmed has the direct route.
    fn rejects_call(&self, origin: &CallOrigin, method: &MethodName) -> bool {
        let is_forwarded = count_hops(*origin) > 0 && self.previous_host != Some(origin.group);
        self.methods.contains(method.as_str()) && (is_forwarded || self.awaited_groups.contains(&origin.group))
    }
}

/// The unconfirmed fences. Every change is written to the state tree at once.
#[derive(Debug, Default)]
pub(super) struct CallFences {
    /// By settlement ID.
    fences: BTreeMap<u64, CallFence>,
    /// The hash of the name and the ID of each fence.
    name_index: BTreeSet<(u64, u64)>,
}

impl CallFences {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        let (mut loaded, records) = (Self::default(), read_records(tree, Table::CallFence, &[])?);
        records.into_iter().for_each(|(key, fence)| loaded.insert_fence(read_key_number(&key, 0), fence));
        Ok(loaded)
    }

    fn insert_fence(&mut self, id: u64, fence: CallFence) {
        self.name_index.insert((fence.name.compute_hash(), id));
        self.fences.insert(id, fence);
    }

    fn iter_fences(&self, names: HashRange) -> impl Iterator<Item = (u64, &CallFence)> {
        self.name_index.range((names.first, 0)..=(names.last, u64::MAX)).map(|(_, id)| (*id, &self.fences[id]))
    }

    fn iter_fences_of(&self, name: &ServiceName) -> impl Iterator<Item = (u64, &CallFence)> {
        self.iter_fences(build_name_range(name)).filter(move |(_, fence)| fence.name == *name)
    }

    /// Returns the fences of `names`, with their IDs.
    pub fn list_fences(&self, names: &HashRanges) -> Vec<(u64, &CallFence)> {
        names.get_ranges().iter().flat_map(|range| self.iter_fences(*range)).collect()
    }

    /// Returns a group for whose confirmation of a fence a move of `names` waits.
    pub fn find_awaited_group(&self, names: &HashRanges, unavailable_groups: &BTreeSet<GroupId>) -> Option<GroupId> {
        self.list_fences(names).into_iter().find_map(|(_, fence)| {
            fence.outdated_groups.keys().chain(fence.awaited_groups.difference(unavailable_groups)).next().copied()
        })
    }

    pub fn list_ids(&self) -> Vec<u64> {
        self.fences.keys().copied().collect()
    }
}

fn build_name_range(name: &ServiceName) -> HashRange {
    HashRange::from_hash(name.compute_hash())
}

/// Stores `fence`, unless it rejects nothing.
fn store_fence(context: &mut BlockContext, id: u64, fence: CallFence) {
    let (key, call_fences) = (Table::CallFence.build_key(&[id]), &mut context.state.moves.call_fences);
    if fence.has_ended() {
        call_fences.name_index.remove(&(fence.name.compute_hash(), id));
        return context.tree.delete(&key);
    }
    context.tree.put_record(&key, &fence, false);
    call_fences.insert_fence(id, fence);
}

fn change_fence(context: &mut BlockContext, id: u64, apply_change: impl FnOnce(&mut CallFence)) {
    if let Some(mut fence) = context.state.moves.call_fences.fences.remove(&id) {
        apply_change(&mut fence);
        store_fence(context, id, fence);
    }
}

pub fn reject_earlier_argument(name: &ServiceName, method: &MethodName) -> CallOutcome {
    let message = format!(
        "an upgrade of {name} has changed the order, a default or the structure of the parameters of `{method}` after this was sent; send it \
         again for the new parameters"
    );
    build_rejection(RejectionReason::Conflict, message)
}

/// Starts a fence for `methods` of `name`. It replaces their earlier ones, so an outage does not accumulate those.
pub fn start_call_fence(
    context: &mut BlockContext,
    name: &ServiceName,
    methods: BTreeSet<String>,
) -> Result<(), StateError> {
    if methods.is_empty() {
        return Ok(());
    }
    replace_earlier_fences(context, name, &methods)?;
    let (id, awaited_groups) = request_settlement(context, &build_name_range(name).into());
    let is_outdated = |peer: &GroupId| context.registry.get_group_version(*peer) < FIRST_EXACT_VERSION;
    let repeated_groups = BTreeSet::from_iter(awaited_groups.iter().copied().filter(is_outdated));
    let (name, outdated_groups) = (name.clone(), repeated_groups.iter().map(|peer| (*peer, false)).collect());
    store_fence(
        context,
        id,
        CallFence { name, methods, awaited_groups, repeated_groups, outdated_groups, previous_host: None },
    );
    Ok(())
}

/// Removes `methods` from the fences of `name`, and rejects the held calls to them, which no induction follows.
fn replace_earlier_fences(
    context: &mut BlockContext,
    name: &ServiceName,
    methods: &BTreeSet<String>,
) -> Result<(), StateError> {
    for id in Vec::from_iter(context.state.moves.call_fences.iter_fences_of(name).map(|(id, _)| id)) {
        change_fence(context, id, |fence| fence.methods = &fence.methods - methods);
    }
    reject_held_calls(context, name, |method| {
        methods.contains(method.as_str()).then(|| reject_earlier_argument(name, method))
    })
}

/// Stores those `fences` of a handoff from `source` that belong to its `names`. [`request_moved_fences`] must follow the handoff.
pub(super) fn install_call_fences(
    context: &mut BlockContext,
    (source, names): (GroupId, &HashRanges),
    fences: Vec<CallFence>,
) -> Result<(), StateError> {
    for mut fence in fences.into_iter().filter(|fence| names.contains_hash(fence.name.compute_hash())) {
        replace_earlier_fences(context, &fence.name, &fence.methods)?;
        let is_peer = |peer: GroupId| peer != context.group && context.registry.get_group(peer).is_some();
        fence.awaited_groups.retain(|peer| is_peer(*peer) && !context.registry.is_retired(*peer));
        // A correct source hands off no fence with a group of version 4.
        let (repeated_groups, outdated_groups, previous_host) = (BTreeSet::new(), BTreeMap::new(), Some(source));
        let id = context.state.counters.allocate_sequence();
        store_fence(context, id, CallFence { repeated_groups, outdated_groups, previous_host, ..fence });
    }
    Ok(())
}

/// Asks for the confirmations of the fences of `names` that have come from `source`.
pub(super) fn request_moved_fences(context: &mut BlockContext, (source, names): (GroupId, &HashRanges)) {
    let mut requests = Vec::new();
    for (id, fence) in context.state.moves.call_fences.list_fences(names) {
        let peers = fence.awaited_groups.iter().filter(|_| fence.previous_host == Some(source));
        requests.extend(peers.map(|peer| (*peer, fence.build_request(id))));
    }
    requests.into_iter().for_each(|(peer, request)| _ = send_move_message(context, peer, &request));
}

/// Asks each group that has confirmed a fence with protocol version 4 again, once it is upgraded.
pub(super) fn request_upgraded_confirmations(context: &mut BlockContext) {
    let mut requests = Vec::new();
    for (&id, fence) in &context.state.moves.call_fences.fences {
        let peers = fence.outdated_groups.keys().filter(|peer| {
            !fence.has_open_request(**peer) && context.registry.get_group_version(**peer) >= FIRST_EXACT_VERSION
        });
        requests.extend(peers.map(|peer| (*peer, id, fence.build_request(id))));
    }
    for (peer, id, request) in requests {
        change_fence(context, id, |fence| _ = fence.outdated_groups.insert(peer, true));
        send_move_message(context, peer, &request);
    }
}

pub(super) fn confirm_call_fence(context: &mut BlockContext, peer: GroupId, id: u64) {
    let (is_retired, mut request) = (context.registry.is_retired(peer), None);
    change_fence(context, id, |fence| {
        request = fence.apply_confirmation(peer, is_retired).then(|| fence.build_request(id))
    });
    request.iter().for_each(|request| _ = send_move_message(context, peer, request));
}

/// Repeats the unconfirmed requests to `peer` in the repaired stream.
pub(super) fn repair_call_fences(context: &mut BlockContext, peer: GroupId) {
    let fences = context.state.moves.call_fences.fences.iter().filter(|(_, fence)| fence.has_open_request(peer));
    let requests = fences.map(|(id, fence)| fence.build_request(*id));
    for request in Vec::from_iter(requests) {
        send_move_message(context, peer, &request);
    }
}

/// Returns whether the call `origin` to `method` of `name`, which is inducted now, precedes a fence.
#[inline]
pub fn is_call_fenced(context: &BlockContext, origin: &CallOrigin, name: &ServiceName, method: &MethodName) -> bool {
    let call_fences = &context.state.moves.call_fences;
    !call_fences.fences.is_empty()
        && call_fences.iter_fences_of(name).any(|(_, fence)| fence.rejects_call(origin, method))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::task::{InvocationKey, RELAY_SERVICE_ID};

    /// Protocol version 4 confirms although it has missed a cancelled move, whose source then forwards one of its calls.
    #[test]
    fn forwarded_call_is_rejected_until_a_group_of_version_4_has_confirmed_after_its_upgrade() {
        let (peer, earlier_host, method) = (GroupId(2), GroupId(1), "pay".parse().unwrap());
        let mut fence = CallFence {
            name: "dev/bank".parse().unwrap(),
            methods: ["pay".into()].into(),
            awaited_groups: [peer].into(),
            repeated_groups: [peer].into(),
            outdated_groups: [(peer, false)].into(),
            previous_host: None,
        };
        let [direct, forwarded] = [(peer, 1), (earlier_host, RELAY_SERVICE_ID)].map(|(group, service_id)| {
            let invocation = InvocationKey { service_id, invocation_id: 1 };
            CallOrigin { group, invocation, handle: 1, is_one_way: false, generation: 0 }
        });
        assert!(fence.apply_confirmation(peer, false) && fence.rejects_call(&direct, &method));
        assert!(!fence.apply_confirmation(peer, false) && !fence.rejects_call(&direct, &method));
        assert!(!fence.has_ended() && fence.rejects_call(&forwarded, &method));
        let mut retired_fence = fence.clone();
        retired_fence.apply_confirmation(peer, true);
        fence.outdated_groups.insert(peer, true);
        fence.apply_confirmation(peer, false);
        assert!(fence.has_ended() && retired_fence.has_ended());
    }
}
