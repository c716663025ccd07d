//! The connections that wait in the kernel. While the gateway lacks the CPU time to accept them, they get a refusal.
//!
//! At most [`LISTEN_BACKLOG`] are refused per [`MAX_WAIT`], which bounds the CPU time that refusals take from requests.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use axum::http::StatusCode;
use futures_util::FutureExt;
use socket2::{SockRef, Socket};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::unconstrained;
use tokio::time::{Instant, timeout_at};

use crate::error::HttpError;
use crate::inputs::EVENT_STREAM_TYPE;
use crate::warnings::WarningThrottle;

/// Subscribers reconnect together after a restart. The kernel may lower this.
const LISTEN_BACKLOG: u32 = 4096;
/// The waiting connections are refused once the backlog has not been empty for this long.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A refusal reads this much of a request, because closing a socket with unread bytes can destroy the response.
const MAX_DISCARDED_BYTES: usize = 32 << 10;

pub(crate) fn open_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(crate) struct Backlog {
    listener: TcpListener,
    /// A refused TLS client gets no response, because a handshake costs more than a request.
    uses_tls: bool,
    refusal: Vec<u8>,
    event_source_refusal: Vec<u8>,
    refusal_time: Instant,
    warning: WarningThrottle,
}

impl Backlog {
    pub(crate) fn new(listener: TcpListener, uses_tls: bool) -> Self {
        let ([refusal, event_source_refusal], refusal_time) = (encode_refusals(), Instant::now() + MAX_WAIT);
        Self { listener, uses_tls, refusal, event_source_refusal, refusal_time, warning: WarningThrottle::default() }
    }

    /// Waits for `turn`, and meanwhile refuses the connections whenever the backlog has lasted for [`MAX_WAIT`].
    pub(crate) async fn refuse_until(&mut self, turn: impl Future<Output = ()>) {
        let mut turn = pin!(turn);
        // `timeout_at` ignores its deadline if the turn is ready.
        while Instant::now() >= self.refusal_time || timeout_at(self.refusal_time, &mut turn).await.is_err() {
            let sockets = std::iter::from_fn(|| SockRef::from(&self.listener).accept().ok());
            let count =
                sockets.take(LISTEN_BACKLOG as usize).filter_map(|(socket, _)| self.send_refusal(socket).ok()).count();
            if count > 0 {
                self.warning.log_warning(format_args!("refused {count} connections for lack of CPU time"));
            }
            self.restart_wait();
        }
    }

    /// Starts a new [`MAX_WAIT`].
    pub(crate) fn restart_wait(&mut self) {
        self.refusal_time = Instant::now() + MAX_WAIT;
    }

    pub(crate) async fn accept_connection(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        if let Some(result) = unconstrained(self.listener.accept()).now_or_never() {
            return result;
        }
        let result = self.listener.accept().await;
        self.restart_wait();
        result
    }

    fn send_refusal(&self, mut socket: Socket) -> io::Result<()> {
        socket.set_nonblocking(true)?;
        let mut request = [0; MAX_DISCARDED_BYTES];
        let size_bytes = socket.read(&mut request).unwrap_or(0);
        let request = &request[..size_bytes];
        // The rest of the head could show an `EventSource`, which repeats its request if it gets no response.
        if self.uses_tls || !contains_text(request, "\r\n\r\n") {
            return Ok(());
        }
        let is_event_source = request.starts_with(b"GET /v1/events/") && contains_text(request, EVENT_STREAM_TYPE);
        socket.write_all(if is_event_source { &self.event_source_refusal } else { &self.refusal })
    }
}

fn contains_text(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window.eq_ignore_ascii_case(text.as_bytes()))
}

/// Returns the refusal of an ordinary request, and that of an `EventSource`, which closes permanently at any status but 200.
fn encode_refusals() -> [Vec<u8>; 2] {
    let (status, body, retry_after_s) = HttpError::Unavailable("the gateway is overloaded".into()).describe_error();
    let retry_after_s = retry_after_s.expect("the error is transient");
    // The stream has no message, because one without an ID would clear the cursor.
    let stream = format!("retry: {}\n", 1000 * retry_after_s);
    [(status, "application/json", body.to_string()), (StatusCode::OK, EVENT_STREAM_TYPE, stream)].map(|(status, content_type, body)| {
        let head = format!(
            "HTTP/1.1 {status}\r\ncontent-type: {content_type}\r\ncontent-length: {}\r\nretry-after: {retry_after_s}\r\n\
             cache-control: no-store\r\naccess-control-allow-origin: *\r\naccess-control-expose-headers: retry-after\r\n\
             connection: close",
            body.len()
        );
        format!("{head}\r\n\r\n{body}").into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: &str = "GET /v1/events/dev/a HTTP/1.1\r\nHost: localhost\r\n\r\n";

    /// Sends `request`, and lets its connection wait for a turn that takes `turn_duration`.
    async fn wait_for_turn(request: &str, uses_tls: bool, turn_duration: Duration) -> (Backlog, std::net::TcpStream) {
        let listener = open_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.write_all(request.as_bytes()).unwrap();
        let mut backlog = Backlog::new(listener, uses_tls);
        backlog.refuse_until(tokio::time::sleep(turn_duration)).await;
        (backlog, client)
    }

    async fn read_refusal(request: &str, uses_tls: bool) -> String {
        io::read_to_string(wait_for_turn(request, uses_tls, 2 * MAX_WAIT).await.1).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn connection_is_refused_only_after_the_backlog_has_lasted() {
        let (mut backlog, client) = wait_for_turn(REQUEST, false, MAX_WAIT / 2).await;
        assert_eq!(backlog.accept_connection().await.unwrap().1, client.local_addr().unwrap());
        let response = read_refusal(REQUEST, false).await;
        assert!(response.starts_with("HTTP/1.1 503 Service Unavailable\r\n"), "{response}");
        assert!(response.contains("retry-after: 1\r\n") && response.ends_with('}'), "{response}");
        assert_eq!(read_refusal(REQUEST, true).await, "");
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_lets_an_event_source_reconnect_with_its_cursor() {
        let response = read_refusal(&REQUEST.replace("Host:", "Accept: text/event-stream\r\nHost:"), false).await;
        assert!(response.starts_with("HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\n"), "{response}");
        assert!(response.contains("allow-origin: *\r\n") && response.ends_with("\r\n\r\nretry: 1000\n"), "{response}");
        assert_eq!(read_refusal(REQUEST.trim_end(), false).await, "");
    }
}
