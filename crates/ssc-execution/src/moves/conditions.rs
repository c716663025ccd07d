//! The conditions of a handoff that change during the copy, other than disk space.
//!
//! A source hands a batch off only within the [`Conditions`] that its destination has confirmed with a receipt. The offer has
//! the first ones. The destination fulfils the conditions when it accepts them, so none can fail at the installation.

use serde::{Deserialize, Serialize};
use ssc_types::{StateError, StateWrite, Timestamp};

use super::Moves;
use super::destination::IncomingBatch;
use super::handoff::MovedService;
use super::messages::SourceMessage;
use super::source::{OutgoingMove, send_to_destination};
use crate::block::context::BlockContext;
use crate::requests::idempotency::open_key_store;
use crate::state::clock::MAX_TIMER_ADVANCE_MS;
use crate::state::keys::{Key, Table, read_record};

/// A bound on the values of a batch, which keeps their sums from overflowing.
const MAX_BYTES: u64 = 1 << 50;
const MAX_ROUND_TRIP_ALLOWANCE_MS: u64 = 3_600_000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Conditions {
    /// The timer time of the destination advances to it, so the handoff can advance it by [`Self::compute_validity_ms`] more.
    pub timer_time: Timestamp,
    /// Covers a slow round trip. The clocks of the destination advance by as much meanwhile, unless they are wrong.
    pub round_trip_allowance_ms: u64,
    pub idempotency_bytes: u64,
    /// The size of the suspended invocations of all services, and that of the service with the most.
    pub suspended_bytes: u64,
    pub service_suspended_bytes: u64,
}

impl Conditions {
    /// Returns how long after `timer_time` the source may hand the batch off.
    pub fn compute_validity_ms(&self) -> u64 {
        MAX_TIMER_ADVANCE_MS + self.round_trip_allowance_ms.min(MAX_ROUND_TRIP_ALLOWANCE_MS)
    }
}

impl Moves {
    /// Returns the part of `max_suspended_bytes` that this group has promised to its incoming batches.
    #[inline]
    pub fn compute_reserved_suspended_bytes(&self) -> u64 {
        self.incoming.values().map(|batch| batch.conditions.suspended_bytes.min(MAX_BYTES)).sum()
    }
}

/// Returns the key of the last conditions that a move has sent, with the ID of their batch.
pub(super) fn build_conditions_key(move_id: u64) -> Key {
    Table::MoveMembers.build_key(&[move_id, 1])
}

pub(super) fn write_sent_conditions(context: &mut BlockContext, outgoing: &OutgoingMove, conditions: Conditions) {
    context.tree.put_record(&build_conditions_key(outgoing.status.id), &(outgoing.batch.id, conditions), false);
}

/// Returns what the idempotency keys of the members of the batch count.
pub(super) fn measure_batch_keys(context: &mut BlockContext, outgoing: &OutgoingMove) -> Result<u64, StateError> {
    outgoing.batch.members.iter().map(|member| open_key_store(context).measure_service_keys(member.id)).sum()
}

/// Returns whether the confirmed conditions cover a handoff of `services`. Otherwise it sends new ones, and the handoff awaits
/// their receipt.
pub(super) fn request_conditions(
    context: &mut BlockContext,
    outgoing: &mut OutgoingMove,
    services: &[MovedService],
) -> Result<bool, StateError> {
    let record = read_record::<(u64, Conditions)>(context.tree, &build_conditions_key(outgoing.status.id))?;
    let confirmed = record.filter(|(batch_id, _)| *batch_id == outgoing.batch.id).unwrap_or_default().1;
    let (timer_time, idempotency_bytes) = (context.state.clock.timer_time, measure_batch_keys(context, outgoing)?);
    let sizes = services.iter().map(|moved| context.state.invocations.get_suspended_bytes(moved.service.id));
    let (suspended_bytes, service_suspended_bytes) = (sizes.clone().sum::<u64>(), sizes.max().unwrap_or(0));
    // The services keep running until the receipt arrives, so each size has a margin.
    if timer_time <= confirmed.timer_time.add_ms(confirmed.compute_validity_ms())
        && idempotency_bytes <= confirmed.idempotency_bytes + context.limits.max_idempotency_bytes / 64
        && suspended_bytes <= confirmed.suspended_bytes
        && service_suspended_bytes <= confirmed.service_suspended_bytes
    {
        return Ok(true);
    }
    let margin_bytes = suspended_bytes.min(1) * (context.limits.max_suspended_bytes / 1024);
    let add_margin = |bytes: u64, confirmed_bytes: u64| confirmed_bytes.max(bytes + bytes / 32 + margin_bytes);
    let conditions = Conditions {
        timer_time,
        // The age of the previous conditions includes their round trip, and the validity at least doubles whenever it has run out.
        round_trip_allowance_ms: timer_time.get_ms_since(confirmed.timer_time).saturating_mul(2),
        idempotency_bytes,
        suspended_bytes: add_margin(suspended_bytes, confirmed.suspended_bytes),
        service_suspended_bytes: add_margin(service_suspended_bytes, confirmed.service_suspended_bytes),
    };
    write_sent_conditions(context, outgoing, conditions);
    send_to_destination(context, outgoing, SourceMessage::Conditions(conditions));
    outgoing.batch.required_bytes = None;
    Ok(false)
}

/// Fulfils `conditions` for `batch`, which is taken from the incoming ones, or returns why this group cannot.
pub(super) fn accept_conditions(
    context: &mut BlockContext,
    batch: &mut IncomingBatch,
    conditions: Conditions,
) -> Result<Result<(), String>, StateError> {
    let lag_ms = conditions.timer_time.get_ms_since(context.state.clock.timer_time);
    if lag_ms > MAX_TIMER_ADVANCE_MS {
        return Ok(Err(format!(
            "its timer time is {lag_ms} ms behind, and the time of a service must not decrease; see docs/time.md"
        )));
    }
    let all_conditions = context.state.moves.incoming.values().map(|other| other.conditions).chain([conditions]);
    let (mut key_bytes, mut total_bytes) = (0, context.state.invocations.get_total_suspended_bytes());
    let mut service_bytes = context.state.invocations.find_max_suspended_bytes();
    for other in all_conditions {
        key_bytes += other.idempotency_bytes.min(MAX_BYTES);
        total_bytes += other.suspended_bytes.min(MAX_BYTES);
        service_bytes = service_bytes.max(other.service_suspended_bytes.min(MAX_BYTES));
    }
    // Started invocations may exceed the share of their service by an eighth of the limit. Half of that remains for them.
    let max_bytes = context.limits.max_suspended_bytes;
    if conditions.suspended_bytes > 0 && total_bytes + service_bytes > max_bytes + max_bytes / 16 {
        return Ok(Err(format!(
            "with {} more bytes of suspended invocations, a service exceeds its share of max_suspended_bytes = {max_bytes}",
            conditions.suspended_bytes
        )));
    }
    let key_bytes = if conditions.idempotency_bytes > 0 { key_bytes } else { 0 };
    let result = open_key_store(context).check_imported_keys(key_bytes)?;
    if result.is_ok() {
        context.state.advance_timer_time(conditions.timer_time, MAX_TIMER_ADVANCE_MS);
        batch.conditions = conditions;
        context.tree.put_record(&batch.build_conditions_key(), &conditions, false);
    }
    Ok(result)
}

/// Returns why no batch may start between this group and `peer`. A batch copies records without converting them, and
/// delays the upgrade of both groups.
pub(super) fn find_version_conflict(context: &BlockContext, peer: ssc_types::GroupId) -> Option<String> {
    let (registry, own_group) = (context.registry, context.group);
    if let Some(id) = [own_group, peer].into_iter().find(|id| registry.groups[id.to_index()].next_release.is_some()) {
        return Some(format!("group {id} is being upgraded; repeat the move afterwards"));
    }
    let (own_version, peer_version) = (context.state.protocol_version, registry.get_group_version(peer));
    (own_version != peer_version).then(|| {
        format!(
            "group {own_group} runs protocol version {own_version}, and group {peer} version {peer_version}; repeat the \
             move after both are upgraded"
        )
    })
}
