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

pub use action::{Action, ClientId, Job, JobLane, JobResult, Priority};
pub use config::{ReplicaConfig, ReplicaSettings};
pub use dissemination::batch::{BatchError, BatchList, BatchReference};
pub use dissemination::message::PeerMessage;
pub use dissemination::paced_batches::BatchPart;
pub use dissemination::send_window::{PartAcknowledgement, PartStamp};
pub use error::{PeerError, ReplicaError};
pub use log::block_log::is_initial_state_record;
pub use log::logged_block::{CompleteBlock, LoggedBlock};
pub use log::replay::{LogReplay, ReplayedBlock};
pub use membership::key_fallback::KeyFallback;
pub use membership::member_keys::{MemberKeys, PendingSecret};
pub use ordering::load_balancer::LoadReport;
pub use replica::{ControllerStatus, Replica};
pub use ssc_execution::DiskReport;
pub use ssc_execution::{KeyOwner, get_build_version, is_storage_key};
