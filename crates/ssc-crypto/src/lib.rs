//! Signatures, group keys and Merkle proofs.

mod merkle;
mod signing;
mod verification;

pub use merkle::*;
pub use signing::*;
pub use verification::*;
