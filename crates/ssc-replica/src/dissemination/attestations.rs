//! Statements of members that a batch is valid, and the choice of the members that verify a large batch.
//!
//! A member *attests* a batch by sending it, or by naming it in a [`crate::PeerMessage::Attestation`]. An honest member
//! attests only valid batches, and validity depends on the bytes alone, so a batch that f + 1 members attest is valid.
//! The bound f holds within one epoch, so an attestation ends with its connection and with the epoch.
//!
//! The *verifiers* of a batch are the first f eligible members after its sender. Members may disagree about them, which
//! costs time but not safety; see `journal/ingress.md`.

use std::collections::VecDeque;
use std::time::Duration;

use ssc_types::{Digest, MemberIndex, MonotonicTime};

/// How many attestations of each member are kept. One may arrive before its batch.
const MAX_ATTESTATION_COUNT: usize = 64;
/// A member is unresponsive if it has attested nothing for this long after it missed a batch.
const MAX_SILENCE: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
struct Attester {
    /// Oldest first.
    digests: VecDeque<Digest>,
    /// When it first missed a batch after its last [`crate::PeerMessage::Attestation`].
    first_miss_time: Option<MonotonicTime>,
}

pub(crate) struct Attestations {
    /// By member.
    attesters: Vec<Attester>,
    fault_tolerance: usize,
}

impl Attestations {
    pub fn new(member_count: usize, fault_tolerance: usize) -> Self {
        Self { attesters: vec![Attester::default(); member_count], fault_tolerance }
    }

    pub fn insert_attestation(&mut self, member: MemberIndex, digest: Digest) {
        let digests = &mut self.attesters[usize::from(member)].digests;
        if digests.len() == MAX_ATTESTATION_COUNT {
            digests.pop_front();
        }
        digests.push_back(digest);
    }

    /// Handles a [`crate::PeerMessage::Attestation`].
    pub fn handle_message(&mut self, member: MemberIndex, digests: &[Digest]) {
        self.attesters[usize::from(member)].first_miss_time = None;
        digests.iter().take(MAX_ATTESTATION_COUNT).for_each(|digest| self.insert_attestation(member, *digest));
    }

    pub fn reset_member(&mut self, member: MemberIndex) {
        self.attesters[usize::from(member)] = Attester::default();
    }

    pub fn reset_all_members(&mut self) {
        self.attesters.fill(Attester::default());
    }

    fn has_attested(&self, member: MemberIndex, digest: &Digest) -> bool {
        self.attesters[usize::from(member)].digests.iter().rev().any(|attested| attested == digest)
    }

    /// Returns whether f + 1 members have attested the batch `digest` or satisfy `is_expected`.
    pub fn reaches_threshold(&self, digest: &Digest, is_expected: impl Fn(MemberIndex) -> bool) -> bool {
        let members = 0..self.attesters.len() as MemberIndex;
        let attester_count = members.filter(|&member| is_expected(member) || self.has_attested(member, digest)).count();
        attester_count > self.fault_tolerance
    }

    /// Records that the batch `digest` was accepted before some of its `verifiers` had attested it.
    pub fn record_misses(&mut self, now: MonotonicTime, digest: &Digest, verifiers: &[MemberIndex]) {
        for &member in verifiers {
            if !self.has_attested(member, digest) {
                self.attesters[usize::from(member)].first_miss_time.get_or_insert(now);
            }
        }
    }

    pub fn is_responsive(&self, now: MonotonicTime, member: MemberIndex) -> bool {
        self.attesters[usize::from(member)].first_miss_time.is_none_or(|time| now < time + MAX_SILENCE)
    }

    /// Returns the verifiers of a batch from `sender`. They are fewer than f if too few members are eligible.
    pub fn choose_verifiers(
        &self,
        now: MonotonicTime,
        sender: MemberIndex,
        is_eligible: impl Fn(MemberIndex) -> bool,
    ) -> Vec<MemberIndex> {
        let successors = (sender + 1..self.attesters.len() as MemberIndex).chain(0..sender);
        let candidates = successors.filter(|&member| is_eligible(member) && self.is_responsive(now, member));
        candidates.take(self.fault_tolerance).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIGEST: Digest = Digest([1; 32]);

    #[test]
    fn threshold_needs_distinct_members_whose_connections_are_open() {
        let mut attestations = Attestations::new(7, 2);
        attestations.handle_message(1, &[DIGEST; 1000]);
        attestations.handle_message(2, &[DIGEST]);
        attestations.handle_message(3, &[Digest::default()]);
        assert_eq!(attestations.attesters[1].digests.len(), MAX_ATTESTATION_COUNT);
        assert!(!attestations.reaches_threshold(&DIGEST, |_| false));
        attestations.insert_attestation(3, DIGEST);
        assert!(attestations.reaches_threshold(&DIGEST, |_| false));
        attestations.reset_member(1);
        assert!(!attestations.reaches_threshold(&DIGEST, |_| false));
    }

    #[test]
    fn silent_verifier_is_replaced_until_it_attests_again() {
        let mut attestations = Attestations::new(7, 2);
        assert_eq!(attestations.choose_verifiers(Duration::ZERO, 5, |member| member != 0), [6, 1]);
        attestations.handle_message(0, &[DIGEST]);
        attestations.record_misses(Duration::ZERO, &DIGEST, &[6, 0]);
        assert_eq!(attestations.choose_verifiers(MAX_SILENCE / 2, 5, |_| true), [6, 0]);
        assert_eq!(attestations.choose_verifiers(MAX_SILENCE, 5, |_| true), [0, 1]);
        attestations.handle_message(6, &[DIGEST]);
        assert_eq!(attestations.choose_verifiers(MAX_SILENCE, 5, |_| true), [6, 0]);
    }
}
