//! The disk space of handoffs, and of the calls that holds keep.

use ssc_store::StateTree;
use ssc_types::{GroupId, HashRange, ServiceName, StateError, StateWrite, Timestamp};

use super::Moves;
use super::holds::Hold;
use super::messages::SourceMessage;
use super::routes::RoutedCall;
use super::source::{OutgoingMove, send_to_destination};
use crate::context::BlockContext;
use crate::keys::{Key, Table, decode_record, read_record, scan_records};

/// The destination inducts a handoff of this size on any disks.
pub(super) const MAX_UNRESERVED_HANDOFF_BYTES: u64 = 256 << 10;

impl Moves {
    /// Returns the size of the held calls.
    #[inline]
    pub fn get_held_bytes(&self) -> u64 {
        self.held_bytes
    }

    /// Iterates over the callees that get no new calls at the timer time `time`. One block copies the calls of a hold, so
    /// overdue holds stop at `allowance_bytes` in total, and the others at twice that.
    pub fn iter_refused_callees(&self, time: Timestamp, allowance_bytes: u64) -> impl Iterator<Item = HashRange> {
        let is_full =
            move |hold: &&Hold| self.held_bytes >= allowance_bytes * if hold.is_overdue(time) { 1 } else { 2 };
        self.holds.values().filter(is_full).flat_map(|hold| hold.get_callees().get_ranges()).copied()
    }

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

/// Returns the size of the held calls in `tree`.
pub(super) fn measure_held_calls(tree: &StateTree) -> Result<u64, StateError> {
    let mut bytes = 0;
    scan_records(tree, &Table::HeldCall.build_key(&[]), &Table::HeldCall.get_end_key(), |key, value| {
        bytes += decode_record::<RoutedCall>(key, value)?.measure_size();
        Ok(true)
    })?;
    Ok(bytes)
}
