//! Keeps apart the members whose certified histories have forked, which takes more than f faults.
//!
//! After more than f members are restored from old copies, the group certifies other blocks than a member that was down
//! still holds. The certificate, the lock or the votes of that member would stop the group. So a connection between two
//! members, or with a joining member, starts with a [`HistoryTip`] from each side, and carries nothing else unless both lie
//! on one chain. The side that can tell reports a fork to the other one.
//!
//! Only two certificates that cannot both exist with at most f faults show a fork. Block times show none, because they
//! decrease when clocks are corrected.
//!
//! Of its trimmed blocks, the higher side knows only the first one of each recent view. If the higher block is also the older one, it
//! may have been lost in a rollback. The lower side then *defers* the connection until it can compare that block itself, or until
//! f + 1 members have such tips, as the signers of any block of the group do. It ends the deferral with a second tip.
//!
//! These rules hold for as long as the connection is open, because a member that precedes both histories can enter either one
//! later. A member announces each tip that it has adopted without the proposal, before any message that depends on it. The
//! recipient compares the last tip of a member with its own one before each message that can carry a certificate or a lock. If a
//! deferral is due, both sides repeat the exchange of tips, as on a new connection.
//!
//! Such a member can also leave a lost history again, if it has adopted only a certificate of it. So a replica that has adopted a tip
//! repeats the exchange with each forked member, once it has applied that height.
//!
//! No claim needs a proof: a faulty member can only end its own connections. A replica gives up its history once 2f + 1
//! members have another one, because it can then never be part of a quorum, or f + 1 if it needs a state sync.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use ssc_consensus::{BlockId, Rank};
use ssc_execution::compute_genesis_header;
use ssc_types::{Certificate, Digest, Header, Height, JOINING_MEMBER_OFFSET, MemberIndex, Now, ReplicaId};

use super::{Replica, State};
use crate::dissemination::message::{HistoryTip, PeerMessage};
use crate::error::{PeerError, ReplicaError};
use crate::sync::serve_budget::ServeBudget;

/// The cost of a repeated exchange of tips. It allows a burst of 16, and 64 per second.
const TIP_EXCHANGE_COST_BYTES: usize = 1 << 20;

impl HistoryTip {
    fn get_height(&self) -> Height {
        self.certified.map_or(0, |(block, _)| block.rank.height)
    }

    /// Returns the tip of a member that had this one, and has then sent `message`.
    fn apply_message(self, message: &PeerMessage) -> Self {
        match message {
            PeerMessage::TipUpdate(tip) => *tip,
            PeerMessage::Certificate(certificate)
                if certificate.header.handover.is_none() && certificate.header.height > self.get_height() =>
            {
                Self { certified: Some(((&certificate.header).into(), certificate.header.time)), ..self }
            }
            _ => self,
        }
    }

    fn is_newer_than(&self, other: &Self) -> bool {
        self.certified.zip(other.certified).is_some_and(|((_, time), (_, other_time))| time > other_time)
    }

    /// Returns whether the block of `other` is older than this one, and higher than any that this member can have signed.
    fn defers_tip(&self, other: &Self) -> bool {
        self.is_newer_than(other) && other.get_height() > self.get_height().max(self.lock.1.height)
    }

    /// Returns whether the lock contradicts `certificate`, from whose block all prepared blocks of later views descend.
    ///
    /// That does not hold for the ancestors of that block: a later view may have prepared a sibling of one of them.
    fn has_conflicting_lock(&self, certificate: &Certificate) -> bool {
        self.lock.0 == certificate.header.epoch
            && is_rank_inverted(self.lock.1, BlockId::from(&certificate.header).rank)
    }
}

/// Returns whether `rank` has a later view than `other` and no greater height. The view never decreases along a chain.
fn is_rank_inverted(rank: Rank, other: Rank) -> bool {
    rank.height <= other.height && rank.view > other.view
}

/// Returns whether no chain holds both blocks.
fn are_conflicting(block: BlockId, other: BlockId) -> bool {
    (block.rank.height == other.rank.height && block != other)
        || is_rank_inverted(block.rank, other.rank)
        || is_rank_inverted(other.rank, block.rank)
}

/// A connection that carries all messages.
struct OpenConnection {
    /// The last tip of the peer.
    tip: HistoryTip,
    /// Whether f + 1 members have ended a deferral that the tips still call for.
    is_confirmed: bool,
}

/// The connected members and joining members. The messages of all but `open_members` are ignored.
#[derive(Default)]
pub(super) struct ForkGuard {
    /// Their [`HistoryTip`] has not arrived. Each has the tip that was sent to it.
    unchecked_members: BTreeMap<MemberIndex, HistoryTip>,
    /// Those that this replica defers, with their tips.
    deferred_members: BTreeMap<MemberIndex, HistoryTip>,
    /// Those that defer this replica.
    deferring_members: BTreeSet<MemberIndex>,
    forked_members: BTreeSet<MemberIndex>,
    /// The forked members that start from another genesis.
    other_genesis_members: BTreeSet<MemberIndex>,
    open_members: BTreeMap<MemberIndex, OpenConnection>,
    /// By member, the height of the first tip that this replica has adopted since their last exchange began.
    adopted_heights: BTreeMap<MemberIndex, Height>,
    /// The tip of the last [`PeerMessage::TipUpdate`].
    announced_tip: HistoryTip,
    genesis_digest: OnceCell<Digest>,
    /// Each outlives its connection. An honest member may exhaust its budget for requests, so that one cannot be used.
    exchange_budgets: BTreeMap<MemberIndex, ServeBudget>,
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
        self.adopted_heights.remove(&member);
        self.unchecked_members.insert(member, sent_tip);
    }

    /// Charges an exchange that `peer` causes. The error closes the connection, because `peer` may wait for a tip.
    fn charge_exchange(&mut self, now: Now, peer: ReplicaId) -> Result<(), PeerError> {
        let budget = self.exchange_budgets.entry(peer.member).or_default();
        if !budget.admit_request(now.monotonic) {
            return Err(PeerError::TipExchangeRate(peer));
        }
        budget.charge_item(now.monotonic, TIP_EXCHANGE_COST_BYTES);
        Ok(())
    }

    pub fn remove_member(&mut self, member: MemberIndex) {
        self.unchecked_members.remove(&member);
        self.deferred_members.remove(&member);
        self.deferring_members.remove(&member);
        self.forked_members.remove(&member);
        self.other_genesis_members.remove(&member);
        self.open_members.remove(&member);
    }
}

/// Returns the number of `peers` that are no joining members.
fn count_members<'a>(peers: impl IntoIterator<Item = &'a MemberIndex>) -> usize {
    peers.into_iter().filter(|peer| **peer < JOINING_MEMBER_OFFSET).count()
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

    /// Starts a new connection to `member`, or ends a deferral.
    pub(super) fn send_history_tip(&mut self, member: MemberIndex) -> HistoryTip {
        if let Some(start) = self.log.view_starts.get_newest_start() {
            self.outbox.send_member(member, &PeerMessage::ViewStart(start));
        }
        let tip = self.build_history_tip();
        self.outbox.send_member(member, &PeerMessage::HistoryTip(tip));
        tip
    }

    /// Sends the tip to all peers if it has changed by other means than the proposals of a leader.
    pub(super) fn announce_adopted_tip(&mut self) {
        if self.consensus.has_followed_proposals() {
            return;
        }
        let (tip, guard) = (self.build_history_tip(), &mut self.membership.fork_guard);
        if std::mem::replace(&mut guard.announced_tip, tip) != tip {
            // The peer of an unchecked connection gets the update after the first tip.
            let peers = guard.open_members.keys().chain(guard.unchecked_members.keys()).chain(&guard.deferring_members);
            peers.clone().for_each(|peer| self.outbox.send_member(*peer, &PeerMessage::TipUpdate(tip)));
            for peer in peers.chain(&guard.forked_members) {
                guard.adopted_heights.entry(*peer).or_insert(tip.get_height());
            }
        }
    }

    /// `start` precedes the tip of `peer`, so a fork is known before the connection opens.
    pub(super) fn handle_view_start(&mut self, now: Now, peer: ReplicaId, start: BlockId) {
        let is_conflicting = self.has_conflicting_block(start) || self.log.view_starts.has_other_start(start);
        if is_conflicting && !self.membership.fork_guard.forked_members.contains(&peer.member) {
            self.report_conflict(now, peer, Some(start));
        }
    }

    /// The answer is no request, so the exchange ends. Two requests that cross answer each other.
    pub(super) fn handle_tip_request(&mut self, now: Now, peer: ReplicaId) -> Result<(), PeerError> {
        let guard = &mut self.membership.fork_guard;
        if guard.open_members.contains_key(&peer.member) || guard.forked_members.contains(&peer.member) {
            guard.charge_exchange(now, peer)?;
            self.repeat_tip_exchange(now, peer);
        }
        Ok(())
    }

    /// Both sides decide on a deferral from the same two tips.
    pub(super) fn handle_history_tip(&mut self, now: Now, peer: ReplicaId, tip: HistoryTip) {
        let guard = &mut self.membership.fork_guard;
        if guard.deferring_members.remove(&peer.member) {
            return self.check_history_tip(now, peer, tip, false);
        }
        let Some(sent_tip) = guard.unchecked_members.remove(&peer.member) else { return };
        if self.has_conflict(&tip) {
            self.report_fork(now, peer, &tip);
        } else if sent_tip.defers_tip(&tip) {
            tracing::warn!(%peer, ?tip, "a member has higher but older blocks; its messages are ignored until others confirm them");
            self.membership.fork_guard.deferred_members.insert(peer.member, tip);
        } else if tip.defers_tip(&sent_tip) {
            self.membership.fork_guard.deferring_members.insert(peer.member);
            self.check_abandonment();
        } else {
            self.check_history_tip(now, peer, tip, false);
        }
    }

    /// Each side discards the messages before the tip of the other one, and sends them again as on a new connection.
    fn repeat_tip_exchange(&mut self, now: Now, peer: ReplicaId) {
        self.handle_peer_disconnected(now, peer);
        self.handle_peer_connected(now, peer);
    }

    fn request_tip_exchange(&mut self, now: Now, peer: ReplicaId) {
        self.outbox.send_member(peer.member, &PeerMessage::TipRequest);
        self.repeat_tip_exchange(now, peer);
    }

    /// Compares the histories again where a fork may concern a certificate that this replica has replaced without applying its block.
    pub(super) fn recheck_forked_members(&mut self, now: Now) {
        let (height, guard) = (self.get_applied_header().map(|header| header.height), &self.membership.fork_guard);
        let is_due = |member: &&MemberIndex| guard.adopted_heights.get(member).is_some_and(|due| Some(*due) <= height);
        let members = guard.forked_members.difference(&guard.other_genesis_members).filter(is_due);
        for member in Vec::from_iter(members.copied()) {
            self.request_tip_exchange(now, ReplicaId { member, ..self.config.id });
        }
    }

    /// Records the tip that `message` of `peer` shows, and applies the rules of a new connection before its dispatch.
    pub(super) fn check_open_connection(
        &mut self,
        now: Now,
        peer: ReplicaId,
        message: &PeerMessage,
    ) -> Result<(), PeerError> {
        let parent = match message {
            PeerMessage::Blocks { blocks, .. } => blocks.first().map(|block| block.get_parent_id()),
            PeerMessage::TipUpdate(_) | PeerMessage::Certificate(_) | PeerMessage::Consensus(_) => None,
            _ => return Ok(()),
        };
        let (own_tip, guard) = (self.build_history_tip(), &mut self.membership.fork_guard);
        guard.deferred_members.entry(peer.member).and_modify(|tip| *tip = tip.apply_message(message));
        let Some(connection) = guard.open_members.get_mut(&peer.member) else { return Ok(()) };
        let tip = connection.tip.apply_message(message);
        let old_tip = std::mem::replace(&mut connection.tip, tip);
        connection.is_confirmed &= own_tip.defers_tip(&tip);
        // Only a new tip can show that the peer would defer this replica, because the peer may have advanced since.
        let is_deferral_due = (own_tip.defers_tip(&tip) && !connection.is_confirmed)
            || (tip.defers_tip(&own_tip) && !old_tip.defers_tip(&own_tip));
        if self.has_conflict(&tip) {
            self.report_fork(now, peer, &tip);
        } else if let Some(parent) = parent.filter(|parent| self.has_conflicting_block(*parent)) {
            self.report_conflict(now, peer, Some(parent));
        } else if is_deferral_due {
            self.membership.fork_guard.charge_exchange(now, peer)?;
            self.request_tip_exchange(now, peer);
        }
        Ok(())
    }

    pub(super) fn end_deferrals(&mut self, now: Now) {
        let deferred_members = &self.membership.fork_guard.deferred_members;
        if deferred_members.is_empty() {
            return;
        }
        let is_confirmed = count_members(deferred_members.keys()) > self.config.get_group().get_fault_tolerance();
        let (own_tip, height) = (self.build_history_tip(), self.log.get_certified_height());
        let is_ended = |_: &_, tip: &mut HistoryTip| {
            is_confirmed
                || !own_tip.is_newer_than(tip)
                || tip.certified.is_some_and(|(block, _)| block.rank.height <= height)
        };
        for (member, tip) in Vec::from_iter(self.membership.fork_guard.deferred_members.extract_if(.., is_ended)) {
            self.send_history_tip(member);
            self.check_history_tip(now, ReplicaId { member, ..self.config.id }, tip, is_confirmed);
        }
    }

    /// Returns whether the committed `block` of a peer is known not to lie on the own chain.
    fn has_conflicting_block(&self, block: BlockId) -> bool {
        let height = block.rank.height;
        let compute_genesis_digest =
            || compute_genesis_header(&self.config.registry, self.config.id.group).block_digest;
        let own_digest = match height {
            0 => Some(*self.membership.fork_guard.genesis_digest.get_or_init(compute_genesis_digest)),
            _ => self.log.find_certified_digest(height),
        };
        let headers = self.get_certified_header().into_iter().chain(self.get_applied_header());
        let mut own_blocks = headers.map(BlockId::from).chain(self.log.view_starts.iter_adjacent_starts(height));
        own_digest.is_some_and(|digest| digest != block.digest) || own_blocks.any(|own| are_conflicting(own, block))
    }

    fn has_conflict(&self, tip: &HistoryTip) -> bool {
        tip.certified.is_some_and(|(block, _)| self.has_conflicting_block(block))
            || self.consensus.get_highest_certificate().is_some_and(|own| tip.has_conflicting_lock(own))
    }

    fn check_history_tip(&mut self, now: Now, peer: ReplicaId, tip: HistoryTip, is_confirmed: bool) {
        if self.has_conflict(&tip) {
            return self.report_fork(now, peer, &tip);
        }
        self.membership.fork_guard.open_members.insert(peer.member, OpenConnection { tip, is_confirmed });
        if peer.member >= JOINING_MEMBER_OFFSET {
            self.add_group_peer(now, peer.member);
        } else {
            let height = tip.certified.map_or(0, |(block, _)| block.rank.height);
            let missed_count = self.catch_up.start_height.saturating_sub(height);
            self.idle_time.observe_missed_blocks(now.monotonic, peer.member, missed_count);
            self.add_member_connection(now, peer);
        }
    }

    fn report_fork(&mut self, now: Now, peer: ReplicaId, tip: &HistoryTip) {
        self.report_conflict(now, peer, tip.certified.map(|(block, _)| block));
    }

    /// `block` is a committed block of `peer`.
    fn report_conflict(&mut self, now: Now, peer: ReplicaId, block: Option<BlockId>) {
        if block.is_some_and(|block| block.rank.height == 0 && self.has_conflicting_block(block)) {
            self.outbox.send_member(peer.member, &PeerMessage::OtherGenesis);
            return self.handle_other_genesis(now, peer);
        }
        tracing::info!(%peer, ?block, "the newest blocks of a member are not on the own chain");
        self.outbox.send_member(peer.member, &PeerMessage::Forked);
        self.handle_fork(now, peer);
    }

    pub(super) fn handle_other_genesis(&mut self, now: Now, peer: ReplicaId) {
        if self.membership.fork_guard.other_genesis_members.contains(&peer.member) {
            return;
        }
        tracing::warn!(%peer, "a member has another cluster file; its messages are ignored");
        self.handle_peer_disconnected(now, peer);
        self.membership.fork_guard.forked_members.insert(peer.member);
        self.membership.fork_guard.other_genesis_members.insert(peer.member);
        self.check_abandonment();
    }

    pub(super) fn handle_fork(&mut self, now: Now, peer: ReplicaId) {
        if self.membership.fork_guard.forked_members.contains(&peer.member) {
            return;
        }
        tracing::warn!(%peer, "a member has certified blocks that conflict with the own ones; its messages are ignored");
        self.handle_peer_disconnected(now, peer);
        self.membership.fork_guard.forked_members.insert(peer.member);
        self.check_abandonment();
    }

    /// With at most f faults, any 2f + 1 members include a signer of the own tip, which neither has forked nor defers it.
    ///
    /// A state sync would overwrite the lost blocks, so f + 1 forked members then suffice. One of them is honest.
    pub(super) fn check_abandonment(&mut self) {
        let ForkGuard { forked_members, deferring_members, other_genesis_members, .. } = &self.membership.fork_guard;
        let (group, is_syncing) = (self.config.get_group(), matches!(self.state, State::Syncing(_)));
        let lacks_quorum = count_members(forked_members.iter().chain(deferring_members)) >= group.get_quorum_size();
        if !(lacks_quorum || (is_syncing && count_members(forked_members) > group.get_fault_tolerance())) {
            return;
        }
        // The data of a replica with a wrong cluster file is intact, and stays in place.
        let error = if count_members(other_genesis_members) > group.get_fault_tolerance() {
            ReplicaError::OtherGenesis
        } else {
            ReplicaError::AbandonedHistory(self.log.get_certified_height())
        };
        self.record_error(Err(error));
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::Timestamp;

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
