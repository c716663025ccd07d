//! The files of one host, and its one-time initialization. A dealer writes them under `hosts/NAME`.
//!
//! ```text
//! cluster.toml        the registry
//! keys/G.M.key        the secret keys of each replica of the host
//! keys/host.key       the secret of the key generation; the initialization deletes it
//! keys/uninitialized  permits the initialization, which deletes it
//! ```
//!
//! An initialized replica claims that it has never voted, so initializing one that has lost its disk could make it
//! contradict its votes. The permit therefore lives with the keys, outside the data directories, and no replica starts
//! while it exists. A copy of the directory can bring it back, so the initialization also asks the peers.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ssc_client::{
    Client, ClientSettings, FileError, load_registry, save_registry, save_secret_file, save_signing_key,
    sync_parent_directory,
};
use ssc_crypto::{SigningKey, deal_cluster};
use ssc_node::{
    PERMIT_FILE, build_key_path, create_directory, find_replica_genesis, load_replica_history, load_replica_keys,
    open_data_directory, parse_replica_id,
};
use ssc_replica::{Replica, ReplicaConfig, ReplicaError};
use ssc_store::OsFileSystem;
use ssc_types::{GroupId, Height, Registry, ReplicaId};
use tokio::task::JoinSet;

use crate::cluster_directory::{CLUSTER_FILE, DEVELOPER_KEY_FILE, OPERATOR_KEY_FILE};
use crate::initialization::build_host_key_path;
use crate::restoration::{begin_restore, finish_restore};
use crate::{ClusterError, Inventory};

const PERMIT_TEXT: &str = "`ssc node init` deletes this file. Never restore it.\n";
/// How long the initialization waits for the status of a peer.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Deals the keys of a benchmark cluster, and writes its files under `path`, which must be missing or empty.
///
/// It creates a developer key and an operator key unless `inventory` lists some.
pub fn deal_host_directories(path: &Path, inventory: &Inventory) -> Result<Registry, ClusterError> {
    let (placements, mut inventory) = (inventory.place_replicas()?, inventory.clone());
    let mut user_keys = Vec::new();
    for (file_name, keys) in
        [(DEVELOPER_KEY_FILE, &mut inventory.developer_keys), (OPERATOR_KEY_FILE, &mut inventory.operator_keys)]
    {
        if keys.is_empty() {
            let key = SigningKey::generate();
            keys.push(key.get_public_key());
            user_keys.push((file_name, key));
        }
    }
    let group_sizes = vec![inventory.replicas_per_group; inventory.groups];
    // A retired group of a backup has no placement, and its keys are discarded.
    let get_address = |id| placements.get(&id).map(|placement| placement.address.clone()).unwrap_or_default();
    let (dealt, keys) = deal_cluster(&group_sizes, get_address, rand::random());
    let registry = inventory.build_registry(dealt.cluster, dealt.groups)?;
    if has_entries(path) {
        return Err(ClusterError::AlreadyExists(path.into()));
    }

    create_directory(path, 0o777)?;
    user_keys.iter().try_for_each(|(file_name, key)| save_signing_key(path.join(file_name), key))?;
    for (id, placement) in &placements {
        let host_path = path.join("hosts").join(&inventory.hosts[placement.host_index].name);
        if !host_path.exists() {
            create_directory(&host_path, 0o777)?;
            create_directory(&host_path.join("keys"), 0o700)?;
            save_registry(host_path.join(CLUSTER_FILE), &registry)?;
            create_permit(&host_path)?;
        }
        save_secret_file(&build_key_path(&host_path, *id), &keys[id.group.to_index()][usize::from(id.member)])?;
    }
    save_registry(path.join(CLUSTER_FILE), &registry)?;
    Ok(registry)
}

/// The name becomes durable with the next key file.
pub(crate) fn create_permit(host_path: &Path) -> Result<(), FileError> {
    let path = host_path.join(PERMIT_FILE);
    fs::write(&path, PERMIT_TEXT).map_err(|error| FileError::new(&path, error))
}

/// What [`HostDirectory::initialize_replicas`] did with a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Initialization {
    /// It has a new safety record, and votes at once.
    Initialized,
    /// Its data directory holds a log or a state, and is unchanged.
    Kept,
    /// Its data directory stays empty, so it recovers from its peers before it votes.
    Recovers,
}

/// The directory of one host: a cluster file, and beside it the keys of the replicas of that host.
pub struct HostDirectory {
    path: PathBuf,
    data_path: PathBuf,
    cluster_path: PathBuf,
    registry: Arc<Registry>,
    replicas: Vec<ReplicaId>,
}

impl HostDirectory {
    /// Opens the directory of `cluster_path`. `data_path` holds the data directories, and defaults to `data` in it.
    pub fn open(cluster_path: &Path, data_path: Option<&Path>) -> Result<Self, FileError> {
        let directory = Self::open_unchecked(cluster_path, data_path)?;
        directory.replicas.iter().try_for_each(|id| directory.load_config(*id).map(drop))?;
        Ok(directory)
    }

    /// Like [`Self::open`], for a command that treats each replica by itself. It needs only one usable key file.
    pub fn open_partially(cluster_path: &Path, data_path: Option<&Path>) -> Result<Self, FileError> {
        let directory = Self::open_unchecked(cluster_path, data_path)?;
        // A replica repairs a damaged history file when it starts.
        let check_keys = |&id: &ReplicaId| match load_replica_history(cluster_path, &directory.get_key_path(id)) {
            Err(error) if error.path != cluster_path => Ok(()),
            _ => directory.load_config(id).map(drop),
        };
        let results = directory.replicas.iter().map(check_keys);
        results.reduce(|first, second| first.or_else(|error| second.map_err(|_| error))).transpose()?;
        Ok(directory)
    }

    fn open_unchecked(cluster_path: &Path, data_path: Option<&Path>) -> Result<Self, FileError> {
        let registry = Arc::new(load_registry(cluster_path)?);
        let path = cluster_path.parent().unwrap_or(Path::new("")).to_owned();
        let replicas = list_key_owners(&path.join("keys"))?;
        let data_path = data_path.map_or_else(|| path.join("data"), Path::to_owned);
        Ok(Self { path, data_path, cluster_path: cluster_path.into(), registry, replicas })
    }

    /// Returns the registry.
    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    /// Returns the replicas whose keys the host has, in order.
    pub fn get_replicas(&self) -> &[ReplicaId] {
        &self.replicas
    }

    /// Adds and returns the replicas of new groups whose keys the host has gained.
    pub(crate) fn add_new_replicas(&mut self) -> Vec<ReplicaId> {
        let mut added = list_key_files(&self.path.join("keys")).unwrap_or_default();
        added.retain(|id| !self.replicas.contains(id) && is_founding_member(&self.registry, &self.path, *id));
        self.replicas.extend(&added);
        added
    }

    /// Returns the path of the key file of `replica`.
    pub(crate) fn get_key_path(&self, replica: ReplicaId) -> PathBuf {
        build_key_path(&self.path, replica)
    }

    /// Returns the data directory of `replica`.
    pub fn get_data_path(&self, replica: ReplicaId) -> PathBuf {
        self.data_path.join(replica.to_string())
    }

    /// Returns a client that proves the identity key of `replica`, unless that key is not that of the current member.
    pub fn create_admin_client(&self, replica: ReplicaId) -> Result<Option<Client>, ClusterError> {
        let (_, history) = load_replica_history(&self.cluster_path, &build_key_path(&self.path, replica))?;
        // `ssc node join` of version 4 leaves a key without the history of its group.
        if history.get_registry().get_group(replica.group).is_none()
            && ssc_client::load_secret_file::<ssc_replica::MemberKeys>(&self.get_key_path(replica))
                .is_ok_and(|keys| keys.group_share.is_none() && keys.handovers.is_empty())
        {
            return Ok(None);
        }
        let identity = self.load_config(replica)?.keys.identity;
        if history.get_registry().get_member(replica).is_none_or(|member| member.key != identity.get_public_key()) {
            return Ok(None);
        }
        let settings = ClientSettings { max_thread_count: 1, admin_key: Some(identity), ..Default::default() };
        let client = Client::new(self.registry.clone(), settings)?;
        client.merge_history(&history);
        Ok(Some(client))
    }

    /// Creates the safety records of the replicas, once. It leaves out all replicas if `is_replacement`, and otherwise
    /// those whose group has already certified a block.
    pub async fn initialize_replicas(
        &self,
        is_replacement: bool,
    ) -> Result<BTreeMap<ReplicaId, Initialization>, ClusterError> {
        if !self.path.join(PERMIT_FILE).exists() {
            return Err(ClusterError::AlreadyInitialized(self.cluster_path.clone()));
        }
        if self.registry.restored_from.is_some() && !is_replacement {
            return Err(ClusterError::NeedsRestore(self.cluster_path.clone()));
        }
        for &id in &self.replicas {
            crate::restoration::check_no_partial_restore(&self.get_data_path(id), self.registry.cluster)?;
        }
        let heights = if is_replacement { BTreeMap::new() } else { self.fetch_heights().await? };
        create_directory(&self.data_path, 0o700)?;
        let mut results = BTreeMap::new();
        for &id in &self.replicas {
            let may_have_voted = is_replacement || heights.get(&id.group) > Some(&0);
            results.insert(id, initialize_replica(&self.get_data_path(id), &self.load_config(id)?, may_have_voted)?);
        }
        self.delete_permit()?;
        Ok(results)
    }

    /// Locks and returns the data directories that a restore has yet to fill. There are none once the permit is used.
    pub fn begin_restore(&self) -> Result<Vec<(ReplicaId, Arc<OsFileSystem>)>, FileError> {
        let mut directories = Vec::new();
        for &id in self.replicas.iter().filter(|_| self.path.join(PERMIT_FILE).exists()) {
            create_directory(&self.data_path, 0o700)?;
            directories.extend(
                begin_restore(&self.get_data_path(id), self.registry.cluster)?.map(|directory| (id, directory.into())),
            );
        }
        Ok(directories)
    }

    /// As [`Self::initialize_replicas`], for the directories of [`Self::begin_restore`] with the heights of their checkpoints.
    pub async fn finish_restore(
        &self,
        directories: Vec<(ReplicaId, Arc<OsFileSystem>, Height)>,
    ) -> Result<BTreeMap<ReplicaId, Initialization>, ClusterError> {
        let (heights, mut results) = (self.fetch_heights().await?, BTreeMap::new());
        for (id, file_system, height) in directories {
            let (path, is_group_active) = (self.get_data_path(id), heights.get(&id.group) > Some(&height));
            if !is_group_active {
                Replica::initialize(file_system.clone(), &self.load_config(id)?)
                    .map_err(|error| FileError::new(&path, error))?;
            }
            finish_restore(&path, self.registry.cluster)?;
            results.insert(id, if is_group_active { Initialization::Recovers } else { Initialization::Initialized });
        }
        self.delete_permit()?;
        Ok(results)
    }

    fn delete_permit(&self) -> Result<(), FileError> {
        for path in
            [build_host_key_path(&self.cluster_path), self.path.join(PERMIT_FILE)].iter().filter(|path| path.exists())
        {
            fs::remove_file(path)
                .and_then(|()| sync_parent_directory(path))
                .map_err(|error| FileError::new(path, format_args!("cannot delete the file: {error}")))?;
        }
        Ok(())
    }

    /// Returns the highest height that a reachable member reports, for each group of this host.
    async fn fetch_heights(&self) -> Result<BTreeMap<GroupId, Height>, ClusterError> {
        let client = Client::new(self.registry.clone(), ClientSettings { max_thread_count: 1, ..Default::default() })?;
        Ok(fetch_heights(&client, &self.replicas).await)
    }

    fn load_config(&self, id: ReplicaId) -> Result<ReplicaConfig, FileError> {
        let key_path = build_key_path(&self.path, id);
        let (_, history) = load_replica_history(&self.cluster_path, &key_path)?;
        let registry = find_replica_genesis(&history, &self.cluster_path, id)?;
        let keys = load_replica_keys(&registry, &self.cluster_path, id, &key_path)?;
        Ok(ReplicaConfig {
            registry,
            id,
            protocol_version: ssc_replica::get_build_version(),
            keys,
            settings: Default::default(),
        })
    }
}

/// Creates the safety record in the data directory at `path`, unless the replica `may_have_voted` or has left a log record or
/// a state there. Other files, such as `lost+found` and those of an interrupted call, do not count.
pub(crate) fn initialize_replica(
    path: &Path,
    config: &ReplicaConfig,
    may_have_voted: bool,
) -> Result<Initialization, FileError> {
    let may_have_voted = may_have_voted || !config.keys.handovers.is_empty();
    let names = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect()),
    };
    let names = names.map_err(|error| FileError::new(path, error))?;
    let has_prefix = |prefix: &str| names.iter().any(|name| name.as_encoded_bytes().starts_with(prefix.as_bytes()));
    if ["checkpoint", "state-", "abandoned-"].into_iter().any(has_prefix) || (may_have_voted && has_prefix("log-")) {
        return Ok(Initialization::Kept);
    } else if may_have_voted {
        return Ok(Initialization::Recovers);
    }
    // The binary of the group could not open a directory with a later marker.
    let (group_version, build_version) = (config.registry.get_group_version(config.id.group), config.protocol_version);
    if group_version < build_version {
        let cause = format_args!(
            "group {} starts with protocol version {group_version}, but this binary has version {build_version}; repeat the \
             command with ssc-v{group_version}",
            config.id.group
        );
        return Err(FileError::new(path, cause));
    }
    let file_system = open_data_directory(path).map_err(|error| FileError::new(path, error))?;
    match Replica::initialize(Arc::new(file_system), config) {
        Ok(()) => Ok(Initialization::Initialized),
        Err(ReplicaError::AlreadyInitialized) => Ok(Initialization::Kept),
        Err(error) => Err(FileError::new(path, error)),
    }
}

/// Returns whether the key file of `id` is that of a first member of a group that the cluster file lacks. `ssc node join`
/// also creates key files, and runs those replicas itself.
pub(crate) fn is_founding_member(genesis: &Registry, host_path: &Path, id: ReplicaId) -> bool {
    genesis.get_group(id.group).is_none()
        && ssc_client::load_secret_file::<ssc_replica::MemberKeys>(&build_key_path(host_path, id))
            .is_ok_and(|keys| keys.group_share.is_some() && keys.handovers.is_empty())
}

/// Returns the replicas that have a key file in the directory at `path`, in order.
pub(crate) fn list_key_files(path: &Path) -> std::io::Result<Vec<ReplicaId>> {
    let entries = fs::read_dir(path)?.collect::<Result<Vec<_>, _>>()?;
    let parse_name = |entry: fs::DirEntry| parse_replica_id(entry.file_name().to_str()?.strip_suffix(".key")?).ok();
    let mut replicas = Vec::from_iter(entries.into_iter().filter_map(parse_name));
    replicas.sort_unstable();
    replicas.dedup();
    Ok(replicas)
}

fn list_key_owners(path: &Path) -> Result<Vec<ReplicaId>, FileError> {
    let hint = "pass the cluster file in the directory of this host, which is hosts/NAME/cluster.toml after a deal";
    let replicas = list_key_files(path)
        .map_err(|error| FileError::new(path, format_args!("cannot list the keys: {error}; {hint}")))?;
    if replicas.is_empty() {
        return Err(FileError::new(path, format_args!("the directory has no GROUP.MEMBER.key; {hint}")));
    }
    Ok(replicas)
}

pub(crate) fn has_entries(path: &Path) -> bool {
    fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some())
}

/// Returns the highest height that a reachable member reports, for each group of `replicas`.
pub(crate) async fn fetch_heights(client: &Client, replicas: &[ReplicaId]) -> BTreeMap<GroupId, Height> {
    let mut requests = JoinSet::new();
    for (peer, _) in client.get_current_registry().iter_replicas() {
        if replicas.iter().any(|id| id.group == peer.group) {
            let client = client.clone();
            requests.spawn(async move {
                let status = tokio::time::timeout(STATUS_TIMEOUT, client.get_status(peer)).await.ok()?.ok()?;
                Some((peer.group, status.height))
            });
        }
    }
    let mut heights = Vec::from_iter(requests.join_all().await.into_iter().flatten());
    heights.sort_unstable();
    heights.into_iter().collect()
}
