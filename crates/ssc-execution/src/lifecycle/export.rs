//! Snapshots: the state of a service at one instant, read in pages while the service runs.
//!
//! The first write to a key after the snapshot saves the earlier value, its *preimage*. A page is the current state
//! with the preimages laid over it. Preimages expire with the snapshot, so an abandoned export needs no cleanup.
//! Only a scrub deletes them earlier.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_types::{
    Bytes, EventIndex, Provenance, RejectionReason, ServiceHead, ServiceName, SnapshotDescription, SnapshotPage,
    StateEntry, StateError, StateRead, StateWrite, StoragePage, Timestamp, codec,
};

use super::deployment_checks::read_module_code;
use super::module_store::read_module_digest;
use super::reclaim::{STAGE_BUDGET_BYTES, read_page};
use super::withdrawn_modules::{find_withdrawn_timer, read_exported_formats};
use super::{CommandResult, SUCCESS, build_command_error, build_reply, require_service};
use crate::block::context::BlockContext;
use crate::block::disk_space::DiskLevel;
use crate::guest::storage::compute_entry_bytes;
use crate::requests::idempotency::{KeyStore, open_key_store};
use crate::resources::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL};
use crate::scheduler::timers::MethodTimer;
use crate::scheduler::waits::TimerKey;
use crate::state::erasure::{LEVEL_COUNT, PurgedEvents, RESERVED_PREFIX, RangeTombstone, build_purge_key};
use crate::state::keys::{
    Key, Table, build_storage_key, build_storage_prefix, decode_record, join_key, read_key_number, read_record,
    scan_records,
};
use crate::state::services::Service;

/// A snapshot lasts this long, and 1 ms longer per [`BYTES_PER_LIFETIME_MS`] of state.
const MIN_LIFETIME_MS: u64 = 600_000;
const BYTES_PER_LIFETIME_MS: u64 = 1 << 10;
/// The preimages may exceed twice the storage by this much. Beyond that the snapshot is dropped, never a write.
const MIN_PREIMAGE_BYTES: u64 = 64 << 20;
/// The preimages of one transaction. A deletion costs the same fuel for any size, so fuel does not bound them.
const MAX_TRANSACTION_PREIMAGE_BYTES: u64 = 32 << 20;
/// A page ends with the entry that reaches this size. With the largest entry it still fits a request.
const PAGE_BYTES: usize = 768 << 10;
/// What an entry counts beside its key and value, against both limits.
const ENTRY_OVERHEAD_BYTES: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Snapshot {
    expiry: Timestamp,
    /// How many more bytes of preimages it may save.
    free_bytes: u64,
}

/// Entries of the state tree. `None` is a key that was absent at the time of the snapshot.
type Entries = BTreeMap<Key, Option<Bytes>>;

fn measure_entry(key: &[u8], value: Option<&Bytes>) -> usize {
    key.len() + value.map_or(0, Bytes::len) + ENTRY_OVERHEAD_BYTES
}

fn build_preimage_key(snapshot_id: u64, key: &[u8]) -> Key {
    join_key(&Table::Preimage.build_key(&[snapshot_id]), key)
}

fn build_head_key(snapshot_id: u64) -> Key {
    Table::Snapshot.build_key(&[snapshot_id, 0])
}

/// Returns the key of the total size of the preimages.
fn build_usage_key(snapshot_id: u64) -> Key {
    Table::Snapshot.build_key(&[snapshot_id, 1])
}

pub(super) fn start_export(context: &mut BlockContext, name: &ServiceName, allows_incomplete: bool) -> CommandResult {
    Ok(build_reply(&take_snapshot(context, name, allows_incomplete)?))
}

fn take_snapshot(
    context: &mut BlockContext,
    name: &ServiceName,
    allows_incomplete: bool,
) -> CommandResult<SnapshotDescription> {
    let mut service = require_service(context, name)?;
    let has_suspended_invocations = context.state.invocations.get_suspended_bytes(service.id) > 0;
    if !allows_incomplete {
        require_complete_snapshot(context, name, &service)?;
    }
    service.snapshot_id = context.state.counters.allocate_sequence();
    context.state.services.set_service(name, Some(service));
    let mutable_bytes = service.storage_bytes + service.events.usage.get_bytes();
    let lifetime_ms = MIN_LIFETIME_MS
        + (mutable_bytes + open_key_store(context).measure_service_keys(service.id)?) / BYTES_PER_LIFETIME_MS;
    let expiry = context.state.clock.served_time.add_ms(lifetime_ms);
    let snapshot = Snapshot { expiry, free_bytes: 2 * mutable_bytes + MIN_PREIMAGE_BYTES };
    context.tree.put_expiring(&Table::Snapshot.build_key(&[service.snapshot_id]), codec::encode(&snapshot), expiry);
    let head = ServiceHead {
        provenance: Provenance { source: name.clone(), ..open_key_store(context).read_provenance(name, service.id)? },
        next_event_index: service.events.next_index,
        has_been_subscribed: service.events.has_been_subscribed,
        one_way_failure_count: service.one_way_failure_count,
    };
    context.tree.put_expiring(&build_head_key(service.snapshot_id), codec::encode(&head), expiry);
    Ok(SnapshotDescription {
        id: service.snapshot_id,
        time: context.time,
        module: read_module_digest(context, service.module_id)?,
        formats: read_exported_formats(context, &service)?,
        has_suspended_invocations,
    })
}

/// Refuses the export of a service that has something which no snapshot can hold.
fn require_complete_snapshot(context: &mut BlockContext, name: &ServiceName, service: &Service) -> CommandResult<()> {
    let cause = if context.state.invocations.get_suspended_bytes(service.id) > 0 {
        "suspended invocations; pause it until they end".to_owned()
    } else if let call_count @ 1.. = context.state.scheduler.get_call_count(name) {
        format!("{call_count} queued calls; let them run, and pause its callers if more keep coming")
    } else if let Some(method) = find_withdrawn_timer(context, service)? {
        format!("a timer for `{method}` that needs a withdrawn module; let it run")
    } else if open_key_store(context).has_unassigned_keys(name, service.id)? {
        "idempotency keys from before the migration; wait until they expire".to_owned()
    } else {
        return Ok(());
    };
    let message = format!("service {name} has {cause}, or allow an incomplete export");
    Err(build_command_error(RejectionReason::Conflict, message))
}

pub(super) fn finish_export(context: &mut BlockContext, name: &ServiceName, id: u64) -> CommandResult {
    let service = require_service(context, name)?;
    if service.snapshot_id == id {
        context.state.services.set_service(name, Some(Service { snapshot_id: 0, ..service }));
    }
    Ok(SUCCESS)
}

/// Must precede a write to `keys` of the state tree while `service` has a snapshot. It may end that snapshot.
#[cold]
pub fn save_preimages(
    context: &mut BlockContext,
    service: &mut Service,
    keys: impl Iterator<Item = Key>,
) -> Result<(), StateError> {
    let snapshot_key = Table::Snapshot.build_key(&[service.snapshot_id]);
    let Some(mut snapshot) = read_record::<Snapshot>(context.tree, &snapshot_key)? else {
        service.snapshot_id = 0;
        return Ok(());
    };
    let min_free_bytes = snapshot.free_bytes.saturating_sub(MAX_TRANSACTION_PREIMAGE_BYTES);
    let usage_key = build_usage_key(service.snapshot_id);
    let mut saved_bytes: u64 = read_record(context.tree, &usage_key)?.unwrap_or(0);
    for key in keys {
        context.charge_fuel(STATE_ENTRY_FUEL);
        if has_preimage(context, service, &key)? {
            continue;
        }
        let value = context.tree.get(&key)?;
        let absence_key = build_absence_key(service, &key).filter(|_| value.is_none());
        let preimage_key = absence_key.unwrap_or_else(|| build_preimage_key(service.snapshot_id, &key));
        let bytes = measure_entry(&key, value.as_ref()) as u64;
        context.charge_fuel(bytes * DATA_BYTE_FUEL);
        if snapshot.free_bytes < min_free_bytes + bytes
            || !context.has_temporary_space(saved_bytes, bytes)
            || !context.has_disk_space(DiskLevel::Files, bytes)
        {
            service.snapshot_id = 0;
            return Ok(());
        }
        snapshot.free_bytes -= bytes;
        saved_bytes += bytes;
        context.state.disk.add_written_bytes(bytes);
        context.tree.put_expiring(&preimage_key, codec::encode(&value), snapshot.expiry);
    }
    context.tree.put_expiring(&snapshot_key, codec::encode(&snapshot), snapshot.expiry);
    context.tree.put_expiring(&usage_key, codec::encode(&saved_bytes), snapshot.expiry);
    Ok(())
}

/// Deletes those in one page of preimages from the key `cursor` on that no export can read, and returns the next key below
/// the snapshot `end_snapshot_id`.
pub fn erase_unused_preimages(
    context: &mut BlockContext,
    cursor: &[u8],
    end_snapshot_id: u64,
) -> Result<Option<Key>, StateError> {
    let write_budget_bytes = context.compute_write_budget_bytes();
    let mut budget_bytes = if context.compute_stage_budget_bytes() == 0 { 0 } else { STAGE_BUDGET_BYTES };
    let page = read_page(context, cursor, &Table::Preimage.build_key(&[end_snapshot_id]), &mut budget_bytes)?;
    let mut tombstone_bytes = 0;
    for entries in page.entries.chunk_by(|left, right| read_key_number(&left.0, 0) == read_key_number(&right.0, 0)) {
        let id = read_key_number(&entries[0].0, 0);
        let prefix_length = build_preimage_key(id, &[]).len();
        let keys = entries.iter().map(|(key, _)| Key::from_slice(&key[prefix_length..])).collect();
        for key in select_unread_keys(context, id, keys)? {
            let preimage_key = build_preimage_key(id, &key);
            tombstone_bytes += compute_entry_bytes(&preimage_key, &[]);
            context.tree.delete(&preimage_key);
        }
    }
    context.add_write_debt(tombstone_bytes, write_budget_bytes);
    Ok(page.next_key)
}

/// Returns all `keys` if the snapshot `id` has ended, and otherwise those without whose preimages it has the same pages.
fn select_unread_keys(context: &mut BlockContext, id: u64, keys: Vec<Key>) -> Result<Vec<Key>, StateError> {
    let Some(head) = read_record::<ServiceHead>(context.tree, &build_head_key(id))? else { return Ok(keys) };
    match context.state.services.find_service(context.tree, &head.provenance.source)? {
        Some(service) if service.snapshot_id == id => {
            let (mut unread_keys, other_keys) = split_dead_keys(context, &service, keys)?;
            for key in other_keys {
                if is_later_entry(&key, id, &head) || is_still_absent(context, &service, &key)? {
                    unread_keys.push(key);
                }
            }
            Ok(unread_keys)
        }
        _ => Ok(keys),
    }
}

/// Returns whether `key` is that of a timer or an event slot which was first written after the snapshot `id`. No page has it.
fn is_later_entry(key: &[u8], id: u64, head: &ServiceHead) -> bool {
    (key[0] == Table::MethodTimer as u8 && read_key_number(key, 2) >= id)
        || (key[0] == Table::Event as u8 && read_key_number(key, 1) >= head.next_event_index)
}

/// Returns whether the preimage of `key` states the absence of an entry that is absent again. Its next write saves that anew.
fn is_still_absent(context: &BlockContext, service: &Service, key: &[u8]) -> Result<bool, StateError> {
    let tombstone_key = key
        .strip_prefix(&build_storage_key(service.id, &RangeTombstone::build_end_key(LEVEL_COUNT))[..])
        .map(|suffix| join_key(&build_storage_key(service.id, &RESERVED_PREFIX), suffix));
    Ok(read_snapshot_value(context, service, key)?.is_none()
        && context.tree.get(tombstone_key.as_deref().unwrap_or(key))?.is_none())
}

/// As [`save_preimages`], for the keys that an erasure writes. Entries that were dead at the time of the snapshot need none.
pub fn save_erased_preimages(
    context: &mut BlockContext,
    service: &mut Service,
    keys: Vec<Key>,
) -> Result<(), StateError> {
    let (_, keys) = split_dead_keys(context, service, keys)?;
    save_preimages(context, service, keys.into_iter())
}

/// Returns those `keys` of rows and events that were dead at the time of the snapshot of `service`, and the others.
fn split_dead_keys(
    context: &BlockContext,
    service: &Service,
    keys: Vec<Key>,
) -> Result<(Vec<Key>, Vec<Key>), StateError> {
    let Some(head) = read_record::<ServiceHead>(context.tree, &build_head_key(service.snapshot_id))? else {
        return Ok((Vec::new(), keys));
    };
    let row_keys = build_storage_prefix(service.id)..build_storage_key(service.id, &RESERVED_PREFIX);
    let rows = keys.iter().filter(|key| row_keys.contains(key)).map(|key| (key.clone(), Some(Bytes::new())));
    let mut rows = Entries::from_iter(rows);
    remove_dead_rows(context, service, &mut rows)?;
    let (ring_length, first_index) = (context.limits.max_retained_event_count, read_purged_end(context, service)?);
    let is_purged = |key: &Key| {
        let distance = head.next_event_index.checked_sub(1 + read_key_number(key, 1));
        distance.is_some_and(|distance| head.next_event_index - 1 - distance % ring_length < first_index)
    };
    let is_dead = |key: &Key| rows.get(key) == Some(&None) || (key[0] == Table::Event as u8 && is_purged(key));
    Ok(keys.into_iter().partition(is_dead))
}

/// Returns the page that starts at `cursor`, a key of the state tree, and the number of entries that it visited.
pub fn read_snapshot(
    context: &mut BlockContext,
    name: &ServiceName,
    id: u64,
    cursor: &[u8],
) -> CommandResult<(SnapshotPage, usize)> {
    let service = require_service(context, name)?;
    let Some(head) = read_record(context.tree, &build_head_key(id))?.filter(|_| service.snapshot_id == id) else {
        let message = format!(
            "snapshot {id} of {name} has expired, was outgrown by writes, was dropped on full disks or was replaced, or the \
             service was moved or replaced; repeat the export"
        );
        return Err(build_command_error(RejectionReason::Conflict, message));
    };
    let storage_prefix = build_storage_prefix(service.id);
    let ranges = [
        (Table::MethodTimer.build_key(&[service.id]), Table::MethodTimer.build_key(&[service.id + 1])),
        (storage_prefix.clone(), join_key(&storage_prefix, &RESERVED_PREFIX)),
        KeyStore::build_exported_key_range(service.id),
    ];
    let mut ranges = ranges.into_iter().filter(|(_, end)| cursor < &end[..]);
    let (mut entries, mut next_key, mut visited_count) = (Vec::new(), None, 0);
    if cursor < &Table::Event.get_end_key()[..] {
        next_key = read_event_page(context, &service, head, cursor, &mut entries)?;
        visited_count = entries.len();
    } else if let Some((start, end)) = ranges.next() {
        let mut merged;
        (merged, next_key) = read_merged(context, id, cursor.max(&start), &end)?;
        visited_count = merged.len();
        if start == storage_prefix {
            visited_count += remove_dead_rows(context, &service, &mut merged)?;
        }
        for (key, value) in merged {
            let Some(value) = value else { continue };
            if let Some(key) = key.strip_prefix(&storage_prefix[..]) {
                entries.push(StateEntry::Value { key: Bytes::copy_from_slice(key), value });
            } else if key[0] == Table::Idempotency as u8 {
                entries.extend(KeyStore::export_key_entry(id, &key, &value)?);
            } else if read_key_number(&key, 2) < id {
                // The snapshot ID and the sequence numbers of timers come from one counter.
                let due_time = context.state.compute_due_block_time(TimerKey::from_key(&key, 1));
                entries.extend(MethodTimer::decode(&key, &value)?.export_entry(due_time, context.time));
            }
        }
    }
    let next = next_key.or(ranges.next().map(|(start, _)| start)).map(|key| Bytes::copy_from_slice(&key));
    Ok((SnapshotPage { entries: codec::encode(&entries), next }, visited_count))
}

/// Appends the head, or else starts below the index in `cursor`, and appends events. Returns the next such cursor.
///
/// The newest event comes first, so that events which expire during the export leave no gap.
fn read_event_page(
    context: &BlockContext,
    service: &Service,
    head: ServiceHead,
    cursor: &[u8],
    entries: &mut Vec<StateEntry>,
) -> Result<Option<Key>, StateError> {
    let mut end_index = head.next_event_index;
    let first_index = read_purged_end(context, service)?;
    let start_index = end_index.saturating_sub(context.limits.max_retained_event_count).max(first_index);
    match cursor.last_chunk() {
        Some(index) => end_index = end_index.min(EventIndex::from_be_bytes(*index)),
        None => entries.push(StateEntry::Head(head)),
    }
    let mut bytes = 0;
    for index in (start_index..end_index).rev() {
        if bytes >= PAGE_BYTES {
            return Ok(Some(Table::Event.build_key(&[index + 1])));
        }
        let key = context.build_event_key(service, index);
        let Some(value) = read_snapshot_value(context, service, &key)? else { break };
        bytes += measure_entry(&key, Some(&value));
        entries.push(StateEntry::Event { index, event: decode_record(&key, &value)? });
    }
    Ok(None)
}

/// Returns the end of the events that were purged and not erased at the time of the snapshot of `service`.
fn read_purged_end(context: &BlockContext, service: &Service) -> Result<EventIndex, StateError> {
    let purge_key = build_storage_key(service.id, &build_purge_key());
    let purged_events =
        read_snapshot_value(context, service, &purge_key)?.map(|value| decode_record(&purge_key, &value));
    Ok(purged_events.transpose()?.map_or(0, |events: PurgedEvents| events.end))
}

/// Returns the value that `key` had at the time of the snapshot of `service`.
fn read_snapshot_value(context: &BlockContext, service: &Service, key: &[u8]) -> Result<Option<Bytes>, StateError> {
    read_record(context.tree, &build_preimage_key(service.snapshot_id, key))?.map_or_else(|| context.tree.get(key), Ok)
}

/// Returns the key of the preimage which states that the range tombstone `key` is newer than the snapshot of `service`, or `None`
/// if `key` is no tombstone. It is outside the preimages of the levels, so that no search of those passes it.
fn build_absence_key(service: &Service, key: &[u8]) -> Option<Key> {
    let prefix = build_storage_prefix(service.id);
    let suffix = key.strip_prefix(&prefix[..])?.strip_prefix(&RESERVED_PREFIX[..])?;
    let absent_key = join_key(&join_key(&prefix, &RangeTombstone::build_end_key(LEVEL_COUNT)), suffix);
    (key[prefix.len()..] != build_purge_key()[..]).then(|| build_preimage_key(service.snapshot_id, &absent_key))
}

/// Returns whether `key` has been written since the snapshot of `service`.
fn has_preimage(context: &BlockContext, service: &Service, key: &[u8]) -> Result<bool, StateError> {
    let has_entry = |key: Key| context.tree.get(&key).map(|value| value.is_some());
    Ok(has_entry(build_preimage_key(service.snapshot_id, key))?
        || build_absence_key(service, key).map_or(Ok(false), has_entry)?)
}

/// Removes the `rows` that were dead at the time of the snapshot of `service`, and returns the number of visited tombstones.
///
/// **Invariant:** it visits at most one current tombstone and one preimage per row and level.
fn remove_dead_rows(context: &BlockContext, service: &Service, rows: &mut Entries) -> Result<usize, StateError> {
    let prefixes = [Key::new(), build_preimage_key(service.snapshot_id, &[])];
    let sources = (0..LEVEL_COUNT).flat_map(|level| prefixes.iter().map(move |prefix| (level, &prefix[..])));
    sources.map(|source| apply_tombstones(context, service, source, rows)).sum()
}

/// As [`remove_dead_rows`], for the tombstones of `level` after `prefix`: the current ones if it is empty, and else the preimages.
fn apply_tombstones(
    context: &BlockContext,
    service: &Service,
    (level, prefix): (u8, &[u8]),
    rows: &mut Entries,
) -> Result<usize, StateError> {
    let build_key = |key: &[u8]| build_storage_key(service.id, key);
    let (prefix_length, mut visited_count) = (build_key(&[]).len(), 0);
    let end_key = join_key(prefix, &build_key(&RangeTombstone::build_end_key(level)));
    let mut next_row_key = rows.keys().next().cloned();
    while let Some(row_key) = next_row_key.take() {
        let start_key = build_key(&RangeTombstone::build_search_key(level, &row_key[prefix_length..]));
        scan_records(context.tree, &join_key(prefix, &start_key), &end_key, |full_key, value| {
            visited_count += 1;
            let key = &full_key[prefix.len()..];
            let value =
                if prefix.is_empty() { Some(Bytes::copy_from_slice(value)) } else { decode_record(full_key, value)? };
            // Only version 4 has saved the absence of a tombstone here.
            let Some(value) = value else { return Ok(true) };
            let RangeTombstone { start, end } = RangeTombstone::decode(&key[prefix_length..], &value);
            if !prefix.is_empty() || !has_preimage(context, service, key)? {
                rows.range_mut(build_key(&start)..build_key(&end)).for_each(|(_, value)| *value = None);
            }
            next_row_key = rows.range(build_key(&end)..).next().map(|(key, _)| key.clone());
            Ok(false)
        })?;
    }
    Ok(visited_count)
}

/// Returns the first entries of a key range at the time of the snapshot, and the key after them if it has more.
fn read_merged(
    context: &BlockContext,
    snapshot_id: u64,
    start: &[u8],
    end: &[u8],
) -> Result<(Entries, Option<Key>), StateError> {
    let (mut entries, mut next_key) = (Entries::new(), None);
    let mut scan_page = |prefix: &[u8], end: &[u8], next_key: &mut Option<Key>| {
        let mut bytes = 0;
        scan_records(context.tree, &join_key(prefix, start), &join_key(prefix, end), |full_key, value| {
            let key = Key::from_slice(&full_key[prefix.len()..]);
            if bytes >= PAGE_BYTES {
                *next_key = Some(key);
                return Ok(false);
            }
            let value =
                if prefix.is_empty() { Some(Bytes::copy_from_slice(value)) } else { decode_record(full_key, value)? };
            bytes += measure_entry(&key, value.as_ref());
            entries.insert(key, value);
            Ok(true)
        })
    };
    scan_page(&[], end, &mut next_key)?;
    let scanned_end = next_key.clone().unwrap_or_else(|| Key::from_slice(end));
    scan_page(&Table::Preimage.build_key(&[snapshot_id]), &scanned_end, &mut next_key)?;
    let mut bytes = 0;
    let first_excess = entries.iter().find(|(key, value)| {
        let is_full = bytes >= PAGE_BYTES;
        bytes += measure_entry(key, value.as_ref());
        is_full
    });
    let next_key = first_excess.map(|(key, _)| key.clone()).into_iter().chain(next_key).min();
    if let Some(next_key) = &next_key {
        entries.split_off(next_key);
    }
    Ok((entries, next_key))
}

/// Takes a snapshot outside a running group, and returns it with the module.
pub fn start_extraction(
    context: &mut BlockContext,
    name: &ServiceName,
    allows_incomplete: bool,
) -> CommandResult<(SnapshotDescription, Bytes)> {
    let module_id = require_service(context, name)?.module_id;
    if !allows_incomplete && context.state.moves.is_arriving(name) {
        let message = format!("service {name} had just moved, and may lack queued calls; allow an incomplete export");
        return Err(build_command_error(RejectionReason::Conflict, message));
    }
    Ok((take_snapshot(context, name, allows_incomplete)?, read_module_code(context, module_id)?))
}

/// Returns the first current rows of `name` with `start <= key < end`, and the number of entries that it visited.
pub(super) fn scan_storage(
    context: &mut BlockContext,
    name: &ServiceName,
    start: &[u8],
    end: Option<&[u8]>,
) -> CommandResult<(StoragePage, usize)> {
    // No snapshot has the ID 0, so no preimage hides a current value.
    let service = Service { snapshot_id: 0, ..require_service(context, name)? };
    let end = end.unwrap_or(&RESERVED_PREFIX).min(&RESERVED_PREFIX[..]);
    let (prefix, build_key) = (build_storage_prefix(service.id), |key| build_storage_key(service.id, key));
    let (mut rows, next_key) = read_merged(context, 0, &build_key(start.min(end)), &build_key(end))?;
    let visited_count = rows.len() + remove_dead_rows(context, &service, &mut rows)?;
    let strip_prefix = |key: Key| Bytes::copy_from_slice(&key[prefix.len()..]);
    let entries = rows.into_iter().filter_map(|(key, value)| Some((strip_prefix(key), value?))).collect();
    let module = read_module_digest(context, service.module_id)?;
    Ok((StoragePage { module, time: context.time, entries, next: next_key.map(strip_prefix) }, visited_count))
}
