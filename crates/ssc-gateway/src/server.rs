//! The listener and its HTTP/1.1 connections.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::body::HttpBody;
use futures_util::TryFutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, crypto};
use ssc_client::{Client, ClientSettings};
use ssc_types::Registry;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tower_http::add_extension::AddExtension;

use crate::admission::ConnectionPermit;
use crate::departure::DepartureDetector;
use crate::routes::{Context, PeerAddress, build_router};
use crate::{GatewayError, GatewaySettings, TlsFiles};

/// A connection is closed after its next response once it is this old.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(300);
/// It bounds the request line and headers.
const MAX_READ_BUFFER_BYTES: usize = 32 << 10;
/// The delay after `accept` has failed, usually for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A request outlasts the end of its input only while its address has at most `max_client_connection_count` divided by
/// this. So aborted requests leave the other connections to the open ones.
const HALF_CLOSED_DIVISOR: u32 = 4;

/// Subscribers reconnect together after a restart. The kernel may lower this.
const LISTEN_BACKLOG: u32 = 4096;

/// A gateway that is listening.
pub struct Gateway {
    listener: TcpListener,
    address: SocketAddr,
    tls_acceptor: Option<TlsAcceptor>,
    context: Arc<Context>,
}

impl Gateway {
    /// Opens the listener. The gateway connects to a group when it first gets a request for it.
    pub async fn bind(registry: Arc<Registry>, settings: GatewaySettings) -> Result<Self, GatewayError> {
        if let Some(origin) = settings.allowed_origins.find_invalid_origin() {
            return Err(GatewayError::Origin(origin.clone()));
        }
        let tls_acceptor = settings.tls.as_ref().map(load_tls_acceptor).transpose()?;
        let build_listen_error = |error| GatewayError::Listen(settings.address, error);
        let listener = open_listener(settings.address).map_err(build_listen_error)?;
        let address = listener.local_addr().map_err(build_listen_error)?;
        // With fail_fast the backlog of an unavailable group waits in the clients, which get 503.
        let client_settings = ClientSettings { timeout: settings.timeout, fail_fast: true, ..Default::default() };
        let context = Arc::new(Context::new(Client::new(registry, client_settings)?, settings));
        Ok(Self { listener, address, tls_acceptor, context })
    }

    /// Adds the records of `history` that verify, so that the gateway starts with the current addresses.
    pub fn merge_history(&self, history: &ssc_client::RegistryHistory) {
        self.context.client.merge_history(history);
    }

    /// Returns the URL of the listener, without a trailing slash.
    pub fn get_url(&self) -> String {
        format!("{}://{}", if self.tls_acceptor.is_some() { "https" } else { "http" }, self.address)
    }

    /// Accepts connections until the future is dropped.
    pub async fn serve_connections(self) -> Infallible {
        let router = build_router(self.context.clone());
        let settings = &self.context.settings;
        let lease_duration = Duration::from_millis(self.context.client.get_registry().limits.subscription_lease_ms);
        let capacity = Arc::new(Semaphore::new(settings.max_connection_count));
        loop {
            let permit = capacity.clone().acquire_owned().await.expect("the semaphore is never closed");
            let (stream, peer) = match self.listener.accept().await {
                Ok((stream, peer)) => (stream, peer.ip().to_canonical()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let is_proxy = settings.trusted_proxies.contains(&peer);
            let max_count = if is_proxy { u32::MAX } else { settings.max_client_connection_count };
            let Some(client_permit) = self.context.clients.admit_connection(peer, max_count) else { continue };
            let connection = Connection {
                router: router.clone(),
                peer,
                timeout: settings.timeout,
                lease_duration,
                client_permit,
                max_half_closed_count: settings.max_client_connection_count / HALF_CLOSED_DIVISOR,
            };
            let tls_acceptor = self.tls_acceptor.clone();
            tokio::spawn(async move {
                connection.serve_stream(stream, tls_acceptor).await;
                drop(permit);
            });
        }
    }
}

/// An error of a connection is the client's, so it only closes the connection.
struct Connection {
    router: Router,
    peer: IpAddr,
    timeout: Duration,
    lease_duration: Duration,
    client_permit: ConnectionPermit,
    max_half_closed_count: u32,
}

impl Connection {
    async fn serve_stream(self, stream: TcpStream, tls_acceptor: Option<TlsAcceptor>) {
        let _ = stream.set_nodelay(true);
        // A client that stops reading is closed, so its response holds no memory.
        let mut stream = Box::pin(TimeoutWriter::new(stream));
        stream.as_mut().set_timeout_pinned(Some(self.timeout));
        let Some(tls_acceptor) = tls_acceptor else { return self.serve_http(stream).await };
        if let Ok(Ok(stream)) = timeout(self.timeout, tls_acceptor.accept(stream)).await {
            self.serve_http(stream).await;
        }
    }

    async fn serve_http(self, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let router = TowerToHyperService::new(AddExtension::new(self.router, PeerAddress(self.peer)));
        let (is_pending, is_streaming) = (AtomicBool::new(false), AtomicBool::new(false));
        // The stream of a departed client would last until its next write, and its request until the outcome.
        let mut stream = DepartureDetector::new(stream, || {
            is_streaming.load(Relaxed)
                || (is_pending.load(Relaxed) && self.client_permit.get_connection_count() > self.max_half_closed_count)
        });
        let service = service_fn(|request| {
            is_streaming.store(false, Relaxed);
            is_pending.store(true, Relaxed);
            router.call(request).inspect_ok(|response| {
                is_pending.store(false, Relaxed);
                is_streaming.store(response.body().size_hint().exact().is_none(), Relaxed);
            })
        });
        let mut builder = http1::Builder::new();
        builder.half_close(true);
        builder.timer(TokioTimer::new()).header_read_timeout(self.timeout).max_buf_size(MAX_READ_BUFFER_BYTES);
        let result = {
            let mut connection = pin!(builder.serve_connection(TokioIo::new(&mut stream), service));
            match timeout(MAX_CONNECTION_AGE, connection.as_mut()).await {
                Err(_) => {
                    connection.as_mut().graceful_shutdown();
                    // The request in progress gets time for its body, its outcome, its response and its lease.
                    timeout(3 * self.timeout + self.lease_duration, connection).await
                }
                result => result,
            }
        };
        // A socket that is closed with unread bytes sends a reset, which can destroy the response to a refused body.
        if let Ok(Ok(())) = result {
            let _ = timeout(self.timeout, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
        }
    }
}

fn open_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn load_tls_acceptor(files: &TlsFiles) -> Result<TlsAcceptor, GatewayError> {
    let build_error = |path: &Path, cause: &dyn ToString| GatewayError::Tls(path.into(), cause.to_string());
    let chain = (CertificateDer::pem_file_iter(&files.certificate).and_then(Iterator::collect::<Result<Vec<_>, _>>))
        .map_err(|error| build_error(&files.certificate, &error))?;
    if chain.is_empty() {
        return Err(build_error(&files.certificate, &"it contains no PEM certificate"));
    }
    let key = PrivateKeyDer::from_pem_file(&files.key).map_err(|error| build_error(&files.key, &error))?;
    ssc_client::check_secret_mode(&files.key).map_err(|error| build_error(&files.key, &error.cause))?;
    let config = ServerConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| build_error(&files.key, &error))?;
    Ok(Arc::new(config).into())
}
