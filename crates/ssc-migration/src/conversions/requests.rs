//! The records of requests and signed reads. They keep their keys, and version 2 must know that no chunk refers to them.

use std::ops::ControlFlow;

use anyhow::Result;
use ssc_store::StateTree;
use ssc_types::{Direction, Registry, StateRead, StateWrite, Timestamp, codec};

/// The tables of records, each with that of its chunks.
const TABLES: [(u8, u8); 2] = [(0x06, 0x7c), (0x08, 0x7d)];

const DELEGATED_UPDATE_TABLE: u8 = 0x5d;

/// Returns the expiry or the bucket with which the last key of `table` starts. A bucket is named by its last expiry.
fn find_max_expiry(tree: &StateTree, table: u8) -> Result<Option<Timestamp>> {
    let mut max_expiry = None;
    tree.scan(&[table], &[table + 1], Direction::Reverse, &mut |key, _| {
        max_expiry = key[1..].first_chunk().map(|bytes| Timestamp(u64::from_be_bytes(*bytes)));
        ControlFlow::Break(())
    })?;
    Ok(max_expiry)
}

pub fn mark_request_records(tree: &mut StateTree, _: &Registry) -> Result<()> {
    for (record_table, chunk_table) in TABLES {
        if let Some(expiry) = find_max_expiry(tree, record_table)? {
            tree.put(&[chunk_table], codec::encode(&expiry));
        }
    }
    Ok(())
}

/// Records up to which expiry a request may lack the service by which a device looks it up.
pub fn write_last_request_expiry(tree: &mut StateTree, _: &Registry) -> Result<()> {
    let (record_table, chunk_table) = TABLES[0];
    if let Some(expiry) = find_max_expiry(tree, record_table)?.max(find_max_expiry(tree, chunk_table)?) {
        tree.put(&[DELEGATED_UPDATE_TABLE], codec::encode(&expiry));
    }
    Ok(())
}
