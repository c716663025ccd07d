//! The data that decodes, but whose meaning an upgrade may change: that of a port, and each `Encoded<T>`.

use serde_json::Value;

use super::guest::{build_constant_reencoder, build_reencoding_guest, build_slow_writer};
use super::*;

fn confirm_paths(upgrade: &Upgrade, paths: &[&str]) -> Command {
    Command::Upgrade(Upgrade {
        unchecked_fields: paths.iter().map(|path| path.to_string()).collect(),
        ..upgrade.clone()
    })
}

impl Fixture {
    fn upload_reencoder(&mut self, declarations: &str, max_item: u8) -> Upgrade {
        self.last_version += 1;
        let module = self.cluster.upload_module(build_reencoding_guest(declarations, self.last_version, max_item));
        Upgrade::new(module, Bytes::new())
    }
}

#[test]
fn port_shows_each_default_and_array_until_its_path_is_confirmed() {
    let item = "{tax: u8 = 0, note: ?u8, price: array {fee: u8, amount: u8}}";
    for root in ["items", "act"] {
        let mut fixture = Fixture::new("undeclared items: unit, act(): unit");
        let value = json!({"price": [100, 3]});
        fixture.run_script([if root == "act" { SetTimer(build_act(json!([value])), HOUR_MS) } else { Put(7, value) }]);
        let upgrade = fixture.upload_version(&format!("items: {item}, act(item: {item}, note: ?u8): unit"));
        let paths = [".tax", ".note", ""].map(|member| format!("{root}.Struct{member}"));
        let samples = [
            "lacks `Struct.tax`, which would read as 0",
            "`Struct.note`, which would read as null",
            "{ fee: 100, amount: 3 }",
        ];
        for (index, sample) in samples.into_iter().enumerate() {
            let others = paths.iter().map(String::as_str).filter(|path| *path != paths[index]);
            let outcome = fixture.run_command(confirm_paths(&upgrade, &Vec::from_iter(others.chain(["items"]))));
            assert_conflict(outcome.clone(), sample);
            assert_conflict(outcome, &format!("add `--unchecked-field {}`", paths[index]));
        }
        assert_conflict(fixture.run_command(Command::ForceDeploy(upgrade.clone())), samples[0]);
        decode_reply::<()>(&fixture.run_command(confirm_paths(&upgrade, &paths.each_ref().map(String::as_str))));
        fixture.finish_test();
    }
}

#[test]
fn port_needs_no_option_for_complete_values_but_sees_a_write_during_its_scan() {
    for (late_value, is_accepted) in [(json!({"tax": 1, "note": null}), true), (json!({"note": 1}), false)] {
        let mut fixture = Fixture::new("undeclared items: unit");
        fixture.put_values(1..2000, &json!({"tax": 19, "note": null}));
        let upgrade = fixture.upload_version("items: {tax: u8 = 0, note: ?u8}");
        let id = fixture.start_upgrade(&upgrade);
        fixture.run_script([Put(0, late_value)]);
        match fixture.cluster.wait_for_outcome(id) {
            outcome if is_accepted => decode_reply(&outcome),
            outcome => assert_conflict(outcome, "the value at the key 0x00000000 lacks `Struct.tax`"),
        }
        fixture.finish_test();
    }
}

#[test]
fn upgrade_refuses_an_encoded_item_that_it_changes_until_that_is_confirmed() {
    let declarations = "items: {id: dynamic, payments: list encoded}";
    let mut fixture = Fixture::new(declarations);
    fixture.put_values(0..2000, &json!({"id": 22, "payments": [1, 2]}));
    fixture.run_script([Put(1999, json!({"id": 22, "payments": [1, 9]}))]);
    let upgrade = fixture.upload_reencoder(declarations, 9);
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));

    let upgrade = fixture.upload_reencoder(declarations, 5);
    let outcome = fixture.run_command(Command::ForceDeploy(upgrade.clone()));
    assert_conflict(outcome, "in `items.Encoded`, the item 9 at the key 0x000007cf would read as 5");
    decode_reply::<()>(&fixture.run_command(confirm_paths(&upgrade, &["items.Encoded"])));

    // The deployed module already reads 9 as 5.
    let [same, other] = [5, 6].map(|max_item| fixture.upload_reencoder(declarations, max_item));
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(same.clone())));
    assert_conflict(fixture.run_command(Command::Upgrade(other)), "would read as 6");
    let identity = fixture.upload_reencoder(declarations, 9);
    assert_conflict(fixture.run_command(Command::Upgrade(identity)), "would read as 9 instead of 5");
    fixture.finish_test();
}

#[test]
fn encoded_item_needs_a_confirmation_if_either_module_omits_an_unknown_value() {
    let cause = format!("{} `Order.tax`", ssc_value::cbor::UNKNOWN_OMISSION_PREFIX);
    let build_module = |version, is_unknown| match is_unknown {
        true => build_constant_reencoder("items: encoded", version, Err(&cause)),
        false => build_reencoding_guest("items: encoded", version, 9),
    };
    for (is_old_unknown, is_new_unknown) in [(true, true), (true, false), (false, true)] {
        let mut fixture = Fixture::with_module(build_module(0, is_old_unknown));
        fixture.run_script([Put(0, json!(1))]);
        let upgrade = Upgrade::new(fixture.cluster.upload_module(build_module(1, is_new_unknown)), Bytes::new());
        assert_conflict(fixture.run_command(Command::Upgrade(upgrade.clone())), &format!("0x00000000 {cause}"));
        decode_reply::<()>(&fixture.run_command(confirm_paths(&upgrade, &["items.Encoded"])));
    }
}

#[test]
fn split_or_merged_item_must_read_as_it_is_stored() {
    let stored = json!([{"amount": 100}]);
    let build_module = |is_split, version, order: &Value| match is_split {
        true => build_constant_reencoder("items: list encoded", version, Ok(order.clone())),
        false => build_constant_reencoder("items: encoded", version, Ok(json!([order]))),
    };
    for (was_split, has_default) in [(false, false), (false, true), (true, false), (true, true)] {
        let old_order = if has_default { json!({"amount": 100, "tax": 19}) } else { stored[0].clone() };
        let mut fixture = Fixture::with_module(build_module(was_split, 0, &old_order));
        fixture.run_script([Put(0, stored.clone())]);
        let module = fixture.cluster.upload_module(build_module(!was_split, 1, &json!({"amount": 100, "tax": null})));
        match fixture.run_command(Command::Upgrade(Upgrade::new(module, Bytes::new()))) {
            outcome if has_default => assert_conflict(outcome, ": 19}"),
            outcome => decode_reply(&outcome),
        }
    }
}

#[test]
fn item_on_which_the_deployed_module_fails_needs_a_confirmation() {
    let mut fixture = Fixture::with_module(build_reencoding_guest("items: encoded", 0, 5));
    fixture.run_script([Put(0, json!(23))]);
    let module = fixture.cluster.upload_module(build_constant_reencoder("items: encoded", 1, Ok(json!(23))));
    let upgrade = Upgrade::new(module, Bytes::new());
    assert_conflict(fixture.run_command(Command::Upgrade(upgrade.clone())), "makes the deployed module fail");
    decode_reply::<()>(&fixture.run_command(confirm_paths(&upgrade, &["items.Encoded"])));
}

#[test]
fn encoded_item_does_not_lose_a_declared_default_or_hide_in_another_container() {
    let mut fixture = Fixture::new("items: {tax: u8 = 19}");
    fixture.run_script([Put(0, json!({}))]);
    let upgrade = Upgrade::new(fixture.cluster.upload_module(build_slow_writer("items: encoded", 1)), Bytes::new());
    assert_conflict(fixture.run_command(Command::Upgrade(upgrade.clone())), "whose declared default no longer applies");
    fixture.run_script([Put(0, json!({"tax": 19}))]);
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));

    let mut fixture = Fixture::new("items: (u8, encoded)");
    fixture.run_script([Put(0, json!([1, {}]))]);
    assert_incompatible(fixture.run_upgrade("items: array {id: u8, order: {tax: u8 = 0}}"), "`value` is written as");
}

#[test]
fn upgrade_refuses_an_encoded_item_that_is_written_during_its_scan_or_makes_the_module_fail() {
    for (late_item, expected) in
        [(9, "the item 9 at the key 0x00000000 would read as 5"), (23, "makes the module fail")]
    {
        let mut fixture = Fixture::new("items: encoded");
        fixture.put_values(1..2000, &json!(1));
        let upgrade = fixture.upload_reencoder("items: encoded", 5);
        let id = fixture.start_upgrade(&upgrade);
        fixture.run_script([Put(0, json!(late_item))]);
        assert_conflict(fixture.cluster.wait_for_outcome(id), expected);
        fixture.finish_test();
    }
}

#[test]
fn declared_type_for_an_encoded_item_shows_its_defaults_and_arrays() {
    let new = "items: {order: {tax: u8 = 0, split: array {fee: u8, amount: u8}}, note: ?u8}";
    for (old, is_encoded) in
        [("{order: encoded}", true), ("{order: dynamic} version_4", true), ("{order: dynamic}", false)]
    {
        let mut fixture = Fixture::new(&format!("items: {old}"));
        fixture.run_script([Put(0, json!({"order": {"split": [100, 3]}}))]);
        let (upgrade, paths) = (fixture.upload_version(new), ["items.Struct.tax", "items.Struct"]);
        if is_encoded {
            assert_conflict(
                fixture.run_command(confirm_paths(&upgrade, &paths[1..])),
                "lacks `Struct.tax`, which would read as 0",
            );
            assert_conflict(fixture.run_command(confirm_paths(&upgrade, &paths[..1])), "{ fee: 100, amount: 3 }");
        }
        decode_reply::<()>(&fixture.run_command(confirm_paths(&upgrade, if is_encoded { &paths } else { &[] })));
    }
}

#[test]
fn first_rebuild_refuses_an_encoded_item_that_no_update_can_rewrite() {
    for (old, item_bytes, is_refused) in
        [("dynamic version_4", 40_000, true), ("dynamic version_4", 20_000, false), ("encoded", 40_000, false)]
    {
        let mut fixture = Fixture::new(&format!("items: {old}"));
        fixture.run_script([Put(0, json!("x".repeat(item_bytes)))]);
        let upgrade = Upgrade::new(fixture.cluster.upload_module(build_slow_writer("items: encoded", 1)), Bytes::new());
        if is_refused {
            for paths in [&[][..], &["items.Encoded"]] {
                let outcome = fixture.run_command(confirm_paths(&upgrade, paths));
                assert_conflict(outcome, "has 40003 bytes, which no update has the fuel");
            }
        }
        let paths: &[_] = if is_refused { &["items.Encoded.size"] } else { &[] };
        decode_reply::<()>(&fixture.run_command(confirm_paths(&upgrade, paths)));
    }
}

const ENCODED_METHODS: &str = "act(id: u8, orders: list encoded): unit";

#[test]
fn upgrade_refuses_an_encoded_item_of_own_work_exactly_if_it_changes_that() {
    use rand::{Rng, SeedableRng};
    for seed in read_seeds(24) {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::with_module(build_reencoding_guest(ENCODED_METHODS, 0, 9));
        let (upgrade, service) = (fixture.upload_reencoder(ENCODED_METHODS, 5), fixture.service.clone());
        let (is_timer, is_changed) = (seed % 2 == 0, seed % 4 < 2);
        let mut items = Vec::from_iter((0..random.random_range(1..300)).map(|_| vec![random.random_range(0..6); 20]));
        let index = random.random_range(0..items.len());
        items[index][random.random_range(0..20)] = if is_changed { 9 } else { 5 };
        let work = items.iter().map(|items| match build_act(json!([22, items])) {
            timer if is_timer => SetTimer(timer, HOUR_MS),
            call => Send(service.clone(), call),
        });
        fixture.submit_script([Sleep(HOUR_MS)].into_iter().chain(work));
        decode_reply::<()>(&fixture.run_command(Command::Pause));
        fixture.skip_hour();
        fixture.cluster.run_rounds(3);
        // Another service can send the same item after the upgrade.
        fixture.send_calls(1, [build_act(json!([22, [8]]))]);
        fixture.cluster.run_rounds(5);
        if is_changed {
            let outcome = fixture.run_command(Command::ForceDeploy(upgrade.clone()));
            assert_conflict(outcome, "in `act.Encoded`, the item 9 of a pending argument would read as 5 instead of 9");
        }
        let paths: &[_] = if is_changed { &["act.Encoded"] } else { &[] };
        decode_reply::<()>(&fixture.run_command(confirm_paths(&upgrade, paths)));
        decode_reply::<()>(&fixture.run_command(Command::Resume));
        fixture.cluster.verify_replay(seed);
    }
}

#[test]
fn upgrade_sees_the_encoded_item_of_a_timer_that_is_set_during_its_scan() {
    let mut fixture = Fixture::with_module(build_reencoding_guest(ENCODED_METHODS, 0, 9));
    fixture.run_script((0..500).map(|_| SetTimer(build_act(json!([0, vec![1; 20]])), HOUR_MS)));
    let upgrade = fixture.upload_reencoder(ENCODED_METHODS, 5);
    let id = fixture.start_upgrade(&upgrade);
    fixture.run_script([SetTimer(build_act(json!([0, [9]])), 2 * HOUR_MS)]);
    assert_conflict(fixture.cluster.wait_for_outcome(id), "the item 9 of a pending argument would read as 5");
}

#[test]
fn upgrade_neither_holds_nor_misses_the_own_calls_of_a_busy_service() {
    for is_changed in [false, true] {
        let mut fixture = Fixture::with_module(build_reencoding_guest(ENCODED_METHODS, 0, 9));
        let (upgrade, service) = (fixture.upload_reencoder(ENCODED_METHODS, 5), fixture.service.clone());
        // The timers take several steps. Each script sends more items than one step reviews.
        fixture.run_script((0..500).map(|_| SetTimer(build_act(json!([0, vec![1; 20]])), HOUR_MS)));
        let build_calls = |last_item: u8| {
            let items = (0..200).map(move |index| vec![if index == 199 { last_item } else { 1 }; 20]);
            items.map(|items| Send(service.clone(), build_act(json!([0, items]))))
        };
        let id = fixture.start_upgrade(&upgrade);
        for round in 0..30 {
            fixture.submit_script(build_calls(if is_changed && round == 0 { 9 } else { 1 }));
            fixture.cluster.run_rounds(1);
        }
        assert!(fixture.cluster.outcomes.contains_key(&id), "the upgrade does not end while the service sends calls");
        let outcome = fixture.cluster.wait_for_outcome(id);
        if is_changed {
            assert_conflict(outcome, "the item 9 of a pending argument would read as 5");
        } else {
            decode_reply::<()>(&outcome);
        }
    }
}

/// Upgrades a service to the same `declarations` while `send_calls` runs in each round. Asserts that the upgrade holds no call.
fn assert_calls_run_during_upgrade(declarations: &str, send_calls: impl Fn(&mut Fixture)) {
    /// A call from the other group starts within this many rounds, unless it is held.
    const TRANSIT_ROUND_COUNT: usize = 2;
    const MAX_ROUND_COUNT: usize = 1000;
    let mut fixture = Fixture::with_module(build_reencoding_guest(declarations, 0, 9));
    let upgrade = fixture.upload_reencoder(declarations, 9);
    fixture.run_script((0..500).map(|_| SetTimer(build_act(json!([0, vec![1; 20]])), HOUR_MS)));
    send_calls(&mut fixture);
    let id = fixture.start_upgrade(&upgrade);
    let end_round = (0..MAX_ROUND_COUNT).position(|round| {
        send_calls(&mut fixture);
        fixture.send_calls(1, [build_script([Trace(round as u32)])]);
        fixture.cluster.run_rounds(1);
        fixture.cluster.outcomes.contains_key(&id)
    });
    fixture.cluster.wait_for_reply::<()>(id);
    let early_count = fixture.read_trace().iter().filter(|(_, version)| *version == 0).count();
    let late_count = end_round.map_or(MAX_ROUND_COUNT, |round| round + 1) - early_count;
    assert!(late_count <= TRANSIT_ROUND_COUNT, "the upgrade has held the calls of {late_count} rounds");
}

/// Lets the service send more items to itself than one step reviews.
fn send_own_calls(fixture: &mut Fixture) {
    for _ in 0..10 {
        fixture.submit_script(vec![Send(fixture.service.clone(), build_act(json!([0, vec![1; 20]]))); 200]);
    }
}

fn send_foreign_calls(fixture: &mut Fixture, call_count: usize) {
    for _ in 0..call_count / 100 {
        fixture.send_calls(0, vec![build_act(json!([0, [1]])); 100]);
    }
}

#[test]
fn upgrade_holds_no_call_for_own_calls_without_a_deadline_or_few_other_calls() {
    assert_calls_run_during_upgrade(ENCODED_METHODS, send_own_calls);
    assert_calls_run_during_upgrade(ENCODED_METHODS, |fixture| send_foreign_calls(fixture, 100));
}

/// An expected failure of quill-1. Such a call can expire before an earlier one starts, so it does not end the review.
#[test]
#[should_panic(expected = "the upgrade has held the calls")]
fn upgrade_holds_no_own_call_with_a_start_deadline() {
    assert_calls_run_during_upgrade(&format!("{ENCODED_METHODS} with_deadlines"), send_own_calls);
}

/// An expected failure of quill-1. The calls of all services of a group share a lane, which the scan reads to find the own ones.
#[test]
#[should_panic(expected = "the upgrade has held the calls")]
fn upgrade_holds_no_call_if_other_services_fill_the_queue() {
    assert_calls_run_during_upgrade(ENCODED_METHODS, |fixture| send_foreign_calls(fixture, 2000));
}

#[test]
fn path_of_a_storage_field_does_not_confirm_a_method_with_its_name() {
    let declarations = &format!("act: encoded, {ENCODED_METHODS}");
    let mut fixture = Fixture::with_module(build_reencoding_guest(declarations, 0, 9));
    fixture.run_script([SetTimer(build_act(json!([0, [9]])), HOUR_MS)]);
    let upgrade = fixture.upload_reencoder(declarations, 5);
    let outcome = fixture.run_command(confirm_paths(&upgrade, &["act.Encoded"]));
    assert_conflict(outcome, "in `act.argument.Encoded`, the item 9 of a pending argument");
    decode_reply::<()>(&fixture.run_command(confirm_paths(&upgrade, &["act.argument.Encoded"])));
}

#[test]
fn pending_argument_keeps_its_defaults_if_a_parameter_becomes_or_stops_being_encoded() {
    let (declared, encoded) = ("act(order: {tax: u8 = 19}): unit", "act(order: encoded): unit");
    for (old, new, path) in [(declared, encoded, "act.Encoded"), (encoded, declared, "act.Struct.tax")] {
        let mut fixture = Fixture::with_module(build_slow_writer(old, 0));
        fixture.run_script([SetTimer(build_act(json!([{}])), HOUR_MS)]);
        let module = fixture.cluster.upload_module(build_slow_writer(new, 1));
        let upgrade = allow_break(Upgrade::new(module, Bytes::new()));
        assert_conflict(
            fixture.run_command(Command::Upgrade(upgrade.clone())),
            &format!("add `--unchecked-field {path}`"),
        );
        decode_reply::<()>(&fixture.run_command(confirm_paths(&upgrade, &[path])));
    }
}

/// An expected failure of flint-5. No check of the present items decides how both modules read a later one.
#[test]
#[should_panic(expected = "the upgrade has changed a later item")]
fn upgrade_waits_for_an_invocation_that_writes_an_encoded_item_which_it_changes() {
    let mut fixture = Fixture::with_module(build_reencoding_guest("items: encoded", 0, 9));
    fixture.submit_script([Sleep(HOUR_MS), Put(0, json!(9))]);
    let upgrade = fixture.upload_reencoder("items: encoded", 5);
    let outcome = fixture.run_command(Command::Upgrade(upgrade));
    assert!(
        matches!(outcome, RequestOutcome::Completed(CallOutcome::Rejected(_))),
        "the upgrade has changed a later item"
    );
}

/// An expected failure of flint-5. No module that can still run has the hidden type, which may have omitted a `None` too.
#[test]
#[should_panic(expected = "the hidden item has lost its default")]
fn hidden_encoded_item_keeps_its_omitted_default_if_it_is_declared_again() {
    let mut fixture = Fixture::new("others: u8");
    let [original, changed] = [(1, json!({"tax": 19})), (2, json!({}))].map(|(version, reencoding)| {
        let module = build_constant_reencoder("others: u8, items: encoded", version, Ok(reencoding));
        Command::Upgrade(Upgrade::new(fixture.cluster.upload_module(module), Bytes::new()))
    });
    decode_reply::<()>(&fixture.run_command(original));
    fixture.run_script([Put(0, json!({}))]);
    assert_conflict(fixture.run_command(changed.clone()), "would read as {} instead of");
    decode_reply::<()>(&fixture.run_undo());
    let outcome = fixture.run_command(changed);
    assert!(
        matches!(outcome, RequestOutcome::Completed(CallOutcome::Rejected(_))),
        "the hidden item has lost its default"
    );
}

/// The expected failure of dowel-6. The SDK of version 4 describes an `Encoded<T>` as `Dynamic`, and cannot re-encode it.
#[test]
#[should_panic(expected = "the item 9 at the key 0x00000000 would read as 5")]
fn first_rebuild_accepts_an_encoded_item_that_the_deployed_module_reads_alike() {
    let mut fixture = Fixture::with_module(build_reencoding_guest("items: dynamic", 0, 5));
    fixture.run_script([Put(0, json!(9))]);
    let upgrade = fixture.upload_reencoder("items: encoded", 5);
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
}
