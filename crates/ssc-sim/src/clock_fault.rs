//! The phase in which wall clocks step by minutes to years and are corrected, or the whole cluster is down that long.

use std::time::Duration;

use ssc_types::{GroupId, RequestOutcome, UnknownReason};

use crate::checker::{Property, Violation, require};
use crate::event::ProcessIndex;
use crate::guest::{Delivery, Invocation};
use crate::simulation::Simulation;
use crate::workload::Operation;

/// The share of the seeds that have this phase.
const CLOCK_PHASE_PROBABILITY: f64 = 0.5;
const MIN_STEP_MS: u64 = 60_000;
const MAX_STEP_MS: u64 = 10 * 366 * 86_400_000;
/// How long after a correction or an outage a cluster without Byzantine replicas may take to finish an operation, or to
/// advance a move. The duration of a whole move follows from its size and its rate.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(30);

impl Simulation {
    pub fn run_clock_phase(&mut self) -> Result<(), Violation> {
        if !self.random.draw_bool(CLOCK_PHASE_PROBABILITY) {
            return Ok(());
        }
        let (keyed_operation, transfer) = (self.clients.records.len(), self.workload.create_transfer(0, 0));
        self.schedule_operation(Duration::ZERO, transfer);
        self.clients.set_idempotency_key(keyed_operation, "clock".parse().expect("the key is valid"));
        self.wait_for_operations("the update before the clock fault")?;
        self.wait_for_convergence()?;

        let (step_ms, is_outage) = (self.random.draw_scaled(MIN_STEP_MS, MAX_STEP_MS), self.random.draw_bool(0.2));
        let move_duration = self.random.draw_duration_ms(1000, 20_000);
        self.schedule_moves_across_clock_step(move_duration);
        self.run_for(move_duration / 4)?;
        if is_outage {
            self.count_occurrence("LongOutage");
            self.queue.skip_wall_time(step_ms);
            self.restart_processes(&Vec::from_iter(0..self.processes.len()))?;
        } else {
            self.run_clock_step(step_ms)?;
        }
        let end_time = self.queue.get_time();
        self.schedule_timers_and_transfers();
        self.wait_for_operations("the operations after the clock fault")?;
        let recovery_duration = self.queue.get_time() - end_time;
        let max_wait = self.compute_max_wait(end_time);
        require!(
            max_wait <= MAX_RECOVERY_DURATION || self.has_adversary(),
            Property::Liveness,
            "an operation or a move waited for {max_wait:?} after a clock fault of {step_ms} ms"
        );
        if is_outage && recovery_duration <= MAX_RECOVERY_DURATION / 3 && !self.has_adversary() {
            self.check_repetition(keyed_operation, Repetition::RetainedRequest)?;
        }
        for operation in keyed_operation..self.clients.records.len() {
            self.check_repetition(operation, Repetition::SameRequest)?;
        }
        self.check_repetition(keyed_operation, Repetition::SameKey)?;
        // A group without operations corrects its block time only with its next heartbeat.
        self.wait_until(Property::BlockTime, "the correction of the block time", |simulation| {
            let max_time = simulation.queue.get_wall_time().add_ms(MIN_STEP_MS / 2);
            (0..simulation.processes.len()).all(|index| {
                simulation.processes[index].adversary.is_some()
                    || simulation.is_retired(index)
                    || simulation.get_status(index).is_none_or(|status| status.block_time <= max_time)
            })
        })?;
        self.wait_for_convergence()?;
        self.replica_checker.finish_clock_step();
        Ok(())
    }

    /// Returns the longest time after `start_time` for which an operation was unanswered, or a move copied nothing.
    fn compute_max_wait(&self, start_time: Duration) -> Duration {
        let waits = self.clients.records.iter().filter_map(|record| {
            let progress_time = match &record.operation {
                Operation::MoveStep(step) => step.get_progress_time(),
                _ => None,
            };
            let (_, end_time) = record.completion.as_ref()?;
            end_time.checked_sub(progress_time.unwrap_or(record.first_start_time).max(start_time))
        });
        waits.max().unwrap_or_default()
    }

    fn has_adversary(&self) -> bool {
        self.processes.iter().any(|process| process.adversary.is_some())
    }

    fn restart_processes(&mut self, processes: &[ProcessIndex]) -> Result<(), Violation> {
        processes.iter().for_each(|&index| self.cut_power(index));
        processes.iter().try_for_each(|&index| self.start_process(index))
    }

    /// Returns all processes, those of one group, or a random part, which may be a quorum or leave none.
    fn draw_stepped_processes(&mut self) -> Vec<ProcessIndex> {
        let group = GroupId(self.random.draw_index(self.scenario.registry.groups.len()) as u16);
        match self.random.draw_index(4) {
            0 | 1 => (0..self.processes.len()).collect(),
            2 => self.list_group_processes(group),
            _ => (0..self.processes.len()).filter(|_| self.random.draw_bool(0.5)).collect(),
        }
    }

    fn run_clock_step(&mut self, step_ms: u64) -> Result<(), Violation> {
        let offset_ms = step_ms as i64 * self.random.draw_item(&[-1, 1, 1]);
        let (processes, has_restart) = (self.draw_stepped_processes(), self.random.draw_bool(0.5));
        let duration = self.random.draw_duration_ms(2000, 180_000);
        tracing::info!(time = ?self.queue.get_time(), offset_ms, ?processes, has_restart, ?duration, "clock step");
        self.count_occurrence(if offset_ms > 0 { "ForwardClockStep" } else { "BackwardClockStep" });
        // Block time follows a forward step only if a leader has not seen it, or denies it.
        self.replica_checker.start_clock_step(offset_ms > 0 && (has_restart || self.has_adversary()));
        processes.iter().for_each(|&index| self.processes[index].clock_offset_ms += offset_ms);
        if has_restart {
            self.restart_processes(&processes)?;
        }
        if self.random.draw_bool(0.75) {
            self.clients.clock_offset_ms = self.random.draw_item(&[0, offset_ms]);
            for _ in 0..self.random.draw_scaled(4, 16) {
                let operation = self.workload.draw_operation(&mut self.random, &self.scenario);
                let delay = self.random.draw_up_to(duration);
                self.schedule_operation(delay, operation);
            }
        }
        self.run_for(duration)?;
        let stepped_time = self.queue.get_wall_time().add_ms(MIN_STEP_MS / 2);
        if processes.iter().any(|&index| self.get_status(index).is_some_and(|status| status.block_time > stepped_time))
        {
            self.count_occurrence("block_time_corrected");
        }
        processes.iter().for_each(|&index| self.processes[index].clock_offset_ms -= offset_ms);
        self.clients.clock_offset_ms = 0;
        Ok(())
    }

    /// Makes each group set a timer and call another one. A timer that does not fire prevents the convergence.
    fn schedule_timers_and_transfers(&mut self) {
        for service in 0..self.scenario.registry.groups.len().min(self.scenario.permanent_service_count) {
            let timer =
                Invocation { delivery: Delivery::Timer, delay_ms: 100, ..self.workload.create_invocation(service) };
            let invocation = Invocation { calls: vec![timer], ..self.workload.create_invocation(service) };
            let transfer =
                self.workload.create_transfer(service, (service + 1) % self.scenario.permanent_service_count);
            for operation in [Operation::Update { invocation, must_run: true }, transfer] {
                self.schedule_operation(Duration::ZERO, operation);
            }
        }
    }

    /// Sends the update `operation` again if it has a final outcome, which must not change.
    fn check_repetition(&mut self, operation: usize, repetition: Repetition) -> Result<(), Violation> {
        let original = self.clients.records[operation].clone();
        let (Operation::Update { .. }, Some((expected @ (RequestOutcome::Completed(_) | RequestOutcome::Expired), _))) =
            (&original.operation, &original.completion)
        else {
            return Ok(());
        };
        self.repeat_operation(operation, repetition == Repetition::SameKey);
        self.wait_for_operations("a repeated update")?;
        let (outcome, _) = self.clients.records[operation].completion.take().expect("the operation is answered");
        let is_forgotten = outcome == RequestOutcome::Unknown(UnknownReason::RetentionPassed);
        require!(
            outcome == *expected || (is_forgotten && repetition == Repetition::SameRequest),
            Property::ExactlyOnce,
            "operation {operation} had the outcome {expected:?}, and its repetition ({repetition:?}) has {outcome:?}"
        );
        self.clients.records[operation] = original;
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Repetition {
    SameRequest,
    /// The same request, whose retention period cannot have passed.
    RetainedRequest,
    /// A new request with the same idempotency key.
    SameKey,
}
