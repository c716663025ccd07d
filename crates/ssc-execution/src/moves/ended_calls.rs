//! The calls that have ended with an unknown outcome, and may still be queued, held or forwarded.
//!
//! Their caller has no slot for them, so its group records their callees. The next move of the caller sends its fence to those too.
//! Its hold then replaces the records, so a further move covers the callees that have not answered that fence.
//!
//! The open calls of a deleted or replaced service keep their slots in its group, so the handoff of its name adds their callees too.

use ssc_types::{Bytes, HashRanges, ServiceName, StateError, StateWrite};

use super::build_prefix_end;
use super::holds::list_held_callees;
use crate::block::context::BlockContext;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::state::keys::{Table, read_key_number, scan_records};

/// The hashes of a caller and of its callee.
pub type EndedCall = [u64; 2];

#[cold]
pub fn record_ended_call(context: &mut BlockContext, caller: &ServiceName, callee_hash: u64) {
    write_ended_call(context, [caller.compute_hash(), callee_hash]);
}

fn write_ended_call(context: &mut BlockContext, call: EndedCall) {
    context.charge_fuel(STATE_ENTRY_FUEL);
    context.tree.put(&Table::EndedCall.build_key(&call), Bytes::new());
}

/// Records those `calls` of a handoff that belong to its `callers`.
pub(super) fn install_ended_calls(context: &mut BlockContext, callers: &HashRanges, calls: Vec<EndedCall>) {
    let calls = calls.into_iter().filter(|[caller_hash, _]| callers.contains_hash(*caller_hash));
    calls.for_each(|call| write_ended_call(context, call));
}

/// Deletes the records of `callers`, whose live services are detached, and returns what their handoff carries.
pub(super) fn hand_off_ended_calls(
    context: &mut BlockContext,
    callers: &HashRanges,
) -> Result<Vec<EndedCall>, StateError> {
    let mut calls = take_ended_calls(context, callers)?;
    for (service_id, callee_hashes) in context.state.credits.list_callees_by_caller() {
        context.charge_fuel(STATE_ENTRY_FUEL);
        let name = context.state.invocations.find_service_name(context.tree, service_id)?;
        if let Some(caller_hash) = name.map(|name| name.compute_hash()).filter(|hash| callers.contains_hash(*hash)) {
            calls.extend(callee_hashes.into_iter().map(|callee_hash| [caller_hash, callee_hash]));
        }
    }
    // The destination starts one hold for all `callers`, so any of their hashes represents them.
    if let Some(caller_range) = callers.get_ranges().first() {
        // A hold of callers has single callees, so only adjacent hashes form a range.
        for range in list_held_callees(context, callers).get_ranges() {
            calls.extend((range.first..=range.last).map(|callee_hash| [caller_range.first, callee_hash]));
        }
    }
    Ok(calls)
}

/// Deletes and returns the records of `callers`.
pub(super) fn take_ended_calls(context: &mut BlockContext, callers: &HashRanges) -> Result<Vec<EndedCall>, StateError> {
    let mut calls = Vec::new();
    for range in callers.get_ranges() {
        let [start, last] = [range.first, range.last].map(|hash| Table::EndedCall.build_key(&[hash]));
        scan_records(context.tree, &start, &build_prefix_end(&last), |key, _| {
            calls.push([0, 1].map(|index| read_key_number(key, index)));
            Ok(true)
        })?;
    }
    calls.iter().for_each(|call| context.tree.delete(&Table::EndedCall.build_key(call)));
    Ok(calls)
}
