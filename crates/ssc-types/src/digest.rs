//! Domain-separated SHA-256, the hash of everything that a client or another group verifies.

use postcard::ser_flavors::Flavor;
use serde::Serialize;
use sha2::block_api::compress256;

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
    /// A tail call with its block.
    TailCall = 17,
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
    /// The position of an external call.
    ExternalCall = 64,
    /// The ID or the value of a threshold coin, or the bytes of a draw.
    Coin = 65,
    /// An update of the registry.
    RegistryUpdate = 24,
    /// The disk space that a member reports.
    DiskReport = 28,
    /// The session, the transcript or a message of a key generation.
    KeyGeneration = 32,
    /// The index of a backup.
    Backup = 120,
}

impl Digest {
    /// Hashes `domain` followed by the concatenation of `parts`, which must be unambiguous within `domain`.
    #[inline(always)]
    pub fn hash_parts(domain: Domain, parts: &[&[u8]]) -> Self {
        let mut writer = HashWriter::new(domain);
        for part in parts {
            writer.write_bytes(part);
        }
        writer.compute_digest()
    }

    /// Hashes `domain` followed by the binary encoding of `value`.
    pub fn hash_value<T: Serialize + ?Sized>(domain: Domain, value: &T) -> Self {
        postcard::serialize_with_flavor(value, &mut HashWriter::new(domain)).expect("wire types have a known length")
    }
}

const BLOCK_BYTES: usize = 64;
/// The most input that a [`HashWriter`] collects. The padding of at least 9 bytes extends it to three blocks.
const MAX_BUFFERED_BYTES: usize = 3 * BLOCK_BYTES - 9;
/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// SHA-256 that pads a short input in place and compresses it in one call.
struct HashWriter {
    state: [u32; 8],
    /// Zero from `buffered_bytes` on.
    buffer: [u8; 3 * BLOCK_BYTES],
    buffered_bytes: usize,
    compressed_bytes: usize,
}

impl HashWriter {
    #[inline(always)]
    fn new(domain: Domain) -> Self {
        let mut writer = Self { state: INITIAL_STATE, buffer: [0; _], buffered_bytes: 1, compressed_bytes: 0 };
        writer.buffer[0] = domain as u8;
        writer
    }

    #[inline(always)]
    fn write_bytes(&mut self, bytes: &[u8]) {
        let end = self.buffered_bytes + bytes.len();
        if end > MAX_BUFFERED_BYTES {
            return self.compress_blocks(bytes);
        }
        self.buffer[self.buffered_bytes..end].copy_from_slice(bytes);
        self.buffered_bytes = end;
    }

    /// Appends `bytes`, and compresses all whole blocks.
    #[inline(never)]
    fn compress_blocks(&mut self, bytes: &[u8]) {
        let (head, tail) = bytes.split_at(bytes.len().min(self.buffer.len() - self.buffered_bytes));
        let mut buffer = std::mem::replace(&mut self.buffer, [0; _]);
        buffer[self.buffered_bytes..][..head.len()].copy_from_slice(head);
        for part in [&buffer[..self.buffered_bytes + head.len()], tail].into_iter().filter(|part| !part.is_empty()) {
            let (blocks, remainder) = part.as_chunks();
            compress256(&mut self.state, blocks);
            self.compressed_bytes += blocks.len() * BLOCK_BYTES;
            self.buffer[..remainder.len()].copy_from_slice(remainder);
            self.buffered_bytes = remainder.len();
        }
    }

    #[inline]
    fn compute_digest(&mut self) -> Digest {
        let bit_count = 8 * (self.compressed_bytes + self.buffered_bytes) as u64;
        let end = (self.buffered_bytes + 9).next_multiple_of(BLOCK_BYTES);
        self.buffer[self.buffered_bytes] = 0x80;
        self.buffer[end - 8..end].copy_from_slice(&bit_count.to_be_bytes());
        compress256(&mut self.state, self.buffer[..end].as_chunks().0);
        Digest(self.state.map(u32::to_be_bytes).as_flattened().try_into().expect("8 words have 32 bytes"))
    }
}

impl Flavor for &mut HashWriter {
    type Output = Digest;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.write_bytes(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Digest> {
        Ok(self.compute_digest())
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest as _, Sha256};

    use super::*;

    #[test]
    fn digests_are_the_sha256_of_the_encoding_at_every_length() {
        for length in 0..600 {
            let input = Vec::from_iter((3..4 + length).map(|index| index as u8));
            for (head, tail) in (0..=length).map(|index| input[1..].split_at(index)) {
                assert_eq!(Digest::hash_parts(Domain::Action, &[head, tail]), Digest(Sha256::digest(&input).into()));
            }
            let value = (vec![7u8; length], bytes::Bytes::from(vec![9; length]), length);
            let expected = Digest::hash_parts(Domain::Action, &[&crate::codec::encode(&value)]);
            assert_eq!(Digest::hash_value(Domain::Action, &value), expected, "length {length}");
        }
    }
}
