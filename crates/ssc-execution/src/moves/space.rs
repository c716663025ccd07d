//! The memory and the disk space of handoffs, and the space of the calls that follow them and that holds keep.

use std::collections::BTreeMap;

use ssc_store::StateTree;
use ssc_types::{GroupId, HashRange, StateError, StateWrite, Timestamp};

use super::Moves;
use super::destination::IncomingBatch;
use super::handoff::MAX_HANDOFF_BYTES;
use super::holds::Hold;
use super::messages::SourceMessage;
use super::routes::RoutedCall;
use super::source::{OutgoingMove, Stage, send_to_destination};
use crate::block::context::BlockContext;
use crate::block::disk_space::DiskLevel;
use crate::state::keys::{Key, Table, decode_record, read_record, scan_records};

/// The destination inducts a handoff of this size on any disks.
pub(super) const MAX_UNRESERVED_HANDOFF_BYTES: u64 = 256 << 10;

/// The grants of several sources may take this fraction of the capacity of their destination. Further sources wait.
pub(super) const GRANT_SHARE_DIVISOR: u64 = 4;
/// The source recognizes the refusal of its grants by this text.
pub(super) const GRANT_REFUSAL_PREFIX: &str = "it cannot reserve";
/// A bound on the sizes in offers, which keeps their sums from overflowing.
const MAX_OFFERED_BYTES: u64 = 1 << 50;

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

    /// Returns the disk space that this group has promised to handoffs, and to the calls that follow them.
    pub fn compute_reserved_bytes(&self) -> u64 {
        let handoff_sizes = self.incoming.values().map(|batch| batch.offer.pending_bytes);
        handoff_sizes
            .chain(self.settlements.iter_arriving_sizes())
            .chain(self.collect_reserved_grants().into_values())
            .fold(0, u64::saturating_add)
            .min(MAX_OFFERED_BYTES)
    }

    /// Returns the size of the grants of each source with an accepted or unsettled batch.
    fn collect_reserved_grants(&self) -> BTreeMap<GroupId, u64> {
        let batches = self.incoming.values().filter(|batch| batch.is_accepted());
        let mut grants = BTreeMap::new();
        for (source, bytes) in
            batches.map(|batch| (batch.source, batch.offer.grant_bytes)).chain(self.settlements.iter_grants())
        {
            let max_bytes: &mut u64 = grants.entry(source).or_default();
            *max_bytes = bytes.clamp(*max_bytes, MAX_OFFERED_BYTES);
        }
        grants
    }
}

/// Reserves the grants of the source of `batch`. Returns `false` while the batch must wait for the settlement of the moves from
/// other sources, or an error if the disks are too full without those.
pub(super) fn reserve_grants(context: &mut BlockContext, batch: &IncomingBatch) -> Result<bool, String> {
    let (mut grants, bytes) =
        (context.state.moves.collect_reserved_grants(), batch.offer.grant_bytes.min(MAX_OFFERED_BYTES));
    let added_bytes = bytes.saturating_sub(grants.remove(&batch.source).unwrap_or(0));
    if added_bytes == 0 {
        return Ok(true);
    }
    let result = context.check_disk_space(DiskLevel::Growth, added_bytes + batch.offer.storage_bytes);
    let exceeds_share = grants.values().sum::<u64>() + bytes > context.get_disk_capacity_bytes() / GRANT_SHARE_DIVISOR;
    if !grants.is_empty() && (exceeds_share || result.is_err()) {
        return Ok(false);
    }
    result.map_err(|cause| {
        format!("{GRANT_REFUSAL_PREFIX} {bytes} bytes for the calls that may follow the move: {cause}")
    })?;
    context.state.disk.reserve_handoff_bytes(added_bytes);
    Ok(true)
}

/// Returns the key of the last reservation of a move: the ID of its batch, and its size.
pub(super) fn build_reservation_key(move_id: u64) -> Key {
    Table::MoveMembers.build_key(&[move_id, 0])
}

/// Returns the size that bounds the handoff of the current batch, unless that needs no reservation.
fn read_reserved_bytes(context: &BlockContext, outgoing: &OutgoingMove) -> Result<Option<u64>, StateError> {
    let reservation = read_record::<(u64, u64)>(context.tree, &build_reservation_key(outgoing.status.id))?;
    Ok(reservation.filter(|(batch_id, _)| *batch_id == outgoing.batch.id).map(|(_, bytes)| bytes))
}

/// Returns the destination of an unconfirmed handoff beside which that of `outgoing` would exceed [`MAX_HANDOFF_BYTES`]. The
/// memory holds several copies of each. One that an unavailable group delays has long been in the files, and does not count.
pub(super) fn find_awaited_handoff(
    context: &BlockContext,
    outgoing: &OutgoingMove,
) -> Result<Option<GroupId>, StateError> {
    let Some(mut total_bytes) = read_reserved_bytes(context, outgoing)? else { return Ok(None) };
    for other in context.state.moves.outgoing.values() {
        let destination = other.status.destination;
        if matches!(other.batch.stage, Stage::HandedOff | Stage::Arriving)
            && !context.state.counters.unavailable_groups.contains(&destination)
            && let Some(bytes) = read_reserved_bytes(context, other)?
        {
            total_bytes += bytes;
            if total_bytes > MAX_HANDOFF_BYTES {
                return Ok(Some(destination));
            }
        }
    }
    Ok(None)
}

/// Returns whether the destination has reserved `handoff_bytes`. Otherwise it asks for that, and the handoff awaits the receipt.
pub(super) fn reserve_handoff_space(
    context: &mut BlockContext,
    outgoing: &mut OutgoingMove,
    handoff_bytes: u64,
) -> Result<bool, StateError> {
    if handoff_bytes <= read_reserved_bytes(context, outgoing)?.unwrap_or(MAX_UNRESERVED_HANDOFF_BYTES) {
        return Ok(true);
    }
    // The services keep running until the receipt arrives.
    let bytes = handoff_bytes + handoff_bytes / 4;
    context.tree.put_record(&build_reservation_key(outgoing.status.id), &(outgoing.batch.id, bytes), false);
    send_to_destination(context, outgoing, SourceMessage::Reservation(bytes));
    outgoing.batch.required_bytes = None;
    Ok(false)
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
