//! Keeps a task from running with an argument that was encoded for an earlier module.
//!
//! **Invariant:** no method starts with an argument that its module would truncate or reinterpret.
//!
//! | The task | If it has a withdrawn member | If it was sent before an upgrade reinterpreted its method |
//! |---|---|---|
//! | A timer, or a call of the service itself | It runs on a [withdrawn module](super::withdrawn_modules). After an import, which has none, it fails | It has refused that upgrade |
//! | A request | It is rejected | It is rejected |
//! | A call of another service | It is rejected | In the queue, it has refused that upgrade. Its [fence](crate::moves::call_fences) rejects it later |

use std::collections::BTreeSet;

use ssc_types::{CallOutcome, Caller, MethodName, RejectionReason, ServiceName, StateError};
use ssc_value::schema::{StepBudget, find_rounded_float, find_withdrawn_member};

use super::access::read_metadata;
use super::schema::{InterfaceHistory, StorageFormats};
use super::type_cache::{load_cached_schema, load_interface_history};
use super::withdrawn_modules::select_own_module;
use super::write_metadata;
use crate::block::context::BlockContext;
use crate::moves::reject_earlier_argument;
use crate::resources::cost::SCHEMA_STEP_FUEL;
use crate::scheduler::task::Origin;
use crate::state::keys::{Table, build_record_error};
use crate::state::outcomes::build_rejection;
use crate::state::services::Service;

/// Returns the ID of the module on which the running task starts, or its rejection. `service` has [`Service::checks_arguments`].
#[cold]
pub fn check_task_argument(
    context: &mut BlockContext,
    (name, service): (&ServiceName, &Service),
    (origin, caller): (Origin, &Caller),
    (method, argument): (&MethodName, &[u8]),
) -> Result<Result<u64, CallOutcome>, StateError> {
    let is_own = matches!(caller, Caller::Service(caller) if caller == name);
    // An upgrade checks own work against the type of its writer. The history joins all earlier types, so it would reject more.
    let is_unchecked_own = origin == Origin::Timer && context.output.is_started_timer_unchecked;
    if is_own
        && let Some(selection) = select_own_module(context, (service, origin), (method, argument))?
        && !(is_unchecked_own && matches!(selection, Ok(module_id) if module_id == service.module_id))
    {
        return Ok(selection);
    }
    let (history, accepted_time) = (&load_interface_history(context, service)?, context.output.request_accepted_time);
    if let (Origin::Request(_), Some((time, methods))) = (origin, &history.last_reinterpretation) {
        // After a backward step of the block time, later requests have earlier times too.
        if context.state.scheduler.get_service_request_bytes(name) == 0 {
            remove_reinterpretation(context, service)?;
        }
        if accepted_time <= *time && methods.contains(method.as_str()) {
            return Ok(Err(reject_earlier_argument(name, method)));
        }
    }
    let (mut budget, mut mismatch) = (StepBudget::default(), None);
    if let Some(parameters) = history.parameters.find_type(method.as_str()).filter(|_| !is_own || is_unchecked_own) {
        mismatch = find_withdrawn_member(parameters, argument, &mut budget).unwrap_or_else(Some);
    }
    // The history has no width of a float, and only own work must not be rounded.
    if is_unchecked_own
        && mismatch.is_none()
        && let Some(schema) = load_cached_schema(context, service.module_id)?.get_interface()
        && let Some(method) = schema.find_method(method.as_str())
    {
        mismatch = find_rounded_float((schema, &method.parameters), argument, &mut budget).unwrap_or_else(Some);
    }
    context.charge_fuel(budget.get_step_count() * SCHEMA_STEP_FUEL);
    let Some(mismatch) = mismatch else { return Ok(Ok(service.module_id)) };
    let message = format!(
        "service {name} no longer reads all of the argument of `{method}`: {}; omit that member, or deploy a module that reads it",
        mismatch.describe_at("argument")
    );
    Ok(Err(build_rejection(RejectionReason::InvalidRequest, message)))
}

/// Removes the record of [`record_queued_requests`], whose requests have all started.
fn remove_reinterpretation(context: &mut BlockContext, service: &Service) -> Result<(), StateError> {
    let mut metadata = read_metadata(context.tree, service.id)?;
    let previous_bytes = metadata.measure_records();
    context.charge_fuel(previous_bytes as u64 * SCHEMA_STEP_FUEL);
    let formats = StorageFormats::decode(&metadata.formats).and_then(|mut formats| {
        formats.interface.last_reinterpretation = None;
        formats.encode()
    });
    metadata.formats = formats.map_err(|cause| build_record_error(&Table::Metadata.build_key(&[service.id]), cause))?;
    write_metadata(context, service, &metadata, previous_bytes);
    Ok(())
}

/// Records in `history` that the queued requests of `name` precede a reinterpretation of `methods`. `previous` is the history before it.
pub(super) fn record_queued_requests(
    context: &BlockContext,
    name: &ServiceName,
    (previous, history): (&InterfaceHistory, &mut InterfaceHistory),
    methods: &BTreeSet<String>,
) {
    let mut record = previous.last_reinterpretation.clone();
    if !methods.is_empty() {
        let earlier_methods = record.map(|(_, methods)| methods).unwrap_or_default();
        // No earlier block time exceeds the timer time.
        record = Some((context.state.clock.timer_time, methods | &earlier_methods));
    }
    history.last_reinterpretation = record.filter(|_| context.state.scheduler.get_service_request_bytes(name) > 0);
}
