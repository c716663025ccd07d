//! A binary Merkle tree with proofs for many leaves at once.
//!
//! Each level pairs adjacent nodes, and a last node without a sibling moves up unchanged. Leaves must be hashed under
//! another domain than [`Domain::MerkleNode`], so that an inner node cannot be presented as a leaf. The root does not
//! commit to the leaf count: a proof shows that the leaves are in the tree, not at which indices.

use std::collections::BTreeMap;

use ssc_types::{Digest, Domain};

use crate::HashBatch;

/// The nodes of a smaller level are faster to hash one at a time.
const MIN_BATCHED_LEVEL_SIZE: usize = 24;

/// Returns the parent of the nodes `left` and `right`.
pub fn hash_merkle_node(left: &Digest, right: &Digest) -> Digest {
    Digest::hash_parts(Domain::MerkleNode, &[&left.0, &right.0])
}

/// A Merkle tree that keeps all its levels.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MerkleTree {
    /// The leaves first, the root last. An empty tree has no levels.
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Builds the tree over `leaves`.
    pub fn new(leaves: Vec<Digest>) -> Self {
        if leaves.is_empty() {
            return Self::default();
        }
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(compute_parent_level(level));
        }
        Self { levels }
    }

    /// Returns the root, which is the zero digest for an empty tree.
    pub fn get_root(&self) -> Digest {
        self.levels.last().map(|level| level[0]).unwrap_or_default()
    }

    /// Returns the leaves.
    pub fn get_leaves(&self) -> &[Digest] {
        self.levels.first().map_or(&[], Vec::as_slice)
    }

    /// Returns the number of leaves.
    pub fn get_leaf_count(&self) -> u32 {
        self.get_leaves().len() as u32
    }

    /// Replaces existing leaves, given as (index, digest), and hashes each affected node once.
    pub fn set_leaves(&mut self, leaves: &[(u32, Digest)]) {
        for &(index, leaf) in leaves {
            self.levels[0][index as usize] = leaf;
        }
        let mut indices: Vec<usize> = leaves.iter().map(|&(index, _)| index as usize).collect();
        indices.sort_unstable();
        for depth in 1..self.levels.len() {
            indices.iter_mut().for_each(|index| *index /= 2);
            indices.dedup();
            for &index in &indices {
                self.levels[depth][index] = compute_parent(&self.levels[depth - 1], index);
            }
        }
    }

    /// Returns the nodes that the leaves at `sorted_indices` do not determine, level by level from the left.
    ///
    /// # Panics
    /// If `sorted_indices` is not strictly increasing or exceeds the leaf count.
    pub fn build_proof(&self, sorted_indices: &[u32]) -> Vec<Digest> {
        assert!(
            sorted_indices.is_sorted_by(|left, right| left < right)
                && sorted_indices.last().is_none_or(|&index| index < self.get_leaf_count()),
            "invalid leaf indices {sorted_indices:?} for leaf_count {}",
            self.get_leaf_count()
        );
        let mut proof = Vec::with_capacity(self.levels.len());
        let mut indices = sorted_indices.to_vec();
        for level in &self.levels {
            for siblings in indices.chunk_by(|left, right| left / 2 == right / 2) {
                if let [index] = siblings {
                    proof.extend(level.get((index ^ 1) as usize));
                }
            }
            indices.iter_mut().for_each(|index| *index /= 2);
            indices.dedup();
        }
        proof
    }
}

fn compute_parent_level(level: &[Digest]) -> Vec<Digest> {
    if level.len() < MIN_BATCHED_LEVEL_SIZE {
        return (0..level.len().div_ceil(2)).map(|index| compute_parent(level, index)).collect();
    }
    let (pairs, unpaired) = level.as_chunks();
    let mut batch = HashBatch::with_capacity(pairs.len());
    pairs.iter().for_each(|[left, right]| batch.push_parts(Domain::MerkleNode, &[&left.0, &right.0]));
    let mut parents = batch.compute_digests();
    parents.extend(unpaired);
    parents
}

fn compute_parent(level: &[Digest], parent_index: usize) -> Digest {
    let left = &level[2 * parent_index];
    level.get(2 * parent_index + 1).map_or(*left, |right| hash_merkle_node(left, right))
}

/// A proof from which no root can be computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The leaf indices are missing, unordered or out of range.
    #[error("invalid Merkle proof: expected one or more increasing leaf indices below leaf_count {0}")]
    InvalidIndices(u32),
    /// The proof has too few or too many nodes.
    #[error("invalid Merkle proof: its {0} nodes do not match the leaf indices")]
    InvalidLength(usize),
}

/// Returns the root of the tree of `leaf_count` leaves that has `leaves`, given as (index, digest), and `proof`.
pub fn compute_root_from_proof(
    leaf_count: u32,
    leaves: &[(u32, Digest)],
    proof: &[Digest],
) -> Result<Digest, ProofError> {
    walk_proof(leaf_count, leaves, proof, |_, [left, right]| hash_merkle_node(left, right))
}

/// Returns the error of [`compute_root_from_proof`] for one leaf at `leaf_index`, without hashing anything.
pub fn check_proof_length(leaf_count: u32, leaf_index: u32, proof: &[Digest]) -> Result<(), ProofError> {
    walk_proof(leaf_count, &[(leaf_index, Digest::default())], proof, |_, _| Digest::default()).map(drop)
}

/// Turns one `proof` for all of `leaves` into one proof for each, which reveals nothing but digests about the others.
pub fn split_proof(
    leaf_count: u32,
    leaves: &[(u32, Digest)],
    proof: &[Digest],
) -> Result<Vec<Vec<Digest>>, ProofError> {
    let mut children = BTreeMap::new();
    walk_proof(leaf_count, leaves, proof, |position, [left, right]| {
        children.insert(position, [*left, *right]);
        hash_merkle_node(left, right)
    })?;
    let height = u64::from(leaf_count).next_power_of_two().ilog2();
    let build_proof = |leaf_index: u32| {
        let path = (0..height).map(|depth| (depth, leaf_index >> depth));
        path.filter_map(|(depth, index)| Some(children.get(&(depth, index / 2))?[1 - index as usize % 2])).collect()
    };
    Ok(leaves.iter().map(|leaf| build_proof(leaf.0)).collect())
}

/// Returns the root. `merge_pair` gets each pair of siblings, with their depth and the index of their parent, and returns that parent.
fn walk_proof(
    leaf_count: u32,
    leaves: &[(u32, Digest)],
    proof: &[Digest],
    mut merge_pair: impl FnMut((u32, u32), [&Digest; 2]) -> Digest,
) -> Result<Digest, ProofError> {
    if !leaves.is_sorted_by(|left, right| left.0 < right.0) || leaves.last().is_none_or(|leaf| leaf.0 >= leaf_count) {
        return Err(ProofError::InvalidIndices(leaf_count));
    }
    let length_error = ProofError::InvalidLength(proof.len());
    let mut proof = proof.iter();
    let mut nodes = leaves.to_vec();
    let (mut level_size, mut depth) = (leaf_count, 0);
    while level_size > 1 {
        let (mut read_index, mut parent_count) = (0, 0);
        while let Some(&(index, node)) = nodes.get(read_index) {
            read_index += 1;
            let mut hash_pair = |left: &Digest, right: &Digest| merge_pair((depth, index / 2), [left, right]);
            let parent = match nodes.get(read_index) {
                _ if index % 2 == 1 => hash_pair(proof.next().ok_or(length_error)?, &node),
                Some((next_index, right)) if *next_index == index + 1 => {
                    read_index += 1;
                    hash_pair(&node, right)
                }
                _ if index + 1 == level_size => node,
                _ => hash_pair(&node, proof.next().ok_or(length_error)?),
            };
            nodes[parent_count] = (index / 2, parent);
            parent_count += 1;
        }
        nodes.truncate(parent_count);
        level_size = level_size.div_ceil(2);
        depth += 1;
    }
    if proof.next().is_some() { Err(length_error) } else { Ok(nodes[0].1) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn hash_leaf(value: u32) -> Digest {
        Digest::hash_value(Domain::Reply, &value)
    }

    proptest! {
        #[test]
        fn proofs_yield_the_root_only_for_the_true_leaves(selection in prop::collection::vec(any::<bool>(), 1..70)) {
            let leaf_count = selection.len() as u32;
            let mut tree = MerkleTree::new((0..leaf_count).map(hash_leaf).collect());
            let indices: Vec<u32> = (0..leaf_count).filter(|&index| selection[index as usize]).collect();
            prop_assume!(!indices.is_empty());
            let mut leaves: Vec<_> = indices.iter().map(|&index| (index, hash_leaf(index))).collect();
            let mut proof = tree.build_proof(&indices);
            prop_assert_eq!(compute_root_from_proof(leaf_count, &leaves, &proof), Ok(tree.get_root()));
            let single_proofs = Vec::from_iter(indices.iter().map(|&index| tree.build_proof(&[index])));
            prop_assert_eq!(split_proof(leaf_count, &leaves, &proof), Ok(single_proofs));

            leaves[0].1 = hash_leaf(1000);
            prop_assert_ne!(compute_root_from_proof(leaf_count, &leaves, &proof), Ok(tree.get_root()));
            tree.set_leaves(&leaves);
            prop_assert_eq!(&tree, &MerkleTree::new(tree.get_leaves().to_vec()));
            prop_assert_eq!(compute_root_from_proof(leaf_count, &leaves, &proof), Ok(tree.get_root()));

            proof.push(Digest::default());
            prop_assert!(compute_root_from_proof(leaf_count, &leaves, &proof).is_err());
        }
    }

    #[test]
    fn length_check_has_the_error_of_the_computation() {
        for (leaf_count, leaf_index) in (0..20).flat_map(|count| (0..=count).map(move |index| (count, index))) {
            for proof in (0..7).map(|length| vec![hash_leaf(1); length]) {
                let expected = compute_root_from_proof(leaf_count, &[(leaf_index, hash_leaf(0))], &proof).map(drop);
                assert_eq!(check_proof_length(leaf_count, leaf_index, &proof), expected);
            }
        }
    }

    #[test]
    fn malformed_indices_are_refused() {
        assert_eq!(MerkleTree::new(Vec::new()).get_root(), Digest::default());
        let leaf = hash_leaf(0);
        for leaves in [&[][..], &[(2, leaf)], &[(1, leaf), (1, leaf)], &[(1, leaf), (0, leaf)]] {
            assert_eq!(compute_root_from_proof(2, leaves, &[]), Err(ProofError::InvalidIndices(2)));
        }
        assert_eq!(compute_root_from_proof(u32::MAX, &[(u32::MAX - 1, leaf)], &[]), Err(ProofError::InvalidLength(0)));
    }
}
