//! Shapes of function for which an optimizing compiler needs far more stack, time or memory than validation and fuel allow.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use ssc_runtime::{Entry, MAX_STACK_BYTES, ModuleError, Runtime, validate_module};

use crate::support::*;

const MAX_COMPILER_HEAP_BYTES: isize = 32 << 20;

thread_local! {
    /// The present and the highest size of the allocations of this thread.
    static HEAP_BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn count_bytes(added_bytes: isize) {
    HEAP_BYTES.with(|cell| cell.update(|(bytes, peak)| (bytes + added_bytes, peak.max(bytes + added_bytes))));
}

// SAFETY: It forwards each call to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as isize);
        // SAFETY: The caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_bytes(-(layout.size() as isize));
        // SAFETY: The caller has the same obligations.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Loads `fields`, checks the memory of the compiler and the size of the code, and calls `$compute` with `argument`.
fn check_bounds(fields: &str, argument: usize) {
    let entry = format!(
        r#"(func (export "ssc_update_run") (call $compute (i32.const {argument})) (call $reply_i32 (i32.const 2)))"#
    );
    let (wasm, runtime) = (build_wasm(1, &format!("{fields} {entry}")), Runtime::new().unwrap());
    HEAP_BYTES.set((0, 0));
    let mut module = runtime.load_module(&wasm).unwrap();
    let (_, peak_bytes) = HEAP_BYTES.get();
    let entry = Entry::Method(module.find_method("run").unwrap());
    assert_eq!(get_i32_reply(runtime.run(&mut module, entry, FUEL_LIMIT, &mut TestHost::default()).unwrap()), 2);
    let max_code_bytes = module.get_load_cost().memory_bytes - module.estimate_instance_bytes();
    assert!(module.measure_code_bytes() <= max_code_bytes, "{} > {max_code_bytes}", module.measure_code_bytes());
    assert!(peak_bytes < MAX_COMPILER_HEAP_BYTES, "the compiler has allocated {peak_bytes} bytes");
}

#[test]
fn recursion_with_many_results_fits_the_native_stack() {
    let (vector, repetition_count) = ("f64 ".repeat(8), 600);
    let fields = format!(
        r#"(func $get (result {vector}) {constants})
           (func $combine (param {vector} {vector} {vector} {vector}) (result {vector}) {first_parameters})
           (func $recurse (param $depth i32) (param {vector} {vector})
             local.get $depth if local.get $depth i32.const 1 i32.sub {parameters} call $recurse end
             call $get {calls} {parameters} call $get call $combine {drops})
           (func $compute (param i32) local.get 0 {constants} {constants} call $recurse)"#,
        constants = "f64.const 1 ".repeat(8),
        first_parameters = String::from_iter((0..8).map(|index| format!("local.get {index} "))),
        parameters = String::from_iter((1..=16).map(|index| format!("local.get {index} "))),
        calls = "call $get call $get call $get call $combine ".repeat(repetition_count),
        drops = "drop ".repeat(8),
    );
    let frame_bytes = 64 + 8 * (17 + 32) + repetition_count + 13;
    check_bounds(&fields, MAX_STACK_BYTES * 9 / 10 / frame_bytes);
}

/// Returns instructions that load the locals `1..=count` from memory, and instructions that store them.
fn build_accesses(count: usize) -> [String; 2] {
    let load_local = |index| format!("i32.const 0 f64.load offset={} local.set {index} ", 8 * index);
    let store_local = |index| format!("i32.const 0 local.get {index} f64.store ");
    [(1..=count).map(load_local).collect(), (1..=count).map(store_local).collect()]
}

#[test]
fn labels_move_no_locals() {
    let (local_count, label_count) = (1000, 100);
    let [loads, stores] = build_accesses(local_count);
    let moves = String::from_iter((1..local_count).map(|index| format!("local.get {} local.set {index} ", index + 1)));
    let list_depths = |end| String::from_iter((2..end).step_by(2).map(|depth: usize| format!("{depth} ")));
    let fields = format!(
        r#"(func $compute (param $count i32) (local {locals}) (local $case i32) {loads}
             (local.set $case (i32.load (i32.const 60000)))
             (loop $next {blocks}
               (block (br_if 0 (i32.eqz (local.get $case)))
                 local.get 1 {moves} local.set {local_count} (block (br_table 0 {inner_depths} (local.get $case)))
                 local.get 1 {moves} local.set {local_count} (br_table {depths} (local.get $case)))
               {ends} (br_if $next (i32.gt_s (local.tee $count (i32.sub (local.get $count) (i32.const 1))) (i32.const 0))))
             {stores})"#,
        locals = "f64 ".repeat(local_count),
        blocks = "block ".repeat(label_count),
        inner_depths = list_depths(label_count + 2),
        depths = list_depths(label_count + 1),
        ends = "end ".repeat(label_count),
    );
    check_bounds(&fields, 1);
}

#[test]
fn nested_blocks_copy_no_locals() {
    let (local_count, block_count) = (1990, 490);
    let [loads, stores] = build_accesses(local_count);
    let (locals, ends) = ("f64 ".repeat(local_count), "end ".repeat(block_count));
    let blocks = "block local.get 0 br_if 0 ".repeat(block_count);
    check_bounds(&format!("(func $compute (param i32) (local {locals}) {loads} {blocks} {loads} {ends} {stores})"), 1);
}

#[test]
fn estimate_covers_the_heap_that_a_module_keeps() {
    let build_type = |index: usize, value_count: usize| {
        let list_values = |count| String::from_iter((0..count).map(|bit| ["i32 ", "f64 "][index >> (bit % 16) & 1]));
        format!("(type (func (param {}) (result {})))", list_values(value_count), list_values(value_count / 4))
    };
    let repeat_field = |count, build: &dyn Fn(usize) -> String| String::from_iter((0..count).map(build));
    let elements = repeat_field(4096, &|index| format!("$f{index} "));
    for (name, fields) in [
        ("nothing", String::new()),
        ("long types", repeat_field(450, &|index| build_type(index, 32))),
        ("short types", repeat_field(450, &|index| build_type(index, 9))),
        ("methods", repeat_field(500, &|index| format!(r#"(func (export "ssc_query_{index:064}"))"#))),
        ("functions", "(func)".repeat(9000)),
        ("globals", "(global (mut i64) (i64.const 1))".repeat(250)),
        (
            "elements",
            repeat_field(4096, &|index| format!("(func $f{index})")) + &format!("(table funcref (elem {elements}))"),
        ),
    ] {
        let (wasm, runtime) = (build_wasm(1, &fields), Runtime::new().unwrap());
        // The engine keeps the buffers of its compiler.
        drop(runtime.load_module(&wasm).unwrap());
        HEAP_BYTES.set((0, 0));
        let module = runtime.load_module(&wasm).unwrap();
        let (heap_bytes, max_bytes) = (HEAP_BYTES.get().0, module.estimate_heap_bytes() as isize);
        assert!(
            0 < heap_bytes && heap_bytes <= max_bytes,
            "{name} keep {heap_bytes} bytes; expected at most {max_bytes}"
        );
    }
}

/// The size of an image is a number of pages, so each limit has one spare byte.
#[test]
#[cfg(target_arch = "x86_64")]
fn injected_sequences_stay_short() {
    let runtime = Runtime::new().unwrap();
    for (statement, max_bytes) in [
        ("(block (br_if 0 (i32.eqz (local.get 0))) (return))", 65),
        ("(i32.store (local.tee 0 (local.get 0)) (local.get 0))", 50),
        ("(loop (br_if 0 (i32.load (local.get 0))))", 83),
    ] {
        let [first_bytes, second_bytes] = [4096, 8192].map(|count| {
            let wasm = build_wasm(1, &format!("(func (local i32) {})", statement.repeat(count)));
            runtime.load_module(&wasm).unwrap().measure_code_bytes()
        });
        let statement_bytes = (second_bytes - first_bytes) / 4096;
        assert!(statement_bytes <= max_bytes, "{statement} has {statement_bytes} bytes of machine code");
    }
}

/// The engine limits the size of a function, and the rewrite expands these instructions the most.
#[test]
fn function_within_the_limits_compiles_however_the_rewrite_expands_it() {
    let runtime = Runtime::new().unwrap();
    for (operand, instructions) in [
        ("i32.const 0", "memory.grow"),
        ("i32.const 0", "memory.size i32.add"),
        ("f64.const 0", "f64.sqrt"),
        ("i32.const 0", "call $reply_i32 i32.const 0"),
        ("i32.const 0", "global.set 1 global.get 1"),
        ("i32.const 0", "local.get 0 local.get 0 i32.store local.tee 0"),
        ("i32.const 0", "local.get 0 call_indirect (param i32) (result i32)"),
        ("i32.const 0", "loop local.get 0 br_if 0 end"),
    ] {
        let build_module = |count: &usize| {
            let body = format!("{instructions} ").repeat(*count);
            let globals = "(global (mut i32) (i32.const 0)) ".repeat(2);
            build_wasm(1, &format!("{globals} (table 1 funcref) (func (param i32) {operand} {body} drop)"))
        };
        let counts = Vec::from_iter((1..=63).map(|count| count * 4200));
        let is_within_limits =
            |count: &usize| !matches!(validate_module(&build_module(count)), Err(ModuleError::LimitExceeded { .. }));
        let valid_count = counts.partition_point(is_within_limits);
        let count = counts[..valid_count].last().expect(instructions);
        assert!(runtime.load_module(&build_module(count)).unwrap().has_code(), "{count} times {instructions}");
    }
}
