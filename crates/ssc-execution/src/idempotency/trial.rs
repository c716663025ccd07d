//! A *trial* is the first transaction of an update with some signer, which is then discarded.

use ssc_runtime::{End, Entry, Transaction};
use ssc_types::{Bytes, CallOutcome, Caller, DeviceUse, Digest, MethodCall, PublicKey, ServiceName};

use super::classify_device_use;
use super::device::compute_effect_digest;
use super::trace::{KeyAliases, StorageTrace, contains_device};
use crate::ExecutionError;
use crate::context::BlockContext;
use crate::cost::DATA_BYTE_FUEL;
use crate::host::TransactionState;
use crate::invocation::Slots;
use crate::services::Service;
use crate::task::CallPayload;
use crate::transaction::build_failure;

/// The reads of a transaction from its first call of `get_device` on.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceReads {
    /// The calls of `get_device`.
    pub call_count: u32,
    /// The storage reads and scans whose key contains the device.
    pub lookup_count: u32,
    /// Those lookups that found an entry.
    pub hit_count: u32,
}

impl DeviceReads {
    #[inline]
    pub fn observe_storage_read(&mut self, caller: &Caller, key: &[u8], is_hit: bool) {
        if self.call_count > 0 && contains_device(caller, key) {
            self.lookup_count += 1;
            self.hit_count += u32::from(is_hit);
        }
    }
}

/// What a trial would have done.
pub(super) struct Trial {
    pub device_use: DeviceUse,
    pub reads: DeviceReads,
    pub trace: StorageTrace,
    /// The effect digest without the writes whose key contains the device.
    pub shared_effect_digest: Option<Digest>,
    /// `None` if it suspended.
    pub outcome: Option<CallOutcome>,
    /// Whether it replied with an `Err` or failed.
    pub is_error: bool,
    /// Empty unless it suspended.
    pub continuation: Bytes,
    pub has_effects: bool,
    /// Whether it has an effect beside writes whose key contains the device.
    has_shared_effects: bool,
    calls: Vec<(ServiceName, CallPayload)>,
}

impl Trial {
    /// Written values are not compared, because a service may record the device that it admits.
    pub fn has_same_result(&self, other: &Self) -> bool {
        (&self.outcome, self.has_shared_effects, &self.calls)
            == (&other.outcome, other.has_shared_effects, &other.calls)
    }
}

/// An update without its signer.
#[derive(Clone, Copy)]
pub(super) struct TrialUpdate<'a> {
    pub service: Service,
    pub call: &'a MethodCall,
    pub account: PublicKey,
}

impl TrialUpdate<'_> {
    /// Runs a trial as `device`, or else as the account key. The module must have the method.
    pub fn run_trial(self, context: &mut BlockContext, device: Option<PublicKey>) -> Result<Trial, ExecutionError> {
        self.run_aliased_trial(context, device, KeyAliases::new())
    }

    /// As [`Self::run_trial`], with the storage reads redirected by `aliases`.
    pub fn run_aliased_trial(
        self,
        context: &mut BlockContext,
        device: Option<PublicKey>,
        aliases: KeyAliases,
    ) -> Result<Trial, ExecutionError> {
        let Self { service, call: MethodCall { service: name, method, argument }, account } = self;
        context.charge_module_load(service.module_id)?;
        let (_, module) = context.modules.load_module(context.tree, service.module_id)?;
        let method = module.find_method(method.as_str()).expect("the caller has found the method");
        let caller =
            device.map_or(Caller::User(account), |device| Caller::Device { account, device: Box::new(device) });
        let mut slots = Slots::default();
        let mut transaction = TransactionState::new(name, service, &caller, argument, &mut slots);
        transaction.effects.storage_trace = Some(Box::new(StorageTrace::with_aliases(aliases)));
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
        let is_error = matches!(end, End::Replied { is_error: true, .. } | End::Failed { .. });
        let (outcome, has_effects, continuation) = match end {
            End::Replied { value, is_error } => {
                (Some(CallOutcome::Replied(value)), !is_error && !effects.is_empty(), Bytes::new())
            }
            End::Failed { reason, message } => (Some(build_failure(reason, false, message)), false, Bytes::new()),
            End::Suspended { continuation, .. } => (None, true, continuation),
        };
        let writes_only_device_keys = outcome.is_some()
            && effects.calls.is_empty()
            && effects.timers.is_empty()
            && effects.events.values.is_empty()
            && !effects.events.revokes_subscriptions
            && (context.state.service_states.iter_written_keys(&effects.storage))
                .all(|key| contains_device(&caller, key));
        let trial = Trial {
            has_shared_effects: has_effects && !writes_only_device_keys,
            device_use: classify_device_use(context, service.module_id, effects, has_effects, false)?,
            reads: effects.device_reads.get(),
            shared_effect_digest: compute_effect_digest(context, effects, has_effects, |key| {
                !contains_device(&caller, key)
            }),
            outcome,
            is_error,
            continuation,
            has_effects,
            calls: effects.calls.iter().map(|call| (call.service.clone(), call.payload.clone())).collect(),
            trace: *transaction.effects.storage_trace.take().unwrap_or_default(),
        };
        context.discard_effects(transaction, 0);
        Ok(trial)
    }
}
