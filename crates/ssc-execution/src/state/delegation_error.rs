//! The errors of delegations, which are part of a [`crate::RequestError`].

use ssc_types::{MAX_DELEGATION_LIFETIME_MS, PublicKey, ServiceName, Timestamp};

/// Why a delegation does not cover a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DelegationError {
    /// Another key than the device has signed the request.
    #[error("the delegation is for the device {device}, but {signer} has signed the request")]
    WrongDevice {
        /// The device of the delegation.
        device: PublicKey,
        /// The signer of the request.
        signer: PublicKey,
    },
    /// The request could be accepted after the delegation has expired.
    #[error("the delegation expires at {} ms, before the request", .0.0)]
    Expired(Timestamp),
    /// The delegation lasts too long.
    #[error("the delegation expires at {} ms, more than {MAX_DELEGATION_LIFETIME_MS} ms after the request", .0.0)]
    TooLong(Timestamp),
    /// The service is outside the scope.
    #[error("the scope {scope} of the delegation does not contain the service {service}")]
    OutOfScope {
        /// The scope of the delegation.
        scope: ssc_types::ServicePrefix,
        /// The service of the request.
        service: ServiceName,
    },
    /// A read-only device has sent an update.
    #[error("the delegation is read-only")]
    ReadOnly,
    /// The action is neither a call, a subscription nor a lookup.
    #[error("a device key may only call methods, subscribe and look up requests; sign with the account key")]
    NeedsAccountKey,
}
