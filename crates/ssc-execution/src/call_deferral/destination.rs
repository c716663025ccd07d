//! Declining calls, and requesting them once the disks have space.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_messaging::StreamIndex;
use ssc_types::{GroupId, HashRange, HashRanges, ServiceName, StateError, StateWrite};

use super::{CallDeferrals, DeclinedCalls, DeferralMessage, DeferredBacklog, Section, send_deferral_message};
use crate::context::BlockContext;
use crate::cost::STATE_ENTRY_FUEL;
use crate::moving::{DeletionStage, Fence, dispatch_fence, finish_arrivals, report_deletion};
use crate::task::{LaneId, QueuedCall, compute_task_bytes};

/// A source gets no further request while this multiple of the minimum of a lane has yet to arrive from it.
const MAX_REQUESTED_LANE_COUNT: u64 = 4;

/// A callee for which one source keeps calls.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DeclinedCallee {
    name: ServiceName,
    phase: Phase,
    /// The fences behind those calls, each with the size of the calls before it once a status has told that.
    fences: Vec<(Fence, Option<u64>)>,
    /// The latest deletion of the callee, while the calls that arrive were sent to the deleted service.
    deletion_id: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Phase {
    /// The source has yet to stop sending calls.
    Declining,
    /// It waits for space. `backlog` includes a margin for later calls, and `sequence` orders the requests.
    Waiting { backlog: DeferredBacklog, sequence: u64 },
    /// The calls up to the next status are inducted.
    Requested { max_bytes: u64, received_bytes: u64 },
}

impl DeclinedCallee {
    /// Returns the size that has been requested and has yet to arrive.
    pub fn get_requested_bytes(&self) -> Option<u64> {
        let Phase::Requested { max_bytes, received_bytes } = self.phase else { return None };
        Some(max_bytes - received_bytes)
    }
}

impl CallDeferrals {
    /// Returns the number of sources that keep calls to `callee`. Those that an earlier host has declined count as one.
    pub fn count_declined_sources(&self, callee: &ServiceName) -> u64 {
        let source_count = self.iter_declined_callees().filter(|name| *name == callee).count();
        (source_count + self.notices.iter_received(callee).count()) as u64
    }

    pub(super) fn iter_declined_callees(&self) -> impl Iterator<Item = &ServiceName> {
        self.declined_callees.values().map(|record| &record.name)
    }

    /// Iterates over the fences behind declined calls for which the disks have no space, each with the callee of those calls.
    pub fn iter_waiting_fences(&self) -> impl Iterator<Item = (&ServiceName, &Fence)> {
        let records = self.declined_callees.values().filter(|record| matches!(record.phase, Phase::Waiting { .. }));
        records.flat_map(|record| record.fences.iter().map(|(fence, _)| (&record.name, fence)))
    }
}

fn store_record(context: &mut BlockContext, (source, hash): (GroupId, u64), record: DeclinedCallee) {
    context.tree.put_record(&Section::DeclinedCallee.build_key(source, &[hash]), &record, false);
    context.state.call_deferrals.declined_callees.insert((source, hash), record);
}

/// Returns whether `call`, the item `item_index` of a message from `source`, is inducted. Otherwise it adds it to `declined`.
#[cold]
pub fn accept_call(
    context: &mut BlockContext,
    source: GroupId,
    (callee, call): (&ServiceName, &QueuedCall),
    item_index: u32,
    declined: &mut DeclinedCalls,
) -> bool {
    let (key, call_bytes) = ((source, callee.compute_hash()), compute_task_bytes(call.payload.argument.len()));
    let bytes = u64::from(call_bytes);
    let records = &mut context.state.call_deferrals.declined_callees;
    let Some(record) = records.get_mut(&key) else {
        if context.admit_calls(source, callee, bytes, false) {
            return true;
        }
        context.charge_fuel(STATE_ENTRY_FUEL);
        store_record(
            context,
            key,
            DeclinedCallee { name: callee.clone(), phase: Phase::Declining, fences: Vec::new(), deletion_id: None },
        );
        declined.first_calls.push((key.1, call_bytes));
        declined.item_indices.push(item_index);
        return false;
    };
    match &mut record.phase {
        Phase::Requested { max_bytes, received_bytes } if *received_bytes + bytes <= *max_bytes => {
            *received_bytes += bytes;
            context.tree.put_record(&Section::DeclinedCallee.build_key(source, &[key.1]), record, false);
            true
        }
        _ => {
            declined.item_indices.push(item_index);
            false
        }
    }
}

/// Makes the calls that sources keep for the deleted service `name` end in a rejection. The queued calls of `name` must have
/// been rejected, so that a remaining one is a creation, for which the later calls of its source are meant. Earlier hosts
/// learn of the deletion if their notices precede `end_notice_id`.
pub fn discard_declined_calls(
    context: &mut BlockContext,
    name: &ServiceName,
    end_notice_id: u64,
) -> Result<(), StateError> {
    let records = context.state.call_deferrals.declined_callees.iter();
    let keys = Vec::from_iter(records.filter(|(_, record)| record.name == *name).map(|(key, _)| *key));
    let notice_keys = context.state.call_deferrals.notices.iter_received(name);
    let notice_keys = Vec::from_iter(notice_keys.filter(|(_, id)| *id < end_notice_id));
    if keys.is_empty() && notice_keys.is_empty() {
        return Ok(());
    }
    let lane_ids = Vec::from_iter(context.state.scheduler.iter_call_lanes(name));
    let creating_sources = crate::moving::list_held_creation_sources(context, name)?;
    let is_discarded = |(source, _): &(GroupId, u64)| {
        !creating_sources.contains(source) && lane_ids.iter().all(|id| !id.is_sealed() && *id != LaneId::Calls(*source))
    };
    for (peer, notice_id) in notice_keys.into_iter().filter(is_discarded) {
        send_deferral_message(context, peer, &DeferralMessage::NoticeDeletion { notice_id });
    }
    for key @ (source, callee_hash) in keys.into_iter().filter(is_discarded) {
        let deletion_id = context.state.counters.allocate_sequence();
        set_deletion_id(context, key, Some(deletion_id));
        send_deferral_message(context, source, &DeferralMessage::Deletion { callee_hash, deletion_id });
        report_to_delayed_fences(context, key, DeletionStage::Started)?;
    }
    Ok(())
}

fn report_to_delayed_fences(
    context: &mut BlockContext,
    key: (GroupId, u64),
    stage: DeletionStage,
) -> Result<(), StateError> {
    let fences = context.state.call_deferrals.declined_callees[&key].fences.clone();
    fences.into_iter().try_for_each(|(fence, _)| report_deletion(context, fence, stage))
}

/// Returns whether the accepted `call` from `source` was sent to a service that has since been deleted. A creation and the
/// calls behind it were not.
pub fn is_call_discarded(context: &mut BlockContext, source: GroupId, callee: &ServiceName, call: &QueuedCall) -> bool {
    let key = (source, callee.compute_hash());
    let is_deleted = find_deletion_id(context, key).is_some();
    if is_deleted && call.is_creation() {
        set_deletion_id(context, key, None);
        return false;
    }
    is_deleted
}

pub(super) fn handle_deletion_boundary(
    context: &mut BlockContext,
    key: (GroupId, u64),
    deletion_id: u64,
) -> Result<(), StateError> {
    if find_deletion_id(context, key) == Some(deletion_id) {
        set_deletion_id(context, key, None);
        let name = context.state.call_deferrals.declined_callees[&key].name.clone();
        finish_arrivals(context, key.0, &name);
        report_to_delayed_fences(context, key, DeletionStage::Confirmed)?;
    }
    Ok(())
}

fn find_deletion_id(context: &BlockContext, key: (GroupId, u64)) -> Option<u64> {
    context.state.call_deferrals.declined_callees.get(&key)?.deletion_id
}

fn set_deletion_id(context: &mut BlockContext, key: (GroupId, u64), deletion_id: Option<u64>) {
    let record = context.state.call_deferrals.declined_callees.remove(&key).expect("the callee has declined calls");
    store_record(context, key, DeclinedCallee { deletion_id, ..record });
}

/// Tells `source` which `calls` of its message `message_index` were not inducted, if any.
#[inline]
pub fn decline_calls(context: &mut BlockContext, source: GroupId, message_index: StreamIndex, calls: DeclinedCalls) {
    if !calls.item_indices.is_empty() {
        send_deferral_message(context, source, &DeferralMessage::Declined { message_index, calls });
    }
}

/// Splits off the parts of `fence` that follow declined calls from `source`. They continue after those calls.
pub fn delay_fence(context: &mut BlockContext, source: GroupId, fence: &mut Fence) {
    let records = context.state.call_deferrals.declined_callees.range_mut((source, 0)..=(source, u64::MAX));
    let mut delayed_ranges = Vec::new();
    for (&(_, hash), record) in records.filter(|((_, hash), _)| fence.callees.contains_hash(*hash)) {
        delayed_ranges.push(HashRange::from_hash(hash));
        let part = fence.with_callees(vec![HashRange::from_hash(hash)].into());
        if record.fences.iter().all(|(other, _)| *other != part) {
            record.fences.push((part, None));
            context.tree.put_record(&Section::DeclinedCallee.build_key(source, &[hash]), record, false);
        }
    }
    fence.callees.take_intersection(&HashRanges::from(delayed_ranges));
}

pub(super) fn handle_status(
    context: &mut BlockContext,
    source: GroupId,
    hash: u64,
    backlog: Option<DeferredBacklog>,
) -> Result<(), StateError> {
    let Some(mut record) = context.state.call_deferrals.declined_callees.remove(&(source, hash)) else { return Ok(()) };
    // Only the answer to a request counts all declined calls.
    if let (Phase::Requested { received_bytes, .. }, Some(backlog)) = (record.phase, backlog) {
        for (_, earlier_bytes) in &mut record.fences {
            *earlier_bytes =
                Some(earlier_bytes.map_or(backlog.total_bytes, |bytes| bytes.saturating_sub(received_bytes)));
        }
    }
    let fences = Vec::from_iter(record.fences.extract_if(.., |(_, bytes)| backlog.is_none() || *bytes == Some(0)));
    if record.deletion_id.is_some() {
        fences.iter().try_for_each(|(fence, _)| report_deletion(context, fence.clone(), DeletionStage::Confirmed))?;
    }
    if let Some(mut backlog) = backlog {
        // Calls join the FIFO during each round trip. The requests grow until one covers those too.
        if let Phase::Requested { max_bytes, .. } = record.phase {
            backlog.total_bytes = backlog.total_bytes.saturating_add(2 * max_bytes);
        }
        record.phase = Phase::Waiting { backlog, sequence: context.state.counters.allocate_sequence() };
        store_record(context, (source, hash), record);
    } else {
        context.tree.delete(&Section::DeclinedCallee.build_key(source, &[hash]));
    }
    fences.into_iter().try_for_each(|(fence, _)| dispatch_fence(context, source, fence))
}

/// Requests the declined calls for which the disks have space, those that have waited longest first. It follows all changes
/// of the queues, pauses and holds in its block, so no later block is needed to notice them.
pub fn request_declined_calls(context: &mut BlockContext) {
    let deferrals = &context.state.call_deferrals;
    if !deferrals.has_declined_calls() {
        return;
    }
    let mut requested_sizes = BTreeMap::<GroupId, u64>::new();
    deferrals.iter_requests().for_each(|(source, bytes)| *requested_sizes.entry(source).or_default() += bytes);
    let mut candidates = Vec::from_iter(deferrals.declined_callees.iter().filter_map(|(key, record)| {
        let Phase::Waiting { backlog, sequence } = record.phase else { return None };
        Some((sequence, *key, backlog))
    }));
    candidates.sort_unstable_by_key(|(sequence, ..)| *sequence);
    context.reset_call_admission();
    let lane_bytes = context.compute_lane_minimum_bytes();
    let max_request_bytes = lane_bytes * if context.has_space_for_all_calls() { MAX_REQUESTED_LANE_COUNT } else { 1 };
    for (_, key @ (source, _), backlog) in candidates {
        let requested_bytes = requested_sizes.entry(source).or_default();
        if *requested_bytes >= MAX_REQUESTED_LANE_COUNT * lane_bytes {
            continue;
        }
        let first_call_bytes = backlog.first_call_bytes.min(compute_task_bytes(ssc_types::MAX_PAYLOAD_BYTES));
        let max_bytes = backlog.total_bytes.min(max_request_bytes).max(first_call_bytes.into());
        let name = context.state.call_deferrals.declined_callees[&key].name.clone();
        if context.admit_calls(source, &name, max_bytes, true) {
            *requested_bytes += max_bytes;
            send_request(context, key, max_bytes);
        }
    }
}

fn send_request(context: &mut BlockContext, key @ (source, callee_hash): (GroupId, u64), max_bytes: u64) {
    let record = context.state.call_deferrals.declined_callees.remove(&key).expect("the callee has declined calls");
    store_record(context, key, DeclinedCallee { phase: Phase::Requested { max_bytes, received_bytes: 0 }, ..record });
    send_deferral_message(context, source, &DeferralMessage::Request { callee_hash, max_bytes });
}

/// Requests only a status, which needs no space, unless one is already due.
pub(super) fn handle_empty_backlog(context: &mut BlockContext, key: (GroupId, u64)) {
    if let Some(DeclinedCallee { phase: Phase::Waiting { .. }, .. }) =
        context.state.call_deferrals.declined_callees.get(&key)
    {
        send_request(context, key, 0);
    }
}
