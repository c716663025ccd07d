//! The clients that run during the upgrade, each with the check of its history.

use std::io::BufRead;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use aws_lc_rs::signature::KeyPair;
use serde_json::{Value, json};
use ssc_client::{build_call, decode_cbor};
use tokio::runtime::Runtime;

use crate::external_calls::start_server;
use crate::harness::{Cluster, Process, wait_until};
use crate::migration::old_cluster::{CURRENT_VERSION, OldCluster, VERSION_4};
use crate::migration::scenario::build_update;
use crate::outside_world::checker::check_promises;
use crate::outside_world::load::{ATTEMPT_TIMEOUT_MS, World, receive_charge};
use crate::outside_world::{SERVICE, read_state};

const CLIENT_COUNT: usize = 4;
const CALLS_PER_UPDATE: u64 = 3;
/// The updates of each client, and the orders of the shop, for which a step waits.
const STEP_COUNT: u64 = 20;
/// Each erasure leaves half as many range tombstones, which takes a group several blocks to delete.
const ERASED_ROW_COUNT: u32 = 2000;
const CONCURRENT_ERASURE_COUNT: u32 = 4;

/// Sets its flag when it is dropped, also by a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

/// Updates through the gateway of version 4 that call the other group. Each client has its own log, whose indices show that every
/// call has run exactly once and in order.
#[derive(Default)]
pub struct CallLoad {
    /// Whether other load may saturate the groups. They then decline updates, which are sent again, and refuse calls.
    /// Otherwise no update and no call may fail.
    allows_overload: bool,
    update_counts: [AtomicU64; CLIENT_COUNT],
    is_stopping: AtomicBool,
}

impl CallLoad {
    /// The log of each client has moved to the group that its source calls.
    pub fn deploy_services(cluster: &Cluster) {
        for client in 0..CLIENT_COUNT {
            let group = client as u16 % 2;
            let [source, log] = ["source", "log"].map(|role| cluster.find_name(&format!("{role}{client}-"), group));
            for name in [&source, &log] {
                VERSION_4.run_line(cluster, &format!("deploy {name} test-service.wasm"));
            }
            VERSION_4.run_line(cluster, &format!("service move {log} --group {}", 1 - group));
        }
    }

    pub fn run_during<T>(old: &OldCluster, allows_overload: bool, run_steps: impl FnOnce(&Self) -> T) -> T {
        let load = &Self { allows_overload, ..Self::default() };
        std::thread::scope(|scope| {
            let _guard = StopGuard(&load.is_stopping);
            (0..CLIENT_COUNT).for_each(|client| _ = scope.spawn(move || load.run_client(old, client)));
            run_steps(load)
        })
    }

    fn run_client(&self, old: &OldCluster, client: usize) {
        let (_guard, group) = (StopGuard(&self.is_stopping), client as u16 % 2);
        let [source, log] =
            ["source", "log"].map(|role| old.hosts.cluster.open_service(&format!("{role}{client}-"), group));
        // The first line is that of `init`.
        let mut line_count = 1;
        while !self.is_stopping.load(SeqCst) {
            let request =
                old.sign_request(group, build_update(&source, "append_to_all", &([&log.name], CALLS_PER_UPDATE)));
            let mut result = Err(String::new());
            wait_until("the update has an outcome", || {
                result = old.try_request(&request);
                let is_overload =
                    |error: &String| ["HTTP/1.1 503", "HTTP/1.1 504"].iter().any(|status| error.starts_with(status));
                !(self.allows_overload && result.as_ref().is_err_and(is_overload))
            });
            let receipt = result.unwrap_or_else(|error| panic!("an update of client {client} has failed: {error}"));
            let mut indices: Vec<Result<u64, Value>> = decode_cbor(receipt.get_reply()).unwrap();
            assert_eq!(indices.len() as u64, CALLS_PER_UPDATE);
            let refusal = Err(json!({ "Refused": "GroupUnavailable" }));
            indices.retain(|index| !(self.allows_overload && *index == refusal));
            let expected_indices = Vec::from_iter((line_count..).take(indices.len()).map(Ok));
            assert_eq!(indices, expected_indices, "client {client}");
            line_count += indices.len() as u64;
            self.update_counts[client].fetch_add(1, SeqCst);
        }
        assert_eq!(log.query("get_line_count", json!([])), line_count);
    }

    pub fn wait_for_progress(&self) {
        for (count, start_count) in self.update_counts.each_ref().map(|count| (count, count.load(SeqCst))) {
            wait_until("updates complete", || {
                assert!(!self.is_stopping.load(SeqCst), "a client has failed");
                count.load(SeqCst) >= start_count + STEP_COUNT
            });
        }
    }
}

/// Removes ranges of rows and writes among them faster than `group` deletes them, so its last state has range tombstones.
pub struct ErasureLoad {
    group: u16,
    is_stopping: Arc<AtomicBool>,
    /// It returns the end of the erased rows.
    thread: std::thread::JoinHandle<u32>,
}

impl ErasureLoad {
    pub fn start(cluster: &Cluster, group: u16) -> Self {
        let (client, key, name) = (cluster.create_client(), cluster.load_key(), cluster.find_name("rows", group));
        let is_stopping = Arc::new(AtomicBool::new(false));
        let flag = is_stopping.clone();
        let thread = std::thread::spawn(move || {
            let (runtime, mut end) = (Runtime::new().unwrap(), 0);
            while !flag.load(SeqCst) {
                let updates = (end..).step_by(ERASED_ROW_COUNT as usize).take(CONCURRENT_ERASURE_COUNT as usize).map(|start| {
                    let end = start + ERASED_ROW_COUNT;
                    let steps = json!([{ "Fill": [start, end, 1, 1] }, { "RemoveRange": [start, end] }, { "Fill": [start, end, 2, 2] }]);
                    client.update(&key, build_call(&name, "change_rows", &(steps, true)).unwrap())
                });
                for outcome in runtime.block_on(futures_util::future::join_all(updates)) {
                    outcome.unwrap().get_reply().unwrap();
                }
                end += CONCURRENT_ERASURE_COUNT * ERASED_ROW_COUNT;
            }
            end
        });
        Self { group, is_stopping, thread }
    }

    /// Checks the rows of the last erasures, which are deleted last.
    pub fn stop_and_check(self, cluster: &Cluster) {
        self.is_stopping.store(true, SeqCst);
        let end = self.thread.join().unwrap();
        for start in (0..end).step_by(ERASED_ROW_COUNT as usize).rev().take(4) {
            let rows = cluster.open_service("rows", self.group).query("scan_rows", json!([start, end, 200, false]));
            assert_eq!(rows, json!(Vec::from_iter((start..).step_by(2).take(200).map(|key| (key, 2)))));
        }
    }
}

/// The load of [`crate::outside_world`], with a gateway and a worker of each version.
pub struct ShopLoad {
    world: Arc<World>,
    clients: tokio::task::JoinHandle<()>,
    _processes: [Process; 3],
    runtime: Runtime,
}

impl ShopLoad {
    /// The workers also serve the endpoints of `other_config`.
    pub fn start(old: &OldCluster, other_config: &str) -> Self {
        let (cluster, runtime) = (&old.hosts.cluster, Runtime::new().unwrap());
        let world = Arc::new(World::new(cluster.create_client(), cluster.load_key()));
        let url = start_server(&runtime, axum::Router::new().fallback(receive_charge).with_state(world.clone()));
        let config = format!(
            "{other_config}[endpoints.cards]\nurl = '{url}/v1'\nservices = ['{SERVICE}']\ntimeout_ms = {ATTEMPT_TIMEOUT_MS}\n\
             headers.authorization = {{ text = 'Bearer dummy-key' }}"
        );
        std::fs::write(cluster.get_path("worker.toml"), config).unwrap();
        let run = |line: String| VERSION_4.run_line(cluster, &line);
        run(format!("deploy {SERVICE} shop-service.wasm [\"{}\"]", hex::encode(world.provider_key.public_key())));
        let worker_key = cluster.generate_key("worker");
        run(format!("service add-worker {SERVICE} cards {worker_key}"));
        (0..2).for_each(|group| {
            _ = run(format!("service add-worker {} held {worker_key}", cluster.find_name("external", group)))
        });
        let [old_worker, new_worker] = [VERSION_4, CURRENT_VERSION].map(|release| {
            let log_file =
                std::fs::File::create(cluster.get_path(&format!(".ssc/logs/worker-v{}.log", release.version)));
            Process::spawn(
                release.build_command(cluster, "worker worker.toml --key worker.key").stderr(log_file.unwrap()),
            )
        });
        let mut gateway =
            Process::spawn(cluster.build_command().args(["gateway", "--listen=127.0.0.1:0", "--rate-limit=0"]));
        let line = gateway.take_stdout().lines().next().unwrap().unwrap();
        let addresses = [line.split_once("://").unwrap().1, &old.gateway_address];
        *world.gateway_urls.lock().unwrap() = addresses.map(|address| format!("http://{address}")).into();
        let clients = runtime.spawn(world.clone().run_clients());
        Self { world, clients, _processes: [old_worker, new_worker, gateway], runtime }
    }

    pub fn wait_for_progress(&self) {
        let count_orders = || self.world.history.lock().unwrap().orders.len() as u64;
        let start_count = count_orders();
        wait_until("orders finish", || count_orders() >= start_count + 2 * STEP_COUNT);
    }

    pub fn stop_and_check(self, cluster: &Cluster) {
        self.world.is_stopping.store(true, SeqCst);
        wait_until("all clients have their replies", || self.clients.is_finished());
        self.runtime.block_on(self.clients).unwrap();
        wait_until("all webhooks are acknowledged", || self.world.pending_webhook_count.load(SeqCst) == 0);
        let state = read_state(cluster, SERVICE, Instant::now(), false);
        assert_eq!(check_promises(&self.world.history.lock().unwrap(), &state), Ok(()));
        cluster.run_line(&format!("service delete {SERVICE} --force")).parse_json(0);
    }
}
