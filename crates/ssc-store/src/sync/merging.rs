//! Computes tables of the next checkpoint from local ones, so that they need not be fetched.

use std::collections::BTreeSet;

use ssc_types::Digest;

use crate::StoreError;
use crate::blob::{StagedBlob, list_complete_blobs, remove_temporary_files};
use crate::checkpoint::{Manifest, Merge};
use crate::file_system::Directory;
use crate::job_scope::JobToken;
use crate::table::Geometry;
use crate::tree::run_merge_step;

/// Runs each merge step of `manifest` as far as its inputs are local, and returns the tables of `successor` that this has
/// installed. An output counts only if `successor` lists its digest, so the inputs need no verification.
///
/// The output that reaches a missing input starts like the listed table, so it becomes the partial blob of that table.
pub(super) fn run_local_merge_steps(
    directory: &Directory,
    geometry: Geometry,
    manifest: &Manifest,
    successor: &Manifest,
    token: &JobToken,
) -> Result<Vec<StagedBlob>, StoreError> {
    let expected_blobs: BTreeSet<Digest> = successor.iter_tables().map(|table| table.digest).collect();
    let previous_blobs: BTreeSet<Digest> = manifest.iter_tables().map(|table| table.digest).collect();
    let (local_blobs, mut manifest, mut installed) = (list_complete_blobs(directory)?, manifest.clone(), Vec::new());
    // A step depends on the levels after its own, which are still complete when it runs.
    for level_index in 0..manifest.levels.len() {
        let Some(merge) = &mut manifest.levels[level_index].merge else { continue };
        remove_later_inputs(merge, successor);
        let missing_inputs = merge.inputs.iter().flatten().filter(|table| !local_blobs.contains(&table.digest));
        // The outputs below the first missing input do not depend on it, and keep what the sync has fetched of that range.
        let mut straddling_output = None;
        if let Some(end_key) = missing_inputs.map(|table| table.first_key.clone()).min() {
            let missing_outputs = successor.iter_tables().filter(|table| {
                !local_blobs.contains(&table.digest)
                    && !previous_blobs.contains(&table.digest)
                    && (&merge.next_key..&end_key).contains(&&table.first_key)
            });
            let Some(last_output) = missing_outputs.max_by_key(|table| &table.first_key) else { continue };
            straddling_output = Some(last_output).filter(|table| table.last_key >= end_key);
            merge.inputs.iter_mut().for_each(|run| run.retain(|table| table.first_key < end_key));
        }
        let extension = match run_merge_step(directory, geometry, &manifest, level_index, token) {
            Err(StoreError::CorruptFile(_)) => continue,
            result => result?,
        };
        if let Some(expected) = straddling_output
            && let Some(table) = extension.iter_written_tables().find(|table| table.first_key == expected.first_key)
            && let Some(blob) = extension.staged_blobs.iter().find(|blob| blob.digest == table.digest)
        {
            blob.copy_to_partial_blob(directory, expected.digest, expected.get_length())?;
        }
        for blob in extension.staged_blobs.into_iter().filter(|blob| expected_blobs.contains(&blob.digest)) {
            blob.install(directory)?;
            installed.push(blob);
        }
    }
    remove_temporary_files(directory).map(|()| installed)
}

/// Removes the tables from `merge` that begin after the key at which it continues in `successor`.
fn remove_later_inputs(merge: &mut Merge, successor: &Manifest) {
    let last_table = merge.inputs.iter().filter_map(|run| run.last()).max_by_key(|table| &table.last_key);
    let mut continued = successor.levels.iter().filter_map(|level| level.merge.as_ref());
    let is_same_merge = |other: &&Merge| other.inputs.iter().any(|run| run.last() == last_table);
    if let Some(Merge { next_key, .. }) = continued.find(is_same_merge).filter(|other| other.next_key > merge.next_key)
    {
        merge.inputs.iter_mut().for_each(|run| run.retain(|table| table.first_key <= *next_key));
    }
}
