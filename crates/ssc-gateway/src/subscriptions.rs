//! The routes that stream events.
//!
//! A subscriber has no queue. Its response body reads the next batch from the log that all subscribers of the service
//! share, and only when its socket has taken the previous one. One that falls behind that log reaches the end of its
//! response, and one that stops reading is closed by the write timeout of its connection.

use std::convert::Infallible;
use std::io::Write;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use ssc_client::json::JsonEvent;
use ssc_client::{
    CertifiedEvent, EventLease, ReceivedEvents, Subscription, SubscriptionError, SubscriptionOptions, VerifiedEvents,
    encode_frame,
};
use ssc_types::{Bytes, EventIndex};
use tokio::sync::OwnedSemaphorePermit;

use crate::admission::BodyPermit;
use crate::body::{charge_response, read_body, reserve_response};
use crate::coalescing::{ChunkSource, FULL_WRITE_BYTES, coalesce_chunks, compute_write_interval};
use crate::error::HttpError;
use crate::inputs::{BINARY_TYPE, EVENT_STREAM_TYPE, LAST_EVENT_ID, iter_media_types};
use crate::routes::{ClientAddress, Context, RelayParameters, build_invalid_error, decode_request};
use crate::streaming::LongResponse;

/// Tells a reverse proxy not to buffer the response.
const NO_BUFFERING: (&str, &str) = ("x-accel-buffering", "no");
/// The delay before the gateway asks an unavailable group for a lease again.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A stream of server-sent events gets a comment after this long without a message, so that proxies keep it open.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// Returns `first_chunk` and the chunks of `source` as a stream of writes, which holds `permit`.
fn build_writes(
    context: Arc<Context>,
    permit: OwnedSemaphorePermit,
    first_chunk: Bytes,
    source: impl ChunkSource,
) -> impl Stream<Item = Bytes> {
    let get_interval = move || {
        let free_count = permit.semaphore().available_permits();
        compute_write_interval(context.settings.get_max_subscriber_count() - free_count)
    };
    stream::iter([first_chunk]).chain(coalesce_chunks(source, get_interval))
}

fn build_response(content_type: &'static str, writes: impl Stream<Item = Bytes> + Send + 'static) -> Response {
    let body = Body::from_stream(writes.map(Ok::<_, Infallible>));
    ([(header::CONTENT_TYPE.as_str(), content_type), NO_BUFFERING], Extension(LongResponse), body).into_response()
}

/// The certified batches of a lease, if there is one.
impl ChunkSource for Option<EventLease> {
    async fn receive_chunk(&mut self) -> Option<Bytes> {
        Some(self.as_mut()?.receive_batch().await?.frame.clone())
    }

    fn take_ready_chunks(&mut self, mut accept_chunk: impl FnMut(&[u8]) -> bool) {
        if let Some(lease) = self {
            lease.take_ready_batches(|verified| accept_chunk(&verified.frame));
        }
    }
}

/// The server-sent events of a subscription. They end if its client has no memory for a backlog.
struct EventStream {
    subscription: Subscription,
    context: Arc<Context>,
    address: IpAddr,
    /// Counts the backlog of the last grant, until all of that is taken.
    backlog_permit: Option<BodyPermit>,
    is_denied: bool,
}

impl EventStream {
    /// It must follow each call that can get a grant.
    fn charge_backlog(&mut self) -> Result<(), HttpError> {
        if !self.subscription.has_backlog() {
            self.backlog_permit = None;
        } else if self.backlog_permit.is_none() {
            let backlog_bytes = self.subscription.measure_backlog_bytes();
            self.backlog_permit = Some(reserve_response(&self.context, self.address, backlog_bytes)?);
        }
        Ok(())
    }
}

impl ChunkSource for Box<EventStream> {
    async fn receive_chunk(&mut self) -> Option<Bytes> {
        while !self.is_denied {
            let subscription = &mut self.subscription;
            let chunk = match subscription.receive_events().await {
                Ok(ReceivedEvents::Single(event)) => {
                    let (mut text, mut next_event) = (Vec::new(), Some(event));
                    while let Some(event) = next_event {
                        write_event(&mut text, &event);
                        next_event =
                            (text.len() < FULL_WRITE_BYTES).then(|| subscription.take_backlog_event()).flatten();
                    }
                    charge_response(&self.context, self.address, text).ok()?
                }
                Ok(ReceivedEvents::Shared(verified)) => return Some(get_batch_text(&verified).clone()),
                Err(SubscriptionError::Client(_)) => {
                    tokio::time::sleep(RETRY_DELAY).await;
                    continue;
                }
                Err(error) => {
                    self.is_denied = matches!(error, SubscriptionError::Denied(_));
                    describe_error(subscription, &error)
                }
            };
            return self.charge_backlog().ok().map(|()| chunk);
        }
        None
    }

    fn take_ready_chunks(&mut self, mut accept_chunk: impl FnMut(&[u8]) -> bool) {
        self.subscription.take_ready_batches(|verified| accept_chunk(get_batch_text(verified)));
    }
}

fn admit_subscriber(context: &Context) -> Result<OwnedSemaphorePermit, HttpError> {
    let permit = context.subscriber_capacity.clone().try_acquire_owned();
    permit.map_err(|_| {
        let message = "the gateway has its maximum number of subscribers";
        context.subscriber_warning.log_warning(format_args!("{message}; see --max-connections"));
        HttpError::Unavailable(message.into())
    })
}

/// Relays a subscription request, and streams its certified outcome and the certified events of its lease.
pub(crate) async fn relay_subscription(
    State(context): State<Arc<Context>>,
    parameters: Result<Query<RelayParameters>, QueryRejection>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    body: Body,
) -> Result<Response, HttpError> {
    let body = read_body(body, &context, address).await?;
    let group = parameters.map_err(build_invalid_error)?.group.map(ssc_types::GroupId);
    let (request, _body_permit) = decode_request(&context, group, body).await?;
    if !request.get_request().action.is_subscription() {
        return Err(build_invalid_error("the request is not a subscription; send it to /v1/requests"));
    }
    let permit = admit_subscriber(&context)?;
    let group = request.get_group();
    let result = context.client.relay_subscription(request.with_flow(context.clients.compute_flow(address))).await;
    let (replies, lease) =
        result.map_err(|error| HttpError::from_relay(error, &context.client.get_current_registry(), group, true))?;
    let first_frame = charge_response(&context, address, encode_frame(&replies).into())?;
    Ok(build_response(BINARY_TYPE, build_writes(context, permit, first_frame, lease)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EventParameters {
    from: Option<EventIndex>,
    service_id: Option<u64>,
}

/// Streams the events of a service that admits anonymous subscribers as server-sent events, without proofs.
pub(crate) async fn stream_public_events(
    State(context): State<Arc<Context>>,
    path: Result<Path<String>, PathRejection>,
    parameters: Result<Query<EventParameters>, QueryRejection>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let service = path.map_err(build_invalid_error)?.parse().map_err(build_invalid_error)?;
    let Query(EventParameters { from, service_id }) = parameters.map_err(build_invalid_error)?;
    if service_id.is_some() && from.is_none() {
        return Err(build_invalid_error("the parameter service_id requires the parameter from"));
    }
    // An `EventSource` reconnects to its first URL, so the header takes precedence.
    let options = match headers.get(LAST_EVENT_ID) {
        Some(cursor) => (cursor.to_str().ok().and_then(parse_cursor))
            .ok_or_else(|| build_invalid_error("invalid Last-Event-ID: expected SERVICE_ID.INDEX"))?,
        None => SubscriptionOptions { start_index: from, service_id, argument: None },
    };
    let permit = admit_subscriber(&context)?;
    let mut subscription =
        context.client.with_flow(context.clients.compute_flow(address)).subscribe(None, service, options);
    let first_message = match subscription.request_lease().await {
        Ok(()) => build_message(&subscription, "start", &json!({ "next_index": subscription.get_next_index() })),
        Err(SubscriptionError::Client(error)) => return Err(error.into()),
        Err(error @ SubscriptionError::Denied(_)) => return Err(HttpError::Forbidden(error.to_string())),
        Err(error) => describe_error(&subscription, &error),
    };
    let mut source = Box::new(EventStream {
        subscription,
        context: context.clone(),
        address,
        backlog_permit: None,
        is_denied: false,
    });
    source.charge_backlog()?;
    let writes = Box::pin(build_writes(context, permit, first_message, source));
    // The timeout drops only the poll of the stream, so it cancels no request for a lease.
    let writes = stream::unfold(writes, |mut writes| async move {
        let chunk = tokio::time::timeout(KEEP_ALIVE_INTERVAL, writes.next()).await;
        Some((chunk.unwrap_or(Some(Bytes::from_static(b":\n\n")))?, writes))
    });
    Ok(build_response(EVENT_STREAM_TYPE, writes))
}

/// An `EventSource` closes permanently at any status but 200, and reconnects after a stream. So it gets a transient error
/// as a stream with one message.
pub(crate) async fn convert_transient_errors(request: Request, next: Next) -> Response {
    let is_event_source = request.uri().path().starts_with("/v1/events/")
        && iter_media_types(request.headers(), header::ACCEPT).any(|range| range.essence_str() == EVENT_STREAM_TYPE);
    let cursor = request.headers().get(LAST_EVENT_ID).cloned();
    let response = next.run(request).await;
    let error = response.extensions().get::<HttpError>().filter(|_| is_event_source);
    let Some((_, body, Some(retry_after_s))) = error.map(HttpError::describe_error) else { return response };
    let mut message = Event::default().retry(Duration::from_secs(retry_after_s)).event("unavailable");
    // By the HTML standard, a stream that starts with a message without an ID clears the cursor.
    if let Some(cursor) = cursor.as_ref().and_then(|cursor| cursor.to_str().ok()) {
        message = message.id(cursor);
    }
    let messages = stream::iter([Ok::<_, Infallible>(message.data(body.to_string()))]);
    ([(header::RETRY_AFTER, retry_after_s)], Sse::new(messages)).into_response()
}

fn parse_cursor(text: &str) -> Option<SubscriptionOptions> {
    let (service_id, index) = text.split_once('.')?;
    let (service_id, start_index) = (Some(service_id.parse().ok()?), Some(index.parse().ok()?));
    Some(SubscriptionOptions { start_index, service_id, argument: None })
}

fn describe_error(subscription: &Subscription, error: &SubscriptionError) -> Bytes {
    let kind = if matches!(error, SubscriptionError::Gap { .. }) { "gap" } else { "denied" };
    build_message(
        subscription,
        kind,
        &json!({ "next_index": subscription.get_next_index(), "message": error.to_string() }),
    )
}

fn build_message(subscription: &Subscription, kind: &str, data: &impl serde::Serialize) -> Bytes {
    let mut text = Vec::new();
    let cursor = subscription.get_service_id().zip(subscription.get_next_index()).unwrap_or_default();
    write_message(&mut text, kind, cursor, data);
    text.into()
}

/// The first reader of a batch encodes it for all.
fn get_batch_text(verified: &VerifiedEvents) -> &Bytes {
    verified.text.get_or_init(|| {
        let (batch, mut text) = (&verified.message.batch, Vec::new());
        for (index, event) in (batch.first_index..).zip(&batch.events) {
            let (service_id, time, value) = (batch.generation.service_id, event.time, event.value.clone());
            write_event(&mut text, &CertifiedEvent { index, service_id, time, value });
        }
        text.into()
    })
}

fn write_event(text: &mut Vec<u8>, event: &CertifiedEvent) {
    write_message(text, "message", (event.service_id, event.index + 1), &JsonEvent::from(event));
}

/// The ID of a message is the cursor from which a new request resumes after it. Compact JSON has no line break.
fn write_message(text: &mut Vec<u8>, kind: &str, (service_id, index): (u64, EventIndex), data: &impl serde::Serialize) {
    let data = serde_json::to_string(data).expect("message types have string keys");
    write!(text, "event: {kind}\nid: {service_id}.{index}\ndata: {data}\n\n").expect("a vector accepts all bytes");
}
