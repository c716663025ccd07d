//! Prepares the replacement of a service's module: [`plan`] decides, [`scan`] checks the data, and the *drain* waits for the
//! invocations that cannot run beside the new module. None of that fails an invocation, and only [`reencoding`] runs guest code.

mod checks;
mod hidden_types;
mod interface;
mod pending;
mod plan;
mod reencoding;
mod review;
mod scan;

use std::collections::BTreeSet;

use serde::Deserialize;
use ssc_types::{
    CallOutcome, DEFAULT_DRAIN_TIMEOUT_MS, Digest, Domain, FieldFormat, MethodName, RejectionReason, ServiceName,
    Upgrade,
};
use ssc_value::schema::{Mismatch, StepBudget};

use self::checks::ModulePair;
pub(super) use self::interface::find_reply_change;
use self::interface::{plan_interface, propagate_parameters};
pub use self::pending::{
    PendingUpgrade, PendingUpgrades, check_timer_during_upgrade, check_transaction_during_upgrade,
    discard_pending_upgrade, end_pending_upgrade, run_task_during_upgrade,
};
pub(super) use self::plan::{LiveModule, ModuleChange, UpgradePlan};
use self::plan::{ScanFindings, plan_upgrade};
use self::reencoding::check_encoded_items;
use self::review::Review;
use self::scan::{Scan, ScanFuel, build_field_range};
use super::access::read_metadata;
use super::argument_check::record_queued_requests;
use super::deployment::Deployment;
use super::deployment_checks::{check_upgrade_options, list_methods, read_module_code};
use super::schema::{
    InterfaceHistory, ModuleSchema, StorageFormats, WithdrawnModule, load_replaced_schema, load_schema,
};
use super::withdrawn_modules::load_withdrawn_schemas;
use super::{CommandError, CommandResult, SUCCESS, acquire_module, build_command_error};
use crate::block::context::BlockContext;
use crate::resources::cost::{SCHEMA_STEP_FUEL, STATE_ENTRY_FUEL, SUSPENSION_FUEL};
use crate::scheduler::task::InvocationKey;
use crate::state::erasure::has_live_row;
use crate::state::keys::{Table, read_key_number, scan_records};
use crate::state::outcomes::build_rejection;
use crate::state::services::Service;

/// One step of a scan uses `max_block_fuel` divided by this, plus one entry.
const SCAN_FUEL_DIVISOR: u64 = 16;
/// The refusal of a drain names this many invocations among the oldest [`MAX_SEARCHED_INVOCATION_COUNT`].
const MAX_NAMED_INVOCATION_COUNT: usize = 4;
const MAX_SEARCHED_INVOCATION_COUNT: usize = 256;

/// An upgrade of `service` to the other module `module_id`.
#[derive(Clone, Copy)]
pub(super) struct UpgradeCommand<'a> {
    pub deployment: &'a Deployment<'a>,
    pub upgrade: &'a Upgrade,
    pub service: Service,
    pub module_id: u64,
}

impl UpgradeCommand<'_> {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value(Domain::Module, &(self.upgrade, self.deployment.is_forced, self.deployment.is_undo))
    }
}

/// The records of a service once its module is replaced.
pub(super) struct PreparedUpgrade {
    pub formats: Vec<FieldFormat>,
    pub reinterpreted_methods: BTreeSet<String>,
    /// See [`Service::checks_arguments`].
    pub checks_arguments: bool,
}

impl PreparedUpgrade {
    /// `previous` is the history of the replaced module.
    fn new(
        context: &BlockContext,
        (name, previous): (&ServiceName, &InterfaceHistory),
        mut formats: StorageFormats,
        withdrawn_modules: Vec<WithdrawnModule>,
        reinterpreted_methods: BTreeSet<String>,
    ) -> CommandResult<Self> {
        record_queued_requests(context, name, (previous, &mut formats.interface), &reinterpreted_methods);
        formats.interface.withdrawn_modules = withdrawn_modules;
        if formats.interface.unchecked_methods.is_empty() {
            formats.interface.unchecked_methods.clone_from(&previous.unchecked_methods);
        }
        let checks_arguments = formats.interface.restricts_arguments();
        Ok(Self { formats: formats.encode().map_err(refuse_schema)?, reinterpreted_methods, checks_arguments })
    }
}

/// Returns the records of the service that an import with `module_id` and `formats` creates, in place of the service `replaced`.
pub(super) fn prepare_import(
    context: &mut BlockContext,
    (name, replaced): (&ServiceName, Option<Service>),
    module_id: u64,
    formats: &[FieldFormat],
) -> CommandResult<PreparedUpgrade> {
    let mut formats = StorageFormats::decode(formats).map_err(refuse_schema)?;
    let (mut previous, mut reinterpreted_methods) = Default::default();
    if let Some(replaced) = replaced
        && let new_module @ ModuleSchema { declared: Some(new), .. } = &load_schema(context, module_id)?
        && let Some(old) = load_replaced_schema(context, name, replaced.module_id, new_module)?.get_interface()
    {
        previous =
            InterfaceHistory::decode(&read_metadata(context.tree, replaced.id)?.formats).map_err(refuse_schema)?;
        (reinterpreted_methods, formats.interface.parameters) = run_schema_check(context, |budget| {
            let plan = plan_interface((old, &previous), new, false, budget)?;
            let earlier = [(new, &plan.history.parameters), (new, &formats.interface.parameters)];
            Ok((plan.reinterpreted_methods, propagate_parameters(&earlier, new, budget)?))
        })?;
    }
    PreparedUpgrade::new(context, (name, &previous), formats, Vec::new(), reinterpreted_methods)
}

/// Runs one step of `command`. Returns the new records of the service if its module can be replaced now. Otherwise the upgrade is
/// pending, and the caller must queue the command again.
pub(super) fn prepare_upgrade(
    context: &mut BlockContext,
    command: UpgradeCommand,
    formats: &[FieldFormat],
) -> CommandResult<Option<PreparedUpgrade>> {
    let (name, command_digest) = (command.deployment.name, command.compute_digest());
    let earlier = context.state.upgrades.take_upgrade(name, command_digest);
    let is_first_step = earlier.is_none();
    let mut pending = earlier.unwrap_or_else(|| PendingUpgrade {
        command_digest,
        service_id: command.service.id,
        module_id: command.module_id,
        scan: Scan::default(),
        drain_deadline: None,
        awaited_module_ids: Vec::new(),
        held_methods: BTreeSet::new(),
        held_callers: Some(BTreeSet::new()),
    });
    let result = run_step(context, command, formats, &mut pending, is_first_step);
    if is_first_step {
        if !matches!(result, Ok(None)) {
            return result;
        }
        end_pending_upgrade(context, name, reject_superseded_upgrade(name))?;
        acquire_module(context, command.module_id)?;
    }
    if let ssc_types::Caller::Service(caller) = &command.deployment.caller {
        pending.hold_caller(caller);
    }
    if !pending.held_methods.is_empty() {
        context.state.scheduler.hold_released_tasks(name);
    }
    context.state.upgrades.put_upgrade(name, pending);
    result
}

/// Ends the pending upgrade of `name` after the command with `command_digest` has taken effect.
pub(super) fn finish_upgrade(
    context: &mut BlockContext,
    name: &ServiceName,
    command_digest: Digest,
) -> CommandResult<()> {
    let is_same = context.state.upgrades.has_command(name, command_digest);
    Ok(end_pending_upgrade(context, name, if is_same { SUCCESS } else { reject_superseded_upgrade(name) })?)
}

pub(super) fn reject_superseded_upgrade(name: &ServiceName) -> CallOutcome {
    let message = format!("a later command has deployed or deleted {name} while this upgrade was pending");
    build_rejection(RejectionReason::Conflict, message)
}

fn refuse_schema(cause: impl ToString) -> CommandError {
    build_command_error(RejectionReason::IncompatibleSchema, cause.to_string())
}

fn compute_plan(context: &mut BlockContext, change: ModuleChange) -> CommandResult<UpgradePlan> {
    run_schema_check(context, |budget| plan_upgrade(change, budget))
}

/// Runs and charges `check`, whose error is an exceeded budget.
fn run_schema_check<T>(
    context: &mut BlockContext,
    check: impl FnOnce(&mut StepBudget) -> Result<T, Mismatch>,
) -> CommandResult<T> {
    let mut budget = StepBudget::default();
    let result = check(&mut budget);
    context.charge_fuel(budget.get_step_count() * SCHEMA_STEP_FUEL);
    result.map_err(|mismatch| refuse_schema(format_args!("the schema of the module {}", mismatch.problem)))
}

fn run_step(
    context: &mut BlockContext,
    command: UpgradeCommand,
    formats: &[FieldFormat],
    pending: &mut PendingUpgrade,
    is_first_step: bool,
) -> CommandResult<Option<PreparedUpgrade>> {
    let UpgradeCommand { deployment: &Deployment { name, is_forced, is_undo, .. }, upgrade, service, .. } = command;
    let new = &load_schema(context, command.module_id)?;
    let (module_ids, live_modules) = load_live_modules(context, name, &service, new)?;
    let deployed = &live_modules[0].schema;
    let mut formats = StorageFormats::decode(formats).map_err(refuse_schema)?;
    formats.key_layouts.extend(deployed.key_layouts.clone());
    let mut nonempty_prefixes = BTreeSet::new();
    for prefix in BTreeSet::from_iter(formats.key_layouts.keys().chain(new.key_layouts.keys())) {
        context.charge_fuel(STATE_ENTRY_FUEL);
        nonempty_prefixes.extend(
            has_live_row(context.tree, service.id, build_field_range(service.id, prefix))?.then(|| prefix.clone()),
        );
    }
    let change = ModuleChange {
        live_modules: &live_modules,
        new,
        formats: &formats,
        nonempty_prefixes: &nonempty_prefixes,
        has_retained_events: service.events.usage.get_bytes() > 0,
        unchecked_fields: &upgrade.unchecked_fields,
        is_forced,
        is_undo,
        findings: &ScanFindings::default(),
    };
    let mut plan = None;
    if is_first_step {
        let plan = plan.insert(compute_plan(context, change)?);
        check_upgrade_options(context, command, change, plan, true)?;
        let mut methods = BTreeSet::new();
        if new.declared.is_some() && (deployed.declared.is_none() || !plan.interface_changes.is_empty()) {
            methods = list_methods(context, service.module_id)?;
        }
        let withdrawn_modules = &formats.interface.withdrawn_modules;
        let names = withdrawn_modules.iter().flat_map(|module| &module.methods).chain(&plan.reinterpreted_methods);
        methods.extend(names.filter_map(|name| name.parse::<MethodName>().ok()));
        let review = run_schema_check(context, |budget| Review::new(&upgrade.unchecked_fields, new, budget))?;
        pending.scan = Scan::new(plan.field_scans.clone(), Vec::from_iter(methods), is_forced || is_undo, review);
    }
    pending.awaited_module_ids.clear();
    let withdrawn = &load_withdrawn_schemas(context, &service)?;
    if !advance_scan(context, name, ModulePair { deployed, new, formats: &formats, withdrawn }, pending)? {
        return Ok(None);
    }
    let plan = match plan.filter(|_| !pending.scan.findings.has_unknown_member) {
        Some(plan) => plan,
        None => {
            let change = ModuleChange { findings: &pending.scan.findings, ..change };
            let plan = compute_plan(context, change)?;
            check_upgrade_options(context, command, change, &plan, false)?;
            plan
        }
    };
    let causes = module_ids.iter().zip(&live_modules).zip(&plan.drain_causes);
    let causes =
        causes.filter_map(|((id, module), cause)| Some((*id, cause.as_ref().filter(|_| module.is_suspended)?)));
    let (awaited_ids, causes): (Vec<_>, Vec<_>) = causes.unzip();
    let Some(cause) = causes.first() else {
        let modules = module_ids.into_iter().zip(plan.withdrawn_methods).zip(&live_modules);
        let modules = modules.filter(|((_, methods), module)| module.is_suspended && !methods.is_empty());
        let modules = modules.map(|((module_id, methods), _)| WithdrawnModule { module_id, methods }).collect();
        let service = (name, &formats.interface);
        return PreparedUpgrade::new(context, service, plan.formats, modules, plan.reinterpreted_methods).map(Some);
    };

    let (timer_time, timeout_ms) =
        (context.state.clock.timer_time, upgrade.drain_timeout_ms.unwrap_or(DEFAULT_DRAIN_TIMEOUT_MS));
    if timer_time >= *pending.drain_deadline.get_or_insert(timer_time.add_ms(timeout_ms)) {
        let invocations = describe_invocations(context, service.id, &awaited_ids)?;
        let message = format!(
            "suspended invocations of {name} have not ended within {timeout_ms} ms{invocations}, and {cause}; repeat the upgrade once \
             they have, or with a longer --drain-timeout-ms. To add a member without a drain, make its type open first, and extend it \
             once the earlier invocations have ended"
        );
        return Err(build_command_error(RejectionReason::Conflict, message));
    }
    if plan.drain_causes[0].is_some() && pending.held_methods.is_empty() {
        pending.held_methods = list_async_methods(context, service.module_id, deployed)?;
    }
    pending.awaited_module_ids = awaited_ids;
    Ok(None)
}

/// Returns whether the scan is complete.
fn advance_scan(
    context: &mut BlockContext,
    name: &ServiceName,
    modules: ModulePair,
    pending: &mut PendingUpgrade,
) -> CommandResult<bool> {
    let mut fuel = ScanFuel { used_fuel: 0, max_fuel: context.limits.max_block_fuel.div_ceil(SCAN_FUEL_DIVISOR) };
    let call_count = context.state.scheduler.get_call_count(name);
    pending.scan.review.observe_queue(call_count);
    let open_cursors = || context.state.scheduler.open_call_cursors(name);
    let is_complete =
        pending.scan.run_step(context.tree, modules, (name, pending.service_id), open_cursors, &mut fuel)?;
    context.charge_fuel(fuel.used_fuel);
    // The scan does not gain on the queue. Without further starts, the credits bound that. The calls that were reviewed when sent
    // need no hold, because the queue soon has no earlier one.
    if !is_complete && pending.scan.checked_call_count > 2 * (call_count + pending.scan.review.sent_call_count) {
        pending.held_callers = None;
    }
    check_encoded_items(context, name, pending)?;
    let refusal = pending.scan.refusal.clone().or_else(|| is_complete.then(|| pending.scan.review.build_refusal())?);
    refusal.map_or(Ok(is_complete), |refusal| Err(CommandError::Outcome(refusal)))
}

/// Returns the IDs and the descriptions of the live modules of `service`, starting with the deployed one.
fn load_live_modules(
    context: &mut BlockContext,
    name: &ServiceName,
    service: &Service,
    new: &ModuleSchema,
) -> CommandResult<(Vec<u64>, Vec<LiveModule>)> {
    let suspended_ids = BTreeSet::from_iter(context.state.invocations.iter_suspended_modules(service.id));
    let earlier_ids = suspended_ids.iter().copied().filter(|id| *id != service.module_id);
    let load_module = |id| {
        let code = if suspended_ids.is_empty() { None } else { Some(read_module_code(context, id)?) };
        let has_import = |names: &[&str]| {
            code.iter().flat_map(|code| ssc_runtime::iter_import_names(code)).any(|name| names.contains(&name))
        };
        let (can_set_timers, can_call) =
            (has_import(&["set_timer", "set_named_timer", "set_scheduled_timer"]), has_import(&["call"]));
        let schema = load_replaced_schema(context, name, id, new)?;
        Ok((id, LiveModule { schema, is_suspended: suspended_ids.contains(&id), can_set_timers, can_call }))
    };
    [service.module_id].into_iter().chain(earlier_ids).map(load_module).collect()
}

/// Returns the methods of a module that are not described as synchronous, by its schema or else by its interface section.
fn list_async_methods(
    context: &mut BlockContext,
    module_id: u64,
    schema: &ModuleSchema,
) -> CommandResult<BTreeSet<MethodName>> {
    #[derive(Default, Deserialize)]
    struct Interface {
        methods: Vec<InterfaceMethod>,
    }
    #[derive(Deserialize)]
    struct InterfaceMethod {
        name: String,
        is_async: bool,
    }
    let synchronous_names: BTreeSet<String> = match &schema.declared {
        Some(schema) => {
            schema.methods.iter().filter(|method| !method.is_async).map(|method| method.name.clone()).collect()
        }
        None => {
            context.charge_module_load(module_id)?;
            let text = context.modules.load_module(context.tree, module_id)?.1.get_interface().unwrap_or_default();
            let (interface, bytes) = (serde_json::from_str::<Interface>(text).unwrap_or_default(), text.len() as u64);
            context.charge_fuel(bytes * SCHEMA_STEP_FUEL);
            interface.methods.into_iter().filter(|method| !method.is_async).map(|method| method.name).collect()
        }
    };
    let mut methods = list_methods(context, module_id)?;
    methods.retain(|method| !synchronous_names.contains(method.as_str()));
    Ok(methods)
}

/// Returns the IDs and the methods of the oldest invocations that are suspended on `module_ids`, in parentheses.
fn describe_invocations(context: &mut BlockContext, service_id: u64, module_ids: &[u64]) -> CommandResult<String> {
    let ([start, end], mut ids) =
        ([0, 1].map(|offset| Table::Invocation.build_key(&[service_id + offset])), Vec::new());
    scan_records(context.tree, &start, &end, |key, _| {
        ids.push(read_key_number(key, 1));
        Ok(ids.len() < MAX_SEARCHED_INVOCATION_COUNT)
    })?;
    context.charge_fuel(ids.len() as u64 * SUSPENSION_FUEL);
    let mut descriptions = Vec::new();
    for invocation_id in ids {
        let invocation =
            context.state.invocations.find_invocation(context.tree, InvocationKey { service_id, invocation_id })?;
        let invocation = invocation.filter(|invocation| invocation.get_resumed_module().is_some());
        let Some(suspension) = invocation.and_then(|invocation| invocation.suspension.as_ref()) else { continue };
        let (module_id, method_index) = (suspension.frame.module_id, suspension.start.method_index);
        if module_ids.contains(&module_id) && descriptions.len() < MAX_NAMED_INVOCATION_COUNT {
            context.charge_module_load(module_id)?;
            let method = context.modules.load_module(context.tree, module_id)?.1.find_method_name(method_index);
            descriptions.push(format!("{invocation_id} in `{}`", method.unwrap_or_default()));
        }
    }
    Ok(if descriptions.is_empty() { String::new() } else { format!(" (such as {})", descriptions.join(", ")) })
}
