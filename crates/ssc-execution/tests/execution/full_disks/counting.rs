//! Each written byte counts against the disks, and only once.

use super::*;
use crate::program::Operand::*;
use crate::program::*;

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
