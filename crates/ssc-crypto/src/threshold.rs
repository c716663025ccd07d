//! The threshold signature scheme of a group: FROST(Ed25519, SHA-512) of RFC 9591 with threshold 2f + 1.
//!
//! A signature is an ordinary Ed25519 signature under the group key. It takes four steps:
//!
//! 1. Each signer calls [`GroupKeyShare::generate_nonce`] and gives the commitment to a coordinator.
//! 2. The coordinator chooses 2f + 1 commitments. It and those signers call [`GroupKeyShare::build_package`].
//! 3. Each signer calls [`GroupKeyShare::sign_package`], which consumes its nonce.
//! 4. The coordinator calls [`GroupKeyShare::aggregate_shares`].
//!
//! Key generation and the hash functions H1 to H5 come from `frost-ed25519`. The group arithmetic calls
//! `curve25519-dalek` directly, and the tests check that shares and signatures equal the library's bit for bit.
//! In a group of one member the threshold is 1, and the share is the Ed25519 secret scalar itself.

mod coin;
mod dealer;
mod generation;
mod key_share;
mod recovery;
mod signing;
#[cfg(test)]
mod tests;

pub use coin::{CoinId, CoinProof, CoinShare};
pub use dealer::{ReplicaKeys, deal_cluster, deal_group_key, sign_with_shares};
pub use generation::{
    KeyGeneration, KeyGenerationError, KeyGenerationMessage, KeyGenerationPhase, KeyGenerationSecret,
};
pub use key_share::GroupKeyShare;
pub use recovery::{RecoveryHelper, RecoveryKeys, ShareContribution, ShareRecovery, ShareRequest};
pub use signing::{NonceCommitment, SignatureShare, SigningNonce, SigningPackage, ThresholdError};
