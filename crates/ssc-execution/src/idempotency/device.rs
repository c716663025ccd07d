//! Whether a device gets the outcome that is stored under a key of its account.
//!
//! A service refuses a device inside its methods, and a retry does not run them. So if the service can see devices, a
//! device that did not sign the first update gets the outcome only on evidence that the service admits it. The evidence is a
//! *trial*: the first transaction of the method, which is then discarded. A trial that awaits, fails or changes nothing
//! is no evidence, unless it has the stored outcome itself, or ignores the device as the first update did on the same module.
//!
//! The service has produced the outcome for the first signer, so that device loses it only on evidence of a refusal.

use std::collections::BTreeSet;

use ssc_runtime::{End, Entry, Transaction};
use ssc_types::{
    CallOutcome, Caller, DeviceUse, Digest, Domain, FailureReason, MethodCall, PublicKey, ServiceName, StateWrite,
};

use super::{KeyRecord, KeyReference};
use crate::ExecutionError;
use crate::context::BlockContext;
use crate::cost::DATA_BYTE_FUEL;
use crate::host::{Effects, TransactionState};
use crate::invocation::Slots;
use crate::keys::read_record;
use crate::management::read_module_digest;
use crate::services::Service;
use crate::task::CallPayload;
use crate::transaction::build_failure;

/// What a discarded transaction would have done.
#[derive(PartialEq)]
struct Trial {
    device_use: DeviceUse,
    /// `None` if it suspended.
    outcome: Option<CallOutcome>,
    has_effects: bool,
    calls: Vec<(ServiceName, CallPayload)>,
}

/// Returns the outcome of a retry whose device does not get the stored one. It is no rejection, since the update ran.
pub fn build_withheld_outcome() -> CallOutcome {
    let message = "an update with this idempotency key has run, but its outcome is withheld, because the service may \
                   refuse this device; send it again with the account key";
    build_failure(FailureReason::Aborted, true, message.into())
}

/// Returns whether a retry that `device` has signed, or else the account key, gets the outcome of `record`.
pub(super) fn may_receive_outcome(
    context: &mut BlockContext,
    service: Service,
    call: &MethodCall,
    account: PublicKey,
    device: Option<PublicKey>,
    record: &KeyRecord,
) -> Result<bool, ExecutionError> {
    if device.is_none() {
        return Ok(true);
    }
    let (first_device, first_use) = (record.binding.device, record.binding.device_use);
    let is_first_signer = device == first_device;
    context.charge_module_load(service.module_id)?;
    if !context.modules.load_module(context.tree, service.module_id)?.1.can_read_device() {
        return Ok(is_first_signer || !first_use.is_read());
    }
    let trial = run_trial(context, service, call, account, device)?;
    let ignores_device = matches!(first_use, DeviceUse::Unread(_)) && trial.device_use == first_use;
    if ignores_device || (trial.outcome.is_some() && trial.outcome.as_ref() == record.get_outcome()) {
        return Ok(true);
    }
    if is_first_signer {
        // The effects of the first update may make the method fail for every signer.
        return Ok(!trial.device_use.is_read()
            || trial.outcome.is_none()
            || (trial.has_effects && trial.device_use == first_use)
            || trial == run_trial(context, service, call, account, None)?);
    }
    // A refusal may also commit, for example a record of the attempt.
    Ok(trial.outcome.is_some()
        && trial.has_effects
        && (trial.device_use == first_use || !(trial.device_use.is_read() || first_use.is_read()))
        && trial == run_trial(context, service, call, account, None)?
        && (first_device.is_none() || trial == run_trial(context, service, call, account, first_device)?))
}

/// Returns the use of the device by the last transaction, which has `effects`.
pub fn classify_device_use(
    context: &mut BlockContext,
    module_id: u64,
    effects: &Effects,
    has_effects: bool,
    has_await: bool,
) -> Result<DeviceUse, ExecutionError> {
    Ok(match (effects.has_read_device.get(), has_await) {
        (false, _) if context.modules.load_module(context.tree, module_id)?.1.can_read_device() => {
            DeviceUse::Unread(read_module_digest(context, module_id)?)
        }
        (false, _) => DeviceUse::Never,
        (true, true) => DeviceUse::WithAwait,
        // A worker does not keep the writes of a discarded transaction.
        (true, false) if !has_effects => DeviceUse::WithoutAwait(Digest::default()),
        (true, false) => {
            // The SDK starts each key with the name of its field and a zero byte.
            let keys = context.state.service_states.iter_written_keys(&effects.storage);
            let fields = BTreeSet::from_iter(keys.filter_map(|key| key.split(|byte| *byte == 0).next()));
            let methods = BTreeSet::from_iter(effects.calls.iter().map(|call| call.payload.method.as_str()));
            DeviceUse::WithoutAwait(Digest::hash_value(Domain::IdempotentCall, &(fields, methods)))
        }
    })
}

/// Frees the key of an update that has just run, if it had no effect only because of its device.
pub(super) fn free_key_of_refused_device(
    context: &mut BlockContext,
    reference: &KeyReference,
    service: Service,
    call: &MethodCall,
) -> Result<(), ExecutionError> {
    let record_key = reference.build_record_key();
    if let Some(record) = read_record::<KeyRecord>(context.tree, &record_key)?
        && !record.has_effects
        && record.binding.device_use.is_read()
    {
        let trial = run_trial(context, service, call, reference.account, None)?;
        if trial.has_effects || trial.outcome.as_ref() != record.get_outcome() {
            context.tree.delete(&record_key);
        }
    }
    Ok(())
}

fn run_trial(
    context: &mut BlockContext,
    service: Service,
    MethodCall { service: name, method, argument }: &MethodCall,
    account: PublicKey,
    device: Option<PublicKey>,
) -> Result<Trial, ExecutionError> {
    context.charge_module_load(service.module_id)?;
    let (_, module) = context.modules.load_module(context.tree, service.module_id)?;
    let Some(method) = module.find_method(method.as_str()) else {
        return Ok(Trial { device_use: DeviceUse::Never, outcome: None, has_effects: false, calls: Vec::new() });
    };
    let caller = device.map_or(Caller::User(account), |device| Caller::Device { account, device: Box::new(device) });
    let mut slots = Slots::default();
    let mut transaction = TransactionState::new(name, service, &caller, argument, &mut slots);
    let (log_line_count, refused_call_count) =
        (context.output.logs.len(), context.output.statistics.refused_call_count);
    let Transaction { fuel_used, end } = context.run_guest(
        service.module_id,
        Entry::Method(method),
        context.limits.max_transaction_fuel,
        &mut transaction,
    )?;
    context.output.logs.truncate(log_line_count);
    context.output.statistics.refused_call_count = refused_call_count;
    context.charge_fuel(fuel_used + argument.len() as u64 * DATA_BYTE_FUEL);
    let effects = &transaction.effects;
    let (outcome, has_effects) = match end {
        End::Replied { value, is_error } => (Some(CallOutcome::Replied(value)), !is_error && !effects.is_empty()),
        End::Failed { reason, message } => (Some(build_failure(reason, false, message)), false),
        End::Suspended { .. } => (None, true),
    };
    let trial = Trial {
        device_use: classify_device_use(context, service.module_id, effects, has_effects, outcome.is_none())?,
        outcome,
        has_effects,
        calls: effects.calls.iter().map(|call| (call.service.clone(), call.payload.clone())).collect(),
    };
    context.discard_effects(transaction, 0);
    Ok(trial)
}
