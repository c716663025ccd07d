//! The threshold coin of Cachin, Kursawe and Shoup, on the shares of the group key.
//!
//! With the secret `x` of the group key and the point `H` to which a [`CoinId`] hashes, the coin is a hash of `xH`. So it
//! has one value, which f members can neither compute nor influence. A signature would not do: its signers choose its nonces.
//!
//! Member `i` reveals `x_i G` and `x_i H`, with a Chaum-Pedersen proof that their logarithms are equal. Any combination
//! that takes the first points to the group key takes the second ones to `xH`. So a verifier needs only the group key.
//!
//! `H` is the output of a hash function, so a share can be simulated from `x_i G` and tells a forger of signatures
//! nothing. Points travel divided by the cofactor, like nonce commitments, so all decoded points have prime order.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};
use ssc_types::{Digest, Domain, GROUP_SIZES, MemberIndex, PublicKey};
use zeroize::Zeroizing;

use super::GroupKeyShare;
use super::key_share::encode_point;
use super::signing::COFACTOR_INVERSE;

const HASH_TO_CURVE_TAG: &[u8] = b"ssc-coin-v1-with-edwards25519_XMD:SHA-512_ELL2_RO_";

/// Names one coin of one group key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CoinId(pub Digest);

/// One member's part of a coin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoinShare {
    /// The member.
    pub member: MemberIndex,
    /// `x_i G` and `x_i H`, each divided by the cofactor.
    pub points: [[u8; 32]; 2],
    /// The challenge and the response of the proof.
    pub proof: [[u8; 32]; 2],
}

/// The shares of 2f + 1 members, in increasing order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoinProof {
    /// The coin.
    pub id: CoinId,
    /// The shares.
    pub shares: Vec<CoinShare>,
}

fn hash_to_scalar(tag: &[u8], parts: &[&[u8; 32]]) -> Scalar {
    let hasher = parts.iter().fold(Sha512::new_with_prefix(tag), |hasher, part| hasher.chain_update(part));
    Scalar::from_bytes_mod_order_wide(&Zeroizing::new(hasher.finalize().into()))
}

impl CoinId {
    fn hash_to_point(&self) -> EdwardsPoint {
        EdwardsPoint::hash_to_curve::<Sha512>(&[&self.0.0], &[HASH_TO_CURVE_TAG])
    }

    fn compute_challenge(&self, points: &[[u8; 32]; 2], commitments: &[EdwardsPoint; 2]) -> Scalar {
        let [first, second] = EdwardsPoint::compress_batch(commitments);
        hash_to_scalar(b"ssc-coin-v1-challenge", &[&self.0.0, &points[0], &points[1], &first.0, &second.0])
    }
}

impl CoinShare {
    /// Returns `x_i G` and `x_i H` if the proof is valid for the coin `id`, which hashes to `base`.
    fn verify_points(&self, id: &CoinId, base: &EdwardsPoint) -> Option<[EdwardsPoint; 2]> {
        let decode_point = |bytes| Some(CompressedEdwardsY(bytes).decompress()?.mul_by_cofactor());
        let (key_point, coin_point) = (decode_point(self.points[0])?, decode_point(self.points[1])?);
        let [challenge, response] = self.proof.map(Scalar::from_bytes_mod_order);
        let commitments = [
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&-challenge, &key_point, &response),
            EdwardsPoint::vartime_multiscalar_mul([response, -challenge], [*base, coin_point]),
        ];
        (id.compute_challenge(&self.points, &commitments) == challenge).then_some([key_point, coin_point])
    }
}

impl GroupKeyShare {
    /// Returns this member's share of the coin `id`. It must stay secret until nothing can change what the coin decides.
    pub fn create_coin_share(&self, id: &CoinId) -> CoinShare {
        let (base, scaled_secret) = (id.hash_to_point(), Zeroizing::new(*self.secret * *COFACTOR_INVERSE));
        let points = EdwardsPoint::compress_batch(&[EdwardsPoint::mul_base(&scaled_secret), base * *scaled_secret]);
        let points = points.map(|point| point.0);
        // The inputs of the nonce determine the challenge, so no nonce meets two challenges.
        let nonce = Zeroizing::new(hash_to_scalar(b"ssc-coin-v1-nonce", &[self.secret.as_bytes(), &id.0.0]));
        let challenge = id.compute_challenge(&points, &[EdwardsPoint::mul_base(&nonce), base * *nonce]);
        let response = *nonce + challenge * *self.secret;
        CoinShare { member: self.member, points, proof: [challenge.to_bytes(), response.to_bytes()] }
    }

    /// Returns whether `share` is that of its member for the coin `id`. Any 2f + 1 such shares are a valid proof.
    pub fn is_valid_coin_share(&self, id: &CoinId, share: &CoinShare) -> bool {
        let verifying_share = self.public.verifying_shares.get(usize::from(share.member));
        share.verify_points(id, &id.hash_to_point()).is_some_and(|[key_point, _]| Some(&key_point) == verifying_share)
    }
}

impl CoinProof {
    /// Returns the value of the coin under `group_key`, or `None` if the proof is invalid.
    pub fn compute_value(&self, group_key: &PublicKey) -> Option<Digest> {
        let is_ordered = self.shares.is_sorted_by(|left, right| left.member < right.member);
        if !is_ordered || GROUP_SIZES.iter().all(|size| *size < self.shares.len()) {
            return None;
        }
        let base = self.id.hash_to_point();
        let points: Vec<_> =
            self.shares.iter().map(|share| share.verify_points(&self.id, &base)).collect::<Option<_>>()?;
        let arguments = Vec::from_iter(self.shares.iter().map(|share| Scalar::from(u16::from(share.member) + 1)));
        let coefficients = Vec::from_iter(arguments.iter().map(|own| {
            let others = arguments.iter().filter(|other| *other != own);
            others.clone().product::<Scalar>() * others.map(|other| other - own).product::<Scalar>().invert()
        }));
        let [key, coin] = [0, 1].map(|index| {
            encode_point(&EdwardsPoint::vartime_multiscalar_mul(&coefficients, points.iter().map(|pair| pair[index])))
        });
        (key == *group_key).then(|| Digest::hash_value(Domain::Coin, &("value", self.id, coin)))
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use proptest::prelude::*;

    use super::*;
    use crate::deal_group_key;

    const ID: CoinId = CoinId(Digest([1; 32]));

    fn build_proof(id: CoinId, shares: &[GroupKeyShare]) -> CoinProof {
        CoinProof { id, shares: shares.iter().map(|share| share.create_coin_share(&id)).collect() }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn every_quorum_gives_one_value_and_no_smaller_set_gives_any(
            (member_count, members) in prop::sample::select(&GROUP_SIZES[..])
                .prop_flat_map(|count| (Just(count), prop::sample::subsequence(Vec::from_iter(0..count), 0..=count))),
            seed: [u8; 32],
        ) {
            let (key, shares) = deal_group_key(member_count, seed);
            let expected = build_proof(ID, &shares).compute_value(&key).unwrap();
            let proof = build_proof(ID, &Vec::from_iter(members.iter().map(|member| shares[*member].clone())));
            prop_assert!(proof.shares.iter().all(|share| shares[0].is_valid_coin_share(&ID, share)));
            prop_assert_eq!(proof.compute_value(&key), (members.len() >= shares[0].get_threshold()).then_some(expected));
            prop_assert_ne!(build_proof(CoinId(Digest([2; 32])), &shares).compute_value(&key).unwrap(), expected);
        }

        #[test]
        fn changed_share_is_invalid(field in 0..5usize, byte_index in 0..32usize, bit in 0..8u8) {
            let (key, shares) = deal_group_key(4, [0; 32]);
            let mut proof = build_proof(ID, &shares[..3]);
            let share = &mut proof.shares[2];
            *match field {
                0 | 1 => &mut share.points[field][byte_index],
                2 | 3 => &mut share.proof[field - 2][byte_index],
                _ => &mut share.member,
            } ^= 1 << bit;
            prop_assert!(!shares[0].is_valid_coin_share(&ID, share));
            prop_assert_eq!(proof.compute_value(&key), None);
        }
    }

    #[test]
    fn faulty_member_cannot_change_the_value() {
        let ((key, shares), (_, other_shares)) = (deal_group_key(4, [0; 32]), deal_group_key(4, [1; 32]));
        let mut proof = build_proof(ID, &shares[..3]);
        let expected = proof.compute_value(&key);
        // A valid proof for points with a torsion component.
        let (share, nonce) = (&mut proof.shares[0], Scalar::from(5u8));
        share.points[1] = (CompressedEdwardsY(share.points[1]).decompress().unwrap() + EIGHT_TORSION[1]).compress().0;
        let challenge =
            ID.compute_challenge(&share.points, &[EdwardsPoint::mul_base(&nonce), ID.hash_to_point() * nonce]);
        share.proof = [challenge.to_bytes(), (nonce + challenge * *shares[0].secret).to_bytes()];
        assert_eq!(proof.compute_value(&key), expected);
        for share in [other_shares[0].create_coin_share(&ID), shares[0].create_coin_share(&CoinId(Digest([2; 32])))] {
            proof.shares[0] = share;
            assert_eq!((shares[1].is_valid_coin_share(&ID, &share), proof.compute_value(&key)), (false, None));
        }
        proof.shares[0] = proof.shares[1];
        assert_eq!(proof.compute_value(&key), None);
    }
}
