//! Measures the external calls per second that one worker completes on a running `ssc dev`.
//!
//! The worker has one thread, as in `ssc worker`. The server on the loopback interface and the clients use other threads.
//!
//! ```sh
//! cargo run --release -p ssc-worker --example throughput -- .ssc examples/modules/external-service.wasm
//! ```

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use ssc_client::{Client, ClientSettings, build_call, encode_cbor, load_registry, load_signing_key};
use ssc_worker::{Worker, load_endpoints};

#[derive(Parser)]
struct Arguments {
    /// The data directory of `ssc dev`
    directory: PathBuf,
    /// `external-service.wasm`
    module: PathBuf,
    /// The updates in progress, each of which makes one call
    #[arg(long, default_value_t = 1024)]
    concurrency: usize,
    /// The `max_concurrency` of the endpoint
    #[arg(long, default_value_t = 256)]
    worker_concurrency: usize,
    /// The delay of each response
    #[arg(long, default_value_t = 0)]
    server_delay_ms: u64,
    /// The size of each request body and response body
    #[arg(long, default_value_t = 200)]
    body_bytes: usize,
    /// How long new updates start
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let Arguments { directory, module, concurrency, worker_concurrency, server_delay_ms, body_bytes, duration_s } =
        Arguments::parse();
    let (listener, request_count) = (tokio::net::TcpListener::bind("127.0.0.1:0").await?, Arc::new(AtomicU64::new(0)));
    let (address, received_count) = (listener.local_addr()?, request_count.clone());
    let handle_request = async move |body: axum::body::Bytes| {
        received_count.fetch_add(1, Ordering::Relaxed);
        if server_delay_ms > 0 {
            tokio::time::sleep(Duration::from_millis(server_delay_ms)).await;
        }
        body
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());

    let registry = Arc::new(load_registry(directory.join("cluster.toml"))?);
    let key = load_signing_key(directory.join("developer.key"))?;
    let create_client = || Client::new(registry.clone(), ClientSettings { max_thread_count: 1, ..Default::default() });
    let (client, service) = (create_client()?, format!("dev/throughput/{}", rand::random::<u32>()));
    client.deploy(&key, service.parse()?, std::fs::read(module)?.into(), encode_cbor(&())?).await?.get_reply()?;
    let config_file = tempfile::NamedTempFile::new()?;
    let config = format!("url = 'http://{address}'\nservices = ['{service}']\nmax_concurrency = {worker_concurrency}");
    std::fs::write(&config_file, format!("[endpoints.echo]\n{config}"))?;
    let worker =
        Worker::new(load_endpoints(config_file.path())?, key.clone(), create_client()?, |line| eprintln!("{line}"))?;
    let worker_runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::spawn(move || worker_runtime.block_on(worker.serve_calls(std::future::pending())));

    let (call, start_time) = (build_call(&service, "fetch_many", &("echo", 1, body_bytes))?, Instant::now());
    let run_updates = async move || {
        let (mut latencies, mut success_count) = (Vec::new(), 0);
        while start_time.elapsed().as_secs() < duration_s {
            let update_time = Instant::now();
            success_count = client.update(&key, call.clone()).await?.decode_reply::<u64>()?;
            latencies.push(update_time.elapsed());
        }
        anyhow::Ok((latencies, success_count))
    };
    let (mut latencies, mut success_count) = (Vec::new(), 0);
    for task in Vec::from_iter(
        (0..concurrency).map(|_| run_updates.clone()).map(|run| tokio::spawn(async move { run().await })),
    ) {
        let (task_latencies, last_count) = task.await??;
        latencies.extend(task_latencies);
        success_count = success_count.max(last_count);
    }
    let (calls_per_s, call_count) = (success_count as f64 / start_time.elapsed().as_secs_f64(), latencies.len());
    ensure!(success_count == call_count as u64, "{success_count} of {call_count} calls have succeeded");
    latencies.sort_unstable();
    println!(
        "{calls_per_s:.0} calls/s, p50 {:.1?}, p99 {:.1?}, {} requests for {call_count} calls",
        latencies[call_count / 2],
        latencies[call_count * 99 / 100],
        request_count.load(Ordering::Relaxed)
    );
    Ok(())
}
