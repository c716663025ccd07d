//! The output and the exit codes of each command.

use std::io::BufRead;
use std::net::TcpListener;

use rustix::process::Signal;
use serde_json::json;
use ssc_client::{SigningKey, save_signing_key};

use crate::harness::{COUNTER_MODULE, Cluster, Process, ROOT, TEST_MODULE, run_ssc, wait_until};

#[test]
fn demo_loses_nothing_and_leaves_no_files() {
    let directory = Cluster::prepare();
    let output = directory.build_command().args(["demo", "--json"]).env("TMPDIR", directory.get_path("")).output();
    let summary = crate::harness::Output::from(output.unwrap()).parse_json(0);
    assert_eq!(summary["balances"], json!({"alice": 550, "bob": 450}));
    assert_eq!(std::fs::read_dir(directory.get_path("")).unwrap().count(), 0);
}

#[test]
fn dev_takes_a_directory_and_a_port_that_other_commands_find() {
    let cluster = Cluster::prepare();
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port().to_string();
    let options = ["dev", "--groups=1", "--replicas=1", "--data-dir", "a b/c", "--base-port", &port];
    let mut process = Process::spawn(cluster.build_command().args(options));
    assert!(process.take_stdout().lines().next().unwrap().unwrap().starts_with("ready"));

    let status = cluster.run(&["status", "--cluster", "a b/c/cluster.toml"]);
    let row = status.stdout.lines().nth(1).unwrap_or_default().split_whitespace().take(4);
    assert_eq!(Vec::from_iter(row), ["0.0", &format!("127.0.0.1:{port}"), "serving", "leader"], "{status:#?}");
    let mut deploy = cluster.build_command();
    deploy.args(["deploy", "beryl/counter", COUNTER_MODULE]).env("SSC_CLUSTER", "a b/c/cluster.toml");
    assert!(deploy.output().unwrap().stdout.starts_with(b"deployed beryl/counter in group 0"));

    cluster.run(&options).assert_error(1, "another `ssc dev` is running");
    assert_eq!(process.stop(Signal::INT).exit_code, Some(0));
    cluster.run(&["status", "--cluster", "a b/c/cluster.toml"]).assert_error(1, "");
    cluster.run(&["dev", "--data-dir", "a b/c", "--groups=2"]).assert_error(1, "--groups is 2, but it has 1 groups");
    let _listener = TcpListener::bind(format!("127.0.0.1:{port}")).unwrap();
    cluster.run(&options).assert_error(1, &port);
}

#[test]
fn json_survives_a_service_and_text_cannot_control_the_terminal() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("a", 0, TEST_MODULE);
    let sample = concat!(
        r#"{"unsigned":18446744073709551615,"signed":-9223372036854775808,"wide":340282366920938463463374607431768211455,"#,
        r#""float":0.1,"text":"é🙂 \u001b[2J\u009b\n","bytes":{"$bytes":"00ff"},"by_number":{"$map":[[-1,null]]}}"#
    );
    assert_eq!(cluster.run(&["query", &service.name, "echo", &format!("[{sample}]")]).stdout, format!("{sample}\n"));
    let output = cluster.run(&["call", &service.name, "append_and_fail", r#"["\u001b[2J\nready", false, true]"#]);
    output.assert_error(5, r"\u001b[2J\u000aready");
}

#[test]
fn lookup_repeats_an_outcome_only_for_its_sender() {
    let cluster = Cluster::start(1, 4);
    let service = cluster.deploy("a", 0, COUNTER_MODULE);
    let report = service.run("call", "add", json!([5])).parse_json(0);
    let reference = report["reference"].as_str().unwrap();
    assert_eq!(cluster.run(&["lookup", reference]).stdout, "5\n");
    assert_eq!(service.query("get_count", json!([])), 5);
    save_signing_key(cluster.get_path("other.key"), &SigningKey::generate()).unwrap();
    assert_eq!(cluster.run(&["lookup", reference, "--key=other.key", "--json"]).parse_json(6)["outcome"], "unknown");
}

#[test]
fn an_interrupted_call_can_be_looked_up_until_delete_answers_it() {
    let cluster = Cluster::start(1, 1);
    let [caller, peer] = ["caller", "peer"].map(|prefix| cluster.deploy(prefix, 0, TEST_MODULE));
    let argument = json!([peer.name, [0, 3_000_000]]).to_string();
    let call =
        Process::spawn(cluster.build_command().args(["call", &caller.name, "collect_unordered", &argument, "--json"]));
    wait_until("the call has started", || !peer.list_lines().is_empty());
    let report = call.stop(Signal::INT).parse_json(6);
    let lookup = || cluster.run(&["lookup", report["reference"].as_str().unwrap(), "--json"]);
    assert_eq!(lookup().parse_json(6)["outcome"], "pending");

    cluster.run(&["delete", &peer.name]).assert_error(4, "suspended invocations");
    assert_eq!(cluster.run(&["delete", &peer.name, "--force"]).stdout, format!("deleted {}\n", peer.name));
    wait_until("the call has finished", || lookup().exit_code != Some(6));
    assert_eq!(lookup().parse_json(0)["reply"], json!([0, u64::MAX]));
    assert_eq!(peer.run("query", "list_lines", json!([])).parse_json(4)["reason"], "NoSuchService");
    cluster.run(&["delete", &peer.name]).assert_error(4, &peer.name);
    assert!(cluster.deploy("peer", 0, TEST_MODULE).list_lines().is_empty());
}

#[test]
fn bench_records_a_history_that_check_accepts() {
    let directory = tempfile::tempdir().unwrap();
    let workload = format!("{ROOT}/workloads/beryl_peak.toml");
    let options =
        ["--groups=2", "--replicas=1", "--rate-scale=0.02", "--duration-scale=0.03", "--history=history", "--json"];
    let report = run_ssc(directory.path(), &[&["bench", &workload], &options[..]].concat()).parse_json(0);
    assert_eq!((&report["violation_count"], &report["unanswered_count"]), (&json!(0), &json!(0)));
    assert_eq!(run_ssc(directory.path(), &["--json", "check", "history"]).parse_json(0)["violation_count"], 0);
}

#[test]
fn outage_without_reads_is_timed_and_fails_a_required_objective() {
    let directory = tempfile::tempdir().unwrap();
    let outage = "[[fault]]\nat_s = 3\nduration_s = 21\nkind = \"kill\"\nscope = \"group\"\ngroups = \"third\"\n";
    let workload = std::fs::read_to_string(format!("{ROOT}/workloads/peer_mix.toml")).unwrap() + outage;
    std::fs::write(directory.path().join("workload"), workload).unwrap();
    let command = "bench workload --groups=1 --replicas=1 --rate-scale=0.2 --duration-scale=0.1 --history=history";
    let arguments = Vec::from_iter(command.split(' ').chain(["--json", "--require-objective"]));
    let report = run_ssc(directory.path(), &arguments).parse_json(1);
    // A declined update is looked up when it expires, after 10 s.
    assert!(report["faults"][0]["unavailable_after_ms"].as_f64().unwrap() < 9900.0, "{}", report["faults"]);
    assert_eq!(run_ssc(directory.path(), &["--json", "check", "history"]).parse_json(0)["violation_count"], 0);
    run_ssc(directory.path(), &["check", "history", "--require-objective"]).assert_error(1, "misses the latency");
}

#[test]
fn sim_reports_its_seeds() {
    let report = Cluster::prepare().run(&["sim", "--seeds=0..1", "--json"]).parse_json(0);
    assert_eq!((&report["seed_count"], &report["violation_count"]), (&json!(1), &json!(0)));
}

#[test]
fn generated_key_signs_calls_and_is_never_overwritten() {
    let cluster = Cluster::start(1, 1);
    let generated = cluster.run(&["key", "generate", "user.key", "--json"]).parse_json(0);
    let public_key = ssc_client::load_signing_key(cluster.get_path("user.key")).unwrap().get_public_key();
    assert_eq!(generated, json!({ "public_key": public_key.to_string() }));

    cluster.run(&["key", "generate", "user.key"]).assert_error(1, "user.key: cannot create the file");
    assert_eq!(cluster.run(&["key", "show", "user.key"]).stdout, format!("{public_key}\n"));

    let service = cluster.deploy("counter", 0, COUNTER_MODULE);
    cluster.run(&["call", &service.name, "add", "[1]", "--key=user.key", "--json"]).parse_json(0);
    let deployment = cluster.run(&["deploy", &service.name, COUNTER_MODULE, "--key=user.key", "--json"]);
    assert_eq!(deployment.parse_json(4)["outcome"], "rejected");
}
