//! The connections to the server of an endpoint.
//!
//! The client sends a request target as it gets it, and has no layer for redirects, proxies, cookies or decompression. It
//! repeats a request only if it has written none of it.
//!
//! **Invariant:** after an attempt has ended without a response, no later attempt uses a connection that was open at its
//! start, and new connections start with another address of the host. The exception is a server that resets or closes some requests
//! and answers others: new connections would only add to its load.

use std::error::Error;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures_util::future::BoxFuture;
use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::{Request, Response};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use rustls::ClientConfig;
use ssc_types::MAX_EXTERNAL_PAYLOAD_BYTES;

/// The addresses of a host share it.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The next address is tried after this delay, beside the earlier ones (RFC 8305).
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
const IDLE_TIMEOUT: Duration = Duration::from_secs(90);
const TCP_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
const TCP_KEEPALIVE_COUNT: u32 = 3;
/// For how long sent bytes may stay unacknowledged.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(30);
/// For this long after its first use and after each response, a pool outlives requests that the server resets or closes.
const POOL_GRACE_DURATION: Duration = Duration::from_secs(1);
const MAX_RESPONSE_HEADER_COUNT: usize = 10_000;
/// It exceeds the head of any permitted response, also with the 32 bytes that HTTP/2 counts per header.
const MAX_RESPONSE_HEAD_BYTES: usize = 2 * MAX_EXTERNAL_PAYLOAD_BYTES;
const _: () = assert!(MAX_RESPONSE_HEAD_BYTES > MAX_EXTERNAL_PAYLOAD_BYTES + 32 * MAX_RESPONSE_HEADER_COUNT);

/// Why an attempt has no result. The server may have received the request in either case.
pub enum SendError {
    Transport(anyhow::Error),
    /// The head of the response is one that another attempt would get again, and that the client refuses.
    InvalidResponse(anyhow::Error),
}

pub struct HttpClient {
    tls_config: ClientConfig,
    pool: Mutex<Arc<ConnectionPool>>,
}

struct ConnectionPool {
    /// The number of pools before it.
    generation: usize,
    grace_end_time: Mutex<Option<Instant>>,
    client: Client<HttpsConnector<HttpConnector<Resolver>>, Full<Bytes>>,
}

impl HttpClient {
    pub fn new(tls_config: ClientConfig) -> Self {
        Self { pool: Mutex::new(ConnectionPool::new(&tls_config, 0).into()), tls_config }
    }

    /// Sends `request` once, and returns what `read_response` returns within `timeout`.
    pub async fn send_request<T, F: Future<Output = hyper::Result<T>>>(
        &self,
        request: Request<Full<Bytes>>,
        timeout: Duration,
        read_response: impl FnOnce(Response<Incoming>) -> F,
    ) -> Result<T, SendError> {
        let lock_pool = || self.pool.lock().expect("no holder of the lock panics");
        let pool = lock_pool().clone();
        pool.lock_grace_end_time().get_or_insert_with(|| Instant::now() + POOL_GRACE_DURATION);
        let exchange = async {
            let response = pool.client.request(request).await.map_err(|error| match error.source() {
                Some(cause) if is_invalid_head(cause) => SendError::InvalidResponse(error.into()),
                _ => SendError::Transport(error.into()),
            })?;
            read_response(response).await.map_err(|error| SendError::Transport(error.into()))
        };
        let error = match tokio::time::timeout(timeout, exchange).await {
            Ok(Err(SendError::Transport(error))) => {
                let is_dial_error = error.downcast_ref().is_some_and(hyper_util::client::legacy::Error::is_connect);
                if !is_dial_error && Some(Instant::now()) < *pool.lock_grace_end_time() {
                    return Err(SendError::Transport(error));
                }
                error
            }
            Ok(result) => {
                *pool.lock_grace_end_time() = Some(Instant::now() + POOL_GRACE_DURATION);
                return result;
            }
            Err(_) => anyhow!("the attempt timed out after {} ms", timeout.as_millis()),
        };
        // The other attempts in progress keep their connections.
        let mut current_pool = lock_pool();
        if current_pool.generation == pool.generation {
            *current_pool = ConnectionPool::new(&self.tls_config, pool.generation + 1).into();
        }
        Err(SendError::Transport(error))
    }
}

/// Returns whether `error` refuses a head for its size, or for its content in HTTP/2. A syntax error in HTTP/1.1 may be the rest of
/// an earlier response on that connection.
fn is_invalid_head(error: &(dyn Error + 'static)) -> bool {
    let Some(error) = error.downcast_ref::<hyper::Error>() else { return false };
    let is_invalid_stream = |cause: &h2::Error| cause.is_reset() && cause.is_library();
    error.is_parse_too_large() || error.source().and_then(|cause| cause.downcast_ref()).is_some_and(is_invalid_stream)
}

fn build_connector<R>(resolver: R) -> HttpConnector<R> {
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.set_connection_attempt_delay(Some(CONNECTION_ATTEMPT_DELAY));
    connector.set_keepalive(Some(TCP_KEEPALIVE_INTERVAL));
    connector.set_keepalive_interval(Some(TCP_KEEPALIVE_INTERVAL));
    connector.set_keepalive_retries(Some(TCP_KEEPALIVE_COUNT));
    connector.set_tcp_user_timeout(Some(TCP_USER_TIMEOUT));
    connector
}

impl ConnectionPool {
    fn new(tls_config: &ClientConfig, generation: usize) -> Self {
        let connector = build_connector(Resolver { generation });
        let builder = HttpsConnectorBuilder::new().with_tls_config(tls_config.clone()).https_or_http();
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http1_max_headers(MAX_RESPONSE_HEADER_COUNT)
            .http1_max_buf_size(MAX_RESPONSE_HEAD_BYTES)
            .http1_allow_obsolete_multiline_headers_in_responses(true)
            .http1_allow_spaces_after_header_name_in_responses(true)
            .http2_max_header_list_size(MAX_RESPONSE_HEAD_BYTES as u32)
            .build(builder.enable_all_versions().wrap_connector(connector));
        Self { generation, grace_end_time: Mutex::default(), client }
    }

    fn lock_grace_end_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.grace_end_time.lock().expect("no holder of the lock panics")
    }
}

/// The resolver of the system, in the order of [`order_addresses`].
#[derive(Clone, Copy)]
struct Resolver {
    generation: usize,
}

impl tower_service::Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let generation = self.generation;
        Box::pin(async move {
            let addresses = tokio::net::lookup_host((name.as_str(), 0)).await?;
            Ok(order_addresses(addresses.collect(), generation).into_iter())
        })
    }
}

/// The first pool keeps the order of `addresses`. The later ones start with each address in turn, whatever order DNS returns.
fn order_addresses(mut addresses: Vec<SocketAddr>, generation: usize) -> Vec<SocketAddr> {
    if generation > 0 {
        addresses.sort_unstable();
        let first_index = generation.checked_rem(addresses.len()).unwrap_or(0);
        addresses.rotate_left(first_index);
    }
    addresses
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tokio::net::{TcpListener, TcpSocket, TcpStream};
    use tower_service::Service;

    use super::*;

    #[derive(Clone)]
    struct FixedResolver([SocketAddr; 2]);

    impl Service<Name> for FixedResolver {
        type Response = std::array::IntoIter<SocketAddr, 2>;
        type Error = io::Error;
        type Future = std::future::Ready<io::Result<Self::Response>>;

        fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn call(&mut self, _: Name) -> Self::Future {
            std::future::ready(Ok(self.0.into_iter()))
        }
    }

    #[tokio::test]
    async fn second_address_does_not_wait_for_the_timeout_of_the_first() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listeners = [socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        // It fills the backlog, so the first listener drops further packets.
        let _stream = TcpStream::connect(addresses[0]).await.unwrap();
        let mut connector = build_connector(FixedResolver(addresses));
        connector.set_connect_timeout(None);
        let connection = connector.call("http://localhost".parse().unwrap());
        tokio::time::timeout(Duration::from_secs(20), connection).await.unwrap().unwrap();
    }

    #[test]
    fn consecutive_pools_start_with_every_address_although_dns_rotates_them() {
        let addresses = Vec::from_iter((1..=3).map(|index| SocketAddr::from(([127, 0, 0, index], 0))));
        for rotation_step in 0..3 {
            let first_addresses = (1..=3).map(|generation| {
                let mut answer = addresses.clone();
                answer.rotate_left(generation * rotation_step % 3);
                order_addresses(answer, generation)[0]
            });
            assert_eq!(BTreeSet::from_iter(first_addresses).len(), 3, "rotation_step {rotation_step}");
        }
    }
}
