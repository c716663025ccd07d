//! The secret state of one participant.

use std::fmt;

use curve25519_dalek::Scalar;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{CryptoRng, SeedableRng};
use serde::{Deserialize, Serialize};
use ssc_types::{Digest, MemberIndex};
use zeroize::{Zeroize, Zeroizing};

use super::dealing::{Dealing, DecryptionKey};
use super::{Body, KeyGeneration, KeyGenerationMessage, KeyGenerationPhase};
use crate::{GroupKeyShare, SigningKey};

/// The seed from which a member derives its polynomial and its decryption keys.
///
/// It never changes, so a member stores it once, before its first message, and repeats the same messages after a
/// restart. Different transcripts give independent values. With the transcript it reveals the key share, so delete it
/// once the share is stored.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyGenerationSecret(Digest);

impl KeyGenerationSecret {
    /// Draws a secret from `generator`.
    pub fn generate(generator: &mut impl CryptoRng) -> Self {
        let mut secret = Self(Digest::default());
        generator.fill_bytes(&mut secret.0.0);
        secret
    }

    /// Uses the secret random bytes `seed`.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Digest(seed))
    }

    /// Returns the message that the member with the key `identity` owes in the current phase of `generation`.
    ///
    /// It returns `None` if the member owes none, or has announced the encryption keys of another secret.
    pub fn build_message(&self, generation: &KeyGeneration, identity: &SigningKey) -> Option<KeyGenerationMessage> {
        let member = generation.members.iter().position(|key| *key == identity.get_public_key())? as MemberIndex;
        if !generation.is_missing(member) || self.is_foreign_announcement(generation, member) {
            return None;
        }
        let members = 0..generation.members.len() as MemberIndex;
        let body = match generation.phase {
            KeyGenerationPhase::Announcing => {
                let keys = members.map(|dealer| self.derive_decryption_key(generation, dealer, member));
                Body::Announcement(keys.map(|key| key.compute_encryption_key()).collect())
            }
            KeyGenerationPhase::Dealing => {
                let get_key = |recipient| generation.announcements.get(&recipient)?.get(usize::from(member)).copied();
                let keys = Vec::from_iter(members.map(get_key));
                let seed =
                    self.derive_bytes("ssc1 key generation polynomial", &generation.transcript_digest, &[member]);
                Body::Dealing(Dealing::generate(
                    &generation.session_digest,
                    member,
                    &keys,
                    ChaCha20Rng::from_seed(seed),
                ))
            }
            _ => {
                let dealers = generation.dealings.keys().copied();
                let faulty_dealers = dealers.filter(|dealer| self.decrypt_share(generation, *dealer, member).is_none());
                let build_complaint = |dealer| (dealer, self.derive_decryption_key(generation, dealer, member));
                Body::Confirmation(faulty_dealers.map(build_complaint).collect())
            }
        };
        Some(generation.sign_body(member, body, identity))
    }

    /// Returns the share of `member` once `generation` is complete, unless a closed phase has left it without one.
    pub fn compute_key_share(&self, generation: &KeyGeneration, member: MemberIndex) -> Option<GroupKeyShare> {
        let public = generation.compute_public_shares()?;
        let mut secret = Zeroizing::new(Scalar::ZERO);
        for (dealer, _) in generation.iter_qualified_dealings() {
            *secret += *self.decrypt_share(generation, dealer, member)?;
        }
        Some(GroupKeyShare { member, secret, public })
    }

    fn is_foreign_announcement(&self, generation: &KeyGeneration, member: MemberIndex) -> bool {
        let compute_first_key = || self.derive_decryption_key(generation, 0, member).compute_encryption_key();
        generation.announcements.get(&member).is_some_and(|keys| keys[0] != compute_first_key())
    }

    fn decrypt_share(
        &self,
        generation: &KeyGeneration,
        dealer: MemberIndex,
        member: MemberIndex,
    ) -> Option<Zeroizing<Scalar>> {
        let key = self.derive_decryption_key(generation, dealer, member);
        generation.dealings[&dealer].decrypt_share(&generation.session_digest, dealer, member, &key)
    }

    pub(super) fn derive_decryption_key(
        &self,
        generation: &KeyGeneration,
        dealer: MemberIndex,
        member: MemberIndex,
    ) -> DecryptionKey {
        DecryptionKey(self.derive_bytes(
            "ssc1 key generation decryption",
            &generation.session_digest,
            &[dealer, member],
        ))
    }

    fn derive_bytes(&self, purpose: &str, digest: &Digest, members: &[MemberIndex]) -> [u8; 32] {
        blake3::Hasher::new_derive_key(purpose).update(&self.0.0).update(&digest.0).update(members).finalize().into()
    }
}

impl Drop for KeyGenerationSecret {
    fn drop(&mut self) {
        self.0.0.zeroize();
    }
}

impl fmt::Debug for KeyGenerationSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("KeyGenerationSecret(..)")
    }
}
