//! Fuel, stack and memory limits, traps, NaNs and tiering.

use proptest::prelude::*;
use ssc_runtime::End;
use ssc_types::FailureReason::{LimitExceeded, OutOfFuel, Trapped};

use crate::differential::create_config;
use crate::support::*;

const STACK_MESSAGE: &str = "the call stack exceeded its limit of 524288 bytes";

fn load_body(body: &str) -> TestGuest {
    TestGuest::load_fields(&format!(
        r#"(table 2 funcref) (elem (i32.const 0) $log) (func (export "ssc_update_run") {body})"#
    ))
}

#[test]
fn an_endless_loop_uses_exactly_the_limit() {
    for body in [
        "(loop (br 0))",
        "(loop (br_table 0 0 (i32.const 1)))",
        "(loop (memory.fill (i32.const 0) (i32.const 1) (i32.const 65536)) (br 0))",
        "(loop (memory.copy (i32.const 0) (i32.const 1) (i32.const 65535)) (br 0))",
        "(loop (drop (call $storage_get (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 0))) (br 0))",
    ] {
        let mut guest = load_body(body);
        for fuel_limit in [0, 1_000_000] {
            guest.fuel_limit = fuel_limit;
            let transaction = guest.run_method("run");
            assert_eq!(transaction.fuel_used, fuel_limit);
            assert_failure(transaction, OutOfFuel, &format!("the transaction exceeded its fuel limit of {fuel_limit}"));
        }
    }
}

#[test]
fn fuel_is_pinned_and_the_limit_is_exact() {
    let mut guest = load_body(
        "(local $count i32)
         (loop (br_if 0 (i32.lt_u (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 100))))
         (memory.fill (i32.const 1024) (i32.const 1) (i32.const 800))
         (call $reply (i32.const 0) (i32.const 10) (i32.const 0))",
    );
    let (start, instructions, fill, reply, dirty_lines) = (200 + 8, 2 + 1 + 100 * 7 + 4 + 7, 12 + 100, 40 + 20, 4 * 24);
    let expected = start + instructions + fill + reply + dirty_lines;
    for fuel_limit in [u64::MAX, expected, expected - 1] {
        guest.fuel_limit = fuel_limit;
        let transaction = guest.run_method("run");
        assert_eq!(transaction.fuel_used, expected.min(fuel_limit));
        assert_eq!(matches!(transaction.end, End::Replied { .. }), fuel_limit >= expected);
    }
}

/// Returns code that adds its own cost and `cost` to global 0.
fn build_counter_code(cost: u32) -> String {
    format!("(global.set 0 (i32.add (global.get 0) (i32.const {})))", 4 + cost)
}

/// Generates branches and calls between runs of instructions. All add their cost in a memory of 2 MiB to global 0.
fn generate_counted_code() -> impl Strategy<Value = String> {
    // A pseudo-random number below 4, or 0 once global 0 is large, which ends every loop. It counts one more unit.
    const RANDOM: &str = "(global.set 1 (i32.add (i32.mul (global.get 1) (i32.const 69069)) (i32.const 1)))
        (global.set 0 (i32.add (global.get 0) (i32.const 18)))
        (i32.mul (i32.shr_u (global.get 1) (i32.const 30)) (i32.lt_u (global.get 0) (i32.const 100000)))";
    let count_code = |cost, code: &str| build_counter_code(cost) + code;
    let statement = prop_oneof![
        4 => (1..80usize).prop_map(|count| build_counter_code(0).repeat(count)),
        2 => (1..40usize).prop_map(move |count| count_code(5, "(drop (i32.load (i32.const 0)))").repeat(count)),
        5 => (0..3).prop_map(|depth| format!("(br_if {depth} {RANDOM})")),
        1 => Just(count_code(3, &format!("(block (br_table 0 1 2 3 {RANDOM}))"))),
        1 => (1..4).prop_map(|depth| format!("(if {RANDOM} (then {} (br {depth})))", build_counter_code(1))),
        1 => Just(format!("(if {RANDOM} (then $return))")),
        2 => Just(count_code(4 + 2, "(call $callee)")),
        1 => Just(count_code(1 + 10 + 2, "(call_indirect (i32.const 0))")),
    ];
    let join = |inner| prop::collection::vec(inner, 1..4).prop_map(|statements: Vec<String>| statements.concat());
    let construct = statement.prop_recursive(4, 30, 3, move |inner| {
        prop_oneof![
            join(inner.clone()).prop_map(|body| format!("(block {body})")),
            join(inner.clone()).prop_map(move |body| count_code(1, &format!("(loop {body})"))),
            join(inner.clone()).prop_map(|body| format!("(if {RANDOM} (then {body}))")),
            (join(inner.clone()), join(inner))
                .prop_map(|(first, second)| format!("(if {RANDOM} (then {first}) (else {second}))")),
        ]
    });
    join(construct.boxed())
}

/// Generates operands, and code that passes them on with the instructions that cost no fuel by themselves.
fn generate_free_code() -> impl Strategy<Value = (String, String)> {
    let types = prop::collection::vec(prop::sample::select(&["i32", "i64", "f32", "f64"][..]), 1..=8);
    (types, prop::collection::vec((0..5, 1..20usize), 1..50)).prop_map(|(types, runs)| {
        let operands = String::from_iter(types.iter().map(|name| format!("{name}.const 1 ")));
        let (block, mut depth) = (format!("block (param {0}) (result {0}) ", types.join(" ")), 0);
        let code = String::from_iter(runs.into_iter().map(|(kind, count)| match kind {
            0 => "nop ".repeat(count),
            1 => "block ".repeat(count) + &"end ".repeat(count),
            2 => {
                depth += count;
                block.repeat(count)
            }
            _ => {
                let count = count.min(depth);
                depth -= count;
                if kind == 3 { "end " } else { "end block nop end " }.repeat(count)
            }
        }));
        (operands, code + &"end ".repeat(depth))
    })
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn exactly_the_executed_instructions_are_paid_for(bodies in prop::array::uniform4(generate_counted_code())) {
        let counted_return = build_counter_code(1) + "(return)";
        let [element, leaf, middle, entry] = &bodies;
        // This code costs as much as the calls that it replaces.
        let inline_code = "(drop (i32.const 0))".repeat(3);
        let remove_calls = |body: &str| {
            let indirect_code = inline_code.repeat(2) + "(loop)";
            body.replace("(call $callee)", &inline_code).replace("(call_indirect (i32.const 0))", &indirect_code)
        };
        let functions = format!(
            "(func $element (block (block {}))) (func $leaf (block (block {}))) (func $callee (block (block {})))",
            remove_calls(element),
            remove_calls(leaf),
            middle.replace("$callee", "$leaf"),
        );
        let mut guest = TestGuest::load_wasm(&build_wasm(32, &format!(
            r#"(global (mut i32) (i32.const 0)) (global (mut i32) (i32.const 0x9e3779b9))
               (table funcref (elem $element)) {}
               (func (export "ssc_query_run") (block (block (block {})))
                 (i32.store (i32.const 0) (global.get 0)) (call $reply (i32.const 0) (i32.const 4) (i32.const 0)))"#,
            functions.replace("$return", &counted_return),
            entry.replace("$return", ""),
        )));
        let transaction = guest.run_method("run");
        let (start, instructions, reply, dirty_line) = (200 + 34 * 8, 2 + 3 + 7, 40 + 8, 24);
        let expected = start + instructions + reply + dirty_line + get_i32_reply(transaction.clone()) as u64;
        prop_assert_eq!(transaction.fuel_used, expected);
        guest.fuel_limit = expected;
        prop_assert_eq!(guest.run_method("run"), transaction);
    }

    /// The code has no branch, so its size bounds its time.
    #[test]
    fn free_instructions_add_no_machine_code((operands, code) in generate_free_code()) {
        let engine = wasmtime::Engine::new(wasmtime::Config::new().strategy(wasmtime::Strategy::Winch)).unwrap();
        let [(first_bytes, first_fuel), (second_bytes, second_fuel)] = ["", &code.repeat(20)].map(|code| {
            let wasm = build_wasm(1, &format!(
                r#"(func (export "ssc_query_run") {operands} {code} (return (call $reply_i32 (i32.const 0))))"#
            ));
            let module = wasmtime::Module::from_binary(&engine, &wasm).unwrap();
            let code_bytes: usize = module.functions().map(|function| function.len).sum();
            (code_bytes as u64, TestGuest::load_wasm(&wasm).run_method("run").fuel_used)
        });
        prop_assert!(second_bytes <= first_bytes + 256 + 16 * (second_fuel - first_fuel), "{second_bytes} bytes");
    }
}

#[test]
fn trap_in_a_deep_recursion_pays_for_all_frames() {
    let padding = "(drop (i32.const 0))".repeat(100);
    for (body, min_fuel) in [(padding.clone(), 200_000), (format!("(if (i32.const 0) (then {padding}))"), 10_000)] {
        let mut guest = TestGuest::load_fields(&format!(
            r#"(func $recurse (param i32) {body}
                 (if (i32.eqz (local.get 0)) (then unreachable)) (call $recurse (i32.sub (local.get 0) (i32.const 1))))
               (func (export "ssc_query_run") (call $recurse (i32.const 1000)))"#
        ));
        let fuel_used = guest.run_method("run").fuel_used;
        assert!((min_fuel..min_fuel + 20_000).contains(&fuel_used), "fuel_used = {fuel_used}");
    }
}

#[test]
fn a_tree_of_small_functions_without_a_loop_runs_out_of_fuel() {
    let build_function = |level: u32| {
        format!("(func $level{level} (br_if 0 (i32.const 0)) {})", format!("(call $level{})", level + 1).repeat(20))
    };
    let functions: String = (0..20).map(build_function).collect();
    let mut guest = TestGuest::load_fields(&format!(
        r#"{functions} (func $level20) (func (export "ssc_query_run") (call $level0))"#
    ));
    guest.fuel_limit = 100_000;
    assert_failure(guest.run_method("run"), OutOfFuel, "the transaction exceeded its fuel limit of 100000");
}

#[test]
fn functions_that_share_a_selector_stay_distinct() {
    let mut guest = TestGuest::load_fields(
        r#"(table 5 funcref) (elem (i32.const 1) $ten $hundred $thousand)
           (func $ten (result i32) (i32.const 10)) (func $hundred (result i32) (i32.const 100))
           (func $thousand (result i32) (i32.const 1000))
           (func (export "ssc_query_first") (call $reply_i32 (call $ten)))
           (func (export "ssc_query_second") (call $reply_i32 (i32.add (call $hundred)
             (i32.add (call_indirect (result i32) (i32.const 1)) (call_indirect (result i32) (i32.const 3))))))"#,
    );
    assert_eq!(["first", "second"].map(|method| get_i32_reply(guest.run_method(method))), [10, 1110]);
}

#[test]
fn an_indirect_call_accepts_an_equal_type_and_reaches_the_last_segment_and_imports() {
    let mut guest = TestGuest::load_fields(
        r#"(type $first (func (result i32))) (type $second (func (result i32)))
           (table 3 funcref) (elem (i32.const 0) $one $one $log) (elem (i32.const 1) $two)
           (func $one (type $first) (i32.const 1)) (func $two (type $first) (i32.const 2))
           (func (export "ssc_query_run")
             (call_indirect (param i32 i32) (i32.const 0) (i32.const 0) (i32.const 2))
             (call $reply_i32 (call_indirect (type $second) (i32.const 1))))"#,
    );
    assert_eq!(get_i32_reply(guest.run_method("run")), 2);
    assert_eq!(guest.host.events, ["log "]);
}

#[test]
fn a_load_costs_one_more_unit_per_mebibyte_of_memory() {
    let measure_fuel = |page_count, body: &str| {
        let fields = format!(r#"(func (export "ssc_query_run") (loop {body}) (call $reply_i32 (i32.const 0)))"#);
        TestGuest::load_wasm(&build_wasm(page_count, &fields)).run_method("run").fuel_used
    };
    for (page_count, expected) in [(15, 1), (16, 2), (256, 17)] {
        let without_load = measure_fuel(page_count, "(block (drop (i32.const 0)))");
        assert_eq!(measure_fuel(page_count, "(block (drop (i32.load (i32.const 0))))") - without_load, expected);
    }
}

#[test]
fn endless_recursion_fails_on_a_thread_with_a_small_stack() {
    let many_locals = format!("(local {})", "f64 ".repeat(1900));
    // Cranelift keeps each quotient alive across the call, although the function has no local for it.
    let quotients: String =
        (1..1500).map(|n| format!("(global.set $sink (f64.div (local.get 0) (f64.const {n})))")).collect();
    let recurse = "(call $recurse (f64.add (local.get 0) (f64.const 1)))";
    for body in [
        recurse.into(),
        "(call_indirect (param f64) (local.get 0) (i32.const 0))".into(),
        format!("{many_locals} {recurse}"),
        format!("{quotients} {recurse} {quotients}"),
    ] {
        let mut guest = TestGuest::load_fields(&format!(
            r#"(global $sink (mut f64) (f64.const 0)) (table funcref (elem $recurse)) (func $recurse (param f64) {body})
               (func (export "ssc_update_run") (call $recurse (f64.const 1)))"#
        ));
        let thread =
            std::thread::Builder::new().stack_size(128 << 10).spawn(move || [(); 2].map(|()| guest.run_method("run")));
        let [first, second] = thread.unwrap().join().unwrap();
        assert_eq!(first, second);
        assert_failure(first, LimitExceeded, STACK_MESSAGE);
    }
}

#[test]
fn returning_calls_release_their_stack() {
    let mut guest = TestGuest::load_fields(
        r#"(func $fibonacci (param i32) (result i32)
             (if (i32.lt_u (local.get 0) (i32.const 2)) (then (return (local.get 0))))
             (i32.add (call $fibonacci (i32.sub (local.get 0) (i32.const 1)))
                      (call $fibonacci (i32.sub (local.get 0) (i32.const 2)))))
           (func (export "ssc_query_run") (call $reply_i32 (call $fibonacci (i32.const 25))))"#,
    );
    assert_eq!(get_i32_reply(guest.run_method("run")), 75_025);
}

#[test]
fn endless_allocation_fails() {
    let mut guest = load_body(
        "(loop (memory.fill (i32.shl (memory.grow (i32.const 1)) (i32.const 16)) (i32.const 1) (i32.const 65536)) (br 0))",
    );
    let first = guest.run_method("run");
    assert_eq!(guest.run_method("run"), first);
    assert_failure(first, LimitExceeded, "the memory size in bytes is 33619968, above the limit of 33554432");
    assert_eq!(get_i32_reply(load_body("(call $reply_i32 (memory.grow (i32.const -1)))").run_method("run")), -1);
}

#[test]
fn traps_have_stable_messages() {
    const ARITHMETIC: &str = "invalid integer division or conversion";
    for (body, expected) in [
        ("(drop (i32.div_u (i32.const 1) (i32.const 0)))", ARITHMETIC),
        ("(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))", ARITHMETIC),
        ("(drop (i32.trunc_f32_s (f32.const nan)))", ARITHMETIC),
        ("(call_indirect (i32.const 0))", "invalid indirect call"),
        ("(call_indirect (i32.const 1))", "invalid indirect call"),
        ("(call_indirect (i32.const 2))", "invalid indirect call"),
    ] {
        assert_failure(load_body(body).run_method("run"), Trapped, expected);
    }
}

#[test]
fn arithmetic_returns_the_canonical_nan() {
    for expression in [
        "(f64.div (f64.const 0) (f64.const 0))",
        "(f64.sqrt (f64.const -1))",
        "(f64.add (f64.const -nan:0x123) (f64.const nan:0x456))",
        "(f64.min (f64.const -nan:0x123) (f64.const 1))",
        "(f64.promote_f32 (f32.const -nan:0x123))",
    ] {
        let transaction = load_body(&format!("(call $reply_i64 (i64.reinterpret_f64 {expression}))")).run_method("run");
        assert_eq!(get_reply(transaction), 0x7ff8_0000_0000_0000u64.to_le_bytes(), "{expression}");
    }
}

#[test]
fn values_globals_and_traps_cross_calls() {
    for end in [
        "",
        "(unreachable)",
        "(i32.store (i32.const -4) (i32.const 1))",
        "(call $run)",
        "(drop (memory.grow (i32.const 1)))",
    ] {
        let mut guest = TestGuest::load_fields(&format!(
            r#"(global $sum (mut i64) (i64.const 1))
               (func $swap (param i32 f64 i64 f32) (result f32 i64 f64 i32)
                 (global.set $sum (i64.add (global.get $sum) (local.get 2))) {end}
                 (local.get 3) (global.get $sum) (local.get 1) (local.get 0))
               (func $run (export "ssc_update_run")
                 (call $swap (i32.const 2) (f64.const 30) (i64.const 400) (f32.const 5))
                 f64.convert_i32_u f64.add i64.trunc_f64_u i64.add (global.get $sum) i64.add (call $reply_i64) drop)"#
        ));
        let transaction = guest.run_method("run");
        if end.is_empty() {
            assert_eq!(get_reply(transaction), 834u64.to_le_bytes());
        }
    }
}
