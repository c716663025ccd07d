//! Bounds the slots that one phase of a block decodes.
//!
//! Completing one slot loads its whole invocation. The cache of invocations must not
//! affect a result, so the budget assumes that it is empty.

use std::collections::BTreeSet;

use crate::calls::invocation_table::InvocationTable;
use crate::scheduler::task::InvocationKey;

/// What a phase may still load of the *large* invocations. It admits all others, so one service delays no waits but those of large invocations.
pub struct LoadBudget {
    remaining_slot_count: u64,
    /// The service ID and the invocation ID of each large invocation that it has admitted.
    admitted_ids: BTreeSet<(u64, u64)>,
}

impl LoadBudget {
    pub fn new(slot_count: u64) -> Self {
        Self { remaining_slot_count: slot_count, admitted_ids: BTreeSet::new() }
    }

    /// Returns whether the phase may complete a slot of the suspended invocation `key`, and counts its load.
    #[inline]
    pub fn admit_invocation(&mut self, invocations: &InvocationTable, key: InvocationKey) -> bool {
        let Some(slot_count) = invocations.count_large_slots(key) else { return true };
        let id = (key.service_id, key.invocation_id);
        if self.remaining_slot_count > 0 && self.admitted_ids.insert(id) {
            self.remaining_slot_count = self.remaining_slot_count.saturating_sub(slot_count.into());
        }
        self.admitted_ids.contains(&id)
    }

    pub fn iter_admitted_keys(&self) -> impl Iterator<Item = InvocationKey> {
        self.admitted_ids.iter().map(|&(service_id, invocation_id)| InvocationKey { service_id, invocation_id })
    }
}
