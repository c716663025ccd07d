//! Which requests for grants subscribers share, against mock replicas.

#[allow(dead_code, reason = "other tests use the other behaviours")]
mod mock;

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use mock::{Behaviour, start_cluster};
use ssc_client::{Client, SigningKey, Subscription, SubscriptionOptions};
use ssc_types::*;

/// Returns the number of distinct requests with which 100 subscribers get their grants.
async fn count_requests(key: Option<&SigningKey>, build_options: fn(u8) -> SubscriptionOptions) -> usize {
    let (registry, groups) = start_cluster(&[1], Duration::from_millis(1));
    let backlog = EventBatch { generation: EventGeneration::default(), first_index: 0, events: Vec::new() };
    let grant = CallOutcome::Replied(codec::encode(&Grant { lease_end: Some(Timestamp(60_000)), backlog }));
    groups[0].lock_script().behaviours.fill(Behaviour::Certify(RequestOutcome::Completed(grant)));
    let client = Client::new(registry.into(), Default::default()).unwrap();
    let subscribe = |index| client.subscribe(key, "dev/a".parse().unwrap(), build_options(index));
    let mut subscriptions = Vec::from_iter((0..100).map(subscribe));
    try_join_all(subscriptions.iter_mut().map(Subscription::request_lease)).await.unwrap();
    let script = groups[0].lock_script();
    let requests = script.attempts.iter().flatten().filter(|(_, request)| request.action.is_subscription());
    BTreeSet::from_iter(requests.map(|(_, request)| request.nonce)).len()
}

#[tokio::test]
async fn only_equal_anonymous_subscribers_share_a_request_and_none_that_is_already_sent() {
    // A slow machine may send a request before all subscribers have joined it.
    let shared_count = count_requests(None, |_| SubscriptionOptions::default()).await;
    assert!((2..10).contains(&shared_count), "{shared_count}");
    let with_argument =
        |index| SubscriptionOptions { argument: Some(vec![0x81, 0x18, index].into()), ..Default::default() };
    assert_eq!(count_requests(None, with_argument).await, 100);
    assert!(count_requests(Some(&SigningKey::from_seed([1; 32])), |_| SubscriptionOptions::default()).await >= 100);
}
