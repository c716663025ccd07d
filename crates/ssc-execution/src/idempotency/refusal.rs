//! Whether an update without effects was refused because of its device, and so leaves its key free.
//!
//! That needs a signer that gets *further* than the device in the same state. Another outcome alone is no evidence,
//! because that signer may be the refused one. `journal/bug-relay-1-error-of-admitted-device-frees-key.md` has the limits.

use ssc_types::{PublicKey, StateWrite};

use super::device::{get_first_reads, names_cause, run_probe_trial};
use super::trial::TrialUpdate;
use super::{KeyRecord, KeyReference};
use crate::ExecutionError;
use crate::context::BlockContext;
use crate::keys::read_record;

/// Returns the device of the first update of `record`, if that has read it and had no effect.
fn find_device_without_effects(record: &KeyRecord) -> Option<PublicKey> {
    record.binding.device.filter(|_| !record.has_effects && record.binding.device_use.is_read())
}

/// Frees the key of an update that has just run without effects, if the account key gets further than its device.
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
    let (trace, probe) = (update.run_trial(context, Some(device))?.trace, run_probe_trial(context, update, device)?);
    // The account key may skip the check, so only an unknown device shows whether `device` has passed it.
    let has_passed_probe = !probe.trace.reaches_last_read(&trace);
    let is_refused = if account_trial.has_effects {
        // The effect may be the record of a refusal.
        !(has_passed_probe && probe.has_same_result(&account_trial))
    } else {
        !has_passed_probe
            && !trace.reaches_last_read(&account_trial.trace)
            && (trace.ends_at_device_entry() || account_trial.trace.reaches_last_read(&trace))
    };
    if is_refused {
        context.tree.delete(&record_key);
    }
    Ok(())
}

/// Returns whether a retry of `device` runs, because the outcome of `record` is the refusal of another device.
///
/// That is so if `device` would have effects in a state in which the first signer still gets that outcome. Only a method
/// that refuses the account key needs this, and an admitted account key may already have received the outcome.
pub(super) fn may_replace_refusal(
    context: &mut BlockContext,
    update: TrialUpdate,
    device: Option<PublicKey>,
    record: &KeyRecord,
) -> Result<bool, ExecutionError> {
    let Some(first_device) = find_device_without_effects(record) else { return Ok(false) };
    if device.is_none_or(|device| device == first_device) {
        return Ok(false);
    }
    context.charge_module_load(update.service.module_id)?;
    let (_, module) = context.modules.load_module(context.tree, update.service.module_id)?;
    if module.find_method(update.call.method.as_str()).is_none() {
        return Ok(false);
    }
    let trial = update.run_trial(context, device)?;
    if !trial.has_shared_effects {
        return Ok(false);
    }
    let first_trial = update.run_trial(context, Some(first_device))?;
    // A first signer that was admitted then, and is refused now, can get the same reply from other reads.
    let has_same_cause = first_trial.outcome.as_ref() == record.get_outcome()
        && first_trial.trace.has_device_entries(&get_first_reads(record))
        && (names_cause(&first_trial) || first_trial.device_use == record.binding.device_use);
    Ok(has_same_cause
        && !first_trial.has_effects
        && trial.trace.reaches_last_read(&first_trial.trace)
        && !update.run_trial(context, None)?.has_effects)
}
