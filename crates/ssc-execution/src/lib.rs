//! Everything that determines a header: (state, block) → (writes, header).
//!
//! # Phases of a block
//!
//! 1. Apply the registry records, and induct the slices: responses go to their invocations, calls to the scheduler.
//! 2. Grant or expire waits for credit, fire due timers, and reclaim part of the deleted services.
//! 3. Deduplicate the requests and queue the new ones.
//! 4. Run transactions in the scheduler's order until the block's fuel is used.
//! 5. Answer queries, lookups and duplicates.
//! 6. Write what is still queued or suspended to the state tree.
//! 7. Answer diagnostic queries.
//!
//! # Layers
//!
//! | Module | Job |
//! |---|---|
//! | `state` | The layout of the state tree, and the tables and caches of services |
//! | `resources` | Costs, limits and measured loads |
//! | `scheduler` | Tasks, timers and their fair queueing |
//! | `calls` | Calls, responses and suspended invocations |
//! | `guest` | The environment and the effects of one transaction |
//! | `requests` | The updates and reads of clients |
//! | `lifecycle` | Deployments, upgrades, exports and deletions |
//! | `moves` | Moves of services between groups |
//! | `block` | The phases, and the `BlockContext` that holds all state |
//!
//! The first five own their state, and import only earlier rows; `scripts/check_module_order.py` checks that. The last four
//! take the `BlockContext`, and import each other.
//!
//! # Invariants
//!
//! - Between blocks, every in-memory structure is a function of the state tree. Caches affect neither results, fuel
//!   nor writes, so a replica that restarts or rolls back computes the same headers.
//! - Work that starts and finishes within one block is never stored.
//! - No content of a block causes an error. Errors are local: a failed read, or a failure of the Wasm engine.
//!
#![doc = include_str!("execution.md")]

mod block;
mod calls;
mod guest;
mod lifecycle;
mod moves;
mod requests;
mod resources;
mod scheduler;
mod state;

pub use block::events::{EventLeaf, Lease};
pub use block::executor::extraction::{Extraction, ExtractionError};
pub use block::executor::{Executor, ExecutorStatus, build_start_header, compute_genesis_header};
pub use block::key_generation::KeyGenerationAttempt;
pub use block::record_formats::visit_record_formats;
pub use block::speculation::SpeculationCounts;
pub use block::*;
pub use calls::draws::{Coin, MAX_PENDING_COIN_COUNT};
#[cfg(feature = "injection")]
pub use calls::injection::{Injection, Injections};
pub use guest::modules::{CompileJob, CompileResult, MAX_RESIDENT_BYTES, ModuleCache, ModuleSettings};
pub use resources::disk_report::{DiskReport, MemberCapacity, UNLIMITED_CAPACITY_BYTES};
pub use resources::reported_costs::{Costs, Slowdown};
pub use resources::service_meter::CpuClock;
pub use ssc_runtime::CodeCache;
pub use ssc_types::validate_request;
pub use state::clock::TimeQuality;
pub use state::error::*;
pub use state::key_owner::{KeyOwner, find_key_owner, is_storage_key};
pub use state::protocol_version::get_build_version;
pub use state::restoration::delete_cluster_records;
