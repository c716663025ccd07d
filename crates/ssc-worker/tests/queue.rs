//! Leases and reports, against a mock group and a server of the test on the loopback interface.

#[allow(dead_code, reason = "the tests of the client use the other behaviours")]
#[path = "../../ssc-client/tests/mock/mod.rs"]
mod mock;

use std::sync::Arc;
use std::time::Duration;

use mock::{Behaviour, start_cluster, wait_until};
use ssc_client::{Client, SigningKey, encode_cbor};
use ssc_sdk::HttpRequest;
use ssc_sdk::codec::{self, Destination};
use ssc_transport::ConnectionId;
use ssc_types::{
    Action, Attempt, AttemptResult, CallOutcome, ExternalCallId, LeasedCall, Registry, Request, RequestOutcome,
    WorkerCommand,
};
use ssc_worker::{Worker, WorkerMetrics, load_endpoints};

/// A report holds two responses of this size.
const LARGE_RESPONSE_BYTES: usize = 500_000;
const CALL_COUNT: u8 = 6;
/// The duration of a lease with the default timeout.
const LEASE_MS: u32 = 13_000;

fn certify_reply(value: &impl serde::Serialize) -> Behaviour {
    Behaviour::Certify(RequestOutcome::Completed(CallOutcome::Replied(encode_cbor(value).unwrap())))
}

fn grant_leases(remaining_ms: u64, call_count: u8) -> Behaviour {
    let request = ssc_types::Bytes::from(codec::encode(&HttpRequest::new("GET", "/"), Destination::Argument).unwrap());
    let build_call =
        |index| LeasedCall { id: ExternalCallId([index; 16]), lease_number: 7, remaining_ms, request: request.clone() };
    certify_reply(&Vec::from_iter((0..call_count).map(build_call)))
}

fn get_command(request: &Request) -> Option<&WorkerCommand> {
    if let Action::Worker(request) = &request.action { Some(&request.command) } else { None }
}

fn accept_reports(group: &mock::MockGroup) {
    group.lock_script().behaviours.fill(Behaviour::Select(|request| match get_command(request) {
        Some(WorkerCommand::Report(_)) => certify_reply(&()),
        _ => Behaviour::Stall,
    }));
    // Otherwise the open report would last until its next attempt, up to 8 s later.
    group.lock_script().resumes_stalled_requests = true;
}

/// Starts a worker for the server `router`, with the further settings `config` of its endpoint. Returns its metrics and its lease client.
async fn start_worker(registry: Registry, router: axum::Router, config: &str) -> (WorkerMetrics, Client) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (directory, address) = (tempfile::tempdir().unwrap(), listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    let path = directory.path().join("worker.toml");
    std::fs::write(&path, format!("[endpoints.cards]\nurl = 'http://{address}'\nservices = ['dev/shop']\n{config}"))
        .unwrap();
    let client = Client::new(registry.into(), Default::default()).unwrap();
    let worker = Worker::new(load_endpoints(&path).unwrap(), SigningKey::generate(), client.clone(), |_| {}).unwrap();
    let metrics = worker.get_metrics();
    tokio::spawn(worker.serve_calls(std::future::pending()));
    (metrics, client)
}

/// Returns the reported attempts of calls with `remaining_ms`, if the first report takes `report_delay` after the last response.
async fn collect_reported_attempts(remaining_ms: u64, report_delay: Duration) -> Vec<Attempt> {
    let (registry, groups) = start_cluster(&[1], Duration::from_millis(1));
    groups[0].lock_script().behaviours.fill(Behaviour::Stall);
    groups[0].lock_script().next_behaviours.push(grant_leases(remaining_ms, CALL_COUNT));
    let router = axum::Router::new().fallback(async || vec![0_u8; LARGE_RESPONSE_BYTES]);
    let metrics = start_worker(registry, router, "").await.0;
    wait_until("all responses", || metrics.encode_text().contains(&format!("result=\"response\"}} {CALL_COUNT}\n")))
        .await;
    tokio::time::sleep(report_delay).await;
    accept_reports(&groups[0]);
    wait_until("all reports", || metrics.encode_text().contains("leased_calls{endpoint=\"cards\"} 0\n")).await;

    let script = groups[0].lock_script();
    let commands = script.attempts.iter().flatten().filter_map(|(_, request)| get_command(request));
    let reports = commands
        .filter_map(|command| if let WorkerCommand::Report(attempts) = command { Some(attempts) } else { None });
    reports.flatten().cloned().collect()
}

#[tokio::test]
async fn responses_of_calls_that_have_timed_out_get_one_report() {
    let attempts = collect_reported_attempts(10_000, Duration::from_secs(10)).await;
    let ids = std::collections::BTreeSet::from_iter(attempts.iter().map(|attempt| attempt.id));
    // The first report precedes the timeout.
    assert!((3..=4).contains(&ids.len()), "{ids:?}");
}

#[tokio::test]
async fn leases_are_not_renewed_beyond_half_of_the_remaining_time_of_their_calls() {
    let attempts = collect_reported_attempts(2 * u64::from(LEASE_MS), Duration::from_millis(LEASE_MS.into()) / 2).await;
    assert!(attempts.iter().all(|attempt| matches!(attempt.result, AttemptResult::Response(_))));
}

#[tokio::test]
async fn responses_that_wait_for_a_report_keep_their_leases() {
    let attempts = collect_reported_attempts(60_000, Duration::from_millis(LEASE_MS.into()) / 2).await;
    let last = attempts.last().unwrap();
    let first = attempts.iter().find(|attempt| attempt.id == last.id).unwrap();
    assert!(matches!(last.result, AttemptResult::Response(_)), "the last attempt is no response");
    let is_renewal = matches!(first.result, AttemptResult::Retry { delay_ms: LEASE_MS, .. }) && first.lease_number == 7;
    assert!(is_renewal, "the lease of the last response was not renewed");
}

/// Returns the connection of the first lease, and those of the reports of one response of each of `response_sizes`.
async fn collect_connections(response_sizes: &[usize]) -> (ConnectionId, Vec<ConnectionId>) {
    let (registry, groups) = start_cluster(&[1], Duration::from_millis(1));
    accept_reports(&groups[0]);
    groups[0].lock_script().next_behaviours.push(grant_leases(600_000, response_sizes.len() as u8));
    // The server sends one response for each size in the channel, so that each report has one.
    let (size_sender, size_receiver) = tokio::sync::mpsc::unbounded_channel();
    let size_receiver = Arc::new(tokio::sync::Mutex::new(size_receiver));
    let handle_request = async move || vec![0_u8; size_receiver.lock().await.recv().await.unwrap_or(0)];
    start_worker(registry, axum::Router::new().fallback(handle_request), "timeout_ms = 50000").await;
    let list_report_connections = || {
        let (script, mut connections) = (groups[0].lock_script(), std::collections::BTreeMap::new());
        for ((_, request), connection) in script.attempts.iter().flatten().zip(&script.attempt_connections) {
            if let Some(WorkerCommand::Report(attempts)) = get_command(request) {
                connections.entry(attempts[0].id).or_insert(*connection);
            }
        }
        Vec::from_iter(connections.into_values())
    };
    for (index, size) in response_sizes.iter().enumerate() {
        size_sender.send(*size).unwrap();
        wait_until("a report", || list_report_connections().len() > index).await;
    }
    let lease_connection = groups[0].lock_script().attempt_connections[0];
    (lease_connection, list_report_connections())
}

#[tokio::test]
async fn large_reports_do_not_use_the_connections_of_leases() {
    let (lease_connection, report_connections) = collect_connections(&[LARGE_RESPONSE_BYTES]).await;
    assert_ne!(report_connections[0], lease_connection);
}

#[tokio::test]
async fn medium_reports_do_not_wait_behind_large_ones() {
    // Each size exceeds four times the previous one.
    let connections = collect_connections(&[2000, 9000, 40_000, 170_000]).await.1;
    let connection_count = std::collections::HashSet::<_>::from_iter(&connections).len();
    assert_eq!(connection_count, 4, "responses share the connections of much smaller ones: {connections:?}");
}

#[tokio::test]
async fn lease_client_gets_the_registry_records_of_the_waiting_client() {
    let (registry, groups) = start_cluster(&[1], Duration::from_millis(1));
    groups[0].lock_script().behaviours.fill(Behaviour::Select(|request| match get_command(request) {
        Some(WorkerCommand::WaitForCalls(_)) => certify_reply(&false),
        _ => grant_leases(0, 0),
    }));
    let lease_client = start_worker(registry, axum::Router::new(), "").await.1;
    let is_wait = |(_, request): &(_, Request)| matches!(get_command(request), Some(WorkerCommand::WaitForCalls(_)));
    wait_until("a wait for calls", || groups[0].lock_script().attempts.iter().flatten().any(is_wait)).await;
    groups[0].lock_script().disconnect_clients_and_update_registry();
    wait_until("version 2 at the lease client", || lease_client.get_current_registry().version == 2).await;
}
