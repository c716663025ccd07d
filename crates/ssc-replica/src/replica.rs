//! The state of a replica, and the dispatch of its inputs to the steps in the submodules.

mod admin;
mod availability;
mod balancing;
mod batching;
mod disk_space;
mod drain;
mod epochs;
mod fetching;
mod key_generation;
mod ordering;
mod peers;
mod progress;
mod queues;
mod registry;
mod share_recovery;
mod syncing;
#[cfg(test)]
mod tests;
mod throttling;
mod verification;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use ssc_consensus::Consensus;
use ssc_crypto::RandomSource;
use ssc_messaging::{ExchangeAction, StreamExchange};
use ssc_store::{FileSystem, LogPosition};
use ssc_types::{Height, JOINING_MEMBER_OFFSET, MonotonicTime, Now, ReplicaCounters, ReplicaDurations};

use crate::action::{Action, JobResult, Outbox, Work, WorkResult};
use crate::admission::Admission;
use crate::batch_pool::BatchPool;
use crate::block_log::{BlockKey, BlockLog};
use crate::block_window::BlockWindow;
use crate::catch_up::CatchUp;
use crate::config::ReplicaConfig;
use crate::error::ReplicaError;
use crate::held_deployments::HeldDeployments;
use crate::leader_monitor::LeaderMonitor;
use crate::load_balancer::LoadBalancer;
use crate::message::PeerMessage;
use crate::pacer::Pacer;
use crate::pipeline::Pipeline;
use crate::request_queue::RequestQueue;
use crate::serve_budget::ServeBudget;
use crate::subscribers::Subscribers;
use crate::unverified_batches::UnverifiedBatches;
use crate::waiters::Waiters;
use crate::write_throttle::WriteThrottle;
use syncing::State;

/// The period of the checks that run only while the replica has work or waiters.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time that a record stays unwritten when no message waits for it.
const MAX_LOG_DELAY: Duration = Duration::from_millis(100);

/// A consensus message that waits until the log is durable up to `position`.
struct HeldMessage {
    position: LogPosition,
    recipient: ssc_consensus::Recipient,
    message: ssc_consensus::Message,
}

/// One member of one group.
pub struct Replica {
    config: ReplicaConfig,
    file_system: Arc<dyn FileSystem>,
    random: ChaCha20Rng,
    outbox: Outbox,
    /// An error that occurred in a `handle_*` method, for the next [`Self::advance`] to return.
    fatal_error: Option<ReplicaError>,
    next_deadline: Option<MonotonicTime>,
    next_tick_time: MonotonicTime,
    step_detector: crate::step_detector::StepDetector,
    /// Whether the previous slow step was a verification.
    has_just_verified: bool,
    /// Whether the previous [`Self::advance`] left its slow step for later.
    has_deferred_step: bool,
    /// When the previous [`Self::advance`] started to execute a block.
    execution_start_time: Option<MonotonicTime>,
    counters: ReplicaCounters,
    durations: ReplicaDurations,

    registry: registry::KnownRegistry,
    peer_epochs: epochs::PeerEpochs,
    participation: key_generation::Participation,
    lost_share: share_recovery::LostShare,
    admission: Admission,
    request_queue: RequestQueue,
    held_deployments: HeldDeployments,
    waiters: Waiters,
    subscribers: Subscribers,
    exchange: StreamExchange,
    is_serving: bool,
    /// Set during a drain: when the admitted requests are given back to their clients.
    drain_deadline: Option<MonotonicTime>,
    approvals: crate::approvals::Approvals,
    /// When a block was last applied, or there was last no work.
    last_progress_time: MonotonicTime,

    unverified_batches: UnverifiedBatches,
    pool: BatchPool,
    pacer: Pacer,
    write_throttle: WriteThrottle,
    /// Since when the next block has waited for the disk, and when that was last checked.
    disk_wait: Option<(MonotonicTime, MonotonicTime)>,
    load_balancer: LoadBalancer,
    leader_monitor: LeaderMonitor,

    consensus: Consensus,
    held_messages: VecDeque<HeldMessage>,
    /// The blocks from the certified chain up to the lock.
    locked_chain: Vec<BlockKey>,
    window: BlockWindow,
    catch_up: CatchUp,

    log: BlockLog,
    /// When the running log job started, and how many bytes it writes.
    log_job: Option<(MonotonicTime, usize)>,
    /// When the buffered records are written at the latest.
    log_write_deadline: Option<MonotonicTime>,
    /// The height up to which the log was last trimmed.
    trimmed_height: Height,
    /// The end of the log when an applied header last named a new checkpoint.
    checkpoint_certificate_end: LogPosition,

    state: State,
    disk_monitor: disk_space::DiskMonitor,
    /// The number of running jobs that serve a state sync, by member.
    serve_job_counts: Vec<usize>,
    /// By member.
    serve_budgets: Vec<ServeBudget>,
}

impl Replica {
    /// Creates the safety record of a new replica in an empty data directory.
    ///
    /// Never call this for a replica that has lost its disk: it could then contradict its earlier votes. Such a
    /// replica is simply opened, and recovers from its peers.
    pub fn initialize(file_system: Arc<dyn FileSystem>, config: &ReplicaConfig) -> Result<(), ReplicaError> {
        if !config.keys.handovers.is_empty() {
            return Err(ReplicaError::AlreadyInitialized);
        }
        BlockLog::create(file_system, config)
    }

    /// Opens a replica on its data directory. Its signing nonces are drawn from `random_source`.
    pub fn open(
        config: ReplicaConfig,
        file_system: Arc<dyn FileSystem>,
        mut random_source: RandomSource,
        now: Now,
    ) -> Result<Self, ReplicaError> {
        let ReplicaConfig { registry, id, settings, .. } = &config;
        let history = config.keys.restore_history(registry.clone(), *id).ok_or(ReplicaError::NotAMember(*id))?;
        let mut random = ChaCha20Rng::from_rng(&mut random_source);
        let (state, checkpoint) = State::open(&file_system, &config, now)?;
        let log_settings = ssc_store::LogSettings { seed: random.random(), ..settings.log };
        let (log, recovered) = BlockLog::open(file_system.clone(), registry.cluster, *id, log_settings, &checkpoint)?;
        let group = config.get_group();
        let consensus_config = epochs::build_consensus_config(&config, &history);
        if let Some(safety) = recovered.safety.as_ref().filter(|safety| safety.epoch > consensus_config.scope.epoch) {
            return Err(ReplicaError::StaleKeyFile(consensus_config.scope.epoch, safety.epoch));
        }
        let participation = key_generation::Participation::new(random_source.derive_source());
        let peer_count = usize::from(JOINING_MEMBER_OFFSET) + group.members.len();
        let mut consensus = Consensus::new(
            consensus_config,
            &recovered.root,
            recovered.highest_certificate,
            recovered.safety,
            recovered.uncertified_blocks,
            random_source,
            now,
        );
        consensus.set_applied_height(now, checkpoint.height);
        let mut replica = Self {
            file_system,
            random,
            outbox: Outbox::new(*id),
            fatal_error: None,
            next_deadline: Some(now.monotonic),
            step_detector: Default::default(),
            next_tick_time: now.monotonic,
            has_just_verified: false,
            has_deferred_step: false,
            execution_start_time: None,
            counters: ReplicaCounters::default(),
            durations: ReplicaDurations::default(),
            registry: registry::KnownRegistry::new(registry.clone(), history.clone()),
            peer_epochs: epochs::PeerEpochs::new(),
            participation,
            lost_share: share_recovery::LostShare::default(),
            admission: Admission::new(settings, config.get_group().members.len()),
            request_queue: RequestQueue::default(),
            held_deployments: HeldDeployments::default(),
            waiters: Waiters::default(),
            subscribers: Subscribers::default(),
            exchange: StreamExchange::new(history.get_registry().clone(), *id, settings.exchange.clone(), now),
            is_serving: false,
            drain_deadline: None,
            approvals: Default::default(),
            last_progress_time: now.monotonic,
            unverified_batches: UnverifiedBatches::new(id.member, group),
            pool: BatchPool::new(id.member, group.members.len()),
            pacer: Pacer::default(),
            write_throttle: WriteThrottle::new(now.monotonic),
            disk_wait: None,
            load_balancer: LoadBalancer::new(id.member, group.members.len(), now.monotonic),
            leader_monitor: LeaderMonitor::default(),
            consensus,
            held_messages: VecDeque::new(),
            locked_chain: Vec::new(),
            window: BlockWindow::default(),
            catch_up: CatchUp::default(),
            log,
            log_job: None,
            log_write_deadline: None,
            trimmed_height: 0,
            checkpoint_certificate_end: LogPosition::default(),
            state,
            disk_monitor: Default::default(),
            serve_job_counts: vec![0; peer_count],
            serve_budgets: vec![ServeBudget::default(); peer_count],
            config,
        };
        replica.follow_opened_state(now);
        Ok(replica)
    }

    /// Handles the result of a job.
    pub fn handle_job_result(&mut self, now: Now, result: JobResult) {
        let result = match result.0 {
            WorkResult::LogMaintenance(result) => self.log.log.handle_job_result(result).map_err(ReplicaError::from),
            WorkResult::LogWrite(result) => {
                if let Some((start_time, size)) = self.log_job.take() {
                    self.write_throttle.observe_log_write(size, now.monotonic - start_time);
                    self.durations.log_write.record_duration(now.monotonic - start_time);
                    self.leader_monitor.observe_log_write(now.monotonic - start_time);
                }
                self.log.log.handle_job_result(result).map_err(ReplicaError::from)
            }
            WorkResult::Tree(result) => self.handle_tree_result(now, result),
            WorkResult::Compile(result) => {
                if let Some(pipeline) = self.state.get_pipeline_mut() {
                    pipeline.executor.handle_compile_result(result);
                }
                Ok(())
            }
            WorkResult::Sync(result) => self.handle_sync_result(now, result),
            WorkResult::MeasureDisk(required_bytes, space) => {
                self.handle_disk_measurement(now, required_bytes, space);
                Ok(())
            }
            WorkResult::Serve(peer, response) => {
                self.serve_job_counts[usize::from(peer)] -= 1;
                self.outbox.send_member(peer, &PeerMessage::SyncResponse(response));
                Ok(())
            }
        };
        self.record_error(result);
    }

    fn record_error(&mut self, result: Result<(), ReplicaError>) {
        self.fatal_error = self.fatal_error.take().or(result.err());
    }

    /// Does all work that the inputs so far allow, but executes at most one block. Call it after each burst of inputs
    /// and at [`Self::get_next_deadline`]. After an error, the replica must not be used again.
    pub fn advance(&mut self, now: Now) -> Result<(), ReplicaError> {
        self.fatal_error.take().map_or(Ok(()), Err)?;
        self.next_deadline = None;
        let queued_action_count = self.outbox.actions.len();
        if let Some(start_time) = self.execution_start_time.take() {
            self.durations.execution.record_duration(now.monotonic - start_time);
            self.leader_monitor.observe_execution(now.monotonic - start_time);
            self.consensus.handle_timeout(now);
        } else if self.consensus.get_next_deadline().is_some_and(|deadline| deadline <= now.monotonic) {
            self.consensus.handle_timeout(now);
        }
        self.run_consensus(now)?;
        self.follow_opened_state(now);
        self.follow_epoch(now)?;
        self.accept_proved_batches(now);
        self.apply_blocks(now)?;
        self.update_availability(now);
        self.advance_drain(now);
        self.balance_load();
        self.run_exchange(now)?;
        self.submit_registry_records(now);
        self.run_key_generation(now);
        self.run_share_recovery(now)?;
        self.monitor_disk(now);
        self.send_own_batch(now);
        self.send_ready(now);
        if !self.unverified_batches.has_pending_verification() || self.has_just_verified {
            self.propose_block(now);
        }
        self.run_tick(now);
        self.run_consensus(now)?;
        self.start_log_jobs(now);
        self.fetch_missing(now);
        self.run_state_jobs(now)?;
        self.run_slow_step(now, self.outbox.actions.len() > queued_action_count)
    }

    /// Verifies batches or executes a block, alternately if both wait. Votes, replies and batches are on the path of
    /// other replicas, so the driver first gets one chance to send them.
    fn run_slow_step(&mut self, now: Now, has_new_actions: bool) -> Result<(), ReplicaError> {
        let (can_verify, executable_block) = (self.is_verification_due(now), self.poll_executable_block(now));
        let is_busy = can_verify || executable_block.is_some();
        if is_busy || self.has_block_to_apply() {
            self.wake_at(now.monotonic);
        }
        if !is_busy {
            if !has_new_actions {
                self.consensus.precompute_nonces();
            }
            self.has_just_verified = false;
        } else if has_new_actions && !self.has_deferred_step {
            self.has_deferred_step = true;
            return Ok(());
        } else if let Some(key) = executable_block.filter(|_| !can_verify || self.has_just_verified) {
            self.has_just_verified = false;
            self.unverified_batches.restart_waits();
            self.execute_block(now, key)?;
        } else {
            self.has_just_verified = true;
            self.verify_batches(now);
        }
        self.has_deferred_step = false;
        Ok(())
    }

    /// Returns when [`Self::advance`] must be called if no input arrives before.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        [self.next_deadline, self.consensus.get_next_deadline(), self.exchange.get_next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the next effect to perform.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.actions.pop_front()
    }

    fn wake_at(&mut self, time: MonotonicTime) {
        self.next_deadline = Some(self.next_deadline.map_or(time, |deadline| deadline.min(time)));
    }

    /// Returns whether `time` has come, and otherwise schedules a wake-up for it.
    fn check_due(&mut self, now: Now, time: MonotonicTime) -> bool {
        if now.monotonic < time {
            self.wake_at(time);
        }
        now.monotonic >= time
    }

    fn start_log_jobs(&mut self, now: Now) {
        if let Some(job) = self.log.log.take_maintenance_job() {
            self.outbox.run_job(Work::LogMaintenance(job));
        }
        if self.log_job.is_some() || self.log.log.get_synced_end() == self.log.log.get_end() {
            return;
        }
        let deadline = *self.log_write_deadline.get_or_insert(now.monotonic + MAX_LOG_DELAY);
        if (!self.held_messages.is_empty() || self.log.is_buffer_full() || self.check_due(now, deadline))
            && let size = self.log.log.get_buffered_bytes()
            && let Some(job) = self.log.log.take_write_job(true)
        {
            (self.log_job, self.log_write_deadline) = (Some((now.monotonic, size)), None);
            self.outbox.run_job(Work::LogWrite(job));
            // The wait for the disk is the time to draw nonces.
            self.wake_at(now.monotonic);
        }
    }

    fn run_exchange(&mut self, now: Now) -> Result<(), ReplicaError> {
        // While the state is closed there are no messages to serve, but the timers of the exchange still run.
        let result = match self.state.get_pipeline() {
            Some(pipeline) => self.exchange.advance(now, pipeline.executor.get_tree()),
            None => self.exchange.advance(now, &ssc_types::MemoryState::default()),
        };
        self.handle_execution_result(now, result.map_err(Into::into))?;
        while let Some(action) = self.exchange.poll_action() {
            match action {
                ExchangeAction::Connect(peer) => self.outbox.actions.push_back(Action::Connect(peer)),
                ExchangeAction::Disconnect(peer) => self.outbox.actions.push_back(Action::Disconnect(peer)),
                ExchangeAction::Send(peer, message) => self.outbox.send_replica(peer, &PeerMessage::Stream(message)),
            }
        }
        Ok(())
    }

    fn run_tick(&mut self, now: Now) {
        let is_idle = self.pool.is_empty() && self.waiters.get_count() == 0 && !self.has_runnable_work(now);
        if is_idle || !self.check_due(now, self.next_tick_time) {
            return;
        }
        self.next_tick_time = now.monotonic + TICK_INTERVAL;
        self.wake_at(self.next_tick_time);
        self.pool.remove_expired(now.monotonic);
        let reduction = self.waiters.compute_lifetime_reduction(self.config.settings.max_waiter_count);
        self.decline_waiters(now.monotonic + reduction, ssc_types::DeclineReason::WaitExpired);
        self.monitor_leader(now);
    }

    /// Returns the newest header that is both certified and executed, unless the state is being fetched.
    pub fn get_applied_header(&self) -> Option<&ssc_types::Header> {
        self.state.get_pipeline().map(Pipeline::get_applied_header)
    }

    /// Returns the streams after the newest executed block, unless the state is being fetched.
    pub fn get_stream_snapshot(&self) -> Option<Arc<ssc_messaging::StreamSnapshot>> {
        self.state.get_pipeline().map(|pipeline| pipeline.executor.get_stream_snapshot())
    }

    /// Returns whether all outgoing stream messages are acknowledged and no work is queued, scheduled or open.
    pub fn is_drained(&self) -> bool {
        self.state.get_pipeline().is_some_and(|Pipeline { executor, .. }| {
            executor.get_next_work_time().is_none()
                && !executor.has_open_invocations()
                && executor.get_stream_snapshot().count_unacknowledged_messages() == 0
        })
    }
}
