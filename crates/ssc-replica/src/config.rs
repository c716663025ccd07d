//! The identity of a replica and its local settings, none of which affects a header.

use std::time::Duration;

use ssc_consensus::ConsensusSettings;
use ssc_messaging::ExchangeSettings;
use ssc_store::{LogSettings, SyncSettings, TreeSettings};
use ssc_types::{Group, Member, MemberIndex, ReplicaId, compute_fault_tolerance, compute_quorum_size};

use crate::membership::member_keys::MemberKeys;

/// All that a replica needs beside its data directory.
#[derive(Clone)]
pub struct ReplicaConfig {
    /// The cluster, as it was when the own group started.
    pub registry: ssc_crypto::Genesis,
    /// This replica.
    pub id: ReplicaId,
    /// The protocol version of its binary, which is [`crate::get_build_version`] outside the simulator.
    pub protocol_version: u32,
    /// Its secret keys.
    pub keys: MemberKeys,
    /// Its local settings.
    pub settings: ReplicaSettings,
}

impl ReplicaConfig {
    /// Returns the own group as it was at the genesis.
    pub(crate) fn get_genesis_group(&self) -> &Group {
        &self.registry.groups[self.id.group.to_index()]
    }

    /// Returns the own group in the epoch of the keys.
    pub(crate) fn get_group(&self) -> EpochGroup<'_> {
        let handover = self.keys.handovers.last().and_then(|certificate| certificate.header.handover.as_ref());
        EpochGroup { members: handover.map_or(&self.get_genesis_group().members, |handover| &handover.members) }
    }
}

/// The own group in the epoch in which the replica runs consensus.
#[derive(Clone, Copy)]
pub(crate) struct EpochGroup<'a> {
    /// Their addresses may be outdated.
    pub members: &'a [Member],
}

impl EpochGroup<'_> {
    pub fn get_fault_tolerance(self) -> usize {
        compute_fault_tolerance(self.members.len())
    }

    pub fn get_quorum_size(self) -> usize {
        compute_quorum_size(self.members.len())
    }

    /// Returns whether `index` is that of a member. That of a joining member is not, nor one that a resize has dropped.
    pub fn has_index(self, index: MemberIndex) -> bool {
        usize::from(index) < self.members.len()
    }
}

/// Local settings. The simulator randomizes them.
#[derive(Clone, Debug)]
pub struct ReplicaSettings {
    /// The estimated CPU time, in microseconds per replica, of the largest own batch.
    pub batch_cost_us: u64,
    /// The estimated CPU time of the requests of one client that may wait for a batch. All clients may queue twice that.
    pub queue_cost_us: u64,
    /// How long requests may wait for a batch. Half of it is the time that queueing may add until a batch is certified.
    /// Above these delays, the two limits before this one shrink.
    pub queueing_delay: Duration,
    /// The number of requests whose clients may wait for an outcome.
    pub max_waiter_count: usize,
    /// The number of signatures from which a batch is worth the packets of a follower's attestation.
    pub min_attested_signature_count: u32,
    /// The number of signatures from which the leader, too, waits for attestations instead of verifying a batch.
    /// That costs a message delay; see `journal/proposal-attestations.md`.
    pub min_large_batch_signature_count: u32,
    /// How much log is kept below the newest checkpoint, so that a lagging peer needs no state sync.
    pub log_retention_bytes: u64,
    /// How long work may wait without a certified block before clients are told that the group is unavailable.
    pub stall_timeout: Duration,
    /// The settings of consensus.
    pub consensus: ConsensusSettings,
    /// The settings of stream serving and pulling.
    pub exchange: ExchangeSettings,
    /// The settings of the log.
    pub log: LogSettings,
    /// The settings of the state tree, including its cache size.
    pub tree: TreeSettings,
    /// The memory and the directory for compiled modules.
    pub modules: ssc_execution::ModuleSettings,
    /// Without it, the replica reports no service as slow.
    pub cpu_clock: Option<ssc_execution::CpuClock>,
    /// The settings of state sync.
    pub sync: SyncSettings,
}

impl Default for ReplicaSettings {
    fn default() -> Self {
        Self {
            batch_cost_us: 10_000,
            queue_cost_us: 40_000,
            queueing_delay: Duration::from_millis(150),
            max_waiter_count: 1 << 18,
            min_attested_signature_count: 12,
            min_large_batch_signature_count: 64,
            log_retention_bytes: 32 << 20,
            stall_timeout: Duration::from_millis(1800),
            consensus: ConsensusSettings::default(),
            exchange: ExchangeSettings::default(),
            log: LogSettings::default(),
            tree: TreeSettings::default(),
            modules: ssc_execution::ModuleSettings::default(),
            cpu_clock: None,
            sync: SyncSettings::default(),
        }
    }
}
