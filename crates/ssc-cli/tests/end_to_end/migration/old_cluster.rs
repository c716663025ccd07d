//! Runs a cluster of an old release, and sends it requests through its gateway, whose HTTP interface has not changed.

use std::io::{BufRead, Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::SystemTime;

use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use ssc_client::{PreparedRequest, SigningKey};
use ssc_types::{
    Action, Bytes, CallOutcome, CertifiedReplies, GroupId, Nonce, Registry, Request, RequestOutcome, Timestamp, codec,
};

use super::run_shell;
use crate::harness::{Cluster, Output, Process, ROOT, SSC, build_command, wait_until};
use crate::hosts::Hosts;

/// A released binary, or that of this build.
#[derive(Clone, Copy, PartialEq)]
pub struct Release {
    pub version: u32,
    pub commit: &'static str,
    /// Version 1 counts an outage against it.
    idempotency_retention_ms: u64,
}

pub const VERSION_1: Release = Release { version: 1, commit: "8abe893", idempotency_retention_ms: 1_000_000_000_000 };
pub const VERSION_2: Release = Release { version: 2, commit: "715f12d", idempotency_retention_ms: 86_400_000 };
pub const VERSION_3: Release = Release { version: 3, commit: "c0f0bd8", ..VERSION_2 };
pub const VERSION_4: Release = Release { version: 4, commit: "fe9d73c5", ..VERSION_2 };
pub const CURRENT_VERSION: Release = Release { version: ssc_types::PROTOCOL_VERSION, commit: "HEAD", ..VERSION_2 };

/// Checkpoints are frequent, and no record expires during a test.
const LIMITS: &str = "flush_log_bytes = 262144, outcome_retention_ms = 1000000000000, \
    event_retention_ms = 1000000000000, reclaim_delay_ms = 1000000000000";

impl Release {
    pub fn get_binary(self) -> String {
        if self == CURRENT_VERSION {
            return SSC.into();
        }
        std::env::var(format!("SSC_V{}", self.version)).expect("scripts/test-migration sets SSC_V1 to SSC_V4")
    }

    pub fn build_command(self, cluster: &Cluster, line: &str) -> Command {
        let mut command = build_command(&self.get_binary(), &cluster.get_path(""));
        command.args(line.split(' ')).arg("--json").envs(cluster.dev_environment.clone());
        command
    }

    pub fn run_command(self, cluster: &Cluster, line: &str) -> Output {
        self.build_command(cluster, line).output().unwrap().into()
    }

    /// Starts `ssc dev`, and returns its first event.
    pub fn start_dev(self, cluster: &Cluster, options: &str) -> (Process, Value) {
        let mut process = Process::spawn(&mut self.build_command(cluster, format!("dev {options}").trim_end()));
        let event = serde_json::from_str(&process.take_stdout().lines().next().unwrap().unwrap()).unwrap();
        (process, event)
    }

    /// Writes the example module `name` of this release, which its SDK has built, to `NAME.wasm`.
    pub fn write_module(self, cluster: &Cluster, name: &str) {
        run_shell(cluster, &format!("git -C '{ROOT}' show {}:examples/modules/{name}.wasm >{name}.wasm", self.commit));
    }

    /// Repeats a deployment that has expired while the replicas loaded its module, which the old releases do not resend.
    #[track_caller]
    pub fn run_line(self, cluster: &Cluster, line: &str) -> Value {
        let mut last_output = None;
        wait_until("the replicas have loaded the module", || {
            let is_deployment = line.starts_with("deploy ") || line.starts_with("service create ");
            // An old release compiles a module in its block, and answers nothing meanwhile.
            let options = if line.starts_with("deploy ") { " --timeout-s=300" } else { "" };
            let output = last_output.insert(self.run_command(cluster, &format!("{line}{options}")));
            !(is_deployment && output.stdout.contains(r#""outcome":"expired""#))
        });
        last_output.unwrap().parse_json(0)
    }
}

/// A request with the proof of its outcome.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub request: Request,
    pub replies: CertifiedReplies,
}

impl Receipt {
    #[track_caller]
    pub fn get_reply(&self) -> &Bytes {
        match &self.replies.replies[0].outcome {
            RequestOutcome::Completed(CallOutcome::Replied(reply)) => reply,
            outcome => panic!("{outcome:?}"),
        }
    }
}

/// Groups of four under `ssc dev`.
pub struct OldCluster {
    process: Option<Process>,
    pub release: Release,
    pub hosts: Hosts,
    pub gateway_address: String,
    registry: Registry,
    key: SigningKey,
}

impl OldCluster {
    pub fn create(release: Release) -> Self {
        Self::start(release, Self::write_files(release))
    }

    pub fn write_files(release: Release) -> Hosts {
        let limits =
            format!("limits = {{ {LIMITS}, idempotency_retention_ms = {} }}\n", release.idempotency_retention_ms);
        let hosts = Hosts::prepare();
        let (cluster, inventory_path) = (&hosts.cluster, hosts.cluster.get_path("inventory.toml"));
        // `ssc cluster grow --groups` accepts only the numeric address.
        std::fs::write(
            &inventory_path,
            limits + &std::fs::read_to_string(&inventory_path).unwrap().replace("localhost", "127.0.0.1"),
        )
        .unwrap();
        Self::deal_keys(release, cluster);
        hosts
    }

    /// Creates the cluster of `inventory.toml` in the layout of `ssc dev`.
    pub fn deal_keys(release: Release, cluster: &Cluster) {
        release.run_line(cluster, "cluster deal inventory.toml --output-dir .ssc");
        for path in run_shell(cluster, "ls .ssc/hosts/*/cluster.toml").lines() {
            release.run_line(cluster, &format!("node init --cluster {path}"));
        }
        run_shell(
            cluster,
            "cd .ssc; mkdir -p keys data logs; mv hosts/*/keys/*.key keys; mv hosts/*/data/* data; rm -r hosts",
        );
    }

    pub fn start(release: Release, mut hosts: Hosts) -> Self {
        let (process, event) =
            release.start_dev(&hosts.cluster, if release == VERSION_4 { "--no-balancer" } else { "" });
        let replicas = event["replicas"].as_array().unwrap_or_else(|| panic!("{event}")).iter();
        hosts.cluster.replica_pids =
            replicas.filter_map(|replica| Pid::from_raw(replica["pid"].as_i64()? as i32)).collect();
        let gateway_address = event["gateway"].as_str().unwrap().strip_prefix("http://").unwrap().into();
        let (registry, key) = (hosts.cluster.load_registry(), hosts.cluster.load_key());
        Self { process: Some(process), release, hosts, gateway_address, registry, key }
    }

    pub fn sign_request(&self, group: u16, action: Action) -> PreparedRequest {
        let expiry = Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 280_000);
        PreparedRequest::new(
            self.registry.cluster,
            GroupId(group),
            Some(&self.key),
            action,
            Nonce(rand::random()),
            expiry,
        )
    }

    /// Sends `request`, and returns the connection on which its outcome will arrive.
    pub fn send_request(&self, request: &PreparedRequest) -> std::io::Result<TcpStream> {
        let (mut stream, body) = (TcpStream::connect(&self.gateway_address)?, codec::encode(request.get_request()));
        let head = format!(
            "POST /v1/requests?group={} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
             Accept: application/octet-stream\r\nContent-Length: {}\r\n\r\n",
            request.get_group(),
            body.len()
        );
        stream.write_all(&[head.as_bytes(), &body].concat()).map(|()| stream)
    }

    /// An error has the response of the gateway, or why there is none.
    pub fn try_request(&self, request: &PreparedRequest) -> Result<Receipt, String> {
        let mut response = Vec::new();
        let result = self.send_request(request).and_then(|mut stream| stream.read_to_end(&mut response));
        result.map_err(|error| error.to_string())?;
        let body_index = response.windows(4).position(|window| window == b"\r\n\r\n").map(|index| index + 4);
        let body = body_index.filter(|_| response.starts_with(b"HTTP/1.1 200")).map(|index| &response[index..]);
        let replies = body.and_then(|body| codec::decode(body).ok());
        let replies = replies.ok_or_else(|| String::from_utf8_lossy(&response).into_owned())?;
        Ok(Receipt { request: request.get_request().clone(), replies })
    }

    /// Runs `action`, which must get a reply.
    #[track_caller]
    pub fn run_action(&self, group: u16, action: Action) -> Receipt {
        let (mut request, mut receipt) = (self.sign_request(group, action.clone()), None);
        wait_until("the outcome is certified", || {
            receipt = self.try_request(&request).ok();
            // A signed read is answered once, and the gateway may have lost that answer.
            let replayed = RequestOutcome::Unknown(ssc_types::UnknownReason::Replayed);
            if receipt.take_if(|receipt| receipt.replies.replies[0].outcome == replayed).is_some() {
                request = self.sign_request(group, action.clone());
            }
            receipt.is_some()
        });
        let receipt = receipt.unwrap();
        receipt.get_reply();
        receipt
    }

    /// Kills `ssc dev`, and with it all replicas, and waits until they have released their directories.
    pub fn kill_processes(mut self) -> Hosts {
        self.process.take().unwrap().stop(Signal::KILL);
        for entry in std::fs::read_dir(self.hosts.cluster.get_path(".ssc/data")).unwrap() {
            std::fs::File::open(entry.unwrap().path()).unwrap().lock().unwrap();
        }
        self.hosts
    }
}
