//! One attempt of a call: the HTTP request to the server of its endpoint.
//!
//! A service chooses the method, the path below the URL of the endpoint, its own headers and the body. It cannot choose
//! the host or replace a configured header, and no result or warning includes the URL or a secret.

use std::collections::BTreeSet;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use reqwest::header::{HeaderMap, HeaderName, HeaderValue, RETRY_AFTER};
use reqwest::{Method, Request, Response, Url};
use ssc_sdk::codec::{self, Destination, ValueSource};
use ssc_sdk::{HttpRequest, HttpResponse};
use ssc_types::{AttemptResult, EndpointName, LeasedCall, MAX_EXTERNAL_PAYLOAD_BYTES, ServiceName, is_retried_status};

/// What a lease lasts beyond the timeout of its attempt, for the reply to the lease and for the report.
const LEASE_MARGIN: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY_MS: u32 = 200;
const MAX_RETRY_DELAY_MS: u32 = 10_000;
const MAX_HEADER_COUNT: usize = 100;
/// `TRACE` would return the configured headers to the service.
const METHODS: [Method; 6] = [Method::GET, Method::HEAD, Method::POST, Method::PUT, Method::PATCH, Method::DELETE];

/// An HTTP server, and the services that may call it.
#[derive(Debug)]
pub struct Endpoint {
    pub(crate) name: EndpointName,
    pub(crate) services: BTreeSet<ServiceName>,
    pub(crate) url: Url,
    pub(crate) headers: HeaderMap,
    /// The longest duration of an attempt.
    pub(crate) timeout: Duration,
    /// The calls of one service that are leased and not reported.
    pub(crate) max_concurrency: usize,
    pub(crate) client: reqwest::Client,
}

/// Returns whether the header `name` selects the host or frames the message.
pub fn is_reserved_header(name: &HeaderName) -> bool {
    let names = ["host", "connection", "content-length", "transfer-encoding", "te", "trailer", "upgrade", "keep-alive"];
    names.contains(&name.as_str()) || name == "expect" || name.as_str().starts_with("proxy-")
}

/// Returns the URL of `path` and `query` below `base`, or why there is none.
fn build_url(base: &Url, path: &str, query: &str) -> Result<Url, String> {
    // Servers differ in what they decode, and in what they take for a separator.
    let decoded_path = Vec::from_iter(percent_decode_str(path));
    let has_parent_segment = decoded_path.split(|byte| b"/\\;".contains(byte)).any(|segment| segment == b"..");
    if !path.starts_with('/') || has_parent_segment || decoded_path.iter().any(u8::is_ascii_control) {
        return Err(format!("the path {path:?} must start with a slash, and have no `..` and no control character"));
    }
    // The URL library would drop tabs and line breaks.
    if query.contains(|character: char| character.is_ascii_control()) {
        return Err(format!("the query {query:?} has a control character"));
    }
    let mut url = base.clone();
    url.set_path(&[base.path().trim_end_matches('/'), path].concat());
    url.set_query(Some(query).filter(|query| !query.is_empty()));
    Ok(url)
}

/// Returns the kind of `error` with its innermost cause.
fn describe_error(error: reqwest::Error) -> String {
    let error = anyhow::Error::new(error.without_url());
    if error.chain().len() == 1 { error.to_string() } else { format!("{error}: {}", error.root_cause()) }
}

/// Returns an exponential backoff with jitter, or the `Retry-After` in seconds of `response` if that is longer.
fn compute_retry_delay_ms(lease_number: u32, response: Option<&Response>) -> u32 {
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
        let build_retry = |cause: String, response: Option<&Response>| AttemptResult::Retry {
            delay_ms: compute_retry_delay_ms(call.lease_number, response),
            cause: cause.into(),
        };
        let result = match self.client.execute(request).await {
            Ok(response) if is_retried_status(response.status().as_u16()) => {
                return build_retry(format!("status {}", response.status()), Some(&response));
            }
            Ok(response) => read_response(response).await,
            Err(error) => Err(error),
        };
        match result {
            Ok(result) => result,
            // For example, the URL is too long.
            Err(error) if error.is_builder() => AttemptResult::InvalidRequest(describe_error(error).into()),
            Err(error) => build_retry(describe_error(error), None),
        }
    }

    fn build_request(&self, call: &LeasedCall) -> Result<Request, String> {
        let HttpRequest { method, path, query, headers, body, .. } =
            codec::decode(&call.request, ValueSource::Service).map_err(|error| format!("invalid request: {error}"))?;
        let Some(method) = METHODS.into_iter().find(|known_method| *known_method == *method) else {
            return Err(format!("the method is {method:?}; expected one of {METHODS:?}"));
        };
        if headers.len() > MAX_HEADER_COUNT {
            return Err(format!("the request has {} headers; the limit is {MAX_HEADER_COUNT}", headers.len()));
        }
        let mut request = Request::new(method, build_url(&self.url, &path, &query)?);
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
        // Some servers refuse a POST without a length.
        if body.is_empty() && [Method::POST, Method::PUT, Method::PATCH].contains(request.method()) {
            request.headers_mut().insert("content-length", 0.into());
        }
        *request.body_mut() = (!body.is_empty()).then(|| body.0.into());
        *request.timeout_mut() = Some(self.timeout.min(Duration::from_millis(call.remaining_ms)));
        Ok(request)
    }
}

async fn read_response(mut response: Response) -> reqwest::Result<AttemptResult> {
    let (mut result, status) = (HttpResponse::new(response.status().as_u16()), response.status());
    let headers = response.headers().iter();
    result.headers =
        headers.map(|(name, value)| (name.to_string(), String::from_utf8_lossy(value.as_bytes()).into())).collect();
    while result.body.len() <= MAX_EXTERNAL_PAYLOAD_BYTES
        && let Some(chunk) = response.chunk().await?
    {
        result.body.0.extend_from_slice(&chunk);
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
        let error = build_url(&"http://127.0.0.1:1".parse().unwrap(), "/", "name=a\nb").unwrap_err();
        assert!(error.contains("control character"), "{error}");
    }

    proptest! {
        /// It builds URLs and sends nothing.
        #[test]
        fn url_stays_below_that_of_the_endpoint(
            parts in prop::collection::vec(
                prop::sample::select(&["/", "/", "\\", ".", ".", "%2e", "%2F", "a", "@", ":", "?", "#", "\t", " ", "%"][..]),
                0..10,
            ),
            base in prop::sample::select(&["http://127.0.0.1:1/v1", "http://127.0.0.1:1/v1/"][..]),
        ) {
            if let Ok(url) = build_url(&base.parse().unwrap(), &format!("/{}", parts.concat()), &parts.concat()) {
                prop_assert!(url.as_str().starts_with("http://127.0.0.1:1/v1/"), "{url}");
                prop_assert_eq!(url.fragment(), None);
                prop_assert_eq!(&url, &url.as_str().parse().unwrap());
            }
        }
    }
}
