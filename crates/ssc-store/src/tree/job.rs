//! The I/O of the state tree, as jobs.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use ssc_types::{CheckpointId, Digest, Timestamp};

use super::compaction::{RunExtension, flush_memtable, run_merge_step};
use super::memtable::Memtable;
use super::plan::build_manifest;
use crate::StoreError;
use crate::blob::{BLOB_PREFIX, PARTIAL_PREFIX, parse_digest};
use crate::checkpoint::{ChainState, Checkpoint, write_pointer};
use crate::file_system::Directory;
use crate::job_scope::{JobToken, ScopedResult};
use crate::table::Geometry;

/// Blocking work of the state tree. Pass its result to [`super::StateTree::handle_job_result`].
pub struct TreeJob {
    pub(super) token: JobToken,
    pub(super) directory: Directory,
    pub(super) geometry: Geometry,
    /// The newest checkpoint when the job was created.
    pub(super) base: Arc<Checkpoint>,
    pub(super) task: Task,
}

/// The result of a [`TreeJob`].
pub struct TreeJobResult(pub(super) ScopedResult<Output>);

pub(super) enum Task {
    Flush {
        memtable: Arc<Memtable>,
        time: Timestamp,
    },
    MergeStep {
        level_index: usize,
    },
    /// Names the staged tables and writes the next manifest.
    Seal {
        chain: ChainState,
        annotation: Bytes,
        flush: RunExtension,
        steps: Vec<RunExtension>,
    },
    /// Points restarts at a certified checkpoint, then deletes the blobs that are not live.
    Publish {
        id: CheckpointId,
        live_blobs: BTreeSet<Digest>,
    },
    /// Frees a flushed memtable, which takes milliseconds.
    Release(Arc<Memtable>),
}

pub(super) enum Output {
    Flushed(RunExtension),
    Merged { level_index: usize, result: Result<RunExtension, StoreError> },
    Sealed { checkpoint: Checkpoint, written_bytes: u64 },
    Published(CheckpointId),
    Released,
}

impl TreeJob {
    /// Returns false for merge steps. The other jobs should not queue behind them.
    pub fn is_urgent(&self) -> bool {
        !matches!(self.task, Task::MergeStep { .. })
    }

    /// Does the work.
    pub fn run(self) -> TreeJobResult {
        let Self { token, directory, geometry, base, task } = self;
        TreeJobResult(token.run_job(|token| match task {
            Task::Flush { memtable, time } => {
                flush_memtable(&directory, geometry, &base.manifest, &memtable, time, token).map(Output::Flushed)
            }
            Task::MergeStep { level_index } => Ok(Output::Merged {
                level_index,
                result: run_merge_step(&directory, geometry, &base.manifest, level_index, token),
            }),
            Task::Seal { chain, annotation, flush, steps } => {
                let mut written_bytes = 0;
                for extension in steps.iter().chain([&flush]) {
                    for blob in &extension.staged_blobs {
                        blob.install(&directory)?;
                        written_bytes += blob.length;
                    }
                }
                let manifest = build_manifest(&base.manifest, chain, annotation, flush, steps, geometry);
                let checkpoint = Checkpoint::write(&directory, manifest, geometry)?;
                directory.sync()?;
                Ok(Output::Sealed { checkpoint, written_bytes })
            }
            Task::Publish { id, live_blobs } => {
                write_pointer(&directory, id)?;
                collect_garbage(&directory, &live_blobs)?;
                Ok(Output::Published(id))
            }
            Task::Release(memtable) => {
                drop(memtable);
                Ok(Output::Released)
            }
        }))
    }
}

fn collect_garbage(directory: &Directory, live_blobs: &BTreeSet<Digest>) -> Result<(), StoreError> {
    for name in directory.list_files()? {
        let digest = parse_digest(&name, BLOB_PREFIX).or_else(|| parse_digest(&name, PARTIAL_PREFIX));
        if digest.is_some_and(|digest| !live_blobs.contains(&digest)) {
            directory.remove_file(&name)?;
        }
    }
    Ok(())
}
