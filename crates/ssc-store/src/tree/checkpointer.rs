//! Turns frozen memtables into durable checkpoints, by scheduling jobs.
//!
//! The next checkpoint needs the flush of the frozen memtable and one step of each merge. These run in any order
//! and write temporary files. A seal job then names the files and writes the manifest. Seal and publish jobs
//! exclude each other, so garbage collection never deletes a blob that is being named.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ssc_types::CheckpointId;

use super::compaction::RunExtension;
use super::job::{Output, Task};
use super::memtable::Memtable;
use super::retention::Retention;
use crate::StoreError;
use crate::checkpoint::{ChainState, Checkpoint};

enum Progress {
    Runnable,
    /// The job is in flight, or its result has been passed to the seal job.
    Started,
    WaitingForRepair,
    Finished(RunExtension),
}

impl Progress {
    fn try_start(&mut self) -> bool {
        matches!(self, Self::Runnable).then(|| *self = Self::Started).is_some()
    }

    fn take_result(&mut self) -> RunExtension {
        match std::mem::replace(self, Self::Started) {
            Self::Finished(extension) => extension,
            _ => unreachable!("a checkpoint is sealed only after all its jobs have finished"),
        }
    }
}

/// The writes between the newest checkpoint and the next.
struct Frozen {
    memtable: Arc<Memtable>,
    chain: ChainState,
    /// Set when the block at `chain.height` is committed.
    annotation: Option<Bytes>,
    flush: Progress,
}

pub(super) struct Checkpointer {
    /// The newest sealed checkpoint, which serves reads.
    pub newest: Arc<Checkpoint>,
    pub durable: CheckpointId,
    pub retention: Retention,
    /// The bytes of all tables that were written since the start.
    pub written_bytes: u64,
    /// The newest checkpoint that a committed header names.
    certified: CheckpointId,
    frozen: Option<Frozen>,
    /// The step of each merge of `newest`, by level index.
    steps: BTreeMap<usize, Progress>,
    is_exclusive_job_in_flight: bool,
    flushed_memtable: Option<Arc<Memtable>>,
}

impl Checkpointer {
    pub fn new(durable: Checkpoint, retention: Retention) -> Self {
        let mut checkpointer = Self {
            newest: Arc::default(),
            durable: durable.id,
            retention,
            written_bytes: 0,
            certified: durable.id,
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
        self.retention.add_checkpoint(self.newest.clone());
        self.flushed_memtable = self.frozen.take().map(|frozen| frozen.memtable);
    }

    pub fn get_frozen_memtable(&self) -> Option<&Memtable> {
        self.frozen.as_ref().map(|frozen| &*frozen.memtable)
    }

    pub fn freeze(&mut self, memtable: Memtable, chain: ChainState) {
        assert!(self.frozen.is_none(), "height {} freezes before the previous checkpoint is sealed", chain.height);
        self.frozen = Some(Frozen { memtable: Arc::new(memtable), chain, annotation: None, flush: Progress::Runnable });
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

    pub fn retry_steps(&mut self) {
        for step in self.steps.values_mut().filter(|step| matches!(step, Progress::WaitingForRepair)) {
            *step = Progress::Runnable;
        }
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
        frozen.flush.try_start().then(|| Task::Flush { memtable: frozen.memtable.clone(), time: frozen.chain.time })
    }

    fn poll_exclusive_task(&mut self) -> Option<Task> {
        if self.is_exclusive_job_in_flight {
            return None;
        }
        let task = if self.certified > self.durable {
            Task::Publish { id: self.certified, live_blobs: self.retention.collect_live_blobs(self.certified) }
        } else {
            let frozen = self.frozen.as_mut()?;
            if !self.steps.values().chain([&frozen.flush]).all(|job| matches!(job, Progress::Finished(_))) {
                return None;
            }
            Task::Seal {
                chain: frozen.chain,
                annotation: frozen.annotation.clone()?,
                flush: frozen.flush.take_result(),
                steps: self.steps.values_mut().map(Progress::take_result).collect(),
            }
        };
        self.is_exclusive_job_in_flight = true;
        Some(task)
    }

    pub fn handle_output(&mut self, output: Output) -> Result<(), StoreError> {
        match output {
            Output::Flushed(extension) => {
                self.frozen.as_mut().expect("a memtable stays frozen until it is sealed").flush =
                    Progress::Finished(extension);
            }
            Output::Merged { level_index, result } => {
                self.steps.insert(level_index, Progress::WaitingForRepair);
                self.steps.insert(level_index, Progress::Finished(result?));
            }
            Output::Sealed { checkpoint, written_bytes } => {
                self.is_exclusive_job_in_flight = false;
                self.written_bytes += written_bytes;
                self.install_checkpoint(checkpoint);
            }
            Output::Published(id) => {
                self.is_exclusive_job_in_flight = false;
                self.durable = id;
            }
            Output::Released => {}
        }
        Ok(())
    }
}
