//! Keeps the registry records of the endpoint, of the replica and of the history file equal.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ssc_client::{
    FileError, build_history_path, load_history, load_secret_file, merge_history_file, save_history, save_secret_file,
};
use ssc_crypto::{Genesis, RegistryHistory, SigningKey};
use ssc_replica::{MemberKeys, Replica};
use ssc_transport::{Endpoint, compute_backoff};
use ssc_types::{Now, PublicKey, Registry, ReplicaId};

use crate::host_layout::create_directory;
use crate::peers::Peers;

/// The longest interval between two probes, by which a replica without connections finds the records that it lacks.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the genesis registry in `cluster_path`, and its history with the records beside that file and `key_path`.
pub fn load_replica_history(
    cluster_path: &Path,
    key_path: &Path,
) -> Result<(Arc<Registry>, RegistryHistory), FileError> {
    let (genesis, mut history) = load_history(cluster_path)?;
    if !genesis.is_genesis() {
        let cause = "this is an exported registry; a replica needs the cluster file with which the cluster was created";
        return Err(FileError::new(cluster_path, cause));
    }
    merge_history_file(&build_history_path(key_path), &mut history)?;
    Ok((genesis, history))
}

/// Returns the genesis of the group of replica `id`, from the `history` of `cluster_path`.
pub fn find_replica_genesis(
    history: &RegistryHistory,
    cluster_path: &Path,
    id: ReplicaId,
) -> Result<Genesis, FileError> {
    let genesis = history.build_genesis(id.group).filter(|genesis| genesis.get_member(id).is_some());
    genesis.ok_or_else(|| FileError::new(cluster_path, format_args!("the cluster has no replica {id}")))
}

/// Returns the public identity key in the key file at `path`. If there is none, creates that of a new member.
pub fn load_or_create_identity(path: &Path) -> Result<PublicKey, FileError> {
    if !path.exists() {
        create_directory(path.parent().unwrap_or(Path::new("")), 0o700)?;
        save_secret_file(path, &MemberKeys::from_identity(SigningKey::generate()))?;
    }
    Ok(load_secret_file::<MemberKeys>(path)?.identity.get_public_key())
}

pub(crate) struct RegistryFollower {
    id: ReplicaId,
    key: PublicKey,
    key_path: PathBuf,
    /// The registry of the replica when the three were last made equal.
    registry: Arc<Registry>,
    next_probe_time: Instant,
    /// Whether the registry has lacked the key at any time since the start.
    is_unlisted: bool,
}

impl RegistryFollower {
    /// `registry` is the one that the replica has after its history file was read.
    pub(crate) fn new(id: ReplicaId, key: PublicKey, key_path: &Path, registry: Arc<Registry>) -> Self {
        let mut follower =
            Self { id, key, key_path: key_path.into(), registry, next_probe_time: Instant::now(), is_unlisted: false };
        follower.update_membership();
        follower
    }

    /// Returns peers that keep the own group connected. Member indices never change, and a joining member dials.
    pub(crate) fn connect_group(&self, endpoint: &mut Endpoint) -> Peers {
        let (mut peers, now) = (Peers::new(self.id), Instant::now());
        for member in 0..self.registry.groups[self.id.group.to_index()].members.len() as u8 {
            peers.retain_peer(now, endpoint, ReplicaId { member, ..self.id });
        }
        peers
    }

    /// Passes new records from the endpoint to the replica and back, and stores them. Returns whether there were any.
    pub(crate) fn exchange_records(
        &mut self,
        now: Now,
        endpoint: &mut Endpoint,
        peers: &mut Peers,
        replica: &mut Replica,
    ) -> bool {
        if endpoint.take_history_change() {
            replica.merge_history(now, endpoint.get_history());
        }
        let history = replica.get_history();
        if Arc::ptr_eq(&self.registry, history.get_registry()) {
            return false;
        }
        self.registry = history.get_registry().clone();
        endpoint.merge_history(history);
        // The records are in the replicated state and on all peers too, so the replica can run without this copy.
        if let Err(error) = save_history(&build_history_path(&self.key_path), history) {
            tracing::error!("{error}");
        }
        let instant = Instant::now();
        peers.reset_backoffs(instant);
        // Each replica that learns a record passes it to two more, beside those to which it is connected.
        endpoint.probe_registry(self.id);
        self.next_probe_time = instant;
        self.update_membership();
        true
    }

    /// Starts a probe if one is due. The endpoint wakes the event loop often enough.
    pub(crate) fn start_due_probe(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if now >= self.next_probe_time {
            self.next_probe_time = now + compute_backoff(PROBE_INTERVAL, PROBE_INTERVAL, 0);
            endpoint.probe_registry(self.id);
        }
    }

    /// Returns the address of the replica, if the registry lists its key.
    pub(crate) fn find_own_address(&self) -> Option<&str> {
        let id = self.registry.find_peer(&self.key).filter(|id| id.strip_offset() == self.id)?;
        self.registry.get_peer(id).map(|member| member.address.as_str())
    }

    fn update_membership(&mut self) {
        if !self.is_unlisted && self.find_own_address().is_none() {
            tracing::warn!("the registry does not list this key; the replica stops once its group knows that too");
            self.is_unlisted = true;
        }
    }

    /// Fails once the process must stop, because the registry does not list its key.
    ///
    /// A faulty leader may have given the handover to this member alone, which then erased its share. So it keeps
    /// dialing until f + 1 members, of which one is honest, have the handover.
    pub(crate) fn check_membership(&self, endpoint: &Endpoint, replica: &Replica) -> Result<(), FileError> {
        let group = &self.registry.groups[self.id.group.to_index()];
        // The replica erases its share when it enters the next epoch.
        if !self.is_unlisted
            || replica.get_epoch() < group.epoch
            || (group.epoch > 0 && endpoint.count_informed_members(group) <= group.get_fault_tolerance())
        {
            return Ok(());
        }
        let remedy = "it was replaced, so delete this file; or it is new, so start it with `ssc node join`";
        Err(FileError::new(
            &self.key_path,
            format_args!("the registry has no replica {} with this key: {remedy}", self.id),
        ))
    }
}
