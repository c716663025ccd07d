//! Ordinary HTTP requests to `#[http]` methods.

use std::io::{Read, Write};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rustix::process::{Signal, kill_process};
use serde_json::json;
use ssc_types::Limits;

use super::{Gateway, Response};
use crate::harness::{COUNTER_MODULE, Cluster, wait_until};

const HTTP_MODULE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/modules/http-service.wasm");

fn build_prefix(service: &str) -> String {
    format!("/v1/http/{}", service.replace('/', ":"))
}

/// Returns the body of `/large` after `count` updates.
fn build_large_body(count: u64, total_bytes: u64) -> Vec<u8> {
    Vec::from_iter((0..total_bytes).map(|offset| (count + offset / 100_000) as u8))
}

impl Response {
    fn get_text(&self) -> &str {
        str::from_utf8(&self.body).unwrap()
    }
}

#[test]
fn metrics_count_responses_by_route_and_status() {
    let cluster = Cluster::start(1, 1);
    let prefix = build_prefix(&cluster.deploy("http", 0, HTTP_MODULE).name);
    let started = Gateway::start(&cluster, &["--metrics-port=0"]);
    let (address, metrics_url) = started.address.split_once(" metrics=").unwrap();
    let gateway = Gateway { address: address.into(), _process: None };
    for line in ["GET /v1/health", "GET $/count", "HEAD $/count", "GET $/status?503", "POST $/refuse"] {
        gateway.send_request(&line.replace('$', &prefix), "", "");
    }
    let metrics = crate::external_calls::fetch_metrics(&cluster, metrics_url, true);
    let mut series = Vec::from_iter(metrics.lines().filter(|line| !line.starts_with('#') && !line.ends_with(" 0")));
    series.sort_unstable();
    let expected = [("gateway", 2, 1), ("http_query", 2, 2), ("http_query", 5, 1), ("http_update", 4, 1)];
    let format_series = |(route, digit, count)| {
        format!("ssc_gateway_responses_total{{route=\"{route}\",status=\"{digit}xx\"}} {count}")
    };
    assert_eq!(series, expected.map(format_series));
    assert!(metrics.contains("\nssc_gateway_aborted_bodies_total 0\n"), "{metrics}");
}

#[test]
fn update_that_outlasts_the_timeout_runs_once_and_its_error_advises_no_retry() {
    let cluster = Cluster::start(1, 1);
    let (service, gateway) = (cluster.deploy("http", 0, HTTP_MODULE), Gateway::start(&cluster, &["--timeout-s=4"]));
    let response = gateway.send_request(&format!("POST {}/sleep?600000", build_prefix(&service.name)), "", "");
    assert!(response.status == 504 && response.get_text().contains("a repeated one is new"), "{response:?}");
    assert_eq!(service.query("get_count", json!([])), 1);
}

#[test]
fn service_gets_the_request_and_sets_only_what_its_origin_owns() {
    let cluster = Cluster::start(1, 1);
    let (service, gateway) = (cluster.deploy("http", 0, HTTP_MODULE), Gateway::open_dev(&cluster));
    let (prefix, host) = (build_prefix(&service.name), format!("{}.localhost", service.name.replace('/', "--")));
    let send = |method: &str, path: &str, headers: &str, body: &[u8]| {
        gateway.send_request(&format!("{method} {prefix}{path}"), headers, body)
    };
    let send_to_host =
        |path: &str, headers: &str| gateway.send_request(&format!("GET http://{host}{path}"), headers, "");

    let headers = "X-A: 1\r\nCookie: a=1\r\nAuthorization: Basic YTpi\r\nX-Forwarded-For: 127.0.0.2\r\n";
    let response = send("PATCH", "/a%2Fb?c=%20", headers, b"\xff\0");
    assert_eq!(response.body, b"Anonymous PATCH /a%2Fb c=%20 [(\"host\", \"localhost\"), (\"x-a\", \"1\")]\n\xff\0");
    let policies =
        ["content-security-policy", "x-content-type-options", "cache-control"].map(|name| response.find_header(name));
    assert_eq!(policies, [Some("sandbox"), Some("nosniff"), Some("no-store")]);
    assert!(send("GET", "/", "Authorization: Bearer b\r\n", b"").get_text().contains("Bearer b"));
    let response = send_to_host("/v1/cluster", headers);
    assert!(
        response.get_text().starts_with("Anonymous GET /v1/cluster") && response.get_text().contains("a=1"),
        "{response:?}"
    );
    assert_eq!(response.find_header("content-security-policy"), None);
    assert_eq!(send_to_host("/header?set-cookie=a=1", "").find_header("set-cookie"), Some("a=1"));
    assert_eq!(send_to_host("/header?set-cookie=a=1;Domain=localhost", "").status, 502);
    assert_eq!(send("GET", "/", "Origin: http://localhost\r\n", b"").find_header("access-control-allow-origin"), None);
    assert_eq!(
        send("GET", "/header?cache-control=max-age=60", "", b"").find_header("cache-control"),
        Some("max-age=60")
    );
    assert!(send("GET", "/header?content-security-policy=default-src", "", b"").head.contains("policy: sandbox"));
    assert_eq!(send("GET", "/status?204", "", b"").body, b"");

    let max_body = vec![b'a'; 960 << 10];
    assert!(send("POST", "/", &format!("X-A: {}\r\n", "a".repeat(30_000)), &max_body).body.ends_with(&max_body));
    for (response, expected_status, expected_text) in [
        (send("POST", "/", "", &[&max_body[..], b"a"].concat()), 413, "983040 bytes"),
        (send("GET", "/", "", b"a"), 400, "takes no body"),
        (
            gateway.send_raw(&format!("POST {prefix}/"), "Transfer-Encoding: gzip, chunked\r\n", b"0\r\n\r\n"),
            501,
            "gzip",
        ),
        (send("POST", "/panic", "", b""), 500, "asks for a panic"),
        (send("GET", "/header?set-cookie=a=1", "", b""), 502, "own origin"),
        (send("GET", "/header?content-length=1", "", b""), 502, "content-length"),
        (send("GET", "/status?101", "", b""), 502, "status 101"),
        (gateway.send_request("POST /v1/http/dev:missing/", "", ""), 404, "no service dev/missing"),
        (gateway.send_request("GET /v1/http/dev/a", "", ""), 404, "NAMESPACE:PATH"),
    ] {
        assert!(
            response.parse_json(expected_status)["message"].as_str().unwrap().contains(expected_text),
            "{response:?}"
        );
    }
    assert_eq!((send("PUT", "/refuse", "", b"").status, service.query("get_count", json!([]))), (409, json!(2)));
    let counter = build_prefix(&cluster.deploy("counter", 0, COUNTER_MODULE).name);
    assert!(
        gateway
            .send_request(&format!("POST {counter}/add"), "", "[1]")
            .get_text()
            .contains("no #[http] method for POST")
    );
    cluster.run(&["service", "pause", &service.name, "--json"]).parse_json(0);
    assert_eq!([send("POST", "/", "", b"").status, send("GET", "/", "", b"").status], [503, 200]);
}

#[test]
fn large_body_supports_ranges_and_conditions_and_never_mixes_versions() {
    let cluster = Cluster::start(1, 4);
    let (service, gateway) = (cluster.deploy("http", 0, HTTP_MODULE), Gateway::open_dev(&cluster));
    let (prefix, body) = (build_prefix(&service.name), build_large_body(0, 5_000_000));
    for (headers, expected_status, expected_range) in [
        ("", 200, 0..5_000_000),
        ("Range: bytes=99999-2000000\r\n", 206, 99_999..2_000_001),
        ("Range: bytes=-700000\r\nIf-Range: \"0\"\r\n", 206, 4_300_000..5_000_000),
        ("Range: bytes=5-9\r\nIf-Range: \"9\"\r\n", 200, 0..5_000_000),
        ("Range: bytes=5000000-\r\n", 416, 0..0),
        ("If-None-Match: \"0\"\r\n", 304, 0..0),
        ("If-None-Match: \"9\"\r\n", 200, 0..5_000_000),
    ] {
        let response = gateway.send_request(&format!("GET {prefix}/large?5000000"), headers, "");
        assert_eq!((response.status, response.body.len()), (expected_status, expected_range.len()), "{headers}");
        assert!(response.body == body[expected_range.clone()], "{headers}");
        let content_range = format!("bytes {}-{}/5000000", expected_range.start, expected_range.end.saturating_sub(1));
        assert_eq!(response.find_header("content-range") == Some(&content_range), expected_status == 206, "{headers}");
    }
    let response = gateway.send_request(&format!("HEAD {prefix}/large?5000000"), "", "");
    let values =
        ["content-length", "etag", "accept-ranges", "cache-control"].map(|name| response.find_header(name).unwrap());
    assert_eq!((values, response.body.len()), (["5000000", "\"0\"", "bytes", "no-cache"], 0));
    assert_eq!(gateway.send_request(&format!("GET {prefix}/large?0"), "", "").find_header("content-length"), Some("0"));

    for (route, expected_status) in [("GET $/count", 304), ("HEAD $/count", 304), ("HEAD $/status?204", 204)] {
        let response = gateway.send_request(&route.replace('$', &prefix), "If-None-Match: \"0\"\r\n", "");
        assert_eq!((response.status, response.find_header("content-length")), (expected_status, None), "{route}");
    }

    // The chunks exceed the burst, so they wait.
    let (limited, start_time) = (Gateway::start(&cluster, &["--rate-limit=4"]), std::time::Instant::now());
    assert!(limited.send_request(&format!("GET {prefix}/large?5000000"), "", "").body == body);
    assert!(start_time.elapsed().as_secs() >= 1);

    // The socket buffers hold far less than this body, so the update precedes most of its queries.
    let (mut stream, mut bytes) = (gateway.connect(), vec![0]);
    write!(stream, "GET {prefix}/large?4000000000 HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    stream.read_exact(&mut bytes).unwrap();
    service.call("increment_count", json!([]));
    stream.take(200_000_000).read_to_end(&mut bytes).unwrap();
    let received = &bytes[bytes.windows(4).position(|window| window == b"\r\n\r\n").unwrap() + 4..];
    assert!(received == build_large_body(0, received.len() as u64) && bytes.len() < 200_000_000);
}

#[test]
fn concurrent_downloads_through_several_gateways_finish_although_a_block_holds_few_chunks() {
    let cluster = Cluster::start(1, 4);
    let prefix = build_prefix(&cluster.deploy("http", 0, HTTP_MODULE).name);
    let (gateways, body) = ([(); 3].map(|()| Gateway::start(&cluster, &[])), build_large_body(0, 3_000_000));
    std::thread::scope(|scope| {
        for (gateway, total_bytes) in gateways.iter().cycle().zip(body.len() - 48..body.len()) {
            let (route, expected) = (format!("GET {prefix}/large?{total_bytes}"), &body[..total_bytes]);
            scope.spawn(move || {
                let mut response = None;
                wait_until("the response starts", || {
                    response.insert(gateway.send_request(&route, "", "")).status != 503
                });
                assert!(response.is_some_and(|response| response.body == expected));
            });
        }
    });
}

#[test]
fn downloads_whose_first_chunks_exceed_a_block_get_no_status_503() {
    const DOWNLOAD_COUNT: usize = 8;
    // A block holds one first chunk.
    let cluster = Cluster::start_with_limits(&[4], Limits { max_block_reply_bytes: 60_000, ..Limits::default() });
    let (service, gateway) = (cluster.deploy("http", 0, HTTP_MODULE), Gateway::open_dev(&cluster));
    let (route, barrier) = (format!("GET {}/large", build_prefix(&service.name)), Barrier::new(DOWNLOAD_COUNT));
    wait_until("the gateway is connected", || gateway.send_request(&format!("{route}?1"), "", "").status == 200);
    let download_body = |total_bytes: u64| {
        barrier.wait();
        let response = gateway.send_request(&format!("{route}?{total_bytes}"), "", "");
        assert!(response.status == 200 && response.body == build_large_body(0, total_bytes), "{response:?}");
    };
    for _ in 0..3 {
        std::thread::scope(|scope| {
            for total_bytes in (100_000..).take(DOWNLOAD_COUNT) {
                scope.spawn(move || download_body(total_bytes));
            }
        });
    }
}

#[test]
fn small_chunked_body_is_complete_although_its_query_is_repeated_and_it_changes() {
    const DOWNLOAD_COUNT: usize = 8;
    // A block holds one body.
    let cluster = Cluster::start_with_limits(&[4], Limits { max_block_reply_bytes: 60_000, ..Limits::default() });
    let (service, gateway) = (cluster.deploy("http", 0, HTTP_MODULE), Gateway::start(&cluster, &["--rate-limit=0"]));
    let (prefix, barrier) = (build_prefix(&service.name), Barrier::new(DOWNLOAD_COUNT + 1));
    wait_until("the gateway is connected", || gateway.send_request(&format!("GET {prefix}/"), "", "").status == 200);
    let download_body = |total_bytes: u64| {
        barrier.wait();
        let response = gateway.send_request(&format!("GET {prefix}/large?{total_bytes}"), "", "");
        assert_eq!((response.status, response.body.len() as u64), (200, total_bytes));
        let count = response.find_header("etag").unwrap().trim_matches('"').parse().unwrap();
        assert!(response.body == build_large_body(count, total_bytes));
    };
    for _ in 0..3 {
        std::thread::scope(|scope| {
            let spawn_download = |total_bytes| scope.spawn(move || download_body(total_bytes));
            let downloads = Vec::from_iter((61_000..).take(DOWNLOAD_COUNT).map(spawn_download));
            barrier.wait();
            while !downloads.iter().all(|download| download.is_finished()) {
                gateway.send_request(&format!("POST {prefix}/"), "", "");
            }
        });
    }
}

#[test]
fn small_chunked_body_is_complete_under_each_condition_although_it_changes() {
    let cluster = Cluster::start(1, 4);
    let (service, gateway) = (cluster.deploy("http", 0, HTTP_MODULE), Gateway::start(&cluster, &["--rate-limit=0"]));
    let prefix = build_prefix(&service.name);
    let download_bodies = || {
        let cases = [
            ("If-None-Match: \"old\"\r\n", 200, 10_000),
            ("Range: bytes=5000-\r\nIf-Range: \"old\"\r\n", 200, 10_000),
            ("Range: bytes=-4000\r\n", 206, 4000),
        ];
        for (headers, expected_status, expected_bytes) in cases.repeat(20) {
            let response = gateway.send_request(&format!("GET {prefix}/large?10000"), headers, "");
            assert_eq!((response.status, response.body.len() as u64), (expected_status, expected_bytes), "{headers}");
            let count = response.find_header("etag").unwrap().trim_matches('"').parse().unwrap();
            assert!(response.body == build_large_body(count, expected_bytes), "{headers}");
        }
    };
    std::thread::scope(|scope| {
        let downloads = scope.spawn(download_bodies);
        while !downloads.is_finished() {
            gateway.send_request(&format!("POST {prefix}/"), "", "");
        }
    });
}

#[test]
fn update_beyond_the_quota_gets_status_429() {
    let cluster = Cluster::start_with_limits(&[1], Limits { max_http_update_rate: 1, ..Limits::default() });
    let (service, gateway) = (cluster.deploy("http", 0, HTTP_MODULE), Gateway::open_dev(&cluster));
    let route = format!("POST {}/", build_prefix(&service.name));
    // It takes the quota of a minute.
    assert_eq!(gateway.send_request(&route, "", vec![0; 960 << 10]).status, 200);
    let response = gateway.send_request(&route, "", "");
    assert_eq!(
        (&response.parse_json(429)["error"], response.find_header("retry-after")),
        (&json!("quota_exceeded"), Some("1"))
    );
    assert_eq!(service.call("increment_count", json!([])), 2);
}

#[test]
fn requests_survive_kills_moves_and_upgrades() {
    let cluster = Cluster::start(2, 4);
    let (service, gateway) = (cluster.deploy("http", 0, HTTP_MODULE), Gateway::open_dev(&cluster));
    let prefix = build_prefix(&service.name);
    let (is_done, confirmed_count, unknown_count) = (AtomicBool::new(false), AtomicU64::new(0), AtomicU64::new(0));
    let get_confirmed_count = || confirmed_count.load(Ordering::SeqCst);
    let run_client = |path: &str| {
        while !is_done.load(Ordering::SeqCst) {
            let response = gateway.send_request(&format!("POST {prefix}{path}"), "", "");
            assert!([200, 429, 503, 504].contains(&response.status), "{response:?} {}", response.get_text());
            if response.status == 200 { &confirmed_count } else { &unknown_count }.fetch_add(1, Ordering::SeqCst);
            let min_count = get_confirmed_count();
            let response = gateway.send_request(&format!("GET {prefix}/count"), "", "");
            assert!(response.status > 502 || response.get_text().parse::<u64>().unwrap() >= min_count, "{response:?}");
        }
    };
    let inject_faults = || {
        for (group, destination) in [(0, "1"), (1, "0")] {
            kill_process(cluster.replica_pids[4 * group + 1], Signal::KILL).unwrap();
            for command in [
                &["service", "move", &service.name, "--group", destination][..],
                &["deploy", &service.name, HTTP_MODULE],
            ] {
                cluster.run(&[command, &["--json"]].concat()).parse_json(0);
                let count = get_confirmed_count();
                wait_until("further updates are confirmed", || get_confirmed_count() > count + 20);
            }
        }
    };
    std::thread::scope(|scope| {
        for path in ["/", "/", "/sleep?50", "/sleep?200"] {
            scope.spawn(|| run_client(path));
        }
        let result = scope.spawn(inject_faults).join();
        is_done.store(true, Ordering::SeqCst);
        result.unwrap();
    });
    let count = service.query("get_count", json!([])).as_u64().unwrap();
    assert!((get_confirmed_count()..=get_confirmed_count() + unknown_count.load(Ordering::SeqCst)).contains(&count));
}
