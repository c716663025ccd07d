//! Domain-separated SHA-256, the hash of everything that a client or another group verifies.

use postcard::ser_flavors::Flavor;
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
    /// The terms of a delegation.
    Delegation = 40,
    /// An idempotency key with its account and service.
    IdempotencyKey = 41,
    /// The call that an idempotency key stands for.
    IdempotentCall = 42,
    /// A leaf of the reply tree that holds events.
    Events = 43,
    /// A frame of the export of a service, with the checksum before it.
    Export = 56,
    /// An update of the registry.
    RegistryUpdate = 24,
    /// The disk space that a member reports.
    DiskReport = 28,
    /// The session, the transcript or a message of a key generation.
    KeyGeneration = 32,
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
        let writer = HashWriter { hasher: Sha256::new(), buffer: [domain as u8; 128], length: 1 };
        postcard::serialize_with_flavor(value, writer).expect("wire types have a known length")
    }
}

/// Collects short writes, because each update of the hasher has a fixed cost.
struct HashWriter {
    hasher: Sha256,
    buffer: [u8; 128],
    length: usize,
}

impl HashWriter {
    #[cold]
    fn write_through(&mut self, bytes: &[u8]) {
        self.hasher.update(&self.buffer[..std::mem::take(&mut self.length)]);
        self.hasher.update(bytes);
    }
}

impl Flavor for HashWriter {
    type Output = Digest;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match self.buffer.get_mut(self.length..self.length + bytes.len()) {
            Some(destination) => {
                destination.copy_from_slice(bytes);
                self.length += bytes.len();
            }
            None => self.write_through(bytes),
        }
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Digest> {
        self.hasher.update(&self.buffer[..self.length]);
        Ok(Digest(self.hasher.finalize().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_value_hashes_the_encoding_at_every_length() {
        for length in 0..300 {
            let value = (vec![7u8; length], bytes::Bytes::from(vec![9; length]), length);
            let expected = Digest::hash_parts(Domain::Action, &[&crate::codec::encode(&value)]);
            assert_eq!(Digest::hash_value(Domain::Action, &value), expected, "length {length}");
        }
    }
}
