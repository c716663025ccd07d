//! `ssc node drain` and SIGTERM.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{COUNTER_MODULE, Process, wait_until};
use crate::hosts::Hosts;

/// At 2 groups: 400 operations/s for 6 s.
const WORKLOAD: &str = r#"
seed = 7
population = { users = 6000, profiles = 180, feeds = 180, rooms = 120, payments = 1, preload_bytes_per_service = 1024 }

[[phase]]
duration_s = 6
rate = 12000
operation = [
    { kind = "set_profile", weight = 10 },
    { kind = "chat", weight = 10 },
    { kind = "transfer", weight = 10 },
    { kind = "read_profile", weight = 10 },
]
"#;

#[test]
fn a_rolling_restart_of_all_replicas_under_load_fails_no_request() {
    let hosts = Hosts::create();
    let mut processes = hosts.start_all_hosts();
    fs::write(hosts.cluster.get_path("workload.toml"), WORKLOAD).unwrap();
    let log_path = hosts.cluster.get_path("bench.log");
    let mut command = hosts.cluster.build_command();
    command.args(["bench", "workload.toml", "--cluster", ".ssc/cluster.toml", "--json"]);
    let mut bench = Process::spawn(command.stderr(fs::File::create(&log_path).unwrap()));
    let stdout = bench.take_stdout();
    let report = std::thread::spawn(|| serde_json::from_reader::<_, Value>(stdout).unwrap());
    wait_until("the load starts", || fs::read_to_string(&log_path).unwrap().lines().any(|line| line == "running"));

    // The first round uses the command, and the second only SIGTERM.
    // A round starts at a leader, so that a view changes during the load however long a restart takes.
    let first_host = hosts.cluster.fetch_statuses(0)[0]["leader"].as_u64().unwrap() as usize;
    let mut restart_count = 0;
    while restart_count < 8 || !report.is_finished() {
        let host = (first_host + restart_count) % 4;
        if restart_count / 4 % 2 == 0 {
            let result = hosts.run_on_host(host, &["node", "drain"]).parse_json(0);
            assert_eq!(result["replicas"], json!({ format!("0.{host}"): "drained", format!("1.{host}"): "drained" }));
        } else {
            hosts.wait_until_serving(&[0, 1, 2, 3]);
        }
        assert_eq!(processes[host].take().unwrap().stop(Signal::TERM).exit_code, Some(0));
        processes[host] = Some(hosts.start_host(host));
        restart_count += 1;
    }

    let report = report.join().unwrap();
    assert_eq!(bench.wait_for_exit().exit_code, Some(0), "{report}");
    for field in ["violation_count", "unanswered_count", "unknown_update_count"] {
        assert_eq!(report[field], 0, "{field}: {report}");
    }
    let phase = &report["phases"][0];
    assert!(phase["view_change_count"].as_u64() > Some(0), "{phase}");
    for class in phase["operations"].as_array().unwrap() {
        assert!(class["offered"].as_u64() > Some(0) && class["completed"] == class["offered"], "{class}");
    }
    println!("{restart_count} restarts: {phase}");
}

#[test]
fn a_drain_hands_over_leadership_and_never_costs_the_quorum() {
    let hosts = Hosts::create();
    let mut processes = hosts.start_all_hosts();
    let (cluster, get_status) = (&hosts.cluster, |member: usize| hosts.cluster.fetch_statuses(0).swap_remove(member));
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    let leader = get_status(0)["leader"].as_u64().unwrap() as usize;
    let (second, third) = ((leader + 1) % 4, (leader + 2) % 4);
    for _ in 0..2 {
        hosts.run_on_host(leader, &["node", "drain"]).parse_json(0);
    }
    let status = get_status(leader);
    assert!(status["phase"] == "draining" && status["leader"] != leader, "{status}");
    assert_eq!(counter.call("add", json!([1])), 1);

    let drain_at_once = |host| hosts.run_on_host(host, &["node", "drain", "--timeout-s=0"]);
    drain_at_once(second).assert_error(1, &format!("would keep 2; 0.{leader} has phase draining\n"));
    assert_eq!(get_status(second)["phase"], "serving");
    // A drained replica still votes.
    processes[third].take().unwrap().stop(Signal::KILL);
    assert_eq!(counter.call("add", json!([1])), 2);
    hosts.run_on_host(leader, &["node", "drain", "--cancel"]).parse_json(0);
    hosts.wait_until_serving(&[leader, second]);
    drain_at_once(leader).assert_error(1, &format!("0.{third} is unreachable"));

    processes[third] = Some(hosts.start_host(third));
    hosts.wait_until_serving(&[0, 1, 2, 3]);
    let outputs = std::thread::scope(|scope| {
        [0, 1, 2, 3].map(|host| scope.spawn(move || drain_at_once(host))).map(|thread| thread.join().unwrap())
    });
    let drained_count = outputs.iter().filter(|output| output.exit_code == Some(0)).count();
    let statuses = cluster.fetch_statuses(0);
    assert!(drained_count <= 1, "{outputs:?}");
    assert_eq!(statuses.iter().filter(|status| status["phase"] == "draining").count(), drained_count);
}

#[test]
fn a_refused_drain_does_not_end_the_drain_of_another_command() {
    let hosts = &Hosts::create();
    let _processes = hosts.start_all_hosts();
    for round in 0..20 {
        let drained_hosts = std::thread::scope(|scope| {
            let run_drain = |host| hosts.run_on_host(host, &["node", "drain", "--timeout-s=0"]).exit_code;
            let threads = [0, 1, 2, 3, 0, 1, 2, 3].map(|host| (host, scope.spawn(move || run_drain(host))));
            let results = threads.into_iter().map(|(host, thread)| (host, thread.join().unwrap()));
            BTreeSet::from_iter(results.filter(|(_, exit_code)| *exit_code == Some(0)).map(|(host, _)| host))
        });
        assert!(drained_hosts.len() <= 1, "round {round}: {drained_hosts:?}");
        for host in drained_hosts {
            assert_ne!(hosts.cluster.fetch_statuses(0)[host]["phase"], "serving", "round {round}");
            hosts.run_on_host(host, &["node", "drain", "--timeout-s=0", "--cancel"]).parse_json(0);
        }
    }
}

#[test]
fn a_member_whose_clock_prevents_its_votes_does_not_count_for_a_drain() {
    let mut hosts = Hosts::create();
    crate::clock::install_clock_offset(&mut hosts.cluster, -20);
    let mut processes = hosts.start_all_hosts();
    processes[3].take().unwrap().stop(Signal::TERM);
    let mut command = hosts.cluster.build_command();
    command.args(["node", "run", "--cluster", ".ssc/hosts/h3/cluster.toml"]).stderr(std::process::Stdio::null());
    let _process = Process::spawn(command.envs(hosts.cluster.dev_environment.clone()));
    wait_until("the drain is refused because of the clock", || {
        let output = hosts.run_on_host(1, &["node", "drain", "--timeout-s=0"]);
        assert_eq!(output.exit_code, Some(1), "{output:?}");
        output.stderr.contains("0.3 has a clock")
    });
    hosts.run_on_host(3, &["node", "drain"]).parse_json(0);
}

#[test]
fn a_drain_and_its_cancellation_skip_a_halted_replica() {
    let hosts = Hosts::create();
    let mut processes = hosts.start_all_hosts();
    processes[3].take().unwrap().stop(Signal::TERM);
    fs::write(hosts.cluster.get_path(".ssc/hosts/h3/data/0.3/diverged"), "").unwrap();
    let _process = hosts.start_host(3);
    wait_until("replica 0.3 has halted, and replica 1.3 serves", || {
        [0, 1].map(|group| hosts.cluster.fetch_statuses(group)[3]["phase"].take()) == ["diverged", "serving"]
    });
    for (arguments, expected) in [(&["node", "drain"][..], "drained"), (&["node", "drain", "--cancel"], "resumed")] {
        let report = hosts.run_on_host(3, arguments).parse_json(0);
        assert_eq!(report["replicas"], json!({ "0.3": "halted", "1.3": expected }));
    }
}

#[test]
fn unusable_key_file_keeps_no_other_replica_of_its_host_from_a_start_or_a_drain() {
    let hosts = Hosts::create();
    let mut processes = hosts.start_all_hosts();
    let get_key_path = |name: &str| hosts.cluster.get_path(&format!(".ssc/hosts/h3/keys/{name}.key"));
    // The cluster file lacks group 2, as it lacks an added one.
    ssc_node::load_or_create_identity(&get_key_path("2.3")).unwrap();
    let report = hosts.run_on_host(3, &["node", "drain"]).parse_json(0);
    assert_eq!(report["replicas"], json!({ "0.3": "drained", "1.3": "drained", "2.3": "not a member" }));
    processes[3].take().unwrap().stop(Signal::TERM);

    fs::write(get_key_path("0.3"), "damaged").unwrap();
    let _process = hosts.start_host(3);
    wait_until("replica 1.3 serves", || hosts.cluster.fetch_statuses(1)[3]["phase"] == "serving");
    hosts.run_on_host(3, &["node", "drain"]).assert_error(1, "cannot drain replica 0.3");
    hosts.run_on_host(3, &["node", "drain", "--replica", "1.3"]).parse_json(0);
}
