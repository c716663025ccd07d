//! The verification of certified replies, as pure functions.

use ssc_crypto::{ProofError, compute_root_from_proof, verify_signature};
use ssc_types::{CertifiedReplies, Epoch, GroupId, Nonce, Purpose, Registry, RequestId, RequestTag, SignedStatement};

/// Why certified replies prove nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    /// The group is not in the registry.
    #[error("group {0} is not in the registry")]
    UnknownGroup(GroupId),
    /// The header is from an epoch whose key the registry does not hold.
    #[error("the header has epoch {actual}; expected epoch {expected}")]
    EpochMismatch {
        /// The epoch in the registry.
        expected: Epoch,
        /// The epoch in the header.
        actual: Epoch,
    },
    /// A reply answers no open request.
    #[error("tag {0} belongs to no open request")]
    UnknownTag(RequestTag),
    /// The Merkle proof is malformed.
    #[error("invalid reply proof: {0}")]
    Proof(#[from] ProofError),
    /// The group did not sign the header that the replies and their proof determine.
    #[error("the signature of the group does not cover these replies")]
    Signature,
}

/// Checks that `group` certified every outcome in `replies`, with the height and time of `replies.header`.
///
/// `find_request` returns the ID and nonce of the request that was sent with a tag.
pub fn verify_replies(
    registry: &Registry,
    group: GroupId,
    replies: &CertifiedReplies,
    find_request: impl FnMut(RequestTag) -> Option<(RequestId, Nonce)>,
) -> Result<(), VerificationError> {
    let statement = compute_certified_statement(registry, group, replies, find_request)?;
    if verify_signature(&statement) { Ok(()) } else { Err(VerificationError::Signature) }
}

/// Does all of [`verify_replies`] but the signature check, which a caller may skip for a statement that it has verified.
pub fn compute_certified_statement(
    registry: &Registry,
    group: GroupId,
    replies: &CertifiedReplies,
    mut find_request: impl FnMut(RequestTag) -> Option<(RequestId, Nonce)>,
) -> Result<SignedStatement, VerificationError> {
    let entry = registry.get_group(group).ok_or(VerificationError::UnknownGroup(group))?;
    if replies.header.epoch != entry.epoch {
        return Err(VerificationError::EpochMismatch { expected: entry.epoch, actual: replies.header.epoch });
    }
    let mut leaves = Vec::with_capacity(replies.replies.len());
    for reply in &replies.replies {
        let (id, nonce) = find_request(reply.tag).ok_or(VerificationError::UnknownTag(reply.tag))?;
        leaves.push((reply.leaf_index, reply.outcome.compute_leaf(&id, &nonce)));
    }
    let reply_root = compute_root_from_proof(replies.leaf_count, &leaves, &replies.proof)?;
    let header_digest = replies.header.compute_header_digest(&reply_root);
    let statement = registry.get_scope(group).build_statement(Purpose::Header, &header_digest);
    Ok(SignedStatement { key: entry.key, statement, signature: replies.signature })
}
