//! Rejects the calls that were in transit while an upgrade gave their arguments another meaning, such as another parameter order.
//!
//! An argument does not say for which module it was encoded. So such an upgrade starts a *fence*: the group repeats its
//! [grant](super::call_windows) to each peer, whose confirmation follows all calls that the peer had sent until then.
//!
//! After a move, earlier calls can also arrive through a previous host or from a hold, until the batch is
//! [settled](crate::moves::settlement). The entry of the own group keeps the fences that long, and the names do not move on meanwhile.
//!
//! **Invariant:** a call to a reinterpreted method is inducted only behind those confirmations.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_types::{CallOutcome, GroupId, MethodName, RejectionReason, ServiceName, StateError, StateRead, StateWrite};

use crate::block::context::BlockContext;
use crate::moves::reject_held_calls;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::scheduler::task::CallOrigin;
use crate::state::keys::{Key, Table, read_record, scan_records};
use crate::state::outcomes::build_rejection;

/// The sequences of the first and the last fence that a peer has yet to confirm.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct UnconfirmedFences {
    first_sequence: u64,
    last_sequence: u64,
}

/// The peers with unconfirmed fences. Every change is written to the state tree at once.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CallFences(BTreeMap<GroupId, UnconfirmedFences>);

/// The sequence of the last fence of each method of one name. It stays in its group if the service moves or is deleted.
pub type FencedMethods = BTreeMap<String, u64>;

impl CallFences {
    pub fn load(state: &impl StateRead) -> Result<Self, StateError> {
        Ok(read_record(state, &Table::CallFence.build_key(&[]))?.unwrap_or_default())
    }

    /// Returns the sequence that the ID of a grant to `peer` must exceed to confirm all fences, or 0 if it has confirmed them.
    #[inline]
    pub fn get_last_sequence(&self, peer: GroupId) -> u64 {
        self.0.get(&peer).map_or(0, |fences| fences.last_sequence)
    }
}

pub fn reject_earlier_argument(name: &ServiceName, method: &MethodName) -> CallOutcome {
    let message = format!(
        "an upgrade of {name} has changed the order, a default or the structure of the parameters of `{method}` after this was sent; send it \
         again for the new parameters"
    );
    build_rejection(RejectionReason::Conflict, message)
}

/// Starts a fence for `methods` of `name`. The end of the block sends the grants.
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
    let sequence = context.state.counters.allocate_sequence();
    let is_unsettled = context.state.moves.may_have_diverted_call(name, None, sequence);
    for (peer, _) in context.registry.iter_active_groups().filter(|(peer, _)| *peer != context.group || is_unsettled) {
        let fences = UnconfirmedFences { first_sequence: sequence, last_sequence: sequence };
        context.state.call_fences.0.entry(peer).or_insert(fences).last_sequence = sequence;
    }
    if !context.state.call_fences.0.is_empty() {
        let key = Table::CallFence.build_name_key(name);
        let mut fenced_methods: FencedMethods = read_record(context.tree, &key)?.unwrap_or_default();
        fenced_methods.extend(methods.into_iter().map(|method| (method, sequence)));
        context.tree.put_record(&key, &fenced_methods, false);
        context.tree.put_record(&Table::CallFence.build_key(&[]), &context.state.call_fences, false);
    }
    Ok(())
}

/// Ends the fences for `peer` that precede the grant `grant_id`. After the last peer, no record remains.
pub fn confirm_call_fences(context: &mut BlockContext, peer: GroupId, grant_id: u64) -> Result<(), StateError> {
    let CallFences(peers) = &mut context.state.call_fences;
    let Some(fences) = peers.get_mut(&peer) else { return Ok(()) };
    fences.first_sequence = fences.first_sequence.max(grant_id);
    if fences.first_sequence > fences.last_sequence {
        peers.remove(&peer);
    }
    let (start, mut keys) = (Table::CallFence.build_key(&[]), Vec::new());
    if !peers.is_empty() {
        context.tree.put_record(&start, &context.state.call_fences, false);
        return Ok(());
    }
    scan_records(context.tree, &start, &Table::CallFence.get_end_key(), |key, _| {
        keys.push(Key::from_slice(key));
        Ok(true)
    })?;
    context.charge_fuel(keys.len() as u64 * STATE_ENTRY_FUEL);
    keys.iter().for_each(|key| context.tree.delete(key));
    Ok(())
}

/// Returns whether the call `origin` to `method` of `name`, which is inducted now, precedes a fence.
#[inline]
pub fn is_call_fenced(
    context: &BlockContext,
    origin: &CallOrigin,
    name: &ServiceName,
    method: &MethodName,
) -> Result<bool, StateError> {
    let CallFences(peers) = &context.state.call_fences;
    if peers.is_empty() || ![origin.group, context.group].iter().any(|group| peers.contains_key(group)) {
        return Ok(false);
    }
    let methods: Option<FencedMethods> = read_record(context.tree, &Table::CallFence.build_name_key(name))?;
    let Some(sequence) = methods.and_then(|methods| methods.get(method.as_str()).copied()) else { return Ok(false) };
    let sender = (!origin.is_relay()).then_some(origin.group);
    Ok(peers.get(&origin.group).is_some_and(|fences| sequence >= fences.first_sequence)
        || context.state.moves.may_have_diverted_call(name, sender, sequence))
}
