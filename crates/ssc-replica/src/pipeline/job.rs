//! The execution of one block, as a job that owns the executor while it runs.

use std::sync::Arc;

use ssc_consensus::Block;
use ssc_execution::{BlockInput, ExecutedBlock, ExecutionError, Executor, ExecutorStatus, Payload, TimeQuality};
use ssc_types::Digest;

use crate::dissemination::batch::Batch;
use crate::pipeline::block_window::WindowBlock;

/// A complete block.
pub(crate) struct ExecutionRequest {
    block: Arc<Block>,
    batches: Vec<Arc<Batch>>,
    time_quality: TimeQuality,
    loaded_module_id: Option<u64>,
    log_bytes: u64,
    /// The certified reply root. With it, no replies are computed.
    pub reply_root: Option<Digest>,
}

impl ExecutionRequest {
    pub fn new(entry: &WindowBlock) -> Self {
        Self {
            block: entry.block.clone(),
            batches: entry.iter_batches().cloned().collect(),
            time_quality: if entry.list.is_clock_stepped {
                TimeQuality::SteppedForward
            } else {
                TimeQuality::Plausible
            },
            loaded_module_id: entry.list.loaded_module_id,
            log_bytes: entry.list.compute_log_bytes(),
            reply_root: None,
        }
    }

    /// Executes the block, which must be the child of the newest block of `executor`.
    pub fn execute_block(&self, executor: &mut Executor) -> Result<ExecutedBlock, ExecutionError> {
        let block = &self.block;
        let leader_payload =
            self.loaded_module_id.map(|id| Payload { loaded_module_id: Some(id), ..Payload::default() });
        let payloads: Vec<&Payload> = self.batches.iter().map(|batch| &batch.payload).chain(&leader_payload).collect();
        let input = BlockInput {
            epoch: block.epoch,
            view: block.view,
            height: block.height,
            time: block.time,
            time_quality: self.time_quality,
            block_digest: block.get_digest(),
            log_bytes: self.log_bytes,
            executes_nothing: block.executes_nothing,
            payloads: &payloads,
        };
        match self.reply_root {
            Some(reply_root) => executor.replay_block(&input, reply_root),
            None => executor.execute_block(&input),
        }
    }
}

pub(crate) struct ExecutionJob {
    pub(super) executor: Box<Executor>,
    pub(super) request: ExecutionRequest,
    pub(super) thread_count: usize,
}

pub(crate) struct ExecutionResult {
    pub(super) executor: Box<Executor>,
    pub(super) status: ExecutorStatus,
    pub(super) result: Result<ExecutedBlock, ExecutionError>,
}

impl ExecutionJob {
    pub fn set_shuffle_seed(&mut self, seed: u64) {
        self.executor.set_shuffle_seed(Some(seed));
    }

    pub fn set_state_check(&mut self, is_enabled: bool) {
        self.executor.set_state_check(is_enabled);
        self.executor.set_block_checks(true);
    }

    /// Returns whether the block may wait for the load of a module or for the disk.
    pub fn may_wait(&self) -> bool {
        self.executor.is_preloading() || self.executor.is_disk_bound()
    }

    pub fn compute_cost_us(&self) -> u64 {
        self.request.batches.iter().map(|batch| batch.cost_us).sum()
    }

    pub fn run(self) -> Box<ExecutionResult> {
        let Self { mut executor, request, thread_count } = self;
        executor.set_thread_count(thread_count);
        let result = request.execute_block(&mut executor);
        Box::new(ExecutionResult { status: executor.build_status(), executor, result })
    }
}
