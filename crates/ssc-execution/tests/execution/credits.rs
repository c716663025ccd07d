//! Backpressure, and the isolation of healthy groups from a group without quorum.

use ssc_sdk::{CallError, Refusal};
use ssc_types::*;

use crate::harness::*;

type Results = Vec<Result<u64, CallError>>;

fn count_accepted(results: &Results) -> usize {
    results.iter().filter(|result| !matches!(result, Err(CallError::Refused(_)))).count()
}

#[test]
fn excess_calls_are_refused_at_the_sender() {
    let limits = Limits { callee_credit_count: 100, ..build_limits() };
    let (mut cluster, [caller, light_caller, callee]) = Cluster::with_services(limits, [0, 0, 1]);
    assert_eq!(cluster.call_update::<u32>(&caller, "get_credit", (&callee,)), 40);
    cluster.groups[1].is_down = true;
    let heavy = cluster.submit_update(&caller, "append_to_all", ([&callee], 100));
    let light = cluster.submit_update(&light_caller, "append_to_all", ([&callee], 5));
    assert_eq!(cluster.call_update::<u32>(&caller, "get_credit", (&callee,)), 0);
    cluster.groups[1].is_down = false;
    let results: Results = cluster.wait_for_reply(heavy);
    assert!(results[..40].iter().all(Result::is_ok));
    assert!(results[40..].iter().all(|result| *result == Err(CallError::Refused(Refusal::NoCredit))));
    assert_eq!(count_accepted(&cluster.wait_for_reply(light)), 5);
    assert_eq!(cluster.list_lines(&callee).len(), 45);
    cluster.finish_test();
}

/// The expected failure of slow-destination. The destination that takes all calls is the control.
#[test]
#[should_panic(expected = "at half of the speed")]
fn calls_to_a_group_that_cannot_keep_up_wait_for_at_most_a_second() {
    for is_slow in [false, true] {
        let (mut cluster, [caller, callee]) = Cluster::with_services(build_limits(), [0, 1]);
        cluster.max_slice_bytes = if is_slow { 1 } else { usize::MAX };
        let mut max_lag_ms = 0;
        for round in 0..10_000 / BLOCK_INTERVAL_MS {
            cluster.groups[1].is_down = is_slow && round % 2 == 1;
            cluster.submit_update(&caller, "append_to_all", ([&callee], 1));
            cluster.run_rounds(1);
            let streams = cluster.groups[0].replica.executor.list_streams(cluster.time);
            max_lag_ms = streams.iter().map(|stream| stream.lag_ms).fold(max_lag_ms, u64::max);
        }
        let speed = if is_slow { "half of the speed" } else { "full speed" };
        assert!(max_lag_ms <= 1000, "at {speed}, a call waits for {max_lag_ms} ms");
    }
}

#[test]
fn dropped_refused_calls_count_as_one_way_failures_but_dropped_refused_sleeps_do_not() {
    let (mut cluster, [caller, callee]) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.groups[1].is_down = true;
    cluster.call_update::<Result<(), Refusal>>(&caller, "send_one_way", (&callee, "record_caller")).unwrap();
    cluster.run_rounds(2 * cluster.registry.limits.acknowledgement_timeout_ms / BLOCK_INTERVAL_MS);
    cluster.call_update::<Result<(), Refusal>>(&caller, "sleep_with_result", (&callee, "list_lines", 0)).unwrap();
    assert_eq!(cluster.call_query::<u64>(&caller, "get_one_way_failure_count", ()), 1);
    // The method reads the refusal of its call, and drops a sleep that is refused for its duration.
    assert_eq!(cluster.call_update::<Option<u64>>(&caller, "call_with_timeout", (&callee, 0, u64::MAX)), None);
    assert_eq!(cluster.call_query::<u64>(&caller, "get_one_way_failure_count", ()), 1);
    cluster.groups[1].is_down = false;
    cluster.finish_test();
}

#[test]
fn one_way_failures_are_counted_for_the_caller() {
    let (mut cluster, [caller, local, remote]) = Cluster::with_services(build_limits(), [0, 0, 1]);
    for callee in [&local, &remote] {
        for method in ["record_caller", "missing_method", "recurse_forever"] {
            cluster.call_update::<Result<(), Refusal>>(&caller, "send_one_way", (callee, method)).unwrap();
        }
    }
    cluster.run_rounds(10);
    let counts = [&caller, &local].map(|name| cluster.call_update::<u64>(name, "get_one_way_failure_count", [0; 0]));
    assert_eq!(counts, [4, 0]);
    cluster.finish_test();
}

#[test]
fn waiting_for_credit_delivers_everything_in_order_through_an_outage() {
    let limits = Limits { callee_credit_count: 20, ..build_limits() };
    let (mut cluster, [caller, local, remote]) = Cluster::with_services(limits, [0, 0, 1]);
    for callee in [&local, &remote] {
        let id = cluster.submit_update(&caller, "send_with_credit", (callee, 300));
        cluster.run_rounds(5);
        cluster.groups[1].is_down = true;
        cluster.run_rounds(10_000 / BLOCK_INTERVAL_MS);
        cluster.groups[1].is_down = false;
        assert!(cluster.wait_for_reply::<Result<u32, Refusal>>(id).unwrap() > 0);
        cluster.drain_work();
        assert!(cluster.list_lines(callee).into_iter().eq((0..300).map(|index| index.to_string())));
    }
    cluster.finish_test();
}

#[test]
fn waiters_are_bounded_and_time_out() {
    let limits = Limits { callee_credit_count: 2, max_credit_waiter_count: 4, ..build_limits() };
    let (mut cluster, [caller, callee]) = Cluster::with_services(limits, [0, 1]);
    cluster.groups[1].is_down = true;
    let ids = [(); 3].map(|()| cluster.submit_update(&caller, "send_with_credit", (&callee, 5)));
    let start_time = cluster.time;
    assert_eq!(cluster.wait_for_reply::<Result<u32, Refusal>>(ids[2]), Err(Refusal::NoCredit));
    assert_eq!(cluster.time.get_ms_since(start_time), BLOCK_INTERVAL_MS);
    for id in &ids[..2] {
        assert_eq!(cluster.wait_for_reply::<Result<u32, Refusal>>(*id), Err(Refusal::GroupUnavailable));
    }
    assert!(cluster.time.get_ms_since(start_time) >= 60_000);
    cluster.groups[1].is_down = false;
    cluster.finish_test();
}

#[test]
fn calls_that_wait_on_a_dead_group_leave_credit_for_a_healthy_callee() {
    let limits = Limits { callee_credit_count: 600, ..build_limits() };
    let (mut cluster, [profile, payments, dead]) = Cluster::with_services(limits, [0, 1, 2]);
    cluster.groups[2].is_down = true;
    let mut ids = Vec::new();
    for _ in 0..400 {
        ids.push(cluster.submit_update(&profile, "count_hops", ([&payments, &dead],)));
        cluster.run_rounds(1);
    }
    assert_eq!(cluster.call_update::<Result<u32, CallError>>(&profile, "count_hops", ([&payments],)), Ok(1));
    cluster.groups[2].is_down = false;
    let results: Vec<Result<u32, CallError>> = ids.into_iter().map(|id| cluster.wait_for_reply(id)).collect();
    assert!(results[..120].iter().all(|result| *result == Ok(2)));
    assert!(results[120..].iter().all(|result| *result == Err(CallError::Refused(Refusal::GroupUnavailable))));
    cluster.drain_work();
    assert_eq!(cluster.call_update::<Result<u32, CallError>>(&profile, "count_hops", ([&payments, &dead],)), Ok(2));
    cluster.finish_test();
}

#[test]
fn idle_sender_detects_a_dead_group_but_its_own_stall_refuses_nothing() {
    let (mut cluster, [caller, callee]) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.groups[1].is_down = true;
    cluster.submit_update(&caller, "count_hops", ([&callee],));
    cluster.run_rounds(1);
    cluster.time = cluster.time.add_ms(60_000);
    assert!(cluster.call_update::<u32>(&caller, "get_credit", (&callee,)) > 0);
    cluster.run_rounds(5000 / BLOCK_INTERVAL_MS);
    assert_eq!(cluster.groups[0].replica.executor.get_next_work_time(), None);
    cluster.time = cluster.time.add_ms(60_000);
    assert_eq!(cluster.call_update::<u32>(&caller, "get_credit", (&callee,)), 0);
    cluster.groups[1].is_down = false;
    cluster.finish_test();
}

#[test]
fn call_cycles_with_full_windows_finish() {
    let limits = Limits {
        callee_credit_count: 12,
        group_credit_count: 12,
        max_unacknowledged_response_bytes: 1,
        ..build_limits()
    };
    let (mut cluster, names) = Cluster::with_services(limits, [0, 1, 2]);
    let submit_cycle = |start: usize| {
        let route: Vec<_> = names.iter().cycle().skip(start + 1).take(9).collect();
        cluster.submit_update(&names[start % 3], "count_hops", (route,))
    };
    for id in (0..30).map(submit_cycle).collect::<Vec<_>>() {
        let result: Result<u32, CallError> = cluster.wait_for_reply(id);
        assert!(matches!(result, Ok(9) | Err(CallError::Refused(Refusal::NoCredit))), "{result:?}");
    }
    cluster.finish_test();
}

#[test]
fn unacknowledged_responses_stop_only_the_calls_of_that_group() {
    let limits = Limits { max_unacknowledged_response_bytes: 1, max_block_fuel: 50_000, ..build_limits() };
    let (mut cluster, [stalled, healthy, callee]) = Cluster::with_services(limits, [0, 1, 2]);
    let id = cluster.submit_update(&stalled, "append_to_all", ([&callee], 40));
    cluster.run_rounds(2);
    cluster.groups[0].is_down = true;
    cluster.run_rounds(5000 / BLOCK_INTERVAL_MS);
    assert_eq!(cluster.groups[2].replica.executor.get_next_work_time(), None);
    assert_eq!(count_accepted(&cluster.call_update(&healthy, "append_to_all", ([&callee], 3))), 3);
    assert!(cluster.list_lines(&callee).len() < 20);
    cluster.groups[0].is_down = false;
    assert_eq!(count_accepted(&cluster.wait_for_reply(id)), 40);
    cluster.finish_test();
}

#[test]
fn reservation_does_not_admit_a_larger_call() {
    let limits = Limits { callee_credit_bytes: 400_000, ..build_limits() };
    let (mut cluster, [caller, callee]) = Cluster::with_services(limits, [0, 1]);
    cluster.groups[1].is_down = true;
    let ids = [(); 20].map(|()| cluster.submit_update(&caller, "send_reserved", (&callee, 0, 50_000)));
    let results = ids.map(|id| cluster.wait_for_reply::<Result<(), Refusal>>(id));
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 2, "the window has 100,000 bytes");
    cluster.groups[1].is_down = false;
    cluster.finish_test();
}

#[test]
fn examining_waiters_costs_fuel() {
    let limits = Limits { callee_credit_count: 20, ..build_limits() };
    let (mut cluster, [caller, callee]) = Cluster::with_services(limits, [0, 1]);
    cluster.groups[1].is_down = true;
    (0..1000).for_each(|_| _ = cluster.submit_update(&caller, "send_with_credit", (&callee, 1)));
    cluster.run_rounds(5);
    cluster.call_query::<u64>(&caller, "get_line_count", ());
    assert!(cluster.groups[0].statistics.fuel_used > 1000, "{:?}", cluster.groups[0].statistics);
}

#[test]
fn suspended_invocations_and_their_untaken_results_are_bounded_per_service() {
    let limits = Limits { max_suspended_bytes: 200_000, ..build_limits() };
    let (mut cluster, [sleeper, other, callee]) = Cluster::with_services(limits, [0, 0, 1]);
    let ids = [(); 500].map(|()| cluster.submit_update(&sleeper, "append_after_sleep", ("", 1000)));
    assert_eq!(expect_failure(&cluster.wait_for_outcome(ids[499])), (FailureReason::LimitExceeded, false));
    assert_eq!(cluster.call_update::<u64>(&other, "append_after_sleep", ("", 0)), 1);
    assert_eq!(cluster.wait_for_reply::<u64>(ids[0]), 1);
    cluster.drain_work();

    cluster.call_update::<u64>(&callee, "append", ("x".repeat(100_000),));
    let id = cluster.submit_update(&sleeper, "sleep_with_result", (&callee, "list_lines", 1000));
    cluster.run_rounds(10);
    let outcome = cluster.run_update(&sleeper, "append_after_sleep", ("", 0));
    assert_eq!(expect_failure(&outcome), (FailureReason::LimitExceeded, false));
    assert_eq!(cluster.wait_for_reply::<Result<(), Refusal>>(id), Ok(()));
    cluster.call_update::<u64>(&sleeper, "append_after_sleep", ("", 0));
    cluster.finish_test();
}

#[test]
fn new_invocations_of_other_services_fail_no_started_invocation() {
    let limits = Limits { max_suspended_bytes: 200_000, ..build_limits() };
    let (mut cluster, [first, second, third, callee]) = Cluster::with_services(limits, [0, 0, 0, 1]);
    cluster.groups[1].is_down = true;
    let ids = [(); 500].map(|()| cluster.submit_update(&first, "join_with_timeout", (&callee, 1, 1000)));
    cluster.run_rounds(5);
    for name in [&second, &third] {
        let ids = [(); 500].map(|()| cluster.submit_update(name, "append_after_sleep", ("", 5000)));
        assert_eq!(expect_failure(&cluster.wait_for_outcome(ids[499])), (FailureReason::LimitExceeded, false));
    }
    assert!(!cluster.wait_for_reply::<bool>(ids[0]));
    for &id in &ids[1..] {
        let outcome = cluster.wait_for_outcome(id);
        if matches!(outcome, RequestOutcome::Completed(CallOutcome::Failed(_))) {
            assert_eq!(expect_failure(&outcome), (FailureReason::LimitExceeded, false));
        }
    }
    cluster.groups[1].is_down = false;
    cluster.finish_test();
}

#[test]
fn untaken_result_is_no_growth_of_its_invocation() {
    let limits = Limits { max_suspended_bytes: 200_000, ..build_limits() };
    let (mut cluster, [caller, callee]) = Cluster::with_services(limits, [0, 1]);
    cluster.call_update::<u64>(&callee, "append", ("x".repeat(150_000),));
    cluster.groups[1].is_down = true;
    let id = cluster.submit_update(&caller, "poll_with_result", (&callee, "list_lines", 20));
    cluster.run_rounds(500 / BLOCK_INTERVAL_MS);
    cluster.groups[1].is_down = false;
    cluster.run_rounds(10);
    let outcome = cluster.run_update(&caller, "append_after_sleep", ("", 0));
    assert_eq!(expect_failure(&outcome), (FailureReason::LimitExceeded, false));
    assert_eq!(cluster.wait_for_reply::<Result<(), Refusal>>(id), Ok(()));
    cluster.finish_test();
}

#[test]
fn ended_invocation_keeps_no_slots_for_answered_calls() {
    let (mut cluster, [caller, live, dead]) = Cluster::with_services(build_limits(), [0, 1, 2]);
    cluster.groups[2].is_down = true;
    let peers = [vec![&live; 2000], vec![&dead]].concat();
    cluster.submit_update(&caller, "append_to_all", (peers, 1));
    let id = cluster.submit_delete(&caller);
    cluster.wait_for_reply::<()>(id);
    cluster.run_rounds(20);
    let mut record_bytes = 0;
    let mut add_record = |_: &[u8], value: &[u8]| {
        record_bytes += value.len();
        std::ops::ControlFlow::Continue(())
    };
    cluster.groups[0].replica.executor.get_tree().scan(&[0x33], &[0x35], Direction::Forward, &mut add_record).unwrap();
    assert!((1..200).contains(&record_bytes), "{record_bytes} bytes for one open call");
    cluster.groups[2].is_down = false;
    cluster.finish_test();
}
