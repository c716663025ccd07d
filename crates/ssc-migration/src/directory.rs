//! The steps that change a data directory. Each can be interrupted anywhere and repeated.
//!
//! From the freeze on, the subdirectory `version-1` has a hard link to each file that version 1 left, and nothing
//! writes to those. Version 1 refuses the directory from then on, and version 2 until its marker exists.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use ssc_client::replace_file;
use ssc_node::{DirectoryVersion, MIGRATION_BACKUP_NAME, read_directory_version, write_version_marker};
use ssc_store::{OsFileSystem, ScratchFileSystem};
use tempfile::TempDir;

use crate::version1::{BLOB_PREFIX, POINTER_NAME, encode_frozen_pointer, read_log};

const WORK_PREFIX: &str = "migration-work-";
/// The first byte of a safety record in the log.
const SAFETY_RECORD_TAG: u8 = 0;

/// A data directory, locked against replicas and other migrations.
pub struct DataDirectory {
    pub path: PathBuf,
    file_system: OsFileSystem,
}

/// Returns the names of the files in the directory at `path`, without its subdirectories.
fn list_files(path: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(path).with_context(|| format!("cannot list {}", path.display()))? {
        let entry = entry?;
        names.extend(entry.file_name().into_string().ok().filter(|_| entry.path().is_file()));
    }
    Ok(names)
}

/// Durably links the files of `source` whose names pass `is_included` into `target`. It follows symbolic links.
pub fn link_files(source: &Path, target: &Path, is_included: impl Fn(&str) -> bool) -> Result<()> {
    fs::create_dir_all(target)?;
    for name in list_files(source)?.iter().filter(|name| is_included(name)) {
        fs::hard_link(fs::canonicalize(source.join(name))?, target.join(name))
            .with_context(|| format!("cannot link {name} from {} into {}", source.display(), target.display()))?;
    }
    Ok(File::open(target)?.sync_all()?)
}

pub fn is_blob(name: &str) -> bool {
    name.starts_with(BLOB_PREFIX)
}

/// Removes the directory at `path` with its content, if it exists.
fn remove_directory(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

impl DataDirectory {
    pub fn open(path: PathBuf) -> Result<Self> {
        let directory = Self { file_system: OsFileSystem::open(&path).context("stop all replicas first")?, path };
        let (owner, user) = (directory.path.metadata()?.uid(), rustix::process::geteuid().as_raw());
        ensure!(owner == user, "{} belongs to user {owner}; run the command as that user", directory.path.display());
        if let DirectoryVersion::Other(name) = directory.read_version()? {
            bail!("{} has neither version 1 nor the version of this build, but {name}", directory.path.display());
        }
        for entry in fs::read_dir(&directory.path)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(WORK_PREFIX) {
                // The old binary that an interrupted run has started may still write there.
                let _ = fs::remove_dir_all(entry.path());
            }
        }
        Ok(directory)
    }

    pub fn read_version(&self) -> Result<DirectoryVersion> {
        Ok(read_directory_version(&self.path)?)
    }

    pub fn get_backup_path(&self) -> PathBuf {
        self.path.join(MIGRATION_BACKUP_NAME)
    }

    pub fn has_backup(&self) -> bool {
        self.get_backup_path().is_dir()
    }

    pub fn has_pointer(&self) -> bool {
        self.path.join(POINTER_NAME).exists()
    }

    pub fn has_frozen_pointer(&self) -> bool {
        fs::read(self.path.join(POINTER_NAME)).is_ok_and(|content| content == encode_frozen_pointer())
    }

    /// Returns whether the directory has data of version 1 that no migration has replaced yet.
    pub fn is_pending(&self) -> Result<bool> {
        Ok(self.read_version()? == DirectoryVersion::First || self.has_frozen_pointer())
    }

    /// Returns a temporary directory on the same file system.
    pub fn create_work_directory(&self) -> Result<TempDir> {
        Ok(tempfile::Builder::new().prefix(WORK_PREFIX).tempdir_in(std::path::absolute(&self.path)?)?)
    }

    fn write_frozen_pointer(&self) -> Result<()> {
        Ok(replace_file(&self.path.join(POINTER_NAME), &encode_frozen_pointer())?)
    }

    fn sync_names(&self) -> Result<()> {
        Ok(File::open(&self.path)?.sync_all()?)
    }

    /// Creates the backup of a pending directory, and keeps version 1 from opening it.
    pub fn freeze_files(&self) -> Result<()> {
        let staged_path = self.get_backup_path().with_extension("partial");
        if !self.has_frozen_pointer() {
            // Version 1 may have run since an earlier backup.
            remove_directory(&self.get_backup_path())?;
            remove_directory(&staged_path)?;
            link_files(&self.path, &staged_path, |_| true)?;
            // A killed replica leaves records that are readable and not yet durable.
            list_files(&staged_path)?.iter().try_for_each(|name| File::open(staged_path.join(name))?.sync_all())?;
            self.sync_names()?;
            self.write_frozen_pointer()?;
        }
        if !self.has_backup() {
            fs::rename(&staged_path, self.get_backup_path())
                .with_context(|| format!("{} is missing", self.get_backup_path().display()))?;
        }
        self.sync_names()
    }

    /// Replaces all files with those of `source`. The frozen pointer is replaced last, which commits the change.
    fn replace_files(&self, source: &Path, is_current_version: bool) -> Result<()> {
        self.write_frozen_pointer()?;
        for name in list_files(&self.path)?.iter().filter(|name| *name != POINTER_NAME) {
            fs::remove_file(self.path.join(name))?;
        }
        link_files(source, &self.path, |name| name != POINTER_NAME)?;
        if is_current_version {
            write_version_marker(&self.file_system)?;
        }
        match fs::read(source.join(POINTER_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => fs::remove_file(self.path.join(POINTER_NAME))?,
            pointer => replace_file(&self.path.join(POINTER_NAME), &pointer?)?,
        }
        self.sync_names()
    }

    /// Makes the files of `source` the version 2 content of a frozen directory.
    pub fn install_files(&self, source: &Path) -> Result<()> {
        self.replace_files(source, true)
    }

    /// Returns whether the replica may have voted or answered in version 2.
    pub fn has_new_blocks(&self) -> Result<bool> {
        if self.is_pending()? {
            return Ok(false);
        }
        let work = self.create_work_directory()?;
        let (source, copy) = (work.path().join("source"), work.path().join("copy"));
        link_files(&self.path, &source, |name| !is_blob(name))?;
        let (records, is_intact) = read_log(Arc::new(ScratchFileSystem::create(&source, &copy)?))?;
        Ok(records.iter().any(|record| record.first() != Some(&SAFETY_RECORD_TAG))
            || (self.has_pointer() && !is_intact))
    }

    /// Gives the directory the files that version 1 left.
    pub fn restore_backup(&self) -> Result<()> {
        if self.has_frozen_pointer() || self.read_version()? == DirectoryVersion::Current {
            self.replace_files(&self.get_backup_path(), false)?;
        }
        remove_directory(&self.get_backup_path())
    }
}
