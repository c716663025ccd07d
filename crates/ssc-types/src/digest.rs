//! Domain-separated SHA-256, the hash of everything that a client or another group verifies.

use std::io::Write;

use serde::Serialize;
use sha2::{Digest as _, Sha256};

use crate::codec::define_byte_array;

define_byte_array!(
    /// A 32-byte hash. The all-zero default stands for "nothing", such as the root of an empty tree.
    Digest,
    32
);

/// The first byte of every hash input. The values are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Domain {
    /// An inner node of a Merkle tree or mountain range.
    MerkleNode = 1,
    /// A service name, hashed to a slot.
    ServiceName = 2,
    /// The action of a request.
    Action = 3,
    /// The ID of a request.
    Request = 4,
    /// A leaf of the reply tree.
    Reply = 5,
    /// The header fields that only the group's own replicas read.
    HeaderDetails = 6,
    /// The header without its stream root.
    HeaderBody = 7,
    /// The whole header.
    Header = 8,
    /// A block.
    Block = 9,
    /// A message of a stream.
    StreamMessage = 10,
    /// A leaf of the stream tree.
    StreamHead = 11,
    /// A Wasm module as uploaded.
    Module = 12,
    /// The genesis of a group.
    Genesis = 13,
    /// The outcome of a request.
    Outcome = 14,
    /// The content of a timeout or rejoin.
    ConsensusStatement = 15,
    /// The frontier of a stream's Merkle mountain range.
    StreamAccumulator = 16,
}

impl Digest {
    /// Hashes `domain` followed by the concatenation of `parts`, which must be unambiguous within `domain`.
    pub fn hash_parts(domain: Domain, parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new_with_prefix([domain as u8]);
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Hashes `domain` followed by the binary encoding of `value`.
    pub fn hash_value<T: Serialize + ?Sized>(domain: Domain, value: &T) -> Self {
        let mut writer = HashWriter(Sha256::new_with_prefix([domain as u8]));
        postcard::to_io(value, &mut writer).expect("wire types have a known length");
        Self(writer.0.finalize().into())
    }
}

struct HashWriter(Sha256);

impl Write for HashWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
