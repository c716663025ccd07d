//! The configuration, and single attempts against a server of the test on the loopback interface.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::IntoResponse;
use ssc_sdk::codec::{self, Destination, ValueSource};
use ssc_sdk::{HttpRequest, HttpResponse};
use ssc_types::{AttemptResult, ExternalCallId, LeasedCall, MAX_EXTERNAL_PAYLOAD_BYTES};
use ssc_worker::{Endpoint, load_endpoints};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

const SECRET: &str = "dummy-secret";

fn load_endpoint(url: &str, settings: &str) -> anyhow::Result<Endpoint> {
    let directory = tempfile::tempdir()?;
    std::fs::write(directory.path().join("secret"), format!("{SECRET}\n"))?;
    std::fs::write(directory.path().join("marked"), format!("\u{feff}{SECRET}\r\n"))?;
    std::fs::write(directory.path().join("lines"), format!("{SECRET}\n{SECRET}"))?;
    let path = directory.path().join("worker.toml");
    std::fs::write(&path, format!("[endpoints.cards]\nurl = {url:?}\nservices = ['dev/shop']\n{settings}"))?;
    Ok(load_endpoints(&path)?.remove(0))
}

type ReceivedRequest = (Method, Uri, HeaderMap, Bytes);

struct Fixture {
    endpoint: Endpoint,
    requests: Arc<Mutex<Vec<ReceivedRequest>>>,
}

impl Fixture {
    /// The last segment of a path is the status of its response, `large` or `hang`.
    async fn start() -> Self {
        let (listener, requests) =
            (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<Mutex<Vec<_>>>::default());
        let url = format!("http://{}/v1/", listener.local_addr().unwrap());
        let received = requests.clone();
        let handle_request = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
            received.lock().unwrap().push((method, uri.clone(), headers, body));
            match uri.path().rsplit('/').next().unwrap() {
                "large" => vec![0; MAX_EXTERNAL_PAYLOAD_BYTES].into_response(),
                "hang" => std::future::pending().await,
                status => {
                    let headers = [("location", "/v1/200"), ("retry-after", "30")];
                    (status.parse::<StatusCode>().unwrap(), headers, "body").into_response()
                }
            }
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());
        let settings = "headers.authorization = { text = 'Bearer ', file = 'secret' }";
        Self { endpoint: load_endpoint(&url, settings).unwrap(), requests }
    }

    async fn send_request(&self, request: &HttpRequest, remaining_ms: u64) -> AttemptResult {
        send_request(&self.endpoint, request, remaining_ms).await
    }
}

async fn send_request(endpoint: &Endpoint, request: &HttpRequest, remaining_ms: u64) -> AttemptResult {
    let request = codec::encode(request, Destination::Argument).unwrap().into();
    endpoint.send_call(&LeasedCall { id: ExternalCallId([0xab; 16]), lease_number: 1, remaining_ms, request }).await
}

/// Starts a server for requests without a body, and returns its origin. `respond` gets the index of the connection and the
/// head of the request, and returns the bytes of the response.
async fn start_raw_server<F: Future<Output = String> + Send>(
    respond: impl Fn(usize, String) -> F + Clone + Send + 'static,
) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let origin = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        for index in 0.. {
            let (mut stream, respond) = (BufReader::new(listener.accept().await.unwrap().0), respond.clone());
            tokio::spawn(async move {
                let mut head = String::new();
                while let Ok(1..) = stream.read_line(&mut head).await {
                    if head.ends_with("\r\n\r\n") {
                        let response = respond(index, std::mem::take(&mut head));
                        let _ = stream.write_all(response.await.as_bytes()).await;
                    }
                }
            });
        }
    });
    origin
}

fn build_response(status: u16, headers: &str, body: &str) -> String {
    format!("HTTP/1.1 {status} Status\r\n{headers}content-length: {}\r\n\r\n{body}", body.len())
}

fn decode_response(result: AttemptResult) -> HttpResponse {
    let AttemptResult::Response(response) = result else { panic!("expected a response, got {result:?}") };
    codec::decode(&response, ValueSource::Service).unwrap()
}

/// Returns the result of an attempt that gets the bytes `response`.
async fn receive_response(response: String) -> AttemptResult {
    let origin = start_raw_server(move |_, _| std::future::ready(response.clone())).await;
    send_request(&load_endpoint(&origin, "").unwrap(), &HttpRequest::new("POST", "/"), 60_000).await
}

#[tokio::test]
async fn response_is_returned_with_any_head_within_the_limits() {
    let label = String::from_iter((0..800).filter_map(|index| char::from_u32(0x4e00 + 7 * index)));
    for (status, headers, expected_count) in [
        (303, format!("location: https://{label}.invalid/done\r\n"), 2),
        (200, "set-cookie: a=1\r\n".repeat(9_999), 10_000),
        (200, format!("x-note: {}\r\n", "a".repeat(500_000)), 2),
        (200, "x-note: first\r\n second\r\n".into(), 2),
    ] {
        let response = decode_response(receive_response(build_response(status, &headers, "")).await);
        assert_eq!((response.status, response.headers.len()), (status, expected_count));
    }
}

#[tokio::test]
async fn invalid_response_is_final_and_counts_as_sent() {
    for response in [
        build_response(200, &"set-cookie: a=1\r\n".repeat(10_000), ""),
        build_response(200, &format!("x-note: {}\r\n", "a".repeat(8 * MAX_EXTERNAL_PAYLOAD_BYTES)), ""),
    ] {
        let result = receive_response(response).await;
        assert!(matches!(result, AttemptResult::InvalidResponse(_)), "{result:?}");
    }
}

#[tokio::test]
async fn syntax_error_in_a_response_is_retried() {
    for response in [
        format!("{{}}{}", build_response(200, "", "after the stray bytes of an earlier response")),
        build_response(503, "no header\r\n", ""),
        build_response(200, "content-length: 1\r\n", ""),
        "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\nno size\r\n".into(),
        "no status line\r\n\r\n".into(),
    ] {
        let result = receive_response(response).await;
        assert!(matches!(result, AttemptResult::Retry { .. }), "{result:?}");
    }
}

#[tokio::test]
async fn server_gets_exactly_the_named_target_and_a_secret_without_its_byte_order_mark() {
    let origin = start_raw_server(async |_, head: String| build_response(200, "", &head)).await;
    for (base, target, expected_target) in [
        ("/v1", "/files/2027\\report", "/v1/files/2027%5Creport"),
        ("/v1", "/files//.profile/a%2Fb/", "/v1/files//.profile/a%2Fb/"),
        ("/v1", "/search?name='é'&a=%2e#b", "/v1/search?name='%C3%A9'&a=%2e%23b"),
        ("/v1", "/quotes/^GSPC", "/v1/quotes/%5EGSPC"),
        ("/hooks/token", "", "/hooks/token"),
        ("/hooks/token", "?a=1", "/hooks/token?a=1"),
        ("/hooks/token", "/", "/hooks/token/"),
        ("/hooks/", "", "/hooks/"),
        ("", "", "/"),
    ] {
        let endpoint = load_endpoint(&format!("{origin}{base}"), "headers.x-key = { file = 'marked' }").unwrap();
        let response = decode_response(send_request(&endpoint, &HttpRequest::new("DELETE", target), 60_000).await);
        let head = String::from_utf8(response.body.0).unwrap();
        assert!(head.starts_with(&format!("DELETE {expected_target} HTTP/1.1\r\n")), "{head}");
        assert!(head.contains(&format!("x-key: {SECRET}\r\n")), "{head}");
    }
}

#[tokio::test]
async fn attempt_after_a_timeout_uses_no_earlier_connection() {
    const CONNECTION_COUNT: usize = 4;
    let (barrier, request_count) =
        (Arc::new(tokio::sync::Barrier::new(CONNECTION_COUNT)), Arc::new(AtomicUsize::new(0)));
    // The first connections answer one request each, and then hang.
    let origin = start_raw_server(move |connection_index, _| {
        let (barrier, request_index) = (barrier.clone(), request_count.fetch_add(1, Ordering::Relaxed));
        async move {
            if request_index < CONNECTION_COUNT {
                barrier.wait().await;
            } else if connection_index < CONNECTION_COUNT {
                std::future::pending::<()>().await;
            }
            build_response(200, "", "")
        }
    });
    let (endpoint, request) = (load_endpoint(&origin.await, "").unwrap(), HttpRequest::new("GET", "/"));
    futures_util::future::join_all((0..CONNECTION_COUNT).map(|_| send_request(&endpoint, &request, 60_000))).await;
    let result = send_request(&endpoint, &request, 50).await;
    assert!(matches!(result, AttemptResult::Retry { .. }), "{result:?}");
    assert_eq!(decode_response(send_request(&endpoint, &request, 60_000).await).status, 200);
}

#[tokio::test]
async fn server_gets_the_request_with_the_secret_and_one_idempotency_key() {
    let fixture = Fixture::start().await;
    let request = HttpRequest::new("POST", "/charges/201?a=b c").with_header("x-note", "text").with_body("amount=5");
    for (request, expected_key) in
        [(request.clone(), "ab".repeat(16)), (request.with_header("Idempotency-Key", "own"), "own".into())]
    {
        let AttemptResult::Response(response) = fixture.send_request(&request, 60_000).await else {
            panic!("no response")
        };
        let response: HttpResponse = codec::decode(&response, ValueSource::Service).unwrap();
        assert_eq!(
            (response.status, response.get_header("retry-after"), &response.body[..]),
            (201, Some("30"), &b"body"[..])
        );
        let (method, uri, headers, body) = fixture.requests.lock().unwrap().pop().unwrap();
        assert_eq!(format!("{method} {uri} {body:?}"), r#"POST /v1/charges/201?a=b%20c b"amount=5""#);
        assert_eq!([&headers["authorization"], &headers["x-note"]], [&format!("Bearer {SECRET}"), "text"]);
        assert_eq!(Vec::from_iter(headers.get_all("idempotency-key")), [&expected_key]);
    }
}

#[tokio::test]
async fn each_attempt_is_one_request_and_only_transient_errors_are_retried() {
    let fixture = Fixture::start().await;
    for segment in ["204", "302", "307", "402", "409", "429", "500", "503", "large"] {
        let is_expected = match fixture.send_request(&HttpRequest::new("GET", &format!("/{segment}")), 60_000).await {
            AttemptResult::Response(_) => segment < "409",
            AttemptResult::Retry { delay_ms, cause } => {
                segment >= "409" && delay_ms == 30_000 && cause.contains(segment)
            }
            AttemptResult::InvalidResponse(cause) => segment == "large" && cause.contains("exceeds 524288 bytes"),
            AttemptResult::InvalidRequest(_) => false,
        };
        assert!(is_expected, "{segment}");
        assert_eq!(fixture.requests.lock().unwrap().drain(..).count(), 1, "{segment}");
    }
    let result = fixture.send_request(&HttpRequest::new("GET", "/hang"), 50).await;
    let is_timeout = |cause: &str| cause.contains("timed out") && !cause.contains("127.0.0.1");
    assert!(matches!(&result, AttemptResult::Retry { delay_ms: 100..=200, cause } if is_timeout(cause)), "{result:?}");
}

#[tokio::test]
async fn invalid_request_is_not_sent_and_names_its_cause() {
    let (fixture, request) = (Fixture::start().await, HttpRequest::new("GET", "/200"));
    let paths = [
        "200",
        "/.",
        "/200/%2E",
        "/./200",
        "/../200",
        "/a/%2e%2E/../200",
        "/..%2f200",
        "/..\\200",
        "/..;/200",
        "/.\t./200",
    ];
    let mut cases = Vec::from_iter(paths.map(|path| (HttpRequest::new("GET", path), "the path")));
    cases.extend([
        (HttpRequest::new("TRACE", "/200"), "the method"),
        (HttpRequest::new("GET", &"/200".repeat(20_000)), "uri too long"),
        (request.clone().with_header("host", "localhost"), "sets the header \"host\""),
        (request.clone().with_header("content-length", "1"), "sets the header"),
        (request.clone().with_header("Authorization", "other"), "sets the header"),
        (request.clone().with_header("x-note", "a\r\nb: c"), "invalid name or value"),
        ((0..101).fold(request, |request, _| request.with_header("x-note", "a")), "101 headers"),
    ]);
    for (request, expected_text) in cases {
        let result = fixture.send_request(&request, 60_000).await;
        assert!(matches!(&result, AttemptResult::InvalidRequest(cause) if cause.contains(expected_text)), "{result:?}");
    }
    assert_eq!(fixture.requests.lock().unwrap().len(), 0);
}

#[test]
fn invalid_configuration_names_its_cause_and_no_secret() {
    const URL: &str = "http://127.0.0.1:1";
    for (url, settings, expected_text) in [
        ("127.0.0.1", "", "endpoint cards: invalid url"),
        ("ftp://127.0.0.1:1", "", "expected http or https"),
        ("http://user:password@127.0.0.1:1", "", "put secrets into headers"),
        (URL, "timeout = 5", "unknown field `timeout`"),
        (URL, "timeout_ms = 0", "timeout_ms is 0"),
        (URL, "max_concurrency = 0", "max_concurrency is 0"),
        (URL, "ca_certificate = 'secret'", "no list of PEM certificates"),
        (URL, "headers.a = 'dummy-secret'", "worker.toml:4: invalid value, expected a table with text, env or file"),
        (URL, "headers = 'dummy-secret, expected dummy-secret'", "worker.toml:4: invalid value, expected a map"),
        (URL, "headers.a = { text = 'dummy-secret'", "worker.toml:4: "),
        (URL, "headers.a = { text = dummy-secret }", "worker.toml:4: "),
        (URL, "headers.a = { value = 'dummy-secret' }", "unknown field `value`"),
        (URL, "headers.'a: dummy-secret' = {}", "no header name"),
        ("dummy-secret:x@127.0.0.1:1", "", "expected http or https"),
        (URL, "headers.host = { text = 'localhost' }", "the worker sets it itself"),
        (URL, "headers.a = { env = 'SSC_TEST_UNSET_VARIABLE' }", "SSC_TEST_UNSET_VARIABLE is not set"),
        (URL, "headers.a = { file = 'missing' }", "header \"a\": cannot read"),
        (URL, "headers.a = { file = 'lines' }", "failed to parse header value"),
    ] {
        let message = format!("{:#}", load_endpoint(url, settings).unwrap_err());
        assert!(message.contains(expected_text) && !message.contains(SECRET), "{message}");
    }
}

#[tokio::test]
async fn server_that_fails_some_requests_keeps_its_other_connections() {
    const CONNECTION_COUNT: usize = 8;
    const ROUND_COUNT: usize = 20;
    let (barrier, connection_count) =
        (Arc::new(tokio::sync::Barrier::new(CONNECTION_COUNT)), Arc::new(AtomicUsize::new(0)));
    let count = connection_count.clone();
    let origin = start_raw_server(move |connection_index, head: String| {
        count.fetch_max(connection_index + 1, Ordering::Relaxed);
        let barrier = barrier.clone();
        async move {
            if head.starts_with("POST /fail") {
                return "no status line\r\n\r\n".into();
            }
            barrier.wait().await;
            build_response(200, "", "")
        }
    })
    .await;
    let (endpoint, request) = (load_endpoint(&origin, "").unwrap(), HttpRequest::new("POST", "/"));
    for _ in 0..ROUND_COUNT {
        let attempts = (0..CONNECTION_COUNT).map(|_| send_request(&endpoint, &request, 60_000));
        futures_util::future::join_all(attempts).await.into_iter().for_each(|result| drop(decode_response(result)));
        let result = send_request(&endpoint, &HttpRequest::new("POST", "/fail"), 60_000).await;
        assert!(matches!(result, AttemptResult::Retry { .. }), "{result:?}");
    }
    let connection_count = connection_count.load(Ordering::Relaxed);
    assert!(connection_count < CONNECTION_COUNT * ROUND_COUNT / 2, "{connection_count} connections");
}
