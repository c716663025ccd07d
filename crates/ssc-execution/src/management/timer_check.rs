//! Finds the pending timers and queued calls that the current module of a service can start and a new module may not.
//!
//! Each argument is decoded, unless the parameter types prove that the new module reads it. If the fuel for that is used
//! up, the upgrade is refused.

use std::collections::BTreeMap;

use ssc_runtime::MethodKind;
use ssc_types::{Bytes, MethodName};

use super::CommandResult;
use super::deployment_checks::{ModuleChange, find_method, list_methods, read_module_code, read_value_page};
use super::schema::TypeChange;
use super::signatures::{MethodChange, MethodComparison};
use crate::context::BlockContext;
use crate::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL};
use crate::keys::Table;
use crate::moving::{count_arriving_calls, count_queued_calls};
use crate::task::Task;
use crate::timers::MethodTimer;

/// The fuel with which an upgrade reads and decodes arguments. Those of compatible types have a second budget of this size.
const SCAN_FUEL: u64 = 300_000_000;
/// What each timer or call adds to the budget of compatible types.
const VALIDATION_FUEL: u64 = 30_000;
/// What each timer or call, and each byte of its argument, adds to the other budget. It exceeds the cost of a derived decoder.
const ARGUMENT_FUEL: u64 = 200_000;
const ARGUMENT_BYTE_FUEL: u64 = 10_000;
/// The maximum sum of these additions, which bounds the duration of the block.
const MAX_ADDED_FUEL: u64 = 10_000_000_000;
const MAX_REPORTED_METHOD_COUNT: usize = 8;

struct ArgumentScan<'a> {
    comparison: MethodComparison<'a>,
    /// The fuel of the block at which the scan is abandoned.
    max_fuel: u64,
    /// The unused part of [`MAX_ADDED_FUEL`].
    reserve_fuel: u64,
    /// The remaining fuel for the arguments of compatible types.
    validation_fuel: i64,
    /// The argument of each method that was decoded last.
    last_arguments: BTreeMap<MethodName, Bytes>,
    objections: BTreeMap<MethodName, String>,
}

pub(super) fn list_timer_objections(context: &mut BlockContext, change: &ModuleChange) -> CommandResult<Vec<String>> {
    let &ModuleChange { name, service, module_id, .. } = change;
    let suspended_ids = change.list_suspended_modules(context);
    if service.timer_count + count_queued_calls(context, name)? == 0 && suspended_ids.is_empty() {
        return Ok(Vec::new());
    }
    let mut scan = ArgumentScan {
        comparison: MethodComparison::new(context, name, service.module_id, module_id)?,
        max_fuel: context.output.statistics.fuel_used + SCAN_FUEL,
        reserve_fuel: MAX_ADDED_FUEL,
        validation_fuel: SCAN_FUEL as i64,
        last_arguments: BTreeMap::new(),
        objections: BTreeMap::new(),
    };
    if !(scan.examine_timers(context, change)? && scan.examine_calls(context, change)?) {
        scan.refuse_undecided_methods(context, change)?;
    }
    suspended_ids.into_iter().try_for_each(|id| scan.examine_suspended_module(context, id))?;
    Ok(scan.objections.into_values().take(MAX_REPORTED_METHOD_COUNT).collect())
}

impl ArgumentScan<'_> {
    /// Returns whether the fuel has covered all timers.
    fn examine_timers(&mut self, context: &mut BlockContext, change: &ModuleChange) -> CommandResult<bool> {
        let [start, end] = [0, 1].map(|offset| Table::MethodTimer.build_key(&[change.service.id + offset]));
        let mut cursor = Some(start);
        while let Some(page) = read_value_page(context, &mut cursor, &end)? {
            for (key, value) in page {
                let timer = MethodTimer::decode(&key, &value)?;
                if !self.examine_argument(context, "pending timer", timer.method, timer.argument)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Returns whether it has covered all queued calls. It cannot read those that follow a handoff.
    fn examine_calls(&mut self, context: &mut BlockContext, change: &ModuleChange) -> CommandResult<bool> {
        for mut cursor in context.state.scheduler.open_call_cursors(change.name) {
            while let Some(Task::Call(call)) = cursor.read_task(context.tree)? {
                context.charge_fuel(STATE_ENTRY_FUEL + call.payload.argument.len() as u64 * DATA_BYTE_FUEL);
                if !self.examine_argument(context, "queued call", call.payload.method, call.payload.argument)? {
                    return Ok(false);
                }
            }
        }
        Ok(count_arriving_calls(context, change.name)? == 0)
    }

    /// Returns `false` without a result if the fuel is used up.
    fn examine_argument(
        &mut self,
        context: &mut BlockContext,
        kind: &str,
        method: MethodName,
        argument: Bytes,
    ) -> CommandResult<bool> {
        let added_fuel = self.reserve_fuel.min(ARGUMENT_FUEL + argument.len() as u64 * ARGUMENT_BYTE_FUEL);
        self.reserve_fuel -= added_fuel;
        self.max_fuel += added_fuel;
        self.validation_fuel += VALIDATION_FUEL as i64;
        if context.output.statistics.fuel_used > self.max_fuel {
            return Ok(false);
        }
        if self.objections.contains_key(&method) || self.last_arguments.get(&method) == Some(&argument) {
            return Ok(true);
        }
        let cause = match self.comparison.compare_method(context, &method)? {
            MethodChange::Unchanged => None,
            MethodChange::Incompatible(cause) => Some(cause),
            MethodChange::Parameters(TypeChange::Compatible) if self.validation_fuel <= 0 => None,
            MethodChange::Parameters(change) => {
                let start_fuel = context.output.statistics.fuel_used;
                let cause = self.comparison.find_argument_error(context, &method, &argument, change)?;
                if change == TypeChange::Compatible {
                    let fuel = context.output.statistics.fuel_used - start_fuel;
                    self.max_fuel += fuel;
                    self.validation_fuel -= fuel as i64;
                }
                self.last_arguments.insert(method.clone(), argument);
                cause
            }
        };
        if let Some(cause) = cause {
            let objection =
                format!("a {kind} for `{method}` could not run: {cause} (keep the signature until it has run)");
            self.objections.insert(method, objection);
        }
        Ok(true)
    }

    /// Objects to each method whose types do not prove that the arguments beyond the scan are read.
    fn refuse_undecided_methods(&mut self, context: &mut BlockContext, change: &ModuleChange) -> CommandResult<()> {
        for method in list_methods(context, change.service.module_id)? {
            let change = self.comparison.compare_method(context, &method)?;
            if ![MethodChange::Unchanged, MethodChange::Parameters(TypeChange::Compatible)].contains(&change) {
                let objection = format!(
                    "the parameters of `{method}` may have changed, and the arguments of the timers and queued calls \
                     are too large to decode each or are still moving (let them run first)"
                );
                self.objections.entry(method).or_insert(objection);
            }
        }
        Ok(())
    }

    /// Objects to each changed method for which an invocation that is suspended on `module_id` can set a timer.
    fn examine_suspended_module(&mut self, context: &mut BlockContext, module_id: u64) -> CommandResult<()> {
        let wasm = read_module_code(context, module_id)?;
        if !ssc_runtime::iter_import_names(&wasm).any(|name| matches!(name, "set_timer" | "set_named_timer")) {
            return Ok(());
        }
        for method in list_methods(context, module_id)? {
            if find_method(context, module_id, method.as_str())?.is_none_or(|found| found.kind != MethodKind::Update) {
                continue;
            }
            let cause = match self.comparison.compare_method(context, &method)? {
                MethodChange::Incompatible(cause) => cause,
                MethodChange::Parameters(TypeChange::Changed) => "its parameters have changed".into(),
                _ => continue,
            };
            let objection = format!(
                "a suspended invocation may still set a timer for `{method}`, and {cause} (pause the service until \
                 suspended_bytes is 0)"
            );
            self.objections.entry(method).or_insert(objection);
        }
        Ok(())
    }
}
