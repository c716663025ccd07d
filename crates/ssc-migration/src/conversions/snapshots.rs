//! Exports in progress. A snapshot of version 2 has a head record, and covers events and idempotency keys.
//!
//! Version 1 saved no preimages of those, so a converted snapshot has the content of an export file of version 1.

use anyhow::Result;
use ssc_store::{StateEntry, StateTree};
use ssc_types::{Bytes, Registry, StateRead, StateWrite, Timestamp, codec};

use super::{visit_range, visit_table};

const SERVICE_TABLE: u8 = 0x02;
const SNAPSHOT_TABLE: u8 = 0x54;
const PREIMAGE_TABLE: u8 = 0x55;
const IDEMPOTENCY_TABLE: u8 = 0x5c;
const MIN_LIFETIME_MS: u64 = 600_000;
const BYTES_PER_LIFETIME_MS: u64 = 1 << 10;
const MIN_PREIMAGE_BYTES: u64 = 64 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 64;

type EventHead = (u64, u64, bool, [u64; 2], Timestamp);
/// The ID, four numbers that do not matter here, the events and the snapshot ID.
type Service = (u64, [u64; 4], EventHead, u64);

fn build_key(table: u8, id: u64, suffix: &[u8]) -> Vec<u8> {
    [&[table][..], &id.to_be_bytes(), suffix].concat()
}

pub fn convert_snapshots(tree: &mut StateTree, _: &Registry) -> Result<()> {
    if tree.read_entries(&[SNAPSHOT_TABLE], &[SNAPSHOT_TABLE + 1], 1)?.is_empty() {
        return Ok(());
    }
    visit_table(tree, SERVICE_TABLE, |tree, StateEntry { key, value, .. }| {
        let (name, (service_id, _, _, snapshot_id)) = (str::from_utf8(&key[1..])?, codec::decode::<Service>(&value)?);
        let Some(snapshot) = tree.get(&build_key(SNAPSHOT_TABLE, snapshot_id, &[]))? else { return Ok(()) };
        let (expiry, free_bytes) = codec::decode(&snapshot)?;
        let provenance = (name, name, Some(compute_snapshot_time(tree, snapshot_id, expiry, free_bytes)?));
        let (next_event_index, has_been_subscribed, one_way_failure_count) = (0u64, false, 0u64);
        let head = codec::encode(&(provenance, next_event_index, has_been_subscribed, one_way_failure_count));
        tree.put_expiring(&build_key(SNAPSHOT_TABLE, snapshot_id, &[0; 8]), head, expiry);
        let [start, end] = [0, 2].map(|section| build_key(IDEMPOTENCY_TABLE, service_id, &[section]));
        visit_range(tree, &start, &end, |tree, entry| {
            let preimage = codec::encode(&None::<Bytes>);
            tree.put_expiring(&build_key(PREIMAGE_TABLE, snapshot_id, &entry.key), preimage, expiry);
            Ok(())
        })
    })
}

/// The lifetime and the allowance for preimages were both derived from the storage size at that time.
fn compute_snapshot_time(
    tree: &mut StateTree,
    snapshot_id: u64,
    expiry: Timestamp,
    free_bytes: u64,
) -> Result<Timestamp> {
    let [start, end] = [snapshot_id, snapshot_id + 1].map(|id| build_key(PREIMAGE_TABLE, id, &[]));
    let mut allowance_bytes = free_bytes;
    visit_range(tree, &start, &end, |_, StateEntry { key, value, .. }| {
        let value_bytes = codec::decode::<Option<Bytes>>(&value)?.map_or(0, |value| value.len());
        allowance_bytes += (key.len() - start.len() + value_bytes + ENTRY_OVERHEAD_BYTES) as u64;
        Ok(())
    })?;
    let storage_bytes = allowance_bytes.saturating_sub(MIN_PREIMAGE_BYTES) / 2;
    Ok(Timestamp(expiry.0.saturating_sub(MIN_LIFETIME_MS + storage_bytes / BYTES_PER_LIFETIME_MS)))
}
