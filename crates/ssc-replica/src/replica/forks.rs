//! Keeps apart the members whose certified histories have forked, which takes more than f faults.
//!
//! After more than f members are restored from old copies, the group certifies other blocks than a member that was down
//! still holds. The certificate, the lock or the votes of that member would stop the group. So a connection between two
//! members starts with a [`HistoryTip`] from each side, and carries nothing else unless both lie on one chain. The higher
//! side can tell, and reports a fork to the other one.
//!
//! No claim needs a proof: a faulty member can only end its own connections. A replica gives up its history once 2f + 1
//! members have another one, because it can then never be part of a quorum.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_consensus::{BlockId, Rank};
use ssc_types::{Digest, Epoch, Header, MemberIndex, Now, ReplicaId, Timestamp};

use super::Replica;
use crate::error::ReplicaError;
use crate::message::PeerMessage;

/// Exceeds the age of the newest block of an idle group, so that a corrected clock step does not count as a fork.
const MIN_TIME_INVERSION_MS: u64 = 15_000;

/// The newest blocks of a member.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HistoryTip {
    /// Its highest certified block, and the time of that block.
    certified: Option<(BlockId, Timestamp)>,
    lock: (Epoch, Rank),
}

impl HistoryTip {
    /// Returns whether the tip is not on the chain of `header`. `logged_digest` is that chain's block at the tip's height.
    fn conflicts_with(&self, header: &Header, logged_digest: Option<Digest>, wall_time: Timestamp) -> bool {
        // The view never decreases along a chain.
        let is_inverted = |rank: Rank| rank.height <= header.height && rank.view > header.view;
        let has_conflicting_lock = self.lock.0 == header.epoch && is_inverted(self.lock.1);
        let Some((block, time)) = self.certified.filter(|(block, _)| block.rank.height <= header.height) else {
            return has_conflicting_lock;
        };
        let is_newer = time.get_ms_since(header.time) > MIN_TIME_INVERSION_MS && time <= wall_time;
        has_conflicting_lock
            || logged_digest.map_or(is_inverted(block.rank) || is_newer, |digest| digest != block.digest)
    }
}

/// The connected members whose messages are ignored.
#[derive(Default)]
pub(super) struct ForkGuard {
    /// Their [`HistoryTip`] has not arrived.
    unchecked_members: BTreeSet<MemberIndex>,
    forked_members: BTreeSet<MemberIndex>,
}

impl ForkGuard {
    pub fn is_ignored(&self, member: MemberIndex) -> bool {
        self.unchecked_members.contains(&member) || self.forked_members.contains(&member)
    }

    pub fn add_member(&mut self, member: MemberIndex) {
        self.forked_members.remove(&member);
        self.unchecked_members.insert(member);
    }

    pub fn remove_member(&mut self, member: MemberIndex) {
        self.unchecked_members.remove(&member);
        self.forked_members.remove(&member);
    }
}

impl Replica {
    /// The block of a certificate with a handover may never be committed.
    fn get_certified_header(&self) -> Option<&Header> {
        let certificate = self.consensus.get_highest_certificate();
        let header = certificate.map(|certificate| &certificate.header).filter(|header| header.handover.is_none());
        header.or(self.get_applied_header())
    }

    /// Starts a new connection to `member`. A joining member sends no consensus messages, so its own tip is not checked.
    pub(super) fn send_history_tip(&mut self, member: MemberIndex) {
        let (header, safety) = (self.get_certified_header(), self.consensus.get_safety_record());
        let tip = HistoryTip {
            certified: header.map(|header| (header.into(), header.time)),
            lock: (safety.epoch, safety.lock.get_rank()),
        };
        self.outbox.send_member(member, &PeerMessage::HistoryTip(tip));
    }

    pub(super) fn handle_history_tip(&mut self, now: Now, peer: ReplicaId, tip: HistoryTip) {
        if !self.membership.fork_guard.unchecked_members.remove(&peer.member) {
            return;
        }
        let logged_key = tip.certified.and_then(|(block, _)| self.log.find_certified_key(block.rank.height));
        let has_conflict = |header| tip.conflicts_with(header, logged_key.map(|(_, digest)| digest), now.wall);
        if !self.get_certified_header().is_some_and(has_conflict) {
            return self.add_member_connection(now, peer);
        }
        self.outbox.send_member(peer.member, &PeerMessage::Forked);
        self.handle_fork(now, peer);
    }

    pub(super) fn handle_fork(&mut self, now: Now, peer: ReplicaId) {
        tracing::warn!(%peer, "a member has certified blocks that conflict with the own ones; its messages are ignored");
        self.handle_peer_disconnected(now, peer);
        let forked_members = &mut self.membership.fork_guard.forked_members;
        forked_members.insert(peer.member);
        if forked_members.len() >= self.config.get_group().get_quorum_size() {
            self.record_error(Err(ReplicaError::AbandonedHistory(self.log.get_certified_height())));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tip_below_the_trimmed_log_conflicts_only_if_its_view_or_time_is_later() {
        let header = Header { view: 5, height: 100, time: Timestamp(100_000), ..Header::default() };
        for (view, height, time_ms, lock_view, expected) in [
            (5, 50, 50_000, 5, false),
            (6, 101, 150_000, 6, false),
            (6, 50, 50_000, 6, true),
            (5, 50, 50_000, 6, true),
            (5, 50, 150_000, 5, true),
            // The clocks were ahead at that block.
            (5, 50, 250_000, 5, false),
        ] {
            let block = BlockId { rank: Rank { view, height }, ..BlockId::default() };
            let lock = (0, Rank { view: lock_view, height: height + 1 });
            let tip = HistoryTip { certified: Some((block, Timestamp(time_ms))), lock };
            assert_eq!(tip.conflicts_with(&header, None, Timestamp(200_000)), expected, "{tip:?}");
        }
    }
}
