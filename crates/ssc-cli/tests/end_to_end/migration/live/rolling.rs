//! The released version 4 upgrades to this build under a checked load, while members are killed at the handovers.

mod load;
mod pending_work;

use std::collections::BTreeSet;
use std::fs;
use std::time::Instant;

use rustix::process::Signal;
use serde_json::json;
use ssc_types::{Bytes, GroupId, Inspection};

use self::load::{CallLoad, ErasureLoad, ShopLoad};
use self::pending_work::{HeldServer, PendingWork};
use super::super::old_cluster::{CURRENT_VERSION, OldCluster, Release, VERSION_4};
use super::super::records::{check_records, decode_checkpoint};
use super::super::run_shell;
use crate::clock::install_clock_offset;
use crate::harness::{Cluster, Process, SSC, wait_until};
use crate::hosts::Hosts;
use crate::upgrade::install_script;

/// A group retires soon, checkpoints are frequent, and a few calls use up the credit for a service.
const LIMITS: &str = "outcome_retention_ms = 2000, flush_log_bytes = 1048576, callee_credit_count = 768";
const MODULES: [&str; 8] = [
    "counter",
    "external-service",
    "job-service",
    "notebook-v1",
    "notebook-v2",
    "orders-v1",
    "shop-service",
    "test-service",
];
/// The last state of version 4 must have these records in each group, or the test would not show that they survive.
const EXPECTED_RECORDS: [&str; 14] = [
    "Closures",
    "Erasure",
    "Idempotency.key",
    "Invocation",
    "KeyGeneration.frozen",
    "MethodTimer",
    "Queue",
    "Route",
    "Segment",
    "Sleep",
    "Storage",
    "Timer",
    "TimerName",
    "Worker",
];

/// Starts three groups of version 4, whose `ssc-v5` is this build.
///
/// When a replica first executes it, it copies the last checkpoint of version 4 to `handover/REPLICA`. It then dies if the
/// file `kill-REPLICA` exists.
fn start_cluster() -> OldCluster {
    let mut hosts = Hosts::prepare();
    let cluster = &mut hosts.cluster;
    let ports = ssc_client::load_registry(cluster.get_path("ports/cluster.toml")).unwrap();
    let entries = ports.iter_replicas().take(12).map(|(id, member)| {
        let (address, port) = member.address.split_once(':').unwrap();
        format!("[[host]]\nname = 'h{}'\naddress = '{address}'\nmax_replicas = 1\nbase_port = {port}\n", id.group)
    });
    let inventory =
        format!("groups = 3\nreplicas_per_group = 4\nlimits = {{ {LIMITS} }}\n{}", String::from_iter(entries));
    fs::write(cluster.get_path("inventory.toml"), inventory).unwrap();
    OldCluster::deal_keys(VERSION_4, cluster);
    MODULES.iter().for_each(|name| VERSION_4.write_module(cluster, name));
    let script = format!(
        r#"replica=$(echo "$*" | sed 's/.*--replica[ =]\([0-9.]*\).*/\1/')
if [ -z "$SSC_TRIAL_DIRECTORY" ] && [ ! -d "handover/$replica" ]; then
  mkdir -p "handover/$replica"
  cp ".ssc/data/$replica/checkpoint" ".ssc/data/$replica"/state-* "handover/$replica"
  [ ! -e "kill-$replica" ] || kill -KILL $$
fi
exec '{SSC}' "$@""#
    );
    install_script(&cluster.get_path("ssc-v5"), &script);
    cluster.dev_environment.push(("SSC_RELEASE_DIR", cluster.get_path("")));
    OldCluster::start(VERSION_4, hosts)
}

fn count_serving_members(cluster: &Cluster, group: u16, version: u32) -> usize {
    let statuses = VERSION_4.run_command(cluster, "status").parse_statuses(group.into());
    statuses.iter().filter(|status| status["phase"] == "serving" && status["protocol_version"] == version).count()
}

/// The command of version 4 refuses, before it signs, if a replica is silent for 5 s during its trial.
fn is_silent_replica_refusal(errors: &str) -> bool {
    errors.contains("replicas are not ready") && errors.contains("nothing was received for")
}

/// Upgrades `group` with the command of `release`, and kills its leader: in group 0 once the state is frozen, and in group 1
/// between the two binaries. Returns the process of that member, which is started again as version 4, and the report.
fn upgrade_group(
    old: &OldCluster,
    group: u16,
    release: Release,
    calls: &CallLoad,
    handle_freeze: impl FnOnce(),
) -> (Process, serde_json::Value) {
    let cluster = &old.hosts.cluster;
    let leader = cluster.fetch_statuses(group.into())[0]["leader"].as_u64().unwrap() as usize;
    let replica = format!("{group}.{leader}");
    let log_paths = [0, 1, 2, 3].map(|member| cluster.get_path(&format!(".ssc/logs/{group}.{member}.log")));
    if group == 1 {
        fs::write(cluster.get_path(&format!("kill-{replica}")), "").unwrap();
    }
    let error_path = cluster.get_path(&format!("upgrade-{group}.log"));
    let spawn_command = || {
        let mut command = release.build_command(cluster, &format!("cluster upgrade 5 --group {group}"));
        Process::spawn(command.stderr(fs::File::create(&error_path).unwrap()))
    };
    let (mut command, mut is_repeated) = (spawn_command(), false);
    wait_until("the state is frozen", || {
        let has_exited = command.has_exited();
        let is_frozen = log_paths.iter().any(|path| fs::read_to_string(path).unwrap().contains("the state is frozen"));
        if has_exited && !is_frozen {
            let errors = fs::read_to_string(&error_path).unwrap();
            let is_silent = is_silent_replica_refusal(&errors);
            assert!(release == VERSION_4 && is_silent, "the command has exited before the freeze: {errors}");
            assert!(!std::mem::replace(&mut is_repeated, true), "the trial is refused again: {errors}");
            eprintln!("repeating the command of version 4: {errors}");
            command = spawn_command();
        }
        is_frozen
    });
    if group == 0 {
        cluster.kill_replicas(leader..leader + 1);
    }
    handle_freeze();
    wait_until("three members serve in version 5", || count_serving_members(cluster, group, 5) == 3);
    calls.wait_for_progress();

    let mut restart =
        VERSION_4.build_command(cluster, &format!("node run --cluster .ssc/cluster.toml --replica {replica}"));
    let member = Process::spawn(restart.stderr(fs::File::options().append(true).open(&log_paths[leader]).unwrap()));
    wait_until("all members serve in version 5", || count_serving_members(cluster, group, 5) == 4);
    let report = command.wait_for_exit().parse_json(0);
    assert!(!report["outdated_groups"].as_array().unwrap().contains(&json!(group)), "{report}");
    (member, report)
}

/// As [`upgrade_group`], while rows are erased. It checks that the last state of version 4 has [`EXPECTED_RECORDS`].
fn upgrade_group_with_state(old: &OldCluster, group: u16, release: Release, calls: &CallLoad) -> Process {
    let cluster = &old.hosts.cluster;
    let erasures = ErasureLoad::start(cluster, group);
    let (member, report) = upgrade_group(old, group, release, calls, || erasures.stop_and_check(cluster));
    assert_eq!(report["outdated_groups"], if group == 0 { json!([1]) } else { json!([]) });
    let paths = run_shell(cluster, &format!("dirname handover/{group}.*/checkpoint"));
    // The conversion removes the reported costs, which only a slow host has.
    let mut states = paths.lines().map(|path| decode_checkpoint(cluster, path, &["ReportedCosts"]));
    let names = states.find(|names| names.contains("KeyGeneration.frozen")).expect("a member has the last checkpoint");
    let missing_names = BTreeSet::from_iter(EXPECTED_RECORDS.iter().filter(|name| !names.contains(**name)));
    assert!(missing_names.is_empty(), "group {group} had no records {missing_names:?}, only {names:?}");
    member
}

/// Each group imports what the other exports, with the `ssc` of each version. Group 0 runs version 5, and group 1 version 4.
fn exchange_exports(cluster: &Cluster) {
    for (source, release) in [0, 1].into_iter().flat_map(|group| [(group, VERSION_4), (group, CURRENT_VERSION)]) {
        let run = |line: String| release.run_line(cluster, &line);
        let find_names = |role: &str| {
            [source, 1 - source]
                .map(|group| cluster.find_name(&format!("{role}-v{}-from{source}-", release.version), group))
        };
        let copy_service = |original: &str, copy: &str| {
            run(format!("service export {original} service.export"));
            run(format!("service import {copy} service.export"));
            fs::remove_file(cluster.get_path("service.export")).unwrap();
        };
        let [original, copy] = find_names("job");
        run(format!("deploy {original} job-service.wasm"));
        let rows_call = r#"change_rows [[{"Fill":[0,300,1,7]},{"Get":299}],true] --idempotency-key rows"#;
        let reply = run(format!("call {original} {rows_call}"))["reply"].take();
        run(format!(r#"call {original} change_rows [[{{"RemoveRange":[2,300]}}],true]"#));
        run(format!("call {original} set_job [[3600000,true],null,3,[1,null]]"));
        copy_service(&original, &copy);
        assert_eq!(run(format!("call {copy} {rows_call}"))["reply"], reply);
        assert_eq!(run(format!("query {copy} scan_rows [0,300,300,false]"))["reply"], json!([[0, 7], [1, 7]]));
        assert_eq!(run(format!("call {copy} cancel_job"))["reply"], true);

        // The export has the record of a hidden member.
        let [original, copy] = find_names("notebook");
        for module in ["notebook-v1.wasm", "notebook-v2.wasm"] {
            run(format!("deploy {original} {module}"));
        }
        run(format!(r#"call {original} add_tag [1,"hidden"]"#));
        run(format!("deploy {original} notebook-v2.wasm --undo"));
        copy_service(&original, &copy);
        run(format!("deploy {copy} notebook-v2.wasm"));
        assert_eq!(run(format!("query {copy} get_note [1]"))["reply"]["tags"], json!(["hidden"]));
    }
}

/// The `ssc` of each version reads the other version's group.
fn inspect_services(cluster: &Cluster) {
    for (group, release) in [(0, VERSION_4), (1, CURRENT_VERSION)] {
        for name in ["caller", "external", "sleeping-job"].map(|prefix| cluster.find_name(prefix, group)) {
            for command in ["service describe", "invocation list", "logs"] {
                let output = release.run_command(cluster, &format!("{command} {name}"));
                assert_eq!(output.exit_code, Some(0), "version {}: {command} {name}: {output:#?}", release.version);
            }
        }
        for line in ["service list", "module list", "registry show", "cluster rebalance --measure-s 1"] {
            release.run_line(cluster, line);
        }
    }
}

/// Moves a third of the slots, with their pending work, to a group that has never run version 4. It also gets the route pages
/// that group 2 has certified before its retirement.
fn add_group(cluster: &Cluster) {
    cluster.run_line("cluster grow --groups 4").parse_json(0);
    cluster.reserve_added_ports(3);
    let (client, key, runtime) = (cluster.create_client(), cluster.load_key(), tokio::runtime::Runtime::new().unwrap());
    runtime.block_on(client.fetch_registry());
    wait_until("group 3 has a route page of group 2", || {
        let page = client.run_inspection::<Option<Bytes>>(
            &key,
            GroupId(3),
            Inspection::GetRouteCertificate(GroupId(2), u64::MAX),
        );
        runtime.block_on(page).unwrap().is_some()
    });
}

#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn released_version_upgrades_under_load_and_loses_nothing() {
    let start_time = Instant::now();
    let print_step = |step: &str| println!("{:5.1} s: {step}", start_time.elapsed().as_secs_f64());
    let old = start_cluster();
    let (cluster, server) = (&old.hosts.cluster, HeldServer::start());
    // Its counter moves with its slot. The retirement waits for the expiry of the last request.
    let moved_call = format!("call {} add [5] --idempotency-key moved --timeout-s 20", cluster.find_name("moved", 2));
    let deployment = format!("deploy {} counter.wasm --timeout-s 60", cluster.find_name("moved", 2));
    VERSION_4.run_command(cluster, &deployment).parse_json(0);
    VERSION_4.run_line(cluster, &moved_call);
    let shrink = Process::spawn(&mut VERSION_4.build_command(cluster, "cluster shrink 2"));
    let works = [0, 1].map(|group| PendingWork::deploy_services(cluster, group));
    CallLoad::deploy_services(cluster);
    shrink.wait_for_exit().parse_json(0);
    print_step("group 2 is retired");

    let shop = ShopLoad::start(&old, &server.build_worker_config(cluster));
    // A worker exits only after its requests, so a panic must drop the server first.
    let server = server;
    let works = works.map(|work| work.start_work(cluster));
    server.wait_for_requests(works.len());
    let members = CallLoad::run_during(&old, true, |calls| {
        let wait_for_progress = |step| {
            print_step(step);
            calls.wait_for_progress();
            shop.wait_for_progress();
        };
        wait_for_progress("the load runs");
        let first_member = upgrade_group_with_state(&old, 0, VERSION_4, calls);
        wait_for_progress("group 0 runs version 5");
        exchange_exports(cluster);
        inspect_services(cluster);
        wait_until("group 1 still serves in version 4", || count_serving_members(cluster, 1, 4) == 4);
        print_step("the exports are imported");
        let second_member = upgrade_group_with_state(&old, 1, CURRENT_VERSION, calls);
        wait_for_progress("group 1 runs version 5");
        server.answer_requests();
        works.iter().for_each(|work| work.finish_unblocked_work(cluster));
        [first_member, second_member]
    });
    print_step("the waits have ended");
    shop.stop_and_check(cluster);
    print_step("the history is checked");
    assert_eq!(VERSION_4.run_line(cluster, &moved_call)["reply"], 5);

    members.into_iter().for_each(|member| drop(member.stop(Signal::KILL)));
    let mut hosts = old.kill_processes();
    let cluster = &mut hosts.cluster;
    cluster.start_dev(&[]);
    check_records(cluster);
    print_step("the records are decoded");
    cluster.start_dev(&["--no-balancer"]);
    add_group(cluster);
    cluster.stop_dev(Signal::TERM);
    print_step("group 3 is added");
    install_clock_offset(cluster, 2 * 3600);
    cluster.start_dev(&[]);
    works.iter().for_each(|work| work.finish_timed_work(cluster));
    print_step("the timers have run");
}

/// The load of the previous test can saturate the groups on a busy host, which then decline requests without any upgrade.
#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn no_request_and_no_call_fails_at_the_handovers_of_the_released_version() {
    let old = start_cluster();
    CallLoad::deploy_services(&old.hosts.cluster);
    let _members = CallLoad::run_during(&old, false, |calls| {
        calls.wait_for_progress();
        let members = [(0, VERSION_4), (1, CURRENT_VERSION)]
            .map(|(group, release)| upgrade_group(&old, group, release, calls, || {}));
        calls.wait_for_progress();
        members
    });
}
