//! A cluster from an inventory, whose hosts are directories with their own loopback ports.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use ssc_cluster::ClusterDirectory;
use ssc_types::Limits;

use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, wait_until};

/// Two groups of four on four hosts. The cluster file and the developer key are in `.ssc`.
pub struct Hosts {
    pub cluster: Cluster,
    /// A further reserved address.
    pub coordinator_address: String,
    _port_reservation: ClusterDirectory,
}

impl Hosts {
    /// Writes `inventory.toml`.
    pub fn prepare() -> Self {
        let cluster = Cluster::prepare();
        let reservation = ClusterDirectory::create(cluster.get_path("ports"), &[1; 16], 0, Limits::default()).unwrap();
        let parse_port = |address: &str| address.rsplit_once(':').unwrap().1.parse::<u16>().unwrap();
        let ports =
            Vec::from_iter(reservation.get_registry().iter_replicas().map(|(_, member)| parse_port(&member.address)));
        let consecutive_pairs = ports[..14].chunks(2).filter(|pair| pair[0] + 1 == pair[1]);
        let hosts = consecutive_pairs.take(4).enumerate().map(|(index, pair)| {
            format!("[[host]]\nname = 'h{index}'\naddress = 'localhost'\nmax_replicas = 2\nbase_port = {}\n", pair[0])
        });
        let inventory = format!("groups = 2\nreplicas_per_group = 4\n{}", String::from_iter(hosts));
        fs::write(cluster.get_path("inventory.toml"), inventory).unwrap();
        Self { cluster, coordinator_address: format!("127.0.0.1:{}", ports[15]), _port_reservation: reservation }
    }

    pub fn create() -> Self {
        Self::create_with_limits("")
    }

    /// `limits` is the content of the table `[limits]`.
    pub fn create_with_limits(limits: &str) -> Self {
        let hosts = Self::prepare();
        let path = hosts.cluster.get_path("inventory.toml");
        fs::write(&path, format!("limits = {{ {limits} }}\n{}", fs::read_to_string(&path).unwrap())).unwrap();
        let arguments = ["cluster", "deal", "inventory.toml", "--output-dir", ".ssc", "--json"];
        let report = hosts.cluster.run(&arguments).parse_json(0);
        assert_eq!(report["hosts"][1], json!({ "name": "h1", "failure_domain": "h1", "replicas": ["0.1", "1.1"] }));
        hosts
    }

    pub fn run_on_host(&self, host: usize, arguments: &[&str]) -> Output {
        self.cluster.run(&[arguments, &["--json", "--cluster", &format!(".ssc/hosts/h{host}/cluster.toml")]].concat())
    }

    pub fn start_host(&self, host: usize) -> Process {
        let log_file = fs::File::create(self.cluster.get_path(&format!("h{host}.log"))).unwrap();
        let arguments = ["node", "run", "--cluster", &format!(".ssc/hosts/h{host}/cluster.toml")];
        Process::spawn(self.cluster.build_command().args(arguments).stderr(log_file))
    }

    pub fn initialize_and_start_host(&self, host: usize, options: &[&str], expected_result: &str) -> Process {
        let report = self.run_on_host(host, &[&["node", "init"], options].concat()).parse_json(0);
        let expected_results = json!({ format!("0.{host}"): expected_result, format!("1.{host}"): expected_result });
        assert_eq!(report["replicas"], expected_results);
        self.start_host(host)
    }

    pub fn start_all_hosts(&self) -> [Option<Process>; 4] {
        (0..4).for_each(|host| drop(self.run_on_host(host, &["node", "init"]).parse_json(0)));
        let processes = [0, 1, 2, 3].map(|host| Some(self.start_host(host)));
        self.wait_until_serving(&[0, 1, 2, 3]);
        processes
    }

    /// Returns the process IDs that the log of `host` names for `replica`.
    fn list_pids(&self, host: usize, replica: &str) -> Vec<Pid> {
        let log = fs::read_to_string(self.cluster.get_path(&format!("h{host}.log"))).unwrap();
        let prefix = format!("replica {replica} runs as process ");
        log.lines().filter_map(|line| Pid::from_raw(line.split_once(&prefix)?.1.parse().ok()?)).collect()
    }

    pub fn wait_until_serving(&self, hosts: &[usize]) {
        wait_until("the replicas serve", || {
            let is_serving = |statuses: Vec<Value>| hosts.iter().all(|host| statuses[*host]["phase"] == "serving");
            (0..2).all(|group| is_serving(self.cluster.fetch_statuses(group)))
        });
    }
}

#[test]
fn hosts_start_in_any_order_and_a_replaced_host_is_never_initialized_again() {
    let hosts = Hosts::create();
    let permit_path = hosts.cluster.get_path(".ssc/hosts/h2/keys/uninitialized");
    let permit = fs::read(&permit_path).unwrap();
    let mut processes = [3, 1, 2].map(|host| Some(hosts.initialize_and_start_host(host, &[], "initialized")));
    let counters = [0, 1].map(|group| hosts.cluster.deploy("counter", group, COUNTER_MODULE));
    let add_to_counters = |expected_count: u64| {
        counters.iter().for_each(|counter| assert_eq!(counter.call("add", json!([1])), expected_count));
    };
    add_to_counters(1);
    let _late_process = hosts.initialize_and_start_host(0, &[], "recovers");
    hosts.wait_until_serving(&[0, 1, 2, 3]);

    // Host 2 loses its disk, and then also gets its original directory back.
    for restores_permit in [false, true] {
        assert_eq!(processes[2].take().unwrap().stop(Signal::TERM).exit_code, Some(0));
        fs::remove_dir_all(hosts.cluster.get_path(".ssc/hosts/h2/data")).unwrap();
        processes[2] = Some(if restores_permit {
            fs::write(&permit_path, &permit).unwrap();
            hosts.initialize_and_start_host(2, &[], "recovers")
        } else {
            hosts.run_on_host(2, &["node", "init"]).assert_error(1, "is already initialized");
            hosts.start_host(2)
        });
        hosts.wait_until_serving(&[0, 1, 2, 3]);
    }
    // Every quorum now needs the two hosts that recovered.
    processes[0] = None;
    add_to_counters(2);
}

#[test]
fn a_replica_that_exits_is_restarted_and_all_end_with_their_supervisor() {
    let hosts = Hosts::create();
    let mut processes = Vec::from_iter((0..3).map(|host| hosts.initialize_and_start_host(host, &[], "initialized")));
    hosts.wait_until_serving(&[0, 1, 2]);
    wait_until("the log has the process IDs", || ["0.2", "1.2"].iter().all(|id| !hosts.list_pids(2, id).is_empty()));
    kill_process(hosts.list_pids(2, "1.2")[0], Signal::KILL).unwrap();
    wait_until("the replica restarts", || hosts.list_pids(2, "1.2").len() == 2);
    assert_eq!(hosts.cluster.deploy("counter", 1, COUNTER_MODULE).call("add", json!([1])), 1);
    assert_eq!(hosts.list_pids(2, "0.2").len(), 1);
    wait_until("the log has a line of replica 0.2", || {
        let log = fs::read_to_string(hosts.cluster.get_path("h2.log")).unwrap();
        log.lines().any(|line| line.starts_with("[0.2] ") && line.contains("listens at"))
    });

    // Two restarts of 1.2 take longer than one of 0.2 would.
    fs::remove_file(hosts.cluster.get_path(".ssc/hosts/h2/keys/0.2.key")).unwrap();
    kill_process(hosts.list_pids(2, "0.2")[0], Signal::KILL).unwrap();
    for start_count in 2..4 {
        kill_process(hosts.list_pids(2, "1.2")[start_count - 1], Signal::KILL).unwrap();
        wait_until("the replica restarts", || hosts.list_pids(2, "1.2").len() > start_count);
    }
    assert_eq!(hosts.list_pids(2, "0.2").len(), 1, "a replica without a key file was restarted");

    processes.pop().unwrap().stop(Signal::KILL);
    wait_until("the replicas end", || (0..2).all(|group| hosts.cluster.fetch_statuses(group)[2].is_null()));
}

#[test]
fn wrong_steps_are_refused_with_their_remedy() {
    let hosts = Hosts::create();
    let cluster = &hosts.cluster;
    hosts.run_on_host(0, &["node", "run"]).assert_error(1, "run `ssc node init`");
    hosts.run_on_host(0, &["node", "run", "--replica", "0.0"]).assert_error(1, "run `ssc node init`");
    let report = hosts.run_on_host(0, &["node", "init", "--replacement"]).parse_json(0);
    assert_eq!(report["replicas"], json!({ "0.0": "recovers", "1.0": "recovers" }));
    assert!(!cluster.get_path(".ssc/hosts/h0/data/0.0").exists());
    cluster.run(&["node", "init", "--cluster", ".ssc/cluster.toml"]).assert_error(1, "hosts/NAME/cluster.toml");
    fs::copy(cluster.get_path(".ssc/hosts/h2/keys/0.2.key"), cluster.get_path(".ssc/hosts/h1/keys/0.1.key")).unwrap();
    hosts.run_on_host(1, &["node", "init"]).assert_error(1, "not the keys of replica 0.1");

    let create_cluster = |options: &[&str]| cluster.run(&[&["cluster", "deal", "inventory.toml"], options].concat());
    create_cluster(&["--output-dir", ".ssc"]).assert_error(1, "already exists");
    let placement = cluster.run(&["cluster", "init", "inventory.toml", "--dry-run"]).stdout;
    assert!(placement.contains("h3 (failure domain h3): 0.3 1.3"));
    let inventory = fs::read_to_string(cluster.get_path("inventory.toml")).unwrap();
    for (addition, expected_text) in
        [("failure_domain = 'h0'", "\"h0\" is at that limit"), ("rack = 1", "inventory.toml:24")]
    {
        fs::write(cluster.get_path("inventory.toml"), format!("{inventory}{addition}")).unwrap();
        create_cluster(&[]).assert_error(1, expected_text);
    }
    assert!(!cluster.get_path("cluster").exists());
}

#[test]
fn only_a_log_record_or_a_state_prevents_the_initialization() {
    let hosts = Hosts::create();
    let create_data_directory = |host: usize, group: usize| {
        let path = hosts.cluster.get_path(&format!(".ssc/hosts/h{host}/data/{group}.{host}"));
        fs::create_dir_all(path.join("lost+found")).unwrap();
        path
    };
    for group in 0..2 {
        create_data_directory(0, group);
        // An interrupted initialization leaves the version marker, and then a log without a record.
        ssc_node::open_data_directory(&create_data_directory(1, group)).unwrap();
        let file_system = ssc_node::open_data_directory(&create_data_directory(2, group)).unwrap();
        ssc_store::Log::open(std::sync::Arc::new(file_system), Default::default(), |_, _| {}).unwrap();
        // A replica that has lost only its log may have voted.
        let path = create_data_directory(3, group);
        ssc_node::open_data_directory(&path).unwrap();
        fs::write(path.join("checkpoint"), "").unwrap();
    }
    let _processes = [0, 1, 2].map(|host| hosts.initialize_and_start_host(host, &[], "initialized"));
    hosts.wait_until_serving(&[0, 1, 2]);
    let report = hosts.run_on_host(3, &["node", "init"]).parse_json(0);
    assert_eq!(report["replicas"], json!({ "0.3": "kept", "1.3": "kept" }));
}
