//! Services that the members have reported as slow get less fuel, and wait after a long task.

use std::cell::Cell;
use std::time::Duration;

use ssc_execution::{Costs, Slowdown};
use ssc_types::*;

use crate::harness::*;
use crate::threads::compare_variants;

const SLOWDOWN: u64 = 8;

fn report_slow_services(cluster: &mut Cluster, names: &[&String]) {
    let slow_services = names.iter().map(|name| (name.parse().unwrap(), Slowdown::new(SLOWDOWN, 0))).collect();
    cluster.set_costs(0, Costs { slow_services, ..Costs::default() });
}

#[test]
fn long_task_of_a_slow_service_starts_a_cooldown_in_which_only_others_run() {
    let limits = Limits { max_block_fuel: 20_000_000, max_transaction_fuel: 10_000_000, ..build_limits() };
    let (mut cluster, [first, second, neighbour]) = Cluster::with_services(limits, [0; 3]);
    report_slow_services(&mut cluster, &[&first, &second]);
    let ids = Vec::from_iter(
        [&first, &second].repeat(2).into_iter().map(|name| cluster.submit_update(name, "loop_forever", ())),
    );
    let mut start_times = Vec::new();
    for round in 0..40 {
        let id = (round % 4 == 1).then(|| cluster.submit_update(&neighbour, "append", ("x",)));
        let height = cluster.groups[0].replica.executor.get_header().height;
        cluster.run_rounds(1);
        assert!(id.is_none_or(|id| cluster.outcomes.contains_key(&id)));
        let has_run_block = cluster.groups[0].replica.executor.get_header().height > height;
        let long_task_count = u64::from(has_run_block) * cluster.groups[0].statistics.fuel_used / 10_000_000;
        assert!(long_task_count <= 1 && has_run_block == (id.is_some() || long_task_count == 1), "round {round}");
        start_times.extend((long_task_count == 1).then_some(cluster.time));
    }
    // The duration is 80 ms, and a round has 25 ms.
    assert_eq!(Vec::from_iter(start_times.windows(2).map(|times| times[1].get_ms_since(times[0]))), [250; 3]);
    for id in ids {
        assert_eq!(expect_failure(&cluster.wait_for_outcome(id)), (FailureReason::OutOfFuel, false));
    }

    // A withdrawn report ends the cooldown.
    cluster.run_update(&first, "loop_forever", ());
    report_slow_services(&mut cluster, &[]);
    let id = cluster.submit_update(&first, "append", ("x",));
    cluster.run_rounds(1);
    assert!(cluster.outcomes.contains_key(&id));
    compare_variants(&cluster);
    cluster.finish_test();
}

#[test]
fn backlog_of_a_slow_service_gets_its_share_divided_by_its_slowdown() {
    let limits = Limits { max_block_fuel: 8_000_000, max_transaction_fuel: 1_000_000, ..build_limits() };
    let (mut cluster, [slow, fast]) = Cluster::with_services(limits, [0; 2]);
    report_slow_services(&mut cluster, &[&slow]);
    let ids =
        [&slow, &fast].map(|name| Vec::from_iter((0..1500).map(|_| cluster.submit_update(name, "append", ("x",)))));
    cluster.run_rounds(3);
    let [slow_count, fast_count] =
        ids.map(|ids| ids.iter().filter(|id| cluster.outcomes.contains_key(id)).count() as u64);
    assert!(
        fast_count < 1500 && (fast_count / slow_count).abs_diff(SLOWDOWN) <= 1,
        "{slow_count} and {fast_count} tasks"
    );
    cluster.drain_work();
    compare_variants(&cluster);
    cluster.finish_test();
}

#[test]
fn slow_service_with_short_tasks_does_not_wait_for_the_cooldowns_of_others() {
    let limits = Limits { max_block_fuel: 20_000_000, max_transaction_fuel: 10_000_000, ..build_limits() };
    let (mut cluster, [long, short]) = Cluster::with_services(limits, [0; 2]);
    // The long task of an earlier slow period does not count.
    report_slow_services(&mut cluster, &[&short]);
    cluster.run_update(&short, "loop_forever", ());
    report_slow_services(&mut cluster, &[]);
    report_slow_services(&mut cluster, &[&long, &short]);
    (0..10).for_each(|_| _ = cluster.submit_update(&long, "loop_forever", ()));
    let mut ids = Vec::new();
    for _ in 0..60 {
        ids.extend((0..10).map(|_| cluster.submit_update(&short, "append", ("x",))));
        cluster.run_rounds(1);
    }
    let waiting_count = ids.iter().filter(|id| !cluster.outcomes.contains_key(id)).count();
    assert!(waiting_count <= 20, "{waiting_count} of {} short tasks still wait", ids.len());
    compare_variants(&cluster);
    cluster.finish_test();
}

#[test]
fn reads_of_a_slow_service_start_a_cooldown_only_if_they_are_many_and_wait() {
    for (row_count, read_wait_ns, has_cooldown) in
        [(20, 0, false), (20, 60_000_000, false), (80, 100_000, false), (80, 2_000_000, true)]
    {
        let (mut cluster, [name]) = Cluster::with_services(build_limits(), [0]);
        let slow_services = vec![(name.parse().unwrap(), Slowdown::new(SLOWDOWN, read_wait_ns))];
        // 20 reads take about a fifth of a block.
        let read_fuel = cluster.registry.limits.max_block_fuel / 100;
        cluster.set_costs(0, Costs { slow_services, read_fuel, ..Costs::default() });
        cluster.call_update::<()>(&name, "set_numbers", (Vec::from_iter(0..row_count), 1));
        let id = cluster.submit_update(&name, "append", ("x",));
        cluster.run_rounds(1);
        assert_eq!(!cluster.outcomes.contains_key(&id), has_cooldown, "{row_count} reads of {read_wait_ns} ns");
        cluster.drain_work();
        compare_variants(&cluster);
        cluster.finish_test();
    }
}

#[test]
fn slow_service_stops_waiting_for_cooldowns_after_its_long_tasks_have_ended() {
    let limits = Limits { max_block_fuel: 20_000_000, max_transaction_fuel: 10_000_000, ..build_limits() };
    let (mut cluster, [long, short]) = Cluster::with_services(limits, [0; 2]);
    report_slow_services(&mut cluster, &[&long, &short]);
    cluster.run_update(&short, "loop_forever", ());
    let end_time = cluster.time.add_ms(10_000);
    let last_long_id = (0..50).map(|_| cluster.submit_update(&long, "loop_forever", ())).last().unwrap();
    while cluster.time < end_time {
        cluster.call_update::<()>(&short, "set_numbers", ([0], 1));
    }
    for round in 0..20 {
        let id = cluster.submit_update(&short, "append", ("x",));
        cluster.run_rounds(1);
        assert!(cluster.outcomes.contains_key(&id), "the short task of round {round} waits for a cooldown");
    }
    assert!(!cluster.outcomes.contains_key(&last_long_id));
    cluster.drain_work();
    cluster.finish_test();
}

thread_local! {
    static CPU_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// A block of queries reads it at its start and at its end, and so takes 700 ms.
fn read_slow_clock() -> Duration {
    CPU_TIME.replace(CPU_TIME.get() + Duration::from_millis(700))
}

/// Runs blocks with two queries of at least 19 million fuel for each of `heavy_service_count` services, and then six of about a million for
/// a neighbour. All members report what the replica measures. Returns the number of the neighbour's queries that are refused.
fn count_displaced_queries(heavy_service_count: usize) -> usize {
    let mut cluster = Cluster::new(1, build_limits());
    let names = Vec::from_iter((0..=heavy_service_count).map(|index| format!("dev/slow/{index}")));
    let source = r#"(module (import "ssc" "reply" (func $reply (param i32 i32 i32))) (memory (export "memory") 1) (data (i32.const 0) "\f6")
        (func $spin (param $count i32) (loop (br_if 0 (local.tee $count (i32.sub (local.get $count) (i32.const 1)))))
            (call $reply (i32.const 0) (i32.const 1) (i32.const 0)))
        (func (export "ssc_query_heavy") (call $spin (i32.const 3900000)))
        (func (export "ssc_query_light") (call $spin (i32.const 200000))))"#;
    cluster.deploy_services(&names, wat::parse_str(source).unwrap().leak(), ());
    cluster.groups[0].replica.executor.set_cpu_clock(Some(read_slow_clock));
    let (neighbour, heavy_services) = names.split_last().unwrap();
    let mut refused_count = 0;
    for round in 0..3 {
        for name in heavy_services {
            (0..2).for_each(|index| _ = cluster.submit_query(name, "heavy", (round, index)));
        }
        let ids = Vec::from_iter((0..6).map(|index| cluster.submit_query(neighbour, "light", (round, index))));
        for id in ids {
            match cluster.wait_for_outcome(id) {
                RequestOutcome::Unknown(UnknownReason::Overloaded) => refused_count += 1,
                outcome => {
                    assert!(matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_))), "{outcome:?}")
                }
            }
        }
        let costs = cluster.groups[0].replica.executor.build_status().measured_costs;
        cluster.set_costs(0, costs);
    }
    refused_count
}

#[test]
fn slow_queries_of_three_services_displace_no_query_of_a_neighbour() {
    assert_eq!(count_displaced_queries(3), 0);
}

#[test]
fn long_queries_of_five_services_displace_no_query_of_a_neighbour() {
    assert_eq!(count_displaced_queries(5), 0);
}

/// The expected failure of query-shares.
#[test]
#[should_panic(expected = "queries of the neighbour are refused")]
fn long_queries_of_twelve_services_displace_no_query_within_an_equal_share() {
    let refused_count = count_displaced_queries(12);
    assert!(refused_count == 0, "{refused_count} queries of the neighbour are refused");
}
