//! The modules that an undo has withdrawn while their invocations were suspended.
//!
//! Those invocations can still send *own work*: timers, and calls to their own service. Own work is acknowledged, so it is never
//! rejected or truncated. If the deployed module would lose a part of it, it runs on the withdrawn module that reads it. A call
//! also runs on the withdrawn module of its caller if that would misread the reply of another one.
//!
//! **Invariant:** a withdrawn module is compatible with the storage of the deployed one, like a suspended one. An upgrade keeps it
//! only if it is still suspended, and first checks that the new module reads all pending own work whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ssc_types::{CallOutcome, Digest, Domain, FieldFormat, MethodName, RejectionReason, StateError};
use ssc_value::schema::{Mismatch, Schema, StepBudget, ValueSource, check_argument};

use super::access::read_metadata;
use super::schema::{InterfaceHistory, ModuleSchema, StorageFormats};
use super::type_cache::{load_cached_schema, load_interface_history};
use super::upgrade::find_reply_change;
use crate::block::context::BlockContext;
use crate::resources::cost::{SCHEMA_STEP_FUEL, STATE_ENTRY_FUEL};
use crate::scheduler::task::Origin;
use crate::scheduler::timers::MethodTimer;
use crate::state::keys::{Table, build_record_error, scan_records};
use crate::state::outcomes::build_rejection;
use crate::state::services::Service;

/// From this count on, an export marks whole methods instead of the arguments of timers.
const MAX_UNCHECKED_TIMER_COUNT: usize = 256;

/// Returns the hash in [`InterfaceHistory::unchecked_methods`].
fn hash_timer(timer: &MethodTimer) -> u64 {
    let digest = Digest::hash_value(Domain::Module, &(&timer.name, &timer.argument));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

/// Returns whether the `history` of an export lists its `timer` as unchecked.
pub(super) fn is_unchecked_timer(history: &InterfaceHistory, timer: &MethodTimer) -> bool {
    let contains_hash = |hash| history.unchecked_methods.contains(&(timer.method.as_str().to_owned(), hash));
    !history.unchecked_methods.is_empty() && (contains_hash(None) || contains_hash(Some(hash_timer(timer))))
}

/// Returns `formats` with the ID that `module_ids` has for each of their withdrawn modules.
pub(super) fn renumber_withdrawn_modules(
    formats: &[FieldFormat],
    module_ids: &BTreeMap<u64, u64>,
) -> Result<Vec<FieldFormat>, String> {
    let mut formats = StorageFormats::decode(formats)?;
    formats.interface.withdrawn_modules.iter_mut().for_each(|module| module.module_id = module_ids[&module.module_id]);
    formats.encode()
}

/// Returns the formats of `service` without its withdrawn modules, whose IDs are valid only in this group. They end with
/// [`FieldFormat::ARGUMENT_CHECK_MARKER`] if they restrict arguments.
pub(super) fn read_exported_formats(
    context: &mut BlockContext,
    service: &Service,
) -> Result<Vec<FieldFormat>, StateError> {
    let stored = read_metadata(context.tree, service.id)?.formats;
    let history = load_interface_history(context, service)?;
    if !history.restricts_arguments() {
        return Ok(stored);
    }
    let build_error = |cause| build_record_error(&Table::Metadata.build_key(&[service.id]), cause);
    // Protocol version 4 can have imported malformed ones.
    let Ok(mut formats) = StorageFormats::decode(&stored) else { return Ok(stored) };
    let mut unchecked = BTreeSet::new();
    if !history.withdrawn_modules.is_empty() || !history.unchecked_methods.is_empty() {
        scan_timers(context, service, |timer, is_withdrawn| {
            if is_withdrawn || timer.is_unchecked {
                unchecked.insert((timer.method.as_str().to_owned(), Some(hash_timer(&timer))));
            }
            true
        })?;
    }
    if unchecked.len() >= MAX_UNCHECKED_TIMER_COUNT {
        unchecked = unchecked.into_iter().map(|(method, _)| (method, None)).collect();
    }
    formats.interface.withdrawn_modules.clear();
    formats.interface.unchecked_methods = unchecked;
    let marker = formats.interface.restricts_arguments().then_some(FieldFormat::ARGUMENT_CHECK_MARKER);
    Ok(formats.encode().map_err(build_error)?.into_iter().chain(marker).collect())
}

pub(super) fn load_withdrawn_schemas(
    context: &mut BlockContext,
    service: &Service,
) -> Result<Vec<Arc<ModuleSchema>>, StateError> {
    let history = load_interface_history(context, service)?;
    history.withdrawn_modules.iter().map(|module| load_cached_schema(context, module.module_id)).collect()
}

/// Returns whether `schema` has `method`, and decodes `argument` from a service. The error is an exceeded `budget`.
pub(super) fn accepts_argument(
    schema: &Schema,
    (method, argument): (&MethodName, &[u8]),
    budget: &mut StepBudget,
) -> Result<bool, Mismatch> {
    let is_accepted = schema.find_method(method.as_str()).is_some_and(|method| {
        check_argument(schema, &method.parameters, None, argument, ValueSource::Service, budget).is_ok()
    });
    budget.take_steps(schema.methods.len()).map(|()| is_accepted)
}

/// Checks that `new` reads all of `argument` that `old` does, and as the same value. The error is a complete clause.
pub(super) fn check_whole_argument(
    old: Option<&Schema>,
    new: &Schema,
    (method, argument): (&MethodName, &[u8]),
    budget: &mut StepBudget,
) -> Result<(), String> {
    let replaced = old.and_then(|schema| Some((schema, &*schema.find_method(method.as_str())?.parameters)));
    let method = new.find_method(method.as_str()).ok_or("the module has no such method")?;
    let result = check_argument(new, &method.parameters, replaced, argument, ValueSource::Closed, budget);
    result.and_then(|()| budget.take_steps(new.methods.len())).map_err(|mismatch| mismatch.describe_at("argument"))
}

/// Returns the index among `withdrawn` of the module that runs the own `work`, or `None` for the `deployed` one.
pub(super) fn select_withdrawn_module(
    deployed: &ModuleSchema,
    withdrawn: &[Arc<ModuleSchema>],
    work: (&MethodName, &[u8]),
    budget: &mut StepBudget,
) -> Option<usize> {
    let (mut selected_schema, mut selected_index) = (deployed.get_interface()?, None);
    for (index, schema) in
        withdrawn.iter().enumerate().filter_map(|(index, module)| Some((index, module.get_interface()?)))
    {
        // Without a decision, the work stays on a module that may have sent it.
        if accepts_argument(schema, work, budget) != Ok(false)
            && check_whole_argument(Some(schema), selected_schema, work, budget).is_err()
        {
            (selected_schema, selected_index) = (schema, Some(index));
        }
    }
    selected_index
}

/// Returns whether `caller` may misread the reply of `method` from `callee`.
pub(super) fn may_misread_reply(
    caller: &ModuleSchema,
    callee: &ModuleSchema,
    method: &MethodName,
    budget: &mut StepBudget,
) -> bool {
    let [Some(expected), Some(written)] = [caller, callee].map(|module| {
        let schema = module.get_interface()?;
        Some(schema.get_type(schema.find_method(method.as_str())?.reply))
    }) else {
        return false;
    };
    !matches!(find_reply_change(written, expected, budget), Ok(None))
}

/// Returns the ID of the module on which the own `work` of `service` runs, or `None` if no withdrawn module lists its method.
///
/// A call that a move has forwarded no longer identifies its caller. It is rejected if a suspended module may misread its reply.
pub(super) fn select_own_module(
    context: &mut BlockContext,
    (service, origin): (&Service, Origin),
    work @ (method, _): (&MethodName, &[u8]),
) -> Result<Option<Result<u64, CallOutcome>>, StateError> {
    let modules = &load_interface_history(context, service)?.withdrawn_modules;
    if !modules.iter().any(|module| module.methods.contains(method.as_str())) {
        return Ok(None);
    }
    let (deployed, mut budget) = (load_cached_schema(context, service.module_id)?, StepBudget::default());
    let withdrawn = load_withdrawn_schemas(context, service)?;
    let index = select_withdrawn_module(&deployed, &withdrawn, work, &mut budget);
    let (callee_id, callee) =
        index.map_or((service.module_id, &deployed), |index| (modules[index].module_id, &withdrawn[index]));
    let (caller_ids, is_forwarded) = match origin {
        Origin::Call(call) if !call.is_one_way && (call.is_relay() || call.group != context.group) => {
            (Vec::from_iter(context.state.invocations.iter_suspended_modules(service.id)), true)
        }
        Origin::Call(call) if !call.is_one_way => {
            let invocation = context.state.invocations.find_partial_invocation(context.tree, call.invocation)?;
            (Vec::from_iter(invocation.and_then(|caller| Some(caller.suspension.as_ref()?.frame.module_id))), false)
        }
        _ => (Vec::new(), false),
    };
    let misreading_caller = modules.iter().zip(&withdrawn).find(|(module, caller)| {
        caller_ids.contains(&module.module_id) && may_misread_reply(caller, callee, method, &mut budget)
    });
    context.charge_fuel(budget.get_step_count() * SCHEMA_STEP_FUEL);
    if is_forwarded && misreading_caller.is_some() {
        let message = format!(
            "the service has moved while its call to `{method}` was queued, and an undone module expects another reply; send it again"
        );
        return Ok(Some(Err(build_rejection(RejectionReason::Conflict, message))));
    }
    Ok(Some(Ok(misreading_caller.map_or(callee_id, |(module, _)| module.module_id))))
}

/// Returns the method of a timer of `service` that runs on a withdrawn module.
pub(super) fn find_withdrawn_timer(
    context: &mut BlockContext,
    service: &Service,
) -> Result<Option<MethodName>, StateError> {
    let mut method = None;
    if !load_interface_history(context, service)?.withdrawn_modules.is_empty() {
        scan_timers(context, service, |timer, is_withdrawn| {
            method = is_withdrawn.then_some(timer.method);
            !is_withdrawn
        })?;
    }
    Ok(method)
}

/// Calls `visit_timer` with each timer of `service` and whether it runs on a withdrawn module, until it returns `false`.
fn scan_timers(
    context: &mut BlockContext,
    service: &Service,
    mut visit_timer: impl FnMut(MethodTimer, bool) -> bool,
) -> Result<(), StateError> {
    let modules = &load_interface_history(context, service)?.withdrawn_modules;
    let (deployed, withdrawn) =
        (load_cached_schema(context, service.module_id)?, load_withdrawn_schemas(context, service)?);
    let ([start, end], mut fuel) = ([0, 1].map(|offset| Table::MethodTimer.build_key(&[service.id + offset])), 0);
    // One budget bounds the work for all timers.
    let mut budget = StepBudget::default();
    scan_records(context.tree, &start, &end, |key, value| {
        let timer = MethodTimer::decode(key, value)?;
        fuel += STATE_ENTRY_FUEL + value.len() as u64;
        let is_withdrawn = modules.iter().any(|module| module.methods.contains(timer.method.as_str()))
            && select_withdrawn_module(&deployed, &withdrawn, (&timer.method, &timer.argument), &mut budget).is_some();
        Ok(visit_timer(timer, is_withdrawn))
    })?;
    context.charge_fuel(fuel + budget.get_step_count() * SCHEMA_STEP_FUEL);
    Ok(())
}
