//! Checks that no signal is lost or taken twice, and that the result of each external call agrees with the server.
//!
//! Each check returns the name of the case that it has seen.

use ssc_types::ClusterId;

use super::{Property, Violation, require};
use crate::client::Record;
use crate::guest::InvocationId;
use crate::timed_waits::{ReceivedRequest, WaitIntent};
use crate::workload::Operation;

/// The length of the request of a call, which its stored result follows.
const REQUEST_BYTES: usize = 12;

/// `entry` is the storage entry of the signal `name` after all operations.
pub fn check_signal_counts(name: u8, entry: &[u8], records: &[Record]) -> Result<&'static str, Violation> {
    let (mut sent_count, mut taken_count) = (0, 0);
    for record in records {
        let (Operation::WaitStep(step), Some(reply)) = (&record.operation, record.get_reply()) else { continue };
        match step.intent {
            WaitIntent::SendSignal(other) if other == name => sent_count += 1,
            WaitIntent::WaitForSignal(other) if other == name => taken_count += reply[0],
            _ => {}
        }
    }
    let pending_count = entry.last().copied().unwrap_or(0);
    require!(
        sent_count == taken_count + pending_count,
        Property::Signals,
        "of {sent_count} signals {name}, {taken_count} were taken and {pending_count} are pending"
    );
    Ok(if taken_count > 0 { "signal_taken" } else { "signal_pending" })
}

/// `entry` is what the step `id` has stored in `cluster`, and `received` is all that the server has ever received.
pub fn check_external_call(
    id: InvocationId,
    entry: &[u8],
    received: &[ReceivedRequest],
    cluster: ClusterId,
) -> Result<&'static str, Violation> {
    const PROPERTY: Property = Property::ExternalCalls;
    let (request, result) = entry.split_at_checked(REQUEST_BYTES).unwrap_or_default();
    let (attempts, others): (Vec<_>, Vec<_>) = received.iter().partition(|attempt| attempt.request == request);
    for other in &others {
        let is_uncommitted = other.cluster == cluster && other.request.starts_with(&id.to_le_bytes());
        require!(!is_uncommitted, PROPERTY, "the server has {other:?}, but step {id} has stored {entry:?}");
    }
    for (index, attempt) in attempts.iter().enumerate() {
        let has_own_key =
            attempt.call_id == attempts[0].call_id && others.iter().all(|other| other.call_id != attempt.call_id);
        require!(has_own_key, PROPERTY, "the key of {attempt:?} has changed, or is that of another call");
        let is_repeated = attempts[..index]
            .iter()
            .any(|earlier| (earlier.cluster, earlier.lease_number) == (attempt.cluster, attempt.lease_number));
        require!(!is_repeated, PROPERTY, "the lease of {attempt:?} was granted twice");
    }
    let is_restored = attempts.iter().any(|attempt| attempt.cluster != cluster);
    let (case, is_justified) = match result {
        [] => ("external_call_not_made", entry.is_empty()),
        [0, response @ ..] => {
            ("external_response", attempts.iter().any(|attempt| attempt.build_response() == response))
        }
        [1, ..] => ("external_rejection", attempts.is_empty()),
        [2, 5, 1, ..] if is_restored => ("external_unknown_after_restore", true),
        [2, 5, 1, ..] => ("external_unknown", true),
        _ => ("", false),
    };
    require!(is_justified, PROPERTY, "step {id} has stored {entry:?}, and the server has {attempts:?}");
    Ok(case)
}
