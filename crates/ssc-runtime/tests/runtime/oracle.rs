//! Compares the runtime with wasmi, which runs a module without the rewrite. The fuzz crate includes this file.
//!
//! Each function runs in one transaction and suspends. The next transaction replies with the globals and the whole
//! memory. All functions share one instance in the runtime, and each gets a new one in wasmi. So the comparison covers
//! the rewrite, the continuation and the reset.

use arbitrary::Unstructured;
use ssc_runtime::{End, Entry};
use wasmi::TrapCode;
use wasmparser::{Parser, Validator};

use crate::support::*;

fn generate_module(entropy: &[u8], disallow_traps: bool) -> Option<wasm_smith::Module> {
    let config = wasm_smith::Config {
        disallow_traps,
        allow_start_export: false,
        bulk_memory_enabled: false,
        custom_page_sizes_enabled: false,
        exceptions_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        min_types: 2,
        max_types: 8,
        max_imports: 0,
        max_exports: 0,
        min_funcs: 2,
        max_funcs: 6,
        max_globals: 6,
        max_instructions: 400,
        max_data_segments: 3,
        max_element_segments: 2,
        max_elements: 10,
        max_table_elements: 20,
        min_memories: 1,
        max_memories: 1,
        memory_max_size_required: true,
        max_memory32_bytes: 4 << 16,
        ..wasm_smith::Config::default()
    };
    let mut module = wasm_smith::Module::new(config, &mut Unstructured::new(entropy)).ok()?;
    module.ensure_termination(100).ok()?;
    Some(module)
}

/// Adds the entry points to `generated`, and returns the result and the number of its methods.
pub fn add_entry_points(generated: &[u8]) -> (Vec<u8>, u32) {
    let types = Validator::new().validate_all(generated).unwrap();
    let types = types.as_ref();
    let mut fields = String::new();
    let mut saved_globals: Vec<_> = (0..types.global_count())
        .map(|index| (format!("$#global{index}"), types.global_at(index).content_type))
        .collect();
    for index in 0..types.function_count() {
        let function_type = types[types.core_function_at(index)].unwrap_func();
        let mut body: String =
            (1..).zip(function_type.params()).map(|(value, ty)| format!("({ty}.const {})", value * 251)).collect();
        body += &format!("(call $#func{index})");
        for (position, ty) in function_type.results().iter().enumerate().rev() {
            let name = format!("$result_{index}_{position}");
            fields += &format!("(global {name} (mut {ty}) ({ty}.const 0))");
            body += &format!("(global.set {name})");
            saved_globals.push((name, *ty));
        }
        fields += &format!(
            r#"(func (export "ssc_update_f{index}") {body} (call $suspend (i32.const 0) (i32.const 1) (i32.const 0)))"#
        );
    }
    let stores: String = (0..)
        .zip(&saved_globals)
        .map(|(position, (name, ty))| format!("({ty}.store (i32.const {}) (global.get {name}))", 50_000 + 8 * position))
        .collect();

    let mut text = String::new();
    wasmprinter::Config::new().name_unnamed(true).print(generated, &mut wasmprinter::PrintFmtWrite(&mut text)).unwrap();
    let generated_fields = text.trim().strip_prefix("(module").unwrap().strip_suffix(')').unwrap();
    // Global 0 is not an i32, so the module never has the stack-first layout.
    let text = format!(
        r#"(module
             (import "ssc" "suspend" (func $suspend (param i32 i32 i32)))
             (import "ssc" "reply" (func $reply (param i32 i32 i32)))
             (global i64 (i64.const 0)) {generated_fields} {fields} (export "memory" (memory 0))
             (func (export "ssc_resume") {stores}
               (call $reply (i32.const 0) (i32.shl (memory.size) (i32.const 16)) (i32.const 0))))"#
    );
    (wat::parse_str(text).unwrap(), types.function_count())
}

pub fn print_without_names(wasm: &[u8]) -> String {
    let mut stripped = wasm_encoder::Module::new();
    for (id, range) in Parser::new(0).parse_all(wasm).filter_map(|payload| payload.unwrap().as_section()) {
        if id != wasm_encoder::SectionId::Custom as u8 {
            stripped.section(&wasm_encoder::RawSection { id, data: &wasm[range] });
        }
    }
    wasmprinter::print_bytes(stripped.finish()).unwrap()
}

/// Makes NaNs canonical for the oracle. The option of `wasm-smith` for that omits `demote` and `promote`.
fn add_nan_canonicalization(wasm: &[u8]) -> Vec<u8> {
    const OPERATIONS: &str = "add sub mul div min max sqrt ceil floor trunc nearest demote_f64 promote_f32";
    let mut text = String::new();
    for line in print_without_names(wasm).trim().strip_suffix(')').unwrap().lines() {
        text += &format!("{line}\n");
        if let Some((ty @ ("f32" | "f64"), operation)) = line.trim().split_once('.')
            && OPERATIONS.split(' ').any(|name| name == operation)
        {
            text += &format!("call $canonicalize_{ty}\n");
        }
    }
    for ty in ["f32", "f64"] {
        text += &format!(
            "(func $canonicalize_{ty} (param {ty}) (result {ty})
               (if ({ty}.ne (local.get 0) (local.get 0)) (then (return ({ty}.const nan)))) (local.get 0))"
        );
    }
    wat::parse_str(text + ")").unwrap()
}

/// Returns the final memory, or the runtime's message for the trap.
fn run_oracle(module: &wasmi::Module, method: &str) -> Result<Vec<u8>, String> {
    let mut store = wasmi::Store::new(module.engine(), ());
    let mut linker = wasmi::Linker::new(module.engine());
    for name in ["suspend", "reply"] {
        linker.func_wrap("ssc", name, |_: i32, _: i32, _: i32| {}).unwrap();
    }
    let instance = linker.instantiate_and_start(&mut store, module).unwrap();
    for export in [&format!("ssc_update_{method}"), "ssc_resume"] {
        let result = instance.get_typed_func::<(), ()>(&store, export).unwrap().call(&mut store, ());
        result.map_err(|error| match error.as_trap_code().unwrap() {
            TrapCode::UnreachableCodeReached => "the guest executed unreachable",
            TrapCode::MemoryOutOfBounds => "out-of-bounds memory access",
            TrapCode::TableOutOfBounds | TrapCode::IndirectCallToNull | TrapCode::BadSignature => {
                "invalid indirect call"
            }
            _ => "invalid integer division or conversion",
        })?;
    }
    Ok(instance.get_memory(&store, "memory").unwrap().data(&store).into())
}

fn run_to_completion(guest: &mut TestGuest, method: &str) -> Result<Vec<u8>, String> {
    let mut end = guest.run_method(method).end;
    loop {
        match end {
            End::Suspended { continuation, .. } => end = guest.run_entry(Entry::Resume(&continuation)).end,
            End::Replied { value, .. } => return Ok(value.into()),
            End::Failed { message, .. } => return Err(message),
            End::TailCall { .. } => unreachable!("no generated module imports reply_with_call"),
        }
    }
}

/// Returns a module with entry points and its number of methods, if the module is within the static limits.
pub fn build_module(entropy: &[u8], disallow_traps: bool) -> Option<(Vec<u8>, u32)> {
    let generated = generate_module(entropy, disallow_traps)?.to_bytes();
    let has_memory = Validator::new().validate_all(&generated).unwrap().as_ref().memory_at(0).initial > 0;
    let (wasm, method_count) = add_entry_points(&generated);
    (has_memory && ssc_runtime::validate_module(&wasm).is_ok()).then_some((wasm, method_count))
}

fn describe_difference(wasm: &[u8], actual: Result<Vec<u8>, String>, expected: Result<Vec<u8>, String>) -> String {
    let difference = match (actual, expected) {
        (Ok(actual), Ok(expected)) => {
            let address = (0..).find(|&address| actual.get(address) != expected.get(address)).unwrap();
            format!("got {:?}, expected {:?} at address {address}", actual.get(address), expected.get(address))
        }
        (actual, expected) => format!("got the trap {:?}, expected {:?}", actual.err(), expected.err()),
    };
    format!("{difference} in\n{}", print_without_names(wasm))
}

/// Compares the methods `f0`, `f1` and so on, and at the end `f0` again.
pub fn compare_with_oracle(wasm: &[u8], method_count: u32) {
    let oracle = wasmi::Module::new(&wasmi::Engine::default(), add_nan_canonicalization(wasm)).unwrap();
    let mut guest = TestGuest::load_wasm(wasm);
    for method in (0..method_count).chain([0]).map(|index| format!("f{index}")) {
        let (actual, expected) = (run_to_completion(&mut guest, &method), run_oracle(&oracle, &method));
        assert!(actual == expected, "{method}: {}", describe_difference(wasm, actual, expected));
    }
}
