//! The filter and the index of a table in a layout for memory.
//!
//! In a large state nearly every step of a lookup misses the CPU cache. The stored index blocks take about ten dependent
//! misses to find a data block. This index takes three, and a probe of its filter takes one.

use ssc_types::prefetch_value;

use super::filter::{BUCKET_BYTES, compute_bucket_offset};
use super::key::{KeyWindow, WINDOW_BYTES, count_common_bytes};
use super::{BlockLocation, compare_keys};

/// The number of children of a node. All their cache lines are loaded at once.
const FANOUT: usize = 16;

/// The alignment keeps a bucket within one cache line.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub(super) struct Bucket(pub [u8; BUCKET_BYTES]);

/// A data block, with the window of its last key that follows the prefix.
struct Leaf {
    window: KeyWindow,
    offset: u32,
    length: u32,
}

pub(super) struct TableIndex {
    filter: Box<[Bucket]>,
    /// The common prefix of the last keys of all data blocks.
    prefix: super::InlineKey,
    /// The last window of every [`FANOUT`] elements of the next level.
    upper_windows: Box<[KeyWindow]>,
    lower_windows: Box<[KeyWindow]>,
    leaves: Box<[Leaf]>,
    /// The bytes of each last key after its window, and the offsets of those and of their end.
    tails: Box<[u8]>,
    tail_offsets: Box<[u32]>,
}

/// Returns the index of the first child of node `parent_index` whose window is at least `window`. It must exist.
#[inline]
fn find_child<T>(level: &[T], parent_index: usize, window: KeyWindow, get_window: impl Fn(&T) -> KeyWindow) -> usize {
    let children = &level[parent_index * FANOUT..level.len().min((parent_index + 1) * FANOUT)];
    prefetch_value(children);
    parent_index * FANOUT + children.partition_point(|child| get_window(child) < window)
}

impl TableIndex {
    /// `blocks` has the last key and the location of each data block.
    pub fn new(filter: Vec<Bucket>, blocks: &[(Vec<u8>, BlockLocation)]) -> Self {
        let (first_key, last_key) = (&blocks[0].0, &blocks[blocks.len() - 1].0);
        let prefix = super::InlineKey::new(&first_key[..count_common_bytes(first_key, last_key)]);
        let (mut tails, mut tail_offsets) = (Vec::new(), vec![0]);
        let leaves = Box::from_iter(blocks.iter().map(|(key, BlockLocation { offset, length })| {
            tails.extend_from_slice(key.get(prefix.len() + WINDOW_BYTES..).unwrap_or_default());
            tail_offsets.push(tails.len() as u32);
            let offset = u32::try_from(*offset).expect("no data block starts beyond twice the largest table size");
            Leaf { window: KeyWindow::read(key, prefix.len()), offset, length: *length }
        }));
        let lower_windows = Box::from_iter(leaves.chunks(FANOUT).map(|leaves| leaves[leaves.len() - 1].window));
        Self {
            filter: filter.into(),
            prefix,
            upper_windows: lower_windows.chunks(FANOUT).map(|windows| windows[windows.len() - 1]).collect(),
            lower_windows,
            leaves,
            tails: tails.into(),
            tail_offsets: tail_offsets.into(),
        }
    }

    /// Returns the bucket of the filter for the key with `hash`.
    #[inline]
    pub fn get_bucket(&self, hash: u64) -> &Bucket {
        &self.filter[compute_bucket_offset(hash, self.filter.len()) / BUCKET_BYTES]
    }

    pub fn get_block_count(&self) -> usize {
        self.leaves.len()
    }

    pub fn get_location(&self, block_index: usize) -> BlockLocation {
        let Leaf { offset, length, .. } = self.leaves[block_index];
        BlockLocation { offset: offset.into(), length }
    }

    /// Returns the last key of a data block.
    pub fn build_last_key(&self, block_index: usize) -> Vec<u8> {
        let mut key = self.prefix.to_vec();
        key.extend(self.leaves[block_index].window.iter_bytes());
        key.extend_from_slice(self.get_tail(block_index));
        key
    }

    fn get_tail(&self, block_index: usize) -> &[u8] {
        &self.tails[self.tail_offsets[block_index] as usize..self.tail_offsets[block_index + 1] as usize]
    }

    /// Returns the index of the first data block whose last key is at least `key`, or else of the last one.
    pub fn find_block(&self, key: &[u8]) -> usize {
        let last_index = self.leaves.len() - 1;
        let ordering = compare_keys(&key[..self.prefix.len().min(key.len())], &self.prefix);
        if ordering.is_ne() {
            return if ordering.is_lt() { 0 } else { last_index };
        }
        let window = KeyWindow::read(key, self.prefix.len());
        prefetch_value(&self.upper_windows[..FANOUT.min(self.upper_windows.len())]);
        let upper_index = self.upper_windows.partition_point(|other| *other < window);
        if upper_index == self.upper_windows.len() {
            return last_index;
        }
        let lower_index = find_child(&self.lower_windows, upper_index, window, |window| *window);
        let mut low = find_child(&self.leaves, lower_index, window, |leaf| leaf.window);
        if self.leaves[low].window == window
            && let Some(tail) = key.get(self.prefix.len() + WINDOW_BYTES..)
        {
            let mut high = last_index;
            while low < high {
                let middle = (low + high) / 2;
                if self.leaves[middle].window == window && compare_keys(self.get_tail(middle), tail).is_lt() {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
        }
        low
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn search_matches_a_search_of_the_whole_keys() {
        let random = &mut ChaCha8Rng::seed_from_u64(0);
        let mut draw_key = || {
            Vec::from_iter(
                (0..random.random_range(0..40)).map(|index| u8::from(index > 2 && random.random_ratio(1, 12))),
            )
        };
        for block_count in [1, 2, 3, 17, 300, 5000] {
            let keys = std::collections::BTreeSet::from_iter((0..block_count).map(|_| draw_key()));
            let blocks = Vec::from_iter(keys.iter().map(|key| (key.clone(), BlockLocation { offset: 0, length: 0 })));
            let index = TableIndex::new(Vec::new(), &blocks);
            for key in (0..2000).map(|_| draw_key()).chain(keys) {
                let expected = blocks.partition_point(|(last_key, _)| *last_key < key).min(blocks.len() - 1);
                assert_eq!(index.find_block(&key), expected, "{key:?}");
                assert_eq!(index.build_last_key(expected), blocks[expected].0);
            }
        }
    }
}
