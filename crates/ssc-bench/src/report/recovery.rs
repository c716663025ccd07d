//! The recovery time and the commit gap of each injected fault.

use std::ops::Range;

use serde::Serialize;
use ssc_types::GroupId;

use super::INFINITE_MS;
use super::tally::ObjectiveCounts;
use crate::history::{Detail, FaultRecord, History, Operation, Outcome, RefusalCause};
use crate::workload::{FaultKind, FaultScope, OperationKind};

/// The step by which the 5 s window slides, and so the resolution of the recovery time.
const STEP_US: u64 = 100_000;
const WINDOW_STEP_COUNT: usize = 50;
/// The period before a fault with whose latency that during a state sync is compared.
const BASELINE_US: u64 = 10_000_000;
const LONGEST_OBJECTIVE_US: u64 = OperationKind::Post.get_latency_objective_us();

/// The effect of one fault, up to the start of the next one.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the fields are the documented JSON format")]
pub struct FaultReport {
    pub kind: FaultKind,
    pub scope: FaultScope,
    pub replicas: Vec<String>,
    pub at_s: f64,
    pub repair_s: f64,
    pub is_quorum_lost: bool,
    pub recovery_s: Option<f64>,
    pub commit_gap_ms: f64,
    pub commit_resume_ms: Option<f64>,
    pub serving_after_repair_s: Option<f64>,
    pub is_objective_met_elsewhere: bool,
    pub refused_elsewhere: u64,
    pub unavailable_after_ms: Option<f64>,
    pub sync: Option<SyncReport>,
}

/// The state sync of the repaired replica that fetched most.
#[derive(Clone, Debug, Serialize)]
pub struct SyncReport {
    pub fetched_bytes: u64,
    pub state_bytes: u64,
    pub duration_s: f64,
    pub bytes_per_s: f64,
    pub peer_trim_count: u64,
    pub p99_before_ms: Option<f64>,
    pub p99_during_ms: Option<f64>,
}

pub(super) fn build_fault_reports(history: &History) -> Vec<FaultReport> {
    let (run, faults) = (&history.header.run, &history.header.faults);
    let run_end_us = run.phase_durations_us.iter().sum();
    let losses_us = history.header.list_quorum_losses_us();
    let build_report = |fault: &FaultRecord| {
        let losses_us = fault.replicas.iter().flat_map(|replica| &losses_us[replica.group.to_index()]);
        let losses_us = losses_us.filter(|loss_us| loss_us.start <= fault.repair_us && fault.injected_us < loss_us.end);
        let quorum_return_us = losses_us.map(|loss_us| loss_us.end).max();
        let (is_quorum_lost, origin_us) = (quorum_return_us.is_some(), quorum_return_us.unwrap_or(fault.start_us));
        // Faults that start within one step count as simultaneous.
        let later_starts_us = faults.iter().map(|other| other.start_us).filter(|start| *start > origin_us + STEP_US);
        let end_us = later_starts_us.fold(run_end_us, u64::min).max(origin_us);
        // The next fault delays the operations that are in progress when it starts.
        let last_send_us =
            if end_us < run_end_us { end_us.saturating_sub(LONGEST_OBJECTIVE_US).max(origin_us) } else { end_us };
        let mut is_affected = vec![false; run.group_sizes.len()];
        fault.replicas.iter().for_each(|replica| is_affected[replica.group.to_index()] = true);
        let replies = collect_replies(history, &is_affected, fault.start_us, end_us);
        let resume_times_us = replies.iter().map(|group| {
            let resumed =
                group.iter().find(|(reply_us, send_us)| *send_us >= fault.injected_us && *reply_us >= origin_us);
            resumed.map(|(reply_us, _)| reply_us - origin_us)
        });
        let resume_us = resume_times_us.collect::<Option<Vec<_>>>().and_then(|times| times.into_iter().max());
        let gap_us = replies.iter().map(|group| compute_longest_gap_us(group, fault.start_us, end_us)).max();
        let counts_elsewhere = count_operations_elsewhere(history, &is_affected, fault);
        FaultReport {
            kind: fault.kind,
            scope: fault.scope,
            replicas: fault.replicas.iter().map(ToString::to_string).collect(),
            at_s: fault.start_us as f64 / 1e6,
            repair_s: fault.repair_us as f64 / 1e6,
            is_quorum_lost,
            recovery_s: compute_recovery_us(history, origin_us, last_send_us).map(|time_us| time_us as f64 / 1e6),
            commit_gap_ms: gap_us.unwrap_or(0) as f64 / 1e3,
            commit_resume_ms: resume_us.map(|time_us| time_us as f64 / 1e3),
            serving_after_repair_s: fault
                .serving_us
                .map(|time_us| time_us.saturating_sub(fault.repair_us) as f64 / 1e6),
            is_objective_met_elsewhere: counts_elsewhere.iter().all(ObjectiveCounts::is_met),
            refused_elsewhere: counts_elsewhere.iter().map(|counts| counts.refused_count).sum(),
            unavailable_after_ms: find_first_decline_us(history, &is_affected, fault)
                .map(|time_us| (time_us - fault.start_us) as f64 / 1e3),
            sync: build_sync_report(history, &is_affected, fault),
        }
    };
    faults.iter().map(build_report).collect()
}

fn build_sync_report(history: &History, is_affected: &[bool], fault: &FaultRecord) -> Option<SyncReport> {
    let sync = fault.sync?;
    let duration_s = sync.duration_us.max(1) as f64 / 1e6;
    Some(SyncReport {
        fetched_bytes: sync.fetched_bytes,
        state_bytes: sync.state_bytes,
        duration_s,
        bytes_per_s: sync.fetched_bytes as f64 / duration_s,
        peer_trim_count: sync.peer_trim_count,
        p99_before_ms: compute_p99_ms(history, is_affected, fault.start_us.saturating_sub(BASELINE_US)..fault.start_us),
        p99_during_ms: compute_p99_ms(history, is_affected, fault.repair_us..fault.serving_us.unwrap_or(u64::MAX)),
    })
}

/// Iterates over the operations that were scheduled in `period_us` and addressed to an affected group.
fn iter_affected_operations<'a>(
    history: &'a History,
    is_affected: &'a [bool],
    period_us: Range<u64>,
) -> impl Iterator<Item = Operation> + 'a {
    history.operations.iter_operations().filter(move |operation| {
        let service = match &operation.detail {
            Detail::Update(update) => update.steps.first().map(|step| step.service),
            Detail::Read(read) => Some(read.service),
            Detail::NoResult(service) | Detail::InvalidReply { service, .. } => Some(*service),
        };
        operation.class.is_some()
            && period_us.contains(&operation.intended_us)
            && service
                .is_some_and(|service| is_affected[history.header.run.service_groups[service as usize].to_index()])
    })
}

fn compute_p99_ms(history: &History, is_affected: &[bool], period_us: Range<u64>) -> Option<f64> {
    let get_latency_ms = |operation: Operation| {
        if operation.outcome == Outcome::Completed { operation.latency_us as f64 / 1e3 } else { INFINITE_MS }
    };
    let mut latencies_ms =
        Vec::from_iter(iter_affected_operations(history, is_affected, period_us).map(get_latency_ms));
    let index = (latencies_ms.len() * 99).div_ceil(100).checked_sub(1)?;
    Some(*latencies_ms.select_nth_unstable_by(index, f64::total_cmp).1)
}

/// Returns when the client first reported an operation of the fault's period as unavailable.
fn find_first_decline_us(history: &History, is_affected: &[bool], fault: &FaultRecord) -> Option<u64> {
    iter_affected_operations(history, is_affected, fault.start_us..fault.repair_us)
        .filter(|operation| operation.outcome == Outcome::Refused(RefusalCause::Unavailable))
        .map(|operation| operation.get_reply_time_us())
        .min()
}

/// Returns the time from `origin_us` until every later 5 s window before `end_us` meets the objective.
fn compute_recovery_us(history: &History, origin_us: u64, end_us: u64) -> Option<u64> {
    let verdicts = evaluate_windows(std::slice::from_ref(history), origin_us, end_us);
    let first_step = verdicts.iter().rposition(|is_met| !is_met).map_or(0, |step| step + 1);
    (end_us > origin_us && first_step < verdicts.len()).then_some(first_step as u64 * STEP_US)
}

/// Returns the half-open ranges of the times at which a 5 s window that misses the objective starts, over all
/// generators. The recovery from a fault that was injected from outside ends where its range ends.
pub(super) fn find_missed_windows_s(histories: &[History]) -> Vec<[f64; 2]> {
    let verdicts = evaluate_windows(histories, 0, histories[0].header.run.phase_durations_us.iter().sum());
    let (mut ranges, mut step) = (Vec::new(), 0);
    for chunk in verdicts.chunk_by(|left, right| left == right) {
        if !chunk[0] {
            ranges.push([step, step + chunk.len()].map(|step| (step as u64 * STEP_US) as f64 / 1e6));
        }
        step += chunk.len();
    }
    ranges
}

/// Returns, for each step from `origin_us`, whether the 5 s window that starts there meets the objective. If less than
/// 5 s remain before `end_us`, the remainder is the one window.
fn evaluate_windows(histories: &[History], origin_us: u64, end_us: u64) -> Vec<bool> {
    let classes = &histories[0].header.run.classes;
    let step_count = (end_us - origin_us).div_ceil(STEP_US) as usize;
    let mut counts = vec![vec![ObjectiveCounts::default(); step_count]; classes.len()];
    for operation in histories.iter().flat_map(|history| history.operations.iter_operations()) {
        if let Some(class) =
            operation.class.map(usize::from).filter(|_| (origin_us..end_us).contains(&operation.intended_us))
        {
            let step = (operation.intended_us - origin_us) / STEP_US;
            counts[class][step as usize].add_operation(&operation, classes[class].kind);
        }
    }
    let window_size = WINDOW_STEP_COUNT.min(step_count);
    let is_window_met = |start: usize| {
        let mut windows = counts.iter().map(|steps| &steps[start..start + window_size]);
        windows.all(|steps| steps.iter().fold(ObjectiveCounts::default(), ObjectiveCounts::add_counts).is_met())
    };
    (0..=step_count - window_size).map(is_window_met).collect()
}

/// Returns the sorted reply and send times of the operations that each affected group executed in the period.
fn collect_replies(history: &History, is_affected: &[bool], start_us: u64, end_us: u64) -> Vec<Vec<(u64, u64)>> {
    let mut replies = vec![Vec::new(); is_affected.len()];
    for operation in history.operations.iter_operations() {
        if let Some(service) = operation.iter_executing_services().next()
            && let group = history.header.run.service_groups[service as usize].to_index()
            && is_affected[group]
            && (start_us..end_us).contains(&operation.get_reply_time_us())
        {
            replies[group].push((operation.get_reply_time_us(), operation.get_send_time_us()));
        }
    }
    replies.iter_mut().for_each(|group| group.sort_unstable());
    replies.into_iter().zip(is_affected).filter_map(|(group, is_affected)| is_affected.then_some(group)).collect()
}

fn compute_longest_gap_us(replies: &[(u64, u64)], start_us: u64, end_us: u64) -> u64 {
    let times_us = replies.iter().map(|(reply_us, _)| *reply_us);
    let previous_times_us = std::iter::once(start_us).chain(times_us.clone());
    times_us
        .chain([end_us])
        .zip(previous_times_us)
        .map(|(time, previous)| time.saturating_sub(previous))
        .max()
        .unwrap_or(0)
}

/// Counts, by class, the operations of the fault's period that avoid the affected groups.
fn count_operations_elsewhere(history: &History, is_affected: &[bool], fault: &FaultRecord) -> Vec<ObjectiveCounts> {
    let run = &history.header.run;
    let is_group_affected = |group: GroupId| is_affected[group.to_index()];
    let avoids_groups = |operation: &Operation| {
        let is_service_affected = |service: u32| is_group_affected(run.service_groups[service as usize]);
        match &operation.detail {
            Detail::Update(update) => !update.steps.iter().any(|step| is_service_affected(step.service)),
            Detail::Read(read) => !is_service_affected(read.service),
            Detail::NoResult(service) | Detail::InvalidReply { service, .. } => !is_service_affected(*service),
        }
    };
    let mut counts = vec![ObjectiveCounts::default(); run.classes.len()];
    for operation in history.operations.iter_operations() {
        if let Some(class) = operation.class.map(usize::from)
            && (fault.start_us..fault.repair_us).contains(&operation.intended_us)
            && avoids_groups(&operation)
        {
            counts[class].add_operation(&operation, run.classes[class].kind);
        }
    }
    counts
}
