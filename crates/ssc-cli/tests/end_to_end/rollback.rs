//! Restored copies of data directories and key files.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{COUNTER_MODULE, Process, Service, wait_until};
use crate::hosts::Hosts;

/// Replaces `destination` with a copy of `source`.
pub fn copy_directory(source: &Path, destination: &Path) {
    let _ = fs::remove_dir_all(destination);
    assert!(std::process::Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

pub fn stop_all_hosts(hosts: &Hosts, processes: &mut [Option<Process>], signal: Signal) {
    std::thread::scope(|scope| {
        for process in processes.iter_mut().filter_map(Option::take) {
            scope.spawn(move || process.stop(signal));
        }
    });
    wait_until("all replicas end", || {
        (0..2).flat_map(|group| hosts.cluster.fetch_statuses(group)).all(|status| status.is_null())
    });
}

/// Copies `path`, which is relative to the directory of the hosts.
fn save_copy(hosts: &Hosts, path: &str) {
    let cluster = &hosts.cluster;
    copy_directory(&cluster.get_path(&format!(".ssc/hosts/{path}")), &cluster.get_path(&path.replace('/', "-")));
}

fn restore_copy(hosts: &Hosts, path: &str) {
    let cluster = &hosts.cluster;
    copy_directory(&cluster.get_path(&path.replace('/', "-")), &cluster.get_path(&format!(".ssc/hosts/{path}")));
}

fn start_hosts(hosts: &Hosts, processes: &mut [Option<Process>], indices: &[usize]) {
    indices.iter().for_each(|host| processes[*host] = Some(hosts.start_host(*host)));
    hosts.wait_until_serving(indices);
}

/// Returns a counter with the count 1000 in each group.
fn deploy_counters(hosts: &Hosts) -> [Service<'_>; 2] {
    let counters = [0, 1].map(|group| hosts.cluster.deploy("counter", group, COUNTER_MODULE));
    counters.iter().for_each(|counter| assert_eq!(counter.call("add", json!([1000])), 1000));
    counters
}

#[test]
fn a_call_after_a_rollback_waits_for_the_repair_and_gets_an_unknown_outcome() {
    let hosts = Hosts::create();
    let (mut processes, cluster) = (hosts.start_all_hosts(), &hosts.cluster);
    let [local, remote] = deploy_counters(&hosts);
    let restored_paths = ["h0/data/0.0", "h1/data/0.1"];
    stop_all_hosts(&hosts, &mut processes, Signal::KILL);
    restored_paths.iter().for_each(|path| save_copy(&hosts, path));
    start_hosts(&hosts, &mut processes, &[0, 1, 2]);
    assert_eq!(local.call("move_to", json!([remote.name, 10])), json!({ "Ok": 1010 }));
    stop_all_hosts(&hosts, &mut processes, Signal::KILL);
    restored_paths.iter().for_each(|path| restore_copy(&hosts, path));

    // Group 0 accepts the new call before it hears from group 1.
    let start_group = |group: usize| {
        [0, 1, 3].map(|host| {
            let arguments = format!("node run --cluster .ssc/hosts/h{host}/cluster.toml --replica {group}.{host}");
            let log_file = fs::File::create(cluster.get_path(&format!("{group}.{host}.log"))).unwrap();
            Process::spawn(cluster.build_command().args(arguments.split(' ')).stderr(log_file))
        })
    };
    let _first_group = start_group(0);
    wait_until("group 0 serves", || {
        cluster.fetch_statuses(0).iter().filter(|status| status["phase"] == "serving").count() == 3
    });
    let _second_group = std::thread::scope(|scope| {
        let call = scope.spawn(|| local.call_expecting_error("move_to", json!([remote.name, 7])));
        wait_until("the call is accepted", || local.query("get_count", json!([])) == 993);
        let second_group = start_group(1);
        let expected_text = "critical: streams between group 0 and group 1 are broken: group 0 was rolled back";
        wait_until("both groups stop the streams", || {
            assert!(!call.is_finished(), "the call has a response");
            [0, 1].iter().all(|group| {
                cluster.fetch_statuses(*group).iter().filter(|status| status["broken_streams"][0].is_object()).count()
                    == 3
            })
        });
        for arguments in ["status", "status --cluster .ssc/hosts/h0/cluster.toml", "stream list"] {
            let output = cluster.run(&Vec::from_iter(arguments.split(' ')));
            assert!(output.exit_code == Some(1) && output.stdout.contains(expected_text), "{output:#?}");
            assert!(!output.stdout.contains("check the network"), "{output:#?}");
        }
        let refusal = remote.call_expecting_error("move_to", json!([local.name, 1]));
        assert_eq!(refusal, json!({ "Call": { "Refused": "GroupUnavailable" } }));

        cluster.run_line("stream repair --operator-key .ssc/developer.key").assert_error(1, "is not an operator key");
        cluster.run_line("stream repair --between 0 2").assert_error(1, "no stream between group 0 and group 2");
        let outputs = [(); 2].map(|()| cluster.run_line("stream repair"));
        for output in outputs {
            assert_eq!(output.parse_json(0)["version"], 2);
        }
        let failure = call.join().unwrap()["Call"]["Failed"].take();
        assert_eq!((&failure["reason"], &failure["has_committed"]), (&json!({ "Other": 5 }), &json!(true)));
        second_group
    });
    assert!(cluster.run(&["logs", &local.name]).stdout.contains("to group 1 with an unknown outcome (count: 1)"));
    assert_eq!(local.call("move_to", json!([remote.name, 3])), json!({ "Ok": 1013 }));
    assert_eq!(remote.call("move_to", json!([local.name, 1])), json!({ "Ok": 991 }));
    wait_until("the status has no critical problem", || cluster.run(&["status"]).exit_code == Some(0));
}

#[test]
fn a_member_that_holds_the_lost_blocks_archives_them_and_rejoins() {
    for (lost_count, new_count) in [(20, 1), (3, 20)] {
        let hosts = Hosts::create();
        let (mut processes, cluster) = (hosts.start_all_hosts(), &hosts.cluster);
        let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
        let restored_paths = ["h0/data/0.0", "h1/data/0.1"];
        stop_all_hosts(&hosts, &mut processes, Signal::KILL);
        restored_paths.iter().for_each(|path| save_copy(&hosts, path));
        start_hosts(&hosts, &mut processes, &[0, 1, 2]);
        (0..lost_count).for_each(|_| drop(counter.call("add", json!([1000]))));
        stop_all_hosts(&hosts, &mut processes, Signal::KILL);
        restored_paths.iter().for_each(|path| restore_copy(&hosts, path));
        start_hosts(&hosts, &mut processes, &[0, 1, 3]);
        (1..=new_count).for_each(|count| assert_eq!(counter.call("add", json!([1])), count));

        start_hosts(&hosts, &mut processes, &[2]);
        // Every certificate now needs member 2.
        processes[0] = None;
        assert_eq!(counter.call("add", json!([1])), new_count + 1);
        let options = "--cluster .ssc/hosts/h2/cluster.toml --replica 0.2";
        cluster.run_line(&format!("replay {options} --data-dir .ssc/hosts/h2/data/0.2/abandoned-1")).parse_json(0);
    }
}

#[test]
fn a_longer_lost_history_with_a_trimmed_log_does_not_replace_the_new_one() {
    let hosts = Hosts::create_with_limits("flush_log_bytes = 262144");
    let (mut processes, cluster) = (hosts.start_all_hosts(), &hosts.cluster);
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    let restored_paths = ["h0/data/0.0", "h1/data/0.1", "h2/data/0.2"];
    stop_all_hosts(&hosts, &mut processes, Signal::KILL);
    restored_paths.iter().for_each(|path| save_copy(&hosts, path));
    let list_segments = || {
        let paths =
            fs::read_dir(cluster.get_path(".ssc/hosts/h3/data/0.3")).unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.file_name().unwrap().as_encoded_bytes().starts_with(b"log-")))
    };
    start_hosts(&hosts, &mut processes, &[0, 1, 2, 3]);
    // A later view of the new history would show the fork.
    let get_status = || cluster.fetch_statuses(0).swap_remove(3);
    let min_view = get_status()["view"].as_u64().unwrap() + 3;
    while let status = get_status()
        && status["view"].as_u64().unwrap() < min_view
    {
        let leader = status["leader"].as_u64().unwrap() as usize;
        processes[leader].take().unwrap().stop(Signal::TERM);
        start_hosts(&hosts, &mut processes, &[leader]);
    }
    (0..100).for_each(|_| drop(counter.call("add", json!([1000]))));
    for _ in 0..2 {
        let segments = list_segments();
        wait_until("member 3 has trimmed its log", || {
            counter.run("query", "get_count", json!(["x".repeat(120_000)]));
            !segments.iter().min().unwrap().exists()
        });
    }
    stop_all_hosts(&hosts, &mut processes, Signal::KILL);
    restored_paths.iter().for_each(|path| restore_copy(&hosts, path));
    start_hosts(&hosts, &mut processes, &[0, 1, 2]);
    assert_eq!(counter.call("add", json!([1])), 1);

    start_hosts(&hosts, &mut processes, &[3]);
    processes[0] = None;
    assert_eq!(counter.call("add", json!([1])), 2);
    assert!(cluster.get_path(".ssc/hosts/h3/data/0.3/abandoned-1").exists());
}

#[test]
fn recover_reports_the_streams_that_copies_from_different_times_break() {
    let hosts = Hosts::create();
    let (mut processes, cluster) = (hosts.start_all_hosts(), &hosts.cluster);
    let [first, second] = deploy_counters(&hosts);
    let paths = ["h0/data/0.0", "h0/data/1.0"];
    // Every quorum includes host 0, so its copies have each acknowledged update.
    processes[3] = None;
    for path in paths {
        first.call("move_to", json!([second.name, 10]));
        stop_all_hosts(&hosts, &mut processes, Signal::TERM);
        save_copy(&hosts, path);
        if path == paths[0] {
            start_hosts(&hosts, &mut processes, &[0, 1, 2]);
        }
    }
    paths.iter().for_each(|path| restore_copy(&hosts, path));
    (1..4).for_each(|host| fs::remove_dir_all(cluster.get_path(&format!(".ssc/hosts/h{host}/data"))).unwrap());
    (0..4).for_each(|host| processes[host] = Some(hosts.start_host(host)));
    wait_until("the replicas answer", || !(0..2).any(|group| cluster.fetch_statuses(group).iter().any(Value::is_null)));

    let [first_report, second_report] = [0, 1].map(|group| {
        let command = format!("cluster recover --group {group} --key .ssc/operator.key");
        let height = cluster.run_line(&command).parse_json(0)["height"].take();
        let command = format!("{command} --confirm --accept-loss-after-height {height}");
        cluster.run_line(&command).assert_error(1, "--accept-broken-streams");
        cluster.run_line(&format!("{command} --accept-broken-streams")).parse_json(0)
    });
    // The halted group 1 may have served its head already.
    assert!(first_report["unverified_groups"] == json!([1]) || first_report["broken_streams"] != json!([]));
    assert_eq!(second_report["broken_streams"], json!(["group 0 has lost certified blocks that group 1 has seen"]));
    cluster.run_line("stream repair").parse_json(0);
    assert_eq!(first.call("move_to", json!([second.name, 1])), json!({ "Ok": 1021 }));
    assert_eq!(second.call("move_to", json!([first.name, 1])), json!({ "Ok": 990 }));
}

/// Follows the section "Backups" of `docs/operations.md`.
#[test]
fn the_documented_backup_restores_a_cluster_that_was_under_load() {
    let hosts = Hosts::create();
    let (mut processes, host_paths) = (hosts.start_all_hosts(), ["h0", "h1", "h2", "h3"]);
    let counters = deploy_counters(&hosts);
    let get_counts = || counters.each_ref().map(|counter| counter.query("get_count", json!([])).as_u64().unwrap());
    // The pause keeps one call open during the backup, whatever the timing of the load.
    let paused = hosts.cluster.deploy("paused", 1, COUNTER_MODULE);
    hosts.cluster.run_line(&format!("service pause {}", paused.name)).parse_json(0);
    let start_move = |source: &Service, destination: &Service, amount: u64| {
        let arguments = ["call", &source.name, "move_to", &json!([destination.name, amount]).to_string()];
        Process::spawn(hosts.cluster.build_command().args(arguments).stderr(std::process::Stdio::null()))
    };
    let _open_call = start_move(&counters[0], &paused, 100);
    wait_until("the call is accepted", || get_counts()[0] == 900);

    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for (source, destination) in [(&counters[0], &counters[1]), (&counters[1], &counters[0])] {
            scope.spawn(|| {
                let argument = json!([destination.name, 1]).to_string();
                for _ in (0..500).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                    hosts.cluster.run(&["call", &source.name, "move_to", &argument, "--timeout-s=2"]);
                }
            });
        }
        wait_until("the load runs", || counters[1].query("list_additions", json!([5]))[4].is_object());
        stop_all_hosts(&hosts, &mut processes, Signal::TERM);
        is_stopped.store(true, Ordering::Relaxed);
    });
    host_paths.iter().for_each(|path| save_copy(&hosts, path));
    start_hosts(&hosts, &mut processes, &[0, 1, 2, 3]);
    counters[0].call("add", json!([5000]));
    counters[0].call("move_to", json!([counters[1].name, 2500]));

    stop_all_hosts(&hosts, &mut processes, Signal::KILL);
    host_paths.iter().for_each(|path| restore_copy(&hosts, path));
    start_hosts(&hosts, &mut processes, &[0, 1, 2, 3]);
    hosts.cluster.run_line(&format!("service resume {}", paused.name)).parse_json(0);
    // Calls between two services run in order, so these follow all calls of the backup.
    assert_eq!(counters[0].call("move_to", json!([paused.name, 0])), json!({ "Ok": 100 }));
    (0..2).for_each(|index| drop(counters[index].call("move_to", json!([counters[1 - index].name, 1]))));
    assert_eq!(get_counts().iter().sum::<u64>(), 1900);
    assert_eq!(hosts.cluster.run_line("status").parse_json(0)["broken_streams"], json!([]));
}

#[test]
fn a_member_with_a_key_file_from_before_a_handover_recovers_its_share() {
    let hosts = Hosts::create();
    let (mut processes, cluster) = (hosts.start_all_hosts(), &hosts.cluster);
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    processes[3] = None;
    save_copy(&hosts, "h3");
    start_hosts(&hosts, &mut processes, &[3]);
    (0..2).for_each(|_| drop(cluster.run_line("registry rotate-key 0").parse_json(0)));
    for (expected_count, has_old_data) in [(1, true), (2, false)] {
        processes[3] = None;
        restore_copy(&hosts, "h3");
        if !has_old_data {
            fs::remove_dir_all(cluster.get_path(".ssc/hosts/h3/data")).unwrap();
        }
        start_hosts(&hosts, &mut processes, &[3]);
        assert_eq!(cluster.fetch_statuses(0)[3]["epoch"], 2);
        // Every certificate now needs the recovered share.
        processes[0] = None;
        assert_eq!(counter.call("add", json!([1])), expected_count);
        start_hosts(&hosts, &mut processes, &[0]);
    }
}

#[test]
fn repeated_repair_between_two_groups_signs_nothing_until_both_have_applied_the_first() {
    let hosts = Hosts::create();
    let cluster = &hosts.cluster;
    (0..3).for_each(|host| drop(hosts.run_on_host(host, &["node", "init"]).parse_json(0)));
    let start_replica = |group: usize, host: usize| {
        let arguments = format!("node run --cluster .ssc/hosts/h{host}/cluster.toml --replica {group}.{host}");
        let log_file = fs::File::create(cluster.get_path(&format!("{group}.{host}.log"))).unwrap();
        Process::spawn(cluster.build_command().args(arguments.split(' ')).stderr(log_file))
    };
    let repair_streams = |pair: &str| cluster.run_line(&format!("stream repair --between {pair}"));
    let _first_group = [0, 1, 2].map(|host| start_replica(0, host));
    wait_until("group 0 serves", || cluster.fetch_statuses(0)[..3].iter().all(|status| status["phase"] == "serving"));
    assert_eq!(repair_streams("0 1").parse_json(0)["version"], 2);
    for pair in ["0 1", "1 0"] {
        repair_streams(pair).assert_error(1, "no repair was signed");
    }
    // These members show that their group has yet to apply the repair, and are no quorum for that.
    let _first_members = [0, 1].map(|host| start_replica(1, host));
    wait_until("the command waits for the pending repair", || {
        let output = repair_streams("1 0 --timeout-s 5");
        assert_eq!(cluster.run_line("registry show").parse_json(0)["registry"]["version"], 2, "{output:#?}");
        !output.stderr.contains("no repair was signed")
            && output.parse_json(0)["pending_groups"] == serde_json::json!([1])
    });
    let _last_member = start_replica(1, 2);
    wait_until("both groups apply the repair", || {
        let statuses = (0..2).flat_map(|group| cluster.fetch_statuses(group));
        statuses.filter(|status| status["registry_version"] == 2).count() == 6
    });
    // A member that answers too late makes the command fail again.
    wait_until("a new repair is signed", || {
        let output = repair_streams("0 1");
        !output.stderr.contains("no repair was signed") && output.parse_json(0)["version"] == 3
    });
}
