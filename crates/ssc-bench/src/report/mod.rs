//! The report of a run, computed from the histories of its generators.
//!
#![doc = include_str!("fields.md")]

mod calls;
mod recovery;
mod tally;
mod text;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Serialize;
use ssc_types::QueueStatus;

pub use self::calls::CallReport;
pub use self::recovery::FaultReport;
use self::tally::{LatencyTally, RunTally};
use crate::check::{Violation, ViolationKind, check_histories};
use crate::history::{ClassDescription, History, RefusalCause, SetupTimes};
use crate::workload::OperationKind;

/// Stands for an infinite latency, which JSON cannot express. It compares above every objective.
pub const INFINITE_MS: f64 = 1e9;
/// The largest p99 send lag of a valid run.
pub const MAX_SEND_LAG_P99_MS: f64 = 10.0;

/// The result of a run. The [module documentation](self) defines the fields.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the fields are the documented JSON format")]
pub struct Report {
    pub groups: usize,
    pub replicas: u8,
    pub process_count: usize,
    pub service_count: u32,
    pub user_count: u32,
    pub shard_count: u32,
    pub is_check_complete: bool,
    pub is_valid: bool,
    pub is_objective_met: bool,
    pub violation_count: u64,
    pub violation_counts: BTreeMap<ViolationKind, u64>,
    pub violations: Vec<Violation>,
    pub unanswered_count: u64,
    pub unanswered_causes: BTreeMap<String, u64>,
    pub unknown_update_count: u64,
    pub max_replica_rss_bytes: u64,
    pub peak_queues: Vec<QueueStatus>,
    pub setup: SetupTimes,
    pub phases: Vec<PhaseReport>,
    pub faults: Vec<FaultReport>,
    pub start_unix_ms: u64,
    pub missed_windows_s: Vec<[f64; 2]>,
    pub timeline: Vec<SecondReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub capacity_rate_scale: Option<f64>,
}

/// The result of one phase.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the fields are the documented JSON format")]
pub struct PhaseReport {
    pub duration_s: f64,
    pub offered_per_s: f64,
    pub updates_per_s: f64,
    pub reads_per_s: f64,
    pub cross_group_messages_per_s: f64,
    pub blocks_per_group_per_s: f64,
    pub slices_per_block: f64,
    pub packets_per_block: BTreeMap<&'static str, f64>,
    pub bytes_per_block: BTreeMap<&'static str, f64>,
    pub replica_cpu_s: f64,
    pub replica_cpu_us_per_operation: f64,
    pub generator_cpu_s: f64,
    pub view_change_count: u64,
    pub max_replica_rss_bytes: u64,
    pub max_replica_disk_bytes: u64,
    pub send_lag_p99_ms: f64,
    pub is_objective_met: bool,
    pub operations: Vec<ClassReport>,
    pub calls: Vec<CallReport>,
}

/// The result of one operation class.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the fields are the documented JSON format")]
pub struct ClassReport {
    pub kind: OperationKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    pub offered: u64,
    pub completed: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub refusal_causes: BTreeMap<RefusalCause, u64>,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub completed_p99_ms: f64,
    pub is_objective_met: bool,
}

/// The operations whose intended send time lies in one second, and the successful replies that arrived in it.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the fields are the documented JSON format")]
pub struct SecondReport {
    pub second: usize,
    pub offered: u64,
    pub completed: u64,
    pub refused: u64,
    pub p99_ms: f64,
    pub completed_p99_ms: f64,
    pub goodput: u64,
    pub max_replica_rss_bytes: u64,
}

impl Report {
    /// Checks and summarizes the histories of some or all generators of one run.
    pub fn build(histories: &[History]) -> Result<Self> {
        let verdict = check_histories(histories)?;
        let header = &histories.iter().min_by_key(|history| history.header.shard_index).expect("checked").header;
        let (run, tally) = (&header.run, RunTally::collect(histories));
        let phases: Vec<_> =
            (0..run.phase_durations_us.len()).map(|index| PhaseReport::build(histories, &tally, index)).collect();
        let build_second = |(second, (latency, goodput)): (usize, &(LatencyTally, u64))| SecondReport {
            second,
            offered: latency.get_offered_count(),
            completed: latency.get_completed_count(),
            refused: latency.get_refused_count(),
            p99_ms: latency.compute_quantile_ms(0.99),
            completed_p99_ms: latency.compute_completed_quantile_ms(0.99),
            goodput: *goodput,
            max_replica_rss_bytes: header.rss_bytes_by_second.get(second).copied().unwrap_or(0),
        };
        let mut unanswered_causes = BTreeMap::<String, u64>::new();
        for (cause, count) in histories.iter().flat_map(|history| &history.header.unanswered_causes) {
            let total = unanswered_causes.entry(cause.clone()).or_default();
            *total = total.saturating_add(*count);
        }
        Ok(Self {
            unanswered_causes,
            groups: run.group_sizes.len(),
            replicas: run.group_sizes.iter().copied().max().unwrap_or(0),
            process_count: run.group_sizes.iter().copied().map(usize::from).sum(),
            service_count: run.population.get_service_count(),
            user_count: run.population.users,
            shard_count: run.shard_count,
            is_check_complete: verdict.is_complete,
            is_valid: phases.iter().all(|phase| phase.send_lag_p99_ms <= MAX_SEND_LAG_P99_MS),
            is_objective_met: phases.iter().all(|phase| phase.is_objective_met),
            violation_count: verdict.violation_counts.values().sum(),
            violation_counts: verdict.violation_counts,
            violations: verdict.examples,
            unknown_update_count: verdict.unknown_update_count,
            unanswered_count: phases.iter().map(PhaseReport::count_unanswered).fold(0, u64::saturating_add),
            max_replica_rss_bytes: histories
                .iter()
                .map(|history| history.header.max_replica_rss_bytes)
                .max()
                .unwrap_or(0),
            peak_queues: header.peak_queues.clone(),
            setup: header.setup,
            phases,
            faults: histories.iter().flat_map(recovery::build_fault_reports).collect(),
            start_unix_ms: header.start_unix_ms,
            missed_windows_s: recovery::find_missed_windows_s(histories),
            timeline: tally.seconds.iter().enumerate().map(build_second).collect(),
            capacity_rate_scale: None,
        })
    }

    /// Fails unless the run is valid and meets the latency objective. The error names every cause.
    pub fn check_objective(&self) -> Result<()> {
        let mut causes = Vec::new();
        if !self.is_valid {
            causes.push(format!("the run is invalid: the p99 send lag of a phase exceeds {MAX_SEND_LAG_P99_MS} ms"));
        }
        for (number, phase) in (1..).zip(&self.phases).filter(|(_, phase)| !phase.is_objective_met) {
            let missed_classes = phase.operations.iter().filter(|class| !class.is_objective_met);
            let names =
                Vec::from_iter(missed_classes.map(|class| class.name.clone().unwrap_or(class.kind.to_string())));
            causes.push(format!("phase {number} misses the latency objective for {}", names.join(", ")));
        }
        ensure!(causes.is_empty(), "{}", causes.join("; "));
        Ok(())
    }
}

impl PhaseReport {
    fn build(histories: &[History], tally: &RunTally, index: usize) -> Self {
        let run = &histories[0].header.run;
        let (phase, duration_s) = (&tally.phases[index], run.phase_durations_us[index].max(1) as f64 / 1e6);
        let operations: Vec<_> = (run.classes.iter().zip(&tally.classes))
            .filter(|(class, _)| class.phase_index == index)
            .map(|(class, latency)| ClassReport::build(class, latency))
            .collect();
        // Every generator observes all replicas, so their usage is not summed.
        let usages = histories.iter().map(|history| history.header.phase_usage[index]);
        let usage = usages.clone().max_by_key(|usage| usage.replica_cpu_us).unwrap_or_default();
        let divide_by_blocks = |total: u64| total as f64 / usage.block_count.max(1) as f64;
        let routes = usage.traffic.list_routes();
        Self {
            duration_s,
            offered_per_s: operations.iter().map(|class| class.offered).sum::<u64>() as f64 / duration_s,
            updates_per_s: phase.update_count as f64 / duration_s,
            reads_per_s: phase.read_count as f64 / duration_s,
            cross_group_messages_per_s: phase.cross_group_message_count as f64 / duration_s,
            blocks_per_group_per_s: usage.block_count as f64 / run.group_sizes.len() as f64 / duration_s,
            slices_per_block: divide_by_blocks(usage.slice_count),
            packets_per_block: routes.map(|(route, total)| (route, divide_by_blocks(total.packet_count))).into(),
            bytes_per_block: routes.map(|(route, total)| (route, divide_by_blocks(total.bytes))).into(),
            replica_cpu_s: usage.replica_cpu_us as f64 / 1e6,
            replica_cpu_us_per_operation: usage.replica_cpu_us as f64
                / (phase.update_count + phase.read_count).max(1) as f64,
            generator_cpu_s: usages.map(|usage| usage.generator_cpu_us as f64 / 1e6).sum(),
            view_change_count: usage.view_change_count,
            max_replica_rss_bytes: usage.max_rss_bytes,
            max_replica_disk_bytes: usage.max_disk_bytes,
            send_lag_p99_ms: phase.send_lag_p99_us as f64 / 1e3,
            is_objective_met: operations.iter().all(|class| class.is_objective_met),
            operations,
            calls: (histories.iter().flat_map(|history| &history.header.calls))
                .filter(|record| record.phase_index == index)
                .map(|record| CallReport::build(record, duration_s))
                .collect(),
        }
    }

    fn count_unanswered(&self) -> u64 {
        let counts = self.operations.iter().map(|class| class.unanswered);
        counts.chain(self.calls.iter().map(|class| class.unanswered)).fold(0, u64::saturating_add)
    }
}

impl ClassReport {
    fn build(class: &ClassDescription, latency: &LatencyTally) -> Self {
        Self {
            kind: class.kind,
            name: class.name.clone(),
            offered: latency.get_offered_count(),
            completed: latency.get_completed_count(),
            refused: latency.get_refused_count(),
            unanswered: latency.unanswered_count,
            refusal_causes: latency.refusal_counts.clone(),
            p50_ms: latency.compute_quantile_ms(0.5),
            p99_ms: latency.compute_quantile_ms(0.99),
            max_ms: latency.max_us as f64 / 1e3,
            completed_p99_ms: latency.compute_completed_quantile_ms(0.99),
            is_objective_met: latency.objective.is_met(),
        }
    }
}

#[cfg(test)]
mod tests;
