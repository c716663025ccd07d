//! The state that must survive a restart (R1), and the rules that guard every signature over it.

use serde::{Deserialize, Serialize};
use ssc_types::{Epoch, Height, View};

use crate::{Block, BlockId, Lock, Rank, TimeoutCertificate};

/// What a replica has promised by its signatures. The newest record replaces all earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SafetyRecord {
    /// The epoch to which all other fields refer.
    pub epoch: Epoch,
    /// The current view.
    pub view: View,
    /// Whether the replica has timed out of `view`.
    pub has_timed_out: bool,
    /// Ends the view before `view`. It is dropped once `lock` is from `view`.
    pub timeout_certificate: Option<TimeoutCertificate>,
    /// No vote of this replica ranks higher.
    pub highest_vote: Rank,
    /// The highest prepared block that the replica knows.
    pub lock: Lock,
    /// Whether the replica may have signed statements that this record does not reflect (R2).
    pub is_recovering: bool,
}

impl SafetyRecord {
    /// Returns the record of a replica whose key has never signed anything.
    pub fn create_initial() -> Self {
        Self::create_for_epoch(0, None)
    }

    /// Returns the record of a replica that has signed nothing in `epoch`, which starts at `start` or at the genesis.
    pub(crate) fn create_for_epoch(epoch: Epoch, start: Option<BlockId>) -> Self {
        Self {
            epoch,
            view: start.unwrap_or_default().rank.view,
            has_timed_out: false,
            timeout_certificate: None,
            highest_vote: Rank::default(),
            lock: start.map_or(Lock::Genesis, Lock::Handover),
            is_recovering: false,
        }
    }

    /// Returns whether C2 allows a vote for `block`, which must satisfy C1.
    pub(crate) fn allows_vote(&self, block: &Block) -> bool {
        let is_first_vote = self.highest_vote.view < self.view;
        self.is_open_view(block.view)
            && block.get_rank() > self.highest_vote
            && (block.parent_view == block.view || is_first_vote)
    }

    /// Returns whether C3 allows a share for the prepared block of `rank`.
    pub(crate) fn allows_share(&self, rank: Rank) -> bool {
        self.is_open_view(rank.view) && rank <= self.lock.get_rank()
    }

    /// Returns whether the replica may still vote and sign shares in `view`.
    pub(crate) fn is_open_view(&self, view: View) -> bool {
        view == self.view && !self.has_timed_out && !self.is_recovering
    }

    pub(crate) fn enter_view(&mut self, view: View, timeout_certificate: Option<TimeoutCertificate>) {
        assert!(view > self.view, "view {view} does not follow view {}", self.view);
        self.view = view;
        self.has_timed_out = false;
        self.timeout_certificate = timeout_certificate;
    }

    /// Locks only increase (C3).
    pub(crate) fn raise_lock(&mut self, lock: Lock) {
        let (rank, old_rank) = (lock.get_rank(), self.lock.get_rank());
        assert!(rank > old_rank && rank.view <= self.view, "lock {rank:?} after {old_rank:?} in view {}", self.view);
        self.lock = lock;
        if rank.view == self.view {
            self.timeout_certificate = None;
        }
    }

    /// Ends a recovery, given that the replica has signed nothing after `view` (R3, R5).
    pub(crate) fn finish_recovery(&mut self, view: View) {
        self.highest_vote = self.highest_vote.max(Rank { view, height: Height::MAX });
        self.has_timed_out |= self.view == view;
        self.is_recovering = false;
    }
}
