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
//! No claim needs a proof: a faulty member can only end its own connections. A replica gives up its history once 2f + 1
//! members have another one, because it can then never be part of a quorum.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_consensus::{BlockId, Rank};
use ssc_types::{Certificate, Digest, Epoch, Header, MemberIndex, Now, ReplicaId, Timestamp};

use super::Replica;
use crate::error::ReplicaError;
use crate::message::PeerMessage;

/// The newest blocks of a member.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HistoryTip {
    /// Its highest certified block, and the time of that block for the log message.
    certified: Option<(BlockId, Timestamp)>,
    lock: (Epoch, Rank),
}

impl HistoryTip {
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
        let logged_digest = tip.certified.and_then(|(block, _)| self.log.find_certified_digest(block.rank.height));
        if !self.get_certified_header().is_some_and(|header| tip.has_conflicting_block(header, logged_digest))
            && !self.consensus.get_highest_certificate().is_some_and(|own| tip.has_conflicting_lock(own))
        {
            return self.add_member_connection(now, peer);
        }
        tracing::info!(%peer, ?tip, "the newest blocks of a member are not on the own chain");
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
