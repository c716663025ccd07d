//! The history checker. It shares no state with the load generator and reads only [`History`] values.
//!
//! Each Beryl service numbers the updates that it applies, keeps a checksum over their IDs and numbers, and reports the
//! numbers in its replies. That gives the checker the execution order of every service, so it searches nothing.
//!
//! An update whose effect on a service is unknown may account for at most one otherwise unexplained sequence number of
//! that service, and widens the bounds of the balances by its amount. It never causes a violation.
//!
#![doc = include_str!("violations.md")]

mod calls;
mod execution;
mod money;
mod reads;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use foldhash::HashSet;
use serde::Serialize;

use self::execution::Executions;
use crate::history::{Detail, Effect, History, HistoryHeader, Update, UpdateAction};
use crate::population::ServiceIndex;

const MAX_EXAMPLES_PER_KIND: u64 = 10;
/// A pause or a partition takes effect asynchronously, within this time.
const FAULT_DELAY_US: u64 = 250_000;

/// The ways in which a history can contradict the promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// P1: an update that a reply or a read showed is not in the final state.
    LostUpdate,
    /// P2: an update ran twice, or ran although it was reported as refused, rejected or expired.
    ExtraExecution,
    /// P1, P2: a service applied other updates than the acknowledged ones.
    WrongChecksum,
    /// P2: an operation has two responses, or delivered plus refused differs from the fanout.
    ResponseCount,
    /// P3: calls from one service to another ran out of order.
    CallOrder,
    /// P4: an update is ordered before something that was observed before it was sent.
    UpdateOrder,
    /// P4: a read misses an update that was observed before the read was sent.
    StaleRead,
    /// P4: a reply holds data that the updates before it did not write.
    WrongContent,
    /// P5: a group without quorum executed an operation.
    CommitWithoutQuorum,
    /// A profile's balances differ from the sum of its transfers.
    MoneyNotConserved,
    /// A service did not answer the final audit, so its updates are not known to be saved.
    AuditFailed,
}

/// One contradiction.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The promise that it breaks.
    pub kind: ViolationKind,
    /// The service and the values.
    pub message: String,
}

/// The result of a check.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// The number of violations of each kind.
    pub violation_counts: BTreeMap<ViolationKind, u64>,
    /// The first few violations of each kind.
    pub examples: Vec<Violation>,
    /// Whether the histories of all generators were given. Otherwise extra executions and balances are not checked.
    pub is_complete: bool,
    /// The number of updates with an unknown effect on some service.
    pub unknown_update_count: u64,
}

struct Checker<'a> {
    header: &'a HistoryHeader,
    verdict: Verdict,
}

impl Checker<'_> {
    fn report_violation(&mut self, kind: ViolationKind, service: ServiceIndex, message: std::fmt::Arguments) {
        let count = self.verdict.violation_counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_KIND {
            let name = self.header.run.format_service_name(service);
            let group = self.header.run.service_groups[service as usize];
            self.verdict.examples.push(Violation { kind, message: format!("{name} in group {group}: {message}") });
        }
    }
}

/// Checks the histories of some or all generators of one run. It is an error if they are not from one run.
pub fn check_histories(histories: &[History]) -> Result<Verdict> {
    let header = &histories.first().context("no history was given")?.header;
    let mut shard_indices = HashSet::default();
    for History { header: other, .. } in histories {
        ensure!(
            other.run == header.run && other.initial_state == header.initial_state,
            "the histories are from different runs ({:016x} and {:016x}); check each run separately",
            header.run.id,
            other.run.id
        );
        ensure!(shard_indices.insert(other.shard_index), "the history of shard {} is given twice", other.shard_index);
    }
    let is_complete = histories.len() == header.run.shard_count as usize;
    let mut checker = Checker { header, verdict: Verdict { is_complete, ..Verdict::default() } };
    check_responses(&mut checker, histories);
    let executions = Executions::collect(histories);
    executions.check_final_state(&mut checker);
    executions.check_call_order(&mut checker);
    for history in histories {
        reads::check_reads(&mut checker, &executions, history);
        check_quorum_loss(&mut checker, history);
        for (kind, message) in history.header.calls.iter().filter_map(calls::find_call_violation) {
            *checker.verdict.violation_counts.entry(kind).or_default() += 1;
            checker.verdict.examples.push(Violation { kind, message });
        }
    }
    if is_complete {
        money::check_balances(&mut checker, &executions, histories);
    }
    Ok(checker.verdict)
}

fn check_responses(checker: &mut Checker, histories: &[History]) {
    let mut update_ids = HashSet::default();
    for operation in histories.iter().flat_map(|history| history.operations.iter_operations()) {
        match &operation.detail {
            Detail::Update(update) => {
                if !update_ids.insert(update.id) {
                    let message = format_args!("update {:#x} has more than one response", update.id);
                    checker.report_violation(ViolationKind::ResponseCount, update.steps[0].service, message);
                }
                check_update_response(checker, update);
            }
            Detail::InvalidReply { service, message } => {
                checker.report_violation(ViolationKind::WrongContent, *service, format_args!("{message}"));
            }
            Detail::Read(_) | Detail::NoResult(_) => {}
        }
    }
}

fn check_update_response(checker: &mut Checker, update: &Update) {
    let (id, fanout) = (update.id, update.steps.len() - 1);
    checker.verdict.unknown_update_count += u64::from(update.steps.iter().any(|step| step.effect == Effect::Unknown));
    if let UpdateAction::Post { reported_count: Some(count) } = update.action
        && count as usize != fanout
    {
        let message = format_args!("post {id:#x} has fanout {fanout}, but delivered plus refused is {count}");
        checker.report_violation(ViolationKind::ResponseCount, update.steps[0].service, message);
    }
    for (index, step) in update.steps.iter().enumerate() {
        let is_caller_absent = update.get_caller(index).is_some_and(|caller| caller.effect == Effect::NotApplied);
        if is_caller_absent && matches!(step.effect, Effect::Applied(_)) {
            let message = format_args!("it applied update {id:#x}, which its caller did not apply");
            checker.report_violation(ViolationKind::ExtraExecution, step.service, message);
        }
    }
}

/// An operation that was sent and answered while a group had no quorum cannot have run in that group.
fn check_quorum_loss(checker: &mut Checker, history: &History) {
    let (run, losses_us) = (&history.header.run, history.header.list_quorum_losses_us());
    if losses_us.iter().all(Vec::is_empty) {
        return;
    }
    for operation in history.operations.iter_operations() {
        let (send_us, reply_us) = (operation.get_send_time_us(), operation.get_reply_time_us());
        let has_no_quorum = |service: &u32| {
            let mut losses_us = losses_us[run.service_groups[*service as usize].to_index()].iter();
            losses_us.any(|loss_us| send_us > loss_us.start.saturating_add(FAULT_DELAY_US) && reply_us < loss_us.end)
        };
        if let Some(service) = operation.iter_executing_services().find(has_no_quorum) {
            let message = format_args!("it ran an operation between {send_us} and {reply_us} us without a quorum");
            checker.report_violation(ViolationKind::CommitWithoutQuorum, service, message);
        }
    }
}
