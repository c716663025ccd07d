//! The messages between the members of a group.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssc_crypto::{NonceCommitment, SignatureShare};
use ssc_types::{Certificate, Height, MemberIndex, Signature, View};

use crate::{Block, BlockId, Lock, PrepareCertificate, Rank, Rejoin, TimeoutCertificate, Vote};

/// A message of the consensus protocol. The order of the variants is part of the wire format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The leader proposes a block (C1). A parent from the same view was proved by an earlier message.
    Proposal {
        /// The block.
        block: Arc<Block>,
        /// Present exactly if the parent is from an earlier view.
        justification: Option<Box<Justification>>,
    },
    /// A replica sends its vote to the leader, or to all members (C2).
    Vote {
        /// The vote.
        vote: Vote,
        /// Fresh nonce commitments, with the first vote of a view (K2).
        commitments: Vec<NonceCommitment>,
    },
    /// The leader announces a prepared block (C3).
    Prepared {
        /// The quorum of votes.
        certificate: PrepareCertificate,
        /// The first signing attempt for the block.
        request: Option<SignRequest>,
    },
    /// The leader starts a further signing attempt (K3).
    SignRequest(SignRequest),
    /// A signer answers a [`SignRequest`].
    Share {
        /// The view of the request.
        view: View,
        /// The attempt of the request.
        attempt_id: u64,
        /// `None` if the signer declines: it does not know the commitment, or the block needs no share from it.
        share: Option<SignatureShare>,
        /// Replaces the commitment that the request used.
        commitment: Option<NonceCommitment>,
    },
    /// A block and its ancestors are final.
    Certified(Box<Certificate>),
    /// The leader of `view` has no commitment of the recipient.
    CommitmentRequest {
        /// The view.
        view: View,
    },
    /// Fresh nonce commitments for the leader of `view` (K2).
    Commitments {
        /// The view.
        view: View,
        /// The commitments.
        commitments: Vec<NonceCommitment>,
    },
    /// The sender suspects the leader (C5). It is not binding, and expires unless it is repeated.
    Suspicion {
        /// The view.
        view: View,
    },
    /// The sender has durably timed out (C5).
    Timeout {
        /// The view.
        view: View,
        /// The lock of the sender.
        lock: Lock,
        /// The signature over [`crate::build_timeout_statement`].
        signature: Signature,
    },
    /// The newest certificates of the sender.
    Progress {
        /// The certificates.
        progress: Box<Progress>,
        /// Whether the recipient answers if it has newer ones.
        expects_response: bool,
    },
    /// Asks for an uncertified block and its ancestors.
    BlockRequest {
        /// The highest missing block.
        block: BlockId,
        /// The highest certified height that the sender knows.
        certified_height: Height,
    },
    /// Answers a [`Message::BlockRequest`]. Each block is the parent of the one before it.
    Blocks(Vec<Arc<Block>>),
    /// A starting replica asks for the state of the recipient (R2).
    Probe {
        /// Drawn at this start.
        nonce: [u8; 16],
    },
    /// Answers a [`Message::Probe`].
    ProbeResponse {
        /// The nonce of the probe.
        nonce: [u8; 16],
        /// The newest certificates of the sender.
        progress: Box<Progress>,
        /// The highest vote of the starting replica that the sender holds.
        vote: Option<Vote>,
    },
    /// A recovering replica asks to vote again, or a follower forwards that request to the leader (R3).
    Rejoin(Rejoin),
    /// A follower expects a certificate, and has had no message from its leader for a while.
    Ping,
    /// Answers a [`Message::Ping`].
    Pong,
    /// A [`Message::Suspicion`] of a leader that answers no ping. The next message of that leader cancels it.
    LeaderUnresponsive {
        /// The view.
        view: View,
    },
    /// Asks for the wall clock of the recipient (C6).
    ClockRequest {
        /// The wall clock of the sender.
        request_time: ssc_types::Timestamp,
    },
    /// Answers a [`Message::ClockRequest`].
    ClockResponse {
        /// From the request.
        request_time: ssc_types::Timestamp,
        /// The wall clock of the sender, without its correction.
        time: ssc_types::Timestamp,
    },
}

/// Proves that the first block of a view may extend its parent (C1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Justification {
    /// Ends the previous view.
    pub timeout_certificate: TimeoutCertificate,
    /// The parent, which ranks at least as high as every lock in `timeout_certificate`.
    pub parent: Lock,
}

/// Asks 2f + 1 signers for their shares over the header that each computes for `block`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignRequest {
    /// Unique within the view of the block.
    pub attempt_id: u64,
    /// The block. The signers answer only once it is prepared.
    pub block: BlockId,
    /// The signers and their commitments, by increasing member index.
    pub commitments: Vec<(MemberIndex, NonceCommitment)>,
}

/// The newest certificates that a replica holds. Together they prove its view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The highest certificate.
    pub certificate: Option<Certificate>,
    /// The highest prepared block.
    pub lock: Lock,
    /// Ends the previous view. It is absent once the lock is from the current view.
    pub timeout_certificate: Option<TimeoutCertificate>,
}

/// Input that no honest peer sends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants and their fields")]
pub enum MessageError {
    #[error("member {member} does not exist in a group of {member_count}")]
    UnknownMember { member: MemberIndex, member_count: usize },
    #[error("a {kind} has an invalid signature")]
    InvalidSignature { kind: &'static str },
    #[error("a {kind} has {signer_count} signers; expected {quorum_size} distinct members in increasing order")]
    NoQuorum { kind: &'static str, signer_count: usize, quorum_size: usize },
    #[error("member {member} sent a message that only the leader of view {view} may send")]
    NotLeader { member: MemberIndex, view: View },
    #[error("the block at view {} and height {} is invalid: {reason}", rank.view, rank.height)]
    InvalidBlock { rank: Rank, reason: &'static str },
    #[error("the timeout certificate of view {view} names a lock that ranks above the accompanying proof")]
    UnprovedLock { view: View },
    #[error("a timeout of view {view} carries a lock of the later view {lock_view}")]
    LockAfterTimeout { view: View, lock_view: View },
    #[error("a message holds {commitment_count} nonce commitments, which are too many or not all valid")]
    InvalidCommitments { commitment_count: usize },
    #[error("a sign request names {signer_count} signers; expected {quorum_size}")]
    InvalidSignRequest { signer_count: usize, quorum_size: usize },
    #[error("the blocks do not lead from height {root_height} to the certified block at height {certified_height}")]
    BrokenChain { root_height: Height, certified_height: Height },
}
