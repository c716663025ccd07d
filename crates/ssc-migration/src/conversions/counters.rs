//! The counters of a group, which start with the protocol version.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{GroupId, Registry, Timestamp};

use super::convert_table;

const COUNTERS_TABLE: u8 = 0x01;

#[derive(Serialize, Deserialize)]
struct Counters {
    last_sequence: u64,
    last_service_id: u64,
    last_module_id: u64,
    storage_bytes: u64,
    first_timer: Option<(Timestamp, u64)>,
    timer_count: u64,
    deleted_service_count: u64,
    first_retention_time: Option<Timestamp>,
    block_time: Timestamp,
    gap_end_time: Timestamp,
    unavailable_groups: Vec<GroupId>,
    resident_modules: Vec<(u64, u64)>,
}

pub fn convert_counters(tree: &mut StateTree, _: &Registry) -> Result<()> {
    convert_table(tree, COUNTERS_TABLE, |(_, counters): (u32, Counters)| (3u32, counters))
}
