//! Runs a cluster of version 1, and sends it requests through its gateway, whose HTTP interface has not changed.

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
use crate::harness::{Cluster, Output, Process, build_command, wait_until};
use crate::hosts::Hosts;

/// Checkpoints are frequent, and no record expires while the fixture ages.
const LIMITS: &str = "limits = { flush_log_bytes = 262144, outcome_retention_ms = 1000000000000, \
    idempotency_retention_ms = 1000000000000, event_retention_ms = 1000000000000, reclaim_delay_ms = 1000000000000 }\n";

pub fn get_old_binary() -> String {
    std::env::var("SSC_V1").expect("scripts/test-migration sets SSC_V1")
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

/// Two groups of four under `ssc dev`.
pub struct OldCluster {
    process: Option<Process>,
    pub hosts: Hosts,
    gateway_address: String,
    registry: Registry,
    key: SigningKey,
}

pub fn build_old_command(cluster: &Cluster, line: &str) -> Command {
    let mut command = build_command(&get_old_binary(), &cluster.get_path(""));
    command.args(line.split(' ')).arg("--json");
    command
}

#[track_caller]
pub fn run_old(cluster: &Cluster, line: &str) -> Value {
    Output::from(build_old_command(cluster, line).output().unwrap()).parse_json(0)
}

impl OldCluster {
    pub fn create() -> Self {
        let hosts = Hosts::prepare();
        let (cluster, inventory_path) = (&hosts.cluster, hosts.cluster.get_path("inventory.toml"));
        std::fs::write(&inventory_path, LIMITS.to_owned() + &std::fs::read_to_string(&inventory_path).unwrap())
            .unwrap();
        run_old(cluster, "cluster deal inventory.toml --output-dir .ssc");
        (0..4).for_each(|host| drop(run_old(cluster, &format!("node init --cluster .ssc/hosts/h{host}/cluster.toml"))));
        run_shell(
            cluster,
            "cd .ssc; mkdir -p keys data logs; mv hosts/*/keys/*.key keys; mv hosts/*/data/* data; rm -r hosts",
        );
        Self::start(hosts)
    }

    pub fn start(mut hosts: Hosts) -> Self {
        let mut process = Process::spawn(&mut build_old_command(&hosts.cluster, "dev"));
        let event: Value = serde_json::from_str(&process.take_stdout().lines().next().unwrap().unwrap()).unwrap();
        let replicas = event["replicas"].as_array().unwrap_or_else(|| panic!("{event}")).iter();
        hosts.cluster.replica_pids =
            replicas.filter_map(|replica| Pid::from_raw(replica["pid"].as_i64()? as i32)).collect();
        let gateway_address = event["gateway"].as_str().unwrap().strip_prefix("http://").unwrap().into();
        let (registry, key) = (hosts.cluster.load_registry(), hosts.cluster.load_key());
        Self { process: Some(process), hosts, gateway_address, registry, key }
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

    pub fn try_request(&self, request: &PreparedRequest) -> Option<Receipt> {
        let mut response = Vec::new();
        self.send_request(request).ok()?.read_to_end(&mut response).ok()?;
        let body = &response[response.windows(4).position(|window| window == b"\r\n\r\n")? + 4..];
        let replies = response.starts_with(b"HTTP/1.1 200").then(|| codec::decode(body).ok())??;
        Some(Receipt { request: request.get_request().clone(), replies })
    }

    /// Runs `action`, which must get a reply.
    #[track_caller]
    pub fn run_action(&self, group: u16, action: Action) -> Receipt {
        let (request, mut receipt) = (self.sign_request(group, action), None);
        wait_until("the outcome is certified", || {
            receipt = self.try_request(&request);
            receipt.is_some()
        });
        let receipt = receipt.unwrap();
        receipt.get_reply();
        receipt
    }

    pub fn send_kill_signal(&self) {
        rustix::process::kill_process(
            Pid::from_raw(self.process.as_ref().unwrap().get_id() as i32).unwrap(),
            Signal::KILL,
        )
        .unwrap();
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
