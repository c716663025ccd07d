//! Checks that a paused service starts nothing, and that only a paused service rejects updates as paused.

use std::time::Duration;

use ssc_types::{RejectionReason, RequestOutcome};

use super::{History, Property, Violation, require};
use crate::client::Record;
use crate::guest::{EntryKind, ServiceIndex, decode_words};
use crate::workload::Operation;

/// Each pause with the resume that its client sent after it.
fn list_pauses(records: &[Record]) -> Vec<(ServiceIndex, &Record, &Record)> {
    let pauses = records.iter().filter_map(|resume| match resume.operation {
        Operation::Resume { service, pause } => Some((service, &records[pause], resume)),
        _ => None,
    });
    pauses.collect()
}

pub fn check_pauses(history: &History) -> Result<(), Violation> {
    let pauses = list_pauses(&history.records);
    for &(service, pause, resume) in &pauses {
        let have_succeeded = pause.get_reply().is_some() && resume.get_reply().is_some();
        require!(have_succeeded, Property::Pauses, "{pause:?} or {resume:?} has failed");
        let resumes = pauses.iter().filter(|other| other.0 == service && other.2.get_end_time() >= pause.start_time);
        let end_time = resumes.map(|(.., resume)| resume.first_start_time).min().expect("its own resume is later");
        check_paused_interval(history, service, pause.get_end_time(), end_time)?;
    }
    for record in history.records.iter().filter(|record| record.is_rejected_for(RejectionReason::ServicePaused)) {
        let Some(invocation) = record.operation.get_invocation() else { continue };
        let overlaps_pause = pauses.iter().any(|(service, pause, resume)| {
            *service == invocation.service
                && pause.first_start_time <= record.get_end_time()
                && record.start_time <= resume.get_end_time()
        });
        require!(overlaps_pause, Property::Pauses, "update {} was rejected outside every pause", invocation.id);
    }
    Ok(())
}

/// Checks the operations within an interval in which `service` was certainly paused.
fn check_paused_interval(
    History { records, journals, .. }: &History,
    service: ServiceIndex,
    start_time: Duration,
    end_time: Duration,
) -> Result<(), Violation> {
    let mut lengths = Vec::new();
    for record in records.iter().filter(|record| record.start_time >= start_time && record.get_end_time() <= end_time) {
        match &record.operation {
            Operation::Read(read_service) if *read_service == service => {
                lengths.extend(record.get_reply().map(|value| decode_words(value)[0] as usize));
            }
            Operation::Update { invocation, .. } if invocation.service == service => {
                let has_run = matches!(record.get_outcome(), RequestOutcome::Completed(_))
                    && !record.is_rejected_for(RejectionReason::ServicePaused);
                require!(!has_run, Property::Pauses, "update {} ran while service {service} was paused", invocation.id);
            }
            _ => {}
        }
    }
    lengths.sort_unstable();
    let entries = lengths.first().zip(lengths.last()).and_then(|(&start, &end)| journals[service].get(start..end));
    let started = entries.into_iter().flatten().find(|entry| entry.kind == EntryKind::Started);
    require!(started.is_none(), Property::Pauses, "the paused service {service} has journaled {started:?}");
    Ok(())
}
