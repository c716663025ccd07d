//! Signatures, group keys and Merkle proofs.

mod merkle;
mod signing;
mod threshold;
mod verification;

pub use merkle::*;
pub use signing::*;
pub use threshold::*;
pub use verification::*;
