//! Suspended invocations. Version 3 checks their writes against a later module only if it has deployed that itself.

use std::ops::ControlFlow;

use anyhow::Result;
use ssc_store::StateTree;
use ssc_types::{Direction, Registry, StateRead, StateWrite, codec};

use super::visit_table;

const SERVICE_TABLE: u8 = 0x02;
const INVOCATION_TABLE: u8 = 0x33;
const MIGRATED_INVOCATIONS_TABLE: u8 = 0x5f;

pub fn mark_invocations(tree: &mut StateTree, _: &Registry) -> Result<()> {
    let build_key = |table: u8, service_id: u64| [&[table][..], &service_id.to_be_bytes()].concat();
    visit_table(tree, SERVICE_TABLE, |tree, service| {
        let ((service_id, module_id), mut last_id) = (postcard::take_from_bytes::<(u64, u64)>(&service.value)?.0, None);
        let [start, end] = [service_id, service_id + 1].map(|id| build_key(INVOCATION_TABLE, id));
        tree.scan(&start, &end, Direction::Reverse, &mut |key, _| {
            last_id = key.last_chunk().copied().map(u64::from_be_bytes);
            ControlFlow::Break(())
        })?;
        if let Some(last_id) = last_id {
            tree.put(&build_key(MIGRATED_INVOCATIONS_TABLE, service_id), codec::encode(&(last_id, module_id)));
        }
        Ok(())
    })
}
