//! Moves that do not happen, and the service that keeps running.

use serde::de::IgnoredAny;
use ssc_types::*;

use super::*;

const INCOMING_TABLE: u8 = 0x4b;
use crate::registry::{build_payload, sign_change};

#[test]
fn invalid_and_unauthorized_orders_are_rejected() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
    let (order, slots) = (build_order(build_scope(&services[0]), 1), MoveScope::Slots { first: 0, last: 9 });
    for (sender, action, expected_reason) in [
        (USER, Action::StartMove(order.clone()), RejectionReason::NotAuthorized),
        (USER, Action::PermitMove(order.scope.clone()), RejectionReason::NotAuthorized),
        (OWNER, Action::StartMove(build_order(slots, 1)), RejectionReason::NotAuthorized),
        (get_operator(), Action::PermitMove(MoveScope::Slots { first: 1, last: 0 }), RejectionReason::InvalidRequest),
        (OWNER, Action::StartMove(build_order(order.scope.clone(), 2)), RejectionReason::InvalidRequest),
        (
            OWNER,
            Action::StartMove(MoveOrder { max_bytes_per_second: 0, ..order.clone() }),
            RejectionReason::InvalidRequest,
        ),
    ] {
        let id = cluster.submit_action(GroupId(0), Some(sender), action);
        assert_eq!(expect_rejection(&cluster.wait_for_outcome(id)), expected_reason);
    }
    let status = decode_reply(&cluster.run_as_operator(GroupId(0), Action::StartMove(order)));
    expect_failed_move(&mut cluster, &status, "no owner or operator has permitted");
    cluster.finish_move_test(&services);
}

#[test]
fn destination_without_space_refuses_the_offer_or_the_copy() {
    let limits = Limits { group_storage_bytes: TEST_SERVICE.len() as u64 + 500_000, ..build_limits() };
    let (mut cluster, services) = Cluster::with_services(limits, [0, 1]);
    let set_blob = |cluster: &mut Cluster, index: usize, bytes: usize| {
        cluster.call_update::<Option<Bytes>>(&services[index], "replace_blob", (Bytes::from(vec![1; bytes]),))
    };
    let order = MoveOrder { max_bytes_per_second: 300_000, ..build_order(build_scope(&services[0]), 1) };
    cluster.call_update::<IgnoredAny>(&services[0], "emit_events", ("event", 1, 5));
    cluster.run_update(&services[0], "append_and_fail", ("logged", false, true));
    set_blob(&mut cluster, 0, 300_000);
    let status = cluster.start_move(GroupId(0), order.clone());
    cluster.wait_for_move(&status, |status| status.phase == MovePhase::Copying);
    set_blob(&mut cluster, 1, 300_000);
    expect_failed_move(&mut cluster, &status, "exceed the storage capacity of the group");

    let status = cluster.start_move(GroupId(0), order);
    expect_failed_move(&mut cluster, &status, "exceed the storage capacity of the group");
    assert_eq!(cluster.describe_move(&status).copied_bytes, 0);

    set_blob(&mut cluster, 1, 0);
    cluster.move_service(&services[0], 1);
    assert_eq!(set_blob(&mut cluster, 0, 0).unwrap().len(), 300_000);
    cluster.finish_move_test(&services);
}

#[test]
fn service_runs_while_its_move_waits_for_a_group_and_after_its_cancellation() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 2]);
    let order = MoveOrder { max_bytes_per_second: 300_000, ..build_order(build_scope(&services[0]), 1) };
    cluster.groups[2].is_down = true;
    let status = cluster.start_move(GroupId(0), order.clone());
    cluster.wait_for_move(&status, |status| status.phase == MovePhase::Waiting(GroupId(2)));
    cluster.groups[2].is_down = false;
    cluster.wait_for_move(&status, |status| status.phase == MovePhase::Copying);
    assert_eq!(cluster.start_move(GroupId(0), order.clone()).id, status.id);
    cluster.groups[1].is_down = true;
    cluster.wait_for_move(&status, |status| status.phase == MovePhase::Waiting(GroupId(1)));
    assert_eq!(cluster.call_update::<Result<u32, ssc_sdk::CallError>>(&services[1], "count_hops", (&services,)), Ok(2));

    let outcome = cluster.run_as_operator(GroupId(0), Action::StartMove(build_order(order.scope.clone(), 2)));
    assert_eq!(expect_rejection(&outcome), RejectionReason::Conflict);
    cluster.move_service(&services[0], 0);
    expect_failed_move(&mut cluster, &status, "cancelled");
    cluster.groups[1].is_down = false;
    cluster.drain_work();
    assert_eq!(cluster.route_name(&services[0]), GroupId(0));
    cluster.finish_move_test(&services);
}

#[test]
fn rollback_of_either_group_at_any_step_leaves_no_call_without_a_response() {
    let mut stayed_count = 0;
    for (round_count, restored_group) in (0..24).zip([0, 1].into_iter().cycle()) {
        let (mut cluster, [service, _, caller]) = Cluster::with_services(build_limits(), [0, 1, 2]);
        let height = cluster.groups[restored_group].replica.executor.get_header().height;
        cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
        let mut ids = Vec::new();
        for round in 0..round_count + 10 {
            ids.push(cluster.submit_update(&caller, "count_hops", ([&service, &caller, &service],)));
            cluster.run_rounds(1);
            if round == round_count {
                cluster.restore_group(restored_group, height);
                let peers = vec![GroupId(1 - restored_group as u16), GroupId(2)];
                let change = RegistryChange::RepairStreams { group: GroupId(restored_group as u16), peers };
                let repair = sign_change(&cluster.registry, change);
                (0..3).for_each(|group| cluster.run_block(group, Some(build_payload(&[&repair]))));
            }
        }
        cluster.drain_work();
        ids.into_iter().for_each(|id| _ = cluster.wait_for_reply::<IgnoredAny>(id));
        (0..3).for_each(|group| {
            assert_eq!(cluster.count_keys(group, 0x61..0x65) + cluster.count_keys(group, 0x4b..0x4d), 0)
        });
        stayed_count += u32::from(cluster.groups[0].replica.executor.get_routes().unwrap().get_starts().len() == 3);
    }
    assert!((13..24).contains(&stayed_count), "the source kept the service in {stayed_count} of 24 runs");
}

#[test]
fn queued_calls_count_in_the_offer_and_survive_disks_that_fill_after_it() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1, 2]);
    let [_, callee, caller] = &services;
    cluster.set_capacity(8 << 20);
    cluster.call_command::<()>(callee, Command::Pause);
    let text = "x".repeat(200_000);
    let ids = Vec::from_iter((0..45).map(|_| {
        cluster.run_rounds(2);
        cluster.submit_update(caller, "forward", (callee, "append_and_fail", (&text, false, false)))
    }));
    cluster.run_rounds(10);
    let order = build_order(build_scope(callee), 0);
    let status = cluster.start_move(GroupId(1), order.clone());
    expect_failed_move(&mut cluster, &status, "the disks of the group are full");

    cluster.set_capacity(1 << 30);
    let status = cluster.start_move(GroupId(1), order);
    cluster.wait_for_handoff(callee);
    cluster.set_capacity(8 << 20);
    cluster.run_rounds(100);
    assert_eq!(cluster.find_host(callee), Some(GroupId(0)));
    assert!(cluster.groups[0].replica.executor.get_tree().get_file_bytes() < 7 << 20);
    cluster.set_capacity(1 << 30);
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    cluster.call_command::<()>(callee, Command::Resume);
    for id in ids {
        let result: Result<Result<(), String>, ssc_sdk::CallError> = cluster.wait_for_reply(id);
        assert_eq!(result.map(|reply| reply.unwrap_err().len()), Ok(text.len()));
    }
    cluster.finish_move_test(&services);
}

#[test]
fn cancellation_of_a_part_of_a_move_is_rejected() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
    let slots = MoveScope::Slots { first: 0, last: Slot::MAX };
    let order = MoveOrder { max_bytes_per_second: 100_000, ..build_order(slots.clone(), 1) };
    let status = cluster.start_move(GroupId(0), order);
    for destination in [0, 1] {
        let order = build_order(build_scope(&services[0]), destination);
        let outcome = cluster.run_as_operator(GroupId(0), Action::StartMove(order));
        assert_eq!(expect_rejection(&outcome), RejectionReason::Conflict);
        assert!(!format!("{outcome:?}").contains("cancel it by a move"), "{outcome:?}");
    }
    cluster.start_move(GroupId(0), build_order(slots, 0));
    expect_failed_move(&mut cluster, &status, "cancelled");
    cluster.finish_move_test(&services);
}

#[test]
fn added_group_that_never_starts_delays_no_move() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.add_unstarted_group();
    assert_eq!(cluster.groups[0].replica.executor.get_registry().groups.len(), 3);
    [1, 0].into_iter().for_each(|destination| cluster.move_service(&services[0], destination));
    for (peer, expected) in [(1, true), (2, false), (3, false)] {
        let outcome = cluster.run_as_operator(GroupId(0), Action::Inspect(Inspection::HasReceivedFrom(GroupId(peer))));
        assert_eq!(decode_reply::<bool>(&outcome), expected, "group {peer}");
    }
}

#[test]
fn pending_upgrade_of_the_destination_discards_a_copy_only_if_no_handoff_can_follow() {
    let (group, release) = (GroupId(1), Release { protocol_version: PROTOCOL_VERSION + 1, fingerprint: "0".into() });
    let mut finished_count = 0;
    for round_count in 0..30 {
        let (mut cluster, [service, _]) = Cluster::with_services(Limits::default(), [0, 1]);
        let lines = vec!["x".repeat(200_000); 4];
        lines.iter().for_each(|line| _ = cluster.call_update::<u64>(&service, "append", (line,)));
        let status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
        cluster.run_rounds(round_count);
        // The source goes as far as its receipts allow, and the destination sees none of that before its upgrade.
        cluster.stalled_stream = Some((GroupId(0), group));
        cluster.run_rounds(20);
        let changes = vec![
            RegistryChange::ChangeMembers(MemberChange::new(group, 0)),
            RegistryChange::UpgradeGroup { group, epoch: 0, release: release.clone() },
        ];
        let record =
            ssc_crypto::sign_changes(&cluster.registry, changes, &[ssc_crypto::SigningKey::from_seed(OPERATOR_SEED)]);
        cluster.run_block(1, Some(crate::registry::build_payload(&[&record])));
        let is_handed_off = cluster.find_host(&service) != Some(GroupId(0));
        assert!(
            is_handed_off || cluster.count_keys(1, INCOMING_TABLE..INCOMING_TABLE + 1) == 0,
            "round_count = {round_count}"
        );
        cluster.stalled_stream = None;
        match cluster.wait_for_move(&status, MoveStatus::has_ended).phase {
            MovePhase::Finished => finished_count += 1,
            phase => assert!(format!("{phase:?}").contains("being upgraded"), "{phase:?}"),
        }
        assert_eq!(cluster.call_update::<u64>(&service, "append", ("last",)), 5, "round_count = {round_count}");
    }
    assert!((2..28).contains(&finished_count), "{finished_count} moves have finished");
}
