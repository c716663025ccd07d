//! The disk space of the calls that holds keep.

use ssc_types::{HashRange, ServiceName, StateError};

use super::holds::find_unfinished_hold;
use crate::context::BlockContext;
use crate::keys::{Table, scan_records};
use crate::task::compute_task_bytes;

/// One block reads at most this much of the held calls to measure them.
const MAX_MEASURED_BYTES: u64 = 8 << 20;

/// Returns `false` if no hold applies to a call to `callee` from another group.
pub fn may_hold_calls(context: &BlockContext, callee: &ServiceName) -> bool {
    context.state.moves.has_holds()
        && find_unfinished_hold(context, &HashRange::from_hash(callee.compute_hash()).into()).is_some()
}

/// Returns the size of the held calls. Beyond [`MAX_MEASURED_BYTES`], it returns the size that the credits allow.
pub fn measure_held_calls(context: &BlockContext) -> Result<u64, StateError> {
    let mut bytes = 0;
    if context.state.moves.has_holds() {
        scan_records(context.tree, &Table::HeldCall.build_key(&[]), &Table::HeldCall.get_end_key(), |_, value| {
            bytes += u64::from(compute_task_bytes(value.len()));
            Ok(bytes <= MAX_MEASURED_BYTES)
        })?;
    }
    Ok(if bytes > MAX_MEASURED_BYTES { bytes.max(context.limits.group_credit_bytes) } else { bytes })
}
