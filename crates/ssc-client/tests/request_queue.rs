//! A request queue against mock replicas.

#[allow(dead_code, reason = "other tests use the other behaviours")]
mod mock;

use std::time::Duration;

use mock::{Behaviour, start_cluster};
use ssc_client::{Client, ClientError, ClientSettings, PreparedRequest, RequestQueue, build_call};
use ssc_types::{Action, GroupId, MAX_PAYLOAD_BYTES, MethodCall};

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
