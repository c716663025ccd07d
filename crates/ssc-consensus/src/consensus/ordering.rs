//! The first phase: proposals, votes and prepare certificates (C1, C2, C6).
//!
//! The prepared blocks of a view form one chain. At most one of them has a parent from an earlier view, because that
//! must be the first vote of a quorum. Each other one extends a prepared block, and is the only one at its height.

use std::sync::Arc;
use std::time::Duration;

use ssc_crypto::{NonceCommitment, find_invalid_signatures};
use ssc_types::{Bytes, Digest, MIN_CLOCK_STEP_MS, MemberIndex, MonotonicTime, Now, Signature, Timestamp};

use super::{Consensus, ProposalSlot};
use crate::block_tree::{PayloadState, count_executing_blocks, limit_to_window};
use crate::{
    Action, Block, BlockContent, BlockId, Justification, Lock, MAX_BLOCK_PAYLOAD_BYTES, MAX_UNCERTIFIED_BLOCKS,
    Message, MessageError, PrepareCertificate, Recipient, Rejoin, SignRequest, Vote, build_vote_statement,
};

/// Bounds the proposals that are held for a leader that withholds certificates.
const MAX_PROPOSALS_ABOVE_CERTIFICATE: usize = 4 * MAX_UNCERTIFIED_BLOCKS;

/// A proposal that satisfies C1.
pub(super) struct PendingProposal {
    pub block: Arc<Block>,
    pub justification: Option<Box<Justification>>,
    /// The wall clock at its arrival.
    arrival_time: Timestamp,
}

impl Consensus {
    /// Returns whether the lock and the highest certificate are within the proposals that this replica has accepted.
    pub fn has_followed_proposals(&self) -> bool {
        let lock = self.safety.lock.get_rank();
        Some(lock) <= self.view_state.proposal_rank.max(Some(self.safety.highest_vote))
            && self.get_certified_height() <= lock.height
    }

    /// Returns the slot for a block if this replica is the leader and may propose now.
    pub fn can_propose(&self) -> Option<ProposalSlot> {
        if !self.is_leader() || !self.is_participating() || self.view_state.proposal.is_some() || self.must_resign() {
            return None;
        }
        if self.is_stepping_down() || self.peer_clocks.get_response_deadline().is_some() {
            return None;
        }
        let parent = self.resolve_lock(&self.safety.lock);
        let chain = self.tree.find_chain(parent).ok()?;
        let is_first = parent.rank.view < self.safety.view;
        let is_handing_over = chain.iter().any(|block| block.view == self.safety.view && !block.rejoins.is_empty());
        if !is_first && (is_handing_over || count_executing_blocks(&chain) >= MAX_UNCERTIFIED_BLOCKS) {
            return None;
        }
        let is_heartbeat_due = chain.is_empty() && self.get_heartbeat_time() <= self.now.monotonic;
        Some(ProposalSlot {
            parent_digest: parent.digest,
            parent_height: parent.rank.height,
            must_execute_nothing: is_first,
            is_required: is_first || is_heartbeat_due || !self.collect_rejoins(parent, &chain).is_empty(),
        })
    }

    /// Returns the time of a block that this replica would propose at `now`.
    pub fn compute_proposal_time(&self, now: Now) -> Timestamp {
        self.proposal_clock.compute_time(self.peer_clocks.correct_time(now))
    }

    /// Proposes a block with `payload` in the slot that [`Self::can_propose`] has just returned.
    pub fn propose(&mut self, now: Now, payload: Bytes) {
        let slot = self.can_propose().expect("propose requires a slot from can_propose");
        assert!(payload.len() <= MAX_BLOCK_PAYLOAD_BYTES, "payload has {} bytes", payload.len());
        self.set_time(now);
        let parent = self.resolve_lock(&self.safety.lock);
        let chain = self.tree.find_chain(parent).expect("a slot has a chain");
        let block = Arc::new(Block::new(BlockContent {
            epoch: self.verifier.scope.epoch,
            view: self.safety.view,
            height: parent.rank.height + 1,
            parent_view: parent.rank.view,
            parent_digest: parent.digest,
            time: self.compute_proposal_time(now),
            executes_nothing: slot.must_execute_nothing,
            rejoins: self.collect_rejoins(parent, &chain),
            payload,
        }));
        let justification = slot.must_execute_nothing.then(|| {
            let timeout_certificate = self.safety.timeout_certificate.clone().expect("a leader without it resigns");
            Box::new(Justification { timeout_certificate, parent: self.safety.lock.clone() })
        });
        self.send(
            Recipient::AllPeers,
            Message::Proposal { block: block.clone(), justification: justification.clone() },
        );
        if self.settings.broadcasts_votes {
            // The voters of the parent, in order of arrival, predict the fastest signers.
            self.coordinator.add_target(block.get_id(), self.view_state.votes.iter().map(|vote| vote.0).collect());
        }
        self.accept_proposal(block, justification);
        self.advance();
    }

    /// Iterates over the uncommitted ancestors of the next proposal, by increasing height.
    ///
    /// These are the blocks up to the pending proposal, or else up to the lock. It is empty while one is missing.
    pub fn iter_uncertified_chain(&self) -> impl Iterator<Item = Arc<Block>> + use<> {
        let proposal = self.view_state.proposal.as_ref().map(|proposal| proposal.block.get_id());
        let tip = proposal.unwrap_or_else(|| self.resolve_lock(&self.safety.lock));
        self.tree.find_chain(tip).unwrap_or_default().into_iter()
    }

    /// Returns the proposal of the current view that has the vote of this replica and is not prepared yet.
    ///
    /// The replica may execute it early, but must report its header only after an [`Action::Execute`] has named it.
    pub fn get_voted_proposal(&self) -> Option<&Arc<Block>> {
        let block = &self.view_state.proposal.as_ref()?.block;
        (self.last_vote?.block == block.get_id() && self.is_participating()).then_some(block)
    }

    /// Completes an [`Action::StorePayload`].
    pub fn handle_payload_stored(&mut self, now: Now, block_digest: Digest) {
        if let Some(entry) = self.tree.get_entry_mut(&block_digest) {
            entry.payload_state = PayloadState::Stored;
        }
        self.handle_timeout(now);
    }

    /// Fails an [`Action::StorePayload`]. The block gets no vote, and its proposer is suspected.
    pub fn handle_payload_invalid(&mut self, now: Now, block_digest: Digest) {
        if self.tree.get_entry(&block_digest).is_some_and(|entry| entry.block.view == self.safety.view) {
            self.suspect_leader(now);
        }
    }

    /// Reports that the replica has withheld its vote because of the time of the block. As for a time that violates C6, the
    /// view timer then expires within `min_view_timeout`, whatever its backoff is.
    pub fn handle_time_refusal(&mut self, now: Now) {
        self.set_time(now);
        self.view_timer.shorten_run(now.monotonic);
    }

    /// Only the root knows the digest of the genesis. Once the root has moved, that digest no longer matters.
    pub(super) fn resolve_lock(&self, lock: &Lock) -> BlockId {
        let root = self.tree.get_root();
        lock.get_block().unwrap_or(if root.rank.height == 0 { root } else { BlockId::default() })
    }

    fn collect_rejoins(&self, parent: BlockId, chain: &[Arc<Block>]) -> Vec<Rejoin> {
        let is_in_chain = |member| chain.iter().flat_map(|block| &block.rejoins).any(|rejoin| rejoin.member == member);
        let rejoins = self.rejoins.iter_due(self.now.monotonic, Default::default());
        rejoins.filter(|rejoin| rejoin.height <= parent.rank.height && !is_in_chain(rejoin.member)).collect()
    }

    pub(super) fn handle_proposal(
        &mut self,
        from: MemberIndex,
        block: Arc<Block>,
        justification: Option<Box<Justification>>,
    ) -> Result<(), MessageError> {
        self.check_leader(from, block.view)?;
        self.check_block_structure(&block, justification.is_some())?;
        if block.view < self.safety.view {
            self.answer_with_progress(from);
            return Ok(());
        }
        let last_rank = self.view_state.proposal_rank.filter(|_| block.view == self.safety.view);
        let is_repeated = last_rank.is_some_and(|rank| block.executes_nothing || block.get_rank() <= rank);
        if is_repeated || block.get_rank() <= self.safety.lock.get_rank() {
            return self.handle_blocks(vec![block]);
        }
        if let Some(justification) = &justification {
            self.handle_justification(&block, justification)?;
        } else if block.view > self.safety.view || block.get_parent_id() != self.resolve_lock(&self.safety.lock) {
            self.request_progress(from);
            return Ok(());
        }
        block.rejoins.iter().try_for_each(|rejoin| self.verifier.verify_rejoin(rejoin))?;
        if self.tree.count_blocks_above(block.view, self.get_certified_height()) < MAX_PROPOSALS_ABOVE_CERTIFICATE {
            self.accept_proposal(block, justification);
        }
        Ok(())
    }

    fn check_block_structure(&self, block: &Block, is_justified: bool) -> Result<(), MessageError> {
        let is_first = block.parent_view < block.view;
        let reason = if block.epoch != self.verifier.scope.epoch {
            "its epoch is not the current one"
        } else if block.height == 0 || block.parent_view > block.view {
            "it does not rank above its parent"
        } else if block.executes_nothing != is_first || is_justified != is_first {
            "exactly the first block of a view executes nothing and has a justification"
        } else if block.payload.len() > MAX_BLOCK_PAYLOAD_BYTES {
            "its payload is too large"
        } else if !block.rejoins.is_sorted_by(|left, right| left.member < right.member) {
            "its rejoins are not in increasing member order"
        } else if block.rejoins.iter().any(|rejoin| rejoin.height >= block.height) {
            "a rejoin names a height that is not below the block"
        } else {
            return Ok(());
        };
        Err(MessageError::InvalidBlock { rank: block.get_rank(), reason })
    }

    /// Checks C1 for the first block of a view, and enters that view.
    fn handle_justification(&mut self, block: &Block, justification: &Justification) -> Result<(), MessageError> {
        let Justification { timeout_certificate, parent } = justification;
        let parent_id = block.get_parent_id();
        if timeout_certificate.view != block.view - 1
            || parent.get_rank() != parent_id.rank
            || parent.get_block().is_some_and(|id| id != parent_id)
            || parent_id.rank < timeout_certificate.get_highest_lock_rank()
        {
            return Err(MessageError::InvalidBlock {
                rank: block.get_rank(),
                reason: "its justification does not match",
            });
        }
        if self.safety.timeout_certificate.as_ref() != Some(timeout_certificate) {
            self.verifier.verify_timeout_certificate(timeout_certificate)?;
        }
        if parent.get_block() != self.safety.lock.get_block() {
            self.verifier.verify_lock(parent)?;
            self.adopt_lock(parent.clone());
        }
        if block.view > self.safety.view {
            self.enter_view(block.view, Some(timeout_certificate.clone()));
        }
        Ok(())
    }

    fn accept_proposal(&mut self, block: Arc<Block>, justification: Option<Box<Justification>>) {
        self.tree.insert(block.clone(), PayloadState::Absent);
        self.view_state.proposal_rank = Some(block.get_rank());
        self.view_state.votes.clear();
        // Broadcast votes may overtake the proposal.
        let votes = (0..).zip(&self.peers).filter_map(|(member, peer)| Some((member, peer.highest_vote?)));
        let early_votes = votes.filter(|(member, vote)| *member != self.member && vote.block == block.get_id());
        self.view_state.votes.extend(early_votes.map(|(member, vote)| (member, Some(vote.signature))));
        self.view_state.proposal = Some(PendingProposal { block, justification, arrival_time: self.now.wall });
    }

    /// Votes for the pending proposal once it and all its uncertified ancestors are stored (C2).
    pub(super) fn vote_for_proposal(&mut self) {
        let Some(proposal) = &self.view_state.proposal else { return };
        if !self.is_participating() || !self.safety.allows_vote(&proposal.block) {
            return;
        }
        let (block, arrival_time) = (proposal.block.clone(), proposal.arrival_time);
        // A longer timeout does not help while clocks disagree, and would delay the recovery after their correction. This is
        // repeated, because the certificate of the parent restarts the timer.
        let is_ahead = block.time > self.proposal_clock.compute_max_time(self.now);
        if is_ahead || arrival_time.get_ms_since(block.time) > self.compute_age_limit_ms(&block) {
            self.view_timer.shorten_run(self.now.monotonic);
        }
        let Some(chain) = self.find_or_request_chain(block.get_id()) else { return };
        if !self.is_time_acceptable(&block, arrival_time) || self.store_payloads(&chain) < chain.len() {
            return;
        }
        let signature = self.identity.sign(&build_vote_statement(&self.verifier.scope, &block.get_id()));
        let vote = Vote { block: block.get_id(), signature };
        self.safety.highest_vote = block.get_rank();
        self.is_safety_dirty = true;
        self.last_vote = Some(vote);
        self.recovery.record_own_vote(vote.block);
        self.send_vote(vote);
    }

    pub(super) fn send_vote(&mut self, vote: Vote) {
        let commitments =
            if self.signer.has_sent_commitments { Vec::new() } else { self.signer.create_commitment_batch() };
        let message = Message::Vote { vote, commitments };
        if self.settings.broadcasts_votes {
            self.send_after_persist(Recipient::AllPeers, message.clone());
            self.send_after_persist(Recipient::Member(self.member), message);
        } else {
            self.send_after_persist(Recipient::Member(self.get_leader()), message);
        }
    }

    /// C6. The allowance for lateness backs off with the view timeout. Its limit keeps all acceptable times within
    /// [`MIN_CLOCK_STEP_MS`], so that a leader alone cannot report a backward step.
    fn is_time_acceptable(&self, block: &Block, arrival_time: Timestamp) -> bool {
        let max_time = self.proposal_clock.compute_max_time(self.now);
        let max_age_ms = (self.settings.max_clock_skew + self.view_timer.get_timeout()).as_millis() as u64;
        block.time <= max_time
            && arrival_time.get_ms_since(block.time) <= max_age_ms.min(self.compute_age_limit_ms(block))
    }

    /// Returns the age of `block` that no backoff exceeds. A message delay cannot explain a time before that of a prepared block.
    fn compute_age_limit_ms(&self, block: &Block) -> u64 {
        if self.proposal_clock.is_regression(self.now, block.time) {
            return (self.settings.max_clock_skew + self.settings.min_view_timeout).as_millis() as u64;
        }
        MIN_CLOCK_STEP_MS / 2
    }

    /// Returns the earliest time at which the time of the first proposal of a view can become acceptable. Its leader may have
    /// continued from the parent for longer than this replica has known that block as prepared.
    pub(super) fn get_vote_deadline(&self) -> Option<MonotonicTime> {
        let block = &self.view_state.proposal.as_ref().filter(|proposal| proposal.justification.is_some())?.block;
        let excess_ms = block.time.get_ms_since(self.proposal_clock.compute_max_time(self.now));
        self.now.monotonic.checked_add(Duration::from_millis(excess_ms))
    }

    /// Requests the payloads of `chain` within the window, and returns the length of its stored prefix there.
    pub(super) fn store_payloads(&mut self, chain: &[Arc<Block>]) -> usize {
        let mut stored_count = 0;
        for (index, block) in limit_to_window(chain).iter().enumerate() {
            let entry = self.tree.get_entry_mut(&block.get_digest()).expect("a chain consists of entries");
            match entry.payload_state {
                PayloadState::Absent => {
                    entry.payload_state = PayloadState::Requested;
                    self.actions.push_back(Action::StorePayload(block.clone()));
                }
                PayloadState::Stored if index == stored_count => stored_count += 1,
                PayloadState::Stored | PayloadState::Requested => {}
            }
        }
        stored_count
    }

    pub(super) fn handle_vote(
        &mut self,
        from: MemberIndex,
        vote: Vote,
        commitments: &[NonceCommitment],
    ) -> Result<(), MessageError> {
        self.record_peer_vote(from, vote);
        self.handle_commitments(from, vote.block.rank.view, commitments)?;
        let is_pending =
            self.view_state.proposal.as_ref().is_some_and(|proposal| proposal.block.get_id() == vote.block);
        if is_pending && self.view_state.votes.iter().all(|(member, _)| *member != from) {
            self.view_state.votes.push((from, Some(vote.signature)));
            if let Some(mut signatures) = self.verify_vote_quorum(vote.block) {
                signatures.sort_unstable();
                self.adopt_lock(Lock::Prepared(PrepareCertificate { block: vote.block, signatures }));
            }
        }
        Ok(())
    }

    /// Verifies votes in one batch, and only once there are enough of them. Later votes are never verified.
    fn verify_vote_quorum(&mut self, block: BlockId) -> Option<Vec<(MemberIndex, Signature)>> {
        let votes = &mut self.view_state.votes;
        let quorum_size = self.verifier.group.get_quorum_size();
        let signatures = votes.iter().filter_map(|&(member, signature)| Some((member, signature?)));
        let signatures: Vec<_> = signatures.take(quorum_size).collect();
        if signatures.len() < quorum_size {
            return None;
        }
        let statement = build_vote_statement(&self.verifier.scope, &block);
        let (members, statements): (Vec<_>, Vec<_>) = (signatures.iter())
            .filter(|(member, _)| *member != self.member)
            .map(|&(member, signature)| (member, self.verifier.attach_key(member, statement, signature)))
            .unzip();
        let invalid_indices = find_invalid_signatures(&statements);
        for (member, signature) in votes {
            signature.take_if(|_| invalid_indices.iter().any(|index| members[*index] == *member));
        }
        invalid_indices.is_empty().then_some(signatures)
    }

    /// Starts to certify the leader's own `block`, which has become its lock. Followers need the prepare certificate
    /// even if votes are broadcast, because faulty voters may omit some of them.
    fn announce_prepared(&mut self, block: BlockId) {
        let Lock::Prepared(certificate) = self.safety.lock.clone() else { return };
        let voters = self.view_state.votes.iter().filter_map(|&(member, signature)| signature.map(|_| member));
        self.coordinator.handle_prepared(self.now.monotonic, block, voters.collect());
        let request = self.coordinator.start_attempt(self.now.monotonic);
        self.send(Recipient::AllPeers, Message::Prepared { certificate, request: request.clone() });
        if let Some(request) = request {
            self.accept_sign_request(request);
        }
    }

    pub(super) fn handle_prepared(
        &mut self,
        from: MemberIndex,
        certificate: PrepareCertificate,
        request: Option<SignRequest>,
    ) -> Result<(), MessageError> {
        if certificate.block.rank > self.safety.lock.get_rank() {
            self.verifier.verify_prepare_certificate(&certificate, self.last_vote.map(|vote| (self.member, vote)))?;
            self.adopt_lock(Lock::Prepared(certificate));
            // A follower that is too slow to vote must still be available to replace a stalled signer.
            if !self.signer.has_sent_commitments {
                self.send_commitments();
            }
        }
        request.map_or(Ok(()), |request| self.handle_sign_request(from, request))
    }

    /// Makes the verified `lock` the own lock if it ranks higher, and enters its view if that is later (C3, C5).
    pub(super) fn adopt_lock(&mut self, lock: Lock) {
        self.record_votes(&lock);
        let (rank, block) = (lock.get_rank(), lock.get_block());
        if rank <= self.safety.lock.get_rank() {
            return;
        }
        if rank.view > self.safety.view {
            self.enter_view(rank.view, None);
        }
        if let Some(entry) = block.and_then(|block| self.tree.get_entry(&block.digest)) {
            self.proposal_clock.record_prepared_block(self.now, entry.block.time);
        }
        self.safety.raise_lock(lock);
        self.is_safety_dirty = true;
        let proposal = self.view_state.proposal.take_if(|proposal| proposal.block.get_rank() <= rank);
        if let Some(proposal) = proposal.filter(|proposal| self.is_leader() && Some(proposal.block.get_id()) == block) {
            self.announce_prepared(proposal.block.get_id());
        }
    }
}
