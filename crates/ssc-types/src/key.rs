//! Public keys, signatures and the statements that they sign.

use serde::{Deserialize, Serialize};

use crate::codec::define_byte_array;
use crate::{ClusterId, Digest, Epoch, GroupId};

define_byte_array!(
    /// An Ed25519 public key of a user, a replica or a group.
    PublicKey,
    32
);

/// An Ed25519 signature. The threshold signature of a group has the same form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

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
    /// A replica originates a batch.
    Batch = 3,
    /// A leader proposes a block.
    Proposal = 4,
    /// A replica votes for a block.
    Vote = 5,
    /// A replica times out of a view.
    Timeout = 6,
    /// A recovering replica asks to vote again.
    Rejoin = 7,
}

/// The cluster, group and epoch in which a statement is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Scope {
    /// The cluster.
    pub cluster: ClusterId,
    /// The group.
    pub group: GroupId,
    /// The membership epoch. Requests, which outlive epochs, use 0.
    pub epoch: Epoch,
}

/// The bytes that are signed: `ssc1`, purpose, cluster, group, epoch (both little-endian) and a digest.
pub type Statement = [u8; 59];

impl Scope {
    /// Returns the bytes to sign in order to assert `purpose` about `digest`.
    pub fn build_statement(&self, purpose: Purpose, digest: &Digest) -> Statement {
        let mut statement = [0; 59];
        statement[..4].copy_from_slice(b"ssc1");
        statement[4] = purpose as u8;
        statement[5..21].copy_from_slice(&self.cluster.0);
        statement[21..23].copy_from_slice(&self.group.0.to_le_bytes());
        statement[23..27].copy_from_slice(&self.epoch.to_le_bytes());
        statement[27..].copy_from_slice(&digest.0);
        statement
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
