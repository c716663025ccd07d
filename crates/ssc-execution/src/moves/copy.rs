//! The copy of storage, events, idempotency keys and logs while their services run.
//!
//! The source sends pages in key order. At the end of each block it *mirrors* the entries before its cursor that the
//! block wrote. The stream is a FIFO, so once the cursor has passed all keys, the copy is exact between any two blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, GroupId, StateError, StateRead, Timestamp};

use super::deleted_data::awaits_erasure;
use super::key_expiry::compute_lifetime_ms;
use super::messages::SourceMessage;
use super::source::{
    Member, OutgoingMove, Stage, StepResult, abort_move, parse_service_key, send_to_destination, store_move,
    take_moves, write_members,
};
use super::write_throttle::pause_writers;
use crate::block::context::BlockContext;
use crate::guest::storage::compute_entry_bytes;
use crate::lifecycle::read_moved_module;
use crate::requests::idempotency::{KeyStore, open_key_store};
use crate::resources::cost::DATA_BYTE_FUEL;
use crate::state::keys::{
    Key, Table, build_storage_end, build_storage_prefix, join_key, parse_storage_owner, read_key_number,
};

/// While this much of all moves to a destination has no receipt, a page waits for the receipts of all earlier pages. Calls
/// share that stream. Mirrored writes can fill the window for ever.
const WINDOW_BYTES: u64 = 512 << 10;
pub(super) const MAX_PAGE_BYTES: u64 = 224 << 10;
/// What an entry counts against the page and the rate, beside its size.
const ENTRY_OVERHEAD_BYTES: u64 = 64;
/// The least interval between two pages, unless the rate allows a full one sooner.
const PAGE_INTERVAL_MS: u64 = 10;
/// An unused rate is kept for this long.
const MAX_BURST_MS: u64 = 100;

/// A table in which each service has one key range, whose values contain no ID or time of the group. They are in key order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopiedTable {
    Event,
    Storage,
    Idempotency,
    Log,
}

impl CopiedTable {
    const ALL: [Self; 4] = [Self::Event, Self::Storage, Self::Idempotency, Self::Log];

    fn get_table(self) -> Table {
        [Table::Event, Table::Storage, Table::Idempotency, Table::Log][self as usize]
    }

    pub fn build_prefix(self, service_id: u64) -> Key {
        if self == Self::Storage { build_storage_prefix(service_id) } else { self.get_table().build_key(&[service_id]) }
    }

    fn build_end(self, service_id: u64) -> Key {
        match self {
            Self::Storage => build_storage_end(service_id),
            Self::Idempotency => KeyStore::build_exported_key_range(service_id).1,
            Self::Event | Self::Log => self.build_prefix(service_id + 1),
        }
    }

    /// Returns the table of `key` and the ID of its service.
    fn parse_key(key: &[u8]) -> Option<(Self, u64)> {
        let table = Self::ALL.into_iter().find(|table| key.first() == Some(&(table.get_table() as u8)))?;
        Some((table, if table == Self::Storage { parse_storage_owner(key)? } else { read_key_number(key, 0) }))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CopiedEntry {
    /// The ID in the source.
    pub service_id: u64,
    pub table: CopiedTable,
    /// The key after [`CopiedTable::build_prefix`].
    pub suffix: Bytes,
    /// `None` deletes the entry.
    pub value: Option<Bytes>,
    /// The served time until it expires.
    pub lifetime_ms: Option<u64>,
}

/// Sends the next module or page if the window and the rate allow it. Returns whether the copy is complete.
pub(super) fn copy_page(context: &mut BlockContext, outgoing: &mut OutgoingMove) -> Result<bool, StateError> {
    let (time, rate) = (context.state.clock.timer_time, outgoing.max_bytes_per_second);
    let moves = context.state.moves.outgoing.values().chain([&*outgoing]);
    let sharing_moves = moves.filter(|other| other.status.destination == outgoing.status.destination);
    let unconfirmed_bytes: u64 = sharing_moves.clone().map(|other| other.batch.get_unconfirmed_bytes()).sum();
    let has_unconfirmed_page =
        sharing_moves.map(|other| &other.batch).any(|batch| batch.required_bytes > Some(batch.confirmed_bytes));
    let is_complete = is_copy_complete(context, outgoing)?;
    if is_complete || (unconfirmed_bytes >= WINDOW_BYTES && has_unconfirmed_page && !outgoing.batch.has_page_credit()) {
        return Ok(is_complete);
    }
    let interval_ms = PAGE_INTERVAL_MS.min((MAX_PAGE_BYTES * 1000).div_ceil(rate));
    let rate_time = outgoing.batch.rate_time.max(Timestamp(time.0.saturating_sub(MAX_BURST_MS)));
    // An acknowledged page is garbage in this group.
    if time >= rate_time.add_ms(interval_ms) && context.compute_stage_budget_bytes() > 0 {
        let max_bytes = MAX_PAGE_BYTES.min(time.get_ms_since(rate_time) * rate / 1000);
        let start_bytes = outgoing.batch.sent_bytes;
        let used_bytes = match outgoing.batch.unsent_modules.pop_first() {
            Some(module_id) => send_module(context, outgoing, module_id)?,
            None if outgoing.batch.copied_count < outgoing.batch.members.len() => {
                send_page(context, outgoing, max_bytes)?
            }
            None => send_unassigned_keys(context, outgoing, max_bytes)?,
        };
        let page_bytes = outgoing.batch.sent_bytes - start_bytes;
        outgoing.batch.throttle.iter_mut().for_each(|throttle| throttle.add_page(page_bytes));
        context.charge_fuel(2 * used_bytes * DATA_BYTE_FUEL);
        context.add_write_debt(used_bytes, context.compute_write_budget_bytes());
        outgoing.batch.rate_time = rate_time.add_ms((used_bytes * 1000).div_ceil(rate));
    }
    let is_complete = is_copy_complete(context, outgoing)?;
    if !is_complete {
        outgoing.next_work_time = outgoing.batch.rate_time.add_ms(interval_ms);
    }
    Ok(is_complete)
}

fn is_copy_complete(context: &mut BlockContext, outgoing: &OutgoingMove) -> Result<bool, StateError> {
    Ok(outgoing.batch.unsent_modules.is_empty()
        && outgoing.batch.copied_count == outgoing.batch.members.len()
        && open_key_store(context).find_unassigned_key_cursor(outgoing.status.id)?.is_none())
}

/// As [`send_page`], for the idempotency keys that are stored in the group. They never change, so none is mirrored.
fn send_unassigned_keys(
    context: &mut BlockContext,
    outgoing: &mut OutgoingMove,
    max_bytes: u64,
) -> Result<u64, StateError> {
    let Some(cursor) = open_key_store(context).find_unassigned_key_cursor(outgoing.status.id)? else { return Ok(0) };
    let (mut entries, mut used_bytes, mut next_key) = (Vec::new(), 0, None);
    context.tree.scan_with_expiries(&cursor, &KeyStore::build_unassigned_key_range().end, |key, value, expiry| {
        if used_bytes >= max_bytes {
            next_key = Some(Key::from_slice(key));
            return ControlFlow::Break(());
        }
        used_bytes += compute_entry_bytes(key, value) + ENTRY_OVERHEAD_BYTES;
        entries.push(build_copied_entry(context, key, Some(Bytes::copy_from_slice(value)), expiry));
        ControlFlow::Continue(())
    })?;
    open_key_store(context).write_unassigned_key_cursor(outgoing.status.id, next_key)?;
    send_to_destination(context, outgoing, SourceMessage::Entries(entries));
    outgoing.batch.required_bytes = None;
    Ok(used_bytes)
}

fn send_module(context: &mut BlockContext, outgoing: &mut OutgoingMove, module_id: u64) -> Result<u64, StateError> {
    let Some(module) = read_moved_module(context, module_id)? else { return Ok(0) };
    let start_bytes = outgoing.batch.sent_bytes;
    send_to_destination(context, outgoing, SourceMessage::Module(module_id, module));
    outgoing.batch.sent_modules.insert(module_id);
    outgoing.batch.required_bytes = None;
    Ok(outgoing.batch.sent_bytes - start_bytes)
}

/// Sends the entries from the cursor on until they count `max_bytes`, and returns what they count.
fn send_page(context: &mut BlockContext, outgoing: &mut OutgoingMove, max_bytes: u64) -> Result<u64, StateError> {
    let (batch, mut entries, mut used_bytes) = (&mut outgoing.batch, Vec::new(), 0);
    'members: while let Some(&Member { id, .. }) = batch.members.get(batch.copied_count) {
        if awaits_erasure(context, outgoing.status.id, batch)? {
            if entries.is_empty() {
                return Ok(0);
            }
            break;
        }
        let cursor = std::mem::take(&mut batch.cursor);
        for table in CopiedTable::ALL {
            let start = table.build_prefix(id).max(cursor.clone());
            context.tree.scan_with_expiries(&start, &table.build_end(id), |key, value, expiry| {
                if used_bytes >= max_bytes {
                    batch.cursor = Key::from_slice(key);
                    return ControlFlow::Break(());
                }
                outgoing.status.copied_bytes += compute_entry_bytes(key, value);
                used_bytes += compute_entry_bytes(key, value) + ENTRY_OVERHEAD_BYTES;
                entries.push(build_copied_entry(context, key, Some(Bytes::copy_from_slice(value)), expiry));
                ControlFlow::Continue(())
            })?;
            if !batch.cursor.is_empty() {
                break 'members;
            }
        }
        batch.copied_count += 1;
    }
    send_to_destination(context, outgoing, SourceMessage::Entries(entries));
    outgoing.batch.required_bytes = None;
    Ok(used_bytes)
}

fn build_copied_entry(
    context: &BlockContext,
    key: &[u8],
    value: Option<Bytes>,
    expiry: Option<Timestamp>,
) -> CopiedEntry {
    let (table, service_id) = CopiedTable::parse_key(key).expect("the key is in a copied table");
    CopiedEntry {
        service_id,
        table,
        suffix: Bytes::copy_from_slice(&key[table.build_prefix(service_id).len()..]),
        // Only the key of a running update has no expiry. It moves with its invocation.
        value: value.filter(|_| table != CopiedTable::Idempotency || expiry.is_some()),
        lifetime_ms: expiry.map(|expiry| compute_lifetime_ms(context, expiry)),
    }
}

fn read_copied_entry(context: &BlockContext, key: &[u8]) -> Result<CopiedEntry, StateError> {
    if key[0] == Table::Storage as u8 {
        return Ok(build_copied_entry(context, key, context.tree.get(key)?, None));
    }
    let mut entry = (None, None);
    context.tree.scan_with_expiries(key, &join_key(key, &[0]), |_, value, expiry| {
        entry = (Some(Bytes::copy_from_slice(value)), expiry);
        ControlFlow::Break(())
    })?;
    Ok(build_copied_entry(context, key, entry.0, entry.1))
}

/// Sends the copied entries that this block has changed, and adds the services that it has created to their batches.
/// It must follow all writes to the state of services, and changes no counter.
pub fn mirror_writes(context: &mut BlockContext) -> Result<(), StateError> {
    let mut moves = take_moves(context, |outgoing| !matches!(outgoing.batch.stage, Stage::HandedOff | Stage::Arriving));
    if moves.is_empty() {
        return Ok(());
    }
    let mut member_indices = HashMap::default();
    for (move_index, outgoing) in moves.iter().enumerate() {
        let members = outgoing.batch.members.iter().enumerate();
        member_indices.extend(members.map(|(member_index, member)| (member.id, (move_index, member_index))));
    }
    let (mut service_keys, mut changed_keys) = (BTreeSet::new(), vec![BTreeSet::new(); moves.len()]);
    context.tree.visit_written_keys(|key| {
        if key[0] == Table::Service as u8 {
            service_keys.insert(Key::from_slice(key));
        } else if let Some((table, id)) = CopiedTable::parse_key(key)
            && let Some(&(move_index, member_index)) = member_indices.get(&id)
            && let batch = &moves[move_index].batch
            && (member_index, key) < (batch.copied_count, &batch.cursor[..])
            && key < &table.build_end(id)[..]
        {
            changed_keys[move_index].insert(Key::from_slice(key));
        }
    });
    for key in service_keys {
        let name = parse_service_key(&key)?;
        let hash = name.compute_hash();
        if let Some(outgoing) = moves.iter_mut().find(|outgoing| outgoing.batch.names.contains_hash(hash))
            && let Some(service) = context.state.services.find_service(context.tree, &name)?
            && !member_indices.contains_key(&service.id)
        {
            outgoing.batch.members.push(Member { id: service.id, name });
        }
    }
    for (mut outgoing, keys) in moves.into_iter().zip(changed_keys) {
        if outgoing.batch.members.last().is_some_and(|member| !member_indices.contains_key(&member.id)) {
            write_members(context, &outgoing);
        }
        match mirror_entries(context, &mut outgoing, keys)? {
            Ok(()) => store_move(context, outgoing),
            Err(cause) => abort_move(context, outgoing, cause)?,
        }
    }
    Ok(())
}

/// Sends the entries `keys` in pages, so that the destination stores no large incomplete message.
fn mirror_entries(context: &mut BlockContext, outgoing: &mut OutgoingMove, mut keys: BTreeSet<Key>) -> StepResult {
    let (destination, mut entries, mut page_bytes) = (outgoing.status.destination, Vec::new(), 0);
    let mut written_sizes = BTreeMap::new();
    while let Some(key) = keys.pop_first() {
        let entry = read_copied_entry(context, &key)?;
        let entry_bytes = compute_entry_bytes(&key, entry.value.as_deref().unwrap_or_default());
        page_bytes += entry_bytes;
        *written_sizes.entry(entry.service_id).or_default() += entry_bytes;
        entries.push(entry);
        if page_bytes < MAX_PAGE_BYTES && !keys.is_empty() {
            continue;
        }
        if !has_mirror_space(context, destination, std::mem::take(&mut page_bytes)) {
            let (source, stored_bytes) = (context.group, context.state.streams.get_unacknowledged_bytes(destination));
            return Ok(Err(format!(
                "group {destination} is {stored_bytes} bytes behind the writes, and the disks of group {source} cannot hold more"
            )));
        }
        send_to_destination(context, outgoing, SourceMessage::Entries(std::mem::take(&mut entries)));
    }
    pause_writers(context, outgoing, &written_sizes);
    Ok(Ok(()))
}

/// Returns what the streams of this group may still take of the allowance with which a full group can move its services away.
pub(super) fn compute_stream_allowance(context: &BlockContext) -> u64 {
    let streams = &context.state.streams;
    let stream_sizes = context
        .registry
        .iter_groups()
        .map(|(group, _)| streams.get_unacknowledged_bytes(group) - streams.get_unacknowledged_response_bytes(group));
    context.state.disk.compute_allowance_bytes().saturating_sub(stream_sizes.sum())
}

/// Returns whether the stream to `destination` has space for `added_bytes`.
fn has_mirror_space(context: &BlockContext, destination: GroupId, added_bytes: u64) -> bool {
    let stored_bytes = context.state.streams.get_unacknowledged_bytes(destination);
    context.state.disk.has_stream_space(context.limits, stored_bytes, added_bytes)
        || stored_bytes < WINDOW_BYTES
        || compute_stream_allowance(context) > 0
}
