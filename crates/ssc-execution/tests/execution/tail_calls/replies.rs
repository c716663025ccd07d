//! What the caller of a forwarder receives, and the limits of a tail call.

use serde_json::{Value, json};
use ssc_sdk::TailCall;
use ssc_sdk::codec::ValueSource;

use super::*;

/// Each method misuses `reply_with_call`.
const INVALID_GUEST: &str = r#"(module
  (import "ssc" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "sleep" (func $sleep (param i64) (result i32)))
  (import "ssc" "drop_handle" (func $drop_handle (param i32)))
  (import "ssc" "reply_with_call" (func $reply_with_call (param i32 i32 i32)))
  (memory (export "memory") 9)
  (data (i32.const 0) "dev/a")
  (func $send_call (param $flags i32) (result i32)
    (call $call (i32.const 0) (i32.const 5) (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 0) (local.get $flags) (i64.const 0)))
  (func $finish (param $handle i32) (call $reply_with_call (i32.const 0) (i32.const 1) (local.get $handle)))
  (func (export "ssc_update_empty") (call $reply_with_call (i32.const 0) (i32.const 0) (call $send_call (i32.const 0))))
  (func (export "ssc_update_large") (call $reply_with_call (i32.const 0) (i32.const 524289) (call $send_call (i32.const 0))))
  (func (export "ssc_update_sleep") (call $finish (call $sleep (i64.const 1))))
  (func (export "ssc_update_one_way") (drop (call $send_call (i32.const 1))) (call $finish (i32.const 1)))
  (func (export "ssc_update_dropped") (call $drop_handle (call $send_call (i32.const 0))) (call $finish (i32.const 1)))
  (func (export "ssc_update_twice") (call $finish (call $send_call (i32.const 0))) (call $finish (i32.const 1)))
  (func (export "ssc_query_query") (call $finish (i32.const 1)))
  (func (export "ssc_post_upgrade") (call $finish (call $send_call (i32.const 0)))))"#;

/// If the error of the callee became that of the forwarder, the caller would conclude that the forwarder had no effect.
#[test]
fn caller_gets_the_value_with_the_outcome_that_an_await_gets() {
    let cases = [
        ("append", json!(["text"])),
        ("append_and_fail", json!(["error", false, false])),
        ("append_and_fail", json!(["panic", false, true])),
        ("append_and_fail", json!(["late panic", true, true])),
        ("missing", json!([])),
        ("__delete", json!([])),
    ];
    for (groups, has_shortcut) in
        [([0, 1, 2], true), ([0, 1, 0], true), ([0, 0, 1], false), ([0, 1, 1], false), ([0; 3], false)]
    {
        let (mut cluster, names) = Cluster::with_services(build_limits(), groups);
        let [_, forwarder, callee] = &names;
        for (method, arguments) in cases.clone() {
            let erase_index = |result: Result<Value, CallError>| result.map(|value| (!value.is_u64()).then_some(value));
            let expected = erase_index(cluster.call_update(forwarder, "await_call", (callee, method, &arguments)));
            let id = cluster.submit_tail_call(&names, "service", method, &arguments);
            let (text, result) = cluster.wait_for_reply::<Forwarded<Value>>(id).unwrap();
            assert_eq!((&*text, &erase_index(result)), ("service", &expected));
            let (text, result): TailReply<_> =
                cluster.call_update(forwarder, "make_tail_call", ("client", callee, method, &arguments));
            assert_eq!((&*text, &erase_index(result)), ("client", &expected));
        }
        assert_eq!(cluster.list_lines(forwarder), ["service", "client"].repeat(cases.len()));
        assert_eq!(cluster.sum_statistic(|statistics| statistics.tail_call_count), 2 * cases.len() as u64);
        assert_eq!(cluster.count_shortcut_replies(), u64::from(has_shortcut) * cases.len() as u64, "{groups:?}");
        cluster.finish_tail_call_test();
    }
}

#[test]
fn reply_of_a_wrong_type_does_not_hide_the_value() {
    for result in [&b"\xa1\x62Ok\x61x"[..], b"\xa1\x62Ok", b"\xa1\x62Ok\x82\x01"] {
        let reply = [b"\x82\x07", result].concat();
        let decode_reply = |source| ssc_sdk::codec::decode::<TailCall<u8, u64>>(&reply, source);
        assert!(matches!(
            decode_reply(ValueSource::Service).unwrap().into_parts(),
            (7, Err(CallError::InvalidReply(_)))
        ));
        assert!(decode_reply(ValueSource::Storage).is_err());
    }
}

#[test]
fn callee_cannot_make_the_reply_malformed() {
    let echo = r#"(module
      (import "ssc" "reply" (func $reply (param i32 i32 i32)))
      (memory (export "memory") 1)
      (data (i32.const 0) "\f5\f5\82\01\ff\bf\01\ff")
      (func (export "ssc_update_empty") (call $reply (i32.const 0) (i32.const 0) (i32.const 0)))
      (func (export "ssc_update_surplus") (call $reply (i32.const 0) (i32.const 2) (i32.const 0)))
      (func (export "ssc_update_truncated") (call $reply (i32.const 2) (i32.const 2) (i32.const 0)))
      (func (export "ssc_update_break") (call $reply (i32.const 4) (i32.const 1) (i32.const 0)))
      (func (export "ssc_update_odd_map") (call $reply (i32.const 5) (i32.const 3) (i32.const 0))))"#;
    let (mut cluster, mut names) = Cluster::with_services(build_limits(), [0, 1, 2]);
    let module = cluster.upload_module(wat::parse_str(echo).unwrap().leak());
    names[2] = cluster.find_name(2, "dev/malformed");
    let id = cluster.submit_deploy(&names[2], module, ());
    cluster.wait_for_reply::<()>(id);
    for method in ["empty", "surplus", "truncated", "break", "odd_map"] {
        let id = cluster.submit_tail_call(&names, "value", method, ());
        let shortcut_reply = cluster.wait_for_reply::<Forwarded<bool>>(id).unwrap();
        let client_reply = cluster.call_update(&names[1], "make_tail_call", ("value", &names[2], method, ()));
        assert_eq!(shortcut_reply, client_reply);
        assert!(matches!(&client_reply, (text, Err(CallError::InvalidReply(_))) if text == "value"), "{method}");
    }
    assert_eq!(cluster.count_shortcut_replies(), 5);
    cluster.finish_tail_call_test();
}

#[test]
fn tail_call_counts_towards_the_call_depth_and_its_refusal_is_its_result() {
    let (mut cluster, names) = Cluster::with_services(Limits { max_call_depth: 2, ..build_limits() }, [0, 1, 2]);
    let id = cluster.submit_tail_call(&names, "first", "make_tail_call", ("second", &names[0], "append", ("third",)));
    let inner_reply = ("second".into(), Err(ssc_sdk::Refusal::LimitExceeded.into()));
    assert_eq!(cluster.wait_for_reply::<Forwarded<TailReply<u64>>>(id), Ok(("first".into(), Ok(inner_reply))));
    assert_eq!(names.map(|name| cluster.list_lines(&name).concat()), ["", "first", "second"]);
    cluster.finish_tail_call_test();
}

#[test]
fn large_values_and_results_take_the_long_path_and_the_reply_keeps_its_size_limit() {
    let (mut cluster, names) = Cluster::with_services(build_limits(), [0, 1, 2]);
    for (value_bytes, result_bytes) in [(2000, 1), (1, 2000), (400_000, 600_000), (400_000, 700_000)] {
        let (text, blob) = ("x".repeat(value_bytes), Bytes::from(vec![1; result_bytes]));
        cluster.run_update(&names[2], "replace_blob", (&blob,));
        let id = cluster.submit_tail_call(&names, &text, "replace_blob", (Bytes::new(),));
        let (value, result) = cluster.wait_for_reply::<Forwarded<Bytes>>(id).unwrap();
        let result = result.map_err(|error| match error {
            CallError::Failed(failure) => (failure.reason, failure.has_committed),
            _ => panic!("{error}"),
        });
        let is_too_large = value_bytes + result_bytes > MAX_PAYLOAD_BYTES;
        let expected = if is_too_large { Err((ssc_sdk::FailureReason::LimitExceeded, true)) } else { Ok(blob) };
        assert!((value, result) == (text, expected), "{value_bytes} and {result_bytes} bytes");
    }
    assert_eq!(cluster.count_shortcut_replies(), 0);
    cluster.finish_tail_call_test();
}

#[test]
fn call_of_an_earlier_transaction_can_be_the_tail_call_and_all_other_handles_are_dropped() {
    let (mut cluster, [forwarder, callee]) =
        Cluster::with_services(Limits { max_await_count: 1, ..build_limits() }, [0, 1]);
    for (index, sleep_ms) in [(1, 0), (2, 500)] {
        let arguments = (sleep_ms, &callee, "append", ("text",));
        let reply: Result<((), Result<u64, CallError>), ()> =
            cluster.call_update(&forwarder, "make_late_tail_call", arguments);
        assert_eq!(reply, Ok(((), Ok(index))));
        assert_eq!(cluster.groups[0].count_queue_entries("timers"), 0);
    }
    cluster.finish_tail_call_test();
}

#[test]
fn invalid_tail_call_fails_its_transaction() {
    let wasm = wat::parse_str(INVALID_GUEST).unwrap().leak();
    let (mut cluster, [service]) = Cluster::with_module(build_limits(), [0], wasm);
    for method in ["empty", "large", "sleep", "one_way", "dropped", "twice", "query"] {
        let expected = if method == "large" { FailureReason::LimitExceeded } else { FailureReason::Trapped };
        assert_eq!(expect_failure(&cluster.run_update(&service, method, ())), (expected, false), "{method}");
    }
    let module = cluster.upload_module(copy_module(wasm, 1));
    let id = cluster.submit_deploy(&service, module, ());
    assert_eq!(expect_failure(&cluster.wait_for_outcome(id)), (FailureReason::LimitExceeded, false));
    cluster.finish_tail_call_test();
}

#[test]
fn error_of_a_tail_call_is_reported_if_no_caller_can_receive_it() {
    let (mut cluster, [caller, forwarder, callee]) = Cluster::with_services(build_limits(), [0, 1, 2]);
    let arguments = ("text", &callee, "missing", ());
    cluster.call_update::<()>(&caller, "start_unobserved", (Some(&forwarder), "make_tail_call", arguments));
    cluster.call_update::<()>(&forwarder, "start_unobserved", (None::<()>, "make_tail_call", arguments));
    cluster.drain_work();
    assert_eq!(cluster.list_lines(&forwarder), ["text"; 2]);
    assert_eq!(
        cluster.describe_moved_service(&forwarder).errors,
        ErrorCounts { discarded_error_count: 2, ..Default::default() }
    );
    cluster.finish_tail_call_test();
}

#[test]
fn error_at_the_end_of_a_chain_is_reported_where_its_reply_is_dropped() {
    let (mut cluster, [first, second, callee]) = Cluster::with_services(build_limits(), [0, 1, 2]);
    for (method, arguments) in
        [("append", json!(["x"])), ("missing", json!([])), ("append_and_fail", json!(["x", false, false]))]
    {
        let chain = ("first", &second, "make_tail_call", ("second", &callee, method, arguments));
        cluster.call_update::<()>(&callee, "start_unobserved", (Some(&first), "make_tail_call", chain));
    }
    cluster.drain_work();
    assert_eq!(
        cluster.describe_moved_service(&first).errors,
        ErrorCounts { discarded_error_count: 2, ..Default::default() }
    );
    cluster.finish_tail_call_test();
}

#[test]
fn refused_tail_call_is_a_discarded_refusal_if_no_caller_can_receive_it() {
    let (mut cluster, [caller, forwarder]) =
        Cluster::with_services(Limits { max_call_depth: 1, ..build_limits() }, [0, 1]);
    let arguments = ("text", &caller, "append", ("x",));
    cluster.call_update::<()>(&caller, "start_unobserved", (Some(&forwarder), "make_tail_call", arguments));
    cluster.run_update(&caller, "await_call", (&forwarder, "make_tail_call", arguments));
    cluster.drain_work();
    let expected = ErrorCounts { refusal_count: 2, discarded_refusal_count: 1, ..Default::default() };
    assert_eq!(cluster.describe_moved_service(&forwarder).errors, expected);
    cluster.finish_tail_call_test();
}
