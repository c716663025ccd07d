//! Calls to other services and groups during a backlog on full disks.

use super::*;

const PROBE_COUNT: usize = 10;
const MAX_PROBE_ROUND_COUNT: u64 = 6;

#[test]
fn blocked_calls_delay_no_probe_throughout_a_backlog_from_another_group() {
    // Each block runs few of the small calls, and at most one of the large ones. Either kind fills the window.
    let small_calls =
        Parameters { call_count: 300, padding_bytes: 400, value_bytes: 20_000, is_one_way: true, ..Default::default() };
    let large_calls =
        Parameters { call_count: 100, padding_bytes: 1800, value_bytes: VALUE_BYTES, ..Default::default() };
    for backlog in [small_calls, large_calls] {
        let (mut cluster, [callee, neighbour, caller, stopped_caller]) = start_cluster([0, 0, 1, 2], &[0]);
        cluster.call_command::<()>(&callee, Command::Pause);
        let parameters = Parameters { callee: &callee, call_count: 45, padding_bytes: VALUE_BYTES, ..large_calls };
        let blocked_id = cluster.queue_before_shrinking(&stopped_caller, parameters);
        cluster.run_checked_rounds(30);
        cluster.groups[2].is_down = true;
        cluster.call_command::<()>(&callee, Command::Resume);
        cluster.run_checked_rounds(30);
        // Writes of the neighbour would leave the callee a lag, with which it precedes the probes in each wave.
        cluster.fill_storage(&callee);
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
fn only_a_stopped_group_becomes_unavailable_while_a_paused_service_has_no_credit() {
    let (mut cluster, [callee, neighbour, caller]) = start_cluster([0, 0, 1], &[0]);
    cluster.fill_storage(&neighbour);
    let expected_counts =
        [cluster.count_runs(&callee) + cluster.fill_paused_queue(&caller, &callee), cluster.count_runs(&neighbour) + 3];
    let send_call = |cluster: &mut Cluster| {
        let accepted_count = cluster.send_one_way_calls(&caller, &neighbour, 1, 0);
        cluster.run_checked_rounds(2 * Limits::default().acknowledgement_timeout_ms / BLOCK_INTERVAL_MS);
        accepted_count
    };
    assert_eq!([(); 2].map(|()| send_call(&mut cluster)), [1, 1]);
    cluster.groups[0].is_down = true;
    assert_eq!([(); 2].map(|()| send_call(&mut cluster)), [1, 0]);
    cluster.groups[0].is_down = false;
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.drain_work();
    assert_eq!([&callee, &neighbour].map(|service| cluster.count_runs(service)), expected_counts);
    cluster.finish_test();
}

impl Cluster {
    fn count_blocks_until_outcome(&mut self, id: RequestId) -> u64 {
        let block_count = (1..2000).find(|_| {
            self.run_checked_rounds(1);
            self.outcomes.contains_key(&id)
        });
        block_count.expect("the call has no outcome")
    }
}

#[test]
fn large_transaction_on_small_disks_delays_no_other_call() {
    let (mut cluster, [writer, probe]) = start_cluster([0, 0], &[0]);
    // The first transactions start the merges that the later ones wait for.
    for _ in 0..8 {
        let parameters = Parameters { key_step: 1, call_count: 15, value_bytes: VALUE_BYTES, ..Default::default() };
        assert!(is_replied(&cluster.run_guest_update(&writer, "write_rows", parameters)));
        let id = cluster.submit_guest_update(&probe, "send_calls", Parameters { callee: &probe, ..Default::default() });
        let block_count = cluster.count_blocks_until_outcome(id);
        assert!(block_count <= 50, "a call waits {block_count} blocks after a large transaction of its neighbour");
    }
}

#[test]
fn backlogs_of_large_deletions_fit_small_disks_and_delay_no_other_call() {
    let (mut cluster, [writers @ .., probe]) = start_cluster([0; 7], &[0]);
    let rows = Parameters { key_step: 0x9e37_79b9, call_count: 2400, padding_bytes: 400, ..Default::default() };
    let batches =
        (0..).map(|index| (&writers[index as usize % 6], Parameters { key: index * rows.call_count, ..rows }));
    let batches =
        batches.take_while(|(writer, rows)| is_replied(&cluster.run_guest_update(writer, "write_rows", *rows)));
    let batches = Vec::from_iter(batches);
    assert!(batches.len() >= 2 * writers.len());
    let ids =
        Vec::from_iter(batches.iter().map(|(writer, rows)| cluster.submit_guest_update(writer, "delete_rows", *rows)));
    let mut block_counts = Vec::new();
    while !ids.iter().all(|id| cluster.outcomes.contains_key(id)) {
        let id = cluster.submit_guest_update(&probe, "send_calls", Parameters { callee: &probe, ..Default::default() });
        block_counts.push(cluster.count_blocks_until_outcome(id));
    }
    // The first probe follows the first deletion of each writer, whose size nothing predicts.
    assert!(block_counts.len() > 1 && block_counts[1..].iter().all(|count| *count <= 50), "{block_counts:?}");
    assert!(ids.into_iter().all(|id| is_replied(&cluster.wait_for_checked_outcome(id))));
    cluster.finish_test();
}
