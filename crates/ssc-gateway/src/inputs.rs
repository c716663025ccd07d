//! What each route takes. Any other input is refused with its name, because a response that ignored it would answer another
//! request. Headers that belong to browsers and proxies, such as `Cookie` and `Authorization`, are not inputs.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, header};
use axum::middleware::Next;
use axum::response::Response;
use mime::Mime;

use crate::body::read_body;
use crate::error::HttpError;
use crate::routes::{ClientAddress, Context, build_invalid_error};

pub(crate) const BINARY_TYPE: &str = "application/octet-stream";
pub(crate) const EVENT_STREAM_TYPE: &str = "text/event-stream";
pub(crate) const JSON_TYPE: &str = "application/json";
pub(crate) const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
/// HTTP clients send these types for any body whose type their user has not set.
const DEFAULT_BODY_TYPES: [&str; 3] = [BINARY_TYPE, "application/x-www-form-urlencoded", "text/plain"];

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum BodyFormat {
    #[default]
    Empty,
    Json,
    Binary,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct RouteInputs {
    /// The names of the parameters in the URL.
    pub(crate) parameters: &'static [&'static str],
    pub(crate) body: BodyFormat,
    pub(crate) takes_last_event_id: bool,
    /// The types among which `Accept` selects, with the default first.
    pub(crate) response_types: &'static [&'static str],
}

/// The type that the client prefers among [`RouteInputs::response_types`].
#[derive(Clone, Copy)]
pub(crate) struct ResponseType(pub(crate) &'static str);

pub(crate) async fn check_inputs(
    State((context, inputs)): State<(Arc<Context>, RouteInputs)>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let (mut head, mut body) = request.into_parts();
    inputs.check_parameters(head.uri.query().unwrap_or_default())?;
    inputs.check_headers(&head.headers)?;
    check_transfer_coding(&head.headers)?;
    if !inputs.response_types.is_empty() {
        head.extensions.insert(inputs.select_response_type(&head.headers)?);
    }
    if inputs.body == BodyFormat::Empty {
        if !read_body(std::mem::take::<Body>(&mut body), &context, address).await?.bytes.is_empty() {
            return Err(build_invalid_error("the route takes no body"));
        }
    } else if !body.is_end_stream() {
        inputs.check_body_headers(&head.headers)?;
    }
    Ok(next.run(Request::from_parts(head, body)).await)
}

impl RouteInputs {
    fn check_parameters(&self, query: &str) -> Result<(), HttpError> {
        let mut names = BTreeSet::new();
        for (name, _) in url::form_urlencoded::parse(query.as_bytes()) {
            if !self.parameters.contains(&&*name) {
                let remedy = match (self.parameters, self.body) {
                    ([], BodyFormat::Json) => "send the parameters as the JSON body of a POST request".into(),
                    ([], _) => "the route takes none".into(),
                    (parameters, _) => format!("the route takes {}", parameters.join(" and ")),
                };
                return Err(build_invalid_error(format!("unknown URL parameter {name:?}; {remedy}")));
            }
            if let Some(name) = names.replace(name) {
                return Err(build_invalid_error(format!("duplicate URL parameter {name:?}")));
            }
        }
        Ok(())
    }

    fn check_headers(&self, headers: &HeaderMap) -> Result<(), HttpError> {
        if let Some(name) = ["Idempotency-Key", "X-Idempotency-Key"].iter().find(|name| headers.contains_key(**name)) {
            return Err(build_invalid_error(format!(
                "the header {name} is not supported; an idempotency key is a part of a signed update"
            )));
        }
        match (headers.get_all(LAST_EVENT_ID).iter().count(), self.takes_last_event_id) {
            (0, _) | (1, true) => Ok(()),
            (_, true) => Err(build_invalid_error("duplicate header Last-Event-ID")),
            (_, false) => Err(build_invalid_error("only /v1/events takes the header Last-Event-ID")),
        }
    }

    fn check_body_headers(&self, headers: &HeaderMap) -> Result<(), HttpError> {
        let find_invalid_value = |name, is_valid: &dyn Fn(&str) -> bool| {
            headers.get_all::<HeaderName>(name).iter().find(|value| !value.to_str().is_ok_and(is_valid))
        };
        let is_identity = |text: &str| text.is_empty() || text.eq_ignore_ascii_case("identity");
        if let Some(value) = find_invalid_value(header::CONTENT_ENCODING, &is_identity) {
            return Err(build_invalid_error(format!("unsupported Content-Encoding {value:?}; expected none")));
        }
        let expected_type = if self.body == BodyFormat::Json { JSON_TYPE } else { BINARY_TYPE };
        let is_expected = |media_type: Mime| {
            let name = if media_type.suffix() == Some(mime::JSON) { JSON_TYPE } else { media_type.essence_str() };
            name == expected_type || DEFAULT_BODY_TYPES.contains(&name)
        };
        let is_valid = |text: &str| text.is_empty() || parse_media_type(text).is_some_and(is_expected);
        match find_invalid_value(header::CONTENT_TYPE, &is_valid) {
            Some(value) => {
                Err(build_invalid_error(format!("unsupported Content-Type {value:?}; expected {expected_type}")))
            }
            None => Ok(()),
        }
    }

    fn select_response_type(&self, headers: &HeaderMap) -> Result<ResponseType, HttpError> {
        let qualities = self.response_types.iter().rev().map(|name| (compute_quality(headers, name), name));
        match qualities.max_by(|left, right| left.0.total_cmp(&right.0)) {
            Some((quality, name)) if quality > 0.0 => Ok(ResponseType(name)),
            _ => Err(build_invalid_error(format!("the header Accept must allow {}", self.response_types.join(" or ")))),
        }
    }
}

/// hyper decodes only `chunked`, and passes a body that has further codings.
pub(crate) fn check_transfer_coding(headers: &HeaderMap) -> Result<(), HttpError> {
    let mut values = headers.get_all(header::TRANSFER_ENCODING).iter().rev().enumerate();
    match values.find(|(index, value)| *index > 0 || !value.as_bytes().eq_ignore_ascii_case(b"chunked")) {
        Some((_, value)) => Err(HttpError::TransferCoding(value.clone())),
        None => Ok(()),
    }
}

/// Refuses a JSON `body` whose declared character set gives it another meaning than UTF-8 does.
pub(crate) fn check_charset(headers: &HeaderMap, body: &[u8]) -> Result<(), HttpError> {
    for media_type in iter_media_types(headers, header::CONTENT_TYPE) {
        if let Some(charset) = media_type.get_param(mime::CHARSET)
            && !(charset == mime::UTF_8 || charset == "utf8" || body.is_ascii())
        {
            return Err(build_invalid_error(format!("unsupported charset {charset} in Content-Type; expected utf-8")));
        }
    }
    Ok(())
}

/// HTTP allows whitespace before a semicolon, and the parser of `mime` does not.
fn parse_media_type(text: &str) -> Option<Mime> {
    text.replace([' ', '\t'], "").parse().ok()
}

pub(crate) fn iter_media_types(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = Mime> {
    let values = headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).filter_map(parse_media_type)
}

/// Returns the weight of the most specific range in `Accept` that contains the type `name` (RFC 9110, section 12.5.1).
/// A type that is named gets a little more, below the resolution of weights, so that it wins against `*/*`.
fn compute_quality(headers: &HeaderMap, name: &str) -> f32 {
    let mut ranges = iter_media_types(headers, header::ACCEPT).peekable();
    if ranges.peek().is_none() {
        return 1.0;
    }
    let patterns = ["*/*", &format!("{}/*", name.split('/').next().unwrap_or_default()), name];
    let matches = ranges.filter_map(|range| {
        let specificity = patterns.iter().position(|pattern| *pattern == range.essence_str())?;
        Some((specificity, range.get_param("q").and_then(|weight| weight.as_str().parse().ok()).unwrap_or(1.0)))
    });
    let best_match = matches.max_by_key(|(specificity, _)| *specificity);
    best_match.map_or(0.0, |(specificity, weight)| weight * (1.0 + specificity as f32 / 10_000.0))
}
