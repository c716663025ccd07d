//! The version marker of a data directory, which keeps a build from opening the log of one with other execution rules.
//!
//! The marker is an empty file, so no damage to the content of files can change it. Version 1 wrote none.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use ssc_store::{FileSystem, OsFileSystem};
use ssc_types::{Header, PROTOCOL_VERSION};

/// The subdirectory in which `ssc migrate` keeps the files of version 1.
pub const MIGRATION_BACKUP_NAME: &str = "version-1";
const MARKER_PREFIX: &str = "protocol-";

/// Which build has written a data directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DirectoryVersion {
    /// The directory is missing, or has neither a log nor a checkpoint.
    Empty,
    /// Protocol version 1.
    First,
    /// A build with the execution rules of this one.
    Current,
    /// Another build, with the name of its marker.
    Other(String),
}

/// Returns a digest of the results of a reference workload, which a test of `ssc-execution` keeps current.
pub fn get_execution_fingerprint() -> u64 {
    u64::from_str_radix(include_str!("execution_fingerprint.txt").trim(), 16).expect("the fingerprint is hexadecimal")
}

fn build_marker_name() -> String {
    format!("{MARKER_PREFIX}{PROTOCOL_VERSION}-{:016x}", get_execution_fingerprint())
}

/// Returns the version of the data directory at `path`.
pub fn read_directory_version(path: &Path) -> io::Result<DirectoryVersion> {
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(DirectoryVersion::Empty),
        entries => entries?,
    };
    let mut version = DirectoryVersion::Empty;
    for entry in entries {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with(MARKER_PREFIX) {
            return Ok(if name == build_marker_name() {
                DirectoryVersion::Current
            } else {
                DirectoryVersion::Other(name)
            });
        }
        if name == "checkpoint" || name.starts_with("log-") {
            version = DirectoryVersion::First;
        }
    }
    Ok(version)
}

/// Fails unless this build may open the data directory at `path`. It changes nothing.
pub(crate) fn check_directory_version(path: &Path) -> io::Result<DirectoryVersion> {
    let cause = match read_directory_version(path)? {
        DirectoryVersion::First => format!(
            "it has protocol version 1, but this build runs version {PROTOCOL_VERSION}; stop all replicas of the cluster \
             and run `ssc migrate`"
        ),
        DirectoryVersion::Other(name) => format!(
            "a build with other execution rules wrote it ({name}), and this build has {}; run the build that wrote it",
            build_marker_name()
        ),
        version => return Ok(version),
    };
    Err(io::Error::new(ErrorKind::InvalidData, format!("cannot open data directory {}: {cause}", path.display())))
}

/// Durably marks the directory of `file_system` as written by this build.
pub fn write_version_marker(file_system: &OsFileSystem) -> io::Result<()> {
    file_system.create_file(&build_marker_name())?.sync()?;
    file_system.sync_directory()
}

/// Creates the data directory at `path` if needed, locks it and checks its version.
pub fn open_data_directory(path: &Path) -> io::Result<OsFileSystem> {
    let file_system = OsFileSystem::open(path)?;
    if check_directory_version(path)? == DirectoryVersion::Empty {
        write_version_marker(&file_system)?;
    }
    Ok(file_system)
}

/// Moves the checkpoint, the log and the state files at `path` to a new subdirectory. They hold acknowledged updates up
/// to `height` that exist nowhere else.
pub(crate) fn archive_abandoned_history(path: &Path, height: ssc_types::Height) -> io::Result<()> {
    let file_system = OsFileSystem::open(path)?;
    let mut names = (1..).map(|number| format!("abandoned-{number}"));
    let archive_name = names.find(|name| !path.join(name).exists()).expect("the range is unbounded");
    let archive = open_data_directory(&path.join(&archive_name))?;
    // The names are sorted, so a crash leaves either the newest certificate, which repeats this step, or unused files.
    for name in file_system.list_files()? {
        if name == "checkpoint" || name.starts_with("log-") || name.starts_with("state-") {
            fs::rename(path.join(&name), path.join(&archive_name).join(&name))?;
        }
    }
    archive.sync_directory()?;
    tracing::error!("the blocks up to height {height} are now in {}", path.join(archive_name).display());
    file_system.sync_directory()
}

/// The files of version 1 in a migrated directory, until their deletion has started.
pub(crate) struct MigrationBackup(Option<PathBuf>);

impl MigrationBackup {
    pub(crate) fn find(data_path: &Path) -> Self {
        Self(
            Some(data_path.join(MIGRATION_BACKUP_NAME))
                .filter(|path| path.exists() || path.with_extension("partial").exists()),
        )
    }

    /// Once a block of version 2 is certified, the migration cannot be cancelled, and the files only take space.
    pub(crate) fn delete_if_obsolete(&mut self, applied_header: Option<&Header>) {
        let is_obsolete =
            |_: &mut PathBuf| applied_header.is_some_and(|header| header.height > 0 && !header.is_migration());
        let Some(path) = self.0.take_if(is_obsolete) else { return };
        let delete_files = move || {
            // The rename keeps an incomplete backup from being restored.
            let partial_path = path.with_extension("partial");
            let renaming = if path.exists() { fs::rename(&path, &partial_path) } else { Ok(()) };
            if let Err(error) = renaming.and_then(|()| fs::remove_dir_all(partial_path)) {
                tracing::warn!("cannot delete {}: {error}", path.display());
            }
        };
        // If no thread can start, the next start of the replica repeats the attempt.
        let _ = std::thread::Builder::new().name("ssc-cleanup".into()).spawn(delete_files);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_of_the_same_version_with_other_execution_rules_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        (0..2).for_each(|_| drop(open_data_directory(directory.path()).unwrap()));
        let other_name = format!("protocol-{PROTOCOL_VERSION}-0123456789abcdef");
        fs::rename(directory.path().join(build_marker_name()), directory.path().join(&other_name)).unwrap();
        let error = open_data_directory(directory.path()).unwrap_err().to_string();
        assert!(error.contains(&format!("a build with other execution rules wrote it ({other_name})")), "{error}");
    }
}
