//! Reads that wait for the disk overlap, change no header, and cost a block the reported read fuel.

use std::time::Duration;

use ssc_execution::Costs;
use ssc_store::{MemoryFileSystem, count_disk_waits};
use ssc_types::*;

use crate::harness::*;
use crate::threads::compare_disk_bound_variants;

const SERVICE_COUNT: usize = 400;
const READ_FUEL: u64 = 100_000;

/// Returns a group whose services have their rows in files.
fn create_services(service_count: usize) -> (Cluster, Vec<String>) {
    let mut cluster = Cluster::new(1, build_limits());
    let names = Vec::from_iter((0..service_count).map(|index| format!("dev/cold/{index}")));
    cluster.deploy_services(&names, TEST_SERVICE, ());
    for names in names.chunks(10) {
        for name in names {
            cluster.submit_update(name, "replace_blob", (Bytes::from(vec![1; 2000]),));
            cluster.submit_update(name, "append", ("x".repeat(2000),));
        }
        cluster.run_rounds(1);
    }
    (cluster, names)
}

/// Executes `payloads` on a restarted replica with a slow disk, and compares its headers with those of a fast one. Returns
/// the number of blocks that it has read from files, without the first payload: on the calling thread, and on others.
fn count_reads(cluster: &Cluster, payloads: &[ssc_execution::Payload]) -> (u64, u64) {
    let snapshot = cluster.groups[0].replica.file_system.take_snapshot();
    let [(expected_headers, _), (headers, counts)] = [None, Some(SLOW_READ_DURATION)].map(|read_duration| {
        let file_system = MemoryFileSystem::new();
        file_system.restore_snapshot(&snapshot);
        file_system.set_read_duration(read_duration);
        let mut replica = Replica::open(&cluster.registry, GroupId(0), file_system);
        while let Some(job) = replica.executor.get_tree_mut().poll_job() {
            replica.executor.get_tree_mut().handle_job_result(job.run()).unwrap();
        }
        let mut headers = vec![replica.execute_block(cluster.time, Some(&payloads[0])).header];
        let start_count = replica.executor.get_tree().get_statistics().block_read_count;
        let ((), serial_count) = count_disk_waits(|| {
            headers
                .extend(payloads[1..].iter().map(|payload| replica.execute_block(cluster.time, Some(payload)).header))
        });
        assert_eq!(replica.executor.is_disk_bound(), read_duration.is_some());
        assert_eq!(replica.executor.get_speculation_counts().adopted_count > 0, read_duration.is_some());
        let total_count = replica.executor.get_tree().get_statistics().block_read_count - start_count;
        (headers, (serial_count as u64, total_count - serial_count as u64))
    });
    assert_eq!(headers, expected_headers);
    counts
}

#[test]
fn reads_of_updates_calls_and_queries_overlap_without_effects() {
    let (mut cluster, names) = create_services(SERVICE_COUNT);
    let payloads = Vec::from_iter(names[..SERVICE_COUNT / 2].chunks(50).map(|names| {
        for names in names.chunks(5) {
            cluster.submit_update(&names[0], "replace_blob", (Bytes::new(),));
            cluster.submit_update(&names[1], "append_to_all", (&names[2..4], 2));
            cluster.submit_query(&names[4], "list_lines", ());
        }
        std::mem::take(&mut cluster.groups[0].payload)
    }));
    let (serial_count, overlapped_count) = count_reads(&cluster, &payloads);
    // Each service of the last three blocks reads at least one block.
    assert!(overlapped_count >= 150 && serial_count <= 15, "{serial_count} serial, {overlapped_count} overlapped");
}

#[test]
fn backlog_of_one_service_is_probed_without_effects() {
    let (mut cluster, names) = create_services(1);
    let set_record = |cluster: &mut Cluster, index: u32| {
        cluster.submit_update(&names[0], "set_scores", ([((format!("{index}{}", "x".repeat(400)), 1), Some(index))],))
    };
    for round in 0..40 {
        (0..40).for_each(|index| _ = set_record(&mut cluster, (round * 40 + index) * 7919 % 1000));
        cluster.run_rounds(1);
    }
    cluster.drain_work();
    assert!(
        cluster
            .outcomes
            .values()
            .flatten()
            .all(|outcome| matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_))))
    );
    let counts = compare_disk_bound_variants(&cluster);
    assert!(counts.probe_count > 100 && counts.conflict_count == 0, "{counts:?}");
}

#[test]
fn reported_read_fuel_is_charged_to_the_block_and_not_to_the_transaction() {
    let (mut cluster, names) = create_services(1);
    let read_count = 2 * cluster.registry.limits.max_transaction_fuel / READ_FUEL;
    let [fuel, cold_fuel, later_fuel] = [0, READ_FUEL, 0].map(|read_fuel| {
        cluster.set_read_fuel(0, read_fuel);
        cluster.call_update::<()>(&names[0], "set_numbers", (Vec::from_iter(0..read_count), 1));
        cluster.groups[0].statistics.fuel_used
    });
    assert_eq!(cold_fuel - later_fuel, read_count * READ_FUEL, "{fuel}");
    compare_disk_bound_variants(&cluster);
    cluster.finish_test();
}

#[test]
fn measurement_of_an_almost_idle_replica_ends_with_the_slow_disk() {
    let (mut cluster, names) = create_services(SERVICE_COUNT);
    names[..100].iter().for_each(|name| _ = cluster.submit_query(name, "list_lines", ()));
    let (payload, file_system) = (std::mem::take(&mut cluster.groups[0].payload), MemoryFileSystem::new());
    file_system.restore_snapshot(&cluster.groups[0].replica.file_system.take_snapshot());
    file_system.set_read_duration(Some(SLOW_READ_DURATION));
    let mut replica = Replica::open(&cluster.registry, GroupId(0), file_system.clone());
    let header = replica.execute_block(cluster.time, Some(&payload)).header;
    replica.executor.commit_block(&header);
    // Each second has one block with one cached query.
    let mut measure_after = |duration_s| {
        for _ in 0..duration_s {
            while let Some(job) = replica.executor.get_tree_mut().poll_job() {
                replica.executor.get_tree_mut().handle_job_result(job.run()).unwrap();
            }
            cluster.time = cluster.time.add_ms(1000);
            cluster.submit_query(&names[0], "list_lines", ());
            let payload = std::mem::take(&mut cluster.groups[0].payload);
            let header = replica.execute_block(cluster.time, Some(&payload)).header;
            replica.executor.commit_block(&header);
        }
        replica.executor.build_status().measured_costs.read_fuel
    };
    let slow_read_fuel = measure_after(0);
    assert!(slow_read_fuel > READ_FUEL && measure_after(20) > slow_read_fuel / 2, "{slow_read_fuel}");
    file_system.set_read_duration(None);
    assert_eq!(measure_after(2), 0);
}

#[test]
fn small_block_has_room_for_the_reads_that_are_in_flight_at_once() {
    let mut cluster = Cluster::new(1, Limits { max_block_fuel: 1_000_000, ..build_limits() });
    let names = Vec::from_iter((0..8).map(|index| format!("dev/cold/{index}")));
    cluster.deploy_services(&names, TEST_SERVICE, ());
    cluster.set_read_fuel(0, 2_000_000);
    cluster.drain_work();
    let ids = Vec::from_iter(names.iter().map(|name| cluster.submit_update(name, "set_numbers", ([0], 1))));
    cluster.run_rounds(2);
    assert!(ids.iter().all(|id| cluster.outcomes.contains_key(id)));
    cluster.finish_test();
}

#[test]
fn share_of_a_warm_service_does_not_depend_on_the_read_fuel() {
    const ROUND_COUNT: u64 = 30;
    let (mut cluster, names) = create_services(151);
    let (neighbour, names) = names.split_first().unwrap();
    let submit_write = |cluster: &mut Cluster, name: &str| cluster.submit_update(name, "set_numbers", ([0], 1));
    // A backlog without waits puts the neighbour into the measurement.
    cluster.set_read_fuel(0, 2_000_000);
    (0..200).for_each(|_| _ = submit_write(&mut cluster, neighbour));
    cluster.drain_work();
    let warm_service_ids = cluster.groups[0].replica.executor.build_status().measured_costs.warm_service_ids;
    assert_eq!(warm_service_ids.len(), 1);

    for (read_fuel, is_warm) in [(700_000, false), (700_000, true), (2_000_000, true)] {
        let warm_service_ids = if is_warm { warm_service_ids.clone() } else { Vec::new() };
        cluster.set_costs(0, Costs { read_fuel, warm_service_ids, ..Costs::default() });
        let mut ids = Vec::new();
        for _ in 0..ROUND_COUNT {
            names.iter().for_each(|name| _ = submit_write(&mut cluster, name));
            ids.extend((0..4).map(|_| submit_write(&mut cluster, neighbour)));
            cluster.run_rounds(1);
            assert!(cluster.groups[0].statistics.fuel_used < build_limits().max_block_fuel + 2 * read_fuel);
        }
        // The neighbour waits at most for one task of each other service.
        let wave_block_count = (names.len() as u64 * read_fuel).div_ceil(build_limits().max_block_fuel);
        let waiting_count = ids.iter().filter(|id| !cluster.outcomes.contains_key(id)).count() as u64;
        assert_eq!(waiting_count <= 4 * wave_block_count, is_warm, "{waiting_count} tasks wait at {read_fuel}");
        cluster.drain_work();
    }
    compare_disk_bound_variants(&cluster);
    cluster.finish_test();
}

#[test]
fn backlog_of_resumptions_does_not_count_for_admission() {
    let (mut cluster, names) = create_services(100);
    names.iter().for_each(|name| _ = cluster.submit_update(name, "append_after_sleep", ("x", 2 * BLOCK_INTERVAL_MS)));
    cluster.run_rounds(1);
    cluster.set_read_fuel(0, 2_000_000);
    cluster.run_rounds(1);
    names[90..].iter().for_each(|name| _ = cluster.submit_update(name, "append", ("x",)));
    cluster.run_rounds(1);
    let statistics = cluster.groups[0].statistics;
    assert!(statistics.backlogged_service_count > 40, "{statistics:?}");
    assert!((1..=10).contains(&statistics.called_service_count), "{statistics:?}");
    cluster.finish_test();
}

#[test]
fn queries_with_many_reads_are_refused_and_displace_none_with_few() {
    let (mut cluster, names) = create_services(50);
    for name in &names[1..] {
        (0..20).for_each(|_| _ = cluster.submit_update(name, "append", ("x".repeat(4000),)));
        cluster.run_rounds(1);
    }
    cluster.drain_work();
    for (read_fuel, is_refused) in [(0, false), (READ_FUEL, true)] {
        cluster.set_read_fuel(0, read_fuel);
        let long_ids = Vec::from_iter(names[1..].iter().map(|name| cluster.submit_query(name, "list_lines", ())));
        let short_id = cluster.submit_query(&names[0], "get_line_count", ());
        assert_eq!(cluster.wait_for_reply::<u64>(short_id), 2);
        let outcomes = long_ids.into_iter().map(|id| cluster.wait_for_outcome(id));
        let refused_count =
            outcomes.filter(|outcome| *outcome == RequestOutcome::Unknown(UnknownReason::Overloaded)).count();
        assert!((refused_count > 0) == is_refused && refused_count < 49, "{refused_count} refused at {read_fuel}");
    }
    compare_disk_bound_variants(&cluster);
    cluster.finish_test();
}

/// `store` writes 1,000 rows of 2,000 bytes. `read` gets 100 keys, of which the last 10 are absent, and replies with the sum of
/// the lengths and first words. `follow` does the same along a chain in which each value names the next key. `search` gets until it has found 10 values.
const ROWS_MODULE: &str = r#"(module
  (import "ssc" "reply" (func $reply (param i32 i32 i32)))
  (import "ssc" "storage_get" (func $get (param i32 i32 i32 i32) (result i32)))
  (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
  (memory (export "memory") 1) (data (i32.const 8) "\1a")
  (func (export "ssc_update_store") (local $key i32)
    (loop
      (i32.store (i32.const 0) (i32.shl (local.get $key) (i32.const 8)))
      (i32.store (i32.const 16) (i32.add (local.get $key) (i32.const 7)))
      (call $put (i32.const 0) (i32.const 4) (i32.const 16) (i32.const 2000))
      (br_if 0 (i32.lt_u (local.tee $key (i32.add (local.get $key) (i32.const 1))) (i32.const 1000))))
    (call $reply (i32.const 8) (i32.const 5) (i32.const 0)))
  (func $read (param $is_chain i32) (param $key i32) (local $count i32) (local $length i32)
    (loop
      (i32.store (i32.const 0) (i32.shl (local.get $key) (i32.const 8)))
      (local.set $length (call $get (i32.const 0) (i32.const 4) (i32.const 16) (i32.const 2000)))
      (i32.store (i32.const 9) (i32.add (i32.load (i32.const 9)) (i32.add (local.get $length) (i32.load (i32.const 16)))))
      (local.set $key (select (i32.load (i32.const 16)) (i32.add (local.get $key) (i32.const 11)) (local.get $is_chain)))
      (br_if 0 (i32.lt_u (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 100))))
    (call $reply (i32.const 8) (i32.const 5) (i32.const 0)))
  (func (export "ssc_query_search") (local $count i32)
    (loop
      (local.set $count (i32.add (local.get $count) (i32.ge_s (call $get (i32.const 0) (i32.const 4) (i32.const 16) (i32.const 0)) (i32.const 0))))
      (br_if 0 (i32.lt_u (local.get $count) (i32.const 10))))
    (call $reply (i32.const 8) (i32.const 5) (i32.const 0)))
  (func (export "ssc_query_read") (call $read (i32.const 0) (i32.const 10)))
  (func (export "ssc_query_follow") (call $read (i32.const 1) (i32.const 3))))"#;

#[test]
fn long_queries_run_ahead_and_have_the_results_of_a_fast_disk() {
    let (mut cluster, names) = (Cluster::new(1, build_limits()), [0, 1, 2].map(|index| format!("dev/rows{index}")));
    cluster.deploy_services(&names, wat::parse_str(ROWS_MODULE).unwrap().leak(), ());
    for name in &names {
        cluster.call_update::<u32>(name, "store", ());
        (0..12).for_each(|_| cluster.run_block(0, Some(Default::default())));
    }
    let sums = [0, READ_FUEL].map(|read_fuel| {
        cluster.set_read_fuel(0, read_fuel);
        let queries = names.iter().flat_map(|name| ["read", "follow"].map(|method| (name, method)));
        let ids = Vec::from_iter(queries.map(|(name, method)| cluster.submit_query(name, method, ())));
        Vec::from_iter(ids.into_iter().map(|id| cluster.wait_for_reply::<u32>(id)))
    });
    assert_eq!(sums[0], sums[1]);
    assert_eq!(compare_disk_bound_variants(&cluster).runahead_count, 6);

    // Without its values, the first of these queries uses up the budget for running ahead.
    let ids = names.each_ref().map(|name| cluster.submit_query(name, "search", ()));
    assert_eq!(ids.map(|id| cluster.wait_for_reply::<u32>(id)), [0; 3]);
    assert!(compare_disk_bound_variants(&cluster).runahead_count <= 7);
    cluster.finish_test();
}

/// Returns a group with 20 MB of rows in its tables, and the names of their services.
fn create_large_tables() -> (Cluster, Vec<String>) {
    let mut cluster = Cluster::new(1, build_limits());
    let names = Vec::from_iter((0..10).map(|index| format!("dev/rows{index}")));
    cluster.deploy_services(&names, wat::parse_str(ROWS_MODULE).unwrap().leak(), ());
    for name in &names {
        cluster.call_update::<u32>(name, "store", ());
        (0..12).for_each(|_| cluster.run_block(0, Some(Default::default())));
    }
    (cluster, names)
}

/// Runs 3 s of blocks with 5,000 writes each on a disk with `read_duration`, and reports the floor that the replica then has for queries.
fn report_query_floor(cluster: &mut Cluster, writer: &str, read_duration: Option<Duration>) -> u64 {
    cluster.groups[0].replica.file_system.set_read_duration(read_duration);
    for _ in 0..3 {
        cluster.time = cluster.time.add_ms(1000);
        cluster.call_update::<()>(writer, "set_numbers", (Vec::from_iter(0..5000), 1));
    }
    let min_query_read_fuel = cluster.groups[0].replica.executor.build_status().measured_costs.min_query_read_fuel;
    cluster.set_costs(0, Costs { min_query_read_fuel, ..Costs::default() });
    min_query_read_fuel
}

#[test]
fn first_block_of_a_flood_has_the_budget_of_the_sampled_disk() {
    let (mut cluster, names) = create_large_tables();
    cluster.deploy_services(&["dev/writer".into()], TEST_SERVICE, ());
    // The flood has 20,000 gets, which would take 1.25 s with 32 in flight.
    for (read_duration, expected_counts) in [(Some(Duration::from_millis(2)), 1..20), (None, 200..201)] {
        let read_fuel = report_query_floor(&mut cluster, "dev/writer", read_duration);
        let ids = Vec::from_iter((0..200).map(|index| cluster.submit_query(&names[index % 10], "read", (index,))));
        let outcomes = ids.into_iter().map(|id| cluster.wait_for_outcome(id));
        let reply_count = outcomes.filter(|outcome| matches!(outcome, RequestOutcome::Completed(_))).count();
        assert!(expected_counts.contains(&reply_count), "{reply_count} replies at a read fuel of {read_fuel}");
    }
}

/// The expected failure of cold-queries.
#[test]
#[should_panic(expected = "serial reads")]
fn block_waits_for_less_than_a_second_of_dependent_reads() {
    const READ_DURATION_MS: u64 = 20;
    let (mut cluster, names) = create_large_tables();
    cluster.set_read_fuel(0, 2_000_000);
    let payloads = [0, 1].map(|index| {
        cluster.submit_query(&names[index], "follow", ());
        std::mem::take(&mut cluster.groups[0].payload)
    });
    let (serial_count, overlapped_count) = count_reads(&cluster, &payloads);
    let read_count = serial_count + overlapped_count;
    assert!(read_count * READ_DURATION_MS < 1000, "one query has {read_count} serial reads");
}

/// The expected failure of cold-awaits.
#[test]
#[should_panic(expected = "the neighbour waits for")]
fn neighbour_does_not_wait_for_one_task_of_each_service_that_has_started_before_it() {
    let (mut cluster, names) = create_services(SERVICE_COUNT);
    cluster.set_read_fuel(0, 200_000);
    let ids = Vec::from_iter(names.iter().enumerate().map(|(index, name)| {
        cluster.submit_update(
            name,
            "set_numbers",
            (Vec::from_iter(0..if index + 1 < SERVICE_COUNT { 20 } else { 1 }), 1),
        )
    }));
    let block_count = (1..100).find(|_| {
        cluster.run_rounds(1);
        cluster.outcomes.contains_key(&ids[SERVICE_COUNT - 1])
    });
    assert!(block_count.is_some_and(|count| count <= 3), "the neighbour waits for {block_count:?} blocks");
}
