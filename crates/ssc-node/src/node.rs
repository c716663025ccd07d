//! The start and the end of a replica process.

use std::io::{self, ErrorKind};
use std::net::ToSocketAddrs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::iterator::Signals;
use ssc_client::{FileError, RegistryHistory, load_secret_file};
use ssc_replica::{MemberKeys, Replica, ReplicaConfig, ReplicaError, ReplicaSettings};
use ssc_transport::{Endpoint, EndpointSettings};
use ssc_types::{Registry, ReplicaId};

use crate::data_directory::{DirectoryVersion, claim_data_directory, lock_data_directory, read_directory_version};
use crate::error::is_out_of_space;
use crate::event_loop::{Clock, EventLoop};
use crate::full_disk::{SpaceWaiter, build_unopened_status};
use crate::halt::HaltedNode;
use crate::host_layout::{build_data_path, build_key_path};
use crate::key_file::KeyFile;
use crate::lanes::Lanes;
use crate::listen_address::choose_listen_address;
use crate::memory::size_caches;
use crate::monitoring::{BearerToken, DetailsRequests, start_monitoring_server};
use crate::partition::start_partition_listener;
use crate::process::STACK_BYTES;
use crate::registry::{RegistryFollower, check_retirement, find_replica_genesis, restore_replica_history};
use crate::release::{self, Releases, TrialRunner};
use crate::resource_limits::{DescriptorBudget, raise_address_space_limit};
use crate::threads::ThreadBudget;
use crate::write_check::check_data_directory;
use crate::{NodeArguments, NodeError, raise_descriptor_limit};

/// How long a node waits for its port and its data directory, which its killed predecessor may still hold.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(2);
const TAKEOVER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Half as many as execution uses, so a checkpoint gets a third of a saturated disk.
const JOB_READ_THREAD_COUNT: usize = 16;

/// Runs replica `id` in this process until SIGINT or SIGTERM, or until the binary of a later version takes it over.
pub fn run_replica_process(arguments: NodeArguments, id: ReplicaId) -> Result<(), NodeError> {
    release::check_expected_version()?;
    let (releases, is_signalled) = (Releases::new(&arguments), Arc::new(AtomicBool::new(false)));
    let build_error = |cause| NodeError::from_system("handle signals", cause);
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_signalled.clone()).map_err(build_error)?;
    }
    let result = run_own_version(arguments, id);
    let Err(NodeError::LaterVersion(version)) = result else { return result };
    // The next binary would not learn of a signal that this one handles.
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, Arc::new(true.into())).map_err(build_error)?;
    }
    if is_signalled.load(Ordering::Relaxed) { Ok(()) } else { Err(releases.switch_to(version)) }
}

fn run_own_version(arguments: NodeArguments, id: ReplicaId) -> Result<(), NodeError> {
    let mut signals =
        Signals::new([SIGINT, SIGTERM]).map_err(|cause| NodeError::from_system("handle signals", cause))?;
    // A write beyond the file size limit then fails with an error, like one to a full disk.
    signal_hook::flag::register(SIGXFSZ, Arc::default())
        .map_err(|cause| NodeError::from_system("handle signals", cause))?;
    raise_address_space_limit()?;
    let (mut config, history) = load_config(&arguments, id)?;
    if let Some(trial_path) = release::find_trial_path() {
        create_endpoint(&mut config)?;
        arguments.metrics_port.map(|_| load_metrics_token(&arguments)).transpose()?;
        return Ok(release::run_requested_trial(&mut config, &arguments.get_data_path(id), &trial_path)?);
    }
    let mut version =
        release::find_key_version(&config.keys, &config).max(history.get_registry().get_group_version(id.group));
    if let Ok(DirectoryVersion::Upgradable(directory_version)) = read_directory_version(&arguments.get_data_path(id)) {
        version = version.max(directory_version);
    }
    if version > config.protocol_version {
        return Err(NodeError::LaterVersion(version));
    }
    let endpoint = create_endpoint(&mut config)?;
    if arguments.enable_partitions {
        start_partition_listener(endpoint.get_partition_switch())
            .map_err(|cause| NodeError::from_system("start the partition thread", cause))?;
    }
    let (waker, is_stopping) = (endpoint.get_waker(), Arc::new(AtomicBool::new(false)));

    let (signal_guard, stop_flag) = (SignalGuard(signals.handle()), is_stopping.clone());
    let thread = std::thread::Builder::new().name("ssc-event-loop".into()).stack_size(STACK_BYTES).spawn(move || {
        let _signal_guard = signal_guard;
        let _allocation_cache = ssc_allocator::ThreadCache::enable();
        run_replica(&arguments, &config, &history, endpoint, &stop_flag)
    });
    let thread = thread.map_err(|cause| NodeError::from_system("start the event loop", cause))?;
    let mut is_interrupted = false;
    for signal in &mut signals {
        // A service manager and a supervisor may each send SIGTERM for the same stop.
        if signal == SIGINT && std::mem::replace(&mut is_interrupted, true) {
            return Err(NodeError::Interrupted);
        }
        is_stopping.store(true, Ordering::Relaxed);
        tracing::info!("stopping on signal {signal}");
        let _ = waker.wake();
    }
    thread.join().map_err(|payload| NodeError::from_panic("ssc-event-loop", &*payload))?
}

/// Ends the wait for signals when the event loop ends, also by a panic.
struct SignalGuard(signal_hook::iterator::Handle);

impl Drop for SignalGuard {
    fn drop(&mut self) {
        self.0.close();
    }
}

fn get_cluster_directory(arguments: &NodeArguments) -> &Path {
    arguments.cluster.parent().unwrap_or(Path::new(""))
}

/// Reads the keys at `key_path`, which must be those of replica `id` in `registry`, the genesis of its group.
pub fn load_replica_keys(
    registry: &Registry,
    cluster_path: &Path,
    id: ReplicaId,
    key_path: &Path,
) -> Result<MemberKeys, FileError> {
    if registry.get_member(id).is_none() && !key_path.exists() {
        return Err(FileError::new(cluster_path, format_args!("the cluster has no replica {id}")));
    }
    let keys: MemberKeys = load_secret_file(key_path)?;
    if keys.restore_history(registry.clone(), id).is_none() {
        let cause = format_args!("these are not the keys of replica {id} in {}", cluster_path.display());
        return Err(FileError::new(key_path, cause));
    }
    Ok(keys)
}

impl NodeArguments {
    /// Returns the path of the key file of replica `id`.
    pub fn get_key_path(&self, id: ReplicaId) -> std::path::PathBuf {
        self.host.key_file.clone().unwrap_or_else(|| build_key_path(get_cluster_directory(self), id))
    }

    fn get_data_path(&self, id: ReplicaId) -> std::path::PathBuf {
        self.host.data_dir.clone().unwrap_or_else(|| build_data_path(get_cluster_directory(self), id))
    }
}

fn load_config(arguments: &NodeArguments, id: ReplicaId) -> Result<(ReplicaConfig, RegistryHistory), NodeError> {
    let key_path = arguments.get_key_path(id);
    let history = restore_replica_history(&arguments.cluster, &key_path)?;
    check_retirement(&history, id, &key_path, &arguments.get_data_path(id))?;
    let registry = find_replica_genesis(&history, &arguments.cluster, id)?;
    let keys = load_replica_keys(&registry, &arguments.cluster, id, &key_path)?;
    let mut settings = ReplicaSettings::default();
    settings.consensus.broadcasts_votes = arguments.broadcast_votes;
    size_caches(&mut settings, arguments, history.get_registry(), id);
    settings.tree.sleep = Some(std::thread::sleep);
    settings.tree.read_thread_count = JOB_READ_THREAD_COUNT;
    settings.sync.max_bytes_per_s = arguments.sync_bytes_per_s;
    Ok((ReplicaConfig { registry, id, protocol_version: ssc_replica::get_build_version(), keys, settings }, history))
}

/// Divides the descriptors between the state files of `config` and the connections of the returned endpoint.
fn create_endpoint(config: &mut ReplicaConfig) -> Result<Endpoint, NodeError> {
    let mut settings = EndpointSettings {
        protocol_version: config.protocol_version,
        execution_fingerprint: crate::get_execution_fingerprint(),
        ..Default::default()
    };
    let (descriptor_limit, registry) = (raise_descriptor_limit(), &config.registry);
    let member_count = registry.groups[config.id.group.to_index()].members.len();
    let budget = DescriptorBudget::divide_limit(descriptor_limit, member_count, registry.iter_replicas().count())?;
    if budget.client_count < settings.max_client_count {
        tracing::warn!("the limit of {descriptor_limit} descriptors allows only {} clients", budget.client_count);
    }
    (settings.max_handshake_count, settings.max_client_count) = (budget.handshake_count, budget.client_count);
    config.settings.tree.max_open_files = budget.table_count;
    Endpoint::new(config.registry.clone(), Some((config.id, &config.keys.identity)), settings)
        .map_err(NodeError::Transport)
}

/// Runs the replica until `is_stopping` is set, and opens it again whenever it has halted.
fn run_replica(
    arguments: &NodeArguments,
    config: &ReplicaConfig,
    history: &RegistryHistory,
    mut endpoint: Endpoint,
    is_stopping: &AtomicBool,
) -> Result<(), NodeError> {
    let (id, clock) = (config.id, Clock::start());
    let (key, key_path) = (config.keys.identity.get_public_key(), arguments.get_key_path(id));
    let data_path = arguments.get_data_path(id);
    let (mut space_waiter, mut details_requests, mut is_listening) = (SpaceWaiter::default(), None, false);
    let mut history = history.clone();
    loop {
        let replica = match open_replica(arguments, config.clone(), &history, clock, is_listening, is_stopping) {
            Ok((mut replica, key_file)) => {
                replica.merge_history(clock.read_time(), &history);
                history = replica.get_history().clone();
                Some((replica, key_file))
            }
            Err(error @ NodeError::DiskFull(_)) => {
                tracing::error!("{error}");
                // As in an open replica, a handover in the key file may be the only record that lists this member.
                if let Some(mut key_history) = config.keys.restore_history(config.registry.clone(), id) {
                    key_history.merge(&history);
                    history = key_history;
                }
                None
            }
            Err(error) => return Err(error),
        };
        endpoint.merge_history(&history);
        let follower = RegistryFollower::new(id, key, &key_path, &data_path, &history);
        // Until now a dial is refused at once, instead of waiting in the backlog while the log is read.
        if !std::mem::replace(&mut is_listening, true) {
            details_requests = start_listeners(arguments, config, &follower, &mut endpoint)?;
        }
        let mut node = if let Some((replica, key_file)) = replica {
            let lanes =
                Lanes::start(&endpoint.get_waker(), ThreadBudget::detect(arguments, history.get_registry(), id))
                    .map_err(|cause| NodeError::from_system("start a job lane", cause))?;
            let files = (data_path.clone(), key_file, TrialRunner::new(Releases::new(arguments)));
            match EventLoop::new(clock, endpoint, lanes, replica, follower, files, details_requests).run(is_stopping)? {
                Some(node) => node,
                None => return Ok(()),
            }
        } else {
            HaltedNode {
                endpoint,
                follower,
                details_requests,
                status: build_unopened_status(id, history.get_registry()),
            }
        };
        if node.status.phase == ssc_types::ReplicaPhase::DiskFull {
            space_waiter.wait_for_space(&mut node, &data_path, is_stopping)?;
        }
        if is_stopping.load(Ordering::Relaxed) {
            return Ok(());
        }
        HaltedNode { endpoint, details_requests, .. } = node;
        history = endpoint.get_history().clone();
    }
}

fn open_replica(
    arguments: &NodeArguments,
    mut config: ReplicaConfig,
    history: &RegistryHistory,
    clock: Clock,
    is_reopening: bool,
    is_stopping: &AtomicBool,
) -> Result<(Replica, KeyFile), NodeError> {
    let data_path = &arguments.get_data_path(config.id);
    let convert_error = |error| {
        if is_out_of_space(&error) { NodeError::DiskFull(error.to_string()) } else { NodeError::DataDirectory(error) }
    };
    let file_system =
        retry_while_held(ErrorKind::WouldBlock, || lock_data_directory(data_path)).map_err(convert_error)?;
    release::remove_trial_directory(data_path);

    config.settings.cpu_clock = Some(crate::process::measure_thread_cpu_time);
    config.settings.modules.code_cache = crate::code_directory::open_code_cache(data_path, config.id);
    // The process that held the directory may have stored a secret or a share since the key file was first read.
    config.keys =
        load_replica_keys(&config.registry, &arguments.cluster, config.id, &arguments.get_key_path(config.id))?;
    let file_system = Arc::new(file_system);
    let mut key_file = KeyFile::open(arguments.get_key_path(config.id), file_system.clone(), &mut config.keys);
    if release::adopt_upgrade(&mut config, history)? {
        key_file.save_keys(&config.keys)?;
    }
    claim_data_directory(data_path, &file_system).map_err(convert_error)?;
    // Only at the start is a read-only directory a mistake of the setup.
    check_data_directory(data_path, &*file_system)
        .map_err(|error| if is_reopening { NodeError::DiskFull(error.to_string()) } else { error.into() })?;
    let file_system: Arc<dyn ssc_store::FileSystem> = match arguments.read_latency_us {
        Some(latency_us) => {
            Arc::new(ssc_store::SlowReadFileSystem::new(file_system, Duration::from_micros(latency_us.into())))
        }
        None => file_system,
    };
    let open_with_config = |config| {
        let random_source = ssc_crypto::RandomSource::OperatingSystem(crate::snapshot_detector::get_memory_generation);
        Replica::open(config, file_system.clone(), random_source, clock.read_time())
    };
    let mut result = open_with_config(config.clone());
    if matches!(result, Err(ReplicaError::Store(ssc_store::StoreError::UnreadableSegment(_))))
        && crate::unreadable_log::wait_for_serving_quorum(history, config.id, is_stopping)
            .map_err(|cause| NodeError::from_system("ask whether the group serves", cause))?
    {
        config.settings.log.may_erase_unreadable_pages = true;
        result = open_with_config(config.clone());
    }
    if let Err(ReplicaError::StaleKeyFile(_, epoch)) = result {
        let mut history = history.clone();
        let has_epoch = |history: &RegistryHistory| history.get_registry().get_scope(config.id.group).epoch >= epoch;
        if !has_epoch(&history) {
            release::fetch_records(&mut history)
                .map_err(|cause| NodeError::from_system("fetch the registry", cause))?;
        }
        if has_epoch(&history) {
            tracing::warn!(
                epoch,
                "the key file is older than the data directory, and gets the handovers of the registry"
            );
            config.keys.adopt_handovers(&history, config.id.group);
            key_file.save_keys(&config.keys)?;
            result = open_with_config(config);
        }
    }
    result
        .map(|replica| (replica, key_file))
        .map_err(|error| NodeError::from_replica(error, |error| FileError::new(data_path, error).into()))
}

fn load_metrics_token(arguments: &NodeArguments) -> Result<BearerToken, FileError> {
    let default_path = || get_cluster_directory(arguments).join("metrics.token");
    BearerToken::load_or_create(&arguments.metrics_token_file.clone().unwrap_or_else(default_path))
}

/// Accepts replicas and clients, starts the monitoring server if there is one, and returns its requests.
fn start_listeners(
    arguments: &NodeArguments,
    ReplicaConfig { registry, id, .. }: &ReplicaConfig,
    follower: &RegistryFollower,
    endpoint: &mut Endpoint,
) -> Result<Option<DetailsRequests>, NodeError> {
    if let Some(public_address) = follower.find_own_address() {
        let address = &choose_listen_address(&arguments.host, public_address, endpoint.get_history().get_registry());
        let bound_address = retry_while_held(ErrorKind::AddrInUse, || listen_at(endpoint, address))
            .map_err(|cause| NodeError::from_system(format!("listen at {address}"), cause))?;
        tracing::info!("replica {id} of cluster {} listens at {bound_address}", registry.cluster);
    }

    let start_server = |port| {
        let address = (arguments.metrics_ip, port).into();
        let token = load_metrics_token(arguments)?;
        let start = || start_monitoring_server(address, Arc::clone(registry), token.clone(), endpoint.get_waker());
        retry_while_held(ErrorKind::AddrInUse, start)
            .map_err(|cause| NodeError::from_system(format!("serve metrics at {address}"), cause))
    };
    arguments.metrics_port.map(start_server).transpose()
}

/// Listens at the first address of the name that belongs to this host.
fn listen_at(endpoint: &mut Endpoint, address: &str) -> io::Result<std::net::SocketAddr> {
    let mut result = Err(io::Error::other("the host name has no address"));
    for address in address.to_socket_addrs()? {
        result = endpoint.listen(address);
        if result.as_ref().err().is_none_or(|error| error.kind() == ErrorKind::AddrInUse) {
            break;
        }
    }
    result
}

/// Repeats `acquire` for a short time while it fails with `held_kind`, because an earlier process is still exiting.
fn retry_while_held<T>(held_kind: ErrorKind, mut acquire: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let (deadline, mut has_logged) = (Instant::now() + TAKEOVER_TIMEOUT, false);
    loop {
        match acquire() {
            Err(error) if error.kind() == held_kind && Instant::now() < deadline => {
                if !std::mem::replace(&mut has_logged, true) {
                    tracing::info!("waiting up to {TAKEOVER_TIMEOUT:?} for an earlier process to exit");
                }
                std::thread::sleep(TAKEOVER_POLL_INTERVAL)
            }
            result => return result,
        }
    }
}
