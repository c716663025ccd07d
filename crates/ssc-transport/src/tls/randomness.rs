//! Takes the randomness of TLS from the operating system.
//!
//! The generator of AWS-LC collects CPU jitter on first use, which costs every process about 40 ms: more than all else
//! in the start of a replica or in a command of the CLI.

use aws_lc_rs::agreement::{PrivateKey, PublicKey, UnparsedPublicKey, X25519, agree};
use rand::TryRngCore;
use rand::rngs::OsRng;
use rustls::crypto::{ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use zeroize::Zeroizing;

#[derive(Debug)]
pub(super) struct SystemRandom;

impl SecureRandom for SystemRandom {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        OsRng.try_fill_bytes(buffer).map_err(|_| GetRandomFailed)
    }
}

/// The X25519 of AWS-LC, with ephemeral keys from [`SystemRandom`].
#[derive(Debug)]
pub(super) struct X25519Group;

impl SupportedKxGroup for X25519Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut seed = Zeroizing::new([0; 32]);
        SystemRandom.fill(&mut *seed)?;
        let private_key = PrivateKey::from_private_key(&X25519, &*seed).map_err(|_| GetRandomFailed)?;
        let public_key = private_key.compute_public_key().map_err(|_| GetRandomFailed)?;
        Ok(Box::new(KeyExchange { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct KeyExchange {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, remote_key: &[u8]) -> Result<SharedSecret, Error> {
        let (remote_key, error) = (UnparsedPublicKey::new(&X25519, remote_key), PeerMisbehaved::InvalidKeyShare.into());
        agree(&self.private_key, remote_key, error, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_exchange_agrees_with_rustls_and_refuses_weak_keys() {
        let (own, stock) = (X25519Group.start().unwrap(), rustls::crypto::aws_lc_rs::kx_group::X25519.start().unwrap());
        let (own_key, stock_key) = (own.pub_key().to_vec(), stock.pub_key().to_vec());
        assert_ne!(own_key, X25519Group.start().unwrap().pub_key());
        assert_eq!(own.complete(&stock_key).unwrap().secret_bytes(), stock.complete(&own_key).unwrap().secret_bytes());
        for weak_key in [&[0; 32][..], &[9; 31]] {
            assert!(X25519Group.start().unwrap().complete(weak_key).is_err());
        }
    }
}
