//! `ssc cluster grow` and `ssc cluster rebalance`, with clients that have the old cluster file.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rustix::process::Signal;
use serde_json::json;
use ssc_client::{Client, SigningKey, build_call};
use ssc_node::PortReservation;
use ssc_types::{Bytes, GroupId, MoveOrder, MovePhase, MoveScope, Slot};

use crate::gateway::Gateway;
use crate::harness::{COUNTER_MODULE, Cluster, Process, SSC, TEST_MODULE, wait_until};
use crate::hosts::Hosts;
use crate::key_generation::{start_command, wait_for_log};

const SERVICE_COUNT: usize = 24;

fn build_name(index: usize) -> String {
    format!("dev/s{}", index % SERVICE_COUNT)
}

async fn deploy_services(client: &Client, key: &SigningKey) {
    let wasm = Bytes::from(fs::read(TEST_MODULE).unwrap());
    for index in 0..SERVICE_COUNT {
        let name = build_name(index).parse().unwrap();
        client.deploy(key, name, wasm.clone(), Bytes::from_static(&[0x80])).await.unwrap().get_reply().unwrap();
    }
}

/// Lets each service send three calls to the next one. Returns the groups that have answered.
async fn run_round(client: &Client, key: &SigningKey) -> BTreeSet<GroupId> {
    let run_update = async |index| {
        let call = build_call(&build_name(index), "send_with_credit", &(build_name(index + 1), 3)).unwrap();
        let outcome = client.update(key, call).await.unwrap();
        outcome.get_reply().unwrap();
        outcome.group
    };
    join_all((0..SERVICE_COUNT).map(run_update)).await.into_iter().collect()
}

async fn assert_rounds(client: &Client, key: &SigningKey, round_count: usize) {
    for (caller, callee) in (0..SERVICE_COUNT).map(|index| (build_name(index), build_name(index + 1))) {
        client.update(key, build_call(&caller, "count_hops", &(vec![callee.as_str()],)).unwrap()).await.unwrap();
        let outcome = client.query(None, build_call(&callee, "list_lines", &[(); 0]).unwrap()).await.unwrap();
        assert_eq!(outcome.decode_reply::<Vec<String>>().unwrap()[1..], ["0", "1", "2"].repeat(round_count));
    }
}

#[test]
fn join_of_an_added_group_waits_through_an_outage_and_that_of_a_missing_group_fails() {
    let mut cluster = Cluster::start(1, 4);
    cluster.run_line("cluster grow --groups 2").parse_json(0);
    cluster.reserve_added_ports(1);
    fs::create_dir(cluster.get_path("machine")).unwrap();
    fs::copy(cluster.get_path(".ssc/cluster.toml"), cluster.get_path("machine/cluster.toml")).unwrap();
    cluster.stop_dev(Signal::TERM);
    let arguments = "join --cluster machine/cluster.toml --address 127.0.0.1:1 --replica";
    let mut process = cluster.spawn_node("join", &format!("{arguments} 1.1"));
    let read_log = || fs::read_to_string(cluster.get_path(".ssc/logs/join.log")).unwrap();
    wait_until("the join waits or exits", || read_log().contains("knows group 1") || process.has_exited());
    assert!(!process.has_exited(), "{}", read_log());
    cluster.start_dev(&["--groups=2"]);
    let mut line = String::new();
    std::io::BufRead::read_line(&mut process.take_stdout(), &mut line).unwrap();
    assert!(line.contains("\"member\":\"1.1="), "{line}");
    cluster.run_line(&format!("node {arguments} 2.1")).assert_error(1, "the cluster has no replica 2.1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn local_cluster_grows_under_load_across_an_interruption() {
    let mut cluster = Cluster::start(1, 4);
    let (client, key) = (cluster.create_client(), cluster.load_key());
    fs::copy(cluster.get_path(".ssc/cluster.toml"), cluster.get_path(".ssc/old.toml")).unwrap();
    deploy_services(&client, &key).await;
    // The genesis of the new groups has the first of these handovers, and lacks the second.
    for _ in 0..2 {
        cluster.run_line("registry rotate-key 0").parse_json(0);
    }
    let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel();
    let load = tokio::spawn(async move {
        let mut round_count = 0;
        while stop_receiver.is_empty() {
            run_round(&client, &key).await;
            round_count += 1;
        }
        (round_count + 1, run_round(&client, &key).await.len())
    });

    let log_path = cluster.get_path("grow.log");
    let mut command = cluster.build_command();
    let process =
        Process::spawn(command.args(["cluster", "grow", "--groups=2"]).stderr(fs::File::create(&log_path).unwrap()));
    wait_until("some slots have moved", || fs::read_to_string(&log_path).unwrap().contains("%: moved"));
    process.stop(Signal::KILL);
    assert!(cluster.run_line("cluster grow --groups 2").parse_json(0)["moved"]["slot_count"].as_u64() < Some(32_768));
    assert_eq!(cluster.run_line("cluster grow --groups 3").parse_json(0)["moved"]["slot_count"], 21_845);
    assert_eq!(cluster.run_line("cluster grow --groups 3").parse_json(0)["moved"]["slot_count"], 0);
    cluster
        .run_line("cluster grow --groups 2")
        .assert_error(1, "has 3 groups, including retired ones, and cannot grow to 2");
    stop_sender.send(()).unwrap();
    let (round_count, group_count) = load.await.unwrap();
    assert_eq!(group_count, 3);

    let run_with_old_file = |line: &str| cluster.run_line(&format!("{line} --cluster .ssc/old.toml")).parse_json(0);
    assert_eq!(run_with_old_file("status")["groups"][2]["has_quorum"], true);
    assert_eq!(run_with_old_file("service list")["services"].as_array().unwrap().len(), SERVICE_COUNT);
    assert_eq!(run_with_old_file("service move dev/s0 --group 2")["group"], 2);
    let response = Gateway::open_dev(&cluster).send_request("GET /v1/query/dev/s0/get_line_count", "", "");
    assert_eq!(response.parse_json(200)["group"], 2);
    cluster.run_line("registry rotate-key 2").parse_json(0);

    cluster.reserve_added_ports(2);
    cluster.stop_dev(Signal::TERM);
    cluster.run_line("replay --cluster .ssc/cluster.toml --replica 2.0").parse_json(0);
    // The host of another member has only its own key files.
    fs::create_dir_all(cluster.get_path("host/keys")).unwrap();
    for name in ["cluster.toml", "keys/2.1.key.history"] {
        fs::copy(cluster.get_path(&format!(".ssc/{name}")), cluster.get_path(&format!("host/{name}"))).unwrap();
    }
    cluster.run_line("replay --cluster host/cluster.toml --replica 2.0 --data-dir .ssc/data/2.0").parse_json(0);
    fs::remove_dir_all(cluster.get_path(".ssc/data/1.3")).unwrap();
    cluster.start_dev(&["--groups=3"]);
    assert_eq!(cluster.replica_pids.len(), 12);
    assert_rounds(&cluster.create_client(), &cluster.load_key(), round_count).await;
}

/// Writes `grown.toml`, in which a third group fits on the hosts h1 to h3 and on the new host h4.
fn prepare_growth() -> (Hosts, Vec<Process>, PortReservation) {
    let hosts = Hosts::prepare();
    let (reservation, ports) = PortReservation::allocate_ports(0, 15).unwrap();
    for (name, group_count, replica_counts) in [("inventory.toml", 2, &[2; 4][..]), ("grown.toml", 3, &[2, 3, 3, 3, 3])]
    {
        let entries = replica_counts.iter().enumerate().map(|(index, count)| {
            let port = ports[3 * index];
            format!("[[host]]\nname = 'h{index}'\naddress = 'localhost'\nmax_replicas = {count}\nbase_port = {port}\n")
        });
        let text =
            format!("groups = {group_count}\nreplicas_per_group = 4\n{}[host_keys]\n", String::from_iter(entries));
        fs::write(hosts.cluster.get_path(name), text).unwrap();
    }
    hosts.cluster.run_line("cluster deal inventory.toml --output-dir .ssc").parse_json(0);
    (0..4).for_each(|host| drop(hosts.run_on_host(host, &["node", "init"]).parse_json(0)));
    let processes = (0..4).map(|host| hosts.start_host(host)).collect();
    fs::create_dir(hosts.cluster.get_path(".ssc/hosts/h4")).unwrap();
    fs::copy(hosts.cluster.get_path(".ssc/cluster.toml"), hosts.cluster.get_path(".ssc/hosts/h4/cluster.toml"))
        .unwrap();
    (hosts, processes, reservation)
}

#[tokio::test]
async fn old_and_new_hosts_generate_the_keys_of_a_group_that_the_operators_add() {
    let (hosts, mut processes, _reservation) = prepare_growth();
    let (cluster, address) = (&hosts.cluster, &hosts.coordinator_address);
    let (client, key) = (cluster.create_client(), cluster.load_key());
    deploy_services(&client, &key).await;
    let grow_line = format!("cluster grow grown.toml --listen {address}");
    assert_eq!(
        cluster.run_line("cluster grow grown.toml --dry-run").parse_json(0)["hosts"][4]["replicas"],
        json!(["2.3"])
    );
    cluster.run_line("cluster grow --groups 3").assert_error(1, "needs a cluster of `ssc dev`");
    cluster.run_line("cluster grow grown.toml").assert_error(1, "set --listen");
    cluster.run_line(&grow_line).assert_error(1, "no key of host h1");
    let mut inventory = fs::read_to_string(cluster.get_path("grown.toml")).unwrap();
    for host in 1..5 {
        let report = hosts.run_on_host(host, &["node", "keygen", "--grow", "--host=any"]).parse_json(0);
        inventory += &format!("h{host} = {}\n", report["public_key"]);
    }
    fs::write(cluster.get_path("grown.toml"), inventory).unwrap();

    let start_participant = |host: usize| {
        let path = format!(".ssc/hosts/h{host}/cluster.toml");
        let data_option = format!("--data-dir=.ssc/hosts/h{host}/data");
        let arguments =
            ["node", "grow", "--cluster", &path, &data_option, "--inventory", "grown.toml", "--coordinator", address];
        start_command(&hosts, &format!("grow{host}.log"), &arguments)
    };
    let mut participants = Vec::from_iter((1..5).map(start_participant));
    cluster.run_line(&format!("{grow_line} --propose outdated.toml")).parse_json(0);
    wait_for_log(&hosts, "grow4.log", "waiting until the registry has");
    participants.pop().unwrap().stop(Signal::KILL);
    assert!(!cluster.get_path(".ssc/hosts/h4/keys").exists());
    // The generated keys outlast another update, which voids the proposal.
    cluster.run_line(&format!("registry set-monitors {}", key.get_public_key())).parse_json(0);
    let coordinator = start_command(&hosts, "coordinator.log", &Vec::from_iter(grow_line.split(' ')));
    wait_for_log(&hosts, "coordinator.log", "%: moved");
    participants.push(start_participant(4));
    let reports = Vec::from_iter(participants.into_iter().map(|process| process.wait_for_exit().parse_json(0)));
    assert_eq!(
        (&reports[0]["replicas"], &reports[3]["replicas"]),
        (&json!({ "2.0": "initialized" }), &json!({ "2.3": "recovers" }))
    );
    assert_eq!(start_participant(1).wait_for_exit().parse_json(0)["replicas"], json!({}));
    assert!(!cluster.get_path(".ssc/hosts/h1/growth").exists());
    processes.push(hosts.start_host(4));
    assert_eq!(coordinator.wait_for_exit().parse_json(0)["moved"]["slot_count"], 21_845);

    wait_until("replica 2.3 serves", || cluster.fetch_statuses(2)[3]["phase"] == "serving");
    drop(processes.remove(1));
    assert_eq!(run_round(&client, &key).await.len(), 3);
    assert_rounds(&client, &key, 1).await;
    let units = cluster.run_line("cluster units grown.toml --registry .ssc/cluster.toml").parse_json(0);
    assert_eq!(cluster.run_line("cluster units grown.toml --registry .ssc/hosts/h4/cluster.toml").parse_json(0), units);
    let inventory = fs::read_to_string(cluster.get_path("grown.toml")).unwrap().replace("groups = 3", "groups = 4");
    fs::write(cluster.get_path("larger.toml"), inventory).unwrap();
    cluster.run_line("cluster units larger.toml --grown .ssc/cluster.toml").assert_error(1, "has 3 groups");
    assert!(
        ["h0/ssc-1.0", "h4/ssc-2.3"].iter().all(|name| cluster.get_path(&format!("units/{name}.service")).exists())
    );
}

#[test]
fn dealt_groups_are_added() {
    let (hosts, mut processes, _reservation) = prepare_growth();
    let cluster = &hosts.cluster;
    // The executable of one supervisor is installed again while it runs.
    let link_directory = tempfile::tempdir_in(std::path::Path::new(SSC).parent().unwrap()).unwrap();
    let link_path = link_directory.path().join("ssc");
    fs::hard_link(SSC, &link_path).unwrap();
    processes.remove(1).stop(Signal::TERM);
    let mut command = crate::harness::build_command(link_path.to_str().unwrap(), &cluster.get_path(""));
    command.args(["node", "run", "--cluster", ".ssc/hosts/h1/cluster.toml"]).stderr(std::process::Stdio::null());
    processes.push(Process::spawn(&mut command));
    hosts.wait_until_serving(&[0, 1, 2, 3]);
    fs::remove_file(&link_path).unwrap();
    fs::hard_link(SSC, &link_path).unwrap();

    cluster.run_line("cluster grow grown.toml --deal added").parse_json(0);
    cluster.run_line("cluster grow grown.toml --deal added").assert_error(1, "not empty");
    let mut command = crate::harness::build_command("cp", &cluster.get_path(""));
    assert!(command.args(["-pR", "added/hosts", ".ssc"]).status().unwrap().success());
    let coordinator = start_command(&hosts, "coordinator.log", &["cluster", "grow", "grown.toml", "--dealt=added"]);
    (1..5).for_each(|host| {
        drop(hosts.run_on_host(host, &["node", "grow", &format!("--data-dir=.ssc/hosts/h{host}/data")]).parse_json(0))
    });
    processes.push(hosts.start_host(4));
    assert_eq!(coordinator.wait_for_exit().parse_json(0)["group_count"], 3);
    assert_eq!(cluster.run_line(&format!("service create dev/a {COUNTER_MODULE} --group 2")).parse_json(0)["group"], 2);
    wait_until("all members of group 2 serve", || {
        cluster.fetch_statuses(2).iter().all(|status| status["phase"] == "serving")
    });

    // `recover` knows the added group without a history file, also while that group is down.
    processes.into_iter().for_each(|process| drop(process.stop(Signal::TERM)));
    let _processes = [0, 1, 2, 3].map(|host| {
        if host >= 2 {
            fs::remove_dir_all(cluster.get_path(&format!(".ssc/hosts/h{host}/data/0.{host}"))).unwrap();
        }
        let arguments = format!("node run --cluster .ssc/hosts/h{host}/cluster.toml --replica 0.{host}");
        start_command(&hosts, &format!("0.{host}.log"), &Vec::from_iter(arguments.split(' ')))
    });
    wait_until("group 0 answers", || cluster.fetch_statuses(0).iter().all(|status| !status.is_null()));
    let _ = fs::remove_file(cluster.get_path(".ssc/cluster.toml.history"));
    let report = cluster.run_line("cluster recover --group 0 --key .ssc/operator.key --confirm").parse_json(0);
    assert_eq!(report["unverified_groups"], json!([1, 2]));
}

#[test]
fn group_that_never_starts_blocks_no_move_or_backup() {
    let (hosts, _processes, _reservation) = prepare_growth();
    let (old, mut new) = (&hosts.cluster, Cluster::prepare());
    old.run_line(&format!("service create dev/a {COUNTER_MODULE} --group 0")).parse_json(0);
    old.run_line("call dev/a add [7]").parse_json(0);
    old.run_line("cluster grow grown.toml --deal added").parse_json(0);
    let coordinator = start_command(&hosts, "coordinator.log", &["cluster", "grow", "grown.toml", "--dealt=added"]);
    wait_for_log(&hosts, "coordinator.log", "waiting until group 2 serves");
    drop(coordinator);
    assert_eq!(old.run_line("service move dev/a --group 1").parse_json(0)["group"], 1);
    let report = old.run_line("backup create --store store").parse_json(0);
    assert_eq!(report["heights"][2], 0);
    old.run_line("backup verify --store store").parse_json(0);

    let [store_path, source_path] = ["store", ".ssc/cluster.toml"].map(|path| old.get_path(path));
    let (id, store, source) = (report["backup"].as_str().unwrap(), store_path.display(), source_path.display());
    new.run_line(&format!("backup restore {id} --store {store} --source {source} --local .ssc")).parse_json(0);
    new.start_dev(&[]);
    assert_eq!(new.run_line("service move dev/a --group 2").parse_json(0)["group"], 2);
    assert_eq!(new.run_line("query dev/a get_count").parse_json(0)["reply"], 7);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn growth_also_fills_the_groups_of_an_interrupted_one() {
    let cluster = Cluster::start(1, 1);
    cluster.run_line("cluster grow --groups 2").parse_json(0);
    // Group 1 has no slot afterwards, as if the command had stopped before its moves.
    let (client, scope) = (cluster.create_client(), MoveScope::Slots { first: 0, last: Slot::MAX });
    client.fetch_registry().await;
    let order = MoveOrder { scope, destination: GroupId(0), max_bytes_per_second: 1 << 30 };
    let key = ssc_client::load_signing_key(cluster.get_path(".ssc/operator.key")).unwrap();
    let status = client.run_move(&key, GroupId(1), &order, |_| {}).await;
    assert_eq!(status.unwrap().phase, MovePhase::Finished);
    assert_eq!(cluster.run_line("cluster grow --groups 3").parse_json(0)["moved"]["slot_count"], 2 * 21_845);
}

#[test]
fn rebalancing_evens_out_the_measured_sizes() {
    let cluster = Cluster::start(2, 1);
    let services = ["a", "b", "c", "d"].map(|prefix| cluster.deploy(prefix, 0, TEST_MODULE));
    let line = "x".repeat(400_000);
    services.iter().for_each(|service| drop(service.call("append", json!([line]))));
    let count_moved = || {
        let report = cluster.run_line("service list").parse_json(0);
        report["services"].as_array().unwrap().iter().filter(|service| service["group"] == 1).count()
    };
    let command = "cluster rebalance --measure-s 1";
    cluster.run_line(&format!("{command} --operator-key .ssc/developer.key")).assert_error(1, "is no operator");
    let proposal = cluster.run_line(command).parse_json(0);
    assert!(proposal["groups"][0]["measured"]["bytes"].as_u64() > Some(1_600_000), "{proposal}");
    assert_eq!((&proposal["moves"][0]["destination"], count_moved()), (&json!(1), 0));
    assert_eq!(cluster.run_line(&format!("{command} --apply")).parse_json(0)["moved"]["service_count"], 2);
    assert_eq!((&cluster.run_line(command).parse_json(0)["moves"], count_moved()), (&json!([]), 2));
    services.iter().for_each(|service| assert_eq!(service.list_lines(), [line.as_str()]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn balancer_of_a_local_cluster_separates_hot_services_and_keeps_calls_in_order() {
    let cluster = Cluster::start(2, 4);
    let (client, key) = (cluster.create_client(), cluster.load_key());
    deploy_services(&client, &key).await;
    let hot_services = ["a", "b", "c", "d"].map(|prefix| cluster.deploy(prefix, 0, TEST_MODULE).name);
    let (deadline, mut round_count) = (Instant::now() + Duration::from_secs(120), 0);
    let run_hot_update = async |name: &String| {
        client.update(&key, build_call(name, "loop_forever", &[(); 0]).unwrap()).await.unwrap().group
    };
    let run_hot_updates = async || BTreeSet::from_iter(join_all(hot_services.iter().map(run_hot_update)).await);
    let read_log = || fs::read_to_string(cluster.get_path("dev.log")).unwrap();
    while !read_log().contains("balancer: moved") {
        assert!(Instant::now() < deadline, "the balancer has moved nothing: {}", read_log());
        tokio::join!(run_hot_updates(), run_round(&client, &key));
        round_count += 1;
    }
    assert_eq!(run_hot_updates().await.len(), 2, "{}", read_log());
    assert_rounds(&client, &key, round_count).await;
    cluster.run_line("cluster rebalance --watch --operator-key .ssc/developer.key").assert_error(1, "is no operator");
}

#[test]
fn a_group_that_never_started_is_retired_and_one_that_is_down_is_not() {
    let (hosts, mut processes, _reservation) = prepare_growth();
    let cluster = &hosts.cluster;
    hosts.wait_until_serving(&[0, 1, 2, 3]);
    cluster.run_line("cluster grow grown.toml --deal added").parse_json(0);
    cluster.run_line("cluster grow grown.toml --dealt added --timeout-s 5").assert_error(1, "group 2 has no quorum");
    cluster.run_line("cluster shrink 1").assert_error(1, "group 2 has no quorum, and must confirm the shrink");
    assert_eq!(cluster.run_line("cluster shrink 2 --dry-run").parse_json(0)["unstarted_groups"], json!([2]));
    for _ in 0..2 {
        assert_eq!(cluster.run_line("cluster shrink 2").parse_json(0)["groups"], json!([0, 1]));
    }
    cluster.run_line("status").parse_json(0);
    cluster.run_line("service list").parse_json(0);
    cluster.run_line("cluster units grown.toml --registry .ssc/cluster.toml").parse_json(0);

    processes.drain(..2).for_each(|process| drop(process.stop(Signal::TERM)));
    cluster.run_line("cluster shrink 1").assert_error(1, "has no quorum");
}

#[test]
fn a_shrink_that_fails_before_its_update_leaves_the_group_open() {
    let cluster =
        Cluster::start_with_limits(&[1, 1], ssc_types::Limits { group_storage_bytes: 3 << 20, ..Default::default() });
    let [first, second, small] =
        [("first", 0), ("second", 0), ("small", 1)].map(|(prefix, group)| cluster.deploy(prefix, group, TEST_MODULE));
    cluster.run_line(&format!("service move {} --group 1", second.name)).parse_json(0);
    for service in [&first, &second].repeat(4) {
        service.call("append", json!(["x".repeat(400_000)]));
    }
    assert_eq!(cluster.run_line("cluster shrink 1 --dry-run").parse_json(0)["single_moves"][0]["destination"], 0);
    cluster.run_line("cluster shrink 1").assert_error(1, "moved only 0 of 1 slots");
    cluster.run_line(&format!("service move {} --group 1", small.name)).parse_json(0);
}

#[test]
fn a_shrink_with_too_few_keys_moves_nothing() {
    let cluster = Cluster::start(2, 1);
    let service = cluster.deploy("counter", 1, TEST_MODULE);
    let keys = ["operator", "developer"]
        .map(|name| ssc_client::load_signing_key(cluster.get_path(&format!(".ssc/{name}.key"))));
    let [first_key, second_key] = keys.map(|key| key.unwrap().get_public_key());
    cluster.run_line(&format!("registry set-operators {first_key} {second_key}")).parse_json(0);
    cluster.run_line("cluster shrink 1").assert_error(1, "repeat --operator-key");
    assert_eq!(service.run("call", "append", json!(["x"])).parse_json(0)["group"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_of_slots_waits_for_the_move_of_one_of_their_services() {
    let cluster = Cluster::start(3, 1);
    let service = cluster.deploy("large", 0, TEST_MODULE);
    (0..4).for_each(|_| drop(service.call("append", json!(["x".repeat(400_000)]))));
    let (client, key) =
        (cluster.create_client(), ssc_client::load_signing_key(cluster.get_path(".ssc/operator.key")).unwrap());
    let scope = MoveScope::Service(service.name.parse().unwrap());
    let slot = *scope.compute_range().get_slots().start();
    let order = MoveOrder { scope, destination: GroupId(1), max_bytes_per_second: 1 << 20 };
    assert!(!client.start_move(&key, GroupId(0), &order).await.unwrap().has_ended());
    let moves =
        [ssc_balancer::SlotMove { source: GroupId(0), destination: GroupId(2), first_slot: slot, last_slot: slot }];
    let totals = ssc_balancer::run_slot_moves(&client, &key, &moves, 1 << 30, |_| {}).await.unwrap();
    assert_eq!((totals.slot_count, totals.service_count), (1, 0));
}
