use rand::{Rng, SeedableRng};

use super::*;

const LEASE_MS: u64 = 1000;

fn get_worker_key() -> PublicKey {
    ssc_crypto::SigningKey::from_seed([7; 32]).get_public_key()
}

fn submit_as(
    cluster: &mut Cluster,
    key: PublicKey,
    service: &str,
    endpoint: &str,
    command: WorkerCommand,
) -> RequestId {
    let request = WorkerRequest { service: service.parse().unwrap(), endpoint: endpoint.parse().unwrap(), command };
    cluster.submit_action(cluster.route_name(service), Some(key), Action::Worker(Box::new(request)))
}

fn submit_command(cluster: &mut Cluster, service: &str, command: WorkerCommand) -> RequestId {
    submit_as(cluster, OWNER, service, "cards", command)
}

fn build_lease() -> WorkerCommand {
    WorkerCommand::Lease { max_count: 100, duration_ms: LEASE_MS }
}

#[track_caller]
fn lease_calls(cluster: &mut Cluster, service: &str) -> Vec<LeasedCall> {
    let id = submit_command(cluster, service, build_lease());
    cluster.wait_for_reply(id)
}

#[track_caller]
fn lease_call(cluster: &mut Cluster, service: &str) -> LeasedCall {
    let [call] = lease_calls(cluster, service).try_into().unwrap();
    call
}

fn build_report(call: &LeasedCall, result: AttemptResult) -> WorkerCommand {
    WorkerCommand::Report(vec![Attempt { id: call.id, lease_number: call.lease_number, result }])
}

#[track_caller]
fn report_result(cluster: &mut Cluster, service: &str, call: &LeasedCall, result: AttemptResult) {
    let id = submit_command(cluster, service, build_report(call, result));
    cluster.wait_for_reply::<()>(id);
}

fn build_response(text: &str) -> AttemptResult {
    AttemptResult::Response(Bytes::copy_from_slice(text.as_bytes()))
}

fn set_worker(cluster: &mut Cluster, service: &str, endpoint: &str, is_worker: bool) {
    let command = Command::SetWorker { endpoint: endpoint.parse().unwrap(), key: get_worker_key(), is_worker };
    run_command(cluster, service, command);
}

/// What the guest has got for its call.
#[derive(Debug, PartialEq, Eq)]
enum CallResult {
    Response(String),
    Rejected(u8),
    Unknown,
}

#[track_caller]
fn decode_result(outcome: &RequestOutcome) -> CallResult {
    let RequestOutcome::Completed(CallOutcome::Replied(result)) = outcome else { panic!("no reply: {outcome:?}") };
    match &result[..] {
        [0, response @ ..] => CallResult::Response(String::from_utf8(response.into()).unwrap()),
        [1, reason, ..] => CallResult::Rejected(*reason),
        [2, 5, 1, ..] => CallResult::Unknown,
        _ => panic!("unexpected result {result:?}"),
    }
}

#[track_caller]
fn wait_for_result(cluster: &mut Cluster, id: RequestId) -> CallResult {
    decode_result(&cluster.wait_for_outcome(id))
}

#[test]
fn expired_lease_is_granted_again_and_the_first_response_wins() {
    let (mut cluster, service) = create_cluster(build_limits());
    let update = start_update(&mut cluster, &service, "call", "charge");
    let first = lease_call(&mut cluster, &service);
    assert_eq!((&first.request, first.lease_number), (&encode_cbor(&"charge"), 1));
    assert!((TIMEOUT_MS - 100..TIMEOUT_MS).contains(&first.remaining_ms));
    assert_eq!(lease_calls(&mut cluster, &service), []);
    cluster.run_rounds(LEASE_MS / BLOCK_INTERVAL_MS);
    let second = lease_call(&mut cluster, &service);
    assert_eq!((second.id, second.lease_number), (first.id, 2));
    // The errors of the first lease neither end the call nor shorten the second lease.
    report_result(&mut cluster, &service, &first, AttemptResult::InvalidRequest("late".into()));
    report_result(&mut cluster, &service, &first, AttemptResult::Retry { delay_ms: 0, cause: "late".into() });
    assert_eq!(lease_calls(&mut cluster, &service), []);
    let large_response = "r".repeat(MAX_EXTERNAL_PAYLOAD_BYTES);
    for (call, response) in [(&first, &large_response[..]), (&second, "second")] {
        submit_command(&mut cluster, &service, build_report(call, build_response(response)));
    }
    assert_eq!(wait_for_result(&mut cluster, update), CallResult::Response(large_response));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.external_call_count), 1);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.external_lease_count), 2);
    finish_test(cluster);
}

#[test]
fn only_a_call_that_no_worker_can_have_sent_is_rejected() {
    let (mut cluster, service) = create_cluster(build_limits());
    let update = start_update(&mut cluster, &service, "call", "never leased");
    assert_eq!(wait_for_result(&mut cluster, update), CallResult::Rejected(RejectionReason::DeadlinePassed as u8));
    let retry = AttemptResult::Retry { delay_ms: 0, cause: "connection refused".into() };
    let invalid_request = AttemptResult::InvalidRequest("invalid path".into());
    for (results, expected) in [
        (vec![None], CallResult::Unknown),
        (vec![None, Some(retry.clone())], CallResult::Unknown),
        (vec![Some(invalid_request.clone())], CallResult::Rejected(RejectionReason::InvalidRequest as u8)),
        (vec![None, Some(invalid_request)], CallResult::Unknown),
        (vec![Some(AttemptResult::InvalidResponse("too large".into()))], CallResult::Unknown),
        (vec![Some(retry), Some(build_response("ok"))], CallResult::Response("ok".into())),
    ] {
        let update = start_update(&mut cluster, &service, "call", "leased");
        for result in &results {
            let call = lease_call(&mut cluster, &service);
            match result {
                Some(result) => report_result(&mut cluster, &service, &call, result.clone()),
                None => cluster.run_rounds(LEASE_MS / BLOCK_INTERVAL_MS),
            }
        }
        assert_eq!(wait_for_result(&mut cluster, update), expected, "{results:?}");
    }
    assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_external_call_count), 6);
    finish_test(cluster);
}

#[test]
fn discarded_dropped_and_aborted_calls_are_not_leased() {
    let (mut cluster, service) = create_cluster(build_limits());
    expect_failure(&cluster.run_update(&service, "call_and_trap", "a"));
    cluster.call_update::<i32>(&service, "call_and_reply", "b");
    assert_eq!(lease_calls(&mut cluster, &service), []);
    let update = start_update(&mut cluster, &service, "call_and_drop", "c");
    let call = lease_call(&mut cluster, &service);
    cluster.run_rounds(600 / BLOCK_INTERVAL_MS);
    assert_eq!(cluster.groups[0].count_queue_entries("external_calls"), 0);
    report_result(&mut cluster, &service, &call, build_response("late"));
    cluster.wait_for_reply::<i32>(update);

    let update = start_update(&mut cluster, &service, "call", "d");
    cluster.submit_delete(&service);
    assert_eq!(expect_failure(&wait_without_timeout(&mut cluster, update)), (FailureReason::Aborted, true));
    cluster.deploy_services(std::slice::from_ref(&service), &GUEST, ());
    assert_eq!(lease_calls(&mut cluster, &service), []);
    finish_test(cluster);
}

#[test]
fn idle_worker_is_answered_by_a_call_a_retry_a_timeout_and_a_move() {
    let (mut cluster, service) = create_cluster(build_limits());
    let start_poll = |cluster: &mut Cluster| {
        let poll = submit_command(cluster, &service, WorkerCommand::WaitForCalls(TIMEOUT_MS));
        cluster.run_rounds(2);
        assert_eq!(cluster.outcomes.get(&poll), None);
        poll
    };
    let (poll, block_count) = (start_poll(&mut cluster), cluster.iter_blocks().count());
    assert!(!cluster.wait_for_reply::<bool>(poll));
    assert_eq!(cluster.iter_blocks().count(), block_count + 1);

    let poll = start_poll(&mut cluster);
    let update = cluster.submit_update(&service, "call", "a");
    cluster.run_rounds(1);
    assert!(decode_reply::<bool>(&cluster.outcomes[&poll][0]));
    let call = lease_call(&mut cluster, &service);
    report_result(&mut cluster, &service, &call, AttemptResult::Retry { delay_ms: 300, cause: "503".into() });
    let poll = start_poll(&mut cluster);
    assert!(decode_reply::<bool>(&wait_without_timeout(&mut cluster, poll)));
    let call = lease_call(&mut cluster, &service);
    report_result(&mut cluster, &service, &call, build_response("ok"));
    wait_for_result(&mut cluster, update);

    let poll = start_poll(&mut cluster);
    cluster.move_service(&service, 1);
    assert!(!decode_reply::<bool>(&cluster.outcomes[&poll][0]));
    finish_test(cluster);
}

#[test]
fn call_keeps_its_id_its_leases_and_its_workers_in_a_move_and_an_upgrade() {
    let (mut cluster, service) = create_cluster(build_limits());
    set_worker(&mut cluster, &service, "cards", true);
    let updates = ["answered", "unanswered"].map(|request| start_update(&mut cluster, &service, "call", request));
    let calls = lease_calls(&mut cluster, &service);
    let unleased = start_update(&mut cluster, &service, "call", &"u".repeat(5000));
    cluster.move_service(&service, 1);
    upgrade_service(&mut cluster, &service);
    let id =
        submit_as(&mut cluster, get_worker_key(), &service, "cards", build_report(&calls[0], build_response("ok")));
    cluster.wait_for_reply::<()>(id);
    assert_eq!(wait_for_result(&mut cluster, updates[0]), CallResult::Response("ok".into()));
    cluster.run_rounds(LEASE_MS / BLOCK_INTERVAL_MS);
    let [new_call, old_call] = lease_calls(&mut cluster, &service).try_into().unwrap();
    assert_eq!((new_call.request, new_call.lease_number), (encode_cbor(&"u".repeat(5000)), 1));
    assert_eq!((old_call.id, old_call.lease_number), (calls[1].id, 2));
    cluster.move_service(&service, 0);
    assert_eq!([updates[1], unleased].map(|id| wait_for_result(&mut cluster, id)), [const { CallResult::Unknown }; 2]);
    assert_eq!([0, 1].map(|group| cluster.count_keys(group, 0x80..0x81)), [1, 0]);
    finish_test(cluster);
}

#[test]
fn only_a_worker_of_the_endpoint_leases_and_reports() {
    let (mut cluster, service) = create_cluster(build_limits());
    let storage_bytes = cluster.groups[0].statistics.storage_bytes;
    let update = start_update(&mut cluster, &service, "call", "a");
    let call = lease_call(&mut cluster, &service);
    let run_as_worker = |cluster: &mut Cluster, endpoint, command| {
        let id = submit_as(cluster, get_worker_key(), &service, endpoint, command);
        cluster.wait_for_outcome(id)
    };
    let report = build_report(&call, build_response("forged"));
    set_worker(&mut cluster, &service, "mail", true);
    decode_reply::<()>(&run_as_worker(&mut cluster, "mail", report.clone()));
    set_worker(&mut cluster, &service, "cards", true);
    assert_eq!(cluster.describe_moved_service(&service).workers.len(), 2);
    assert_eq!(decode_reply::<Vec<LeasedCall>>(&run_as_worker(&mut cluster, "cards", build_lease())), []);
    set_worker(&mut cluster, &service, "cards", false);
    for command in [report, build_lease(), WorkerCommand::WaitForCalls(0)] {
        assert_eq!(expect_rejection(&run_as_worker(&mut cluster, "cards", command)), RejectionReason::NotAuthorized);
    }
    assert_eq!(wait_for_result(&mut cluster, update), CallResult::Unknown);
    set_worker(&mut cluster, &service, "mail", false);
    assert_eq!(cluster.groups[0].statistics.storage_bytes, storage_bytes);
    finish_test(cluster);
}

#[test]
fn retries_of_large_calls_use_no_retained_outcomes_and_a_repeated_lease_gets_its_calls() {
    let (mut cluster, service) = create_cluster(Limits { service_storage_bytes: 1 << 20, ..build_limits() });
    let update = start_update(&mut cluster, &service, "call", &"r".repeat(400_000));
    // The share of the service holds 10 such replies.
    for _ in 0..15 {
        let call = lease_call(&mut cluster, &service);
        report_result(&mut cluster, &service, &call, AttemptResult::Retry { delay_ms: 0, cause: "503".into() });
    }
    let (endpoint, command) = ("cards".parse().unwrap(), build_lease());
    let action = Action::Worker(Box::new(WorkerRequest { service: service.parse().unwrap(), endpoint, command }));
    let request = cluster.build_request(Some(OWNER), action);
    let [first, second] = [(); 2].map(|()| cluster.run_request(GroupId(0), &request));
    assert!(first == second);
    let [call]: [LeasedCall; 1] = decode_reply(&first);
    report_result(&mut cluster, &service, &call, build_response("done"));
    assert_eq!(wait_for_result(&mut cluster, update), CallResult::Response("done".into()));
    assert_eq!(decode_reply::<Vec<LeasedCall>>(&cluster.run_request(GroupId(0), &request)), []);
    // The receipt expires.
    cluster.time = cluster.time.add_ms(30_000);
    cluster.run_rounds(1);
    assert_eq!(cluster.run_request(GroupId(0), &request), RequestOutcome::Unknown(UnknownReason::OutcomeWithheld));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.external_lease_count), 16);
    finish_test(cluster);
}

#[test]
fn repeated_lease_gets_its_open_calls_after_others_have_ended() {
    let (mut cluster, service) = create_cluster(build_limits());
    ["a", "b", "c"].iter().for_each(|text| _ = start_update(&mut cluster, &service, "call", &text.repeat(1500)));
    let (endpoint, command) = ("cards".parse().unwrap(), build_lease());
    let action = Action::Worker(Box::new(WorkerRequest { service: service.parse().unwrap(), endpoint, command }));
    let request = cluster.build_request(Some(OWNER), action);
    let mut open_calls: Vec<LeasedCall> = decode_reply(&cluster.run_request(GroupId(0), &request));
    for index in [1, 0, 0] {
        report_result(&mut cluster, &service, &open_calls.remove(index), build_response("done"));
        assert_eq!(decode_reply::<Vec<LeasedCall>>(&cluster.run_request(GroupId(0), &request)), open_calls);
    }
    finish_test(cluster);
}

#[test]
fn repeated_lease_gets_its_calls_or_can_end_them_in_each_phase_of_a_move() {
    let (mut cluster, service) = create_cluster(build_limits());
    let update = start_update(&mut cluster, &service, "call", &"a".repeat(1500));
    let command = WorkerCommand::Lease { max_count: 1, duration_ms: TIMEOUT_MS };
    let request = WorkerRequest { service: service.parse().unwrap(), endpoint: "cards".parse().unwrap(), command };
    let request = cluster.build_request(Some(OWNER), Action::Worker(Box::new(request)));
    let first_outcome = cluster.run_request(GroupId(0), &request);
    let status = cluster.start_move(GroupId(0), crate::moves::build_order(crate::moves::build_scope(&service), 1));
    let mut outcomes = (0..1000).map(|_| cluster.run_request(GroupId(0), &request));
    let leases: MovedLeases = decode_reply(&outcomes.find(|outcome| *outcome != first_outcome).unwrap());
    cluster.wait_for_move(&status, MoveStatus::has_ended);
    assert_eq!(lease_calls(&mut cluster, &service), []);
    let report = submit_command(&mut cluster, &service, WorkerCommand::Report(leases.into_attempts().collect()));
    cluster.wait_for_reply::<()>(report);
    let call = lease_call(&mut cluster, &service);
    assert_eq!(call.lease_number, 2);
    report_result(&mut cluster, &service, &call, build_response("done"));
    assert_eq!(wait_for_result(&mut cluster, update), CallResult::Response("done".into()));
    finish_test(cluster);
}

#[test]
fn requests_leases_and_reports_are_bounded() {
    let (mut cluster, service) =
        create_cluster(Limits { group_credit_count: 8, callee_credit_count: 8, ..build_limits() });
    let request = "r".repeat(MAX_EXTERNAL_PAYLOAD_BYTES - 5);
    assert_eq!(
        cluster.call_update::<i32>(&service, "call", format!("{request}r")),
        -(Refusal::ArgumentTooLarge as i32)
    );
    (0..4).for_each(|_| _ = start_update(&mut cluster, &service, "call", &request));
    assert!(cluster.describe_moved_service(&service).suspended_bytes > 8 * request.len() as u64);
    assert_eq!(cluster.call_update::<i32>(&service, "call", "a"), -(Refusal::NoCredit as i32));
    let call = lease_call(&mut cluster, &service);
    let attempt = Attempt { id: call.id, lease_number: 1, result: build_response("") };
    let oversized_response = build_response(&"r".repeat(MAX_EXTERNAL_PAYLOAD_BYTES + 1));
    for command in [build_report(&call, oversized_response), WorkerCommand::Report(vec![attempt; 1025])] {
        let id = submit_command(&mut cluster, &service, command);
        assert_eq!(expect_rejection(&cluster.wait_for_outcome(id)), RejectionReason::InvalidRequest);
    }
    let polls = Vec::from_iter((0..4097).map(|index| {
        // One block lacks the fuel for all.
        if index % 128 == 0 {
            cluster.run_rounds(1);
        }
        submit_as(&mut cluster, OWNER, &service, "mail", WorkerCommand::WaitForCalls(u64::MAX))
    }));
    assert_eq!(expect_rejection(&cluster.wait_for_outcome(polls[4096])), RejectionReason::Conflict);
    assert!(!cluster.wait_for_reply::<bool>(polls[4095]));
    finish_test(cluster);
}

/// Mixes all operations within blocks and during moves, so that the replay rebuilds the index from each kind of slot.
#[test]
fn random_workers_give_each_call_one_justified_result() {
    for seed in read_seeds(4) {
        let (mut cluster, service) = create_cluster(build_limits());
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut updates, mut leases, mut calls) = (Vec::new(), Vec::new(), Vec::<LeasedCall>::new());
        for round in 0..600 {
            for _ in 0..random.random_range(0..3) {
                match random.random_range(0..12) {
                    0..3 => updates.push(cluster.submit_update(&service, "call", updates.len())),
                    3 if round < 400 => leases.push(submit_command(&mut cluster, &service, build_lease())),
                    4 => _ = submit_command(&mut cluster, &service, WorkerCommand::WaitForCalls(500)),
                    5 => _ = cluster.submit_update(&service, "call_and_drop", "dropped"),
                    6 => _ = cluster.submit_update(&service, ["send", "wait"][random.random_range(0..2)], "a"),
                    number if !calls.is_empty() => {
                        let call = &calls[calls.len() - 1 - random.random_range(0..calls.len().min(20))];
                        let result = match number {
                            7 => AttemptResult::Retry { delay_ms: 50, cause: "c".repeat(300).into() },
                            _ => build_response(&format!("{:?}", call.request).repeat(30)),
                        };
                        submit_command(&mut cluster, &service, build_report(call, result));
                    }
                    _ => {}
                }
            }
            if round % 150 == 100 {
                let source = cluster.route_name(&service);
                cluster
                    .start_move(source, crate::moves::build_order(crate::moves::build_scope(&service), 1 - source.0));
            }
            cluster.run_rounds(1);
            for outcome in leases.drain(..).map(|id| &cluster.outcomes[&id][0]) {
                if !matches!(outcome, RequestOutcome::Moved(_)) {
                    calls.extend(decode_reply::<Vec<LeasedCall>>(outcome));
                }
            }
        }
        for (index, id) in updates.into_iter().enumerate() {
            let (outcome, request) = (cluster.wait_for_outcome(id), encode_cbor(&index));
            let ids = std::collections::BTreeSet::from_iter(
                calls.iter().filter(|call| call.request == request).map(|call| call.id),
            );
            let is_justified = match &outcome {
                RequestOutcome::Moved(_) => ids.is_empty(),
                _ => match decode_result(&outcome) {
                    CallResult::Response(text) => text == format!("{request:?}").repeat(30) && ids.len() == 1,
                    CallResult::Rejected(_) => ids.is_empty(),
                    CallResult::Unknown => ids.len() == 1,
                },
            };
            assert!(is_justified, "seed {seed}: call {index} with {ids:?} has {outcome:?}");
        }
        finish_test(cluster);
    }
}

#[test]
fn lease_lasts_after_a_move_to_a_group_whose_time_is_ahead() {
    let (mut cluster, service) = create_cluster(build_limits());
    cluster.groups[1].clock_offset_ms = 600_000;
    start_update(&mut cluster, &service, "call", "charge");
    let id = submit_command(&mut cluster, &service, WorkerCommand::Lease { max_count: 1, duration_ms: 5000 });
    assert_eq!(cluster.wait_for_reply::<Vec<LeasedCall>>(id).len(), 1);
    cluster.move_service(&service, 1);
    assert_eq!(lease_calls(&mut cluster, &service), []);
    cluster.run_rounds(5000 / BLOCK_INTERVAL_MS);
    assert_eq!(lease_call(&mut cluster, &service).lease_number, 2);
}
