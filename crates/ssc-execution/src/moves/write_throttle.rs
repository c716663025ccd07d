//! Slows the services of a batch whose writes keep it from its handoff.
//!
//! **Invariant:** while a batch has a throttle, its services may send half as much as the destination confirms. So the backlog shrinks
//! until the handoff can travel, and a service that writes less than that never waits. Neither does any once the receipts have stopped.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{ServiceName, StateError, StateWrite, Timestamp};

use super::Moves;
use super::source::{MAX_BYTES_BEFORE_HANDOFF, OutgoingMove};
use crate::block::context::BlockContext;
use crate::state::keys::{Key, Table, read_record};

/// A backlog of this size starts a throttle before the copy is complete, because each page waits behind it.
const MAX_COPY_BACKLOG_BYTES: u64 = 8 << 20;
/// By how much the backlog may grow at the start of a throttle.
const INITIAL_CREDIT_BYTES: u64 = 512 << 10;
/// No service waits for longer than this after the last receipt.
const RECEIPT_TIMEOUT_MS: u64 = 1000;

#[derive(Debug, Serialize, Deserialize)]
pub struct WriteThrottle {
    batch_id: u64,
    /// The backlog above which writers pause.
    max_unconfirmed_bytes: u64,
    /// That of the last receipt, and its timer time.
    confirmed_bytes: u64,
    receipt_time: Timestamp,
    /// What each member has written since the start of the throttle, by ID.
    written_sizes: BTreeMap<u64, u64>,
    /// They run no task.
    paused_services: BTreeSet<ServiceName>,
}

impl WriteThrottle {
    pub(super) fn load(tree: &StateTree, outgoing: &OutgoingMove) -> Result<Option<Self>, StateError> {
        let throttle = read_record::<Self>(tree, &build_throttle_key(outgoing.status.id))?;
        Ok(throttle.filter(|throttle| throttle.batch_id == outgoing.batch.id))
    }

    fn is_exceeded(&self, unconfirmed_bytes: u64, time: Timestamp) -> bool {
        unconfirmed_bytes > self.max_unconfirmed_bytes && time <= self.receipt_time.add_ms(RECEIPT_TIMEOUT_MS)
    }
}

impl Moves {
    /// Returns whether the tasks of `service` wait for a receipt.
    #[inline]
    pub fn is_throttled(&self, service: &ServiceName) -> bool {
        let mut throttles = self.outgoing.values().filter_map(|outgoing| outgoing.batch.throttle.as_ref());
        throttles.any(|throttle| throttle.paused_services.contains(service))
    }
}

pub(super) fn build_throttle_key(move_id: u64) -> Key {
    Table::MoveMembers.build_key(&[move_id, 3])
}

pub(super) fn start_throttle(context: &BlockContext, OutgoingMove { batch, .. }: &mut OutgoingMove) {
    let throttle = WriteThrottle {
        batch_id: batch.id,
        max_unconfirmed_bytes: batch.get_unconfirmed_bytes() + INITIAL_CREDIT_BYTES,
        confirmed_bytes: batch.confirmed_bytes,
        receipt_time: context.state.clock.timer_time,
        written_sizes: BTreeMap::new(),
        paused_services: BTreeSet::new(),
    };
    batch.throttle.get_or_insert(throttle);
}

/// Applies the receipts of the previous block.
pub(super) fn update_throttle(context: &mut BlockContext, outgoing: &mut OutgoingMove) {
    let (batch, time) = (&mut outgoing.batch, context.state.clock.timer_time);
    let unconfirmed_bytes = batch.get_unconfirmed_bytes();
    match &mut batch.throttle {
        None if unconfirmed_bytes > MAX_COPY_BACKLOG_BYTES => start_throttle(context, outgoing),
        None => {}
        Some(_) if unconfirmed_bytes <= MAX_BYTES_BEFORE_HANDOFF => {
            batch.throttle = None;
            context.tree.delete(&build_throttle_key(outgoing.status.id));
        }
        Some(throttle) => {
            // What was written without receipts is no debt.
            if time > throttle.receipt_time.add_ms(RECEIPT_TIMEOUT_MS) {
                throttle.max_unconfirmed_bytes = unconfirmed_bytes + INITIAL_CREDIT_BYTES;
            }
            if let Some(bytes @ 1..) = batch.confirmed_bytes.checked_sub(throttle.confirmed_bytes) {
                throttle.max_unconfirmed_bytes = throttle.max_unconfirmed_bytes.saturating_sub(bytes / 2);
                (throttle.confirmed_bytes, throttle.receipt_time) = (batch.confirmed_bytes, time);
            }
            if !throttle.is_exceeded(unconfirmed_bytes, time) {
                throttle.paused_services.clear();
            }
        }
    }
}

/// Counts the `block_sizes` that members have written. If they exceed the throttle, those that have written at least the mean pause.
pub(super) fn pause_writers(context: &BlockContext, outgoing: &mut OutgoingMove, block_sizes: &BTreeMap<u64, u64>) {
    let (batch, time) = (&mut outgoing.batch, context.state.clock.timer_time);
    let unconfirmed_bytes = batch.get_unconfirmed_bytes();
    let Some(throttle) = batch.throttle.as_mut().filter(|_| !block_sizes.is_empty()) else { return };
    block_sizes.iter().for_each(|(id, bytes)| *throttle.written_sizes.entry(*id).or_default() += bytes);
    if throttle.is_exceeded(unconfirmed_bytes, time) {
        let sizes = &throttle.written_sizes;
        let mean_bytes = sizes.values().sum::<u64>() / sizes.len() as u64;
        let writers = batch.members.iter().filter(|member| sizes.get(&member.id) >= Some(&mean_bytes));
        throttle.paused_services.extend(writers.map(|member| member.name.clone()));
    }
}
