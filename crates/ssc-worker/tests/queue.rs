//! Leases and reports, against a mock group and a server of the test on the loopback interface.

#[allow(dead_code, reason = "the tests of the client use the other behaviours")]
#[path = "../../ssc-client/tests/mock/mod.rs"]
mod mock;

use std::cell::RefCell;
use std::time::{Duration, Instant};

use mock::{Behaviour, start_cluster};
use ssc_client::{Client, SigningKey, encode_cbor};
use ssc_sdk::HttpRequest;
use ssc_sdk::codec::{self, Destination};
use ssc_types::{
    Action, Attempt, AttemptResult, CallOutcome, ExternalCallId, LeasedCall, Operators, Registry, RegistryChange,
    RegistryRecord, RegistryUpdate, Request, RequestOutcome, SignedUpdate, WorkerCommand,
};
use ssc_worker::{Worker, WorkerMetrics, load_endpoints};

/// A report holds two responses of this size.
const LARGE_RESPONSE_BYTES: usize = 500_000;
const CALL_COUNT: u8 = 6;
const CLIENT_COUNT: usize = 6;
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

async fn wait_until(description: &str, is_done: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "expected within 60 s: {description}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Starts a worker whose clients take `registries` in turn. Returns its metrics and clients once it has `call_count` responses.
async fn start_worker(registries: &[Registry], response_bytes: usize, call_count: u8) -> (WorkerMetrics, Vec<Client>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (directory, address) = (tempfile::tempdir().unwrap(), listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, axum::Router::new().fallback(async move || vec![0_u8; response_bytes])).into_future(),
    );
    let path = directory.path().join("worker.toml");
    std::fs::write(&path, format!("[endpoints.cards]\nurl = 'http://{address}'\nservices = ['dev/shop']")).unwrap();
    let clients = RefCell::new(Vec::new());
    let create_client = |settings| {
        let registry = &registries[clients.borrow().len() % registries.len()];
        let client = Client::new(registry.clone().into(), settings)?;
        clients.borrow_mut().push(client.clone());
        Ok(client)
    };
    let worker = Worker::new(load_endpoints(&path).unwrap(), SigningKey::generate(), create_client, |_| {}).unwrap();
    let metrics = worker.get_metrics();
    tokio::spawn(worker.serve_calls(std::future::pending()));
    wait_until("all responses", || metrics.encode_text().contains(&format!("result=\"response\"}} {call_count}\n")))
        .await;
    (metrics, clients.into_inner())
}

/// Returns the reported attempts of calls with `remaining_ms`, if the first report takes `report_delay` after the last response.
async fn collect_reported_attempts(remaining_ms: u64, report_delay: Duration) -> Vec<Attempt> {
    let (registry, groups) = start_cluster(&[1], Duration::from_millis(1));
    groups[0].lock_script().behaviours.fill(Behaviour::Stall);
    groups[0].lock_script().next_behaviours.push(grant_leases(remaining_ms, CALL_COUNT));
    let metrics = start_worker(&[registry], LARGE_RESPONSE_BYTES, CALL_COUNT).await.0;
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

/// Returns the index of the client that reports a response of `response_bytes`. Each client has a cluster of its own, and the first leases.
async fn find_reporting_client(response_bytes: usize) -> usize {
    let (registries, clusters): (Vec<_>, Vec<_>) =
        (0..CLIENT_COUNT).map(|_| start_cluster(&[1], Duration::from_millis(1))).unzip();
    clusters.iter().for_each(|groups| groups[0].lock_script().behaviours.fill(Behaviour::Stall));
    clusters[0][0].lock_script().next_behaviours.push(grant_leases(600_000, 1));
    start_worker(&registries, response_bytes, 1).await;
    let has_report = |groups: &Vec<mock::MockGroup>| {
        groups[0]
            .lock_script()
            .attempts
            .iter()
            .flatten()
            .any(|(_, request)| matches!(get_command(request), Some(WorkerCommand::Report(_))))
    };
    wait_until("a report", || clusters.iter().any(has_report)).await;
    clusters.iter().position(has_report).unwrap()
}

#[tokio::test]
async fn large_reports_do_not_use_the_connections_of_leases() {
    assert_ne!(find_reporting_client(LARGE_RESPONSE_BYTES).await, 0);
}

#[tokio::test]
async fn medium_reports_do_not_wait_behind_large_ones() {
    // Each size exceeds four times the previous one.
    let mut sizes_by_client = std::collections::BTreeMap::new();
    for size in [2000, 9000, 40_000, 170_000] {
        let other_size = sizes_by_client.insert(find_reporting_client(size).await, size);
        assert_eq!(other_size, None, "responses of {size} bytes share the connections of much smaller ones");
    }
}

#[tokio::test]
async fn client_of_large_reports_gets_the_registry_records_of_the_lease_client() {
    let ((mut registry, groups), key) = (start_cluster(&[1], Duration::from_millis(1)), SigningKey::generate());
    // The mock group lacks this operator, so it passes no update on.
    registry.operators = Operators::new([key.get_public_key()]);
    groups[0].lock_script().behaviours.fill(Behaviour::Stall);
    groups[0].lock_script().next_behaviours.push(grant_leases(600_000, CALL_COUNT));
    let clients = start_worker(std::slice::from_ref(&registry), LARGE_RESPONSE_BYTES, CALL_COUNT).await.1;
    // At least one report holds two responses, so it has the largest size class.
    let (lease_client, upload_client) = (&clients[0], &clients[CLIENT_COUNT - 1]);

    let changes = vec![RegistryChange::SetMonitors { keys: vec![SigningKey::generate().get_public_key()] }];
    let update =
        RegistryUpdate { cluster: registry.cluster, version: 2, parent_digest: registry.update_digest, changes };
    let signatures = [(key.get_public_key(), key.sign(&update.build_statement()))].into();
    let mut history = lease_client.get_history();
    history.add_record(RegistryRecord::Update(SignedUpdate { update, signatures })).unwrap();
    lease_client.merge_history(&history);
    accept_reports(&groups[0]);
    wait_until("version 2 at the upload client", || upload_client.get_current_registry().version == 2).await;
}
