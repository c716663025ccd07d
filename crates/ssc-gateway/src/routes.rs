//! The routes. Status 200 means that the group certified the outcome in the body, whichever it is.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Extension, Router};
use serde::{Deserialize, Serialize};
use ssc_client::json::{Outcome, convert_to_cbor};
use ssc_client::{Client, PreparedRequest};
use ssc_types::{Bytes, CertifiedReplies, GroupId, Height, MAX_LIST_LENGTH, MethodCall, RequestOutcome, codec};
use tokio::sync::Semaphore;
use tower_http::cors::{AllowOrigin, CorsLayer};

use crate::admission::{BodyPermit, ClientTable, find_client_address};
use crate::body::{BufferedBody, charge_response, read_body, reserve_response};
use crate::error::{HttpError, build_json_response, encode_json_line};
use crate::handovers::{HandoverParameters, encode_handovers};
use crate::inputs::{
    BINARY_TYPE, BodyFormat, EVENT_STREAM_TYPE, JSON_TYPE, LAST_EVENT_ID, ResponseType, RouteInputs, check_charset,
    check_inputs,
};
use crate::route_certificates::{RouteParameters, fetch_route_certificate};
use crate::service_http::{ChunkCapacity, RetryBudgets, route_service_request};
use crate::subscriptions::{convert_transient_errors, relay_subscription, stream_public_events};
use crate::warnings::WarningThrottle;
use crate::{ClusterKeys, GatewayMetrics, GatewaySettings};

const OPENAPI_DESCRIPTION: &str = include_str!("../openapi.json");
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(7200);
/// How long a group has to show that it is in service, before other groups are asked whether it is retired.
const REGISTRY_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// Converting more bytes between JSON and CBOR would delay the other connections of the thread.
const MAX_INLINE_CONVERSION_BYTES: usize = 16 << 10;

/// The address at the other end of a connection.
#[derive(Clone, Copy)]
pub(crate) struct PeerAddress(pub(crate) IpAddr);

/// The address of the user, which differs from the [`PeerAddress`] behind a trusted proxy.
#[derive(Clone, Copy)]
pub(crate) struct ClientAddress(pub(crate) IpAddr);

pub(crate) struct Context {
    pub(crate) settings: GatewaySettings,
    pub(crate) clients: Arc<ClientTable>,
    pub(crate) client: Client,
    pub(crate) subscriber_capacity: Arc<Semaphore>,
    pub(crate) subscriber_warning: WarningThrottle,
    pub(crate) chunk_capacity: ChunkCapacity,
    pub(crate) retry_budgets: RetryBudgets,
    pub(crate) metrics: GatewayMetrics,
    start_time: Instant,
}

impl Context {
    pub(crate) fn new(client: Client, settings: GatewaySettings) -> Self {
        let clients = Arc::new(ClientTable::new());
        let subscriber_capacity = Arc::new(Semaphore::new(settings.get_max_subscriber_count()));
        Self {
            settings,
            clients,
            client,
            subscriber_capacity,
            subscriber_warning: Default::default(),
            chunk_capacity: Default::default(),
            retry_budgets: Default::default(),
            metrics: GatewayMetrics::new(),
            start_time: Instant::now(),
        }
    }

    /// Counts a request against the rate limit of `address`.
    pub(crate) fn admit_request(&self, address: IpAddr) -> Result<(), HttpError> {
        let Some(rate) = self.settings.rate_limit else { return Ok(()) };
        self.clients.admit_request(address, rate, self.start_time.elapsed()).map_err(HttpError::RateLimited)
    }
}

async fn check_health(State(context): State<Arc<Context>>) -> Result<&'static str, HttpError> {
    match context.client.has_stopped() {
        true => Err(HttpError::Unavailable("an I/O thread of the gateway has failed; restart the gateway".into())),
        false => Ok("ok\n"),
    }
}

pub(crate) fn build_router(context: Arc<Context>) -> Router {
    let origins = context.settings.allowed_origins.clone();
    let is_allowed = move |origin: &HeaderValue| origin.to_str().is_ok_and(|origin| origins.contains_origin(origin));
    let cors = CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(move |origin, _| is_allowed(origin)))
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([header::CONTENT_TYPE, LAST_EVENT_ID])
        .expose_headers([header::RETRY_AFTER])
        .max_age(PREFLIGHT_MAX_AGE);
    let restrict_inputs = |methods: MethodRouter<Arc<Context>>, inputs: RouteInputs| {
        methods.route_layer(middleware::from_fn_with_state((context.clone(), inputs), check_inputs))
    };
    let json = RouteInputs { response_types: &[JSON_TYPE], ..Default::default() };
    let binary = RouteInputs { response_types: &[BINARY_TYPE], ..Default::default() };
    let relay = RouteInputs { parameters: &["group"], body: BodyFormat::Binary, ..binary };
    let events = RouteInputs {
        parameters: &["from", "service_id"],
        body: BodyFormat::Empty,
        takes_last_event_id: true,
        response_types: &[EVENT_STREAM_TYPE],
    };
    let routes = [
        ("/v1/query/{*path}", get(run_query).post(run_query), RouteInputs { body: BodyFormat::Json, ..json }),
        ("/v1/requests", post(relay_request), RouteInputs { response_types: &[JSON_TYPE, BINARY_TYPE], ..relay }),
        (
            "/v1/handovers",
            get(get_handovers).post(get_handovers),
            RouteInputs { parameters: &["group", "epoch"], ..binary },
        ),
        (
            "/v1/routes",
            get(get_route_certificate).post(get_route_certificate),
            RouteInputs { parameters: &["group", "service"], ..binary },
        ),
        ("/v1/subscriptions", post(relay_subscription), relay),
        ("/v1/events/{*service}", get(stream_public_events), events),
        ("/v1/cluster", get(get_cluster_keys), json),
        ("/v1/openapi.json", get(([(header::CONTENT_TYPE, JSON_TYPE)], OPENAPI_DESCRIPTION)), json),
    ];
    routes
        .into_iter()
        .fold(Router::new(), |router, (path, methods, inputs)| router.route(path, restrict_inputs(methods, inputs)))
        .fallback(async || HttpError::NotFound)
        .layer(middleware::from_fn_with_state(context.clone(), admit_client))
        // A load balancer's checks must depend neither on the rate limit nor on the type of the response.
        .route("/v1/health", restrict_inputs(get(check_health), RouteInputs::default()))
        .method_not_allowed_fallback(async || HttpError::MethodNotAllowed)
        .layer(middleware::from_fn(convert_transient_errors))
        .layer(middleware::map_request_with_state(context.clone(), identify_client))
        .layer(middleware::map_response(add_common_headers))
        .layer(cors)
        .layer(middleware::from_fn_with_state(context.clone(), route_service_request))
        .with_state(context)
}

/// A cached read would be stale, and a reply holds text of users, which a browser must not take for HTML.
async fn add_common_headers(response: Response) -> impl IntoResponse {
    ([(header::CACHE_CONTROL, "no-store"), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")], response)
}

pub(crate) fn identify_client_address<B>(context: &Context, request: &Request<B>) -> IpAddr {
    let &PeerAddress(peer) = request.extensions().get().expect("the connection adds its peer");
    let hops = request.headers().get_all("x-forwarded-for").iter().map(|value| value.to_str().unwrap_or_default());
    find_client_address(peer, hops, &context.settings.trusted_proxies)
}

async fn identify_client(State(context): State<Arc<Context>>, mut request: Request) -> Request {
    let address = identify_client_address(&context, &request);
    request.extensions_mut().insert(ClientAddress(address));
    request
}

async fn admit_client(
    State(context): State<Arc<Context>>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    context.admit_request(address)?;
    Ok(next.run(request).await)
}

async fn get_cluster_keys(State(context): State<Arc<Context>>) -> Response {
    build_json_response(&ClusterKeys::from(&**context.client.get_history().get_registry()))
}

async fn get_handovers(
    State(context): State<Arc<Context>>,
    parameters: Result<Query<HandoverParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    Ok(([(header::CONTENT_TYPE, BINARY_TYPE)], encode_handovers(&context.client, parameters).await?).into_response())
}

async fn get_route_certificate(
    State(context): State<Arc<Context>>,
    parameters: Result<Query<RouteParameters>, QueryRejection>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
) -> Result<Response, HttpError> {
    let client = context.client.with_flow(context.clients.compute_flow(address));
    let certificate = fetch_route_certificate(&client, parameters).await?;
    let retry_after = certificate.is_none().then_some([(header::RETRY_AFTER, 1)]);
    let body = charge_response(&context, address, certificate.unwrap_or_default().into())?;
    Ok(([(header::CONTENT_TYPE, BINARY_TYPE)], retry_after, body).into_response())
}

pub(crate) fn build_invalid_error(cause: impl ToString) -> HttpError {
    HttpError::InvalidRequest(cause.to_string())
}

async fn run_conversion<T: Send + 'static>(
    context: &Context,
    address: IpAddr,
    input_bytes: usize,
    convert: impl FnOnce() -> T + Send + 'static,
) -> T {
    if input_bytes <= MAX_INLINE_CONVERSION_BYTES {
        return convert();
    }
    // The conversion holds the permit, because it continues after its client has left.
    let permit = context.clients.admit_conversion(address).await;
    tokio::task::spawn_blocking(move || (convert(), drop(permit)).0).await.expect("a conversion does not panic")
}

/// Runs a public query whose argument is the JSON body.
async fn run_query(
    State(context): State<Arc<Context>>,
    path: Result<Path<String>, PathRejection>,
    headers: HeaderMap,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    body: Body,
) -> Result<Response, HttpError> {
    let Path(path) = path.map_err(build_invalid_error)?;
    let (service, method) =
        path.rsplit_once('/').ok_or_else(|| build_invalid_error("expected /v1/query/NAMESPACE/PATH/METHOD"))?;
    let (service, method) =
        (service.parse().map_err(build_invalid_error)?, method.parse().map_err(build_invalid_error)?);
    let body = read_body(body, &context, address).await?;
    check_charset(&headers, &body.bytes)?;
    let (argument, body) =
        run_conversion(&context, address, body.bytes.len(), move || (encode_argument(&body.bytes), body)).await;
    let argument = argument?;
    let added_bytes = argument.len().saturating_sub(body.bytes.len());
    let permit = body.into_permit(added_bytes)?;
    let client = context.client.with_flow(context.clients.compute_flow(address));
    let (request, replies) = client.relay_query(MethodCall { service, method, argument: argument.into() }).await?;
    let (group, encoded_request) = (request.get_group(), codec::encode(request.get_request()));
    drop((request, permit));
    describe_replies(&context, address, group, replies, Some(encoded_request)).await
}

fn encode_argument(json: &[u8]) -> Result<Vec<u8>, HttpError> {
    let text = if json.is_empty() { Ok("[]") } else { str::from_utf8(json) };
    let argument = text.map_err(Into::into).and_then(convert_to_cbor);
    argument.map_err(|error| build_invalid_error(format!("invalid JSON argument: {error:#}")))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RelayParameters {
    pub(crate) group: Option<u16>,
}

/// Relays a request that its sender has encoded and, unless it is a public query, signed.
async fn relay_request(
    State(context): State<Arc<Context>>,
    parameters: Result<Query<RelayParameters>, QueryRejection>,
    Extension(ResponseType(response_type)): Extension<ResponseType>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    body: Body,
) -> Result<Response, HttpError> {
    let body = read_body(body, &context, address).await?;
    let group = parameters.map_err(build_invalid_error)?.group.map(GroupId);
    let (request, permit) = decode_request(&context, group, body).await?;
    let group = request.get_group();
    let replies = context.client.relay(request.with_flow(context.clients.compute_flow(address))).await;
    let replies = replies.map_err(|error| {
        HttpError::from_relay(error, &context.client.get_current_registry(), group, response_type == BINARY_TYPE)
    })?;
    drop(permit);
    if response_type == JSON_TYPE {
        return describe_replies(&context, address, group, replies, None).await;
    }
    let body = charge_response(&context, address, codec::encode(&replies).into())?;
    Ok(([(header::CONTENT_TYPE, BINARY_TYPE)], body).into_response())
}

/// Checks the signature here, so that an invalid one costs no replica anything. The permit counts the memory of
/// the decoded request.
pub(crate) async fn decode_request(
    context: &Context,
    group: Option<GroupId>,
    body: BufferedBody,
) -> Result<(PreparedRequest, BodyPermit), HttpError> {
    let request: ssc_types::Request = codec::decode(&body.bytes).map_err(|error| {
        build_invalid_error(format!(
            "the body is not a request with valid names and lists of at most {MAX_LIST_LENGTH} elements: {error}"
        ))
    })?;
    let permit = body.into_permit(request.measure_list_bytes())?;
    let registry = context.client.get_registry();
    let first_group = group.or_else(|| Some(registry.route_service(request.action.get_service()?)));
    let first_group = first_group.ok_or_else(|| build_invalid_error("the request names no service; add ?group=N"))?;
    let mut prepared = PreparedRequest::from_request(registry.cluster, first_group, request);
    while !prepared.is_signature_valid(registry.cluster) {
        // Without `group`, the signer has chosen the first group that it does not know as retired.
        let (cluster, last_group) = (registry.cluster, prepared.get_group());
        let successor = if group.is_none() { Box::pin(find_successor(context, last_group)).await } else { None };
        let successor = successor.ok_or_else(|| {
            build_invalid_error(format!("a signature is invalid for group {last_group} of cluster {cluster}"))
        })?;
        prepared = PreparedRequest::from_request(cluster, successor, prepared.get_request().clone());
    }
    let request = prepared.get_request();
    if request.authentication.is_none() && request.action.requires_signature() {
        return Err(build_invalid_error("only a query, a subscription or an HTTP request may be unsigned"));
    }
    Ok((prepared, permit))
}

/// Returns the successor of `group` if that is retired. A signer may have learned that before the gateway.
async fn find_successor(context: &Context, group: GroupId) -> Option<GroupId> {
    if !context.client.get_current_registry().is_retired(group) {
        let ask_other_groups = async {
            tokio::time::sleep(REGISTRY_HEDGE_DELAY).await;
            context.client.fetch_registry().await
        };
        tokio::select! {
            true = context.client.fetch_group_records(group) => {}
            _ = tokio::time::timeout(context.settings.timeout, ask_other_groups) => {}
        }
    }
    context.client.get_current_registry().get_group(group).filter(|entry| entry.is_retired())?.successor
}

#[derive(Serialize)]
struct CertifiedResponse {
    #[serde(flatten)]
    outcome: Outcome,
    group: GroupId,
    height: Height,
    time_ms: u64,
    /// The request that the gateway built, in hexadecimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    request: Option<String>,
    /// The encoded [`CertifiedReplies`], in hexadecimal.
    proof: String,
}

async fn describe_replies(
    context: &Context,
    address: IpAddr,
    group: GroupId,
    mut replies: CertifiedReplies,
    encoded_request: Option<Bytes>,
) -> Result<Response, HttpError> {
    let encoded_replies = codec::encode(&replies);
    let outcome: RequestOutcome = replies.replies.pop().expect("a relayed request has one reply").outcome;
    let (height, time_ms) = (replies.header.height, replies.header.time.0);
    let request_bytes = encoded_request.as_ref().map_or(0, Bytes::len);
    // While it waits for its conversion, the reply is held in both forms.
    let permit = reserve_response(context, address, 2 * encoded_replies.len() + request_bytes)?;
    let text = run_conversion(context, address, encoded_replies.len(), move || {
        let (request, proof) = (encoded_request.map(const_hex::encode), const_hex::encode(encoded_replies));
        encode_json_line(&CertifiedResponse { outcome: outcome.into(), group, height, time_ms, request, proof })
    })
    .await;
    drop(permit);
    Ok(([(header::CONTENT_TYPE, JSON_TYPE)], charge_response(context, address, text.into())?).into_response())
}

#[cfg(test)]
mod tests {
    use futures_util::future::{Either, join_all, select};

    use super::*;

    #[test]
    fn conversions_of_one_address_leave_threads_for_others() {
        let registry = ssc_crypto::deal_cluster(&[1], |_| "127.0.0.1:1".into(), [1; 32]).0;
        let context = Context::new(Client::new(registry.into(), Default::default()).unwrap(), Default::default());
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(4).enable_time().build();
        let gate = Arc::new(std::sync::RwLock::new(()));
        let guard = gate.write().unwrap();
        let runtime = runtime.unwrap();
        let is_served = runtime.block_on(async {
            let blocked_conversions = join_all((0..8).map(|_| {
                let gate = gate.clone();
                run_conversion(&context, [192, 0, 2, 1].into(), usize::MAX, move || drop(gate.read()))
            }));
            // One of two addresses may share a queue with the first.
            let [second, third] =
                [2, 3].map(|index| Box::pin(run_conversion(&context, [192, 0, 2, index].into(), usize::MAX, || ())));
            let other_conversion = Box::pin(tokio::time::timeout(Duration::from_secs(30), select(second, third)));
            matches!(select(blocked_conversions, other_conversion).await, Either::Right((Ok(_), _)))
        });
        drop(guard);
        assert!(is_served);
    }

    #[tokio::test]
    async fn search_for_a_successor_asks_the_group_itself_first() {
        let bind_listener = async || tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listeners = [bind_listener().await, bind_listener().await];
        let get_address = |id: ssc_types::ReplicaId| listeners[id.group.to_index()].local_addr().unwrap().to_string();
        let registry = ssc_crypto::deal_cluster(&[1, 1], get_address, [1; 32]).0;
        let context = Context::new(Client::new(registry.into(), Default::default()).unwrap(), Default::default());
        let (start_time, mut first_group_delay) = (Instant::now(), None);
        // Without a second poll, the hedge cannot ask any group.
        let mut search = std::pin::pin!(find_successor(&context, GroupId(1)));
        assert_eq!(futures_util::FutureExt::now_or_never(search.as_mut()), None);
        let accept_first_group = async {
            let _socket = listeners[0].accept().await;
            first_group_delay = Some(start_time.elapsed());
            std::future::pending::<()>().await
        };
        tokio::select! {
            biased;
            _ = listeners[1].accept() => {}
            () = accept_first_group => {}
            () = tokio::time::sleep(Duration::from_secs(60)) => panic!("group 1 was not asked within 60 s"),
        }
        // On a busy host, the dial of group 1 can take longer than that delay.
        let is_hedged = first_group_delay.is_none_or(|delay| delay >= REGISTRY_HEDGE_DELAY);
        assert!(is_hedged, "group 0 was asked before group 1, after {first_group_delay:?}");
    }
}
