//! The result of each kind of change.

use super::*;

#[test]
fn compatible_change_is_deployed_undone_and_repeated_while_invocations_sleep_for_an_hour() {
    let cases = [
        ("items: {a: u8, b: u8}", "items: {b: u8, a: u8}", json!({"a": 1, "b": 2})),
        ("items: {a: u8, *}", "items: {a: u8, *}, others: {a: u8, *}", json!({"a": 1})),
        ("items: {a: u8, *}", "items: {a: u8, b: ?text, c: u8 = 5, *}", json!({"a": 1, "b": "new", "c": 6})),
        ("items: {a: {x: u8, *} = {x 1}, *}", "items: {a: {x: u8, y: u8 = 5, *} = {x 1, y 5}, *}", json!({})),
        ("items: list enum {A, *}", "items: list enum {A, B: {c: u8}, *}", json!(["A", {"B": {"c": 1}}])),
        (
            "items: {*}, act(item: {*}): enum {A, *}",
            "items: {b: ?u8, *}, act(item: {b: ?u8, *}): enum {A, B, *}",
            json!({"b": 1}),
        ),
    ];
    for (old, new, new_value) in cases {
        let mut fixture = Fixture::new(old);
        let upgrade = Command::Upgrade(fixture.upload_version(new));
        let undo = Command::Undo { upgrade: Upgrade::new(fixture.first_module, Bytes::new()), is_forced: false };
        for (index, command) in (0..).zip([upgrade.clone(), undo, upgrade]) {
            fixture.submit_script([Sleep(HOUR_MS), Trace(index)]);
            fixture.cluster.run_rounds(2);
            let id = fixture.submit_command(command);
            fixture.cluster.run_rounds(1);
            assert!(fixture.cluster.outcomes.contains_key(&id), "{new} takes several blocks");
            fixture.cluster.wait_for_reply::<()>(id);
            fixture.put_values(0..2000, &new_value);
        }
        fixture.skip_hour();
        assert_eq!(fixture.read_trace(), [(0, 0), (1, 1), (2, 0)], "{new}");
        fixture.finish_test();
    }
}

#[test]
fn change_that_a_suspended_module_cannot_share_needs_a_drain_even_with_force() {
    let cases = [
        ("u8", "u16", json!(1), "is written as u16 and read as u8"),
        ("u16", "u8", json!(1), "is written as u16 and read as u8"),
        ("f32", "f64", json!(0.5), "is written as f64 and read as f32"),
        ("u8", "?u8", json!(1), "is written as an Option"),
        ("{a: u8}", "{a: ?u8}", json!({"a": 1}), "may lack `a`, which has no default"),
        ("set u8", "list u8", json!([1]), "is written as a list and read as a set"),
        ("set {a: u8}", "set {a: u8, b: ?u8}", json!([{"a": 1}]), "has `b`, which is not read"),
        ("{a: {b: u8}}", "{a: {b: u8, c: ?u8}}", json!({"a": {"b": 1}}), "`value.a` has `c`, which is not read"),
        ("array {a: u8}", "array {a: u8, b: ?u8}", json!([1]), "has `b`, which is not read"),
        ("enum {A}", "enum {A, B}", json!("A"), "has the variant `B`"),
        ("{a: u8, b: u8, *}", "{a: u8, *}", json!({"a": 1, "b": 2}), "lacks `b`, which has no default"),
        ("{a: u8 = 1}", "{a: u8 = 2}", json!({"a": 1}), "changes the default of `a`"),
        ("{a: {x: u8, *} = {x 1}}", "{a: {x: u8, *} = {x 2}}", json!({"a": {"x": 1}}), "changes the default of `a`"),
        ("{a: {*} = {}}", "{a: {y: u8 = 5, *} = {y 6}}", json!({"a": {}}), "changes the default of `a`"),
        ("{a: {y: u8 = 5, *} = {y 6}}", "{a: {*} = {}}", json!({"a": {}}), "changes the default of `a`"),
        ("dynamic", "{a: ?u8}", json!({"a": 1}), "is written as Dynamic"),
    ];
    for (old, new, value, expected) in cases {
        let mut fixture = Fixture::new(&format!("items: {old}"));
        let sleeper = fixture.submit_script([Sleep(HOUR_MS), Put(0, value)]);
        let command = Command::ForceDeploy(fixture.upload_version(&format!("items: {new}")));
        let outcome = fixture.run_command(command.clone());
        assert_conflict(outcome.clone(), " in `run_async`)");
        assert_conflict(outcome, expected);
        fixture.skip_hour();
        fixture.cluster.wait_for_reply::<()>(sleeper);
        decode_reply::<()>(&fixture.run_command(command));
    }
}

#[test]
fn change_is_refused_exactly_while_a_stored_value_does_not_fit() {
    let cases = [
        ("u16", "u8", json!(255), json!(256), "`value` is the integer 256; expected u8"),
        ("i8", "u8", json!(0), json!(-1), "the integer -1"),
        ("f64", "f32", json!(0.5), json!(0.1), "the float 0.1; expected f32"),
        ("u64", "f64", json!(1u64 << 53), json!((1u64 << 53) + 1), "expected f64"),
        ("?u8", "u8", json!(1), json!(null), "is null"),
        ("list u8", "(u8, u8)", json!([1, 2]), json!([1, 2, 3]), "more than 2 elements"),
        ("list text", "set text", json!(["a", "A"]), json!(["a", "b", "a"]), "duplicate at index 2"),
        ("list list u8", "set set u8", json!([[1, 2], [1]]), json!([[1, 2], [2, 1]]), "duplicate at index 1"),
        ("list {a: u8 = 1}", "set {a: u8 = 1}", json!([{}, {"a": 0}]), json!([{}, {"a": 1}]), "duplicate at index 1"),
        ("enum {A, B: u8}", "enum {A}", json!("A"), json!({"B": 1}), "unknown variant `B`"),
        ("map text u8", "map enum {A} u8", json!({"A": 1}), json!({"A": 1, "B": 1}), "`value.keys[1]`"),
        ("{a: u8, b: ?u8}", "{a: u8}", json!({"a": 1, "b": null}), json!({"a": 1, "b": 0}), "unknown field `b`"),
        (
            "{a: list {b: ?u8}}",
            "{a: list {b: u8}}",
            json!({"a": []}),
            json!({"a": [{"b": 1}, {}]}),
            "`value.a[1].b` is absent",
        ),
        ("{a: u8 = 1}", "{a: u8 = 2}", json!({"a": 1}), json!({}), "its default changes"),
        ("{a: {y: u8 = 5, *} = {y 6}}", "{a: {*} = {}}", json!({"a": {}}), json!({}), "its default changes"),
        (
            "{a: {x: u8, y: u8} = {x 1 y 6}}",
            "{a: {x: u8} = {x 1}}",
            json!({"a": {"x": 1}}),
            json!({}),
            "its default changes",
        ),
        ("{a: ?u8}", "{a: u8 = 0}", json!({"a": 1}), json!({"a": null}), "its default changes"),
        (
            "?array {a: u8, b: u8}",
            "?array {b: u8, a: u8}",
            json!(null),
            json!([1, 2]),
            "`value.b` has the index of the field `a`",
        ),
    ];
    for (old, new, valid_value, invalid_value, expected) in cases {
        let mut fixture = Fixture::new(&format!("items: {old}"));
        fixture.run_script([Put(0, valid_value), Put(0x1234, invalid_value)]);
        let upgrade = fixture.upload_version(&format!("items: {new}"));
        let undo = Command::Undo { upgrade: upgrade.clone(), is_forced: true };
        assert_incompatible(fixture.run_command(Command::ForceDeploy(upgrade.clone())), expected);
        assert_incompatible(fixture.run_command(undo), "the storage field `items`: at the key 0x00001234");
        fixture.run_script([Delete(0x1234)]);
        decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
    }
}

#[test]
fn changed_container_kind_cannot_hide_a_change_of_its_contents() {
    // Two containers of `T` that share an encoding, and whether it is an array.
    let containers = [
        ("(T, T)", "array {a: T, b: T}", true),
        ("list T", "array {a: T, b: T}", true),
        ("map text T", "{a: T}", false),
        ("map text T", "enum {a: T}", false),
        ("{a: T}", "map text T", false),
        ("enum {a: T}", "map text T", false),
    ];
    let contents = [
        ("array {amount: u8, fee: u8}", "array {fee: u8, amount: u8}", json!([100, 3])),
        ("{fee: u8 = 3}", "{fee: u8 = 50}", json!({})),
    ];
    for (old, new, is_array) in containers {
        for (old_content, new_content, content) in &contents {
            let mut fixture = Fixture::new(&format!("items: {}", old.replace('T', old_content)));
            fixture.run_script([Put(0, if is_array { json!([content, content]) } else { json!({"a": content}) })]);
            let upgrade = fixture.upload_version(&format!("items: {}", new.replace('T', new_content)));
            assert_incompatible(fixture.run_command(Command::ForceDeploy(upgrade)), "`value` is written as");
        }
    }
    for (new, value) in [("list u8", json!([100])), ("(u8, ?u8)", json!([100, null]))] {
        let mut fixture = Fixture::new("items: array {amount: u8, fee: u8 = 3}");
        fixture.run_script([Put(0, value)]);
        assert_incompatible(fixture.run_upgrade(&format!("items: {new}")), "`value` is written as");
    }
    for (old, new, value) in [
        ("(u8, u8)", "array {a: u8, b: u8}", json!([1, 2])),
        ("array {a: u8, b: u8}", "(u8, u8)", json!([1, 2])),
        ("map text u8", "{a: u8}", json!({"a": 1})),
    ] {
        let mut fixture = Fixture::new(&format!("items: {old}"));
        fixture.run_script([Put(0, value)]);
        decode_reply::<()>(&fixture.run_upgrade(&format!("items: {new}")));
    }
}

#[test]
fn hiding_a_member_or_a_storage_field_needs_force_and_keeps_the_data_typed() {
    let cases = [
        ("items: {a: u16, c: ?u16, *}", "does not read `b` in the storage field `items`"),
        ("items: {a: u8, *}", "does not read `b` in the storage field `items`"),
        ("others: u8", "lacks the storage field `items`"),
    ];
    for (hiding, expected) in cases {
        let mut fixture = Fixture::new("items: {a: u16, b: ?u16, *}");
        fixture.run_script([Put(0, json!({"a": 1, "b": 300}))]);
        let upgrade = fixture.upload_version(hiding);
        assert_conflict(fixture.run_command(Command::Upgrade(upgrade.clone())), expected);
        decode_reply::<()>(&fixture.run_command(Command::ForceDeploy(upgrade)));
        fixture.cluster.move_service(&fixture.service, 1);
        let (snapshot, pages) = export::export_pages(&mut fixture.cluster, &fixture.service);
        let plan = export::build_plan(&snapshot, &pages, false);
        fixture.service = "dev/copy".into();
        fixture.run_command(Command::StartImport(plan.clone()));
        (0..pages.len()).for_each(|index| decode_reply(&fixture.run_command(export::build_page(&plan, &pages, index))));
        decode_reply::<()>(&fixture.run_command(export::build_finish(&plan)));
        assert_incompatible(fixture.run_upgrade("items: {a: u16, b: ?u8, c: ?u16, *}"), "`value.b` is the integer 300");
        assert_incompatible(fixture.run_upgrade("items: {a: u16, c: ?u16}"), "unknown field `b`");
        decode_reply::<()>(&fixture.run_upgrade("items: {a: u16, b: ?u32, c: ?u16, *}"));
    }
}

#[test]
fn member_within_a_hidden_member_keeps_its_type() {
    let histories: [&[&str]; 2] =
        [&["{e: ?u16, *}", "{b: ?{*}, e: ?u16, *}"], &["{b: ?{*}, *}", "{*}", "{e: ?u8, *}", "{b: ?{*}, e: ?u8, *}"]];
    for history in histories {
        let mut fixture = Fixture::new("items: {b: ?{d: ?text, *}, e: ?u16, *}");
        fixture.run_script([Put(0, json!({"b": {"d": "nested"}}))]);
        for item in history {
            let upgrade = fixture.upload_version(&format!("items: {item}"));
            decode_reply::<()>(&fixture.run_command(Command::ForceDeploy(upgrade)));
        }
        assert_incompatible(
            fixture.run_upgrade("items: {b: ?{d: ?u8, *}, e: ?u16, *}"),
            "`value.b.d` is a text string",
        );
        assert_incompatible(fixture.run_upgrade("items: {b: ?{}, e: ?u16, *}"), "unknown field `d`");
    }
}

#[test]
fn undo_needs_no_drain_if_two_types_have_gained_one_name_or_many_names() {
    let many_fields = String::from_iter((0..200).map(|index| format!("field_{index}: ?u8 ")));
    for new in ["({b: ?u8, *}, {b: ?text, *})", &format!("({{{many_fields} *}}, {{*}})")] {
        let mut fixture = Fixture::new("items: ({*}, {*})");
        fixture.submit_script([Sleep(HOUR_MS)]);
        decode_reply::<()>(&fixture.run_upgrade(&format!("items: {new}")));
        fixture.submit_script([Sleep(HOUR_MS)]);
        let upgrade = Upgrade::new(fixture.first_module, Bytes::new());
        decode_reply::<()>(&fixture.run_command(Command::Undo { upgrade, is_forced: false }));
    }
}

#[test]
fn member_in_the_slot_of_a_suspended_invocation_is_not_retyped() {
    let mut fixture = Fixture::new("items: {*}");
    fixture.submit_script([Sleep(HOUR_MS)]);
    decode_reply::<()>(&fixture.run_upgrade("items: {b: ?u16, *}"));
    assert_conflict(fixture.run_upgrade("items: {b: ?u8, *}"), "a slot may hold a member");
    decode_reply::<()>(&fixture.run_upgrade("items: {b: ?u32, *}"));
}

#[test]
fn keys_change_only_in_an_empty_field_that_no_invocation_can_write() {
    for new in ["items[u16 to u16 from]: u8", "items[u16 sender u16 to]: u8", "items[u8 from u16 to]: u8"] {
        let mut fixture = Fixture::new("items[u16 from u16 to]: u8");
        fixture.run_script([Put(0, json!(1))]);
        assert_incompatible(fixture.run_upgrade(new), "another key type");
        let removal = fixture.upload_version("others: u8");
        fixture.submit_script([Sleep(HOUR_MS)]);
        decode_reply::<()>(&fixture.run_command(Command::ForceDeploy(removal)));
        assert_incompatible(fixture.run_upgrade(new), "another key type");
        fixture.run_script([Delete(0)]);
        assert_conflict(fixture.run_upgrade(new), "`items` has other keys");
        fixture.skip_hour();
        decode_reply::<()>(&fixture.run_upgrade(new));
    }
}

#[test]
fn invalid_schema_is_refused_with_its_cause_and_a_wide_one_is_accepted() {
    let mut fixture = Fixture::new("");
    let cases = [
        ("items: u8, items: u8", "two storage fields"),
        ("items: {a: u8, a: u8}", "two fields"),
        ("items: set {a: list f32}", "contains a float"),
        ("items: map enum {A, *} u8", "open type"),
        ("items: {a: u8 = 256}", "default of the field `a` is invalid"),
        ("items: {a: ?u8 = 1}", "default other than null"),
        ("items: u7", "malformed"),
        (&format!("items: {} u8", "?".repeat(20)), "options and newtypes"),
        (&format!("items: {} u8", "list ".repeat(300)), "nested more than"),
    ];
    for (declarations, expected) in cases {
        let outcome = fixture.run_upgrade(declarations);
        assert_eq!(expect_rejection(&outcome), RejectionReason::InvalidModule);
        assert!(format!("{outcome:?}").contains(expected), "{outcome:?}");
    }
    let fields = String::from_iter((0..128).map(|index| format!("field_{index}: ?text ")));
    let declarations = String::from_iter((0..32).map(|index| format!("map_{index}: {{{fields}}} ")));
    (0..2).for_each(|_| decode_reply(&fixture.run_upgrade(&declarations)));
}
