//! Slows the services of a batch whose writes keep it from its handoff.
//!
//! **Invariant:** while a batch has a throttle, its services may send half as much as the destination confirms, and its copy a third. So the backlog shrinks
//! until the handoff can travel, and a service that writes less than that never waits. Neither does any once the receipts have stopped.
//! The erasure of a service and its removal after a deletion wait like its tasks. No receipt depends on either.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{ServiceName, StateError, StateWrite, Timestamp};

use super::Moves;
use super::copy::MAX_PAGE_BYTES;
use super::source::{Batch, MAX_BYTES_BEFORE_HANDOFF, OutgoingMove};
use crate::block::context::BlockContext;
use crate::state::keys::{Key, Table, read_record};

/// A backlog of this size starts a throttle before the copy is complete, because each page waits behind it.
const MAX_COPY_BACKLOG_BYTES: u64 = 8 << 20;
/// By how much the backlog may grow at the start of a throttle.
const INITIAL_CREDIT_BYTES: u64 = 512 << 10;
/// After the last receipt, services wait for twice the longest interval of the receipts, within these bounds.
const MIN_RECEIPT_TIMEOUT_MS: u64 = 1000;
const MAX_RECEIPT_TIMEOUT_MS: u64 = 10_000;
const MAX_PAGE_CREDIT_BYTES: u64 = 4 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct WriteThrottle {
    batch_id: u64,
    /// The backlog above which writers pause.
    max_unconfirmed_bytes: u64,
    /// That of the last receipt, and its timer time.
    confirmed_bytes: u64,
    receipt_time: Timestamp,
    receipt_timeout_ms: u64,
    /// What the pages may send beyond their window.
    page_credit_bytes: u64,
    /// What each member has written since the start of the throttle, by ID.
    written_sizes: BTreeMap<u64, u64>,
    /// They run no task, and none of their entries is erased.
    paused_services: BTreeSet<ServiceName>,
}

impl WriteThrottle {
    pub(super) fn load(tree: &StateTree, outgoing: &OutgoingMove) -> Result<Option<Self>, StateError> {
        let throttle = read_record::<Self>(tree, &build_throttle_key(outgoing.status.id))?;
        Ok(throttle.filter(|throttle| throttle.batch_id == outgoing.batch.id))
    }

    fn is_exceeded(&self, unconfirmed_bytes: u64, time: Timestamp) -> bool {
        unconfirmed_bytes > self.max_unconfirmed_bytes && time <= self.receipt_time.add_ms(self.receipt_timeout_ms)
    }

    /// Counts a page of `bytes`, which takes nothing from the writers.
    pub(super) fn add_page(&mut self, bytes: u64) {
        self.page_credit_bytes = self.page_credit_bytes.saturating_sub(bytes);
        self.max_unconfirmed_bytes += bytes;
    }
}

impl Batch {
    pub(super) fn has_page_credit(&self) -> bool {
        self.throttle.as_ref().is_some_and(|throttle| throttle.page_credit_bytes >= MAX_PAGE_BYTES)
    }
}

impl Moves {
    /// Returns whether the tasks and the erasure of `service` wait for a receipt.
    #[inline]
    pub fn is_throttled(&self, service: &ServiceName) -> bool {
        let mut throttles = self.outgoing.values().filter_map(|outgoing| outgoing.batch.throttle.as_ref());
        throttles.any(|throttle| throttle.paused_services.contains(service))
    }

    /// Returns the IDs of the members that wait for a receipt, including deleted ones.
    pub fn list_throttled_ids(&self) -> BTreeSet<u64> {
        let batches = self.outgoing.values().map(|outgoing| &outgoing.batch).filter(|batch| batch.throttle.is_some());
        let members = batches.flat_map(|batch| &batch.members);
        members.filter(|member| self.is_throttled(&member.name)).map(|member| member.id).collect()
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
        receipt_timeout_ms: MIN_RECEIPT_TIMEOUT_MS,
        page_credit_bytes: 0,
        written_sizes: BTreeMap::new(),
        paused_services: BTreeSet::new(),
    };
    batch.throttle.get_or_insert(throttle);
}

/// Applies the receipts of the previous block.
pub(super) fn update_throttle(context: &mut BlockContext, outgoing: &mut OutgoingMove) {
    let (batch, time) = (&mut outgoing.batch, context.state.clock.timer_time);
    let unconfirmed_bytes = batch.get_unconfirmed_bytes();
    // On a slow link, the age of the backlog makes the destination count as unavailable, which prevents the handoff too.
    let is_available = !context.state.counters.unavailable_groups.contains(&outgoing.status.destination);
    match &mut batch.throttle {
        None if unconfirmed_bytes > MAX_COPY_BACKLOG_BYTES => start_throttle(context, outgoing),
        None => {}
        Some(_) if unconfirmed_bytes <= MAX_BYTES_BEFORE_HANDOFF && is_available => {
            batch.throttle = None;
            context.tree.delete(&build_throttle_key(outgoing.status.id));
        }
        Some(throttle) => {
            // What was written without receipts is no debt.
            if time > throttle.receipt_time.add_ms(throttle.receipt_timeout_ms) {
                throttle.max_unconfirmed_bytes = unconfirmed_bytes + INITIAL_CREDIT_BYTES;
            }
            if let Some(bytes @ 1..) = batch.confirmed_bytes.checked_sub(throttle.confirmed_bytes) {
                throttle.max_unconfirmed_bytes = throttle.max_unconfirmed_bytes.saturating_sub(bytes / 2);
                throttle.page_credit_bytes = (throttle.page_credit_bytes + bytes / 3).min(MAX_PAGE_CREDIT_BYTES);
                // A longer interval is an outage.
                if let timeout_ms @ ..=MAX_RECEIPT_TIMEOUT_MS = 2 * time.get_ms_since(throttle.receipt_time) {
                    throttle.receipt_timeout_ms = throttle.receipt_timeout_ms.max(timeout_ms);
                }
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
