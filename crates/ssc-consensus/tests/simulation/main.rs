//! Runs groups of production state machines over a simulated network, disk and clock.
//!
//! All times in the assertions are simulated. `SSC_CONSENSUS_SEEDS=A..B` selects the seeds of the randomized test.

mod bad_input;
mod byzantine;
mod checker;
mod cluster;
mod late_proofs;
mod network;
mod node;
mod operations;
mod randomized;
mod scenarios;
mod vote_collection;
