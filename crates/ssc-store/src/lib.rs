//! The durable data of a replica: the log, the state tree, checkpoints and state sync.
//!
//! The crate starts no threads and only a file system reads a clock. Slow work is returned as `Send` jobs, which a node runs on
//! threads and the simulator runs at times of its choice. All I/O goes through [`FileSystem`].
//!
#![doc = include_str!("storage.md")]

mod archive;
mod blob;
mod checkpoint;
mod error;
mod file_system;
mod job_pacing;
mod job_scope;
mod log;
mod sync;
mod table;
mod tree;

pub use archive::{OpenStateFile, StateFile, select_checkpoint};
pub use blob::{is_blob_name, is_unfinished_name};
pub use checkpoint::{SYNC_MARKER_NAME, has_readable_checkpoint, read_checkpoint_height, read_sync_target};
pub use error::StoreError;
pub use file_system::{
    DiskSpace, File, FileSystem, LockedFile, MemoryFileSystem, MemorySnapshot, OsFileSystem, ScratchFileSystem,
    SlowReadFileSystem,
};
pub use log::{
    Log, LogJob, LogJobResult, LogPosition, LogRecovery, LogSettings, MAX_RECORD_BYTES, is_log_name, is_spare_name,
    scan_log,
};
pub use sync::{BlobPart, ServeJob, StateSync, SyncJob, SyncJobResult, SyncRequest, SyncResponse, SyncSettings};
pub use table::{DiskWaitObserver, count_disk_waits, get_thread_disk_wait, set_disk_wait_observer};
pub use tree::{
    BlockInfo, BlockSummary, CheckpointBacklog, FullMergeStep, MAX_PIN_COUNT, PinCommand, ReadSampleRequest,
    RecordedWrite, SizeScale, StateEntry, StateTree, TreeJob, TreeJobResult, TreeSettings, TreeStatistics,
    WRITE_SET_KIND, WriteApplier, WriteSet, estimate_headroom_bytes,
};
