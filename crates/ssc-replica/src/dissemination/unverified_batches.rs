//! The batches of peers that are not known to be valid yet, and when this replica verifies them.
//!
//! The batches of one sender leave in the order of their arrival, because a slice that overtakes another has no effect.

use std::sync::Arc;
use std::time::Duration;

use ssc_crypto::verify_signatures;
use ssc_messaging::Slice;
use ssc_types::{ClusterId, Digest, GroupId, MemberIndex, MonotonicTime};

use crate::dissemination::attestations::{Attestations, Verifiers};
use crate::dissemination::batch::{Batch, collect_statements};

/// How long, and up to which total cost, small batches wait for others with which they can be verified.
const MAX_VERIFICATION_DELAY: Duration = Duration::from_millis(20);
const MAX_UNVERIFIED_COST_US: u64 = 2000;
/// How long a batch waits for attestations.
const MAX_ATTESTATION_WAIT: Duration = Duration::from_millis(100);
/// How long an idle replica waits for the attestations of batches that it needs: for one message, and for twice the time
/// of their verification.
const BASE_WAIT: Duration = Duration::from_millis(1);
const WAIT_PER_SIGNATURE: Duration = Duration::from_micros(8);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It waits for attestations.
    Delegated,
    /// It waits for a verification by this replica.
    Queued,
    Verifying,
    /// It waits for an earlier batch of its sender.
    Valid,
}

/// A decoded batch of a peer.
#[derive(Clone)]
pub(crate) struct ReceivedBatch {
    pub sender: MemberIndex,
    pub batch: Arc<Batch>,
    pub verifiers: Verifiers,
    stage: Stage,
    arrival_time: MonotonicTime,
    /// Whether a block or the next proposal waits for it, or for a later batch of its sender.
    is_needed: bool,
    /// When the wait for attestations ends, if the batch is needed.
    wait_deadline: Option<MonotonicTime>,
}

impl ReceivedBatch {
    fn get_deadline(&self) -> Option<MonotonicTime> {
        match self.stage {
            Stage::Delegated => self.wait_deadline.into_iter().chain([self.arrival_time + MAX_ATTESTATION_WAIT]).min(),
            Stage::Queued if self.verifiers == Verifiers::All => Some(self.arrival_time + MAX_VERIFICATION_DELAY),
            Stage::Queued => Some(self.arrival_time),
            Stage::Verifying | Stage::Valid => None,
        }
    }

    fn is_overdue(&self, now: MonotonicTime) -> bool {
        self.get_deadline().is_some_and(|deadline| now >= deadline)
    }
}

pub(crate) struct VerificationJob {
    pub batches: Vec<Arc<Batch>>,
    pub cluster: ClusterId,
    pub group: GroupId,
}

impl VerificationJob {
    pub fn compute_cost_us(&self) -> u64 {
        self.batches.iter().map(|batch| batch.cost_us).sum()
    }

    pub fn run(self) -> Vec<(Digest, bool)> {
        let verdicts = verify_received_batches(&self.batches, self.cluster, self.group);
        // Most slices arrive well before their proposal, whereas the certificate waits for the execution.
        let valid_batches = self.batches.iter().zip(&verdicts).filter(|(_, (_, is_valid))| *is_valid);
        valid_batches.flat_map(|(batch, _)| &batch.payload.slices).for_each(Slice::precompute_digests);
        verdicts
    }
}

pub(crate) struct UnverifiedBatches {
    own_member: MemberIndex,
    /// In the order of their arrival.
    entries: Vec<ReceivedBatch>,
    pub attestations: Attestations,
    /// Whether a verification has finished since the last chance to propose.
    has_just_verified: bool,
}

impl UnverifiedBatches {
    pub fn new(own_member: MemberIndex, group: &ssc_types::Group) -> Self {
        let attestations = Attestations::new(group.members.len(), group.get_fault_tolerance());
        Self { own_member, entries: Vec::new(), has_just_verified: false, attestations }
    }

    pub fn iter_entries(&self) -> std::slice::Iter<'_, ReceivedBatch> {
        self.entries.iter()
    }

    fn iter_stage(&self, stage: Stage) -> impl Iterator<Item = &ReceivedBatch> {
        self.entries.iter().filter(move |entry| entry.stage == stage)
    }

    /// Returns whether this replica has yet to start or to finish the verification of a batch.
    pub fn has_pending_verification(&self) -> bool {
        self.entries.iter().any(|entry| matches!(entry.stage, Stage::Queued | Stage::Verifying))
    }

    /// Returns whether a batch waits for the leader to attest it, so that a silent leader is noticed as if it were pooled.
    pub fn awaits_proposal(&self) -> bool {
        self.iter_stage(Stage::Delegated).any(|entry| matches!(entry.verifiers, Verifiers::LeaderAnd(_)))
    }

    /// Returns whether a proposal waits for a verification. It waits for one only, because batches may keep arriving.
    pub fn poll_proposal_wait(&mut self) -> bool {
        !std::mem::take(&mut self.has_just_verified) && self.has_pending_verification()
    }

    /// Iterates over the senders of the batches that wait for attestations.
    pub fn iter_delegated_senders(&self) -> impl Iterator<Item = MemberIndex> {
        self.iter_stage(Stage::Delegated).map(|entry| entry.sender)
    }

    pub fn insert_batch(&mut self, now: MonotonicTime, sender: MemberIndex, batch: Arc<Batch>, verifiers: Verifiers) {
        let is_verifier = verifiers == Verifiers::All || verifiers.get_attesters().contains(&self.own_member);
        let stage = if is_verifier { Stage::Queued } else { Stage::Delegated };
        self.entries.push(ReceivedBatch {
            sender,
            batch,
            verifiers,
            stage,
            arrival_time: now,
            is_needed: false,
            wait_deadline: None,
        });
    }

    /// Marks the batches as valid that f + 1 members attest, or that satisfy `is_certified`.
    pub fn mark_proved_batches(&mut self, mut is_certified: impl FnMut(&Digest) -> bool) {
        for entry in self.entries.iter_mut().filter(|entry| matches!(entry.stage, Stage::Delegated | Stage::Queued)) {
            let digest = &entry.batch.digest;
            if is_certified(digest) || self.attestations.reaches_threshold(digest, |_| false) {
                entry.stage = Stage::Valid;
            }
        }
    }

    /// Removes the valid batches that wait for no other.
    pub fn take_valid_batches(&mut self) -> Vec<ReceivedBatch> {
        let mut blocked_sender_mask = 0u32;
        let is_ready = |entry: &mut ReceivedBatch| {
            blocked_sender_mask |= u32::from(entry.stage != Stage::Valid) << entry.sender;
            blocked_sender_mask >> entry.sender & 1 == 0
        };
        self.entries.extract_if(.., is_ready).collect()
    }

    /// Marks the batches that satisfy `is_needed`, and the earlier ones of their senders.
    pub fn mark_needed_batches(&mut self, mut is_needed: impl FnMut(&Digest) -> bool) {
        let mut needed_sender_mask = 0u32;
        for entry in self.entries.iter_mut().rev() {
            needed_sender_mask |= u32::from(is_needed(&entry.batch.digest)) << entry.sender;
            entry.is_needed = needed_sender_mask >> entry.sender & 1 == 1;
        }
    }

    /// Ends the wait for attestations that are overdue, or whose verifiers are no longer among `connected_peers`.
    pub fn expire_waits(&mut self, now: MonotonicTime, leader: MemberIndex, connected_peers: &[MemberIndex]) {
        let signature_count: u32 = self.entries.iter().map(|entry| entry.batch.signature_count).sum();
        for entry in self.entries.iter_mut().filter(|entry| entry.stage == Stage::Delegated) {
            let expects_leader = matches!(entry.verifiers, Verifiers::LeaderAnd(_));
            if entry.wait_deadline.is_none() && entry.is_needed {
                let wait =
                    if expects_leader { Duration::ZERO } else { BASE_WAIT + signature_count * WAIT_PER_SIGNATURE };
                entry.wait_deadline = Some(now + wait);
            }
            let is_expected = |member| {
                (entry.verifiers.get_attesters().contains(&member) || (expects_leader && member == leader))
                    && connected_peers.contains(&member)
            };
            if entry.is_overdue(now) || !self.attestations.reaches_threshold(&entry.batch.digest, is_expected) {
                entry.stage = Stage::Queued;
            }
        }
    }

    /// Records that the replica is about to be busy. So are the verifiers, so that time does not count as a wait for them.
    pub fn restart_waits(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.wait_deadline = None);
    }

    /// A verification has a fixed cost, so small batches are collected until one is needed, or until `batch_count`
    /// have arrived.
    pub fn is_verification_due(&self, now: MonotonicTime, batch_count: usize) -> bool {
        let is_complete = self.entries.len() >= batch_count
            || self.iter_stage(Stage::Queued).map(|entry| entry.batch.cost_us).sum::<u64>() >= MAX_UNVERIFIED_COST_US;
        self.iter_stage(Stage::Queued).any(|entry| is_complete || entry.is_overdue(now) || entry.is_needed)
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.entries.iter().filter_map(ReceivedBatch::get_deadline).min()
    }

    /// Returns the batches that this replica verifies now. Each needs a call of [`Self::finish_verification`].
    pub fn start_verification(&mut self) -> Vec<Arc<Batch>> {
        self.restart_waits();
        let start_entry = |entry: &mut ReceivedBatch| {
            entry.stage = Stage::Verifying;
            entry.batch.clone()
        };
        self.entries.iter_mut().filter(|entry| entry.stage == Stage::Queued).map(start_entry).collect()
    }

    /// Records the verdict on the batch `digest`, and returns its entry. An invalid batch is removed.
    pub fn finish_verification(&mut self, digest: &Digest, is_valid: bool) -> ReceivedBatch {
        self.has_just_verified = true;
        let index = self.entries.iter().position(|entry| entry.batch.digest == *digest);
        let index = index.expect("a batch stays until its verification ends");
        if !is_valid {
            return self.entries.remove(index);
        }
        self.entries[index].stage = Stage::Valid;
        self.entries[index].clone()
    }
}

/// Verifies the signatures of all `batches` together, and returns the digest of each with whether it is valid.
fn verify_received_batches(batches: &[Arc<Batch>], cluster: ClusterId, group: GroupId) -> Vec<(Digest, bool)> {
    let verify_batches = |batches: &[Arc<Batch>]| {
        let mut statements = Vec::with_capacity(batches.iter().map(|batch| batch.signature_count as usize).sum());
        batches.iter().all(|batch| collect_statements(&batch.payload, cluster, group, &mut statements))
            && verify_signatures(&statements)
    };
    let are_all_valid = batches.len() > 1 && verify_batches(batches);
    batches.chunks(1).map(|single| (single[0].digest, are_all_valid || verify_batches(single))).collect()
}
