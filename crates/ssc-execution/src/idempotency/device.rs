//! Whether a device gets the outcome that is stored under a key of its account.
//!
//! A service refuses a device inside its methods, and a retry does not run them. So a device, also that of the first
//! update, gets the outcome only if its trial makes the checks of the first update, *passes* them, and is treated like the other
//! signers. Equal treatment alone is no evidence, because the service may refuse every signer.
//! `journal/bug-devices-6-device-list-discloses-reply.md` has the limits.

use std::collections::BTreeSet;

use ssc_types::{
    CallOutcome, DeviceUse, Digest, Domain, Failure, FailureReason, KeyBinding, PublicKey, ReadSummary, RequestOutcome,
    UnknownReason,
};

use super::KeyRecord;
use super::trace::get_field_name;
use super::trial::{DeviceReads, Trial, TrialUpdate};
use crate::ExecutionError;
use crate::context::BlockContext;
use crate::host::Effects;
use crate::management::read_module_digest;

/// Stands for [`UnknownReason::OutcomeWithheld`] in request records and relays. A real `OutcomeUnknown` has `has_committed`.
pub(super) const WITHHELD_OUTCOME: CallOutcome = CallOutcome::Failed(Failure {
    reason: FailureReason::OutcomeUnknown,
    has_committed: false,
    message: String::new(),
});

/// A *probe* is a device that no service knows: a real one XOR one of these. Any two bits differ among all four.
const PROBE_MASKS: [u8; 3] = [0x55, 0xaa, 0xff];

/// The start of the CBOR encoding of `Result::Ok`.
const OK_HEADER: &[u8] = b"\xa1\x62Ok";

fn build_probe(device: PublicKey, mask: u8) -> PublicKey {
    // A zero byte is escaped in a storage key, which would shift the memory.
    PublicKey(device.0.map(|byte| if byte == 0 || PROBE_MASKS.contains(&byte) { byte } else { byte ^ mask }))
}

pub(super) fn run_probe_trial(
    context: &mut BlockContext,
    update: TrialUpdate,
    device: PublicKey,
) -> Result<Trial, ExecutionError> {
    update.run_trial(context, Some(build_probe(device, PROBE_MASKS[0])))
}

/// Returns what the group certifies for a request that has completed with `outcome`.
pub fn build_request_outcome(outcome: CallOutcome) -> RequestOutcome {
    if outcome == WITHHELD_OUTCOME {
        return RequestOutcome::Unknown(UnknownReason::OutcomeWithheld);
    }
    RequestOutcome::Completed(outcome)
}

/// Returns whether a retry that `device` has signed, or else the account key, gets the outcome of `record`.
pub(super) fn may_receive_outcome(
    context: &mut BlockContext,
    update: TrialUpdate,
    device: Option<PublicKey>,
    record: &KeyRecord,
) -> Result<bool, ExecutionError> {
    let KeyBinding { device: first_device, device_use: first_use, .. } = record.binding;
    let Some(device) = device.filter(|_| first_use != DeviceUse::Unknown) else { return Ok(true) };
    let is_first_signer = Some(device) == first_device;
    context.charge_module_load(update.service.module_id)?;
    let (_, module) = context.modules.load_module(context.tree, update.service.module_id)?;
    if !module.can_read_device() {
        return Ok(true);
    }
    if module.find_method(update.call.method.as_str()).is_none() {
        return Ok(is_first_signer && !is_use_counted(first_use));
    }
    let trial = update.run_trial(context, Some(device))?;
    if trial.outcome.is_some() && trial.outcome.as_ref() == record.get_outcome() {
        return Ok(true);
    }
    if !trial.device_use.is_read() {
        // An upgrade may have added a check that the trial has not reached.
        let is_complete = trial.device_use == first_use || (trial.outcome.is_some() && repeats_update(&trial, record));
        return Ok((is_complete && !first_use.is_read()) || (is_first_signer && !is_use_counted(first_use)));
    }
    let has_first_entries = |trial: &Trial| match first_use {
        DeviceUse::BeforeAwait { hit_count, .. } => {
            // The first update may have created the entries that it rewrites, but none that it found may be gone.
            (trial.reads.hit_count - trial.trace.count_rewritten_hits()..=trial.reads.hit_count).contains(&hit_count)
        }
        _ => true,
    };
    let reaches_checks = match first_use {
        DeviceUse::BeforeAwait { call_count, lookup_count, .. } => {
            trial.reads.call_count >= call_count && trial.reads.lookup_count >= lookup_count
        }
        DeviceUse::AfterAwait => false,
        DeviceUse::WithAwait => is_first_signer,
        _ => true,
    };
    if !reaches_checks {
        return Ok(false);
    }
    let account_trial = update.run_trial(context, None)?;
    let has_passed_checks = if repeats_update(&trial, record) {
        // Only a device that completes the update may lack an entry that the first signer has.
        (trial.outcome.is_some() && !is_first_signer) || trial.trace.has_device_entries(&get_first_reads(record))
    } else {
        (first_device.is_none() || has_first_entries(&trial))
            && has_cause_beside_device(&trial, &account_trial, record, is_first_signer)
    };
    if !has_passed_checks
        || !is_treated_equally(&trial, &account_trial, record)
        || has_pending_decision(context, update, device, &trial, &account_trial, record)?
    {
        return Ok(false);
    }
    // The service may admit only devices that it knows, and refuse the account key like all others.
    let Some(first_device) = first_device.filter(|_| !is_first_signer) else { return Ok(true) };
    let first_trial = update.run_trial(context, Some(first_device))?;
    if has_first_entries(&trial)
        && (!has_first_entries(&first_trial)
            || first_trial.trace.has_other_device_values(&get_first_reads(record), true)
            || is_refused_early(&first_trial, &trial, &account_trial))
    {
        // The service now knows something else about the first signer, for example that it is lost.
        return Ok(true);
    }
    Ok(is_treated_equally(&trial, &first_trial, record)
        && !(trial.has_same_result(&first_trial)
            && has_pending_decision(context, update, first_device, &first_trial, &account_trial, record)?))
}

fn get_first_reads(record: &KeyRecord) -> ReadSummary {
    match record.binding.device_use {
        DeviceUse::BeforeAwait { reads, .. } => reads,
        _ => ReadSummary::default(),
    }
}

/// Returns whether a `trial` that does not repeat the first update evidently ends for another cause than its device.
/// The caller checks that the account key gets the same result.
fn has_cause_beside_device(trial: &Trial, account_trial: &Trial, record: &KeyRecord, is_first_signer: bool) -> bool {
    let (trace, first_reads) = (&trial.trace, get_first_reads(record));
    let (account_trace, names_cause) = (&account_trial.trace, names_cause(trial));
    // A read that only the account key makes, or an entry that may expire, can refuse it like a device.
    let is_account_exempt = !account_trace.has_additional_read(trace) && !account_trace.has_expirable_entry();
    // The service still admits the account key, or has admitted this device under version 2, which recorded no reads.
    let has_admitted_signer = (record.binding.device.is_none()
        && names_cause
        && is_account_exempt
        && account_trace.has_first_inputs(&first_reads, true))
        || (is_first_signer && !is_use_counted(record.binding.device_use));
    let has_later_step = trace.has_same_last_read(account_trace)
        && ((is_account_exempt && trace.has_additional_read(account_trace))
            || (names_cause
                && trace.ends_at_rewritten_entry(&first_reads)
                && (is_account_exempt || !account_trace.ends_at_time_read())));
    // The inputs of the account key do not show whether a device is admitted.
    let has_first_inputs =
        record.binding.device.is_some() && trace.has_first_inputs(&first_reads, is_first_signer || names_cause);
    trace.has_device_entries(&first_reads) && (has_admitted_signer || has_later_step || has_first_inputs)
}

/// Null or a boolean may stand for a refusal as well as for any other cause.
fn names_cause(trial: &Trial) -> bool {
    !matches!(trial.outcome.as_ref().and_then(get_reply_variant), Some((_, 0xf4..=0xf7)))
}

/// Returns whether a waiting retry, which [`may_receive_outcome`] has admitted, loses the outcome by a later check.
pub(super) fn has_missed_check(binding: &KeyBinding, device: Option<PublicKey>) -> bool {
    matches!(binding.device_use, DeviceUse::AfterAwait | DeviceUse::WithAwait)
        && device.is_some()
        && device != binding.device
}

/// Version 2 did not count the checks, so the first signers of its keys need no evidence of reaching them.
fn is_use_counted(device_use: DeviceUse) -> bool {
    matches!(device_use, DeviceUse::BeforeAwait { .. } | DeviceUse::AfterAwait)
}

/// Returns whether `other` ends without effects at a read that `trial` passes, before the last read of the account key.
fn is_refused_early(other: &Trial, trial: &Trial, account_trial: &Trial) -> bool {
    !other.has_effects
        && trial.trace.reaches_last_read(&other.trace)
        && trial.trace.reaches_last_read(&account_trial.trace)
        && !other.trace.reaches_last_read(&account_trial.trace)
}

/// Returns whether `trial` has the result and the last read of `other`, or repeats the first update while `other` is refused.
fn is_treated_equally(trial: &Trial, other: &Trial, record: &KeyRecord) -> bool {
    if repeats_update(trial, record) {
        trial.has_same_result(other) || !ends_like_update(other, record)
    } else {
        trial.has_same_result(other) && !repeats_update(other, record) && trial.trace.reaches_last_read(&other.trace)
    }
}

/// Returns whether `trial` awaits, or commits like the first update with the same variant of outcome.
fn ends_like_update(trial: &Trial, record: &KeyRecord) -> bool {
    let Some(outcome) = &trial.outcome else { return true };
    // Without effects, a refusal has the variant of any other error.
    let is_ok = get_reply_variant(outcome).is_some_and(|(headers, _)| headers.starts_with(OK_HEADER));
    trial.has_effects == record.has_effects
        && (trial.has_effects || is_ok)
        && record.get_outcome().is_none_or(|stored| get_reply_variant(stored) == get_reply_variant(outcome))
}

/// Returns whether `trial` also writes the fields and calls the methods that the first update did, as far as that is known.
fn repeats_update(trial: &Trial, record: &KeyRecord) -> bool {
    let [first_digest, digest] = [record.binding.device_use, trial.device_use].map(|device_use| match device_use {
        DeviceUse::WithoutAwait(digest) => Some(digest),
        DeviceUse::BeforeAwait { effect_digest, .. } => effect_digest,
        _ => None,
    });
    ends_like_update(trial, record)
        && first_digest
            .zip(digest)
            .is_none_or(|(first, other)| first == other || Some(first) == trial.shared_effect_digest)
}

/// Returns the CBOR headers of the enum variants around a reply, and the major type or the simple value inside them.
pub(super) fn get_reply_variant(outcome: &CallOutcome) -> Option<(&[u8], u8)> {
    let CallOutcome::Replied(value) = outcome else { return None };
    let mut offset = 0;
    // A map of one entry whose key is a text of at most 23 bytes.
    while let [0xa1, header @ 0x60..=0x77, ..] = value.get(offset..)? {
        offset += 2 + usize::from(header - 0x60);
    }
    let header = *value.get(offset)?;
    Some((&value[..offset], if (0xf4..=0xf7).contains(&header) { header } else { header >> 5 }))
}

/// Returns whether the service knows something about `device` on which it may act after the end of `trial`.
///
/// That is so if the probes get as far, but `device` has other storage entries or one that can expire, is passed to a callee, or
/// has left a byte in the continuation in which the probes agree among themselves.
/// A mere copy of the key differs among the probes too.
fn has_pending_decision(
    context: &mut BlockContext,
    update: TrialUpdate,
    device: PublicKey,
    trial: &Trial,
    account_trial: &Trial,
    record: &KeyRecord,
) -> Result<bool, ExecutionError> {
    if trial.outcome.is_some() && repeats_update(trial, record) {
        return Ok(false);
    }
    let is_first_signer = Some(device) == record.binding.device;
    // A decision across an await sets the continuation of the admitted first device apart from those of the probes.
    let accepts_unchanged_values = is_first_signer || (trial.outcome.is_none() && record.binding.device.is_some());
    let mut continuations = Vec::new();
    for mask in PROBE_MASKS {
        let probe = build_probe(device, mask);
        // The first update has itself changed the entries that it rewrites for its signer.
        let aliases = if is_first_signer { trial.trace.build_aliases(&probe) } else { Default::default() };
        let probe = update.run_aliased_trial(context, Some(probe), aliases)?;
        if !probe.has_same_result(trial) || is_refused_early(&probe, trial, account_trial) {
            return Ok(probe.outcome.is_none() || (repeats_update(&probe, record) && !repeats_update(trial, record)));
        }
        if probe.reads.hit_count != trial.reads.hit_count
            || trial.trace.has_other_device_values(&get_first_reads(record), accepts_unchanged_values)
            || trial.trace.has_expirable_device_value()
        {
            return Ok(true);
        }
        continuations.push(probe.continuation);
        let is_decision = |index: usize| {
            let byte = continuations[0].get(index);
            byte != trial.continuation.get(index) && continuations.iter().all(|other| other.get(index) == byte)
        };
        if !(0..trial.continuation.len().max(continuations[0].len())).any(is_decision) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the use of the device by the last transaction, which has `effects`, and charges the fuel of its trace.
pub fn classify_device_use(
    context: &mut BlockContext,
    module_id: u64,
    effects: &Effects,
    has_effects: bool,
    is_resumed: bool,
) -> Result<DeviceUse, ExecutionError> {
    context.charge_fuel(effects.storage_trace.as_ref().map_or(0, |trace| trace.compute_fuel()));
    let reads = effects.device_reads.get();
    if reads.call_count == 0 {
        let can_read = context.modules.load_module(context.tree, module_id)?.1.can_read_device();
        return Ok(if can_read {
            DeviceUse::Unread(read_module_digest(context, module_id)?)
        } else {
            DeviceUse::Never
        });
    }
    if is_resumed {
        return Ok(DeviceUse::AfterAwait);
    }
    let effect_digest = compute_effect_digest(context, effects, has_effects, |_| true);
    let DeviceReads { call_count, lookup_count, hit_count } = reads;
    let reads = effects.storage_trace.as_ref().map(|trace| trace.build_summary()).unwrap_or_default();
    Ok(DeviceUse::BeforeAwait { call_count, lookup_count, hit_count, effect_digest, reads })
}

/// Hashes the called methods and the fields of the written keys that satisfy `is_included`. `None` if a call was refused.
pub(super) fn compute_effect_digest(
    context: &BlockContext,
    effects: &Effects,
    has_effects: bool,
    is_included: impl Fn(&[u8]) -> bool,
) -> Option<Digest> {
    (effects.refused_call_count == 0).then(|| {
        // A worker does not keep the writes of a discarded transaction.
        if !has_effects {
            return Digest::default();
        }
        let keys = context.state.service_states.iter_written_keys(&effects.storage);
        let fields = BTreeSet::from_iter(keys.filter(|key| is_included(key)).map(get_field_name));
        let methods = BTreeSet::from_iter(effects.calls.iter().map(|call| call.payload.method.as_str()));
        Digest::hash_value(Domain::IdempotentCall, &(fields, methods))
    })
}
