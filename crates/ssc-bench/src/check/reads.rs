//! The checks of P4: each service is linearizable for each generator, and reads return what the updates wrote.
//!
//! Times are compared only within one history, because the clocks of generators are not synchronized.

use super::execution::{Executions, ServiceExecutions};
use super::{Checker, ViolationKind};
use crate::history::{
    Detail, Effect, History, LATEST_ENTRY_COUNT, Operation, PageKey, Read, ReadContent, compute_checksum_term,
};
use crate::population::ServiceIndex;

pub(super) fn check_reads(checker: &mut Checker, services: &Executions, history: &History) {
    let observation_times = compute_observation_times(services, history);
    for operation in history.operations.iter_operations() {
        let send_us = operation.get_send_time_us();
        visit_sequences(&operation, |service, sequence| {
            // An update must not be visible before it is sent. A read must include all that was visible.
            let is_read = matches!(operation.detail, Detail::Read(_));
            let last_allowed = if is_read { sequence } else { sequence.saturating_sub(1) };
            let index = services.0[service as usize].count_up_to(last_allowed);
            if let Some(time_us) = observation_times[service as usize].get(index).filter(|time_us| **time_us < send_us)
            {
                let kind = if is_read { ViolationKind::StaleRead } else { ViolationKind::UpdateOrder };
                let message = format_args!(
                    "an operation sent at {send_us} us ran directly after update {last_allowed}, \
                     but a later update was observed at {time_us} us"
                );
                checker.report_violation(kind, service, message);
            }
        });
        if let Detail::Read(read) = &operation.detail {
            check_content(checker, &services.0[read.service as usize], read, operation.class.is_none());
        }
    }
}

/// Visits the services of `operation` with the sequence numbers that its reply shows.
fn visit_sequences(operation: &Operation, mut visit: impl FnMut(ServiceIndex, u64)) {
    match &operation.detail {
        Detail::Update(update) => {
            for step in &update.steps {
                if let Effect::Applied(sequence) = step.effect {
                    visit(step.service, sequence);
                }
            }
        }
        Detail::Read(read) => visit(read.service, read.sequence),
        Detail::NoResult(_) | Detail::InvalidReply { .. } => {}
    }
}

/// Returns, for each execution of each service, the earliest time at which a reply showed it or a later one.
fn compute_observation_times(services: &Executions, history: &History) -> Vec<Vec<u64>> {
    let mut times: Vec<_> = services.0.iter().map(|service| vec![u64::MAX; service.executions.len()]).collect();
    for operation in history.operations.iter_operations() {
        visit_sequences(&operation, |service, sequence| {
            if let Some(index) = services.0[service as usize].count_up_to(sequence).checked_sub(1) {
                let time_us = &mut times[service as usize][index];
                *time_us = operation.get_reply_time_us().min(*time_us);
            }
        });
    }
    for service_times in &mut times {
        for index in (1..service_times.len()).rev() {
            service_times[index - 1] = service_times[index - 1].min(service_times[index]);
        }
    }
    times
}

/// A read that `follows_audit` may show an unanswered update that ran after the final state was read.
fn check_content(checker: &mut Checker, service: &ServiceExecutions, read: &Read, follows_audit: bool) {
    let (initial_sequence, sequence) = (checker.header.initial_state[read.service as usize].sequence, read.sequence);
    if sequence < initial_sequence {
        let message = format_args!("a read ends at update {sequence}, but the initial state has {initial_sequence}");
        return checker.report_violation(ViolationKind::StaleRead, read.service, message);
    }
    if let Some(last) = service.final_state.filter(|last| last.sequence < sequence && !follows_audit) {
        let message = format_args!("a read showed update {sequence}, but it ends at {}", last.sequence);
        return checker.report_violation(ViolationKind::LostUpdate, read.service, message);
    }
    let is_correct = match read.content {
        ReadContent::Entries { count, checksum } => {
            u64::from(count) == (sequence - initial_sequence).min(LATEST_ENTRY_COUNT)
                && compute_entry_checksum(service, sequence, count).is_none_or(|expected| expected == checksum)
        }
        ReadContent::Page { key, version } => {
            is_current_page(service, key, sequence, version.filter(|(written, _)| *written > initial_sequence))
        }
    };
    if !is_correct {
        let message = format_args!("a read at update {sequence} does not match the updates: {:?}", read.content);
        checker.report_violation(ViolationKind::WrongContent, read.service, message);
    }
}

/// Returns the checksum of the `count` updates up to `sequence`, or `None` if the histories lack one of them.
fn compute_entry_checksum(service: &ServiceExecutions, sequence: u64, count: u8) -> Option<u64> {
    let end = service.count_up_to(sequence);
    let entries = &service.executions[end.checked_sub(count.into())?..end];
    let terms = entries.iter().map(|entry| compute_checksum_term(entry.sequence, entry.id));
    (entries.first()?.sequence == sequence - u64::from(count) + 1).then(|| terms.fold(0, u64::wrapping_add))
}

/// Returns whether `version` can be the latest write of this run to the page `key` at update `sequence`.
fn is_current_page(service: &ServiceExecutions, key: PageKey, sequence: u64, version: Option<(u64, u64)>) -> bool {
    let end = service.page_writes.partition_point(|write| (write.0, write.1) <= (key, sequence));
    let expected = service.page_writes[..end].last().filter(|write| write.0 == key).map(|write| (write.1, write.2));
    let is_later_unknown_write = |written: u64| {
        written <= sequence && service.find_index(written).is_none() && expected.is_none_or(|known| known.0 < written)
    };
    version == expected || version.is_some_and(|(written, _)| is_later_unknown_write(written))
}
