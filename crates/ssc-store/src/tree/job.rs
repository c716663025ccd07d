//! The I/O of the state tree, as jobs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ssc_types::{CheckpointId, Digest, Timestamp};

use super::compaction::{RunExtension, flush_memtable, run_merge_step};
use super::garbage::estimate_garbage;
use super::memtable::Memtable;
use super::plan::{Planner, advance_levels};
use super::read_samples::{ReadSampleRequest, sample_reads};
use crate::blob::remove_unlisted_blobs;
use crate::checkpoint::{ChainState, Checkpoint, Forecast, Manifest, write_pointer};
use crate::file_system::Directory;
use crate::job_scope::{JobToken, ScopedResult};
use crate::table::{Geometry, Table, TableMetadata, compute_run_bytes};
use crate::{SizeScale, StoreError};

/// Blocking work of the state tree. Pass its result to [`super::StateTree::handle_job_result`].
pub struct TreeJob {
    pub(super) token: JobToken,
    pub(super) directory: Directory,
    pub(super) read_thread_count: usize,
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
        size_scale: SizeScale,
    },
    MergeStep {
        level_index: usize,
    },
    Seal(Box<Seal>),
    /// Points restarts at the certified checkpoint `id`, if there is one, then deletes the blobs that are not live.
    Publish {
        id: Option<CheckpointId>,
        /// If set, restarts keep opening the checkpoint that was unreadable.
        keeps_pointer: bool,
        live_blobs: BTreeSet<Digest>,
    },
    /// Frees a flushed memtable, which takes milliseconds.
    Release(Arc<Memtable>),
    /// Reads filters and indexes before lookups need them.
    LoadMetadata(Vec<Arc<Table>>),
    SampleReads {
        request: ReadSampleRequest,
        seed: u64,
    },
}

/// Names the staged tables and writes the next manifest.
pub(super) struct Seal {
    pub chain: ChainState,
    pub forecast: Forecast,
    pub annotation: Bytes,
    pub log_bytes: u64,
    pub is_space_exhausted: bool,
    pub full_merge_step: Option<super::FullMergeStep>,
    /// The number of entries of the flushed memtable.
    pub entry_count: u64,
    pub flush: RunExtension,
    pub steps: Vec<RunExtension>,
}

pub(super) enum Output {
    Flushed(RunExtension),
    Merged {
        level_index: usize,
        extension: RunExtension,
    },
    Sealed {
        checkpoint: Box<Checkpoint>,
        written_bytes: u64,
        /// That of the new tables.
        metadata: Vec<TableMetadata>,
    },
    /// The merge step of `level_index`, or without one the seal, has found the corrupt `file`.
    Corrupt {
        level_index: Option<usize>,
        file: Digest,
    },
    Published(Option<CheckpointId>),
    Released,
    Metadata(Vec<TableMetadata>),
    ReadSample(Option<Duration>),
}

impl TreeJob {
    /// Returns false for merge steps, samples and the loading of filters. The other jobs should not queue behind them.
    pub fn is_urgent(&self) -> bool {
        !matches!(self.task, Task::MergeStep { .. } | Task::LoadMetadata(_) | Task::SampleReads { .. })
    }

    /// Does the work.
    pub fn run(self) -> TreeJobResult {
        let Self { token, directory, read_thread_count, geometry, base, task } = self;
        TreeJobResult(token.run_job(|token| task.run((&directory, read_thread_count), geometry, &base.manifest, token)))
    }
}

impl Task {
    fn run(
        self,
        (directory, read_thread_count): (&Directory, usize),
        geometry: Geometry,
        base: &Manifest,
        token: &JobToken,
    ) -> Result<Output, StoreError> {
        let report_corruption = |level_index, result| match result {
            Err(StoreError::CorruptFile(file)) => Ok(Output::Corrupt { level_index, file }),
            result => result,
        };
        match self {
            Task::Flush { memtable, time, size_scale } => {
                flush_memtable(directory, geometry.scale_tables(size_scale), base, &memtable, time, token)
                    .map(Output::Flushed)
            }
            Task::MergeStep { level_index } => {
                let result = run_merge_step(directory, geometry, base, level_index, token);
                report_corruption(Some(level_index), result.map(|extension| Output::Merged { level_index, extension }))
            }
            Task::Seal(seal) => {
                report_corruption(None, seal.write_checkpoint((directory, read_thread_count), geometry, base, token))
            }
            Task::Publish { id, keeps_pointer, live_blobs } => {
                id.filter(|_| !keeps_pointer).map_or(Ok(()), |id| write_pointer(directory, id))?;
                remove_unlisted_blobs(directory, &live_blobs)?;
                Ok(Output::Published(id))
            }
            Task::Release(memtable) => {
                drop(memtable);
                Ok(Output::Released)
            }
            Task::LoadMetadata(tables) => Ok(Output::Metadata(read_metadata(directory, tables.iter(), token))),
            Task::SampleReads { request, seed } => {
                Ok(Output::ReadSample(sample_reads(directory, base, (request, seed), token)))
            }
        }
    }
}

/// Omits a table with an unreadable block. The lookup that needs that block reports the error.
fn read_metadata<'a>(
    directory: &Directory,
    tables: impl Iterator<Item = &'a Arc<Table>>,
    token: &JobToken,
) -> Vec<TableMetadata> {
    tables
        .take_while(|_| !token.is_cancelled())
        .filter_map(|table| TableMetadata::read(directory, table).ok())
        .collect()
}

impl Seal {
    fn write_checkpoint(
        &self,
        (directory, read_thread_count): (&Directory, usize),
        geometry: Geometry,
        previous: &Manifest,
        token: &JobToken,
    ) -> Result<Output, StoreError> {
        let geometry = geometry.scale_tables(self.forecast.size_scale);
        let (time, mut written_bytes) = (self.chain.time, 0);
        for blob in self.steps.iter().chain([&self.flush]).flat_map(|extension| &extension.staged_blobs) {
            blob.install(directory)?;
            written_bytes += blob.length;
        }
        let mut levels = advance_levels(&previous.levels, &self.flush, &self.steps);
        let planner = Planner {
            geometry,
            is_size_reduced: self.forecast.size_scale.is_reduced(),
            is_space_exhausted: self.is_space_exhausted,
            previous_step_bytes: previous.step_bytes,
            garbage: estimate_garbage((directory, read_thread_count), geometry, &levels, time, token)?,
            flushed_bytes: compute_run_bytes(&self.flush.tables),
            flushed_entry_count: self.entry_count,
            interval_ms: time.get_ms_since(previous.chain.time),
        };
        planner.start_merges(&mut levels, self.full_merge_step);
        let manifest = Manifest {
            chain: self.chain,
            annotation: self.annotation.clone(),
            step_bytes: planner.compute_step_bytes(),
            review_time: planner.compute_review_time(&levels, time),
            levels,
            forecast: self.forecast,
            flushed_table_count: self.flush.tables.len() as u32,
            written_bytes: previous.written_bytes.saturating_add(self.log_bytes).saturating_add(written_bytes),
        };
        let checkpoint = Box::new(Checkpoint::write(directory, manifest, geometry)?);
        directory.sync()?;
        let new_tables = self.steps.iter().chain([&self.flush]).flat_map(RunExtension::iter_written_tables);
        Ok(Output::Sealed { checkpoint, written_bytes, metadata: read_metadata(directory, new_tables, token) })
    }
}
