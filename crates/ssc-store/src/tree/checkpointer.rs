//! Turns frozen memtables into durable checkpoints, by scheduling jobs.
//!
//! The next checkpoint needs the flush of the frozen memtable and one step of each merge. These run in any order
//! and write temporary files. A seal job then names the files and writes the manifest. Seal and publish jobs
//! exclude each other, so garbage collection never deletes a blob that is being named.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use ssc_types::{CheckpointId, Digest, Height};

use super::compaction::RunExtension;
use super::job::{Output, Seal, Task};
use super::memtable::Memtable;
use super::plan::estimate_step_input;
use super::retention::Retention;
use super::schedule::Schedule;
use crate::StoreError;
use crate::checkpoint::{ChainState, Checkpoint, Forecast};

enum Progress {
    Runnable,
    Started,
    WaitingForRepair,
    Finished(RunExtension),
}

impl Progress {
    fn try_start(&mut self) -> bool {
        matches!(self, Self::Runnable).then(|| *self = Self::Started).is_some()
    }

    fn get_result(&self) -> Option<&RunExtension> {
        if let Self::Finished(extension) = self { Some(extension) } else { None }
    }
}

/// The writes between the newest checkpoint and the next.
struct Frozen {
    memtable: Arc<Memtable>,
    chain: ChainState,
    forecast: Forecast,
    log_bytes: u64,
    is_space_exhausted: bool,
    full_merge_step: Option<super::FullMergeStep>,
    /// Set when the block at `chain.height` is committed.
    annotation: Option<Bytes>,
    flush: Progress,
    seal: Progress,
    /// A seal job has named the tables and written no manifest, so they must not be collected.
    is_seal_interrupted: bool,
}

/// The files of a checkpoint that could not be opened. They and their pointer stay until a replay has reached `max_height`.
pub(super) struct UnreadableCheckpoint {
    pub max_height: Height,
    pub blobs: BTreeSet<Digest>,
}

pub(super) struct Checkpointer {
    pub unreadable: Option<UnreadableCheckpoint>,
    /// Whether the pointer names that checkpoint instead of `durable`.
    pub is_pointer_kept: bool,
    /// The newest sealed checkpoint, which serves reads.
    pub newest: Arc<Checkpoint>,
    pub durable: CheckpointId,
    pub retention: Retention,
    /// The bytes of all tables that were written since the start.
    pub written_bytes: u64,
    /// The newest checkpoint that a committed header names.
    certified: CheckpointId,
    /// Whether a certificate names the last checkpoint that was taken, although no committed header does.
    pub is_newest_certified: bool,
    frozen: Option<Frozen>,
    /// The step of each merge of `newest`, by level index.
    steps: BTreeMap<usize, Progress>,
    is_exclusive_job_in_flight: bool,
    flushed_memtable: Option<Arc<Memtable>>,
}

impl Checkpointer {
    pub fn new(durable: Checkpoint, retention: Retention) -> Self {
        let mut checkpointer = Self {
            unreadable: None,
            is_pointer_kept: false,
            newest: Arc::default(),
            durable: durable.id,
            retention,
            written_bytes: 0,
            certified: durable.id,
            is_newest_certified: false,
            frozen: None,
            steps: BTreeMap::new(),
            is_exclusive_job_in_flight: false,
            flushed_memtable: None,
        };
        checkpointer.install_checkpoint(durable);
        checkpointer
    }

    fn install_checkpoint(&mut self, checkpoint: Checkpoint) {
        let merges = checkpoint.manifest.levels.iter().enumerate().filter(|(_, level)| level.merge.is_some());
        self.steps = merges.map(|(level_index, _)| (level_index, Progress::Runnable)).collect();
        self.newest = Arc::new(checkpoint);
        self.retention.add_checkpoint(&self.newest, self.frozen.as_ref().map_or(0, |frozen| frozen.log_bytes));
        self.flushed_memtable = self.frozen.take().map(|frozen| frozen.memtable);
    }

    pub fn has_deleted_files_before(&self, height: ssc_types::Height) -> bool {
        !self.is_pointer_kept
            && self.durable.height >= height
            && !self.is_exclusive_job_in_flight
            && !self.retention.keeps_files_before(height)
    }

    pub fn get_frozen_memtable(&self) -> Option<&Memtable> {
        self.frozen.as_ref().map(|frozen| &*frozen.memtable)
    }

    /// Returns an estimate of the input of the flush and the merge steps that have not finished.
    pub fn estimate_job_bytes(&self) -> u64 {
        let manifest = &self.newest.manifest;
        let steps = self.steps.iter().filter(|(_, step)| step.get_result().is_none());
        let step_sizes =
            steps.map(|(level_index, _)| estimate_step_input(&manifest.levels[*level_index], manifest.step_bytes));
        let flush = self.frozen.as_ref().filter(|frozen| frozen.flush.get_result().is_none());
        step_sizes.sum::<u64>() + flush.map_or(0, |frozen| frozen.memtable.get_size())
    }

    pub fn freeze(&mut self, memtable: Memtable, chain: ChainState, forecast: Forecast, schedule: &Schedule) {
        assert!(self.frozen.is_none(), "height {} freezes before the previous checkpoint is sealed", chain.height);
        self.frozen = Some(Frozen {
            memtable: Arc::new(memtable),
            chain,
            forecast,
            log_bytes: schedule.log_bytes,
            is_space_exhausted: schedule.is_space_exhausted,
            full_merge_step: schedule.full_merge_step,
            annotation: None,
            flush: Progress::Runnable,
            seal: Progress::Runnable,
            is_seal_interrupted: false,
        });
    }

    /// Reverts the freeze of an uncommitted block.
    pub fn unfreeze(&mut self) -> Memtable {
        let memtable = self.frozen.take().and_then(|frozen| Arc::into_inner(frozen.memtable));
        memtable.expect("no job reads the memtable of an uncommitted block")
    }

    pub fn handle_commit(&mut self, chain: &ChainState, annotation: Bytes) {
        self.certified = self.certified.max(chain.named_checkpoint);
        if let Some(frozen) = self.frozen.as_mut().filter(|frozen| frozen.chain.height == chain.height) {
            frozen.annotation = Some(annotation);
        }
    }

    /// Makes the jobs runnable that have found a corrupt file.
    pub fn retry_jobs(&mut self) {
        let jobs = self.steps.values_mut().chain(self.frozen.as_mut().map(|frozen| &mut frozen.seal));
        jobs.filter(|job| matches!(job, Progress::WaitingForRepair)).for_each(|job| *job = Progress::Runnable);
    }

    pub fn poll_task(&mut self) -> Option<Task> {
        self.poll_flush()
            .or_else(|| self.poll_exclusive_task())
            .or_else(|| self.flushed_memtable.take().map(Task::Release))
            .or_else(|| {
                self.steps
                    .iter_mut()
                    .find_map(|(&level_index, step)| step.try_start().then_some(Task::MergeStep { level_index }))
            })
    }

    fn poll_flush(&mut self) -> Option<Task> {
        let frozen = self.frozen.as_mut().filter(|frozen| frozen.annotation.is_some())?;
        frozen.flush.try_start().then(|| Task::Flush {
            memtable: frozen.memtable.clone(),
            time: frozen.chain.time,
            size_scale: frozen.forecast.size_scale,
        })
    }

    fn poll_exclusive_task(&mut self) -> Option<Task> {
        if self.is_exclusive_job_in_flight {
            return None;
        }
        if self.is_newest_certified && self.frozen.is_none() {
            self.certified = self.newest.id;
        }
        let id = Some(self.certified).filter(|certified| *certified > self.durable);
        let is_seal_interrupted = self.frozen.as_ref().is_some_and(|frozen| frozen.is_seal_interrupted);
        let is_publish_due = !is_seal_interrupted && (id.is_some() || self.retention.has_ended_lease);
        // A backup releases files at any rate, so their deletion must not precede a seal.
        let task = (!is_publish_due).then(|| self.poll_seal()).flatten().or_else(|| {
            (is_publish_due || (!is_seal_interrupted && self.retention.pins.has_obsolete_files()))
                .then(|| self.build_publish_task(id))
        });
        self.is_exclusive_job_in_flight = task.is_some();
        task
    }

    fn build_publish_task(&mut self, id: Option<CheckpointId>) -> Task {
        self.unreadable.take_if(|unreadable| id.is_some_and(|id| id.height >= unreadable.max_height));
        let mut live_blobs = self.retention.collect_live_blobs(self.certified.height);
        live_blobs.extend(self.unreadable.iter().flat_map(|unreadable| &unreadable.blobs));
        Task::Publish { id, keeps_pointer: self.unreadable.is_some(), live_blobs }
    }

    fn poll_seal(&mut self) -> Option<Task> {
        let frozen = self.frozen.as_mut()?;
        let (flush, annotation) = (frozen.flush.get_result()?, frozen.annotation.clone()?);
        if !self.steps.values().all(|step| step.get_result().is_some()) || !frozen.seal.try_start() {
            return None;
        }
        let steps = self.steps.values().filter_map(Progress::get_result).cloned().collect();
        Some(Task::Seal(Box::new(Seal {
            chain: frozen.chain,
            forecast: frozen.forecast,
            annotation,
            log_bytes: frozen.log_bytes,
            is_space_exhausted: frozen.is_space_exhausted,
            full_merge_step: frozen.full_merge_step,
            entry_count: frozen.memtable.count_entries() as u64,
            flush: flush.clone(),
            steps,
        })))
    }

    fn get_frozen_mut(&mut self) -> &mut Frozen {
        self.frozen.as_mut().expect("a memtable stays frozen until it is sealed")
    }

    pub fn handle_output(&mut self, output: Output) -> Result<(), StoreError> {
        match output {
            Output::Flushed(extension) => self.get_frozen_mut().flush = Progress::Finished(extension),
            Output::Merged { level_index, extension } => {
                drop(self.steps.insert(level_index, Progress::Finished(extension)))
            }
            Output::Corrupt { level_index: Some(level_index), file } => {
                self.steps.insert(level_index, Progress::WaitingForRepair);
                return Err(StoreError::CorruptFile(file));
            }
            Output::Corrupt { level_index: None, file } => {
                let frozen = self.get_frozen_mut();
                (frozen.seal, frozen.is_seal_interrupted) = (Progress::WaitingForRepair, true);
                self.is_exclusive_job_in_flight = false;
                return Err(StoreError::CorruptFile(file));
            }
            Output::Sealed { checkpoint, written_bytes, .. } => {
                self.is_exclusive_job_in_flight = false;
                self.written_bytes += written_bytes;
                self.install_checkpoint(*checkpoint);
            }
            Output::Published(id) => {
                self.is_exclusive_job_in_flight = false;
                self.durable = id.unwrap_or(self.durable);
                self.is_pointer_kept &= self.unreadable.is_some();
            }
            Output::Released | Output::Metadata(_) | Output::ReadSample(_) => {}
        }
        Ok(())
    }
}
