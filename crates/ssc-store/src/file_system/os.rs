//! The file system of the operating system.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[cfg(target_os = "linux")]
use super::claims::SpaceClaim;
use super::{DiskSpace, File, FileSystem, LockedFile};

/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;
/// A directory is scanned until two results differ by at most this, or this many times.
const MAX_SCAN_DIFFERENCE_BYTES: u64 = 1 << 20;
const MAX_SCAN_COUNT: usize = 4;

/// A real directory, locked against other processes for as long as this value exists.
#[derive(Debug)]
pub struct OsFileSystem {
    path: PathBuf,
    directory: LockedFile,
    #[cfg(target_os = "linux")]
    claim: SpaceClaim,
}

impl OsFileSystem {
    /// Creates the directory `path` with mode 0700 if needed, and locks it.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let add_path = |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot open data directory {}: {error}", path.display()))
        };
        create_directory_durably(&path).map_err(add_path)?;
        let directory = lock_directory(&path).map_err(add_path)?;
        Ok(Self {
            #[cfg(target_os = "linux")]
            claim: SpaceClaim::open(&path).map_err(add_path)?,
            path,
            directory,
        })
    }

    fn scan_space(&self) -> io::Result<Option<DiskSpace>> {
        let mut space = DiskSpace::default();
        for entry in fs::read_dir(&self.path)? {
            match entry?.metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                metadata => space.used_bytes += metadata?.blocks() * STAT_BLOCK_BYTES,
            }
            space.file_count += 1;
        }
        Ok(self.read_available_bytes()?.map(|available_bytes| DiskSpace { available_bytes, ..space }))
    }

    /// Returns `None` if the file system has no size.
    fn read_available_bytes(&self) -> io::Result<Option<u64>> {
        let disk = rustix::fs::fstatvfs(&*self.directory)?;
        Ok((disk.f_blocks > 0).then(|| disk.f_bavail.saturating_mul(disk.f_frsize)))
    }
}

pub(super) fn lock_directory(path: &Path) -> io::Result<LockedFile> {
    match LockedFile::try_lock(fs::File::open(path)?) {
        Ok(directory) => Ok(directory),
        Err(TryLockError::WouldBlock) => Err(io::Error::new(ErrorKind::WouldBlock, "another process has locked it")),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn create_directory_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory_durably(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

impl FileSystem for OsFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut options = OpenOptions::new();
        Ok(Arc::new(options.read(true).write(true).create(true).truncate(true).open(self.path.join(name))?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OpenOptions::new().read(true).write(true).open(self.path.join(name))?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort_unstable();
        Ok(names)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn measure_available_bytes(&self) -> Option<u64> {
        self.read_available_bytes().ok()?
    }

    fn measure_space(&self, required_bytes: u64) -> io::Result<Option<DiskSpace>> {
        // A scan that overlaps a write, a rename or a deletion can be off by the size of that file.
        let get_sum = |space: &DiskSpace| space.used_bytes.saturating_add(space.available_bytes);
        let Some(mut space) = self.scan_space()? else { return Ok(None) };
        for _ in 1..MAX_SCAN_COUNT {
            let previous_sum = get_sum(&space);
            space = self.scan_space()?.unwrap_or(space);
            if get_sum(&space).abs_diff(previous_sum) <= MAX_SCAN_DIFFERENCE_BYTES {
                break;
            }
        }
        // On a file system without locks, each replica counts as the only one.
        #[cfg(target_os = "linux")]
        if let Ok(claims) = self.claim.exchange_claims(required_bytes.saturating_sub(space.used_bytes)) {
            space.other_claims = claims;
        }
        Ok(Some(space))
    }
}

impl File for fs::File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> Option<bool> {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};

        match preadv2(self, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
            Ok(length) => Some(length == buffer.len()),
            Err(errno) => (errno == Errno::AGAIN).then_some(false),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn try_read_at(&self, _: u64, _: &mut [u8]) -> Option<bool> {
        None
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        // The read that follows reports any error.
        let _ = rustix::fs::fadvise(
            self,
            range.start,
            (range.end - range.start).try_into().ok(),
            rustix::fs::Advice::WillNeed,
        );
    }

    /// A read that was only preempted counts as 0. Otherwise the threads that overlap such reads would prolong them.
    #[cfg(target_os = "linux")]
    fn measure_read(&self, read: &mut dyn FnMut()) -> std::time::Duration {
        use nix::sys::resource::{UsageWho, getrusage};

        let count_sleeps = || getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.voluntary_context_switches());
        let (sleep_count, start_time) = (count_sleeps(), std::time::Instant::now());
        read();
        let duration = start_time.elapsed();
        // Some sandboxes report no switches.
        if sleep_count > 0 && count_sleeps() == sleep_count { Default::default() } else { duration }
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_all_at(data, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_without_waiting_succeeds_only_with_all_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let file = OsFileSystem::open(directory.path()).unwrap().create_file("table").unwrap();
        file.write_at(0, b"content").unwrap();
        file.prefetch_range(0..100);
        std::thread::sleep(std::time::Duration::from_millis(1));
        assert!(file.measure_read(&mut || std::thread::sleep(std::time::Duration::from_millis(1))).as_millis() >= 1);
        let mut buffer = [0; 4];
        assert!(file.try_read_at(3, &mut buffer) != Some(true) || buffer == *b"tent");
        assert_ne!(file.try_read_at(4, &mut buffer), Some(true));
    }

    #[test]
    fn created_directory_is_private() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("data/0.1");
        OsFileSystem::open(&path).unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o700);
    }

    #[test]
    fn directory_is_locked_until_dropped() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("data/0.1");
        let first = OsFileSystem::open(&path).unwrap();
        assert_eq!(OsFileSystem::open(&path).unwrap_err().kind(), ErrorKind::WouldBlock);
        drop(first);
        OsFileSystem::open(&path).unwrap();
    }

    #[test]
    fn descriptor_of_a_forked_child_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let first = OsFileSystem::open(directory.path()).unwrap();
        // `fork` and `dup` both share the open file description, which owns the lock.
        let _inherited_descriptor = first.directory.try_clone().unwrap();
        drop(first);
        OsFileSystem::open(directory.path()).unwrap();
    }
}
