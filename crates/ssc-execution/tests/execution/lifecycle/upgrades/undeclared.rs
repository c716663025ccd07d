//! Upgrades from and to the modules of earlier SDKs.

use super::*;

fn skip_check(upgrade: Upgrade) -> Upgrade {
    Upgrade { unchecked_fields: vec!["items".into()], ..upgrade }
}

#[test]
fn first_declared_module_must_read_every_member_of_every_value_and_argument() {
    let item = "{a: u8, status: enum {A, *}, removed: ?dynamic, *}";
    let cases = [
        (json!({"a": 1, "status": "A", "removed": [1]}), None),
        (json!({"a": 1, "status": "A", "alias": 1}), Some("unknown field `alias`")),
        (json!({"a": 1, "status": "Alias"}), Some("unknown variant `Alias`")),
    ];
    for (value, expected) in cases {
        for operation in [Put(0, value.clone()), SetTimer(build_act(json!([value])), HOUR_MS)] {
            let mut fixture = Fixture::new("undeclared items: unit, act(): unit");
            fixture.submit_script([Sleep(500), operation]);
            let upgrade = fixture.upload_version(&format!("items: {item}, act(item: {item}): unit"));
            match (fixture.run_command(upgrade.into_command(expected.is_some())), expected) {
                (outcome, Some(expected)) => assert!(format!("{outcome:?}").contains(expected), "{outcome:?}"),
                (outcome, None) => decode_reply(&outcome),
            }
        }
    }
    assert_conflict(Fixture::new("undeclared act(): unit").run_upgrade(""), "lacks the method `act`");
}

#[test]
fn catch_all_variant_becomes_a_slot_in_storage_but_not_in_a_pending_argument() {
    let mut fixture = Fixture::new("undeclared items: unit, act(): unit");
    fixture.run_script([Put(0, json!("Unknown")), SetTimer(build_act(json!(["Unknown"])), HOUR_MS)]);
    let command = Command::Upgrade(fixture.upload_version("items: enum {A, *}, act(status: enum {A, *}): unit"));
    assert_conflict(fixture.run_command(command.clone()), "has the unknown variant `Unknown`");
    fixture.skip_hour();
    fixture.cluster.drain_work();
    decode_reply::<()>(&fixture.run_command(command));
}

#[test]
fn refusal_of_the_first_declared_module_has_a_readable_key_and_the_remedy() {
    let mut fixture = Fixture::new("undeclared items[String id]: unit");
    fixture.run_script([Put(u32::from_be_bytes(*b"jo\0\0"), json!({"removed": 1}))]);
    let outcome = fixture.run_upgrade("items[String id]: {*}");
    assert_incompatible(outcome.clone(), "at the key 0x6a6f0000 (jo..)");
    assert_incompatible(outcome, "Option<Dynamic>");
}

#[test]
fn unchecked_field_waives_the_drain_of_an_undeclared_module_but_not_the_scan() {
    let mut fixture = Fixture::new("undeclared items: unit");
    fixture.submit_script([Put(0, json!(256)), Sleep(HOUR_MS), Trace(0)]);
    let narrow = Command::Upgrade(skip_check(fixture.upload_version("items: u8")));
    assert_incompatible(fixture.run_command(narrow.clone()), "the integer 256");
    for _ in 0..2 {
        let upgrade = fixture.upload_version("items: u16");
        assert_conflict(fixture.run_command(Command::ForceDeploy(upgrade.clone())), "`--unchecked-field items`");
        decode_reply::<()>(&fixture.run_command(Command::Upgrade(skip_check(upgrade))));
    }
    fixture.skip_hour();
    assert_eq!(fixture.read_trace(), [(0, 0)]);
    assert_eq!(expect_rejection(&fixture.run_command(narrow)), RejectionReason::InvalidRequest);
    fixture.finish_test();
}

#[test]
fn upgrade_to_an_undeclared_module_needs_an_option_for_data_and_one_for_work() {
    for old in ["items: u8", "undeclared items: unit"] {
        let mut fixture = Fixture::new(old);
        fixture.run_script([Put(0, json!(1)), SetTimer(build_script([]), HOUR_MS)]);
        let [upgrade, rekeyed] =
            ["undeclared items: unit", "undeclared items[u64 id]: unit"].map(|new| fixture.upload_version(new));
        assert_conflict(
            fixture.run_command(Command::Upgrade(upgrade.clone())),
            "`ssc deploy --force --unchecked-field items`",
        );
        assert_conflict(
            fixture.run_command(Command::ForceDeploy(upgrade.clone())),
            "`ssc deploy --unchecked-field items`",
        );
        assert_incompatible(fixture.run_command(Command::ForceDeploy(skip_check(rekeyed))), "another key type");
        decode_reply::<()>(&fixture.run_command(Command::ForceDeploy(skip_check(upgrade))));
    }
}

/// Returns a service with `act(settlement: Settlement, price: Price) -> Result<Receipt, String>`, of the SDK of version 3 or else 2.
fn build_ledger(has_traced_types: bool) -> Fixture {
    let build_fields = |fields: [(&str, &str); 2]| fields.map(|(name, text)| json!({"name": name, "type": text}));
    let mut definitions = vec![
        json!({"name": "Price", "shape": {"tuple_struct": build_fields([("amount", "u8"), ("fee", "u8")])}}),
        json!({"name": "Receipt", "shape": {"struct": build_fields([("debt", "Option<u8>"), ("other", "Undescribed")])}}),
    ];
    let fields = json!([{"names": ["refundAmount"], "node": 1, "is_required": false}]);
    let mut traced_types = vec![
        json!([{"Struct": [fields, false]}, {"Option": 2}, {"Unsigned": 8}]),
        json!([{"Tuple": [1, 1]}, {"Unsigned": 8}]),
    ];
    if !has_traced_types {
        traced_types.clear();
        definitions
            .push(json!({"name": "Settlement", "shape": {"struct": [{"name": "refundAmount", "type": "Option<u8>"}]}}));
    }
    let signature = (&[("settlement", "Settlement"), ("price", "crate::Price")][..], "Result<Receipt, String>");
    Fixture::with_module(build_described_guest(signature, &definitions, &traced_types))
}

const PORTED_LEDGER: &str = "act(settlement: {refundAmount: ?u8, *}, price: array {amount: u8, fee: u8}): \
                             enum {Ok: {debt: ?u8, other: list text}, Err: text}";

#[test]
fn port_must_keep_the_interface_that_the_undeclared_module_shows() {
    let changes = [
        ("refundAmount", "refund_amount", "`argument.settlement` has `refundAmount`, which is not read"),
        ("amount: u8, fee: u8", "fee: u8, amount: u8", "`argument.price` has `fee` at index 1"),
        ("price: array", "cost: array", "lacks `cost`"),
        ("debt", "amount_due", "`reply.Ok` lacks `debt`"),
        ("Err: text", "Err: u8", "`reply.Err` is written as u8"),
        ("act(", "other(", "lacks the update `act`"),
    ];
    for has_traced_types in [true, false] {
        let mut fixture = build_ledger(has_traced_types);
        for (part, replacement, expected) in changes {
            assert_conflict(fixture.run_upgrade(&PORTED_LEDGER.replace(part, replacement)), expected);
        }
        decode_reply::<()>(&fixture.run_upgrade(PORTED_LEDGER));
    }
}

#[test]
fn port_that_breaks_the_interface_truncates_and_permutes_no_argument() {
    let (mut fixture, call) = (build_ledger(true), build_act(json!([{"refundAmount": 30}, [100, 3]])));
    let swapped =
        allow_break(fixture.upload_version(&PORTED_LEDGER.replace("amount: u8, fee: u8", "fee: u8, amount: u8")));
    fixture.run_script([SetTimer(call.clone(), HOUR_MS)]);
    assert_conflict(fixture.run_command(Command::Upgrade(swapped)), "has the index of the field `amount`");
    fixture.skip_hour();
    fixture.cluster.drain_work();
    let renamed = allow_break(fixture.upload_version(&PORTED_LEDGER.replace("refundAmount", "refund_amount")));
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(renamed)));
    let id = fixture.submit_invocation(&fixture.service.clone(), call);
    assert_eq!(expect_rejection(&fixture.cluster.wait_for_outcome(id)), RejectionReason::InvalidRequest);
}
