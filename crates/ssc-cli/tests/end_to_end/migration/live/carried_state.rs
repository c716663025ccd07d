//! What earlier releases have left: backups, upgrades under suspended invocations and pins.

use rustix::process::Signal;
use serde_json::json;

use super::super::assign_reserved_ports;
use super::super::old_cluster::{OldCluster, Release, VERSION_2, VERSION_3};
use super::super::run_shell;
use super::{start_counters, upgrade_cluster};
use crate::harness::{Process, wait_until};

test_releases!([version_2, version_3, version_4] backup_is_restored_by_its_release_and_then_upgraded);
test_releases!([version_2, version_3] invocation_on_a_replaced_module_finishes_also_after_a_further_upgrade);
// Version 3 itself aborts this invocation if its sleep of 1 s ends before the kill. The previous test covers that release.
test_releases!([version_2] sleeping_invocation_on_a_replaced_module_finishes);

fn backup_is_restored_by_its_release_and_then_upgraded(release: Release) {
    let old = start_counters(release);
    let run_old = |line: &str| release.run_line(&old.hosts.cluster, line);
    let key = run_old("key generate backup.key")["public_key"].take();
    run_old(&format!("registry set-backup-keys {}", key.as_str().unwrap()));
    let [source, destination] = [0, 1].map(|group| old.hosts.cluster.find_name("counter", group));
    run_old("cluster grow --groups 3");
    old.hosts.cluster.reserve_added_ports(2);
    run_old(&format!("service pause {destination}"));
    let transfer_line = format!("call {source} move_to [\"{destination}\",7] --idempotency-key open");
    let caller = Process::spawn(&mut release.build_command(&old.hosts.cluster, &transfer_line));
    wait_until("the call is queued", || run_old(&format!("service describe {destination}"))["queued_call_count"] == 1);
    let id = run_old("backup create --store store --key backup.key")["backup"].as_str().unwrap().to_owned();
    drop(caller);
    let mut hosts = old.kill_processes();
    let cluster = &mut hosts.cluster;
    upgrade_cluster(release, cluster);
    wait_until("the groups have checkpoints of this version", || {
        let output = cluster.run_line("backup create --store store --key backup.key");
        if output.exit_code != Some(0) {
            output.assert_error(1, "has no checkpoint of protocol version");
        }
        output.exit_code == Some(0)
    });
    cluster.run_line("backup verify --store store").parse_json(0);
    cluster.run_line("backup prune --store store --keep 2").parse_json(0);
    assert!(cluster.run_line("backup list --store store").parse_json(0).to_string().contains(&id));
    cluster.stop_dev(Signal::TERM);

    run_shell(cluster, "mv .ssc source");
    let restore_line = format!("backup restore {id} --store store --source source/cluster.toml --local .ssc");
    for line in [&format!("backup verify {id} --store store --cluster source/cluster.toml"), &restore_line] {
        cluster.run_line(line).assert_error(1, &format!("with the `ssc` of version {}", release.version));
    }
    release.run_line(cluster, &restore_line);
    let _ports = assign_reserved_ports(cluster, &[4; 3]);
    upgrade_cluster(release, cluster);
    cluster.run_line(&format!("service resume {destination}")).parse_json(0);
    assert_eq!(cluster.run_line(&transfer_line).parse_json(0)["reply"], json!({ "Ok": super::INITIAL_COUNT + 7 }));
    assert_eq!(cluster.run_line(&format!("query {source} get_count")).parse_json(0)["reply"], super::INITIAL_COUNT - 7);
}

/// Returns the options with which `orders-v2` replaces `orders-v1`.
fn write_orders_modules(old: &OldCluster) -> String {
    ["orders-v1", "orders-v2"].iter().for_each(|name| VERSION_3.write_module(&old.hosts.cluster, name));
    let fields = ["invoice", "account", "settings", "payments", "quantities"];
    fields.map(|field| format!(" --unchecked-field {field}")).concat()
}

fn sleeping_invocation_on_a_replaced_module_finishes(release: Release) {
    let (old, mut indices, mut line) = (OldCluster::create(release), 0.., String::new());
    let (run_old, options) = (|line: String| release.run_line(&old.hosts.cluster, &line), write_orders_modules(&old));
    run_old("deploy dev/compiled orders-v2.wasm".into());
    wait_until("an invocation still sleeps after an upgrade", || {
        let name = format!("dev/orders{}", indices.next().unwrap());
        let is_suspended = || run_old(format!("service describe {name}"))["suspended_bytes"] != 0;
        run_old(format!("deploy {name} orders-v1.wasm"));
        line = format!("call {name} pay_later [{{\"type\":\"Cash\"}},1,300,0] --idempotency-key once");
        let _caller = Process::spawn(&mut release.build_command(&old.hosts.cluster, &line));
        let has_started = (0..20).any(|_| is_suspended());
        run_old(format!("deploy {name} orders-v2.wasm --force{options}"));
        has_started && is_suspended()
    });
    let mut hosts = old.kill_processes();
    upgrade_cluster(release, &mut hosts.cluster);
    assert_eq!(hosts.cluster.run_line(&line).parse_json(0)["outcome"], "replied");
}

/// The module `orders-v2` does not decode the ID that the invocation stores after its await.
fn invocation_on_a_replaced_module_finishes_also_after_a_further_upgrade(release: Release) {
    let old = OldCluster::create(release);
    let run_old = |line: &str| release.run_line(&old.hosts.cluster, line);
    let options = write_orders_modules(&old);
    run_shell(&old.hosts.cluster, "{ cat orders-v2.wasm; printf '\\0\\2\\0\\0'; } >rebuilt.wasm");
    let call_line = "call dev/orders ship_after_call [\"dev/peer\",300] --idempotency-key once";
    for line in ["deploy dev/peer orders-v1.wasm", "service pause dev/peer", "deploy dev/orders orders-v1.wasm"] {
        run_old(line);
    }
    let caller = Process::spawn(&mut release.build_command(&old.hosts.cluster, call_line));
    wait_until("the invocation is suspended", || run_old("service describe dev/orders")["suspended_bytes"] != 0);
    run_old(&format!("deploy dev/orders orders-v2.wasm --force{options}"));
    drop(caller);
    let mut hosts = old.kill_processes();
    upgrade_cluster(release, &mut hosts.cluster);
    for line in [&format!("deploy dev/orders rebuilt.wasm --force{options}"), "service resume dev/peer", call_line] {
        hosts.cluster.run_line(line).parse_json(0);
    }
}

#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn removal_of_a_migrated_pin_opens_the_module_to_no_other_namespace() {
    let old = OldCluster::create(VERSION_2);
    VERSION_2.write_module(&old.hosts.cluster, "counter");
    let pin = VERSION_2.run_line(&old.hosts.cluster, "module pin dev counter.wasm");
    let digest = pin["module"].as_str().unwrap();
    let mut hosts = old.kill_processes();
    upgrade_cluster(VERSION_2, &mut hosts.cluster);
    let run_line = |line: &str| hosts.cluster.run_line(line).parse_json(0);
    let key = run_line("key generate shop.key");
    run_line(&format!("registry set-namespace shop {}", key["public_key"].as_str().unwrap()));
    run_line(&format!("module unpin dev {digest}"));
    assert!(run_line("module list").to_string().contains(digest));
    assert!(!run_line("module list --key shop.key").to_string().contains(digest));
}
