//! A member whose log has an unreadable sector, which it may cut only while 2f + 1 other members serve.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, build_command, wait_until};

/// The time for which the member waits for its peers.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(10);
/// A hard link to the first segment of replica 0.3. The library removes it when the sector is overwritten.
const SEGMENT_LINK: &str = "unreadable-segment";

/// Returns a group with one acknowledged update, whose replica 0.3 has logged the upload of the module.
fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1, 4);
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/unreadable_sector.c");
    let arguments = ["-shared", "-fPIC", "-o", "unreadable_sector.so", source_path];
    assert!(build_command("cc", &cluster.get_path("")).args(arguments).status().unwrap().success());
    cluster.deploy("counter", 0, COUNTER_MODULE).call("add", json!([1]));
    wait_until("replica 0.3 has the module", || cluster.fetch_statuses(0)[3]["height"].as_u64() >= Some(3));
    fs::hard_link(cluster.get_path(".ssc/data/0.3/log-0000000000000000"), cluster.get_path(SEGMENT_LINK)).unwrap();
    cluster
}

fn start_damaged_replica(cluster: &Cluster) -> Process {
    let mut command = cluster.build_command();
    command
        .env("LD_PRELOAD", cluster.get_path("unreadable_sector.so"))
        .env("UNREADABLE_FILE", cluster.get_path(SEGMENT_LINK));
    command.args(["node", "run", "--cluster", ".ssc/cluster.toml", "--replica", "0.3"]);
    Process::spawn(command.stderr(fs::File::create(cluster.get_path(".ssc/logs/0.3-damaged.log")).unwrap()))
}

/// Runs replica 0.3 until it has cut its log and serves. It is restarted if its peers were too slow for one start.
fn wait_for_repair(cluster: &Cluster) -> Process {
    let (mut start_time, mut process) = (Instant::now(), start_damaged_replica(cluster));
    wait_until("replica 0.3 serves", || {
        if process.has_exited() {
            assert!(start_time.elapsed() >= QUORUM_TIMEOUT, "replica 0.3 has exited after {:?}", start_time.elapsed());
            (start_time, process) = (Instant::now(), start_damaged_replica(cluster));
        }
        cluster.fetch_statuses(0)[3]["phase"] == "serving"
    });
    assert!(!cluster.get_path(SEGMENT_LINK).exists(), "the sector was not overwritten");
    assert_eq!(cluster.open_service("counter", 0).call("add", json!([1])), 2);
    process
}

#[test]
fn member_waits_for_a_quorum_of_peers_and_changes_nothing_without_one() {
    let mut cluster = start_cluster();
    cluster.stop_dev(Signal::TERM);
    let segment = fs::read(cluster.get_path(SEGMENT_LINK)).unwrap();
    let _peers = ["0.0", "0.1"].map(|replica| cluster.restart_replica(replica));
    let start_time = Instant::now();
    let Output { exit_code, .. } = start_damaged_replica(&cluster).wait_for_exit();
    assert!(
        exit_code != Some(0) && start_time.elapsed() >= QUORUM_TIMEOUT,
        "{exit_code:?} after {:?}",
        start_time.elapsed()
    );
    assert!(fs::read(cluster.get_path(SEGMENT_LINK)).unwrap() == segment, "the segment has changed");
    let _last_peer = cluster.restart_replica("0.2");
    wait_for_repair(&cluster);
}

#[test]
fn member_finds_a_peer_whose_address_has_changed() {
    let cluster = start_cluster();
    let (_reservation, addresses) = cluster.reserve_addresses();
    cluster.kill_replicas(3..4);
    wait_until("replica 0.3 is down", || cluster.fetch_statuses(0)[3].is_null());
    cluster.run_line(&format!("registry set-address 0.1 {} --timeout-s 120", addresses[0])).parse_json(0);
    wait_until("replica 0.1 has the update", || cluster.fetch_statuses(0)[1]["registry_version"] == 2);
    cluster.kill_replicas(1..2);
    let _moved_peer = cluster.restart_replica("0.1");
    // Replica 0.3 must not learn the address from the history of the commands.
    fs::remove_file(cluster.get_path(".ssc/cluster.toml.history")).ok();
    wait_for_repair(&cluster);
}
