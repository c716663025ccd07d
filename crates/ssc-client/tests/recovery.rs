//! What errors prove, when operations end, and how the client finds a service, against mock replicas.

#[allow(dead_code, reason = "other tests use the other behaviours")]
mod mock;

use std::time::{Duration, Instant};

use mock::{Behaviour, MockGroup, start_cluster};
use ssc_client::{Client, ClientError, ClientSettings, PreparedRequest, RequestQueue, SigningKey, build_call};
use ssc_types::*;

/// It is far above every timeout that a test expects to fire.
const TEST_TIMEOUT: Duration = Duration::from_secs(100);
const BLOCK_INTERVAL: Duration = Duration::from_millis(1);
const UNAVAILABLE: Behaviour = Behaviour::Decline(DeclineReason::Unavailable);

fn build_echo() -> MethodCall {
    build_call("dev/echo", "echo", &1).unwrap()
}

fn create_client(registry: &Registry, settings: ClientSettings) -> Client {
    Client::new(registry.clone().into(), settings).unwrap()
}

fn count_attempts(group: &MockGroup) -> usize {
    group.lock_script().attempts.as_ref().unwrap().len()
}

fn build_moved(group: GroupId) -> Behaviour {
    Behaviour::Certify(RequestOutcome::Moved(Route { group, range: HashRange::ALL }))
}

#[tokio::test]
async fn lookup_proves_an_absence_only_to_the_account_and_group_of_the_request() {
    let (registry, groups) = start_cluster(&[1, 1], BLOCK_INTERVAL);
    groups.iter().for_each(|group| group.lock_script().behaviours.fill(Behaviour::Certify(RequestOutcome::Expired)));
    let client = create_client(&registry, ClientSettings::default());
    let [key, other_key] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]));
    let request = client.prepare_update(&key, build_echo());
    let (group, reference) = (request.get_group(), request.get_reference());
    assert_eq!(client.lookup(&key, group, reference).await.unwrap().outcome, RequestOutcome::Expired);
    for (key, group) in [(&other_key, group), (&key, GroupId(1 - group.0))] {
        let result = client.lookup(key, group, reference).await;
        assert!(matches!(result, Err(ClientError::Unknown { .. })), "{result:?}");
    }
}

#[tokio::test]
async fn stored_update_is_invalid_in_a_restored_cluster_only_if_it_is_signed_for_it() {
    let (mut registry, groups) = start_cluster(&[1], BLOCK_INTERVAL);
    registry.restored_from =
        Some(Restoration { backup: Digest([1; 32]), version: 1, max_request_expiry: Timestamp(0) });
    groups[0].lock_script().behaviours.fill(Behaviour::Decline(DeclineReason::Invalid("signature".into())));
    let client = create_client(&registry, ClientSettings::default());
    let request = client.prepare_update(&SigningKey::from_seed([1; 32]), build_echo());
    let submit_stored_update = async |signed_cluster: ClusterId, group: GroupId| {
        let Request { action, nonce, expiry, .. } = request.get_request().clone();
        let key = SigningKey::from_seed([1; 32]);
        let update = PreparedRequest::new(signed_cluster, group, Some(&key), action, nonce, expiry);
        client.submit(PreparedRequest::from_request(registry.cluster, group, update.get_request().clone())).await
    };
    // The group of the request may have been added after the backup.
    for group in [0, 1].map(GroupId) {
        let result = submit_stored_update(ClusterId(registry.cluster.0.map(|byte| !byte)), group).await;
        assert!(matches!(result, Err(ClientError::Unknown { .. })), "{result:?}");
    }
    let result = submit_stored_update(registry.cluster, GroupId(1)).await;
    assert!(matches!(result, Err(ClientError::Invalid(_))), "{result:?}");
    let action = Action::Delete(build_echo().service);
    let misplaced_key = Some("key".parse().unwrap());
    let request =
        client.prepare_keyed_request(Some(&SigningKey::from_seed([1; 32])), GroupId(0), action, misplaced_key);
    assert_eq!(
        client.submit(request).await,
        Err(ClientError::Invalid("only an update may have an idempotency key".into()))
    );
}

#[tokio::test]
async fn unpolled_queue_above_max_pending_bytes_blocks_no_other_operation() {
    let (registry, _groups) = start_cluster(&[1, 1], BLOCK_INTERVAL);
    let settings = ClientSettings { max_pending_bytes: 2048, max_thread_count: 2, ..Default::default() };
    let client = create_client(&registry, settings);
    let mut queue = RequestQueue::new(client.clone());
    for index in 0..20 {
        queue.push_request(client.prepare_request(None, GroupId(index % 2), Action::Query(build_echo())), ());
    }
    while let Some(completion) = queue.wait_for_completion().await {
        completion.result.unwrap();
        tokio::time::timeout(TEST_TIMEOUT / 5, client.query(None, build_echo())).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn wait_for_capacity_counts_against_the_timeout() {
    let (registry, groups) = start_cluster(&[1], BLOCK_INTERVAL);
    groups[0].lock_script().behaviours.fill(Behaviour::Stall);
    let settings =
        ClientSettings { max_pending_bytes: 1024, timeout: Duration::from_millis(200), ..Default::default() };
    let client = create_client(&registry, settings);
    // One after another, their timeouts would take 200 s.
    let queries = futures_util::future::join_all((0..1000).map(|_| client.query(None, build_echo())));
    for result in tokio::time::timeout(TEST_TIMEOUT / 5, queries).await.unwrap() {
        assert!(matches!(result, Err(ClientError::Unknown { .. } | ClientError::Unavailable { .. })), "{result:?}");
    }
}

#[tokio::test]
async fn search_for_a_group_ends_at_the_timeout() {
    let (mut registry, _groups) = start_cluster(&[1], BLOCK_INTERVAL);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    registry.groups[0].members[0].address = listener.local_addr().unwrap().to_string();
    let client = create_client(&registry, ClientSettings { timeout: Duration::from_millis(10), ..Default::default() });
    let submission = client.submit(client.prepare_request(None, GroupId(1), Action::Query(build_echo())));
    // The client closes the silent connection after 5 s, which ends the search.
    let wait_for_close = async {
        let mut stream = listener.accept().await.unwrap().0;
        let _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
    };
    tokio::select! {
        biased;
        () = wait_for_close => panic!("the operation has outlasted its search"),
        result = submission => assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{result:?}"),
    }
}

#[tokio::test]
async fn refresh_of_a_correction_has_no_timeout_of_its_own() {
    let (registry, groups) = start_cluster(&[1], BLOCK_INTERVAL);
    let client = create_client(&registry, ClientSettings { timeout: Duration::from_secs(3), ..Default::default() });
    let key = SigningKey::from_seed([1; 32]);
    let too_late = Behaviour::Certify(RequestOutcome::Unknown(UnknownReason::ExpiryTooLate));
    groups[0].lock_script().behaviours.fill(too_late);
    while !matches!(client.update(&key, build_echo()).await, Err(ClientError::ClockSkew { .. })) {}
    groups[0].lock_script().behaviours.fill(Behaviour::Stall);
    // The correction is stale after 10 s.
    tokio::time::sleep(Duration::from_millis(10_100)).await;
    let mut nonce = None;
    let result = client.run_update(&key, build_echo(), None, |request| nonce = Some(request.get_request().nonce)).await;
    assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{result:?}");
    assert!(groups[0].lock_script().attempts.iter().flatten().all(|(_, request)| Some(request.nonce) != nonce));
}

#[tokio::test]
async fn learned_route_to_a_stopped_group_is_replaced_only_if_the_original_group_answers() {
    for (behaviour, fail_fast) in [(UNAVAILABLE, true), (UNAVAILABLE, false), (Behaviour::Stall, false)] {
        let (registry, groups) = start_cluster(&[1, 1], BLOCK_INTERVAL);
        let client = create_client(
            &registry,
            ClientSettings { timeout: Duration::from_secs(8), fail_fast, ..Default::default() },
        );
        let original = client.route_service(&build_echo().service);
        let other = GroupId(1 - original.0);
        let set_behaviour = |group: GroupId, behaviour: &Behaviour| {
            groups[group.to_index()].lock_script().behaviours.fill(behaviour.clone());
        };
        set_behaviour(original, &build_moved(other));
        assert_eq!(client.query(None, build_echo()).await.unwrap().group, other);
        if fail_fast {
            [original, other].into_iter().for_each(|group| set_behaviour(group, &behaviour));
            assert!(client.query(None, build_echo()).await.is_err());
            assert_eq!(client.route_service(&build_echo().service), other);
            // The client sends nothing to a member for up to 250 ms after its decline.
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        set_behaviour(original, &Behaviour::Echo);
        set_behaviour(other, &behaviour);
        assert_eq!(client.query(None, build_echo()).await.unwrap().group, original, "{behaviour:?}");
    }
}

#[tokio::test]
async fn update_for_a_stopped_group_is_not_signed_again_and_the_next_one_finds_the_service() {
    let (registry, groups) = start_cluster(&[1, 1], BLOCK_INTERVAL);
    let client = create_client(&registry, ClientSettings { fail_fast: true, ..Default::default() });
    let (key, original) = (SigningKey::from_seed([1; 32]), client.route_service(&build_echo().service));
    let other = GroupId(1 - original.0);
    groups[original.to_index()].lock_script().behaviours.fill(build_moved(other));
    assert_eq!(client.update(&key, build_echo()).await.unwrap().group, other);
    groups[original.to_index()].lock_script().behaviours.fill(Behaviour::Echo);
    groups[other.to_index()].lock_script().behaviours.fill(UNAVAILABLE);
    let result = client.update(&key, build_echo()).await;
    assert!(matches!(result, Err(ClientError::Unavailable { group, .. }) if group == other), "{result:?}");
    assert_eq!(client.update(&key, build_echo()).await.unwrap().group, original);
}

#[tokio::test]
async fn replayed_copy_does_not_end_a_relayed_read_whose_first_attempt_is_open() {
    let (registry, groups) = start_cluster(&[4], BLOCK_INTERVAL);
    let replayed = RequestOutcome::Unknown(UnknownReason::Replayed);
    groups[0].lock_script().behaviours.fill(Behaviour::Certify(replayed.clone()));
    groups[0].lock_script().next_behaviours.push(Behaviour::SlowTransfer(Duration::from_secs(3)));
    let client = create_client(&registry, ClientSettings { fail_fast: true, ..Default::default() });
    let request =
        client.prepare_request(Some(&SigningKey::from_seed([1; 32])), GroupId(0), Action::Query(build_echo()));
    let outcome = client.relay(request.clone()).await.unwrap().replies.remove(0).outcome;
    assert!(matches!(outcome, RequestOutcome::Completed(_)), "{outcome:?}");
    assert_eq!(client.relay(request).await.unwrap().replies[0].outcome, replayed);
}

#[tokio::test]
async fn replayed_copy_does_not_end_a_relayed_read_whose_first_member_finishes_a_slow_block_later() {
    // A keep-alive of the first member can hide its silence in one round.
    let (mut completed_count, test_start_time) = (0, Instant::now());
    while completed_count < 3 {
        assert!(test_start_time.elapsed() < TEST_TIMEOUT, "only {completed_count} reads have completed");
        // In a shared group, a late copy of the previous round could get the delay.
        let (registry, groups) = start_cluster(&[4], BLOCK_INTERVAL);
        groups[0].lock_script().behaviours.fill(Behaviour::Certify(RequestOutcome::Unknown(UnknownReason::Replayed)));
        // A new client sends the copy after 500 ms.
        groups[0].lock_script().next_behaviours.push(Behaviour::Delay(Duration::from_millis(600)));
        let client = create_client(&registry, ClientSettings { fail_fast: true, ..Default::default() });
        let request =
            client.prepare_request(Some(&SigningKey::from_seed([1; 32])), GroupId(0), Action::Query(build_echo()));
        let start_time = Instant::now();
        let outcome = client.relay(request).await.unwrap().replies.remove(0).outcome;
        let (is_completed, duration) = (matches!(outcome, RequestOutcome::Completed(_)), start_time.elapsed());
        // A busy host can delay the mock beyond the 250 ms for which the client must hold the outcome of the copy.
        assert!(is_completed || duration >= Duration::from_millis(750), "{outcome:?} after {duration:?}");
        completed_count += u32::from(is_completed);
    }
}

#[tokio::test]
async fn replayed_copy_ends_a_relayed_read_whose_first_member_is_silent() {
    let (registry, groups) = start_cluster(&[4], BLOCK_INTERVAL);
    let replayed = RequestOutcome::Unknown(UnknownReason::Replayed);
    groups[0].lock_script().behaviours.fill(Behaviour::Certify(replayed.clone()));
    groups[0].lock_script().next_behaviours.push(Behaviour::StallMember);
    let client = create_client(&registry, ClientSettings { fail_fast: true, ..Default::default() });
    let request =
        client.prepare_request(Some(&SigningKey::from_seed([1; 32])), GroupId(0), Action::Query(build_echo()));
    assert_eq!(client.relay(request).await.unwrap().replies[0].outcome, replayed);
}

#[tokio::test]
async fn large_request_is_not_copied_while_a_slow_link_could_transmit_it() {
    let (registry, groups) = start_cluster(&[4], BLOCK_INTERVAL);
    groups[0].lock_script().behaviours.fill(Behaviour::Delay(Duration::from_millis(1500)));
    let call = MethodCall { argument: vec![0; MAX_PAYLOAD_BYTES].into(), ..build_echo() };
    create_client(&registry, ClientSettings::default()).query(None, call).await.unwrap();
    assert_eq!(count_attempts(&groups[0]), 1);
}

#[tokio::test]
async fn other_groups_are_asked_for_the_addresses_of_a_silent_or_foreign_group() {
    let (foreign_registry, _foreign_groups) = start_cluster(&[1], BLOCK_INTERVAL);
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses =
        [silent_listener.local_addr().unwrap().to_string(), foreign_registry.groups[0].members[0].address.clone()];
    for address in addresses {
        let (mut registry, _groups) = start_cluster(&[1, 1], BLOCK_INTERVAL);
        let informant = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        registry.groups[0].members[0].address = informant.local_addr().unwrap().to_string();
        registry.groups[1].members[0].address = address;
        // It is below the 5 s after which a silent dial fails.
        let connect_timeout = Duration::from_millis(3900);
        let client = create_client(&registry, ClientSettings { connect_timeout, ..Default::default() });
        // Each probe ends when its connection is dropped.
        let accept_probes = async {
            for _ in 0..3 {
                informant.accept().await.unwrap();
            }
        };
        tokio::select! {
            biased;
            () = accept_probes => {}
            result = client.submit(client.prepare_request(None, GroupId(1), Action::Query(build_echo()))) => {
                panic!("the operation has ended before the probes: {result:?}")
            }
        }
    }
}

#[tokio::test]
async fn slow_read_of_a_moved_service_is_signed_once() {
    let (registry, groups) = start_cluster(&[1, 1], BLOCK_INTERVAL);
    let client = create_client(&registry, ClientSettings { timeout: Duration::from_secs(24), ..Default::default() });
    let original = client.route_service(&build_echo().service);
    let host = &groups[1 - original.to_index()];
    groups[original.to_index()].lock_script().behaviours.fill(build_moved(GroupId(1 - original.0)));
    client.query(None, build_echo()).await.unwrap();
    // The route is checked after 6 s.
    host.lock_script().behaviours.fill(Behaviour::Delay(Duration::from_secs(7)));
    let (key, mut request_count) = (SigningKey::from_seed([1; 32]), 0);
    let (group, action) = (client.route_service(&build_echo().service), Action::Query(build_echo()));
    client.run_observed_action(&key, group, action, |_| request_count += 1).await.unwrap();
    assert_eq!(request_count, 1);
}

#[tokio::test]
async fn update_after_a_dropped_operation_leaves_the_route_to_a_stopped_group() {
    let (registry, groups) = start_cluster(&[1, 1], BLOCK_INTERVAL);
    let (client, key) = (create_client(&registry, ClientSettings::default()), SigningKey::from_seed([1; 32]));
    let original = client.route_service(&build_echo().service);
    let other = GroupId(1 - original.0);
    groups[original.to_index()].lock_script().behaviours.fill(build_moved(other));
    assert_eq!(client.update(&key, build_echo()).await.unwrap().group, other);
    groups[original.to_index()].lock_script().behaviours.fill(Behaviour::Echo);
    groups[other.to_index()].lock_script().behaviours.fill(Behaviour::Stall);
    tokio::time::timeout(Duration::from_millis(50), client.query(None, build_echo())).await.unwrap_err();
    let check_group = |request: &PreparedRequest| assert_eq!(request.get_group(), original);
    client.run_update(&key, build_echo(), None, check_group).await.unwrap();
}

#[tokio::test]
async fn move_is_polled_again_after_an_expired_poll() {
    let (registry, groups) = start_cluster(&[1], BLOCK_INTERVAL);
    let build_reply = |phase| {
        let (source, destination) = (GroupId(0), GroupId(0));
        let status =
            MoveStatus { id: 1, source, destination, phase, service_count: 0, total_bytes: 0, copied_bytes: 0 };
        Behaviour::Certify(RequestOutcome::Completed(CallOutcome::Replied(ssc_value::cbor::encode(&status).into())))
    };
    groups[0].lock_script().behaviours.fill(build_reply(MovePhase::Copying));
    let mut next_behaviours = vec![build_reply(MovePhase::Finished), Behaviour::Certify(RequestOutcome::Expired)];
    let scope = MoveScope::Slots { first: 0, last: 1 };
    let order = MoveOrder { scope, destination: GroupId(0), max_bytes_per_second: 1 };
    let observe = |_: &MoveStatus| groups[0].lock_script().behaviours.fill(next_behaviours.pop().unwrap());
    let (client, key) = (create_client(&registry, ClientSettings::default()), SigningKey::from_seed([1; 32]));
    assert_eq!(client.run_move(&key, GroupId(0), &order, observe).await.unwrap().phase, MovePhase::Finished);
}

#[tokio::test]
async fn request_that_its_group_cannot_decode_is_not_sent() {
    let (key, namespace) = (SigningKey::from_seed([1; 32]), "x".repeat(2 * MAX_REQUEST_BYTES));
    let (mut registry, groups) = start_cluster(&[4], BLOCK_INTERVAL);
    let scrub = Action::HostedScrub { is_new: true };
    create_client(&registry, Default::default())
        .run_observed_action(&key, GroupId(0), scrub.clone(), |_| {})
        .await
        .unwrap();
    groups[0].lock_script().attempts = Some(Vec::new());
    registry.protocol_version = 4;
    let client = create_client(&registry, ClientSettings { fail_fast: true, ..Default::default() });
    let mut queue = RequestQueue::new(client.clone());
    let pin = Action::PinModule { module: Digest::default(), namespace, is_pinned: true };
    for (action, expected_text) in [(scrub, "has protocol version 4"), (pin, "the request has")] {
        let request = client.prepare_request(Some(&key), GroupId(0), action);
        queue.push_request(request.clone(), ());
        for error in
            [client.relay(request).await.unwrap_err(), queue.wait_for_completion().await.unwrap().result.unwrap_err()]
        {
            assert!(matches!(&error, ClientError::Invalid(text) if text.contains(expected_text)), "{error:?}");
        }
    }
    assert_eq!(count_attempts(&groups[0]), 0);
}
