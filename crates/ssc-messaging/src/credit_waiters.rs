//! Invocations that wait for credit, in arrival order per callee.
//!
//! A waiter is overtaken only while its own caller has used up its share. Like [`Credits`], the queues are not
//! stored: their owner rebuilds them from the waiting invocations.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_types::{GroupId, Timestamp};

use crate::{Callee, Credits};

/// One wait for credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditWait {
    /// The service that the waiter will call, with its group at the start of the wait.
    pub callee: Callee,
    /// The size to reserve.
    pub bytes: u32,
    /// Unique within the group, and increasing with arrival.
    pub sequence: u64,
    /// The block time at which the wait ends without credit.
    pub deadline: Timestamp,
}

/// A wait together with the owner's reference to the waiting invocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreditWaiter {
    /// The wait.
    pub wait: CreditWait,
    /// The waiting service, as [`Credits`] identifies it.
    pub caller: u64,
    /// The waiting invocation.
    pub invocation: u64,
    /// The handle of the wait within that invocation.
    pub handle: u32,
}

/// All waiters of one group.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct CreditWaiters {
    /// By [`Callee::name_hash`], so that the waiters follow a callee that moves.
    queues: BTreeMap<u64, BTreeMap<u64, CreditWaiter>>,
    deadlines: BTreeSet<(Timestamp, u64, Callee)>,
    /// The number of waiters by the group that hosted their callee when they arrived. It has no entry for 0.
    group_counts: BTreeMap<GroupId, usize>,
}

impl CreditWaiters {
    /// Returns whether an invocation waits for credit for `callee`.
    #[inline]
    pub fn has_waiter(&self, callee: Callee) -> bool {
        self.queues.contains_key(&callee.name_hash)
    }

    /// Returns the number of all waiters.
    pub fn get_count(&self) -> usize {
        self.deadlines.len()
    }

    /// Returns the number of all waiters, and the number of those that wait for `callee`.
    pub fn count_waiters(&self, callee: Callee) -> (usize, usize) {
        (self.deadlines.len(), self.queues.get(&callee.name_hash).map_or(0, BTreeMap::len))
    }

    /// Returns the number of waiters whose callee was in `group` when they arrived.
    pub fn count_group_waiters(&self, group: GroupId) -> usize {
        self.group_counts.get(&group).copied().unwrap_or(0)
    }

    /// Returns the callees that have waiters, longest-waiting first, each as its first waiter has it.
    pub fn list_callees(&self) -> Vec<Callee> {
        let first_waiters = self.queues.values().filter_map(BTreeMap::first_key_value);
        let mut callees: Vec<_> = first_waiters.map(|(sequence, waiter)| (*sequence, waiter.wait.callee)).collect();
        callees.sort_unstable();
        callees.into_iter().map(|(_, callee)| callee).collect()
    }

    /// Returns the earliest deadline.
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.deadlines.first().map(|(deadline, ..)| *deadline)
    }

    /// Adds `waiter`.
    pub fn insert_waiter(&mut self, waiter: CreditWaiter) {
        let wait = waiter.wait;
        self.deadlines.insert((wait.deadline, wait.sequence, wait.callee));
        *self.group_counts.entry(wait.callee.group).or_default() += 1;
        self.queues.entry(wait.callee.name_hash).or_default().insert(wait.sequence, waiter);
    }

    /// Removes the waiter for `callee` with `sequence`, if it exists.
    pub fn remove_waiter(&mut self, callee: Callee, sequence: u64) -> Option<CreditWaiter> {
        let queue = self.queues.get_mut(&callee.name_hash)?;
        let waiter = queue.remove(&sequence)?;
        if queue.is_empty() {
            self.queues.remove(&callee.name_hash);
        }
        self.deadlines.remove(&(waiter.wait.deadline, sequence, waiter.wait.callee));
        let group_count = self.group_counts.get_mut(&waiter.wait.callee.group).expect("the waiter was counted");
        *group_count -= 1;
        if *group_count == 0 {
            self.group_counts.remove(&waiter.wait.callee.group);
        }
        Some(waiter)
    }

    /// Removes a waiter whose deadline is at or before `time`.
    pub fn pop_expired(&mut self, time: Timestamp) -> Option<CreditWaiter> {
        let &(_, sequence, callee) = self.deadlines.first().filter(|(deadline, ..)| *deadline <= time)?;
        self.remove_waiter(callee, sequence)
    }

    /// Acquires a credit for each waiter for `callee` that can get one, and removes and returns those waiters.
    /// Also returns the number of waiters that it examined.
    pub fn grant_credits(&mut self, callee: Callee, credits: &mut Credits) -> (Vec<CreditWaiter>, u64) {
        let (mut granted, mut examined_count) = (Vec::new(), 0);
        let mut exhausted_caller = None;
        for waiter in self.queues.get(&callee.name_hash).into_iter().flat_map(BTreeMap::values) {
            examined_count += 1;
            if exhausted_caller == Some(waiter.caller) {
                continue;
            }
            if credits.accepts_call(callee, waiter.caller, waiter.wait.bytes) {
                credits.acquire_credit(callee, waiter.caller, waiter.wait.bytes);
                granted.push(*waiter);
            } else if credits.has_credit_for_new_caller(callee) {
                exhausted_caller = Some(waiter.caller);
            } else {
                break;
            }
        }
        for waiter in &granted {
            self.remove_waiter(callee, waiter.wait.sequence);
        }
        (granted, examined_count)
    }
}
