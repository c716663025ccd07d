//! The limits under which an invocation or a timer was accepted.
//!
//! **Invariant:** lowering a limit fails no invocation that has started and no timer that is set. Both have a sequence number,
//! so the group records the last one with the previous values. Only work up to that number keeps them.

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{Limits, StateError, StateWrite};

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

    /// Returns the last sequence number before the newest change.
    pub fn get_last_sequence(&self) -> Option<u64> {
        self.0.last().map(|(sequence, _)| *sequence)
    }

    /// Returns the maximum of `current` and of the limits that have applied since `sequence`.
    pub fn raise_limits(&self, current: WorkLimits, sequence: u64) -> WorkLimits {
        let changes = self.0.iter().rev().take_while(|(last_sequence, _)| sequence <= *last_sequence);
        changes.map(|(_, limits)| *limits).fold(current, WorkLimits::compute_maximum)
    }
}
