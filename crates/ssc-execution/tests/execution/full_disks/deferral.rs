//! A call that waits for disk space delays only later calls to its callee.

use super::*;
use crate::registry::{build_payload, sign_change};

/// Their arguments exceed the share of paused services.
const DEFERRED_CALL_COUNT: u32 = 70;

impl Cluster {
    /// Pauses `callee`, and sends it one-way calls from `caller` until its group declines them. Returns their number.
    fn fill_paused_queue(&mut self, caller: &str, callee: &str) -> u32 {
        self.call_command::<()>(callee, Command::Pause);
        let parameters =
            Parameters { callee, call_count: 10, padding_bytes: VALUE_BYTES, is_one_way: true, ..Default::default() };
        let outcomes = (0..DEFERRED_CALL_COUNT / 10).map(|_| self.run_guest_update(caller, "send_calls", parameters));
        let accepted_count: u32 = outcomes.map(|outcome| CallCounts::from_outcome(&outcome).accepted).sum();
        self.run_checked_rounds(200);
        assert!(
            self.groups.iter().map(|group| group.count_queue_entries("inducted_calls")).sum::<u64>()
                < accepted_count.into()
        );
        accepted_count
    }
}

#[test]
fn suspended_invocation_of_a_paused_service_finishes_behind_declined_calls() {
    let (mut cluster, [service, producer, callee]) = start_cluster([0, 1, 1], &[0]);
    let previous_count = cluster.count_runs(&service);
    let parameters = Parameters { callee: &callee, callee_delay_ms: 20_000, ..Default::default() };
    let id = cluster.submit_guest_update(&service, "send_calls", parameters);
    cluster.run_checked_rounds(5);
    let accepted_count = cluster.fill_paused_queue(&producer, &service);
    assert!(!cluster.outcomes.contains_key(&id));
    cluster.expect_all_replies(id, 1);
    cluster.call_command::<()>(&service, Command::Resume);
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&service), previous_count + accepted_count);
    cluster.finish_test();
}

#[test]
fn pause_costs_other_services_no_reply() {
    let (mut cluster, [producer, callee, paused_service, caller]) = start_cluster([0, 0, 1, 1], &[0, 1]);
    cluster.fill_paused_queue(&producer, &paused_service);
    let parameters = Parameters {
        callee: &callee,
        call_count: 8,
        padding_bytes: 100_000,
        value_bytes: 300_000,
        ..Default::default()
    };
    for _ in 0..5 {
        let ids = [(); 3].map(|()| cluster.submit_guest_update(&caller, "send_calls", parameters));
        ids.into_iter().for_each(|id| cluster.expect_all_replies(id, 8));
        cluster.run_checked_rounds(200);
    }
    cluster.call_command::<()>(&paused_service, Command::Resume);
    cluster.finish_test();
}

#[test]
fn calls_keep_their_order_if_their_caller_or_callee_moves_while_they_are_deferred() {
    for (moved_index, destination) in [(0, 1), (0, 2), (1, 2)] {
        let (mut cluster, services) = start_cluster([0, 1, 0, 0, 2], &[0]);
        let [callee, caller, neighbour, store, _] = &services;
        cluster.fill_storage(store);
        let mut expected_count = cluster.count_runs(callee) + cluster.fill_paused_queue(caller, callee);
        cluster.move_service(neighbour, 1);
        cluster.move_service(&services[moved_index], destination);
        let parameters = Parameters { callee, call_count: 5, is_one_way: true, ..Default::default() };
        expected_count +=
            CallCounts::from_outcome(&cluster.run_guest_update(caller, "send_calls", parameters)).accepted;
        cluster.run_checked_rounds(50);
        cluster.call_command::<()>(callee, Command::Resume);
        cluster.drain_work();
        assert_eq!(cluster.count_runs(callee), expected_count);
        cluster.finish_test();
    }
}

#[test]
fn declined_calls_survive_an_acknowledgement_that_overtakes_their_decline() {
    let (mut cluster, [callee, producer, caller]) = start_cluster([0, 0, 1], &[0]);
    let previous_count = cluster.count_runs(&callee);
    cluster.fill_storage(&producer);
    cluster.set_group_capacity(0, 2 * CAPACITY_BYTES);
    // One slice per block needs 200 blocks for these calls, and the declines follow them.
    cluster.max_slice_bytes = 1;
    let backlog = Parameters { callee: &caller, call_count: 200, padding_bytes: 17_000, ..Default::default() };
    let backlog_id = cluster.submit_guest_update(&producer, "send_calls", backlog);
    cluster.call_command::<()>(&callee, Command::Pause);
    cluster.set_group_capacity(0, CAPACITY_BYTES);
    let parameters = Parameters { callee: &callee, call_count: 40, padding_bytes: VALUE_BYTES, ..Default::default() };
    let id = cluster.submit_guest_update(&caller, "send_calls", parameters);
    cluster.expect_all_replies(backlog_id, 200);
    assert_eq!(cluster.groups[0].count_queue_entries("declined_callees"), 1);
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.expect_all_replies(id, 40);
    assert_eq!(cluster.count_runs(&callee), previous_count + 40);
    cluster.finish_test();
}

#[test]
fn stream_repair_ends_deferred_calls() {
    let (mut cluster, [callee, caller]) = start_cluster([0, 1], &[0]);
    cluster.fill_paused_queue(&caller, &callee);
    let repair =
        sign_change(&cluster.registry, RegistryChange::RepairStreams { group: GroupId(0), peers: vec![GroupId(1)] });
    (0..2).for_each(|group| cluster.run_block(group, Some(build_payload(&[&repair]))));
    assert_eq!(cluster.groups[1].count_queue_entries("open_calls"), 0);
    cluster.call_command::<()>(&callee, Command::Resume);
    let id = cluster.submit_guest_update(&caller, "send_calls", Parameters { callee: &callee, ..Default::default() });
    cluster.expect_all_replies(id, 1);
    cluster.count_runs(&callee);
    cluster.finish_test();
}

#[test]
fn calls_to_a_group_without_quorum_leave_their_source_space_for_growth() {
    let (mut cluster, [caller, neighbour, callee]) = start_cluster([0, 0, 1], &[0]);
    let previous_count = cluster.count_runs(&callee);
    cluster.groups[1].is_down = true;
    let parameters = Parameters {
        callee: &callee,
        call_count: 10,
        padding_bytes: VALUE_BYTES,
        is_one_way: true,
        ..Default::default()
    };
    let ids = [(); 15].map(|()| cluster.submit_guest_update(&caller, "send_calls", parameters));
    // The block time stands still, so the group does not become unavailable.
    (0..2000).for_each(|_| {
        let payload = std::mem::take(&mut cluster.groups[0].payload);
        cluster.run_block(0, Some(payload));
    });
    let outcomes = ids.map(|id| cluster.wait_for_checked_outcome(id));
    assert!((0..20).all(|key| cluster.write_value(&neighbour, key)));
    let accepted_count: u32 = outcomes.iter().map(|outcome| CallCounts::from_outcome(outcome).accepted).sum();
    assert!(accepted_count >= 40, "{accepted_count} calls were accepted");
    cluster.groups[1].is_down = false;
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), previous_count + accepted_count);
    cluster.finish_test();
}

#[test]
fn blocked_calls_delay_no_call_from_another_group_on_full_disks() {
    let (mut cluster, [callee, neighbour, caller, stopped_caller]) = start_cluster([0, 0, 1, 2], &[0]);
    cluster.call_command::<()>(&callee, Command::Pause);
    let parameters = Parameters {
        callee: &callee,
        call_count: 45,
        padding_bytes: VALUE_BYTES,
        value_bytes: VALUE_BYTES,
        ..Default::default()
    };
    let blocked_id = cluster.submit_guest_update(&stopped_caller, "send_calls", parameters);
    cluster.run_checked_rounds(30);
    cluster.groups[2].is_down = true;
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.run_checked_rounds(30);
    cluster.fill_storage(&neighbour);
    let previous_count = cluster.count_runs(&callee);
    // Each block runs at most one of these calls.
    let backlog = Parameters { call_count: 100, padding_bytes: 30_000, ..parameters };
    let backlog_id = cluster.submit_guest_update(&caller, "send_calls", backlog);
    let id =
        cluster.submit_guest_update(&caller, "send_calls", Parameters { callee: &neighbour, ..Default::default() });
    cluster.expect_all_replies(id, 1);
    let run_count = cluster.count_runs(&callee) - previous_count;
    assert!(run_count < 10, "the call has waited for {run_count} calls to another service");
    cluster.expect_all_replies(backlog_id, 100);
    cluster.groups[2].is_down = false;
    cluster.expect_all_replies(blocked_id, 45);
    cluster.count_runs(&callee);
    cluster.finish_test();
}

#[test]
fn calls_to_many_paused_services_leave_their_source_space_for_growth() {
    let (mut cluster, services) = start_cluster([0, 0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1], &[0, 1]);
    let [caller, neighbour, running_callee, paused_callees @ ..] = &services;
    cluster.fill_storage(running_callee);
    let parameters = Parameters { call_count: 40, padding_bytes: 50_000, is_one_way: true, ..Default::default() };
    for callee in paused_callees {
        cluster.call_command::<()>(callee, Command::Pause);
        for _ in 0..3 {
            cluster.run_guest_update(caller, "send_calls", Parameters { callee, ..parameters });
            cluster.run_checked_rounds(40);
        }
    }
    assert!((0..5).all(|key| cluster.write_value(neighbour, key)));
    let parameters = Parameters { callee: running_callee, call_count: 1, ..Default::default() };
    let id = cluster.submit_guest_update(caller, "send_calls", parameters);
    cluster.expect_all_replies(id, 1);
    paused_callees.iter().for_each(|callee| cluster.call_command::<()>(callee, Command::Resume));
    cluster.drain_work();
    paused_callees.iter().for_each(|callee| _ = cluster.count_runs(callee));
}

#[test]
fn deferral_ends_while_its_callee_gets_a_call_in_each_block() {
    let (mut cluster, [callee, caller]) = start_cluster([0, 1], &[0]);
    let expected_count = cluster.count_runs(&callee) + cluster.fill_paused_queue(&caller, &callee);
    let parameters = Parameters { callee: &callee, call_count: 1, is_one_way: true, ..Default::default() };
    let mut ids = Vec::new();
    for round in 0..800 {
        ids.push(cluster.submit_guest_update(&caller, "send_calls", parameters));
        if round == 0 {
            cluster.call_command::<()>(&callee, Command::Resume);
        }
        cluster.run_checked_rounds(1);
    }
    assert_eq!(cluster.groups[0].count_queue_entries("declined_callees"), 0);
    let outcomes = Vec::from_iter(ids.into_iter().map(|id| cluster.wait_for_checked_outcome(id)));
    let accepted_count: u32 = outcomes.iter().map(|outcome| CallCounts::from_outcome(outcome).accepted).sum();
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), expected_count + accepted_count);
    cluster.finish_test();
}

#[test]
fn caller_moves_repeatedly_while_its_calls_to_a_paused_service_are_deferred() {
    let (mut cluster, [callee, caller, _]) = start_cluster([0, 1, 2], &[0]);
    let mut expected_count = cluster.count_runs(&callee) + cluster.fill_paused_queue(&caller, &callee);
    let parameters = Parameters { callee: &callee, call_count: 3, is_one_way: true, ..Default::default() };
    for destination in [2, 1, 2, 0, 1] {
        cluster.move_service(&caller, destination);
        expected_count +=
            CallCounts::from_outcome(&cluster.run_guest_update(&caller, "send_calls", parameters)).accepted;
    }
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), expected_count);
    cluster.finish_test();
}

#[test]
fn declined_call_prevents_an_unforced_deletion_of_its_callee() {
    let (mut cluster, [callee, neighbour, caller]) = start_cluster([0, 0, 1], &[0]);
    let previous_count = cluster.count_runs(&callee);
    cluster.fill_storage(&neighbour);
    cluster.fill_paused_queue(&caller, &neighbour);
    cluster.call_command::<()>(&callee, Command::Pause);
    let parameters = Parameters {
        callee: &callee,
        call_count: 1,
        padding_bytes: VALUE_BYTES,
        is_one_way: true,
        ..Default::default()
    };
    assert_eq!(CallCounts::from_outcome(&cluster.run_guest_update(&caller, "send_calls", parameters)).accepted, 1);
    cluster.run_checked_rounds(20);
    assert_eq!(cluster.groups[0].count_queue_entries("declined_callees"), 2);
    let id = cluster.submit_action(GroupId(0), Some(OWNER), Action::Delete(callee.parse().unwrap()));
    let outcome = cluster.wait_for_checked_outcome(id);
    assert!(!is_replied(&outcome), "the service was deleted");
    assert_eq!(expect_rejection(&outcome), RejectionReason::Conflict);
    [&callee, &neighbour].into_iter().for_each(|service| cluster.call_command::<()>(service, Command::Resume));
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), previous_count + 1);
    let id = cluster.submit_action(GroupId(0), Some(OWNER), Action::Delete(callee.parse().unwrap()));
    cluster.wait_for_reply::<()>(id);
}

#[test]
fn forced_deletion_discards_declined_calls_and_no_later_ones() {
    for deletion_count in [1, 2] {
        let (mut cluster, [callee, caller]) = start_cluster([0, 1], &[0]);
        let module = Digest::hash_parts(Domain::Module, &[&wat::parse_str(include_str!("guest.wat")).unwrap()]);
        cluster.fill_paused_queue(&caller, &callee);
        let parameters = Parameters { callee: &callee, call_count: 5, ..Default::default() };
        for deletion_index in 1..=deletion_count {
            cluster.groups[1].is_down = true;
            cluster.call_command::<()>(&callee, Command::ForceDelete);
            let id = cluster.submit_deploy(&callee, module, ());
            cluster.wait_for_reply::<serde::de::IgnoredAny>(id);
            cluster.groups[1].is_down = false;
            cluster.run_rounds(1);
            let id = cluster.submit_guest_update(&caller, "send_calls", parameters);
            cluster.run_rounds(1);
            assert_eq!(cluster.groups[0].count_queue_entries("declined_callees"), 1, "the deferral has ended");
            if deletion_index == deletion_count {
                cluster.expect_all_replies(id, 5);
            }
        }
        cluster.drain_work();
        let id = cluster.submit_query(&callee, "get_runs", ());
        let [run_count, _] = decode_counters(&cluster.wait_for_checked_outcome(id));
        assert_eq!(run_count, 5, "after {deletion_count} deletions");
        cluster.finish_test();
    }
}
