use ssc_types::MemoryState;

use super::*;
use crate::task::InvocationKey;
use crate::waits::TimerKey;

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
    scheduler.finish_block(&mut state, 0);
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
