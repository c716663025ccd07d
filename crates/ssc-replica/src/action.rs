//! The effects that a replica asks its driver to perform.

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ssc_execution::{CompileJob, CompileResult};
use ssc_store::{
    DiskSpace, FileSystem, LogJob, LogJobResult, ServeJob, SyncJob, SyncJobResult, SyncResponse, TreeJob, TreeJobResult,
};
use ssc_types::{Bytes, Digest, MemberIndex, MonotonicTime, ReplicaId, codec};

use crate::admin::backup_pins::BackupJob;
use crate::dissemination::in_flight_batches::{InFlightBatches, compute_ping_number};
use crate::dissemination::message::{PeerMessage, Priority};
use crate::dissemination::unverified_batches::VerificationJob;
use crate::ingress::client_sink::{ClientFrame, ClientId, ClientSink};
use crate::ingress::own_batch::{OwnBatchJob, OwnBatchResult};
use crate::ingress::reply_job::ReplyJob;
use crate::membership::member_keys::MemberKeys;
use crate::pipeline::{BackgroundJob, ExecutionJob, ExecutionResult};

/// Work below this estimated CPU time gains less from another thread than the two thread switches cost.
const MIN_THREADED_COST_US: u64 = 250;

/// An effect. Whatever must be durable before a message is sent is already durable when its action is returned.
pub enum Action {
    /// Sends an encoded [`PeerMessage`], or drops it if `peer` is not connected.
    SendPeer {
        /// The recipient.
        peer: ReplicaId,
        /// The message.
        message: Bytes,
        /// Its priority.
        priority: Priority,
    },
    /// Keeps a connection to a replica of another group. The driver always keeps the own group connected.
    Connect(ReplicaId),
    /// Revokes [`Self::Connect`].
    Disconnect(ReplicaId),
    /// Sends an encoded [`ssc_types::ServerMessage`], or drops it if `client` is gone.
    SendClient {
        /// The recipient.
        client: ClientId,
        /// The message.
        message: Bytes,
    },
    /// Runs a job on its lane, and passes the result to [`crate::Replica::handle_job_result`].
    RunJob(Job),
    /// Durably and atomically replaces the key file **before any later action**. If that fails, the driver uses
    /// [`crate::KeyFallback`], and stops if that fails too.
    SaveKeys(Box<MemberKeys>),
    /// Like [`Action::SaveKeys`], but the replica continues after a failure. Pass the result to
    /// [`crate::Replica::handle_key_save`].
    TrySaveKeys(Box<MemberKeys>),
    /// Has the binary of this protocol version run [`crate::Replica::try_upgrade`] on a copy of the checkpoint, in the
    /// background. Pass the result to [`crate::Replica::handle_trial_result`].
    TryRelease(u32),
    /// Ends the replica, and starts the binary of this protocol version on its key file and data directory.
    SwitchRelease(u32),
}

/// Jobs of one lane run in order, and never wait for a job of another lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobLane {
    /// Log writes, on which votes wait.
    Log,
    /// Flushes and manifests of the state tree, on which a block can wait.
    Flush,
    /// Compactions, and loads of uploaded modules.
    Background,
    /// Reads and writes of state sync, the preparation of log segments, and measurements of the disk.
    Sync,
    /// The execution of blocks.
    Execution,
    /// The verification of the batches of peers.
    Verification,
    /// The verification and encoding of own batches, and the proofs of replies.
    Clients,
}

impl JobLane {
    /// All lanes, in the order of their discriminants.
    pub const ALL: [Self; 7] =
        [Self::Log, Self::Flush, Self::Background, Self::Sync, Self::Execution, Self::Verification, Self::Clients];

    /// Returns whether the jobs are steps of a block that need only a core.
    pub fn is_cpu_bound(self) -> bool {
        matches!(self, Self::Execution | Self::Verification | Self::Clients)
    }
}

/// Blocking work.
pub struct Job(pub(crate) Box<Work>);

pub(crate) enum Work {
    LogWrite(LogJob),
    LogMaintenance(LogJob),
    Tree(TreeJob),
    Compile(CompileJob),
    Sync(SyncJob),
    Serve(MemberIndex, ServeJob),
    Backup(BackupJob),
    /// Measures the space of a directory that requires the given number of bytes.
    MeasureDisk(Arc<dyn FileSystem>, u64),
    Execute(ExecutionJob),
    VerifyBatches(VerificationJob),
    BuildBatch(OwnBatchJob),
    BuildReplies(Box<ReplyJob>),
}

/// The result of a [`Job`].
pub struct JobResult(pub(crate) WorkResult);

pub(crate) enum WorkResult {
    LogWrite(LogJobResult),
    LogMaintenance(LogJobResult),
    Tree(TreeJobResult),
    Compile(CompileResult),
    Sync(SyncJobResult),
    Serve(MemberIndex, SyncResponse),
    Backup(ClientFrame),
    MeasureDisk(u64, std::io::Result<Option<DiskSpace>>),
    Execute(Box<ExecutionResult>),
    VerifyBatches(Vec<(Digest, bool)>),
    BuildBatch(OwnBatchResult),
    BuildReplies(Vec<ClientFrame>),
}

impl From<BackgroundJob> for Work {
    fn from(job: BackgroundJob) -> Self {
        match job {
            BackgroundJob::Compile(job) => Self::Compile(job),
            BackgroundJob::Tree(job) => Self::Tree(job),
        }
    }
}

impl Job {
    /// Returns the lane on which the job runs.
    pub fn get_lane(&self) -> JobLane {
        match &*self.0 {
            Work::LogWrite(_) => JobLane::Log,
            Work::Tree(job) if job.is_urgent() => JobLane::Flush,
            Work::Tree(_) => JobLane::Background,
            Work::Sync(job) if job.is_writeback() => JobLane::Flush,
            Work::Compile(_) => JobLane::Background,
            Work::Sync(_) | Work::Serve(..) | Work::Backup(_) | Work::LogMaintenance(_) | Work::MeasureDisk(..) => {
                JobLane::Sync
            }
            Work::Execute(_) => JobLane::Execution,
            Work::VerifyBatches(_) => JobLane::Verification,
            Work::BuildBatch(_) | Work::BuildReplies(_) => JobLane::Clients,
        }
    }

    /// Returns the estimated CPU time of the requests, slices or replies of the job.
    pub fn estimate_cost_us(&self) -> u64 {
        match &*self.0 {
            Work::Execute(job) => job.compute_cost_us(),
            Work::VerifyBatches(job) => job.compute_cost_us(),
            Work::BuildBatch(job) => job.compute_cost_us(),
            Work::BuildReplies(job) => job.compute_cost_us(),
            _ => 0,
        }
    }

    /// Returns whether a driver with `thread_count` cores runs the job on its own thread, after it has sent the
    /// messages before it. The batches of a block do not tell how long it executes. A block that may wait for
    /// the load of a module or for the disk is never inline, because the driver must keep its connections alive meanwhile.
    pub fn is_inline(&self, thread_count: usize) -> bool {
        let is_short = self.get_lane() != JobLane::Execution && self.estimate_cost_us() < MIN_THREADED_COST_US;
        let may_wait = matches!(&*self.0, Work::Execute(job) if job.may_wait());
        self.get_lane().is_cpu_bound() && !may_wait && (thread_count == 1 || is_short)
    }

    /// Makes an execution start no thread, and run the work of all its threads in an order that `seed` determines.
    pub fn set_shuffle_seed(&mut self, seed: u64) {
        if let Work::Execute(job) = &mut *self.0 {
            job.set_shuffle_seed(seed);
        }
    }

    /// With `is_enabled`, an execution panics unless the state in memory then equals the one that a restart would load.
    /// Either way, it gets the cheaper checks of [`ssc_execution::Executor::set_block_checks`].
    pub fn set_state_check(&mut self, is_enabled: bool) {
        if let Work::Execute(job) = &mut *self.0 {
            job.set_state_check(is_enabled);
        }
    }

    /// Does the work.
    pub fn run(self) -> JobResult {
        JobResult(match *self.0 {
            Work::LogWrite(job) => WorkResult::LogWrite(job.run()),
            Work::LogMaintenance(job) => WorkResult::LogMaintenance(job.run()),
            Work::Tree(job) => WorkResult::Tree(job.run()),
            Work::Compile(job) => WorkResult::Compile(job.run()),
            Work::Sync(job) => WorkResult::Sync(job.run()),
            Work::Serve(peer, job) => WorkResult::Serve(peer, job.run()),
            Work::Backup(job) => WorkResult::Backup(job.run()),
            Work::MeasureDisk(file_system, bytes) => WorkResult::MeasureDisk(bytes, file_system.measure_space(bytes)),
            Work::Execute(job) => WorkResult::Execute(job.run()),
            Work::VerifyBatches(job) => WorkResult::VerifyBatches(job.run()),
            Work::BuildBatch(job) => WorkResult::BuildBatch(job.run()),
            Work::BuildReplies(job) => WorkResult::BuildReplies(job.run()),
        })
    }
}

/// The least time between two timestamps for one member.
const TIMESTAMP_INTERVAL: Duration = Duration::from_millis(4);

/// The actions that the driver has not polled yet, and the members that messages can reach.
pub(crate) struct Outbox {
    own_id: ReplicaId,
    connected_peers: Vec<MemberIndex>,
    /// By member, when it may get the next [`PeerMessage::SendTime`].
    next_timestamp_times: BTreeMap<MemberIndex, MonotonicTime>,
    pub in_flight_batches: InFlightBatches,
    pub actions: VecDeque<Action>,
}

impl Outbox {
    pub fn new(own_id: ReplicaId) -> Self {
        Self {
            own_id,
            connected_peers: Vec::new(),
            next_timestamp_times: BTreeMap::new(),
            in_flight_batches: Default::default(),
            actions: VecDeque::new(),
        }
    }

    /// Returns the connected members of the own group other than this replica, in increasing order.
    pub fn get_connected_peers(&self) -> &[MemberIndex] {
        &self.connected_peers
    }

    pub fn set_connected(&mut self, peer: MemberIndex, is_connected: bool) {
        self.in_flight_batches.reset_peer(peer);
        match (self.connected_peers.binary_search(&peer), is_connected) {
            (Err(index), true) => self.connected_peers.insert(index, peer),
            (Ok(index), false) => _ = self.connected_peers.remove(index),
            _ => {}
        }
    }

    /// Returns the connected peer at `rotation` modulo their number.
    pub fn choose_peer(&self, rotation: usize) -> Option<MemberIndex> {
        rotation.checked_rem(self.connected_peers.len()).map(|index| self.connected_peers[index])
    }

    pub fn send_replica(&mut self, peer: ReplicaId, message: &PeerMessage) {
        let (priority, message) = (message.get_priority(), codec::encode(message));
        self.actions.push_back(Action::SendPeer { peer, message, priority });
    }

    pub fn send_member(&mut self, member: MemberIndex, message: &PeerMessage) {
        self.send_replica(ReplicaId { member, ..self.own_id }, message);
    }

    pub fn broadcast(&mut self, message: &PeerMessage) {
        let (priority, message) = (message.get_priority(), codec::encode(message));
        self.actions.extend(self.connected_peers.iter().map(|&member| Action::SendPeer {
            peer: ReplicaId { member, ..self.own_id },
            message: message.clone(),
            priority,
        }));
    }

    /// Sends the batch to those `members` to which it is not in flight. The others get its `Ping` again, in case they dropped it.
    pub fn send_batch(&mut self, members: &[MemberIndex], digest: &Digest, encoded: &Bytes, priority: Priority) {
        let message = LazyCell::new(|| codec::encode(&PeerMessage::Batch(encoded.clone())));
        for &member in members {
            let (peer, ping_number) =
                (ReplicaId { member, ..self.own_id }, compute_ping_number(member, digest, encoded.len()));
            if ping_number.is_none_or(|number| self.in_flight_batches.insert_batch(member, number)) {
                self.actions.push_back(Action::SendPeer { peer, message: message.clone(), priority });
            }
            if let Some(number) = ping_number {
                let message = codec::encode(&PeerMessage::Ping(number));
                self.actions.push_back(Action::SendPeer { peer, message, priority });
            }
        }
    }

    /// Records that the last part of the batch with `digest` and `size` bytes is in flight to `member`.
    pub fn track_sent_batch(&mut self, member: MemberIndex, digest: &Digest, size: usize) {
        if let Some(number) = compute_ping_number(member, digest, size) {
            self.in_flight_batches.insert_batch(member, number);
            self.send_member(member, &PeerMessage::Ping(number));
        }
    }

    /// Sends `now` to the members for which a message is queued, so that it needs no packet of its own.
    pub fn append_send_times(&mut self, now: MonotonicTime) {
        for index in 0..self.actions.len() {
            if let Action::SendPeer { peer, .. } = self.actions[index]
                && peer.group == self.own_id.group
                && let next_time = self.next_timestamp_times.entry(peer.member).or_default()
                && *next_time <= now
            {
                *next_time = now + TIMESTAMP_INTERVAL;
                self.send_replica(peer, &PeerMessage::SendTime(now.as_micros() as u64));
            }
        }
    }

    pub fn run_job(&mut self, work: Work) {
        self.actions.push_back(Action::RunJob(Job(Box::new(work))));
    }
}

impl ClientSink for Outbox {
    fn send_frame(&mut self, (client, message): ClientFrame) {
        self.actions.push_back(Action::SendClient { client, message });
    }
}
