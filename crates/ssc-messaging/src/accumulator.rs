//! The Merkle mountain range over the messages of a stream.
//!
//! The first n messages form one perfect binary tree per set bit of n. The roots of those trees are the *frontier*,
//! and the hash of the frontier is the *accumulator*. Sender and receiver both keep their frontier, so a receiver
//! checks messages up to the end of the stream by appending them. For messages that stop short of the end, a *range
//! proof* supplies the roots of the maximal aligned subtrees that cover the remainder.

use serde::{Deserialize, Serialize};
use ssc_crypto::hash_merkle_node;
use ssc_types::{Digest, Domain};

use crate::StreamIndex;

/// The perfect subtree over the messages from `start_index` to `start_index + 2^level`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Subtree {
    pub start_index: StreamIndex,
    pub level: u32,
}

impl Subtree {
    pub fn get_end_index(self) -> StreamIndex {
        self.start_index + (1 << self.level)
    }

    /// Returns whether the subtree is the right child of its parent.
    pub fn is_right_child(self) -> bool {
        (self.start_index >> self.level) & 1 == 1
    }
}

/// Iterates over the maximal aligned subtrees that cover `start_index..end_index`, from the left.
///
/// Each of them is either a right child or a tree of the frontier at `end_index`.
pub(crate) fn iter_subtrees(mut start_index: StreamIndex, end_index: StreamIndex) -> impl Iterator<Item = Subtree> {
    std::iter::from_fn(move || {
        let level = end_index.checked_sub(start_index)?.checked_ilog2()?.min(start_index.trailing_zeros());
        let subtree = Subtree { start_index, level };
        start_index = subtree.get_end_index();
        Some(subtree)
    })
}

/// Returns the number of right children in the mountain range over `message_count` messages.
pub(crate) fn count_right_children(message_count: u64) -> u64 {
    message_count - u64::from(message_count.count_ones())
}

/// Returns the leaf of `message`.
pub(crate) fn hash_message(message: &[u8]) -> Digest {
    Digest::hash_parts(Domain::StreamMessage, &[message])
}

/// The roots of the mountain range over the messages below `end_index`, largest tree first.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Frontier {
    end_index: StreamIndex,
    #[serde(serialize_with = "serialize_roots")]
    roots: Vec<Digest>,
}

/// Gives the encoding of `roots` in a write per 8 bytes instead of one per byte. Postcard writes the bits of an `f64`
/// unchanged and little-endian, and has no other wide type without a variable length.
fn serialize_roots<S: serde::Serializer>(roots: &[Digest], serializer: S) -> Result<S::Ok, S::Error> {
    let split_root =
        |root: &Digest| -> [f64; 4] { std::array::from_fn(|index| f64::from_le_bytes(root.0.as_chunks().0[index])) };
    serializer.collect_seq(roots.iter().map(split_root))
}

impl Clone for Frontier {
    /// Reserves space for further roots, because a frontier is cloned in order to append to it.
    fn clone(&self) -> Self {
        let mut roots = Vec::with_capacity(self.roots.len() + 2);
        roots.extend_from_slice(&self.roots);
        Self { end_index: self.end_index, roots }
    }
}

impl Frontier {
    pub fn get_end_index(&self) -> StreamIndex {
        self.end_index
    }

    /// Returns whether it has one root per set bit of its end index, which the other methods require.
    pub fn is_well_formed(&self) -> bool {
        self.roots.len() == self.end_index.count_ones() as usize
    }

    /// Appends `message`, and passes each right child that it completes to `visit_right_child`, lowest first.
    pub fn push_message(&mut self, message: &[u8], visit_right_child: impl FnMut(&Digest)) {
        self.push_subtree(0, hash_message(message), visit_right_child);
    }

    pub fn push_subtree(&mut self, level: u32, mut root: Digest, mut visit_right_child: impl FnMut(&Digest)) {
        for _ in 0..(self.end_index >> level).trailing_ones() {
            visit_right_child(&root);
            root = hash_merkle_node(&self.roots.pop().expect("one root per set bit of end_index"), &root);
        }
        self.roots.push(root);
        self.end_index += 1 << level;
    }

    /// Returns the root of the tree of the frontier that has `2^level` messages.
    pub fn get_root(&self, level: u32) -> Digest {
        self.roots[(self.end_index >> level).count_ones() as usize - 1]
    }

    pub fn compute_accumulator(&self) -> Digest {
        Digest::hash_value(Domain::StreamAccumulator, self)
    }

    /// Returns the accumulator at `end_index` that `range_proof` implies, or `None` if its length is wrong.
    pub fn compute_later_accumulator(&self, end_index: StreamIndex, range_proof: &[Digest]) -> Option<Digest> {
        if end_index < self.end_index || iter_subtrees(self.end_index, end_index).count() != range_proof.len() {
            return None;
        }
        if range_proof.is_empty() {
            return Some(self.compute_accumulator());
        }
        let mut frontier = self.clone();
        for (subtree, root) in iter_subtrees(self.end_index, end_index).zip(range_proof) {
            frontier.push_subtree(subtree.level, *root, |_| {});
        }
        Some(frontier.compute_accumulator())
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::codec;

    use super::*;

    #[test]
    fn roots_keep_their_bytes_even_if_those_are_a_nan() {
        let words = [0x7ff0_0000_0000_0001, u64::MAX, 1 << 63, 0x0102_0304_0506_0708].map(u64::to_le_bytes);
        let frontier = Frontier { end_index: 1, roots: vec![Digest(words.as_flattened().try_into().unwrap())] };
        assert_eq!(codec::encode(&frontier), codec::encode(&(frontier.end_index, &frontier.roots)));
    }
}
