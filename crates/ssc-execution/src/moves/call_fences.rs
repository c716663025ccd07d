//! Rejects the calls that were in transit while an upgrade gave their arguments another meaning, such as another parameter order.
//!
//! An argument does not say for which module it was encoded. So such an upgrade starts a *call fence*: a
//! [settlement](super::settlement) of that one name. The confirmation of a peer follows all calls to it that the peer had accepted
//! until then, whether they were in its stream, on an earlier path or in a hold.
//!
//! **Invariant:** a call to a reinterpreted method is inducted only behind those confirmations. The name does not move before the last one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{
    CallOutcome, GroupId, HashRange, HashRanges, MethodName, RejectionReason, ServiceName, StateError, StateWrite,
};

use super::holds::reject_held_calls;
use super::messages::{MoveMessage, send_move_message};
use super::read_records;
use super::settlement::request_settlement;
use crate::block::context::BlockContext;
use crate::scheduler::task::CallOrigin;
use crate::state::keys::{Table, read_key_number};
use crate::state::outcomes::build_rejection;

/// The first protocol version whose one confirmation suffices.
const FIRST_EXACT_VERSION: u32 = 5;

/// It stays if the service is deleted.
#[derive(Debug, Serialize, Deserialize)]
pub struct CallFence {
    name: ServiceName,
    methods: BTreeSet<String>,
    /// Those that have not confirmed.
    awaited_groups: BTreeSet<GroupId>,
    /// Those that must confirm twice. Protocol version 4 can end a refresh with the answer of an earlier host, and then confirm.
    repeated_groups: BTreeSet<GroupId>,
}

impl CallFence {
    fn build_request(&self, id: u64) -> MoveMessage {
        MoveMessage::SettlementRequest(id, build_name_range(&self.name).into())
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

    /// Returns a group for which a fence of one of `names` waits.
    pub fn find_awaited_group(&self, names: &HashRanges) -> Option<GroupId> {
        let (_, fence) = names.get_ranges().iter().find_map(|range| self.iter_fences(*range).next())?;
        fence.awaited_groups.first().copied()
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
    if fence.methods.is_empty() || fence.awaited_groups.is_empty() {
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
    reject_held_calls(context, name, |method| {
        methods.contains(method.as_str()).then(|| reject_earlier_argument(name, method))
    })?;
    for id in Vec::from_iter(context.state.moves.call_fences.iter_fences_of(name).map(|(id, _)| id)) {
        change_fence(context, id, |fence| fence.methods = &fence.methods - &methods);
    }
    let (id, awaited_groups) = request_settlement(context, &build_name_range(name).into());
    let is_outdated = |peer: &GroupId| context.registry.get_group_version(*peer) < FIRST_EXACT_VERSION;
    let repeated_groups = awaited_groups.iter().copied().filter(is_outdated).collect();
    store_fence(context, id, CallFence { name: name.clone(), methods, awaited_groups, repeated_groups });
    Ok(())
}

pub(super) fn confirm_call_fence(context: &mut BlockContext, peer: GroupId, id: u64) {
    let (is_retired, mut request) = (context.registry.is_retired(peer), None);
    change_fence(context, id, |fence| match fence.repeated_groups.remove(&peer) && !is_retired {
        true => request = Some(fence.build_request(id)),
        false => _ = fence.awaited_groups.remove(&peer),
    });
    request.iter().for_each(|request| _ = send_move_message(context, peer, request));
}

/// Repeats the unconfirmed requests to `peer` in the repaired stream.
pub(super) fn repair_call_fences(context: &mut BlockContext, peer: GroupId) {
    let fences =
        context.state.moves.call_fences.fences.iter().filter(|(_, fence)| fence.awaited_groups.contains(&peer));
    let requests = fences.map(|(id, fence)| fence.build_request(*id));
    for request in Vec::from_iter(requests) {
        send_move_message(context, peer, &request);
    }
}

/// Returns whether the call `origin` to `method` of `name`, which is inducted now, precedes a fence. A forwarded call does not name
/// its first group. A group that has confirmed has the direct route.
#[inline]
pub fn is_call_fenced(context: &BlockContext, origin: &CallOrigin, name: &ServiceName, method: &MethodName) -> bool {
    let call_fences = &context.state.moves.call_fences;
    !call_fences.fences.is_empty()
        && call_fences.iter_fences_of(name).any(|(_, fence)| {
            fence.methods.contains(method.as_str())
                && (origin.is_relay() || fence.awaited_groups.contains(&origin.group))
        })
}
