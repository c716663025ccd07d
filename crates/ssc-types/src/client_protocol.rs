//! Messages of the multiplexed binary connection between a client and a replica.

mod event;

pub use event::*;
use serde::{Deserialize, Serialize};

use crate::{
    AdminCommand, AdminError, AdminReply, Digest, HeaderSummary, ReplicaStatus, Request, RequestOutcome, ServiceName,
    Signature,
};

/// Chosen by the client to match an answer to a request on one connection.
pub type RequestTag = u64;

/// Separates the users who share a connection, so that a replica queues and sheds their requests separately.
pub type FlowIndex = u8;
/// The bits of a [`RequestTag`] from this one on are its [`FlowIndex`].
pub const FLOW_INDEX_SHIFT: u32 = RequestTag::BITS - FlowIndex::BITS;

/// A message from a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all messages are the large variant")]
pub enum ClientMessage {
    /// Submits a request. Submitting it again, to any replica of its group, is safe.
    Submit {
        /// Identifies the answer.
        tag: RequestTag,
        /// The request.
        request: Request,
    },
    /// Asks for the uncertified status of the replica.
    GetStatus,
    /// Runs a command with the role of the key that the connection has proved.
    Admin(AdminCommand),
    /// Reads data, if the connection has proved a key that may create backups. The answer is [`ServerMessage::Admin`].
    Backup(crate::BackupCommand),
    /// Asks for [`crate::AdminReply::VotedHeight`], which needs no key. A replica of protocol version 4 closes the connection.
    GetVotedHeight,
}

impl ClientMessage {
    /// Returns the encoding of [`Self::Submit`] without cloning `request`.
    pub fn encode_submit(tag: RequestTag, request: &Request) -> crate::Bytes {
        const SUBMIT_VARIANT_INDEX: u32 = 0;
        crate::codec::encode(&(SUBMIT_VARIANT_INDEX, tag, request))
    }
}

/// A message to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerMessage {
    /// Certified outcomes from one block.
    Replies(CertifiedReplies),
    /// The replica will not answer the request. This proves nothing about whether it runs.
    Declined {
        /// The tag of the request.
        tag: RequestTag,
        /// The cause.
        reason: DeclineReason,
    },
    /// The answer to [`ClientMessage::GetStatus`].
    Status(Box<ReplicaStatus>),
    /// The answer to [`ClientMessage::Admin`]. These and the statuses arrive in the order of their requests.
    Admin(Result<AdminReply, AdminError>),
    /// Events of a service for which the connection has received a lease.
    Events(Box<CertifiedEvents>),
    /// The replica sends no further events of this service for the leases that it has delivered so far.
    LeasesEnded(ServiceName),
    /// Accompanies replies while the replica leads or is slow. It keeps serving, but its peers answer sooner.
    Standby,
}

/// Why one replica declines a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DeclineReason {
    /// The replica has no capacity.
    #[error("unavailable: the replica is overloaded; retry in {retry_after_ms} ms")]
    Overloaded {
        /// The delay before the client should send the request again.
        retry_after_ms: u32,
    },
    /// The replica is starting, catching up or has no quorum. Another replica may serve the request.
    #[error("unavailable: the replica is catching up or its group has no quorum")]
    Unavailable,
    /// The request is wrongly signed, misaddressed or oversized.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// The service has a backlog of requests. The replica still accepts requests for other services.
    #[error("unavailable: the service is overloaded")]
    ServiceOverloaded,
    /// The request has no outcome yet, for example because it awaits a stalled group. The replica itself is healthy.
    #[error("the replica has stopped waiting for the outcome; send the request again")]
    WaitExpired,
}

/// The outcome of one request and its index in the reply tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The tag of the request.
    pub tag: RequestTag,
    /// The index of its leaf.
    pub leaf_index: u32,
    /// The outcome.
    pub outcome: RequestOutcome,
}

/// Replies under one certificate, with one Merkle proof for all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedReplies {
    /// The header without its reply root, which the client computes from the replies and the proof.
    pub header: HeaderSummary,
    /// The signature of the group over the header.
    pub signature: Signature,
    /// The number of leaves of the reply tree.
    pub leaf_count: u32,
    /// The replies, in strictly increasing order of `leaf_index`.
    pub replies: Vec<Reply>,
    /// The tree nodes that the replies do not determine.
    pub proof: Vec<Digest>,
}
