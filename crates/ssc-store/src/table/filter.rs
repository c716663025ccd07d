//! A split-block Bloom filter, as in Parquet, stored in pages. A probe reads one 32-byte bucket of one page.

use xxhash_rust::xxh3::xxh3_64;

/// Gives about 0.5% false positives.
const BITS_PER_KEY: usize = 12;
const MULTIPLIERS: [u32; 8] =
    [0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31];

pub(super) const BUCKET_BYTES: usize = 32;
pub(super) const PAGE_BYTES: usize = 64 * BUCKET_BYTES;

pub(crate) fn hash_key(key: &[u8]) -> u64 {
    xxh3_64(key)
}

/// Returns the offset of the bucket of `hash` in a filter of `bucket_count` buckets.
pub(super) fn compute_bucket_offset(hash: u64, bucket_count: usize) -> usize {
    (((hash >> 32) * bucket_count as u64) >> 32) as usize * BUCKET_BYTES
}

/// Returns the bit of `hash` in each little-endian word of its bucket.
fn compute_masks(hash: u64) -> [u32; 8] {
    MULTIPLIERS.map(|multiplier| 1 << ((hash as u32).wrapping_mul(multiplier) >> 27))
}

pub(super) fn build_filter(hashes: &[u64]) -> Vec<u8> {
    let bucket_count = (hashes.len() * BITS_PER_KEY).div_ceil(8 * BUCKET_BYTES);
    let mut filter = vec![0; bucket_count * BUCKET_BYTES];
    for &hash in hashes {
        let (words, _) = filter[compute_bucket_offset(hash, bucket_count)..][..BUCKET_BYTES].as_chunks_mut();
        for (word, mask) in words.iter_mut().zip(compute_masks(hash)) {
            *word = (u32::from_le_bytes(*word) | mask).to_le_bytes();
        }
    }
    filter
}

#[inline]
pub(super) fn probe_bucket(bucket: &[u8], hash: u64) -> bool {
    let (words, _) = bucket[..BUCKET_BYTES].as_chunks();
    words.iter().zip(compute_masks(hash)).fold(0, |missing, (word, mask)| missing | (mask & !u32::from_le_bytes(*word)))
        == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        let hashes: Vec<u64> = (0..20_000u32).map(|index| hash_key(&index.to_be_bytes())).collect();
        let (members, others) = hashes.split_at(10_000);
        let filter = build_filter(members);
        let probe =
            |hash: &&u64| probe_bucket(&filter[compute_bucket_offset(**hash, filter.len() / BUCKET_BYTES)..], **hash);
        assert_eq!(members.iter().filter(probe).count(), members.len());
        assert!(others.iter().filter(probe).count() < 100);
    }
}
