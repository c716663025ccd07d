//! Byzantine fault-tolerant ordering and certification within one group of n = 3f + 1 replicas.
//!
//! [`Consensus`] is a state machine without I/O. It takes messages, time and the results of storage and execution,
//! and returns [`Action`]s. The payload of a block is opaque. The text below defines the rules that the
//! comments cite (C1 to C6, K1 to K4, R1 to R4).
//!
//! ```text
//! leader                          follower
//!   | -- Proposal ---------------> |  stores the payload, persists its vote, executes the block
//!   | <--------------------- Vote -|
//!   | -- Prepared ---------------> |  persists its lock
//!   | <-------------------- Share -|  (2f + 1 signers only)
//!   | -- Certified --------------> |  commits
//! ```
//!
//! The leader may propose the next block as soon as it sends `Prepared`. Connections must be authenticated and
//! ordered, and may lose messages only at a disconnect, so proposals carry no signature.
//!
#![doc = include_str!("consensus.md")]

mod action;
mod block;
mod block_tree;
mod consensus;
mod coordinator;
mod failure_detector;
mod message;
mod peer_clocks;
mod proof;
mod proposal_clock;
mod rejoin_pool;
mod safety;
mod settings;
mod signer;
mod view_timer;

pub use action::*;
pub use block::*;
pub use consensus::*;
pub use message::*;
pub use proof::*;
pub use safety::*;
pub use settings::*;
