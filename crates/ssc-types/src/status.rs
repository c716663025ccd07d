//! What a replica reports about itself: a public status, and details that need an admin key. Neither is certified.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DurationHistogram, Epoch, GroupId, Height, MemberIndex, ReplicaId, ServiceName, Timestamp, View};

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaPhase {
    /// It waits for its peers to report their state.
    Starting,
    /// It fetches state files.
    Syncing,
    /// It fetches or executes certified blocks.
    CatchingUp,
    /// It has lost its safety record and does not vote until its rejoin is certified.
    Recovering,
    /// It is up to date, but too few peers are connected or blocks are not being certified.
    NoQuorum,
    /// It votes and answers requests.
    Serving,
    /// It votes, but declines requests and hands over leadership, so that it can stop.
    Draining,
    /// It computed another header than its group certified, and has halted until an operator acts.
    Diverged,
    /// It has no share of the group key, and follows the group until a handover gives it one.
    Joining,
    /// A handover has replaced it. Its group refuses its key.
    Removed,
    /// Its disk is full. It neither votes nor answers requests, and resumes by itself when space is free.
    DiskFull,
}

impl ReplicaPhase {
    /// All phases.
    pub const ALL: [Self; 11] = [
        Self::Starting,
        Self::Syncing,
        Self::CatchingUp,
        Self::Recovering,
        Self::NoQuorum,
        Self::Serving,
        Self::Draining,
        Self::Diverged,
        Self::Joining,
        Self::Removed,
        Self::DiskFull,
    ];

    /// Returns whether the process only reports its status.
    pub fn is_halted(self) -> bool {
        matches!(self, Self::Diverged | Self::DiskFull)
    }

    /// Returns whether the replica takes part in certifying blocks.
    pub fn counts_for_quorum(self) -> bool {
        matches!(self, Self::Serving | Self::Draining)
    }
}

impl fmt::Display for ReplicaPhase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Starting => "starting",
            Self::Syncing => "syncing",
            Self::CatchingUp => "catching_up",
            Self::Recovering => "recovering",
            Self::NoQuorum => "no_quorum",
            Self::Serving => "serving",
            Self::Draining => "draining",
            Self::Diverged => "diverged",
            Self::Joining => "joining",
            Self::Removed => "removed",
            Self::DiskFull => "disk_full",
        })
    }
}

/// The progress of a state sync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncProgress {
    /// The height of the checkpoint that is being fetched.
    pub checkpoint_height: Height,
    /// The size of that checkpoint.
    pub total_bytes: u64,
    /// The part of it that is not yet on the local disk.
    pub missing_bytes: u64,
    /// Set while the sync cannot finish, because it is slower than the group.
    pub insufficient_rates: Option<SyncRates>,
}

/// The recent write rates of a syncing replica and of the other members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncRates {
    /// The rate at which the replica has fetched or computed state files.
    pub own_bytes_per_s: u64,
    /// The rate at which every member must write its log, flushes and merges.
    pub group_bytes_per_s: u64,
}

/// Counters since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaCounters {
    /// Stream messages from other groups that certified blocks inducted.
    pub inducted_message_count: u64,
    /// Slices that this replica sent to other groups.
    pub sent_slice_count: u64,
    /// Calls that certified blocks refused at the sender.
    pub refused_call_count: u64,
    /// One-way calls whose response, in a certified block, was a rejection or a failure.
    pub failed_one_way_call_count: u64,
    /// Refused calls that their service dropped unread.
    pub discarded_refusal_count: u64,
    /// Rejections, failures and error replies of one-way and dropped calls.
    pub discarded_error_count: u64,
    /// Timers that could not start, failed or returned an error.
    pub failed_timer_count: u64,
    /// Invocations that left their reply to a tail call.
    pub tail_call_count: u64,
    /// Replies that arrived through the shortcut of a tail call, before their response.
    pub shortcut_reply_count: u64,
    /// External calls that services made.
    pub external_call_count: u64,
    /// Leases of external calls, each of which permits one attempt.
    pub external_lease_count: u64,
    /// External calls that ended without a response.
    pub failed_external_call_count: u64,
    /// Draws of random bytes that got their value.
    pub draw_count: u64,
    /// Draws that got a second coin, which only a restore causes.
    pub reassigned_draw_count: u64,
    /// Requests that certified blocks answered as overloaded.
    pub overloaded_request_count: u64,
    /// Anonymous updates that certified blocks accepted.
    pub http_update_count: u64,
    /// Anonymous updates that certified blocks refused for their quota.
    pub refused_http_update_count: u64,
    /// The fuel that certified blocks used, that of queries included.
    pub fuel_used: u64,
    /// Transactions in certified blocks, queries included.
    pub transaction_count: u64,
    /// Calls that those transactions made.
    pub sent_call_count: u64,
    /// Requests that this replica declined.
    pub declined_request_count: u64,
    /// Those among them that it declined for lack of capacity, its own or that of a service.
    pub shed_request_count: u64,
    /// Bytes of state files that were fetched from peers.
    pub synced_bytes: u64,
    /// How often blocks were trimmed from the log.
    pub log_trim_count: u64,
    /// Blocks whose execution waited for the disk.
    pub throttled_block_count: u64,
}

impl ReplicaCounters {
    /// Returns the result of [`compute_load`] for all certified blocks.
    pub fn compute_load(&self) -> u64 {
        compute_load(self.fuel_used, self.transaction_count, self.sent_call_count)
    }
}

/// Returns `fuel` plus the cost of the messages, which fuel does not cover. One unit is about one nanosecond of a replica.
pub fn compute_load(fuel: u64, transaction_count: u64, sent_call_count: u64) -> u64 {
    /// Verifying, ordering and logging a message, and proving its answer. A call causes such a pair in both groups.
    const MESSAGE_PAIR_LOAD: u64 = 10_000;
    fuel.saturating_add(transaction_count.saturating_add(sent_call_count).saturating_mul(MESSAGE_PAIR_LOAD))
}

/// The occupancy of one queue. `bounds.md` of `ssc-node` lists the queues and their bounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueStatus {
    /// The name of the queue.
    pub name: String,
    /// The number of its entries, unless only their size is tracked.
    pub count: Option<u64>,
    /// The size of its entries, unless they have a fixed size.
    pub bytes: Option<u64>,
}

impl QueueStatus {
    /// The name of the queue of locked blocks that are not executed. `ssc recover` requires it to be present and empty
    /// before it trusts the stream counts of a survivor.
    pub const UNEXECUTED_BLOCKS: &str = "unexecuted_blocks";
    /// The name of the count of the blocks that have executed again, because their headers differed from their certificates.
    pub const REPEATED_BLOCKS: &str = "repeated_blocks";

    /// Returns the status of a queue that tracks the number and the size of its entries.
    pub fn new(name: &str, (count, bytes): (u64, u64)) -> Self {
        Self { name: name.into(), count: Some(count), bytes: Some(bytes) }
    }

    /// Returns the status of a queue whose entries have the given `sizes`.
    pub fn from_sizes(name: &str, sizes: impl IntoIterator<Item = usize>) -> Self {
        Self::new(name, sizes.into_iter().fold((0, 0), |(count, bytes), size| (count + 1, bytes + size as u64)))
    }

    /// Returns the status of a queue that tracks only the number of its entries.
    pub fn from_count(name: &str, count: u64) -> Self {
        Self { name: name.into(), count: Some(count), bytes: None }
    }

    /// Returns the status of a queue that tracks only the size of its entries.
    pub fn from_bytes(name: &str, bytes: u64) -> Self {
        Self { name: name.into(), count: None, bytes: Some(bytes) }
    }
}

/// Durations since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaDurations {
    /// From the admission of a request by this replica to its certified outcome.
    pub request: DurationHistogram,
    /// The execution of one block.
    pub execution: DurationHistogram,
    /// One write of the log with its `fdatasync`.
    pub log_write: DurationHistogram,
    /// One round of the event loop, without its wait for input.
    pub event_loop: DurationHistogram,
}

/// Both streams between the group of a replica and one other group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamStatus {
    /// The other group.
    pub peer: GroupId,
    /// The generation of both streams. A repair restarts their counts at 0.
    pub generation: crate::StreamGeneration,
    /// The messages to it.
    pub sent_count: u64,
    /// Those among them that it has acknowledged.
    pub acknowledged_count: u64,
    /// The messages from it that were inducted.
    pub inducted_count: u64,
    /// The age of the oldest unacknowledged message, or 0 without one.
    pub lag_ms: u64,
    /// Whether new calls to it are refused, because that age exceeds `acknowledgement_timeout_ms` or the streams are broken.
    pub refuses_calls: bool,
    /// The moves to the group of the replica whose settlement waits for it. Each batch of a large move counts.
    pub unsettled_move_count: u64,
}

impl StreamStatus {
    /// Returns the number of sent messages that are not acknowledged.
    pub fn get_backlog(&self) -> u64 {
        self.sent_count.saturating_sub(self.acknowledged_count)
    }
}

/// The recent work of one service, estimated from a sample.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceLoad {
    /// The service.
    pub service: ServiceName,
    /// The period that `fuel`, `transaction_count` and `sent_call_count` cover.
    pub duration_ms: u64,
    /// The fuel that it used.
    pub fuel: u64,
    /// Its transactions, queries included.
    pub transaction_count: u64,
    /// The calls that it made.
    pub sent_call_count: u64,
    /// The calls that wait for it now.
    pub queued_call_count: u64,
}

impl ServiceLoad {
    /// Returns the result of [`compute_load`] for the period.
    pub fn compute_load(&self) -> u64 {
        compute_load(self.fuel, self.transaction_count, self.sent_call_count)
    }
}

/// The resources of the process of a replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessUsage {
    /// Its resident memory.
    pub rss_bytes: u64,
    /// Its peak resident memory.
    pub max_rss_bytes: u64,
    /// Its CPU time.
    pub cpu_time_us: u64,
    /// The size of the file system of its data directory.
    pub disk_total_bytes: u64,
    /// The part of that file system that it can still use.
    pub disk_available_bytes: u64,
}

/// The health of one replica, which any client may ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The replica.
    pub replica: ReplicaId,
    /// What it is doing.
    pub phase: ReplicaPhase,
    /// The membership epoch of its group.
    pub epoch: Epoch,
    /// The size of its group in that epoch.
    pub member_count: u8,
    /// The next members whose message the key generation of the next epoch awaits. It is empty if none is in progress.
    pub awaited_members: Vec<MemberIndex>,
    /// Its current view.
    pub view: View,
    /// The leader of that view.
    pub leader: MemberIndex,
    /// The highest certified block that it has executed.
    pub height: Height,
    /// The time of that block.
    pub block_time: Timestamp,
    /// Its own clock.
    pub time: Timestamp,
    /// The steps of the clocks of its group.
    pub clock: crate::ClockStatus,
    /// The height of its newest durable, certified checkpoint.
    pub checkpoint_height: Height,
    /// The other members of its group to which it is connected, in order.
    pub connected_peers: Vec<MemberIndex>,
    /// The streams that its group has stopped after a rollback.
    pub broken_streams: Vec<crate::BrokenStream>,
    /// The size of its state files.
    pub state_bytes: u64,
    /// The progress of the state sync, if one is running. For a catch-up that is too slow, it has only the rates.
    pub sync: Option<SyncProgress>,
    /// The version of its registry.
    pub registry_version: u64,
    /// The protocol version of its binary.
    pub protocol_version: u32,
}

impl ReplicaStatus {
    /// Returns what the wall clocks of the group read at `block_time`.
    pub fn get_block_wall_time(&self) -> Timestamp {
        self.block_time.add_offset_ms(self.clock.block_time_offset_ms.saturating_neg())
    }
}

/// The load of one replica, which needs an admin key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaDetails {
    /// Its public status.
    pub status: ReplicaStatus,
    /// Its counters.
    pub counters: ReplicaCounters,
    /// Its histograms.
    pub durations: ReplicaDurations,
    /// The size of its request queue, in percent of its setting. It is below 100 during an overload.
    pub admission_percent: u8,
    /// What its group counts against `group_storage_bytes`.
    pub storage_bytes: u64,
    /// The current `group_storage_bytes`.
    pub storage_limit_bytes: u64,
    /// The disk space that each replica of its group needs for the state, the log and merges.
    pub disk_required_bytes: u64,
    /// The disk space that the members have reported. Beyond it, the group refuses growth.
    pub disk_capacity_bytes: u64,
    /// What a block is charged for each storage read, from the waits that the members have reported.
    pub read_fuel: u64,
    /// The recent steal time of its host, in percent.
    pub steal_percent: u8,
    /// The number of groups whose streams its leader carries.
    pub leader_stream_count: u16,
    /// The number of services whose share is reduced because they take longer than their fuel.
    pub slow_service_count: u64,
    /// Its queues.
    pub queues: Vec<QueueStatus>,
    /// The streams of its group that have ever carried a message, by peer group.
    pub streams: Vec<StreamStatus>,
    /// The services with the highest load, among those that the admin key may inspect.
    pub hot_services: Vec<ServiceLoad>,
    /// Its process.
    pub process: ProcessUsage,
    /// Its network traffic.
    pub traffic: crate::TrafficCounters,
}

impl From<ReplicaStatus> for ReplicaDetails {
    /// Returns the details of a replica that has no load.
    fn from(status: ReplicaStatus) -> Self {
        Self {
            status,
            counters: ReplicaCounters::default(),
            durations: ReplicaDurations::default(),
            admission_percent: 100,
            storage_bytes: 0,
            storage_limit_bytes: 0,
            disk_required_bytes: 0,
            disk_capacity_bytes: 0,
            read_fuel: 0,
            steal_percent: 0,
            leader_stream_count: 0,
            slow_service_count: 0,
            queues: Vec::new(),
            streams: Vec::new(),
            hot_services: Vec::new(),
            process: ProcessUsage::default(),
            traffic: crate::TrafficCounters::default(),
        }
    }
}
