//! The errors of the store.

use std::io;

use ssc_types::{Digest, StateError};

use crate::LogPosition;

/// A failure of the local disk, or damaged data on it.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The operating system reported an error. After a failed write or sync the process must stop.
    #[error("cannot {operation} {name} in the data directory: {cause}")]
    Io {
        /// The operation that failed.
        operation: &'static str,
        /// The name of the file.
        name: String,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// An intact file has a format that this build does not support.
    #[error("{name} has format version {version}, which this build does not support; run a newer build")]
    UnsupportedVersion {
        /// The name of the file.
        name: String,
        /// The format version of the file.
        version: u32,
    },
    /// The log segment with this name has an unreadable page, and `may_erase_unreadable_pages` is not set.
    #[error(
        "{0} has an unreadable page; it may be the last copy, so it is repaired only while 2f + 1 other members serve"
    )]
    UnreadableSegment(String),
    /// The log holds no intact record at this position.
    #[error("the log record at {0} is corrupt")]
    CorruptRecord(LogPosition),
    /// The record at this position has been trimmed.
    #[error("the log record at {0} has been trimmed")]
    TrimmedRecord(LogPosition),
    /// The state file with this digest is damaged or missing, and must be fetched from a peer.
    #[error("state file {0} is corrupt or missing")]
    CorruptFile(Digest),
    /// The file that names the durable checkpoint is damaged.
    #[error("the checkpoint pointer is corrupt")]
    CorruptPointer,
}

impl From<StoreError> for StateError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::CorruptFile(digest) => Self::CorruptFile(digest),
            error => Self::Io(error.to_string()),
        }
    }
}

/// Adds the operation and the file name to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, name: &str) -> Result<T, StoreError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, name: &str) -> Result<T, StoreError> {
        self.map_err(|cause| StoreError::Io { operation, name: name.to_owned(), cause })
    }
}
