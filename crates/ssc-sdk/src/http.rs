//! What an `#[http]` method receives and returns.
//!
//! `#[http] fn name(&self, request: HttpRequest)` answers GET and HEAD as the query [`QUERY_METHOD`]. With `&mut self` it answers
//! all other methods as the update [`UPDATE_METHOD`], whose caller is anonymous. The argument of both is one [`HttpRequest`],
//! and the reply is a `Result` with an [`HttpResponse`] in either variant.

use std::ops::Range;

use crate::{Bytes, Value};

/// The name under which a module exports its `#[http]` method with `&self`.
pub const QUERY_METHOD: &str = "__http_query";
/// The name under which a module exports its `#[http]` method with `&mut self`.
pub const UPDATE_METHOD: &str = "__http_update";
/// The most bytes of a chunked body that one query returns.
pub const MAX_CHUNK_BYTES: u64 = 512 << 10;

/// An HTTP request. Anybody can send any request, so nothing in it is authenticated.
#[derive(Clone, Debug, PartialEq, Eq, Value)]
#[value(array)]
pub struct HttpRequest {
    /// For example `POST`. A HEAD request arrives as `GET`.
    pub method: String,
    /// The path within the service. It starts with a slash and is not percent-decoded.
    pub path: String,
    /// The text after the question mark. It is not percent-decoded.
    pub query: String,
    /// Names in lowercase, and values.
    pub headers: Vec<(String, String)>,
    /// The body as it was sent.
    pub body: Bytes,
    /// The start and the end of the bytes that [`HttpResponse::with_chunks`] returns.
    chunk_range: (u64, u64),
}

impl HttpRequest {
    /// Returns a request without headers and body. `target` is the path, optionally followed by `?` and the query.
    pub fn new(method: &str, target: &str) -> Self {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let (method, path, query) = (method.into(), path.into(), query.into());
        Self { method, path, query, headers: Vec::new(), body: Bytes::default(), chunk_range: (0, MAX_CHUNK_BYTES) }
    }

    /// Appends a header.
    pub fn with_header(mut self, name: &str, value: impl Into<String>) -> Self {
        self.headers.push((name.to_ascii_lowercase(), value.into()));
        self
    }

    /// Sets the body.
    pub fn with_body(self, body: impl Into<Vec<u8>>) -> Self {
        Self { body: Bytes(body.into()), ..self }
    }

    /// Returns the value of the first header `name`, in any case.
    pub fn get_header(&self, name: &str) -> Option<&str> {
        find_header(&self.headers, name)
    }

    /// Returns whether the request runs as a query.
    pub fn is_query(&self) -> bool {
        matches!(&*self.method, "GET" | "HEAD")
    }

    /// Asks for the first [`MAX_CHUNK_BYTES`] of `range` of a chunked body. Only a gateway needs this.
    pub fn set_chunk_range(&mut self, range: Range<u64>) {
        self.chunk_range = (range.start, range.end.min(range.start.saturating_add(MAX_CHUNK_BYTES)));
    }

    /// Returns the requested bytes of a chunked body of `total_bytes`.
    fn compute_chunk_range(&self, total_bytes: u64) -> Range<u64> {
        let (start, end) = self.chunk_range;
        let start = start.min(total_bytes);
        start..end.clamp(start, total_bytes.min(start.saturating_add(MAX_CHUNK_BYTES)))
    }
}

/// An HTTP response. For status 200 of a GET, the gateway evaluates `Range` and the conditions on its `ETag`.
#[derive(Clone, Debug, PartialEq, Eq, Value)]
#[value(array)]
pub struct HttpResponse {
    /// From 200 to 599.
    pub status: u16,
    /// Names and values.
    pub headers: Vec<(String, String)>,
    /// The whole body, or the requested bytes of a chunked one.
    pub body: Bytes,
    /// The size of a chunked body.
    total_bytes: Option<u64>,
}

/// Why a response is not a part of the body that its reader expects.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChunkError {
    /// Its parts could not be told from those of another body.
    #[error("a chunked body needs status 200 and a strong ETag, in the response to a GET")]
    Unidentified,
    /// The resource has changed since the first chunk.
    #[error("the status, the ETag or the size has changed since the first chunk")]
    Changed,
    /// The service has returned other bytes than the requested ones.
    #[error("expected a chunk of {expected_bytes} bytes, found {actual_bytes}")]
    WrongSize {
        /// The size of the requested range.
        expected_bytes: u64,
        /// The size of the chunk.
        actual_bytes: u64,
    },
}

impl HttpResponse {
    /// Returns a response without headers and body.
    pub fn new(status: u16) -> Self {
        Self { status, headers: Vec::new(), body: Bytes::default(), total_bytes: None }
    }

    /// Appends a header.
    pub fn with_header(mut self, name: &str, value: impl Into<String>) -> Self {
        self.headers.push((name.to_ascii_lowercase(), value.into()));
        self
    }

    /// Appends the header `ETag` with `tag` in quotes. The same tag must always mean the same body at this URL.
    pub fn with_etag(self, tag: &str) -> Self {
        self.with_header("etag", ["\"", tag, "\""].concat())
    }

    /// Sets the body. The whole response has at most 1 MiB.
    pub fn with_body(self, body: impl Into<Vec<u8>>) -> Self {
        Self { body: Bytes(body.into()), total_bytes: None, ..self }
    }

    /// Sets a body of `total_bytes`, which may exceed 1 MiB. The response also needs [`Self::with_etag`].
    ///
    /// `read_chunk(index)` returns the `chunk_bytes` from `index * chunk_bytes` on, or the remaining ones. It is called only for
    /// the part that `request` asks for, and the gateway repeats the request for the other parts.
    ///
    /// # Panics
    ///
    /// If a chunk has another size.
    pub fn with_chunks(
        self,
        request: &HttpRequest,
        total_bytes: u64,
        chunk_bytes: u64,
        mut read_chunk: impl FnMut(u64) -> Bytes,
    ) -> Self {
        let range = request.compute_chunk_range(total_bytes);
        let (mut body, mut offset) = (Vec::with_capacity((range.end - range.start) as usize), range.start);
        while offset < range.end {
            let (index, start) = (offset / chunk_bytes, offset - offset % chunk_bytes);
            let (chunk, expected_bytes) = (read_chunk(index), chunk_bytes.min(total_bytes - start));
            assert!(
                chunk.len() as u64 == expected_bytes,
                "chunk {index} has {} bytes; expected {expected_bytes}",
                chunk.len()
            );
            let end = range.end.min(start + expected_bytes);
            body.extend_from_slice(&chunk[(offset - start) as usize..(end - start) as usize]);
            offset = end;
        }
        Self { body: Bytes(body), total_bytes: Some(total_bytes), ..self }
    }

    /// Returns the value of the first header `name`, in any case.
    pub fn get_header(&self, name: &str) -> Option<&str> {
        find_header(&self.headers, name)
    }

    /// Returns the size of the whole body.
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.unwrap_or(self.body.len() as u64)
    }

    /// Returns which bytes of the whole body this response to `request` has. Only a gateway needs this.
    pub fn locate_body(&self, request: &HttpRequest) -> Result<Range<u64>, ChunkError> {
        let actual_bytes = self.body.len() as u64;
        let Some(total_bytes) = self.total_bytes else { return Ok(0..actual_bytes) };
        if !request.is_query() || self.status != 200 || !self.get_header("etag").is_some_and(|tag| tag.starts_with('"'))
        {
            return Err(ChunkError::Unidentified);
        }
        let range = request.compute_chunk_range(total_bytes);
        match range.end - range.start {
            expected_bytes if expected_bytes != actual_bytes => {
                Err(ChunkError::WrongSize { expected_bytes, actual_bytes })
            }
            _ => Ok(range),
        }
    }

    /// Returns the bytes of `next`, the response to `request`, if they belong to the same chunked body as this response. Only a
    /// gateway needs this.
    pub fn accept_chunk(&self, request: &HttpRequest, next: Self) -> Result<Bytes, ChunkError> {
        let is_same_body = next.total_bytes == self.total_bytes && next.get_header("etag") == self.get_header("etag");
        if !is_same_body || next.status != self.status {
            return Err(ChunkError::Changed);
        }
        next.locate_body(request).map(|_| next.body)
    }
}

fn find_header<'a>(headers: &'a [(String, String)], name: &str) -> Option<&'a str> {
    headers.iter().find(|(other, _)| other.eq_ignore_ascii_case(name)).map(|(_, value)| value.as_str())
}

/// The reply of [`QUERY_METHOD`] and [`UPDATE_METHOD`]. As in any method, an `Err` discards the first transaction.
pub type HttpResult = Result<HttpResponse, HttpResponse>;

/// The return type of an `#[http]` method.
#[diagnostic::on_unimplemented(
    message = "an #[http] method returns `HttpResponse`, or `Result<HttpResponse, E>` where `E` converts into `HttpResponse`"
)]
pub trait IntoHttpResult {
    /// Returns the reply of the method.
    fn into_http_result(self) -> HttpResult;
}

impl IntoHttpResult for HttpResponse {
    fn into_http_result(self) -> HttpResult {
        Ok(self)
    }
}

impl<E: Into<HttpResponse>> IntoHttpResult for Result<HttpResponse, E> {
    fn into_http_result(self) -> HttpResult {
        self.map_err(Into::into)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn serve_body(request: &HttpRequest, tag: &str, body: &[u8], chunk_bytes: usize) -> HttpResponse {
        let read_chunk = |index| body.chunks(chunk_bytes).nth(index as usize).unwrap().into();
        HttpResponse::new(200).with_etag(tag).with_chunks(request, body.len() as u64, chunk_bytes as u64, read_chunk)
    }

    proptest! {
        #[test]
        fn response_has_exactly_the_requested_bytes(
            body in prop::collection::vec(any::<u8>(), 0..200),
            chunk_bytes in 1..64usize,
            range in (0..300u64, prop_oneof![0..300u64, Just(u64::MAX)]),
        ) {
            let request = HttpRequest { chunk_range: range, ..HttpRequest::new("GET", "/") };
            let response = serve_body(&request, "a", &body, chunk_bytes);
            let expected = Vec::from_iter((0..).zip(&body).filter(|(index, _)| (range.0..range.1).contains(index)).map(|(_, byte)| *byte));
            prop_assert_eq!(response.locate_body(&request).unwrap().count(), expected.len());
            prop_assert_eq!(response.body.0, expected);
        }
    }

    #[test]
    fn chunk_of_another_body_is_refused() {
        let request = HttpRequest::new("GET", "/");
        let first = serve_body(&request, "a", b"abc", 2);
        assert_eq!(first.accept_chunk(&request, first.clone()).unwrap().0, b"abc");
        for other in [
            serve_body(&request, "b", b"abc", 2),
            serve_body(&request, "a", b"abcd", 2),
            first.clone().with_body("abc"),
            HttpResponse { status: 404, ..first.clone() },
        ] {
            assert_eq!(first.accept_chunk(&request, other), Err(ChunkError::Changed));
        }
        let truncated = HttpResponse { body: Bytes(vec![0]), ..first.clone() };
        assert_eq!(
            first.accept_chunk(&request, truncated),
            Err(ChunkError::WrongSize { expected_bytes: 3, actual_bytes: 1 })
        );
        assert_eq!(first.locate_body(&HttpRequest::new("POST", "/")), Err(ChunkError::Unidentified));
        let weak = HttpResponse { headers: vec![("etag".into(), "W/\"a\"".into())], ..first };
        assert_eq!(weak.locate_body(&request), Err(ChunkError::Unidentified));
    }
}
