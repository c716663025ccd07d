//! The disk format of log segments. All integers are little-endian.
//!
//! ```text
//! segment = "SLOG" version:u32 sequence:u64 salt:u64 checksum:u64 record*
//! record  = kind:u32 length:u32 synced_segment:u64 synced_offset:u64 payload_checksum:u64 header_checksum:u64
//!           payload, padded to 8 bytes
//! ```
//!
//! The header checksum covers the record's position and the segment's salt. So neither a stale record of a
//! recycled segment nor bytes that a client placed inside a payload can pass as a record.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{LogPosition, MAX_RECORD_BYTES};
use crate::StoreError;

pub(super) const SEGMENT_HEADER_BYTES: usize = 32;
pub(super) const RECORD_HEADER_BYTES: usize = 40;
pub(super) const RECORD_ALIGNMENT: usize = 8;

const SEGMENT_MAGIC: u32 = u32::from_le_bytes(*b"SLOG");
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub(super) enum RecordKind {
    Data = u32::from_le_bytes(*b"DATA"),
    /// The log continues in the next segment, which was durable before this record was written.
    SegmentEnd = u32::from_le_bytes(*b"NEXT"),
}

pub(super) fn encode_segment_header(sequence: u64, salt: u64) -> Vec<u8> {
    let mut header = Vec::with_capacity(SEGMENT_HEADER_BYTES);
    header.put_u32_le(SEGMENT_MAGIC);
    header.put_u32_le(FORMAT_VERSION);
    header.put_u64_le(sequence);
    header.put_u64_le(salt);
    header.put_u64_le(xxh3_64(&header));
    header
}

/// Returns the salt of segment `sequence`, or `None` if its header is damaged.
pub(super) fn decode_segment_header(name: &str, sequence: u64, data: &[u8]) -> Result<Option<u64>, StoreError> {
    let Some(mut header) = data.get(..SEGMENT_HEADER_BYTES) else { return Ok(None) };
    let expected_checksum = xxh3_64(&header[..SEGMENT_HEADER_BYTES - 8]);
    let (magic, version) = (header.get_u32_le(), header.get_u32_le());
    let (stored_sequence, salt) = (header.get_u64_le(), header.get_u64_le());
    if magic != SEGMENT_MAGIC || header.get_u64_le() != expected_checksum {
        return Ok(None);
    }
    if version != FORMAT_VERSION {
        return Err(StoreError::UnsupportedVersion { name: name.to_owned(), version });
    }
    Ok((stored_sequence == sequence).then_some(salt))
}

/// Returns the bytes that a record with `payload_length` bytes takes in a segment.
pub(super) fn compute_record_size(payload_length: usize) -> usize {
    RECORD_HEADER_BYTES + payload_length.next_multiple_of(RECORD_ALIGNMENT)
}

pub(super) struct RecordHeader {
    pub kind: RecordKind,
    pub length: usize,
    /// Everything below this position was durable when the record was appended.
    pub synced_end: LogPosition,
    payload_checksum: u64,
}

impl RecordHeader {
    pub fn new(kind: RecordKind, payload: &[u8], synced_end: LogPosition) -> Self {
        Self { kind, length: payload.len(), synced_end, payload_checksum: xxh3_64(payload) }
    }

    pub fn encode(&self, position: LogPosition, salt: u64) -> [u8; RECORD_HEADER_BYTES] {
        let mut header = [0; RECORD_HEADER_BYTES];
        let mut output = &mut header[..];
        output.put_u32_le(self.kind as u32);
        output.put_u32_le(self.length as u32);
        output.put_u64_le(self.synced_end.segment);
        output.put_u64_le(self.synced_end.offset);
        output.put_u64_le(self.payload_checksum);

        let mut input = [0; RECORD_HEADER_BYTES + 8];
        input[..RECORD_HEADER_BYTES].copy_from_slice(&header);
        let mut output = &mut input[RECORD_HEADER_BYTES - 8..];
        output.put_u64_le(position.segment);
        output.put_u64_le(position.offset);
        header[RECORD_HEADER_BYTES - 8..].copy_from_slice(&xxh3_64_with_seed(&input, salt).to_le_bytes());
        header
    }

    /// Decodes the header at the start of `data`, if it is intact and was written at `position`.
    pub fn decode(data: &[u8], position: LogPosition, salt: u64) -> Option<Self> {
        let encoded = data.get(..RECORD_HEADER_BYTES)?;
        let mut input = encoded;
        let tag = input.get_u32_le();
        let header = Self {
            kind: [RecordKind::Data, RecordKind::SegmentEnd].into_iter().find(|kind| *kind as u32 == tag)?,
            length: input.get_u32_le() as usize,
            synced_end: LogPosition { segment: input.get_u64_le(), offset: input.get_u64_le() },
            payload_checksum: input.get_u64_le(),
        };
        (header.length <= MAX_RECORD_BYTES && header.encode(position, salt) == encoded).then_some(header)
    }

    pub fn matches_payload(&self, payload: &[u8]) -> bool {
        xxh3_64(payload) == self.payload_checksum
    }
}

/// Decodes the record at the start of `data`, if all of it is intact.
pub(super) fn decode_record(data: &[u8], position: LogPosition, salt: u64) -> Option<(RecordHeader, &[u8])> {
    let header = RecordHeader::decode(data, position, salt)?;
    let payload = &data.get(RECORD_HEADER_BYTES..compute_record_size(header.length))?[..header.length];
    header.matches_payload(payload).then_some((header, payload))
}
