//! Migrations with the real binaries of the old releases, which `scripts/test-migration` builds. Versions 1 and 2 go through version 3.

/// Makes one test per listed release from a function with a [`Release`] parameter.
macro_rules! test_releases {
    ([$($release:ident),+] $name:ident) => {
        mod $name {
            $(#[test]
            #[ignore = "needs the old binaries; run scripts/test-migration"]
            fn $release() {
                super::$name(test_releases!($release));
            })+
        }
    };
    (version_1) => { crate::migration::old_cluster::VERSION_1 };
    (version_2) => { crate::migration::old_cluster::VERSION_2 };
    (version_3) => { crate::migration::old_cluster::VERSION_3 };
}

mod beryl;
mod carried_state;
mod fuel;
mod lost_host;
mod unfinished_work;
mod version_1_keys;

use std::io::BufRead;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use serde_json::{Value, json};
use ssc_client::PreparedRequest;

use super::old_cluster::{OldCluster, Release, VERSION_1, VERSION_2, VERSION_3};
use super::scenario::{build_update, deploy_services, write_scenario};
use super::{hash_data_files, migrate_hosts_and_check_scenario, run_shell, start_migration};
use crate::harness::{COUNTER_MODULE, Cluster, Process, wait_until};

const CLIENT_COUNT: u64 = 32;
const INITIAL_COUNT: u64 = 1_000_000_000;
/// By source group. They differ, so that errors in the two directions do not cancel out.
const AMOUNTS: [u64; 2] = [1, 1000];

test_releases!([version_1, version_2, version_3] unfinished_work_of_the_old_binary_continues);
test_releases!([version_1, version_2, version_3] unused_dev_cluster_of_single_replicas_migrates);
test_releases!([version_1, version_2, version_3] repeated_import_of_the_old_binary_keeps_later_updates);
test_releases!([version_1, version_2, version_3] key_generation_that_is_killed_in_any_phase_completes);
test_releases!([version_1, version_2, version_3] member_that_replaced_another_migrates_on_its_own_machine);
test_releases!([version_1, version_2, version_3] acknowledged_update_survives_although_no_log_has_its_certificate);

fn unfinished_work_of_the_old_binary_continues(release: Release) {
    let hosts = write_scenario(release, release != VERSION_1);
    migrate_to_version_3(release, &hosts.cluster);
    let _processes = migrate_hosts_and_check_scenario(release, &hosts.cluster, &VERSION_3.get_binary());
}

/// The transfers of one client: its source group, how many were acknowledged, and the one that was open at the kill.
type Transfers = (usize, u64, PreparedRequest);

fn start_counters(release: Release) -> OldCluster {
    let old = OldCluster::create(release);
    deploy_services(release, &old.hosts.cluster);
    for group in 0..2 {
        old.run_action(
            group,
            build_update(&old.hosts.cluster.open_service("counter", group), "add", &(INITIAL_COUNT,)),
        );
    }
    old
}

/// Transfers between the groups while `inject_faults` runs, which gets a function that waits for further transfers.
fn run_load(old: &OldCluster, inject_faults: impl FnOnce(&dyn Fn(u64))) -> Vec<Transfers> {
    let (is_stopping, total_count) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let counters = &[0, 1].map(|group| old.hosts.cluster.open_service("counter", group));
    let run_client = move |source: usize| {
        let mut count = 0;
        loop {
            let action = build_update(&counters[source], "move_to", &(&counters[1 - source].name, AMOUNTS[source]));
            let request = old.sign_request(source as u16, action);
            let receipt = loop {
                let receipt = old.try_request(&request);
                if is_stopping.load(Ordering::Relaxed) {
                    return (source, count, request);
                }
                if let Some(receipt) = receipt {
                    break receipt;
                }
            };
            // A group refuses calls to one that acknowledges late.
            if ssc_client::decode_cbor::<Result<u64, Value>>(receipt.get_reply()).unwrap().is_ok() {
                count += 1;
                total_count.fetch_add(1, Ordering::Relaxed);
            }
        }
    };
    std::thread::scope(|scope| {
        let clients =
            Vec::from_iter((0..CLIENT_COUNT as usize).map(|index| scope.spawn(move || run_client(index % 2))));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            inject_faults(&|count| {
                // The timeout applies to the progress of the old release, whose speed is not under test.
                let start_count = total_count.load(Ordering::Relaxed);
                for target_count in (start_count..start_count + count).step_by(100).chain([start_count + count]) {
                    wait_until("transfers complete", || total_count.load(Ordering::Relaxed) >= target_count);
                }
            })
        }));
        old.send_kill_signal();
        is_stopping.store(true, Ordering::Relaxed);
        result.unwrap();
        clients.into_iter().map(|client| client.join().unwrap()).collect()
    })
}

/// Sends the open transfers again, and checks that each transfer has run exactly once.
fn check_transfers(cluster: &Cluster, transfers: Vec<Transfers>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (client, mut expected_counts) = (cluster.create_client(), [INITIAL_COUNT; 2]);
    for (source, count, request) in transfers {
        let reply: Result<u64, Value> = runtime.block_on(client.submit(request)).unwrap().decode_reply().unwrap();
        let amount = (count + u64::from(reply.is_ok())) * AMOUNTS[source];
        expected_counts[source] -= amount;
        expected_counts[1 - source] += amount;
    }
    assert_eq!(
        [0, 1].map(|group| cluster.open_service("counter", group).query("get_count", json!([]))),
        expected_counts
    );
}

/// Runs `ssc migrate` of version 2. One of its children can inherit the lock that another needs, and it must then be repeated.
fn migrate_to_version_2(cluster: &Cluster, options: &str) {
    let line = format!("migrate --old-binary {} {options}", VERSION_1.get_binary());
    wait_until("version 2 has migrated the cluster", || {
        let output = VERSION_2.run_command(cluster, line.trim_end());
        if output.exit_code != Some(0) {
            output.assert_error(1, "another process has locked it");
        }
        output.exit_code == Some(0)
    });
}

/// Takes the step that this build names for an earlier `release`.
fn migrate_to_version_3(release: Release, cluster: &Cluster) {
    if release != VERSION_3 {
        let (original_files, step) =
            (hash_data_files(cluster), format!("ssc-v3 migrate --old-binary ./ssc-v{}", release.version));
        start_migration(cluster, &release.get_binary(), "").wait_for_exit().assert_error(1, &step);
        assert_eq!(hash_data_files(cluster), original_files);
        VERSION_3.run_line(cluster, &format!("migrate --old-binary {}", release.get_binary()));
        start_migration(cluster, &release.get_binary(), "").wait_for_exit().assert_error(1, "is not version 3 of ssc");
    }
}

/// Returns the outcome of each replica.
fn migrate_cluster(release: Release, cluster: &Cluster) -> Value {
    migrate_to_version_3(release, cluster);
    let outcomes =
        start_migration(cluster, &VERSION_3.get_binary(), "").wait_for_exit().parse_json(0)["replicas"].take();
    for replica in outcomes.as_object().unwrap().keys().filter(|replica| replica.ends_with(".0")) {
        super::records::check_records(cluster, &format!(".ssc/data/{replica}"));
    }
    outcomes
}

#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn transfers_run_exactly_once_after_a_kill_under_load_and_a_cancelled_migration() {
    let old = start_counters(VERSION_3);
    let mut transfers = run_load(&old, |wait_for_transfers| wait_for_transfers(2000));
    let hosts = old.kill_processes();
    let run_old_replica =
        || VERSION_3.run_command(&hosts.cluster, "node run --cluster .ssc/cluster.toml --replica 0.0");
    let frozen = start_migration(&hosts.cluster, &VERSION_3.get_binary(), "--replica 0.0 --timeout-s 0");
    frozen.wait_for_exit().assert_error(1, "are missing");
    run_old_replica().assert_error(1, "version 0");
    migrate_cluster(VERSION_3, &hosts.cluster);
    run_old_replica().assert_error(1, "protocol-4-");
    hosts.cluster.run_line("migrate --cancel").parse_json(0);

    let old = OldCluster::start(VERSION_3, hosts);
    transfers.extend(run_load(&old, |wait_for_transfers| {
        for index in [3, 5] {
            old.hosts.cluster.kill_replicas(index..index + 1);
            wait_for_transfers(3000);
        }
    }));
    let mut hosts = old.kill_processes();
    let outcomes = migrate_cluster(VERSION_3, &hosts.cluster);
    for (replica, outcome) in outcomes.as_object().unwrap() {
        assert!(
            outcome["outcome"] == "converted" && *outcome == outcomes[format!("{}.0", &replica[..1])],
            "{outcomes}"
        );
    }
    hosts.cluster.start_dev(&[]);
    check_transfers(&hosts.cluster, transfers);
}

fn key_generation_that_is_killed_in_any_phase_completes(release: Release) {
    for marker in ["phase=Announcing", "phase=Dealing", "phase=Confirming", "enters the epoch"] {
        let old = start_counters(release);
        let mut rotation = None;
        let transfers = run_load(&old, |wait_for_transfers| {
            wait_for_transfers(100);
            rotation = Some(Process::spawn(&mut release.build_command(&old.hosts.cluster, "registry rotate-key 0")));
            while !std::fs::read_to_string(old.hosts.cluster.get_path(".ssc/logs/0.0.log")).unwrap().contains(marker) {}
        });
        drop(rotation);
        let mut hosts = old.kill_processes();
        migrate_cluster(release, &hosts.cluster);
        hosts.cluster.start_dev(&[]);
        check_transfers(&hosts.cluster, transfers);
        let has_handed_over = |status: &Value| status["epoch"] == 1 && status["phase"] == "serving";
        wait_until("the group hands over", || hosts.cluster.fetch_statuses(0).iter().all(has_handed_over));
    }
}

fn member_that_replaced_another_migrates_on_its_own_machine(release: Release) {
    let old = start_counters(release);
    let (cluster, option) = (&old.hosts.cluster, "--cluster machine/cluster.toml");
    run_shell(cluster, "mkdir machine; cp .ssc/cluster.toml machine");
    let line = format!("node join {option} --replica 0.2 --address {}", old.hosts.coordinator_address);
    let mut machine = Process::spawn(&mut release.build_command(cluster, &line));
    let mut lines = machine.take_stdout().lines();
    let event: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
    let transfers = run_load(&old, |wait_for_transfers| {
        release.run_line(cluster, &format!("node replace {}", event["member"].as_str().unwrap()));
        wait_for_transfers(500);
    });
    machine.stop(rustix::process::Signal::KILL);
    let mut hosts = old.kill_processes();
    if release != VERSION_3 {
        let line = format!("migrate --old-binary {}", release.get_binary());
        let machine = Process::spawn(&mut VERSION_3.build_command(&hosts.cluster, &format!("{line} {option}")));
        VERSION_3.run_line(&hosts.cluster, &line);
        machine.wait_for_exit().parse_json(0);
    }
    let machine = start_migration(&hosts.cluster, &VERSION_3.get_binary(), option);
    assert_eq!(
        migrate_cluster(VERSION_3, &hosts.cluster)["0.0"],
        machine.wait_for_exit().parse_json(0)["replicas"]["0.2"]
    );
    let _machine = hosts.cluster.spawn_node("machine", &format!("run {option}"));
    hosts.cluster.start_dev(&[]);
    hosts.cluster.kill_replicas(0..1);
    check_transfers(&hosts.cluster, transfers);
}

fn unused_dev_cluster_of_single_replicas_migrates(release: Release) {
    let mut cluster = Cluster::prepare();
    let process = release.start_dev(&cluster, "--groups 2 --replicas 1").0;
    cluster.hold_port_blocks();
    process.stop(rustix::process::Signal::TERM);
    migrate_cluster(release, &cluster);
    cluster.start_dev(&[]);
    assert_eq!(cluster.deploy("counter", 1, COUNTER_MODULE).call("add", json!([2])), 2);
}

fn repeated_import_of_the_old_binary_keeps_later_updates(release: Release) {
    let mut cluster = Cluster::prepare();
    let process = release.start_dev(&cluster, "--groups 1 --replicas 1").0;
    cluster.hold_port_blocks();
    let import_line = "service import dev/counter counter.export --replace";
    release.write_module(&cluster, "counter");
    for line in ["deploy dev/counter counter.wasm", "service export dev/counter counter.export", import_line] {
        release.run_line(&cluster, line);
    }
    process.stop(rustix::process::Signal::TERM);
    migrate_cluster(release, &cluster);
    cluster.start_dev(&[]);
    cluster.run_line("call dev/counter add [1]").parse_json(0);
    for (line, expected_count) in [(import_line.to_owned(), 1), (format!("{import_line} --force"), 0)] {
        cluster.run_line(&line).parse_json(0);
        assert_eq!(cluster.run_line("query dev/counter get_count").parse_json(0)["reply"], expected_count, "{line}");
    }
}

/// An idle group writes the certificate of its last block up to 100 ms after the reply.
fn acknowledged_update_survives_although_no_log_has_its_certificate(release: Release) {
    let old = start_counters(release);
    old.run_action(0, build_update(&old.hosts.cluster.open_service("counter", 0), "add", &(1,)));
    let mut hosts = old.kill_processes();
    migrate_cluster(release, &hosts.cluster);
    hosts.cluster.start_dev(&[]);
    assert_eq!(hosts.cluster.open_service("counter", 0).query("get_count", json!([])), INITIAL_COUNT + 1);
}
