//! Writes the body of a subscription without hyper, whose buffers and state would be most of the memory of a subscriber.
//!
//! hyper writes the head and then gives up the connection. After the last chunk, a new instance of it reads the next request.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{Method, Version, header};
use hyper::body::Buf;
use tokio::io::{AsyncWrite, AsyncWriteExt};

/// Marks a long response of unknown length with status 200, whose handler has read the whole request.
#[derive(Clone, Copy)]
pub(crate) struct LongResponse;

/// The body of a [`LongResponse`] whose head hyper writes.
pub(crate) struct DetachedBody {
    pub(crate) body: Body,
    /// Whether another request may follow on the connection.
    pub(crate) is_reusable: bool,
}

/// Returns whether a body of unknown length is sent in chunks in response to `request`.
pub(crate) fn accepts_chunks<B>(request: &Request<B>) -> bool {
    request.version() == Version::HTTP_11 && request.method() != Method::HEAD
}

/// Returns whether hyper may close the connection after `request`. It does if that has a `Content-Length` beside its
/// `Transfer-Encoding`, and then removes the former.
pub(crate) fn may_close<B>(request: &Request<B>) -> bool {
    let values = request.headers().get_all(header::CONNECTION).iter().flat_map(|value| value.to_str());
    values.flat_map(|value| value.split(',')).any(|option| option.trim().eq_ignore_ascii_case("close"))
        || request.headers().contains_key(header::TRANSFER_ENCODING)
}

/// Writes `body` in the chunked transfer coding. While it waits, it flushes, which detects the departure of the client.
///
/// Subscribers share their chunks only while those are recent. So a chunk that takes longer than `timeout` needs a permit from
/// `charge_bytes`.
pub(crate) async fn write_chunks<P>(
    stream: &mut (impl AsyncWrite + Unpin),
    mut body: Body,
    timeout: Duration,
    charge_bytes: impl Fn(usize) -> Option<P>,
) -> io::Result<()> {
    loop {
        let next_frame = poll_fn(|context| {
            ready!(Pin::new(&mut *stream).poll_flush(context))?;
            Poll::Ready(ready!(Pin::new(&mut body).poll_frame(context)).transpose().map_err(io::Error::other))
        });
        let Some(frame) = next_frame.await?.map(|frame| frame.into_data().unwrap_or_default()) else {
            stream.write_all(b"0\r\n\r\n").await?;
            return stream.flush().await;
        };
        if !frame.is_empty() {
            let (frame_bytes, size_line) = (frame.len(), format!("{:x}\r\n", frame.len()));
            let mut chunk = Buf::chain(size_line.as_bytes(), frame).chain(&b"\r\n"[..]);
            if let Ok(result) = tokio::time::timeout(timeout, stream.write_all_buf(&mut chunk)).await {
                result?;
            } else {
                let _permit = charge_bytes(frame_bytes).ok_or(io::ErrorKind::OutOfMemory)?;
                stream.write_all_buf(&mut chunk).await?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use axum::body::Bytes;
    use futures_util::stream;
    use tokio::io::AsyncReadExt;
    use tokio::sync::Semaphore;

    use super::*;
    use crate::admission::{BodyPermit, ClientTable};

    #[tokio::test]
    async fn only_the_end_of_the_body_is_an_empty_chunk() {
        for (last_item, expected_end) in [(Ok("z"), "1\r\nz\r\n0\r\n\r\n"), (Err("planned error"), "")] {
            let (items, mut output) = ([Ok("0123456789abcdefg"), Ok(""), last_item], Vec::new());
            let result =
                write_chunks(&mut output, Body::from_stream(stream::iter(items)), Duration::MAX, |_| Some(())).await;
            assert_eq!(result.is_ok(), last_item.is_ok());
            assert_eq!(String::from_utf8(output).unwrap(), format!("11\r\n0123456789abcdefg\r\n{expected_end}"));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_chunk_counts_against_the_budget_until_it_is_written() {
        const TIMEOUT: Duration = Duration::from_secs(10);
        for (budget_bytes, pause, expected_free_bytes, is_written) in
            [(1500, TIMEOUT / 2, 1500, true), (1500, 2 * TIMEOUT, 500, true), (999, 2 * TIMEOUT, 999, false)]
        {
            let ((mut client, mut server), budget) = (tokio::io::duplex(100), &Semaphore::new(budget_bytes));
            let write = async move {
                let charge_bytes = |size_bytes| budget.try_acquire_many(size_bytes as u32).ok();
                write_chunks(&mut server, vec![7; 1000].into(), TIMEOUT, charge_bytes).await.is_ok()
            };
            let read = async {
                tokio::time::sleep(pause).await;
                assert_eq!(budget.available_permits(), expected_free_bytes);
                let mut bytes = Vec::new();
                client.read_to_end(&mut bytes).await.unwrap();
                bytes == [&b"3e8\r\n"[..], &[7; 1000], b"\r\n0\r\n\r\n"].concat()
            };
            assert_eq!(tokio::join!(write, read), (is_written, is_written));
            assert_eq!(budget.available_permits(), budget_bytes);
        }
    }

    /// The bug slow-readers.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "slow readers of one chunk are closed")]
    async fn slow_readers_of_one_chunk_stay_within_the_share_of_their_address() {
        const TIMEOUT: Duration = Duration::from_secs(10);
        let (table, chunk) = (Arc::new(ClientTable::new()), Bytes::from(vec![7; 256 << 10]));
        let serve_reader = async |_| {
            let (mut client, mut server) = tokio::io::duplex(64 << 10);
            let charge_bytes = |size_bytes| {
                let mut permit = BodyPermit::new(table.clone(), [127, 0, 0, 1].into());
                permit.add_bytes(size_bytes as u32).then_some(permit)
            };
            let read = async {
                tokio::time::sleep(2 * TIMEOUT).await;
                tokio::io::copy(&mut client, &mut tokio::io::sink()).await.unwrap();
            };
            tokio::select! {
                result = write_chunks(&mut server, chunk.clone().into(), TIMEOUT, charge_bytes) => result.is_ok(),
                () = read => unreachable!("the server has not closed its stream"),
            }
        };
        let results = futures_util::future::join_all((0..400).map(serve_reader)).await;
        assert!(!results.contains(&false), "slow readers of one chunk are closed");
    }
}
