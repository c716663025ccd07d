//! Each transaction starts from the initial state, and reaches nothing above the memory size.

use ssc_types::FailureReason::Trapped;
use ssc_types::StateWrite;

use crate::support::*;

/// Returns a guest whose method `run` executes `body`, and whose query `dump` replies with all its state.
fn load_body(body: &str) -> TestGuest {
    let mut guest = TestGuest::load_fields(&format!(
        r#"(global $integer (mut i64) (i64.const -2)) (global $float (mut f32) (f32.const nan:0x1))
           (data (i32.const 250) "initial data across two lines")
           (func (export "ssc_update_run") (local $address i32) {body})
           (func (export "ssc_query_dump")
             (i32.store (i32.const 131060) (memory.grow (i32.const 1)))
             (i64.store (i32.const 131040) (global.get $integer))
             (f32.store (i32.const 131048) (global.get $float))
             (call $reply_range (i32.const 0) (i32.const 131072)))"#
    ));
    guest.host.argument = vec![0xaa; 1000];
    guest.host.state.put(b"", vec![0xbb; 1000].into());
    guest
}

#[test]
fn no_write_survives_its_transaction() {
    let expected = load_body("").run_method("dump");
    for body in [
        "(global.set $integer (i64.const 1)) (global.set $float (f32.const 1))",
        "(i64.store (i32.const 252) (i64.const -1))",
        "(i64.store offset=65527 (i32.add (local.get $address) (i32.const 1)) (i64.const -1))",
        // The second store shares the barrier of the first, and ends as far from the marked line as is possible.
        "(local.set $address (i32.const 1023))
         (i32.store8 (local.get $address) (i32.const 1)) (i64.store offset=191 (local.get $address) (i64.const -1))",
        // The local changes between its use as an address and the store.
        "(i32.store (local.get $address) (local.tee $address (i32.const 9000)))",
        // The first barrier is not on every path, or does not hold in later iterations.
        "(block (br_if 0 (i32.const 1)) (i32.store (local.get $address) (i32.const 1)))
         (i32.store (local.get $address) (i32.const 2))",
        // The branch has one barrier, and another one has taken its position in the list by the end.
        "(block (block (br_if 0 (i32.const 0)) (i32.store (i32.const 9000) (i32.const 1)) (br 1))
                (i32.store (local.get $address) (i32.const 1)))
         (i32.store (local.get $address) (i32.const 2))",
        "(if (i32.const 0) (then (i32.store (local.get $address) (i32.const 1)))
                           (else (i32.store (local.get $address) (i32.const 2))))",
        "(i32.store (local.get $address) (i32.const 1))
         (loop (i32.store (local.get $address) (i32.const 2))
               (br_if 0 (i32.lt_u (local.tee $address (i32.add (local.get $address) (i32.const 999))) (i32.const 9999))))",
        "(memory.fill (i32.const 255) (i32.const 1) (i32.const 64))",
        "(memory.fill (i32.const 0) (i32.const 1) (i32.const 65536))",
        "(memory.copy (i32.const 1000) (i32.const 200) (i32.const 600))",
        "(drop (call $get_argument (i32.const 100) (i32.const 1000)))",
        "(drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0))) (call $copy_result (i32.const 4000))",
        "(drop (memory.grow (i32.const 100))) (memory.fill (i32.const 0) (i32.const 1) (i32.const 6619136))",
    ] {
        for end in ["(call $reply_range (i32.const 0) (i32.const 0))", "(i64.store (i32.const -4) (i64.const -1))", "(loop (br 0))"] {
            let mut guest = load_body(&format!("{body} {end}"));
            guest.fuel_limit = 3_000_000;
            let first = guest.run_method("run");
            assert!(guest.run_method("dump") == expected, "{body} {end}");
            assert_eq!(guest.run_method("run"), first);
        }
    }
}

#[test]
fn nothing_above_the_memory_size_is_accessible_even_if_it_was_before() {
    let expected = load_body("").run_method("dump");
    for body in [
        "(drop (i32.load8_u (i32.const 65536)))",
        "(drop (i64.load offset=65529 (local.get $address)))",
        "(i32.store8 (i32.const 65536) (i32.const 1))",
        "(i64.store (i32.const 65532) (i64.const -1))",
        "(i32.store offset=0xffffffff (i32.const 1) (i32.const 1))",
        "(memory.fill (i32.const 65500) (i32.const 1) (i32.const 37))",
        "(memory.fill (i32.const 65537) (i32.const 1) (i32.const 0))",
        "(memory.copy (i32.const 0) (i32.const 65000) (i32.const 537))",
        "(memory.copy (i32.const 65000) (i32.const 0) (i32.const -1))",
    ] {
        let mut guest = load_body(body);
        for _ in 0..2 {
            assert_failure(guest.run_method("run"), Trapped, "out-of-bounds memory access");
            assert!(guest.run_method("dump") == expected, "{body}");
        }
    }
}

#[test]
fn copies_and_fills_of_every_short_length_and_overlap_are_exact() {
    let mut guest = TestGuest::load_fields(
        r#"(func (export "ssc_query_run")
             (drop (call $get_argument (i32.const 0) (i32.const 256)))
             (memory.copy (i32.load8_u (i32.const 0)) (i32.const 40) (i32.load8_u (i32.const 1)))
             (memory.fill (i32.const 161) (i32.const 0x1fe) (i32.load8_u (i32.const 1)))
             (call $reply_range (i32.const 0) (i32.const 256)))"#,
    );
    for (destination, length) in
        [3, 37, 40, 41, 80].into_iter().flat_map(|address| (0..70).map(move |length| (address, length)))
    {
        let mut expected: Vec<u8> = [destination as u8, length as u8].into_iter().chain(2..=255).collect();
        guest.host.argument = expected.clone();
        expected.copy_within(40..40 + length, destination);
        expected[161..161 + length].fill(0xfe);
        assert_eq!(get_reply(guest.run_method("run")), expected, "destination {destination}, length {length}");
    }
}
