//! The stall timeout of a replica whose log writes are slow.

use super::*;

/// Runs one step. If member 1 has started a log write, it finishes that after `write_latency`.
fn run_slow_step(group: &mut Group, write_latency: Duration) {
    group.run_step();
    if !group.stalled_disk.as_ref().unwrap().1.is_empty() {
        group.run_until(write_latency, |_| false);
        let finish_time = group.get_now();
        for job in group.stalled_disk.replace((1, Vec::new())).unwrap().1 {
            group.replicas[1].handle_job_result(finish_time, job.run());
        }
    }
}

/// Submits a query to member 1. Returns the answer and its latency.
fn run_query(group: &mut Group, write_latency: Duration) -> (ServerMessage, Duration) {
    let (now, request) = (group.get_now(), group.build_query(0));
    group.client_messages.clear();
    group.stalled_disk.get_or_insert((1, Vec::new()));
    group.replicas[1].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
    let find_answer = |group: &Group| {
        let mut messages = group.client_messages.iter().map(|(_, message)| message);
        messages.find(|message| !matches!(message, ServerMessage::Standby)).cloned()
    };
    while find_answer(group).is_none() {
        assert!(group.time < now.monotonic + 60 * SECOND, "the query has no answer");
        run_slow_step(group, write_latency);
    }
    (find_answer(group).unwrap(), group.time - now.monotonic)
}

#[test]
fn queries_are_answered_while_the_log_writes_of_a_block_exceed_the_stall_timeout() {
    let mut group = Group::start();
    // Every quorum needs member 1.
    group.is_dropped = |from, to, _| from == 3 || to == 3;
    // It may decline queries until the view timeout has grown enough for a block.
    while group.get_height(1) == 0 {
        assert!(group.time < 120 * SECOND, "the group certifies no block");
        run_query(&mut group, 2 * SECOND);
    }
    for _ in 0..3 {
        let (answer, latency) = run_query(&mut group, 2 * SECOND);
        assert!(matches!(answer, ServerMessage::Replies(_)) && latency >= 2 * SECOND, "{answer:?} after {latency:?}");
    }
}

#[test]
fn one_slow_log_write_does_not_delay_the_detection_of_an_outage() {
    let mut group = Group::start();
    group.stalled_disk = Some((1, Vec::new()));
    group.commit_blocks(1, 0);
    group.run_until(5 * SECOND, |_| false);
    group.is_dropped = |_, _, _| true;
    let (answer, latency) = run_query(&mut group, SECOND / 10);
    assert!(matches!(answer, ServerMessage::Declined { reason: DeclineReason::Unavailable, .. }), "{answer:?}");
    assert!(latency < 2 * SECOND, "{latency:?}");
}
