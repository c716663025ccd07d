//! Beryl's card top-ups against a mock provider on the loopback interface, with two workers and two gateways.

use std::collections::BTreeMap;
use std::io::BufRead;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use serde_json::{Value, json};
use ssc_client::{Client, SigningKey, build_call};
use ssc_cluster::{ClusterDirectory, LocalCluster, LocalClusterOptions};
use ssc_types::Limits;
use tokio::runtime::Runtime;

use crate::external_calls::{start_server, start_worker};
use crate::harness::{Cluster, Process, ROOT, SSC, wait_until};

const SERVICE: &str = "beryl/top-up/0";
const ORDER_COUNT: u64 = 1000;
const USER_COUNT: u64 = 20;
const PROFILE_COUNT: u64 = 4;
const ORDER_COUNT_PER_FAULT: u64 = 40;

/// It deduplicates charges by their idempotency key, and repeats each webhook until that succeeds.
struct Provider {
    signing_key: Ed25519KeyPair,
    /// Whether it fails after some charges, and sends some webhooks twice.
    is_flaky: bool,
    http_client: reqwest::Client,
    gateway_urls: Mutex<Vec<String>>,
    request_count: AtomicU64,
    pending_webhook_count: AtomicU64,
    /// The reference and the paid amount of each charge, by idempotency key.
    ledger: Mutex<BTreeMap<String, (String, u64)>>,
}

impl Provider {
    async fn send_webhook(self: Arc<Self>, body: String) {
        let signature = hex::encode(self.signing_key.sign(body.as_bytes()));
        loop {
            let gateway_url = self.gateway_urls.lock().unwrap().choose(&mut rand::rng()).unwrap().clone();
            let request = self.http_client.post(format!("{gateway_url}/v1/http/beryl:top-up:0/webhook"));
            let response = request.header("x-signature", &signature).body(body.clone()).send().await;
            if response.is_ok_and(|response| response.status().is_success()) {
                self.pending_webhook_count.fetch_sub(1, Ordering::SeqCst);
                return;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

async fn create_charge(State(provider): State<Arc<Provider>>, headers: HeaderMap, body: String) -> StatusCode {
    provider.request_count.fetch_add(1, Ordering::SeqCst);
    assert_eq!(headers["authorization"], "Bearer dummy-key");
    let (key, charge) = (headers["idempotency-key"].to_str().unwrap(), serde_json::from_str::<Value>(&body).unwrap());
    let (reference, amount) = (charge["reference"].as_str().unwrap(), charge["amount"].as_u64().unwrap());
    let is_paid = charge["card"] == "valid";
    if provider.ledger.lock().unwrap().insert(key.into(), (reference.into(), amount * u64::from(is_paid))).is_none() {
        let event = json!({ "reference": reference, "amount": amount, "is_paid": is_paid }).to_string();
        for _ in 0..1 + u8::from(provider.is_flaky && rand::random_bool(0.1)) {
            provider.pending_webhook_count.fetch_add(1, Ordering::SeqCst);
            tokio::spawn(provider.clone().send_webhook(event.clone()));
        }
    }
    // The webhook often overtakes the response.
    tokio::time::sleep(Duration::from_millis(rand::random_range(0..60))).await;
    if provider.is_flaky && rand::random_bool(0.05) { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::ACCEPTED }
}

fn derive_user_key(user: u64) -> SigningKey {
    SigningKey::from_seed([user as u8 + 1; 32])
}

fn is_card_valid(order: u64) -> bool {
    !order.is_multiple_of(23)
}

/// Repeats each order of `user` until it is final, and counts it in `finished_count`.
async fn run_orders(client: Client, user: u64, finished_count: Arc<AtomicU64>) {
    let key = derive_user_key(user);
    for order in (user..ORDER_COUNT).step_by(USER_COUNT as usize) {
        let (card, expected_state) = if is_card_valid(order) { ("valid", "Credited") } else { ("expired", "Declined") };
        let call = build_call(SERVICE, "top_up", &(order, user % PROFILE_COUNT, 1 + order, card)).unwrap();
        loop {
            let Ok(outcome) = client.update(&key, call.clone()).await else { continue };
            match outcome.decode_reply::<Result<String, String>>().unwrap().as_deref() {
                Ok("Pending") => {}
                Err(error) if error == "Busy" => tokio::time::sleep(Duration::from_millis(100)).await,
                reply => break assert_eq!(reply, Ok(expected_state), "order {order}"),
            }
        }
        finished_count.fetch_add(1, Ordering::SeqCst);
    }
}

fn start_gateway(cluster: &Cluster, provider: &Provider) -> (Process, String) {
    let mut process =
        Process::spawn(cluster.build_command().args(["gateway", "--listen=127.0.0.1:0", "--rate-limit=0"]));
    let line = process.take_stdout().lines().next().unwrap().unwrap();
    let url = format!("http://{}", line.split_once("://").unwrap().1);
    provider.gateway_urls.lock().unwrap().push(url.clone());
    (process, url)
}

fn deploy_services(cluster: &Cluster, provider: &Provider) {
    let run = |arguments: &[&str]| cluster.run(&[arguments, &["--json"]].concat()).parse_json(0);
    let [profile_module, module] =
        ["profile", "top-up"].map(|name| format!("{ROOT}/examples/beryl/modules/{name}.wasm"));
    run(&["deploy", SERVICE, &module, &json!([hex::encode(provider.signing_key.public_key())]).to_string()]);
    let users = Vec::from_iter((0..USER_COUNT).map(|user| json!({ "$bytes": derive_user_key(user).get_public_key() })));
    for profile in (0..PROFILE_COUNT).map(|index| format!("beryl/profile/{index}")) {
        run(&["deploy", &profile, &profile_module]);
        run(&["call", &profile, "mint", &json!([users, 0]).to_string()]);
    }
    run(&["key", "generate", "worker.key"]);
    run(&["service", "add-worker", SERVICE, "cards", cluster.run(&["key", "show", "worker.key"]).stdout.trim()]);
}

/// Runs all orders, compares the balances with the ledger, and returns the number of requests that the provider has seen.
fn run_top_ups(has_faults: bool) -> u64 {
    let (cluster, runtime) = (Cluster::prepare(), Runtime::new().unwrap());
    cluster.create_directory(&[4, 4], Limits::default());
    let directory = ClusterDirectory::open(cluster.get_path(".ssc")).unwrap();
    let replicas = LocalCluster::start(SSC, directory, LocalClusterOptions::default()).unwrap();
    runtime.block_on(replicas.wait_until_ready(Duration::from_secs(120))).unwrap();
    let http_client = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(Duration::from_secs(10));
    let provider = Arc::new(Provider {
        signing_key: Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap(),
        is_flaky: has_faults,
        http_client: http_client.build().unwrap(),
        gateway_urls: Mutex::default(),
        request_count: 0.into(),
        pending_webhook_count: 0.into(),
        ledger: Mutex::default(),
    });
    let router = axum::Router::new().route("/v1/charges", axum::routing::post(create_charge));
    let url = start_server(&runtime, router.with_state(provider.clone()));
    // A short timeout shortens the leases of a killed worker.
    let timeout_ms = if has_faults { 500 } else { 10_000 };
    let config = format!(
        "[endpoints.cards]\nurl = '{url}/v1'\nservices = ['{SERVICE}']\ntimeout_ms = {timeout_ms}\n\
         headers.authorization = {{ text = 'Bearer dummy-key' }}"
    );
    std::fs::write(cluster.get_path("worker.toml"), config).unwrap();
    deploy_services(&cluster, &provider);
    let mut gateways = Vec::from([(); 2].map(|()| start_gateway(&cluster, &provider)));
    let mut workers = Vec::from([(); 2].map(|()| start_worker(&cluster, &["--key=worker.key"])));

    let (client, finished_count) = (cluster.create_client(), Arc::new(AtomicU64::new(0)));
    let users = Vec::from_iter(
        (0..USER_COUNT).map(|user| runtime.spawn(run_orders(client.clone(), user, finished_count.clone()))),
    );
    let replica_ids = Vec::from_iter(replicas.get_registry().iter_replicas().map(|(id, _)| id));
    for step in 1..=ORDER_COUNT / ORDER_COUNT_PER_FAULT {
        wait_until("further orders finish", || finished_count.load(Ordering::SeqCst) >= step * ORDER_COUNT_PER_FAULT);
        if !has_faults {
            continue;
        }
        let (gateway, url) = gateways.swap_remove(rand::random_range(0..2));
        provider.gateway_urls.lock().unwrap().retain(|other_url| *other_url != url);
        gateway.stop(Signal::KILL);
        workers.swap_remove(rand::random_range(0..2)).stop(Signal::KILL);
        replicas.restart(*replica_ids.choose(&mut rand::rng()).unwrap()).unwrap();
        gateways.push(start_gateway(&cluster, &provider));
        workers.push(start_worker(&cluster, &["--key=worker.key"]));
        if step % 10 == 0 {
            let group = 1 - client.route_service(&SERVICE.parse().unwrap()).0;
            cluster.run(&["service", "move", SERVICE, &format!("--group={group}"), "--json"]).parse_json(0);
        }
    }
    users.into_iter().for_each(|user| runtime.block_on(user).unwrap());
    wait_until("all webhooks are delivered", || provider.pending_webhook_count.load(Ordering::SeqCst) == 0);

    let ledger = provider.ledger.lock().unwrap();
    assert_eq!(ledger.len() as u64, ORDER_COUNT);
    for user in 0..USER_COUNT {
        let key = derive_user_key(user).get_public_key();
        let charges = ledger.values().filter(|(reference, _)| reference.contains(&key.to_string()));
        let (profile, argument) = (format!("beryl/profile/{}", user % PROFILE_COUNT), json!([{ "$bytes": key }]));
        let balance = cluster.run(&["query", &profile, "get_balance", &argument.to_string(), "--json"]).parse_json(0);
        assert_eq!(balance["reply"], charges.map(|(_, amount)| amount).sum::<u64>(), "user {user}");
    }
    let request_count = provider.request_count.load(Ordering::SeqCst);
    println!("the provider has seen {request_count} requests for {ORDER_COUNT} orders");
    request_count
}

#[test]
fn without_faults_the_provider_sees_each_order_about_once() {
    assert!(run_top_ups(false) <= ORDER_COUNT * 101 / 100);
}

#[test]
fn credits_equal_the_ledger_although_replicas_gateways_and_workers_are_killed() {
    run_top_ups(true);
}
