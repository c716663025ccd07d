//! `ssc gateway` and the gateway of `ssc dev`, through a minimal HTTP client.

mod connections;
mod inputs;
mod service_http;

use std::io::{BufRead, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use ssc_client::{PreparedRequest, build_call, verify_replies};
use ssc_types::{
    Action, Bytes, Caller, CertifiedReplies, Command, DiagnosticQuery, Digest, FieldFormat, GroupId, ImportPlan,
    InvocationOrigin, MAX_LIST_LENGTH, Nonce, Registry, RequestOutcome, Timestamp, Upgrade, codec,
};

use crate::harness::{COUNTER_MODULE, Cluster, Process, TEST_MODULE, wait_until};

pub struct Gateway {
    address: String,
    _process: Option<Process>,
}

#[derive(Debug)]
pub struct Response {
    pub status: u16,
    /// The status line and the headers, in lower case.
    head: String,
    body: Vec<u8>,
}

impl Response {
    #[track_caller]
    pub fn parse_json(&self, expected_status: u16) -> Value {
        assert_eq!(self.status, expected_status, "{}", String::from_utf8_lossy(&self.body));
        serde_json::from_slice(&self.body).unwrap()
    }

    fn find_header(&self, name: &str) -> Option<&str> {
        self.head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }
}

impl Gateway {
    pub fn open_dev(cluster: &Cluster) -> Self {
        let url = std::fs::read_to_string(cluster.get_path(".ssc/gateway.url")).unwrap();
        Self { address: url.trim().strip_prefix("http://").unwrap().into(), _process: None }
    }

    pub fn start(cluster: &Cluster, options: &[&str]) -> Self {
        Self::start_command(&mut cluster.build_command(), options)
    }

    fn start_command(command: &mut std::process::Command, options: &[&str]) -> Self {
        let mut process = Process::spawn(command.args(["gateway", "--listen=127.0.0.1:0"]).args(options));
        let line = process.take_stdout().lines().next().unwrap().unwrap();
        Self { address: line.split_once("://").unwrap().1.into(), _process: Some(process) }
    }

    pub fn connect(&self) -> TcpStream {
        let stream = TcpStream::connect(&self.address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        stream
    }

    fn send_raw(&self, route: &str, headers: &str, body: &[u8]) -> Response {
        let head = format!("{route} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{headers}\r\n");
        let (mut stream, mut bytes) = (self.connect(), Vec::new());
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        stream.read_to_end(&mut bytes).unwrap();
        let body = bytes.split_off(bytes.windows(4).position(|window| window == b"\r\n\r\n").unwrap() + 4);
        let head = String::from_utf8(bytes).unwrap().to_lowercase();
        Response { status: head[9..12].parse().unwrap(), head, body }
    }

    pub fn send_request(&self, route: &str, headers: &str, body: impl AsRef<[u8]>) -> Response {
        self.send_raw(route, &format!("{headers}Content-Length: {}\r\n", body.as_ref().len()), body.as_ref())
    }

    /// Retries as a client does, and returns the verified outcome.
    pub fn relay_request(&self, registry: &Registry, request: &PreparedRequest) -> RequestOutcome {
        let (route, mut body) = (format!("POST /v1/requests?group={}", request.get_group()), Vec::new());
        wait_until("the outcome is certified", || {
            let accept = "Accept: application/octet-stream\r\n";
            let response = self.send_request(&route, accept, codec::encode(request.get_request()));
            assert!([200, 503, 504].contains(&response.status), "{response:?}");
            body = response.body;
            response.status == 200
        });
        verify_proof(registry, request, &body)
    }
}

fn verify_proof(registry: &Registry, request: &PreparedRequest, proof: &[u8]) -> RequestOutcome {
    let mut replies: CertifiedReplies = codec::decode(proof).unwrap();
    let find_request = |_| Some((request.get_id(), request.get_request().nonce));
    verify_replies(registry, request.get_group(), &replies, find_request).unwrap();
    assert_eq!(replies.replies.len(), 1);
    replies.replies.remove(0).outcome
}

#[test]
fn concurrent_updates_run_once_and_each_gets_its_own_proof() {
    let cluster = Cluster::start(2, 4);
    let (service, gateway) = (cluster.deploy("counter", 1, COUNTER_MODULE), Gateway::open_dev(&cluster));
    let (client, key, registry) = (cluster.create_client(), cluster.load_key(), cluster.load_registry());
    let call = build_call(&service.name, "add", &(1,)).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..64 {
            scope.spawn(|| {
                let request = client.prepare_update(&key, call.clone());
                let outcome = gateway.relay_request(&registry, &request);
                assert!(matches!(outcome, RequestOutcome::Completed(_)), "{outcome:?}");
                assert_eq!(gateway.relay_request(&registry, &request), outcome);
                let lookup = client.prepare_request(Some(&key), GroupId(1), Action::Lookup(request.get_reference()));
                let status = gateway.relay_request(&registry, &lookup);
                // The gateway cannot sign a lookup again when it retries one.
                assert!(status == outcome || matches!(status, RequestOutcome::Unknown(_)), "{status:?}");
            });
        }
    });
    assert_eq!(service.query("get_count", json!([])), 64);

    let expiry = Timestamp(Timestamp::from(std::time::SystemTime::now()).0 - 30_000);
    let expired =
        PreparedRequest::new(registry.cluster, GroupId(1), Some(&key), Action::Update(call), Nonce([1; 16]), expiry);
    assert_eq!(gateway.relay_request(&registry, &expired), RequestOutcome::Expired);
}

#[test]
fn a_json_query_keeps_every_value_and_is_verifiable() {
    let cluster = Cluster::start(1, 1);
    let (service, gateway) = (cluster.deploy("test", 0, TEST_MODULE), Gateway::open_dev(&cluster));
    let sample = concat!(
        r#"{"unsigned":18446744073709551615,"signed":-9223372036854775808,"wide":18446744073709551616,"float":0.1,"#,
        r#""text":"TEXT","bytes":{"$bytes":"00ff"},"by_number":{"$map":[[-1,null]]}}"#
    )
    .replace("TEXT", &"é".repeat(20_000));
    let route = format!("POST /v1/query/{}/echo", service.name.replace('/', "%2F"));
    let response = gateway.send_request(&route, "", format!("\u{feff}[{sample}]\r\n"));
    let (text, value) = (String::from_utf8_lossy(&response.body), response.parse_json(200));
    assert!(text.starts_with(&format!(r#"{{"outcome":"replied","reply":{sample},"#)), "{text}");
    assert_eq!(response.find_header("cache-control"), Some("no-store"));

    let [request, proof] = ["request", "proof"].map(|field| hex::decode(value[field].as_str().unwrap()).unwrap());
    let registry = cluster.load_registry();
    verify_proof(
        &registry,
        &PreparedRequest::from_request(registry.cluster, GroupId(0), codec::decode(&request).unwrap()),
        &proof,
    );

    service.call("deny_subscribers", json!([["Anonymous"], ""]));
    let description = gateway.send_request("GET /v1/openapi.json", "", "").parse_json(200);
    let fields = &description["components"]["schemas"]["Outcome"]["properties"];
    assert!(value.as_object().unwrap().keys().all(|field| fields[field].is_object()), "{value}");
    for (path, operations) in description["paths"].as_object().unwrap() {
        for method in ["get", "post"] {
            let path = path.replace("{service}", &service.name).replace("{method}", "get_count");
            let status = gateway.send_request(&format!("{} {path}", method.to_uppercase()), "", "").status;
            let is_described = operations[method]["responses"][status.to_string()].is_object();
            assert_eq!(is_described, status != 405, "{method} {path}: {status}");
        }
    }
}

#[test]
fn invalid_requests_get_an_error_that_names_the_cause() {
    let cluster = Cluster::start(1, 1);
    let gateway = Gateway::start(&cluster, &["--max-body-bytes=200", "--timeout-s=2"]);
    let (client, key) = (cluster.create_client(), cluster.load_key());
    let update = client.prepare_update(&key, build_call("dev/counter", "add", &(1,)).unwrap());
    let encode_changed = |change: &dyn Fn(&mut ssc_types::Request)| {
        let mut request = update.get_request().clone();
        change(&mut request);
        codec::encode(&request).to_vec()
    };
    let lookup = encode_changed(&|request| request.action = Action::Lookup(update.get_reference()));
    let query = client.prepare_request(None, GroupId(0), Action::Query(build_call("dev/a", "b", &()).unwrap()));
    for (route, body, expected_status, expected_text) in [
        ("GET /", vec![], 404, "no such route"),
        ("GET /v1/query/counter", vec![], 400, "NAMESPACE/PATH/METHOD"),
        ("GET /v1/query/Dev/counter/get", vec![], 400, "invalid service name"),
        ("GET /v1/query/dev/%ff/get", vec![], 400, "UTF-8"),
        ("POST /v1/query/dev/counter/get", b"[1,".to_vec(), 400, "invalid JSON argument"),
        ("POST /v1/query/dev/counter/get", vec![0xff], 400, "utf-8"),
        ("POST /v1/requests", b"{}".to_vec(), 400, "not a request"),
        ("POST /v1/requests", encode_changed(&|request| request.expiry.0 += 1), 400, "signature is invalid"),
        ("POST /v1/requests", encode_changed(&|request| request.authentication = None), 400, "only a query"),
        ("POST /v1/requests", lookup, 400, "?group=N"),
        ("POST /v1/requests?group=x", vec![], 400, "group"),
        ("POST /v1/requests?group=9", codec::encode(query.get_request()).to_vec(), 400, "group 9"),
        ("POST /v1/requests", vec![0; 201], 413, "200 bytes"),
    ] {
        let error = gateway.send_request(route, "", body).parse_json(expected_status);
        assert!(error["message"].as_str().unwrap().contains(expected_text), "{route}: {error}");
    }
    let chunks = format!("80\r\n{0}\r\n80\r\n{0}\r\n0\r\n\r\n", "1".repeat(128));
    assert_eq!(gateway.send_raw("POST /v1/requests", "Transfer-Encoding: chunked\r\n", chunks.as_bytes()).status, 413);

    let mut silent_stream = gateway.connect();
    assert_eq!(gateway.send_raw("POST /v1/requests", "Content-Length: 10\r\n", b"1").status, 408);
    assert_eq!(silent_stream.read(&mut [0]).unwrap(), 0);

    cluster.run(&["gateway", "--allow-origin=https://app.example/"]).assert_error(1, "invalid origin");
    cluster.run(&["gateway", "--listen", &gateway.address]).assert_error(1, "cannot listen");
    cluster.run(&["gateway", "--tls-key=dev.log", "--tls-certificate=dev.log"]).assert_error(1, "no PEM certificate");
}

#[test]
fn long_lists_are_refused_before_any_queue_holds_them() {
    let cluster = Cluster::start(1, 1);
    let (gateway, client, key) = (Gateway::open_dev(&cluster), cluster.create_client(), cluster.load_key());
    for (length, expected_text) in [(MAX_LIST_LENGTH, "list"), (MAX_LIST_LENGTH + 1, "at most 65536 elements")] {
        let (module, argument) = (Digest::default(), Bytes::new());
        let format = FieldFormat { prefix: String::new(), schema: Bytes::new() };
        let (formats, unchecked_fields) = (vec![format; length], vec![String::new(); length]);
        let upgrade = Upgrade { unchecked_fields, ..Upgrade::new(module, Bytes::new()) };
        let plan = ImportPlan { module, formats, initial_checksum: module, checksum: module, may_replace: false };
        let commands = [
            Command::Create { module, argument, controllers: vec![Caller::Anonymous; length] },
            Command::Upgrade(upgrade.clone()),
            Command::Undo { upgrade: upgrade.clone(), is_forced: false },
            Command::ForceDeploy(upgrade),
            Command::StartImport(plan),
        ];
        let trace = DiagnosticQuery::Trace { origins: vec![InvocationOrigin::Timer; length], cursor: Bytes::new() };
        let actions = commands.map(|command| Action::Manage { service: "dev/a".parse().unwrap(), command });
        for action in actions.into_iter().chain([Action::Diagnose(trace)]) {
            let request = client.prepare_request(Some(&key), GroupId(0), action);
            let body = codec::encode(request.get_request());
            let error = gateway.send_request("POST /v1/requests?group=0", "", body).parse_json(400);
            assert!(error["message"].as_str().unwrap().contains(expected_text), "{length} elements: {error}");
        }
    }
}

#[test]
fn origins_rates_and_connections_are_limited() {
    let cluster = Cluster::start(1, 1);
    let options = ["--allow-origin=https://app.example:443", "--rate-limit=1", "--trusted-proxy=::ffff:127.0.0.1"];
    let (gateway, dev_gateway) = (Gateway::start(&cluster, &options), Gateway::open_dev(&cluster));
    for (gateway, origin, is_allowed) in [
        (&gateway, "https://app.example", true),
        (&gateway, "http://localhost:5173", false),
        (&dev_gateway, "http://localhost:5173", true),
        (&dev_gateway, "http://localhost.example", false),
    ] {
        let headers = format!("Origin: {origin}\r\nAccess-Control-Request-Method: POST\r\n");
        let response = gateway.send_request("OPTIONS /v1/requests", &headers, "");
        assert_eq!(response.find_header("access-control-allow-origin"), is_allowed.then_some(origin), "{response:?}");
    }

    let send_as = |address: &str| {
        gateway.send_request(
            "GET /v1/cluster",
            &format!("Origin: https://app.example\r\nX-Forwarded-For: {address}\r\n"),
            "",
        )
    };
    let response = (0..1000).map(|_| send_as("192.0.2.1")).find(|response| response.status == 429).unwrap();
    assert!(response.find_header("retry-after").is_some_and(|seconds| seconds != "0"), "{response:?}");
    assert_eq!(response.find_header("access-control-expose-headers"), Some("retry-after"));
    assert!(send_as("192.0.2.2").status == 200 || send_as("192.0.2.3").status == 200);
    wait_until("the limit admits the client again", || send_as("192.0.2.1").status == 200);

    let gateway = Gateway::start(&cluster, &["--max-client-connections=1", "--timeout-s=3600"]);
    let (_first_stream, mut second_stream) = (gateway.connect(), gateway.connect());
    assert_eq!(second_stream.read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_group_without_quorum_gets_503_and_other_groups_serve() {
    let cluster = Cluster::start(2, 4);
    let gateway = Gateway::open_dev(&cluster);
    let send_query =
        |group| gateway.send_request(&format!("GET /v1/query/{}/get", cluster.find_name("a", group)), "", "");
    cluster.replica_pids[..2].iter().for_each(|pid| kill_process(*pid, Signal::KILL).unwrap());
    wait_until("the gateway responds with 503", || {
        let response = send_query(0);
        assert_eq!(response.find_header("retry-after"), Some("1"), "{response:?}");
        response.status == 503
    });
    assert_eq!(send_query(1).parse_json(200)["reason"], "NoSuchService");
}

#[test]
fn client_that_sends_all_of_an_oversized_body_gets_the_status() {
    let cluster = Cluster::start(1, 1);
    // It exceeds the buffers of both sockets.
    let response = Gateway::open_dev(&cluster).send_request("POST /v1/requests?group=0", "", vec![0; 32 << 20]);
    assert_eq!(response.status, 413);
}

#[test]
fn tls_needs_version_1_3_and_a_key_that_other_users_cannot_read() {
    let cluster = Cluster::start(1, 1);
    let script =
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=gateway -keyout tls.key -out tls.crt && chmod 644 tls.key";
    assert!(
        crate::harness::build_command("sh", &cluster.get_path(""))
            .args(["-c", script])
            .output()
            .unwrap()
            .status
            .success()
    );
    // The address is in use, so a gateway that accepts the key exits too.
    let address = Gateway::open_dev(&cluster).address;
    cluster
        .run_line(&format!("gateway --listen {address} --tls-certificate tls.crt --tls-key tls.key"))
        .assert_error(1, "has mode 0644");

    std::fs::set_permissions(cluster.get_path("tls.key"), PermissionsExt::from_mode(0o600)).unwrap();
    let gateway = Gateway::start(&cluster, &["--tls-certificate=tls.crt", "--tls-key=tls.key"]);
    let is_accepted = |version| {
        let mut command = crate::harness::build_command("openssl", &cluster.get_path(""));
        command.args(["s_client", version, "-connect", &gateway.address]).output().unwrap().status.success()
    };
    assert_eq!(["-tls1_2", "-tls1_3"].map(is_accepted), [false, true]);
}

#[test]
fn unread_responses_count_against_the_memory_of_their_address() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("test", 0, TEST_MODULE);
    let gateway = Gateway::start(&cluster, &["--timeout-s=3600", "--trusted-proxy=127.0.0.1"]);
    (0..50).for_each(|_| _ = service.call("append", json!(["\u{1}".repeat(20_000)])));
    // The response has 8 MB, which exceeds the buffers of both sockets.
    let (route, mut streams) = (format!("GET /v1/query/{}/list_lines", service.name), Vec::new());
    let is_refused = (0..16).any(|_| {
        let (mut stream, mut status_line) = (gateway.connect(), [0; 12]);
        write!(stream, "{route} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        stream.read_exact(&mut status_line).unwrap();
        streams.push(stream);
        &status_line == b"HTTP/1.1 503"
    });
    assert!(is_refused && streams.len() > 2, "{} responses", streams.len());
    let is_served =
        |address| gateway.send_request(&route, &format!("X-Forwarded-For: {address}\r\n"), "").status == 200;
    assert!(is_served("192.0.2.1") || is_served("192.0.2.2"));
    drop(streams);
    wait_until("the memory is returned", || is_served("127.0.0.1"));
}

#[test]
fn idle_gateway_fetches_the_handovers_that_it_lacks() {
    let cluster = Cluster::start(1, 1);
    let gateway = Gateway::start(&cluster, &[]);
    cluster.run_line("registry rotate-key 0").parse_json(0);
    wait_until("the gateway has a handover", || {
        gateway.send_request("GET /v1/handovers?group=0&epoch=0", "", "").body[0] == 1
    });
}

#[test]
fn half_closed_client_gets_its_response_unless_that_is_a_stream() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("test", 0, TEST_MODULE);
    let gateway = Gateway::start(&cluster, &[]);
    let send_head = |route: &str| {
        let mut stream = gateway.connect();
        write!(stream, "GET {route} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        stream
    };
    let read_after_shutdown = |mut stream: TcpStream| {
        stream.shutdown(Shutdown::Write).unwrap();
        std::io::read_to_string(&mut stream).unwrap()
    };
    let response = read_after_shutdown(send_head(&format!("/v1/query/{}/get_line_count", service.name)));
    assert!(response.contains(r#""outcome":"replied""#), "{response}");
    // A stream that stayed open would contain keep-alive comments.
    let response = read_after_shutdown(send_head(&format!("/v1/events/{}", service.name)));
    assert!(!response.contains("\n:\n"), "{response}");
}

#[test]
fn aborted_requests_hold_at_most_a_quarter_of_the_connections_of_their_address() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("test", 0, TEST_MODULE);
    let gateway = Gateway::start(&cluster, &["--max-client-connections=8", "--timeout-s=3600"]);
    let (client, key) = (cluster.create_client(), cluster.load_key());
    let call = build_call(&service.name, "append_after_sleep", &("line", 3_600_000)).unwrap();
    let streams = [(); 8].map(|()| {
        let body = codec::encode(client.prepare_update(&key, call.clone()).get_request());
        let head =
            format!("POST /v1/requests?group=0 HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", body.len());
        let mut stream = gateway.connect();
        stream.write_all(&[head.as_bytes(), &body].concat()).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        stream.set_nonblocking(true).unwrap();
        stream
    });
    wait_until("the gateway has closed 6 connections", || {
        streams.iter().filter(|stream| matches!(stream.peek(&mut [0]), Ok(0))).count() >= 6
    });
}
