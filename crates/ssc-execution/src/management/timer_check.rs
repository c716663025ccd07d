//! Finds the pending timers that the current module of a service can start and a new module cannot.

use std::collections::{BTreeMap, BTreeSet};

use ssc_runtime::{End, MethodKind};
use ssc_types::ServiceName;

use super::CommandResult;
use super::deployment_checks::{ModuleChange, find_method, list_methods, read_value_page, run_without_effects};
use crate::context::BlockContext;
use crate::keys::Table;
use crate::timers::MethodTimer;

/// The fuel with which an upgrade reads timers. It covers the default `max_service_timer_count`.
const SCAN_FUEL: u64 = 200_000_000;
/// The part of it after which only the first argument per method is decoded.
const DECODING_FUEL: u64 = 50_000_000;
/// The fuel limit for decoding an argument, per byte, after adding [`ARGUMENT_OVERHEAD_BYTES`].
const ARGUMENT_BYTE_FUEL: u64 = 500;
const ARGUMENT_OVERHEAD_BYTES: u64 = 200;
/// The start of the message with which a guest aborts if it cannot decode its argument.
const INVALID_ARGUMENT_PREFIX: &str = "invalid argument";
const MAX_REPORTED_METHOD_COUNT: usize = 8;

pub(super) fn list_timer_objections(context: &mut BlockContext, change: &ModuleChange) -> CommandResult<Vec<String>> {
    let &ModuleChange { name, service, module_id, .. } = change;
    let (start_fuel, end) = (context.output.statistics.fuel_used, Table::MethodTimer.build_key(&[service.id + 1]));
    let mut cursor = (service.timer_count > 0).then(|| Table::MethodTimer.build_key(&[service.id]));
    let (mut seen_methods, mut objections) = (BTreeSet::new(), BTreeMap::new());
    while let Some(page) = read_value_page(context, &mut cursor, &end)? {
        for (key, value) in page {
            let used_fuel = context.output.statistics.fuel_used - start_fuel;
            if used_fuel > SCAN_FUEL || objections.len() == MAX_REPORTED_METHOD_COUNT {
                return Ok(objections.into_values().chain(find_removed_method(context, change)?).collect());
            }
            let timer = MethodTimer::decode(&key, &value)?;
            if (seen_methods.insert(timer.method.clone()) || used_fuel < DECODING_FUEL)
                && !objections.contains_key(&timer.method)
                && let Some(cause) = find_start_error(context, name, module_id, &timer)?
                && find_start_error(context, name, service.module_id, &timer)?.is_none()
            {
                let objection = format!("a pending timer for `{}` could not run: {cause}", timer.method);
                objections.insert(timer.method, objection);
            }
        }
    }
    Ok(objections.into_values().collect())
}

fn find_removed_method(context: &mut BlockContext, change: &ModuleChange) -> CommandResult<Option<String>> {
    let (old, new) = (list_methods(context, change.service.module_id)?, list_methods(context, change.module_id)?);
    let removed = old.difference(&new).next();
    Ok(removed.map(|method| format!("the module lacks `{method}`, and the timers are too many to examine each")))
}

fn find_start_error(
    context: &mut BlockContext,
    name: &ServiceName,
    module_id: u64,
    timer: &MethodTimer,
) -> CommandResult<Option<String>> {
    let method = find_method(context, module_id, timer.method.as_str())?;
    let Some(method) = method.filter(|method| method.kind == MethodKind::Update) else {
        return Ok(Some("the module has no such update method".into()));
    };
    let fuel_limit = (timer.argument.len() as u64 + ARGUMENT_OVERHEAD_BYTES) * ARGUMENT_BYTE_FUEL;
    let fuel_limit = fuel_limit.min(context.limits.max_transaction_fuel);
    Ok(match run_without_effects(context, name, module_id, method, &timer.argument, fuel_limit)? {
        End::Failed { message, .. } if message.starts_with(INVALID_ARGUMENT_PREFIX) => Some(message),
        _ => None,
    })
}
