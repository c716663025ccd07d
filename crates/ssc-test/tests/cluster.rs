//! The cluster with the committed test service. The tutorial test of `ssc-cli` covers building and typed clients.

use ssc_sdk::{CallError, Caller, Failure, FailureReason, PublicKey, Refusal, Rejection, RejectionReason};
use ssc_test::{DEVELOPER_KEY, GroupId, Module, START_TIME_MS, TestCluster, TestService};

#[derive(ssc_sdk::Value)]
struct Context {
    caller: Caller,
    time_ms: u64,
}

fn read_module() -> Module {
    Module::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/modules/test-service.wasm"))
}

/// Returns a cluster, a service in group 0, and a service in `peer_group` with its name.
fn deploy_pair(peer_group: u16) -> (TestCluster, TestService, TestService, String) {
    let cluster = TestCluster::new(2);
    let service = cluster.deploy(&cluster.find_name("dev/service", GroupId(0)), &read_module(), ());
    let peer_name = cluster.find_name("dev/peer", GroupId(peer_group));
    let peer = cluster.deploy(&peer_name, &read_module(), ());
    (cluster, service, peer, peer_name)
}

#[test]
fn clock_moves_only_on_request_and_timers_run_at_their_due_time() {
    let cluster = TestCluster::new(1);
    let service = cluster.deploy("dev/clock", &read_module(), ());
    let sleep = service.call::<u64>("append_after_sleep", ("sleep", 3_000));
    assert_eq!(service.call::<Result<(), Option<Refusal>>>("set_timers", (86_400_000, false)).get_reply(), Ok(()));
    cluster.advance_time_ms(2_999);
    assert!(sleep.is_pending());
    assert_eq!(service.query::<Context>("get_context", ()).get_reply().time_ms, START_TIME_MS + 2_999);
    cluster.advance_time_ms(86_400_000 - 2_999);
    assert_eq!(service.query::<Vec<String>>("list_lines", ()).get_reply(), ["init", "sleep", "timer"]);
    assert_eq!((sleep.get_reply(), cluster.get_time_ms()), (1, START_TIME_MS + 86_400_000));
}

#[test]
fn upgrade_advances_the_clock_until_its_drain_ends_or_times_out() {
    let counter_module = Module::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/modules/counter.wasm"));
    for (sleep_ms, expected) in [(500, (true, 500)), (3_600_000, (false, 2000))] {
        let cluster = TestCluster::new(1);
        let sleep = cluster.deploy("dev/a", &read_module(), ()).call::<u64>("append_after_sleep", ("sleep", sleep_ms));
        let result = cluster.force_deploy("dev/a", &counter_module, ()).map(drop);
        assert_eq!((result.is_ok(), cluster.get_time_ms() - START_TIME_MS), expected, "{result:?}");
        assert_eq!(sleep.is_pending(), result.is_err());
    }
}

#[test]
fn paused_group_holds_calls_and_requests_for_any_time() {
    let (cluster, service, peer, peer_name) = deploy_pair(1);
    cluster.pause_group(GroupId(1));
    let call_peer = || service.call::<Result<u32, CallError>>("count_hops", ([&peer_name],));
    let (call, request) = (call_peer(), peer.call::<u64>("append", ("text",)));
    cluster.advance_time_ms(3_600_000);
    assert!(call.is_pending() && request.is_pending());
    assert_eq!(call_peer().get_reply(), Err(CallError::Refused(Refusal::GroupUnavailable)));
    cluster.resume_group(GroupId(1));
    assert_eq!((call.get_reply(), request.get_reply(), call_peer().get_reply()), (Ok(1), 1, Ok(1)));
}

#[test]
fn injections_apply_once_in_order_and_run_the_callee_only_if_it_may_have_committed() {
    let build_failure = |has_committed| {
        CallError::Failed(Failure { reason: FailureReason::OutOfFuel, has_committed, message: "injected".into() })
    };
    let rejection = Rejection { reason: RejectionReason::DeadlinePassed, message: "injected".into() };
    let errors = [
        CallError::Rejected(rejection),
        CallError::Refused(Refusal::NoCredit),
        build_failure(false),
        build_failure(true),
    ];
    for peer_group in [0, 1] {
        let (cluster, service, peer, peer_name) = deploy_pair(peer_group);
        let call_peer =
            || service.call::<Vec<Result<u64, CallError>>>("append_to_all", ([&peer_name], 1)).get_reply().remove(0);
        let count_runs = || peer.query::<u64>("get_line_count", ()).get_reply() - 1;
        errors.iter().for_each(|error| cluster.inject_error(&peer_name, "append", error.clone()));
        for error in &errors {
            assert_eq!((call_peer(), count_runs()), (Err(error.clone()), error.may_have_committed().into()));
        }
        cluster.inject_error(&peer_name, "append", CallError::InvalidReply(String::new()));
        assert!(matches!(call_peer(), Err(CallError::InvalidReply(_))));
        cluster.inject_reply(&peer_name, "append", 77);
        assert_eq!((call_peer(), call_peer()), (Ok(77), Ok(3)));
    }
}

#[test]
fn injections_apply_in_order_to_concurrent_calls() {
    for peer_group in [0, 1] {
        let (cluster, service, _, peer_name) = deploy_pair(peer_group);
        let call_peer = || service.call::<Vec<Result<u64, CallError>>>("append_to_all", ([&peer_name], 3)).get_reply();
        let refusal = CallError::Refused(Refusal::NoCredit);
        cluster.inject_reply(&peer_name, "append", 77);
        cluster.inject_error(&peer_name, "append", refusal.clone());
        assert_eq!([call_peer(), call_peer()], [[Ok(77), Err(refusal), Ok(1)], [Ok(2), Ok(3), Ok(4)]]);
    }
}

#[test]
fn callers_upgrades_and_deletion_work_as_on_a_replica() {
    let cluster = TestCluster::new(1);
    let service = cluster.deploy("dev/a", &read_module(), ());
    let get_caller = |service: TestService| service.query::<Context>("get_context", ()).get_reply().caller;
    assert_eq!(get_caller(service.clone()), Caller::User(DEVELOPER_KEY));
    assert_eq!(get_caller(service.clone().with_caller(PublicKey([1; 32]))), Caller::User(PublicKey([1; 32])));
    assert_eq!(get_caller(service.clone().with_anonymous_caller()), Caller::Anonymous);
    assert_eq!(cluster.list_log_lines("dev/a"), ["context of dev/a"; 2]);

    assert!(matches!(cluster.force_deploy("dev/a", &read_module(), ("error",)), Err(CallError::Failed(_))));
    assert!(matches!(cluster.try_deploy("other/a", &read_module(), ()), Err(CallError::Rejected(_))));
    cluster.deploy("dev/a", &read_module(), ());
    cluster.force_deploy("dev/a", &read_module(), ((),)).unwrap();
    assert_eq!(service.query::<Vec<String>>("list_lines", ()).get_reply(), ["init", "post_upgrade"]);
    cluster.force_delete("dev/a");
    let outcome = service.call::<u64>("append", ("text",)).get_outcome();
    assert!(matches!(outcome, Err(CallError::Rejected(Rejection { reason: RejectionReason::NoSuchService, .. }))));
}

#[test]
fn groups_do_not_confuse_modules_that_have_the_same_id() {
    let counter = Module::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/modules/counter.wasm"));
    let cluster = TestCluster::new(2);
    let service = cluster.deploy(&cluster.find_name("dev/service", GroupId(0)), &read_module(), ());
    let counter = cluster.deploy(&cluster.find_name("dev/counter", GroupId(1)), &counter, (7,));
    assert_eq!(service.call::<u64>("append", ("text",)).get_reply(), 1);
    assert_eq!(counter.call::<u64>("add", (1,)).get_reply(), 8);
}

#[test]
#[should_panic(expected = "dev/a: the call failed: panicked at test-service/src/lib.rs:")]
fn panic_of_a_service_fails_the_test_with_its_location() {
    TestCluster::new(1)
        .deploy("dev/a", &read_module(), ())
        .call::<()>("append_and_fail", ("", false, true))
        .get_reply();
}

#[test]
fn events_are_listed_for_an_admitted_caller() {
    let service = TestCluster::new(1).deploy("dev/events", &read_module(), ());
    service.call::<u64>("emit_events", ("a", 1, 2000)).get_reply();
    service.call::<()>("deny_subscribers", ([Caller::Anonymous], "secret")).get_reply();
    assert_eq!(service.list_events::<String>(0).unwrap().len(), 2001);
    assert_eq!(service.list_events::<String>(1999).unwrap(), ["a", "secret"]);
    assert!(matches!(service.with_anonymous_caller().list_events::<String>(0), Err(CallError::Rejected(_))));
}

#[test]
fn concurrent_calls_that_wait_for_credit_all_run() {
    for (callee_credit_count, concurrency, sleep_ms) in
        [4, 8, 16].into_iter().flat_map(|count| [(count, 12, None), (count, 8, Some(30)), (count, 24, Some(250))])
    {
        let cluster =
            TestCluster::with_settings(2, &["dev"], ssc_test::Limits { callee_credit_count, ..Default::default() });
        let service = cluster.deploy(&cluster.find_name("dev/service", GroupId(0)), &read_module(), ());
        let peer_name = cluster.find_name("dev/peer", GroupId(1));
        let peer = cluster.deploy(&peer_name, &read_module(), ());
        let errors = service.call::<Vec<CallError>>("call_with_credit", (peer_name, 48, concurrency, sleep_ms));
        cluster.advance_time_ms(59_000);
        assert_eq!(errors.get_reply(), [], "{callee_credit_count} credits, {concurrency} calls, {sleep_ms:?} ms");
        assert_eq!(peer.query::<u64>("get_line_count", ()).get_reply(), 49);
    }
}

#[test]
fn timeout_drops_a_large_join_within_its_fuel() {
    let (cluster, service, _, peer_name) = deploy_pair(1);
    cluster.pause_group(GroupId(1));
    let has_finished = service.call::<bool>("join_with_timeout", (peer_name, 8000, 500));
    cluster.advance_time_ms(1000);
    assert!(!has_finished.get_reply());
}

#[test]
fn dropping_a_handle_costs_no_more_after_a_million_others() {
    let cluster = TestCluster::new(1);
    let response = cluster.deploy("dev/service", &read_module(), ()).call::<()>("abandon_sleeps", (1100, 4000));
    cluster.advance_time_ms(10_000);
    response.get_reply();
}

#[test]
fn hook_reads_the_device_the_method_and_a_parameter() {
    let (service, device) = (TestCluster::new(1).deploy("dev/bank", &read_module(), ()), PublicKey([7; 32]));
    let phone = service.clone().with_device(device);
    let expect_refusal = |error: CallError, expected: &str| {
        let CallError::Rejected(Rejection { message, .. }) = error else { panic!("{error}") };
        assert!(message.contains(expected), "{message}");
    };
    let keyed_phone = phone.clone().with_idempotency_key("k");
    let emit_keyed_event = || keyed_phone.call::<Option<u64>>("emit_events", ("text", 5, 1));
    assert_eq!([emit_keyed_event().get_reply(), emit_keyed_event().get_reply()], [Some(0); 2]);
    assert_eq!(keyed_phone.query::<Option<PublicKey>>("get_device", ()).get_reply(), Some(device));
    expect_refusal(phone.call::<()>("emit_events", ("text", 1, 2)).get_outcome().unwrap_err(), "may not emit 2 events");
    expect_refusal(phone.call::<()>("emit_events", ("text", 1, "2")).get_outcome().unwrap_err(), "event_count");

    service.call::<()>("set_lost_devices", (vec![device],)).get_reply();
    let responses = [emit_keyed_event(), phone.call("emit_events", ("text", 5, 1))];
    assert_eq!(
        responses.map(|response| (response.is_withheld(), response.is_unauthorized())),
        [(true, false), (false, true)]
    );
    expect_refusal(phone.call::<()>("clear_count", ()).get_outcome().unwrap_err(), "the update clear_count");
    expect_refusal(phone.query::<()>("get_count", ()).get_outcome().unwrap_err(), "the query get_count");
    expect_refusal(phone.list_events::<String>(0).unwrap_err(), "the query authorize_subscription");
}

#[test]
fn daily_digest_retries_until_its_room_answers_and_keeps_thirty_issues() {
    const DAY_MS: u64 = 86_400_000;
    let read_module =
        |name| Module::read(format!("{}/../../examples/beryl/modules/{name}.wasm", env!("CARGO_MANIFEST_DIR")));
    let cluster = TestCluster::new(1);
    let room = cluster.deploy("dev/room/0", &read_module("room"), (100,));
    let digest = cluster.deploy("dev/digest/0", &read_module("digest"), ("dev/room/0",));
    let list_issues = || digest.query::<Vec<(u64, u64)>>("list_issues", ()).get_reply();
    for id in 0..3 {
        room.call::<ssc_sdk::Dynamic>("send_message", (id, ssc_sdk::Bytes::from(b"hi".to_vec()))).get_reply();
    }
    for _ in 0..2 {
        cluster.inject_error("dev/room/0", "get_latest", CallError::Refused(Refusal::GroupUnavailable));
    }
    cluster.advance_time_ms(2 * DAY_MS);
    let issues = Vec::from_iter(list_issues().into_iter().map(|(time_ms, count)| (time_ms % DAY_MS, count)));
    assert_eq!(issues, [(DAY_MS / 4 + 3000, 3), (DAY_MS / 4, 0)]);
    cluster.advance_time_ms(40 * DAY_MS);
    assert_eq!(list_issues().len(), 30);
}
