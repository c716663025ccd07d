//! `ssc cluster recover`, on a group of four that loses more than one disk.

use std::fs;
use std::io::BufRead;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};
use ssc_client::{Client, ClientSettings, load_signing_key};
use ssc_types::AdminCommand;

use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, wait_until};
use crate::host_setup::{RUN_LINE, start_replica};
use crate::hosts::Hosts;
use crate::rollback::{copy_directory, stop_all_hosts};

fn run_recover(hosts: &Hosts, options: &[&str]) -> Output {
    hosts.cluster.run(&[&["cluster", "recover", "--group", "0", "--key", ".ssc/operator.key"], options].concat())
}

fn build_data_path(hosts: &Hosts, host: usize) -> std::path::PathBuf {
    hosts.cluster.get_path(&format!(".ssc/hosts/h{host}/data/0.{host}"))
}

/// Kills every host, lets `edit_disks` run, deletes the data of group 0 on `lost_hosts`, and starts `started_hosts`.
fn lose_disks(
    hosts: &Hosts,
    processes: &mut [Option<Process>],
    lost_hosts: &[usize],
    started_hosts: &[usize],
    edit_disks: impl FnOnce(),
) {
    stop_all_hosts(hosts, processes, Signal::KILL);
    edit_disks();
    lost_hosts.iter().for_each(|host| fs::remove_dir_all(build_data_path(hosts, *host)).unwrap());
    started_hosts.iter().for_each(|host| processes[*host] = Some(hosts.start_host(*host)));
    wait_until("the replicas answer", || {
        let [first, second] = [0, 1].map(|group| hosts.cluster.fetch_statuses(group));
        started_hosts.iter().all(|host| !first[*host].is_null() && second[*host]["phase"] == "serving")
    });
}

fn get_fields<const COUNT: usize>(report: &Value, names: [&str; COUNT]) -> Value {
    names.iter().map(|name| report[name].clone()).collect()
}

#[test]
fn a_group_that_keeps_f_plus_one_disks_restarts_without_a_loss() {
    // The kill may precede an acknowledgement. After its timeout, group 1 would refuse further calls into the halted group.
    let hosts = Hosts::create_with_limits("flush_log_bytes = 65536, acknowledgement_timeout_ms = 600000");
    let mut processes = hosts.start_all_hosts();
    let [local, remote] = [0, 1].map(|group| hosts.cluster.deploy("counter", group, COUNTER_MODULE));
    assert_eq!(run_recover(&hosts, &["--confirm", "--json"]).parse_json(0)["is_restarted"], false);
    local.call("add", json!([100]));
    wait_until("a checkpoint is durable", || {
        local.run("query", "get_count", json!(["x".repeat(20_000)]));
        hosts.cluster.fetch_statuses(0)[0]["checkpoint_height"].as_u64() > Some(0)
    });
    // Of the two survivors, only member 1 takes part in the last updates.
    processes[0].take().unwrap().stop(Signal::KILL);
    assert_eq!(local.call("move_to", json!([remote.name, 10])), json!({ "Ok": 10 }));
    assert_eq!(local.call("add", json!([1])), 91);
    lose_disks(&hosts, &mut processes, &[2, 3], &[0, 1, 2, 3], || ());

    let report = run_recover(&hosts, &["--json"]).parse_json(0);
    let fields = get_fields(&report, ["survivors", "recovering", "can_lose_updates", "is_restarted"]);
    assert_eq!(fields, json!([["0.0", "0.1"], ["0.2", "0.3"], false, false]));
    assert!(run_recover(&hosts, &[]).stdout.contains("Nothing is lost"));
    let arguments = ["cluster", "recover", "--group", "0", "--key", ".ssc/developer.key", "--confirm"];
    hosts.cluster.run(&arguments).assert_error(1, "permission denied");
    assert_eq!(hosts.cluster.fetch_statuses(0)[2]["phase"], "recovering");

    std::thread::scope(|scope| {
        let waiting_call = scope.spawn(|| remote.call("move_to", json!([local.name, 3])));
        wait_until("the call waits in its stream", || remote.query("get_count", json!([])) == 7);
        assert_eq!(run_recover(&hosts, &["--confirm", "--json"]).parse_json(0)["is_restarted"], true);
        assert_eq!(waiting_call.join().unwrap(), json!({ "Ok": 94 }));
    });
    hosts.wait_until_serving(&[0, 1, 2, 3]);
    processes[1] = None;
    assert_eq!(local.call("move_to", json!([remote.name, 4])), json!({ "Ok": 11 }));
}

#[test]
fn a_restart_needs_a_threshold_of_the_operators() {
    let hosts = Hosts::create();
    let mut processes = hosts.start_all_hosts();
    let counter = hosts.cluster.deploy("counter", 0, COUNTER_MODULE);
    let [first_key, second_key] = ["first", "second"].map(|name| hosts.cluster.generate_key(name));
    hosts.cluster.run_line(&format!("registry set-operators {first_key} {second_key}")).parse_json(0);
    counter.call("add", json!([100]));
    lose_disks(&hosts, &mut processes, &[2, 3], &[0, 1, 2, 3], || ());
    let run_confirm = |options: &str| hosts.cluster.run_line(&format!("cluster recover --group 0 --confirm {options}"));
    hosts.cluster.run_line("cluster recover --group 0 --key first.key").parse_json(0);
    run_confirm("--key first.key --timeout-s 3").assert_error(1, "from a threshold of the operators");
    assert_eq!(hosts.cluster.fetch_statuses(0)[2]["phase"], "recovering");
    assert_eq!(run_confirm("--key second.key").parse_json(0)["is_restarted"], true);
    assert_eq!(counter.call("add", json!([1])), 101);
}

fn is_voting(hosts: &Hosts, member: usize) -> bool {
    matches!(hosts.cluster.fetch_statuses(0)[member]["phase"].as_str(), Some("serving" | "no_quorum"))
}

fn force_member(hosts: &Hosts, member: usize, survivors: &[u8]) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let admin_key = Some(load_signing_key(hosts.cluster.get_path(".ssc/operator.key")).unwrap());
    let registry = hosts.cluster.load_registry();
    let id = registry.iter_replicas().nth(member).unwrap().0;
    let client = Client::new(registry.into(), ClientSettings { admin_key, ..Default::default() }).unwrap();
    wait_until("the forced member votes", || {
        let command = AdminCommand::ForceRejoin { survivors: survivors.into() };
        runtime.block_on(client.run_admin_command(id, command)).unwrap();
        is_voting(hosts, member)
    });
}

/// Returns whether `member` of group 0 has found its safety record stale after the end of a recovery.
fn has_logged_second_recovery(hosts: &Hosts, member: usize) -> bool {
    let log = fs::read_to_string(hosts.cluster.get_path(&format!("h{member}.log"))).unwrap();
    let prefix = format!("[0.{member}] ");
    log.lines()
        .filter(|line| line.starts_with(&prefix))
        .skip_while(|line| !line.contains("the recovery has ended"))
        .any(|line| line.contains("the safety record is lost or stale"))
}

#[test]
fn a_forced_member_that_fetches_old_blocks_from_a_late_survivor_stays_forced() {
    let hosts = Hosts::create();
    let mut processes = hosts.start_all_hosts();
    let counter = hosts.cluster.deploy("counter", 0, COUNTER_MODULE);
    // Member 0 must sign the first update, and misses the second.
    processes[3].take().unwrap().stop(Signal::TERM);
    counter.call("add", json!([100]));
    processes[3] = Some(hosts.start_host(3));
    processes[0].take().unwrap().stop(Signal::TERM);
    assert_eq!(counter.call("add", json!([10])), 110);
    lose_disks(&hosts, &mut processes, &[1, 2, 3], &[1, 2, 3], || ());
    force_member(&hosts, 1, &[]);
    processes[0] = Some(hosts.start_host(0));
    wait_until("member 1 has the blocks of the survivor", || {
        let statuses = hosts.cluster.fetch_statuses(0);
        statuses[0]["height"].as_u64() > Some(0) && statuses[0]["height"] == statuses[1]["height"]
    });
    // After a view change before the loss, the survivor has a vote that member 1 has forgotten, so that recovers again (R2).
    // The asserted report itself selects that case, so the proof cannot arrive between a check and the report.
    let mut report = run_recover(&hosts, &["--json"]).parse_json(0);
    if report["recovering"].as_array().unwrap().contains(&json!("0.1")) {
        wait_until("member 1 logs the proof of a forgotten vote", || has_logged_second_recovery(&hosts, 1));
        force_member(&hosts, 1, &[0]);
        report = run_recover(&hosts, &["--json"]).parse_json(0);
    }
    assert_eq!(get_fields(&report, ["survivors", "forced", "can_lose_updates"]), json!([["0.0"], ["0.1"], true]));

    let height = report["height"].to_string();
    let options = ["--json", "--confirm", "--accept-loss-after-height", &height, "--accept-broken-streams"];
    assert_eq!(run_recover(&hosts, &options).parse_json(0)["is_restarted"], true);
    assert_eq!(run_recover(&hosts, &["--json"]).parse_json(0)["forced"], json!([]));
    assert_eq!(counter.call("add", json!([1])), 101);
}

#[test]
fn a_group_of_one_member_restarts_after_the_loss_of_its_disk() {
    let cluster = crate::resource_limits::create_cluster();
    drop(start_replica(&cluster));
    fs::remove_dir_all(cluster.get_path(".ssc/data/0.0")).unwrap();
    let _node = Process::spawn(cluster.build_command().args(RUN_LINE.split(' ')).stderr(Stdio::null()));
    wait_until("the member recovers", || cluster.fetch_statuses(0)[0]["phase"] == "recovering");
    let line = "cluster recover --group 0 --key .ssc/operator.key --confirm --accept-loss-after-height 0";
    assert_eq!(cluster.run_line(line).parse_json(0)["is_restarted"], true);
    assert_eq!(cluster.run_line(line).parse_json(0)["survivors"], json!(["0.0"]));
}

#[test]
fn a_repeated_restart_does_not_count_a_forced_member_as_a_survivor() {
    let hosts = Hosts::create();
    let mut processes = hosts.start_all_hosts();
    let counter = hosts.cluster.deploy("counter", 0, COUNTER_MODULE);
    counter.call("add", json!([100]));
    lose_disks(&hosts, &mut processes, &[1, 2, 3], &[0, 1, 2, 3], || ());
    assert_eq!(run_recover(&hosts, &["--json"]).parse_json(0)["can_lose_updates"], true);

    // The interrupted command has forced only member 1.
    force_member(&hosts, 1, &[0]);
    let assert_loss = || {
        let report = run_recover(&hosts, &["--json"]).parse_json(0);
        assert_eq!(get_fields(&report, ["survivors", "forced", "can_lose_updates"]), json!([["0.0"], ["0.1"], true]));
        report["height"].to_string()
    };
    assert_loss();
    processes[1].take().unwrap().stop(Signal::KILL);
    processes[1] = Some(hosts.start_host(1));
    wait_until("member 1 votes after its restart", || is_voting(&hosts, 1));
    let height = assert_loss();
    run_recover(&hosts, &["--confirm"]).assert_error(1, "refused to restart");
    let options = ["--json", "--confirm", "--accept-loss-after-height", &height, "--accept-broken-streams"];
    assert_eq!(run_recover(&hosts, &options).parse_json(0)["is_restarted"], true);

    hosts.wait_until_serving(&[0, 1, 2, 3]);
    wait_until("member 1 has logged a later certificate", || {
        counter.run("query", "get_count", json!([]));
        hosts.cluster.fetch_statuses(0)[1]["height"].as_u64() > Some(height.parse::<u64>().unwrap() + 10)
    });
    lose_disks(&hosts, &mut processes, &[2, 3], &[0, 1, 2, 3], || ());
    let report = run_recover(&hosts, &["--json"]).parse_json(0);
    assert_eq!(get_fields(&report, ["survivors", "can_lose_updates"]), json!([["0.0", "0.1"], false]));
}

#[test]
fn a_restart_from_a_backup_names_the_loss_and_the_broken_streams() {
    let hosts = Hosts::create();
    let mut processes = hosts.start_all_hosts();
    let [local, remote] = [0, 1].map(|group| hosts.cluster.deploy("counter", group, COUNTER_MODULE));
    local.call("add", json!([100]));
    local.call("move_to", json!([remote.name, 10]));
    let (data_path, backup_path) = (build_data_path(&hosts, 0), hosts.cluster.get_path("backup"));
    let height = local.run("query", "get_count", json!([])).parse_json(0)["height"].as_u64();
    wait_until("member 0 has logged a later block", || {
        local.query("get_count", json!([]));
        hosts.cluster.fetch_statuses(0)[0]["height"].as_u64() > height.map(|height| height + 3)
    });
    processes[0].take().unwrap().stop(Signal::TERM);
    copy_directory(&data_path, &backup_path);

    for breaks_streams in [false, true] {
        assert_eq!(local.call("add", json!([5])), 95);
        if breaks_streams {
            assert_eq!(local.call("move_to", json!([remote.name, 1])), json!({ "Ok": 12 }));
        }
        lose_disks(&hosts, &mut processes, &[1, 2, 3], &[0, 1, 2, 3], || copy_directory(&backup_path, &data_path));
        let report = run_recover(&hosts, &["--json"]).parse_json(0);
        assert_eq!(get_fields(&report, ["survivors", "can_lose_updates"]), json!([["0.0"], true]));
        assert_eq!(report["broken_streams"] != json!([]), breaks_streams, "{report}");
        let height = report["height"].to_string();
        let mut options = vec!["--confirm", "--accept-loss-after-height", "1000000"];
        run_recover(&hosts, &options[..1]).assert_error(1, &format!("--accept-loss-after-height {height}"));
        run_recover(&hosts, &options).assert_error(1, "refused to restart");
        options[2] = &height;
        if breaks_streams {
            let output = run_recover(&hosts, &options);
            output.assert_error(1, "--accept-broken-streams");
            assert!(
                output.stdout.contains("group 1 has received messages from lost blocks of group 0 (count: 2)"),
                "{output:?}"
            );
            options.push("--accept-broken-streams");
        }
        let output = run_recover(&hosts, &options);
        assert_eq!(output.exit_code, Some(0), "{output:?}");
        assert_eq!(output.stdout.contains("All streams of the group continue"), !breaks_streams, "{output:?}");
        assert!(!output.stdout.contains("\\u000a"), "{output:?}");
        hosts.wait_until_serving(&[0, 1, 2, 3]);
        assert_eq!(local.query("get_count", json!([])), 90);
        if !breaks_streams {
            assert_eq!(local.call("move_to", json!([remote.name, 1])), json!({ "Ok": 11 }));
            local.call("add", json!([1]));
        }
    }
    assert_eq!(remote.call("add", json!([1])), 13);
    assert_eq!(local.call("add", json!([1])), 91);
}

#[test]
fn drain_recover_and_replay_work_after_a_change_of_members() {
    let hosts = Hosts::create();
    let (mut processes, cluster) = (hosts.start_all_hosts(), &hosts.cluster);
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    fs::create_dir_all(cluster.get_path(".ssc/hosts/h4")).unwrap();
    fs::copy(cluster.get_path(".ssc/cluster.toml"), cluster.get_path(".ssc/hosts/h4/cluster.toml")).unwrap();
    let mut command = cluster.build_command();
    command.args(["node", "join", "--json", "--cluster", ".ssc/hosts/h4/cluster.toml", "--replica", "0.3"]);
    let mut joiner = Process::spawn(command.args(["--address", &hosts.coordinator_address]).stderr(Stdio::null()));
    let mut lines = joiner.take_stdout().lines();
    let event: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
    cluster.run_line(&format!("node replace {}", event["member"].as_str().unwrap())).parse_json(0);
    assert_eq!(counter.call("add", json!([1])), 1);

    assert_eq!(hosts.run_on_host(4, &["node", "drain"]).parse_json(0)["replicas"], json!({ "0.3": "drained" }));
    joiner.stop(Signal::TERM);
    wait_until("the replaced member knows its successor", || {
        let output = hosts.run_on_host(3, &["node", "drain", "--cancel"]);
        output.stdout.contains(r#"{"0.3":"not a member","1.3":"resumed"}"#)
    });
    let report = hosts.run_on_host(4, &["replay", "--replica", "0.3"]).parse_json(0);
    assert!(report["checkpoint_height"] == 0 && report["verified_height"].as_u64() > Some(3), "{report}");

    processes[3] = None;
    lose_disks(&hosts, &mut processes, &[0, 1], &[0, 1, 2], || ());
    let _new_member = hosts.start_host(4);
    wait_until("the new member answers", || !cluster.fetch_statuses(0)[3].is_null());
    let _ = fs::remove_file(cluster.get_path(".ssc/cluster.toml.history"));
    let report = run_recover(&hosts, &["--confirm", "--json"]).parse_json(0);
    assert_eq!(get_fields(&report, ["survivors", "can_lose_updates"]), json!([["0.2", "0.3"], false]));
    assert_eq!(counter.call("add", json!([1])), 2);
}

#[test]
fn recover_finds_moved_members_through_another_group() {
    let cluster = Cluster::start_with_limits(&[1, 1], Default::default());
    let (_reservation, addresses) = cluster.reserve_addresses();
    cluster.run_line(&format!("registry set-address 0.0 {}", addresses[0])).parse_json(0);
    cluster.kill_replicas(0..1);
    let _process = cluster.restart_replica("0.0");
    wait_until("the member serves at its new address", || cluster.fetch_statuses(0)[0]["phase"] == "serving");
    let _ = fs::remove_file(cluster.get_path(".ssc/cluster.toml.history"));
    let report = cluster.run_line("cluster recover --group 0 --key .ssc/operator.key").parse_json(0);
    assert_eq!(report["survivors"], json!(["0.0"]));
}

#[test]
fn a_restored_group_that_loses_two_disks_before_its_first_certificate_restarts() {
    let (old, new) = (Cluster::start(1, 1), Cluster::prepare());
    old.deploy("counter", 0, COUNTER_MODULE).call("add", json!([7]));
    let id = old.run_line("backup create --store store").parse_json(0)["backup"].take();
    let [store, source] = ["store", ".ssc/cluster.toml"].map(|path| old.get_path(path).display().to_string());
    let options = format!("--store {store} --source {source} --local .ssc --replicas 4");
    new.run_line(&format!("backup restore {} {options}", id.as_str().unwrap())).parse_json(0);
    let _reservation = ssc_cluster::ClusterDirectory::open(new.get_path(".ssc")).unwrap();
    fs::create_dir_all(new.get_path(".ssc/logs")).unwrap();
    for replica in ["0.2", "0.3"] {
        fs::remove_dir_all(new.get_path(&format!(".ssc/data/{replica}"))).unwrap();
    }
    let _processes = ["0.0", "0.1", "0.2", "0.3"].map(|replica| new.restart_replica(replica));
    wait_until("the members answer", || !new.fetch_statuses(0).iter().any(Value::is_null));
    let report = new.run_line("cluster recover --group 0 --key .ssc/operator.key --confirm").parse_json(0);
    assert_eq!(get_fields(&report, ["is_restarted", "can_lose_updates"]), json!([true, false]));
    assert_eq!(new.open_service("counter", 0).call("add", json!([1])), 8);
}
