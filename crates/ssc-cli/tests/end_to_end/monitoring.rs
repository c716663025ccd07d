//! Metrics, health, logs, admin roles and the diagnosis of `ssc status`, on healthy and faulty clusters.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use ssc_client::{Client, ClientError, ClientSettings, SigningKey, load_signing_key, save_registry, save_signing_key};
use ssc_types::{AdminCommand, AdminError, Limits, Operators};

use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, ROOT, TEST_MODULE, build_command, wait_until};

/// A replica with a monitoring port and a JSON log.
struct MonitoredNode {
    process: Process,
    log_path: PathBuf,
    url: String,
    token: String,
}

impl MonitoredNode {
    fn start(cluster: &Cluster, cluster_file: &str, replica: &str) -> Self {
        let log_path = cluster.get_path(&format!("node-{replica}.log"));
        let mut command = cluster.build_command();
        command.args(["node", "run", "--cluster", cluster_file, "--replica", replica, "--metrics-port=0"]);
        command.env("SSC_LOG_FORMAT", "json").stderr(fs::File::create(&log_path).unwrap());
        let mut node =
            Self { process: Process::spawn(&mut command), log_path, url: String::new(), token: String::new() };
        wait_until("the node logs its monitoring port", || {
            let find_url =
                |message: &String| message.strip_prefix("metrics are at ")?.strip_suffix("/metrics").map(String::from);
            node.url = node.list_log_messages().iter().find_map(find_url).unwrap_or_default();
            !node.url.is_empty()
        });
        assert!(node.url.starts_with("http://127.0.0.1:"), "{}", node.url);
        node.token = fs::read_to_string(cluster.get_path(".ssc/metrics.token")).unwrap().trim().into();
        node
    }

    /// Also checks that each complete line is a JSON object with the documented fields.
    fn list_log_messages(&self) -> Vec<String> {
        let parse_line = |line: &str| {
            let event: Value = serde_json::from_str(line).unwrap_or_else(|error| panic!("{line:?}: {error}"));
            assert!(["replica", "timestamp", "level", "target"].iter().all(|field| event[field].is_string()), "{line}");
            event["message"].as_str().unwrap().to_owned()
        };
        let log = fs::read_to_string(&self.log_path).unwrap();
        log.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(parse_line).collect()
    }

    fn fetch_page(&self, path: &str, token: &str) -> (u16, String) {
        let mut command = build_command("curl", Path::new(ROOT));
        command.args(["--silent", "--noproxy", "*", "--write-out", "%{http_code}", "--oauth2-bearer", token]);
        let mut body = Output::from(command.arg(format!("{}{path}", self.url)).output().unwrap()).stdout;
        (body.split_off(body.len() - 3).parse().unwrap(), body)
    }

    fn fetch_metrics(&self) -> String {
        let (status, body) = self.fetch_page("/metrics", &self.token);
        assert_eq!(status, 200, "{body}");
        body
    }

    /// Returns the first series of the metric `name` whose labels contain `label`.
    fn find_value(&self, name: &str, label: &str) -> Option<f64> {
        let metrics = self.fetch_metrics();
        let line = metrics.lines().find(|line| line.starts_with(&format!("{name}{{")) && line.contains(label))?;
        Some(line.rsplit_once(' ').unwrap().1.parse().unwrap())
    }

    fn wait_for_phase(&self, phase: &str) {
        wait_until(phase, || self.fetch_page("/healthz", "none") == (200, format!("{phase}\n")));
        assert_eq!(self.fetch_page("/readyz", "none").0, if phase == "serving" { 200 } else { 503 });
        assert_eq!(self.find_value("ssc_phase", &format!("\"{phase}\"")), Some(1.0));
    }
}

fn read_file(path: &str) -> String {
    fs::read_to_string(Path::new(ROOT).join(path)).unwrap()
}

/// Returns the code spans in the first column of the tables under `heading` of the page at `path`.
fn list_documented_names(path: &str, heading: &str) -> BTreeSet<String> {
    let page = read_file(path);
    let section = page.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    let cells = section.lines().filter(|line| line.starts_with("| `")).map(|row| row.split('|').nth(1).unwrap());
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(String::from).collect()
}

fn verify_metric_names(metrics: &str) {
    let series = Vec::from_iter(metrics.lines().filter(|line| !line.starts_with('#')));
    let names = BTreeSet::from_iter(series.iter().map(|line| line.split('{').next().unwrap()));
    let is_histogram_part = |name: &&&str| name.ends_with("_seconds_sum") || name.ends_with("_seconds_count");
    let families = names.iter().filter(|name| !is_histogram_part(name)).map(|name| name.trim_end_matches("_bucket"));
    assert_eq!(BTreeSet::from_iter(families.map(String::from)), list_documented_names("docs/monitoring.md", "Metrics"));
    let queues = series.iter().filter_map(|line| line.split_once("queue=\"")?.1.split('"').next());
    assert_eq!(
        BTreeSet::from_iter(queues.map(String::from)),
        list_documented_names("crates/ssc-node/src/bounds.md", "Queues")
    );

    for path in ["deploy/alerts.yml", "deploy/alerts.test.yml", "docs/runbooks.md"] {
        let text = read_file(path);
        let words = text.split(|character: char| !character.is_ascii_alphanumeric() && !"_:".contains(character));
        let used_names = BTreeSet::from_iter(words.filter(|word| word.starts_with("ssc_")));
        assert!(!used_names.is_empty() && used_names.is_subset(&names), "{path}: {:?}", used_names.difference(&names));
    }
}

#[test]
fn every_alert_has_a_runbook_and_a_test() {
    let [rules, tests, runbooks] = ["deploy/alerts.yml", "deploy/alerts.test.yml", "docs/runbooks.md"].map(read_file);
    let alerts = Vec::from_iter(rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")));
    // The title of a procedure has several words.
    let titles = runbooks.lines().filter_map(|line| line.strip_prefix("## ")).filter(|title| !title.contains(' '));
    assert_eq!(alerts, Vec::from_iter(titles));
    for alert in alerts {
        assert!(tests.contains(&format!("runbook: docs/runbooks.md#{}\n", alert.to_lowercase())), "{alert}");
    }
}

#[test]
fn replayed_transactions_do_not_count_as_load() {
    let cluster = Cluster::start(1, 1);
    let text = r#"(module (memory (export "memory") 1) (func (export "ssc_update_run") unreachable))"#;
    fs::write(cluster.get_path("module.wasm"), wat::parse_str(text).unwrap()).unwrap();
    let service = cluster.deploy("a", 0, "module.wasm");
    let run_update = || service.run("call", "run", json!([])).assert_error(5, "unreachable");
    (0..20).for_each(|_| run_update());
    kill_process(cluster.replica_pids[0], Signal::KILL).unwrap();
    let node = MonitoredNode::start(&cluster, ".ssc/cluster.toml", "0.0");
    node.wait_for_phase("serving");
    run_update();
    // Up to 3 blocks from before the kill may be certified again.
    let transaction_count = node.find_value("ssc_transactions_total", "").unwrap();
    assert!((1.0..=4.0).contains(&transaction_count), "transaction_count = {transaction_count}");
}

#[test]
fn lost_quorum_shows_in_metrics_status_and_streams() {
    let cluster = Cluster::start_with_limits(&[1, 4], Limits { acknowledgement_timeout_ms: 1500, ..Limits::default() });
    kill_process(cluster.replica_pids[0], Signal::KILL).unwrap();
    let node = MonitoredNode::start(&cluster, ".ssc/cluster.toml", "0.0");
    node.wait_for_phase("serving");
    for wrong_token in ["none", &node.token[1..], &node.token.replace(|_| true, "0")] {
        assert_eq!(node.fetch_page("/metrics", wrong_token).0, 401);
    }
    assert_eq!(node.fetch_page("/other", &node.token).0, 404);

    let [caller, callee] = [0, 1].map(|group| cluster.deploy("service", group, TEST_MODULE));
    assert_eq!(caller.call("count_hops", json!([[callee.name]])), json!({ "Ok": 1 }));
    caller.call("set_timers", json!([3_600_000, false]));
    // While a block executes, the figures of the executor are those of an earlier request.
    wait_until("the metrics have both timers", || node.find_value("ssc_queue_entries", "timers") == Some(2.0));
    for name in ["request", "execution", "log_write", "event_loop"] {
        assert!(node.find_value(&format!("ssc_{name}_duration_seconds_bucket"), "+Inf") >= Some(3.0), "{name}");
    }
    wait_until("the streams are idle", || {
        let report: Value = serde_json::from_str(&cluster.run(&["stream", "list", "--json"]).stdout).unwrap();
        report["streams"].as_array().unwrap().iter().filter(|stream| stream["backlog"] == 0).count() == 2
    });

    cluster.replica_pids[3..].iter().for_each(|pid| kill_process(*pid, Signal::KILL).unwrap());
    // Until the connections close, the leader would take the call into a block that is never certified.
    wait_until("the survivors have lost the quorum", || {
        cluster.fetch_statuses(1)[..2].iter().all(|status| status["phase"] == "no_quorum")
    });
    let route = json!([[callee.name]]).to_string();
    let _client = Process::spawn(
        cluster.build_command().args(["call", &caller.name, "count_hops", &route]).stderr(Stdio::null()),
    );
    wait_until("the stream from group 0 is stalled", || {
        let is_stalled = |row: &str| row.trim_start().starts_with("0 ") && row.contains("new calls refused");
        cluster.run(&["stream", "list"]).stdout.lines().any(is_stalled)
    });
    let report = cluster.run(&["stream", "list", "--group=1", "--json"]).parse_json(1);
    let fields = ["source", "destination", "sent_count", "inducted_count", "backlog"];
    let [source, destination, sent_count, inducted_count, backlog] =
        fields.map(|field| report["streams"][0][field].as_u64().unwrap());
    // On a small file system, the stream also carries grants.
    assert!((source, destination) == (0, 1) && (1..sent_count).contains(&inducted_count), "{report}");
    assert!((sent_count - inducted_count..sent_count).contains(&backlog), "{report}");
    let status = cluster.run(&["status"]);
    for expected_text in [
        "critical: group 1 has no quorum and declines all requests: 2 of 4 replicas run, and it needs 3. Restore 1 of \
         replicas 1.2 and 1.3",
        "critical: streams to group 1 from group 0 are stalled: group 1 has no quorum",
        "warning: replica 1.3 at 127.0.0.1:",
    ] {
        assert!(status.exit_code == Some(1) && status.stdout.contains(expected_text), "{status:#?}");
    }
    cluster.run(&["stream", "list", "--group=2"]).assert_error(1, "the cluster has no group 2; expected 0 to 1");
    wait_until("the metrics have the lag", || {
        node.find_value("ssc_stream_lag_seconds", r#"destination="1""#) >= Some(1.5)
    });
    assert_eq!(node.find_value("ssc_stream_backlog_messages", r#"destination="1""#), Some(1.0));
    assert_eq!(node.find_value("ssc_queue_entries", "suspended_invocations"), Some(1.0));
    verify_metric_names(&node.fetch_metrics());
    assert!(node.list_log_messages().contains(&"availability changed".into()));
}

#[test]
fn supervisor_passes_on_the_token_file_and_logs_only_json() {
    let cluster = Cluster::prepare();
    cluster.create_directory(&[1], Limits::default());
    ssc_client::create_private_file(&cluster.get_path("my token"), b"short").unwrap();
    let build_node_command = |log_format| {
        let mut command = cluster.build_command();
        command.args([
            "node",
            "run",
            "--cluster=.ssc/cluster.toml",
            "--metrics-port=0",
            "--metrics-token-file=my token",
        ]);
        command.env("SSC_LOG_FORMAT", log_format);
        command
    };
    Output::from(build_node_command("xml").output().unwrap()).assert_error(1, "expected text or json");

    let log_path = cluster.get_path("node.log");
    let supervisor = Process::spawn(build_node_command("json").stderr(fs::File::create(&log_path).unwrap()));
    wait_until("the replica exits", || fs::read_to_string(&log_path).unwrap().contains("at least 16"));
    supervisor.stop(Signal::TERM);
    let log = fs::read_to_string(&log_path).unwrap();
    let events = Vec::from_iter(log.lines().map(|line| serde_json::from_str::<Value>(line).expect(line)));
    let is_token_error = |event: &&Value| event["message"].as_str().unwrap().starts_with("my token: expected a token");
    let error = events.iter().find(is_token_error).unwrap_or_else(|| panic!("{log}"));
    assert_eq!([&error["replica"], &error["level"]], ["0.0", "ERROR"]);
}

#[test]
fn admin_keys_see_only_what_their_role_allows() {
    let mut cluster = Cluster::prepare();
    cluster.create_directory(&[1], Limits::default());
    let [monitor, operator, tenant, _] = ["monitor", "operator", "tenant", "unlisted"].map(|name| {
        let key = SigningKey::generate();
        save_signing_key(cluster.get_path(name), &key).unwrap();
        key.get_public_key()
    });
    let mut registry = cluster.load_registry();
    (registry.monitors, registry.operators) = (vec![monitor], Operators::new([operator]));
    registry.namespaces.insert("tenant".into(), vec![tenant]);
    save_registry(cluster.get_path(".ssc/cluster.toml"), &registry).unwrap();
    cluster.start_dev(&[]);
    let service = cluster.deploy("counter", 0, COUNTER_MODULE);

    let fetch_replica = |options: &[&str]| {
        cluster.run(&[&["status", "--json"], options].concat()).parse_json(0)["groups"][0]["replicas"][0].take()
    };
    for key in ["monitor", "operator", ".ssc/developer.key"] {
        wait_until("the service is hot", || {
            service.call("add", json!([1]));
            fetch_replica(&["--key", key])["details"]["hot_services"][0]["service"] == service.name
        });
    }
    service.call("add", json!([1]));
    assert_eq!(fetch_replica(&["--key=tenant"])["details"]["hot_services"], json!([]));
    let replica = fetch_replica(&["--key=unlisted"]);
    assert!(replica["details"].is_null() && replica["status"]["phase"] == "serving", "{replica}");
    assert!(replica["error"].as_str().unwrap().starts_with("permission denied"), "{replica}");
    let streams = cluster.run(&["stream", "list", "--key=unlisted"]);
    assert!(streams.exit_code == Some(1) && streams.stdout.contains("permission denied"), "{streams:#?}");

    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let is_denied = |key: Option<&str>, command| {
        let admin_key = key.map(|name| load_signing_key(cluster.get_path(name)).unwrap());
        let client = Client::new(registry.clone().into(), ClientSettings { admin_key, ..Default::default() }).unwrap();
        match runtime.block_on(client.run_admin_command(registry.iter_replicas().next().unwrap().0, command)) {
            Err(ClientError::Admin { error: AdminError::Denied(_), .. }) => true,
            result => result.map(|_| false).unwrap(),
        }
    };
    let keys = [None, Some("unlisted"), Some("tenant"), Some("monitor"), Some("operator")];
    assert_eq!(keys.map(|key| is_denied(key, AdminCommand::GetDetails)), [true, true, false, false, false]);
    assert_eq!(keys.map(|key| is_denied(key, AdminCommand::SetDraining(false))), [true, true, true, true, false]);

    fs::remove_file(cluster.get_path(".ssc/developer.key")).unwrap();
    let status = &fetch_replica(&[])["status"];
    assert_eq!(
        [&status["epoch"], &status["registry_version"], &status["protocol_version"]],
        [0, 1, ssc_types::PROTOCOL_VERSION]
    );
    cluster.run(&["stream", "list"]).assert_error(1, "set --key or SSC_KEY");
    cluster.run(&["dashboard", "--key=monitor", "--listen=0.0.0.0:0"]).assert_error(2, "expected a loopback address");
}

/// The replica restarts from a checkpoint with another storage quota than its group, and so fails another write.
#[test]
fn diverged_replica_halts_and_keeps_reporting_it() {
    let cluster = Cluster::start_with_limits(&[4], Limits { flush_log_bytes: 1, ..Limits::default() });
    let service = cluster.deploy("service", 0, TEST_MODULE);
    wait_until("replica 0.3 has a checkpoint", || {
        service.call("append", json!(["line"]));
        cluster.fetch_statuses(0)[3]["checkpoint_height"].as_u64() > Some(0)
    });
    kill_process(cluster.replica_pids[3], Signal::KILL).unwrap();
    let mut registry = cluster.load_registry();
    registry.limits.service_storage_bytes = 1;
    save_registry(cluster.get_path(".ssc/wrong.toml"), &registry).unwrap();
    let node = MonitoredNode::start(&cluster, ".ssc/wrong.toml", "0.3");
    wait_until("the replica diverges", || {
        service.call("append", json!(["line"]));
        cluster.get_path(".ssc/data/0.3/diverged").exists()
    });
    node.wait_for_phase("diverged");
    wait_until("the log names the divergence", || {
        node.list_log_messages().iter().any(|message| message.starts_with("execution diverged at height"))
    });
    assert_eq!(node.process.stop(Signal::TERM).exit_code, Some(0));

    let node = MonitoredNode::start(&cluster, ".ssc/cluster.toml", "0.3");
    node.wait_for_phase("diverged");
    service.call("append", json!(["line"]));
    let status = cluster.run(&["status"]);
    assert!(status.stdout.contains("critical: replica 0.3 computed another state than its group"), "{status:#?}");
    assert!(status.stdout.contains("warning: group 0 loses its quorum at the next failure"), "{status:#?}");
    node.process.stop(Signal::TERM);

    fs::remove_dir_all(cluster.get_path(".ssc/data/0.3")).unwrap();
    MonitoredNode::start(&cluster, ".ssc/cluster.toml", "0.3").wait_for_phase("serving");
}

/// Two replicas restart from a checkpoint with another fuel limit than their group, and so fail a query that the others answer.
#[test]
fn status_names_the_replicas_whose_headers_differ() {
    let cluster = Cluster::start_with_limits(&[4], Limits { flush_log_bytes: 1, ..Limits::default() });
    let service = cluster.deploy("service", 0, TEST_MODULE);
    wait_until("all replicas have a checkpoint", || {
        service.call("append", json!(["line".repeat(10_000)]));
        cluster.fetch_statuses(0).iter().all(|status| status["checkpoint_height"].as_u64() > Some(0))
    });
    let mut registry = cluster.load_registry();
    registry.limits.max_query_fuel = 10_000;
    save_registry(cluster.get_path(".ssc/wrong.toml"), &registry).unwrap();
    let _nodes = [2, 3].map(|member| {
        kill_process(cluster.replica_pids[member], Signal::KILL).unwrap();
        let node = MonitoredNode::start(&cluster, ".ssc/wrong.toml", &format!("0.{member}"));
        node.wait_for_phase("serving");
        node
    });
    wait_until("the status names the differing replies", || {
        cluster.run(&["query", &service.name, "list_lines", "[]", "--timeout-s=1"]);
        cluster.run(&["status"]).stdout.contains("with different replies: 0.0 and 0.1 against 0.2 and 0.3")
    });
}
