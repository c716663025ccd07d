//! Rejects the held calls that follow the declined calls of a deleted service.
//!
//! A fence waits behind declined calls for as long as their callee is paused, and so do the calls of its hold. The host tells the
//! owner of that hold twice: at the deletion, and when it has rejected the calls before the fence without finding a creation.

use serde::{Deserialize, Serialize};
use ssc_types::{GroupId, HashRanges, StateError, StateWrite};

use super::holds::{Fence, Hold, reject_held_call};
use super::messages::{MoveMessage, send_move_message};
use super::read_records;
use super::routes::{MAX_HOP_COUNT, RoutedCall};
use super::trust::may_speak_for;
use crate::context::BlockContext;
use crate::cost::STATE_ENTRY_FUEL;
use crate::keys::{Table, read_key_number, read_record};
use crate::transaction::reject_missing_service;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeletionStage {
    /// The callee is deleted. Calls that are held from now on are meant for a later service.
    Started,
    /// No creation precedes the calls that were held at the start.
    Confirmed,
}

/// Tells the owner of `fence`, which has one callee, that its deletion has reached `stage`.
pub fn report_deletion(context: &mut BlockContext, fence: Fence, stage: DeletionStage) -> Result<(), StateError> {
    if fence.owner == context.group {
        handle_deletion(context, context.group, fence, stage)?;
    } else if context.registry.get_group(fence.owner).is_some() {
        send_move_message(context, fence.owner, &MoveMessage::Deletion(fence, stage));
    }
    Ok(())
}

pub(super) fn handle_deletion(
    context: &mut BlockContext,
    peer: GroupId,
    fence: Fence,
    stage: DeletionStage,
) -> Result<(), StateError> {
    let Some(hash) = fence.callees.get_ranges().first().map(|range| range.first) else { return Ok(()) };
    let is_awaited = |hold: &&Hold| hold.get_callers() == fence.callers && hold.get_callees().contains_hash(hash);
    let Some(hold) = context.state.moves.holds.get(&fence.hold_id).filter(is_awaited) else { return Ok(()) };
    let later_fences = hold.fences.iter().filter(|later| later.callees.contains_hash(hash));
    let later_fences = Vec::from_iter(later_fences.map(|later| later.with_callees(fence.callees.clone())));
    let is_trusted = peer == context.group
        || [&fence.callers, &fence.callees].iter().any(|names| may_speak_for(context, peer, names.get_ranges()));
    if !is_trusted || fence.hop_count >= MAX_HOP_COUNT {
        return Ok(());
    }
    context.charge_fuel(STATE_ENTRY_FUEL);
    let key = Table::HeldDeletion.build_key(&[fence.hold_id, hash]);
    if stage == DeletionStage::Started {
        context.tree.put_record(&key, &context.state.counters.allocate_sequence(), false);
    } else if let Some(end_sequence) = read_record(context.tree, &key)? {
        context.tree.delete(&key);
        if reject_held_calls(context, fence.hold_id, hash, end_sequence)? {
            return Ok(());
        }
    }
    let hop_count = fence.hop_count + 1;
    later_fences.into_iter().try_for_each(|later| report_deletion(context, Fence { hop_count, ..later }, stage))
}

/// Rejects the calls to `callee_hash` that the hold `hold_id` has got before `end_sequence`, up to a creation from their source.
/// Returns whether it has found one, which the calls of later holds may follow.
fn reject_held_calls(
    context: &mut BlockContext,
    hold_id: u64,
    callee_hash: u64,
    end_sequence: u64,
) -> Result<bool, StateError> {
    let mut creating_sources = Vec::new();
    for (key, routed) in read_records::<RoutedCall>(context.tree, Table::HeldCall, &[callee_hash])? {
        let (sequence, origin) = (read_key_number(&key, 1), routed.call.origin);
        context.charge_fuel(STATE_ENTRY_FUEL);
        if sequence < end_sequence && routed.call.is_creation() {
            creating_sources.push(origin.group);
        }
        if sequence >= end_sequence
            || creating_sources.contains(&origin.group)
            || !context.state.moves.holds[&hold_id].holds_call(callee_hash, &routed, sequence > hold_id)
        {
            continue;
        }
        reject_held_call(context, &key, reject_missing_service(&routed.callee))?;
    }
    Ok(!creating_sources.is_empty())
}

/// Forgets the unconfirmed deletions of `callees`, for which the hold `hold_id` ends.
pub(super) fn clear_deletions(
    context: &mut BlockContext,
    hold_id: u64,
    callees: &HashRanges,
) -> Result<(), StateError> {
    for (key, _) in read_records::<u64>(context.tree, Table::HeldDeletion, &[hold_id])? {
        if callees.contains_hash(read_key_number(&key, 1)) {
            context.tree.delete(&key);
        }
    }
    Ok(())
}
