//! One test for each kind of bytes that can fill the disks.

use super::*;
use crate::identity::submit_keyed;
use crate::moves::{build_order, build_scope};

/// Their replies or arguments exceed [`CAPACITY_BYTES`].
const CALL_COUNT: u32 = 200;

fn build_fan_out(callee: &str) -> Parameters<'_> {
    Parameters { callee, call_count: CALL_COUNT, value_bytes: VALUE_BYTES, ..Default::default() }
}

#[track_caller]
fn expect_full_disks(cluster: &mut Cluster, status: &MoveStatus) {
    let phase = cluster.describe_move(status).phase;
    assert!(matches!(&phase, MovePhase::Failed(cause) if cause.contains("the disks of")), "{phase:?}");
}

#[test]
fn replies_after_an_await_wait_for_a_group_without_quorum() {
    let (mut cluster, [callee, caller]) = start_cluster([0, 1], &[0]);
    let parameters = Parameters { callee_delay_ms: 500, ..build_fan_out(&callee) };
    let id = cluster.submit_guest_update(&caller, "send_calls", parameters);
    cluster.run_checked_rounds(10);
    cluster.groups[1].is_down = true;
    cluster.run_checked_rounds(200);
    assert!(cluster.write_value(&callee, 0));
    assert_eq!(cluster.groups[0].replica.executor.get_next_work_time(), None);
    cluster.groups[1].is_down = false;
    cluster.expect_all_replies(id, CALL_COUNT);
    cluster.finish_test();
}

#[test]
fn calls_of_a_moved_caller_wait_for_its_previous_group() {
    let (mut cluster, [callee, caller, _]) = start_cluster([0, 1, 2], &[0]);
    cluster.call_command::<()>(&callee, Command::Pause);
    let id = cluster.submit_guest_update(&caller, "send_calls", build_fan_out(&callee));
    cluster.move_service(&caller, 2);
    cluster.run_checked_rounds(20);
    cluster.groups[1].is_down = true;
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.run_checked_rounds(200);
    assert!(cluster.write_value(&callee, 0));
    cluster.groups[1].is_down = false;
    cluster.expect_all_replies(id, CALL_COUNT);
    cluster.count_runs(&callee);
    cluster.finish_test();
}

/// The expected failure of space-1. The caller suspends for 5 s before it takes the 40 MB of responses.
#[test]
#[should_panic(expected = "accepted local calls have failed with StorageFull")]
fn accepted_local_calls_on_small_disks_get_their_replies() {
    let (mut cluster, [caller, callee]) = start_cluster([0, 0], &[0]);
    let parameters =
        Parameters { call_count: 4000, value_bytes: 10_000, caller_delay_ms: 5000, ..build_fan_out(&callee) };
    let id = cluster.submit_guest_update(&caller, "send_calls", parameters);
    let counts = CallCounts::from_outcome(&cluster.wait_for_checked_outcome(id));
    let failed_count = counts.failed_after_commit + counts.failed_before_commit;
    assert_eq!(failed_count, 0, "accepted local calls have failed with StorageFull: {counts:?}");
}

#[test]
fn untaken_responses_beyond_the_disks_fail_after_their_commit() {
    for (callee_group, call_count, value_bytes) in [(1, CALL_COUNT, VALUE_BYTES), (0, 4000, 10_000)] {
        let (mut cluster, [caller, callee]) = start_cluster([0, callee_group], &[0]);
        let previous_count = cluster.count_runs(&callee);
        let parameters = Parameters { call_count, value_bytes, caller_delay_ms: 5000, ..build_fan_out(&callee) };
        let id = cluster.submit_guest_update(&caller, "send_calls", parameters);
        cluster.run_checked_rounds(150);
        assert!(cluster.write_value(&caller, 0));
        let counts = CallCounts::from_outcome(&cluster.wait_for_checked_outcome(id));
        assert!(counts.replied * value_bytes > 16 << 20, "{counts:?}");
        assert_eq!(counts.replied + counts.failed_after_commit, call_count);
        assert_eq!(cluster.count_runs(&callee), previous_count + call_count);
        cluster.finish_test();
    }
}

#[test]
fn large_replies_after_an_await_and_their_copies_leave_the_reserve() {
    for attempt_count in [1, 6] {
        let (mut cluster, services) = start_cluster([0; 4], &[0]);
        cluster.fill_storage(&services[0]);
        let parameters = Parameters { value_bytes: VALUE_BYTES, callee_delay_ms: 500, ..Default::default() };
        let ids = Vec::from_iter((0..100 * attempt_count).map(|index| {
            let call = parameters.build_call(&services[index % 4], "serve_call");
            match attempt_count {
                1 => cluster.submit_action(GroupId(0), Some(USER), Action::Update(call)),
                _ => submit_keyed(&mut cluster, USER, &format!("key{}", index % 100), &call),
            }
        }));
        let outcomes = Vec::from_iter(ids.into_iter().map(|id| cluster.wait_for_checked_outcome(id)));
        assert!(outcomes.iter().any(is_replied));
        for (index, outcome) in outcomes.iter().enumerate() {
            if index < 100 {
                assert!(is_replied(outcome) || expect_failure(outcome) == (FailureReason::StorageFull, true));
            } else {
                assert!(
                    [&outcomes[index % 100], &RequestOutcome::Unknown(UnknownReason::Overloaded)].contains(&outcome)
                );
            }
        }
        assert!(is_replied(&cluster.run_guest_update(&services[0], "delete_value", Parameters::default())));
        cluster.finish_test();
    }
}

#[test]
fn writes_of_one_block_count_against_each_other() {
    let (mut cluster, services) = start_cluster([0; 4], &[0]);
    cluster.call_command::<()>(&services[0], Command::Pause);
    let parameters = Parameters { call_count: 75, padding_bytes: VALUE_BYTES, ..build_fan_out(&services[0]) };
    let ids = services[1..]
        .iter()
        .map(|caller| cluster.submit_guest_update(caller, "send_calls", Parameters { is_one_way: true, ..parameters }));
    let outcomes = Vec::from_iter(ids).into_iter().map(|id| cluster.wait_for_checked_outcome(id));
    assert_eq!(outcomes.filter(is_replied).count(), 1);
    cluster.call_command::<()>(&services[0], Command::Resume);
    cluster.finish_test();
}

#[test]
fn calls_to_a_paused_service_are_queued_on_full_disks_and_then_run() {
    let (mut cluster, [callee, neighbour, caller, other_caller]) = start_cluster([0, 0, 1, 2], &[0]);
    cluster.fill_storage(&neighbour);
    let previous_count = cluster.count_runs(&callee);
    cluster.call_command::<()>(&callee, Command::Pause);
    let small_call = Parameters { callee: &neighbour, ..Default::default() };
    let mut ids = Vec::new();
    for padding_bytes in [0, 2 * VALUE_BYTES] {
        let parameters = Parameters { callee: &callee, call_count: 100, padding_bytes, ..Default::default() };
        ids.push(cluster.submit_guest_update(&caller, "send_calls", parameters));
        cluster.run_checked_rounds(200);
        // The queued calls delay no call to another service, not even from their source.
        for service in [&caller, &other_caller] {
            let id = cluster.submit_guest_update(service, "send_calls", small_call);
            cluster.expect_all_replies(id, 1);
        }
    }
    cluster.call_command::<()>(&callee, Command::Resume);
    // One large call exhausts the window.
    ids.into_iter().zip([100, 1]).for_each(|(id, count)| cluster.expect_all_replies(id, count));
    assert_eq!(cluster.count_runs(&callee), previous_count + 101);
    cluster.finish_test();
}

#[test]
fn local_calls_to_paused_services_leave_space_for_growth() {
    let (mut cluster, [caller, neighbour, callees @ ..]) = start_cluster([0; 4], &[0]);
    let mut expected_counts = callees.each_ref().map(|callee| cluster.count_runs(callee));
    callees.iter().for_each(|callee| cluster.call_command::<()>(callee, Command::Pause));
    for index in 0..CALL_COUNT as usize {
        let callee = &callees[index % 2];
        let parameters =
            Parameters { callee, call_count: 1, padding_bytes: VALUE_BYTES, is_one_way: true, ..Default::default() };
        let outcome = cluster.run_guest_update(&caller, "send_calls", parameters);
        if is_replied(&outcome) {
            expected_counts[index % 2] += CallCounts::from_outcome(&outcome).accepted;
        } else {
            assert_eq!(expect_failure(&outcome), (FailureReason::StorageFull, false));
            assert!(index >= 30, "call {index} is within the share");
        }
    }
    assert!(cluster.write_value(&neighbour, 0));
    callees.iter().for_each(|callee| cluster.call_command::<()>(callee, Command::Resume));
    cluster.drain_work();
    assert_eq!(callees.each_ref().map(|callee| cluster.count_runs(callee)), expected_counts);
    cluster.finish_test();
}

#[test]
fn full_groups_that_keep_the_windows_of_each_other_exhausted_finish_all_calls() {
    let (mut cluster, services) = start_cluster([0, 1], &[0, 1]);
    let mut expected_counts = services.each_ref().map(|service| cluster.count_runs(service));
    services.iter().for_each(|service| _ = cluster.fill_storage(service));
    for _ in 0..1000 {
        let ids = [0, 1].map(|index| {
            let parameters = Parameters { padding_bytes: VALUE_BYTES, ..build_fan_out(&services[index]) };
            cluster.submit_guest_update(&services[1 - index], "send_calls", parameters)
        });
        for (id, expected_count) in ids.into_iter().zip(&mut expected_counts) {
            let outcome = cluster.wait_for_checked_outcome(id);
            if !is_replied(&outcome) {
                assert_eq!(expect_failure(&outcome), (FailureReason::StorageFull, false));
                continue;
            }
            let counts = CallCounts::from_outcome(&outcome);
            assert_eq!(counts.replied + counts.failed_after_commit, counts.accepted, "{counts:?}");
            *expected_count += counts.accepted;
        }
        if expected_counts.iter().all(|count| *count > 90) {
            assert_eq!(services.each_ref().map(|service| cluster.count_runs(service)), expected_counts);
            return cluster.finish_test();
        }
    }
    panic!("only {expected_counts:?} calls have run");
}

#[test]
fn deletions_on_full_disks_drop_a_snapshot_and_free_their_space() {
    let (mut cluster, [service]) = start_cluster([0], &[0]);
    let value_count = cluster.fill_storage(&service);
    let snapshot: SnapshotDescription =
        cluster.call_command(&service, Command::StartExport { allows_incomplete: false });
    for key in 0..value_count {
        assert!(is_replied(&cluster.run_guest_update(
            &service,
            "delete_value",
            Parameters { key, ..Default::default() }
        )));
        if [0, value_count - 1].contains(&key) {
            let inspection =
                Inspection::ReadSnapshot { service: service.parse().unwrap(), id: snapshot.id, cursor: Bytes::new() };
            let id = cluster.submit_action(GroupId(0), Some(OWNER), Action::Inspect(inspection));
            assert_eq!(is_replied(&cluster.wait_for_checked_outcome(id)), key == 0);
        }
    }
    cluster.run_checked_rounds(2400);
    assert!(cluster.fill_storage(&service) > value_count * 3 / 4);
    cluster.finish_test();
}

#[test]
fn move_fails_if_its_idempotency_keys_exceed_the_disks_of_the_destination() {
    for is_offer_complete in [true, false] {
        let (mut cluster, [neighbour, service]) = start_cluster([0, 1], &[0]);
        (0..10).for_each(|key| assert!(cluster.write_value(&service, key)));
        let order = build_order(build_scope(&service), 0);
        let status = (!is_offer_complete).then(|| {
            let status = cluster.start_move(GroupId(1), order.clone());
            cluster.wait_for_move(&status, |status| status.phase == MovePhase::Copying)
        });
        let call = Parameters { value_bytes: VALUE_BYTES, ..Default::default() }.build_call(&service, "serve_call");
        let ids = Vec::from_iter((0..CALL_COUNT).map(|key| submit_keyed(&mut cluster, USER, &key.to_string(), &call)));
        ids.into_iter().for_each(|id| assert!(is_replied(&cluster.wait_for_checked_outcome(id))));
        let status = status.unwrap_or_else(|| cluster.start_move(GroupId(1), order));
        cluster.run_checked_rounds(3000);
        expect_full_disks(&mut cluster, &status);
        assert_eq!(cluster.describe_move(&status).copied_bytes == 0, is_offer_complete);
        assert!(cluster.write_value(&neighbour, 0));
        cluster.finish_test();
    }
}

#[test]
fn service_leaves_full_disks_with_all_its_idempotency_keys() {
    const REDUCED_CAPACITY_BYTES: u64 = CAPACITY_BYTES * 7 / 8;
    // The keys are most of the state, so a second copy of them does not fit.
    for (key_count, value_bytes) in [(3_000, 4_000), (60, VALUE_BYTES)] {
        let (mut cluster, [service, neighbour, _]) = start_cluster([0, 0, 1], &[0]);
        let call = Parameters { value_bytes, ..Default::default() }.build_call(&service, "serve_call");
        let run_keyed_calls = |cluster: &mut Cluster| {
            for keys in Vec::from_iter(0..key_count).chunks(key_count / 20) {
                let ids = Vec::from_iter(keys.iter().map(|key| submit_keyed(cluster, OWNER, &key.to_string(), &call)));
                ids.into_iter().for_each(|id| assert!(is_replied(&cluster.wait_for_checked_outcome(id))));
                // The outcomes of the requests expire, and merges remove them.
                if cluster.route_name(&service) == GroupId(0) {
                    cluster.time = cluster.time.add_ms(1_000);
                    cluster.run_checked_rounds(1_000);
                }
            }
            let id = cluster.submit_query(&service, "get_runs", ());
            decode_counters::<1>(&cluster.wait_for_checked_outcome(id))
        };
        let run_count = run_keyed_calls(&mut cluster);
        cluster.fill_storage(&neighbour);
        // Another program takes the reserve.
        cluster.set_group_capacity(0, REDUCED_CAPACITY_BYTES);
        let status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
        for round in 0..30_000 {
            if round % 100 == 0 && cluster.describe_move(&status).has_ended() {
                break;
            }
            cluster.run_checked_rounds(1);
            let used_bytes = cluster.groups[0].replica.file_system.get_used_bytes();
            assert!(used_bytes + LOG_BYTES <= REDUCED_CAPACITY_BYTES, "the directory has {used_bytes} bytes");
        }
        assert_eq!(cluster.describe_move(&status).phase, MovePhase::Finished, "{key_count} keys");
        assert_eq!(run_keyed_calls(&mut cluster), run_count);
        cluster.finish_test();
    }
}

#[test]
fn moves_fail_before_their_mirrored_writes_fill_the_disks_of_either_group() {
    for small_group in [0, 1] {
        let (mut cluster, [first, second, _]) = start_cluster([0, 0, 1], &[small_group]);
        let statuses = [&first, &second].map(|service| {
            (0..10).for_each(|key| assert!(cluster.write_value(service, key)));
            let order = MoveOrder { max_bytes_per_second: 300_000, ..build_order(build_scope(service), 1) };
            let status = cluster.start_move(GroupId(0), order);
            cluster.wait_for_move(&status, |status| status.copied_bytes > VALUE_BYTES.into())
        });
        cluster.groups[1].is_down = true;
        // These keys precede the cursor of the copy. Overwrites fill the source, and new values the destination.
        (0..200).for_each(|index| {
            _ = cluster.write_value([&first, &second][index % 2], (small_group * index * 256) as u32)
        });
        // The destination inducts the whole backlog before the source learns of a refusal.
        cluster.groups[1].is_down = false;
        for _ in 0..100 {
            let slices = cluster.pull_slices(GroupId(1));
            cluster.run_block(1, Some(ssc_execution::Payload { slices, ..Default::default() }));
        }
        cluster.run_checked_rounds(200);
        statuses.iter().for_each(|status| expect_full_disks(&mut cluster, status));
        assert!(cluster.write_value(&first, 10));
        cluster.finish_test();
    }
}

#[test]
fn handoff_waits_for_space_in_the_destination_and_needs_space_in_the_source() {
    let (mut cluster, [service, callee]) = start_cluster([0, 1], &[0]);
    let parameters = Parameters { call_count: 75, caller_delay_ms: 30_000, ..build_fan_out(&callee) };
    let id = cluster.submit_guest_update(&service, "send_calls", parameters);
    cluster.run_checked_rounds(100);
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
    cluster.run_checked_rounds(100);
    expect_full_disks(&mut cluster, &status);

    cluster.set_group_capacity(0, 1 << 30);
    (0..60).for_each(|key| assert!(cluster.write_value(&callee, key)));
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
    cluster.wait_for_move(&status, |status| status.phase == MovePhase::Installing);
    cluster.set_group_capacity(1, CAPACITY_BYTES);
    cluster.run_checked_rounds(100);
    assert_eq!(cluster.describe_move(&status).phase, MovePhase::Installing);
    cluster.set_group_capacity(1, 1 << 30);
    cluster.expect_all_replies(id, 75);
    cluster.finish_test();
}

#[test]
fn tombstones_of_long_keys_wait_for_the_merges() {
    // The keys ascend, descend or are scattered.
    for (key_step, call_count) in [(1, 2400), (u32::MAX, 2400), (0x9e37_79b9, 2400), (0x9e37_79b9, 500)] {
        let (mut cluster, [service]) = start_cluster([0], &[0]);
        let rows = Parameters { key_step, call_count, padding_bytes: 400, ..Default::default() };
        let mut run_batch = |method: &str, index: u32| {
            is_replied(&cluster.run_guest_update(&service, method, Parameters { key: index * call_count, ..rows }))
        };
        let batch_count = (0..).take_while(|index| run_batch("write_rows", *index)).count() as u32;
        assert!(batch_count * call_count * 400 > 14 << 20);
        assert!((0..batch_count).all(|index| run_batch("delete_rows", index)));
        cluster.finish_test();
    }
}

#[test]
fn held_calls_do_not_delay_the_calls_that_precede_their_fence() {
    let (mut cluster, [local_caller, callee, caller]) = start_cluster([0, 1, 1], &[0]);
    (0..30).for_each(|key| assert!(cluster.write_value(&local_caller, key)));
    let status = cluster.start_move(GroupId(1), build_order(build_scope(&callee), 0));
    cluster.wait_for_move(&status, |status| status.phase == MovePhase::Installing);
    // These calls follow the handoff in its stream, and the next ones are held until that stream has drained.
    let parameters = Parameters { callee: &callee, call_count: 50, padding_bytes: VALUE_BYTES, ..Default::default() };
    let first_id = cluster.submit_guest_update(&caller, "send_calls", parameters);
    cluster.run_checked_rounds(1);
    let second_id = cluster.submit_guest_update(&local_caller, "send_calls", parameters);
    [(first_id, 2), (second_id, 50)].into_iter().for_each(|(id, count)| cluster.expect_all_replies(id, count));
    cluster.count_runs(&callee);
    cluster.finish_test();
}

#[test]
fn held_calls_do_not_delay_the_queue_that_precedes_their_fence() {
    let (mut cluster, [local_caller, callee, caller]) = start_cluster([0, 1, 1], &[0]);
    let previous_count = cluster.count_runs(&callee);
    cluster.call_command::<()>(&callee, Command::Pause);
    let parameters = Parameters { callee: &callee, call_count: 50, padding_bytes: VALUE_BYTES, ..Default::default() };
    let id = cluster.submit_guest_update(&caller, "send_calls", parameters);
    cluster.start_arrival(&callee, 0);
    cluster.groups[1].is_down = true;
    cluster.call_command::<()>(&callee, Command::Resume);
    let held_count: u32 = (0..10).map(|_| cluster.send_one_way_calls(&local_caller, &callee, 10, VALUE_BYTES)).sum();
    assert!(held_count > 0);
    cluster.fill_storage(&local_caller);
    cluster.groups[1].is_down = false;
    cluster.expect_all_replies(id, 50);
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), previous_count + 50 + held_count);
    cluster.finish_test();
}

#[test]
fn handoff_has_its_space_whatever_grows_after_the_offer() {
    for is_offer_complete in [false, true] {
        let (mut cluster, [neighbour, local_caller, service]) = start_cluster([0, 0, 1], &[0]);
        (0..2).for_each(|key| assert!(cluster.write_value(&service, key)));
        let parameters = Parameters { call_count: 50, caller_delay_ms: 60_000, ..build_fan_out(&service) };
        let id = is_offer_complete.then(|| cluster.submit_guest_update(&service, "send_calls", parameters));
        cluster.run_checked_rounds(20);
        let order = MoveOrder { max_bytes_per_second: 10_000, ..build_order(build_scope(&service), 0) };
        let status = cluster.start_move(GroupId(1), order);
        cluster.wait_for_move(&status, |status| status.phase == MovePhase::Copying);
        let id = id.unwrap_or_else(|| cluster.submit_guest_update(&service, "send_calls", parameters));
        // These calls leave space for the rest of the copy, but not for the handoff.
        cluster.call_command::<()>(&neighbour, Command::Pause);
        let calls =
            Parameters { call_count: 90, padding_bytes: VALUE_BYTES, is_one_way: true, ..build_fan_out(&neighbour) };
        assert_eq!(is_replied(&cluster.run_guest_update(&local_caller, "send_calls", calls)), !is_offer_complete);
        cluster.expect_all_replies(id, 50);
        assert_eq!(cluster.describe_move(&status).phase == MovePhase::Finished, is_offer_complete);
        cluster.call_command::<()>(&neighbour, Command::Resume);
        cluster.finish_test();
    }
}

#[test]
fn blocked_calls_of_a_group_without_quorum_take_no_share_from_other_groups() {
    for is_same_callee in [false, true] {
        let (mut cluster, [callee, neighbour, caller, stopped_caller]) = start_cluster([0, 0, 1, 2], &[0]);
        cluster.call_command::<()>(&callee, Command::Pause);
        let parameters = Parameters { call_count: 45, padding_bytes: VALUE_BYTES, ..build_fan_out(&callee) };
        let id = cluster.queue_before_shrinking(&stopped_caller, parameters);
        cluster.run_checked_rounds(30);
        cluster.groups[2].is_down = true;
        cluster.call_command::<()>(&callee, Command::Resume);
        cluster.run_checked_rounds(30);
        // The blocked calls then exceed the remaining space for growth.
        (0..35).for_each(|key| assert!(cluster.write_value(&neighbour, key)));
        // Each block runs only one of these calls, so the second fan-out arrives behind a backlog.
        let parameters =
            Parameters { call_count: 20, ..build_fan_out(if is_same_callee { &callee } else { &neighbour }) };
        let ids = [(); 2].map(|()| {
            let id = cluster.submit_guest_update(&caller, "send_calls", parameters);
            cluster.run_checked_rounds(3);
            assert!(cluster.pull_slices(GroupId(0)).iter().all(|slice| slice.messages.get_encoding().is_empty()));
            id
        });
        ids.into_iter().for_each(|id| cluster.expect_all_replies(id, 20));
        cluster.groups[2].is_down = false;
        cluster.expect_all_replies(id, 45);
        cluster.finish_test();
    }
}

#[test]
fn log_lines_leave_the_reserve_and_the_allowance() {
    let (mut cluster, services) = start_cluster([0; 16], &[0]);
    cluster.fill_storage(&services[0]);
    let lines = Parameters { call_count: 50, value_bytes: 1000, ..Default::default() };
    for service in services.iter().cycle().take(10 * services.len()) {
        assert_eq!(expect_failure(&cluster.run_guest_update(service, "log_and_trap", lines)).0, FailureReason::Trapped);
    }
    let id = cluster.submit_guest_update(
        &services[1],
        "send_calls",
        Parameters { callee: &services[2], ..Default::default() },
    );
    cluster.expect_all_replies(id, 1);
    cluster.finish_test();
}

#[test]
fn calls_that_a_moved_caller_holds_during_an_outage_leave_space_for_their_release() {
    let (mut cluster, [caller, neighbour, store, callee]) = start_cluster([0, 0, 1, 2], &[0, 1]);
    cluster.move_service(&neighbour, 1);
    let mut expected_count = cluster.count_runs(&callee);
    cluster.groups[2].is_down = true;
    let mut parameters = Parameters { callee: &callee, call_count: 1, is_one_way: true, ..Default::default() };
    expected_count += CallCounts::from_outcome(&cluster.run_guest_update(&caller, "send_calls", parameters)).accepted;
    cluster.move_service(&caller, 1);
    (parameters.call_count, parameters.padding_bytes) = (5, VALUE_BYTES);
    let outcomes = [(); 25].map(|()| cluster.run_guest_update(&caller, "send_calls", parameters));
    // Beside the windows of this group and of the unsettled move, the held calls leave space for 53 values.
    let value_count = cluster.fill_storage(&store);
    assert!(value_count > 50, "{value_count} values fit");
    expected_count += outcomes.iter().map(|outcome| CallCounts::from_outcome(outcome).accepted).sum::<u32>();
    cluster.groups[2].is_down = false;
    cluster.run_checked_rounds(400);
    assert_eq!(cluster.count_runs(&callee), expected_count);
    assert!((value_count..=70).all(|key| cluster.write_value(&store, key)));
    cluster.finish_test();
}

#[test]
fn calls_that_a_moved_caller_holds_on_large_disks_are_few_enough_for_one_block_to_release() {
    let (mut cluster, [caller, neighbour, callees @ ..]) = start_cluster([0, 0, 2, 2, 2, 2, 2, 2, 2, 2], &[]);
    cluster.move_service(&neighbour, 1);
    let mut expected_counts = callees.each_ref().map(|callee| cluster.count_runs(callee));
    cluster.groups[2].is_down = true;
    let mut send_calls = |cluster: &mut Cluster, call_count, padding_bytes| -> u32 {
        let counts =
            callees.each_ref().map(|callee| cluster.send_one_way_calls(&caller, callee, call_count, padding_bytes));
        expected_counts.iter_mut().zip(counts).for_each(|(expected_count, count)| *expected_count += count);
        counts.iter().sum()
    };
    send_calls(&mut cluster, 1, 0);
    cluster.move_service(&caller, 1);
    cluster.run_checked_rounds(1000 / BLOCK_INTERVAL_MS);
    let held_count: u32 = (0..6).map(|_| send_calls(&mut cluster, 10, VALUE_BYTES)).sum();
    let held_mib = (held_count * VALUE_BYTES) >> 20;
    assert!((62..68).contains(&held_mib), "the hold has accepted {held_mib} MiB");
    cluster.groups[2].is_down = false;
    cluster.run_checked_rounds(400);
    assert_eq!(callees.each_ref().map(|callee| cluster.count_runs(callee)), expected_counts);
    assert_eq!(cluster.send_one_way_calls(&caller, &callees[0], 10, VALUE_BYTES), 10);
}

#[test]
fn service_leaves_full_disks_with_its_waiting_invocations() {
    let (mut cluster, [store, service, _]) = start_cluster([0, 0, 1], &[0]);
    let ids = Vec::from_iter((0..200).map(|key| {
        let parameters = Parameters { key, value_bytes: 15_000, caller_delay_ms: 50_000, ..Default::default() };
        cluster.submit_guest_update(&service, "write_later", parameters)
    }));
    cluster.fill_storage(&store);
    // Another program takes the reserve.
    cluster.set_group_capacity(0, CAPACITY_BYTES * 3 / 4);
    cluster.run_rounds(50_000 / BLOCK_INTERVAL_MS);
    let waiting_count = ids.iter().filter(|id| !cluster.outcomes.contains_key(id)).count();
    assert!(waiting_count > 150, "{waiting_count} invocations wait");
    cluster.move_service(&service, 1);
    ids.into_iter().for_each(|id| assert!(is_replied(&cluster.wait_for_outcome(id))));
}
