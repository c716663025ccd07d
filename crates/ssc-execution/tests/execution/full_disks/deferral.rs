//! A call that waits for disk space delays only later calls to its callee.

use super::*;
use crate::moves::{build_order, build_scope, expect_failed_move};
use crate::registry::{build_payload, sign_change};

/// Their arguments exceed the share of paused services.
const DEFERRED_CALL_COUNT: u32 = 70;

impl Cluster {
    /// Pauses `callee`, and sends it one-way calls from `caller` until its group declines them. Returns their number.
    fn fill_paused_queue(&mut self, caller: &str, callee: &str) -> u32 {
        self.call_command::<()>(callee, Command::Pause);
        let accepted_count = self.send_large_calls(caller, callee);
        assert!(
            self.groups.iter().map(|group| group.count_queue_entries("inducted_calls")).sum::<u64>()
                < accepted_count.into()
        );
        accepted_count
    }

    /// Sends up to [`DEFERRED_CALL_COUNT`] one-way calls, and returns the number of accepted ones.
    fn send_large_calls(&mut self, caller: &str, callee: &str) -> u32 {
        let parameters =
            Parameters { callee, call_count: 10, padding_bytes: VALUE_BYTES, is_one_way: true, ..Default::default() };
        let outcomes = (0..DEFERRED_CALL_COUNT / 10).map(|_| self.run_guest_update(caller, "send_calls", parameters));
        let accepted_count = outcomes.map(|outcome| CallCounts::from_outcome(&outcome).accepted).sum();
        self.run_checked_rounds(200);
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
    let start_deadline = Some(cluster.time.add_ms(60_000));
    let parameters = Parameters { callee: &callee, is_one_way: true, start_deadline, ..Default::default() };
    cluster.run_guest_update(&caller, "send_calls", parameters);
    assert_eq!(cluster.count_keys(1, 0x73..0x74), 1);
    let repair =
        sign_change(&cluster.registry, RegistryChange::RepairStreams { group: GroupId(0), peers: vec![GroupId(1)] });
    (0..2).for_each(|group| cluster.run_block(group, Some(build_payload(&[&repair]))));
    assert_eq!(cluster.groups[1].count_queue_entries("open_calls"), 0);
    assert_eq!(cluster.count_keys(1, 0x73..0x74), 0);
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
    cluster.send_declined_call(&caller, &callee, &neighbour);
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
        let module = compute_guest_digest();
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

impl Cluster {
    fn deploy_child(&mut self, parent: &str, group: u16) -> String {
        let child = self.find_name(group, &format!("{parent}/child"));
        let wasm = wat::parse_str(include_str!("guest.wat")).unwrap();
        self.deploy_services(std::slice::from_ref(&child), wasm.leak(), ());
        child
    }

    /// Pauses `callee`, and sends it one call that group 0 declines because `neighbour` has taken the space.
    fn send_declined_call(&mut self, caller: &str, callee: &str, neighbour: &str) {
        self.fill_storage(neighbour);
        self.fill_paused_queue(caller, neighbour);
        self.call_command::<()>(callee, Command::Pause);
        let parameters =
            Parameters { callee, call_count: 1, padding_bytes: VALUE_BYTES, is_one_way: true, ..Default::default() };
        assert_eq!(CallCounts::from_outcome(&self.run_guest_update(caller, "send_calls", parameters)).accepted, 1);
        self.run_checked_rounds(20);
        assert_eq!(self.groups[0].count_queue_entries("declined_callees"), 2);
    }

    /// Moves `service` to group 0, whose disks shrink before its queued calls arrive, one message per block.
    fn move_to_small_disks(&mut self, service: &str) {
        self.start_move(self.route_name(service), build_order(build_scope(service), 0));
        self.max_slice_bytes = 1;
        let is_installed = (0..1000).any(|_| {
            self.run_rounds(1);
            self.find_host(service) == Some(GroupId(0))
        });
        assert!(is_installed, "group 0 has not installed {service}");
        self.set_group_capacity(0, CAPACITY_BYTES);
    }

    fn send_small_calls(&mut self, caller: &str, callee: &str, call_count: u32) {
        let parameters = Parameters { callee, call_count, is_one_way: true, ..Default::default() };
        let outcome = self.run_guest_update(caller, "send_calls", parameters);
        assert_eq!(CallCounts::from_outcome(&outcome).accepted, call_count);
    }

    fn send_creation(&mut self, parent: &str, child: &str) {
        let mut call = Parameters { callee: child, ..Default::default() }.build_call(parent, "create_child");
        call.argument = [&call.argument[..], &compute_guest_digest().0, &[0x80]].concat().into();
        let id = self.submit_action(self.route_name(parent), Some(USER), Action::Update(call));
        assert!(is_replied(&self.wait_for_checked_outcome(id)));
    }
}

fn compute_guest_digest() -> Digest {
    Digest::hash_parts(Domain::Module, &[&wat::parse_str(include_str!("guest.wat")).unwrap()])
}

#[test]
fn forced_deletion_keeps_the_declined_calls_behind_a_held_creation() {
    let (mut cluster, [_, _, parent]) = start_cluster([0, 1, 2], &[0]);
    let child = cluster.deploy_child(&parent, 1);
    cluster.start_move(GroupId(1), build_order(build_scope(&child), 0));
    cluster.wait_for_handoff(&child);
    // Group 1 forwards the fence of group 2, but not that of group 0, which therefore holds the calls of `parent`.
    cluster.groups[0].is_down = true;
    cluster.run_rounds(20);
    let slices = cluster.pull_slices(GroupId(0));
    cluster.run_block(0, Some(ssc_execution::Payload { slices, ..Default::default() }));
    (cluster.groups[0].is_down, cluster.groups[1].is_down) = (false, true);
    cluster.run_rounds(20);
    assert_eq!(cluster.find_host(&child), Some(GroupId(0)));
    cluster.send_creation(&parent, &child);
    let accepted_count = cluster.send_large_calls(&parent, &child);
    assert_eq!(cluster.groups[0].count_queue_entries("declined_callees"), 1);
    cluster.call_command::<()>(&child, Command::ForceDelete);
    cluster.groups[1].is_down = false;
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&child), accepted_count);
    cluster.finish_test();
}

#[test]
fn forced_deletion_rejects_the_same_calls_in_every_block_of_their_arrival() {
    let mut declined_case_count = 0;
    for (round_count, has_creation) in
        [0, 1, 3, 6, 10, 15, 30, 80].into_iter().flat_map(|count| [(count, false), (count, true)])
    {
        let (mut cluster, [_, parent]) = start_cluster([0, 1], &[]);
        let child = cluster.deploy_child(&parent, 1);
        cluster.call_command::<()>(&child, Command::Pause);
        let later_calls = Parameters { callee: &child, call_count: 3, ..Default::default() };
        let queued_calls = Parameters { call_count: 35, padding_bytes: VALUE_BYTES, is_one_way: true, ..later_calls };
        for sends_creation in [has_creation, false] {
            let outcome = cluster.run_guest_update(&parent, "send_calls", queued_calls);
            assert_eq!(CallCounts::from_outcome(&outcome).accepted, 35);
            if sends_creation {
                cluster.send_creation(&parent, &child);
            }
        }
        // One request for declined calls covers these and the later ones.
        cluster.send_small_calls(&parent, &child, 2);
        cluster.move_to_small_disks(&child);
        cluster.run_rounds(round_count);

        cluster.groups[1].is_down = true;
        declined_case_count += cluster.groups[0].count_queue_entries("declined_callees");
        cluster.call_command::<()>(&child, Command::ForceDelete);
        if !has_creation {
            let id = cluster.submit_deploy(&child, compute_guest_digest(), ());
            cluster.wait_for_reply::<serde::de::IgnoredAny>(id);
        }
        cluster.groups[1].is_down = false;
        // Group 1 has to learn of the deletion before its deferred calls count as later ones.
        cluster.run_rounds(5);
        let id = cluster.submit_guest_update(&parent, "send_calls", later_calls);
        cluster.expect_all_replies(id, 3);
        cluster.drain_work();
        let expected_count = if has_creation { 40 } else { 3 };
        assert_eq!(
            cluster.count_runs(&child),
            expected_count,
            "round_count {round_count}, has_creation {has_creation}"
        );
        cluster.finish_test();
    }
    assert!(declined_case_count > 0, "group 0 has declined no arriving call");
}

#[test]
fn forced_deletion_rejects_the_held_calls_behind_declined_ones_up_to_a_creation() {
    // Each move has the index of the parent or the child, and a destination.
    for moves in [&[(0, 2)][..], &[(0, 2), (0, 1)], &[(0, 0)], &[(1, 0)], &[(1, 0), (0, 2)]] {
        // The creation is absent, behind the declined calls, or behind the first held calls.
        for creation_index in [None, Some(0), Some(1)] {
            let (mut cluster, [_, parent, _]) = start_cluster([0, 1, 2], &[]);
            let child = cluster.deploy_child(&parent, if moves[0].0 == 0 { 0 } else { 2 });
            if moves[0].0 == 0 {
                cluster.set_group_capacity(0, CAPACITY_BYTES);
            }
            cluster.call_command::<()>(&child, Command::Pause);
            cluster.send_large_calls(&parent, &child);
            for index in 0..=moves.len() {
                if creation_index == Some(index) {
                    cluster.send_creation(&parent, &child);
                }
                match moves.get(index) {
                    Some(&(0, destination)) => cluster.move_service(&parent, destination),
                    Some(_) => cluster.move_to_small_disks(&child),
                    None => {}
                }
                cluster.run_checked_rounds(200);
                cluster.send_small_calls(&parent, &child, 5);
            }
            assert!(cluster.groups[0].count_queue_entries("declined_callees") > 0, "moves {moves:?}");
            cluster.call_command::<()>(&child, Command::ForceDelete);
            if creation_index.is_none() {
                let id = cluster.submit_deploy(&child, compute_guest_digest(), ());
                cluster.wait_for_reply::<serde::de::IgnoredAny>(id);
            }
            cluster.run_rounds(3);
            cluster.send_small_calls(&parent, &child, 3);
            cluster.drain_work();
            let expected_count = 3 + creation_index.map_or(0, |index| 5 * (moves.len() + 1 - index) as u32);
            assert_eq!(cluster.count_runs(&child), expected_count, "moves {moves:?}, creation {creation_index:?}");
            assert!((0..3).all(|group| cluster.count_keys(group, 0x72..0x73) == 0));
            cluster.finish_test();
        }
    }
}

#[test]
fn move_fails_instead_of_waiting_until_a_service_with_declined_calls_is_resumed() {
    let (mut cluster, [_, caller, callee]) = start_cluster([0, 1, 2], &[]);
    cluster.call_command::<()>(&callee, Command::Pause);
    let expected_count = cluster.count_runs(&callee) + cluster.send_large_calls(&caller, &callee);
    cluster.move_to_small_disks(&callee);
    cluster.run_checked_rounds(200);
    for destination in [1, 2] {
        let status = cluster.start_move(GroupId(0), build_order(build_scope(&callee), destination));
        expect_failed_move(&mut cluster, &status, "resume that service");
    }
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.move_service(&callee, 1);
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), expected_count);
    cluster.finish_test();
}

impl Cluster {
    /// Awaits three calls to the paused `callee`, which must end at their start deadline.
    #[track_caller]
    fn expect_expired_calls(&mut self, caller: &str, callee: &str, padding_bytes: u32) {
        let deadline = self.time.add_ms(500);
        let parameters =
            Parameters { callee, call_count: 3, padding_bytes, start_deadline: Some(deadline), ..Default::default() };
        let id = self.submit_guest_update(caller, "send_calls", parameters);
        while self.time < deadline {
            assert!(!self.outcomes.contains_key(&id), "the calls have ended before their start deadline");
            self.run_rounds(1);
        }
        self.run_rounds(10);
        assert!(self.outcomes.contains_key(&id), "a call has outlasted its start deadline");
        assert_eq!(
            CallCounts::from_outcome(&self.wait_for_outcome(id)),
            CallCounts { accepted: 3, ..Default::default() }
        );
    }
}

#[test]
fn deferred_and_held_calls_are_rejected_at_their_start_deadline() {
    let (mut cluster, [callee, caller, _]) = start_cluster([0, 1, 2], &[0]);
    let expected_count = cluster.count_runs(&callee) + cluster.fill_paused_queue(&caller, &callee) + 3;
    let start_deadline = Some(cluster.time.add_ms(3_600_000));
    let timely_call = Parameters { callee: &callee, is_one_way: true, start_deadline, ..Default::default() };
    for destination in [2, 0, 1] {
        cluster.expect_expired_calls(&caller, &callee, 0);
        cluster.run_guest_update(&caller, "send_calls", timely_call);
        cluster.move_service(&caller, destination);
    }
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), expected_count);
    assert!((0..3).all(|group| cluster.count_keys(group, 0x73..0x74) == 0));
    cluster.finish_test();
}

#[test]
fn expiry_of_all_declined_calls_ends_their_deferral() {
    let (mut cluster, [callee, neighbour, caller]) = start_cluster([0, 0, 1], &[0]);
    cluster.fill_storage(&neighbour);
    cluster.fill_paused_queue(&caller, &neighbour);
    cluster.call_command::<()>(&callee, Command::Pause);
    let key_count = cluster.count_keys(1, 0x39..0x3a);
    cluster.expect_expired_calls(&caller, &callee, VALUE_BYTES);
    assert_eq!(cluster.count_keys(1, 0x39..0x3a), key_count);
    let id = cluster.submit_action(GroupId(0), Some(OWNER), Action::Delete(callee.parse().unwrap()));
    cluster.wait_for_reply::<()>(id);
    cluster.call_command::<()>(&neighbour, Command::Resume);
    cluster.finish_test();
}

#[test]
fn forced_deletion_rejects_no_later_call_in_place_of_an_expired_arriving_call() {
    let (mut cluster, [_, parent]) = start_cluster([0, 1], &[]);
    let child = cluster.deploy_child(&parent, 1);
    cluster.call_command::<()>(&child, Command::Pause);
    cluster.send_large_calls(&parent, &child);
    let calls = Parameters { callee: &child, call_count: 3, ..Default::default() };
    let start_deadline = Some(cluster.time.add_ms(5_000));
    let id = cluster.submit_guest_update(&parent, "send_calls", Parameters { start_deadline, ..calls });
    cluster.move_to_small_disks(&child);
    assert!(!cluster.outcomes.contains_key(&id));
    assert_eq!(CallCounts::from_outcome(&cluster.wait_for_checked_outcome(id)).replied, 0);
    cluster.groups[1].is_down = true;
    cluster.call_command::<()>(&child, Command::ForceDelete);
    let id = cluster.submit_deploy(&child, compute_guest_digest(), ());
    cluster.wait_for_reply::<serde::de::IgnoredAny>(id);
    cluster.groups[1].is_down = false;
    cluster.run_rounds(5);
    let id = cluster.submit_guest_update(&parent, "send_calls", calls);
    cluster.expect_all_replies(id, 3);
    cluster.finish_test();
}

/// Returns a cluster whose group 1 is down and keeps a call that group 0 has declined, after moves of the paused callee to `destinations`.
fn move_callee_of_declined_call(destinations: &[u16]) -> (Cluster, [String; 2]) {
    let (mut cluster, [callee, neighbour, caller, ..]) = start_cluster([0, 0, 1, 2, 3], &[0]);
    // The first move between two groups needs all groups.
    [2, 3, 2, 0].into_iter().for_each(|destination| cluster.move_service(&callee, destination));
    cluster.send_declined_call(&caller, &callee, &neighbour);
    cluster.groups[1].is_down = true;
    cluster.set_group_capacity(0, 4 * CAPACITY_BYTES);
    cluster.call_command::<()>(&neighbour, Command::Resume);
    destinations.iter().for_each(|destination| cluster.move_service(&callee, *destination));
    (cluster, [caller, callee])
}

const MOVE_SEQUENCES: [&[u16]; 5] = [&[2], &[2, 3], &[2, 0], &[2, 3, 2], &[2, 0, 2, 3]];

#[test]
fn declined_call_of_a_third_group_prevents_an_unforced_deletion_after_moves() {
    for destinations in MOVE_SEQUENCES {
        let (mut cluster, [_, callee]) = move_callee_of_declined_call(destinations);
        let (host, previous_count) = (cluster.find_host(&callee).unwrap(), cluster.count_runs(&callee));
        for round in 0..30 {
            cluster.groups[1].is_down = round < 10;
            let id = cluster.submit_action(host, Some(OWNER), Action::Delete(callee.parse().unwrap()));
            assert!(
                !is_replied(&cluster.wait_for_checked_outcome(id)),
                "round {round} after moves to {destinations:?}"
            );
        }
        cluster.call_command::<()>(&callee, Command::Resume);
        cluster.drain_work();
        assert_eq!(cluster.count_runs(&callee), previous_count + 1);
        let id = cluster.submit_action(host, Some(OWNER), Action::Delete(callee.parse().unwrap()));
        cluster.wait_for_reply::<()>(id);
        assert!((0..4).all(|group| cluster.count_keys(group, 0x39..0x3a) == 0));
        cluster.finish_test();
    }
}

#[test]
fn forced_deletion_discards_the_declined_call_of_a_third_group_after_moves() {
    for destinations in MOVE_SEQUENCES {
        let (mut cluster, [caller, callee]) = move_callee_of_declined_call(destinations);
        cluster.call_command::<()>(&callee, Command::ForceDelete);
        let id = cluster.submit_deploy(&callee, compute_guest_digest(), ());
        cluster.wait_for_reply::<serde::de::IgnoredAny>(id);
        cluster.run_rounds(10);
        cluster.groups[1].is_down = false;
        cluster.drain_work();
        cluster.send_small_calls(&caller, &callee, 3);
        cluster.drain_work();
        assert_eq!(cluster.count_runs(&callee), 3, "after moves to {destinations:?}");
        cluster.finish_test();
    }
}
