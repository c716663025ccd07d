//! Each function of the guest ABI.

use ssc_runtime::{End, Entry, HandleResult, HostError, MAX_MESSAGE_BYTES, MethodKind, RuntimeError};
use ssc_types::FailureReason::{LimitExceeded, StorageFull, Trapped};
use ssc_types::{
    Bytes, CallOutcome, Caller, Failure, PublicKey, Refusal, Rejection, RejectionReason, StateError, StateRead,
    StateWrite,
};

use crate::support::*;

/// Loads a guest of 2 MiB whose methods `update` and `query` both run `body`. Integers in `body` become constants.
fn load_body(body: &str) -> TestGuest {
    let body: Vec<_> = (body.split_inclusive([' ', ')']))
        .map(|token| match token.split_at(token.len() - 1) {
            (number, delimiter) if number.parse::<i32>().is_ok() => format!("(i32.const {number}){delimiter}"),
            _ => token.replace("i64:", "i64.const "),
        })
        .collect();
    let fields = format!(
        r#"(data (i32.const 100) "test/peer") (data (i32.const 120) "ping") (data (i32.const 130) "abcd\ff")
           (func (export "ssc_resume"))
           (func (export "ssc_update_update") (export "ssc_query_query") {})"#,
        body.concat()
    );
    TestGuest::load_wasm(&build_wasm(32, &fields))
}

/// Returns a body that replies with the value that `call` writes to address 200.
fn reply_with_value(call: &str) -> TestGuest {
    load_body(&format!("(call $reply_range 200 {call})"))
}

#[test]
fn methods_hooks_and_the_interface_are_found() {
    let mut guest = TestGuest::load_fields(
        r#"(@custom "ssc_interface" "{}")
           (func (export "ssc_update_a") (export "ssc_query_b") (export "ssc_init") (call $reply_i32 (i32.const 7)))"#,
    );
    let module = &guest.modules[0];
    let kinds = ["a", "b", "ssc_init"].map(|name| module.find_method(name).map(|method| method.kind));
    assert_eq!(kinds, [Some(MethodKind::Update), Some(MethodKind::Query), None]);
    assert_eq!((module.has_init(), module.has_post_upgrade(), module.get_interface()), (true, false, Some("{}")));
    assert_eq!(get_i32_reply(guest.run_entry(Entry::Init)), 7);
    assert_eq!(get_reply(guest.run_entry(Entry::PostUpgrade)), [0xf6]);
}

#[test]
fn the_context_of_the_invocation_is_readable() {
    let mut guest = reply_with_value("(call $get_argument 200 5)");
    guest.host.argument = b"hello".into();
    assert_eq!(get_reply(guest.run_method("query")), b"hello");

    let mut guest = reply_with_value("(call $get_caller 200 64)");
    for (caller, expected) in [
        (Caller::Anonymous, vec![0]),
        (Caller::User(PublicKey([1; 32])), vec![1; 33]),
        (Caller::Service("a/b".parse().unwrap()), b"\x02a/b".into()),
    ] {
        guest.host.caller = caller;
        assert_eq!(get_reply(guest.run_method("query")), expected);
    }
    assert_eq!(get_reply(reply_with_value("(call $get_service_name 200 64)").run_method("query")), b"test/guest");
    let time = load_body("(call $reply_i64 (call $get_time_ms))").run_method("query");
    assert_eq!(get_reply(time), 1_800_000_000_000u64.to_le_bytes());
    let block_time = load_body("(call $reply_i64 (call $get_block_time_ms))").run_method("query");
    assert_eq!(get_reply(block_time), 1_700_000_000_000u64.to_le_bytes());
}

#[test]
fn a_value_that_does_not_fit_waits_for_copy_result() {
    for (call, expected) in [
        ("(call $get_argument 200 2)", b"argument".as_slice()),
        ("(call $get_service_name 200 2)", b"test/guest"),
        ("(call $storage_get 130 1 200 2)", b"value"),
    ] {
        for (copy, expected) in [("", &vec![0; expected.len()][..]), ("(call $copy_result 200)", expected)] {
            let mut guest = reply_with_value(&format!("(block (result i32) {call} {copy})"));
            guest.host.argument = b"argument".into();
            guest.host.state.put(b"a", "value".into());
            assert_eq!(get_reply(guest.run_method("query")), expected, "{call}");
        }
    }
}

#[test]
fn storage_is_written_read_and_deleted() {
    let mut guest =
        reply_with_value("(block (result i32) (call $storage_put 130 2 120 4) (call $storage_get 130 2 200 9))");
    assert_eq!(get_reply(guest.run_method("update")), b"ping");
    assert_eq!(guest.host.state.get(b"ab"), Ok(Some("ping".into())));

    let mut deleter = load_body("(call $storage_delete 130 2) (call $reply_i32 (call $storage_get 130 2 200 9))");
    deleter.host = guest.host;
    assert_eq!(get_i32_reply(deleter.run_method("update")), -1);
}

#[test]
fn scans_respect_bounds_direction_and_count() {
    for (arguments, expected_keys) in [
        ("0 0 0 0 9 0", "abcd"),
        ("131 1 133 1 9 0", "bc"),
        ("131 1 0 0 2 1", "dc"),
        ("0 0 0 0 0 0", ""),
        ("133 1 131 1 9 0", ""),
    ] {
        let mut guest = reply_with_value(&format!("(call $storage_scan {arguments} 200 999)"));
        "abcd".bytes().for_each(|key| guest.host.state.put(&[key], vec![key; 2].into()));
        let expected: Vec<_> = expected_keys.bytes().flat_map(|key| [1, 0, 0, 0, 2, 0, 0, 0, key, key, key]).collect();
        assert_eq!(get_reply(guest.run_method("query")), expected, "{arguments}");
    }
    let mut guest = load_body("(call $reply_i32 (call $storage_scan 0 0 0 0 9 0 200 0))");
    "abcd".bytes().for_each(|key| guest.host.state.put(&[key], vec![0; 600_000].into()));
    assert_eq!(get_i32_reply(guest.run_method("query")), 2 * 600_009);
}

#[test]
fn calls_waits_and_timers_reach_the_host_or_are_refused() {
    for (call, expected, expected_event) in [
        ("$call 100 9 120 4 130 2 0 (i64:0)", 1, "call test/peer ping ab false None"),
        ("$call 100 9 120 4 130 2 1 (i64:5)", 0, "call test/peer ping ab true Some(Timestamp(5))"),
        ("$wait_for_credit 100 9 64 (i64:250)", 1, "wait_for_credit test/peer 64 250"),
        ("$sleep (i64:30)", 1, "sleep 30"),
        ("$set_timer 120 4 130 1 (i64:40)", 0, "set_timer ping a 40"),
    ] {
        let mut guest = load_body(&format!("(call $reply_i32 (call {call}))"));
        assert_eq!(get_i32_reply(guest.run_method("update")), expected, "{call}");
        assert_eq!(guest.host.events, [expected_event]);
        guest.host.refusal = Some(Refusal::GroupUnavailable);
        assert_eq!(get_i32_reply(guest.run_method("update")), -2, "{call}");
    }
    for (call, expected) in [
        ("$call 100 4 120 4 0 0 0 (i64:0)", -4),
        ("$call 100 9 130 5 0 0 0 (i64:0)", -4),
        ("$call 100 9 120 4 0 1048577 0 (i64:0)", -3),
        ("$wait_for_credit 100 4 0 (i64:0)", -4),
        ("$wait_for_credit 100 9 1048577 (i64:0)", -3),
        ("$set_timer 120 0 0 0 (i64:0)", -4),
        ("$set_timer 120 4 0 1048577 (i64:0)", -3),
        ("$get_credit 100 9", 9),
        ("$get_credit 100 4", 0),
        ("$take_result 7 200 9", -1),
    ] {
        let mut guest = load_body(&format!("(call $reply_i32 (call {call}))"));
        assert_eq!(get_i32_reply(guest.run_method("update")), expected, "{call}");
        assert!(guest.host.events.is_empty());
    }
}

#[test]
fn each_result_has_its_encoding() {
    let rejection = Rejection { reason: RejectionReason::NoSuchMethod, message: "r".into() };
    let failure = Failure { reason: LimitExceeded, has_committed: true, message: "f".into() };
    let mut guest = reply_with_value("(call $take_result 7 200 9)");
    for (result, expected) in [
        (HandleResult::Outcome(CallOutcome::Replied("ok".into())), b"\0ok".as_slice()),
        (HandleResult::Outcome(CallOutcome::Rejected(rejection)), b"\x01\x01r"),
        (HandleResult::Outcome(CallOutcome::Failed(failure)), b"\x02\x02\x01f"),
        (HandleResult::Refused(Refusal::NoCredit), b"\x03\x01"),
        (HandleResult::Ready, b"\x04"),
    ] {
        guest.host.results.insert(7, result);
        assert_eq!(get_reply(guest.run_method("update")), expected);
    }
}

#[test]
fn logs_dropped_handles_and_error_replies_are_delivered() {
    let mut guest = load_body("(call $log 130 5) (call $drop_handle 3) (call $log 130 9999) (call $reply 120 4 1)");
    assert_eq!(guest.run_method("update").end, End::Replied { value: Bytes::from("ping"), is_error: true });
    assert_eq!(guest.host.events[..2], ["log abcd\u{fffd}", "drop_handle 3"]);
    assert_eq!(guest.host.events[2].len(), "log ".len() + MAX_MESSAGE_BYTES);
}

#[test]
fn a_query_may_not_write_call_or_wait() {
    for (name, body) in [
        ("storage_put", "(call $storage_put 0 1 0 1)"),
        ("storage_delete", "(call $storage_delete 0 1)"),
        ("call", "(drop (call $call 100 9 120 4 0 0 0 (i64:0)))"),
        ("wait_for_credit", "(drop (call $wait_for_credit 100 9 0 (i64:0)))"),
        ("sleep", "(drop (call $sleep (i64:1)))"),
        ("set_timer", "(drop (call $set_timer 120 4 0 0 (i64:0)))"),
        ("suspend", "(call $suspend 0 1 0)"),
    ] {
        let mut guest = load_body(body);
        assert_failure(guest.run_method("query"), Trapped, &format!("a query may not use {name}"));
        assert_eq!(guest.host, TestHost::default());
    }
}

#[test]
fn violations_of_the_abi_fail_the_transaction() {
    for (body, expected) in [
        ("(nop)", "the export returned without calling reply or suspend"),
        ("(call $abort 120 4)", "ping"),
        ("(call $reply 0 0 0) (call $suspend 0 1 0)", "reply or suspend was called twice in one transaction"),
        ("(call $reply 0 0 0) (unreachable)", "the guest executed unreachable"),
        ("(call $copy_result 0)", "copy_result was called without a pending result"),
        ("(call $suspend 0 0 0)", "the invocation suspended without waiting for anything"),
        ("(call $suspend 0 1 2)", "suspend got the unknown mode 2"),
        ("(drop (call $call 100 9 120 4 0 0 2 (i64:0)))", "call got the unknown flags 0x2"),
        ("(call $reply 2097151 2 0)", "an import got 2 bytes at address 2097151, outside the memory"),
        ("(call $log -1 2)", "an import got 2 bytes at address 4294967295, outside the memory"),
        ("(drop (call $get_service_name 2097150 99))", "an import got 10 bytes at address 2097150, outside the memory"),
    ] {
        assert_failure(load_body(body).run_method("update"), Trapped, expected);
    }
}

#[test]
fn sizes_are_limited() {
    for (body, subject, limit) in [
        ("(call $storage_put 0 SIZE 0 0) (call $reply 0 0 0)", "the key size in bytes", 512),
        ("(call $storage_delete 0 SIZE) (call $reply 0 0 0)", "the key size in bytes", 512),
        ("(call $reply_i32 (call $storage_get 0 SIZE 0 0))", "the key size in bytes", 512),
        ("(call $reply_i32 (call $storage_scan 0 SIZE 0 0 1 0 0 0))", "the size of a scan bound in bytes", 513),
        ("(call $storage_put 0 0 0 SIZE) (call $reply 0 0 0)", "the value size in bytes", 1_052_672),
        ("(call $reply 0 SIZE 0)", "the reply size in bytes", 1_048_576),
        ("(call $suspend 0 SIZE 0)", "the number of awaited handles", 65_536),
    ] {
        let run_with_size = |size: u32| load_body(&body.replace("SIZE", &size.to_string())).run_method("update");
        assert!(!matches!(run_with_size(limit).end, End::Failed { .. }), "{body}");
        let expected = format!("{subject} is {}, above the limit of {limit}", limit + 1);
        assert_failure(run_with_size(limit + 1), LimitExceeded, &expected);
    }
}

#[test]
fn a_state_error_is_never_a_result() {
    let mut guest = load_body(
        "(i32.store 8 (i32.add (i32.load 8) 1)) (drop (call $storage_get 0 1 0 0)) (call $reply_i32 (i32.load 8))",
    );
    guest.host.storage_error = Some(HostError::Trap(StorageFull, "quota".into()));
    assert_failure(guest.run_method("update"), StorageFull, "quota");

    let error = StateError::Io("disk".into());
    guest.host.storage_error = Some(error.clone().into());
    let entry = Entry::Method(guest.modules[0].find_method("update").unwrap());
    assert_eq!(
        guest.runtime.run(&mut guest.modules[0], entry, FUEL_LIMIT, &mut guest.host),
        Err(RuntimeError::State(error))
    );
    guest.host.storage_error = None;
    assert_eq!(get_i32_reply(guest.run_method("update")), 1);
}
