//! The errors of local clusters and of the replica process.

use std::any::Any;
use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

use ssc_client::{ClientError, FileError};
use ssc_replica::ReplicaError;
use ssc_store::StoreError;
use ssc_transport::TransportError;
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

/// Why a replica process ends with a failure.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The cluster file, the key file or the content of the data directory is unusable.
    #[error(transparent)]
    File(#[from] FileError),
    /// The data directory cannot be created or locked. The error names it.
    #[error(transparent)]
    DataDirectory(io::Error),
    /// `SSC_LOG` or `SSC_LOG_FORMAT` is malformed.
    #[error("invalid {0}")]
    LogSetting(String),
    /// TLS or the poller cannot be set up.
    #[error("cannot set up the network: {0}")]
    Transport(TransportError),
    /// The operating system reported an error.
    #[error("cannot {action}: {cause}")]
    System {
        /// What was attempted.
        action: String,
        /// The error.
        cause: io::Error,
    },
    /// The replica must not continue.
    #[error("the replica stopped: {0}")]
    Replica(ReplicaError),
    /// A write needs more space than the disk has. A running process waits for space instead of ending.
    #[error("the disk is full, and the replica waits for space: {0}")]
    DiskFull(String),
    /// A thread panicked.
    #[error("thread {thread} panicked: {message}")]
    Panic {
        /// The name of the thread.
        thread: String,
        /// The panic message.
        message: String,
    },
    /// A second signal arrived during the shutdown.
    #[error("a second signal interrupted the shutdown")]
    Interrupted,
}

impl NodeError {
    pub(crate) fn from_system(action: impl Into<String>, cause: io::Error) -> Self {
        Self::System { action: action.into(), cause }
    }

    /// Returns [`Self::DiskFull`] if that is the cause of `error`, and otherwise the result of `convert`.
    pub(crate) fn from_replica(error: ReplicaError, convert: impl FnOnce(ReplicaError) -> Self) -> Self {
        match &error {
            ReplicaError::Store(StoreError::Io { cause, .. }) if is_out_of_space(cause) => {
                Self::DiskFull(error.to_string())
            }
            _ => convert(error),
        }
    }

    pub(crate) fn from_panic(thread: &str, payload: &(dyn Any + Send)) -> Self {
        let message = payload.downcast_ref::<&str>().copied().or(payload.downcast_ref::<String>().map(String::as_str));
        Self::Panic { thread: thread.into(), message: message.unwrap_or("no message").into() }
    }
}

/// Returns whether `error` is caused by a full file system, a quota or the limit of the file size.
pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge)
}
