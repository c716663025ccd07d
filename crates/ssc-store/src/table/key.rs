//! Keys are short, so they are stored inline and compared without a call to `memcmp`.

use std::cmp::Ordering;
use std::ops::Deref;

use smallvec::SmallVec;

/// Returns the lexicographic order of two keys.
#[inline]
pub(crate) fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    let length = left.len().min(right.len());
    let (left_head, right_head) = (&left[..length], &right[..length]);
    let compare_words = |left: &[u8; 8], right: &[u8; 8]| u64::from_be_bytes(*left).cmp(&u64::from_be_bytes(*right));
    for (left_word, right_word) in left_head.as_chunks().0.iter().zip(right_head.as_chunks().0) {
        if left_word != right_word {
            return compare_words(left_word, right_word);
        }
    }
    let ordering = match (left_head.last_chunk(), right_head.last_chunk()) {
        (Some(left_word), Some(right_word)) => compare_words(left_word, right_word),
        _ => left_head.iter().cmp(right_head),
    };
    ordering.then(left.len().cmp(&right.len()))
}

pub(super) fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

pub(crate) const WINDOW_BYTES: usize = 15;

/// Up to [`WINDOW_BYTES`] of a key, padded with zeros and followed by their length, as a number that orders keys.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(8))]
pub(crate) struct KeyWindow(u128);

impl KeyWindow {
    /// Returns the window of `key` that starts at `offset`.
    #[inline]
    pub fn read(key: &[u8], offset: usize) -> Self {
        let (length, mut window) = (WINDOW_BYTES.min(key.len() - offset), [0; 16]);
        window[..length].copy_from_slice(&key[offset..][..length]);
        window[WINDOW_BYTES] = length as u8;
        Self(u128::from_be_bytes(window))
    }

    /// Iterates over the bytes of the key.
    pub fn iter_bytes(self) -> impl Iterator<Item = u8> {
        let window = { self.0 }.to_be_bytes();
        window.into_iter().take(window[WINDOW_BYTES].into())
    }
}

/// A key that needs no allocation up to 48 bytes.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct InlineKey(SmallVec<[u8; 48]>);

impl InlineKey {
    pub fn new(key: &[u8]) -> Self {
        Self(SmallVec::from_slice(key))
    }
}

impl Deref for InlineKey {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Ord for InlineKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare_keys(self, other)
    }
}

impl PartialOrd for InlineKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compare_keys_matches_the_order_of_slices() {
        let mut keys = vec![Vec::new()];
        for length in 1..20 {
            for (index, byte) in (0..length).flat_map(|index| [0, 1, 255].map(|byte| (index, byte))) {
                keys.push((0..length).map(|other| if other == index { byte } else { 1 }).collect());
            }
        }
        for (left, right) in keys.iter().flat_map(|left| keys.iter().map(move |right| (left, right))) {
            assert_eq!(compare_keys(left, right), left.cmp(right), "{left:?} and {right:?}");
        }
    }
}
