//! Signatures, group keys and Merkle proofs.

mod merkle;
mod random;
mod signing;
mod threshold;
mod verification;

pub use merkle::*;
pub use random::*;
pub use signing::*;
pub use threshold::*;
pub use verification::*;
