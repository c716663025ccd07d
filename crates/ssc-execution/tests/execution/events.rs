//! Events, their retention, and the grants of subscriptions.

use ssc_execution::{ExecutedBlock, Payload};
use ssc_types::*;

use crate::harness::*;
use crate::identity::{build_delegated, build_terms};

const GROUP: GroupId = GroupId(0);

pub fn build_subscription(service: &str, start_index: Option<u64>) -> Action {
    let authorization = build_call(service, AUTHORIZATION_METHOD, ());
    Action::Subscribe(SubscriptionRequest { authorization, start_index })
}

#[track_caller]
fn decode_grant(outcome: &RequestOutcome) -> Grant {
    let RequestOutcome::Completed(CallOutcome::Replied(value)) = outcome else { panic!("no grant: {outcome:?}") };
    codec::decode(value).unwrap()
}

pub fn request_grant(cluster: &mut Cluster, service: &str, start_index: Option<u64>) -> Grant {
    let request = cluster.build_request(None, build_subscription(service, start_index));
    decode_grant(&cluster.run_request(GROUP, &request))
}

fn list_texts(batch: &EventBatch) -> Vec<String> {
    batch.events.iter().map(|event| ssc_sdk::cbor::decode(&event.value).unwrap()).collect()
}

/// Executes the submitted requests in one block, and returns its event leaves after it has checked them.
fn run_event_block(cluster: &mut Cluster) -> Vec<EventBatch> {
    cluster.start_round();
    let payload: Payload = std::mem::take(&mut cluster.groups[0].payload);
    let block = cluster.groups[0].replica.execute_block(cluster.time, Some(&payload));
    let ExecutedBlock { header, events, reply_tree, .. } = &block;
    for leaf in events {
        let leaves = [(leaf.leaf_index, leaf.batch.compute_leaf(&leaf.service))];
        let proof = reply_tree.build_proof(&[leaf.leaf_index]);
        let root = ssc_crypto::compute_root_from_proof(reply_tree.get_leaf_count(), &leaves, &proof);
        assert_eq!(root, Ok(header.reply_root));
    }
    let batches = events.iter().map(|leaf| leaf.batch.clone()).collect();
    cluster.certify_block(0, Some(payload), block);
    batches
}

#[test]
fn only_committed_events_get_an_index_and_a_leaf() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    cluster.submit_update(&service, "emit_events", ("early", 1, 1));
    assert_eq!(run_event_block(&mut cluster), []);
    assert_eq!(list_texts(&request_grant(&mut cluster, &service, Some(0)).backlog), ["early"]);

    cluster.submit_update(&service, "emit_events", ("a", 1, 2));
    let failures = [true, false].map(|should_panic| cluster.submit_update(&service, "emit_and_fail", (should_panic,)));
    let oversized = cluster.submit_update(&service, "emit_events", ("x", MAX_EVENT_BYTES, 1));
    let last = cluster.submit_update(&service, "emit_events", ("b", 1, 1));
    let [batch] = run_event_block(&mut cluster).try_into().unwrap();
    assert_eq!((batch.first_index, batch.generation.revocation_count), (1, 0));
    assert_eq!(list_texts(&batch), ["a", "a", "b"]);
    assert_eq!(cluster.wait_for_reply::<u64>(last), 3);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(failures[0])).0, FailureReason::Trapped);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(oversized)).0, FailureReason::LimitExceeded);
    assert_eq!(request_grant(&mut cluster, &service, Some(1)).backlog, batch);
    cluster.finish_test();
}

#[test]
fn large_blocks_and_backlogs_are_split_without_a_gap() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    request_grant(&mut cluster, &service, None);
    cluster.submit_update(&service, "emit_events", ("x", 10_000, 60));
    let batches = run_event_block(&mut cluster);
    assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch.first_index)), [0, 26, 52]);
    for batch in batches {
        let grant = request_grant(&mut cluster, &service, Some(batch.first_index));
        assert_eq!((grant.lease_end.is_some(), grant.backlog), (batch.get_end_index() == 60, batch));
    }
    cluster.finish_test();
}

#[test]
fn retention_is_bounded_in_count_and_time_and_a_grant_shows_the_gap() {
    let limits = Limits { max_retained_event_count: 10, event_retention_ms: 60_000, ..build_limits() };
    let (mut cluster, [service]) = Cluster::with_services(limits, [0]);
    cluster.run_update(&service, "emit_events", ("old", 1, 22));
    cluster.time = cluster.time.add_ms(40_000);
    cluster.run_update(&service, "emit_events", ("new", 1, 3));
    for (elapsed_ms, start_index, expected_range) in
        [(0, 0, (15, 25)), (0, 99, (25, 25)), (30_000, 16, (22, 25)), (0, 23, (23, 25)), (40_000, 0, (25, 25))]
    {
        cluster.time = cluster.time.add_ms(elapsed_ms);
        let backlog = request_grant(&mut cluster, &service, Some(start_index)).backlog;
        assert_eq!((backlog.first_index, backlog.get_end_index()), expected_range, "from {start_index}");
    }
    cluster.finish_test();
}

#[test]
fn revocation_hides_the_events_of_its_block_until_a_new_grant() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let first_generation = request_grant(&mut cluster, &service, None).backlog.generation;
    cluster.submit_update(&service, "deny_subscribers", ([ssc_sdk::Caller::Anonymous], "secret"));
    cluster.submit_update(&service, "emit_events", ("after", 1, 1));
    let denied = cluster.submit_action(GROUP, None, build_subscription(&service, Some(0)));
    let admitted = cluster.submit_action(GROUP, Some(USER), build_subscription(&service, Some(0)));
    let [batch] = run_event_block(&mut cluster).try_into().unwrap();
    assert!(batch.events.is_empty() && batch.generation > first_generation, "{batch:?}");
    assert_eq!(expect_rejection(&cluster.wait_for_outcome(denied)), RejectionReason::NotAuthorized);
    assert_eq!(list_texts(&decode_grant(&cluster.wait_for_outcome(admitted)).backlog), ["secret", "after"]);

    // The first grant of a later service of the same name ends the leases that replicas still hold.
    let deletion = cluster.submit_delete(&service);
    cluster.wait_for_outcome(deletion);
    cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
    let id = cluster.submit_action(GROUP, None, build_subscription(&service, Some(0)));
    let [later_batch] = run_event_block(&mut cluster).try_into().unwrap();
    assert!(later_batch.events.is_empty() && later_batch.generation > batch.generation, "{later_batch:?}");
    assert_eq!(decode_grant(&cluster.wait_for_outcome(id)).backlog, later_batch);
    cluster.finish_test();
}

#[test]
fn lease_ends_with_the_delegation_and_needs_the_authorization_method() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let terms = DelegationTerms { expiry: cluster.time.add_ms(20_000), ..build_terms(&cluster, USER) };
    let request = build_delegated(&mut cluster, &terms, build_subscription(&service, None));
    assert_eq!(decode_grant(&cluster.run_request(GROUP, &request)).lease_end, Some(terms.expiry));
    assert_eq!(cluster.run_request(GROUP, &request), RequestOutcome::Unknown(UnknownReason::Replayed));

    let other_method = SubscriptionRequest { authorization: build_call(&service, "list_lines", ()), start_index: None };
    let counter = ["dev/counter".to_owned()];
    cluster.deploy_services(&counter, include_bytes!("../../../../examples/modules/counter.wasm"), ());
    for (action, expected) in [
        (Action::Subscribe(other_method), RejectionReason::InvalidRequest),
        (build_subscription(&counter[0], None), RejectionReason::NoSuchMethod),
    ] {
        let request = cluster.build_request(Some(OWNER), action);
        assert_eq!(expect_rejection(&cluster.run_request(GROUP, &request)), expected);
    }
    cluster.finish_test();
}

#[test]
fn many_backlogs_stay_within_the_fuel_of_a_block_and_leave_room_for_queries() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    cluster.run_update(&service, "emit_events", ("", 1, 1000));
    let ids =
        Vec::from_iter((0..200).map(|_| cluster.submit_action(GROUP, None, build_subscription(&service, Some(0)))));
    assert_eq!(cluster.call_query::<u64>(&service, "get_line_count", ()), 1);
    assert!(cluster.groups[0].statistics.query_fuel_used < build_limits().max_block_fuel);
    assert_eq!(decode_grant(&cluster.wait_for_outcome(ids[0])).backlog.events.len(), 1000);
    assert_eq!(cluster.wait_for_outcome(ids[199]), RequestOutcome::Unknown(UnknownReason::Overloaded));
    cluster.finish_test();
}

#[test]
fn backlogs_of_one_service_do_not_displace_the_subscribers_of_another() {
    let (mut cluster, [busy_service, quiet_service]) = Cluster::with_services(build_limits(), [0, 0]);
    cluster.run_update(&busy_service, "emit_events", ("", 1, 1000));
    cluster.run_update(&quiet_service, "emit_events", ("", 1, 3));
    for _ in 0..200 {
        cluster.submit_action(GROUP, None, build_subscription(&busy_service, Some(0)));
    }
    let ids = [None, Some(3), Some(0)]
        .map(|start_index| cluster.submit_action(GROUP, None, build_subscription(&quiet_service, start_index)));
    assert_eq!(ids.map(|id| decode_grant(&cluster.wait_for_outcome(id)).backlog.events.len()), [0, 0, 3]);
    cluster.finish_test();
}

#[test]
fn upgrade_and_deletion_end_the_leases_in_their_block() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let module = cluster.upload_module([TEST_SERVICE, b"\x00\x02\x01x"].concat().leak());
    for is_upgrade in [true, false] {
        let generation = request_grant(&mut cluster, &service, None).backlog.generation;
        match is_upgrade {
            true => cluster.submit_deploy(&service, module, ()),
            false => cluster.submit_delete(&service),
        };
        let batches = run_event_block(&mut cluster);
        assert!(
            matches!(&batches[..], [batch] if batch.events.is_empty() && batch.generation > generation),
            "{batches:?}"
        );
    }
    cluster.finish_test();
}
