//! The state tree and state sync, checked against an in-memory oracle with tiny limits.

mod determinism;
mod faults;
mod gaps;
mod growth;
mod harness;
mod network;
mod pacing;
mod pins;
mod schedule;
mod space;
mod sync;
mod tombstones;
mod write_sets;
