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

/// The roots of the subtrees of [`iter_subtrees`] over consecutive messages. They do not depend on earlier messages.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct HashedRange {
    start_index: StreamIndex,
    end_index: StreamIndex,
    roots: Vec<Digest>,
}

impl HashedRange {
    pub fn new<'a>(start_index: StreamIndex, messages: impl Iterator<Item = &'a [u8]>) -> Self {
        let (mut end_index, mut roots) = (start_index, Vec::new());
        for message in messages {
            end_index += 1;
            let mut root = hash_message(message);
            for _ in 0..end_index.trailing_zeros().min((end_index - start_index).ilog2()) {
                root = hash_merkle_node(&roots.pop().expect("the left sibling lies within the range"), &root);
            }
            roots.push(root);
        }
        Self { start_index, end_index, roots }
    }

    pub fn get_start_index(&self) -> StreamIndex {
        self.start_index
    }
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

    pub fn prefetch_roots(&self) {
        ssc_types::prefetch_value(&self.roots[..]);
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

    /// Appends the messages of `range`, which must start at the end of the frontier.
    pub fn push_range(&mut self, range: &HashedRange) {
        assert_eq!(range.start_index, self.end_index, "a range must start at the end_index of the frontier");
        self.push_subtrees(range.end_index, &range.roots);
    }

    fn push_subtrees(&mut self, end_index: StreamIndex, roots: &[Digest]) {
        for (subtree, root) in iter_subtrees(self.end_index, end_index).zip(roots) {
            self.push_subtree(subtree.level, *root, |_| {});
        }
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
        frontier.push_subtrees(end_index, range_proof);
        Some(frontier.compute_accumulator())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ssc_types::codec;

    use super::*;
    use crate::MessageList;
    use crate::message_list::append_message;

    #[test]
    fn range_gives_the_same_frontier_as_its_messages_at_any_cached_index() {
        let mut encoding = Vec::new();
        for message_count in 0..40 {
            let messages = MessageList::new(encoding.clone());
            for first_index in [0, 1 << 40, u64::MAX - 200] {
                let mut frontier = Frontier {
                    end_index: first_index,
                    roots: vec![Digest([7; 32]); first_index.count_ones() as usize],
                };
                for _ in 0..70 {
                    let mut expected = frontier.clone();
                    messages.iter().for_each(|message| expected.push_message(message, |_| {}));
                    let mut actual = frontier.clone();
                    actual.push_range(&messages.hash_range(frontier.end_index));
                    assert_eq!(actual, expected, "{message_count} messages from index {}", frontier.end_index);
                    frontier.push_message(b"earlier", |_| {});
                }
            }
            append_message(&mut encoding, &vec![message_count; message_count.into()]);
        }
    }

    #[test]
    fn unchanged_list_is_hashed_once() {
        let messages = MessageList::new(&b"\x01a\x02bc\x00"[..]);
        let range = messages.hash_range(5);
        assert!(Arc::ptr_eq(&range, &messages.skip_messages(0).hash_range(5)));
        assert_eq!(*messages.skip_messages(1).hash_range(5), HashedRange::new(5, [&b"bc"[..], b""].into_iter()));
    }

    #[test]
    fn roots_keep_their_bytes_even_if_those_are_a_nan() {
        let words = [0x7ff0_0000_0000_0001, u64::MAX, 1 << 63, 0x0102_0304_0506_0708].map(u64::to_le_bytes);
        let frontier = Frontier { end_index: 1, roots: vec![Digest(words.as_flattened().try_into().unwrap())] };
        assert_eq!(codec::encode(&frontier), codec::encode(&(frontier.end_index, &frontier.roots)));
    }
}
