//! The parts of a replica, each of which owns its state. The submodules are the steps that pass data between them, and
//! `advance` explains the order of those steps.

mod admin;
mod advance;
mod availability;
mod backup;
mod balancing;
mod batching;
mod coins;
mod disk_space;
mod drain;
mod epochs;
mod fetching;
mod forks;
mod jobs;
mod key_generation;
mod large_requests;
mod ordering;
mod peers;
mod progress;
mod queues;
mod registry;
mod returning;
mod scrub;
mod share_recovery;
mod start_checkpoint;
mod syncing;
#[cfg(test)]
mod tests;
mod throttling;
mod upgrade;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use ssc_consensus::Consensus;
use ssc_crypto::RandomSource;
use ssc_messaging::StreamExchange;
use ssc_store::FileSystem;
use ssc_types::{JOINING_MEMBER_OFFSET, MonotonicTime, Now, ReplicaCounters, ReplicaDurations};

use crate::action::{Action, Outbox};
use crate::config::ReplicaConfig;
use crate::dissemination::batch::Batch;
use crate::dissemination::batch_pool::BatchPool;
use crate::dissemination::paced_batches::PacedBatches;
use crate::dissemination::unverified_batches::UnverifiedBatches;
use crate::error::ReplicaError;
use crate::ingress::admission::BatchedRequests;
use crate::ingress::clients::Clients;
use crate::log::block_log::BlockLog;
use crate::log::log_writer::LogWriter;
use crate::ordering::leader_monitor::LeaderMonitor;
use crate::ordering::leader_streams::LeaderStreams;
use crate::ordering::load_balancer::LoadBalancer;
use crate::ordering::pacer::Pacer;
use crate::pipeline::Pipeline;
use crate::pipeline::block_window::BlockWindow;
use crate::pipeline::write_throttle::WriteThrottle;
use crate::sync::catch_up::CatchUp;
use crate::sync::idle_time::IdleTime;
use crate::sync::serve_budget::ServeBudget;
pub use balancing::ControllerStatus;
use syncing::State;

/// The period of the checks that run only while the replica has work or waiters.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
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
    step_detector: crate::ordering::step_detector::StepDetector,
    /// The number of cores that the replica may keep busy.
    thread_count: usize,
    has_execution_thread: bool,
    counters: ReplicaCounters,
    repeated_block_count: u64,
    durations: ReplicaDurations,

    registry: registry::KnownRegistry,
    membership: epochs::Membership,
    upgrade: upgrade::Upgrade,
    availability: availability::Availability,
    clients: Clients,
    exchange: StreamExchange,
    approvals: crate::admin::approvals::Approvals,

    unverified_batches: UnverifiedBatches,
    pool: BatchPool,
    pacer: Pacer,
    write_throttle: WriteThrottle,
    load_balancer: LoadBalancer,
    paced_batches: PacedBatches<(Arc<Batch>, Option<BatchedRequests>)>,
    leader_streams: LeaderStreams,
    leader_monitor: LeaderMonitor,

    consensus: Consensus,
    window: BlockWindow,
    catch_up: CatchUp,
    idle_time: IdleTime,

    log: BlockLog,
    log_writer: LogWriter,
    scrub: Option<scrub::LocalScrub>,
    state: State,
    disk_monitor: disk_space::DiskMonitor,
    coin_collector: crate::membership::coin_collector::CoinCollector,
    backup_pins: crate::admin::backup_pins::BackupPins,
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
        let (group_version, build_version) =
            (history.get_registry().get_group_version(id.group), config.protocol_version);
        if group_version != build_version {
            return Err(ReplicaError::OtherVersion { group_version, build_version });
        }
        let mut random = ChaCha20Rng::from_rng(&mut random_source);
        let (state, checkpoint, open_error) = State::open(&file_system, &config, now)?;
        let log_settings = ssc_store::LogSettings { seed: random.random(), ..settings.log };
        let (mut log, mut recovered) =
            BlockLog::open(file_system.clone(), registry.cluster, *id, log_settings, &checkpoint)?;
        // No certificate names the checkpoint of a restore or a migration, so the group would start from the empty state.
        if let Some(error) = open_error
            && recovered.highest_certificate.is_none()
            && recovered.safety.as_ref().is_some_and(|safety| !safety.is_recovering)
        {
            return Err(ReplicaError::DamagedCheckpoint(format!(
                "{error}; start the replica again or, if 2f + 1 other members serve, with an empty data directory"
            )));
        }
        // As after the loss of its disk, the replica then votes for nothing, and fetches the checkpoint that its peers name.
        // A sync that has removed the pointer resumes instead.
        if recovered.has_initial_state
            && checkpoint.height == 0
            && recovered.highest_certificate.is_none()
            && ssc_store::read_sync_target(file_system.clone())?.is_none()
        {
            tracing::warn!("the file `checkpoint` of a restore or migration is missing; the replica needs its peers");
            recovered.safety.take_if(|safety| !safety.is_recovering);
        }
        // A new member starts without a safety record, which deserves no warning.
        log.is_recovering =
            recovered.safety.is_none() && config.keys.group_share.is_none() && config.keys.pending_secret.is_none();
        let group = config.get_genesis_group();
        let consensus_config = epochs::build_consensus_config(&config, &history);
        if let Some(safety) = recovered.safety.as_ref().filter(|safety| safety.epoch > consensus_config.scope.epoch) {
            return Err(ReplicaError::StaleKeyFile(consensus_config.scope.epoch, safety.epoch));
        }
        let certified_height =
            recovered.highest_certificate.as_ref().map_or(0, |certificate| certificate.header.height);
        let certified_height = certified_height.max(recovered.root.height).max(checkpoint.height);
        tracing::info!(checkpoint_height = checkpoint.height, certified_height, "the state and the log are open");
        if config.keys.may_outdate_log(&consensus_config.group, certified_height) {
            // Consensus completes the initial record only if it is unchanged or missing.
            recovered.safety.take_if(|safety| *safety == ssc_consensus::SafetyRecord::create_initial());
            if let Some(safety) = recovered.safety.as_mut().filter(|safety| !safety.is_recovering) {
                tracing::warn!(
                    "the key file lacks its share or is newer than the log; the replica rejoins before it votes"
                );
                safety.is_recovering = true;
            }
        }
        let membership = epochs::Membership::new(random_source.derive_source());
        let peer_count = usize::from(JOINING_MEMBER_OFFSET) + ssc_types::MAX_GROUP_SIZE;
        let mut consensus = Consensus::new(
            consensus_config,
            &recovered.root,
            recovered.highest_certificate,
            recovered.safety,
            recovered.uncertified_blocks,
            random_source,
            now,
        );
        consensus.set_forced(log.is_forced());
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
            has_execution_thread: false,
            repeated_block_count: 0,
            counters: ReplicaCounters::default(),
            durations: ReplicaDurations::default(),
            registry: registry::KnownRegistry::new(registry.clone(), history.clone()),
            membership,
            upgrade: Default::default(),
            availability: availability::Availability::new(now.monotonic),
            clients: Clients::new(settings, group.members.len()),
            exchange: StreamExchange::new(history.get_registry().clone(), *id, settings.exchange.clone(), now),
            approvals: Default::default(),
            unverified_batches: UnverifiedBatches::new(id.member, group),
            pool: BatchPool::new(id.member, group.members.len()),
            pacer: Pacer::default(),
            write_throttle: WriteThrottle::new(now.monotonic, &config.registry.limits),
            paced_batches: PacedBatches::new(),
            load_balancer: LoadBalancer::new(id.member, group.members.len(), now.monotonic),
            leader_streams: LeaderStreams::default(),
            leader_monitor: LeaderMonitor::default(),
            consensus,
            window: BlockWindow::default(),
            catch_up: CatchUp::new(certified_height),
            idle_time: IdleTime::default(),
            log,
            log_writer: LogWriter::default(),
            scrub: None,
            state,
            disk_monitor: Default::default(),
            coin_collector: Default::default(),
            backup_pins: Default::default(),
            serve_budgets: vec![ServeBudget::default(); peer_count],
            config,
        };
        replica.resize_parts(now);
        replica.follow_opened_state(now);
        replica.keep_unreadable_checkpoint(now)?;
        replica.resume_sync(now, checkpoint.height)?;
        Ok(replica)
    }

    fn record_error(&mut self, result: Result<(), ReplicaError>) {
        self.fatal_error = self.fatal_error.take().or(result.err());
    }

    /// Returns the next effect to perform.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.actions.pop_front()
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
