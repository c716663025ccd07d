//! Ordinary HTTP requests to the `#[http]` methods of services. `docs/http.md` describes them.
//!
//! The gateway verifies the certificate of each reply, but the response carries no proof.

mod chunk_capacity;
mod chunks;
mod conditions;
#[cfg(test)]
pub(crate) mod fixture;
mod header_filter;
mod retry_budget;
mod target;

use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use ssc_sdk::codec::{self, Destination, ValueSource};
use ssc_sdk::http::{HttpResult, QUERY_METHOD, UPDATE_METHOD};
use ssc_sdk::{HttpRequest, HttpResponse};
use ssc_transport::compute_backoff;
use ssc_types::{CallOutcome, FailureReason, MAX_PAYLOAD_BYTES, MethodCall, RejectionReason, ServiceName};
use tokio::time::{Instant, sleep};

pub(crate) use self::chunk_capacity::ChunkCapacity;
use self::chunks::{FIRST_CHUNK_BYTES, INITIAL_RETRY_DELAY};
use self::conditions::Conditions;
use self::header_filter::{add_gateway_headers, filter_request_headers, filter_response_headers};
pub(crate) use self::retry_budget::RetryBudgets;
pub use self::target::ServiceDomain;
use self::target::{Target, find_target};
use crate::body::read_limited_body;
use crate::error::HttpError;
use crate::inputs::check_transfer_coding;
use crate::metrics::Route;
use crate::routes::{Context, build_invalid_error, identify_client_address};

/// It leaves room for the largest head in the argument.
const MAX_BODY_BYTES: usize = MAX_PAYLOAD_BYTES - (64 << 10);
/// A first query that full blocks refuse is repeated at most this often, which takes about 2 s, and then gets status 503.
const MAX_FIRST_RETRY_COUNT: u32 = 16;
const MAX_FIRST_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Answers a request for a service, which the routes of the gateway and their CORS settings never see.
pub(crate) async fn route_service_request(
    State(context): State<Arc<Context>>,
    request: Request,
    next: Next,
) -> Response {
    let target = match find_target(request.uri(), request.headers(), context.settings.service_domain.as_ref()) {
        None => {
            let response = next.run(request).await;
            context.metrics.count_response(Route::Gateway, response.status());
            return response;
        }
        Some(target) => target,
    };
    let has_own_origin = target.as_ref().is_ok_and(|target| target.has_own_origin);
    let route =
        if matches!(*request.method(), Method::GET | Method::HEAD) { Route::HttpQuery } else { Route::HttpUpdate };
    let result = async {
        let address = identify_client_address(&context, &request);
        context.admit_request(address)?;
        Box::pin(serve_request(context.clone(), address, target?, request)).await
    };
    let mut response = result.await.into_response();
    add_gateway_headers(response.headers_mut(), has_own_origin);
    context.metrics.count_response(route, response.status());
    response
}

/// The `#[http]` methods of a service, as one client uses them.
struct Endpoint {
    context: Arc<Context>,
    address: IpAddr,
    service: ServiceName,
}

impl Endpoint {
    /// Sends the first request of a response that needs `range` of a chunked body.
    ///
    /// A block refuses the queries beyond its reply bytes, so a burst of large responses repeats those for a short time.
    /// They then ask for no chunk, because the later ones take turns.
    async fn send_first_request(
        &self,
        request: &mut HttpRequest,
        range: Range<u64>,
    ) -> Result<HttpResponse, HttpError> {
        let (end_time, mut failure_count) = (Instant::now() + self.context.settings.timeout, 0);
        if !request.is_query() {
            return self.send_request(request).await;
        }
        request.set_chunk_range(range.start..range.end.min(range.start.saturating_add(FIRST_CHUNK_BYTES)));
        loop {
            let (result, budgets) = (self.send_request(request).await, &self.context.retry_budgets);
            let may_repeat = failure_count < MAX_FIRST_RETRY_COUNT && Instant::now() < end_time;
            if !matches!(result, Err(HttpError::BlockFull(_))) || !may_repeat {
                return result.inspect(|_| budgets.record_response(&self.service));
            }
            sleep(compute_backoff(INITIAL_RETRY_DELAY, MAX_FIRST_RETRY_DELAY, failure_count)).await;
            // By now, the responses of the same block have added their tokens.
            if !budgets.try_consume_token(&self.service) {
                return result;
            }
            request.set_chunk_range(0..0);
            failure_count += 1;
        }
    }

    async fn send_request(&self, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        let argument = codec::encode(&[request], Destination::Argument).map_err(build_invalid_error)?.into();
        let method = if request.is_query() { QUERY_METHOD } else { UPDATE_METHOD };
        let call =
            MethodCall { service: self.service.clone(), method: method.parse().expect("the name is valid"), argument };
        let client = self.context.client.with_flow(self.context.clients.compute_flow(self.address));
        let certified = if request.is_query() {
            client.query(None, call).await?
        } else {
            client.run_anonymous_update(call).await.map_err(|error| match error.into() {
                // Only a signed request is deduplicated when it is sent again.
                HttpError::OutcomeUnknown(_) => HttpError::OutcomeUnknown(
                    "the group certified no outcome; the request may have run or still run, and a repeated one is new"
                        .into(),
                ),
                error => error,
            })?
        };
        match certified.outcome {
            CallOutcome::Replied(value) => match codec::decode::<HttpResult>(&value, ValueSource::Service) {
                Ok(Ok(response) | Err(response)) => Ok(response),
                Err(error) => Err(build_response_error(error)),
            },
            CallOutcome::Rejected(rejection) => Err(match rejection.reason {
                RejectionReason::NoSuchService => HttpError::NoHandler(rejection.message),
                RejectionReason::NoSuchMethod => HttpError::NoHandler(format!(
                    "service {} has no #[http] method for {}",
                    self.service, request.method
                )),
                RejectionReason::NotAuthorized => HttpError::Forbidden(rejection.message),
                RejectionReason::ServicePaused => HttpError::Unavailable(rejection.message),
                _ => HttpError::ServiceFailed(rejection.to_string()),
            }),
            CallOutcome::Failed(failure) if failure.reason == FailureReason::StorageFull && !failure.has_committed => {
                Err(HttpError::Unavailable(failure.to_string()))
            }
            CallOutcome::Failed(failure) => Err(HttpError::ServiceFailed(failure.to_string())),
        }
    }
}

fn build_response_error(cause: impl std::fmt::Display) -> HttpError {
    HttpError::InvalidResponse(format!("the service has returned an invalid response: {cause}"))
}

fn build_request(head: &Parts, target: &Target) -> Result<HttpRequest, HttpError> {
    let mut request =
        HttpRequest::new(if head.method == Method::HEAD { "GET" } else { head.method.as_str() }, &target.path);
    request.query = head.uri.query().unwrap_or_default().into();
    request.headers = filter_request_headers(&head.headers, target.has_own_origin)?;
    Ok(request)
}

async fn serve_request(
    context: Arc<Context>,
    address: IpAddr,
    target: Target,
    request: Request,
) -> Result<Response, HttpError> {
    let (head, body) = request.into_parts();
    if head.method == Method::CONNECT || !target.path.starts_with('/') {
        return Err(build_invalid_error("expected a request for a path"));
    }
    check_transfer_coding(&head.headers)?;
    let mut request = build_request(&head, &target)?;
    let mut body = read_limited_body(body, &context, address, MAX_BODY_BYTES).await?;
    request.body.0 = std::mem::take(&mut body.bytes);
    // The body is held in the request and in its argument.
    let permit = body.into_permit(request.body.len())?;
    let conditions = request.is_query().then(|| Conditions::parse(&head.headers));
    if request.is_query() && !request.body.is_empty() {
        return Err(build_invalid_error(format!("a {} request takes no body", head.method)));
    }
    let expected_range =
        conditions.as_ref().filter(|_| head.method == Method::GET).map_or(0..0, Conditions::predict_range);
    let endpoint = Endpoint { context, address, service: target.service };
    let mut first = endpoint.send_first_request(&mut request, expected_range).await?;
    drop(permit);
    let select_part = |response: &HttpResponse, request: &HttpRequest| -> Result<_, HttpError> {
        let status = StatusCode::from_u16(response.status).ok().filter(|status| (200..600).contains(&status.as_u16()));
        let status =
            status.ok_or_else(|| build_response_error(format!("status {} is not in 200 to 599", response.status)))?;
        let mut headers =
            filter_response_headers(&response.headers, target.has_own_origin).map_err(build_response_error)?;
        let (present_range, total_bytes) =
            (response.locate_body(request).map_err(build_response_error)?, response.get_total_bytes());
        let (status, range) = match conditions.as_ref().filter(|_| status == StatusCode::OK) {
            Some(conditions) => conditions.select_response(&mut headers, total_bytes, head.method == Method::GET),
            None => (status, 0..total_bytes),
        };
        Ok((status, headers, present_range, range))
    };
    let (mut status, mut headers, mut first_range, mut range) = select_part(&first, &request)?;
    // The head and a body of up to `FIRST_CHUNK_BYTES` come from one query, so no update can cut that body off.
    let is_missing = range.start < first_range.start || range.end > first_range.end;
    if is_missing && head.method == Method::GET && (1..=FIRST_CHUNK_BYTES).contains(&(range.end - range.start)) {
        // The size or a condition may differ in the next response, which can then need another part.
        let start = if first.get_total_bytes() <= FIRST_CHUNK_BYTES { 0 } else { range.start };
        request.set_chunk_range(start..start.saturating_add(FIRST_CHUNK_BYTES));
        // After a timeout, the first head is still valid, and its body waits for its turn like a large one.
        if let Some(response) = endpoint.query_head(&request).await? {
            first = response;
            (status, headers, first_range, range) = select_part(&first, &request)?;
        }
    }
    if range != (0..first.get_total_bytes()) {
        headers.remove("content-digest");
    }
    let has_content = !matches!(status, StatusCode::NO_CONTENT | StatusCode::RESET_CONTENT | StatusCode::NOT_MODIFIED);
    if has_content {
        headers.insert(header::CONTENT_LENGTH, HeaderValue::from(range.end - range.start));
    }
    let body = if has_content && head.method != Method::HEAD {
        chunks::build_body(endpoint, request, first, first_range, range)?
    } else {
        Body::empty()
    };
    Ok((status, headers, body).into_response())
}

#[cfg(test)]
mod tests {
    #[test]
    fn sdk_exports_the_update_that_a_group_admits_unsigned() {
        assert_eq!(super::UPDATE_METHOD, ssc_types::HTTP_UPDATE_METHOD);
    }
}
