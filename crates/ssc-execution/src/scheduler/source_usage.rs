//! The part of each source's reservation that its queued calls already take in the state files.

use ssc_types::{GroupId, StateError, StateRead, StateWrite};

use crate::scheduler::task::{QueuedCall, compute_task_bytes};
use crate::state::keys::{Key, Table, read_record};

/// A lower bound of the size of the queued calls that each group has sent within its window.
#[derive(Debug, Default)]
pub struct SourceUsage {
    bytes: Vec<u64>,
    stored_bytes: Vec<u64>,
}

fn build_record_key() -> Key {
    Table::SchedulerClock.build_key(&[1])
}

impl SourceUsage {
    pub(super) fn load(state: &impl StateRead) -> Result<Self, StateError> {
        let bytes: Vec<u64> = read_record(state, &build_record_key())?.unwrap_or_default();
        Ok(Self { stored_bytes: bytes.clone(), bytes })
    }

    pub fn get_bytes(&self, source: GroupId) -> u64 {
        self.bytes.get(source.to_index()).copied().unwrap_or(0)
    }

    pub fn compute_total_bytes(&self) -> u64 {
        self.bytes.iter().sum()
    }

    #[inline]
    pub(super) fn add_call(&mut self, call: &QueuedCall) {
        let index = call.origin.group.to_index();
        if !call.origin.is_relay() {
            self.bytes.resize(self.bytes.len().max(index + 1), 0);
            self.bytes[index] += u64::from(compute_task_bytes(call.payload.argument.len()));
        }
    }

    #[inline]
    pub(super) fn remove_call(&mut self, call: &QueuedCall) {
        if let Some(bytes) = self.bytes.get_mut(call.origin.group.to_index()).filter(|_| !call.origin.is_relay()) {
            *bytes = bytes.saturating_sub(compute_task_bytes(call.payload.argument.len()).into());
        }
    }

    /// Forgets the calls of `source` beyond `max_bytes`, which no longer count in its window.
    pub fn limit_source(&mut self, source: GroupId, max_bytes: u64) {
        self.bytes.get_mut(source.to_index()).into_iter().for_each(|bytes| *bytes = max_bytes.min(*bytes));
    }

    pub(super) fn write_record(&mut self, state: &mut impl StateWrite) {
        while self.bytes.pop_if(|bytes| *bytes == 0).is_some() {}
        if self.bytes == self.stored_bytes {
            return;
        }
        self.stored_bytes.clone_from(&self.bytes);
        match self.bytes.is_empty() {
            true => state.delete(&build_record_key()),
            false => state.put_record(&build_record_key(), &self.bytes, false),
        }
    }
}
