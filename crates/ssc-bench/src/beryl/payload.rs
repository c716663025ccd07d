//! IDs and payloads. An ID determines its payload, so a reader verifies data that another generator or run wrote.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::workload::MAX_OPERATION_PAYLOAD_BYTES;

/// An ID is the payload size above this many bits of a serial number.
const SERIAL_BITS: u32 = 44;
const _: () = assert!((MAX_OPERATION_PAYLOAD_BYTES as u64) < 1 << (64 - SERIAL_BITS));

/// Returns the ID with the number `serial` for a payload of `payload_bytes`.
pub fn build_id(serial: u64, payload_bytes: u32) -> u64 {
    u64::from(payload_bytes) << SERIAL_BITS | serial & ((1 << SERIAL_BITS) - 1)
}

/// Returns the size of the payload of `id`.
pub fn get_payload_size(id: u64) -> usize {
    (id >> SERIAL_BITS) as usize
}

/// Iterates over the SplitMix64 sequence that starts at `id`.
fn iter_words(id: u64) -> impl Iterator<Item = [u8; 8]> {
    (1u64..).map(move |index| {
        let word = id.wrapping_add(index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (word ^ (word >> 31)).to_le_bytes()
    })
}

/// Returns the incompressible payload of `id`.
pub fn generate_payload(id: u64) -> Vec<u8> {
    let size = get_payload_size(id);
    let mut words = Vec::with_capacity(size.div_ceil(8));
    words.extend(iter_words(id).take(size.div_ceil(8)));
    let mut payload = words.into_flattened();
    payload.truncate(size);
    payload
}

/// Returns whether `bytes` are the payload of `id`, cut to `max_bytes`.
pub fn is_payload_of(id: u64, bytes: &[u8], max_bytes: usize) -> bool {
    let ((words, remainder), mut expected_words) = (bytes.as_chunks(), iter_words(id));
    bytes.len() == get_payload_size(id).min(max_bytes)
        && words.iter().all(|word| expected_words.next() == Some(*word))
        && expected_words.next().is_some_and(|word| word.starts_with(remainder))
}

/// Issues IDs that no other generator of the run issues.
pub struct IdSource {
    next_serial: AtomicU64,
    shard_count: u64,
}

impl IdSource {
    /// Creates the source of one generator. `run_id` makes the payloads differ from those of earlier runs.
    pub fn new(run_id: u64, shard_index: u32, shard_count: u32) -> Self {
        Self { next_serial: run_id.wrapping_add(shard_index.into()).into(), shard_count: shard_count.into() }
    }

    /// Returns a new ID for a payload of `payload_bytes`.
    pub fn issue_id(&self, payload_bytes: u32) -> u64 {
        build_id(self.next_serial.fetch_add(self.shard_count, Ordering::Relaxed), payload_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_is_verified_by_its_id() {
        let id = build_id(5, 101);
        let mut payload = generate_payload(id);
        assert!(is_payload_of(id, &payload, usize::MAX) && is_payload_of(id, &payload[..64], 64));
        assert!(!is_payload_of(id, &payload[..100], usize::MAX) && !is_payload_of(id + 1, &payload, usize::MAX));
        payload[100] ^= 1;
        assert!(!is_payload_of(id, &payload, usize::MAX));
    }

    #[test]
    fn shards_issue_distinct_ids() {
        let sources = [0, 1, 2].map(|index| IdSource::new(u64::MAX - 4, index, 3));
        let ids: std::collections::BTreeSet<_> = (0..30).map(|index| sources[index % 3].issue_id(7)).collect();
        assert_eq!(ids.len(), 30);
        assert!(ids.iter().all(|id| get_payload_size(*id) == 7));
    }
}
