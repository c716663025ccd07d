//! Runs all replicas of one host, each in its own process, and restarts those that exit and still have a key file.

use std::io::{self, BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, Command, Stdio};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use ssc_node::{NodeArguments, NodeError};
use ssc_transport::compute_backoff;
use ssc_types::ReplicaId;

use crate::HostDirectory;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const INITIAL_RESTART_DELAY: Duration = Duration::from_millis(200);
/// A process that runs for this long also resets the delay.
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);

struct Process {
    child: Child,
    log_thread: JoinHandle<()>,
}

struct SupervisedReplica {
    id: ReplicaId,
    command: Command,
    key_path: PathBuf,
    process: Option<Process>,
    /// When the process started, or when the next one starts.
    start_time: Instant,
    failure_count: u32,
}

/// Blocks until SIGINT or SIGTERM. The replicas end with this process, also if it is killed.
pub(crate) fn supervise_replicas(arguments: &NodeArguments) -> Result<(), NodeError> {
    let mut signals =
        Signals::new([SIGINT, SIGTERM]).map_err(|cause| NodeError::from_system("handle signals", cause))?;
    let mut directory = HostDirectory::open_partially(&arguments.cluster, arguments.host.data_dir.as_deref())?;
    // Once the file is replaced, Linux appends " (deleted)" to this path.
    let executable =
        std::env::current_exe().map_err(|cause| NodeError::from_system("find the own executable", cause))?;
    let create_replica = |directory: &HostDirectory, id| {
        let command = build_command(&executable, arguments, directory, id);
        let key_path = directory.get_key_path(id);
        SupervisedReplica { id, command, key_path, process: None, start_time: Instant::now(), failure_count: 0 }
    };
    let mut replicas = Vec::from_iter(directory.get_replicas().iter().map(|id| create_replica(&directory, *id)));
    let mut is_interrupted = loop {
        if let Some(signal) = signals.pending().next() {
            break signal == SIGINT;
        }
        for id in directory.add_new_replicas() {
            replicas.push(create_replica(&directory, id));
        }
        replicas.iter_mut().for_each(SupervisedReplica::restart_if_due);
        std::thread::sleep(POLL_INTERVAL);
    };

    let mut processes = Vec::from_iter(replicas.into_iter().filter_map(|replica| replica.process));
    for process in &processes {
        let _ = kill_process(Pid::from_child(&process.child), Signal::TERM);
    }
    for mut process in processes.drain(..) {
        while matches!(process.child.try_wait(), Ok(None)) {
            if signals.pending().any(|signal| signal == SIGINT) && std::mem::replace(&mut is_interrupted, true) {
                return Err(NodeError::Interrupted);
            }
            std::thread::sleep(POLL_INTERVAL / 20);
        }
        let _ = process.log_thread.join();
    }
    Ok(())
}

impl SupervisedReplica {
    fn restart_if_due(&mut self) {
        let cause = match self.process.as_mut().map(|process| process.child.try_wait()) {
            Some(Ok(None)) => return,
            Some(Ok(Some(status))) => format!("exited ({status})"),
            Some(Err(error)) => format!("cannot be observed: {error}"),
            None if Instant::now() < self.start_time => return,
            // The operator deletes the key file of a replica that was replaced, dropped or retired.
            None if matches!(self.key_path.try_exists(), Ok(false)) => return,
            None => match self.start_process() {
                Ok(()) => return,
                Err(error) => format!("cannot start: {error}"),
            },
        };
        if self.start_time.elapsed() >= MAX_RESTART_DELAY {
            self.failure_count = 0;
        }
        let delay = compute_backoff(INITIAL_RESTART_DELAY, MAX_RESTART_DELAY, self.failure_count);
        tracing::error!("replica {} {cause}; restarting it in {delay:.1?}", self.id);
        (self.process, self.start_time) = (None, Instant::now() + delay);
        self.failure_count = self.failure_count.saturating_add(1);
    }

    fn start_process(&mut self) -> io::Result<()> {
        let (id, mut child) = (self.id, self.command.spawn()?);
        let log = child.stderr.take().expect("standard error is a pipe");
        let log_thread = std::thread::Builder::new().name("ssc-log".into()).spawn(move || forward_log(id, log));
        let log_thread = log_thread.inspect_err(|_| drop(child.kill().and_then(|()| child.wait())))?;
        tracing::info!("replica {id} runs as process {}", child.id());
        (self.process, self.start_time) = (Some(Process { child, log_thread }), Instant::now());
        Ok(())
    }
}

fn build_command(executable: &Path, arguments: &NodeArguments, directory: &HostDirectory, id: ReplicaId) -> Command {
    let mut command = Command::new(executable);
    command.args(["node", "run", "--replica", &id.to_string(), "--parent-pid", &std::process::id().to_string()]);
    command.arg("--cluster").arg(&arguments.cluster).arg("--data-dir").arg(directory.get_data_path(id));
    command.args(arguments.host.listen_ip.map(|ip| format!("--listen-ip={ip}")));
    command.args(arguments.broadcast_votes.then_some("--broadcast-votes"));
    if let Some(first_port) = arguments.metrics_port {
        let offset = directory.get_replicas().iter().take_while(|replica| **replica != id).count();
        let port = if first_port == 0 { 0 } else { usize::from(first_port) + offset };
        command.args([format!("--metrics-port={port}"), format!("--metrics-ip={}", arguments.metrics_ip)]);
        if let Some(path) = &arguments.metrics_token_file {
            command.arg("--metrics-token-file").arg(path);
        }
    }
    if let Some(path) = &arguments.release_dir {
        command.arg("--release-dir").arg(path);
    }
    command.args(arguments.threads.map(|count| format!("--threads={count}")));
    command.args(arguments.memory_bytes.map(|bytes| format!("--memory-bytes={bytes}")));
    command.args(arguments.read_latency_us.map(|latency_us| format!("--read-latency-us={latency_us}")));
    command.args(arguments.cache_bytes.map(|bytes| format!("--cache-bytes={bytes}")));
    command.args(arguments.sync_bytes_per_s.map(|rate| format!("--sync-bytes-per-s={rate}")));
    // In its own process group, a replica does not get a terminal's SIGINT in addition to the supervisor's SIGTERM.
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).process_group(0);
    command
}

/// Copies each line of `log` to standard error, after the ID of its replica. A JSON line has that ID already.
fn forward_log(id: ReplicaId, log: ChildStderr) {
    let prefix = if ssc_node::is_log_format_json() { String::new() } else { format!("[{id}] ") };
    for line in BufReader::new(log).split(b'\n').map_while(Result::ok) {
        ssc_node::queue_log_line(format!("{prefix}{}\n", String::from_utf8_lossy(&line)).into_bytes());
    }
}
