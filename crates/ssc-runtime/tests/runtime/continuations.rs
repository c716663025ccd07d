//! Suspension and resumption.

use ssc_runtime::{End, Entry, RuntimeError, WaitMode};
use ssc_types::FailureReason::{LimitExceeded, Trapped};

use crate::support::*;

/// Has the stack-first layout. `start` changes the stack, a static, a global and a grown page.
const GUEST: &str = r#"
  (global $stack_pointer (mut i32) (i32.const 4096))
  (global $counter (mut i64) (i64.const 5))
  (data (i32.const 4096) "\07\00\00\00\09\00\00\00constant")
  (func (export "ssc_update_start")
    (i32.store (i32.const 4000) (i32.const 1000))
    (i32.store8 (i32.const 4104) (i32.const 0x43))
    (i64.store (i32.const 5000) (i64.const 0))
    (global.set $counter (i64.const 6))
    (drop (memory.grow (i32.const 1)))
    (i32.store (i32.const 70000) (i32.const 20))
    (call $suspend (i32.const 4096) (i32.const 2) (i32.const 1)))
  (func (export "ssc_resume")
    (global.set $counter (i64.add (global.get $counter) (i64.const 1)))
    (if (i64.lt_u (global.get $counter) (i64.const 8))
      (then (call $suspend (i32.const 4096) (i32.const 1) (i32.const 0)) (return)))
    (call $reply_i32 (i32.add (i32.add (i32.load (i32.const 4000)) (i32.load (i32.const 70000)))
                              (i32.add (i32.load8_u (i32.const 4104)) (memory.size)))))
"#;

#[test]
fn the_format_is_pinned() {
    let continuation =
        [&[1, 2, 0, 3][..], &[0x81, 0x04, 1], b"Constant", &[0xac, 0x40, 1], &20u64.to_le_bytes()].concat();
    let expected = End::Suspended { continuation: continuation.into(), handles: vec![7, 9], mode: WaitMode::Any };
    assert_eq!(TestGuest::load_fields(GUEST).run_method("start").end, expected);
}

#[test]
fn a_continuation_resumes_in_another_runtime_without_the_stack() {
    let mut guest = TestGuest::load_fields(GUEST);
    let first = get_continuation(guest.run_method("start"));
    let second = get_continuation(TestGuest::load_fields(GUEST).run_entry(Entry::Resume(&first)));
    assert_eq!(get_i32_reply(guest.run_entry(Entry::Resume(&second))), 20 + 0x43 + 2);
    assert_eq!(get_continuation(guest.run_entry(Entry::Resume(&first))), second);
    assert_eq!(get_continuation(guest.run_method("start")), first);
}

#[test]
fn all_memory_is_kept_without_the_stack_first_layout() {
    let mut guest = TestGuest::load_fields(&GUEST.replace("(mut i32) (i32.const 4096)", "(mut i32) (i32.const 4080)"));
    let first = get_continuation(guest.run_method("start"));
    let second = get_continuation(guest.run_entry(Entry::Resume(&first)));
    assert_eq!(get_i32_reply(guest.run_entry(Entry::Resume(&second))), 1000 + 20 + 0x43 + 2);
}

#[test]
fn a_damaged_continuation_is_an_error_and_leaves_no_trace() {
    let mut guest = TestGuest::load_fields(GUEST);
    let valid = get_continuation(guest.run_method("start"));
    let with_byte = |index: usize, byte: u8| [&valid[..index], &[byte], &valid[index + 1..]].concat();
    for damaged in [vec![], valid[..valid.len() - 1].into(), with_byte(0, 2), with_byte(1, 0), with_byte(1, 1)] {
        let result = guest.runtime.run(&mut guest.modules[0], Entry::Resume(&damaged), FUEL_LIMIT, &mut guest.host);
        assert!(matches!(result, Err(RuntimeError::InvalidContinuation(_))), "{result:?}");
        assert_eq!(get_continuation(guest.run_method("start")), valid);
    }
}

#[test]
fn a_suspension_needs_ssc_resume_and_a_bounded_continuation() {
    let start = r#"(func (export "ssc_update_start")
        (memory.fill (i32.const 0) (i32.const 1) (i32.const 4194304))
        (call $suspend (i32.const 0) (i32.const 1) (i32.const 0)))"#;
    let transaction = TestGuest::load_wasm(&build_wasm(64, start)).run_method("start");
    assert_failure(transaction, Trapped, "the invocation suspended, but the module does not export ssc_resume");
    let wasm = build_wasm(64, &format!(r#"{start} (func (export "ssc_resume"))"#));
    let expected = "the continuation size in bytes is 4194310, above the limit of 4194304";
    assert_failure(TestGuest::load_wasm(&wasm).run_method("start"), LimitExceeded, expected);
}
