//! The calls that were queued at a handoff and still travel behind it. They count as queued in the destination.
//!
//! **Invariant:** a deletion rejects the same calls, however many of them have arrived.

use serde::{Deserialize, Serialize};
use ssc_types::{GroupId, HashRanges, ServiceName, StateError, StateWrite};

use super::{build_prefix_end, may_hold_calls};
use crate::context::BlockContext;
use crate::keys::{Key, Table, join_key, read_record, scan_records};
use crate::task::QueuedCall;

#[derive(Default, Serialize, Deserialize)]
struct ArrivingCalls {
    call_count: u64,
    /// Whether the next of them was sent to a service that has since been deleted.
    is_discarded: bool,
}

fn build_count_key(name: &ServiceName) -> Key {
    join_key(&Table::ArrivingCalls.build_key(&[name.compute_hash()]), name.as_str().as_bytes())
}

fn read_arriving_calls(context: &BlockContext, name: &ServiceName) -> Result<ArrivingCalls, StateError> {
    if !context.state.moves.has_holds() {
        return Ok(ArrivingCalls::default());
    }
    Ok(read_record(context.tree, &build_count_key(name))?.unwrap_or_default())
}

fn store_arriving_calls(context: &mut BlockContext, name: &ServiceName, calls: ArrivingCalls) {
    match calls.call_count {
        0 => context.tree.delete(&build_count_key(name)),
        _ => context.tree.put_record(&build_count_key(name), &calls, false),
    }
}

/// Returns the number of queued calls of `name`, which this group hosts, that have yet to reach its queue.
pub fn count_arriving_calls(context: &BlockContext, name: &ServiceName) -> Result<u64, StateError> {
    read_arriving_calls(context, name).map(|calls| if calls.is_discarded { 0 } else { calls.call_count })
}

/// Returns the number of all queued calls of `name`, which this group hosts. The declined calls of one source count as one.
pub fn count_queued_calls(context: &BlockContext, name: &ServiceName) -> Result<u64, StateError> {
    let call_count =
        context.state.scheduler.get_call_count(name) + context.state.call_deferrals.count_declined_sources(name);
    Ok(call_count.saturating_add(count_arriving_calls(context, name)?))
}

pub(super) fn set_arriving_count(context: &mut BlockContext, name: &ServiceName, call_count: u64) {
    store_arriving_calls(context, name, ArrivingCalls { call_count, is_discarded: false });
}

/// Makes the arriving calls of the deleted service `name` end in a rejection. The queued calls of `name` must have been
/// rejected, so that a remaining one is a creation, for which the arriving calls are meant.
pub fn discard_arriving_calls(context: &mut BlockContext, name: &ServiceName) -> Result<(), StateError> {
    let call_count = count_arriving_calls(context, name)?;
    if call_count > 0 && context.state.scheduler.iter_call_lanes(name).next().is_none() {
        store_arriving_calls(context, name, ArrivingCalls { call_count, is_discarded: true });
    }
    Ok(())
}

/// Counts `call` to `name`, which no hold applies to. The hold of the arrival lets no other call precede the arriving ones.
/// Returns whether `call` was sent to a service that has since been deleted. A creation and the calls behind it were not.
pub(super) fn record_arrival(
    context: &mut BlockContext,
    name: &ServiceName,
    call: &QueuedCall,
) -> Result<bool, StateError> {
    let calls = read_arriving_calls(context, name)?;
    let Some(call_count) = calls.call_count.checked_sub(1) else { return Ok(false) };
    let is_discarded = calls.is_discarded && !call.is_creation();
    store_arriving_calls(context, name, ArrivingCalls { call_count, is_discarded });
    Ok(is_discarded)
}

/// Counts `call` from `source`, which is rejected at its induction, if it is one of the arriving calls of `name`.
pub fn record_rejected_arrival(
    context: &mut BlockContext,
    source: GroupId,
    name: &ServiceName,
    call: &QueuedCall,
) -> Result<(), StateError> {
    if may_send_arriving_calls(context, source, name) {
        record_arrival(context, name, call)?;
    }
    Ok(())
}

/// Forgets the arriving calls of `name` that have expired in `source`, which has sent all others.
pub fn finish_arrivals(context: &mut BlockContext, source: GroupId, name: &ServiceName) {
    if may_send_arriving_calls(context, source, name) {
        set_arriving_count(context, name, 0);
    }
}

fn may_send_arriving_calls(context: &BlockContext, source: GroupId, name: &ServiceName) -> bool {
    context.state.moves.routes.route_service(name) == context.group && !may_hold_calls(context, source, name)
}

/// Forgets the calls to `names` that a stream repair or a start deadline has ended.
pub(super) fn clear_arriving_calls(context: &mut BlockContext, names: &HashRanges) -> Result<(), StateError> {
    let mut keys = Vec::new();
    for range in names.get_ranges() {
        let [start, last] = [range.first, range.last].map(|hash| Table::ArrivingCalls.build_key(&[hash]));
        scan_records(context.tree, &start, &build_prefix_end(&last), |key, _| {
            keys.push(Key::from_slice(key));
            Ok(true)
        })?;
    }
    keys.iter().for_each(|key| context.tree.delete(key));
    Ok(())
}
