//! Updates of the registry: their signatures, their way into every group, and the activation of protocol versions.

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use ssc_cluster::ClusterDirectory;
use ssc_types::{GroupId, Limits};

use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, TEST_MODULE, wait_until};

impl Cluster {
    /// Runs a command whose arguments are separated by spaces, as an operator who has only the original cluster file.
    pub fn run_line(&self, line: &str) -> Output {
        let output = self.run(&Vec::from_iter(line.split(' ').chain(["--json"])));
        let _ = std::fs::remove_file(self.get_path(".ssc/cluster.toml.history"));
        output
    }

    /// Starts `ssc node ARGUMENTS`, with its log among those of the replicas.
    pub fn spawn_node(&self, log_name: &str, arguments: &str) -> Process {
        let log = std::fs::File::create(self.get_path(&format!(".ssc/logs/{log_name}.log"))).unwrap();
        Process::spawn(
            self.build_command()
                .args(["node", "--json"])
                .args(arguments.split(' '))
                .env("SSC_RELEASE_DIR", self.get_path(""))
                .stderr(log),
        )
    }

    pub fn restart_replica(&self, replica: &str) -> Process {
        self.spawn_node(
            &format!("{replica}-restarted"),
            &format!("run --cluster .ssc/cluster.toml --replica {replica}"),
        )
    }

    pub fn kill_replicas(&self, indices: std::ops::Range<usize>) {
        self.replica_pids[indices].iter().for_each(|pid| kill_process(*pid, Signal::KILL).unwrap());
    }

    /// Returns four free addresses, which stay reserved while the directory exists.
    pub fn reserve_addresses(&self) -> (ClusterDirectory, Vec<String>) {
        let directory = ClusterDirectory::create(self.get_path("unused"), &[4], 0, Limits::default()).unwrap();
        let addresses = directory.get_registry().iter_replicas().map(|(_, member)| member.address.clone()).collect();
        (directory, addresses)
    }

    pub fn generate_key(&self, name: &str) -> String {
        self.run_line(&format!("key generate {name}.key")).parse_json(0)["public_key"].as_str().unwrap().into()
    }

    pub fn show_registry(&self) -> Value {
        self.run_line("registry show").parse_json(0)
    }

    /// Deploys a service of namespace `shop` in `group` with `shop.key`, and returns the exit code.
    fn deploy_shop(&self, group: u16) -> Option<i32> {
        let (registry, mut names) = (self.load_registry(), (0..).map(|index| format!("shop/s{index}")));
        let name = names.find(|name| registry.route_service(&name.parse().unwrap()) == GroupId(group)).unwrap();
        self.run(&["deploy", &name, COUNTER_MODULE, "--key", "shop.key", "--timeout-s=120"]).exit_code
    }
}

#[test]
fn an_update_reaches_a_group_that_was_down_and_survives_a_restart() {
    let mut cluster = Cluster::start(2, 4);
    let grant = format!("registry set-namespace shop {}", cluster.generate_key("shop"));
    assert_eq!(cluster.deploy_shop(0), Some(4));
    cluster.kill_replicas(4..8);
    for _ in 0..2 {
        assert_eq!(cluster.run_line(&grant).parse_json(0), json!({"version": 2, "pending_groups": [1], "epochs": {}}));
    }
    assert_eq!(cluster.deploy_shop(0), Some(0));

    // No client connects to group 1 until it has the update, because a client would pass it on.
    let processes = ["1.0", "1.1", "1.2", "1.3"].map(|replica| cluster.restart_replica(replica));
    wait_until("group 1 applies the update", || {
        let log = std::fs::read_to_string(cluster.get_path(".ssc/logs/1.0-restarted.log")).unwrap();
        log.contains("the state has a new registry")
    });
    assert_eq!(cluster.deploy_shop(1), Some(0));
    drop(processes);

    // Without the history files, only the replicated state has the update.
    cluster.stop_dev(Signal::TERM);
    for (id, _) in cluster.load_registry().iter_replicas() {
        let _ = std::fs::remove_file(cluster.get_path(&format!(".ssc/keys/{id}.key.history")));
    }
    cluster.start_dev(&[]);
    assert_eq!([0, 1].map(|group| cluster.deploy_shop(group)), [Some(0); 2]);
    assert_eq!(cluster.run_line("registry set-namespace shop").parse_json(0)["pending_groups"], json!([]));
    assert_eq!([0, 1].map(|group| cluster.deploy_shop(group)), [Some(4); 2]);
}

#[test]
fn an_update_needs_a_threshold_and_a_key_signs_one_update_per_version() {
    let cluster = Cluster::start(1, 1);
    let [a, b, c, d, shop] = ["a", "b", "c", "d", "shop"].map(|name| cluster.generate_key(name));
    cluster
        .run_line(&format!("registry set-operators {a} {b} {c} --threshold 2"))
        .assert_error(1, "half of them plus 1");
    assert_eq!(cluster.run_line(&format!("registry set-operators {a} {b} {c} {d}")).parse_json(0)["version"], 2);
    let grant = format!("registry set-namespace shop {shop}");
    cluster.run_line(&grant).assert_error(1, "is not an operator key");
    cluster.run_line(&format!("{grant} --operator-key a.key --operator-key a.key")).assert_error(1, "1 of the 3");

    assert_eq!(cluster.run_line(&format!("{grant} --propose grant.toml")).parse_json(0)["signature_count"], 0);
    cluster.run_line(&format!("registry set-monitors {shop} --propose rival.toml --operator-key c.key")).parse_json(0);
    assert!(cluster.run(&["registry", "sign", "grant.toml"]).stdout.contains("set the keys of namespace \"shop\""));
    cluster.run_line("registry sign grant.toml --operator-key a.key").parse_json(0);
    assert_eq!(cluster.run_line(&format!("{grant} --propose grant.toml")).parse_json(0)["signature_count"], 1);
    cluster.run_line(&format!("{grant} --propose a.key")).assert_error(1, "exists and is not this proposal");
    cluster.run_line("registry submit grant.toml").assert_error(1, "1 of the 3");
    for _ in 0..2 {
        cluster.run_line("registry sign grant.toml --operator-key b.key --operator-key d.key").parse_json(0);
    }
    cluster.run_line("registry sign rival.toml --operator-key b.key").assert_error(1, "has signed another update");

    let text = std::fs::read_to_string(cluster.get_path("grant.toml")).unwrap();
    std::fs::write(cluster.get_path("altered.toml"), text.replace("\"shop\"", "\"dev\"")).unwrap();
    cluster.run_line("registry submit altered.toml").assert_error(1, "is invalid");
    std::fs::write(cluster.get_path("grant.toml"), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(cluster.deploy_shop(0), Some(4));
    for _ in 0..2 {
        assert_eq!(cluster.run_line("registry submit grant.toml").parse_json(0)["version"], 3);
    }
    assert_eq!(cluster.deploy_shop(0), Some(0));
    cluster.run_line("registry submit rival.toml").assert_error(1, "by another update");
    let monitors =
        format!("registry set-monitors {shop} --operator-key a.key --operator-key c.key --operator-key d.key");
    assert_eq!(cluster.run_line(&monitors).parse_json(0)["version"], 4);
    assert_eq!(cluster.show_registry()["registry"]["monitors"], json!([shop]));
}

#[test]
fn replica_gets_the_address_of_another_only_while_that_is_stopped_so_two_can_swap() {
    let cluster = Cluster::start(3, 1);
    let [first, second] = [1, 2].map(|group| cluster.load_registry().groups[group].members[0].address.clone());
    let refusal = cluster.run_line(&format!("registry set-address 1.0 {second}"));
    refusal.assert_error(1, &format!("replica 1.0 cannot have the address {second} of replica 2.0"));
    cluster.kill_replicas(1..3);
    for (replica, address) in [("1.0", second), ("2.0", first)] {
        cluster.run_line(&format!("registry set-address {replica} {address}")).parse_json(0);
    }
    let _processes = ["1.0", "2.0"].map(|replica| cluster.restart_replica(replica));
    for group in [1, 2] {
        wait_until("the replica serves", || cluster.fetch_statuses(group)[0]["phase"] == "serving");
    }
}

#[test]
fn streams_and_old_cluster_files_find_a_group_whose_only_address_has_changed() {
    let cluster = Cluster::start(2, 1);
    let (_reservation, addresses) = cluster.reserve_addresses();
    let [sender, recipient] = [0, 1].map(|group| cluster.deploy("counter", group, COUNTER_MODULE));
    cluster.run_line("registry set-address 1.0 nowhere").assert_error(1, "expected HOST:PORT");
    cluster.run_line("registry set-address 1.1 host:1").assert_error(1, "no replica 1.1");
    cluster.run_line(&format!("registry set-address 1.0 {}", addresses[0])).parse_json(0);
    cluster.kill_replicas(1..2);
    let _process = cluster.restart_replica("1.0");
    sender.call("add", json!([5]));
    assert_eq!(sender.call("move_to", json!([recipient.name, 3])), json!({"Ok": 3}));
    assert_eq!(recipient.query("get_count", json!([])), 3);

    cluster.run_line("registry export .ssc/cluster.toml").assert_error(1, "exists");
    cluster.run_line("registry export .ssc/current.toml").parse_json(0);
    cluster.run_line("node run --cluster .ssc/current.toml --replica 0.0").assert_error(1, "an exported registry");
    cluster.kill_replicas(0..1);
    let query = format!("query {} get_count --cluster .ssc/current.toml", recipient.name);
    assert_eq!(cluster.run_line(&query).parse_json(0)["reply"], 3);
}

#[test]
fn limits_change_on_a_running_cluster_and_survive_a_restart() {
    let mut cluster = Cluster::start(1, 4);
    let run_calls = |cluster: &Cluster| {
        let service = cluster.open_service("lines", 0);
        let append = service.run("call", "append", json!(["x".repeat(2000)]));
        (append.exit_code == Some(0), service.run("call", "set_timers", json!([600_000, false])).exit_code == Some(0))
    };
    cluster.deploy("lines", 0, TEST_MODULE);
    cluster.run_line("registry set-limits service_storage_bytes=1KiB max_timer_delay_ms=1000").parse_json(0);
    assert_eq!(run_calls(&cluster), (false, false));
    cluster.stop_dev(Signal::TERM);
    cluster.start_dev(&[]);
    assert_eq!(run_calls(&cluster), (false, false));

    for _ in 0..2 {
        let output = cluster.run_line("registry set-limits service_storage_bytes=1GiB max_timer_delay_ms=9000000");
        assert_eq!(output.parse_json(0)["version"], 3);
    }
    assert_eq!(run_calls(&cluster), (true, true));
    let limits = &cluster.run_line("registry limits").parse_json(0)["limits"];
    assert_eq!(limits["service_storage_bytes"], json!({"value": 1 << 30, "mutability": "mutable"}));

    for (assignments, exit_code, expected) in [
        ("storage=1", 1, "there is no limit"),
        ("flush_bytes=1MiB", 1, "cannot change on a running cluster"),
        ("max_wait_ms=0", 1, "expected 1 to"),
        ("max_wait_ms=1 max_wait_ms=2", 1, "more than once"),
        ("max_wait_ms=1KiB", 2, "expected an integer"),
    ] {
        let arguments = Vec::from_iter(["registry", "set-limits"].into_iter().chain(assignments.split(' ')));
        cluster.run(&arguments).assert_error(exit_code, expected);
    }
}

#[test]
fn a_timeout_with_a_reachable_group_that_lacks_the_update_exits_with_6() {
    let cluster = Cluster::start_with_limits(&[1, 4], Limits::default());
    cluster.kill_replicas(1..3);
    wait_until("two members are down", || cluster.fetch_statuses(1)[..2].iter().all(Value::is_null));
    let _processes = ["1.0", "1.1"].map(|replica| {
        let data_option = format!("--data-dir empty-{replica}");
        cluster.spawn_node(replica, &format!("run --cluster .ssc/cluster.toml --replica {replica} {data_option}"))
    });
    wait_until("all members answer", || !cluster.fetch_statuses(1).iter().any(Value::is_null));
    wait_until("only group 1 lacks the update", || {
        let output = cluster.run_line("registry set-namespace dev --revoke-grants --timeout-s 1");
        output.assert_error(6, "repeat the command");
        output.stderr.contains("group 1 has not applied version 2")
    });
}

#[test]
fn history_file_of_another_cluster_is_skipped_and_replaced() {
    let clusters = [(); 2].map(|()| Cluster::start(1, 1));
    let run_update = |cluster: &Cluster, fuel: u64| {
        let line = format!("registry set-limits max_transaction_fuel={fuel} --cluster shared.toml");
        for (source, destination) in [(".ssc/cluster.toml", "shared.toml"), (".ssc/operator.key", "operator.key")] {
            std::fs::copy(cluster.get_path(source), clusters[0].get_path(destination)).unwrap();
        }
        clusters[0].run_line(&line).parse_json(0)["version"].take()
    };
    assert_eq!([run_update(&clusters[0], 200_000_001), run_update(&clusters[0], 200_000_002)], [2, 3]);
    assert_eq!(run_update(&clusters[1], 200_000_003), 2);
    let (_, history) = ssc_client::load_history(&clusters[0].get_path("shared.toml")).unwrap();
    assert_eq!(history.get_registry().limits.max_transaction_fuel, 200_000_003);

    let history_path = clusters[0].get_path("shared.toml.history");
    let mut content = std::fs::read(&history_path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    std::fs::write(history_path, content).unwrap();
    clusters[0].run_line("registry show --cluster shared.toml").assert_error(1, "delete the file");
}

#[test]
fn command_waits_for_a_silent_replica_but_not_for_a_stopped_one() {
    let mut cluster = Cluster::start(1, 1);
    kill_process(cluster.replica_pids[0], Signal::STOP).unwrap();
    let command = Process::spawn(cluster.build_command().args(["registry", "show", "--json"]));
    // This exceeds the timeout of one status request.
    std::thread::sleep(std::time::Duration::from_secs(3));
    kill_process(cluster.replica_pids[0], Signal::CONT).unwrap();
    command.wait_for_exit().parse_json(0);
    cluster.stop_dev(Signal::TERM);
    cluster.run_line("registry show").assert_error(1, "no replica in");
}
