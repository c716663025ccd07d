//! The disk I/O of state sync. A job runs its tasks in order, and only one job is in flight.
//!
//! Beside it, one *writeback* job waits for the disk. It changes no file and no name.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use ssc_types::{CheckpointId, Digest};

use super::merging::run_local_merge_steps;
use crate::StoreError;
use crate::blob::{
    ChunkList, StagedBlob, format_blob_name, format_partial_name, remove_temporary_files, remove_unlisted_blobs,
};
use crate::checkpoint::{
    Checkpoint, SYNC_MARKER_NAME, read_pointer, read_sync_target, remove_pointer, write_checkpoint_id, write_pointer,
};
use crate::file_system::{Directory, NamedFile};
use crate::job_scope::{JobToken, ScopedResult};
use crate::table::Geometry;

/// Blocking I/O of a state sync. Pass its result to [`super::StateSync::handle_job_result`].
pub struct SyncJob {
    pub(super) token: JobToken,
    pub(super) directory: Directory,
    pub(super) geometry: Geometry,
    pub(super) tasks: Vec<Task>,
}

/// The result of a [`SyncJob`].
pub struct SyncJobResult(pub(super) ScopedResult<Vec<Output>>);

/// A blob that is being fetched or repaired. Its file ends with its chunk list.
#[derive(Clone)]
pub(super) struct PartialBlob {
    pub file: NamedFile,
    pub chunks: ChunkList,
}

pub(super) struct Writeback {
    pub digest: Digest,
    pub file: NamedFile,
}

pub(super) enum Task {
    ReadManifest(CheckpointId),
    /// Finds out which parts of a blob are on the local disk, given its chunk list if a peer has sent it.
    Inspect {
        digest: Digest,
        chunks: Option<ChunkList>,
    },
    /// Reads the local copy of a blob again, because the read error that made it count as damaged may have ended.
    Verify(Digest),
    Write {
        file: NamedFile,
        offset: u64,
        data: Bytes,
    },
    /// Reports that all chunks of a blob are in the page cache.
    FinishWrites(Writeback),
    /// Syncs a file, so that its [`Self::Install`] does not wait.
    WriteBack(Writeback),
    Install {
        digest: Digest,
        file: NamedFile,
    },
    /// Runs the merge steps between two consecutive checkpoints, as far as their inputs are local.
    Merge {
        checkpoint: Arc<Checkpoint>,
        successor: Arc<Checkpoint>,
    },
    /// Records `target` for a restart, and deletes the blobs that are neither needed nor part of a local checkpoint that is kept.
    Collect {
        target: CheckpointId,
        needed_blobs: BTreeSet<Digest>,
        keeps_local_checkpoint: bool,
    },
    /// Makes the installed blobs durable, and then points restarts at the checkpoint.
    Publish(Option<CheckpointId>),
}

pub(super) enum Output {
    Manifest(Arc<Checkpoint>),
    MissingManifest(CheckpointId),
    MissingChunkList(Digest),
    MissingChunks { digest: Digest, blob: PartialBlob, indices: Vec<usize> },
    Written { byte_count: usize },
    Unsynced(Writeback),
    WrittenBack(Digest),
    Complete(Digest),
    Incomplete,
    Merged(Vec<StagedBlob>),
    Collected,
    Published,
}

impl SyncJob {
    /// Returns whether the job only waits for the disk. The other jobs should not queue behind it.
    pub fn is_writeback(&self) -> bool {
        matches!(self.tasks[..], [Task::WriteBack(_)])
    }

    /// Performs the I/O.
    pub fn run(self) -> SyncJobResult {
        let Self { token, directory, geometry, tasks } = self;
        SyncJobResult(token.run_job(|token| {
            tasks
                .into_iter()
                .take_while(|_| !token.is_cancelled())
                .map(|task| task.run(&directory, geometry, token))
                .collect()
        }))
    }
}

impl Task {
    fn run(self, directory: &Directory, geometry: Geometry, token: &JobToken) -> Result<Output, StoreError> {
        match self {
            Self::ReadManifest(id) => match Checkpoint::read(directory, id) {
                Err(StoreError::CorruptFile(_)) => Ok(Output::MissingManifest(id)),
                result => result.map(Arc::new).map(Output::Manifest),
            },
            Self::Inspect { digest, chunks: None } => inspect_local_blob(directory, digest),
            Self::Inspect { digest, chunks: Some(chunks) } => start_partial_blob(directory, digest, chunks),
            Self::Verify(digest) => verify_local_blob(directory, digest),
            Self::Write { file, offset, data } => {
                file.write_at(offset, &data).map(|()| Output::Written { byte_count: data.len() })
            }
            Self::FinishWrites(writeback) => Ok(Output::Unsynced(writeback)),
            Self::WriteBack(Writeback { digest, file }) => file.sync().map(|()| Output::WrittenBack(digest)),
            Self::Install { digest, file } => install_blob(directory, digest, file),
            Self::Merge { checkpoint, successor } => {
                run_local_merge_steps(directory, geometry, &checkpoint.manifest, &successor.manifest, token)
                    .map(Output::Merged)
            }
            Self::Collect { target, needed_blobs, keeps_local_checkpoint } => {
                // A resumed sync may have no space for another marker.
                if read_sync_target(directory.0.clone())? != Some(target) {
                    write_checkpoint_id(directory, SYNC_MARKER_NAME, target)?;
                }
                collect_garbage(directory, needed_blobs, keeps_local_checkpoint).map(|()| Output::Collected)
            }
            Self::Publish(id) => {
                directory.sync()?;
                id.map_or(Ok(()), |id| write_pointer(directory, id)).map(|()| Output::Published)
            }
        }
    }
}

fn collect_garbage(
    directory: &Directory,
    mut live_blobs: BTreeSet<Digest>,
    keeps_local_checkpoint: bool,
) -> Result<(), StoreError> {
    if keeps_local_checkpoint {
        match read_pointer(directory).and_then(|id| Checkpoint::read(directory, id)) {
            // Any blob may belong to a checkpoint that is unreadable now.
            Err(StoreError::CorruptFile(_) | StoreError::CorruptPointer) => return remove_temporary_files(directory),
            result => live_blobs.extend(result?.iter_blobs()),
        }
    } else {
        remove_pointer(directory)?;
    }
    remove_temporary_files(directory)?;
    remove_unlisted_blobs(directory, &live_blobs)
}

/// Opens the file `name`, if it exists and ends with the chunk list of blob `digest`.
fn open_local_blob(directory: &Directory, name: &str, digest: Digest) -> Result<Option<PartialBlob>, StoreError> {
    let Some(file) = directory.open_file(name)? else { return Ok(None) };
    Ok(ChunkList::read(&file, digest)?.map(|chunks| PartialBlob { file, chunks }))
}

fn verify_local_blob(directory: &Directory, digest: Digest) -> Result<Output, StoreError> {
    match open_local_blob(directory, &format_blob_name(digest), digest)? {
        Some(blob) if list_damaged_chunks(&blob)?.is_empty() => Ok(Output::Complete(digest)),
        _ => Ok(Output::Incomplete),
    }
}

/// Verifies the local copy of a blob.
///
/// A damaged copy may be the last one, and may only be unreadable for a moment. So it keeps its name, under which it is
/// still served, and only verified parts are written to it. Such a write cannot damage it, even if it is torn.
fn inspect_local_blob(directory: &Directory, digest: Digest) -> Result<Output, StoreError> {
    if let Some(blob) = open_local_blob(directory, &format_blob_name(digest), digest)? {
        let indices = list_damaged_chunks(&blob)?;
        return Ok(if indices.is_empty() {
            Output::Complete(digest)
        } else {
            Output::MissingChunks { digest, blob, indices }
        });
    }
    match open_local_blob(directory, &format_partial_name(digest), digest)? {
        Some(blob) => resume_partial_blob(directory, digest, blob),
        None => Ok(Output::MissingChunkList(digest)),
    }
}

fn start_partial_blob(directory: &Directory, digest: Digest, chunks: ChunkList) -> Result<Output, StoreError> {
    let name = format_partial_name(digest);
    let (offset, encoding) = (chunks.get_content_length(), chunks.get_encoding());
    for existing_name in [&format_blob_name(digest), &name] {
        if let Some(file) = directory.open_file(existing_name)?
            && file.get_length()? <= offset + encoding.len() as u64
        {
            return resume_partial_blob(directory, digest, PartialBlob { file, chunks });
        }
    }
    let file = directory.create_file(&name)?;
    file.write_at(offset, encoding)?;
    Ok(Output::MissingChunks {
        digest,
        indices: (0..chunks.get_chunk_count()).collect(),
        blob: PartialBlob { file, chunks },
    })
}

/// Reuses the valid parts of an existing partial blob.
///
/// They are written again because the page cache may hold pages that a failed sync marked as clean. Such pages pass
/// verification, but the sync in [`install_blob`] would not make them durable.
fn resume_partial_blob(directory: &Directory, digest: Digest, blob: PartialBlob) -> Result<Output, StoreError> {
    let PartialBlob { file, chunks } = &blob;
    file.write_at(chunks.get_content_length(), chunks.get_encoding())?;
    let mut indices = Vec::new();
    for index in 0..chunks.get_chunk_count() {
        match chunks.read_chunk(file, index)? {
            Some(chunk) => file.write_at(chunks.get_chunk_range(index).start, &chunk)?,
            None => indices.push(index),
        }
    }
    if indices.is_empty() {
        install_blob(directory, digest, blob.file)
    } else {
        Ok(Output::MissingChunks { digest, blob, indices })
    }
}

fn list_damaged_chunks(PartialBlob { file, chunks }: &PartialBlob) -> Result<Vec<usize>, StoreError> {
    let mut indices = Vec::new();
    for index in 0..chunks.get_chunk_count() {
        indices.extend(chunks.read_chunk(file, index)?.is_none().then_some(index));
    }
    Ok(indices)
}

fn install_blob(directory: &Directory, digest: Digest, file: NamedFile) -> Result<Output, StoreError> {
    file.sync()?;
    let name = format_blob_name(digest);
    if file.get_name() != name {
        file.rename_to(directory, &name)?;
    }
    Ok(Output::Complete(digest))
}
