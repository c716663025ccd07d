//! The running digest of all write sets.

use bytes::{BufMut, Bytes};
use ssc_types::{Digest, Timestamp};

use crate::table::{Entry, NO_EXPIRY};

/// BLAKE3 is several times faster on inputs of this size than on single entries.
const BUFFER_BYTES: usize = 32 << 10;

/// One write, with all that the state digest covers of it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RecordedWrite {
    /// The key.
    pub key: Bytes,
    /// `None` for a deletion.
    pub value: Option<Bytes>,
    /// The block time at which the value disappears.
    pub expiry: Timestamp,
    /// Whether the writer stated that the key had no value.
    pub is_new: bool,
}

/// Hashes the writes of one block in order.
#[derive(Default)]
pub(super) struct WriteHasher {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
    pub recorded_writes: Option<Vec<RecordedWrite>>,
}

impl WriteHasher {
    #[inline]
    pub fn add_write(&mut self, key: &[u8], entry: Entry, is_new: bool) {
        if let Some(writes) = &mut self.recorded_writes {
            let (key, value) = (Bytes::copy_from_slice(key), entry.value.map(Bytes::copy_from_slice));
            writes.push(RecordedWrite { key, value, expiry: entry.expiry, is_new });
        }
        let (value, is_expiring) = (entry.value.unwrap_or_default(), entry.expiry != NO_EXPIRY);
        let mut header = [u8::from(entry.value.is_some()) | u8::from(is_expiring) << 1 | u8::from(is_new) << 2; 9];
        header[1..5].copy_from_slice(&(key.len() as u32).to_le_bytes());
        header[5..].copy_from_slice(&(value.len() as u32).to_le_bytes());
        self.buffer.extend_from_slice(&header);
        if is_expiring {
            self.buffer.put_u64_le(entry.expiry.0);
        }
        self.buffer.extend_from_slice(key);
        self.buffer.extend_from_slice(value);
        if self.buffer.len() >= BUFFER_BYTES {
            // Updates of whole multiples keep the input aligned with the subtrees that BLAKE3 hashes in parallel.
            let length = self.buffer.len() / BUFFER_BYTES * BUFFER_BYTES;
            self.hasher.update(&self.buffer[..length]);
            self.buffer.drain(..length);
        }
    }

    /// Returns `previous` extended by the writes since the last reset, or unchanged if there are none.
    pub fn extend_digest(&mut self, previous: Digest) -> Digest {
        if self.buffer.is_empty() && self.hasher.count() == 0 {
            return previous;
        }
        self.buffer.extend_from_slice(&previous.0);
        Digest(self.hasher.update(&self.buffer).finalize().into())
    }

    pub fn reset(&mut self) {
        self.hasher.reset();
        self.buffer.clear();
    }
}
