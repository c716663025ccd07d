//! A disposable copy of a data directory, through which the original is never written.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::os::lock_directory;
use super::{File, FileSystem, LockedFile, OsFileSystem};
use crate::blob::BLOB_PREFIX;

/// Holds copies of the log, and symbolic links to the state files, which it opens for reading only.
pub struct ScratchFileSystem {
    path: PathBuf,
    scratch: OsFileSystem,
    /// Keeps a replica from starting, and so from deleting a state file.
    _source_lock: LockedFile,
}

impl ScratchFileSystem {
    /// Copies the data directory `source_path`, on which no replica may run, into the empty directory `path`.
    pub fn create(source_path: &Path, path: &Path) -> io::Result<Self> {
        let source_path = std::path::absolute(source_path)?;
        let (source_lock, scratch) = (lock_directory(&source_path)?, OsFileSystem::open(path)?);
        for entry in fs::read_dir(&source_path)? {
            let entry = entry?;
            let copy_path = path.join(entry.file_name());
            if entry.file_name().as_encoded_bytes().starts_with(BLOB_PREFIX.as_bytes()) {
                std::os::unix::fs::symlink(entry.path(), copy_path)?;
            } else if entry.path().is_file() {
                io::copy(&mut fs::File::open(entry.path())?, &mut fs::File::create_new(copy_path)?)?;
            }
        }
        Ok(Self { path: path.into(), scratch, _source_lock: source_lock })
    }
}

impl FileSystem for ScratchFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        // Truncation would follow a link.
        match self.remove_file(name) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => self.scratch.create_file(name),
        }
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.path.join(name);
        if path.is_symlink() { Ok(Arc::new(fs::File::open(path)?)) } else { self.scratch.open_file(name) }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.scratch.list_files()
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.scratch.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.scratch.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_operation_reaches_the_source() {
        let [source, scratch] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let names = ["log-1", "state-1", "state-2", "state-3"];
        names.iter().for_each(|name| fs::write(source.path().join(name), "old").unwrap());
        let file_system = ScratchFileSystem::create(source.path(), scratch.path()).unwrap();
        assert_eq!(OsFileSystem::open(source.path()).unwrap_err().kind(), ErrorKind::WouldBlock);
        file_system.open_file("log-1").unwrap().write_at(0, b"new").unwrap();
        assert!(file_system.open_file("state-1").unwrap().write_at(0, b"new").is_err());
        file_system.create_file("state-1").unwrap().write_at(0, b"new").unwrap();
        file_system.rename_file("state-1", "state-2").unwrap();
        file_system.remove_file("state-3").unwrap();
        assert_eq!(file_system.list_files().unwrap(), ["log-1", "state-2"]);
        assert_eq!(names.map(|name| fs::read(source.path().join(name)).unwrap()), [b"old"; 4]);
    }
}
