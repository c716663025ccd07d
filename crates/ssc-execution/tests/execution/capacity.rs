//! What events, logs and the records of services count against the quota and the capacity, and the fuel of a write.

use std::ops::ControlFlow;

use ssc_types::*;

use crate::harness::*;

const STORAGE_FULL: (FailureReason, bool) = (FailureReason::StorageFull, false);

/// Returns limits with a capacity of `free_bytes` beside the test module.
fn build_capacity_limits(free_bytes: u64) -> Limits {
    Limits { group_storage_bytes: TEST_SERVICE.len() as u64 + free_bytes, ..build_limits() }
}

/// Returns the size of the values in the table with `prefix`.
fn measure_table(cluster: &Cluster, prefix: u8) -> u64 {
    let mut bytes = 0;
    let mut add_value = |_: &[u8], value: &[u8]| {
        bytes += value.len() as u64;
        ControlFlow::Continue(())
    };
    let tree = cluster.groups[0].replica.executor.get_tree();
    tree.scan(&[prefix], &[prefix + 1], Direction::Forward, &mut add_value).unwrap();
    bytes
}

#[test]
fn events_count_until_they_expire_or_their_service_is_erased() {
    let limits = Limits { service_storage_bytes: 4_000_000, ..build_capacity_limits(6_000_000) };
    let (mut cluster, [first, second]) = Cluster::with_services(limits, [0, 0]);
    let emit_megabyte = |cluster: &mut Cluster, name| cluster.run_update(name, "emit_events", ("x", 10_000, 100));
    for (service, accepted_count) in [(&first, 3), (&second, 2)] {
        (0..accepted_count).for_each(|_| _ = decode_reply::<u64>(&emit_megabyte(&mut cluster, service)));
        assert_eq!(expect_failure(&emit_megabyte(&mut cluster, service)), STORAGE_FULL);
    }
    cluster.submit_delete(&first);
    cluster.drain_work();
    assert_eq!(measure_table(&cluster, 0x0d) / 1_000_000, 2);
    decode_reply::<u64>(&emit_megabyte(&mut cluster, &second));
    assert_eq!(expect_failure(&emit_megabyte(&mut cluster, &second)), STORAGE_FULL);
    cluster.time = cluster.time.add_ms(cluster.registry.limits.event_retention_ms + 1);
    decode_reply::<u64>(&emit_megabyte(&mut cluster, &second));
    cluster.finish_test();
}

#[test]
fn overwritten_events_stop_counting() {
    let limits = Limits { service_storage_bytes: 20_000, max_retained_event_count: 8, ..build_limits() };
    let (mut cluster, [service]) = Cluster::with_services(limits, [0]);
    (0..50).for_each(|_| _ = cluster.call_update::<u64>(&service, "emit_events", ("x", 1000, 3)));
    cluster.finish_test();
}

#[test]
fn records_and_logs_of_services_stay_within_the_capacity() {
    let (mut cluster, _) = Cluster::with_services(build_capacity_limits(20_000), [0]);
    let module = cluster.upload_module(TEST_SERVICE);
    let names = Vec::from_iter((0..60).map(|index| format!("dev/n{index}")));
    let deploy_service = |cluster: &mut Cluster, name| {
        let id = cluster.submit_deploy(name, module, ());
        cluster.wait_for_outcome(id)
    };
    let outcomes = Vec::from_iter(names.iter().map(|name| deploy_service(&mut cluster, name)));
    assert_eq!(expect_failure(&outcomes[59]), STORAGE_FULL);

    for name in &names[..8] {
        (0..512).for_each(|_| _ = cluster.submit_update(name, "emit_and_fail", (true,)));
        cluster.drain_work();
    }
    let log_bytes = measure_table(&cluster, 0x68);
    assert!((1..=cluster.registry.limits.group_storage_bytes / 8).contains(&log_bytes), "{log_bytes}");
    names[..8].iter().for_each(|name| _ = cluster.submit_delete(name));
    cluster.drain_work();
    decode_reply::<serde::de::IgnoredAny>(&deploy_service(&mut cluster, &names[59]));
    cluster.finish_test();
}

#[test]
fn write_and_deletion_pay_for_reading_the_old_value() {
    const MODULE: &str = r#"(module
        (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
        (import "ssc" "storage_delete" (func $delete (param i32 i32)))
        (import "ssc" "reply" (func $reply (param i32 i32 i32)))
        (memory (export "memory") 17)
        (func $finish (call $reply (i32.const 0) (i32.const 0) (i32.const 0)))
        (func (export "ssc_update_fill")
            (call $put (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 1048576)) (call $finish))
        (func (export "ssc_update_shrink")
            (call $put (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 1)) (call $finish))
        (func (export "ssc_update_delete") (call $delete (i32.const 0) (i32.const 1)) (call $finish)))"#;
    let mut cluster = Cluster::new(1, build_limits());
    cluster.deploy_services(&["dev/large".into()], wat::parse_str(MODULE).unwrap().leak(), ());
    for method in ["shrink", "delete"] {
        let [_, large_fuel, small_fuel] = ["fill", method, method].map(|method| {
            cluster.run_update("dev/large", method, ());
            cluster.groups[0].statistics.fuel_used
        });
        assert_eq!(large_fuel - small_fuel, (1 << 20) / 8, "{method}");
    }
    cluster.finish_test();
}
