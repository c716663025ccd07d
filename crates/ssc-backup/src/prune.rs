//! Deletes old backups, and the files that no remaining backup needs.

use std::num::NonZeroUsize;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use ssc_store::StateFile;

use crate::index::build_index_name;
use crate::store::build_file_name;
use crate::{BackupId, BackupStore, Progress};

const DELETION_CONCURRENCY: usize = 16;

/// What a prune has deleted.
pub struct PruneReport {
    /// The backups.
    pub deleted_backups: Vec<BackupId>,
    /// The size of the files.
    pub deleted_bytes: u64,
}

/// Deletes all but the newest `kept_count` backups. The caller holds [`crate::LockKind::Prune`].
///
/// It deletes nothing if there is no index or an invalid one, if a backup that would stay lacks a file, or if it would delete a backup
/// while the newest has a damaged file. Indices are deleted before files, so an interruption leaves no incomplete backup.
pub async fn prune_backups(store: &BackupStore, kept_count: NonZeroUsize, progress: &Progress) -> Result<PruneReport> {
    let describe_refusal =
        |id| format!("nothing is pruned; to give up backup {id}, delete {}/{}", store.location, build_index_name(id));
    let backups =
        store.list_backups().await?.into_iter().map(|(id, backup)| backup.with_context(|| describe_refusal(id)));
    let backups = backups.collect::<Result<Vec<_>>>()?;
    let (old_backups, kept_backups) = backups.split_at(backups.len().saturating_sub(kept_count.get()));
    let files = store.list_files().await?;
    ensure!(
        !backups.is_empty() || files.is_empty(),
        "nothing is pruned: {}/backups lists no index, so the use of {} files is unknown",
        store.location,
        files.len()
    );
    let mut unused_files = files.clone();
    for (id, group) in kept_backups.iter().flat_map(|backup| backup.groups.iter().map(|group| (backup.get_id(), group)))
    {
        let (checkpoint, mut digests) = (group.checkpoint, group.log_parts.clone());
        if checkpoint.height > 0 {
            let bytes = store.read_object(&build_file_name(checkpoint.root)).await;
            let tables =
                bytes.and_then(|bytes| Ok(StateFile::verify(checkpoint.root, bytes)?.list_tables(checkpoint)?));
            digests.extend(tables.with_context(|| describe_refusal(id))?.iter().map(|(digest, _)| digest));
            digests.push(checkpoint.root);
        }
        for digest in digests {
            files
                .get(&digest)
                .with_context(|| format!("file {digest} is missing"))
                .with_context(|| describe_refusal(id))?;
            if !old_backups.is_empty() && backups.last().is_some_and(|newest| newest.get_id() == id) {
                store.verify_file(digest).await.with_context(|| describe_refusal(id))?;
            }
            unused_files.remove(&digest);
        }
    }
    let deleted_backups = Vec::from_iter(old_backups.iter().map(|backup| backup.get_id()));
    for id in &deleted_backups {
        store.delete_object(&build_index_name(*id)).await?;
    }
    let deleted_bytes = unused_files.values().sum();
    progress.add_total_bytes(deleted_bytes);
    let delete_file =
        async |(digest, length)| store.delete_file(digest).await.map(|()| progress.finish_file(length, false));
    stream::iter(unused_files).map(delete_file).buffer_unordered(DELETION_CONCURRENCY).try_collect::<()>().await?;
    store.delete_partial_files()?;
    Ok(PruneReport { deleted_backups, deleted_bytes })
}
