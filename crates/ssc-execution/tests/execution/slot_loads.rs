//! The loads of large invocations are charged, bounded per block, and delay no other service.

use ssc_types::*;

use crate::harness::*;
use crate::program::Operand::*;
use crate::program::*;

const INVOCATION_COUNT: u64 = 40;
/// The untaken results of each invocation. Together they are four times the budget of a phase.
const READY_COUNT: u64 = 12_500;
const SLEEP_COUNT: u64 = 60;
/// Loading all invocations, without the slots that are free.
const LOAD_FUEL: u64 = (INVOCATION_COUNT * READY_COUNT - 65_536) * 100;

/// Starts the large invocations of `service`. Each then runs `waits`, and awaits `wait_count` handles.
fn start_invocations(cluster: &mut Cluster, service: &str, waits: &[Instruction], wait_count: u64) -> Vec<RequestId> {
    cluster.run_program(service, &[Instruction::new("send_signal", ["ready".into()])]);
    let ready = Instruction::new("wait_for_signal", ["ready".into(), Number(0)]).with_repetitions(READY_COUNT);
    let program = [&[ready][..], waits, &[Instruction::new("suspend", [Handles(wait_count), Number(0)])]].concat();
    let end_count = cluster.groups[0].count_queue_entries("suspended_invocations") + INVOCATION_COUNT;
    let ids = Vec::from_iter((0..INVOCATION_COUNT).map(|_| cluster.submit_program(service, &program)));
    while cluster.groups[0].count_queue_entries("suspended_invocations") < end_count {
        ids.iter().for_each(|id| assert_eq!(cluster.outcomes.get(id), None));
        cluster.run_rounds(1);
    }
    ids
}

#[test]
fn due_sleeps_of_large_invocations_take_turns_and_delay_no_other_service() {
    let mut cluster = Cluster::new(1, Limits::default());
    let [service, neighbour] = cluster.deploy_program_services();
    let sleeps = (0..SLEEP_COUNT).map(|index| Instruction::new("sleep", [Number(60_000 + index * 10_000)]));
    let last_sleep = Instruction::new("sleep", [Number(3_000_000)]);
    let ids = start_invocations(&mut cluster, &service, &Vec::from_iter(sleeps.chain([last_sleep])), SLEEP_COUNT + 1);
    let sleep = [Instruction::new("sleep", [Number(1_000_000)]), Instruction::new("suspend", [Handles(1), Number(0)])];
    let neighbour_id = cluster.submit_program(&neighbour, &sleep);
    cluster.run_rounds(1);

    // The sleep of the neighbour is due after 2,400 others.
    cluster.time = cluster.time.add_ms(2_000_000);
    let mut block_count = 0;
    while cluster.groups[0].count_queue_entries("timers") > INVOCATION_COUNT {
        cluster.run_rounds(1);
        block_count += 1;
        assert!(cluster.outcomes.contains_key(&neighbour_id));
        let fuel = cluster.groups[0].statistics.fuel_used;
        assert!((LOAD_FUEL / 16..LOAD_FUEL / 4).contains(&fuel), "block {block_count} has used {fuel} fuel");
    }
    assert_eq!(block_count, 4, "each invocation is loaded once");
    cluster.time = cluster.time.add_ms(2_000_000);
    ids.into_iter().for_each(|id| assert_replied(&cluster.wait_for_outcome(id)));
    cluster.finish_test();
}

/// Returns the result of `run`, and the number of slots that group 0 has decoded meanwhile.
fn count_decoded_slots<T>(cluster: &mut Cluster, run: impl FnOnce(&mut Cluster) -> T) -> (T, u64) {
    let start_count = cluster.groups[0].replica.executor.get_decoded_slot_count();
    (run(cluster), cluster.groups[0].replica.executor.get_decoded_slot_count() - start_count)
}

fn build_long_sleep() -> Instruction {
    Instruction::new("sleep", [Number(3_000_000)])
}

/// Ends the invocations `ids` of [`build_long_sleep`].
fn finish_invocations(mut cluster: Cluster, ids: Vec<RequestId>) {
    cluster.time = cluster.time.add_ms(3_000_000);
    ids.into_iter().for_each(|id| assert_replied(&cluster.wait_for_outcome(id)));
    cluster.drain_work();
}

#[test]
fn block_bounds_the_loads_for_responses_to_large_invocations() {
    let (mut cluster, service, [callee]) = create_callees();
    cluster.groups[1].is_down = true;
    let ids =
        start_invocations(&mut cluster, &service, &[build_call_instruction(&callee, 1000), build_long_sleep()], 2);
    assert_eq!(count_decoded_slots(&mut cluster, induct_first_responses), (INVOCATION_COUNT, 0));
    finish_invocations(cluster, ids);
}

#[test]
fn signal_loads_no_large_invocation() {
    let mut cluster = Cluster::new(1, Limits::default());
    let [service] = cluster.deploy_program_services();
    let wait = Instruction::new("wait_for_signal", ["start".into(), Number(3_000_000)]);
    let ids = start_invocations(&mut cluster, &service, &[wait, build_long_sleep()], 2);
    let signal = [Instruction::new("send_signal", ["start".into()])];
    assert_eq!(count_decoded_slots(&mut cluster, |cluster| cluster.run_program(&service, &signal)).1, 0);
    assert_eq!(cluster.groups[0].count_queue_entries("signal_waiters"), 0);
    finish_invocations(cluster, ids);
}

/// Each report adds a delta to all invocations, so their bases become due for a rewrite in the same block.
#[test]
fn reports_of_a_worker_load_few_large_invocations_per_block() {
    let mut cluster = Cluster::new(1, Limits::default());
    let [service] = cluster.deploy_program_services();
    let call = Instruction::new("call_external", ["archive".into(), Filler(1), Number(3_000_000)]);
    let ids = start_invocations(&mut cluster, &service, &[call], 1);
    let submit_command = |cluster: &mut Cluster, command| {
        let request =
            WorkerRequest { service: service.parse().unwrap(), endpoint: "archive".parse().unwrap(), command };
        cluster.submit_action(GroupId(0), Some(OWNER), Action::Worker(Box::new(request)))
    };
    let mut calls = Vec::<LeasedCall>::new();
    while calls.len() < ids.len() {
        let id = submit_command(&mut cluster, WorkerCommand::Lease { max_count: 100, duration_ms: 1_000_000 });
        calls.extend(cluster.wait_for_reply::<Vec<_>>(id));
    }
    let report_results = |cluster: &mut Cluster, result: AttemptResult| {
        let build_attempt =
            |call: &LeasedCall| Attempt { id: call.id, lease_number: call.lease_number, result: result.clone() };
        let id = submit_command(cluster, WorkerCommand::Report(calls.iter().map(build_attempt).collect()));
        cluster.wait_for_reply::<()>(id)
    };
    let retry = AttemptResult::Retry { delay_ms: 1_000_000, cause: "status 503".into() };
    let slot_counts = Vec::from_iter(
        (0..70).map(|_| count_decoded_slots(&mut cluster, |cluster| report_results(cluster, retry.clone())).1),
    );
    let total_count = INVOCATION_COUNT * READY_COUNT;
    assert!(slot_counts.iter().all(|count| *count < total_count / 3), "{slot_counts:?}");
    assert_eq!(slot_counts.iter().sum::<u64>().div_ceil(total_count / 4), 5, "each base is rewritten once");
    report_results(&mut cluster, AttemptResult::Response("done".into()));
    ids.into_iter().for_each(|id| assert_replied(&cluster.wait_for_outcome(id)));
    cluster.finish_test();
}

/// Returns a cluster, its service in group 0, and `N` services in group 1.
fn create_callees<const N: usize>() -> (Cluster, String, [String; N]) {
    let mut cluster = Cluster::new(2, Limits { acknowledgement_timeout_ms: 60_000, ..Limits::default() });
    cluster.is_recording = false;
    let [service] = cluster.deploy_program_services();
    let callees = std::array::from_fn(|index| {
        let name = cluster.find_name(1, &format!("dev/callee{index}"));
        let (module, argument) = (Digest::hash_parts(Domain::Module, &[&GUESTS[0]]), encode_programs(&[], &[]));
        let action = Action::Deploy { service: name.parse().unwrap(), module, argument };
        let id = cluster.submit_action(GroupId(1), Some(OWNER), action);
        assert_replied(&cluster.wait_for_outcome(id));
        name
    });
    (cluster, service, callees)
}

fn build_call_instruction(callee: &str, reply_bytes: u64) -> Instruction {
    let argument = Data(encode_programs(&[], &[Instruction::new("reply", [Filler(reply_bytes), Number(0)])]));
    Instruction::new("call", [callee.into(), "run".into(), argument, Number(0), Number(0)])
}

/// Lets group 1, which is down, answer all calls at once. Returns how many responses the next block of group 0 inducts.
fn induct_first_responses(cluster: &mut Cluster) -> u64 {
    (cluster.groups[1].is_down, cluster.stalled_stream) = (false, Some((GroupId(1), GroupId(0))));
    cluster.run_rounds(3);
    cluster.stalled_stream = None;
    cluster.run_rounds(1);
    cluster.groups[0].statistics.inducted_message_count
}

#[test]
fn alternating_responses_of_one_message_load_each_invocation_once() {
    assert_single_loads(1);
}

#[test]
fn block_inducts_all_messages_of_alternating_responses_and_loads_each_invocation_once() {
    // The replies of each callee fill about two messages.
    assert_single_loads(250);
}

fn assert_single_loads(reply_bytes: u64) {
    const CALLEE_COUNT: usize = 4;
    let (mut cluster, service, callees) = create_callees::<CALLEE_COUNT>();
    let calls = callees.each_ref().map(|callee| build_call_instruction(callee, reply_bytes));
    cluster.groups[1].is_down = true;
    // Together they exceed what a block keeps in memory.
    let ids = [(); 3].map(|()| start_invocations(&mut cluster, &service, &calls, CALLEE_COUNT as u64)).concat();
    let response_count = induct_first_responses(&mut cluster);
    assert_eq!(response_count, (CALLEE_COUNT * ids.len()) as u64);
    let fuel = cluster.groups[0].statistics.fuel_used;
    assert!(fuel < 7 * LOAD_FUEL, "{fuel} fuel");
    ids.into_iter().for_each(|id| assert_replied(&cluster.wait_for_outcome(id)));
}
