//! One process: the production replica, its disk and its clocks, driven as the node drives it.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use ssc_consensus::Message;
use ssc_crypto::{RandomSource, RegistryHistory};
use ssc_replica::{
    Action, ClientId, Job, JobLane, JobResult, KeyFallback, MemberKeys, PeerMessage, Priority, Replica, ReplicaConfig,
    ReplicaError,
};
use ssc_store::{MemoryFileSystem, MemorySnapshot};
use ssc_types::{
    Bytes, ClientMessage, Epoch, MAX_FRAME_BYTES, Now, ReplicaDetails, ReplicaId, ReplicaPhase, ReplicaStatus,
    Timestamp, codec,
};

use crate::backup::BackupAnswers;
use crate::byzantine::Adversary;
use crate::checker::{Property, Violation, check_state_files, require};
use crate::cpu::{Cpu, CpuUsage};
use crate::event::{Event, ProcessIndex};
use crate::fault::{Fault, Repair};
use crate::network::ConnectionId;
use crate::simulation::Simulation;

/// The number of consecutive steps without input, action, applied block or waiting at which a replica counts as spinning.
const MAX_BUSY_STEP_COUNT: u32 = 500;
/// The size that a disk reports. Only the disk cases come near theirs.
const DEFAULT_DISK_BYTES: u64 = 4 << 30;

pub enum Input {
    Connected { connection: ConnectionId, peer: ReplicaId },
    Disconnected { connection: ConnectionId, peer: ReplicaId },
    PeerMessage { connection: ConnectionId, sender: ProcessIndex, message: Bytes },
    ClientMessage(ClientId, Box<ClientMessage>),
    BackupCommand(ClientId, ssc_types::BackupCommand),
    JobResult(Box<JobResult>),
    History(RegistryHistory),
    TrialResult(Result<ssc_types::Release, String>),
}

/// What a crash loses.
pub struct Running {
    pub replica: Replica,
    key_fallback: KeyFallback,
    inputs: Vec<Input>,
    connections: BTreeMap<ReplicaId, ConnectionId>,
    dialed_peers: BTreeSet<ReplicaId>,
    /// When the last job of each lane runs.
    pub lane_times: [Duration; JobLane::ALL.len()],
    /// When the disk has finished the writes of each lane.
    write_end_times: [Duration; JobLane::ALL.len()],
    pub cpu_usage: CpuUsage,
    step_time: Option<Duration>,
    busy_step_count: u32,
    phase: ReplicaPhase,
    /// The number of members that its key generation awaits.
    awaited_count: usize,
}

/// Why the contents of a disk count against the f faults of its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskDamage {
    None,
    /// It counts until the replica serves again.
    Wiped,
    /// Rolled back or corrupted. The replica may never notice, so it counts for the rest of the run.
    Altered,
}

pub struct Process {
    /// Its keys are the content of the key file, unless `outdated_key_file` is set.
    pub config: ReplicaConfig,
    /// The content of the key file while the running process has stored newer keys on its disk.
    pub outdated_key_file: Option<MemberKeys>,
    /// Whether a write of its key file has ever failed.
    pub has_used_key_fallback: bool,
    /// Whether a fault may have made the current `fallback-keys` undecryptable.
    pub has_damaged_key_fallback: bool,
    /// The value of `has_damaged_key_fallback` when `backup` was taken.
    pub has_damaged_key_fallback_in_backup: bool,
    /// The earlier contents of the key file.
    pub key_backups: Vec<MemberKeys>,
    /// The registry records that its node has stored.
    pub history: RegistryHistory,
    /// Whether the next binary has ever opened its checkpoint.
    pub has_passed_trial: bool,
    /// Whether the machine is lost for good.
    pub is_destroyed: bool,
    pub adversary: Option<Adversary>,
    pub cpu: Cpu,
    pub disk: MemoryFileSystem,
    pub disk_damage: DiskDamage,
    /// Whether it has lost its disk while it held a key share, and has sent no rejoin since.
    pub needs_rejoin: bool,
    /// The last epoch in which an update has excused it, until it serves in a later one. It counts against the f faults.
    pub excusal_epoch: Option<Epoch>,
    /// Whether it may apply and sign blocks that a rollback of its group has lost.
    pub may_hold_lost_blocks: bool,
    /// Whether it has given up such blocks.
    pub has_abandoned_history: bool,
    /// The contents to which the disk can be rolled back.
    pub backup: Option<MemorySnapshot>,
    /// Whether an injected disk fault may stop the replica with an error.
    pub is_disk_failing: bool,
    /// The fault that one of its next messages triggers.
    pub armed_fault: Option<Fault>,
    pub running: Option<Box<Running>>,
    /// Counts the stops.
    pub incarnation: u32,
    pub has_power: bool,
    pub is_paused: bool,
    pub clock_offset_ms: i64,
    monotonic_offset: Duration,
    pub extra_network_delay: Duration,
    /// The share of its messages to and from replicas that need a retransmission.
    pub loss_fraction: f64,
    pub extra_disk_delay: Duration,
    /// The speed of its disk. Without one, the duration of a job does not depend on its writes.
    pub disk_bytes_per_s: Option<u64>,
}

impl Process {
    /// Returns a member of the first epoch.
    pub fn initialize(config: ReplicaConfig, adversary: Option<Adversary>) -> Self {
        let process = Self::new(config, adversary);
        Replica::initialize(Arc::new(process.disk.clone()), &process.config).expect("an empty disk can be initialized");
        process
    }

    /// Returns a process with an empty disk.
    pub fn new(config: ReplicaConfig, adversary: Option<Adversary>) -> Self {
        let disk = MemoryFileSystem::new();
        disk.set_reported_size(Some(DEFAULT_DISK_BYTES));
        Self {
            history: config.registry.clone().into(),
            key_backups: Vec::new(),
            outdated_key_file: None,
            has_used_key_fallback: false,
            has_damaged_key_fallback: false,
            has_damaged_key_fallback_in_backup: false,
            has_passed_trial: false,
            is_destroyed: false,
            config,
            adversary,
            disk,
            cpu: Cpu::default(),
            disk_damage: DiskDamage::None,
            needs_rejoin: false,
            excusal_epoch: None,
            may_hold_lost_blocks: false,
            has_abandoned_history: false,
            backup: None,
            is_disk_failing: false,
            armed_fault: None,
            running: None,
            incarnation: 0,
            has_power: true,
            is_paused: false,
            clock_offset_ms: 0,
            monotonic_offset: Duration::ZERO,
            extra_network_delay: Duration::ZERO,
            loss_fraction: 0.0,
            extra_disk_delay: Duration::ZERO,
            disk_bytes_per_s: None,
        }
    }

    /// Moves any keys from the disk to the key file, which is writable at a start.
    fn open_key_fallback(&mut self) -> std::io::Result<KeyFallback> {
        let mut fallback = KeyFallback::new(Arc::new(self.disk.clone()), &self.config.keys);
        if self.has_used_key_fallback
            && let Some(keys) = fallback.load_keys()?
        {
            fallback.record_key_file_write(&keys, true);
            self.has_damaged_key_fallback = false;
            self.key_backups.push(std::mem::replace(&mut self.config.keys, keys));
        }
        Ok(fallback)
    }

    pub fn is_responsive(&self) -> bool {
        self.running.is_some() && !self.is_paused
    }

    pub fn is_dialing(&self, peer: ReplicaId) -> bool {
        self.running.as_ref().is_some_and(|running| running.dialed_peers.contains(&peer))
    }

    /// Returns whether `other` reaches this process when it connects to its replica.
    pub fn is_visible_to(&self, other: ProcessIndex) -> bool {
        self.adversary.as_ref().is_none_or(|adversary| adversary.is_visible_to(other))
    }

    /// Returns the epoch of its key file, to which its next actions belong.
    pub fn get_epoch(&self) -> Epoch {
        self.config.keys.handovers.len() as Epoch
    }

    /// Returns whether the process may never do its part again.
    pub fn is_faulty(&self) -> bool {
        self.adversary.is_some() || self.is_destroyed
    }

    /// Returns whether the process counts against the f faults of its group.
    pub fn uses_fault_budget(&self) -> bool {
        self.is_faulty() || self.disk_damage != DiskDamage::None || self.excusal_epoch.is_some()
    }

    /// Checks that a rejoin precedes the first signature after a lost disk, in whichever epoch that is.
    fn check_rejoin(&mut self, message: &PeerMessage) -> Result<(), Violation> {
        let PeerMessage::Consensus(message) = message else { return Ok(()) };
        let id = self.config.id;
        self.needs_rejoin &= !matches!(message, Message::Rejoin(rejoin) if rejoin.member == id.member);
        let is_signed = matches!(message, Message::Vote { .. } | Message::Timeout { .. });
        let is_premature = is_signed && self.needs_rejoin && self.is_correct();
        require!(!is_premature, Property::Recovery, "replica {id} lost its disk and signs without a rejoin");
        Ok(())
    }

    /// Returns whether the replica is bound by all that it has signed.
    pub fn is_correct(&self) -> bool {
        self.adversary.is_none() && self.disk_damage != DiskDamage::Altered
    }
}

impl Simulation {
    pub fn read_clocks(&self, index: ProcessIndex) -> Now {
        let process = &self.processes[index];
        let offset_ms = process.clock_offset_ms + process.adversary.as_ref().map_or(0, Adversary::get_clock_offset_ms);
        let wall = Timestamp(self.queue.get_wall_time().0.saturating_add_signed(offset_ms));
        Now { monotonic: self.queue.get_time() + process.monotonic_offset, wall }
    }

    pub fn get_status(&self, index: ProcessIndex) -> Option<ReplicaStatus> {
        Some(self.processes[index].running.as_ref()?.replica.get_status(self.read_clocks(index)))
    }

    pub fn get_details(&self, index: ProcessIndex) -> Option<ReplicaDetails> {
        Some(self.processes[index].running.as_ref()?.replica.get_details(self.read_clocks(index)))
    }

    pub fn start_process(&mut self, index: ProcessIndex) -> Result<(), Violation> {
        if self.processes[index].running.is_some() || self.processes[index].is_destroyed {
            return Ok(());
        }
        self.processes[index].monotonic_offset = self.random.draw_up_to(Duration::from_secs(100));
        let process = &self.processes[index];
        if process.config.keys.pending_secret.as_ref().is_some_and(|pending| pending.epoch == process.get_epoch()) {
            self.count_occurrence("late_key_share");
        }
        let (now, process) = (self.read_clocks(index), &mut self.processes[index]);
        let _span = tracing::info_span!("start", time = ?self.queue.get_time(), replica = %process.config.id).entered();
        tracing::info!("the process starts");
        process.has_power = true;
        let genesis = process.history.build_genesis(process.config.id.group);
        let is_same = genesis.is_some_and(|genesis| *genesis == *process.config.registry);
        require!(is_same, Property::Agreement, "replica {} derives another genesis than its group", process.config.id);
        let Ok(mut key_fallback) = process.open_key_fallback() else {
            self.queue.schedule_after(self.random.draw_duration_ms(20, 1000), Event::Repair(Repair::Restart(index)));
            return Ok(());
        };
        let epoch = process.get_epoch();
        process.select_binary();
        if process.get_epoch() > epoch {
            key_fallback.record_key_file_write(&process.config.keys, true);
            let epoch = process.get_epoch();
            process.adversary.iter_mut().for_each(|adversary| adversary.scope.epoch = epoch);
        }
        let random_source = RandomSource::from_seed(self.random.draw_bytes());
        match Replica::open(process.config.clone(), Arc::new(process.disk.clone()), random_source, now) {
            Ok(mut replica) => {
                let is_behind_upgrade = replica.get_status(now).phase == ReplicaPhase::Syncing
                    && process.config.protocol_version > ssc_types::PROTOCOL_VERSION;
                replica.merge_history(now, &process.history);
                replica.set_threads(process.cpu.thread_count, process.cpu.thread_count.get() > 1);
                replica.set_cpu_contention(process.cpu.contention);
                replica.observe_steal(process.cpu.compute_steal_fraction(), Duration::from_secs(60));
                process.running = Some(Box::new(Running {
                    replica,
                    key_fallback,
                    inputs: Vec::new(),
                    connections: BTreeMap::new(),
                    dialed_peers: BTreeSet::new(),
                    lane_times: Default::default(),
                    write_end_times: Default::default(),
                    cpu_usage: CpuUsage::default(),
                    step_time: None,
                    busy_step_count: 0,
                    phase: ReplicaPhase::Starting,
                    awaited_count: 0,
                }));
                if is_behind_upgrade {
                    self.count_occurrence("sync_after_upgrade");
                }
                self.schedule_step(index, Duration::ZERO);
                self.schedule_connection_update(self.scenario.network_delay * 4);
                Ok(())
            }
            Err(error) => self.handle_replica_error(index, &error),
        }
    }

    /// Kills the process. Its unsynced writes stay in the page cache.
    pub fn stop_process(&mut self, index: ProcessIndex) {
        let process = &mut self.processes[index];
        (process.running, process.is_paused) = (None, false);
        process.incarnation += 1;
        if let Some(keys) = process.outdated_key_file.take() {
            process.config.keys = keys;
        }
        let delay = self.draw_network_delay(index);
        self.schedule_connection_update(delay);
    }

    /// Restarts the process as a supervisor would, if an injected fault explains `error`.
    fn handle_replica_error(&mut self, index: ProcessIndex, error: &ReplicaError) -> Result<(), Violation> {
        let process = &mut self.processes[index];
        tracing::info!(%error, "the replica stops");
        if process.may_hold_lost_blocks && matches!(error, ReplicaError::AbandonedHistory(_)) {
            self.stop_process(index);
            self.archive_history(index);
            return self.start_process(index);
        }
        // The only copy of the newest keys is damaged, so the node fetches the handovers.
        if let (true, &ReplicaError::StaleKeyFile(_, epoch)) = (process.has_damaged_key_fallback, error) {
            let (group, mut history) = (process.config.id.group, process.history.clone());
            history.merge(&self.operator.history);
            if history.get_registry().get_scope(group).epoch >= epoch {
                process.config.keys.adopt_handovers(&history, group);
                process.has_damaged_key_fallback = false;
                let epoch = process.get_epoch();
                process.adversary.iter_mut().for_each(|adversary| adversary.scope.epoch = epoch);
            }
            self.count_occurrence("damaged_key_fallback");
            self.queue.schedule_after(Duration::from_millis(20), Event::Repair(Repair::Restart(index)));
            return Ok(());
        }
        let is_disk_faulty = process.is_disk_failing || process.disk_damage == DiskDamage::Altered;
        let is_disk_error = is_disk_faulty && matches!(error, ReplicaError::Store(_) | ReplicaError::Execution(_));
        // An adversary that forges its newest block or its genesis gets the true answer that no peer has that block.
        let is_forged_history = process.adversary.is_some()
            && matches!(error, ReplicaError::AbandonedHistory(_) | ReplicaError::OtherGenesis);
        require!(
            is_disk_error || is_forged_history,
            Property::NoCrash,
            "replica {} stopped: {error}",
            process.config.id
        );
        self.count_occurrence(if is_disk_error { "disk_error_exit" } else { "forged_history_exit" });
        self.stop_process(index);
        if self.random.draw_bool(0.5) {
            self.cut_power(index);
        }
        self.queue.schedule_after(self.random.draw_duration_ms(20, 1000), Event::Repair(Repair::Restart(index)));
        Ok(())
    }

    /// Schedules a step at `time` or a little later, unless an earlier one is scheduled.
    pub fn schedule_step(&mut self, index: ProcessIndex, time: Duration) {
        let Some(running) = &mut self.processes[index].running else { return };
        let time = time.max(self.queue.get_time()).max(running.cpu_usage.blocked_until)
            + Duration::from_micros(5)
            + self.random.draw_up_to(self.scenario.step_delay);
        if running.step_time.is_none_or(|scheduled| time < scheduled) {
            running.step_time = Some(time);
            self.queue.schedule_at(time, Event::Step(index));
        }
    }

    /// Makes process `index` take no step for `duration`. It measures the stall only if that interrupts a job.
    pub fn stall_process(&mut self, index: ProcessIndex, duration: Duration) {
        let (Some(running), time) = (&mut self.processes[index].running, self.queue.get_time()) else { return };
        if running.cpu_usage.blocked_until > time {
            running.replica.observe_round(duration);
        }
        running.cpu_usage.blocked_until = running.cpu_usage.blocked_until.max(time) + duration;
        running.step_time = None;
        self.schedule_step(index, time);
    }

    pub fn push_input(&mut self, index: ProcessIndex, input: Input) {
        if let Some(running) = &mut self.processes[index].running {
            running.inputs.push(input);
            if running.inputs.len() == 1 {
                self.schedule_step(index, Duration::ZERO);
            }
        }
    }

    pub fn run_job(&mut self, index: ProcessIndex, incarnation: u32, job: Job) {
        let process = &mut self.processes[index];
        let Some(running) = process.running.as_mut().filter(|_| process.incarnation == incarnation) else { return };
        let (lane, start_bytes) = (job.get_lane() as usize, process.disk.get_written_bytes());
        let result = Box::new(job.run());
        let Some(bytes_per_s) = process.disk_bytes_per_s else { return self.finish_job(index, incarnation, result) };
        // The lanes that write at the same time share the speed.
        let start_time = self.queue.get_time().max(running.write_end_times[lane]);
        let writer_count = 1 + running.write_end_times.iter().filter(|time| **time > start_time).count() as u64;
        let duration_us = (process.disk.get_written_bytes() - start_bytes) * writer_count * 1_000_000 / bytes_per_s;
        running.write_end_times[lane] = start_time + Duration::from_micros(duration_us);
        self.queue.schedule_at(running.write_end_times[lane], Event::FinishJob { process: index, incarnation, result });
    }

    pub fn finish_job(&mut self, index: ProcessIndex, incarnation: u32, result: Box<JobResult>) {
        if self.processes[index].incarnation == incarnation {
            self.push_input(index, Input::JobResult(result));
        }
    }

    pub fn step_process(&mut self, index: ProcessIndex) -> Result<(), Violation> {
        let (time, now, process) = (self.queue.get_time(), self.read_clocks(index), &mut self.processes[index]);
        let Some(running) = &mut process.running else { return Ok(()) };
        if running.step_time.take_if(|step_time| *step_time <= time).is_none() || process.is_paused {
            return Ok(());
        }
        let _span = tracing::info_span!("step", ?time, replica = %process.config.id).entered();
        let mut running = process.running.take().expect("the process runs");
        let get_height = |replica: &Replica| replica.get_applied_header().map(|header| header.height);
        let (mut is_spinning, height) = (running.inputs.is_empty(), get_height(&running.replica));
        for input in std::mem::take(&mut running.inputs) {
            let may_change_peers = matches!(input, Input::History(_) | Input::Connected { .. });
            self.handle_input(index, &mut running, now, input)?;
            if self.follow_history(index, running.replica.get_history())? || may_change_peers {
                self.close_refused_connections(index, &mut running, now);
            }
        }
        if let Err(error) = running.replica.advance(now) {
            return self.handle_replica_error(index, &error);
        }
        require!(
            running.replica.get_repeated_block_count() == 0,
            Property::Agreement,
            "replica {} computed another header than its group certified",
            self.processes[index].config.id
        );
        if self.lose_first_handover(index, &running.replica) {
            return Ok(());
        }
        let has_new_records = self.follow_history(index, running.replica.get_history())?;
        let incarnation = self.processes[index].incarnation;
        while let Some(action) = running.replica.poll_action() {
            is_spinning = false;
            self.perform_action(index, &mut running, action)?;
            if self.processes[index].incarnation != incarnation {
                return Ok(());
            }
        }
        if has_new_records {
            self.close_refused_connections(index, &mut running, now);
        }
        if running
            .replica
            .get_applied_header()
            .is_some_and(|header| Some(header.height) != height && header.is_frozen())
        {
            self.handle_frozen_block(index);
        }
        self.observe_replica(index, &mut running, now)?;
        self.observe_controllers(&mut running);
        let deadline = if has_new_records { Some(now.monotonic) } else { running.replica.get_next_deadline() };
        is_spinning &=
            height == get_height(&running.replica) && deadline.is_some_and(|deadline| deadline <= now.monotonic);
        running.busy_step_count = if is_spinning { running.busy_step_count + 1 } else { 0 };
        let process = &mut self.processes[index];
        require!(
            running.busy_step_count < MAX_BUSY_STEP_COUNT,
            Property::Liveness,
            "replica {} spins",
            process.config.id
        );
        process.running = Some(running);
        if let Some(deadline) = deadline.map(|deadline| deadline.saturating_sub(process.monotonic_offset)) {
            self.schedule_step(index, deadline);
        }
        Ok(())
    }

    /// Closes the connections whose peers the newest registry of process `index` no longer lists under their IDs.
    fn close_refused_connections(&mut self, index: ProcessIndex, running: &mut Running, now: Now) {
        for (peer, connection) in running.connections.clone() {
            let (other, _) = self.network.get_peer(connection, index);
            if self.processes[index].authenticate_peer(&self.processes[other]) != Some(peer) {
                running.connections.remove(&peer);
                running.replica.handle_peer_disconnected(now, peer);
                self.close_connection(connection);
                self.schedule_connection_update(self.scenario.network_delay * 4);
            }
        }
    }

    fn handle_input(
        &mut self,
        index: ProcessIndex,
        running: &mut Running,
        now: Now,
        input: Input,
    ) -> Result<(), Violation> {
        let Running { replica, connections, .. } = running;
        match input {
            Input::Connected { connection, peer } => {
                tracing::debug!(%peer, "connected");
                if connections.insert(peer, connection).is_some() {
                    replica.handle_peer_disconnected(now, peer);
                }
                replica.handle_peer_connected(now, peer);
            }
            Input::Disconnected { connection, peer } if connections.get(&peer) == Some(&connection) => {
                tracing::debug!(%peer, "disconnected");
                connections.remove(&peer);
                replica.handle_peer_disconnected(now, peer);
            }
            Input::Disconnected { .. } => {}
            Input::PeerMessage { connection, sender, message } => {
                let ((_, peer), process) = (self.network.get_peer(connection, index), &self.processes[index]);
                let is_ignored =
                    process.adversary.as_ref().is_some_and(|adversary| adversary.should_ignore(peer, &message));
                if !is_ignored
                    && connections.get(&peer) == Some(&connection)
                    && let Err(error) = replica.handle_peer_message(now, peer, message)
                {
                    tracing::info!(%peer, %error, "invalid message");
                    let is_expected = !self.processes[sender].is_correct() || !process.is_correct();
                    require!(
                        is_expected,
                        Property::NoCrash,
                        "replica {} refused a message of {peer}: {error}",
                        process.config.id
                    );
                    connections.remove(&peer);
                    replica.handle_peer_disconnected(now, peer);
                    self.close_connection(connection);
                    self.count_occurrence("invalid_peer_message");
                }
            }
            Input::ClientMessage(client, message) => replica.handle_client_message(now, client, *message),
            Input::BackupCommand(client, command) => {
                replica.handle_backup_command(now, client, Some(self.scenario.user_key.get_public_key()), command);
            }
            Input::JobResult(result) => replica.handle_job_result(now, *result),
            Input::History(history) => replica.merge_history(now, &history),
            Input::TrialResult(result) => replica.handle_trial_result(now, result),
        }
        Ok(())
    }

    fn perform_action(&mut self, index: ProcessIndex, running: &mut Running, action: Action) -> Result<(), Violation> {
        match action {
            Action::SendPeer { peer, message, priority } => {
                let process = &self.processes[index];
                let message = match process.adversary.as_ref().zip(running.replica.get_key_generation()) {
                    Some((adversary, attempt)) => {
                        adversary.corrupt_dealing(&process.config, &attempt.transcript, message)
                    }
                    None => message,
                };
                self.transmit_message(
                    (index, &running.replica),
                    peer,
                    running.connections.get(&peer).copied(),
                    message,
                    priority,
                )?;
            }
            Action::Connect(peer) => {
                running.dialed_peers.insert(peer);
                self.schedule_connection_update(self.scenario.network_delay * 4);
            }
            Action::Disconnect(peer) => _ = running.dialed_peers.remove(&peer),
            Action::SendClient { client, message } if BackupAnswers::is_recipient(client) => {
                self.backup_answers.insert_message(client, message)
            }
            Action::SendClient { mut message, .. } => {
                (self.queue.get_time(), &message).hash(&mut self.trace_hasher);
                if let Some(adversary) = &self.processes[index].adversary {
                    message = adversary.rewrite_reply(&mut self.random, message);
                }
                let delay = self.draw_network_delay(index);
                self.queue.schedule_after(delay, Event::DeliverReply { sender: index, message });
            }
            Action::SaveKeys(keys) => {
                // The time is random, so half of these writes fail.
                let is_writable = !self.is_fault_phase
                    || self.processes[index].adversary.is_some()
                    || self.queue.get_time().as_micros().is_multiple_of(2);
                self.save_keys(index, &mut running.key_fallback, *keys, is_writable)?;
            }
            Action::TrySaveKeys(keys) => {
                self.save_keys(index, &mut running.key_fallback, *keys, true)?;
                running.replica.handle_key_save(true);
            }
            Action::TryRelease(version) => self.start_trial(index, version)?,
            Action::SwitchRelease(_) => self.switch_release(index),
            Action::RunJob(job) if job.get_lane().is_cpu_bound() => self.start_cpu_job(index, running, job),
            Action::RunJob(job) => {
                let (lane, process) = (job.get_lane(), &self.processes[index]);
                let max_delay = self.scenario.job_delays[lane as usize] + process.extra_disk_delay;
                let lane_time = &mut running.lane_times[lane as usize];
                *lane_time = self.queue.get_time().max(*lane_time) + self.random.draw_up_to(max_delay);
                self.queue
                    .schedule_at(*lane_time, Event::RunJob { process: index, incarnation: process.incarnation, job });
            }
        }
        Ok(())
    }

    fn transmit_message(
        &mut self,
        (index, replica): (ProcessIndex, &Replica),
        peer: ReplicaId,
        connection: Option<ConnectionId>,
        encoded: Bytes,
        priority: Priority,
    ) -> Result<(), Violation> {
        (self.queue.get_time(), peer, &encoded).hash(&mut self.trace_hasher);
        let process = &self.processes[index];
        require!(encoded.len() <= MAX_FRAME_BYTES, Property::Backpressure, "a message has {} bytes", encoded.len());
        let message: PeerMessage = codec::decode(&encoded).expect("a replica encodes valid messages");
        tracing::trace!(%peer, "sends {:.400}", format!("{message:?}"));
        if process.is_correct() && !process.may_hold_lost_blocks {
            self.replica_checker.check_message(process.config.id, process.get_epoch(), &message)?;
            crate::checker::check_coin_share(&message, replica.get_applied_header())?;
        }
        if let (PeerMessage::Forked, Some(connection)) = (&message, connection) {
            let recipient = &self.processes[self.network.get_peer(connection, index).0];
            let is_expected =
                [process, recipient].iter().any(|end| end.adversary.is_some() || end.may_hold_lost_blocks);
            require!(
                is_expected,
                Property::Recovery,
                "replica {} counts the honest {peer} as forked",
                process.config.id
            );
        }
        self.processes[index].check_rejoin(&message)?;
        self.check_armed_fault(index, &message);
        let message = match &mut self.processes[index].adversary {
            Some(adversary) => {
                let sent = adversary.rewrite_message(&mut self.random, peer, message);
                if let Some(sent) = sent.as_ref().filter(|sent| **sent != encoded) {
                    let [original, sent] = [&encoded, sent].map(|message| crate::byzantine::list_requests(message));
                    self.workload.forgeries.record_requests(peer.group, &original, &sent);
                }
                sent
            }
            None => Some(encoded),
        };
        if let Some((connection, message)) = connection.zip(message) {
            self.replica_checker.record_delivery(peer, self.processes[index].get_epoch(), &message);
            self.send_peer_message(index, connection, message, priority);
        }
        Ok(())
    }

    fn observe_replica(&mut self, index: ProcessIndex, running: &mut Running, now: Now) -> Result<(), Violation> {
        let awaited_count = running.replica.list_awaited_members().len();
        if std::mem::replace(&mut running.awaited_count, awaited_count) != awaited_count {
            self.handle_key_generation_step(index, &running.replica);
        }
        let process = &mut self.processes[index];
        if let Some(header) = running.replica.get_applied_header().filter(|_| !process.may_hold_lost_blocks) {
            self.replica_checker.check_header(process.config.id, header, self.queue.get_wall_time())?;
        }
        let phase = running.replica.get_status(now).phase;
        if phase == ReplicaPhase::Serving && process.config.keys.group_share.is_some() {
            let epoch = process.get_epoch();
            process.excusal_epoch.take_if(|excusal_epoch| *excusal_epoch < epoch);
        }
        if std::mem::replace(&mut running.phase, phase) != phase {
            tracing::info!(?phase, "the phase changes");
            if process.is_correct() {
                check_state_files(process.config.id, &process.disk)?;
            }
            match phase {
                ReplicaPhase::Serving if process.disk_damage == DiskDamage::Wiped => {
                    process.disk_damage = DiskDamage::None
                }
                ReplicaPhase::Syncing if process.get_epoch() > 1 => self.count_occurrence("state_sync_across_epochs"),
                ReplicaPhase::Syncing => self.count_occurrence("state_sync"),
                ReplicaPhase::Recovering => {
                    let is_expected = process.uses_fault_budget();
                    require!(
                        is_expected,
                        Property::Recovery,
                        "replica {} recovers with an intact disk",
                        process.config.id
                    );
                    self.count_occurrence("recovery");
                }
                _ => {}
            }
        }
        Ok(())
    }
}
