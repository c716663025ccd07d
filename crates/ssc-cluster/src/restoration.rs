//! The data directories of a cluster that starts from a backup.
//!
//! A data directory has the empty file `restoring-CLUSTER` until it is complete, and `restored-CLUSTER` from then on. No
//! replica runs in between, because the host still has its permit. A directory with neither file is never changed.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use ssc_client::FileError;
use ssc_node::open_data_directory;
use ssc_store::{FileSystem, OsFileSystem};
use ssc_types::ClusterId;

fn build_marker_names(cluster: ClusterId) -> [String; 2] {
    ["restoring", "restored"].map(|state| format!("{state}-{cluster}"))
}

/// Locks the data directory at `path`, and leaves it without a log. Returns `None` if its restore is complete.
pub(crate) fn begin_restore(path: &Path, cluster: ClusterId) -> Result<Option<OsFileSystem>, FileError> {
    let [restoring_name, restored_name] = build_marker_names(cluster);
    let open = || {
        let file_system = OsFileSystem::open(path)?;
        let names = file_system.list_files()?;
        if names.contains(&restored_name) {
            return Ok(None);
        }
        if !names.contains(&restoring_name) && names.iter().any(|name| name != "lost+found") {
            return Err(io::Error::new(ErrorKind::AlreadyExists, "a restore needs an empty data directory"));
        }
        file_system.create_file(&restoring_name)?;
        let mut log_names = names.iter().filter(|name| name.starts_with("log-") || name.starts_with("spare-"));
        log_names.try_for_each(|name| file_system.remove_file(name))?;
        file_system.sync_directory()?;
        drop(file_system);
        open_data_directory(path).map(Some)
    };
    open().map_err(|error| FileError::new(path, error))
}

/// Fails if the data directory at `path` has only a part of its restore.
pub(crate) fn check_no_partial_restore(path: &Path, cluster: ClusterId) -> Result<(), FileError> {
    let [restoring_name, _] = build_marker_names(cluster);
    let cause = "its restore is unfinished; repeat `ssc backup restore`, or delete this directory if its group serves";
    if path.join(restoring_name).exists() { Err(FileError::new(path, cause)) } else { Ok(()) }
}

/// Durably marks the data directory at `path` as complete.
pub(crate) fn finish_restore(path: &Path, cluster: ClusterId) -> Result<(), FileError> {
    let [restoring_path, restored_path] = build_marker_names(cluster).map(|name| path.join(name));
    let result =
        fs::rename(restoring_path, &restored_path).and_then(|()| ssc_client::sync_parent_directory(&restored_path));
    result.map_err(|error| FileError::new(path, error))
}
