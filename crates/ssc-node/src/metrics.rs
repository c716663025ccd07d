//! Serves the status of the replica as Prometheus metrics, on a thread of its own.
//!
//! Nothing is recorded between scrapes: each one asks the event loop for a status.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use ssc_transport::Waker;
use ssc_types::{QueueStatus, ReplicaPhase, ReplicaStatus};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc, oneshot};

const MAX_CONNECTION_COUNT: usize = 16;
/// The smallest buffer that hyper accepts.
const MAX_HEADER_BYTES: usize = 8192;
/// A connection serves one request, within this time.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const OPEN_METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The scrapes that wait for the event loop.
pub(crate) type StatusRequests = mpsc::Receiver<oneshot::Sender<ReplicaStatus>>;

struct StatusSource {
    requests: mpsc::Sender<oneshot::Sender<ReplicaStatus>>,
    waker: Arc<Waker>,
}

/// Starts the thread that serves `/metrics` at `address`. It fires `waker` after it has queued a request.
pub(crate) fn start_metrics_server(address: SocketAddr, waker: Arc<Waker>) -> io::Result<StatusRequests> {
    let listener = std::net::TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    tracing::info!("metrics are at http://{}/metrics", listener.local_addr()?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _context = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let (requests, receiver) = mpsc::channel(MAX_CONNECTION_COUNT);
    let server = accept_connections(listener, Arc::new(StatusSource { requests, waker }));
    std::thread::Builder::new().name("ssc-metrics".into()).spawn(move || runtime.block_on(server))?;
    Ok(receiver)
}

async fn accept_connections(listener: TcpListener, source: Arc<StatusSource>) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let source = source.clone();
        let service = service_fn(move |request| answer_request(source.clone(), request));
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(socket), service);
        tokio::spawn(async move {
            let _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
            drop(permit);
        });
    }
}

async fn answer_request(source: Arc<StatusSource>, request: Request<Incoming>) -> Result<Response<String>, Infallible> {
    let (status, content_type, body) = if request.method() != Method::GET || request.uri().path() != "/metrics" {
        (StatusCode::NOT_FOUND, "text/plain", "expected GET /metrics\n".into())
    } else if let Some(body) = source.fetch_status().await.and_then(encode_metrics) {
        (StatusCode::OK, OPEN_METRICS_TYPE, body)
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "text/plain", "the replica is stopping\n".into())
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    Ok(response)
}

impl StatusSource {
    async fn fetch_status(&self) -> Option<ReplicaStatus> {
        let (sender, receiver) = oneshot::channel();
        self.requests.send(sender).await.ok()?;
        // If this fails, the event loop finds the request at its next keep-alive tick.
        let _ = self.waker.wake();
        receiver.await.ok()
    }
}

fn encode_metrics(status: ReplicaStatus) -> Option<String> {
    let labels = [("group", status.replica.group.to_string()), ("member", status.replica.member.to_string())];
    let labels = labels.into_iter().map(|(name, value)| (name.into(), value.into()));
    let (mut registry, mut body) = (Registry::with_prefix_and_labels("ssc", labels), String::new());
    registry.register_collector(Box::new(StatusCollector(status)));
    text::encode(&mut body, &registry).ok().map(|()| body)
}

#[derive(Debug)]
struct StatusCollector(ReplicaStatus);

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (status, counters) = (&self.0, &self.0.counters);
        for (name, help, value) in [
            ("serving", "Whether the replica accepts requests", (status.phase == ReplicaPhase::Serving).into()),
            ("view", "The current view", status.view),
            ("height", "The highest certified block that is executed", status.height),
            ("checkpoint_height", "The newest durable checkpoint", status.checkpoint_height),
            ("connected_members", "Connected members, itself included", status.connected_member_count.into()),
            ("state_bytes", "The size of the state files", status.state_bytes),
            ("sync_missing_bytes", "What a state sync lacks", status.sync.map_or(0, |sync| sync.missing_bytes)),
            ("admission_percent", "The admission limits, relative to the settings", status.admission_percent.into()),
            ("resident_bytes", "The resident memory", status.rss_bytes),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        for (name, help, value) in [
            ("transactions", "Transactions in certified blocks, queries included", counters.transaction_count),
            ("fuel", "The fuel of certified blocks", counters.fuel_used),
            ("inducted_messages", "Calls and responses from other groups", counters.inducted_message_count),
            ("refused_calls", "Calls that were refused at the sender", counters.refused_call_count),
            ("failed_one_way_calls", "Rejected or failed one-way calls", counters.failed_one_way_call_count),
            ("declined_requests", "Requests that this replica declined", counters.declined_request_count),
            ("overloaded_requests", "Requests that blocks answered as overloaded", counters.overloaded_request_count),
            ("synced_bytes", "State files fetched from peers", counters.synced_bytes),
            ("cpu_microseconds", "The CPU time of the process", status.cpu_time_us),
        ] {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            metric.encode_counter::<NoLabelSet, _, u64>(&value, None)?;
        }
        self.encode_queues(&mut encoder, "queue_entries", "The number of entries of a queue", |queue| queue.count)?;
        self.encode_queues(&mut encoder, "queue_bytes", "The size of a queue", |queue| queue.bytes)
    }
}

impl StatusCollector {
    fn encode_queues(
        &self,
        encoder: &mut DescriptorEncoder,
        name: &str,
        help: &str,
        get_value: impl Fn(&QueueStatus) -> Option<u64>,
    ) -> fmt::Result {
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (queue, value) in self.0.queues.iter().filter_map(|queue| Some((queue, get_value(queue)?))) {
            metric.encode_family(&[("queue", queue.name.as_str())])?.encode_gauge(&value)?;
        }
        Ok(())
    }
}
