//! Migrations of what version 1 lacks: moves, backups, and the results of the migration of version 2 itself.

use rustix::process::{Signal, kill_process};
use serde_json::json;
use ssc_client::decode_cbor;
use ssc_types::{Action, GroupId, Inspection, MovePhase, MoveStatus};

use super::super::old_cluster::{OldCluster, VERSION_1, VERSION_2};
use super::super::scenario::build_update;
use super::super::{run_shell, start_migration};
use super::{CLIENT_COUNT, check_transfers, migrate_cluster, run_load, start_counters};
use crate::harness::{Process, ROOT, wait_until};

/// Creates a service in group 0 with an idempotency key, timers and a module that group 1 lacks. Returns its name and the start of its move there.
fn prepare_move(old: &OldCluster, index: usize, max_bytes_per_second: u64) -> (String, Action) {
    let cluster = &old.hosts.cluster;
    let name = cluster.find_name(&format!("mover{index}-"), 0);
    let custom_section = [0, 2, 0, u8::try_from(index).unwrap()];
    let module = [std::fs::read(cluster.get_path("test-service.wasm")).unwrap(), custom_section.into()].concat();
    std::fs::write(cluster.get_path("mover.wasm"), module).unwrap();
    let run_old = |line: String| VERSION_2.run_line(cluster, &line);
    run_old(format!("deploy {name} mover.wasm"));
    run_old(format!("call {name} append [\"keyed\"] --idempotency-key once"));
    run_old(format!("call {name} set_timers [3600000,false]"));
    let action = old.permit_move(&name, 1, max_bytes_per_second);
    (name, action)
}

/// Pauses group 1 while three moves are in the three phases that depend on it. Returns the services of all attempts.
///
/// The first move copies for 16 s. The second is handed off 1 s after group 1 has confirmed its module, without a further answer. The third starts last.
fn pause_moves_in_all_phases(old: &OldCluster, wait_for_transfers: &dyn Fn(u64)) -> Vec<String> {
    let signal_destination =
        |signal| old.hosts.cluster.replica_pids[4..].iter().for_each(|pid| kill_process(*pid, signal).unwrap());
    let list_moves = || -> Vec<MoveStatus> {
        decode_cbor(old.run_action(0, Action::Inspect(Inspection::ListMoves)).get_reply()).unwrap()
    };
    let start_move = |action| decode_cbor::<MoveStatus>(old.run_action(0, action).get_reply()).unwrap().id;
    let wait_for_status = |id, is_expected: fn(&MoveStatus) -> bool| {
        wait_until("the move advances", || {
            list_moves()
                .iter()
                .find(|status| status.id == id)
                .is_none_or(|status| status.has_ended() || is_expected(status))
        });
    };
    let mut names = Vec::new();
    // An attempt includes three module loads, so the number of attempts is bounded instead of their total duration.
    for _ in 0..10 {
        let [copying, installing, waiting] = [1 << 18, 1 << 30, 1 << 30].map(|max_bytes_per_second| {
            let (name, action) = prepare_move(old, names.len(), max_bytes_per_second);
            names.push(name);
            action
        });
        let large = old.hosts.cluster.open_service(&format!("mover{}-", names.len() - 3), 0);
        (0..8).for_each(|_| drop(old.run_action(0, build_update(&large, "append", &("x".repeat(500_000),)))));
        wait_for_status(start_move(copying), |status| status.copied_bytes > 0);
        let installing_id = start_move(installing);
        wait_for_status(installing_id, |status| status.copied_bytes > 0);
        // One of these starts after the copy, and shares its streams.
        wait_for_transfers(CLIENT_COUNT + 1);
        signal_destination(Signal::STOP);
        start_move(waiting);
        wait_for_status(installing_id, |status| status.phase != MovePhase::Copying);
        let statuses = list_moves();
        let phases = [MovePhase::Waiting(GroupId(1)), MovePhase::Copying, MovePhase::Installing];
        if phases.iter().all(|phase| statuses.iter().any(|status| status.phase == *phase)) {
            return names;
        }
        signal_destination(Signal::CONT);
        eprintln!("the moves are not in all of {phases:?}: {statuses:?}");
    }
    panic!("no attempt had moves in all phases");
}

#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn moves_that_are_killed_under_load_in_any_phase_finish_with_all_data() {
    let (old, mut names) = (start_counters(VERSION_2), Vec::new());
    let transfers = run_load(&old, |wait_for_transfers| {
        wait_for_transfers(500);
        names = pause_moves_in_all_phases(&old, wait_for_transfers);
    });
    let mut hosts = old.kill_processes();
    migrate_cluster(VERSION_2, &hosts, "");
    hosts.cluster.start_dev(&[]);
    check_transfers(&hosts.cluster, transfers);
    let run = |line: String| hosts.cluster.run_line(&line).parse_json(0);
    for (index, name) in names.iter().enumerate() {
        wait_until("the move finishes", || run(format!("service describe {name}"))["group"] == 1);
        run(format!("call {name} append [\"keyed\"] --idempotency-key once"));
        assert_eq!(run(format!("query {name} get_line_count"))["reply"], if index % 3 == 0 { 10 } else { 2 });
        assert_eq!(run(format!("service describe {name}"))["timer_count"], 2);
    }
}

#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn backup_of_version_2_is_restored_by_that_release_and_then_migrated() {
    let old = start_counters(VERSION_2);
    let run_old = |line: &str| VERSION_2.run_line(&old.hosts.cluster, line);
    let key = run_old("key generate backup.key")["public_key"].take();
    run_old(&format!("registry set-backup-keys {}", key.as_str().unwrap()));
    let [source, destination] = [0, 1].map(|group| old.hosts.cluster.find_name("counter", group));
    run_old("cluster grow --groups 3");
    old.hosts.cluster.reserve_added_ports(2);
    run_old(&format!("service pause {destination}"));
    let transfer_line = format!("call {source} move_to [\"{destination}\",7] --idempotency-key open");
    let caller = Process::spawn(&mut VERSION_2.build_command(&old.hosts.cluster, &transfer_line));
    wait_until("the call is queued", || run_old(&format!("service describe {destination}"))["queued_call_count"] == 1);
    let id = run_old("backup create --store store --key backup.key")["backup"].as_str().unwrap().to_owned();
    drop(caller);
    let mut hosts = old.kill_processes();
    migrate_cluster(VERSION_2, &hosts, "");
    let cluster = &mut hosts.cluster;
    cluster.start_dev(&[]);
    cluster.run_line("backup create --store store --key backup.key").parse_json(0);
    cluster.run_line("backup verify --store store").parse_json(0);
    cluster.run_line("backup prune --store store --keep 2").parse_json(0);
    assert!(cluster.run_line("backup list --store store").parse_json(0).to_string().contains(&id));
    cluster.stop_dev(Signal::TERM);

    run_shell(cluster, "mv .ssc source");
    let restore_line = format!("backup restore {id} --store store --source source/cluster.toml --local .ssc");
    for line in [&format!("backup verify {id} --store store --cluster source/cluster.toml"), &restore_line] {
        cluster.run_line(line).assert_error(1, "with the `ssc` of version 2");
    }
    VERSION_2.run_line(cluster, &restore_line);
    start_migration(cluster, &VERSION_2.get_binary(), "").wait_for_exit().parse_json(0);
    cluster.start_dev(&[]);
    cluster.run_line(&format!("service resume {destination}")).parse_json(0);
    assert_eq!(cluster.run_line(&transfer_line).parse_json(0)["reply"], json!({ "Ok": super::INITIAL_COUNT + 7 }));
    assert_eq!(cluster.run_line(&format!("query {source} get_count")).parse_json(0)["reply"], super::INITIAL_COUNT - 7);
}

/// With `is_split`, the `ssc migrate` of version 2 has left no quorum of group 0 on one migration block.
#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn cluster_that_version_2_migrated_and_never_served_migrates_again() {
    for is_split in [false, true] {
        let old = start_counters(VERSION_1);
        let transfers = run_load(&old, |wait_for_transfers| wait_for_transfers(200));
        let mut hosts = old.kill_processes();
        let cluster = &hosts.cluster;
        run_shell(cluster, "cp -a .ssc copy");
        super::migrate_to_version_2(cluster, "");
        if is_split {
            super::migrate_to_version_2(cluster, "--cluster copy/cluster.toml --without 0.3");
            run_shell(cluster, "rm -r .ssc/data/0.[123]; mv copy/data/0.[123] .ssc/data");
            start_migration(cluster, &VERSION_2.get_binary(), "").wait_for_exit().assert_error(1, "3 members need");
            migrate_cluster(VERSION_2, &hosts, "--cancel");
            migrate_cluster(VERSION_1, &hosts, "--cancel");
        }
        let [release, other] = if is_split { [VERSION_1, VERSION_2] } else { [VERSION_2, VERSION_1] };
        start_migration(cluster, &other.get_binary(), "").wait_for_exit().assert_error(1, "but --old-binary has");
        migrate_cluster(release, &hosts, "");
        hosts.cluster.start_dev(&[]);
        check_transfers(&hosts.cluster, transfers);
        wait_until("the backups are deleted", || !run_shell(&hosts.cluster, "ls .ssc/data/*").contains("version-"));
    }
}

/// Version 3 would abort this invocation after an upgrade of its own, because the new module refuses the ID of its timer.
#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn invocation_finishes_after_an_upgrade_that_version_2_has_accepted() {
    let (old, mut indices, mut line) = (OldCluster::create(VERSION_2), 0.., String::new());
    let run_old = |line: String| VERSION_2.run_line(&old.hosts.cluster, &line);
    run_old(format!("deploy dev/compiled {ROOT}/examples/modules/orders-v2.wasm"));
    let fields = ["invoice", "account", "settings", "payments", "quantities"];
    let options = fields.map(|field| format!(" --unchecked-field {field}")).concat();
    wait_until("an invocation still sleeps after an upgrade", || {
        let name = format!("dev/orders{}", indices.next().unwrap());
        let is_suspended = || run_old(format!("service describe {name}"))["suspended_bytes"] != 0;
        run_old(format!("deploy {name} {ROOT}/examples/modules/orders-v1.wasm"));
        line = format!("call {name} pay_later [{{\"type\":\"Cash\"}},1,300,0] --idempotency-key once");
        let _caller = Process::spawn(&mut VERSION_2.build_command(&old.hosts.cluster, &line));
        let has_started = (0..20).any(|_| is_suspended());
        run_old(format!("deploy {name} {ROOT}/examples/modules/orders-v2.wasm --force{options}"));
        has_started && is_suspended()
    });
    let mut hosts = old.kill_processes();
    migrate_cluster(VERSION_2, &hosts, "");
    hosts.cluster.start_dev(&[]);
    assert_eq!(hosts.cluster.run_line(&line).parse_json(0)["outcome"], "replied");
}

/// The module `orders-v2` refuses the ID of the timer. That aborts an invocation only if version 2 has not deployed it.
#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn later_upgrade_aborts_a_migrated_invocation_only_for_a_new_loss() {
    let old = OldCluster::create(VERSION_2);
    let run_old = |line: String| VERSION_2.run_line(&old.hosts.cluster, &line);
    for name in ["orders-v1", "orders-v2"] {
        let module = std::fs::read(format!("{ROOT}/examples/modules/{name}.wasm")).unwrap();
        std::fs::write(old.hosts.cluster.get_path(&format!("{name}.wasm")), [module, vec![0, 2, 0, 0]].concat())
            .unwrap();
    }
    let fields = ["invoice", "account", "settings", "payments", "quantities"];
    let options = fields.map(|field| format!(" --unchecked-field {field}")).concat();
    let cases = [("dev/lossy", "orders-v2", 0), ("dev/lossless", "orders-v1", 5)];
    let build_call = |name: &str| format!("call {name} ship_after_call [\"dev/peer\",300] --idempotency-key once");
    run_old(format!("deploy dev/peer {ROOT}/examples/modules/orders-v1.wasm"));
    run_old("service pause dev/peer".into());
    for (name, module, _) in cases {
        run_old(format!("deploy {name} {ROOT}/examples/modules/orders-v1.wasm"));
        let _caller = Process::spawn(&mut VERSION_2.build_command(&old.hosts.cluster, &build_call(name)));
        wait_until("the invocation is suspended", || {
            run_old(format!("service describe {name}"))["suspended_bytes"] != 0
        });
        run_old(format!("deploy {name} {module}.wasm --force{options}"));
    }
    let mut hosts = old.kill_processes();
    migrate_cluster(VERSION_2, &hosts, "");
    hosts.cluster.start_dev(&[]);
    for (name, ..) in cases {
        let line = format!("deploy {name} {ROOT}/examples/modules/orders-v2.wasm --force{options}");
        hosts.cluster.run_line(&line).parse_json(0);
    }
    hosts.cluster.run_line("service resume dev/peer").parse_json(0);
    for (name, _, exit_code) in cases {
        hosts.cluster.run_line(&build_call(name)).parse_json(exit_code);
    }
}

#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn removal_of_a_migrated_pin_opens_the_module_to_no_other_namespace() {
    let old = OldCluster::create(VERSION_2);
    let pin = VERSION_2.run_line(&old.hosts.cluster, &format!("module pin dev {ROOT}/examples/modules/counter.wasm"));
    let digest = pin["module"].as_str().unwrap();
    let mut hosts = old.kill_processes();
    migrate_cluster(VERSION_2, &hosts, "");
    hosts.cluster.start_dev(&[]);
    let run_line = |line: &str| hosts.cluster.run_line(line).parse_json(0);
    let key = run_line("key generate shop.key");
    run_line(&format!("registry set-namespace shop {}", key["public_key"].as_str().unwrap()));
    run_line(&format!("module unpin dev {digest}"));
    assert!(run_line("module list").to_string().contains(digest));
    assert!(!run_line("module list --key shop.key").to_string().contains(digest));
}
