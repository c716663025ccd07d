//! Idempotency keys of version 1, which name neither their service nor their signer.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::super::old_cluster::{VERSION_1, VERSION_2};
use super::super::scenario::build_update;
use super::{start_counters, upgrade_cluster};
use crate::harness::TEST_MODULE;

/// Two services of group 0 share their usage bucket. That of group 1 has its own, and is replaced by its old export.
#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn keys_follow_their_services_through_moves_and_a_growth() {
    for release in [VERSION_1, VERSION_2] {
        let (old, mut retries, mut names) = (start_counters(VERSION_1), Vec::new(), Vec::new());
        let run_old = |line: &str| VERSION_1.run_line(&old.hosts.cluster, line);
        for (prefix, group) in [("caller", 0), ("callee", 0), ("exported", 1)] {
            let service = old.hosts.cluster.open_service(prefix, group);
            // The replies with this line fill several pages of a move.
            old.run_action(group, build_update(&service, "append", &("x".repeat(60_000),)));
            for index in 0..6 {
                let call = if index % 2 == 0 { "list_lines []" } else { "append [\"keyed\"]" };
                let line = format!("call {} {call} --idempotency-key key-{index}", service.name);
                retries.push((run_old(&line)["reply"].take(), line));
            }
            names.push(service.name);
        }
        run_old(&format!("service export {} old.export", names[2]));
        let mut hosts = old.kill_processes();
        if release == VERSION_2 {
            super::migrate_to_version_2(&hosts.cluster, "");
        }
        upgrade_cluster(release, &mut hosts.cluster);
        let run_and_retry = |command: String| {
            hosts.cluster.run_line(&command).parse_json(0);
            for (expected, line) in &retries {
                assert!(
                    hosts.cluster.run_line(line).parse_json(0)["reply"] == *expected,
                    "`{line}` ran again after `{command}`"
                );
            }
        };
        // One release moves the service before the import, and the other after it.
        if release == VERSION_2 {
            run_and_retry(format!("service move {} --group 0", names[2]));
        }
        run_and_retry(format!("service import {} old.export --replace", names[2]));
        hosts
            .cluster
            .run_line(&format!("service export {} new.export", names[2]))
            .assert_error(4, "from before the migration");
        run_and_retry(format!("service move {} --group 0", names[2]));
        run_and_retry(format!("service move {} --group 1", names[0]));
        run_and_retry("cluster grow --groups 4".into());
        let mut random = StdRng::seed_from_u64(release.version.into());
        for _ in 0..6 {
            run_and_retry(format!(
                "service move {} --group {}",
                names[random.random_range(0..3)],
                random.random_range(0..4)
            ));
        }
    }
}

/// The reply names the signer, so a second run for the other device would differ.
#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn every_device_gets_the_outcome_of_version_1_once_the_service_has_a_hook() {
    let old = start_counters(VERSION_1);
    let run_old = |line: &str| VERSION_1.run_line(&old.hosts.cluster, line);
    let name = old.hosts.cluster.find_name("caller", 0);
    let lines = ["first", "second"].map(|device| {
        let key = run_old(&format!("key generate {device}.key"))["public_key"].take();
        run_old(&format!(
            "key delegate .ssc/developer.key {} --scope dev --output {device}.json",
            key.as_str().unwrap()
        ));
        format!("call {name} get_device --key {device}.key --delegation {device}.json --idempotency-key once")
    });
    let expected_replies = lines.each_ref().map(|line| run_old(line)["reply"].take());
    assert!(!expected_replies[0].is_null() && expected_replies[0] == expected_replies[1]);
    let mut hosts = old.kill_processes();
    upgrade_cluster(VERSION_1, &mut hosts.cluster);
    for line in &lines {
        assert_eq!(hosts.cluster.run_line(line).parse_json(6)["outcome"], "withheld");
    }
    let account_line = format!("call {name} get_device --idempotency-key once");
    assert_eq!(hosts.cluster.run_line(&account_line).parse_json(0)["reply"], expected_replies[0]);
    hosts.cluster.run(&["deploy", &name, TEST_MODULE, "--break-interface", "--json"]).parse_json(0);
    assert_eq!(lines.map(|line| hosts.cluster.run_line(&line).parse_json(0)["reply"].take()), expected_replies);
}

#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn key_of_a_service_that_was_deleted_before_the_migration_does_not_run_again() {
    for release in [VERSION_1, VERSION_2] {
        let old = start_counters(VERSION_1);
        let name = old.hosts.cluster.find_name("caller", 0);
        let retry = format!("call {name} append [\"keyed\"] --idempotency-key once");
        for line in [&format!("service export {name} old.export"), &retry, &format!("service delete {name}")] {
            VERSION_1.run_line(&old.hosts.cluster, line);
        }
        let mut hosts = old.kill_processes();
        if release == VERSION_2 {
            super::migrate_to_version_2(&hosts.cluster, "");
        }
        upgrade_cluster(release, &mut hosts.cluster);
        for command in ["service list", "cluster grow --groups 4", &format!("service import {name} old.export")] {
            hosts.cluster.run_line(command).parse_json(0);
            let output = hosts.cluster.run_line(&retry);
            assert!(output.stdout.contains("was deleted or replaced"), "after `{command}`: {}", output.stdout);
        }
    }
}
