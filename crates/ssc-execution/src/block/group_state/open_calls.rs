//! The invocations of a group, with the ledgers that follow from their slots.
//!
//! A start reads all invocations. A rollback reads only those that the discarded blocks changed, before and after it.

use ssc_messaging::{CreditWaiter, CreditWaiters, Credits};
use ssc_store::StateTree;
use ssc_types::{Height, Registry, StateError};

use crate::calls::draws::Draws;
use crate::calls::invocation::{Invocation, SlotState};
use crate::calls::invocation_table::InvocationTable;
use crate::calls::timed_waits::TimedWaits;
use crate::scheduler::task::InvocationKey;

pub struct OpenCalls {
    pub invocations: InvocationTable,
    pub credits: Credits,
    pub waiters: CreditWaiters,
    pub timed_waits: TimedWaits,
    pub draws: Draws,
}

impl OpenCalls {
    pub fn load(registry: &Registry, tree: &StateTree) -> Result<Self, StateError> {
        let (invocations, waiters, timed_waits, draws) = Default::default();
        let mut calls = Self { invocations, credits: Credits::new(registry), waiters, timed_waits, draws };
        calls.invocations = InvocationTable::load(tree, |key, record| calls.add_slots(key, record))?;
        Ok(calls)
    }

    fn add_slots(&mut self, key: InvocationKey, record: &Invocation) {
        let InvocationKey { service_id: caller, invocation_id: invocation } = key;
        for slot in &record.slots.entries {
            if let Some((callee, bytes)) = slot.state.get_credit() {
                self.credits.acquire_credit(callee, caller, bytes);
            } else if let SlotState::CreditWait(wait) = slot.state {
                self.waiters.insert_waiter(CreditWaiter { wait, caller, invocation, handle: slot.handle });
            } else if let SlotState::TimedWait { timer, subject } = &slot.state {
                self.timed_waits.insert_wait(key, slot.handle, timer.sequence, subject);
            } else if let SlotState::Draw(coin) = &slot.state {
                self.draws.insert_draw(key, slot.handle, coin.as_deref());
            }
        }
    }

    /// Forgets the invocations that the blocks after `height` changed, and returns their keys. `tree` still has those blocks.
    pub fn unload_changes(&mut self, tree: &StateTree, height: Height) -> Result<Vec<InvocationKey>, StateError> {
        let keys = self.invocations.take_keys_changed_after(height);
        for &key in &keys {
            let record = self.invocations.unload_invocation(tree, key)?;
            for slot in record.iter().flat_map(|record| &record.slots.entries) {
                if let Some((callee, bytes)) = slot.state.get_credit() {
                    self.credits.release_credit(callee, key.service_id, bytes);
                } else if let SlotState::CreditWait(wait) = slot.state {
                    self.waiters.remove_waiter(wait.callee, wait.sequence);
                } else if let SlotState::TimedWait { timer, subject } = &slot.state {
                    self.timed_waits.remove_wait(key, slot.handle, timer.sequence, subject);
                } else if let SlotState::Draw(coin) = &slot.state {
                    self.draws.remove_draw(key, slot.handle, coin.as_deref());
                }
            }
        }
        Ok(keys)
    }

    /// Adds those of the unloaded invocations `keys` that `tree` has. After an error, `self` must be dropped.
    pub fn reload_invocations(&mut self, tree: &StateTree, keys: Vec<InvocationKey>) -> Result<(), StateError> {
        let mut invocations = std::mem::take(&mut self.invocations);
        for key in keys {
            invocations.reload_invocation(tree, key, |key, record| self.add_slots(key, record))?;
        }
        self.invocations = invocations;
        Ok(())
    }
}
