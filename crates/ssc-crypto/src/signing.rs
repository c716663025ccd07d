//! Ed25519 signing keys.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use ssc_types::{Digest, PublicKey, Signature, Statement};

/// The secret Ed25519 key of a user or a replica. It is serialized as its seed, in hexadecimal in text formats.
#[derive(Clone)]
pub struct SigningKey {
    seed: [u8; 32],
    public_key: PublicKey,
    key_pair: Arc<Ed25519KeyPair>,
}

impl SigningKey {
    /// Derives the key from the 32-byte private key of RFC 8032.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are an Ed25519 seed");
        let public_key = PublicKey(key_pair.public_key().as_ref().try_into().expect("a public key has 32 bytes"));
        Self { seed, public_key, key_pair: Arc::new(key_pair) }
    }

    /// Draws a key from the random generator of the operating system.
    pub fn generate() -> Self {
        let mut seed = [0; 32];
        aws_lc_rs::rand::fill(&mut seed).expect("the operating system provides random bytes");
        Self::from_seed(seed)
    }

    /// Returns the secret seed.
    pub fn to_seed(&self) -> [u8; 32] {
        self.seed
    }

    /// Returns the key that verifies the signatures of this key.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `statement`. The signature is deterministic.
    pub fn sign(&self, statement: &Statement) -> Signature {
        <[u8; 64]>::try_from(self.key_pair.sign(statement).as_ref()).expect("a signature has 64 bytes").into()
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SigningKey").field("public_key", &self.public_key).finish_non_exhaustive()
    }
}

impl Serialize for SigningKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Digest(self.seed).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SigningKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Digest::deserialize(deserializer).map(|seed| Self::from_seed(seed.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn public_key_matches_rfc_8032_and_debug_hides_the_seed() {
        let seed: Digest = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60".parse().unwrap();
        let key = SigningKey::from_seed(seed.0);
        assert_eq!(
            key.get_public_key().to_string(),
            "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
        );
        assert_eq!(format!("{key:?}"), "SigningKey { public_key: PublicKey(d75a980182b1), .. }");
    }
}
