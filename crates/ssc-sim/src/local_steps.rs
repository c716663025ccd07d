//! Range removals, purges of events and recurring timers. Each step involves only its own service.

use std::time::Duration;

use ssc_types::{Action, IdempotencyKey};

use crate::checker::{Property, Violation, check_timer_runs, require};
use crate::guest::{InvocationId, ServiceIndex, build_call, encode_words};
use crate::scenario::Scenario;
use crate::simulation::Simulation;
use crate::workload::Operation;

const ROW_UPDATE_COUNT: usize = 8;
const PURGE_COUNT: usize = 2;
const TIMER_UPDATE_COUNT: usize = 3;
/// A removal deletes 128 rows at once, and a block about 2,000. So only the larger count leaves dead rows for later blocks.
const ROW_COUNTS: [u32; 2] = [400, 4096];
/// The fuel of a block that the rows need, for each of them. With less, they would delay their service for minutes.
const MIN_BLOCK_FUEL_PER_ROW: u64 = 200;
const MAX_AUDIT_COUNT: usize = 240;
const AUDIT_INTERVAL: Duration = Duration::from_millis(500);

/// Sets the rows from `start` to `end` to `value`, or removes them as a range if that is 0.
#[derive(Clone, Copy, Debug)]
pub struct RowChange {
    pub value: u32,
    pub start: u32,
    pub end: u32,
}

/// A timer that cancels itself in its last run. A quarter of its runs trap, and the others sleep.
#[derive(Clone, Copy, Debug)]
pub struct RecurringTimer {
    pub interval_ms: u32,
    pub run_count: u32,
    pub sleep_ms: u32,
    pub max_retry_count: u32,
    /// Whether updates cancel it before they set it again, which changes its phase.
    pub is_restarted: bool,
}

impl RecurringTimer {
    fn build_argument(self, id: InvocationId) -> [u32; 5] {
        [id, self.run_count, self.sleep_ms, self.interval_ms, self.max_retry_count]
    }
}

#[derive(Clone, Debug)]
pub enum LocalIntent {
    /// Applies `changes` to the rows and to a copy of them in one ordinary entry, and then compares like [`Self::CompareRows`].
    ChangeRows {
        changes: Vec<RowChange>,
        should_trap: bool,
    },
    /// Replies with the number of scanned rows, that of the copy, and that of the scans and reads that differ from the copy.
    CompareRows,
    /// Replies with the index before which it has purged the events.
    PurgeEvents {
        kept_count: u32,
    },
    StartTimer(RecurringTimer),
    /// Sets the timer of this step ID again, if it is pending.
    SetTimerAgain(InvocationId, RecurringTimer),
    /// Reads the runs of the timer of this step ID.
    ReadRuns(InvocationId),
}

/// One request of this workload.
#[derive(Clone, Debug)]
pub struct LocalStep {
    pub id: InvocationId,
    pub service: ServiceIndex,
    pub intent: LocalIntent,
}

impl LocalStep {
    pub fn get_idempotency_key(&self) -> Option<IdempotencyKey> {
        let is_read = matches!(self.intent, LocalIntent::CompareRows | LocalIntent::ReadRuns(_));
        (!is_read).then(|| format!("local-{}", self.id).parse().expect("the key is valid"))
    }

    pub fn build_action(&self, scenario: &Scenario) -> Action {
        let build = |method, words: &[u32]| build_call(&scenario.services[self.service], method, encode_words(words));
        match self.intent {
            LocalIntent::ChangeRows { ref changes, should_trap } => {
                let words = changes.iter().flat_map(|change| [change.value, change.start, change.end]);
                Action::Update(build("change_rows", &Vec::from_iter([should_trap.into()].into_iter().chain(words))))
            }
            LocalIntent::CompareRows => Action::Query(build("compare_rows", &[])),
            LocalIntent::PurgeEvents { kept_count } => Action::Update(build("purge_events", &[kept_count])),
            LocalIntent::StartTimer(timer) => Action::Update(build("start_timer", &timer.build_argument(self.id))),
            LocalIntent::SetTimerAgain(id, timer) => {
                let method = if timer.is_restarted { "restart_timer" } else { "ensure_timer" };
                Action::Update(build(method, &timer.build_argument(id)))
            }
            LocalIntent::ReadRuns(id) => Action::Query(build("read_runs", &[id])),
        }
    }
}

impl Simulation {
    pub fn schedule_local_step(&mut self, delay: Duration, service: ServiceIndex, intent: LocalIntent) -> LocalStep {
        let step = LocalStep { id: self.workload.create_invocation(service).id, service, intent };
        self.schedule_operation(delay, Operation::LocalStep(step.clone()));
        step
    }

    /// Each burst writes all rows, and then removes and writes ranges while the group erases the dead rows.
    pub fn schedule_row_changes(&mut self) {
        let service = self.random.draw_index(self.scenario.permanent_service_count);
        let (row_count, mut delay) = (ROW_COUNTS[usize::from(self.random.draw_bool(0.4))], Duration::ZERO);
        let min_block_fuel = u64::from(row_count) * MIN_BLOCK_FUEL_PER_ROW;
        if self.scenario.registry.limits.max_block_fuel < min_block_fuel {
            return;
        }
        for index in 0..ROW_UPDATE_COUNT {
            let mut changes = Vec::new();
            if index % 4 == 0 {
                delay = self.random.draw_up_to(self.scenario.fault_phase_duration);
                changes.push(RowChange { value: 255, start: 0, end: row_count });
            }
            for _ in 0..self.random.draw_scaled(1, 4) {
                let [start, margin] = [(); 2].map(|()| self.random.draw_scaled(1, u64::from(row_count / 2)) as u32 - 1);
                changes.push(if self.random.draw_bool(0.5) {
                    RowChange { value: 0, start, end: row_count - margin }
                } else {
                    let end = row_count - start;
                    RowChange { value: 1 + index as u32, start: end - 1 - margin % 8, end }
                });
            }
            let should_trap = index % 4 != 0 && self.random.draw_bool(0.15);
            for intent in [LocalIntent::ChangeRows { changes, should_trap }, LocalIntent::CompareRows] {
                delay += self.random.draw_up_to(2 * self.scenario.network_delay);
                self.schedule_local_step(delay, service, intent);
            }
        }
    }

    pub fn schedule_purges(&mut self) {
        let service = self.random.draw_index(self.scenario.permanent_service_count);
        for _ in 0..PURGE_COUNT {
            let delay = self.random.draw_up_to(self.scenario.fault_phase_duration);
            let kept_count = self.random.draw_scaled(1, 16) as u32 - 1;
            self.schedule_local_step(delay, service, LocalIntent::PurgeEvents { kept_count });
            let subscription_delay = delay + self.random.draw_duration_ms(10, 1000);
            self.schedule_operation(subscription_delay, Operation::Subscribe { service, start_index: Some(0) });
        }
    }

    pub fn schedule_recurring_timer(&mut self) {
        let service = self.random.draw_index(self.scenario.permanent_service_count);
        let duration = self.scenario.fault_phase_duration;
        let interval_ms = self.random.draw_scaled(50, duration.as_millis() as u64 / 4) as u32;
        let timer = RecurringTimer {
            interval_ms,
            run_count: self.random.draw_scaled(2, (duration.as_millis() as u64 / 2 / u64::from(interval_ms)).min(16))
                as u32,
            sleep_ms: self.random.draw_scaled(1, 2 * u64::from(interval_ms)) as u32,
            max_retry_count: self.random.draw_item(&[0, 3]),
            is_restarted: self.random.draw_bool(0.3),
        };
        let delay = self.random.draw_up_to(duration / 2);
        let step = self.schedule_local_step(delay, service, LocalIntent::StartTimer(timer));
        for _ in 0..TIMER_UPDATE_COUNT {
            let delay = delay + self.random.draw_up_to(Duration::from_millis((interval_ms * timer.run_count).into()));
            self.schedule_local_step(delay, service, LocalIntent::SetTimerAgain(step.id, timer));
        }
        self.workload.recurring_timers.push((step, timer));
    }

    /// Waits for the last run of each timer, and checks all its runs.
    pub fn check_recurring_timers(&mut self) -> Result<(), Violation> {
        for (LocalStep { id, service, .. }, timer) in self.workload.recurring_timers.clone() {
            let has_started = self.clients.records.iter().any(|record| {
                matches!(&record.operation, Operation::LocalStep(step) if step.id == id)
                    && record.get_reply().is_some_and(|reply| reply[..] == [0; 4])
            });
            let moves = &self.scenario.moves;
            let may_move = moves.moves_slots || moves.services.contains(&service);
            for audit_index in 0.. {
                let index = self.clients.records.len();
                let delay = AUDIT_INTERVAL * u32::from(audit_index > 0);
                self.schedule_local_step(delay, service, LocalIntent::ReadRuns(id));
                self.wait_for_operations("the audit of a recurring timer")?;
                let entry = self.clients.records[index].get_reply().cloned().unwrap_or_default();
                if entry.is_empty() && !has_started {
                    break;
                }
                if check_timer_runs(timer, may_move, &entry)? {
                    self.count_occurrence("recurring_timer");
                    break;
                }
                require!(audit_index < MAX_AUDIT_COUNT, Property::Timers, "{timer:?} has stopped at {entry:?}");
            }
        }
        Ok(())
    }
}
