use std::collections::BTreeMap;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use frost_ed25519 as frost;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use ssc_types::{GROUP_SIZES, MemberIndex, SignedStatement, Statement, codec};

use super::key_share::encode_point;
use super::*;
use crate::verify_signature;

fn build_statement(index: u8) -> Statement {
    ssc_types::Scope::default().build_statement(ssc_types::Purpose::Header, &ssc_types::Digest([index; 32]))
}

fn generate_nonces(signers: &[&GroupKeyShare]) -> (Vec<SigningNonce>, Vec<(MemberIndex, NonceCommitment)>) {
    let mut generator = ChaCha20Rng::from_seed([1; 32]);
    let nonces: Vec<_> = signers.iter().map(|signer| signer.generate_nonce(&mut generator)).collect();
    let commitments = signers.iter().zip(&nonces).map(|(signer, nonce)| (signer.member, nonce.get_commitment()));
    let commitments = commitments.collect();
    (nonces, commitments)
}

fn sign_all(signers: &[&GroupKeyShare], package: &SigningPackage, nonces: Vec<SigningNonce>) -> Vec<SignatureShare> {
    signers.iter().zip(nonces).map(|(signer, nonce)| signer.sign_package(package, nonce).unwrap()).collect()
}

#[test]
fn group_signature_verifies_as_ed25519_at_every_group_size() {
    for member_count in GROUP_SIZES {
        let (key, shares) = deal_group_key(member_count, [2; 32]);
        for first_index in 0..=member_count - shares[0].get_threshold() {
            let signature = sign_with_shares(&shares[first_index..], &build_statement(7));
            assert!(verify_signature(&SignedStatement { key, statement: build_statement(7), signature }));
            assert!(!verify_signature(&SignedStatement { key, statement: build_statement(8), signature }));
        }
    }
}

#[test]
fn shares_and_signature_equal_those_of_the_reference_library() {
    let (key, shares) = deal_group_key(7, [3; 32]);
    let verifying_key = frost::VerifyingKey::deserialize(&key.0).unwrap();
    let get_identifier = |share: &GroupKeyShare| frost::Identifier::try_from(u16::from(share.member) + 1).unwrap();
    let get_verifying_share = |share: &GroupKeyShare| {
        let point = encode_point(&share.public.verifying_shares[usize::from(share.member)]);
        frost::keys::VerifyingShare::deserialize(&point.0).unwrap()
    };
    let verifying_shares = shares.iter().map(|share| (get_identifier(share), get_verifying_share(share))).collect();
    let public_package = frost::keys::PublicKeyPackage::new(verifying_shares, verifying_key, Some(5));

    for member_mask in (0u8..128).filter(|mask| mask.count_ones() == 5) {
        let signers: Vec<_> = shares.iter().filter(|share| member_mask >> share.member & 1 == 1).collect();
        let (nonces, commitments) = generate_nonces(&signers);
        let library_nonces: Vec<_> = (nonces.iter())
            .map(|nonce| {
                let [hiding, binding] = [&nonce.hiding, &nonce.binding]
                    .map(|scalar| frost_core::round1::Nonce::deserialize(scalar.as_bytes()).unwrap());
                frost::round1::SigningNonces::from_nonces(hiding, binding)
            })
            .collect();
        let library_commitments =
            signers.iter().zip(&library_nonces).map(|(signer, nonce)| (get_identifier(signer), *nonce.commitments()));
        let library_package = frost::SigningPackage::new(library_commitments.collect(), &build_statement(7));
        let library_shares: BTreeMap<_, _> = (signers.iter().zip(&library_nonces))
            .map(|(signer, nonce)| {
                let secret = frost::keys::SigningShare::deserialize(signer.secret.as_bytes()).unwrap();
                let identifier = get_identifier(signer);
                let keys =
                    frost::keys::KeyPackage::new(identifier, secret, get_verifying_share(signer), verifying_key, 5);
                (identifier, frost::round2::sign(&library_package, nonce, &keys).unwrap())
            })
            .collect();
        let library_signature = frost::aggregate(&library_package, &library_shares, &public_package).unwrap();

        let package = shares[0].build_package(&build_statement(7), &commitments).unwrap();
        let signature_shares = sign_all(&signers, &package, nonces);
        for (share, library_share) in signature_shares.iter().zip(library_shares.values()) {
            assert_eq!(share.0.to_vec(), library_share.serialize());
        }
        let signature = shares[0].aggregate_shares(&package, &signature_shares).unwrap();
        assert_eq!(signature.to_bytes().to_vec(), library_signature.serialize().unwrap());
    }
}

#[test]
fn aggregation_names_the_signers_of_invalid_shares() {
    let (_, shares) = deal_group_key(7, [4; 32]);
    let signers: Vec<_> = shares[2..].iter().collect();
    let (nonces, commitments) = generate_nonces(&signers);
    let package = shares[0].build_package(&build_statement(7), &commitments).unwrap();
    let mut signature_shares = sign_all(&signers, &package, nonces);
    signature_shares[1].0[0] ^= 1;
    signature_shares[4] = SignatureShare([0xff; 32]);
    assert_eq!(shares[0].aggregate_shares(&package, &signature_shares), Err(ThresholdError::InvalidShares(vec![3, 6])));
}

#[test]
fn malformed_packages_are_refused() {
    let (_, shares) = deal_group_key(4, [5; 32]);
    let (mut nonces, commitments) = generate_nonces(&shares[..3].iter().collect::<Vec<_>>());
    let [first, second, third] = commitments[..] else { panic!("expected 3 commitments") };
    for signers in
        [&[][..], &[first, second], &[first, first, second], &[second, first, third], &[first, second, (4, third.1)]]
    {
        assert!(matches!(shares[0].build_package(&build_statement(7), signers), Err(ThresholdError::SignerSet { .. })));
    }
    for point in EIGHT_TORSION {
        let commitment = NonceCommitment([third.1.0[0], point.compress().0]);
        let error = shares[0].build_package(&build_statement(7), &[first, second, (2, commitment)]).err();
        assert_eq!(error, Some(ThresholdError::InvalidCommitment(2)));
    }
    let package = shares[0].build_package(&build_statement(7), &commitments).unwrap();
    assert_eq!(shares[0].sign_package(&package, nonces.remove(1)), Err(ThresholdError::MissingCommitment(0)));
}

#[test]
fn decoding_removes_the_torsion_component_of_a_commitment() {
    let (_, shares) = deal_group_key(4, [6; 32]);
    let commitment = generate_nonces(&[&shares[0]]).1[0].1;
    for torsion in EIGHT_TORSION {
        let points = commitment.0.map(|bytes| (CompressedEdwardsY(bytes).decompress().unwrap() + torsion).compress().0);
        assert_eq!(NonceCommitment(points).decode_points(), commitment.decode_points());
    }
}

#[test]
fn dealt_cluster_is_valid_and_its_keys_round_trip() {
    let (registry, keys) = deal_cluster(&[1, 7], |replica| format!("host-{replica}:1"), [7; 32]);
    assert_eq!(registry.validate(), Ok(()));
    let encoded = codec::encode(&keys[1][3]);
    let decoded: ReplicaKeys = codec::decode(&encoded).unwrap();
    assert_eq!(decoded.identity.get_public_key(), registry.groups[1].members[3].key);
    assert_eq!(decoded.group_share.get_group_key(), registry.groups[1].key);
    assert_eq!(codec::encode(&decoded), encoded);

    let mut mismatched = keys[1][3].group_share.clone();
    mismatched.member = 4;
    assert!(codec::decode::<GroupKeyShare>(&codec::encode(&mismatched)).is_err());
}
