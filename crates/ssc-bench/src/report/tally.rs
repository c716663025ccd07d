//! Counts and latency histograms per class, phase and second.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;

use super::INFINITE_MS;
use crate::history::{Detail, Effect, History, Operation, Outcome, RefusalCause, RunDescription};
use crate::workload::OperationKind;

/// The counts that decide the latency objective of one class.
#[derive(Clone, Copy, Default)]
pub(super) struct ObjectiveCounts {
    offered_count: u64,
    /// Operations above the latency objective. Refused and unanswered ones are included.
    late_count: u64,
    pub refused_count: u64,
}

impl ObjectiveCounts {
    pub fn add_operation(&mut self, operation: &Operation, kind: OperationKind) {
        let is_in_time =
            operation.outcome == Outcome::Completed && operation.latency_us <= kind.get_latency_objective_us();
        self.offered_count += 1;
        self.late_count += u64::from(!is_in_time);
        self.refused_count += u64::from(matches!(operation.outcome, Outcome::Refused(_)));
    }

    pub fn add_counts(self, other: &Self) -> Self {
        Self {
            offered_count: self.offered_count + other.offered_count,
            late_count: self.late_count + other.late_count,
            refused_count: self.refused_count + other.refused_count,
        }
    }

    /// Returns whether at most 1% is late and at most 0.1% is refused.
    pub fn is_met(&self) -> bool {
        self.late_count * 100 <= self.offered_count && self.refused_count * 1000 <= self.offered_count
    }
}

/// The outcomes and latencies of a set of operations.
#[derive(Clone)]
pub(super) struct LatencyTally {
    completed_us: Histogram<u64>,
    pub max_us: u64,
    pub refusal_counts: BTreeMap<RefusalCause, u64>,
    pub unanswered_count: u64,
    pub objective: ObjectiveCounts,
}

impl LatencyTally {
    fn new(significant_digits: u8) -> Self {
        Self {
            completed_us: create_histogram(significant_digits),
            max_us: 0,
            refusal_counts: BTreeMap::new(),
            unanswered_count: 0,
            objective: ObjectiveCounts::default(),
        }
    }

    fn add_operation(&mut self, operation: &Operation, kind: OperationKind) {
        self.objective.add_operation(operation, kind);
        match operation.outcome {
            Outcome::Completed => {
                self.completed_us += operation.latency_us;
                self.max_us = self.max_us.max(operation.latency_us);
            }
            Outcome::Refused(cause) => *self.refusal_counts.entry(cause).or_default() += 1,
            Outcome::Unanswered => self.unanswered_count += 1,
        }
    }

    pub fn get_offered_count(&self) -> u64 {
        self.objective.offered_count
    }

    pub fn get_completed_count(&self) -> u64 {
        self.completed_us.len()
    }

    pub fn get_refused_count(&self) -> u64 {
        self.objective.refused_count
    }

    /// Returns the quantile over the completed operations.
    pub fn compute_completed_quantile_ms(&self, quantile: f64) -> f64 {
        self.completed_us.value_at_quantile(quantile).min(self.max_us) as f64 / 1e3
    }

    /// Returns the quantile over all operations, of which the refused and unanswered ones have infinite latency.
    pub fn compute_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.get_offered_count() as f64).ceil();
        match self.get_completed_count() as f64 {
            completed_count if rank > completed_count => INFINITE_MS,
            0.0 => 0.0,
            completed_count => {
                self.completed_us.value_at_quantile((rank - 0.5) / completed_count).min(self.max_us) as f64 / 1e3
            }
        }
    }
}

fn create_histogram(significant_digits: u8) -> Histogram<u64> {
    Histogram::new(significant_digits).expect("the number of digits is at most 5")
}

/// The successful replies that arrived during one phase, and the send lag of the operations that it scheduled.
#[derive(Clone, Default)]
pub(super) struct PhaseTally {
    pub update_count: u64,
    pub read_count: u64,
    pub cross_group_message_count: u64,
    /// The largest p99 of any generator.
    pub send_lag_p99_us: u64,
}

pub(super) struct RunTally {
    pub classes: Vec<LatencyTally>,
    pub phases: Vec<PhaseTally>,
    /// The operations that each second scheduled, and the number of successful replies in it.
    pub seconds: Vec<(LatencyTally, u64)>,
}

impl RunTally {
    pub fn collect(histories: &[History]) -> Self {
        let run = &histories[0].header.run;
        let phase_ends_us = run.compute_phase_ends_us();
        let second_count = phase_ends_us.last().map_or(0, |end_us| end_us.div_ceil(1_000_000));
        let mut tally = Self {
            classes: vec![LatencyTally::new(3); run.classes.len()],
            phases: vec![PhaseTally::default(); phase_ends_us.len()],
            seconds: vec![(LatencyTally::new(2), 0); second_count as usize],
        };
        for history in histories {
            let mut send_lags_us = vec![create_histogram(3); phase_ends_us.len()];
            for operation in history.operations.iter_operations() {
                let Some(class_index) = operation.class.map(usize::from) else { continue };
                let class = &run.classes[class_index];
                send_lags_us[class.phase_index] += operation.send_lag_us;
                tally.classes[class_index].add_operation(&operation, class.kind);
                if let Some((second, _)) = tally.seconds.get_mut((operation.intended_us / 1_000_000) as usize) {
                    second.add_operation(&operation, class.kind);
                }
                let reply_phase = phase_ends_us.partition_point(|end_us| *end_us <= operation.get_reply_time_us());
                tally.add_reply(run, &operation, class.kind, reply_phase);
            }
            for (phase, lags_us) in tally.phases.iter_mut().zip(send_lags_us) {
                phase.send_lag_p99_us = phase.send_lag_p99_us.max(lags_us.value_at_quantile(0.99));
            }
        }
        tally
    }

    fn add_reply(&mut self, run: &RunDescription, operation: &Operation, kind: OperationKind, phase_index: usize) {
        let Some(phase) = self.phases.get_mut(phase_index) else { return };
        phase.cross_group_message_count += 2 * count_cross_group_calls(run, operation);
        if operation.outcome == Outcome::Completed {
            *(if kind.is_read() { &mut phase.read_count } else { &mut phase.update_count }) += 1;
            self.seconds[(operation.get_reply_time_us() / 1_000_000) as usize].1 += 1;
        }
    }
}

/// Returns the number of executed calls of `operation` whose caller and callee are in different groups.
fn count_cross_group_calls(run: &RunDescription, operation: &Operation) -> u64 {
    let Detail::Update(update) = &operation.detail else { return 0 };
    let calls = update.steps.iter().enumerate().filter_map(|(index, step)| Some((update.get_caller(index)?, step)));
    calls
        .filter(|(_, callee)| matches!(callee.effect, Effect::Applied(_)))
        .filter(|(caller, callee)| {
            run.service_groups[caller.service as usize] != run.service_groups[callee.service as usize]
        })
        .count() as u64
}
