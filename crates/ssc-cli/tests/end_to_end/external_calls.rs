//! `ssc worker` and `ssc dev --worker`, with servers of the test on the loopback interface.

use std::io::BufRead;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, Uri};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::harness::{Cluster, Process, Service, build_command, wait_until};

pub const MODULE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/modules/external-service.wasm");

/// Serves `router` until `runtime` is dropped, and returns its URL.
pub fn start_server(runtime: &Runtime, router: axum::Router) -> String {
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, router).into_future());
    url
}

/// Starts a worker with `worker.toml`. Its warnings go to `worker.log`.
pub fn start_worker(cluster: &Cluster, options: &[&str]) -> Process {
    let log_file = std::fs::File::options().create(true).append(true).open(cluster.get_path("worker.log")).unwrap();
    let mut process =
        Process::spawn(cluster.build_command().args(["worker", "worker.toml"]).args(options).stderr(log_file));
    assert!(process.take_stdout().lines().next().unwrap().unwrap().starts_with("ready: endpoints=1 "));
    process
}

/// Returns the page at the `metrics_url` of a worker or a gateway.
pub fn fetch_metrics(cluster: &Cluster, metrics_url: &str, has_token: bool) -> String {
    let token = std::fs::read_to_string(cluster.get_path(".ssc/metrics.token")).unwrap();
    let mut command = build_command("curl", &cluster.get_path(""));
    command.args(["--silent", "--noproxy", "*", "--oauth2-bearer", if has_token { token.trim() } else { "none" }]);
    String::from_utf8(command.arg(metrics_url).output().unwrap().stdout).unwrap()
}

/// A server that replies with the path of a request while it is open, and holds the requests otherwise.
struct EchoServer {
    url: String,
    is_open: watch::Sender<bool>,
    /// The idempotency key of each request.
    keys: Arc<Mutex<Vec<String>>>,
    _runtime: Runtime,
}

impl EchoServer {
    fn start(is_open: bool) -> Self {
        let (runtime, is_open, keys) =
            (Runtime::new().unwrap(), watch::Sender::new(is_open), Arc::<Mutex<Vec<_>>>::default());
        let (receiver, received_keys) = (is_open.subscribe(), keys.clone());
        let handle_request = async move |uri: Uri, headers: HeaderMap| {
            received_keys.lock().unwrap().push(headers["idempotency-key"].to_str().unwrap().to_owned());
            let _ = receiver.clone().wait_for(|is_open| *is_open).await;
            uri.to_string()
        };
        let url = start_server(&runtime, axum::Router::new().fallback(handle_request));
        Self { url, is_open, keys, _runtime: runtime }
    }

    fn write_config(&self, cluster: &Cluster, service: &str) {
        let config = format!("[endpoints.echo]\nurl = '{}'\nservices = ['{service}']\ntimeout_ms = 60000", self.url);
        std::fs::write(cluster.get_path("worker.toml"), config).unwrap();
    }

    fn wait_for_requests(&self, count: usize) {
        wait_until("the server has the requests", || self.keys.lock().unwrap().len() >= count);
    }
}

/// Starts a `fetch` of `path`, which is also its idempotency key.
fn start_fetch(cluster: &Cluster, service: &Service, path: &str, timeout_ms: u64) -> Process {
    let argument = json!(["echo", path, timeout_ms]).to_string();
    let options = ["--json", "--timeout-s=120", "--idempotency-key", &path[1..]];
    Process::spawn(cluster.build_command().args(["call", &service.name, "fetch", &argument]).args(options))
}

fn count_waits(cluster: &Cluster, service: &Service) -> Value {
    cluster.run(&["service", "describe", &service.name, "--json"]).parse_json(0)["timer_count"].take()
}

#[test]
fn invocations_of_a_moved_service_name_its_host() {
    let cluster = Cluster::start(2, 1);
    let service = cluster.deploy("external", 0, MODULE);
    let _fetch = start_fetch(&cluster, &service, "/a", 100_000);
    wait_until("the call is open", || count_waits(&cluster, &service) == 1);
    cluster.run(&["service", "move", &service.name, "--group=1", "--json"]).parse_json(0);
    let list = cluster.run(&["invocation", "list", &service.name, "--json"]).parse_json(0);
    assert_eq!(list["invocations"][0]["group"], 1, "{list}");
}

#[test]
fn owner_with_grants_is_removed_only_on_request() {
    let cluster = Cluster::start(2, 1);
    let [first, second] = [0, 1].map(|group| cluster.deploy("external", group, MODULE).name);
    let [owner, last_owner, worker] = ["owner", "last", "worker"].map(|name| cluster.generate_key(name));
    let grants = [format!("add-controller {first} dev/admin"), format!("add-worker {second} cards {worker}")];
    grants.iter().for_each(|grant| drop(cluster.run_line(&format!("service {grant}")).parse_json(0)));
    let set_owners = |text: &str| cluster.run_line(&format!("registry set-namespace dev {text}"));
    set_owners(&format!("{owner} {}", cluster.load_key().get_public_key())).parse_json(0);
    for (grant, names) in grants.iter().zip([Vec::from([&*first, &second]), Vec::from([&*second])]) {
        let names = Vec::from_iter(std::collections::BTreeSet::from_iter(names)).join(", ");
        for option in ["", " --dry-run", " --propose removal.toml"] {
            set_owners(&format!("{owner}{option}")).assert_error(1, &format!("has added to {names} would lapse"));
        }
        cluster.run_line(&format!("service {grant} --key owner.key")).parse_json(0);
    }
    assert_eq!(set_owners(&owner).parse_json(0)["version"], 3);
    let list_workers =
        |key: &str| cluster.run_line(&format!("service describe {second} --key {key}")).parse_json(0)["workers"].take();
    assert_eq!(list_workers("owner.key"), json!([{ "endpoint": "cards", "key": worker }]));

    // The revocation of a leaked key needs no answer of group 0.
    cluster.kill_replicas(0..1);
    set_owners(&last_owner).assert_error(1, "add --revoke-grants to remove that key without the check");
    assert_eq!(set_owners(&format!("{last_owner} --revoke-grants")).parse_json(0)["version"], 4);
    assert_eq!(list_workers("last.key"), json!([]));
}

#[test]
fn owner_checks_the_grants_of_a_proposal_without_an_operator_key() {
    let cluster = Cluster::start(1, 1);
    let (name, owner) = (cluster.deploy("external", 0, MODULE).name, cluster.generate_key("owner"));
    std::fs::remove_file(cluster.get_path(".ssc/operator.key")).unwrap();
    let command = format!("registry set-namespace dev {owner} --propose removal.toml");
    cluster.run_line(&format!("{command} --key owner.key")).assert_error(1, "the key of an operator or of an owner");
    assert_eq!(cluster.run_line(&command).parse_json(0)["signature_count"], 0);
    cluster.run_line(&format!("service add-controller {name} dev/admin")).parse_json(0);
    cluster.run_line(&command).assert_error(1, &format!("has added to {name} would lapse"));
}

#[test]
fn proposal_revokes_later_grants_only_on_request() {
    let cluster = Cluster::start(1, 1);
    let (name, owner) = (cluster.deploy("external", 0, MODULE).name, cluster.generate_key("owner"));
    let proposal =
        format!("registry set-namespace dev {owner} --propose removal.toml --operator-key .ssc/operator.key");
    cluster.run_line(&proposal).parse_json(0);
    cluster.run_line(&format!("service add-worker {name} cards {owner}")).parse_json(0);
    let submit_proposal = |options: &str| cluster.run_line(&format!("registry submit removal.toml{options}"));
    let refusal = format!("has added to {name} would lapse");
    submit_proposal(" --key owner.key").assert_error(1, &refusal);
    std::fs::remove_file(cluster.get_path(".ssc/operator.key")).unwrap();
    submit_proposal("").assert_error(1, &refusal);
    submit_proposal(" --key owner.key").assert_error(1, "the key of an operator or of an owner");
    // A repetition only waits for the update.
    for options in [" --revoke-grants", ""] {
        assert_eq!(submit_proposal(options).parse_json(0)["version"], 2);
    }
}

#[test]
fn former_operator_key_does_not_hide_the_key_of_an_owner() {
    let cluster = Cluster::start(1, 1);
    let [operator, owner] = ["offline", "owner"].map(|name| cluster.generate_key(name));
    cluster.run_line(&format!("registry set-operators {operator}")).parse_json(0);
    let command = format!("registry set-namespace dev {owner} --propose removal.toml");
    assert_eq!(cluster.run_line(&command).parse_json(0)["signature_count"], 0);
}

#[test]
fn revocation_that_matches_nothing_says_so() {
    let cluster = Cluster::start(1, 1);
    let name = &cluster.deploy("external", 0, MODULE).name;
    let output = cluster.run(&["key", "generate", "worker.key"]);
    let key = output.stdout.trim();
    cluster.run(&["service", "add-worker", name, "cards", key, "--json"]).parse_json(0);
    for arguments in [&["remove-worker", name, "cards", key][..], &["remove-controller", name, "dev/admin"]] {
        let output = cluster.run(&[&["service"], arguments, &["--key", "worker.key", "--json"]].concat());
        let report: serde_json::Value = serde_json::from_str(&output.stdout).unwrap();
        assert!(output.exit_code != Some(0) && report["outcome"] == "rejected", "{output:?}");
    }
    for (arguments, expected_text) in [
        (&["service", "remove-worker", name, "card", key][..], "still serves cards"),
        (&["service", "remove-worker", name, "cards", key], "removed the worker"),
        (&["service", "remove-worker", name, "cards", key], "is no worker of the endpoint cards"),
        (&["service", "remove-controller", name, "dev/admin"], "dev/admin is no controller"),
        (&["registry", "set-namespace", "shpo"], "has no namespace shpo"),
    ] {
        let output = cluster.run(arguments);
        let text = format!("{}{}", output.stdout, output.stderr);
        assert!(output.exit_code == Some(0) && text.contains(expected_text), "{output:?}");
    }
}

#[test]
fn dev_serves_the_calls_of_a_service_that_is_deployed_later() {
    let (mut cluster, server) = (Cluster::prepare(), EchoServer::start(true));
    cluster.run(&["dev", "--worker=worker.toml"]).assert_error(1, "cannot load the worker configuration worker.toml");
    server.write_config(&cluster, "dev/external");
    cluster.start_dev(&["--groups=1", "--replicas=1", "--worker=worker.toml"]);
    cluster.run(&["deploy", "dev/external", MODULE, "--json"]).parse_json(0);
    let fetch = |argument: Value| cluster.run(&["call", "dev/external", "fetch", &argument.to_string(), "--json"]);
    assert_eq!(fetch(json!(["echo", "/a?b", 60_000])).parse_json(0)["reply"], json!({ "Ok": [200, "/a?b"] }));
    for (argument, expected_text) in [
        (json!(["echo", "/../a", 60_000]), "was not sent: the path"),
        (json!(["other", "/", 100]), "no worker leased it"),
        (json!(["Echo", "/", 100]), "InvalidName"),
        (json!(["echo", "/", 3_600_001]), "LimitExceeded"),
    ] {
        let error = fetch(argument).parse_json(3)["reply"]["Err"].to_string();
        assert!(error.contains(expected_text), "{error}");
    }
    assert_eq!(server.keys.lock().unwrap().len(), 1);
}

#[test]
fn worker_needs_a_registered_key_and_reports_its_attempts_before_it_stops() {
    let (cluster, server) = (Cluster::start(1, 1), EchoServer::start(false));
    let service = cluster.deploy("external", 0, MODULE);
    server.write_config(&cluster, &service.name);
    cluster.run(&["key", "generate", "worker.key", "--json"]).parse_json(0);
    let (worker, fetch) =
        (start_worker(&cluster, &["--key=worker.key"]), start_fetch(&cluster, &service, "/a", 100_000));
    wait_until("the worker names the remedy", || {
        std::fs::read_to_string(cluster.get_path("worker.log")).unwrap().contains("ssc service add-worker")
    });
    wait_until("the call is listed", || {
        cluster.run(&["invocation", "list", &service.name]).stdout.contains("a call to the endpoint echo with 0 leases")
    });
    let key = cluster.run(&["key", "show", "worker.key"]).stdout;
    cluster.run(&["service", "add-worker", &service.name, "echo", key.trim(), "--json"]).parse_json(0);
    let description = cluster.run(&["service", "describe", &service.name, "--json"]).parse_json(0);
    assert_eq!(description["workers"], json!([{ "endpoint": "echo", "key": key.trim() }]));
    server.wait_for_requests(1);
    rustix::process::kill_process(rustix::process::Pid::from_raw(worker.get_id() as i32).unwrap(), Signal::TERM)
        .unwrap();
    assert_eq!(count_waits(&cluster, &service), 1);
    server.is_open.send_replace(true);
    assert_eq!(fetch.wait_for_exit().parse_json(0)["reply"], json!({ "Ok": [200, "/a"] }));
    wait_until("the worker exits", {
        let mut worker = worker;
        move || worker.has_exited()
    });
    assert_eq!(server.keys.lock().unwrap().len(), 1);
}

#[test]
fn metrics_of_a_worker_count_its_attempts_and_need_the_token() {
    let (cluster, server) = (Cluster::start(1, 1), EchoServer::start(false));
    let service = cluster.open_service("external", 0);
    server.write_config(&cluster, &service.name);
    let mut command = cluster.build_command();
    command.args(["worker", "worker.toml", "--metrics-port=0", "--json"]).stderr(std::process::Stdio::null());
    let mut worker = Process::spawn(&mut command);
    let event: Value = serde_json::from_str(&worker.take_stdout().lines().next().unwrap().unwrap()).unwrap();
    let metrics_url = event["metrics_url"].as_str().unwrap();
    assert!(fetch_metrics(&cluster, metrics_url, false).starts_with("expected the header"));
    let has_series = |name: &str, rest: &str| {
        fetch_metrics(&cluster, metrics_url, true).contains(&format!("\nssc_worker_{name}{{endpoint=\"echo\"{rest}\n"))
    };
    wait_until("the missing service counts as an error", || {
        has_series("leased_calls", "} 0") && !has_series("cluster_errors_total", "} 0")
    });
    cluster.deploy("external", 0, MODULE);
    let fetch = start_fetch(&cluster, &service, "/a", 100_000);
    server.wait_for_requests(1);
    assert!(has_series("leased_calls", "} 1") && has_series("attempts_total", r#",result="response"} 0"#));
    server.is_open.send_replace(true);
    fetch.wait_for_exit().parse_json(0);
    service.call_expecting_error("fetch", json!(["echo", "/../a", 100_000]));
    wait_until("both calls are reported", || has_series("leased_calls", "} 0"));
    for (result, count) in [("response", 1), ("retry", 0), ("invalid_request", 1), ("invalid_response", 0)] {
        assert!(has_series("attempts_total", &format!(",result=\"{result}\"}} {count}")), "{result}");
    }
    assert!(has_series("attempt_duration_seconds_count", "} 2"));
}

#[test]
fn restored_call_keeps_its_key_and_is_never_rejected() {
    let (mut old, server) = (Cluster::start(1, 1), EchoServer::start(true));
    let service = old.deploy("external", 0, MODULE);
    server.write_config(&old, &service.name);
    service.call("signal", json!(["a"]));
    let fetches = [("/long", 600_000), ("/short", 15_000)]
        .map(|(path, timeout_ms)| start_fetch(&old, &service, path, timeout_ms));
    wait_until("both calls are open", || count_waits(&old, &service) == 2);
    let backup = old.run(&["backup", "create", "--store=store", "--json"]).parse_json(0);
    let worker = start_worker(&old, &[]);
    fetches.into_iter().for_each(|fetch| drop(fetch.wait_for_exit().parse_json(0)));
    drop(worker);
    old.stop_dev(Signal::TERM);

    let mut new = Cluster::prepare();
    let [store, source] = ["store", ".ssc/cluster.toml"].map(|path| old.get_path(path).display().to_string());
    let id = backup["backup"].as_str().unwrap();
    new.run(&["backup", "restore", id, "--store", &store, "--source", &source, "--local=.ssc", "--json"]).parse_json(0);
    new.start_dev(&[]);
    let service = new.open_service("external", 0);
    // The backup has no lease, but the server has received the call.
    let reply = start_fetch(&new, &service, "/short", 15_000).wait_for_exit().parse_json(3)["reply"].take();
    assert_eq!(reply["Err"]["Failed"]["has_committed"], true, "{reply}");
    server.write_config(&new, &service.name);
    let _worker = start_worker(&new, &[]);
    let reply = start_fetch(&new, &service, "/long", 600_000).wait_for_exit().parse_json(0)["reply"].take();
    assert_eq!(reply, json!({ "Ok": [200, "/long"] }));
    let keys = server.keys.lock().unwrap();
    assert!(keys.len() == 3 && keys[0] != keys[1] && keys[..2].contains(&keys[2]), "{keys:?}");
    assert_eq!(service.call("wait", json!(["a", 0])), json!({ "Ok": null }));
}

/// A gateway of the cluster is the HTTPS server.
#[test]
fn worker_verifies_the_certificate_of_an_https_server() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("external", 0, MODULE);
    for name in ["server", "other"] {
        let script = format!(
            "umask 077; openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -addext subjectAltName=IP:127.0.0.1 \
             -addext basicConstraints=critical,CA:FALSE -keyout {name}.key -out {name}.crt"
        );
        let output = build_command("sh", &cluster.get_path("")).args(["-c", &script]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let options = ["gateway", "--listen=127.0.0.1:0", "--tls-certificate=server.crt", "--tls-key=server.key"];
    let mut gateway = Process::spawn(cluster.build_command().args(options));
    let line = gateway.take_stdout().lines().next().unwrap().unwrap();
    let url = format!("https://{}", line.split_once("://").unwrap().1);
    let start_worker_with_root = |name: &str| {
        let config = format!("url = '{url}'\nservices = ['{}']\nca_certificate = '{name}.crt'", service.name);
        std::fs::write(cluster.get_path("worker.toml"), format!("[endpoints.echo]\n{config}")).unwrap();
        start_worker(&cluster, &[])
    };
    let (worker, fetch) = (start_worker_with_root("other"), start_fetch(&cluster, &service, "/missing", 100_000));
    wait_until("the call shows the cause", || {
        cluster.run(&["invocation", "list", &service.name]).stdout.contains("invalid peer certificate")
    });
    drop(worker);
    let _worker = start_worker_with_root("server");
    assert_eq!(fetch.wait_for_exit().parse_json(0)["reply"]["Ok"][0], 404);
}
