//! The errors of local clusters and of the replica process.

use std::any::Any;
use std::io;

use ssc_client::FileError;
use ssc_replica::ReplicaError;
use ssc_store::StoreError;
use ssc_transport::TransportError;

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
    /// A limit of the process is too low for a replica.
    #[error("{0}")]
    ResourceLimit(String),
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
    /// A write needs more space than the disk has, or the data directory has become read-only. A running process waits instead
    /// of ending.
    #[error("the disk is full or read-only, and the replica waits until it can write: {0}")]
    DiskFull(String),
    /// The group runs this later protocol version, whose binary takes over the process.
    #[error("the group runs protocol version {0}")]
    LaterVersion(u32),
    /// A thread panicked.
    #[error("thread {thread} panicked: {message}")]
    Panic {
        /// The name of the thread.
        thread: String,
        /// The panic message.
        message: String,
    },
    /// A second SIGINT arrived during the shutdown.
    #[error("a second SIGINT interrupted the shutdown")]
    Interrupted,
}

impl NodeError {
    /// Returns the error of a system call that was made in order to do `action`.
    pub fn from_system(action: impl Into<String>, cause: io::Error) -> Self {
        Self::System { action: action.into(), cause }
    }

    /// Returns [`Self::DiskFull`] if that is the cause of `error`, and otherwise the result of `convert`.
    pub(crate) fn from_replica(error: ReplicaError, convert: impl FnOnce(ReplicaError) -> Self) -> Self {
        match &error {
            ReplicaError::Store(StoreError::Io { cause, .. }) if is_write_refused(cause) => {
                Self::DiskFull(error.to_string())
            }
            &ReplicaError::OtherVersion { group_version, build_version } if group_version > build_version => {
                Self::LaterVersion(group_version)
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

/// Returns whether `error` lasts until an operator frees space or restores write access.
pub(crate) fn is_write_refused(error: &io::Error) -> bool {
    is_out_of_space(error)
        || matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem)
}
