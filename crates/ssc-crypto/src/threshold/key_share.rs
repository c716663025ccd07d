//! One member's share of a group key, and its encoding in key files.

use std::fmt;
use std::sync::Arc;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use frost_ed25519::Identifier;
use serde::{Deserialize, Serialize};
use ssc_types::{GROUP_SIZES, MemberIndex, PublicKey};
use zeroize::Zeroizing;

/// One member's secret share of a group key, with the public shares of all members.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "EncodedKeyShare", into = "EncodedKeyShare")]
pub struct GroupKeyShare {
    pub(super) member: MemberIndex,
    pub(super) secret: Zeroizing<Scalar>,
    pub(super) public: Arc<PublicShares>,
}

/// The part of a [`GroupKeyShare`] that is the same for all members.
pub(super) struct PublicShares {
    pub group_key: PublicKey,
    pub group_point: EdwardsPoint,
    /// By member index.
    pub verifying_shares: Vec<EdwardsPoint>,
    /// The inverses of 1, 2, ..., n - 1, which are the denominators of all Lagrange coefficients.
    pub inverses: Vec<Scalar>,
}

impl PublicShares {
    pub fn new(group_point: EdwardsPoint, verifying_shares: Vec<EdwardsPoint>) -> Arc<Self> {
        let inverses = (1..verifying_shares.len() as u64).map(|value| Scalar::from(value).invert()).collect();
        Arc::new(Self { group_key: encode_point(&group_point), group_point, verifying_shares, inverses })
    }
}

impl GroupKeyShare {
    /// Returns the key that verifies the signatures of the group.
    pub fn get_group_key(&self) -> PublicKey {
        self.public.group_key
    }

    /// Returns the member that holds this share.
    pub fn get_member(&self) -> MemberIndex {
        self.member
    }

    /// Returns the size of the group.
    pub fn get_member_count(&self) -> usize {
        self.public.verifying_shares.len()
    }

    /// Returns 2f + 1, the number of signers of a signature.
    pub fn get_threshold(&self) -> usize {
        compute_threshold(self.get_member_count())
    }
}

impl fmt::Debug for GroupKeyShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "GroupKeyShare(member {} of {:?})", self.member, self.public.group_key)
    }
}

pub(super) fn compute_threshold(member_count: usize) -> usize {
    2 * ((member_count - 1) / 3) + 1
}

pub(super) fn convert_to_identifier(member: MemberIndex) -> Identifier {
    (u16::from(member) + 1).try_into().expect("the identifier is not zero")
}

pub(super) fn encode_point(point: &EdwardsPoint) -> PublicKey {
    PublicKey(point.compress().to_bytes())
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EncodedKeyShare {
    member: MemberIndex,
    #[serde(with = "hex")]
    secret: [u8; 32],
    group_key: PublicKey,
    verifying_shares: Vec<PublicKey>,
}

impl From<GroupKeyShare> for EncodedKeyShare {
    fn from(share: GroupKeyShare) -> Self {
        Self {
            member: share.member,
            secret: share.secret.to_bytes(),
            group_key: share.public.group_key,
            verifying_shares: share.public.verifying_shares.iter().map(encode_point).collect(),
        }
    }
}

impl TryFrom<EncodedKeyShare> for GroupKeyShare {
    type Error = String;

    fn try_from(encoded: EncodedKeyShare) -> Result<Self, String> {
        let decode_point = |key: &PublicKey| {
            let point = CompressedEdwardsY(key.0).decompress();
            // A faulty dealer can make its own share zero, so only the group key must differ from the identity.
            point
                .filter(|point| point.is_torsion_free() && !(*key == encoded.group_key && point.is_small_order()))
                .ok_or_else(|| format!("key {key} is not a point of prime order"))
        };
        let member_count = encoded.verifying_shares.len();
        if !GROUP_SIZES.contains(&member_count) {
            return Err(format!("verifying_shares has {member_count} entries; expected one of {GROUP_SIZES:?}"));
        }
        let verifying_shares = encoded.verifying_shares.iter().map(decode_point).collect::<Result<Vec<_>, _>>()?;
        let secret = Scalar::from_bytes_mod_order(encoded.secret);
        if verifying_shares.get(usize::from(encoded.member)) != Some(&EdwardsPoint::mul_base(&secret)) {
            return Err(format!("secret does not match the verifying share of member {}", encoded.member));
        }
        let public = PublicShares::new(decode_point(&encoded.group_key)?, verifying_shares);
        Ok(Self { member: encoded.member, secret: Zeroizing::new(secret), public })
    }
}
