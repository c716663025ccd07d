//! The connections that wait in the kernel. While the gateway lacks the CPU time to accept them, they get a refusal.
//!
//! At most [`LISTEN_BACKLOG`] are refused per [`MAX_WAIT`], which bounds the CPU time that refusals take from requests.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use socket2::{SockRef, Socket};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::unconstrained;
use tokio::time::{Instant, timeout_at};

use crate::error::HttpError;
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
    /// The bytes for a refused client. A TLS client gets none, because a handshake costs more than a request.
    refusal: Vec<u8>,
    refusal_time: Instant,
    warning: WarningThrottle,
}

impl Backlog {
    pub(crate) fn new(listener: TcpListener, uses_tls: bool) -> Self {
        let refusal = if uses_tls { Vec::new() } else { encode_refusal() };
        Self { listener, refusal, refusal_time: Instant::now() + MAX_WAIT, warning: WarningThrottle::default() }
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
        let _ = socket.read(&mut [0; MAX_DISCARDED_BYTES]);
        socket.write_all(&self.refusal)
    }
}

fn encode_refusal() -> Vec<u8> {
    let (status, body, retry_after_s) = HttpError::Unavailable("the gateway is overloaded".into()).describe_error();
    let (body, retry_after_s) = (body.to_string(), retry_after_s.expect("the error is transient"));
    let headers =
        format!("content-type: application/json\r\ncontent-length: {}\r\nretry-after: {retry_after_s}", body.len());
    format!("HTTP/1.1 {status}\r\n{headers}\r\nconnection: close\r\n\r\n{body}").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connection_is_refused_only_after_the_backlog_has_lasted() {
        for (uses_tls, turn_duration) in
            [false, true].into_iter().flat_map(|uses_tls| [(uses_tls, MAX_WAIT / 2), (uses_tls, 2 * MAX_WAIT)])
        {
            let listener = open_listener(([127, 0, 0, 1], 0).into()).unwrap();
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
            let mut backlog = Backlog::new(listener, uses_tls);
            backlog.refuse_until(tokio::time::sleep(turn_duration)).await;
            if turn_duration < MAX_WAIT {
                assert_eq!(backlog.accept_connection().await.unwrap().1, client.local_addr().unwrap());
                continue;
            }
            let response = io::read_to_string(client).unwrap();
            assert_eq!(response.is_empty(), uses_tls);
            assert!(uses_tls || response.starts_with("HTTP/1.1 503 Service Unavailable\r\n"), "{response}");
            assert!(uses_tls || response.contains("retry-after: 1\r\n") && response.ends_with('}'), "{response}");
        }
    }
}
