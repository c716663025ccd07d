//! The errors of creating and running clusters.

use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

use ssc_client::{ClientError, FileError};
use ssc_types::{RegistryError, ReplicaId};

/// A failure to create or control a local cluster.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// A file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The requested layout is invalid.
    #[error(transparent)]
    Registry(#[from] RegistryError),
    /// The inventory is invalid.
    #[error(transparent)]
    Inventory(#[from] crate::InventoryError),
    /// The distributed key generation cannot finish.
    #[error(transparent)]
    Initialization(#[from] crate::InitializationError),
    /// The client that checks readiness failed.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The operating system reported an error.
    #[error("cannot {action}: {cause}")]
    System {
        /// What was attempted.
        action: String,
        /// The error.
        cause: io::Error,
    },
    /// The directory holds a cluster, or the remains of an interrupted creation.
    #[error("{} already exists; choose another directory, or remove the old cluster", .0.display())]
    AlreadyExists(PathBuf),
    /// The host has used its permit.
    #[error(
        "the host of {} is already initialized; start it with `ssc node run`, which also recovers a lost disk",
        .0.display()
    )]
    AlreadyInitialized(PathBuf),
    /// The cluster was created for a backup, so it has no empty state.
    #[error("the cluster of {} starts from a backup; run `ssc backup restore` instead", .0.display())]
    NeedsRestore(PathBuf),
    /// The ports are in use or out of range.
    #[error("cannot allocate ports: {0}")]
    Ports(String),
    /// The replica is not in the registry.
    #[error("replica {0} is not in the cluster")]
    UnknownReplica(ReplicaId),
    /// The operation needs a running process.
    #[error("replica {0} is not running")]
    NotRunning(ReplicaId),
    /// Partitions were not enabled at the start.
    #[error("the cluster was started without enable_partitions")]
    PartitionsDisabled,
    /// A process exited although nobody stopped it.
    #[error("replica {replica} exited ({status}); the end of {}:\n{log_tail}", .log_path.display())]
    Exited {
        /// The replica.
        replica: ReplicaId,
        /// Its exit status.
        status: ExitStatus,
        /// Its log file.
        log_path: PathBuf,
        /// The last lines of that file.
        log_tail: String,
    },
    /// Some replicas did not start to serve.
    #[error("{count} replicas are not serving after {timeout:?}; {example}")]
    NotReady {
        /// The number of such replicas.
        count: usize,
        /// How long the caller waited.
        timeout: Duration,
        /// The state of one of them.
        example: String,
    },
}

impl ClusterError {
    pub(crate) fn from_system(action: impl Into<String>, cause: impl Into<io::Error>) -> Self {
        Self::System { action: action.into(), cause: cause.into() }
    }
}
