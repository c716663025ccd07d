//! Tasks that start after an upgrade, with arguments for an earlier module.

use super::*;

const FIRST: &str = "trace(id: u8, item: {kind: enum {A, *}, *}): unit";
const EXTENDED: &str = "trace(id: u8, item: {kind: enum {A, B, *}, refund: u8 = 0, *}, note: ?u8): unit";
const FENCE_TABLE: u8 = 0x5f;
const ORDERED: &str = "trace(amount: u8, fee: u8): unit";
const SWAPPED: &str = "trace(fee: u8, amount: u8): unit";

/// Returns arguments for [`EXTENDED`] with the IDs from `first_id` on. [`FIRST`] reads only the first one whole.
fn build_extended_calls(first_id: u32) -> Vec<Invocation> {
    let parts = [("A", 0, None), ("A", 30, None), ("B", 0, None), ("A", 0, Some(1))];
    let build_call = |(id, (kind, refund, note))| build_trace(json!([id, {"kind": kind, "refund": refund}, note]));
    (first_id..).zip(parts).map(build_call).collect()
}

/// Returns a service that runs version 0 again, while an invocation of the `extended` version 1 is about to run `operations`.
fn undo_beside_sleeper(first: &str, extended: &str, operations: impl FnOnce(&str) -> Vec<Operation>) -> Fixture {
    let mut fixture = Fixture::new(first);
    decode_reply::<()>(&fixture.run_upgrade(extended));
    fixture.submit_script([Sleep(HOUR_MS)].into_iter().chain(operations(&fixture.service)));
    decode_reply::<()>(&fixture.run_undo());
    fixture
}

#[test]
fn own_work_runs_on_the_undone_module_exactly_if_the_deployed_one_would_lose_a_part() {
    for (first, first_version, later_version) in [(FIRST, 0, 0), (FIRST, 2, 2), ("", 1, 0), ("", 1, 2)] {
        let mut fixture = undo_beside_sleeper(first, EXTENDED, |service| {
            let calls = build_extended_calls(0).into_iter().map(|call| Send(service.into(), call));
            calls.chain(build_extended_calls(4).into_iter().map(|timer| SetTimer(timer, 1000))).collect()
        });
        if later_version == 2 {
            decode_reply::<()>(&fixture.run_upgrade(&format!("{first} others: u8")));
            fixture.cluster.move_service(&fixture.service, 1);
        }
        fixture.skip_hour();
        fixture.cluster.drain_work();
        assert_eq!(
            fixture.read_trace(),
            Vec::from_iter((0..8).map(|id| (id, if id % 4 == 0 { first_version } else { 1 })))
        );
        decode_reply::<()>(&fixture.run_upgrade(first));
        decode_reply::<()>(&fixture.run_command(Command::ForceDelete));
        fixture.cluster.time = fixture.cluster.time.add_ms(2 * build_scan_limits().reclaim_delay_ms);
        (0..2).for_each(|group| _ = fixture.send_calls(group, []));
        fixture.cluster.drain_work();
        assert_eq!(
            [0, 1].map(|group| fixture.cluster.count_keys(group, 0x51..0x52)),
            [1, 1],
            "only the controllers have modules"
        );
        fixture.cluster.verify_replay(1);
        fixture.finish_test();
    }
}

#[test]
fn timer_that_needs_an_undone_module_refuses_a_complete_export_and_an_upgrade_that_does_not_read_it() {
    let timer = build_extended_calls(0).remove(1);
    let mut fixture = undo_beside_sleeper(FIRST, EXTENDED, |_| vec![SetTimer(timer, HOUR_MS)]);
    fixture.skip_hour();
    fixture.cluster.run_rounds(3);
    assert_conflict(fixture.run_command(Command::StartExport { allows_incomplete: false }), "needs a withdrawn module");
    assert_conflict(fixture.run_upgrade(FIRST), "`argument.item` has the unknown field `refund`");
    decode_reply::<()>(&fixture.run_upgrade(EXTENDED));
    fixture.skip_hour();
    fixture.cluster.drain_work();
    assert_eq!(fixture.read_trace(), [(1, 3)]);
    fixture.finish_test();
}

/// Lets the sleeper of [`undo_beside_sleeper`] run, and replaces the service with its incomplete export.
fn reimport_after_sleeper(fixture: &mut Fixture) {
    fixture.skip_hour();
    fixture.cluster.run_rounds(3);
    let snapshot: SnapshotDescription =
        decode_reply(&fixture.run_command(Command::StartExport { allows_incomplete: true }));
    let pages = export::read_pages(&mut fixture.cluster, &fixture.service, snapshot.id, |_| {});
    decode_reply::<()>(&fixture.run_command(Command::ForceDelete));
    decode_reply::<()>(&fixture.run_import(&(snapshot, pages)));
}

#[test]
fn imported_timer_of_an_undone_module_is_not_rounded() {
    let [narrow, wide] = [32, 64].map(|bits| format!("trace(id: u8, item: {{rates: list f{bits}}}): unit"));
    for (later_declarations, expected_trace) in [
        (None, vec![(0, 0)]),
        (Some(format!("{narrow} others: u8")), vec![(0, 2)]),
        (Some(wide.clone()), vec![(0, 2), (1, 2)]),
    ] {
        let timers =
            [(0, 0.5), (1, 0.1)].map(|(id, rate)| SetTimer(build_trace(json!([id, {"rates": [rate]}])), HOUR_MS));
        let mut fixture = undo_beside_sleeper(&narrow, &wide, |_| timers.to_vec());
        reimport_after_sleeper(&mut fixture);
        if let Some(declarations) = later_declarations {
            decode_reply::<()>(&fixture.run_upgrade(&declarations));
        }
        fixture.skip_hour();
        fixture.cluster.drain_work();
        assert_eq!(fixture.read_trace(), expected_trace);
        let errors = fixture.cluster.describe_service(&fixture.service).errors;
        assert_eq!(errors.failed_timer_count, 2 - expected_trace.len() as u64);
        // A later timer is not among the imported ones, although it has the argument of one.
        fixture.run_script([timers[1].clone()]);
        fixture.skip_hour();
        fixture.cluster.drain_work();
        assert_eq!(fixture.read_trace().len(), expected_trace.len() + 1);
    }
}

/// Returns an imported service that reads an `f32`, with `timer_count` timers of an undone module for an `f64`, due in an hour.
fn import_wide_timers(declarations: &str, timer_count: u32) -> Fixture {
    let [narrow, wide] = [32, 64].map(|bits| format!("trace(id: u8, rate: f{bits}): unit {declarations}"));
    let timers = (0..timer_count).map(|index| SetTimer(build_trace(json!([1, f64::from(index) + 0.1])), HOUR_MS));
    let mut fixture = undo_beside_sleeper(&narrow, &wide, |_| timers.collect());
    reimport_after_sleeper(&mut fixture);
    fixture
}

/// Returns the numbers of the runs of `trace` and of the failed timers.
fn count_timer_outcomes(fixture: &mut Fixture) -> (usize, u64) {
    fixture.cluster.run_rounds(10);
    (fixture.read_trace().len(), fixture.cluster.describe_moved_service(&fixture.service).errors.failed_timer_count)
}

#[test]
fn new_timer_runs_before_an_imported_one_with_its_argument_fails() {
    for (timer_count, is_moved, is_exported_again) in
        [(1, false, false), (1, true, false), (1, false, true), (256, false, false)]
    {
        let mut fixture = import_wide_timers("", timer_count);
        if is_exported_again {
            let snapshot: SnapshotDescription =
                decode_reply(&fixture.run_command(Command::StartExport { allows_incomplete: false }));
            let pages = export::read_pages(&mut fixture.cluster, &fixture.service, snapshot.id, |_| {});
            decode_reply::<()>(&fixture.run_command(Command::ForceDelete));
            decode_reply::<()>(&fixture.run_import(&(snapshot, pages)));
        }
        fixture.run_script([SetTimer(build_trace(json!([1, 0.1])), 0)]);
        assert_eq!(count_timer_outcomes(&mut fixture), (1, 0));
        if is_moved {
            fixture.cluster.move_service(&fixture.service, 1);
        }
        fixture.skip_hour();
        fixture.cluster.drain_work();
        assert_eq!(count_timer_outcomes(&mut fixture), (1, timer_count.into()));
    }
}

#[test]
fn imported_schedule_fails_until_the_deployed_module_sets_it_again() {
    let mut fixture = import_wide_timers("with_schedules", 1);
    for failure_count in 1..=2 {
        fixture.skip_hour();
        assert_eq!(count_timer_outcomes(&mut fixture), (0, failure_count));
    }
    fixture.run_script([SetTimer(build_trace(json!([1, 0.1])), HOUR_MS)]);
    for run_count in 1..=2 {
        fixture.skip_hour();
        assert_eq!(count_timer_outcomes(&mut fixture), (run_count, 2));
    }
}

#[test]
fn imported_timer_is_not_rounded_beside_a_later_undone_module() {
    let mut fixture = import_wide_timers("", 1);
    decode_reply::<()>(&fixture.run_upgrade("trace(id: u8, rate: f32, note: ?u8): unit"));
    fixture.submit_script([Sleep(HOUR_MS)]);
    decode_reply::<()>(&fixture.run_undo());
    fixture.skip_hour();
    assert_eq!(count_timer_outcomes(&mut fixture), (0, 1));
}

#[test]
fn imported_timer_that_needs_an_undone_module_fails_unless_a_module_reads_it() {
    for is_extended_again in [false, true] {
        let timers = build_extended_calls(0).into_iter().map(|timer| SetTimer(timer, HOUR_MS));
        let mut fixture = undo_beside_sleeper(FIRST, EXTENDED, |_| timers.collect());
        reimport_after_sleeper(&mut fixture);
        if is_extended_again {
            decode_reply::<()>(&fixture.run_upgrade(EXTENDED));
        }
        fixture.skip_hour();
        fixture.cluster.drain_work();
        let expected_trace = if is_extended_again { vec![(0, 2), (1, 2), (2, 2), (3, 2)] } else { vec![(0, 0)] };
        assert_eq!(fixture.read_trace(), expected_trace);
        let errors = fixture.cluster.describe_service(&fixture.service).errors;
        assert_eq!(errors.failed_timer_count, 4 - expected_trace.len() as u64);
    }
}

#[test]
fn timer_that_an_undo_accepts_runs_although_its_type_has_hidden_another_default() {
    for is_imported in [false, true] {
        let mut fixture = Fixture::new("trace(id: u8, money: {amount: u8}, price: ?same): unit");
        let extended = "trace(id: u8, money: {amount: u8, tax: u8 = 0}, price: ?{amount: u8, tax: u8 = 19}): unit";
        decode_reply::<()>(&fixture.run_upgrade(extended));
        fixture.run_script([SetTimer(build_trace(json!([1, {"amount": 100, "tax": 0}])), HOUR_MS)]);
        let sleeper_id = fixture.submit_script([Sleep(if is_imported { 1000 } else { 0 })]);
        fixture.cluster.run_rounds(3);
        decode_reply::<()>(&fixture.run_undo());
        fixture.cluster.wait_for_reply::<()>(sleeper_id);
        if is_imported {
            let export = export::export_pages(&mut fixture.cluster, &fixture.service);
            // The history of the parameters names the method once, and a withdrawn module would again.
            assert!(
                export.0.formats.iter().all(|format| count_occurrences(&format.schema, b"trace") <= 1),
                "a module ID is exported"
            );
            decode_reply::<()>(&fixture.run_command(Command::ForceDelete));
            decode_reply::<()>(&fixture.run_import(&export));
        }
        fixture.skip_hour();
        fixture.cluster.drain_work();
        assert_eq!(fixture.read_trace(), [(1, 0)]);
    }
}

#[test]
fn export_has_the_marker_that_version_4_refuses_exactly_if_its_service_restricts_arguments() {
    let mut fixture = Fixture::new(FIRST);
    let reimport_service = |fixture: &mut Fixture| {
        let export = export::export_pages(&mut fixture.cluster, &fixture.service);
        decode_reply::<()>(&fixture.run_command(Command::ForceDelete));
        decode_reply::<()>(&fixture.run_import(&export));
        export.0.formats.iter().filter(|format| **format == ssc_types::FieldFormat::ARGUMENT_CHECK_MARKER).count()
    };
    assert_eq!(reimport_service(&mut fixture), 0);
    decode_reply::<()>(&fixture.run_upgrade(EXTENDED));
    decode_reply::<()>(&fixture.run_undo());
    assert_eq!([(); 2].map(|()| reimport_service(&mut fixture)), [1, 1]);
    decode_reply::<()>(&fixture.run_upgrade(EXTENDED));
    assert_eq!(reimport_service(&mut fixture), 0);
}

fn count_occurrences(bytes: &[u8], text: &[u8]) -> usize {
    bytes.windows(text.len()).filter(|window| *window == text).count()
}

/// Pairs of replies of which the second one cannot read the first.
const CHANGED_REPLIES: [(&str, &str); 3] = [
    ("{amount: u8}", "{amount: u8, fee: u8}"),
    ("{amount: u8}", "{amount: u8, fee: u8 = 0}"),
    ("array {amount: u8, fee: u8}", "array {fee: u8, amount: u8}"),
];

/// Returns a service that runs version 0 again, while an invocation of version 1 is about to await `trace(1)` and to send `trace(2)`.
fn undo_reply_beside_sleeper((first, undone): (&str, &str)) -> Fixture {
    let mut fixture = Fixture::new(&format!("trace(id: u8): {first}"));
    let (upgrade, service) = (fixture.upload_version(&format!("trace(id: u8): {undone}")), fixture.service.clone());
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(allow_break(upgrade))));
    let [awaited, sent] = [1, 2].map(|id| build_trace(json!([id])));
    fixture.submit_script([Sleep(HOUR_MS), Await(service.clone(), awaited), Send(service, sent)]);
    decode_reply::<()>(&fixture.run_undo());
    fixture
}

#[test]
fn own_call_runs_on_the_undone_module_of_a_caller_that_would_misread_the_deployed_reply() {
    for (replies, moves) in CHANGED_REPLIES.into_iter().flat_map(|replies| [(replies, false), (replies, true)]) {
        let mut fixture = undo_reply_beside_sleeper(replies);
        if moves {
            decode_reply::<()>(&fixture.run_upgrade(&format!("trace(id: u8): {} others: u8", replies.0)));
            fixture.cluster.move_service(&fixture.service, 1);
        }
        fixture.run_script([Await(fixture.service.clone(), build_trace(json!([0])))]);
        fixture.skip_hour();
        fixture.cluster.drain_work();
        let version = if moves { 2 } else { 0 };
        assert_eq!(fixture.read_trace(), [(0, version), (1, 1), (2, version)], "{replies:?}");
        fixture.cluster.verify_replay(1);
        fixture.finish_test();
    }
}

#[test]
fn own_call_that_has_moved_in_the_queue_is_rejected_if_its_caller_may_misread_the_reply() {
    let mut fixture = undo_reply_beside_sleeper(CHANGED_REPLIES[2]);
    decode_reply::<()>(&fixture.run_command(Command::Pause));
    fixture.skip_hour();
    fixture.cluster.run_rounds(3);
    fixture.cluster.move_service(&fixture.service, 1);
    decode_reply::<()>(&fixture.run_command(Command::Resume));
    fixture.cluster.drain_work();
    assert_eq!(fixture.read_trace(), [(2, 0)]);
    fixture.finish_test();
}

#[test]
fn invocation_that_can_call_its_service_with_another_meaning_is_drained() {
    let cases = [
        (SWAPPED, "`argument` has `fee` at index 1"),
        ("trace(amount: u8): unit", "`argument` has `fee`, which is not read"),
        ("trace(amount: u8, fee: u8): u8", "`reply` is written as u8"),
    ];
    for (new, expected) in cases {
        let mut fixture = Fixture::new(&format!("without_timers {ORDERED}"));
        fixture.submit_script([Sleep(HOUR_MS), Await(fixture.service.clone(), build_trace(json!([10, 3])))]);
        let command = Command::Upgrade(allow_break(fixture.upload_version(new)));
        assert_conflict(fixture.run_command(command.clone()), &format!("their own service's `trace` whose {expected}"));
        fixture.skip_hour();
        fixture.cluster.drain_work();
        decode_reply::<()>(&fixture.run_command(command));
        assert_eq!(fixture.read_trace(), [(10, 0)]);
    }
}

#[test]
fn request_or_call_with_a_withdrawn_member_is_rejected() {
    for method in ["undo", "break", "import"] {
        let mut fixture = Fixture::new(FIRST);
        let export = export::export_pages(&mut fixture.cluster, &fixture.service);
        decode_reply::<()>(&fixture.run_upgrade(EXTENDED));
        fixture.cluster.stalled_stream = Some((GroupId(1), GroupId(0)));
        let id = fixture.send_calls(1, build_extended_calls(0));
        fixture.cluster.wait_for_reply::<()>(id);
        decode_reply::<()>(&match method {
            "undo" => fixture.run_undo(),
            "break" => {
                fixture.run_command(Command::Upgrade(allow_break(Upgrade::new(fixture.first_module, Bytes::new()))))
            }
            _ => fixture.run_import(&export),
        });
        decode_reply::<()>(&fixture.run_upgrade(&format!("{FIRST} others: u8")));
        fixture.cluster.stalled_stream = None;
        fixture.cluster.drain_work();
        assert_eq!(
            fixture.cluster.describe_service(&fixture.controllers[1]).errors.discarded_error_count,
            3,
            "{method}"
        );
        fixture.cluster.move_service(&fixture.service, 1);
        // No module has known this field.
        fixture.send_calls(0, [build_trace(json!([4, {"kind": "A", "newer": 1}]))]);
        for (request, expected) in build_extended_calls(0).into_iter().skip(1).zip(["`refund`", "`B`", "`note`"]) {
            let id = fixture.submit_invocation(&fixture.service.clone(), request);
            let outcome = fixture.cluster.wait_for_outcome(id);
            assert_eq!(expect_rejection(&outcome), RejectionReason::InvalidRequest);
            assert!(format!("{outcome:?}").contains(&format!("has {expected}")), "{outcome:?}");
        }
        fixture.cluster.drain_work();
        assert_conflict(fixture.run_upgrade(&FIRST.replace("): unit", ", tax: ?u8): unit")), "has `note` at index 2");
        decode_reply::<()>(&fixture.run_upgrade(&format!("{EXTENDED} others: u8")));
        fixture.send_calls(0, build_extended_calls(5));
        fixture.cluster.drain_work();
        assert_eq!(fixture.read_trace(), [(0, 2), (4, 2), (5, 4), (6, 4), (7, 4), (8, 4)], "{method}");
        fixture.cluster.verify_replay(1);
        fixture.finish_test();
    }
}

#[test]
fn call_in_a_stream_is_rejected_exactly_if_it_was_sent_before_its_parameters_were_reordered() {
    for case in ["upgrade", "move", "import"] {
        let mut fixture = Fixture::new(SWAPPED);
        let export = export::export_pages(&mut fixture.cluster, &fixture.service);
        let upgrade = allow_break(fixture.upload_version(ORDERED));
        decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
        fixture.cluster.drain_work();
        fixture.cluster.stalled_stream = Some((GroupId(1), GroupId(0)));
        let id = fixture.send_calls(1, [build_trace(json!([10, 3])), build_script([Trace(0)])]);
        fixture.cluster.wait_for_reply::<()>(id);
        decode_reply::<()>(&if case == "import" { fixture.run_import(&export) } else { fixture.run_undo() });
        if case == "move" {
            let order = crate::moves::build_order(crate::moves::build_scope(&fixture.service), 1);
            fixture.cluster.start_move(GroupId(0), order);
        }
        fixture.cluster.run_rounds(3);
        fixture.send_calls(1, [build_trace(json!([4, 10]))]);
        fixture.cluster.run_rounds(3);
        fixture.cluster.stalled_stream = None;
        fixture.cluster.drain_work();
        assert_eq!(fixture.read_trace(), [(0, 0), (4, 0)], "{case}");
        assert_eq!(fixture.cluster.describe_service(&fixture.controllers[1]).errors.discarded_error_count, 1, "{case}");
        fixture.cluster.verify_replay(1);
        fixture.finish_test();
    }
}

#[test]
fn call_to_an_earlier_host_is_rejected_if_it_was_sent_before_its_parameters_were_reordered() {
    use crate::moves::{build_order, build_scope};
    for second_move in ["none", "after the upgrade", "around the upgrade"] {
        let (mut cluster, [first, second, caller, other]) =
            Cluster::with_module(build_scan_limits(), [0, 1, 2, 3], build_guest("", 0));
        let (service, first_module) =
            (cluster.find_name(0, "dev/guest"), cluster.upload_module(build_guest(ORDERED, 0)));
        let command = Command::Create { module: first_module, argument: Bytes::new(), controllers: Vec::new() };
        cluster.call_command::<()>(&service, command);
        // The first move of a group waits for all groups.
        cluster.move_service(&first, 1);
        cluster.move_service(&second, 3);
        let mut fixture = Fixture { cluster, service, controllers: [other, caller], first_module, last_version: 0 };
        let upgrade = allow_break(fixture.upload_version(SWAPPED));
        fixture.cluster.drain_work();
        fixture.cluster.stalled_stream = Some((GroupId(2), GroupId(0)));
        let id = fixture.send_calls(1, [build_trace(json!([10, 3])), build_script([Trace(0)])]);
        fixture.cluster.wait_for_reply::<()>(id);
        fixture.cluster.groups[2].is_down = true;
        fixture.cluster.move_service(&fixture.service, 1);
        let order = build_order(build_scope(&fixture.service), 3);
        let run_outage = |cluster: &mut Cluster| {
            for _ in 0..30 {
                cluster.time = cluster.time.add_ms(1000);
                cluster.run_rounds(3);
            }
        };
        if second_move == "around the upgrade" {
            run_outage(&mut fixture.cluster);
            let status = fixture.cluster.start_move(GroupId(1), order.clone());
            fixture.cluster.wait_for_move(&status, |status| status.phase == MovePhase::Waiting(GroupId(3)));
        }
        decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
        if second_move == "after the upgrade" {
            fixture.cluster.start_move(GroupId(1), order);
        }
        run_outage(&mut fixture.cluster);
        let expected_host = GroupId(if second_move == "none" { 1 } else { 3 });
        assert_eq!(fixture.cluster.route_name(&fixture.service), expected_host, "{second_move}");
        fixture.send_calls(0, [build_trace(json!([4, 10]))]);
        fixture.cluster.run_rounds(10);
        (fixture.cluster.stalled_stream, fixture.cluster.groups[2].is_down) = (None, false);
        fixture.cluster.drain_work();
        fixture.send_calls(1, [build_trace(json!([5, 10]))]);
        fixture.cluster.drain_work();
        assert_eq!(fixture.read_trace(), [(4, 1), (0, 1), (5, 1)], "{second_move}");
        fixture.cluster.verify_replay(1);
        fixture.finish_test();
    }
}

#[test]
fn call_of_the_destination_of_a_cancelled_move_is_rejected_if_its_parameters_were_reordered() {
    use crate::moves::{build_order, build_scope, get_operator};
    let (mut cluster, [caller]) = Cluster::with_module(build_scan_limits(), [2], build_guest("", 0));
    let (service, first_module) = (cluster.find_name(1, "dev/guest"), cluster.upload_module(build_guest(ORDERED, 0)));
    let command = Command::Create { module: first_module, argument: Bytes::new(), controllers: Vec::new() };
    cluster.call_command::<()>(&service, command);
    [0, 1, 2, 1].into_iter().for_each(|group| cluster.move_service(&service, group));
    let (scope, controllers) = (build_scope(&service), [caller.clone(), caller]);
    let mut fixture = Fixture { cluster, service, controllers, first_module, last_version: 0 };
    let upgrade = allow_break(fixture.upload_version(SWAPPED));
    fixture.cluster.drain_work();
    fixture.cluster.stalled_stream = Some((GroupId(2), GroupId(1)));
    fixture.cluster.start_move(GroupId(1), build_order(scope.clone(), 2));
    fixture.cluster.run_rounds(10);
    let id = fixture.send_calls(0, [build_trace(json!([10, 3]))]);
    fixture.cluster.wait_for_reply::<()>(id);
    fixture.cluster.groups[2].is_down = true;
    // An order for the current host cancels the move.
    fixture.cluster.submit_action(GroupId(1), Some(get_operator()), Action::StartMove(build_order(scope, 1)));
    fixture.cluster.run_rounds(3);
    fixture.cluster.move_service(&fixture.service, 0);
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
    fixture.cluster.run_rounds(5);
    (fixture.cluster.groups[1].is_down, fixture.cluster.groups[2].is_down) = (true, false);
    fixture.cluster.stalled_stream = Some((GroupId(1), GroupId(2)));
    fixture.cluster.run_rounds(10);
    (fixture.cluster.stalled_stream, fixture.cluster.groups[1].is_down) = (None, false);
    fixture.cluster.drain_work();
    fixture.send_calls(0, [build_trace(json!([4, 10]))]);
    fixture.cluster.drain_work();
    assert_eq!(fixture.read_trace(), [(4, 1)]);
    fixture.finish_test();
}

/// Returns the trace of a service whose parameters are swapped while the group `destination` holds the calls of a moved caller.
fn swap_beside_held_calls(destination: u16, moves_callee: bool) -> Vec<(u32, u32)> {
    use crate::moves::{build_order, build_scope};
    let (mut cluster, [caller]) = Cluster::with_module(build_scan_limits(), [2], build_guest("", 0));
    let (service, first_module) = (cluster.find_name(0, "dev/guest"), cluster.upload_module(build_guest(ORDERED, 0)));
    let command = Command::Create { module: first_module, argument: Bytes::new(), controllers: Vec::new() };
    cluster.call_command::<()>(&service, command);
    let controllers = [caller.clone(), caller.clone()];
    let mut fixture = Fixture { cluster, service, controllers, first_module, last_version: 0 };
    let upgrade = allow_break(fixture.upload_version(SWAPPED));
    // A call that is open at the handoff makes the destination hold the later ones.
    decode_reply::<()>(&fixture.run_command(Command::Pause));
    fixture.send_calls(0, [build_script([Trace(0)])]);
    fixture.cluster.run_rounds(3);
    fixture.cluster.start_move(GroupId(2), build_order(build_scope(&caller), destination));
    fixture.cluster.wait_for_handoff(&caller);
    fixture.cluster.stalled_stream = Some((GroupId(destination), GroupId(2)));
    fixture.cluster.run_rounds(5);
    let id = fixture.send_calls(0, [build_trace(json!([10, 3])), build_script([Trace(1)])]);
    fixture.cluster.wait_for_reply::<()>(id);
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade.clone())));
    decode_reply::<()>(&fixture.run_command(Command::Resume));
    fixture.cluster.run_rounds(5);
    // The hold delays no fence of another service.
    let (neighbour, other_caller) =
        (fixture.cluster.find_name(0, "dev/neighbour"), fixture.cluster.find_name(destination, "dev/other"));
    let callee = std::mem::replace(&mut fixture.service, neighbour.clone());
    for name in [&neighbour, &other_caller] {
        let command = Command::Create { module: first_module, argument: Bytes::new(), controllers: Vec::new() };
        fixture.cluster.call_command::<()>(name, command);
    }
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
    fixture.cluster.run_rounds(5);
    fixture.submit_script_to(&other_caller, [Send(neighbour, build_trace(json!([4, 10])))]);
    fixture.cluster.run_rounds(5);
    assert_eq!(fixture.read_trace(), [(4, 1)]);
    fixture.service = callee;
    if moves_callee {
        fixture.cluster.start_move(GroupId(0), build_order(build_scope(&fixture.service), 2));
        fixture.cluster.run_rounds(50);
    }
    fixture.cluster.stalled_stream = None;
    fixture.cluster.drain_work();
    fixture.send_calls(0, [build_trace(json!([4, 10]))]);
    fixture.cluster.drain_work();
    let trace = fixture.read_trace();
    fixture.cluster.verify_replay(1);
    fixture.finish_test();
    trace
}

#[test]
fn held_call_of_a_moved_caller_is_rejected_if_it_was_sent_before_its_parameters_were_reordered() {
    for (destination, moves_callee) in [(0, false), (1, false), (1, true)] {
        assert_eq!(swap_beside_held_calls(destination, moves_callee), [(0, 1), (1, 1), (4, 1)]);
    }
}

#[test]
fn fence_of_an_unavailable_group_moves_with_its_service_and_rejects_only_the_earlier_calls() {
    use rand::{Rng, SeedableRng};

    use crate::moves::{build_order, build_scope};
    for seed in read_seeds(12) {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, controllers) = Cluster::with_module(build_scan_limits(), [2, 3], build_guest("", 0));
        let (service, first_module) =
            (cluster.find_name(0, "dev/guest"), cluster.upload_module(build_guest(ORDERED, 0)));
        let command = Command::Create { module: first_module, argument: Bytes::new(), controllers: Vec::new() };
        cluster.call_command::<()>(&service, command);
        // The first move between two groups waits for all groups.
        [1, 2, 0, 2, 1, 0].into_iter().for_each(|group| cluster.move_service(&service, group));
        let mut fixture = Fixture { cluster, service, controllers, first_module, last_version: 0 };
        let upgrade = allow_break(fixture.upload_version(SWAPPED));
        fixture.cluster.drain_work();
        // Group 3 sends one call, and holds the next one if it has seen the first move.
        fixture.cluster.stalled_stream = Some((GroupId(3), GroupId(0)));
        for destination in [None, Some(1).filter(|_| random.random())] {
            destination.into_iter().for_each(|group| fixture.cluster.move_service(&fixture.service, group));
            let id = fixture.send_calls(1, [build_trace(json!([10, 3]))]);
            fixture.cluster.wait_for_reply::<()>(id);
        }
        fixture.cluster.groups[3].is_down = true;
        decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
        fixture.cluster.run_rounds(10);
        let mut valid_count = 0;
        for _ in 0..random.random_range(1..4) {
            let source = fixture.cluster.route_name(&fixture.service);
            let destination = (source.0 + random.random_range(1..3)) % 3;
            let status = fixture.cluster.start_move(source, build_order(build_scope(&fixture.service), destination));
            let is_finished = (0..500).any(|_| {
                fixture.cluster.time = fixture.cluster.time.add_ms(200);
                fixture.send_calls(0, [build_trace(json!([4, 10]))]);
                valid_count += 1;
                fixture.cluster.describe_move(&status).phase == MovePhase::Finished
            });
            assert!(is_finished, "seed {seed}: {:?}", fixture.cluster.describe_move(&status));
        }
        fixture.cluster.groups[3].is_down = false;
        fixture.cluster.stalled_stream = Some((GroupId(random.random_range(0..3)), GroupId(3)));
        fixture.cluster.run_rounds(20);
        fixture.cluster.stalled_stream = None;
        fixture.cluster.drain_work();
        fixture.send_calls(1, [build_trace(json!([4, 10]))]);
        fixture.cluster.drain_work();
        assert_eq!(fixture.read_trace(), vec![(4, 1); valid_count + 1], "seed {seed}");
        assert_eq!([0, 1, 2].map(|group| fixture.cluster.count_keys(group, FENCE_TABLE..FENCE_TABLE + 1)), [0; 3]);
        fixture.finish_test();
    }
}

/// The fence would reject its calls while they are forwarded, because it has not asked that group to refresh its routes.
#[test]
fn group_that_is_added_during_a_fence_hosts_no_caller_until_the_unavailable_group_returns() {
    use crate::moves::{build_order, build_scope};
    let mut fixture = Fixture::new(ORDERED);
    fixture.cluster.add_unstarted_group();
    fixture.cluster.start_added_group();
    let upgrade = allow_break(fixture.upload_version(SWAPPED));
    fixture.cluster.move_service(&fixture.service, 2);
    fixture.cluster.drain_work();
    fixture.cluster.groups[1].is_down = true;
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
    fixture.cluster.add_unstarted_group();
    fixture.cluster.start_added_group();
    let status = fixture.cluster.start_move(GroupId(0), build_order(build_scope(&fixture.controllers[0]), 3));
    let mut valid_count = 0;
    for (is_down, expected_group) in [(true, 0), (false, 3)] {
        fixture.cluster.groups[1].is_down = is_down;
        for _ in 0..50 {
            fixture.cluster.time = fixture.cluster.time.add_ms(200);
            fixture.cluster.run_rounds(3);
            let id = fixture.send_calls(0, [build_trace(json!([4, 10]))]);
            valid_count += usize::from(!matches!(fixture.cluster.wait_for_outcome(id), RequestOutcome::Moved(_)));
        }
        let group = fixture.cluster.route_name(&fixture.controllers[0]);
        assert_eq!(group, GroupId(expected_group), "{:?}", fixture.cluster.describe_move(&status));
    }
    fixture.cluster.drain_work();
    assert_eq!(fixture.read_trace(), vec![(4, 1); valid_count]);
}

#[test]
fn stream_repair_repeats_the_request_of_a_call_fence() {
    use crate::registry::{build_payload, sign_change};
    let mut fixture = Fixture::new(ORDERED);
    let upgrade = allow_break(fixture.upload_version(SWAPPED));
    fixture.cluster.stalled_stream = Some((GroupId(0), GroupId(1)));
    decode_reply::<()>(&fixture.run_command(Command::Upgrade(upgrade)));
    let change = RegistryChange::RepairStreams { group: GroupId(0), peers: vec![GroupId(1)] };
    let repair = sign_change(&fixture.cluster.registry, change);
    (0..2).for_each(|group| fixture.cluster.run_block(group, Some(build_payload(&[&repair]))));
    fixture.cluster.stalled_stream = None;
    fixture.cluster.drain_work();
    fixture.send_calls(1, [build_trace(json!([4, 10]))]);
    fixture.cluster.drain_work();
    assert_eq!(fixture.read_trace(), [(4, 1)]);
    fixture.finish_test();
}

/// Moves a caller and its callee at random while one stream at a time stalls, and swaps the parameters of the callee in between.
/// Returns the number of rejected calls.
fn swap_beside_random_moves(seed: u64) -> usize {
    use rand::{Rng, SeedableRng};

    use crate::moves::{build_order, build_scope};
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let (mut cluster, [caller]) = Cluster::with_module(build_scan_limits(), [2], build_guest("", 0));
    let (service, first_module) = (cluster.find_name(0, "dev/guest"), cluster.upload_module(build_guest(ORDERED, 0)));
    let command = Command::Create { module: first_module, argument: Bytes::new(), controllers: Vec::new() };
    cluster.call_command::<()>(&service, command);
    let controllers = [caller.clone(), caller.clone()];
    let mut fixture = Fixture { cluster, service: service.clone(), controllers, first_module, last_version: 0 };
    let upgrade = allow_break(fixture.upload_version(SWAPPED));
    let (mut upgrade_id, mut call_ids, mut version) = (None, Vec::new(), 0);
    let has_replied = |cluster: &Cluster, id: &RequestId| {
        let outcome = cluster.outcomes.get(id).and_then(|outcomes| outcomes.first());
        outcome.map(|outcome| matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_))))
    };
    // The first move of each group waits for all groups.
    [1, 2, 0].into_iter().for_each(|group| fixture.cluster.move_service(&service, group));
    let mut caller_host = GroupId(2);
    for step in 0..70 {
        let [source, destination] = [(); 2].map(|()| GroupId(random.random_range(0..3)));
        // A stall towards the previous host of the caller prolongs the hold of its calls.
        if let Some(host) = fixture.cluster.find_host(&caller).filter(|host| *host != caller_host) {
            fixture.cluster.stalled_stream = Some((host, std::mem::replace(&mut caller_host, host)));
        } else if random.random_ratio(1, 60) {
            fixture.cluster.stalled_stream = Some((source, destination));
        }
        let name = if step < 20 && random.random_ratio(4, 5) { &caller } else { &service };
        if let Some(host) = fixture.cluster.find_host(name).filter(|_| random.random_ratio(1, 4)) {
            let (order, operator) = (build_order(build_scope(name), destination.0), Some(crate::moves::get_operator()));
            fixture.cluster.submit_action(destination, operator, Action::PermitMove(order.scope.clone()));
            fixture.cluster.submit_action(host, operator, Action::StartMove(order));
        }
        // Each call names the version for which it is encoded. None is sent while an upgrade has no outcome.
        match upgrade_id.map_or(Some(false), |id| has_replied(&fixture.cluster, &id)) {
            None => {}
            Some(false) if step >= 15 && random.random_ratio(1, 5) => {
                upgrade_id = Some(fixture.submit_command(Command::Upgrade(upgrade.clone())));
            }
            Some(is_upgraded) => {
                version = u32::from(is_upgraded);
                let id = fixture.send_calls(0, [build_trace(json!([version, 3]))]);
                call_ids.extend((!is_upgraded).then_some(id));
            }
        }
        fixture.cluster.run_rounds(1);
    }
    fixture.cluster.stalled_stream = None;
    fixture.cluster.drain_work();
    fixture.send_calls(0, [build_trace(json!([2, 3]))]);
    fixture.cluster.drain_work();
    let trace = fixture.read_trace();
    assert!(!trace.contains(&(0, 1)), "seed {seed}: a call has run with swapped arguments");
    assert!(trace.last() >= Some(&(2, version)), "seed {seed}: the last call is missing in {trace:?}");
    assert_eq!(fixture.cluster.count_keys(2, 0x5f..0x60), 0);
    let sent_count = call_ids.iter().filter(|id| has_replied(&fixture.cluster, id) == Some(true)).count();
    fixture.finish_test();
    sent_count - trace.iter().filter(|entry| **entry == (0, 0)).count()
}

#[test]
fn no_call_runs_with_reordered_parameters_beside_random_moves_and_stalls() {
    // The seeds 24 and 30 fail if a handoff does not wait for the fence.
    assert!((20..32).map(swap_beside_random_moves).sum::<usize>() > 10);
}

#[test]
fn request_that_was_queued_before_its_parameters_were_reordered_is_rejected() {
    for backward_step_ms in [0, 600_000] {
        let mut fixture = Fixture::new("act_async(amount: u8, fee: u8): unit");
        let upgrade = allow_break(fixture.upload_version("act_async(fee: u8, amount: u8): unit"));
        let (service, request) = (fixture.service.clone(), Invocation("act_async", encode_cbor(&(10, 3))));
        // Only a gap that is not yet confirmed can be taken back.
        fixture.cluster.groups[0].replica.time_quality = ssc_execution::TimeQuality::Plausible;
        fixture.cluster.time = fixture.cluster.time.add_ms(backward_step_ms);
        fixture.submit_script([Sleep(500)]);
        let upgrade_id = fixture.start_upgrade(&upgrade);
        let (held_id, other_id) =
            (fixture.submit_invocation(&service, request.clone()), fixture.submit_script([Sleep(1)]));
        fixture.cluster.run_rounds(2);
        fixture.cluster.time.0 -= backward_step_ms;
        // The harness compares the time of announced work with its clock, which is now behind.
        for _ in 0..100 {
            fixture.cluster.start_round();
            fixture.cluster.run_block(0, Some(Default::default()));
        }
        fixture.cluster.wait_for_reply::<()>(upgrade_id);
        assert_conflict(fixture.cluster.wait_for_outcome(held_id), "after this was sent");
        fixture.cluster.wait_for_reply::<()>(other_id);
        let lead_ms = fixture.cluster.groups[0].replica.executor.get_header().time.get_ms_since(fixture.cluster.time);
        assert!(lead_ms <= backward_step_ms / 2, "the block time is still {lead_ms} ms ahead");
        let later_id = fixture.submit_invocation(&service, request);
        fixture.cluster.wait_for_reply::<()>(later_id);
        fixture.finish_test();
    }
}

#[test]
fn queued_call_with_a_withdrawn_parameter_refuses_the_reuse_of_its_index() {
    let mut fixture = Fixture::new("act(a: u8): unit");
    decode_reply::<()>(&fixture.run_upgrade("act(a: u8, fee: ?u8): unit"));
    decode_reply::<()>(&fixture.run_undo());
    decode_reply::<()>(&fixture.run_command(Command::Pause));
    fixture.send_calls(0, [build_act(json!([1, 3]))]);
    let command = Command::Upgrade(allow_break(fixture.upload_version("act(a: u8, tax: ?u8): unit")));
    assert_conflict(fixture.run_command(command), "a queued call for `act` could not run");
    decode_reply::<()>(&fixture.run_upgrade("act(a: u8, fee: ?u8): unit"));
}
