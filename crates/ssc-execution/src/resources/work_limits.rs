//! The limits under which an invocation or a timer was accepted.
//!
//! **Invariant:** lowering a limit fails no invocation that has started and no timer that is set. Both have a sequence number,
//! so the group records the last one with the previous values. Only work up to that number keeps them.

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{Limits, StateError, StateWrite};

use crate::block::context::BlockContext;
use crate::scheduler::task::{InvocationKey, Origin};
use crate::state::keys::{Table, read_record};

/// The limits that can fail a transaction of accepted work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkLimits {
    pub service_storage_bytes: u64,
    pub group_storage_bytes: u64,
    pub max_suspended_bytes: u64,
    pub max_await_count: u64,
}

impl From<&Limits> for WorkLimits {
    fn from(limits: &Limits) -> Self {
        let Limits { service_storage_bytes, group_storage_bytes, max_suspended_bytes, max_await_count, .. } = *limits;
        Self { service_storage_bytes, group_storage_bytes, max_suspended_bytes, max_await_count }
    }
}

impl WorkLimits {
    fn compute_maximum(self, other: Self) -> Self {
        Self {
            service_storage_bytes: self.service_storage_bytes.max(other.service_storage_bytes),
            group_storage_bytes: self.group_storage_bytes.max(other.group_storage_bytes),
            max_suspended_bytes: self.max_suspended_bytes.max(other.max_suspended_bytes),
            max_await_count: self.max_await_count.max(other.max_await_count),
        }
    }
}

/// For each update that has lowered a limit, the last sequence number before it and the previous limits.
#[derive(Debug, Default)]
pub struct EarlierLimits(Vec<(u64, WorkLimits)>);

impl EarlierLimits {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        Ok(Self(read_record(tree, &Table::EarlierLimits.build_key(&[]))?.unwrap_or_default()))
    }

    /// Records that the work up to `last_sequence` was accepted under `previous`, if `current` has a lower limit.
    pub fn record_change(
        &mut self,
        tree: &mut StateTree,
        last_sequence: u64,
        previous: WorkLimits,
        current: WorkLimits,
    ) {
        if current.compute_maximum(previous) != current {
            self.0.push((last_sequence, previous));
            tree.put_record(&Table::EarlierLimits.build_key(&[]), &self.0, false);
        }
    }

    fn iter_limits(&self, sequence: u64) -> impl Iterator<Item = WorkLimits> {
        self.0.iter().rev().take_while(move |(last_sequence, _)| sequence <= *last_sequence).map(|(_, limits)| *limits)
    }
}

impl BlockContext<'_> {
    /// Returns the sequence number with which the running invocation `key` was accepted, if a limit was lowered since.
    #[inline]
    pub fn find_earlier_sequence(&self, origin: Origin, key: InvocationKey) -> Result<Option<u64>, StateError> {
        let Some((last_sequence, _)) = self.state.earlier_limits.0.last() else { return Ok(None) };
        let sequence = match (origin, key.invocation_id) {
            (Origin::Timer, 0) => Some(self.output.started_timer_sequence),
            (_, 0) => None,
            (Origin::Timer, id) => read_record(self.tree, &Table::EarlierLimits.build_key(&[id]))?.or(Some(id)),
            (_, id) => Some(id),
        };
        Ok(sequence.filter(|sequence| sequence <= last_sequence))
    }

    /// Returns the limits of a transaction, given the result of [`Self::find_earlier_sequence`].
    #[inline]
    pub fn compute_work_limits(&self, earlier_sequence: Option<u64>) -> WorkLimits {
        let earlier_limits =
            earlier_sequence.into_iter().flat_map(|sequence| self.state.earlier_limits.iter_limits(sequence));
        earlier_limits.fold(self.limits.into(), WorkLimits::compute_maximum)
    }

    /// Passes the limits of the timer with `sequence` on to its invocation `key`, which has suspended for the first time.
    pub fn insert_timer_sequence(&mut self, key: InvocationKey, sequence: u64) {
        self.tree.put_record(&Table::EarlierLimits.build_key(&[key.invocation_id]), &sequence, true);
    }

    /// Reverses [`Self::insert_timer_sequence`], if that was called for the invocation `key`, which has ended.
    pub fn remove_timer_sequence(&mut self, origin: Origin, key: InvocationKey) -> Result<(), StateError> {
        if self.find_earlier_sequence(origin, key)?.is_some_and(|sequence| sequence != key.invocation_id) {
            self.tree.delete(&Table::EarlierLimits.build_key(&[key.invocation_id]));
        }
        Ok(())
    }
}
