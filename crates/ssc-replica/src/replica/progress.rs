//! Executes voted, locked and certified blocks, and releases their results once they are certified.

use std::time::Duration;

use ssc_execution::ExecutedBlock;
use ssc_types::{Certificate, ClockStatus, DeclineReason, Height, MIN_CLOCK_STEP_MS, Now};

use super::Replica;
use crate::action::Work;
use crate::dissemination::batch::estimate_cost_us;
use crate::error::ReplicaError;
use crate::ingress::client_sink::ClientSink;
use crate::ingress::reply_job::ReplyJob;
use crate::ingress::waiters::Waiter;
use crate::log::block_log::{BlockKey, get_block_key};
use crate::pipeline::block_window::WindowBlock;
use crate::pipeline::{ExecutionResult, Pipeline};

impl Replica {
    pub(super) fn get_applied_height(&self) -> Option<Height> {
        self.state.get_pipeline().map(|pipeline| pipeline.get_applied_header().height)
    }

    /// Returns how many blocks have executed again since the start, because their headers differed from their certificates.
    pub fn get_repeated_block_count(&self) -> u64 {
        self.repeated_block_count
    }

    /// Returns whether the replica has applied, or syncs to, a block that was certified after the genesis or a migration.
    pub fn follows_certified_block(&self) -> bool {
        if self.state.get_sync_progress().is_some() {
            // Only the certificate of a handover survives a migration.
            let certificate = self.consensus.get_highest_certificate();
            return certificate.is_some_and(|certificate| certificate.header.handover.is_none());
        }
        self.get_applied_header().is_some_and(|header| header.height > 0 && !header.is_migration())
    }

    /// Reports that the host was suspended for `duration`. The monotonic clock has stood still, so the wall clock has not stepped.
    pub fn handle_suspension(&mut self, duration: std::time::Duration) {
        self.step_detector.handle_suspension(duration);
    }

    pub(super) fn get_clock_status(&self) -> ClockStatus {
        self.state.get_executor_status().map(|status| status.clock).unwrap_or_default()
    }

    /// Returns whether a block without batches would have work now, and otherwise schedules a wake-up for then.
    pub(super) fn has_runnable_work(&mut self, now: Now) -> bool {
        let Some(time) = self.state.get_executor_status().and_then(|status| status.next_block_time) else {
            return false;
        };
        // After a backward step, only a block makes `time` follow the clock.
        if self.get_clock_status().wall_time.get_ms_since(now.wall) >= MIN_CLOCK_STEP_MS {
            return true;
        }
        // The wall clock may jump, so a distant deadline is checked again in between.
        let delay = Duration::from_millis(time.get_ms_since(self.consensus.compute_proposal_time(now)).min(1000));
        self.check_due(now, now.monotonic + delay)
    }

    /// Returns the child of the newest executed block, if it is stored and certified, locked or voted for.
    pub(super) fn find_next_block(&self) -> Option<BlockKey> {
        let pipeline = self.state.get_pipeline().filter(|pipeline| !pipeline.awaits_repetition)?;
        let parent = &pipeline.executor.get_status().header;
        let key = match self.window.find_target_digest(&self.log, parent.height + 1) {
            Some(digest) => (parent.height + 1, digest),
            None => {
                let block = self.consensus.get_voted_proposal()?;
                pipeline.allows_speculation(block.epoch, block.view).then(|| get_block_key(block))?
            }
        };
        let entry = self.window.blocks.get(&key)?;
        (entry.is_stored && entry.block.parent_digest == parent.block_digest).then_some(key)
    }

    /// Returns `false` if the replica needs only the state that a certified block leaves. A waiter that is added later gets its reply
    /// from the block that has its own batch.
    fn needs_replies(&self) -> bool {
        self.clients.waiters.get_count() + self.clients.subscribers.get_lease_count() > 0
    }

    /// Starts the job for the next block, if there is one and the executor is free.
    pub(super) fn start_execution(&mut self, now: Now) -> Result<(), ReplicaError> {
        if self.upgrade.has_ended_version() || self.is_awaiting_checkpoint_retry(now) {
            return Ok(());
        }
        if let Some(key) = self.poll_executable_block(now) {
            let certificate = if self.needs_replies() { None } else { self.log.read_certificate(key)? };
            let reply_root = certificate.map(|certificate| certificate.header.reply_root);
            let pipeline = self.state.get_pipeline_mut().expect("an executable block implies an executor");
            let job = pipeline.start_execution(now, &self.window.blocks[&key], reply_root, self.thread_count);
            self.outbox.run_job(Work::Execute(job));
            self.consensus.set_executing(now, true);
            self.run_consensus(now)?;
        }
        Ok(())
    }

    pub(super) fn handle_executed_block(&mut self, now: Now, result: ExecutionResult) -> Result<(), ReplicaError> {
        let pipeline = self.state.get_pipeline_mut().expect("the state stays open while a block executes");
        let (start, result) = (pipeline.execution_start, pipeline.finish_execution(result));
        let (backlog, _) = pipeline.executor.measure_backlog().expect("the job has returned the executor");
        self.write_throttle.observe_execution(now.monotonic, start.time, start.cost_us, backlog);
        self.durations.execution.record_duration(now.monotonic - start.time);
        self.leader_monitor.observe_execution(now.monotonic - start.time);
        self.observe_execution_time(now, now.monotonic - start.time, backlog.pending_bytes == 0);
        self.consensus.set_executing(now, false);
        self.exchange.retry_missed_messages();
        if !self.has_execution_thread {
            self.unverified_batches.restart_waits();
        } else {
            // On the thread of the driver, the execution is part of a round.
            self.observe_round(now.monotonic - start.time);
        }
        self.handle_execution_result(now, result)?;
        self.run_executor_commands(now)?;
        // The execution thread must not wait for the other inputs of this burst, so all that needs the executor runs now.
        if self.has_execution_thread && self.find_next_block().is_some() {
            self.run_exchange(now)?;
            self.run_state_jobs(now)?;
            self.start_execution(now)?;
        }
        Ok(())
    }

    /// Gives consensus the headers of the executed blocks that are locked. It signs no other ones (C3).
    pub(super) fn report_locked_headers(&mut self, now: Now) {
        // The computation of a share must delay neither the prepare certificate nor the write of the lock.
        if self.log_writer.get_next_deadline(&self.log.log).is_some_and(|deadline| deadline <= now.monotonic) {
            return self.wake_at(now.monotonic);
        }
        let Some(pipeline) = self.state.get_pipeline_mut() else { return };
        let get_digest = |height| self.window.find_target_digest(&self.log, height);
        while let Some(header) = pipeline.poll_locked_header(get_digest) {
            if header.height > self.log.get_certified_height() {
                self.consensus.handle_executed(now, header);
            }
        }
    }

    /// Returns whether the oldest executed block is certified, or is replaced and can be discarded.
    pub(super) fn has_block_to_apply(&self) -> bool {
        let pipeline = self.state.get_pipeline().filter(|pipeline| pipeline.divergence_log_end.is_none());
        let Some((pipeline, header)) = pipeline.zip(pipeline.and_then(Pipeline::peek_executed)) else { return false };
        let key = self.log.find_certified_key(header.height);
        let needs_executor = |digest| digest != header.block_digest || pipeline.awaits_repetition;
        key.is_some_and(|(_, digest)| !needs_executor(digest) || !pipeline.executor.is_executing())
    }

    /// Discards executed forks, and applies the executed blocks that are certified.
    pub(super) fn apply_blocks(&mut self, now: Now) -> Result<(), ReplicaError> {
        if let Some(pipeline) = self.state.get_pipeline_mut() {
            let result = pipeline.discard_fork(|height| self.window.find_target_digest(&self.log, height));
            self.handle_execution_result(now, result)?;
        }
        while let Some(pipeline) = self.state.get_pipeline_mut()
            && let Some(header) = pipeline.peek_executed()
            && self.log.find_certified_key(header.height) == Some((header.height, header.block_digest))
        {
            let certificate = self.log.read_certificate((header.height, header.block_digest))?;
            if let Some(Certificate { header: certified, .. }) = &certificate
                && certified != header
            {
                let (computed, certified) = (Box::new(header.clone()), Box::new(certified.clone()));
                if pipeline.repeated_height != Some(certified.height) {
                    if !pipeline.awaits_repetition {
                        self.repeated_block_count += 1;
                        tracing::error!("{}; the block executes again", ReplicaError::Diverged { computed, certified });
                    }
                    let result = pipeline.repeat_oldest_block();
                    if !pipeline.awaits_repetition {
                        self.wake_at(now.monotonic);
                    }
                    return self.handle_execution_result(now, result);
                }
                // A replay needs the block and its certificate, so they become durable first.
                if self.log.log.get_synced_end() < *pipeline.divergence_log_end.get_or_insert(self.log.log.get_end()) {
                    self.log_writer.request_write(now.monotonic);
                    return Ok(());
                }
                return Err(ReplicaError::Diverged { computed, certified });
            }
            if pipeline.repeated_height == Some(header.height) {
                tracing::error!(height = header.height, "the second execution of a block matches its certificate");
            }
            if header.checkpoint != pipeline.get_applied_header().checkpoint {
                self.log_writer.observe_checkpoint_certificate(&self.log.log);
            }
            if header.is_frozen() && !pipeline.get_applied_header().is_frozen() {
                tracing::info!(height = header.height, "the state is frozen for an upgrade");
            }
            let block = pipeline.apply_block();
            self.follow_applied_history(now, block.header.height, &block.history);
            let entry = self.window.blocks.get(&(block.header.height, block.header.block_digest));
            let batches = entry.into_iter().flat_map(WindowBlock::iter_batches);
            let request_cost_us: u64 = batches.map(|batch| batch.get_request_cost_us()).sum();
            let message_cost_us = block.statistics.inducted_message_count * estimate_cost_us(0, 0);
            let queue_start_time = self.clients.request_queue.find_min_admission_time();
            self.clients.admission.observe_block(now.monotonic, request_cost_us + message_cost_us, queue_start_time);
            self.window.remove_through(block.header.height);
            self.consensus.set_applied_height(now, block.header.height);
            self.catch_up.observe_progress();
            self.availability.last_progress_time = now.monotonic;
            self.release_results(now, block, certificate);
        }
        Ok(())
    }

    fn release_results(&mut self, now: Now, mut block: ExecutedBlock, certificate: Option<Certificate>) {
        let fuel = block.statistics.fuel_used + block.statistics.query_fuel_used;
        self.pacer.observe_execution(fuel, block.statistics.backlogged_service_count > 0);
        self.pacer.observe_transaction_fuel(block.statistics.fuel_used);
        // A replay or a catch-up would show as a burst of load.
        if !self.availability.is_replayed(block.header.height) {
            self.counters.inducted_message_count += block.statistics.inducted_message_count;
            self.counters.refused_call_count += block.statistics.refused_call_count;
            self.counters.failed_one_way_call_count += block.statistics.failed_one_way_call_count;
            self.counters.discarded_refusal_count += block.statistics.discarded_refusal_count;
            self.counters.discarded_error_count += block.statistics.discarded_error_count;
            self.counters.tail_call_count += block.statistics.tail_call_count;
            self.counters.shortcut_reply_count += block.statistics.shortcut_reply_count;
            self.counters.external_call_count += block.statistics.external_call_count;
            self.counters.external_lease_count += block.statistics.external_lease_count;
            self.counters.failed_external_call_count += block.statistics.failed_external_call_count;
            self.counters.draw_count += block.statistics.draw_count;
            self.counters.reassigned_draw_count += block.statistics.reassigned_draw_count;
            self.counters.failed_timer_count += block.statistics.failed_timer_count;
            self.counters.overloaded_request_count += block.statistics.overloaded_request_count;
            self.counters.http_update_count += block.statistics.http_update_count;
            self.counters.refused_http_update_count += block.statistics.refused_http_update_count;
            self.counters.fuel_used += fuel;
            self.counters.transaction_count += block.statistics.transaction_count;
            self.counters.sent_call_count += block.statistics.sent_call_count;
        }
        self.clients.admission.observe_backlog(block.statistics.called_service_count);
        let signature = certificate.as_ref().map(|certificate| certificate.signature);
        self.clients.subscribers.send_events(&mut self.outbox, &mut block, signature);
        let leases = self.clients.waiters.assign_leases(std::mem::take(&mut block.leases));
        let replies_by_client =
            self.clients.waiters.take_replies(now.monotonic, &mut block, &mut self.durations.request);
        let Some(certificate) = certificate else {
            // Only a descendant's certificate covers the block. A second submission certifies the outcomes again.
            for (client, replies) in replies_by_client {
                for reply in replies {
                    self.decline_request(Waiter { client, tag: reply.tag }, DeclineReason::Unavailable);
                }
            }
            return;
        };
        self.exchange.handle_certified(now, &certificate, block.streams.clone());
        let is_standby = self.is_standby(self.config.id.member);
        let job = ReplyJob { block, signature: certificate.signature, replies_by_client, is_standby };
        if leases.is_empty() {
            return self.start_client_work(now, Work::BuildReplies(Box::new(job)));
        }
        // A grant must precede the events of later blocks.
        job.run().into_iter().for_each(|frame| self.outbox.send_frame(frame));
        for (client, lease) in leases {
            self.clients.subscribers.insert_lease(&mut self.outbox, client, &lease);
        }
    }
}
