//! One replica as a state machine without I/O, driven identically by the node and by the simulator.
//!
//! ```text
//! request, slice ─▶ own batch ─▶ pool ─▶ block ─▶ log ─▶ execution ─▶ certificate ─▶ replies, slices
//!                   peer batch ──┘         └── consensus orders, locks and certifies ──┘
//! ```
//!
//! The driver passes a burst of inputs to the `handle_*` methods of [`Replica`], calls [`Replica::advance`], and
//! performs the actions of [`Replica::poll_action`]. Disk writes, verification, execution and other slow work are
//! [`Job`]s. Only reads of the log and the state are synchronous.
//!
//! The top-level modules form layers, whose order `scripts/check_module_order.py` states and checks. Only `replica` sees all.
//!
#![doc = include_str!("membership.md")]

mod action;
mod admin;
mod config;
mod dissemination;
mod error;
mod ingress;
mod log;
mod membership;
mod ordering;
mod pipeline;
mod replica;
mod sync;

pub use action::{Action, Job, JobLane, JobResult};
pub use config::{ReplicaConfig, ReplicaSettings};
pub use dissemination::batch::{BatchError, BatchList, BatchReference};
pub use dissemination::message::{LoadReport, PeerMessage, Priority};
pub use dissemination::paced_batches::BatchPart;
pub use dissemination::send_window::{PartAcknowledgement, PartStamp};
pub use error::{PeerError, ReplicaError};
pub use ingress::client_sink::ClientId;
pub use log::logged_block::LoggedBlock;
pub use membership::key_fallback::KeyFallback;
pub use membership::member_keys::{MemberKeys, PendingSecret};
pub use pipeline::complete_block::CompleteBlock;
pub use pipeline::replay::{LogReplay, ReplayedBlock};
pub use replica::{ControllerStatus, Replica};
pub use ssc_execution::DiskReport;
pub use ssc_execution::{KeyOwner, get_build_version, is_storage_key};
