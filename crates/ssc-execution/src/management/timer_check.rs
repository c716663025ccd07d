//! Finds the pending timers and queued calls that the current module of a service can start and a new module may not.
//!
//! Each argument is decoded, unless the parameter types prove that the new module reads it. If the fuel for that is used
//! up, the upgrade is refused. For a request, [`super::timer_scan`] decodes the timers first, over several blocks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_runtime::MethodKind;
use ssc_types::{Bytes, MethodName, ServiceName, Timestamp};

use super::CommandResult;
use super::deployment_checks::{ModuleChange, find_method, list_methods, read_module_code, read_value_page};
use super::schema::TypeChange;
use super::signatures::{MethodChange, MethodComparison};
use crate::context::BlockContext;
use crate::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL};
use crate::keys::{Table, read_key_number};
use crate::moving::{count_arriving_calls, count_queued_calls};
use crate::services::Service;
use crate::task::Task;
use crate::timers::MethodTimer;
use crate::waits::TimerKey;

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

/// The timers whose arguments the new module is known to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedTimers {
    /// Each has a lower key than this one.
    pub end_key: TimerKey,
    /// Each has at most this sequence number. A later timer may be due before `end_key`.
    pub last_sequence: u64,
}

impl CheckedTimers {
    fn contains_key(&self, key: TimerKey) -> bool {
        key < self.end_key && key.sequence <= self.last_sequence
    }
}

fn parse_timer_key(method_key: &[u8]) -> TimerKey {
    TimerKey { due_time: Timestamp(read_key_number(method_key, 1)), sequence: read_key_number(method_key, 2) }
}

/// Advances `checked` over the timers that `module_id` reads, for about `step_fuel`. Returns whether the fuel has ended
/// that, and neither the last timer nor one with an objection.
pub(super) fn extend_checked_timers(
    context: &mut BlockContext,
    name: &ServiceName,
    service: &Service,
    module_id: u64,
    checked: &mut CheckedTimers,
    step_fuel: u64,
) -> CommandResult<bool> {
    let comparison = MethodComparison::new(context, name, service.module_id, module_id)?;
    let mut scan = ArgumentScan { validation_fuel: i64::MAX, ..ArgumentScan::new(context, comparison) };
    let max_fuel = context.output.statistics.fuel_used + step_fuel;
    let end = Table::MethodTimer.build_key(&[service.id + 1]);
    let mut cursor = Some(checked.end_key.build_method_key(service.id));
    while let Some(page) = read_value_page(context, &mut cursor, &end)? {
        for (key, value) in page {
            let timer = MethodTimer::decode(&key, &value)?;
            scan.examine_argument(context, "pending timer", timer.method, timer.argument)?;
            if !scan.objections.is_empty() {
                return Ok(false);
            }
            let key = parse_timer_key(&key);
            checked.end_key = TimerKey { sequence: key.sequence + 1, ..key };
            if context.output.statistics.fuel_used >= max_fuel {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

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
    let comparison = MethodComparison::new(context, name, service.module_id, module_id)?;
    let mut scan = ArgumentScan::new(context, comparison);
    if !(scan.examine_timers(context, change)? && scan.examine_calls(context, change)?) {
        scan.refuse_undecided_methods(context, change)?;
    }
    suspended_ids.into_iter().try_for_each(|id| scan.examine_suspended_module(context, id))?;
    Ok(scan.objections.into_values().take(MAX_REPORTED_METHOD_COUNT).collect())
}

impl<'a> ArgumentScan<'a> {
    fn new(context: &BlockContext, comparison: MethodComparison<'a>) -> Self {
        Self {
            comparison,
            max_fuel: context.output.statistics.fuel_used + SCAN_FUEL,
            reserve_fuel: MAX_ADDED_FUEL,
            validation_fuel: SCAN_FUEL as i64,
            last_arguments: BTreeMap::new(),
            objections: BTreeMap::new(),
        }
    }

    /// Returns whether the fuel has covered all timers.
    fn examine_timers(&mut self, context: &mut BlockContext, change: &ModuleChange) -> CommandResult<bool> {
        let [start, end] = [0, 1].map(|offset| Table::MethodTimer.build_key(&[change.service.id + offset]));
        // A scan ends at its objection, so that timer gets fuel before those that were set meanwhile.
        let mut scan_cursor = change.checked_timers.map(|checked| checked.end_key.build_method_key(change.service.id));
        if let Some((key, value)) = read_value_page(context, &mut scan_cursor, &end)?.into_iter().flatten().next() {
            let timer = MethodTimer::decode(&key, &value)?;
            self.examine_argument(context, "pending timer", timer.method, timer.argument)?;
        }
        let mut cursor = Some(start);
        while let Some(page) = read_value_page(context, &mut cursor, &end)? {
            for (key, value) in page {
                let timer = MethodTimer::decode(&key, &value)?;
                if !self.extend_budgets(context, &timer.argument) {
                    return Ok(false);
                }
                if !change.checked_timers.is_some_and(|checked| checked.contains_key(parse_timer_key(&key))) {
                    self.examine_argument(context, "pending timer", timer.method, timer.argument)?;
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
                if !self.extend_budgets(context, &call.payload.argument) {
                    return Ok(false);
                }
                self.examine_argument(context, "queued call", call.payload.method, call.payload.argument)?;
            }
        }
        Ok(count_arriving_calls(context, change.name)? == 0)
    }

    /// Adds the fuel of `argument` to both budgets. Returns `false` if the fuel is used up nevertheless.
    fn extend_budgets(&mut self, context: &BlockContext, argument: &[u8]) -> bool {
        let added_fuel = self.reserve_fuel.min(ARGUMENT_FUEL + argument.len() as u64 * ARGUMENT_BYTE_FUEL);
        self.reserve_fuel -= added_fuel;
        self.max_fuel += added_fuel;
        self.validation_fuel += VALIDATION_FUEL as i64;
        context.output.statistics.fuel_used <= self.max_fuel
    }

    fn examine_argument(
        &mut self,
        context: &mut BlockContext,
        kind: &str,
        method: MethodName,
        argument: Bytes,
    ) -> CommandResult<()> {
        if self.objections.contains_key(&method) || self.last_arguments.get(&method) == Some(&argument) {
            return Ok(());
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
        Ok(())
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
