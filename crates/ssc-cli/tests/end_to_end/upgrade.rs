//! `ssc cluster upgrade` to the release for tests, which this binary runs if `SSC_TEST_RELEASE` is set.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use ssc_client::build_call;
use ssc_types::{Action, GroupId, Inspection, MoveOrder, MovePhase, MoveScope, MoveStatus, PROTOCOL_VERSION, codec};

use crate::events::{open_subscription, receive_text};
use crate::gateway::Gateway;
use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, SSC, Service, TEST_MODULE, wait_until};
use crate::hosts::Hosts;

const NEXT_VERSION: u32 = PROTOCOL_VERSION + 1;
/// At 2 groups: 200 operations/s for 25 s.
const WORKLOAD: &str = r#"
seed = 7
population = { users = 6000, profiles = 180, feeds = 180, rooms = 120, payments = 1, preload_bytes_per_service = 1024 }

[[phase]]
duration_s = 25
rate = 6000
operation = [
    { kind = "set_profile", weight = 10 },
    { kind = "chat", weight = 10 },
    { kind = "transfer", weight = 10 },
    { kind = "read_profile", weight = 10 },
]
"#;

/// Writes an executable shell script to `path`.
pub fn install_script(path: &std::path::Path, script: &str) {
    // A file that this process has open for writing is inherited by the children of other tests, and cannot be executed.
    fs::write(path.with_extension("source"), format!("#!/bin/sh\n{script}\n")).unwrap();
    fs::set_permissions(path.with_extension("source"), fs::Permissions::from_mode(0o755)).unwrap();
    let mut command = std::process::Command::new("cp");
    assert!(
        command.arg("--remove-destination").arg(path.with_extension("source")).arg(path).status().unwrap().success()
    );
}

/// Four hosts, each with its own release directory.
struct Fleet {
    hosts: Hosts,
    processes: [Option<Process>; 4],
}

impl Fleet {
    fn start() -> Self {
        let mut fleet = Self { hosts: Hosts::create(), processes: Default::default() };
        (0..4).for_each(|host| drop(fleet.hosts.run_on_host(host, &["node", "init"]).parse_json(0)));
        (0..4).for_each(|host| fleet.start_host(host, false));
        fleet.hosts.wait_until_serving(&[0, 1, 2, 3]);
        fleet
    }

    fn get_cluster(&self) -> &Cluster {
        &self.hosts.cluster
    }

    /// With `is_replaced`, the operator has installed the next release as `ssc`.
    fn start_host(&mut self, host: usize, is_replaced: bool) {
        let log_file =
            fs::File::options().create(true).append(true).open(self.get_cluster().get_path(&format!("h{host}.log")));
        let mut command = self.get_cluster().build_command();
        command.args(["node", "run", "--cluster", &format!(".ssc/hosts/h{host}/cluster.toml")]);
        command.args(["--release-dir", &format!(".ssc/hosts/h{host}")]).stderr(log_file.unwrap());
        self.processes[host] = Some(Process::spawn(command.envs(is_replaced.then_some(("SSC_TEST_RELEASE", "1")))));
    }

    fn kill_host(&mut self, host: usize) {
        self.processes[host].take().unwrap().stop(Signal::KILL);
    }

    /// Installs a shell script as the next binary of `host`.
    fn install_script(&self, host: usize, script: &str) {
        install_script(&self.get_cluster().get_path(&format!(".ssc/hosts/h{host}/ssc-v{NEXT_VERSION}")), script);
    }

    fn install_release(&self, host: usize) {
        self.install_script(host, &format!("SSC_TEST_RELEASE=1 exec '{SSC}' \"$@\""));
    }

    fn run_upgrade(&self, options: &str) -> Output {
        self.get_cluster().run_line(format!("cluster upgrade {NEXT_VERSION} {options}").trim_end())
    }

    fn spawn_upgrade(&self, options: &[&str]) -> Process {
        let mut command = self.get_cluster().build_command();
        Process::spawn(command.args(["cluster", "upgrade", &NEXT_VERSION.to_string(), "--json"]).args(options))
    }

    fn count_log_lines(&self, group: usize, text: &str) -> usize {
        let logs = (0..4).map(|host| fs::read_to_string(self.get_cluster().get_path(&format!("h{host}.log"))).unwrap());
        let is_match = |line: &&str| line.starts_with(&format!("[{group}.")) && line.contains(text);
        logs.map(|log| log.lines().filter(is_match).count()).sum()
    }

    fn wait_for_versions(&self, expected: [u32; 2]) {
        wait_until("all replicas serve in their versions", || {
            let is_current =
                |status: &Value, version| status["phase"] == "serving" && status["protocol_version"] == version;
            (0..2).all(|group| {
                self.get_cluster().fetch_statuses(group).iter().all(|status| is_current(status, expected[group]))
            })
        });
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for host in (0..4).filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.get_cluster().get_path(&format!("h{host}.log"))).unwrap_or_default();
            let lines = Vec::from_iter(log.lines());
            eprintln!("--- h{host}\n{}", lines[lines.len().saturating_sub(40)..].join("\n"));
        }
    }
}

#[test]
fn unusable_binary_on_one_host_stops_the_upgrade_before_any_group_changes() {
    let mut fleet = Fleet::start();
    (0..3).for_each(|host| fleet.install_release(host));
    fleet.run_upgrade("").assert_error(1, &format!("replica 1.3: ./.ssc/hosts/h3/ssc-v{NEXT_VERSION}: No such file"));
    fleet.install_script(3, "echo 'cannot convert the state' >&2; exit 1");
    fleet.run_upgrade("").assert_error(1, "cannot convert the state");
    fleet.install_script(3, &format!("exec '{SSC}' \"$@\""));
    fleet
        .run_upgrade("")
        .assert_error(1, &format!("has protocol version {PROTOCOL_VERSION}; expected version {NEXT_VERSION}"));
    fleet.install_script(3, "printf 0123 > \"$SSC_TRIAL_DIRECTORY/fingerprint\"");
    fleet.run_upgrade("").assert_error(1, "fingerprint 0123: replica 0.3, replica 1.3");
    fleet.install_release(3);
    assert_eq!(fleet.run_upgrade("--dry-run").parse_json(0)["groups"], json!([0, 1]));
    fleet.run_upgrade("--group 2").assert_error(1, "the cluster has no group 2");
    fleet.kill_host(2);
    fleet.run_upgrade("--group 0").assert_error(1, "replica 0.2: ");
    fleet.run_upgrade("--excuse 0.2 --excuse 1.2").assert_error(1, "--accept-key-loss-risk");
    let cluster = fleet.get_cluster();
    cluster.run_line(&format!("cluster upgrade {}", NEXT_VERSION + 1)).assert_error(1, "for all groups first");
    cluster.run_line(&format!("cluster upgrade {}", PROTOCOL_VERSION - 1)).assert_error(1, "there is no downgrade");
    assert_eq!(cluster.show_registry()["registry"]["version"], 1);

    // The binary disappears between the check of the command and that of the member.
    fleet.start_host(2, false);
    fleet.wait_for_versions([PROTOCOL_VERSION; 2]);
    fleet.run_upgrade("--propose upgrade.json --operator-key .ssc/operator.key").parse_json(0);
    fleet.install_script(3, "exit 1");
    let cluster = fleet.get_cluster();
    let mut submission = Process::spawn(cluster.build_command().args(["registry", "submit", "upgrade.json"]));
    wait_until("member 3 has repeated its trial", || fleet.count_log_lines(0, "has failed its trial") >= 5);
    assert_eq!(cluster.fetch_statuses(0)[0]["awaited_members"], json!([3]));
    assert!(!submission.has_exited());
    assert_eq!(cluster.deploy("counter", 0, COUNTER_MODULE).call("add", json!([1])), 1);
    cluster.run_line("registry cancel-replacement 0").parse_json(0);
    fleet.wait_for_versions([PROTOCOL_VERSION; 2]);
}

#[test]
fn versions_coexist_and_members_that_missed_the_upgrade_follow() {
    let mut fleet = Fleet::start();
    (0..4).for_each(|host| fleet.install_release(host));
    fleet.get_cluster().run_line("registry set-limits max_timer_delay_ms=1000000").parse_json(0);
    let names = [0, 1].map(|group| fleet.get_cluster().deploy("lines", group, TEST_MODULE).name);
    // The next release allows only half of the delay.
    let allows_long_timer = |fleet: &Fleet, group| {
        fleet.get_cluster().open_service("lines", group).run("call", "set_timers", json!([600_000, false])).exit_code
            == Some(0)
    };
    assert!(allows_long_timer(&fleet, 0));
    assert_eq!(fleet.run_upgrade("--group 0").parse_json(0)["outdated_groups"], json!([1]));
    fleet.wait_for_versions([NEXT_VERSION, PROTOCOL_VERSION]);
    assert_eq!([0, 1].map(|group| allows_long_timer(&fleet, group)), [false, true]);
    let cluster = fleet.get_cluster();
    cluster
        .run_line(&format!("service move {} --group 0", names[1]))
        .assert_error(1, "repeat the move after both are upgraded");
    cluster.run_line("cluster shrink 1 --dry-run").assert_error(1, "finish `ssc cluster upgrade` first");
    let key = cluster.run_line("key generate .ssc/backup.key").parse_json(0)["public_key"].take();
    cluster.run_line(&format!("registry set-backup-keys {}", key.as_str().unwrap())).parse_json(0);
    cluster.run_line("backup create --store store").assert_error(1, "finish the upgrade");

    fleet.kill_host(3);
    fleet.run_upgrade("--excuse 1.3 --accept-key-loss-risk").parse_json(0);
    assert!(!allows_long_timer(&fleet, 1));
    // Host 3 returns with only the next release, and has no record of the upgrade of group 1.
    fleet.start_host(3, true);
    fleet.wait_for_versions([NEXT_VERSION; 2]);
    // Host 2 loses its data, and still starts the previous binary.
    fleet.kill_host(2);
    wait_until("the data is deleted", || {
        fs::remove_dir_all(fleet.get_cluster().get_path(".ssc/hosts/h2/data")).is_ok()
    });
    fleet.start_host(2, false);
    fleet.wait_for_versions([NEXT_VERSION; 2]);
    // Every quorum now needs both.
    fleet.kill_host(0);
    let cluster = fleet.get_cluster();
    cluster.run_line(&format!("service move {} --group 0", names[1])).parse_json(0);
    assert_eq!(cluster.show_registry()["registry"]["activated_version"], NEXT_VERSION);
    assert_eq!(fleet.run_upgrade("").parse_json(0)["outdated_groups"], json!([]));

    let run_next_release = |cluster: &Cluster, line: &str| -> Output {
        cluster
            .build_command()
            .env("SSC_TEST_RELEASE", "1")
            .args(line.split(' '))
            .arg("--json")
            .output()
            .unwrap()
            .into()
    };
    // The log of the killed host has blocks of both versions.
    let replay = "replay --cluster .ssc/hosts/h0/cluster.toml --replica 0.0";
    wait_until("the killed replica has released its directory", || {
        !run_next_release(cluster, replay).stderr.contains("has locked it")
    });
    let report = run_next_release(cluster, replay).parse_json(0);
    assert!(report["verified_height"].as_u64() > report["checkpoint_height"].as_u64(), "{report}");
    cluster.run_line(replay).assert_error(1, &format!("run ssc-v{NEXT_VERSION}"));

    // The next release backs the cluster up, and restores it in its own version.
    let mut backup = run_next_release(cluster, "backup create --store store");
    wait_until("the groups have checkpoints of the next version", || {
        backup = run_next_release(cluster, "backup create --store store");
        !backup.stderr.contains("has no checkpoint of protocol version")
    });
    let (id, mut restored) = (backup.parse_json(0)["backup"].take(), Cluster::prepare());
    let [store_path, source_path] =
        ["store", ".ssc/cluster.toml"].map(|path| cluster.get_path(path).display().to_string());
    let line =
        format!("backup restore {} --store {store_path} --source {source_path} --local .ssc", id.as_str().unwrap());
    run_next_release(&restored, &line).parse_json(0);
    restored.dev_environment.push(("SSC_TEST_RELEASE", "1".into()));
    restored.start_dev(&[]);
    assert_eq!(restored.open_service("lines", 1).list_lines(), cluster.open_service("lines", 1).list_lines());
}

/// Kills the command and the host of a leader once a member of group 0 logs the first of `texts`, and likewise for group 1.
fn upgrade_under_load(texts: [&str; 2]) {
    let mut fleet = Fleet::start();
    (0..4).for_each(|host| fleet.install_release(host));
    let (cluster, log_path) = (fleet.get_cluster(), fleet.get_cluster().get_path("bench.log"));
    fs::write(cluster.get_path("workload.toml"), WORKLOAD).unwrap();
    let mut command = cluster.build_command();
    command.args(["bench", "workload.toml", "--cluster", ".ssc/cluster.toml", "--json"]);
    let mut bench = Process::spawn(command.stderr(fs::File::create(&log_path).unwrap()));
    let stdout = bench.take_stdout();
    let report = std::thread::spawn(|| serde_json::from_reader::<_, Value>(stdout).unwrap());
    wait_until("the load starts", || fs::read_to_string(&log_path).unwrap().lines().any(|line| line == "running"));

    for (group, text) in texts.into_iter().enumerate() {
        let leader = fleet.get_cluster().fetch_statuses(group)[0]["leader"].as_u64().unwrap() as usize;
        let upgrade = fleet.spawn_upgrade(&["--group", &group.to_string()]);
        wait_until(text, || fleet.count_log_lines(group, text) > 0);
        upgrade.stop(Signal::KILL);
        fleet.kill_host(leader);
        // The group serves without that member, in one version or the other.
        let counter = fleet.get_cluster().deploy("counter", group as u16, COUNTER_MODULE);
        assert_eq!(counter.call("add", json!([1])), 1);
        fleet.start_host(leader, false);
        fleet.hosts.wait_until_serving(&[0, 1, 2, 3]);
        fleet.run_upgrade(&format!("--group {group}")).parse_json(0);
        fleet.wait_for_versions([NEXT_VERSION, PROTOCOL_VERSION + group as u32]);
    }

    let report = report.join().unwrap();
    assert_eq!(bench.wait_for_exit().exit_code, Some(0), "{report}");
    for field in ["violation_count", "unanswered_count", "unknown_update_count"] {
        assert_eq!(report[field], 0, "{field}: {report}");
    }
    for class in report["phases"][0]["operations"].as_array().unwrap() {
        assert!(class["offered"].as_u64() > Some(0) && class["completed"] == class["offered"], "{class}");
    }
}

#[test]
fn kills_during_the_trial_and_the_key_generation_fail_no_request() {
    upgrade_under_load(["has passed its trial", "phase=Dealing"]);
}

#[test]
fn kills_before_and_during_the_freeze_fail_no_request() {
    upgrade_under_load(["phase=Confirming", "the state is frozen"]);
}

#[test]
fn kills_at_the_handover_and_in_the_next_binary_fail_no_request() {
    upgrade_under_load(["has handed over to a later version", "has_key_share=true"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_and_subscription_of_the_previous_version_lose_nothing() {
    let fleet = Fleet::start();
    (0..4).for_each(|host| fleet.install_release(host));
    let cluster = fleet.get_cluster();
    let (service, client, key) = (cluster.deploy("a", 0, TEST_MODULE), cluster.create_client(), cluster.load_key());
    let gateway = Gateway::start(cluster, &["--rate-limit=0"]);
    let mut subscription = open_subscription(cluster, &service, None).await;
    let mut upgrade = fleet.spawn_upgrade(&["--concurrency", "2"]);
    let (mut is_upgraded, mut index) = (false, 0u64);
    while !is_upgraded {
        is_upgraded = upgrade.has_exited();
        let call = build_call(&service.name, "emit_events", &(index.to_string(), 1, 1)).unwrap();
        let body = codec::encode(client.prepare_update(&key, call).get_request());
        let response = gateway.send_request("POST /v1/requests?group=0", "Accept: application/octet-stream\r\n", body);
        assert_eq!(response.status, 200, "{response:?}");
        assert_eq!(receive_text(&mut subscription).await, Ok((index, index.to_string())));
        index += 1;
    }
    assert_eq!(upgrade.wait_for_exit().parse_json(0)["outdated_groups"], json!([]));
}

#[test]
fn gateways_without_a_connection_to_the_group_wait_for_its_pause() {
    let fleet = Fleet::start();
    let script = format!(
        "until [ -n \"$SSC_TRIAL_DIRECTORY\" ] || [ -e may-start ]; do touch \"$0.waits\"; sleep 0.02; done\nSSC_TEST_RELEASE=1 exec '{SSC}' \"$@\""
    );
    (0..4).for_each(|host| fleet.install_script(host, &script));
    let cluster = fleet.get_cluster();
    let routes = [0, 1]
        .map(|group| format!("GET /v1/query/{}/get_count", cluster.deploy("counter", group, COUNTER_MODULE).name));
    // One has served the other group, and one no request.
    let gateways = [(); 2].map(|()| Gateway::start(cluster, &[]));
    assert_eq!(gateways[0].send_request(&routes[1], "", "").status, 200);
    let upgrade = fleet.spawn_upgrade(&["--group", "0"]);
    // A replica waits only 1 s for its last log lines, so they may be missing.
    let is_waiting = |host| cluster.get_path(&format!(".ssc/hosts/h{host}/ssc-v{NEXT_VERSION}.waits")).exists();
    wait_until("all members have left their version", || (0..4).all(is_waiting));
    std::thread::scope(|scope| {
        let queries = gateways.each_ref().map(|gateway| scope.spawn(|| gateway.send_request(&routes[0], "", "")));
        std::thread::sleep(Duration::from_millis(1500));
        fs::write(cluster.get_path("may-start"), "").unwrap();
        for response in queries.map(|query| query.join().unwrap()) {
            assert_eq!(response.status, 200, "{response:?}");
        }
    });
    upgrade.wait_for_exit().parse_json(0);
}

/// Deploys a service in group 0, starts its move to group 1, and returns its name.
fn start_slow_move(cluster: &Cluster, prefix: &str) -> String {
    start_slow_move_of_service(cluster, cluster.deploy(prefix, 0, TEST_MODULE))
}

/// Like [`start_slow_move`], for a deployed test service.
pub fn start_slow_move_of_service(cluster: &Cluster, service: Service) -> String {
    let (client, key) = (cluster.create_client(), cluster.load_key());
    (0..4).for_each(|_| _ = service.call("append", json!(["x".repeat(100_000)])));
    // At this rate it outlasts the test.
    let (scope, runtime) = (MoveScope::Service(service.name.parse().unwrap()), tokio::runtime::Runtime::new().unwrap());
    let order = MoveOrder { scope: scope.clone(), destination: GroupId(1), max_bytes_per_second: 1024 };
    for (group, action) in [(1, Action::PermitMove(scope)), (0, Action::StartMove(order))] {
        runtime
            .block_on(client.submit(client.prepare_request(Some(&key), GroupId(group), action)))
            .unwrap()
            .get_reply()
            .unwrap();
    }
    wait_until("the destination has accepted the move", || {
        let moves = client.run_inspection::<Vec<MoveStatus>>(&key, GroupId(0), Inspection::ListMoves);
        runtime.block_on(moves).unwrap().iter().all(|status| status.phase == MovePhase::Copying)
    });
    service.name
}

#[test]
fn rebalance_waits_for_no_move_that_starts_after_it() {
    let mut cluster = Cluster::prepare();
    cluster.start_dev(&["--groups", "2", "--replicas", "1", "--no-balancer"]);
    let (name, log_path) = (start_slow_move(&cluster, "earlier"), cluster.get_path("rebalance.log"));
    let mut command = cluster.build_command();
    command.args(["cluster", "rebalance", "--measure-s=1"]).stderr(fs::File::create(&log_path).unwrap());
    let _rebalance = Process::spawn(&mut command);
    let has_logged = |text| fs::read_to_string(&log_path).unwrap().contains(text);
    wait_until("the command waits", || has_logged("waiting for an earlier move"));
    start_slow_move(&cluster, "later");
    assert!(!has_logged("measuring the load"));
    cluster.run_line(&format!("service move {name} --group 0")).parse_json(0);
    wait_until("the command proceeds", || has_logged("measuring the load"));
}

/// Returns a cluster of two groups that can upgrade to [`NEXT_VERSION`].
fn start_upgradable_groups() -> Cluster {
    let mut cluster = Cluster::prepare();
    cluster.dev_environment.push(("SSC_RELEASE_DIR", cluster.get_path("")));
    install_script(
        &cluster.get_path(&format!("ssc-v{NEXT_VERSION}")),
        &format!("SSC_TEST_RELEASE=1 exec '{SSC}' \"$@\""),
    );
    cluster.start_dev(&["--groups", "2", "--replicas", "1", "--no-balancer"]);
    cluster
}

#[test]
fn trial_outlasts_a_replica_that_is_silent_for_longer_than_a_connection_allows() {
    let cluster = start_upgradable_groups();
    // The first trial pauses its replica for 8 s.
    let script = format!(
        "if mkdir paused; then kill -STOP {0}; sleep 8; kill -CONT {0}; fi\nSSC_TEST_RELEASE=1 exec '{SSC}' \"$@\"",
        cluster.replica_pids[0].as_raw_nonzero()
    );
    install_script(&cluster.get_path(&format!("ssc-v{NEXT_VERSION}")), &script);
    let report = cluster.run_line(&format!("cluster upgrade {NEXT_VERSION} --group 0 --dry-run")).parse_json(0);
    assert_eq!(report["groups"], json!([0]));
    assert!(cluster.get_path("paused").exists());
}

#[test]
fn no_upgrade_stays_pending_during_a_move() {
    let cluster = start_upgradable_groups();
    let options = "--group 0 --propose upgrade.json --operator-key .ssc/operator.key";
    cluster.run_line(&format!("cluster upgrade {NEXT_VERSION} {options}")).parse_json(0);
    start_slow_move(&cluster, "mover");
    let (client, runtime) = (cluster.create_client(), tokio::runtime::Runtime::new().unwrap());
    let run_upgrade = |options: &str| cluster.run_line(&format!("cluster upgrade {NEXT_VERSION} {options}"));
    for group in 0..2 {
        run_upgrade(&format!("--group {group} --timeout-s 1"))
            .assert_error(1, "from group 0 to group 1 is unfinished after 1s");
    }
    assert_eq!(cluster.show_registry()["registry"]["version"], 1);

    // The submission of a proposal does not wait for moves.
    let _submission = Process::spawn(cluster.build_command().args(["registry", "submit", "upgrade.json"]));
    let is_pending = || runtime.block_on(client.fetch_registry()).groups[0].next_release.is_some();
    wait_until("the upgrade is pending", is_pending);
    run_upgrade("--group 0").assert_error(1, "is withdrawn; repeat the command after the end of move");
    assert!(!is_pending());

    cluster.kill_replicas(0..1);
    let output = run_upgrade("--group 1");
    assert_eq!(output.exit_code, Some(0), "{}", output.stderr);
}

#[test]
fn upgrade_cancels_a_move_whose_destination_is_down() {
    let cluster = start_upgradable_groups();
    let name = start_slow_move(&cluster, "mover");
    cluster.kill_replicas(1..2);
    let output = cluster.run_line(&format!("cluster upgrade {NEXT_VERSION} --group 0"));
    assert!(output.exit_code == Some(0) && output.stderr.contains("cancelling move"), "{}", output.stderr);
    let _destination = cluster.restart_replica("1.0");
    wait_until("the destination serves", || cluster.fetch_statuses(1)[0]["phase"] == "serving");
    let output = cluster.run_line(&format!("cluster upgrade {NEXT_VERSION}"));
    assert_eq!(output.exit_code, Some(0), "{}", output.stderr);
    cluster.run_line(&format!("service move {name} --group 1")).parse_json(0);
}

#[test]
fn upgrade_cancels_a_long_move_that_starts_after_it() {
    let cluster = start_upgradable_groups();
    let (name, log_path) = (start_slow_move(&cluster, "earlier"), cluster.get_path("upgrade.log"));
    let mut command = cluster.build_command();
    command.args(["cluster", "upgrade", &NEXT_VERSION.to_string(), "--group=0", "--timeout-s=60"]);
    let _upgrade = Process::spawn(command.stderr(fs::File::create(&log_path).unwrap()));
    let has_logged = |text| fs::read_to_string(&log_path).unwrap().contains(text);
    wait_until("the command waits", || has_logged("waiting: move"));
    start_slow_move(&cluster, "later");
    cluster.run_line(&format!("service move {name} --group 0")).parse_json(0);
    let (client, runtime) = (cluster.create_client(), tokio::runtime::Runtime::new().unwrap());
    wait_until("group 0 is upgraded", || {
        runtime.block_on(client.fetch_registry()).get_group_version(GroupId(0)) == NEXT_VERSION
    });
    assert!(has_logged("cancelling move"));
}

#[test]
fn trial_refuses_the_files_that_the_start_would_refuse() {
    let cluster = Cluster::start(1, 1);
    let run_trial = |data_path: &str, options: &[&str]| -> Output {
        let (trial_directory, mut command) = (tempfile::tempdir().unwrap(), cluster.build_command());
        command.args(["node", "run", "--cluster=.ssc/cluster.toml", "--replica=0.0", "--data-dir", data_path]);
        command.env("SSC_TEST_RELEASE", "1").env("SSC_TRIAL_DIRECTORY", trial_directory.path());
        command.args(options).output().unwrap().into()
    };
    assert_eq!(run_trial(".ssc/data/0.0", &[]).exit_code, Some(0));
    fs::write(cluster.get_path("empty.token"), "").unwrap();
    run_trial(".ssc/data/0.0", &["--metrics-port=1", "--metrics-token-file=empty.token"])
        .assert_error(1, "empty.token");

    let file_system = ssc_node::open_data_directory(&cluster.get_path("other")).unwrap();
    let mut log = ssc_store::Log::open(std::sync::Arc::new(file_system), Default::default(), |_, _| {}).unwrap().0;
    log.append(&[b"\x7f a record of another format"]);
    let job = log.take_write_job(true).unwrap();
    log.handle_job_result(job.run()).unwrap();
    run_trial("other", &[]).assert_error(1, "the log has a record that this release cannot read");
    fs::create_dir(cluster.get_path("unmigrated")).unwrap();
    fs::write(cluster.get_path("unmigrated/protocol-3-1e6c2f9adebdd702"), "").unwrap();
    run_trial("unmigrated", &[]).assert_error(1, "it has protocol version 3");
    assert_eq!(cluster.deploy("counter", 0, COUNTER_MODULE).call("add", json!([1])), 1);
}

#[test]
fn next_release_initializes_no_replica_of_the_previous_version() {
    let hosts = Hosts::create();
    let mut command = hosts.cluster.build_command();
    command.args(["node", "init", "--cluster=.ssc/hosts/h0/cluster.toml"]).env("SSC_TEST_RELEASE", "1");
    Output::from(command.output().unwrap())
        .assert_error(1, &format!("repeat the command with ssc-v{PROTOCOL_VERSION}"));
    let report = hosts.run_on_host(0, &["node", "init"]).parse_json(0);
    assert_eq!(report["replicas"], json!({ "0.0": "initialized", "1.0": "initialized" }));
}

#[test]
fn next_release_offers_a_member_only_to_an_upgraded_group() {
    let fleet = Fleet::start();
    (0..4).for_each(|host| fleet.install_release(host));
    fleet.run_upgrade("--group 0").parse_json(0);
    let cluster = fleet.get_cluster();
    // The file has no history, so it lacks the upgrade.
    fs::create_dir(cluster.get_path("machine")).unwrap();
    fs::copy(cluster.get_path(".ssc/cluster.toml"), cluster.get_path("machine/cluster.toml")).unwrap();
    for (replica, expected_text) in [("0.1", "ssc node replace 0.1="), ("1.1", "")] {
        let _ = fs::remove_file(cluster.get_path("machine/cluster.toml.history"));
        let mut command = cluster.build_command();
        command.args(["node", "join", "--cluster=machine/cluster.toml", "--address=127.0.0.1:1", "--replica", replica]);
        let mut process = Process::spawn(command.env("SSC_TEST_RELEASE", "1").stderr(std::process::Stdio::piped()));
        let mut line = String::new();
        std::io::BufRead::read_line(&mut process.take_stdout(), &mut line).unwrap();
        assert!(line.contains(expected_text) && line.is_empty() == expected_text.is_empty(), "{replica}: {line}");
        if line.is_empty() {
            process.wait_for_exit().assert_error(1, &format!("repeat the command with ssc-v{PROTOCOL_VERSION}"));
        }
    }
}
