//! The part of a scrub that only the process can see: the copies of the log and the state in its data directory.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use ssc_store::{is_blob_name, is_log_name};
use ssc_types::AdminError;

/// Fails while a subdirectory of `data_path` has a log or a state file, as those of a trial and of an abandoned history do. A
/// scrub deletes none, because they may hold the only copy of acknowledged updates.
pub(crate) fn check_file_copies(data_path: &Path) -> Result<(), AdminError> {
    Err(AdminError::Failed(match find_copy_directory(data_path) {
        Ok(None) => return Ok(()),
        Ok(Some(path)) => format!(
            "{} has earlier files; wait for the end of a trial, and delete any other such directory once you no longer need it",
            path.display()
        ),
        Err(error) => format!("cannot list the files of {}: {error}", data_path.display()),
    }))
}

fn find_copy_directory(data_path: &Path) -> io::Result<Option<PathBuf>> {
    for entry in fs::read_dir(data_path)? {
        let path = entry?.path();
        let entries = match fs::read_dir(&path) {
            Ok(entries) => entries,
            // The replica can read each directory that it has created, unlike `lost+found`.
            Err(error) => match error.kind() {
                ErrorKind::NotADirectory | ErrorKind::NotFound | ErrorKind::PermissionDenied => continue,
                _ => return Err(error),
            },
        };
        for entry in entries {
            if entry?.file_name().to_str().is_some_and(|name| is_log_name(name) || is_blob_name(name)) {
                return Ok(Some(path));
            }
        }
    }
    Ok(None)
}
