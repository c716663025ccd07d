//! Delegations and idempotency keys.

use serde_json::json;
use ssc_types::*;

use crate::harness::*;

const GROUP: GroupId = GroupId(0);
const DEVICE: PublicKey = PublicKey([3; 32]);
const HOUR_MS: u64 = 3_600_000;

pub fn build_with_options(
    cluster: &mut Cluster,
    signer: PublicKey,
    action: Action,
    options: RequestOptions,
) -> Request {
    let mut request = cluster.build_request(Some(signer), action);
    request.authentication.as_mut().unwrap().options = Some(Box::new(options));
    request
}

/// Returns a request that [`DEVICE`] signs under `terms`.
pub fn build_delegated(cluster: &mut Cluster, terms: &DelegationTerms, action: Action) -> Request {
    let delegation = Some(Delegation { terms: terms.clone(), signature: Signature::default() });
    build_with_options(cluster, DEVICE, action, RequestOptions { delegation, idempotency_key: None })
}

/// Returns terms that last an hour and cover the namespace `dev`.
pub fn build_terms(cluster: &Cluster, account: PublicKey) -> DelegationTerms {
    let (scope, expiry) = ("dev".parse().unwrap(), cluster.time.add_ms(HOUR_MS));
    DelegationTerms { account, device: DEVICE, scope, is_read_only: false, expiry }
}

pub fn submit_keyed(cluster: &mut Cluster, sender: PublicKey, key: &str, call: &MethodCall) -> RequestId {
    let options = RequestOptions { delegation: None, idempotency_key: Some(key.parse().unwrap()) };
    let request = build_with_options(cluster, sender, Action::Update(call.clone()), options);
    cluster.submit_request(cluster.route_name(call.service.as_str()), &request)
}

pub fn run_keyed(cluster: &mut Cluster, key: &str, call: &MethodCall) -> RequestOutcome {
    let id = submit_keyed(cluster, USER, key, call);
    cluster.wait_for_outcome(id)
}

#[test]
fn device_acts_as_its_account_only_within_the_terms() {
    #[derive(serde::Deserialize)]
    struct Context {
        caller: ssc_sdk::Caller,
    }
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let terms = build_terms(&cluster, OWNER);
    let query = Action::Query(build_call(&service, "get_context", ()));
    let update = Action::Update(build_call(&service, "append", ("x",)));
    let request =
        build_delegated(&mut cluster, &DelegationTerms { is_read_only: true, ..terms.clone() }, query.clone());
    let context: Context = decode_reply(&cluster.run_request(GROUP, &request));
    assert_eq!(context.caller, ssc_sdk::Caller::User(ssc_sdk::PublicKey(OWNER.0)));

    let request = build_delegated(&mut cluster, &terms, update.clone());
    let outcome = cluster.run_request(GROUP, &request);
    let lookup = cluster.build_request(Some(OWNER), Action::Lookup(request.compute_reference()));
    assert_eq!((decode_reply::<u64>(&outcome), &cluster.run_request(GROUP, &lookup)), (1, &outcome));

    let name: ServiceName = service.parse().unwrap();
    let module = Digest::hash_parts(Domain::Module, &[TEST_SERVICE]);
    let with_expiry = |lifetime_ms| DelegationTerms { expiry: cluster.time.add_ms(lifetime_ms), ..terms.clone() };
    for (terms, action, expected) in [
        (terms.clone(), Action::Delete(name.clone()), "account key"),
        (terms.clone(), Action::Deploy { service: name, module, argument: encode_cbor(&()) }, "account key"),
        (terms.clone(), Action::UploadModule(TEST_SERVICE.into()), "account key"),
        (DelegationTerms { is_read_only: true, ..terms.clone() }, update.clone(), "read-only"),
        (DelegationTerms { scope: "dev/s".parse().unwrap(), ..terms.clone() }, query, "does not contain"),
        (with_expiry(9_000), update.clone(), "before the request"),
        (with_expiry(2 * MAX_DELEGATION_LIFETIME_MS), update, "after the request"),
    ] {
        let request = build_delegated(&mut cluster, &terms, action);
        let outcome = cluster.run_request(GROUP, &request);
        assert_eq!(expect_rejection(&outcome), RejectionReason::InvalidRequest);
        assert!(format!("{outcome:?}").contains(expected), "{expected}: {outcome:?}");
    }
    assert_eq!(cluster.list_lines(&service), ["x"]);
    cluster.finish_test();
}

#[test]
fn device_looks_up_only_outcomes_that_are_known_to_be_in_its_scope() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let terms = build_terms(&cluster, USER);
    let other_terms = DelegationTerms { scope: "dev/weather".parse().unwrap(), ..terms.clone() };
    let withheld = RequestOutcome::Unknown(UnknownReason::OutcomeWithheld);
    for (is_delegated, sleep_ms) in [(true, 0), (true, 1_000_000), (false, 0)] {
        let action = Action::Update(build_call(&service, "append_after_sleep", ("x", sleep_ms)));
        let request = if is_delegated {
            build_delegated(&mut cluster, &terms, action)
        } else {
            cluster.build_request(Some(USER), action)
        };
        let id = cluster.submit_request(GROUP, &request);
        cluster.run_rounds(1);
        cluster.time = cluster.time.add_ms(sleep_ms);
        let outcome = cluster.wait_for_outcome(id);
        for (terms, expected) in [(&other_terms, &withheld), (&terms, if is_delegated { &outcome } else { &withheld })]
        {
            let lookup = build_delegated(&mut cluster, terms, Action::Lookup(request.compute_reference()));
            assert_eq!(&cluster.run_request(GROUP, &lookup), expected);
        }
    }
    cluster.finish_test();
}

#[test]
fn device_looks_up_its_long_update_however_that_completes() {
    for case in ["retry", "move", "deletion"] {
        let (mut cluster, [service, _]) = Cluster::with_services(build_limits(), [0, 1]);
        let (terms, call) = (build_terms(&cluster, USER), build_call(&service, "append_after_sleep", ("x", 1_000_000)));
        let mut request = build_delegated(&mut cluster, &terms, Action::Update(call.clone()));
        if case == "retry" {
            submit_keyed(&mut cluster, USER, "k", &call);
            request.authentication.as_mut().unwrap().options.as_mut().unwrap().idempotency_key = "k".parse().ok();
        }
        let id = cluster.submit_request(GROUP, &request);
        cluster.run_rounds(1);
        if case == "move" {
            cluster.move_service(&service, 1);
        }
        cluster.time = cluster.time.add_ms(900_000);
        cluster.run_update(&service, "append", ("advances the block time",));
        if case == "deletion" {
            cluster.submit_delete(&service);
        } else {
            cluster.time = cluster.time.add_ms(100_000);
        }
        let expected = cluster.wait_for_outcome(id);
        let lookup = build_delegated(&mut cluster, &terms, Action::Lookup(request.compute_reference()));
        assert!(matches!(expected, RequestOutcome::Completed(_)), "{case}: {expected:?}");
        assert_eq!(cluster.run_request(GROUP, &lookup), expected, "{case}");
        cluster.finish_test();
    }
}

/// The ID does not cover the signer, so a faulty replica can sign the ID of a delegated request with a key of its own.
#[test]
fn copy_with_another_signer_gets_no_outcome_under_the_id_of_a_delegated_request() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let terms = build_terms(&cluster, USER);
    let request = build_delegated(&mut cluster, &terms, Action::Update(build_call(&service, "append", ("pay",))));
    let mut copy = request.clone();
    copy.authentication.as_mut().unwrap().signer = OWNER;
    let error = ssc_execution::validate_request(&copy).unwrap_err();
    assert!(error.to_string().contains("is for the device"), "{error}");

    let id = cluster.submit_request(GROUP, &copy);
    assert_eq!(cluster.list_lines(&service), [""; 0]);
    assert_eq!(cluster.outcomes.get(&id), None);
    cluster.submit_request(GROUP, &copy);
    assert_eq!(cluster.submit_request(GROUP, &request), id);
    assert_eq!(cluster.wait_for_reply::<u64>(id), 1);
    cluster.submit_request(GROUP, &copy);
    assert_eq!(cluster.list_lines(&service), ["pay"]);
    assert_eq!(cluster.outcomes.get(&id), None);
    cluster.finish_test();
}

#[test]
fn idempotency_key_returns_the_first_reply_for_24_hours() {
    let (mut cluster, [service, other_service]) = Cluster::with_services(build_limits(), [0, 0]);
    let call = build_call(&service, "append", ("pay",));
    let same_block = [(); 2].map(|()| submit_keyed(&mut cluster, USER, "k", &call));
    assert_eq!(same_block.map(|id| cluster.wait_for_reply::<u64>(id)), [1, 1]);

    cluster.time = cluster.time.add_ms(24 * HOUR_MS - 1000);
    assert_eq!(decode_reply::<u64>(&run_keyed(&mut cluster, "k", &call)), 1);
    let terms = build_terms(&cluster, USER);
    let mut from_device = build_delegated(&mut cluster, &terms, Action::Update(call.clone()));
    from_device.authentication.as_mut().unwrap().options.as_mut().unwrap().idempotency_key = "k".parse().ok();
    assert_eq!(decode_reply::<u64>(&cluster.run_request(GROUP, &from_device)), 1);
    for other_call in [build_call(&service, "append", ("more",)), build_call(&service, "record_caller", ("pay",))] {
        assert_eq!(expect_rejection(&run_keyed(&mut cluster, "k", &other_call)), RejectionReason::IdempotencyKeyReused);
    }
    assert_eq!(cluster.list_lines(&service), ["pay"]);

    let other_account = submit_keyed(&mut cluster, OWNER, "k", &call);
    assert_eq!(cluster.wait_for_reply::<u64>(other_account), 2);
    run_keyed(&mut cluster, "k", &build_call(&other_service, "append", ("other",)));
    assert_eq!(cluster.list_lines(&other_service), ["other"]);
    cluster.time = cluster.time.add_ms(1000);
    assert_eq!(decode_reply::<u64>(&run_keyed(&mut cluster, "k", &call)), 3);
    cluster.finish_test();
}

#[test]
fn retry_that_differs_only_in_absent_parameters_gets_the_stored_reply() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let arrays = [json!(["a"]), json!(["a", null]), json!(["a", null, null])];
    let maps = [json!({"text": "a"}), json!({"note": null, "text": "a"}), json!({"text": "a", "z": null})];
    let others = [json!([null, "a"]), json!(["a", [null]]), json!(["a", 246]), json!({"text": "a", "z": [null]})];
    for (form, arguments) in [arrays, maps].iter().enumerate() {
        for (index, first) in arguments.iter().enumerate() {
            let mut run_append = |argument| {
                run_keyed(&mut cluster, &format!("{form} {index}"), &build_call(&service, "append", argument))
            };
            let expected = run_append(first);
            arguments.iter().for_each(|retry| assert_eq!(run_append(retry), expected, "{first} and {retry}"));
            for other in &others {
                assert_eq!(expect_rejection(&run_append(other)), RejectionReason::IdempotencyKeyReused, "{other}");
            }
        }
    }
    cluster.finish_test();
}

#[test]
fn key_covers_the_whole_argument_while_a_group_of_version_4_can_import_it() {
    let mut cluster = Cluster::with_genesis_version(1, build_limits(), 4);
    let service = cluster.find_name(0, "dev/lines");
    cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
    let mut run_append = |argument| run_keyed(&mut cluster, "k", &build_call(&service, "append", argument));
    let expected = run_append(json!(["a", null]));
    for retry in [json!(["a", null]), json!(["a", null, null]), json!(["a", null, null, null])] {
        assert_eq!(run_append(retry), expected);
    }
    // Version 4 would find no digest of the identical retry if this one matched.
    assert_eq!(expect_rejection(&run_append(json!(["a"]))), RejectionReason::IdempotencyKeyReused);
}

#[test]
fn other_device_learns_that_an_update_found_no_space_to_start() {
    let (mut cluster, [service]) =
        Cluster::with_services(Limits { max_idempotency_bytes: 8192, ..build_limits() }, [0]);
    let terms = build_terms(&cluster, USER);
    let find_refused_request = |index: u32| {
        let mut request = build_delegated(&mut cluster, &terms, Action::Update(build_call(&service, "append", ("x",))));
        request.authentication.as_mut().unwrap().options.as_mut().unwrap().idempotency_key =
            index.to_string().parse().ok();
        matches!(cluster.run_request(GROUP, &request), RequestOutcome::Completed(CallOutcome::Failed(_)))
            .then_some(request)
    };
    let request = (0..200).find_map(find_refused_request).unwrap();
    let other_terms = DelegationTerms { scope: "dev/weather".parse().unwrap(), ..terms };
    let lookup = build_delegated(&mut cluster, &other_terms, Action::Lookup(request.compute_reference()));
    let outcome = cluster.run_request(GROUP, &lookup);
    assert_eq!(expect_failure(&outcome), (FailureReason::StorageFull, false));
    assert!(!format!("{outcome:?}").contains(&service), "{outcome:?}");
    cluster.finish_test();
}

#[test]
fn every_device_gets_the_reply_of_an_awaiting_method_that_ignores_devices() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let call = build_call(&service, "append_after_sleep", ("pay", 500));
    submit_keyed(&mut cluster, USER, "k", &call);
    for _ in 0..2 {
        let terms = build_terms(&cluster, USER);
        let mut retry = build_delegated(&mut cluster, &terms, Action::Update(call.clone()));
        retry.authentication.as_mut().unwrap().options.as_mut().unwrap().idempotency_key = "k".parse().ok();
        assert_eq!(decode_reply::<u64>(&cluster.run_request(GROUP, &retry)), 1);
    }
    cluster.finish_test();
}

#[test]
fn retries_wait_for_the_running_update() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let call = build_call(&service, "append_after_sleep", ("slow", 1000));
    let mut ids = Vec::new();
    for _ in 0..10 {
        ids.push(submit_keyed(&mut cluster, USER, "k", &call));
        cluster.run_rounds(1);
    }
    assert_eq!(cluster.wait_for_outcome(ids.pop().unwrap()), RequestOutcome::Unknown(UnknownReason::Overloaded));
    assert!(ids.into_iter().all(|id| cluster.wait_for_reply::<u64>(id) == 1));
    assert_eq!(decode_reply::<u64>(&run_keyed(&mut cluster, "k", &call)), 1);
    assert_eq!(cluster.list_lines(&service), ["slow"]);
    cluster.finish_test();
}

#[test]
fn expired_retry_of_a_used_key_is_not_certified_as_expired() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let call = build_call(&service, "append_after_sleep", ("slow", 60_000));
    let build_retry = |cluster: &mut Cluster, key: &str| {
        let options = RequestOptions { delegation: None, idempotency_key: key.parse().ok() };
        build_with_options(cluster, USER, Action::Update(call.clone()), options)
    };
    let ids = [(); 9].map(|()| submit_keyed(&mut cluster, USER, "k", &call));
    let [withdrawn, unsent, unused] = ["k", "k", "other"].map(|key| build_retry(&mut cluster, key));
    assert_eq!(cluster.run_request(GROUP, &withdrawn), RequestOutcome::Unknown(UnknownReason::Overloaded));
    cluster.time = withdrawn.expiry.add_ms(1);
    for is_completed in [false, true] {
        for retry in [&withdrawn, &unsent] {
            assert_eq!(cluster.run_request(GROUP, retry), RequestOutcome::Unknown(UnknownReason::RetryExpired));
        }
        assert_eq!(cluster.run_request(GROUP, &unused), RequestOutcome::Expired);
        if !is_completed {
            cluster.time = cluster.time.add_ms(60_000);
            assert_eq!(cluster.wait_for_reply::<u64>(ids[0]), 1);
        }
    }
    cluster.finish_test();
}

#[test]
fn large_replies_of_other_services_do_not_block_a_retry() {
    let limits = Limits { max_outcome_bytes: 4 << 20, ..build_limits() };
    let (mut cluster, [service, other_services @ ..]) = Cluster::with_services(limits, [0; 3]);
    let call = build_call(&service, "replace_blob", (Bytes::from(vec![7; 2000]),));
    run_keyed(&mut cluster, "first", &call);
    let expected = run_keyed(&mut cluster, "k", &call);
    for other_service in other_services.iter().cycle().take(60) {
        cluster.run_update(other_service, "replace_blob", (Bytes::from(vec![7; 30_000]),));
    }
    assert!(run_keyed(&mut cluster, "k", &call) == expected, "the retry did not get the stored reply");
    cluster.finish_test();
}

#[test]
fn rejection_frees_the_key_and_a_deletion_does_not() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let outcome = run_keyed(&mut cluster, "k", &build_call(&service, "missing", ()));
    assert_eq!(expect_rejection(&outcome), RejectionReason::NoSuchMethod);
    let call = build_call(&service, "append_after_sleep", ("slow", 60_000));
    let id = submit_keyed(&mut cluster, USER, "k", &call);
    cluster.run_rounds(1);
    cluster.submit_delete(&service);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(id)), (FailureReason::Aborted, true));
    cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
    assert_eq!(expect_failure(&run_keyed(&mut cluster, "k", &call)), (FailureReason::Aborted, true));
    cluster.finish_test();
}

fn run_from_account(cluster: &mut Cluster, account_index: u8, key: &str, call: &MethodCall) -> RequestOutcome {
    let id = submit_keyed(cluster, PublicKey([100 + account_index; 32]), key, call);
    cluster.wait_for_outcome(id)
}

#[test]
fn one_account_cannot_block_the_keys_of_another() {
    let limits = Limits { max_idempotency_bytes: 8192, ..build_limits() };
    let (mut cluster, [service]) = Cluster::with_services(limits, [0]);
    let call = build_call(&service, "append", ("x",));
    let outcomes = Vec::from_iter((0..40).map(|index| run_from_account(&mut cluster, 0, &index.to_string(), &call)));
    assert_eq!(expect_failure(&outcomes[39]), (FailureReason::StorageFull, false));
    let outcome = run_keyed(&mut cluster, "k", &call);
    assert_eq!((decode_reply::<u64>(&outcome), &run_keyed(&mut cluster, "k", &call)), (25, &outcome));
    cluster.finish_test();
}

#[test]
fn fresh_accounts_without_effects_cannot_block_the_keys_of_another() {
    let limits = Limits { max_idempotency_bytes: 8192, ..build_limits() };
    let (mut cluster, services) = Cluster::with_services(limits, [0, 1]);
    let calls = [build_call(&services[0], "emit_and_fail", (false,)), build_call(&services[1], "list_lines", ())];
    for (service, call) in services.iter().zip(&calls) {
        let outcomes = Vec::from_iter((0..40).map(|index| run_from_account(&mut cluster, index, "k", call)));
        assert_eq!(expect_failure(&outcomes[39]), (FailureReason::StorageFull, false));
        assert_eq!(run_from_account(&mut cluster, 0, "k", call), outcomes[0]);
        let payment = build_call(service, "append", ("pay",));
        for _ in 0..2 {
            assert_eq!(decode_reply::<u64>(&run_from_account(&mut cluster, 39, "k", &payment)), 1);
        }
    }
    cluster.finish_test();
}

#[test]
fn fresh_accounts_with_effects_cannot_block_the_keys_of_earlier_users_and_owners() {
    let limits = Limits { max_idempotency_bytes: 32 << 10, ..build_limits() };
    let (mut cluster, [service, other_service]) = Cluster::with_services(limits, [0, 0]);
    let [call, other_call] = [&service, &other_service].map(|service| build_call(service, "append", ("x",)));
    run_keyed(&mut cluster, "first", &call);
    for call in [&call, &other_call] {
        for key in ["a", "b", "c", "d"] {
            let outcomes = Vec::from_iter((0..130).map(|index| run_from_account(&mut cluster, index, key, call)));
            assert_eq!(expect_failure(&outcomes[129]), (FailureReason::StorageFull, false));
        }
    }
    let line_count = cluster.list_lines(&service).len() as u64;
    for (account, expected) in [(USER, 1), (OWNER, 2), (USER, 1), (OWNER, 2)] {
        let id = submit_keyed(&mut cluster, account, "second", &call);
        assert_eq!(cluster.wait_for_reply::<u64>(id), line_count + expected);
    }
    cluster.finish_test();
}

#[test]
fn full_table_refuses_new_keys_and_evicts_none() {
    let limits = Limits { max_idempotency_bytes: 4096, ..build_limits() };
    let (mut cluster, [service, other_service]) = Cluster::with_services(limits, [0, 0]);
    let call = build_call(&service, "append", ("x",));
    let outcomes = Vec::from_iter((0..20).map(|index| run_from_account(&mut cluster, index, "k", &call)));
    assert_eq!(cluster.list_lines(&service).len(), 15);
    assert_eq!(expect_failure(&outcomes[15]), (FailureReason::StorageFull, false));
    assert_eq!(run_from_account(&mut cluster, 0, "k", &call), outcomes[0]);

    // The first request gets a reply that is too large to keep, and its retry does not run again.
    let large = Bytes::from(vec![7; 5000]);
    cluster.run_update(&other_service, "replace_blob", (&large,));
    let replace = build_call(&other_service, "replace_blob", (Bytes::new(),));
    assert_eq!(decode_reply::<Option<Bytes>>(&run_keyed(&mut cluster, "k", &replace)), Some(large));
    assert_eq!(expect_failure(&run_keyed(&mut cluster, "k", &replace)), (FailureReason::StorageFull, true));

    cluster.time = cluster.time.add_ms(25 * HOUR_MS);
    assert_eq!(decode_reply::<u64>(&run_from_account(&mut cluster, 15, "k", &call)), 16);
    cluster.finish_test();
}

/// See journal/bugs/recorded-30-new-accounts-fill-idempotency-keys.md.
#[test]
#[should_panic(expected = "the first update of a user is refused")]
fn flood_of_fresh_accounts_does_not_block_a_first_time_user() {
    let (mut cluster, [service]) =
        Cluster::with_services(Limits { max_idempotency_bytes: 32 << 10, ..build_limits() }, [0]);
    let call = build_call(&service, "append", ("x",));
    (0..130).for_each(|index| _ = run_from_account(&mut cluster, index, "k", &call));
    let outcome = run_keyed(&mut cluster, "k", &call);
    assert!(
        matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_))),
        "the first update of a user is refused"
    );
}

#[test]
fn flood_of_fresh_accounts_blocks_first_time_users_only_while_it_lasts() {
    let limits = Limits { max_idempotency_bytes: 32 << 10, ..build_limits() };
    let (mut cluster, [service]) = Cluster::with_services(limits, [0]);
    let call = build_call(&service, "append", ("x",));
    let outcomes = Vec::from_iter((0..130).map(|index| run_from_account(&mut cluster, index, "k", &call)));
    assert_eq!(expect_failure(&outcomes[129]), (FailureReason::StorageFull, false));
    let line_count = cluster.list_lines(&service).len() as u64;
    // With this limit, the service gains room for one key per 1.5 hours.
    for index in 1..=8 {
        cluster.time = cluster.time.add_ms(2 * HOUR_MS);
        for _ in 0..2 {
            let outcome = run_from_account(&mut cluster, 130 + index, "k", &call);
            assert_eq!(decode_reply::<u64>(&outcome), line_count + u64::from(index));
        }
    }
    (140..150).for_each(|index| _ = run_from_account(&mut cluster, index, "k", &call));
    assert_eq!(cluster.list_lines(&service).len() as u64, line_count + 10);
    assert_eq!(run_from_account(&mut cluster, 0, "k", &call), outcomes[0]);
    cluster.finish_test();
}
