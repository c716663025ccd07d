//! The blocks that are executed ahead of their certificates.
//!
//! A block executes as soon as it has the vote of this replica, while the votes and the prepare certificate travel.
//! Until it is locked it is *speculative*, and consensus does not learn its header, so it gets no share (C3). After a
//! speculative block is discarded, the other blocks of its view wait for their lock. A faulty leader thus costs at most
//! one execution and one rollback per view.
//!
//! A block whose header differs from its certificate is *repeated*: it executes once more, on one thread and with empty
//! caches. The replica halts only if that header differs too.

pub(crate) mod block_window;
pub(crate) mod complete_block;
mod handle;
mod job;
pub(crate) mod replay;
pub(crate) mod write_throttle;

use std::collections::VecDeque;
use std::sync::Arc;

use ssc_execution::{ExecutedBlock, ExecutionError, Executor, KeyGenerationAttempt};
use ssc_store::{LogPosition, StateTree};
use ssc_types::{Digest, Epoch, Header, Height, MonotonicTime, Now, View};

pub(crate) use self::handle::{BackgroundJob, Command, ExecutorHandle, ExecutorReport, SyncLease};
pub(crate) use self::job::{ExecutionJob, ExecutionRequest, ExecutionResult};
use crate::pipeline::block_window::WindowBlock;

/// The newest execution job.
#[derive(Clone, Copy, Default)]
pub(crate) struct ExecutionStart {
    pub time: MonotonicTime,
    /// The estimated cost of its batches.
    pub cost_us: u64,
}

pub(crate) struct Pipeline {
    pub executor: ExecutorHandle,
    /// The newest block that is both certified and executed.
    applied_header: Header,
    /// The key generation that is in progress after that block.
    pub applied_key_generation: Option<Arc<KeyGenerationAttempt>>,
    /// The clock of the group after that block.
    pub applied_clock: ssc_types::ClockStatus,
    /// The executed descendants of the applied block. Nothing that depends on them leaves the replica, except shares.
    executed_blocks: VecDeque<ExecutedBlock>,
    /// The executed blocks above this height are speculative.
    locked_height: Height,
    /// The newest view of which a speculative block was discarded.
    mispredicted_view: Option<(Epoch, View)>,
    pub execution_start: ExecutionStart,
    /// Since when the next block has waited for the disk, and when that was last checked.
    pub disk_wait: Option<(MonotonicTime, MonotonicTime)>,
    /// Whether the oldest executed block must be repeated once the running job has returned the executor.
    pub awaits_repetition: bool,
    /// The height of the newest block that was repeated.
    pub repeated_height: Option<Height>,
    /// The end of the log when the oldest executed block was found to differ from its certificate.
    pub divergence_log_end: Option<LogPosition>,
}

impl Pipeline {
    pub fn open(tree: StateTree, config: &crate::ReplicaConfig) -> Result<Self, ExecutionError> {
        let (genesis, scope) = (config.registry.clone(), (config.id.group, config.protocol_version));
        let mut executor = Executor::open_after_upgrade(genesis, scope, tree, config.keys.find_upgrade())?;
        executor.configure_modules(&config.settings.modules);
        executor.set_cpu_clock(config.settings.cpu_clock);
        Ok(Self {
            applied_header: executor.get_header().clone(),
            applied_key_generation: executor.get_key_generation(),
            applied_clock: executor.get_clock_status(),
            executed_blocks: VecDeque::new(),
            locked_height: executor.get_header().height,
            mispredicted_view: None,
            execution_start: ExecutionStart::default(),
            disk_wait: None,
            awaits_repetition: false,
            repeated_height: None,
            divergence_log_end: None,
            executor: ExecutorHandle::new(executor),
        })
    }

    pub fn get_applied_header(&self) -> &Header {
        &self.applied_header
    }

    /// Returns whether a block of `view` in `epoch` may execute before it is locked.
    pub fn allows_speculation(&self, epoch: Epoch, view: View) -> bool {
        self.mispredicted_view < Some((epoch, view))
    }

    /// Discards the executed blocks from the first one whose height `get_digest` assigns to another block. It does
    /// nothing while a block is executing.
    pub fn discard_fork(&mut self, get_digest: impl Fn(Height) -> Option<Digest>) -> Result<(), ExecutionError> {
        let is_replaced = |block: &ExecutedBlock| {
            get_digest(block.header.height).is_some_and(|digest| digest != block.header.block_digest)
        };
        let index = self.executed_blocks.iter().position(is_replaced);
        let Some(index) = index.filter(|_| !self.executor.is_executing()) else { return Ok(()) };
        let newest = &self.executor.get_status().header;
        if newest.height > self.locked_height {
            self.mispredicted_view = Some((newest.epoch, newest.view));
        }
        self.executed_blocks.truncate(index);
        let header = self.executed_blocks.back().map_or(&self.applied_header, |block| &block.header);
        self.locked_height = self.locked_height.min(header.height);
        self.executor.roll_back(header, true)
    }

    /// Discards all executed blocks, so that the oldest is repeated. While a block is executing, it only sets [`Self::awaits_repetition`].
    pub fn repeat_oldest_block(&mut self) -> Result<(), ExecutionError> {
        self.awaits_repetition = self.executor.is_executing();
        if self.awaits_repetition {
            return Ok(());
        }
        self.executed_blocks.clear();
        (self.locked_height, self.repeated_height) = (self.applied_header.height, Some(self.applied_header.height + 1));
        self.executor.roll_back(&self.applied_header, false)
    }

    #[cfg(test)]
    pub fn corrupt_oldest_header(&mut self) {
        self.executed_blocks[0].header.reply_root.0[0] ^= 1;
    }

    /// Returns the job for the child of the newest executed block. With its certified `reply_root`, no replies are
    /// computed.
    pub fn start_execution(
        &mut self,
        now: Now,
        entry: &WindowBlock,
        reply_root: Option<Digest>,
        thread_count: usize,
    ) -> ExecutionJob {
        self.execution_start = ExecutionStart { time: now.monotonic, cost_us: entry.compute_cost_us() };
        let mut request = ExecutionRequest::new(entry);
        request.reply_root = reply_root;
        self.executor.create_job(now, request, thread_count)
    }

    pub fn finish_execution(&mut self, result: ExecutionResult) -> Result<(), ExecutionError> {
        self.executed_blocks.push_back(self.executor.finish_job(result)?);
        Ok(())
    }

    /// Returns the header of the oldest speculative block if `get_digest`, the locked chain, now contains that block.
    pub fn poll_locked_header(&mut self, get_digest: impl Fn(Height) -> Option<Digest>) -> Option<&Header> {
        let mut headers = self.executed_blocks.iter().map(|block| &block.header);
        let header = headers.find(|header| header.height > self.locked_height)?;
        (get_digest(header.height) == Some(header.block_digest)).then(|| {
            self.locked_height = header.height;
            header
        })
    }

    /// Returns the number of executed blocks that are not applied.
    pub fn get_executed_count(&self) -> usize {
        self.executed_blocks.len()
    }

    /// Iterates over the headers of the executed blocks that are locked and not applied.
    pub fn iter_locked_headers(&self) -> impl Iterator<Item = &Header> {
        self.executed_blocks.iter().map(|block| &block.header).take_while(|header| header.height <= self.locked_height)
    }

    /// Returns the header of the oldest executed block that is not applied.
    pub fn peek_executed(&self) -> Option<&Header> {
        self.executed_blocks.front().map(|block| &block.header)
    }

    /// Applies the block of [`Self::peek_executed`], which must be certified.
    pub fn apply_block(&mut self) -> ExecutedBlock {
        let block = self.executed_blocks.pop_front().expect("a block is executed before it is applied");
        self.applied_header = block.header.clone();
        self.applied_key_generation = block.key_generation.clone();
        self.applied_clock = block.clock;
        self.executor.send_command(Command::Commit(Box::new(self.applied_header.clone())));
        block
    }
}
