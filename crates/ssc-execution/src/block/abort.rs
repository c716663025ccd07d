//! Aborting a suspended invocation.
//!
//! Its open calls are not cancelled. Each keeps its slot and its credit until its one response arrives, which is then
//! discarded. Sleeps, waits for credit and reserved credits end at once.

use ssc_types::{CallOutcome, Caller, FailureReason, PublicKey, RejectionReason, ServiceName, StateError, StateWrite};

use crate::block::context::BlockContext;
use crate::block::error_reports::ErrorKind;
use crate::calls::invocation::CONTINUATION_HANDLE;
use crate::calls::invocation_table::build_blob_key;
use crate::guest::log_buffer::LogBuffer;
use crate::lifecycle::{SUCCESS, may_manage, reject_unauthorized};
use crate::resources::cost::{SLOT_FUEL, SUSPENSION_FUEL};
use crate::scheduler::task::{InvocationKey, Origin, RequestOrigin};
use crate::state::outcomes::{build_failure, build_rejection, reject_missing_service};

/// Completes the request in this block and not through the service's queue, which may be what is stuck.
pub fn accept_abort(
    context: &mut BlockContext,
    origin: &RequestOrigin,
    sender: &PublicKey,
    name: &ServiceName,
    invocation_id: u64,
) -> Result<(), StateError> {
    let outcome = if !may_manage(context, &Caller::User(*sender), name)? {
        reject_unauthorized(&Caller::User(*sender), name)
    } else if context.output.statistics.fuel_used >= context.limits.max_block_fuel {
        context.withdraw_request(origin);
        return Ok(());
    } else {
        abort_on_request(context, sender, name, invocation_id)?
    };
    context.complete_request(origin, outcome);
    Ok(())
}

fn abort_on_request(
    context: &mut BlockContext,
    sender: &PublicKey,
    name: &ServiceName,
    invocation_id: u64,
) -> Result<CallOutcome, StateError> {
    let Some(service) = context.state.services.find_service(context.tree, name)? else {
        return Ok(reject_missing_service(name));
    };
    let message = format!("invocation {invocation_id} of {name} was aborted by key {sender}");
    if !end_invocation(context, InvocationKey { service_id: service.id, invocation_id }, |_| message.clone())? {
        let message = format!("service {name} has no suspended invocation {invocation_id}");
        return Ok(build_rejection(RejectionReason::InvalidRequest, message));
    }
    let mut log = LogBuffer::default();
    log.push_line(message, true);
    let log_fuel = context.append_audit_log(service.id, log)?;
    context.charge_fuel(SUSPENSION_FUEL + log_fuel);
    Ok(SUCCESS)
}

/// Ends a suspended invocation of a deleted service with a failure.
pub fn abort_invocation(context: &mut BlockContext, key: InvocationKey) -> Result<(), StateError> {
    end_invocation(context, key, |name| format!("service {name} was deleted")).map(drop)
}

/// Ends an invocation with a failure and returns `true`, if it is suspended.
fn end_invocation(
    context: &mut BlockContext,
    key: InvocationKey,
    build_message: impl FnOnce(&ServiceName) -> String,
) -> Result<bool, StateError> {
    let Some(mut entry) = context.state.invocations.take_suspended(context.tree, key)? else { return Ok(false) };
    let invocation = &mut entry.invocation;
    let suspension = invocation.suspension.take().expect("it is suspended");
    if suspension.continuation.is_none() {
        context.tree.delete(&build_blob_key(key, CONTINUATION_HANDLE));
    }
    context.charge_fuel(invocation.slots.entries.len() as u64 * SLOT_FUEL);
    let last_handle = invocation.slots.last_handle;
    let timer_run = invocation.slots.get_timer_run().cloned();
    let sleep_change = context.settle_slots(key, &mut invocation.slots, last_handle, true);
    let name = &invocation.service;
    if let Some(mut service) = context.state.services.find_same_service(context.tree, name, key.service_id)? {
        service.timer_count = service.timer_count.strict_add_signed(sleep_change);
        context.state.services.set_service(name, Some(service));
    }
    if let Some(run) = timer_run {
        context.finish_timer_run(name, key.service_id, &run, true)?;
    }
    let message = build_message(name);
    if suspension.frame.origin == Origin::Timer {
        context.report_errors(name, key.service_id, ErrorKind::FailedTimer, message.clone(), 1);
    }
    context.remove_timer_sequence(suspension.frame.origin, key)?;
    let failure = build_failure(FailureReason::Aborted, true, message);
    context.state.invocations.put_entry(context.tree, key, entry);
    context.send_outcome(suspension.frame.origin, failure).map(|()| true)
}
