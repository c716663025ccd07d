//! The credits, quotas and size limits of services that move.

use std::collections::VecDeque;

use serde::de::IgnoredAny;
use ssc_sdk::Refusal;
use ssc_types::*;

use super::*;

/// Each of three groups may have one open call to a callee.
fn build_credit_limits() -> Limits {
    Limits { callee_credit_count: 3, ..build_limits() }
}

#[test]
fn credit_waiters_of_a_moved_caller_keep_their_order() {
    let (mut cluster, services) = Cluster::with_services(build_credit_limits(), [0, 1, 2]);
    let [caller, callee, _] = &services;
    // The older invocation gets one credit, and then waits behind the newer one.
    cluster.submit_update(caller, "send_with_credit", (callee, 3));
    cluster.submit_update(caller, "send_reserved", (callee, 64, 1));
    cluster.run_rounds(2);
    cluster.run_command(callee, Command::Pause);
    cluster.move_service(caller, 2);
    cluster.run_command(callee, Command::Resume);
    cluster.drain_work();
    assert_eq!(cluster.list_lines(callee), ["0", "1", "x", "2"]);
    cluster.finish_move_test(&services);
}

#[test]
fn moved_callee_keeps_its_window_and_its_credit_waiters() {
    for destination in [0, 2] {
        let (mut cluster, services) = Cluster::with_services(build_credit_limits(), [0, 1, 2]);
        let [caller, callee, _] = &services;
        cluster.run_command(callee, Command::Pause);
        let id = cluster.submit_update(caller, "send_with_credit", (callee, 2));
        cluster.move_service(callee, destination);
        cluster.run_rounds(20);
        let result: Result<(), Refusal> = cluster.call_update(caller, "send_one_way", (callee, "record_caller"));
        assert_eq!(result, Err(Refusal::NoCredit));
        cluster.submit_update(caller, "send_reserved", (callee, 64, 1));
        cluster.run_command(callee, Command::Resume);
        assert_eq!(cluster.wait_for_reply::<Result<u32, Refusal>>(id), Ok(1));
        cluster.drain_work();
        assert_eq!(cluster.list_lines(callee), ["0", "1", "x"]);
        cluster.finish_move_test(&services);
    }
}

#[test]
fn destination_reserves_its_share_of_max_suspended_bytes_or_refuses() {
    let limits = Limits { max_suspended_bytes: 2_000_000, ..build_limits() };
    let (mut cluster, services) = Cluster::with_services(limits, [0, 1]);
    let text = "x".repeat(20_000);
    // Returns the number of invocations that the share of the service has admitted.
    let fill_share = |cluster: &mut Cluster, group: usize, duration_ms: u64| {
        let arguments = (&text, duration_ms);
        let ids = [(); 60].map(|()| cluster.submit_update(&services[group], "append_after_sleep", arguments));
        let payload = std::mem::take(&mut cluster.groups[group].payload);
        cluster.run_block(group, Some(payload));
        ids.iter().filter(|id| !cluster.outcomes.contains_key(id)).count()
    };
    let share_count = fill_share(&mut cluster, 0, 20_000);
    assert!((10..60).contains(&share_count), "{share_count} invocations");
    assert_eq!(fill_share(&mut cluster, 1, 5_000), share_count);
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&services[0]), 1));
    expect_failed_move(&mut cluster, &status, "max_suspended_bytes");

    cluster.run_rounds(5_000 / BLOCK_INTERVAL_MS);
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&services[0]), 1));
    cluster.wait_for_handoff(&services[0]);
    assert!(fill_share(&mut cluster, 1, 5_000) <= share_count / 2 + 1);
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    cluster.drain_work();
    assert_eq!(cluster.call_query::<usize>(&services[0], "get_line_count", ()), share_count + 1);
    cluster.finish_move_test(&services);
}

#[test]
fn idempotency_keys_stop_counting_after_their_retention_however_often_they_move() {
    let limits = Limits { idempotency_retention_ms: 24_000, max_idempotency_bytes: 40_000, ..build_limits() };
    let (mut cluster, services) = Cluster::with_services(limits, [0, 1]);
    let call = build_call(&services[0], "append", ("keyed",));
    let count_accepted_keys = |cluster: &mut Cluster, prefix: &str| {
        let ids = Vec::from_iter((0..100).map(|index| cluster.submit_with_key(&call, &format!("{prefix}{index}"))));
        let outcomes = ids.into_iter().map(|id| cluster.wait_for_outcome(id));
        outcomes.filter(|outcome| matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_)))).count()
    };
    let move_until = |cluster: &mut Cluster, end_time: Timestamp| {
        while cluster.time < end_time {
            cluster.move_service(&services[0], 1 - cluster.route_name(&services[0]).0);
            cluster.run_rounds(10);
        }
    };
    assert_eq!(count_accepted_keys(&mut cluster, "first"), 100);
    let start_time = cluster.time;
    move_until(&mut cluster, start_time.add_ms(10_000));
    assert!(count_accepted_keys(&mut cluster, "second") < 100);
    move_until(&mut cluster, start_time.add_ms(45_000));
    assert_eq!(count_accepted_keys(&mut cluster, "third"), 100);
}

/// Moves a service that overwrites `row_count` rows of 400 kB in each block, and returns the last phase.
fn move_writing_service(row_count: usize) -> MovePhase {
    let mut cluster = Cluster::new(2, Limits::default());
    cluster.is_recording = false;
    let mut names = Vec::from_iter((0..=row_count).map(|index| cluster.find_name(0, &format!("dev/s{index}"))));
    cluster.deploy_services(&names, TEST_SERVICE, ());
    // The service with the highest ID is copied last.
    let last_name = names.pop().unwrap();
    (0..10).for_each(|_| _ = cluster.call_update::<u64>(&last_name, "append", ("x".repeat(200_000),)));
    let status = cluster.start_move(GroupId(0), build_order(MoveScope::Slots { first: 0, last: Slot::MAX }, 1));
    for round in 0..200 {
        for name in &names {
            cluster.submit_update(name, "replace_blob", (Bytes::from(vec![round; 400_000]),));
        }
        let status = cluster.describe_move(&status);
        cluster.outcomes.clear();
        if status.has_ended() {
            return status.phase;
        }
    }
    cluster.describe_move(&status).phase
}

#[test]
fn move_of_services_that_write_fast_finishes() {
    assert_eq!(move_writing_service(1), MovePhase::Finished);
    assert_eq!(move_writing_service(5), MovePhase::Finished);
}

impl Cluster {
    /// Passes the slices for group 0 of the next round through `delayed_slices`.
    fn delay_receipts(&mut self, delayed_slices: &mut VecDeque<Vec<ssc_messaging::Slice>>) {
        self.stalled_stream = None;
        delayed_slices.push_back(self.pull_slices(GroupId(0)));
        self.stalled_stream = Some((GroupId(1), GroupId(0)));
        self.groups[0].payload.slices.extend(delayed_slices.pop_front().unwrap());
    }

    fn submit_blob(&mut self, service: &str, fill_byte: u8, bytes: usize) -> RequestId {
        self.submit_update(service, "replace_blob", (Bytes::from(vec![fill_byte; bytes]),))
    }
}

/// The service overwrites 400 kB per block.
#[test]
fn move_of_a_service_that_writes_over_two_mib_per_round_trip_finishes() {
    for delay_round_count in [1, 8] {
        let (mut cluster, [service, _]) = Cluster::with_services(Limits::default(), [0, 1]);
        let mut status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
        let mut delayed_slices = VecDeque::from(vec![Vec::new(); delay_round_count]);
        for round in (0..=u8::MAX).cycle().take(1000) {
            cluster.delay_receipts(&mut delayed_slices);
            cluster.submit_blob(&service, round, 400_000);
            status = cluster.describe_move(&status);
            cluster.outcomes.clear();
            if status.has_ended() {
                break;
            }
        }
        assert!(status.phase == MovePhase::Finished, "delay_round_count = {delay_round_count}: {:?}", status.phase);
        cluster.verify_replay(1);
    }
}

/// Returns a cluster that moves all its `N` services. The copy has passed their blobs, and has at least 2 MB to go.
fn start_long_copy<const N: usize>() -> (Cluster, [String; N], MoveStatus) {
    let mut cluster = Cluster::new(2, Limits::default());
    cluster.is_recording = false;
    let mut names = Vec::from_iter((0..=N).map(|index| cluster.find_name(0, &format!("dev/s{index}"))));
    cluster.deploy_services(&names, TEST_SERVICE, ());
    let last_name = names.pop().unwrap();
    (0..15).for_each(|_| _ = cluster.call_update::<u64>(&last_name, "append", ("x".repeat(200_000),)));
    let status = cluster.start_move(GroupId(0), build_order(MoveScope::Slots { first: 0, last: Slot::MAX }, 1));
    let status = cluster.wait_for_move(&status, |status| status.copied_bytes > 100_000);
    (cluster, names.try_into().unwrap(), status)
}

#[test]
fn random_writers_that_outpace_the_destination_move_and_delay_no_light_neighbour() {
    use rand::{Rng, SeedableRng};
    for seed in read_seeds(4) {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, [neighbour, writers @ ..], mut status) = start_long_copy::<4>();
        cluster.max_slice_bytes = random.random_range(300_000..600_000);
        let mut delayed_slices = VecDeque::from(vec![Vec::new(); random.random_range(1..20)]);
        let mut neighbour_ids = VecDeque::new();
        for round in (0..=u8::MAX).cycle().take(3000) {
            cluster.delay_receipts(&mut delayed_slices);
            writers.iter().for_each(|writer| _ = cluster.submit_blob(writer, round, random.random_range(1..400_000)));
            neighbour_ids.push_back(cluster.submit_blob(&neighbour, round, 100));
            status = cluster.describe_move(&status);
            if status.phase != MovePhase::Copying {
                break;
            }
            neighbour_ids.retain(|id| !cluster.outcomes.contains_key(id));
            // After a pause, the writers may use two blocks to catch up.
            assert!(
                neighbour_ids.len() <= 2,
                "seed {seed}: the neighbour waits in round {round}: {:?}",
                cluster.groups[0].statistics
            );
            cluster.outcomes.clear();
        }
        assert_eq!(status.phase, MovePhase::Installing, "seed {seed}");
    }
}

#[test]
fn writer_moves_over_a_slow_link_of_which_the_copy_gets_a_share() {
    // The link carries one slice in each interval.
    for interval_round_count in [1, 64] {
        let (mut cluster, [writer], mut status) = start_long_copy();
        cluster.max_slice_bytes = 300_000;
        let mut slice_count = 0;
        for (round, fill_byte) in (0..40_000).zip((0..=u8::MAX).cycle()) {
            let is_open = round % interval_round_count == 0;
            cluster.stalled_stream = (!is_open).then_some((GroupId(0), GroupId(1)));
            slice_count += u32::from(is_open && status.copied_bytes < 3_000_000);
            if round % interval_round_count.min(4) == 0 {
                cluster.submit_blob(&writer, fill_byte, 900_000);
            }
            status = cluster.describe_move(&status);
            cluster.outcomes.clear();
            if status.phase == MovePhase::Installing || status.has_ended() {
                break;
            }
        }
        assert_eq!(status.phase, MovePhase::Installing, "interval_round_count = {interval_round_count}");
        assert!(slice_count < 90, "the copy of 3 MB has taken {slice_count} slices");
    }
}

#[test]
fn move_fails_and_its_writer_continues_if_no_receipt_arrives() {
    let (mut cluster, [writer], status) = start_long_copy();
    cluster.stalled_stream = Some((GroupId(1), GroupId(0)));
    for fill_byte in 0..200 {
        let id = cluster.submit_blob(&writer, fill_byte, 400_000);
        cluster.wait_for_reply::<IgnoredAny>(id);
    }
    expect_failed_move(&mut cluster, &status, "behind the writes");
}

#[test]
fn throttled_writer_resumes_once_the_receipts_have_stopped() {
    let (mut cluster, [writer], status) = start_long_copy();
    cluster.groups[1].is_down = true;
    let round_counts = Vec::from_iter((0..60).map(|index| {
        let (id, start_time) = (cluster.submit_blob(&writer, index, 400_000), cluster.time);
        cluster.wait_for_reply::<IgnoredAny>(id);
        cluster.time.get_ms_since(start_time) / BLOCK_INTERVAL_MS
    }));
    let delays = Vec::from_iter(round_counts.into_iter().filter(|count| *count > 2));
    assert!(matches!(delays[..], [count] if count <= 1000 / BLOCK_INTERVAL_MS + 2), "{delays:?}");
    // The writer now takes a tenth of the link.
    (cluster.groups[1].is_down, cluster.max_slice_bytes) = (false, 300_000);
    for index in 0..40 {
        let id = cluster.submit_blob(&writer, index, 30_000);
        cluster.run_rounds(1);
        assert!(cluster.outcomes.contains_key(&id), "update {index} waits for the backlog of the outage");
    }
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
}

#[test]
fn move_of_a_service_that_grows_faster_than_its_copy_fails() {
    let (mut cluster, services) = Cluster::with_services(Limits::default(), [0, 1]);
    cluster.is_recording = false;
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&services[0]), 1));
    let has_ended = (0..400).any(|_| {
        (0..3).for_each(|_| _ = cluster.submit_update(&services[0], "append", ("x".repeat(200_000),)));
        cluster.describe_move(&status).has_ended()
    });
    assert!(has_ended, "{:?}", cluster.describe_move(&status));
    expect_failed_move(&mut cluster, &status, "grows faster than the copy");
}

#[test]
fn slots_whose_pending_work_exceeds_one_handoff_move_in_several() {
    // The calls are queued before the offer, or during the copy.
    for is_queued_early in [true, false] {
        let mut cluster = Cluster::new(2, Limits::default());
        cluster.is_recording = false;
        let names = Vec::from_iter((0..4).map(|index| cluster.find_name(0, &format!("dev/s{index}"))));
        cluster.deploy_services(&names, TEST_SERVICE, ());
        let (caller, callees) = names.split_first().unwrap();
        let order = build_order(MoveScope::Slots { first: 0, last: Slot::MAX }, 1);
        if !is_queued_early {
            let status = cluster.start_move(GroupId(0), MoveOrder { max_bytes_per_second: 1024, ..order.clone() });
            cluster.wait_for_move(&status, |status| status.phase == MovePhase::Copying);
        }
        for callee in callees {
            cluster.run_command(callee, Command::Pause);
            for _ in 0..23 {
                cluster
                    .call_update::<Result<(), Refusal>>(caller, "send_reserved", (callee, 1_000_100, 1_000_000))
                    .unwrap();
            }
        }
        let status = cluster.start_move(GroupId(0), order);
        if !is_queued_early {
            // The module has used the low rate for this long.
            cluster.time = cluster.time.add_ms(TEST_SERVICE.len() as u64);
        }
        let status = cluster.wait_for_move(&status, MoveStatus::has_ended);
        assert_eq!((status.phase, status.service_count), (MovePhase::Finished, 4));
        callees.iter().for_each(|callee| assert_eq!(cluster.describe_moved_service(callee).queued_call_count, 23));
    }
}

#[test]
fn service_that_is_created_from_a_pinned_module_during_the_copy_keeps_its_type() {
    let mut cluster = Cluster::new(2, build_limits());
    let (service, module) = (cluster.find_name(0, "dev/s"), Digest::hash_parts(Domain::Module, &[TEST_SERVICE]));
    let pin = Action::PinModule { module, namespace: "dev".into(), is_pinned: true };
    for action in [Action::UploadModule(TEST_SERVICE.into()), pin] {
        let id = cluster.submit_action(GroupId(0), Some(OWNER), action);
        cluster.wait_for_reply::<IgnoredAny>(id);
    }
    let status = cluster.start_move(GroupId(0), build_order(MoveScope::Slots { first: 0, last: Slot::MAX }, 1));
    cluster.wait_for_move(&status, |status| status.phase == MovePhase::Copying);
    cluster.run_rounds(5);
    let id = cluster.submit_deploy(&service, module, ());
    cluster.wait_for_reply::<IgnoredAny>(id);
    let description = cluster.describe_moved_service(&service);
    assert_eq!((description.group, description.service_type.is_empty()), (GroupId(0), false));
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    assert_eq!(cluster.describe_moved_service(&service), ServiceDescription { group: GroupId(1), ..description });
}

#[test]
fn unused_credit_of_a_moved_caller_stays_within_the_window_of_its_destination() {
    let (mut cluster, services) = Cluster::with_services(build_credit_limits(), [0, 1, 2]);
    let [caller, callee, neighbour] = &services;
    // One wait gets its credit while the invocation sleeps.
    let id = cluster.submit_update(caller, "call_with_credit", (callee, 3, 3, 10_000));
    cluster.run_rounds(40);
    cluster.run_command(callee, Command::Pause);
    cluster.call_update::<Result<(), Refusal>>(neighbour, "send_one_way", (callee, "record_caller")).unwrap();
    let count_credits = |cluster: &Cluster| [0, 2].map(|group| cluster.groups[group].statistics.open_call_count);
    assert_eq!(count_credits(&cluster), [1, 1]);
    cluster.move_service(caller, 2);
    assert_eq!(count_credits(&cluster), [0, 1]);
    cluster.run_command(callee, Command::Resume);
    assert_eq!(cluster.wait_for_reply::<Vec<ssc_sdk::CallError>>(id), []);
    cluster.finish_move_test(&services);
}

/// Moves `services` to group 0 at once, and returns the most that one round has handed off, and the most that one has installed.
fn move_concurrently(cluster: &mut Cluster, services: &[String]) -> (usize, usize) {
    for service in services {
        decode_reply::<()>(&cluster.run_as_operator(GroupId(0), Action::PermitMove(build_scope(service))));
    }
    for service in services {
        let order = build_order(build_scope(service), 0);
        cluster.submit_action(cluster.route_name(service), Some(get_operator()), Action::StartMove(order));
    }
    let (mut max_counts, mut installed_count) = ((0, 0), 0);
    for _ in 0..2000 {
        cluster.run_rounds(1);
        let count_services = |host| services.iter().filter(|service| cluster.find_host(service) == host).count();
        let previous_count = std::mem::replace(&mut installed_count, count_services(Some(GroupId(0))));
        max_counts = (max_counts.0.max(count_services(None)), max_counts.1.max(installed_count - previous_count));
        if installed_count == services.len() {
            return max_counts;
        }
    }
    panic!("only {installed_count} services have moved");
}

#[test]
fn source_hands_off_no_more_than_one_handoff_may_hold() {
    let (mut cluster, [_, caller]) = Cluster::with_services(Limits::default(), [0, 1]);
    cluster.is_recording = false;
    // With a small module, all copies end in one block.
    let callees = Vec::from_iter((0..3).map(|index| cluster.find_name(1, &format!("dev/callee{index}"))));
    let wasm = wat::parse_str(r#"(module (memory (export "memory") 1) (func (export "ssc_update_append")))"#);
    cluster.deploy_services(&callees, wasm.unwrap().leak(), ());
    for callee in &callees {
        cluster.run_command(callee, Command::Pause);
        for _ in 0..23 {
            let arguments = (callee, 1_000_100, 1_000_000);
            cluster.call_update::<Result<(), Refusal>>(&caller, "send_reserved", arguments).unwrap();
        }
    }
    assert_eq!(move_concurrently(&mut cluster, &callees).0, 2);
}

/// Moves services with `sleep_count` sleeps of 500 KB each from three groups to another, all with `capacity_bytes`. Returns the most that one block installs.
fn count_concurrent_installations(sleep_count: usize, capacity_bytes: u64) -> usize {
    let (mut cluster, [_, services @ ..]) = Cluster::with_services(build_limits(), [0, 1, 2, 3]);
    cluster.is_recording = false;
    (0..4).for_each(|group| cluster.set_group_capacity(group, capacity_bytes));
    for service in &services {
        for _ in 0..sleep_count {
            // The sleeping invocation keeps its argument.
            cluster.submit_update(service, "sleep_with_result", (service, "x".repeat(500_000), 600_000));
            cluster.run_rounds(1);
        }
    }
    cluster.run_rounds(100);
    move_concurrently(&mut cluster, &services).1
}

#[test]
fn destination_installs_no_large_handoff_while_handoffs_fill_its_memtable() {
    assert_eq!(count_concurrent_installations(40, 512 << 20), 1);
}

#[test]
fn destination_defers_no_handoff_for_a_memtable_that_tasks_can_fill() {
    assert_eq!(count_concurrent_installations(3, 512 << 20), 3);
}
