//! Moves between groups whose times differ.

use ssc_execution::TimeQuality;
use ssc_types::*;

use super::*;

const DAY_MS: u64 = 86_400_000;

impl Cluster {
    /// Steps the clocks of a group forward by `step_ms` and back, which leaves its timer time ahead.
    fn step_clocks_and_return(&mut self, group: usize, step_ms: u64) {
        let time = self.time;
        self.groups[group].replica.time_quality = TimeQuality::Plausible;
        for reading in [time.add_ms(step_ms), time] {
            self.time = reading;
            self.run_block(group, Some(Default::default()));
        }
    }
}

#[test]
fn timers_keep_their_delay_in_a_group_whose_timer_time_is_ahead() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1, 2]);
    let time = cluster.time;
    cluster.step_clocks_and_return(1, DAY_MS);
    cluster.step_clocks_and_return(2, 2 * DAY_MS);
    let id = cluster.submit_update(&services[0], "append_after_sleep", ("slept", 10_000));
    cluster.call_update::<serde::de::IgnoredAny>(&services[0], "set_timers", (10_000, false));
    for destination in [1, 2] {
        cluster.move_service(&services[0], destination);
        assert_eq!(cluster.describe_moved_service(&services[0]).timer_count, 3);
    }
    cluster.wait_for_reply::<u64>(id);
    assert!(cluster.time < time.add_ms(11_000));
    cluster.finish_move_test(&services);
}

#[test]
fn postponed_timers_keep_their_real_due_time_in_a_move() {
    let limits = Limits { max_wait_ms: 3 * DAY_MS, ..build_limits() };
    let (mut cluster, services) = Cluster::with_services(limits, [0, 1]);
    cluster.submit_update(&services[0], "append_after_sleep", ("slept", 3 * DAY_MS));
    cluster.call_update::<serde::de::IgnoredAny>(&services[0], "set_timers", (3 * DAY_MS, false));
    (0..2).for_each(|group| cluster.step_clocks_and_return(group, 2 * DAY_MS));
    cluster.move_service(&services[0], 1);
    for (delay_ms, expected_count) in [(3 * DAY_MS - 60_000, 3), (DAY_MS / 4, 0)] {
        cluster.time = cluster.time.add_ms(delay_ms);
        cluster.groups[1].replica.time_quality = TimeQuality::Exact;
        cluster.run_rounds(5);
        assert_eq!(cluster.describe_moved_service(&services[0]).timer_count, expected_count);
    }
    cluster.finish_move_test(&services);
}

#[test]
fn time_of_a_service_does_not_decrease_in_a_group_whose_clocks_are_behind() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.step_clocks_and_return(0, DAY_MS + 8_000);
    cluster.step_clocks_and_return(1, DAY_MS);
    // The method asserts that its time has advanced by the duration of the sleep.
    let id = cluster.submit_update(&services[0], "append_after_sleep", ("slept", 10_000));
    let previous_time_ms = cluster.read_service_time_ms(&services[0]);
    cluster.move_service(&services[0], 1);
    assert!(cluster.read_service_time_ms(&services[0]) >= previous_time_ms);
    assert_eq!(cluster.wait_for_reply::<u64>(id), 1);
    cluster.finish_move_test(&services);
}

#[test]
fn group_whose_timer_time_is_far_behind_refuses_the_move() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.step_clocks_and_return(0, DAY_MS);
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&services[0]), 1));
    let phase = cluster.wait_for_move(&status, MoveStatus::has_ended).phase;
    assert!(matches!(&phase, MovePhase::Failed(cause) if cause.contains("must not decrease")), "{phase:?}");
    assert_eq!(cluster.route_name(&services[0]), GroupId(0));
    cluster.finish_move_test(&services);
}

#[test]
fn copied_idempotency_keys_do_not_expire_during_an_outage_of_the_source() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.groups[0].replica.time_quality = TimeQuality::Plausible;
    let call = build_call(&services[0], "append", ("once",));
    let id = cluster.submit_with_key(&call, "key");
    assert_eq!(cluster.wait_for_reply::<u64>(id), 1);
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&services[0]), 1));
    assert_eq!(cluster.wait_for_move(&status, |status| status.copied_bytes > 0).phase, MovePhase::Copying);
    let slices = cluster.pull_slices(GroupId(1));
    cluster.run_block(1, Some(ssc_execution::Payload { slices, ..Default::default() }));
    // The exact time of group 1 counts these days as served.
    cluster.time = cluster.time.add_ms(2 * DAY_MS);
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    let id = cluster.submit_with_key(&call, "key");
    assert_eq!(cluster.wait_for_reply::<u64>(id), 1);
    cluster.finish_move_test(&services);
}

#[test]
fn retention_of_idempotency_keys_stops_while_their_handoff_cannot_be_pulled() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
    let retention_ms = cluster.registry.limits.idempotency_retention_ms;
    let call = build_call(&services[0], "append", ("once",));
    // One block converts the expiries of fewer keys.
    let key_count = 2500;
    let count_lines_after = |cluster: &mut Cluster, delay_ms| {
        cluster.time = cluster.time.add_ms(delay_ms);
        let ids = Vec::from_iter((0..key_count).map(|index| cluster.submit_with_key(&call, &format!("{index}"))));
        ids.into_iter().for_each(|id| _ = cluster.wait_for_reply::<u64>(id));
        // The deployment appends one line.
        cluster.call_query::<u64>(&services[0], "get_line_count", ()) - 1
    };
    assert_eq!(count_lines_after(&mut cluster, 0), key_count);
    cluster.time = cluster.time.add_ms(retention_ms / 2);
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&services[0]), 1));
    cluster.wait_for_handoff(&services[0]);
    cluster.time = cluster.time.add_ms(2 * retention_ms);
    cluster.run_block(1, Some(Default::default()));
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    assert_eq!(count_lines_after(&mut cluster, 0), key_count);
    assert_eq!(count_lines_after(&mut cluster, retention_ms * 4 / 10), key_count);
    assert_eq!(count_lines_after(&mut cluster, retention_ms * 2 / 10), 2 * key_count);
    cluster.finish_move_test(&services);
}

#[test]
fn time_of_a_service_does_not_decrease_if_the_clocks_of_the_destination_step_back_in_any_round() {
    let mut finished_count = 0;
    for (step_round, step_ms) in (0..60).step_by(4).zip([35_000, 60_000, 12_000].into_iter().cycle()) {
        let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
        cluster.time = cluster.time.add_ms(step_ms);
        // The copy takes 40 rounds.
        let max_bytes_per_second = TEST_SERVICE.len() as u64 / 40;
        let order = MoveOrder { max_bytes_per_second, ..build_order(build_scope(&services[0]), 1) };
        let status = cluster.start_move(GroupId(0), order);
        let mut ids = Vec::new();
        for round in 0..70 {
            cluster.time = cluster.time.add_ms(1_000);
            ids.extend(cluster.find_host(&services[0]).map(|_| cluster.submit_query(&services[0], "get_context", ())));
            cluster.start_round();
            let time = cluster.time;
            for (group, lag_ms) in [(0, 0), (1, if round < step_round { 0 } else { step_ms })] {
                cluster.time = Timestamp(time.0 - lag_ms);
                let payload = std::mem::take(&mut cluster.groups[group].payload);
                cluster.run_block(group, Some(payload));
            }
            cluster.time = time;
        }
        #[derive(serde::Deserialize)]
        struct Context {
            time_ms: u64,
        }
        let outcomes = ids.iter().map(|id| &cluster.outcomes[id][0]);
        let replies = outcomes.filter(|outcome| !matches!(outcome, RequestOutcome::Moved(_)));
        let times = Vec::from_iter(replies.map(|outcome| decode_reply::<Context>(outcome).time_ms));
        assert!(times.len() > 60 && times.is_sorted(), "step of {step_ms} ms in round {step_round}: {times:?}");
        match cluster.describe_move(&status).phase {
            MovePhase::Finished => finished_count += 1,
            MovePhase::Failed(cause) => assert!(cause.contains("must not decrease") && step_ms > 15_000, "{cause}"),
            phase => panic!("the move is in the phase {phase:?}"),
        }
    }
    assert!((5..15).contains(&finished_count), "{finished_count} of 15 moves have finished");
}

#[test]
fn move_hands_off_while_each_round_trip_takes_longer_than_the_clock_tolerance() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [1]);
    let status = cluster.start_move(GroupId(1), build_order(build_scope(&service), 0));
    // Both groups make a block each 5 s, and pull their streams each 40 s.
    let is_handed_off = (1..=160).any(|round_index| {
        cluster.time = cluster.time.add_ms(5000);
        if round_index % 8 == 0 {
            cluster.start_round();
        }
        for index in 0..2 {
            let payload = std::mem::take(&mut cluster.groups[index].payload);
            cluster.run_block(index, Some(payload));
        }
        cluster.find_host(&service).is_none()
    });
    assert!(is_handed_off, "{:?}", cluster.describe_move(&status));
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    assert_eq!(cluster.read_service_time_ms(&service), cluster.time.0, "the move must not advance the timer time");
    cluster.finish_test();
}
