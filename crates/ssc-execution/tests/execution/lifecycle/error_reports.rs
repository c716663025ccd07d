//! Failed timers, refusals and discarded responses are counted and logged.

use ssc_sdk::Refusal;

use super::*;

/// Returns a cluster with one orders service in each of two groups.
fn start_pair(limits: Limits) -> (Cluster, [String; 2]) {
    let mut cluster = Cluster::new(2, limits);
    let names = [0, 1].map(|group| cluster.find_name(group, "dev/orders"));
    cluster.deploy_services(&names, ORDERS_V1, ());
    (cluster, names)
}

#[track_caller]
fn assert_logged(cluster: &mut Cluster, service: &str, expected: &str) {
    let query = DiagnosticQuery::Log { service: service.parse().unwrap(), start_index: 0 };
    let id = cluster.submit_action(cluster.route_name(service), Some(OWNER), Action::Diagnose(query));
    let RequestOutcome::Completed(CallOutcome::Replied(page)) = cluster.wait_for_outcome(id) else { panic!("no log") };
    let entries = codec::decode::<LogPage>(&page).unwrap().entries;
    assert!(
        entries.iter().any(|entry| entry.is_failure && entry.text.contains(expected)),
        "{entries:#?} lacks {expected}"
    );
}

#[test]
fn every_timer_that_does_not_succeed_is_reported() {
    let (mut cluster, [service, deleted]) = start_pair(build_limits());
    for (method, id) in [("missing", 0), ("missing", 1), ("ship_order", 0), ("ship_order", 1), ("ship_order", 2)] {
        cluster.submit_update(&service, "schedule_method", (method, id, 100));
    }
    cluster.submit_update(&deleted, "schedule_method", ("ship_order", 2, 100));
    cluster.submit_delete(&deleted);
    cluster.drain_work();
    assert_eq!(cluster.describe_service(&service).errors, ErrorCounts { failed_timer_count: 4, ..Default::default() });
    assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_timer_count), 5);
    let missing = format!("failed timer (2 now, 4 in total): service {service} has no method missing");
    for expected in [&missing, "ship_order: failed: panicked", "ship_order: returned the error planned error"] {
        assert_logged(&mut cluster, &service, expected);
    }
    cluster.finish_test();
}

#[test]
fn refusals_are_reported_and_dropped_ones_are_told_apart() {
    let (mut cluster, [caller, callee]) = start_pair(Limits { callee_credit_count: 100, ..build_limits() });
    cluster.call_command::<()>(&callee, Command::Pause);
    cluster.call_update::<()>(&caller, "drop_calls", (&callee, vec![2; 300]));
    assert!(!cluster.call_update::<bool>(&caller, "await_call", (&callee, 2)));
    assert!(!cluster.call_update::<bool>(&caller, "send_one_way", (&callee, 2)));
    cluster.run_rounds(1000 / BLOCK_INTERVAL_MS);
    assert!(!cluster.call_update::<bool>(&caller, "send_one_way", ("invalid name", 2)));
    let lost_count = 300 - cluster.describe_service(&callee).queued_call_count;
    let expected =
        ErrorCounts { refusal_count: lost_count + 3, discarded_refusal_count: lost_count, ..Default::default() };
    assert_eq!(cluster.describe_service(&caller).errors, expected);
    let line = format!("discarded refusal (260 now, 260 in total): call {callee} ship_order: no credit");
    assert_logged(&mut cluster, &caller, &line);
    assert_logged(&mut cluster, &caller, "263 in total): call invalid name ship_order: the service name");
    cluster.call_update::<()>(&caller, "drop_unsent_call", (&callee,));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.discarded_refusal_count), lost_count + 1);
    cluster.call_command::<()>(&callee, Command::Resume);
    cluster.finish_test();
}

#[test]
fn unread_errors_are_reported_whenever_the_call_is_dropped() {
    let (mut cluster, [caller, callee]) = start_pair(build_limits());
    for peer in [&caller, &callee, "dev/missing"] {
        for id in 0..3 {
            assert!(cluster.call_update::<bool>(&caller, "send_one_way", (peer, id)));
            cluster.call_update::<bool>(&caller, "await_call", (peer, id));
        }
    }
    for expected in
        ["): failed: panicked", "): returned the error planned error", "): rejected: there is no service dev/missing"]
    {
        assert_logged(&mut cluster, &caller, expected);
    }
    for peer in [&caller, &callee, "dev/missing"] {
        [None, Some(500)]
            .into_iter()
            .for_each(|delay_ms| cluster.call_update::<()>(&caller, "drop_calls", (peer, [0, 1, 2], delay_ms)));
    }
    assert_eq!(
        cluster.describe_service(&caller).errors,
        ErrorCounts { discarded_error_count: 21, ..Default::default() }
    );
    assert_eq!(cluster.sum_statistic(|statistics| statistics.discarded_error_count), 21);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_one_way_call_count), 15);
    cluster.finish_test();
}

#[test]
fn transaction_that_drops_large_replies_reads_only_as_many_as_its_fuel_covers() {
    const MAX_FUEL: u64 = 2_000_000;
    let mut cluster = Cluster::new(1, Limits { max_transaction_fuel: MAX_FUEL, ..build_limits() });
    let [caller, callee] = ["dev/caller", "dev/callee"].map(String::from);
    let callee_text = r#"(module (import "ssc" "reply" (func $reply (param i32 i32 i32))) (memory (export "memory") 2)
        (func (export "ssc_update_ship_order") (call $reply (i32.const 0) (i32.const 100000) (i32.const 0))))"#;
    cluster.deploy_services(std::slice::from_ref(&caller), ORDERS_V1, ());
    cluster.deploy_services(std::slice::from_ref(&callee), wat::parse_str(callee_text).unwrap().leak(), ());
    for (call_count, expected_error_count) in [(20, 0), (100, 80)] {
        cluster.call_update::<()>(&caller, "drop_calls", (&callee, vec![2; call_count], Some(3_000)));
        let fuel_used = cluster.groups[0].statistics.fuel_used;
        assert!((MAX_FUEL..2 * MAX_FUEL).contains(&fuel_used), "{call_count} dropped replies took {fuel_used} fuel");
        assert_eq!(cluster.describe_service(&caller).errors.discarded_error_count, expected_error_count);
    }
    assert_logged(&mut cluster, &caller, "(80 now, 80 in total): may be an error");
    cluster.finish_test();
}

#[test]
fn calls_that_wait_for_credit_arrive_once_or_time_out() {
    let limits = Limits { callee_credit_count: 100, max_credit_waiter_count: 100, ..build_limits() };
    let (mut cluster, [caller, callee]) = start_pair(limits);
    cluster.call_command::<()>(&callee, Command::Pause);
    let submit =
        |id: u64| cluster.submit_update(&caller, "expire_with_credit", (&callee, id, id.is_multiple_of(2), 60_000));
    let requests = Vec::from_iter((0..300).map(submit));
    for is_one_way in [false, true] {
        let result: Result<(), CallError> =
            cluster.call_update(&caller, "expire_with_credit", (&callee, 999, is_one_way, 200));
        assert_eq!(result, Err(Refusal::NoCredit.into()));
    }
    cluster.call_command::<()>(&callee, Command::Resume);
    requests.into_iter().for_each(|id| cluster.wait_for_reply::<Result<(), CallError>>(id).unwrap());
    cluster.drain_work();
    let mut ids: Vec<u64> = cluster.call_query(&callee, "list_expired_ids", ());
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(0..300));
    assert_eq!(cluster.describe_service(&caller).errors.discarded_refusal_count, 0);
    cluster.finish_test();
}
