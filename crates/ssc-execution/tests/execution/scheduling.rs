//! Fairness between services and between source groups, and the bounds of a block.

use ssc_types::*;

use crate::harness::*;

fn build_small_limits() -> Limits {
    Limits { max_block_fuel: 800_000, max_transaction_fuel: 1_000_000, max_query_fuel: 500_000, ..build_limits() }
}

#[test]
fn service_that_burns_its_fuel_delays_neighbours_by_at_most_one_block() {
    for burn_count_per_block in [1, 5] {
        let (mut cluster, [burner, neighbour]) = Cluster::with_services(build_small_limits(), [0, 0]);
        let mut previous_ids: Vec<RequestId> = Vec::new();
        for _ in 0..40 {
            (0..burn_count_per_block).for_each(|_| _ = cluster.submit_update(&burner, "loop_forever", ()));
            let ids = (0..20).map(|_| cluster.submit_update(&neighbour, "append", ("x",))).collect();
            cluster.run_rounds(1);
            assert!(cluster.groups[0].statistics.fuel_used < 1_900_000);
            assert!(previous_ids.iter().all(|id| cluster.outcomes.contains_key(id)));
            previous_ids = ids;
        }
        let executor = &cluster.groups[0].replica.executor;
        assert!(burn_count_per_block == 1 || executor.is_service_backlogged(&burner.parse().unwrap()));
        assert!(!executor.is_service_backlogged(&neighbour.parse().unwrap()));
        cluster.finish_test();
    }
}

#[test]
fn backlogged_services_leave_blocks_short_and_do_not_delay_a_neighbour() {
    let limits = Limits { max_block_fuel: 8_000_000, ..build_limits() };
    let (mut cluster, [first, second, neighbour, caller]) = Cluster::with_services(limits.clone(), [0, 0, 0, 1]);
    cluster.submit_update(&caller, "append_to_all", ([&first, &second], 1000));
    let mut backlogged_block_count = 0;
    for _ in 0..10 {
        let id = cluster.submit_update(&neighbour, "append", ("x",));
        cluster.run_rounds(1);
        let statistics = cluster.groups[0].statistics;
        assert!(statistics.fuel_used < limits.max_block_fuel / 3, "{statistics:?}");
        assert!(cluster.outcomes.contains_key(&id));
        if statistics.backlogged_service_count == 2 {
            assert!(statistics.fuel_used >= limits.max_block_fuel / 4, "{statistics:?}");
            backlogged_block_count += 1;
        }
    }
    assert!(backlogged_block_count >= 3, "{backlogged_block_count} blocks left a backlog");
    cluster.finish_test();
}

#[test]
fn source_groups_share_an_overloaded_callee_equally() {
    let (mut cluster, [heavy, light, callee]) =
        Cluster::with_services(Limits { max_block_fuel: 200_000, ..build_limits() }, [0, 1, 2]);
    cluster.submit_update(&heavy, "append_to_all", ([&callee], 1000));
    let results: Vec<Result<u64, ssc_sdk::CallError>> = cluster.call_update(&light, "append_to_all", ([&callee], 50));
    let indices: Vec<_> = results.into_iter().map(Result::unwrap).collect();
    assert!(indices[0] <= 2 && indices.windows(2).all(|pair| pair[1] == pair[0] + 2), "{indices:?}");
    cluster.finish_test();
}

#[test]
fn full_request_queue_answers_overloaded_only_for_its_service() {
    let limits = Limits { max_queued_request_bytes: 5000, ..build_small_limits() };
    let (mut cluster, [burner, neighbour]) = Cluster::with_services(limits, [0, 0]);
    (0..20).for_each(|_| _ = cluster.submit_update(&burner, "loop_forever", ()));
    let request = cluster.build_request(Some(USER), Action::Update(build_call(&burner, "append", ("retried",))));
    let id = cluster.submit_request(GroupId(0), &request);
    assert_eq!(cluster.call_update::<u64>(&neighbour, "append", ("x",)), 1);
    assert_eq!(cluster.wait_for_outcome(id), RequestOutcome::Unknown(UnknownReason::Overloaded));
    cluster.drain_work();
    assert_eq!(decode_reply::<u64>(&cluster.run_request(GroupId(0), &request)), 1);
    cluster.finish_test();
}

#[test]
fn expensive_queries_do_not_displace_cheap_ones() {
    let (mut cluster, [expensive, cheap]) = Cluster::with_services(build_small_limits(), [0, 0]);
    for start in (0..2000).step_by(100) {
        cluster.call_update::<()>(&expensive, "set_numbers", ((start..start + 100).collect::<Vec<u32>>(), 1));
    }
    let scan_from =
        |start: u32| (std::ops::Bound::Included(start), std::ops::Bound::<u32>::Unbounded, [false], None::<u32>);
    let ids: Vec<_> = (0..50).map(|start| cluster.submit_query(&expensive, "scan_numbers", scan_from(start))).collect();
    assert_eq!(cluster.call_query::<u64>(&cheap, "get_line_count", ()), 1);
    assert!(cluster.groups[0].statistics.query_fuel_used < 1_400_000);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(ids[0])), (FailureReason::OutOfFuel, false));
    assert_eq!(cluster.wait_for_outcome(ids[49]), RequestOutcome::Unknown(UnknownReason::Overloaded));
    assert_eq!(cluster.call_query::<Vec<u32>>(&expensive, "scan_numbers", scan_from(1900)).len(), 100);
}

#[test]
fn small_blocks_that_burn_fuel_cause_checkpoints() {
    let limits = Limits { flush_bytes: 16 << 20, flush_log_bytes: 64 << 10, ..build_small_limits() };
    let (mut cluster, [burner]) = Cluster::with_services(limits, [0]);
    (0..60).for_each(|_| _ = cluster.run_update(&burner, "loop_forever", ()));
    let header = cluster.groups[0].replica.executor.get_header();
    assert!(header.height - header.checkpoint.height < 20, "{header:?}");
    cluster.finish_test();
}

#[test]
fn short_transactions_cause_checkpoints_before_their_fuel_or_their_log_would() {
    // That is the fuel of about 300 transactions.
    let limits = Limits { flush_bytes: 16 << 20, flush_log_bytes: 128 << 10, ..Limits::default() };
    let (mut cluster, [service]) = Cluster::with_services(limits, [0]);
    for round in 0..150 {
        (0..20).for_each(|_| _ = cluster.submit_update(&service, "set_numbers", ([0], 1)));
        cluster.run_rounds(1);
        let header = cluster.groups[0].replica.executor.get_header();
        assert!(round < 30 || header.height - header.checkpoint.height <= 25, "{header:?}");
    }
    cluster.finish_test();
}

#[test]
fn due_timers_of_many_services_wait_in_the_state_instead_of_in_queues() {
    let mut cluster = Cluster::new(1, Limits { max_block_fuel: 5_000_000, ..Limits::default() });
    let names = Vec::from_iter((0..20_000).map(|index| format!("dev/{index}")));
    cluster.deploy_services(&names, TEST_SERVICE, ());
    let ids = Vec::from_iter(names.iter().map(|name| cluster.submit_update(name, "set_timers", (3_600_000, false))));
    ids.into_iter().for_each(|id| _ = cluster.wait_for_outcome(id));
    assert_eq!(cluster.groups[0].count_queue_entries("timers"), 40_000);

    cluster.time = cluster.time.add_ms(7_200_000);
    let mut max_count = 0;
    for _ in 0..50 {
        cluster.run_rounds(1);
        max_count = max_count.max(cluster.groups[0].count_queue_entries("backlogged_services"));
    }
    // Each block may fire one timer beyond the limit.
    assert!((16_000..=16_384 + 50).contains(&max_count), "{max_count} services had a queue");
    cluster.drain_work();
}

/// Returns a module whose `run_job` runs `iteration_count` iterations and `sleep(0)` without end.
fn build_job_module(iteration_count: u32) -> &'static [u8] {
    let text = format!(
        r#"(module
          (import "ssc" "sleep" (func $sleep (param i64) (result i32)))
          (import "ssc" "suspend" (func $suspend (param i32 i32 i32)))
          (import "ssc" "reply" (func $reply (param i32 i32 i32)))
          (memory (export "memory") 1)
          (func (export "ssc_update_append") (call $reply (i32.const 0) (i32.const 1) (i32.const 0)))
          (func $await (export "ssc_update_run_job")
            (i32.store (i32.const 8) (call $sleep (i64.const 0)))
            (call $suspend (i32.const 8) (i32.const 1) (i32.const 0)))
          (func (export "ssc_resume") (local $index i32)
            (loop (br_if 0 (i32.lt_u
              (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const {iteration_count}))))
            (call $await)))"#
    );
    wat::parse_str(text).unwrap().leak()
}

#[test]
fn jobs_that_sleep_in_a_loop_let_updates_calls_and_commands_run() {
    for (job_count, iteration_count) in [(1, 20_000), (200, 1)] {
        let (mut cluster, [caller]) = Cluster::with_services(build_small_limits(), [1]);
        let service = cluster.find_name(0, "dev/jobs");
        cluster.deploy_services(std::slice::from_ref(&service), build_job_module(iteration_count), ());
        let job_ids = Vec::from_iter((0..job_count).map(|_| cluster.submit_update(&service, "run_job", ())));
        cluster.run_rounds(100);
        let pause = Action::Manage { service: service.parse().unwrap(), command: Command::Pause };
        for step in 0..4 {
            let id = match step {
                0 => cluster.submit_update(&service, "append", ()),
                1 => cluster.submit_update(&caller, "append_to_all", ([&service], 20)),
                2 => cluster.submit_action(GroupId(0), Some(OWNER), pause.clone()),
                _ => cluster.submit_delete(&service),
            };
            assert!(job_ids.iter().all(|id| !cluster.outcomes.contains_key(id)));
            cluster.run_rounds(8);
            assert!(cluster.outcomes.contains_key(&id), "step {step} waits behind {job_count} jobs");
            cluster.wait_for_reply::<serde::de::IgnoredAny>(id);
        }
        cluster.finish_test();
    }
}

#[test]
fn timers_and_sleeps_overtake_a_backlog_of_other_services_and_keep_their_own_order() {
    let limits = Limits { max_service_timer_count: 80_000, ..build_limits() };
    let (mut cluster, [flooder, neighbour, earlier]) = Cluster::with_services(limits, [0; 3]);
    let due_time = cluster.time.add_ms(10_000);
    let get_delay_ms = |cluster: &Cluster| due_time.get_ms_since(cluster.time) - BLOCK_INTERVAL_MS;
    let mut earlier_id = None;
    // The backlog lasts for 39 blocks. One sleep of `earlier` is in its third window.
    for round_index in 0..200 {
        let delay_ms = get_delay_ms(&cluster);
        (0..200).for_each(|_| _ = cluster.submit_update(&flooder, "set_timers", (delay_ms, false)));
        if round_index == 199 {
            earlier_id = Some(cluster.submit_update(&earlier, "append_after_sleep", ("first", delay_ms)));
            cluster.submit_update(&earlier, "set_timers", (delay_ms + 2, false));
            cluster.submit_update(&neighbour, "set_timers", (delay_ms + 2, false));
        }
        cluster.run_rounds(1);
    }
    cluster.time = due_time;
    let id = cluster.submit_update(&neighbour, "append_after_sleep", ("sleep", 1));
    cluster.run_rounds(2);
    assert_eq!(decode_reply::<u64>(cluster.outcomes[&id].last().unwrap()), 3, "both timers precede the sleep");
    cluster.run_rounds(1);
    assert_eq!(decode_reply::<u64>(cluster.outcomes[&earlier_id.unwrap()].last().unwrap()), 1);
    cluster.run_rounds(3);
    assert_eq!(cluster.list_lines(&earlier)[..2], ["first", "timer"]);
    assert!(cluster.groups[0].count_queue_entries("timers") > 60_000);
    cluster.run_rounds(100);
    assert_eq!(cluster.call_query::<u64>(&flooder, "get_line_count", ()), 80_001, "the first line is that of init");
    for (index, is_first_timer) in [(40_000, true), (40_001, false)] {
        let (_, line, _): (u64, Option<String>, Vec<(u64, String)>) =
            cluster.call_query(&flooder, "read_log", (index,));
        assert_eq!(line.unwrap() == "timer", is_first_timer, "index = {index}");
    }
    cluster.finish_test();
}

#[test]
fn service_with_over_512_due_timers_overtakes_a_backlog() {
    for timer_count in [2, 600] {
        let limits = Limits { max_service_timer_count: 80_000, ..build_limits() };
        let (mut cluster, [flooder, neighbour]) = Cluster::with_services(limits, [0; 2]);
        let due_time = cluster.time.add_ms(10_000);
        // Each update sets two timers. Those of `flooder` last for 39 blocks.
        let schedule = [(&flooder, 200, 0); 200].into_iter().chain([(&neighbour, timer_count / 2, 2)]);
        for (service, update_count, offset_ms) in schedule {
            let delay_ms = due_time.get_ms_since(cluster.time) - BLOCK_INTERVAL_MS + offset_ms;
            (0..update_count).for_each(|_| _ = cluster.submit_update(service, "set_timers", (delay_ms, false)));
            cluster.run_rounds(1);
        }
        cluster.time = due_time;
        // Each query takes one block, and the first line is that of init.
        let block_count = (1..100)
            .find(|_| cluster.call_query::<u64>(&neighbour, "get_line_count", ()) > timer_count)
            .expect("no timer has run");
        assert!(block_count <= 10, "{timer_count} timers wait for {block_count} blocks");
    }
}

#[test]
fn timers_inside_a_backlog_of_many_services_wait_for_one_turn_of_each() {
    let mut cluster = Cluster::new(1, build_limits());
    let names = Vec::from_iter((0..201).map(|index| format!("dev/timers/{index}")));
    cluster.deploy_services(&names, TEST_SERVICE, ());
    let (neighbour, flooders) = names.split_last().unwrap();
    let (due_time, mut sleep_id) = (cluster.time.add_ms(10_000), None);
    // The neighbour's timers follow 70,000 others, which a window of the backlog passes in 5 blocks.
    for round_index in 0..200 {
        let delay_ms = due_time.get_ms_since(cluster.time) - BLOCK_INTERVAL_MS;
        flooders.iter().for_each(|name| _ = cluster.submit_update(name, "set_timers", (delay_ms, false)));
        if round_index == 150 {
            cluster.submit_update(neighbour, "set_timers", (delay_ms + 1, false));
            sleep_id = Some(cluster.submit_update(neighbour, "append_after_sleep", ("sleep", delay_ms + 1)));
        }
        cluster.run_rounds(1);
    }
    cluster.time = due_time;
    cluster.run_rounds(2);
    assert!(cluster.outcomes.contains_key(&sleep_id.unwrap()), "the sleep waits for over 2 blocks");
    assert!(cluster.groups[0].count_queue_entries("timers") > 70_000);
    assert!(cluster.list_lines(neighbour).contains(&"timer".into()));
    cluster.drain_work();
    flooders.iter().for_each(|name| assert_eq!(cluster.call_query::<u64>(name, "get_line_count", ()), 401));
}
