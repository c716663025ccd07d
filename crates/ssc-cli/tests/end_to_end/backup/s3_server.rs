//! The part of the S3 protocol that backups use, on a loopback port. Listings have small pages, and some requests fail.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};

const ACCESS_KEY_ID: &str = "test-key";
const PAGE_LENGTH: usize = 5;
const FAILURE_INTERVAL: u64 = 23;

#[derive(Default)]
struct Bucket {
    objects: BTreeMap<String, (Bytes, SystemTime)>,
    request_count: u64,
}

impl Bucket {
    fn list_page(&self, query: &BTreeMap<String, String>) -> String {
        let objects = self
            .objects
            .iter()
            .filter(|(key, _)| key.starts_with(&query["prefix"]) && Some(*key) > query.get("continuation-token"));
        let mut page = String::new();
        for (index, (key, (bytes, time))) in objects.take(PAGE_LENGTH).enumerate() {
            let (size, time) = (bytes.len(), humantime::format_rfc3339_millis(*time));
            page +=
                &format!("<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>{time}</LastModified></Contents>");
            if index + 1 == PAGE_LENGTH {
                page += &format!("<NextContinuationToken>{key}</NextContinuationToken>");
            }
        }
        format!("<ListBucketResult>{page}</ListBucketResult>")
    }
}

async fn handle_request(
    State(bucket): State<Arc<Mutex<Bucket>>>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    Query(query): Query<BTreeMap<String, String>>,
    body: Bytes,
) -> Response {
    let (mut bucket, key) =
        (bucket.lock().unwrap(), uri.path().strip_prefix("/bucket").unwrap().trim_start_matches('/'));
    assert!(headers["authorization"].to_str().unwrap().contains(ACCESS_KEY_ID));
    bucket.request_count += 1;
    let response_headers = [("etag", "\"0\""), ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT")];
    match method {
        _ if bucket.request_count.is_multiple_of(FAILURE_INTERVAL) => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        Method::GET if key.is_empty() => bucket.list_page(&query).into_response(),
        Method::GET => bucket
            .objects
            .get(key)
            .map(|(bytes, _)| (response_headers, bytes.clone()))
            .ok_or(StatusCode::NOT_FOUND)
            .into_response(),
        Method::PUT => {
            bucket.objects.insert(key.into(), (body, SystemTime::now()));
            response_headers.into_response()
        }
        _ => {
            assert!(query.contains_key("delete"), "{method} {uri}");
            let keys =
                str::from_utf8(&body).unwrap().split("<Key>").filter_map(|part| Some(part.split_once("</Key>")?.0));
            let results = keys
                .inspect(|key| drop(bucket.objects.remove(*key)))
                .map(|key| format!("<Deleted><Key>{key}</Key></Deleted>"));
            format!("<DeleteResult>{}</DeleteResult>", String::from_iter(results)).into_response()
        }
    }
}

/// Serves `s3://bucket` on `runtime`, and returns the environment variables of a client.
pub fn start_s3_server(runtime: &tokio::runtime::Runtime) -> [(&'static str, String); 4] {
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let router =
        axum::Router::new().fallback(handle_request).layer(DefaultBodyLimit::disable()).with_state(Arc::default());
    runtime.spawn(axum::serve(listener, router).into_future());
    [
        ("AWS_ENDPOINT", &*endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID),
        ("AWS_SECRET_ACCESS_KEY", "test-secret"),
    ]
    .map(|(name, value)| (name, value.into()))
}
