//! Generated modules behave in the runtime as they do in wasmi. `PROPTEST_CASES` and `PROPTEST_RNG_SEED` select others.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::oracle::{add_entry_points, build_module, compare_with_oracle, print_without_names};

/// Instructions after which the operand stack is polymorphic, some with operands that they leave behind.
const TERMINATORS: &[&str] = &[
    "unreachable",
    "return",
    "br 0",
    "br 1",
    "i32.const 1 br_table 0 0",
    "local.get 0 unreachable",
    "local.get 1 local.get 0 unreachable",
    "i64.const 1 f64.const 1 unreachable",
];
/// Most sequences of these are valid only on a polymorphic stack.
const UNREACHABLE_CODE: &[&str] = &[
    "i32.store",
    "i64.store offset=70",
    "f32.store",
    "f64.store",
    "i32.const 0 i32.store8",
    "f64.const 0 f64.store",
    "local.get 0",
    "local.get 1",
    "local.set 0",
    "local.tee 1",
    "drop",
    "select",
    "f32.add",
    "f64.sqrt",
    "i64.div_s",
    "i32.load",
    "i32.trunc_f64_u",
    "memory.copy",
    "memory.fill",
    "memory.grow",
    "memory.size",
    "call 2",
    "global.set 1",
    "call_indirect (type 0)",
    "br_if 0",
    "br_table 0 1",
    "return",
    "unreachable",
    "if end",
    "if else end",
    "loop end",
    "block (param i32 i64) i64.store end",
    "loop (param i32) (result i32) end",
    "if (param f32) (result f32) else end",
    "block (result i64 f32) unreachable end",
    "if (result i32) i32.const 1 else unreachable end",
];

/// Inserts each of `sequences` before the line at its index, where the result is valid. `wasm-smith` never makes use of
/// a polymorphic stack.
fn insert_code(mut wasm: Vec<u8>, method_count: u32, sequences: &[(prop::sample::Index, String)]) -> Vec<u8> {
    let text = print_without_names(&wasm);
    let mut lines = Vec::from_iter(text.lines());
    // The entry points come last, and must not return early.
    let function_starts = (0..lines.len()).filter(|index| lines[*index].starts_with("  (func"));
    let entry_line_count = lines.len() - function_starts.rev().nth(method_count as usize).unwrap();
    for (index, sequence) in sequences {
        let index = index.index(lines.len() - entry_line_count);
        lines.insert(index, sequence);
        match wat::parse_str(lines.join("\n")) {
            Ok(changed) if wasmparser::validate(&changed).is_ok() => wasm = changed,
            _ => _ = lines.remove(index),
        }
    }
    wasm
}

/// The outer block keeps a branch from repeating a loop without the check that ends it.
fn generate_unreachable_code() -> impl Strategy<Value = String> {
    let instructions = prop::collection::vec(prop::sample::select(UNREACHABLE_CODE), 1..4);
    (0..8u8, prop::sample::select(TERMINATORS), instructions).prop_map(|(skips, terminator, instructions)| {
        format!("block block i32.const {skips} br_if 0 {terminator} {} unreachable end end", instructions.join(" "))
    })
}

/// Generates what `wasm-smith` rarely does: stores that share an address across control flow, copies and fills.
fn generate_stores() -> impl Strategy<Value = String> {
    let local = || (0..2).prop_map(|index| format!("(local.get {index})"));
    let assignment = |opcode: &'static str| {
        (0..2, local(), 1..700)
            .prop_map(move |(index, base, step)| format!("({opcode} {index} (i32.add {base} (i32.const {step})))"))
    };
    let address = || prop_oneof![6 => local(), 1 => assignment("local.tee"), 1 => (0..600).prop_map(|value| format!("(i32.const {value})"))];
    let offset = || prop_oneof![4 => 0..64, 1 => 0..600];
    let statement = prop_oneof![
        6 => (offset(), address()).prop_map(|(offset, address)| format!("(i64.store offset={offset} {address} (i64.const -1))")),
        2 => (offset(), address(), address()).prop_map(|(offset, address, value)| format!("(i32.store8 offset={offset} {address} {value})")),
        2 => assignment("local.set"),
        1 => (address(), address(), offset()).prop_map(|(to, from, length)| format!("(memory.copy {to} {from} (i32.const {length}))")),
        1 => (address(), local(), offset()).prop_map(|(to, byte, length)| format!("(memory.fill {to} {byte} (i32.const {length}))")),
        // Leaves an enclosing block or repeats an enclosing loop, at most 20 times in total.
        3 => (0..3, local()).prop_map(|(depth, value)| format!(
            "(br_if {depth} (i32.and {value} (i32.lt_u (local.tee 2 (i32.add (local.get 2) (i32.const 1))) (i32.const 20))))"
        )),
    ];
    let join =
        |statements| prop::collection::vec(statements, 1..5).prop_map(|statements: Vec<String>| statements.concat());
    join(
        statement
            .prop_recursive(4, 40, 4, move |inner| {
                prop_oneof![
                    join(inner.clone()).prop_map(|body| format!("(block {body})")),
                    join(inner.clone()).prop_map(|body| format!("(loop {body})")),
                    (local(), join(inner.clone()), join(inner)).prop_map(|(value, first, second)| format!(
                        "(if (i32.and {value} (i32.const 1)) (then {first}) (else {second}))"
                    )),
                ]
            })
            .boxed(),
    )
}

pub fn create_config() -> ProptestConfig {
    let config =
        ProptestConfig { max_global_rejects: u32::MAX, failure_persistence: None, ..ProptestConfig::default() };
    if config.rng_seed == RngSeed::Random { ProptestConfig { rng_seed: RngSeed::Fixed(1), ..config } } else { config }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn arbitrary_modules_agree_with_wasmi(entropy in prop::collection::vec(any::<u8>(), 1000..6000), disallow_traps: bool) {
        let module = build_module(&entropy, disallow_traps);
        prop_assume!(module.is_some());
        let (wasm, method_count) = module.unwrap();
        compare_with_oracle(&wasm, method_count);
    }

    #[test]
    fn modules_with_unreachable_code_agree_with_wasmi(
        entropy in prop::collection::vec(any::<u8>(), 1000..3000),
        sequences in prop::collection::vec((any::<prop::sample::Index>(), generate_unreachable_code()), 24),
    ) {
        let module = build_module(&entropy, false);
        prop_assume!(module.is_some());
        let (wasm, method_count) = module.unwrap();
        compare_with_oracle(&insert_code(wasm, method_count, &sequences), method_count);
    }

    #[test]
    fn stores_with_shared_barriers_agree_with_wasmi(bodies in prop::collection::vec(generate_stores(), 8)) {
        let functions: String = bodies.iter().map(|body| format!("(func (param i32 i32 i32) (local.set 2 (i32.const 0)) (block (block {body})))")).collect();
        let (wasm, method_count) = add_entry_points(&wat::parse_str(format!("(module (memory 1) {functions})")).unwrap());
        compare_with_oracle(&wasm, method_count);
    }
}

#[test]
fn operand_before_unreachable_is_not_the_address_of_a_later_store() {
    let module = "(module (memory 1) (func (local i64) local.get 0 unreachable i32.const 0 i32.store))";
    let (wasm, method_count) = add_entry_points(&wat::parse_str(module).unwrap());
    compare_with_oracle(&wasm, method_count);
}

#[test]
fn branches_on_an_equality_agree_with_wasmi() {
    // Each returns a number that depends on `$condition`. The loops end, since their counter is the first operand.
    const CONSUMERS: &[&str] = &[
        "block $condition br_if 0 i32.const 1 return end i32.const 2",
        "i32.const 3 block block $condition br_if 1 i32.const 1 return end i32.const 2 return end",
        "block (result i32) i32.const 1 $condition br_if 0 drop i32.const 2 end",
        "block (result i32) block i32.const 1 $condition br_if 1 drop end i32.const 2 end",
        "block (result i32) block i32.const 1 $condition br_if 0 br 1 end i32.const 2 end",
        "block (result i32) block br 0 block end end i32.const 1 $condition br_if 0 drop i32.const 2 end",
        "i32.const 1 $condition br_if 0 drop i32.const 2",
        // Winch spills these operands, so the branch must adjust the stack pointer.
        "local.get 0 i32.clz block local.get 0 i64.extend_i32_u local.get 0 $condition br_if 0 return end",
        "local.get 0 block local.get 0 f64.convert_i32_u block local.get 0 i32.ctz $condition br_if 1 return end drop end",
        "loop (local.set 0 (i32.and (i32.add (local.get 0) (i32.const 1)) (i32.const 7))) $condition br_if 0 end local.get 0",
        "$condition if (result i32) i32.const 1 else i32.const 2 end",
        "i32.const 1 i32.const 2 $condition select",
        "$condition",
    ];
    let mut functions = String::new();
    for consumer in CONSUMERS {
        for condition in ["i32.eqz", "i32.const 4 i32.eq", "i32.const 4 i32.ne", "i32.const 4 i32.ne i32.eqz"] {
            let body = consumer.replace("$condition", &format!("local.get 0 {condition}"));
            functions.extend(
                [0, 3, 4, 7]
                    .map(|value| format!("(func (result i32) (local i32) (local.set 0 (i32.const {value})) {body})")),
            );
        }
    }
    let (wasm, method_count) = add_entry_points(&wat::parse_str(format!("(module (memory 1) {functions})")).unwrap());
    compare_with_oracle(&wasm, method_count);
}

#[test]
fn copies_and_fills_at_the_ends_of_the_address_space_agree_with_wasmi() {
    let mut functions = String::new();
    for length in [0, 1, 3, 7, 15, 31, 33, 64, 65, 256, 257] {
        for address in [-1, -length, 255, 65_536 - length, 65_537 - length] {
            functions += &format!(
                "(func (memory.copy (i32.const {address}) (i32.const 1000) (i32.const {length})))
                 (func (memory.copy (i32.const 1001) (i32.const {address}) (i32.const {length})))
                 (func (memory.fill (i32.const {address}) (i32.const 0x1ab) (i32.const {length})))"
            );
        }
    }
    let data = String::from_iter((0..300).map(|index| format!("\\{:02x}", index % 255 + 1)));
    let module = format!(r#"(module (memory 1) (data (i32.const 1000) "{data}") {functions})"#);
    let (wasm, method_count) = add_entry_points(&wat::parse_str(module).unwrap());
    compare_with_oracle(&wasm, method_count);
}
