//! Converts the records of the state whose layout has changed. Tables that are not named here are not read.
//!
//! To convert a table, add a module with frozen copies of its old and its new record type, and list its function in
//! [`CONVERSIONS`]. A conversion must be a function of the state and the genesis registry alone.

mod counters;
mod idempotency;
mod invocations;
mod modules;
mod requests;
mod snapshots;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ssc_store::{StateEntry, StateTree};
use ssc_types::{Bytes, Registry, StateWrite, Timestamp, codec};

use crate::release::Release;

const PAGE_BYTES: usize = 256 << 10;

type Conversion = fn(&mut StateTree, &Registry) -> Result<()>;

/// Each with the newest release that needs it. They run in this order, and each reads the writes of those before it.
const CONVERSIONS: &[(Release, Conversion)] = &[
    (Release::First, idempotency::convert_idempotency_keys),
    (Release::First, requests::mark_request_records),
    (Release::First, snapshots::convert_snapshots),
    (Release::Second, counters::convert_counters),
    (Release::Second, invocations::mark_invocations),
    (Release::Second, idempotency::write_unassigned_key_expiry),
    (Release::Second, requests::write_last_request_expiry),
    (Release::Second, modules::grant_modules),
];

/// Converts the state after the last block of `release`.
pub fn convert_state(tree: &mut StateTree, genesis: &Registry, release: Release) -> Result<()> {
    let mut conversions = CONVERSIONS.iter().filter(|(newest, _)| release.get_version() <= newest.get_version());
    conversions.try_for_each(|(_, convert)| convert(tree, genesis))
}

/// Calls `visit` for each entry with `start <= key < end`, in bounded memory. It may write any key but the later ones of
/// that range.
fn visit_range(
    tree: &mut StateTree,
    start: &[u8],
    end: &[u8],
    mut visit: impl FnMut(&mut StateTree, StateEntry) -> Result<()>,
) -> Result<()> {
    let mut start = start.to_vec();
    loop {
        let page = tree.read_entries(&start, end, PAGE_BYTES)?;
        let Some(last) = page.last() else { return Ok(()) };
        start = [&last.key[..], &[0]].concat();
        for entry in page {
            let key = entry.key.clone();
            visit(tree, entry).with_context(|| format!("cannot convert the record at key {:02x?}", &key[..]))?;
            tree.flush_migration_writes()?;
        }
    }
}

/// As [`visit_range`], for the table whose keys start with `prefix`.
fn visit_table(
    tree: &mut StateTree,
    prefix: u8,
    visit: impl FnMut(&mut StateTree, StateEntry) -> Result<()>,
) -> Result<()> {
    visit_range(tree, &[prefix], &[prefix + 1], visit)
}

/// Replaces each record of the table with `prefix`, and keeps its key and its expiry.
fn convert_table<Old: DeserializeOwned, New: Serialize>(
    tree: &mut StateTree,
    prefix: u8,
    mut convert: impl FnMut(Old) -> New,
) -> Result<()> {
    visit_table(tree, prefix, |tree, StateEntry { key, value, expiry }| {
        put_entry(tree, &key, codec::encode(&convert(codec::decode(&value)?)), expiry);
        Ok(())
    })
}

/// Sets the value of `key`. The highest `expiry` means none.
pub fn put_entry(tree: &mut StateTree, key: &[u8], value: Bytes, expiry: Timestamp) {
    if expiry == Timestamp(u64::MAX) { tree.put(key, value) } else { tree.put_expiring(key, value, expiry) }
}
