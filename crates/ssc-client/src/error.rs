//! The errors of operations, by what they prove.

use ssc_types::{AdminError, Failure, GroupId, Rejection, ReplicaId, RequestReference, Timestamp};

use crate::CborError;

/// Why an operation has no certified [`ssc_types::CallOutcome`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The group certified that the request was not executed and never will be. A new request is safe.
    #[error("group {group} certified that the request expired and was not executed")]
    Expired {
        /// The group of the request.
        group: GroupId,
    },
    /// The group certified that it does not host the service, so the request was not executed and never will be. The
    /// client has learned the route, and a new request is safe.
    #[error("the request was not executed, because its service has moved from group {group} to group {next_group}")]
    Moved {
        /// The group of the request.
        group: GroupId,
        /// The group for a new request.
        next_group: GroupId,
    },
    /// The group certified that the clock of the client is wrong. The client has corrected it for later requests.
    #[error("the local clock shows {} ms, but the time of group {group} is {} ms; check the clock", .local_time.0, .group_time.0)]
    ClockSkew {
        /// The group of the request.
        group: GroupId,
        /// What [`crate::Client::lookup`] needs.
        reference: RequestReference,
        /// The time of the certified block.
        group_time: Timestamp,
        /// The uncorrected time of the client.
        local_time: Timestamp,
        /// Whether this proves as much as [`Self::Expired`]. Otherwise it proves no more than [`Self::Unknown`].
        has_expired: bool,
    },
    /// The group certified that an update with the idempotency key has run, and that this device does not get its outcome.
    #[error("group {group}: {}", ssc_types::UnknownReason::OutcomeWithheld)]
    OutcomeWithheld {
        /// The group of the request.
        group: GroupId,
    },
    /// One block has refused the anonymous update. Another copy of it may still run, so this proves no more than [`Self::Unknown`].
    #[error("group {group}: {}", ssc_types::UnknownReason::HttpQuotaExceeded)]
    HttpQuotaExceeded {
        /// The group of the request.
        group: GroupId,
    },
    /// The request may have run, or may still run. Submit the same request again, or look it up.
    #[error("the outcome of the request to group {group} is unknown: {cause}")]
    Unknown {
        /// The group of the request.
        group: GroupId,
        /// What [`crate::Client::lookup`] needs.
        reference: RequestReference,
        /// Why the client stopped waiting.
        cause: String,
    },
    /// Every replica that was asked declined the request or was unreachable. Declines are not certified, so this proves
    /// no more than [`Self::Unknown`].
    #[error("group {group} is unavailable: {cause}")]
    Unavailable {
        /// The group of the request.
        group: GroupId,
        /// What [`crate::Client::lookup`] needs.
        reference: RequestReference,
        /// The last decline or connection error.
        cause: String,
    },
    /// The client has found the request invalid. It was not executed.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// A replica did not report its status.
    #[error("replica {replica} is unreachable: {cause}")]
    Unreachable {
        /// The replica.
        replica: ReplicaId,
        /// The connection error.
        cause: String,
    },
    /// A replica did not run an admin command.
    #[error("replica {replica}: {error}")]
    Admin {
        /// The replica.
        replica: ReplicaId,
        /// Its answer.
        error: AdminError,
    },
    /// The client could not start, or a read has failed in it. An update or a lookup gets [`Self::Unknown`] instead.
    #[error("the client failed: {0}")]
    Internal(String),
}

/// Why a certified outcome holds no value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplyError {
    /// The method never ran.
    #[error(transparent)]
    Rejected(Rejection),
    /// The method ran and did not return.
    #[error(transparent)]
    Failed(Failure),
    /// The method returned a value of another type.
    #[error(transparent)]
    Undecodable(#[from] CborError),
}

impl ClientError {
    /// Returns whether the replica runs, and has refused the connection at its client limit.
    pub fn is_client_limit(&self) -> bool {
        matches!(self, Self::Unreachable { cause, .. } if *cause == ssc_transport::TransportError::ClientLimit.to_string())
    }

    /// Returns whether the group has ordered the request, in a block that had no budget left for it.
    pub fn is_block_full(&self) -> bool {
        matches!(self, Self::Unavailable { cause, .. } if *cause == ssc_types::UnknownReason::Overloaded.to_string())
    }
}
