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
    let ids = Vec::from_iter((0..INVOCATION_COUNT).map(|_| cluster.submit_program(service, &program)));
    while cluster.groups[0].count_queue_entries("suspended_invocations") < INVOCATION_COUNT {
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

#[test]
fn block_stops_inducting_responses_to_large_invocations() {
    // Each such reply is a message of its own.
    assert_bounded_induction(20_000);
}

/// A known issue: a block cannot stop within a stream message.
#[test]
#[should_panic(expected = "40 responses")]
fn block_stops_within_a_message_of_responses_to_large_invocations() {
    assert_bounded_induction(1);
}

fn assert_bounded_induction(reply_bytes: u64) {
    let mut cluster = Cluster::new(2, Limits::default());
    let [service] = cluster.deploy_program_services();
    let callee = cluster.find_name(1, "dev/callee");
    let (module, argument) = (Digest::hash_parts(Domain::Module, &[&GUESTS[0]]), encode_programs(&[], &[]));
    cluster.submit_action(
        GroupId(1),
        Some(OWNER),
        Action::Deploy { service: callee.parse().unwrap(), module, argument },
    );
    let argument = Data(encode_programs(&[], &[Instruction::new("reply", [Filler(reply_bytes), Number(0)])]));
    let call = Instruction::new("call", [callee[..].into(), "run".into(), argument, Number(0), Number(0)]);
    cluster.run_rounds(1);
    // The callee gets all calls in one block.
    cluster.groups[1].is_down = true;
    let ids = start_invocations(&mut cluster, &service, &[call], 1);
    (cluster.groups[1].is_down, cluster.stalled_stream) = (false, Some((GroupId(1), GroupId(0))));
    cluster.run_rounds(3);
    cluster.stalled_stream = None;
    cluster.run_rounds(1);
    let response_count = cluster.groups[0].statistics.inducted_message_count;
    assert!((1..INVOCATION_COUNT / 2).contains(&response_count), "{response_count} responses");
    ids.into_iter().for_each(|id| assert_replied(&cluster.wait_for_outcome(id)));
    cluster.drain_work();
}
