//! The file system of the operating system.

use std::fs::{self, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::{File, FileSystem};

/// A real directory, locked against other processes for as long as this value exists.
#[derive(Debug)]
pub struct OsFileSystem {
    path: PathBuf,
    directory: fs::File,
}

impl OsFileSystem {
    /// Creates the directory `path` if needed, and locks it.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let add_path = |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot open data directory {}: {error}", path.display()))
        };
        create_directory_durably(&path).map_err(add_path)?;
        let directory = lock_directory(&path).map_err(add_path)?;
        Ok(Self { path, directory })
    }
}

pub(super) fn lock_directory(path: &Path) -> io::Result<fs::File> {
    let directory = fs::File::open(path)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => Err(io::Error::new(ErrorKind::WouldBlock, "another process has locked it")),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn create_directory_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory_durably(parent)?;
    fs::create_dir_all(path)?;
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
    fn prefetch_range(&self, offset: u64, length: u64) {
        // The read that follows reports any error.
        let _ = rustix::fs::fadvise(self, offset, length.try_into().ok(), rustix::fs::Advice::WillNeed);
    }

    #[cfg(not(target_os = "linux"))]
    fn prefetch_range(&self, _: u64, _: u64) {}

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
        file.prefetch_range(0, 100);
        let mut buffer = [0; 4];
        assert!(file.try_read_at(3, &mut buffer) != Some(true) || buffer == *b"tent");
        assert_ne!(file.try_read_at(4, &mut buffer), Some(true));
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
}
