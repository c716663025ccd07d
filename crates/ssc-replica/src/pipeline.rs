//! The executor and the blocks that it has executed ahead of their certificates.

use std::collections::VecDeque;
use std::sync::Arc;

use ssc_execution::{BlockInput, ExecutedBlock, ExecutionError, Executor, Payload, TimeQuality};
use ssc_store::{LogPosition, StateTree};
use ssc_types::{Digest, GroupId, Header, Height, Registry};

use crate::block_window::WindowBlock;

pub(crate) struct Pipeline {
    pub executor: Executor,
    /// The newest block that is both certified and executed.
    applied_header: Header,
    /// The key generation that is in progress after that block.
    pub applied_key_generation: Option<std::sync::Arc<ssc_execution::KeyGenerationAttempt>>,
    /// Its executed descendants. Nothing that depends on them leaves the replica, except signature shares.
    executed_blocks: VecDeque<ExecutedBlock>,
    /// The end of the log when the oldest of them was found to differ from its certificate.
    pub divergence_log_end: Option<LogPosition>,
}

impl Pipeline {
    pub fn open(tree: StateTree, registry: Arc<Registry>, group: GroupId) -> Result<Self, ExecutionError> {
        let executor = Executor::open(registry, group, tree)?;
        Ok(Self {
            applied_header: executor.get_header().clone(),
            applied_key_generation: executor.get_key_generation(),
            executor,
            executed_blocks: VecDeque::new(),
            divergence_log_end: None,
        })
    }

    pub fn get_applied_header(&self) -> &Header {
        &self.applied_header
    }

    /// Discards the executed blocks from the first one whose height `get_digest` assigns to another block.
    pub fn discard_fork(&mut self, get_digest: impl Fn(Height) -> Option<Digest>) -> Result<(), ExecutionError> {
        let is_replaced = |ExecutedBlock { header, .. }: &ExecutedBlock| {
            get_digest(header.height).is_some_and(|digest| digest != header.block_digest)
        };
        let Some(index) = self.executed_blocks.iter().position(is_replaced) else { return Ok(()) };
        self.executed_blocks.truncate(index);
        self.executor.roll_back(self.executed_blocks.back().map_or(&self.applied_header, |block| &block.header))
    }

    /// Executes the child of the newest executed block. With its certified `reply_root`, no replies are computed.
    pub fn execute_block(
        &mut self,
        entry: &WindowBlock,
        reply_root: Option<Digest>,
    ) -> Result<&Header, ExecutionError> {
        let block = &entry.block;
        let payloads: Vec<&Payload> = entry.iter_batches().map(|batch| &batch.payload).collect();
        let input = BlockInput {
            epoch: block.epoch,
            view: block.view,
            height: block.height,
            time: block.time,
            time_quality: if entry.list.is_clock_stepped {
                TimeQuality::SteppedForward
            } else {
                TimeQuality::Plausible
            },
            block_digest: block.get_digest(),
            log_bytes: entry.list.compute_log_bytes(),
            executes_nothing: block.executes_nothing,
            payloads: &payloads,
        };
        let executed = match reply_root {
            Some(reply_root) => self.executor.replay_block(&input, reply_root)?,
            None => self.executor.execute_block(&input)?,
        };
        self.executed_blocks.push_back(executed);
        Ok(self.executor.get_header())
    }

    /// Returns the number of executed blocks that are not applied.
    pub fn get_executed_count(&self) -> usize {
        self.executed_blocks.len()
    }

    /// Returns the header of the oldest executed block that is not applied.
    pub fn peek_executed(&self) -> Option<&Header> {
        self.executed_blocks.front().map(|block| &block.header)
    }

    /// Applies the block of [`Self::peek_executed`], which must be certified.
    pub fn apply_block(&mut self) -> ExecutedBlock {
        let block = self.executed_blocks.pop_front().expect("a block is executed before it is applied");
        self.executor.commit_block(&block.header);
        self.applied_header = block.header.clone();
        self.applied_key_generation = block.key_generation.clone();
        block
    }
}
