//! Outcomes of calls and requests.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Domain, Nonce, RequestId};

/// Why the sender's group did not accept a call. Nothing was sent. The values are part of the guest ABI.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[repr(u8)]
pub enum Refusal {
    /// The credits for the callee or its group are in use.
    #[error("no credit is available for the callee")]
    NoCredit = 1,
    /// The callee's group has stopped acknowledging messages.
    #[error("the callee's group is unavailable")]
    GroupUnavailable = 2,
    /// The argument exceeds the size limit.
    #[error("the argument exceeds the size limit")]
    ArgumentTooLarge = 3,
    /// The service name or method name is invalid.
    #[error("the service name or method name is invalid")]
    InvalidName = 4,
    /// The invocation exceeds its limit of call depth, open calls or timers.
    #[error("the invocation exceeds its limit of call depth, open calls or timers")]
    LimitExceeded = 5,
}

/// Why a call or request never ran. The values are part of the guest ABI.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(u8)]
pub enum RejectionReason {
    /// No service has that name, or it was deleted before the call started.
    NoSuchService = 0,
    /// The service has no such method.
    NoSuchMethod = 1,
    /// The start deadline of the call passed.
    DeadlinePassed = 2,
    /// The sender may not perform the action, or the authorization hook of the service has refused it.
    NotAuthorized = 3,
    /// The uploaded module is invalid, nondeterministic or exceeds a static limit.
    InvalidModule = 4,
    /// The group stores no module with that digest.
    NoSuchModule = 5,
    /// The request is malformed or exceeds a size limit.
    InvalidRequest = 6,
    /// An earlier update with the same idempotency key had another method or argument.
    IdempotencyKeyReused = 7,
    /// The service is not in the state that the command requires: it exists, or runs another module, for example.
    Conflict = 8,
    /// The module could not read the stored data of the service.
    IncompatibleSchema = 9,
    /// The service is paused. Only an update is rejected for this; a call waits.
    ServicePaused = 10,
}

/// The proof that a call or request never ran and never will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("rejected: {message}")]
pub struct Rejection {
    /// The cause.
    pub reason: RejectionReason,
    /// A deterministic description of the cause.
    pub message: String,
}

/// Why an invocation that ran did not return. The values are part of the guest ABI.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(u8)]
pub enum FailureReason {
    /// It panicked or trapped.
    Trapped = 0,
    /// It used all its fuel.
    OutOfFuel = 1,
    /// It exceeded a limit of memory, stack, size or awaits.
    LimitExceeded = 2,
    /// It exceeded the storage quota of its service or the capacity of its group.
    StorageFull = 3,
    /// Its service was deleted, or a controller aborted it.
    Aborted = 4,
    /// The call was open when its broken stream was repaired. It may or may not have run, so `has_committed` is set.
    OutcomeUnknown = 5,
}

/// The result of an invocation that ran and did not return.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("failed (has_committed = {has_committed}): {message}")]
pub struct Failure {
    /// The cause.
    pub reason: FailureReason,
    /// Whether an earlier transaction of the invocation committed.
    pub has_committed: bool,
    /// A deterministic description of the cause, such as the panic message.
    pub message: String,
}

/// The one response to an accepted call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallOutcome {
    /// The method returned this CBOR value, which may be the application's own error.
    Replied(Bytes),
    /// The method never ran.
    Rejected(Rejection),
    /// The method ran and did not return.
    Failed(Failure),
}

/// What a group certifies about a request. The leaf of a lookup holds the outcome of the request that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestOutcome {
    /// The request is finished.
    Completed(CallOutcome),
    /// The request expired before it was accepted, so it was not executed and never will be.
    Expired,
    /// The request is accepted and has not finished. Only a lookup returns this.
    Pending,
    /// The group proves nothing about the request.
    Unknown(UnknownReason),
    /// The group does not host the service, so the request was not executed and never will be. A new request may
    /// follow the route.
    Moved(crate::Route),
}

/// Why a group proves nothing about a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum UnknownReason {
    /// The request that a lookup names has not been accepted and has not expired.
    #[error("the request has not been accepted and has not expired")]
    NotReceived,
    /// The retention period of the outcome is over.
    #[error("the retention period of the outcome is over")]
    RetentionPassed,
    /// The expiry lies more than the maximum request lifetime after the block time.
    #[error("the expiry exceeds the maximum request lifetime; check the clock")]
    ExpiryTooLate,
    /// The signed query or lookup was answered before.
    #[error("the signed query or lookup was already answered; send it with a new nonce")]
    Replayed,
    /// The block had no capacity for the request, which may be sent again.
    #[error("the group is overloaded")]
    Overloaded,
    /// The lookup itself has expired.
    #[error("the lookup has expired; send it with a later expiry")]
    LookupExpired,
    /// A device that the service does not admit has used an existing idempotency key, or a device has looked up the update of
    /// another signer.
    #[error("the update has run, but its outcome is withheld from this device; ask again with the account key")]
    OutcomeWithheld,
    /// The request expired and never runs, but its idempotency key is or may be in use.
    #[error("this attempt expired, but another with its idempotency key may have run; send it again with that key")]
    RetryExpired,
    /// The command needs the whole queue of a service that has just moved. It has not run, and may be sent again.
    #[error("the service is moving, and its previous group has yet to forward its queued calls")]
    ServiceMoving,
    /// The block has not accepted this anonymous update, which may be sent again.
    #[error("the quota of the service for anonymous updates is exhausted")]
    HttpQuotaExceeded,
}

impl RequestOutcome {
    /// Returns the leaf of the reply tree. The nonce salts it, because other clients see it in their proofs.
    pub fn compute_leaf(&self, id: &RequestId, nonce: &Nonce) -> Digest {
        Self::compute_leaf_from_digest(&self.compute_digest(), id, nonce)
    }

    /// Returns the digest of the outcome alone, which identical reads share.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value(Domain::Outcome, self)
    }

    /// Returns the leaf for an outcome whose [`Self::compute_digest`] is `outcome_digest`.
    pub fn compute_leaf_from_digest(outcome_digest: &Digest, id: &RequestId, nonce: &Nonce) -> Digest {
        Digest::hash_parts(Domain::Reply, &Self::list_leaf_parts(outcome_digest, id, nonce))
    }

    /// Returns what a leaf hashes after [`Domain::Reply`].
    #[inline]
    pub fn list_leaf_parts<'a>(outcome_digest: &'a Digest, id: &'a RequestId, nonce: &'a Nonce) -> [&'a [u8]; 3] {
        [&id.0, &nonce.0, &outcome_digest.0]
    }
}
