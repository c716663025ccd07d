//! Keeps the registry records of the endpoint, of the replica and of the history file equal.

mod withdrawal;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use ssc_client::{
    FileError, build_history_path, load_registry, load_secret_file, merge_history_file, save_history, save_secret_file,
};
use ssc_crypto::{Genesis, RegistryHistory, SigningKey};
use ssc_replica::{MemberKeys, Replica};
use ssc_transport::{Endpoint, compute_backoff};
use ssc_types::{MAX_GROUP_SIZE, Member, Now, PublicKey, Registry, ReplicaId};

use crate::NodeError;
use crate::host_layout::create_directory;
use crate::key_file::erase_secrets;
use crate::peers::Peers;

/// The longest interval between two probes, by which a replica without connections finds the records that it lacks.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the genesis registry in `cluster_path`, and its history with the records beside that file and `key_path`.
pub fn load_replica_history(
    cluster_path: &Path,
    key_path: &Path,
) -> Result<(Arc<Registry>, RegistryHistory), FileError> {
    let (genesis, mut history) = load_cluster_history(cluster_path)?;
    merge_history_file(&build_history_path(key_path), &mut history)?;
    Ok((genesis, history))
}

/// Like [`load_replica_history`], but replaces a damaged history file of `key_path` with the records of the cluster.
pub(crate) fn restore_replica_history(cluster_path: &Path, key_path: &Path) -> Result<RegistryHistory, NodeError> {
    let ((_, mut history), path) = (load_cluster_history(cluster_path)?, build_history_path(key_path));
    if let Err(FileError { cause, .. }) = merge_history_file(&path, &mut history) {
        tracing::warn!(cause, "{} is unusable, so the replica fetches the registry", path.display());
        let record_count = history.get_records().len();
        crate::release::fetch_records(&mut history)
            .map_err(|cause| NodeError::from_system("fetch the registry", cause))?;
        // Without an answer, the next start asks again.
        if history.get_records().len() > record_count {
            store_history(key_path, &history);
        }
    }
    Ok(history)
}

/// The records are in the replicated state and on all peers too, so the replica can run without this copy.
fn store_history(key_path: &Path, history: &RegistryHistory) {
    if let Err(error) = save_history(&build_history_path(key_path), history) {
        tracing::error!("{error}");
    }
}

fn load_cluster_history(cluster_path: &Path) -> Result<(Arc<Registry>, RegistryHistory), FileError> {
    let genesis = Arc::new(load_registry(cluster_path)?);
    if !genesis.is_genesis() {
        let cause = "this is an exported registry; a replica needs the cluster file with which the cluster was created";
        return Err(FileError::new(cluster_path, cause));
    }
    let mut history = genesis.clone().into();
    // The file belongs to the commands of the operators, and the replica has its own.
    if let Err(error) = merge_history_file(&build_history_path(cluster_path), &mut history) {
        tracing::warn!("skipping {error}");
    }
    Ok((genesis, history))
}

/// Returns the genesis of the group of replica `id`, from the `history` of `cluster_path`. A resize may have added `id` since.
pub fn find_replica_genesis(
    history: &RegistryHistory,
    cluster_path: &Path,
    id: ReplicaId,
) -> Result<Genesis, FileError> {
    let genesis = history.build_genesis(id.group).filter(|_| usize::from(id.member) < MAX_GROUP_SIZE);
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
    data_path: PathBuf,
    /// The registry of the replica when the three were last made equal.
    registry: Arc<Registry>,
    next_probe_time: Instant,
    /// The address of the replica at the start, or the one of its withdrawn replacement.
    own_address: Option<String>,
    listing: Listing,
}

/// What the registry says about the key of the replica.
enum Listing {
    Listed,
    /// An update has withdrawn it from the next members, but a handover may precede that update.
    Withdrawing(Option<Receiver<RegistryHistory>>),
    /// The group has applied that update without a handover.
    Withdrawn,
    Unlisted,
}

impl RegistryFollower {
    /// `history` is the one that the replica has after its history file was read.
    pub(crate) fn new(
        id: ReplicaId,
        key: PublicKey,
        key_path: &Path,
        data_path: &Path,
        history: &RegistryHistory,
    ) -> Self {
        let registry = history.get_registry().clone();
        let own_entry =
            find_own_entry(&registry, id, key).cloned().or_else(|| withdrawal::find_candidate(history, id, key));
        let (own_address, next_probe_time) = (own_entry.map(|member| member.address), Instant::now());
        let mut follower = Self {
            id,
            key,
            key_path: key_path.into(),
            data_path: data_path.into(),
            registry,
            next_probe_time,
            own_address,
            listing: Listing::Listed,
        };
        follower.update_membership(history);
        follower
    }

    /// Returns peers that keep the own group connected. Member indices never change, and a joining member dials.
    pub(crate) fn connect_group(&self, endpoint: &mut Endpoint) -> Peers {
        let mut peers = Peers::new(self.id);
        peers.set_member_count(Instant::now(), endpoint, self.get_member_count());
        peers
    }

    fn get_member_count(&self) -> usize {
        self.registry.groups[self.id.group.to_index()].members.len()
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
        if let Listing::Withdrawing(Some(receiver)) = &self.listing
            && let Ok(history) = receiver.try_recv()
        {
            replica.merge_history(now, &history);
            self.listing = Listing::Withdrawn;
        }
        let is_changed = self.adopt_history(replica.get_history(), endpoint);
        if is_changed {
            peers.set_member_count(Instant::now(), endpoint, self.get_member_count());
            peers.reset_backoffs(Instant::now());
        }
        is_changed
    }

    /// Stores `history` and passes it to the endpoint, unless it is the known one. Returns whether it was new.
    fn adopt_history(&mut self, history: &RegistryHistory, endpoint: &mut Endpoint) -> bool {
        if Arc::ptr_eq(&self.registry, history.get_registry()) {
            return false;
        }
        self.registry = history.get_registry().clone();
        endpoint.merge_history(history);
        store_history(&self.key_path, history);
        // Each replica that learns a record passes it to two more, beside those to which it is connected.
        endpoint.probe_registry(self.id);
        self.next_probe_time = Instant::now();
        self.update_membership(history);
        true
    }

    /// Starts a probe if one is due. The endpoint wakes the event loop often enough.
    pub(crate) fn start_due_probe(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if now >= self.next_probe_time {
            self.next_probe_time = now + compute_backoff(PROBE_INTERVAL, PROBE_INTERVAL, 0);
            endpoint.probe_registry(self.id);
        }
    }

    /// Returns the address of the replica, if the registry lists its key or a handover may still do so.
    pub(crate) fn find_own_address(&self) -> Option<&str> {
        self.own_address.as_deref()
    }

    fn update_membership(&mut self, history: &RegistryHistory) {
        // A replica that has started without an address does not listen.
        let has_address = self.own_address.is_some();
        let was_listed = matches!(self.listing, Listing::Listed);
        if has_address && find_own_entry(&self.registry, self.id, self.key).is_some() {
            self.listing = Listing::Listed;
            return;
        } else if !has_address || withdrawal::find_candidate(history, self.id, self.key).is_none() {
            self.listing = Listing::Unlisted;
        } else if was_listed {
            self.listing = Listing::Withdrawing(None);
        }
        if was_listed {
            tracing::warn!("the registry does not list this key; the replica stops once its group knows that too");
        }
    }

    /// Fails once the process must stop, because the registry does not list its key.
    ///
    /// A faulty leader may have given the handover to this member alone, which then erased its share. So it keeps
    /// dialing until f + 1 members, of which one is honest, have the handover.
    pub(crate) fn check_membership(&mut self, endpoint: &Endpoint, replica: &Replica) -> Result<(), NodeError> {
        check_retirement(endpoint.get_history(), self.id, &self.key_path, &self.data_path)?;
        let group = &self.registry.groups[self.id.group.to_index()];
        let is_stop_due = match &mut self.listing {
            Listing::Withdrawing(receiver @ None) => {
                *receiver = Some(withdrawal::watch_withdrawal(replica.get_history(), self.id)?);
                false
            }
            Listing::Listed | Listing::Withdrawing(Some(_)) => false,
            Listing::Withdrawn => true,
            // The replica erases its share when it enters the next epoch.
            Listing::Unlisted => {
                replica.get_epoch() >= group.epoch
                    && (group.epoch == 0 || endpoint.count_informed_members(group) > group.get_fault_tolerance())
            }
        };
        if is_stop_due { Err(self.leave_group(replica.get_history())) } else { Ok(()) }
    }

    /// Follows the records of `endpoint` for a replica that has halted. Once the registry does not list its key, erases its
    /// share and fails.
    pub(crate) fn follow_without_replica(&mut self, endpoint: &mut Endpoint) -> Result<(), NodeError> {
        check_retirement(endpoint.get_history(), self.id, &self.key_path, &self.data_path)?;
        match &mut self.listing {
            Listing::Withdrawing(receiver @ None) => {
                *receiver = Some(withdrawal::watch_withdrawal(endpoint.get_history(), self.id)?)
            }
            Listing::Withdrawing(Some(receiver)) if let Ok(history) = receiver.try_recv() => {
                endpoint.merge_history(&history);
                self.listing = Listing::Withdrawn;
            }
            _ => {}
        }
        if endpoint.take_history_change() || matches!(self.listing, Listing::Withdrawn) {
            self.adopt_history(&endpoint.get_history().clone(), endpoint);
        }
        self.start_due_probe(Instant::now(), endpoint);
        match self.listing {
            Listing::Listed | Listing::Withdrawing(_) => Ok(()),
            Listing::Withdrawn | Listing::Unlisted => Err(self.leave_group(endpoint.get_history())),
        }
    }

    /// Erases the secrets of a member that a handover has removed, and returns the error with which the process ends.
    fn leave_group(&self, history: &RegistryHistory) -> NodeError {
        let remedy = match self.listing {
            Listing::Withdrawn => "its replacement was cancelled or overridden; `ssc node join` waits for another one",
            _ => {
                "it was replaced or dropped by a resize, so delete this file; or it is new, so start it with `ssc node join`"
            }
        };
        let handovers = Vec::from_iter(history.iter_handovers(self.id.group).cloned());
        // A key file that knows as much has no secret of an ended epoch, but may have one that `history` cannot explain yet.
        let result = load_secret_file(&self.key_path).and_then(|keys: MemberKeys| {
            match handovers.len() > keys.handovers.len() {
                true => erase_secrets(&self.key_path, &self.data_path, handovers),
                false => Ok(()),
            }
        });
        build_exit_error(
            &self.key_path,
            format!("the registry has no replica {} with this key: {remedy}", self.id),
            result,
        )
    }
}

fn build_exit_error(key_path: &Path, mut cause: String, erasure_result: Result<(), FileError>) -> NodeError {
    if let Err(error) = erasure_result {
        cause += &format!(". The file keeps its key share, because the replica cannot erase it: {}", error.cause);
    }
    FileError::new(key_path, cause).into()
}

/// If `history` retires the group of `id`, stores it, erases the key share and fails.
pub(crate) fn check_retirement(
    history: &RegistryHistory,
    id: ReplicaId,
    key_path: &Path,
    data_path: &Path,
) -> Result<(), NodeError> {
    if !history.get_registry().is_retired(id.group) {
        return Ok(());
    }
    store_history(key_path, history);
    let cause = format!("group {} is retired; delete this file and the data directory of replica {id}", id.group);
    Err(build_exit_error(key_path, cause, erase_secrets(key_path, data_path, Vec::new())))
}

/// Returns the entry of `key` as the member or the next member `id`.
fn find_own_entry(registry: &Registry, id: ReplicaId, key: PublicKey) -> Option<&Member> {
    registry.get_peer(registry.find_peer(&key).filter(|peer| peer.strip_offset() == id)?)
}
