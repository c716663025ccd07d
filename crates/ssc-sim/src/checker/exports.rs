//! Checks that the storage, timers, events and idempotency keys of each imported copy are those of one instant.

use std::collections::{BTreeMap, BTreeSet};

use ssc_types::{RejectionReason, SnapshotPage, StateEntry, codec};

use super::events::check_grant;
use super::local_steps::compute_purge_bounds;
use super::{History, Property, Violation, require};
use crate::client::Record;
use crate::export::{Purpose, decode_cbor};
use crate::guest::{
    Delivery, Entry, EntryKind, Invocation, InvocationId, ServiceIndex, decode_entries, decode_words, is_reply_of,
};
use crate::workload::Operation;

/// What the steps of one export have shown so far.
#[derive(Default)]
struct ExportedState {
    timers: BTreeSet<InvocationId>,
    journal: Vec<Entry>,
    /// The keyed update that ran on the service which the import has replaced.
    replaced_update: Option<InvocationId>,
}

/// Returns each [`Operation::StartExport`] whose copy was read, with its service and the length of the copied journal.
pub fn check_exports(history: &History) -> Result<Vec<(&Record, ServiceIndex, usize)>, Violation> {
    let (mut states, mut snapshots) = (BTreeMap::<usize, ExportedState>::new(), Vec::new());
    for record in &history.records {
        let (reply, outcome) = (record.get_reply(), record.get_outcome());
        // Work in progress, a later snapshot and a command that was signed twice cause a conflict.
        let is_expected = reply.is_some() || record.is_rejected_for(RejectionReason::Conflict);
        let Operation::ExportStep(step) = &record.operation else {
            let is_export = matches!(record.operation, Operation::StartExport { .. });
            require!(!is_export || is_expected, Property::Exports, "an export has the outcome {outcome:?}");
            continue;
        };
        let (export, start) = (step.export, &history.records[step.export]);
        let Operation::StartExport { service, allows_incomplete } = start.operation else { unreachable!("{start:?}") };
        let state = states.entry(export).or_default();
        match (&step.purpose, reply) {
            (Purpose::ReadPage, Some(reply)) => state.timers.extend(list_timers(&decode_cbor(reply))),
            (Purpose::ListJournal, Some(reply)) => {
                state.journal = decode_entries(reply);
                let is_prefix = history.journals[service].starts_with(&state.journal);
                require!(is_prefix, Property::Exports, "the journal of export {export} is no prefix of its source");
                check_unfinished_work(history, service, state, allows_incomplete)?;
                snapshots.push((start, service, state.journal.len()));
            }
            (Purpose::ListEvents, _) => {
                let purge_bounds = compute_purge_bounds(&history.records, service, start);
                let grant = check_grant(history, record, Some(0), &state.journal, purge_bounds)
                    .map_err(|violation| Violation { property: Property::Exports, ..violation })?;
                let (event_count, entry_count) = (grant.backlog.get_end_index() as usize, state.journal.len());
                require!(
                    grant.lease_end.is_none() || event_count == entry_count,
                    Property::Exports,
                    "export {export} has {event_count} events and {entry_count} entries"
                );
            }
            (Purpose::UpdateReplaced(invocation), Some(_)) => state.replaced_update = Some(invocation.id),
            (Purpose::Retry(Invocation { id, .. }), _) if state.replaced_update == Some(*id) => {
                let is_aborted = record.get_failure().is_some_and(|failure| {
                    failure.reason == ssc_types::FailureReason::Aborted && failure.has_committed
                });
                require!(is_aborted, Property::Exports, "keyed update {id} of a replaced service says {outcome:?}");
            }
            (Purpose::Retry(invocation), _) => check_retry(record, invocation, &state.journal, allows_incomplete)?,
            (Purpose::ManageCopy, _) if precedes_upload(history, record) => {}
            _ => require!(is_expected, Property::Exports, "a step of export {export} has the outcome {outcome:?}"),
        }
    }
    Ok(snapshots)
}

/// Returns whether `record` was rejected for a module whose upload its group had yet to answer.
fn precedes_upload(history: &History, record: &Record) -> bool {
    let is_earlier_upload = |other: &Record| {
        matches!(other.operation, Operation::UploadModule { group, version: 0 } if group == record.group)
            && other.completion.as_ref().is_some_and(|(_, time)| *time < record.first_start_time)
    };
    record.is_rejected_for(RejectionReason::NoSuchModule) && !history.records.iter().any(is_earlier_upload)
}

fn list_timers(page: &SnapshotPage) -> Vec<InvocationId> {
    let entries: Vec<StateEntry> = codec::decode(&page.entries).expect("a certified page is valid");
    let timers = entries.into_iter().filter_map(|entry| match entry {
        StateEntry::Timer { argument, .. } => Some(decode_words(&argument)[0]),
        _ => None,
    });
    timers.collect()
}

fn find_start(journal: &[Entry], id: InvocationId) -> Option<usize> {
    journal.iter().position(|entry| (entry.id, entry.kind) == (id, EntryKind::Started))
}

/// Checks that an export holds the timers that ran after it, and that a complete one has no open awaited call.
fn check_unfinished_work(
    history: &History,
    service: ServiceIndex,
    ExportedState { timers, journal, .. }: &ExportedState,
    allows_incomplete: bool,
) -> Result<(), Violation> {
    let mut invocations = Vec::from_iter(history.records.iter().filter_map(|record| record.operation.get_invocation()));
    while let Some(Invocation { id, delivery, calls, .. }) = invocations.pop() {
        invocations.extend(calls);
        let is_open =
            journal.iter().rfind(|entry| entry.id == *id).is_some_and(|last| last.kind == EntryKind::Accepted);
        let is_valid = match delivery {
            Delivery::Timer if timers.contains(id) => is_open,
            Delivery::Timer => !is_open || find_start(&history.journals[service], *id).is_none(),
            Delivery::Awaited => !is_open || allows_incomplete,
            Delivery::OneWay | Delivery::Tail => true,
        };
        require!(
            is_valid,
            Property::Exports,
            "an export with the timers {timers:?} has {delivery:?} {id} with is_open = {is_open}"
        );
    }
    Ok(())
}

/// The copy is paused, so it rejects exactly the updates whose key it does not hold.
fn check_retry(
    record: &Record,
    invocation @ Invocation { id, should_trap, .. }: &Invocation,
    journal: &[Entry],
    allows_incomplete: bool,
) -> Result<(), Violation> {
    let (start_index, failure) = (find_start(journal, *id), record.get_failure());
    let is_valid = match (start_index, record.get_reply()) {
        (Some(index), Some(value)) => is_reply_of(value, invocation, index),
        (Some(_), None) => allows_incomplete && failure.is_some_and(|failure| failure.has_committed),
        (None, _) => record.is_rejected_for(RejectionReason::ServicePaused) || (*should_trap && failure.is_some()),
    };
    let outcome = record.get_outcome();
    require!(
        is_valid,
        Property::Exports,
        "keyed update {id} has index {start_index:?} in a copy, which says {outcome:?}"
    );
    Ok(())
}
