//! The clients, the HTTP callers and the mock provider. Each records what it sees, and checks nothing.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use aws_lc_rs::signature::Ed25519KeyPair;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri};
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ssc_client::{Client, SigningKey, build_call};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::SERVICE;
use super::history::*;

/// The `timeout_ms` of the workers.
pub const ATTEMPT_TIMEOUT_MS: u64 = 1000;
const ORDER_CLIENT_COUNT: usize = 24;
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct World {
    pub history: Mutex<History>,
    pub gateway_urls: Mutex<Vec<String>>,
    pub provider_key: Ed25519KeyPair,
    pub is_stopping: AtomicBool,
    pub pending_webhook_count: AtomicU64,
    http_client: reqwest::Client,
    client: Client,
    key: SigningKey,
    next_number: AtomicU64,
    sent_version: AtomicU64,
    acknowledged_version: AtomicU64,
}

/// Answers a request of a worker. The first one with a body starts its webhook, unless the load has ended.
pub async fn receive_charge(
    State(world): State<Arc<World>>,
    uri: Uri,
    headers: HeaderMap,
    body: String,
) -> (StatusCode, [(&'static str, &'static str); 1], String) {
    let status = *[200, 200, 200, 200, 200, 200, 200, 200, 307, 409, 429, 503].choose(&mut rand::rng()).unwrap();
    let (number, id) = (world.next_number.fetch_add(1, SeqCst), body.split('/').next().unwrap().parse().unwrap());
    let is_new = {
        let attempts = &mut world.history.lock().unwrap().attempts;
        let is_new = attempts.iter().rev().all(|attempt| attempt.body != body);
        attempts.push(Attempt {
            path: uri.to_string(),
            body,
            idempotency_key: headers["idempotency-key"].to_str().unwrap().into(),
            has_secret: headers["authorization"] == "Bearer dummy-key",
            response: format!("{status} {number}"),
        });
        is_new
    };
    if is_new && !world.is_stopping.load(SeqCst) {
        for _ in 0..*[0, 1, 1, 1, 1, 1, 1, 1, 2, 2].choose(&mut rand::rng()).unwrap() {
            world.pending_webhook_count.fetch_add(1, SeqCst);
            tokio::spawn(world.clone().deliver_webhook(id));
        }
    }
    sleep(Duration::from_millis(if random_bool(0.02) { 2 * ATTEMPT_TIMEOUT_MS } else { random_range(0..60) })).await;
    (StatusCode::from_u16(status).unwrap(), [("location", "/elsewhere")], number.to_string())
}

impl World {
    pub fn new(client: Client, key: SigningKey) -> Self {
        let http_client = reqwest::Client::builder().no_proxy().tls_certs_only([]).retry(reqwest::retry::never());
        Self {
            history: Mutex::default(),
            gateway_urls: Mutex::default(),
            provider_key: Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap(),
            is_stopping: false.into(),
            pending_webhook_count: 0.into(),
            http_client: http_client.timeout(Duration::from_secs(10)).build().unwrap(),
            client,
            key,
            next_number: 0.into(),
            sent_version: 0.into(),
            acknowledged_version: 0.into(),
        }
    }

    /// Runs all clients until `is_stopping`, and until each has the reply to its last update.
    pub async fn run_clients(self: Arc<Self>) {
        let mut tasks = JoinSet::new();
        for index in 0..ORDER_CLIENT_COUNT + 5 {
            let world = self.clone();
            tasks.spawn(async move {
                while !world.is_stopping.load(SeqCst) {
                    let pause_ms = match index {
                        0 => world.replace_notes().await,
                        1 => world.read_notes().await,
                        2 => world.replace_image().await,
                        3 | 4 => world.download_image().await,
                        _ => world.place_order().await,
                    };
                    sleep(Duration::from_millis(pause_ms)).await;
                }
            });
        }
        tasks.join_all().await;
    }

    /// Repeats an update under one idempotency key until it has a reply.
    async fn run_update<T: DeserializeOwned>(&self, method: &str, argument: impl Serialize) -> T {
        let (call, number) = (build_call(SERVICE, method, &argument).unwrap(), self.next_number.fetch_add(1, SeqCst));
        loop {
            match self.client.update_idempotently(&self.key, call.clone(), number.to_string().parse().unwrap()).await {
                Ok(outcome) => return outcome.decode_reply().unwrap_or_else(|error| panic!("{method}: {error}")),
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Like the other steps of clients, it returns the milliseconds until the next one.
    async fn place_order(&self) -> u64 {
        let (id, path) = (self.next_number.fetch_add(1, SeqCst), if random_bool(0.05) { "/../a" } else { "/charges" });
        let timeout_ms = if random_bool(0.2) { random_range(1..200) } else { 60_000_u64 };
        let order = self.run_update("place_order", (id, path, timeout_ms)).await;
        self.history.lock().unwrap().orders.insert(id, (order, Instant::now()));
        0
    }

    async fn replace_notes(&self) -> u64 {
        let generation = self.history.lock().unwrap().generation_times.len() + 1;
        self.run_update::<()>("replace_notes", (generation,)).await;
        self.history.lock().unwrap().generation_times.push(Instant::now());
        random_range(0..2000)
    }

    async fn read_notes(&self) -> u64 {
        let min_generation = self.history.lock().unwrap().generation_times.len() as u64;
        if let Ok(outcome) = self.client.query(None, build_call(SERVICE, "describe_notes", &[(); 0]).unwrap()).await {
            let read = NoteRead { min_generation, reply: outcome.decode_reply().unwrap() };
            self.history.lock().unwrap().note_reads.push(read);
        }
        10
    }

    async fn replace_image(&self) -> u64 {
        let version = self.sent_version.fetch_add(1, SeqCst) + 1;
        self.run_update::<()>("set_image_version", (version,)).await;
        self.acknowledged_version.store(version, SeqCst);
        random_range(0..1000)
    }

    fn draw_url(&self) -> String {
        let gateway_urls = self.gateway_urls.lock().unwrap();
        format!("{}/v1/http/{}/", gateway_urls.choose(&mut rand::rng()).unwrap(), SERVICE.replace('/', ":"))
    }

    async fn download_image(&self) -> u64 {
        let min_version = self.acknowledged_version.load(SeqCst);
        let start = random_range(0..IMAGE_BYTES);
        let requested_range = random_bool(0.6).then(|| (start, start + (1 << random_range(0..21))));
        let cached_version = random_bool(0.3).then(|| min_version.saturating_sub(random_range(0..2)));
        let mut request = self.http_client.get(self.draw_url());
        if let Some((start, end)) = requested_range {
            request = request.header("range", format!("bytes={start}-{}", end - 1));
        }
        if let Some(version) = cached_version {
            request = request.header("if-none-match", format!("\"{version}\""));
        }
        let Ok(mut response) = request.send().await else { return 100 };
        let status = response.status().as_u16();
        if [503, 504].contains(&status) {
            return 100;
        }
        let find_header = |name| Some(response.headers().get(name)?.to_str().unwrap().to_owned());
        let version = find_header("etag").map_or(u64::MAX, |etag| etag.trim_matches('"').parse().unwrap());
        let (content_range, mut body) = (find_header("content-range"), Vec::new());
        let is_complete = loop {
            match response.chunk().await {
                Ok(Some(chunk)) => body.extend(chunk),
                end => break end.is_ok(),
            }
        };
        let byte_runs = body.chunk_by(u8::eq).map(|run| (run[0], run.len() as u64)).collect();
        let version_bounds = (min_version, self.sent_version.load(SeqCst));
        let download = Download {
            version_bounds,
            requested_range,
            cached_version,
            status,
            version,
            content_range,
            byte_runs,
            is_complete,
        };
        self.history.lock().unwrap().downloads.push(download);
        100
    }

    /// Sends new requests until one is acknowledged. Some have the signature of another body.
    async fn deliver_webhook(self: Arc<Self>, id: u64) {
        loop {
            sleep(Duration::from_millis(random_range(0..100))).await;
            let (number, has_valid_signature) = (self.next_number.fetch_add(1, SeqCst), random_bool(0.9));
            let body = format!("{id}/{number}");
            let signature = self.provider_key.sign(&body.as_bytes()[usize::from(!has_valid_signature)..]);
            let request = self.http_client.post(self.draw_url()).header("x-signature", hex::encode(signature));
            let status = request.body(body).send().await.ok().map(|response| response.status().as_u16());
            let webhook = Webhook { key: (id, number), has_valid_signature, status, end_time: Instant::now() };
            self.history.lock().unwrap().webhooks.push(webhook);
            if status == Some(204) {
                self.pending_webhook_count.fetch_sub(1, SeqCst);
                return;
            }
        }
    }
}
