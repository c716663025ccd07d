//! The uncertified status that a replica reports about itself.

use serde::{Deserialize, Serialize};

use crate::{Height, MemberIndex, ReplicaId, Timestamp, View};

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
}

/// Counters since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaCounters {
    /// Stream messages from other groups that certified blocks inducted.
    pub inducted_message_count: u64,
    /// Calls that certified blocks refused at the sender.
    pub refused_call_count: u64,
    /// One-way calls whose response, in a certified block, was a rejection or a failure.
    pub failed_one_way_call_count: u64,
    /// Requests that certified blocks answered as overloaded.
    pub overloaded_request_count: u64,
    /// The fuel that certified blocks used, that of queries included.
    pub fuel_used: u64,
    /// Transactions in certified blocks, queries included.
    pub transaction_count: u64,
    /// Requests that this replica declined.
    pub declined_request_count: u64,
    /// Bytes of state files that were fetched from peers.
    pub synced_bytes: u64,
    /// How often blocks were trimmed from the log.
    pub log_trim_count: u64,
}

/// The occupancy of one queue. `docs/overload.md` lists the queues and their bounds.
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

/// A snapshot of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The replica.
    pub replica: ReplicaId,
    /// What it is doing.
    pub phase: ReplicaPhase,
    /// Its current view.
    pub view: View,
    /// The leader of that view.
    pub leader: MemberIndex,
    /// The highest certified block that it has executed.
    pub height: Height,
    /// The time of that block.
    pub block_time: Timestamp,
    /// The height of its newest durable, certified checkpoint.
    pub checkpoint_height: Height,
    /// The number of connected members of its group, itself included.
    pub connected_member_count: u8,
    /// The size of its state files.
    pub state_bytes: u64,
    /// The progress of the state sync, if one is running.
    pub sync: Option<SyncProgress>,
    /// Its counters.
    pub counters: ReplicaCounters,
    /// Its limits on admitted requests, in percent of its settings. They shrink under overload.
    pub admission_percent: u8,
    /// Its queues.
    pub queues: Vec<QueueStatus>,
    /// The resident memory of its process.
    pub rss_bytes: u64,
    /// The CPU time of its process.
    pub cpu_time_us: u64,
    /// The peak resident memory of its process.
    pub max_rss_bytes: u64,
}
