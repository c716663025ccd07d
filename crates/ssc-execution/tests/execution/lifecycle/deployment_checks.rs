//! Deployments and deletions that would abandon data or work.

use std::collections::BTreeMap;

use serde::de::IgnoredAny;

use super::*;

pub const SERVICE: &str = "dev/orders";

/// Returns a cluster in which [`SERVICE`] runs the first version, and the digests of both versions.
pub fn start_orders() -> (Cluster, [Digest; 2]) {
    let mut cluster = Cluster::new(1, build_limits());
    cluster.deploy_services(&[SERVICE.into()], ORDERS_V1, ());
    let modules = [ORDERS_V1, ORDERS_V2].map(|wasm| cluster.upload_module(wasm));
    (cluster, modules)
}

#[track_caller]
pub fn assert_conflict(outcome: RequestOutcome, expected: &str) {
    assert_eq!(expect_rejection(&outcome), RejectionReason::Conflict, "{outcome:?}");
    assert!(format!("{outcome:?}").contains(expected), "{outcome:?} lacks {expected:?}");
}

fn set_payments(cluster: &mut Cluster, ids: std::ops::Range<u64>, variant: &str) {
    let mut payment = BTreeMap::from([("type", variant)]);
    payment.extend((variant == "Card").then_some(("number", "4111")));
    cluster.call_update(SERVICE, "set_payments", (ids.start, ids.end, payment))
}

fn schedule_method(cluster: &mut Cluster, method: &str, id: u64) {
    cluster.call_update::<Result<(), IgnoredAny>>(SERVICE, "schedule_method", (method, id, 2000)).unwrap();
}

#[test]
fn upgrade_that_abandons_data_or_a_timer_needs_force() {
    type Preparation = fn(&mut Cluster);
    let cases: [(Preparation, &str); 8] = [
        (
            |cluster| cluster.call_update(SERVICE, "allocate_id", ()),
            "`next_id` holds data, and the module has no field",
        ),
        (|cluster| cluster.call_update(SERVICE, "set_limit", (5,)), "replaces `limit` with `max_count`"),
        (
            |cluster| cluster.call_update(SERVICE, "add_quantity", (0,)),
            "`quantities` holds a value that the module cannot",
        ),
        (|cluster| set_payments(cluster, 500..501, "Cheque"), "`payments` holds a value that the module cannot decode"),
        (|cluster| set_payments(cluster, 500..501, "Card"), "`payments` holds a value of which the module ignores"),
        (|cluster| schedule_method(cluster, "expire_order", 7), "`expire_order` could not run: the module has no such"),
        (|cluster| schedule_method(cluster, "audit_order", 7), "`audit_order` could not run: the module has no such"),
        (|cluster| schedule_method(cluster, "ship_order", 256), "`ship_order` could not run: invalid argument"),
    ];
    let (mut cluster, [old, new]) = start_orders();
    for (prepare, expected) in cases {
        set_payments(&mut cluster, 0..500, "Cash");
        schedule_method(&mut cluster, "ship_order", 255);
        prepare(&mut cluster);
        assert_conflict(cluster.run_deploy(SERVICE, new), expected);
        assert_conflict(cluster.run_command(SERVICE, build_upgrade(new, Some(old), &[])), expected);
        assert_eq!(cluster.describe_service(SERVICE).module, old);
        cluster.force_deploy(SERVICE, new);
        cluster.submit_delete(SERVICE);
        cluster.force_deploy(SERVICE, old);
    }
    cluster.finish_test();
}

#[test]
fn upgrade_that_abandons_nothing_is_accepted_and_its_checks_have_no_effect() {
    let (mut cluster, [_, new]) = start_orders();
    set_payments(&mut cluster, 0..5000, "Cash");
    cluster.call_update::<()>(SERVICE, "add_quantity", (1,));
    schedule_method(&mut cluster, "ship_order", 255);
    schedule_method(&mut cluster, "missing_in_both_modules", 0);
    decode_reply::<()>(&cluster.run_deploy(SERVICE, new));
    assert_eq!(cluster.call_query::<u64>(SERVICE, "audit_order", (0,)), 0);
    cluster.drain_work();
    assert_eq!(cluster.call_query::<u64>(SERVICE, "audit_order", (0,)), 1);
    cluster.finish_test();
}

#[test]
fn opaque_field_that_cannot_be_examined_is_refused() {
    let (mut cluster, [_, new]) = start_orders();
    let mut wasm = ORDERS_V2.to_vec();
    let offset = wasm.windows(14).position(|window| window == b"__check_values").unwrap();
    wasm[offset + 2] = b'x';
    let without_query = cluster.upload_module(wasm.leak());
    set_payments(&mut cluster, 0..1, "Cash");
    assert_conflict(
        cluster.run_deploy(SERVICE, without_query),
        "cannot see into, and the module cannot check its values",
    );
    (0..20).for_each(|index| set_payments(&mut cluster, index * 5000..(index + 1) * 5000, "Cash"));
    assert_conflict(cluster.run_deploy(SERVICE, new), "too many values to decode each");
    cluster.call_command::<()>(SERVICE, build_upgrade(new, None, &["payments"]));
}

#[test]
fn module_of_another_service_is_refused_even_without_data() {
    let (mut cluster, _) = start_orders();
    let notebook = cluster.upload_module(NOTEBOOK_V1);
    assert_conflict(
        cluster.run_deploy(SERVICE, notebook),
        "is `Notebook`, and that of the deployed module is `Orders`",
    );
    let [first, second, other] = [["a", "b"], ["b", "c"], ["a", "d"]].map(|[left, right]| {
        let text = format!(
            r#"(module (memory (export "memory") 1) (func (export "ssc_update_{left}") (export "ssc_query_{right}")))"#
        );
        cluster.upload_module(wat::parse_str(text).unwrap().leak())
    });
    assert_conflict(cluster.run_deploy(SERVICE, first), "its service type is unknown");
    [first, second].into_iter().for_each(|module| decode_reply(&cluster.run_deploy("dev/plain", module)));
    assert_conflict(cluster.run_deploy("dev/plain", other), "no method and no storage field of the deployed module");
    cluster.finish_test();
}

#[test]
fn argument_that_nothing_receives_is_refused() {
    let (mut cluster, [module, _]) = start_orders();
    for (service, expected) in [(SERVICE, "no post_upgrade method"), ("dev/new", "no init method")] {
        let id = cluster.submit_deploy(service, module, (100,));
        assert_conflict(cluster.wait_for_outcome(id), expected);
        for id in
            [cluster.submit_forced_deploy(service, module, (100,)), cluster.submit_deploy(service, module, [0; 0])]
        {
            cluster.wait_for_reply::<()>(id);
        }
    }
    cluster.finish_test();
}

#[test]
fn deployed_module_repeats_post_upgrade_only_if_it_is_forced_with_an_argument() {
    let mut cluster = Cluster::new(1, build_limits());
    let module = cluster.upload_module(TEST_SERVICE);
    cluster.force_deploy(SERVICE, module);
    for id in [cluster.submit_deploy(SERVICE, module, ()), cluster.submit_forced_deploy(SERVICE, module, ())] {
        cluster.wait_for_reply::<IgnoredAny>(id);
    }
    let id = cluster.submit_deploy(SERVICE, module, ((),));
    assert_conflict(cluster.wait_for_outcome(id), "already runs the module");
    assert_eq!(cluster.list_lines(SERVICE), [""; 0]);
    let id = cluster.submit_forced_deploy(SERVICE, module, ((),));
    cluster.wait_for_outcome(id);
    assert_eq!(cluster.list_lines(SERVICE), ["post_upgrade"]);
    cluster.finish_test();
}

#[test]
fn controlling_service_gets_the_same_refusals_and_can_force() {
    let (mut cluster, [old, new]) = start_orders();
    let (parent, new) = ("dev/parent", ModuleDigest(new.0));
    cluster.force_deploy(parent, old);
    let controller = Caller::Service(parent.parse().unwrap());
    cluster.call_command::<()>(SERVICE, Command::SetController { controller, is_controller: true });
    schedule_method(&mut cluster, "expire_order", 7);
    for (module, expected) in [(Some(new), "pending timer"), (None, "timer_count = 1")] {
        let [refused, forced]: [Result<(), CallError>; 2] =
            [false, true].map(|is_forced| cluster.call_update(parent, "manage_service", (SERVICE, module, is_forced)));
        assert!(refused.unwrap_err().to_string().contains(expected));
        assert_eq!(forced, Ok(()));
    }
    cluster.finish_test();
}

#[test]
fn deletion_is_refused_until_queued_and_suspended_work_has_finished() {
    let (mut cluster, [peer, service]) = Cluster::with_services(build_limits(), [0, 1]);
    let run_deletion = |cluster: &mut Cluster| {
        let id = cluster.submit_action(GroupId(1), Some(OWNER), Action::Delete(service.parse().unwrap()));
        cluster.wait_for_outcome(id)
    };
    let suspended = cluster.submit_update(&service, "collect_unordered", (&peer, [500]));
    assert_conflict(run_deletion(&mut cluster), "has suspended invocations");
    assert_eq!(cluster.wait_for_reply::<Vec<u64>>(suspended), [500]);
    cluster.call_command::<()>(&service, Command::Pause);
    cluster.run_update(&peer, "send_with_credit", (&service, 30));
    assert_conflict(run_deletion(&mut cluster), "queued_call_count = 30");
    cluster.call_command::<()>(&service, Command::Resume);
    cluster.drain_work();
    assert_eq!(cluster.list_lines(&service).len(), 30);
    decode_reply::<()>(&run_deletion(&mut cluster));
    cluster.finish_test();
}

#[test]
fn last_of_the_maximum_number_of_timers_is_examined() {
    let (mut cluster, [_, new]) = start_orders();
    cluster.is_recording = false;
    for _ in 0..15 {
        let submit = |_| cluster.submit_update(SERVICE, "schedule_method", ("ship_order", 2, 3_600_000));
        Vec::from_iter((0..4369).map(submit)).into_iter().for_each(|id| _ = cluster.wait_for_outcome(id));
    }
    cluster.run_update(SERVICE, "change_timeouts", ([(1, 7_200_000)], true));
    assert_eq!(cluster.describe_service(SERVICE).timer_count, Limits::default().max_service_timer_count);
    assert_conflict(cluster.run_deploy(SERVICE, new), "a pending timer for `expire_order`");
    cluster.run_update(SERVICE, "change_timeouts", ([(1, ())], true));
    decode_reply::<()>(&cluster.run_deploy(SERVICE, new));
}

#[test]
fn value_that_only_a_validation_refuses_is_found_beyond_the_first_page() {
    let (mut cluster, [_, new]) = start_orders();
    (0..5000).for_each(|index| _ = cluster.submit_update(SERVICE, "add_quantity", (u32::from(index != 4980),)));
    assert_conflict(cluster.run_deploy(SERVICE, new), "`quantities` holds a value that the module cannot decode");
}

#[test]
fn default_field_and_alias_beside_a_tagged_enum_are_accepted() {
    let (mut cluster, [_, new]) = start_orders();
    cluster.call_update::<()>(SERVICE, "create_invoice", ("comment",));
    decode_reply::<()>(&cluster.run_deploy(SERVICE, new));
}

#[test]
fn field_that_a_flattened_map_would_absorb_is_refused() {
    let (mut cluster, [_, new]) = start_orders();
    cluster.call_update::<()>(SERVICE, "set_account", (BTreeMap::from([("a", 1), ("points", 500), ("z", 2)]),));
    assert_conflict(
        cluster.run_deploy(SERVICE, new),
        "`account` holds a struct field that the module reads as a map entry",
    );
    let unchanged = super::pending_work::upload_copy(&mut cluster, ORDERS_V1);
    decode_reply::<()>(&cluster.run_deploy(SERVICE, unchanged));
}
