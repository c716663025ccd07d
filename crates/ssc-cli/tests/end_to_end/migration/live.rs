//! The chain of the real binaries, which `scripts/test-migration` builds. Versions 1 and 2 migrate to version 3, that to
//! version 4, and that upgrades to this build.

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
    (version_4) => { crate::migration::old_cluster::VERSION_4 };
}

mod beryl;
mod carried_state;
mod checked_imports;
mod down_source;
mod fuel;
mod open_exports;
mod rolling;
mod version_1_keys;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::old_cluster::{OldCluster, Release, VERSION_1, VERSION_2, VERSION_3, VERSION_4};
use super::records::check_records;
use super::scenario::{build_update, check_scenario, deploy_services, write_scenario};
use super::{hash_data_files, run_shell};
use crate::harness::{COUNTER_MODULE, Cluster, SSC, wait_until};

const INITIAL_COUNT: u64 = 1_000_000_000;

test_releases!([version_1, version_2, version_3, version_4] unfinished_work_of_the_old_binary_continues);
test_releases!([version_1, version_4] unused_dev_cluster_of_single_replicas_upgrades);
test_releases!([version_1, version_3, version_4] repeated_import_of_the_old_binary_keeps_later_updates);

fn unfinished_work_of_the_old_binary_continues(release: Release) {
    let mut hosts = write_scenario(release, release != VERSION_1);
    upgrade_cluster(release, &mut hosts.cluster);
    check_scenario(release, &hosts.cluster);
    wait_until("the files of the migrations are deleted", || {
        !run_shell(&hosts.cluster, "ls .ssc/data/*").contains("version-")
    });
    check_records(&mut hosts.cluster);
}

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

/// Takes the stopped cluster of `release` to version 4, by the steps that this build names.
fn migrate_to_version_4(release: Release, cluster: &Cluster) {
    let steps = [(release.version.min(2), VERSION_3), (3, VERSION_4)];
    for (version, next) in steps.into_iter().filter(|(_, next)| release.version < next.version) {
        let (original_files, step) =
            (hash_data_files(cluster), format!("`ssc-v{} migrate --old-binary ./ssc-v{version}`", next.version));
        cluster.run_line("node run --cluster .ssc/cluster.toml --replica 0.0").assert_error(1, &step);
        assert_eq!(hash_data_files(cluster), original_files);
        let old = if next == VERSION_3 { release } else { VERSION_3 };
        next.run_line(cluster, &format!("migrate --old-binary {}", old.get_binary()));
    }
}

/// Makes this build the binary that replicas of version 4 execute at their upgrade.
fn install_release(cluster: &mut Cluster) {
    run_shell(cluster, &format!("ln -sf '{SSC}' ssc-v5"));
    cluster.dev_environment.push(("SSC_RELEASE_DIR", cluster.get_path("")));
}

/// Takes the stopped cluster of `release` to this build, and leaves it running under `ssc dev`.
fn upgrade_cluster(release: Release, cluster: &mut Cluster) {
    migrate_to_version_4(release, cluster);
    install_release(cluster);
    let (process, event) = VERSION_4.start_dev(cluster, "");
    assert_eq!(event["event"], "ready", "{event}");
    wait_for_version(cluster, 4);
    // The command of version 4 can fail while all replicas switch their binaries. The tests of `rolling` run it.
    cluster.run_line("cluster upgrade 5 --concurrency 4").parse_json(0);
    wait_for_version(cluster, 5);
    process.stop(Signal::TERM);
    cluster.start_dev(&[]);
}

fn wait_for_version(cluster: &Cluster, version: u32) {
    wait_until(&format!("all replicas serve in version {version}"), || {
        let report: Value = serde_json::from_str(&VERSION_4.run_command(cluster, "status").stdout).unwrap();
        let mut replicas =
            report["groups"].as_array().unwrap().iter().flat_map(|group| group["replicas"].as_array().unwrap());
        replicas
            .all(|replica| replica["status"]["phase"] == "serving" && replica["status"]["protocol_version"] == version)
    });
}

fn unused_dev_cluster_of_single_replicas_upgrades(release: Release) {
    let mut cluster = Cluster::prepare();
    let process = release.start_dev(&cluster, "--groups 2 --replicas 1").0;
    cluster.hold_port_blocks();
    process.stop(Signal::TERM);
    upgrade_cluster(release, &mut cluster);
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
    process.stop(Signal::TERM);
    upgrade_cluster(release, &mut cluster);
    cluster.run_line("call dev/counter add [1]").parse_json(0);
    for (line, expected_count) in [(import_line.to_owned(), 1), (format!("{import_line} --force"), 0)] {
        cluster.run_line(&line).parse_json(0);
        assert_eq!(cluster.run_line("query dev/counter get_count").parse_json(0)["reply"], expected_count, "{line}");
    }
}
