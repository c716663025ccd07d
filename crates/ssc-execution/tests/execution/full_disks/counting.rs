//! Each written byte counts against the disks, and only once.

use super::*;
use crate::program::Operand::*;
use crate::program::*;
use crate::registry::{build_payload, sign_change};

const ROW_BYTES: u64 = 130_000;

/// Returns a group with small disks, and two of its services.
fn start_program_cluster() -> (Cluster, [String; 2]) {
    let (mut cluster, [_]) = start_cluster([0], &[0]);
    let services = cluster.deploy_program_services();
    (cluster, services)
}

/// Lets another program take all free space of the disks, and their reserve.
fn take_free_space(cluster: &mut Cluster, service: &str) {
    let file_bytes = cluster.groups[0].replica.executor.get_tree().get_file_bytes();
    cluster.set_group_capacity(0, file_bytes);
    let id = cluster.submit_program(service, &[Instruction::new("storage_put", ["new".into(), Filler(1)])]);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(id)), (FailureReason::StorageFull, false));
}

#[test]
fn scheduled_timers_rewrite_their_arguments_no_faster_than_merges_remove_the_garbage() {
    let (mut cluster, [_]) = start_cluster([0], &[0]);
    let services: [String; 16] = cluster.deploy_program_services();
    let argument = Data([&encode_programs(&[], &[])[..], &[1; VALUE_BYTES as usize]].concat().into());
    let operands = [Counter(2), "run".into(), argument, build_interval(50), Number(20_000)];
    let set_timers = [Instruction::new("set_scheduled_timer", operands).with_repetitions(4)];
    services.iter().for_each(|service| cluster.run_program(service, &set_timers));
    cluster.time = cluster.time.add_ms(20_000);
    let start_count = cluster.sum_statistic(|statistics| statistics.transaction_count);
    cluster.run_checked_rounds(1000);
    let run_count = cluster.sum_statistic(|statistics| statistics.transaction_count) - start_count;
    assert!(run_count >= 20, "{run_count} runs");
    let id = cluster.submit_program(&services[0], &[]);
    assert_replied(&cluster.wait_for_checked_outcome(id));
}

/// Sets `timer_count` timers with `import` that are due after 5 s. Each has an argument of 50 KB, and stores a row of [`ROW_BYTES`].
fn set_storing_timers(cluster: &mut Cluster, service: &str, import: &'static str, timer_count: u64) {
    for index in 0..timer_count {
        let name = Operand::from(&*format!("timer{index}"));
        let program = encode_programs(&[], &[Instruction::new("storage_put", [name.clone(), Filler(ROW_BYTES)])]);
        let mut operands = Vec::from_iter((import != "set_timer").then_some(name));
        operands.extend(["run".into(), Data([&program[..], &[1; 50_000]].concat().into())]);
        if import == "set_scheduled_timer" {
            // One occurrence with one retry.
            operands.push(Data([0, 0, 1, 1000, 1000].map(u64::to_le_bytes).concat().into()));
        }
        operands.push(Number(5000));
        cluster.run_program(service, &[Instruction::new(import, operands)]);
    }
}

/// Runs `round_count` blocks, one per second, and returns the sum of what they have added to the memtable.
fn run_slow_rounds(cluster: &mut Cluster, round_count: u64) -> u64 {
    let get_unflushed_bytes = |cluster: &Cluster| cluster.groups[0].replica.executor.get_tree().get_unflushed_bytes();
    let run_round = |_| {
        let (start_bytes, payload) = (get_unflushed_bytes(cluster), std::mem::take(&mut cluster.groups[0].payload));
        cluster.time = cluster.time.add_ms(1000 - BLOCK_INTERVAL_MS);
        cluster.start_round();
        cluster.run_block(0, Some(payload));
        get_unflushed_bytes(cluster).saturating_sub(start_bytes)
    };
    (0..round_count).map(run_round).sum()
}

/// Frees the disks, and returns how many timers of [`set_storing_timers`] have run in `service` once none is pending.
fn count_stored_rows(cluster: &mut Cluster, service: &str) -> u64 {
    cluster.set_group_capacity(0, 1 << 40);
    run_slow_rounds(cluster, 70);
    cluster.drain_work();
    cluster.describe_moved_service(service).storage_bytes / ROW_BYTES
}

#[test]
fn timers_that_wait_for_disk_space_take_no_further_space() {
    for import in ["set_timer", "set_named_timer", "set_scheduled_timer"] {
        let (mut cluster, [service, deleted_service]) = start_program_cluster();
        set_storing_timers(&mut cluster, &service, import, 20);
        set_storing_timers(&mut cluster, &deleted_service, import, 2);
        take_free_space(&mut cluster, &service);
        let written_bytes = run_slow_rounds(&mut cluster, 50);
        assert!(written_bytes < 50_000, "{import}: the first attempts have written {written_bytes} bytes");
        let count_transactions = |cluster: &Cluster| cluster.sum_statistic(|statistics| statistics.transaction_count);
        let start_count = count_transactions(&cluster);
        let written_bytes = run_slow_rounds(&mut cluster, 190);
        assert!(written_bytes < 20_000, "{import}: the waiting timers have written {written_bytes} bytes");
        assert_eq!(count_transactions(&cluster), start_count, "{import}");
        assert_eq!(cluster.describe_moved_service(&service).timer_count, 20, "{import}");
        cluster.run_program(&service, &[Instruction::new("cancel_timer", ["timer3".into()])]);
        cluster.submit_delete(&deleted_service);
        run_slow_rounds(&mut cluster, 5);
        let expected_count = if import == "set_timer" { 20 } else { 19 };
        assert_eq!(count_stored_rows(&mut cluster, &service), expected_count, "{import}");
        assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_timer_count), 2, "{import}");
        cluster.verify_replay(0);
    }
}

/// burin-2. The timer of another service keeps the retry from reaching that of the deleted one.
#[test]
fn scrub_removes_the_name_of_a_deleted_service_whose_timer_has_waited() {
    let (mut cluster, [service, deleted_service]) = start_program_cluster();
    set_storing_timers(&mut cluster, &service, "set_timer", 1);
    set_storing_timers(&mut cluster, &deleted_service, "set_timer", 1);
    take_free_space(&mut cluster, &service);
    run_slow_rounds(&mut cluster, 10);
    assert_eq!(cluster.describe_moved_service(&deleted_service).timer_count, 1);
    let count_records = |cluster: &Cluster| {
        let mut record_count = 0;
        let tree = cluster.groups[0].replica.executor.get_tree();
        let visit_record = &mut |key: &[u8], value: &[u8]| {
            let has_name = |bytes| memchr::memmem::find(bytes, deleted_service.as_bytes()).is_some();
            record_count += usize::from(has_name(key) || has_name(value));
            std::ops::ControlFlow::Continue(())
        };
        tree.scan(&[], &[0xff], Direction::Forward, visit_record).unwrap();
        record_count
    };
    assert!(count_records(&cluster) > 0);
    cluster.submit_delete(&deleted_service);
    run_slow_rounds(&mut cluster, 10);
    crate::scrub::poll_group_scrub(&mut cluster, 0, true);
    run_slow_rounds(&mut cluster, 10);
    assert_ne!(crate::scrub::poll_group_scrub(&mut cluster, 0, false), ScrubPhase::Erasing);
    assert_eq!(count_records(&cluster), 0);
    assert_eq!(count_stored_rows(&mut cluster, &service), 1);
    cluster.verify_replay(0);
}

#[test]
fn more_waiting_timers_than_a_block_fires_all_run_once() {
    let (mut cluster, [service, _]) = start_program_cluster();
    // The transaction exceeds the allowance, and all of them overwrite one row.
    let program = encode_programs(&[], &[Instruction::new("storage_put", ["row".into(), Filler(70_000)])]);
    let set_timers = Instruction::new("set_timer", ["run".into(), Data(program), Number(5000)]).with_repetitions(500);
    (0..5).for_each(|_| cluster.run_program(&service, std::slice::from_ref(&set_timers)));
    take_free_space(&mut cluster, &service);
    let count_transactions = |cluster: &Cluster| cluster.sum_statistic(|statistics| statistics.transaction_count);
    let start_count = count_transactions(&cluster);
    let have_all_waited = (0..5000).any(|_| {
        run_slow_rounds(&mut cluster, 1);
        count_transactions(&cluster) == start_count + 2500
    });
    assert!(have_all_waited);
    assert_eq!(cluster.describe_moved_service(&service).timer_count, 2500);
    count_stored_rows(&mut cluster, &service);
    assert_eq!(count_transactions(&cluster), start_count + 2 * 2500);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_timer_count), 0);
}

#[test]
fn timer_that_waits_for_disk_space_keeps_its_earlier_limits() {
    let (mut cluster, [service, _]) = start_program_cluster();
    set_storing_timers(&mut cluster, &service, "set_timer", 10);
    let change = RegistryChange::SetLimit { name: "service_storage_bytes".into(), value: 100_000 };
    cluster.run_block(0, Some(build_payload(&[&sign_change(&cluster.registry, change)])));
    cluster.set_group_capacity(0, cluster.groups[0].replica.executor.get_tree().get_file_bytes());
    run_slow_rounds(&mut cluster, 50);
    assert_eq!(cluster.describe_moved_service(&service).timer_count, 10);
    assert_eq!(count_stored_rows(&mut cluster, &service), 10);
}

#[test]
fn await_does_not_count_a_stored_request_again() {
    let (mut cluster, [service, _]) = start_program_cluster();
    let sleep = [Instruction::new("sleep", [Number(1000)]), Instruction::new("suspend", [Handles(1), Number(0)])];
    let upload = Instruction::new("call_external", ["archive".into(), Filler(400_000), Number(60_000)]);
    let id = cluster.submit_program(&service, &[&[upload][..], &sleep, &sleep].concat());
    cluster.run_rounds(2);
    take_free_space(&mut cluster, &service);
    assert_replied(&cluster.wait_for_outcome(id));
}

#[test]
fn events_can_be_purged_on_full_disks() {
    let (mut cluster, [service, _]) = start_program_cluster();
    cluster.run_program(&service, &[Instruction::new("emit_event", [Filler(10_000)]).with_repetitions(20)]);
    take_free_space(&mut cluster, &service);
    cluster.run_program(&service, &[Instruction::new("purge_events", [Number(1 << 40)])]);
}

#[test]
fn anonymous_updates_have_half_of_the_allowance_beyond_the_retained_outcomes() {
    let (mut cluster, [service, _]) = start_program_cluster();
    (0..3).for_each(|_| cluster.run_program(&service, &[Instruction::new("reply", [Filler(100_000), Number(0)])]));
    take_free_space(&mut cluster, &service);
    let call = build_program_call(&service, "__http_update", encode_programs(&[], &[]));
    let id = cluster.submit_action(GroupId(0), None, Action::Update(call));
    assert_replied(&cluster.wait_for_outcome(id));
}

#[test]
fn memtable_is_bounded_on_unlimited_disks() {
    let mut cluster = Cluster::new(1, Limits::default());
    cluster.is_recording = false;
    let services: [String; 11] = cluster.deploy_program_services();
    // Each writes 20 MB.
    let program = [Instruction::new("storage_put", [Counter(2), Filler(100_000)]).with_repetitions(200)];
    let ids = services.map(|service| cluster.submit_program(&service, &program));
    while !ids.iter().all(|id| cluster.outcomes.contains_key(id)) {
        cluster.run_rounds(1);
        let unflushed_bytes = cluster.groups[0].replica.executor.get_tree().get_unflushed_bytes();
        assert!(unflushed_bytes < 130 << 20, "the memtable has {unflushed_bytes} bytes");
    }
    ids.into_iter().for_each(|id| assert_replied(&cluster.wait_for_outcome(id)));
}
