//! Converts the records of the state whose layout has changed. Tables that are not named here are not read.
//!
//! To convert a table, add a module with frozen copies of its old and its new record type, and list its function in
//! [`CONVERSIONS`]. A conversion must be a function of the state and the genesis registry alone.

mod counters;
mod idempotency;
mod snapshots;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ssc_store::{StateEntry, StateTree};
use ssc_types::{Bytes, Registry, StateWrite, Timestamp, codec};

type Conversion = fn(&mut StateTree, &Registry) -> Result<()>;

/// They run in this order, and each reads the writes of those before it.
const CONVERSIONS: &[Conversion] =
    &[counters::convert_counters, idempotency::convert_idempotency_keys, snapshots::convert_snapshots];

/// Converts the state after the last block of version 1.
pub fn convert_state(tree: &mut StateTree, genesis: &Registry) -> Result<()> {
    CONVERSIONS.iter().try_for_each(|convert| convert(tree, genesis))
}

/// Returns all entries of the table whose keys start with `prefix`.
fn read_table(tree: &StateTree, prefix: u8) -> Result<Vec<StateEntry>> {
    Ok(tree.read_entries(&[prefix], &[prefix + 1])?)
}

/// Replaces each record of the table with `prefix`, and keeps its key and its expiry.
fn convert_table<Old: DeserializeOwned, New: Serialize>(
    tree: &mut StateTree,
    prefix: u8,
    mut convert: impl FnMut(Old) -> New,
) -> Result<()> {
    for StateEntry { key, value, expiry } in read_table(tree, prefix)? {
        let old =
            codec::decode(&value).with_context(|| format!("invalid version 1 record at key {:02x?}", &key[..]))?;
        put_entry(tree, &key, codec::encode(&convert(old)), expiry);
    }
    Ok(())
}

/// Sets the value of `key`. The highest `expiry` means none.
pub fn put_entry(tree: &mut StateTree, key: &[u8], value: Bytes, expiry: Timestamp) {
    if expiry == Timestamp(u64::MAX) { tree.put(key, value) } else { tree.put_expiring(key, value, expiry) }
}
