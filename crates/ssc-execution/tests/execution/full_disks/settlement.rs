//! The calls that follow a move have reserved space in the new host.

use super::*;
use crate::moves::{build_order, build_scope, expect_failed_move};

impl Cluster {
    /// Returns the groups for which the moves to `group` wait.
    fn list_awaited_groups(&self, group: usize) -> Vec<u16> {
        let streams = self.groups[group].replica.executor.list_streams(self.time).into_iter();
        streams.filter(|stream| stream.unsettled_move_count > 0).map(|stream| stream.peer.0).collect()
    }
}

#[test]
fn name_stays_in_its_new_host_until_a_stopped_group_has_sent_its_calls_there() {
    let (mut cluster, [callee, store, _, caller]) = start_cluster([0, 1, 2, 3], &[0, 1, 2]);
    // The first move between two groups needs all groups.
    [1, 2, 0].into_iter().for_each(|destination| cluster.move_service(&callee, destination));
    cluster.drain_work();
    cluster.call_command::<()>(&callee, Command::Pause);
    let expected_count = cluster.count_runs(&callee) + cluster.send_one_way_calls(&caller, &callee, 10, VALUE_BYTES);
    cluster.groups[3].is_down = true;
    cluster.move_service(&callee, 1);
    let status = cluster.start_move(GroupId(1), build_order(build_scope(&callee), 2));
    let value_count = cluster.fill_storage(&store);
    cluster.run_checked_rounds(200);
    assert_eq!(cluster.describe_move(&status).phase, MovePhase::Waiting(GroupId(3)));
    assert_eq!(cluster.list_awaited_groups(1), [3]);
    let key_range = value_count..value_count + 10;
    assert!(!key_range.clone().all(|key| cluster.write_value(&store, key)));

    cluster.groups[3].is_down = false;
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    assert_eq!(cluster.list_awaited_groups(1), [0; 0]);
    assert!(key_range.into_iter().all(|key| cluster.write_value(&store, key)), "the reservation remains");
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), expected_count);
    cluster.finish_test();
}

#[test]
fn name_keeps_moving_between_large_disks_while_a_group_with_calls_to_it_is_stopped() {
    let (mut cluster, [callee, _, _, caller]) = start_cluster([0, 1, 2, 3], &[]);
    [1, 2, 0, 2, 1, 0].into_iter().for_each(|destination| cluster.move_service(&callee, destination));
    for destinations in [&[1, 0][..], &[1, 2], &[1, 0, 1, 2, 0, 1, 2, 0, 1, 2, 0]] {
        cluster.drain_work();
        let run_count = cluster.count_runs(&callee);
        let expected_count = run_count + cluster.send_one_way_calls(&caller, &callee, 10, VALUE_BYTES);
        cluster.groups[3].is_down = true;
        destinations.iter().for_each(|destination| cluster.move_service(&callee, *destination));
        assert!(cluster.count_runs(&callee) < expected_count, "no call is in transit");
        cluster.groups[3].is_down = false;
        let expected_count = expected_count + cluster.send_one_way_calls(&caller, &callee, 10, 0);
        cluster.drain_work();
        assert_eq!(cluster.count_runs(&callee), expected_count);
        assert!((0..4).all(|group| cluster.list_awaited_groups(group).is_empty()));
    }
    cluster.finish_test();
}

#[test]
fn answer_of_an_earlier_host_changes_no_route_after_the_settlement_request_of_a_later_one() {
    let (mut cluster, [callee, _, caller]) = start_cluster([0, 1, 2], &[]);
    [1, 0].into_iter().for_each(|destination| cluster.move_service(&callee, destination));
    cluster.drain_work();
    let (run_count, hash) = (cluster.count_runs(&callee), callee.parse::<ServiceName>().unwrap().compute_hash());
    // Group 2 refreshes its route, and the answer of group 1 stays in their stream.
    cluster.stalled_stream = Some((GroupId(1), GroupId(2)));
    cluster.move_service(&callee, 1);
    let call_count = cluster.send_one_way_calls(&caller, &callee, 1, 0);
    cluster.run_rounds(10);
    let call_count = call_count + cluster.send_one_way_calls(&caller, &callee, 1, 0);
    cluster.move_service(&callee, 0);
    cluster.run_rounds(10);
    cluster.stalled_stream = None;
    for _ in 0..20 {
        cluster.run_rounds(1);
        assert_eq!(cluster.groups[2].replica.executor.get_routes().unwrap().route_hash(hash), GroupId(0));
    }
    assert_eq!(cluster.count_runs(&callee), run_count + call_count);
    cluster.finish_test();
}

#[test]
fn third_host_reserves_the_grants_of_an_unsettled_move() {
    let value_counts = [true, false].map(|is_settled| {
        let (mut cluster, [callee, _, store, _]) = start_cluster([0, 1, 2, 3], &[0, 1]);
        cluster.set_group_capacity(2, 2 * CAPACITY_BYTES);
        [1, 2, 0].into_iter().for_each(|destination| cluster.move_service(&callee, destination));
        for (destination, is_down) in [(1, !is_settled), (2, true)] {
            cluster.run_checked_rounds(20);
            cluster.groups[3].is_down = is_down;
            cluster.move_service(&callee, destination);
        }
        cluster.fill_storage(&store)
    });
    assert!(value_counts[0] > value_counts[1] + 10, "{value_counts:?}");
}

#[test]
fn sources_whose_grants_exceed_the_disks_of_their_destination_move_in_turn() {
    let (mut cluster, [_, services @ ..]) = start_cluster([0, 1, 2, 3, 4, 5], &[]);
    // Its own windows and those of each source reserve 7.5 MB.
    cluster.set_group_capacity(0, 48 << 20);
    cluster.run_checked_rounds(2);
    let statuses = services.each_ref().map(|service| {
        (0..2).for_each(|key| assert!(cluster.write_value(service, key)));
        let order = MoveOrder { max_bytes_per_second: 200_000, ..build_order(build_scope(service), 0) };
        cluster.start_move(cluster.route_name(service), order)
    });
    for status in &statuses {
        assert_eq!(cluster.wait_for_move(status, MoveStatus::has_ended).phase, MovePhase::Finished);
    }
    // Each source has lowered its grants only for its move.
    cluster.move_service(&services[0], 1);
    cluster.move_service(&services[1], 2);
    cluster.drain_work();
    assert_eq!(cluster.send_one_way_calls(&services[0], &services[1], 50, VALUE_BYTES), 50);
    cluster.finish_test();
}

#[test]
fn move_names_the_stopped_group_for_which_its_destination_keeps_the_space_of_another_move() {
    let (mut cluster, [_, first, second, _]) = start_cluster([0, 1, 2, 3], &[0, 1, 2]);
    for (service, host) in [(&first, 1), (&second, 2)] {
        [0, host].into_iter().for_each(|destination| cluster.move_service(service, destination));
    }
    cluster.drain_work();
    cluster.groups[3].is_down = true;
    cluster.move_service(&first, 0);
    let status = cluster.start_move(GroupId(2), build_order(build_scope(&second), 0));
    cluster.run_checked_rounds(200);
    assert_eq!(cluster.describe_move(&status).phase, MovePhase::Waiting(GroupId(3)));
    cluster.groups[3].is_down = false;
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    cluster.finish_test();
}

#[test]
fn move_fails_if_a_stopped_group_may_use_a_window_that_exceeds_the_destination() {
    let (mut cluster, [_, service, _]) = start_cluster([0, 1, 2], &[0]);
    [0, 1].into_iter().for_each(|destination| cluster.move_service(&service, destination));
    cluster.drain_work();
    cluster.groups[2].is_down = true;
    let status = cluster.start_move(GroupId(1), build_order(build_scope(&service), 0));
    expect_failed_move(&mut cluster, &status, "for the calls that may follow the move");
    let phase = cluster.describe_move(&status).phase;
    assert!(matches!(&phase, MovePhase::Failed(cause) if cause.contains("Group 2 is unavailable")), "{phase:?}");
    cluster.groups[2].is_down = false;
    cluster.run_checked_rounds(20);
    cluster.move_service(&service, 0);
    cluster.finish_test();
}

/// The expected failure of suspects-14.
#[test]
#[should_panic(expected = "Group 2 is unavailable")]
fn empty_service_moves_to_small_disks_while_a_third_group_is_stopped() {
    let (mut cluster, [_, service, _]) = start_cluster([0, 1, 2], &[0]);
    [0, 1].into_iter().for_each(|destination| cluster.move_service(&service, destination));
    cluster.drain_work();
    cluster.groups[2].is_down = true;
    let status = cluster.start_move(GroupId(1), build_order(build_scope(&service), 0));
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
}

#[test]
fn queue_that_follows_a_handoff_waits_in_its_stream_if_the_disks_have_shrunk() {
    let (mut cluster, [store, callee, caller]) = start_cluster([0, 1, 2], &[]);
    (0..60).for_each(|key| assert!(cluster.write_value(&store, key)));
    cluster.call_command::<()>(&callee, Command::Pause);
    let expected_count = cluster.count_runs(&callee) + cluster.send_one_way_calls(&caller, &callee, 120, VALUE_BYTES);
    let status = cluster.start_move(GroupId(1), build_order(build_scope(&callee), 0));
    cluster.wait_for_handoff(&callee);
    cluster.set_group_capacity(0, CAPACITY_BYTES);
    cluster.max_slice_bytes = 1 << 20;
    cluster.run_checked_rounds(100);
    assert_eq!(cluster.describe_move(&status).phase, MovePhase::Installing);
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.wait_until_drained(true);
    assert_eq!(cluster.describe_move(&status).phase, MovePhase::Finished);
    assert_eq!(cluster.count_runs(&callee), expected_count);
    cluster.finish_test();
}

#[test]
fn added_group_that_never_starts_prevents_no_move_to_small_disks() {
    let (mut cluster, [_, service]) = start_cluster([0, 1], &[0]);
    cluster.add_unstarted_group();
    cluster.move_service(&service, 0);
    cluster.run_checked_rounds(5);
    assert_eq!(cluster.list_awaited_groups(0), [0; 0]);
}

#[test]
fn local_calls_that_follow_a_handoff_keep_their_space_until_they_have_arrived() {
    let (mut cluster, [store, callee, caller]) = start_cluster([0, 1, 1], &[0]);
    cluster.call_command::<()>(&callee, Command::Pause);
    let expected_count = cluster.count_runs(&callee) + cluster.send_one_way_calls(&caller, &callee, 60, VALUE_BYTES);
    cluster.start_arrival(&callee, 0);
    cluster.run_checked_rounds(15);
    cluster.groups[1].is_down = true;
    let value_count = cluster.fill_storage(&store);
    cluster.groups[1].is_down = false;
    cluster.wait_until_drained(false);
    assert_eq!(cluster.describe_moved_service(&callee).queued_call_count, 60);
    assert!(value_count > 0, "the calls that have arrived are still reserved");
    assert!(cluster.write_value(&store, value_count), "the reservation remains");
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), expected_count);
    cluster.finish_test();
}
