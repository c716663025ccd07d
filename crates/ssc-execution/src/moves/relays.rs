//! The way back for a response whose caller or callee has moved.
//!
//! A *relay* awaits one response from one group, like an open call, and passes it on. So each stream carries only
//! responses that its destination expects from it, and a stream repair ends exactly the calls that it has cut.

use serde::{Deserialize, Serialize};
use ssc_runtime::Handle;
use ssc_types::{CallOutcome, FailureReason, GroupId, RequestId, StateError, StateWrite};

use super::read_records;
use crate::block::call_windows::{add_moved_caller_bytes, end_exemption};
use crate::block::context::BlockContext;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::scheduler::task::{CallOrigin, InvocationKey, Origin, RELAY_SERVICE_ID};
use crate::state::keys::{Key, Table, join_key, read_key_number, read_record};
use crate::state::outcomes::build_failure;

/// The service ID of a relay for an open call that a move has brought. It has the invocation ID and the handle that
/// the call had in the source.
const MOVED_CALLER_ID: u64 = u64::MAX;

#[derive(Debug, Serialize, Deserialize)]
pub enum RelayTarget {
    /// A call or a request that this group has accepted.
    Origin(Origin),
    /// An open call of this group, whose slot expects the response from `source`.
    Slot { source: GroupId, invocation: InvocationKey, handle: Handle },
    /// An open call of a caller that has moved to the group of `origin`. Its `bytes` still count in a window of this group.
    MovedCaller { origin: CallOrigin, bytes: u32 },
}

/// Returns how often the call `origin` has been forwarded.
pub fn count_hops(origin: CallOrigin) -> u32 {
    if origin.is_relay() { origin.handle } else { 0 }
}

/// Returns the address in the destination of a move for the responses to an invocation of the source.
pub fn build_moved_caller_key(invocation_id: u64) -> InvocationKey {
    InvocationKey { service_id: MOVED_CALLER_ID, invocation_id }
}

fn build_relay_key(peer: GroupId, invocation: InvocationKey, handle: Handle) -> Key {
    Table::Relay.build_key(&[peer.0.into(), invocation.service_id, invocation.invocation_id, handle.into()])
}

fn build_foreign_request_key(id: &RequestId) -> Key {
    join_key(&Table::ForeignRequest.build_key(&[]), &id.0)
}

/// Returns a new address to which `peer` can send the one outcome for `target`.
pub(super) fn create_relay(
    context: &mut BlockContext,
    peer: GroupId,
    target: &RelayTarget,
    hop_count: u32,
) -> CallOrigin {
    let invocation =
        InvocationKey { service_id: RELAY_SERVICE_ID, invocation_id: context.state.counters.allocate_sequence() };
    write_relay(context, peer, invocation, hop_count, target);
    let generation = context.state.streams.get_generation(peer);
    CallOrigin { group: context.group, invocation, handle: hop_count, is_one_way: false, generation }
}

pub(super) fn write_relay(
    context: &mut BlockContext,
    peer: GroupId,
    key: InvocationKey,
    handle: Handle,
    target: &RelayTarget,
) {
    context.charge_fuel(STATE_ENTRY_FUEL);
    context.tree.put_record(&build_relay_key(peer, key, handle), target, true);
}

/// Passes on a response that matches no invocation, if a relay awaits it.
#[cold]
pub fn relay_response(
    context: &mut BlockContext,
    peer: GroupId,
    key: InvocationKey,
    handle: Handle,
    outcome: CallOutcome,
) -> Result<(), StateError> {
    complete_relay(context, &build_relay_key(peer, key, handle), outcome)
}

fn complete_relay(context: &mut BlockContext, relay_key: &[u8], outcome: CallOutcome) -> Result<(), StateError> {
    let Some(target) = read_record(context.tree, relay_key)? else { return Ok(()) };
    context.tree.delete(relay_key);
    match target {
        RelayTarget::Origin(Origin::Request(origin)) => {
            let outcome = context.limit_relayed_outcome(outcome);
            context.complete_request(&origin, outcome);
        }
        RelayTarget::Origin(origin) => context.send_outcome(origin, outcome)?,
        RelayTarget::MovedCaller { origin, bytes } => {
            let peer = GroupId(read_key_number(relay_key, 0) as u16);
            add_moved_caller_bytes(context, peer, -i64::from(bytes));
            end_exemption(context, peer, read_key_number(relay_key, 2), bytes);
            context.send_outcome(Origin::Call(origin), outcome)?;
        }
        RelayTarget::Slot { source, invocation, handle } => {
            context.deliver_response(source, invocation, handle, outcome)?;
        }
    }
    Ok(())
}

/// Ends the open calls that a retransmitted handoff has brought from `source`. It has addressed their responses to the
/// discarded stream. No other handoff precedes that one in the repaired stream.
pub(super) fn end_moved_calls(context: &mut BlockContext, source: GroupId) -> Result<(), StateError> {
    end_relays(context, &[source.0.into(), MOVED_CALLER_ID])
}

/// Ends the relays whose keys start with `numbers`, of which the first is the peer.
pub(super) fn end_relays(context: &mut BlockContext, numbers: &[u64]) -> Result<(), StateError> {
    let peer = numbers[0];
    for (key, _) in read_records::<RelayTarget>(context.tree, Table::Relay, numbers)? {
        let message = format!("the stream to group {peer} was repaired after a move; it may or may not have run");
        complete_relay(context, &key, build_failure(FailureReason::OutcomeUnknown, true, message))?;
    }
    Ok(())
}

pub(super) fn insert_foreign_request(context: &mut BlockContext, id: RequestId, relay: CallOrigin) {
    context.tree.put_record(&build_foreign_request_key(&id), &(id, relay), false);
    context.state.moves.foreign_requests.insert(id, relay);
}

/// Returns where the outcome of the request `id` goes, if another group has accepted it.
#[inline]
pub fn take_foreign_request(context: &mut BlockContext, id: &RequestId) -> Option<CallOrigin> {
    let relay = context.state.moves.foreign_requests.remove(id)?;
    context.tree.delete(&build_foreign_request_key(id));
    Some(relay)
}
