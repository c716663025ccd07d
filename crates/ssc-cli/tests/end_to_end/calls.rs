//! Calls between services, credits and timers.

use serde_json::{Value, json};
use ssc_types::Limits;

use crate::harness::{COUNTER_MODULE, Cluster, TEST_MODULE, wait_until};

fn list_numbers(count: u32) -> Vec<String> {
    (0..count).map(|index| index.to_string()).collect()
}

fn check_transfer_between_groups(group_sizes: &[usize]) {
    let cluster = Cluster::start_with_limits(group_sizes, Limits::default());
    let [sender, recipient] = [0, 1].map(|group| cluster.deploy("counter", group, COUNTER_MODULE));
    assert_eq!(sender.call("add", json!([10])), 10);
    assert_eq!(sender.call("move_to", json!([recipient.name, 3])), json!({"Ok": 3}));
    assert_eq!([&sender, &recipient].map(|service| service.query("get_count", json!([]))), [7, 3]);
}

#[test]
fn groups_of_1_and_4_exchange_calls() {
    check_transfer_between_groups(&[1, 4]);
}

#[test]
fn groups_of_13_and_7_exchange_calls() {
    check_transfer_between_groups(&[13, 7]);
}

#[test]
fn calls_run_in_the_order_of_their_creation() {
    let cluster = Cluster::start(2, 4);
    let caller = cluster.deploy("caller", 0, TEST_MODULE);
    for group in [0, 1] {
        let peer = cluster.deploy("peer", group, TEST_MODULE);
        assert_eq!(caller.call("send_in_order", json!([peer.name])), json!({"Ok": [1, 5, {"Service": caller.name}]}));
        assert_eq!(peer.list_lines(), ["awaited last", "one-way", "dropped", "untyped", "awaited first"]);
    }
}

#[test]
fn a_join_resumes_once() {
    let cluster = Cluster::start_with_limits(&[1, 1], Limits { max_await_count: 1, ..Limits::default() });
    let caller = cluster.deploy("caller", 0, TEST_MODULE);
    let peers = [0, 1].map(|group| cluster.deploy("peer", group, TEST_MODULE));
    let results = caller.call("append_to_all", json!([[peers[0].name, "invalid", peers[1].name], 500]));
    let expected = (1..=500)
        .flat_map(|index| [json!({"Ok": index}), json!({"Err": {"Refused": "InvalidName"}}), json!({"Ok": index})]);
    assert_eq!(results, Value::from_iter(expected));
    assert_eq!(peers.map(|peer| peer.list_lines()), [list_numbers(500), list_numbers(500)]);
}

#[test]
fn each_outcome_of_a_call_is_distinct() {
    let cluster = Cluster::start(2, 1);
    let caller = cluster.deploy("caller", 0, TEST_MODULE);
    for group in [0, 1] {
        let peer = cluster.deploy("peer", group, TEST_MODULE);
        let forward =
            |name: &str, method, arguments| caller.call_expecting_error("forward", json!([name, method, arguments]));
        let arguments = ("text", false, false);
        assert_eq!(
            caller.call("forward", json!([peer.name, "append_and_fail", arguments])),
            json!({"Ok": {"Err": "text"}})
        );
        assert_eq!(forward("No Name", "append", arguments), json!({"Refused": "InvalidName"}));
        assert_eq!(
            forward(&cluster.find_name("absent", group), "append", arguments)["Rejected"]["reason"],
            "NoSuchService"
        );
        assert_eq!(forward(&peer.name, "absent", arguments)["Rejected"]["reason"], "NoSuchMethod");
        for has_committed in [false, true] {
            let failure = forward(&peer.name, "append_and_fail", ("text", has_committed, true))["Failed"].take();
            assert_eq!((&failure["reason"], &failure["has_committed"]), (&json!("Trapped"), &json!(has_committed)));
        }
        assert!(caller.call_expecting_error("expect_wrong_type", json!([peer.name]))["InvalidReply"].is_string());
        assert_eq!(
            caller.call_expecting_error("append_before", json!([peer.name, 0]))["Rejected"]["reason"],
            "DeadlinePassed"
        );
        assert_eq!(caller.call("append_before", json!([peer.name, u64::MAX])), json!({"Ok": 3}));
        assert_eq!(peer.list_lines(), ["text", "wrong type", "in time"]);
    }
}

#[test]
fn call_cycles_finish_and_their_depth_is_bounded() {
    let cluster = Cluster::start(2, 1);
    let [first, second] = [0, 1].map(|group| cluster.deploy("a", group, TEST_MODULE));
    let cycle = [&*second.name, &*first.name, &*first.name];
    assert_eq!(first.call("count_hops", json!([cycle.repeat(3)])), json!({"Ok": 9}));
    assert_eq!(
        first.call_expecting_error("count_hops", json!([cycle.repeat(20)])),
        json!({"Refused": "LimitExceeded"})
    );
}

#[test]
fn combinators_of_the_futures_crate_work() {
    let cluster = Cluster::start(2, 1);
    let [caller, peer] = [0, 1].map(|group| cluster.deploy("a", group, TEST_MODULE));
    let mut durations_ms: Vec<u64> =
        serde_json::from_value(caller.call("collect_unordered", json!([peer.name, [200, 0, 100]]))).unwrap();
    durations_ms.sort();
    assert_eq!(durations_ms, [0, 100, 200]);
    assert_eq!(caller.call("call_with_timeout", json!([peer.name, 0, 3_000_000])), 4);
    assert_eq!(caller.call("call_with_timeout", json!([peer.name, 3_000_000, 10])), json!(null));
    caller.run("call", "await_nothing", json!([])).assert_error(5, "waits for no call");
}

#[test]
fn a_sender_waits_for_credit_and_keeps_its_order() {
    let cluster = Cluster::start_with_limits(&[1, 1], Limits { callee_credit_count: 64, ..Limits::default() });
    let caller = cluster.deploy("caller", 0, TEST_MODULE);
    for group in [0, 1] {
        let peer = cluster.deploy("peer", group, TEST_MODULE);
        assert!((1..=64).contains(&caller.call("get_credit", json!([peer.name])).as_u64().unwrap()));
        assert!(caller.call("send_with_credit", json!([peer.name, 300]))["Ok"].as_u64().unwrap() > 0);
        wait_until("all one-way calls have run", || peer.query("get_line_count", json!([])) == 301);
        assert_eq!(peer.list_lines(), list_numbers(300));

        let results = caller.call("append_to_all", json!([[peer.name], 100]));
        let accepted_count = results.as_array().unwrap().iter().filter(|result| result["Ok"].is_u64()).count();
        assert_eq!(results[99], json!({"Err": {"Refused": "NoCredit"}}));
        assert_eq!(peer.query("get_line_count", json!([])), 301 + accepted_count);
    }
}

#[test]
fn timers_commit_with_their_transaction() {
    let cluster = Cluster::start(1, 4);
    let service = cluster.deploy("a", 0, TEST_MODULE);
    service.call_expecting_error("set_timers", json!([0, true]));
    service.call("set_timers", json!([50, false]));
    assert_eq!(service.call("append_after_sleep", json!(["slept", 100])), 3);
    assert_eq!(service.list_lines(), ["timer", &format!("Service(ServiceName({:?}))", service.name), "slept"]);
    assert_eq!(
        service.call("sleep_without_payload", json!([{"$bytes": "ab".repeat(500_000)}])),
        json!({"Ok": 500_000})
    );
}

#[test]
fn the_context_names_the_caller_the_service_and_the_block_time() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("a", 0, TEST_MODULE);
    let report = service.run("query", "get_context", json!([])).parse_json(0);
    let caller = json!({"User": {"$bytes": cluster.load_key().get_public_key().to_string()}});
    assert_eq!(report["reply"], json!({"caller": caller, "name": service.name, "time_ms": report["time_ms"]}));
    assert_eq!(
        cluster.run(&["query", &service.name, "get_context", "--anonymous"]).parse_json(0)["caller"],
        "Anonymous"
    );
}
