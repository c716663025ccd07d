//! Live events through the Rust client, the command line and the gateway.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use ssc_client::{
    ReceivedEvents, SigningKey, Subscription, SubscriptionError, SubscriptionOptions, build_call, decode_cbor,
};
use ssc_types::Limits;
use tokio::task::JoinSet;

use crate::gateway::Gateway;
use crate::harness::{COUNTER_MODULE, Cluster, Service, TEST_MODULE, wait_until};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns a subscription of a new client that has its first lease.
pub async fn open_subscription(cluster: &Cluster, service: &Service<'_>, key: Option<&SigningKey>) -> Subscription {
    let mut subscription =
        cluster.create_client().subscribe(key, service.name.parse().unwrap(), SubscriptionOptions::default());
    subscription.request_lease().await.unwrap();
    subscription
}

pub async fn receive_text(subscription: &mut Subscription) -> Result<(u64, String), SubscriptionError> {
    let event = tokio::time::timeout(TIMEOUT, subscription.receive_event()).await.expect("an event arrives")?;
    Ok((event.index, decode_cbor(&event.value).unwrap()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_event_arrives_once_and_in_order_while_leases_end_the_key_rotates_and_the_leader_is_killed() {
    const EVENT_COUNT: u64 = 60;
    let limits = Limits { subscription_lease_ms: 500, max_retained_event_count: 50, ..Limits::default() };
    let cluster = Cluster::start_with_limits(&[4], limits);
    let (service, client, key) = (cluster.deploy("a", 0, TEST_MODULE), cluster.create_client(), cluster.load_key());
    let mut subscribers = JoinSet::new();
    for index in 0..8 {
        let mut subscription = open_subscription(&cluster, &service, Some(&key).filter(|_| index % 2 == 0)).await;
        subscribers.spawn(async move {
            for index in 0..EVENT_COUNT {
                assert_eq!(receive_text(&mut subscription).await, Ok((index, index.to_string())));
            }
        });
    }
    for index in 0..EVENT_COUNT {
        if index == EVENT_COUNT / 4 {
            cluster.run_line("registry rotate-key 0").parse_json(0);
        }
        if index == EVENT_COUNT / 2 {
            let leader = cluster.fetch_statuses(0).iter().find_map(|status| status["leader"].as_u64()).unwrap();
            kill_process(cluster.replica_pids[leader as usize], Signal::KILL).unwrap();
        }
        client.update(&key, build_call(&service.name, "emit_and_fail", &(true,)).unwrap()).await.unwrap();
        let call = build_call(&service.name, "emit_events", &(index.to_string(), 1, 1)).unwrap();
        assert_eq!(client.update(&key, call).await.unwrap().decode_reply(), Ok(index));
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    subscribers.join_all().await;

    let resumed = cluster.run(&["subscribe", &service.name, "--from=58", "--count=2"]);
    assert_eq!((resumed.exit_code, resumed.stdout.as_str()), (Some(0), "58 \"58\"\n59 \"59\"\n"), "{resumed:?}");
    let with_gap = cluster.run(&["subscribe", &service.name, "--from=3", "--count=1", "--json"]);
    with_gap.assert_error(1, "events 3 to 9 are no longer retained");
    assert_eq!(with_gap.parse_json(1)["value"], "10");
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    cluster.run(&["subscribe", &counter.name]).assert_error(4, "no query method authorize_subscription");
}

#[tokio::test]
async fn subscriber_gets_a_lease_although_the_service_emits_more_than_a_backlog_per_grant() {
    let cluster = Cluster::start_with_limits(&[1], Limits::default());
    let (service, client, key) = (cluster.deploy("a", 0, TEST_MODULE), cluster.create_client(), cluster.load_key());
    let options = SubscriptionOptions { start_index: Some(0), ..Default::default() };
    let (mut subscription, mut expected_index) = (client.subscribe(None, service.name.parse().unwrap(), options), 0);
    for _ in 0..30 {
        let call = build_call(&service.name, "emit_events", &("x", 16_000, 20)).unwrap();
        client.update(&key, call).await.unwrap().decode_reply::<u64>().unwrap();
        let first_event = match subscription.receive_events().await.unwrap() {
            ReceivedEvents::Shared(verified) => return assert_eq!(verified.message.batch.first_index, expected_index),
            ReceivedEvents::Single(event) => event,
        };
        for event in [first_event].into_iter().chain(std::iter::from_fn(|| subscription.take_backlog_event())) {
            assert_eq!(event.index, expected_index);
            expected_index += 1;
        }
    }
    panic!("the subscriber has no lease at index {expected_index}");
}

#[tokio::test]
async fn revoked_subscriber_gets_no_later_event_and_a_new_service_is_detected() {
    // No lease ends by itself, so each event arrives live or after a revocation.
    let cluster = Cluster::start_with_limits(&[4], Limits { subscription_lease_ms: 3_600_000, ..Limits::default() });
    let service = cluster.deploy("a", 0, TEST_MODULE);
    let (member, outsider) = (SigningKey::generate(), SigningKey::generate());
    let mut kept = open_subscription(&cluster, &service, Some(&member)).await;
    let mut revoked = open_subscription(&cluster, &service, Some(&outsider)).await;
    service.call("emit_events", json!(["public", 1, 1]));
    assert_eq!(receive_text(&mut revoked).await, Ok((0, "public".into())));
    service.call("deny_subscribers", json!([[{ "User": { "$bytes": outsider.get_public_key() } }], "secret"]));
    assert!(matches!(receive_text(&mut revoked).await, Err(SubscriptionError::Denied(_))));
    assert_eq!(receive_text(&mut kept).await, Ok((0, "public".into())));
    assert_eq!(receive_text(&mut kept).await, Ok((1, "secret".into())));

    cluster.run(&["delete", &service.name, "--json"]).parse_json(0);
    assert!(matches!(receive_text(&mut kept).await, Err(SubscriptionError::Denied(_))));
    cluster.deploy("a", 0, TEST_MODULE).call("emit_events", json!(["new", 1, 1]));
    let gap = SubscriptionError::Gap { expected_index: 2, next_index: 0, is_new_service: true };
    assert_eq!(receive_text(&mut kept).await, Err(gap));
    assert_eq!(receive_text(&mut kept).await, Ok((0, "new".into())));

    let gateway = Gateway::start(&cluster, &[]);
    let read_first_message =
        |query: &str| EventSource::open(&gateway, &format!("{}?{query}", service.name), "").read_message().unwrap();
    let (kind, cursor, _) = read_first_message("from=1");
    let service_id = kept.get_service_id().unwrap();
    assert_eq!((kind.as_str(), cursor), ("gap", format!("{service_id}.0")));
    assert_eq!(read_first_message(&format!("from=1&service_id={service_id}")).0, "start");

    kept.request_lease().await.unwrap();
    cluster.run(&["service", "export", &service.name, "a.state", "--json"]).parse_json(0);
    cluster.run(&["service", "import", &service.name, "a.state", "--replace", "--json"]).parse_json(0);
    let gap = SubscriptionError::Gap { expected_index: 1, next_index: 0, is_new_service: true };
    assert_eq!(receive_text(&mut kept).await, Err(gap));
    assert_eq!(receive_text(&mut kept).await, Ok((0, "new".into())));
}

/// A response with server-sent events. HTTP/1.0 leaves out the chunked encoding.
struct EventSource(BufReader<TcpStream>);

impl EventSource {
    fn open(gateway: &Gateway, path: &str, headers: &str) -> Self {
        let mut stream = gateway.connect();
        write!(stream, "GET /v1/events/{path} HTTP/1.0\r\n{headers}\r\n").unwrap();
        Self(BufReader::new(stream))
    }

    /// Returns the kind, the ID and the data of the next message, or `None` if the connection is closed.
    fn read_message(&mut self) -> Option<(String, String, Value)> {
        let mut lines = (&mut self.0).lines().map_while(Result::ok);
        let mut read_field = |prefix| lines.find_map(|line| Some(line.strip_prefix(prefix)?.to_owned()));
        Some((read_field("event: ")?, read_field("id: ")?, serde_json::from_str(&read_field("data: ")?).ok()?))
    }
}

#[test]
fn gateway_resumes_from_a_cursor_and_disconnects_a_subscriber_that_does_not_read() {
    let cluster = Cluster::start_with_limits(&[1], Limits { subscription_lease_ms: 3_600_000, ..Limits::default() });
    let service = cluster.deploy("a", 0, TEST_MODULE);
    let gateway = Gateway::start(&cluster, &["--max-connections=4", "--timeout-s=3", "--rate-limit=0"]);
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    assert_eq!(
        gateway.send_request(&format!("GET /v1/events/{}", counter.name), "", "").parse_json(403)["error"],
        "forbidden"
    );

    service.call("emit_events", json!(["line\n", 1, 2]));
    let mut first = EventSource::open(&gateway, &format!("{}?from=0", service.name), "");
    assert_eq!(first.read_message().unwrap().2, json!({ "next_index": 0 }));
    let (kind, cursor, event) = first.read_message().unwrap();
    assert_eq!((kind.as_str(), &event["index"], &event["value"]), ("message", &json!(0), &json!("line\n")));
    let mut fast = EventSource::open(&gateway, &service.name, &format!("Last-Event-ID: {cursor}\r\n"));
    let mut stalled = EventSource::open(&gateway, &service.name, "");
    assert_eq!([&mut fast, &mut stalled].map(|source| source.read_message().unwrap().2["next_index"].take()), [1, 2]);
    let route = format!("GET /v1/events/{}", counter.name);
    assert_eq!(gateway.send_request(&route, "", "").status, 503);

    // This is more than the buffers of a socket hold.
    const EVENT_COUNT: u64 = 1500;
    let read_events = |source: &mut EventSource| {
        for index in 1..2 + EVENT_COUNT {
            assert_eq!(source.read_message().unwrap().2["index"], index);
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| read_events(&mut first));
        scope.spawn(|| read_events(&mut fast));
        for _ in 0..EVENT_COUNT / 100 {
            service.call("emit_events", json!(["x", 16_000, 100]));
        }
    });
    wait_until("the stalled subscriber has lost its slot", || gateway.send_request(&route, "", "").status == 403);
    assert!(std::iter::from_fn(|| stalled.read_message()).count() < EVENT_COUNT as usize);
}

#[test]
fn events_beyond_the_quota_of_a_service_fail() {
    let cluster = Cluster::start_with_limits(&[1], Limits { service_storage_bytes: 50_000, ..Limits::default() });
    let service = cluster.deploy("service", 0, TEST_MODULE);
    service.call("emit_events", json!(["x", 10_000, 4]));
    service.run("call", "emit_events", json!(["x", 10_000, 1])).assert_error(5, "the storage quota of the service");
    assert_eq!(service.call("emit_events", json!(["x", 1, 1])), 4);
}
