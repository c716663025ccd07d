//! Deterministic, metered execution of Wasm services.

mod error;
mod host;
mod transaction;

pub use error::*;
pub use host::*;
pub use transaction::*;
