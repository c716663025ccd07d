//! Upgrades of a service with timers, queued calls or suspended invocations.

use std::collections::BTreeMap;

use super::deployment_checks::{SERVICE, assert_conflict, start_orders};
use super::*;

const DELAY_MS: u64 = 3_600_000;

/// Returns `wasm` without the queries `__parameters` and `__check_argument`, as the SDK of version 2 builds it.
pub fn remove_parameter_types(wasm: &[u8]) -> Vec<u8> {
    let mut wasm = wasm.to_vec();
    for name in [&b"___parameters"[..], b"___check_argument"] {
        let offset = wasm.windows(name.len()).position(|window| window == name).unwrap();
        wasm[offset + 3] = b'x';
    }
    wasm
}

/// Uploads a module with the code of `wasm` and another digest.
pub fn upload_copy(cluster: &mut Cluster, wasm: &[u8]) -> Digest {
    cluster.upload_module([wasm, b"\x00\x02\x01x"].concat().leak())
}

/// Runs `run_test` with and without parameter types. It gets a copy of the deployed module, and the faulty successor.
fn run_with_both_sdks(run_test: impl Fn(&mut Cluster, Digest, Digest)) {
    for convert_module in [<[u8]>::to_vec, remove_parameter_types] {
        let mut cluster = Cluster::new(1, build_limits());
        let [old, new] = [ORDERS_V1, ORDERS_V2].map(|wasm| &*convert_module(wasm).leak());
        cluster.deploy_services(&[SERVICE.into(), "dev/caller".into()], old, ());
        cluster.call_update::<()>(SERVICE, "create_invoice", ("",));
        let (unchanged, changed) = (upload_copy(&mut cluster, old), cluster.upload_module(new));
        run_test(&mut cluster, unchanged, changed);
        cluster.verify_replay(0);
    }
}

#[test]
fn timer_that_the_new_module_would_lose_or_misread_refuses_the_upgrade() {
    type Preparation = fn(&mut Cluster);
    let cases: [(Preparation, &str); 4] = [
        (|cluster| cluster.call_update(SERVICE, "schedule_mails", (vec![7; 500], 256, 257)), "expected u8"),
        (
            |cluster| {
                (0..40).for_each(|_| cluster.call_update(SERVICE, "schedule_mails", ([0; 0], 0, 256)));
                cluster.call_update(SERVICE, "schedule_mails", ([0; 0], 256, 257))
            },
            "expected u8",
        ),
        (|cluster| cluster.call_update(SERVICE, "schedule_refunds", (1, 0)), "unknown field `amount`"),
        (|cluster| cluster.call_update(SERVICE, "schedule_move", ()), "`source` has another position"),
    ];
    for (prepare, expected) in cases {
        run_with_both_sdks(|cluster, unchanged, changed| {
            prepare(cluster);
            assert_conflict(cluster.run_deploy(SERVICE, changed), expected);
            decode_reply::<()>(&cluster.run_deploy(SERVICE, unchanged));
        });
    }
}

#[test]
fn unchanged_signatures_are_accepted_with_the_maximum_number_of_timers() {
    run_with_both_sdks(|cluster, unchanged, _| {
        (0..64).for_each(|_| cluster.call_update(SERVICE, "schedule_refunds", (1024, 0)));
        assert_eq!(cluster.describe_service(SERVICE).timer_count, Limits::default().max_service_timer_count);
        decode_reply::<()>(&cluster.run_deploy(SERVICE, unchanged));
    });
}

#[test]
fn unchanged_opaque_parameter_is_accepted_with_many_timers() {
    let (mut cluster, _) = start_orders();
    cluster.is_recording = false;
    for start_id in (0..20_000).step_by(100) {
        cluster.call_update::<()>(SERVICE, "schedule_mails", (["address"; 20], start_id, start_id + 100));
    }
    let unchanged = upload_copy(&mut cluster, ORDERS_V1);
    decode_reply::<()>(&cluster.run_deploy(SERVICE, unchanged));
}

#[test]
fn large_arguments_are_decoded_after_the_request_has_expired() {
    let (mut cluster, _) = start_orders();
    cluster.is_recording = false;
    (0..1000).for_each(|_| cluster.call_update(SERVICE, "schedule_refunds", (2, 50_000)));
    let without_types = cluster.upload_module(remove_parameter_types(ORDERS_V1).leak());
    decode_reply::<()>(&run_expiring_deploy(&mut cluster, SERVICE, without_types));
    let changed = cluster.upload_module(ORDERS_V2);
    assert_conflict(run_expiring_deploy(&mut cluster, SERVICE, changed), "a pending timer for `refund_order`");
}

/// Lets the request expire after the first step of its timer scan.
pub fn run_expiring_deploy(cluster: &mut Cluster, service: &str, module: Digest) -> RequestOutcome {
    let id = cluster.submit_deploy(service, module, ());
    cluster.run_rounds(1);
    cluster.time = cluster.time.add_ms(20_000);
    cluster.wait_for_outcome(id)
}

#[test]
fn resumed_transaction_fails_if_its_check_runs_out_of_fuel() {
    let mut schema = ssc_sdk::schema::Schema::default();
    schema.add_field::<u32>("quantities\0", String::new(), Vec::new());
    let schema = encode_cbor(&schema);
    let (length, escaped) = (schema.len(), String::from_iter(schema.iter().map(|byte| format!("\\{byte:02x}"))));
    for (has_parameter_types, is_aborted) in [(true, true), (false, false)] {
        let mut cluster = Cluster::new(1, Limits { max_transaction_fuel: 10_000_000, ..build_limits() });
        cluster.deploy_services(&[SERVICE.into()], ORDERS_V1, ());
        let payment = BTreeMap::from([("type", "Cash")]);
        let suspended = cluster.submit_update(SERVICE, "pay_later", (payment, 1, 1, DELAY_MS));
        let text = format!(
            r#"(module (import "ssc" "reply" (func $reply (param i32 i32 i32)))
                 (memory (export "memory") 1) (data (i32.const 0) "{escaped}") {}
                 (func (export "ssc_query___check_values") (loop (br 0)))
                 (func (export "ssc_query___schema") (call $reply (i32.const 0) (i32.const {length}) (i32.const 0))))"#,
            if has_parameter_types { r#"(func (export "ssc_query___parameters"))"# } else { "" }
        );
        let module = cluster.upload_module(wat::parse_str(text).unwrap().leak());
        let unchecked_fields = vec!["quantities".into()];
        let upgrade = Upgrade { module, argument: Bytes::new(), expected_module: None, unchecked_fields };
        cluster.call_command::<()>(SERVICE, Command::ForceDeploy(upgrade));
        match cluster.wait_for_outcome(suspended) {
            outcome if is_aborted => {
                assert!(format!("{outcome:?}").contains("than the group can check"), "{outcome:?}")
            }
            outcome => decode_reply(&outcome),
        }
    }
}

#[test]
fn each_queued_call_is_examined() {
    for (call_count, lost_index) in [(1, 0), (700, 0), (700, 350), (700, 699), (700, 700)] {
        run_with_both_sdks(|cluster, _, changed| {
            cluster.call_command::<()>(SERVICE, Command::Pause);
            for index in 0..call_count {
                let id = if index == lost_index { 256 } else { 2 + index % 200 };
                cluster.submit_update("dev/caller", "send_one_way", (SERVICE, id));
            }
            cluster.run_rounds(10);
            assert_eq!(cluster.describe_service(SERVICE).queued_call_count, call_count);
            match cluster.run_deploy(SERVICE, changed) {
                outcome if lost_index < call_count => assert_conflict(outcome, "a queued call for `ship_order`"),
                outcome => decode_reply(&outcome),
            }
        });
    }
}

#[test]
fn suspended_invocation_refuses_only_an_upgrade_that_changes_what_it_may_write() {
    run_with_both_sdks(|cluster, unchanged, changed| {
        let payment = BTreeMap::from([("type", "Cheque")]);
        let suspended = cluster.submit_update(SERVICE, "pay_later", (payment, 0, 256, DELAY_MS));
        assert_conflict(cluster.run_deploy(SERVICE, changed), "a suspended invocation may still set a timer for");
        decode_reply::<()>(&cluster.run_deploy(SERVICE, unchanged));
        assert_conflict(cluster.run_deploy(SERVICE, changed), "`value` lacks the variant `Cheque`");
        cluster.wait_for_reply::<()>(suspended);
        assert_eq!(cluster.describe_service(SERVICE).timer_count, 1);
    });
}

#[test]
fn resumed_invocation_commits_only_what_the_deployed_module_reads() {
    for (variant, quantity, id, expected) in [
        ("Cash", 1, 255, None),
        ("Cheque", 1, 255, Some("`payments` would hold a value that the module cannot decode")),
        ("Cash", 0, 255, Some("`quantities` would hold a value that the module cannot decode")),
        ("Cash", 1, 256, Some("the timer for `ship_order` could not run")),
    ] {
        run_with_both_sdks(|cluster, _, changed| {
            let payment = BTreeMap::from([("type", variant)]);
            let suspended = cluster.submit_update(SERVICE, "pay_later", (payment, quantity, id, DELAY_MS));
            cluster.force_deploy(SERVICE, changed);
            let storage_bytes = cluster.describe_service(SERVICE).storage_bytes;
            let outcome = cluster.wait_for_outcome(suspended);
            if let Some(expected) = expected {
                assert_eq!(expect_failure(&outcome), (FailureReason::Aborted, true));
                assert!(format!("{outcome:?}").contains(expected), "{outcome:?} lacks {expected:?}");
            }
            assert_eq!(
                cluster.describe_service(SERVICE).storage_bytes == storage_bytes,
                expected.is_some(),
                "{outcome:?}"
            );
        });
    }
}

/// Uploads a module whose method `run` has one parameter of type `T` and the code `body`. `schedule` sets a timer for it.
fn upload_method<T: DeserializeOwned>(cluster: &mut Cluster, body: &str) -> Digest {
    upload_method_with_functions::<T>(cluster, body, "")
}

/// Uploads a module of [`upload_method`] that also has `ship_order`, and whose round trip changes every argument.
fn upload_converting_method<T: DeserializeOwned>(cluster: &mut Cluster) -> Digest {
    let functions = r#"(data (i32.const 4096) "\81\01") (func (export "ssc_update_ship_order"))
        (func (export "ssc_query___check_argument") (call $reply (i32.const 4096) (i32.const 2) (i32.const 0)))"#;
    upload_method_with_functions::<T>(cluster, "", functions)
}

fn upload_method_with_functions<T: DeserializeOwned>(cluster: &mut Cluster, body: &str, functions: &str) -> Digest {
    let mut schema = ssc_sdk::schema::Schema::default();
    schema.add_field::<T>("value", String::new(), Vec::new());
    let schema = encode_cbor(&schema);
    let (length, escaped) = (schema.len(), String::from_iter(schema.iter().map(|byte| format!("\\{byte:02x}"))));
    let text = format!(
        r#"(module
             (import "ssc" "set_timer" (func $set_timer (param i32 i32 i32 i32 i64) (result i32)))
             (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
             (import "ssc" "reply" (func $reply (param i32 i32 i32)))
             (memory (export "memory") 1) (data (i32.const 0) "run\f6{escaped}") {functions}
             (func (export "ssc_query___parameters") (call $reply (i32.const 4) (i32.const {length}) (i32.const 0)))
             (func (export "ssc_update_run") {body} (call $reply (i32.const 3) (i32.const 1) (i32.const 0)))
             (func (export "ssc_update_schedule")
               (drop (call $set_timer (i32.const 0) (i32.const 3) (i32.const 8192)
                 (call $get_argument (i32.const 8192) (i32.const 8192)) (i64.const {DELAY_MS})))
               (call $reply (i32.const 3) (i32.const 1) (i32.const 0))))"#
    );
    cluster.upload_module(wat::parse_str(text).unwrap().leak())
}

#[test]
fn rounded_argument_and_exhausted_fuel_refuse_the_upgrade() {
    let mut cluster = Cluster::new(1, build_limits());
    let old = upload_method::<Option<f64>>(&mut cluster, "");
    cluster.force_deploy(SERVICE, old);
    cluster.call_update::<()>(SERVICE, "schedule", (0.1,));
    let narrowed = upload_method::<f32>(&mut cluster, "");
    assert_conflict(cluster.run_deploy(SERVICE, narrowed), "would read its argument as another value");
    let endless = upload_method::<f64>(&mut cluster, "(loop (br 0))");
    assert_conflict(cluster.run_deploy(SERVICE, endless), "has run out of fuel");
    let required = upload_method::<f64>(&mut cluster, "");
    decode_reply::<()>(&cluster.run_deploy(SERVICE, required));
}

#[test]
fn only_the_arguments_of_standard_types_are_skipped() {
    let build_ids =
        |text: &str, name| Some(serde_json::json!({text: ssc_sdk::macro_support::compute_type_id(name, &[])}));
    let cluster = &mut Cluster::new(1, build_limits());
    for (type_text, old_ids, new_ids, is_skipped) in [
        ("PublicKey", build_ids("PublicKey", "Own"), build_ids("PublicKey", "Own"), false),
        ("Vec<Bytes>", build_ids("Bytes", "Bytes"), build_ids("Bytes", "Own"), false),
        ("Box<u8>", build_ids("Box<u8>", "Own"), build_ids("Box<u8>", "Box"), false),
        ("ServiceName", None, build_ids("ServiceName", "ServiceName"), false),
        ("PublicKey", build_ids("PublicKey", "PublicKey"), build_ids("PublicKey", "PublicKey"), true),
        ("ssc_sdk::Bytes", None, build_ids("Bytes", "Own"), true),
        ("Vec<[u8; 4]>", None, build_ids("Vec<[u8; 4]>", "Vec"), true),
    ] {
        let [old_section, new_section] = [old_ids, new_ids].map(|type_ids| {
            let method = serde_json::json!({"name": "run", "parameters": [{"name": "value", "type": type_text}]});
            let section = serde_json::json!({"methods": [method], "type_ids": type_ids});
            format!(r#"(@custom "ssc_interface" {:?})"#, section.to_string())
        });
        let old = upload_method_with_functions::<f64>(cluster, "", &old_section);
        let new = upload_method_with_functions::<f32>(cluster, "", &new_section);
        cluster.force_deploy(SERVICE, old);
        cluster.call_update::<()>(SERVICE, "schedule", (0.1,));
        match cluster.run_deploy(SERVICE, new) {
            outcome if is_skipped => decode_reply(&outcome),
            outcome => assert_conflict(outcome, "would read its argument as another value"),
        }
    }
}

#[test]
fn round_trip_that_runs_out_of_fuel_refuses_the_upgrade() {
    let mut cluster = Cluster::new(1, build_limits());
    let old = upload_method::<u64>(&mut cluster, "");
    cluster.force_deploy(SERVICE, old);
    cluster.call_update::<()>(SERVICE, "schedule", (1,));
    let functions = r#"(func (export "ssc_query___check_argument") (loop (br 0)))"#;
    let new = upload_method_with_functions::<serde_json::Value>(&mut cluster, "", functions);
    assert_conflict(cluster.run_deploy(SERVICE, new), "has run out of fuel");
}

#[test]
fn upgrade_is_refused_if_a_set_would_drop_stored_duplicates() {
    let mut schema = ssc_sdk::schema::Schema::default();
    schema.add_field::<Vec<u8>>("list/", String::new(), Vec::new());
    let escape_bytes = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("\\{byte:02x}")));
    let schema = encode_cbor(&schema);
    let mut cluster = Cluster::new(1, build_limits());
    // The modules stand for a list, a list without a struct field, and a set.
    let [old, lossy, set] = [0, 1, ssc_sdk::schema::DROPPED_DUPLICATES].map(|loss| {
        let losses = encode_cbor(&[loss]);
        let text = format!(
            r#"(module
                 (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
                 (import "ssc" "reply" (func $reply (param i32 i32 i32)))
                 (memory (export "memory") 1) (data (i32.const 0) "list/\82\01\01\f6")
                 (data (i32.const 16) "{}") (data (i32.const 32) "{}")
                 (func (export "ssc_query___check_values") (call $reply (i32.const 16) (i32.const {}) (i32.const 0)))
                 (func (export "ssc_query___schema") (call $reply (i32.const 32) (i32.const {}) (i32.const 0)))
                 (func (export "ssc_update_store")
                   (call $put (i32.const 0) (i32.const 5) (i32.const 5) (i32.const 3))
                   (call $reply (i32.const 8) (i32.const 1) (i32.const 0))))"#,
            escape_bytes(&losses),
            escape_bytes(&schema),
            losses.len(),
            schema.len()
        );
        cluster.upload_module(wat::parse_str(text).unwrap().leak())
    });
    cluster.force_deploy(SERVICE, old);
    cluster.call_update::<()>(SERVICE, "store", ());
    assert_conflict(cluster.run_deploy(SERVICE, set), "duplicates");
    decode_reply::<()>(&cluster.run_deploy(SERVICE, lossy));
}

#[test]
fn pending_timer_may_use_a_variant_alias_but_no_fallback_variant() {
    #[derive(serde::Deserialize)]
    enum Channel {
        #[serde(alias = "Mail")]
        Email,
        #[serde(other)]
        Unknown,
    }
    for variant in ["Mail", "Push"] {
        let mut cluster = Cluster::new(1, build_limits());
        let old = upload_method::<serde_json::Value>(&mut cluster, "");
        cluster.force_deploy(SERVICE, old);
        cluster.call_update::<()>(SERVICE, "schedule", (variant,));
        let new = upload_converting_method::<Channel>(&mut cluster);
        match cluster.run_deploy(SERVICE, new) {
            outcome if variant == "Mail" => decode_reply(&outcome),
            outcome => assert_conflict(outcome, "would read its argument as another value"),
        }
    }
}

#[test]
fn round_trip_aborts_a_resumed_invocation_only_if_both_modules_measure_an_opaque_parameter() {
    for (has_query, is_opaque) in [(false, true), (true, false), (false, false), (true, true)] {
        let mut cluster = Cluster::new(1, build_limits());
        let old = if has_query { ORDERS_V1 } else { remove_parameter_types(ORDERS_V1).leak() };
        cluster.deploy_services(&[SERVICE.into()], old, ());
        let payment = BTreeMap::from([("type", "Cash")]);
        let suspended = cluster.submit_update(SERVICE, "pay_later", (payment, 1, 1, DELAY_MS));
        let new = match is_opaque {
            true => upload_converting_method::<serde_json::Value>(&mut cluster),
            false => upload_converting_method::<u64>(&mut cluster),
        };
        cluster.force_deploy(SERVICE, new);
        match cluster.wait_for_outcome(suspended) {
            outcome if has_query && is_opaque => assert_eq!(expect_failure(&outcome), (FailureReason::Aborted, true)),
            outcome => decode_reply(&outcome),
        }
    }
}
