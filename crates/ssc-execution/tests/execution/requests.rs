//! Deduplication, expiry, lookups and queries.

use ssc_execution::Payload;
use ssc_types::*;

use crate::harness::*;

const GROUP: GroupId = GroupId(0);

fn look_up(cluster: &mut Cluster, sender: PublicKey, request: &Request) -> RequestOutcome {
    let lookup = cluster.build_request(Some(sender), Action::Lookup(request.compute_reference()));
    cluster.run_request(GROUP, &lookup)
}

/// Makes `time` the time of the next round.
fn skip_to(cluster: &mut Cluster, time: Timestamp) {
    cluster.time = Timestamp(time.0 - BLOCK_INTERVAL_MS);
}

#[test]
fn update_runs_once_and_its_outcome_is_kept_for_the_retention_period() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let request = cluster.build_request(Some(USER), Action::Update(build_call(&service, "append", ("once",))));
    assert_eq!(look_up(&mut cluster, USER, &request), RequestOutcome::Unknown(UnknownReason::NotReceived));
    cluster.submit_request(GROUP, &request);
    let outcome = cluster.run_request(GROUP, &request);
    assert_eq!(decode_reply::<u64>(&outcome), 1);
    assert_eq!(cluster.run_request(GROUP, &request), outcome);
    assert_eq!(look_up(&mut cluster, USER, &request), outcome);
    assert_eq!(look_up(&mut cluster, OWNER, &request), RequestOutcome::Unknown(UnknownReason::NotReceived));

    let retention_end = request.expiry.add_ms(cluster.registry.limits.outcome_retention_ms);
    skip_to(&mut cluster, retention_end);
    assert_eq!(cluster.run_request(GROUP, &request), outcome);
    // Expiries are rounded up to 8 ms.
    skip_to(&mut cluster, retention_end.add_ms(8));
    assert_eq!(cluster.run_request(GROUP, &request), RequestOutcome::Unknown(UnknownReason::RetentionPassed));
    assert_eq!(cluster.list_lines(&service), ["once"]);
    cluster.finish_test();
}

#[test]
fn request_outside_its_lifetime_does_not_run() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let mut request = cluster.build_request(Some(USER), Action::Update(build_call(&service, "append", ("late",))));
    skip_to(&mut cluster, request.expiry.add_ms(1));
    assert_eq!(cluster.run_request(GROUP, &request), RequestOutcome::Expired);
    assert_eq!(look_up(&mut cluster, USER, &request), RequestOutcome::Expired);
    request.expiry = Timestamp(u64::MAX);
    assert_eq!(cluster.run_request(GROUP, &request), RequestOutcome::Unknown(UnknownReason::ExpiryTooLate));
    assert_eq!(cluster.list_lines(&service), [""; 0]);
    request.expiry = cluster.time.add_ms(BLOCK_INTERVAL_MS);
    assert_eq!(decode_reply::<u64>(&cluster.run_request(GROUP, &request)), 1);
}

#[test]
fn pending_request_outlives_its_expiry_and_gets_one_leaf() {
    let (mut cluster, [service]) = Cluster::with_services(Limits { outcome_retention_ms: 1000, ..build_limits() }, [0]);
    let action = Action::Update(build_call(&service, "append_after_sleep", ("slow", 20_000)));
    let request = cluster.build_request(Some(USER), action);
    for _ in 0..4 {
        cluster.submit_request(GROUP, &request);
        assert_eq!(look_up(&mut cluster, USER, &request), RequestOutcome::Pending);
        cluster.run_rounds(4000 / BLOCK_INTERVAL_MS);
    }
    let outcome = cluster.run_request(GROUP, &request);
    assert_eq!(decode_reply::<u64>(&outcome), 1);
    assert_eq!(look_up(&mut cluster, USER, &request), outcome);
    cluster.finish_test();
}

#[test]
fn signed_reads_are_answered_once_and_public_ones_share_an_execution() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let query = cluster.build_request(Some(USER), Action::Query(build_call(&service, "get_line_count", ())));
    let lookup = cluster.build_request(Some(USER), Action::Lookup(query.compute_reference()));
    let replayed = RequestOutcome::Unknown(UnknownReason::Replayed);
    for request in [&query, &lookup] {
        assert_ne!(cluster.run_request(GROUP, request), replayed);
        assert_eq!(cluster.run_request(GROUP, request), replayed);
    }
    skip_to(&mut cluster, query.expiry.add_ms(1));
    assert_eq!(cluster.run_request(GROUP, &query), RequestOutcome::Expired);
    assert_eq!(cluster.run_request(GROUP, &lookup), RequestOutcome::Unknown(UnknownReason::LookupExpired));

    let ids: Vec<_> = (0..10).map(|_| cluster.submit_query(&service, "get_line_count", ())).collect();
    cluster.submit_update(&service, "append", ("ordered after the queries",));
    ids.into_iter().for_each(|id| assert_eq!(cluster.wait_for_reply::<u64>(id), 2));
    assert_eq!(cluster.groups[0].statistics.transaction_count, 2);
    cluster.finish_test();
}

#[test]
fn invalid_requests_are_rejected() {
    let (mut cluster, [service, remote]) = Cluster::with_services(build_limits(), [0, 1]);
    let append = build_call(&service, "append", ("x",));
    let oversized = MethodCall { argument: vec![0; MAX_PAYLOAD_BYTES + 1].into(), ..append.clone() };
    let missing = cluster.find_name(0, "dev/missing");
    for (sender, action, expected_reason) in [
        (None, Action::Update(append.clone()), RejectionReason::InvalidRequest),
        (Some(USER), Action::Update(oversized), RejectionReason::InvalidRequest),
        (Some(USER), Action::Update(build_call(&missing, "append", ())), RejectionReason::NoSuchService),
        (None, Action::Query(build_call(&missing, "list_lines", ())), RejectionReason::NoSuchService),
        (Some(USER), Action::Update(build_call(&service, "missing", ())), RejectionReason::NoSuchMethod),
        (None, Action::Query(append), RejectionReason::NoSuchMethod),
    ] {
        let request = cluster.build_request(sender, action);
        assert_eq!(expect_rejection(&cluster.run_request(GROUP, &request)), expected_reason);
    }
    assert_eq!(cluster.list_lines(&service), [""; 0]);
    let request = cluster.build_request(Some(USER), Action::Update(build_call(&remote, "append", ("x",))));
    assert!(matches!(cluster.run_request(GROUP, &request), RequestOutcome::Moved(Route { group: GroupId(1), .. })));
}

#[test]
fn reply_root_commits_to_the_replies() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let request = cluster.build_request(Some(USER), Action::Update(build_call(&service, "append", ("x",))));
    let id = request.compute_id(cluster.registry.cluster, GROUP);
    let payload = Payload { requests: vec![(id, request.clone())], ..Payload::default() };
    let block = cluster.groups[0].replica.execute_block(cluster.time, Some(&payload));
    let leaf = block.replies[0].1.compute_leaf(&id, &request.nonce);
    assert_eq!(ssc_crypto::compute_root_from_proof(1, &[(0, leaf)], &[]), Ok(block.header.reply_root));
    let next = cluster.groups[0].replica.execute_block(cluster.time, None).header;
    assert_eq!(
        (next.state_digest, next.parent_header_digest),
        (block.header.state_digest, block.header.compute_digest())
    );
}

#[test]
fn large_outcomes_are_bounded_per_block() {
    let (mut cluster, [service]) =
        Cluster::with_services(Limits { max_block_reply_bytes: 100_000, ..build_limits() }, [0]);
    let action = Action::Update(build_call(&service, "replace_blob", (Bytes::from(vec![7; 30_000]),)));
    let requests: Vec<_> = (0..10).map(|_| cluster.build_request(Some(USER), action.clone())).collect();
    let ids: Vec<_> = requests.iter().map(|request| cluster.submit_request(GROUP, request)).collect();
    cluster.run_rounds(1);
    assert_eq!(cluster.outcomes.len(), 3);
    let outcomes: Vec<_> = ids.iter().map(|id| cluster.wait_for_outcome(*id)).collect();
    requests.iter().for_each(|request| _ = cluster.submit_request(GROUP, request));
    let duplicates: Vec<_> = ids.iter().map(|id| cluster.wait_for_outcome(*id)).collect();
    assert_eq!(duplicates[..5], outcomes[..5]);
    assert!(duplicates[5..].iter().all(|outcome| *outcome == RequestOutcome::Unknown(UnknownReason::Overloaded)));
    cluster.finish_test();
}

#[test]
fn replay_skips_public_queries_unless_the_block_has_a_signed_read() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let query = Action::Query(build_call(&service, "absent", ()));
    let requests = [None, Some(USER)].map(|sender| cluster.build_request(sender, query.clone()));
    let requests = requests.map(|request| (request.compute_id(cluster.registry.cluster, GROUP), request));
    let (time, replica) = (cluster.time, &mut cluster.groups[0].replica);
    let parent = replica.executor.get_header().clone();
    for (request_count, expects_queries) in [(1, false), (2, true)] {
        let payload = Payload { requests: requests[..request_count].to_vec(), ..Payload::default() };
        let expected = replica.execute_block(time, Some(&payload)).header;
        replica.executor.roll_back(&parent).unwrap();
        let block = replica.run_block(time, Some(&payload), Some(expected.reply_root)).unwrap();
        assert_eq!((block.header, block.statistics.query_fuel_used > 0), (expected, expects_queries));
        replica.executor.roll_back(&parent).unwrap();
    }
}
