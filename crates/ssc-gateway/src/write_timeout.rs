//! Closes the connection of a client that stops reading, so that its response holds no memory.
//!
//! A blocked write does not prove that: after a fast phase, the client's kernel accepts no bytes until up to 1 MB is read. So the
//! first timeout ends a write only if other clients need its resources.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

/// A write fails after this many timeouts in a row, even if no resource is scarce.
const MAX_TIMEOUT_COUNT: u32 = 30;

/// A socket whose blocked write calls `are_resources_scarce` after each `timeout`, and fails if that returns true.
pub(crate) struct WriteTimeout<S, F> {
    stream: S,
    timeout: Duration,
    are_resources_scarce: F,
    /// It exists while a write is blocked.
    timer: Option<Pin<Box<Sleep>>>,
    timeout_count: u32,
}

impl<S, F: Fn() -> bool> WriteTimeout<S, F> {
    pub(crate) fn new(stream: S, timeout: Duration, are_resources_scarce: F) -> Self {
        Self { stream, timeout, are_resources_scarce, timer: None, timeout_count: 0 }
    }

    fn poll_timeout(&mut self, context: &mut Context, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if result.is_ready() {
            (self.timer, self.timeout_count) = (None, 0);
            return result;
        }
        loop {
            ready!(self.timer.get_or_insert_with(|| Box::pin(sleep(self.timeout))).as_mut().poll(context));
            (self.timer, self.timeout_count) = (None, self.timeout_count + 1);
            if self.timeout_count >= MAX_TIMEOUT_COUNT || (self.are_resources_scarce)() {
                return Poll::Ready(Err(ErrorKind::TimedOut.into()));
            }
        }
    }
}

impl<S: AsyncRead + Unpin, F: Unpin> AsyncRead for WriteTimeout<S, F> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin, F: Fn() -> bool + Unpin> AsyncWrite for WriteTimeout<S, F> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.poll_timeout(context, result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.poll_timeout(context, result)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn blocked_write_fails_early_only_while_resources_are_scarce() {
        for (scarcity_start_s, pause_s, expected) in
            [(0, 9, Ok(27)), (0, 15, Err(10)), (9999, 295, Ok(885)), (9999, 305, Err(300)), (45, 295, Err(50))]
        {
            let ((mut client, server), start_time) = (tokio::io::duplex(1), Instant::now());
            let get_time_s = || start_time.elapsed().as_secs();
            let mut server = WriteTimeout::new(server, Duration::from_secs(10), || get_time_s() >= scarcity_start_s);
            tokio::spawn(async move {
                sleep(Duration::from_secs(pause_s)).await;
                while client.read_u8().await.is_ok() {
                    sleep(Duration::from_secs(pause_s)).await;
                }
            });
            assert_eq!(server.write_all(&[0; 4]).await.map(|()| get_time_s()).map_err(|_| get_time_s()), expected);
        }
    }
}
