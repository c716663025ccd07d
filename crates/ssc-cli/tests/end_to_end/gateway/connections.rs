//! The limits and timeouts of connections, and the refusals that an `EventSource` gets.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use rustix::process::{Signal, kill_process};

use super::{Gateway, Response};
use crate::harness::{Cluster, SSC, TEST_MODULE, build_command, wait_until};

/// Returns the head of the response in lower case, and leaves its body in `stream`.
fn fetch_head(mut stream: &TcpStream, path: &str) -> String {
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    let lines = BufReader::with_capacity(1, stream).lines().map(Result::unwrap);
    Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\n").to_lowercase()
}

fn check_health(mut stream: &TcpStream) -> String {
    let head = fetch_head(stream, "/v1/health");
    stream.read_exact(&mut [0; 3]).unwrap();
    head
}

fn wait_for_close(mut stream: &TcpStream) {
    assert_eq!(stream.read(&mut [0]).unwrap(), 0);
}

#[test]
fn event_source_gets_each_transient_error_as_a_stream() {
    let cluster = Cluster::start(1, 1);
    let path = format!("/v1/events/{}", cluster.deploy("test", 0, TEST_MODULE).name);
    let open_source = |gateway: &Gateway| {
        gateway.send_request("GET /v1/events/dev/missing", "Accept: text/event-stream\r\nLast-Event-ID: 1.7\r\n", "")
    };
    let assert_retry = |response: Response, expected_text| {
        let body = String::from_utf8_lossy(&response.body);
        assert_eq!((response.status, response.find_header("content-type")), (200, Some("text/event-stream")), "{body}");
        let texts = ["retry: ", "event: unavailable\n", "id: 1.7\n", expected_text];
        assert!(texts.iter().all(|text| body.contains(text)), "{body}");
    };

    let gateway = Gateway::start(&cluster, &["--rate-limit=1"]);
    assert_eq!(open_source(&gateway).status, 403);
    assert_retry(
        (0..1000).map(|_| open_source(&gateway)).find(|response| response.status != 403).unwrap(),
        "rate_limited",
    );

    let gateway = Gateway::start(&cluster, &["--max-connections=4"]);
    let subscribers = [(); 3].map(|()| gateway.connect());
    subscribers.iter().for_each(|stream| assert!(fetch_head(stream, &path).contains("200 ok")));
    assert_retry(open_source(&gateway), "subscribers");

    kill_process(cluster.replica_pids[0], Signal::KILL).unwrap();
    assert_retry(open_source(&Gateway::start(&cluster, &["--timeout-s=2"])), "group");
}

#[test]
fn subscribers_leave_descriptors_for_requests() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("test", 0, TEST_MODULE);
    let mut command = build_command("sh", &cluster.get_path(""));
    let gateway =
        Gateway::start_command(command.args(["-c", r#"ulimit -n 74; exec "$0" "$@" 2>gateway.log"#, SSC]), &[]);
    let is_admitted =
        |stream: &TcpStream| fetch_head(stream, &format!("/v1/events/{}", service.name)).contains("200 ok");
    let subscribers = Vec::from_iter((0..74).map(|_| gateway.connect()).filter(is_admitted));
    assert_eq!(subscribers.len(), 30);
    let response = gateway.send_request(&format!("GET /v1/query/{}/get_line_count", service.name), "", "");
    assert_eq!(response.parse_json(200)["outcome"], "replied");
    wait_until("the gateway has logged both warnings", || {
        let log = std::fs::read_to_string(cluster.get_path("gateway.log")).unwrap();
        log.contains("74 descriptors allows only 40 connections") && log.contains("maximum number of subscribers")
    });
}

#[test]
fn idle_connection_outlasts_the_timeout_of_a_head_unless_connections_are_scarce() {
    let cluster = Cluster::start(1, 1);
    let start_gateway = |option| Gateway::start(&cluster, &["--timeout-s=2", "--idle-timeout-s=3600", option]);
    let gateway = start_gateway("--rate-limit=0");
    let idle_stream = gateway.connect();
    assert!(check_health(&idle_stream).contains("keep-alive: timeout=3600"));
    let mut slow_stream = gateway.connect();
    check_health(&slow_stream);
    slow_stream.write_all(b"GET /v1/health").unwrap();
    wait_for_close(&slow_stream);
    assert!(check_health(&idle_stream).contains("200 ok"));

    let path = format!("/v1/events/{}", cluster.deploy("test", 0, TEST_MODULE).name);
    let connections = ["--max-connections=3", "--max-client-connections=3"].map(|option| {
        let gateway = start_gateway(option);
        let idle_stream = gateway.connect();
        assert!(check_health(&idle_stream).contains("keep-alive"));
        let subscribers = [(); 2].map(|()| {
            let stream = gateway.connect();
            (fetch_head(&stream, &path), stream)
        });
        assert!(subscribers[1].0.contains("connection: close"));
        (idle_stream, subscribers, gateway)
    });
    let gateway = Gateway::start(&cluster, &["--timeout-s=2", "--idle-timeout-s=1"]);
    let expiring_stream = gateway.connect();
    check_health(&expiring_stream);
    wait_for_close(&expiring_stream);
    connections.iter().for_each(|(idle_stream, ..)| wait_for_close(idle_stream));
}

#[test]
fn connection_serves_another_request_after_a_stream_unless_one_was_pipelined() {
    let cluster = Cluster::start(1, 1);
    let gateway = Gateway::start(&cluster, &[]);
    let pipelined_request = "GET /v1/health HTTP/1.1\r\nHost: localhost\r\n\r\n";
    for (index, ((version, header, suffix, is_reusable), sends_request)) in [
        ("1.1", "", "", true),
        ("1.1", "Connection: close\r\n", "", false),
        ("1.1", "", pipelined_request, false),
        ("1.1", "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n", "0\r\n\r\n", false),
        ("1.0", "", "", false),
    ]
    .into_iter()
    .flat_map(|case| [(case, false), (case, true)])
    .enumerate()
    {
        let (service, mut stream) = (cluster.deploy(&format!("test{index}"), 0, TEST_MODULE), gateway.connect());
        let request =
            format!("GET /v1/events/{} HTTP/{version}\r\nHost: localhost\r\n{header}\r\n{suffix}", service.name);
        stream.write_all(request.as_bytes()).unwrap();
        let mut text = String::new();
        let mut read_until = |pattern: &str| {
            while !text.ends_with(pattern) {
                let mut byte = [0];
                stream.read_exact(&mut byte).unwrap();
                text.push(byte[0].into());
            }
        };
        read_until("event: start");
        service.call("deny_subscribers", serde_json::json!([["Anonymous"], "secret"]));
        read_until("event: denied");
        read_until(if version == "1.0" { "\n\n" } else { "\n\n\r\n0\r\n\r\n" });
        assert_eq!(text.contains("transfer-encoding: chunked"), version == "1.1", "{text}");
        if is_reusable {
            assert!(check_health(&stream).contains("200 ok"));
        } else if !sends_request {
            wait_for_close(&stream);
        } else {
            // The gateway may have closed the connection already.
            let _ = stream.write_all(pipelined_request.as_bytes());
            assert_eq!(stream.read(&mut [0]).or_else(ignore_reset).unwrap(), 0, "{text}");
        }
    }
}

fn ignore_reset(error: std::io::Error) -> std::io::Result<usize> {
    if error.kind() == std::io::ErrorKind::ConnectionReset { Ok(0) } else { Err(error) }
}

/// The gateway closes a stream that it cannot write to, so its timeout outlasts the test.
#[test]
fn backlogs_of_event_streams_count_against_the_memory_of_their_address() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("test", 0, TEST_MODULE);
    (0..4).for_each(|_| drop(service.call("emit_events", serde_json::json!(["a", 16_000, 32]))));
    let gateway = Gateway::start(&cluster, &["--timeout-s=600", "--rate-limit=0", "--max-client-connections=1000"]);
    let (path, mut streams) = (format!("/v1/events/{}?from=0", service.name), Vec::new());
    let is_refused = |_| {
        let head = fetch_head(streams.push_mut(gateway.connect()), &path);
        assert!(head.contains("200 ok") || head.contains("503 service unavailable"), "{head}");
        !head.contains("200 ok")
    };
    // An address may use 51 MiB, and a backlog has 256 KiB.
    assert!(matches!((0..500).position(is_refused), Some(100..)));
    drop(streams);
    wait_until("the memory is free", || fetch_head(&gateway.connect(), &path).contains("200 ok"));
}
