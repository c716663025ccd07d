//! Serves `/metrics`, `/healthz` and `/readyz`, for a replica on a thread of its own, where each request asks the event loop.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue, WWW_AUTHENTICATE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use ssc_transport::Waker;
use ssc_types::{Registry, ReplicaDetails, ReplicaPhase};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::BearerToken;
use super::metrics::{OPEN_METRICS_TYPE, encode_metrics};

const MAX_CONNECTION_COUNT: usize = 16;
/// The smallest buffer that hyper accepts.
const MAX_HEADER_BYTES: usize = 8192;
/// A connection serves one request, within this time.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// An event loop that does not answer within this time is not healthy.
const EVENT_LOOP_TIMEOUT: Duration = Duration::from_secs(4);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The HTTP requests that wait for the event loop.
pub(crate) type DetailsRequests = mpsc::Receiver<oneshot::Sender<ReplicaDetails>>;

/// The process that a monitoring listener reports on.
pub trait MonitoredProcess: Send + Sync + 'static {
    /// Returns its metrics in the OpenMetrics text format, or why it has none.
    fn fetch_metrics(&self) -> impl Future<Output = Result<String, &'static str>> + Send;

    /// Returns its phase, or why it is not healthy.
    fn fetch_phase(&self) -> impl Future<Output = Result<ReplicaPhase, &'static str>> + Send;
}

struct MonitoredReplica {
    registry: Arc<Registry>,
    requests: mpsc::Sender<oneshot::Sender<ReplicaDetails>>,
    waker: Arc<Waker>,
}

/// Starts the thread that serves HTTP at `address`. It fires `waker` after it has queued a request.
pub(crate) fn start_monitoring_server(
    address: SocketAddr,
    registry: Arc<Registry>,
    token: BearerToken,
    waker: Arc<Waker>,
) -> io::Result<DetailsRequests> {
    let listener = std::net::TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    tracing::info!("metrics are at http://{}/metrics", listener.local_addr()?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _context = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let (requests, receiver) = mpsc::channel(MAX_CONNECTION_COUNT);
    let server = serve_monitoring(listener, token, MonitoredReplica { registry, requests, waker });
    std::thread::Builder::new().name("ssc-metrics".into()).spawn(move || runtime.block_on(server))?;
    Ok(receiver)
}

/// Answers the connections of `listener` for good. `/metrics` needs `token`.
pub async fn serve_monitoring(listener: TcpListener, token: BearerToken, process: impl MonitoredProcess) {
    let (server, permits) = (Arc::new(Server { token, process }), Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let server = server.clone();
        let service = service_fn(move |request| {
            let server = server.clone();
            async move { Ok::<_, Infallible>(server.answer_request(request).await) }
        });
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

fn build_response(status: StatusCode, content_type: &'static str, body: String) -> Response<String> {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn build_text_response(status: StatusCode, line: impl std::fmt::Display) -> Response<String> {
    build_response(status, "text/plain", format!("{line}\n"))
}

struct Server<Process> {
    token: BearerToken,
    process: Process,
}

impl<Process: MonitoredProcess> Server<Process> {
    async fn answer_request(&self, request: Request<Incoming>) -> Response<String> {
        let (&Method::GET | &Method::HEAD, path @ ("/metrics" | "/healthz" | "/readyz")) =
            (request.method(), request.uri().path())
        else {
            return build_text_response(StatusCode::NOT_FOUND, "expected GET /metrics, /healthz or /readyz");
        };
        if path == "/metrics" && !self.token.is_authorized(request.headers()) {
            let line = "expected the header `Authorization: Bearer TOKEN`, with the content of --metrics-token-file";
            let mut response = build_text_response(StatusCode::UNAUTHORIZED, line);
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
            return response;
        }
        let result = match path {
            "/metrics" => {
                self.process.fetch_metrics().await.map(|body| build_response(StatusCode::OK, OPEN_METRICS_TYPE, body))
            }
            _ => self.process.fetch_phase().await.map(|phase| {
                let is_ok = path == "/healthz" || phase == ReplicaPhase::Serving;
                build_text_response(if is_ok { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, phase)
            }),
        };
        result.unwrap_or_else(|cause| build_text_response(StatusCode::SERVICE_UNAVAILABLE, cause))
    }
}

impl MonitoredReplica {
    async fn fetch_details(&self) -> Result<ReplicaDetails, &'static str> {
        let details = tokio::time::timeout(EVENT_LOOP_TIMEOUT, async {
            let (sender, receiver) = oneshot::channel();
            self.requests.send(sender).await.ok()?;
            // If this fails, the event loop finds the request at its next keep-alive tick.
            let _ = self.waker.wake();
            receiver.await.ok()
        });
        details.await.ok().flatten().ok_or("the event loop does not answer")
    }
}

impl MonitoredProcess for MonitoredReplica {
    async fn fetch_metrics(&self) -> Result<String, &'static str> {
        Ok(encode_metrics(&self.registry, self.fetch_details().await?))
    }

    async fn fetch_phase(&self) -> Result<ReplicaPhase, &'static str> {
        Ok(self.fetch_details().await?.status.phase)
    }
}
