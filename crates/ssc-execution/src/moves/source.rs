//! The steps of a move in its source. The names move in *batches*, so that one handoff stays short.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_types::{
    GroupId, HashRange, HashRanges, MovePhase, MoveStatus, ServiceName, StateError, StateWrite, Timestamp,
};

use super::destination::{Offer, Receipt, discard_incomplete_copies};
use super::messages::{DestinationMessage, MoveMessage, SourceMessage, send_encoding};
use super::orders::RETENTION_MS;

use super::call_fences::request_upgraded_confirmations;
use super::conditions::{build_conditions_key, measure_batch_keys, write_sent_conditions};
use super::copy::copy_page;
use super::deleted_data::{build_acceptance_key, record_acceptance};
use super::former_states::add_former_members;
use super::handoff::{find_last_handoff_hash, hand_off_batch};
use super::holds::{find_unfinished_hold, repeat_fences};
use super::key_expiry::{are_keys_staged, convert_key_expiries, resume_key_retention, start_key_staging};
use super::retained_batch::release_batch;
use super::retirement::{advance_closures, find_closure_conflict};
use super::retransmission::{release_messages, retain_message};
use super::settlement::compute_offered_grants;
use super::space::{build_reservation_key, find_awaited_handoff};
use super::trust::{add_successor, exchange_successors};
use super::write_throttle::{WriteThrottle, build_throttle_key, start_throttle, update_throttle};
use crate::block::call_windows::find_larger_window;
use crate::block::context::BlockContext;
use crate::lifecycle::{list_pinned_modules, read_moved_records};
use crate::requests::idempotency::{KeyStore, open_key_store};
use crate::state::clock::MAX_BLOCK_INTERVAL_MS;
use crate::state::keys::{Key, Table, build_record_error, decode_record, read_record, scan_records};
use crate::state::services::Service;

/// The services with which a batch starts. Those that are created in its range join it.
const MAX_BATCH_SERVICE_COUNT: usize = 1024;
pub(super) const MAX_MEMBER_COUNT: usize = 8 * MAX_BATCH_SERVICE_COUNT;
/// The service records that one block examines for all moves.
const MAX_SCANNED_SERVICE_COUNT: usize = 8192;
/// A move fails once the writes of its services have left this much without a receipt.
const MAX_UNCONFIRMED_BYTES: u64 = 64 << 20;
/// It also fails once this much of their writes has followed the copy, without a block in which the handoff could travel.
const MAX_CATCH_UP_BYTES: u64 = 2 * MAX_UNCONFIRMED_BYTES;
/// It also fails once its pages exceed the offers by this factor and [`MAX_UNCONFIRMED_BYTES`].
const MAX_GROWTH_FACTOR: u64 = 4;
/// A handoff travels behind at most this much. A destination that has refused the batch relies on that.
pub(super) const MAX_BYTES_BEFORE_HANDOFF: u64 = 2 << 20;
/// The interval of the blocks that an otherwise idle group makes for a waiting move.
pub(super) const POLL_INTERVAL_MS: u64 = 250;

#[derive(Debug, Serialize, Deserialize)]
pub struct OutgoingMove {
    pub status: MoveStatus,
    /// That of the order and its permit.
    pub range: HashRange,
    /// Those that have not been handed off.
    pub names: HashRanges,
    pub max_bytes_per_second: u64,
    pub batch: Batch,
    pub next_work_time: Timestamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Scanning,
    /// A group has yet to confirm the destination as a successor, a smaller grant, or the previous move of these names.
    Announcing,
    Offered,
    Copying,
    HandedOff,
    /// The last batch is installed, and its queued calls are still in transit.
    Arriving,
}

/// A service that had a name of the batch at some time since its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub id: u64,
    pub name: ServiceName,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub id: u64,
    pub names: HashRanges,
    pub stage: Stage,
    /// They have their own record, because they rarely change.
    #[serde(skip)]
    pub members: Vec<Member>,
    /// The number of members that are copied.
    pub copied_count: usize,
    /// The next key of the scan, or of the member that is being copied.
    pub cursor: Key,
    /// The time up to which the rate of the copy is used.
    pub rate_time: Timestamp,
    pub sent_modules: BTreeSet<u64>,
    pub unsent_modules: BTreeSet<u64>,
    pub sent_bytes: u64,
    pub confirmed_bytes: u64,
    /// `sent_bytes` after the last page, module or request to the destination. The handoff awaits its receipt.
    pub required_bytes: Option<u64>,
    pub min_handoff_time: Timestamp,
    /// [`crate::state::clock::GroupClock::compute_unserved_ms`] at the previous step of the copy.
    pub unserved_ms: u64,
    /// It has its own record, which protocol version 4 lacks.
    #[serde(skip)]
    pub throttle: Option<WriteThrottle>,
}

impl Batch {
    pub fn get_unconfirmed_bytes(&self) -> u64 {
        self.sent_bytes.saturating_sub(self.confirmed_bytes)
    }

    /// Leaves the hashes above `last` to later batches.
    fn truncate_names(&mut self, last: u64) {
        self.members.retain(|member| member.name.compute_hash() <= last);
        self.names = self.names.compute_intersection(&HashRange { first: 0, last }.into());
    }
}

/// A move goes on, or fails with a cause. Any key may read that cause, so it names no service.
pub type StepResult = Result<Result<(), String>, StateError>;

pub fn parse_service_key(key: &[u8]) -> Result<ServiceName, StateError> {
    String::from_utf8_lossy(&key[1..]).parse().map_err(|error| build_record_error(key, error))
}

/// Advances the moves out of this group. It must precede every change to a service in the block, because a handoff
/// relies on the state tree and on the writes that earlier blocks have mirrored.
pub fn advance_moves(context: &mut BlockContext) -> Result<(), StateError> {
    repeat_fences(context);
    request_upgraded_confirmations(context);
    discard_incomplete_copies(context)?;
    advance_closures(context)?;

    let mut scan_budget = MAX_SCANNED_SERVICE_COUNT;
    for id in Vec::from_iter(context.state.moves.outgoing.keys().copied()) {
        let mut outgoing = context.state.moves.outgoing.remove(&id).expect("no step ends another move");
        outgoing.next_work_time = context.state.clock.timer_time.add_ms(POLL_INTERVAL_MS);
        let result = match outgoing.batch.stage {
            _ if outgoing.batch.members.len() > MAX_MEMBER_COUNT => {
                Err(format!("new services have grown a batch beyond {MAX_MEMBER_COUNT}; repeat the move"))
            }
            Stage::Scanning | Stage::Announcing | Stage::Offered | Stage::Copying
                if let Some(cause) = find_closure_conflict(context, outgoing.status.destination) =>
            {
                Err(cause)
            }
            Stage::Scanning | Stage::Announcing
                if let Some(cause) = super::conditions::find_version_conflict(context, outgoing.status.destination) =>
            {
                Err(cause)
            }
            Stage::Scanning => Ok(scan_services(context, &mut outgoing, &mut scan_budget)?),
            Stage::Announcing => run_with_staged_keys(context, &mut outgoing, offer_batch)?,
            Stage::Copying => advance_copy(context, &mut outgoing)?,
            Stage::Offered | Stage::HandedOff | Stage::Arriving => Ok(()),
        };
        match result {
            Ok(()) => store_move(context, outgoing),
            Err(cause) => abort_move(context, outgoing, cause)?,
        }
    }
    convert_key_expiries(context)
}

pub(super) fn take_moves(context: &mut BlockContext, is_selected: impl Fn(&OutgoingMove) -> bool) -> Vec<OutgoingMove> {
    let moves = context.state.moves.outgoing.extract_if(.., |_, outgoing| is_selected(outgoing));
    moves.map(|(_, outgoing)| outgoing).collect()
}

/// Stores a move that was created or taken. Of an ended one, only the status remains.
pub(super) fn store_move(context: &mut BlockContext, outgoing: OutgoingMove) {
    let id = outgoing.status.id;
    if outgoing.status.has_ended() {
        context.tree.delete(&Table::OutgoingMove.build_key(&[id]));
        context.tree.delete(&Table::MoveMembers.build_key(&[id]));
        context.tree.delete(&build_reservation_key(id));
        context.tree.delete(&build_conditions_key(id));
        context.tree.delete(&build_acceptance_key(id));
        context.tree.delete(&build_throttle_key(id));
        context.tree.delete(&build_copy_end_key(id));
        let expiry = context.state.clock.served_time.add_ms(RETENTION_MS);
        let status = ssc_types::codec::encode(&outgoing.status);
        return context.tree.put_expiring(&Table::EndedMove.build_key(&[id]), status, expiry);
    }
    if let Some(throttle) = &outgoing.batch.throttle {
        context.tree.put_record(&build_throttle_key(id), throttle, false);
    }
    context.tree.put_record(&Table::OutgoingMove.build_key(&[id]), &outgoing, false);
    context.state.moves.outgoing.insert(id, outgoing);
}

pub(super) fn write_members(context: &mut BlockContext, outgoing: &OutgoingMove) {
    context.tree.put_record(&Table::MoveMembers.build_key(&[outgoing.status.id]), &outgoing.batch.members, false);
}

/// Starts the next batch, or finishes the move if no name remains.
pub(super) fn start_batch(context: &mut BlockContext, outgoing: &mut OutgoingMove) {
    let (id, cursor) = (context.state.counters.allocate_sequence(), Table::Service.build_key(&[]));
    outgoing.batch = Batch { id, names: outgoing.names.clone(), cursor, ..Batch::default() };
    outgoing.status.phase = if outgoing.names.is_empty() { MovePhase::Finished } else { MovePhase::Scanning };
    write_members(context, outgoing);
}

/// Finds members in the next service records. Even a single name needs this, because another may share its hash.
fn scan_services(
    context: &mut BlockContext,
    outgoing: &mut OutgoingMove,
    budget: &mut usize,
) -> Result<(), StateError> {
    let batch = &mut outgoing.batch;
    let known_ids = BTreeSet::from_iter(batch.members.iter().map(|member| member.id));
    scan_records(context.tree, &std::mem::take(&mut batch.cursor), &Table::Service.get_end_key(), |key, value| {
        if *budget == 0 {
            batch.cursor = Key::from_slice(key);
            return Ok(false);
        }
        *budget -= 1;
        let name = parse_service_key(key)?;
        if batch.names.contains_hash(name.compute_hash()) {
            let id = decode_record::<Service>(key, value)?.id;
            batch.members.extend((!known_ids.contains(&id)).then_some(Member { id, name }));
        }
        Ok(true)
    })?;
    if batch.cursor.is_empty() {
        add_former_members(context, batch, MAX_BATCH_SERVICE_COUNT + 1)?;
    }
    if batch.members.len() > MAX_BATCH_SERVICE_COUNT {
        batch.members.sort_by_cached_key(|member| member.name.compute_hash());
        batch.truncate_names(batch.members[MAX_BATCH_SERVICE_COUNT - 1].name.compute_hash());
    }
    if batch.cursor.is_empty() {
        batch.members.sort_unstable_by_key(|member| member.id);
        batch.stage = Stage::Announcing;
    }
    outgoing.next_work_time = context.state.clock.timer_time;
    write_members(context, outgoing);
    Ok(())
}

/// Returns the members of `batch` that have not been deleted.
pub(super) fn list_live_members(
    context: &mut BlockContext,
    batch: &Batch,
) -> Result<Vec<(ServiceName, Service)>, StateError> {
    let mut services = Vec::new();
    for Member { id, name } in &batch.members {
        let service = context.state.services.find_same_service(context.tree, name, *id)?;
        services.extend(service.map(|service| (name.clone(), service)));
    }
    Ok(services)
}

fn offer_batch(context: &mut BlockContext, outgoing: &mut OutgoingMove) -> StepResult {
    add_successor(context, outgoing.status.destination);
    let destination = outgoing.status.destination;
    let grant_bytes = exchange_successors(context)
        .map_or_else(|| compute_offered_grants(context, &outgoing.batch.names, destination), Err)
        .and_then(|bytes| find_larger_window(context, destination, true).map_or(Ok(bytes), Err));
    let grant_bytes = match grant_bytes {
        Ok(bytes) => bytes,
        Err(peer) => {
            outgoing.status.phase = MovePhase::Waiting(peer);
            return Ok(Ok(()));
        }
    };
    if let Some(last) = find_last_handoff_hash(context, &outgoing.batch)? {
        outgoing.batch.truncate_names(last);
        write_members(context, outgoing);
    }
    let (range, names) = (outgoing.range, outgoing.batch.names.clone());
    let timer_time = context.state.clock.timer_time;
    let mut offer =
        Offer { range, names, storage_bytes: 0, idempotency_bytes: 0, pending_bytes: 0, timer_time, grant_bytes };
    outgoing.batch.unserved_ms = context.state.clock.compute_unserved_ms();
    for (name, service) in list_live_members(context, &outgoing.batch)? {
        offer.storage_bytes += service.storage_bytes + service.events.usage.get_bytes();
        outgoing.status.total_bytes += context.measure_log(service.id)?;
        offer.pending_bytes +=
            context.state.scheduler.get_call_bytes(&name) + context.state.invocations.get_suspended_bytes(service.id);
        outgoing.batch.unsent_modules.extend(read_moved_records(context, &name, &service)?.iter_module_ids(&service));
    }
    offer.idempotency_bytes = measure_batch_keys(context, outgoing)?;
    write_sent_conditions(context, outgoing, offer.build_conditions());
    // A service may create a service in these slots from a pinned module, which a new group lacks.
    if range.first < range.last && outgoing.status.service_count == 0 {
        outgoing.batch.unsent_modules.extend(list_pinned_modules(context)?);
    }
    outgoing.status.total_bytes += offer.storage_bytes + offer.idempotency_bytes;
    (outgoing.batch.stage, outgoing.status.phase) = (Stage::Offered, MovePhase::Waiting(outgoing.status.destination));
    send_to_destination(context, outgoing, SourceMessage::Offer(offer));
    Ok(Ok(()))
}

pub(super) fn send_to_destination(context: &mut BlockContext, outgoing: &mut OutgoingMove, message: SourceMessage) {
    let (destination, batch) = (outgoing.status.destination, &mut outgoing.batch);
    // Before the last page, each message is confirmed together with that page.
    let is_retained = batch.stage == Stage::HandedOff
        || (batch.copied_count == batch.members.len() && matches!(message, SourceMessage::Entries(_)));
    let encoding = ssc_types::codec::encode(&MoveMessage::Source(batch.id, message));
    if is_retained {
        retain_message(context, destination, batch.id, batch.sent_bytes, &encoding);
    }
    batch.sent_bytes += send_encoding(context, destination, &encoding);
}

/// Ends a batch before its handoff.
fn abort_batch(context: &mut BlockContext, outgoing: &mut OutgoingMove) -> Result<(), StateError> {
    send_to_destination(context, outgoing, SourceMessage::Abort);
    release_messages(context, outgoing.status.destination, outgoing.batch.id, u64::MAX)
}

/// Discards the copy of the batch, and starts with all remaining names again.
pub(super) fn restart_batch(context: &mut BlockContext, outgoing: &mut OutgoingMove) -> Result<(), StateError> {
    abort_batch(context, outgoing)?;
    resume_key_retention(context, outgoing.batch.id)?;
    outgoing.status.total_bytes = outgoing.status.copied_bytes;
    let cursor = Some(KeyStore::build_unassigned_key_range().start);
    open_key_store(context).write_unassigned_key_cursor(outgoing.status.id, cursor)?;
    start_batch(context, outgoing);
    Ok(())
}

/// Returns the key of the ID of the last batch of a move that has sent [`SourceMessage::CopyEnd`].
fn build_copy_end_key(move_id: u64) -> Key {
    Table::MoveMembers.build_key(&[move_id, 4])
}

fn advance_copy(context: &mut BlockContext, outgoing: &mut OutgoingMove) -> StepResult {
    let (destination, time) = (outgoing.status.destination, context.state.clock.timer_time);
    let unserved_ms = context.state.clock.compute_unserved_ms();
    // During an outage of this group, its events do not age, but their copies do.
    if unserved_ms > std::mem::replace(&mut outgoing.batch.unserved_ms, unserved_ms) + MAX_BLOCK_INTERVAL_MS {
        return restart_batch(context, outgoing).map(Ok);
    }
    // A handoff needs the receipt of all that precedes this offset.
    let Batch { id, sent_bytes, confirmed_bytes, .. } = outgoing.batch;
    release_messages(
        context,
        destination,
        id,
        confirmed_bytes.max(sent_bytes.saturating_sub(MAX_BYTES_BEFORE_HANDOFF)),
    )?;
    if outgoing.batch.get_unconfirmed_bytes() > MAX_UNCONFIRMED_BYTES {
        return Ok(Err(format!("group {destination} is over {MAX_UNCONFIRMED_BYTES} bytes behind the writes")));
    }
    update_throttle(context, outgoing);
    let is_available = !context.state.counters.unavailable_groups.contains(&destination);
    outgoing.status.phase = if is_available { MovePhase::Copying } else { MovePhase::Waiting(destination) };
    if !is_available && !outgoing.batch.has_page_credit() {
        return Ok(Ok(()));
    }
    let is_complete = copy_page(context, outgoing)?;
    let end_key = build_copy_end_key(outgoing.status.id);
    if is_complete && read_record(context.tree, &end_key)? != Some(outgoing.batch.id) {
        context.tree.put_record(&end_key, &outgoing.batch.id, false);
        send_to_destination(context, outgoing, SourceMessage::CopyEnd);
        outgoing.batch.required_bytes = None;
    }
    let (batch, MoveStatus { copied_bytes, total_bytes, .. }) = (&mut outgoing.batch, &outgoing.status);
    let required_bytes = *batch.required_bytes.get_or_insert(batch.sent_bytes);
    if !is_complete && *copied_bytes > MAX_GROWTH_FACTOR * total_bytes + MAX_UNCONFIRMED_BYTES {
        return Ok(Err(format!(
            "{copied_bytes} bytes were copied for a state of {total_bytes}, which grows faster than the copy; raise its rate"
        )));
    }
    let Some(catch_up_bytes) =
        batch.confirmed_bytes.checked_sub(required_bytes).filter(|_| is_complete && is_available)
    else {
        return Ok(Ok(()));
    };
    let is_early = time < batch.min_handoff_time;
    let fence_peer =
        context.state.moves.call_fences.find_awaited_group(&batch.names, &context.state.counters.unavailable_groups);
    let hold_peer = find_unfinished_hold(context, &batch.names);
    let awaited_peer = fence_peer.or(hold_peer).or(find_awaited_handoff(context, outgoing)?);
    if !is_early && awaited_peer.is_none() && outgoing.batch.get_unconfirmed_bytes() > MAX_BYTES_BEFORE_HANDOFF {
        start_throttle(context, outgoing);
        return Ok(match catch_up_bytes > MAX_CATCH_UP_BYTES {
            true => Err(format!("group {destination} stays over {MAX_BYTES_BEFORE_HANDOFF} bytes behind the writes")),
            false => Ok(()),
        });
    }
    outgoing.batch.required_bytes = Some(outgoing.batch.confirmed_bytes);
    if is_early {
        return Ok(Ok(()));
    }
    if let Some(peer) = awaited_peer {
        outgoing.status.phase = MovePhase::Waiting(peer);
        return Ok(Ok(()));
    }
    run_with_staged_keys(context, outgoing, hand_off_batch)
}

/// Runs `step` once the idempotency keys of all members are staged. Doing that before the offer keeps those writes out of the copy.
fn run_with_staged_keys(
    context: &mut BlockContext,
    outgoing: &mut OutgoingMove,
    step: fn(&mut BlockContext, &mut OutgoingMove) -> StepResult,
) -> StepResult {
    start_key_staging(context, &outgoing.batch)?;
    if are_keys_staged(context, &outgoing.batch)? { step(context, outgoing) } else { Ok(Ok(())) }
}

pub(super) fn handle_destination_message(
    context: &mut BlockContext,
    peer: GroupId,
    batch_id: u64,
    message: DestinationMessage,
) -> Result<(), StateError> {
    // The move may have ended since the handoff.
    if let DestinationMessage::Installed | DestinationMessage::UnknownBatch = message {
        release_batch(context, peer, batch_id, matches!(message, DestinationMessage::Installed))?;
    }
    let is_match = |other: &OutgoingMove| (other.status.destination, other.batch.id) == (peer, batch_id);
    let Some(mut outgoing) = take_moves(context, is_match).pop() else { return Ok(()) };
    let (batch, time) = (&mut outgoing.batch, context.state.clock.timer_time);
    match (message, batch.stage) {
        (DestinationMessage::Receipt(Receipt { bytes, handoff_delay_ms }), Stage::Offered | Stage::Copying) => {
            if batch.stage == Stage::Offered {
                record_acceptance(context, outgoing.status.id);
            }
            (batch.stage, batch.confirmed_bytes) = (Stage::Copying, bytes);
            if let Some(delay_ms) = handoff_delay_ms {
                batch.min_handoff_time = time.add_ms(delay_ms.into());
            }
        }
        (DestinationMessage::Waiting(group), Stage::Offered) => outgoing.status.phase = MovePhase::Waiting(group),
        (DestinationMessage::Refusal(cause), _) => {
            let describe_outage = |group| {
                format!(
                    ". Group {group} is unavailable, so it cannot return its share of that space; repeat the move once it serves"
                )
            };
            let lacks_grant_space = cause.starts_with(super::space::GRANT_REFUSAL_PREFIX);
            let remedy = find_larger_window(context, peer, false).filter(|_| lacks_grant_space).map(describe_outage);
            return abort_move(
                context,
                outgoing,
                format!("group {peer} refused it: {cause}{}", remedy.unwrap_or_default()),
            );
        }
        (DestinationMessage::Installed, Stage::HandedOff) if outgoing.names.is_empty() => batch.stage = Stage::Arriving,
        (DestinationMessage::Installed, Stage::HandedOff) | (DestinationMessage::Arrived, Stage::Arriving) => {
            start_batch(context, &mut outgoing)
        }
        (DestinationMessage::UnknownBatch, Stage::HandedOff) => {
            outgoing.status.phase =
                MovePhase::Failed(format!("group {peer} has no record of the last batch; its services stay"));
        }
        _ => {}
    }
    outgoing.next_work_time = time;
    store_move(context, outgoing);
    Ok(())
}

/// Ends a taken move. A batch that was handed off still arrives, and may complete the move.
pub(super) fn abort_move(
    context: &mut BlockContext,
    mut outgoing: OutgoingMove,
    cause: String,
) -> Result<(), StateError> {
    if matches!(outgoing.batch.stage, Stage::Offered | Stage::Copying) {
        abort_batch(context, &mut outgoing)?;
    }
    resume_key_retention(context, outgoing.batch.id)?;
    if !outgoing.names.is_empty() {
        outgoing.status.phase = MovePhase::Failed(cause);
    }
    store_move(context, outgoing);
    Ok(())
}

/// Ends the moves to `peer` that have no handoff in the repaired stream.
pub(super) fn fail_moves_to(context: &mut BlockContext, peer: GroupId) -> Result<(), StateError> {
    let is_selected = |other: &OutgoingMove| other.status.destination == peer && other.batch.stage != Stage::HandedOff;
    for mut outgoing in take_moves(context, is_selected) {
        // The repair may have discarded the report of the arrival.
        if outgoing.batch.stage == Stage::Arriving {
            start_batch(context, &mut outgoing);
        }
        let cause = find_closure_conflict(context, peer);
        abort_move(
            context,
            outgoing,
            cause.unwrap_or(format!("the stream to group {peer} was repaired; repeat the move")),
        )?;
    }
    Ok(())
}
