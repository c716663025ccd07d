//! The configuration, and single attempts against a server of the test on the loopback interface.

use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::IntoResponse;
use ssc_sdk::codec::{self, Destination, ValueSource};
use ssc_sdk::{HttpRequest, HttpResponse};
use ssc_types::{AttemptResult, ExternalCallId, LeasedCall, MAX_EXTERNAL_PAYLOAD_BYTES};
use ssc_worker::{Endpoint, load_endpoints};

const SECRET: &str = "dummy-secret";

fn load_endpoint(url: &str, settings: &str) -> anyhow::Result<Endpoint> {
    let directory = tempfile::tempdir()?;
    std::fs::write(directory.path().join("secret"), format!("{SECRET}\n"))?;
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
        let request = codec::encode(request, Destination::Argument).unwrap().into();
        self.endpoint
            .send_call(&LeasedCall { id: ExternalCallId([0xab; 16]), lease_number: 1, remaining_ms, request })
            .await
    }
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
    let paths = ["200", "", "/../200", "/a/%2e%2E/../200", "/..%2f200", "/..\\200", "/..;/200", "/.\t./200"];
    let mut cases = Vec::from_iter(paths.map(|path| (HttpRequest::new("GET", path), "the path")));
    cases.extend([
        (HttpRequest::new("TRACE", "/200"), "the method"),
        (HttpRequest::new("GET", &"/200".repeat(20_000)), "builder error"),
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
        (URL, "headers.a = 'b'", "a table with text, env or file"),
        (URL, "headers.host = { text = 'localhost' }", "the worker sets it itself"),
        (URL, "headers.a = { env = 'SSC_TEST_UNSET_VARIABLE' }", "SSC_TEST_UNSET_VARIABLE is not set"),
        (URL, "headers.a = { file = 'missing' }", "header \"a\": cannot read"),
        (URL, "headers.a = { file = 'lines' }", "failed to parse header value"),
    ] {
        let message = format!("{:#}", load_endpoint(url, settings).unwrap_err());
        assert!(message.contains(expected_text) && !message.contains(SECRET), "{message}");
    }
}
