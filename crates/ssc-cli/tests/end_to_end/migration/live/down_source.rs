//! The upgrade of a group of version 4 while the source of a move to it is down.

use rustix::process::Pid;

use super::super::old_cluster::VERSION_4;
use crate::harness::{Cluster, SSC};
use crate::upgrade::start_slow_move_of_service;

/// The expected failure of suspects-15. `no_upgrade_stays_pending_during_a_move` shows that version 5 passes.
#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
#[should_panic(expected = "an unfinished move from group 0, which is down")]
fn destination_of_version_4_upgrades_while_its_source_is_down() {
    let mut cluster = Cluster::prepare();
    cluster.dev_environment.push(("SSC_RELEASE_DIR", cluster.get_path("")));
    std::os::unix::fs::symlink(SSC, cluster.get_path("ssc-v5")).unwrap();
    let (_process, event) = VERSION_4.start_dev(&cluster, "--groups 2 --replicas 1 --no-balancer");
    cluster.hold_port_blocks();
    cluster.replica_pids.extend(Pid::from_raw(event["replicas"][0]["pid"].as_i64().unwrap() as i32));
    let service = cluster.open_service("mover", 0);
    VERSION_4.write_module(&cluster, "test-service");
    VERSION_4.run_line(&cluster, &format!("deploy {} test-service.wasm", service.name));
    start_slow_move_of_service(&cluster, service);
    cluster.kill_replicas(0..1);
    cluster.run_line("cluster upgrade 5 --group 1").parse_json(0);
}
