//! The highest vote of each member in the locks that the log has held in the current epoch.
//!
//! They outlast a restart and a trim, so the probe of a member with an old or a newly initialized disk still exposes it (R2).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_consensus::{Lock, SafetyRecord, Vote};
use ssc_types::{Epoch, MemberIndex};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PeerVotes {
    epoch: Epoch,
    votes: BTreeMap<MemberIndex, Vote>,
}

impl PeerVotes {
    /// Locks only increase, so each vote of `safety` is the highest one of its member.
    pub fn record_lock(&mut self, safety: &SafetyRecord) {
        if std::mem::replace(&mut self.epoch, safety.epoch) != safety.epoch {
            self.votes.clear();
        }
        if let Lock::Prepared(certificate) = &safety.lock {
            let build_entry = |&(member, signature)| (member, Vote { block: certificate.block, signature });
            self.votes.extend(certificate.signatures.iter().map(build_entry));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.votes.is_empty()
    }

    pub fn find_vote(&self, epoch: Epoch, member: MemberIndex) -> Option<Vote> {
        self.votes.get(&member).copied().filter(|_| self.epoch == epoch)
    }
}
