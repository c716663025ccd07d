//! Runs `ssc dev` in a temporary directory, and other commands against it.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use ssc_client::{Client, ClientSettings, SigningKey, load_registry, load_signing_key};
use ssc_cluster::ClusterDirectory;
use ssc_types::{GroupId, Limits, Registry};
use tempfile::TempDir;

pub const SSC: &str = env!("CARGO_BIN_EXE_ssc");
pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
pub const COUNTER_MODULE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/modules/counter.wasm");
pub const TEST_MODULE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/modules/test-service.wasm");
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns a command that runs in `directory` and ignores the user's cluster and key.
pub fn build_command(program: &str, directory: &Path) -> Command {
    let mut command = Command::new(program);
    command.current_dir(directory).env_remove("SSC_CLUSTER").env_remove("SSC_KEY").stdin(Stdio::null());
    command
}

pub fn run_ssc(directory: &Path, arguments: &[&str]) -> Output {
    build_command(SSC, directory).args(arguments).output().unwrap().into()
}

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !is_done() {
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[derive(Debug)]
pub struct Output {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl From<std::process::Output> for Output {
    fn from(output: std::process::Output) -> Self {
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { exit_code: output.status.code(), stdout, stderr }
    }
}

impl Output {
    /// Returns the status of each replica of `group` in the output of `ssc status --json`.
    pub fn parse_statuses(&self, group: usize) -> Vec<Value> {
        let report: Value = serde_json::from_str(&self.stdout).unwrap();
        report["groups"][group]["replicas"]
            .as_array()
            .unwrap()
            .iter()
            .map(|replica| replica["status"].clone())
            .collect()
    }

    /// Returns the last line as JSON.
    #[track_caller]
    pub fn parse_json(&self, expected_exit_code: i32) -> Value {
        assert_eq!(self.exit_code, Some(expected_exit_code), "{self:#?}");
        serde_json::from_str(self.stdout.lines().last().unwrap_or_default()).unwrap_or_else(|_| panic!("{self:#?}"))
    }

    #[track_caller]
    pub fn assert_error(&self, expected_exit_code: i32, expected_text: &str) {
        let is_expected = self.exit_code == Some(expected_exit_code) && self.stderr.contains(expected_text);
        assert!(is_expected, "expected exit code {expected_exit_code} and {expected_text:?}: {self:#?}");
    }
}

/// A child that gets SIGTERM when it is dropped.
pub struct Process(Option<Child>);

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        Self(Some(command.stdout(Stdio::piped()).spawn().unwrap()))
    }

    pub fn get_id(&self) -> u32 {
        self.0.as_ref().unwrap().id()
    }

    pub fn take_stdout(&mut self) -> BufReader<ChildStdout> {
        BufReader::new(self.0.as_mut().unwrap().stdout.take().unwrap())
    }

    pub fn has_exited(&mut self) -> bool {
        self.0.as_mut().unwrap().try_wait().unwrap().is_some()
    }

    pub fn has_failed(&mut self) -> bool {
        self.0.as_mut().unwrap().try_wait().unwrap().is_some_and(|status| !status.success())
    }

    pub fn wait_for_exit(mut self) -> Output {
        wait_until("the process exits", || self.has_exited());
        self.0.take().unwrap().wait_with_output().unwrap().into()
    }

    pub fn stop(mut self, signal: Signal) -> Output {
        let child = self.0.take().unwrap();
        kill_process(Pid::from_child(&child), signal).unwrap();
        child.wait_with_output().unwrap().into()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take() {
            let _ = kill_process(Pid::from_child(&child), Signal::TERM);
            let _ = child.wait();
        }
    }
}

pub struct Cluster {
    dev_process: Option<Process>,
    /// The process of each replica that is not replaced, in the order of the registry.
    pub replica_pids: Vec<Pid>,
    /// The environment variables of `ssc dev` and its replicas.
    pub dev_environment: Vec<(&'static str, PathBuf)>,
    directory: TempDir,
    added_ports: std::sync::OnceLock<ssc_node::PortReservation>,
    block_listeners: std::sync::Mutex<Vec<std::net::TcpListener>>,
}

impl Cluster {
    /// Returns a cluster that is not yet created.
    pub fn prepare() -> Self {
        Self {
            dev_process: None,
            replica_pids: Vec::new(),
            dev_environment: Vec::new(),
            directory: TempDir::new().unwrap(),
            added_ports: Default::default(),
            block_listeners: Default::default(),
        }
    }

    pub fn start(group_count: usize, group_size: usize) -> Self {
        let mut cluster = Self::prepare();
        cluster.start_dev(&["--groups", &group_count.to_string(), "--replicas", &group_size.to_string()]);
        cluster
    }

    pub fn start_with_limits(group_sizes: &[usize], limits: Limits) -> Self {
        let mut cluster = Self::prepare();
        cluster.create_directory(group_sizes, limits);
        cluster.start_dev(&[]);
        cluster
    }

    pub fn start_dev(&mut self, options: &[&str]) {
        let log_file = std::fs::File::create(self.get_path("dev.log")).unwrap();
        let mut process = Process::spawn(
            self.build_command()
                .envs(self.dev_environment.clone())
                .args(["dev", "--json"])
                .args(options)
                .stderr(log_file),
        );
        let event: Value = serde_json::from_str(&process.take_stdout().lines().next().unwrap().unwrap()).unwrap();
        assert_eq!(event["event"], "ready", "{event}");
        let replicas = event["replicas"].as_array().unwrap().iter();
        self.replica_pids = replicas.filter_map(|replica| Pid::from_raw(replica["pid"].as_i64()? as i32)).collect();
        self.dev_process = Some(process);
        self.hold_port_blocks();
    }

    /// Keeps other tests from the ports of the groups up to the added `last_group` while their replicas are down.
    pub fn reserve_added_ports(&self, last_group: u16) {
        let key_path = self.get_path(&format!(".ssc/keys/{last_group}.0.key"));
        let (_, history) = ssc_node::load_replica_history(&self.get_path(".ssc/cluster.toml"), &key_path).unwrap();
        let members = history.get_registry().iter_replicas();
        let ports = members.map(|(_, member)| member.address.rsplit_once(':').unwrap().1.parse().unwrap());
        self.added_ports.set(ssc_node::PortReservation::reserve_ports(&Vec::from_iter(ports))).unwrap();
    }

    pub fn stop_dev(&mut self, signal: Signal) -> Output {
        self.dev_process.take().unwrap().stop(signal)
    }

    pub fn create_directory(&self, group_sizes: &[usize], limits: Limits) {
        let _directory = ClusterDirectory::create(self.get_path(".ssc"), group_sizes, 0, limits).unwrap();
        self.hold_port_blocks();
    }

    /// Listens on the last port of each block of the cluster. Unlike a reservation, that can overlap with the process that
    /// has chosen the block, and no other cluster chooses a block with a used port.
    pub fn hold_port_blocks(&self) {
        let mut listeners = self.block_listeners.lock().unwrap();
        if listeners.is_empty()
            && let Ok(registry) = load_registry(self.get_path(".ssc/cluster.toml"))
        {
            let members = registry.iter_replicas();
            let ports = members.filter_map(|(_, member)| member.address.rsplit_once(':')?.1.parse::<u16>().ok());
            let last_ports = ports.map(|port| port | (ssc_node::PortReservation::BLOCK_SIZE - 1));
            listeners.extend(last_ports.filter_map(|port| std::net::TcpListener::bind(("127.0.0.1", port)).ok()));
        }
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    pub fn build_command(&self) -> Command {
        build_command(SSC, self.directory.path())
    }

    pub fn run(&self, arguments: &[&str]) -> Output {
        let output: Output = run_ssc(self.directory.path(), arguments);
        self.hold_port_blocks();
        output
    }

    pub fn run_with_input(&self, arguments: &[&str], input: &str) -> Output {
        let mut command = self.build_command();
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        child.wait_with_output().unwrap().into()
    }

    pub fn load_registry(&self) -> Registry {
        load_registry(self.get_path(".ssc/cluster.toml")).unwrap()
    }

    pub fn load_key(&self) -> SigningKey {
        load_signing_key(self.get_path(".ssc/developer.key")).unwrap()
    }

    pub fn create_client(&self) -> Client {
        Client::new(self.load_registry().into(), ClientSettings::default()).unwrap()
    }

    /// Returns a name that starts with `dev/PREFIX` and belongs to `group`.
    pub fn find_name(&self, prefix: &str, group: u16) -> String {
        let (registry, mut names) = (self.load_registry(), (0..).map(|index| format!("dev/{prefix}{index}")));
        names.find(|name| registry.route_service(&name.parse().unwrap()) == GroupId(group)).unwrap()
    }

    #[track_caller]
    pub fn deploy(&self, prefix: &str, group: u16, module: &str) -> Service<'_> {
        let service = self.open_service(prefix, group);
        assert_eq!(self.run(&["deploy", &service.name, module, "--json"]).parse_json(0)["group"], group);
        service
    }

    pub fn open_service(&self, prefix: &str, group: u16) -> Service<'_> {
        Service { cluster: self, name: self.find_name(prefix, group) }
    }

    /// Returns the status of each replica of `group`, or null for one that is unreachable.
    pub fn fetch_statuses(&self, group: usize) -> Vec<Value> {
        self.run(&["status", "--json"]).parse_statuses(group)
    }
}

/// Returns the text logs below `directory`. It follows no link.
fn list_log_files(directory: &std::path::Path) -> Vec<std::path::PathBuf> {
    let list_entry = |entry: std::fs::DirEntry| match entry.path() {
        path if entry.file_type().is_ok_and(|kind| kind.is_dir()) => list_log_files(&path),
        path => Vec::from_iter(path.extension().is_some_and(|extension| extension == "log").then_some(path)),
    };
    std::fs::read_dir(directory).into_iter().flatten().flatten().flat_map(list_entry).collect()
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for path in list_log_files(self.directory.path()) {
            let log = std::fs::read_to_string(&path).unwrap_or_default();
            let lines = Vec::from_iter(log.lines());
            if std::thread::panicking() {
                eprintln!("--- {}\n{}", path.display(), lines[lines.len().saturating_sub(10)..].join("\n"));
            } else {
                assert!(!log.contains("the second execution of a block matches"), "{}:\n{log}", path.display());
            }
        }
    }
}

pub struct Service<'a> {
    cluster: &'a Cluster,
    pub name: String,
}

impl Service<'_> {
    pub fn run(&self, command: &str, method: &str, argument: Value) -> Output {
        self.cluster
            .run_with_input(&[command, &self.name, method, "-", "--json", "--timeout-s=120"], &argument.to_string())
    }

    /// Returns the reply, which must not be an `Err`.
    #[track_caller]
    pub fn call(&self, method: &str, argument: Value) -> Value {
        self.run("call", method, argument).parse_json(0)["reply"].take()
    }

    /// Returns the content of an `Err` reply.
    #[track_caller]
    pub fn call_expecting_error(&self, method: &str, argument: Value) -> Value {
        self.run("call", method, argument).parse_json(3)["reply"]["Err"].take()
    }

    #[track_caller]
    pub fn query(&self, method: &str, argument: Value) -> Value {
        self.run("query", method, argument).parse_json(0)["reply"].take()
    }

    /// Returns the log of a test service without the line that `init` wrote.
    #[track_caller]
    pub fn list_lines(&self) -> Vec<String> {
        serde_json::from_value::<Vec<String>>(self.query("list_lines", json!([]))).unwrap().split_off(1)
    }
}
