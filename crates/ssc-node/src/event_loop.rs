//! The thread that owns the sockets and the replica.
//!
//! A round reads all that is ready, advances the replica once, and writes what that produced. No message changes
//! threads, and all messages of a round share one write per connection.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashMap;
use ssc_replica::{Action, ClientId, JobLane, Replica, ReplicaError};
use ssc_transport::{ConnectionId, Endpoint, Event, EventKind, Priority, Remote};
use ssc_types::{
    AdminCommand, AdminError, AdminReply, Bytes, ClientMessage, DurationHistogram, Now, QueueStatus, ReplicaDetails,
    ReplicaId, ReplicaPhase, ReplicaStatus, ServerMessage, codec,
};

use crate::NodeError;
use crate::contention::ContentionMeter;
use crate::data_directory::MigrationBackup;
use crate::full_disk::check_available_space;
use crate::halt::HaltedNode;
use crate::idle_detector::{Activity, IdleDetector};
use crate::key_file::KeyFile;
use crate::lanes::{Lanes, SLOW_STEP_MS};
use crate::monitoring::{DetailsRequests, has_diverged, record_divergence, serve_diverged};
use crate::peers::{PeerChange, Peers};
use crate::process::{measure_process, measure_thread_cpu_time};
use crate::registry::RegistryFollower;
use crate::release::TrialRunner;

/// An admin command costs far more than its few bytes, which are all that the read budget of a round counts.
const MAX_ADMIN_COMMAND_COUNT: u32 = 64;

/// The longest drain after SIGINT or SIGTERM.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// The source of [`Now`].
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
    suspended_time: Duration,
}

impl Clock {
    pub(crate) fn start() -> Self {
        Self { origin: Instant::now(), suspended_time: Duration::ZERO }
    }

    /// Returns how long the host was suspended since the last call.
    fn poll_suspension(&mut self) -> Duration {
        use rustix::time::{ClockId, clock_gettime};
        // A preemption between the two readings only lowers the difference.
        let total_time = Duration::try_from(clock_gettime(ClockId::Boottime) - clock_gettime(ClockId::Monotonic));
        let duration = total_time.unwrap_or_default().saturating_sub(self.suspended_time);
        self.suspended_time += duration;
        duration
    }

    pub(crate) fn read_time(self) -> Now {
        Now { monotonic: self.origin.elapsed(), wall: SystemTime::now().into() }
    }

    pub(crate) fn convert_to_instant(self, now: Now) -> Instant {
        self.origin + now.monotonic
    }
}

pub(crate) struct EventLoop {
    clock: Clock,
    endpoint: Endpoint,
    peers: Peers,
    lanes: Lanes,
    replica: Replica,
    follower: RegistryFollower,
    key_file: KeyFile,
    trial_runner: TrialRunner,
    /// Why no later action is performed: the keys could not be stored, or the protocol version has ended.
    stop_cause: Option<NodeError>,
    contention: ContentionMeter,
    /// Whether the replica got input since it last advanced. A round with only keep-alives does not advance it.
    has_input: bool,
    migration_backup: MigrationBackup,
    data_path: PathBuf,
    /// The encoded status of this round, so that a flood of requests shares one.
    status: Option<Bytes>,
    /// The admin commands of each connection in this round.
    admin_command_counts: HashMap<ConnectionId, u32>,
    /// The requests of the monitoring server, if there is one.
    details_requests: Option<DetailsRequests>,
    round_durations: DurationHistogram,
    stop_deadline: Option<Duration>,
    idle_detector: IdleDetector,
    huge_page_collapser: ssc_allocator::HugePageCollapser,
}

impl EventLoop {
    pub(crate) fn new(
        clock: Clock,
        mut endpoint: Endpoint,
        lanes: Lanes,
        replica: Replica,
        follower: RegistryFollower,
        (data_path, key_file, trial_runner): (PathBuf, KeyFile, TrialRunner),
        details_requests: Option<DetailsRequests>,
    ) -> Self {
        let peers = follower.connect_group(&mut endpoint);
        Self {
            clock,
            endpoint,
            peers,
            lanes,
            replica,
            follower,
            contention: ContentionMeter::new(clock.origin),
            has_input: true,
            migration_backup: MigrationBackup::find(&data_path),
            data_path,
            key_file,
            trial_runner,
            stop_cause: None,
            status: None,
            admin_command_counts: HashMap::default(),
            details_requests,
            round_durations: DurationHistogram::default(),
            stop_deadline: None,
            idle_detector: IdleDetector::default(),
            huge_page_collapser: Default::default(),
        }
    }

    /// Drains the replica once `is_stopping` is set, and returns whether that has finished or timed out.
    fn is_stop_due(&mut self, is_stopping: &AtomicBool) -> bool {
        if !is_stopping.load(Ordering::Relaxed) {
            return false;
        }
        let now = self.clock.read_time();
        self.replica.set_draining(now, true);
        self.replica.is_ready_to_stop()
            || *self.stop_deadline.get_or_insert(now.monotonic + STOP_TIMEOUT) <= now.monotonic
    }

    /// Runs until `is_stopping` is set, the waker of the endpoint fires and the replica is drained, or until an error.
    /// Returns the halted node if the replica must be opened again: its disk is full, or its history is abandoned.
    pub(crate) fn run(mut self, is_stopping: &AtomicBool) -> Result<Option<HaltedNode>, NodeError> {
        if has_diverged(&self.data_path) {
            return self.report_divergence(is_stopping).map(|()| None);
        }
        let mut result = check_available_space(&self.data_path);
        while result.is_ok() && !self.is_stop_due(is_stopping) {
            result = self.run_round();
        }
        match result {
            Err(NodeError::Replica(error @ ReplicaError::Diverged { .. })) => {
                record_divergence(&self.data_path, &error);
                self.report_divergence(is_stopping).map(|()| None)
            }
            Err(NodeError::Replica(error @ ReplicaError::AbandonedHistory(height))) => {
                tracing::error!("{error}");
                let (data_path, node) = (self.data_path.clone(), self.halt_replica(ReplicaPhase::Starting));
                crate::data_directory::archive_abandoned_history(&data_path, height)
                    .map_err(|cause| NodeError::from_system("archive the abandoned history", cause))?;
                Ok(Some(node))
            }
            Err(error @ NodeError::DiskFull(_)) => {
                tracing::error!("{error}");
                Ok(Some(self.halt_replica(ReplicaPhase::DiskFull)))
            }
            Err(error) if !matches!(error, NodeError::LaterVersion(_)) => Err(error),
            result => {
                // The peers need the certificate of an upgrade.
                self.endpoint.flush();
                // Peers and clients fail over as soon as the connections close.
                drop(self.endpoint);
                // The log then has no torn tail. Any other job is safe to interrupt.
                self.lanes.stop(|lane| lane == JobLane::Log);
                // The end of the process frees the caches faster.
                std::mem::forget(self.replica);
                result.map(|()| None)
            }
        }
    }

    fn report_divergence(self, is_stopping: &AtomicBool) -> Result<(), NodeError> {
        let data_path = self.data_path.clone();
        serve_diverged(self.halt_replica(ReplicaPhase::Diverged), &data_path, is_stopping)
    }

    /// Ends the replica and its connections, and releases its data directory.
    fn halt_replica(mut self, phase: ReplicaPhase) -> HaltedNode {
        let status = ReplicaStatus { phase, ..self.replica.get_status(self.clock.read_time()) };
        self.endpoint.close_all_connections();
        drop((self.replica, self.key_file));
        self.lanes.stop(|_| true);
        HaltedNode { endpoint: self.endpoint, follower: self.follower, details_requests: self.details_requests, status }
    }

    fn run_round(&mut self) -> Result<(), NodeError> {
        let computation_start_time = self.lanes.is_computing().then(Instant::now);
        self.migration_backup.delete_if_obsolete(&self.replica);
        self.endpoint
            .wait(self.compute_timeout())
            .map_err(|cause| NodeError::from_system("poll the sockets", cause))?;
        let now = self.clock.read_time();
        let start_time = self.clock.convert_to_instant(now);
        let start_cpu_time =
            tracing::enabled!(target: "ssc_node::slow", tracing::Level::DEBUG).then(measure_thread_cpu_time);
        self.handle_job_results(now)?;
        if let Some(result) = self.trial_runner.poll_result() {
            self.replica.handle_trial_result(now, result);
            self.has_input = true;
        }
        while let Some(event) = self.endpoint.poll_event() {
            self.follow_registry(now);
            self.handle_event(now, event);
            if self.lanes.is_computing() {
                self.handle_job_results(now)?;
            }
        }
        self.follow_registry(now);
        self.status = None;
        self.admin_command_counts.clear();
        while let Some(responder) = self.details_requests.as_mut().and_then(|requests| requests.try_recv().ok()) {
            let mut details = self.replica.get_details(now);
            self.complete_details(&mut details);
            let _ = responder.send(details);
        }

        let now = self.clock.read_time();
        let is_due = self.replica.get_next_deadline().is_some_and(|deadline| deadline <= now.monotonic);
        if std::mem::take(&mut self.has_input) || is_due {
            if let Some(sample) = self.contention.poll_sample(start_time) {
                self.replica.set_cpu_contention(sample.contention);
                self.replica.observe_steal(sample.steal_fraction, sample.duration);
                self.lanes.observe_cpu_sample(sample);
            }
            self.replica.sample_packet_loss(now, |peer| {
                self.peers.get_connection(peer).map_or((0, 0), |id| self.endpoint.poll_packet_counts(id))
            });
            self.replica.set_threads(self.lanes.get_thread_count(), self.lanes.has_execution_thread());
            self.replica.handle_suspension(self.clock.poll_suspension());
            self.replica.advance(now).map_err(|error| NodeError::from_replica(error, NodeError::Replica))?;
        }
        self.perform_actions(now);
        self.stop_cause.take().map_or(Ok(()), Err)?;
        self.key_file.retry_due_write(start_time);
        self.peers.start_due_dials(self.clock.convert_to_instant(now), &mut self.endpoint);
        self.follower.start_due_probe(start_time, &mut self.endpoint);
        if let Some(connection) = self.peers.get_connection(self.replica.get_leader()) {
            self.endpoint.prioritize_connection(connection);
        }
        self.endpoint.flush();
        self.follower.check_membership(&self.endpoint, &self.replica)?;
        let mut busy_end_time = Instant::now();
        if let Some((result, lane)) = self.lanes.run_inline_job() {
            self.replica.handle_job_result(self.clock.read_time(), result);
            self.has_input = true;
            if lane.is_cpu_bound() || self.lanes.is_computing() {
                busy_end_time = Instant::now();
            }
        }
        self.replica.observe_busy_time(busy_end_time - computation_start_time.unwrap_or(start_time));
        let duration = start_time.elapsed();
        self.round_durations.record_duration(duration);
        self.replica.observe_round(duration);
        match self.idle_detector.observe_round(now.monotonic, duration) {
            Some(Activity::BecameIdle) => ssc_allocator::release_free_memory(),
            Some(Activity::Loaded) => self.huge_page_collapser.request_pass(),
            None => {}
        }
        if let (duration @ SLOW_STEP_MS.., Some(start_cpu_time)) = (duration.as_millis(), start_cpu_time) {
            let cpu_ms = (measure_thread_cpu_time() - start_cpu_time).as_millis();
            tracing::debug!(target: "ssc_node::slow", "a round of the event loop took {duration} ms, {cpu_ms} ms on the CPU");
        }
        Ok(())
    }

    /// Passes the results of the lanes to the replica, and starts the jobs that follow from them at once.
    fn handle_job_results(&mut self, now: Now) -> Result<(), NodeError> {
        while let Some(result) = self.lanes.poll_result() {
            self.replica.handle_job_result(now, result?);
            self.has_input = true;
            self.perform_actions(now);
        }
        Ok(())
    }

    fn compute_timeout(&self) -> Option<Duration> {
        if self.has_input {
            return Some(Duration::ZERO);
        }
        let retry_deadlines = [self.peers.get_next_deadline(), self.key_file.get_next_deadline()];
        let retry_deadlines = retry_deadlines.into_iter().flatten().map(|deadline| deadline - self.clock.origin);
        let deadline = retry_deadlines.chain(self.replica.get_next_deadline()).chain(self.stop_deadline).min()?;
        Some(deadline.saturating_sub(self.clock.origin.elapsed()))
    }

    fn handle_event(&mut self, now: Now, Event { connection, remote, kind }: Event) {
        match (remote, kind) {
            (Remote::Replica(peer), EventKind::Message(message)) => {
                self.handle_peer_message(now, peer, connection, message)
            }
            (Remote::Replica(peer), kind) => self.handle_peer_event(now, peer, connection, kind),
            (Remote::Client, EventKind::Message(message)) => self.handle_client_message(now, connection, &message),
            (Remote::Client, EventKind::Closed(error)) => tracing::debug!("a client connection ended: {error}"),
            (Remote::Client, EventKind::Connected | EventKind::Signal(_)) => {}
        }
    }

    fn handle_peer_message(&mut self, now: Now, peer: ReplicaId, connection: ConnectionId, message: Bytes) {
        let result = if self.peers.get_connection(peer) == Some(connection) {
            self.has_input = true;
            self.replica.handle_peer_message(now, peer, message).map_err(|error| error.to_string())
        } else {
            Err("a message arrived before the connection was selected".into())
        };
        if let Err(cause) = result {
            self.peers.handle_violation(
                self.clock.convert_to_instant(now),
                &mut self.endpoint,
                peer,
                connection,
                &cause,
            );
            self.report_peer_changes(now);
        }
    }

    fn handle_peer_event(&mut self, now: Now, peer: ReplicaId, connection: ConnectionId, kind: EventKind) {
        // A message that was meant for the old connection must not leave on the new one.
        self.perform_actions(now);
        let (instant, endpoint) = (self.clock.convert_to_instant(now), &mut self.endpoint);
        match kind {
            EventKind::Closed(error) => self.peers.handle_closed(instant, peer, connection, &error),
            // The actions above may have cancelled the dial.
            _ if !endpoint.is_open(connection) => {}
            EventKind::Connected => self.peers.handle_connected(instant, endpoint, peer, connection),
            EventKind::Signal(signal) => self.peers.handle_signal(instant, endpoint, peer, connection, signal),
            EventKind::Message(_) => unreachable!("messages of replica {peer} have their own handler"),
        }
        self.report_peer_changes(now);
    }

    fn report_peer_changes(&mut self, now: Now) {
        while let Some(change) = self.peers.poll_change() {
            match change {
                PeerChange::Connected(peer) => self.replica.handle_peer_connected(now, peer),
                PeerChange::Disconnected(peer) => self.replica.handle_peer_disconnected(now, peer),
            }
            self.has_input = true;
        }
    }

    fn handle_client_message(&mut self, now: Now, connection: ConnectionId, message: &[u8]) {
        match codec::decode(message) {
            Ok(ClientMessage::GetStatus) => {
                let encode_status = || codec::encode(&ServerMessage::Status(Box::new(self.replica.get_status(now))));
                let status = self.status.clone().unwrap_or_else(encode_status);
                self.status = Some(status.clone());
                self.endpoint.send(connection, status, Priority::High);
            }
            Ok(ClientMessage::Admin(command)) => {
                let result = self.run_admin_command(now, connection, command);
                self.endpoint.send(connection, codec::encode(&ServerMessage::Admin(result)), Priority::High);
            }
            Ok(ClientMessage::Backup(command)) => {
                let key = self.endpoint.get_proved_key(connection);
                self.replica.handle_backup_command(now, ClientId(connection.0), key, command);
                self.has_input = true;
            }
            Ok(message) => {
                self.replica.handle_client_message(now, ClientId(connection.0), message);
                self.has_input = true;
            }
            Err(error) => {
                tracing::debug!("closing a client connection: {error}");
                self.endpoint.close(connection);
            }
        }
    }

    fn run_admin_command(
        &mut self,
        now: Now,
        connection: ConnectionId,
        command: AdminCommand,
    ) -> Result<AdminReply, AdminError> {
        let count = self.admin_command_counts.entry(connection).or_default();
        *count += 1;
        if *count > MAX_ADMIN_COMMAND_COUNT {
            return Err(AdminError::Failed(format!("more than {MAX_ADMIN_COMMAND_COUNT} commands arrived at once")));
        }
        let is_scrub = matches!(command, AdminCommand::Scrub { .. });
        let mut reply = self.replica.handle_admin_command(now, self.endpoint.get_proved_key(connection), command)?;
        match &mut reply {
            AdminReply::Details(details) => self.complete_details(details),
            AdminReply::KeyFileStatus(status) => *status = self.key_file.probe_status(),
            AdminReply::Progress { is_finished: true } if is_scrub => crate::scrub::check_file_copies(&self.data_path)?,
            _ => self.has_input = true,
        }
        Ok(reply)
    }

    /// Adds what the replica does not know about its process.
    fn complete_details(&self, details: &mut ReplicaDetails) {
        details.queues.extend(self.endpoint.list_queues());
        details.queues.push(QueueStatus::from_count("jobs", self.lanes.get_pending_job_count() as u64));
        details.durations.event_loop = self.round_durations;
        details.traffic = self.endpoint.get_traffic();
        details.process = measure_process(&self.data_path);
    }

    fn follow_registry(&mut self, now: Now) {
        self.has_input |= self.follower.exchange_records(now, &mut self.endpoint, &mut self.peers, &mut self.replica);
    }

    fn perform_actions(&mut self, now: Now) {
        // A message may depend on a record that the replica has just created.
        self.follow_registry(now);
        while self.stop_cause.is_none()
            && let Some(action) = self.replica.poll_action()
        {
            match action {
                Action::SendPeer { peer, message, priority } => {
                    let priority = match priority {
                        ssc_replica::Priority::High => Priority::High,
                        ssc_replica::Priority::Bulk => Priority::Bulk,
                    };
                    if let Some(connection) = self.peers.get_connection(peer) {
                        self.endpoint.send(connection, message, priority);
                    }
                }
                Action::SendClient { client, message } => {
                    self.endpoint.send(ConnectionId(client.0), message, Priority::Bulk)
                }
                Action::Connect(peer) => {
                    self.peers.retain_peer(self.clock.convert_to_instant(now), &mut self.endpoint, peer)
                }
                Action::Disconnect(peer) => {
                    self.peers.release_peer(&mut self.endpoint, peer);
                    self.report_peer_changes(now);
                }
                Action::SaveKeys(keys) => self.stop_cause = self.key_file.save_keys(&keys).err(),
                Action::TrySaveKeys(keys) => self.replica.handle_key_save(self.key_file.try_save_keys(&keys)),
                Action::TryRelease(version) => {
                    self.trial_runner.start_trial(version, self.data_path.clone(), self.endpoint.get_waker())
                }
                Action::SwitchRelease(version) => self.stop_cause = Some(NodeError::LaterVersion(version)),
                Action::RunJob(job) => self.lanes.submit_job(job),
            }
        }
    }
}
