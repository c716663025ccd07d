//! Which headers pass between a client and a service. Nothing that a service sends may affect the connection, a proxy or
//! another service, and it gets no credentials that a browser has kept for the origin of the gateway.

use axum::http::{HeaderMap, HeaderName, HeaderValue, header};

use crate::error::HttpError;
use crate::routes::build_invalid_error;

const MAX_RESPONSE_HEADER_COUNT: usize = 64;
const MAX_RESPONSE_HEADER_BYTES: usize = 16 << 10;

/// They describe the connection or the client's address, or the gateway evaluates them.
const REMOVED_REQUEST_HEADERS: &[&str] = &[
    "connection",
    "content-length",
    "expect",
    "forwarded",
    "if-range",
    "keep-alive",
    "proxy-authorization",
    "proxy-connection",
    "range",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
    "x-forwarded-for",
    "x-real-ip",
];

/// They apply only to their response.
const RESPONSE_HEADERS: &[&str] = &[
    "access-control-allow-headers",
    "access-control-allow-methods",
    "access-control-allow-origin",
    "access-control-expose-headers",
    "access-control-max-age",
    "allow",
    "cache-control",
    "content-digest",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-location",
    "content-security-policy",
    "content-security-policy-report-only",
    "content-type",
    "cross-origin-embedder-policy",
    "cross-origin-opener-policy",
    "cross-origin-resource-policy",
    "etag",
    "expires",
    "last-modified",
    "link",
    "location",
    "permissions-policy",
    "pragma",
    "referrer-policy",
    "repr-digest",
    "retry-after",
    "vary",
];

/// They apply to the whole origin.
const ORIGIN_HEADERS: &[&str] =
    &["access-control-allow-credentials", "service-worker-allowed", "set-cookie", "www-authenticate"];

/// Reverse proxies take these extension headers as instructions.
const PROXY_PREFIXES: &[&str] = &["x-accel-", "x-envoy-", "x-lighttpd-", "x-litespeed-", "x-reproxy-", "x-sendfile"];

pub(super) fn filter_request_headers(
    headers: &HeaderMap,
    has_own_origin: bool,
) -> Result<Vec<(String, String)>, HttpError> {
    // A browser never sends a bearer token by itself.
    let is_bearer =
        |value: &HeaderValue| value.as_bytes().get(..7).is_some_and(|scheme| scheme.eq_ignore_ascii_case(b"bearer "));
    let is_forwarded = |(name, value): &(&HeaderName, &HeaderValue)| match name.as_str() {
        "cookie" => has_own_origin,
        "authorization" => has_own_origin || is_bearer(value),
        name => !REMOVED_REQUEST_HEADERS.contains(&name),
    };
    let convert_header = |(name, value): (&HeaderName, &HeaderValue)| match str::from_utf8(value.as_bytes()) {
        Ok(value) => Ok((name.as_str().into(), value.into())),
        Err(_) => Err(build_invalid_error(format!("the header {name} is not UTF-8"))),
    };
    headers.iter().filter(is_forwarded).map(convert_header).collect()
}

/// Returns `fields`, or why a service may not send them.
pub(super) fn filter_response_headers(fields: &[(String, String)], has_own_origin: bool) -> Result<HeaderMap, String> {
    let total_bytes: usize = fields.iter().map(|(name, value)| name.len() + value.len()).sum();
    if fields.len() > MAX_RESPONSE_HEADER_COUNT || total_bytes > MAX_RESPONSE_HEADER_BYTES {
        return Err(format!(
            "it exceeds {MAX_RESPONSE_HEADER_COUNT} headers or {MAX_RESPONSE_HEADER_BYTES} bytes of them"
        ));
    }
    let mut headers = HeaderMap::with_capacity(fields.len() + 8);
    for (name, value) in fields {
        let name = HeaderName::try_from(name).map_err(|_| format!("{name:?} is not the name of a header"))?;
        let is_extension =
            |name: &str| name.starts_with("x-") && !PROXY_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
        match name.as_str() {
            name if RESPONSE_HEADERS.contains(&name) || is_extension(name) => {}
            "www-authenticate" if is_bearer_challenge(value) => {}
            name if !ORIGIN_HEADERS.contains(&name) => return Err(format!("a service cannot set the header {name}")),
            name if !has_own_origin => return Err(format!("the header {name} needs the service's own origin")),
            "set-cookie" if has_domain_attribute(value) => return Err("a cookie cannot have a Domain".into()),
            _ => {}
        }
        let value = HeaderValue::from_bytes(value.as_bytes())
            .map_err(|_| format!("the header {name} has a control character"))?;
        headers.append(name, value);
    }
    Ok(headers)
}

/// Returns whether `value` has no challenge but one for a bearer token, for which a browser neither asks nor keeps a credential.
fn is_bearer_challenge(value: &str) -> bool {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let elements = Vec::from_iter(value.split(|character| {
        is_quoted ^= character == '"' && !is_escaped;
        is_escaped = is_quoted && character == '\\' && !is_escaped;
        character == ',' && !is_quoted
    }));
    let mut first_words = elements.iter().map(|element| element.split_ascii_whitespace().next().unwrap_or_default());
    !is_quoted
        && first_words.next().is_some_and(|scheme| scheme.eq_ignore_ascii_case("bearer"))
        && first_words.all(|parameter| parameter.contains('='))
}

fn has_domain_attribute(cookie: &str) -> bool {
    let mut attributes = cookie.split(';').skip(1).filter_map(|attribute| attribute.split('=').next());
    attributes.any(|name| name.trim().eq_ignore_ascii_case("domain"))
}

/// Completes every response, errors included. On the origin of the gateway, the sandbox gives a page an opaque origin. A browser
/// enforces all policies, so one of the service cannot lift it.
pub(super) fn add_gateway_headers(headers: &mut HeaderMap, has_own_origin: bool) {
    let cache_control = if headers.contains_key(header::ETAG) { "no-cache" } else { "no-store" };
    if !headers.contains_key(header::EXPIRES) {
        headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static(cache_control));
    }
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    if has_own_origin {
        // Sibling hosts could otherwise share an origin through `document.domain`.
        headers.insert("origin-agent-cluster", HeaderValue::from_static("?1"));
    } else {
        headers.append(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("sandbox"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn service_sets_no_header_that_reaches_beyond_its_origin() {
        for (name, value, is_allowed_in_sandbox, is_allowed_on_own_origin) in [
            ("Content-Type", "text/html", true, true),
            ("x-hook-secret", "a", true, true),
            ("set-cookie", "domain=1; Path=/", false, true),
            ("set-cookie", "a=1;\tDOMAIN =example", false, false),
            ("service-worker-allowed", "/", false, true),
            ("clear-site-data", "\"cookies\"", false, false),
            ("strict-transport-security", "max-age=0", false, false),
            ("alt-svc", "h2=\":1\"", false, false),
            ("X-Accel-Redirect", "/private", false, false),
            ("x-envoy-immediate-health-check-fail", "1", false, false),
            ("content-disposition", "attachment; filename=\"résumé.txt\"", true, true),
            ("content-location", "/a", true, true),
            ("www-authenticate", "Bearer", true, true),
            ("www-authenticate", "bearer realm=\"a, \\\" b\", error=invalid_token", true, true),
            ("www-authenticate", "Basic realm=\"a\"", false, true),
            ("www-authenticate", "Bearer realm=\"a\", Basic realm=\"b\"", false, true),
            ("www-authenticate", "Bearer realm=\"\\\\\", Negotiate", false, true),
            ("www-authenticate", "Bearer realm=\"a, Basic", false, true),
            ("content-length", "1", false, false),
            ("transfer-encoding", "chunked", false, false),
            ("location", "/\r\nset-cookie: a=1", false, false),
            ("x-a b", "1", false, false),
        ] {
            let is_allowed =
                |has_own_origin| filter_response_headers(&[(name.into(), value.into())], has_own_origin).is_ok();
            assert_eq!(
                [false, true].map(is_allowed),
                [is_allowed_in_sandbox, is_allowed_on_own_origin],
                "{name}: {value}"
            );
        }
    }
}
