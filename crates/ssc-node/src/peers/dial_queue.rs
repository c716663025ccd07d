//! The limit of the concurrent dials to other groups.
//!
//! Without it, the replicas of a large cluster start more handshakes than they can finish within the timeout, and repeat them.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use ssc_types::{GroupId, ReplicaId};

pub(super) const MAX_CONCURRENT_DIAL_COUNT: usize = 32;
/// An older dial no longer counts against that limit, so silent peers cannot hold it until their timeout.
pub(super) const MAX_COUNTED_DIAL_AGE: Duration = Duration::from_secs(1);

pub(super) struct DialQueue {
    own_group: GroupId,
    /// First attempts come first. Each replica starts after its own group, so few pairs dial each other at the same time.
    waiting: BTreeSet<(bool, u16, ReplicaId)>,
    /// The counted dials with their start times, oldest first.
    running: VecDeque<(Instant, ReplicaId)>,
}

impl DialQueue {
    pub(super) fn new(own_group: GroupId) -> Self {
        Self { own_group, waiting: BTreeSet::new(), running: VecDeque::new() }
    }

    pub(super) fn push_dial(&mut self, id: ReplicaId, is_retry: bool) {
        self.waiting.insert((is_retry, id.group.0.wrapping_sub(self.own_group.0), id));
    }

    /// Returns the next waiting peer that satisfies `needs_dial`, if the limit allows its dial.
    pub(super) fn poll_dial(
        &mut self,
        now: Instant,
        is_dialing: impl Fn(ReplicaId) -> bool,
        needs_dial: impl Fn(ReplicaId) -> bool,
    ) -> Option<ReplicaId> {
        self.running.retain(|&(start_time, id)| now < start_time + MAX_COUNTED_DIAL_AGE && is_dialing(id));
        if self.running.len() >= MAX_CONCURRENT_DIAL_COUNT {
            return None;
        }
        let (.., id) = std::iter::from_fn(|| self.waiting.pop_first()).find(|&(.., id)| needs_dial(id))?;
        self.running.push_back((now, id));
        Some(id)
    }

    /// Returns when [`Self::poll_dial`] must be called again, after it has returned `None`.
    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        let (start_time, _) = self.running.front().filter(|_| !self.waiting.is_empty())?;
        Some(*start_time + MAX_COUNTED_DIAL_AGE)
    }
}
