//! Two groups, two gateways and two workers, with their faults and the operations on them. Each step ends once orders finish again.

use std::io::BufRead;
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::signature::KeyPair;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use ssc_cluster::{ClusterDirectory, LocalCluster, LocalClusterOptions};
use ssc_types::{GroupId, Limits, PROTOCOL_VERSION, ReplicaId};
use tokio::runtime::Runtime;

use super::SERVICE;
use super::load::{ATTEMPT_TIMEOUT_MS, World, receive_charge};
use crate::external_calls::{start_server, start_worker};
use crate::harness::{Cluster, Process, SSC, wait_until};
use crate::replacement::{Machine, start_machine};
use crate::upgrade::install_script;

/// More than the clients, so that some of these orders have started after the step.
const ORDER_COUNT_PER_STEP: usize = 40;
/// Longer than a lease.
const OUTAGE_DURATION: Duration = Duration::from_millis(ATTEMPT_TIMEOUT_MS + 3500);

pub struct Deployment {
    pub runtime: Runtime,
    pub world: Arc<World>,
    pub replicas: LocalCluster,
    pub data_directories: Vec<String>,
    gateways: Vec<Process>,
    workers: Vec<Process>,
    machines: Vec<Machine>,
    /// It reserves the addresses of the added members.
    spare_directory: ClusterDirectory,
    /// The group that hosts the service.
    group: GroupId,
    start_time: Instant,
    pub cluster: Cluster,
}

fn send_signal(process: &Process, signal: Signal) {
    kill_process(Pid::from_raw(process.get_id() as i32).unwrap(), signal).unwrap();
}

impl Deployment {
    pub fn start(module: &str) -> Self {
        let (cluster, runtime) = (Cluster::prepare(), Runtime::new().unwrap());
        cluster.create_directory(&[4, 4], Limits::default());
        let wrapper = format!("SSC_RELEASE_DIR='{}' exec '{SSC}' \"$@\"", cluster.get_path("").display());
        install_script(&cluster.get_path("ssc"), &wrapper);
        let directory = ClusterDirectory::open(cluster.get_path(".ssc")).unwrap();
        let options = LocalClusterOptions { enable_partitions: true, ..LocalClusterOptions::default() };
        let replicas = LocalCluster::start(cluster.get_path("ssc"), directory, options).unwrap();
        runtime.block_on(replicas.wait_until_ready(Duration::from_secs(120))).unwrap();
        let world = Arc::new(World::new(cluster.create_client(), cluster.load_key()));
        let url = start_server(&runtime, axum::Router::new().fallback(receive_charge).with_state(world.clone()));
        let config = format!(
            "[endpoints.cards]\nurl = '{url}/v1'\nservices = ['{SERVICE}']\ntimeout_ms = {ATTEMPT_TIMEOUT_MS}\n\
             headers.authorization = {{ text = 'Bearer dummy-key' }}"
        );
        std::fs::write(cluster.get_path("worker.toml"), config).unwrap();
        let argument = json!([hex::encode(world.provider_key.public_key())]).to_string();
        cluster.run(&["deploy", SERVICE, module, &argument, "--json"]).parse_json(0);
        cluster.run_line("key generate worker.key").parse_json(0);
        let worker_key = cluster.run(&["key", "show", "worker.key"]).stdout;
        cluster.run_line(&format!("service add-worker {SERVICE} cards {}", worker_key.trim())).parse_json(0);
        let mut deployment = Self {
            runtime,
            world,
            group: replicas.get_registry().route_service(&SERVICE.parse().unwrap()),
            replicas,
            data_directories: vec![".ssc/data".into()],
            gateways: Vec::new(),
            workers: Vec::new(),
            machines: Vec::new(),
            spare_directory: ClusterDirectory::create(cluster.get_path("spare"), &[4], 0, Limits::default()).unwrap(),
            start_time: Instant::now(),
            cluster,
        };
        (0..2).for_each(|_| deployment.start_gateway_and_worker());
        deployment
    }

    fn start_gateway_and_worker(&mut self) {
        let mut gateway =
            Process::spawn(self.cluster.build_command().args(["gateway", "--listen=127.0.0.1:0", "--rate-limit=0"]));
        let line = gateway.take_stdout().lines().next().unwrap().unwrap();
        self.world.gateway_urls.lock().unwrap().push(format!("http://{}", line.split_once("://").unwrap().1));
        self.gateways.push(gateway);
        self.workers.push(start_worker(&self.cluster, &["--key=worker.key"]));
    }

    fn wait_for_orders(&self, step: &str) {
        let count_orders = || self.world.history.lock().unwrap().orders.len();
        let expected_count = count_orders() + ORDER_COUNT_PER_STEP;
        wait_until(&format!("orders finish after: {step}"), || count_orders() >= expected_count);
        println!("{:5.1} s: {step}", self.start_time.elapsed().as_secs_f64());
    }

    fn wait_until_serving(&self) {
        wait_until("all replicas serve", || {
            (0..2).all(|group| self.cluster.fetch_statuses(group).iter().all(|status| status["phase"] == "serving"))
        });
    }

    /// Returns the leader of the group of the service, unless that is an added member.
    fn select_victim(&self) -> ReplicaId {
        self.wait_until_serving();
        let leader = self.cluster.fetch_statuses(self.group.to_index())[0]["leader"].as_u64().unwrap();
        ReplicaId { group: self.group, member: leader as u8 % 4 }
    }

    fn list_founding_members(&self) -> [ReplicaId; 4] {
        [0, 1, 2, 3].map(|member| ReplicaId { group: self.group, member })
    }

    fn replace_gateway_and_worker(&mut self) {
        self.start_gateway_and_worker();
        self.world.gateway_urls.lock().unwrap().remove(0);
        self.gateways.remove(0).stop(Signal::KILL);
        self.workers.remove(0).stop(Signal::KILL);
    }

    pub fn inject_each_fault(&mut self) {
        self.wait_for_orders("no fault");
        type Step = fn(&LocalCluster, ReplicaId) -> Result<(), ssc_cluster::ClusterError>;
        let faults: [(&str, Step, Step); 5] = [
            ("kill", LocalCluster::kill, LocalCluster::restart),
            ("pause", LocalCluster::pause, LocalCluster::resume),
            ("partition", LocalCluster::partition, LocalCluster::heal),
            ("partition from the replicas", LocalCluster::partition_from_replicas, LocalCluster::heal),
            ("wipe", LocalCluster::wipe, LocalCluster::restart),
        ];
        for (name, inject_fault, repair_fault) in faults {
            let victim = self.select_victim();
            inject_fault(&self.replicas, victim).unwrap();
            self.replace_gateway_and_worker();
            self.wait_for_orders(&format!("{name} of {victim}, and kill of a gateway and a worker"));
            repair_fault(&self.replicas, victim).unwrap();
        }
        self.wait_until_serving();
        // The leases of the paused worker expire, and its reports come late.
        [&self.gateways[0], &self.workers[0]].into_iter().for_each(|process| send_signal(process, Signal::STOP));
        std::thread::sleep(OUTAGE_DURATION);
        [&self.gateways[0], &self.workers[0]].into_iter().for_each(|process| send_signal(process, Signal::CONT));
        self.wait_for_orders("pause of a gateway and a worker");
        for (name, inject_fault, repair_fault) in [faults[0], faults[2]] {
            self.list_founding_members().into_iter().for_each(|replica| inject_fault(&self.replicas, replica).unwrap());
            std::thread::sleep(OUTAGE_DURATION);
            self.list_founding_members().into_iter().for_each(|replica| repair_fault(&self.replicas, replica).unwrap());
            self.wait_for_orders(&format!("{name} of four replicas of group {}", self.group));
            self.wait_until_serving();
        }
    }

    /// Runs `ssc COMMAND` while a gateway and a worker are killed, and returns its result.
    pub fn run_operation(&mut self, command: &str) -> Value {
        let process = Process::spawn(self.cluster.build_command().args(command.split(' ')).arg("--json"));
        self.replace_gateway_and_worker();
        let result = process.wait_for_exit().parse_json(0);
        self.wait_for_orders(command.split(" 0.").next().unwrap());
        result
    }

    pub fn move_service(&mut self) {
        self.group = GroupId(1 - self.group.0);
        self.run_operation(&format!("service move {SERVICE} --group={}", self.group));
    }

    /// Grows the group of the service to 7 members, which gives each a new share of a new key.
    pub fn resize_group(&mut self) {
        let mut command = format!("cluster resize {} 7", self.group);
        for (member, (_, spare)) in (4..7).zip(self.spare_directory.get_registry().iter_replicas()) {
            let (name, replica) = (format!("machine{member}"), format!("{}.{member}", self.group));
            let machine = start_machine(&self.cluster, &name, &replica, &spare.address);
            command += &format!(" {}", machine.member);
            self.machines.push(machine);
            self.data_directories.push(name);
        }
        self.run_operation(&command);
    }

    pub fn upgrade_cluster(&mut self) {
        let version = PROTOCOL_VERSION + 1;
        let script = format!("SSC_TEST_RELEASE=1 exec '{SSC}' \"$@\"");
        install_script(&self.cluster.get_path(&format!("ssc-v{version}")), &script);
        self.run_operation(&format!("cluster upgrade {version}"));
    }
}
