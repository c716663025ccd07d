//! Errors of execution.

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
