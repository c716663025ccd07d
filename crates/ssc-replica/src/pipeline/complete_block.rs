//! A logged block with its decoded batches, and its execution outside a replica.

use std::sync::Arc;
use std::time::Duration;

use ssc_execution::{Executor, Payload};
use ssc_types::{Digest, GroupId, Header, Registry};

use crate::dissemination::batch::{Batch, BatchError, BatchList};
use crate::error::ReplicaError;
use crate::log::logged_block::LoggedBlock;
use crate::pipeline::ExecutionRequest;
use crate::pipeline::block_window::WindowBlock;

/// A block with all its batches, decoded.
pub struct CompleteBlock(WindowBlock);

impl LoggedBlock {
    /// Decodes the batches of this block of `group`. Returns `None` if one that the block lists is missing.
    pub fn decode_batches(&self, genesis: &Registry, group: GroupId) -> Result<Option<CompleteBlock>, BatchError> {
        let list = BatchList::decode(&self.block.payload, &genesis.limits)?;
        let mut batches = Vec::new();
        for encoded in &self.batches {
            batches.push(Arc::new(Batch::decode(
                Batch::compute_digest(encoded),
                encoded.clone(),
                genesis.cluster,
                group,
            )?));
        }
        let mut entry = WindowBlock::new(self.block.clone(), list, Duration::ZERO);
        entry.fill(|digest| batches.iter().find(|batch| batch.digest == *digest));
        Ok(entry.is_complete().then_some(CompleteBlock(entry)))
    }
}

impl CompleteBlock {
    /// Iterates over the contents of the batches.
    pub fn iter_payloads(&self) -> impl Iterator<Item = &Payload> {
        self.0.iter_batches().map(|batch| &batch.payload)
    }

    /// Executes and commits this child of the newest block of `executor`, after the jobs that it needs. With its certified
    /// `reply_root`, public queries are skipped.
    pub fn apply_block(&self, executor: &mut Executor, reply_root: Option<Digest>) -> Result<Header, ReplicaError> {
        while !executor.is_ready_for_block() {
            let job = executor.get_tree_mut().poll_job().expect("a committed checkpoint is sealed by jobs alone");
            executor.get_tree_mut().handle_job_result(job.run())?;
        }
        let mut request = ExecutionRequest::new(&self.0);
        request.reply_root = reply_root;
        let header = request.execute_block(executor)?.header;
        executor.commit_block(&header);
        Ok(header)
    }
}
