//! The disk space of handoffs, and of the calls that holds keep.

use ssc_types::{GroupId, ServiceName, StateError, StateWrite};

use super::Moves;
use super::messages::SourceMessage;
use super::source::{OutgoingMove, send_to_destination};
use crate::context::BlockContext;
use crate::keys::{Key, Table, read_record, scan_records};
use crate::task::compute_task_bytes;

/// The destination inducts a handoff of this size on any disks.
pub(super) const MAX_UNRESERVED_HANDOFF_BYTES: u64 = 256 << 10;

impl Moves {
    /// Returns the disk space that this group has promised to the handoffs of its incoming batches.
    pub fn compute_reserved_bytes(&self) -> u64 {
        self.incoming.values().map(|batch| batch.offer.pending_bytes).fold(0, u64::saturating_add).min(1 << 50)
    }
}

/// Returns the key of the last reservation of a move: the ID of its batch, and its size.
pub(super) fn build_reservation_key(move_id: u64) -> Key {
    Table::MoveMembers.build_key(&[move_id, 0])
}

/// Returns whether the destination has reserved `handoff_bytes`. Otherwise it asks for that, and the handoff awaits the receipt.
pub(super) fn reserve_handoff_space(
    context: &mut BlockContext,
    outgoing: &mut OutgoingMove,
    handoff_bytes: u64,
) -> Result<bool, StateError> {
    let key = build_reservation_key(outgoing.status.id);
    let reservation =
        read_record::<(u64, u64)>(context.tree, &key)?.filter(|(batch_id, _)| *batch_id == outgoing.batch.id);
    if handoff_bytes <= reservation.map_or(MAX_UNRESERVED_HANDOFF_BYTES, |(_, bytes)| bytes) {
        return Ok(true);
    }
    // The services keep running until the receipt arrives.
    let bytes = handoff_bytes + handoff_bytes / 4;
    context.tree.put_record(&key, &(outgoing.batch.id, bytes), false);
    send_to_destination(context, outgoing, SourceMessage::Reservation(bytes));
    outgoing.batch.required_bytes = None;
    Ok(false)
}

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
