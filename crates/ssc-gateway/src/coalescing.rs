//! Joins the chunks of a streamed response, because a write costs far more than the events in it.

use std::pin::Pin;
use std::time::Duration;

use futures_util::stream::{self, Fuse};
use futures_util::{FutureExt, Stream, StreamExt};
use ssc_types::Bytes;
use tokio::time::{Instant, sleep_until};

/// A write of this size is followed by the next one at once.
const FULL_WRITE_BYTES: usize = 16 << 10;
const WRITE_INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(200);
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the least interval between two small writes to one of `subscriber_count` subscribers.
pub(crate) fn compute_write_interval(subscriber_count: usize) -> Duration {
    WRITE_INTERVAL_PER_SUBSCRIBER.saturating_mul(subscriber_count as u32).min(MAX_WRITE_INTERVAL)
}

/// Returns the bytes of `chunks`. A chunk that follows a small write within `get_interval` waits for the end of that interval.
pub(crate) fn coalesce_chunks<S: Stream<Item = Bytes>>(
    chunks: S,
    get_interval: impl Fn() -> Duration,
) -> impl Stream<Item = Bytes> {
    let chunks: Pin<Box<Fuse<S>>> = Box::pin(chunks.fuse());
    stream::unfold((chunks, get_interval, None), |(mut chunks, get_interval, write_time)| async move {
        if let Some(write_time) = write_time {
            sleep_until(write_time).await;
        }
        let mut parts = vec![chunks.next().await?];
        let mut size = parts[0].len();
        while size < FULL_WRITE_BYTES
            && let Some(Some(chunk)) = chunks.next().now_or_never()
        {
            size += chunk.len();
            parts.push(chunk);
        }
        let write_time = (size < FULL_WRITE_BYTES).then(|| Instant::now() + get_interval());
        // A large chunk stays shared, so that a subscriber which stops reading holds no copy of it.
        let large_chunk = parts.pop_if(|chunk| chunk.len() >= FULL_WRITE_BYTES);
        let joined = if parts.len() > 1 { Some(parts.concat().into()) } else { parts.pop() };
        Some((stream::iter(joined.into_iter().chain(large_chunk)), (chunks, get_interval, write_time)))
    })
    .flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time in milliseconds and the size of each write, for chunks with the given times and sizes.
    async fn list_writes(chunks: impl IntoIterator<Item = (u64, usize)>) -> Vec<(u128, usize)> {
        let start_time = Instant::now();
        let chunks =
            Vec::from_iter(chunks.into_iter().zip(0..).map(|((time_ms, size), byte)| (time_ms, vec![byte; size])));
        let expected_bytes = Vec::from_iter(chunks.iter().flat_map(|(_, chunk)| chunk.clone()));
        let input = stream::iter(chunks)
            .then(|(time_ms, chunk)| sleep_until(start_time + Duration::from_millis(time_ms)).map(|()| chunk.into()));
        let output =
            coalesce_chunks(input, || MAX_WRITE_INTERVAL).map(|bytes| (start_time.elapsed().as_millis(), bytes));
        let writes: Vec<_> = output.collect().await;
        assert!(writes.iter().flat_map(|(_, bytes)| bytes).eq(&expected_bytes));
        writes.into_iter().map(|(time_ms, bytes)| (time_ms, bytes.len())).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn frequent_chunks_share_a_write_and_rare_ones_do_not_wait() {
        let chunks = (0..100).map(|index| (3 * index, 10)).chain([(1000, 7), (1300, 8)]);
        assert_eq!(list_writes(chunks).await, [(0, 10), (200, 660), (400, 330), (1000, 7), (1300, 8)]);
    }

    #[tokio::test(start_paused = true)]
    async fn interval_does_not_limit_the_throughput() {
        let writes = list_writes([(0, 10), (0, 1 << 20), (0, 9000), (0, 9000), (0, 1 << 20)]).await;
        assert_eq!(writes, [(0, 10), (0, 1 << 20), (0, 18_000), (0, 1 << 20)]);
    }
}
