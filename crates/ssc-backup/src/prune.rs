//! Deletes old backups, and the files that no remaining backup needs.
//!
//! **Invariant:** a backup among the newest `kept_count` stays whole, also if the listing omits its index. So a file is not
//! garbage merely because no listed index names it. It must belong to a deleted backup, or be older than all kept ones. A later
//! backup that shares such a file also shares it with the oldest kept one, because a table that has left the state does not return.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use ssc_store::StateFile;
use ssc_types::Digest;

use crate::index::{GroupIndex, build_index_name};
use crate::store::{StoredFile, build_file_name};
use crate::{BackupId, BackupStore, Progress};

const DELETION_CONCURRENCY: usize = 16;
/// By how much a file that no listed index names must precede the kept indices. It covers backups that ran at the same time,
/// and a copy of the store, whose files get new times in any order.
const MIN_ORPHAN_AGE: Duration = Duration::from_hours(24);

/// What a prune has deleted.
pub struct PruneReport {
    /// The backups.
    pub deleted_backups: Vec<BackupId>,
    /// The size of the files.
    pub deleted_bytes: u64,
    /// The size of the files that stay although no listed backup uses them.
    pub unlisted_bytes: u64,
}

async fn list_group_files(store: &BackupStore, group: &GroupIndex) -> Result<Vec<Digest>> {
    let (checkpoint, mut digests) = (group.checkpoint, group.log_parts.clone());
    if checkpoint.height > 0 {
        let manifest = StateFile::verify(checkpoint.root, store.read_object(&build_file_name(checkpoint.root)).await?)?;
        digests.extend(manifest.list_tables(checkpoint)?.iter().map(|(digest, _)| digest));
        digests.push(checkpoint.root);
    }
    Ok(digests)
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
        for digest in list_group_files(store, group).await.with_context(|| describe_refusal(id))? {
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
    let mut old_files = BTreeSet::new();
    for group in old_backups.iter().flat_map(|backup| &backup.groups) {
        // The files of a damaged backup are deleted for their age.
        old_files.extend(list_group_files(store, group).await.unwrap_or_default());
    }
    // With fewer backups than `kept_count`, an unlisted one of any age would have to stay.
    let mut indices = store.list_objects("backups").await?;
    indices
        .retain(|index| kept_backups.iter().any(|backup| index.location.as_ref() == build_index_name(backup.get_id())));
    let oldest_time = indices.iter().map(|index| SystemTime::from(index.last_modified)).min();
    let orphan_deadline =
        oldest_time.filter(|_| indices.len() == kept_count.get()).and_then(|time| time.checked_sub(MIN_ORPHAN_AGE));
    let (unused_files, unlisted_files): (Vec<_>, Vec<_>) = unused_files
        .into_iter()
        .partition(|(digest, file)| old_files.contains(digest) || Some(file.modification_time) < orphan_deadline);
    let deleted_backups = Vec::from_iter(old_backups.iter().map(|backup| backup.get_id()));
    for id in &deleted_backups {
        store.delete_object(&build_index_name(*id)).await?;
    }
    let [deleted_bytes, unlisted_bytes] =
        [&unused_files, &unlisted_files].map(|files| files.iter().map(|(_, file)| file.length).sum());
    progress.add_total_bytes(deleted_bytes);
    let delete_file = async |(digest, StoredFile { length, .. })| {
        store.delete_file(digest).await.map(|()| progress.finish_file(length, false))
    };
    stream::iter(unused_files).map(delete_file).buffer_unordered(DELETION_CONCURRENCY).try_collect::<()>().await?;
    store.delete_partial_files()?;
    Ok(PruneReport { deleted_backups, deleted_bytes, unlisted_bytes })
}
