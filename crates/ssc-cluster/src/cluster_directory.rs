//! The files of a cluster on one host.
//!
//! ```text
//! cluster.toml     the registry, written last, so that it marks a complete directory
//! base-port        the first port, if the user has chosen one
//! developer.key    owns the namespaces `dev` and `beryl`
//! operator.key     signs updates of the registry
//! keys/G.M.key     the secret keys of each replica
//! data/G.M/        its data directory
//! logs/G.M.log     its standard error
//! ```

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ssc_client::{FileError, load_registry, load_signing_key, save_registry, save_secret_file, save_signing_key};
use ssc_crypto::{ReplicaKeys, SigningKey, deal_cluster};
use ssc_node::{PortReservation, build_data_path, build_key_path, open_data_directory};
use ssc_replica::{Replica, ReplicaConfig};
use ssc_types::{GROUP_SIZES, GroupId, Limits, MAX_GROUP_COUNT, Registry, RegistryError, ReplicaId};

use crate::ClusterError;

/// The namespaces in which the developer key may deploy.
pub const DEVELOPER_NAMESPACES: [&str; 2] = ["dev", "beryl"];

/// The default key file of an operator, beside the cluster file.
pub const OPERATOR_KEY_FILE: &str = "operator.key";
pub(crate) const CLUSTER_FILE: &str = "cluster.toml";
const BASE_PORT_FILE: &str = "base-port";
pub(crate) const DEVELOPER_KEY_FILE: &str = "developer.key";
/// The name of the cluster file of a restore until all keys are written. It marks those keys as disposable.
const DEALING_FILE: &str = "cluster.toml.dealing";
/// Creation waits for `fsync` most of the time, and concurrent calls share journal commits.
const CREATION_THREAD_COUNT: usize = 32;

/// The directory of a cluster on one host. Its ports stay reserved while a clone exists.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
    registry: Arc<Registry>,
    _port_reservation: Arc<PortReservation>,
}

impl ClusterDirectory {
    /// Deals the keys of a new cluster on loopback, and initializes all its replicas under `path`.
    ///
    /// The replicas get consecutive ports from `base_port`, or any free ports if it is 0.
    pub fn create(
        path: impl AsRef<Path>,
        group_sizes: &[usize],
        base_port: u16,
        limits: Limits,
    ) -> Result<Self, ClusterError> {
        Self::create_from_origin(path.as_ref(), group_sizes, base_port, limits, None, &SigningKey::generate())
    }

    /// Deals the keys of a cluster that inherits from the registry of a backup, unless `path` has a cluster. The result is
    /// also a [`crate::HostDirectory`] that awaits its restore. The developer key becomes an owner of all namespaces.
    ///
    /// It is the one beside the cluster file `source_path` if that exists, because idempotency keys belong to their sender.
    pub fn prepare_restore(
        path: &Path,
        origin: &Registry,
        source_path: &Path,
        group_size: Option<u8>,
    ) -> Result<Self, ClusterError> {
        if Self::contains_cluster(path) {
            return Self::open(path);
        }
        if path.join(DEALING_FILE).exists() {
            // If this fails, the creation names the file that remains.
            let _ = std::fs::remove_dir_all(path.join("keys"));
            let _ = [DEVELOPER_KEY_FILE, OPERATOR_KEY_FILE].map(|name| std::fs::remove_file(path.join(name)));
            let _ = std::fs::remove_dir(path.join("data"));
        }
        // The keys that are dealt for a retired group are discarded.
        let get_size = |group: &ssc_types::Group| group_size.map_or(group.members.len().max(1), usize::from);
        let group_sizes = Vec::from_iter(origin.groups.iter().map(get_size));
        let key_path = source_path.with_file_name(DEVELOPER_KEY_FILE);
        let developer_key = if key_path.exists() { load_signing_key(key_path)? } else { SigningKey::generate() };
        Self::create_from_origin(path, &group_sizes, 0, origin.limits.clone(), Some(origin), &developer_key)
    }

    fn create_from_origin(
        path: &Path,
        group_sizes: &[usize],
        base_port: u16,
        limits: Limits,
        origin: Option<&Registry>,
        developer_key: &SigningKey,
    ) -> Result<Self, ClusterError> {
        let path = convert_to_absolute(path)?;
        validate_group_sizes(group_sizes)?;
        let mut entries = [CLUSTER_FILE, DEVELOPER_KEY_FILE, OPERATOR_KEY_FILE, "keys", "data"]
            .into_iter()
            .map(|name| path.join(name));
        if let Some(entry) = entries.find(|entry| entry.exists()) {
            return Err(ClusterError::AlreadyExists(entry));
        }
        let (reservation, ports) = PortReservation::allocate_ports(base_port, group_sizes.iter().sum())
            .map_err(|error| ClusterError::Ports(error.to_string()))?;
        let get_address = |replica: ReplicaId| {
            let index = group_sizes[..replica.group.to_index()].iter().sum::<usize>() + usize::from(replica.member);
            format!("127.0.0.1:{}", ports[index])
        };
        let (mut registry, keys) = deal_cluster(group_sizes, get_address, rand::random());
        registry.namespaces =
            DEVELOPER_NAMESPACES.map(|name| (name.into(), vec![developer_key.get_public_key()])).into();
        let operator_key = SigningKey::generate();
        registry.operators = ssc_types::Operators::new([operator_key.get_public_key()]);
        registry.limits = limits;
        if let Some(origin) = origin {
            registry.namespaces = origin.namespaces.clone();
            registry.namespaces.values_mut().for_each(|owners| owners.push(developer_key.get_public_key()));
            registry = origin.build_restored_genesis(registry);
            ssc_node::create_directory(&path, 0o777)?;
            save_registry(path.join(DEALING_FILE), &registry)?;
        }
        registry.validate()?;

        let directory = Self { path, registry: registry.into(), _port_reservation: reservation.into() };
        for (path, mode) in [
            (directory.path.clone(), 0o777),
            (directory.path.join("keys"), 0o700),
            (directory.path.join("data"), 0o700),
        ] {
            let result = DirBuilder::new().recursive(true).mode(mode).create(&path);
            result.map_err(|error| FileError::new(&path, format_args!("cannot create the directory: {error}")))?;
        }
        save_signing_key(directory.get_developer_key_path(), developer_key)?;
        save_signing_key(directory.path.join(OPERATOR_KEY_FILE), &operator_key)?;
        if origin.is_some() {
            crate::host_directory::create_permit(&directory.path)?;
        }
        if base_port != 0 {
            ssc_client::replace_file(&directory.path.join(BASE_PORT_FILE), format!("{base_port}\n").as_bytes())?;
        }
        directory.initialize_replicas(&keys)?;
        let cluster_path = directory.get_cluster_path();
        if origin.is_some() {
            let result = std::fs::rename(directory.path.join(DEALING_FILE), &cluster_path);
            result
                .and_then(|()| ssc_client::sync_parent_directory(&cluster_path))
                .map_err(|error| FileError::new(&cluster_path, error))?;
        } else {
            save_registry(cluster_path, &directory.registry)?;
        }
        Ok(directory)
    }

    /// Opens the cluster under `path`.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, ClusterError> {
        let path = convert_to_absolute(path.as_ref())?;
        let registry = load_registry(path.join(CLUSTER_FILE))?;
        let reservation = PortReservation::reserve_ports(&list_ports(&registry));
        Ok(Self { path, registry: registry.into(), _port_reservation: reservation.into() })
    }

    /// Returns whether `path` holds a completely created cluster.
    pub fn contains_cluster(path: impl AsRef<Path>) -> bool {
        path.as_ref().join(CLUSTER_FILE).exists()
    }

    /// Returns the registry.
    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    /// Returns the absolute path of the directory.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the path of the cluster file.
    pub fn get_cluster_path(&self) -> PathBuf {
        self.path.join(CLUSTER_FILE)
    }

    /// Returns the path of the developer key.
    pub fn get_developer_key_path(&self) -> PathBuf {
        self.path.join(DEVELOPER_KEY_FILE)
    }

    /// Reads the developer key.
    pub fn load_developer_key(&self) -> Result<SigningKey, FileError> {
        load_signing_key(self.get_developer_key_path())
    }

    /// Reads the key of the only operator of a new cluster.
    pub fn load_operator_key(&self) -> Result<SigningKey, FileError> {
        load_signing_key(self.path.join(OPERATOR_KEY_FILE))
    }

    /// Returns the path of the key file of `replica`.
    pub fn get_key_path(&self, replica: ReplicaId) -> PathBuf {
        build_key_path(&self.path, replica)
    }

    /// Returns the data directory of `replica`.
    pub fn get_data_path(&self, replica: ReplicaId) -> PathBuf {
        build_data_path(&self.path, replica)
    }

    /// Returns the file that receives the standard error of `replica`.
    pub fn get_log_path(&self, replica: ReplicaId) -> PathBuf {
        self.path.join(format!("logs/{replica}.log"))
    }

    fn initialize_replicas(&self, keys: &[Vec<ReplicaKeys>]) -> Result<(), FileError> {
        let replicas = Vec::from_iter(
            self.registry.iter_replicas().map(|(id, _)| (id, &keys[id.group.to_index()][usize::from(id.member)])),
        );
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter(replicas.chunks(replicas.len().div_ceil(CREATION_THREAD_COUNT)).map(|chunk| {
                    scope.spawn(move || chunk.iter().try_for_each(|(id, keys)| self.initialize_replica(*id, keys)))
                }));
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    fn initialize_replica(&self, id: ReplicaId, keys: &ReplicaKeys) -> Result<(), FileError> {
        save_secret_file(&self.get_key_path(id), keys)?;
        if self.registry.restored_from.is_some() {
            return Ok(());
        }
        let path = self.get_data_path(id);
        let file_system = open_data_directory(&path).map_err(|error| FileError::new(&path, error))?;
        let config = ReplicaConfig {
            protocol_version: ssc_replica::get_build_version(),
            registry: self.registry.clone().into(),
            id,
            keys: keys.clone().into(),
            settings: Default::default(),
        };
        Replica::initialize(Arc::new(file_system), &config).map_err(|error| FileError::new(&path, error))
    }
}

fn list_ports(registry: &Registry) -> Vec<u16> {
    registry.iter_replicas().filter_map(|(_, member)| member.address.rsplit_once(':')?.1.parse().ok()).collect()
}

/// Returns `count` free ports for new replicas: the lowest ones from the base port of the cluster, or any if it has none.
pub(crate) fn allocate_added_ports(
    cluster_path: &Path,
    registry: &Registry,
    count: usize,
) -> Result<(PortReservation, Vec<u16>), ClusterError> {
    let path = cluster_path.with_file_name(BASE_PORT_FILE);
    let result = if path.exists() {
        let text = std::fs::read_to_string(&path).map_err(|error| FileError::new(&path, error))?;
        let base_port = text
            .trim()
            .parse::<std::num::NonZeroU16>()
            .map_err(|error| FileError::new(&path, format_args!("expected a port: {error}")))?;
        PortReservation::allocate_lowest_ports(base_port.get(), &list_ports(registry), count)
    } else {
        PortReservation::allocate_ports(0, count)
    };
    result.map_err(|error| ClusterError::Ports(error.to_string()))
}

fn convert_to_absolute(path: &Path) -> Result<PathBuf, FileError> {
    std::path::absolute(path).map_err(|error| FileError::new(path, error))
}

fn validate_group_sizes(group_sizes: &[usize]) -> Result<(), RegistryError> {
    if !(1..=MAX_GROUP_COUNT).contains(&group_sizes.len()) {
        return Err(RegistryError::GroupCount(group_sizes.len()));
    }
    match group_sizes.iter().position(|size| !GROUP_SIZES.contains(size)) {
        Some(index) => Err(RegistryError::GroupSize(GroupId(index as u16), group_sizes[index])),
        None => Ok(()),
    }
}
