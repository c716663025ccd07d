//! The files of the state: their background jobs, log trimming, state sync and the repair of a corrupt file.
//!
//! A sync or repair closes the state. When it completes, the state is opened at its checkpoint as after a restart, and
//! the blocks above it are executed from the log or fetched from peers.
//!
//! A read error may be transient and may hit all members at once. So a replica that gets nothing from its peers returns
//! to its own checkpoint. If that is unreadable, it replays its log beside it, and returns to it as soon as it can be read.

use std::sync::Arc;
use std::time::Duration;

use ssc_consensus::Phase;
use ssc_execution::{ExecutionError, ExecutorStatus, build_start_header};
use ssc_store::{
    FileSystem, ServeJob, StateSync, StateTree, StoreError, SyncJobResult, SyncRequest, SyncResponse, SyncSettings,
    read_checkpoint_height, read_sync_target,
};
use ssc_types::{
    CheckpointId, Digest, Header, Height, MemberIndex, MonotonicTime, Now, StateError, SyncProgress, codec,
};

use super::{Replica, TICK_INTERVAL};
use crate::action::Work;
use crate::config::ReplicaConfig;
use crate::dissemination::message::PeerMessage;
use crate::error::ReplicaError;
use crate::pipeline::{Command, Pipeline, SyncLease};
use crate::sync::catch_up::ReplayMeter;

/// How long a repair may take before a newer checkpoint is fetched, because peers may have compacted the file away.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a sync may get no part of a manifest, or of a file that a replay writes, before the local checkpoint is opened again.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(8);
/// The interval at which a replica without a state reads its checkpoint again.
const CHECKPOINT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a reopened checkpoint may stay unreadable before a replay from block 1 starts.
const CHECKPOINT_RETRY_TIMEOUT: Duration = Duration::from_secs(8);
/// How many sync requests of one peer may be in progress. An honest peer sends fewer.
const MAX_SERVE_JOB_COUNT: usize = 64;

pub(super) enum State {
    Executing(Box<Pipeline>),
    Syncing(Box<StateSync>),
    /// Fetches one file of the local checkpoint at `checkpoint_height`.
    Repairing {
        sync: Box<StateSync>,
        checkpoint_height: Height,
        deadline: MonotonicTime,
    },
}

impl State {
    /// Opens the state, and returns it with the header of its checkpoint, and with the error if it opened empty instead.
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        config: &ReplicaConfig,
        now: Now,
    ) -> Result<(Self, Header, Option<String>), ReplicaError> {
        let tree = StateTree::open(file_system.clone(), config.settings.tree.clone(), &config.registry.limits)?;
        tree.prefetch_newest_tables();
        let open_error = tree.get_open_error().map(StoreError::to_string);
        if let Some(error) = &open_error {
            tracing::warn!(%error, "the checkpoint is damaged; the replica fetches the state from its peers");
        }
        let mut annotation = tree.get_checkpoint_annotation();
        if let Some(upgrade) = config.keys.find_upgrade()
            && let start = build_start_header(upgrade)
            && tree.get_height() < start.height
        {
            // This build cannot execute the blocks that lead from an earlier state to the last one of their version.
            if tree.get_durable_checkpoint() != upgrade.checkpoint {
                tracing::info!(checkpoint_height = upgrade.checkpoint.height, "state sync starts after the upgrade");
                drop(tree);
                let (settings, limits) = (config.settings.sync.clone(), &config.registry.limits);
                let sync = StateSync::new(file_system.clone(), upgrade.checkpoint, settings, limits);
                return Ok((Self::Syncing(Box::new(sync)), start, open_error));
            }
            annotation = Some(codec::encode(&start));
        }
        match (Pipeline::open(tree, config), annotation) {
            (Ok(pipeline), _) => {
                let header = pipeline.get_applied_header().clone();
                Ok((Self::Executing(Box::new(pipeline)), header, open_error))
            }
            (Err(ExecutionError::State(StateError::CorruptFile(file))), Some(annotation)) => {
                let header: Header = codec::decode(&annotation).expect("a verified manifest holds an encoded header");
                Ok((Self::create_repair(file_system, config, now, file, header.height), header, None))
            }
            (Err(error), _) => Err(error.into()),
        }
    }

    fn create_repair(
        file_system: &Arc<dyn FileSystem>,
        config: &ReplicaConfig,
        now: Now,
        file: Digest,
        checkpoint_height: Height,
    ) -> Self {
        tracing::warn!(%file, "a state file is corrupt; the replica fetches it from its peers");
        let sync = Box::new(StateSync::repair_file(file_system.clone(), file, config.settings.sync.clone()));
        Self::Repairing { sync, checkpoint_height, deadline: now.monotonic + REPAIR_TIMEOUT }
    }

    pub fn get_pipeline(&self) -> Option<&Pipeline> {
        if let Self::Executing(pipeline) = self { Some(pipeline) } else { None }
    }

    pub fn get_pipeline_mut(&mut self) -> Option<&mut Pipeline> {
        if let Self::Executing(pipeline) = self { Some(pipeline) } else { None }
    }

    pub fn get_executor_status(&self) -> Option<&ExecutorStatus> {
        self.get_pipeline().map(|pipeline| pipeline.executor.get_status())
    }

    pub fn get_sync_mut(&mut self) -> Option<&mut StateSync> {
        if let Self::Syncing(sync) | Self::Repairing { sync, .. } = self { Some(sync) } else { None }
    }

    pub fn get_sync_buffered_bytes(&self) -> usize {
        if let Self::Syncing(sync) | Self::Repairing { sync, .. } = self { sync.get_buffered_bytes() } else { 0 }
    }

    pub fn get_sync_progress(&self) -> Option<SyncProgress> {
        if let Self::Syncing(sync) = self { Some(sync.get_progress()) } else { None }
    }
}

impl Replica {
    /// Starts a repair if `result` names a corrupt file. Any other error stops the replica.
    pub(super) fn handle_execution_result(
        &mut self,
        now: Now,
        result: Result<(), ExecutionError>,
    ) -> Result<(), ReplicaError> {
        let Err(ExecutionError::State(StateError::CorruptFile(file))) = result else { return Ok(result?) };
        if let Some(pipeline) = self.state.get_pipeline_mut() {
            pipeline.executor.cancel_tree_jobs();
            let checkpoint_height = pipeline.executor.get_background_status().checkpoint_height;
            self.state = State::create_repair(&self.file_system, &self.config, now, file, checkpoint_height);
            self.wake_at(now.monotonic);
        }
        Ok(())
    }

    pub(super) fn send_executor_command(&mut self, now: Now, command: Command) -> Result<(), ReplicaError> {
        if let Some(pipeline) = self.state.get_pipeline_mut() {
            pipeline.executor.send_command(command);
        }
        self.run_executor_commands(now)
    }

    pub(super) fn run_executor_commands(&mut self, now: Now) -> Result<(), ReplicaError> {
        match self.state.get_pipeline_mut().map_or(Ok(()), |pipeline| pipeline.executor.run_commands()) {
            Err(StoreError::CorruptFile(file)) => {
                self.handle_execution_result(now, Err(StateError::CorruptFile(file).into()))
            }
            result => Ok(result?),
        }
    }

    pub(super) fn handle_sync_result(&mut self, now: Now, result: SyncJobResult) -> Result<(), ReplicaError> {
        Ok(self.state.get_sync_mut().map_or(Ok(()), |sync| sync.handle_job_result(now.monotonic, result))?)
    }

    pub(super) fn handle_sync_response(&mut self, now: Now, peer: MemberIndex, response: SyncResponse) {
        if let Some(sync) = self.state.get_sync_mut() {
            self.counters.synced_bytes += response.data.as_ref().map_or(0, |data| data.len() as u64);
            sync.handle_response(peer, now.monotonic, response);
        }
    }

    pub(super) fn serve_sync_request(&mut self, now: Now, peer: MemberIndex, request: SyncRequest) {
        let job_count = &mut self.serve_budgets[usize::from(peer)].sync_job_count;
        if *job_count >= MAX_SERVE_JOB_COUNT {
            let response = SyncResponse { part: request.part, data: None };
            return self.outbox.send_member(peer, &PeerMessage::SyncResponse(response));
        }
        *job_count += 1;
        if let Some(pipeline) = self.state.get_pipeline_mut().filter(|_| request.leases != [None; 2]) {
            pipeline.executor.renew_lease(now.monotonic, peer, SyncLease::Checkpoints(request));
        }
        // A closed state is served too. Otherwise replicas with different corrupt files could not repair each other.
        self.outbox.run_job(Work::Serve(peer, ServeJob::new(self.file_system.clone(), request.part)));
    }

    pub(super) fn run_state_jobs(&mut self, now: Now) -> Result<(), ReplicaError> {
        self.run_executor_commands(now)?;
        self.retry_local_checkpoint(now)?;
        if let Some(start) = self.find_lost_start_checkpoint() {
            match &mut self.state {
                State::Syncing(sync) => sync.set_target(start),
                State::Executing(pipeline) if !pipeline.executor.is_executing() => self.start_sync(now, start, None),
                State::Executing(_) | State::Repairing { .. } => {}
            }
        } else if let Some(certificate) = self.consensus.get_highest_certificate() {
            self.follow_checkpoint(now, certificate.header.checkpoint);
        }
        let Some(pipeline) = self.state.get_pipeline_mut() else { return self.run_sync(now) };
        // A checkpoint replaces the log before it, and a lagging peer can fetch it only with its certificate. So that
        // certificate is durable first (S4).
        let is_certificate_durable = self.log_writer.is_checkpoint_certificate_durable(&self.log.log);
        while let Some(job) = pipeline.executor.poll_background_job(is_certificate_durable) {
            self.outbox.run_job(job.into());
        }
        if let Some(retention_height) = pipeline.executor.poll_log_retention_height(now.monotonic)
            && let retention_height = self.backup_pins.limit_retention_height(now.monotonic, retention_height)
            && self.log_writer.raise_trimmed_height(retention_height)
        {
            let safety = self.consensus.get_safety_record().clone();
            let table_bytes = pipeline.executor.get_background_status().table_bytes;
            let retention_bytes = if self.log.log.has_retired_segments() {
                0
            } else {
                self.compute_log_retention_bytes(now, table_bytes)
            };
            self.log.set_forced(self.consensus.is_forced());
            let has_trimmed = self.log.trim(retention_height, retention_bytes, safety);
            self.counters.log_trim_count += u64::from(has_trimmed);
        }
        self.update_scrub();
        Ok(())
    }

    /// Opens the local checkpoint if it was unreadable before, if the trial of a sync has timed out, or if no peer has its target. After a restart
    /// of all members, only their replay writes the newest checkpoint again.
    fn retry_local_checkpoint(&mut self, now: Now) -> Result<(), ReplicaError> {
        let lacks_state = match &self.state {
            State::Executing(pipeline) => {
                (pipeline.get_applied_header().height == 0 && !pipeline.executor.is_executing())
                    || pipeline.executor.has_unreadable_checkpoint()
            }
            State::Syncing(sync) => {
                sync.is_stalled(MANIFEST_TIMEOUT)
                    || (sync.is_fetching()
                        && self.catch_up.trial_deadline.is_some_and(|deadline| now.monotonic >= deadline))
            }
            State::Repairing { .. } => false,
        };
        if !lacks_state || !self.check_due(now, self.catch_up.checkpoint_retry_time) {
            return Ok(());
        }
        self.catch_up.checkpoint_retry_time = now.monotonic + CHECKPOINT_RETRY_INTERVAL;
        self.wake_at(self.catch_up.checkpoint_retry_time);
        if read_checkpoint_height(self.file_system.clone()) <= self.get_applied_height().unwrap_or(0) {
            return Ok(());
        }
        if let Some(pipeline) = self.state.get_pipeline_mut() {
            pipeline.executor.cancel_tree_jobs();
        }
        self.reopen_state(now)
    }

    /// Lets no replay replace a checkpoint that the state has just failed to open by an older one.
    pub(super) fn keep_unreadable_checkpoint(&mut self, now: Now) -> Result<(), ReplicaError> {
        let certificate = self.consensus.get_highest_certificate();
        let max_height = certificate.map_or(0, |certificate| certificate.header.checkpoint.height);
        self.send_executor_command(now, Command::KeepUnreadableCheckpoint(max_height))
    }

    /// Returns whether execution waits for a retry of the local checkpoint, which is cheaper than a replay on the empty state.
    pub(super) fn is_awaiting_checkpoint_retry(&mut self, now: Now) -> bool {
        if self.catch_up.checkpoint_retry_deadline.is_some_and(|deadline| self.check_due(now, deadline)) {
            self.catch_up.checkpoint_retry_deadline = None;
        }
        self.catch_up.checkpoint_retry_deadline.is_some()
    }

    /// Starts or redirects a state sync to `newest`, the newest certified checkpoint, if the replica needs it.
    fn follow_checkpoint(&mut self, now: Now, newest: CheckpointId) {
        let is_sync_needed = match &mut self.state {
            State::Syncing(sync) => return sync.set_target(newest),
            State::Repairing { checkpoint_height, deadline, .. } => {
                now.monotonic >= *deadline && newest.height > *checkpoint_height
            }
            // Only the owner of the executor can stop its jobs, which a sync requires.
            State::Executing(pipeline) if pipeline.executor.is_executing() => false,
            State::Executing(pipeline) => {
                let applied_height = pipeline.get_applied_header().height;
                let fault_tolerance = self.config.get_group().get_fault_tolerance();
                // A restart deletes the files of a checkpoint that was not durable yet. If all replicas restart, only
                // their replay writes those again, so no claim of a peer may interrupt it.
                let can_replay = self.log.can_replay_block(applied_height + 1);
                // Peers that have opened an empty state too cannot tell that their logs are trimmed, and stay silent.
                if applied_height == 0 && newest.height > 0 && !can_replay {
                    self.catch_up.report_trimmed(now.monotonic, self.config.id.member, 1, applied_height);
                }
                newest.height > applied_height
                    && ((!can_replay && self.catch_up.is_sync_needed(now.monotonic, fault_tolerance))
                        || self.log.is_trimmed(applied_height + 1))
            }
        };
        if is_sync_needed {
            self.start_sync(now, newest, None);
        } else {
            self.start_sync_if_faster(now, newest);
        }
    }

    /// Continues the sync that the previous process left, unless the log leads from `checkpoint_height` to its target.
    /// A replay of an older log would publish a checkpoint, and thereby delete the fetched files.
    pub(super) fn resume_sync(&mut self, now: Now, checkpoint_height: Height) -> Result<(), ReplicaError> {
        if let Some(target) = read_sync_target(self.file_system.clone())?
            && !self.log.can_replay_blocks(checkpoint_height + 1..=target.height)
        {
            self.start_sync(now, target, None);
            self.catch_up.is_sync_unconfirmed = true;
        }
        Ok(())
    }

    pub(super) fn start_sync(&mut self, now: Now, target: CheckpointId, trial_deadline: Option<MonotonicTime>) {
        tracing::info!(checkpoint_height = target.height, "state sync starts");
        let ReplicaConfig { settings, registry, .. } = &self.config;
        let max_duplicate_bytes = trial_deadline.map_or(settings.sync.max_duplicate_bytes, |_| u64::MAX);
        let settings = SyncSettings { max_duplicate_bytes, ..settings.sync.clone() };
        let mut sync = StateSync::new(self.file_system.clone(), target, settings, &registry.limits);
        sync.set_replayable_height(self.log.find_last_stored_height(target.height));
        (self.state, self.catch_up.is_sync_unconfirmed) = (State::Syncing(Box::new(sync)), false);
        self.catch_up.checkpoint_retry_time = now.monotonic + MANIFEST_TIMEOUT;
        (self.catch_up.replay_meter, self.catch_up.trial_deadline) = (None, trial_deadline);
    }

    fn run_sync(&mut self, now: Now) -> Result<(), ReplicaError> {
        // A recovery of the group may have abandoned the target of a resumed sync.
        if self.catch_up.is_sync_unconfirmed
            && let State::Syncing(sync) = &self.state
        {
            let certified = self.consensus.get_highest_certificate().map(|certificate| certificate.header.checkpoint);
            if certified.max(self.find_lost_start_checkpoint()) < Some(sync.get_target()) {
                let is_probed = !matches!(self.consensus.get_status().phase, Phase::Starting | Phase::Observing);
                return if is_probed { self.reopen_state(now) } else { Ok(()) };
            }
            self.catch_up.is_sync_unconfirmed = false;
        }
        let sync = self.state.get_sync_mut().expect("a state that is not open is being fetched");
        if sync.is_complete() {
            return self.reopen_state(now);
        }
        sync.handle_timeout(now.monotonic);
        for peer in self.outbox.get_connected_peers().to_vec() {
            while let Some(request) = sync.poll_request(peer, now.monotonic) {
                self.outbox.send_member(peer, &PeerMessage::SyncRequest(request));
            }
        }
        while let Some(job) = sync.poll_job() {
            self.outbox.run_job(Work::Sync(job));
        }
        self.wake_at(now.monotonic + TICK_INTERVAL);
        Ok(())
    }

    fn reopen_state(&mut self, now: Now) -> Result<(), ReplicaError> {
        let was_syncing = matches!(&self.state, State::Syncing(sync) if sync.is_complete());
        let (checkpoint, open_error);
        (self.state, checkpoint, open_error) = State::open(&self.file_system, &self.config, now)?;
        let deadline = &mut self.catch_up.checkpoint_retry_deadline;
        *deadline = open_error.map(|_| deadline.unwrap_or(now.monotonic + CHECKPOINT_RETRY_TIMEOUT));
        tracing::info!(checkpoint_height = checkpoint.height, "the state is complete");
        if checkpoint.height > self.log.get_certified_height() {
            // The log continues a checkpoint that was unreadable at the start, and the peers may be unable to send those blocks.
            let root = self.log.recover_chain(&checkpoint)?;
            self.consensus.restore_root(now, &root, checkpoint.height);
        }
        self.catch_up.trial_deadline = None;
        if was_syncing {
            self.catch_up.replay_meter = Some(ReplayMeter::after_sync());
            self.log.skip_to(checkpoint.height);
        }
        self.window.remove_through(checkpoint.height);
        self.consensus.set_applied_height(now, checkpoint.height);
        self.catch_up.observe_progress();
        self.wake_at(now.monotonic);
        self.keep_unreadable_checkpoint(now)
    }
}
