//! Statements of members that a batch is valid, and the choice of the members that verify it.
//!
//! A member *attests* a batch by sending it, by proposing it, or by naming it in a [`crate::PeerMessage::Attestation`].
//! An honest member attests only valid batches, and validity depends on the bytes alone, so a batch that f + 1 members
//! attest is valid. The bound f holds within one epoch, so an attestation ends with its connection and with the epoch.
//!
//! The *verifiers* of a batch are f members other than its sender. Members may disagree about them, which costs time but
//! not safety; see `journal/ingress.md` and `journal/proposal-attestations.md`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ssc_types::{Digest, MemberIndex, MonotonicTime};

/// How many attestations of each member are kept. One may arrive before its batch.
const MAX_ATTESTATION_COUNT: usize = 64;
/// A member is unresponsive if it has attested nothing for this long after it missed a batch.
const MAX_SILENCE: Duration = Duration::from_millis(100);

/// Who verifies a batch beside its sender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Verifiers {
    /// Every member. Attestations would cost more than they save, or would arrive after the proposal.
    All,
    /// The leader, whose proposal is its attestation, and these f - 1 followers. Their attestations travel while the
    /// proposal does, so nobody waits for them.
    LeaderAnd(Vec<MemberIndex>),
    /// These f members, which spreads the work evenly. The proposal waits for their attestations.
    Successors(Vec<MemberIndex>),
}

impl Verifiers {
    /// Returns those that send a [`crate::PeerMessage::Attestation`].
    pub fn get_attesters(&self) -> &[MemberIndex] {
        match self {
            Self::All => &[],
            Self::LeaderAnd(members) | Self::Successors(members) => members,
        }
    }
}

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
    /// For each digest in `attesters`, one bit per member that has it.
    member_masks: BTreeMap<Digest, u32>,
    fault_tolerance: usize,
}

impl Attestations {
    pub fn new(member_count: usize, fault_tolerance: usize) -> Self {
        Self { attesters: vec![Attester::default(); member_count], member_masks: BTreeMap::new(), fault_tolerance }
    }

    /// Follows a resize. Dropped members keep their entries, because their batches may still await verification.
    pub fn resize(&mut self, member_count: usize, fault_tolerance: usize) {
        self.attesters.resize(member_count.max(self.attesters.len()), Attester::default());
        self.fault_tolerance = fault_tolerance;
    }

    pub fn insert_attestation(&mut self, member: MemberIndex, digest: Digest) {
        let mask = self.member_masks.entry(digest).or_default();
        if std::mem::replace(mask, *mask | 1 << member) >> member & 1 == 0 {
            self.attesters[usize::from(member)].digests.push_back(digest);
            self.remove_oldest(member, MAX_ATTESTATION_COUNT);
        }
    }

    /// Keeps the newest `retained_count` attestations of `member`.
    fn remove_oldest(&mut self, member: MemberIndex, retained_count: usize) {
        let digests = &mut self.attesters[usize::from(member)].digests;
        for digest in digests.drain(..digests.len().saturating_sub(retained_count)) {
            let Entry::Occupied(mut mask) = self.member_masks.entry(digest) else {
                unreachable!("{digest} has no mask")
            };
            *mask.get_mut() &= !(1 << member);
            if *mask.get() == 0 {
                mask.remove();
            }
        }
    }

    /// Handles a [`crate::PeerMessage::Attestation`], or the batches of a proposal.
    pub fn handle_message(&mut self, member: MemberIndex, digests: &[Digest]) {
        self.attesters[usize::from(member)].first_miss_time = None;
        digests.iter().take(MAX_ATTESTATION_COUNT).for_each(|digest| self.insert_attestation(member, *digest));
    }

    pub fn reset_member(&mut self, member: MemberIndex) {
        self.remove_oldest(member, 0);
        self.attesters[usize::from(member)].first_miss_time = None;
    }

    pub fn reset_all_members(&mut self) {
        self.attesters.fill(Attester::default());
        self.member_masks.clear();
    }

    fn get_member_mask(&self, digest: &Digest) -> u32 {
        self.member_masks.get(digest).copied().unwrap_or(0)
    }

    /// Returns whether f + 1 members have attested the batch `digest` or satisfy `is_expected`.
    pub fn reaches_threshold(&self, digest: &Digest, is_expected: impl Fn(MemberIndex) -> bool) -> bool {
        let (members, mask) = (0..self.attesters.len() as MemberIndex, self.get_member_mask(digest));
        let attester_count = members.filter(|&member| is_expected(member) || mask >> member & 1 == 1).count();
        attester_count > self.fault_tolerance
    }

    /// Records that the batch `digest` was accepted before some of its `verifiers` had attested it.
    pub fn record_misses(&mut self, now: MonotonicTime, digest: &Digest, verifiers: &[MemberIndex]) {
        for &member in verifiers {
            if self.get_member_mask(digest) >> member & 1 == 0 {
                self.attesters[usize::from(member)].first_miss_time.get_or_insert(now);
            }
        }
    }

    pub fn is_responsive(&self, now: MonotonicTime, member: MemberIndex) -> bool {
        self.attesters[usize::from(member)].first_miss_time.is_none_or(|time| now < time + MAX_SILENCE)
    }

    /// Returns the first f eligible members after `sender`, or fewer if too few are eligible.
    pub fn list_successors(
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
        assert!(!attestations.reaches_threshold(&DIGEST, |_| false));
        attestations.insert_attestation(3, DIGEST);
        assert!(attestations.reaches_threshold(&DIGEST, |_| false));
        attestations.reset_member(1);
        assert!(!attestations.reaches_threshold(&DIGEST, |_| false));
    }

    #[test]
    fn member_displaces_only_its_own_oldest_attestations() {
        let mut attestations = Attestations::new(4, 1);
        (1..=2).for_each(|member| attestations.insert_attestation(member, DIGEST));
        (2..=255).for_each(|byte| attestations.insert_attestation(1, Digest([byte; 32])));
        assert_eq!(attestations.get_member_mask(&DIGEST), 1 << 2);
        assert_eq!(attestations.member_masks.len(), MAX_ATTESTATION_COUNT + 1);
        (1..=2).for_each(|member| attestations.reset_member(member));
        assert!(attestations.member_masks.is_empty());
    }

    #[test]
    fn silent_verifier_is_replaced_until_it_attests_again() {
        let mut attestations = Attestations::new(7, 2);
        assert_eq!(attestations.list_successors(Duration::ZERO, 5, |member| member != 0), [6, 1]);
        attestations.handle_message(0, &[DIGEST]);
        attestations.record_misses(Duration::ZERO, &DIGEST, &[6, 0]);
        assert_eq!(attestations.list_successors(MAX_SILENCE / 2, 5, |_| true), [6, 0]);
        assert_eq!(attestations.list_successors(MAX_SILENCE, 5, |_| true), [0, 1]);
        attestations.handle_message(6, &[DIGEST]);
        assert_eq!(attestations.list_successors(MAX_SILENCE, 5, |_| true), [6, 0]);
    }
}
