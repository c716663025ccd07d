//! History files, which store registry records. They need no trust, because every record is verified when it is read.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ssc_crypto::RegistryHistory;
use ssc_types::{Registry, RegistryRecord, codec};

use crate::files::replace_file_with_mode;
use crate::{FileError, load_registry};

/// The start of a history file, with the version of its format.
const PREFIX: &[u8] = b"ssc-history-1\n";

/// Returns the path of the history file that belongs to a cluster file or to the key file of a replica.
pub fn build_history_path(path: &Path) -> PathBuf {
    path.with_added_extension("history")
}

/// Reads a cluster file. Returns its registry, and the history with the records of the history file beside it.
///
/// It skips the history file of another cluster, such as the one from before a restore, which has no record for this one.
pub fn load_history(cluster_path: &Path) -> Result<(Arc<Registry>, RegistryHistory), FileError> {
    let registry = Arc::new(load_registry(cluster_path)?);
    let (mut history, path) = (registry.clone().into(), build_history_path(cluster_path));
    let records = read_records(&path)?;
    let mut clusters = records.iter().filter_map(|record| match record {
        RegistryRecord::Update(signed) => Some(signed.update.cluster),
        RegistryRecord::Handover(..) => None,
    });
    // A file in which one update names this cluster is damaged instead.
    let is_foreign = clusters.clone().next().is_some() && clusters.all(|cluster| cluster != registry.cluster);
    if !is_foreign {
        add_records(&path, records, &mut history)?;
    }
    Ok((registry, history))
}

/// Adds the records of the history file at `path`, if it exists, to `history`.
pub fn merge_history_file(path: &Path, history: &mut RegistryHistory) -> Result<(), FileError> {
    add_records(path, read_records(path)?, history)
}

fn build_content_error(path: &Path, cause: impl std::fmt::Display) -> FileError {
    FileError::new(path, format_args!("{cause}; delete the file, or replace it with that of another host"))
}

fn read_records(path: &Path) -> Result<Vec<RegistryRecord>, FileError> {
    let content = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.map_err(|error| FileError::new(path, format_args!("cannot read the file: {error}")))?,
    };
    let encoded = content.strip_prefix(PREFIX);
    let encoded = encoded.ok_or_else(|| build_content_error(path, "this is not a history file of format 1"))?;
    codec::decode(encoded).map_err(|error| build_content_error(path, error))
}

fn add_records(path: &Path, records: Vec<RegistryRecord>, history: &mut RegistryHistory) -> Result<(), FileError> {
    let result = records.into_iter().try_for_each(|record| history.add_record(record).map(drop));
    result.map_err(|error| build_content_error(path, error))
}

/// Durably and atomically creates or replaces a history file. Records are public, so every user may read it.
pub fn save_history(path: &Path, history: &RegistryHistory) -> Result<(), FileError> {
    replace_file_with_mode(path, &[PREFIX, &codec::encode(history.get_records())].concat(), Some(0o644))
}
