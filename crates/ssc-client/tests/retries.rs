//! The client against mock replicas that decline, stall, disconnect and lie.

mod mock;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use mock::{Behaviour, MockGroup, start_cluster};
use ssc_client::{
    CertifiedOutcome, Client, ClientError, ClientSettings, Rollout, RolloutDirection, SigningKey, build_call,
    encode_cbor,
};
use ssc_types::*;
use tokio::task::JoinSet;

const OVERLOADED: Behaviour = Behaviour::Decline(DeclineReason::Overloaded { retry_after_ms: 5 });
const UNAVAILABLE: Behaviour = Behaviour::Decline(DeclineReason::Unavailable);

struct Fixture {
    client: Client,
    group: MockGroup,
    key: SigningKey,
}

impl Fixture {
    fn new(member_count: usize, settings: ClientSettings) -> Self {
        let (registry, mut groups) = start_cluster(&[member_count], Duration::from_millis(1));
        let client = Client::new(registry.into(), settings).unwrap();
        Self { client, group: groups.remove(0), key: SigningKey::from_seed([1; 32]) }
    }

    async fn send_update(&self, value: u32) -> Result<CertifiedOutcome, ClientError> {
        self.client.update(&self.key, build_echo(value)).await
    }

    async fn assert_echo(&self, value: u32) {
        assert_eq!(self.send_update(value).await.unwrap().decode_reply(), Ok(value));
    }

    fn spawn_updates(&self, count: u32) -> JoinSet<Result<bool, ClientError>> {
        JoinSet::from_iter((0..count).map(|value| {
            let (client, key) = (self.client.clone(), self.key.clone());
            async move { Ok(client.update(&key, build_echo(value)).await?.decode_reply() == Ok(value)) }
        }))
    }

    fn take_attempts(&self) -> Vec<(usize, Request)> {
        self.group.lock_script().attempts.replace(Vec::new()).unwrap()
    }
}

fn build_echo(value: u32) -> MethodCall {
    build_call("dev/echo", "echo", &value).unwrap()
}

/// Returns settings under which a slow test host causes no retry.
fn build_settings() -> ClientSettings {
    ClientSettings { min_attempt_timeout: Duration::from_secs(100), ..ClientSettings::default() }
}

#[tokio::test]
async fn requests_are_routed_by_name_and_spread_over_all_members() {
    let (registry, groups) = start_cluster(&[4, 7, 1], Duration::from_millis(1));
    let client = Client::new(registry.clone().into(), build_settings()).unwrap();
    let is_used = |group: &MockGroup| {
        let script = group.lock_script();
        BTreeSet::from_iter(script.attempts.iter().flatten().map(|(member, _)| member)).len() == script.behaviours.len()
    };
    for round in 0.. {
        assert!(round < 200, "some members received no request");
        let queries = JoinSet::from_iter((0..500).map(|index| {
            let (client, call) = (client.clone(), build_call(&format!("dev/{index}"), "echo", &index).unwrap());
            async move { (index, call.service.clone(), client.query(None, call).await.unwrap()) }
        }));
        for (index, service, outcome) in queries.join_all().await {
            assert_eq!((outcome.decode_reply(), outcome.group), (Ok(index), registry.route_service(&service)));
        }
        if groups.iter().all(is_used) {
            break;
        }
    }
}

#[tokio::test]
async fn one_faulty_attempt_is_followed_by_the_same_request() {
    let forgeries: [fn(&mut CertifiedReplies); 10] = [
        |message| {
            message.replies[0].outcome = RequestOutcome::Completed(CallOutcome::Replied(encode_cbor(&0).unwrap()))
        },
        |message| message.replies[0].outcome = RequestOutcome::Expired,
        |message| message.replies[0].tag += 1,
        |message| message.replies[0].leaf_index += 1,
        |message| message.replies.clear(),
        |message| message.proof.clear(),
        |message| message.header.height += 1,
        |message| message.header.time.0 += 1,
        |message| message.header.epoch += 1,
        |message| message.signature = [1; 64].into(),
    ];
    let other_faults = [
        Behaviour::Close,
        Behaviour::SendGarbage,
        OVERLOADED,
        UNAVAILABLE,
        Behaviour::Decline(DeclineReason::Overloaded { retry_after_ms: u32::MAX }),
        Behaviour::Decline(DeclineReason::Invalid("a lie".into())),
    ];
    for fault in forgeries.map(Behaviour::Forge).into_iter().chain(other_faults) {
        for fail_fast in [false, true] {
            let fixture = Fixture::new(4, ClientSettings { fail_fast, ..build_settings() });
            fixture.group.lock_script().next_behaviours.push(fault.clone());
            fixture.assert_echo(7).await;
            let attempts = fixture.take_attempts();
            assert!(attempts.len() == 2 && attempts[0].1 == attempts[1].1, "{fault:?}: {attempts:?}");
        }
    }
}

#[tokio::test]
async fn expired_wait_is_resumed_and_fails_no_request() {
    let fixture = Fixture::new(1, ClientSettings { fail_fast: true, ..build_settings() });
    fixture.group.lock_script().next_behaviours.push(Behaviour::Decline(DeclineReason::WaitExpired));
    assert!(fixture.spawn_updates(20).join_all().await.iter().all(|result| matches!(result, Ok(true))));
    assert_eq!(fixture.take_attempts().len(), 21);
}

#[tokio::test]
async fn overloaded_service_gets_no_requests_for_a_while_and_does_not_divert_others() {
    let fixture = Fixture::new(1, ClientSettings { fail_fast: true, ..build_settings() });
    let mut withheld_count = 0;
    for value in 0..20 {
        let call = build_call(&format!("dev/hot{value}"), "echo", &value).unwrap();
        fixture.group.lock_script().next_behaviours.push(Behaviour::Decline(DeclineReason::ServiceOverloaded));
        let result = fixture.client.update(&fixture.key, call.clone()).await;
        assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{result:?}");
        withheld_count += u32::from(fixture.client.update(&fixture.key, call).await.is_err());
        fixture.assert_echo(value).await;
    }
    assert!(withheld_count > 0, "every request was sent right after a decline");
    assert_eq!(fixture.take_attempts().len() as u32, 60 - withheld_count);
}

#[tokio::test]
async fn verified_certificate_does_not_cover_a_forged_reply_at_its_height() {
    let fixture = Fixture::new(4, build_settings());
    fixture.assert_echo(1).await;
    fixture.group.lock_script().next_behaviours.push(Behaviour::Forge(|message| {
        message.header.height = 1;
        message.replies[0].outcome = RequestOutcome::Expired;
    }));
    fixture.assert_echo(2).await;
}

#[tokio::test]
async fn all_operations_complete_with_f_stalling_members() {
    let fixture =
        Fixture::new(7, ClientSettings { min_attempt_timeout: Duration::from_millis(50), ..build_settings() });
    fixture.group.lock_script().behaviours[..2].fill(Behaviour::Stall);
    fixture.group.lock_script().next_behaviours.push(Behaviour::Stall);
    assert!(fixture.spawn_updates(3000).join_all().await.into_iter().all(|result| result == Ok(true)));
}

#[tokio::test]
async fn wait_of_a_worker_is_answered_without_a_timeout_although_f_members_hang() {
    let fixture = Fixture::new(7, build_settings());
    let mut members = BTreeSet::new();
    while members.len() < 7 {
        fixture.spawn_updates(500).join_all().await;
        members.extend(fixture.take_attempts().into_iter().map(|(member, _)| member));
    }
    fixture.group.lock_script().next_behaviours.extend([Behaviour::Stall, Behaviour::Stall]);
    let (service, endpoint) = ("dev/echo".parse().unwrap(), "cards".parse().unwrap());
    let request = WorkerRequest { service, endpoint, command: WorkerCommand::WaitForCalls(5000) };
    fixture.client.run_worker_request(&fixture.key, request).await.unwrap();
    let waits = fixture.take_attempts().into_iter().filter(|(_, request)| matches!(request.action, Action::Worker(_)));
    assert!(waits.count() <= 3);
}

#[tokio::test]
async fn silent_or_slow_member_gets_only_copies_until_it_recovers() {
    let cases = [
        (Behaviour::Stall, Duration::from_millis(300)),
        (Behaviour::Delay(Duration::from_millis(600)), Duration::from_secs(100)),
        (Behaviour::Standby, Duration::from_secs(100)),
    ];
    for (behaviour, min_attempt_timeout) in cases {
        let fixture = Fixture::new(4, ClientSettings { min_attempt_timeout, ..build_settings() });
        // Returns how many requests went to member 0 alone, and how many went there as a copy, in about a second.
        let count_requests = async || {
            for _ in 0..40 {
                fixture.spawn_updates(4).join_all().await;
                tokio::time::sleep(Duration::from_millis(25)).await;
            }
            let attempts = fixture.take_attempts();
            let has_copy = |request: &Request| attempts.iter().any(|(member, other)| *member != 0 && other == request);
            let requests = attempts.iter().filter(|(member, _)| *member == 0);
            let (copies, others): (Vec<_>, Vec<_>) = requests.partition(|(_, request)| has_copy(request));
            (others.len(), copies.len())
        };
        fixture.group.lock_script().behaviours[0] = behaviour;
        for round in 0.. {
            assert!(round < 20, "member 0 is not suspected");
            if matches!(count_requests().await, (0, 1..=7)) {
                break;
            }
        }
        fixture.group.lock_script().behaviours[0] = Behaviour::Echo;
        for round in 0.. {
            assert!(round < 20, "member 0 is still suspected");
            if count_requests().await.0 > 0 {
                break;
            }
        }
    }
}

#[tokio::test]
async fn first_silent_member_makes_the_client_ask_all_others() {
    let min_attempt_timeout = Duration::from_millis(300);
    let fixture = Fixture::new(7, ClientSettings { min_attempt_timeout, ..build_settings() });
    for member in 0..7 {
        fixture.client.get_status(ReplicaId { group: GroupId(0), member }).await.unwrap();
    }
    // Without the probes, the second member would end the operation.
    fixture.group.lock_script().next_behaviours = vec![Behaviour::Stall];
    fixture.assert_echo(1).await;
    let deadline = Instant::now() + Duration::from_secs(30);
    while fixture.group.lock_script().attempts.iter().flatten().count() < 7 {
        assert!(Instant::now() < deadline, "some members got no probe");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn signed_query_gets_a_new_nonce_per_attempt() {
    let fixture = Fixture::new(4, build_settings());
    let replayed = Behaviour::Certify(RequestOutcome::Unknown(UnknownReason::Replayed));
    fixture.group.lock_script().next_behaviours = vec![replayed, Behaviour::Close];
    assert_eq!(fixture.client.query(Some(&fixture.key), build_echo(3)).await.unwrap().decode_reply(), Ok(3));
    let attempts = fixture.take_attempts();
    assert_eq!(BTreeSet::from_iter(attempts.iter().map(|(_, request)| request.nonce)).len(), 3);
    let (cluster, group) = (fixture.client.get_registry().cluster, GroupId(0));
    for (_, request) in attempts {
        let statement = request.iter_signed_statements(cluster, group, &request.compute_id(cluster, group)).next();
        assert!(ssc_crypto::verify_signature(&statement.unwrap()));
    }
}

#[tokio::test]
async fn certified_outcomes_map_to_errors_by_what_they_prove() {
    let fixture = Fixture::new(1, build_settings());
    let certify = |outcome| fixture.group.lock_script().next_behaviours.push(Behaviour::Certify(outcome));
    certify(RequestOutcome::Expired);
    assert_eq!(fixture.send_update(1).await, Err(ClientError::Expired { group: GroupId(0) }));
    certify(RequestOutcome::Unknown(UnknownReason::RetentionPassed));
    assert!(matches!(fixture.send_update(1).await, Err(ClientError::Unknown { .. })));
    certify(RequestOutcome::Unknown(UnknownReason::Overloaded));
    certify(RequestOutcome::Unknown(UnknownReason::ServiceMoving));
    fixture.assert_echo(1).await;
    certify(RequestOutcome::Pending);
    let reference = fixture.client.prepare_update(&fixture.key, build_echo(1)).get_reference();
    assert_eq!(
        fixture.client.lookup(&fixture.key, GroupId(0), reference).await.unwrap().outcome,
        RequestOutcome::Pending
    );
}

#[tokio::test]
async fn timeout_yields_unknown_with_the_reference_and_never_expired() {
    for behaviour in [Behaviour::Stall, Behaviour::Close, UNAVAILABLE] {
        let settings =
            ClientSettings { request_lifetime: Duration::ZERO, timeout: Duration::from_secs(1), ..build_settings() };
        let fixture = Fixture::new(4, settings);
        fixture.group.lock_script().behaviours.fill(behaviour);
        let request = fixture.client.prepare_update(&fixture.key, build_echo(1));
        let result = fixture.client.submit(request.clone()).await;
        assert!(
            matches!(result, Err(ClientError::Unknown { reference, .. }) if reference == request.get_reference()),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn valid_request_that_all_members_decline_as_invalid_is_unknown_with_a_printable_cause() {
    let fixture = Fixture::new(4, ClientSettings { timeout: Duration::from_secs(2), ..build_settings() });
    let lie = DeclineReason::Invalid("wrong\x1b signature".into());
    fixture.group.lock_script().behaviours.fill(Behaviour::Decline(lie));
    // On a busy machine, a request can time out before the first decline.
    for _ in 0..30 {
        let error = fixture.send_update(1).await.unwrap_err();
        assert!(matches!(error, ClientError::Unknown { .. }) && !error.to_string().contains('\x1b'), "{error:?}");
        if error.to_string().contains("wrong signature") {
            return;
        }
    }
    panic!("no error has the cause of the decline");
}

/// Members may withhold a resize, so the f of the client's registry is no bound on the faulty ones.
#[tokio::test]
async fn request_is_invalid_only_if_the_client_itself_finds_that() {
    let (fixture, lie) = (Fixture::new(4, build_settings()), DeclineReason::Invalid("a lie".into()));
    fixture.group.lock_script().next_behaviours = vec![Behaviour::Decline(lie.clone()); 4];
    fixture.assert_echo(1).await;

    fixture.group.lock_script().behaviours.fill(Behaviour::Decline(lie));
    let (cluster, valid) =
        (fixture.client.get_registry().cluster, fixture.client.prepare_update(&fixture.key, build_echo(1)));
    for (request, expected) in [
        (Request { action: Action::Update(build_echo(2)), ..valid.get_request().clone() }, "a signature is not valid"),
        (Request { authentication: None, ..valid.get_request().clone() }, "may be unsigned"),
    ] {
        let result =
            fixture.client.submit(ssc_client::PreparedRequest::from_request(cluster, GroupId(0), request)).await;
        assert!(matches!(&result, Err(ClientError::Invalid(cause)) if cause.contains(expected)), "{result:?}");
    }

    let fixture = Fixture::new(4, build_settings());
    let call = MethodCall { argument: vec![0; MAX_PAYLOAD_BYTES + 1].into(), ..build_echo(1) };
    let error = fixture.client.update(&fixture.key, call).await.unwrap_err();
    assert_eq!(error.to_string(), "invalid request: the argument has 1048577 bytes; the limit is 1048576 bytes");
    assert_eq!(fixture.take_attempts(), []);
}

#[tokio::test]
async fn fail_fast_returns_unavailable_after_enough_declines() {
    for behaviour in [OVERLOADED, UNAVAILABLE] {
        let fixture = Fixture::new(7, ClientSettings { fail_fast: true, ..build_settings() });
        fixture.group.lock_script().behaviours.fill(behaviour);
        let result = fixture.send_update(1).await;
        assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{result:?}");
        assert!(BTreeSet::from_iter(fixture.take_attempts().iter().map(|(member, _)| member)).len() >= 3);
    }
}

#[tokio::test]
async fn fail_fast_does_not_wait_for_silent_members_while_the_others_decline() {
    let min_attempt_timeout = Duration::from_millis(50);
    let fixture = Fixture::new(7, ClientSettings { fail_fast: true, min_attempt_timeout, ..build_settings() });
    fixture.group.lock_script().behaviours[..3].fill(Behaviour::Stall);
    fixture.group.lock_script().behaviours[3..].fill(UNAVAILABLE);
    // The operations that reveal the silent members, and those that probe them, keep waiting.
    let mut updates = Vec::new();
    for round in 0.. {
        assert!(round < 20, "most operations wait for a silent member");
        for _ in 0..100 {
            updates.push(fixture.spawn_updates(1));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let results = updates[100 * round..].iter_mut().filter_map(JoinSet::try_join_next);
        if results.filter(|result| matches!(result, Ok(Err(ClientError::Unavailable { .. })))).count() >= 80 {
            break;
        }
    }
}

#[tokio::test]
async fn retries_during_overload_stay_within_the_budget_and_drain_afterwards() {
    const OPERATION_COUNT: u32 = 2000;
    let (fixture, start_time) = (Fixture::new(4, build_settings()), Instant::now());
    fixture.group.lock_script().behaviours.fill(OVERLOADED);
    let updates = fixture.spawn_updates(OPERATION_COUNT);
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let attempt_count = fixture.take_attempts().len() as f64;
    let limit = f64::from(OPERATION_COUNT) + 256.0 + 50.0 * start_time.elapsed().as_secs_f64();
    assert!(attempt_count <= limit, "{attempt_count} attempts exceed {limit}");
    fixture.group.lock_script().behaviours.fill(Behaviour::Echo);
    assert!(updates.join_all().await.into_iter().all(|result| result == Ok(true)));
}

#[tokio::test]
async fn operations_beyond_max_pending_bytes_wait_or_fail_fast() {
    let fixture = Fixture::new(1, ClientSettings { max_pending_bytes: 2048, ..build_settings() });
    assert!(fixture.spawn_updates(50).join_all().await.into_iter().all(|result| result == Ok(true)));

    let fixture = Fixture::new(1, ClientSettings { max_pending_bytes: 2048, fail_fast: true, ..build_settings() });
    fixture.group.lock_script().behaviours.fill(Behaviour::Stall);
    let error = fixture.spawn_updates(3).join_next().await.unwrap().unwrap().unwrap_err();
    assert!(error.to_string().contains("max_pending_bytes = 2048"), "{error}");
}

#[tokio::test]
async fn wrong_cluster_file_and_stopped_cluster_are_named() {
    let (registry, groups) = start_cluster(&[4], Duration::from_millis(1));
    let client =
        Client::new(Registry { cluster: ClusterId([9; 16]), ..registry.clone() }.into(), build_settings()).unwrap();
    let error = client.query(None, build_echo(1)).await.unwrap_err().to_string();
    assert!(error.contains(&format!("belongs to cluster {}", registry.cluster)), "{error}");

    drop(groups);
    let client = Client::new(
        registry.into(),
        ClientSettings { connect_timeout: Duration::from_millis(100), ..build_settings() },
    )
    .unwrap();
    let replica = ReplicaId { group: GroupId(0), member: 0 };
    assert!(matches!(client.get_status(replica).await, Err(ClientError::Unreachable { .. })));
    let error = client.query(None, build_echo(1)).await.unwrap_err().to_string();
    assert!(error.starts_with("group 0 is unavailable: replica 0."), "{error}");
}

#[tokio::test]
async fn group_redirects_only_the_names_that_lead_to_it() {
    let (registry, groups) = start_cluster(&[1, 1, 1], Duration::from_millis(1));
    let client = Client::new(registry.clone().into(), build_settings()).unwrap();
    let [moved, other] = [0, 1].map(|group| {
        let mut calls = (0..).map(|index| build_call(&format!("dev/{index}"), "echo", &1).unwrap());
        calls.find(|call| registry.route_service(&call.service) == GroupId(group)).unwrap()
    });
    let route = ssc_types::Route { group: GroupId(2), range: ssc_types::HashRange::ALL };
    groups[0].lock_script().behaviours.fill(Behaviour::Certify(RequestOutcome::Moved(route)));
    for (call, expected_group) in [(moved.clone(), 2), (moved, 2), (other, 1)] {
        assert_eq!(client.update(&SigningKey::from_seed([1; 32]), call).await.unwrap().group, GroupId(expected_group));
        groups[0].lock_script().behaviours.fill(Behaviour::Echo);
    }
}

#[tokio::test]
async fn subscription_uses_the_learned_route_and_does_not_need_the_old_group() {
    let (registry, groups) = start_cluster(&[1, 1], Duration::from_millis(1));
    let (call, client) = (build_echo(1), Client::new(registry.clone().into(), build_settings()).unwrap());
    let old_group = registry.route_service(&call.service);
    let route = Route { group: GroupId(1 - old_group.0), range: HashRange::ALL };
    let set_behaviour = |group: GroupId, behaviour| groups[group.to_index()].lock_script().behaviours.fill(behaviour);
    set_behaviour(old_group, Behaviour::Certify(RequestOutcome::Moved(route)));
    assert_eq!(client.query(None, call.clone()).await.unwrap().group, route.group);
    set_behaviour(old_group, Behaviour::Echo);

    let generation = EventGeneration { service_id: 7, revocation_count: 0 };
    let grant = Grant { lease_end: None, backlog: EventBatch { generation, first_index: 0, events: Vec::new() } };
    set_behaviour(
        route.group,
        Behaviour::Certify(RequestOutcome::Completed(CallOutcome::Replied(codec::encode(&grant)))),
    );
    let mut subscription = client.subscribe(None, call.service, Default::default());
    subscription.request_lease().await.unwrap();
    assert_eq!(subscription.get_service_id(), Some(7));
}

#[tokio::test]
async fn list_is_repeated_if_names_move_between_its_pages() {
    let (registry, groups) = start_cluster(&[1, 1], Duration::from_millis(1));
    let build_page = |host_checksum: i64, next: Option<&str>| {
        let next = next.map(|name| name.parse().unwrap());
        let page: ServicePage =
            ServicePage { services: Vec::new(), next, host_checksum: host_checksum.cast_unsigned() };
        Behaviour::Certify(RequestOutcome::Completed(CallOutcome::Replied(encode_cbor(&page).unwrap())))
    };
    for (group, sign) in groups.iter().zip([1, -1]) {
        let mut script = group.lock_script();
        script.next_behaviours = vec![build_page(sign, Some("dev/second"))];
        script.behaviours = vec![build_page(2 * sign, None)];
    }
    let client = Client::new(registry.into(), build_settings()).unwrap();
    client.list_services(&SigningKey::from_seed([1; 32]), "dev/").await.unwrap();
    for group in &groups {
        assert_eq!(group.lock_script().attempts.as_ref().unwrap().len(), 3);
    }
}

#[tokio::test]
async fn unknown_upload_gives_the_reference_of_its_deployment() {
    let fixture = Fixture::new(1, build_settings());
    let rejection = Rejection { reason: RejectionReason::NoSuchModule, message: String::new() };
    fixture.group.lock_script().next_behaviours = vec![
        Behaviour::Certify(RequestOutcome::Unknown(UnknownReason::RetentionPassed)),
        Behaviour::Certify(RequestOutcome::Completed(CallOutcome::Rejected(rejection))),
    ];
    let result = fixture.client.deploy(&fixture.key, "dev/echo".parse().unwrap(), Bytes::new(), Bytes::new()).await;
    let Err(ClientError::Unknown { reference, .. } | ClientError::Unavailable { reference, .. }) = result else {
        panic!("{result:?}")
    };
    assert_eq!(reference.nonce, fixture.take_attempts()[0].1.nonce);
}

#[tokio::test]
async fn deployment_is_resent_at_most_three_times_and_only_after_a_certified_expiry() {
    let rejection = Rejection { reason: RejectionReason::NoSuchModule, message: String::new() };
    let [no_such_module, reply] =
        [CallOutcome::Rejected(rejection), CallOutcome::Replied(Bytes::new())].map(RequestOutcome::Completed);
    let unknown = RequestOutcome::Unknown(UnknownReason::RetentionPassed);
    for (expiry_count, last_outcome) in [(3, reply.clone()), (3, RequestOutcome::Expired), (1, unknown)] {
        let fixture = Fixture::new(1, build_settings());
        let mut outcomes = vec![no_such_module.clone(), reply.clone()];
        outcomes.extend(vec![RequestOutcome::Expired; expiry_count]);
        outcomes.push(last_outcome.clone());
        fixture.group.lock_script().next_behaviours = outcomes.iter().rev().cloned().map(Behaviour::Certify).collect();
        let (key, service) = (SigningKey::from_seed([1; 32]), "dev/echo".parse().unwrap());
        let result = fixture.client.deploy(&key, service, Bytes::new(), Bytes::new()).await;
        let attempts = fixture.take_attempts();
        assert_eq!(attempts.len(), outcomes.len(), "{result:?}");
        match (last_outcome, result) {
            (RequestOutcome::Completed(_), Ok(_)) | (RequestOutcome::Expired, Err(ClientError::Expired { .. })) => {}
            (RequestOutcome::Unknown(_), Err(ClientError::Unknown { reference, .. })) => {
                assert_eq!(reference.nonce, attempts.last().unwrap().1.nonce);
            }
            mismatch => panic!("{mismatch:?}"),
        }
    }
}

#[tokio::test]
async fn module_is_uploaded_again_if_its_service_moves_before_the_deployment() {
    let build_reply = |reply| RequestOutcome::Completed(CallOutcome::Replied(reply));
    let rejection = Rejection { reason: RejectionReason::NoSuchModule, message: String::new() };
    let no_such_module = RequestOutcome::Completed(CallOutcome::Rejected(rejection));
    let cases = [(false, true, 0), (false, false, 0), (true, true, 0), (true, false, 0), (true, true, 3)];
    for (is_rollout, is_module_usable, expiry_count) in cases {
        let (registry, groups) = start_cluster(&[1, 1], Duration::from_millis(1));
        let (service, key) = ("dev/echo".parse::<ServiceName>().unwrap(), SigningKey::from_seed([1; 32]));
        let client = Client::new(registry.clone().into(), build_settings()).unwrap();
        let old_group = registry.route_service(&service);
        let route = Route { group: GroupId(1 - old_group.0), range: HashRange::ALL };
        // After this answer, the client sends no probe of the route. A slow `Client::query` would start one itself.
        client.submit(client.prepare_request(None, old_group, Action::Query(build_echo(1)))).await.unwrap();
        let mut old_outcomes = vec![no_such_module.clone(), build_reply(Bytes::new()), RequestOutcome::Moved(route)];
        old_outcomes.splice(2..2, vec![RequestOutcome::Expired; expiry_count]);
        let mut new_outcomes = vec![no_such_module.clone(); if is_rollout { 2 } else { 1 }];
        new_outcomes.push(build_reply(Bytes::new()));
        new_outcomes.extend((!is_module_usable).then(|| no_such_module.clone()));
        if is_rollout {
            let description = ServiceDescription {
                workers: Vec::new(),
                name: service.clone(),
                group: old_group,
                service_type: String::new(),
                module: Digest::default(),
                previous_module: None,
                is_paused: false,
                controllers: Vec::new(),
                deployed_time_ms: 0,
                storage_bytes: 0,
                timer_count: 0,
                suspended_bytes: 0,
                queued_call_count: 0,
                errors: Default::default(),
            };
            let build_page =
                |services| build_reply(encode_cbor(&ServicePage { services, next: None, host_checksum: 0 }).unwrap());
            old_outcomes[0] = build_page(vec![description]);
            new_outcomes.insert(0, build_page(Vec::new()));
        } else {
            client.upload_module(&key, route.group, Bytes::new()).await.unwrap();
        }
        for (group, outcomes) in [(old_group, old_outcomes), (route.group, new_outcomes)] {
            groups[group.to_index()].lock_script().next_behaviours =
                outcomes.into_iter().rev().map(Behaviour::Certify).collect();
        }
        let (wasm, argument) = (Bytes::new(), Bytes::new());
        let is_deployed = if is_rollout {
            let direction = RolloutDirection::Upgrade { wasm, percent: 100.0, service_type: None, from_module: None };
            let rollout = Rollout {
                prefix: "dev/".into(),
                direction,
                argument,
                unchecked_fields: Vec::new(),
                breaks_interface: false,
                drain_timeout_ms: None,
            };
            client.run_rollout(&key, &rollout).await.unwrap().changed_count == 1
        } else {
            client.deploy(&key, service, wasm, argument).await.unwrap().get_reply().is_ok()
        };
        let attempts = groups[route.group.to_index()].lock_script().attempts.take().unwrap();
        let upload_count = (attempts.iter())
            .filter(|(_, request)| matches!(request.action, Action::Manage { command: Command::UploadModule(_), .. }))
            .count();
        assert_eq!((is_deployed, upload_count), (is_module_usable, 1), "is_rollout: {is_rollout}");
    }
}

/// Returns a client of one member whose messages arrive at 80 KiB/s at most.
async fn start_slow_download(settings: ClientSettings) -> (Client, Vec<MockGroup>) {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (mut registry, groups) = start_cluster(&[1], Duration::from_millis(1));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address =
        std::mem::replace(&mut registry.groups[0].members[0].address, listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = listener.accept().await.unwrap().0.into_split();
        let (mut reader, mut writer) = tokio::net::TcpStream::connect(address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut writer).await });
        let mut buffer = [0; 8 << 10];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await
            && client_writer.write_all(&buffer[..length]).await.is_ok()
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    (Client::new(registry.into(), settings).unwrap(), groups)
}

#[tokio::test]
async fn status_waits_behind_a_long_reply_until_the_timeout_of_the_client() {
    let request_status = async |timeout_s| {
        let settings = ClientSettings { timeout: Duration::from_secs(timeout_s), ..Default::default() };
        let (client, groups) = start_slow_download(settings).await;
        // The reply takes at least 8.5 s.
        let query = client.query(None, build_call("dev/echo", "echo", &"x".repeat(700_000)).unwrap());
        let status = async {
            while groups[0].lock_script().attempts.iter().flatten().count() == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            client.get_status(ReplicaId { group: GroupId(0), member: 0 }).await
        };
        let (reply, status) = tokio::join!(query, status);
        [status.is_ok(), reply.is_ok()]
    };
    assert_eq!(tokio::join!(request_status(100), request_status(6)), ([true; 2], [false; 2]));
}

#[tokio::test]
async fn backup_command_has_no_timeout_while_its_answer_arrives() {
    // The answer takes at least 6.4 s.
    let (client, _groups) = start_slow_download(ClientSettings::default()).await;
    let command = BackupCommand::ReadFile { digest: Digest::default(), offset: 0 };
    let answer = client.run_backup_command(ReplicaId { group: GroupId(0), member: 0 }, command).await.unwrap();
    assert_eq!(answer.len(), BACKUP_PART_BYTES);
}

#[tokio::test]
async fn member_that_answers_only_small_requests_stops_getting_large_ones() {
    let fixture = Fixture::new(4, ClientSettings { min_attempt_timeout: Duration::from_secs(2), ..build_settings() });
    fixture.group.lock_script().behaviours[1] = Behaviour::StallLargeRequests;
    let large_call = build_call("dev/echo", "echo", &"x".repeat(MIN_PACED_REQUEST_BYTES)).unwrap();
    let (mut counts, mut round_count) = ([0; 2], 0);
    while round_count < 100 {
        round_count += counts[1];
        let large_update = fixture.client.update(&fixture.key, large_call.clone());
        let send_small_updates = async {
            loop {
                fixture.assert_echo(1).await;
            }
        };
        tokio::select! { result = large_update => drop(result.unwrap()), () = send_small_updates => {} }
        for (_, request) in fixture.take_attempts().iter().filter(|(member, _)| *member == 1) {
            counts[usize::from(request.measure_queued_bytes() >= MIN_PACED_REQUEST_BYTES)] += 1;
        }
        assert!(counts[1] <= 1, "the member has got {counts:?} small and large requests");
    }
    assert!(counts[0] > 0);
}

#[tokio::test]
async fn burst_of_large_requests_fails_no_request_of_any_flow() {
    let settings = ClientSettings { fail_fast: true, ..build_settings() };
    let fixture = Fixture::new(1, settings);
    fixture.assert_echo(1).await;
    let large_call = build_call("dev/echo", "echo", &"x".repeat(900_000)).unwrap();
    let mut queue = ssc_client::RequestQueue::new(fixture.client.clone());
    for (call, flow) in std::iter::repeat_n((large_call, 1), 16).chain([(build_echo(1), 2)]) {
        queue.push_request(fixture.client.prepare_request(None, GroupId(0), Action::Query(call)).with_flow(flow), ());
    }
    fixture.take_attempts();
    while let Some(completion) = queue.wait_for_completion().await {
        completion.result.unwrap();
    }
    let is_small = |(_, request): &(usize, Request)| request.measure_queued_bytes() < MIN_PACED_REQUEST_BYTES;
    let small_index = fixture.take_attempts().iter().position(is_small).unwrap();
    assert!(small_index <= 2, "{small_index} large requests were sent before the small one");
}

#[tokio::test]
async fn updates_that_await_do_not_delay_the_resend_after_a_silent_member() {
    for is_read in [false, true] {
        let fixture = Fixture::new(1, ClientSettings::default());
        let send_request = async || {
            let action = if is_read { Action::Query(build_echo(1)) } else { Action::Update(build_echo(1)) };
            fixture.client.submit(fixture.client.prepare_request(Some(&fixture.key), GroupId(0), action)).await.unwrap()
        };
        for _ in 0..100 {
            send_request().await;
        }
        // They raise the timeout from the mean and the deviation above 3 s.
        fixture.group.lock_script().next_behaviours = vec![Behaviour::Delay(Duration::from_secs(2)); 20];
        fixture.group.lock_script().behaviours.fill(Behaviour::Stall);
        fixture.spawn_updates(20).join_all().await;
        fixture.group.lock_script().behaviours.fill(Behaviour::Echo);
        fixture.group.lock_script().next_behaviours.push(Behaviour::Delay(Duration::from_secs(3)));
        fixture.take_attempts();
        send_request().await;
        assert!(fixture.take_attempts().len() >= 2, "is_read = {is_read}");
    }
}
