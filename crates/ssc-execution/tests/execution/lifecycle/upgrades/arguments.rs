//! Changes of method signatures, and the timers and calls that are pending for them.

use super::*;
use crate::moves::{build_order, build_scope};

#[test]
fn signature_changes_without_an_option_exactly_if_no_caller_can_notice() {
    let cases = [
        ("act(a: u8): u16", "act(a: ?u16, b: ?u8): u8", None),
        ("act(a: enum {A}): {a: u8}", "act(a: enum {A, B}): {a: u8, b: u8}, other(): unit", None),
        ("act(): enum {A, *}", "act(): enum {A, B, *}", None),
        ("act(): unit", "", Some("lacks the update `act`")),
        ("act(a: u16): unit", "act(a: u8): unit", Some("`argument.a` is written as u16")),
        ("act(a: u8): unit", "act(a: u8, b: u8): unit", Some("lacks `b`, which has no default")),
        ("act(a: u8, b: u8): unit", "act(b: u8, a: u8): unit", Some("has `b` at index 1")),
        ("act(a: ?u8): unit", "act(b: ?u8): unit", Some("has `a`, which is not read")),
        ("act(a: {b: ?u8, *}): unit", "act(a: {c: ?u8, *}): unit", Some("`argument.a` has `b`")),
        ("act(a: enum {A, B, *}): unit", "act(a: enum {A, *}): unit", Some("the variant `B`")),
        ("act(): u8", "act(): u16", Some("`reply` is written as u16")),
        ("act(): enum {A}", "act(): enum {A, B}", Some("the variant `B`")),
        ("act(): {debt: u8 = 0}", "act(): {amount_due: u8 = 0}", Some("`reply` lacks `debt`")),
        ("act(): list {a: u8, b: ?u8}", "act(): list {a: u8}", Some("`reply` lacks `b`")),
        ("act(): enum {A, B, *}", "act(): enum {A, *}", None),
        ("act(): enum {A, B, *}", "act(): enum {A, C, *}", Some("lacks the variant `B`, and has `C`")),
        ("act(): enum {Unknown: u8, *Other}", "act(): enum {*}", Some("has the slot `Unknown`")),
        ("event: {a: u8}", "event: {b: ?u8, a: u8}, event: u8", None),
        ("event: u8, event: enum {A, *}", "event: enum {A, B, *}, event: u8", None),
        (
            "event: array {a: u8, b: u8}",
            "event: array {b: u8, a: u8}",
            Some("subscribers to `Struct`, `event` has `a` at"),
        ),
        ("event: {a: ?u8}", "event: {b: ?u8}", Some("`event` lacks `a`")),
        ("event: {a: u8}", "event: u8", Some("lacks the event type `Struct`")),
        ("act(): set {a: u8}", "act(): set {a: u8, b: u8}", Some("has `b`")),
    ];
    for (old, new, expected) in cases {
        let mut fixture = Fixture::new(old);
        let upgrade = fixture.upload_version(new);
        if let Some(expected) = expected {
            assert_conflict(fixture.run_command(Command::ForceDeploy(upgrade.clone())), expected);
        }
        decode_reply::<()>(
            &fixture.run_command(Command::Upgrade(Upgrade { breaks_interface: expected.is_some(), ..upgrade })),
        );
    }
}

#[test]
fn no_option_loses_or_misreads_a_pending_argument() {
    let cases = [
        ("", json!([1, {}]), "the module has no such method"),
        ("act(a: u8, b: {c: ?f64, *}): unit", json!([256, {}]), "`argument.a` is the integer 256"),
        ("act(a: u8, b: {c: ?f64, *}): unit", json!([256, {"skipped": 1}]), "`argument.a` is the integer 256"),
        ("act(a: u16, b: {d: ?f64, *}): unit", json!([1, {"c": 1}]), "`argument.b` has the unknown field `c`"),
        ("act(a: u16, b: {c: ?f32, *}): unit", json!([1, {"c": 0.1}]), "`argument.b.c` is the float 0.1"),
        ("act(x: u16, b: {c: ?f64, *}): unit", json!([1, {}]), "has the index of the field `a`"),
        ("act(x: ?u16, b: {c: ?f64, *}): unit", json!({"a": 1, "b": {}}), "unknown field `a`"),
    ];
    for (index, (new, argument, expected)) in cases.iter().flat_map(|case| [case; 2]).enumerate() {
        let (mut fixture, invocation) =
            (Fixture::new("act(a: u16, b: {c: ?f64, *}): unit"), build_act(argument.clone()));
        fixture.run_script((index % 2 == 0).then(|| SetTimer(invocation.clone(), HOUR_MS)));
        decode_reply::<()>(&fixture.run_command(Command::Pause));
        fixture.send_calls(0, (index % 2 == 1).then_some(invocation));
        let command = Command::ForceDeploy(allow_break(fixture.upload_version(new)));
        assert_conflict(fixture.run_command(command.clone()), expected);
        fixture.skip_hour();
        decode_reply::<()>(&fixture.run_command(Command::Resume));
        decode_reply::<()>(&fixture.run_command(command));
    }
}

#[test]
fn each_of_many_timers_and_queued_calls_is_checked_even_if_it_arrives_during_the_scan() {
    for case in 0..5 {
        let (mut fixture, [valid, invalid]) =
            (Fixture::new("act(a: u16): unit"), [1, 256].map(|value| build_act(json!([value]))));
        (0..22).for_each(|_| fixture.run_script(vec![SetTimer(valid.clone(), HOUR_MS / 2); 500]));
        // The deployed module could not run these either.
        let unusable = [build_act(json!(["text"])), Invocation("missing", Bytes::new())];
        fixture.run_script(unusable.map(|invocation| SetTimer(invocation, HOUR_MS)));
        fixture.run_script((case == 0).then(|| SetTimer(invalid.clone(), HOUR_MS)));
        if case >= 2 {
            decode_reply::<()>(&fixture.run_command(Command::Pause));
            (0..8).for_each(|index| _ = fixture.send_calls(index % 2, vec![valid.clone(); 500]));
            fixture.send_calls(1, (case == 2).then(|| invalid.clone()));
            fixture.cluster.run_rounds(10);
        }
        let upgrade = allow_break(fixture.upload_version("act(a: u8): unit"));
        let id = fixture.start_upgrade(&upgrade);
        match case {
            1 => fixture.run_script([SetTimer(invalid, HOUR_MS / 4)]),
            3 => {
                fixture.cluster.run_rounds(24);
                fixture.send_calls(0, [invalid]);
            }
            _ => {}
        }
        match (case, fixture.cluster.wait_for_outcome(id)) {
            (0 | 1, outcome) => assert_conflict(outcome, "a pending timer for `act` could not run"),
            (2 | 3, outcome) => assert_conflict(outcome, "a queued call for `act` could not run"),
            (_, outcome) => decode_reply(&outcome),
        }
    }
}

#[test]
fn invocation_that_can_set_an_incompatible_timer_is_drained() {
    for (new, expected) in [("", "which the module lacks"), ("act(a: u8): unit", "`argument.a` is written as u16")] {
        let mut fixture = Fixture::new("act(a: u16): unit");
        let sleeper = fixture.submit_script([Sleep(3000), SetTimer(build_act(json!([256])), HOUR_MS)]);
        let command = Command::Upgrade(allow_break(fixture.upload_version(new)));
        assert_conflict(fixture.run_command(command.clone()), expected);
        assert_conflict(fixture.run_command(command), "a pending timer for `act` could not run");
        fixture.cluster.wait_for_reply::<()>(sleeper);
        fixture.finish_test();
    }
}

#[test]
fn invocation_that_can_set_a_timer_with_a_removed_member_is_drained() {
    for new in ["{c: u8 = 0, e: enum {A, B, *}, *}", "{b: u8 = 0, e: enum {A, *}, *}"] {
        let mut fixture = Fixture::new("act(a: {b: u8 = 0, e: enum {A, B, *}, *}): unit");
        fixture.submit_script([Sleep(HOUR_MS), SetTimer(build_act(json!([{"b": 25, "e": "B"}])), 1)]);
        let command = Command::Upgrade(allow_break(fixture.upload_version(&format!("act(a: {new}): unit"))));
        assert_conflict(fixture.run_command(command), "they can set a timer for `act`");
    }
}

#[test]
fn pending_argument_may_lose_only_what_the_deployed_module_skips_or_rounds() {
    let arguments = [
        json!(["Unknown", 0.5, {"c": 1}]),
        json!([{"Newer": 1}, 0.5, {"c": 1}]),
        json!(["A", 0.1, {"c": 1}]),
        json!(["A", 0.5, {"c": 1, "newer": 1}]),
    ];
    let build_signature = |item| format!("act(a: enum {{A, *}}, ratio: f32, item: {item}): unit");
    for argument in arguments {
        let mut fixture = Fixture::new(&build_signature("{c: ?u16, *}"));
        fixture.run_script([SetTimer(build_act(argument), HOUR_MS)]);
        let [lossy, narrow] =
            ["{*}", "{c: ?u8, *}"].map(|item| allow_break(fixture.upload_version(&build_signature(item))));
        assert_conflict(fixture.run_command(Command::Upgrade(lossy)), "has the unknown field `c`");
        decode_reply::<()>(&fixture.run_command(Command::Upgrade(narrow)));
    }
}

#[test]
fn scan_ends_although_timers_and_calls_arrive_faster_than_it_checks_them() {
    let (mut fixture, invocation) = (Fixture::new("act(a: u16): unit"), build_act(json!([1])));
    let (upgrade, mut id) = (allow_break(fixture.upload_version("act(a: u8): unit")), None);
    let round_count = (0..300).position(|round| {
        for group in [0, 1] {
            fixture.submit_script(vec![SetTimer(invocation.clone(), HOUR_MS); 500]);
            fixture.send_calls(group, vec![invocation.clone(); 500]);
        }
        match round {
            4 => id = Some(fixture.start_upgrade(&upgrade)),
            _ => fixture.cluster.run_rounds(1),
        }
        id.is_some_and(|id| fixture.cluster.outcomes.contains_key(&id))
    });
    assert!(round_count > Some(8), "{round_count:?}");
    fixture.cluster.wait_for_reply::<()>(id.unwrap());
}

#[test]
fn upgrade_by_a_service_checks_the_calls_behind_it_across_a_move_and_ends_with_a_deletion() {
    for (last_value, is_moved, is_deleted) in
        [(256, false, false), (256, true, false), (1, true, false), (1, false, true)]
    {
        let mut fixture = Fixture::new("items: u16, act(a: u16): unit");
        fixture.put_values(0..30_000, &json!(1));
        let upgrade = fixture.upload_version("items: u8, act(a: u8): unit");
        fixture.send_calls(1, [Invocation("__force_upgrade", build_upgrade_call(&upgrade).1)]);
        (0..4).for_each(|_| _ = fixture.send_calls(1, vec![build_act(json!([1])); 500]));
        fixture.send_calls(1, [build_act(json!([last_value])), build_script([Trace(0)])]);
        fixture.cluster.run_rounds(10);
        assert_eq!(fixture.cluster.count_keys(0, 0x5a..0x5b), 1, "the upgrade is pending");
        if is_moved {
            fixture.cluster.start_move(GroupId(0), build_order(build_scope(&fixture.service), 1));
        }
        if is_deleted {
            decode_reply::<()>(&fixture.run_command(Command::ForceDelete));
        } else {
            fixture.cluster.drain_work();
            assert_eq!(fixture.read_trace(), [(0, u32::from(last_value == 1))]);
        }
        fixture.finish_test();
    }
}

#[test]
fn call_that_follows_a_move_refuses_the_upgrade() {
    let mut fixture = Fixture::new("act(a: u16, padding: text): unit");
    decode_reply::<()>(&fixture.run_command(Command::Pause));
    for value in [1; 30].into_iter().chain([256]) {
        let id = fixture.send_calls(0, [build_act(json!([value, "x".repeat(50_000)]))]);
        fixture.cluster.wait_for_reply::<()>(id);
    }
    let command = Command::Upgrade(allow_break(fixture.upload_version("act(a: u8, padding: text): unit")));
    let Fixture { cluster, service, .. } = &mut fixture;
    cluster.max_slice_bytes = 1;
    let status = cluster.start_move(GroupId(0), build_order(build_scope(service), 1));
    assert!((0..5000).any(|_| {
        cluster.run_rounds(1);
        cluster.find_host(service) == Some(GroupId(1))
    }));
    let action = Action::Manage { service: service.parse().unwrap(), command: command.clone() };
    let id = cluster.submit_action(GroupId(1), Some(OWNER), action);
    assert_eq!(cluster.wait_for_outcome(id), RequestOutcome::Unknown(UnknownReason::ServiceMoving));
    cluster.wait_for_move(&status, MoveStatus::has_ended);
    cluster.run_rounds(100);
    assert_conflict(fixture.run_command(command), "`argument.a` is the integer 256");
}
