//! The verification of certified replies, events and routes, as pure functions.

use ssc_crypto::{ProofError, compute_root_from_proof, verify_signature};
use ssc_messaging::MessageCertificate;
use ssc_types::{
    CertifiedEvents, CertifiedReplies, Digest, Epoch, GroupId, HeaderSummary, Nonce, Purpose, Registry, RequestId,
    RequestTag, RoutePage, Signature, SignedStatement, codec,
};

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
    #[error("the signature of the group does not cover the message")]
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
    let mut leaves = Vec::with_capacity(replies.replies.len());
    for reply in &replies.replies {
        let (id, nonce) = find_request(reply.tag).ok_or(VerificationError::UnknownTag(reply.tag))?;
        leaves.push((reply.leaf_index, reply.outcome.compute_leaf(&id, &nonce)));
    }
    let reply_root = compute_root_from_proof(replies.leaf_count, &leaves, &replies.proof)?;
    build_header_statement(registry, group, &replies.header, &reply_root, replies.signature)
}

/// Checks that `group` certified the batch in `events` for its service.
pub fn verify_events(registry: &Registry, group: GroupId, events: &CertifiedEvents) -> Result<(), VerificationError> {
    let statement = compute_event_statement(registry, group, events)?;
    if verify_signature(&statement) { Ok(()) } else { Err(VerificationError::Signature) }
}

/// Does all of [`verify_events`] but the signature check.
pub(crate) fn compute_event_statement(
    registry: &Registry,
    group: GroupId,
    events: &CertifiedEvents,
) -> Result<SignedStatement, VerificationError> {
    let leaf = (events.leaf_index, events.batch.compute_leaf(&events.service));
    let reply_root = compute_root_from_proof(events.leaf_count, &[leaf], &events.proof)?;
    build_header_statement(registry, group, &events.header, &reply_root, events.signature)
}

/// Returns the page in the encoded `certificate`, if `group` has sent and certified it in the epoch that `registry` lists.
pub fn verify_route_certificate(registry: &Registry, group: GroupId, certificate: &[u8]) -> Option<RoutePage> {
    let certificate: MessageCertificate = codec::decode(certificate).ok()?;
    let page = RoutePage::decode_message(certificate.verify_message(registry, group)?)?;
    (page.epoch == registry.get_scope(group).epoch).then_some(page)
}

fn build_header_statement(
    registry: &Registry,
    group: GroupId,
    header: &HeaderSummary,
    reply_root: &Digest,
    signature: Signature,
) -> Result<SignedStatement, VerificationError> {
    let entry = registry.get_group(group).ok_or(VerificationError::UnknownGroup(group))?;
    if header.epoch != entry.epoch {
        return Err(VerificationError::EpochMismatch { expected: entry.epoch, actual: header.epoch });
    }
    let statement =
        registry.get_scope(group).build_statement(Purpose::Header, &header.compute_header_digest(reply_root));
    Ok(SignedStatement { key: entry.key, statement, signature })
}
