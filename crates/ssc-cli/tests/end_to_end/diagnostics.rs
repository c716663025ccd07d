//! `ssc logs`, `ssc trace` and `ssc invocation`.

use std::io::BufRead;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{Cluster, Process, TEST_MODULE, wait_until};

#[test]
fn logs_follow_a_service_through_a_panic_and_a_restart() {
    let mut cluster = Cluster::start(1, 1);
    let service = cluster.deploy("logger", 0, TEST_MODULE);
    let name = service.name.clone();
    service.query("get_context", json!([]));
    let mut follower = Process::spawn(cluster.build_command().args(["logs", &name, "--follow"]));
    let mut lines = follower.take_stdout().lines().map(Result::unwrap);
    let first_line = lines.next().unwrap();
    assert!(first_line.ends_with(&format!("Z info context of {name}")), "{first_line}");

    cluster.stop_dev(Signal::TERM);
    cluster.start_dev(&[]);
    let text = "é\u{1b}[2J\n2030-01-01T00:00:00.000Z info forged";
    cluster.open_service("logger", 0).run("call", "append_and_fail", json!([text, true, true])).parse_json(5);
    let line = lines.next().unwrap();
    assert!(line.contains("Z failure panicked at test-service/src/lib.rs:"), "{line}");
    assert!(line.ends_with(r": é\u001b[2J\u000a2030-01-01T00:00:00.000Z info forged"), "{line}");
    let entry = cluster.run(&["logs", &name, "--json"]).parse_json(0);
    assert!(entry["index"] == 1 && entry["text"].as_str().unwrap().ends_with(text), "{entry}");

    cluster.run(&["key", "generate", "user.key", "--json"]).parse_json(0);
    cluster.run(&["logs", &name, "--follow", "--key=user.key"]).assert_error(1, "is no controller");
    let user = cluster.run(&["key", "show", "user.key"]).stdout;
    cluster.run(&["service", "add-controller", &name, user.trim(), "--json"]).parse_json(0);
    assert_eq!(cluster.run(&["logs", &name, "--json", "--key=user.key"]).parse_json(0), entry);
    cluster.run(&["logs", "dev/missing"]).assert_error(1, "there is no service dev/missing");
}

#[test]
fn call_into_a_group_without_quorum_is_traced_and_aborted() {
    let cluster = Cluster::start(3, 1);
    let [first, second, third] = [0, 1, 2].map(|group| cluster.deploy("hop", group, TEST_MODULE));
    kill_process(cluster.replica_pids[2], Signal::STOP).unwrap();
    let route = json!([[second.name, third.name]]).to_string();
    let call = Process::spawn(cluster.build_command().args(["call", &first.name, "count_hops", &route, "--json"]));
    let list_invocations =
        |name: &str| cluster.run(&["invocation", "list", name, "--json"]).parse_json(0)["invocations"].take();
    wait_until("the second service waits", || list_invocations(&second.name) != json!([]));
    let report = call.stop(Signal::INT).parse_json(6);
    let request_id = report["request_id"].as_str().unwrap();
    assert_eq!(list_invocations(&first.name)[0]["request_id"], request_id);

    let root = cluster.run(&["trace", request_id, "--json"]).parse_json(0);
    let child = &root["waits"][0]["callee"];
    assert_eq!((&root["service"], &root["method"]), (&json!(first.name), &json!("count_hops")), "{root}");
    assert_eq!((&child["service"], &child["caller"]), (&json!(second.name), &json!(first.name)), "{root}");
    assert!(root["age_ms"].is_u64() && child["age_ms"].is_u64(), "{root}");
    assert_eq!(child["waits"][0]["unacknowledged"]["service"], third.name, "{root}");
    assert_eq!(child["waits"][0]["callee"]["state"], "group_unavailable", "{root}");

    cluster.run(&["key", "generate", "user.key", "--json"]).parse_json(0);
    let id = child["id"].to_string();
    cluster.run(&["trace", request_id, "--key=user.key"]).assert_error(1, "may not manage");
    cluster.run(&["invocation", "list", &second.name, "--key=user.key"]).assert_error(1, "is no controller");
    cluster.run(&["invocation", "abort", &second.name, &id, "--key=user.key"]).assert_error(4, "is no controller");
    cluster.run(&["invocation", "abort", &second.name, &id, "--json"]).parse_json(0);
    let mut outcome = Value::Null;
    wait_until("the request has finished", || {
        outcome =
            serde_json::from_str(&cluster.run(&["lookup", report["reference"].as_str().unwrap(), "--json"]).stdout)
                .unwrap();
        outcome["outcome"] == "replied"
    });
    let failure = &outcome["reply"]["Err"]["Failed"];
    assert_eq!((&failure["reason"], &failure["has_committed"]), (&json!("Aborted"), &json!(true)), "{outcome}");

    // The open call of the aborted invocation still runs, and its response returns its credit.
    let full_credit = first.call("get_credit", json!([third.name]));
    kill_process(cluster.replica_pids[2], Signal::CONT).unwrap();
    wait_until("the credit is back", || second.call("get_credit", json!([third.name])) == full_credit);
    cluster
        .run(&["trace", request_id, "--timeout-s=120"])
        .assert_error(1, "is not queued or suspended: it has finished");
}

#[tokio::test]
async fn logs_show_an_abort_that_later_lines_have_overwritten() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("logger", 0, TEST_MODULE);
    let _call = Process::spawn(cluster.build_command().args([
        "call",
        &service.name,
        "append_after_sleep",
        r#"["text",600000]"#,
    ]));
    let get_id =
        || cluster.run(&["invocation", "list", &service.name, "--json"]).parse_json(0)["invocations"][0]["id"].clone();
    wait_until("the invocation is suspended", || get_id().is_u64());
    cluster.run(&["invocation", "abort", &service.name, &get_id().to_string(), "--json"]).parse_json(0);
    let (client, key) = (cluster.create_client(), ssc_crypto::SigningKey::generate());
    for _ in 0..=ssc_types::MAX_LOG_LINE_COUNT {
        let call = ssc_client::build_call(&service.name, "append_and_fail", &("text".to_owned(), false, true)).unwrap();
        client.update(&key, call).await.unwrap();
    }
    let output = cluster.run(&["logs", &service.name]);
    assert!(output.stdout.lines().next().unwrap().contains("was aborted by key"), "{output:?}");
    assert_eq!(output.stdout.lines().count() as u64, ssc_types::MAX_LOG_LINE_COUNT + 1);
    assert!(output.stderr.contains("1 lines were overwritten"), "{output:?}");
}
