//! Every command, on a cluster whose group 0 is resized, whose group 1 is retired, and whose group 3 is added.
//!
//! Each command starts from the first cluster file, without a history.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, Read, Write};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};
use ssc_types::Limits;

use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, TEST_MODULE, wait_until};
use crate::replacement::start_machine;

/// They read no cluster, or create one.
const INDEPENDENT_COMMANDS: [&str; 12] = [
    "build",
    "cluster init",
    "demo",
    "generate typescript",
    "key generate",
    "key show",
    "new",
    "node grow",
    "node init",
    "node keygen",
    "sim",
    "vendor",
];

const WORKLOAD: &str = r#"
seed = 7
population = { users = 60, profiles = 18, feeds = 18, rooms = 12, payments = 1, preload_bytes_per_service = 1024 }

[[phase]]
duration_s = 1
rate = 60
operation = [{ kind = "transfer", weight = 1 }]
"#;

struct Operator {
    cluster: Cluster,
    lines: RefCell<Vec<String>>,
}

impl Operator {
    fn run_line(&self, line: &str) -> Output {
        self.lines.borrow_mut().push(line.into());
        self.cluster.run_line(line)
    }

    #[track_caller]
    fn fetch_json(&self, line: &str) -> Value {
        self.run_line(line).parse_json(0)
    }

    #[track_caller]
    fn run_lines(&self, text: &str) {
        text.lines().for_each(|line| self.run_line(line.trim()).assert_error(0, ""));
    }

    fn spawn_line(&self, line: &str) -> Process {
        self.lines.borrow_mut().push(line.into());
        Process::spawn(self.cluster.build_command().args(line.split(' ')).arg("--json").stderr(Stdio::null()))
    }

    /// Starts the server `command`, and returns its response to a GET of `path`.
    fn fetch_page(&self, command: &str, path: &str) -> String {
        let mut server = self.spawn_line(&format!("{command} --listen 127.0.0.1:0"));
        let mut stdout = server.take_stdout().lines();
        let event: Value = serde_json::from_str(&stdout.next().unwrap().unwrap()).unwrap();
        let url = event[command].as_str().unwrap_or_else(|| panic!("{event}"));
        let address = url.trim_start_matches("http://").split('/').next().unwrap();
        let token = url.split_once("/#").map(|(_, token)| format!("authorization: Bearer {token}\r\n"));
        let (mut socket, mut response) = (std::net::TcpStream::connect(address).unwrap(), String::new());
        let head =
            format!("GET {path} HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n{}\r\n", token.unwrap_or_default());
        socket.write_all(head.as_bytes()).and_then(|()| socket.read_to_string(&mut response)).unwrap();
        response
    }

    /// Returns the commands below `prefix` that have no subcommand.
    fn list_commands(&self, prefix: &[&str]) -> Vec<String> {
        let help = self.cluster.run(&[prefix, &["--help"]].concat()).stdout;
        let Some((_, list)) = help.split_once("\nCommands:\n") else { return vec![prefix.join(" ")] };
        let entries = list.lines().take_while(|line| !line.is_empty()).filter_map(|line| line.strip_prefix("  "));
        let names = entries.filter_map(|entry| entry.split(' ').next()).filter(|name| !["", "help"].contains(name));
        names.flat_map(|name| self.list_commands(&[prefix, &[name]].concat())).collect()
    }

    fn run_service_commands(&self, counter: &str, service: &str, key: &str) {
        // The outcomes are retained only briefly, because the retirement has waited for them.
        let send_call = || self.fetch_json(&format!("call {service} append [\"line\"]"));
        wait_until("a lookup finds its request", || {
            self.run_line(&format!("lookup {}", send_call()["reference"].as_str().unwrap())).exit_code == Some(0)
        });
        self.run_line(&format!("trace {}", send_call()["request_id"].as_str().unwrap()))
            .assert_error(1, "it has finished");
        let digest = self.fetch_json(&format!("service describe {counter}"))["module"].take();
        self.run_lines(&format!(
            "call {counter} add [2]
            sign {counter} add [1] --output request
            key delegate .ssc/developer.key {key} --scope dev --output delegation
            service pause {counter}
            service resume {counter}
            service add-controller {counter} {key}
            service remove-controller {counter} {key}
            service add-worker {service} cards {key}
            service remove-worker {service} cards {key}
            service move {counter} --group 3
            service scan {counter} count
            service export {counter} counter.export
            service import dev/imported counter.export
            service cancel-import dev/imported
            service delete dev/imported
            service create dev/created {COUNTER_MODULE} --group 3
            delete dev/created
            deploy {counter} {COUNTER_MODULE}
            module pin dev {COUNTER_MODULE}
            module list
            module unpin dev {digest}
            logs {service}
            invocation list {service}",
            digest = digest.as_str().unwrap()
        ));
        self.run_line(&format!("invocation abort {service} 1")).assert_error(4, "invocation");
        assert_eq!(self.fetch_json(&format!("query {counter} get_count"))["reply"], 7);
        assert_eq!(self.fetch_json("service list")["services"].as_array().unwrap().len(), 2);

        let mut subscriber = self.spawn_line(&format!("subscribe {service} --count 1"));
        wait_until("the subscriber has an event", || {
            self.fetch_json(&format!("call {service} emit_events [\"event\",1,1]"));
            subscriber.has_exited()
        });
        subscriber.wait_for_exit().assert_error(0, "");
        fs::write(
            self.cluster.get_path("worker.toml"),
            format!("[endpoints.cards]\nurl = 'http://127.0.0.1:1/'\nservices = ['{service}']\n"),
        )
        .unwrap();
        let mut worker = self.spawn_line("worker worker.toml");
        let mut worker_lines = worker.take_stdout().lines();
        assert!(worker_lines.next().unwrap().unwrap().contains("ready"));
        let response = self.fetch_page("gateway", &format!("/v1/query/{counter}/get_count"));
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    }

    fn run_operator_commands(&self, counter: &str, key: &str) {
        let registry = self.fetch_json("registry show")["registry"].take();
        let [address, operator_key] =
            [&registry["groups"][3]["members"][0]["address"], &registry["operators"]["keys"][0]]
                .map(|text| text.as_str().unwrap());
        fs::write(self.cluster.get_path("workload.toml"), WORKLOAD).unwrap();
        self.run_lines(&format!(
            "status
            stream list
            stream repair
            stream repair --between 0 3
            registry export exported.toml
            registry limits
            registry set-limits max_transaction_fuel=200000001
            registry set-monitors {key}
            registry set-backup-keys {key}
            registry set-operators {operator_key}
            registry set-address 3.0 {address}
            registry set-namespace shop {key} --propose shop.toml
            registry sign shop.toml --operator-key .ssc/operator.key
            registry submit shop.toml
            registry rotate-key 3
            registry cancel-replacement 2
            cluster export
            cluster rebalance --measure-s 1
            cluster scrub
            cluster upgrade {version}
            node drain --cluster .ssc/cluster.toml --replica 0.1
            node drain --cluster .ssc/cluster.toml --replica 0.1 --cancel
            backup create --store store
            backup list --store store
            backup verify --store store
            backup extract {counter} extracted.export --store store
            backup prune --keep 1 --store store
            bench workload.toml --cluster .ssc/cluster.toml --history history
            check history",
            version = ssc_types::PROTOCOL_VERSION
        ));
        self.run_lines("registry set-namespace shop");
        let response = self.fetch_page("dashboard", "/snapshot.json");
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    }

    fn restore_backup(&self, counter: &str) {
        let id = self.fetch_json("backup verify --store store")["backup"].take();
        let origin = format!("{} --store store --source .ssc/cluster.toml", id.as_str().unwrap());
        let hosts = String::from_iter((0..6).map(|index| format!("[[host]]\nname = 'h{index}'\nmax_replicas = 3\n")));
        fs::write(self.cluster.get_path("inventory.toml"), format!("groups = 4\nreplicas_per_group = 4\n{hosts}"))
            .unwrap();
        self.run_lines(&format!(
            "cluster deal inventory.toml --restore {origin}
            cluster units inventory.toml --registry cluster/cluster.toml"
        ));
        for host in 0..6 {
            let list_replicas = |directory: String, prefix: &str, suffix: &str| {
                let names =
                    fs::read_dir(self.cluster.get_path(&directory)).unwrap().map(|entry| entry.unwrap().file_name());
                let ids = names.filter_map(|name| {
                    ssc_node::parse_replica_id(name.to_str()?.strip_prefix(prefix)?.strip_suffix(suffix)?).ok()
                });
                BTreeSet::from_iter(ids)
            };
            assert_eq!(
                list_replicas(format!("units/h{host}"), "ssc-", ".service"),
                list_replicas(format!("cluster/hosts/h{host}/keys"), "", ".key")
            );
        }
        let mut restored = Cluster::prepare();
        self.fetch_json(&format!("backup restore {origin} --local {}", restored.get_path(".ssc").display()));
        restored.hold_port_blocks();
        restored.start_dev(&[]);
        self.lines.borrow_mut().push("dev".into());
        assert_eq!(restored.run_line(&format!("query {counter} get_count")).parse_json(0)["reply"], 7);
    }

    /// Restarts group 0, whose last three members have lost their disks.
    fn recover_group(&self, counter: &str) {
        self.cluster.kill_replicas(1..3);
        let _nodes = [(1, ".ssc"), (2, ".ssc"), (3, "new")].map(|(member, directory)| {
            self.spawn_line(&format!(
                "node run --cluster {directory}/cluster.toml --replica 0.{member} --data-dir empty{member}"
            ))
        });
        wait_until("the members are recovering", || {
            self.cluster.fetch_statuses(0)[1..].iter().all(|status| status["phase"] == "recovering")
        });
        let report = self.fetch_json("cluster recover --group 0 --key .ssc/operator.key");
        assert_eq!(report["can_lose_updates"], true, "{report}");
        assert!(!report["broken_streams"].to_string().contains("group 1"), "{report}");
        let line = format!(
            "cluster recover --group 0 --key .ssc/operator.key --confirm --accept-loss-after-height {}",
            report["height"]
        );
        self.fetch_json(&line);
        self.fetch_json(&format!("service move {counter} --group 0"));
    }
}

#[test]
fn every_command_works_after_a_shrink_a_growth_and_a_resize() {
    let limits = Limits { max_request_lifetime_ms: 8000, outcome_retention_ms: 1000, ..Limits::default() };
    let operator = Operator { cluster: Cluster::start_with_limits(&[7, 1, 1], limits), lines: RefCell::default() };
    let cluster = &operator.cluster;
    let (counter, service) = (cluster.deploy("counter", 1, COUNTER_MODULE), cluster.deploy("service", 1, TEST_MODULE));
    counter.call("add", json!([5]));
    operator.run_lines(
        "cluster resize 0 4
        cluster shrink 1
        registry set-limits max_request_lifetime_ms=300000
        cluster grow --groups 4",
    );
    let key = cluster.generate_key("other");
    operator.run_service_commands(&counter.name, &service.name, &key);
    operator.run_operator_commands(&counter.name, &key);
    operator.restore_backup(&counter.name);

    let (_reservation, addresses) = cluster.reserve_addresses();
    let machine = start_machine(cluster, "new", "0.3", &addresses[0]);
    operator.lines.borrow_mut().push("node join".into());
    operator.fetch_json(&format!("node replace {}", machine.member));
    machine.process.stop(Signal::KILL);
    operator.fetch_json("replay --replica 0.3 --data-dir new/data/0.3");
    operator.recover_group(&counter.name);

    let lines = operator.lines.borrow();
    let is_covered = |command: &String| lines.iter().any(|line| format!("{line} ").starts_with(&format!("{command} ")));
    let commands = operator.list_commands(&[]);
    assert_eq!(
        BTreeSet::from_iter(commands.iter().filter(|command| !is_covered(command)).map(String::as_str)),
        INDEPENDENT_COMMANDS.into()
    );
}
