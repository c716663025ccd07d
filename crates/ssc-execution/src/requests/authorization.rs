//! The authorization hook. A service states whom it admits, and the group never infers it.
//!
//! The hook precedes every new update, query and subscription of a client, on the state on which that request runs. Calls of
//! services, timers, resumptions, resent requests and lookups do not run it.

use ssc_runtime::{DevicePolicy, End, Entry};
use ssc_store::count_disk_waits;
use ssc_types::{
    CallOutcome, Caller, Failure, FailureReason, MethodCall, RejectionReason, RequestOutcome, ServiceName,
    UnknownReason,
};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::calls::invocation::Slots;
use crate::guest::host::TransactionState;
use crate::scheduler::task::RequestOrigin;
use crate::state::outcomes::build_rejection;
use crate::state::services::Service;

/// CBOR `true`.
const ADMITTING_REPLY: &[u8] = &[0xf5];
/// Keeps the record of a refused request small.
const MAX_REASON_CHAR_COUNT: usize = 200;

/// Stands for [`UnknownReason::OutcomeWithheld`] in request records and relays. A real `OutcomeUnknown` has `has_committed`.
pub const WITHHELD_OUTCOME: CallOutcome = CallOutcome::Failed(Failure {
    reason: FailureReason::OutcomeUnknown,
    has_committed: false,
    message: String::new(),
});

/// What a service states about an update.
pub enum Decision {
    Admitted,
    /// The update gets this rejection, unless its idempotency key exists.
    Refused(CallOutcome),
    /// See [`DevicePolicy::Undeclared`]. The update may run, but a device gets no stored outcome.
    Undeclared,
}

/// Returns what the group certifies for a request that has completed with `outcome`.
pub fn build_request_outcome(outcome: CallOutcome) -> RequestOutcome {
    if outcome == WITHHELD_OUTCOME {
        return RequestOutcome::Unknown(UnknownReason::OutcomeWithheld);
    }
    RequestOutcome::Completed(outcome)
}

/// Returns the rejection of a request to `name` whose hook has ended with `end`, unless that admits it.
pub fn find_refusal(name: &ServiceName, end: &End) -> Option<CallOutcome> {
    let reason = match end {
        End::Replied { value, is_error: false } if value == ADMITTING_REPLY => return None,
        End::Replied { value, is_error: true } => String::from_utf8_lossy(value),
        End::Failed { message, .. } => format!("its authorization hook failed: {message}").into(),
        End::Replied { .. } | End::Suspended { .. } | End::TailCall { .. } => "".into(),
    };
    let mut message = format!("service {name} does not admit the request{}", if reason.is_empty() { "" } else { ": " });
    message.extend(reason.chars().take(MAX_REASON_CHAR_COUNT));
    Some(build_rejection(RejectionReason::NotAuthorized, message))
}

/// Returns the decision of `service` about the update `origin`, which is the running task.
pub fn authorize_update(
    context: &mut BlockContext,
    service: Service,
    origin: &RequestOrigin,
    caller: &Caller,
    call: &MethodCall,
) -> Result<Decision, ExecutionError> {
    context.charge_module_load(service.module_id)?;
    match context.modules.load_module(context.tree, service.module_id)?.1.get_device_policy() {
        DevicePolicy::Unrestricted => {
            if let Caller::Device { .. } = caller {
                context.state.requests.delegated_updates.share_outcome(origin);
            }
            Ok(Decision::Admitted)
        }
        DevicePolicy::Undeclared => Ok(Decision::Undeclared),
        DevicePolicy::Hook => {
            Ok(run_update_hook(context, service, caller, call)?.map_or(Decision::Admitted, Decision::Refused))
        }
    }
}

/// Runs the hook, or adopts the admission that a worker has found. Returns the rejection if it refuses `call`.
fn run_update_hook(
    context: &mut BlockContext,
    service: Service,
    caller: &Caller,
    call: &MethodCall,
) -> Result<Option<CallOutcome>, ExecutionError> {
    context.state.service_states.activate_service(context.tree, service.id)?;
    let mut slots = Slots::default();
    let mut transaction = TransactionState::new(&call.service, service, caller, &call.argument, &mut slots);
    let speculation = context.state.service_states.get_speculation();
    if let Some(cost) = speculation.and_then(|speculation| speculation.get_admission_cost(service.module_id)) {
        transaction.requested_method = Some(&call.method);
        let code = (service.module_id, Entry::Authorize, context.limits.max_query_fuel);
        if context.output.is_reuse_checked
            && let Some(exact) = context.describe_exact_run(code, &transaction)
        {
            let expected = (find_refusal(&call.service, &exact.run.end), exact.has_log, exact.run.cost);
            assert_eq!((None, false, cost), expected, "a worker and an exact run differ in a hook of {}", call.service);
        }
        context.charge_run((&call.service, service.id), cost, 0);
        return Ok(None);
    }
    let (result, wait_count) =
        count_disk_waits(|| context.run_hook(&call.method, context.limits.max_query_fuel, &mut transaction));
    let result = result?;
    let log_fuel = context.append_read_log(service.id, transaction.effects.log, &result.end)?;
    context.charge_fuel(log_fuel);
    context.charge_run((&call.service, service.id), result.cost, wait_count);
    Ok(find_refusal(&call.service, &result.end))
}
