//! The record of one generator's run: what it sent, what it received, and the state before and after.
//!
//! The checker and the report read nothing else, so the histories of several generators merge into one verdict. Every
//! Beryl service numbers the updates that it applies and returns that *sequence number*; a history holds these numbers.

mod file;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use ssc_types::{GroupId, QueueStatus, ReplicaId, TrafficCounters, codec};

use crate::population::{ServiceIndex, UserIndex};
use crate::workload::{CallKind, FaultKind, FaultScope, OperationKind, Population};

/// The index of an operation class, numbered through all phases.
pub type ClassIndex = u16;

const CHUNK_BYTES: usize = 1 << 20;

/// The record of one generator.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// Everything but the operations.
    pub header: HistoryHeader,
    /// The operations, in any order.
    pub operations: OperationLog,
}

/// The description of a run and the measurements that are not per operation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryHeader {
    /// What all generators of the run share.
    pub run: RunDescription,
    /// The index of this generator.
    pub shard_index: u32,
    /// The start of the first phase on the wall clock of this generator.
    pub start_unix_ms: u64,
    /// The state of each service before the first operation of any generator.
    pub initial_state: Vec<ServiceAudit>,
    /// The state of each service after the last operation, or `None` if its group did not answer.
    pub final_state: Vec<Option<ServiceAudit>>,
    /// What the replicas reported in each phase.
    pub phase_usage: Vec<PhaseUsage>,
    /// The largest peak resident memory of any replica.
    pub max_replica_rss_bytes: u64,
    /// The largest resident memory of any replica in each second of the phases.
    pub rss_bytes_by_second: Vec<u64>,
    /// The largest sampled count and size of each queue in any replica.
    pub peak_queues: Vec<QueueStatus>,
    /// The calls that services generated.
    pub calls: Vec<CallRecord>,
    /// The faults that this generator injected.
    pub faults: Vec<FaultRecord>,
    /// The durations of the steps outside the phases.
    pub setup: SetupTimes,
    /// The number of unanswered operations per error of the client. A history file omits it.
    #[serde(skip)]
    pub unanswered_causes: BTreeMap<String, u64>,
}

/// The counts of one class of generated calls, after the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallRecord {
    /// The phase in which they were sent.
    pub phase_index: usize,
    /// What the callee does.
    pub kind: CallKind,
    /// The name in the report.
    pub name: Option<String>,
    /// The calls that the callee has numbered.
    pub executed_count: u64,
    /// The counts of each source.
    pub sources: Vec<SourceTotals>,
}

impl CallRecord {
    /// Returns the sum of one count over the sources.
    pub fn sum_sources(&self, get_count: impl Fn(&SourceTotals) -> u64) -> u64 {
        self.sources.iter().map(get_count).fold(0, u64::saturating_add)
    }
}

/// What one source of generated calls has counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "examples/load-service documents the fields")]
pub struct SourceTotals {
    pub offered_count: u64,
    pub refused_count: u64,
    pub replied_count: u64,
    pub failed_count: u64,
    pub timely_count: u64,
    pub sequence_sum: u64,
    pub misordered_count: u64,
    pub max_latency_ms: u64,
    pub is_finished: bool,
}

impl SourceTotals {
    /// Returns the number of calls that were refused or answered.
    pub fn count_finished(&self) -> u64 {
        self.refused_count.saturating_add(self.replied_count).saturating_add(self.failed_count)
    }

    /// Returns the number of calls whose outcome the source has not counted.
    pub fn count_unanswered(&self) -> u64 {
        self.offered_count.saturating_sub(self.count_finished())
    }
}

/// What all generators of a run share.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunDescription {
    /// A random number that identifies the run.
    pub id: u64,
    /// The number of generators.
    pub shard_count: u32,
    /// The number of replicas of each group.
    pub group_sizes: Vec<u8>,
    /// The scaled population.
    pub population: Population,
    /// The start of the names of the services.
    pub name_prefix: String,
    /// The group of each service.
    pub service_groups: Vec<GroupId>,
    /// The duration of each phase.
    pub phase_durations_us: Vec<u64>,
    /// The classes of all phases.
    pub classes: Vec<ClassDescription>,
}

impl RunDescription {
    /// Returns the name of `service`.
    pub fn format_service_name(&self, service: ServiceIndex) -> String {
        self.population.format_service_name(&self.name_prefix, service)
    }

    /// Returns the end of each phase, from the start of the first.
    pub fn compute_phase_ends_us(&self) -> Vec<u64> {
        let add_duration = |end_us: &mut u64, duration_us: &u64| {
            *end_us += duration_us;
            Some(*end_us)
        };
        self.phase_durations_us.iter().scan(0, add_duration).collect()
    }
}

/// One operation class.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassDescription {
    /// The index of its phase.
    pub phase_index: usize,
    /// Its kind.
    pub kind: OperationKind,
    /// The name from the workload file.
    pub name: Option<String>,
}

/// What a service reports about its whole state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceAudit {
    /// The sequence number of its latest update.
    pub sequence: u64,
    /// The wrapping sum of [`compute_checksum_term`] over all its updates.
    pub checksum: u64,
    /// The sum of the balances of a profile's users.
    pub balance: u64,
    /// The sum of a profile's outgoing transfers whose result it does not know.
    pub unsettled_amount: u64,
}

/// Resource use during one phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PhaseUsage {
    /// The CPU time of all replicas.
    pub replica_cpu_us: u64,
    /// The CPU time of the generator.
    pub generator_cpu_us: u64,
    /// The number of views by which all groups advanced.
    pub view_change_count: u64,
    /// The number of blocks that all groups certified.
    pub block_count: u64,
    /// The number of slices that all replicas sent.
    pub slice_count: u64,
    /// The network traffic of all replicas.
    pub traffic: TrafficCounters,
    /// The largest peak resident memory that a replica reported.
    pub max_rss_bytes: u64,
    /// The largest sampled size of a data directory, or 0 without a local cluster.
    pub max_disk_bytes: u64,
}

/// One injected fault. Times are from the start of the first phase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// What happened to the replicas.
    pub kind: FaultKind,
    /// How the replicas were chosen.
    pub scope: FaultScope,
    /// The replicas.
    pub replicas: Vec<ReplicaId>,
    /// The time before the first replica failed.
    pub start_us: u64,
    /// The time after the last replica failed.
    pub injected_us: u64,
    /// The time before the first replica was repaired.
    pub repair_us: u64,
    /// The time at which all the replicas were first seen serving again.
    pub serving_us: Option<u64>,
    /// The state sync of the replica that fetched most, if one fetched anything.
    pub sync: Option<SyncRecord>,
}

/// The state sync of one repaired replica, as polls of its status observed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncRecord {
    /// The bytes of state files that it received.
    pub fetched_bytes: u64,
    /// The size of its state files when it served again.
    pub state_bytes: u64,
    /// The time between the polls before and after the sync.
    pub duration_us: u64,
    /// The least number of times that a peer trimmed its log between the repair and the end of the recovery.
    pub peer_trim_count: u64,
}

impl HistoryHeader {
    /// Returns, per group, the periods in which more than f replicas had failed through one or several faults.
    pub fn list_quorum_losses_us(&self) -> Vec<Vec<Range<u64>>> {
        let mut failures = vec![Vec::new(); self.run.group_sizes.len()];
        for fault in self.faults.iter().filter(|fault| !fault.kind.is_partial()) {
            for replica in &fault.replicas {
                failures[replica.group.to_index()]
                    .extend([(fault.injected_us, 1), (fault.repair_us.max(fault.injected_us), -1)]);
            }
        }
        let list_losses = |(mut changes, size): (Vec<(u64, i32)>, &u8)| {
            changes.sort_unstable();
            let (fault_tolerance, mut failed_count) = (i32::from(size.saturating_sub(1) / 3), 0);
            let (mut losses, mut start_us) = (Vec::new(), 0);
            for (time_us, change) in changes {
                failed_count += change;
                match (failed_count - fault_tolerance, change) {
                    (1, 1) => start_us = time_us,
                    (0, -1) => losses.push(start_us..time_us),
                    _ => {}
                }
            }
            losses
        };
        failures.into_iter().zip(&self.run.group_sizes).map(list_losses).collect()
    }
}

/// The durations of the steps outside the phases, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SetupTimes {
    /// Starting the local cluster, or connecting to the given one.
    pub cluster_start_s: f64,
    /// Deriving the keys of the users.
    pub key_derivation_s: f64,
    /// Uploading the modules and deploying the services.
    pub deploy_s: f64,
    /// Preloading and minting.
    pub preload_s: f64,
    /// Waiting for the last replies.
    pub drain_s: f64,
    /// Reading the initial and the final state.
    pub audit_s: f64,
}

/// One operation. Times are on the generator's monotonic clock, from the start of the first phase.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// Its class, or `None` for a read of the final audit.
    pub class: Option<ClassIndex>,
    /// The time at which the schedule sends it.
    pub intended_us: u64,
    /// The time from `intended_us` until the signed request was handed to the client library.
    pub send_lag_us: u64,
    /// The time from `intended_us` until the outcome was verified.
    pub latency_us: u64,
    /// How it counts in the report.
    pub outcome: Outcome,
    /// What the checker needs.
    pub detail: Detail,
}

impl Operation {
    /// Returns a time before which no replica knew the request.
    pub fn get_send_time_us(&self) -> u64 {
        self.intended_us.saturating_add(self.send_lag_us)
    }

    /// Returns a time at which the generator held the outcome.
    pub fn get_reply_time_us(&self) -> u64 {
        self.intended_us.saturating_add(self.latency_us)
    }

    /// Iterates over the services that certainly ran the operation.
    pub fn iter_executing_services(&self) -> impl Iterator<Item = ServiceIndex> {
        let (steps, read_service) = match &self.detail {
            Detail::Update(update) => (update.steps.as_slice(), None),
            Detail::Read(read) => (&[][..], Some(read.service)),
            Detail::NoResult(_) | Detail::InvalidReply { .. } => (&[][..], None),
        };
        let applied_steps = steps.iter().filter(|step| matches!(step.effect, Effect::Applied(_)));
        applied_steps.map(|step| step.service).chain(read_service)
    }
}

/// How an operation counts in the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The request and all its calls succeeded.
    Completed,
    /// The request or one of its calls did not succeed.
    Refused(RefusalCause),
    /// The generator obtained no certified outcome.
    Unanswered,
}

/// Why an operation counts as refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCause {
    /// A call was refused at its sender.
    CallRefused,
    /// The request or a call was rejected.
    Rejected,
    /// The request or a call failed.
    Failed,
    /// A service returned its own error.
    ApplicationError,
    /// The replicas declined the request or were unreachable, or the request expired.
    Unavailable,
}

/// The part of an operation that the checker reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    /// A read of this service that has no result.
    NoResult(ServiceIndex),
    /// An update.
    Update(Update),
    /// A read and its result.
    Read(Read),
    /// A certified reply that cannot be decoded or holds a payload that was never written.
    InvalidReply {
        /// The service that replied.
        service: ServiceIndex,
        /// What is wrong with the reply.
        message: String,
    },
}

/// One page of one user's profile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageKey {
    /// The user.
    pub user: UserIndex,
    /// The index of the page.
    pub page: u32,
}

/// An update and its effect on each service of its path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// Unique within the run. The services store it.
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
    /// Its kind and the parameters that the checker needs.
    pub action: UpdateAction,
    /// The service that received the request, followed by the callees.
    pub steps: SmallVec<[Step; 3]>,
}

/// The kind of an update and the parameters that the checker needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpdateAction {
    /// Overwrites this page.
    SetProfile(PageKey),
    /// Appends to a room, directly or through a profile.
    Chat,
    /// Appends to a feed, which calls all the other feeds of the path.
    Post {
        /// The number of deliveries that the reply reports as delivered or refused, if there is a reply.
        reported_count: Option<u32>,
    },
    /// Moves this amount from the first service of the path to the last.
    Transfer(u32),
}

impl Update {
    /// Returns the step that called the one at `index`, or `None` if the client did.
    pub fn get_caller(&self, index: usize) -> Option<&Step> {
        let previous = index.checked_sub(1)?;
        Some(&self.steps[if matches!(self.action, UpdateAction::Post { .. }) { 0 } else { previous }])
    }
}

/// The effect of an update on one service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// The service.
    pub service: ServiceIndex,
    /// What the certified reply says about it.
    pub effect: Effect,
}

/// What a certified reply says about one service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// The service applied the update with this sequence number.
    Applied(u64),
    /// The service did not apply the update and never will.
    NotApplied,
    /// The service may apply the update once, or not at all.
    Unknown,
}

/// The result of a certified read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// The service.
    pub service: ServiceIndex,
    /// The sequence number of the service's latest update.
    pub sequence: u64,
    /// The data.
    pub content: ReadContent,
}

/// The data of a read, reduced to the identities of the updates that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadContent {
    /// The latest entries of a feed, room or payments service.
    Entries {
        /// The number of entries that are newer than the initial state.
        count: u8,
        /// The wrapping sum of [`compute_checksum_term`] over those entries.
        #[serde(with = "postcard::fixint::le")]
        checksum: u64,
    },
    /// A page of a profile.
    Page {
        /// The page.
        key: PageKey,
        /// The sequence number and ID of the update that wrote it, if it exists.
        version: Option<(u64, u64)>,
    },
}

/// The number of entries that a read of a feed or room returns.
pub const LATEST_ENTRY_COUNT: u64 = 10;

/// Returns what the update `id` with the number `sequence` adds to the checksum of a Beryl service.
pub fn compute_checksum_term(sequence: u64, id: u64) -> u64 {
    let product = (id ^ sequence.wrapping_mul(0x9e37_79b9_7f4a_7c15)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    product ^ (product >> 31)
}

/// Encoded operations, about 30 bytes each plus 5 per call.
#[derive(Clone, Debug, Default)]
pub struct OperationLog {
    chunks: Vec<Vec<u8>>,
}

impl OperationLog {
    /// Appends `operation`.
    pub fn push_operation(&mut self, operation: &Operation) {
        if self.chunks.last().is_none_or(|chunk| chunk.len() >= CHUNK_BYTES) {
            self.chunks.push(Vec::with_capacity(CHUNK_BYTES + 1024));
        }
        codec::encode_into(operation, self.chunks.last_mut().expect("a chunk was pushed"));
    }

    /// Appends all operations of `other`.
    pub fn append_log(&mut self, other: Self) {
        self.chunks.extend(other.chunks);
    }

    /// Iterates over the operations.
    pub fn iter_operations(&self) -> impl Iterator<Item = Operation> {
        self.iter_decoded().map(|operation| operation.expect("a log is validated when it is read"))
    }

    fn iter_decoded(&self) -> impl Iterator<Item = postcard::Result<Operation>> {
        self.chunks.iter().flat_map(|chunk| {
            let mut remainder = chunk.as_slice();
            std::iter::from_fn(move || {
                let bytes = Some(std::mem::take(&mut remainder)).filter(|bytes| !bytes.is_empty())?;
                Some(postcard::take_from_bytes(bytes).map(|(operation, rest)| {
                    remainder = rest;
                    operation
                }))
            })
        })
    }
}

impl<'a> FromIterator<&'a Operation> for OperationLog {
    fn from_iter<I: IntoIterator<Item = &'a Operation>>(operations: I) -> Self {
        let mut log = Self::default();
        operations.into_iter().for_each(|operation| log.push_operation(operation));
        log
    }
}
