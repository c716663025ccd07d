//! A cache of key ranges that hold only tombstones and expired entries, so that scans step over each of those once.
//!
//! Fuel cannot cover such entries: when a merge drops them depends on job timing. The cache changes no result.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;

/// Above this size, the half of the ranges with the fewest entries is evicted.
const MAX_SIZE_BYTES: usize = 16 << 20;
/// The memory that a range takes beyond its two keys.
const RANGE_OVERHEAD_BYTES: usize = 128;

/// The keys with `start <= key < end`, none of which has a value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct EmptyRange {
    pub start: Bytes,
    pub end: Bytes,
    /// An estimate of the entries that a scan of the range would step over.
    pub entry_count: u64,
}

impl EmptyRange {
    fn compute_size(&self) -> usize {
        self.start.len() + self.end.len() + RANGE_OVERHEAD_BYTES
    }
}

/// Returns the lowest key above `key`.
pub(super) fn compute_successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// Disjoint ranges, by their start.
#[derive(Default)]
pub(super) struct EmptyRanges {
    ranges: BTreeMap<Bytes, EmptyRange>,
    size_bytes: usize,
}

impl EmptyRanges {
    /// Returns the range that contains `key`.
    pub fn find_range(&self, key: &[u8]) -> Option<&EmptyRange> {
        self.find_last_starting_at_or_before(key).filter(|range| key < &range.end[..])
    }

    /// Adds `range`, and merges it with the ranges that it overlaps or touches.
    pub fn add_range(&mut self, mut range: EmptyRange) {
        if self.find_range(&range.start).is_some_and(|known| known.end >= range.end) {
            return;
        }
        while let Some(other) = self.find_last_starting_at_or_before(&range.end).cloned()
            && other.end >= range.start
        {
            self.remove_range(&other);
            range = EmptyRange {
                start: range.start.min(other.start),
                end: range.end.max(other.end),
                entry_count: range.entry_count + other.entry_count,
            };
        }
        self.insert_range(range);
    }

    /// Splits the range that contains `key`, which has got a value.
    #[inline]
    pub fn exclude_key(&mut self, key: &[u8]) {
        if self.ranges.is_empty() {
            return;
        }
        let Some(range) = self.find_range(key).cloned() else { return };
        self.remove_range(&range);
        let entry_count = range.entry_count / 2;
        for (start, end) in [(range.start, Bytes::copy_from_slice(key)), (compute_successor(key), range.end)] {
            if start < end {
                self.insert_range(EmptyRange { start, end, entry_count });
            }
        }
    }

    fn find_last_starting_at_or_before(&self, key: &[u8]) -> Option<&EmptyRange> {
        self.ranges.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back().map(|(_, range)| range)
    }

    fn remove_range(&mut self, range: &EmptyRange) {
        self.size_bytes -= range.compute_size();
        self.ranges.remove(&range.start);
    }

    fn insert_range(&mut self, range: EmptyRange) {
        self.size_bytes += range.compute_size();
        self.ranges.insert(range.start.clone(), range);
        if self.size_bytes > MAX_SIZE_BYTES {
            let mut ranges: Vec<_> = std::mem::take(&mut self.ranges).into_values().collect();
            ranges.sort_by_key(|range| std::cmp::Reverse(range.entry_count));
            ranges.truncate(ranges.len() / 2);
            self.size_bytes = ranges.iter().map(EmptyRange::compute_size).sum();
            self.ranges = ranges.into_iter().map(|range| (range.start.clone(), range)).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_bounds_the_size_and_keeps_the_longest_range() {
        let build_key = |index: u32, suffix: u8| Bytes::from([&index.to_be_bytes()[..], &[suffix; 500]].concat());
        let mut ranges = EmptyRanges::default();
        for index in 0..40_000 {
            let entry_count = if index == 7 { 1000 } else { 100 };
            ranges.add_range(EmptyRange { start: build_key(index, 0), end: build_key(index, 1), entry_count });
            assert!(ranges.size_bytes <= MAX_SIZE_BYTES);
        }
        assert!(ranges.ranges.len() < 20_000 && ranges.find_range(&build_key(7, 0)).is_some());
    }
}
