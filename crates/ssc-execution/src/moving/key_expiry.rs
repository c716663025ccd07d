//! The retention of copied idempotency keys, which stops until their service is installed.
//!
//! A handoff can take any time to arrive, and no client can retry meanwhile. So a staged key has an expiry that no clock
//! reaches, and that encodes its remaining lifetime. After the installation, each block converts one page of those expiries.
//!
//! The source may have to install the service itself, so from the handoff on it stages the keys that it retains, also in pages.

use std::ops::ControlFlow;

use ssc_types::{Bytes, StateError, StateWrite, Timestamp};

use crate::context::BlockContext;
use crate::disk_space::DiskLevel;
use crate::idempotency::KeyStore;
use crate::keys::{Key, Table, read_record};
use crate::reclaim::{ENTRY_COST_BYTES, STAGE_BUDGET_BYTES, advance_cursor, list_cursors};

/// The expiry of a staged key is this time plus its remaining lifetime.
pub(super) const STAGING_TIME: Timestamp = Timestamp(1 << 60);
/// The interval of the blocks that an idle group makes while the conversion waits for disk space.
const SPACE_POLL_INTERVAL_MS: u64 = 1_000;

/// Returns the served time until an entry with `expiry` expires, whether it is staged or not.
pub(super) fn compute_lifetime_ms(context: &BlockContext, expiry: Timestamp) -> u64 {
    expiry.get_ms_since(if expiry >= STAGING_TIME { STAGING_TIME } else { context.state.clock.served_time })
}

/// Schedules the conversion for a service that is being installed.
pub(super) fn schedule_key_expiries(context: &mut BlockContext, service_id: u64) {
    advance_cursor(context, Table::StagedKeyCursor, service_id, Some(KeyStore::build_exported_key_range(service_id).0));
    context.state.moves.has_staged_keys = true;
}

/// The key of the served time at the handoff of a service whose retained keys are being staged.
fn build_handoff_time_key(service_id: u64) -> Key {
    Table::RetainedBatch.build_key(&[service_id])
}

/// Schedules the opposite conversion for a service that is being handed off.
pub(super) fn schedule_key_staging(context: &mut BlockContext, service_id: u64) {
    context.tree.put_record(&build_handoff_time_key(service_id), &context.state.clock.served_time, false);
    schedule_key_expiries(context, service_id);
}

/// Undoes [`schedule_key_staging`], but not the conversions so far.
pub(super) fn cancel_key_staging(
    context: &mut BlockContext,
    service_ids: impl Iterator<Item = u64>,
) -> Result<(), StateError> {
    for service_id in service_ids {
        context.tree.delete(&build_handoff_time_key(service_id));
        advance_cursor(context, Table::StagedKeyCursor, service_id, None);
    }
    update_staged_key_flag(context)
}

fn update_staged_key_flag(context: &mut BlockContext) -> Result<(), StateError> {
    context.state.moves.has_staged_keys = !list_cursors(context, Table::StagedKeyCursor)?.is_empty();
    Ok(())
}

/// Converts the expiries of the next keys of installed and of retained services.
pub(super) fn convert_key_expiries(context: &mut BlockContext) -> Result<(), StateError> {
    if !context.state.moves.has_staged_keys {
        return Ok(());
    }
    if !context.has_disk_space(DiskLevel::Files, STAGE_BUDGET_BYTES) {
        context.state.moves.key_conversion_time = context.state.clock.timer_time.add_ms(SPACE_POLL_INTERVAL_MS);
        return Ok(());
    }
    context.state.moves.key_conversion_time = Timestamp(0);
    let mut budget_bytes = STAGE_BUDGET_BYTES;
    for (service_id, cursor) in list_cursors(context, Table::StagedKeyCursor)? {
        let (end, mut entries, mut next_key) = (KeyStore::build_exported_key_range(service_id).1, Vec::new(), None);
        let (old_start_time, new_start_time) = match read_record(context.tree, &build_handoff_time_key(service_id))? {
            Some(handoff_time) => (handoff_time, STAGING_TIME),
            None => (STAGING_TIME, context.state.clock.served_time),
        };
        context.tree.scan_with_expiries(&cursor, &end, |key, value, expiry| {
            if budget_bytes == 0 {
                next_key = Some(Key::from_slice(key));
                return ControlFlow::Break(());
            }
            budget_bytes = budget_bytes.saturating_sub(value.len() as u64 + ENTRY_COST_BYTES);
            if let Some(expiry) = expiry.filter(|expiry| (*expiry >= STAGING_TIME) == (old_start_time == STAGING_TIME))
            {
                entries.push((
                    Key::from_slice(key),
                    Bytes::copy_from_slice(value),
                    expiry.get_ms_since(old_start_time),
                ));
            }
            ControlFlow::Continue(())
        })?;
        for (key, value, lifetime_ms) in entries {
            context.state.disk.add_written_bytes(value.len() as u64);
            context.tree.put_expiring(&key, value, new_start_time.add_ms(lifetime_ms));
        }
        if !advance_cursor(context, Table::StagedKeyCursor, service_id, next_key) {
            return Ok(());
        }
    }
    update_staged_key_flag(context)
}
