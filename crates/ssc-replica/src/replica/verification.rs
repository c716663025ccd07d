//! Accepts the batches of peers, after a verification or with the attestations of f + 1 members.

use std::sync::Arc;

use ssc_consensus::{Block, MAX_UNCERTIFIED_BLOCKS};
use ssc_types::{Bytes, Digest, MemberIndex, Now};

use super::Replica;
use crate::action::Work;
use crate::dissemination::attestations::Verifiers;
use crate::dissemination::batch::{Batch, BatchList};
use crate::dissemination::message::PeerMessage;
use crate::dissemination::unverified_batches::{ReceivedBatch, VerificationJob};
use crate::error::PeerError;
use crate::sync::catch_up::WINDOW_BLOCK_COUNTS;

impl Replica {
    /// Decodes a batch that a block lacks or that fits the quota of `sender`, and queues it for verification.
    pub(super) fn handle_batch(&mut self, now: Now, sender: MemberIndex, encoded: Bytes) -> Result<(), PeerError> {
        let digest = Batch::compute_digest(&encoded);
        if self.is_in_own_epoch(sender) {
            self.unverified_batches.attestations.insert_attestation(sender, digest);
        }
        self.observe_fetched_batch(now, sender, &digest, encoded.len());
        let demand = self.window.find_demand(&digest);
        let is_known = self.pool.get(&digest).is_some()
            || self.unverified_batches.iter_entries().any(|entry| entry.batch.digest == digest)
            || (demand.is_none() && self.pool.find_certified_height(&digest).is_some());
        let unverified = self.unverified_batches.iter_entries().filter(|entry| entry.sender == sender);
        let unverified_sizes = unverified.map(|entry| entry.batch.encoded.len());
        let has_quota = !self.pool.is_suspended(now.monotonic, sender)
            && self.pool.has_quota(sender, unverified_sizes.chain([encoded.len()]));
        if is_known || (demand.is_none() && !has_quota) {
            return Ok(());
        }
        let batch = Batch::decode(digest, encoded, self.config.registry.cluster, self.config.id.group)
            .inspect_err(|_| self.reject_batch(now, sender, &digest))?;
        if demand == Some(true) {
            self.window.add_batch(&Arc::new(batch));
        } else {
            let verifiers = self.choose_verifiers(now, sender, &batch);
            self.unverified_batches.insert_batch(now.monotonic, sender, Arc::new(batch), verifiers);
        }
        Ok(())
    }

    /// Records that `proposer` attests the batches of `block`. An honest member proposes only batches of its pool.
    pub(super) fn observe_proposal(&mut self, proposer: MemberIndex, block: &Block) {
        if let Ok(list) = BatchList::decode(&block.payload, &self.config.registry.limits) {
            let digests = Vec::from_iter(list.batches.iter().map(|reference| reference.digest));
            self.unverified_batches.attestations.handle_message(proposer, &digests);
        }
    }

    fn choose_verifiers(&self, now: Now, sender: MemberIndex, batch: &Batch) -> Verifiers {
        let (own_member, leader, settings) = (self.config.id.member, self.get_leader().member, &self.config.settings);
        // The proposal directly follows a batch of the leader. The other members did not get a fetched batch from `sender`.
        if sender == leader || self.window.is_fetching(&batch.digest) {
            return Verifiers::All;
        }
        let is_large = batch.signature_count >= settings.min_large_batch_signature_count;
        let is_eligible = |member| {
            (member == own_member || self.is_in_own_epoch(member))
                && if member == leader { is_large } else { !self.is_standby(member) }
        };
        let mut members = self.unverified_batches.attestations.list_successors(now.monotonic, sender, is_eligible);
        if is_large {
            return Verifiers::Successors(members);
        }
        members.truncate(self.config.get_group().get_fault_tolerance() - 1);
        let is_worthwhile = members.is_empty() || batch.signature_count >= settings.min_attested_signature_count;
        if is_worthwhile && own_member != leader { Verifiers::LeaderAnd(members) } else { Verifiers::All }
    }

    fn reject_batch(&mut self, now: Now, sender: MemberIndex, digest: &Digest) {
        self.window.add_invalid_batch(digest);
        self.pool.suspend_sender(now.monotonic, sender);
    }

    fn accept_valid_batches(&mut self, now: Now) {
        for ReceivedBatch { sender, batch, verifiers, .. } in self.unverified_batches.take_valid_batches() {
            let mut attesters = verifiers.get_attesters().to_vec();
            attesters.retain(|&member| member != self.config.id.member);
            self.unverified_batches.attestations.record_misses(now.monotonic, &batch.digest, &attesters);
            batch.payload.slices.iter().for_each(|slice| self.exchange.observe_slice(now, sender, slice));
            self.window.add_batch(&batch);
            self.pool.insert(now.monotonic, sender, batch);
        }
    }

    /// Accepts the batches that need no verification.
    pub(super) fn accept_proved_batches(&mut self, now: Now) {
        let is_certified = |digest: &Digest| {
            self.window.find_demand(digest) == Some(true) || self.pool.find_certified_height(digest).is_some()
        };
        self.unverified_batches.mark_proved_batches(is_certified);
        self.accept_valid_batches(now);
    }

    /// Returns whether this follower lags, and so waits for the certificates that prove its batches. Its votes would not help: a group
    /// that needs them also needs its shares, and so waits until the lag has ended.
    fn is_verification_deferred(&mut self) -> bool {
        // The window keeps only that many certified blocks. A later one must be logged before its certificate arrives.
        let max_height =
            self.get_applied_height().map(|height| height + WINDOW_BLOCK_COUNTS.0 - MAX_UNCERTIFIED_BLOCKS as u64);
        self.is_execution_delayed()
            && !self.is_leader()
            && Some(self.consensus.get_certified_height()) < max_height
            // A proved batch may wait for an earlier one of its sender.
            && self.unverified_batches.iter_entries().all(|entry| self.window.find_demand(&entry.batch.digest) != Some(true))
    }

    fn is_verification_due(&mut self, now: Now) -> bool {
        let (leader, peers) = (self.get_leader().member, self.outbox.get_connected_peers());
        let is_leader = leader == self.config.id.member;
        let batch_count = if self.pacer.is_eager() { 0 } else { self.iter_batch_senders().count() };
        self.unverified_batches.mark_needed_batches(|digest| is_leader || self.window.find_demand(digest).is_some());
        self.unverified_batches.expire_waits(now.monotonic, leader, peers);
        let is_due = self.unverified_batches.is_verification_due(now.monotonic, batch_count);
        if let Some(deadline) = self.unverified_batches.get_next_deadline().filter(|_| !is_due) {
            self.wake_at(deadline);
        }
        is_due
    }

    /// Returns whether a block after `proposed` would leave out a sender only because its batch waits for attestations.
    pub(super) fn is_proposal_awaiting_attestations(&self, proposed: &[Digest]) -> bool {
        let mut senders = self.unverified_batches.iter_delegated_senders();
        senders.any(|sender| self.pool.iter_waiting_senders(proposed).all(|other| other != sender))
    }

    pub(super) fn start_verification(&mut self, now: Now) {
        if !self.is_verification_deferred() && self.is_verification_due(now) {
            let (cluster, group) = (self.config.registry.cluster, self.config.id.group);
            let batches = self.unverified_batches.start_verification();
            self.outbox.run_job(Work::VerifyBatches(VerificationJob { batches, cluster, group }));
        }
    }

    /// Attests the valid batches of which this replica is a verifier to the members that can use that.
    ///
    /// A fast follower attests all of them to the slow members for which each block waits. Those read their sockets late, so the
    /// attestations are usually there before they would verify.
    pub(super) fn handle_verdicts(&mut self, now: Now, verdicts: Vec<(Digest, bool)>) {
        let (leader, mut attested) = (self.get_leader().member, Vec::new());
        let (mut verified, mut signature_count) = (Vec::new(), 0);
        for (digest, is_valid) in verdicts {
            let ReceivedBatch { sender, verifiers, batch, .. } =
                self.unverified_batches.finish_verification(&digest, is_valid);
            if is_valid {
                verified.push(digest);
                signature_count += batch.signature_count;
                if verifiers.get_attesters().contains(&self.config.id.member) {
                    attested.push((digest, sender, matches!(verifiers, Verifiers::Successors(_))));
                }
            } else {
                tracing::warn!(sender, "a batch has an invalid signature");
                self.reject_batch(now, sender, &digest);
            }
        }
        self.accept_valid_batches(now);
        let peers = self.outbox.get_connected_peers().to_vec();
        let is_worthwhile = signature_count >= self.config.settings.min_attested_signature_count
            && !self.is_standby(self.config.id.member);
        let slow_peers = if is_worthwhile { self.load_balancer.list_needed_slow_peers(&peers) } else { Vec::new() };
        for peer in peers {
            let useful = attested
                .iter()
                .filter(|(_, sender, is_for_leader)| peer != *sender && (peer != leader || *is_for_leader));
            let digests = if slow_peers.contains(&peer) {
                verified.clone()
            } else {
                useful.map(|(digest, ..)| *digest).collect()
            };
            if !digests.is_empty() {
                self.outbox.send_member(peer, &PeerMessage::Attestation(digests));
            }
        }
    }
}
