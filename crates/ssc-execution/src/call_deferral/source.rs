//! Keeping declined calls, and sending them on request.
//!
//! Both steps copy calls and delete the originals. That is never refused, so it is paced like the other writes that only
//! produce garbage.

use serde::{Deserialize, Serialize};
use ssc_messaging::{Callee, StreamIndex, read_message};
use ssc_types::{Bytes, CallOutcome, GroupId, ServiceName, StateError, StateRead, StateWrite, codec};

use super::notices::record_creation;
use super::{CallDeferrals, DeclinedCalls, DeferralMessage, DeferredBacklog, Section, send_deferral_message};
use crate::context::BlockContext;
use crate::cost::{STATE_ENTRY_FUEL, TASK_OVERHEAD_BYTES};
use crate::keys::{Key, decode_record, read_key_number, read_required, scan_records};
use crate::task::{QueuedCall, compute_task_bytes};
use crate::wire::{Incoming, MessageReader};

/// A callee for which this group keeps calls.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct DeferredCallee {
    /// The size of those calls, as credits count it.
    pub bytes: u64,
    /// No message from this index on has a declined call to the callee.
    end_index: StreamIndex,
    pub request: Option<CallRequest>,
    deletion: Option<Deletion>,
}

/// The latest deletion of a callee, until its boundary is sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Deletion {
    id: u64,
    /// The calls with a higher position in the FIFO were sent after its induction.
    position: [u64; 2],
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct CallRequest {
    pub sequence: u64,
    max_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct DeferredCall {
    callee: ServiceName,
    call: QueuedCall,
    bytes: u32,
    /// Names the argument in [`Section::SharedArgument`]. A message has the argument of a fan-out once, and so has its copy.
    argument_id: Option<u64>,
}

impl CallDeferrals {
    /// Returns the first message to `peer` whose declined calls are not copied yet.
    fn find_declined_index(&self, peer: GroupId) -> Option<StreamIndex> {
        self.declined_messages.range((peer, 0)..=(peer, StreamIndex::MAX)).next().map(|(_, index)| *index)
    }
}

fn store_record(context: &mut BlockContext, callee: Callee, record: Option<DeferredCallee>) {
    let (deferrals, Callee { group, name_hash }) = (&mut context.state.call_deferrals, callee);
    let key = Section::DeferredCallee.build_key(group, &[name_hash]);
    let previous = if let Some(record) = record {
        context.tree.put_record(&key, &record, false);
        deferrals.deferred_bytes += record.bytes;
        deferrals.deferred_callees.insert((group, name_hash), record)
    } else {
        context.tree.delete(&key);
        deferrals.deferred_callees.remove(&(group, name_hash))
    };
    deferrals.deferred_bytes -= previous.map_or(0, |record| record.bytes);
}

fn find_record(context: &BlockContext, callee: Callee) -> Option<DeferredCallee> {
    context.state.call_deferrals.deferred_callees.get(&(callee.group, callee.name_hash)).copied()
}

/// Sends `call` to `callee` in another group, or defers it behind the calls that this group keeps for that callee.
#[inline]
pub fn send_call(context: &mut BlockContext, callee: Callee, name: &ServiceName, call: QueuedCall) {
    if call.is_creation() {
        record_creation(context, name);
    }
    if context.state.call_deferrals.has_deferred_calls(callee) {
        let position = [StreamIndex::MAX, context.state.counters.allocate_sequence()];
        let bytes = compute_task_bytes(call.payload.argument.len());
        insert_call(context, callee, position, &DeferredCall { callee: name.clone(), call, bytes, argument_id: None });
        if context.state.streams.get_unacknowledged_bytes(callee.group) == 0 {
            send_deferral_message(context, callee.group, &DeferralMessage::Heartbeat);
        }
    } else {
        context.state.outbox.push_call(&mut context.state.streams, callee.group, name, call);
    }
}

/// Stores `deferred` at `position` in the FIFO of `callee`.
#[cold]
fn insert_call(context: &mut BlockContext, callee: Callee, [major, minor]: [u64; 2], deferred: &DeferredCall) {
    context.charge_fuel(STATE_ENTRY_FUEL);
    let key = Section::DeferredCall.build_key(callee.group, &[callee.name_hash, major, minor]);
    context.tree.put_record(&key, deferred, false);
    context.state.call_deadlines.insert_entry(context.tree, &key, &deferred.call);
    let mut record = find_record(context, callee).expect("the calls to the callee are deferred");
    record.bytes += u64::from(deferred.bytes);
    store_record(context, callee, Some(record));
}

/// Ends the deferred call at `key` with `rejection`, and returns its size.
pub fn reject_deferred_call(context: &mut BlockContext, key: &[u8], rejection: CallOutcome) -> Result<u64, StateError> {
    let DeferredCall { call, bytes, argument_id, .. } = decode_record(key, &read_required(context.tree, key)?)?;
    let callee = Callee { group: GroupId(read_key_number(key, 1) as u16), name_hash: read_key_number(key, 2) };
    context.state.call_deadlines.delete_call(context.tree, key, &call);
    if let Some(id) = argument_id {
        take_shared_argument(context, callee.group, id)?;
    }
    let mut record = find_record(context, callee).expect("the calls to the callee are deferred");
    record.bytes -= u64::from(bytes);
    store_record(context, callee, Some(record));
    if record.bytes == 0 {
        send_deferral_message(context, callee.group, &DeferralMessage::EmptyBacklog { callee_hash: callee.name_hash });
    }
    context.reject_unsent_call(callee.group, call.origin, rejection)?;
    Ok(bytes.into())
}

pub(super) fn handle_decline(
    context: &mut BlockContext,
    peer: GroupId,
    message_index: StreamIndex,
    calls: &DeclinedCalls,
) {
    if message_index >= context.state.streams.get_snapshot().get_head(peer).end_index {
        return;
    }
    context.tree.put_record(&Section::DeclinedMessage.build_key(peer, &[message_index]), &calls.item_indices, false);
    context.state.call_deferrals.declined_messages.insert((peer, message_index));
    context.state.streams.pin_message(peer, message_index);
    for &(callee_hash, first_call_bytes) in &calls.first_calls {
        let callee = Callee { group: peer, name_hash: callee_hash };
        if find_record(context, callee).is_none() {
            context.charge_fuel(STATE_ENTRY_FUEL);
            let backlog = Some(DeferredBacklog { first_call_bytes, total_bytes: first_call_bytes.into() });
            send_deferral_message(context, peer, &DeferralMessage::Status { callee_hash, backlog });
            let end_index = context.state.streams.get_end_index(peer);
            store_record(context, callee, Some(DeferredCallee { bytes: 0, end_index, request: None, deletion: None }));
        }
    }
}

pub(super) fn handle_request(context: &mut BlockContext, callee: Callee, max_bytes: u64) {
    if let Some(record) = find_record(context, callee).filter(|record| record.request.is_none()) {
        let sequence = context.state.counters.allocate_sequence();
        context.state.call_deferrals.requests.insert(sequence, callee);
        store_record(
            context,
            callee,
            Some(DeferredCallee { request: Some(CallRequest { sequence, max_bytes }), ..record }),
        );
    }
}

pub(super) fn handle_deletion(context: &mut BlockContext, callee: Callee, id: u64) {
    if let Some(record) = find_record(context, callee) {
        let position = [StreamIndex::MAX, context.state.counters.allocate_sequence()];
        store_record(context, callee, Some(DeferredCallee { deletion: Some(Deletion { id, position }), ..record }));
    }
}

/// Answers requests and copies declined calls in turns, within the write budget of the block.
pub fn advance_deferred_calls(context: &mut BlockContext) -> Result<(), StateError> {
    if !context.state.call_deferrals.has_work() {
        return Ok(());
    }
    let (start_bytes, budget_bytes) = (context.state.disk.get_file_bytes(), context.compute_write_budget_bytes());
    let end_fuel = context.output.statistics.fuel_used + context.limits.max_block_fuel.div_ceil(2);
    let has_budget = |context: &BlockContext| {
        context.state.disk.get_file_bytes() - start_bytes < budget_bytes
            && context.output.statistics.fuel_used < end_fuel
    };
    let mut next_sequence = 0;
    while has_budget(context) {
        let deferrals = &context.state.call_deferrals;
        let message = deferrals.declined_messages.first().copied();
        let is_complete = |callee: Callee| {
            let end_index = deferrals.deferred_callees[&(callee.group, callee.name_hash)].end_index;
            deferrals.find_declined_index(callee.group).is_none_or(|index| index >= end_index)
        };
        let request = deferrals.requests.range(next_sequence..).find(|(_, callee)| is_complete(**callee));
        let request = request.map(|(sequence, callee)| (*sequence, *callee));
        next_sequence = request.map_or(u64::MAX, |(sequence, _)| sequence);
        if let Some((_, callee)) = request {
            answer_request(context, callee)?;
        }
        match message {
            Some((peer, message_index)) => copy_declined_calls(context, peer, message_index)?,
            None if request.is_none() => break,
            None => {}
        }
    }
    context.add_write_debt(context.state.disk.get_file_bytes() - start_bytes, budget_bytes);
    Ok(())
}

fn copy_declined_calls(
    context: &mut BlockContext,
    peer: GroupId,
    message_index: StreamIndex,
) -> Result<(), StateError> {
    let key = Section::DeclinedMessage.build_key(peer, &[message_index]);
    let item_indices: Vec<u32> = decode_record(&key, &read_required(context.tree, &key)?)?;
    let message = read_message(context.tree, peer, message_index)?.unwrap_or_default();
    context.charge_fuel(STATE_ENTRY_FUEL + message.len() as u64 * crate::cost::DATA_BYTE_FUEL);
    let mut calls = Vec::new();
    for (item_index, item) in (0..).zip(MessageReader::new(context.group, &message)) {
        let Incoming::Call { callee: name, call } = item else { continue };
        let (callee, position) =
            (Callee { group: peer, name_hash: name.compute_hash() }, [message_index, item_index.into()]);
        // A correct destination has started the deferral, and declines a call only once.
        if item_indices.binary_search(&item_index).is_ok()
            && context.state.call_deferrals.has_deferred_calls(callee)
            && context
                .tree
                .get(&Section::DeferredCall.build_key(peer, &[callee.name_hash, position[0], position[1]]))?
                .is_none()
        {
            calls.push((callee, position, name, call));
        }
    }
    for run in calls.chunk_by(|(.., left), (.., right)| left.payload.argument == right.payload.argument) {
        let argument = &run[0].3.payload.argument;
        let is_shared = run.len() > 1 && !argument.is_empty();
        let argument_id = is_shared.then(|| context.state.counters.allocate_sequence());
        if let Some(id) = argument_id {
            context.tree.put_new(&Section::SharedArgument.build_key(peer, &[id]), Bytes::copy_from_slice(argument));
            context.tree.put_record(&Section::SharedArgument.build_key(peer, &[id, 0]), &(run.len() as u64), true);
        }
        context.state.disk.add_written_bytes((argument.len() + run.len() * TASK_OVERHEAD_BYTES) as u64);
        for (callee, position, name, mut call) in run.iter().cloned() {
            if is_shared {
                call.payload.argument = Bytes::new();
            }
            let bytes = compute_task_bytes(argument.len());
            insert_call(context, callee, position, &DeferredCall { callee: name, call, bytes, argument_id });
        }
    }
    context.tree.delete(&key);
    context.state.call_deferrals.declined_messages.remove(&(peer, message_index));
    context.state.streams.unpin_message(peer, message_index);
    Ok(())
}

fn answer_request(context: &mut BlockContext, callee: Callee) -> Result<(), StateError> {
    let Callee { group: peer, name_hash: callee_hash } = callee;
    let mut record = find_record(context, callee).expect("a request has a record");
    let CallRequest { sequence, max_bytes } = record.request.take().expect("the record has the request");
    context.state.call_deferrals.requests.remove(&sequence);
    let [start, end] =
        [0, u64::MAX].map(|number| Section::DeferredCall.build_key(peer, &[callee_hash, number, number]));
    let (mut calls, mut sent_bytes, mut first_call_bytes) = (Vec::new(), 0, None);
    scan_records(context.tree, &start, &end, |key, value| {
        let deferred: DeferredCall = decode_record(key, value)?;
        if sent_bytes + u64::from(deferred.bytes) > max_bytes {
            first_call_bytes = Some(deferred.bytes);
            return Ok(false);
        }
        sent_bytes += u64::from(deferred.bytes);
        calls.push((Key::from_slice(key), deferred));
        Ok(true)
    })?;
    context.state.disk.add_written_bytes(sent_bytes);
    for (key, DeferredCall { callee: name, mut call, argument_id, .. }) in calls {
        context.charge_fuel(STATE_ENTRY_FUEL);
        context.state.call_deadlines.delete_call(context.tree, &key, &call);
        let position = [3, 4].map(|index| read_key_number(&key, index));
        if let Some(Deletion { id, .. }) = record.deletion.take_if(|deletion| deletion.position < position) {
            send_deferral_message(context, peer, &DeferralMessage::DeletionBoundary { callee_hash, deletion_id: id });
        }
        if let Some(id) = argument_id {
            call.payload.argument = take_shared_argument(context, peer, id)?;
        }
        context.state.outbox.push_call(&mut context.state.streams, peer, &name, call);
    }
    record.bytes -= sent_bytes;
    let backlog =
        first_call_bytes.map(|first_call_bytes| DeferredBacklog { first_call_bytes, total_bytes: record.bytes });
    store_record(context, callee, backlog.map(|_| record));
    send_deferral_message(context, peer, &DeferralMessage::Status { callee_hash, backlog });
    Ok(())
}

/// Returns the argument `id`, and deletes it with its last call.
fn take_shared_argument(context: &mut BlockContext, peer: GroupId, id: u64) -> Result<Bytes, StateError> {
    let [argument_key, count_key] =
        [&[id][..], &[id, 0]].map(|numbers| Section::SharedArgument.build_key(peer, numbers));
    let argument = read_required(context.tree, &argument_key)?;
    match decode_record::<u64>(&count_key, &read_required(context.tree, &count_key)?)? {
        ..=1 => [argument_key, count_key].iter().for_each(|key| context.tree.delete(key)),
        call_count => context.tree.put(&count_key, codec::encode(&(call_count - 1))),
    }
    Ok(argument)
}
