//! The second phase: execution, threshold shares, certificates and commits (C3, C4, K1 to K3).
//!
//! A certificate shows that f + 1 honest replicas durably locked its block before they timed out of its view. Every
//! later timeout certificate thus holds a lock of at least that rank, and every later prepared block descends from it.

use std::sync::Arc;

use ssc_crypto::{NonceCommitment, SignatureShare};
use ssc_types::{Certificate, Header, Height, MemberIndex, Now, View};

use super::{Consensus, Phase};
use crate::block_tree::ChainError;
use crate::proof::build_header_statement;
use crate::signer::{COMMITMENT_BATCH_SIZE, PendingRequest};
use crate::{Action, Block, BlockId, Lock, Message, MessageError, Recipient, SignRequest};

impl Consensus {
    /// Reports the header of one block of an [`Action::Execute`]. Only the first header of a block gets shares.
    pub fn handle_executed(&mut self, now: Now, header: &Header) {
        if let Some(entry) = self.tree.get_entry_mut(&header.block_digest) {
            assert_eq!(entry.block.get_id(), header.into(), "the header must name the rank of its block");
            entry.header.get_or_insert_with(|| header.clone());
            self.coordinator.handle_executed(now.monotonic, header.into());
        }
        self.handle_timeout(now);
    }

    /// Returns whether the leader has asked this replica for a share that it has not computed yet.
    pub fn has_pending_sign_request(&self) -> bool {
        !self.signer.pending_requests.is_empty()
    }

    /// States which members have yet to execute certified blocks. As the leader, this replica asks the others for shares first.
    pub fn set_lagging_members(&mut self, is_lagging: impl Fn(MemberIndex) -> bool) {
        self.coordinator.set_lagging_signers(is_lagging);
    }

    /// Checks that the group signed `certificate` in the current epoch.
    pub fn verify_certificate(&self, certificate: &Certificate) -> Result<(), MessageError> {
        self.verifier.verify_certificate(certificate)
    }

    /// Verifies and commits fetched `blocks`, which end with the block of `certificate`.
    ///
    /// Blocks that are already committed are skipped. The others must continue the newest committed block.
    pub fn handle_certified_blocks(
        &mut self,
        now: Now,
        mut blocks: Vec<Arc<Block>>,
        certificate: Certificate,
    ) -> Result<(), MessageError> {
        let root = self.tree.get_root();
        let certified_height = certificate.header.height;
        if certified_height <= root.rank.height {
            return Ok(());
        }
        blocks.retain(|block| block.height > root.rank.height);
        if self.tree.find_tip(&blocks) != Some((&certificate.header).into()) {
            return Err(MessageError::BrokenChain { root_height: root.rank.height, certified_height });
        }
        self.set_time(now);
        if certificate.header.epoch < self.verifier.scope.epoch {
            self.verifier.verify_past_certificate(&certificate)?;
        } else {
            self.verifier.verify_certificate(&certificate)?;
            self.adopt_certificate(certificate.clone());
            if certificate.header.handover.is_some() {
                return Ok(());
            }
        }
        self.commit_blocks(blocks, Some(certificate));
        self.advance();
        Ok(())
    }

    /// Continues from the certified `root` that a state sync has installed, even if it is below the last commit.
    ///
    /// Unfinished [`Action::StorePayload`] and [`Action::Execute`] requests are issued again.
    pub fn reset_root(&mut self, now: Now, root: &Header) {
        self.restore_root(now, root, root.height);
    }

    /// As [`Self::reset_root`], for a replica that has yet to replay its log from `applied_height` to `root`.
    pub fn restore_root(&mut self, now: Now, root: &Header, applied_height: Height) {
        if root.is_migration() {
            self.verifier.migration_block = Some(root.into());
        }
        self.tree.set_root(root.into());
        self.tree.cancel_requests();
        self.recovery.handle_skipped_blocks();
        self.applied_height = applied_height;
        self.evicted_height = 0;
        self.executed_tip = None;
        self.handle_timeout(now);
    }

    /// Asks the replica to execute the stored part of the chain to its lock.
    ///
    /// A lock of an ended view gets no share, but a restart of a halted group certifies it. So the operator needs its results first.
    pub(super) fn execute_locked_chain(&mut self) {
        let lock = self.resolve_lock(&self.safety.lock);
        if self.get_phase() != Phase::Active || self.executed_tip == Some(lock.digest) {
            return;
        }
        // A new leader also needs this chain before it can propose.
        let Some(mut chain) = self.find_or_request_chain(lock) else { return };
        let stored_count = self.store_payloads(&chain);
        chain.truncate(stored_count);
        let tip = chain.last().map(|block| block.get_digest());
        if tip.is_some() && tip != self.executed_tip {
            self.executed_tip = tip;
            if !self.signer.pending_requests.is_empty() {
                // The lock becomes durable while the block executes.
                self.persist_safety_record();
            }
            self.actions.push_back(Action::Execute(chain));
        }
    }

    pub(super) fn handle_sign_request(&mut self, from: MemberIndex, request: SignRequest) -> Result<(), MessageError> {
        self.check_leader(from, request.block.rank.view)?;
        let (signer_count, quorum_size) = (request.commitments.len(), self.verifier.group.get_quorum_size());
        if signer_count != quorum_size {
            return Err(MessageError::InvalidSignRequest { signer_count, quorum_size });
        }
        if request.block.rank.view == self.safety.view {
            self.accept_sign_request(request);
        }
        Ok(())
    }

    pub(super) fn accept_sign_request(&mut self, request: SignRequest) {
        let Some(&(_, commitment)) = request.commitments.iter().find(|(member, _)| *member == self.member) else {
            return;
        };
        let attempt_id = request.attempt_id;
        if !self.signer.queue_request(request, &commitment) {
            self.send_share(attempt_id, None);
        }
    }

    /// Signs for the blocks that are executed (C3), and declines requests that can no longer be served.
    pub(super) fn answer_sign_requests(&mut self) {
        for pending in std::mem::take(&mut self.signer.pending_requests) {
            let SignRequest { attempt_id, block, .. } = pending.request;
            let header = self.tree.get_header(&block.digest).filter(|header| BlockId::from(*header) == block);
            if !self.is_participating() || block.rank.height <= self.get_certified_height() {
                self.send_share(attempt_id, None);
            } else if let Some(header) = header.filter(|_| self.safety.allows_share(block.rank)) {
                let share = self.sign_header(&header.clone(), pending);
                self.send_share(attempt_id, share);
            } else {
                self.signer.pending_requests.push(pending);
            }
        }
    }

    fn sign_header(&mut self, header: &Header, pending: PendingRequest) -> Option<SignatureShare> {
        let statement = build_header_statement(&self.verifier.scope, header);
        let key_share = self.signer.key_share.as_ref()?;
        let package = key_share.build_package(&statement, &pending.request.commitments).ok()?;
        let share = key_share.sign_package(&package, pending.nonce).ok();
        self.coordinator.cache_package(pending.request.attempt_id, package);
        share
    }

    pub(super) fn send_share(&mut self, attempt_id: u64, share: Option<SignatureShare>) {
        let commitment = self.is_participating().then(|| self.signer.create_commitment());
        let message = Message::Share { view: self.safety.view, attempt_id, share, commitment };
        let leader = Recipient::Member(self.get_leader());
        if share.is_some() { self.send_after_persist(leader, message) } else { self.send(leader, message) }
    }

    pub(super) fn handle_commitment_request(&mut self, from: MemberIndex, view: View) -> Result<(), MessageError> {
        self.check_leader(from, view)?;
        if view == self.safety.view && self.consume_response_budget(from) {
            self.send_commitments();
        }
        Ok(())
    }

    pub(super) fn send_commitments(&mut self) {
        if self.is_participating() {
            let commitments = self.signer.create_commitment_batch();
            self.send(
                Recipient::Member(self.get_leader()),
                Message::Commitments { view: self.safety.view, commitments },
            );
        }
    }

    pub(super) fn handle_commitments(
        &mut self,
        from: MemberIndex,
        view: View,
        commitments: &[NonceCommitment],
    ) -> Result<(), MessageError> {
        if view != self.safety.view || !self.is_leader() {
            return Ok(());
        }
        if commitments.len() > COMMITMENT_BATCH_SIZE
            || from != self.member && !commitments.iter().all(NonceCommitment::is_valid)
        {
            return Err(MessageError::InvalidCommitments { commitment_count: commitments.len() });
        }
        self.coordinator.add_commitments(from, commitments);
        Ok(())
    }

    pub(super) fn handle_share(
        &mut self,
        from: MemberIndex,
        view: View,
        attempt_id: u64,
        share: Option<SignatureShare>,
        commitment: Option<NonceCommitment>,
    ) -> Result<(), MessageError> {
        if view == self.safety.view {
            self.coordinator.handle_share(self.now.monotonic, from, attempt_id, share);
        }
        self.handle_commitments(from, view, commitment.as_slice())
    }

    pub(super) fn start_signing_attempts(&mut self) {
        while let Some(request) = self.coordinator.start_attempt(self.now.monotonic) {
            for &(member, _) in &request.commitments {
                if member != self.member {
                    self.send(Recipient::Member(member), Message::SignRequest(request.clone()));
                }
            }
            self.accept_sign_request(request);
        }
    }

    /// Turns complete attempts into certificates, lowest block first, so that each block commits with its own.
    pub(super) fn aggregate_shares(&mut self) {
        while let Some(key_share) = &self.signer.key_share
            && let Some(certificate) = self
                .coordinator
                .aggregate_shares(&self.verifier.scope, key_share, |block| self.tree.get_header(&block.digest))
        {
            self.send(Recipient::AllPeers, Message::Certified(Box::new(certificate.clone())));
            self.adopt_certificate(certificate);
            self.commit_certified_chain();
        }
    }

    pub(super) fn handle_certificate(&mut self, certificate: Certificate) -> Result<(), MessageError> {
        if self.is_new_certificate(&certificate) {
            self.verifier.verify_certificate(&certificate)?;
            self.forward_certificate(&certificate);
            self.adopt_certificate(certificate);
        }
        Ok(())
    }

    fn is_new_certificate(&self, certificate: &Certificate) -> bool {
        self.highest_certificate.as_ref().is_none_or(|highest| certificate.header.height > highest.header.height)
    }

    /// Records a verified certificate. It stands in for the prepare certificate of its block (C5).
    pub(super) fn adopt_certificate(&mut self, certificate: Certificate) {
        if certificate.header.handover.is_some() {
            self.coordinator.remove_targets(certificate.header.height);
            return self.actions.push_back(Action::EndEpoch(certificate));
        }
        if !self.is_new_certificate(&certificate) {
            return;
        }
        let previous_view = self.highest_certificate.as_ref().map_or(0, |highest| highest.header.view);
        let block = BlockId::from(&certificate.header);
        self.view_timer.handle_certificate(self.now.monotonic, block.rank.view > previous_view);
        self.last_certificate_time = self.now.monotonic;
        self.coordinator.remove_targets(block.rank.height);
        self.highest_certificate = Some(certificate.clone());
        if block.rank > self.safety.lock.get_rank() {
            self.adopt_lock(Lock::Certified(Box::new(certificate)));
        }
    }

    /// Returns whether execution is close enough to the newest committed block for a further commit.
    pub fn can_commit(&self) -> bool {
        self.tree.get_root().rank.height < self.applied_height.saturating_add(self.settings.max_unapplied_block_count)
    }

    /// Commits up to the highest certificate, unless execution lags or blocks are missing. The replica fetches those.
    pub(super) fn commit_certified_chain(&mut self) {
        self.commit_start_block();
        let root = self.tree.get_root();
        let is_above_root = |certificate: &&Certificate| certificate.header.height > root.rank.height;
        let Some(certificate) = self.highest_certificate.as_ref().filter(is_above_root).cloned() else { return };
        match self.tree.find_chain((&certificate.header).into()) {
            Ok(blocks) if self.can_commit() => self.commit_blocks(blocks, Some(certificate)),
            Ok(_) | Err(ChainError::Missing(_)) if certificate.header.height > self.evicted_height => {
                self.evicted_height = certificate.header.height;
                self.tree.evict_certified_blocks(certificate.header.height);
            }
            Ok(_) | Err(ChainError::Missing(_)) => {}
            Err(ChainError::Conflict) => panic!(
                "more than f replicas are faulty: the certified block {:?} does not descend from the committed {root:?}",
                BlockId::from(&certificate.header)
            ),
        }
    }

    pub(super) fn commit_blocks(&mut self, blocks: Vec<Arc<Block>>, certificate: Option<Certificate>) {
        let tip = blocks.last().expect("a commit extends the root");
        self.tree.set_root(tip.get_id());
        let has_rejoins = |block: &&Arc<Block>| !block.rejoins.is_empty() && block.epoch == self.verifier.scope.epoch;
        let rejoin_blocks: Vec<_> = blocks.iter().filter(has_rejoins).cloned().collect();
        self.actions.push_back(Action::Commit { blocks, certificate });
        rejoin_blocks.iter().for_each(|block| self.apply_rejoins(block));
    }
}
