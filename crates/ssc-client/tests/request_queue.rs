//! A request queue against mock replicas.

#[allow(dead_code, reason = "other tests use the other behaviours")]
mod mock;

use std::collections::BTreeSet;
use std::task::{Context, Waker};
use std::time::Duration;

use mock::{Behaviour, start_cluster};
use ssc_client::{Client, ClientError, ClientSettings, PreparedRequest, RequestQueue, build_call};
use ssc_types::{Action, DeclineReason, GroupId, MAX_PAYLOAD_BYTES, MethodCall};

fn build_echo(value: u32) -> MethodCall {
    build_call(&format!("dev/{value}"), "echo", &value).unwrap()
}

fn prepare_echo(client: &Client, value: u32) -> PreparedRequest {
    let call = build_echo(value);
    client.prepare_request(None, client.route_service(&call.service), Action::Query(call))
}

#[tokio::test]
async fn each_request_completes_once_with_its_own_outcome() {
    for max_pending_bytes in [16 << 10, 1 << 20] {
        let (registry, groups) = start_cluster(&[4, 1, 1], Duration::from_millis(1));
        let forgery = Behaviour::Forge(|message| message.header.height += 1);
        groups[0].lock_script().next_behaviours.extend([forgery, Behaviour::Close]);
        let settings = ClientSettings { max_pending_bytes, max_thread_count: 2, ..ClientSettings::default() };
        let client = Client::new(registry.into(), settings).unwrap();
        let (mut queue, mut values) = (RequestQueue::new(client.clone()), Vec::new());
        (0..300).for_each(|value| queue.push_request(prepare_echo(&client, value), value));
        while let Some(completion) = queue.wait_for_completion().await {
            assert_eq!(completion.result.unwrap().decode_reply(), Ok(completion.value));
            values.push(completion.value);
        }
        values.sort_unstable();
        assert_eq!(values, Vec::from_iter(0..300));
    }
}

#[tokio::test]
async fn oversized_arguments_and_unknown_groups_are_invalid() {
    let (registry, _groups) = start_cluster(&[1], Duration::from_millis(1));
    let client = Client::new(registry.into(), ClientSettings::default()).unwrap();
    let mut queue = RequestQueue::new(client.clone());
    let oversized_call = MethodCall { argument: vec![0; MAX_PAYLOAD_BYTES + 1].into(), ..build_echo(0) };
    for (group, call) in [(0, oversized_call), (1, build_echo(0))] {
        queue.push_request(client.prepare_request(None, GroupId(group), Action::Query(call)), ());
        let result = queue.wait_for_completion().await.unwrap().result;
        assert!(matches!(result, Err(ClientError::Invalid(_))), "{result:?}");
    }
}

#[tokio::test]
async fn requests_hold_capacity_until_they_end_or_their_queue_is_dropped() {
    let (registry, _groups) = start_cluster(&[1], Duration::from_millis(1));
    let settings = ClientSettings { max_pending_bytes: 1024, fail_fast: true, ..ClientSettings::default() };
    let client = Client::new(registry.into(), settings).unwrap();
    let mut queue = RequestQueue::new(client.clone());
    queue.push_request(prepare_echo(&client, 0), ());
    queue.wait_for_completion().await.unwrap().result.unwrap();
    queue.push_request(prepare_echo(&client, 1), ());
    queue.flush_requests();
    assert!(matches!(client.submit(prepare_echo(&client, 2)).await, Err(ClientError::Unavailable { .. })));
    drop(queue);
    assert_eq!(client.submit(prepare_echo(&client, 3)).await.unwrap().decode_reply(), Ok(3));
}

/// Returns the route probes that accompany 500 requests after a group has answered one request and declined the next.
async fn count_probes_after_decline(reason: DeclineReason) -> usize {
    let (registry, groups) = start_cluster(&[1, 1], Duration::from_millis(1));
    // A retry could get the decline. With a thread of its own, the other group could end the checks before their probes are sent.
    let min_attempt_timeout = Duration::from_secs(100);
    let settings = ClientSettings { fail_fast: true, min_attempt_timeout, max_thread_count: 1, ..Default::default() };
    let client = Client::new(registry.into(), settings).unwrap();
    let (mut queue, group) =
        (RequestQueue::new(client.clone()), &groups[prepare_echo(&client, 0).get_group().to_index()]);
    client.submit(prepare_echo(&client, 0)).await.unwrap();
    group.lock_script().next_behaviours.push(Behaviour::Decline(reason));
    client.submit(prepare_echo(&client, 0)).await.unwrap_err();
    // The client avoids a member for up to 10 ms after its first decline.
    tokio::time::sleep(Duration::from_millis(50)).await;
    (0..500).for_each(|_| queue.push_request(prepare_echo(&client, 0), ()));
    {
        // The lock stops the group until all requests have started.
        let _script = group.lock_script();
        assert!(queue.poll_completion(&mut Context::from_waker(Waker::noop())).is_pending());
    }
    while let Some(completion) = queue.wait_for_completion().await {
        completion.result.unwrap();
    }
    let attempts = group.lock_script().attempts.take().unwrap();
    let probes = attempts.iter().filter(|(_, request)| request.expiry.0 == 0);
    BTreeSet::from_iter(probes.map(|(_, request)| request.nonce.0)).len()
}

#[tokio::test]
async fn overload_causes_no_route_check_and_a_failure_only_a_few() {
    assert_eq!(count_probes_after_decline(DeclineReason::Overloaded { retry_after_ms: 0 }).await, 0);
    let probe_count = count_probes_after_decline(DeclineReason::Unavailable).await;
    assert!((1..=16).contains(&probe_count), "{probe_count}");
}
