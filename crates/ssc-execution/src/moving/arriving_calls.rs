//! The calls that were queued at a handoff and still travel behind it. They count as queued in the destination.

use ssc_types::{HashRanges, ServiceName, StateError, StateWrite};

use super::build_prefix_end;
use crate::context::BlockContext;
use crate::keys::{Key, Table, join_key, read_record, scan_records};

fn build_count_key(name: &ServiceName) -> Key {
    join_key(&Table::ArrivingCalls.build_key(&[name.compute_hash()]), name.as_str().as_bytes())
}

/// Returns the number of queued calls of `name`, which this group hosts, that have yet to reach its queue.
pub fn count_arriving_calls(context: &BlockContext, name: &ServiceName) -> Result<u64, StateError> {
    if !context.state.moves.has_holds() {
        return Ok(0);
    }
    Ok(read_record(context.tree, &build_count_key(name))?.unwrap_or(0))
}

/// Returns the number of all queued calls of `name`, which this group hosts. The declined calls of one source count as one.
pub fn count_queued_calls(context: &BlockContext, name: &ServiceName) -> Result<u64, StateError> {
    let call_count =
        context.state.scheduler.get_call_count(name) + context.state.call_deferrals.count_declined_sources(name);
    Ok(call_count.saturating_add(count_arriving_calls(context, name)?))
}

pub(super) fn set_arriving_count(context: &mut BlockContext, name: &ServiceName, call_count: u64) {
    match call_count {
        0 => context.tree.delete(&build_count_key(name)),
        _ => context.tree.put_record(&build_count_key(name), &call_count, false),
    }
}

/// Counts a call that enters the queue of `name`. The hold of the arrival lets no other call precede the arriving ones.
pub(super) fn record_arrival(context: &mut BlockContext, name: &ServiceName) -> Result<(), StateError> {
    if let Some(call_count) = count_arriving_calls(context, name)?.checked_sub(1) {
        set_arriving_count(context, name, call_count);
    }
    Ok(())
}

/// Forgets the calls to `names` that a stream repair has ended.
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
