//! Accepted work that waits: for a group without quorum, for a resume, or across a change of the limits.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_sdk::CallError;
use ssc_types::*;

use crate::harness::*;
use crate::registry::{build_payload, sign_change};

fn build_blocking_limits() -> Limits {
    Limits { max_unacknowledged_response_bytes: 1, ..build_limits() }
}

impl Cluster {
    /// Stops the group of `caller` after `callee` has answered it, so that the group of `callee` starts none of its calls.
    fn stop_with_unacknowledged_response(&mut self, caller: &str, callee: &str) {
        self.submit_update(caller, "append_to_all", ([callee], 1));
        self.run_rounds(2);
        let caller_index = self.route_name(caller).to_index();
        self.groups[caller_index].is_down = true;
    }

    pub fn set_limit(&mut self, name: &str, value: u64) {
        let registry = self.groups[0].replica.executor.get_registry();
        let change = sign_change(registry, RegistryChange::SetLimit { name: name.into(), value });
        self.run_block(0, Some(build_payload(&[&change])));
    }
}

#[test]
fn calls_that_wait_for_a_group_without_quorum_are_no_backlog_and_delay_no_timer() {
    let limits = Limits { max_handle_count: 20_000, ..build_blocking_limits() };
    let (mut cluster, [caller, callee]) = Cluster::with_services(limits, [0, 1]);
    let names = (0..).map(|index| format!("dev/n{index}")).filter(|name| cluster.route_name(name) == GroupId(1));
    let names = Vec::from_iter(names.take(17_000));
    let ids =
        Vec::from_iter(names.chunks(1000).map(|peers| cluster.submit_update(&caller, "append_to_all", (peers, 1))));
    for _ in 0..20 {
        let payload = std::mem::take(&mut cluster.groups[0].payload);
        cluster.run_block(0, Some(payload));
    }
    cluster.run_rounds(1);
    cluster.groups[0].is_down = true;
    cluster.run_rounds(4000 / BLOCK_INTERVAL_MS);
    assert!(cluster.groups[1].count_queue_entries("inducted_calls") > 16_384);
    assert_eq!(cluster.groups[1].statistics.backlogged_service_count, 0);

    (0..100).for_each(|_| _ = cluster.submit_update(&callee, "set_timers", (0, false)));
    cluster.run_rounds(10);
    assert_eq!(cluster.groups[1].count_queue_entries("timers"), 0);
    cluster.groups[0].is_down = false;
    cluster.groups[1].replica.executor.get_next_work_time().inspect(|time| panic!("there is work at {time:?}"));
    for id in ids {
        assert_eq!(cluster.wait_for_reply::<Vec<Result<u64, CallError>>>(id).len(), 1000);
    }
}

#[test]
fn waits_for_a_group_without_quorum_leave_the_credit_waiters_to_other_callees() {
    let limits = Limits { max_credit_waiter_count: 8, ..build_limits() };
    let (mut cluster, [caller, neighbour, stopped]) = Cluster::with_services(limits, [0, 0, 1]);
    cluster.groups[1].is_down = true;
    cluster.submit_update(&caller, "send_one_way", (&stopped, "append"));
    cluster.run_rounds(4000 / BLOCK_INTERVAL_MS);
    for index in 0..20 {
        cluster.submit_update(&caller, "send_reserved", (cluster.find_name(1, &format!("dev/n{index}")), 100, 10));
    }
    cluster.run_rounds(2);
    assert_eq!(cluster.groups[0].count_queue_entries("credit_waiters"), 8);
    assert_eq!(cluster.call_update::<Result<(), Refusal>>(&caller, "send_reserved", (&neighbour, 100, 10)), Ok(()));
    cluster.groups[1].is_down = false;
    cluster.finish_test();
}

#[test]
fn calls_that_are_queued_at_a_deletion_never_reach_a_later_service() {
    let (mut cluster, [caller, callee, neighbour]) = Cluster::with_services(build_blocking_limits(), [0, 1, 1]);
    cluster.call_command::<()>(&callee, Command::Pause);
    let id = cluster.submit_update(&caller, "append_to_all", ([&callee], 10));
    cluster.run_rounds(3);
    cluster.stop_with_unacknowledged_response(&caller, &neighbour);
    cluster.call_command::<()>(&callee, Command::ForceDelete);
    let deployment_id = cluster.submit_deploy(&callee, Digest::hash_parts(Domain::Module, &[TEST_SERVICE]), ());
    cluster.wait_for_reply::<serde::de::IgnoredAny>(deployment_id);
    cluster.groups[0].is_down = false;
    let results: Vec<Result<u64, CallError>> = cluster.wait_for_reply(id);
    assert!(
        results.len() == 10 && results.iter().all(|result| matches!(result, Err(CallError::Rejected(_)))),
        "{results:?}"
    );
    assert_eq!(cluster.list_lines(&callee), [""; 0]);
    cluster.finish_test();
}

#[test]
fn calls_expire_on_time_at_any_position_of_a_paused_or_stalled_queue() {
    for seed in read_seeds(3) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, [local, remote, stopped, callee]) =
            Cluster::with_services(build_blocking_limits(), [1, 0, 2, 1]);
        // Its calls stall the queue whenever the callee is not paused.
        cluster.submit_update(&stopped, "append_to_all", ([&callee], 3));
        cluster.stop_with_unacknowledged_response(&stopped, &callee);
        let (mut open_calls, mut is_paused, mut reply_count) = (Vec::new(), false, 0);
        for round in 0..600 {
            if random.random_ratio(1, if is_paused { 100 } else { 5 }) || round == 400 {
                is_paused = !is_paused || round >= 400;
                cluster.submit_command(OWNER, &callee, if is_paused { Command::Pause } else { Command::Resume });
            }
            for _ in 0..if round < 400 && random.random_bool(0.3) { random.random_range(1..5) } else { 0 } {
                let caller = [&local, &remote][random.random_range(0..2)];
                if random.random_ratio(1, 8) {
                    let text = "x".repeat([1, 20_000][random.random_range(0..2)]);
                    cluster.submit_update(caller, "forward", (&callee, "append_and_fail", (text, false, false)));
                }
                let deadline = [cluster.time.add_ms(random.random_range(1..2000)), Timestamp(u64::MAX / 2)];
                let deadline = deadline[usize::from(random.random_ratio(1, 10))];
                open_calls.push((cluster.submit_update(caller, "append_before", (&callee, deadline.0)), deadline));
            }
            cluster.run_rounds(1);
            for (id, deadline) in open_calls.extract_if(.., |(id, _)| cluster.outcomes.contains_key(id)) {
                let result: Result<u64, CallError> = decode_reply(&cluster.outcomes[&id][0]);
                assert!(result.is_ok() || (matches!(result, Err(CallError::Rejected(_))) && cluster.time > deadline));
                reply_count += u64::from(result.is_ok());
            }
            let late_call =
                open_calls.iter().find(|(_, deadline)| deadline.add_ms(6 * BLOCK_INTERVAL_MS) < cluster.time);
            assert_eq!(late_call, None, "seed {seed}, at {:?}", cluster.time);
        }
        cluster.groups[2].is_down = false;
        cluster.call_command::<()>(&callee, Command::Resume);
        reply_count += open_calls.len() as u64;
        open_calls
            .into_iter()
            .for_each(|(id, _)| assert!(cluster.wait_for_reply::<Result<u64, CallError>>(id).is_ok()));
        assert_eq!(cluster.list_lines(&callee).iter().filter(|line| *line == "in time").count() as u64, reply_count);
        cluster.drain_work();
        cluster.verify_replay(seed);
    }
}

#[test]
fn abort_that_is_answered_as_overloaded_can_be_sent_again() {
    let limits = Limits { max_block_fuel: 1_000_000, max_transaction_fuel: 1_000_000, ..build_limits() };
    let (mut cluster, [service]) = Cluster::with_services(limits, [0]);
    let abort = cluster.build_request(Some(OWNER), Action::Abort { service: service.parse().unwrap(), invocation: 1 });
    let module = wat::parse_str(format!(
        r#"(module (memory (export "memory") 2) (data (i32.const 0) "{}"))"#,
        "x".repeat(50_000)
    ));
    cluster.submit_action(GroupId(0), Some(OWNER), Action::UploadModule(module.unwrap().into()));
    assert_eq!(cluster.run_request(GroupId(0), &abort), RequestOutcome::Unknown(UnknownReason::Overloaded));
    assert_eq!(expect_rejection(&cluster.run_request(GroupId(0), &abort)), RejectionReason::InvalidRequest);
    cluster.finish_test();
}

#[test]
fn lower_limits_fail_only_later_work() {
    for limit in ["service_storage_bytes", "group_storage_bytes", "max_suspended_bytes", "max_await_count"] {
        let (mut cluster, [service, callee]) = Cluster::with_services(build_limits(), [0, 0]);
        cluster.call_update::<u64>(&service, "append", ("x".repeat(100_000),));
        cluster.call_command::<()>(&callee, Command::Pause);
        let awaiting_id = cluster.submit_update(&service, "call_with_timeout", (&callee, 0, 1000));
        let writing_id = cluster.submit_update(&service, "append_after_sleep", ("x".repeat(50_000), 1000));
        cluster.call_update::<Result<(), Option<Refusal>>>(&service, "set_timers", (1000, false)).unwrap();
        // The second change must not replace the limits of the work before the first.
        [2, 1].into_iter().for_each(|value| cluster.set_limit(limit, value));
        assert_eq!(cluster.wait_for_reply::<Option<u64>>(awaiting_id), None, "{limit}");
        cluster.wait_for_reply::<u64>(writing_id);
        cluster.run_rounds(10);
        assert!(cluster.list_lines(&service).contains(&"timer".into()), "{limit}");
        assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_timer_count), 0, "{limit}");
        let outcome = match limit {
            "max_await_count" => cluster.run_update(&service, "call_with_timeout", (&callee, 0, 0)),
            _ => cluster.run_update(&service, "append_after_sleep", ("later", 0)),
        };
        expect_failure(&outcome);
        cluster.call_command::<()>(&callee, Command::Resume);
        cluster.finish_test();
    }
}
