//! Joins the chunks of a streamed response, because a write costs far more than the events in it.

use std::time::Duration;

use futures_util::{Stream, stream};
use ssc_types::Bytes;
use tokio::time::{Instant, sleep_until};

/// A write of this size is followed by the next one at once. A chunk of this size is never copied, so a subscriber
/// that stops reading holds little memory of its own.
pub(crate) const FULL_WRITE_BYTES: usize = 16 << 10;
const WRITE_INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(200);
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the least interval between two small writes to one of `subscriber_count` subscribers.
pub(crate) fn compute_write_interval(subscriber_count: usize) -> Duration {
    WRITE_INTERVAL_PER_SUBSCRIBER.saturating_mul(subscriber_count as u32).min(MAX_WRITE_INTERVAL)
}

/// The chunks of one subscriber.
pub(crate) trait ChunkSource: Send {
    /// Waits for the next chunk, or returns `None` at the end.
    fn receive_chunk(&mut self) -> impl Future<Output = Option<Bytes>> + Send;

    /// Takes further chunks that need no wait, until `accept_chunk` refuses one.
    fn take_ready_chunks(&mut self, accept_chunk: impl FnMut(&[u8]) -> bool);
}

/// Returns the bytes of `source`. A chunk that follows a small write within `get_interval` waits for the end of that interval.
pub(crate) fn coalesce_chunks(
    source: impl ChunkSource,
    get_interval: impl Fn() -> Duration,
) -> impl Stream<Item = Bytes> {
    stream::unfold((source, get_interval, None), |(mut source, get_interval, write_time)| async move {
        if let Some(write_time) = write_time {
            sleep_until(write_time).await;
        }
        let first_chunk = source.receive_chunk().await?;
        let (mut joined, mut is_full) = (Vec::new(), first_chunk.len() >= FULL_WRITE_BYTES);
        source.take_ready_chunks(|chunk| {
            is_full |= joined.len().max(chunk.len()) >= FULL_WRITE_BYTES;
            if !is_full {
                if joined.is_empty() {
                    joined.reserve(FULL_WRITE_BYTES / 2);
                    joined.extend_from_slice(&first_chunk);
                }
                joined.extend_from_slice(chunk);
            }
            !is_full
        });
        let write_time = (!is_full && joined.len() < FULL_WRITE_BYTES).then(|| Instant::now() + get_interval());
        Some((if joined.is_empty() { first_chunk } else { joined.into() }, (source, get_interval, write_time)))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures_util::StreamExt;

    use super::*;

    /// Chunks with the times of their arrival.
    impl ChunkSource for VecDeque<(Instant, Vec<u8>)> {
        async fn receive_chunk(&mut self) -> Option<Bytes> {
            let (time, chunk) = self.pop_front()?;
            sleep_until(time).await;
            Some(chunk.into())
        }

        fn take_ready_chunks(&mut self, mut accept_chunk: impl FnMut(&[u8]) -> bool) {
            while self.pop_front_if(|(time, chunk)| *time <= Instant::now() && accept_chunk(chunk)).is_some() {}
        }
    }

    /// Returns the time in milliseconds and the size of each write, for chunks with the given times and sizes.
    async fn list_writes(chunks: impl IntoIterator<Item = (u64, usize)>) -> Vec<(u128, usize)> {
        let start_time = Instant::now();
        let build_chunk = |((time_ms, size), byte)| (start_time + Duration::from_millis(time_ms), vec![byte; size]);
        let input = VecDeque::from_iter(chunks.into_iter().zip(0..).map(build_chunk));
        let expected_bytes = Vec::from_iter(input.iter().flat_map(|(_, chunk)| chunk.clone()));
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
