//! The retention of copied idempotency keys, which stops until their service is installed.
//!
//! A handoff can take any time to arrive, and no client can retry meanwhile. So a staged key has an expiry that no clock
//! reaches, and that encodes its remaining lifetime. After the installation, each block converts one page of those expiries.
//!
//! The source may have to install the service itself, so it stages its own keys too, also in pages. A batch is handed off only
//! when all its keys are staged. So a key expires only while its service answers retries.

use std::ops::ControlFlow;

use ssc_types::{Bytes, StateError, StateRead, StateWrite, Timestamp};

use super::source::Batch;
use crate::block::context::BlockContext;
use crate::block::disk_space::{DiskLevel, SMALL_STEP_BYTES};
use crate::lifecycle::reclaim::{STAGE_BUDGET_BYTES, advance_cursor, list_cursors};
use crate::requests::idempotency::KeyStore;
use crate::resources::cost::ENTRY_COST_BYTES;
use crate::state::keys::{Key, Table, decode_record, read_key_number, scan_records};

/// The expiry of a staged key is this time plus its remaining lifetime.
pub(super) const STAGING_TIME: Timestamp = Timestamp(1 << 60);
/// Replaces the batch ID in a staging record from the handoff on, because the move may end before its confirmation.
const RETAINED_BATCH_ID: u64 = u64::MAX;

/// Returns the served time until an entry with `expiry` expires, whether it is staged or not.
pub(super) fn compute_lifetime_ms(context: &BlockContext, expiry: Timestamp) -> u64 {
    expiry.get_ms_since(if expiry >= STAGING_TIME { STAGING_TIME } else { context.state.clock.served_time })
}

/// Schedules the conversion for a service. Its keys become staged if it has a staging record, and otherwise continue to age.
pub(super) fn schedule_key_expiries(context: &mut BlockContext, service_id: u64) {
    advance_cursor(context, Table::StagedKeyCursor, service_id, Some(KeyStore::build_exported_key_range(service_id).0));
    context.state.moves.has_staged_keys = true;
}

/// The key of the *staging record* of a service, which has the ID of the outgoing batch that stages its keys.
fn build_staging_key(service_id: u64) -> Key {
    Table::RetainedBatch.build_key(&[service_id])
}

fn has_staging_record(context: &BlockContext, service_id: u64) -> Result<bool, StateError> {
    Ok(context.tree.get(&build_staging_key(service_id))?.is_some())
}

/// Returns the time from which the retention of a key of the service counts, if that key completes now.
pub fn find_retention_start(context: &BlockContext, service_id: u64) -> Result<Timestamp, StateError> {
    let is_staged = !context.state.moves.outgoing.is_empty() && has_staging_record(context, service_id)?;
    Ok(if is_staged { STAGING_TIME } else { context.state.clock.served_time })
}

/// Starts to stage the keys of the new members of `batch`. A small step of that is done at once.
pub(super) fn start_key_staging(context: &mut BlockContext, batch: &Batch) -> Result<(), StateError> {
    let mut budget_bytes = SMALL_STEP_BYTES;
    for member in &batch.members {
        if !has_staging_record(context, member.id)? {
            context.tree.put_record(&build_staging_key(member.id), &batch.id, false);
            let start_key = KeyStore::build_exported_key_range(member.id).0;
            context.state.moves.has_staged_keys |= !convert_page(context, member.id, &start_key, &mut budget_bytes)?;
        }
    }
    Ok(())
}

/// Returns whether what [`start_key_staging`] has started is complete.
pub(super) fn are_keys_staged(context: &BlockContext, batch: &Batch) -> Result<bool, StateError> {
    for member in &batch.members {
        if context.tree.get(&Table::StagedKeyCursor.build_key(&[member.id]))?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Keeps the keys of a service that is being handed off staged until [`cancel_key_staging`].
pub(super) fn retain_staged_keys(context: &mut BlockContext, service_id: u64) {
    context.tree.put_record(&build_staging_key(service_id), &RETAINED_BATCH_ID, false);
}

/// Continues the retention of the keys that the ended batch `batch_id` has staged and has not handed off.
pub(super) fn resume_key_retention(context: &mut BlockContext, batch_id: u64) -> Result<(), StateError> {
    let (table, mut service_ids) = (Table::RetainedBatch, Vec::new());
    scan_records(context.tree, &table.build_key(&[]), &table.get_end_key(), |key, value| {
        let service_id = read_key_number(key, 0);
        if *key == *build_staging_key(service_id) && decode_record::<u64>(key, value)? == batch_id {
            service_ids.push(service_id);
        }
        Ok(true)
    })?;
    for service_id in service_ids {
        context.tree.delete(&build_staging_key(service_id));
        schedule_key_expiries(context, service_id);
    }
    Ok(())
}

/// Removes the staging records of retained services, whose keys are then erased or installed.
pub(super) fn cancel_key_staging(
    context: &mut BlockContext,
    service_ids: impl Iterator<Item = u64>,
) -> Result<(), StateError> {
    for service_id in service_ids {
        context.tree.delete(&build_staging_key(service_id));
        advance_cursor(context, Table::StagedKeyCursor, service_id, None);
    }
    update_staged_key_flag(context)
}

fn update_staged_key_flag(context: &mut BlockContext) -> Result<(), StateError> {
    context.state.moves.has_staged_keys = !list_cursors(context, Table::StagedKeyCursor)?.is_empty();
    Ok(())
}

/// Converts the expiries of the next keys of installed and of retained services.
///
/// It never waits for free space, because both a move and the expiry of keys free some. Full disks pace it like small overwrites.
pub(super) fn convert_key_expiries(context: &mut BlockContext) -> Result<(), StateError> {
    if !context.state.moves.has_staged_keys {
        return Ok(());
    }
    let is_paced = !context.has_disk_space(DiskLevel::Reserve, STAGE_BUDGET_BYTES);
    let mut budget_bytes =
        if is_paced { context.compute_stage_budget_bytes() } else { u64::MAX }.min(STAGE_BUDGET_BYTES);
    for (service_id, cursor) in list_cursors(context, Table::StagedKeyCursor)? {
        if budget_bytes == 0 || !convert_page(context, service_id, &cursor, &mut budget_bytes)? {
            return Ok(());
        }
    }
    update_staged_key_flag(context)
}

/// Converts the keys of a service from `cursor` on, until `budget_bytes` is used. Returns whether none remains.
fn convert_page(
    context: &mut BlockContext,
    service_id: u64,
    cursor: &[u8],
    budget_bytes: &mut u64,
) -> Result<bool, StateError> {
    let (end, mut entries, mut next_key) = (KeyStore::build_exported_key_range(service_id).1, Vec::new(), None);
    let is_staging = has_staging_record(context, service_id)?;
    context.tree.scan_with_expiries(cursor, &end, |key, value, expiry| {
        if *budget_bytes == 0 {
            next_key = Some(Key::from_slice(key));
            return ControlFlow::Break(());
        }
        *budget_bytes = budget_bytes.saturating_sub(value.len() as u64 + ENTRY_COST_BYTES);
        if let Some(expiry) = expiry.filter(|expiry| (*expiry >= STAGING_TIME) != is_staging) {
            entries.push((Key::from_slice(key), Bytes::copy_from_slice(value), expiry));
        }
        ControlFlow::Continue(())
    })?;
    let start_time = if is_staging { STAGING_TIME } else { context.state.clock.served_time };
    let written_bytes = entries.iter().map(|(key, value, _)| (key.len() + value.len()) as u64).sum();
    context.state.disk.add_written_bytes(written_bytes);
    context.add_write_debt(written_bytes, written_bytes);
    for (key, value, expiry) in entries {
        context.tree.put_expiring(&key, value, start_time.add_ms(compute_lifetime_ms(context, expiry)));
    }
    Ok(advance_cursor(context, Table::StagedKeyCursor, service_id, next_key))
}
