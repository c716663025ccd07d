//! Accepts the batches of peers, after a verification or with the attestations of f + 1 members.

use std::sync::Arc;

use ssc_types::{Bytes, Digest, MemberIndex, Now};

use super::Replica;
use crate::action::Work;
use crate::dissemination::batch::Batch;
use crate::dissemination::message::PeerMessage;
use crate::dissemination::unverified_batches::{ReceivedBatch, VerificationJob};
use crate::error::PeerError;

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

    /// A small batch has no verifiers. Nor has a fetched one, which the other members did not get from `sender`.
    fn choose_verifiers(&self, now: Now, sender: MemberIndex, batch: &Batch) -> Vec<MemberIndex> {
        if batch.signature_count < self.config.settings.min_attested_signature_count
            || self.window.is_fetching(&batch.digest)
        {
            return Vec::new();
        }
        let is_eligible = |member| {
            (member == self.config.id.member || self.is_in_own_epoch(member))
                && (member == self.get_leader().member || !self.is_standby(member))
        };
        self.unverified_batches.attestations.choose_verifiers(now.monotonic, sender, is_eligible)
    }

    fn reject_batch(&mut self, now: Now, sender: MemberIndex, digest: &Digest) {
        self.window.add_invalid_batch(digest);
        self.pool.suspend_sender(now.monotonic, sender);
    }

    fn accept_valid_batches(&mut self, now: Now) {
        for ReceivedBatch { sender, batch, mut verifiers, .. } in self.unverified_batches.take_valid_batches() {
            verifiers.retain(|&member| member != self.config.id.member);
            self.unverified_batches.attestations.record_misses(now.monotonic, &batch.digest, &verifiers);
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

    fn is_verification_due(&mut self, now: Now) -> bool {
        let (is_leader, peers) = (self.get_leader() == self.config.id, self.outbox.get_connected_peers());
        let batch_count = if self.pacer.is_eager() { 0 } else { self.iter_batch_senders().count() };
        let mut is_needed = |digest: &Digest| is_leader || self.window.find_demand(digest).is_some();
        self.unverified_batches.expire_waits(now.monotonic, peers, &mut is_needed);
        let is_due = self.unverified_batches.is_verification_due(now.monotonic, batch_count, is_needed);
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
        if self.is_verification_due(now) {
            let (cluster, group) = (self.config.registry.cluster, self.config.id.group);
            let batches = self.unverified_batches.start_verification();
            self.outbox.run_job(Work::VerifyBatches(VerificationJob { batches, cluster, group }));
        }
    }

    /// The leader also attests the batches that it has verified instead of a late verifier, so that no voter has to.
    pub(super) fn handle_verdicts(&mut self, now: Now, verdicts: Vec<(Digest, bool)>) {
        let (is_leader, mut digests) = (self.get_leader() == self.config.id, Vec::new());
        for (digest, is_valid) in verdicts {
            let ReceivedBatch { sender, verifiers, .. } =
                self.unverified_batches.finish_verification(&digest, is_valid);
            if is_valid {
                let is_attester = verifiers.iter().any(|&member| is_leader || member == self.config.id.member);
                digests.extend(is_attester.then_some(digest));
            } else {
                tracing::warn!(sender, "a batch has an invalid signature");
                self.reject_batch(now, sender, &digest);
            }
        }
        self.accept_valid_batches(now);
        if !digests.is_empty() {
            self.outbox.broadcast(&PeerMessage::Attestation(digests));
        }
    }
}
