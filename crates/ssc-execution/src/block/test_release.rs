//! The rules of a release with the next protocol version, which exists only in tests. It differs in three ways:
//!
//! - A result: timers may have only half of `max_timer_delay_ms`.
//! - A table: each value of [`Table::Registry`] starts with a marker, which the conversion adds.
//! - A stream message: a group greets each peer once, after it has ordered the upgrade of that peer.

use std::sync::Arc;

use ssc_store::StateTree;
use ssc_types::{Bytes, GroupId, PROTOCOL_VERSION, Registry, StateError, StateRead, StateWrite};

use crate::block::context::BlockContext;
use crate::state::keys::{Key, Table, scan_records};

const TEST_VERSION: u32 = PROTOCOL_VERSION + 1;
/// No variant of a registry record has this index.
const RECORD_MARKER: u8 = 0x55;
const GREETING: &[u8] = &[0x70];
/// Group → nothing, once it was greeted.
const GREETED_TABLE: u8 = 0xf0;

pub fn convert_state(tree: &mut StateTree, version: u32) -> Result<(), StateError> {
    if version != TEST_VERSION {
        return Ok(());
    }
    let mut entries = Vec::new();
    scan_records(tree, &Table::Registry.build_key(&[]), &Table::Registry.get_end_key(), |key, value| {
        entries.push((Key::from_slice(key), wrap_registry_record(TEST_VERSION, Bytes::copy_from_slice(value))));
        Ok(true)
    })?;
    entries.into_iter().for_each(|(key, value)| tree.put(&key, value));
    Ok(())
}

pub fn wrap_registry_record(version: u32, value: Bytes) -> Bytes {
    if version == TEST_VERSION { [&[RECORD_MARKER], &value[..]].concat().into() } else { value }
}

pub fn unwrap_registry_record(version: u32, value: &[u8]) -> Result<&[u8], StateError> {
    let content = if version == TEST_VERSION { value.strip_prefix(&[RECORD_MARKER]) } else { Some(value) };
    content.ok_or_else(|| StateError::Io("a registry record is not converted".into()))
}

pub fn adapt_limits(version: u32, registry: &Arc<Registry>) -> Arc<Registry> {
    let mut registry = registry.clone();
    if version == TEST_VERSION {
        Arc::make_mut(&mut registry).limits.max_timer_delay_ms /= 2;
    }
    registry
}

pub fn send_greetings(context: &mut BlockContext) -> Result<(), StateError> {
    if context.state.protocol_version != TEST_VERSION {
        return Ok(());
    }
    for (peer @ GroupId(index), _) in context.registry.iter_active_groups() {
        let key = [&[GREETED_TABLE][..], &index.to_be_bytes()].concat();
        let is_upgraded = context.registry.get_group_version(peer) == TEST_VERSION;
        if peer != context.group && is_upgraded && context.tree.get(&key)?.is_none() {
            context.tree.put(&key, Bytes::new());
            context.state.streams.push_message(peer, GREETING, false);
        }
    }
    Ok(())
}

/// Returns whether `message` is a greeting, which takes one number of the sequence.
pub fn induct_greeting(context: &mut BlockContext, message: &[u8]) -> bool {
    if message == GREETING {
        assert_eq!(
            context.state.protocol_version, TEST_VERSION,
            "group {} is greeted before its upgrade",
            context.group
        );
        context.state.counters.allocate_sequence();
    }
    message == GREETING
}
