//! The only way to the executor. While a job owns it, commands are queued and questions are answered from copies.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_execution::{CompileResult, ExecutedBlock, ExecutionError, Executor, ExecutorStatus};
use ssc_store::{CheckpointBacklog, PinCommand, StoreError, SyncRequest, TreeJobResult};
use ssc_types::{Header, Height, MemberIndex, MonotonicTime, Now, QueueStatus, ServiceLoad, StateRead, StreamStatus};

use super::job::{ExecutionJob, ExecutionRequest, ExecutionResult};

/// The age at which the [`ExecutorReport`] is renewed before a job.
const MAX_REPORT_AGE: Duration = Duration::from_millis(500);

/// Work of the executor that runs beside the blocks.
pub(crate) enum BackgroundJob {
    Compile(ssc_execution::CompileJob),
    Tree(ssc_store::TreeJob),
}

pub(crate) enum Command {
    /// Makes the oldest uncommitted block final.
    Commit(Box<Header>),
    InstallModule(CompileResult),
    FinishTreeJob(TreeJobResult),
    ChangePins(PinCommand),
    /// Makes the checkpoint of a frozen state durable.
    PublishLastCheckpoint,
    /// See [`ssc_store::StateTree::keep_unreadable_checkpoint`].
    KeepUnreadableCheckpoint(Height),
}

/// Keeps files or the log for a peer that syncs.
pub(crate) enum SyncLease {
    Checkpoints(SyncRequest),
    LogAfter(Height),
}

/// The figures for monitoring that are too expensive to compute for each block.
#[derive(Clone, Default)]
pub(crate) struct ExecutorReport {
    pub queues: Vec<QueueStatus>,
    pub streams: Vec<StreamStatus>,
    pub hot_services: Vec<ServiceLoad>,
}

impl ExecutorReport {
    fn new(executor: &Executor, now: Now) -> Self {
        Self {
            queues: executor.list_queues(),
            streams: executor.list_streams(now.wall),
            hot_services: executor.list_hot_services(now.wall),
        }
    }
}

/// What the background jobs of the executor change.
#[derive(Clone, Copy)]
pub(crate) struct BackgroundStatus {
    /// Whether an uploaded module is being loaded.
    pub is_preloading: bool,
    /// The height of the durable checkpoint.
    pub checkpoint_height: Height,
    pub checkpoint: ssc_types::CheckpointId,
    pub table_bytes: u64,
    /// See [`ssc_store::TreeStatistics::total_written_bytes`].
    pub total_written_bytes: u64,
}

impl BackgroundStatus {
    fn new(executor: &Executor) -> Self {
        let statistics = executor.get_tree().get_statistics();
        Self {
            is_preloading: executor.is_preloading(),
            checkpoint_height: executor.get_tree().get_durable_checkpoint().height,
            checkpoint: executor.get_tree().get_durable_checkpoint(),
            table_bytes: statistics.table_bytes,
            total_written_bytes: statistics.total_written_bytes,
        }
    }
}

pub(crate) struct ExecutorHandle {
    /// `None` while a job owns it.
    executor: Option<Box<Executor>>,
    /// At most one per uncommitted block and per background job, and the pin commands, which their sender bounds.
    commands: Vec<Command>,
    /// The newest lease of each peer that the executor has yet to get.
    leases: BTreeMap<MemberIndex, (MonotonicTime, SyncLease)>,
    status: ExecutorStatus,
    background_status: BackgroundStatus,
    report: ExecutorReport,
    report_expiry: MonotonicTime,
}

impl ExecutorHandle {
    pub(super) fn new(executor: Executor) -> Self {
        Self {
            commands: Vec::new(),
            leases: BTreeMap::new(),
            status: executor.build_status(),
            background_status: BackgroundStatus::new(&executor),
            report: ExecutorReport::default(),
            report_expiry: MonotonicTime::ZERO,
            executor: Some(Box::new(executor)),
        }
    }

    pub fn is_executing(&self) -> bool {
        self.executor.is_none()
    }

    /// Returns the status after the newest block whose execution has finished.
    pub fn get_status(&self) -> &ExecutorStatus {
        &self.status
    }

    pub fn get_background_status(&self) -> BackgroundStatus {
        self.background_status
    }

    /// Returns the [`ssc_execution::Payload::loaded_module_id`] of the next proposal.
    pub fn get_loaded_module_id(&self) -> Option<u64> {
        self.status.newest_module_id.map(|id| if self.background_status.is_preloading { 0 } else { id })
    }

    pub fn build_report(&self, now: Now) -> ExecutorReport {
        self.executor.as_ref().map_or_else(|| self.report.clone(), |executor| ExecutorReport::new(executor, now))
    }

    /// Returns the state after the newest executed block, unless a block is executing.
    pub fn get_state(&self) -> Option<&impl StateRead> {
        self.executor.as_deref().map(Executor::get_tree)
    }

    /// Returns the unwritten checkpoint files and whether they allow the next block, unless a block is executing.
    pub fn measure_backlog(&self) -> Option<(CheckpointBacklog, bool)> {
        self.executor.as_ref().map(|executor| (executor.get_tree().measure_backlog(), executor.is_ready_for_block()))
    }

    /// Queues `command` for [`Self::run_commands`].
    pub fn send_command(&mut self, command: Command) {
        self.commands.push(command);
    }

    pub fn count_pin_commands(&self) -> usize {
        self.commands.iter().filter(|command| matches!(command, Command::ChangePins(_))).count()
    }

    pub fn renew_lease(&mut self, now: MonotonicTime, peer: MemberIndex, lease: SyncLease) {
        self.leases.insert(peer, (now, lease));
    }

    /// Performs the queued commands, unless a block is executing.
    pub fn run_commands(&mut self) -> Result<(), StoreError> {
        let Some(executor) = &mut self.executor else { return Ok(()) };
        while let Some((peer, (time, lease))) = self.leases.pop_first() {
            match lease {
                SyncLease::Checkpoints(request) => _ = executor.get_tree_mut().serve_sync_request(time, peer, request),
                SyncLease::LogAfter(height) => executor.get_tree_mut().renew_lease(time, peer, height),
            }
        }
        for command in self.commands.drain(..) {
            match command {
                Command::Commit(header) => executor.commit_block(&header),
                Command::InstallModule(result) => executor.handle_compile_result(result),
                Command::ChangePins(command) => executor.get_tree_mut().run_pin_command(command),
                Command::PublishLastCheckpoint => executor.get_tree_mut().publish_last_checkpoint(),
                Command::KeepUnreadableCheckpoint(height) => {
                    executor.get_tree_mut().keep_unreadable_checkpoint(height)?
                }
                Command::FinishTreeJob(result) => {
                    executor.get_tree_mut().handle_job_result(result)?;
                    self.background_status = BackgroundStatus::new(executor);
                }
            }
        }
        self.background_status.is_preloading = executor.is_preloading();
        Ok(())
    }

    /// Returns the next compilation, or with `includes_tree` the next job of the state tree.
    pub fn poll_background_job(&mut self, includes_tree: bool) -> Option<BackgroundJob> {
        let executor = self.executor.as_mut()?;
        let compilation = executor.poll_compile_job().map(BackgroundJob::Compile);
        compilation.or_else(|| includes_tree.then(|| executor.get_tree_mut().poll_job())?.map(BackgroundJob::Tree))
    }

    /// Returns the height above which the log must keep all blocks, unless a block is executing.
    pub fn poll_log_retention_height(&mut self, now: MonotonicTime) -> Option<Height> {
        Some(self.executor.as_mut()?.get_tree_mut().get_log_retention_height(now))
    }

    /// Returns whether the files of all checkpoints below `height` are deleted. It is false while a block executes.
    pub fn has_deleted_files_before(&self, height: Height) -> bool {
        self.executor.as_ref().is_some_and(|executor| executor.get_tree().has_deleted_files_before(height))
    }

    /// Returns whether a replay runs beside a checkpoint that was unreadable. It is false while a block executes.
    pub fn has_unreadable_checkpoint(&self) -> bool {
        self.executor.as_ref().is_some_and(|executor| executor.get_tree().has_unreadable_checkpoint())
    }

    /// Stops the jobs of the state tree, so that a repair can own the directory. No block may be executing.
    pub fn cancel_tree_jobs(&mut self) {
        self.executor.as_mut().expect("only the executor finds a corrupt file").get_tree_mut().cancel_jobs();
    }

    pub(super) fn create_job(&mut self, now: Now, request: ExecutionRequest, thread_count: usize) -> ExecutionJob {
        let executor = self.executor.take().expect("one block executes at a time");
        if now.monotonic >= self.report_expiry {
            (self.report, self.report_expiry) = (ExecutorReport::new(&executor, now), now.monotonic + MAX_REPORT_AGE);
        }
        ExecutionJob { executor, request, thread_count }
    }

    pub(super) fn finish_job(&mut self, result: ExecutionResult) -> Result<ExecutedBlock, ExecutionError> {
        self.background_status.is_preloading = result.executor.is_preloading();
        (self.executor, self.status) = (Some(result.executor), result.status);
        result.result
    }

    /// Discards the blocks after `header`, and without `keeps_caches` all that the executor has in memory. No block may be executing.
    pub(super) fn roll_back(&mut self, header: &Header, keeps_caches: bool) -> Result<(), ExecutionError> {
        let executor = self.executor.as_mut().expect("a rollback waits for the executing block");
        if keeps_caches { executor.roll_back(header) } else { executor.roll_back_without_caches(header) }?;
        self.status = executor.build_status();
        Ok(())
    }
}
