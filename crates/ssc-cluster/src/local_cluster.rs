//! A cluster of replica processes on one host, with fault injection.

mod launcher;
mod replacement;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::num::NonZeroU64;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use ssc_client::{Client, ClientSettings, FileError};
use ssc_node::{PartitionControl, raise_descriptor_limit};
use ssc_transport::Partition;
use ssc_types::{Registry, ReplicaId, ReplicaPhase};
use tokio::task::JoinSet;

use self::launcher::Launcher;
use crate::host_directory::{is_founding_member, list_key_files};
use crate::{ClusterDirectory, ClusterError};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long [`LocalCluster::stop`] waits after SIGTERM before it sends SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_TAIL_BYTES: u64 = 2000;

/// How the replicas of a [`LocalCluster`] run.
#[derive(Clone, Debug, Default)]
pub struct LocalClusterOptions {
    /// The cores to which all replicas are confined. Empty means those of the caller.
    pub cores: Vec<usize>,
    /// Cores of single replicas, instead of `cores`.
    pub replica_cores: BTreeMap<ReplicaId, Vec<usize>>,
    /// The thread counts of single replicas, instead of their share of the cores.
    pub thread_counts: BTreeMap<ReplicaId, usize>,
    /// The size of the state cache of each replica.
    pub cache_bytes: Option<usize>,
    /// The latency of a modelled disk without a page cache.
    pub read_latency_us: Option<u32>,
    /// The highest rate at which a replica fetches state files.
    pub sync_bytes_per_s: Option<NonZeroU64>,
    /// Allows partitions and packet loss. Only fault tests turn it on, because it costs a thread and a descriptor per
    /// replica; see `journal/recovery.md`.
    pub enable_partitions: bool,
}

/// One process per replica of a [`ClusterDirectory`]. They end when this value is dropped or this process dies.
///
/// Any thread may inject faults.
pub struct LocalCluster {
    executable: PathBuf,
    directory: ClusterDirectory,
    options: LocalClusterOptions,
    /// `None` for a replica that was killed or stopped. A child is reaped only under its lock, so its ID stays valid.
    processes: BTreeMap<ReplicaId, Mutex<Option<Process>>>,
    launcher: Launcher,
}

struct Process {
    child: Child,
    is_paused: bool,
    partition_control: Option<PartitionControl>,
}

impl Process {
    fn send_signal(&mut self, signal: Signal) -> std::io::Result<()> {
        if self.child.try_wait()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Waits until all threads have stopped after SIGSTOP, or the process has exited. It does not reap the process.
    fn wait_until_stopped(&mut self) -> std::io::Result<()> {
        if self.child.try_wait()?.is_none() {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), options))?;
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl LocalCluster {
    /// Starts `executable node run ...` for every replica. It does not wait for them to serve.
    pub fn start(
        executable: impl Into<PathBuf>,
        directory: ClusterDirectory,
        options: LocalClusterOptions,
    ) -> Result<Self, ClusterError> {
        raise_descriptor_limit();
        let registry = directory.get_registry().clone();
        let key_owners = list_key_files(&directory.get_path().join("keys")).unwrap_or_default();
        let replicas = registry.iter_replicas().map(|(id, _)| id).chain(key_owners);
        let cluster = Self {
            executable: executable.into(),
            directory,
            options,
            processes: replicas.map(|id| (id, Mutex::default())).collect(),
            launcher: Launcher::start().map_err(|cause| ClusterError::from_system("start a thread", cause))?,
        };
        cluster.processes.keys().try_for_each(|replica| cluster.restart(*replica))?;
        Ok(cluster)
    }

    /// Starts the replicas that `ssc cluster grow` has added to the directory.
    pub fn start_added_replicas(&mut self) -> Result<(), ClusterError> {
        for id in list_key_files(&self.directory.get_path().join("keys")).unwrap_or_default() {
            if !self.processes.contains_key(&id)
                && is_founding_member(self.get_registry(), self.directory.get_path(), id)
            {
                self.processes.insert(id, Mutex::default());
                self.restart(id)?;
            }
        }
        Ok(())
    }

    /// Returns the directory of the cluster.
    pub fn get_directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Returns the registry.
    pub fn get_registry(&self) -> &Arc<Registry> {
        self.directory.get_registry()
    }

    /// Returns the process ID of `replica`, unless it was killed or stopped.
    pub fn get_process_id(&self, replica: ReplicaId) -> Option<u32> {
        self.lock_process(replica).ok()?.as_ref().map(|process| process.child.id())
    }

    /// Waits until every replica that is not killed or paused is serving. It needs a Tokio runtime with timers.
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result<(), ClusterError> {
        let client = Client::new(self.get_registry().clone(), ClientSettings::default())?;
        let is_running = |replica: &ReplicaId| {
            self.lock_process(*replica).is_ok_and(|process| process.as_ref().is_some_and(|process| !process.is_paused))
        };
        let mut pending_replicas = Vec::from_iter(self.processes.keys().copied().filter(is_running));
        let start_time = Instant::now();
        loop {
            let probes =
                JoinSet::from_iter(pending_replicas.iter().map(|&replica| probe_replica(client.clone(), replica)));
            let mut failures = Vec::from_iter(probes.join_all().await.into_iter().filter_map(Result::err));
            self.check_processes()?;
            failures.retain(|(replica, _)| is_running(replica));
            pending_replicas = failures.iter().map(|(replica, _)| *replica).collect();
            let Some((_, example)) = failures.pop() else { return Ok(()) };
            if start_time.elapsed() >= timeout {
                return Err(ClusterError::NotReady { count: pending_replicas.len(), timeout, example });
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns an error with the end of the log if a process has exited although nobody stopped it.
    ///
    /// A replaced member exits by itself, and then counts as stopped. It is still started, because it may be the only one
    /// that has the handover.
    pub fn check_processes(&self) -> Result<(), ClusterError> {
        for &replica in self.processes.keys() {
            let mut slot = self.lock_process(replica)?;
            if let Some(process) = slot.as_mut()
                && let Ok(Some(status)) = process.child.try_wait()
            {
                if self.is_replaced(replica).unwrap_or(false) {
                    *slot = None;
                    continue;
                }
                let log_path = self.directory.get_log_path(replica);
                let log_tail = read_log_tail(&log_path).unwrap_or_else(|error| format!("cannot read it: {error}"));
                return Err(ClusterError::Exited { replica, status, log_path, log_tail });
            }
        }
        Ok(())
    }

    /// Ends `replica` with SIGKILL if it is running, and waits until the process is gone.
    pub fn kill(&self, replica: ReplicaId) -> Result<(), ClusterError> {
        *self.lock_process(replica)? = None;
        Ok(())
    }

    /// Starts `replica` on its data directory, after killing it if it is running.
    pub fn restart(&self, replica: ReplicaId) -> Result<(), ClusterError> {
        let mut process = self.lock_process(replica)?;
        *process = None;
        let cores = self.options.replica_cores.get(&replica).unwrap_or(&self.options.cores);
        let mut command = self.build_command(replica)?;
        let partition_control = self.options.enable_partitions.then(|| PartitionControl::attach_command(&mut command));
        let partition_control =
            partition_control.transpose().map_err(|cause| ClusterError::from_system("create a socket pair", cause))?;
        let child = self.launcher.spawn_process(command, (!cores.is_empty()).then(|| cores.clone()));
        let child = child.map_err(|cause| {
            let core_text = if cores.is_empty() { String::new() } else { format!(" on cores {cores:?}") };
            ClusterError::from_system(format!("start {}{core_text}", self.executable.display()), cause)
        })?;
        *process = Some(Process { child, is_paused: false, partition_control });
        Ok(())
    }

    /// Kills `replica` and deletes its data directory. After [`Self::restart`] it recovers from its peers.
    pub fn wipe(&self, replica: ReplicaId) -> Result<(), ClusterError> {
        let mut process = self.lock_process(replica)?;
        *process = None;
        let path = self.directory.get_data_path(replica);
        match fs::remove_dir_all(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(FileError::new(&path, error).into()),
            _ => Ok(()),
        }
    }

    /// Suspends `replica` with SIGSTOP, and waits until it has stopped.
    pub fn pause(&self, replica: ReplicaId) -> Result<(), ClusterError> {
        self.set_paused(replica, true)
    }

    /// Continues `replica` after [`Self::pause`].
    pub fn resume(&self, replica: ReplicaId) -> Result<(), ClusterError> {
        self.set_paused(replica, false)
    }

    /// Silently cuts all connections of `replica`, until [`Self::heal`] or [`Self::restart`].
    pub fn partition(&self, replica: ReplicaId) -> Result<(), ClusterError> {
        self.set_partition(replica, Partition::All)
    }

    /// Like [`Self::partition`], but the clients that are connected to `replica` still reach it.
    pub fn partition_from_replicas(&self, replica: ReplicaId) -> Result<(), ClusterError> {
        self.set_partition(replica, Partition::Replicas)
    }

    /// Ends the partition of `replica`.
    pub fn heal(&self, replica: ReplicaId) -> Result<(), ClusterError> {
        self.set_partition(replica, Partition::None)
    }

    /// Makes `replica` lose `fraction` of the packets that it receives, until the next call or [`Self::restart`].
    pub fn set_inbound_loss(&self, replica: ReplicaId, fraction: f64) -> Result<(), ClusterError> {
        self.control_network(replica, |control| control.set_packet_loss(None, fraction))
    }

    /// Makes the other replicas that are running lose `fraction` of the packets from `replica`.
    pub fn set_outbound_loss(&self, replica: ReplicaId, fraction: f64) -> Result<(), ClusterError> {
        self.processes.keys().try_for_each(|&peer| {
            match self.control_network(peer, |control| control.set_packet_loss(Some(replica), fraction)) {
                Err(ClusterError::NotRunning(_)) => Ok(()),
                result => result,
            }
        })
    }

    /// Ends all replicas with SIGTERM, or with SIGKILL after 5 s, and waits until the processes are gone.
    pub fn stop(&self) {
        let slots = self.processes.values();
        let mut processes =
            Vec::from_iter(slots.filter_map(|slot| slot.lock().unwrap_or_else(PoisonError::into_inner).take()));
        for process in &mut processes {
            let _ = process.send_signal(Signal::TERM).and_then(|()| process.send_signal(Signal::CONT));
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !processes.is_empty() && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
            processes.retain_mut(|process| matches!(process.child.try_wait(), Ok(None)));
        }
    }

    fn lock_process(&self, replica: ReplicaId) -> Result<MutexGuard<'_, Option<Process>>, ClusterError> {
        let slot = self.processes.get(&replica).ok_or(ClusterError::UnknownReplica(replica))?;
        Ok(slot.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn set_paused(&self, replica: ReplicaId, is_paused: bool) -> Result<(), ClusterError> {
        let mut slot = self.lock_process(replica)?;
        let process = slot.as_mut().ok_or(ClusterError::NotRunning(replica))?;
        process.is_paused = is_paused;
        let result = if is_paused {
            process.send_signal(Signal::STOP).and_then(|()| process.wait_until_stopped())
        } else {
            process.send_signal(Signal::CONT)
        };
        result.map_err(|cause| ClusterError::from_system(format!("signal replica {replica}"), cause))
    }

    fn set_partition(&self, replica: ReplicaId, partition: Partition) -> Result<(), ClusterError> {
        self.control_network(replica, |control| control.set_partition(partition))
    }

    fn control_network(
        &self,
        replica: ReplicaId,
        send_request: impl FnOnce(&mut PartitionControl) -> std::io::Result<()>,
    ) -> Result<(), ClusterError> {
        let mut slot = self.lock_process(replica)?;
        let process = slot.as_mut().filter(|process| !process.is_paused).ok_or(ClusterError::NotRunning(replica))?;
        let result = send_request(process.partition_control.as_mut().ok_or(ClusterError::PartitionsDisabled)?);
        result.map_err(|cause| ClusterError::from_system(format!("change the network of replica {replica}"), cause))
    }

    fn build_command(&self, replica: ReplicaId) -> Result<Command, FileError> {
        let log_path = self.directory.get_log_path(replica);
        let log_file = fs::create_dir_all(log_path.parent().expect("a log file is in a directory"))
            .and_then(|()| File::options().create(true).append(true).open(&log_path))
            .map_err(|error| FileError::new(&log_path, error))?;
        let mut command = Command::new(&self.executable);
        command.args(["node", "run", "--cluster"]).arg(self.directory.get_cluster_path());
        command.args([format!("--replica={replica}"), format!("--parent-pid={}", std::process::id())]);
        command.args(self.options.thread_counts.get(&replica).map(|count| format!("--threads={count}")));
        command.args(self.options.cache_bytes.map(|cache_bytes| format!("--cache-bytes={cache_bytes}")));
        command.args(self.options.read_latency_us.map(|latency_us| format!("--read-latency-us={latency_us}")));
        command.args(self.options.sync_bytes_per_s.map(|rate| format!("--sync-bytes-per-s={rate}")));
        // In a process group of its own, a replica does not see the terminal's Ctrl-C before its parent does.
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log_file).process_group(0);
        Ok(command)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Fails with a description of `replica` unless it is serving.
async fn probe_replica(client: Client, replica: ReplicaId) -> Result<(), (ReplicaId, String)> {
    match client.get_status(replica).await {
        Ok(status) if status.phase == ReplicaPhase::Serving => Ok(()),
        Ok(status) => Err((replica, format!("replica {replica} is in phase {:?}", status.phase))),
        Err(error) => Err((replica, error.to_string())),
    }
}

fn read_log_tail(path: &Path) -> std::io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    let mut tail = Vec::new();
    file.read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).trim_end().into())
}
