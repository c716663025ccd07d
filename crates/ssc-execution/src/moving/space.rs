//! The disk space of the calls that holds keep.

use ssc_types::{GroupId, ServiceName, StateError};

use crate::context::BlockContext;
use crate::keys::{Table, scan_records};
use crate::task::compute_task_bytes;

/// Returns whether a hold applies to the calls from `source`, another group, to `callee`.
pub fn may_hold_calls(context: &BlockContext, source: GroupId, callee: &ServiceName) -> bool {
    context.state.moves.holds.values().any(|hold| hold.holds_inducted_call(source, callee.compute_hash()))
}

/// Returns the size of the held calls, but reads no further one after `max_bytes`.
pub fn measure_held_calls(context: &BlockContext, max_bytes: u64) -> Result<u64, StateError> {
    let mut bytes = 0;
    scan_records(context.tree, &Table::HeldCall.build_key(&[]), &Table::HeldCall.get_end_key(), |_, value| {
        bytes += u64::from(compute_task_bytes(value.len()));
        Ok(bytes < max_bytes)
    })?;
    Ok(bytes)
}
