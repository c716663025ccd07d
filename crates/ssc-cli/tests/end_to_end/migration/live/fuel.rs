//! A module needs no more fuel than in the release on which it was deployed.

use serde_json::json;

use super::super::old_cluster::Release;
use super::upgrade_cluster;
use crate::harness::{Cluster, Process, wait_until};

const SCANNER_MODULE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/version1/scanner.wasm");
/// The old release is killed before a timer or a sleep of this duration is due.
const DELAY_MS: u64 = 10_000;

test_releases!([version_1, version_2, version_3, version_4] work_that_needs_all_fuel_of_the_old_release_finishes);

fn work_that_needs_all_fuel_of_the_old_release_finishes(release: Release) {
    let mut cluster = Cluster::prepare();
    let process = release.start_dev(&cluster, "--groups 1 --replicas 1").0;
    cluster.hold_port_blocks();
    let name = cluster.find_name("scanner", 0);
    let run_old = |line: String| release.run_line(&cluster, &line);
    let write_document = |length: u32| run_old(format!("call {name} write_document [{length}]"));
    run_old(format!("deploy {name} {SCANNER_MODULE}"));
    let lengths = Vec::from_iter((1..=1000).map(|index| 1000 * index));
    let fitting_count = lengths.partition_point(|length| {
        write_document(*length);
        let output = release.run_command(&cluster, &format!("call {name} run_job [\"trial\",1]"));
        assert!(output.exit_code == Some(0) || output.stdout.contains("fuel"), "{output:#?}");
        output.exit_code == Some(0)
    });
    assert!((1..lengths.len()).contains(&fitting_count), "{fitting_count} lengths fit into the fuel limit");
    write_document(lengths[fitting_count - 1]);
    let job_line = format!("call {name} run_job [\"final\",{DELAY_MS}] --idempotency-key final");
    let caller = Process::spawn(&mut release.build_command(&cluster, &job_line));
    wait_until("the job starts", || run_old(format!("query {name} list_lines")).to_string().contains("started final"));
    drop(caller);
    process.stop(rustix::process::Signal::TERM);

    upgrade_cluster(release, &mut cluster);
    cluster.run_line(&job_line).parse_json(0);
    let scanner = cluster.open_service("scanner", 0);
    wait_until("the timer commits", || scanner.list_lines().contains(&"timer final 0".into()));
    assert_eq!(scanner.list_lines().iter().filter(|line| line.contains("final")).count(), 3);
    scanner.call("run_job", json!(["later", 1]));
}
