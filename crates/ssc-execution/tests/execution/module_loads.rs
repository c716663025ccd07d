//! Services that use more modules in turn than a replica keeps loaded.

use ssc_execution::{Costs, ModuleSettings};
use ssc_types::*;

use crate::harness::*;

/// With 16 MiB of memory and as large an image each, about 15 of them are resident.
const MODULE_COUNT: usize = 20;

/// A stored module of that size costs 16,200,000 units.
fn build_limits_for_three_loads() -> Limits {
    Limits { max_block_fuel: 48_000_000, max_transaction_fuel: 25_000_000, ..build_limits() }
}

fn deploy_large_modules(cluster: &mut Cluster) -> Vec<String> {
    let deploy_module = |index| {
        let text = format!(
            r#"(module (import "ssc" "reply" (func $reply (param i32 i32 i32)))
                 (memory (export "memory") 256) (data (i32.const 16000000) "\f6{index}")
                 (func (export "ssc_update_run") (export "ssc_query_read")
                   (call $reply (i32.const 16000000) (i32.const 1) (i32.const 0))))"#
        );
        let name = format!("dev/large{index}");
        cluster.deploy_services(std::slice::from_ref(&name), wat::parse_str(text).unwrap().leak(), ());
        name
    };
    (0..MODULE_COUNT).map(deploy_module).collect()
}

#[test]
fn block_loads_only_as_many_modules_as_its_fuel_covers() {
    let mut cluster = Cluster::new(1, build_limits_for_three_loads());
    let names = deploy_large_modules(&mut cluster);
    let ids: Vec<_> = names.iter().map(|name| cluster.submit_update(name, "run", ())).collect();
    cluster.run_rounds(1);
    assert_eq!(cluster.groups[0].statistics.transaction_count, 3);
    ids.into_iter().for_each(|id| cluster.wait_for_reply(id));

    cluster.call_update::<()>(&names[MODULE_COUNT - 1], "run", ());
    assert!(cluster.groups[0].statistics.fuel_used < 10_000, "a resident module is not charged");
    cluster.finish_test();
}

#[test]
fn instances_of_the_resident_modules_count_against_the_memory_of_the_cache() {
    let mut cluster = Cluster::new(1, build_limits());
    deploy_large_modules(&mut cluster).iter().for_each(|name| cluster.call_update::<()>(name, "run", ()));
    // Each has an estimate of 35 MB. With their instances, 15 take 494 MB, and leave space for the images of two others.
    let loaded_bytes = cluster.groups[0].replica.executor.build_status().measured_costs.loaded_module_bytes;
    assert_eq!(loaded_bytes / 35_000_000, 17, "loaded_bytes = {loaded_bytes}");
}

fn deploy_small_modules(cluster: &mut Cluster) -> Vec<String> {
    // About 28 of them are resident, and 30 compilations exhaust the fuel of a block.
    Vec::from_iter((0..100).map(|index| {
        let text = format!(
            r#"(module (import "ssc" "reply" (func $reply (param i32 i32 i32)))
                 (memory (export "memory") 256) (data (i32.const 0) "\f6{index}") {}
                 (func (export "ssc_update_run") (call $reply (i32.const 0) (i32.const 1) (i32.const 0))))"#,
            "(func)".repeat(100)
        );
        let name = format!("dev/cycle{index}");
        cluster.deploy_services(std::slice::from_ref(&name), wat::parse_str(text).unwrap().leak(), ());
        name
    }))
}

#[test]
fn cycle_of_stored_modules_beyond_the_resident_ones_runs_in_one_block() {
    let mut cluster = Cluster::new(1, build_limits());
    let names = deploy_small_modules(&mut cluster);
    for _ in 0..2 {
        let ids = Vec::from_iter(names.iter().map(|name| cluster.submit_update(name, "run", ())));
        cluster.run_rounds(1);
        assert_eq!(cluster.groups[0].statistics.transaction_count, 100);
        ids.into_iter().for_each(|id| cluster.wait_for_reply(id));
    }
    cluster.finish_test();
}

#[test]
fn small_disks_store_as_many_modules_as_their_measured_code_size_allows() {
    let mut cluster = Cluster::new(1, build_limits());
    cluster.groups[0].replica.executor.configure_modules(&ModuleSettings { memory_bytes: 4 << 30, code_cache: None });
    let names = deploy_small_modules(&mut cluster);
    let measured_costs = cluster.groups[0].replica.executor.build_status().measured_costs;
    // The cache gets 768 MiB, the estimate of the modules is 1.8 GiB, and a compilation costs 3,300,000 units.
    for (costs, is_stored) in
        [(Default::default(), false), (Costs { loaded_module_bytes: 0, ..measured_costs.clone() }, true)]
    {
        cluster.set_capacity_and_costs(4 << 30, costs);
        let first_block_counts = [(); 2].map(|()| {
            let ids = Vec::from_iter(names.iter().map(|name| cluster.submit_update(name, "run", ())));
            cluster.run_rounds(1);
            let transaction_count = cluster.groups[0].statistics.transaction_count;
            ids.into_iter().for_each(|id| cluster.wait_for_reply(id));
            transaction_count
        });
        assert_eq!(first_block_counts[1] == 100, is_stored, "{first_block_counts:?}");
    }
    let stored_fuel = cluster.groups[0].statistics.fuel_used;
    cluster.set_capacity_and_costs(4 << 30, measured_costs);
    names.iter().for_each(|name| _ = cluster.submit_update(name, "run", ()));
    cluster.run_rounds(1);
    let statistics = cluster.groups[0].statistics;
    assert!(statistics.transaction_count == 100 && statistics.fuel_used < stored_fuel / 3, "{statistics:?}");
    cluster.finish_test();
}

#[test]
fn queries_that_need_a_load_do_not_displace_others() {
    let mut cluster = Cluster::new(1, build_limits_for_three_loads());
    let names = deploy_large_modules(&mut cluster);
    let ids: Vec<_> = names.iter().map(|name| cluster.submit_query(name, "read", ())).collect();
    let is_overloaded = |id| cluster.wait_for_outcome(id) == RequestOutcome::Unknown(UnknownReason::Overloaded);
    let overloaded: Vec<bool> = ids.into_iter().map(is_overloaded).collect();
    assert_eq!(overloaded[..4], [false, false, false, true]);
    assert_eq!(overloaded[6..], [false; MODULE_COUNT - 6]);
    cluster.finish_test();
}

#[test]
fn replay_that_skips_public_queries_keeps_the_order_of_resident_modules() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let counter = include_bytes!("../../../../examples/modules/counter.wasm");
    cluster.deploy_services(&["dev/counter".to_owned()], counter, ());
    assert_eq!(cluster.call_query::<u64>(&service, "get_line_count", ()), 1);
    cluster.finish_test();
}

/// The expected failure of known-21. The case of 10 modules is its control.
#[test]
#[should_panic(expected = "a cycle of 20 modules")]
fn cycle_of_modules_beyond_the_memory_leaves_blocks_short() {
    let mut cluster = Cluster::new(1, build_limits());
    let names = deploy_large_modules(&mut cluster);
    for module_count in [10, MODULE_COUNT] {
        let [_, fuel] = [(); 2].map(|()| {
            let ids = Vec::from_iter(names[..module_count].iter().map(|name| cluster.submit_update(name, "run", ())));
            cluster.run_rounds(1);
            let fuel = cluster.groups[0].statistics.fuel_used;
            ids.into_iter().for_each(|id| cluster.wait_for_reply(id));
            fuel
        });
        assert!(
            fuel < build_limits().max_block_fuel / 4,
            "a cycle of {module_count} modules has a block of {fuel} fuel"
        );
    }
}
