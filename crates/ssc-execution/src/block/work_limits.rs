//! Selects the [`WorkLimits`] of a transaction, and records those that a timer keeps.

use ssc_types::{StateError, StateWrite};

use crate::block::context::BlockContext;
use crate::resources::work_limits::WorkLimits;
use crate::scheduler::task::{InvocationKey, Origin};
use crate::state::keys::{Table, read_record};

impl BlockContext<'_> {
    /// Returns the sequence number with which the running invocation `key` was accepted, if a limit was lowered since.
    #[inline]
    pub fn find_earlier_sequence(&self, origin: Origin, key: InvocationKey) -> Result<Option<u64>, StateError> {
        let Some(last_sequence) = self.state.earlier_limits.get_last_sequence() else { return Ok(None) };
        let sequence = match (origin, key.invocation_id) {
            (Origin::Timer, 0) => Some(self.output.started_timer_sequence),
            (_, 0) => None,
            (Origin::Timer, id) => read_record(self.tree, &Table::EarlierLimits.build_key(&[id]))?.or(Some(id)),
            (_, id) => Some(id),
        };
        Ok(sequence.filter(|sequence| *sequence <= last_sequence))
    }

    /// Returns the limits of a transaction, given the result of [`Self::find_earlier_sequence`].
    #[inline]
    pub fn compute_work_limits(&self, earlier_sequence: Option<u64>) -> WorkLimits {
        let current = self.limits.into();
        earlier_sequence.map_or(current, |sequence| self.state.earlier_limits.raise_limits(current, sequence))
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
