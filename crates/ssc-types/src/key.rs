//! Public keys, signatures and the statements that they sign.

use serde::{Deserialize, Serialize};

use crate::codec::{WordArray, define_byte_array};
use crate::{ClusterId, Digest, Epoch, GroupId};

define_byte_array!(
    /// An Ed25519 public key of a user, a replica or a group.
    PublicKey,
    32
);

/// The y coordinates of the points of order 1, 2, 4 and 8, and the two that also have an encoding above the modulus, as
/// the low and the high half of a little-endian number.
const SMALL_ORDER_COORDINATES: [[u128; 2]; 7] = [
    [0, 0],
    [1, 0],
    [0xf098eff2_89f4c345_b027b2c2_8f95e826, 0x05fc536d_880238b1_3933c6d3_05acdfd5],
    [0x0f67100d_760b3cba_4fd84d3d_706a17c7, 0x7a03ac92_77fdc74e_c6cc392c_fa53202a],
    [u128::MAX - 19, u128::MAX >> 1],
    [u128::MAX - 18, u128::MAX >> 1],
    [u128::MAX - 17, u128::MAX >> 1],
];

/// A public key for which anybody can compute signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the public key {0} has small order, so anybody could sign for it; create a key with `ssc key generate`")]
pub struct SmallOrderKeyError(pub PublicKey);

impl PublicKey {
    /// Refuses the 14 encodings of the points of small order, such as 32 zero bytes.
    pub fn check_order(&self) -> Result<(), SmallOrderKeyError> {
        let (halves, _) = self.0.as_chunks();
        let coordinate = [u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]) & u128::MAX >> 1];
        if SMALL_ORDER_COORDINATES.contains(&coordinate) { Err(SmallOrderKeyError(*self)) } else { Ok(()) }
    }
}

/// An Ed25519 signature. The threshold signature of a group has the same form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature(
    #[serde(serialize_with = "WordArray::serialize_words", deserialize_with = "WordArray::deserialize_words")]
    [[u8; 32]; 2],
);

impl Signature {
    /// Returns the 64 bytes of RFC 8032.
    pub fn to_bytes(self) -> [u8; 64] {
        self.0.as_flattened().try_into().expect("two halves of 32 bytes")
    }
}

impl From<[u8; 64]> for Signature {
    fn from(bytes: [u8; 64]) -> Self {
        let (halves, _) = bytes.as_chunks();
        Self([halves[0], halves[1]])
    }
}

/// What a signature asserts. The values are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Purpose {
    /// A client submits a request.
    Request = 1,
    /// A group certifies a header.
    Header = 2,
    /// An account delegates to a device.
    Delegation = 3,
    /// A replica votes for a block.
    Vote = 5,
    /// A replica times out of a view.
    Timeout = 6,
    /// A recovering replica asks to vote again.
    Rejoin = 7,
    /// An operator approves an update of the registry.
    RegistryUpdate = 8,
    /// A member takes part in a key generation.
    KeyGeneration = 16,
    /// A member reports its disk space.
    DiskReport = 24,
    /// A backup key states that the parts of a backup are one consistent cut.
    Backup = 40,
}

/// The cluster, group and epoch in which a statement is valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Scope {
    /// The cluster.
    pub cluster: ClusterId,
    /// The group.
    pub group: GroupId,
    /// The membership epoch. Requests, which outlive epochs, use 0.
    pub epoch: Epoch,
}

/// Names the protocol at the start of every statement.
pub const STATEMENT_NAMESPACE: &[u8; 4] = b"ssc1";

/// The bytes that are signed: the length of [`STATEMENT_NAMESPACE`], that namespace, the purpose, the cluster, the
/// group and the epoch (both little-endian), and a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statement([u8; 60]);

impl Statement {
    /// Returns the bytes after the namespace.
    pub fn get_content(&self) -> &[u8] {
        &self.0[1 + STATEMENT_NAMESPACE.len()..]
    }
}

impl std::ops::Deref for Statement {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Scope {
    /// Returns the bytes to sign in order to assert `purpose` about `digest`.
    pub fn build_statement(&self, purpose: Purpose, digest: &Digest) -> Statement {
        let mut bytes = [0; 60];
        bytes[0] = STATEMENT_NAMESPACE.len() as u8;
        bytes[1..5].copy_from_slice(STATEMENT_NAMESPACE);
        bytes[5] = purpose as u8;
        bytes[6..22].copy_from_slice(&self.cluster.0);
        bytes[22..24].copy_from_slice(&self.group.0.to_le_bytes());
        bytes[24..28].copy_from_slice(&self.epoch.to_le_bytes());
        bytes[28..].copy_from_slice(&digest.0);
        Statement(bytes)
    }
}

/// A signature together with all that its verification needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedStatement {
    /// The key of the signer.
    pub key: PublicKey,
    /// The signed bytes.
    pub statement: Statement,
    /// The signature.
    pub signature: Signature,
}
