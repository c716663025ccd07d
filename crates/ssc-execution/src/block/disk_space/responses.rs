//! The disk space of responses, in the stream of the callee's group and in the slots of the caller.
//!
//! The size of a reply is known only after its transaction. So while the responses to a group have used their share of the
//! disks, nothing runs that could reply to it: its calls stay queued, and the resumptions of their invocations are *deferred*.
//! A response that has been produced and does not fit is replaced by a small one.

use std::collections::BTreeSet;

use ssc_messaging::Streams;
use ssc_store::StateTree;
use ssc_types::{CallOutcome, FailureReason, GroupId, Limits, MAX_PAYLOAD_BYTES, ServiceName, StateError, StateWrite};

use super::{DiskLevel, DiskState, SMALL_OVERWRITE_BYTES, SMALL_STEP_BYTES};
use crate::block::context::BlockContext;
use crate::block::error_reports::truncate_outcome;
use crate::requests::MAX_INLINE_OUTCOME_BYTES;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::scheduler::task::{CallOrigin, InvocationKey, Origin, Task, compute_task_bytes};
use crate::state::keys::{Key, Table, decode_record, read_key_number, scan_records};
use crate::state::outcomes::{build_failure, measure_outcome};

/// A stream may grow up to this size beyond its share, so that the group still answers calls when its disks are full.
const MIN_STREAM_BYTES: u64 = 256 << 10;
/// The deferred resumptions that one block queues again for each group.
const MAX_REQUEUED_COUNT: usize = 64;

pub(super) fn list_deferred_groups(tree: &StateTree) -> Result<BTreeSet<GroupId>, StateError> {
    let mut groups = BTreeSet::new();
    scan_records(tree, &Table::DeferredResume.build_key(&[]), &Table::DeferredResume.get_end_key(), |key, _| {
        groups.insert(GroupId(read_key_number(key, 0) as u16));
        Ok(true)
    })?;
    Ok(groups)
}

impl DiskState {
    /// Returns whether the responses to `group` may grow by the largest reply.
    #[inline]
    pub fn has_response_space(&self, streams: &Streams, limits: &Limits, group: GroupId) -> bool {
        let stored_bytes = streams.get_unacknowledged_response_bytes(group);
        stored_bytes == 0
            || (stored_bytes < MIN_STREAM_BYTES && self.has_response_allowance(MAX_PAYLOAD_BYTES as u64))
            || self.has_stream_space(limits, stored_bytes, MAX_PAYLOAD_BYTES as u64)
    }

    /// Returns whether a response of `bytes` may use the allowance. Large ones leave about half of it for refunds.
    fn has_response_allowance(&self, bytes: u64) -> bool {
        // Calls that end return their part of the allowance before their space.
        let has_file_allowance = bytes <= SMALL_OVERWRITE_BYTES
            || self
                .pressure
                .lowest_file_bytes
                .is_none_or(|lowest_bytes| self.file_bytes < lowest_bytes + self.compute_allowance_bytes());
        has_file_allowance
            && self.pending_allowance_bytes
                > if bytes > SMALL_STEP_BYTES { self.compute_allowance_bytes() / 2 } else { bytes }
    }

    /// Returns whether the next block can run a deferred resumption.
    pub fn has_runnable_resumption(&self, streams: &Streams, limits: &Limits) -> bool {
        self.deferred_groups.iter().any(|group| self.has_response_space(streams, limits, *group))
    }
}

/// Returns a small replacement of `outcome`, for which the disks of `group` have no space.
fn shrink_outcome(mut outcome: CallOutcome, group: GroupId) -> CallOutcome {
    if let CallOutcome::Replied(value) = &outcome {
        let bytes = value.len();
        let message =
            format!("it ran, but its reply of {bytes} bytes was not kept: the disks of group {group} are full");
        return build_failure(FailureReason::StorageFull, true, message);
    }
    truncate_outcome(&mut outcome);
    outcome
}

impl BlockContext<'_> {
    /// Defers the resumption of the invocation `key` and returns `true`, if the stream to its caller has no space.
    #[inline]
    pub fn defer_resumption(&mut self, name: &ServiceName, key: InvocationKey) -> Result<bool, StateError> {
        let invocation = self.state.invocations.find_invocation(self.tree, key)?;
        let origin = invocation.and_then(|invocation| Some(invocation.suspension.as_ref()?.frame.origin));
        let Some(Origin::Call(CallOrigin { group, is_one_way: false, .. })) = origin else { return Ok(false) };
        if self.state.disk.has_response_space(&self.state.streams, self.limits, group) {
            return Ok(false);
        }
        self.charge_fuel(STATE_ENTRY_FUEL);
        let record_key = Table::DeferredResume.build_key(&[group.0.into(), key.invocation_id]);
        self.tree.put_record(&record_key, &(name, key), true);
        self.state.disk.deferred_groups.insert(group);
        Ok(true)
    }

    /// Queues the oldest deferred resumptions for each group whose stream has space again.
    pub fn queue_deferred_resumptions(&mut self) -> Result<(), StateError> {
        for group in self.state.disk.deferred_groups.clone() {
            if !self.state.disk.has_response_space(&self.state.streams, self.limits, group) {
                continue;
            }
            let [start, end] = [0, 1].map(|offset| Table::DeferredResume.build_key(&[u64::from(group.0) + offset]));
            let mut records = Vec::<(Key, (ServiceName, InvocationKey))>::new();
            scan_records(self.tree, &start, &end, |key, value| {
                records.push((Key::from_slice(key), decode_record(key, value)?));
                Ok(records.len() < MAX_REQUEUED_COUNT)
            })?;
            if records.len() < MAX_REQUEUED_COUNT {
                self.state.disk.deferred_groups.remove(&group);
            }
            for (record_key, (name, key)) in records {
                self.tree.delete(&record_key);
                self.state.scheduler.push_task(&name, Task::Resume(key));
            }
        }
        Ok(())
    }

    /// Counts and returns the response `outcome`, or a small replacement if the disks have no space for it. Its stream or
    /// its service holds `stored_bytes` already, and leaves a quarter of that size free for the others.
    #[inline]
    pub fn limit_response(&mut self, outcome: CallOutcome, stored_bytes: u64) -> CallOutcome {
        let bytes = measure_outcome(&outcome);
        // The call has counted this much in both groups.
        if bytes <= compute_task_bytes(0).into() {
            return outcome;
        }
        // No acknowledgement could make space for the only response in a stream.
        if stored_bytes > 0 && !self.has_disk_space(DiskLevel::Files, bytes + stored_bytes / 4) {
            if self.has_disk_space(DiskLevel::Reserve, bytes) || !self.state.disk.has_response_allowance(bytes) {
                return shrink_outcome(outcome, self.group);
            }
            self.state.disk.use_pending_allowance(bytes);
        }
        self.state.disk.add_written_bytes(bytes);
        outcome
    }

    /// As [`Self::limit_response`], for the outcome of a request whose invocation has ended in another group.
    pub fn limit_relayed_outcome(&mut self, outcome: CallOutcome) -> CallOutcome {
        if self.reserve_outcome_copy(&outcome) { outcome } else { shrink_outcome(outcome, self.group) }
    }

    /// Counts a request record with `outcome` and returns `true`, if the disks have space for it.
    pub fn reserve_outcome_copy(&mut self, outcome: &CallOutcome) -> bool {
        let bytes = measure_outcome(outcome);
        bytes <= MAX_INLINE_OUTCOME_BYTES || self.reserve_outcome_space(bytes).is_ok()
    }
}
