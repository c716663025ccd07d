//! The rejoins that wait to be ordered, at most one per member (R3).

use std::time::Duration;

use ssc_types::{Height, MemberIndex, MonotonicTime};

use crate::Rejoin;

#[derive(Clone, Default)]
struct MemberRejoin {
    pending: Option<Rejoin>,
    /// The height of the block that ordered the member's last rejoin.
    ordered_height: Height,
    /// The pending rejoin may be ordered from this time on.
    due_time: MonotonicTime,
}

pub(crate) struct RejoinPool {
    slots: Vec<MemberRejoin>,
}

impl RejoinPool {
    pub fn new(member_count: usize) -> Self {
        Self { slots: vec![MemberRejoin::default(); member_count] }
    }

    /// Returns whether a block has ordered a rejoin of the same member since it signed `rejoin`.
    pub fn is_outdated(&self, rejoin: &Rejoin) -> bool {
        rejoin.height < self.slots[usize::from(rejoin.member)].ordered_height
    }

    /// A forwarded rejoin never replaces a pending one, because the forwarder may replay an older nonce.
    pub fn insert(&mut self, now: MonotonicTime, rejoin: Rejoin, is_forwarded: bool) {
        let is_outdated = self.is_outdated(&rejoin);
        let slot = &mut self.slots[usize::from(rejoin.member)];
        if is_outdated || (is_forwarded && slot.pending.is_some()) {
            return;
        }
        if slot.pending.replace(rejoin).is_none() {
            slot.due_time = slot.due_time.max(now);
        }
    }

    /// The member's next rejoin is due at `next_due_time` at the earliest.
    pub fn handle_ordered(&mut self, member: MemberIndex, height: Height, next_due_time: MonotonicTime) {
        if let Some(slot) = self.slots.get_mut(usize::from(member)) {
            *slot = MemberRejoin { pending: None, ordered_height: height, due_time: next_due_time };
        }
    }

    /// Drops the pending rejoins. Recovering members repeat theirs, and a new leader gets a new time limit.
    pub fn clear_pending(&mut self) {
        for slot in &mut self.slots {
            slot.pending = None;
        }
    }

    /// Iterates over the rejoins that have been due for at least `age`, by increasing member index.
    pub fn iter_due(&self, now: MonotonicTime, age: Duration) -> impl Iterator<Item = Rejoin> {
        self.slots.iter().filter(move |slot| slot.due_time + age <= now).filter_map(|slot| slot.pending)
    }

    pub fn has_pending(&self) -> bool {
        self.slots.iter().any(|slot| slot.pending.is_some())
    }
}
