//! An open loop of HTTP requests. Each takes an idle connection or opens one, as a reverse proxy does.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use memchr::memmem;
use ssc_client::build_call;
use ssc_types::codec;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, build_service_name, build_user_header};
use crate::histogram::Histogram;

const SERVICE_COUNT: usize = 100;
/// A user leaves after this time, and a later reply is no goodput.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// More than a gateway accepts.
const MAX_CONNECTION_COUNT: usize = 19_000;

#[derive(clap::Args)]
pub struct OverloadOptions {
    /// The requests per second of each phase
    #[arg(required = true)]
    rates: Vec<u32>,
    #[arg(long, default_value_t = 10)]
    duration_s: u32,
    /// Relay signed updates instead of running public queries
    #[arg(long)]
    updates: bool,
    /// The cores of the gateway, as for taskset
    #[arg(long)]
    gateway_cores: Option<String>,
    /// The cores of the 4 replicas
    #[arg(long)]
    replica_cores: Option<String>,
}

#[derive(Default)]
struct Outcomes {
    latencies: Histogram,
    refusal_count: u64,
    /// Timeouts and closed connections.
    failure_count: u64,
}

struct Generator {
    cluster: Cluster,
    gateway: SocketAddr,
    sends_updates: bool,
    capacity: Semaphore,
    idle_sockets: Mutex<Vec<TcpStream>>,
    outcomes: Mutex<Outcomes>,
}

impl Generator {
    fn build_request(&self) -> Result<Vec<u8>> {
        let service = build_service_name(rand::random_range(0..SERVICE_COUNT));
        let (target, body) = if self.sends_updates {
            let call = build_call(&service, "append", &("x",))?;
            let request = self.cluster.client.prepare_update(&self.cluster.key, call);
            ("POST /v1/requests?group=0".into(), codec::encode(request.get_request()))
        } else {
            (format!("GET /v1/query/{service}/get_count"), Default::default())
        };
        let (user_header, length) = (build_user_header(), body.len());
        let head = format!("{target} HTTP/1.1\r\nhost: test\r\n{user_header}content-length: {length}\r\n\r\n");
        Ok([head.as_bytes(), &body].concat())
    }

    /// Returns whether the status is 200.
    async fn send_request(&self) -> Result<bool> {
        let _permit = self.capacity.try_acquire()?;
        let idle_socket = self.idle_sockets.lock().unwrap().pop();
        let mut socket = match idle_socket {
            Some(socket) => socket,
            None => TcpStream::connect(self.gateway).await?,
        };
        // A reset leaves no port in TIME_WAIT.
        socket.set_zero_linger()?;
        socket.write_all(&self.build_request()?).await?;
        let mut response = Vec::with_capacity(2048);
        let head = loop {
            ensure!(socket.read_buf(&mut response).await? > 0, "the connection is closed");
            let Some(head_bytes) = memmem::find(&response, b"\r\n\r\n") else { continue };
            let head = std::str::from_utf8(&response[..head_bytes])?;
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).context("no length")?;
            if response.len() >= head_bytes + 4 + length.parse::<usize>()? {
                break head;
            }
        };
        if !head.contains("connection: close") {
            self.idle_sockets.lock().unwrap().push(socket);
        }
        Ok(head.starts_with("HTTP/1.1 200"))
    }

    async fn record_request(self: Arc<Self>, due_time: Instant) {
        let result = timeout(REQUEST_TIMEOUT.saturating_sub(due_time.elapsed()), self.send_request()).await;
        let mut outcomes = self.outcomes.lock().unwrap();
        match result {
            Ok(Ok(true)) => outcomes.latencies.add_samples(due_time.elapsed().as_millis() as usize, 1),
            Ok(Ok(false)) => outcomes.refusal_count += 1,
            _ => outcomes.failure_count += 1,
        }
    }
}

pub async fn measure_overload(options: OverloadOptions) -> Result<()> {
    let cluster = Cluster::start(4, options.replica_cores.as_deref(), SERVICE_COUNT).await?;
    let (process, gateway) = cluster.start_gateway(options.gateway_cores.as_deref())?;
    let (capacity, (idle_sockets, outcomes)) = (Semaphore::new(MAX_CONNECTION_COUNT), Default::default());
    let generator =
        Arc::new(Generator { cluster, gateway, sends_updates: options.updates, capacity, idle_sockets, outcomes });
    for rate in options.rates {
        let (start_time, start_cpu_s) = (Instant::now(), process.read_cpu_s());
        for index in 0..rate * options.duration_s {
            let due_time = start_time + Duration::from_secs(1) * index / rate;
            if due_time > Instant::now() {
                tokio::time::sleep_until(due_time.into()).await;
            }
            tokio::spawn(generator.clone().record_request(due_time));
        }
        let cores = (process.read_cpu_s() - start_cpu_s) / start_time.elapsed().as_secs_f64();
        sleep(REQUEST_TIMEOUT).await;
        let Outcomes { latencies, refusal_count, failure_count } =
            std::mem::take(&mut *generator.outcomes.lock().unwrap());
        let [goodput, refusals, failures] = [latencies.count_samples(), refusal_count, failure_count]
            .map(|count| count / u64::from(options.duration_s));
        println!(
            "{rate} requests/s: {goodput} answered, {refusals} refused, {failures} failed, {}; gateway {cores:.2} cores, peak {:.0} MB",
            latencies.describe_percentiles(),
            process.read_memory_bytes("VmHWM") / 1e6,
        );
        generator.idle_sockets.lock().unwrap().clear();
    }
    Ok(())
}
