//! The paths of a replica's files, relative to the directory of the cluster file.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use ssc_client::{FileError, sync_parent_directory};
use ssc_types::ReplicaId;

/// Permits the initialization of a host, which deletes it. No replica starts while it exists.
pub const PERMIT_FILE: &str = "keys/uninitialized";

/// Returns the default key file of `replica`.
pub fn build_key_path(directory: &Path, replica: ReplicaId) -> PathBuf {
    directory.join(format!("keys/{replica}.key"))
}

/// Returns the default data directory of `replica`.
pub fn build_data_path(directory: &Path, replica: ReplicaId) -> PathBuf {
    directory.join(format!("data/{replica}"))
}

/// Fails while the host of `cluster_path` can still be initialized.
pub fn ensure_initialized(cluster_path: &Path) -> Result<(), FileError> {
    let cause = "this host is not initialized; run `ssc node init` if its replicas have never run, or \
                 `ssc node init --replacement` if it replaces a lost host";
    if cluster_path.with_file_name(PERMIT_FILE).exists() { Err(FileError::new(cluster_path, cause)) } else { Ok(()) }
}

/// Durably creates `path` and its missing ancestors.
pub fn create_directory(path: &Path, mode: u32) -> Result<(), FileError> {
    let create = || {
        let path = std::path::absolute(Path::new(".").join(path))?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        DirBuilder::new().recursive(true).mode(mode).create(&path)?;
        path.ancestors().take(missing_count).try_for_each(sync_parent_directory)
    };
    create().map_err(|error| FileError::new(path, format_args!("cannot create the directory: {error}")))
}
