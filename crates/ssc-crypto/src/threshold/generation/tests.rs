use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use ssc_types::codec;

use super::*;
use crate::{GroupKeyShare, sign_with_shares};
use crate::{RecoveryHelper, RecoveryKeys, ShareContribution, ShareRecovery};

struct TestGroup {
    generation: KeyGeneration,
    identities: Vec<SigningKey>,
    secrets: Vec<KeyGenerationSecret>,
}

impl TestGroup {
    fn new(member_count: u8, context: u8) -> Self {
        let identities = Vec::from_iter((0..member_count).map(|index| SigningKey::from_seed([index; 32])));
        let members = identities.iter().map(SigningKey::get_public_key).collect();
        let secrets = (0..member_count).map(|index| KeyGenerationSecret::from_seed([100 + index; 32])).collect();
        Self { generation: KeyGeneration::new(Scope::default(), Digest([context; 32]), members), identities, secrets }
    }

    fn build_message(&self, member: MemberIndex) -> KeyGenerationMessage {
        let index = usize::from(member);
        self.secrets[index].build_message(&self.generation, &self.identities[index]).unwrap()
    }

    fn add_messages(&mut self, members: impl IntoIterator<Item = MemberIndex>) {
        for member in members {
            self.generation.add_message(&self.build_message(member)).unwrap();
        }
    }

    fn add_body(&mut self, sender: MemberIndex, body: Body) -> Result<(), KeyGenerationError> {
        let message = self.generation.sign_body(sender, body, &self.identities[usize::from(sender)]);
        self.generation.add_message(&message)
    }

    fn build_dealing(&self, dealer: MemberIndex) -> Dealing {
        let Body::Dealing(dealing) = self.build_message(dealer).body else { panic!("the phase is not Dealing") };
        dealing
    }

    fn compute_share(&self, member: MemberIndex) -> Option<GroupKeyShare> {
        self.secrets[usize::from(member)].compute_key_share(&self.generation, member)
    }

    fn assert_signers(&self, members: impl IntoIterator<Item = MemberIndex>) {
        let decode_share = |member| codec::decode(&codec::encode(&self.compute_share(member).unwrap())).unwrap();
        let shares: Vec<GroupKeyShare> = members.into_iter().map(decode_share).collect();
        let statement = Scope::default().build_statement(Purpose::Header, &Digest([1; 32]));
        let (key, signature) = (self.generation.get_group_key().unwrap(), sign_with_shares(&shares, &statement));
        assert!(verify_signature(&SignedStatement { key, statement, signature }));
    }
}

#[test]
fn every_group_size_generates_a_key_across_restarts() {
    for member_count in GROUP_SIZES.map(|count| count as u8) {
        let mut group = TestGroup::new(member_count, 0);
        for member in (0..3).flat_map(|_| 0..member_count) {
            assert_eq!((group.generation.get_group_key(), group.compute_share(0).is_none()), (None, true));
            let message = group.build_message(member);
            assert!(codec::compute_encoded_size(&message) < 1700);
            (group.generation, group.secrets) =
                codec::decode(&codec::encode(&(&group.generation, &group.secrets))).unwrap();
            assert_eq!(group.build_message(member), message);
            group.generation.add_message(&message).unwrap();
            assert!(group.generation.add_message(&message).is_err());
        }
        group.assert_signers(0..member_count);
        group.assert_signers(member_count / 3..member_count);
    }
}

#[test]
fn an_excused_member_can_neither_delay_the_key_nor_derive_a_share() {
    let mut group = TestGroup::new(7, 0);
    let announcement = group.build_message(2);
    group.generation = group.generation.with_excused_members(&[2, 6].into());
    assert_eq!(group.generation.add_message(&announcement), Err(KeyGenerationError::UnexpectedSender(2)));
    for _ in 0..3 {
        assert_eq!(group.generation.list_missing_members(), [0, 1, 3, 4, 5]);
        assert_eq!(group.secrets[2].build_message(&group.generation, &group.identities[2]), None);
        group.add_messages([0, 1, 3, 4]);
        assert!(!group.generation.close_phase());
        group.add_messages([5]);
    }
    group.assert_signers([0, 1, 3, 4, 5]);
    assert!(group.compute_share(2).is_none());
}

#[test]
fn keys_and_messages_belong_to_one_context() {
    let [mut first, mut second] = [0, 1].map(|context| TestGroup::new(4, context));
    assert_eq!(second.generation.add_message(&first.build_message(2)), Err(KeyGenerationError::Signature(2)));
    for group in [&mut first, &mut second] {
        group.add_messages((0..3).flat_map(|_| 0..4));
    }
    assert_ne!(first.generation.get_group_key(), second.generation.get_group_key());
}

#[test]
fn a_relay_can_neither_replace_an_encryption_key_nor_split_the_members() {
    let [mut first, mut second] = [0, 0].map(|context| TestGroup::new(4, context));
    let mut forged = first.build_message(3);
    forged.body = first.build_message(0).body;
    assert_eq!(first.generation.add_message(&forged), Err(KeyGenerationError::Signature(3)));
    forged.sender = 4;
    assert_eq!(first.generation.add_message(&forged), Err(KeyGenerationError::UnexpectedSender(4)));

    second.secrets[3] = KeyGenerationSecret::from_seed([9; 32]);
    first.add_messages(0..4);
    second.add_messages(0..4);
    assert_eq!(second.generation.add_message(&first.build_message(0)), Err(KeyGenerationError::Signature(0)));
    assert_ne!(first.build_dealing(0).commitment, second.build_dealing(0).commitment);
    assert_eq!(second.secrets[3].build_message(&first.generation, &first.identities[3]), None);
}

#[test]
fn a_dealer_with_an_invalid_share_is_named_and_left_out() {
    for is_decryptable in [false, true] {
        let mut group = TestGroup::new(4, 0);
        group.add_messages(0..4);
        let keys = Vec::from_iter(group.generation.announcements.values().map(|keys| Some(keys[3])));
        let other = Dealing::generate(&group.generation.session_digest, 3, &keys, ChaCha20Rng::from_seed([5; 32]));
        let mut dealing = group.build_dealing(3);
        dealing.shares[1] = if is_decryptable { other.shares[1].clone() } else { Default::default() };
        group.add_body(3, Body::Dealing(dealing)).unwrap();
        group.add_messages((0..3).chain(0..4));
        assert_eq!(group.generation.list_faulty_members(), [3]);
        group.assert_signers(0..3);
        group.assert_signers(1..4);
    }
}

#[test]
fn malformed_messages_and_false_complaints_are_refused() {
    let mut group = TestGroup::new(4, 0);
    assert_eq!(group.add_body(3, Body::Announcement(Vec::new())), Err(KeyGenerationError::Malformed(3)));
    group.add_messages(0..4);
    let edits: [fn(&mut Dealing); 5] = [
        |dealing| dealing.commitment.truncate(2),
        |dealing| dealing.commitment.push(dealing.commitment[1]),
        |dealing| dealing.commitment[1] = [0; 32],
        |dealing| dealing.commitment.swap(0, 1),
        |dealing| dealing.shares.truncate(3),
    ];
    for edit in edits {
        let mut dealing = group.build_dealing(3);
        edit(&mut dealing);
        assert_eq!(group.add_body(3, Body::Dealing(dealing)), Err(KeyGenerationError::Malformed(3)));
    }
    assert_eq!(group.add_body(3, Body::Dealing(group.build_dealing(0))), Err(KeyGenerationError::Malformed(3)));
    group.add_messages(0..4);
    let true_key = group.secrets[3].derive_decryption_key(&group.generation, 0, 3);
    for (dealer, key) in [(0, true_key.clone()), (0, DecryptionKey([1; 32])), (200, true_key)] {
        let result = group.add_body(3, Body::Confirmation([(dealer, key)].into()));
        assert_eq!(result, Err(KeyGenerationError::FalseComplaint { sender: 3, dealer }));
    }
    assert!(group.generation.list_faulty_members().is_empty());
}

#[test]
fn a_quorum_continues_without_silent_members_and_unusable_keys() {
    let mut group = TestGroup::new(7, 0);
    group.add_body(5, Body::Announcement(vec![EncryptionKey([0; 32]); 7])).unwrap();
    for (phase_index, missing_members) in [vec![6], vec![5], vec![5]].into_iter().enumerate() {
        group.add_messages(0..3);
        assert!(!group.generation.close_phase(), "phase {phase_index}");
        group.add_messages(3..5);
        assert_eq!(group.generation.list_missing_members(), missing_members);
        assert!(group.generation.close_phase());
    }
    group.assert_signers(0..5);
    assert!(group.compute_share(5).is_none() && group.compute_share(6).is_none());
}

#[test]
fn generation_fails_without_enough_dealers() {
    let mut group = TestGroup::new(4, 0);
    group.add_messages((0..4).chain([0]));
    for dealer in 1..4 {
        let dealing = Dealing { shares: vec![Default::default(); 4], ..group.build_dealing(dealer) };
        group.add_body(dealer, Body::Dealing(dealing)).unwrap();
    }
    group.add_messages(0..4);
    assert_eq!((group.generation.get_phase(), group.generation.get_group_key()), (KeyGenerationPhase::Failed, None));
}

impl TestGroup {
    fn build_recovery_keys(&self, member: MemberIndex) -> RecoveryKeys<'_> {
        let (members, identity) = (self.generation.get_members().to_vec(), &self.identities[usize::from(member)]);
        RecoveryKeys { scope: Scope::default(), members, identity }
    }
}

/// Returns a group with a complete key generation, and an attempt of member 1 to recover its share.
fn start_recovery(member_count: u8, helpers: &[MemberIndex], seed: u64) -> (TestGroup, ShareRecovery) {
    let mut group = TestGroup::new(member_count, 0);
    (0..3).for_each(|_| group.add_messages(0..member_count));
    let (helpers, mut generator) = (helpers.iter().copied().collect(), ChaCha20Rng::seed_from_u64(seed));
    let recovery = ShareRecovery::new(&group.build_recovery_keys(1), &group.generation, helpers, &mut generator);
    (group, recovery.unwrap())
}

fn deliver_request(
    group: &TestGroup,
    helper: MemberIndex,
    state: &mut RecoveryHelper,
    recovery: &ShareRecovery,
) -> Vec<(MemberIndex, ShareContribution)> {
    let (share, mut generator) = (group.compute_share(helper).unwrap(), ChaCha20Rng::seed_from_u64(helper.into()));
    state.handle_request(&group.build_recovery_keys(helper), &share, recovery.get_request(), &mut generator)
}

#[test]
fn a_lost_share_is_recovered_also_if_deltas_arrive_before_the_request() {
    for (member_count, helpers) in [(4, &[0, 2, 3][..]), (7, &[0, 2, 4, 5, 6])] {
        let (group, mut recovery) = start_recovery(member_count, helpers, 0);
        let mut states = Vec::from_iter((0..member_count).map(|_| RecoveryHelper::default()));
        let mut sigmas = Vec::new();
        for &helper in helpers {
            for (recipient, message) in deliver_request(&group, helper, &mut states[usize::from(helper)], &recovery) {
                if recipient == 1 {
                    sigmas.push((helper, message));
                    continue;
                }
                let (keys, share) = (group.build_recovery_keys(recipient), group.compute_share(recipient).unwrap());
                let sigma = states[usize::from(recipient)].handle_delta(&keys, &share, helper, &message);
                sigmas.extend(sigma.map(|(_, sigma)| (recipient, sigma)));
            }
        }
        let mut share = None;
        for (helper, sigma) in sigmas {
            assert!(share.is_none());
            share = recovery.handle_sigma(&group.build_recovery_keys(1), helper, &sigma);
        }
        assert_eq!(codec::encode(&share), codec::encode(&group.compute_share(1)));
    }
}

#[test]
fn a_helper_answers_only_the_signed_request_of_a_member_of_its_epoch() {
    let (group, recovery) = start_recovery(4, &[0, 2, 3], 0);
    let (share, mut state) = (group.compute_share(0).unwrap(), RecoveryHelper::default());
    let [mut other_epoch, mut other_member] = [0, 0].map(|member| group.build_recovery_keys(member));
    other_epoch.scope.epoch += 1;
    other_member.members.swap(1, 2);
    for keys in [other_epoch, other_member] {
        let generator = &mut ChaCha20Rng::seed_from_u64(0);
        assert_eq!(state.handle_request(&keys, &share, recovery.get_request(), generator), []);
    }
    for helpers in [&[0][..], &[0, 1, 2], &[0, 2, 4]] {
        assert_eq!(deliver_request(&group, 0, &mut state, &start_recovery(4, helpers, 0).1), []);
    }
}

#[test]
fn a_sigma_needs_the_delta_of_each_helper_for_this_request_and_recipient_and_consumes_it() {
    let (group, recovery) = start_recovery(4, &[0, 2, 3], 0);
    let other_recovery = start_recovery(4, &[0, 2, 3], 1).1;
    let build_deltas = |helper, recovery| deliver_request(&group, helper, &mut RecoveryHelper::default(), recovery);
    let (keys, share) = (group.build_recovery_keys(0), group.compute_share(0).unwrap());
    let mut state = RecoveryHelper::default();
    deliver_request(&group, 0, &mut state, &recovery);
    // The sender, the signer, the request, the index of the recipient among the other helpers, and the result.
    for (sender, signer, recovery, index, expects_sigma) in [
        (2, 2, &recovery, 0, false),
        (3, 2, &recovery, 0, false),
        (3, 3, &recovery, 1, false),
        (3, 3, &other_recovery, 0, false),
        (3, 3, &recovery, 0, true),
        (3, 3, &recovery, 0, false),
    ] {
        let sigma = state.handle_delta(&keys, &share, sender, &build_deltas(signer, recovery)[index].1);
        assert_eq!(sigma.is_some(), expects_sigma, "sender {sender}, signer {signer}, index {index}");
    }
    assert!(deliver_request(&group, 0, &mut state, &recovery).iter().all(|(recipient, _)| *recipient != 1));
}
