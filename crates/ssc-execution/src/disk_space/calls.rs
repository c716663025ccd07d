//! Which stream messages the disks have space for.
//!
//! A message whose calls do not fit is *deferred*: it and all later messages stay unacknowledged in their source, which
//! refuses new calls after `acknowledgement_timeout_ms`. So no accepted call is dropped, and calls keep their order.
//!
//! Responses wait behind a deferred message. Two groups that defer each other's calls would therefore never start the queued
//! ones, because their responses stay unacknowledged. A group that detects this starts them anyway.

use std::collections::{BTreeMap, BTreeSet};

use ssc_messaging::{MAX_MESSAGE_BYTES, Slice};
use ssc_types::{Bytes, Digest, GroupId, ServiceName, StateError, StateWrite, Timestamp, codec};

use super::responses::MIN_STREAM_BYTES;
use super::{DiskLevel, SMALL_STEP_BYTES};
use crate::context::BlockContext;
use crate::group_state::is_lane_blocked;
use crate::host::TransactionState;
use crate::keys::{Key, Table, read_record};
use crate::moving::{MOVE_MESSAGE_TAG, has_move_message_space, may_hold_calls, measure_held_calls};
use crate::task::{LaneId, compute_task_bytes};
use crate::wire::{Incoming, MessageReader};

/// What a group without queued calls may add in one block, however large the queues of other groups are.
const MIN_SOURCE_BYTES: u64 = 1 << 20;
/// How long the header of a deferred slice is remembered. It exceeds the longest interval at which a puller repeats a slice.
const DEFERRED_HEADER_LIFETIME_MS: u64 = 120_000;
/// How long a detected deadlock lasts without an induction. It exceeds that interval too.
const DEADLOCK_DURATION_MS: u64 = 10_000;

/// The groups whose calls start although their responses are unacknowledged, each with the timer time at which that ends.
pub(super) type Deadlocks = BTreeMap<GroupId, Timestamp>;

pub(super) fn build_deadlocks_key() -> Key {
    Table::DiskPressure.build_key(&[0])
}

/// The state of the admission of calls during one block.
#[derive(Debug, Default)]
pub(super) struct CallAdmission {
    /// It is measured only if the disks cannot hold all calls that the credits allow.
    backlog: Option<CallBacklog>,
}

#[derive(Debug)]
struct CallBacklog {
    /// The size of the calls to paused services.
    waiting_bytes: u64,
    /// The size of the other queued calls.
    runnable_bytes: u64,
    /// The services with calls that wait for an acknowledgement, and their part of `runnable_bytes`.
    blocked_services: BTreeSet<ServiceName>,
    blocked_bytes: u64,
    /// How much of [`MIN_SOURCE_BYTES`] each group has used.
    source_bytes: BTreeMap<GroupId, u64>,
}

impl BlockContext<'_> {
    /// Returns whether the disks have space for what the induction of `message` from `source` stores.
    #[inline]
    pub fn admit_message(&mut self, source: GroupId, message: &Bytes) -> Result<bool, StateError> {
        if message.first() == Some(&MOVE_MESSAGE_TAG) {
            return has_move_message_space(self, source, message);
        }
        if self.has_credit_space(MAX_MESSAGE_BYTES as u64) {
            return Ok(true);
        }
        self.admit_calls(source, message)
    }

    #[cold]
    fn admit_calls(&mut self, source: GroupId, message: &Bytes) -> Result<bool, StateError> {
        let (mut waiting_bytes, mut runnable_bytes, mut held_bytes, mut forwarded_bytes) = (0, 0, 0, 0);
        let mut runnable_callees = Vec::new();
        for incoming in MessageReader::new(source, message) {
            let Incoming::Call { callee, call } = incoming else { continue };
            let bytes = u64::from(compute_task_bytes(call.payload.argument.len()));
            let host = self.state.moves.routes.route_service(&callee);
            if may_hold_calls(self, source, &callee) {
                held_bytes += bytes;
            } else if self.state.scheduler.is_paused(&callee) {
                waiting_bytes += bytes;
            } else if host == self.group {
                runnable_bytes += bytes;
                runnable_callees.push(callee);
            } else if self.state.streams.get_unacknowledged_bytes(host) >= MIN_STREAM_BYTES {
                forwarded_bytes += bytes;
            }
        }
        // Fences wait behind held and forwarded calls, so those have no share, which two moves could exhaust for each other.
        if !self.has_disk_space(DiskLevel::Files, held_bytes + forwarded_bytes)
            && (forwarded_bytes > 0
                || (held_bytes > 0 && measure_held_calls(self, MIN_STREAM_BYTES)? >= MIN_STREAM_BYTES))
        {
            return Ok(false);
        }
        if waiting_bytes + runnable_bytes == 0 {
            return Ok(true);
        }
        let mut backlog = self.state.disk.call_admission.backlog.take().unwrap_or_else(|| self.measure_backlog());
        // The blocked calls of one group do not count against the share of the others. A queue has one size for all its lanes,
        // so no share covers the other calls of a blocked service, and they need space for growth instead.
        let has_unblocked_share = !self.is_call_lane_blocked(LaneId::Calls(source))
            && self.has_temporary_space(backlog.runnable_bytes - backlog.blocked_bytes, runnable_bytes)
            && (self.has_disk_space(DiskLevel::Growth, runnable_bytes + self.state.disk.compute_allowance_bytes())
                || !runnable_callees.iter().any(|callee| backlog.blocked_services.contains(callee)));
        let source_bytes = backlog.source_bytes.entry(source).or_default();
        let is_admitted = (waiting_bytes == 0 || self.has_temporary_space(backlog.waiting_bytes, waiting_bytes))
            && (runnable_bytes == 0
                || has_unblocked_share
                || self.has_temporary_space(backlog.runnable_bytes, runnable_bytes)
                || (*source_bytes < MIN_SOURCE_BYTES && self.has_disk_space(DiskLevel::Files, runnable_bytes)));
        if is_admitted {
            *source_bytes += runnable_bytes;
            backlog.runnable_bytes += runnable_bytes;
            backlog.waiting_bytes += waiting_bytes;
        }
        self.state.disk.call_admission.backlog = Some(backlog);
        Ok(is_admitted)
    }

    /// Checks that the calls of `transaction` to paused services of this group fit the share of such calls. They have no stream
    /// to wait in. If `is_started`, calls of up to [`SMALL_STEP_BYTES`] always pass, because the transaction may be a refund.
    pub fn check_paused_calls(&self, transaction: &TransactionState, is_started: bool) -> Result<(), String> {
        let scheduler = &self.state.scheduler;
        let calls = transaction.effects.calls.iter().filter(|call| scheduler.is_paused(&call.service));
        let added_bytes: u64 = calls.map(|call| u64::from(compute_task_bytes(call.payload.argument.len()))).sum();
        if added_bytes == 0 || (is_started && added_bytes <= SMALL_STEP_BYTES) || self.has_credit_space(added_bytes) {
            return Ok(());
        }
        let waiting_bytes = scheduler.measure_calls().1 - scheduler.measure_unpaused_calls().0;
        if self.has_temporary_space(waiting_bytes, added_bytes) {
            return Ok(());
        }
        Err(format!(
            "the disks of the group have no space for {added_bytes} more bytes of calls to paused services, which have \
             {waiting_bytes} bytes queued; resume them or add disk space"
        ))
    }

    /// Returns whether the share of the queued calls has space for `added_bytes`, even if all credits are in use.
    #[inline]
    fn has_credit_space(&self, added_bytes: u64) -> bool {
        let max_queued_bytes = self.state.disk.file_bytes.min(self.limits.group_credit_bytes.saturating_mul(2));
        self.has_disk_space(DiskLevel::Growth, max_queued_bytes + 2 * added_bytes)
    }

    fn is_call_lane_blocked(&self, id: LaneId) -> bool {
        is_lane_blocked(&self.state.streams, &self.state.disk, self.limits, self.group, id)
    }

    fn measure_backlog(&self) -> CallBacklog {
        let scheduler = &self.state.scheduler;
        let (runnable_bytes, sources) = scheduler.measure_unpaused_calls();
        let blocked_services = Vec::from_iter(scheduler.iter_blocked_services(|id| self.is_call_lane_blocked(id)));
        CallBacklog {
            blocked_bytes: blocked_services.iter().map(|(_, bytes)| bytes).sum(),
            blocked_services: blocked_services.into_iter().map(|(name, _)| name.clone()).collect(),
            waiting_bytes: scheduler.measure_calls().1 - runnable_bytes,
            runnable_bytes,
            source_bytes: sources.into_iter().map(|source| (source, MIN_SOURCE_BYTES)).collect(),
        }
    }

    /// Ends the deadlocks that have expired, and that with `inducted_source`.
    #[inline]
    pub fn end_stream_deadlocks(&mut self, inducted_source: Option<GroupId>) {
        let (deadlocks, time) = (&mut self.state.disk.deadlocks, self.state.clock.timer_time);
        let previous_count = deadlocks.len();
        deadlocks.retain(|group, end_time| Some(*group) != inducted_source && time < *end_time);
        match deadlocks.len() {
            count if count == previous_count => {}
            0 => self.tree.delete(&build_deadlocks_key()),
            _ => self.tree.put_record(&build_deadlocks_key(), deadlocks, false),
        }
    }

    /// Examines a deferred `slice`. If its source makes blocks and does not advance its overdue acknowledgement,
    /// then it defers the messages of this group too, and its queued calls start until its next message is inducted.
    #[cold]
    pub fn detect_stream_deadlock(&mut self, slice: &Slice) -> Result<(), StateError> {
        let source = slice.get_source();
        if !self.state.counters.unavailable_groups.contains(&source)
            || slice.head.ack_index != self.state.streams.get_snapshot().get_acknowledged_index(source)
        {
            return Ok(());
        }
        let key = Table::Disk.build_key(&[source.0.into()]);
        if read_record::<Digest>(self.tree, &key)?.is_some_and(|digest| digest != slice.body_digest) {
            self.state.disk.deadlocks.insert(source, self.state.clock.timer_time.add_ms(DEADLOCK_DURATION_MS));
            self.tree.put_record(&build_deadlocks_key(), &self.state.disk.deadlocks, false);
        }
        let expiry = self.state.clock.served_time.add_ms(DEFERRED_HEADER_LIFETIME_MS);
        self.tree.put_expiring(&key, codec::encode(&slice.body_digest), expiry);
        Ok(())
    }
}
