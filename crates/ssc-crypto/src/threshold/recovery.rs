//! The recovery of a member's lost share from the shares of 2f + 1 other members, the *helpers*, in one round.
//!
//! The lost share is the sum of the helpers' shares, each times its Lagrange coefficient at the member's identifier.
//! A helper hides its term behind two kinds of masks, which are hashes of the request and a Diffie-Hellman secret:
//!
//! - One per other helper, from their two shares. One of the two adds it and the other subtracts it, so only the sum of
//!   all contributions to one request reveals anything.
//! - One from its share and the ephemeral key in the request, which only the member that signed the request can remove.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand_chacha::rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use ssc_types::{Digest, Domain, MemberIndex, PublicKey, Purpose, Scope, Signature, SignedStatement};
use zeroize::Zeroizing;

use super::key_share::{PublicShares, encode_point};
use crate::{GroupKeyShare, KeyGeneration, SigningKey, verify_signature};

const HELPER_MASK: &str = "ssc1 share recovery helper mask";
const MEMBER_MASK: &str = "ssc1 share recovery member mask";

/// A member's signed request for the contributions to its share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareRequest {
    helpers: BTreeSet<MemberIndex>,
    ephemeral_key: PublicKey,
    signature: Signature,
}

impl ShareRequest {
    fn compute_digest(&self, member: MemberIndex) -> Digest {
        Digest::hash_value(Domain::KeyGeneration, &("recovery", member, &self.helpers, self.ephemeral_key))
    }
}

/// One helper's answer to a [`ShareRequest`]. It reveals nothing to anybody but the member that signed the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareContribution {
    request_digest: Digest,
    masked_term: [u8; 32],
}

fn derive_mask(purpose: &str, request_digest: &Digest, secret: &Scalar, key: &EdwardsPoint) -> Zeroizing<Scalar> {
    let (shared_secret, mut bytes) = (Zeroizing::new((secret * key).compress().to_bytes()), Zeroizing::new([0; 64]));
    let mut hasher = blake3::Hasher::new_derive_key(purpose);
    hasher.update(&request_digest.0).update(&*shared_secret).finalize_xof().fill(&mut *bytes);
    Scalar::from_bytes_mod_order_wide(&bytes).into()
}

impl GroupKeyShare {
    /// Answers the `request` of `member`, whose identity key in the epoch of `scope` is `key`.
    ///
    /// Returns `None` unless that key has signed it, and it names this member and 2f others as the helpers.
    pub fn build_contribution(
        &self,
        scope: Scope,
        member: MemberIndex,
        key: PublicKey,
        request: &ShareRequest,
    ) -> Option<ShareContribution> {
        let (helpers, request_digest) = (&request.helpers, request.compute_digest(member));
        let statement = scope.build_statement(Purpose::KeyGeneration, &request_digest);
        let is_valid = helpers.len() == self.get_threshold()
            && helpers.contains(&self.member)
            && !helpers.contains(&member)
            && helpers.iter().chain([&member]).all(|index| usize::from(*index) < self.get_member_count())
            && verify_signature(&SignedStatement { key, statement, signature: request.signature });
        let ephemeral_key = CompressedEdwardsY(request.ephemeral_key.0).decompress();
        let ephemeral_key = ephemeral_key.filter(|point| is_valid && point.is_torsion_free())?;

        let (mut numerator, mut denominator) = (Scalar::ONE, Scalar::ONE);
        let mut term = derive_mask(MEMBER_MASK, &request_digest, &self.secret, &ephemeral_key);
        for &other in helpers.iter().filter(|other| **other != self.member) {
            numerator *= Scalar::from(member) - Scalar::from(other);
            denominator *= Scalar::from(self.member) - Scalar::from(other);
            let other_key = &self.public.verifying_shares[usize::from(other)];
            let mask = derive_mask(HELPER_MASK, &request_digest, &self.secret, other_key);
            *term += if other > self.member { *mask } else { -*mask };
        }
        *term += numerator * denominator.invert() * *self.secret;
        Some(ShareContribution { request_digest, masked_term: term.to_bytes() })
    }
}

/// One attempt of a member to recover its share. A faulty helper makes it fail, and another needs other helpers.
pub struct ShareRecovery {
    member: MemberIndex,
    request: ShareRequest,
    ephemeral_secret: Zeroizing<Scalar>,
    public: Arc<PublicShares>,
    terms: BTreeMap<MemberIndex, Zeroizing<Scalar>>,
}

impl ShareRecovery {
    /// Starts an attempt of the member with the key `identity`. Returns `None` unless `generation` is complete and
    /// has that member.
    pub fn new(
        generation: &KeyGeneration,
        identity: &SigningKey,
        helpers: BTreeSet<MemberIndex>,
        generator: &mut impl CryptoRng,
    ) -> Option<Self> {
        let member = generation.get_members().iter().position(|key| *key == identity.get_public_key())? as MemberIndex;
        let mut bytes = Zeroizing::new([0; 64]);
        generator.fill_bytes(&mut *bytes);
        let ephemeral_secret = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&bytes));
        let ephemeral_key = encode_point(&EdwardsPoint::mul_base(&ephemeral_secret));
        let mut request = ShareRequest { helpers, ephemeral_key, signature: Signature::default() };
        let statement = generation.get_scope().build_statement(Purpose::KeyGeneration, &request.compute_digest(member));
        request.signature = identity.sign(&statement);
        let public = generation.compute_public_shares()?;
        Some(Self { member, request, ephemeral_secret, public, terms: BTreeMap::new() })
    }

    /// Returns the request to send to each helper.
    pub fn get_request(&self) -> &ShareRequest {
        &self.request
    }

    /// Adds the `contribution` of `helper`, and returns the share once all contributions match its verifying share.
    pub fn add_contribution(&mut self, helper: MemberIndex, contribution: &ShareContribution) -> Option<GroupKeyShare> {
        let ShareContribution { request_digest, masked_term } = contribution;
        if *request_digest != self.request.compute_digest(self.member) || !self.request.helpers.contains(&helper) {
            return None;
        }
        let keys = &self.public.verifying_shares;
        let mask = derive_mask(MEMBER_MASK, request_digest, &self.ephemeral_secret, keys.get(usize::from(helper))?);
        self.terms.insert(helper, Zeroizing::new(Scalar::from_bytes_mod_order(*masked_term) - *mask));
        let secret: Zeroizing<Scalar> = Zeroizing::new(self.terms.values().map(|term| &**term).sum());
        (EdwardsPoint::mul_base(&secret) == keys[usize::from(self.member)]).then(|| GroupKeyShare {
            member: self.member,
            secret,
            public: self.public.clone(),
        })
    }
}
