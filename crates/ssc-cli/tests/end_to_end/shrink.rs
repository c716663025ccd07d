//! `ssc cluster shrink` under load and crashes, with clients that have the first cluster file.

use std::collections::BTreeMap;
use std::fs;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::json;
use ssc_client::{ClientError, build_call};
use ssc_node::PortReservation;
use ssc_types::{GroupId, Limits};

use crate::harness::{COUNTER_MODULE, Cluster, Process, wait_until};
use crate::replacement::Load;

const WORKLOAD: &str = r#"
seed = 7
population = { users = 600, profiles = 180, feeds = 180, rooms = 120, payments = 1, preload_bytes_per_service = 1024 }

[[phase]]
duration_s = 1
rate = 600
operation = [{ kind = "transfer", weight = 1 }]
calls = [{ kind = "room", rate = 600 }]
"#;

/// A retirement waits for both.
fn build_limits(max_request_lifetime_ms: u64) -> Limits {
    Limits { max_request_lifetime_ms, outcome_retention_ms: max_request_lifetime_ms / 8, ..Limits::default() }
}

/// The replicas of groups of 4, which `ssc dev` does not restart.
struct Replicas<'a> {
    cluster: &'a Cluster,
    processes: BTreeMap<(usize, usize), Process>,
    start_count: usize,
}

impl Replicas<'_> {
    fn restart_replicas(&mut self, ids: &[(usize, usize)]) {
        ids.iter().filter_map(|id| self.processes.remove(id)).for_each(|process| drop(process.stop(Signal::KILL)));
        for &(group, member) in ids {
            self.start_count += 1;
            let arguments = format!("run --cluster .ssc/cluster.toml --replica {group}.{member}");
            let process = self.cluster.spawn_node(&format!("start{}-{group}.{member}", self.start_count), &arguments);
            self.processes.insert((group, member), process);
        }
    }

    /// Waits until all members of `group` serve, and returns its leader and f other members.
    fn select_victims(&self, group: usize) -> [(usize, usize); 2] {
        wait_until("all members serve", || {
            self.cluster.fetch_statuses(group).iter().all(|status| status["phase"] == "serving")
        });
        let leader = self.cluster.fetch_statuses(group)[0]["leader"].as_u64().unwrap() as usize;
        [(group, leader), (group, (leader + 1) % 4)]
    }
}

#[test]
fn a_group_is_retired_despite_crashes_in_each_phase() {
    let cluster = Cluster::start_with_limits(&[4, 4, 4], build_limits(40_000));
    fs::copy(cluster.get_path(".ssc/cluster.toml"), cluster.get_path(".ssc/old.toml")).unwrap();
    let counters = [1, 2].map(|group| cluster.deploy("counter", group, COUNTER_MODULE));
    let single = cluster.deploy("single", 0, COUNTER_MODULE);
    single.call("add", json!([5]));
    cluster.run_line(&format!("service move {} --group 2", single.name)).parse_json(0);
    let mut replicas = Replicas { cluster: &cluster, processes: BTreeMap::new(), start_count: 0 };
    cluster.kill_replicas(0..12);
    replicas.restart_replicas(&Vec::from_iter((0..12).map(|index| (index / 4, index % 4))));
    let load = Load::start(&cluster, &counters);

    // The first replica that logs a version has just applied the closure or the retirement.
    for message in ["%: moved", "version=2", "retains the outcomes", "version=3"] {
        let victims = [0, 1, 2].map(|group| replicas.select_victims(group)).concat();
        let (log_path, mut command) = (cluster.get_path(".ssc/logs/shrink.log"), cluster.build_command());
        let log = fs::File::create(&log_path).unwrap();
        command.args(["cluster", "shrink", "2"]).stdout(log.try_clone().unwrap()).stderr(log);
        let mut process = Process::spawn(&mut command);
        wait_until(message, || {
            let (has_failed, mut logs) = (process.has_failed(), fs::read_dir(cluster.get_path(".ssc/logs")).unwrap());
            let is_logged = logs.any(|entry| fs::read_to_string(entry.unwrap().path()).unwrap().contains(message));
            assert!(is_logged || !has_failed, "{}", fs::read_to_string(&log_path).unwrap());
            is_logged
        });
        replicas.restart_replicas(&victims);
        if !process.has_exited() {
            process.stop(Signal::KILL);
        }
        load.wait_for_progress();
    }
    assert_eq!(cluster.run_line("cluster shrink 2").parse_json(0)["groups"], json!([0, 1]));
    for ((_, member), process) in replicas.processes.split_off(&(2, 0)) {
        assert_eq!(process.wait_for_exit().exit_code, Some(1));
        let text = fs::read_to_string(cluster.get_path(&format!(".ssc/keys/2.{member}.key"))).unwrap();
        assert!(!text.contains("group_share"), "member {member} has its share");
    }
    cluster.run_line("node run --cluster .ssc/cluster.toml --replica 2.0").assert_error(1, "group 2 is retired");
    load.check_counts(&counters);

    // The file has no history, so each command dials the retired group first.
    let run_with_old_file = |line: &str| {
        let _ = fs::remove_file(cluster.get_path(".ssc/old.toml.history"));
        cluster.run_line(&format!("{line} --cluster .ssc/old.toml")).parse_json(0)
    };
    assert_eq!(run_with_old_file("service list")["services"].as_array().unwrap().len(), 3);
    run_with_old_file(&format!("call {} add [1]", counters[1].name));
    run_with_old_file(&format!("deploy {} {COUNTER_MODULE}", cluster.find_name("new", 2)));
    let status = run_with_old_file("status");
    assert_eq!((&status["is_available"], &status["groups"][2]["replicas"]), (&json!(true), &json!([])));
    run_with_old_file("stream list");
    assert_eq!(single.query("get_count", json!([])), 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shrunk_cluster_grows_rebalances_and_is_restored() {
    // A deployment waits for the compilation of its module, which can outlast its request. Only a retained expiry lets the
    // command send it again, so the short retention follows the deployments.
    let Limits { outcome_retention_ms, .. } = build_limits(8_000);
    let mut cluster =
        Cluster::start_with_limits(&[1, 1, 1, 1], Limits { max_request_lifetime_ms: 8_000, ..Limits::default() });
    let (client, key) = (cluster.create_client(), cluster.load_key());
    let names = [0, 1, 2, 3].map(|group| cluster.deploy("counter", group, COUNTER_MODULE).name);
    cluster.run_line(&format!("registry set-limits outcome_retention_ms={outcome_retention_ms}")).parse_json(0);
    let build_addition = |index: usize| build_call(&names[index], "add", &(1,)).unwrap();
    let old_request = client.prepare_update(&key, build_addition(1));
    client.submit(old_request.clone()).await.unwrap();
    client.update(&key, build_addition(2)).await.unwrap();
    let run_transfers = |cluster: &Cluster| {
        for (source, destination) in [(1, 2), (2, 3), (3, 0), (0, 1)] {
            let line = format!("call {} move_to [\"{}\",1]", names[source], names[destination]);
            assert!(cluster.run_line(&line).parse_json(0)["reply"]["Ok"].is_number());
        }
    };
    run_transfers(&cluster);

    cluster.run_line("cluster shrink 0").assert_error(1, "group 0 cannot be closed");
    cluster.run_line("cluster shrink 4").assert_error(1, "the cluster has no group 4");
    let plan = cluster.run_line("cluster shrink 1 2 --dry-run").parse_json(0);
    assert_eq!((&plan["groups"], plan["moves"].as_array().unwrap().len()), (&json!([1, 2]), 2));
    cluster.run_line("cluster shrink 1 2 --propose close.toml --operator-key .ssc/operator.key").parse_json(0);
    cluster.run_line("registry submit close.toml").parse_json(0);
    cluster.run_line(&format!("service move {} --group 1", names[0])).assert_error(1, "group 1 is closed");
    cluster.run_line("cluster shrink 3").assert_error(1, "group 3 is the successor of group 2");
    assert_eq!(cluster.run_line("cluster shrink 1 2").parse_json(0)["groups"], json!([0, 3]));
    cluster.run_line("registry rotate-key 1").assert_error(1, "group 1 is retired");
    cluster.run_line("cluster recover --group 1 --key .ssc/operator.key").assert_error(1, "group 1 is retired");
    cluster.run_line(&format!("service move {} --group 1", names[0])).assert_error(1, "group 1 is retired");

    // The client has answers from both groups, and knows neither a move nor the retirement.
    assert_eq!(client.update(&key, build_addition(2)).await.unwrap().decode_reply::<u64>().unwrap(), 2);
    let relayed_request = client.prepare_request(Some(&key), GroupId(2), ssc_types::Action::Update(build_addition(2)));
    assert!(matches!(client.relay(relayed_request).await, Err(ClientError::Moved { group: GroupId(2), .. })));
    assert!(matches!(client.submit(old_request).await, Err(ClientError::Unknown { group: GroupId(1), .. })));

    assert_eq!(cluster.run_line("cluster grow --groups 5").parse_json(0)["moved"]["slot_count"], 21_845);
    cluster.run_line(&format!("service move {} --group 4", names[1])).parse_json(0);
    run_transfers(&cluster);
    let report = cluster.run_line("cluster rebalance --measure-s 1").parse_json(0);
    assert_eq!(report["groups"][2]["group"], 4);
    assert_eq!(cluster.run_line("cluster shrink 3").parse_json(0)["groups"], json!([0, 4]));
    run_transfers(&cluster);

    let backup = cluster.run_line("backup create --store store").parse_json(0);
    cluster.run_line("backup verify --store store").parse_json(0);
    cluster.run_line(&format!("backup extract {} counter.export --store store", names[2])).parse_json(0);
    fs::write(cluster.get_path("workload.toml"), WORKLOAD).unwrap();
    let report = cluster.run_line("bench workload.toml --cluster .ssc/cluster.toml").parse_json(0);
    assert_eq!([&report["violation_count"], &report["unanswered_count"]], [0, 0], "{report}");
    cluster.reserve_added_ports(4);
    cluster.stop_dev(Signal::TERM);
    cluster.start_dev(&[]);
    assert_eq!(cluster.replica_pids.len(), 2);
    run_transfers(&cluster);

    let mut restored = Cluster::prepare();
    let [store, source] = ["store", ".ssc/cluster.toml"].map(|name| cluster.get_path(name).display().to_string());
    let id = backup["backup"].as_str().unwrap();
    restored.run_line(&format!("backup restore {id} --store {store} --source {source} --local .ssc")).parse_json(0);
    restored.start_dev(&[]);
    assert_eq!(restored.replica_pids.len(), 2);
    run_transfers(&restored);
    restored.run_line("cluster grow --groups 6").parse_json(0);
    restored.run_line(&format!("service move {} --group 5", names[3])).parse_json(0);
    run_transfers(&restored);

    // The one host of this inventory has no room for the retired groups.
    let (hosted, (_reservation, ports)) = (Cluster::prepare(), PortReservation::allocate_ports(0, 3).unwrap());
    let host_key =
        hosted.run_line("node keygen --host h0 --cluster .ssc/cluster.toml").parse_json(0)["public_key"].take();
    let (user_key, port, address) = (key.get_public_key(), ports[0], format!("127.0.0.1:{}", ports[2]));
    let inventory = format!(
        "groups = 5\nreplicas_per_group = 1\noperator_keys = ['{user_key}']\ndeveloper_keys = ['{user_key}']\n[[host]]\n\
         name = 'h0'\naddress = 'localhost'\nmax_replicas = 2\nbase_port = {port}\n[host_keys]\nh0 = {host_key}\n"
    );
    fs::write(hosted.get_path("inventory.toml"), inventory).unwrap();
    let origin = format!("{id} --store {store} --source {source}");
    hosted.run_line(&format!("cluster deal inventory.toml --output-dir dealt --restore {origin}")).parse_json(0);
    hosted.run_line("cluster units inventory.toml").assert_error(2, "--registry");
    let units = hosted.run_line("cluster units inventory.toml --registry dealt/cluster.toml").parse_json(0)["units"]
        .to_string();
    assert_eq!(
        [0, 1, 4].map(|group| units.contains(&format!("h0/ssc-{group}.0.service"))),
        [true, false, true],
        "{units}"
    );
    let line = format!("cluster init inventory.toml --listen {address} --restore {origin}");
    let coordinator = Process::spawn(hosted.build_command().args(line.split(' ')));
    let options = format!("--cluster .ssc/cluster.toml --inventory inventory.toml --coordinator {address}");
    hosted.run_line(&format!("backup restore {origin} {options}")).parse_json(0);
    assert_eq!(coordinator.wait_for_exit().exit_code, Some(0));
    fs::copy(cluster.get_path(".ssc/developer.key"), hosted.get_path(".ssc/developer.key")).unwrap();
    let _host = Process::spawn(
        hosted.build_command().args(["node", "run", "--cluster", ".ssc/cluster.toml"]).stderr(Stdio::null()),
    );
    wait_until("the restored groups serve", || hosted.run_line("status").exit_code == Some(0));
    run_transfers(&hosted);
}
