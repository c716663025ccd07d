//! The records of requests and signed reads. They keep their keys, and version 2 must know that no chunk refers to them.

use std::ops::ControlFlow;

use anyhow::Result;
use ssc_store::StateTree;
use ssc_types::{Direction, Registry, StateRead, StateWrite, Timestamp, codec};

/// The tables of records, each with that of its chunks.
const TABLES: [(u8, u8); 2] = [(0x06, 0x7c), (0x08, 0x7d)];

pub fn mark_request_records(tree: &mut StateTree, _: &Registry) -> Result<()> {
    for (record_table, chunk_table) in TABLES {
        let mut max_expiry = None;
        tree.scan(&[record_table], &[record_table + 1], Direction::Reverse, &mut |key, _| {
            max_expiry = key[1..].first_chunk().map(|bytes| Timestamp(u64::from_be_bytes(*bytes)));
            ControlFlow::Break(())
        })?;
        if let Some(expiry) = max_expiry {
            tree.put(&[chunk_table], codec::encode(&expiry));
        }
    }
    Ok(())
}
