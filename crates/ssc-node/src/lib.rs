//! The replica process.
//!
//! [`run_replica_process`] drives one [`ssc_replica::Replica`] with real sockets, clocks, files and threads.
//!
#![doc = include_str!("bounds.md")]

mod arguments;
mod code_directory;
mod contention;
mod data_directory;
mod error;
mod event_loop;
mod file_owner;
mod full_disk;
mod halt;
mod host_layout;
mod idle_detector;
mod key_file;
mod lanes;
mod listen_address;
mod memory;
mod monitoring;
mod node;
mod partition;
mod peers;
mod ports;
mod process;
mod registry;
mod release;
mod replay;
mod resource_limits;
mod scrub;
mod snapshot_detector;
mod threads;
mod unreadable_log;
mod write_check;

pub use arguments::{HostArguments, NodeArguments, parse_replica_id};
pub use code_directory::CODE_CACHE_NAME;
pub use data_directory::{get_execution_fingerprint, open_data_directory};
pub use error::NodeError;
pub use file_owner::become_replica_user;
pub use host_layout::{PERMIT_FILE, build_data_path, build_key_path, create_directory, ensure_initialized};
pub use monitoring::{
    BearerToken, MonitoredProcess, flush_log, initialize_logging, is_log_format_json, queue_log_line, serve_monitoring,
};
pub use node::{load_replica_keys, run_replica_process};
pub use partition::PartitionControl;
pub use ports::PortReservation;
pub use process::{
    disable_core_dumps, exit_with_parent, get_thread_affinity, raise_descriptor_limit, set_thread_affinity,
};
pub use registry::{find_replica_genesis, load_or_create_identity, load_replica_history};
pub use release::is_trial_process;
pub use replay::{Divergence, KeyReport, ReplayArguments, ReplayReport, replay_data_directory};
pub use ssc_execution::get_build_version;
