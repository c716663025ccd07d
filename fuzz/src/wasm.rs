//! Validation, the rewrite, both compilers, the reset and continuations. The first byte of an input selects the check.

use std::cell::RefCell;

use ssc_runtime::{End, Entry, RuntimeError, validate_module};

use crate::oracle::{build_module, compare_with_oracle};
use crate::support::{TestGuest, build_wasm, get_continuation, get_reply};

/// The content is the entropy of `wasm-smith`, here and for the next kind.
const GENERATED: u8 = 0;
const GENERATED_WITHOUT_TRAPS: u8 = 1;
/// The content is a module.
const BINARY: u8 = 2;
/// The content is a continuation of [`SUSPENDING_FIELDS`].
const CONTINUATION: u8 = 3;
const KIND_COUNT: u8 = 4;

const SUSPENDING_FIELDS: &str = r#"
  (global $narrow (mut i32) (i32.const 1)) (global $wide (mut f64) (f64.const 2)) (data (i32.const 300) "initial")
  (func (export "ssc_update_f0")
    (drop (memory.grow (i32.const 1))) (global.set $narrow (i32.const -7))
    (memory.fill (i32.const 290) (i32.const 9) (i32.const 20)) (memory.copy (i32.const 70000) (i32.const 250) (i32.const 99))
    (call $storage_put (i32.const 300) (i32.const 2) (i32.const 300) (i32.const 7))
    (drop (call $storage_scan (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 5) (i32.const 1) (i32.const 500) (i32.const 40)))
    (call $suspend (i32.const 0) (i32.const 1) (i32.const 0)))
  (func (export "ssc_update_f1") (export "ssc_resume")
    (i32.store (i32.const 0) (global.get $narrow)) (f64.store (i32.const 8) (global.get $wide))
    (i32.store (i32.const 16) (memory.size)) (call $reply_range (i32.const 0) (i32.const 65536)))"#;

thread_local! {
    static SUSPENDING_GUEST: RefCell<TestGuest> = RefCell::new(TestGuest::load_fields(SUSPENDING_FIELDS));
}

/// Compares a generated module with wasmi, or checks an arbitrary module or continuation.
pub fn check_input(input: &[u8]) {
    let Some((kind, content)) = input.split_first() else { return };
    match kind % KIND_COUNT {
        BINARY => check_binary(content),
        CONTINUATION => SUSPENDING_GUEST.with_borrow_mut(|guest| check_continuation(guest, content)),
        kind => {
            if let Some((wasm, method_count)) = build_module(content, kind == GENERATED_WITHOUT_TRAPS) {
                compare_with_oracle(&wasm, method_count);
            }
        }
    }
}

/// What validation accepts loads and runs alike under both compilers, and leaves nothing in the instance.
fn check_binary(wasm: &[u8]) {
    if validate_module(wasm).is_err() {
        return;
    }
    let mut guest = TestGuest { fuel_limit: 1_000_000, ..TestGuest::load_wasm(wasm) };
    let methods: Vec<_> = (0..6).filter_map(|index| guest.modules[0].find_method(&format!("f{index}"))).collect();
    let [first_round, second_round] = [(); 2].map(|()| {
        guest.host = Default::default();
        let mut transactions = Vec::new();
        for method in &methods {
            let transaction = guest.run_entry(Entry::Method(*method));
            if let End::Suspended { continuation, .. } = &transaction.end {
                transactions.push(guest.run_entry(Entry::Resume(continuation)));
            }
            transactions.push(transaction);
        }
        transactions
    });
    assert!(first_round == second_round, "a transaction depends on earlier ones");
}

/// A continuation is refused or runs, and the next invocation starts from the initial state.
fn check_continuation(guest: &mut TestGuest, continuation: &[u8]) {
    let expected = get_reply(guest.run_method("f1"));
    let result = guest.runtime.run(&mut guest.modules[0], Entry::Resume(continuation), 100_000_000, &mut guest.host);
    assert!(matches!(result, Ok(_) | Err(RuntimeError::InvalidContinuation(_))), "{result:?}");
    assert!(get_reply(guest.run_method("f1")) == expected, "the continuation changed the initial state");
}

/// Returns entropy for generated modules, some of those modules, and a continuation.
pub fn build_seeds() -> Vec<Vec<u8>> {
    let continuation = get_continuation(TestGuest::load_fields(SUSPENDING_FIELDS).run_method("f0"));
    let mut seeds =
        vec![[&[CONTINUATION], &continuation[..]].concat(), [vec![BINARY], build_wasm(1, SUSPENDING_FIELDS)].concat()];
    for seed in 0..40u32 {
        let hash_block = |index: u32| ssc_types::Digest::hash_value(ssc_types::Domain::Module, &(seed, index)).0;
        let entropy: Vec<u8> = (0..64).flat_map(hash_block).collect();
        let kind = if seed % 2 == 0 { GENERATED } else { GENERATED_WITHOUT_TRAPS };
        if let Some((wasm, _)) = build_module(&entropy, kind == GENERATED_WITHOUT_TRAPS) {
            seeds.extend([[vec![kind], entropy].concat(), [vec![BINARY], wasm].concat()]);
        }
    }
    seeds
}
