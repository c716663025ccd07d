//! The flat data directory of a replica.
//!
//! The store assumes only this much about a power loss: data is durable after [`File::sync`], names are durable
//! after [`FileSystem::sync_directory`], a rename is atomic, and a write never damages bytes outside its range.

#[cfg(target_os = "linux")]
mod claims;
mod directory;
mod lock;
mod memory;
mod os;
mod scratch;
mod slow_reads;
mod space;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub(crate) use directory::{Directory, NamedFile};
pub use lock::LockedFile;
pub use memory::{MemoryFileSystem, MemorySnapshot};
pub use os::OsFileSystem;
pub use scratch::ScratchFileSystem;
pub use slow_reads::SlowReadFileSystem;
pub use space::DiskSpace;

/// A background writer syncs after this many bytes, so that a sync of the log never queues behind a large one.
pub(crate) const SYNC_INTERVAL_BYTES: u64 = 1 << 20;

/// A directory without subdirectories.
pub trait FileSystem: Send + Sync {
    /// Creates an empty file, which replaces any file of that name.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Opens an existing file for reading and writing.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Returns the names of all files, sorted.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Atomically renames `from`, replacing any file named `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a name. Open handles of the file stay valid.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Makes all earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// Measures the space, and tells the other replicas on the file system that the directory needs `required_bytes`.
    /// Returns `None` if the file system has no size. The cost is linear in the number of files and of those replicas.
    fn measure_space(&self, _required_bytes: u64) -> io::Result<Option<DiskSpace>> {
        Ok(None)
    }

    /// Returns only [`DiskSpace::available_bytes`], in constant time, or `None` if it is unknown.
    fn measure_available_bytes(&self) -> Option<u64> {
        None
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Fills `buffer` from `offset` without waiting for the disk. Returns false if that is known to be impossible, and
    /// `None` if [`Self::read_at`] has to find out.
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> Option<bool>;

    /// Starts to read `range` into the cache of the operating system, if it can.
    fn prefetch_range(&self, _range: Range<u64>) {}

    /// Calls `read`, which reads this file once, and returns how long it has waited.
    fn measure_read(&self, read: &mut dyn FnMut()) -> Duration {
        let start_time = Instant::now();
        read();
        start_time.elapsed()
    }

    /// Writes all of `data` at `offset`, extending the file if needed.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Makes the data and the length durable.
    fn sync(&self) -> io::Result<()>;
}
