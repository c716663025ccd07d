//! The replica process, and clusters of such processes on one host.

mod arguments;
mod cluster_directory;
mod error;
mod local_cluster;
mod ports;
mod process;

pub use arguments::{NodeArguments, parse_replica_id};
pub use cluster_directory::{ClusterDirectory, DEVELOPER_NAMESPACES};
pub use error::ClusterError;
pub use local_cluster::{LocalCluster, LocalClusterOptions};
pub use process::raise_descriptor_limit;
