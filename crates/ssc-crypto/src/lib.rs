//! Signatures, group keys and Merkle proofs.

mod guest_signatures;
mod hashing;
mod key_wrap;
mod merkle;
mod random;
mod registry_history;
mod signing;
mod test_records;
mod threshold;
mod verification;

pub use guest_signatures::*;
pub use hashing::*;
pub use key_wrap::WrappingKey;
pub use merkle::*;
pub use random::*;
pub use registry_history::*;
pub use signing::*;
pub use test_records::*;
pub use threshold::*;
pub use verification::*;
