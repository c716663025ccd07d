//! One dealer's verifiable secret sharing, from `frost-core`, and the encryption of its shares, from `hpke`.

use std::sync::Arc;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use frost_core::keys::dkg::verify_proof_of_knowledge;
use frost_ed25519::keys::{PublicKeyPackage, SecretShare, SigningShare, VerifiableSecretSharingCommitment, dkg};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use ssc_types::{Digest, MemberIndex, PublicKey, Signature};
use zeroize::Zeroizing;

use crate::threshold::dealer::{LibraryGenerator, draw_bytes};
use crate::threshold::key_share::{PublicShares, compute_threshold, convert_to_identifier, encode_point};

/// The X25519 public key with which one dealer encrypts the share of one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EncryptionKey(pub [u8; 32]);

/// The input of HPKE's `DeriveKeyPair`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DecryptionKey(pub [u8; 32]);

impl DecryptionKey {
    pub fn compute_encryption_key(&self) -> EncryptionKey {
        EncryptionKey(X25519HkdfSha256::derive_keypair(&self.0).1.to_bytes().into())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EncryptedShare {
    pub encapsulated_key: [u8; 32],
    /// 32 bytes of ciphertext and 16 bytes of tag.
    pub ciphertext: [[u8; 16]; 3],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Dealing {
    /// One point per coefficient.
    pub commitment: Vec<[u8; 32]>,
    pub proof_of_knowledge: Signature,
    /// By member. It is all zeros for a member without a usable encryption key.
    pub shares: Vec<EncryptedShare>,
}

impl Dealing {
    /// Deals a polynomial from `generator` to the members whose encryption keys are `keys`.
    pub fn generate(
        session: &Digest,
        dealer: MemberIndex,
        keys: &[Option<EncryptionKey>],
        mut generator: ChaCha20Rng,
    ) -> Self {
        let threshold = compute_threshold(keys.len());
        let mut encryption_generator: chacha20::ChaCha20Rng =
            chacha20::rand_core::SeedableRng::from_seed(draw_bytes(&mut generator));
        // The library needs two coefficients. A group of one keeps the first, which is all that the proof covers.
        let [member_count, coefficient_count] = [keys.len(), threshold].map(|count| count.max(2) as u16);
        let (secret, package) =
            dkg::part1(convert_to_identifier(dealer), member_count, coefficient_count, LibraryGenerator(generator))
                .expect("the threshold of a supported group size is valid");
        let coefficients = Zeroizing::new(secret.coefficients());
        let shares = (0..).zip(keys).map(|(recipient, key)| {
            let share = SigningShare::from_coefficients(&coefficients[..threshold], convert_to_identifier(recipient));
            let (encapsulated_key, ciphertext) =
                hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                    &OpModeS::Base,
                    &Deserializable::from_bytes(&(*key)?.0).ok()?,
                    &build_info(session, dealer, recipient),
                    &Zeroizing::new(share.serialize()),
                    &[],
                    &mut encryption_generator,
                )
                .ok()?;
            let ciphertext = ciphertext.as_chunks().0.try_into().expect("a scalar and a tag have 48 bytes");
            Some(EncryptedShare { encapsulated_key: encapsulated_key.to_bytes().into(), ciphertext })
        });
        let points = package.commitment().serialize_whole().expect("no coefficient is zero");
        let proof = package.proof_of_knowledge().serialize().expect("the nonce is not zero");
        Self {
            commitment: points.as_chunks().0[..threshold].to_vec(),
            proof_of_knowledge: <[u8; 64]>::try_from(proof).expect("a proof has 64 bytes").into(),
            shares: shares.map(Option::unwrap_or_default).collect(),
        }
    }

    /// Checks all that needs no decryption key.
    pub fn is_valid(&self, dealer: MemberIndex, member_count: usize) -> bool {
        let verify_proof = || {
            let proof = frost_ed25519::Signature::deserialize(&self.proof_of_knowledge.to_bytes())?;
            let commitment = VerifiableSecretSharingCommitment::deserialize(&self.commitment)?;
            verify_proof_of_knowledge(convert_to_identifier(dealer), &commitment, &proof)
        };
        self.shares.len() == member_count
            && self.commitment.len() == compute_threshold(member_count)
            && verify_proof().is_ok()
    }

    /// Returns the share of `recipient` if it decrypts and matches the commitment.
    pub fn decrypt_share(
        &self,
        session: &Digest,
        dealer: MemberIndex,
        recipient: MemberIndex,
        key: &DecryptionKey,
    ) -> Option<Zeroizing<Scalar>> {
        let encrypted = self.shares.get(usize::from(recipient))?;
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &X25519HkdfSha256::derive_keypair(&key.0).0,
            &Deserializable::from_bytes(&encrypted.encapsulated_key).ok()?,
            &build_info(session, dealer, recipient),
            encrypted.ciphertext.as_flattened(),
            &[],
        );
        let plaintext = Zeroizing::new(plaintext.ok()?);
        let share = SigningShare::deserialize(&plaintext).ok()?;
        SecretShare::new(convert_to_identifier(recipient), share, self.decode_commitment()).verify().ok()?;
        Some(Scalar::from_bytes_mod_order(plaintext[..].try_into().ok()?).into())
    }

    fn decode_commitment(&self) -> VerifiableSecretSharingCommitment {
        VerifiableSecretSharingCommitment::deserialize(&self.commitment).expect("the transcript holds valid dealings")
    }
}

pub(super) fn compute_group_key<'a>(dealings: impl Iterator<Item = &'a Dealing>) -> PublicKey {
    encode_point(&dealings.map(|dealing| decode_point(&dealing.commitment[0])).sum())
}

pub(super) fn compute_public_shares<'a>(
    dealings: impl Iterator<Item = &'a Dealing>,
    member_count: usize,
) -> Arc<PublicShares> {
    let commitments = Vec::from_iter(dealings.map(Dealing::decode_commitment));
    let sum = frost_core::keys::sum_commitments(&Vec::from_iter(&commitments)).expect("the lengths are equal");
    let identifiers = (0..member_count as MemberIndex).map(convert_to_identifier).collect();
    let package = PublicKeyPackage::from_commitment(&identifiers, &sum).expect("the commitment is not empty");
    // The last dealer can make its own share zero, whose verifying share the library refuses to serialize.
    let shares =
        package.verifying_shares().values().map(|share| decode_point(share.to_element().compress().as_bytes()));
    PublicShares::new(decode_point(package.verifying_key().to_element().compress().as_bytes()), shares.collect())
}

fn decode_point(bytes: &[u8; 32]) -> EdwardsPoint {
    CompressedEdwardsY(*bytes).decompress().expect("the library has decoded the point")
}

fn build_info(session: &Digest, dealer: MemberIndex, recipient: MemberIndex) -> Vec<u8> {
    [&session.0[..], &[dealer, recipient]].concat()
}
