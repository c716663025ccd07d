//! `ssc node join` and `ssc node replace`, under a load of calls between groups.

use std::io::{BufRead, BufReader};
use std::process::ChildStdout;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use ssc_client::build_call;

use crate::harness::{COUNTER_MODULE, Cluster, Process, Service, wait_until};

const INITIAL_COUNT: u64 = 1_000_000;

/// A new machine, which has nothing but the original cluster file.
pub struct Machine {
    /// The argument for `ssc node replace`.
    pub member: String,
    pub process: Process,
    _stdout: BufReader<ChildStdout>,
}

pub fn start_machine(cluster: &Cluster, name: &str, replica: &str, address: &str) -> Machine {
    std::fs::create_dir_all(cluster.get_path(name)).unwrap();
    std::fs::copy(cluster.get_path(".ssc/cluster.toml"), cluster.get_path(&format!("{name}/cluster.toml"))).unwrap();
    let arguments = format!("join --cluster {name}/cluster.toml --replica {replica} --address {address}");
    let mut process = cluster.spawn_node(name, &arguments);
    let (mut stdout, mut line) = (process.take_stdout(), String::new());
    stdout.read_line(&mut line).unwrap();
    let event: Value = serde_json::from_str(&line).unwrap();
    Machine { member: event["member"].as_str().expect(&line).into(), process, _stdout: stdout }
}

/// Moves units between two counters in both directions, through one client that starts from the cluster file.
pub struct Load {
    is_stopping: Arc<AtomicBool>,
    move_count: Arc<AtomicU64>,
    /// Each returns the amount that it has moved, and its longest operation.
    threads: Vec<std::thread::JoinHandle<(u64, Duration)>>,
}

impl Load {
    pub fn start(cluster: &Cluster, counters: &[Service; 2]) -> Self {
        counters.iter().for_each(|counter| drop(counter.call("add", json!([INITIAL_COUNT]))));
        let (client, is_stopping, move_count) = (cluster.create_client(), Arc::default(), Arc::default());
        // The amounts differ, so that errors in the two directions do not cancel out.
        let start_thread = |(source, amount): (usize, u64)| {
            let call = build_call(&counters[source].name, "move_to", &(&counters[1 - source].name, amount)).unwrap();
            let (client, key) = (client.clone(), cluster.load_key());
            let (is_stopping, move_count): (Arc<AtomicBool>, Arc<AtomicU64>) =
                (Arc::clone(&is_stopping), Arc::clone(&move_count));
            std::thread::spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
                let (mut moved_amount, mut max_latency) = (0, Duration::ZERO);
                while !is_stopping.load(Ordering::Relaxed) {
                    let start_time = Instant::now();
                    let outcome = runtime.block_on(client.update(&key, call.clone())).unwrap();
                    max_latency = max_latency.max(start_time.elapsed());
                    match outcome.decode_reply::<Result<u64, Value>>().unwrap() {
                        Ok(_) => moved_amount += amount,
                        Err(error) => assert!(error["Call"]["Refused"].is_string(), "{error}"),
                    }
                    move_count.fetch_add(1, Ordering::Relaxed);
                }
                (moved_amount, max_latency)
            })
        };
        Self { threads: [(0, 1), (1, 7)].map(start_thread).into(), is_stopping, move_count }
    }

    pub fn wait_for_progress(&self) {
        let target = self.move_count.load(Ordering::Relaxed) + 10;
        wait_until("the load makes progress", || self.move_count.load(Ordering::Relaxed) >= target);
    }

    pub fn check_counts(self, counters: &[Service; 2]) {
        self.wait_for_progress();
        self.is_stopping.store(true, Ordering::Relaxed);
        let results = Vec::from_iter(self.threads.into_iter().map(|thread| thread.join().unwrap()));
        println!("moved amounts and longest operations: {results:?}");
        let expected = [0, 1].map(|index| INITIAL_COUNT - results[index].0 + results[1 - index].0);
        assert_eq!(counters.each_ref().map(|counter| counter.query("get_count", json!([]))), expected);
    }
}

pub fn deploy_counters(cluster: &Cluster) -> [Service<'_>; 2] {
    [0, 1].map(|group| cluster.deploy("counter", group, COUNTER_MODULE))
}

#[test]
fn a_dead_and_a_running_member_are_replaced_under_load() {
    let cluster = Cluster::start(2, 4);
    let ((_reservation, addresses), counters) = (cluster.reserve_addresses(), deploy_counters(&cluster));
    let load = Load::start(&cluster, &counters);
    cluster.kill_replicas(1..2);

    // Both commands are interrupted and repeated.
    let first_attempt = start_machine(&cluster, "first", "0.1", &addresses[0]);
    first_attempt.process.stop(Signal::KILL);
    let replace = format!("node replace {}", first_attempt.member);
    cluster.run_line(&format!("{replace} --timeout-s 1")).assert_error(6, "repeat the command");
    load.wait_for_progress();
    let first = start_machine(&cluster, "first", "0.1", &addresses[0]);
    assert_eq!(first.member, first_attempt.member);
    for _ in 0..2 {
        assert_eq!(
            cluster.run_line(&replace).parse_json(0),
            json!({"version": 2, "pending_groups": [], "epochs": {"0": 1}})
        );
    }
    load.wait_for_progress();

    let second = start_machine(&cluster, "second", "0.0", &addresses[1]);
    assert_eq!(cluster.run_line(&format!("node replace {}", second.member)).parse_json(0)["epochs"]["0"], 2);
    // No peer accepts the member that was dead, so only a probe tells it of its replacement.
    let _restarted = cluster.restart_replica("0.1");
    for log_name in ["0.0", "0.1-restarted"] {
        let path = cluster.get_path(&format!(".ssc/logs/{log_name}.log"));
        wait_until("the replaced member stops", || std::fs::read_to_string(&path).unwrap().contains("it was replaced"));
    }
    for replica in ["0.0", "0.1"] {
        let keys = std::fs::read_to_string(cluster.get_path(&format!(".ssc/keys/{replica}.key"))).unwrap();
        assert!(!keys.contains("group_share"), "replica {replica} has kept its share");
    }
    cluster.run_line("node run --cluster .ssc/cluster.toml --replica 0.0").assert_error(1, "it was replaced");

    // From here on, every certificate needs both new members, one of them restarted.
    first.process.stop(Signal::KILL);
    let _restarted = cluster.spawn_node("first-restarted", "run --cluster first/cluster.toml");
    cluster.kill_replicas(2..3);
    load.check_counts(&counters);
}

#[test]
fn dev_resumes_a_directory_with_a_replaced_member() {
    let mut cluster = Cluster::start(1, 4);
    let (_reservation, addresses) = cluster.reserve_addresses();
    cluster.deploy("counter", 0, COUNTER_MODULE).call("add", json!([1]));
    let machine = start_machine(&cluster, "new", "0.1", &addresses[0]);
    cluster.run_line(&format!("node replace {}", machine.member)).parse_json(0);
    machine.process.stop(Signal::KILL);
    for (count, is_key_deleted) in [(2, false), (3, true)] {
        cluster.stop_dev(Signal::TERM);
        if is_key_deleted {
            std::fs::remove_file(cluster.get_path(".ssc/keys/0.1.key")).unwrap();
        }
        cluster.start_dev(&[]);
        assert_eq!(cluster.replica_pids.len(), 3);
        assert_eq!(cluster.open_service("counter", 0).call("add", json!([1])), count);
    }
}

#[test]
fn a_group_that_was_down_follows_a_group_whose_members_are_all_new() {
    let cluster = Cluster::start_with_limits(&[4, 1], Default::default());
    let ((_reservation, addresses), counters) = (cluster.reserve_addresses(), deploy_counters(&cluster));
    counters[0].call("add", json!([10]));
    cluster.kill_replicas(4..5);
    // The call waits in the stream through all epochs.
    let (client, key) = (cluster.create_client(), cluster.load_key());
    let call = build_call(&counters[0].name, "move_to", &(&counters[1].name, 3)).unwrap();
    let caller = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(client.update(&key, call)).unwrap().decode_reply::<Result<u64, Value>>().unwrap()
    });
    wait_until("the call is sent", || counters[0].query("get_count", json!([])) == 7);

    let machines = Vec::from_iter(
        addresses
            .iter()
            .enumerate()
            .map(|(index, address)| start_machine(&cluster, &format!("new{index}"), &format!("0.{index}"), address)),
    );
    cluster
        .run_line(&format!("node replace {} {}", machines[0].member, machines[1].member))
        .assert_error(1, "at most f = 1");
    for machine in &machines {
        assert_eq!(
            cluster.run(&["node", "replace", &machine.member, "--json"]).parse_json(0)["pending_groups"],
            json!([1])
        );
    }
    std::fs::remove_file(cluster.get_path(".ssc/cluster.toml.history")).unwrap();

    let _restarted = cluster.restart_replica("1.0");
    assert_eq!(caller.join().unwrap(), Ok(3));
    assert_eq!(counters[1].call("move_to", json!([counters[0].name, 1])), json!({"Ok": 8}));
    assert_eq!(counters.each_ref().map(|counter| counter.query("get_count", json!([]))), [8, 2]);
}

#[test]
fn a_replaced_member_runs_until_the_others_have_its_handover() {
    let cluster = Cluster::start(1, 4);
    let (_reservation, addresses) = cluster.reserve_addresses();
    let machine = start_machine(&cluster, "new", "0.0", &addresses[0]);
    cluster.run_line(&format!("node replace {}", machine.member)).parse_json(0);
    let has_stopped = |name: &str| {
        std::fs::read_to_string(cluster.get_path(&format!(".ssc/logs/{name}.log"))).unwrap().contains("it was replaced")
    };
    wait_until("the replaced member stops", || has_stopped("0.0"));

    // It can then dial only member 1, which may be the faulty one.
    cluster.kill_replicas(2..4);
    let metrics_port = addresses[1].rsplit_once(':').unwrap().1;
    let arguments = format!("run --cluster .ssc/cluster.toml --replica 0.0 --metrics-port {metrics_port}");
    let _replaced = cluster.spawn_node("replaced", &arguments);
    wait_until("the replaced member runs", || std::net::TcpStream::connect(&addresses[1]).is_ok());
    // This command takes a second, in which it has dialed that member.
    cluster.run_line("registry rotate-key 0 --timeout-s 1").assert_error(6, "no group has applied");
    assert!(!has_stopped("replaced"));
    let _member = cluster.restart_replica("0.2");
    wait_until("the replaced member stops again", || has_stopped("replaced"));
}

#[test]
fn f_members_are_replaced_at_once_after_a_cancelled_replacement() {
    let cluster = Cluster::start_with_limits(&[7, 1], Default::default());
    let ((_reservation, addresses), counters) = (cluster.reserve_addresses(), deploy_counters(&cluster));
    let load = Load::start(&cluster, &counters);
    let absent = format!("node replace 0.3={}@{} --timeout-s 1", cluster.load_key().get_public_key(), addresses[2]);
    cluster.run_line(&absent).assert_error(6, "repeat the command");
    cluster.run_line("registry cancel-replacement 0").parse_json(0);

    cluster.kill_replicas(0..2);
    // The second new machine takes over the address of the dead one.
    let addresses = [addresses[0].clone(), cluster.load_registry().groups[0].members[1].address.clone()];
    let machines =
        [0, 1].map(|index| start_machine(&cluster, &format!("new{index}"), &format!("0.{index}"), &addresses[index]));
    let replace = format!("node replace {} {}", machines[0].member, machines[1].member);
    assert_eq!(cluster.run_line(&replace).parse_json(0)["epochs"], json!({"0": 1}));
    assert_eq!(cluster.run_line("registry rotate-key 1").parse_json(0)["epochs"], json!({"1": 1}));
    cluster.kill_replicas(2..4);
    load.check_counts(&counters);
}

/// Returns the machine of a replacement of member 3 that waits for it, after it has stopped without its data.
pub fn start_blocked_replacement(cluster: &Cluster, address: &str) -> String {
    let machine = start_machine(cluster, "new", "0.3", address);
    machine.process.stop(Signal::KILL);
    cluster.run_line(&format!("node replace {} --timeout-s 1", machine.member)).assert_error(6, "repeat the command");
    machine.member
}

#[test]
fn a_cancellation_after_the_handover_fails_and_the_new_member_runs() {
    let cluster = Cluster::start(1, 4);
    let (_reservation, addresses) = cluster.reserve_addresses();
    let member = start_blocked_replacement(&cluster, &addresses[0]);
    cluster
        .run_line("registry cancel-replacement 0 --propose cancel.toml --operator-key .ssc/operator.key")
        .parse_json(0);
    let (key_path, client) = (cluster.get_path("new/keys/0.3.key"), cluster.create_client());
    let initial_keys = std::fs::read(&key_path).unwrap();
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(client.fetch_registry());
    let mut history = client.get_history();

    let machine = start_machine(&cluster, "new", "0.3", &addresses[0]);
    cluster.run_line(&format!("node replace {member}")).parse_json(0);
    machine.process.stop(Signal::KILL);
    for command in ["registry cancel-replacement 0", "registry submit cancel.toml"] {
        cluster.run_line(command).assert_error(1, "the cancellation is too late");
    }

    // The new member has learned of the cancellation, and not of the handover.
    tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap()
        .block_on(async { while client.fetch_registry().await.version < 3 {} });
    let cancellation = client.get_history().find_update(3).unwrap().clone();
    history.add_record(ssc_types::RegistryRecord::Update(cancellation)).unwrap();
    let history_path = ssc_client::build_history_path(&key_path);
    std::fs::remove_file(&history_path).unwrap();
    ssc_client::save_history(&history_path, &history).unwrap();
    std::fs::write(&key_path, initial_keys).unwrap();
    std::fs::remove_dir_all(cluster.get_path("new/data")).unwrap();
    let _process = cluster.spawn_node("restarted", "run --cluster new/cluster.toml --replica 0.3");
    wait_until("the new member serves", || {
        let log = std::fs::read_to_string(cluster.get_path(".ssc/logs/restarted.log")).unwrap();
        assert!(!log.contains("error: "), "{log}");
        cluster.fetch_statuses(0)[3]["phase"] == "serving"
    });
}

#[test]
fn a_cancellation_in_a_later_epoch_can_be_repeated() {
    let cluster = Cluster::start(1, 4);
    cluster.run_line("registry rotate-key 0").parse_json(0);
    cluster.kill_replicas(3..4);
    cluster.run_line("registry rotate-key 0 --timeout-s 1").assert_error(6, "repeat the command");
    for _ in 0..2 {
        cluster.run_line("registry cancel-replacement 0").parse_json(0);
    }
}

#[test]
fn a_joining_member_stops_once_its_group_has_applied_the_cancellation() {
    let cluster = Cluster::start(1, 4);
    let (_reservation, addresses) = cluster.reserve_addresses();
    start_blocked_replacement(&cluster, &addresses[0]);
    cluster.kill_replicas(2..3);
    let machine = start_machine(&cluster, "new", "0.3", &addresses[0]);
    wait_until("the key generation awaits only member 2", || {
        cluster.fetch_statuses(0)[0]["awaited_members"] == json!([2])
    });
    cluster.run_line("registry cancel-replacement 0").parse_json(0);
    assert_eq!(machine.process.wait_for_exit().exit_code, Some(1));
    let log = std::fs::read_to_string(cluster.get_path(".ssc/logs/new.log")).unwrap();
    assert!(log.contains("its replacement was cancelled"), "{log}");
}

#[test]
fn a_diverged_member_erases_its_share_and_stops_after_its_replacement() {
    let cluster = Cluster::start(1, 4);
    let (_reservation, addresses) = cluster.reserve_addresses();
    cluster.kill_replicas(3..4);
    std::fs::write(cluster.get_path(".ssc/data/0.3/diverged"), "").unwrap();
    let process = cluster.restart_replica("0.3");
    wait_until("member 3 has halted", || cluster.fetch_statuses(0)[3]["phase"] == "diverged");
    let machine = start_machine(&cluster, "new", "0.3", &addresses[0]);
    cluster.run_line(&format!("node replace {}", machine.member)).parse_json(0);
    let log_path = cluster.get_path(".ssc/logs/0.3-restarted.log");
    wait_until("the replaced member stops", || std::fs::read_to_string(&log_path).unwrap().contains("it was replaced"));
    assert_eq!(process.wait_for_exit().exit_code, Some(1));
    assert!(!std::fs::read_to_string(cluster.get_path(".ssc/keys/0.3.key")).unwrap().contains("group_share"));
}
