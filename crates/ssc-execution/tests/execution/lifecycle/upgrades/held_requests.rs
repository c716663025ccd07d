//! What a drain certifies about idempotency keys, delegations and backlogs while it holds requests.

use super::*;
use crate::identity::{build_delegated, build_terms, build_with_options};

const GROUP: GroupId = GroupId(0);

/// Returns a service whose drain lasts 30 s, and the upgrade. With `is_called`, a controller has started that.
fn start_long_drain(is_called: bool) -> (Fixture, RequestId) {
    let mut fixture = Fixture::new("items: u16");
    let upgrade = Upgrade { drain_timeout_ms: Some(60_000), ..fixture.upload_version("items: u8") };
    fixture.submit_script([Sleep(30_000)]);
    let id =
        if is_called { fixture.send_calls(0, [build_upgrade_call(&upgrade)]) } else { fixture.start_upgrade(&upgrade) };
    fixture.cluster.run_rounds(2);
    (fixture, id)
}

fn build_async_update(fixture: &Fixture) -> Action {
    let Invocation(method, argument) = build_script([Trace(0), Sleep(1)]);
    Action::Update(MethodCall { argument, ..build_call(&fixture.service, method, ()) })
}

fn build_keyed_request(fixture: &mut Fixture) -> Request {
    let (action, options) =
        (build_async_update(fixture), RequestOptions { delegation: None, idempotency_key: "k".parse().ok() });
    build_with_options(&mut fixture.cluster, USER, action, options)
}

#[test]
fn expired_retry_of_a_held_update_is_not_certified_as_expired() {
    let (mut fixture, _) = start_long_drain(false);
    let [first, retry] = [(); 2].map(|()| build_keyed_request(&mut fixture));
    let id = fixture.cluster.submit_request(GROUP, &first);
    fixture.cluster.run_rounds(1);
    fixture.cluster.time = retry.expiry.add_ms(1);
    fixture.run_script([]);
    assert_eq!(fixture.cluster.run_request(GROUP, &retry), RequestOutcome::Unknown(UnknownReason::RetryExpired));
    fixture.cluster.time = fixture.cluster.time.add_ms(30_000);
    fixture.cluster.wait_for_reply::<()>(id);
    fixture.finish_test();
}

#[test]
fn retry_that_overtakes_its_held_update_is_not_rejected() {
    let (mut fixture, _) = start_long_drain(false);
    let [first, retry] = [(); 2].map(|()| build_keyed_request(&mut fixture));
    let id = fixture.cluster.submit_request(GROUP, &first);
    fixture.cluster.run_rounds(1);
    decode_reply::<()>(&fixture.run_command(Command::Pause));
    assert_eq!(fixture.cluster.run_request(GROUP, &retry), RequestOutcome::Unknown(UnknownReason::Overloaded));
    decode_reply::<()>(&fixture.run_command(Command::Resume));
    fixture.cluster.time = fixture.cluster.time.add_ms(30_000);
    fixture.cluster.wait_for_reply::<()>(id);
    fixture.finish_test();
}

#[test]
fn held_update_is_no_backlog() {
    let (mut fixture, _) = start_long_drain(true);
    let id = fixture.submit_script([Sleep(1)]);
    fixture.cluster.run_rounds(1);
    fixture.cluster.time = fixture.cluster.time.add_ms(1000);
    fixture.cluster.run_update(&fixture.controllers[0].clone(), "run", (Bytes::new(),));
    assert_eq!(fixture.cluster.outcomes.get(&id), None);
    assert!(!fixture.cluster.groups[0].replica.executor.is_service_backlogged(&fixture.service.parse().unwrap()));
    fixture.finish_test();
}

#[test]
fn held_update_starts_only_within_the_lifetime_of_its_delegation() {
    let (mut fixture, _) = start_long_drain(false);
    let ids = [20_000, 40_000].map(|lifetime_ms| {
        let terms = build_terms(&fixture.cluster, USER);
        let terms = DelegationTerms { expiry: fixture.cluster.time.add_ms(lifetime_ms), ..terms };
        let action = build_async_update(&fixture);
        let request = build_delegated(&mut fixture.cluster, &terms, action);
        fixture.cluster.submit_request(GROUP, &request)
    });
    fixture.cluster.run_rounds(1);
    fixture.cluster.time = fixture.cluster.time.add_ms(30_000);
    assert_eq!(expect_rejection(&fixture.cluster.wait_for_outcome(ids[0])), RejectionReason::NotAuthorized);
    fixture.cluster.wait_for_reply::<()>(ids[1]);
    assert_eq!(fixture.read_trace(), [(0, 1)]);
    fixture.finish_test();
}
