//! Detects the clients that have closed their connection.
//!
//! A client that closes only its sending direction still reads its response, and a socket cannot tell it from one that has
//! left. So the server decides when the end of the input ends the connection.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader, ReadBuf};

/// A connection whose flush fails at the end of the input, if `handle_flush` returns `true`.
pub(crate) struct DepartureDetector<S, F> {
    /// The buffer keeps the first byte of a pipelined request. Larger reads bypass it.
    stream: BufReader<S>,
    handle_flush: F,
}

impl<S: AsyncRead, F> DepartureDetector<S, F> {
    pub(crate) fn new(stream: S, handle_flush: F) -> Self {
        Self { stream: BufReader::with_capacity(1, stream), handle_flush }
    }
}

impl<S: AsyncRead + Unpin, F: Unpin> AsyncRead for DepartureDetector<S, F> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        // A flush precedes each read of a body, which would otherwise get only the buffered byte.
        if self.stream.buffer().is_empty() || buffer.remaining() < 2 {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        buffer.put_slice(self.stream.buffer());
        Pin::new(&mut self.stream).consume(1);
        // A read that has filled the buffer cannot fail. After an error, the next read or write fails too.
        let _ = Pin::new(&mut self.stream).poll_read(context, buffer);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin, F: Fn() -> bool + Unpin> AsyncWrite for DepartureDetector<S, F> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// With `half_close`, hyper does not read during a response, but it flushes whenever its connection is polled.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if (self.handle_flush)()
            && let Poll::Ready([]) = Pin::new(&mut self.stream).poll_fill_buf(context)?
        {
            return Poll::Ready(Err(ErrorKind::ConnectionAborted.into()));
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn read_after_a_flush_returns_all_received_bytes() {
        let (mut client, server) = tokio::io::duplex(1024);
        let (mut detector, mut buffer) = (DepartureDetector::new(server, || true), [0; 1024]);
        for body in [&b"a"[..], b"the body of a request"] {
            client.write_all(body).await.unwrap();
            detector.flush().await.unwrap();
            let byte_count = detector.read(&mut buffer).await.unwrap();
            assert_eq!(&buffer[..byte_count], body);
        }
        drop(client);
        assert_eq!(detector.flush().await.unwrap_err().kind(), ErrorKind::ConnectionAborted);
    }
}
