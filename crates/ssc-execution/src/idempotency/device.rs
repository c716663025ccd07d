//! Whether a device gets the outcome that is stored under a key of its account.
//!
//! A service refuses a device inside its methods, and a retry does not run them. So the retry of a device makes a
//! *trial*: it runs the first transaction of the method and discards it. If the trial reads the device, it is compared
//! with trials for the account key and for the first signer. Only a difference is a refusal, because the effects of the
//! first update may make the method fail for everybody.

use ssc_runtime::{End, Entry, Transaction};
use ssc_types::{CallOutcome, Caller, DeviceUse, FailureReason, MethodCall, PublicKey, ServiceName, StateWrite};

use super::{KeyRecord, KeyReference};
use crate::ExecutionError;
use crate::context::BlockContext;
use crate::cost::DATA_BYTE_FUEL;
use crate::host::TransactionState;
use crate::invocation::Slots;
use crate::keys::{Key, read_record};
use crate::services::Service;
use crate::task::CallPayload;
use crate::transaction::build_failure;

/// What a discarded transaction would have done.
#[derive(Default)]
struct Trial {
    has_read_device: bool,
    /// `None` if it suspended.
    outcome: Option<CallOutcome>,
    has_effects: bool,
    written_keys: Vec<Key>,
    calls: Vec<(ServiceName, CallPayload)>,
}

impl Trial {
    /// Returns whether the service treats the signer of this trial like that of `other`.
    fn is_treated_like(&self, other: &Self) -> bool {
        match (self.has_effects, other.has_effects) {
            (false, false) => self.outcome == other.outcome,
            (true, true) => {
                self.calls == other.calls && (self.outcome == other.outcome || self.written_keys == other.written_keys)
            }
            // A refusal may also have an effect, such as a record of the attempt.
            (true, false) | (false, true) => false,
        }
    }
}

/// Returns the outcome of a retry whose device does not get the stored one. It is no rejection, since the update ran.
pub fn build_withheld_outcome() -> CallOutcome {
    let message = "an update with this idempotency key has run, but the service does not admit this device to its \
                   outcome; send it again with the account key";
    build_failure(FailureReason::Aborted, true, message.into())
}

impl BlockContext<'_> {
    /// Returns whether a retry that `device` has signed, or else the account key, gets the outcome of `record`.
    pub(super) fn may_receive_outcome(
        &mut self,
        service: Service,
        call: &MethodCall,
        account: PublicKey,
        device: Option<PublicKey>,
        record: &KeyRecord,
    ) -> Result<bool, ExecutionError> {
        if device.is_none() {
            return Ok(true);
        }
        // Where trials cannot tell, only the device that has sent the first update gets its outcome.
        let (first_device, first_use) = (record.binding.device, record.binding.device_use);
        let is_first_signer = device == first_device;
        let trial = self.run_trial(service, call, account, device)?;
        if !trial.has_read_device {
            return Ok(is_first_signer || first_use == DeviceUse::Never);
        }
        if trial.outcome.is_some() && trial.outcome.as_ref() == record.get_outcome() {
            return Ok(true);
        }
        if is_first_signer {
            return Ok(trial.has_effects || trial.is_treated_like(&self.run_trial(service, call, account, None)?));
        }
        Ok(first_use != DeviceUse::AfterAwait
            && trial.is_treated_like(&self.run_trial(service, call, account, None)?)
            && (trial.has_effects
                || first_device.is_none()
                || trial.is_treated_like(&self.run_trial(service, call, account, first_device)?)))
    }

    /// Frees the key of an update that has just run, if it had no effect only because of its device.
    pub(super) fn free_key_of_refused_device(
        &mut self,
        reference: &KeyReference,
        service: Service,
        call: &MethodCall,
    ) -> Result<(), ExecutionError> {
        let record_key = reference.build_record_key();
        if let Some(record) = read_record::<KeyRecord>(self.tree, &record_key)?
            && !record.has_effects
            && record.binding.device_use != DeviceUse::Never
        {
            let trial = self.run_trial(service, call, reference.account, None)?;
            if trial.has_effects || trial.outcome.as_ref() != record.get_outcome() {
                self.tree.delete(&record_key);
            }
        }
        Ok(())
    }

    fn run_trial(
        &mut self,
        service: Service,
        MethodCall { service: name, method, argument }: &MethodCall,
        account: PublicKey,
        device: Option<PublicKey>,
    ) -> Result<Trial, ExecutionError> {
        self.charge_module_load(service.module_id)?;
        let (_, module) = self.modules.load_module(self.tree, service.module_id)?;
        let Some(method) = module.find_method(method.as_str()) else { return Ok(Trial::default()) };
        let caller =
            device.map_or(Caller::User(account), |device| Caller::Device { account, device: Box::new(device) });
        let mut slots = Slots::default();
        let mut transaction = TransactionState::new(name, service, &caller, argument, &mut slots);
        let (log_line_count, refused_call_count) = (self.output.logs.len(), self.output.statistics.refused_call_count);
        let Transaction { fuel_used, end } = self.run_guest(
            service.module_id,
            Entry::Method(method),
            self.limits.max_transaction_fuel,
            &mut transaction,
        )?;
        self.output.logs.truncate(log_line_count);
        self.output.statistics.refused_call_count = refused_call_count;
        self.charge_fuel(fuel_used + argument.len() as u64 * DATA_BYTE_FUEL);
        let effects = &transaction.effects;
        let (outcome, has_effects) = match end {
            End::Replied { value, is_error } => (Some(CallOutcome::Replied(value)), !is_error && !effects.is_empty()),
            End::Failed { reason, message } => (Some(build_failure(reason, false, message)), false),
            End::Suspended { .. } => (None, true),
        };
        let trial = Trial {
            has_read_device: effects.has_read_device.get(),
            outcome,
            has_effects,
            written_keys: self.state.service_states.list_written_keys(&effects.storage),
            calls: effects.calls.iter().map(|call| (call.service.clone(), call.payload.clone())).collect(),
        };
        self.discard_effects(transaction, 0);
        Ok(trial)
    }
}
