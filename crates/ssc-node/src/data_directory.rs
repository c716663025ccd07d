//! The version marker of a data directory, which keeps a build from opening the log of one with other execution rules.
//!
//! The marker is an empty file, so no damage to the content of files can change it. Version 1 wrote none, and
//! without one the log names the version.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ssc_replica::{Replica, get_build_version};
use ssc_store::{FileSystem, Log, LogSettings, MemoryFileSystem, OsFileSystem, is_blob_name, is_log_name};
use ssc_types::{Digest, FIRST_UPGRADABLE_VERSION, PROTOCOL_VERSION};

const VERSION_3_MARKER_NAME: &str = "protocol-3-1e6c2f9adebdd702";
const VERSION_2_MARKER_NAME: &str = "protocol-2-ae5dc46244358641";
const BACKUP_PREFIX: &str = "version-";
const MARKER_PREFIX: &str = "protocol-";

/// Which build has written a data directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum DirectoryVersion {
    /// The directory is missing, or has neither a log nor a checkpoint.
    Empty,
    /// The release with this protocol version, which needs an offline migration.
    Released(u32),
    /// An offline migration has not finished, and has left no marker.
    Migrating,
    /// A build with the execution rules of this one.
    Current,
    /// A release with this other version, which an upgrade connects with that of this build.
    Upgradable(u32),
    /// Another build, with the name of its marker.
    Other(String),
}

/// Returns a digest of the results of a reference workload, which a test of `ssc-execution` keeps current.
pub fn get_execution_fingerprint() -> u64 {
    let fingerprint = u64::from_str_radix(include_str!("execution_fingerprint.txt").trim(), 16);
    // The release for tests has other rules.
    fingerprint.expect("the fingerprint is hexadecimal") ^ u64::from(get_build_version() - PROTOCOL_VERSION)
}

/// Returns the name of the subdirectory in which an offline migration keeps the files of protocol `version`.
fn build_backup_name(version: u32) -> String {
    format!("{BACKUP_PREFIX}{version}")
}

/// Returns whether an offline migration creates a subdirectory `name`, for the files of an earlier version or the votes on a block.
fn is_backup_name(name: &str) -> bool {
    let name = name.strip_suffix(".partial").unwrap_or(name);
    let strip_version = |version| name.strip_prefix(&format!("{}-", build_backup_name(version)));
    (1..=FIRST_UPGRADABLE_VERSION).filter_map(strip_version).any(|digest| digest.parse::<Digest>().is_ok())
        || (1..FIRST_UPGRADABLE_VERSION).any(|version| name == build_backup_name(version))
}

fn build_marker_name() -> String {
    format!("{MARKER_PREFIX}{}-{:016x}", get_build_version(), get_execution_fingerprint())
}

/// Returns whether `name` is the version marker of any build.
fn is_marker_name(name: &str) -> bool {
    parse_marker_version(name).is_some()
}

fn parse_marker_version(name: &str) -> Option<u32> {
    let (version, fingerprint) = name.strip_prefix(MARKER_PREFIX)?.split_once('-')?;
    <[u8; 8] as hex::FromHex>::from_hex(fingerprint).ok().and(version.parse().ok())
}

/// Returns the version of the data directory at `path`.
pub(crate) fn read_directory_version(path: &Path) -> io::Result<DirectoryVersion> {
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(DirectoryVersion::Empty),
        entries => entries?,
    };
    let mut names = Vec::new();
    for entry in entries {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if let Some(version) = parse_marker_version(&name) {
            return Ok(if name == build_marker_name() {
                DirectoryVersion::Current
            } else if name == VERSION_2_MARKER_NAME {
                DirectoryVersion::Released(2)
            } else if name == VERSION_3_MARKER_NAME {
                DirectoryVersion::Released(3)
            } else if version >= FIRST_UPGRADABLE_VERSION && version != get_build_version() {
                DirectoryVersion::Upgradable(version)
            } else {
                DirectoryVersion::Other(name)
            });
        }
        if name == "checkpoint" || is_log_name(&name) {
            names.push(name);
        }
    }
    if names.is_empty() { Ok(DirectoryVersion::Empty) } else { read_unmarked_version(path, &names) }
}

/// `names` are the checkpoint pointer and the log segments at `path`.
fn read_unmarked_version(path: &Path, names: &[String]) -> io::Result<DirectoryVersion> {
    let pointer = names.iter().find(|name| *name == "checkpoint").map(|name| fs::read(path.join(name))).transpose()?;
    // It starts with its format version, or with 0 during a migration.
    let has_newer_pointer = match pointer.as_deref() {
        Some([0, 0, 0, 0, ..]) => return Ok(DirectoryVersion::Migrating),
        Some([1, 0, 0, 0, ..]) => return Ok(DirectoryVersion::Released(1)),
        pointer => matches!(pointer, Some([2, 0, 0, 0, ..])),
    };
    // Opening a log writes to it.
    let (copy, mut log_version) = (Arc::new(MemoryFileSystem::default()), None);
    for name in names {
        copy.create_file(name)?.write_at(0, &fs::read(path.join(name))?)?;
    }
    Log::open(copy, LogSettings::default(), |_, record| {
        // The tag of a safety record, and its first field.
        if let [0, version, ..] = record[..] {
            log_version = Some(u32::from(version));
        }
    })
    .map_err(io::Error::other)?;
    Ok(match log_version {
        Some(version @ 1..FIRST_UPGRADABLE_VERSION) => DirectoryVersion::Released(version),
        // All later versions share this log format. Their key files and their states name the version.
        Some(FIRST_UPGRADABLE_VERSION) => DirectoryVersion::Current,
        None if !has_newer_pointer => DirectoryVersion::Released(1),
        _ => DirectoryVersion::Other(format!("its file {MARKER_PREFIX}* is missing")),
    })
}

/// Returns the steps that take a data directory of the released protocol `version` to that of this build.
fn describe_migration(version: u32) -> String {
    let first_step = match version < 3 {
        true => format!("`ssc-v3 migrate --old-binary ./ssc-v{version}` on all hosts, and then "),
        false => String::new(),
    };
    format!(
        "it has protocol version {version}, but this build runs version {PROTOCOL_VERSION}; stop all replicas of the cluster, and \
         run {first_step}`ssc-v4 migrate --old-binary ./ssc-v3` on all hosts, with the --cluster of the replicas. Then start them \
         with ssc-v4, and run `ssc-v4 cluster upgrade 5`. ssc-vN is the binary of version N; see docs/upgrading.md"
    )
}

/// Fails unless this build may open the data directory at `path`. It changes nothing.
pub(crate) fn check_directory_version(path: &Path) -> io::Result<DirectoryVersion> {
    let cause = match read_directory_version(path)? {
        DirectoryVersion::Released(version) => describe_migration(version),
        DirectoryVersion::Migrating => {
            "its offline migration is unfinished; repeat `migrate` with the binary that began it; see docs/upgrading.md"
                .into()
        }
        DirectoryVersion::Upgradable(version) => {
            format!(
                "it has protocol version {version}, but this build runs version {}; run ssc-v{version}",
                get_build_version()
            )
        }
        DirectoryVersion::Other(name) => format!(
            "a build with other execution rules wrote it ({name}), and this build has {}; run the build that wrote it",
            build_marker_name()
        ),
        version => return Ok(version),
    };
    Err(io::Error::new(ErrorKind::InvalidData, format!("cannot open data directory {}: {cause}", path.display())))
}

/// Durably marks the directory of `file_system` as written by this build.
fn write_version_marker(file_system: &OsFileSystem) -> io::Result<()> {
    file_system.create_file(&build_marker_name())?.sync()?;
    file_system.sync_directory()
}

/// Creates the data directory at `path` if needed, locks it and checks its version.
pub fn open_data_directory(path: &Path) -> io::Result<OsFileSystem> {
    let file_system = OsFileSystem::open(path)?;
    check_directory_version(path)?;
    claim_data_directory(path, &file_system)?;
    Ok(file_system)
}

/// As [`open_data_directory`], but also for a directory of an earlier version that can upgrade. It changes no marker.
pub(crate) fn lock_data_directory(path: &Path) -> io::Result<OsFileSystem> {
    let file_system = OsFileSystem::open(path)?;
    check_upgradable_version(path).map(|()| file_system)
}

/// Fails unless this build may open the data directory at `path`, or take it over from an earlier version.
pub(crate) fn check_upgradable_version(path: &Path) -> io::Result<()> {
    match read_directory_version(path)? {
        DirectoryVersion::Upgradable(version) if version < get_build_version() => Ok(()),
        _ => check_directory_version(path).map(drop),
    }
}

/// Gives the locked directory at `path` the marker of this build, which atomically replaces that of an earlier version.
pub(crate) fn claim_data_directory(path: &Path, file_system: &OsFileSystem) -> io::Result<()> {
    if path.join(build_marker_name()).try_exists()? {
        return Ok(());
    }
    match file_system.list_files()?.into_iter().find(|name| is_marker_name(name)) {
        Some(name) => file_system.rename_file(&name, &build_marker_name()).and_then(|()| file_system.sync_directory()),
        None => write_version_marker(file_system),
    }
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
        if name == "checkpoint" || is_log_name(&name) || is_blob_name(&name) {
            fs::rename(path.join(&name), path.join(&archive_name).join(&name))?;
        }
    }
    archive.sync_directory()?;
    tracing::error!("the blocks up to height {height} are now in {}", path.join(archive_name).display());
    file_system.sync_directory()
}

/// The subdirectories that migrations have left in a data directory, until their deletion has started.
pub(crate) struct MigrationBackup(Vec<PathBuf>);

impl MigrationBackup {
    pub(crate) fn find(data_path: &Path) -> Self {
        let entries = fs::read_dir(data_path).into_iter().flatten().flatten();
        let backups =
            entries.filter(|entry| is_backup_name(&entry.file_name().to_string_lossy()) && entry.path().is_dir());
        Self(backups.map(|entry| entry.path()).collect())
    }

    /// Once a block after the migration is certified, the migration cannot be cancelled, and the files only take space.
    pub(crate) fn delete_if_obsolete(&mut self, replica: &Replica) {
        if self.0.is_empty() || !replica.follows_certified_block() {
            return;
        }
        let paths = std::mem::take(&mut self.0);
        let delete_files = move || {
            for path in paths {
                // The rename keeps an incomplete backup from being restored.
                let partial_path = path.with_extension("partial");
                if let Err(error) = fs::rename(&path, &partial_path).and_then(|()| fs::remove_dir_all(partial_path)) {
                    tracing::warn!("cannot delete {}: {error}", path.display());
                }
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
    fn foreign_files_have_no_version_and_stay_out_of_an_abandoned_history() {
        let directory = tempfile::tempdir().unwrap();
        let foreign_paths = ["log-notes", "state-notes", "protocol-notes"].map(|name| directory.path().join(name));
        foreign_paths.iter().for_each(|path| fs::write(path, "notes").unwrap());
        assert_eq!(read_directory_version(directory.path()).unwrap(), DirectoryVersion::Empty);
        fs::write(directory.path().join("log-0000000000000001"), "").unwrap();
        archive_abandoned_history(directory.path(), 1).unwrap();
        assert!(directory.path().join("abandoned-1/log-0000000000000001").exists());
        assert!(foreign_paths.iter().all(|path| path.exists()));
    }

    #[test]
    fn migration_backup_has_only_the_directories_that_a_migration_creates() {
        let directory = tempfile::tempdir().unwrap();
        let votes_name = format!("version-4-{}", Digest::default());
        let own_paths = ["version-2", "version-2.partial", &votes_name, &format!("{votes_name}.partial")]
            .map(|name| directory.path().join(name));
        let foreign_paths = ["version-", "version-2-keys", "version-2.bak", "version-02", "version-4", "version-4-00"]
            .map(|name| directory.path().join(name));
        own_paths.iter().chain(&foreign_paths).for_each(|path| fs::create_dir(path).unwrap());
        fs::write(directory.path().join("version-1"), "notes").unwrap();
        let MigrationBackup(mut paths) = MigrationBackup::find(directory.path());
        paths.sort();
        assert_eq!(paths, own_paths);
    }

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
