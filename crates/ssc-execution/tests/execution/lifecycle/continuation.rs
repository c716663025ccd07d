//! An imported service continues the exported one: its idempotency keys and events agree with its storage.

use std::collections::BTreeSet;

use rand::prelude::*;

use super::export::*;
use super::*;
use crate::events::request_grant;
use crate::identity::{run_keyed, submit_keyed};
use crate::moves::{build_order, build_scope};

/// The failure of a retry whose update ran on a deleted or replaced service.
const DISCARDED: (FailureReason, bool) = (FailureReason::Aborted, true);

type Export = (SnapshotDescription, Vec<Bytes>);

fn stage_export(cluster: &mut Cluster, target: &str, (snapshot, pages): &Export) -> ImportPlan {
    let plan = build_plan(snapshot, pages, true);
    cluster.call_command::<ImportProgress>(target, Command::StartImport(plan.clone()));
    (0..pages.len()).for_each(|index| cluster.call_command(target, build_page(&plan, pages, index)));
    plan
}

pub fn import_export(cluster: &mut Cluster, target: &str, export: &Export) {
    let plan = stage_export(cluster, target, export);
    cluster.call_command(target, build_finish(&plan))
}

/// Appends the line `key` under that idempotency key.
fn append_keyed(cluster: &mut Cluster, service: &str, key: &str) -> u64 {
    decode_reply(&run_keyed(cluster, key, &build_call(service, "append", (key,))))
}

#[test]
fn imported_service_has_exactly_the_keys_of_the_snapshot() {
    let (mut cluster, [service, _]) = Cluster::with_services(build_limits(), [0, 1]);
    append_keyed(&mut cluster, &service, "before");
    let snapshot = start_export(&mut cluster, &service);
    append_keyed(&mut cluster, &service, "during");
    let pages = read_pages(&mut cluster, &service, snapshot.id, |_| {});
    let mut export = (snapshot, pages);
    append_keyed(&mut cluster, &service, "after");
    for target in [service.clone(), cluster.find_name(1, "dev/copy"), cluster.find_name(0, "dev/second-copy")] {
        import_export(&mut cluster, &target, &export);
        export = export_pages(&mut cluster, &target);
        if target == service {
            assert_eq!(append_keyed(&mut cluster, &target, "before"), 1);
            for key in ["during", "after"] {
                assert_eq!(
                    expect_failure(&run_keyed(&mut cluster, key, &build_call(&target, "append", (key,)))),
                    DISCARDED
                );
            }
            assert_eq!(cluster.list_lines(&target), ["before"]);
            continue;
        }
        let replies = ["before", "after", "during", "after"].map(|key| append_keyed(&mut cluster, &target, key));
        assert_eq!(replies, [1, 2, 3, 2]);
        assert_eq!(cluster.list_lines(&target), ["before", "after", "during"]);
        let outcome = run_keyed(&mut cluster, "before", &build_call(&target, "append", ("other",)));
        assert_eq!(expect_rejection(&outcome), RejectionReason::IdempotencyKeyReused);
    }
    cluster.finish_test();
}

#[test]
fn key_belongs_to_the_service_that_runs_its_update_even_within_one_block() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let export = export_pages(&mut cluster, &service);
    append_keyed(&mut cluster, &service, "replaced");
    let (plan, call) = (stage_export(&mut cluster, &service, &export), build_call(&service, "append", ("k",)));
    let earlier = submit_keyed(&mut cluster, USER, "k", &call);
    cluster.submit_command(OWNER, &service, build_finish(&plan));
    let later = submit_keyed(&mut cluster, USER, "k", &call);
    assert_eq!(cluster.wait_for_reply::<u64>(earlier), 2);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(later)), DISCARDED);
    assert_eq!(cluster.list_lines(&service), [""; 0]);
    cluster.finish_test();
}

#[test]
fn imported_failure_does_not_hide_a_later_run_with_effects() {
    let (mut cluster, service) = (Cluster::new(1, build_limits()), "dev/bank");
    let module = wat::parse_str(include_str!("../device_guest.wat")).unwrap().leak();
    let call = build_call(service, "look_up_and_withdraw", ());
    cluster.deploy_services(&[service.into()], module, ());
    assert_eq!(["earlier", "k"].map(|key| decode_reply::<u64>(&run_keyed(&mut cluster, key, &call))), [1, 3]);
    let export = export_pages(&mut cluster, service);
    cluster.submit_delete(service);
    cluster.deploy_services(&[service.into()], module, ());
    assert_eq!(decode_reply::<u64>(&run_keyed(&mut cluster, "k", &call)), 1);
    import_export(&mut cluster, service, &export);
    assert_eq!(expect_failure(&run_keyed(&mut cluster, "k", &call)), DISCARDED);
    assert_eq!(decode_reply::<u64>(&run_keyed(&mut cluster, "earlier", &call)), 1);
    cluster.finish_test();
}

#[test]
fn of_two_imported_runs_only_the_one_with_effects_answers_a_retry() {
    let (mut cluster, service) = (Cluster::new(1, build_limits()), "dev/bank");
    let module = wat::parse_str(include_str!("../device_guest.wat")).unwrap().leak();
    let call = build_call(service, "redeem_with_equal_reads", ());
    cluster.deploy_services(&[service.into()], module, ());
    let replies = ["earlier", "k"].map(|key| decode_reply::<Option<u64>>(&run_keyed(&mut cluster, key, &call)));
    assert_eq!(replies, [Some(1), None]);
    let refused_export = export_pages(&mut cluster, service);
    cluster.submit_delete(service);
    cluster.deploy_services(&[service.into()], module, ());
    assert_eq!(decode_reply::<u64>(&run_keyed(&mut cluster, "k", &call)), 1);
    let paid_export = export_pages(&mut cluster, service);
    for _ in 0..2 {
        import_export(&mut cluster, service, &paid_export);
        cluster.drain_work();
        assert_eq!(decode_reply::<u64>(&run_keyed(&mut cluster, "k", &call)), 1);
        import_export(&mut cluster, service, &refused_export);
        assert_eq!(expect_failure(&run_keyed(&mut cluster, "k", &call)), DISCARDED);
    }
    cluster.finish_test();
}

#[test]
fn import_into_another_cluster_does_not_reuse_the_service_id() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let mut ids = BTreeSet::from([request_grant(&mut cluster, &service, None).backlog.generation.service_id]);
    let export = export_pages(&mut cluster, &service);
    for delay_ms in [0, 1000] {
        let mut other_cluster = Cluster::new(1, build_limits());
        other_cluster.time = cluster.time.add_ms(delay_ms);
        other_cluster.upload_module(TEST_SERVICE);
        import_export(&mut other_cluster, &service, &export);
        let id = request_grant(&mut other_cluster, &service, None).backlog.generation.service_id;
        assert!(ids.insert(id) && id < 1 << 51, "{id} after {ids:?}");
        other_cluster.finish_test();
    }
}

#[test]
fn replacement_does_not_silently_run_a_timer_again() {
    let (mut cluster, service) = (Cluster::new(1, build_limits()), "dev/a");
    cluster.deploy_services(&[service.into()], TEST_SERVICE, ());
    cluster.run_update(service, "set_timers", (5000, false));
    let export = export_pages(&mut cluster, service);
    cluster.time = cluster.time.add_ms(60_000);
    cluster.drain_work();
    assert_eq!(cluster.list_lines(service).len(), 2);
    let checksum = stage_export(&mut cluster, service, &export).checksum;
    let outcome = cluster.run_command(service, Command::FinishImport { checksum, may_replace: true, is_paused: false });
    assert_eq!(expect_rejection(&outcome), RejectionReason::Conflict);
    let outcome = cluster.run_command(service, Command::ForceImport { checksum, is_paused: false });
    assert_eq!(expect_rejection(&outcome), RejectionReason::Conflict);
    cluster.call_command::<()>(service, Command::FinishImport { checksum, may_replace: true, is_paused: true });
    cluster.run_rounds(5);
    assert_eq!(cluster.list_lines(service), [""; 0]);
    cluster.call_command::<()>(service, Command::Resume);
    cluster.drain_work();
    assert_eq!(cluster.list_lines(service).len(), 2);
    cluster.finish_test();
}

#[test]
fn import_after_a_deletion_restores_a_large_outcome() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let call = build_call(&service, "replace_blob", (Bytes::from(vec![7; 2000]),));
    let [_, expected] = ["earlier", "k"].map(|key| run_keyed(&mut cluster, key, &call));
    let export = export_pages(&mut cluster, &service);
    cluster.submit_delete(&service);
    cluster.drain_work();
    import_export(&mut cluster, &service, &export);
    assert_eq!(run_keyed(&mut cluster, "k", &call), expected);
    cluster.finish_test();
}

#[test]
fn deletion_frees_the_capacity_of_outcomes_and_of_keys_without_effects() {
    let (mut cluster, [service]) =
        Cluster::with_services(Limits { max_idempotency_bytes: 16 << 10, ..build_limits() }, [0]);
    let replace = build_call(&service, "replace_blob", (Bytes::from(vec![7; 2000]),));
    for round in 0..6 {
        cluster.run_update(&service, "replace_blob", (Bytes::from(vec![7; 2000]),));
        for _ in 0..2 {
            assert!(
                decode_reply::<Option<Bytes>>(&run_keyed(&mut cluster, &format!("large{round}"), &replace)).is_some()
            );
        }
        let read = build_call(&service, "list_lines", ());
        (0..8).for_each(|index| _ = decode_reply::<Vec<String>>(&run_keyed(&mut cluster, &index.to_string(), &read)));
        cluster.submit_delete(&service);
        assert_eq!(expect_rejection(&run_keyed(&mut cluster, "0", &read)), RejectionReason::NoSuchService);
        cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
    }
    cluster.finish_test();
}

#[test]
fn imported_keys_do_not_also_count_for_the_replaced_service() {
    let (mut cluster, [service]) =
        Cluster::with_services(Limits { max_idempotency_bytes: 4096, ..build_limits() }, [0]);
    for _ in 0..6 {
        (0..8).for_each(|index| assert_eq!(append_keyed(&mut cluster, &service, &index.to_string()), index + 1));
        cluster.run_update(&service, "append", ("changes the checksum",));
        let export = export_pages(&mut cluster, &service);
        import_export(&mut cluster, &service, &export);
    }
    cluster.finish_test();
}

#[test]
fn key_with_an_effect_runs_once_across_deletions_imports_and_moves() {
    for seed in read_seeds(8) {
        let (mut cluster, [service, origin]) = Cluster::with_services(build_limits(), [0, 1]);
        let mut random = StdRng::seed_from_u64(seed);
        // The export of another service changes the name in the digests of the keys.
        let mut exports = vec![(export_pages(&mut cluster, &origin), BTreeSet::new())];
        let (mut used_keys, mut current_keys) = (BTreeSet::<String>::new(), Some(BTreeSet::new()));
        let build_update =
            |key: &str| build_call(&service, "append_after_sleep", (key, if key.ends_with('s') { 600_000 } else { 0 }));
        for step in 0..24 {
            let (source, rate) = (cluster.route_name(&service), *[1 << 20, 1 << 30].choose(&mut random).unwrap());
            let order = MoveOrder { max_bytes_per_second: rate, ..build_order(build_scope(&service), 1 - source.0) };
            let operation = random.random_range(0..7);
            match (operation, &mut current_keys) {
                (0, _) => cluster.move_service(&service, 1 - source.0),
                (1, _) => {
                    let (export, keys) = exports.choose(&mut random).unwrap();
                    let checksum = stage_export(&mut cluster, &service, export).checksum;
                    cluster.call_command::<()>(&service, Command::ForceImport { checksum, is_paused: false });
                    current_keys = Some(keys.clone());
                }
                (_, None) => {
                    cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
                    current_keys = Some(BTreeSet::new());
                }
                (2, Some(keys)) => exports.push((export_pages(&mut cluster, &service), keys.clone())),
                (3 | 4, Some(_)) => {
                    let key = format!("{step}s");
                    submit_keyed(&mut cluster, USER, &key, &build_update(&key));
                    let status = (operation == 4).then(|| cluster.start_move(source, order));
                    cluster.run_rounds(random.random_range(0..3));
                    let id = cluster.submit_delete(&service);
                    cluster.wait_for_reply::<()>(id);
                    if let Some(status) = status {
                        assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
                    }
                    used_keys.insert(key);
                    current_keys = None;
                }
                (_, Some(keys)) => {
                    keys.insert(step.to_string());
                    used_keys.insert(step.to_string());
                }
            }
            for key in &used_keys {
                let outcome = run_keyed(&mut cluster, key, &build_update(key));
                if current_keys.as_ref().is_some_and(|keys| keys.contains(key)) {
                    decode_reply::<u64>(&outcome);
                } else {
                    assert_eq!(expect_failure(&outcome), DISCARDED, "seed {seed}, step {step}, key {key}");
                }
            }
            if let Some(keys) = &current_keys {
                assert_eq!(cluster.list_lines(&service).len(), keys.len(), "seed {seed}, step {step}");
            }
        }
        cluster.finish_test();
    }
}

#[test]
fn move_of_slots_carries_more_former_states_than_a_batch_and_those_that_lived_for_one_block() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [1]);
    let module = Digest::hash_parts(Domain::Module, &[TEST_SERVICE]);
    let names = (0..).map(|index| format!("dev/order{index}"));
    let names = Vec::from_iter(names.filter(|name| cluster.route_name(name) == GroupId(0)).take(1100));
    let submit_lifetime = |cluster: &mut Cluster, name: &str, key: &str| {
        cluster.submit_deploy(name, module, ());
        let id = submit_keyed(cluster, USER, key, &build_call(name, "append", (key,)));
        cluster.submit_delete(name);
        id
    };
    names.iter().for_each(|name| _ = submit_lifetime(&mut cluster, name, "early"));
    cluster.drain_work();
    let status = cluster.start_move(GroupId(0), build_order(MoveScope::Slots { first: 0, last: u16::MAX }, 1));
    cluster.wait_for_move(&status, |status| status.phase != MovePhase::Scanning);
    let late_id = submit_lifetime(&mut cluster, &names[0], "late");
    assert_eq!(cluster.wait_for_reply::<u64>(late_id), 1);
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    let retries = names.iter().map(|name| (name, "early")).chain([(&names[0], "late")]);
    for id in Vec::from_iter(retries.map(|(name, key)| {
        assert_eq!(cluster.route_name(name), cluster.route_name(&service));
        submit_keyed(&mut cluster, USER, key, &build_call(name, "append", (key,)))
    })) {
        assert_eq!(expect_failure(&cluster.wait_for_outcome(id)), DISCARDED);
    }
    cluster.finish_test();
}

#[test]
fn former_state_keeps_keys_of_several_erasure_pages_through_a_move() {
    let (mut cluster, [service, _]) = Cluster::with_services(build_limits(), [0, 1]);
    let submit_updates = |cluster: &mut Cluster| {
        Vec::from_iter((0..5000).map(|index| {
            let call = build_call(&service, "append_after_sleep", ("x", index % 2 * 600_000));
            submit_keyed(cluster, USER, &index.to_string(), &call)
        }))
    };
    submit_updates(&mut cluster);
    let id = cluster.submit_delete(&service);
    cluster.wait_for_reply::<()>(id);
    cluster.move_service(&service, 1);
    cluster.drain_work();
    for id in submit_updates(&mut cluster) {
        assert_eq!(expect_failure(&cluster.wait_for_outcome(id)), DISCARDED);
    }
    cluster.finish_test();
}

#[test]
fn retries_of_an_update_that_a_deletion_aborted_run_on_the_successor_only_after_the_retention() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let call = build_call(&service, "append_after_sleep", ("x", 100));
    let id = submit_keyed(&mut cluster, USER, "k", &call);
    cluster.run_rounds(1);
    cluster.submit_delete(&service);
    cluster.drain_work();
    assert_eq!(expect_failure(&cluster.outcomes[&id][0]), (FailureReason::Aborted, true));

    cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
    cluster.time = cluster.time.add_ms(cluster.registry.limits.idempotency_retention_ms - 10_000);
    assert_eq!(expect_failure(&run_keyed(&mut cluster, "k", &call)), DISCARDED);
    let reuse = run_keyed(&mut cluster, "k", &build_call(&service, "append", ("other",)));
    assert_eq!(expect_rejection(&reuse), RejectionReason::IdempotencyKeyReused);
    cluster.time = cluster.time.add_ms(10_000);
    for _ in 0..2 {
        let ids = [(); 2].map(|()| submit_keyed(&mut cluster, USER, "k", &call));
        assert_eq!(ids.map(|id| cluster.wait_for_reply::<u64>(id)), [1, 1]);
    }
    assert_eq!(cluster.list_lines(&service), ["x"]);
    cluster.finish_test();
}

#[test]
fn update_that_was_suspended_in_an_incomplete_export_does_not_run_again() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let id = submit_keyed(&mut cluster, USER, "k", &build_call(&service, "append_after_sleep", ("x", 100)));
    let snapshot: SnapshotDescription =
        cluster.call_command(&service, Command::StartExport { allows_incomplete: true });
    assert_eq!(cluster.wait_for_reply::<u64>(id), 1);
    let pages = read_pages(&mut cluster, &service, snapshot.id, |_| {});
    import_export(&mut cluster, "dev/copy", &(snapshot, pages));
    let outcome = run_keyed(&mut cluster, "k", &build_call("dev/copy", "append_after_sleep", ("x", 100)));
    assert_eq!(expect_failure(&outcome), (FailureReason::Aborted, true));
    cluster.finish_test();
}

#[test]
fn export_with_a_queued_call_needs_consent() {
    let (mut cluster, [caller, service]) = Cluster::with_services(build_limits(), [0, 0]);
    cluster.call_command::<()>(&service, Command::Pause);
    cluster.run_update(&caller, "send_one_way", (&service, "record_caller"));
    let outcome = cluster.run_command(&service, Command::StartExport { allows_incomplete: false });
    assert_eq!(expect_rejection(&outcome), RejectionReason::Conflict);
    assert!(format!("{outcome:?}").contains("1 queued calls"), "{outcome:?}");
    cluster.call_command::<SnapshotDescription>(&service, Command::StartExport { allows_incomplete: true });
    cluster.call_command::<()>(&service, Command::Resume);
    cluster.finish_test();
}

#[test]
fn imported_service_has_the_events_and_counters_of_the_snapshot() {
    let limits = Limits { max_retained_event_count: 150, ..build_limits() };
    let (mut cluster, [service]) = Cluster::with_services(limits, [0]);
    let emit_event = |cluster: &mut Cluster, service: &str, index: u64| {
        let emitted: Option<u64> = cluster.call_update(service, "emit_events", (format!("{index:04}"), 2500, 1));
        assert_eq!(emitted, Some(index));
    };
    (0..160).for_each(|index| emit_event(&mut cluster, &service, index));
    cluster.run_update(&service, "send_one_way", (&service, "missing"));
    let read_backlogs = |cluster: &mut Cluster, service: &str| {
        let backlogs = [0, 30, 80, 150].map(|index| request_grant(cluster, service, Some(index)).backlog);
        backlogs.map(|backlog| (backlog.first_index, backlog.events))
    };
    let expected = read_backlogs(&mut cluster, &service);
    let snapshot = start_export(&mut cluster, &service);
    (160..200).for_each(|index| emit_event(&mut cluster, &service, index));
    let pages = read_pages(&mut cluster, &service, snapshot.id, |_| {});
    import_export(&mut cluster, "dev/copy", &(snapshot, pages));
    assert!(expected[0].0 == 10 && read_backlogs(&mut cluster, "dev/copy") == expected);
    emit_event(&mut cluster, "dev/copy", 160);
    assert_eq!(cluster.call_query::<u64>("dev/copy", "get_one_way_failure_count", ()), 1);
    cluster.submit_delete("dev/copy");
    cluster.finish_test();
}

#[test]
fn replacement_of_another_service_or_of_unfinished_work_must_be_forced() {
    let (mut cluster, [source, other, busy, retyped]) = Cluster::with_services(build_limits(), [0; 4]);
    let exports = [&source, &busy, &retyped].map(|service| export_pages(&mut cluster, service));
    cluster.submit_update(&busy, "append_after_sleep", ("x", 60_000));
    cluster.submit_delete(&retyped);
    cluster.deploy_services(std::slice::from_ref(&retyped), NOTEBOOK_V1, ());
    for ((target, expected), export) in
        [(other, &*source), (busy, "suspended"), (retyped, "Notebook")].iter().zip(&exports)
    {
        let plan = stage_export(&mut cluster, target, export);
        let outcome = cluster.run_command(target, build_finish(&plan));
        assert_eq!(expect_rejection(&outcome), RejectionReason::Conflict);
        assert!(format!("{outcome:?}").contains(expected), "{outcome:?}");
        cluster.call_command::<()>(target, Command::ForceImport { checksum: plan.checksum, is_paused: false });
        stage_export(&mut cluster, target, export);
        assert!(format!("{:?}", cluster.run_command(target, build_finish(&plan))).contains("already imported"));
    }
    cluster.finish_test();
}

fn is_index_ambiguous(cluster: &mut Cluster, service: &str, start_index: usize) -> bool {
    let (authorization, start_index) = (build_call(service, AUTHORIZATION_METHOD, ()), Some(start_index as u64));
    let action = Action::SubscribeWithoutServiceId(SubscriptionRequest { authorization, start_index });
    let id = cluster.submit_action(cluster.route_name(service), None, action);
    let RequestOutcome::Completed(CallOutcome::Replied(value)) = cluster.wait_for_outcome(id) else {
        panic!("no grant for start_index {start_index:?}")
    };
    codec::decode::<Grant>(&value).unwrap().is_index_ambiguous()
}

#[test]
fn index_without_a_service_id_is_ambiguous_only_where_indices_were_reused() {
    let (mut cluster, [replaced, recreated]) = Cluster::with_services(build_limits(), [0, 0]);
    let list_ambiguous_indices = |cluster: &mut Cluster, service: &str| {
        Vec::from_iter((0..6).filter(|index| is_index_ambiguous(cluster, service, *index)))
    };
    for service in [&replaced, &recreated] {
        cluster.run_update(service, "emit_events", ("old", 1, 2));
        assert_eq!(list_ambiguous_indices(&mut cluster, service), [0; 0]);
    }
    let export = export_pages(&mut cluster, &replaced);
    cluster.run_update(&replaced, "emit_events", ("lost", 1, 2));
    import_export(&mut cluster, &replaced, &export);
    assert_eq!(list_ambiguous_indices(&mut cluster, &replaced), [3, 4, 5]);

    let id = cluster.submit_delete(&recreated);
    cluster.wait_for_reply::<()>(id);
    cluster.deploy_services(std::slice::from_ref(&recreated), TEST_SERVICE, ());
    cluster.run_update(&recreated, "emit_events", ("new", 1, 4));
    assert_eq!(list_ambiguous_indices(&mut cluster, &recreated), [1, 2]);
    assert_eq!(request_grant(&mut cluster, &recreated, Some(2)).backlog.events.len(), 2);
    cluster.finish_test();
}

#[test]
fn records_of_deleted_names_are_bounded_and_their_indices_stay_ambiguous_after_a_move() {
    const MAX_RECORD_COUNT: usize = 16;
    let source = r#"(module (import "ssc" "reply" (func $reply (param i32 i32 i32))) (import "ssc" "emit_event" (func $emit (param i32 i32) (result i64)))
        (memory (export "memory") 1) (data (i32.const 0) "\f5") (func $accept (call $reply (i32.const 0) (i32.const 1) (i32.const 0)))
        (func (export "ssc_update_emit") (drop (call $emit (i32.const 0) (i32.const 1))) (call $accept))
        (export "ssc_query_authorize_subscription" (func $accept)))"#;
    let wasm = &*wat::parse_str(source).unwrap().leak();
    let mut cluster = Cluster::new(2, Limits { group_storage_bytes: 1024 * MAX_RECORD_COUNT as u64, ..build_limits() });
    // All names are in four buckets of group 0.
    let get_bucket = |name: &str| name.parse::<ServiceName>().unwrap().compute_hash() >> 48;
    let first_bucket = get_bucket(&cluster.find_name(0, "dev/s")) / 4;
    let names = (0..).map(|index| format!("dev/s{index}")).filter(|name| get_bucket(name) / 4 == first_bucket);
    let names = Vec::from_iter(names.take(3 * MAX_RECORD_COUNT));
    for (index, name) in names.iter().enumerate() {
        cluster.deploy_services(std::slice::from_ref(name), wasm, ());
        cluster.call_update::<bool>(name, "emit", ());
        assert!(index > MAX_RECORD_COUNT || !is_index_ambiguous(&mut cluster, name, 1), "false gap at name {index}");
        let id = cluster.submit_delete(name);
        cluster.wait_for_reply::<()>(id);
        cluster.time = cluster.time.add_ms(2 * cluster.registry.limits.reclaim_delay_ms);
        cluster.drain_work();
        assert!(cluster.count_keys(0, 0x74..0x75) <= MAX_RECORD_COUNT + 4, "too many records after name {index}");
    }
    for (index, name) in names.iter().enumerate().step_by(5) {
        cluster.deploy_services(std::slice::from_ref(name), wasm, ());
        if index % 2 == 0 {
            cluster.move_service(name, 1);
        }
        assert_eq!([0, 1, 2].map(|index| is_index_ambiguous(&mut cluster, name, index)), [false, true, false]);
    }
    cluster.verify_replay(1);
}

/// The reply of an update can contain an index.
#[test]
fn index_of_a_service_that_had_no_subscriber_is_ambiguous_after_its_deletion() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    cluster.run_update(&service, "emit_events", ("old", 1, 2));
    let id = cluster.submit_delete(&service);
    cluster.wait_for_reply::<()>(id);
    cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
    cluster.run_update(&service, "emit_events", ("new", 1, 4));
    assert_eq!([0, 1, 2, 3].map(|index| is_index_ambiguous(&mut cluster, &service, index)), [false, true, true, false]);
    cluster.finish_test();
}

/// Either name may have had further services in the other cluster, and an export names only its last source.
#[test]
fn index_is_ambiguous_after_an_import_from_another_cluster() {
    let (mut source, [service]) = Cluster::with_services(build_limits(), [0]);
    source.run_update(&service, "emit_events", ("old", 1, 2));
    let (export, mut cluster) = (export_pages(&mut source, &service), Cluster::new(1, build_limits()));
    let copy = cluster.find_name(0, "dev/copy");
    cluster.deploy_services(&["dev/module-holder".into()], TEST_SERVICE, ());
    let mut indirect_cluster = Cluster::new(1, build_limits());
    indirect_cluster.deploy_services(&["dev/module-holder".into()], TEST_SERVICE, ());
    import_export(&mut indirect_cluster, &copy, &export);
    let indirect_export = export_pages(&mut indirect_cluster, &copy);
    import_export(&mut indirect_cluster, &service, &indirect_export);
    assert!(is_index_ambiguous(&mut indirect_cluster, &service, 1));
    for name in [&service, &copy] {
        import_export(&mut cluster, name, &export);
        assert_eq!([0, 1].map(|index| is_index_ambiguous(&mut cluster, name, index)), [false, true]);
    }
    cluster.finish_test();
}

#[test]
fn every_index_needs_a_service_id_in_a_cluster_with_unrecorded_deletions() {
    for (protocol_version, expected) in [(1, true), (2, true), (3, false)] {
        let mut cluster = Cluster::with_genesis_version(1, build_limits(), protocol_version);
        let service = cluster.find_name(0, "dev/events");
        cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
        cluster.run_update(&service, "emit_events", ("new", 1, 2));
        assert_eq!([0, 1].map(|index| is_index_ambiguous(&mut cluster, &service, index)), [false, expected]);
        assert_eq!(request_grant(&mut cluster, &service, Some(1)).backlog.events.len(), 1);
        cluster.finish_test();
    }
}

#[test]
fn equal_last_event_of_another_service_does_not_show_one_history() {
    let (mut cluster, [replaced, other]) = Cluster::with_services(build_limits(), [0, 0]);
    for service in [&replaced, &other] {
        cluster.run_update(service, "emit_events", (service, 1, 2));
    }
    let ids = [&replaced, &other].map(|service| cluster.submit_update(service, "emit_events", ("broadcast", 1, 1)));
    ids.into_iter().for_each(|id| drop(cluster.wait_for_outcome(id)));
    let export = export_pages(&mut cluster, &other);
    let checksum = stage_export(&mut cluster, &replaced, &export).checksum;
    cluster.call_command::<()>(&replaced, Command::ForceImport { checksum, is_paused: false });
    assert!(is_index_ambiguous(&mut cluster, &replaced, 2));
    cluster.finish_test();
}

#[test]
fn index_of_an_earlier_service_is_ambiguous_across_deletions_imports_and_moves() {
    for seed in read_seeds(8) {
        let (mut cluster, [service, origin]) = Cluster::with_services(build_limits(), [0, 1]);
        let mut random = StdRng::seed_from_u64(seed);
        // A history lists a unique number for each event. Each of its prefixes is what some subscriber has read.
        cluster.run_update(&origin, "emit_events", ("origin", 1, 3));
        let mut exports = vec![(export_pages(&mut cluster, &origin), vec![100, 101, 102])];
        let (mut histories, mut current_history) = (BTreeSet::<Vec<u32>>::new(), Some(Vec::new()));
        for step in 0..20 {
            match (random.random_range(0..8), &mut current_history) {
                (0, _) => cluster.move_service(&service, 1 - cluster.route_name(&service).0),
                (1, _) => {
                    let (export, history) = exports.choose(&mut random).unwrap();
                    let checksum = stage_export(&mut cluster, &service, export).checksum;
                    cluster.call_command::<()>(&service, Command::ForceImport { checksum, is_paused: false });
                    current_history = Some(history.clone());
                }
                (_, None) => {
                    cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
                    current_history = Some(Vec::new());
                }
                (2, Some(history)) => exports.push((export_pages(&mut cluster, &service), history.clone())),
                (3, Some(_)) => {
                    let id = cluster.submit_delete(&service);
                    cluster.wait_for_reply::<()>(id);
                    current_history = None;
                }
                (_, Some(history)) => {
                    cluster.call_update::<u64>(&service, "emit_events", ("event", 1, 1));
                    history.push(step);
                }
            }
            let Some(history) = &current_history else { continue };
            assert!(!is_index_ambiguous(&mut cluster, &service, 0));
            histories.extend((1..=history.len()).map(|length| history[..length].to_vec()));
            for prefix in histories.iter().filter(|prefix| !history.starts_with(prefix)) {
                let is_ambiguous = is_index_ambiguous(&mut cluster, &service, prefix.len());
                assert!(is_ambiguous, "seed {seed}, step {step}: {history:?} after {prefix:?}");
            }
        }
        cluster.finish_test();
    }
}

#[test]
fn calls_of_a_name_keep_their_order_across_deletions_imports_and_moves() {
    for seed in read_seeds(8) {
        let (mut cluster, [caller, callee, ..]) = Cluster::with_services(build_limits(), [0, 1, 2, 3]);
        let mut random = StdRng::seed_from_u64(seed);
        let (export, mut expected_lines) = (export_pages(&mut cluster, &caller), Vec::new());
        cluster.call_command::<()>(&callee, Command::Pause);
        for call_count in 3_u32..9 {
            cluster.run_update(&caller, "send_with_credit", (&callee, call_count));
            expected_lines.extend((0..call_count).map(|index| index.to_string()));
            let operation = random.random_range(0..3);
            if operation == 0 {
                let checksum = stage_export(&mut cluster, &caller, &export).checksum;
                cluster.call_command::<()>(&caller, Command::ForceImport { checksum, is_paused: false });
            } else if operation == 1 {
                let id = cluster.submit_delete(&caller);
                cluster.wait_for_reply::<()>(id);
            }
            for _ in 0..random.random_range(0..3) {
                cluster.move_service(&caller, (cluster.route_name(&caller).0 + random.random_range(1..4)) % 4);
            }
            if operation == 1 {
                cluster.deploy_services(std::slice::from_ref(&caller), TEST_SERVICE, ());
            }
        }
        cluster.call_command::<()>(&callee, Command::Resume);
        cluster.drain_work();
        assert_eq!(cluster.list_lines(&callee), expected_lines, "seed {seed}");
    }
}
