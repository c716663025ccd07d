//! Executes locked and certified blocks, and releases their results once they are certified.

use std::time::Duration;

use ssc_execution::ExecutedBlock;
use ssc_types::{Certificate, ClockStatus, DeclineReason, Digest, Height, MIN_CLOCK_STEP_MS, Now, ServerMessage};

use super::Replica;
use crate::block_log::{BlockKey, BlockLog};
use crate::error::ReplicaError;
use crate::pipeline::Pipeline;
use crate::waiters::{Waiter, build_messages};

/// Returns the block to execute at `height`: the certified one, or else the one below the lock.
fn find_target_digest(log: &BlockLog, locked_chain: &[BlockKey], height: Height) -> Option<Digest> {
    let locked_key = || locked_chain.iter().copied().find(|key| key.0 == height);
    log.find_certified_key(height).or_else(locked_key).map(|(_, digest)| digest)
}

impl Replica {
    pub(super) fn get_applied_height(&self) -> Option<Height> {
        self.state.get_pipeline().map(|pipeline| pipeline.get_applied_header().height)
    }

    /// Reports that the host was suspended. The monotonic clock has stood still, so the wall clock has not stepped.
    pub fn handle_suspension(&mut self) {
        self.step_detector = Default::default();
    }

    pub(super) fn get_clock_status(&self) -> ClockStatus {
        self.state.get_pipeline().map(|pipeline| pipeline.executor.get_clock_status()).unwrap_or_default()
    }

    /// Returns whether a block without batches would have work now, and otherwise schedules a wake-up for then.
    pub(super) fn has_runnable_work(&mut self, now: Now) -> bool {
        let Some(time) = self.state.get_pipeline().and_then(|pipeline| pipeline.executor.get_next_block_time()) else {
            return false;
        };
        // After a backward step, only a block makes `time` follow the clock.
        if self.get_clock_status().wall_time.get_ms_since(now.wall) >= MIN_CLOCK_STEP_MS {
            return true;
        }
        // The wall clock may jump, so a distant deadline is checked again in between.
        let delay = Duration::from_millis(time.get_ms_since(now.wall).min(1000));
        self.check_due(now, now.monotonic + delay)
    }

    /// Returns the child of the newest executed block, if it is stored and either locked or certified.
    pub(super) fn find_next_block(&self) -> Option<BlockKey> {
        let parent = self.state.get_pipeline()?.executor.get_header();
        let key = (parent.height + 1, find_target_digest(&self.log, &self.locked_chain, parent.height + 1)?);
        let entry = self.window.blocks.get(&key)?;
        (entry.is_stored && entry.block.parent_digest == parent.block_digest).then_some(key)
    }

    /// Executes the block of [`Self::poll_executable_block`].
    pub(super) fn execute_block(&mut self, now: Now, key: BlockKey) -> Result<(), ReplicaError> {
        // A replica that does not serve has no waiters, and needs only the state that a certified block leaves.
        let certificate = if self.is_serving { None } else { self.log.read_certificate(key)? };
        let reply_root = certificate.map(|certificate| certificate.header.reply_root);
        let pipeline = self.state.get_pipeline_mut().expect("an executable block implies an executor");
        let result = pipeline.execute_block(&self.window.blocks[&key], reply_root).map(|header| {
            if header.height > self.log.get_certified_height() {
                self.consensus.handle_executed(now, header);
            }
        });
        let (cost_us, backlog) =
            (self.window.blocks[&key].compute_cost_us(), pipeline.executor.get_tree().measure_backlog());
        self.write_throttle.observe_execution(now.monotonic, cost_us, backlog);
        self.consensus.begin_blocking_execution(now);
        self.execution_start_time = Some(now.monotonic);
        self.handle_execution_result(now, result)
    }

    pub(super) fn has_block_to_apply(&self) -> bool {
        let pipeline = self.state.get_pipeline().filter(|pipeline| pipeline.divergence_log_end.is_none());
        let header = pipeline.and_then(Pipeline::peek_executed);
        header.is_some_and(|header| header.height <= self.log.get_certified_height())
    }

    /// Discards executed forks, and applies the executed blocks that are certified.
    pub(super) fn apply_blocks(&mut self, now: Now) -> Result<(), ReplicaError> {
        if let Some(pipeline) = self.state.get_pipeline_mut() {
            let result = pipeline.discard_fork(|height| find_target_digest(&self.log, &self.locked_chain, height));
            self.handle_execution_result(now, result)?;
        }
        while let Some(pipeline) = self.state.get_pipeline_mut()
            && let Some(header) = pipeline.peek_executed()
            && header.height <= self.log.get_certified_height()
        {
            let certificate = self.log.read_certificate((header.height, header.block_digest))?;
            if let Some(Certificate { header: certified, .. }) = &certificate
                && certified != header
            {
                let (computed, certified) = (Box::new(header.clone()), Box::new(certified.clone()));
                // A replay needs the block and its certificate, so they become durable first.
                if self.log.log.get_synced_end() < *pipeline.divergence_log_end.get_or_insert(self.log.log.get_end()) {
                    self.log_write_deadline = Some(now.monotonic);
                    return Ok(());
                }
                return Err(ReplicaError::Diverged { computed, certified });
            }
            if header.checkpoint != pipeline.get_applied_header().checkpoint {
                self.checkpoint_certificate_end = self.log.log.get_end();
            }
            let block = pipeline.apply_block();
            self.follow_applied_history(now, block.header.height, &block.history);
            self.window.remove_through(block.header.height);
            self.consensus.set_applied_height(now, block.header.height);
            self.catch_up.observe_progress();
            self.last_progress_time = now.monotonic;
            self.release_results(now, block, certificate);
        }
        Ok(())
    }

    fn release_results(&mut self, now: Now, mut block: ExecutedBlock, certificate: Option<Certificate>) {
        // A replay or a catch-up would show as a burst of load.
        if self.is_serving {
            self.counters.inducted_message_count += block.statistics.inducted_message_count;
            self.counters.refused_call_count += block.statistics.refused_call_count;
            self.counters.failed_one_way_call_count += block.statistics.failed_one_way_call_count;
            self.counters.discarded_refusal_count += block.statistics.discarded_refusal_count;
            self.counters.discarded_error_count += block.statistics.discarded_error_count;
            self.counters.failed_timer_count += block.statistics.failed_timer_count;
            self.counters.overloaded_request_count += block.statistics.overloaded_request_count;
            self.counters.fuel_used += block.statistics.fuel_used + block.statistics.query_fuel_used;
            self.counters.transaction_count += block.statistics.transaction_count;
        }
        self.admission.observe_backlog(block.statistics.backlogged_service_count);
        let signature = certificate.as_ref().map(|certificate| certificate.signature);
        self.subscribers.send_events(&mut self.outbox, &mut block, signature);
        let leases = self.waiters.assign_leases(std::mem::take(&mut block.leases));
        let replies_by_client = self.waiters.take_replies(now.monotonic, &mut block, &mut self.durations.request);
        let Some(certificate) = certificate else {
            // Only a descendant's certificate covers the block. A second submission certifies the outcomes again.
            for (client, replies) in replies_by_client {
                for reply in replies {
                    self.decline_request(Waiter { client, tag: reply.tag }, DeclineReason::Unavailable);
                }
            }
            return;
        };
        for (client, replies) in replies_by_client {
            for message in build_messages(&block, certificate.signature, replies) {
                self.outbox.send_client(client, &message);
            }
            if self.is_standby(self.config.id.member) {
                self.outbox.send_client(client, &ServerMessage::Standby);
            }
        }
        for (client, lease) in leases {
            self.subscribers.insert_lease(&mut self.outbox, client, &lease);
        }
        self.exchange.handle_certified(now, &certificate, block.streams);
    }
}
