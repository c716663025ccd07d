//! Stored values and retained events that only an earlier module has declared.

use super::*;

#[test]
fn hidden_data_is_checked_against_the_type_that_wrote_it() {
    const PAYOUT: &str = "array {amount: u8, fee: u8 = 0}";
    const INSERTED: &str = "array {amount: u8, tax: u8 = 0, fee: u8 = 0}";
    const APPENDED: &str = "array {amount: u8, fee: u8 = 0, tax: u8 = 0}";
    let (payouts, moved) = ([PAYOUT, INSERTED, APPENDED], "has the index of the field `fee`");
    // The first module, a template of the later ones with their types, and a value of the second one.
    let cases = [
        ("others: u8", "others: u8, items: T", payouts, json!([100, 3]), moved),
        ("items: {*}", "items: {b: ?T, *}", payouts, json!({"b": [100, 3]}), moved),
        ("items: enum {A, *}", "items: enum {A, B: T, *}", payouts, json!({"B": [100, 3]}), moved),
        ("items: list {*}", "items: list {b: T, *}", ["?u8", "u8 = 10", "?u16"], json!([{}]), "its default changes"),
        ("items: {*}", "items: {b: T, *}", ["u8 = 19", "u8 = 7", "u16 = 19"], json!({}), "keep its declaration"),
    ];
    for (first, template, [written, misreading, extended], value, expected) in cases {
        let mut fixture = Fixture::new(first);
        decode_reply::<()>(&fixture.run_upgrade(&template.replace('T', written)));
        fixture.run_script([Put(0, value)]);
        decode_reply::<()>(&fixture.run_undo());
        (0..2).for_each(|index| decode_reply(&fixture.run_upgrade(&format!("{first}, more_{index}: u8"))));
        fixture.cluster.move_service(&fixture.service, 1);
        let export = export::export_pages(&mut fixture.cluster, &fixture.service);
        fixture.service = "dev/copy".into();
        decode_reply::<()>(&fixture.run_import(&export));
        assert_incompatible(fixture.run_upgrade(&template.replace('T', misreading)), expected);
        decode_reply::<()>(&fixture.run_upgrade(&template.replace('T', extended)));
    }
}

#[test]
fn hidden_member_conflicts_only_with_the_type_that_owns_it() {
    let both = "({b: ?u64, *}, {b: u8 = 1, *})";
    for (undone, next) in [(both, both), ("({b: ?u64, *}, {*})", "({*}, {b: u8 = 1, *})")] {
        let mut fixture = Fixture::new("items: ({*}, {*})");
        fixture.submit_script([Put(0, json!([{}, {}])), Sleep(HOUR_MS)]);
        decode_reply::<()>(&fixture.run_upgrade(&format!("items: {undone}")));
        decode_reply::<()>(&fixture.run_undo());
        decode_reply::<()>(&fixture.run_upgrade(&format!("items: {next}")));
    }
}

#[test]
fn repeated_releases_and_undos_do_not_grow_the_formats() {
    let (mut fixture, mut sizes) = (Fixture::new("items: {*}, act(a: {*}): unit"), Vec::new());
    fixture.submit_script([Put(0, json!({})), Sleep(HOUR_MS)]);
    let upgrade = fixture.upload_version("items: {b: ?{c: u8, *}, *}, others: u8, act(a: {b: ?u8, *}): unit");
    for _ in 0..4 {
        decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade.clone())));
        fixture.submit_script([Sleep(HOUR_MS)]);
        decode_reply::<()>(&fixture.run_undo());
        let command = Command::StartExport { allows_incomplete: true };
        sizes.push(codec::encode(&decode_reply::<SnapshotDescription>(&fixture.run_command(command)).formats).len());
    }
    assert_eq!(sizes, [sizes[0]; 4]);
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Version4Members {
    types: std::collections::BTreeMap<String, Option<Digest>>,
    is_incomplete: bool,
}

#[test]
fn data_that_version_4_has_hidden_shows_a_sample_until_its_path_is_confirmed() {
    let cases = [
        ("others: u8", "others: u8, items: T", json!([100, 3]), None),
        ("items: enum {A, *}", "items: enum {A, B: T, *}", json!({"B": [100, 3]}), Some("B")),
        // The type of the second element records another member of that name.
        ("items: (enum {A, *}, {*})", "items: (enum {A, B: T, *}, {*})", json!([{"B": [100, 3]}, {}]), Some("B")),
    ];
    for (first, template, value, hidden_name) in cases {
        let mut fixture = Fixture::new(first);
        decode_reply::<()>(&fixture.run_upgrade(&template.replace('T', "array {amount: u8, fee: u8}")));
        fixture.run_script([Put(0, value)]);
        decode_reply::<()>(&fixture.run_undo());
        let mut export = export::export_pages(&mut fixture.cluster, &fixture.service);
        let types = hidden_name.into_iter().map(|name| (name.into(), Some(Digest::default()))).collect();
        export.0.formats.iter_mut().find(|format| format.prefix.is_empty()).unwrap().schema =
            encode_cbor(&Version4Members { types, is_incomplete: false });
        decode_reply::<()>(&fixture.run_import(&export));
        for declarations in [first.replace("{*}", "{B: ?u8, *}") + ", more: u8", format!("{first}, more: u8")] {
            let upgrade = fixture.upload_version(&declarations);
            decode_reply::<()>(&fixture.run_command(Command::ForceDeploy(upgrade)));
        }
        let outcome = fixture.run_upgrade(&template.replace('T', "array {fee: u8, amount: u8}"));
        assert_conflict(outcome, "{ fee: 100, amount: 3 }");
        let upgrade = fixture.upload_version(&template.replace('T', "array {amount: u8, fee: u8}"));
        let upgrade = Upgrade { unchecked_fields: vec!["items.Struct".into()], ..upgrade };
        decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
        decode_reply::<()>(&fixture.run_upgrade(&template.replace('T', "array {amount: u16, fee: u8}")));
    }
}

#[test]
fn formats_of_version_4_keep_their_checks_and_that_version_reads_the_new_ones() {
    let mut fixture = Fixture::new("items: {*}");
    decode_reply::<()>(&fixture.run_upgrade("items: {b: ?u16, *}"));
    fixture.run_script([Put(0, json!({"b": 300}))]);
    decode_reply::<()>(&fixture.run_undo());
    let mut export = export::export_pages(&mut fixture.cluster, &fixture.service);
    let members = &mut export.0.formats.iter_mut().find(|format| format.prefix.is_empty()).unwrap().schema;
    assert!(ssc_value::cbor::decode::<Version4Members>(members).unwrap().is_incomplete);
    *members =
        encode_cbor(&Version4Members { types: [("b".into(), Some(Digest::default()))].into(), is_incomplete: false });
    decode_reply::<()>(&fixture.run_import(&export));
    decode_reply::<()>(&fixture.run_upgrade("items: {c: ?u8, *}"));
    assert_incompatible(fixture.run_upgrade("items: {b: ?u8, c: ?u8, *}"), "`value.b` is the integer 300");
}

#[test]
fn retained_events_keep_their_type_after_an_undo() {
    let cases = [
        ("", "event: array {a: u8, b: u8}", "event: array {b: u8, a: u8}"),
        ("event: {a: u8}", "event: {a: u8, b: ?u8}", "event: {a: u8, b: u8 = 7}"),
        ("event: {a: u8}", "event: {a: u8, b: ?u8}", "event: {a: u8, b: ?u8, c: u8}"),
    ];
    for ((first, undone, next), has_event) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        let mut fixture = Fixture::new(first);
        decode_reply::<()>(&fixture.run_upgrade(undone));
        fixture.run_script(has_event.then_some(EmitEvent(json!(null))));
        decode_reply::<()>(&fixture.run_undo());
        if has_event {
            assert_conflict(fixture.run_upgrade(next), "for the subscribers to `Struct`");
        }
        decode_reply::<()>(&fixture.run_upgrade(if has_event { undone } else { next }));
    }
}

#[test]
fn import_of_a_value_that_its_module_cannot_read_replaces_no_service() {
    let cases =
        [(json!({"a": "text"}), "`value.a` is a text string"), (json!({"a": 1, "b": 2}), "has `b`, which no module")];
    for (value, expected) in cases {
        let mut fixture = Fixture::new("items: {a: u8, *}");
        fixture.run_script([Put(7, value), Put(8, json!({"a": 1}))]);
        let export = export::export_pages(&mut fixture.cluster, &fixture.service);
        fixture.run_script([Delete(7), Trace(0)]);
        assert_incompatible(fixture.run_import(&export), "`items` at the key 0x00000007");
        assert_incompatible(fixture.run_import(&export), expected);
        let checksum = export::build_plan(&export.0, &export.1, true).checksum;
        let forced_import = Command::ForceImport { checksum, is_paused: false };
        assert_incompatible(fixture.run_command(forced_import.clone()), expected);
        assert_eq!(fixture.read_trace(), [(0, 0)]);
        decode_reply::<()>(&fixture.run_command(Command::ForceDelete));
        decode_reply::<()>(&fixture.run_command(forced_import));
        assert_eq!((fixture.read_trace(), fixture.cluster.count_keys(0, 0x9a..0x9b)), (Vec::new(), 0));
    }
}

#[test]
fn import_accepts_a_page_whose_values_together_exceed_the_step_budget_of_one() {
    let variants = Vec::from_iter((0..1000).map(|index| format!("V{index}")));
    let mut fixture = Fixture::new(&format!("items: list enum {{{}}}", variants.join(", ")));
    fixture.put_values(0..1000, &json!(vec!["V999"; 50]));
    let export = export::export_pages(&mut fixture.cluster, &fixture.service);
    decode_reply::<()>(&fixture.run_command(Command::ForceDelete));
    decode_reply::<()>(&fixture.run_import(&export));
}

/// Exports and imports one list of `item_count` variants of an enum with 1,000.
fn import_variant_list(name: &str, item_count: usize) -> RequestOutcome {
    let variants = Vec::from_iter((0..1000).map(|index| format!("V{index}")));
    let mut fixture = Fixture::new(&format!("items: list enum {{{}}}", variants.join(", ")));
    fixture.put_values(0..1, &json!(vec![name; item_count]));
    let export = export::export_pages(&mut fixture.cluster, &fixture.service);
    decode_reply::<()>(&fixture.run_command(Command::ForceDelete));
    fixture.run_import(&export)
}

#[test]
fn import_accepts_a_value_whose_variant_searches_exceed_the_default_step_budget() {
    decode_reply::<()>(&import_variant_list("V999", 40_000));
}

/// The expected failure of quill-5. Each item takes one step per variant of its enum.
#[test]
#[should_panic(expected = "steps to check")]
fn import_accepts_a_value_whose_variant_searches_exceed_the_steps_of_a_page() {
    decode_reply::<()>(&import_variant_list("V0", 310_000));
}
