//! The identity of a replica and its local settings, none of which affects a header.

use std::time::Duration;

use ssc_consensus::ConsensusSettings;
use ssc_messaging::ExchangeSettings;
use ssc_store::{LogSettings, SyncSettings, TreeSettings};
use ssc_types::{Group, ReplicaId};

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
    /// Returns the own group as it was at the genesis. Its size never changes.
    pub(crate) fn get_group(&self) -> &Group {
        &self.registry.groups[self.id.group.to_index()]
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
            sync: SyncSettings::default(),
        }
    }
}
