//! The two signing rounds and the aggregation of RFC 9591, sections 4 and 5.
//!
//! RFC 9591 requires each commitment to be a point of prime order, and checking that costs a scalar
//! multiplication per point. A commitment `P` therefore travels as `P / 8`. The receiver multiplies by the
//! cofactor 8, which maps every curve point into the prime-order subgroup with three doublings. All hash inputs
//! are the canonical encodings of `P`, as in the RFC.

use std::sync::LazyLock;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use frost_ed25519::{Ciphersuite, Ed25519Sha512};
use rand_chacha::rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use ssc_types::{MemberIndex, Signature, Statement};
use zeroize::Zeroizing;

use super::GroupKeyShare;

pub(super) static COFACTOR_INVERSE: LazyLock<Scalar> = LazyLock::new(|| Scalar::from(8u8).invert());

/// The public hiding and binding commitments of a [`SigningNonce`], each divided by the cofactor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NonceCommitment(pub [[u8; 32]; 2]);

/// A secret pair of nonces. Two shares with one nonce leak the key share, so it cannot be cloned or serialized.
pub struct SigningNonce {
    pub(super) hiding: Zeroizing<Scalar>,
    pub(super) binding: Zeroizing<Scalar>,
    commitment: NonceCommitment,
}

/// One signer's contribution to the signature of a [`SigningPackage`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignatureShare(pub [u8; 32]);

/// A statement and the commitments of its signers, with the values that signing and aggregation derive from them.
pub struct SigningPackage {
    signers: Vec<Signer>,
    group_commitment: EdwardsPoint,
    encoded_group_commitment: [u8; 32],
    challenge: Scalar,
}

struct Signer {
    member: MemberIndex,
    commitment: NonceCommitment,
    hiding: EdwardsPoint,
    binding: EdwardsPoint,
    binding_factor: Scalar,
}

/// Input from a peer that the threshold scheme refuses.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ThresholdError {
    /// The signers are not 2f + 1 members in increasing order.
    #[error("the signers are {signers:?}; expected {threshold} member indices in increasing order")]
    SignerSet {
        /// The signers that were given.
        signers: Vec<MemberIndex>,
        /// The number of signers that is required.
        threshold: usize,
    },
    /// A commitment is not a pair of curve points of large order.
    #[error("the nonce commitment of member {0} is not a pair of curve points of large order")]
    InvalidCommitment(MemberIndex),
    /// The package does not hold the commitment of the nonce for this signer.
    #[error("the signing package does not hold the given nonce commitment for member {0}")]
    MissingCommitment(MemberIndex),
    /// The shares of these signers do not verify.
    #[error("the signature shares of members {0:?} are invalid")]
    InvalidShares(Vec<MemberIndex>),
}

impl NonceCommitment {
    /// Returns whether [`GroupKeyShare::build_package`] accepts this commitment.
    pub fn is_valid(&self) -> bool {
        self.decode_points().is_some()
    }

    pub(super) fn decode_points(&self) -> Option<[EdwardsPoint; 2]> {
        let decode_point = |bytes| {
            Some(CompressedEdwardsY(bytes).decompress()?.mul_by_cofactor()).filter(|point| !point.is_identity())
        };
        Some([decode_point(self.0[0])?, decode_point(self.0[1])?])
    }
}

impl SigningNonce {
    /// Returns the commitment to give to a coordinator.
    pub fn get_commitment(&self) -> NonceCommitment {
        self.commitment
    }
}

impl GroupKeyShare {
    /// Draws a nonce. The state of `generator` must be secret and must never repeat, also not after a restart.
    pub fn generate_nonce(&self, generator: &mut impl CryptoRng) -> SigningNonce {
        let [hiding, binding] = [(); 2].map(|()| {
            let mut input = Zeroizing::new([0; 64]);
            generator.fill_bytes(&mut input[..32]);
            input[32..].copy_from_slice(self.secret.as_bytes());
            Zeroizing::new(Scalar::from_bytes_mod_order(Ed25519Sha512::H3(&*input).to_bytes()))
        });
        let points = [&hiding, &binding].map(|nonce| EdwardsPoint::mul_base(&(**nonce * *COFACTOR_INVERSE)));
        let commitment = NonceCommitment(EdwardsPoint::compress_batch(&points).map(|point| point.to_bytes()));
        SigningNonce { hiding, binding, commitment }
    }

    /// Binds `statement` to the `commitments` of exactly 2f + 1 members, given in increasing order.
    pub fn build_package(
        &self,
        statement: &Statement,
        commitments: &[(MemberIndex, NonceCommitment)],
    ) -> Result<SigningPackage, ThresholdError> {
        let mut signers = self.decode_signers(commitments)?;
        let group_key = &self.public.group_key.0;
        let commitment_hash = Ed25519Sha512::H5(&encode_commitment_list(&signers));
        let mut input = [group_key.as_slice(), &Ed25519Sha512::H4(statement), &commitment_hash, &[0; 32]].concat();
        let identifier_offset = input.len() - 32;
        for signer in &mut signers {
            input[identifier_offset..].copy_from_slice(&encode_identifier(signer.member));
            signer.binding_factor = Scalar::from_bytes_mod_order(Ed25519Sha512::H1(&input).to_bytes());
        }
        let group_commitment = signers.iter().map(|signer| signer.hiding).sum::<EdwardsPoint>()
            + EdwardsPoint::vartime_multiscalar_mul(
                signers.iter().map(|signer| signer.binding_factor),
                signers.iter().map(|signer| signer.binding),
            );
        let encoded_group_commitment = group_commitment.compress().to_bytes();
        let challenge = Ed25519Sha512::H2(&[encoded_group_commitment.as_slice(), group_key, statement].concat());
        let challenge = Scalar::from_bytes_mod_order(challenge.to_bytes());
        Ok(SigningPackage { signers, group_commitment, encoded_group_commitment, challenge })
    }

    /// Returns this member's share of the signature of `package`. It consumes `nonce`, also on an error.
    pub fn sign_package(
        &self,
        package: &SigningPackage,
        nonce: SigningNonce,
    ) -> Result<SignatureShare, ThresholdError> {
        let own_signer = (package.signers.iter())
            .find(|signer| signer.member == self.member && signer.commitment == nonce.commitment)
            .ok_or(ThresholdError::MissingCommitment(self.member))?;
        let key_factor = self.compute_lagrange_coefficient(package, self.member) * package.challenge;
        let share = *nonce.hiding + *nonce.binding * own_signer.binding_factor + key_factor * *self.secret;
        Ok(SignatureShare(share.to_bytes()))
    }

    /// Combines `shares`, one per signer of `package` in its order, and verifies the signature.
    ///
    /// Single shares are verified only if the signature is invalid. The error then names their signers.
    pub fn aggregate_shares(
        &self,
        package: &SigningPackage,
        shares: &[SignatureShare],
    ) -> Result<Signature, ThresholdError> {
        assert_eq!(shares.len(), package.signers.len(), "one share per signer is required");
        let scalars: Vec<_> = shares.iter().map(|share| Scalar::from_bytes_mod_order(share.0)).collect();
        let sum = scalars.iter().sum();
        if recover_commitment(&sum, &package.challenge, &self.public.group_point) == package.group_commitment {
            let mut signature = [0; 64];
            signature[..32].copy_from_slice(&package.encoded_group_commitment);
            signature[32..].copy_from_slice(sum.as_bytes());
            return Ok(signature.into());
        }
        let invalid_signers = package.signers.iter().zip(&scalars).filter(|(signer, share)| {
            let key_factor = self.compute_lagrange_coefficient(package, signer.member) * package.challenge;
            let verifying_share = &self.public.verifying_shares[usize::from(signer.member)];
            recover_commitment(share, &key_factor, verifying_share)
                != signer.hiding + signer.binding * signer.binding_factor
        });
        Err(ThresholdError::InvalidShares(invalid_signers.map(|(signer, _)| signer.member).collect()))
    }

    fn decode_signers(&self, commitments: &[(MemberIndex, NonceCommitment)]) -> Result<Vec<Signer>, ThresholdError> {
        let threshold = self.get_threshold();
        if commitments.len() != threshold
            || !commitments.is_sorted_by(|left, right| left.0 < right.0)
            || usize::from(commitments[threshold - 1].0) >= self.get_member_count()
        {
            let signers = commitments.iter().take(self.get_member_count() + 1).map(|(member, _)| *member).collect();
            return Err(ThresholdError::SignerSet { signers, threshold });
        }
        let decode_signer = |&(member, commitment): &(MemberIndex, NonceCommitment)| {
            let [hiding, binding] = commitment.decode_points().ok_or(ThresholdError::InvalidCommitment(member))?;
            Ok(Signer { member, commitment, hiding, binding, binding_factor: Scalar::ZERO })
        };
        commitments.iter().map(decode_signer).collect()
    }

    /// Returns the product of x_j / (x_j - x_i) over the other signers j, where x is the member index plus 1.
    fn compute_lagrange_coefficient(&self, package: &SigningPackage, member: MemberIndex) -> Scalar {
        let other_members = package.signers.iter().map(|signer| signer.member).filter(|other| *other != member);
        let factors = other_members.map(|other| {
            let factor = Scalar::from(other + 1) * self.public.inverses[usize::from(other.abs_diff(member)) - 1];
            if other > member { factor } else { -factor }
        });
        factors.product()
    }
}

/// Returns `response * G - key_factor * key`, which equals the commitment if the Schnorr equation holds.
fn recover_commitment(response: &Scalar, key_factor: &Scalar, key: &EdwardsPoint) -> EdwardsPoint {
    EdwardsPoint::vartime_double_scalar_mul_basepoint(&-key_factor, key, response)
}

fn encode_identifier(member: MemberIndex) -> [u8; 32] {
    Scalar::from(member + 1).to_bytes()
}

fn encode_commitment_list(signers: &[Signer]) -> Vec<u8> {
    let points: Vec<_> = signers.iter().flat_map(|signer| [signer.hiding, signer.binding]).collect();
    let encoded_points = EdwardsPoint::compress_batch_alloc(&points);
    let entries = signers.iter().zip(encoded_points.chunks(2));
    entries.flat_map(|(signer, pair)| [encode_identifier(signer.member), pair[0].0, pair[1].0]).flatten().collect()
}
