//! Measures the time per unit of fuel of guests that are expensive for their fuel.
//!
//! Usage: `cargo bench -p ssc-runtime --bench fuel_rate`

mod support;

use std::time::{Duration, Instant};

use ssc_runtime::{Compiler, Entry, Runtime};
use ssc_types::Caller;

use crate::support::BenchHost;

const FUEL_LIMIT: u64 = 50_000_000;

/// Replaces `$next`: the next of all multiples of 64 in the memory, in a pseudorandom order.
const NEXT_ADDRESS: &str =
    "(i32.and (i32.add (i32.mul (local.get 0) (i32.const 1664525)) (i32.const 64)) (i32.const $mask))";

const DEPENDENT_LOADS: &str = "(loop (i32.store (local.get 0) $next) (br_if 0 (local.tee 0 $next)))
    (loop (local.set 0 (i32.load (i32.load (i32.load (i32.load (local.get 0)))))) (br 0))";

/// The name, the initial memory in pages, and the code of each guest.
const CASES: &[(&str, u32, &str)] = &[
    ("empty loop", 1, "(loop (br 0))"),
    ("divisions", 1, "(loop (local.set 1 (i64.div_u (i64.const -1) (i64.or (local.get 1) (i64.const 3)))) (br 0))"),
    (
        "denormals",
        1,
        "(loop (f64.store (i32.const 0) (f64.mul (f64.const 1e-310) (f64.load (i32.const 65528)))) (br 0))",
    ),
    ("calls", 1, "(loop (call_indirect (i32.const 0)) (br 0))"),
    ("imports", 1, "(loop (drop (call $get_time_ms)) (br 0))"),
    ("cache misses, 512 KiB", 8, DEPENDENT_LOADS),
    ("cache misses, 4 MiB", 64, DEPENDENT_LOADS),
    ("cache misses, 16 MiB", 256, DEPENDENT_LOADS),
    (
        "sparse stores",
        256,
        "(loop (i32.store8 (local.get 0) (i32.const 1))
        (br_if 0 (i32.lt_u (local.tee 0 (i32.add (local.get 0) (i32.const 4096))) (i32.const 16777216))))",
    ),
    ("large copies", 256, "(loop (memory.copy (i32.const 0) (i32.const 8388608) (i32.const 8388608)) (br 0))"),
    (
        "grow and touch",
        256,
        "(loop (memory.fill (i32.shl (memory.grow (i32.const 1)) (i32.const 16)) (i32.const 1) (i32.const 65536)) (br 0))",
    ),
    (
        "grow and touch sparsely",
        256,
        "(drop (memory.grow (i32.const 256))) (loop (i32.store8 offset=16777216 (local.get 0) (i32.const 1))
        (br_if 0 (i32.lt_u (local.tee 0 (i32.add (local.get 0) (i32.const 4096))) (i32.const 16777216))))",
    ),
    ("grow once", 256, "(drop (memory.grow (i32.const 1))) (i32.store8 (i32.const 16777216) (i32.const 1))"),
    ("trap", 1, "(unreachable)"),
    ("recursion", 1, "(call $run)"),
];

/// Returns guests whose time lies in code that the compilers add or move.
fn generate_cases() -> Vec<(&'static str, u32, String)> {
    let (values, operands) =
        ("i32 f64 i64 f32 ".repeat(2), "i32.const 1 f64.const 1 i64.const 1 f32.const 1 ".repeat(2));
    let build_loop = |body: String| format!("{operands} (loop (param {values}) {body} br 0)");
    let block = format!("block (param {values}) (result {values}) ");
    let products = "local.get 1 i64.mul i64.const 7 i64.rotl ".repeat(1000);
    let store = format!("i32.const 0 local.get 1 {products} i64.store");
    let copies = String::from_iter((2..400).map(|index| format!("(local.set {} (local.get {index}))", index + 400)));
    let stores =
        String::from_iter((2..800).map(|index| format!("(i64.store (i32.const {index}) (local.get {index}))")));
    let rotation = String::from_iter((2..400).map(|index| format!("(local.set {index} (local.get {}))", index + 1)));
    let loads = String::from_iter((2..=400).map(|index| format!("(local.set {index} (i64.load (i32.const {index})))")));
    let skip = "(br_if 0 (i32.eqz (i32.load (i32.const 8))))";
    let cases = [
        ("empty blocks", build_loop(format!("{block} end ").repeat(1000))),
        ("ends of blocks", build_loop(block.repeat(1000) + &"end ".repeat(1000))),
        ("branches with values", build_loop("local.get 0 br_if 0 ".repeat(1000))),
        (
            "skipped invariant code",
            format!(
                "(loop (local.set 1 (i64.add (local.get 1) (i64.const 1)))
                   (loop (if (i32.load (i32.const 8)) (then {store})) (br_if 0 (i32.load (i32.const 16)))) (br 0))"
            ),
        ),
        (
            "code before a loop",
            format!(
                "(local.tee 1 (i64.load (i32.const 8))) {products} local.set 1
                 (loop (i64.store (i32.const 0) (local.get 1)) (br 0))"
            ),
        ),
        (
            "skipped assignments",
            format!(
                "(local {}) {loads} (loop (block {skip} {copies}) (block {skip} {stores}) (block {skip} {rotation}) (br 0))",
                "i64 ".repeat(800)
            ),
        ),
    ];
    cases.map(|(name, body)| (name, 1, body)).into()
}

fn main() {
    let (runtime, mut host) = (Runtime::new().unwrap(), BenchHost::new("bench/guest", Caller::Anonymous));
    let fixed_cases = CASES.iter().map(|&(name, page_count, body)| (name, page_count, body.to_owned()));
    for (name, page_count, body) in fixed_cases.chain(generate_cases()) {
        let wasm = wat::parse_str(format!(
            r#"(module (import "ssc" "get_time_ms" (func $get_time_ms (result i64)))
                 (memory (export "memory") {page_count}) (data (i32.const 65534) "\f1\3f") (table funcref (elem $empty)) (func $empty)
                 (func $run (export "ssc_update_run") (local i32 i64) {}))"#,
            body.replace("$next", NEXT_ADDRESS).replace("$mask", &(page_count * 65_536 - 1).to_string())
        ));
        print!("{name:<24}");
        for compiler in [Compiler::Winch, Compiler::Cranelift] {
            let mut module = runtime.load_module_with(wasm.as_ref().unwrap(), compiler).unwrap();
            let entry = Entry::Method(module.find_method("run").unwrap());
            let mut run_once = || runtime.run(&mut module, entry, FUEL_LIMIT, &mut host).unwrap().fuel_used;
            let fuel = run_once();
            let (start, mut count) = (Instant::now(), 0.0);
            while start.elapsed() < Duration::from_millis(200) {
                run_once();
                count += 1.0;
            }
            let time_ns = start.elapsed().as_secs_f64() * 1e9 / count;
            print!("  {compiler:?} {:>9.1} us, {:>5.2} ns per fuel", time_ns / 1e3, time_ns / fuel as f64);
        }
        println!();
    }
}
