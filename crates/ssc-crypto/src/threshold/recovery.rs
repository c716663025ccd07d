//! The recovery of a member's lost share with the repairable threshold scheme of `frost-ed25519`.
//!
//! 1. The member sends a [`ShareRequest`] to 2f + 1 other members, the *helpers*.
//! 2. Each helper splits its term of the lost share into random *deltas*, one per helper.
//! 3. Each helper sends the sum of the deltas that it has received, its *sigma*, to the member, which adds them up.
//!
//! The scheme needs authenticated and confidential channels. Each message is signed for one epoch, request and
//! recipient, and the caller must send it over an encrypted connection.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use curve25519_dalek::{EdwardsPoint, Scalar};
use frost_ed25519::VerifyingKey;
use frost_ed25519::keys::repairable::{Delta, Sigma, repair_share_part1, repair_share_part2, repair_share_part3};
use frost_ed25519::keys::{KeyPackage, PublicKeyPackage, SigningShare};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{CryptoRng, SeedableRng};
use serde::{Deserialize, Serialize};
use ssc_types::{Digest, Domain, MemberIndex, PublicKey, Purpose, Scope, Signature, SignedStatement, Statement};

use super::dealer::LibraryGenerator;
use super::key_share::{PublicShares, convert_to_identifier};
use crate::{GroupKeyShare, KeyGeneration, SigningKey, verify_signature};

/// A member's signed request for the recovery of its share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareRequest {
    member: MemberIndex,
    helpers: BTreeSet<MemberIndex>,
    nonce: [u8; 16],
    signature: Signature,
}

impl ShareRequest {
    fn compute_digest(&self) -> Digest {
        Digest::hash_value(Domain::KeyGeneration, &("share request", self.member, &self.helpers, self.nonce))
    }
}

/// A signed delta for another helper, or a signed sigma for the member that has lost its share.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareContribution {
    /// The member that has lost its share.
    member: MemberIndex,
    request_digest: Digest,
    value: [u8; 32],
    signature: Signature,
}

impl ShareContribution {
    fn compute_digest(&self, recipient: MemberIndex) -> Digest {
        let content = ("share contribution", self.member, self.request_digest, recipient, self.value);
        Digest::hash_value(Domain::KeyGeneration, &content)
    }
}

impl fmt::Debug for ShareContribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ShareContribution(member {})", self.member)
    }
}

/// The keys with which one member signs and verifies the messages of a recovery.
pub struct RecoveryKeys<'a> {
    /// The epoch of the lost share.
    pub scope: Scope,
    /// The identity keys of its members, by index.
    pub members: Vec<PublicKey>,
    /// The own identity.
    pub identity: &'a SigningKey,
}

impl RecoveryKeys<'_> {
    fn build_statement(&self, digest: &Digest) -> Statement {
        self.scope.build_statement(Purpose::KeyGeneration, digest)
    }

    fn is_signed_by(&self, sender: MemberIndex, digest: &Digest, signature: Signature) -> bool {
        let (key, statement) = (self.members.get(usize::from(sender)), self.build_statement(digest));
        key.is_some_and(|&key| verify_signature(&SignedStatement { key, statement, signature }))
    }

    fn sign_contribution(&self, request: &ShareRequest, recipient: MemberIndex, value: Vec<u8>) -> ShareContribution {
        let (member, request_digest) = (request.member, request.compute_digest());
        let value = value.try_into().expect("a scalar has 32 bytes");
        let contribution = ShareContribution { member, request_digest, value, signature: Signature::default() };
        let signature = self.identity.sign(&self.build_statement(&contribution.compute_digest(recipient)));
        ShareContribution { signature, ..contribution }
    }
}

fn convert_group_key(public: &PublicShares) -> VerifyingKey {
    VerifyingKey::deserialize(&public.group_key.0).expect("a group key is a point of prime order")
}

/// A helper's state in one epoch. It holds one request per member, and one delta per member and helper.
#[derive(Default)]
pub struct RecoveryHelper {
    /// The requests whose sigma has not been sent.
    requests: BTreeMap<MemberIndex, ShareRequest>,
    /// The newest delta and the digest of its request, by member and sender. A delta can arrive before its request.
    deltas: BTreeMap<(MemberIndex, MemberIndex), (Digest, Delta)>,
}

impl RecoveryHelper {
    /// Handles `request`, and returns the contributions to send, each with its recipient.
    ///
    /// It returns none unless the member has signed `request`, which names the owner of `share` and 2f other helpers.
    pub fn handle_request(
        &mut self,
        keys: &RecoveryKeys,
        share: &GroupKeyShare,
        request: &ShareRequest,
        generator: &mut impl CryptoRng,
    ) -> Vec<(MemberIndex, ShareContribution)> {
        let (member, helpers, request_digest) = (request.member, &request.helpers, request.compute_digest());
        let is_valid = helpers.len() == share.get_threshold()
            && helpers.contains(&share.member)
            && !helpers.contains(&member)
            && helpers.iter().all(|helper| usize::from(*helper) < share.get_member_count())
            && keys.is_signed_by(member, &request_digest, request.signature);
        if !is_valid {
            return Vec::new();
        }
        let secret = SigningShare::deserialize(share.secret.as_bytes()).expect("the scalar is canonical");
        let group_key = convert_group_key(&share.public);
        let package = KeyPackage::new(
            convert_to_identifier(share.member),
            secret,
            secret.into(),
            group_key,
            helpers.len() as u16,
        );
        let identifiers = Vec::from_iter(helpers.iter().copied().map(convert_to_identifier));
        let generator = &mut LibraryGenerator(ChaCha20Rng::from_rng(generator));
        let deltas = repair_share_part1::<frost_ed25519::Ed25519Sha512, _>(
            &identifiers,
            &package,
            generator,
            convert_to_identifier(member),
        )
        .expect("the helpers are 2f + 1 distinct members that include this one");
        let get_delta = |helper| deltas[&convert_to_identifier(helper)];
        self.requests.insert(member, request.clone());
        self.deltas.insert((member, share.member), (request_digest, get_delta(share.member)));
        (helpers.iter().filter(|helper| **helper != share.member))
            .map(|&helper| (helper, keys.sign_contribution(request, helper, get_delta(helper).serialize())))
            .chain(self.take_sigma(keys, member))
            .collect()
    }

    /// Handles the delta of `sender`. Returns the sigma and its recipient once the deltas of all helpers have arrived.
    pub fn handle_delta(
        &mut self,
        keys: &RecoveryKeys,
        share: &GroupKeyShare,
        sender: MemberIndex,
        contribution: &ShareContribution,
    ) -> Option<(MemberIndex, ShareContribution)> {
        let ShareContribution { member, request_digest, value, signature } = *contribution;
        if usize::from(member) >= share.get_member_count()
            || !keys.is_signed_by(sender, &contribution.compute_digest(share.member), signature)
        {
            return None;
        }
        self.deltas.insert((member, sender), (request_digest, Delta::deserialize(&value).ok()?));
        self.take_sigma(keys, member)
    }

    /// Consumes the deltas for the request of `member` if they are complete, so that each is part of one sigma only.
    fn take_sigma(&mut self, keys: &RecoveryKeys, member: MemberIndex) -> Option<(MemberIndex, ShareContribution)> {
        let request = self.requests.get(&member)?;
        let request_digest = request.compute_digest();
        let find_delta = |&helper| self.deltas.get(&(member, helper)).filter(|(digest, _)| *digest == request_digest);
        let deltas: Vec<_> = request.helpers.iter().map(|helper| Some(find_delta(helper)?.1)).collect::<Option<_>>()?;
        let sigma = keys.sign_contribution(request, member, repair_share_part2(&deltas).serialize());
        self.requests.remove(&member);
        self.deltas.retain(|(other, _), _| *other != member);
        Some((member, sigma))
    }
}

/// One attempt of a member to recover its share. A faulty helper makes it fail, and another needs other helpers.
pub struct ShareRecovery {
    request: ShareRequest,
    public: Arc<PublicShares>,
    sigmas: BTreeMap<MemberIndex, Sigma>,
}

impl ShareRecovery {
    /// Starts an attempt. Returns `None` unless `generation` is complete and `keys.identity` is that of a member.
    pub fn new(
        keys: &RecoveryKeys,
        generation: &KeyGeneration,
        helpers: BTreeSet<MemberIndex>,
        generator: &mut impl CryptoRng,
    ) -> Option<Self> {
        let member = keys.members.iter().position(|key| *key == keys.identity.get_public_key())? as MemberIndex;
        let mut request = ShareRequest { member, helpers, nonce: [0; 16], signature: Signature::default() };
        generator.fill_bytes(&mut request.nonce);
        request.signature = keys.identity.sign(&keys.build_statement(&request.compute_digest()));
        Some(Self { request, public: generation.compute_public_shares()?, sigmas: BTreeMap::new() })
    }

    /// Returns the request to send to each helper.
    pub fn get_request(&self) -> &ShareRequest {
        &self.request
    }

    /// Handles the sigma of `helper`. Returns the share once the sum of the sigmas matches its verifying share.
    pub fn handle_sigma(
        &mut self,
        keys: &RecoveryKeys,
        helper: MemberIndex,
        contribution: &ShareContribution,
    ) -> Option<GroupKeyShare> {
        let ShareRequest { member, ref helpers, .. } = self.request;
        if contribution.request_digest != self.request.compute_digest()
            || !helpers.contains(&helper)
            || !keys.is_signed_by(helper, &contribution.compute_digest(member), contribution.signature)
        {
            return None;
        }
        self.sigmas.insert(helper, Sigma::deserialize(&contribution.value).ok()?);
        let group_key = convert_group_key(&self.public);
        let public_package = PublicKeyPackage::new(BTreeMap::new(), group_key, Some(helpers.len() as u16));
        let sigmas = Vec::from_iter(self.sigmas.values().copied());
        let package = repair_share_part3(&sigmas, convert_to_identifier(member), &public_package).ok()?;
        let secret = Scalar::from_bytes_mod_order(package.signing_share().to_scalar().to_bytes());
        (EdwardsPoint::mul_base(&secret) == self.public.verifying_shares[usize::from(member)]).then(|| GroupKeyShare {
            member,
            secret: secret.into(),
            public: self.public.clone(),
        })
    }
}
