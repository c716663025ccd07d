//! Charges and bounds the loads of invocations whose slots a block completes; see [`crate::calls::load_budget`].

use crate::block::context::BlockContext;
use crate::calls::load_budget::LoadBudget;
use crate::resources::cost::SLOT_LOAD_FUEL;
use crate::scheduler::task::InvocationKey;

/// The cache of invocations holds this many slots, so a block usually decodes none of them.
const FREE_SLOT_COUNT: u64 = 1 << 16;
/// The loads of one phase use at most this fraction of `max_block_fuel`, plus one invocation.
const LOAD_FUEL_DIVISOR: u64 = 8;

impl BlockContext<'_> {
    /// Charges the load of an invocation with `slot_count` slots.
    #[inline]
    pub(super) fn charge_slot_load(&mut self, slot_count: u64) {
        self.output.loaded_slot_count += slot_count;
        self.charge_fuel(
            slot_count.min(self.output.loaded_slot_count.saturating_sub(FREE_SLOT_COUNT)) * SLOT_LOAD_FUEL,
        );
    }

    /// Returns whether the completions of the invocation `key` should be consecutive, because the cache may evict it between them.
    #[inline]
    pub(super) fn needs_single_load(&self, key: InvocationKey) -> bool {
        self.output.loaded_slot_count > FREE_SLOT_COUNT && self.state.invocations.count_large_slots(key).is_some()
    }

    fn compute_phase_slot_count(&self) -> u64 {
        self.limits.max_block_fuel.div_ceil(LOAD_FUEL_DIVISOR * SLOT_LOAD_FUEL)
    }

    /// Returns the budget of a phase that knows its invocations in advance. A change can rewrite all slots, so it waits for the merges too.
    pub(super) fn create_load_budget(&self) -> LoadBudget {
        LoadBudget::new(if self.compute_stage_budget_bytes() == 0 { 0 } else { self.compute_phase_slot_count() })
    }

    /// Returns the `loaded_slot_count` of the block at which any other phase that starts now ends.
    pub(super) fn compute_max_loaded_count(&self) -> u64 {
        self.output.loaded_slot_count.max(FREE_SLOT_COUNT) + self.compute_phase_slot_count()
    }
}
