//! The queue of unused modules and unfinished imports, which are examined `reclaim_delay_ms` after their last change.
//!
//! An idle group makes no block for it: capacity matters only while blocks run.

use serde::{Deserialize, Serialize};
use ssc_types::{ServiceName, StateError, StateWrite, Timestamp, codec};

use super::import::reclaim_import;
use super::module_store::reclaim_module;
use crate::block::context::BlockContext;
use crate::lifecycle::reclaim::STAGE_BUDGET_BYTES;
use crate::state::keys::{Table, decode_record, read_key_number, scan_records};

const MAX_EXAMINED_COUNT: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub enum Retained {
    Module(u64),
    /// The name and the ID of the staged service.
    Import(ServiceName, u64),
}

/// The result of examining a [`Retained`].
pub enum Retention {
    /// It is deleted or in use.
    Ended,
    /// The delay restarts at this time.
    Since(Timestamp),
    /// The budget of the block is used up.
    Unfinished,
}

pub(super) fn is_reclaim_due(context: &BlockContext, changed_time: Timestamp) -> bool {
    context.state.clock.served_time.get_ms_since(changed_time) >= context.limits.reclaim_delay_ms
}

pub(super) fn schedule_reclaim(context: &mut BlockContext, changed_time: Timestamp, retained: &Retained) {
    let counters = &mut context.state.counters;
    let key = Table::Retention.build_key(&[changed_time.0, counters.allocate_sequence()]);
    context.tree.put_new(&key, codec::encode(retained));
    counters.first_retention_time = Some(counters.first_retention_time.unwrap_or(changed_time).min(changed_time));
}

/// Examines the first entries that are due. It must precede the tasks of the block, whose suspensions are not stored.
pub fn reclaim_unused(context: &mut BlockContext) -> Result<(), StateError> {
    let Some(first_time) = context.state.counters.first_retention_time.filter(|time| is_reclaim_due(context, *time))
    else {
        return Ok(());
    };
    let mut entries = Vec::new();
    let (start, end) = (Table::Retention.build_key(&[first_time.0]), Table::Retention.get_end_key());
    scan_records(context.tree, &start, &end, |key, value| {
        entries.push((key.to_vec(), decode_record(key, value)?));
        Ok(entries.len() <= MAX_EXAMINED_COUNT)
    })?;
    context.state.counters.first_retention_time = None;
    let mut budget_bytes = STAGE_BUDGET_BYTES;
    for (index, (key, retained)) in entries.into_iter().enumerate() {
        let time = Timestamp(read_key_number(&key, 0));
        let retention = match &retained {
            _ if index == MAX_EXAMINED_COUNT || !is_reclaim_due(context, time) => Retention::Unfinished,
            Retained::Module(id) => reclaim_module(context, *id, &mut budget_bytes)?,
            Retained::Import(name, id) => reclaim_import(context, name, *id)?,
        };
        match retention {
            Retention::Ended => {}
            Retention::Since(time) => schedule_reclaim(context, time, &retained),
            Retention::Unfinished => {
                let first_time = &mut context.state.counters.first_retention_time;
                *first_time = Some(first_time.unwrap_or(time).min(time));
                break;
            }
        }
        context.tree.delete(&key);
    }
    Ok(())
}
