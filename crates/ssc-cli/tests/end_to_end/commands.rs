//! The output and the exit codes of each command.

use std::io::BufRead;
use std::net::TcpListener;

use rustix::process::Signal;
use serde_json::json;
use ssc_client::{Client, ClientError, ClientSettings, SigningKey, build_call, save_signing_key};
use ssc_types::{Action, GroupId};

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
    let (_reservation, ports) = ssc_node::PortReservation::allocate_ports(0, 1).unwrap();
    let port = ports[0].to_string();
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
fn lookup_says_never_ran_only_about_the_request_of_its_reference() {
    let (cluster, other_cluster) = (Cluster::start(1, 1), Cluster::start(1, 1));
    let service = cluster.deploy("service", 0, TEST_MODULE);
    save_signing_key(cluster.get_path("other.key"), &SigningKey::generate()).unwrap();
    let mut lookup_line = String::new();
    wait_until("an update has started and expired", || {
        let options = ["--key=other.key", "--timeout-s=2"];
        let output =
            cluster.run(&[&["call", &service.name, "append_after_sleep", "[\"x\",3000000]"], &options[..]].concat());
        let Some((_, arguments)) = output.stderr.split_once("ssc lookup") else { return false };
        lookup_line = format!("lookup {}", arguments.trim());
        cluster.run_line(&format!("service describe {}", service.name)).parse_json(0)["suspended_bytes"] != 0
    });
    assert_eq!(cluster.run_line(&lookup_line).parse_json(6)["outcome"], "pending");
    let reference = lookup_line.split(' ').nth(1).unwrap();
    cluster.run(&["lookup", reference]).assert_error(6, "--key");
    cluster.run(&["lookup", reference.rsplit_once('-').unwrap().0]).assert_error(6, "--key");
    let key_option = format!("--key={}", cluster.get_path("other.key").display());
    other_cluster.run(&["lookup", reference, &key_option]).assert_error(6, "--cluster");

    let unsent =
        cluster.run_line(&format!("sign {} get_count --output=request --timeout-s=1", service.name)).parse_json(0);
    wait_until("the request has expired", || {
        cluster.run(&["lookup", unsent["reference"].as_str().unwrap()]).exit_code == Some(4)
    });
}

#[tokio::test]
async fn unknown_group_is_invalid_only_if_every_known_group_has_answered() {
    let cluster = Cluster::start(2, 1);
    let settings = ClientSettings { fail_fast: true, ..Default::default() };
    let client = Client::new(cluster.load_registry().into(), settings).unwrap();
    let action = Action::Update(build_call("dev/counter", "add", &(1,)).unwrap());
    let request = client.prepare_request(Some(&cluster.load_key()), GroupId(2), action);
    let result = client.submit(request.clone()).await;
    assert!(matches!(result, Err(ClientError::Invalid(_))), "{result:?}");
    for group in [1, 0] {
        cluster.kill_replicas(group..group + 1);
        wait_until("the replica has ended", || cluster.fetch_statuses(group)[0].is_null());
        let result = client.submit(request.clone()).await;
        assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{result:?}");
    }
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

#[test]
fn output_that_cannot_be_written_fails_the_command() {
    let cluster = Cluster::start(1, 1);
    cluster.run(&["deploy", "dev/counter", COUNTER_MODULE, "--json"]).parse_json(0);
    for (line, exit_code) in [
        ("query dev/counter get_count", 1),
        ("cluster export", 1),
        ("call dev/counter add [1]", 6),
        ("service list", 1),
        ("service pause dev/counter", 6),
        ("delete dev/counter", 6),
    ] {
        let full_device = std::fs::File::options().write(true).open("/dev/full").unwrap();
        let output = cluster.build_command().args(line.split(' ')).stdout(full_device).output().unwrap();
        crate::harness::Output::from(output).assert_error(exit_code, "cannot write to standard output: No space left");
    }
}

#[test]
fn dev_resumes_with_the_port_of_its_gateway() {
    let mut cluster = Cluster::start(1, 1);
    let read_url = |cluster: &Cluster| std::fs::read_to_string(cluster.get_path(".ssc/gateway.url")).unwrap();
    // Another process may take the port between the two runs.
    wait_until("the gateway has kept its port", || {
        let url = read_url(&cluster);
        cluster.stop_dev(Signal::TERM);
        cluster.start_dev(&[]);
        read_url(&cluster) == url
    });
}
