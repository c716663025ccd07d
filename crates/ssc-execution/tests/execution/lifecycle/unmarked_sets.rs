//! Upgrades from a module whose formats do not tell a set from a list, like those of the SDK of version 2.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::{Value, json};
use ssc_sdk::cbor;
use ssc_sdk::schema::{DROPPED_DUPLICATES, Node, Schema, StructField};

use super::deployment_checks::{SERVICE, assert_conflict};
use super::*;

/// Returns the loss of a set in the SDK of version 2, which grows by 1 with each copy of `element` that has a longer head.
fn build_set_loss(element: &impl Serialize) -> String {
    format!("(i32.div_u (local.get $bytes) (i32.const {}))", cbor::encode(element).len() + 1)
}

fn build_schema<T: DeserializeOwned>() -> Schema {
    let mut schema = Schema::default();
    schema.add_field::<T>("data\0", String::new(), Vec::new());
    schema
}

/// Uploads a module with `schema`. Its method `store` appends `copy_count` copies of `value`. For a page of one value,
/// `__check_values` returns the Wasm expression `loss`, in which `$bytes` is the size of its argument. For any other page, it
/// uses up the decoding budget.
fn upload_stub(cluster: &mut Cluster, schema: &Schema, value: &[u8], copy_count: u32, loss: &str) -> Digest {
    let schema = cbor::encode(schema);
    let data = String::from_iter(schema.iter().chain(value).map(|byte| format!("\\{byte:02x}")));
    let (schema_bytes, value_offset, value_bytes) = (schema.len(), 32 + schema.len(), value.len());
    let text = format!(
        r#"(module
             (import "ssc" "reply" (func $reply (param i32 i32 i32)))
             (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
             (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
             (memory (export "memory") 1) (data (i32.const 0) "data\00") (data (i32.const 16) "\f6\81\1a")
             (data (i32.const 32) "{data}")
             (func (export "ssc_query___schema") (call $reply (i32.const 32) (i32.const {schema_bytes}) (i32.const 0)))
             (func (export "ssc_query___check_values") (local $bytes i32) (local $loss i32)
               (local.set $bytes (call $get_argument (i32.const 32768) (i32.const 32768)))
               (loop (br_if 0 (i32.ne (i32.load8_u (i32.const 32775)) (i32.const 0x81))))
               (local.set $loss {loss})
               (i32.store (i32.const 19)
                 (i32.or (i32.and (i32.rotl (local.get $loss) (i32.const 8)) (i32.const 0x00ff00ff))
                         (i32.and (i32.rotr (local.get $loss) (i32.const 8)) (i32.const 0xff00ff00))))
               (call $reply (i32.const 17) (i32.const 6) (i32.const 0)))
             (func (export "ssc_update_store") (local $index i32)
               (drop (call $get_argument (i32.const 5) (i32.const 4)))
               (loop
                 (i32.store (i32.const 9) (local.tee $index (i32.add (local.get $index) (i32.const 1))))
                 (call $put (i32.const 0) (i32.const 13) (i32.const {value_offset}) (i32.const {value_bytes}))
                 (br_if 0 (i32.lt_u (local.get $index) (i32.const {copy_count}))))
               (call $reply (i32.const 16) (i32.const 1) (i32.const 0))))"#
    );
    cluster.upload_module(wat::parse_str(text).unwrap().leak())
}

/// Stores `batch_count` times 1,000 copies of `value`, and upgrades to a module that marks the sets of `schema`. The two
/// modules have `losses`; see [`upload_stub`].
fn upgrade_values(mut schema: Schema, value: impl Serialize, batch_count: u32, losses: [&str; 2]) -> RequestOutcome {
    let cluster = &mut Cluster::new(1, Limits { reclaim_delay_ms: 86_400_000, ..build_limits() });
    cluster.is_recording = false;
    let new_module = upload_stub(cluster, &schema, &[], 0, losses[1]);
    schema.fields.iter_mut().for_each(|(_, field)| field.set_nodes.clear());
    let old_module = upload_stub(cluster, &schema, &cbor::encode(&value), 1000, losses[0]);
    cluster.force_deploy(SERVICE, old_module);
    (0..batch_count).for_each(|index| cluster.call_update(SERVICE, "store", index));
    cluster.run_deploy(SERVICE, new_module)
}

/// Asserts whether the group lets a new module that would drop elements decode `value`.
#[track_caller]
fn assert_decoded<T: DeserializeOwned>(value: impl Serialize, old_loss: &str, is_decoded: bool) {
    match upgrade_values(build_schema::<T>(), value, 1, [old_loss, &format!("(i32.const {DROPPED_DUPLICATES})")]) {
        outcome if is_decoded => assert_conflict(outcome, "a list with duplicates"),
        outcome => decode_reply(&outcome),
    }
}

#[test]
fn rebuild_with_many_structs_that_have_a_set_is_accepted() {
    let names = Vec::from_iter((0..60).map(|index| format!("f{index:02}")));
    let mut schema = build_schema::<(BTreeSet<u32>,)>();
    for (_, format) in &mut schema.fields {
        let build_field =
            |name: &String| StructField { names: vec![name.clone()], node: format.set_nodes[0], is_required: true };
        format.nodes[0] = Node::Struct(names.iter().map(build_field).collect(), false);
    }
    let value = Value::from_iter(names.into_iter().map(|name| (name, json!([1]))));
    decode_reply::<()>(&upgrade_values(schema, value, 50, ["(i32.const 0)"; 2]));
}

#[test]
fn elements_are_equal_whatever_the_order_of_their_sets() {
    type Elements = BTreeSet<(BTreeMap<u8, BTreeSet<u8>>, Vec<u8>)>;
    let mut results = BTreeSet::new();
    for seed in 0..12 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let [set, list] = [(); 2].map(|()| [[2, 1], [2, 1], [1, 2], [1, 3]][random.random_range(0..4)]);
        let value = [([1, 2], [2, 1]), (set, list)].map(|(set, list)| (BTreeMap::from([(0, set)]), list));
        let has_duplicate = cbor::decode::<Elements>(&cbor::encode(&value)).unwrap().len() == 1;
        assert_decoded::<Elements>(&value, &build_set_loss(&value[0]), has_duplicate);
        results.insert((has_duplicate, value[0] == value[1]));
    }
    assert!(results.contains(&(true, false)) && results.contains(&(false, false)), "{results:?}");
}

#[test]
fn module_compares_the_compound_elements_of_a_former_list() {
    // Only the probe with a wider integer has a size of another parity.
    let (value, list_loss) = ([(1, 2), (1, 3)], "(i32.and (local.get $bytes) (i32.const 1))");
    assert_decoded::<BTreeSet<(u8, u8)>>(value, list_loss, true);
    assert_decoded::<BTreeSet<(u8, u8)>>(&value[..1], list_loss, false);
    assert_decoded::<BTreeSet<(u8, u8)>>(value, &build_set_loss(&value[0]), false);
}

#[test]
fn set_under_an_alias_is_no_former_list() {
    assert_decoded::<BTreeSet<(u8, u8)>>([(1, 2), (1, 3)], "(i32.const 1)", false);
}

#[test]
fn former_list_is_found_without_a_head_to_widen() {
    let value = [(false, true), (false, false)];
    assert_decoded::<BTreeSet<(bool, bool)>>(value, "(i32.const 0)", true);
    assert_decoded::<BTreeSet<(bool, bool)>>(value, &build_set_loss(&value[0]), false);
    // The last integer of the argument is lost if it has an 8-byte encoding whose upper half is 0.
    let list_loss = "(i32.eqz (i32.load offset=32759 (local.get $bytes)))";
    let value = [(1u64 << 40, true), (1 << 40, false)];
    assert_decoded::<BTreeSet<(u64, bool)>>(value, list_loss, true);
    assert_decoded::<BTreeSet<(u64, bool)>>(value, &build_set_loss(&value[0]), false);
    assert_decoded::<BTreeSet<(u64, bool)>>(value, "(i32.const 1)", false);
}
