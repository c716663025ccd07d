//! Conditional and range requests (RFC 9110, sections 13 and 14). Only an `ETag` validates; a date never does, because a
//! body can change twice in one second.

use std::ops::Range;

use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use headers::{
    AcceptRanges, ContentRange, ETag, HeaderMapExt, IfMatch, IfNoneMatch, IfRange, IfUnmodifiedSince, LastModified,
};

#[derive(Clone, Copy)]
enum ByteRange {
    /// The first byte and the exclusive end.
    From(u64, u64),
    /// The number of last bytes.
    Suffix(u64),
}

/// A server may ignore a `Range`, so anything but one range of bytes gets the whole body.
fn parse_range(value: &HeaderValue) -> Option<ByteRange> {
    let (unit, range) = value.to_str().ok()?.split_once('=')?;
    let parse_offset = |text: &str| {
        let is_number = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        is_number.then(|| text.parse().unwrap_or(u64::MAX))
    };
    match range.trim().split_once('-').filter(|_| unit.eq_ignore_ascii_case("bytes"))? {
        ("", count) => parse_offset(count).map(ByteRange::Suffix),
        (first, "") => Some(ByteRange::From(parse_offset(first)?, u64::MAX)),
        (first, last) => {
            let (first, last) = (parse_offset(first)?, parse_offset(last)?);
            (first <= last).then_some(ByteRange::From(first, last.saturating_add(1)))
        }
    }
}

/// What a GET or a HEAD asks for.
pub(super) struct Conditions {
    if_match: Option<IfMatch>,
    if_none_match: Option<IfNoneMatch>,
    if_range: Option<IfRange>,
    if_unmodified_since: Option<IfUnmodifiedSince>,
    range: Option<ByteRange>,
}

impl Conditions {
    pub(super) fn parse(headers: &HeaderMap) -> Self {
        // The library decodes an absent list as an empty one.
        let if_match = headers.contains_key(header::IF_MATCH).then(|| headers.typed_get()).flatten();
        let if_none_match = headers.contains_key(header::IF_NONE_MATCH).then(|| headers.typed_get()).flatten();
        let if_range = headers.typed_get();
        let depends_on_date = if_match.is_none() && headers.contains_key(header::IF_UNMODIFIED_SINCE);
        let if_unmodified_since = headers.typed_get().filter(|_| depends_on_date);
        let is_range_usable = if_range.is_some() == headers.contains_key(header::IF_RANGE) && !depends_on_date;
        let range = headers.get(header::RANGE).filter(|_| is_range_usable).and_then(parse_range);
        Self { if_match, if_none_match, if_range, if_unmodified_since, range }
    }

    /// Returns the bytes that the response will probably need. A revalidation usually needs none.
    pub(super) fn predict_range(&self) -> Range<u64> {
        match self.range {
            _ if self.if_none_match.is_some() => 0..0,
            Some(ByteRange::From(start, end)) => start..end,
            Some(ByteRange::Suffix(_)) => 0..0,
            None => 0..u64::MAX,
        }
    }

    /// Returns the status and the bytes to send of a successful response with `total_bytes`, and completes its `headers`.
    pub(super) fn select_response(
        &self,
        headers: &mut HeaderMap,
        total_bytes: u64,
        takes_range: bool,
    ) -> (StatusCode, Range<u64>) {
        let (etag, last_modified) = (headers.typed_get::<ETag>(), headers.typed_get::<LastModified>());
        let mut refuse = |status| {
            // A cache must not store the refusal for as long as the resource.
            for name in [header::CACHE_CONTROL, header::EXPIRES, header::ETAG, header::CONTENT_ENCODING] {
                headers.remove(name);
            }
            if status == StatusCode::RANGE_NOT_SATISFIABLE {
                headers.typed_insert(ContentRange::unsatisfied_bytes(total_bytes));
            }
            (status, 0..0)
        };
        if let Some(condition) = &self.if_match
            && !etag.as_ref().map_or(condition.is_any(), |etag| condition.precondition_passes(etag))
        {
            return refuse(StatusCode::PRECONDITION_FAILED);
        }
        if let Some((condition, time)) = self.if_unmodified_since.zip(last_modified)
            && !condition.precondition_passes(time.into())
        {
            return refuse(StatusCode::PRECONDITION_FAILED);
        }
        if let Some(condition) = &self.if_none_match
            && etag.as_ref().map_or(*condition == IfNoneMatch::any(), |etag| !condition.precondition_passes(etag))
        {
            return (StatusCode::NOT_MODIFIED, 0..0);
        }
        let is_modified = self.if_range.as_ref().is_some_and(|condition| condition.is_modified(etag.as_ref(), None));
        let range = match self.range.filter(|_| takes_range && !is_modified && total_bytes > 0) {
            None => {
                headers.typed_insert(AcceptRanges::bytes());
                return (StatusCode::OK, 0..total_bytes);
            }
            Some(ByteRange::From(start, end)) => start..end.min(total_bytes),
            Some(ByteRange::Suffix(count)) => total_bytes.saturating_sub(count)..total_bytes,
        };
        if range.is_empty() {
            return refuse(StatusCode::RANGE_NOT_SATISFIABLE);
        }
        headers.typed_insert(ContentRange::bytes(range.clone(), total_bytes).expect("the range is not empty"));
        (StatusCode::PARTIAL_CONTENT, range)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conditions_select_the_status_and_the_bytes() {
        for (lines, expected_status, expected_range) in [
            ("", 200, 0..10),
            ("range: bytes=2-4", 206, 2..5),
            ("range: bytes=2-", 206, 2..10),
            ("range: bytes=9-99999999999999999999999", 206, 9..10),
            ("range: bytes=-3", 206, 7..10),
            ("range: bytes=-30", 206, 0..10),
            ("range: bytes=-0", 416, 0..0),
            ("range: bytes=10-", 416, 0..0),
            ("range: bytes=4-2", 200, 0..10),
            ("range: bytes=+1-2", 200, 0..10),
            ("range: bytes=0-1,4-5", 200, 0..10),
            ("range: lines=0-1", 200, 0..10),
            ("range: bytes=2-4\nif-range: \"a\"", 206, 2..5),
            ("range: bytes=2-4\nif-range: \"b\"", 200, 0..10),
            ("range: bytes=2-4\nif-range: W/\"a\"", 200, 0..10),
            ("range: bytes=2-4\nif-range: malformed", 200, 0..10),
            ("range: bytes=2-4\nif-range: Sat, 29 Oct 1994 19:43:31 GMT", 200, 0..10),
            ("if-none-match: \"b\", W/\"a\"\nrange: bytes=2-4", 304, 0..0),
            ("if-none-match: *", 304, 0..0),
            ("if-none-match: \"b\"", 200, 0..10),
            ("if-match: \"a\"", 200, 0..10),
            ("if-match: \"b\"", 412, 0..0),
            ("range: bytes=2-\nif-unmodified-since: Sat, 29 Oct 1994 19:43:30 GMT", 412, 0..0),
            ("range: bytes=2-\nif-unmodified-since: Sat, 29 Oct 1994 19:43:31 GMT", 200, 0..10),
            ("range: bytes=2-\nif-unmodified-since: malformed", 200, 0..10),
            ("range: bytes=2-\nif-unmodified-since: Sat, 29 Oct 1994 19:43:30 GMT\nif-match: \"a\"", 206, 2..10),
        ] {
            let fields = lines.lines().map(|line| line.split_once(": ").unwrap());
            let request =
                HeaderMap::from_iter(fields.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())));
            let mut headers = HeaderMap::from_iter([(header::ETAG, HeaderValue::from_static("\"a\""))]);
            headers.insert(header::LAST_MODIFIED, HeaderValue::from_static("Sat, 29 Oct 1994 19:43:31 GMT"));
            let (status, range) = Conditions::parse(&request).select_response(&mut headers, 10, true);
            assert_eq!((status.as_u16(), range), (expected_status, expected_range), "{lines}");
            if lines.contains("if-unmodified-since") && !lines.contains("if-match") {
                let response = Conditions::parse(&request).select_response(&mut HeaderMap::new(), 10, true);
                assert_eq!(response, (StatusCode::OK, 0..10), "{lines}, without Last-Modified");
            }
        }
    }
}
