//! Every kind of timer and wait. Each outlasts the upgrade, because only the test or a later clock ends it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use axum::http::HeaderMap;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::external_calls::start_server;
use crate::harness::{Cluster, Process, wait_until};
use crate::migration::old_cluster::{CURRENT_VERSION, Release, VERSION_4};

/// Longer than the test, and shorter than the offset of its last clock.
const DELAY_MS: u64 = 3_000_000;
const FAN_OUT_COUNT: u64 = 100;

/// The endpoint `held`, which answers only after the upgrade.
pub struct HeldServer {
    url: String,
    is_open: watch::Sender<bool>,
    idempotency_keys: Arc<Mutex<BTreeSet<String>>>,
    _runtime: Runtime,
}

impl HeldServer {
    pub fn start() -> Self {
        let (runtime, (is_open, receiver)) = (Runtime::new().unwrap(), watch::channel(false));
        let idempotency_keys = Arc::<Mutex<BTreeSet<_>>>::default();
        let keys = idempotency_keys.clone();
        let handle_request = async move |headers: HeaderMap| {
            keys.lock().unwrap().insert(headers["idempotency-key"].to_str().unwrap().to_owned());
            let _ = receiver.clone().wait_for(|is_open| *is_open).await;
            "released"
        };
        let url = start_server(&runtime, axum::Router::new().fallback(handle_request));
        Self { url, is_open, idempotency_keys, _runtime: runtime }
    }

    pub fn build_worker_config(&self, cluster: &Cluster) -> String {
        let services = [0, 1].map(|group| cluster.find_name("external", group));
        format!("[endpoints.held]\nurl = '{}'\nservices = {services:?}\ntimeout_ms = 60000\n", self.url)
    }

    pub fn wait_for_requests(&self, count: usize) {
        wait_until("the server has the requests", || self.idempotency_keys.lock().unwrap().len() == count);
    }

    pub fn answer_requests(&self) {
        self.is_open.send_replace(true);
    }
}

/// An update of version 4 that is suspended at the upgrade. Its repetition has the same idempotency key.
struct SuspendedCall {
    service: String,
    line: String,
    /// A part of its reply as JSON.
    expected_reply: String,
    /// Whether only the later clock ends it.
    is_timed: bool,
}

/// The services of one group, and their callees in the other.
pub struct PendingWork {
    group: u16,
    calls: Vec<SuspendedCall>,
}

impl PendingWork {
    /// Services whose roles start with `paused` are in the other group.
    fn find_name(&self, cluster: &Cluster, role: &str) -> String {
        cluster.find_name(role, if role.starts_with("paused") { 1 - self.group } else { self.group })
    }

    fn run_method(&self, cluster: &Cluster, release: Release, (command, role): (&str, &str), call: &str) -> Value {
        release.run_line(cluster, &format!("{command} {} {call}", self.find_name(cluster, role)))["reply"].take()
    }

    fn describe_service(&self, cluster: &Cluster, role: &str) -> Value {
        CURRENT_VERSION.run_line(cluster, &format!("service describe {}", self.find_name(cluster, role)))
    }

    pub fn deploy_services(cluster: &Cluster, group: u16) -> Self {
        let work = Self { group, calls: Vec::new() };
        for (module, roles) in [
            ("test-service", &["caller", "paused-callee", "paused-forever"][..]),
            ("orders-v1", &["orders", "paused-orders"]),
            ("external-service", &["external"]),
            ("job-service", &["interval-job", "cron-job", "failing-job", "sleeping-job", "rows"]),
            ("notebook-v1", &["notebook"]),
        ] {
            for role in roles {
                VERSION_4.run_line(cluster, &format!("deploy {} {module}.wasm", work.find_name(cluster, role)));
            }
        }
        work
    }

    pub fn start_work(mut self, cluster: &Cluster) -> Self {
        let run = |line: String| VERSION_4.run_line(cluster, &line);
        let call = |role: &str, call: String| self.run_method(cluster, VERSION_4, ("call", role), &call);
        let [callee, never_resumed, creditor, notebook] =
            ["paused-callee", "paused-forever", "paused-orders", "notebook"].map(|role| self.find_name(cluster, role));
        for name in [&callee, &never_resumed, &creditor] {
            run(format!("service pause {name}"));
        }
        // The undo hides the member `tags`.
        run(format!("deploy {notebook} notebook-v2.wasm"));
        call("notebook", r#"add_tag [1,"hidden"]"#.into());
        run(format!("deploy {notebook} notebook-v2.wasm --undo"));

        call("caller", format!("set_timers [{DELAY_MS},false]"));
        call("orders", format!("change_timeouts [[[7,{DELAY_MS}],[8,{DELAY_MS}]],true]"));
        call("interval-job", format!("set_job [[{DELAY_MS},true],null,0,[1,null]]"));
        let minute = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + DELAY_MS) / 60_000 % 60;
        cluster
            .open_service("cron-job", self.group)
            .call("set_job", json!([[0, true], format!("{minute} * * * *"), 0, [1, null]]));
        call("failing-job", r#"set_failure ["Error"]"#.into());
        call("failing-job", "set_job [[1,false],null,1000000,[1,null]]".into());
        call("sleeping-job", format!("set_job [[1,false],null,3,[1,{DELAY_MS}]]"));
        call("external", r#"signal ["early"]"#.into());

        let credit = self.run_method(cluster, VERSION_4, ("call", "caller"), &format!(r#"get_credit ["{creditor}"]"#));
        let ids = Vec::from_iter(2..2 + credit.as_u64().unwrap());
        let deadline_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + DELAY_MS;
        let fan_out_reply = json!(Vec::from_iter((1..=FAN_OUT_COUNT).map(|index| json!({ "Ok": index })))).to_string();
        let calls = [
            ("caller", "append_to_all", json!([[callee], FAN_OUT_COUNT]), &*fan_out_reply, false),
            ("caller", "call_with_timeout", json!([callee, 0, DELAY_MS]), &(FAN_OUT_COUNT + 1).to_string(), false),
            ("caller", "make_tail_call", json!(["tail", callee, "count_hops", [[]]]), r#"{"Ok":0}"#, false),
            ("caller", "append_after_sleep", json!(["slept", DELAY_MS]), "", true),
            ("caller", "append_before", json!([never_resumed, deadline_ms]), "Deadline", true),
            ("orders", "drop_calls", json!([creditor, ids, DELAY_MS]), "null", true),
            ("orders", "expire_with_credit", json!([creditor, 1, false, DELAY_MS]), r#"{"Ok":null}"#, false),
            ("external", "wait", json!(["late", DELAY_MS]), r#"{"Ok":null}"#, false),
            ("external", "wait", json!(["never", DELAY_MS]), "TimedOut", true),
            ("external", "fetch", json!(["held", "/", DELAY_MS]), r#"{"Ok":[200,"released"]}"#, false),
            ("external", "fetch", json!(["unserved", "/", DELAY_MS]), "Rejected", true),
        ];
        for (index, (role, method, arguments, expected_reply, is_timed)) in calls.into_iter().enumerate() {
            let service = self.find_name(cluster, role);
            let line = format!("call {service} {method} {arguments} --idempotency-key key-{index}");
            let _caller = Process::spawn(&mut VERSION_4.build_command(cluster, &line));
            self.calls.push(SuspendedCall {
                service: service.clone(),
                line,
                expected_reply: expected_reply.into(),
                is_timed,
            });
            let expected_count = self.calls.iter().filter(|call| call.service == service).count();
            wait_until(&format!("{method} of {service} is suspended"), || {
                run(format!("invocation list {service}"))["invocations"].as_array().unwrap().len() == expected_count
            });
        }
        self
    }

    fn check_replies(&self, cluster: &Cluster, release: Release, is_timed: bool) {
        for SuspendedCall { line, expected_reply, .. } in self.calls.iter().filter(|call| call.is_timed == is_timed) {
            let output = release.run_command(cluster, line);
            let reply = output.parse_json(if output.exit_code == Some(3) { 3 } else { 0 })["reply"].to_string();
            assert!(reply.contains(expected_reply), "`{line}` has the reply {reply}; expected {expected_reply}");
        }
    }

    fn count_runs(&self, cluster: &Cluster, role: &str) -> usize {
        self.run_method(cluster, CURRENT_VERSION, ("query", role), "list_runs").as_array().unwrap().len()
    }

    /// Ends the waits that need no later clock, with the `ssc` of version 4.
    pub fn finish_unblocked_work(&self, cluster: &Cluster) {
        let call = |role: &str, call: &str| self.run_method(cluster, VERSION_4, ("call", role), call);
        let run_counts =
            ["interval-job", "cron-job", "failing-job", "sleeping-job"].map(|role| self.count_runs(cluster, role));
        assert_eq!(run_counts, [0, 0, 0, 1]);
        for role in ["paused-callee", "paused-orders"] {
            VERSION_4.run_line(cluster, &format!("service resume {}", self.find_name(cluster, role)));
        }
        call("external", r#"signal ["late"]"#);
        self.check_replies(cluster, VERSION_4, false);
        assert_eq!(call("external", r#"wait ["early",0]"#), json!({ "Ok": null }));
        assert_eq!(call("orders", "change_timeouts [[[8,null]],true]"), json!({ "Ok": [true] }));
        call("failing-job", "set_failure [null]");
        wait_until("the retry succeeds", || self.describe_service(cluster, "failing-job")["timer_count"] == 0);

        call("notebook", r#"set_text [1,"changed"]"#);
        CURRENT_VERSION.run_line(cluster, &format!("deploy {} notebook-v2.wasm", self.find_name(cluster, "notebook")));
        let note = self.run_method(cluster, VERSION_4, ("query", "notebook"), "get_note [1]");
        assert_eq!((&note["text"], &note["tags"]), (&json!("changed"), &json!(["hidden"])));
    }

    /// Checks that each timer and timeout ends exactly once, in a cluster whose clock is two hours ahead.
    pub fn finish_timed_work(&self, cluster: &Cluster) {
        let query = |role: &str, call: &str| self.run_method(cluster, CURRENT_VERSION, ("query", role), call);
        self.check_replies(cluster, CURRENT_VERSION, true);
        for role in ["caller", "orders", "external", "sleeping-job"] {
            wait_until(&format!("the timers and invocations of {role} finish"), || {
                let description = self.describe_service(cluster, role);
                description["timer_count"] == 0 && description["suspended_bytes"] == 0
            });
        }
        for role in ["interval-job", "cron-job", "failing-job", "sleeping-job"] {
            wait_until(&format!("{role} has run"), || self.count_runs(cluster, role) > 0);
            assert_eq!(self.count_runs(cluster, role), 1, "{role}");
        }
        let lines: Vec<String> = serde_json::from_value(query("caller", "list_lines")).unwrap();
        let count_lines = |text: &str| lines.iter().filter(|line| line.starts_with(text)).count();
        assert_eq!(["tail", "slept", "timer", "Service"].map(count_lines), [1; 4], "{lines:?}");
        assert_eq!(query("paused-callee", "get_line_count"), FAN_OUT_COUNT + 2);
        assert_eq!(
            [query("orders", "list_expired_ids"), query("paused-orders", "list_expired_ids")],
            [json!([7]), json!([1])]
        );
    }
}
