//! The durable data of a replica: the log, the state tree, checkpoints and state sync.
//!
//! The crate starts no threads and reads no clock. Slow work is returned as `Send` jobs, which a node runs on
//! threads and the simulator runs at times of its choice. All I/O goes through [`FileSystem`].

mod error;
mod file_system;
mod log;

pub use error::StoreError;
pub use file_system::{File, FileSystem, MemoryFileSystem, MemorySnapshot, OsFileSystem};
pub use log::{Log, LogJob, LogJobResult, LogPosition, LogRecovery, LogSettings, MAX_RECORD_BYTES};
