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

use crate::action::{Action, Job, JobResult, Outbox, Work, WorkResult};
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
use crate::pipeline::{Command, Pipeline};
use crate::request_queue::RequestQueue;
use crate::serve_budget::ServeBudget;
use crate::subscribers::Subscribers;
use crate::unverified_batches::UnverifiedBatches;
use crate::waiters::Waiters;
use crate::write_throttle::WriteThrottle;
pub use balancing::ControllerStatus;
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
    /// The number of cores that the replica may keep busy.
    thread_count: usize,
    /// The numbers of running jobs that build own batches and replies.
    batch_job_count: usize,
    reply_job_count: usize,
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
    /// Whether a verification has finished since the last chance to propose.
    has_just_verified: bool,
    pool: BatchPool,
    pacer: Pacer,
    write_throttle: WriteThrottle,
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
            thread_count: 1,
            batch_job_count: 0,
            reply_job_count: 0,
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
            has_just_verified: false,
            pool: BatchPool::new(id.member, group.members.len()),
            pacer: Pacer::default(),
            write_throttle: WriteThrottle::new(now.monotonic),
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
            WorkResult::Tree(result) => self.send_executor_command(now, Command::FinishTreeJob(result)),
            WorkResult::Compile(result) => self.send_executor_command(now, Command::InstallModule(result)),
            WorkResult::Execute(result) => self.handle_executed_block(now, *result),
            WorkResult::VerifyBatches(verdicts) => return self.handle_verdicts(now, verdicts),
            WorkResult::BuildBatch(result) => return self.handle_own_batch(now, result),
            WorkResult::BuildReplies(actions) => {
                self.reply_job_count -= 1;
                return self.outbox.actions.extend(actions);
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

    /// Sets the number of cores that the replica may keep busy, which is 1 at first. It affects no header.
    pub fn set_thread_count(&mut self, thread_count: std::num::NonZeroUsize) {
        self.thread_count = thread_count.get();
    }

    /// Does `work` of [`crate::Lane::Clients`] at once, unless a thread is worth it or an own batch must precede it.
    fn start_client_work(&mut self, now: Now, work: Work) {
        let is_batch = matches!(work, Work::BuildBatch(_));
        let has_predecessor = is_batch && self.batch_job_count > 0;
        *(if is_batch { &mut self.batch_job_count } else { &mut self.reply_job_count }) += 1;
        let job = Job(Box::new(work));
        if has_predecessor || !job.is_inline(self.thread_count) {
            self.outbox.actions.push_back(Action::RunJob(job));
        } else {
            self.handle_job_result(now, job.run());
        }
    }

    fn record_error(&mut self, result: Result<(), ReplicaError>) {
        self.fatal_error = self.fatal_error.take().or(result.err());
    }

    /// Does all work that the inputs so far allow. Call it after each burst of inputs and at
    /// [`Self::get_next_deadline`]. After an error, the replica must not be used again.
    pub fn advance(&mut self, now: Now) -> Result<(), ReplicaError> {
        self.fatal_error.take().map_or(Ok(()), Err)?;
        self.next_deadline = None;
        let queued_action_count = self.outbox.actions.len();
        if self.consensus.get_next_deadline().is_some_and(|deadline| deadline <= now.monotonic) {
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
        if self.batch_job_count == 0
            && (std::mem::take(&mut self.has_just_verified) || !self.unverified_batches.has_pending_verification())
        {
            self.propose_block(now);
        }
        self.run_tick(now);
        self.run_consensus(now)?;
        self.start_log_jobs(now);
        self.fetch_missing(now);
        self.run_state_jobs(now)?;
        self.start_verification(now);
        self.start_execution(now)?;
        if self.has_block_to_apply() {
            self.wake_at(now.monotonic);
        } else if self.outbox.actions.len() == queued_action_count {
            self.consensus.precompute_nonces();
        }
        self.fatal_error.take().map_or(Ok(()), Err)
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
            Some(pipeline) => match pipeline.executor.get_state() {
                Some(state) => self.exchange.advance(now, state),
                None => self.exchange.advance(now, &pipeline.certified_segments),
            },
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
        self.state.get_executor_status().map(|status| status.streams.clone())
    }

    /// Returns whether all outgoing stream messages are acknowledged and no work is queued, scheduled or open.
    pub fn is_drained(&self) -> bool {
        self.state.get_pipeline().is_some_and(|Pipeline { executor, .. }| {
            let status = executor.get_status();
            !executor.is_executing()
                && !status.has_unfinished_work
                && status.streams.count_unacknowledged_messages() == 0
        })
    }
}
