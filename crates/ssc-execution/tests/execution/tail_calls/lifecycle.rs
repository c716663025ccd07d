//! Until its response, a tail call counts as a suspended invocation of the forwarder, except for upgrades.

use super::*;
use crate::diagnostics::{list_invocations, run_abort};
use crate::identity::submit_keyed;

const COUNTER: &[u8] = include_bytes!("../../../../../examples/modules/counter.wasm");

/// Returns a cluster of four groups in which a tail call waits for its paused callee.
fn start_blocked_call() -> (Cluster, [String; 3], RequestId) {
    let (mut cluster, [names @ .., _]) = Cluster::with_services(build_limits(), [0, 1, 2, 3]);
    cluster.call_command::<()>(&names[2], Command::Pause);
    let id = cluster.submit_tail_call(&names, "value", "append", ("text",));
    cluster.run_rounds(3);
    (cluster, names, id)
}

#[track_caller]
fn finish_blocked_call(mut cluster: Cluster, callee: &str, id: RequestId) {
    cluster.call_command::<()>(callee, Command::Resume);
    assert_eq!(cluster.wait_for_reply::<Forwarded<u64>>(id), Ok(("value".into(), Ok(1))));
    assert_eq!(cluster.list_lines(callee), ["text"]);
    cluster.finish_tail_call_test();
}

/// Returns the ID of the only invocation of `forwarder`.
fn find_tail_call(cluster: &mut Cluster, forwarder: &str) -> u64 {
    let [report] = &list_invocations(cluster, forwarder)[..] else { panic!("expected one invocation") };
    let InvocationProgress::Suspended { id, waits, .. } = &report.progress else { panic!("{report:?}") };
    assert_eq!(report.method.as_ref().unwrap().as_str(), "make_tail_call");
    assert!(matches!(waits[..], [InvocationWait::Call { group: GroupId(2), .. }]), "{waits:?}");
    *id
}

#[test]
fn tail_call_is_listed_and_prevents_a_deletion_and_a_complete_export() {
    let (mut cluster, [_, forwarder, callee], id) = start_blocked_call();
    find_tail_call(&mut cluster, &forwarder);
    let deletion = cluster.submit_action(GroupId(1), Some(OWNER), Action::Delete(forwarder.parse().unwrap()));
    assert_eq!(expect_rejection(&cluster.wait_for_outcome(deletion)), RejectionReason::Conflict);
    let export = cluster.run_command(&forwarder, Command::StartExport { allows_incomplete: false });
    assert_eq!(expect_rejection(&export), RejectionReason::Conflict);
    finish_blocked_call(cluster, &callee, id);
}

#[test]
fn abort_and_forced_deletion_fail_the_forwarder_as_committed_and_its_call_still_runs() {
    for is_deletion in [false, true] {
        let (mut cluster, [_, forwarder, callee], id) = start_blocked_call();
        if is_deletion {
            cluster.call_command::<()>(&forwarder, Command::ForceDelete);
        } else {
            let invocation = find_tail_call(&mut cluster, &forwarder);
            decode_reply::<()>(&run_abort(&mut cluster, OWNER, &forwarder, invocation));
        }
        let Err(CallError::Failed(failure)) = cluster.wait_for_reply::<Forwarded<u64>>(id) else {
            panic!("no failure")
        };
        assert_eq!((failure.reason, failure.has_committed), (ssc_sdk::FailureReason::Aborted, true));
        cluster.call_command::<()>(&callee, Command::Resume);
        cluster.drain_work();
        assert_eq!((cluster.list_lines(&callee).concat(), cluster.count_shortcut_replies()), ("text".into(), 0));
        cluster.finish_tail_call_test();
    }
}

#[test]
fn abort_after_the_shortcut_changes_nothing_for_the_caller() {
    // The caller takes the reply before or after the response.
    for sleep_ms in [0, 1000] {
        let (mut cluster, [caller, forwarder, callee]) = Cluster::with_services(build_limits(), [0, 1, 2]);
        cluster.stalled_stream = Some((GroupId(2), GroupId(1)));
        let arguments = (sleep_ms, &forwarder, "make_tail_call", ("value", &callee, "append", ("text",)));
        let id = cluster.submit_update(&caller, "make_late_tail_call", arguments);
        cluster.run_rounds(5);
        let invocation = find_tail_call(&mut cluster, &forwarder);
        decode_reply::<()>(&run_abort(&mut cluster, OWNER, &forwarder, invocation));
        let reply: Result<((), Forwarded<u64>), ()> = cluster.wait_for_reply(id);
        assert_eq!(reply, Ok(((), Ok(("value".into(), Ok(1))))));
        cluster.run_rounds(2);
        assert_eq!(cluster.describe_moved_service(&caller).errors, ErrorCounts::default());
        cluster.finish_tail_call_test();
    }
}

#[test]
fn incompatible_upgrade_does_not_wait_for_a_tail_call() {
    let (mut cluster, [_, forwarder, callee], id) = start_blocked_call();
    let module = cluster.upload_module(COUNTER);
    let upgrade = cluster.submit_forced_deploy(&forwarder, module, ());
    cluster.wait_for_reply::<serde::de::IgnoredAny>(upgrade);
    cluster.time = cluster.time.add_ms(2 * cluster.registry.limits.reclaim_delay_ms);
    (0..5).for_each(|_| _ = find_tail_call(&mut cluster, &forwarder));
    finish_blocked_call(cluster, &callee, id);
}

#[test]
fn response_follows_the_moves_of_all_three_services() {
    for moved_indices in [&[0][..], &[1], &[2], &[0, 1, 2]] {
        let (mut cluster, names, id) = start_blocked_call();
        moved_indices.iter().for_each(|index| cluster.move_service(&names[*index], 3));
        finish_blocked_call(cluster, &names[2], id);
    }
}

#[test]
fn caller_moves_between_the_shortcut_and_the_response() {
    for sleep_ms in [0, 5000] {
        let limits = Limits { acknowledgement_timeout_ms: 100_000, ..build_limits() };
        let (mut cluster, [caller, forwarder, callee, _]) = Cluster::with_services(limits, [0, 1, 2, 3]);
        cluster.stalled_stream = Some((GroupId(2), GroupId(1)));
        let arguments = (sleep_ms, &forwarder, "make_tail_call", ("value", &callee, "append", ("text",)));
        let id = cluster.submit_update(&caller, "make_late_tail_call", arguments);
        cluster.run_rounds(5);
        cluster.move_service(&caller, 3);
        let reply: Result<((), Forwarded<u64>), ()> = cluster.wait_for_reply(id);
        assert_eq!(reply, Ok(((), Ok(("value".into(), Ok(1))))));
        cluster.run_rounds(20);
        assert_eq!(cluster.groups[3].statistics.open_call_count, 1);
        cluster.finish_tail_call_test();
    }
}

#[test]
fn retries_of_a_keyed_update_get_the_whole_reply() {
    let (mut cluster, [forwarder, callee]) = Cluster::with_services(build_limits(), [0, 1]);
    let call = build_call(&forwarder, "make_tail_call", ("value", &callee, "append_after_sleep", ("text", 100)));
    let ids = [2, 20, 0].map(|round_count| {
        let id = submit_keyed(&mut cluster, USER, "key", &call);
        cluster.run_rounds(round_count);
        id
    });
    for id in ids {
        assert_eq!(cluster.wait_for_reply::<TailReply<u64>>(id), ("value".into(), Ok(1)));
    }
    assert_eq!(cluster.list_lines(&forwarder), ["value"]);
    cluster.finish_tail_call_test();
}
