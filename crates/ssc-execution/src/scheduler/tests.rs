use std::collections::BTreeMap;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_types::{Bytes, Caller, GroupId, MemoryState};

use super::*;
use crate::scheduler::task::{
    CallOrigin, CallPayload, InvocationKey, Operation, QueuedCall, QueuedRequest, RequestOrigin,
};
use crate::scheduler::waits::TimerKey;

const MAX_BLOCK_FUEL: u64 = 1000 * HEAVY_QUEUE_DIVISOR;

fn build_task(number: u64) -> Task {
    match number % 3 {
        0 => Task::Resume(InvocationKey { service_id: 1, invocation_id: number }),
        _ => Task::Timer(1, TimerKey { due_time: Timestamp(0), sequence: number }),
    }
}

#[test]
fn turn_takes_exactly_the_tasks_that_were_listed_before_its_wave() {
    let (mut scheduler, mut state, mut wave) = (Scheduler::default(), MemoryState::default(), Vec::new());
    let service = "a/b".parse().unwrap();
    (0..10_000).for_each(|number| scheduler.push_task(&service, build_task(number)));
    scheduler.finish_block(&mut state, MAX_BLOCK_FUEL);
    (10_000..10_005).for_each(|number| scheduler.push_task(&service, build_task(number)));
    for expected_count in [10_005, 3] {
        scheduler.begin_wave(MAX_BLOCK_FUEL, &mut wave);
        scheduler.decode_tasks(wave[0], &state, usize::MAX).unwrap();
        let expected = Vec::from_iter(scheduler.iter_turn_tasks(wave[0], |_| false).map(|(.., task)| task.clone()));
        assert_eq!(expected.len(), expected_count);
        let mut lent_tasks = LentTasks::default();
        scheduler.lend_tasks(wave[0], &mut lent_tasks);
        (0..3).for_each(|number| scheduler.push_task(&service, build_task(number)));
        scheduler.return_tasks(wave[0], &mut lent_tasks);
        let pop_task = || scheduler.pop_task(wave[0], &mut state, MAX_BLOCK_FUEL, |_| false).unwrap();
        assert!(std::iter::from_fn(pop_task).eq(expected));
        scheduler.end_turn(wave[0], 1);
    }
}

#[test]
fn backlogged_queues_get_equal_fuel_whatever_the_length_of_their_turns() {
    let (mut scheduler, mut wave) = (Scheduler::default(), Vec::new());
    let (turn_fuels, mut total_fuels) = ([1000, 1700, 9000], [0u64; 3]);
    (0..3).for_each(|index| scheduler.push_task(&format!("a/{index}").parse().unwrap(), build_task(0)));
    for _ in 0..1000 {
        scheduler.begin_wave(MAX_BLOCK_FUEL, &mut wave);
        for &index in &wave {
            total_fuels[index] += turn_fuels[index];
            scheduler.end_turn(index, turn_fuels[index]);
        }
    }
    assert!(total_fuels[0] > 900_000, "{total_fuels:?}");
    assert!(total_fuels.iter().all(|fuel| fuel.abs_diff(total_fuels[0]) <= 2 * turn_fuels[2]), "{total_fuels:?}");
}

/// Returns a task of `lane_id` from which [`get_task_number`] recovers `number`.
fn build_lane_task(lane_id: LaneId, number: u64) -> Task {
    let invocation = InvocationKey { service_id: 1, invocation_id: number };
    match lane_id {
        LaneId::Resumes => Task::Resume(invocation),
        LaneId::Timers => Task::Timer(1, TimerKey { due_time: Timestamp(0), sequence: number }),
        LaneId::Calls(group) => Task::Call(Box::new(QueuedCall {
            origin: CallOrigin { group, invocation, handle: 1, is_one_way: false, generation: 0 },
            caller: "a/caller".parse().unwrap(),
            depth: 1,
            payload: CallPayload { method: "run".parse().unwrap(), argument: Bytes::new(), start_deadline: None },
        })),
        LaneId::Requests => Task::Request(Box::new(QueuedRequest {
            origin: RequestOrigin {
                id: Default::default(),
                nonce: Default::default(),
                expiry: Timestamp(0),
                holds_idempotency_key: false,
            },
            caller: Caller::Anonymous,
            accepted_time: Timestamp(number),
            operation: Operation::Delete,
            argument: Bytes::new(),
        })),
        _ => unreachable!("no new task is pushed to {lane_id:?}"),
    }
}

fn get_task_number(task: &Task) -> u64 {
    match task {
        Task::Resume(key) => key.invocation_id,
        Task::Timer(_, key) => key.sequence,
        Task::Call(call) => call.origin.invocation.invocation_id,
        Task::Request(request) => request.accepted_time.0,
    }
}

/// Runs the tasks of one block, and returns them with their services.
fn run_block(
    scheduler: &mut Scheduler,
    state: &mut MemoryState,
    get_fuel: impl Fn(&ServiceName, LaneId) -> u64,
) -> Vec<(ServiceName, Task)> {
    let (mut tasks, mut wave, mut block_fuel) = (Vec::new(), vec![0], 0);
    while block_fuel < MAX_BLOCK_FUEL && !wave.is_empty() {
        scheduler.begin_wave(MAX_BLOCK_FUEL, &mut wave);
        for &index in &wave {
            let (max_turn_fuel, mut turn_fuel) = (scheduler.get_turn_fuel(index), 0);
            while turn_fuel < max_turn_fuel
                && block_fuel + turn_fuel < MAX_BLOCK_FUEL
                && let Some(task) = scheduler.pop_task(index, state, MAX_BLOCK_FUEL, |_| false).unwrap()
            {
                let fuel = get_fuel(scheduler.get_service(index), task.get_lane_id());
                scheduler.charge_fuel(index, fuel, MAX_BLOCK_FUEL);
                turn_fuel += fuel;
                tasks.push((scheduler.get_service(index).clone(), task));
            }
            scheduler.end_turn(index, turn_fuel);
            block_fuel += turn_fuel;
        }
    }
    scheduler.finish_block(state, MAX_BLOCK_FUEL);
    tasks
}

/// A lane that is refilled to `length` tasks of `fuel` before each block.
struct LaneLoad {
    fuel: u64,
    length: u64,
    queued_numbers: Range<u64>,
    last_height: u64,
}

#[test]
fn every_lane_runs_in_order_within_a_bounded_number_of_blocks() {
    const FUELS: [u64; 6] = [200, 3_000, 20_000, MAX_BLOCK_FUEL / 8 + 1, MAX_BLOCK_FUEL / 4, MAX_BLOCK_FUEL / 2];
    let call_lane_ids = [0, 1].map(|group| LaneId::Calls(GroupId(group)));
    let lane_ids = [LaneId::Resumes, call_lane_ids[0], call_lane_ids[1], LaneId::Timers, LaneId::Requests];
    for seed in 0..60 {
        let (mut random, mut loads) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
        let service_count: u64 = random.random_range(1..=4);
        for (index, lane_id) in (0..service_count).flat_map(|index| lane_ids.map(|lane_id| (index, lane_id))) {
            let (fuel, length) = (FUELS[random.random_range(0..6)], [1, 3, 400][random.random_range(0..3)]);
            let service: ServiceName = format!("a/{index}").parse().unwrap();
            loads.insert((service, lane_id), LaneLoad { fuel, length, queued_numbers: 0..0, last_height: 0 });
        }
        // A service gets at least this much per block. Each of 4 starts can owe the resumptions one block of fuel.
        let min_service_fuel = MAX_BLOCK_FUEL / LONG_TASK_DIVISOR.max(HEAVY_BUDGET_DIVISOR * service_count);
        let max_block_count = 4 * (MAX_BLOCK_FUEL / min_service_fuel + 2);
        // The second scheduler restarts at random.
        let mut replicas: [(Scheduler, MemoryState); 2] = Default::default();
        for height in 1..=2 * max_block_count {
            for ((service, lane_id), LaneLoad { length, queued_numbers, .. }) in &mut loads {
                for number in queued_numbers.end..queued_numbers.start + *length {
                    for (scheduler, _) in &mut replicas {
                        scheduler.push_task(service, build_lane_task(*lane_id, number));
                    }
                }
                queued_numbers.end = queued_numbers.start + *length;
            }
            let [tasks, restarted_tasks] = replicas.each_mut().map(|(scheduler, state)| {
                run_block(scheduler, state, |service, lane_id| loads[&(service.clone(), lane_id)].fuel)
            });
            assert!(tasks == restarted_tasks, "seed {seed}: a restart changed block {height}");
            for (service, task) in tasks {
                let load = loads.get_mut(&(service, task.get_lane_id())).unwrap();
                assert_eq!(load.queued_numbers.next(), Some(get_task_number(&task)), "seed {seed}");
                load.last_height = height;
            }
            for (lane, load) in &loads {
                assert!(height - load.last_height <= max_block_count, "seed {seed}: {lane:?} starves at {height}");
            }
            if random.random_bool(0.3) {
                replicas[1].0 = Scheduler::load(&replicas[1].1).unwrap();
            }
        }
    }
}

/// Each of the other services has one task at a time, like an invocation that awaits in a loop.
#[test]
fn short_task_does_not_wait_for_one_task_of_every_other_service() {
    let neighbour = "a/neighbour".parse::<ServiceName>().unwrap();
    let cases = [(600, 20), (600, 50), (600, 200), (600, 1000), (100, 20)];
    let max_waits = cases.map(|(service_count, tasks_per_block)| {
        let (mut scheduler, mut state) = (Scheduler::default(), MemoryState::default());
        let mut idle_services = Vec::from_iter((0..service_count).map(|index| format!("a/{index}").parse().unwrap()));
        let (mut push_heights, mut max_wait) = (std::collections::VecDeque::new(), 0);
        // All services start together, so none has a debt during the first round.
        let start_height = service_count / tasks_per_block + 1;
        for height in 0..10 * start_height {
            idle_services.drain(..).for_each(|service| scheduler.push_task(&service, build_task(0)));
            if height >= start_height {
                scheduler.push_task(&neighbour, build_task(0));
                push_heights.push_back(height);
            }
            let get_fuel =
                |name: &ServiceName, _| if *name == neighbour { 1 } else { MAX_BLOCK_FUEL / tasks_per_block };
            for (service, _) in run_block(&mut scheduler, &mut state, get_fuel) {
                if service == neighbour {
                    push_heights.pop_front();
                } else {
                    idle_services.push(service);
                }
            }
            max_wait = max_wait.max(push_heights.front().map_or(0, |push_height| height + 1 - push_height));
        }
        max_wait
    });
    assert!(
        max_waits.iter().all(|wait| *wait <= MAX_LAG_BLOCK_COUNT + 1),
        "waits of {max_waits:?} blocks for {cases:?}"
    );
}
