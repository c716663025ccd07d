//! The state tree: an LSM tree whose files are byte-identical on all replicas of a group.
//!
//! A checkpoint goes through these stages:
//!
//! 1. **Taken.** After a block that [`schedule`] picks, the memtable is frozen. A rollback reverts this.
//! 2. **Sealed.** Once that block is committed, jobs write the tables and the manifest. Reads switch to them at
//!    once, which changes no result.
//! 3. **Named.** A later block that [`schedule`] picks has the manifest's hash in its summary. This is the only
//!    point at which execution can wait for a job.
//! 4. **Durable.** Once that block is committed, a job points restarts at the checkpoint and deletes old files.
//!
//! So summaries and files are functions of the blocks alone, not of job timing, cache contents, rollbacks or
//! restarts. Replay from any checkpoint reproduces all later summaries.

mod access;
mod backlog;
mod checkpointer;
mod compaction;
mod disk_usage;
mod empty_ranges;
mod full_merge;
mod garbage;
mod job;
mod memtable;
mod merging_cursor;
mod migration;
mod overlapped_reads;
mod partition;
mod pins;
mod plan;
mod read_samples;
mod record_arena;
mod record_index;
mod retention;
mod schedule;
mod size_scale;
mod transfer;
mod upgrade;
mod write_buffer;
mod write_digest;
mod write_set;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub use backlog::CheckpointBacklog;
use bytes::Bytes;
use checkpointer::Checkpointer;
pub(crate) use compaction::run_merge_step;
pub use disk_usage::estimate_headroom_bytes;
pub use full_merge::FullMergeStep;
use job::{Output, Task};
pub use job::{TreeJob, TreeJobResult};
use memtable::Memtable;
pub use migration::StateEntry;
use parking_lot::RwLock;
pub use pins::{MAX_PIN_COUNT, PinCommand};
pub use read_samples::ReadSampleRequest;
use retention::Retention;
use schedule::Schedule;
pub use size_scale::SizeScale;
use ssc_types::{CheckpointId, Digest, Height, Limits, MemberIndex, MonotonicTime, Timestamp};
use write_buffer::WriteBuffer;
pub use write_digest::RecordedWrite;
pub use write_set::{WRITE_SET_KIND, WriteApplier, WriteSet};

use crate::blob::{remove_temporary_files, remove_unlisted_blobs};
use crate::checkpoint::{ChainState, Checkpoint, SYNC_MARKER_NAME};
use crate::file_system::Directory;
use crate::job_pacing::JobPacing;
use crate::job_scope::JobScope;
use crate::table::{GapCache, Geometry, TableReader};
use crate::{FileSystem, ServeJob, StoreError, SyncRequest};

const RESERVED_CACHE_DIVISOR: u64 = 4;
const GAP_CACHE_DIVISOR: u64 = 16;
/// One job loads the filters and indexes of this many tables, so a merge step never queues long behind it.
const TABLES_PER_METADATA_JOB: usize = 8;

/// The local settings of a state tree. They affect no summary and no file.
#[derive(Clone, Debug)]
pub struct TreeSettings {
    /// The capacity of the block cache, plus [`StateTree::get_reserved_cache_bytes`].
    pub cache_bytes: u64,
    /// The memory for the filters and indexes of the newest tables. Those of other tables share the block cache.
    pub metadata_bytes: u64,
    /// The number of tables that are kept open.
    pub max_open_files: usize,
    /// How long a lease lasts after the peer's last request.
    pub lease_timeout: Duration,
    /// The size of the old files and log that all leases together keep, beside a sixteenth of the size of the tables.
    pub lease_bytes: u64,
    /// Suspends the thread of a job that is ahead of the blocks. Without it, jobs run at full speed.
    pub sleep: Option<fn(Duration)>,
    /// The threads on which a job overlaps reads that wait for the disk. A simulation needs 1.
    pub read_thread_count: usize,
}

impl Default for TreeSettings {
    fn default() -> Self {
        Self {
            cache_bytes: 256 << 20,
            metadata_bytes: 256 << 20,
            max_open_files: 512,
            lease_timeout: Duration::from_secs(30),
            lease_bytes: 96 << 20,
            sleep: None,
            read_thread_count: 1,
        }
    }
}

/// What the tree needs to know about a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockInfo {
    /// The height, which is that of the previous block plus one.
    pub height: Height,
    /// The block time.
    pub time: Timestamp,
    /// The size of the block and its batches, on which all replicas agree.
    pub log_bytes: u64,
    /// Such a block neither takes nor names a checkpoint, so it never waits for a job.
    pub executes_nothing: bool,
}

/// The tree's contribution to the header of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockSummary {
    /// The running digest of all write sets up to this block.
    pub state_digest: Digest,
    /// The newest named checkpoint.
    pub checkpoint: CheckpointId,
}

/// Sizes and counters of a state tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TreeStatistics {
    /// The size of the tables of the newest checkpoint.
    pub table_bytes: u64,
    /// The number of those tables.
    pub table_count: usize,
    /// The maximum number of runs that a get or a short scan consults.
    pub run_count: usize,
    /// The size of the writes that are not in tables yet.
    pub memtable_bytes: u64,
    /// The size of the cached blocks.
    pub cached_bytes: u64,
    /// The number of blocks that reads have fetched from files since the start.
    pub block_read_count: u64,
    /// The number of tombstones and expired entries that scans have stepped over since the start.
    pub skipped_entry_count: u64,
    /// The size of the tables that have been written since the start.
    pub written_bytes: u64,
    /// The size of all blocks and tables from the genesis up to the newest checkpoint.
    pub total_written_bytes: u64,
}

/// What a rollback of a block restores.
struct UncommittedBlock {
    previous_chain: ChainState,
    previous_schedule: Schedule,
    has_frozen_memtable: bool,
}

/// The replicated key-value state of a group.
pub struct StateTree {
    directory: Directory,
    limits: Limits,
    reader: TableReader,
    gap_cache: GapCache,
    reserved_cache_bytes: u64,
    metadata_bytes: u64,
    read_thread_count: usize,
    is_metadata_job_in_flight: bool,
    read_sampler: read_samples::ReadSampler,
    checkpointer: Checkpointer,
    job_scope: JobScope,
    open_error: Option<StoreError>,
    open_annotation: Option<Bytes>,
    /// The recent writes, except those of [`WRITE_SET_KIND`], which `write_applier` holds.
    write_buffer: RwLock<WriteBuffer>,
    write_applier: WriteApplier,
    skipped_entry_count: AtomicU64,
    chain: ChainState,
    schedule: Schedule,
    /// See [`CheckpointBacklog::block_fraction`].
    block_fraction: f64,
    /// The jobs have paused between the last two executing blocks.
    are_jobs_ahead: bool,
    open_block: Option<BlockInfo>,
    /// Oldest first. The last one is the open block, if there is one.
    uncommitted_blocks: VecDeque<UncommittedBlock>,
}

impl StateTree {
    /// Opens the tree at its durable checkpoint, or empty at height 0 if there is none. Deletes the files of other
    /// checkpoints, unless an unfinished state sync has fetched some. It needs no free space.
    ///
    /// If that checkpoint is damaged or incomplete, the tree opens empty, [`Self::get_open_error`] names the
    /// cause, and the files stay for a state sync to reuse.
    pub fn open(file_system: Arc<dyn FileSystem>, settings: TreeSettings, limits: &Limits) -> Result<Self, StoreError> {
        let directory = Directory(file_system);
        let (checkpoint, open_error) = match load_durable_checkpoint(&directory) {
            Ok(checkpoint) => (checkpoint, None),
            Err(error @ (StoreError::CorruptFile(_) | StoreError::CorruptPointer)) => {
                (Checkpoint::default(), Some(error))
            }
            Err(error) => return Err(error),
        };
        let has_checkpoint = checkpoint.id.height > 0;
        let reserved_cache_bytes = settings.cache_bytes / RESERVED_CACHE_DIVISOR;
        let gap_cache_bytes = settings.cache_bytes / GAP_CACHE_DIVISOR;
        let block_cache_bytes = settings.cache_bytes - reserved_cache_bytes - gap_cache_bytes;
        let mut reader = TableReader::new(directory.clone(), block_cache_bytes, settings.max_open_files);
        reader.pin_tables(checkpoint.manifest.iter_tables().rev(), settings.metadata_bytes);
        Ok(Self {
            reader,
            gap_cache: GapCache::new(gap_cache_bytes),
            reserved_cache_bytes,
            metadata_bytes: settings.metadata_bytes,
            read_thread_count: settings.read_thread_count,
            is_metadata_job_in_flight: false,
            read_sampler: Default::default(),
            directory,
            limits: limits.clone(),
            job_scope: JobScope::with_pacing(JobPacing::new(settings.sleep)),
            open_error,
            open_annotation: has_checkpoint.then(|| checkpoint.manifest.annotation.clone()),
            write_buffer: RwLock::default(),
            write_applier: WriteApplier::default(),
            skipped_entry_count: AtomicU64::new(0),
            chain: migration::restore_chain(&checkpoint),
            schedule: if has_checkpoint {
                Schedule::after_checkpoint(checkpoint.manifest.forecast)
            } else {
                Schedule::at_genesis()
            },
            checkpointer: Checkpointer::new(checkpoint, Retention::new(&settings)),
            block_fraction: 0.0,
            are_jobs_ahead: false,
            open_block: None,
            uncommitted_blocks: VecDeque::new(),
        })
    }

    /// Returns why the tree opened empty although the directory names a checkpoint.
    pub fn get_open_error(&self) -> Option<&StoreError> {
        self.open_error.as_ref()
    }

    /// Keeps the checkpoint that [`Self::get_open_error`] is about, which is at most at `max_height`, while a replay is below that
    /// height and the disk has space for both. Meanwhile a restart opens it or the empty state, and the whole log is retained.
    pub fn keep_unreadable_checkpoint(&mut self, max_height: Height) -> Result<(), StoreError> {
        if self.open_error.is_some() && self.chain.height == 0 {
            let blobs = crate::blob::list_complete_blobs(&self.directory)?;
            self.checkpointer.unreadable = Some(checkpointer::UnreadableCheckpoint { max_height, blobs });
            self.checkpointer.is_pointer_kept = true;
        }
        Ok(())
    }

    /// Returns whether [`Self::keep_unreadable_checkpoint`] still applies.
    pub fn has_unreadable_checkpoint(&self) -> bool {
        self.checkpointer.is_pointer_kept
    }

    /// Returns the annotation of the checkpoint at which the tree opened, or `None` if it opened empty.
    pub fn get_checkpoint_annotation(&self) -> Option<Bytes> {
        self.open_annotation.clone()
    }

    /// Returns the quarter of [`TreeSettings::cache_bytes`] that the tree leaves to the caches of execution.
    pub fn get_reserved_cache_bytes(&self) -> u64 {
        self.reserved_cache_bytes
    }

    /// Returns the height of the newest block that has begun.
    pub fn get_height(&self) -> Height {
        self.chain.height
    }

    /// Returns the time against which entries expire.
    pub fn get_time(&self) -> ssc_types::Timestamp {
        self.chain.time
    }

    /// Returns the height of the newest committed block.
    pub fn get_committed_height(&self) -> Height {
        self.chain.height - self.uncommitted_blocks.len() as u64
    }

    /// Returns the checkpoint that a restart opens. A committed header names it.
    pub fn get_durable_checkpoint(&self) -> CheckpointId {
        self.checkpointer.durable
    }

    /// Returns false while the next executing block has to wait for jobs.
    pub fn is_ready_for_block(&self) -> bool {
        if self.schedule.is_handover_due() {
            return self.checkpointer.durable == self.chain.named_checkpoint;
        }
        self.checkpointer.get_frozen_memtable().is_none() || !self.schedule.is_naming_due(&self.limits, self.chain.time)
    }

    /// Returns the block time from which the tree needs executing blocks, even empty ones, to reclaim disk space.
    pub fn get_next_work_time(&self) -> Option<Timestamp> {
        self.schedule.get_next_work_time()
    }

    /// Begins the next block. Unless it executes nothing, [`Self::is_ready_for_block`] must be true.
    pub fn begin_block(&mut self, block: BlockInfo) {
        assert!(self.open_block.is_none(), "{block:?} begins before {:?} has finished", self.open_block);
        assert_eq!(block.height, self.chain.height + 1, "blocks must be consecutive");
        assert!(block.executes_nothing || self.is_ready_for_block(), "{block:?} names a checkpoint that is not sealed");
        self.uncommitted_blocks.push_back(UncommittedBlock {
            previous_chain: self.chain,
            previous_schedule: self.schedule,
            has_frozen_memtable: false,
        });
        if !block.executes_nothing && self.schedule.is_naming_due(&self.limits, self.chain.time) {
            self.chain.named_checkpoint = self.checkpointer.newest.id;
            self.schedule.name_checkpoint(&self.checkpointer.newest.manifest);
        }
        self.schedule.full_merge_step = None;
        self.chain.height = block.height;
        self.chain.time = self.chain.time.max(block.time);
        self.visit_buffers(|buffer| buffer.begin_block(block.height));
        self.open_block = Some(block);
    }

    /// Adds to the fuel that a replay of the open block uses, which brings the next checkpoint forward.
    pub fn add_replay_fuel(&mut self, fuel: u64) {
        assert!(self.open_block.is_some(), "{fuel} fuel is added outside a block");
        self.schedule.replay_fuel = self.schedule.replay_fuel.saturating_add(fuel);
    }

    /// Keeps a copy of every later write, for [`Self::take_recorded_writes`].
    pub fn record_writes(&mut self) {
        self.visit_buffers(|buffer| buffer.hasher.recorded_writes = Some(Vec::new()));
    }

    /// Returns the writes that the state digest has covered since the last call. Those of one kind are in order.
    pub fn take_recorded_writes(&mut self) -> Vec<RecordedWrite> {
        let mut writes = Vec::new();
        self.visit_buffers(|buffer| buffer.hasher.recorded_writes.iter_mut().for_each(|part| writes.append(part)));
        writes
    }

    fn visit_buffers(&mut self, mut visit: impl FnMut(&mut WriteBuffer)) {
        visit(self.write_buffer.get_mut());
        visit(&mut self.write_applier.lock_buffer());
    }

    /// Finishes the block that has begun.
    pub fn finish_block(&mut self) -> BlockSummary {
        let block = self.open_block.take().expect("a block has begun");
        let mut shared_buffer = self.write_applier.lock_buffer();
        let mut buffers = [self.write_buffer.get_mut(), &mut shared_buffer];
        for buffer in &mut buffers {
            buffer.finish_writes();
            self.chain.state_digest = buffer.hasher.extend_digest(self.chain.state_digest);
        }
        self.schedule.add_block(&self.limits, block, [buffers[0], buffers[1]]);
        if let Some(UncommittedBlock { previous_schedule, .. }) =
            self.uncommitted_blocks.back().filter(|_| !block.executes_nothing)
        {
            self.block_fraction =
                self.schedule.compute_fraction(&self.limits) - previous_schedule.compute_fraction(&self.limits);
        }
        if !block.executes_nothing && self.schedule.is_checkpoint_due(&self.limits, self.chain.time) {
            let memtable = Memtable::take_entries(buffers.map(|buffer| &mut buffer.memtable));
            let forecast = self.schedule.compute_forecast(&self.limits, self.chain.time);
            self.checkpointer.freeze(memtable, self.chain, forecast, &self.schedule);
            self.schedule.start_interval(forecast);
            self.uncommitted_blocks.back_mut().expect("the block is uncommitted").has_frozen_memtable = true;
        }
        drop(shared_buffer);
        if let Some(last) = self.uncommitted_blocks.back().filter(|_| !block.executes_nothing) {
            self.pace_jobs(self.chain.time.get_ms_since(last.previous_chain.time));
        }
        BlockSummary { state_digest: self.chain.state_digest, checkpoint: self.chain.named_checkpoint }
    }

    /// Makes the oldest uncommitted block final. If a checkpoint was taken at `height`, `annotation` becomes part
    /// of its manifest, so it must be the same on all replicas.
    pub fn commit_block(&mut self, height: Height, annotation: Bytes) {
        assert_eq!(height, self.get_committed_height() + 1, "blocks must be committed in order");
        let finished_height = self.chain.height - u64::from(self.open_block.is_some());
        assert!(
            height <= finished_height,
            "block {height} is committed, but only block {finished_height} has finished"
        );
        self.uncommitted_blocks.pop_front();
        self.visit_buffers(|buffer| buffer.memtable.commit_writes(height));
        let next_block = self.uncommitted_blocks.front();
        self.checkpointer.handle_commit(next_block.map_or(&self.chain, |next| &next.previous_chain), annotation);
    }

    /// Discards the blocks above `height`, which must be uncommitted, and an unfinished block.
    pub fn roll_back(&mut self, height: Height) {
        self.roll_back_and_visit_keys(height, |_| {});
    }

    /// As [`Self::roll_back`], and calls `visit_key` at least once for each key that the discarded blocks wrote.
    pub fn roll_back_and_visit_keys(&mut self, height: Height, mut visit_key: impl FnMut(&[u8])) {
        let committed_height = self.get_committed_height();
        assert!(height >= committed_height, "rollback to {height} is below committed height {committed_height}");
        while self.open_block.take().is_some() || self.chain.height > height {
            let block = self.uncommitted_blocks.pop_back().expect("blocks above the committed height are uncommitted");
            if block.has_frozen_memtable {
                [self.write_buffer.get_mut().memtable, self.write_applier.lock_buffer().memtable] =
                    self.checkpointer.unfreeze().split_kind(WRITE_SET_KIND);
            }
            self.visit_buffers(|buffer| buffer.roll_back(block.previous_chain.height, &mut visit_key));
            (self.chain, self.schedule) = (block.previous_chain, block.previous_schedule);
        }
    }

    /// Returns the next job that can start. Jobs may run concurrently and finish in any order.
    pub fn poll_job(&mut self) -> Option<TreeJob> {
        if let Some(unreadable) = &mut self.checkpointer.unreadable
            && let flush_bytes =
                self.checkpointer.newest.manifest.forecast.size_scale.scale_bytes(self.limits.flush_bytes)
            && let Some(available_bytes) = self.directory.0.measure_available_bytes()
            && available_bytes < estimate_headroom_bytes(flush_bytes, self.schedule.get_state_bytes())
        {
            unreadable.max_height = 0;
        }
        let task = self
            .checkpointer
            .poll_task()
            .or_else(|| self.poll_metadata_task())
            .or_else(|| self.read_sampler.poll_task(self.chain.height))
            .filter(|_| !self.job_scope.is_cancelled())?;
        Some(TreeJob {
            token: self.job_scope.create_token(),
            directory: self.directory.clone(),
            read_thread_count: self.read_thread_count,
            geometry: Geometry::new(&self.limits),
            base: self.checkpointer.newest.clone(),
            task,
        })
    }

    fn poll_metadata_task(&mut self) -> Option<Task> {
        if self.is_metadata_job_in_flight {
            return None;
        }
        let tables = self.reader.take_unloaded_tables(TABLES_PER_METADATA_JOB);
        self.is_metadata_job_in_flight = !tables.is_empty();
        self.is_metadata_job_in_flight.then_some(Task::LoadMetadata(tables))
    }

    /// Handles the result of a job. Results of another tree's jobs are ignored.
    ///
    /// After [`StoreError::CorruptFile`], repair the file and call [`Self::handle_file_repaired`].
    /// After any other error the process must stop.
    pub fn handle_job_result(&mut self, result: TreeJobResult) -> Result<(), StoreError> {
        let Some(mut output) = self.job_scope.accept_result(result.0).transpose()? else { return Ok(()) };
        match &mut output {
            Output::Sealed { checkpoint, metadata, .. } => {
                self.reader.pin_tables(checkpoint.manifest.iter_tables().rev(), self.metadata_bytes);
                metadata.drain(..).for_each(|metadata| self.reader.install_metadata(metadata));
            }
            Output::Metadata(tables) => {
                self.is_metadata_job_in_flight = false;
                tables.drain(..).for_each(|metadata| self.reader.install_metadata(metadata));
            }
            Output::ReadSample(mean_wait) => self.read_sampler.handle_output(*mean_wait),
            _ => {}
        }
        self.checkpointer.handle_output(output)
    }

    /// Reopens the files, and retries the jobs that found a corrupt one.
    pub fn handle_file_repaired(&mut self) {
        self.reader.close_files();
        self.checkpointer.retry_jobs();
    }

    /// Interrupts the running jobs and disables all others, so that a state sync can own the directory.
    /// Dropping the tree does the same.
    pub fn cancel_jobs(&mut self) {
        self.job_scope.cancel();
    }

    /// Takes or renews the lease that `request` asks for, and returns a job that reads the response.
    pub fn serve_sync_request(&mut self, now: MonotonicTime, peer: MemberIndex, request: SyncRequest) -> ServeJob {
        if let Some(oldest) = request.leases.into_iter().flatten().min() {
            self.checkpointer.retention.lease_checkpoints(now, peer, oldest.height);
        }
        ServeJob::new(self.directory.0.clone(), request.part)
    }

    /// Moves the lease of `peer`, if it has one, to the log after `height`. Call it while the peer fetches that log.
    pub fn renew_lease(&mut self, now: MonotonicTime, peer: MemberIndex, height: Height) {
        self.checkpointer.retention.lease_log(now, peer, height);
    }

    /// Changes the files that stay for backups.
    pub fn run_pin_command(&mut self, command: PinCommand) {
        self.checkpointer.retention.pins.run_command(command);
    }

    /// Expires leases and pins, and returns the height above which the log must keep all blocks, for a restart and for
    /// syncing peers. It is never above the durable checkpoint.
    pub fn get_log_retention_height(&mut self, now: MonotonicTime) -> Height {
        let restart_height = if self.has_unreadable_checkpoint() { 0 } else { self.checkpointer.durable.height };
        self.checkpointer.retention.get_oldest_height(now).min(restart_height)
    }

    /// Returns sizes and counters. The cost is linear in the number of tables.
    pub fn get_statistics(&self) -> TreeStatistics {
        let manifest = &self.checkpointer.newest.manifest;
        TreeStatistics {
            table_bytes: manifest.compute_table_bytes(),
            table_count: manifest.iter_tables().count(),
            run_count: manifest.count_runs(),
            memtable_bytes: self.write_buffer.read().memtable.get_size()
                + self.checkpointer.get_frozen_memtable().map_or(0, Memtable::get_size),
            cached_bytes: self.reader.get_cached_bytes(),
            block_read_count: self.reader.get_read_count(),
            skipped_entry_count: self.skipped_entry_count.load(Ordering::Relaxed),
            written_bytes: self.checkpointer.written_bytes,
            total_written_bytes: manifest.written_bytes,
        }
    }
}

fn load_durable_checkpoint(directory: &Directory) -> Result<Checkpoint, StoreError> {
    remove_temporary_files(directory)?;
    // The previous process may have stopped between renaming the pointer and syncing the directory.
    directory.sync()?;
    let checkpoint = Checkpoint::read_durable(directory)?;
    // If the pointer is lost, the blobs may be the last copies. The next durable checkpoint deletes those that it lacks.
    if checkpoint.id.height > 0 && directory.open_file(SYNC_MARKER_NAME)?.is_none() {
        remove_unlisted_blobs(directory, &checkpoint.iter_blobs().collect())?;
    }
    Ok(checkpoint)
}
