//! One attempt of a call: the HTTP request to the server of its endpoint.
//!
//! A service chooses the method, the path below the URL of the endpoint, its own headers and the body. It cannot choose
//! the host or replace a configured header, and no result or warning includes the URL or a secret.
//!
//! **Invariant:** only [`Endpoint::build_request`], which has no access to the network, can make a request invalid. That result
//! tells the service that nothing was sent.

use std::collections::BTreeSet;
use std::time::Duration;

use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::header::{HeaderMap, HeaderName, HeaderValue, RETRY_AFTER};
use hyper::{Method, Request, Response, Uri};
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use ssc_sdk::codec::{self, Destination, ValueSource};
use ssc_sdk::{HttpRequest, HttpResponse};
use ssc_types::{AttemptResult, EndpointName, LeasedCall, MAX_EXTERNAL_PAYLOAD_BYTES, ServiceName, is_retried_status};

use crate::http_client::{HttpClient, SendError};

/// What a lease lasts beyond the timeout of its attempt, for the reply to the lease and for the report.
const LEASE_MARGIN: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY_MS: u32 = 200;
const MAX_RETRY_DELAY_MS: u32 = 10_000;
const MAX_HEADER_COUNT: usize = 100;
/// `TRACE` would return the configured headers to the service.
const METHODS: [Method; 6] = [Method::GET, Method::HEAD, Method::POST, Method::PUT, Method::PATCH, Method::DELETE];
const USER_AGENT: &str = concat!("ssc/", env!("CARGO_PKG_VERSION"));
/// The characters that are percent-encoded, beside those beyond ASCII. All others are sent as they are.
const QUERY_ESCAPES: &AsciiSet = &CONTROLS.add(b' ').add(b'"').add(b'#').add(b'<').add(b'>');
const PATH_ESCAPES: &AsciiSet = &QUERY_ESCAPES.add(b'?').add(b'\\').add(b'^').add(b'`').add(b'{').add(b'}');

/// An HTTP server, and the services that may call it.
pub struct Endpoint {
    pub(crate) name: EndpointName,
    pub(crate) services: BTreeSet<ServiceName>,
    /// It has no query. Its path may be a secret.
    pub(crate) url: String,
    pub(crate) headers: HeaderMap,
    /// The longest duration of an attempt.
    pub(crate) timeout: Duration,
    /// The calls of one service that are leased and not reported.
    pub(crate) max_concurrency: usize,
    pub(crate) client: HttpClient,
}

impl std::fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Endpoint").field("name", &self.name).finish_non_exhaustive()
    }
}

/// Returns whether the header `name` selects the host or frames the message.
pub fn is_reserved_header(name: &HeaderName) -> bool {
    let names = ["host", "connection", "content-length", "transfer-encoding", "te", "trailer", "upgrade", "keep-alive"];
    names.contains(&name.as_str()) || name == "expect" || name.as_str().starts_with("proxy-")
}

/// Returns the URL of exactly `path` and `query` below `base`, or why there is none. An empty `path` is `base` itself.
fn build_url(base: &str, path: &str, query: &str) -> Result<Uri, String> {
    // Servers differ in what they decode, and in what they take for a separator.
    let decoded_path = Vec::from_iter(percent_decode_str(path));
    let mut segments = decoded_path.split(|byte| b"/\\;".contains(byte));
    if !(path.is_empty() || path.starts_with('/'))
        || segments.any(|segment| segment == b"." || segment == b"..")
        || decoded_path.iter().any(u8::is_ascii_control)
    {
        return Err(format!(
            "the path {path:?} must be empty or start with a slash, and have no segment `.` or `..` and no control character"
        ));
    }
    if query.contains(|character: char| character.is_ascii_control()) {
        return Err(format!("the query {query:?} has a control character"));
    }
    let base = if path.is_empty() { base } else { base.trim_end_matches('/') };
    let separator = if query.is_empty() { "" } else { "?" };
    let (path, query) = (utf8_percent_encode(path, PATH_ESCAPES), utf8_percent_encode(query, QUERY_ESCAPES));
    let url = format!("{base}{path}{separator}{query}");
    url.try_into().map_err(|error| format!("the path and the query give an invalid URL: {error}"))
}

/// Returns the kind of `error` with its innermost cause.
fn describe_error(error: &anyhow::Error) -> String {
    if error.chain().len() == 1 { error.to_string() } else { format!("{error}: {}", error.root_cause()) }
}

/// Returns an exponential backoff with jitter, or the `Retry-After` in seconds of `response` if that is longer.
fn compute_retry_delay_ms(lease_number: u32, response: Option<&Response<Incoming>>) -> u32 {
    let backoff_ms = (MIN_RETRY_DELAY_MS << lease_number.saturating_sub(1).min(16)).min(MAX_RETRY_DELAY_MS);
    let requested_s = response.and_then(|response| response.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok());
    rand::random_range(backoff_ms / 2..=backoff_ms).max(requested_s.unwrap_or(0_u32).saturating_mul(1000))
}

impl Endpoint {
    pub(crate) fn get_lease_duration(&self) -> Duration {
        self.timeout + LEASE_MARGIN
    }

    /// Sends `call` once.
    pub async fn send_call(&self, call: &LeasedCall) -> AttemptResult {
        let request = match self.build_request(call) {
            Ok(request) => request,
            Err(cause) => return AttemptResult::InvalidRequest(cause.into()),
        };
        let build_retry = |cause: String, response: Option<&Response<Incoming>>| AttemptResult::Retry {
            delay_ms: compute_retry_delay_ms(call.lease_number, response),
            cause: cause.into(),
        };
        let handle_response = |response: Response<Incoming>| async move {
            match is_retried_status(response.status().as_u16()) {
                true => Ok(build_retry(format!("status {}", response.status()), Some(&response))),
                false => read_response(response).await,
            }
        };
        let timeout = self.timeout.min(Duration::from_millis(call.remaining_ms));
        match self.client.send_request(request, timeout, handle_response).await {
            Ok(result) => result,
            Err(SendError::Transport(error)) => build_retry(describe_error(&error), None),
            Err(SendError::InvalidResponse(error)) => AttemptResult::InvalidResponse(
                format!("its response is malformed or exceeds a limit: {}", error.root_cause()).into(),
            ),
        }
    }

    fn build_request(&self, call: &LeasedCall) -> Result<Request<Full<Bytes>>, String> {
        let HttpRequest { method, path, query, headers, body, .. } =
            codec::decode(&call.request, ValueSource::Service).map_err(|error| format!("invalid request: {error}"))?;
        let Some(method) = METHODS.into_iter().find(|known_method| *known_method == *method) else {
            return Err(format!("the method is {method:?}; expected one of {METHODS:?}"));
        };
        if headers.len() > MAX_HEADER_COUNT {
            return Err(format!("the request has {} headers; the limit is {MAX_HEADER_COUNT}", headers.len()));
        }
        // Some servers refuse a POST without a length.
        let needs_length = body.is_empty() && [Method::POST, Method::PUT, Method::PATCH].contains(&method);
        let mut request = Request::new(Full::from(body.0));
        (*request.method_mut(), *request.uri_mut()) = (method, build_url(&self.url, &path, &query)?);
        let request_headers = request.headers_mut();
        for (name, value) in headers {
            let (Ok(header_name), Ok(value)) = (HeaderName::try_from(&name), HeaderValue::try_from(value)) else {
                return Err(format!("the header {name:?} has an invalid name or value"));
            };
            if is_reserved_header(&header_name) || self.headers.contains_key(&header_name) {
                return Err(format!("the worker sets the header {name:?} itself"));
            }
            request_headers.append(header_name, value);
        }
        request_headers.extend(self.headers.clone());
        let default_key = HeaderValue::try_from(call.id.to_string()).expect("the ID is hexadecimal");
        request_headers.entry("idempotency-key").or_insert(default_key);
        request_headers.entry("accept").or_insert(HeaderValue::from_static("*/*"));
        request_headers.entry("user-agent").or_insert(HeaderValue::from_static(USER_AGENT));
        if needs_length {
            request_headers.insert("content-length", 0.into());
        }
        Ok(request)
    }
}

async fn read_response(mut response: Response<Incoming>) -> hyper::Result<AttemptResult> {
    let (mut result, status) = (HttpResponse::new(response.status().as_u16()), response.status());
    let headers = response.headers().iter();
    result.headers =
        headers.map(|(name, value)| (name.to_string(), String::from_utf8_lossy(value.as_bytes()).into())).collect();
    while result.body.len() <= MAX_EXTERNAL_PAYLOAD_BYTES
        && let Some(frame) = response.frame().await
    {
        result.body.0.extend_from_slice(&frame?.into_data().unwrap_or_default());
    }
    Ok(match codec::encode(&result, Destination::Reply) {
        Ok(encoded) if encoded.len() <= MAX_EXTERNAL_PAYLOAD_BYTES => AttemptResult::Response(encoded.into()),
        _ => AttemptResult::InvalidResponse(
            format!("its response with status {status} exceeds {MAX_EXTERNAL_PAYLOAD_BYTES} bytes").into(),
        ),
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn query_with_a_control_character_is_refused() {
        let error = build_url("http://127.0.0.1:1/", "/", "name=a\nb").unwrap_err();
        assert!(error.contains("control character"), "{error}");
    }

    proptest! {
        /// It builds URLs and sends nothing.
        #[test]
        fn url_names_exactly_the_resource_below_that_of_the_endpoint(
            parts in prop::collection::vec(
                prop::sample::select(
                    &["/", "/", "\\", ".", ".", "%2e", "%2F", "a", "@", ":", "?", "#", "\t", " ", "%", "'", "é", "`"][..],
                ),
                0..10,
            ),
            base in prop::sample::select(&["http://127.0.0.1:1/v1", "http://127.0.0.1:1/v1/"][..]),
        ) {
            let (path, query) = (format!("/{}", parts.concat()), parts.concat());
            if let Ok(url) = build_url(base, &path, &query) {
                let decode = |text: &str| Vec::from_iter(percent_decode_str(text));
                let decode_segments = |path: &str| Vec::from_iter(path.split('/').map(decode));
                prop_assert_eq!(url.authority().unwrap(), "127.0.0.1:1");
                prop_assert_eq!(decode_segments(url.path()), decode_segments(&format!("/v1{path}")));
                prop_assert_eq!(decode(url.query().unwrap_or_default()), decode(&query));
                // A server that normalizes the path finds the same resource.
                prop_assert_eq!(url::Url::parse(&url.to_string()).unwrap().path().to_owned(), url.path());
            }
        }
    }
}
