//! The gradual removal of deleted services: first their invocations are aborted, then their state is deleted.
//!
//! Aborting takes precedence over all storage, so that a large service does not delay the callers of another.

use std::ops::RangeInclusive;

use ssc_types::{Bytes, StateError, StateRead, StateWrite, Timestamp, codec};

use crate::block::abort::abort_invocation;
use crate::block::context::BlockContext;
use crate::guest::storage::compute_entry_bytes;
use crate::requests::idempotency::erase_idempotency_keys;
use crate::resources::cost::ENTRY_COST_BYTES;
use crate::scheduler::task::InvocationKey;
use crate::scheduler::timers::MethodTimer;
use crate::scheduler::waits::TimerKey;
use crate::state::keys::{
    Key, Table, build_storage_end, build_storage_prefix, read_key_number, read_record, read_required, scan_records,
};
use crate::state::services::Service;

/// The size of the entries that one block visits in each of the two stages.
pub const STAGE_BUDGET_BYTES: u64 = 2 << 20;

/// The entries that one step visits, with their sizes, and the key at which the next step starts.
pub struct Page {
    pub entries: Vec<(Key, u64)>,
    pub next_key: Option<Key>,
}

/// Starts the removal of `service`, to which no name refers.
pub fn start_reclaiming(context: &mut BlockContext, service: &Service) {
    let (service_id, event_bytes) = (service.id, service.events.usage.get_bytes());
    if event_bytes > 0 {
        context.tree.put(&Table::DeletedEventBytes.build_key(&[service_id]), codec::encode(&event_bytes));
    }
    context.state.counters.deleted_service_count += 1;
    advance_cursor(context, Table::AbortingService, service_id, Some(Table::Invocation.build_key(&[service_id])));
}

/// Erases the deleted service `service_id` from its first key on, whatever its removal has reached.
pub fn restart_reclaiming(context: &mut BlockContext, service_id: u64) -> Result<(), StateError> {
    for table in [Table::AbortingService, Table::ErasingService] {
        if context.tree.get(&table.build_key(&[service_id]))?.is_some() {
            advance_cursor(context, table, service_id, None);
            context.state.counters.deleted_service_count -= 1;
        }
    }
    start_reclaiming(context, &Service { id: service_id, ..Service::default() });
    Ok(())
}

/// Returns whether the removal of a service with one of `service_ids` is unfinished.
pub fn has_deleted_service(context: &BlockContext, service_ids: RangeInclusive<u64>) -> Result<bool, StateError> {
    let mut is_found = false;
    for table in [Table::AbortingService, Table::ErasingService] {
        let [start, end] = [*service_ids.start(), service_ids.end() + 1].map(|id| table.build_key(&[id]));
        scan_records(context.tree, &start, &end, |_, _| {
            is_found = true;
            Ok(false)
        })?;
    }
    Ok(is_found)
}

pub fn reclaim_deleted_services(context: &mut BlockContext) -> Result<(), StateError> {
    if context.state.counters.deleted_service_count == 0 || context.compute_stage_budget_bytes() == 0 {
        return Ok(());
    }
    let mut budget_bytes = STAGE_BUDGET_BYTES;
    for (service_id, cursor) in list_cursors(context, Table::AbortingService)? {
        let page = read_page(context, &cursor, &Table::Invocation.build_key(&[service_id + 1]), &mut budget_bytes)?;
        for (key, _) in page.entries {
            abort_invocation(context, InvocationKey { service_id, invocation_id: read_key_number(&key, 1) })?;
        }
        if !advance_cursor(context, Table::AbortingService, service_id, page.next_key) {
            break;
        }
        advance_cursor(context, Table::ErasingService, service_id, Some(Table::Idempotency.build_key(&[service_id])));
    }
    let mut budget_bytes = STAGE_BUDGET_BYTES;
    let throttled_ids = context.state.moves.list_throttled_ids();
    for (service_id, mut cursor) in list_cursors(context, Table::ErasingService)? {
        if throttled_ids.contains(&service_id) {
            continue;
        }
        if cursor[0] == Table::Idempotency as u8 {
            if let next_key @ Some(_) = erase_idempotency_keys(context, service_id, &cursor, &mut budget_bytes)? {
                advance_cursor(context, Table::ErasingService, service_id, next_key);
                break;
            }
            cursor = Table::Event.build_key(&[service_id]);
        }
        if cursor[0] == Table::Event as u8 {
            if let next_key @ Some(_) = erase_events(context, service_id, &cursor, &mut budget_bytes)? {
                advance_cursor(context, Table::ErasingService, service_id, next_key);
                break;
            }
            cursor = Table::MethodTimer.build_key(&[service_id]);
        }
        if cursor[0] == Table::MethodTimer as u8 {
            if let next_key @ Some(_) = erase_timers(context, service_id, &cursor, &mut budget_bytes)? {
                advance_cursor(context, Table::ErasingService, service_id, next_key);
                break;
            }
            cursor = build_storage_prefix(service_id);
        }
        let page = read_page(context, &cursor, &build_storage_end(service_id), &mut budget_bytes)?;
        let tombstone_bytes = page.entries.iter().map(|(key, _)| compute_entry_bytes(key, &[])).sum();
        context.add_write_debt(tombstone_bytes, context.compute_write_budget_bytes());
        for (key, entry_bytes) in page.entries {
            context.tree.delete(&key);
            context.state.counters.storage_bytes -= entry_bytes;
        }
        if !advance_cursor(context, Table::ErasingService, service_id, page.next_key) {
            break;
        }
        context.state.counters.deleted_service_count -= 1;
        budget_bytes = budget_bytes.saturating_sub(context.delete_log(service_id)? * ENTRY_COST_BYTES);
        if budget_bytes == 0 {
            break;
        }
    }
    Ok(())
}

/// Deletes one page of events from `cursor` on, and returns the next key. The last page frees their capacity.
fn erase_events(
    context: &mut BlockContext,
    service_id: u64,
    cursor: &[u8],
    budget_bytes: &mut u64,
) -> Result<Option<Key>, StateError> {
    let bytes_key = Table::DeletedEventBytes.build_key(&[service_id]);
    let Some(event_bytes) = read_record::<u64>(context.tree, &bytes_key)? else { return Ok(None) };
    let page = read_page(context, cursor, &Table::Event.build_key(&[service_id + 1]), budget_bytes)?;
    page.entries.iter().for_each(|(key, _)| context.tree.delete(key));
    if page.next_key.is_none() {
        context.tree.delete(&bytes_key);
        context.state.counters.storage_bytes -= event_bytes;
    }
    Ok(page.next_key)
}

/// Deletes one page of timers from `cursor` on, and returns the next key. Their queued tasks do nothing.
fn erase_timers(
    context: &mut BlockContext,
    service_id: u64,
    cursor: &[u8],
    budget_bytes: &mut u64,
) -> Result<Option<Key>, StateError> {
    let page = read_page(context, cursor, &Table::MethodTimer.build_key(&[service_id + 1]), budget_bytes)?;
    for (key, _) in page.entries {
        let timer = MethodTimer::decode(&key, &read_required(context.tree, &key)?)?;
        let timer_key = TimerKey { due_time: Timestamp(read_key_number(&key, 1)), sequence: read_key_number(&key, 2) };
        context.delete_timer(service_id, timer_key, &timer)?;
        context.output.statistics.failed_timer_count += 1;
    }
    context.add_cancelled_tasks(service_id, i64::MIN)?;
    context.erase_waiting_timer_service(service_id)?;
    Ok(page.next_key)
}

/// Returns the first services in the stage `table`, each with its next key.
pub fn list_cursors(context: &BlockContext, table: Table) -> Result<Vec<(u64, Key)>, StateError> {
    let mut cursors = Vec::new();
    scan_records(context.tree, &table.build_key(&[]), &table.get_end_key(), |key, cursor| {
        cursors.push((read_key_number(key, 0), Key::from_slice(cursor)));
        Ok(cursors.len() < 256)
    })?;
    Ok(cursors)
}

/// Stores `next_key`, or removes the service from the stage `table` and returns `true` if there is none.
pub fn advance_cursor(context: &mut BlockContext, table: Table, service_id: u64, next_key: Option<Key>) -> bool {
    let key = table.build_key(&[service_id]);
    match &next_key {
        Some(next_key) => context.tree.put(&key, Bytes::copy_from_slice(next_key)),
        None => context.tree.delete(&key),
    }
    next_key.is_none()
}

pub fn read_page(context: &BlockContext, start: &[u8], end: &[u8], budget_bytes: &mut u64) -> Result<Page, StateError> {
    let mut page = Page { entries: Vec::new(), next_key: None };
    scan_records(context.tree, start, end, |key, value| {
        if *budget_bytes == 0 {
            page.next_key = Some(Key::from_slice(key));
            return Ok(false);
        }
        let entry_bytes = compute_entry_bytes(key, value);
        *budget_bytes = budget_bytes.saturating_sub(entry_bytes + ENTRY_COST_BYTES);
        page.entries.push((Key::from_slice(key), entry_bytes));
        Ok(true)
    })?;
    Ok(page)
}
