//! The notice and the copy: their races, their bounds, and forged or outdated ones.

use ssc_execution::Payload;

use super::*;
use crate::induction::build_slice;
use crate::registry::{build_payload, sign_change};

const NOTICE_TAG: u8 = 0;
const COPY_TAG: u8 = 1;

/// The receiver item, and the item of a notice or a copy: its handle, its tag, the group of the callee, the digest and the bytes.
type PartMessage = ((u8, u64, u64), (u8, u32, u8, GroupId, [u8; 16], Bytes));

#[track_caller]
fn expect_index(cluster: &mut Cluster, id: RequestId, expected: u64) {
    assert_eq!(cluster.wait_for_reply::<Forwarded<u64>>(id), Ok(("value".into(), Ok(expected))));
}

#[test]
fn shortcut_saves_the_return_through_the_forwarder() {
    for (groups, expected_round_count) in [([0, 1, 2], 4), ([0, 1, 0], 3), ([0, 0, 1], 3), ([0, 1, 1], 3), ([0; 3], 1)]
    {
        let (mut cluster, names) = Cluster::with_services(build_limits(), groups);
        let id = cluster.submit_tail_call(&names, "value", "append", ("text",));
        assert_eq!(cluster.count_rounds(id), expected_round_count, "{groups:?}");
        expect_index(&mut cluster, id, 1);
        cluster.finish_tail_call_test();
    }
}

#[test]
fn only_the_response_releases_the_credits() {
    let (mut cluster, names) = Cluster::with_services(build_limits(), [0, 1, 2]);
    let id = cluster.submit_tail_call(&names, "value", "append_after_sleep", ("text", 100));
    cluster.run_rounds(3);
    cluster.groups[1].is_down = true;
    expect_index(&mut cluster, id, 1);
    cluster.run_rounds(20);
    assert_eq!([0, 1].map(|index| cluster.groups[index].statistics.open_call_count), [1, 1]);
    cluster.finish_tail_call_test();
}

#[test]
fn caller_gets_one_reply_in_each_order_of_notice_copy_and_response() {
    // The stalled stream to the caller delays the notice and the response, or the copy.
    for (source, stall_round_count, expected_shortcut_count) in [(1, 3, 1), (1, 4, 1), (1, 9, 1), (2, 4, 1), (2, 9, 0)]
    {
        let (mut cluster, names) = Cluster::with_services(build_limits(), [0, 1, 2]);
        cluster.stalled_stream = Some((GroupId(source), GroupId(0)));
        let id = cluster.submit_tail_call(&names, "value", "append", ("text",));
        cluster.run_rounds(stall_round_count);
        cluster.stalled_stream = None;
        cluster.start_round();
        cluster.groups[0].payload.slices.reverse();
        expect_index(&mut cluster, id, 1);
        cluster.drain_work();
        assert_eq!((cluster.count_shortcut_replies(), cluster.outcomes.len()), (expected_shortcut_count, 0));
        cluster.finish_tail_call_test();
    }
}

#[test]
fn parts_count_only_from_the_groups_of_the_forwarder_and_the_callee() {
    const FAULTY_GROUP: GroupId = GroupId(2);
    const CALLEE_GROUP: GroupId = GroupId(3);
    let forgeries = [
        &[(COPY_TAG, CALLEE_GROUP)][..],
        &[(COPY_TAG, FAULTY_GROUP)],
        &[(NOTICE_TAG, CALLEE_GROUP)],
        &[(NOTICE_TAG, FAULTY_GROUP), (COPY_TAG, FAULTY_GROUP)],
    ];
    for (parts, precedes_notice) in forgeries.into_iter().flat_map(|parts| [(parts, false), (parts, true)]) {
        let (mut cluster, names) = Cluster::with_services(build_limits(), [0, 1, CALLEE_GROUP.0]);
        cluster.groups[FAULTY_GROUP.to_index()].is_down = true;
        let id = cluster.submit_tail_call(&names, "value", "append", ("text",));
        cluster.run_rounds(2);
        let mut slices = cluster.pull_slices(GroupId(0));
        let (receiver, (item_tag, handle, _, _, digest, _)): PartMessage =
            codec::decode(slices[0].messages.iter().next().unwrap()).unwrap();
        let bytes = encode_cbor(&Ok::<_, ()>(999));
        let messages =
            parts.iter().map(|(tag, group)| codec::encode(&(receiver, (item_tag, handle, tag, group, digest, &bytes))));
        slices.insert(usize::from(!precedes_notice), build_slice(&cluster.registry, &Vec::from_iter(messages)));
        cluster.run_block(0, Some(Payload { slices, ..Payload::default() }));
        expect_index(&mut cluster, id, 1);
        assert_eq!(cluster.count_shortcut_replies(), 1);
    }
}

#[test]
fn copy_for_a_lost_call_does_not_answer_the_call_that_reuses_its_numbers() {
    // The repair uses sequence numbers of the forwarder's group. With one of these counts, both tail calls have the same one.
    for lost_call_count in 0..3 {
        let (mut cluster, names) = Cluster::with_services(build_limits(), [0, 1, 2]);
        let heights = [0, 1].map(|index| cluster.groups[index].replica.executor.get_header().height);
        for _ in 0..lost_call_count {
            cluster.run_update(&names[1], "await_call", (&names[1], "get_count", ()));
        }
        cluster.submit_tail_call(&names, "value", "append_after_sleep", ("text", 1000));
        cluster.run_rounds(3);
        (0..2).for_each(|index| cluster.restore_group(index, heights[index]));
        let repair = sign_change(
            &cluster.registry,
            RegistryChange::RepairStreams { group: GroupId(1), peers: vec![GroupId(2)] },
        );
        (0..3).for_each(|index| cluster.run_block(index, Some(build_payload(&[&repair]))));
        let id = cluster.submit_tail_call(&names, "value", "append_after_sleep", ("text", 1000));
        // The lost call appends line 1.
        expect_index(&mut cluster, id, 2);
        assert_eq!(cluster.count_shortcut_replies(), 1);
        cluster.finish_tail_call_test();
    }
}

#[test]
fn repair_behind_the_forwarder_gives_its_value_with_an_unknown_outcome() {
    let (mut cluster, names) = Cluster::with_services(build_limits(), [0, 1, 2]);
    let id = cluster.submit_tail_call(&names, "value", "append_after_sleep", ("text", 1000));
    cluster.run_rounds(3);
    let repair =
        sign_change(&cluster.registry, RegistryChange::RepairStreams { group: GroupId(1), peers: vec![GroupId(2)] });
    (0..3).for_each(|index| cluster.run_block(index, Some(build_payload(&[&repair]))));
    let Ok((value, Err(CallError::Failed(failure)))) = cluster.wait_for_reply::<Forwarded<u64>>(id) else {
        panic!("no failure")
    };
    assert_eq!(
        (&*value, failure.reason, failure.has_committed),
        ("value", ssc_sdk::FailureReason::OUTCOME_UNKNOWN, true)
    );
    cluster.finish_tail_call_test();
}

#[test]
fn copies_for_a_group_that_does_not_acknowledge_them_are_bounded() {
    const MAX_RESPONSE_BYTES: u64 = 2000;
    let limits = Limits {
        max_unacknowledged_response_bytes: MAX_RESPONSE_BYTES,
        acknowledgement_timeout_ms: 100_000,
        ..build_limits()
    };
    let (mut cluster, names) = Cluster::with_services(limits, [0, 1, 2]);
    cluster.stalled_stream = Some((GroupId(2), GroupId(0)));
    for index in 1..100 {
        let id = cluster.submit_tail_call(&names, "value", "append", ("text",));
        expect_index(&mut cluster, id, index);
    }
    cluster.stalled_stream = None;
    let slice = cluster.pull_slices(GroupId(0)).pop().unwrap();
    let copy_bytes: u64 = slice.messages.iter().map(|message| message.len() as u64).sum();
    assert!((MAX_RESPONSE_BYTES / 4..MAX_RESPONSE_BYTES / 3).contains(&copy_bytes), "{copy_bytes} bytes");
    cluster.finish_tail_call_test();
}

#[test]
fn stored_targets_are_bounded() {
    const CALL_COUNT: u64 = 4200;
    let (mut cluster, names) = Cluster::with_services(Limits::default(), [0, 1, 2]);
    cluster.call_command::<()>(&names[2], Command::Pause);
    let ids = Vec::from_iter((0..CALL_COUNT).map(|_| cluster.submit_tail_call(&names, "value", "append", ("text",))));
    while cluster.groups[1].statistics.open_call_count < CALL_COUNT {
        cluster.run_rounds(1);
    }
    cluster.run_rounds(1);
    assert_eq!(cluster.count_keys(2, TARGET_TABLE..TARGET_TABLE + 1), 4096);
    cluster.call_command::<()>(&names[2], Command::Resume);
    (1..).zip(ids).for_each(|(index, id)| expect_index(&mut cluster, id, index));
    assert_eq!(cluster.count_shortcut_replies(), 4096);
    cluster.finish_tail_call_test();
}

#[test]
fn group_with_full_disks_stores_no_part() {
    for full_group in [0, 2] {
        let (mut cluster, names) = Cluster::with_services(build_limits(), [0, 1, 2]);
        let id = cluster.submit_tail_call(&names, "value", "get_count", ());
        cluster.run_rounds(1);
        cluster.set_group_capacity(full_group, 1);
        assert_eq!(cluster.wait_for_reply::<Forwarded<Option<u64>>>(id), Ok(("value".into(), Ok(None))));
        assert_eq!(cluster.count_shortcut_replies(), 0);
        cluster.finish_tail_call_test();
    }
}
