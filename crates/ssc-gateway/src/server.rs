//! The listener and its HTTP/1.1 connections.

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::Response;
use futures_util::TryFutureExt;
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, crypto};
use ssc_client::{Client, ClientSettings};
use ssc_types::Registry;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;
use tokio_util::io::InspectReader;

use crate::accept_pacing::AcceptPacer;
use crate::admission::ConnectionPermit;
use crate::backlog::{Backlog, open_listener};
use crate::body::reserve_response;
use crate::departure::DepartureDetector;
use crate::keep_alive::{Phase, PhaseTracker, ResponseGuard};
use crate::routes::{Context, PeerAddress, build_router, identify_client_address};
use crate::streaming::{DetachedBody, LongResponse, accepts_chunks, may_close, write_chunks};
use crate::warnings::WarningThrottle;
use crate::write_timeout::WriteTimeout;
use crate::{GatewayError, GatewaySettings, TlsFiles};

/// A connection is closed after its next response once it is this old. The default timeouts add up to 5 minutes with it.
const MAX_REUSE_AGE: Duration = Duration::from_secs(170);
/// Connections are scarce while at most their limit divided by this is free.
const SCARCITY_DIVISOR: usize = 8;
/// It bounds the request line and headers.
const MAX_READ_BUFFER_BYTES: usize = 32 << 10;
/// The bytes that may wait in a socket. Without this limit, it is writable again only after a client has read over 1 MB,
/// so the write timeout would cut off a slow reader.
const MAX_UNSENT_BYTES: u32 = 32 << 10;
/// The delay after `accept` has failed, usually for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A request outlasts the end of its input only while its address has at most `max_client_connection_count` divided by
/// this. So aborted requests leave the other connections to the open ones.
const HALF_CLOSED_DIVISOR: u32 = 4;

/// The delay between two fetches of the registry. An open connection brings new records at once, so it bounds only how long a
/// restarted member stays unconnected.
const REGISTRY_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// A gateway that is listening.
pub struct Gateway {
    listener: TcpListener,
    address: SocketAddr,
    tls_acceptor: Option<TlsAcceptor>,
    context: Arc<Context>,
    /// It follows the members while no request arrives. It has its own connections, because an overdue status closes one.
    registry_client: Client,
}

impl Gateway {
    /// Opens the listener. The connections for the requests to a group open with the first of them.
    pub async fn bind(registry: Arc<Registry>, mut settings: GatewaySettings) -> Result<Self, GatewayError> {
        settings.allowed_origins.normalize_origins()?;
        settings.trusted_proxies.iter_mut().for_each(|address| *address = address.to_canonical());
        settings.apply_descriptor_limit(registry.iter_replicas().count())?;
        let tls_acceptor = settings.tls.as_ref().map(load_tls_acceptor).transpose()?;
        let build_listen_error = |error| GatewayError::Listen(settings.address, error);
        let listener = open_listener(settings.address).map_err(build_listen_error)?;
        let address = listener.local_addr().map_err(build_listen_error)?;
        // With fail_fast the backlog of an unavailable group waits in the clients, which get 503.
        let client_settings = ClientSettings { timeout: settings.timeout, fail_fast: true, ..Default::default() };
        let context = Arc::new(Context::new(Client::new(registry, client_settings)?, settings));
        let registry_client =
            context.client.create_sibling(ClientSettings { max_thread_count: 1, ..Default::default() })?;
        Ok(Self { listener, address, tls_acceptor, context, registry_client })
    }

    /// Adds the records of `history` that verify, so that the gateway starts with the current addresses.
    pub fn merge_history(&self, history: &ssc_client::RegistryHistory) {
        self.context.client.merge_history(history);
    }

    /// Returns the URL of the listener, without a trailing slash.
    pub fn get_url(&self) -> String {
        format!("{}://{}", if self.tls_acceptor.is_some() { "https" } else { "http" }, self.address)
    }

    /// Returns the metrics that [`Self::serve_connections`] updates.
    pub fn get_metrics(&self) -> crate::GatewayMetrics {
        self.context.metrics.clone()
    }

    /// Accepts connections and follows the registry until the future is dropped.
    pub async fn serve_connections(self) -> Infallible {
        let _registry_task = JoinSet::from_iter([poll_registry(self.registry_client)]);
        let router = build_router(self.context.clone());
        let settings = &self.context.settings;
        let capacity = Arc::new(Semaphore::new(settings.max_connection_count));
        let keep_alive = HeaderValue::try_from(format!("timeout={}", settings.idle_timeout.as_secs()));
        let keep_alive = keep_alive.expect("the value is ASCII");
        let [capacity_warning, accept_warning, client_warning]: [WarningThrottle; 3] = Default::default();
        let (mut pacer, mut backlog) =
            (AcceptPacer::default(), Backlog::new(self.listener, self.tls_acceptor.is_some()));
        loop {
            backlog.refuse_until(pacer.wait_for_turn()).await;
            let is_full = capacity.available_permits() == 0;
            if is_full {
                let count = settings.max_connection_count;
                capacity_warning.log_warning(format_args!("all {count} connections are in use; see --max-connections"));
            }
            let permit = capacity.clone().acquire_owned().await.expect("the semaphore is never closed");
            if is_full {
                // The gateway closes idle connections for those that wait.
                backlog.restart_wait();
            }
            let (stream, peer) = match backlog.accept_connection().await {
                Ok((stream, peer)) => (stream, peer.ip().to_canonical()),
                Err(error) => {
                    accept_warning.log_warning(format_args!("cannot accept a connection: {error}"));
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let is_proxy = settings.trusted_proxies.contains(&peer);
            let max_peer_count = if is_proxy { u32::MAX } else { settings.max_client_connection_count };
            let Some(client_permit) = self.context.clients.admit_connection(peer, max_peer_count) else {
                client_warning.log_warning(format_args!(
                    "{peer} exceeds {max_peer_count} connections; see --max-client-connections and --trusted-proxy"
                ));
                continue;
            };
            let (router, context) = (router.clone(), self.context.clone());
            let (keep_alive, start_time) = (keep_alive.clone(), Instant::now());
            let connection = Connection {
                router,
                context,
                peer,
                permit,
                client_address: Mutex::new(peer),
                client_permit,
                max_peer_count,
                keep_alive,
                start_time,
            };
            tokio::spawn(connection.serve_stream(stream, self.tls_acceptor.clone()));
        }
    }
}

async fn poll_registry(client: Client) {
    loop {
        client.fetch_registry().await;
        sleep(REGISTRY_POLL_INTERVAL).await;
    }
}

/// An error of a connection is the client's, so it only closes the connection.
struct Connection {
    router: Router,
    context: Arc<Context>,
    peer: IpAddr,
    /// The address to which the bodies of the latest request are charged. It differs from `peer` behind a trusted proxy.
    client_address: Mutex<IpAddr>,
    permit: OwnedSemaphorePermit,
    client_permit: ConnectionPermit,
    /// The limit of the connections of `peer`.
    max_peer_count: u32,
    /// The value of the header that announces the idle timeout.
    keep_alive: HeaderValue,
    start_time: Instant,
}

impl Connection {
    /// Each large future is boxed, so that the task of a subscriber holds only what its connection needs.
    async fn serve_stream(self, stream: TcpStream, tls_acceptor: Option<TlsAcceptor>) {
        configure_socket(&stream);
        let are_resources_scarce = || self.are_connections_scarce() || self.is_memory_scarce();
        let stream = Box::new(WriteTimeout::new(stream, self.context.settings.timeout, are_resources_scarce));
        let Some(tls_acceptor) = tls_acceptor else { return self.serve_http(stream).await };
        let handshake = Box::pin(timeout(self.context.settings.timeout, tls_acceptor.accept(stream).map_ok(Box::new)));
        if let Ok(Ok(stream)) = handshake.await {
            self.serve_http(stream).await;
        }
    }

    /// Returns whether the gateway or the peer is so near its limit that idle connections could keep out new ones.
    fn are_connections_scarce(&self) -> bool {
        let free_peer_count = self.max_peer_count.saturating_sub(self.client_permit.get_connection_count());
        self.permit.semaphore().available_permits() <= self.context.settings.max_connection_count / SCARCITY_DIVISOR
            || free_peer_count as usize <= self.max_peer_count as usize / SCARCITY_DIVISOR
    }

    fn is_memory_scarce(&self) -> bool {
        self.context.clients.is_memory_scarce(self.get_client_address())
    }

    fn get_client_address(&self) -> IpAddr {
        *self.client_address.lock().expect("no holder panics")
    }

    fn get_lease_duration(&self) -> Duration {
        Duration::from_millis(self.context.client.get_registry().limits.subscription_lease_ms)
    }

    /// A request that is sent at the end of the idle timeout still gets the time for its head.
    fn get_max_idle_duration(&self) -> Duration {
        self.context.settings.idle_timeout + self.context.settings.timeout
    }

    /// Returns the time after which no request starts.
    fn get_shutdown_time(&self) -> Instant {
        self.start_time + MAX_REUSE_AGE + self.get_max_idle_duration()
    }

    /// Returns the time that the last request gets for its body, its outcome, its response and its lease. Only a response of
    /// unknown length ends with it, because each other phase has a timeout for its progress.
    fn get_shutdown_duration(&self) -> Duration {
        3 * self.context.settings.timeout + self.get_lease_duration()
    }

    async fn serve_http(&self, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let (settings, tracker) = (&self.context.settings, Arc::new(PhaseTracker::new()));
        let stream = InspectReader::new(stream, |bytes| tracker.record_input(bytes));
        // The stream of a departed client would last until its next write, and its request until the outcome.
        let mut stream = DepartureDetector::new(stream, || match tracker.get_phase().0 {
            Phase::Pending => {
                self.client_permit.get_connection_count() > settings.max_client_connection_count / HALF_CLOSED_DIVISOR
            }
            // hyper flushes its connection only when its own buffer is empty.
            Phase::Detaching => {
                tracker.set_phase(Phase::Streaming);
                true
            }
            phase => phase == Phase::Streaming,
        });
        loop {
            let DetachedBody { body, is_reusable } = match Box::pin(self.serve_requests(&mut stream, &tracker)).await {
                RequestsEnd::Detached(detached) => detached,
                RequestsEnd::Complete => break,
                RequestsEnd::Aborted => return,
            };
            let deadline = self.get_shutdown_time() + self.get_shutdown_duration();
            let charge_bytes = |size_bytes| reserve_response(&self.context, self.get_client_address(), size_bytes).ok();
            let write = write_chunks(&mut stream, body, settings.timeout, charge_bytes);
            let Ok(Ok(())) = timeout_at(deadline, write).await else { return };
            tracker.set_phase(Phase::Idle);
            if !is_reusable {
                let _ = stream.shutdown().await;
                break;
            }
        }
        // A socket that is closed with unread bytes sends a reset, which can destroy the response to a refused body.
        let _ = Box::pin(timeout(settings.timeout, tokio::io::copy(&mut stream, &mut tokio::io::sink()))).await;
    }

    /// Adds the header that says whether another request may follow `response`, and returns that.
    fn announce_reuse(&self, response: &mut Response, is_streaming: bool, may_be_last: bool) -> bool {
        let final_age =
            self.start_time.elapsed() + if is_streaming { self.get_lease_duration() } else { Duration::ZERO };
        let is_reusable = final_age < MAX_REUSE_AGE && !self.are_connections_scarce() && !(is_streaming && may_be_last);
        if is_reusable {
            response.headers_mut().insert("keep-alive", self.keep_alive.clone());
        } else {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        is_reusable
    }

    async fn serve_requests(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        tracker: &Arc<PhaseTracker>,
    ) -> RequestsEnd {
        let router = TowerToHyperService::new(self.router.clone());
        let detached = &Mutex::new(None);
        let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
            request.extensions_mut().insert(PeerAddress(self.peer));
            *self.client_address.lock().expect("no holder panics") = identify_client_address(&self.context, &request);
            tracker.set_phase(Phase::Pending);
            let (accepts_chunks, may_be_last) = (accepts_chunks(&request), may_close(&request));
            router.call(request).map_ok(move |mut response: Response| {
                let is_streaming = response.body().size_hint().exact().is_none();
                tracker.set_phase(if is_streaming { Phase::Streaming } else { Phase::Responding });
                let is_reusable = self.announce_reuse(&mut response, is_streaming, may_be_last);
                // axum adds the length of the empty body, and hyper keeps it after a HEAD.
                if matches!(response.status(), StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED) {
                    response.headers_mut().remove(header::CONTENT_LENGTH);
                }
                let guard = if accepts_chunks && response.extensions().get::<LongResponse>().is_some() {
                    let placeholder = Body::from_stream(futures_util::stream::pending::<std::io::Result<Bytes>>());
                    let body = std::mem::replace(response.body_mut(), placeholder);
                    *detached.lock().expect("no holder panics") = Some(DetachedBody { body, is_reusable });
                    tracker.set_phase(Phase::Detaching);
                    None
                } else {
                    Some(ResponseGuard(tracker.clone()))
                };
                // Unlike `map_frame`, `map_err` keeps the length of the body.
                response.map(|body| {
                    body.map_err(move |error| {
                        let _guard = &guard;
                        error
                    })
                })
            })
        });
        let mut builder = http1::Builder::new();
        builder.half_close(true).max_buf_size(MAX_READ_BUFFER_BYTES);
        builder.timer(TokioTimer::new()).header_read_timeout(self.get_max_idle_duration());
        let mut connection = builder.serve_connection(TokioIo::new(stream), service);
        let poll_connection =
            |connection: &mut _, context: &mut std::task::Context| match Future::poll(Pin::new(connection), context) {
                Poll::Ready(Ok(())) => Poll::Ready(RequestsEnd::Complete),
                Poll::Ready(Err(_)) => Poll::Ready(RequestsEnd::Aborted),
                Poll::Pending if tracker.get_phase().0 != Phase::Streaming => Poll::Pending,
                Poll::Pending => {
                    let detached = detached.lock().expect("no holder panics").take();
                    detached.map_or(Poll::Pending, |detached| Poll::Ready(RequestsEnd::Detached(detached)))
                }
            };
        let phase_timeout = tracker.wait_for_timeout(self.context.settings.timeout, || self.are_connections_scarce());
        let mut end = tokio::select! {
            biased;
            end = poll_fn(|context| poll_connection(&mut connection, context)) => end,
            phase = timeout_at(self.get_shutdown_time(), phase_timeout) => {
                if phase == Ok(Phase::ReadingHead) {
                    return RequestsEnd::Aborted;
                }
                Pin::new(&mut connection).graceful_shutdown();
                let mut last_request = poll_fn(|context| poll_connection(&mut connection, context));
                loop {
                    match timeout(self.get_shutdown_duration(), &mut last_request).await {
                        Ok(RequestsEnd::Complete) if phase == Ok(Phase::Idle) => break RequestsEnd::Aborted,
                        Ok(end) => break end,
                        Err(_) if tracker.get_phase().0 == Phase::Streaming => break RequestsEnd::Aborted,
                        Err(_) => {}
                    }
                }
            }
        };
        if let RequestsEnd::Detached(detached) = &mut end {
            // A client that has pipelined a request after a subscription sends it again on a new connection.
            detached.is_reusable &= connection.into_parts().read_buf.is_empty();
        }
        end
    }
}

/// Why hyper no longer serves a connection.
enum RequestsEnd {
    /// It has written its last response.
    Complete,
    Aborted,
    Detached(DetachedBody),
}

fn configure_socket(stream: &TcpStream) {
    let _ = stream.set_nodelay(true);
    let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
}

fn load_tls_acceptor(files: &TlsFiles) -> Result<TlsAcceptor, GatewayError> {
    let build_error = |path: &Path, cause: &dyn ToString| GatewayError::Tls(path.into(), cause.to_string());
    let read_pem = |path| ssc_client::read_without_byte_order_marks(path).map_err(|error| build_error(path, &error));
    let chain = (CertificateDer::pem_slice_iter(&read_pem(&files.certificate)?).collect::<Result<Vec<_>, _>>())
        .map_err(|error| build_error(&files.certificate, &error))?;
    if chain.is_empty() {
        return Err(build_error(&files.certificate, &"it contains no PEM certificate"));
    }
    let key = PrivateKeyDer::from_pem_slice(&read_pem(&files.key)?).map_err(|error| build_error(&files.key, &error))?;
    ssc_client::check_secret_mode(&files.key).map_err(|error| build_error(&files.key, &error.cause))?;
    let config = ServerConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| build_error(&files.key, &error))?;
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpSocket;

    use super::*;
    use crate::service_http::fixture::mock;

    #[tokio::test]
    async fn socket_is_writable_again_after_the_client_has_read_little() {
        let (listener, socket) = (open_listener(([127, 0, 0, 1], 0).into()).unwrap(), TcpSocket::new_v4().unwrap());
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let mut client = socket.connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut server, mut buffer) = (listener.accept().await.unwrap().0, vec![0; 384 << 10]);
        configure_socket(&server);
        server.writable().await.unwrap();
        while server.try_write(&buffer).is_ok() {}
        let transfer = async {
            tokio::select! {
                result = server.write(b"a") => result,
                result = async { client.read_exact(&mut buffer).await?; std::future::pending().await } => result,
            }
        };
        assert_eq!(timeout(Duration::from_secs(30), transfer).await.unwrap().unwrap(), 1);
    }

    /// Each step of the other tasks takes 10 ms of the paused clock.
    #[tokio::test(start_paused = true)]
    async fn saturated_gateway_answers_or_refuses_a_new_client() {
        let registry = ssc_crypto::deal_cluster(&[1], |_| "127.0.0.1:1".into(), [1; 32]).0;
        let settings = GatewaySettings { address: ([127, 0, 0, 1], 0).into(), ..Default::default() };
        let gateway = Gateway::bind(registry.into(), settings).await.unwrap();
        let mut client = TcpStream::connect(gateway.address).await.unwrap();
        client.write_all(b"GET /absent HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
        for _ in 0..2000 {
            tokio::spawn(async {
                loop {
                    tokio::time::advance(Duration::from_millis(10)).await;
                }
            });
        }
        tokio::select! {
            never = gateway.serve_connections() => match never {},
            result = timeout(Duration::from_secs(10), client.read_u8()) => {
                result.expect("a new client gets neither an answer nor a refusal").unwrap();
            }
        }
    }

    #[tokio::test]
    async fn gateway_without_requests_learns_registry_records_also_after_a_disconnection() {
        let (registry, groups) = mock::start_cluster(&[1], Duration::from_millis(1));
        let settings = GatewaySettings { address: ([127, 0, 0, 1], 0).into(), ..Default::default() };
        let gateway = Gateway::bind(registry.into(), settings).await.unwrap();
        let client = gateway.context.client.clone();
        tokio::spawn(gateway.serve_connections());
        for version in 2..=3 {
            groups[0].lock_script().disconnect_clients_and_update_registry();
            let is_version_known = || client.get_current_registry().version == version;
            mock::wait_until("the gateway has the update", is_version_known).await;
        }
    }

    #[tokio::test]
    async fn stalled_response_is_closed_if_its_forwarded_address_is_short_of_memory() {
        let registry = ssc_crypto::deal_cluster(&[1], |_| "127.0.0.1:1".into(), [1; 32]).0;
        let (peer, forwarded_address) = (IpAddr::from([127, 0, 0, 1]), IpAddr::from([192, 0, 2, 1]));
        let settings = GatewaySettings { trusted_proxies: vec![peer], ..Default::default() };
        let context = Arc::new(Context::new(Client::new(registry.into(), Default::default()).unwrap(), settings));
        let mut body_permit = crate::admission::BodyPermit::new(context.clients.clone(), forwarded_address);
        assert!(body_permit.add_bytes(48 << 20));
        let connection = Connection {
            router: Router::new().fallback(async || vec![7; 32 << 20]),
            permit: Arc::new(Semaphore::new(context.settings.max_connection_count)).try_acquire_owned().unwrap(),
            client_permit: context.clients.admit_connection(peer, 1).unwrap(),
            context: context.clone(),
            peer,
            client_address: Mutex::new(peer),
            max_peer_count: u32::MAX,
            keep_alive: HeaderValue::from_static("timeout=1"),
            start_time: Instant::now(),
        };
        let listener = open_listener((peer, 0).into()).unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n").await.unwrap();
        let task = tokio::spawn(connection.serve_stream(listener.accept().await.unwrap().0, None));
        client.read_u8().await.unwrap();
        tokio::time::pause();
        timeout(10 * context.settings.timeout, task).await.expect("the connection is open after 10 timeouts").unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn response_with_progress_outlasts_the_age_limit_of_its_connection() {
        let registry = ssc_crypto::deal_cluster(&[1], |_| "127.0.0.1:1".into(), [1; 32]).0;
        let context = Context::new(Client::new(registry.into(), Default::default()).unwrap(), Default::default());
        let peer = IpAddr::from([127, 0, 0, 1]);
        let connection = Connection {
            router: Router::new().fallback(async || vec![7; 1_000_000]),
            permit: Arc::new(Semaphore::new(context.settings.max_connection_count)).try_acquire_owned().unwrap(),
            client_permit: context.clients.admit_connection(peer, 1).unwrap(),
            context: context.into(),
            peer,
            client_address: Mutex::new(peer),
            max_peer_count: u32::MAX,
            keep_alive: HeaderValue::from_static("timeout=1"),
            start_time: Instant::now(),
        };
        let (mut client, server) = tokio::io::duplex(1000);
        let download = async move {
            client.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
            let mut bytes = Vec::new();
            while client.read_buf(&mut bytes).await.unwrap() > 0 {
                sleep(Duration::from_secs(1)).await;
            }
            bytes.iter().filter(|byte| **byte == 7).count()
        };
        assert_eq!(tokio::join!(download, connection.serve_http(server)).0, 1_000_000);
    }
}
