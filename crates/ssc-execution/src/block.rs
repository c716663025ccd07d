//! The input and the output of executing one block.

pub(crate) mod abort;
mod admission;
pub(crate) mod call_windows;
pub(crate) mod capacity;
pub(crate) mod commit;
pub(crate) mod context;
pub(crate) mod disk_space;
mod draws;
mod erasure;
pub(crate) mod error_reports;
pub(crate) mod events;
pub(crate) mod executor;
pub(crate) mod group_state;
pub(crate) mod guest_runs;
mod induction;
pub(crate) mod key_generation;
mod leases;
pub(crate) mod module_loads;
pub(crate) mod phases;
pub(crate) mod queued_calls;
pub(crate) mod record_formats;
mod responses;
mod reuse_check;
mod scheduled_timers;
mod scrub;
pub(crate) mod service_log;
mod slot_loads;
pub(crate) mod speculation;
pub(crate) mod stream_repair;
mod tail_calls;
mod tasks;
#[cfg(feature = "test-release")]
mod test_release;
mod timed_waits;
pub(crate) mod timers;
pub(crate) mod transaction;
pub(crate) mod turns;
mod waiting_timers;
pub(crate) mod waits;
pub(crate) mod waves;
pub(crate) mod work_limits;
mod workers;

use std::sync::Arc;

use crate::state::clock::TimeQuality;
use ssc_crypto::MerkleTree;
use ssc_messaging::{Slice, StreamSnapshot};
use ssc_types::{Digest, Epoch, Header, Height, Request, RequestId, RequestOutcome, ServiceName, Timestamp, View};

/// The content of one batch. Its signatures are verified, and each ID is computed from its request.
#[derive(Clone, Debug, Default)]
pub struct Payload {
    /// Requests of clients.
    pub requests: Vec<(RequestId, Request)>,
    /// Slices of the streams from other groups.
    pub slices: Vec<Slice>,
    /// Records of the registry. Their signatures depend on the state, so execution verifies them.
    pub records: Vec<Arc<ssc_types::RegistryRecord>>,
    /// A message of the key generation. Execution verifies it too.
    pub key_generation: Option<Box<ssc_crypto::KeyGenerationMessage>>,
    /// The disk space of a member. Execution verifies it too.
    pub disk_report: Option<Box<crate::DiskReport>>,
    /// The proofs of coins for which draws wait. Execution verifies them too.
    pub coins: Vec<ssc_crypto::CoinProof>,
    /// The ID up to which the leader has loaded the stored modules. It is part of a block during a move, and of no batch.
    pub loaded_module_id: Option<u64>,
}

/// A block to execute.
#[derive(Clone, Copy, Debug)]
pub struct BlockInput<'a> {
    /// The epoch of the block.
    pub epoch: Epoch,
    /// The view in which the block was proposed.
    pub view: View,
    /// The height of the parent plus one.
    pub height: Height,
    /// The wall clock reading of the leader, from which execution derives the block time.
    pub time: Timestamp,
    /// What is known about `time`.
    pub time_quality: TimeQuality,
    /// The digest of the block.
    pub block_digest: Digest,
    /// The size of the block and its batches in the log, which must be the same on all replicas.
    pub log_bytes: u64,
    /// Whether the block leaves the state as it is. `payloads` is then ignored.
    pub executes_nothing: bool,
    /// The batches, in order.
    pub payloads: &'a [&'a Payload],
}

/// What a block did and what it left for later blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockStatistics {
    /// Calls and responses that arrived from other groups.
    pub inducted_message_count: u64,
    /// Calls and waits for credit that were refused at the sender.
    pub refused_call_count: u64,
    /// One-way calls whose response was a rejection or a failure.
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
    /// Requests that were answered as overloaded.
    pub overloaded_request_count: u64,
    /// Anonymous updates that were accepted.
    pub http_update_count: u64,
    /// Anonymous updates that were refused for their quota.
    pub refused_http_update_count: u64,
    /// Transactions, queries included.
    pub transaction_count: u64,
    /// Calls that those transactions made.
    pub sent_call_count: u64,
    /// The fuel of updates, calls and timers.
    pub fuel_used: u64,
    /// The fuel of queries.
    pub query_fuel_used: u64,
    /// Services that still have queued work.
    pub backlogged_service_count: u64,
    /// Those among them with a queued request or call.
    pub called_service_count: u64,
    /// The size of the accepted requests that have not started.
    pub queued_request_bytes: u64,
    /// Credits in use.
    pub open_call_count: u64,
    /// The size of the suspended invocations and their untaken results.
    pub suspended_bytes: u64,
    /// The size of the storage and the modules of all services.
    pub storage_bytes: u64,
}

/// A line that a service logged. It is not part of the header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogLine {
    /// The service.
    pub service: ServiceName,
    /// The text.
    pub message: String,
}

/// The result of executing a block. None of it may leave the replica before a certificate covers the header.
#[derive(Debug)]
pub struct ExecutedBlock {
    /// The header.
    pub header: Header,
    /// The outcomes in leaf order. A request ID occurs at most once.
    pub replies: Vec<(RequestId, RequestOutcome)>,
    /// The events of services that have had a subscriber, in leaf order.
    pub events: Vec<crate::EventLeaf>,
    /// The leases that `replies` grant.
    pub leases: Vec<crate::Lease>,
    /// The tree over `replies` and `events`.
    pub reply_tree: MerkleTree,
    /// The stream heads.
    pub streams: Arc<StreamSnapshot>,
    /// The registry after the block.
    pub history: ssc_crypto::RegistryHistory,
    /// The key generation that is in progress after the block.
    pub key_generation: Option<Arc<crate::KeyGenerationAttempt>>,
    /// The clock of the group after the block.
    pub clock: ssc_types::ClockStatus,
    /// The statistics.
    pub statistics: BlockStatistics,
    /// The first lines that services logged.
    pub logs: Vec<LogLine>,
}
