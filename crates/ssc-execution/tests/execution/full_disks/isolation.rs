//! Calls to other services and groups while a backlog is declined.

use super::*;

const PROBE_COUNT: usize = 10;
const MAX_PROBE_ROUND_COUNT: u64 = 6;

#[test]
fn blocked_calls_delay_no_probe_throughout_a_backlog_from_another_group() {
    // Each block runs few of the small calls, and at most one of the large ones.
    let small_calls = Parameters {
        call_count: 300,
        padding_bytes: 1000,
        value_bytes: 20_000,
        is_one_way: true,
        ..Default::default()
    };
    let large_calls =
        Parameters { call_count: 100, padding_bytes: 30_000, value_bytes: VALUE_BYTES, ..Default::default() };
    for backlog in [small_calls, large_calls] {
        let (mut cluster, [callee, neighbour, caller, stopped_caller]) = start_cluster([0, 0, 1, 2], &[0]);
        cluster.call_command::<()>(&callee, Command::Pause);
        let parameters = Parameters { callee: &callee, call_count: 45, padding_bytes: VALUE_BYTES, ..large_calls };
        let blocked_id = cluster.submit_guest_update(&stopped_caller, "send_calls", parameters);
        cluster.run_checked_rounds(30);
        cluster.groups[2].is_down = true;
        cluster.call_command::<()>(&callee, Command::Resume);
        cluster.run_checked_rounds(30);
        cluster.fill_storage(&neighbour);
        let backlog_id = cluster.submit_guest_update(&caller, "send_calls", Parameters { callee: &callee, ..backlog });
        for index in 0..PROBE_COUNT {
            let probe = Parameters { callee: &neighbour, ..Default::default() };
            // The reply of a probe follows the large replies in their stream, so that case counts calls instead of rounds.
            let previous_count = (!backlog.is_one_way).then(|| cluster.count_runs(&callee));
            let id = cluster.submit_guest_update(&caller, "send_calls", probe);
            cluster.run_checked_rounds(MAX_PROBE_ROUND_COUNT);
            assert!(!backlog.is_one_way || cluster.outcomes.contains_key(&id), "probe {index} waits for the backlog");
            cluster.expect_all_replies(id, 1);
            let run_count = previous_count.map_or(0, |count| cluster.count_runs(&callee) - count);
            assert!(run_count < 10, "probe {index} has waited for {run_count} calls to another service");
        }
        if backlog.is_one_way {
            let outcome = cluster.wait_for_checked_outcome(backlog_id);
            assert_eq!(CallCounts::from_outcome(&outcome).accepted, backlog.call_count);
        } else {
            assert!(!cluster.outcomes.contains_key(&backlog_id), "the backlog has ended before the last probe");
            cluster.expect_all_replies(backlog_id, backlog.call_count);
        }
        cluster.groups[2].is_down = false;
        cluster.expect_all_replies(blocked_id, 45);
        cluster.count_runs(&callee);
        cluster.finish_test();
    }
}

#[test]
fn stopped_group_becomes_unavailable_if_all_its_calls_are_deferred() {
    let (mut cluster, [callee, caller]) = start_cluster([0, 1], &[0]);
    let mut expected_count = cluster.count_runs(&callee);
    cluster.call_command::<()>(&callee, Command::Pause);
    let mut send_calls = |cluster: &mut Cluster, call_count, padding_bytes| {
        let parameters =
            Parameters { callee: &callee, call_count, padding_bytes, is_one_way: true, ..Default::default() };
        let counts = CallCounts::from_outcome(&cluster.run_guest_update(&caller, "send_calls", parameters));
        expected_count += counts.accepted;
        cluster.run_checked_rounds(2 * Limits::default().acknowledgement_timeout_ms / BLOCK_INTERVAL_MS);
        counts.accepted
    };
    assert_eq!(send_calls(&mut cluster, 70, VALUE_BYTES), 70);
    assert_eq!(cluster.groups[0].count_queue_entries("declined_callees"), 1);
    // A running group acknowledges, however long it declines.
    assert_eq!([(); 2].map(|()| send_calls(&mut cluster, 1, 0)), [1, 1]);
    cluster.groups[0].is_down = true;
    assert_eq!([(); 2].map(|()| send_calls(&mut cluster, 1, 0)), [1, 0]);
    cluster.groups[0].is_down = false;
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.drain_work();
    assert_eq!(cluster.count_runs(&callee), expected_count);
    cluster.finish_test();
}
