//! The cluster of a run: local processes in a temporary directory, or those that `--cluster` describes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ssc_client::{Client, ClientSettings, load_history, load_signing_key};
use ssc_cluster::{ClusterDirectory, ClusterError, LocalCluster, LocalClusterOptions};
use ssc_crypto::SigningKey;
use ssc_types::{GroupId, Limits, Registry, ReplicaId, ServiceName};
use tempfile::TempDir;

use super::faults::validate_wipes;
use super::host;
use crate::BenchArguments;
use crate::beryl::NAMESPACE;
use crate::population::ServiceType;
use crate::tasks::start_progress;
use crate::workload::{Fault, FaultKind, LossDirection, Workload};

const DEFAULT_GROUP_COUNT: usize = 3;
const DEFAULT_GROUP_SIZE: usize = 7;
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The threads that apply one fault, so that its replicas fail at nearly the same time.
const FAULT_THREAD_COUNT: usize = 16;

pub struct Cluster {
    pub registry: Arc<Registry>,
    /// A key that owns the Beryl namespace.
    pub administrator: SigningKey,
    pub start_time: Instant,
    local: Option<(Arc<LocalCluster>, TempDir)>,
    /// Applies faults and repairs in the order in which they start.
    fault_lock: tokio::sync::Mutex<()>,
}

impl Cluster {
    /// Starts or loads the cluster. It sets the cores and the priority that later threads of the generator inherit.
    pub fn open(arguments: &BenchArguments, workload: &Workload) -> Result<Self> {
        let start_time = Instant::now();
        ssc_node::raise_descriptor_limit();
        let (registry, administrator, local) = match &arguments.cluster {
            Some(path) => {
                let (registry, administrator) = load_cluster(path, arguments)?;
                (registry, administrator, None)
            }
            None => {
                let (cluster, directory) = start_local_cluster(arguments, workload)?;
                let administrator = cluster.get_directory().load_developer_key()?;
                (cluster.get_registry().clone(), administrator, Some((Arc::new(cluster), directory)))
            }
        };
        host::raise_thread_priority();
        Ok(Self { registry, administrator, start_time, local, fault_lock: tokio::sync::Mutex::default() })
    }

    /// Returns the data directories of the local replicas.
    pub fn list_data_paths(&self) -> Vec<PathBuf> {
        let Some((cluster, _)) = &self.local else { return Vec::new() };
        self.registry.iter_replicas().map(|(replica, _)| cluster.get_directory().get_data_path(replica)).collect()
    }

    /// Returns the operator key of a local cluster.
    pub fn load_operator_key(&self) -> Result<Option<SigningKey>> {
        Ok(self.local.as_ref().map(|(cluster, _)| cluster.get_directory().load_operator_key()).transpose()?)
    }

    /// Waits until all local replicas serve.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let Some((cluster, _)) = &self.local else { return Ok(()) };
        let _progress = start_progress("starting");
        Ok(cluster.wait_until_ready(READY_TIMEOUT).await?)
    }

    /// Returns when a local replica has exited without an injected fault.
    pub async fn wait_for_exit(&self) -> ClusterError {
        loop {
            if let Some(Err(error)) = self.local.as_ref().map(|(cluster, _)| cluster.check_processes()) {
                return error;
            }
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        }
    }

    /// A wipe or a replacement only kills the replicas here, and [`Self::delete_data`] completes it.
    pub async fn inject_fault(&self, fault: &Fault, replicas: &[ReplicaId]) -> Result<()> {
        let change = match fault.kind {
            FaultKind::Kill | FaultKind::Wipe | FaultKind::Replace => LocalCluster::kill,
            FaultKind::Pause => LocalCluster::pause,
            FaultKind::Partition => LocalCluster::partition,
            FaultKind::PacketLoss => {
                return self.set_loss(fault.direction, fault.fraction.unwrap_or(0.0), replicas).await;
            }
            FaultKind::SlowCpu => return Ok(()),
        };
        self.change_replicas(change, replicas.to_vec()).await
    }

    pub async fn delete_data(&self, replicas: &[ReplicaId]) -> Result<()> {
        self.change_replicas(LocalCluster::wipe, replicas.to_vec()).await
    }

    pub async fn repair_fault(&self, fault: &Fault, replicas: &[ReplicaId]) -> Result<()> {
        let change = match fault.kind {
            FaultKind::Kill | FaultKind::Wipe => LocalCluster::restart,
            FaultKind::Pause => LocalCluster::resume,
            FaultKind::Partition => LocalCluster::heal,
            FaultKind::PacketLoss => return self.set_loss(fault.direction, 0.0, replicas).await,
            FaultKind::SlowCpu => return Ok(()),
            FaultKind::Replace => return self.replace_members(replicas.to_vec()).await,
        };
        self.change_replicas(change, replicas.to_vec()).await
    }

    async fn set_loss(&self, direction: LossDirection, fraction: f64, replicas: &[ReplicaId]) -> Result<()> {
        let change = move |cluster: &LocalCluster, replica| match direction {
            LossDirection::Inbound => cluster.set_inbound_loss(replica, fraction),
            LossDirection::Outbound => cluster.set_outbound_loss(replica, fraction),
            LossDirection::Both => {
                cluster.set_inbound_loss(replica, fraction).and(cluster.set_outbound_loss(replica, fraction))
            }
        };
        self.change_replicas(change, replicas.to_vec()).await
    }

    async fn replace_members(&self, replicas: Vec<ReplicaId>) -> Result<()> {
        let (cluster, _guard) = (self.get_local_cluster()?.clone(), self.fault_lock.lock().await);
        Ok(tokio::task::spawn_blocking(move || cluster.replace_members(&replicas)).await??)
    }

    pub fn get_local_cluster(&self) -> Result<&Arc<LocalCluster>> {
        Ok(&self.local.as_ref().context("faults need a local cluster")?.0)
    }

    async fn change_replicas(
        &self,
        change: impl Fn(&LocalCluster, ReplicaId) -> Result<(), ClusterError> + Copy + Send + 'static,
        replicas: Vec<ReplicaId>,
    ) -> Result<()> {
        let cluster = self.get_local_cluster()?;
        let _guard = self.fault_lock.lock().await;
        let mut tasks = tokio::task::JoinSet::new();
        for chunk in replicas.chunks(replicas.len().div_ceil(FAULT_THREAD_COUNT).max(1)) {
            let (cluster, chunk) = (cluster.clone(), chunk.to_vec());
            tasks.spawn_blocking(move || chunk.into_iter().try_for_each(|replica| change(&cluster, replica)));
        }
        Ok(tasks.join_all().await.into_iter().collect::<Result<(), _>>()?)
    }

    /// Stops the local replicas and deletes their directory. It fails if one of them had exited by itself.
    pub fn stop(self, keeps_directory: bool) -> Result<()> {
        let Some((cluster, directory)) = self.local else { return Ok(()) };
        let result = cluster.check_processes();
        cluster.stop();
        if keeps_directory {
            eprintln!("kept the cluster directory {}", directory.keep().display());
        }
        Ok(result?)
    }
}

fn load_cluster(path: &Path, arguments: &BenchArguments) -> Result<(Arc<Registry>, SigningKey)> {
    // The cluster may have gained groups since its file was written.
    let (registry, history) = load_history(path)?;
    let client = Client::new(registry, ClientSettings { max_thread_count: 1, ..ClientSettings::default() })?;
    client.merge_history(&history);
    let registry = tokio::runtime::Builder::new_current_thread().build()?.block_on(client.fetch_registry());
    let key_path = arguments.key.clone().unwrap_or_else(|| path.with_file_name("developer.key"));
    let key = load_signing_key(&key_path).context("cannot load the key that deploys Beryl; name it with --key")?;
    ensure!(
        registry.is_namespace_owner(NAMESPACE, &key.get_public_key()),
        "the key in {} does not own the namespace {NAMESPACE:?} of the cluster",
        key_path.display()
    );
    let (group_count, sizes) =
        (registry.list_open_groups().len(), registry.groups.iter().map(|group| group.members.len()));
    let group_size = sizes.max().unwrap_or(0);
    ensure!(
        arguments.groups.is_none_or(|count| count == group_count)
            && arguments.replicas.is_none_or(|size| size == group_size),
        "the cluster has {group_count} groups of {group_size}, which --groups or --replicas contradicts; remove them"
    );
    if let Some(cores) = &arguments.replica_cores {
        host::avoid_cores(&cores.0)?;
    }
    Ok((registry, key))
}

fn start_local_cluster(arguments: &BenchArguments, workload: &Workload) -> Result<(LocalCluster, TempDir)> {
    let group_size = arguments.replicas.unwrap_or(DEFAULT_GROUP_SIZE);
    let mut group_sizes = vec![group_size; arguments.groups.unwrap_or(DEFAULT_GROUP_COUNT)];
    let (hot_group, hot_group_size) =
        (find_hot_group(group_sizes.len()), arguments.hot_group_replicas.unwrap_or(group_size));
    ensure!(hot_group_size >= group_size, "--hot-group-replicas {hot_group_size} is below --replicas {group_size}");
    group_sizes[hot_group.to_index()] = hot_group_size;

    validate_wipes(workload, group_size)?;

    let mut options = LocalClusterOptions {
        cores: arguments.replica_cores.clone().map_or_else(Vec::new, |cores| cores.0),
        cache_bytes: arguments.cache_bytes,
        read_latency_us: arguments.read_latency_us,
        sync_bytes_per_s: arguments.sync_bytes_per_s,
        enable_partitions: workload
            .faults
            .iter()
            .any(|fault| matches!(fault.kind, FaultKind::Partition | FaultKind::PacketLoss)),
        ..LocalClusterOptions::default()
    };
    let mut reserved_cores = options.cores.clone();
    if let Some(cores) = &arguments.hot_group_cores {
        let members = (0..hot_group_size as u8).map(|member| ReplicaId { group: hot_group, member });
        options.replica_cores = members.zip(cores.0.iter().cycle().map(|core| vec![*core])).collect();
        reserved_cores.extend(&cores.0);
    }
    host::validate_reserved_cores(&reserved_cores)?;

    let parent = arguments.data_dir.clone().unwrap_or_else(std::env::temp_dir);
    let directory = std::fs::create_dir_all(&parent)
        .and_then(|()| tempfile::Builder::new().prefix("ssc-bench-").tempdir_in(&parent));
    let directory =
        directory.with_context(|| format!("cannot create a directory in {}; see --data-dir", parent.display()))?;
    if host::is_in_memory(directory.path()) {
        eprintln!("warning: {} is in memory, so fdatasync costs nothing; pass a disk as --data-dir", parent.display());
    }
    let cluster_directory =
        ClusterDirectory::create(directory.path(), &group_sizes, arguments.base_port, Limits::default())?;
    let cluster = LocalCluster::start(std::env::current_exe()?, cluster_directory, options)?;
    host::avoid_cores(&reserved_cores)?;
    Ok((cluster, directory))
}

/// Returns the group that will host the top-ranked room if `group_count` groups share the slots equally.
fn find_hot_group(group_count: usize) -> GroupId {
    let room: ServiceName = ServiceType::Room.format_name(NAMESPACE, 0).parse().expect("the segments are valid");
    let mut groups = (0..group_count as u16).map(GroupId);
    groups.rfind(|group| Registry::compute_first_slot(*group, group_count) <= room.compute_slot()).unwrap_or_default()
}
