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
        Pin::new(&mut self.stream).poll_read(context, buffer)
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
