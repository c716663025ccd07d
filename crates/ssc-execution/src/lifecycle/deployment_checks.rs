//! Refuses a deployment that lacks an option which it needs.
//!
//! The rejection lists the *objections* of all checks, so that one more command can succeed.

use std::collections::BTreeSet;

use ssc_runtime::Entry;
use ssc_types::{Bytes, MAX_DRAIN_TIMEOUT_MS, MethodName, RejectionReason, ServiceName};

use super::deployment::Deployment;
use super::schema::{ModuleSchema, format_field_name};
use super::upgrade::{ModuleChange, UpgradeCommand, UpgradePlan};
use super::{CommandResult, build_command_error, describe_pending_work};
use crate::block::context::BlockContext;
use crate::resources::cost::DATA_BYTE_FUEL;
use crate::state::keys::{Table, read_required};

/// The arguments without a parameter: no bytes, and the CBOR of null, `[]` and `{}`.
pub(super) const EMPTY_ARGUMENTS: [&[u8]; 4] = [&[], &[0xf6], &[0x80], &[0xa0]];
/// A rejection lists this many objections per option.
const MAX_LISTED_OBJECTION_COUNT: usize = 8;
const MAX_PRINTED_NAME_BYTES: usize = 256;

#[derive(Default)]
struct Objections {
    causes: Vec<String>,
    options: Vec<String>,
}

impl Objections {
    fn add_causes(&mut self, option: &str, causes: Vec<String>) {
        self.options.extend((!causes.is_empty()).then(|| option.into()));
        self.causes.extend(causes.into_iter().take(MAX_LISTED_OBJECTION_COUNT));
    }

    fn into_result(self, name: &ServiceName) -> CommandResult<()> {
        if self.causes.is_empty() {
            return Ok(());
        }
        let (causes, options) = (self.causes.join("; "), self.options.join(" "));
        let message = format!("{causes}; to deploy {name} anyway, use `ssc deploy {options}`");
        Err(build_command_error(RejectionReason::Conflict, message))
    }
}

/// Checks a `deployment` that replaces no module: a creation, or an upgrade to the deployed module `module_id`.
pub(super) fn check_deployment_argument(
    context: &mut BlockContext,
    deployment: &Deployment,
    module_id: u64,
    entry: Entry,
    argument: &[u8],
) -> CommandResult<()> {
    let mut objections = Objections::default();
    if !deployment.is_forced {
        let is_repeated = entry == Entry::PostUpgrade && !EMPTY_ARGUMENTS.contains(&argument);
        let cause =
            "nothing receives the argument: the service already runs the module, so post_upgrade would be repeated";
        let cause = find_unused_argument(context, module_id, entry, argument)?.or(is_repeated.then(|| cause.into()));
        objections.add_causes("--force", Vec::from_iter(cause));
    }
    objections.into_result(deployment.name)
}

/// Checks that `command` has the options that its `plan` needs. A later step repeats only the checks that depend on the service.
pub(super) fn check_upgrade_options(
    context: &mut BlockContext,
    command: UpgradeCommand,
    change: ModuleChange,
    plan: &UpgradePlan,
    is_first_step: bool,
) -> CommandResult<()> {
    let UpgradeCommand { deployment: &Deployment { name, is_forced, is_undo, .. }, upgrade, service, module_id } =
        command;
    let (deployed, new) = (&change.live_modules[0].schema, change.new);
    let (mut forced_causes, mut interface_changes) = (Vec::new(), plan.interface_changes.clone());
    if is_first_step {
        check_option_values(command, change)?;
        if !is_forced {
            forced_causes.extend(find_other_service(context, command, deployed, new)?);
            forced_causes.extend(find_unused_argument(context, module_id, Entry::PostUpgrade, &upgrade.argument)?);
        }
        if deployed.get_interface().is_none() && new.declared.is_some() {
            let removed = &list_methods(context, service.module_id)? - &list_methods(context, module_id)?;
            interface_changes.extend(removed.iter().map(|method| format!("the module lacks the method `{method}`")));
        }
    }
    if !is_undo {
        forced_causes.extend_from_slice(&plan.hidden_data);
    }
    if new.declared.is_none() {
        let work = describe_pending_work(context, name)?;
        forced_causes
            .extend(work.map(|work| format!("the module declares no types, so nothing checks the service's {work}")));
    }
    let mut objections = Objections::default();
    if !is_forced {
        objections.add_causes("--force", forced_causes);
    }
    if !upgrade.breaks_interface && !is_undo {
        objections.add_causes("--break-interface", interface_changes);
    }
    if !plan.uncheckable_fields.is_empty() {
        let cause = "the module declares no types, so nothing checks the stored values".to_owned();
        let fields = plan.uncheckable_fields.iter().take(8 * MAX_LISTED_OBJECTION_COUNT);
        let options = Vec::from_iter(fields.map(|field| format!("--unchecked-field {field}")));
        objections.add_causes(&options.join(" "), vec![cause]);
    }
    objections.into_result(name)
}

fn check_option_values(command: UpgradeCommand, change: ModuleChange) -> CommandResult<()> {
    // The scan refuses a path that is misspelled, as it does one that is missing.
    let fields = Vec::from_iter(change.unchecked_fields.iter().filter(|field| !field.contains('.')));
    let name = command.deployment.name;
    let schemas = Vec::from_iter(change.live_modules.iter().map(|module| &module.schema).chain([change.new]));
    let prefixes = schemas.iter().flat_map(|schema| schema.key_layouts.keys());
    let known_fields = BTreeSet::from_iter(prefixes.map(|prefix| format_field_name(prefix)));
    let message = if let Some(timeout_ms) = command.upgrade.drain_timeout_ms.filter(|ms| *ms > MAX_DRAIN_TIMEOUT_MS) {
        format!("the drain timeout is {timeout_ms} ms; the maximum is {MAX_DRAIN_TIMEOUT_MS} ms")
    } else if let Some(field) = fields.iter().find(|field| !known_fields.contains(**field)) {
        let field = field[..field.floor_char_boundary(MAX_PRINTED_NAME_BYTES)].escape_debug();
        format!("service {name} has no storage field `{field}`")
    } else if !fields.is_empty() && schemas.iter().all(|schema| schema.declared.is_some()) {
        format!("all modules of {name} declare their types, so each storage field is checked; omit --unchecked-field")
    } else {
        return Ok(());
    };
    Err(build_command_error(RejectionReason::InvalidRequest, message))
}

fn find_unused_argument(
    context: &mut BlockContext,
    module_id: u64,
    entry: Entry,
    argument: &[u8],
) -> CommandResult<Option<String>> {
    if EMPTY_ARGUMENTS.contains(&argument) {
        return Ok(None);
    }
    context.charge_module_load(module_id)?;
    let (_, module) = context.modules.load_module(context.tree, module_id)?;
    let (is_exported, cause) = match entry {
        Entry::Init => (module.has_init(), "the module has no init method"),
        _ => (module.has_post_upgrade(), "the service exists, and the module has no post_upgrade method"),
    };
    Ok((!is_exported).then(|| format!("nothing receives the argument: {cause}")))
}

fn describe_service_type(schema: &ModuleSchema) -> String {
    if schema.service_type.is_empty() { "unknown".into() } else { format!("`{}`", schema.service_type.escape_debug()) }
}

/// Two modules are versions of one service if they have the same service type and a common field or method.
fn find_other_service(
    context: &mut BlockContext,
    command: UpgradeCommand,
    old: &ModuleSchema,
    new: &ModuleSchema,
) -> CommandResult<Option<String>> {
    let cause = if old.service_type != new.service_type {
        let (old_type, new_type) = (describe_service_type(old), describe_service_type(new));
        format!("its service type is {new_type}, and that of the deployed module is {old_type}")
    } else if new.key_layouts.keys().any(|prefix| old.key_layouts.contains_key(prefix)) {
        return Ok(None);
    } else {
        let old_methods = list_methods(context, command.service.module_id)?;
        if old_methods.is_empty() || !old_methods.is_disjoint(&list_methods(context, command.module_id)?) {
            return Ok(None);
        }
        "it has no method and no storage field of the deployed module".into()
    };
    Ok(Some(format!("the module belongs to another service: {cause}")))
}

pub(super) fn read_module_code(context: &mut BlockContext, module_id: u64) -> CommandResult<Bytes> {
    let wasm = read_required(context.tree, &Table::ModuleCode.build_key(&[module_id]))?;
    context.charge_fuel(wasm.len() as u64 * DATA_BYTE_FUEL);
    Ok(wasm)
}

/// Returns the methods of a module, without the reserved ones.
pub(super) fn list_methods(context: &mut BlockContext, module_id: u64) -> CommandResult<BTreeSet<MethodName>> {
    let wasm = read_module_code(context, module_id)?;
    Ok(ssc_runtime::iter_method_names(&wasm).filter(|method| !method.as_str().starts_with("__")).collect())
}
