//! Errors of execution and of request validation.

use ssc_runtime::RuntimeError;
use ssc_types::StateError;

/// A local failure. The block is rolled back, and no service observes the failure.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecutionError {
    /// The state could not be read.
    #[error(transparent)]
    State(#[from] StateError),
    /// The Wasm engine failed.
    #[error(transparent)]
    Runtime(RuntimeError),
}

impl From<RuntimeError> for ExecutionError {
    fn from(error: RuntimeError) -> Self {
        match error {
            RuntimeError::State(error) => Self::State(error),
            error => Self::Runtime(error),
        }
    }
}

/// Why a request is invalid in every state. The messages enter headers.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The action requires a signature.
    #[error("only a query, a subscription or an HTTP request may be unsigned")]
    MissingSignature,
    /// The delegation does not cover the request.
    #[error(transparent)]
    Delegation(#[from] crate::DelegationError),
    /// A request other than an update has an idempotency key.
    #[error("only an update may have an idempotency key")]
    MisplacedIdempotencyKey,
    /// A subscription names another method than the one that authorizes it.
    #[error("a subscription must name the method {}", ssc_types::AUTHORIZATION_METHOD)]
    WrongAuthorizationMethod,
    /// The argument or the module is too large.
    #[error("the {subject} has {actual_bytes} bytes; the maximum is {max_bytes}")]
    TooLarge {
        /// `argument` or `module`.
        subject: &'static str,
        /// Its size.
        actual_bytes: usize,
        /// The limit.
        max_bytes: usize,
    },
}
