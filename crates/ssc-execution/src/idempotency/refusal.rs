//! Whether an update without effects was refused because of its device, and so leaves its key free.
//!
//! The account key is the reference: an outcome that it does not get is a refusal. The only exception is a call with which
//! the account key can never succeed. `journal/bug-relay-1-error-of-admitted-device-frees-key.md` has the limits.

use ssc_types::{CallOutcome, FailureReason, PublicKey, StateWrite};

use super::device::run_probe_trial;
use super::trial::{Trial, TrialUpdate};
use super::{KeyRecord, KeyReference};
use crate::ExecutionError;
use crate::context::BlockContext;
use crate::keys::read_record;

/// Returns the device of the first update of `record`, if that has read it and had no effect.
fn find_device_without_effects(record: &KeyRecord) -> Option<PublicKey> {
    record.binding.device.filter(|_| !record.has_effects && record.binding.device_use.is_read())
}

/// Returns whether the signer of `trial` gets an error in every state. An error after a read may be a lack of funds.
fn is_refused_unconditionally(trial: &Trial) -> bool {
    trial.is_error && !trial.trace.has_inputs()
}

/// Frees the key of an update that has just run without effects, if the account key gets another result.
pub(super) fn free_key_of_refused_device(
    context: &mut BlockContext,
    reference: &KeyReference,
    update: TrialUpdate,
) -> Result<(), ExecutionError> {
    let record_key = reference.build_record_key();
    let Some(record) = read_record::<KeyRecord>(context.tree, &record_key)? else { return Ok(()) };
    let Some(device) = find_device_without_effects(&record) else { return Ok(()) };
    let account_trial = update.run_trial(context, None)?;
    if !account_trial.has_effects && account_trial.outcome.as_ref() == record.get_outcome() {
        return Ok(());
    }
    // A trial skips `compute_verdict`. If that of the device succeeds, the system has failed the update, not the service.
    if matches!(record.get_outcome(), Some(CallOutcome::Failed(failure)) if failure.reason != FailureReason::StorageFull)
        && !update.run_trial(context, Some(device))?.is_error
    {
        return Ok(());
    }
    if is_refused_unconditionally(&account_trial) {
        // A device that gets further than an unknown one has passed the check, unless its session has expired.
        let trace = update.run_trial(context, Some(device))?.trace;
        let probe = run_probe_trial(context, update, device)?;
        if probe.is_error && !probe.trace.reaches_last_read(&trace) && !trace.ends_at_time_read() {
            return Ok(());
        }
    }
    context.tree.delete(&record_key);
    Ok(())
}
