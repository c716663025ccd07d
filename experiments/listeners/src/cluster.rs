//! One group from `ssc dev`, and gateways in processes of their own. The variable `SSC` names the binary.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use ssc_client::{Client, ClientSettings, SigningKey, load_registry, load_signing_key};
use ssc_types::Bytes;

const MODULE: &[u8] = include_bytes!("../../../examples/modules/test-service.wasm");
/// The unit of the CPU times in `/proc`.
const TICK_DURATION_S: f64 = 0.01;

/// A child that is terminated when this is dropped.
pub struct Process {
    pub child: Child,
    output: BufReader<ChildStdout>,
}

impl Process {
    pub fn start(command: &mut Command) -> Result<Self> {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        Ok(Self { output: BufReader::new(child.stdout.take().expect("it is piped")), child })
    }

    pub fn read_json<T: serde::de::DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        self.output.read_line(&mut line)?;
        serde_json::from_str(&line).with_context(|| format!("process {} printed {line:?}", self.child.id()))
    }

    /// Returns the CPU time of the process and its children, in the kernel too.
    pub fn read_cpu_s(&self) -> f64 {
        let read_file = |path: String| std::fs::read_to_string(path).unwrap_or_default();
        let tasks = std::fs::read_dir(format!("/proc/{}/task", self.child.id())).into_iter().flatten().flatten();
        let children = String::from_iter(tasks.map(|task| read_file(format!("{}/children", task.path().display()))));
        let read_ticks = |id: &str| {
            read_file(format!("/proc/{id}/stat")).split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>()
        };
        (read_ticks(&self.child.id().to_string()) + children.split_whitespace().map(read_ticks).sum::<f64>())
            * TICK_DURATION_S
    }

    /// Returns `field` of `/proc/ID/status`.
    pub fn read_memory_bytes(&self, field: &str) -> f64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap_or_default();
        let line = status.lines().find(|line| line.starts_with(field)).unwrap_or_default();
        line.split_whitespace().flat_map(str::parse::<f64>).sum::<f64>() * 1024.0
    }
}

impl Drop for Process {
    /// Unlike SIGKILL, SIGTERM lets `ssc dev` stop its replicas.
    fn drop(&mut self) {
        let _ = Command::new("sh").args(["-c", &format!("kill {}", self.child.id())]).status();
        let _ = self.child.wait();
    }
}

pub struct Cluster {
    pub client: Client,
    pub key: SigningKey,
    pub supervisor: Process,
    directory: tempfile::TempDir,
}

fn build_command(cores: Option<&str>) -> Result<Command> {
    let binary = std::env::var("SSC").context("the variable SSC must name the binary")?;
    let Some(cores) = cores else { return Ok(Command::new(binary)) };
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", cores, &binary]);
    Ok(command)
}

pub fn build_service_name(index: usize) -> String {
    format!("dev/room/{index}")
}

impl Cluster {
    /// Starts the group, and deploys the services whose indices are below `service_count`.
    pub async fn start(replica_count: usize, cores: Option<&str>, service_count: usize) -> Result<Self> {
        let (directory, mut command) = (tempfile::tempdir()?, build_command(cores)?);
        command.args(["dev", "--json", "--groups=1", &format!("--replicas={replica_count}"), "--data-dir"]);
        let mut supervisor = Process::start(command.arg(directory.path()))?;
        supervisor.read_json::<serde_json::Value>()?;
        let registry = load_registry(directory.path().join("cluster.toml"))?;
        let key = load_signing_key(directory.path().join("developer.key"))?;
        let client =
            Client::new(registry.into(), ClientSettings { admin_key: Some(key.clone()), ..Default::default() })?;
        let module = client.pin_module(&key, "dev", MODULE.into()).await?;
        let deploy_service = async |index| {
            let (service, argument) = (build_service_name(index).parse()?, Bytes::from_static(&[0x80]));
            client.deploy_uploaded_module(&key, service, module, argument).await?.get_reply()?;
            anyhow::Ok(())
        };
        stream::iter(0..service_count).map(deploy_service).buffer_unordered(64).try_collect::<()>().await?;
        Ok(Self { client, key, supervisor, directory })
    }

    /// Starts a gateway that trusts the loopback address as a proxy, so that one host can stand for many users.
    pub fn start_gateway(&self, cores: Option<&str>) -> Result<(Process, SocketAddr)> {
        let mut command = build_command(cores)?;
        command.args(["gateway", "--json", "--listen=127.0.0.1:0", "--trusted-proxy=127.0.0.1", "--cluster"]);
        let mut process = Process::start(command.arg(self.directory.path().join("cluster.toml")))?;
        let ready: serde_json::Value = process.read_json()?;
        let url = ready["gateway"].as_str().context("the gateway printed no URL")?;
        Ok((process, url.trim_start_matches("http://").parse()?))
    }
}

/// Returns the header of one of 16 million users.
pub fn build_user_header() -> String {
    let [first, second, third]: [u8; 3] = rand::random();
    format!("x-forwarded-for: 10.{first}.{second}.{third}\r\n")
}
