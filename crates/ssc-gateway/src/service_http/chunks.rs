//! The body of a response. A further chunk is queried only when the connection takes it, so a response holds about two.
//!
//! All its bytes belong to the `ETag` in its head. Otherwise it ends in an error, which closes the connection before the announced
//! length. A browser does not repeat such a response, so a chunk waits for its turn and its memory, and outlasts an overload of the group.

use std::ops::Range;
use std::pin::Pin;
use std::task::{self, Poll, ready};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use hyper::body::{Frame, SizeHint};
use ssc_sdk::http::MAX_CHUNK_BYTES;
use ssc_sdk::{HttpRequest, HttpResponse};
use tokio::time::{Instant, sleep};

use super::{Endpoint, build_response_error};
use crate::admission::BodyPermit;
use crate::body::{attach_permit, charge_response, reserve_response};
use crate::error::HttpError;

/// The first query of a response asks for at most this many bytes, because it is not queued.
pub(super) const FIRST_CHUNK_BYTES: u64 = 64 << 10;
pub(super) const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the bytes in `range` of the body of which `first`, the response to `request`, has `first_range`.
pub(super) fn build_body(
    endpoint: Endpoint,
    request: HttpRequest,
    mut first: HttpResponse,
    first_range: Range<u64>,
    range: Range<u64>,
) -> Result<Body, HttpError> {
    let mut prefix = Bytes::new();
    if first_range.contains(&range.start) {
        let locate = |offset: u64| (offset.min(first_range.end) - first_range.start) as usize;
        prefix = charge_response(&endpoint.context, endpoint.address, std::mem::take(&mut first.body.0))?
            .slice(locate(range.start)..locate(range.end));
    }
    let remaining_range = range.start + prefix.len() as u64..range.end;
    if remaining_range.is_empty() {
        return Ok(prefix.into());
    }
    first.body = Default::default();
    let aborted_body_count = endpoint.context.metrics.aborted_body_count.clone();
    let reader = ChunkReader { endpoint, request, first, remaining_range };
    let chunks =
        stream::try_unfold(reader, async |mut reader| Ok(reader.read_chunk().await?.map(|chunk| (chunk, reader))));
    let chunks = chunks.inspect_err(move |error| {
        aborted_body_count.inc();
        tracing::debug!(%error, "aborting a chunked response");
    });
    let chunks = stream::iter((!prefix.is_empty()).then_some(Ok(prefix))).chain(chunks).boxed();
    Ok(Body::new(ChunkedBody { chunks, remaining_bytes: range.end - range.start }))
}

struct ChunkReader {
    endpoint: Endpoint,
    request: HttpRequest,
    first: HttpResponse,
    remaining_range: Range<u64>,
}

impl Endpoint {
    /// Sends `request` for a response whose head is not sent yet. It is queued only after a refusal, and gets `None` after the timeout.
    pub(super) async fn query_head(&self, request: &HttpRequest) -> Result<Option<HttpResponse>, HttpError> {
        let query = async {
            match self.send_request(request).await {
                Err(HttpError::Unavailable(_) | HttpError::BlockFull(_)) => {
                    Ok(self.query_in_turn(request, FIRST_CHUNK_BYTES).await?.0)
                }
                result => result,
            }
        };
        tokio::time::timeout(self.context.settings.timeout, query).await.ok().transpose()
    }

    /// Sends `request`, which asks for `chunk_bytes`, once it has the permits of its client, its service and its group.
    ///
    /// A query that waits for a permit holds no memory, and one that waits for memory holds no permit that other clients need.
    async fn query_in_turn(
        &self,
        request: &HttpRequest,
        chunk_bytes: u64,
    ) -> Result<(HttpResponse, BodyPermit), HttpError> {
        let Self { context, address, service } = self;
        // One request could otherwise cause queries at any rate.
        while let Err(HttpError::RateLimited(delay)) = context.admit_request(*address) {
            sleep(delay).await;
        }
        let group = context.client.route_service(service);
        let _client_permit = context.chunk_capacity.admit_client(context.clients.hash_address(*address), group).await;
        let mut service_permit = context.chunk_capacity.admit_service(service).await;
        let mut remaining_duration = context.settings.timeout;
        let mut delay = INITIAL_RETRY_DELAY;
        loop {
            let group_permit = context.chunk_capacity.admit_query(group).await;
            let Ok(memory_permit) = reserve_response(context, *address, chunk_bytes as usize) else {
                drop((group_permit, service_permit));
                sleep(MEMORY_POLL_INTERVAL).await;
                service_permit = context.chunk_capacity.admit_service(service).await;
                continue;
            };
            let start_time = Instant::now();
            let result = self.send_request(request).await;
            drop(group_permit);
            remaining_duration = remaining_duration.saturating_sub(start_time.elapsed() + delay);
            match result {
                Err(HttpError::Unavailable(_) | HttpError::BlockFull(_)) if !remaining_duration.is_zero() => {
                    drop(memory_permit)
                }
                result => return Ok((result?, memory_permit)),
            }
            sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }
}

impl ChunkReader {
    async fn read_chunk(&mut self) -> Result<Option<Bytes>, HttpError> {
        if self.remaining_range.is_empty() {
            return Ok(None);
        }
        let chunk_bytes = MAX_CHUNK_BYTES.min(self.remaining_range.end - self.remaining_range.start);
        self.request.set_chunk_range(self.remaining_range.clone());
        let (next, memory_permit) = self.endpoint.query_in_turn(&self.request, chunk_bytes).await?;
        let chunk = self.first.accept_chunk(&self.request, next).map_err(build_response_error)?;
        self.remaining_range.start += chunk.len() as u64;
        Ok(Some(attach_permit(chunk.0, memory_permit)))
    }
}

/// Its exact size tells it from a subscription.
struct ChunkedBody {
    chunks: BoxStream<'static, Result<Bytes, HttpError>>,
    remaining_bytes: u64,
}

impl HttpBody for ChunkedBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut task::Context,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let chunk = ready!(self.chunks.poll_next_unpin(context)).transpose()?;
        self.remaining_bytes -= chunk.as_ref().map_or(0, Bytes::len) as u64;
        Poll::Ready(chunk.map(Frame::data).map(Ok))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining_bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;
    use std::sync::Arc;

    use futures_util::FutureExt;
    use ssc_client::Client;
    use ssc_types::GroupId;

    use super::*;
    use crate::routes::Context;
    use crate::service_http::fixture::start_overloaded_endpoint;

    fn create_context_for_member(address: &str) -> Arc<Context> {
        let registry = ssc_crypto::deal_cluster(&[1], |_| address.into(), [1; 32]).0;
        Context::new(Client::new(registry.into(), Default::default()).unwrap(), Default::default()).into()
    }

    fn build_address(index: u16) -> IpAddr {
        [127, 1, (index >> 8) as u8, index as u8].into()
    }

    async fn read_first_chunk(context: Arc<Context>, address: IpAddr, service: String) {
        let endpoint = Endpoint { context, address, service: service.parse().unwrap() };
        let (request, first) = (HttpRequest::new("GET", "/"), HttpResponse::new(200));
        let _ = ChunkReader { endpoint, request, first, remaining_range: 0..3_000_000 }.read_chunk().await;
    }

    #[tokio::test]
    async fn queued_chunks_reserve_no_memory() {
        for service_count in [1, 700] {
            let (Endpoint { context, .. }, _group) = start_overloaded_endpoint();
            let admit_query = || context.chunk_capacity.admit_query(GroupId(0)).now_or_never();
            let _group_permits = Vec::from_iter(std::iter::from_fn(admit_query));
            let mut reads = Vec::from_iter((0..700).map(|index| {
                let read =
                    read_first_chunk(context.clone(), build_address(index), format!("dev/{}", index % service_count));
                Box::pin(tokio::task::unconstrained(read))
            }));
            assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
            assert!(reserve_response(&context, build_address(700), 40 << 20).is_ok(), "{service_count} services");
        }
    }

    #[tokio::test]
    async fn query_for_a_head_waits_for_its_turn_only_until_the_timeout() {
        let (endpoint, _group) = start_overloaded_endpoint();
        let (capacity, timeout) = (&endpoint.context.chunk_capacity, endpoint.context.settings.timeout);
        let _group_permits = Vec::from_iter(std::iter::from_fn(|| capacity.admit_query(GroupId(0)).now_or_never()));
        let admit_service = || tokio::task::unconstrained(capacity.admit_service(&endpoint.service)).now_or_never();
        let count_service_permits = || Vec::from_iter(std::iter::from_fn(admit_service)).len();
        let (permit_count, request, start_time) =
            (count_service_permits(), HttpRequest::new("GET", "/"), Instant::now());
        let mut query = Box::pin(endpoint.query_head(&request));
        // A query holds a permit of its service while it waits for one of its group.
        while count_service_permits() == permit_count {
            let result = tokio::time::timeout(Duration::from_millis(1), &mut query).await;
            assert!(result.is_err(), "the query has ended before it was queued: {result:?}");
        }
        tokio::time::pause();
        let result = tokio::time::timeout(timeout + Duration::from_secs(1), query).await;
        assert!(matches!(result, Ok(Ok(None))) && start_time.elapsed() >= timeout, "{result:?}");
        assert_eq!(count_service_permits(), permit_count);
    }

    #[tokio::test]
    async fn query_for_a_head_does_not_wait_behind_chunks() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let context = create_context_for_member(&listener.local_addr().unwrap().to_string());
        let admit_query = || context.chunk_capacity.admit_query(GroupId(0)).now_or_never();
        let _group_permits = Vec::from_iter(std::iter::from_fn(admit_query));
        let endpoint =
            Endpoint { context: context.clone(), address: build_address(0), service: "dev/a".parse().unwrap() };
        let request = HttpRequest::new("GET", "/");
        tokio::select! {
            connection = listener.accept() => drop(connection.unwrap()),
            _ = endpoint.query_head(&request) => panic!("the query has not reached the member"),
        }
    }

    #[tokio::test]
    async fn chunks_without_memory_hold_no_permit_of_their_service() {
        let (Endpoint { context, address, .. }, _group) = start_overloaded_endpoint();
        let _permits = Vec::from_iter(std::iter::from_fn(|| reserve_response(&context, address, 100_000).ok()));
        let mut reads =
            Vec::from_iter((0..8).map(|_| Box::pin(read_first_chunk(context.clone(), address, "dev/a".into()))));
        assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
        assert!(context.chunk_capacity.admit_service(&"dev/a".parse().unwrap()).now_or_never().is_some());
    }
}
