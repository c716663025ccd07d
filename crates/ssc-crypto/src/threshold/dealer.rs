//! Key generation by a trusted dealer, for local clusters, benchmarks and tests.

use std::collections::BTreeMap;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use frost_ed25519::keys::{IdentifierList, generate_with_dealer};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use ssc_types::{
    ClusterId, GROUP_SIZES, Group, GroupId, Limits, Member, MemberIndex, PublicKey, Registry, ReplicaId, Signature,
    Statement,
};

use super::GroupKeyShare;
use super::key_share::{PublicShares, compute_threshold};
use crate::SigningKey;

/// The secret keys of one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaKeys {
    /// Signs votes, timeouts and batches, and authenticates connections.
    pub identity: SigningKey,
    /// Signs shares of certificates.
    pub group_share: GroupKeyShare,
}

/// Derives a group key and the shares of `member_count` members from the secret `seed`.
///
/// # Panics
///
/// If `member_count` is not one of [`GROUP_SIZES`].
pub fn deal_group_key(member_count: usize, seed: [u8; 32]) -> (PublicKey, Vec<GroupKeyShare>) {
    assert!(GROUP_SIZES.contains(&member_count), "member_count is {member_count}; expected one of {GROUP_SIZES:?}");
    let (group_point, secrets) = deal_secrets(member_count, ChaCha20Rng::from_seed(seed));
    let public = PublicShares::new(group_point, secrets.iter().map(EdwardsPoint::mul_base).collect());
    let shares = (0..).zip(secrets).map(|(member, secret)| GroupKeyShare {
        member,
        secret: secret.into(),
        public: public.clone(),
    });
    (public.group_key, shares.collect())
}

fn deal_secrets(member_count: usize, mut generator: ChaCha20Rng) -> (EdwardsPoint, Vec<Scalar>) {
    if member_count == 1 {
        let secret = Scalar::from_bytes_mod_order_wide(&draw_bytes(&mut generator));
        return (EdwardsPoint::mul_base(&secret), vec![secret]);
    }
    let threshold = compute_threshold(member_count) as u16;
    let (shares, public) =
        generate_with_dealer(member_count as u16, threshold, IdentifierList::Default, LibraryGenerator(generator))
            .expect("the threshold of a supported group size is valid");
    let to_array = |bytes: Vec<u8>| <[u8; 32]>::try_from(bytes).expect("scalars and points have 32 bytes");
    let group_key = to_array(public.verifying_key().serialize().expect("the group key is not the identity"));
    let secrets =
        shares.values().map(|share| Scalar::from_bytes_mod_order(to_array(share.signing_share().serialize())));
    (CompressedEdwardsY(group_key).decompress().expect("the group key is a point"), secrets.collect())
}

/// Derives a registry without namespaces, and the keys of all replicas by group and member, from the secret `seed`.
///
/// # Panics
///
/// If an entry of `group_sizes` is not one of [`GROUP_SIZES`].
pub fn deal_cluster(
    group_sizes: &[usize],
    address_of: impl Fn(ReplicaId) -> String,
    seed: [u8; 32],
) -> (Registry, Vec<Vec<ReplicaKeys>>) {
    let mut generator = ChaCha20Rng::from_seed(seed);
    let cluster = ClusterId(draw_bytes(&mut generator));
    let deal_group = |(group, &member_count): (GroupId, &usize)| {
        let (key, shares) = deal_group_key(member_count, draw_bytes(&mut generator));
        let keys: Vec<_> = (shares.into_iter())
            .map(|group_share| ReplicaKeys { identity: SigningKey::from_seed(draw_bytes(&mut generator)), group_share })
            .collect();
        let members = keys.iter().enumerate().map(|(index, keys)| Member {
            key: keys.identity.get_public_key(),
            address: address_of(ReplicaId { group, member: index as MemberIndex }),
        });
        let first_slot = Registry::compute_first_slot(group, group_sizes.len());
        (Group { first_slot, ..Group::new(key, members.collect()) }, keys)
    };
    let (groups, keys) = (0..).map(GroupId).zip(group_sizes).map(deal_group).unzip();
    (
        Registry {
            cluster,
            version: 1,
            protocol_version: ssc_types::PROTOCOL_VERSION,
            activated_version: None,
            update_digest: Default::default(),
            operators: Default::default(),
            monitors: Vec::new(),
            backup_keys: Vec::new(),
            restored_from: None,
            namespaces: BTreeMap::new(),
            limits: Limits::default(),
            groups,
        },
        keys,
    )
}

/// Signs `statement` with the first 2f + 1 of `shares`, for tests that need a certificate without consensus.
///
/// # Panics
///
/// If `shares` are not at least 2f + 1 shares of one key in member order.
pub fn sign_with_shares<'a>(shares: impl IntoIterator<Item = &'a GroupKeyShare>, statement: &Statement) -> Signature {
    let mut shares: Vec<_> = shares.into_iter().collect();
    shares.truncate(shares[0].get_threshold());
    // Deterministic nonces are sound only because one party holds all shares: the seed fixes the whole package.
    let mut hasher = blake3::Hasher::new();
    for share in &shares {
        hasher.update(share.secret.as_bytes());
    }
    let mut generator = ChaCha20Rng::from_seed(hasher.update(statement).finalize().into());
    let nonces: Vec<_> = shares.iter().map(|share| share.generate_nonce(&mut generator)).collect();
    let commitments: Vec<_> =
        shares.iter().zip(&nonces).map(|(share, nonce)| (share.member, nonce.get_commitment())).collect();
    let package = shares[0].build_package(statement, &commitments).expect("the shares form a quorum in member order");
    let signature_shares: Vec<_> = (shares.iter().zip(nonces))
        .map(|(share, nonce)| share.sign_package(&package, nonce).expect("the package holds each commitment"))
        .collect();
    shares[0].aggregate_shares(&package, &signature_shares).expect("the shares belong to one key")
}

pub(super) fn draw_bytes<const LENGTH: usize>(generator: &mut ChaCha20Rng) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    generator.fill_bytes(&mut bytes);
    bytes
}

/// Adapts a generator to the older `rand_core` that `frost-ed25519` uses.
pub(super) struct LibraryGenerator(pub ChaCha20Rng);

impl frost_ed25519::rand_core::CryptoRng for LibraryGenerator {}

impl frost_ed25519::rand_core::RngCore for LibraryGenerator {
    fn next_u32(&mut self) -> u32 {
        self.0.next_u32()
    }

    fn next_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    fn fill_bytes(&mut self, destination: &mut [u8]) {
        self.0.fill_bytes(destination);
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), frost_ed25519::rand_core::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}
