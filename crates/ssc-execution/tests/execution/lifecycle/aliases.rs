//! Upgrades that make map keys equal, or that give an alias to another field or variant.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use ssc_sdk::schema::{FieldSchema, Node, Schema};
use ssc_sdk::{Cell, cbor};

use super::deployment_checks::assert_conflict;
use super::pending_work::upload_copy;
use super::schema::{assert_refused, deploy_field, upload_schema};
use super::type_versions::{SERVICE, TYPE_PATCH, start_transfers, upload_patched_module};
use super::*;

const ALIAS_PATCH: [&[u8]; 2] = [TYPE_PATCH[0], b"transfer type version 3"];
const ARGUMENT_CONVERTED: &str = "would read its argument as another value";

/// Where a value is pending or stored.
#[derive(Clone, Copy, Debug)]
enum Location {
    StorageKey(&'static str),
    /// The value is the array of its parameters.
    TimerMethod(&'static str),
}

/// Upgrades [`ORDERS_V1`] with `patch`, after an earlier module has written `value` to `location`.
fn upgrade_value(cluster: &mut Cluster, patch: [&[u8]; 2], location: Location, value: &Value) -> RequestOutcome {
    let (Location::StorageKey(name) | Location::TimerMethod(name), content) = (location, cbor::encode(value));
    let ranges = format!(
        "(i32.const 1) (i32.const {}) (i32.const {}) (i32.const {})",
        name.len(),
        1 + name.len(),
        content.len()
    );
    let (method, instruction) = match location {
        Location::StorageKey(_) => ("put", format!("(call $put {ranges})")),
        Location::TimerMethod(method) => (method, format!("(drop (call $set_timer {ranges} (i64.const 86400000)))")),
    };
    let data = String::from_iter(name.bytes().chain(content).map(|byte| format!("\\{byte:02x}")));
    let text = format!(
        r#"(module
             (import "ssc" "reply" (func $reply (param i32 i32 i32)))
             (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
             (import "ssc" "set_timer" (func $set_timer (param i32 i32 i32 i32 i64) (result i32)))
             (memory (export "memory") 1) (data (i32.const 0) "\f6{data}")
             (func (export "ssc_update_{method}") {instruction} (call $reply (i32.const 0) (i32.const 1) (i32.const 0))))"#
    );
    let [writer, original] = [wat::parse_str(text).unwrap().leak(), ORDERS_V1].map(|wasm| cluster.upload_module(wasm));
    cluster.submit_delete(SERVICE);
    cluster.force_deploy(SERVICE, writer);
    cluster.call_update::<()>(SERVICE, method, ());
    cluster.force_deploy(SERVICE, original);
    let [rebuilt, module] = [upload_copy(cluster, ORDERS_V1), upload_patched_module(cluster, patch)];
    decode_reply::<()>(&cluster.run_deploy(SERVICE, rebuilt));
    cluster.run_deploy(SERVICE, module)
}

#[track_caller]
fn assert_outcome(outcome: RequestOutcome, expected_conflict: Option<&str>, value: &Value) {
    let is_accepted = matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_)));
    assert_eq!(is_accepted, expected_conflict.is_none(), "{value}: {outcome:?}");
    if let Some(expected) = expected_conflict {
        assert_conflict(outcome, expected);
    }
}

#[test]
fn upgrade_is_refused_exactly_if_map_keys_become_equal() {
    let cluster = &mut start_transfers();
    let mut check_value = |key, method, value: Value, has_collision: bool| {
        for (location, value, cause) in [
            (Location::StorageKey(key), value.clone(), "map keys that the module reads as equal"),
            (Location::TimerMethod(method), json!([0, value]), ARGUMENT_CONVERTED),
        ] {
            assert_outcome(
                upgrade_value(cluster, TYPE_PATCH, location, &value),
                has_collision.then_some(cause),
                &value,
            );
        }
    };
    for mask in 0..8 {
        let names = ["Bonus", "Promotion", "Cash"].into_iter().zip(0..).filter(|(_, bit)| mask >> bit & 1 == 1);
        let value = Value::from_iter(names.map(|(name, _)| (name, json!([7]))));
        check_value("pockets\0", "set_pockets", value, mask & 3 == 3);
    }
    let mut results = BTreeSet::new();
    for seed in 0..16 {
        let (random, mut has_collision) = (&mut ChaCha8Rng::seed_from_u64(seed), false);
        let mut generate_keys = || {
            let key_count = random.random_range(1..3);
            let keys = Vec::from_iter(["a", "A", "b", "B"].choose_multiple(random, key_count).copied());
            has_collision |= BTreeSet::from_iter(keys.iter().map(|key| key.to_lowercase())).len() < keys.len();
            keys.into_iter()
        };
        let value = Value::from_iter(generate_keys().map(|key| (key, Value::from_iter(generate_keys().zip(0..)))));
        check_value("tag_counts\0", "set_tag_counts", value, has_collision);
        results.insert(has_collision);
    }
    assert_eq!(results.len(), 2);
}

#[test]
fn map_keys_may_not_become_equal_beyond_the_decoding_budget() {
    let build_counts = |prefix: &str| json!({"a": Value::from_iter((0..1000).map(|id| (format!("{prefix}{id}"), 1)))});
    let equal_tags = json!({"a": {"b": 100, "B": 7}});
    for (method, value_count, value, last_value) in [
        ("set_pockets", 300, json!({"Cash": vec![1; 10_000]}), json!({"Bonus": [100], "Promotion": [7]})),
        ("set_tag_counts", 300, build_counts("tag"), equal_tags.clone()),
        ("set_tag_counts", 10, build_counts("TAG"), equal_tags),
    ] {
        let cluster = &mut start_transfers();
        cluster.is_recording = false;
        (0..value_count).for_each(|id| cluster.call_update(SERVICE, method, (id, &value)));
        cluster.call_update::<()>(SERVICE, method, (value_count, last_value));
        let rebuilt = upload_copy(cluster, ORDERS_V1);
        let [module, next_module] = [TYPE_PATCH, ALIAS_PATCH].map(|patch| upload_patched_module(cluster, patch));
        decode_reply::<()>(&cluster.run_deploy(SERVICE, rebuilt));
        assert_conflict(cluster.run_deploy(SERVICE, module), "that the module may read as equal, and too many values");
        cluster.force_deploy(SERVICE, module);
        decode_reply::<()>(&cluster.run_deploy(SERVICE, next_module));
    }
}

#[test]
fn alias_of_a_timer_or_an_opaque_value_keeps_its_meaning() {
    let cluster = &mut start_transfers();
    let variants = [("Pro", true), ("Team", true), ("Extra", false), ("Plus", false), ("Basic", false)];
    let fields = [("amount", true), ("price", true), ("total", false), ("cents", false)];
    let variants = variants.map(|(name, is_reused)| (json!(name), is_reused));
    let fields = fields.map(|(name, is_reused)| (json!({"Custom": {name: 500}}), is_reused));
    for (plan, is_reused) in variants.into_iter().chain(fields) {
        let subscription = json!({"type": "Active", "plan": plan});
        for (location, value, cause) in [
            (Location::TimerMethod("set_plan"), &json!([plan]), ARGUMENT_CONVERTED),
            (Location::TimerMethod("set_subscription"), &json!([subscription]), ARGUMENT_CONVERTED),
            (Location::StorageKey("subscription\0"), &subscription, "an alias that the module reads as another"),
        ] {
            assert_outcome(upgrade_value(cluster, ALIAS_PATCH, location, value), is_reused.then_some(cause), value);
        }
    }
}

#[test]
fn alias_of_a_variant_is_reused_exactly_if_no_stored_value_has_it() {
    #[derive(Serialize, Deserialize)]
    enum Renamed {
        #[serde(alias = "Pro", alias = "Extra", alias = "Team")]
        Plus,
        #[serde(alias = "Duo")]
        Seats(u8),
        Basic,
    }
    #[derive(Serialize, Deserialize)]
    enum Reused {
        #[serde(alias = "Plus")]
        Extra,
        Pro,
        Seats(u8),
        Duo(u8),
        #[serde(alias = "Team")]
        Basic,
    }
    let cluster = &mut Cluster::new(1, build_limits());
    for name in ["Plus", "Pro", "Extra", "Team", "Basic", "Seats", "Duo"] {
        cluster.submit_delete(SERVICE);
        deploy_field::<Cell<Vec<Renamed>>>(cluster, SERVICE).unwrap();
        let value = if matches!(name, "Seats" | "Duo") { json!([{name: 2}]) } else { json!([name]) };
        cluster.call_update::<()>(SERVICE, "put", value);
        let result = deploy_field::<Cell<Vec<Reused>>>(cluster, SERVICE);
        match name {
            "Pro" | "Team" | "Duo" => assert_refused(result, "as different variants"),
            _ => result.unwrap(),
        }
    }
}

#[test]
fn unchanged_enum_with_many_aliases_fits_the_budget() {
    let cluster = &mut Cluster::new(1, build_limits());
    let variant_aliases =
        Vec::from_iter((0..250).map(|index| (1, Vec::from(["A", "B", "C"].map(|prefix| format!("{prefix}{index}"))))));
    let variants = Vec::from_iter(variant_aliases.iter().flat_map(|(_, names)| names).map(|name| (name.clone(), None)));
    for bit_count in [32, 64] {
        let format = FieldSchema {
            nodes: vec![Node::Tuple(vec![1, 2]), Node::Enum(variants.clone()), Node::Unsigned(bit_count)],
            variant_aliases: variant_aliases.clone(),
            written_variants: variant_aliases.iter().map(|(index, names)| (*index, names[0].clone())).collect(),
            ..FieldSchema::default()
        };
        let fields = ["a\0", "b\0", "c\0", "data\0"].map(|prefix| (prefix.into(), format.clone()));
        let module = upload_schema(cluster, &Schema { fields: fields.into(), ..Schema::default() });
        decode_reply::<()>(&cluster.run_deploy(SERVICE, module));
        cluster.call_update::<()>(SERVICE, "put", ("A0", 1));
    }
}

#[test]
fn keys_may_stay_equal_after_a_module_of_version_2_has_merged_them() {
    let cluster = &mut start_transfers();
    let value = json!({"Bonus": [1], "Promotion": [2]});
    // The loss counts if the last entry is `Bonus` or `Promotion`: after a merge, after a rename, and without a change.
    for ([bonus_loss, promotion_loss], is_merged) in [([2, 1], true), ([1, 1], false), ([0, 0], false)] {
        // Like the SDK of version 2, it fails on a third parameter.
        let text = format!(
            r#"(module
                 (import "ssc" "reply" (func $reply (param i32 i32 i32)))
                 (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
                 (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
                 (memory (export "memory") 1) (data (i32.const 0) "\f6\00\81\0{bonus_loss}\81\0{promotion_loss}pockets\00")
                 (func $read (result i32) (call $get_argument (i32.const 100) (i32.const 1000)))
                 (func (export "ssc_update_put")
                   (call $put (i32.const 6) (i32.const 8) (i32.const 100) (call $read))
                   (call $reply (i32.const 0) (i32.const 1) (i32.const 0)))
                 (func (export "ssc_query___check_values") (local $last_byte i32)
                   (local.set $last_byte (i32.load8_u offset=99 (call $read)))
                   (if (i32.ne (i32.load8_u (i32.const 100)) (i32.const 0x82)) (then unreachable))
                   (call $reply (i32.mul (local.get $last_byte) (i32.const 2)) (i32.const 2) (i32.const 0))))"#
        );
        let old_module = cluster.upload_module(wat::parse_str(text).unwrap().leak());
        cluster.submit_delete(SERVICE);
        cluster.force_deploy(SERVICE, old_module);
        cluster.call_update::<()>(SERVICE, "put", &value);
        let new_module = upload_patched_module(cluster, TYPE_PATCH);
        // The old module has no service type, which is a separate objection.
        let outcome = format!("{:?}", cluster.run_deploy(SERVICE, new_module));
        assert_eq!(outcome.contains("map keys that the module reads as equal"), !is_merged, "{outcome}");
    }
}

#[test]
fn conversion_of_a_map_does_not_abort_a_resumed_write() {
    let cluster = &mut start_transfers();
    let value = cbor::encode(&json!({"Bonus": [1], "Promotion": [1]}));
    let (length, data) = (value.len(), String::from_iter(value.iter().map(|byte| format!("\\{byte:02x}"))));
    let text = format!(
        r#"(module
             (import "ssc" "reply" (func $reply (param i32 i32 i32)))
             (import "ssc" "sleep" (func $sleep (param i64) (result i32)))
             (import "ssc" "suspend" (func $suspend (param i32 i32 i32)))
             (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
             (memory (export "memory") 1) (data (i32.const 4) "\f6pockets\00{data}")
             (func (export "ssc_update_put")
               (i32.store (i32.const 0) (call $sleep (i64.const 10000)))
               (call $suspend (i32.const 0) (i32.const 1) (i32.const 0)))
             (func (export "ssc_resume")
               (call $put (i32.const 5) (i32.const 8) (i32.const 13) (i32.const {length}))
               (call $reply (i32.const 4) (i32.const 1) (i32.const 0))))"#
    );
    let old_module = cluster.upload_module(wat::parse_str(text).unwrap().leak());
    let new_module = upload_patched_module(cluster, TYPE_PATCH);
    cluster.submit_delete(SERVICE);
    cluster.force_deploy(SERVICE, old_module);
    let suspended = cluster.submit_update(SERVICE, "put", ());
    cluster.force_deploy(SERVICE, new_module);
    cluster.time = cluster.time.add_ms(10_000);
    cluster.wait_for_reply::<()>(suspended);
}
