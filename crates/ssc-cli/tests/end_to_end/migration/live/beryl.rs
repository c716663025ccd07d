//! Beryl under its peak workload, through a kill of version 4, the upgrade of the cluster and that of all its modules.

use serde_json::Value;
use ssc_bench::beryl::OPENING_BALANCE;
use ssc_bench::beryl::wire::{BalanceSum, Head};
use ssc_client::{Client, build_call};

use super::super::old_cluster::{CURRENT_VERSION, OldCluster, Release, VERSION_4};
use super::upgrade_cluster;
use crate::harness::{Cluster, Process, ROOT, wait_until};

/// Writes the peak workload with a small population. Two groups get a thirtieth of it, and a post needs 105 other feeds.
fn write_workload(cluster: &Cluster) {
    let mut workload: toml::Table =
        std::fs::read_to_string(format!("{ROOT}/workloads/beryl_peak.toml")).unwrap().parse().unwrap();
    for (name, count) in [("users", 30_000), ("profiles", 600), ("feeds", 3600), ("rooms", 300)] {
        workload["population"][name] = count.into();
    }
    std::fs::write(cluster.get_path("workload.toml"), workload.to_string()).unwrap();
}

fn build_bench_line(duration_scale: f64) -> String {
    format!("bench workload.toml --cluster .ssc/cluster.toml --rate-scale 0.05 --duration-scale {duration_scale}")
}

fn list_services(release: Release, cluster: &Cluster) -> Vec<Value> {
    serde_json::from_value(release.run_line(cluster, "service list")["services"].take()).unwrap()
}

fn wait_for_transfers(release: Release, cluster: &Cluster, prefix: &str, transfer_count: u64) {
    let read_sequence = || {
        let reply = release.run_line(cluster, &format!("query {prefix}/payments/0 get_head"))["reply"].take();
        serde_json::from_value::<Head>(reply).unwrap().0
    };
    let target_sequence = read_sequence() + transfer_count;
    wait_until("transfers complete", || read_sequence() >= target_sequence);
}

/// Returns the report.
fn run_bench(cluster: &Cluster) -> Value {
    let report = cluster.run_line(&format!("{} --keep-modules", build_bench_line(0.1))).parse_json(0);
    assert_eq!([&report["violation_count"], &report["unanswered_count"]], [0, 0]);
    assert_eq!(report["is_check_complete"], true);
    report
}

fn sum_balances(cluster: &Cluster, profiles: impl Iterator<Item = String>) -> u64 {
    let (client, runtime) = (cluster.create_client(), tokio::runtime::Runtime::new().unwrap());
    let query_balance = |name: String| {
        let (client, call) = (client.clone(), build_call(&name, "sum_balances", &(None::<()>,)).unwrap());
        runtime
            .spawn(async move { client.query(None, call).await.unwrap().decode_reply::<BalanceSum>().unwrap().balance })
    };
    Vec::from_iter(profiles.map(query_balance)).into_iter().map(|task| runtime.block_on(task).unwrap()).sum()
}

#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn cluster_that_was_killed_under_load_takes_the_rebuilt_modules_under_load() {
    let (old, mut prefix) = (OldCluster::create(VERSION_4), None);
    write_workload(&old.hosts.cluster);
    let old_bench = Process::spawn(&mut VERSION_4.build_command(&old.hosts.cluster, &build_bench_line(10.0)));
    wait_until("the services are deployed", || {
        let services = list_services(VERSION_4, &old.hosts.cluster);
        prefix =
            services.iter().find_map(|service| Some(service["name"].as_str()?.strip_suffix("/payments/0")?.to_owned()));
        prefix.is_some()
    });
    let prefix = prefix.unwrap();
    // The first entries may be those of the preload, which is one update.
    wait_for_transfers(VERSION_4, &old.hosts.cluster, &prefix, 1);
    wait_for_transfers(VERSION_4, &old.hosts.cluster, &prefix, 5);
    let mut hosts = old.kill_processes();
    drop(old_bench);
    upgrade_cluster(VERSION_4, &mut hosts.cluster);

    let cluster = &hosts.cluster;
    let modules = ["payments", "room", "feed", "profile"]
        .map(|role| (role, format!("{ROOT}/examples/beryl/modules/{role}.wasm")));
    std::thread::scope(|scope| {
        let rollout = scope.spawn(|| {
            for (role, path) in &modules {
                wait_for_transfers(CURRENT_VERSION, cluster, &prefix, 1);
                cluster
                    .run_line(&format!("deploy --prefix {prefix}/{role}/ {path} --drain-timeout-ms 20000"))
                    .parse_json(0);
            }
        });
        while !rollout.is_finished() {
            run_bench(cluster);
        }
    });
    let (report, mut services) = (run_bench(cluster), list_services(CURRENT_VERSION, cluster));
    services.retain(|service| service["name"] != format!("{prefix}/control/0"));
    let digests = modules.map(|(_, path)| Client::compute_module_digest(&std::fs::read(path).unwrap()).to_string());
    let upgraded_services = services.iter().filter(|service| digests.iter().any(|digest| service["module"] == *digest));
    assert_eq!(report["service_count"], upgraded_services.count());
    let names = services.iter().map(|service| service["name"].as_str().unwrap().to_owned());
    let balance = sum_balances(cluster, names.filter(|name| name.contains("/profile/")));
    assert_eq!(balance, report["user_count"].as_u64().unwrap() * OPENING_BALANCE);
}
