//! A batch in its destination before the handoff. Entries are *staged* under new service IDs to which no name refers.
//!
//! Only the source decides, except that an upgrade discards a copy whose end has not arrived. So after accepting an offer, the destination stores what arrives even if it has asked
//! for an abort, until so much is unconfirmed that the source cannot hand the batch off. That bounds its excess.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_types::{GroupId, HashRange, HashRanges, StateError, StateRead, StateWrite, Timestamp};

use super::call_fences::{install_call_fences, request_moved_fences};
use super::conditions::{Conditions, accept_conditions};
use super::copy::{CopiedEntry, CopiedTable};
use super::ended_calls::install_ended_calls;
use super::former_states::install_former_states;
use super::holds::{find_unfinished_hold, refresh_routes};
use super::installation::install_batch;
use super::key_expiry::STAGING_TIME;
use super::messages::{DestinationMessage, MoveMessage, SourceMessage, send_move_message};
use super::orders::{has_permit, write_permit};
use super::read_records;
use super::relays::end_moved_calls;
use super::retransmission::record_installation;
use super::settlement::start_settlement;
use super::source::{MAX_BYTES_BEFORE_HANDOFF, POLL_INTERVAL_MS};
use super::space::reserve_grants;
use super::trust::exchange_successors;
use crate::block::context::BlockContext;
use crate::block::disk_space::DiskLevel;
use crate::guest::storage::compute_entry_bytes;
use crate::lifecycle::reclaim::start_reclaiming;
use crate::lifecycle::{allocate_service, release_module, store_moved_module, store_moved_schema};
use crate::requests::idempotency::{GROUP_ID, KeyStore, open_key_store};
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::state::keys::{Key, Table, join_key, read_record};
use crate::state::services::Service;

#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    /// That of the permit.
    pub range: HashRange,
    pub names: HashRanges,
    pub storage_bytes: u64,
    pub idempotency_bytes: u64,
    /// The queued calls and the suspended invocations, which need disk space but are not storage.
    pub pending_bytes: u64,
    pub timer_time: Timestamp,
    /// The size that the open calls of all other groups to the source can reach. They may all be for `names`.
    pub grant_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// The size of all messages of the batch that have arrived.
    pub bytes: u64,
    /// If set, the handoff waits for this long, instead of any earlier delay.
    pub handoff_delay_ms: Option<u16>,
}

/// Delays the handoff until the leader has loaded a new module. A block that ran the module earlier would wait for the
/// load, and the group would acknowledge no call meanwhile. Receipts continue, because unconfirmed writes fail a move.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct LoadWait {
    module_id: u64,
    start_time: Timestamp,
    /// The timer time of the newest block.
    poll_time: Timestamp,
}

/// Bounds the delay that a faulty leader can cause.
const MAX_LOAD_WAIT_MS: u16 = 60_000;
/// The time that the followers get to load a new module, after their leader has loaded it.
const FOLLOWER_LOAD_DELAY_MS: u16 = 1_000;

#[derive(Debug, Serialize, Deserialize)]
pub struct IncomingBatch {
    pub source: GroupId,
    pub id: u64,
    pub offer: Offer,
    /// The ID in this group for each module ID of the source. The batch holds a reference to each.
    pub module_ids: BTreeMap<u64, u64>,
    /// The size of all messages of the batch that have arrived.
    received_bytes: u64,
    /// That of the last receipt that was sent. It is 0 until the offer is accepted.
    confirmed_bytes: u64,
    is_refused: bool,
    load_wait: Option<LoadWait>,
    /// They have their own record.
    #[serde(skip)]
    pub conditions: Conditions,
}

impl IncomingBatch {
    /// `offer_bytes` is the size of the message with `offer`.
    pub fn new(source: GroupId, id: u64, offer: Offer, offer_bytes: u64) -> Self {
        let (module_ids, confirmed_bytes, is_refused, conditions) = Default::default();
        Self {
            source,
            id,
            offer,
            module_ids,
            received_bytes: offer_bytes,
            confirmed_bytes,
            is_refused,
            load_wait: None,
            conditions,
        }
    }

    pub fn get_next_work_time(&self) -> Option<Timestamp> {
        self.load_wait.filter(|_| !self.is_refused).map(|wait| wait.poll_time.add_ms(POLL_INTERVAL_MS))
    }

    fn build_key(&self) -> Key {
        Table::IncomingBatch.build_key(&[self.source.0.into(), self.id])
    }

    pub fn build_conditions_key(&self) -> Key {
        Table::IncomingConditions.build_key(&[self.source.0.into(), self.id])
    }

    /// Returns the key that exists once [`SourceMessage::CopyEnd`] has arrived.
    fn build_copy_end_key(&self) -> Key {
        Table::IncomingConditions.build_key(&[self.source.0.into(), self.id, 0])
    }

    /// Returns the key of the group in the last [`DestinationMessage::Waiting`].
    fn build_awaited_group_key(&self) -> Key {
        Table::IncomingConditions.build_key(&[self.source.0.into(), self.id, 1])
    }

    pub fn is_accepted(&self) -> bool {
        self.confirmed_bytes > 0
    }

    /// Returns whether no handoff can follow: a refused batch gets no further receipt, and a handoff needs one.
    fn is_abort_certain(&self) -> bool {
        self.is_refused && self.received_bytes - self.confirmed_bytes > MAX_BYTES_BEFORE_HANDOFF
    }

    pub fn build_staged_key(&self, source_service_id: u64) -> Key {
        Table::StagedService.build_key(&[self.source.0.into(), self.id, source_service_id])
    }
}

pub(super) fn handle_source_message(
    context: &mut BlockContext,
    source: GroupId,
    id: u64,
    message: SourceMessage,
    message_bytes: u64,
) -> Result<(), StateError> {
    let Some(mut batch) = context.state.moves.incoming.remove(&(source, id)) else {
        let SourceMessage::Offer(offer) = message else { return Ok(()) };
        return handle_offer(context, IncomingBatch::new(source, id, offer, message_bytes));
    };
    batch.received_bytes += message_bytes;
    let previous_bytes = context.state.counters.storage_bytes;
    match message {
        SourceMessage::Abort => {
            // The source offers the names again after an outage, which may have outlasted the permit.
            write_permit(context, batch.offer.range);
            return close_batch(context, batch);
        }
        _ if batch.confirmed_bytes == 0 => {}
        SourceMessage::Offer(_) | SourceMessage::RetiredQueueLengths | SourceMessage::RetiredSuffix => {}
        SourceMessage::Module(..) | SourceMessage::Entries(_) if batch.is_abort_certain() => {}
        SourceMessage::Module(source_id, module) => match store_moved_module(context, module)? {
            Ok(module_id) => {
                batch.module_ids.insert(source_id, module_id);
                if context.state.counters.storage_bytes > previous_bytes {
                    let start_time = context.state.clock.timer_time;
                    batch.load_wait = Some(LoadWait { module_id, start_time, poll_time: start_time });
                }
            }
            Err(cause) => refuse_batch(context, &mut batch, cause),
        },
        SourceMessage::Entries(entries) => {
            for entries in entries.chunk_by(|left, right| left.service_id == right.service_id) {
                stage_entries(context, &batch, entries)?;
            }
            // The entries already count, so one more byte tells whether they have fitted.
            let result = context.check_capacity((context.state.counters.storage_bytes > previous_bytes).into(), false);
            let has_keys = entries.iter().any(|entry| entry.table == CopiedTable::Idempotency);
            let level = if has_keys { DiskLevel::Growth } else { DiskLevel::Reserve };
            if let Err(cause) = result.and(context.check_disk_space(level, 0)) {
                refuse_batch(context, &mut batch, cause);
            }
        }
        SourceMessage::Reservation(bytes) if bytes <= batch.offer.pending_bytes => {}
        SourceMessage::Reservation(bytes) => {
            let added_bytes = (bytes - batch.offer.pending_bytes).min(1 << 60);
            match context.check_disk_space(DiskLevel::Growth, added_bytes) {
                Ok(()) => {
                    batch.offer.pending_bytes += added_bytes;
                    context.state.disk.reserve_handoff_bytes(added_bytes);
                }
                Err(cause) => refuse_batch(context, &mut batch, cause),
            }
        }
        SourceMessage::Conditions(conditions) => {
            if let Err(cause) = accept_conditions(context, &mut batch, conditions)? {
                refuse_batch(context, &mut batch, cause);
            }
        }
        SourceMessage::KeyUsages(usages) => {
            for (source_id, usage) in usages {
                let staged_key = batch.build_staged_key(source_id);
                let staged = read_staged_service(context, &staged_key)?;
                context.tree.put_record(&staged_key, &staged, false);
                open_key_store(context).install_key_usage(staged.id, usage)?;
            }
        }
        SourceMessage::Schemas(schemas) => {
            for (source_id, schema) in schemas {
                if let Some(module_id) = batch.module_ids.get(&source_id) {
                    store_moved_schema(context, *module_id, schema)?;
                }
            }
        }
        SourceMessage::EndedCalls(calls) => install_ended_calls(context, &batch.offer.names, calls),
        SourceMessage::AmbiguousIndices(records) => context.install_ambiguous_indices(&batch.offer.names, &records)?,
        SourceMessage::CallFences(fences) => install_call_fences(context, (source, &batch.offer.names), fences)?,
        SourceMessage::CopyEnd => context.tree.put_record(&batch.build_copy_end_key(), &(), false),
        SourceMessage::FormerStates(states) => install_former_states(context, &batch, states)?,
        SourceMessage::Handoff { services, last_service_id, last_sequence, block_time, timer_time } => {
            // Subscribers compare service IDs, and exports compare the sequence numbers in idempotency keys.
            let counters = &mut context.state.counters;
            counters.last_service_id = counters.last_service_id.max(last_service_id);
            let own_sequence = counters.allocate_sequence();
            counters.allocate_sequences(last_sequence.saturating_sub(own_sequence));
            // The time of the services must not decrease.
            context.state.advance_timer_time(timer_time, batch.conditions.compute_validity_ms());
            install_batch(context, &batch, services, (block_time, timer_time))?;
            write_permit(context, batch.offer.range);
            record_installation(context, source, id, &batch.offer.names);
            send_to_source(context, &batch, DestinationMessage::Installed);
            start_settlement(context, &batch, message_bytes);
            return close_batch(context, batch);
        }
    }
    store_batch(context, batch);
    Ok(())
}

/// Handles `message` if it is the next one of the batch `key`. After a rollback of this group, it may follow a gap.
pub(super) fn handle_retransmission(
    context: &mut BlockContext,
    key @ (source, id): (GroupId, u64),
    offset: u64,
    message: SourceMessage,
    message_bytes: u64,
) -> Result<(), StateError> {
    if context.state.moves.incoming.get(&key).is_none_or(|batch| batch.received_bytes != offset) {
        return Ok(());
    }
    let is_handoff = matches!(message, SourceMessage::Handoff { .. });
    handle_source_message(context, source, id, message, message_bytes)?;
    if is_handoff { end_moved_calls(context, source) } else { Ok(()) }
}

impl Offer {
    pub fn build_conditions(&self) -> Conditions {
        Conditions { timer_time: self.timer_time, idempotency_bytes: self.idempotency_bytes, ..Conditions::default() }
    }
}

fn handle_offer(context: &mut BlockContext, mut batch: IncomingBatch) -> Result<(), StateError> {
    let conditions = batch.offer.build_conditions();
    let result = match check_offer(context, &batch)? {
        Ok(()) => accept_conditions(context, &mut batch, conditions)?,
        refusal => refusal,
    };
    if let Err(cause) = result {
        refuse_batch(context, &mut batch, cause);
    } else {
        write_permit(context, batch.offer.range);
        store_batch(context, batch);
    }
    Ok(())
}

fn check_offer(
    context: &mut BlockContext,
    IncomingBatch { offer, source, .. }: &IncomingBatch,
) -> Result<Result<(), String>, StateError> {
    let conflict = super::retirement::find_closure_conflict(context, context.group);
    if let Some(cause) = conflict.or_else(|| super::conditions::find_version_conflict(context, *source)) {
        return Ok(Err(cause));
    }
    let (moves, names) = (&context.state.moves, &offer.names);
    if !has_permit(context, offer.range)? || names.compute_intersection(&offer.range.into()) != *names {
        return Ok(Err("no owner or operator has permitted these names there".into()));
    }
    if !moves.routes.select_hashes(names, context.group).is_empty() {
        return Ok(Err("it already hosts some of these names".into()));
    }
    // The other batches will still bring the rest of their offers.
    let reserved_bytes =
        moves.incoming.values().map(|other| other.offer.storage_bytes.saturating_sub(other.received_bytes));
    let growth_bytes = reserved_bytes.fold(offer.storage_bytes, u64::saturating_add).min(1 << 60);
    let offers = || moves.incoming.values().map(|other| &other.offer).chain([offer]);
    let disk_bytes = offers().map(|offer| offer.pending_bytes).fold(growth_bytes, u64::saturating_add).min(1 << 60);
    // Keys are written again when their retention resumes.
    let key_bytes = offers().map(|offer| offer.idempotency_bytes.saturating_mul(2));
    let file_bytes = key_bytes.fold(disk_bytes, u64::saturating_add).min(1 << 60);
    Ok(context
        .check_capacity(growth_bytes as i64, false)
        .and(context.check_disk_growth(disk_bytes as i64))
        .and(context.check_disk_space(DiskLevel::Growth, file_bytes)))
}

fn refuse_batch(context: &mut BlockContext, batch: &mut IncomingBatch, cause: String) {
    if !std::mem::replace(&mut batch.is_refused, true) {
        send_to_source(context, batch, DestinationMessage::Refusal(cause));
    }
}

fn send_to_source(context: &mut BlockContext, batch: &IncomingBatch, message: DestinationMessage) {
    send_move_message(context, batch.source, &MoveMessage::Destination(batch.id, message));
}

fn store_batch(context: &mut BlockContext, batch: IncomingBatch) {
    context.tree.put_record(&batch.build_key(), &batch, false);
    context.state.moves.incoming.insert((batch.source, batch.id), batch);
}

/// Accepts the offers for which this group is ready, and confirms what has arrived.
pub(super) fn answer_sources(context: &mut BlockContext, loaded_module_id: Option<u64>) -> Result<(), StateError> {
    let is_due = |batch: &&IncomingBatch| {
        (batch.received_bytes > batch.confirmed_bytes || batch.load_wait.is_some()) && !batch.is_refused
    };
    // A refresh for one batch must see the others, so they are taken singly.
    for key in
        Vec::from_iter(context.state.moves.incoming.values().filter(is_due).map(|batch| (batch.source, batch.id)))
    {
        let mut batch = context.state.moves.incoming.remove(&key).expect("no answer ends another batch");
        let (poll_time, was_loading) = (context.state.clock.timer_time, batch.load_wait.is_some());
        batch.load_wait = batch.load_wait.map(|wait| LoadWait { poll_time, ..wait }).filter(|wait| {
            loaded_module_id.is_some_and(|id| id < wait.module_id)
                && poll_time < wait.start_time.add_ms(MAX_LOAD_WAIT_MS.into())
        });
        let handoff_delay_ms =
            batch.load_wait.map(|_| MAX_LOAD_WAIT_MS).or(was_loading.then_some(FOLLOWER_LOAD_DELAY_MS));
        let has_changed = batch.received_bytes > batch.confirmed_bytes || batch.load_wait.is_none();
        if has_changed && (batch.is_accepted() || accept_offer(context, &mut batch)?) {
            let receipt = Receipt { bytes: batch.received_bytes, handoff_delay_ms };
            send_to_source(context, &batch, DestinationMessage::Receipt(receipt));
            batch.confirmed_bytes = batch.received_bytes;
        }
        store_batch(context, batch);
    }
    Ok(())
}

/// Returns whether this group is ready for the offer of `batch`, and then reserves the space for its calls.
fn accept_offer(context: &mut BlockContext, batch: &mut IncomingBatch) -> Result<bool, StateError> {
    let mut awaited_groups = prepare_routes(context, batch);
    if awaited_groups.is_empty() {
        match reserve_grants(context, batch) {
            Ok(true) => return Ok(true),
            Ok(false) => awaited_groups.extend(context.state.moves.iter_reserving_groups(batch.source)),
            Err(cause) => {
                refuse_batch(context, batch, cause);
                return Ok(false);
            }
        }
    }
    // The source would otherwise report that it waits for this group.
    let unavailable_group =
        awaited_groups.into_iter().find(|group| context.state.counters.unavailable_groups.contains(group));
    let (key, group) = (batch.build_awaited_group_key(), unavailable_group.unwrap_or(context.group));
    if read_record(context.tree, &key)?.unwrap_or(context.group) != group {
        context.tree.put_record(&key, &group, false);
        send_to_source(context, batch, DestinationMessage::Waiting(group));
    }
    Ok(false)
}

/// Works towards sending all calls for the offered names directly to their source, and returns the groups for which that
/// waits. Only the source can then redirect them, which it does after the handoff.
fn prepare_routes(context: &mut BlockContext, batch: &IncomingBatch) -> Vec<GroupId> {
    let names = &batch.offer.names;
    if let Some(peer) = exchange_successors(context) {
        return vec![peer];
    }
    let (own_group, mut stale_routes) = (context.group, context.state.moves.routes.split_by_group(names));
    stale_routes.remove(&batch.source);
    for (peer, names) in stale_routes.iter().filter(|(peer, _)| **peer != own_group) {
        refresh_routes(context, *peer, names);
    }
    stale_routes.into_keys().chain(find_unfinished_hold(context, names)).collect()
}

/// Returns the record that counts what is staged for a service of the source.
pub(super) fn read_staged_service(context: &mut BlockContext, key: &[u8]) -> Result<Service, StateError> {
    Ok(read_record(context.tree, key)?.unwrap_or_else(|| allocate_service(context, 0)))
}

fn store_unassigned_keys(context: &mut BlockContext, entries: &[CopiedEntry]) -> Result<(), StateError> {
    for CopiedEntry { table, suffix, value, lifetime_ms, .. } in entries {
        let key = join_key(&table.build_prefix(GROUP_ID), suffix);
        if let Some((value, lifetime_ms)) = value.clone().zip(*lifetime_ms)
            && KeyStore::build_unassigned_key_range().contains(&key)
        {
            open_key_store(context).store_unassigned_key(&key, value, lifetime_ms)?;
        }
    }
    Ok(())
}

/// Stores `entries`, which belong to one service, and counts them as that service would.
fn stage_entries(context: &mut BlockContext, batch: &IncomingBatch, entries: &[CopiedEntry]) -> Result<(), StateError> {
    context.charge_fuel(entries.len() as u64 * STATE_ENTRY_FUEL);
    if entries[0].service_id == GROUP_ID {
        return store_unassigned_keys(context, entries);
    }
    let staged_key = batch.build_staged_key(entries[0].service_id);
    let mut staged = read_staged_service(context, &staged_key)?;
    let measure_service = |context: &BlockContext, service: &Service| -> Result<i64, StateError> {
        Ok((service.storage_bytes + service.events.usage.get_bytes() + context.measure_log(service.id)?) as i64)
    };
    let previous_bytes = measure_service(context, &staged)?;
    for CopiedEntry { table, suffix, value, lifetime_ms, .. } in entries {
        let key = join_key(&table.build_prefix(staged.id), suffix);
        if *table == CopiedTable::Storage {
            let measure_entry = |value: Option<&[u8]>| value.map_or(0, |value| compute_entry_bytes(&key, value));
            staged.storage_bytes += measure_entry(value.as_deref());
            staged.storage_bytes -= measure_entry(context.tree.get(&key)?.as_deref());
        } else if let (CopiedTable::Event, Some(value)) = (table, value)
            && context.tree.get(&key)?.is_none()
        {
            staged.events.usage.add_to_current_pass(value.len());
        }
        match (value.clone(), lifetime_ms) {
            (None, _) => context.tree.delete(&key),
            (Some(value), None) => context.tree.put(&key, value),
            (Some(value), Some(ms)) if *table == CopiedTable::Idempotency => {
                context.tree.put_expiring(&key, value, STAGING_TIME.add_ms(*ms))
            }
            (Some(value), Some(ms)) => {
                context.tree.put_expiring(&key, value, context.state.clock.served_time.add_ms(*ms))
            }
        }
    }
    context.add_group_bytes(measure_service(context, &staged)? - previous_bytes);
    context.tree.put_record(&staged_key, &staged, false);
    Ok(())
}

/// Removes a batch, and erases what is still staged for it like the state of deleted services.
fn close_batch(context: &mut BlockContext, batch: IncomingBatch) -> Result<(), StateError> {
    context.tree.delete(&batch.build_key());
    context.tree.delete(&batch.build_conditions_key());
    context.tree.delete(&batch.build_copy_end_key());
    if context.tree.get(&batch.build_awaited_group_key())?.is_some() {
        context.tree.delete(&batch.build_awaited_group_key());
    }
    request_moved_fences(context, (batch.source, &batch.offer.names));
    super::settlement::refresh_requested_routes(context, &batch.offer.names);
    for (key, staged) in read_records(context.tree, Table::StagedService, &[batch.source.0.into(), batch.id])? {
        context.tree.delete(&key);
        start_reclaiming(context, &staged);
    }
    batch.module_ids.into_values().try_for_each(|id| release_module(context, id))
}

pub(super) fn discard_batches(
    context: &mut BlockContext,
    is_selected: impl Fn(&IncomingBatch) -> bool,
) -> Result<(), StateError> {
    let batches = Vec::from_iter(context.state.moves.incoming.extract_if(.., |_, batch| is_selected(batch)));
    batches.into_iter().try_for_each(|(_, batch)| close_batch(context, batch))
}

/// Refuses and removes the batches that no handoff can follow, if this group has a pending upgrade. Their sources may be down.
pub(super) fn discard_incomplete_copies(context: &mut BlockContext) -> Result<(), StateError> {
    if context.registry.groups[context.group.to_index()].next_release.is_none() {
        return Ok(());
    }
    for key in Vec::from_iter(context.state.moves.incoming.keys().copied()) {
        if context.tree.get(&context.state.moves.incoming[&key].build_copy_end_key())?.is_none() {
            let mut batch = context.state.moves.incoming.remove(&key).expect("no batch ends another one");
            refuse_batch(context, &mut batch, "it is being upgraded; repeat the move afterwards".into());
            close_batch(context, batch)?;
        }
    }
    Ok(())
}
