//! Measures the largest module of each expensive shape that validation accepts.
//!
//! Usage: `cargo bench -p ssc-runtime --bench compile_time [-- FILTER]`

use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::time::Instant;

use ssc_runtime::{Runtime, validate_module};

/// Returns the fields of a module whose size grows with the parameter.
type Shape = fn(usize) -> String;

/// Returns functions that together repeat `code` `count` times, each at most `max_count` times.
fn build_functions(prefix: &str, code: &str, suffix: &str, count: usize, max_count: usize) -> String {
    let counts = (0..count).step_by(max_count).map(|start| max_count.min(count - start));
    counts
        .map(|count| format!("(func (param i32) (result i32) {prefix} {} {suffix} local.get 0)", code.repeat(count)))
        .collect()
}

/// Returns a function with `local_count` locals that are live across `count` repetitions of `code`.
fn build_with_live_locals(local_count: usize, code: &str, count: usize) -> String {
    let loads: String =
        (1..=local_count).map(|local| format!("(local.set {local} (i32.load offset={local} (local.get 0)))")).collect();
    let uses: String =
        (1..=local_count).map(|local| format!("(local.set 0 (i32.xor (local.get 0) (local.get {local})))")).collect();
    build_functions(&format!("(local {}) {loads}", "i32 ".repeat(local_count)), code, &uses, count, 20_000)
}

const SHAPES: &[(&str, Shape)] = &[
    ("stores", |n| build_functions("", "(i32.store (i32.load (local.get 0)) (local.get 0))", "", n, 20_000)),
    ("additions", |n| build_functions("local.get 0", "local.get 0 i32.add ", "drop", n, 80_000)),
    ("float operations", |n| {
        build_functions("local.get 0 f32.load", "f32.sqrt ", "i32.trunc_f32_s return", n, 250_000)
    }),
    ("conversions", |n| {
        build_functions("local.get 0 i64.load", "f64.convert_i64_u i64.trunc_f64_u ", "drop", n, 125_000)
    }),
    ("divisions", |n| build_functions("local.get 0", "local.get 0 i32.div_s ", "drop", n, 80_000)),
    ("calls", |n| build_functions("local.get 0", "call 0 ", "drop", n, 125_000)),
    ("indirect calls", |n| {
        "(table 1 funcref)".to_owned() + &build_functions("", "(call_indirect (local.get 0))", "", n, 50_000)
    }),
    ("loops", |n| build_functions("", "(loop (br_if 0 (local.get 0)))", "", n, 35_000)),
    ("nested loops", |n| {
        build_functions("", &("loop ".repeat(1000) + &"(br_if 0 (local.get 0)) end ".repeat(1000)), "", n, 30)
    }),
    ("equality branches", |n| build_functions("block", "(br_if 0 (i32.eqz (local.get 0)))", "end", n, 50_000)),
    ("equality loops, operands", |n| {
        let code = "(loop (i32.clz (local.get 0)) (br_if 0 (i32.eqz (local.get 0))) drop)";
        build_functions(&"local.get 0 ".repeat(250), code, "return", n, 15_000)
    }),
    ("nested equality branches", |n| {
        let code = "block ".repeat(1000) + &"(br_if 0 (i32.eqz (local.get 0))) end ".repeat(1000);
        build_functions("", &code, "", n, 30)
    }),
    ("branch tables", |n| {
        build_functions("", &format!("(block (br_table {} (local.get 0)))", "0 ".repeat(100)), "", n, 2000)
    }),
    ("branches with results", |n| {
        let prefix = format!("(block (result {}) {}", "i32 ".repeat(8), "local.get 0 ".repeat(12));
        build_functions(&prefix, "(br_if 0 (local.get 0))", "br 0) return", n, 60_000)
    }),
    ("blocks with results", |n| {
        let block = format!("(block (param {0}) (result {0}))", "i32 ".repeat(8));
        build_functions(&"local.get 0 ".repeat(8), &block, "return", n, 80_000)
    }),
    ("20 live locals, calls", |n| build_with_live_locals(20, "(drop (call 0 (local.get 0)))", n)),
    ("1999 live locals, loops", |n| build_with_live_locals(1999, "(loop (br_if 0 (local.get 0)))", n)),
    ("200 live locals, loops", |n| build_with_live_locals(200, "(loop (br_if 0 (local.get 0)))", n)),
    ("200 merged locals", |n| {
        let code: String =
            (1..=200).map(|local| format!("(br_if 0 (local.tee {local} (i32.load (local.get 0))))")).collect();
        build_with_live_locals(200, &format!("(block {code})"), n.min(120)).repeat(n.div_ceil(120))
    }),
    ("many small functions", |n| {
        build_functions("", "(call_indirect (local.get 0))", "", n, 200) + "(table 1 funcref)"
    }),
    ("many medium functions", |n| {
        build_with_live_locals(100, "(loop (br_if 0 (call 0 (local.get 0))))", 100).repeat(n)
    }),
    ("calls with 32 arguments", |n| {
        let callee = format!("(func (param {}) (result {}) unreachable)", "f64 ".repeat(32), "f64 ".repeat(8));
        let call = format!("{} call 0 ", "local.get 1 ".repeat(24));
        callee + &build_functions(&format!("(local f64) {}", "local.get 1 ".repeat(8)), &call, "unreachable", n, 200)
    }),
    ("table functions", |n| {
        let indices: String = (0..n).map(|index| format!("{index} ")).collect();
        format!("(table funcref (elem {indices})) {}", format!("(func (param {}))", "i32 ".repeat(32)).repeat(n))
    }),
];

/// Returns the largest module of `shape` that is valid, to within 6%.
fn find_largest_module(shape: Shape) -> Option<Vec<u8>> {
    let is_accepted = |wasm: &[u8]| validate_module(wasm).is_ok();
    let build_module =
        |size| wat::parse_str(format!(r#"(module (memory (export "memory") 1) {})"#, shape(size))).unwrap();
    let mut size = (0..).map(|exponent| 1 << exponent).take_while(|&size| is_accepted(&build_module(size))).last()?;
    for step in [size / 2, size / 4, size / 8, size / 16] {
        size += if is_accepted(&build_module(size + step)) { step } else { 0 };
    }
    Some(build_module(size))
}

/// Compiles the module on the standard input. It runs in a child process, so that the peak memory is its own.
fn measure_compilation(name: &str) {
    let mut wasm = Vec::new();
    std::io::stdin().read_to_end(&mut wasm).unwrap();
    let start = Instant::now();
    Runtime::new().unwrap().load_module(&wasm).unwrap();
    let (elapsed_s, status) =
        (start.elapsed().as_secs_f64(), std::fs::read_to_string("/proc/self/status").unwrap_or_default());
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    println!("{name:<26}{:>5} KB {elapsed_s:>6.2} s, peak {peak}", wasm.len() / 1000);
}

fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    if std::env::var_os("MEASURES_COMPILATION").is_some() {
        return measure_compilation(&filter);
    }
    for &(name, shape) in SHAPES.iter().filter(|(name, _)| name.contains(&filter)) {
        let Some(wasm) = find_largest_module(shape) else { continue };
        let mut command = Command::new(std::env::current_exe().unwrap());
        let mut child = command.arg(name).env("MEASURES_COMPILATION", "1").stdin(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(&wasm).unwrap();
        assert!(child.wait().unwrap().success(), "{name} failed");
    }
}
