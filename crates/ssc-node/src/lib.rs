//! The replica process, and clusters of such processes on one host.
//!
//! [`run_node`] drives one [`ssc_replica::Replica`] with real sockets, clocks and files. Its threads are the event loop,
//! one per job lane, and the caller's, which waits for signals. [`ClusterDirectory`] and [`LocalCluster`] create and
//! run whole clusters for development, benchmarks and tests. [`Inventory`] and [`HostDirectory`] lay out a cluster on
//! several hosts.

mod arguments;
mod cluster_directory;
mod compile_thread;
mod contention;
mod data_directory;
mod error;
mod event_loop;
mod full_disk;
mod halt;
mod host_directory;
mod idle_detector;
mod initialization;
mod inventory;
mod key_file;
mod lanes;
mod local_cluster;
mod memory;
mod monitoring;
mod node;
mod partition;
mod peers;
mod ports;
mod process;
mod registry;
mod replay;
mod supervisor;
mod systemd;
mod threads;

pub use arguments::{NodeArguments, parse_replica_id};
pub use cluster_directory::{ClusterDirectory, DEVELOPER_NAMESPACES, OPERATOR_KEY_FILE};
pub use data_directory::{
    DirectoryVersion, MIGRATION_BACKUP_NAME, get_execution_fingerprint, read_directory_version, write_version_marker,
};
pub use error::{ClusterError, NodeError};
pub use host_directory::{HostDirectory, Initialization, deal_host_directories};
pub use initialization::{
    ClusterPlan, InitializationError, compute_fingerprint, coordinate_initialization, create_host_key,
    take_part_in_initialization,
};
pub use inventory::{Host, Inventory, InventoryError, Placement};
pub use local_cluster::{LocalCluster, LocalClusterOptions};
pub use monitoring::{BearerToken, is_log_format_json};
pub use node::{choose_listen_address, listen_at, run_node};
pub use process::{disable_core_dumps, raise_descriptor_limit};
pub use registry::{load_or_create_identity, load_replica_history};
pub use replay::{Divergence, KeyReport, ReplayArguments, ReplayReport, replay_data_directory};
pub use systemd::{UnitSettings, write_systemd_units};
