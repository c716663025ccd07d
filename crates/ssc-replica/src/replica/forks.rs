//! Keeps apart the members whose certified histories have forked, which takes more than f faults.
//!
//! After more than f members are restored from old copies, the group certifies other blocks than a member that was down
//! still holds. The certificate, the lock or the votes of that member would stop the group. So a connection between two
//! members starts with a [`HistoryTip`] from each side, and carries nothing else unless both lie on one chain. The higher
//! side can tell, and reports a fork to the other one.
//!
//! Only two certificates that cannot both exist with at most f faults show a fork. Block times show none, because they
//! decrease when clocks are corrected.
//!
//! The higher side cannot tell once it has trimmed the lower block. If the higher block is also the older one, it may have been lost
//! in a rollback. The lower side then *defers* the connection until it can compare that block itself, or until f + 1 members have
//! such tips, as the signers of any block of the group do. It ends the deferral with a second tip.
//!
//! No claim needs a proof: a faulty member can only end its own connections. A replica gives up its history once 2f + 1
//! members have another one, because it can then never be part of a quorum.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_consensus::{BlockId, Rank};
use ssc_types::{Certificate, Digest, Epoch, Header, MemberIndex, Now, ReplicaId, Timestamp};

use super::Replica;
use crate::error::ReplicaError;
use crate::message::PeerMessage;

/// The newest blocks of a member.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HistoryTip {
    /// Its highest certified block, and the time of that block.
    certified: Option<(BlockId, Timestamp)>,
    lock: (Epoch, Rank),
}

impl HistoryTip {
    fn is_newer_than(&self, other: &Self) -> bool {
        self.certified.zip(other.certified).is_some_and(|((_, time), (_, other_time))| time > other_time)
    }

    /// Returns whether the block of `other` is older than this one, and higher than any that this member can have signed.
    fn defers_tip(&self, other: &Self) -> bool {
        let get_height = |tip: &Self| tip.certified.map_or(0, |(block, _)| block.rank.height);
        self.is_newer_than(other) && get_height(other) > get_height(self).max(self.lock.1.height)
    }

    /// Returns whether the certified block is at most as high as the committed `header`, and is not on its chain.
    /// `logged_digest` is that chain's block at the same height.
    fn has_conflicting_block(&self, header: &Header, logged_digest: Option<Digest>) -> bool {
        self.certified.is_some_and(|(block, _)| {
            let own_digest = logged_digest.or((block.rank.height == header.height).then_some(header.block_digest));
            is_rank_inverted(block.rank, header) || own_digest.is_some_and(|digest| digest != block.digest)
        })
    }

    /// Returns whether the lock contradicts `certificate`, from whose block all prepared blocks of later views descend.
    ///
    /// That does not hold for the ancestors of that block: a later view may have prepared a sibling of one of them.
    fn has_conflicting_lock(&self, certificate: &Certificate) -> bool {
        self.lock.0 == certificate.header.epoch && is_rank_inverted(self.lock.1, &certificate.header)
    }
}

/// Returns whether `rank` has a later view than `header` and no greater height. The view never decreases along a chain.
fn is_rank_inverted(rank: Rank, header: &Header) -> bool {
    rank.height <= header.height && rank.view > header.view
}

/// The connected members whose messages are ignored.
#[derive(Default)]
pub(super) struct ForkGuard {
    /// Their [`HistoryTip`] has not arrived. Each has the tip that was sent to it.
    unchecked_members: BTreeMap<MemberIndex, HistoryTip>,
    /// Those that this replica defers, with their tips.
    deferred_members: BTreeMap<MemberIndex, HistoryTip>,
    /// Those that defer this replica.
    deferring_members: BTreeSet<MemberIndex>,
    forked_members: BTreeSet<MemberIndex>,
}

impl ForkGuard {
    pub fn is_ignored(&self, member: MemberIndex) -> bool {
        self.unchecked_members.contains_key(&member)
            || self.deferred_members.contains_key(&member)
            || self.deferring_members.contains(&member)
            || self.forked_members.contains(&member)
    }

    pub fn add_member(&mut self, member: MemberIndex, sent_tip: HistoryTip) {
        self.remove_member(member);
        self.unchecked_members.insert(member, sent_tip);
    }

    pub fn remove_member(&mut self, member: MemberIndex) {
        self.unchecked_members.remove(&member);
        self.deferred_members.remove(&member);
        self.deferring_members.remove(&member);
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

    fn build_history_tip(&self) -> HistoryTip {
        let (header, safety) = (self.get_certified_header(), self.consensus.get_safety_record());
        HistoryTip {
            certified: header.map(|header| (header.into(), header.time)),
            lock: (safety.epoch, safety.lock.get_rank()),
        }
    }

    /// Starts a new connection to `member`. A joining member sends no consensus messages, so its own tip is not checked.
    pub(super) fn send_history_tip(&mut self, member: MemberIndex) -> HistoryTip {
        let tip = self.build_history_tip();
        self.outbox.send_member(member, &PeerMessage::HistoryTip(tip));
        tip
    }

    /// Both sides decide on a deferral from the same two tips. A joining member takes no part in one.
    pub(super) fn handle_history_tip(&mut self, now: Now, peer: ReplicaId, tip: HistoryTip) {
        let member_key = self.get_history().get_registry().get_member(self.config.id).map(|member| member.key);
        let is_member = member_key == Some(self.config.keys.identity.get_public_key());
        let guard = &mut self.membership.fork_guard;
        if guard.deferring_members.remove(&peer.member) {
            return self.check_history_tip(now, peer, tip);
        }
        let Some(sent_tip) = guard.unchecked_members.remove(&peer.member) else { return };
        if is_member && sent_tip.defers_tip(&tip) {
            tracing::warn!(%peer, ?tip, "a member has higher but older blocks; its messages are ignored until others confirm them");
            guard.deferred_members.insert(peer.member, tip);
        } else if is_member && tip.defers_tip(&sent_tip) && !self.has_conflict(&tip) {
            self.membership.fork_guard.deferring_members.insert(peer.member);
            self.check_abandonment();
        } else {
            self.check_history_tip(now, peer, tip);
        }
    }

    pub(super) fn end_deferrals(&mut self, now: Now) {
        let deferred_count = self.membership.fork_guard.deferred_members.len();
        if deferred_count == 0 {
            return;
        }
        let is_confirmed = deferred_count > self.config.get_group().get_fault_tolerance();
        let (own_tip, height) = (self.build_history_tip(), self.log.get_certified_height());
        let is_ended = |_: &_, tip: &mut HistoryTip| {
            is_confirmed
                || !own_tip.is_newer_than(tip)
                || tip.certified.is_some_and(|(block, _)| block.rank.height <= height)
        };
        for (member, tip) in Vec::from_iter(self.membership.fork_guard.deferred_members.extract_if(.., is_ended)) {
            self.send_history_tip(member);
            self.check_history_tip(now, ReplicaId { member, ..self.config.id }, tip);
        }
    }

    fn has_conflict(&self, tip: &HistoryTip) -> bool {
        let logged_digest = tip.certified.and_then(|(block, _)| self.log.find_certified_digest(block.rank.height));
        self.get_certified_header().is_some_and(|header| tip.has_conflicting_block(header, logged_digest))
            || self.consensus.get_highest_certificate().is_some_and(|own| tip.has_conflicting_lock(own))
    }

    fn check_history_tip(&mut self, now: Now, peer: ReplicaId, tip: HistoryTip) {
        if !self.has_conflict(&tip) {
            return self.add_member_connection(now, peer);
        }
        tracing::info!(%peer, ?tip, "the newest blocks of a member are not on the own chain");
        self.outbox.send_member(peer.member, &PeerMessage::Forked);
        self.handle_fork(now, peer);
    }

    pub(super) fn handle_fork(&mut self, now: Now, peer: ReplicaId) {
        tracing::warn!(%peer, "a member has certified blocks that conflict with the own ones; its messages are ignored");
        self.handle_peer_disconnected(now, peer);
        self.membership.fork_guard.forked_members.insert(peer.member);
        self.check_abandonment();
    }

    /// With at most f faults, any 2f + 1 members include a signer of the own tip, which neither has forked nor defers it.
    fn check_abandonment(&mut self) {
        let ForkGuard { forked_members, deferring_members, .. } = &self.membership.fork_guard;
        if forked_members.len() + deferring_members.len() >= self.config.get_group().get_quorum_size() {
            self.record_error(Err(ReplicaError::AbandonedHistory(self.log.get_certified_height())));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_older_block_above_the_own_lock_is_deferred() {
        let build_tip = |height, time_ms| HistoryTip {
            certified: Some((BlockId { rank: Rank { view: 5, height }, ..BlockId::default() }, Timestamp(time_ms))),
            lock: (0, Rank { view: 5, height: height + 1 }),
        };
        for (height, time_ms, expected) in [
            (100, 100_000, true),
            (52, 149_999, true),
            (100, 150_000, false),
            (51, 100_000, false),
            (20, 100_000, false),
        ] {
            assert_eq!(build_tip(50, 150_000).defers_tip(&build_tip(height, time_ms)), expected, "{height} {time_ms}");
        }
        assert!(!HistoryTip::default().defers_tip(&build_tip(100, 100_000)));
    }
}
