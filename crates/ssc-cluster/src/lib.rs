//! Creates clusters, and starts their replica processes.
//!
//! [`Inventory`] and [`HostDirectory`] lay out a cluster on several hosts, and [`run_node`] runs the replicas of one.
//! [`ClusterDirectory`] and [`LocalCluster`] create and run whole clusters on one host, for development and tests.

mod cluster_directory;
mod error;
mod growth;
mod host_directory;
mod host_process;
mod initialization;
mod inventory;
mod local_cluster;
mod restoration;
mod supervisor;
mod systemd;

pub use cluster_directory::{ClusterDirectory, DEVELOPER_NAMESPACES, OPERATOR_KEY_FILE};
pub use error::ClusterError;
pub use growth::{AddedGroups, StagedKeys};
pub use host_directory::{HostDirectory, Initialization, deal_host_directories};
pub use host_process::run_node;
pub use initialization::{
    ClusterPlan, InitializationError, compute_fingerprint, coordinate_initialization, create_host_key,
    take_part_in_initialization,
};
pub use inventory::{Host, Inventory, InventoryError, Placement};
pub use local_cluster::{LocalCluster, LocalClusterOptions};
pub use systemd::{UnitSettings, write_systemd_units};
